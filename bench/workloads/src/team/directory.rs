//! The table of recent runs, and each run's block of shared state.
//!
//! A run keeps its entry after it has closed, until a later run needs the place and frees the block. A process
//! that slept through that must not touch the block, so every section on it first reads the entry.

use std::time::Duration;

use anyhow::{Context, Result};
use bytemuck::{Pod, Zeroable};
use holdfast::{Addr, Section, Space};

use super::cells::{Blob, LINE, get, get_many, line, put};
use super::job::Job;
use super::unix_ms;
use crate::runner::{look, update};

/// Runs that may be open at once.
const ENTRIES: u64 = 256;
/// Processes that may join one run. A part that restarts takes a new seat.
pub(super) const MAX_SEATS: u64 = 8_192;
/// The most pieces that the checking of a run can be shared out in.
pub const MAX_CHECK_TASKS: u64 = 4_096;

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub(super) struct Entry {
    /// Counts the directory's runs from 1.
    pub generation: u64,
    /// A hash of what the parts of the run have in common.
    pub key: u64,
    block: u64,
    pub open: u64,
    padding: [u64; 4],
}

/// The first line of a run's block. The seats, two jobs and the count of arrivals follow.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub(super) struct Head {
    pub plan: Blob,
    /// Starts with one for each part, so that a thousand parts need not queue for theirs.
    pub seats: u64,
    pub created_unix_ms: u64,
    /// 0 until the parts have met.
    pub start_unix_ms: u64,
    padding: [u64; 3],
}

/// One incarnation of one part.
#[derive(Clone, Copy, Debug, PartialEq, Pod, Zeroable)]
#[repr(C)]
pub struct Seat {
    /// The `I` of its `--part I/N`.
    pub part: u64,
    pub(super) beats: u64,
    pub(super) beat_unix_ms: u64,
    pub(super) finished: u64,
    /// One number for each thread, which only rises.
    pub(super) progress: Blob,
    pub(super) measurement: Blob,
}

impl Seat {
    /// Whether a process has ever sat here. It may have died since.
    pub fn is_taken(&self) -> bool {
        self.beat_unix_ms != 0
    }

    /// Whether its process ran to the end, so that its progress is final.
    pub fn has_finished(&self) -> bool {
        self.finished != 0
    }

    /// How long ago its process was last heard of, as far as two machines' clocks agree.
    pub fn silence(&self) -> Duration {
        Duration::from_millis(unix_ms().saturating_sub(self.beat_unix_ms))
    }
}

/// Line 0 counts the generations, and each further line is an entry. It starts as zeros.
#[derive(Clone, Copy)]
pub struct Directory<'a> {
    /// The space that it lies in.
    pub space: &'a Space,
    /// The start of a block of [`Directory::BYTES`].
    pub addr: Addr,
    /// New runs take one of the first so many places if they can.
    pub preferred_places: usize,
}

impl<'a> Directory<'a> {
    /// The size of the block that a directory needs.
    pub const BYTES: u64 = (1 + ENTRIES) * LINE;

    /// Every place that has been used, with its latest run and whether that is open.
    pub fn runs(&self) -> Result<Vec<(Run<'a>, bool)>> {
        let entries = look(self.space, |section| self.entries(section))?;
        let used = entries.iter().enumerate().filter(|(_, entry)| entry.generation != 0);
        Ok(used.map(|(place, entry)| (self.run(place, entry), entry.open != 0)).collect())
    }

    /// Every allocation that the runs of the directory at `addr` own, for a leak check.
    pub fn allocations(section: &mut Section, addr: Addr) -> holdfast::Result<Vec<Addr>> {
        let space = &section.space().clone();
        let (directory, mut allocations) = (Directory { space, addr, preferred_places: 0 }, Vec::new());
        for (place, entry) in directory.entries(section)?.iter().enumerate() {
            if entry.generation != 0 {
                allocations.extend(directory.run(place, entry).allocations(section)?);
            }
        }
        Ok(allocations)
    }

    pub(super) fn entries(&self, section: &mut Section) -> holdfast::Result<Vec<Entry>> {
        get_many(section, line(self.addr, 1), ENTRIES)
    }

    pub(super) fn run(&self, place: usize, entry: &Entry) -> Run<'a> {
        let (generation, block) = (entry.generation, Addr(entry.block));
        Run { space: self.space, entry: line(self.addr, 1 + place as u64), block, place, generation }
    }

    /// Opens a run in the place that has been closed for longest. `None` if all are open.
    pub(super) fn open(
        &self,
        section: &mut Section,
        entries: &[Entry],
        key: u64,
        parts: u32,
        plan: &[u8],
    ) -> holdfast::Result<Option<Run<'a>>> {
        let closed = entries.iter().enumerate().filter(|(_, entry)| entry.open == 0);
        let Some((place, old)) =
            closed.min_by_key(|(place, entry)| (*place >= self.preferred_places, entry.generation))
        else {
            return Ok(None);
        };
        if old.generation != 0 {
            self.run(place, old).free(section)?;
        }
        let generation = get::<u64>(section, self.addr)? + 1;
        put(section, self.addr, &generation)?;
        let block = section.alloc(Run::BYTES as usize, Addr::NULL)?;
        let head = Head {
            plan: Blob::store(section, plan)?,
            seats: parts.into(),
            created_unix_ms: unix_ms(),
            ..Head::zeroed()
        };
        put(section, block, &head)?;
        let entry = Entry { generation, key, block: block.0, open: 1, padding: [0; 4] };
        let run = self.run(place, &entry);
        put(section, run.entry, &entry)?;
        Ok(Some(run))
    }
}

/// A handle on one run, which any process may hold.
#[derive(Clone, Copy)]
pub struct Run<'a> {
    space: &'a Space,
    entry: Addr,
    pub(super) block: Addr,
    /// Its place in the directory. No two open runs have the same.
    pub place: usize,
    /// Counts the directory's runs from 1, so it tells this run from others that had its place.
    pub generation: u64,
}

const REPLACED: &str = "this process was away for so long that later runs took its run's place; run it again";

impl<'a> Run<'a> {
    const BYTES: u64 = (1 + MAX_SEATS) * LINE + Job::bytes(1) + Job::bytes(MAX_CHECK_TASKS) + LINE;

    fn guarded<T>(
        &self,
        section: &mut Section,
        body: impl FnOnce(&mut Section) -> holdfast::Result<T>,
    ) -> holdfast::Result<Option<T>> {
        let entry: Entry = get(section, self.entry)?;
        (entry.generation == self.generation).then(|| body(section)).transpose()
    }

    pub(super) fn update<T>(&self, mut body: impl FnMut(&mut Section) -> holdfast::Result<T>) -> Result<T> {
        update(self.space, |section| self.guarded(section, &mut body))?.context(REPLACED)
    }

    pub(super) fn look<T>(&self, mut body: impl FnMut(&mut Section) -> holdfast::Result<T>) -> Result<T> {
        look(self.space, |section| self.guarded(section, &mut body))?.context(REPLACED)
    }

    pub(super) fn seat(&self, index: u64) -> Addr {
        line(self.block, 1 + index)
    }

    /// Counts the parts that have joined.
    pub(super) fn arrivals(&self) -> Addr {
        self.block + (Run::BYTES - LINE)
    }

    pub(super) fn read_seats(&self, section: &mut Section) -> holdfast::Result<Vec<Seat>> {
        let head: Head = get(section, self.block)?;
        get_many(section, self.seat(0), head.seats)
    }

    /// The seats that have been given out, in order.
    pub fn seats(&self) -> Result<Vec<Seat>> {
        self.look(|section| self.read_seats(section))
    }

    /// What the process that opened the run wanted all to know.
    pub fn plan(&self) -> Result<Vec<u8>> {
        self.look(|section| get::<Head>(section, self.block)?.plan.load(section))
    }

    /// For each seat, what its threads last published.
    pub fn progress(&self) -> Result<Vec<Vec<u64>>> {
        self.look(|section| {
            let blobs: Vec<Blob> = self.read_seats(section)?.iter().map(|seat| seat.progress).collect();
            Blob::load_all(&blobs, section)
        })
    }

    /// Publishes progress on a seat's behalf.
    pub fn raise_progress(&self, seat: u64, progress: &[u64]) -> Result<()> {
        self.update(|section| {
            let seat = get(section, self.seat(seat))?;
            raise_progress(section, &seat, progress)
        })
    }

    /// The job of writing the one report.
    pub(super) fn report_job(&self) -> Job<'a> {
        Job { space: self.space, addr: self.seat(MAX_SEATS), tasks: 1, owner: Some(*self) }
    }

    /// A job for the workload to check its result with, of at most [`MAX_CHECK_TASKS`].
    pub fn check_job(&self, tasks: u64) -> Job<'a> {
        assert!(tasks <= MAX_CHECK_TASKS);
        let first = self.report_job();
        Job { addr: first.addr + Job::bytes(1), tasks, ..first }
    }

    /// Lets a later run take its place.
    pub fn close(&self) -> Result<()> {
        // Every part closes the run, and all but the first need only look.
        if look(self.space, |section| get::<Entry>(section, self.entry))?.open == 0 {
            return Ok(());
        }
        let close = |section: &mut Section| {
            let entry: Entry = get(section, self.entry)?;
            put(section, self.entry, &Entry { open: 0, ..entry })
        };
        update(self.space, |section| self.guarded(section, close)).map(drop)
    }

    fn free(&self, section: &mut Section) -> holdfast::Result<()> {
        self.allocations(section)?.into_iter().try_for_each(|addr| section.free(addr))
    }

    fn allocations(&self, section: &mut Section) -> holdfast::Result<Vec<Addr>> {
        let mut blobs = vec![get::<Head>(section, self.block)?.plan];
        blobs.extend(self.read_seats(section)?.iter().flat_map(|seat| [seat.progress, seat.measurement]));
        blobs.extend(self.report_job().result_blobs(section)?);
        blobs.extend(self.check_job(MAX_CHECK_TASKS).result_blobs(section)?);
        Ok(blobs.into_iter().map(Blob::addr).filter(|addr| !addr.is_null()).chain([self.block]).collect())
    }
}

pub(super) fn raise_progress(section: &mut Section, seat: &Seat, progress: &[u64]) -> holdfast::Result<()> {
    let mut known: Vec<u64> = seat.progress.load(section)?;
    if known.len() != progress.len() {
        return Ok(());
    }
    known.iter_mut().zip(progress).for_each(|(known, new)| *known = (*known).max(*new));
    section.write(seat.progress.addr(), bytemuck::cast_slice(&known))
}
