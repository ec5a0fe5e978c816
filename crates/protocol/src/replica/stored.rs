//! Rebuilding a replica from its disk. Committed entries are applied as they are read, so memory stays bounded.

use raft::eraftpb::HardState;

use super::codec::raft_id;
use super::log::Log;
use super::{Machine, membership};
use crate::context::Context;
use crate::disk::{Entry, Members, Position};
use crate::ids::{GroupId, NodeId, Term};

pub(crate) struct Stored {
    pub(super) group: GroupId,
    pub(super) machine: Machine,
    pub(super) log: Log,
    pub(super) applied: u64,
    pub(super) members: Members,
    pub(super) state: HardState,
    pub(super) blank: bool,
    /// The disk does not hold this state, or not readably.
    pub(super) needs_base: bool,
}

impl Stored {
    /// A replica with nothing on its disk.
    pub fn blank(group: GroupId, cx: &Context) -> Stored {
        let layout = &cx.config.layout;
        let voters = match group {
            GroupId::Root => layout.place_root(),
            GroupId::Home(home) => layout.place_homes().into_iter().nth(home as usize).unwrap_or_default(),
        };
        let members = Members { voters, learners: Vec::new() };
        Stored { needs_base: true, ..Stored::from_base(group, Position::default(), members, cx) }
    }

    pub fn from_base(group: GroupId, at: Position, members: Members, cx: &Context) -> Stored {
        let mut log = Log::default();
        log.reset(at);
        let state = HardState { term: at.term, commit: at.index, ..Default::default() };
        let machine = Machine::empty(group, cx);
        Stored { group, machine, log, applied: at.index, members, state, blank: true, needs_base: false }
    }

    /// Returns false if the chunk is malformed.
    pub fn load_chunk(&mut self, chunk: &[u8]) -> bool {
        self.machine.load(chunk).is_ok()
    }

    pub fn load_entry(&mut self, entry: Entry) {
        if !self.needs_base && (self.applied + 1..=self.log.last().index + 1).contains(&entry.at.index) {
            self.log.put(entry);
        } else {
            self.mark_damaged();
        }
    }

    pub fn load_state(
        &mut self,
        term: Term,
        vote: Option<NodeId>,
        commit: u64,
        blank: bool,
        cx: &mut Context,
    ) {
        if self.needs_base || commit > self.log.last().index {
            return self.mark_damaged();
        }
        for entry in self.log.after(self.applied).take_while(|entry| entry.at.index <= commit) {
            if entry.reconfigures {
                self.members = membership::decode(&entry.data);
            } else {
                self.machine.apply(&entry.data, cx);
            }
        }
        self.applied = self.applied.max(commit);
        self.log.trim(0, self.applied, cx.log_budget_bytes);
        self.state =
            HardState { term, vote: vote.map_or(0, raft_id), commit: self.applied, ..Default::default() };
        self.blank = blank;
    }

    /// What was read so far is kept, but the replica no longer vouches for anything.
    pub fn mark_damaged(&mut self) {
        self.blank = true;
        self.needs_base = true;
    }
}
