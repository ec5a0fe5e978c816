//! Telling where a slow section's time went.

use std::fmt::{self, Display, Write};
use std::time::Duration;

use holdfast_wire::ids::HomeId;
use holdfast_wire::space::{Border, SPACE_BASE, distance_of};
use holdfast_wire::time::Now;
use holdfast_wire::troubles::SectionName;

use crate::port::{Failure, Query, Task};

/// A [`Timeline`] keeps so many steps, and then drops the shortest.
const MAX_STEPS: usize = 32;

/// Reports each section and call that takes long.
#[derive(Clone, Copy, Debug)]
pub struct SlowLog {
    /// What counts as long.
    pub threshold: Duration,
    /// The space's, which tells addresses from the heap's metadata.
    pub border: Border,
    /// Takes one report, which may have several lines.
    pub write: fn(&str),
}

impl SlowLog {
    /// Reports `what` if it has taken long. `details` is made only then.
    pub(crate) fn report<D: Display>(&self, what: &str, took: Duration, details: impl FnOnce() -> D) {
        if took >= self.threshold {
            (self.write)(&format!("{what} took {} ms{}", took.as_millis(), details()));
        }
    }

    /// Reports a section that has just ended, if it has taken long.
    pub(crate) fn report_section(
        &self,
        name: Option<&SectionName>,
        is_call: bool,
        timeline: &Timeline,
        now: Now,
    ) {
        let took = timeline.age(now);
        if took < self.threshold {
            return;
        }
        let what = match (name, is_call) {
            (None, false) => "a section".into(),
            (None, true) => "a call, in its caller,".into(),
            (Some(name), false) => format!("the section {name}"),
            (Some(name), true) => format!("the call {name}, in its caller,"),
        };
        let own_ms = took.saturating_sub(timeline.waited).as_millis();
        self.report(&what, took, || format!(" ({own_ms} in the program){}", timeline.text(self.border)));
    }
}

/// An offset, shown as the address by which the program knows it.
pub(crate) struct Place(pub u64, pub Border);

impl Display for Place {
    fn fmt(&self, to: &mut fmt::Formatter) -> fmt::Result {
        match self.0 {
            offset if !self.1.is_of_books(offset) => write!(to, "{:#x}", SPACE_BASE + distance_of(offset)),
            offset => write!(to, "offset {offset:#x} (the heap's metadata, or the roots)"),
        }
    }
}

/// Something that a section or a call has waited for, or that has set it back.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Step {
    /// By the first of its questions.
    Read {
        home: HomeId,
        offset: u64,
    },
    Ask(HomeId),
    Scheduler,
    Stamp,
    Notices,
    Commit,
    BackOff,
    Failed(Failure),
    /// These are an executor's.
    Turn,
    Line(u64),
    Session(HomeId),
    Heap,
    Batch,
}

impl Step {
    pub fn of(task: &Task) -> Step {
        match task {
            Task::Ask(_, asked) => match asked.questions.iter().min_by_key(|question| question.optional) {
                Some(question) => match &question.query {
                    Query::Read(read) if !read.extents.is_empty() => {
                        Step::Read { home: question.home, offset: read.extents[0].offset() }
                    }
                    _ => Step::Ask(question.home),
                },
                None => Step::Notices,
            },
            Task::Stamp { .. } | Task::Join => Step::Stamp,
            Task::Schedule(..) => Step::Scheduler,
            Task::Commit(..) => Step::Commit,
            Task::Extend { .. } | Task::Notices(_) => Step::Notices,
            Task::Sleep | Task::Listen(_) | Task::Call(_) | Task::AwaitCall(_) => Step::BackOff,
        }
    }

    fn show(&self, border: Border, to: &mut fmt::Formatter) -> fmt::Result {
        match *self {
            Step::Read { home, offset } => write!(to, "reading {} at home {home}", Place(offset, border)),
            Step::Ask(home) => write!(to, "confirming its reads at home {home}"),
            Step::Scheduler => write!(to, "waiting until its busy lines are all free"),
            Step::Stamp => write!(to, "waiting for the root"),
            Step::Notices => write!(to, "bringing the cache up to date"),
            Step::Commit => write!(to, "committing"),
            Step::BackOff => write!(to, "backing off"),
            Step::Failed(Failure::Conflict(Some(offset))) => write!(to, "lost on {}", Place(offset, border)),
            Step::Failed(Failure::Busy(offset)) => {
                write!(to, "met the busy line at {}", Place(offset, border))
            }
            Step::Failed(failure) => write!(to, "failed: {failure:?}"),
            Step::Turn => write!(to, "waiting for its turn to run"),
            Step::Line(offset) => write!(to, "waiting for the line at {}", Place(offset, border)),
            Step::Session(home) => write!(to, "waiting for home {home}"),
            Step::Heap => write!(to, "waiting for the heap to find room"),
            Step::Batch => write!(to, "in a batch"),
        }
    }
}

/// The longest steps of one section or call, in their order.
#[derive(Debug, Default)]
pub(crate) struct Timeline {
    began: Now,
    /// Each with its beginning and its length.
    steps: Vec<(Step, Now, Duration)>,
    count: usize,
    /// The length of all steps, the dropped ones too.
    waited: Duration,
}

impl Timeline {
    pub fn new(began: Now) -> Timeline {
        Timeline { began, ..Timeline::default() }
    }

    pub fn age(&self, now: Now) -> Duration {
        now.saturating_sub(self.began)
    }

    pub fn has_steps(&self) -> bool {
        self.count > 0
    }

    pub fn add(&mut self, step: Step, from: Now, until: Now) {
        let took = until.saturating_sub(from);
        self.count += 1;
        self.waited += took;
        match self.steps.last_mut() {
            Some((last, _, length)) if *last == step => *length += took,
            _ => self.steps.push((step, from, took)),
        }
        if self.steps.len() > MAX_STEPS {
            let shortest = (0..self.steps.len()).min_by_key(|&place| self.steps[place].2);
            self.steps.remove(shortest.expect("there are steps"));
        }
    }

    pub fn text(&self, border: Border) -> impl Display {
        Text(self, border)
    }
}

struct Text<'a>(&'a Timeline, Border);

impl Display for Text<'_> {
    fn fmt(&self, to: &mut fmt::Formatter) -> fmt::Result {
        let Text(timeline, border) = *self;
        write!(to, ", in {} steps", timeline.count)?;
        for &(step, from, took) in &timeline.steps {
            to.write_char('\n')?;
            write!(to, "  at {:>5} ms, for {:>5} ms: ", timeline.age(from).as_millis(), took.as_millis())?;
            step.show(border, to)?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_timeline_keeps_its_longest_step_and_adds_up_repeated_ones() {
        let at = Now::from_millis;
        let mut timeline = Timeline::new(at(100));
        timeline.add(Step::Commit, at(100), at(400));
        timeline.add(Step::Commit, at(400), at(800));
        (0..1000).for_each(|nth| timeline.add(Step::Line(nth), at(800 + nth), at(801 + nth)));
        let text = timeline.text(Border::Low).to_string();
        assert!(text.starts_with(", in 1002 steps\n  at     0 ms, for   700 ms: committing\n"), "{text}");
        assert_eq!(text.lines().count(), 1 + MAX_STEPS);
    }
}
