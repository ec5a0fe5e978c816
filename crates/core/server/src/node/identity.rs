//! A node's place among its own processes, and among the cluster's histories.
//!
//! The driver does its part. It lets through only what comes from a peer of the same history that is not known to be
//! replaced, keeps the [`Note`] on the disk, and stops the node when it has an [`Ending`].

use holdfast_wire::identity::{History, Kinship, ProcessId};
use holdfast_wire::ids::GroupId;
use holdfast_wire::layout::NodeInfo;
use holdfast_wire::levels::{InForce, Level};
use holdfast_wire::note::{Leavers, Note};

use super::{Ending, Node};
use crate::machine::Machine;

impl Node {
    /// To be written to the disk whenever it has changed. No round waits for that.
    pub fn note(&self) -> &Note {
        &self.cx.identity.note
    }

    /// The disk holds the note as it is now. The root counts on nothing that this has not confirmed.
    pub fn handle_noted(&mut self) {
        self.noted_version = self.cx.view.version;
    }

    /// What tells this run of the node from its earlier and later ones.
    pub fn process(&self) -> ProcessId {
        self.cx.identity.process
    }

    /// The version of the view in which the root registered this process. None until it has, in the present history.
    pub fn registered_at(&self) -> Option<u64> {
        self.cx.identity.registered_at
    }

    /// Why the driver must stop this node, if it must. From then on it sends and writes nothing.
    pub fn ending(&self) -> Option<Ending> {
        self.cx.alarms.ending
    }

    /// A peer knows of a later process of this node.
    pub fn handle_replaced(&mut self) {
        self.cx.alarms.ending = Some(Ending::Replaced);
    }

    /// The machine has been resumed from a snapshot, so this process may have forgotten what it has promised.
    pub fn handle_snapshot_resumed(&mut self) {
        self.cx.alarms.ending.get_or_insert(Ending::RolledBack);
    }

    /// Another node has this history. If it goes on from this node's, the driver must deliver nothing more from the old one.
    pub fn handle_history(&mut self, history: &History) {
        let cx = &mut self.cx;
        if cx.identity.note.history.kinship(history) == Kinship::Later {
            tracing::info!(%history, "joining a history");
            cx.inputs.identity.note.history.clone_from(history);
            // A forced root may have forgotten this process.
            cx.inputs.identity.registered_at = None;
            self.hosted_for = None;
        }
    }

    /// The cluster's level is at least this. The driver stops the node if its release does not speak that.
    pub fn handle_level(&mut self, level: InForce) {
        self.cx.inputs.identity.note.level = self.cx.identity.note.level.join(level);
    }

    /// The newest level that this node and its peers all speak. A cluster that began above it would shut one out, and its homes wait for that one.
    pub fn handle_common_level(&mut self, level: Level) {
        self.cx.shared.founding_level = level;
    }

    /// A history begins in the root's log, and nobody may hear of it before that is on a disk.
    pub(super) fn follow_own_root(&mut self) {
        if let Some(replica) = self.replicas.get(GroupId::Root).filter(|replica| replica.is_confirmed())
            && let Machine::Root(root) = &replica.machine
            && root.view().history != self.cx.identity.note.history
        {
            self.handle_history(&root.view().history.clone());
        }
    }

    /// A forced root that had forgotten this node may have given its number to another machine, which it must not replace.
    pub(super) fn process_to_register(&self) -> Option<ProcessId> {
        let config = &self.cx.shared.config;
        let view = &self.cx.view;
        let place = (config.id as usize).checked_sub(config.layout.nodes.len());
        let own = place.and_then(|place| config.added.get(place));
        let is_anothers =
            own.zip(view.nodes.get(config.id as usize)).is_some_and(|(own, it)| own.address != it.address);
        // A twin may report once more before its driver stops it.
        (!self.cx.identity.is_registered() && !is_anothers && self.cx.alarms.ending.is_none())
            .then_some(self.cx.identity.process)
    }

    pub(super) fn forgotten_nodes(&self) -> Vec<NodeInfo> {
        let config = &self.cx.shared.config;
        let view = &self.cx.view;
        let note = &self.cx.identity.note;
        let known = std::cmp::max_by_key(&config.added, &note.added, |added| added.len());
        let is_forgotten = config.layout.nodes.len() + known.len() > view.nodes.len();
        if is_forgotten && view.history.generation() > 0 { known.clone() } else { Vec::new() }
    }

    pub(super) fn take_note_of_view(&mut self) {
        let history = self.cx.view.history.clone();
        self.handle_history(&history);
        self.handle_level(self.cx.view.level);
        let cx = &mut self.cx;
        let added = &cx.view.nodes[cx.shared.config.layout.nodes.len()..];
        if !cx.identity.note.added.starts_with(added) {
            cx.inputs.identity.note.added = added.to_vec();
        }
        if cx.view.root.changed_at > cx.identity.note.root_changed_at {
            cx.inputs.identity.note.root_changed_at = cx.view.root.changed_at;
            cx.inputs.identity.note.root_members.clone_from(&cx.inputs.view.root.members);
        }
        if cx.view.root.wanted.len() == 1 && cx.view.ordered_at > cx.identity.note.leavers.as_of {
            let leavers = cx.view.duties.iter().filter(|(_, duty)| !duty.stays()).map(|(&node, _)| node);
            cx.inputs.identity.note.leavers = Leavers { as_of: cx.view.ordered_at, nodes: leavers.collect() };
        }
        if cx.view.restoring_as_of > cx.identity.note.restore_mark.as_of {
            cx.inputs.identity.note.restore_mark = cx.view.restore_mark();
        }
        if cx.view.has_replaced(cx.me(), cx.identity.process, cx.identity.last_registered_at) {
            cx.alarms.ending = Some(Ending::Replaced);
        } else if cx.view.history == cx.identity.note.history {
            // It may have been registered only by a replica of the root that was wrong.
            let own = cx.view.processes.get(&cx.me()).filter(|it| it.process == cx.identity.process);
            cx.inputs.identity.registered_at = own.map(|it| it.version);
            cx.inputs.identity.last_registered_at =
                cx.identity.registered_at.or(cx.identity.last_registered_at);
        }
        if let Some(registered_at) = cx.identity.registered_at {
            let (is_on, version) = (cx.view.root.trusts_disks, cx.view.version);
            let unseen_until = cx.view.ordered_at.max(registered_at);
            cx.inputs.identity.note.trust.follow(is_on, version, unseen_until);
        }
        let members = Some(&cx.view.root.members).filter(|members| members.contains(&cx.me()));
        let starts = members.into_iter().flatten().filter_map(|&node| cx.view.registered_at(node));
        // It goes back too, for an operator who has put every directory back on purpose. But a view that is older than this
        // process may be a twin's.
        let known = Some(cx.identity.note.last_start).filter(|_| !cx.identity.is_registered());
        cx.inputs.identity.note.last_start = starts.chain(known).max().unwrap_or_default();
    }
}
