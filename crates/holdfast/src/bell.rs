//! Waking the sections that a lane's round has answered.
//!
//! Waking a thread on an idle virtual core costs the waker as much as all the rest of a lane's work for the section. So after
//! a large round the lane wakes only a few, and each section that has woken wakes two more, as in a tree.
//!
//! Nothing depends on their help. Where no core is idle it comes late, and a wake-up is cheap. The lane then finds
//! sleepers left over, and wakes them all itself for some rounds.

use std::task::Waker;
use std::time::{Duration, Instant};

use crossbeam_queue::SegQueue;

/// So few are soon all awake, and help would only make the lane's packets thinner.
const FEW_CORES: usize = 4;
/// A lane that has no more to wake in a round is keeping up. See journal/decisions/two-sleeps.md.
const FEW_SLEEPERS: usize = 24;
/// How many others each woken section wakes. The lane wakes at least as many.
const BRANCHES: usize = 2;
/// The lane goes on waking for this long, so it needs no help while wake-ups are cheap.
const RINGING: Duration = Duration::from_micros(10);
/// A sleeper that has been left for this long shows that help is late.
const PATIENCE: Duration = Duration::from_millis(1);
/// For how many rounds the lane then does without.
const ROUNDS_ALONE: u32 = 16;

/// The sections that are yet to be woken, oldest first, each with the time of its round. At most one for each request.
#[derive(Default)]
pub(crate) struct Bell(SegQueue<(Waker, Instant)>);

impl Bell {
    /// How long the lane may sleep.
    pub fn timeout(&self) -> Duration {
        if self.0.is_empty() { Duration::MAX } else { PATIENCE }
    }

    /// A woken section's part.
    pub fn pass_on(&self) {
        for _ in 0..BRANCHES {
            self.wake_one();
        }
    }

    /// Returns since when it had waited, if there was one.
    fn wake_one(&self) -> Option<Instant> {
        let (waker, since) = self.0.pop()?;
        waker.wake();
        Some(since)
    }
}

/// The lane's part.
pub(crate) struct Ringer {
    takes_help: bool,
    rounds_alone: u32,
}

impl Ringer {
    pub fn new(cores: usize) -> Ringer {
        Ringer { takes_help: cores > FEW_CORES, rounds_alone: 0 }
    }

    /// Call in every round, even with no `more`.
    pub fn ring(&mut self, bell: &Bell, more: &mut Vec<Waker>) {
        let is_few = more.len() <= FEW_SLEEPERS && bell.0.is_empty();
        if is_few || !self.takes_help || self.rounds_alone > 0 {
            self.rounds_alone = self.rounds_alone.saturating_sub(u32::from(!is_few));
            return more.drain(..).for_each(Waker::wake);
        }
        let now = Instant::now();
        more.drain(..).for_each(|waker| bell.0.push((waker, now)));
        let mut woken = 0;
        while let Some(since) = bell.wake_one() {
            woken += 1;
            if now >= since + PATIENCE {
                self.rounds_alone = ROUNDS_ALONE;
            }
            if self.rounds_alone == 0 && woken >= BRANCHES && now.elapsed() >= RINGING {
                return;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::sync::atomic::AtomicBool;
    use std::sync::atomic::Ordering::Relaxed;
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

    const ROUND: usize = FEW_SLEEPERS + 1;

    /// Returns a count of how many of the round's first sleepers are awake.
    fn ring(ringer: &mut Ringer, bell: &Bell) -> impl Fn() -> usize + use<> {
        let sleepers = [(); ROUND].map(|()| Arc::<HeavySleeper>::default());
        ringer.ring(bell, &mut sleepers.iter().cloned().map(Waker::from).collect());
        move || sleepers.iter().take_while(|sleeper| sleeper.0.load(Relaxed)).count()
    }

    #[test]
    fn the_woken_help_and_the_lane_comes_back_for_the_rest() {
        let (mut ringer, bell) = (Ringer::new(32), Bell::default());
        let awake = ring(&mut ringer, &bell);
        assert_eq!(awake(), BRANCHES);
        bell.pass_on();
        assert_eq!(awake(), 2 * BRANCHES);
        assert_eq!(bell.timeout(), PATIENCE);
        std::thread::sleep(PATIENCE);
        ringer.ring(&bell, &mut Vec::new());
        assert_eq!((awake(), bell.timeout()), (ROUND, Duration::MAX));
    }

    #[test]
    fn a_lane_that_got_no_help_does_without_for_some_rounds() {
        let (mut ringer, bell) = (Ringer::new(32), Bell::default());
        let left_over = ring(&mut ringer, &bell);
        std::thread::sleep(PATIENCE);
        for _ in 0..=ROUNDS_ALONE {
            assert_eq!((ring(&mut ringer, &bell)(), left_over()), (ROUND, ROUND));
        }
        assert_eq!(ring(&mut ringer, &bell)(), BRANCHES);
    }
}
