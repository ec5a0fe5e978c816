//! Waking the sections that a lane's round has answered.
//!
//! On a busy machine a wake-up is cheap. On an idle virtual core it costs the waker as much as all the rest of its work
//! for the section. So after a large round the lane wakes for a bounded time, and each section that it has woken wakes a
//! few more. Nothing depends on their help: the lane soon comes back for whatever is left.

use std::collections::VecDeque;
use std::sync::Mutex;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::task::Waker;
use std::time::{Duration, Instant};

use crate::lock::lock;

/// So few are soon all awake, and help would only make the lane's packets thinner.
const FEW_CORES: usize = 4;
/// A lane that has no more to wake in a round is keeping up.
const FEW_SLEEPERS: usize = 24;
/// Otherwise, how long it wakes sections for in one round.
const RINGING: Duration = Duration::from_micros(40);
/// How many others each woken section wakes.
const PASSED_ON: usize = 2;
/// How soon the lane comes back while any are left.
const RING_AGAIN_AFTER: Duration = Duration::from_millis(1);

pub(crate) struct Bell {
    /// Otherwise the lane wakes them all.
    takes_help: bool,
    /// Oldest first. At most one for each open section.
    sleepers: Mutex<VecDeque<Waker>>,
    has_sleepers: AtomicBool,
}

impl Bell {
    pub fn new(cores: usize) -> Bell {
        Bell { takes_help: cores > FEW_CORES, sleepers: Mutex::default(), has_sleepers: false.into() }
    }

    /// How long the lane may sleep.
    pub fn timeout(&self) -> Duration {
        if self.has_sleepers() { RING_AGAIN_AFTER } else { Duration::MAX }
    }

    fn has_sleepers(&self) -> bool {
        self.has_sleepers.load(Relaxed)
    }

    /// The lane's part.
    pub fn ring(&self, more: &mut Vec<Waker>) {
        if !self.takes_help || more.len() <= FEW_SLEEPERS && !self.has_sleepers() {
            return more.drain(..).for_each(Waker::wake);
        }
        let mut sleepers = lock(&self.sleepers);
        sleepers.extend(more.drain(..));
        self.has_sleepers.store(!sleepers.is_empty(), Relaxed);
        drop(sleepers);
        let until = Instant::now() + RINGING;
        while self.wake_one() && Instant::now() < until {}
    }

    /// A woken section's part.
    pub fn pass_on(&self) {
        for _ in 0..PASSED_ON {
            self.wake_one();
        }
    }

    fn wake_one(&self) -> bool {
        if !self.has_sleepers() {
            return false;
        }
        let mut sleepers = lock(&self.sleepers);
        let next = sleepers.pop_front();
        if sleepers.is_empty() {
            self.has_sleepers.store(false, Relaxed);
        }
        drop(sleepers);
        next.map(Waker::wake).is_some()
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::task::Wake;

    use super::*;

    /// Takes as long to wake as the lane has for a whole round.
    #[derive(Default)]
    struct HeavySleeper(AtomicBool);

    impl Wake for HeavySleeper {
        fn wake(self: Arc<Self>) {
            std::thread::sleep(RINGING);
            self.0.store(true, Relaxed);
        }
    }

    #[test]
    fn the_woken_help_and_the_lane_comes_back_for_the_rest() {
        let (bell, sleepers) =
            (Bell::new(32), [(); FEW_SLEEPERS + 1].map(|()| Arc::<HeavySleeper>::default()));
        let awake = || sleepers.iter().take_while(|sleeper| sleeper.0.load(Relaxed)).count();
        bell.ring(&mut sleepers.iter().cloned().map(Waker::from).collect());
        assert_eq!(awake(), 1);
        bell.pass_on();
        assert_eq!(awake(), 1 + PASSED_ON);
        while bell.timeout() == RING_AGAIN_AFTER {
            bell.ring(&mut Vec::new());
        }
        assert_eq!(awake(), sleepers.len());
    }
}
