//! A home's Raft group: what its log has built, the uncommitted tail, and the leader of each term.

use smallvec::{SmallVec, smallvec};

use super::leader::Leader;
use super::{Rules, Time, TryNo, Version};

/// How a try ends, at all of its participants alike.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Decision {
    /// Its writes take effect at this time.
    Commit(Time),
    /// None of them does.
    Abort,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Access {
    Read,
    Write,
    /// Of a range that has the page in it, and pages of other slots. So it may come to a home that does not hold the page.
    Zero,
}

impl Access {
    pub fn changes_page(self, tenure: Tenure) -> bool {
        self == Access::Write || (self == Access::Zero && tenure.is_held())
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Yes {
    pub by: TryNo,
    pub proposal: Time,
    pub access: Access,
}

/// Names one stream of a slot's pages. A later one has a greater name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub struct Shipment {
    pub by_move: u8,
    pub term: u8,
    pub attempt: u8,
}

/// Whether the home holds the page's slot, as in `home/ownership.rs`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Tenure {
    Never,
    Arriving { shipment: Shipment, parts: u8 },
    Held { by_move: u8, since: Time },
    Given { by_move: u8, from: Time, since: Time, kept: bool },
}

impl Tenure {
    pub const FROM_THE_START: Tenure = Tenure::Held { by_move: 0, since: Time::ZERO };

    pub fn is_held(self) -> bool {
        matches!(self, Tenure::Held { .. })
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Entry {
    Prepare(Yes),
    Decide(TryNo, Decision),
    Tenure(Tenure),
}

/// What the committed log has built.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Stored {
    pub ceiling: Time,
    pub page: Version,
    pub prepared: SmallVec<[Yes; 2]>,
    pub tenure: Tenure,
}

impl Stored {
    pub fn yes_of(&self, by: TryNo) -> Option<Yes> {
        self.prepared.iter().copied().find(|yes| yes.by == by)
    }

    fn apply(&mut self, entry: Entry) {
        match entry {
            Entry::Prepare(yes) => self.prepared.push(yes),
            Entry::Decide(by, decision) => {
                if let Decision::Commit(time) = decision
                    && self.yes_of(by).is_some_and(|yes| yes.access.changes_page(self.tenure))
                {
                    self.page = Version { time: time.max(self.page.time), value: Some(by) };
                }
                self.prepared.retain(|yes| yes.by != by);
            }
            Entry::Tenure(tenure) => self.tenure = tenure,
        }
    }
}

/// `X` is what a model adds to each leader's memory.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Home<X> {
    pub stored: Stored,
    /// What the current leader has logged, and no majority has yet.
    pub tail: SmallVec<[Entry; 2]>,
    /// By term. All but the last are deposed, and never learn it.
    pub leaders: SmallVec<[Leader<X>; 2]>,
}

impl<X: Default> Home<X> {
    pub fn new(tenure: Tenure, rules: Rules) -> Home<X> {
        let stored = Stored {
            ceiling: Time::of_stamp(1),
            page: Version::default(),
            prepared: SmallVec::new(),
            tenure,
        };
        Home { leaders: smallvec![Leader::new(Time::ZERO, &stored, rules)], tail: SmallVec::new(), stored }
    }

    pub fn term(&self) -> usize {
        self.leaders.len() - 1
    }

    pub fn current(&mut self) -> &mut Leader<X> {
        self.leaders.last_mut().expect("a home has a leader")
    }

    /// What a deposed leader logs reaches no majority.
    pub fn log(&mut self, term: usize, entry: Entry) {
        if term == self.term() {
            self.tail.push(entry);
        }
    }

    /// How many entries there are up to the first that a leader waits for. It waits for no decision, so nothing is lost by
    /// committing those only with a later entry, or at an election.
    pub fn awaited_entries(&self) -> Option<usize> {
        self.tail.iter().position(|entry| !matches!(entry, Entry::Decide(..))).map(|place| place + 1)
    }

    /// The first `count` entries of the tail are committed, and the current leader applies them.
    pub fn replicate(&mut self, count: usize) {
        for _ in 0..count {
            let entry = self.tail.remove(0);
            self.stored.apply(entry);
            self.current().apply(entry);
        }
    }

    pub fn replicate_all(&mut self) {
        self.replicate(self.tail.len());
    }

    /// The first `kept` entries of the tail are committed, which their leader never learns. The rest is lost.
    pub fn depose(&mut self, kept: usize) {
        for entry in std::mem::take(&mut self.tail).into_iter().take(kept) {
            self.stored.apply(entry);
        }
    }
}
