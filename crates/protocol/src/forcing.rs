//! `holdfast force`: the operator's word that a group which has lost its majority goes on from one replica.
//!
//! A home is forced through the root, which gives each such order a [generation](crate::identity::generation) of its own. So
//! of two orders the later wins, whatever the replicas knew of each other. The root has nobody above it, so forcing it begins a
//! branch of the [history](crate::identity::History), and two branches never meet.
//!
//! A home's order takes effect when the root hears from the forced replica. If the home first shows that it has a majority after
//! all, the order is withdrawn. Otherwise a survivor that fell silent could come back days later, and undo all that was done since.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::disk::Position;
use crate::identity::{ProcessId, generation};
use crate::ids::{Epoch, GroupId, HomeId, NodeId, Term};
use crate::layout::NodeInfo;
use crate::message::Outcome;
use crate::orders::{Order, Step};
use crate::status::{NodeStatus, ReplicaStatus};
use crate::time::Time;
use crate::view::{Moved, View};

/// Far more versions, epochs and stamps than a forced root can have lost, once it has taken in what the nodes knew.
pub(crate) const FORCED_LEAP: u64 = 1 << 32;

/// A time less than half a leap before `time`. It seldom changes, so a node can keep it on its disk.
pub(crate) fn milestone_before(time: Time) -> Time {
    Time::of_stamp(time.stamp_count() - time.stamp_count() % (FORCED_LEAP / 2))
}

/// The low bits of a home's generation count the orders. The high ones put it above any that a forced root has forgotten.
const ORDER_BITS: u32 = 20;

/// The replica that the operator was shown. If it has restarted or found a leader since, the order does nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Survivor {
    pub node: NodeId,
    pub process: ProcessId,
    pub term: Term,
    pub last: Position,
}

impl Survivor {
    pub fn new(node: &NodeStatus, replica: &ReplicaStatus) -> Survivor {
        Survivor { node: node.node, process: node.process, term: replica.term, last: replica.last }
    }
}

/// The root's record of the homes that were forced on.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Forcing {
    orders: u64,
    /// The orders that have not been seen to take effect, each with its generation.
    pub pending: BTreeMap<HomeId, (Survivor, u64)>,
    /// For each home, the generation of the last order that was withdrawn.
    withdrawn: BTreeMap<HomeId, u64>,
    /// How many orders have taken effect. A program that attached before one of them may hold what was given up, and is refused for good.
    pub losses: u64,
    /// For each home that was forced on, the next epoch at the time. It may have lost the commits of any earlier one.
    lost_below: BTreeMap<HomeId, Epoch>,
    /// How far the stamps had got when the root was last forced on, by the nodes' notes.
    pub(crate) salvaged_time: Time,
    /// The generation of the history since which the map may lack moves, until the root has heard from every home.
    pub(crate) map_doubted_since: Option<u64>,
}

impl View {
    pub(crate) fn order_force(&mut self, home: HomeId, survivor: Survivor) {
        self.forcing.orders += 1;
        let generation = (self.history.generation() << ORDER_BITS) + self.forcing.orders;
        self.forcing.pending.insert(home, (survivor, generation));
    }

    /// The generation of the order that would depose the group's leader of `term`.
    pub(crate) fn order_against(&self, group: GroupId, term: Term) -> Option<u64> {
        let GroupId::Home(home) = group else { return None };
        let &(_, ordered) = self.forcing.pending.get(&home)?;
        (ordered > generation(term) && !self.is_withdrawn(group, ordered)).then_some(ordered)
    }

    /// Whether the generation is that of an order which has not taken effect, and perhaps never will.
    pub(crate) fn is_unconfirmed(&self, group: GroupId, ordered: u64) -> bool {
        let GroupId::Home(home) = group else { return false };
        self.forcing
            .pending
            .get(&home)
            .is_some_and(|&(_, last)| self.generation_of(group) < ordered && ordered <= last)
    }

    /// Whether the generation is that of an order which never will.
    pub(crate) fn is_withdrawn(&self, group: GroupId, ordered: u64) -> bool {
        let GroupId::Home(home) = group else { return false };
        self.forcing
            .withdrawn
            .get(&home)
            .is_some_and(|&last| self.generation_of(group) < ordered && ordered <= last)
    }

    fn generation_of(&self, group: GroupId) -> u64 {
        self.group(group).and_then(|group| group.leader).map_or(0, |(_, term)| generation(term))
    }

    /// The leader of `term` has committed an entry since the order of this generation.
    pub(crate) fn withdraw_force(&mut self, home: HomeId, term: Term, ordered: u64) {
        let group = GroupId::Home(home);
        if self.generation_of(group) == generation(term) && self.order_against(group, term) == Some(ordered) {
            self.forcing.withdrawn.insert(home, ordered);
        }
    }

    /// The home has a leader of a new generation, which serves only once the view shows this.
    pub(crate) fn note_forced(&mut self, home: HomeId, generation: u64) {
        self.forcing.pending.retain(|&other, (_, ordered)| other != home || *ordered > generation);
        self.forcing.losses += 1;
        self.forcing.lost_below.insert(home, self.next_epoch);
        self.computes.clear();
        self.call_off_moves_of(home);
    }

    /// The forced home may have lost the pages that it had acknowledged, or its record of having given them. Neither its word from
    /// before nor the other home's can end such a move, so the slot stays with the old home, which has kept its pages.
    fn call_off_moves_of(&mut self, home: HomeId) {
        let (called_off, others) = self.moves.iter().partition(|(_, to)| to.from == home || to.home == home);
        self.moves = others;
        for (slot, to) in called_off {
            // A root that was forced on may have missed the move's end. It finds such a slot as it does any stray.
            if self.is_of_this_history(to.number) {
                let first = Moved { number: 0, from: to.from, since: Time::ZERO };
                self.moved.entry(slot).or_insert(first).number = self.version;
                self.map_version += 1;
            }
        }
    }

    /// Whether the home's leader of `term` may hold a slot that is yet to be found elsewhere: both it and the root may have lost the move.
    pub(crate) fn may_hold_strays(&self, term: Term) -> bool {
        self.forcing.map_doubted_since.is_some_and(|since| generation(term) >= since << ORDER_BITS)
    }

    /// Whether the root made that version of the view since it was last forced on.
    pub(crate) fn is_of_this_history(&self, version: u64) -> bool {
        version >= FORCED_LEAP * self.history.generation()
    }

    /// What a witness may say of a try, given what its ledger says. One that was forced on cannot tell "no" from "lost".
    pub(crate) fn vouched_outcome(&self, witness: HomeId, epoch: Epoch, outcome: Outcome) -> Outcome {
        let may_be_lost = self.forcing.lost_below.get(&witness).is_some_and(|&below| epoch < below);
        if may_be_lost && outcome == Outcome::Aborted { Outcome::Forgotten } else { outcome }
    }

    /// The replica that a group would go on from. An empty one on a former member does not stand in for data that is only away.
    pub fn best_replica<'a>(
        &self,
        group: GroupId,
        statuses: impl Iterator<Item = &'a NodeStatus>,
    ) -> Option<(&'a NodeStatus, &'a ReplicaStatus)> {
        let hosts: Vec<NodeId> = self.group(group)?.hosts().collect();
        let all = statuses.flat_map(|status| status.replicas.iter().map(move |replica| (status, replica)));
        let replicas =
            all.filter(|(node, it)| it.group == group && (it.last.index > 0 || hosts.contains(&node.node)));
        replicas.max_by_key(|(_, it)| (!self.is_withdrawn(group, generation(it.term)), it.last, it.applied))
    }

    /// For a root that is about to be forced on: puts each home where its replicas say that it is, and takes
    /// the latest mark of a restore and the latest time.
    pub fn salvage<'a>(&mut self, statuses: impl Iterator<Item = &'a NodeStatus>) {
        let statuses: Vec<_> = statuses.collect();
        statuses.iter().for_each(|status| self.take_in_mark(status.restore_mark));
        self.forcing.salvaged_time = statuses.iter().map(|status| status.milestone).max().unwrap_or_default();
        for replica in statuses.iter().flat_map(|status| &status.replicas) {
            let members: Vec<NodeId> = replica.members.all().collect();
            if let GroupId::Home(home) = replica.group
                && let Some(group) = self.homes.get_mut(home as usize)
                && replica.members.changed_at > group.changed_at
                && members.iter().all(|&node| (node as usize) < self.nodes.len())
            {
                // It may have a member too many, in mid-move, or too few, after it was forced on.
                let spares = group.wanted.iter().filter(|node| !members.contains(node));
                group.wanted = members.iter().chain(spares).copied().take(group.wanted.len()).collect();
                group.members = members;
                group.changed_at = replica.members.changed_at;
            }
        }
    }

    /// The order that brings back the nodes which were away when the root was forced on, with whatever homes they hold.
    pub(crate) fn recall(&self, added: &[NodeInfo], first_nodes: usize) -> Option<Order> {
        let forgotten = added.strip_prefix(&self.nodes[first_nodes..]).filter(|nodes| !nodes.is_empty())?;
        let steps =
            (self.nodes.len() as NodeId..).zip(forgotten).map(|(node, it)| Step::Add(node, it.clone()));
        (self.history.generation() > 0).then(|| self.order(steps.collect()))
    }

    /// Becomes the newer of the two views, with all the nodes and the latest members that either has.
    pub(crate) fn take_in(&mut self, salvaged: &View) {
        let mut older = salvaged.clone();
        if older.version >= self.version {
            std::mem::swap(self, &mut older);
        }
        self.take_in_mark(older.restore_mark());
        self.nodes.extend(older.nodes.into_iter().skip(self.nodes.len()));
        for (group, other) in self.homes.iter_mut().zip(older.homes) {
            if other.changed_at > group.changed_at {
                *group = other;
            }
        }
    }
}
