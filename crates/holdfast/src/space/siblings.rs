//! Keeping one thread's sections from waiting for each other.
//!
//! A thread that waits in one section cannot get on with its others, so it would wait in vain for their claims. Its
//! newest try therefore goes ahead of them in line. When the thread turns back to a section that is behind, those ahead
//! give up their claims.
//!
//! A place that is borrowed like this is never lent on. Otherwise a thread that begins each section before it ends the
//! last would have the oldest section for ever, and starve all others.

use std::cell::RefCell;
use std::sync::{Arc, Mutex, Weak};

use holdfast_client::{Claimant, Mode, Port};

use crate::AsyncSection;
use crate::lane::{Lane, LanePort};
use crate::lock::lock;

thread_local! {
    /// The retries that this thread was the last to work on. At most one for each open section, and a dead one.
    static RETRIES: RefCell<Vec<Weak<Retry>>> = RefCell::default();
}

pub(crate) fn prepare_thread() {
    let _ = RETRIES.try_with(|_| {});
}

struct Retry {
    /// As of the last time that it may have waited.
    claimant: Mutex<Claimant>,
    lane: Arc<Lane>,
}

/// Calls `keep` on each of this thread's retries, and strikes off those that it turns down.
fn retain_retries(mut keep: impl FnMut(&Arc<Retry>) -> bool) {
    // A thread that is ending has no use for its other sections' claims, and a forked child has none of its parent's.
    let _ = RETRIES.try_with(|retries| {
        let is_kept = |retry: &Weak<Retry>| {
            retry.upgrade().is_some_and(|retry| retry.lane.process.is_current() && keep(&retry))
        };
        retries.borrow_mut().retain(is_kept)
    });
}

/// A blocking section's ties to the others of its thread.
pub(crate) struct Siblings {
    retry: Option<Arc<Retry>>,
}

impl Siblings {
    pub fn join(section: &mut AsyncSection) -> Siblings {
        let mut siblings = Siblings { retry: None };
        siblings.begin_try(section);
        siblings
    }

    pub fn begin_try(&mut self, section: &mut AsyncSection) {
        self.retry = None;
        if section.attempt.mode() == Mode::ReadOnly {
            return;
        }
        let mut claimants = Vec::new();
        retain_retries(|retry| {
            let claimant = *lock(&retry.claimant);
            claimants.extend(claimant.may_hold_claims(retry.lane.now()).then_some(claimant));
            true
        });
        section.attempt.precede(&claimants);
    }

    /// Call before anything that may wait at a home.
    pub fn make_way(&mut self, section: &AsyncSection) {
        if section.attempt.mode() == Mode::ReadOnly {
            return;
        }
        let mut listed = None;
        retain_retries(|retry| {
            if self.retry.as_ref().is_some_and(|own| Arc::ptr_eq(own, retry)) {
                listed = Some(retry.clone());
                return true;
            }
            let claimant = *lock(&retry.claimant);
            let is_ahead = claimant.age() < section.attempt.age();
            if is_ahead {
                LanePort::new(&retry.lane).tell(claimant.stand_aside());
            }
            !is_ahead
        });
        let Some(claimant) = section.attempt.claimant() else { return };
        if let Some(listed) = listed {
            *lock(&listed.claimant) = claimant;
            return;
        }
        // Replacing it also strikes it off the list of a thread that had the section before.
        let lane = section.space().0.lane_of(section.attempt.port().shared());
        let retry = Arc::downgrade(self.retry.insert(Arc::new(Retry { claimant: claimant.into(), lane })));
        let _ = RETRIES.try_with(|retries| retries.borrow_mut().push(retry));
    }
}
