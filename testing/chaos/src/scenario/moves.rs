//! Slots that move under load, while the leaders of their old and new homes fail.

use std::time::Duration;

use anyhow::{Context, Result};
use rand::Rng;
use rustix::process::Signal;

use super::trial::{A_WHILE, Trial};
use crate::lab::mover::Mover;
use crate::lab::{Host, TIMEOUT, poll};

/// Enough that any node leads the old home of some, and the new home of others.
const BURST: usize = 24;
const TRICKLE_EVERY: Duration = Duration::from_millis(100);

impl Trial<'_, '_> {
    pub(super) fn move_slots(&mut self, leader: Host) -> Result<()> {
        let by_kill = self.rng.random();
        self.say(format_args!("{leader} {}", if by_kill { "killed" } else { "paused" }));
        self.with_mover(|trial, mover| {
            trial.trickle(mover)?;
            mover.order(BURST, &mut trial.rng);
            let into_the_moves = Duration::from_millis(trial.rng.random_range(0..40));
            trial.hold(into_the_moves)?;
            if by_kill {
                trial.lab.kill(&[leader])?
            } else {
                trial.lab.signal(leader, Signal::STOP)?
            }
            trial.trickle(mover)?;
            if by_kill {
                trial.restart(&[leader])?
            } else {
                trial.lab.signal(leader, Signal::CONT)?
            }
            trial.trickle(mover)
        })
    }

    /// Afterwards, waits for the moves that `work` ordered to end.
    pub(super) fn with_mover(
        &mut self,
        work: impl FnOnce(&mut Self, &mut Mover) -> Result<()>,
    ) -> Result<()> {
        let mut mover = self.lab.mover()?;
        let (before, _) = mover.look();
        work(self, &mut mover)?;
        let ended = poll(TIMEOUT, || {
            self.lab.check_alive()?;
            let (ended, under_way) = mover.look();
            Ok((under_way == 0).then_some(ended))
        })?;
        let ended = ended.with_context(|| format!("slots were still moving after {TIMEOUT:?}"))?;
        self.require_effect(ended - before, "slots moved");
        Ok(())
    }

    fn trickle(&mut self, mover: &mut Mover) -> Result<()> {
        (0..A_WHILE.div_duration_f32(TRICKLE_EVERY) as u32).try_for_each(|_| {
            mover.order(1, &mut self.rng);
            self.hold(TRICKLE_EVERY)
        })
    }
}
