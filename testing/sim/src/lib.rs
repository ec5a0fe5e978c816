//! A seeded, deterministic simulator of a whole cluster, running the real protocol and storage code.
//!
//! - [`world`]: nodes, compute nodes, a network and disks on simulated time, and what can be done to them
//! - [`load`]: the programs that run in it and record what they see
//! - [`seed`]: one run, drawn from a number: a set-up, a load, faults, healing, and the checks
//!
//! Scripted scenarios, in `tests/`, drive the same world by hand. `journal/decisions/simulator.md` says what all this can
//! find and what it cannot.

#![deny(missing_docs)]

mod coverage;
pub mod load;
pub mod seed;
mod setup;
pub mod world;

use rand::Rng;

pub use coverage::{Coverage, Seen};
pub use setup::Setup;
pub use world::World;

/// Simulated time.
pub type Micros = u64;
/// A millisecond of simulated time.
pub const MILLI: Micros = 1_000;
/// A second of simulated time.
pub const SECOND: Micros = 1_000_000;

/// Draws from `least..=most` so that each doubling is about as likely as the next.
pub fn spread(rng: &mut impl Rng, least: u64, most: u64) -> u64 {
    let low = least << rng.random_range(0..=(most / least).ilog2());
    rng.random_range(low..=most.min(2 * low))
}
