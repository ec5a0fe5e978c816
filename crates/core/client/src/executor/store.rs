//! The lines that an executor has, or has asked for.

use holdfast_wire::ids::HomeId;
use holdfast_wire::prefetch::{prefetch, prefetch_to_write};
use holdfast_wire::space::{LINE_BYTES, Lines, PAGE_BYTES, each_line};
use holdfast_wire::time::Time;
use smallvec::SmallVec;

use super::ExecutorConfig;
use super::index::{INDEX_BYTES_PER_LINE, Index, MAX_PLACES, memory_of};

/// A line's offset divided by [`LINE_BYTES`].
pub type LineNo = u64;
/// Counts the calls in the order of their arrival, from 1. That is the order in which they run.
pub type Ticket = u64;
/// Names an undecided batch. It is used again once that has ended.
pub type BatchNo = u16;

/// Where a line lies in the store. That does not change until it is removed.
#[derive(Clone, Copy, Debug)]
pub struct Place(u32);

/// The number of a place that holds no line.
const VACANT: LineNo = LineNo::MAX;
/// How many lines ahead of a walk over a list the processor fetches.
const PREFETCH_DISTANCE: usize = 12;

pub const LINES_PER_PAGE: u64 = (PAGE_BYTES / LINE_BYTES) as u64;
/// The [`Line::distance`] of a line that no busy line is known to lead to.
pub const UNREACHED: u8 = u8::MAX;
/// How many sweeps of eviction a line survives once a call has used it. One that was only crawled survives none.
pub const CREDIT_FOR_USE: u8 = 2;
/// A line that has left its crowd is summoned for twice at most.
pub const MAX_HEAT: u8 = 16;
/// With its share of the index.
pub const BYTES_PER_LINE: usize = size_of::<Line>() + INDEX_BYTES_PER_LINE;
/// The index has room for twice this, since eviction spares some lines.
pub const MAX_STORE_BYTES: usize = MAX_PLACES / 2 * BYTES_PER_LINE;

pub fn line_at(offset: u64) -> LineNo {
    offset / LINE_BYTES as u64
}

pub fn as_lines(line: LineNo) -> Lines {
    Lines { page: line / LINES_PER_PAGE, mask: 1 << (line % LINES_PER_PAGE) }
}

pub fn numbers(lines: Lines) -> impl Iterator<Item = LineNo> + Clone {
    each_line(lines.mask).map(move |nth| lines.page * LINES_PER_PAGE + nth as u64)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum State {
    /// A call needs it, but it cannot be fetched while an undecided batch may change it unseen.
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
    /// A batch that is in doubt has written it. No run may use it until that is decided.
    InDoubt,
    /// It will be dropped once the undecided batches are done with it. No further run may use it.
    Leaving,
}

/// What calls do with a line. That decides whether a recall takes it away, or only ends its hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Usage {
    Unknown,
    /// Several batches have read it, or it was recalled before and came back unchanged.
    Read,
    /// A call has written it, or is about to.
    Written,
}

/// The most that has been done to a line.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Touch {
    None,
    Read,
    Written,
}

impl Touch {
    pub fn clashes_with(self, other: Touch) -> bool {
        self.max(other) == Touch::Written
    }
}

/// All but the bytes fit one of the processor's own lines.
#[derive(Clone, Debug)]
#[repr(C, align(128))]
pub struct Line {
    pub bytes: [u8; LINE_BYTES],
    pub number: LineNo,
    /// The undecided batches that have touched this copy, each once.
    pub users: SmallVec<[(BatchNo, Touch); 4]>,
    /// No batch of this executor's that has changed it has committed later.
    pub saved_at: Time,
    /// The oldest call that needs it for its next run and may still wait, or 0.
    pub needed_by: Ticket,
    /// The home whose session reports others' writes to it.
    pub home: HomeId,
    pub state: State,
    /// By the run that is under way.
    pub in_run: Touch,
    /// By any batch, since it came.
    pub so_far: Touch,
    pub usage: Usage,
    pub credit: u8,
    /// How many pointers away from a busy line it is.
    pub distance: u8,
    /// Calls queue up at that line, so all that it leads to is crawled, and not only what is near.
    pub is_crawled_deeply: bool,
    /// It is part of an object of several lines.
    pub is_in_large_object: bool,
    /// It was fetched for being next to a miss, and no call has used it yet.
    pub is_unused_neighbour: bool,
    /// How often the crawler has asked for it in vain.
    pub refusals: u8,
    /// How many calls in a crowd have used it, up to [`MAX_HEAT`]. Each call that is summoned for it halves that.
    pub heat: u8,
}

impl Line {
    /// Whether the bytes are part of the state that procedures see.
    pub fn is_visible(&self) -> bool {
        matches!(self.state, State::Ready | State::Shared | State::InDoubt | State::Leaving)
    }

    pub fn touch_by(&self, batch: BatchNo) -> Touch {
        self.users.iter().find(|user| user.0 == batch).map_or(Touch::None, |user| user.1)
    }

    /// Returns what the batch had done to it before.
    #[inline]
    pub fn add_user(&mut self, batch: BatchNo, touch: Touch) -> Touch {
        let Some((_, known)) = self.users.iter_mut().find(|user| user.0 == batch) else {
            self.users.push((batch, touch));
            return Touch::None;
        };
        std::mem::replace(known, touch.max(*known))
    }

    /// Returns what the batch has done to it.
    #[inline]
    pub fn remove_user(&mut self, batch: BatchNo) -> Touch {
        let place = self.users.iter().position(|user| user.0 == batch);
        place.map_or(Touch::None, |place| self.users.swap_remove(place).1)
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
    vacant: Vec<usize>,
    index: Index,
    /// By home: how many of the lines are its.
    counts: Vec<usize>,
    /// Where eviction looks next.
    hand: usize,
}

impl std::ops::Index<Place> for Store {
    type Output = Line;

    #[inline]
    fn index(&self, place: Place) -> &Line {
        &self.lines[place.0 as usize]
    }
}

impl std::ops::IndexMut<Place> for Store {
    #[inline]
    fn index_mut(&mut self, place: Place) -> &mut Line {
        &mut self.lines[place.0 as usize]
    }
}

impl Store {
    /// Room that is reserved and not used costs nothing. If none can be, the lines grow as any list does.
    pub fn new(homes: usize, config: &ExecutorConfig) -> Store {
        let mut lines = Vec::new();
        if lines.try_reserve_exact(config.memory_bytes / size_of::<Line>()).is_ok() {
            (config.expect_random_access)(memory_of(&lines));
        }
        Store {
            lines,
            vacant: Vec::new(),
            index: Index::new(config.expect_random_access),
            counts: vec![0; homes],
            hand: 0,
        }
    }

    pub fn len_bytes(&self) -> usize {
        (self.lines.len() - self.vacant.len()) * BYTES_PER_LINE
    }

    pub fn has_lines_of(&self, home: HomeId) -> bool {
        self.counts[home as usize] > 0
    }

    /// Has the processor fetch these lines side by side, where looking at one after another would wait for each.
    pub fn warm(&self, numbers: impl Iterator<Item = LineNo> + Clone) {
        numbers.clone().for_each(|number| self.index.prefetch(number));
        for line in numbers.filter_map(|number| self.get(number)) {
            prefetch_to_write(std::ptr::from_ref(line).cast(), size_of::<Line>());
        }
    }

    /// The first half of [`Store::warm`], which waits for nothing.
    #[inline]
    pub fn warm_index(&self, number: LineNo) {
        self.index.prefetch(number);
    }

    /// For each step of a walk over these places, which looks at all but the bytes.
    #[inline]
    pub fn warm_ahead(&self, places: &[Place], step: usize) {
        if let Some(&place) = places.get(step + PREFETCH_DISTANCE) {
            prefetch(&self[place].number);
        }
    }

    #[inline]
    pub fn place_of(&self, number: LineNo) -> Option<Place> {
        self.index.get(number).map(|place| Place(place as u32))
    }

    /// Looks only at the index.
    #[inline]
    pub fn has(&self, number: LineNo) -> bool {
        self.index.get(number).is_some()
    }

    #[inline]
    pub fn get(&self, number: LineNo) -> Option<&Line> {
        self.index.get(number).map(|place| &self.lines[place])
    }

    #[inline]
    pub fn get_mut(&mut self, number: LineNo) -> Option<&mut Line> {
        self.index.get(number).map(|place| &mut self.lines[place])
    }

    pub fn iter(&self) -> impl Iterator<Item = &Line> {
        self.lines.iter().filter(|line| line.number != VACANT)
    }

    /// Adds a line of zeroes.
    pub fn insert(&mut self, number: LineNo, home: HomeId, state: State) -> Place {
        let place = self.vacant.pop().unwrap_or(self.lines.len());
        assert_eq!(self.index.insert(number, place), None, "an executor has one copy of a line");
        self.counts[home as usize] += 1;
        let line = Line {
            number,
            bytes: [0; LINE_BYTES],
            home,
            state,
            users: SmallVec::new(),
            in_run: Touch::None,
            so_far: Touch::None,
            saved_at: Time::ZERO,
            usage: Usage::Unknown,
            credit: 0,
            needed_by: 0,
            distance: UNREACHED,
            is_crawled_deeply: false,
            is_in_large_object: false,
            is_unused_neighbour: false,
            refusals: 0,
            heat: 0,
        };
        match self.lines.get_mut(place) {
            Some(vacant) => *vacant = line,
            None => self.lines.push(line),
        }
        Place(place as u32)
    }

    /// The place is left with no users.
    pub fn remove(&mut self, number: LineNo) -> Option<Line> {
        let place = self.index.remove(number)?;
        let left = &mut self.lines[place];
        let line = Line { users: std::mem::take(&mut left.users), ..*left };
        left.number = VACANT;
        left.in_run = Touch::None;
        self.vacant.push(place);
        self.counts[line.home as usize] -= 1;
        Some(line)
    }

    /// One step of the clock algorithm: the next line, if it has run out of credit.
    pub fn next_victim(&mut self) -> Option<&Line> {
        self.hand = self.hand.checked_sub(1).unwrap_or(usize::MAX).min(self.lines.len().checked_sub(1)?);
        let line = &mut self.lines[self.hand];
        let had_credit = line.credit > 0;
        line.credit = line.credit.saturating_sub(1);
        (!had_credit && line.number != VACANT).then_some(line)
    }
}
