//! What a node's stores share so that their pages can be cold: the reads that they ask of the disk, and the node's memory.
//!
//! A store may be on a helper thread, or be a draft that a repair holds. So the node never goes to a store for this. Each has a
//! [`Port`], where it leaves its wishes and figures, and finds what has arrived.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};
use std::time::Duration;

use bytes::Bytes;
use holdfast_wire::checksum;
use holdfast_wire::disk::{DiskOp, FileId, PAGE_READS_AT_ONCE};
use holdfast_wire::ids::HomeId;
use holdfast_wire::space::{PAGE_BYTES, PageNo};
use holdfast_wire::time::Now;

/// Images that lie this close together are read as one, up to the most.
const MOST_GAP_BYTES: u64 = 16 << 10;
const MOST_READ_BYTES: u64 = 256 << 10;
const TICKS_BETWEEN_REREADS: u32 = 4;

/// Where a page's image is, and the checksum that it must have.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Location {
    pub file: FileId,
    pub offset: u64,
    pub sum: u64,
}

/// The checksum of an image. Files have random names, so no data is likelier than any other to share one with zeros.
pub(crate) fn image_sum(file: FileId, bytes: &[u8]) -> u64 {
    checksum::seeded_sum(file, bytes)
}

/// An image that a store has asked for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Wish {
    location: Location,
    page: PageNo,
    /// How often it has failed. It is then read by itself, since a neighbour may have been at fault.
    failures: u8,
}

#[derive(Clone, Debug)]
pub(crate) struct Arrival {
    pub page: PageNo,
    pub location: Location,
    /// Not checked yet. None if the disk has refused them, or the file was gone.
    pub bytes: Option<Bytes>,
    /// How many reads have failed before this one.
    pub failures: u8,
}

/// Where a store's pages are.
#[derive(Clone, Copy, Debug, Default)]
pub struct Residency {
    /// All that hold bytes.
    pub pages: u64,
    /// The runs that those are in.
    pub runs: u64,
    /// Those whose bytes are on the disk alone.
    pub cold_pages: u64,
    /// What the changes to those take.
    pub patch_bytes: u64,
    /// The lines of warm pages that eviction would free, since the checkpoint has them as they are.
    pub cached_lines: u64,
    /// Whether it keeps track of its checkpoint, which takes [`Residency::RUN_BYTES`] for each run.
    pub has_images: bool,
    /// It has yet to drop the patches that its new checkpoint has.
    pub has_just_folded: bool,
    /// Where its cold pages are read from.
    pub base: Option<FileId>,
}

impl Residency {
    /// See [`Residency::has_images`].
    pub const RUN_BYTES: u64 = 1 << 10;
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

/// One store's side of the [`Pager`].
#[derive(Debug, Default)]
pub struct Port {
    home: HomeId,
    node: Arc<Signals>,
    wishes: Mutex<Vec<Wish>>,
    arrivals: Mutex<Vec<Arrival>>,
    /// Each with the tick at which it is to be read again. None while it is being read.
    unreadable: Mutex<BTreeMap<PageNo, Option<u32>>>,
    residency: Mutex<Residency>,
    most_cached_lines: AtomicU64,
    is_read: AtomicBool,
    /// It has been warm enough for its readers, since it has expected any.
    has_warmed: AtomicBool,
}

#[derive(Debug, Default)]
struct Signals {
    is_on: AtomicBool,
    has_wishes: AtomicBool,
    has_unreadable_page: AtomicBool,
    ticks: AtomicU32,
    faults: AtomicU64,
    most_warming_pages: Option<usize>,
}

/// For the node.
impl Port {
    /// Whose pages the store has. A home may have several stores, while it is copied or repaired.
    pub fn home(&self) -> HomeId {
        self.home
    }

    /// As of the store's last [chores](crate::PageStore::tend).
    pub fn residency(&self) -> Residency {
        *lock(&self.residency)
    }

    /// The store evicts pages until it has no more [cached lines](Residency::cached_lines). With no limit, it reads its cold pages in.
    pub fn limit_cache(&self, most_lines: u64) {
        self.most_cached_lines.store(most_lines, Relaxed);
    }

    /// A store that has readers, or soon will, reads cold pages in until its cache is nearly full. Later ones come when they are asked for.
    pub fn expect_readers(&self, is_read: bool) {
        self.is_read.store(is_read, Relaxed);
        let it = self.residency();
        let is_warm = it.cold_pages == 0 || !self.should_warm(&it);
        self.has_warmed.store(is_read && it.pages > 0 && (is_warm || self.has_warmed.load(Relaxed)), Relaxed);
    }

    /// Whether it expects readers, and many of them would still have to wait for pages that it is about to read in.
    pub fn is_warming(&self) -> bool {
        self.is_read.load(Relaxed) && !self.has_warmed.load(Relaxed) && self.residency().cold_pages > 0
    }

    /// The pages whose images have failed to be read several times over, in ascending order. Whoever needs one waits until it can be
    /// read after all, or is replaced.
    pub fn unreadable_pages(&self) -> Vec<PageNo> {
        lock(&self.unreadable).keys().copied().collect()
    }

    /// Whether there are any.
    pub fn has_unreadable_pages(&self) -> bool {
        !lock(&self.unreadable).is_empty()
    }

    /// Whether the store should be [tended](crate::PageStore::tend).
    pub fn has_work(&self) -> bool {
        let Residency { cached_lines, has_images, has_just_folded, .. } = self.residency();
        has_just_folded
            || self.has_unreadable_pages()
            || !lock(&self.arrivals).is_empty()
            || cached_lines > self.most_cached_lines()
            || self.should_warm(&self.residency())
            || (has_images && !self.is_on())
    }
}

/// For its store.
impl Port {
    pub(crate) fn is_on(&self) -> bool {
        self.node.is_on.load(Relaxed)
    }

    pub(crate) fn ticks(&self) -> u32 {
        self.node.ticks.load(Relaxed)
    }

    pub(crate) fn most_warming_pages(&self) -> Option<usize> {
        self.node.most_warming_pages
    }

    pub(crate) fn most_cached_lines(&self) -> u64 {
        self.most_cached_lines.load(Relaxed)
    }

    /// The margin keeps a cache that is full from reading pages in only to evict others.
    pub(crate) fn should_warm(&self, it: &Residency) -> bool {
        let most_lines = self.most_cached_lines();
        let is_new_to_readers = self.is_read.load(Relaxed) && !self.has_warmed.load(Relaxed);
        let has_room = is_new_to_readers && it.cached_lines < most_lines / 32 * 31;
        it.cold_pages > 0 && (most_lines == u64::MAX || has_room)
    }

    pub(crate) fn read(&self, page: PageNo, location: Location) {
        self.read_after(0, page, location);
    }

    pub(crate) fn read_after(&self, failures: u8, page: PageNo, location: Location) {
        lock(&self.wishes).push(Wish { location, page, failures });
        self.node.has_wishes.store(true, Relaxed);
    }

    pub(crate) fn count_fault(&self) {
        self.node.faults.fetch_add(1, Relaxed);
    }

    pub(crate) fn take_arrivals(&self) -> Vec<Arrival> {
        std::mem::take(&mut lock(&self.arrivals))
    }

    pub(crate) fn report(&self, residency: Residency) {
        *lock(&self.residency) = residency;
    }

    pub(crate) fn report_unreadable(&self, page: PageNo) {
        lock(&self.unreadable).insert(page, Some(self.ticks() + TICKS_BETWEEN_REREADS));
        self.node.has_unreadable_page.store(true, Relaxed);
    }

    /// The page is no longer cold.
    pub(crate) fn forget_unreadable(&self, page: PageNo) {
        lock(&self.unreadable).remove(&page);
    }

    /// The unreadable pages that are due to be read again.
    pub(crate) fn take_rereads(&self) -> Vec<PageNo> {
        let (now, mut unreadable) = (self.ticks(), lock(&self.unreadable));
        unreadable
            .iter_mut()
            .filter_map(|(&page, due)| due.take_if(|due| *due <= now).and(Some(page)))
            .collect()
    }
}

#[derive(Debug)]
struct Read {
    port: Weak<Port>,
    /// Ascending, and in one file.
    images: Vec<Wish>,
    /// When it was first seen to have its turn at the disk.
    began_at: Option<Now>,
}

/// A node has one.
#[derive(Debug, Default)]
pub struct Pager {
    signals: Arc<Signals>,
    ports: Mutex<Vec<Weak<Port>>>,
    reads: BTreeMap<u64, Read>,
    tickets: u64,
    /// Files that only a store needs, since no base in the log names them.
    spills: Vec<(Weak<Port>, FileId)>,
    /// Such files that are still being written, while their stores are loaded from the same chunks.
    loading: Vec<(Weak<Port>, FileId)>,
}

impl Pager {
    /// Its stores read at most so many pages at a time that nobody has asked for.
    pub fn warming_in_steps_of(pages: usize) -> Pager {
        let signals = Signals { most_warming_pages: Some(pages), ..Signals::default() };
        Pager { signals: Arc::new(signals), ..Pager::default() }
    }

    /// For a new store. While paging is on, it caches nothing until it is told otherwise.
    pub fn open_port(&self, home: HomeId) -> Arc<Port> {
        let most_cached_lines = AtomicU64::new(if self.is_on() { 0 } else { u64::MAX });
        let port = Arc::new(Port { home, node: self.signals.clone(), most_cached_lines, ..Port::default() });
        let mut ports = lock(&self.ports);
        ports.retain(|port| port.strong_count() > 0);
        ports.push(Arc::downgrade(&port));
        port
    }

    /// Those of the stores that exist.
    pub fn ports(&self) -> Vec<Arc<Port>> {
        lock(&self.ports).iter().filter_map(Weak::upgrade).collect()
    }

    /// Whether the stores keep track of their checkpoints, without which no page can be evicted.
    pub fn is_on(&self) -> bool {
        self.signals.is_on.load(Relaxed)
    }

    /// A store that has cold pages goes on regardless.
    pub fn switch(&self, is_on: bool) {
        self.signals.is_on.store(is_on || !self.loading.is_empty(), Relaxed);
    }

    /// A page that a reader has asked for stays for a few of these.
    pub fn tick(&self) {
        self.signals.ticks.fetch_add(1, Relaxed);
    }

    /// How long the disk has had the oldest read that it has not answered. Call at each tick. A wait behind other reads does not count.
    pub fn read_wait(&mut self, now: Now) -> Duration {
        let at_the_disk = self.reads.values_mut().take(PAGE_READS_AT_ONCE);
        at_the_disk.map(|read| now - *read.began_at.get_or_insert(now)).max().unwrap_or_default()
    }

    /// How many cold pages readers have waited for.
    pub fn faults(&self) -> u64 {
        self.signals.faults.load(Relaxed)
    }

    /// Whether some store has found a page [unreadable](Port::unreadable_pages) since the last call.
    pub fn take_alarm(&self) -> bool {
        self.signals.has_unreadable_page.swap(false, Relaxed)
    }

    /// The store is about to be loaded from the chunks of this file, and to leave its pages there. The file goes if the store does.
    pub fn begin_loading(&mut self, port: &Arc<Port>, file: FileId) {
        self.loading.push((Arc::downgrade(port), file));
        self.switch(true);
        port.limit_cache(0);
    }

    /// The store reads its cold pages from this file, which nothing else needs.
    pub fn note_spill(&mut self, port: &Arc<Port>, file: FileId) {
        self.loading.retain(|&(_, it)| it != file);
        self.spills.push((Arc::downgrade(port), file));
    }

    /// All such files.
    pub fn spills(&self) -> Vec<FileId> {
        self.spills.iter().map(|&(_, file)| file).collect()
    }

    /// Whether the store has such a file.
    pub fn has_spill_of(&self, port: &Port) -> bool {
        self.spills.iter().any(|&(_, file)| port.residency().base == Some(file))
    }

    /// Deletes those that their stores have left.
    pub fn discard_spills(&mut self, mut submit: impl FnMut(DiskOp)) {
        self.spills.extend(self.loading.extract_if(.., |(port, _)| port.strong_count() == 0));
        let is_left = |(port, file): &mut (Weak<Port>, FileId)| {
            port.upgrade().is_none_or(|port| port.residency().base != Some(*file))
        };
        self.spills.extract_if(.., is_left).for_each(|(_, file)| submit(DiskOp::Discard { file }));
    }

    /// Submits the reads that the stores have asked for. Each must be answered by [`Pager::deliver`].
    #[inline]
    pub fn submit_reads(&mut self, mut submit: impl FnMut(DiskOp)) {
        if !self.signals.has_wishes.load(Relaxed) {
            return;
        }
        self.signals.has_wishes.store(false, Relaxed);
        for port in self.ports() {
            let mut wishes = std::mem::take(&mut *lock(&port.wishes));
            wishes.sort_unstable();
            wishes.dedup();
            let mut rest = &wishes[..];
            while let Some(&Wish { location: Location { file, offset, .. }, .. }) = rest.first() {
                let joins = |pair: &&[Wish]| {
                    let (last, next) = (pair[0].location, pair[1].location);
                    pair.iter().all(|wish| wish.failures == 0)
                        && next.file == file
                        && next.offset <= last.offset + PAGE_BYTES as u64 + MOST_GAP_BYTES
                        && next.offset < offset + MOST_READ_BYTES
                };
                let images;
                (images, rest) = rest.split_at(1 + rest.windows(2).take_while(joins).count());
                let bytes = (images[images.len() - 1].location.offset - offset) as usize + PAGE_BYTES;
                self.tickets += 1;
                self.reads.insert(
                    self.tickets,
                    Read { port: Arc::downgrade(&port), images: images.into(), began_at: None },
                );
                submit(DiskOp::ReadPages { ticket: self.tickets, file, offset, bytes });
            }
        }
    }

    /// Leaves what was read for its store, which takes it when it is next tended. Returns the pages that it was about.
    pub fn deliver(&mut self, ticket: u64, bytes: Option<Bytes>) -> Option<(HomeId, Vec<PageNo>)> {
        let Read { port, images, .. } = self.reads.remove(&ticket)?;
        let port = port.upgrade()?;
        let arrival = |&Wish { location, page, failures }: &Wish| {
            let start = (location.offset - images[0].location.offset) as usize;
            let whole = bytes.as_ref().filter(|bytes| start + PAGE_BYTES <= bytes.len());
            let bytes = whole.map(|bytes| bytes.slice(start..start + PAGE_BYTES));
            Arrival { page, location, bytes, failures }
        };
        lock(&port.arrivals).extend(images.iter().map(arrival));
        Some((port.home, images.into_iter().map(|wish| wish.page).collect()))
    }
}
