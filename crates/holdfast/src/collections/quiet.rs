//! Letting idle workers watch one line of a sharded queue, and not one of every shard.
//!
//! A queue is *quiet* while its first shard says so. All other shards are then empty, and each has a note of where the first one is.
//! Whoever pushes to a shard with a note ends the quiet, in the same section. So the first shard speaks for all, and a queue
//! that nobody waits on pays nothing. A worker that is about to sleep makes the queue quiet, in a section of its own.

use std::time::Duration;

use super::block::{Block, TABLE};
use super::handle::Handle;
use super::queue::{range, scan};
use super::shard::Shard;
use crate::lookouts::Finding;
use crate::{Addr, AsyncSection, Error, Result};

/// In the first shard's front, where the others have their notes.
const QUIET: u64 = 1;
const LONGEST_WAIT_FOR_LOOKOUT: Duration = Duration::from_millis(500);

fn place_of_note(front: Addr) -> Addr {
    Addr(front.0.wrapping_add(TABLE.start as u64))
}

async fn note_of(section: &mut AsyncSection, front: Addr) -> Result<u64> {
    let mut note = [0; 8];
    section.read(place_of_note(front), &mut note[..TABLE.len()]).await?;
    Ok(u64::from_le_bytes(note))
}

fn set_note(section: &mut AsyncSection, front: Addr, note: u64) -> Result<()> {
    section.write(place_of_note(front), &note.to_le_bytes()[..TABLE.len()])
}

pub(super) async fn is_quiet(section: &mut AsyncSection, queue: &Handle) -> Result<bool> {
    Ok(note_of(section, queue.addr()).await? == QUIET)
}

/// Like [`is_quiet`], but reads nothing if a glance at this shard, which has been prefetched, speaks against it.
pub(super) async fn seems_and_is_quiet(
    section: &mut AsyncSection,
    queue: &Handle,
    shard: Shard,
) -> Result<bool> {
    let mut note = [0; 8];
    section.glance(place_of_note(shard.front), &mut note[..TABLE.len()]).await?;
    Ok(note != [0; 8] && is_quiet(section, queue).await?)
}

/// An entry is about to be put in this front.
pub(super) async fn disturb(section: &mut AsyncSection, front: &mut Block) -> Result<()> {
    if front.table > QUIET {
        let first = Addr(std::mem::take(&mut front.table));
        if note_of(section, first).await? == QUIET {
            set_note(section, first, 0)?;
        }
    }
    Ok(())
}

/// Makes the queue quiet if it is empty. The worker's try must have changed nothing.
pub(super) async fn look(worker: &mut AsyncSection, queue: &Handle) -> Result<Finding> {
    // The look may be another worker's, which would wait for this one's claims.
    worker.attempt.stand_aside();
    let space = worker.space().clone();
    let mut timer = worker.others().begin();
    timer.attempt.leave_uncounted();
    let patience = timer.attempt.pause(LONGEST_WAIT_FOR_LOOKOUT.min(space.timeout() / 2));
    let look = async {
        match make_quiet(worker, queue).await {
            Ok(finding) => finding,
            Err(Error::Conflict(_)) => Finding::Change,
            Err(_) => Finding::Failure,
        }
    };
    let finding = space.0.lookouts.take_turn(queue.addr(), patience, look).await;
    worker.check().map(|()| finding)
}

async fn make_quiet(worker: &mut AsyncSection, queue: &Handle) -> Result<Finding> {
    let section = &mut worker.others().begin();
    if is_quiet(section, queue).await? {
        return Ok(Finding::Quiet);
    }
    if let Some(index) = scan(section, queue, queue.count).await? {
        return Ok(Finding::Entry(index));
    }
    // Only the worker's reads show that the handle still names a queue. From then on, freeing that would fail this commit.
    let (addr, len) = range(queue)?;
    if section.allocation_at(addr).await?.is_none_or(|block| block.len < len as u64) {
        return Ok(Finding::Failure);
    }
    worker.attempt.catch_up().await.map_err(|failure| worker.explain(failure))?;
    for index in 1..queue.count {
        let front = Shard::of(queue, index).front;
        if note_of(section, front).await? != addr.0 {
            set_note(section, front, addr.0)?;
        }
    }
    set_note(section, addr, QUIET)?;
    section.commit().await.map(|()| Finding::Quiet)
}
