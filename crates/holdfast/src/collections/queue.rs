//! A priority queue of one or more shards, as bytes. Lower priorities leave first.
//!
//! With one shard it is exact, and its pops take turns. With more, a push goes to a random shard, and a pop
//! looks at two random shards side by side and takes the more urgent entry (a MultiQueue). Only that shard
//! can make it conflict, so sections rarely meet. On average about 5/6 as many entries as there are shards
//! are more urgent than the one popped. A pop finds nothing only if every shard is empty.

use std::pin::pin;
use std::time::{Duration, Instant};

use futures_util::future::{Either, select};
use rand::Rng;
use rand::seq::index::sample;

use super::block::HEADER_BYTES;
use super::contents::{Contents, Wanted, append};
use super::handle::{Handle, Kind, invalid};
use super::quiet::{is_quiet, look, seems_and_is_quiet};
use super::shard::{PRIORITY_BYTES, Shard};
use super::slots;
use crate::lookouts::Finding;
use crate::sleepers::Place;
use crate::{Addr, AsyncSection, Error, Result, chance};

/// Finding a queue empty may take one line of each shard.
pub const MAX_SHARDS: u64 = 1 << 16;
/// After two empty shards, each round trip looks at this many times as many.
const SCAN_GROWTH: u64 = 16;
/// A pop that may sleep looks at so many shards by itself.
const OWN_SCAN: u64 = SCAN_GROWTH + SCAN_GROWTH * SCAN_GROWTH;
/// A [quiet](super::quiet) queue keeps so many entries in its first shard.
const QUIET_ENTRIES: u32 = 4;
/// How long a try waits to hear of a change that has already been committed.
const TIME_TO_HEAR: Duration = Duration::from_millis(100);
/// A worker that has read nothing waits in line by such pauses. The lane keeps each until its end, even if the worker is called sooner.
const LONGEST_PAUSE: Duration = Duration::from_secs(10);

/// An empty queue of 1 to [`MAX_SHARDS`] shards. Only with one do entries leave in exact order.
pub async fn create(section: &mut AsyncSection, value_bytes: usize, shards: u64) -> Result<Handle> {
    let queue = Handle::new(Kind::Queue, shards, PRIORITY_BYTES, value_bytes)?;
    check(&queue)?;
    queue.allocate(section, 2 * Shard::of(&queue, 0).block_bytes).await
}

/// Adds an entry to a random shard. `value` must have the size that the queue was created for.
pub async fn push(section: &mut AsyncSection, queue: &Handle, priority: u64, value: &[u8]) -> Result<()> {
    check_value(queue, value)?;
    let index = chance::rng().random_range(0..queue.count);
    let (mut shard, first) = (Shard::of(queue, index), Shard::of(queue, 0));
    // A try that has lost may have lost at the first shard, which is then too few.
    if index > 0 && section.tries() == 1 {
        queue.prefetch(section, &[(shard.front, 2 * shard.block_bytes)]).await?;
        if seems_and_is_quiet(section, queue, shard).await? && first.front_len(section).await? < QUIET_ENTRIES
        {
            shard = first;
        }
    }
    shard.push(section, priority, value).await
}

/// Takes an entry out: returns its priority, and copies its value into `value`.
pub async fn pop(section: &mut AsyncSection, queue: &Handle, value: &mut [u8]) -> Result<Option<u64>> {
    check_value(queue, value)?;
    let Some(index) = choose(section, queue).await? else { return Ok(None) };
    Shard::of(queue, index).pop(section, value).await
}

/// Like [`pop`], but sleeps for up to `timeout` while the queue is empty. When anything that the try has read
/// changes, the try is out of date: it fails with a conflict, and the next one finds the new entry.
pub async fn pop_wait(
    section: &mut AsyncSection,
    queue: &Handle,
    value: &mut [u8],
    timeout: Duration,
) -> Result<Option<u64>> {
    check_value(queue, value)?;
    let Some(shard) = await_entry(section, queue, timeout).await? else { return Ok(None) };
    shard.pop(section, value).await
}

/// Takes out `count` entries, or all if there are fewer. Each is its priority and then its value. While the queue is empty it
/// sleeps as [`pop_wait`] does.
///
/// It takes all that it can from each front that it chooses, so a sharded queue's order is looser than by single pops.
pub async fn pop_many(
    section: &mut AsyncSection,
    queue: &Handle,
    count: usize,
    timeout: Duration,
) -> Result<Vec<u8>> {
    check(queue)?;
    section.time_each_step();
    let (mut entries, mut wanted) = (Vec::new(), count);
    while wanted > 0 {
        let timeout = if wanted == count { timeout } else { Duration::ZERO };
        let Some(shard) = await_entry(section, queue, timeout).await? else { break };
        wanted -= shard.pop_many(section, wanted, &mut entries).await?;
    }
    Ok(entries)
}

/// A shard that is not empty. See [`pop_wait`].
pub(super) async fn await_entry(
    section: &mut AsyncSection,
    queue: &Handle,
    timeout: Duration,
) -> Result<Option<Shard>> {
    let timeout = section.time_left((queue.addr(), 0), timeout);
    let may_wait = !timeout.is_zero();
    let is_idle = may_wait && section.is_plain_and_unchanged();
    // A forked child's try has failed, and must take no lock.
    section.check()?;
    let space = (is_idle && section.is_blocking).then(|| section.space().clone());
    let mut place = space.as_ref().map(|space| space.0.sleepers.arrive(bytemuck::cast(*queue)));
    let timeout = match &place {
        Some(place) if place.has_joined_line() => Box::pin(wait_in_line(section, place, timeout)).await?,
        _ => timeout,
    };
    if let Some(index) = search(section, queue, is_idle && queue.count > SCAN_GROWTH).await? {
        if let Some(place) = &mut place {
            place.has_found_entry = true;
        }
        if may_wait {
            section.stop_waiting();
        }
        return Ok(Some(Shard::of(queue, index)));
    }
    if timeout.is_zero() {
        return Ok(None);
    }
    if let Some(place) = &mut place {
        place.fall_asleep();
    }
    if section.wait_for_change(timeout).await? { Err(Error::Conflict(None)) } else { Ok(None) }
}

/// Sleeps until it is called, and watches only what the try has read so far. Returns what is left of `timeout`.
async fn wait_in_line(section: &mut AsyncSection, place: &Place<'_>, timeout: Duration) -> Result<Duration> {
    let began = Instant::now();
    let sleep = async {
        if section.attempt.lines_read().is_empty() {
            while let Some(left) = timeout.checked_sub(began.elapsed()) {
                let paused = section.attempt.pause(left.min(LONGEST_PAUSE)).await;
                paused.map_err(|failure| section.explain(failure))?;
            }
            return Ok(());
        }
        if section.wait_for_change(timeout).await? { Err(Error::Conflict(None)) } else { Ok(()) }
    };
    if let Either::Right((slept, _)) = select(pin!(place.called()), pin!(sleep)).await {
        slept?;
    }
    // Otherwise it could find the queue as it was when the try began.
    section.time_each_step();
    section.attempt.catch_up().await.map_err(|failure| section.explain(failure))?;
    Ok(timeout.saturating_sub(began.elapsed()))
}

/// An entry that [`pop`] might take, and with one shard the one that it would.
pub async fn peek(section: &mut AsyncSection, queue: &Handle, value: &mut [u8]) -> Result<Option<u64>> {
    check_value(queue, value)?;
    let Some(index) = choose(section, queue).await? else { return Ok(None) };
    Shard::of(queue, index).peek(section, value).await
}

/// Takes out one entry with this priority and this value, and says whether there was one.
pub async fn remove(section: &mut AsyncSection, queue: &Handle, priority: u64, value: &[u8]) -> Result<bool> {
    Ok(take_out(section, queue, priority, value).await?.is_some())
}

/// Gives such an entry a new priority, behind those that have it already, and says whether there was one.
pub async fn reprioritize(
    section: &mut AsyncSection,
    queue: &Handle,
    priority: u64,
    value: &[u8],
    new_priority: u64,
) -> Result<bool> {
    let Some(shard) = take_out(section, queue, priority, value).await? else { return Ok(false) };
    shard.push(section, new_priority, value).await.map(|()| true)
}

/// Returns the shard that had the entry.
async fn take_out(
    section: &mut AsyncSection,
    queue: &Handle,
    priority: u64,
    value: &[u8],
) -> Result<Option<Shard>> {
    check_value(queue, value)?;
    section.time_each_step();
    section.prefetch(&[range(queue)?]).await?;
    let mut ranges = Vec::new();
    for index in 0..queue.count {
        ranges.extend(Shard::of(queue, index).below_root(section, priority).await?);
    }
    section.prefetch(&ranges).await?;
    let entry = [&priority.to_le_bytes(), value].concat();
    for index in 0..queue.count {
        let shard = Shard::of(queue, index);
        if shard.remove(section, &entry).await? {
            return Ok(Some(shard));
        }
    }
    Ok(None)
}

/// The number of the shard that a pop should take from. `None` if all are empty, and then the section has
/// read a line that any push would change.
pub async fn choose(section: &mut AsyncSection, queue: &Handle) -> Result<Option<u64>> {
    check(queue)?;
    search(section, queue, false).await
}

async fn search(section: &mut AsyncSection, queue: &Handle, may_quieten: bool) -> Result<Option<u64>> {
    let pair = sample(&mut chance::rng(), queue.count as usize, queue.count.min(2) as usize);
    let pair: Vec<u64> = pair.into_iter().map(|index| index as u64).collect();
    if let Some(index) = most_urgent(section, queue, &pair).await?
        && !Shard::of(queue, index).is_empty(section).await?
    {
        return Ok(Some(index));
    }
    if queue.count > 1 && seems_and_is_quiet(section, queue, Shard::of(queue, pair[0])).await? {
        return Ok((!Shard::of(queue, 0).is_empty(section).await?).then_some(0));
    }
    if may_quieten {
        if let Some(index) = scan(section, queue, OWN_SCAN.min(queue.count)).await? {
            return Ok(Some(index));
        }
        // This read is what a new quiet will put out of date.
        is_quiet(section, queue).await?;
        match Box::pin(look(section, queue)).await? {
            Finding::Entry(index) if !Shard::of(queue, index).is_empty(section).await? => {
                return Ok(Some(index));
            }
            Finding::Quiet => {
                // A try that is woken has not lost, so the next neither backs off nor claims its lines.
                section.wait_for_change(TIME_TO_HEAR).await?;
                return Err(section.fail(Error::Conflict(None)));
            }
            Finding::Entry(_) | Finding::Change | Finding::Failure => {}
        }
    }
    scan(section, queue, queue.count).await
}

/// Fails if the queue was destroyed.
pub(super) async fn expect_live(section: &mut AsyncSection, queue: &Handle) -> Result<()> {
    check(queue)?;
    Shard::of(queue, 0).front_len(section).await.map(drop)
}

/// Looks for an entry in so many shards in a row, from a random one on.
pub(super) async fn scan(section: &mut AsyncSection, queue: &Handle, shards: u64) -> Result<Option<u64>> {
    let start = chance::rng().random_range(0..queue.count);
    let mut scanned = 0;
    let mut batch = SCAN_GROWTH;
    while scanned < shards {
        let end = (scanned + batch).min(shards);
        let indexes = (scanned..end).map(|step| (start + step) % queue.count);
        let headers = indexes.clone().map(|index| (Shard::of(queue, index).front, HEADER_BYTES));
        section.prefetch(&headers.collect::<Vec<_>>()).await?;
        let mut found = Vec::new();
        for index in indexes {
            if found.len() < 2 && !Shard::of(queue, index).is_empty(section).await? {
                found.push(index);
            }
        }
        if !found.is_empty() {
            // These have been read, so they are not empty, whatever a glance at them says.
            return Ok(most_urgent(section, queue, &found).await?.or(Some(found[0])));
        }
        scanned = end;
        batch *= SCAN_GROWTH;
    }
    Ok(None)
}

/// One shard, as an exact queue.
pub fn shard(queue: &Handle, index: u64) -> Result<Handle> {
    check(queue)?;
    if index >= queue.count {
        return Err(invalid(format!("there is no shard {index} in a queue of {}", queue.count)));
    }
    Ok(queue.shard_at(Shard::of(queue, index).front))
}

/// Every shard's front and root.
pub(super) fn range(queue: &Handle) -> Result<(Addr, usize)> {
    check(queue)?;
    Ok((queue.addr(), queue.count as usize * 2 * Shard::of(queue, 0).block_bytes))
}

/// The entries of the first shard that a pop reads anyway.
pub(super) async fn upcoming(section: &mut AsyncSection, queue: &Handle) -> Result<Contents> {
    check(queue)?;
    Shard::of(queue, 0).upcoming(section).await
}

/// What a push to the first shard reads first.
pub(super) fn index_range(queue: &Handle) -> Result<(Addr, usize)> {
    check(queue)?;
    let shard = Shard::of(queue, 0);
    Ok((shard.root(), shard.block_bytes))
}

/// What a push to the first shard reads last.
pub(super) async fn push_range(
    section: &mut AsyncSection,
    queue: &Handle,
    priority: u64,
) -> Result<(Addr, usize)> {
    check(queue)?;
    let shard = Shard::of(queue, 0);
    Ok((shard.destination(section, priority).await?, shard.block_bytes))
}

/// Reads the whole queue, shard by shard, and checks its order.
pub async fn walk(section: &mut AsyncSection, queue: &Handle) -> Result<Contents> {
    gather(section, queue, Wanted::All).await
}

async fn gather(section: &mut AsyncSection, queue: &Handle, wanted: Wanted) -> Result<Contents> {
    check(queue)?;
    section.time_each_step();
    let mut contents = Contents::default();
    contents.allocations.extend(queue.is(Kind::Queue).then(|| queue.addr()));
    section.prefetch(&[range(queue)?]).await?;
    for index in 0..queue.count {
        Shard::of(queue, index).walk(section, &mut contents, wanted).await?;
    }
    let (_, tables) = slots::tables(section, queue).await?;
    append(section, &mut contents.allocations, &tables)?;
    Ok(contents)
}

/// Frees every shard, with any entries and claims that are left. One shard's handle alone is refused.
pub async fn destroy(section: &mut AsyncSection, queue: &Handle) -> Result<()> {
    if queue.is(Kind::Shard) {
        return Err(invalid("a shard cannot be destroyed alone: destroy the queue that it is part of"));
    }
    let contents = gather(section, queue, Wanted::Allocations).await?;
    slots::clear(section, queue).await?;
    for index in 0..queue.count {
        Shard::of(queue, index).mark_destroyed(section)?;
    }
    section.free_all(&contents.allocations).await
}

async fn most_urgent(section: &mut AsyncSection, queue: &Handle, indexes: &[u64]) -> Result<Option<u64>> {
    let shards = indexes.iter().map(|&index| Shard::of(queue, index));
    queue
        .prefetch(section, &shards.map(|shard| (shard.front, shard.block_bytes)).collect::<Vec<_>>())
        .await?;
    let mut heads = Vec::new();
    for &index in indexes {
        heads.extend(Shard::of(queue, index).glance(section).await?.map(|priority| (priority, index)));
    }
    Ok(heads.into_iter().min_by_key(|&(priority, _)| priority).map(|(_, index)| index))
}

pub(super) fn check(queue: &Handle) -> Result<()> {
    queue.expect(Kind::Queue)?;
    if queue.count > MAX_SHARDS {
        return Err(invalid(format!("a queue has at most {MAX_SHARDS} shards, not {}", queue.count)));
    }
    queue.expect_sizes(PRIORITY_BYTES, queue.value_bytes as usize)
}

pub(super) fn check_value(queue: &Handle, value: &[u8]) -> Result<()> {
    check(queue)?;
    queue.expect_sizes(PRIORITY_BYTES, value.len())
}
