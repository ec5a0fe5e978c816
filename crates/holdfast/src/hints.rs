//! This process's copies of the index nodes of [ordered maps](crate::collections::OrderedMap), and the splits that it has begun.
//!
//! Nothing keeps them up to date. They only say where to look, and the node that is found there shows whether it is the right one.

use std::sync::{Arc, Mutex, PoisonError, RwLock, Weak};
use std::time::{Duration, Instant};

use rustc_hash::FxHashMap;

use crate::lock::lock;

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
}

#[derive(Default)]
pub(crate) struct Hints {
    kept: RwLock<Kept>,
    /// By a hash of each leaf's header, which its split changes.
    splits: Mutex<FxHashMap<u64, (Weak<()>, Instant)>>,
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

    /// Whether this section is the first of the process that wants to split the leaf. A section that has ended does not count.
    pub fn is_first_to_split(&self, header_hash: u64, section: &Arc<()>) -> bool {
        let (mut splits, now) = (lock(&self.splits), Instant::now());
        splits.retain(|_, (splitter, began)| splitter.strong_count() > 0 && now < *began + TIME_TO_SPLIT);
        let (splitter, _) = splits.entry(header_hash).or_insert((Arc::downgrade(section), now));
        splitter.as_ptr() == Arc::as_ptr(section)
    }

    pub fn keep(&self, node: Link, hint: Arc<Hint>) {
        let bytes_of = |hint: &Hint| hint.entries.capacity() + OVERHEAD_BYTES;
        let mut kept = self.kept.write().unwrap_or_else(PoisonError::into_inner);
        if kept.bytes > MAX_BYTES {
            *kept = Kept::default();
        }
        kept.bytes += bytes_of(&hint);
        if let Some(former) = kept.nodes.insert(node, hint) {
            kept.bytes -= bytes_of(&former);
        }
    }
}
