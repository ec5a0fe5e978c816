//! How many of a coordinator's sections compete at the scheduler at once.
//!
//! A few dozen keep all the busy lines at work. Thousands would only fill the scheduler, go on without it, and lose to each other.
//! So the rest are *held* here, oldest first, with no claim and no place anywhere. A section whose lines none of them wants passes.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use holdfast_wire::ids::Age;
use holdfast_wire::message::{LineUses, MAX_SCHEDULED_PAGES, Plan};
use holdfast_wire::space::{Lines, PageNo};
use holdfast_wire::time::Now;
use rustc_hash::FxHashMap;

use super::clock::Clock;
use super::open_tries::OpenTries;
use crate::port::{Caller, TryNo};

/// Between these, a coordinator has as many competing as fit its share of half the scheduler's pages.
const COMPETING: RangeInclusive<usize> = 4..=64;
/// A line that none of so many sections wants is not one that keeps them waiting.
const PLANS_SAMPLED: usize = 256;

/// A try's request to be started.
pub struct Contender<T> {
    pub ticket: T,
    pub deadline: Now,
    pub caller: Caller,
    pub plan: Box<Plan>,
    pub since: Now,
}

pub struct Contenders<T> {
    /// The tries that have been let through, with when each last asked the scheduler. Some may have ended.
    competing: FxHashMap<TryNo, (Now, Box<Plan>)>,
    held: BTreeMap<(Age, TryNo), Contender<T>>,
    /// How many the cluster has.
    pub coordinators: usize,
}

impl<T> Contenders<T> {
    pub fn new() -> Contenders<T> {
        Contenders { competing: FxHashMap::default(), held: BTreeMap::new(), coordinators: 1 }
    }

    pub fn is_idle(&self) -> bool {
        self.held.is_empty()
    }

    /// Holds the request, or gives it back to be sent.
    pub fn hold(
        &mut self,
        contender: Contender<T>,
        tries: &OpenTries,
        clock: &Clock,
    ) -> Option<Contender<T>> {
        let Caller { age, number, .. } = contender.caller;
        let may_pass = self.competing.contains_key(&number)
            || self.held.is_empty() && self.has_room(tries, clock)
            || !self.sample().any(|plan| clash(plan, &contender.plan));
        if may_pass {
            return Some(self.let_through(contender, clock));
        }
        self.held.insert((age, number), contender);
        None
    }

    /// The try is about to sleep, perhaps for one that is held.
    pub fn stand_aside(&mut self, number: TryNo) {
        self.competing.remove(&number);
    }

    /// The oldest that is held, if there is room for it or the scheduler is `lost`.
    #[inline]
    pub fn next_to_send(
        &mut self,
        is_lost: impl Fn() -> bool,
        tries: &OpenTries,
        clock: &Clock,
    ) -> Option<Contender<T>> {
        if self.held.is_empty() || !(self.has_room(tries, clock) || is_lost()) {
            return None;
        }
        self.held.pop_first().map(|(_, contender)| self.let_through(contender, clock))
    }

    /// Returns those that are over.
    pub fn sweep(
        &mut self,
        is_over: impl Fn(&Contender<T>) -> bool,
        tries: &OpenTries,
        clock: &Clock,
    ) -> Vec<Contender<T>> {
        self.has_room(tries, clock);
        let keys =
            Vec::from_iter(self.held.iter().filter(|(_, contender)| is_over(contender)).map(|(&key, _)| key));
        keys.iter().filter_map(|key| self.held.remove(key)).collect()
    }

    /// If the first has been held for a second: the line that most want to write, and about how many do.
    pub fn overloaded(&self, clock: &Clock) -> Option<(u64, usize)> {
        self.held.values().next().filter(|first| clock.since(first.since) > clock.timers().outage)?;
        let mut writers = BTreeMap::<u64, usize>::new();
        for &(page, uses) in self.held.values().flat_map(|contender| &contender.plan.pages) {
            for extent in (Lines { page, mask: uses.changed & uses.guarded }).extents() {
                *writers.entry(extent.offset()).or_default() += 1;
            }
        }
        writers.into_iter().max_by_key(|&(_, count)| count)
    }

    /// A try that waits for the scheduler keeps asking. One that has not for a while is slow, and no longer counts.
    fn has_room(&mut self, tries: &OpenTries, clock: &Clock) -> bool {
        let lapse = clock.timers().stall;
        self.competing
            .retain(|&number, (asked_at, _)| tries.get(number).is_some() && clock.since(*asked_at) < lapse);
        let pages: usize = self.competing.values().map(|(_, plan)| plan.pages.len()).sum();
        let fits = pages * self.coordinators < MAX_SCHEDULED_PAGES / 2;
        self.competing.len() < if fits { *COMPETING.end() } else { *COMPETING.start() }
    }

    fn let_through(&mut self, contender: Contender<T>, clock: &Clock) -> Contender<T> {
        self.competing.insert(contender.caller.number, (clock.now(), contender.plan.clone()));
        contender
    }

    fn sample(&self) -> impl Iterator<Item = &Plan> {
        let held = self.held.values().map(|contender| &*contender.plan);
        self.competing.values().map(|(_, plan)| &**plan).chain(held).take(PLANS_SAMPLED)
    }
}

fn clash(one: &Plan, other: &Plan) -> bool {
    let clashes = |&(page, uses): &(PageNo, LineUses)| {
        other.pages.iter().any(|its| its.0 == page && its.1.clashes_with(uses))
    };
    one.pages.iter().any(clashes)
}
