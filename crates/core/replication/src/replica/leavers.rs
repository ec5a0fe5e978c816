//! A home's leader compares a replica with its own, page by page, before it lets it go.
//!
//! The replica that leaves may be the only one that is right, and its heir a copy of a wrong one. So it stays a learner until it has
//! agreed on every page. One that differs is outvoted, or else opens a dispute, which keeps it. Only a pass that begins after its
//! demotion counts: by then the heir has its copy, and does not share the leader's later mistakes.
//!
//! A replica is often moved just because it is dead, slow or out of room. So one that has long yielded no digest is not awaited.
//!
//! A replica that loses the lead keeps what it has seen, and goes on from there if it is elected again. So each voter makes one pass at
//! most, and a move ends however often the lead changes.

use std::collections::BTreeMap;

use holdfast_wire::ids::{NodeId, Position};
use holdfast_wire::space::Place;
use holdfast_wire::time::Now;
use holdfast_wire::timers::CHORE_INTERVAL;

use super::core::Core;
use crate::host::Host;

/// What this replica has seen as a leader.
#[derive(Default)]
pub(super) struct Leavers {
    /// For each member, when its digest was last compared with the leader's, or else when the leader first knew of it.
    compared_at: BTreeMap<NodeId, Now>,
    /// For each learner that the root does not want, the first page on which it has yet to agree. None once it may go.
    next_page: BTreeMap<NodeId, Option<Place>>,
    /// How many samples in a row each of those has missed, of those that a majority answered. It adds up over terms.
    missed: BTreeMap<NodeId, u32>,
    /// The last change of members that it knew of as a leader.
    changed_at: Position,
}

impl Leavers {
    /// Call at each tick, before the members are changed.
    pub fn follow_members<S>(&mut self, core: &Core, cx: &Host<S>) {
        let members = core.members();
        self.changed_at = members.changed_at;
        self.compared_at.retain(|&node, _| members.all().any(|member| member == node));
        for member in members.all() {
            self.compared_at.entry(member).or_insert(cx.clock.now);
        }
        let is_leaving = |node: &NodeId| {
            !core.policy.is_kept_after_leaving
                && members.learners.contains(node)
                && !cx.wanted(core.group).contains(node)
        };
        self.next_page.retain(|node, _| is_leaving(node));
        self.missed.retain(|node, _| is_leaving(node));
        for leaver in members.all().filter(is_leaving) {
            self.next_page.entry(leaver).or_insert(Some(0));
        }
    }

    /// Call at each tick at which it does not lead.
    pub fn rest(&mut self, core: &Core) {
        self.compared_at.clear();
        // A leaver may have been a voter in between.
        if self.changed_at != core.members().changed_at {
            self.forget_findings();
        }
    }

    /// Each leaver's pass is to begin again.
    pub fn forget_findings(&mut self) {
        self.next_page.clear();
        self.missed.clear();
    }

    /// Whether the member can be expected to answer a sample.
    pub fn yields_digests<S>(&self, node: NodeId, cx: &Host<S>) -> bool {
        self.compared_at.get(&node).is_some_and(|&at| cx.clock.now < at + cx.timers.give_up)
            && self.missed.get(&node).is_none_or(|&samples| CHORE_INTERVAL * samples < cx.timers.give_up)
    }

    /// The leavers that must stay for now, each with the first page on which it has yet to agree.
    pub fn awaited<S>(&self, cx: &Host<S>) -> impl Iterator<Item = (NodeId, Place)> {
        let unfinished = self.next_page.iter().filter_map(|(&node, &page)| Some((node, page?)));
        unfinished.filter(|&(node, _)| self.yields_digests(node, cx))
    }

    pub fn note_digest(&mut self, node: NodeId, now: Now) {
        self.compared_at.entry(node).and_modify(|at| *at = now);
        self.missed.remove(&node);
    }

    /// `node` has not answered a sample in all the time that it had, though a majority did.
    pub fn note_miss(&mut self, node: NodeId) {
        *self.missed.entry(node).or_default() += 1;
    }

    /// Another leader's pass has advanced, so a leaver answers it.
    pub fn forget_misses(&mut self) {
        self.missed.clear();
    }

    /// `node` has had the leader's digest of the pages from `from` up to `next`. A `next` of 0 is after every page.
    pub fn note_agreement(&mut self, node: NodeId, from: Place, next: Place) {
        if let Some(page) = self.next_page.get_mut(&node) {
            *page = page.and_then(|it| if from > it { Some(it) } else { (next != 0).then(|| it.max(next)) });
        }
    }

    /// Its state is known to be wrong.
    pub fn note_outvoted(&mut self, node: NodeId) {
        self.next_page.entry(node).and_modify(|page| *page = None);
    }
}
