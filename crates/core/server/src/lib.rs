//! A Holdfast node, as a state machine with no sockets, files, threads or clock.
//!
//! Inputs are `handle_*` calls, outputs are `drain_*` calls, and the time and the seed are arguments, so the same code runs in
//! the server and under the simulator. `crates/core/protocol.md` tells the story. Each module uses only those before it:
//!
//! - `config` and `host`: the node's settings, and what its groups share
//! - `stamps`: how a home's leader gets a stamp
//! - [`placement`]: where replicas and leaders should go
//! - `home` and `root`: what the two kinds of group keep, and what their leaders do
//! - `machine`: both of them, as what a group replicates
//! - [`node`]: a node, which hosts the replicas

#![deny(missing_docs)]

mod config;
mod home;
mod host;
mod machine;
pub mod node;
pub mod placement;
pub mod planted;
mod root;
mod stamps;
