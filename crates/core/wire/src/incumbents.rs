//! How an outsider tells that no group has gone back between two looks at the cluster.
//!
//! A group loses what it has committed only in a recovery election, whatever led to that: old disks, the operator's word, or a
//! cluster that was put back. Most of its voters take part, and each becomes a new [`Incarnation`], whose name no disk can repeat.
//!
//! > **Invariant.** While most of a group's voters are the same incarnations, it has everything that it had.
//!
//! `testing/model/src/pasts.rs` shows that each rule is needed.

use std::collections::BTreeMap;

use holdfast_planted::{Bug, planted};
use serde::{Deserialize, Serialize};

use crate::identity::Incarnation;
use crate::ids::{GroupId, NodeId};
use crate::status::{NodeStatus, ReplicaStatus};

/// The incarnations that vote in each group, at one look. A voter that is not admitted has none. Backups store this.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Incumbents(BTreeMap<GroupId, Vec<Option<Incarnation>>>);

impl Incumbents {
    /// From answers to one round of questions. Any replica may have been left behind, a leader too. So a group is known only if most
    /// of its voters answer as the incarnations that one replica admits.
    pub fn of<'a>(statuses: impl Iterator<Item = &'a NodeStatus>) -> Incumbents {
        let mut replicas = BTreeMap::<(GroupId, NodeId), &ReplicaStatus>::new();
        for status in statuses {
            let counts = |replica: &&ReplicaStatus| {
                let own = replica.members.admission_of(status.node);
                replica.standing.is_confirmed()
                    && own.is_some_and(|it| it.incarnation.process == status.process)
            };
            replicas.extend(status.replicas.iter().filter(counts).map(|it| ((it.group, status.node), it)));
        }
        let is_backed = |speaker: &&ReplicaStatus| {
            speaker.members.has_quorum(|voter| {
                replicas.get(&(speaker.group, voter)).is_some_and(|it| {
                    it.term == speaker.term
                        && it.members.admission_of(voter) == speaker.members.admission_of(voter)
                })
            })
        };
        // Of each group's, the last counts.
        let mut backed = Vec::from_iter(replicas.values().copied().filter(is_backed));
        backed.sort_by_key(|it| it.applied);
        let voters = |ReplicaStatus { members, .. }: &ReplicaStatus| {
            members.voters.iter().map(|&voter| Some(members.admission_of(voter)?.incarnation)).collect()
        };
        let mut groups = BTreeMap::new();
        groups.extend(backed.into_iter().map(|it| (it.group, voters(it))));
        Incumbents(groups)
    }

    /// The first group of a cluster with so many homes of which the look has shown nothing.
    pub fn first_unknown(&self, homes: u32) -> Option<GroupId> {
        std::iter::once(GroupId::Root)
            .chain((0..homes).map(GroupId::Home))
            .find(|it| !self.0.contains_key(it))
    }

    /// Whether each group that either look knows has all that it had at the `earlier`.
    pub fn continues(&self, earlier: &Incumbents) -> bool {
        !self.0.is_empty() && self.first_break(earlier).is_none()
    }

    /// The first group that may have gone back since the `earlier` look, or that only one of the two knows.
    pub fn first_break(&self, earlier: &Incumbents) -> Option<GroupId> {
        let is_broken = |group: &GroupId| {
            let (Some(now), Some(then)) = (self.0.get(group), earlier.0.get(group)) else { return true };
            let remaining = now.iter().filter(|it| it.is_some() && then.contains(it)).count();
            2 * remaining <= now.len().max(then.len())
        };
        let is_watched = |group: &GroupId| *group == GroupId::Root || !planted(Bug::OnlyTheRootEndsAChain);
        self.0.keys().chain(earlier.0.keys()).copied().filter(is_watched).find(is_broken)
    }
}
