//! Keeping one thread's sections from waiting for each other.
//!
//! A thread that waits in one section cannot get on with its others, so it would wait in vain for their claims. Its
//! newest try therefore goes ahead of them in line. When the thread turns back to a section that is behind, those ahead
//! give up their claims.

use std::cell::RefCell;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};

use holdfast_client::{Claimant, Port};
use holdfast_wire::Time;

use crate::lane::{Lane, LanePort};
use crate::{AsyncSection, Process};

thread_local! {
    /// When the oldest of this thread's open writing sections was born. Each of them holds a clone.
    static OLDEST_OPEN: RefCell<(Process, Arc<AtomicU64>)> = RefCell::new((Process::current(), Arc::default()));
    /// The retries that this thread was the last to work on. At most one for each open section, and a dead one.
    static RETRIES: RefCell<Vec<Weak<Retry>>> = RefCell::default();
}

/// None once the thread's thread-locals are gone.
fn oldest_open() -> Option<Arc<AtomicU64>> {
    let clone = |open: &RefCell<(Process, Arc<AtomicU64>)>| {
        let (process, oldest) = &mut *open.borrow_mut();
        // The sections that were open at a fork never end in the child, whose own would grow older without end.
        if !process.is_current() {
            *process = Process::current();
            *oldest = Arc::default();
        }
        oldest.clone()
    };
    OLDEST_OPEN.try_with(clone).ok()
}

struct Retry {
    claimant: Claimant,
    lane: Arc<Lane>,
}

/// A blocking section's ties to the others of its thread.
pub(crate) struct Siblings {
    /// None if the section is read-only.
    oldest: Option<Arc<AtomicU64>>,
    retry: Option<Arc<Retry>>,
}

impl Siblings {
    pub fn join(section: &mut AsyncSection) -> Siblings {
        let oldest = if section.is_read_only() { None } else { oldest_open() };
        let mut siblings = Siblings { oldest, retry: None };
        siblings.begin_try(section);
        siblings
    }

    pub fn begin_try(&mut self, section: &mut AsyncSection) {
        self.retry = None;
        let Some(oldest) = &self.oldest else { return };
        if Arc::strong_count(oldest) > 2 {
            section.attempt.precede(Time(oldest.load(Relaxed)));
        }
        oldest.store(section.attempt.age().born.0, Relaxed);
    }

    /// Call before anything that may wait at a home.
    pub fn make_way(&mut self, section: &AsyncSection) {
        if self.oldest.is_none() {
            return;
        }
        // A thread that is ending has no use for its other sections' claims.
        let _ = RETRIES.try_with(|retries| {
            let mut retries = retries.borrow_mut();
            let mut is_listed = false;
            retries.retain(|retry| {
                let Some(retry) = retry.upgrade() else { return false };
                is_listed |= self.retry.as_ref().is_some_and(|own| Arc::ptr_eq(own, &retry));
                let is_ahead = retry.claimant.age() < section.attempt.age();
                if is_ahead {
                    LanePort::new(&retry.lane).tell(retry.claimant.stand_aside());
                }
                !is_ahead
            });
            // Replacing it also strikes it off the list of a thread that had the section before.
            if !is_listed && let Some(claimant) = section.attempt.claimant() {
                let lane = section.space().0.lane_of(section.attempt.port().shared());
                retries.push(Arc::downgrade(self.retry.insert(Arc::new(Retry { claimant, lane }))));
            }
        });
    }
}
