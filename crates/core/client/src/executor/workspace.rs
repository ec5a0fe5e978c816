//! The memory that a procedure sees when an executor runs it.
//!
//! A run changes the executor's lines in place, and an undo log can take back the run or its whole batch. Nothing here
//! waits: a run that needs a line which is not at hand is stopped, undone, and made again when the line has come.

use std::ops::Range;
use std::sync::Arc;

use holdfast_planted::{Bug, planted};
use holdfast_wire::ids::HomeId;
use holdfast_wire::space::{LINE_BYTES, OFFSET_LIMIT, PageNo, pointee};
use rustc_hash::FxHashMap;

use super::mixing::Homes;
use super::store::{
    CREDIT_FOR_USE, LINES_PER_PAGE, Line, LineNo, RunNo, State, Store, UNREACHED, Usage, line_at,
};
use crate::port::Failure;
use crate::shared::SlotMap;

/// A run that touches more than this would hold up the calls beside it, so it belongs in its caller's process.
pub(super) const MAX_LINES_PER_RUN: usize = 1 << 14;
/// What a stopped run is told. Its procedure returns that like any conflict, and is run again.
const STOPPED: Failure = Failure::Conflict(None);

/// Why a run cannot go on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Stop {
    /// It needs this line, and perhaps other [`Workspace::missing`] ones.
    Miss(LineNo),
    /// It needs a home that has no session.
    Away(HomeId),
    /// It needs something that is on its way, and has no event of its own.
    Later,
    /// It does what a batch cannot.
    Unfit,
    /// It has failed, as it would have in any section.
    Failed(Failure),
}

/// What a batch's runs have done.
#[derive(Default)]
pub(super) struct Log {
    pub first_run: RunNo,
    /// The lines to validate, each with its home, and the run that touched it before this batch did.
    pub reads: Vec<(LineNo, HomeId, RunNo)>,
    /// An entry for each run's first write to each line.
    pub writes: Vec<Undo>,
    /// Adds to lines that the executor does not have.
    pub adds: Vec<Add>,
}

#[derive(Clone, Copy)]
pub(super) struct Add {
    pub home: HomeId,
    pub offset: u64,
    pub delta: i64,
}

pub(super) struct Undo {
    pub line: LineNo,
    pub home: HomeId,
    /// The bytes and their writer. None if the executor did not have the line, and the run wrote all of it.
    pub before: Option<([u8; LINE_BYTES], RunNo)>,
    /// A busy line led to it before.
    pub was_reached: bool,
}

/// A place in a [`Log`].
#[derive(Clone, Copy, Default)]
struct Savepoint {
    reads: usize,
    writes: usize,
    adds: usize,
}

impl Log {
    fn end(&self) -> Savepoint {
        Savepoint { reads: self.reads.len(), writes: self.writes.len(), adds: self.adds.len() }
    }

    pub fn len(&self) -> usize {
        self.reads.len() + self.writes.len() + self.adds.len()
    }
}

/// An executor's memory, as one run of a procedure sees it: one state that whole sections and whole calls produced,
/// plus the run's own writes. The first failure sticks.
///
/// The default has no memory, and is only good for swapping with one that has.
#[derive(Default)]
pub struct Workspace {
    pub(super) store: Store,
    /// The batch that runs join.
    pub(super) log: Log,
    /// How many of the undecided batches' adds fall on each line. None of these is visible or asked for.
    added: FxHashMap<LineNo, u32>,
    pub(super) map: Option<Arc<SlotMap>>,
    /// By home: whether it has a session. A batch must not come to need a home that is away.
    pub(super) is_connected: Vec<bool>,
    run: RunNo,
    savepoint: Savepoint,
    accesses: u32,
    stop: Option<Stop>,
    /// The lines that the run needed and could not use.
    pub(super) missing: Vec<LineNo>,
    /// The homes of all that it has read or changed.
    pub(super) homes: Homes,
    /// The lines that it asked to have fetched.
    pub(super) hinted: Vec<LineNo>,
    /// How many [unused neighbours](Line::is_unused_neighbour) runs have read.
    pub(super) neighbours_used: u64,
}

/// Cuts `len` bytes at `offset` where they cross lines. Each piece has its place in the line, and in the range.
fn pieces(offset: u64, len: usize) -> impl Iterator<Item = (LineNo, Range<usize>, Range<usize>)> {
    let mut done = 0;
    std::iter::from_fn(move || {
        let at = offset + done as u64;
        let start = (at % LINE_BYTES as u64) as usize;
        let here = (LINE_BYTES - start).min(len - done);
        done += here;
        (here > 0).then(|| (line_at(at), start..start + here, done - here..done))
    })
}

/// For procedures.
impl Workspace {
    /// Whether the run may go on.
    #[inline]
    pub fn check(&self) -> Result<(), Failure> {
        match self.stop {
            None => Ok(()),
            Some(Stop::Failed(failure)) => Err(failure),
            Some(_) => Err(STOPPED),
        }
    }

    /// Fails the run, unless it is over already. Returns what it has failed with.
    pub fn fail(&mut self, failure: Failure) -> Failure {
        self.stop(Stop::Failed(failure))
    }

    /// Stops the run, to be made again in a moment.
    pub fn postpone(&mut self) -> Failure {
        self.stop(Stop::Later)
    }

    /// Stops the run, and sends the call back to its caller's process.
    pub fn decline(&mut self) -> Failure {
        self.stop(Stop::Unfit)
    }

    /// Reads, or stops the run if a line is not at hand.
    #[inline]
    pub fn read(&mut self, offset: u64, into: &mut [u8]) -> Result<(), Failure> {
        self.check_range(offset, into.len())?;
        if into.len() > LINE_BYTES {
            self.store.warm(line_at(offset)..line_at(offset + into.len() as u64 - 1) + 1);
        }
        for (number, in_line, in_range) in pieces(offset, into.len()) {
            match self.store.get_mut(number) {
                Some(line) if matches!(line.state, State::Ready | State::Shared) => {
                    self.neighbours_used += u64::from(std::mem::take(&mut line.is_unused_neighbour));
                    let is_cold = line.touched_by < self.log.first_run;
                    touch(line, self.run, &mut self.log, &mut self.homes);
                    into[in_range].copy_from_slice(&line.bytes[in_line]);
                    if is_cold {
                        line.words().filter_map(pointee).for_each(|it| self.store.warm_index(line_at(it)));
                    }
                }
                _ => self.missing.push(number),
            }
        }
        self.check_missing()
    }

    /// Has the range fetched, without waiting for it.
    pub fn prefetch(&mut self, offset: u64, len: usize) -> Result<(), Failure> {
        let room = MAX_LINES_PER_RUN.saturating_sub(self.hinted.len());
        let len = len.min(room * LINE_BYTES);
        self.check_range(offset, len)?;
        let absent = pieces(offset, len).map(|(line, ..)| line).filter(|&line| !self.store.has(line));
        self.hinted.extend(absent);
        Ok(())
    }

    /// Writes. Only a line that is written whole need not be at hand.
    pub fn write(&mut self, offset: u64, from: &[u8]) -> Result<(), Failure> {
        self.check_range(offset, from.len())?;
        for (number, in_line, in_range) in pieces(offset, from.len()) {
            let is_whole = in_line.len() == LINE_BYTES;
            let is_fresh = is_whole && !self.store.has(number) && !self.added.contains_key(&number);
            let line = if is_fresh {
                Some(self.create(number)?)
            } else {
                self.prepare_write(number, is_whole.then(|| &from[in_range.clone()]))
            };
            if let Some(line) = line {
                line.bytes[in_line].copy_from_slice(&from[in_range]);
            }
        }
        self.check_missing()
    }

    /// Adds, wrapping, to the little-endian `i64` at `offset`.
    pub fn add(&mut self, offset: u64, delta: i64) -> Result<(), Failure> {
        self.check_range(offset, 8)?;
        if !offset.is_multiple_of(8) {
            return Err(self.fail(Failure::Invalid("an add needs an address that is a multiple of 8")));
        }
        let number = line_at(offset);
        if !self.store.has(number) {
            let home = self.connected_home(number)?;
            *self.added.entry(number).or_default() += 1;
            self.log.adds.push(Add { home, offset, delta });
        } else if let Some(line) = self.prepare_write(number, None) {
            let word = &mut line.bytes.as_chunks_mut().0[offset as usize % LINE_BYTES / 8];
            *word = i64::from_le_bytes(*word).wrapping_add(delta).to_le_bytes();
        }
        self.check_missing()
    }

    /// Declines a call that zeroes whole pages. A batch could only write zeros to them, and their homes would never get the room back.
    pub fn zero(&mut self, _first: PageNo, count: u64) -> Result<(), Failure> {
        if count > 0 { Err(self.decline()) } else { self.check() }
    }

    #[cold]
    fn stop(&mut self, stop: Stop) -> Failure {
        self.stop.get_or_insert(stop);
        self.check().expect_err("the run has just been stopped")
    }

    #[inline]
    fn check_range(&mut self, offset: u64, len: usize) -> Result<(), Failure> {
        self.check()?;
        self.accesses = self.accesses.saturating_add(1);
        if offset.checked_add(len as u64).is_none_or(|end| end > OFFSET_LIMIT) {
            return Err(self.fail(Failure::Invalid("the range lies outside the space")));
        }
        let Savepoint { reads, writes, adds } = self.savepoint;
        if self.log.len() - (reads + writes + adds) + len / LINE_BYTES > MAX_LINES_PER_RUN {
            return Err(self.decline());
        }
        Ok(())
    }

    #[inline]
    fn check_missing(&mut self) -> Result<(), Failure> {
        match self.missing.last() {
            None => Ok(()),
            Some(&line) => Err(self.stop(Stop::Miss(line))),
        }
    }

    fn connected_home(&mut self, line: LineNo) -> Result<HomeId, Failure> {
        let home = self.home_of(line);
        self.homes.insert(home);
        if self.is_connected[home as usize] { Ok(home) } else { Err(self.stop(Stop::Away(home))) }
    }

    /// The home begins to hold the line when it accepts the batch.
    fn create(&mut self, number: LineNo) -> Result<&mut Line, Failure> {
        let home = self.connected_home(number)?;
        self.log.writes.push(Undo { line: number, home, before: None, was_reached: false });
        let line = self.store.insert(number, home, State::Ready);
        line.touched_by = self.run;
        line.written_by = self.run;
        line.usage = Usage::Written;
        line.credit = CREDIT_FOR_USE;
        Ok(line)
    }

    /// `whole`: the new bytes, if they replace all of the line.
    fn prepare_write(&mut self, number: LineNo, whole: Option<&[u8]>) -> Option<&mut Line> {
        let Some(line) = self.store.get_mut(number).filter(|line| line.state == State::Ready) else {
            self.missing.push(number);
            return None;
        };
        let was_reached = line.distance != UNREACHED;
        // Memory that is zeroed, or overwritten unread, has been allocated anew, and what led to its former content says nothing.
        if whole.is_some_and(|bytes| line.touched_by != self.run || bytes == [0; LINE_BYTES]) {
            line.distance = UNREACHED;
        }
        touch(line, self.run, &mut self.log, &mut self.homes);
        if line.written_by != self.run {
            self.log.writes.push(Undo {
                line: number,
                home: line.home,
                before: Some((line.bytes, line.written_by)),
                was_reached,
            });
            line.written_by = self.run;
            line.usage = Usage::Written;
        }
        Some(line)
    }
}

#[inline]
fn touch(line: &mut Line, run: RunNo, log: &mut Log, homes: &mut Homes) {
    if line.touched_by != run {
        homes.insert(line.home);
    }
    if line.touched_by < log.first_run {
        log.reads.push((line.number, line.home, line.touched_by));
        if line.touched_by != 0 && line.usage == Usage::Unknown {
            line.usage = Usage::Read;
        }
    }
    line.touched_by = run;
    line.credit = CREDIT_FOR_USE;
}

/// For the executor.
impl Workspace {
    pub(super) fn new(map: Arc<SlotMap>, store: Store, homes: usize) -> Workspace {
        Workspace {
            store,
            log: Log { first_run: 1, ..Log::default() },
            map: Some(map),
            is_connected: vec![false; homes],
            ..Workspace::default()
        }
    }

    pub(super) fn map(&self) -> &SlotMap {
        self.map.as_ref().expect("an executor's workspace has a map")
    }

    pub(super) fn home_of(&self, line: LineNo) -> HomeId {
        self.map().home_of(line / LINES_PER_PAGE)
    }

    pub(super) fn has_undecided_add(&self, line: LineNo) -> bool {
        self.added.contains_key(&line) && !planted(Bug::FetchOvertakesAnAdd)
    }

    pub(super) fn begin_run(&mut self) {
        self.run += 1;
        self.savepoint = self.log.end();
        self.accesses = 0;
        self.stop = None;
        self.missing.clear();
        self.homes.clear();
    }

    /// How many accesses the run has made.
    pub(super) fn accesses_of_run(&self) -> u32 {
        self.accesses
    }

    pub(super) fn stopped(&self) -> Option<Stop> {
        self.stop
    }

    /// The lines that the run has read or changed, and that its batch had not touched before.
    pub(super) fn reads_of_run(&self) -> impl Iterator<Item = LineNo> {
        self.log.reads[self.savepoint.reads..].iter().map(|&(line, ..)| line)
    }

    pub(super) fn writes_of_run(&self) -> &[Undo] {
        &self.log.writes[self.savepoint.writes..]
    }

    /// Takes back the run's writes. Its reads stay in the batch, since its failure is only true if they were current.
    pub(super) fn undo_writes_of_run(&mut self) {
        if planted(Bug::FailedRunNotValidated) {
            return self.undo_run();
        }
        self.undo_to(Savepoint { reads: self.log.reads.len(), ..self.savepoint });
    }

    pub(super) fn undo_run(&mut self) {
        self.undo_to(self.savepoint);
    }

    /// Ends the open batch, and returns what it has done.
    pub(super) fn seal(&mut self) -> Log {
        std::mem::replace(&mut self.log, Log { first_run: self.run + 1, ..Log::default() })
    }

    pub(super) fn undo_open_batch(&mut self) {
        self.undo_to(Savepoint::default());
        self.log.first_run = self.run + 1;
    }

    /// The open batch ran on its writes, and must have been undone first.
    pub(super) fn undo_sealed_batch(&mut self, log: Log) {
        assert_eq!(self.log.len(), 0, "batches are undone from the last one back");
        self.log = log;
        self.undo_open_batch();
    }

    pub(super) fn keep_sealed_batch(&mut self, log: &Log) {
        log.adds.iter().for_each(|add| self.forget_add(add.offset));
    }

    fn forget_add(&mut self, offset: u64) {
        let count = self.added.get_mut(&line_at(offset)).expect("every undecided add is counted");
        *count -= 1;
        if *count == 0 {
            self.added.remove(&line_at(offset));
        }
    }

    /// A line may have been revoked since it was written. Then it is gone, and there is nothing to put back.
    fn undo_to(&mut self, savepoint: Savepoint) {
        for Undo { line, before, .. } in self.log.writes.drain(savepoint.writes..).rev() {
            match (before, self.store.get_mut(line)) {
                (Some((bytes, written_by)), Some(line)) => {
                    line.bytes = bytes;
                    line.written_by = written_by;
                }
                _ => drop(self.store.remove(line)),
            }
        }
        for (line, _, touched_by) in self.log.reads.drain(savepoint.reads..) {
            if let Some(line) = self.store.get_mut(line) {
                line.touched_by = touched_by;
            }
        }
        for Add { offset, .. } in self.log.adds.split_off(savepoint.adds) {
            self.forget_add(offset);
        }
    }
}
