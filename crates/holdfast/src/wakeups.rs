//! Waking many sections at once.
//!
//! Waking a thread on an idle core costs the waker more than all else that a lane does for a request. So the lane wakes
//! only the first few, and each section that wakes passes it on to a few more. One that fails to, because its future was
//! dropped or its thread is not running, delays the others by [`PATIENCE`] at most: then the lane wakes them itself.

use std::collections::VecDeque;
use std::sync::Mutex;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::task::Waker;
use std::time::Duration;

use holdfast_protocol::Now;

use crate::lane::lock;

const FAN_OUT: usize = 2;
const PATIENCE: Duration = Duration::from_millis(1);

#[derive(Default)]
pub(crate) struct Wakeups {
    /// Oldest first, each with its deadline. At most one for each open section.
    queue: Mutex<VecDeque<(Now, Waker)>>,
    /// Changed only under the lock, and read without it.
    any: AtomicBool,
}

impl Wakeups {
    /// The lane's part, once a round. Returns by when it must come again.
    pub(crate) fn begin(&self, now: Now, wakers: &mut Vec<Waker>) -> Now {
        if wakers.len() > FAN_OUT {
            let mut queue = lock(&self.queue);
            queue.extend(wakers.drain(FAN_OUT..).map(|waker| (now + PATIENCE, waker)));
            self.any.store(true, Relaxed);
        }
        wakers.drain(..).for_each(Waker::wake);
        while self.wake_one(now) {}
        lock(&self.queue).front().map_or(Now::MAX, |&(due, _)| due)
    }

    /// The part of a section that has its answer.
    pub(crate) fn pass_on(&self) {
        for _ in 0..FAN_OUT {
            self.wake_one(Now::MAX);
        }
    }

    /// Wakes the first in line, if it is due by `time`.
    fn wake_one(&self, time: Now) -> bool {
        if !self.any.load(Relaxed) {
            return false;
        }
        let mut queue = lock(&self.queue);
        let first = if queue.front().is_some_and(|&(due, _)| due <= time) { queue.pop_front() } else { None };
        self.any.store(!queue.is_empty(), Relaxed);
        drop(queue);
        first.map(|(_, waker)| waker.wake()).is_some()
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::sync::atomic::AtomicUsize;
    use std::task::Wake;

    use super::*;

    struct Count(AtomicUsize);

    impl Wake for Count {
        fn wake(self: Arc<Self>) {
            self.0.fetch_add(1, Relaxed);
        }
    }

    #[test]
    fn the_lane_wakes_those_whom_nobody_else_did() {
        let (wakeups, woken) = (Wakeups::default(), Arc::new(Count(AtomicUsize::new(0))));
        let due = wakeups.begin(Now::ZERO, &mut vec![Waker::from(woken.clone()); 20]);
        wakeups.pass_on();
        assert_eq!((woken.0.load(Relaxed), due), (2 * FAN_OUT, PATIENCE));
        assert_eq!(wakeups.begin(due, &mut Vec::new()), Now::MAX);
        assert_eq!(woken.0.load(Relaxed), 20);
    }
}
