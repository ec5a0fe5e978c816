//! Looking at a cluster from outside, and running one on this machine.
//!
//! A [`Surveyor`] asks every node about itself, and [`Status`] is the verdict drawn from the answers; it
//! prints as the text of `holdfast status` and serializes as its JSON. An [`Operator`] gives orders.
//! [`local`] runs nodes as child processes.

#![deny(missing_docs)]

mod contention;
mod jobs;
mod keys;
pub mod local;
mod operator;
mod peek;
mod port_book;
mod search;
mod status;
mod survey;
mod surveyor;
#[cfg(test)]
mod tests;
mod text;

pub use keys::KeySurvey;
pub use operator::{Operator, OrderError};
pub use port_book::PortBook;
pub use status::{Behind, Compute, Digest, Group, GroupState, Holdup, Home, Node, NodeState, Status};
pub use survey::{Answer, Survey};
pub use surveyor::{SurveyError, Surveyor};
