//! Starting the sections that keep losing, each when all of its lines are free. All of this is advisory.
//!
//! A home serves each line by age. So an old section that waits for one line keeps its others idle, and such waits form chains. The
//! scheduler knows all the lines of each section that asks, at whichever homes. It lets a section overtake older ones that cannot start
//! yet, within two bounds: never the one that is first in line for all of its lines, and none that has waited half as long again.
//! See journal/decisions/crowd.md.

use std::collections::BTreeMap;
use std::time::Duration;

use holdfast_wire::ids::Age;
use holdfast_wire::message::{LineUses, MAX_PLANNED_PAGES, MAX_SCHEDULED_PAGES, Plan};
use holdfast_wire::space::PageNo;
use holdfast_wire::time::Now;
use holdfast_wire::timers::Timers;
use rustc_hash::FxHashMap;

use super::claims::Waiter;

#[derive(Debug)]
pub struct Scheduler {
    timers: Timers,
    sections: BTreeMap<Age, Section>,
    /// Some section has come or gone since the last review.
    has_news: bool,
    /// Whom to tell, and whether it may start.
    answers: Vec<(Waiter, bool)>,
}

#[derive(Debug)]
struct Section {
    plan: Plan,
    asked_at: Now,
    stage: Stage,
    stage_ends_at: Now,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Stage {
    Asking(Waiter),
    /// It has been told no, and keeps its place while it asks again.
    PutOff,
    Running,
}

impl Section {
    fn waited(&self, now: Now) -> Duration {
        self.plan.waited.saturating_add(now.saturating_sub(self.asked_at))
    }
}

/// The lines of several sections.
#[derive(Default)]
struct Taken(FxHashMap<PageNo, LineUses>);

impl Taken {
    fn include(&mut self, plan: &Plan) {
        plan.pages.iter().for_each(|&(page, uses)| self.0.entry(page).or_default().include(uses));
    }

    fn clashes_with(&self, plan: &Plan) -> bool {
        plan.pages.iter().any(|(page, uses)| self.0.get(page).is_some_and(|taken| taken.clashes_with(*uses)))
    }
}

impl Scheduler {
    pub fn new(timers: Timers) -> Scheduler {
        Scheduler { timers, sections: BTreeMap::new(), has_news: false, answers: Vec::new() }
    }

    pub fn handle_plan(&mut self, waiter: Waiter, plan: Plan, now: Now) {
        let earlier = self.sections.remove(&plan.age);
        // The request has crossed its answer, or that was lost.
        if let Some(running) = earlier.filter(|section| section.stage == Stage::Running) {
            self.sections.insert(plan.age, running);
            return self.answers.push((waiter, true));
        }
        let pages: usize = self.sections.values().map(|section| section.plan.pages.len()).sum();
        if pages >= MAX_SCHEDULED_PAGES || !(1..=MAX_PLANNED_PAGES).contains(&plan.pages.len()) {
            return self.answers.push((waiter, true));
        }
        let stage_ends_at = now + plan.patience.min(self.timers.failover);
        self.sections
            .insert(plan.age, Section { plan, asked_at: now, stage: Stage::Asking(waiter), stage_ends_at });
        self.has_news = true;
    }

    /// The section's try has sent its prepares, has ended, or has to wait for something else.
    pub fn release(&mut self, age: Age) {
        if self.sections.get(&age).is_some_and(|section| section.stage == Stage::Running) {
            self.sections.remove(&age);
            self.has_news = true;
        }
    }

    /// Puts off the sections whose patience is over, and forgets those that are slow or silent.
    pub fn lapse(&mut self, now: Now) {
        self.sections.retain(|_, section| match section.stage {
            _ if now < section.stage_ends_at => true,
            Stage::Asking(waiter) => {
                self.answers.push((waiter, false));
                section.stage = Stage::PutOff;
                section.stage_ends_at = now + self.timers.retry;
                true
            }
            Stage::PutOff | Stage::Running => {
                self.has_news = true;
                false
            }
        });
    }

    /// Ends a round.
    #[inline]
    pub fn take_answers(&mut self, now: Now) -> Vec<(Waiter, bool)> {
        if std::mem::take(&mut self.has_news) {
            for age in self.startable(now) {
                let section = self.sections.get_mut(&age).expect("it was just seen");
                if let Stage::Asking(waiter) = section.stage {
                    self.answers.push((waiter, true));
                    section.stage = Stage::Running;
                    section.stage_ends_at = now + self.timers.stall / 2;
                }
            }
        }
        std::mem::take(&mut self.answers)
    }

    fn startable(&self, now: Now) -> Vec<Age> {
        let (running, waiting): (Vec<_>, Vec<_>) =
            self.sections.values().partition(|section| section.stage == Stage::Running);
        let (mut taken, mut wanted) = (Taken::default(), Taken::default());
        running.iter().for_each(|section| taken.include(&section.plan));
        let mut elders = waiting.iter().peekable();
        let mut startable = Vec::new();
        for section in &waiting {
            let is_far_older = |elder: &&&Section| {
                elder.plan.age < section.plan.age && elder.waited(now) / 3 * 2 > section.waited(now)
            };
            while let Some(elder) = elders.next_if(is_far_older) {
                taken.include(&elder.plan);
            }
            let may_start = !taken.clashes_with(&section.plan);
            if may_start || !wanted.clashes_with(&section.plan) {
                taken.include(&section.plan);
            }
            if may_start {
                startable.push(section.plan.age);
            } else {
                wanted.include(&section.plan);
            }
        }
        startable
    }
}

#[cfg(test)]
mod tests {
    use holdfast_wire::ids::Peer;
    use holdfast_wire::space::LineMask;
    use holdfast_wire::time::Time;

    use super::*;

    fn age(nth: u64) -> Age {
        Age { born: Time(nth), tie_break: 0 }
    }

    fn ask(scheduler: &mut Scheduler, nth: u64, waited_ms: u64, written: LineMask) -> Vec<(u64, bool)> {
        let pages = vec![(7, LineUses { guarded: written, changed: written })];
        let plan =
            Plan { age: age(nth), waited: Duration::from_millis(waited_ms), patience: Duration::MAX, pages };
        scheduler.handle_plan((Peer::Compute(nth), nth.into()), plan, Now::ZERO);
        answers(scheduler, 0)
    }

    fn answers(scheduler: &mut Scheduler, at_ms: u64) -> Vec<(u64, bool)> {
        let now = Now::from_millis(at_ms);
        scheduler.lapse(now);
        scheduler.take_answers(now).into_iter().map(|((_, nth), may_start)| (nth as u64, may_start)).collect()
    }

    /// Section 0 runs on the first line.
    fn scheduler() -> Scheduler {
        let mut scheduler = Scheduler::new(Timers::new(Duration::from_millis(200)));
        assert_eq!(ask(&mut scheduler, 0, 1000, 0b1), [(0, true)]);
        scheduler
    }

    #[test]
    fn a_section_overtakes_neither_the_first_in_line_nor_a_far_older_one() {
        let mut scheduler = scheduler();
        assert_eq!(ask(&mut scheduler, 1, 900, 0b0011), []);
        assert_eq!(ask(&mut scheduler, 2, 900, 0b1101), []);
        assert_eq!(ask(&mut scheduler, 3, 800, 0b0010), [], "section 1 is first in line");
        assert_eq!(ask(&mut scheduler, 4, 800, 0b0100), [(4, true)]);
        assert_eq!(ask(&mut scheduler, 5, 500, 0b1000), [], "section 2 is far older");
        assert_eq!(ask(&mut scheduler, 6, 0, 0b10000), [(6, true)], "nobody wants its line");
        scheduler.release(age(0));
        assert_eq!(answers(&mut scheduler, 0), [(1, true)]);
    }

    #[test]
    fn sections_that_fall_silent_are_forgotten() {
        let mut scheduler = scheduler();
        assert_eq!(ask(&mut scheduler, 1, 900, 0b1), []);
        assert_eq!(answers(&mut scheduler, 200), [(1, false)]);
        assert_eq!(answers(&mut scheduler, 300), []);
        assert!(scheduler.sections.is_empty());
    }

    #[test]
    fn a_section_that_finds_no_room_starts_at_once() {
        let mut scheduler = scheduler();
        let pages = vec![(7, LineUses { guarded: 1, changed: 1 }); MAX_PLANNED_PAGES];
        let last = (MAX_SCHEDULED_PAGES / MAX_PLANNED_PAGES) as u64 + 1;
        for nth in 1..=last {
            let plan =
                Plan { age: age(nth), waited: Duration::MAX, patience: Duration::MAX, pages: pages.clone() };
            scheduler.handle_plan((Peer::Compute(nth), nth.into()), plan, Now::ZERO);
        }
        assert_eq!(answers(&mut scheduler, 1), [(last, true)]);
    }
}
