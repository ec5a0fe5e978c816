//! What the operator can tell from the nodes' statuses about [absentees](crate::view::absentees).

use std::collections::{BTreeMap, BTreeSet};

use crate::ids::{GroupId, NodeId, Position};
use crate::status::{NodeStatus, ReplicaStatus, Standing};
use crate::view::View;
use crate::view::absentees::Word;

impl Word {
    /// `statuses` are from all the nodes that answer.
    pub fn new<'a>(gone: Vec<NodeId>, statuses: impl Iterator<Item = &'a NodeStatus>) -> Word {
        let mut word = Word { gone, shown: BTreeMap::new(), last: Position::default() };
        for status in statuses {
            word.shown.insert(status.node, status.process);
            let root = status.replicas.iter().find(|replica| replica.group == GroupId::Root);
            word.last = root.map_or(word.last, |root| root.last.max(word.last));
        }
        word
    }
}

impl View {
    /// The nodes that do not answer, and that some group without a leader waits for although a quorum of its voters does answer.
    pub fn awaited<'a>(&self, statuses: impl Iterator<Item = &'a NodeStatus>) -> BTreeSet<NodeId> {
        let mut answering = BTreeSet::new();
        let mut groups = BTreeMap::<GroupId, Vec<&ReplicaStatus>>::new();
        for status in statuses {
            answering.insert(status.node);
            status.replicas.iter().for_each(|replica| groups.entry(replica.group).or_default().push(replica));
        }
        let mut awaited = BTreeSet::new();
        for (group, _) in self.groups() {
            let replicas = groups.remove(&group).unwrap_or_default();
            if replicas.iter().any(|it| it.standing == Standing::Leading) {
                continue;
            }
            let best = replicas.iter().max_by_key(|it| (it.last, it.applied));
            let Some(best) = best.filter(|it| it.members.has_quorum(|voter| answering.contains(&voter)))
            else {
                // No home can go on without the root, whoever is given up.
                if group == GroupId::Root { break } else { continue }
            };
            awaited.extend(&best.electors);
            if group == GroupId::Root && best.members.voters.len() == 1 {
                awaited.extend(self.staying());
            }
        }
        &awaited - &answering
    }
}
