//! Who leads each home.
//!
//! A route is learnt from the view and from `Leads`, and the higher term wins. It is lost when the link goes down or
//! the node says that it does not lead. Each change starts a new generation, and whatever was sent on an earlier one
//! may be lost. A leader that falls silent is not given up, but the home's replicas are asked who leads.

use std::collections::VecDeque;
use std::time::Duration;

use holdfast_wire::identity::generation;
use holdfast_wire::ids::{GroupId, HomeId, NodeId, Peer, Term, TryKey};
use holdfast_wire::message::{Decision, HomeRequest, Message};
use holdfast_wire::time::{Now, Reading};

use super::Coordinator;

/// After this long without a word any leader is believed, since the operator may have started the group anew.
const TERM_FORGOTTEN_AFTER: Duration = Duration::from_secs(5);
/// Decisions kept for a home's next leader, which otherwise has to settle those tries before it unlocks.
const MAX_KEPT_DECISIONS: usize = 1024;
const KEEP_DECISIONS_FOR: Duration = Duration::from_secs(3);
/// A route in use asks this often for its leader's clock, so that the prepares' echoes are young.
const READING_INTERVAL: Duration = Duration::from_millis(750);

pub struct Routes(Vec<Route>);

#[derive(Default)]
pub struct Route {
    pub leader: Option<NodeId>,
    pub term: Term,
    pub generation: u32,
    /// The latest of the leader's clock.
    pub reading: Option<Reading>,
    ask_reading_at: Now,
    heard_at: Option<Now>,
    probed_at: Option<Now>,
    /// Since when the leader has been sought and not heard.
    sought_since: Option<Now>,
    decisions: VecDeque<(TryKey, Decision, Now)>,
}

impl Routes {
    pub fn new(homes: usize) -> Routes {
        Routes((0..homes).map(|_| Route::default()).collect())
    }

    pub fn get(&self, home: HomeId) -> &Route {
        &self.0[home as usize]
    }

    fn get_mut(&mut self, home: HomeId) -> &mut Route {
        &mut self.0[home as usize]
    }
}

impl<T> Coordinator<T> {
    /// Sends to the home's leader, and returns the route's generation. Without a leader, looks for one.
    pub(super) fn send(&mut self, home: HomeId, request: HomeRequest) -> Option<u32> {
        let route = self.routes.get_mut(home);
        let Some(leader) = route.leader else {
            self.probe(home);
            return None;
        };
        if self.now >= route.ask_reading_at {
            route.ask_reading_at = self.now + READING_INTERVAL;
            self.messages.push((Peer::Node(leader), Message::WhoLeads(GroupId::Home(home))));
        }
        self.messages.push((Peer::Node(leader), Message::ToHome(home, request)));
        Some(route.generation)
    }

    pub(super) fn send_decision(&mut self, home: HomeId, key: TryKey, decision: Decision) {
        let kept = &mut self.routes.get_mut(home).decisions;
        while kept.len() >= MAX_KEPT_DECISIONS
            || kept.front().is_some_and(|old| old.2 + KEEP_DECISIONS_FOR < self.now)
        {
            kept.pop_front();
        }
        kept.push_back((key, decision, self.now));
        self.send(home, HomeRequest::Decide(key, decision));
    }

    pub(super) fn is_alive(&self, home: HomeId) -> bool {
        let route = self.routes.get(home);
        route.leader.is_some() && route.heard_at.is_some_and(|at| self.since(at) < self.timeouts.alive_for())
    }

    pub(super) fn probe(&mut self, home: HomeId) {
        self.routes.get_mut(home).sought_since.get_or_insert(self.now);
        if self.routes.get(home).probed_at.is_some_and(|at| self.since(at) < self.timeouts.probe_every()) {
            return;
        }
        let route = self.routes.get_mut(home);
        route.probed_at = Some(self.now);
        if route.sought_since.is_some_and(|since| since + self.timeouts.alive_for() <= self.now) {
            self.shared.set_reachable(home, false);
        }
        let hosts = self.view.homes[home as usize].hosts();
        self.messages.extend(hosts.map(|node| (Peer::Node(node), Message::WhoLeads(GroupId::Home(home)))));
    }

    /// Tries keep away from a home that is unreachable, so they would not notice that it is back.
    pub(super) fn probe_sought(&mut self) {
        for home in 0..self.view.homes.len() as HomeId {
            if self.routes.get(home).sought_since.is_some() {
                self.probe(home);
            }
        }
    }

    pub(super) fn heard_from(&mut self, node: NodeId, home: HomeId) {
        let route = self.routes.get_mut(home);
        if route.leader == Some(node) {
            (route.heard_at, route.sought_since) = (Some(self.now), None);
            self.shared.set_reachable(home, true);
        }
    }

    pub(super) fn handle_leads(&mut self, node: NodeId, home: HomeId, term: Term, reading: Reading) {
        let route = self.routes.get(home);
        let is_forgotten = route.heard_at.is_some_and(|at| self.since(at) > TERM_FORGOTTEN_AFTER);
        let by_view = self.view.homes[home as usize].leader.map_or(0, |(_, term)| term);
        // A leader that was only cut off when its home was forced on has data that no longer exists.
        if term < route.term && !is_forgotten || generation(term) < generation(by_view) {
            return;
        }
        if (route.leader, route.term) != (Some(node), term) {
            self.reroute(home, Some(node), term);
        }
        if !self.is_alive(home) {
            self.sweep_now();
        }
        self.heard_from(node, home);
        let route = self.routes.get_mut(home);
        route.reading = Some(reading);
        route.ask_reading_at = self.now + READING_INTERVAL;
    }

    /// Only a young stamp shows that the epoch lives: any other word of the root may have waited out a pause. Without one this
    /// gets one for the home's next challenge, unless the root is silent.
    pub(super) fn handle_challenge(&mut self, node: NodeId, home: HomeId, reading: Reading) {
        let live = self.epoch_if_root_is_heard();
        if live.is_none() || self.stamper.keep_young(self.now) {
            self.messages.push((Peer::Node(node), Message::ToHome(home, HomeRequest::Echo(reading, live))));
        }
    }

    pub(super) fn handle_not_leader(&mut self, node: NodeId, home: HomeId, hint: Option<NodeId>) {
        if self.routes.get(home).leader == Some(node) {
            self.lose_leader(home);
            let is_news = |&hint: &NodeId| {
                (hint as usize) < self.view.nodes.len()
                    && self.view.homes[home as usize].hosts().all(|host| host != hint)
            };
            if let Some(hint) = hint.filter(is_news) {
                self.messages.push((Peer::Node(hint), Message::WhoLeads(GroupId::Home(home))));
            }
        }
    }

    pub(super) fn lose_node(&mut self, node: NodeId) {
        for home in 0..self.view.homes.len() as HomeId {
            if self.routes.get(home).leader == Some(node) {
                self.lose_leader(home);
            }
        }
    }

    pub(super) fn lose_leader(&mut self, home: HomeId) {
        self.reroute(home, None, self.routes.get(home).term);
        self.shared.set_reachable(home, false);
        self.probe(home);
    }

    pub(super) fn follow_view(&mut self) {
        for home in 0..self.view.homes.len() as HomeId {
            if let Some((leader, term)) = self.view.homes[home as usize].leader
                && term > self.routes.get(home).term
            {
                self.reroute(home, Some(leader), term);
            }
        }
    }

    fn reroute(&mut self, home: HomeId, leader: Option<NodeId>, term: Term) {
        let route = self.routes.get_mut(home);
        if route.term != term {
            route.heard_at = None;
            route.reading = None;
            route.ask_reading_at = self.now;
        }
        (route.leader, route.term, route.generation) = (leader, term, route.generation.wrapping_add(1));
        if let Some(leader) = leader {
            let recent = route.decisions.iter().filter(|(.., at)| self.now < *at + KEEP_DECISIONS_FOR);
            let again =
                recent.map(|&(key, decision, _)| Message::ToHome(home, HomeRequest::Decide(key, decision)));
            self.messages.extend(again.map(|message| (Peer::Node(leader), message)));
        }

        self.sweep_now();
    }
}
