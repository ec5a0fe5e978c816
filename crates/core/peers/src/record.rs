//! When a node last limped, and how long that counts against it.
//!
//! A first suspicion keeps a node from taking work on, and only a conviction makes it give work up. When all nodes suffer alike,
//! each has therefore heard that the others are no better before it wants to leave.
//!
//! Giving work up may be what cures a node, and taking it back what makes it limp again. So relapses make it rest for longer.
//!
//! The work may also be too much for the node that takes it on. If that one gave it up in turn, with its own, each heir would get more
//! than the last. So an heir is excused for being late until it has shown that it can carry the load.
//!
//! But an heir may also fail in earnest, and hold everybody up for as long as its excuse lasts. So its followers heed the excuse only
//! up to a point. If they pass that, the next heir's excuse has no such limit, and the chain ends there.

use std::time::Duration;

use holdfast_wire::links::Limp;
use holdfast_wire::time::Now;
use holdfast_wire::timers::Timers;

/// How long a node rests after so many relapses, in times to give up.
const RESTS: [u32; 4] = [1, 5, 5, 10];

/// A node's verdicts on itself.
#[derive(Debug)]
pub struct Record {
    timers: Timers,
    convicted: Option<(Limp, Now)>,
    /// A conviction counts too.
    suspected_at: Option<Now>,
    relapses: usize,
    /// It has been given a home since its last conviction.
    has_led_again: bool,
    led: usize,
    inherited: usize,
    excused_until: Now,
    /// It has its excuse for the work of a node that had one itself.
    is_last_heir: bool,
}

impl Record {
    pub(crate) fn new(timers: Timers) -> Record {
        Record {
            timers,
            convicted: None,
            suspected_at: None,
            relapses: 0,
            has_led_again: false,
            led: 0,
            inherited: 0,
            excused_until: Now::ZERO,
            is_last_heir: false,
        }
    }

    /// Returns whether it has a new excuse.
    pub(crate) fn note_inherited(&mut self, homes: usize, led: usize, is_prompt: bool, now: Now) -> bool {
        // A home that it led before, and for which the root now prefers another, is no new work.
        let leads_more = led > std::mem::replace(&mut self.led, led);
        self.has_led_again |= leads_more;
        let is_more = homes > std::mem::replace(&mut self.inherited, homes) && leads_more;
        // New work does not explain a limp that came before it.
        let is_more = is_more && self.limped_within(self.timers.give_up, now).is_none();
        self.is_last_heir &= self.is_excused(now);
        if is_more || (homes > 0 && !is_prompt && self.is_excused(now)) {
            self.excused_until = now + self.timers.give_up;
        } else if homes == 0 && is_prompt {
            // Not sooner, since a backlog outlasts the homes that brought it.
            self.excused_until = Now::ZERO;
        }
        is_more
    }

    /// It has just got a new excuse.
    pub(crate) fn note_predecessor(&mut self, was_an_heir: bool) {
        self.is_last_heir |= was_an_heir;
    }

    pub(crate) fn is_last_heir(&self) -> bool {
        self.is_last_heir
    }

    /// How many homes it leads in another's place.
    pub fn inherited(&self) -> usize {
        self.inherited
    }

    pub(crate) fn is_excused(&self, now: Now) -> bool {
        now < self.excused_until
    }

    pub(crate) fn suspect(&mut self, now: Now) {
        self.suspected_at = Some(now);
    }

    pub(crate) fn convict(&mut self, limp: Limp, now: Now) {
        if self.limped_within(self.shunned_for(), now).is_none() {
            tracing::warn!(?limp, "this node limps");
        }
        let is_relapse = std::mem::take(&mut self.has_led_again);
        self.relapses = match self.limped_within(self.rest() + self.timers.memory, now) {
            Some(_) => (self.relapses + usize::from(is_relapse)).min(RESTS.len() - 1),
            None => 0,
        };
        self.convicted = Some((limp, now));
        self.suspect(now);
    }

    pub(crate) fn limped_within(&self, span: Duration, now: Now) -> Option<Limp> {
        self.convicted.filter(|&(_, at)| now < at + span).map(|(limp, _)| limp)
    }

    fn is_suspected_within(&self, span: Duration, now: Now) -> bool {
        self.suspected_at.is_some_and(|at| now < at + span)
    }

    fn rest(&self) -> Duration {
        self.timers.give_up * RESTS[self.relapses]
    }

    /// Longer than it wants to leave, so that the end of a loss that all suffered moves nothing. But short, or one fault would
    /// leave no way round the next.
    fn shunned_for(&self) -> Duration {
        self.timers.failover * 3
    }

    /// Why the node should give up what it can. It lasts long enough to step down if a hand-over fails.
    pub fn limp(&self, now: Now) -> Option<Limp> {
        self.limped_within(self.timers.failover * 3 / 2, now)
    }

    /// It is to be gone round, and is of no use even to a leader that limps.
    pub fn is_shunned(&self, now: Now) -> bool {
        self.is_suspected_within(self.shunned_for(), now)
            || (self.relapses > 0 && self.limped_within(self.timers.memory, now).is_some())
    }

    /// It should lead only in need.
    pub fn is_distrusted(&self, now: Now) -> bool {
        self.is_suspected_within(self.timers.give_up, now) || self.limped_within(self.rest(), now).is_some()
    }
}
