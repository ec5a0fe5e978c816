//! Having a process's idle workers look through a sharded queue one at a time, and share what they find.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, Weak};

use rustc_hash::FxHashMap;

use crate::Addr;
use crate::lock::lock;

/// What has come of a look through all the shards.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum Finding {
    Quiet,
    /// This shard had an entry.
    Entry(u64),
    /// The queue has changed meanwhile.
    Change,
    /// The worker must find out for itself, and will probably meet the same error.
    #[default]
    Failure,
}

/// By the address of the queue.
#[derive(Default)]
pub(crate) struct Lookouts(Mutex<FxHashMap<Addr, Weak<Lookout>>>);

#[derive(Default)]
struct Lookout {
    /// The last finding that holds for all who waited, and how many such there have been.
    verdict: futures_util::lock::Mutex<Finding>,
    verdicts: AtomicU64,
}

impl Lookouts {
    fn of(&self, queue: Addr) -> Arc<Lookout> {
        let mut lookouts = lock(&self.0);
        lookouts.get(&queue).and_then(Weak::upgrade).unwrap_or_else(|| {
            let lookout = Arc::default();
            lookouts.retain(|_, other| other.strong_count() > 0);
            lookouts.insert(queue, Arc::downgrade(&lookout));
            lookout
        })
    }

    /// Runs `look`, unless a worker that was ahead finds out for all.
    pub async fn take_turn(&self, queue: Addr, look: impl Future<Output = Finding>) -> Finding {
        let lookout = self.of(queue);
        let verdicts = lookout.verdicts.load(Relaxed);
        let mut verdict = lookout.verdict.lock().await;
        if lookout.verdicts.load(Relaxed) != verdicts {
            return *verdict;
        }
        let finding = look.await;
        if matches!(finding, Finding::Quiet | Finding::Failure) {
            *verdict = finding;
            lookout.verdicts.fetch_add(1, Relaxed);
        }
        finding
    }
}
