//! When to stand, when to step down, and whom to hand over to.
//!
//! Followers stand in the order in which the root lists them, a short stagger apart, so that votes are seldom
//! split. A leader that has an ailment, or is not the preferred one, hands over to a follower that has been
//! better off for a while.
//!
//! A learner stands too, long after the voters. It may have the best log, and have been a voter without knowing it.
//! Elected, it only passes its log on.

use std::collections::BTreeSet;
use std::time::Duration;

use holdfast_wire::ids::NodeId;
use holdfast_wire::message::ReplicaBody;
use holdfast_wire::time::Now;

use super::{PeerState, Replica};
use crate::host::{Ailment, Host};
use crate::machine::{Seat, StateMachine};

const STAGGER: Duration = Duration::from_millis(40);
/// Split votes seldom come this often in a row, so then the voters cannot hear each other.
const ELECTIONS_IN_VAIN: u32 = 4;
const HEARTBEATS_PER_FAILOVER: u32 = 10;
/// Followers otherwise never talk to each other, and would not know of each other's restarts.
const GREETING_INTERVAL: Duration = Duration::from_secs(1);
/// A failed hand-over refuses prepares while it lasts, so it is kept short and not soon repeated.
const HAND_OVER_LIMIT: Duration = Duration::from_millis(200);
const HAND_OVER_INTERVAL: Duration = Duration::from_secs(1);
/// How long the preferred leader must have been well before it gets its place back.
const PROBATION: Duration = Duration::from_secs(2);
/// The same while a long read-only try is open. A short one loses little by running again, and some always are open.
const READERS_PROBATION: Duration = Duration::from_secs(60);
const LONG_READER: Duration = Duration::from_secs(1);
/// A follower is in step if it has what was committed this many ticks ago.
const IN_STEP_TICKS: usize = 8;

#[derive(Debug, Default)]
pub(super) struct Election {
    /// The last leader heard, and when; the time is cleared if its connection closes.
    leader: Option<NodeId>,
    leader_heard: Option<Now>,
    stand_at: Now,
    /// Elections stood in since a leader was last heard.
    attempts: u32,
    elected_at: Option<Now>,
    heartbeat_at: Now,
    greet_at: Now,
    /// When a hand-over last began, and for what ailment.
    handed_over: Option<(Now, Option<Ailment>)>,
    /// A leader's commit index at each of the last few ticks, oldest first.
    commits: std::collections::VecDeque<u64>,
}

pub(super) fn heartbeat_interval<S>(cx: &Host<S>) -> Duration {
    cx.failover() / HEARTBEATS_PER_FAILOVER
}

impl PeerState {
    /// It would do better than a leader that loses packets.
    fn is_sound(&self) -> bool {
        !self.lossy && !self.disk_low
    }
}

impl<M: StateMachine> Replica<M> {
    /// How long `node` must be silent to count as gone.
    fn patience_with(&self, node: NodeId, cx: &Host<M::Shared>) -> Duration {
        let own_slack = self.peers.get(&node).map(|peer| peer.heartbeats.slack(cx.failover()));
        cx.failover() + cx.health.slack.max(own_slack.unwrap_or_default())
    }

    /// How long after the first candidate this replica stands.
    fn stagger(&self, cx: &Host<M::Shared>) -> Duration {
        let mut order = cx.wanted(self.group).iter().filter(|&&node| Some(node) != self.election.leader);
        let place = order.position(|&node| node == cx.me()).unwrap_or(self.members.voters.len());
        STAGGER * (place as u32 + if cx.health.fit && cx.health.ailment.is_none() { 0 } else { 3 })
    }

    pub(super) fn heard_leader(&mut self, leader: NodeId, cx: &Host<M::Shared>) {
        self.election.leader = Some(leader);
        self.election.leader_heard = Some(cx.clock.now);
        self.election.attempts = 0;
        self.election.stand_at = cx.clock.now + self.patience_with(leader, cx) + self.stagger(cx);
    }

    /// Somebody is standing, maybe this replica: gives that election time to finish.
    pub(super) fn wait_for_election(&mut self, cx: &mut Host<M::Shared>) {
        let patience = STAGGER * 3 * (self.election.attempts.min(8) + 1);
        self.election.stand_at =
            cx.clock.now + patience + patience.mul_f64((cx.random() % 100) as f64 / 200.0);
    }

    /// This replica has just been admitted.
    pub(super) fn begin_standing(&mut self, cx: &Host<M::Shared>) {
        let wait = if self.members.voters == [cx.me()] { Duration::ZERO } else { cx.failover() };
        self.election.stand_at = self.election.stand_at.max(cx.clock.now + wait + self.stagger(cx));
    }

    pub(super) fn stands_in_vain(&self) -> bool {
        self.election.attempts > ELECTIONS_IN_VAIN && !self.is_leader()
    }

    pub(super) fn forget_leader(&mut self) {
        self.election.attempts = 0;
        self.election.leader_heard = None;
    }

    pub fn handle_link_down(&mut self, node: NodeId, cx: &Host<M::Shared>) {
        if let Some(peer) = self.peers.get_mut(&node) {
            (peer.fit_since, peer.well_since) = (None, None);
        }
        self.doubt_leader(node, cx);
    }

    /// If `node` is the leader, it has probably died or stepped down: there is no need to wait out its silence.
    pub(super) fn doubt_leader(&mut self, node: NodeId, cx: &Host<M::Shared>) {
        if self.election.leader == Some(node) && self.election.leader_heard.take().is_some() {
            // Not at once: the other followers have to notice too.
            self.election.stand_at = cx.clock.now + STAGGER / 4 + self.stagger(cx);
        }
    }

    pub(super) fn has_live_leader(&self, cx: &Host<M::Shared>) -> bool {
        self.is_leader()
            || self.election.leader_heard.is_some_and(|heard| cx.clock.now < heard + cx.failover() * 3 / 4)
    }

    pub(super) fn stands_at(&self, cx: &Host<M::Shared>) -> Option<Now> {
        let is_admitted = self.is_confirmed() && self.admitted_at == self.own_entry(cx);
        let eligible = is_admitted && self.members.all().any(|node| node == cx.me());
        let deference = cx.failover() * if self.members.voters.contains(&cx.me()) { 0 } else { 3 };
        (eligible && !self.is_leader() && self.raft.flushed() == self.raft.last_index())
            .then_some(self.election.stand_at + deference)
    }

    pub(super) fn advance_election(&mut self, tick: bool, cx: &mut Host<M::Shared>) {
        if !self.is_leader() {
            self.election.elected_at = None;
        } else if tick {
            self.tick_leader(cx);
        }
        if self.stands_at(cx).is_some_and(|at| cx.clock.now >= at) {
            self.wait_for_election(cx);
            self.election.attempts += 1;
            self.raft.campaign();
        }
        if tick && cx.clock.now >= self.election.greet_at {
            self.election.greet_at = cx.clock.now + GREETING_INTERVAL;
            // A leader sends nothing to a member that it has not heard from, and this one may have been removed and added again
            // without knowing of either.
            let by_view = cx.hosts(self.group).into_iter().filter(|_| !self.has_live_leader(cx));
            let peers: BTreeSet<NodeId> = self.members.voters.iter().copied().chain(by_view).collect();
            for peer in peers {
                if peer != cx.me() {
                    self.send(peer, ReplicaBody::Hello, cx);
                }
            }
        }
    }

    fn tick_leader(&mut self, cx: &mut Host<M::Shared>) {
        let elected_at = *self.election.elected_at.get_or_insert(cx.clock.now);
        (self.election.leader, self.election.leader_heard, self.election.attempts) = (Some(cx.me()), None, 0);
        self.election.commits.push_back(self.raft.committed());
        if self.election.commits.len() > IN_STEP_TICKS {
            self.election.commits.pop_front();
        }

        let answering = |&&voter: &&NodeId| {
            let peer = self.peers.get(&voter);
            voter == cx.me()
                || peer
                    .and_then(|peer| peer.follower_heard)
                    .is_some_and(|heard| cx.clock.now < heard + self.patience_with(voter, cx))
        };
        let voters = &self.members.voters;
        if cx.clock.now >= elected_at + cx.failover() + cx.health.slack
            && voters.iter().filter(answering).count() <= voters.len() / 2
        {
            self.raft.step_down();
            self.sync_role(cx);
            // The followers may still hear this replica, and its standing tells them that it no longer leads.
            self.election.stand_at = cx.clock.now;
            return;
        }
        if cx.clock.now >= self.election.heartbeat_at {
            self.election.heartbeat_at = cx.clock.now + heartbeat_interval(cx);
            self.raft.send_heartbeats();
        }

        self.consider_hand_over(cx);
    }

    fn consider_hand_over(&mut self, cx: &mut Host<M::Shared>) {
        let is_lossy = cx.health.ailment == Some(Ailment::LostPackets);
        if let Some((began, ailment)) = self.election.handed_over {
            if cx.clock.now < began + HAND_OVER_LIMIT
                || (is_lossy && self.raft.is_handing_over() && self.abdicate(cx))
            {
                return;
            }
            self.raft.abort_hand_over();
            // The losses may be why the last one failed, before they were noticed.
            if cx.clock.now < began + HAND_OVER_INTERVAL && (!is_lossy || ailment == cx.health.ailment) {
                return;
            }
        }
        if let Some(successor) = self.successor(cx) {
            tracing::info!(group = %self.group, successor, ailment = ?cx.health.ailment, "handing over");
            self.election.handed_over = Some((cx.clock.now, cx.health.ailment));
            self.raft.hand_over(successor);
        } else if is_lossy && self.has_sound_follower(cx) && self.abdicate(cx) {
            // That follower was behind, and the losses might have kept it so.
            self.election.handed_over = Some((cx.clock.now, cx.health.ailment));
        }
    }

    fn has_sound_follower(&self, cx: &Host<M::Shared>) -> bool {
        self.live_followers(cx).any(|(_, peer)| peer.is_sound() && peer.fit_since.is_some())
    }

    fn live_followers(&self, cx: &Host<M::Shared>) -> impl Iterator<Item = (NodeId, &PeerState)> {
        let others = self.members.voters.iter().filter(|&&node| node != cx.me());
        others
            .filter_map(|node| Some((*node, self.peers.get(node)?)))
            .filter(|(_, peer)| peer.follower_heard.is_some_and(|at| cx.clock.now < at + cx.failover() * 2))
    }

    /// A hand-over needs the very links that are losing packets. The followers have sound ones, so if they are a majority
    /// this leader leaves the election to them. Returns whether it did.
    fn abdicate(&mut self, cx: &mut Host<M::Shared>) -> bool {
        let alive = || self.live_followers(cx).map(|(node, _)| node);
        let matched = |node: &NodeId| self.raft.matched(*node);
        let Some(best) =
            alive().max_by_key(matched).filter(|_| alive().count() > self.members.voters.len() / 2)
        else {
            return false;
        };
        tracing::info!(group = %self.group, "stepping down because of lost packets");
        self.raft.tell_to_stand(best);
        self.raft.step_down();
        self.sync_role(cx);
        self.election.stand_at = cx.clock.now + cx.failover() * 2;
        true
    }

    /// A follower that should lead instead of this replica.
    fn successor(&self, cx: &Host<M::Shared>) -> Option<NodeId> {
        let wanted = cx.wanted(self.group);
        // Unless a majority is ahead of this disk right now, the election would wait for disks that are as slow.
        let ailment = cx
            .health
            .ailment
            .filter(|&it| it != Ailment::StuckDisk || self.raft.committed() > self.raft.flushed());
        // Only the first choice is worth a hand-over from a leader that is sound and wanted.
        let stays = ailment.is_none() && wanted.contains(&cx.me());
        let probation = match ailment {
            Some(_) => cx.failover(),
            // The lead cannot swing back to a replica that is leaving, and other groups wait for this move to end.
            None if !stays => cx.failover(),
            // A hand-over loses the old versions, and with them the read-only tries that need them.
            None if self.machine.read_since().is_some_and(|since| cx.clock.now >= since + LONG_READER) => {
                READERS_PROBATION
            }
            None => PROBATION,
        };
        // The root replaces a group's leavers one by one, and each hand-over among them would only hold up the move.
        let is_lasting = |node: &NodeId| cx.view.duty(*node).stays();
        let is_worth_it = |node: &NodeId| match stays {
            true => wanted.first() == Some(node) && is_lasting(node),
            false => ailment.is_some() || is_lasting(node) || !wanted.iter().any(is_lasting),
        };
        let candidates = || self.able_followers(cx).filter(|(node, _)| is_worth_it(node));
        let has_lasted = |since: Option<Now>| since.is_some_and(|since| cx.clock.now >= since + probation);
        let well = candidates().find(|(_, peer)| has_lasted(peer.well_since));
        let tolerable = || {
            candidates().find(|(_, peer)| match ailment {
                // If this node leads the root too, its losses are what make the others unfit.
                Some(Ailment::LostPackets) => peer.is_sound(),
                Some(Ailment::StuckDisk) => false,
                _ => !stays && has_lasted(peer.fit_since),
            })
        };
        well.or_else(tolerable).map(|(node, _)| node)
    }

    /// The followers that are wanted and could take over at once, in the root's order.
    fn able_followers(&self, cx: &Host<M::Shared>) -> impl Iterator<Item = (NodeId, &PeerState)> {
        let is_able = |node: &NodeId| {
            *node != cx.me() && self.members.voters.contains(node) && self.is_in_step(*node, cx)
        };
        let able = cx.wanted(self.group).iter().copied().filter(is_able);
        able.filter_map(|node| Some((node, self.peers.get(&node)?)))
    }

    /// Whether this leader hears from `node`, and it keeps up with the log.
    pub(super) fn is_in_step(&self, node: NodeId, cx: &Host<M::Shared>) -> bool {
        let committed_lately = self.election.commits.front().copied().unwrap_or(0).max(1);
        let heard = self.peers.get(&node).and_then(|peer| peer.follower_heard);
        node == cx.me()
            || (heard.is_some_and(|heard| cx.clock.now < heard + cx.failover())
                && self.raft.matched(node).is_some_and(|matched| matched >= committed_lately))
    }

    pub fn seat(&self, cx: &Host<M::Shared>) -> Seat {
        let voters = &self.members.voters;
        let is_low = |voter: &&NodeId| self.peers.get(voter).is_some_and(|peer| peer.disk_low);
        Seat {
            voters: self.admitted_voters().collect(),
            reconfiguring: self.raft.is_reconfiguring(),
            changing_voters: self.latest_members().voters != *voters,
            handing_over: self.raft.is_handing_over(),
            out_of_room: cx.health.disk_low
                || voters.iter().filter(is_low).count() >= voters.len().div_ceil(2),
        }
    }
}
