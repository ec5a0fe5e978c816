//! A group's state as of a committed entry, but for some pages.

use std::collections::BTreeSet;

use holdfast_wire::disk::{Entry, Members};
use holdfast_wire::ids::{GroupId, Position};
use holdfast_wire::message::HeldState;
use holdfast_wire::space::PageNo;

use crate::host::Host;
use crate::machine::StateMachine;
use crate::replica::membership;

pub(crate) struct Draft<M> {
    pub machine: M,
    pub at: Position,
    pub members: Members,
    /// These may hold anything.
    pub lost: BTreeSet<PageNo>,
}

impl<M: StateMachine> Draft<M> {
    /// To be loaded from a stream.
    pub fn empty(group: GroupId, cx: &Host<M::Shared>) -> Draft<M> {
        let machine = M::empty(group, cx);
        Draft { machine, at: Position::default(), members: Members::default(), lost: BTreeSet::new() }
    }

    pub fn held(&self) -> HeldState {
        HeldState { at: self.at, members: self.members.clone(), lost_pages: self.lost.len() as u64 }
    }

    /// The entry must be committed.
    pub fn apply(&mut self, entry: &Entry, cx: &mut Host<M::Shared>) {
        assert_eq!(entry.at.index, self.at.index + 1, "a gap in the log");
        if entry.reconfigures {
            self.members = membership::decode(&entry.data);
        } else {
            self.machine.apply(entry, cx);
        }
        self.at = entry.at;
    }

    /// Takes those of the `wanted` pages that are lost here and not there.
    pub fn fill_from(&mut self, mut other: Draft<M>, mut wanted: Vec<PageNo>) {
        assert_eq!(self.at, other.at, "pages fit only as of the same entry");
        wanted.retain(|page| !other.lost.contains(page) && self.lost.remove(page));
        self.machine.take_pages(&mut other.machine, &wanted);
    }

    pub fn zero_lost_pages(&mut self) {
        self.lost.iter().for_each(|&page| self.machine.zero_page(page));
    }
}
