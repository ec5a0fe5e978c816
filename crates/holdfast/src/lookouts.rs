//! Having a process's idle workers look through a sharded queue one at a time, and share what they find.

use std::pin::pin;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, Weak};

use futures_util::future::{Either, select};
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

    /// Runs `look`, unless a worker that was ahead finds out for all. That one may be a future which nobody polls, so
    /// this waits for it only until `patience` ends.
    pub async fn take_turn(
        &self,
        queue: Addr,
        patience: impl Future,
        look: impl Future<Output = Finding>,
    ) -> Finding {
        let lookout = self.of(queue);
        let verdicts = lookout.verdicts.load(Relaxed);
        let mut verdict = match select(lookout.verdict.lock(), pin!(patience)).await {
            Either::Left((verdict, _)) => verdict,
            Either::Right(_) => return look.await,
        };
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

#[cfg(test)]
mod tests {
    use std::future::{pending, ready};

    use futures_util::FutureExt;

    use super::*;

    #[test]
    fn a_worker_that_is_not_polled_keeps_no_other_waiting() {
        let lookouts = Lookouts::default();
        let mut parked = pin!(lookouts.take_turn(Addr(64), pending::<()>(), pending()));
        assert!(parked.as_mut().now_or_never().is_none());
        assert!(
            lookouts.take_turn(Addr(64), ready(()), ready(Finding::Quiet)).now_or_never()
                == Some(Finding::Quiet)
        );
    }
}
