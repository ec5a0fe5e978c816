//! `holdfast bench`: workloads that check their own results, on the public library alone.
//!
//! - [`runner`] paces blocking threads and measures them. It knows no workload.
//! - [`team`] lets processes on many machines meet, share work and merge results, through the space.
//! - [`rewrite`] is the main job, [`counter`] the worst case of contention, and [`slow`] a test of fairness.
//! - [`queue`] measures the priority queues, [`map`] the maps, [`sync`] locks and barriers, [`heap`] allocation, and [`depots`] calls with keys.

#![deny(missing_docs)]

pub mod counter;
pub mod depots;
pub mod heap;
pub mod map;
pub mod queue;
pub mod rewrite;
pub mod runner;
pub mod slow;
pub mod sync;
pub mod team;
