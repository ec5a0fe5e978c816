//! Random numbers that spread sections over shards and over the heap. No answer depends on them.
//!
//! `rand::rng()` will not do. Its thread-local is destroyed before a program's exit handlers and its threads' last
//! destructors run, and those may use sections. This crate's `clippy.toml` keeps it out.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use rand::rngs::{OsRng, SmallRng};
use rand::{SeedableRng, TryRngCore};

static NEXT_SEED: AtomicU64 = AtomicU64::new(0);

/// Call when attaching, or every process would draw the same numbers, and a forked child its parent's.
pub(crate) fn reseed() {
    let seed = OsRng.try_next_u64().unwrap_or_else(|_| u64::from(std::process::id()) << 32);
    NEXT_SEED.store(seed, Relaxed);
}

/// A generator for a few draws.
pub(crate) fn rng() -> SmallRng {
    SmallRng::seed_from_u64(NEXT_SEED.fetch_add(1, Relaxed))
}
