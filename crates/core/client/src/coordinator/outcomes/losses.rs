//! What this process remembers of its own tries: which ids it has drawn, which of them committed, and which never will.
//!
//! A [copy](holdfast_wire::copies) of the program may have committed under the same ids, and the witness tells of that commit. A program
//! that asks about its own try must not take it for its own. The witness may keep that commit for any time, since
//! acknowledgements can be lost. So an id that was drawn here has committed only if this process knows so, and whatever is
//! missing from these records can at worst turn an answer into "forgotten".

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use holdfast_wire::ids::{Epoch, HomeId, TryId};
use holdfast_wire::time::Now;

use super::acks::KEEP_OUTCOMES_FOR;

/// A loss is kept twice as long as a witness keeps an acknowledged outcome, which for an ended epoch is a day.
const KEEP_ONCE_ENDED: Duration = Duration::from_secs(2 * 24 * 3600);
const BLOCK_BITS: u64 = 512;
/// With its key, in a tree whose nodes are half full.
const BLOCK_BYTES: usize = 2 * size_of::<(BlockKey, Block)>();

type BlockKey = (HomeId, u64);

/// The tries that ended without committing.
pub type Losses = RecentTries;
/// The tries that were seen to commit, or whose tags a witness gave with "committed".
pub type Successes = RecentTries;

/// The ids that this process has drawn.
#[derive(Default)]
pub struct Drawn {
    /// Each epoch's next serials, which its tries may still raise after a fence, and when it was last seen to be live.
    by_epoch: BTreeMap<Epoch, (Arc<[AtomicU64]>, Now)>,
}

impl Drawn {
    pub fn begin_epoch(&mut self, epoch: Epoch, next_serials: Arc<[AtomicU64]>, awake: Now) {
        self.by_epoch.insert(epoch, (next_serials, awake));
    }

    /// For an id of an epoch that this process has had. Days after that ended, any id may have been drawn.
    pub fn may_contain(&self, id: TryId) -> bool {
        self.by_epoch.get(&id.epoch).is_none_or(|(next_serials, _)| {
            next_serials.get(id.witness as usize).is_some_and(|next| id.serial < next.load(Relaxed))
        })
    }

    pub fn expire(&mut self, live: Option<Epoch>, awake: Now) {
        self.by_epoch.retain(|&epoch, (_, live_at)| {
            if live == Some(epoch) {
                *live_at = awake;
            }
            awake < *live_at + KEEP_ONCE_ENDED
        });
    }
}

/// A set of tries, each kept for longer than a witness must keep its outcome.
#[derive(Default)]
pub struct RecentTries {
    by_epoch: BTreeMap<Epoch, EpochTries>,
}

#[derive(Default)]
struct EpochTries {
    blocks: BTreeMap<BlockKey, Block>,
    /// When the epoch was last seen to be live, or last had a try added. By the time spent awake, as are all times here.
    active_at: Now,
}

/// One bit for each serial.
#[derive(Default)]
struct Block {
    words: [u64; 8],
    changed_at: Now,
}

fn locate(id: TryId) -> (BlockKey, usize, u64) {
    let key = (id.witness, id.serial / BLOCK_BITS);
    (key, (id.serial % BLOCK_BITS / 64) as usize, 1 << (id.serial % 64))
}

impl RecentTries {
    pub fn insert(&mut self, id: TryId, awake: Now) {
        let (key, word, mask) = locate(id);
        let tries = self.by_epoch.entry(id.epoch).or_default();
        tries.active_at = awake;
        let block = tries.blocks.entry(key).or_default();
        block.words[word] |= mask;
        block.changed_at = awake;
    }

    pub fn contains(&self, id: TryId) -> bool {
        let (key, word, mask) = locate(id);
        let block = self.by_epoch.get(&id.epoch).and_then(|tries| tries.blocks.get(&key));
        block.is_some_and(|block| block.words[word] & mask != 0)
    }

    pub fn memory_bytes(&self) -> usize {
        self.by_epoch.values().map(|tries| tries.blocks.len() * BLOCK_BYTES).sum()
    }

    /// The `live` epoch is known to have lasted only until the root was last heard.
    pub fn expire(&mut self, live: Option<Epoch>, root_heard_at: Now, awake: Now) {
        self.by_epoch.retain(|&epoch, tries| {
            if live == Some(epoch) {
                tries.active_at = awake;
                tries.blocks.retain(|_, block| root_heard_at < block.changed_at + KEEP_OUTCOMES_FOR * 2);
            }
            awake < tries.active_at + KEEP_ONCE_ENDED
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn day(nth: u64) -> Now {
        Now::from_secs(nth * 24 * 3600)
    }

    #[test]
    fn a_loss_that_is_dropped_stays_drawn_for_good_and_a_later_id_is_not_drawn_for_days() {
        let id = |epoch, serial| TryId { epoch, witness: 0, serial };
        let (mut drawn, mut losses) = (Drawn::default(), Losses::default());
        for (epoch, next_serial, first_day) in [(1, 800, 0), (2, 800, 0), (3, 0, 6)] {
            drawn.begin_epoch(epoch, Arc::new([AtomicU64::new(next_serial)]), day(first_day));
        }
        let lost = [id(1, 700), id(2, 700)];
        lost.into_iter().for_each(|id| losses.insert(id, Now::ZERO));
        let undrawn = [id(1, 800), id(2, 800), id(3, 0)];
        for (live, nth, kept, may_be_drawn) in [
            (2, 1, [true, false], [false, false, false]),
            (2, 5, [false, false], [true, false, false]),
            (3, 6, [false, false], [true, false, false]),
            (3, 7, [false, false], [true, true, false]),
        ] {
            drawn.expire(Some(live), day(nth));
            losses.expire(Some(live), day(nth), day(nth));
            assert_eq!(lost.map(|id| losses.contains(id)), kept, "day {nth}");
            assert_eq!(lost.map(|id| drawn.may_contain(id)), [true; 2], "day {nth}");
            assert_eq!(undrawn.map(|id| drawn.may_contain(id)), may_be_drawn, "day {nth}");
        }
        assert!(losses.by_epoch.is_empty() && drawn.by_epoch.keys().eq(&[3]));
    }

    /// The root was away for days, and fenced the program on its return.
    #[test]
    fn an_epoch_is_kept_from_its_end_and_not_from_its_last_try() {
        let id = |serial| TryId { epoch: 1, witness: 3, serial };
        let mut tries = RecentTries::default();
        tries.insert(id(700), Now::ZERO);
        tries.expire(Some(1), Now::ZERO, day(3));
        tries.expire(None, day(3), day(4));
        assert!(tries.contains(id(700)));
    }

    #[test]
    fn a_loss_is_kept_for_minutes_or_past_a_fence_for_days_and_no_longer() {
        let id = |epoch, serial| TryId { epoch, witness: 3, serial };
        let mut losses = Losses::default();
        losses.insert(id(1, 700), Now::ZERO);
        losses.insert(id(2, 700), Now::ZERO);
        assert!((0..2000).all(|serial| losses.contains(id(2, serial)) == (serial == 700)));
        let a_day = Now::from_secs(25 * 3600);
        losses.expire(Some(2), Now::from_secs(200), a_day);
        assert_eq!([1, 2].map(|epoch| losses.contains(id(epoch, 700))), [true, true]);
        losses.expire(Some(2), a_day, a_day);
        assert_eq!([1, 2].map(|epoch| losses.contains(id(epoch, 700))), [true, false]);
        losses.expire(None, a_day, Now::ZERO + KEEP_ONCE_ENDED);
        assert!(losses.by_epoch.values().all(|losses| losses.blocks.is_empty()));
    }
}
