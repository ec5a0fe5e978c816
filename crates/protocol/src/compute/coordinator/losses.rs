//! The ids of this process's tries that ended without committing.
//!
//! A [copy](crate::copies) of the program may have committed under the same ids, and the witness tells of that commit. A program
//! that asks about its own try must not take it for its own.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::ids::{Epoch, HomeId, TryId};
use crate::time::Now;

/// Each is twice as long as a witness keeps an acknowledged outcome.
const KEEP_WHILE_LIVE: Duration = Duration::from_secs(300);
const KEEP_ONCE_ENDED: Duration = Duration::from_secs(2 * 24 * 3600);
const BLOCK_BITS: u64 = 512;

type BlockKey = (Epoch, HomeId, u64);

#[derive(Default)]
pub struct Losses {
    blocks: BTreeMap<BlockKey, Block>,
}

/// One bit for each serial.
#[derive(Default)]
struct Block {
    words: [u64; 8],
    /// By the time spent awake.
    changed_at: Now,
}

fn locate(id: TryId) -> (BlockKey, usize, u64) {
    let key = (id.epoch, id.witness, id.serial / BLOCK_BITS);
    (key, (id.serial % BLOCK_BITS / 64) as usize, 1 << (id.serial % 64))
}

impl Losses {
    pub fn insert(&mut self, id: TryId, awake: Now) {
        let (key, word, mask) = locate(id);
        let block = self.blocks.entry(key).or_default();
        block.words[word] |= mask;
        block.changed_at = awake;
    }

    pub fn contains(&self, id: TryId) -> bool {
        let (key, word, mask) = locate(id);
        self.blocks.get(&key).is_some_and(|block| block.words[word] & mask != 0)
    }

    /// The `live` epoch is known to have lasted only until the root was last heard.
    pub fn expire(&mut self, live: Option<Epoch>, root_heard_at: Now, awake: Now) {
        self.blocks.retain(|&(epoch, ..), block| match live == Some(epoch) {
            true => root_heard_at < block.changed_at + KEEP_WHILE_LIVE,
            false => awake < block.changed_at + KEEP_ONCE_ENDED,
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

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
        assert!(losses.blocks.is_empty());
    }
}
