//! This process's copies of the index nodes of [ordered maps](crate::collections::OrderedMap).
//!
//! Nothing keeps them up to date. They only say where to look, and the node that is found there shows whether it is the right one.

use std::sync::{Arc, PoisonError, RwLock};

use rustc_hash::FxHashMap;

/// Enough for the index of about 300 million small entries. Beyond it, all are dropped.
const MAX_BYTES: usize = 64 << 20;
/// What a hint takes besides its entries.
const OVERHEAD_BYTES: usize = 128;

/// A node's address, and the random tag that tells it from all that have been there.
pub(crate) type Link = [u64; 2];

pub(crate) struct Hint {
    pub height: u8,
    /// In order, each child's first key and its link.
    pub entries: Vec<u8>,
}

#[derive(Default)]
pub(crate) struct Hints(RwLock<Kept>);

#[derive(Default)]
struct Kept {
    nodes: FxHashMap<Link, Arc<Hint>>,
    bytes: usize,
}

impl Hints {
    pub fn get(&self, node: Link) -> Option<Arc<Hint>> {
        self.0.read().unwrap_or_else(PoisonError::into_inner).nodes.get(&node).cloned()
    }

    pub fn keep(&self, node: Link, hint: Arc<Hint>) {
        let bytes_of = |hint: &Hint| hint.entries.capacity() + OVERHEAD_BYTES;
        let mut kept = self.0.write().unwrap_or_else(PoisonError::into_inner);
        if kept.bytes > MAX_BYTES {
            *kept = Kept::default();
        }
        kept.bytes += bytes_of(&hint);
        if let Some(former) = kept.nodes.insert(node, hint) {
            kept.bytes -= bytes_of(&former);
        }
    }
}
