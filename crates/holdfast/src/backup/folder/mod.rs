//! Backups that the nodes write and read side by side, in a folder that they share.
//!
//! The space is cut into **stripes**, one for each home that it began with. Each node has a [worker](work), which is an ordinary
//! client of the cluster. A command deals the stripes out as jobs, and gives a silent node's jobs to another.
//!
//! A backup goes in **passes**. In each, the command takes a stamp, and every stripe gets a **part**: a file with the lines that have
//! changed since the stamp of the pass before. A worker that can no longer read at the stamp reads at a later one, and says so.
//!
//! > **Invariant.** After a pass, every line of the parts is at least as new as its stamp. If no worker read at a later one, the parts
//! > laid over each other are exactly the space at that stamp.
//!
//! Such a pass ends the backup, and its list of parts becomes a [`Point`]. The next backup simply makes further passes.
//! A pass adds to an earlier one only while no group [may have gone back](holdfast_wire::incumbents) since that began.
//! `testing/model/src/backups.rs` shows that each rule is needed.

mod access;
mod crew;
mod jobs;
mod leftovers;
mod part;
mod point;
mod restore;
mod take;
mod worker;

pub use self::crew::{Nodes, Roster};
pub use self::point::Point;
pub use self::restore::Restore;
pub use self::take::{Taken, take};
pub use self::worker::work;
