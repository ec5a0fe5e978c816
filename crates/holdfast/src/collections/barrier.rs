//! A barrier: an exact queue on which each member has a [claim](super::claims), and after it a tree of arrivals.
//!
//! Joining pushes the member's rank and claims it at once. So the queue has an entry only if a claim has come back, and
//! that is what *broken* means. The next join starts the barrier afresh, which ends every other member's claim.
//!
//! Eight members share a line of the tree, and the last of them to arrive goes on to the line above. The last of all ends the round.
//! So an arrival conflicts with few others, and a waiter, who watches only the round, is woken once.

use std::time::Duration;

use holdfast_wire::space::LINE_BYTES;

use super::claims::{self, Ticket};
use super::handle::{Handle, Kind, damaged, invalid};
use super::shard::{PRIORITY_BYTES, Shard};
use super::{queue, slots};
use crate::{Addr, AsyncSection, Error, Ptr, Result};

/// The most members that a barrier can be made for.
pub const MAX_PARTIES: u64 = 1 << 16;
const FAN_IN: u64 = 8;
/// The lines after the queue.
const JOINED_LINE: u64 = 0;
const ROUND_LINE: u64 = 1;
const FIRST_TREE_LINE: u64 = 2;

/// How a barrier stands.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct State {
    /// How many members a round waits for.
    pub parties: u64,
    /// How many have joined since it was last started.
    pub joined: u64,
    /// The round that is open.
    pub round: u64,
    /// Whether a member has been lost.
    pub is_broken: bool,
}

/// A barrier for so many members, of which none has joined.
pub async fn create(section: &mut AsyncSection, parties: u64) -> Result<Handle> {
    check_parties(parties)?;
    let queue = Handle::new(Kind::Queue, 1, PRIORITY_BYTES, 0)?;
    let bytes = 2 * Shard::of(&queue, 0).block_bytes + own_bytes(parties);
    Ok(queue.allocate(section, bytes).await?.renamed(Kind::Barrier, parties))
}

/// Returns the new member's rank and claim, unless the barrier stays full for all of `wait`.
pub async fn join(
    section: &mut AsyncSection,
    barrier: &Handle,
    wait: Duration,
) -> Result<Option<(u64, Ticket)>> {
    let queue = &queue_of(barrier)?;
    section.expect_own_epoch()?;
    let State { parties, joined: mut rank, is_broken, .. } = state(section, barrier).await?;
    if is_broken || rank >= parties {
        if claims::claim(section, queue, &mut [], wait, None).await?.is_none() {
            return Ok(None);
        }
        queue::pop_many(section, queue, usize::MAX, Duration::ZERO).await?;
        slots::clear(section, queue).await?;
        section.write(line(queue, 0), &vec![0; own_bytes(parties)])?;
        rank = 0;
    }
    section.store(Ptr::at(line(queue, JOINED_LINE)), &(rank + 1))?;
    queue::push(section, queue, rank, &[]).await?;
    claims::claim(section, queue, &mut [], Duration::ZERO, None).await
}

/// Counts the member in for `round`, which must be the open one.
pub async fn arrive(section: &mut AsyncSection, barrier: &Handle, member: Ticket, round: u64) -> Result<()> {
    let queue = &queue_of(barrier)?;
    let (mut place, open) = rank_and_round(section, queue, member).await?;
    expect_unbroken(section, queue).await?;
    if round < open {
        return Err(has_arrived(round));
    }
    expect_begun(round, open)?;
    if place >= barrier.count {
        return Err(damaged(barrier.addr(), "has a member beyond its parties"));
    }
    for (first_line, width) in levels(barrier.count) {
        let group = place / FAN_IN;
        let addr = line(queue, first_line + group);
        let [of_round, mask]: [u64; 2] = read(section, addr).await?;
        let before = if of_round == round { mask } else { 0 };
        let after = before | 1 << (place % FAN_IN);
        if after == before {
            return Err(has_arrived(round));
        }
        section.store(Ptr::at(addr), &[round, after])?;
        if u64::from(after.count_ones()) < FAN_IN.min(width - group * FAN_IN) {
            return Ok(());
        }
        place = group;
    }
    section.store(Ptr::at(line(queue, ROUND_LINE)), &round.wrapping_add(1))
}

/// Whether all members have arrived in `round`. Until then it sleeps for up to `timeout`, as [`queue::pop_wait`] does.
pub async fn wait(
    section: &mut AsyncSection,
    barrier: &Handle,
    member: Ticket,
    round: u64,
    timeout: Duration,
) -> Result<bool> {
    let queue = &queue_of(barrier)?;
    let (_, open) = rank_and_round(section, queue, member).await?;
    // A member that has passed the last round and ended takes nothing from those who are slower.
    if round < open {
        return Ok(true);
    }
    expect_unbroken(section, queue).await?;
    expect_begun(round, open)?;
    claims::patrol(section, queue);
    let timeout = section.time_left((barrier.addr(), round), timeout);
    if !timeout.is_zero() && section.wait_for_change(timeout).await? {
        return Err(Error::Conflict(None));
    }
    Ok(false)
}

/// Ends the membership, which breaks the barrier.
pub async fn leave(section: &mut AsyncSection, barrier: &Handle, member: Ticket) -> Result<()> {
    claims::release(section, &queue_of(barrier)?, member).await
}

/// Reading it conflicts with joins, and with the end of a round.
pub async fn state(section: &mut AsyncSection, barrier: &Handle) -> Result<State> {
    let queue = &queue_of(barrier)?;
    section.prefetch(&[(queue.addr(), LINE_BYTES), (line(queue, JOINED_LINE), 2 * LINE_BYTES)]).await?;
    let is_broken = is_broken(section, queue).await?;
    let joined = read(section, line(queue, JOINED_LINE)).await?;
    let round = read(section, line(queue, ROUND_LINE)).await?;
    Ok(State { parties: barrier.count, joined, round, is_broken })
}

/// Frees it, even if it has members.
pub async fn destroy(section: &mut AsyncSection, barrier: &Handle) -> Result<()> {
    queue::destroy(section, &queue_of(barrier)?).await
}

pub(super) fn queue_of(barrier: &Handle) -> Result<Handle> {
    barrier.expect(Kind::Barrier)?;
    check_parties(barrier.count).map(|()| barrier.renamed(Kind::Queue, 1))
}

fn check_parties(parties: u64) -> Result<()> {
    if !(1..=MAX_PARTIES).contains(&parties) {
        return Err(invalid(format!("a barrier has 1 to {MAX_PARTIES} parties, not {parties}")));
    }
    Ok(())
}

async fn rank_and_round(section: &mut AsyncSection, queue: &Handle, member: Ticket) -> Result<(u64, u64)> {
    let round = line(queue, ROUND_LINE);
    let mut ranges = vec![(queue.addr(), LINE_BYTES), (round, size_of::<u64>())];
    ranges.extend(member.range(section, queue));
    section.prefetch(&ranges).await?;
    let (_, rank, _) = claims::find(section, queue, member).await?;
    Ok((rank, read(section, round).await?))
}

async fn is_broken(section: &mut AsyncSection, queue: &Handle) -> Result<bool> {
    Ok(!Shard::of(queue, 0).is_empty(section).await?)
}

async fn expect_unbroken(section: &mut AsyncSection, queue: &Handle) -> Result<()> {
    if is_broken(section, queue).await? { Err(Error::Lapsed) } else { Ok(()) }
}

fn expect_begun(round: u64, open: u64) -> Result<()> {
    if round > open {
        return Err(invalid(format!(
            "round {round} of this barrier has not begun: wait for round {open} first; each join counts from 0"
        )));
    }
    Ok(())
}

fn has_arrived(round: u64) -> Error {
    invalid(format!("this member has arrived in round {round} already: wait for it, and go on to the next"))
}

/// From the lowest up, each level's first line, and how many arrive at that level.
fn levels(parties: u64) -> impl Iterator<Item = (u64, u64)> {
    std::iter::successors(Some((FIRST_TREE_LINE, parties)), |&(first_line, width)| {
        let groups = width.div_ceil(FAN_IN);
        (groups > 1).then_some((first_line + groups, groups))
    })
}

fn own_bytes(parties: u64) -> usize {
    let tree_lines: u64 = levels(parties).map(|(_, width)| width.div_ceil(FAN_IN)).sum();
    (FIRST_TREE_LINE + tree_lines) as usize * LINE_BYTES
}

fn line(queue: &Handle, index: u64) -> Addr {
    Addr(Shard::of(queue, 1).front.0.wrapping_add(index * LINE_BYTES as u64))
}

async fn read<T: bytemuck::Pod>(section: &mut AsyncSection, addr: Addr) -> Result<T> {
    let mut value = T::zeroed();
    section.read(addr, bytemuck::bytes_of_mut(&mut value)).await.map(|()| value)
}
