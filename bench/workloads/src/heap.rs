//! Every section allocates a block, and frees one that another thread allocated a moment ago. Nothing else is
//! shared, so each conflict is the heap's.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Instant;

use anyhow::Result;
use holdfast::{Addr, Foresight, Space};

use crate::runner::{LEAD, Lap, Pace, Report, Runner, commit_once, look, update};

/// The arguments of `holdfast bench heap`.
#[derive(Debug, clap::Args)]
pub struct Options {
    /// How many threads run, how fast, and for how long.
    #[command(flatten)]
    pub pace: Pace,
    /// The size of each block
    #[arg(long, default_value_t = 64)]
    pub block_bytes: usize,
}

/// Measures the sections, and then checks that the heap has neither lost nor leaked a block.
pub fn run(space: &Space, options: &Options) -> Result<Report> {
    let len = options.block_bytes;
    // A thread leaves its new block here, and takes the one that it finds.
    let shelf: Vec<AtomicU64> = (0..options.pace.threads).map(|_| 0.into()).collect();
    let in_hand: Vec<AtomicU64> = shelf.iter().map(|_| 0.into()).collect();
    let before = look(space, |section| section.allocations())?;

    let measured =
        Runner::new(&options.pace, space.home_count(), 1).run(Instant::now() + LEAD, |thread| {
            let (shelf, in_hand) = (&shelf, &in_hand[thread as usize]);
            move |lap: &mut Lap| {
                let (old, mut new) = (Addr(in_hand.load(Relaxed)), Addr::NULL);
                commit_once(space, lap, |section| {
                    section
                        .prefetch_for(&[Foresight::Free(old), Foresight::Alloc { len, near: Addr::NULL }])?;
                    new = section.alloc(len, Addr::NULL)?;
                    if old.is_null() { Ok(()) } else { section.free(old) }
                })?;
                lap.touch(space.home_of(new));
                in_hand.store(shelf[rand::random_range(0..shelf.len())].swap(new.0, Relaxed), Relaxed);
                Ok(())
            }
        })?;

    let left: Vec<Addr> = shelf.iter().chain(&in_hand).map(|addr| Addr(addr.load(Relaxed))).collect();
    for batch in left.chunks(256) {
        update(space, |section| {
            section.prefetch_for(&batch.iter().map(|&addr| Foresight::Free(addr)).collect::<Vec<_>>())?;
            batch.iter().filter(|addr| !addr.is_null()).try_for_each(|&addr| section.free(addr))
        })?;
    }
    let mut report = Report::new(&measured);
    if look(space, |section| section.allocations())? != before {
        report
            .problems
            .push("the heap is not as it was; blocks leaked, or another program is using it".into());
    }
    Ok(report)
}
