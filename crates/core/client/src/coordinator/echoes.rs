//! Which readings of the homes' clocks may be echoed.
//!
//! A home that cannot hear the root accepts a prepare for 2 s after the reading that it echoes. No fence may come within that time. So a
//! reading is echoed only once it is *vouched for*: a stamp that was asked for after the reading came has spared the epoch.
//! The fence is then at least 2.25 s later than the reading.
//!
//! That goes by the order of events alone, so it holds for a process whose clock has stood still, and for a copy from a snapshot.

use std::collections::VecDeque;

use holdfast_wire::ids::{HomeId, NodeId};
use holdfast_wire::time::Reading;

use super::clock::Clock;
use super::stamper::Stamper;
use crate::port::STAMP_LIFE;

/// For each home. More pile up only while no stamp spares the epoch.
const MAX_READINGS: usize = 64;

/// One leader's readings, oldest first, each with the first ask that was sent after it came.
#[derive(Default)]
pub struct Readings(VecDeque<(Reading, u64)>);

impl Readings {
    pub fn note(&mut self, reading: Reading, stamper: &Stamper) {
        if self.0.back().is_some_and(|&(_, first_ask)| first_ask == stamper.next_ask()) {
            self.0.pop_back();
        }
        while self.0.len() >= MAX_READINGS || self.vouched_count(stamper) > 1 {
            self.0.pop_front();
        }
        self.0.push_back((reading, stamper.next_ask()));
    }

    #[inline]
    fn vouched_count(&self, stamper: &Stamper) -> usize {
        let is_vouched = |&(_, first_ask): &(Reading, u64)| first_ask <= stamper.spared_ask();
        if self.0.back().is_none_or(is_vouched) { self.0.len() } else { self.0.partition_point(is_vouched) }
    }

    /// The latest that is vouched for.
    #[inline]
    pub fn echo(&self, stamper: &Stamper) -> Option<Reading> {
        self.vouched_count(stamper).checked_sub(1).map(|last| self.0[last].0)
    }

    /// The ask that a prepare had better wait for, because the home would likely find the present echo too old. Else 0.
    #[inline]
    pub fn awaited_ask(&self, stamper: &Stamper) -> u64 {
        let is_far_newer =
            |next: Reading| self.echo(stamper).is_none_or(|echo| next.since(echo) > STAMP_LIFE);
        self.0.get(self.vouched_count(stamper)).filter(|next| is_far_newer(next.0)).map_or(0, |next| next.1)
    }
}

/// The echoes that homes are waiting for, oldest first, each with the first ask that can vouch for it.
#[derive(Default)]
pub struct Owed(VecDeque<(NodeId, HomeId, Reading, u64)>);

impl Owed {
    pub fn is_idle(&self) -> bool {
        self.0.is_empty()
    }

    /// A home that gets no echo asks again.
    pub fn add(&mut self, node: NodeId, home: HomeId, reading: Reading, stamper: &mut Stamper) {
        if self.0.iter().filter(|owed| owed.1 == home).count() < MAX_READINGS {
            self.0.push_back((node, home, reading, stamper.want()));
        }
    }

    /// Sends those that are vouched for, and sees to a stamp for the rest.
    pub fn send(
        &mut self,
        stamper: &mut Stamper,
        clock: &Clock,
        mut echo: impl FnMut(NodeId, HomeId, Reading),
    ) {
        while let Some(&(node, home, reading, first_ask)) = self.0.front()
            && stamper.is_spared_since(first_ask, clock)
        {
            self.0.pop_front();
            echo(node, home, reading);
        }
    }
}
