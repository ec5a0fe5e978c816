//! A replicated group over any [`StateMachine`], with no sockets, files, threads or clock.
//!
//! A node makes one [`Host`](host::Host), and one [`Replica`] for each group that it takes part in. It hands them messages and
//! disk events, ends each round with [`Replica::advance`], and then sends and writes what the host has gathered.
//!
//! - [`host`]: what a node's replicas share, from the clock to the queues for the disk and the network
//! - `machine`: what a group replicates, and the little that a replica must know about it
//! - `log`: the entries that are kept in memory
//! - `consensus`: the Raft library, behind our own types
//! - `replica`: all that Raft leaves open, such as restarts with old disks, timers, copies and repairs
//!
//! A group learns from the [`View`](holdfast_wire::View) where its replicas are wanted, and which processes are current. One
//! group's log is what views are made from, so it has nobody to ask. The comments call that group the root, as the server does.
//! The code knows it only by its [`Policy`].

#![deny(missing_docs)]

mod consensus;
pub mod host;
mod log;
mod machine;
mod replica;

pub use self::log::checked_commands;
pub use self::machine::{CommandBatch, Leadership, Policy, StateMachine, StreamId, Streamed};
pub use self::replica::{DIFFERENCE, LooseEntries, Pace, Replica, Stored, answer_as_absent, offer_nothing};
