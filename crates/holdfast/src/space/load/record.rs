//! A load's record of ownership: a block in the space that lists its arenas.
//!
//! Each reservation, each chunk and the publication read the record's [`Owner`], and commit only if it is still the load's own.
//! The clean-up changes the owner before it frees anything. So a loader that wakes up late writes nothing, and no answer depends on
//! whether it was right to take the loader for dead.
//!
//! The records form a list under a root that programs cannot name, so backups carry them like any other data.

use std::ops::RangeInclusive;

use holdfast_client::{Mode, Port};
use holdfast_wire::Epoch;
use holdfast_wire::space::RUN_BYTES;

use super::Sections;
use super::private_heap::{FIRST_ARENA_BYTES, PrivateHeap};
use crate::chance::unshared;
use crate::heap::block::Block;
use crate::heap::memory::{Bytes, Memory, len_of};
use crate::heap::{RootValue, roots, survey};
use crate::{Addr, AsyncSection, Error, Result};

/// Its last byte is the version of the records' layout.
pub(crate) const ROOT_NAME: &[u8] = b"\0holdfast loads 1";
const RECORD_BYTES: u64 = 32 << 10;
/// The address of the next record comes first, and has a line to itself.
const OWNER_AT: u64 = 64;
/// The start and the end of each.
const ARENAS_AT: u64 = 128;
/// Release 0.4.0 and those before list arenas up to the end.
const MAX_ARENAS: u64 = (RECORD_BYTES - ARENAS_AT) / 16;
/// For each, how many of its first bytes the load may have changed.
const USED_AT: u64 = 20 << 10;
/// The last line counts the chunks, so that rivals see the load get on. Only release 0.2.0 lists arenas there.
const CHUNKS_AT: u64 = RECORD_BYTES - 64;
const ARENAS_PER_SWEEP: usize = 128;

/// A load's age, and a random number. The lesser keeps its memory. Release 0.2.0 never gives way, and leaves it zero.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Rank(pub [u64; 2]);

impl Rank {
    /// That of no load.
    pub const NONE: Rank = Rank([u64::MAX; 2]);
}

/// Another live load that holds memory. It compares equal for as long as it stands still.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Rival {
    /// Of its present try's record.
    pub id: u64,
    pub rank: Rank,
    pub epoch: Epoch,
    pub bytes: u64,
    chunks: u64,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Owner {
    pub id: u64,
    /// Drawn anew at each step, so that only one copy of a process goes on. Zero once the load is over.
    turn: u64,
    epoch: Epoch,
    /// Whose epoch that is. A backup may bring the record to another.
    cluster: u64,
    arenas: u64,
    rank: Rank,
    /// Whether the record says how much of each arena is used. Earlier releases zero all of it, and leave this word alone.
    lists_use: bool,
}

impl Owner {
    async fn read(section: &mut AsyncSection, record: Addr) -> Result<Owner> {
        let [id, turn, epoch, cluster, arenas, born, lot, lists_use] =
            read_words(section, record + OWNER_AT).await?;
        Ok(Owner { id, turn, epoch, cluster, arenas, rank: Rank([born, lot]), lists_use: lists_use == 1 })
    }

    fn write(self, section: &mut AsyncSection, record: Addr) -> Result<()> {
        let Owner { id, turn, epoch, cluster, arenas, rank: Rank([born, lot]), lists_use } = self;
        write_words(
            section,
            record + OWNER_AT,
            &[id, turn, epoch, cluster, arenas, born, lot, lists_use.into()],
        )
    }

    /// Whether the load has been published, or never can be.
    pub fn is_over(&self, sections: &Sections) -> bool {
        self.turn == 0
            || self.cluster != sections.space.cluster_hash()
            || sections.lane.shared.is_fenced(self.epoch)
            || sections.space.0.lane_with(self.epoch).is_some() && !sections.space.0.sweeper.is_held(self.id)
    }

    pub fn has_arenas(&self) -> bool {
        self.arenas > 0
    }
}

async fn read_words<const N: usize>(section: &mut AsyncSection, addr: Addr) -> Result<[u64; N]> {
    let mut words = [0; N];
    section.read(addr, bytemuck::cast_slice_mut(&mut words)).await.map(|()| words)
}

fn write_words(section: &mut AsyncSection, addr: Addr, words: &[u64]) -> Result<()> {
    section.write(addr, bytemuck::cast_slice(words))
}

fn new_turn() -> u64 {
    unshared().max(1)
}

/// A record, with its owner as last seen.
#[derive(Clone, Copy)]
pub(super) struct Record {
    addr: Addr,
    pub owner: Owner,
}

impl Record {
    pub async fn open(sections: &Sections, id: u64, epoch: Epoch, rank: Rank) -> Result<Record> {
        let owner = Owner {
            id,
            turn: new_turn(),
            epoch,
            cluster: sections.space.cluster_hash(),
            arenas: 0,
            rank,
            lists_use: true,
        };
        let link = async move |section: &mut AsyncSection| {
            let next = first(section).await?;
            let addr = section.alloc(RECORD_BYTES as usize, section.near_root(ROOT_NAME)).await?;
            write_words(section, addr, &[next.0])?;
            owner.write(section, addr)?;
            set_first(section, addr).await?;
            Ok(Record { addr, owner })
        };
        sections.begin().run(link).await
    }

    /// Another for the same load, once this one's list is full. It goes behind this one, since the load's try may have read the root.
    pub async fn open_next(&self, sections: &Sections) -> Result<Record> {
        let (full, owner) = (*self, Owner { turn: new_turn(), arenas: 0, ..self.owner });
        let link = async move |section: &mut AsyncSection| {
            full.validate(section).await?;
            let [next] = read_words(section, full.addr).await?;
            let addr = section.alloc(RECORD_BYTES as usize, full.addr).await?;
            write_words(section, addr, &[next])?;
            owner.write(section, addr)?;
            write_words(section, full.addr, &[addr.0])?;
            Ok(Record { addr, owner })
        };
        sections.begin().run(link).await
    }

    pub fn is_full(&self) -> bool {
        self.stored_arena(self.owner.arenas) == self.addr + USED_AT
    }

    fn stored_arena(&self, index: u64) -> Addr {
        self.addr + ARENAS_AT + 16 * index
    }

    fn stored_use(&self, index: u64) -> Addr {
        self.addr + USED_AT + 8 * index
    }

    async fn arenas(&self, section: &mut AsyncSection) -> Result<Vec<Bytes>> {
        let mut arenas = vec![[0_u64; 2]; self.owner.arenas.min(MAX_ARENAS) as usize];
        section.read(self.stored_arena(0), bytemuck::cast_slice_mut(&mut arenas)).await?;
        Ok(arenas.into_iter().map(|[start, end]| start..end).collect())
    }

    fn block(&self, section: &AsyncSection) -> Bytes {
        let start = section.books().offset_of(self.addr);
        start..start + RECORD_BYTES
    }

    /// After this, the section commits only if the load still has the record.
    pub async fn validate(&self, section: &mut AsyncSection) -> Result<()> {
        if Owner::read(section, self.addr).await? == self.owner { Ok(()) } else { Err(Error::Fenced) }
    }

    /// Reserves an arena of one of these sizes, which are whole runs. None if there is no room for the least.
    pub async fn reserve(
        &mut self,
        sections: &Sections,
        sizes: RangeInclusive<u64>,
    ) -> Result<Option<Bytes>> {
        assert!(!self.is_full(), "the load opens another record first");
        let record = *self;
        let owner = Owner { turn: new_turn(), arenas: self.owner.arenas + 1, ..self.owner };
        let reserve = async move |section: &mut AsyncSection| {
            record.validate(section).await?;
            // A short arena may fit between the runs of a lost home.
            let most = if do_all_homes_answer(section).await { sizes.end() } else { sizes.start() };
            let Some(arena) = take_largest(section, &(*sizes.start()..=*most)).await? else {
                return Ok::<_, Error>(None);
            };
            write_words(section, record.stored_arena(record.owner.arenas), &[arena.start, arena.end])?;
            owner.write(section, record.addr)?;
            Ok(Some(arena))
        };
        Ok(sections.begin().run(reserve).await?.inspect(|_| self.owner = owner))
    }

    /// Call before the first chunk. Copies of the process that were made since its last step would each save other bytes.
    ///
    /// It zeroes what blocks have had of each arena, and notes that for the sweep.
    pub async fn take_turn(&mut self, sections: &Sections, heap: &PrivateHeap) -> Result<()> {
        let owner = Owner { turn: new_turn(), ..self.owner };
        let mut section = sections.begin();
        loop {
            let taken = self.write_turn(&mut section, owner, heap).await;
            if section.finish(taken.is_ok()).await? {
                return taken.map(|()| self.owner = owner);
            }
        }
    }

    async fn write_turn(&self, section: &mut AsyncSection, owner: Owner, heap: &PrivateHeap) -> Result<()> {
        section
            .prefetch(&[(self.addr + OWNER_AT, (ARENAS_AT - OWNER_AT + 16 * owner.arenas) as usize)])
            .await?;
        self.validate(section).await?;
        for (index, arena) in (0..).zip(self.arenas(section).await?) {
            let used = heap.used_part(arena.start);
            write_words(section, self.stored_use(index), &[len_of(&used)])?;
            section.zero(used)?;
        }
        owner.write(section, self.addr)
    }

    pub fn count_chunk(&self, section: &mut AsyncSection) -> Result<()> {
        section.add(self.addr + CHUNKS_AT, 1)
    }

    /// Gives up the arenas in the try that turns them into blocks.
    pub async fn publish(&self, section: &mut AsyncSection) -> Result<()> {
        self.validate(section).await?;
        Owner { turn: 0, arenas: 0, ..self.owner }.write(section, self.addr)
    }

    /// Returns the arena's length.
    async fn free_arena(&self, section: &mut AsyncSection, last: u64) -> Result<u64> {
        let [start, end] = read_words(section, self.stored_arena(last)).await?;
        Owner { turn: 0, arenas: last, ..self.owner }.write(section, self.addr)?;
        let [used_bytes] = match self.owner.lists_use {
            true => read_words(section, self.stored_use(last)).await?,
            false => [u64::MAX],
        };
        if release(section, start..end, used_bytes).await? {
            section
                .books()
                .entry_pages(&(start..end))
                .into_iter()
                .try_for_each(|pages| section.zero(pages))?;
        }
        Ok(end.saturating_sub(start))
    }

    /// Ends the load and frees its last arenas or, if it has none, the record. The section has listed it, after `previous`.
    pub async fn shrink(&self, section: &mut AsyncSection, previous: Option<&Record>) -> Result<()> {
        if self.owner.has_arenas() {
            // Only short ones come in thousands.
            for last in (0..self.owner.arenas.min(MAX_ARENAS)).rev().take(ARENAS_PER_SWEEP) {
                if self.free_arena(section, last).await? >= FIRST_ARENA_BYTES {
                    break;
                }
            }
            return Ok(());
        }
        let [next] = read_words(section, self.addr).await?;
        match previous {
            Some(previous) => write_words(section, previous.addr, &[next])?,
            None => set_first(section, Addr(next)).await?,
        }
        release(section, self.block(section), RECORD_BYTES).await.map(drop)
    }
}

async fn do_all_homes_answer(section: &mut AsyncSection) -> bool {
    let runs = (0..u64::from(section.space().home_count())).map(|run| run * RUN_BYTES);
    section.peek(&Vec::from_iter(runs.map(|start| start..start + 1))).await.is_some()
}

async fn take_largest(section: &mut AsyncSection, sizes: &RangeInclusive<u64>) -> Result<Option<Bytes>> {
    let mut len = *sizes.end();
    loop {
        let start = section.alloc_runs(len).await?;
        if start.is_some() || len == *sizes.start() {
            return Ok(start.map(|start| start..start + len));
        }
        len = (len / 2 / RUN_BYTES * RUN_BYTES).max(*sizes.start());
    }
}

/// Frees the block, and zeroes so many of its first bytes. Returns whether the books had it: after a salvage they may not.
async fn release(section: &mut AsyncSection, block: Bytes, used_bytes: u64) -> Result<bool> {
    let books = section.books();
    let is_there = survey::block_from(books, section, block.start).await?.as_ref() == Some(&block);
    if is_there {
        section.zero(block.start..block.start + used_bytes.min(len_of(&block)))?;
        Block::new(books, block).record(section, None)?;
    }
    Ok(is_there)
}

async fn first(section: &mut AsyncSection) -> Result<Addr> {
    Ok(Addr(roots::get(&section.books(), section, ROOT_NAME).await?.addr))
}

async fn set_first(section: &mut AsyncSection, addr: Addr) -> Result<()> {
    section
        .replace_root(ROOT_NAME, RootValue::default(), RootValue { addr: addr.0, ..RootValue::default() })
        .await
}

pub(super) async fn list(section: &mut AsyncSection) -> Result<Vec<Record>> {
    let mut records: Vec<Record> = Vec::new();
    let mut addr = first(section).await?;
    // A program may have written anything over a record.
    while !addr.is_null() && records.iter().all(|record| record.addr != addr) {
        section.prefetch(&[(addr, ARENAS_AT as usize)]).await?;
        records.push(Record { addr, owner: Owner::read(section, addr).await? });
        [addr] = read_words(section, addr).await?.map(Addr);
    }
    Ok(records)
}

/// All records and their arenas, in address order.
pub(crate) async fn unpublished(section: &mut AsyncSection) -> Result<Vec<Bytes>> {
    let mut blocks = Vec::new();
    for record in list(section).await? {
        blocks.push(record.block(section));
        blocks.extend(record.arenas(section).await?);
    }
    blocks.sort_unstable_by_key(|block| block.start);
    Ok(blocks)
}

/// Those of the load with this rank. The calling thread's other loads are none, since they cannot get on while it waits.
pub(super) async fn rivals(sections: &Sections, own: Rank) -> Result<Vec<Rival>> {
    let mut section = sections.begin_in(Mode::ReadOnly);
    loop {
        let rivals = read_rivals(&mut section, sections, own).await;
        if section.finish(rivals.is_ok()).await? {
            return rivals;
        }
    }
}

async fn read_rivals(section: &mut AsyncSection, sections: &Sections, own: Rank) -> Result<Vec<Rival>> {
    let mut rivals = Vec::new();
    for record in list(section).await? {
        let Owner { id, rank, epoch, .. } = record.owner;
        let is_own = rank == own || sections.space.0.sweeper.is_held_by(id, section.attempt.port().thread());
        if !is_own && record.owner.has_arenas() && !record.owner.is_over(sections) {
            let bytes = record.arenas(section).await?.iter().map(|it| it.end.saturating_sub(it.start)).sum();
            let [chunks] = read_words(section, record.addr + CHUNKS_AT).await?;
            rivals.push(Rival { id, rank, epoch, bytes, chunks });
        }
    }
    Ok(rivals)
}
