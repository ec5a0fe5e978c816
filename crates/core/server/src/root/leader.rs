//! The root's leader: it issues stamps, admits and fences compute nodes, and sums up for the homes what they
//! may forget.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use holdfast_planted::{Bug, planted};
use holdfast_replication::{Batch, Seat};
use holdfast_wire::activity::Activity;
use holdfast_wire::ceiling::Promised;
use holdfast_wire::copies::{Voice, process_of};
use holdfast_wire::identity::generation;
use holdfast_wire::ids::{Epoch, GroupId, HomeId, NodeId, Peer};
use holdfast_wire::message::{
    Beat, Gathered, Grant, Led, Message, Pulse, Readers, Report, RootReply, RootRequest, Settled,
};
use holdfast_wire::time::{Now, Time};
use holdfast_wire::view::restores::Purpose;
use holdfast_wire::view::{Change, ComputeView};

use super::balance::Balancer;
use super::leases::Leases;
use super::leavers::Leavers;
use super::silences::Silences;
use super::steward::Steward;
use super::strays::Strays;
use super::{Command, State};
use crate::host::Host;

/// The root's ceiling rises in steps this many times a home's, so that passing a home's seldom needs one.
const CEILING_STEPS: u64 = 16;
/// Each batch of fences uses up a lease's worth of stamps. At this pace they last for 17 years, however many programs die.
const BETWEEN_FENCES: Duration = Duration::from_millis(250);
const MAX_NAME_BYTES: usize = 128;

#[derive(Debug, Default)]
struct Member {
    readers: Readers,
    open_sections: u32,
    /// Of its last beat.
    voice: Option<Voice>,
}

#[derive(Debug)]
pub(super) struct Leader {
    batch: Batch,
    /// Changes that are logged and not yet applied, so that none is logged twice.
    pending: Vec<Change>,
    /// How many stamps have been issued. None until this leader's first ceiling is applied.
    issued: Option<u64>,
    /// All asks of one round share a stamp, since none of its answers leaves before the round ends.
    issued_this_round: bool,
    /// Where this leader's stamps start, and the highest ceiling that it has logged.
    start: u64,
    logged_ceiling: u64,
    leases: Leases,
    leavers: Leavers,
    members: BTreeMap<Epoch, Member>,
    silences: Silences,
    next_fences_at: Now,
    /// The view version of each compute node that waits for an epoch.
    joining: BTreeMap<u64, u64>,
    elected_at: Now,
    pub steward: Steward,
    /// Each home's last mark, and when it last moved or was fully up to date.
    settled_below: BTreeMap<HomeId, (Time, Now)>,
    /// Worked out at each tick, for the pulses.
    readers: Readers,
    settled: Settled,
    pub activity: Activity,
    balancer: Balancer,
    strays: Strays,
}

impl Leader {
    pub fn new(state: &State, cx: &mut Host) -> Leader {
        let mut leader = Leader {
            batch: Batch::default(),
            pending: Vec::new(),
            issued: None,
            issued_this_round: false,
            start: state.ceiling_count(),
            logged_ceiling: 0,
            leases: Leases::new(cx.shared.config.lease_stamps, &state.ceiling, &state.view),
            leavers: Leavers::default(),
            members: BTreeMap::new(),
            silences: Silences::new(&state.silences, cx.shared.config.layout.timing.fence(), cx.clock.now),
            next_fences_at: cx.clock.now,
            joining: BTreeMap::new(),
            elected_at: cx.clock.now,
            steward: Steward::new(cx),
            settled_below: BTreeMap::new(),
            readers: Readers::default(),
            settled: Settled::default(),
            activity: Activity::default(),
            balancer: Balancer::default(),
            strays: Strays::default(),
        };
        if !state.view.history.is_founded() {
            leader.propose(Change::Founded { name: cx.random(), nodes: cx.view.nodes.clone() });
        }
        leader
    }

    pub fn is_serving(&self) -> bool {
        self.issued.is_some()
    }

    fn latest(&self) -> Time {
        Time::of_stamp(self.issued.unwrap_or(0))
    }

    fn promised(&self, state: &State) -> Promised {
        state.ceiling.cap(self.latest())
    }

    fn leap_past_leases(&mut self) {
        self.issued = self.issued.map(|issued| issued.max(self.leases.floor().stamp_count()));
    }

    pub fn grant(&mut self, epoch: Option<Epoch>, above: Time, seat: &Seat, state: &State) -> Option<Grant> {
        let next = self.issued? + u64::from(!self.issued_this_round);
        let count = next.max(above.stamp_count() + 1);
        if count > state.ceiling_count() {
            // The asker asks again, and by then the ceiling has been raised past this.
            self.start = self.start.max(count);
            return None;
        }
        (self.issued, self.issued_this_round) = (Some(count), true);
        Some(Grant {
            stamp: self.promised(state),
            lease: self.leases.give(self.latest(), &state.ceiling),
            voters: seat.voters.to_vec(),
            view_version: state.view.version,
            map_version: state.view.map_version,
            fenced: epoch.is_some_and(|epoch| state.view.is_fenced(epoch)),
        })
    }

    fn propose(&mut self, change: Change) {
        if !self.pending.contains(&change) {
            self.batch.push(&Command::Change(change.clone()));
            self.pending.push(change);
        }
    }

    pub fn applied(&mut self, command: &Command, state: &State, cx: &mut Host) {
        match command {
            Command::Ceiling(_) if self.issued.is_none() => self.issued = Some(self.start),
            Command::Change(change) => {
                self.leases.follow_view(&state.view);
                self.leap_past_leases();
                self.pending.retain(|pending| pending != change);
                if let (Change::Moved { since, .. }, Some(issued)) = (change, &mut self.issued) {
                    *issued = since.stamp_count().max(*issued);
                }
                if let Change::Joined(compute, _) = change
                    && let Some(version) = self.joining.remove(&compute.peer)
                    && let Some(joined) = state.joined(compute.peer, version)
                {
                    cx.outbox.send(Peer::Compute(compute.peer), Message::FromRoot(joined));
                }
            }
            _ => {}
        }
    }

    pub fn handle_request(&mut self, from: Peer, request: RootRequest, state: &State, cx: &mut Host) {
        let reply = match (from, request) {
            (_, RootRequest::Join { history, .. }) if history != state.view.history => {
                Some(RootReply::Hearsay(Box::new(state.view.clone())))
            }
            (Peer::Compute(peer), RootRequest::Join { name, view_version, purpose, .. }) => {
                self.join(peer, &name, purpose, view_version, state)
            }
            (Peer::Compute(peer), RootRequest::Leave(epoch))
                if state
                    .view
                    .computes
                    .get(&epoch)
                    .is_some_and(|compute| process_of(compute.peer) == process_of(peer)) =>
            {
                self.leavers.add(epoch);
                None
            }
            (_, RootRequest::MoveSlot { slot, to }) if !state.view.moves.contains_key(&slot) => {
                self.propose(Change::MoveBegan { slot, to });
                None
            }
            (_, RootRequest::Order(order)) if state.view.accepts(&order) => {
                self.propose(Change::Ordered(order));
                None
            }
            (Peer::Compute(_), RootRequest::Beat(beat)) => {
                let view = state.update_after(beat.view_version);
                self.handle_beat(beat, state, cx);
                Some(RootReply::Beaten { latest: self.promised(state), view })
            }
            (Peer::Node(node), RootRequest::Report(report)) => {
                let version = report.view_version;
                self.handle_report(node, report, state, cx);
                Some(RootReply::Pulse(self.pulse(version, state)))
            }
            (Peer::Node(_), RootRequest::Gathered(gathered)) => {
                let Gathered { view_version, beats, reports, activity } = *gathered;
                self.activity.add(&activity);
                beats.into_iter().for_each(|beat| self.handle_beat(beat, state, cx));
                reports.into_iter().for_each(|(node, report)| self.handle_report(node, report, state, cx));
                Some(RootReply::CellPulse(self.pulse(view_version, state)))
            }
            _ => None,
        };
        if let Some(reply) = reply {
            cx.outbox.send(from, Message::FromRoot(reply));
        }
    }

    fn join(
        &mut self,
        peer: u64,
        name: &str,
        purpose: Purpose,
        view_version: u64,
        state: &State,
    ) -> Option<RootReply> {
        if let Some(joined) = state.joined(peer, view_version) {
            return Some(joined);
        }
        if !state.view.admits(purpose) {
            return Some(RootReply::Beaten {
                latest: self.promised(state),
                view: state.update_after(view_version),
            });
        }
        if self.joining.insert(peer, view_version).is_none() {
            let name = name.chars().take(MAX_NAME_BYTES).collect();
            self.propose(Change::Joined(ComputeView { peer, name }, purpose));
        }
        None
    }

    fn handle_beat(&mut self, beat: Beat, state: &State, cx: &Host) {
        self.activity.add(&beat.activity);
        if state.view.computes.contains_key(&beat.epoch)
            && !beat.readers.horizon.is_wild_beside(self.latest())
        {
            self.leases.hear(beat.epoch, beat.readers.horizon);
            self.silences.hear(beat.epoch, beat.sent_at_ms, cx.clock.now);
            let member = self.members.entry(beat.epoch).or_default();
            member.open_sections = beat.open_sections;
            if beat.readers.horizon >= member.readers.horizon {
                member.readers = beat.readers;
            }
            let is_copied = member.voice.is_some_and(|known| known.contradicts(&beat.voice));
            if member.voice.is_none_or(|known| known.until < beat.voice.until) {
                member.voice = Some(beat.voice);
            }
            if is_copied && !planted(Bug::CopiesShareEpoch) {
                tracing::warn!(epoch = beat.epoch, "fencing an epoch that copies of one program share");
                self.propose(Change::Fenced(beat.epoch));
            }
        }
    }

    fn handle_report(&mut self, node: NodeId, report: Report, state: &State, cx: &Host) {
        if let Some(order) = state.view.recall(&report.added, cx.shared.config.layout.nodes.len()) {
            self.propose(Change::Ordered(order));
        }
        let is_known = |node: &NodeId| (*node as usize) < state.view.nodes.len();
        if !is_known(&node) {
            return;
        }
        self.steward.hear_node(node, report.noted_version, cx);
        self.strays.hear_of_losses(&report.lost);
        let after = state.view.registered_at(node);
        if let Some(process) = report.unregistered
            && after.is_none_or(|version| version <= report.view_version)
            && state.view.processes.get(&node).is_none_or(|it| it.process != process)
        {
            self.propose(Change::Started { node, process, after });
        }
        for led in report.led {
            let Led {
                group,
                term,
                members,
                changed_at,
                committed_under,
                behind,
                settled_below,
                load,
                given,
                strays,
                contested,
            } = led;
            if state.view.is_withdrawn(group, generation(term)) {
                continue;
            }
            let settled_below = settled_below.time();
            load.into_iter().for_each(|(slot, ops)| self.balancer.count(slot, ops));
            for (slot, number, since) in given {
                let ordered = state.view.moves.get(&slot);
                if !ordered.is_some_and(|to| to.number == number && GroupId::Home(to.from) == group) {
                    continue;
                }
                // The stamps will leap to `since`, and the ceiling has to be there first.
                self.start = self.start.max(since.stamp_count());
                if since.stamp_count() <= state.ceiling_count() {
                    self.propose(Change::Moved { slot, number, since });
                }
            }
            let Some(known) = state.view.group(group) else { continue };
            if known.leader.is_some_and(|(_, known)| known > term) {
                continue;
            }
            self.steward.hear_group(group, behind, cx);
            if (known.leader != Some((node, term)) || changed_at > known.changed_at)
                && members.iter().all(is_known)
            {
                self.propose(Change::Led { group, leader: node, term, members, changed_at });
            }
            if let GroupId::Home(home) = group {
                if let Some(generation) = state.view.order_against(group, term)
                    && committed_under >= state.view.ordered_at
                {
                    self.propose(Change::ForceWithdrawn { home, term, generation });
                }
                // Strays are told by the leader's own view and state. One that has committed a ceiling since was not deposed then.
                if state.view.history.generation() > 0
                    && state.view.is_of_this_history(report.view_version)
                    && settled_below >= state.forcings.last_at()
                {
                    self.strays.hear(home, strays);
                    if let Some((version, written_at)) = contested {
                        self.strays.hear_answer(version, written_at);
                    }
                    if state.view.forcing.unplaced.contains(&home) && changed_at <= known.changed_at {
                        self.propose(Change::Placed(home));
                    }
                }
                // Only a confused compute node puts a home's clock ahead. New stamps must not miss what commits there.
                if settled_below.stamp_count() > self.latest().stamp_count() {
                    self.start = self.start.max(settled_below.stamp_count());
                    self.issued =
                        self.issued.max(Some(settled_below.stamp_count().min(state.ceiling_count())));
                }
                let latest = self.latest();
                let mark = self.settled_below.entry(home).or_default();
                if settled_below > mark.0 || settled_below >= latest {
                    *mark = (mark.0.max(settled_below), cx.clock.now);
                }
            }
        }
    }

    fn pulse(&mut self, view_version: u64, state: &State) -> Pulse {
        let (readers, settled) = (self.readers.clone(), self.settled.clone());
        Pulse {
            latest: self.promised(state),
            lease: self.leases.give(self.latest(), &state.ceiling),
            view_version: state.view.version,
            view: state.update_after(view_version),
            readers,
            settled,
        }
    }

    pub fn advance(&mut self, seat: &Seat, tick: bool, state: &State, cx: &Host) -> Vec<Bytes> {
        self.issued_this_round = false;
        let needed = self.issued.unwrap_or(0).max(self.start) + cx.shared.config.lease_stamps;
        let step = cx.shared.config.ceiling_step * CEILING_STEPS;
        if needed + step / 2 > self.logged_ceiling {
            self.logged_ceiling = needed + step;
            self.batch.push(&Command::Ceiling(self.logged_ceiling));
        }
        self.leavers
            .take_batch(cx.clock.now)
            .into_iter()
            .for_each(|epoch| self.propose(Change::Fenced(epoch)));
        if tick && self.is_serving() && !seat.handing_over {
            self.fence_the_silent(state, cx);
            self.sum_up_readers();
            self.sum_up_settled(state, cx);
            if self.pending.is_empty()
                && let Some(change) = self.steward.next_change(&state.view, cx)
            {
                tracing::info!(?change, "tending the nodes");
                self.propose(change);
            }
            if self.pending.is_empty()
                && let Some(change) = self.strays.next_change(&state.view, &state.forcings, self.latest())
            {
                tracing::warn!(?change, "putting the map right");
                self.propose(change);
            }
            self.balance(state, cx);
        }
        self.batch.take(seat)
    }

    fn balance(&mut self, state: &State, cx: &Host) {
        let is_served =
            |home| self.settled_below.get(&home).is_some_and(|&(_, at)| cx.clock.now < at + cx.failover());
        if self.pending.is_empty()
            && let Some(change) = self.balancer.next_move(
                &state.view,
                is_served,
                cx.shared.config.layout.timing.swamped_ops_per_s,
                cx.clock.now,
            )
        {
            tracing::info!(?change, "relieving a swamped home");
            self.propose(change);
        }
    }

    fn fence_the_silent(&mut self, state: &State, cx: &Host) {
        self.members.retain(|epoch, _| state.view.computes.contains_key(epoch));
        let may_fence = cx.clock.now >= self.next_fences_at;
        for (&epoch, compute) in &state.view.computes {
            // One that has not yet been heard may have readers of any age.
            self.members.entry(epoch).or_default();
            if !self.silences.is_due(epoch, cx.clock.now) {
                continue;
            }
            if self.pending.contains(&Change::Fenced(epoch)) {
                self.leases.doubt(epoch);
                self.leap_past_leases();
            } else if may_fence {
                tracing::warn!(epoch, name = compute.name, "fencing a silent compute node");
                self.next_fences_at = cx.clock.now + BETWEEN_FENCES;
                self.propose(Change::Fenced(epoch));
            }
        }
        if let Some(silences) =
            self.silences.news(|epoch| state.view.computes.contains_key(&epoch), cx.clock.now)
        {
            self.batch.push(&Command::Silences(silences));
        }
    }

    fn sum_up_readers(&mut self) {
        let all = || self.members.values().map(|member| &member.readers);
        let horizon = all().map(|readers| readers.horizon).min().unwrap_or(self.latest());
        let mut older: Vec<Time> =
            all().flat_map(|readers| &readers.older).copied().filter(|&s| s < horizon).collect();
        older.sort_unstable();
        older.dedup();
        self.readers = Readers { horizon, older };
    }

    /// A home whose mark has been stuck for a while is named apart, so that it holds back only its own tries.
    fn sum_up_settled(&mut self, state: &State, cx: &Host) {
        let patience = cx.shared.config.layout.timing.settle() * 2;
        let mut below = None;
        let mut stragglers = Vec::new();
        for home in 0..state.view.homes.len() as HomeId {
            let (mark, moved_at) =
                self.settled_below.get(&home).copied().unwrap_or((Time::ZERO, self.elected_at));
            if cx.clock.now > moved_at + patience {
                stragglers.push((home, mark));
            } else {
                below = Some(below.map_or(mark, |below: Time| below.min(mark)));
            }
        }
        self.settled = Settled { below: below.unwrap_or_default(), stragglers };
    }

    pub fn open_sections(&self) -> Vec<(Epoch, u32)> {
        self.members.iter().map(|(&epoch, member)| (epoch, member.open_sections)).collect()
    }
}
