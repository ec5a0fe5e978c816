//! The heap and the roots as methods of sections: addresses in, offsets out, and errors in words.

use std::sync::{Arc, Mutex, OnceLock};

use rustc_hash::FxHashSet;
use smallvec::SmallVec;

use super::OneCall;
use super::load::record;
use super::witnesses::Witnesses;
use crate::heap::allocator::{Allocator, Heap};
use crate::heap::books::{Books, Era, GRANULE, PAGE};
use crate::heap::checks::{Checks, HeapRuns};
use crate::heap::memory::{Bytes, Content, Memory, len_of};
use crate::heap::roots::{self, Agreements, MAX_NAME_BYTES, RootValue};
use crate::heap::survey;
use crate::{Addr, AsyncSection, Error, Result, Section, block_on};

#[derive(Default)]
pub(crate) struct SpaceState {
    heap: OnceLock<Arc<Heap>>,
    /// Set once the process has freed a block.
    books_if_freeing: OnceLock<Books>,
    agreements: Agreements,
    /// Hints: the last blocks that were found from an address within them.
    pub(super) found: Mutex<Vec<Bytes>>,
    /// Kept only in the checking mode.
    pub(super) runs: HeapRuns,
}

#[derive(Default)]
pub(crate) struct TryState {
    allocator: Option<Box<Allocator>>,
    pub(super) witnesses: Witnesses,
    pub(crate) has_kept_layout: bool,
}

impl TryState {
    /// The run of a call has succeeded.
    pub(crate) fn keep(&mut self) {
        *self = TryState::default();
    }

    /// The try failed, and the section is about to begin another.
    pub(crate) fn restart(&mut self) {
        if let Some(allocator) = std::mem::take(self).allocator {
            allocator.abandon();
        }
    }
}

/// A live block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Allocation {
    /// Its first byte, as `alloc` returned it.
    pub addr: Addr,
    /// What was asked for, rounded up to 16 bytes, or from one page up to whole pages.
    pub len: u64,
}

impl From<Bytes> for Allocation {
    fn from(data: Bytes) -> Allocation {
        Allocation { addr: Addr::at_offset(data.start), len: len_of(&data) }
    }
}

/// Something that a try is about to do, for [`AsyncSection::prefetch_for`].
#[derive(Clone, Copy, Debug)]
pub enum Foresight {
    /// A read of this many bytes at this address.
    Read(Addr, usize),
    /// A call of [`AsyncSection::alloc`].
    Alloc {
        /// The size that will be asked for, in bytes.
        len: usize,
        /// The address that the block should share a home with, or null.
        near: Addr,
    },
    /// A call of [`AsyncSection::free`] for the block at this address.
    Free(Addr),
}

impl AsyncSection {
    /// Allocates zeroed memory, 16-byte aligned; from one page up, page aligned and striped over the homes.
    /// A small block goes on the home of `near`, unless that is null, full or down. Undone if the try fails.
    pub async fn alloc(&mut self, len: usize, near: Addr) -> Result<Addr> {
        self.ask_postponed().await?;
        let OneCall { section, .. } = &mut OneCall::begin(self);
        let heap_bytes = section.space().0.size.heap_bytes();
        if let Some(start) = section.alloc_block(len as u64, near).await? {
            section.check_block(start, len as u64, Checks::note_alloc)?;
            section.attempt.note_new_block(start, len as u64);
            return Ok(Addr::at_offset(start));
        }
        let space_bytes = section.space().len_bytes();
        // The space is growing, and blocks may go into the new part as soon as every program knows of it.
        if heap_bytes < space_bytes && len as u64 <= space_bytes && section.in_executor.is_none() {
            return Err(section.fail(Error::Conflict(None)));
        }
        // If that frees anything, the books that the try has read change, and so it is retried.
        if section.load.is_none() && len as u64 <= space_bytes {
            section.reclaim_room().await;
        }
        let error = Error::NoSpace(format!(
            "no free stretch of {len} bytes is left in this space of {space_bytes}; free some memory, or \
             run `holdfast grow`"
        ));
        Err(section.refuse_by_reads(error).await)
    }

    async fn alloc_block(&mut self, len: u64, near: Addr) -> Result<Option<u64>> {
        if self.load.is_some() {
            return self.alloc_private(len).await;
        }
        let mut allocator = self.take_allocator()?;
        let near = self.placement(near);
        let start = allocator.alloc(self, len, near).await;
        self.heap.allocator = Some(allocator);
        start
    }

    /// A block of whole runs that is not zeroed, if there is room.
    pub(crate) async fn alloc_runs(&mut self, len: u64) -> Result<Option<u64>> {
        let OneCall { section, .. } = &mut OneCall::begin(self);
        section.take_allocator()?.reserve_runs(*section, len).await
    }

    /// Allocates at a given address. It has to be free, and aligned as by `alloc`.
    pub async fn alloc_at(&mut self, addr: Addr, len: usize) -> Result<()> {
        self.ask_postponed().await?;
        let OneCall { section, .. } = &mut OneCall::begin(self);
        section.refuse_in_load("allocate at a given address")?;
        let mut allocator = section.take_allocator()?;
        let start = section.books().offset_of(addr);
        let taken = allocator.alloc_at(*section, start, len as u64).await;
        section.heap.allocator = Some(allocator);
        if taken? {
            section.check_block(start, len as u64, Checks::note_alloc)?;
            return section.check();
        }
        let error =
            Error::Invalid(format!("{len} bytes at {addr} are in use, misaligned or outside the space"));
        Err(section.refuse_by_reads(error).await)
    }

    /// Frees the block that starts at `addr`.
    pub async fn free(&mut self, addr: Addr) -> Result<()> {
        self.free_and_measure(addr).await.map(drop)
    }

    /// The same, and returns the block's length, rounded up.
    pub async fn free_and_measure(&mut self, addr: Addr) -> Result<u64> {
        self.ask_postponed().await?;
        let OneCall { section, .. } = &mut OneCall::begin(self);
        let start = section.books().offset_of(addr);
        if !section.is_private(start) {
            section.space().0.heap.books_if_freeing.get_or_init(|| section.books().largest());
        }
        if let Some(len) = section.free_block(start).await? {
            section.check_block(start, len, Checks::note_free)?;
            return section.check().map(|()| len);
        }
        let error = Error::Invalid(format!(
            "cannot free {addr}: it was freed already, or is not an address that an allocation returned"
        ));
        Err(section.refuse_by_reads(error).await)
    }

    /// Returns the block's length, if one started there.
    async fn free_block(&mut self, start: u64) -> Result<Option<u64>> {
        let freed = if self.is_private(start) {
            self.check().map(|()| self.free_private(start))?
        } else {
            let mut allocator = self.take_allocator()?;
            let freed = allocator.free(self, start).await;
            self.heap.allocator = Some(allocator);
            freed?
        };
        self.heap.witnesses.note_free();
        Ok(freed)
    }

    /// A hint: fetches side by side what these steps will read, so that together they wait once.
    pub async fn prefetch_for(&mut self, steps: &[Foresight]) -> Result<()> {
        let mut ranges = Vec::new();
        for step in steps {
            match *step {
                Foresight::Read(addr, len) => {
                    ranges.extend(self.inside(addr, len).map(|offset| offset..offset + len as u64));
                }
                Foresight::Alloc { .. } if self.load.is_some() => {}
                Foresight::Alloc { len, near } => {
                    let mut allocator = self.take_allocator()?;
                    ranges.extend(allocator.foresee_alloc(len as u64, self.placement(near)));
                    self.heap.allocator = Some(allocator);
                }
                Foresight::Free(addr) => {
                    ranges.extend(survey::header_of(self.books(), self.books().offset_of(addr)))
                }
            }
        }
        Memory::prefetch(self, &ranges).await
    }

    /// Every live block that a program allocated, in address order. This reads all the books, so use a read-only section.
    pub async fn allocations(&mut self) -> Result<Vec<Allocation>> {
        self.refuse_in_load("list the heap's blocks")?;
        let roots = roots::list(&self.books(), self).await?;
        let layouts: FxHashSet<u64> = roots.iter().filter_map(|(_, root)| Some(root.layout?.addr)).collect();
        let unpublished = record::unpublished(self).await?;
        let is_published = |block: &Bytes| {
            let next = unpublished.get(unpublished.partition_point(|it| it.end <= block.start));
            next.is_none_or(|it| block.start < it.start)
        };
        // If the space grows meanwhile, the try may come after blocks that lie beyond the walk.
        let blocks = loop {
            let space_bytes = self.space().len_bytes();
            let blocks = survey::blocks(self.books(), self).await?;
            if self.space().len_bytes() == space_bytes {
                break blocks.into_iter().filter(is_published).map(Allocation::from);
            }
        };
        Ok(blocks.filter(|block| !layouts.contains(&block.addr.0)).collect())
    }

    /// The live block that holds the byte at `addr`.
    pub async fn allocation_at(&mut self, addr: Addr) -> Result<Option<Allocation>> {
        let OneCall { section, .. } = &mut OneCall::begin(self);
        let offset = section.books().offset_of(addr);
        if section.is_private(offset) {
            return section.check().map(|()| section.private_block_at(offset).map(Allocation::from));
        }
        section.refuse_in_load("look up an older block")?;
        Ok(survey::block_at(section.books(), *section, offset).await?.map(Allocation::from))
    }

    /// The live block of the old era that holds all these bytes. At a block's start that reads one line of the books, which no
    /// other block shares if this one has a page or more.
    pub(super) async fn old_block_around(&mut self, addr: Addr, len: u64) -> Result<Option<Bytes>> {
        let (offset, books) = (self.books().offset_of(addr), self.books());
        let holds = |block: &Bytes| block.end - offset >= len;
        if self.is_private(offset) {
            return Ok(None);
        }
        let block = match survey::block_from(books, self, offset).await? {
            None => self.block_around(offset).await?,
            block => block,
        };
        let Some(block) = block.filter(holds) else { return Ok(None) };
        Ok((survey::era_from(books, self, block.start).await? == Some(Era::Old)).then_some(block))
    }

    /// The address stored under a name of 1 to 255 bytes; null if there is none.
    pub async fn root_get(&mut self, name: impl AsRef<[u8]>) -> Result<Addr> {
        Ok(self.root_get_tagged(name).await?.0)
    }

    /// Stores an address under a name. Null removes the root.
    pub async fn root_set(&mut self, name: impl AsRef<[u8]>, addr: Addr) -> Result<()> {
        self.root_set_tagged(name, addr, 0).await
    }

    /// A root's address, and the tag that names the type there: 0 if it was set without one.
    pub async fn root_get_tagged(&mut self, name: impl AsRef<[u8]>) -> Result<(Addr, u64)> {
        let OneCall { section, .. } = &mut OneCall::begin(self);
        let RootValue { addr, tag, .. } = section.root_value(name.as_ref()).await?;
        Ok((Addr(addr), tag))
    }

    /// Sets a root together with the tag that names the type there, for [`AsyncSection::root_get_tagged`] to
    /// return. The root loses any layout.
    pub async fn root_set_tagged(&mut self, name: impl AsRef<[u8]>, addr: Addr, tag: u64) -> Result<()> {
        let OneCall { section, .. } = &mut OneCall::begin(self);
        let old = section.root_value(name.as_ref()).await?;
        section.replace_root(name.as_ref(), old, RootValue { addr: addr.0, tag, layout: None }).await
    }

    pub(crate) async fn root_value(&mut self, name: &[u8]) -> Result<RootValue> {
        self.check_root_name(name)?;
        roots::get(&self.books(), self, name).await
    }

    /// Frees the old value's layout, unless the new one has it too.
    pub(crate) async fn replace_root(&mut self, name: &[u8], old: RootValue, new: RootValue) -> Result<()> {
        self.check_may_set_root()?;
        // After a salvage the block may be free already, or hold something else.
        if let Some(layout) = old.layout.filter(|_| old.layout != new.layout)
            && self.read_layout(layout).await?.is_some()
        {
            self.free_block(self.books().offset_of(Addr(layout.addr))).await?;
        }
        self.put_root(name, new).await
    }

    pub(crate) async fn put_root(&mut self, name: &[u8], value: RootValue) -> Result<()> {
        if roots::set(&self.books(), self, name, value).await? {
            return Ok(());
        }
        let error = Error::NoSpace("there are too many roots; keep names in a hash map".into());
        Err(self.refuse_by_reads(error).await)
    }

    pub(crate) fn check_may_set_root(&mut self) -> Result<()> {
        self.require_writing("set a root")
    }

    /// An address on the home of a root's name.
    pub(crate) fn near_root(&self, name: &[u8]) -> Addr {
        Addr::at_offset(roots::neighbour(&self.books(), name))
    }

    pub(crate) fn agreements(&self) -> &Agreements {
        &self.space().0.heap.agreements
    }

    /// Every root that is not null, sorted by name. This asks every home.
    pub async fn roots(&mut self) -> Result<Vec<(Vec<u8>, Addr)>> {
        let OneCall { section, .. } = &mut OneCall::begin(self);
        let roots = roots::list(&section.books(), *section).await?;
        let set = roots.into_iter().filter(|(name, value)| value.addr != 0 && name != record::ROOT_NAME);
        Ok(set.map(|(name, value)| (name, Addr(value.addr))).collect())
    }

    /// A block is usually read before it is freed, and its entries are on the same home. So they can come with it.
    pub(crate) fn foresee_free(&mut self, offset: u64) {
        if let Some(books) = self.space().0.heap.books_if_freeing.get()
            && let Some(header) = survey::header_of(*books, offset / GRANULE * GRANULE)
        {
            self.attempt.bring_along(header.start, len_of(&header));
        }
    }

    fn shared_heap(&self) -> &Arc<Heap> {
        if let Some(run) = &self.in_executor {
            return &run.heap;
        }
        let attachment = &self.space().0;
        attachment
            .heap
            .heap
            .get_or_init(|| Heap::new(Books::of(&attachment.layout), Some(attachment.size.clone())))
    }

    pub(crate) fn books(&self) -> Books {
        self.shared_heap().whole()
    }

    /// The caller puts it back. If a dropped future does not, only hints are lost.
    fn take_allocator(&mut self) -> Result<Box<Allocator>> {
        self.require_writing("allocate or free")?;
        let new = if self.attempt.is_scheduled() { Allocator::in_a_hurry } else { Allocator::new };
        Ok(self.heap.allocator.take().unwrap_or_else(|| Box::new(new(self.shared_heap().clone()))))
    }

    fn placement(&self, near: Addr) -> Option<u64> {
        self.space().offset_of(near)
    }

    fn check_root_name(&mut self, name: &[u8]) -> Result<()> {
        self.require(name != record::ROOT_NAME, || "this root's name is the library's own".into())?;
        self.require((1..=MAX_NAME_BYTES).contains(&name.len()), || {
            format!("a root's name must have 1 to {MAX_NAME_BYTES} bytes, and this one has {}", name.len())
        })
    }

    fn require_writing(&mut self, what: &str) -> Result<()> {
        if self.is_read_only() { Err(self.fail(self.space().0.cannot_change(what))) } else { self.check() }
    }

    fn require(&mut self, holds: bool, otherwise: impl FnOnce() -> String) -> Result<()> {
        if holds { self.check() } else { Err(self.fail(Error::Invalid(otherwise()))) }
    }
}

/// Each of these is [`AsyncSection`]'s method of the same name.
impl Section {
    /// Takes a block of `len` bytes from the heap; see [`AsyncSection::alloc`].
    pub fn alloc(&mut self, len: usize, near: Addr) -> Result<Addr> {
        block_on(self.as_async().alloc(len, near))
    }

    /// Takes the block at exactly this address; see [`AsyncSection::alloc_at`].
    pub fn alloc_at(&mut self, addr: Addr, len: usize) -> Result<()> {
        block_on(self.as_async().alloc_at(addr, len))
    }

    /// Gives a block back to the heap, if the try commits; see [`AsyncSection::free`].
    pub fn free(&mut self, addr: Addr) -> Result<()> {
        block_on(self.as_async().free(addr))
    }

    /// Fetches together what these steps will need; see [`AsyncSection::prefetch_for`].
    pub fn prefetch_for(&mut self, steps: &[Foresight]) -> Result<()> {
        block_on(self.as_async().prefetch_for(steps))
    }

    /// Lists the heap's live blocks; see [`AsyncSection::allocations`].
    pub fn allocations(&mut self) -> Result<Vec<Allocation>> {
        block_on(self.as_async().allocations())
    }

    /// Looks up one live block; see [`AsyncSection::allocation_at`].
    pub fn allocation_at(&mut self, addr: Addr) -> Result<Option<Allocation>> {
        block_on(self.as_async().allocation_at(addr))
    }

    /// The address that is stored under a name, or null; see [`AsyncSection::root_get`].
    pub fn root_get(&mut self, name: impl AsRef<[u8]>) -> Result<Addr> {
        block_on(self.as_async().root_get(name))
    }

    /// Stores an address under a name, by which any process can find it; see [`AsyncSection::root_set`].
    pub fn root_set(&mut self, name: impl AsRef<[u8]>, addr: Addr) -> Result<()> {
        block_on(self.as_async().root_set(name, addr))
    }

    /// Lists every root's name and address; see [`AsyncSection::roots`].
    pub fn roots(&mut self) -> Result<Vec<(Vec<u8>, Addr)>> {
        block_on(self.as_async().roots())
    }
}

impl Memory for AsyncSection {
    async fn read(&mut self, ranges: &[Bytes]) -> Result<Content> {
        if ranges.len() > 1 {
            Memory::prefetch(self, ranges).await?;
        }
        let mut bytes = Content::from_elem(0, ranges.iter().map(len_of).sum::<u64>() as usize);
        let mut from = 0;
        for range in ranges {
            let to = from + len_of(range) as usize;
            self.read_at(range.start, &mut bytes[from..to]).await?;
            from = to;
        }
        Ok(bytes)
    }

    async fn peek(&mut self, ranges: &[Bytes]) -> Option<Vec<u8>> {
        if let Some(run) = &mut self.in_executor {
            run.workspace.decline();
            return None;
        }
        self.attempt.peek(&with_lengths(ranges)).await
    }

    async fn prefetch(&mut self, ranges: &[Bytes]) -> Result<()> {
        self.prefetch_at(&with_lengths(ranges)).await
    }

    async fn reach(&mut self, ranges: &[Bytes]) -> Result<bool> {
        if self.in_executor.is_some() {
            return Memory::prefetch(self, ranges).await.map(|()| true);
        }
        self.attempt.reach(&with_lengths(ranges)).await.map_err(|failure| self.explain(failure))
    }

    async fn prefetch_briefly(&mut self, ranges: &[Bytes]) -> Result<bool> {
        if self.in_executor.is_some() {
            return Memory::prefetch(self, ranges).await.map(|()| true);
        }
        self.attempt.prefetch_briefly(&with_lengths(ranges)).await.map_err(|failure| self.explain(failure))
    }

    async fn prefetch_unclaimed(&mut self, ranges: &[Bytes]) -> Result<bool> {
        if self.in_executor.is_some() {
            return Ok(false);
        }
        self.attempt.prefetch_unclaimed(&with_lengths(ranges)).await.map_err(|failure| self.explain(failure))
    }

    fn is_reachable(&self, offset: u64) -> bool {
        self.attempt.is_reachable(offset)
    }

    fn is_of_busy_structure(&self, offset: u64) -> bool {
        self.in_executor.as_ref().is_some_and(|run| run.workspace.is_reached(offset))
    }

    fn fetch_ahead(&mut self, range: Bytes) {
        self.attempt.fetch_ahead(range.start, len_of(&range));
    }

    fn bring_along(&mut self, range: Bytes) {
        self.attempt.bring_along(range.start, len_of(&range));
    }

    fn write(&mut self, offset: u64, bytes: &[u8]) -> Result<()> {
        self.write_at(offset, bytes)
    }

    fn add(&mut self, offset: u64, delta: i64) -> Result<()> {
        self.add_at(offset, delta)
    }

    fn zero(&mut self, pages: Bytes) -> Result<()> {
        self.zero_pages(pages.start / PAGE, len_of(&pages) / PAGE)
    }

    fn expect_many_steps(&mut self) {
        self.time_each_step();
    }

    fn postpone(&mut self) -> Error {
        self.in_executor.iter_mut().for_each(|run| _ = run.workspace.postpone());
        self.fail(Error::Conflict(None))
    }
}

fn with_lengths(ranges: &[Bytes]) -> SmallVec<[(u64, usize); 8]> {
    ranges.iter().map(|range| (range.start, len_of(range) as usize)).collect()
}
