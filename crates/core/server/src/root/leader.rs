//! The root's leader: it issues stamps, admits and fences compute nodes, and sums up for the homes what they
//! may forget.
//!
//! [`Leader`] only wires parts together. It hands each beat and each report to the parts that it concerns, and logs what they propose.

use bytes::Bytes;
use holdfast_overlay::Briefings;
use holdfast_replication::Leadership;
use holdfast_wire::activity::Activity;
use holdfast_wire::identity::generation;
use holdfast_wire::ids::{GroupId, NodeId, Peer};
use holdfast_wire::message::{Beat, Gathered, Led, Message, Pulse, Report, RootReply, RootRequest};
use holdfast_wire::shelves::Shelves;
use holdfast_wire::view::Change;
use holdfast_wire::view::orders::Step;
use holdfast_wire::view::restores::Purpose;
use holdfast_wire::voucher::Voucher;

use super::balance::Balancer;
use super::census::Census;
use super::contention::Reports;
use super::growth::Followers;
use super::issuer::Issuer;
use super::marks::Marks;
use super::members::{Members, is_left_to_gateway};
use super::period::Period;
use super::proposals::Proposals;
use super::reach::Reach;
use super::supervisor::Supervisor;
use super::timelines::{self, Skipper};
use super::{Command, State, levels};
use crate::host::Host;
use crate::placement::Presence;

#[derive(Debug)]
pub(super) struct Leader {
    log: Proposals,
    pub issuer: Issuer,
    pub members: Members,
    marks: Marks,
    pub supervisor: Supervisor,
    reach: Reach,
    period: Period,
    balancer: Balancer,
    census: Census,
    briefings: Briefings,
    skipper: Skipper,
    followers: Followers,
    /// What the compute nodes have done during this term, for the operator.
    pub activity: Activity,
    pub contention: Reports,
}

impl Leader {
    pub fn new(state: &State, cx: &mut Host) -> Leader {
        let mut leader = Leader {
            log: Proposals::default(),
            issuer: Issuer::new(state, cx),
            members: Members::new(state, cx),
            marks: Marks::new(cx.clock.now),
            supervisor: Supervisor::new(cx),
            reach: Reach::new(cx),
            period: Period::default(),
            balancer: Balancer::default(),
            census: Census::default(),
            briefings: Briefings::default(),
            skipper: Skipper::default(),
            followers: Followers::default(),
            activity: Activity::default(),
            contention: Reports::new(cx.clock.now),
        };
        if let Some(change) = timelines::first_change(&state.view, cx) {
            leader.log.propose(change);
        }
        if !state.view.history.is_founded() {
            leader.log.propose(Change::Founded { name: cx.random(), nodes: cx.view.nodes.clone() });
            let config = &cx.shared.config;
            let trust = config.founds_trusting_disks.then_some(Step::TrustDisks(true));
            let level = Some(cx.shared.founding_level).filter(|&level| level > state.view.level.required);
            let steps = Vec::from_iter(trust.into_iter().chain(level.map(Step::Require)));
            if !steps.is_empty() {
                leader.log.propose(Change::Ordered(state.view.order(steps)));
            }
        }
        leader
    }

    pub fn applied(&mut self, command: &Command, state: &State, cx: &mut Host) {
        match command {
            Command::Ceiling(_) => self.issuer.note_ceiling(),
            Command::Silences(_) => self.members.note_silences_applied(),
            Command::Change(change) => {
                self.issuer.note_change(change, state);
                self.log.note_applied(change);
                if let Change::Mapped { .. } = change {
                    self.census = Census::default();
                }
                if let Change::Joined(compute, _) = change {
                    self.members.note_joined(compute.peer, state, cx);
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
                self.join(peer, &name, purpose, view_version, state, cx)
            }
            (Peer::Compute(peer), RootRequest::Leave(epoch)) => {
                self.members.handle_leave(peer, epoch, state, cx);
                None
            }
            (Peer::Compute(_), RootRequest::Contention(report)) => {
                self.contention.add(&report, cx.clock.now);
                None
            }
            (Peer::Compute(peer), RootRequest::Prove { epoch, secret }) => {
                self.members.handle_proof(peer, epoch, secret, &mut self.log, state)
            }
            (Peer::Compute(peer), RootRequest::Follows { epoch, since, follows }) => {
                self.followers.hear(peer, epoch, since, follows, &state.view);
                None
            }
            (Peer::Compute(_), RootRequest::SkipEpochs { through, view_version }) => {
                for change in self.skipper.skip(through, &state.view, cx) {
                    self.log.propose(change);
                }
                Some(self.without_epoch(view_version, state))
            }
            (_, RootRequest::MoveSlot { slot, to }) if !state.view.moves.contains_key(&slot) => {
                self.log.propose(Change::MoveBegan { slot, to });
                None
            }
            (_, RootRequest::Order(order)) if order.forces() && !cx.shared.is_salvage => None,
            (_, RootRequest::Order(order)) if order.requires_more_than(cx.shared.config.levels.newest) => {
                None
            }
            (_, RootRequest::Order(order))
                if order.grows_beyond(Shelves::of(&cx.shared.config.layout).most_bytes()) =>
            {
                None
            }
            (_, RootRequest::Order(order)) if state.view.accepts(&order) => {
                self.log.propose(Change::Ordered(order));
                None
            }
            (Peer::Compute(_), RootRequest::Beat(beat)) => {
                let view = state.update_after(beat.view_version);
                self.handle_beat(beat, state, cx);
                Some(RootReply::Beaten {
                    latest: self.issuer.promised(state),
                    voucher: Voucher::of(self.issuer.promised(state).time()).within(state.view.timeline),
                    view,
                    usual_delay: self.members.usual_delay,
                    suspects: self.reach.suspects(),
                })
            }
            (Peer::Node(node), RootRequest::Report(report)) => {
                let version = report.view_version;
                self.handle_report(node, report, state, cx);
                Some(RootReply::Pulse(Box::new(self.pulse(version, state))))
            }
            (_, RootRequest::Replaying { node, bytes }) if (node as usize) < state.view.nodes.len() => {
                self.supervisor.hear_replay(node, bytes, cx);
                None
            }
            (_, RootRequest::Findings(findings)) => {
                let was_reachable = self.reach.is_reachable(cx.me());
                for (node, finding) in findings.nodes {
                    // The suspect may be why no leader lasts for long enough to find it steady.
                    let is_steady =
                        self.reach.has_inherited(node) && self.supervisor.has_always_heard(node, cx);
                    let presence =
                        if is_steady { Presence::Steady } else { self.supervisor.presence(node, cx) };
                    self.reach.hear(findings.by, node, finding, presence, cx);
                }
                // Its successor must inherit the verdict, and the reports that ask for a pulse may not get here.
                if was_reachable && !self.reach.is_reachable(cx.me()) {
                    let pulse = RootReply::Pulse(Box::new(self.pulse(state.view.version, state)));
                    for &node in &state.view.root.wanted {
                        cx.outbox.send(Peer::Node(node), Message::FromRoot(pulse.clone()));
                    }
                }
                None
            }
            (Peer::Node(_), RootRequest::Gathered(gathered)) => {
                let Gathered { view_version, beats, reports, activity } = *gathered;
                self.activity.add(&activity);
                beats.into_iter().for_each(|beat| self.handle_beat(beat, state, cx));
                reports.into_iter().for_each(|(node, report)| self.handle_report(node, report, state, cx));
                let after = self.briefings.begin_after(
                    from,
                    view_version,
                    state.view.version,
                    &cx.timers,
                    cx.clock.now,
                );
                Some(RootReply::CellPulse(Box::new(self.pulse(after, state))))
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
        cx: &Host,
    ) -> Option<RootReply> {
        // One that has given up its epoch need not wait for the fence to get another.
        if state.view.epoch_of(peer).is_some_and(|epoch| !self.members.is_ending(epoch)) {
            return if is_left_to_gateway(view_version, state, cx) {
                None
            } else {
                state.joined(peer, view_version)
            };
        }
        // No home could serve it. It asks again, as when the root has no leader.
        if state.view.forcing.is_in_census {
            return None;
        }
        let has_room = purpose == Purpose::Backup || self.supervisor.has_room_for_an_epoch(cx);
        if !state.view.admits(purpose) || !has_room {
            return Some(self.without_epoch(view_version, state));
        }
        self.members.admit(peer, name, purpose, view_version, &mut self.log);
        None
    }

    /// Brings the view to a compute node that has to wait for its epoch.
    fn without_epoch(&self, view_version: u64, state: &State) -> RootReply {
        RootReply::Beaten {
            latest: self.issuer.promised(state),
            voucher: Voucher::of(self.issuer.promised(state).time()).within(state.view.timeline),
            view: state.update_after(view_version),
            usual_delay: None,
            suspects: Default::default(),
        }
    }

    fn handle_beat(&mut self, beat: Beat, state: &State, cx: &Host) {
        self.activity.add(&beat.activity);
        self.members.handle_beat(beat, &mut self.issuer, state, cx);
    }

    fn handle_report(&mut self, node: NodeId, report: Report, state: &State, cx: &Host) {
        if let Some(order) = state.view.recall(&report.added, cx.shared.config.layout.nodes.len()) {
            self.log.propose(Change::Ordered(order));
        }
        if node as usize >= state.view.nodes.len() {
            return;
        }
        self.supervisor.hear_node(node, &report, cx);
        self.period.hear(node, report.wished_period);
        let after = state.view.registered_at(node);
        if let Some(process) = report.unregistered
            && after.is_none_or(|version| version <= report.view_version)
            && state.view.processes.get(&node).is_none_or(|it| it.process != process)
        {
            self.log.propose(Change::Started { node, process, after });
        }
        for led in report.led {
            self.handle_led(node, led, state, cx);
        }
    }

    /// `node` says that it leads a group. It may be deposed, and its view may be old.
    fn handle_led(&mut self, node: NodeId, led: Led, state: &State, cx: &Host) {
        let Led {
            group,
            term,
            members,
            changed_at,
            committed_under,
            is_provisional,
            behind,
            learners,
            stalled,
            settled_below,
            load,
            pages,
            free_pages,
            given,
            holdings,
        } = led;
        // An orphan leads until its node hears of this root.
        let is_orphan = is_provisional && state.view.is_forgotten(group, generation(term));
        if is_orphan || state.view.is_withdrawn(group, generation(term)) {
            return;
        }
        let settled_below = settled_below.time();
        load.into_iter().for_each(|(slot, ops)| self.balancer.count(slot, ops));
        if let GroupId::Home(home) = group {
            self.balancer.note_room(home, pages, free_pages);
        }
        for (slot, number, since) in given {
            let ordered = state.view.moves.get(&slot);
            if ordered.is_some_and(|to| to.number == number && GroupId::Home(to.from) == group)
                && self.issuer.prepare_leap(since, state)
            {
                self.log.propose(Change::Moved { slot, number, since });
            }
        }
        let Some(known) = state.view.group(group) else { return };
        if known.leader.is_some_and(|(_, known)| known > term) {
            return;
        }
        self.supervisor.hear_group(group, behind, learners, stalled, pages, cx);
        if (known.leader != Some((node, term)) || known.is_behind(term, changed_at))
            && members.iter().all(|&member| (member as usize) < state.view.nodes.len())
        {
            self.log.propose(Change::Led { group, leader: node, term, members, changed_at });
        }
        if let GroupId::Home(home) = group {
            if let Some(generation) = state.view.order_against(group, term)
                && committed_under >= state.view.ordered_at
            {
                self.log.propose(Change::ForceWithdrawn { home, term, generation });
            }
            // The census also finds out which nodes each home is on, so the view must show those first.
            if let Some(holdings) = holdings.filter(|_| !known.is_behind(term, changed_at)) {
                self.census.hear(home, term, holdings, &state.view);
            }
            self.issuer.catch_up_with(settled_below, state);
            self.marks.hear(home, settled_below, self.issuer.latest(), cx);
        }
    }

    fn pulse(&mut self, view_version: u64, state: &State) -> Pulse {
        Pulse {
            latest: self.issuer.promised(state),
            lease: self.issuer.lease(state),
            view_version: state.view.version,
            view: state.update_after(view_version),
            readers: self.members.readers().clone(),
            settled: self.marks.settled().clone(),
            usual_delay: self.members.usual_delay,
            period: self.period.chosen,
            downtime: self.supervisor.downtime.worst.clone(),
            suspects: self.reach.suspects(),
        }
    }

    pub fn advance(&mut self, leadership: &Leadership, tick: bool, state: &State, cx: &Host) -> Vec<Bytes> {
        if let Some(ceiling) = self.issuer.end_round(cx) {
            self.log.push(&ceiling);
        }
        self.members.fence_leavers(&mut self.log, cx);
        if tick && self.issuer.is_serving() && !leadership.handing_over {
            self.members.dismiss_writers(state, cx);
            self.members.fence_the_silent(&mut self.issuer, &mut self.log, state, cx);
            self.members.sum_up_readers(self.issuer.latest(), cx);
            self.members.sum_up_delays();
            self.period.review();
            self.reach.expire(cx);
            self.supervisor.count_downtime(&state.view, cx);
            self.marks.sum_up_settled(state, cx);
            if self.log.is_idle()
                && let Some(change) = levels::next_change(&state.view, &self.supervisor, cx)
                    .or_else(|| self.followers.next_change(&state.view))
                    .or_else(|| self.supervisor.next_change(&state.view, cx))
            {
                tracing::info!(?change, "tending the nodes");
                self.log.propose(change);
            }
            self.advance_census(state);
            self.balance(state, cx);
        }
        self.log.take_entries(leadership)
    }

    fn advance_census(&mut self, state: &State) {
        if state.view.forcing.is_in_census
            && self.log.is_idle()
            && let Some((slots, since)) = self.census.result(&state.view)
            && self.issuer.prepare_leap(since, state)
        {
            tracing::warn!("every home has said which slots it has");
            self.log.propose(Change::Mapped { slots, since });
        }
    }

    fn balance(&mut self, state: &State, cx: &Host) {
        let is_served = |home| self.marks.is_served(home, cx);
        if self.log.is_idle()
            && let Some(change) = self.balancer.next_move(
                &state.view,
                is_served,
                cx.shared.config.layout.timing.swamped_ops_per_s,
                cx.clock.now,
            )
        {
            tracing::info!(?change, "relieving a swamped home");
            self.log.propose(change);
        }
    }
}
