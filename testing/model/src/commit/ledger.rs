//! A home's replicated state, and the log entries that change it.

use super::marks::{Mark, Marks, Settled};
use super::{Rule, Scope};

pub const MAX_HOMES: usize = 3;
pub const MAX_TRIES: usize = 2;
/// The home that asks the others for their marks.
pub const ASKER: usize = 0;

pub type Time = u8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub enum Decision {
    Commit(Time),
    Abort,
}

/// What a participant holds of a try. An abort leaves nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Record {
    #[default]
    None,
    Prepared(Time),
    Committed(Time),
}

/// What the witness holds of a try's id.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Bits {
    pub closed: bool,
    pub committed: bool,
    pub forgotten: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Entry {
    Yes(usize, Time),
    Decide(usize, Decision),
    Close(usize),
    ForgetOutcome(usize),
    ForgetCommit(usize, Marks),
    ForgetWith(Mark),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Ledger {
    pub records: [Record; MAX_TRIES],
    pub bits: [Bits; MAX_TRIES],
    pub marks: Settled,
}

impl Ledger {
    pub fn apply(&mut self, scope: &Scope, entry: Entry) {
        match entry {
            Entry::Yes(attempt, proposal) => self.records[attempt] = Record::Prepared(proposal),
            Entry::Decide(attempt, Decision::Abort) => self.records[attempt] = Record::None,
            Entry::Decide(attempt, Decision::Commit(time)) => {
                self.records[attempt] = Record::Committed(time);
                self.bits[attempt].committed = !self.bits[attempt].forgotten;
            }
            Entry::Close(attempt) => self.bits[attempt].closed = true,
            Entry::ForgetOutcome(attempt) => self.bits[attempt] = Bits { forgotten: true, ..Bits::default() },
            Entry::ForgetCommit(attempt, marks) => {
                self.records[attempt] = Record::None;
                if scope.obeys(Rule::MarksAreKeptWithTheState) {
                    self.marks.merge_all(scope, marks);
                }
            }
            Entry::ForgetWith(mark) => {
                self.marks.merge(scope, mark);
                for (attempt, record) in self.records.iter_mut().enumerate() {
                    let mut others = (0..scope.homes).filter(|&home| home != ASKER);
                    if let Record::Committed(time) = *record
                        && others.all(|home| self.marks.covers(home, attempt, time))
                    {
                        *record = Record::None;
                    }
                }
            }
        }
    }

    pub fn proposal(&self, attempt: usize) -> Option<Time> {
        match self.records[attempt] {
            Record::Prepared(proposal) => Some(proposal),
            _ => None,
        }
    }
}
