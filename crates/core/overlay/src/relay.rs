//! A cell's relay: it speaks to the root for the whole cell, so that the root hears from cells, not processes.
//!
//! **Stamps.** One ask serves all the asks that arrived before it was sent, so each stamp is still asked for after its
//! try began. The relay counts the answers, and checks each epoch against a view as new as the grant's.
//!
//! **Beats and reports** go to the root in one message. When its pulse comes back each sender gets its own answer, with
//! the view's changes from the relay's copy. Nobody is answered without a pulse, so nobody mistakes the relay for the root.
//!
//! It holds nothing that is not sent again within a beat, so any gateway can take over at any time.

use std::collections::{BTreeMap, VecDeque};

use holdfast_wire::ids::{Epoch, NodeId, Peer};
use holdfast_wire::message::{Address, Gathered, Grant, Mandate, Pulse, RootReply, RootRequest};
use holdfast_wire::time::{Now, Time};
use holdfast_wire::timers::Timers;
use holdfast_wire::view::{RecentChanges, View, ViewUpdate};
use holdfast_wire::voucher::Voucher;

use crate::briefings::Briefings;
use crate::rounds::Departures;
use crate::stamps::Tally;

/// Unanswered asks that are remembered, in case the root is only slow.
const MAX_OPEN_ASKS: usize = 64;
/// Of each kind. More are dropped, and are sent again.
const MAX_WAITING: usize = 16_384;

#[derive(Debug)]
struct Asker {
    address: Address,
    ask: u64,
    epoch: Option<Epoch>,
}

#[derive(Debug)]
struct Ask {
    number: u64,
    askers: Vec<Asker>,
    tally: Tally,
    granted: Option<(NodeId, Mandate, Grant)>,
}

/// A process that waits for a pulse.
#[derive(Debug)]
struct Listener {
    address: Address,
    view_version: u64,
}

/// What a gateway has gathered from its cell for the root, and who waits for the answers.
#[derive(Debug)]
pub struct Relay {
    timers: Timers,
    /// Waiting for the next ask.
    askers: Vec<Asker>,
    /// The highest that any asker has named, so that a later ask's stamp will do for the earlier ones too.
    above: Time,
    /// As of the last pulse.
    latest: Time,
    /// Oldest first.
    asks: VecDeque<Ask>,
    asked_at: Now,
    /// A busy relay asks once in each period.
    next_ask_at: Now,
    gathered: Gathered,
    listeners: BTreeMap<Peer, Listener>,
    sent_at: Option<Now>,
    /// A grant waits for a newer view.
    is_hurried: bool,
    answered_at: Option<Now>,
    recent: RecentChanges,
    briefings: Briefings,
    /// Each with the root's leader, in whose name it is sent, and its address.
    pub replies: Vec<(NodeId, Address, RootReply)>,
}

impl Relay {
    /// With nothing gathered.
    pub fn new(timers: Timers) -> Relay {
        Relay {
            timers,
            askers: Vec::new(),
            above: Time::ZERO,
            latest: Time::ZERO,
            asks: VecDeque::new(),
            asked_at: Now::ZERO,
            next_ask_at: Now::ZERO,
            gathered: Gathered::default(),
            listeners: BTreeMap::new(),
            sent_at: None,
            is_hurried: false,
            answered_at: None,
            recent: RecentChanges::default(),
            briefings: Briefings::default(),
            replies: Vec::new(),
        }
    }

    /// Whether the root has answered lately.
    pub fn is_answered(&self, now: Now) -> bool {
        self.answered_at.is_some_and(|at| now < at + self.timers.link_silence())
    }

    /// Takes in a request for the root from a process of the cell. Beyond a limit it is dropped, since its
    /// sender repeats it.
    pub fn gather(&mut self, address: Address, request: RootRequest) {
        let has_room = self.gathered.beats.len() + self.gathered.reports.len() < MAX_WAITING
            && self.listeners.len() < MAX_WAITING;
        match (address.peer(), request) {
            (Peer::Compute(_), RootRequest::AskStamp { above, .. }) if above.is_wild_beside(self.latest) => {}
            (peer, RootRequest::AskStamp { ask, epoch, above }) if self.askers.len() < MAX_WAITING => {
                self.above = self.above.max(peer.stamp_floor(above));
                self.askers.push(Asker { address, ask, epoch });
            }
            (peer @ Peer::Compute(_), RootRequest::Beat(mut beat)) if has_room => {
                self.listeners.insert(peer, Listener { address, view_version: beat.view_version });
                self.gathered.activity.add(&std::mem::take(&mut beat.activity));
                self.gathered.beats.push(beat);
            }
            (peer @ Peer::Node(node), RootRequest::Report(report)) if has_room => {
                let view_version = report.view_version;
                self.listeners.insert(peer, Listener { address, view_version });
                self.gathered.reports.push((node, report));
            }
            _ => {}
        }
    }

    /// One ask for all who wait, to be sent to each of the root's replicas. Its number is drawn from `random`.
    pub fn ask(
        &mut self,
        random: impl FnOnce() -> u64,
        departures: Option<Departures>,
        now: Now,
    ) -> Option<RootRequest> {
        if self.askers.is_empty() || now < self.next_ask_at {
            return None;
        }
        if self.asks.len() >= MAX_OPEN_ASKS {
            // Each ask has to be remembered until its answer comes, however late the root is.
            if now < self.asked_at + self.timers.tick {
                self.next_ask_at = self.asked_at + self.timers.tick;
                return None;
            }
            self.asks.pop_front();
        }
        self.asked_at = now;
        self.next_ask_at = departures.map_or(now, |it| it.after(now));
        let number = random();
        let askers = std::mem::take(&mut self.askers);
        self.asks.push_back(Ask { number, askers, tally: Tally::default(), granted: None });
        Some(RootRequest::AskStamp { ask: number, epoch: None, above: self.above })
    }

    /// Counts one root replica's answer to the ask with this `number`. Answers to an ask that is over are
    /// ignored.
    pub fn handle_stamp(
        &mut self,
        from: NodeId,
        number: u64,
        mandate: Mandate,
        grant: Option<Grant>,
        view: &View,
    ) {
        let Some(ask) = self.asks.iter_mut().find(|ask| ask.number == number && ask.granted.is_none()) else {
            return;
        };
        let Some((leader, grant)) = ask.tally.count(from, mandate, grant) else { return };
        self.is_hurried |= grant.view_version > view.version;
        ask.granted = Some((leader, mandate, grant));
        self.hand_out_stamps(view);
    }

    fn hand_out_stamps(&mut self, view: &View) {
        let is_ready = |ask: &Ask| ask.granted.as_ref().is_some_and(|it| it.2.view_version <= view.version);
        let Some(last) = self.asks.iter().rposition(is_ready) else { return };
        let Some((leader, mandate, grant)) = self.asks[last].granted.take() else { return };
        for Asker { address, ask, epoch } in self.asks.drain(..=last).flat_map(|ask| ask.askers) {
            let fenced = epoch.is_some_and(|epoch| view.is_fenced(epoch));
            // The other voters have been counted here.
            let grant = Grant { voters: vec![(leader, Some(mandate.admitted_at))], fenced, ..grant.clone() };
            self.replies.push((leader, address, RootReply::Stamp { ask, mandate, grant: Some(grant) }));
        }
    }

    /// When [`Relay::ask`] will have something.
    pub fn asks_at(&self) -> Option<Now> {
        (!self.askers.is_empty()).then_some(self.next_ask_at)
    }

    /// When [`Relay::take_gathered`] will have something.
    pub fn gathers_until(&self) -> Option<Now> {
        let is_empty = self.gathered.beats.is_empty() && self.gathered.reports.is_empty();
        match self.sent_at {
            Some(at) if !self.is_hurried => (!is_empty).then_some(at + self.timers.tick),
            _ => (self.is_hurried || !is_empty).then_some(Now::ZERO),
        }
    }

    /// The beats and reports to send to the root, if they are due. None while it is better to gather more.
    pub fn take_gathered(&mut self, view: &View, now: Now) -> Option<Gathered> {
        self.gathers_until().filter(|&until| until <= now)?;
        self.sent_at = Some(now);
        self.is_hurried = false;
        Some(Gathered { view_version: view.version, ..std::mem::take(&mut self.gathered) })
    }

    /// Every node notes the changes to its view, since it may be the relay next. Call before they are applied.
    pub fn note_update(&mut self, update: &ViewUpdate, view: &View) {
        self.recent.note_update(view, update);
    }

    /// What brings a copy at `version` up to this node's `view`.
    pub fn update_after(&self, view: &View, version: u64) -> ViewUpdate {
        self.recent.update_after(view, version)
    }

    /// The root's answer to what was gathered, after the node has taken it in.
    pub fn handle_pulse(&mut self, leader: NodeId, pulse: &Pulse, view: &View, now: Now) {
        self.answered_at = Some(now);
        self.latest = pulse.latest.time();
        self.hand_out_stamps(view);
        for (peer, Listener { address, view_version }) in std::mem::take(&mut self.listeners) {
            let latest = pulse.latest;
            let after = self.briefings.begin_after(peer, view_version, view.version, &self.timers, now);
            let voucher = Voucher::of(latest.time()).within(view.timeline);
            let view = self.recent.update_after(view, after);
            let suspects = pulse.suspects.clone();
            let reply = match peer {
                Peer::Compute(_) => {
                    RootReply::Beaten { latest, voucher, view, usual_delay: pulse.usual_delay, suspects }
                }
                Peer::Node(_) => {
                    let readers = pulse.readers.clone();
                    let settled = pulse.settled.clone();
                    let downtime = pulse.downtime.clone();
                    RootReply::Pulse(Box::new(Pulse { view, readers, settled, suspects, downtime, ..*pulse }))
                }
            };
            self.replies.push((leader, address, reply));
        }
    }
}
