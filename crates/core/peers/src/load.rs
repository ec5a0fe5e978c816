//! Telling a node that has too much work from one that has something wrong with it.
//!
//! A cluster at its limit has nearly all of its queue at one node, which may be only a tenth slower than the rest. By its round trips
//! that node limps. But each of its homes would be half as much work again for an heir.

use holdfast_wire::links::CoreUse;

/// A loop that has work for this share of the time has long queues.
const SATURATED_PERCENT: u8 = 85;
/// One that has work for less could lead another home.
const OCCUPIED_PERCENT: u8 = 40;
/// A node that gets so many times less of a core than another is starved.
const TIMES_STARVED: u8 = 3;

/// Adds a sample to the mean. It rises quickly and falls slowly, since the round trips do too.
pub fn blend(mean: CoreUse, sample: CoreUse) -> CoreUse {
    let blend = |mean: u8, sample: u8| match sample > mean {
        true => sample - (sample - mean) / 4,
        false => mean - (mean - sample).div_ceil(8),
    };
    CoreUse { wanted: blend(mean.wanted, sample.wanted), got: blend(mean.got, sample.got) }
}

pub fn is_saturated(node: CoreUse) -> bool {
    node.wanted >= SATURATED_PERCENT
}

/// Such a node meets bursts that fill its links for a moment, and that would be over before its homes had moved.
pub fn works_hard(node: CoreUse) -> bool {
    node.got >= OCCUPIED_PERCENT
}

/// Whether its work explains why `node` is late, and the `other` has no time for that work either.
pub fn is_only_busier(node: CoreUse, other: CoreUse) -> bool {
    is_saturated(node) && other.wanted >= OCCUPIED_PERCENT && node.got >= other.got / TIMES_STARVED
}
