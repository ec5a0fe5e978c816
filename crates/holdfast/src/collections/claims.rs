//! Claims: entries that have left a queue for a worker's hands, and that come back unless the worker completes them.
//!
//! A claim moves an entry into a [slot](super::slots) of its shard, with a random token. Completing it, releasing it and taking it
//! back each read that token and clear it, so only one of them commits. Fences and clocks only decide when a claim is taken back.

use std::time::Duration;

use bytemuck::{Zeroable, cast};
use futures_util::{FutureExt, StreamExt, stream};
use holdfast_client::Mode;

use super::contents::{Contents, append};
use super::handle::{Handle, invalid};
use super::queue::{await_entry, check, check_value};
use super::shard::Shard;
use super::slots::{self, Slot};
use crate::space::patrols::{Found, Search, Sections, Visit};
use crate::space::witnesses::was_destroyed;
use crate::{Addr, AsyncSection, Error, Result, Space, chance};

/// How many of a shard's lapsed claims one section takes back, and how many such sections run at once.
const RETURNS_PER_SECTION: usize = 64;
const RETURNING_SECTIONS: usize = 8;
pub(super) const SEARCH: Search = |sections, key| return_lapsed(sections, cast(key)).boxed_local();

crate::plain! {
    /// Names one claim, in any language: `hf_claim` in C.
    #[derive(Debug, PartialEq, Eq)]
    pub struct Ticket {
        slot: u64,
        token: u64,
    }
}

impl Ticket {
    pub(super) fn new(slot: u64, token: u64) -> Ticket {
        Ticket { slot, token }
    }

    /// Its slot, unless it is no claim at all.
    pub(super) fn range(&self, section: &AsyncSection, queue: &Handle) -> Option<(Addr, usize)> {
        let (addr, len) = (Addr(self.slot), size_of::<Slot>() + queue.entry_bytes());
        (self.token != 0 && section.inside(addr, len).is_some()).then_some((addr, len))
    }
}

/// Takes an entry out as [`pop_wait`](super::queue::pop_wait) does, and keeps it under a claim. Returns its priority too.
pub async fn claim(
    section: &mut AsyncSection,
    queue: &Handle,
    value: &mut [u8],
    wait: Duration,
    time_limit: Option<Duration>,
) -> Result<Option<(u64, Ticket)>> {
    check_value(queue, value)?;
    section.expect_own_epoch()?;
    check_limit(time_limit)?;
    patrol(section, queue);
    let Some(shard) = await_entry(section, queue, wait).await? else {
        // A program that starts after the others have died must not take the queue for finished.
        if !patrol(section, queue).follows_search() {
            Box::pin(section.await_search(cast(*queue))).await?;
        }
        return Ok(None);
    };
    let addr = slots::find_free(section, queue, shard).await?;
    let (ticket, due) =
        (Ticket::new(addr.0, chance::unshared().max(1)), due(patrol(section, queue), time_limit));
    Ok(fill(section, queue, shard, ticket, due, value).await?.map(|priority| (priority, ticket)))
}

pub(super) fn check_limit(time_limit: Option<Duration>) -> Result<()> {
    if time_limit == Some(Duration::ZERO) {
        return Err(invalid("a claim's time limit must be above zero: give none if it is to have none"));
    }
    Ok(())
}

/// For the [`Slot::due`] of a claim that this visit is about to make. The queue is searched then.
pub(super) fn due(visit: &Visit, time_limit: Option<Duration>) -> u64 {
    time_limit.map_or(u64::MAX, |limit| micros(visit.set_limit(limit)))
}

/// Moves the shard's next entry to the ticket's slot, and returns its priority.
pub(super) async fn fill(
    section: &mut AsyncSection,
    queue: &Handle,
    shard: Shard,
    ticket: Ticket,
    due: u64,
    value: &mut [u8],
) -> Result<Option<u64>> {
    let Some(priority) = shard.pop(section, value).await? else { return Ok(None) };
    let slot = Slot {
        token: ticket.token,
        epoch: section.callers_epoch(),
        cluster: section.space().cluster_hash(),
        due,
        shard: shard.front.0 ^ disguise(queue),
    };
    section
        .write(Addr(ticket.slot), &[bytemuck::bytes_of(&slot), &priority.to_le_bytes(), value].concat())?;
    Ok(Some(priority))
}

/// Has this process take back the queue's lapsed claims from now on. The try must be open.
pub(super) fn patrol<'a>(section: &'a mut AsyncSection, queue: &Handle) -> &'a Visit {
    section.visit(cast(*queue), SEARCH)
}

/// Ends the claim, and its entry is gone for good. Returns that entry's value.
pub async fn complete(section: &mut AsyncSection, queue: &Handle, ticket: Ticket) -> Result<Vec<u8>> {
    end(section, queue, ticket).await.map(|(_, _, value)| value)
}

/// Ends the claim, and puts its entry back, behind those that have its priority.
pub async fn release(section: &mut AsyncSection, queue: &Handle, ticket: Ticket) -> Result<()> {
    let (shard, priority, value) = end(section, queue, ticket).await?;
    shard.push(section, priority, &value).await
}

/// Lets the section commit only while the claim lasts. It only reads, so many sections may do so at once.
pub async fn validate(section: &mut AsyncSection, queue: &Handle, ticket: Ticket) -> Result<()> {
    find(section, queue, ticket).await.map(drop)
}

/// The entries that are under a claim, in no particular order.
pub async fn claimed(section: &mut AsyncSection, queue: &Handle) -> Result<Contents> {
    check(queue)?;
    let mut contents = Contents::default();
    for held in slots::list(section, queue).await? {
        append(section, &mut contents.entries, &held.entry)?;
    }
    Ok(contents)
}

/// A claim that holds costs a read and a write of its own slot, and of nothing else.
async fn end(section: &mut AsyncSection, queue: &Handle, ticket: Ticket) -> Result<(Shard, u64, Vec<u8>)> {
    let found = find(section, queue, ticket).await?;
    section.write(Addr(ticket.slot), bytemuck::bytes_of(&Slot::zeroed())).map(|()| found)
}

/// The claim's shard, and its entry.
pub(super) async fn find(
    section: &mut AsyncSection,
    queue: &Handle,
    ticket: Ticket,
) -> Result<(Shard, u64, Vec<u8>)> {
    check(queue)?;
    let Some((addr, len)) = ticket.range(section, queue) else {
        return Err(invalid("this is no claim: pass what `claim`, `acquire` or `join` returned, unchanged"));
    };
    let mut stored = vec![0; len];
    section.read(addr, &mut stored).await?;
    let (slot, entry) = Slot::split(&stored);
    let shard = (slot.token == ticket.token).then(|| shard_at(queue, slot.shard ^ disguise(queue)));
    let Some(Some(shard)) = shard else {
        let first = Shard::of(queue, 0);
        queue.prefetch(section, &[(first.front, first.block_bytes)]).await?;
        first.glance_at_front_len(section).await?;
        return Err(if shard.is_some() {
            invalid("this claim was made on another queue, lock or barrier")
        } else {
            Error::Lapsed
        });
    };
    let (priority, value) = entry.split_at(size_of::<u64>());
    Ok((shard, bytemuck::pod_read_unaligned(priority), value.to_vec()))
}

/// Mixed into a slot's address of its shard, so that a destroyed queue's handle does not pass for its successor's.
fn disguise(queue: &Handle) -> u64 {
    queue.serial().unwrap_or(0) << 24
}

fn shard_at(queue: &Handle, front: u64) -> Option<Shard> {
    let index = front.checked_sub(queue.addr)? / (2 * Shard::of(queue, 0).block_bytes as u64);
    Some(Shard::of(queue, index)).filter(|shard| index < queue.count && shard.front.0 == front)
}

fn micros(time: Duration) -> u64 {
    time.as_micros().try_into().unwrap_or(u64::MAX)
}

/// Only a claim's own process judges its time limit, so no two clocks are compared. One that cannot do so is soon fenced.
fn has_lapsed(space: &Space, slot: &Slot) -> bool {
    slot.cluster != space.cluster_hash()
        || space.0.first_lane.shared.is_fenced(slot.epoch)
        || slot.due <= micros(space.0.patrols.now()) && is_own(space, slot)
}

fn is_own(space: &Space, slot: &Slot) -> bool {
    space.0.lane_with(slot.epoch).is_some()
}

/// Puts back the entries of all claims that have lapsed.
async fn return_lapsed(sections: &Sections, queue: Handle) -> Result<Found> {
    let list = async |section: &mut AsyncSection| slots::list(section, &queue).await;
    let mut held = match sections.begin_in(Mode::ReadOnly).run(list).await {
        Err(error) if error == was_destroyed(queue.addr()) => return Ok(Found::NoQueue),
        held => held?,
    };
    let mut lapsed = Vec::from_iter(held.extract_if(.., |it| has_lapsed(&sections.space, &it.slot)));
    lapsed.sort_by_key(|it| it.slot.shard);
    let by_shard = lapsed.chunk_by(|a, b| a.slot.shard == b.slot.shard);
    let batches = by_shard.flat_map(|of_shard| of_shard.chunks(RETURNS_PER_SECTION));
    let returns = batches.map(|batch| return_what_fits(sections, &queue, batch));
    let results: Vec<Result<()>> = stream::iter(returns).buffer_unordered(RETURNING_SECTIONS).collect().await;
    results.into_iter().collect::<Result<()>>()?;
    let limits = held.iter().filter(|it| it.slot.due != u64::MAX && is_own(&sections.space, &it.slot));
    Ok(Found::Queue(limits.map(|it| Duration::from_micros(it.slot.due)).min()))
}

/// A full space may have room for only some of them, and an empty shard always has room for one.
async fn return_what_fits(sections: &Sections, queue: &Handle, batch: &[slots::Held]) -> Result<()> {
    let put_back = |batch| sections.begin().run(async move |section| return_all(section, queue, batch).await);
    match put_back(batch).await {
        Err(Error::NoSpace(_)) => {}
        result => return result,
    }
    for one in batch.chunks(1) {
        put_back(one).await?;
    }
    Ok(())
}

async fn return_all(section: &mut AsyncSection, queue: &Handle, batch: &[slots::Held]) -> Result<()> {
    let len = size_of::<Slot>() + queue.entry_bytes();
    section.prefetch(&Vec::from_iter(batch.iter().map(|it| (it.addr, len)))).await?;
    for held in batch {
        let mut token = [0; 8];
        section.read(held.addr, &mut token).await?;
        // Its worker, or another process's search, may have been quicker.
        if token == held.slot.token.to_le_bytes() {
            release(section, queue, Ticket { slot: held.addr.0, token: held.slot.token }).await?;
        }
    }
    Ok(())
}
