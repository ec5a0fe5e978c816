//! A node's dealings with the [cells](holdfast_overlay), and with the envelopes of programs that cannot dial some node.

use std::time::Duration;

use holdfast_overlay::{Lag, Relay, Router};
use holdfast_peers::Verdict;
use holdfast_wire::ids::{GroupId, NodeId, Peer};
use holdfast_wire::message::{
    Address, Body, Contents, Label, Message, MessageBatch, Offer, Pulse, Report, RootRequest,
};
use holdfast_wire::time::Now;

use super::Node;
use crate::host::Host;

pub(super) struct Post {
    pub router: Router,
    pub relay: Relay,
    lag: Lag,
}

impl Post {
    pub fn new(cx: &Host) -> Option<Post> {
        Some(Post {
            router: Router::new(cx.me(), &cx.shared.config.layout, &cx.view, cx.clock.now)?,
            relay: Relay::new(cx.timers),
            lag: Lag::default(),
        })
    }

    pub fn next_wake(&self) -> Option<Now> {
        [self.relay.gathers_until(), self.relay.asks_at(), self.router.next_departure()]
            .into_iter()
            .flatten()
            .min()
    }

    pub fn report(&mut self, report: Report, cx: &Host) {
        let me = Address::of(cx.me());
        let request = RootRequest::Report(report);
        let message = Message::ToRoot(request.clone());
        if !self.router.forward(Label::new(me, None), Body::Message(&message), cx.clock.now) {
            self.relay.gather(me, request);
        }
    }
}

impl Node {
    /// How long the driver took over the last round, if it can tell.
    pub fn note_round(&mut self, took: Duration) {
        if let Some(Post { lag, .. }) = &mut self.post {
            lag.note_round(took, &self.cx.timers, self.cx.clock.now);
        }
    }

    /// How often this machine can afford a packet, by the driver's measure. Without one, a gateway keeps to no timetable.
    pub fn note_packet_interval(&mut self, interval: Duration) {
        self.post.iter_mut().for_each(|post| post.router.timetable().set_packet_interval(interval));
    }

    pub(super) fn handle_message_batch(&mut self, sender: Peer, message_batch: &MessageBatch) {
        let now = self.cx.clock.now;
        // A node's word that it limps waits in the very queue that makes it limp, and its older offers still come.
        let lags = matches!(sender, Peer::Node(node)
            if self.cx.estimates.verdict(node) == Verdict::Down || self.cx.health.suspects.verdict_on(node).is_some());
        let corrected = lags.then(|| MessageBatch {
            offer: Offer { relay: false, shunned: true, ..message_batch.offer },
            ..message_batch.clone()
        });
        let heard = corrected.as_ref().unwrap_or(message_batch);
        self.post.iter_mut().for_each(|post| post.router.hear(sender, heard, now));
        for (label, body) in message_batch.envelopes() {
            // Programs hear from nodes alone.
            if matches!(sender, Peer::Compute(_)) && label.to.is_some_and(|to| to.compute.is_some()) {
                continue;
            }
            let Some(post) = &mut self.post else {
                self.handle_bypassing(sender, label, body);
                continue;
            };
            let Some(Label { from, to, .. }) = post.router.sort(sender, label, body, now) else { continue };
            match (Contents::open(body), to) {
                (Some(Contents::Message(message)), None)
                    if !from.peer().may_send(&message, &self.cx.view) => {}
                (Some(Contents::Message(Message::ToRoot(request))), None) => post.relay.gather(from, request),
                (Some(Contents::Message(message)), Some(_)) => self.dispatch(from.peer(), message),
                (Some(Contents::LinkDown), Some(_)) => self.suspect(from.peer()),
                _ => {}
            }
        }
    }

    fn handle_bypassing(&mut self, sender: Peer, label: Label, body: &[u8]) {
        if label.to.is_some_and(|to| (to.node as usize) < self.cx.view.nodes.len())
            && let Some(program) = self.forwarder.sort(sender, label, body, self.cx.clock.now)
            && let Some(Contents::Message(message)) = Contents::open(body)
        {
            self.dispatch(program, message);
        }
    }

    pub(super) fn handle_cell_pulse(&mut self, leader: NodeId, pulse: &Pulse) {
        self.handle_pulse(leader, pulse);
        if let Some(post) = &mut self.post {
            post.relay.handle_pulse(leader, pulse, &self.cx.view, self.cx.clock.now);
        }
    }

    /// Speaks to the root for the cell, if anybody has asked this node to.
    pub(super) fn advance_relay(&mut self) {
        let Some(Post { router, relay, .. }) = &mut self.post else { return };
        let now = self.cx.clock.now;
        if let Some(ask) = relay.ask(|| self.cx.random(), router.ask_departures(now), now) {
            self.cx.send_to_hosts(GroupId::Root, &Message::ToRoot(ask));
        }
        if let Some(gathered) = relay.take_gathered(&self.cx.view, self.cx.clock.now) {
            self.tell_root(RootRequest::Gathered(Box::new(gathered)));
        }
    }

    /// Turns the round's messages into envelopes, and those into message batches.
    pub(super) fn send_message_batches(&mut self) {
        let Some(Post { router, relay, lag }) = &mut self.post else {
            return self.forwarder.pack(&mut self.cx.outbox.messages, self.cx.inputs.clock.now);
        };
        let cx = &mut self.cx;
        for (leader, to, reply) in relay.replies.drain(..) {
            router.forward(
                Label::new(Address::of(leader), Some(to)),
                Body::Message(&Message::FromRoot(reply)),
                cx.clock.now,
            );
        }
        router.collect(&mut cx.outbox.messages, cx.inputs.clock.now);
        // While the root elects a leader nobody hears it, and that is no reason to leave a gateway that is well linked.
        // One that is not must show that it hears the root from elsewhere: a leader that is cut off still hears itself.
        let timeout = match router.reaches_most() {
            true => cx.timers.outage,
            false if self.root.leader() == Some(cx.me()) => Now::ZERO,
            false => cx.timers.link_silence(),
        };
        let offer = Offer {
            gateway: cx.clock.now < self.root.heard_at() + timeout,
            relay: (relay.is_answered(cx.clock.now) || router.towards_relay(cx.clock.now).is_some())
                && !cx.health.shunned,
            shunned: cx.health.shunned,
            lag_us: lag.as_micros(),
            is_busy: router.is_busy(cx.clock.now),
        };
        cx.shared.rounds.follow_timetable(router.entry_departures(cx.inputs.clock.now));
        router.send(offer, cx.clock.now, &mut cx.outbox.messages);
    }
}
