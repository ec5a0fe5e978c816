//! This process's copies of the index nodes of [ordered maps](crate::collections::OrderedMap), and the splits that it has begun.
//!
//! Nothing keeps them up to date. They only say where to look, and the node that is found there shows whether it is the right one.
//! It shows that only to a try that reads no earlier than the copy was made, since a load's nodes are there before it commits.

use std::sync::{Arc, PoisonError, RwLock, Weak};
use std::time::{Duration, Instant};

use holdfast_client::SeenAt;
use rustc_hash::FxHashMap;

/// Enough for the index of about a billion small entries. Beyond it, all are dropped.
const MAX_BYTES: usize = 64 << 20;
/// What a hint takes besides its entries.
const OVERHEAD_BYTES: usize = 128;
/// How long others leave a full leaf to the section that has begun to split it. That one may hang.
pub(crate) const TIME_TO_SPLIT: Duration = Duration::from_millis(500);

/// A node's address, and the random tag that tells it from all that have been there.
pub(crate) type Link = [u64; 2];

pub(crate) struct Hint {
    pub height: u8,
    /// In order, each child's first key and its link.
    pub entries: Vec<u8>,
    pub seen_at: SeenAt,
}

impl Hint {
    pub fn agrees_with(&self, other: &Hint) -> bool {
        self.height == other.height && self.entries == other.entries
    }
}

fn bytes_of(hint: &Hint) -> usize {
    hint.entries.capacity() + OVERHEAD_BYTES
}

#[derive(Default)]
pub(crate) struct Hints {
    kept: RwLock<Kept>,
    /// By a hash of each leaf's header, which its split changes.
    splits: RwLock<FxHashMap<u64, Split>>,
}

struct Split {
    section: Weak<()>,
    began: Instant,
}

impl Split {
    fn is_under_way(&self) -> bool {
        self.section.strong_count() > 0 && self.began.elapsed() < TIME_TO_SPLIT
    }
}

#[derive(Default)]
struct Kept {
    nodes: FxHashMap<Link, Arc<Hint>>,
    bytes: usize,
}

impl Hints {
    pub fn get(&self, node: Link) -> Option<Arc<Hint>> {
        self.kept.read().unwrap_or_else(PoisonError::into_inner).nodes.get(&node).cloned()
    }

    /// Makes this section the leaf's splitter, unless another is.
    pub fn begin_split(&self, header_hash: u64, section: &Arc<()>) {
        let mut splits = self.splits.write().unwrap_or_else(PoisonError::into_inner);
        splits.retain(|_, split| split.is_under_way());
        splits
            .entry(header_hash)
            .or_insert(Split { section: Arc::downgrade(section), began: Instant::now() });
    }

    pub fn is_split_by_another(&self, header_hash: u64, section: Option<&Arc<()>>) -> bool {
        let splits = self.splits.read().unwrap_or_else(PoisonError::into_inner);
        let is_anothers = |split: &Split| section.map(Arc::as_ptr) != Some(split.section.as_ptr());
        splits.get(&header_hash).is_some_and(|split| split.is_under_way() && is_anothers(split))
    }

    pub fn keep(&self, node: Link, hint: Arc<Hint>) {
        let mut kept = self.kept.write().unwrap_or_else(PoisonError::into_inner);
        // The earlier of two that agree serves more tries.
        let is_no_better =
            |former: &Arc<Hint>| hint.agrees_with(former) && hint.seen_at.is_no_earlier_than(former.seen_at);
        if kept.nodes.get(&node).is_some_and(is_no_better) {
            return;
        }
        if kept.bytes > MAX_BYTES {
            *kept = Kept::default();
        }
        kept.bytes += bytes_of(&hint);
        if let Some(former) = kept.nodes.insert(node, hint) {
            kept.bytes -= bytes_of(&former);
        }
    }

    pub fn forget(&self, node: Link) {
        let mut kept = self.kept.write().unwrap_or_else(PoisonError::into_inner);
        kept.bytes -= kept.nodes.remove(&node).map_or(0, |former| bytes_of(&former));
    }
}
