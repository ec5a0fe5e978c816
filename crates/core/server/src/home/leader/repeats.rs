//! Which unanswered inquiries are worth repeating.
//!
//! One slow home keeps all the tries that touch it waiting. If each of their participants kept asking about each, it would never catch up.
//! But links keep their order. So an inquiry is repeated once its home has answered a later one, which shows that it is not merely queued.
//! Until then the tries take turns, and only one asks in each heartbeat.

use holdfast_wire::ids::HomeId;
use holdfast_wire::time::Now;
use rustc_hash::FxHashMap;

use super::tries::Settling;
use crate::host::Host;

#[derive(Default)]
pub(super) struct Repeats(FxHashMap<HomeId, Asked>);

#[derive(Default)]
struct Asked {
    /// When the latest inquiry that it has answered was sent.
    answered_up_to: Now,
    next_turn_at: Now,
}

impl Repeats {
    pub fn note_answer(&mut self, from: HomeId, asked_at: Now) {
        let asked = self.0.entry(from).or_default();
        asked.answered_up_to = asked.answered_up_to.max(asked_at);
    }

    /// Whether the try may ask again now.
    pub fn admit(&mut self, settling: &Settling, cx: &Host) -> bool {
        settling.whom_to_ask(cx).iter().any(|other| {
            let asked = self.0.entry(other.home).or_default();
            let has_turn = cx.clock.now >= asked.next_turn_at;
            if has_turn {
                asked.next_turn_at = cx.clock.now + cx.timers.heartbeat;
            }
            has_turn || asked.answered_up_to >= settling.asked_at
        })
    }
}
