//! A replica that takes part in its group while its state is still being read from the disk.
//!
//! Raft starts from the log's outline: it knows the position of each entry that was not yet committed, and has a *placeholder* for its data.
//! So the replica is admitted, logs entries and votes like any other. Its machine takes no entry from Raft. It gets the checkpoint and the
//! disk's log, which has the new entries too, until that meets the entries that are still in memory.
//!
//! Until then the replica serves nobody, streams nothing, and takes no part in a recovery election, a repair or a comparison.

use holdfast_planted::{Bug, planted};
use holdfast_wire::disk::{Entry, Members, Record, ReplayPart};
use holdfast_wire::ids::NodeId;
use holdfast_wire::message::{ReplicaBody, ReplicaMessage};

use super::{Replica, membership};
use crate::consensus::Kind;
use crate::host::{Ending, Host};
use crate::log::Log;
use crate::machine::StateMachine;

/// How far the machine has got through the disk's log.
pub(super) struct Replay {
    /// The entries that were read last.
    log: Log,
    applied: u64,
    members: Members,
    /// Up to this index, Raft's log has only placeholders.
    last_placeholder: u64,
    /// Raft still has the base's members, since it has been given no later change.
    has_old_members: bool,
}

impl Replay {
    /// `log` and `members` are as of the base.
    pub fn new(log: Log, members: Members, last_placeholder: u64) -> Replay {
        Replay { applied: log.base().index, log, members, last_placeholder, has_old_members: true }
    }

    pub fn last_placeholder(&self) -> u64 {
        self.last_placeholder
    }

    /// Call for each entry that is put into Raft's log.
    pub fn note_entry(&mut self, entry: &Entry) {
        self.last_placeholder = self.last_placeholder.min(entry.at.index - 1);
    }

    /// Raft is about to be given a change of members. Returns whether it may have missed earlier ones.
    pub fn note_members(&mut self) -> bool {
        std::mem::take(&mut self.has_old_members)
    }

    fn apply_up_to<M: StateMachine>(&mut self, index: u64, machine: &mut M, cx: &mut Host<M::Shared>) {
        apply_entries(&self.log, self.applied, index, &mut self.members, machine, cx);
        self.applied = self.applied.max(index);
    }
}

/// Applies the entries after `applied`, up to `commit`.
pub(super) fn apply_entries<M: StateMachine>(
    log: &Log,
    applied: u64,
    commit: u64,
    members: &mut Members,
    machine: &mut M,
    cx: &mut Host<M::Shared>,
) {
    for entry in log.after(applied).take_while(|entry| entry.at.index <= commit) {
        if entry.reconfigures {
            *members = membership::decode(&entry.data);
        } else {
            machine.apply(entry, cx);
        }
    }
}

impl<M: StateMachine> Replica<M> {
    /// Whether its machine is still being read from the disk.
    pub fn is_replaying(&self) -> bool {
        self.core.replay.is_some()
    }

    /// Whether it replays, is not admitted, and hears no leader that could admit it.
    pub fn replays_alone(&self, cx: &Host<M::Shared>) -> bool {
        self.is_replaying() && !self.core.is_confirmed() && !self.election.has_live_leader(&self.core, cx)
    }

    /// Takes the next part of its checkpoint or its log.
    pub fn handle_replayed(&mut self, part: ReplayPart, cx: &mut Host<M::Shared>) {
        let known_commit = self.core.applied();
        let Some(replay) = &mut self.core.replay else { return };
        match part {
            ReplayPart::Chunk(_, file, offset, bytes)
                if self.machine.load_stored(file, offset, &bytes).is_ok() => {}
            ReplayPart::Record(Record::Entry { entry, .. })
                if (replay.applied + 1..=replay.log.last().index + 1).contains(&entry.at.index) =>
            {
                replay.log.put(entry)
            }
            ReplayPart::Record(Record::State { commit, .. }) if commit <= replay.log.last().index => {
                replay.apply_up_to(commit.min(known_commit), &mut self.machine, cx);
                replay.log.trim(0, replay.applied, cx.budget.log_bytes);
            }
            _ => cx.alarms.ending = cx.alarms.ending.or(Some(Ending::ReplayFailed)),
        }
    }

    /// All that the disk had a moment ago has been replayed. This ends the replay, unless later entries have left the memory since.
    pub fn end_replay(&mut self, cx: &mut Host<M::Shared>) {
        let Some(replay) = &self.core.replay else { return };
        let log = self.core.log();
        let seam = log.base().index.max(replay.last_placeholder);
        if replay.applied < seam && replay.log.position(seam) != log.position(seam) {
            if seam == replay.last_placeholder {
                cx.alarms.ending = cx.alarms.ending.or(Some(Ending::ReplayFailed));
            }
            return;
        }
        let mut replay = self.core.replay.take().expect("it replays");
        let log = self.core.raft.log_mut();
        log.trim(seam, seam, 0);
        if replay.log.position(seam).is_some() {
            log.prepend(&replay.log);
        }
        let applied = self.core.applied();
        apply_entries(self.core.log(), replay.applied, applied, &mut replay.members, &mut self.machine, cx);
        if replay.has_old_members {
            self.core.membership.skip_to(replay.members, &mut self.core.raft);
        }
        self.core.membership.read_log(&self.core.raft);
        tracing::info!(group = %self.core.group, index = applied, "replayed");
        self.note_peak(cx);
    }

    /// To a peer that asks for more than Raft does, it is as silent as a node that has yet to start.
    pub(super) fn handle_while_replaying(
        &mut self,
        from: NodeId,
        mut message: ReplicaMessage,
        cx: &mut Host<M::Shared>,
    ) {
        match &mut message.body {
            ReplicaBody::Raft(raft) if Kind::of(raft) != Some(Kind::TakeOver) => raft.compare = None,
            ReplicaBody::Copy { .. } => {}
            ReplicaBody::Probe { .. } if planted(Bug::ReplayingDiskIsWhole) => {}
            _ => return,
        }
        self.handle_as_member(from, message, cx);
    }

    pub(super) fn advance_replaying(&mut self, tick: bool, cx: &mut Host<M::Shared>) {
        self.advance_election(tick, cx);
        self.advance_log(tick, cx);
        if tick && self.core.is_leader() {
            self.pass_lead_on();
        }
    }

    /// It was elected since it may have the best log. Any voter that has taken all of that can serve sooner.
    fn pass_lead_on(&mut self) {
        let core = &mut self.core;
        let has_all =
            |node: &NodeId| *node != core.me && core.raft.matched(*node) == Some(core.raft.last_index());
        let mut heirs = Vec::from_iter(core.members().voters.iter().copied().filter(has_all));
        // One that is not fit may be replaying too, and then takes no notice.
        let is_fit = |node: &NodeId| core.peers.get(*node).is_some_and(|it| it.fit_since.is_some());
        if let Some(fit) = heirs.iter().copied().find(is_fit) {
            heirs = vec![fit];
        }
        heirs.into_iter().for_each(|heir| core.raft.tell_to_stand(heir));
    }
}
