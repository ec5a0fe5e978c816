//! Where a shard keeps its [claims](super::claims): slots of whole lines, which never move.
//!
//! A shard's first claim allocates a *directory* and a few slots, which the root's header then leads to. The directory lists
//! further tables, each four times as large as the last. Nothing counts or links the slots in use, so a claim that ends writes only
//! its own. Tables stay until the queue is destroyed.

use holdfast_wire::space::LINE_BYTES;
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};

use super::block::HEADER_BYTES;
use super::contents::reserve;
use super::handle::Handle;
use super::shard::Shard;
use crate::{Addr, AsyncSection, Error, Ptr, Result, chance};

/// With the directory's line before them, they fill 256 bytes if the values are small.
const FIRST_SLOTS: usize = 3;
/// How many slots in a row a claim looks at, in each further table.
const WINDOW: usize = 8;
/// How many are looked at together by those who look at them all.
const WIDE_WINDOW: usize = 1024;
pub(super) const MAX_TABLES: usize = LINE_BYTES / 8;

/// The addresses of the further tables, and then zeros.
type Directory = [u64; MAX_TABLES];

crate::plain! {
    /// What a slot has before its entry. A free one's token is 0.
    pub(super) struct Slot {
        pub token: u64,
        pub epoch: u64,
        /// Whose epoch that is. A backup may bring the claim to another.
        pub cluster: u64,
        /// In microseconds, by the clock of the process that has the epoch.
        pub due: u64,
        pub shard: u64,
    }
}

impl Slot {
    /// The slot that these bytes begin with, and the rest.
    pub fn split(stored: &[u8]) -> (Slot, &[u8]) {
        let (slot, entry) = stored.split_at(size_of::<Slot>());
        (bytemuck::pod_read_unaligned(slot), entry)
    }
}

/// A slot that is in use.
pub(super) struct Held {
    pub addr: Addr,
    pub slot: Slot,
    pub entry: Vec<u8>,
}

/// Some slots in a row: the first one's address, and their bytes.
type Slots = (Addr, usize);

fn slot_bytes(queue: &Handle) -> usize {
    (size_of::<Slot>() + queue.entry_bytes()).next_multiple_of(LINE_BYTES)
}

fn after(addr: Addr, bytes: usize) -> Addr {
    Addr(addr.0.wrapping_add(bytes as u64))
}

fn first_bytes(queue: &Handle) -> usize {
    LINE_BYTES + FIRST_SLOTS * slot_bytes(queue)
}

fn first_slots(queue: &Handle, directory: Addr) -> Slots {
    (after(directory, LINE_BYTES), FIRST_SLOTS * slot_bytes(queue))
}

fn table_bytes(queue: &Handle, index: usize) -> usize {
    (16 << (2 * index)) * slot_bytes(queue)
}

async fn further_tables(section: &mut AsyncSection, queue: &Handle, directory: Addr) -> Result<Vec<Slots>> {
    let mut tables = Directory::default();
    section.read(directory, bytemuck::bytes_of_mut(&mut tables)).await?;
    let tables = tables.into_iter().take_while(|&addr| addr != 0).enumerate();
    Ok(tables.map(|(index, addr)| (Addr(addr), table_bytes(queue, index))).collect())
}

/// A free slot of the shard, whose front the try has read. It reads no slot that is in use, so it does not conflict with their ends.
pub(super) async fn find_free(section: &mut AsyncSection, queue: &Handle, shard: Shard) -> Result<Addr> {
    let Some(directory) = shard.glance_at_slots(section).await? else {
        return Ok(first_slots(queue, add_directory(section, queue, shard).await?).0);
    };
    if let Some(addr) = free_among(section, queue, &[first_slots(queue, directory)], directory).await? {
        return Ok(addr);
    }
    let tables = further_tables(section, queue, directory).await?;
    let len = WINDOW * slot_bytes(queue);
    let window =
        |&(addr, bytes): &Slots| (after(addr, chance::rng().random_range(0..bytes / len) * len), len);
    let windows = Vec::from_iter(tables.iter().map(window));
    if let Some(addr) = free_among(section, queue, &windows, directory).await? {
        return Ok(addr);
    }
    if tables.len() < MAX_TABLES {
        return add_table(section, queue, directory, tables.len()).await;
    }
    Box::pin(search_all(section, queue, &tables, directory)).await
}

fn wide_windows(queue: &Handle, tables: &[Slots]) -> Vec<Slots> {
    let len = WIDE_WINDOW * slot_bytes(queue);
    let windows_of =
        |&(addr, bytes): &Slots| (0..bytes).step_by(len).map(move |at| (after(addr, at), len.min(bytes)));
    tables.iter().flat_map(windows_of).collect()
}

async fn search_all(
    section: &mut AsyncSection,
    queue: &Handle,
    tables: &[Slots],
    directory: Addr,
) -> Result<Addr> {
    section.time_each_step();
    let mut windows = wide_windows(queue, tables);
    windows.shuffle(&mut chance::rng());
    for window in windows {
        if let Some(addr) = free_among(section, queue, &[window], directory).await? {
            return Ok(addr);
        }
    }
    let count = FIRST_SLOTS + tables.iter().map(|&(_, bytes)| bytes / slot_bytes(queue)).sum::<usize>();
    Err(Error::NoSpace(format!(
        "a shard of this queue has {count} claims, and can have no more: complete some, or use more shards"
    )))
}

/// Like [`find_free`], in an executor. Each run of a call must look at the same slots, and each call at others, or they would all wait
/// for one that a worker is emptying. If the last table seems full, it gives the number of tables instead.
pub(super) async fn probe(
    section: &mut AsyncSection,
    queue: &Handle,
    shard: Shard,
    token: u64,
) -> Result<Result<Addr, usize>> {
    let Some(directory) = shard.slots(section).await? else { return Ok(Err(0)) };
    let tables = further_tables(section, queue, directory).await?;
    let Some(&(start, bytes)) = tables.last() else { return Ok(Err(0)) };
    let mut rng = SmallRng::seed_from_u64(token);
    for _ in 0..WINDOW {
        let addr = after(start, rng.random_range(0..bytes / slot_bytes(queue)) * slot_bytes(queue));
        let mut held = [0; 8];
        section.read(addr, &mut held).await?;
        if held == [0; 8] {
            return Ok(Ok(addr));
        }
    }
    Ok(Err(tables.len()))
}

/// Gives an exact queue another table, unless it has more than `count` by now.
pub(super) async fn add_table_after(section: &mut AsyncSection, queue: &Handle, count: usize) -> Result<()> {
    let shard = Shard::of(queue, 0);
    shard.front_len(section).await?;
    let directory = match shard.slots(section).await? {
        Some(directory) => directory,
        None => add_directory(section, queue, shard).await?,
    };
    if further_tables(section, queue, directory).await?.len() == count {
        add_table(section, queue, directory, count).await?;
    }
    Ok(())
}

async fn add_directory(section: &mut AsyncSection, queue: &Handle, shard: Shard) -> Result<Addr> {
    let directory = section.alloc(first_bytes(queue), shard.front).await?;
    shard.set_slots(section, directory).await.map(|()| directory)
}

/// The directory has `count` so far, and room for another.
async fn add_table(
    section: &mut AsyncSection,
    queue: &Handle,
    directory: Addr,
    count: usize,
) -> Result<Addr> {
    let table = section.alloc(table_bytes(queue, count), directory).await?;
    section.store(Ptr::at(after(directory, 8 * count)), &table.0).map(|()| table)
}

/// The directory is fetched along with them.
async fn free_among(
    section: &mut AsyncSection,
    queue: &Handle,
    ranges: &[Slots],
    directory: Addr,
) -> Result<Option<Addr>> {
    section.prefetch(&[ranges, &[(directory, LINE_BYTES)]].concat()).await?;
    for &(start, len) in ranges {
        for addr in (0..len).step_by(slot_bytes(queue)).map(|offset| after(start, offset)) {
            let mut token = [0; 8];
            section.glance(addr, &mut token).await?;
            if token == [0; 8] {
                section.read(addr, &mut token).await?;
            }
            if token == [0; 8] {
                return Ok(Some(addr));
            }
        }
    }
    Ok(None)
}

/// All the queue's slots, and the allocations that hold them.
pub(super) async fn tables(section: &mut AsyncSection, queue: &Handle) -> Result<(Vec<Slots>, Vec<Addr>)> {
    let shards = Vec::from_iter((0..queue.count).map(|index| Shard::of(queue, index)));
    let headers = shards.iter().map(|shard| shard.root()).chain([queue.addr()]);
    queue.prefetch(section, &Vec::from_iter(headers.map(|addr| (addr, HEADER_BYTES)))).await?;
    // A blank root says nothing about whether the queue is there.
    shards[0].glance_at_front_len(section).await?;
    let mut directories = Vec::new();
    for shard in shards {
        directories.extend(shard.slots(section).await?);
    }
    section.prefetch(&Vec::from_iter(directories.iter().map(|&addr| (addr, first_bytes(queue))))).await?;
    let (mut slots, mut allocations) = (Vec::new(), Vec::new());
    for directory in directories {
        let further = further_tables(section, queue, directory).await?;
        allocations.push(directory);
        allocations.extend(further.iter().map(|&(addr, _)| addr));
        slots.push(first_slots(queue, directory));
        slots.extend(further);
    }
    Ok((slots, allocations))
}

/// The slots in use.
pub(super) async fn list(section: &mut AsyncSection, queue: &Handle) -> Result<Vec<Held>> {
    section.time_each_step();
    let (tables, _) = tables(section, queue).await?;
    section.prefetch(&tables).await?;
    let mut held = Vec::new();
    for (start, len) in wide_windows(queue, &tables) {
        let mut table = vec![0; len];
        section.read(start, &mut table).await?;
        for (index, stored) in table.chunks_exact(slot_bytes(queue)).enumerate() {
            let (slot, entry) = Slot::split(stored);
            if slot.token != 0 {
                let entry = entry[..queue.entry_bytes()].to_vec();
                reserve(section, &mut held, 1)?;
                held.push(Held { addr: after(start, index * stored.len()), slot, entry });
            }
        }
    }
    Ok(held)
}

/// Call before the tables are freed, which may leave their bytes as they are.
pub(super) async fn clear(section: &mut AsyncSection, queue: &Handle) -> Result<()> {
    list(section, queue).await?.iter().try_for_each(|held| section.store(Ptr::at(held.addr), &0_u64))
}
