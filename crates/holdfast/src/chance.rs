//! Random numbers: those that spread sections over shards and over the heap, on which no answer depends, and those that
//! tell copies of a process apart.
//!
//! `rand::rng()` will not do. Its thread-local is destroyed before a program's exit handlers and its threads' last
//! destructors run, and those may use sections. This crate's `clippy.toml` keeps it out.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{SystemTime, UNIX_EPOCH};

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

/// Bits that a copy of this process would not draw, so nothing in its memory goes into them. No snapshot holds the processor's
/// generator. Without one the kernel's serves, which reseeds when it is told that its machine was resumed. Where it is not told, the
/// clock's nanoseconds have to do.
pub(crate) fn unshared() -> u64 {
    let nanos =
        SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_else(|before| before.duration()).as_nanos();
    from_processor().unwrap_or_else(holdfast_transport::unique_number) ^ nanos as u64
}

fn from_processor() -> Option<u64> {
    #[cfg(target_arch = "x86_64")]
    if std::arch::is_x86_feature_detected!("rdrand") {
        let mut number = 0;
        // SAFETY: the processor has the instruction.
        let has_drawn = unsafe { std::arch::x86_64::_rdrand64_step(&mut number) } == 1;
        // Some faulty ones give nothing but ones.
        return (has_drawn && number != u64::MAX).then_some(number);
    }
    None
}
