//! A group's state as of a committed entry, but for some pages.

use std::collections::BTreeSet;

use crate::context::Context;
use crate::disk::{Entry, Members, Position};
use crate::ids::GroupId;
use crate::message::HeldState;
use crate::replica::{Machine, membership};
use crate::space::PageNo;
use crate::time::Time;

pub(crate) struct Draft {
    pub machine: Machine,
    pub at: Position,
    pub members: Members,
    /// These may hold anything.
    pub lost: BTreeSet<PageNo>,
}

impl Draft {
    /// To be loaded from a stream.
    pub fn empty(group: GroupId, cx: &Context) -> Draft {
        let machine = Machine::empty(group, cx);
        Draft { machine, at: Position::default(), members: Members::default(), lost: BTreeSet::new() }
    }

    pub fn held(&self) -> HeldState {
        HeldState { at: self.at, members: self.members.clone(), lost_pages: self.lost.len() as u64 }
    }

    /// The entry must be committed.
    pub fn apply(&mut self, entry: &Entry, cx: &mut Context) {
        assert_eq!(entry.at.index, self.at.index + 1, "a gap in the log");
        if entry.reconfigures {
            self.members = membership::decode(&entry.data);
        } else {
            self.machine.apply(&entry.data, cx);
        }
        self.at = entry.at;
    }

    /// Takes those of the `wanted` pages that are lost here and not there.
    pub fn fill_from(&mut self, mut other: Draft, mut wanted: Vec<PageNo>) {
        assert_eq!(self.at, other.at, "pages fit only as of the same entry");
        wanted.retain(|page| !other.lost.contains(page) && self.lost.remove(page));
        if let (Some(ours), Some(theirs)) = (self.machine.as_home(), other.machine.as_home()) {
            ours.state.get().take_pages(theirs.state.get(), &wanted);
        }
    }

    pub fn zero_lost_pages(&mut self) {
        if let Some(home) = self.machine.as_home() {
            self.lost.iter().for_each(|&page| home.state.get().pages.write(page, 0, &[], Time::ZERO));
        }
    }
}
