//! Moving a slot to another home while sections go on.
//!
//! 1. The root lists the move in the view.
//! 2. The old home streams the slot's pages, and then the writes to them, into the new home's log.
//! 3. When the stream has caught up, and its replicas agree on the slot, it refuses new prepares on the slot until the open ones are decided and
//!    shipped. Then it logs that the slot is given, and from which time.
//! 4. It reports that to the root, which issues no lower stamp from then on and changes the map.
//! 5. The new home sees the map, and logs that it holds the slot.
//!
//! Each step follows from replicated state, so any successor carries on. A new leader of the old home starts a new
//! shipment, and the new home drops what it had of the last.

use std::collections::{BTreeSet, VecDeque};

use bytes::Bytes;
use holdfast_pages::Selection;
use holdfast_planted::{Bug, planted};
use holdfast_replication::{Pace, StreamId};
use holdfast_wire::identity::generation;
use holdfast_wire::ids::{GroupId, HomeId, Peer, SlotId, Term};
use holdfast_wire::message::{HomeRequest, Led, Message, Readers, RootReply, Shipment, SlotPart};
use holdfast_wire::time::{Now, Time};
use holdfast_wire::view::census::Holdings;
use holdfast_wire::view::{Move, Moved};

use super::clock::Clock;
use super::interests::Interests;
use super::unapplied::Unapplied;
use crate::home::command::Command;
use crate::home::locks::Locks;
use crate::home::ownership::Ownership;
use crate::home::ranges::PageRanges;
use crate::home::state::{Books, State};
use crate::host::Host;

const MAX_PARTS_IN_FLIGHT: usize = 4;

/// The slot that this home is sending away.
struct Departure {
    slot: SlotId,
    to: HomeId,
    shipment: Shipment,
    pace: Pace,
    /// Made and not acknowledged; the first has the number `acknowledged`, and the first `sent` are on their way.
    parts: VecDeque<Bytes>,
    acknowledged: u64,
    sent: usize,
    /// The new home's leader, once it has answered.
    receiver: Option<Peer>,
    resend_at: Now,
    progressed_at: Now,
    /// The proposal of a try that has outlasted a freeze. It may be in doubt for long, and another freeze would be of no use meanwhile.
    held_up_by: Option<Time>,
    /// The stream has caught up once.
    has_shipped: bool,
    phase: Phase,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    Streaming {
        freeze_after: Now,
    },
    Frozen {
        until: Now,
    },
    /// Logged as given, and not yet applied.
    Giving,
}

/// The leader's other parts, as far as a move touches them.
pub(super) struct Neighbours<'a> {
    pub clock: &'a mut Clock,
    pub log: &'a mut Unapplied,
    pub interests: &'a mut Interests,
    pub locks: &'a Locks,
    /// The attempt whose slot a quorum of this home has agreed on.
    pub compared_shipment: Option<u64>,
}

pub(super) struct Moves {
    home: HomeId,
    term: Term,
    /// One slot leaves at a time.
    departure: Option<Departure>,
    next_freeze_at: Now,
    /// Its sender heard of the move first. Otherwise the move would wait for it to be sent again.
    early_part: Option<SlotPart>,
    /// How many this leader has begun, so that each has a name of its own.
    shipments: u64,
    /// The departure's end, while that is logged and not yet applied.
    giving: Option<(SlotId, Ownership)>,
    /// The other changes of ownership that are logged and not yet applied, each with its move.
    taken: BTreeSet<(SlotId, u64)>,
    /// It serves no slot until it is sure which are its own.
    awaits_map: bool,
    /// The generation of the last seal that this leader has logged.
    sealed_in: u64,
    /// The last version of the map that the state was found to agree with. After a census, that takes a look at every slot.
    caught_up_with: Option<u64>,
    /// The last version of the map that was acted on.
    map_version: u64,
    /// A slot may have thawed or gone. False outside [`Self::advance`].
    has_changed: bool,
}

impl Moves {
    pub fn new(home: HomeId, term: Term, cx: &Host) -> Moves {
        Moves {
            home,
            term,
            departure: None,
            next_freeze_at: Now::ZERO,
            early_part: None,
            shipments: 0,
            giving: None,
            taken: BTreeSet::new(),
            awaits_map: cx.view.history.generation() > 0,
            sealed_in: 0,
            caught_up_with: None,
            map_version: 0,
            has_changed: false,
        }
    }

    /// Whether it cannot tell yet which slots are its own.
    #[inline]
    pub fn awaits_map(&self) -> bool {
        self.awaits_map
    }

    #[cfg(test)]
    pub fn is_shipping(&self) -> bool {
        self.departure.is_some()
    }

    /// The slot whose pages have all been read for the new home, and in which attempt. They came from this replica alone.
    #[inline]
    pub fn shipped_slot(&self) -> Option<(u64, SlotId)> {
        self.departure.as_ref().filter(|it| it.has_shipped).map(|it| (it.shipment.attempt, it.slot))
    }

    /// Whether new prepares on the slot must be refused.
    pub fn is_frozen(&self, slot: SlotId) -> bool {
        let is_leaving = |it: &Departure| it.slot == slot && !matches!(it.phase, Phase::Streaming { .. });
        self.awaits_map || self.departure.as_ref().is_some_and(is_leaving)
    }

    /// A zero names a range, not pages, so a coordinator with another map may count on this home for a slot that it does
    /// not hold. That can only be one that has left or is arriving, so other ranges need not wait for the maps to agree.
    pub fn may_zero(&self, pages: &PageRanges, map_version: u64, state: &State, cx: &Host) -> bool {
        let ownership_table = &state.books.ownership_table;
        let is_touched = |slot| pages.iter().any(|pages| ownership_table.has_page_in(slot, &pages));
        let is_in_doubt =
            |(slot, ownership)| !matches!(ownership, Ownership::Held { .. }) && is_touched(slot);
        let is_settled = |(slot, ownership): (SlotId, Ownership)| {
            matches!(ownership, Ownership::Held { .. }) == (cx.view.slots[slot as usize] == self.home)
        };
        (map_version == cx.view.map_version || !ownership_table.changed().any(is_in_doubt))
            && !self.awaits_map
            && self.departure.as_ref().is_none_or(|it| !(self.is_frozen(it.slot) && is_touched(it.slot)))
            && ownership_table.changed().all(|it| is_settled(it) || !is_touched(it.0))
    }

    /// Returns true if reads that wait for a slot should be tried again.
    #[must_use]
    pub fn advance(&mut self, tick: bool, leader: &mut Neighbours, state: &mut State, cx: &mut Host) -> bool {
        if tick || self.map_version != cx.view.map_version {
            if std::mem::replace(&mut self.map_version, cx.view.map_version) != cx.view.map_version {
                self.has_changed = true;
            }
            if cx.view.forcing.is_in_census {
                self.seal(leader.log, cx);
            }
            self.take_arrivals(leader, state, cx);
            let has_caught_up = !anything_was_forced(self.term, cx)
                || self.caught_up_with == Some(self.map_version)
                || self.catch_up_with_map(leader, state, cx);
            if has_caught_up && self.departure.is_none() && !cx.view.forcing.is_in_census {
                self.has_changed |= std::mem::take(&mut self.awaits_map);
            }
            if !self.awaits_map {
                self.begin_departure(state, cx);
            }
        }
        cx.awaiting_view |= !cx.view.moves.is_empty()
            && cx.view.moves.iter().any(|(&slot, to)| {
                to.home == self.home
                    || matches!(
                        state.books.ownership_table.of_slot(slot),
                        Ownership::Given { kept: true, .. }
                    )
            });
        if let Some(mut departure) = self.departure.take()
            && (departure.phase == Phase::Giving || self.ship(&mut departure, leader, state, cx))
        {
            self.departure = Some(departure);
        }
        std::mem::take(&mut self.has_changed)
    }

    /// A deposed leader may have a fresh view, and yet a state in which it holds a slot that its home gave away long ago.
    fn is_source(&self, slot: SlotId, to: &Move, state: &State, cx: &Host) -> bool {
        let Ownership::Held { by_move: came, .. } = state.books.ownership_table.of_slot(slot) else {
            return false;
        };
        if planted(Bug::AnyHomeShips) {
            return to.home != self.home && came < to.number;
        }
        let last_move = cx.view.moved.get(&slot).map_or(0, |moved| moved.number);
        to.from == self.home && (last_move..to.number).contains(&came)
    }

    fn begin_departure(&mut self, state: &mut State, cx: &mut Host) {
        let Some((&slot, &to)) = cx.view.moves.iter().find(|&(&slot, to)| {
            self.departure.is_none()
                && self.is_source(slot, to, state, cx)
                && self.taken.iter().all(|taken| taken.0 != slot)
        }) else {
            return;
        };
        tracing::info!(slot, from = self.home, to = to.home, "moving a slot");
        self.shipments += 1;
        state.pages.open_stream(SLOT_STREAM, Selection::Slot(slot));
        self.departure = Some(Departure {
            slot,
            to: to.home,
            shipment: Shipment {
                by_move: to.number,
                from: self.home,
                term: self.term,
                attempt: self.shipments,
            },
            pace: Pace { next_at: cx.clock.now },
            // An empty first part makes the new home clear the slot, even if there is nothing to send.
            parts: VecDeque::from([Bytes::new()]),
            acknowledged: 0,
            sent: 0,
            receiver: None,
            resend_at: cx.clock.now + cx.timers.failover,
            progressed_at: cx.clock.now,
            held_up_by: None,
            has_shipped: false,
            phase: Phase::Streaming { freeze_after: self.next_freeze_at },
        });
    }

    /// Returns false if the stream has overrun, is stuck or is no longer wanted.
    fn ship(
        &mut self,
        it: &mut Departure,
        leader: &mut Neighbours,
        state: &mut State,
        cx: &mut Host,
    ) -> bool {
        if it.parts.is_empty() {
            it.progressed_at = cx.clock.now;
        }
        let is_called_off = cx.view.moves.get(&it.slot).is_none_or(|to| to.number != it.shipment.by_move);
        // The new home may have been forced on without the parts that it had acknowledged.
        if is_called_off || cx.clock.now > it.progressed_at + cx.timers.give_up {
            state.pages.close_stream(SLOT_STREAM);
            self.has_changed = true;
            return false;
        }
        let mut caught_up = false;
        let is_frozen = matches!(it.phase, Phase::Frozen { .. });
        while !caught_up
            && it.parts.len() < MAX_PARTS_IN_FLIGHT
            && (is_frozen || it.pace.take(cx.shared.config.move_bytes_per_s, cx))
        {
            let Some((chunks, ended)) = state.pages.stream(SLOT_STREAM, cx.shared.config.chunk_bytes) else {
                return false;
            };
            if chunks.is_empty() && !ended {
                break;
            }
            it.parts.extend(chunks);
            caught_up = ended;
        }
        if caught_up {
            it.has_shipped = true;
            // The new home would not know that those pages count as zeroed. Their patches follow as they are emptied.
            caught_up = !state.pages.is_zeroing(it.slot);
            it.pace.next_at = it.pace.next_at.max(cx.clock.now + cx.timers.tick / 12);
        }
        // The new home would not know of them. A frozen slot gets no more.
        let is_pinned = is_frozen
            && !planted(Bug::SlotMovesWithPins)
            && leader.interests.pins.pages().any(|page| state.books.ownership_table.slot_of(page) == it.slot);
        if is_pinned {
            leader.interests.pins.want_sweep();
        }
        match it.phase {
            Phase::Streaming { freeze_after }
                if caught_up
                    && cx.clock.now >= freeze_after
                    && it.receiver.is_some()
                    && leader.compared_shipment == Some(it.shipment.attempt) =>
            {
                let later = cx.clock.now + cx.timers.stall / 2;
                it.held_up_by =
                    it.held_up_by.filter(|&by| earliest_lock(it.slot, leader.locks, state) == Some(by));
                it.phase = match it.held_up_by {
                    Some(_) => Phase::Streaming { freeze_after: later },
                    // If the slot is not handed over by then, it thaws for as long again.
                    None => Phase::Frozen { until: later },
                };
            }
            Phase::Frozen { .. }
                if !is_pinned
                    && caught_up
                    && it.parts.is_empty()
                    && !is_locked(it.slot, leader.locks, state) =>
            {
                self.give(it, leader, state, cx);
            }
            Phase::Frozen { until } if cx.clock.now > until => {
                it.held_up_by = earliest_lock(it.slot, leader.locks, state);
                it.phase = Phase::Streaming { freeze_after: cx.clock.now + cx.timers.stall / 2 };
                self.has_changed = true;
            }
            _ => {}
        }
        if cx.clock.now >= it.resend_at {
            it.resend_at = cx.clock.now + cx.timers.failover;
            if !it.parts.is_empty() {
                it.sent = 0;
                it.receiver = None;
            }
            if it.acknowledged == 0 {
                // The new home takes nothing until its view lists the move, and it may be out of the root's reach.
                let view = RootReply::Hearsay(Box::new(cx.view.clone()));
                cx.send_to_hosts(GroupId::Home(it.to), &Message::FromRoot(view));
            }
        }
        // Until the leader is known, only one part goes, to every replica.
        let window = if it.receiver.is_some() { MAX_PARTS_IN_FLIGHT } else { 1 };
        for (part, bytes) in (it.acknowledged..).zip(&it.parts).take(window).skip(it.sent) {
            let load = HomeRequest::Load(SlotPart {
                slot: it.slot,
                shipment: it.shipment,
                part,
                bytes: bytes.clone(),
            });
            match it.receiver {
                Some(receiver) => cx.outbox.send(receiver, Message::between_homes(it.to, load)),
                None => cx.send_to_hosts(GroupId::Home(it.to), &Message::between_homes(it.to, load)),
            }
            it.sent += 1;
        }
        true
    }

    fn give(&mut self, it: &mut Departure, leader: &mut Neighbours, state: &mut State, cx: &Host) {
        assert!(it.parts.is_empty(), "a slot is given only when the new home has logged all of it");
        assert!(self.giving.is_none(), "one slot is given at a time");
        // Far enough ahead that no stamp reaches it before the map changes, yet below every home's ceiling.
        let since =
            Time::of_stamp(leader.clock.time().stamp_count() + cx.shared.config.ceiling_step / 16 + 1);
        leader.interests.note_departure(it.slot, since, state);
        let Ownership::Held { since: from, .. } = state.books.ownership_table.of_slot(it.slot) else {
            unreachable!("only this leader gives the slot away")
        };
        let ownership = Ownership::Given { by_move: it.shipment.by_move, to: it.to, from, since, kept: true };
        leader.log.push(Command::Ownership(it.slot, ownership));
        self.giving = Some((it.slot, ownership));
        state.pages.close_stream(SLOT_STREAM);
        it.phase = Phase::Giving;
        // A section that waits out one move must have time to commit before the next, or it could lose to each in turn.
        self.next_freeze_at = cx.clock.now + cx.timers.stall;
    }

    /// The slot's ownership as of the end of the log, where that is less than what is applied.
    pub fn ownership(&self, slot: SlotId, state: &State) -> Ownership {
        self.giving
            .filter(|(given, _)| *given == slot)
            .map_or_else(|| state.books.ownership_table.of_slot(slot), |it| it.1)
    }

    pub fn handle_loaded(&mut self, from: Peer, shipment: Shipment, parts: u64, cx: &Host) {
        let Some(it) = self.departure.as_mut().filter(|it| it.shipment == shipment) else { return };
        it.receiver = Some(from);
        while it.acknowledged < parts && it.parts.pop_front().is_some() {
            it.acknowledged += 1;
            it.progressed_at = cx.clock.now;
            it.sent = it.sent.saturating_sub(1);
            it.resend_at = cx.clock.now + cx.timers.failover;
        }
    }

    /// Returns the part if the root has ordered that very move. Its place within the move is checked when it is applied.
    pub fn check_order(
        &mut self,
        part: SlotPart,
        locks: &Locks,
        state: &State,
        cx: &mut Host,
    ) -> Option<SlotPart> {
        // A home that was forced on may have a try in doubt from before the slot left. Its writes must not land on the shipment.
        if part.part == 0 && has_locked_page(part.slot, locks, state) {
            return None;
        }
        let claimed = Move { number: part.shipment.by_move, from: part.shipment.from, home: self.home };
        let is_trusted = planted(Bug::AnyHomeShips) || planted(Bug::ShipperTrusted);
        if cx.view.moves.get(&part.slot) == Some(&claimed) || is_trusted {
            return Some(part);
        }
        if claimed.number > cx.view.version {
            cx.awaiting_view = true;
            self.early_part = Some(part);
        }
        None
    }

    /// The part that came before its move was known here, once the view has got that far.
    pub fn take_early_part(&mut self, cx: &Host) -> Option<SlotPart> {
        self.early_part.take_if(|part| part.shipment.by_move <= cx.view.version)
    }

    /// Tells the old home how much has arrived.
    pub fn acknowledge_load(&self, slot: SlotId, state: &State, cx: &mut Host) {
        if let Ownership::Arriving { shipment, parts } = state.books.ownership_table.of_slot(slot) {
            let from = shipment.from;
            cx.send_to_hosts(
                GroupId::Home(from),
                &Message::between_homes(from, HomeRequest::Loaded { shipment, parts }),
            );
        }
    }

    fn take_arrivals(&mut self, leader: &mut Neighbours, state: &State, cx: &Host) {
        for (slot, ownership) in state.books.ownership_table.changed() {
            // A zero that was prepared before the slot came must not be enacted on it.
            if let (Ownership::Arriving { shipment, .. }, Some(moved)) = (ownership, cx.view.moved.get(&slot))
                && moved.number == shipment.by_move
                && (moved.from == shipment.from || planted(Bug::AnyHomeShips))
                && !has_prepared_zero(slot, leader.locks, state)
                && self.taken.insert((slot, moved.number))
            {
                leader.clock.raise(moved.since);
                leader.log.push(Command::Ownership(
                    slot,
                    Ownership::Held { by_move: moved.number, since: moved.since },
                ));
            }
        }
    }

    /// Logs each entry of the map that is later than this home's own record of the slot. That follows a census, a move that was
    /// called off, or the loss of the record when this home was forced on. Whatever it still has of the slot is then the best there is.
    ///
    /// Returns whether all that is applied.
    fn catch_up_with_map(&mut self, leader: &mut Neighbours, state: &State, cx: &Host) -> bool {
        let mut has_caught_up = true;
        for (&slot, &Moved { number: by_move, since, .. }) in &cx.view.moved {
            let to = cx.view.slots[slot as usize];
            let present = state.books.ownership_table.of_slot(slot);
            let known = match present {
                Ownership::Never if to != self.home => by_move,
                Ownership::Never => 0,
                Ownership::Arriving { shipment, .. } => shipment.by_move,
                Ownership::Held { by_move, .. } | Ownership::Given { by_move, .. } => by_move,
            };
            if known >= by_move {
                continue;
            }
            has_caught_up = false;
            let ownership = if to == self.home {
                Ownership::Held { by_move, since }
            } else {
                Ownership::Given { by_move, to, from: since, since, kept: true }
            };
            // As for any arrival, a zero that was prepared before the slot came must not be enacted on it.
            let is_arrival = to == self.home && !matches!(present, Ownership::Held { .. });
            if !(is_arrival && has_prepared_zero(slot, leader.locks, state))
                && self.departure.as_ref().is_none_or(|it| it.slot != slot)
                && self.taken.insert((slot, by_move))
            {
                leader.clock.raise(since);
                leader.interests.note_departure(slot, since, state);
                leader.log.push(Command::Ownership(slot, ownership));
            }
        }
        has_caught_up &= self.taken.is_empty();
        self.caught_up_with = has_caught_up.then_some(self.map_version);
        has_caught_up
    }

    /// A census begins with no moves in the view, under way or done. So nothing that a leader logs behind the seal changes a
    /// slot's ownership, until its view has the new map.
    fn seal(&mut self, log: &mut Unapplied, cx: &Host) {
        self.awaits_map = true;
        let generation = cx.view.history.generation();
        if std::mem::replace(&mut self.sealed_in, generation) < generation {
            log.push(Command::Seal(generation));
        }
    }

    pub fn applied_ownership(&mut self, slot: SlotId, ownership: Ownership) {
        self.taken.retain(|&(taken, _)| taken != slot);
        if self.giving.take_if(|giving| *giving == (slot, ownership)).is_some() {
            self.departure = None;
        }
    }

    /// Drops the pages of given slots that no reader can need any more.
    pub fn purge_given(&self, readers: &Readers, log: &mut Unapplied, state: &State, cx: &Host) {
        let oldest = readers.oldest();
        for (slot, ownership) in state.books.ownership_table.changed() {
            if let Ownership::Given { by_move, since, kept: true, .. } = ownership
                && oldest >= since
                && cx.view.slots[slot as usize] != self.home
                && cx.view.moved.get(&slot).is_some_and(|moved| moved.number >= by_move)
            {
                log.push(Command::Purge { slot, by_move });
            }
        }
    }

    pub fn report(&self, led: &mut Led, clock: &Clock, state: &State, cx: &Host) {
        let Books { sealed_in, ceiling, ownership_table, .. } = &state.books;
        if cx.view.forcing.is_in_census && *sealed_in == cx.view.history.generation() {
            let until = clock.time().max(ceiling.time());
            led.holdings = Some(Holdings { sealed_in: *sealed_in, until, claims: ownership_table.claims() });
        }
        for (&slot, to) in &cx.view.moves {
            if let Ownership::Given { by_move, since, .. } = state.books.ownership_table.of_slot(slot)
                && by_move == to.number
            {
                led.given.push((slot, by_move, since));
            }
        }
    }

    pub fn next_part_at(&self) -> Option<Now> {
        let it = self.departure.as_ref()?;
        (matches!(it.phase, Phase::Streaming { .. }) && it.parts.len() < MAX_PARTS_IN_FLIGHT)
            .then_some(it.pace.next_at)
    }
}

fn anything_was_forced(term: Term, cx: &Host) -> bool {
    generation(term) > 0 || cx.view.history.generation() > 0 || cx.view.forcing.losses > 0
}

fn is_locked(slot: SlotId, locks: &Locks, state: &State) -> bool {
    has_prepared_zero(slot, locks, state) || has_locked_page(slot, locks, state)
}

fn earliest_lock(slot: SlotId, locks: &Locks, state: &State) -> Option<Time> {
    let table = &state.books.ownership_table;
    locks.earliest_among(|page| table.slot_of(page) == slot, |pages| table.has_page_in(slot, &pages))
}

fn has_prepared_zero(slot: SlotId, locks: &Locks, state: &State) -> bool {
    locks.zeroes().any(|pages| state.books.ownership_table.has_page_in(slot, &pages))
}

fn has_locked_page(slot: SlotId, locks: &Locks, state: &State) -> bool {
    locks.pages().any(|page| state.books.ownership_table.slot_of(page) == slot)
}

/// A home sends one slot at a time, so its stream needs only this one name.
pub const SLOT_STREAM: StreamId = 0;
