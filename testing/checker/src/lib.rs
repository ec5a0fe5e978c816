//! Checks Holdfast's promises on a record of what its clients sent and got back.
//!
//! The checker knows nothing of the system: no commit times, no messages, no homes' states. It can do without
//! them because it also designs the load ([`workload`]), so that every read says whose write it saw. Whoever
//! drives the load (the simulator, or `holdfast chaos`) collects the [`Event`]s of all clients, in any order,
//! and hands them to [`check`]. Nothing here does I/O or reads a clock.

#![deny(missing_docs)]

mod check;
mod history;
mod report;
pub mod workload;

pub use check::{Rules, check};
pub use history::{
    Answer, ClientId, Ending, Event, Failure, Fault, Flaw, Micros, Outage, Try, TryId, Version,
};
pub use report::{Anomaly, Counts, FaultFigures, Promise, Report, Violation};
pub use workload::{Call, Client, Op, OpenTry, Plan, Shape, Step};
