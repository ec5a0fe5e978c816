//! A section that is made as a call: its body may run many times and in any process, and all the runs share one name.
//!
//! So a second run that takes effect finds its own name in a register, or adds to a counter twice. The caller records what the
//! call will write before it makes it, and what was read once the output has come. An output from a run that did not
//! commit shows as reads that fit no serial order.

use serde::{Deserialize, Serialize};

use super::{OpenTry, Plan, Shape, Step};
use crate::history::{Ending, Event, Failure, Micros, Try, TryId};

/// A call's input: all that any process needs to run it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Call {
    pub(super) shape: Shape,
    pub(super) plan: Plan,
    pub(super) id: TryId,
    pub(super) lane: u8,
    pub(super) began: Micros,
}

impl Call {
    /// The name that all its runs share.
    pub fn id(&self) -> TryId {
        self.id
    }

    /// The offset at which it expects to meet others.
    pub fn about(&self) -> u64 {
        match *self.plan.steps.first().unwrap_or(&Step::Read(0)) {
            Step::Read(register) | Step::Write(register) => {
                self.shape.parts(register).next().expect("a register has a part")
            }
            Step::Add(counter) | Step::Sum(counter) => self.shape.halves(counter)[0],
        }
    }

    /// Whether the procedure is to fail, after it has made its writes.
    pub fn fails(&self) -> bool {
        self.plan.drop_at_end
    }

    /// Starts one run. Its output is [`OpenTry::into_record`].
    pub fn run(&self) -> OpenTry {
        OpenTry::new(self.shape, &self.plan, self.id, false, self.lane, self.began)
    }

    /// Save this before making the call: the process may not live to see the answer.
    pub fn announce(&self) -> Event {
        let mut record = self.run().into_record();
        record.commit_called = Some(0);
        for step in self.plan.steps.iter().filter(|_| !self.fails()) {
            match *step {
                Step::Write(register) if !record.writes.contains(&register) => record.writes.push(register),
                Step::Add(counter) => record.adds.push((counter, self.lane)),
                _ => {}
            }
        }
        Event::Called(record)
    }

    /// The call has returned this output. If the procedure failed, that holds only what it read, which must have been current.
    pub fn returned(&self, output: Try, now: Micros) -> [Event; 2] {
        assert_eq!(output.id, self.id, "a call was given another's output");
        let mut record = Try { first_read: None, commit_called: Some(0), ..output };
        if self.fails() {
            record.writes.clear();
            record.adds.clear();
        }
        [Event::Tried(record), self.ended(Ending::Committed, now)]
    }

    /// The call has failed, and left no output.
    pub fn failed(&self, failure: Failure, now: Micros) -> Event {
        self.ended(Ending::Failed(failure), now)
    }

    fn ended(&self, ending: Ending, now: Micros) -> Event {
        Event::Ended { id: self.id, took: now.saturating_sub(self.began), ending }
    }
}
