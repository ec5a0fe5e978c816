//! The pages of replicas that are gone. Freeing gigabytes takes seconds, so the node does it a little at a time.

use std::fmt;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

/// Each step frees about a page.
type Remains = Box<dyn Iterator<Item = ()> + Send>;

/// A node has one, and each of its homes a clone.
#[derive(Clone, Default)]
pub struct Graveyard(Arc<Mutex<Vec<Remains>>>);

impl fmt::Debug for Graveyard {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Graveyard")
    }
}

impl Graveyard {
    fn remains(&self) -> MutexGuard<'_, Vec<Remains>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub(crate) fn bury(&self, remains: impl Iterator<Item = ()> + Send + 'static) {
        self.remains().push(Box::new(remains));
    }

    /// Frees pages until there are none, or the `budget` is used up.
    pub fn release(&self, budget: &mut usize) {
        let mut remains = self.remains();
        while *budget > 0
            && let Some(last) = remains.last_mut()
        {
            match last.next() {
                Some(()) => *budget -= 1,
                None => drop(remains.pop()),
            }
        }
    }
}
