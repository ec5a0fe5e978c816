//! Rebuilding a replica from its disk. Committed entries are applied as they are read, so memory stays bounded.

use std::collections::{BTreeSet, VecDeque};

use bytes::Bytes;
use holdfast_wire::comparison::Divergence;
use holdfast_wire::disk::{Entry, FileId, Members, Record, Remains};
use holdfast_wire::identity::History;
use holdfast_wire::ids::{GroupId, NodeId, Position, Term};
use holdfast_wire::space::PageNo;

use super::LooseEntries;
use super::repair::{Damage, Draft, Mending};
use super::replay::{Replay, apply_entries};
use crate::consensus::HardState;
use crate::host::Host;
use crate::log::Log;
use crate::machine::StateMachine;

/// What a [`Replica`](super::Replica) starts from: its base, and the records that follow it on the disk.
pub struct Stored<M> {
    pub(super) group: GroupId,
    /// As of the entries that are committed so far.
    pub machine: M,
    pub(super) log: Log,
    pub(super) applied: u64,
    pub(super) members: Members,
    pub(super) state: HardState,
    pub(super) blank: bool,
    /// The disk does not hold this state, or not readably.
    pub(super) needs_base: bool,
    pub(super) damage: Option<Damage<M>>,
    /// What was intact behind an unknown end of the log.
    pub loose: LooseEntries,
    /// Why it has halted, if it has.
    pub divergence: Option<Divergence>,
    pub(super) replay: Option<Box<Replay>>,
}

impl<M: StateMachine> Stored<M> {
    /// A replica of which the disk shows nothing.
    pub fn blank(group: GroupId, cx: &Host<M::Shared>) -> Stored<M> {
        let voters = M::first_voters(group, cx);
        let members = Members { voters, history: cx.identity.note.history.clone(), ..Members::default() };
        let damage = cx.health.disk_in_doubt.then_some(Damage::Unknown);
        Stored { needs_base: true, damage, ..Stored::from_base(group, Position::default(), members, cx) }
    }

    /// It starts empty, but in its own term, so that it joins no earlier history.
    pub(super) fn damaged(group: GroupId, term: Term, damage: Damage<M>, cx: &Host<M::Shared>) -> Stored<M> {
        let state = HardState { term, ..Default::default() };
        Stored { state, damage: Some(damage), ..Stored::blank(group, cx) }
    }

    /// A replica that storage has set aside. `salvaged` is what was read of it, and the pages of that which are wrong.
    pub fn set_aside(
        group: GroupId,
        remains: Remains,
        salvaged: Option<(Stored<M>, BTreeSet<PageNo>)>,
        cx: &mut Host<M::Shared>,
    ) -> Stored<M> {
        let draft = salvaged.map(|(Stored { mut machine, log, applied, members, .. }, lost)| {
            if !M::policy(group).is_small {
                cx.room.note_peak(group, machine.take_peak_pages(true));
            }
            let at = log.position(applied).expect("the applied entry is kept");
            Draft { machine, at, members, lost }
        });
        let mending = Mending::new(group, remains, draft);
        Stored::damaged(group, mending.term(), Damage::Mending(Box::new(mending)), cx)
    }

    pub(super) fn from_draft(
        group: GroupId,
        draft: Draft<M>,
        tail: VecDeque<Entry>,
        term: Term,
        vote: Option<NodeId>,
        damage: Damage<M>,
        cx: &Host<M::Shared>,
    ) -> Stored<M> {
        let mut stored = Stored::from_base(group, draft.at, draft.members, cx);
        stored.machine = draft.machine;
        tail.into_iter().for_each(|entry| stored.log.put(entry));
        stored.state.term = term.max(stored.log.last().term);
        stored.state.vote = vote;
        Stored { needs_base: true, damage: Some(damage), ..stored }
    }

    /// An empty machine as of `at`, into which the base's checkpoint is then [loaded](Stored::load_chunk).
    pub fn from_base(group: GroupId, at: Position, members: Members, cx: &Host<M::Shared>) -> Stored<M> {
        let mut log = Log::default();
        log.reset(at);
        let state = HardState { term: at.term, commit: at.index, ..Default::default() };
        let machine = M::empty(group, cx);
        Stored {
            group,
            machine,
            log,
            applied: at.index,
            members,
            state,
            blank: true,
            needs_base: false,
            damage: None,
            loose: LooseEntries::new(),
            divergence: None,
            replay: None,
        }
    }

    /// In place of all that follows the base: the replica starts from the log's outline, and is replayed as it runs.
    pub fn defer(&mut self, Remains { outline, state, .. }: Remains) {
        let replay = Replay::new(self.log.clone(), self.members.clone(), outline.last.index);
        self.replay = Some(Box::new(replay));
        self.applied = self.applied.max(outline.commit);
        let position = |index| outline.position(index).expect("the outline reaches from the base to its end");
        self.log.reset(position(self.applied));
        for index in self.applied + 1..=outline.last.index {
            self.log.put(Entry { at: position(index), reconfigures: false, data: Bytes::new() });
        }
        if let Some(Record::State { term, vote, blank, .. }) = state {
            self.state = HardState { term, vote, commit: self.applied };
            self.blank = blank;
        }
    }

    /// Whether its replay is [deferred](Stored::defer).
    pub fn is_deferred(&self) -> bool {
        self.replay.is_some()
    }

    /// Returns false if the chunk is malformed.
    pub fn load_chunk(&mut self, chunk: &[u8]) -> bool {
        self.machine.load(chunk).is_ok()
    }

    /// The same, for one that lies at this offset of the base.
    pub fn load_stored_chunk(&mut self, file: FileId, offset: u64, chunk: &[u8]) -> bool {
        self.machine.load_stored(file, offset, chunk).is_ok()
    }

    /// Whether the entry's term is later than any in the log so far.
    pub fn begins_term(&self, entry: &Entry) -> bool {
        entry.at.term > self.log.last().term
    }

    /// Returns false if the entry does not follow what was read before.
    pub fn load_entry(&mut self, entry: Entry) -> bool {
        let follows = (self.applied + 1..=self.log.last().index + 1).contains(&entry.at.index);
        if follows {
            self.log.put(entry);
        }
        follows
    }

    /// Returns false if it commits an entry that was not read.
    pub fn load_state(
        &mut self,
        term: Term,
        vote: Option<NodeId>,
        commit: u64,
        blank: bool,
        cx: &mut Host<M::Shared>,
    ) -> bool {
        if commit > self.log.last().index {
            return false;
        }
        apply_entries(&self.log, self.applied, commit, &mut self.members, &mut self.machine, cx);
        self.applied = self.applied.max(commit);
        self.log.trim(0, self.applied, cx.budget.log_bytes);
        self.state = HardState { term, vote, commit: self.applied };
        self.blank = blank;
        true
    }

    /// The history that its data belongs to.
    pub fn history(&self) -> &History {
        self.machine.own_view().map_or(&self.members.history, |view| &view.history)
    }

    /// A replica whose records pass their checksums and still make no sense.
    pub fn senseless(group: GroupId, cx: &Host<M::Shared>) -> Stored<M> {
        Stored::damaged(group, 0, Damage::Unknown, cx)
    }
}
