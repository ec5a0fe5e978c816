//! What a node leaves out while it has no work.
//!
//! Its groups may lie dormant, and then their replicas go by the probes between the nodes. Once all do, one exchange of probes serves
//! both ends of a link. The node then also ticks only once in a beat, so that its probes, its report and its comparisons share one round.
//!
//! In a large cluster even a light load gives every node something to do in each second. There a few requests count as none.

use holdfast_wire::ids::{NodeId, Peer};
use holdfast_wire::links::Probe;
use holdfast_wire::message::{BEAT_INTERVAL, Message};
use holdfast_wire::time::Now;
use holdfast_wire::timers::CHORE_INTERVAL;

use super::Node;
use super::root_link::FEW_NODES;

/// With fewer requests in a second, heartbeats and ticks would be a large part of a node's work.
const FEW_REQUESTS: u32 = 200;

#[derive(Default)]
pub(super) struct Quiet {
    /// When it last had a request for a home, and when that, a flush or a chore.
    asked_at: Now,
    worked_at: Now,
    requests: u32,
    counted_from: Now,
    /// It is one of many nodes, and has had few requests in this second and the last.
    is_load_light: bool,
    /// As of the last tick.
    are_all_dormant: bool,
    ticks_seldom: bool,
}

impl Node {
    #[inline]
    pub(super) fn note_request(&mut self) {
        self.quiet.asked_at = self.cx.clock.now;
        self.quiet.requests += 1;
        self.quiet.is_load_light &= self.quiet.requests < FEW_REQUESTS;
        self.note_load();
    }

    #[inline]
    pub(super) fn note_load(&mut self) {
        if !self.quiet.is_load_light {
            self.note_work();
        }
    }

    #[inline]
    pub(super) fn note_work(&mut self) {
        self.quiet.worked_at = self.cx.clock.now;
        if self.quiet.ticks_seldom {
            self.quiet.ticks_seldom = false;
            self.tick_at = self.tick_at.min(self.cx.clock.now + self.cx.timers.tick);
        }
    }

    pub(super) fn plan_next_tick(&mut self) {
        let cx = &mut self.cx;
        let is_large = self.post.is_some() && cx.view.nodes.len() > FEW_NODES;
        if cx.clock.now >= self.quiet.counted_from + CHORE_INTERVAL {
            self.quiet.counted_from = cx.clock.now;
            self.quiet.is_load_light = std::mem::take(&mut self.quiet.requests) < FEW_REQUESTS && is_large;
        }
        let is_idle = cx.clock.now >= self.quiet.asked_at + cx.timers.outage;
        // Probes come half as often as heartbeats. Where silences must last twice as long anyway, that leaves as much slack.
        let is_patient = self.post.is_some() && cx.estimates.timeout(cx.me()) >= cx.timers.failover * 2;
        // With a short failover time, probes are too rare to stand in for anything.
        let do_probes_suffice = BEAT_INTERVAL <= cx.timers.retry;
        cx.inputs.budget.spares_heartbeats =
            do_probes_suffice && (is_idle || is_patient || self.quiet.is_load_light);
        self.quiet.are_all_dormant = do_probes_suffice && self.replicas.values().all(|it| it.is_dormant());
        // On the timetable, probes and test dials would be a quarter of a machine's packets.
        let entries = cx.shared.rounds.timetable();
        let is_sparing = self.quiet.are_all_dormant || do_probes_suffice && is_patient && entries.is_some();
        // If each end relied on the other's probes, neither would send any.
        let sharers = if is_sparing { ..cx.me() } else { ..0 };
        cx.inputs.estimates.rely_on_probes_of(sharers);
        self.tester.set_sparing(is_sparing);
        self.quiet.ticks_seldom = cx.budget.spares_heartbeats
            && self.quiet.are_all_dormant
            && cx.clock.now >= self.quiet.worked_at + cx.timers.heartbeat;
        cx.inputs.estimates.set_quiet(self.quiet.ticks_seldom);
        let until_beat = cx.estimates.next_beat(cx.clock.now) - cx.clock.now;
        let interval = match entries {
            _ if self.quiet.ticks_seldom => until_beat,
            // The tick then needs no round of its own, and its probes travel with the entries.
            Some(entries) => entries.nearest(cx.clock.now + cx.timers.tick).saturating_sub(cx.clock.now),
            None => cx.timers.tick,
        };
        cx.inputs.estimates.set_tick_interval(interval);
        self.tick_at = cx.clock.now + interval;
        self.root.is_quiet = self.quiet.ticks_seldom;
        if self.quiet.ticks_seldom && until_beat == cx.timers.quiet_beat {
            self.root.report_now();
        }
    }

    pub(super) fn handle_probe(&mut self, node: NodeId, probe: Probe) {
        let cx = &mut self.cx;
        if let Some(post) = &mut self.post {
            post.router.note_listening(probe.is_answer || probe.round_trip.is_some(), cx.clock.now);
        }
        if let Some(answer) = cx.inputs.estimates.handle_probe(node, probe, cx.clock.now) {
            cx.outbox
                .send(Peer::Node(node), Message::Probe(Probe { process: cx.identity.process, ..answer }));
        }
        self.replicas.survey().for_each(|(_, replica)| replica.handle_sign_of_life(node, probe.process, cx));
    }
}
