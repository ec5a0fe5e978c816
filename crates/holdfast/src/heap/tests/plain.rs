//! Plain memory with optimistic tries that conflict by line, and count what they would cost on a network.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use holdfast_wire::space::{Extent, LINE_BYTES, OFFSET_LIMIT, RUN_BYTES};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::heap::books::PAGE;
use crate::heap::memory::{Bytes, Content, Memory, len_of, word};
use crate::{Error, Result};

type Pages = BTreeMap<u64, Vec<u8>>;

#[derive(Default)]
pub struct Store {
    pub pages: Pages,
    pub homes: u64,
    pub down: Option<u64>,
    /// A home that seems lost, but answers whoever waits for it.
    pub late: Option<u64>,
    /// What peeks see in place of these pages, until a read has waited for the latest commit.
    pub stale: Pages,
    /// The lines that tries in doubt have locked.
    in_doubt: FxHashSet<u64>,
    commits: u64,
    written_at: FxHashMap<u64, u64>,
}

enum Change {
    Write(u64, Vec<u8>),
    Add(u64, i64),
    Zero(Bytes),
}

pub struct PlainTry {
    store: Rc<RefCell<Store>>,
    began_at: u64,
    changes: Vec<Change>,
    /// The pages that it changed, as it sees them.
    own: Pages,
    lines_read: FxHashSet<u64>,
    lines_fetched: FxHashSet<u64>,
    pub round_trips: u64,
    pub bytes_moved: u64,
    /// How often it has waited briefly for a locked line, and given up.
    pub vain_waits: u64,
    pub homes: BTreeSet<u64>,
}

fn lines(range: &Bytes) -> Bytes {
    range.start / LINE_BYTES as u64..range.end.div_ceil(LINE_BYTES as u64)
}

fn gather(layers: &[&Pages], ranges: &[Bytes]) -> Vec<u8> {
    let mut bytes = Vec::new();
    for extent in ranges.iter().flat_map(|range| Extent::split(range.start, len_of(range))) {
        let page = layers.iter().find_map(|pages| pages.get(&extent.page));
        bytes.extend(&page.map_or(&[0; PAGE as usize][..], Vec::as_slice)[extent.bytes()]);
    }
    bytes
}

impl Change {
    /// Zeroed pages are left out: they hold no books.
    fn lines(&self) -> Bytes {
        match self {
            Change::Write(offset, bytes) => lines(&(*offset..offset + bytes.len() as u64)),
            Change::Add(offset, _) => lines(&(*offset..offset + 8)),
            Change::Zero(_) => 0..0,
        }
    }

    /// Applies it to `pages`, which lie over `below`.
    fn apply(&self, pages: &mut Pages, below: &Pages) {
        match self {
            Change::Write(offset, bytes) => {
                for extent in Extent::split(*offset, bytes.len() as u64) {
                    let old = || below.get(&extent.page).cloned().unwrap_or(vec![0; PAGE as usize]);
                    let from = &bytes[(extent.offset() - offset) as usize..][..extent.len.into()];
                    pages.entry(extent.page).or_insert_with(old)[extent.bytes()].copy_from_slice(from);
                }
            }
            Change::Add(offset, delta) => {
                let place = *offset..offset + 8;
                let sum = word(&gather(&[pages, below], &[place])).wrapping_add_signed(*delta);
                Change::Write(*offset, sum.to_le_bytes().into()).apply(pages, below);
            }
            Change::Zero(range) => {
                let numbers = range.start / PAGE..range.end / PAGE;
                let gone: Vec<u64> = pages.range(numbers).map(|(&number, _)| number).collect();
                gone.iter().for_each(|number| drop(pages.remove(number)));
            }
        }
    }
}

impl PlainTry {
    pub fn begin(store: &Rc<RefCell<Store>>) -> PlainTry {
        PlainTry {
            store: store.clone(),
            began_at: store.borrow().commits,
            changes: Vec::new(),
            own: Pages::new(),
            lines_read: FxHashSet::default(),
            lines_fetched: FxHashSet::default(),
            round_trips: 0,
            bytes_moved: 0,
            vain_waits: 0,
            homes: BTreeSet::new(),
        }
    }

    /// Returns false if a line that it read has been written since it began.
    pub fn commit(&self) -> bool {
        let store = &mut *self.store.borrow_mut();
        if self.lines_read.iter().any(|line| store.written_at.get(line).is_some_and(|&at| at > self.began_at))
        {
            return false;
        }
        store.commits += 1;
        for change in &self.changes {
            change.apply(&mut store.pages, &Pages::new());
            store.written_at.extend(change.lines().map(|line| (line, store.commits)));
        }
        true
    }

    /// Loses this home in the middle of the commit, so that what the try has written stays locked.
    pub fn leave_in_doubt(&self, home: u64) {
        let store = &mut *self.store.borrow_mut();
        store.down = Some(home);
        store.in_doubt.extend(self.changes.iter().flat_map(Change::lines));
    }

    fn is_in_doubt(&self, ranges: &[Bytes]) -> bool {
        let locked = &self.store.borrow().in_doubt;
        !locked.is_empty() && ranges.iter().flat_map(lines).any(|line| locked.contains(&line))
    }

    fn homes_of(&self, ranges: &[Bytes]) -> Vec<u64> {
        assert!(ranges.iter().all(|range| range.end <= OFFSET_LIMIT));
        let homes = self.store.borrow().homes;
        let runs =
            |range: &Bytes| (range.start / RUN_BYTES..range.end.div_ceil(RUN_BYTES)).take(homes as usize);
        ranges.iter().flat_map(runs).map(|run| run % homes).collect()
    }

    fn is_down(&self, ranges: &[Bytes]) -> bool {
        self.store.borrow().down.is_some_and(|home| self.homes_of(ranges).contains(&home))
    }

    fn is_late(&self, ranges: &[Bytes]) -> bool {
        self.store.borrow().late.is_some_and(|home| self.homes_of(ranges).contains(&home))
    }

    fn wait_for(&self, ranges: &[Bytes]) {
        if self.is_late(ranges) {
            self.store.borrow_mut().late = None;
        }
    }

    fn touch(&mut self, ranges: &[Bytes]) -> Result<()> {
        self.homes.extend(self.homes_of(ranges));
        if self.is_down(ranges) { Err(Error::Unavailable("a home is down".into())) } else { Ok(()) }
    }

    fn change(&mut self, range: Bytes, moved: u64, change: Change) -> Result<()> {
        self.touch(&[range])?;
        self.bytes_moved += moved;
        change.apply(&mut self.own, &self.store.borrow().pages);
        self.changes.push(change);
        Ok(())
    }
}

impl Memory for PlainTry {
    async fn read(&mut self, ranges: &[Bytes]) -> Result<Content> {
        self.touch(ranges)?;
        self.prefetch(ranges).await?;
        self.store.borrow_mut().stale.clear();
        self.lines_read.extend(ranges.iter().flat_map(lines));
        Ok(gather(&[&self.own, &self.store.borrow().pages], ranges).into())
    }

    async fn peek(&mut self, ranges: &[Bytes]) -> Option<Vec<u8>> {
        self.round_trips += 1;
        self.bytes_moved += ranges.iter().map(len_of).sum::<u64>();
        (!self.is_down(ranges) && !self.is_late(ranges))
            .then(|| gather(&[&self.store.borrow().stale, &self.store.borrow().pages], ranges))
    }

    async fn prefetch(&mut self, ranges: &[Bytes]) -> Result<()> {
        self.wait_for(ranges);
        if self.is_in_doubt(ranges) {
            return Err(Error::Unavailable("a line is in doubt".into()));
        }
        let new_lines = ranges.iter().flat_map(lines).filter(|&line| self.lines_fetched.insert(line)).count();
        self.round_trips += u64::from(new_lines > 0);
        self.bytes_moved += (new_lines * LINE_BYTES) as u64;
        Ok(())
    }

    async fn prefetch_briefly(&mut self, ranges: &[Bytes]) -> Result<bool> {
        self.wait_for(ranges);
        let is_in_doubt = self.is_in_doubt(ranges);
        self.vain_waits += u64::from(is_in_doubt);
        Ok(!is_in_doubt)
    }

    async fn reach(&mut self, ranges: &[Bytes]) -> Result<bool> {
        self.prefetch(ranges).await.map(|()| !self.is_down(ranges))
    }

    fn is_reachable(&self, offset: u64) -> bool {
        let byte = offset..offset + 1;
        !self.is_down(std::slice::from_ref(&byte)) && !self.is_late(std::slice::from_ref(&byte))
    }

    fn write(&mut self, offset: u64, bytes: &[u8]) -> Result<()> {
        let len = bytes.len() as u64;
        self.change(offset..offset + len, len, Change::Write(offset, bytes.into()))
    }

    fn add(&mut self, offset: u64, delta: i64) -> Result<()> {
        assert_eq!(offset % 8, 0);
        self.change(offset..offset + 8, 8, Change::Add(offset, delta))
    }

    fn zero(&mut self, pages: Bytes) -> Result<()> {
        assert_eq!((pages.start % PAGE, pages.end % PAGE), (0, 0));
        self.change(pages.clone(), 16, Change::Zero(pages))
    }
}
