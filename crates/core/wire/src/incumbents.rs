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
use crate::status::{NodeStatus, ReplicaStatus, Standing};

/// The incarnations that vote in each group, at one look. A voter that is not admitted has none. Backups store this.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Incumbents(BTreeMap<GroupId, Vec<Option<Incarnation>>>);

impl Incumbents {
    /// From answers to one round of questions. A leader may have been deposed, so a group is known only if most of its voters
    /// answer as the incarnations that its leader admits.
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
        let leaders = replicas.values().filter(|it| it.standing == Standing::Leading);
        let backed = leaders.filter(|leader| {
            leader.members.has_quorum(|voter| {
                replicas.get(&(leader.group, voter)).is_some_and(|it| {
                    it.term == leader.term
                        && it.members.admission_of(voter) == leader.members.admission_of(voter)
                })
            })
        });
        let voters = |ReplicaStatus { members, .. }: &ReplicaStatus| {
            members.voters.iter().map(|&voter| Some(members.admission_of(voter)?.incarnation)).collect()
        };
        Incumbents(backed.map(|leader| (leader.group, voters(leader))).collect())
    }

    /// The first group of a cluster with so many homes of which the look has shown nothing.
    pub fn first_unknown(&self, homes: u32) -> Option<GroupId> {
        std::iter::once(GroupId::Root)
            .chain((0..homes).map(GroupId::Home))
            .find(|it| !self.0.contains_key(it))
    }

    /// Whether every group is known at both looks, and has all that it had at the `earlier`.
    pub fn continues(&self, earlier: &Incumbents) -> bool {
        !self.0.is_empty() && self.0.keys().eq(earlier.0.keys()) && self.first_break(earlier).is_none()
    }

    /// The first group that is known at both looks, and may have gone back since the `earlier`.
    pub fn first_break(&self, earlier: &Incumbents) -> Option<GroupId> {
        let is_broken = |group: &GroupId| {
            let (Some(now), Some(then)) = (self.0.get(group), earlier.0.get(group)) else { return false };
            let remaining = now.iter().filter(|it| it.is_some() && then.contains(it)).count();
            2 * remaining <= now.len().max(then.len())
        };
        let is_watched = |group: &GroupId| *group == GroupId::Root || !planted(Bug::OnlyTheRootEndsAChain);
        self.0.keys().copied().filter(is_watched).find(is_broken)
    }
}
