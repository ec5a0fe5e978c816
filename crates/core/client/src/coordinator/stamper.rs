//! Stamps: one ask serves every try that began before it was sent.
//!
//! Asks are numbered. A try notes the number of the next ask when the coordinator first hears of it, and may use the
//! stamp of that ask or of any later one. So a writing try's stamp arrives while it is reading.

use std::collections::VecDeque;
use std::time::Duration;

use holdfast_overlay::Tally;
use holdfast_planted::{Bug, planted};
use holdfast_wire::ids::{GroupId, NodeId, Peer};
use holdfast_wire::message::{Grant, Mandate, Message, RootRequest};
use holdfast_wire::time::{Now, Time};

use super::Coordinator;
use crate::port::{Caller, Done, Failure, Role};

/// A try must commit with a stamp this young, so that a compute node which wakes up learns first whether it is fenced.
pub(super) const STAMP_LIFE: Duration = Duration::from_secs(1);
/// Unanswered asks that are remembered, in case the root is only slow.
const MAX_OPEN_ASKS: usize = 32;

pub struct Stamper<T> {
    next_ask: u64,
    /// The highest ask number that somebody needs.
    wanted: u64,
    /// Oldest first.
    asks: VecDeque<Ask>,
    granted: Option<Granted>,
    waiters: Vec<Waiter<T>>,
    /// When the last ask counts as lost.
    ask_again_at: Now,
}

struct Ask {
    number: u64,
    sent_at: Now,
    /// Its stamp will exceed this.
    floor: Time,
    tally: Tally,
}

#[derive(Clone, Copy)]
struct Granted {
    ask: u64,
    map_version: u64,
    sent_at: Now,
    stamp: Time,
    /// When the epoch's lease ends.
    lease: Time,
}

struct Waiter<T> {
    ticket: T,
    since: Now,
    deadline: Now,
    caller: Caller,
    first_ask: u64,
}

impl<T> Stamper<T> {
    pub fn new() -> Stamper<T> {
        Stamper {
            next_ask: 1,
            wanted: 0,
            asks: VecDeque::new(),
            granted: None,
            waiters: Vec::new(),
            ask_again_at: Now::ZERO,
        }
    }

    /// Sees to it that another ask is sent, and returns its number.
    pub fn want(&mut self) -> u64 {
        self.wanted = self.next_ask;
        self.wanted
    }

    /// A young stamp from ask `first_ask` or a later one. If there is none, one is on its way.
    pub fn stamp_for(&mut self, first_ask: u64, now: Now) -> Option<Time> {
        let granted = self.granted.filter(|granted| granted.ask >= first_ask || planted(Bug::StampReused))?;
        let is_young = now.saturating_sub(granted.sent_at) < STAMP_LIFE;
        if !is_young && self.wanted <= granted.ask {
            self.want();
        }
        is_young.then_some(granted.stamp)
    }

    /// Whether there is a young stamp. If there is none, one is on its way.
    pub fn keep_young(&mut self, now: Now) -> bool {
        if self.granted.is_none() && !self.is_wanted() {
            self.want();
        }
        self.stamp_for(0, now).is_some()
    }

    /// Like [`Stamper::stamp_for`], with the end of a lease. The homes would refuse one that time has `reached` already.
    pub fn lease_for(&mut self, first_ask: u64, reached: Time, now: Now) -> Option<(Time, Time)> {
        let stamp = self.stamp_for(first_ask, now)?;
        let granted = self.granted?;
        // An honest stamp is later than all that was known when it was asked for, so one more ask is enough.
        let is_over = granted.lease <= reached;
        if is_over && self.wanted <= granted.ask {
            self.want();
        }
        (!is_over).then_some((stamp, granted.lease))
    }

    /// No stamp that is yet to be handed out is below this, if any ask is out.
    pub fn floor(&self) -> Option<Time> {
        let held_back = self.granted.filter(|_| !self.waiters.is_empty()).map(|granted| granted.stamp);
        self.asks.front().map(|ask| ask.floor).into_iter().chain(held_back).min()
    }

    /// The root has a new leader, which has not seen the asks that are out.
    pub fn hurry(&mut self, now: Now) {
        self.ask_again_at = now;
    }

    pub fn reset(&mut self) {
        (self.wanted, self.granted) = (0, None);
        self.asks.clear();
    }

    fn is_wanted(&self) -> bool {
        self.wanted > self.granted.map_or(0, |granted| granted.ask)
    }

    pub fn is_idle(&self) -> bool {
        !self.is_wanted() && self.waiters.is_empty()
    }
}

impl<T> Coordinator<T> {
    pub(super) fn await_stamp(&mut self, ticket: T, deadline: Now, caller: Caller, fresh: bool) {
        let Some(first_ask) = self.open(caller).map(|open| open.first_ask) else {
            return self.complete(ticket, Err(Failure::Fenced));
        };
        // A reader gets its stamp as it is granted, before the horizon can have passed it.
        let first_ask = if fresh || caller.role == Role::Reader { self.stamper.want() } else { first_ask };
        self.serve(Waiter { ticket, since: self.now, deadline, caller, first_ask });
    }

    fn serve(&mut self, waiter: Waiter<T>) {
        // A reader picks its homes by its stamp, so it needs the map that the stamp was issued under.
        let lacks_map = waiter.caller.role == Role::Reader
            && self.stamper.granted.is_some_and(|granted| granted.map_version > self.view.map_version);
        let result = if !self.is_current(waiter.caller) {
            Err(Failure::Fenced)
        } else if let Some(stamp) = self.stamper.stamp_for(waiter.first_ask, self.now).filter(|_| !lacks_map)
        {
            if waiter.caller.role == Role::Reader {
                self.tries.reads_at(waiter.caller.number, stamp);
            }
            Ok(Done::Stamp(stamp))
        } else if self.has_passed(waiter.deadline) {
            Err(Failure::Unavailable(GroupId::Root))
        } else {
            self.note_stall(waiter.caller, waiter.since);
            return self.stamper.waiters.push(waiter);
        };
        self.complete(waiter.ticket, result);
    }

    pub(super) fn sweep_stamp_waiters(&mut self) {
        std::mem::take(&mut self.stamper.waiters).into_iter().for_each(|waiter| self.serve(waiter));
    }

    pub(super) fn ask_for_stamp(&mut self) {
        let stamper = &mut self.stamper;
        let Some(epoch) = self.membership.epoch.filter(|_| stamper.is_wanted()) else { return };
        let has_room =
            stamper.wanted == stamper.next_ask && stamper.asks.len() < self.config.stamp_asks_in_flight;
        if !has_room && !stamper.asks.is_empty() && self.now < stamper.ask_again_at {
            return;
        }
        stamper.ask_again_at = self.now + self.timeouts.ask_for_stamp_again();
        if stamper.asks.len() >= MAX_OPEN_ASKS {
            stamper.asks.pop_front();
        }
        let (number, floor) = (stamper.next_ask, self.shared.latest());
        stamper.next_ask += 1;
        stamper.asks.push_back(Ask { number, sent_at: self.now, floor, tally: Tally::default() });
        let request = RootRequest::AskStamp { ask: number, epoch: Some(epoch), above: floor };
        if let Some(uplink) = &mut self.uplink {
            return uplink.post(None, &Message::ToRoot(request));
        }
        self.messages
            .extend(self.view.root.hosts().map(|node| (Peer::Node(node), Message::ToRoot(request.clone()))));
    }

    pub(super) fn handle_stamp(&mut self, from: NodeId, number: u64, mandate: Mandate, grant: Option<Grant>) {
        let Some(place) = self.stamper.asks.iter().position(|ask| ask.number == number) else { return };
        let ask = &mut self.stamper.asks[place];
        let Some((leader, grant)) = ask.tally.count(from, mandate, grant) else { return };
        let granted = Granted {
            ask: number,
            sent_at: ask.sent_at,
            stamp: grant.stamp.time(),
            lease: grant.lease.until.time(),
            map_version: grant.map_version,
        };
        if grant.map_version > self.view.map_version {
            self.beat_now();
        }
        self.follow_root(Some(leader));
        if grant.fenced {
            return self.fence();
        }
        self.stamper.asks.drain(..=place);
        self.stamper.granted = Some(granted);
        self.shared.learn_time(granted.stamp);
        self.sweep_stamp_waiters();
        self.send_stamped_commits();
    }
}
