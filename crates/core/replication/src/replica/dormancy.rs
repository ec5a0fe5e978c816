//! Heartbeats, and doing without them.
//!
//! A heartbeat says that the leader lives, finds lost entries, and brings back each follower's condition. While no entry is missing and
//! no condition changes, the probes between the nodes say as much, once for all their groups. So such a group may lie *dormant*:
//!
//! 1. The leader says so in its messages, and stops its heartbeats once each follower has said so back.
//! 2. Each side takes a probe from the other's node for a heartbeat, or for its answer. So a silent node is noticed as soon as ever.
//! 3. Whoever has news stops saying so, and the heartbeats go on.
//! 4. The [comparison](super::compare) still takes a heartbeat each second. A replica that misses it is no longer vouched for by its node.
//!
//! This only feeds the timers of [elections](super::election), so it can change no answer.

use holdfast_wire::identity::ProcessId;
use holdfast_wire::ids::NodeId;
use holdfast_wire::message::ReplicaBody;
use holdfast_wire::time::Now;

use super::Replica;
use crate::host::Host;
use crate::machine::StateMachine;

#[derive(Debug, Default)]
pub(super) struct Heartbeats {
    due_at: Now,
    /// A leader's last index at the last beat. A follower that still lacks that entry may have lost it.
    expected_index: u64,
    /// What a follower has last told its leader.
    told: Symptoms,
}

/// What a leader acts on of a follower's condition.
#[derive(Debug, Default, PartialEq)]
struct Symptoms {
    /// Whether its node is fit, strained, shunned, and short of room.
    health: [bool; 4],
    /// The order of magnitude of the pages that it can still take at once.
    room: Option<u32>,
}

impl<M: StateMachine> Replica<M> {
    /// Whether it does without heartbeats, or is about to.
    pub fn is_dormant(&self) -> bool {
        self.core.is_dormant
    }

    /// A probe has come from this process of `node`, or the answer to one.
    pub fn handle_sign_of_life(&mut self, node: NodeId, process: ProcessId, cx: &Host<M::Shared>) {
        let are_dormant = self.core.is_dormant && self.core.peers.is_dormant(node, cx.clock.now);
        if !are_dormant || self.core.last_heard(node).process != process {
            return;
        }
        if self.core.is_leader() {
            self.core.peers.entry(node).follower_heard = Some(cx.clock.now);
        } else if self.core.raft.leader() == Some(node) {
            self.election.heard_leader(&self.core, node, cx);
        }
    }

    /// Somebody has looked for the leader here, and may have asked it in vain. So its node's probes no longer speak for it.
    pub fn handle_search(&mut self, cx: &mut Host<M::Shared>) {
        if let Some(leader) = self.core.raft.leader().filter(|&it| it != cx.me() && self.core.is_dormant) {
            self.core.is_dormant = false;
            self.core.send(leader, ReplicaBody::Hello, cx);
        }
    }

    /// In a follower that is about to answer `leader`.
    #[inline]
    pub(super) fn follow_dormancy(&mut self, leader: NodeId, cx: &Host<M::Shared>) {
        self.core.is_dormant = self.core.peers.is_dormant(leader, cx.clock.now)
            && self.core.is_confirmed()
            && !self.is_unsettled(cx)
            && !cx.awaits_room(self.core.group);
        if self.core.is_dormant {
            self.heartbeats.told = self.symptoms(cx);
        }
    }

    fn symptoms(&self, cx: &Host<M::Shared>) -> Symptoms {
        let free_pages =
            cx.quota(self.core.group).map(|it| it.ready_pages.saturating_sub(self.machine.pages()));
        let is_strained = cx.health.strained || cx.room.is_warming(self.core.group);
        Symptoms {
            health: [cx.health.fit, is_strained, cx.health.shunned, cx.health.disk_low],
            room: free_pages.map(u64::leading_zeros),
        }
    }

    /// Call at each tick, in whatever mode.
    pub(super) fn review_dormancy(&mut self, cx: &mut Host<M::Shared>) {
        if self.core.is_leader() {
            self.review_as_leader(cx);
        } else if self.core.is_dormant {
            let leader = self.core.raft.leader().filter(|&it| self.core.peers.is_dormant(it, cx.clock.now));
            let has_news = self.heartbeats.told != self.symptoms(cx) || self.is_unsettled(cx);
            self.core.is_dormant = leader.is_some() && !has_news;
            if let Some(leader) = leader.filter(|_| has_news) {
                self.core.send(leader, ReplicaBody::Hello, cx);
            }
        }
    }

    fn review_as_leader(&mut self, cx: &Host<M::Shared>) {
        let core = &self.core;
        let is_at_ease = cx.budget.spares_heartbeats
            && core.policy.may_lie_dormant
            && cx.health.impairment.is_none()
            && self.serving().is_some()
            && core.may_change_members()
            && !cx.awaits_room(core.group)
            && core.members().learners.is_empty()
            && !self.is_unsettled(cx);
        if !is_at_ease {
            self.core.is_dormant = false;
        } else if cx.estimates.is_beat(cx.clock.now) {
            let keeps_up = |node| {
                cx.estimates.watches(node) && core.raft.matched(node) >= Some(self.heartbeats.expected_index)
            };
            let do_all_keep_up = self.followers().all(keeps_up);
            self.core.is_dormant = do_all_keep_up;
            self.heartbeats.expected_index = self.core.raft.last_index();
        }
    }

    fn followers(&self) -> impl Iterator<Item = NodeId> {
        self.core.members().all().filter(|&node| node != self.core.me)
    }

    /// Call at each of a leader's ticks.
    pub(super) fn send_heartbeats(&mut self, cx: &Host<M::Shared>) {
        let now = cx.clock.now;
        let is_agreed =
            self.core.is_dormant && self.followers().all(|it| self.core.peers.is_dormant(it, now));
        let is_due = match is_agreed {
            true => cx.estimates.is_beat(now) && self.comparison.awaits_answers(&self.core),
            false => now >= self.heartbeats.due_at,
        };
        if is_due {
            self.heartbeats.due_at = now + cx.timers.heartbeat;
            self.core.raft.send_heartbeats();
        }
    }
}
