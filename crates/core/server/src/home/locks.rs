//! The locks of a home's prepared tries, by line. Reads share with reads, and adds with adds.

use std::ops::Range;

use holdfast_pages::PageMap;
use holdfast_wire::ids::TryKey;
use holdfast_wire::ops::{Op, Ops};
use holdfast_wire::space::{Extent, LineMask, Lines, PageNo};
use holdfast_wire::time::Time;
use smallvec::{SmallVec, smallvec};

use super::ranges::{ByPage, PageRanges};
use super::wide_locks::WideLocks;

/// Each costs every look-up a search.
const MAX_WIDE_TRIES: usize = 8;
/// Few pages have more locks than this.
const USUAL_SHARERS: usize = 3;
const HELD: &str = "a try unlocks only what it locked";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mode {
    Read,
    Write,
    Add,
}

/// What one op touches, or all of a try's zeroes.
pub enum Access {
    /// `validate`: the try read these lines.
    Lines {
        lines: Lines,
        mode: Mode,
        validate: bool,
    },
    Zero(PageRanges),
}

/// The zeroes come last.
#[inline]
pub fn accesses<B: AsRef<[u8]>>(ops: &Ops<B>) -> impl Iterator<Item = Access> {
    Accesses { ops: ops.iter(), zeroed: Vec::new() }
}

/// A type of its own, because a closure cannot be made to inline.
struct Accesses<I> {
    ops: I,
    zeroed: Vec<Range<PageNo>>,
}

impl<'a, I: Iterator<Item = Op<'a>>> Iterator for Accesses<I> {
    type Item = Access;

    #[inline(always)]
    fn next(&mut self) -> Option<Access> {
        let Accesses { ops, zeroed } = self;
        loop {
            let Some(op) = ops.next() else {
                return (!zeroed.is_empty()).then(|| Access::Zero(PageRanges::new(std::mem::take(zeroed))));
            };
            let (lines, mode, validate) = match op {
                Op::Read(lines) => (lines, Mode::Read, true),
                Op::Write { page, start, read, bytes } => {
                    (Extent { page, start, len: bytes.len() as u16 }.into(), Mode::Write, read)
                }
                Op::Scatter { lines, read, .. } => (lines, Mode::Write, read),
                Op::Add { page, start, .. } => (Extent { page, start, len: 8 }.into(), Mode::Add, false),
                Op::Zero { first, count } => {
                    zeroed.push(first..first + count);
                    continue;
                }
            };
            return Some(Access::Lines { lines, mode, validate });
        }
    }
}

/// The tries that hold the same lines in the same mode, so that hundreds of adders cost one entry.
#[derive(Debug)]
struct SharedLock {
    mode: Mode,
    mask: LineMask,
    /// One for each holder, ascending.
    proposals: SmallVec<[Time; 2]>,
}

impl SharedLock {
    fn new((mask, mode, proposal): Lock) -> SharedLock {
        SharedLock { mode, mask, proposals: smallvec![proposal] }
    }
}

/// With its earliest proposal.
type Lock = (LineMask, Mode, Time);

/// A page's line locks. Nearly every page that has any has just one.
#[derive(Debug)]
enum Holds {
    Sole(Lock),
    /// Not empty.
    Several(Vec<SharedLock>),
}

impl Holds {
    #[inline]
    fn iter(&self) -> impl Iterator<Item = Lock> {
        let (sole, several) = match self {
            Holds::Sole(lock) => (Some(*lock), &[][..]),
            Holds::Several(several) => (None, &several[..]),
        };
        sole.into_iter().chain(several.iter().map(|hold| (hold.mask, hold.mode, hold.proposals[0])))
    }

    fn several(&mut self) -> &mut Vec<SharedLock> {
        match self {
            Holds::Several(several) => several,
            Holds::Sole(lock) => {
                let mut several = Vec::with_capacity(USUAL_SHARERS);
                several.push(SharedLock::new(*lock));
                *self = Holds::Several(several);
                self.several()
            }
        }
    }

    fn add(&mut self, lock @ (mask, mode, proposal): Lock) {
        let holds = self.several();
        match holds.iter_mut().find(|hold| (hold.mode, hold.mask) == (mode, mask)) {
            Some(hold) => {
                hold.proposals.insert(hold.proposals.partition_point(|&held| held <= proposal), proposal)
            }
            None => holds.push(SharedLock::new(lock)),
        }
    }

    /// Returns whether it was the last.
    fn remove(&mut self, (mask, mode, proposal): Lock) -> bool {
        let holds = self.several();
        let at = holds.iter().position(|hold| (hold.mode, hold.mask) == (mode, mask)).expect(HELD);
        let nth = holds[at].proposals.binary_search(&proposal).expect(HELD);
        holds[at].proposals.remove(nth);
        if holds[at].proposals.is_empty() {
            holds.swap_remove(at);
        }
        holds.is_empty()
    }
}

#[derive(Debug)]
pub struct Locks {
    holds: PageMap<Holds>,
    /// One for each try that has any.
    zeroes: Vec<(PageRanges, Time)>,
    /// At most [`MAX_WIDE_TRIES`]. Their lines are not in `holds`.
    wide: Vec<WideLocks>,
}

impl Default for Locks {
    fn default() -> Locks {
        Locks { holds: PageMap::roomy(), zeroes: Vec::new(), wide: Vec::new() }
    }
}

impl Locks {
    #[inline]
    pub fn warm(&self, page: PageNo) {
        self.holds.warm(page);
    }

    /// Nearly every page that is asked about has no lock at all.
    #[inline]
    fn may_cover(&self, page: PageNo) -> bool {
        !(self.holds.get(page).is_none() && self.zeroes.is_empty() && self.wide.is_empty())
    }

    #[inline]
    pub fn blocks(&self, lines: Lines, mode: Mode) -> bool {
        let clashes = |held: Mode| held != mode || mode == Mode::Write;
        match self.holds.get(lines.page) {
            _ if !(self.zeroes.is_empty() && self.wide.is_empty()) => self.any_overlaps(lines, clashes),
            None => false,
            Some(&Holds::Sole((mask, held, _))) => mask & lines.mask != 0 && clashes(held),
            Some(Holds::Several(all)) => all.iter().any(|it| it.mask & lines.mask != 0 && clashes(it.mode)),
        }
    }

    #[cold]
    fn any_overlaps(&self, lines: Lines, clashes: impl Fn(Mode) -> bool) -> bool {
        self.overlapping(lines).any(|(held, _)| clashes(held))
    }

    /// A locked page in the ranges, if there is one.
    pub fn first_in(&self, ranges: &PageRanges) -> Option<PageNo> {
        let zeroed = self.zeroes.iter().find_map(|(others, _)| others.first_shared(ranges));
        zeroed
            .or_else(|| ranges.keys_of(&self.holds).first().copied())
            .or_else(|| self.wide.iter().find_map(|wide| wide.first_in(ranges)))
    }

    pub fn pages(&self) -> impl Iterator<Item = PageNo> + '_ {
        self.holds.pages().chain(self.wide.iter().flat_map(WideLocks::pages))
    }

    /// The earliest proposal of the tries that have locked a page, or are to zero a range, that matters.
    pub fn earliest_among(
        &self,
        page_matters: impl Fn(PageNo) -> bool,
        range_matters: impl Fn(Range<PageNo>) -> bool,
    ) -> Option<Time> {
        let holds =
            self.holds.iter().filter(|(page, _)| page_matters(*page)).flat_map(|(_, holds)| holds.iter());
        let zeroes = self.zeroes.iter().filter(|(ranges, _)| ranges.iter().any(&range_matters));
        let wide = self.wide.iter().filter(|wide| wide.pages().any(&page_matters)).map(|wide| wide.proposal);
        holds.map(|(.., proposal)| proposal).chain(zeroes.map(|(_, proposal)| *proposal)).chain(wide).min()
    }

    pub fn zeroes(&self) -> impl Iterator<Item = Range<PageNo>> + '_ {
        self.zeroes.iter().flat_map(|(ranges, _)| ranges.iter())
    }

    pub fn is_zeroing(&self, page: PageNo) -> bool {
        self.zeroes.iter().any(|(ranges, _)| ranges.contains(page))
    }

    /// The earliest time at which a prepared try may change these lines.
    #[inline]
    pub fn earliest_write(&self, lines: Lines) -> Option<Time> {
        if !self.may_cover(lines.page) {
            return None;
        }
        self.overlapping(lines).filter(|(mode, _)| *mode != Mode::Read).map(|(_, proposal)| proposal).min()
    }

    /// The page's lines that a prepared try may change.
    #[inline]
    pub fn written_lines(&self, page: PageNo) -> LineMask {
        if !self.may_cover(page) {
            return 0;
        }
        if self.is_zeroing(page) {
            return LineMask::MAX;
        }
        self.on_page(page).filter(|&(_, mode, _)| mode != Mode::Read).fold(0, |all, (mask, ..)| all | mask)
    }

    /// The page's line locks.
    #[inline]
    fn on_page(&self, page: PageNo) -> impl Iterator<Item = Lock> {
        let holds = self.holds.get(page).into_iter().flat_map(Holds::iter);
        let wide = self.wide.iter();
        let wide = wide.flat_map(move |it| it.on_page(page).map(|(mask, mode)| (mask, mode, it.proposal)));
        holds.chain(wide)
    }

    fn overlapping(&self, lines: Lines) -> impl Iterator<Item = (Mode, Time)> {
        let holds = self.on_page(lines.page).filter(move |(mask, ..)| mask & lines.mask != 0);
        let holds = holds.map(|(_, mode, proposal)| (mode, proposal));
        let zeroes = self.zeroes.iter().filter(move |(ranges, _)| ranges.contains(lines.page));
        holds.chain(zeroes.map(|(_, proposal)| (Mode::Write, *proposal)))
    }

    /// Takes all of a very wide try's line locks at once. Returns false if they have to be taken one by one.
    pub fn lock_wide(&mut self, key: TryKey, ops: &Ops, proposal: Time) -> bool {
        let has_room = self.wide.len() < MAX_WIDE_TRIES;
        if has_room {
            let locks = accesses(ops).filter_map(|access| match access {
                Access::Lines { lines, mode, .. } => Some((lines, mode)),
                Access::Zero(_) => None,
            });
            self.wide.push(WideLocks::new(key, proposal, locks));
        }
        has_room
    }

    /// Frees the first of those that it still has.
    pub fn unlock_next_wide(&mut self, key: TryKey) {
        self.wide.iter_mut().find(|wide| wide.key == key).expect("the try is wide").freed += 1;
    }

    pub fn forget_wide(&mut self, key: TryKey) {
        self.wide.retain(|wide| wide.key != key);
    }

    #[inline(always)]
    pub fn lock(&mut self, access: Access, proposal: Time) {
        match access {
            Access::Zero(ranges) => self.zeroes.push((ranges, proposal)),
            Access::Lines { lines, mode, .. } => {
                let (lock, count) = ((lines.mask, mode, proposal), self.holds.len());
                self.holds.entry_or(lines.page, || Holds::Sole(lock));
                if self.holds.len() == count {
                    self.holds.get_mut(lines.page).expect("the page has other locks").add(lock);
                }
            }
        }
    }

    #[inline(always)]
    pub fn unlock(&mut self, access: &Access, proposal: Time) {
        match access {
            Access::Zero(ranges) => {
                let at =
                    self.zeroes.iter().position(|held| (held.1, &held.0) == (proposal, ranges)).expect(HELD);
                self.zeroes.swap_remove(at);
            }
            &Access::Lines { lines: Lines { page, mask }, mode, .. } => {
                let lock = (mask, mode, proposal);
                let sole =
                    self.holds.remove_if(page, |holds| matches!(holds, Holds::Sole(it) if *it == lock));
                if sole.is_none() && self.holds.get_mut(page).expect(HELD).remove(lock) {
                    self.holds.remove(page);
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;
    use std::ops::Range;

    use holdfast_wire::ops::OpsBuilder;
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    /// Some lines of each of some pages. A zero has no mode.
    #[derive(Clone)]
    struct Lock {
        pages: Range<PageNo>,
        mask: LineMask,
        mode: Option<Mode>,
        proposal: Time,
    }

    impl Lock {
        fn draw(rng: &mut SmallRng) -> Lock {
            let page = rng.random_range(0..8);
            let proposal = Time(rng.random_range(0..100));
            match [Mode::Read, Mode::Write, Mode::Add].get(rng.random_range(0..4)) {
                Some(&mode) => {
                    Lock { pages: page..page + 1, mask: rng.random_range(1..4), mode: Some(mode), proposal }
                }
                None => Lock { pages: page..page + rng.random_range(1..4), mask: !0, mode: None, proposal },
            }
        }

        fn lines(&self) -> Lines {
            Lines { page: self.pages.start, mask: self.mask }
        }

        fn access(&self) -> Access {
            match self.mode {
                Some(mode) => Access::Lines { lines: self.lines(), mode, validate: false },
                None => Access::Zero(PageRanges::new(vec![self.pages.clone()])),
            }
        }

        fn covers(&self, lines: Lines) -> bool {
            self.pages.contains(&lines.page) && self.mask & lines.mask != 0
        }
    }

    #[test]
    fn a_very_wide_try_has_the_same_locks_outside_the_hash_table() {
        let mut rng = SmallRng::seed_from_u64(1);
        let mut ops = OpsBuilder::default();
        for _ in 0..300 {
            let (page, start) = (rng.random_range(0..200), 64 * rng.random_range(0..2));
            ops.push(match rng.random_range(0..3) {
                0 => Op::Read(Lines { page, mask: rng.random_range(1..4) }),
                1 => Op::Add { page, start, delta: 1 },
                _ => Op::Write { page, start, read: false, bytes: &[1] },
            });
        }
        let (ops, key) = (ops.finish(), TryKey { epoch: 1, order: 1, tag: 0 });
        let (mut plain, mut wide) = (Locks::default(), Locks::default());
        accesses(&ops).for_each(|access| plain.lock(access, Time(5)));
        assert!(wide.lock_wide(key, &ops, Time(5)) && wide.holds.is_empty());
        let answers = |locks: &Locks| {
            let about = |page| {
                let lines = Lines { page, mask: 1 };
                let is_near = locks.first_in(&PageRanges::new(vec![page..page + 2, 150..151])).is_some();
                let blocks = [Mode::Read, Mode::Write, Mode::Add].map(|mode| locks.blocks(lines, mode));
                let earliest = locks.earliest_among(|locked| locked == page, |_| false);
                (blocks, earliest, locks.earliest_write(lines), locks.written_lines(page), is_near)
            };
            (Vec::from_iter((0..200).map(about)), BTreeSet::from_iter(locks.pages()))
        };
        for access in accesses(&ops) {
            assert_eq!(answers(&wide), answers(&plain));
            plain.unlock(&access, Time(5));
            wide.unlock_next_wide(key);
        }
        assert_eq!(wide.pages().count(), 0);
    }

    #[test]
    fn the_table_answers_as_a_plain_list_would() {
        let mut rng = SmallRng::seed_from_u64(1);
        let mut locks = Locks::default();
        let mut list = Vec::<Lock>::new();
        for _ in 0..10_000 {
            if rng.random_range(0..12) < list.len() {
                let old = list.swap_remove(rng.random_range(0..list.len()));
                locks.unlock(&old.access(), old.proposal);
            } else {
                let new = Lock::draw(&mut rng);
                locks.lock(new.access(), new.proposal);
                list.push(new);
            }
            let asked = Lock::draw(&mut rng);
            let lines = asked.lines();
            let mode = asked.mode.unwrap_or(Mode::Write);
            let in_the_way = || list.iter().filter(|held| held.covers(lines));
            let shares = |held: &Lock| held.mode == Some(mode) && mode != Mode::Write;
            assert_eq!(locks.blocks(lines, mode), !in_the_way().all(shares));
            let writes = in_the_way().filter(|held| held.mode != Some(Mode::Read));
            assert_eq!(locks.earliest_write(lines), writes.map(|held| held.proposal).min());
            let is_locked = |page: &PageNo| list.iter().any(|held| held.pages.contains(page));
            match locks.first_in(&PageRanges::new(vec![asked.pages.clone()])) {
                Some(page) => assert!(asked.pages.contains(&page) && is_locked(&page)),
                None => assert!(!asked.pages.clone().any(|page| is_locked(&page))),
            }
        }
    }
}
