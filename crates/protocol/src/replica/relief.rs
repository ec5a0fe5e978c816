//! Giving up a home because this machine is too slow for its share.
//!
//! Among dozens of machines some are always much slower than the rest, and nearly every section has a home on one of them.
//! A slow follower holds up nobody. So a node whose rounds stay far longer than a follower's hands that follower a home,
//! one at a time, and does not ask for it back for a while. Only clusters with cells do this: see `journal/slow-machines.md`.

use std::time::Duration;

use super::{PeerState, Replica};
use crate::context::Context;
use crate::ids::{GroupId, NodeId};
use crate::time::Now;

/// Shorter rounds are not worth an election.
const LEAST_LAG_US: u32 = 4000;
const TIMES_FOLLOWER: f32 = 2.5;
/// The lag must last this long, and as long again after each hand-over of the node's.
const PATIENCE: Duration = Duration::from_secs(3);
/// The first rest is short, since the cause may pass. One that soon follows another is four times as long.
const SHORTEST_REST: Duration = Duration::from_secs(20);
const LONGEST_REST: Duration = Duration::from_secs(320);
/// With fewer, the follower's work would double.
const LEAST_HOMES_A_MACHINE: usize = 2;

#[derive(Debug, Default)]
pub(super) struct Relief {
    lags_since: Option<Now>,
    rests_until: Now,
    last_rest: Duration,
}

impl Relief {
    pub fn is_resting(&self, now: Now) -> bool {
        now < self.rests_until
    }

    fn begin_rest(&mut self, now: Now) {
        let relapsed = now < self.rests_until + self.last_rest.max(SHORTEST_REST);
        let rest = (self.last_rest * if relapsed { 4 } else { 0 }).clamp(SHORTEST_REST, LONGEST_REST);
        *self = Relief { lags_since: None, rests_until: now + rest, last_rest: rest };
    }
}

impl Replica {
    /// To be called on each of a leader's ticks. Returns the follower to hand over to now, if any.
    pub(super) fn seek_relief(&mut self, cx: &mut Context) -> Option<NodeId> {
        let reliever = self.reliever(cx);
        self.relief.lags_since = reliever.map(|_| self.relief.lags_since.unwrap_or(cx.now));
        if cx.now < self.relief.lags_since?.max(cx.relieved_at) + PATIENCE {
            return None;
        }
        self.relief.begin_rest(cx.now);
        cx.relieved_at = cx.now;
        reliever
    }

    fn reliever(&self, cx: &Context) -> Option<NodeId> {
        // Everybody would wait for the root's election, and long readers would lose their old versions.
        if cx.lag_us < LEAST_LAG_US || self.group == GroupId::Root || self.machine.has_long_readers() {
            return None;
        }
        if cx.view.homes.len() < cx.config.layout.machine_count() * LEAST_HOMES_A_MACHINE {
            return None;
        }
        let is_far_quicker = |peer: &PeerState| peer.lag_us as f32 * TIMES_FOLLOWER <= cx.lag_us as f32;
        let quick =
            self.able_followers(cx).filter(|(_, peer)| peer.well_since.is_some() && is_far_quicker(peer));
        quick.min_by_key(|(_, peer)| peer.lag_us).map(|(node, _)| node)
    }
}
