//! Holdfast's protocol, as state machines with no sockets, files, threads or clock.
//!
//! Inputs are `handle_*` calls, outputs are `drain_*` calls, and the time and the seed are arguments, so
//! the same code runs in the server, in the library and under the simulator. `docs/protocol.md` tells
//! the story; the modules follow it:
//!
//! - the vocabulary: [`ids`], [`identity`], [`time`], [`space`], [`layout`], [`view`], [`ops`], [`message`], [`disk`]
//! - [`stamps`]: how anyone gets a stamp from the root
//! - [`ceiling`] and [`lease`]: why a deposed leader and a fenced program can do no harm
//! - [`compute`]: a compute node, which runs sections inside a program
//! - `home` and `root`: what the two kinds of group keep, and what their leaders do
//! - `replica`: Raft, restarts and copies, the same for both
//! - [`cells`]: how messages travel, and are gathered for the root, in a large cluster
//! - [`node`]: a node, which hosts the replicas

pub mod activity;
pub mod ceiling;
pub mod cells;
pub mod compute;
mod context;
pub mod copies;
pub mod disk;
pub mod forcing;
mod home;
pub mod identity;
pub mod ids;
pub mod layout;
pub mod lease;
pub mod message;
pub mod node;
pub mod ops;
pub mod orders;
pub mod placement;
pub mod planted;
pub mod prefetch;
mod replica;
pub mod restores;
mod rhythm;
mod root;
pub mod serials;
pub mod space;
pub mod stamps;
pub mod status;
pub mod time;
pub mod view;

pub use ids::{Epoch, GroupId, HomeId, NodeId, Peer, Term};
pub use layout::Layout;
pub use message::Message;
pub use time::{Now, Time};
pub use view::View;
