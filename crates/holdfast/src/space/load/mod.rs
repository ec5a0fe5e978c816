//! Loads: writing sections whose new blocks have no limit on their size, and cost no round trips.
//!
//! A load's blocks lie in *arenas*, which it reserves in sections of their own, and of which the process has the only copy. All
//! else that it reads and writes goes through its try. Its commit first saves the arenas in chunks. The try then turns them
//! into ordinary blocks, and so publishes them together with the pointers that lead there.
//!
//! - [`arena`], [`private_heap`]: the process's copy, and allocation within it
//! - [`record`]: who owns the arenas, which every one of those sections validates
//! - [`upload`]: the chunks
//! - [`room`]: who gives way when there is none
//! - [`sweeper`]: freeing the arenas of loads that will never be published

mod arena;
mod private_heap;
pub(crate) mod record;
mod room;
pub(crate) mod sweeper;
#[cfg(test)]
mod tests;
mod upload;

use std::time::Duration;

use futures_util::future::BoxFuture;
use holdfast_client::Port;
use holdfast_wire::space::RUN_BYTES;

use self::arena::Arena;
use self::private_heap::PrivateHeap;
use self::record::{Rank, Record, Rival};
use self::room::Shortage;
pub(crate) use self::room::Shortages;
use super::beside::Sections;
use super::refuse_in_body_itself;
use crate::chance::unshared;
use crate::heap::allocator::rounded;
use crate::heap::books::PAGE;
use crate::heap::memory::Bytes;
use crate::{AsyncSection, Error, Result, Section, Space};

/// What a load's try has besides that of any writing section.
#[derive(Default)]
pub(crate) struct Load {
    heap: PrivateHeap,
    ticket: Option<Ticket>,
    record: Option<Record>,
    /// Those before it. A load has any only if the space is in small pieces.
    full_records: Vec<Record>,
    /// Its heap no longer knows this once the upload has begun.
    reserved_bytes: u64,
    /// The rest lasts through its tries. The rank is drawn with its first record.
    rank: Rank,
    /// Those to which it last gave way, as they were then.
    last_rivals: Vec<Rival>,
    /// Its thread can do nothing else while it waits.
    is_blocking: bool,
}

/// The id of a record that may exist. Dropping it has the record swept.
struct Ticket {
    id: u64,
    space: Space,
}

impl Drop for Ticket {
    fn drop(&mut self) {
        if !self.space.0.is_inherited() {
            self.space.0.sweeper.abandon(self.id);
        }
    }
}

/// Fails the load's try if a step's future is dropped, since the process's arenas may no longer be those of the record.
struct Unfinished<'a>(&'a mut AsyncSection);

impl Unfinished<'_> {
    fn finish(self, result: Result<()>) -> Result<()> {
        let result = result.map_err(|error| self.0.fail_load(error));
        std::mem::forget(self);
        result
    }
}

impl Drop for Unfinished<'_> {
    fn drop(&mut self) {
        self.0
            .fail(Error::Invalid("a step of the load was left unfinished: retry or end the section".into()));
    }
}

impl Space {
    /// As [`Space::run`], for a body that builds a large structure. The blocks that it allocates lie in this process's memory
    /// until the commit. So using them takes no round trips, and they do not count toward the limit on a section's writes.
    ///
    /// Publish them by setting a root, or by storing a pointer in an older block. Others see all of the load or none. If it fails,
    /// or its process dies, its memory is freed.
    #[track_caller]
    pub fn load<T, E: From<Error>>(&self, body: impl FnMut(&mut Section) -> Result<T, E>) -> Result<T, E> {
        refuse_in_body_itself()?;
        self.begin_load()?.run(body)
    }

    /// [`Space::load`] as a future, for any runtime.
    pub async fn load_async<T, E: From<Error>>(
        &self,
        body: impl AsyncFnMut(&mut AsyncSection) -> Result<T, E>,
    ) -> Result<T, E> {
        refuse_in_body_itself()?;
        self.begin_load_async().begun_for(&body).run(body).await
    }

    /// As [`Space::begin`], for a [load](Space::load).
    #[track_caller]
    pub fn begin_load(&self) -> Result<Section> {
        let mut section = self.begin()?;
        section.0.load = Some(Box::new(Load { is_blocking: true, ..Load::default() }));
        Ok(section)
    }

    /// As [`Space::begin_async`], for a [load](Space::load).
    #[track_caller]
    pub fn begin_load_async(&self) -> AsyncSection {
        let mut section = self.begin_async();
        section.load = Some(Box::default());
        section
    }
}

impl AsyncSection {
    /// Whether this byte lies in one of a load's arenas.
    #[inline]
    pub(crate) fn is_private(&self, offset: u64) -> bool {
        self.load.as_ref().is_some_and(|load| load.heap.find(offset).is_some())
    }

    /// For bindings: the process's copy of the page that holds `addr`, if a load's blocks have reached that. It follows the try's writes,
    /// and may be read until the commit begins or the try ends.
    #[doc(hidden)]
    pub fn private_page(&mut self, addr: crate::Addr) -> Option<*const u8> {
        let offset = self.inside(addr, 1)?;
        Some(self.load.as_mut()?.heap.used_arena_at(offset)?.page_at(offset))
    }

    /// Has `access` work on the arena in whose used part the range starts. None if there is no such arena.
    #[inline]
    fn access_private(
        &mut self,
        offset: u64,
        len: usize,
        access: impl FnOnce(&mut Arena),
    ) -> Option<Result<()>> {
        let heap = &mut self.load.as_mut()?.heap;
        if len == 0 {
            // It touches no page, so at a block's end it must not cost the rest of the arena.
            heap.arena_at(offset)?;
            return self.attempt.check().is_ok().then_some(Ok(()));
        }
        let arena = heap.arena_to_access(offset)?;
        if len as u64 <= arena.data.end - offset && self.attempt.check().is_ok() {
            access(arena);
            return Some(Ok(()));
        }
        Some(Err(self.refuse_overrun(offset, len)))
    }

    #[cold]
    fn refuse_overrun(&mut self, offset: u64, len: usize) -> Error {
        let addr = crate::Addr::at_offset(offset);
        self.fail(Error::Invalid(format!("{len} bytes at {addr} reach past the end of their block")))
    }

    #[inline]
    pub(crate) fn read_private(&mut self, offset: u64, into: &mut [u8]) -> Option<Result<()>> {
        self.access_private(offset, into.len(), |arena| arena.read(offset, into))
    }

    #[inline]
    pub(crate) fn write_private(&mut self, offset: u64, from: &[u8]) -> Option<Result<()>> {
        self.access_private(offset, from.len(), |arena| arena.write(offset, from))
    }

    /// An add that is not aligned is left for the try to refuse.
    #[inline]
    pub(crate) fn add_private(&mut self, offset: u64, delta: i64) -> Option<Result<()>> {
        let mut word = [0; 8];
        let offset = Some(offset).filter(|offset| offset.is_multiple_of(8))?;
        self.access_private(offset, word.len(), |arena| {
            arena.read(offset, &mut word);
            arena.write(offset, &i64::from_le_bytes(word).wrapping_add(delta).to_le_bytes());
        })
    }

    /// Returns the block's length, if one started there.
    pub(crate) fn free_private(&mut self, start: u64) -> Option<u64> {
        self.load.as_mut()?.heap.free(start)
    }

    pub(crate) fn private_block_at(&mut self, offset: u64) -> Option<Bytes> {
        self.load.as_mut()?.heap.arena_at(offset)?.block_at(offset)
    }

    /// Returns the offset of a zeroed block, or None if the space has no room for an arena that would hold it.
    pub(crate) async fn alloc_private(&mut self, len: u64) -> Result<Option<u64>> {
        self.check()?;
        let Some(len) = rounded(len).filter(|&len| len <= self.space().len_bytes()) else { return Ok(None) };
        let mut start = self.loading().heap.alloc(len);
        if start.is_none() {
            self.reserve(len).await?;
            start = self.loading().heap.alloc(len);
        }
        if self.checks.is_some()
            && let Some(start) = start
            && let Some(end) = self.loading().heap.arena_at(start).map(|arena| arena.data.end)
        {
            // An overrun of a block that ends with its run lands in the next.
            self.check_arena(
                start / RUN_BYTES * RUN_BYTES..(start + len + 1).next_multiple_of(RUN_BYTES).min(end),
            );
        }
        Ok(start)
    }

    /// The load's own reservations change the heap's books, so a try that had read those would lose for ever.
    pub(crate) fn refuse_in_load(&mut self, what: &str) -> Result<()> {
        match self.load {
            Some(_) => {
                Err(self.fail(Error::Invalid(format!("a load cannot {what}; use an ordinary section"))))
            }
            None => Ok(()),
        }
    }

    fn loading(&mut self) -> &mut Load {
        self.load.as_mut().expect("only a load comes here")
    }

    /// Whatever became of a section beside it, the load itself has not committed.
    fn fail_load(&mut self, error: Error) -> Error {
        self.fail(match error {
            Error::Unknown => {
                Error::Unavailable("a part of the load was not saved within the timeout".into())
            }
            other => other,
        })
    }

    async fn catch_up(&mut self) -> Result<()> {
        self.time_each_step();
        self.attempt.catch_up().await.map_err(|failure| self.explain(failure))
    }

    /// Another's remains may lie at a home that is down, and that this load does not need. Returns what is left of the timeout.
    async fn sweep_briefly(&mut self) -> Duration {
        let timeout = self.space().timeout();
        let wait = self.space().0.layout.timing.timers().outage.min(timeout / 2);
        let others = self.others().with_timeout(wait).within(Duration::ZERO);
        match sweeper::sweep(&others).await {
            Err(Error::Unavailable(_) | Error::Unknown) => timeout - wait,
            _ => timeout,
        }
    }

    async fn record(&mut self, others: &Sections) -> Result<Record> {
        if let Some(record) = self.loading().record {
            return Ok(record);
        }
        let time_left = self.sweep_briefly().await;
        let (id, born, epoch) = (unshared(), self.attempt.age().born, self.attempt.epoch());
        let thread = self.attempt.port().thread();
        let load = self.loading();
        if load.rank == Rank::default() {
            load.rank = Rank([born.0, id]);
        }
        others.space.0.sweeper.hold(id, load.is_blocking.then_some(thread));
        load.ticket = Some(Ticket { id, space: others.space.clone() });
        let record = Record::open(&others.with_timeout(time_left), id, epoch, load.rank).await?;
        Ok(*self.loading().record.insert(record))
    }
}

/// These run sections, and sections call them. A box ends that recursion, and keeps every other section's futures small.
impl AsyncSection {
    /// Adds an arena with room for `len` bytes, if the space has one.
    fn reserve(&mut self, len: u64) -> BoxFuture<'_, Result<()>> {
        Box::pin(async move {
            let step = Unfinished(self);
            let result = step.0.add_arena(len).await;
            step.finish(result)
        })
    }

    async fn reserve_arena(&mut self, others: &Sections, len: u64) -> Result<Option<Bytes>> {
        let mut record = self.record(others).await?;
        if record.is_full() {
            let next = record.open_next(others).await?;
            self.loading().full_records.push(record);
            record = *self.loading().record.insert(next);
        }
        let sizes = self.loading().heap.next_arena_bytes(len);
        let data = record.reserve(others, sizes).await?;
        self.loading().record = Some(record);
        Ok(data)
    }

    async fn add_arena(&mut self, len: u64) -> Result<()> {
        let mut shortage = Shortage::default();
        let others = self.others();
        let data = loop {
            match self.reserve_arena(&others, len).await {
                Ok(None) | Err(Error::NoSpace(_)) if self.make_room(&mut shortage).await? => {}
                reserved => break reserved?,
            }
        };
        let Some(data) = data else { return Ok(()) };
        // In an older state, the try could find pointers to blocks that lay where the arena now does.
        self.catch_up().await?;
        let load = self.loading();
        load.heap.add(Arena::new(data)?, len);
        load.reserved_bytes = load.heap.reserved_bytes();
        Ok(())
    }

    /// Saves the arenas, and adds their publication to the try.
    pub(crate) fn prepare_load(&mut self) -> BoxFuture<'_, Result<()>> {
        Box::pin(async move {
            let step = Unfinished(self);
            let result = step.0.save_arenas().await;
            step.finish(result)
        })
    }

    async fn save_arenas(&mut self) -> Result<()> {
        self.check()?;
        let Some(last) = self.loading().record else { return Ok(()) };
        let mut records = [&self.loading().full_records[..], &[last]].concat();
        self.catch_up().await?;
        let others = self.others();
        let mut shortage = Shortage::default();
        let mut heap = std::mem::take(&mut self.loading().heap);
        // Such a write came before the arena did. It would be enacted after the chunks.
        if let Some(page) =
            self.attempt.written_pages().find(|page| heap.used_arena_at(page * PAGE).is_some())
        {
            return Err(Error::Invalid(format!(
                "the load wrote to free memory at {}, and then got a block there: allocate first, and then write",
                crate::Addr::at_offset(page * PAGE)
            )));
        }
        for record in &mut records {
            while let Err(error) = record.take_turn(&others, &heap).await {
                if !matches!(error, Error::NoSpace(_)) || !self.make_room(&mut shortage).await? {
                    return Err(error);
                }
            }
        }
        let pieces = Vec::from_iter(heap.arenas().iter().flat_map(|arena| arena.pieces(self.books())));
        let mut unsaved = &pieces[..];
        loop {
            let unsaved_before = unsaved.len();
            let saved = upload::save(&self.others(), &records, &mut unsaved).await;
            if unsaved.len() < unsaved_before {
                shortage = Shortage::default();
            }
            match saved {
                Err(Error::NoSpace(_)) if self.make_room(&mut shortage).await? => {}
                saved => break saved?,
            }
        }
        self.catch_up().await?;
        for record in records {
            record.publish(self).await?;
        }
        heap.arenas().iter().try_for_each(|arena| arena.dissolve(self.books(), self))
    }

    /// Removes the record of a load that has committed. If that fails, the sweeper does it.
    pub(crate) fn end_load(&mut self) -> BoxFuture<'_, ()> {
        Box::pin(async move {
            if self.loading().record.take().is_some() {
                self.sweep_briefly().await;
            }
        })
    }

    /// Call when the next try has begun. The last may have lost to the making of its own record, so this one's is made first.
    pub(crate) fn restart_load(&mut self) -> BoxFuture<'_, Result<()>> {
        Box::pin(async move {
            let is_new_section = self.tries() == 1;
            let load = self.loading();
            if is_new_section {
                *load = Load { is_blocking: load.is_blocking, ..Load::default() };
            }
            (load.heap, load.ticket, load.reserved_bytes) = (PrivateHeap::default(), None, 0);
            load.full_records.clear();
            if load.record.take().is_none() {
                return Ok(());
            }
            match self.record(&self.others()).await {
                // This try may find that it has nothing to build.
                Ok(_) | Err(Error::NoSpace(_)) => Ok(()),
                Err(error) => Err(self.fail_load(error)),
            }
        })
    }
}
