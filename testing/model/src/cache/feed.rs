//! A leader's feed of changed pages, after `home/feed.rs`.

use smallvec::SmallVec;

use crate::cluster::{Rule, Rules, Time};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub struct Cursor {
    pub term: u8,
    pub sequence: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub enum Change {
    /// The model's page held until this time.
    Ours(Time),
    Other,
}

pub type Changes = SmallVec<[Change; 4]>;

#[derive(Clone, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub struct Notice {
    pub cursor: Cursor,
    pub until: Time,
    /// The entries that end at the cursor. None if the feed does not reach back to where it was asked from.
    pub changed: Option<Changes>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Feed {
    pub is_subscribed: bool,
    /// The last entries. The newest is at `sequence`.
    changes: Changes,
    pub sequence: u8,
}

impl Feed {
    pub fn push(&mut self, change: Change, max_changes: usize) {
        if self.changes.len() == max_changes {
            self.changes.remove(0);
        }
        self.changes.push(change);
        self.sequence += 1;
    }

    /// The page may be written at `time`.
    pub fn note_write(&mut self, time: Time, max_changes: usize) {
        if std::mem::take(&mut self.is_subscribed) {
            self.push(Change::Ours(time.previous()), max_changes);
        }
    }

    /// The answer to an ask from as far back as the feed reaches.
    pub fn notice(&self, term: u8, until: Time, rules: Rules) -> Notice {
        let cap = |&change| match change {
            Change::Ours(time) if rules.has(Rule::NoticeStopsAtTheCeiling) => Change::Ours(time.min(until)),
            change => change,
        };
        let changed = Some(self.changes.iter().map(cap).collect());
        Notice { cursor: Cursor { term, sequence: self.sequence }, until, changed }
    }
}

impl Notice {
    /// What would have been sent for an ask that lacked only so many entries. None: one that the feed could not serve.
    pub fn with_last(&self, entries: Option<usize>) -> Notice {
        let last = |(all, count): (&Changes, usize)| all[all.len() - count..].into();
        Notice { changed: self.changed.as_ref().zip(entries).map(last), ..*self }
    }
}
