//! Whether the node's directory is the one that it last served each group from. The driver keeps that in the markers.

use std::time::Duration;

use holdfast_wire::ids::GroupId;
use holdfast_wire::status::Setback;
use holdfast_wire::tenure::{ByGroup, Tenancy};

use super::Node;

impl Node {
    /// What the driver last said. Without its word, the directory is current.
    pub fn tenancies(&self) -> &ByGroup<Tenancy> {
        &self.cx.identity.tenancies
    }

    /// Takes what the markers say: before the first round, and whenever they have come to name this directory.
    pub fn handle_tenancies(&mut self, tenancies: ByGroup<Tenancy>) {
        let waiting = Vec::from_iter(self.groups_awaiting_marker());
        self.cx.inputs.identity.tenancies = tenancies;
        for group in waiting {
            self.replicas.stir(group).expect("it waits").handle_marked(&mut self.cx);
        }
    }

    /// The groups whose replicas have caught up, and for which the markers are now to name this directory.
    pub fn groups_awaiting_marker(&self) -> impl Iterator<Item = GroupId> {
        let caught_up = self.replicas.iter().filter(|(_, replica)| replica.has_caught_up());
        caught_up.map(|(group, _)| group).filter(|&group| self.tenancies().of(group) != Tenancy::Current)
    }

    /// Whether no other directory of this node can hold anything that is still needed.
    pub fn has_caught_up_everywhere(&self) -> bool {
        let cx = &self.cx;
        let is_needed = |group| cx.hosts(group).contains(&cx.me());
        cx.identity.is_registered()
            && self.hosted_for == Some((cx.view.version, cx.identity.registered_at))
            && self.replicas.iter().all(|(group, replica)| replica.has_caught_up() || !is_needed(group))
    }

    /// Whether a group would lose its quorum if this node went to another directory now, since a peer has only just done so.
    pub fn covers_for_a_newcomer(&self) -> bool {
        self.replicas.values().any(|replica| replica.covers_for_a_newcomer(&self.cx))
    }

    /// For how much longer it then keeps its directory. That outlasts an election, and differs between neighbours.
    pub fn mount_delay(&self) -> Duration {
        self.cx.timers.stall * (1 + self.cx.me() % 5)
    }

    /// The newest view that this node or any of its logs knows of.
    pub fn newest_view_version(&self) -> u64 {
        self.replicas.values().map(|it| it.members().view_version).fold(self.cx.view.version, u64::max)
    }

    /// For the operator.
    pub(super) fn tenancy_setback(&self) -> Option<(GroupId, Setback, u32)> {
        let is_former = |group| self.tenancies().of(group) == Tenancy::Former;
        let (group, setback) = match self.groups_awaiting_marker().next() {
            Some(group) => (group, Setback::AwaitsMarker),
            None => (self.replicas.iter().find(|&(group, _)| is_former(group))?.0, Setback::OtherDirectory),
        };
        Some((group, setback, 1))
    }
}
