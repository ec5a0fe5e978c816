//! Keeping apart what must not mix: two histories of one cluster, and two processes of one node.
//!
//! The greeting is the one place where histories are compared, so no message needs to name its own.

use std::time::{Duration, Instant};

use holdfast_wire::identity::{History, Kinship, ProcessId};
use holdfast_wire::keys::{KeyId, Revocations};
use holdfast_wire::levels::Level;
use holdfast_wire::{Message, NodeId, Peer, View};

use super::{Endpoint, Event, Key};
use crate::certificates::workers_key_id;
use crate::connection::{Failure, Stage};
use crate::greeting::Hello;
use crate::{ClusterFile, Refusal, resolver};

/// How long a node that is about to start waits for another to answer at its address.
const LOOK_FOR: Duration = Duration::from_millis(500);
/// If something there has taken the connection. It is likely to be the node, and busy.
const LOOK_FOR_HELLO: Duration = Duration::from_secs(5);

impl Endpoint {
    /// Whether the node already runs on another machine. A second one there would take its place, and be out of everybody's
    /// reach. That is what a mistyped `--id` does, so it is looked for before the start.
    pub fn is_running_elsewhere(cluster: &ClusterFile, node: NodeId) -> bool {
        cluster.nodes().get(node as usize).is_some_and(|info| !resolver::is_local(&info.address))
            && matches!(Endpoint::greet(cluster, node), Some(Ok(_)))
    }

    /// Why this process could never talk to the node that runs, if that answers.
    pub fn refusal_by(cluster: &ClusterFile, node: NodeId) -> Option<Refusal> {
        Endpoint::greet(cluster, node)?.err().filter(|why| *why != Refusal::Full)
    }

    /// The granted key with which the node runs, be it a removed one. None if it has no such key, or does not answer.
    pub fn granted_key_at(cluster: &ClusterFile, node: NodeId) -> Option<KeyId> {
        Endpoint::greet(cluster, node)?.ok()?.granted_key_of(Peer::Node(node))
    }

    /// An endpoint that is linked to the node. None if nothing answers at its address.
    fn greet(cluster: &ClusterFile, node: NodeId) -> Option<Result<Endpoint, Refusal>> {
        let mut endpoint = Endpoint::for_command_of(cluster, node).ok()?;
        let peer = Peer::Node(node);
        let mut began = Instant::now();
        endpoint.send(peer, &Message::AskStatus { with_view: false });
        let (mut is_absent, mut refusal) = (false, None);
        while !is_absent && !endpoint.is_linked(peer) {
            if endpoint.is_looking_up(node) {
                began = Instant::now();
            }
            let is_greeting = endpoint.dials.get(&node).is_some_and(|dial| dial.greeting.is_some());
            let limit = if is_greeting { LOOK_FOR_HELLO } else { LOOK_FOR };
            let Some(left) = limit.checked_sub(began.elapsed()) else { break };
            endpoint.poll(left.min(LOOK_FOR / 10), |event| {
                is_absent |= matches!(event, Event::LinkDown(_) | Event::Denied(..));
                if let Event::Denied(_, why) = event {
                    refusal = Some(Err(why));
                }
            });
        }
        refusal.or(endpoint.is_linked(peer).then_some(Ok(endpoint)))
    }

    /// Takes the nodes' addresses from the view, and from now on refuses the processes that it knows to be replaced or removed.
    pub fn follow_view(&mut self, view: &View) {
        self.set_nodes(&view.nodes);
        self.raise_level(view.level);
        let mut revocations = Revocations::of_view(view);
        if view.level.required >= Level::THIRD && view.restoring.is_some() && !view.is_restorer(view.restorer)
        {
            revocations.ids.insert(workers_key_id(&self.hello.cluster.0, view.restorer));
        }
        self.revoke(&revocations);
        self.registrations.resize(view.nodes.len(), None);
        for node in 0..view.nodes.len() as NodeId {
            let registration = view.processes.get(&node);
            let version = registration.map(|it| it.version);
            if std::mem::replace(&mut self.registrations[node as usize], version) != version
                && let Some(registration) = registration
            {
                self.turn_to(node, registration.process);
            }
        }
    }

    /// Takes any process of a node again, until the next view.
    pub fn forget_registrations(&mut self) {
        self.registrations.clear();
    }

    /// The node's former process may have hung. Its kernel would keep a link open for good, and the new one out of reach.
    fn turn_to(&mut self, node: NodeId, process: ProcessId) {
        let peer = Peer::Node(node);
        let link = self.routes.get(&peer).and_then(|route| route.link);
        match link.and_then(|key| self.connections[key].process) {
            Some(linked) if linked == process => return,
            Some(_) => self.end_link(peer),
            None => {}
        }
        self.resolver.refresh(node, Instant::now());
    }

    /// For a node, before its first poll.
    pub fn set_process(&mut self, process: ProcessId) {
        self.hello.process = Some(process);
    }

    /// For a node: the version of the view that registered this process. Later greetings carry it, so that
    /// peers can tell it from an earlier one.
    pub fn set_registered_at(&mut self, version: Option<u64>) {
        self.hello.registered_at = version;
    }

    /// Closes the connections whose other ends were of another history, or of none, when they said hello.
    pub fn set_history(&mut self, history: &History) {
        if self.hello.history == *history {
            return;
        }
        self.hello.history.clone_from(history);
        self.registrations.clear();
        let foreign = self.connections.iter().filter(|(_, it)| it.history.as_ref() != Some(history));
        for key in foreign.map(|(key, _)| key).collect::<Vec<Key>>() {
            match self.connections.get(key).map(|connection| connection.stage) {
                Some(Stage::Link(peer, _)) => self.end_link(peer),
                Some(Stage::Stranger | Stage::AwaitingVerdict(_)) => self.fail(key, Failure::Behind),
                // A dialler speaks second, so these have told nobody the old history. Hedges end with their links.
                _ => {}
            }
        }
    }

    pub(super) fn is_replaced(&self, other: &Hello) -> bool {
        let Peer::Node(node) = other.from else { return false };
        let latest = self.registrations.get(node as usize).copied().flatten();
        other.registered_at.is_some() && latest > other.registered_at
    }

    /// Whether the greeting may go on. If the other end is behind, a dialler goes on only so that it hears our history.
    pub(super) fn compare_histories(&mut self, key: Key, other: &Hello) -> Result<(), Failure> {
        self.connections[key].history = Some(other.history.clone());
        self.connections[key].process = other.process;
        self.connections[key].was_starting = other.process.is_some() && other.registered_at.is_none();
        self.hear_levels(key, other);
        let is_dialler = self.connections[key].stage != Stage::Stranger;
        let is_unbound =
            |hello: &Hello| matches!(hello.from, Peer::Compute(_)) && !hello.history.is_founded();
        match (self.hello.history.kinship(&other.history), self.me(), other.from) {
            (Kinship::Same, ..) => Ok(()),
            _ if is_unbound(&self.hello) || is_unbound(other) => Ok(()),
            (Kinship::Later, Peer::Node(_), Peer::Node(_)) => {
                self.notices.push(Event::LaterHistory(other.history.clone()));
                Err(Failure::Behind)
            }
            (Kinship::Earlier, Peer::Node(_), _) if is_dialler => Ok(()),
            (Kinship::Earlier, ..) => Err(Failure::Behind),
            _ => Err(Refusal::OtherHistory.into()),
        }
    }
}
