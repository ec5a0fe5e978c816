//! The feed of changed pages that keeps caches current.
//!
//! A home remembers that a page is cached, not by whom. The first prepare that writes it adds one entry to one
//! feed, and compute nodes ask for the feed when they need it. So a commit costs the same however many cache.

use std::collections::VecDeque;
use std::ops::Range;

use holdfast_planted::{Bug, planted};
use holdfast_wire::ceiling::Promised;
use holdfast_wire::ids::Term;
use holdfast_wire::message::{FeedCursor, Notice};
use holdfast_wire::space::PageNo;
use holdfast_wire::time::Time;
use rustc_hash::FxHashMap;

use super::pages::keys_in;

const MAX_SUBSCRIBED_PAGES: usize = 1 << 20;

#[derive(Debug)]
pub struct Feed {
    subscribed: FxHashMap<PageNo, ()>,
    /// Each page with the last time at which it still held; the last entry is at `cursor`.
    changes: VecDeque<(PageNo, Time)>,
    max_changes: usize,
    cursor: FeedCursor,
}

impl Feed {
    pub fn new(term: Term, max_changes: usize) -> Feed {
        let cursor = FeedCursor { term, sequence: 0 };
        Feed { subscribed: FxHashMap::default(), changes: VecDeque::new(), max_changes, cursor }
    }

    pub fn subscribe(&mut self, pages: impl Iterator<Item = PageNo>) -> FeedCursor {
        if self.subscribed.len() >= MAX_SUBSCRIBED_PAGES {
            // A gap in the feed voids every subscription.
            self.subscribed.clear();
            self.changes.clear();
            self.cursor.sequence += 1;
        }
        self.subscribed.extend(pages.map(|page| (page, ())));
        self.cursor
    }

    /// A try that writes the page is prepared at `proposal`.
    pub fn note_write(&mut self, page: PageNo, proposal: Time) {
        if !self.subscribed.is_empty()
            && self.subscribed.remove(&page).is_some()
            && !planted(Bug::CacheNotTold)
        {
            if self.changes.len() >= self.max_changes {
                self.changes.pop_front();
            }
            self.changes.push_back((page, proposal.previous()));
            self.cursor.sequence += 1;
        }
    }

    pub fn note_zero(&mut self, range: Range<PageNo>, proposal: Time) {
        keys_in(&self.subscribed, range).into_iter().for_each(|page| self.note_write(page, proposal));
    }

    /// Another home may write these pages from `since` on.
    pub fn note_departure(&mut self, leaves: impl Fn(PageNo) -> bool, since: Time) {
        let leaving: Vec<PageNo> = self.subscribed.keys().copied().filter(|&page| leaves(page)).collect();
        leaving.into_iter().for_each(|page| self.note_write(page, since));
    }

    /// A page's change may lie past `until`, and may never happen: a successor could then write the page sooner.
    pub fn notice(&self, since: FeedCursor, until: Promised) -> Notice {
        let promise = |&(page, held_until): &(PageNo, Time)| {
            (page, until.at_most(held_until).or_planted(Bug::NoticePastCeiling, held_until))
        };
        let new = self.cursor.sequence.checked_sub(since.sequence).filter(|_| since.term == self.cursor.term);
        let first = new.and_then(|new| self.changes.len().checked_sub(usize::try_from(new).ok()?));
        Notice {
            cursor: self.cursor,
            until,
            changed: first.map(|first| self.changes.range(first..).map(promise).collect()),
        }
    }
}
