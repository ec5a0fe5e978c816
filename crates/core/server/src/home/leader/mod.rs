//! A home's leader: it answers [`reads`], votes on and decides [`commits`], and [`settle`]s what is left open.
//! It also carries out [`moves`] of slots, and tells [`backups`] what has changed.
//!
//! It acts on its whole log, not only on what is applied: a try holds its locks from the moment its yes is
//! queued, and loses them when its decision is enacted, which is before any later yes in the log.

mod acks;
mod backups;
mod commits;
mod gathering;
mod inbox;
mod latecomers;
mod moves;
mod reads;
mod second_look;
mod settle;
mod strangers;
#[cfg(test)]
mod tests;
mod unapplied;

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use holdfast_replication::Seat;
use holdfast_wire::ceiling::Promised;
use holdfast_wire::ids::{Epoch, HomeId, Peer, SlotId, Term, TryKey};
use holdfast_wire::message::{
    Decision, HomeReply, HomeRequest, Led, Message, Prepare, Pulse, Read, SlotPart, Way,
};
use holdfast_wire::status::ReplicaStatus;
use holdfast_wire::time::{Now, Time};
use rustc_hash::FxHashMap;

use self::commits::Open;
use self::inbox::Inbox;
use self::latecomers::Latecomers;
use self::moves::Departure;
pub use self::moves::SLOT_STREAM;
use self::reads::Waiting;
use self::strangers::Strangers;
use self::unapplied::Unapplied;
use super::claims::{Claims, Waiter};
use super::feed::Feed;
use super::locks::Locks;
use super::state::{Command, State};
use super::tenure::Tenure;
use super::versions::Versions;
use crate::host::Host;

/// How many lines' conflicts are counted.
const MAX_HOT_LINES: usize = 256;

pub struct Leader {
    home: HomeId,
    term: Term,
    seat: Seat,
    /// Every proposal from now on is above this.
    clock: Time,
    /// The highest ceiling in the log, applied or not.
    logged_ceiling: Time,
    inbox: Inbox,
    batch: Unapplied,
    /// Until then, commands may be left [`gathering`].
    next_beat: Now,
    versions: Versions,
    /// The stamp of the oldest open read-only try, and since when it has been the oldest.
    oldest_reader: Option<(Time, Now)>,
    locks: Locks,
    claims: Claims,
    feed: Feed,
    waiting: Waiting,
    /// This round's reads. They are answered together at its end, after its decisions, with their misses overlapped.
    fresh_reads: Vec<(Waiter, Read)>,
    /// The tries that hold locks: from their yes until their decision is enacted.
    open: FxHashMap<TryKey, Open>,
    /// Prepares that wait for a [`second_look`], in the order in which they came.
    set_aside: Vec<(Peer, Prepare)>,
    latecomers: Latecomers,
    /// For each epoch, no prepare up to this order may be accepted any more.
    orders: FxHashMap<Epoch, u64>,
    /// A fenced epoch below this may have been dropped from `orders`.
    orders_pruned_below: Epoch,
    /// The tries that this home witnesses, by id, until their decision is applied.
    witnessed: FxHashMap<(Epoch, u64), TryKey>,
    /// Who asked for the outcome of which id, while the answer is on its way through the log.
    askers: BTreeMap<(Epoch, u64), Vec<Waiter>>,
    strangers: Strangers,
    acks: acks::UnloggedAcks,
    /// When the last [`Command::Age`] was logged, by both clocks.
    aged_at: (Now, Time),
    departure: Option<Departure>,
    next_freeze_at: Now,
    shipments: u64,
    /// The changes of tenure that are logged and not yet applied.
    giving: Option<(SlotId, Tenure)>,
    taken: BTreeSet<(SlotId, u64)>,
    /// It serves no slot until it is sure which are its own.
    awaits_map: bool,
    /// The last version of the map that was acted on.
    map_version: u64,
    /// The accesses prepared on each slot since the last report.
    load: FxHashMap<SlotId, u32>,
    commits: u64,
    conflicts: u64,
    hot_lines: FxHashMap<u64, u64>,
}

impl Leader {
    /// `stamp` is above every earlier leader's ceiling, and above every time in the log.
    pub fn new(home: HomeId, term: Term, stamp: Time, state: &State, cx: &Host) -> Leader {
        tracing::info!(home, term, prepared = state.prepared.len(), "serving");
        let mut leader = Leader {
            home,
            term,
            seat: Seat { reconfiguring: true, ..Seat::default() },
            clock: stamp,
            logged_ceiling: state.books.ceiling.time(),
            inbox: Inbox::default(),
            batch: Unapplied::default(),
            next_beat: Now::ZERO,
            versions: Versions::new(stamp, cx.shared.version_budget_bytes),
            oldest_reader: None,
            locks: Locks::default(),
            claims: Claims::default(),
            feed: Feed::new(term, cx.shared.config.feed_changes),
            waiting: Waiting::default(),
            fresh_reads: Vec::new(),
            open: FxHashMap::default(),
            set_aside: Vec::new(),
            latecomers: Latecomers::new(),
            orders: FxHashMap::default(),
            orders_pruned_below: 0,
            witnessed: FxHashMap::default(),
            askers: BTreeMap::new(),
            acks: Default::default(),
            strangers: Strangers::default(),
            aged_at: (cx.clock.now, Time::ZERO),
            departure: None,
            next_freeze_at: Now::ZERO,
            shipments: 0,
            giving: None,
            taken: BTreeSet::new(),
            awaits_map: cx.view.history.generation() > 0,
            map_version: 0,
            load: FxHashMap::default(),
            commits: 0,
            conflicts: 0,
            hot_lines: FxHashMap::default(),
        };
        leader.inherit(state, cx);
        leader
    }

    #[inline]
    fn reply(&self, to: Peer, reply: HomeReply, cx: &mut Host) {
        cx.outbox.send(to, Message::FromHome(self.home, reply));
    }

    /// The latest time that this leader may promise anything about.
    fn promised(&self, state: &State) -> Promised {
        state.books.ceiling.cap(self.clock)
    }

    fn handle_request(&mut self, from: Peer, request: HomeRequest, state: &mut State, cx: &mut Host) {
        match request {
            HomeRequest::Inquire { .. }
            | HomeRequest::Testimony { .. }
            | HomeRequest::Load(_)
            | HomeRequest::Loaded { .. }
                if matches!(from, Peer::Compute(_)) => {}
            // No coordinator in its right mind sends this, so the try is left to be settled.
            HomeRequest::Decide(key, Decision::Commit(time))
                if cx.shared.lease.is_wild(time, self.clock, &cx.clock)
                    || self.open.get(&key).is_some_and(|open| time < open.proposal) => {}
            // A claim is taken at once, since its release may be right behind it.
            HomeRequest::Read(id, read) if !read.when.claims() => self.fresh_reads.push(((from, id), read)),
            HomeRequest::Read(id, _)
            | HomeRequest::List(id, _)
            | HomeRequest::Scan { request: id, .. }
            | HomeRequest::Confirm { request: id, .. }
            | HomeRequest::Watch { request: id, .. }
            | HomeRequest::AskChanges { request: id, .. } => self.handle_read((from, id), request, state, cx),
            HomeRequest::Prepare(prepare) => self.screen_prepare(from, prepare, state, cx),
            HomeRequest::Echo(echo, live) => self.handle_echo(from, echo, live, state, cx),
            HomeRequest::Decide(key, decision) => {
                self.drop_latecomer(from, key);
                self.drop_set_aside(key);
                self.decide(key, decision, state)
            }
            HomeRequest::Release(age) => self.claims.release(age, |_| false),
            HomeRequest::Renew(ages) => ages.into_iter().for_each(|age| self.claims.renew(age, cx.clock.now)),
            HomeRequest::Acknowledge(acks) => self.acks.add(*acks),
            HomeRequest::AskOutcome(_, id) if self.holds_latecomer(from, id) => {}
            HomeRequest::AskOutcome(request, id) => self.handle_ask_outcome((from, request), id, state, cx),
            HomeRequest::Inquire { key, term, asker, proposal, way } => {
                if let Some(testimony) = self.testify(key, term, asker, proposal, state) {
                    let answer = HomeRequest::Testimony { key, from: self.home, testimony };
                    let wrap = if way == Way::PassedOn { Message::PassOn } else { Message::ToHome };
                    cx.outbox.send(from, wrap(asker, answer));
                }
            }
            HomeRequest::Load(part) => self.handle_load(part, cx),
            HomeRequest::Loaded { shipment, parts } => self.handle_loaded(from, shipment, parts, cx),
            HomeRequest::Testimony { key, from, testimony } => {
                self.handle_testimony(key, from, testimony, state, cx)
            }
        }
    }

    fn apply(&mut self, command: Command, state: &mut State, cx: &mut Host) {
        match &command {
            Command::Prepare(yes) => self.vote_yes(yes, cx),
            &Command::Decide(key, decision) => self.apply_decision(key, decision, state, cx),
            Command::Ceiling(_) => self.waiting.stir_all(),
            &Command::Tenure(slot, tenure) => self.applied_tenure(slot, tenure),
            _ => {}
        }
        match command {
            // Nobody else has a say, so its locks need not last until the coordinator's decision has come back.
            Command::Prepare(ref yes) if yes.participants.iter().nth(1).is_none() => {
                let key = yes.key;
                state.apply(command);
                self.settle(key, state, cx);
            }
            Command::Close { epoch, serial } => {
                state.apply(command);
                let ledgers = &state.books.ledgers;
                self.answer_askers(
                    epoch,
                    serial,
                    ledgers.outcome(epoch, serial),
                    ledgers.tag(epoch, serial),
                    cx,
                );
            }
            Command::Load(SlotPart { slot, .. }) => {
                state.apply(command);
                self.acknowledge_load(slot, state, cx);
            }
            Command::Age { .. } => {
                self.versions.prepare_sweep(&mut state.pages);
                state.apply(command);
            }
            _ => state.apply(command),
        }
    }

    pub fn handle_pulse(&mut self, pulse: &Pulse, state: &State, cx: &Host) {
        // An idle home's clock must move too, or its mark would hold back everybody's forgetting.
        self.clock = self.clock.max(pulse.latest.time());
        self.purge_given(&pulse.readers, state, cx);
        self.versions.set_readers(&pulse.readers, cx.shared.version_budget_bytes, &state.pages);
        self.oldest_reader = self.versions.oldest_reader().map(|stamp| {
            self.oldest_reader.filter(|known| known.0 == stamp).unwrap_or((stamp, cx.clock.now))
        });
        if !self.seat.handing_over && state.books.commits.would_forget(&pulse.settled) {
            self.batch
                .push(Command::Forget { settled: pulse.settled.clone(), homes: cx.view.homes.len() as u32 });
        }
    }

    /// Since when some read-only try has been open, at least.
    pub fn read_since(&self) -> Option<Now> {
        self.oldest_reader.map(|(_, since)| since)
    }

    pub fn report(&mut self, led: &mut Led, state: &State, cx: &Host) {
        led.settled_below = self.settled_below(state);
        led.load = self.load.drain().collect();
        led.strays = moves::strays(state, cx);
        led.contested = self.answer_contest(state, cx);
        for (&slot, to) in &cx.view.moves {
            if let Tenure::Given { by_move, since, .. } = state.books.tenures.of_slot(slot)
                && by_move == to.number
            {
                led.given.push((slot, by_move, since));
            }
        }
    }

    fn settled_below(&self, state: &State) -> Promised {
        let applied = state.prepared.values().map(|prepared| prepared.yes.proposal);
        applied
            .chain(self.open.values().map(|open| open.proposal))
            .fold(self.promised(state), Promised::at_most)
    }

    pub fn advance(&mut self, seat: &Seat, tick: bool, state: &mut State, cx: &mut Host) -> Vec<Bytes> {
        self.seat.clone_from(seat);
        self.empty_inbox(state, cx);
        if tick {
            self.claims.lapse(cx.clock.now, |waiter| self.waiting.holds(waiter));
            self.expire_waiting(state, cx);
            self.challenge_latecomers(cx);
            self.settle_overdue(state, cx);
            self.age(cx);
            self.acks.take_due(cx).into_iter().for_each(|command| self.batch.push(command));
            debug_assert!(self.witnessed.len() <= self.open.len() + state.prepared.len());
        }
        self.answer_strangers(state, cx);
        self.take_second_look(state, cx);
        self.advance_moves(tick, state, cx);
        self.serve_waiting(state, cx);
        self.serve_fresh_reads(state, cx);
        let step = cx.shared.config.ceiling_step;
        if self.clock.stamp_count() + step / 2 >= self.logged_ceiling.stamp_count() {
            self.logged_ceiling = Time::of_stamp(self.clock.stamp_count() + step);
            self.batch.push(Command::Ceiling(self.logged_ceiling));
        }
        self.take_entries(cx)
    }

    fn age(&mut self, cx: &Host) {
        if cx.clock.now >= self.aged_at.0 + cx.shared.config.age_step {
            // An epoch's day does not run while one of its tries is undecided.
            let undecided = self.witnessed.keys().map(|&(epoch, _)| epoch);
            let live: BTreeSet<Epoch> = cx.view.computes.keys().copied().chain(undecided).collect();
            let (live, next_epoch) = (Vec::from_iter(live), cx.view.next_epoch);
            self.batch.push(Command::Age { live, next_epoch, sweep_below: self.aged_at.1 });
            self.aged_at = (cx.clock.now, self.clock);
            self.orders.retain(|&epoch, _| !cx.view.is_fenced(epoch));
            self.orders_pruned_below = next_epoch;
        }
    }

    /// Counts a conflict. When the table is full every count is halved, so the hottest lines stay.
    fn count_conflict(&mut self, offset: u64) {
        self.conflicts += 1;
        while self.hot_lines.len() >= MAX_HOT_LINES {
            self.hot_lines.retain(|_, count| {
                *count /= 2;
                *count > 0
            });
        }
        *self.hot_lines.entry(offset).or_default() += 1;
    }

    pub fn describe(&self, status: &mut ReplicaStatus) {
        (status.commits, status.conflicts) = (self.commits, self.conflicts);
        status.hottest = self.hot_lines.iter().map(|(&offset, &count)| (offset, count)).collect();
        status.hottest.sort_unstable_by_key(|&(offset, count)| (std::cmp::Reverse(count), offset));
        status.hottest.truncate(16);
    }
}
