//! Tries that cannot go on without a stamp.
//!
//! A read-only try reads a snapshot of the multi-version store as of its stamp, so it waits for one before its first read.
//! So does a writing try, which must not be shown a state from before it began, and an executor before it runs new calls.
//! A writing try usually leaves its first reads here to wait in its place, unless they are [early](super::early_reads).

use holdfast_wire::ids::{Epoch, GroupId};
use holdfast_wire::time::{Now, Time};

use super::clock::Clock;
use super::open_tries::OpenTries;
use super::router::Router;
use super::stamper::Stamper;
use crate::port::{Caller, Failure, Questions, Role};

pub struct StampWaiter<T> {
    pub ticket: T,
    pub since: Now,
    pub deadline: Now,
    pub caller: Caller,
    /// The stamp of any earlier ask may be older than a commit that the try must see.
    pub first_ask: u64,
    /// The reads that go out once it has the stamp, in place of waking the try.
    pub held: Option<Questions>,
}

impl<T> StampWaiter<T> {
    pub fn warm(&self) {
        if let Some(held) = &self.held {
            held.warm_questions();
        }
    }

    /// How the wait ends, if it does now.
    pub fn poll(
        &self,
        live: Option<Epoch>,
        stamper: &mut Stamper,
        tries: &mut OpenTries,
        clock: &Clock,
        router: &mut Router,
    ) -> Option<Result<Time, Failure>> {
        if live != Some(self.caller.epoch) {
            return Some(Err(Failure::Fenced));
        }
        let is_reader = self.caller.role == Role::Reader;
        // A reader picks its homes by its stamp, so it needs the map that the stamp was issued under.
        let lacks_map =
            is_reader && stamper.map_version().is_some_and(|version| version > router.view().map_version);
        if let Some(stamp) = stamper.stamp_for(self.first_ask, clock.now()).filter(|_| !lacks_map) {
            if is_reader {
                tries.reads_at(self.caller.number, stamp);
            }
            return Some(Ok(stamp));
        }
        if clock.has_passed(self.deadline) {
            return Some(Err(Failure::Unavailable(GroupId::Root)));
        }
        tries.note_stall(self.caller, self.since, clock, router);
        None
    }
}
