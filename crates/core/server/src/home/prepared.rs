//! The tries that a home has logged a yes for, and no decision.

use holdfast_wire::checksum;
use holdfast_wire::message::Decision;
use holdfast_wire::ops::Ops;
use holdfast_wire::time::Time;
use serde::{Deserialize, Serialize};

use super::by_try::ByTry;
use super::command::Yes;

const SUMMED_BLOCK_BYTES: usize = 16 << 10;
/// Longer ops are most of the buffer that they lie in.
const MAX_COPIED_BYTES: usize = 1 << 20;

pub type PreparedTries = ByTry<Prepared>;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Prepared {
    pub yes: Yes,
    pub enacted: Enacted,
    /// From the first step on, these stand in for the yes's checksum, so that a step need not sum all the rest. They count from the end.
    #[serde(skip)]
    block_sums: Vec<u32>,
    /// How often it was [found lingering](Prepared::linger).
    #[serde(skip)]
    lingered: u8,
}

impl Prepared {
    #[inline(always)]
    pub fn new(mut yes: Yes) -> Prepared {
        yes.checksum.get_or_insert_with(|| yes.ops.checksum());
        Prepared { yes, enacted: Enacted::No, block_sums: Vec::new(), lingered: 0 }
    }

    /// Its ops lie in the log's entry or in a packet, and keep all of that in memory. So the second call copies them.
    pub fn linger(&mut self) {
        self.lingered = self.lingered.saturating_add(1);
        if self.lingered == 2 && self.yes.ops.len_bytes() <= MAX_COPIED_BYTES {
            self.yes.ops = Ops::from_packed(self.yes.ops.packed());
        }
    }

    /// Call before the ops are enacted or stored.
    #[inline]
    pub fn check(&self) {
        assert_unchanged(self.yes.checksum.is_none_or(|sum| sum == self.yes.ops.checksum()));
        assert_unchanged(
            self.block_sums.is_empty()
                || block_sums(self.yes.ops.packed()).zip(&self.block_sums).all(|(now, &then)| now == then),
        );
    }

    /// Takes off the first ops, and checks them.
    pub fn take_first(&mut self, count: usize) -> Ops {
        if self.block_sums.is_empty() {
            self.block_sums = block_sums(self.yes.ops.packed()).collect();
            self.check();
            self.yes.checksum = None;
        }
        let before = self.yes.ops.clone();
        let first = self.yes.ops.take_first(count);
        let untouched = self.yes.ops.len_bytes() / SUMMED_BLOCK_BYTES;
        let touched = &before.packed()[..before.len_bytes() - untouched * SUMMED_BLOCK_BYTES];
        let rest_of_block = block_sums(&touched[first.len_bytes()..]).next();
        assert_unchanged(block_sums(touched).eq(self.block_sums.drain(untouched..)));
        self.block_sums.extend(rest_of_block);
        first
    }
}

fn block_sums(packed: &[u8]) -> impl Iterator<Item = u32> {
    packed.rchunks(SUMMED_BLOCK_BYTES).map(|block| checksum::sum(block) as u32)
}

fn assert_unchanged(is_unchanged: bool) {
    assert!(
        is_unchanged,
        "a prepared write has changed in memory, so this node stops. Its disk is not affected. Test this machine's memory"
    );
}

/// How much of a prepared try is in the pages. Checkpoints of format 18 have the first two, as an `Option`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Enacted {
    No,
    /// A leader enacts a decision as soon as it learns it. That is safe, since a decision is a fact, but the
    /// try stays prepared until the log has the decision too, in case the next leader has to log it again.
    Early(Decision),
    /// The log has a [`Step`], so the try has committed at this time, whatever another home has lost.
    InPart(Time),
}

impl Enacted {
    pub fn early(self) -> Option<Decision> {
        if let Enacted::Early(decision) = self { Some(decision) } else { None }
    }

    pub fn decision(self) -> Option<Decision> {
        if let Enacted::InPart(time) = self { Some(Decision::Commit(time)) } else { self.early() }
    }
}
