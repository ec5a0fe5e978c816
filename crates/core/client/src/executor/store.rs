//! The lines that an executor has, or has asked for.

use holdfast_wire::ids::HomeId;
use holdfast_wire::space::{LINE_BYTES, Lines, PAGE_BYTES, each_line};
use rustc_hash::FxHashMap;

/// A line's offset divided by [`LINE_BYTES`].
pub type LineNo = u64;
/// Counts the calls in the order of their arrival, from 1. That is the order in which they run.
pub type Ticket = u64;
/// Counts an executor's runs of procedures, from 1.
pub type RunNo = u64;

pub const LINES_PER_PAGE: u64 = (PAGE_BYTES / LINE_BYTES) as u64;
/// The [`Line::distance`] of a line that no busy line is known to lead to.
pub const UNREACHED: u8 = u8::MAX;
/// How many sweeps of eviction a line survives once a call has used it. One that was only crawled survives none.
pub const CREDIT_FOR_USE: u8 = 2;
/// A line's share of the index, which is half full on average.
const INDEX_BYTES: usize = 2 * size_of::<(LineNo, u32)>();
pub const BYTES_PER_LINE: usize = size_of::<Line>() + INDEX_BYTES;

pub fn line_at(offset: u64) -> LineNo {
    offset / LINE_BYTES as u64
}

pub fn as_lines(line: LineNo) -> Lines {
    Lines { page: line / LINES_PER_PAGE, mask: 1 << (line % LINES_PER_PAGE) }
}

pub fn numbers(lines: Lines) -> impl Iterator<Item = LineNo> {
    each_line(lines.mask).map(move |nth| lines.page * LINES_PER_PAGE + nth as u64)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum State {
    /// A call needs it, but it cannot be fetched while a batch's add to it is undecided: the bytes might lack the add.
    Wanted,
    /// Asked for, in case a call will need it. The home may withhold it.
    Prefetching,
    /// Asked for, because a call needs it.
    Fetching,
    /// Its bytes have come, but are not yet known to hold at the executor's time.
    Early,
    /// Procedures may use it.
    Ready,
    /// The home does not hold it, so procedures may only read it.
    Shared,
    /// It will be dropped once the undecided batches are done with it. No further run may use it.
    Leaving,
}

#[derive(Clone, Debug)]
pub struct Line {
    pub number: LineNo,
    pub bytes: [u8; LINE_BYTES],
    /// The home whose session reports others' writes to it.
    pub home: HomeId,
    pub state: State,
    /// The last run that read or wrote it, and has not been undone.
    pub touched_by: RunNo,
    /// The last run that wrote it, and has not been undone.
    pub written_by: RunNo,
    /// It was recalled before, and came back unchanged.
    pub is_read_mostly: bool,
    pub credit: u8,
    /// The oldest call that missed it and may still wait, or 0.
    pub missed_by: Ticket,
    /// How many pointers away from a busy line it is.
    pub distance: u8,
    /// It is part of an object of several lines.
    pub is_in_large_object: bool,
}

impl Line {
    /// Whether the bytes are part of the state that procedures see.
    pub fn is_visible(&self) -> bool {
        matches!(self.state, State::Ready | State::Shared | State::Leaving)
    }

    pub fn is_asked_for(&self) -> bool {
        matches!(self.state, State::Prefetching | State::Fetching)
    }

    pub fn words(&self) -> impl Iterator<Item = u64> + use<> {
        words(self.bytes)
    }
}

pub fn words(bytes: [u8; LINE_BYTES]) -> impl Iterator<Item = u64> {
    (0..LINE_BYTES / 8).map(move |nth| u64::from_le_bytes(bytes.as_chunks().0[nth]))
}

/// The lines lie side by side, so that eviction can sweep over them, and the index stays small enough to grow quickly.
#[derive(Default)]
pub struct Store {
    lines: Vec<Line>,
    index: FxHashMap<LineNo, u32>,
    /// By home: how many of the lines are its.
    counts: Vec<usize>,
    /// Where eviction looks next.
    hand: usize,
}

impl Store {
    pub fn new(homes: usize) -> Store {
        Store { counts: vec![0; homes], ..Store::default() }
    }

    pub fn len_bytes(&self) -> usize {
        self.lines.len() * BYTES_PER_LINE
    }

    pub fn has_lines_of(&self, home: HomeId) -> bool {
        self.counts[home as usize] > 0
    }

    #[inline]
    pub fn get(&self, number: LineNo) -> Option<&Line> {
        self.index.get(&number).map(|&place| &self.lines[place as usize])
    }

    #[inline]
    pub fn get_mut(&mut self, number: LineNo) -> Option<&mut Line> {
        self.index.get(&number).map(|&place| &mut self.lines[place as usize])
    }

    pub fn iter(&self) -> impl Iterator<Item = &Line> {
        self.lines.iter()
    }

    /// Adds a line of zeroes.
    pub fn insert(&mut self, number: LineNo, home: HomeId, state: State) -> &mut Line {
        let place = self.lines.len();
        let former = self.index.insert(number, place as u32);
        assert!(former.is_none(), "an executor has one copy of a line");
        self.counts[home as usize] += 1;
        self.lines.push(Line {
            number,
            bytes: [0; LINE_BYTES],
            home,
            state,
            touched_by: 0,
            written_by: 0,
            is_read_mostly: false,
            credit: 0,
            missed_by: 0,
            distance: UNREACHED,
            is_in_large_object: false,
        });
        &mut self.lines[place]
    }

    pub fn remove(&mut self, number: LineNo) -> Option<Line> {
        let place = self.index.remove(&number)?;
        let line = self.lines.swap_remove(place as usize);
        if let Some(moved) = self.lines.get(place as usize) {
            self.index.insert(moved.number, place);
        }
        self.counts[line.home as usize] -= 1;
        Some(line)
    }

    /// One step of the clock algorithm: the next line, if it has run out of credit.
    pub fn next_victim(&mut self) -> Option<&Line> {
        self.hand = self.hand.checked_sub(1).unwrap_or(usize::MAX).min(self.lines.len().checked_sub(1)?);
        let line = &mut self.lines[self.hand];
        let had_credit = line.credit > 0;
        line.credit = line.credit.saturating_sub(1);
        (!had_credit).then_some(line)
    }
}
