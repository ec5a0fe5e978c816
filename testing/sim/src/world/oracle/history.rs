//! What the memory truly held at each time, rebuilt from the prepares that were sent and the commits that were decided.

use std::collections::{BTreeMap, BTreeSet};

use holdfast_wire::ids::TryKey;
use holdfast_wire::ops::{Op, Ops};
use holdfast_wire::space::{PAGE_BYTES, PageNo};
use holdfast_wire::{HomeId, Time};
use rustc_hash::FxHashMap;

pub type Page = [u8; PAGE_BYTES];
/// Oldest first, each with the time of the commit that made it.
type Versions = Vec<(Time, Box<Page>)>;
/// Each try's ops at each of its homes.
pub type Prepares = FxHashMap<TryKey, BTreeMap<HomeId, Ops>>;
/// When each try committed.
pub type Times = FxHashMap<TryKey, Time>;

pub const ZEROES: &Page = &[0; PAGE_BYTES];

#[derive(Default)]
pub struct History(FxHashMap<PageNo, Versions>);

impl History {
    pub fn new(prepares: &Prepares, times: &Times) -> History {
        let commits: BTreeSet<(Time, TryKey)> = times.iter().map(|(&key, &time)| (time, key)).collect();
        let mut history = History::default();
        for (time, key) in commits {
            let shares =
                prepares.get(&key).unwrap_or_else(|| panic!("{key:?} committed, and was never sent"));
            let ops = || shares.values().flat_map(|ops| ops.iter());
            // Every home gets the whole range, so one home's zero must not undo a write at another.
            ops().filter(|op| matches!(op, Op::Zero { .. })).for_each(|op| history.apply(op, time));
            ops().filter(|op| !matches!(op, Op::Zero { .. })).for_each(|op| history.apply(op, time));
        }
        history
    }

    fn apply(&mut self, op: Op, time: Time) {
        match op {
            Op::Read(_) => {}
            Op::Zero { first, count } => {
                let zeroed = self.0.iter_mut().filter(|(page, _)| (first..first + count).contains(page));
                zeroed.for_each(|(_, versions)| begin_version(versions, time).fill(0));
            }
            Op::Write { page, start, bytes, .. } => {
                let target = &mut begin_version(self.0.entry(page).or_default(), time)[start.into()..];
                target[..bytes.len()].copy_from_slice(bytes);
            }
            Op::Scatter { lines, runs, .. } => {
                runs.overlay(begin_version(self.0.entry(lines.page).or_default(), time))
            }
            Op::Add { page, start, delta } => {
                add_to(&mut begin_version(self.0.entry(page).or_default(), time)[start.into()..], delta);
            }
        }
    }

    /// Those that were ever written.
    pub fn pages(&self) -> impl Iterator<Item = PageNo> {
        self.0.keys().copied()
    }

    fn split_at(&self, page: PageNo, time: Time) -> (&Page, &[(Time, Box<Page>)]) {
        let versions = self.0.get(&page).map_or(&[][..], Vec::as_slice);
        let (before, after) = versions.split_at(versions.partition_point(|(at, _)| *at <= time));
        (before.last().map_or(ZEROES, |(_, page)| page), after)
    }

    pub fn page_at(&self, page: PageNo, time: Time) -> &Page {
        self.split_at(page, time).0
    }

    pub fn versions_after(&self, page: PageNo, time: Time) -> impl Iterator<Item = (Time, &Page)> {
        self.split_at(page, time).1.iter().map(|(time, page)| (*time, &**page))
    }
}

fn begin_version(versions: &mut Versions, time: Time) -> &mut Page {
    if versions.last().is_none_or(|(last, _)| *last < time) {
        let content = versions.last().map_or(ZEROES, |(_, page)| page);
        versions.push((time, Box::new(*content)));
    }
    &mut versions.last_mut().expect("there is one").1
}

pub fn add_to(bytes: &mut [u8], delta: i64) {
    let word = bytes.first_chunk_mut().expect("an add lies within its page");
    *word = i64::from_le_bytes(*word).wrapping_add(delta).to_le_bytes();
}
