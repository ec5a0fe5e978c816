//! Every entry that was ever written, as a tree. A term has one leader, so a position names an entry and the log that it ends.

use std::fmt;

pub const MAX_NODES: usize = 7;

pub type Node = u8;
pub type Term = u8;
/// Counts a node's incarnations. They are only ever compared for equality, as random names would be.
pub type Incarnation = u8;
/// Counts a node's directories, as a random id would tell them apart. Always 0 unless the disks are honest.
pub type Directory = u8;
/// A place in the order in which the root registered processes. Always 0 in a scope without the registry.
pub type Start = u8;

/// A set of nodes, or of processes.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct Set(pub(super) u16);

impl Set {
    /// The set of these numbers, each below 16.
    pub const fn of(mut members: &[u8]) -> Set {
        let mut bits = 0;
        while let [first, rest @ ..] = members {
            bits |= 1 << *first;
            members = rest;
        }
        Set(bits)
    }

    /// The numbers below `count`.
    pub const fn first(count: u8) -> Set {
        Set((1 << count) - 1)
    }

    pub(super) fn has(self, member: u8) -> bool {
        self.0 >> member & 1 == 1
    }

    pub(super) fn with(self, member: u8) -> Set {
        Set(self.0 | 1 << member)
    }

    pub(super) fn without(self, member: u8) -> Set {
        Set(self.0 & !(1 << member))
    }

    pub(super) fn union(self, other: Set) -> Set {
        Set(self.0 | other.0)
    }

    pub(super) fn minus(self, other: Set) -> Set {
        Set(self.0 & !other.0)
    }

    pub(super) fn len(self) -> u32 {
        self.0.count_ones()
    }

    pub(super) fn iter(self) -> impl Iterator<Item = u8> {
        (0..(u16::BITS - self.0.leading_zeros()) as u8).filter(move |&member| self.has(member))
    }

    pub(super) fn covers(self, other: Set) -> bool {
        other.minus(self).0 == 0
    }

    pub(super) fn is_quorum_of(self, voters: Set) -> bool {
        Set(self.0 & voters.0).len() > voters.len() / 2
    }

    pub(super) fn meets(self, other: Set) -> bool {
        self.0 & other.0 != 0
    }

    pub(super) fn overlaps_every_quorum_of(self, voters: Set) -> bool {
        !voters.minus(self).is_quorum_of(voters)
    }
}

impl FromIterator<u8> for Set {
    fn from_iter<I: IntoIterator<Item = u8>>(members: I) -> Set {
        members.into_iter().fold(Set::default(), Set::with)
    }
}

impl fmt::Debug for Set {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.debug_set().entries(self.iter()).finish()
    }
}

/// Ordered as Raft orders logs: the greater is more up to date.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Position {
    /// The term of the leader that wrote the entry.
    pub term: Term,
    /// Its place in the log, from 1.
    pub index: u8,
}

/// The empty log.
pub const ORIGIN: Position = Position { term: 0, index: 0 };

impl fmt::Debug for Position {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}.{}", self.term, self.index)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Members {
    pub voters: Set,
    pub learners: Set,
    pub removed: Set,
    /// Joint consensus: a voter that leaves and the one that takes its place, who count as one if both agree.
    pub swap: Option<(Node, Node)>,
    /// The entry that made these the members.
    pub at: Position,
    /// Which of the scope's moves that entry was a step of.
    pub moves_done: u8,
}

impl Members {
    pub fn all(&self) -> Set {
        self.voters.union(self.learners)
    }

    pub fn has_quorum_in(&self, nodes: Set) -> bool {
        match self.swap {
            None => nodes.is_quorum_of(self.voters),
            Some((leaver, heir)) => {
                nodes.is_quorum_of(self.voters.without(heir))
                    && nodes.is_quorum_of(self.voters.without(leaver))
            }
        }
    }

    pub fn has_quorum_without(&self, nodes: Set) -> bool {
        self.has_quorum_in(self.voters.minus(nodes))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Admission {
    pub incarnation: Incarnation,
    pub started: Start,
    pub at: Position,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Kind {
    #[default]
    Empty,
    Write,
    Admits,
    /// The first entry of the winner of a recovery election.
    AdmitsVoters,
    Reconfigures,
    SwitchesTrust,
}

/// An entry, with what the log that ends in it adds up to.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Entry {
    pub at: Position,
    pub kind: Kind,
    /// The last entry of an earlier term in this log.
    pub base: Position,
    /// The last entry in this log that admits or reconfigures.
    pub last_change: Position,
    /// The last change that its leader had applied. Whoever has this entry has applied that one too.
    pub applied: Position,
    pub members: Members,
    pub admitted: [Option<Admission>; MAX_NODES],
    /// The directory of each member's last admission, which outlasts that admission.
    pub directories: [Option<Directory>; MAX_NODES],
    pub trusts_disks: bool,
    /// For a write: who has told the client that it holds it.
    pub holders: Set,
}

impl Entry {
    pub fn admit(&mut self, node: Node, incarnation: Incarnation, started: Start, directory: Directory) {
        self.directories[usize::from(node)] = Some(directory);
        self.admitted[usize::from(node)] = Some(Admission { incarnation, started, at: self.at });
    }

    pub fn previous(&self) -> Position {
        let index = self.at.index.saturating_sub(1);
        if index == self.base.index { self.base } else { Position { index, ..self.at } }
    }
}

/// In the order of their positions.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Tree(Vec<Entry>);

impl Tree {
    pub fn new(voters: Set) -> Tree {
        Tree(vec![Entry { members: Members { voters, ..Members::default() }, ..Entry::default() }])
    }

    pub fn entries(&self) -> &[Entry] {
        &self.0
    }

    fn place(&self, at: Position) -> usize {
        self.0.partition_point(|entry| entry.at < at)
    }

    /// Adds an entry of `term` to the log that ends at `last`, for the caller to fill in.
    pub fn append(&mut self, last: Position, term: Term, kind: Kind, applied: Position) -> &mut Entry {
        let at = Position { term, index: last.index + 1 };
        let mut entry = Entry { at, kind, applied, holders: Set::default(), ..self[last] };
        if last.term != term {
            entry.base = last;
        }
        if !matches!(kind, Kind::Empty | Kind::Write) {
            entry.last_change = at;
        }
        let place = self.place(at);
        self.0.insert(place, entry);
        &mut self.0[place]
    }

    /// Whether the log that ends at `last` has the entry at `at`.
    pub fn holds(&self, mut last: Position, at: Position) -> bool {
        while last.term > at.term {
            last = self[last].base;
        }
        last.term == at.term && last.index >= at.index
    }

    /// The log that ends at `last` and its prefixes, longest first, without the empty one.
    pub fn prefixes(&self, last: Position) -> impl Iterator<Item = Position> {
        std::iter::successors(Some(last), |&at| Some(self[at].previous())).take_while(|&at| at != ORIGIN)
    }

    pub fn remove_term(&mut self, term: Term) {
        self.0.retain(|entry| entry.at.term != term);
    }

    pub fn writes_of(&mut self, term: Term) -> impl Iterator<Item = &mut Entry> {
        self.0.iter_mut().filter(move |entry| entry.at.term == term && entry.kind == Kind::Write)
    }
}

impl std::ops::Index<Position> for Tree {
    type Output = Entry;

    fn index(&self, at: Position) -> &Entry {
        &self.0[self.place(at)]
    }
}
