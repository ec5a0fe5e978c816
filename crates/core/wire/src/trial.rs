//! A made-up next release, for the tests of upgrades. Without the feature `next-level`, all of this compiles to nothing.
//!
//! At its level each message begins, and each entry of a log ends, with a byte that this release cannot decode.

use std::sync::atomic::{AtomicBool, Ordering};

use crate::levels::{InForce, LEVELS};

const IS_BUILT: bool = cfg!(feature = "next-level");
/// No message or command has this number.
const MARK: u8 = 127;

static IS_WRITTEN: AtomicBool = AtomicBool::new(false);

/// Call whenever this process learns of the cluster's level.
#[inline]
pub fn follow(level: InForce) {
    if IS_BUILT && level.written == LEVELS.newest {
        IS_WRITTEN.store(true, Ordering::Relaxed);
    }
}

/// The byte to add, if the made-up level is written.
#[inline]
pub fn mark() -> Option<u8> {
    (IS_BUILT && IS_WRITTEN.load(Ordering::Relaxed)).then_some(MARK)
}

/// Skips that byte, if it comes next.
#[inline]
pub fn unmarked(bytes: &[u8]) -> &[u8] {
    match bytes {
        [MARK, rest @ ..] if IS_BUILT => rest,
        _ => bytes,
    }
}
