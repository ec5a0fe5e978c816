//! What the calls of the [load](crate::load) were told, and what every run of their procedures did, for the oracle to judge.

use std::rc::Rc;

use holdfast_client::Failure;
use holdfast_wire::Time;
use holdfast_wire::ids::TryId;

use super::Stroke;
use crate::Micros;

/// What a call's procedure does.
pub enum Body {
    /// One of the checker's plans.
    Plan(holdfast_checker::Call),
    /// Scribbles, and follows pointers, as this seed and the bytes that it reads decide.
    Scribble(u64),
}

/// One call, from its caller's side. Its place in the books is its input.
pub struct MadeCall {
    /// The [process](super::Program::cache_owner) that made it.
    pub process: u16,
    /// Its compute node's, as it began.
    pub epoch: Option<holdfast_wire::Epoch>,
    /// What its procedure does.
    pub body: Rc<Body>,
    /// How long its procedure hangs when an executor runs it.
    pub hangs_for: Option<Micros>,
    /// By the true time, before the call began.
    pub began: Micros,
    /// When it ended, and the run whose output it was given. None if its caller died first.
    pub ended: Option<(Micros, Result<usize, Failure>)>,
}

/// One run of a procedure, whatever became of it. Its place in the books is its output.
pub struct ProcedureRun {
    /// The place of its call in the books.
    pub call: usize,
    /// By the true time.
    pub at: Micros,
    /// In the order in which it made them.
    pub strokes: Vec<Stroke>,
    /// Whether the procedure succeeded. None if the run was stopped before its end.
    pub succeeded: Option<bool>,
    /// What it has to tell the checker.
    pub record: Option<holdfast_checker::Try>,
    /// Where it ran.
    pub place: Place,
    /// Since its executor's previous run, these runs have become part of the state that it shows (true), or have ceased to be.
    pub showings: Vec<(usize, bool)>,
}

/// Where a procedure ran.
#[derive(Clone, Copy, Debug)]
pub enum Place {
    /// In its caller's thread, with the try's id if that changed something and called commit.
    Caller(Option<TryId>),
    /// In an executor, which claims to have shown it the state at `time` plus the runs that it [shows](ProcedureRun::showings).
    Executor {
        /// The executor's time.
        time: Time,
        /// That executor's run before this one, whatever became of it.
        previous: Option<usize>,
    },
}

/// The call that an input names, or the run that an output does.
pub fn place_in_books(bytes: &[u8]) -> usize {
    u64::from_le_bytes(*bytes.first_chunk().expect("the load's inputs and outputs begin with a number"))
        as usize
}
