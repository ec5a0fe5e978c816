//! The root leader's side of the [leases](holdfast_wire::lease): how long they are, and when the stamps must leap past them.

use std::collections::BTreeSet;

use holdfast_planted::{Bug, planted};
use holdfast_wire::ceiling::Ceiling;
use holdfast_wire::ids::Epoch;
use holdfast_wire::lease::Lease;
use holdfast_wire::time::Time;
use holdfast_wire::view::View;

#[derive(Debug)]
pub(super) struct Leases {
    length_stamps: u64,
    /// No lease that any leader has given so far lasts longer.
    longest: Time,
    /// No stamp may be below this any more: every lease that ends by then is over.
    floor: Time,
    /// How many epochs had ended in the last view.
    ended_epochs: u64,
    /// Live epochs that may be dead, though no fence says so yet. While there are any, no lease is extended across the floor.
    doubted: BTreeSet<Epoch>,
}

impl Leases {
    /// For a new leader, which cannot know who has died meanwhile.
    pub fn new(length_stamps: u64, ceiling: &Ceiling, view: &View) -> Leases {
        Leases {
            length_stamps,
            longest: ceiling.time(),
            floor: ceiling.time(),
            ended_epochs: view.ended_epochs(),
            doubted: view.computes.keys().copied().collect(),
        }
    }

    pub fn floor(&self) -> Time {
        self.floor
    }

    pub fn give(&mut self, latest: Time, ceiling: &Ceiling) -> Lease {
        assert!(latest >= self.floor, "the stamps have leapt past the leases of every epoch that has ended");
        let until = ceiling.cap(Time::of_stamp(latest.stamp_count() + self.length_stamps));
        self.longest = self.longest.max(until.time());
        Lease { since: if self.doubted.is_empty() { Time::ZERO } else { self.floor }, until }
    }

    /// Call after each change, before anybody can hear of it.
    pub fn follow_view(&mut self, view: &View) {
        let ended_before = std::mem::replace(&mut self.ended_epochs, view.ended_epochs());
        if self.ended_epochs > ended_before && !planted(Bug::FenceWithoutLeap) {
            self.floor = self.longest;
            self.doubted.retain(|epoch| view.computes.contains_key(epoch));
        }
    }

    /// The epoch's fence is slow to commit. Its tries must be settled in time all the same.
    pub fn doubt(&mut self, epoch: Epoch) {
        if !planted(Bug::LeaseWaitsForFence) && self.doubted.insert(epoch) {
            self.floor = self.longest;
        }
    }

    /// A beat's sender had heard of the time `known`. Beats can be late, but not from before a time that they know.
    pub fn hear(&mut self, epoch: Epoch, known: Time) {
        if known >= self.floor {
            self.doubted.remove(&epoch);
        }
    }
}
