//! The check, in five passes.
//!
//! 1. [`fates`] joins the events of each try, and works out which tries committed.
//! 2. [`registers`] and [`counters`] say which tries must come before which, given what was read.
//! 3. [`graph`] adds real time, and looks for a cycle. There is a serial order only if there is none.
//! 4. [`ending`] makes sure that the run did something, and that its last state was read.
//! 5. [`faults`] checks what is promised about time, fences and lost majorities.
//!
//! Every constraint follows from the promises, so a correct system never fails. Without blind writes and adds
//! the converse holds too. With them, orders that neither reads nor real time reveal are left open.

mod counters;
mod ending;
mod fates;
mod faults;
mod graph;
mod registers;

use crate::history::{Event, Micros};
use crate::report::Report;
use crate::workload::Shape;

/// What a history is held to, beyond having a serial order.
#[derive(Clone, Debug)]
pub struct Rules {
    /// If given, a committed try must have read all of this after every writer had ended.
    pub final_read: Option<Shape>,
    /// A run with fewer committed writing sections fails.
    pub least_writers: u64,
    /// Two recorders' clocks differ by at most this.
    pub clock_error: Micros,
    /// Whether every fault is in the history as an [`Event::Fault`]. Only then are the time bounds checked, and
    /// is a failure outside all faults held against the system.
    pub faults_recorded: bool,
    /// The homes may run out of room for old versions, and then a read-only try may lose.
    pub short_of_memory: bool,
}

impl Rules {
    /// One exact clock, and faults that the history does not tell of.
    pub fn new(shape: Shape) -> Rules {
        Rules {
            final_read: Some(shape),
            least_writers: 1,
            clock_error: 0,
            faults_recorded: false,
            short_of_memory: false,
        }
    }
}

/// Judges a whole history, from all its recorders, against every promise.
pub fn check(events: impl IntoIterator<Item = Event>, rules: &Rules) -> Report {
    let mut report = Report::default();
    let history = fates::gather(events, rules, &mut report);
    let mut graph = graph::Graph::new(&history);
    registers::constrain(&history, &mut graph, &mut report);
    counters::constrain(&history, &mut graph, &mut report);
    graph.check(&history, &mut report);
    ending::check(&history, rules, &mut report);
    if rules.faults_recorded {
        faults::check(&history, rules, &mut report);
    }
    report
}
