//! Telling a node that has too much work from one that has something wrong with it.
//!
//! A cluster at its limit has nearly all of its queue at one node, which may be only a tenth slower than the rest. By its round trips
//! that node limps. But each of its homes would be half as much work again for an heir.

use std::time::Duration;

use holdfast_wire::links::CoreUse;

/// A loop that has work for this share of the time has long queues.
const SATURATED_PERCENT: u8 = 85;
/// One that has work for less could lead another home.
const OCCUPIED_PERCENT: u8 = 40;
/// Merely waking up takes less.
const IDLE_PERCENT: u8 = 3;
/// A node that gets so many times less of a core than another is starved.
const TIMES_STARVED: u8 = 3;
/// A probe waits for two rounds, and is likelier to meet long ones.
const ROUNDS_PER_TRIP: u128 = 8;

/// Adds a sample to the mean. The signs of queues rise quickly and fall slowly, since the round trips do too.
pub fn blend(mean: CoreUse, sample: CoreUse) -> CoreUse {
    let blend = |mean: u8, sample: u8| match sample > mean {
        true => sample - (sample - mean) / 4,
        false => mean - (mean - sample).div_ceil(8),
    };
    CoreUse {
        wanted: blend(mean.wanted, sample.wanted),
        got: mean.got.midpoint(sample.got),
        round_ms: blend(mean.round_ms, sample.round_ms),
    }
}

pub fn is_saturated(node: CoreUse) -> bool {
    node.wanted >= SATURATED_PERCENT
}

/// For how much more of its time a loop waits for a core than it runs. If that is positive, its machine is *crowded*.
pub fn crowding(node: CoreUse) -> f32 {
    f32::from(node.wanted.saturating_sub(node.got)) - f32::from(node.got.max(IDLE_PERCENT))
}

/// Bursts fill a working node's links for a moment, and are over before its homes could have moved. A node that has failed leaves the
/// others idle instead.
pub fn both_work(node: CoreUse, other: CoreUse) -> bool {
    node.got.min(other.got) >= OCCUPIED_PERCENT
}

/// Whether its work explains why a `trip` to `node` takes so long, and the `other` has no time for that work either.
pub fn is_only_busier(node: CoreUse, other: CoreUse, trip: Duration) -> bool {
    let is_explained = is_saturated(node) && trip.as_millis() <= u128::from(node.round_ms) * ROUNDS_PER_TRIP;
    is_explained && other.wanted >= OCCUPIED_PERCENT && node.got >= other.got / TIMES_STARVED
}

/// Whether its host leaves a machine under two thirds of the time that its neighbours have, or three quarters if it `was` so lately.
pub fn is_robbed(stolen_percent: u8, usual_percent: u8, was: bool) -> bool {
    let left = |percent: u8| u32::from(100u8.saturating_sub(percent));
    left(stolen_percent) * 12 < left(usual_percent) * if was { 9 } else { 8 }
}
