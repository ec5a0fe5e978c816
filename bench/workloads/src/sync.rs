//! All threads take turns at one lock, or pass one barrier together. A turn, or one thread's passage, counts as a section.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use holdfast::collections::{Barrier, Lock, Member};
use holdfast::{Error, Space};

use crate::runner::{Lap, Pace, Report, Runner, commit_once, look, update};

const PATIENCE: Duration = Duration::from_secs(60);

/// The arguments of `holdfast bench sync`.
#[derive(Debug, clap::Args)]
pub struct Options {
    /// How many threads run, how fast, and for how long.
    #[command(flatten)]
    pub pace: Pace,
    /// Pass a barrier, in place of taking a lock
    #[arg(long)]
    pub barrier: bool,
}

/// Makes a lock or a barrier of its own, and measures it.
pub fn run(space: &Space, options: &Options) -> Result<Report> {
    if options.barrier { pass_barrier(space, &options.pace) } else { take_turns(space, &options.pace) }
}

/// A holder reads a count in one section and raises it in the next, so only the lock keeps it right.
fn take_turns(space: &Space, pace: &Pace) -> Result<Report> {
    let (lock, count) = update(space, |section| Ok((Lock::create(section)?, section.create(&0_u64)?)))?;
    let turns = &AtomicU64::new(0);
    let measured = Runner::new(pace, space.home_count(), 1).run(Instant::now(), |_| {
        move |lap: &mut Lap| {
            lap.touch(space.home_of(count.addr()));
            let (token, seen) = commit_once(space, lap, |section| {
                Ok((lock.acquire(section, PATIENCE, None)?, section.load(count)?))
            })?;
            let token = token.context("the lock stayed held")?;
            commit_once(space, lap, |section| {
                lock.release(section, &token)?;
                section.store(count, &(seen + 1))
            })?;
            turns.fetch_add(1, Relaxed);
            Ok(())
        }
    })?;
    let mut report = Report::new(&measured);
    if look(space, |section| section.load(count))? != turns.load(Relaxed) {
        report.problems.push("the count differs from the turns that were taken".into());
    }
    update(space, |section| lock.destroy(section).and_then(|()| section.free(count.addr())))?;
    Ok(report)
}

/// The first thread to stop breaks the barrier, which lets the others go.
struct Seat<'a> {
    space: &'a Space,
    barrier: Barrier,
    member: Member,
    round: u64,
}

impl Seat<'_> {
    fn pass(&mut self, lap: &mut Lap, arrivals: &AtomicU64, parties: u64) -> Result<()> {
        let Seat { space, barrier, member, round } = *self;
        arrivals.fetch_add(1, Relaxed);
        commit_once(space, lap, |section| barrier.arrive(section, &member, round))?;
        let has_passed = commit_once(space, lap, |section| barrier.wait(section, &member, round, PATIENCE))?;
        ensure!(has_passed, "round {round} did not end");
        ensure!(arrivals.load(Relaxed) >= (round + 1) * parties, "round {round} ended early");
        self.round += 1;
        Ok(())
    }
}

impl Drop for Seat<'_> {
    fn drop(&mut self) {
        let _ = update(self.space, |section| self.barrier.leave(section, &self.member));
    }
}

fn pass_barrier(space: &Space, pace: &Pace) -> Result<Report> {
    let barrier = update(space, |section| Barrier::create(section, pace.threads as usize))?;
    let join =
        |_| update(space, |section| barrier.join(section, Duration::ZERO))?.context("the barrier is full");
    let members = (0..pace.threads).map(join).collect::<Result<Vec<_>>>()?;
    let (arrivals, start) = (&AtomicU64::new(0), Instant::now());
    let measured = Runner::new(pace, space.home_count(), 1).run(start, |thread| {
        let mut seat = Seat { space, barrier, member: members[thread as usize], round: 0 };
        move |lap: &mut Lap| match seat.pass(lap, arrivals, pace.threads.into()) {
            Err(error)
                if error.downcast_ref() == Some(&Error::Lapsed) && start.elapsed() >= pace.length() =>
            {
                Ok(())
            }
            passed => passed,
        }
    })?;
    update(space, |section| barrier.destroy(section))?;
    Ok(Report::new(&measured))
}
