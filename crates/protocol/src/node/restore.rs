//! Starting a node from what its disk holds.

use std::collections::BTreeMap;

use bytes::Bytes;

use super::Node;
use crate::context::{Config, Context};
use crate::disk::{Record, Replay};
use crate::ids::GroupId;
use crate::replica::{Replica, Stored};
use crate::time::Now;

/// A node that is reading its disk. With an empty disk, call [`Restore::finish`] at once.
pub struct Restore {
    cx: Context,
    groups: BTreeMap<GroupId, Stored>,
}

impl Restore {
    pub fn new(config: Config) -> Restore {
        Restore { cx: Context::new(config), groups: BTreeMap::new() }
    }

    pub fn finish(mut self, now: Now) -> Node {
        let start = |(group, stored)| (group, Replica::start(stored, &mut self.cx));
        let replicas = self.groups.into_iter().map(start).collect();
        Node::new(self.cx, replicas, now)
    }
}

impl Replay for Restore {
    fn record(&mut self, record: Record) {
        let stored = self.groups.get_mut(&record.group());
        match (record, stored) {
            (Record::Base { group, at, members, .. }, _) => {
                self.groups.insert(group, Stored::from_base(group, at, members, &self.cx));
            }
            (Record::Drop { group }, _) => drop(self.groups.remove(&group)),
            (Record::Entry { entry, .. }, Some(stored)) => stored.load_entry(entry),
            (Record::State { term, vote, commit, blank, .. }, Some(stored)) => {
                stored.load_state(term, vote, commit, blank, &mut self.cx);
            }
            (_, None) => {}
        }
    }

    fn chunk(&mut self, group: GroupId, bytes: Bytes) {
        if self.groups.get_mut(&group).is_some_and(|stored| !stored.load_chunk(&bytes)) {
            self.checkpoint_damaged(group);
        }
    }

    fn checkpoint_damaged(&mut self, group: GroupId) {
        tracing::warn!(%group, "the checkpoint is damaged; this replica starts empty and is repaired from its peers");
        self.groups.insert(group, Stored::blank(group, &self.cx));
    }

    fn log_damaged(&mut self, group: GroupId) {
        tracing::warn!(%group, "the log is damaged; this replica is repaired from its peers");
        self.groups.entry(group).or_insert_with(|| Stored::blank(group, &self.cx)).mark_damaged();
    }
}
