//! A program that is attaching takes no one node's word for the cluster.
//!
//! Its file cannot know that a node's key has been withdrawn since, and the holder of that key could play the whole cluster. So the
//! program takes an epoch only once a second node has answered too, and no node has named the key of either as withdrawn. A link begins
//! with the node's revocations, so any later message on it shows that they have all come.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use holdfast_wire::keys::{GrantTime, Key, KeyMessage, Withdrawals};
use holdfast_wire::layout::{NodeInfo, root_size};
use holdfast_wire::{Epoch, Message, NodeId, Peer, View};

use super::{Endpoint, unique_number};
use crate::ClusterFile;
use crate::connection::Connection;

/// Nodes are asked one after another, so that a thousand programs do not all link to the same few.
const ASK_NEXT_AFTER: Duration = Duration::from_millis(25);

/// A node's key, and what it alone has said against others.
pub struct Testimony {
    key: Key,
    granted_at: GrantTime,
    withdrawn: Withdrawals,
}

impl Testimony {
    pub fn of(link: &Connection, on_earlier_link: Option<Testimony>) -> Testimony {
        let withdrawn = on_earlier_link.map(|it| it.withdrawn).unwrap_or_default();
        Testimony { key: link.proved_key(), granted_at: link.granted_at, withdrawn }
    }

    pub fn add(&mut self, message: &KeyMessage) {
        match message {
            KeyMessage::Revoked(more) => drop(self.withdrawn.revocations.merge(more)),
            KeyMessage::Cutoffs(cutoffs) => drop(self.withdrawn.raise(cutoffs)),
            _ => {}
        }
    }
}

/// The search for a second node, from a program's first message until its first epoch.
pub struct Witnesses {
    /// By the cluster file.
    nodes: Vec<NodeInfo>,
    /// The file's cluster can serve with one machine.
    is_one_machine_enough: bool,
    /// The file's cluster can serve with one node.
    is_one_node_enough: bool,
    answered: BTreeSet<NodeId>,
    /// By the node at the other end of the link that each came on.
    offers: BTreeMap<NodeId, Epoch>,
    turn: usize,
    ask_at: Instant,
}

impl Witnesses {
    /// Call before the endpoint's first poll.
    pub fn new(cluster: &ClusterFile, endpoint: &mut Endpoint) -> Witnesses {
        endpoint.keyring.testimony = Some(BTreeMap::new());
        let nodes = cluster.nodes().to_vec();
        let remaining = Vec::from_iter((0..).zip(&nodes).filter(|(node, _)| !cluster.removed.contains(node)));
        let machines = BTreeSet::from_iter(remaining.iter().map(|(_, info)| info.machine())).len();
        Witnesses {
            is_one_node_enough: root_size(remaining.len().max(1), machines, cluster.layout.replicas) == 1,
            is_one_machine_enough: machines < 3,
            nodes,
            answered: BTreeSet::new(),
            offers: BTreeMap::new(),
            turn: unique_number() as u32 as usize,
            ask_at: Instant::now(),
        }
    }

    /// A message has come from the node, perhaps with an epoch.
    pub fn hear(&mut self, node: NodeId, offer: Option<Epoch>) {
        self.answered.insert(node);
        self.offers.extend(offer.map(|epoch| (node, epoch)));
    }

    /// Whether some node has offered an epoch.
    pub fn has_offer(&self) -> bool {
        !self.offers.is_empty()
    }

    /// How long the next poll may last.
    pub fn longest_wait(&self) -> Duration {
        if self.has_offer() { ASK_NEXT_AFTER } else { Duration::MAX }
    }

    /// Call after each poll. Returns an epoch that may be taken, which ends the search.
    pub fn advance(&mut self, endpoint: &mut Endpoint, view: &View) -> Option<Epoch> {
        if !self.has_offer() {
            return None;
        }
        let testimony = endpoint.keyring.testimony.as_ref()?;
        let are_apart = |one: NodeId, other: NodeId| {
            let by_keys = || testimony[&one].key.id != testimony[&other].key.id;
            one != other && self.count_apart(one, other).unwrap_or_else(by_keys)
        };
        let accusers = |node: NodeId| {
            let Testimony { key, granted_at, .. } = &testimony[&node];
            testimony.iter().filter(|(_, it)| it.withdrawn.bar(key, *granted_at).is_some()).map(|(&it, _)| it)
        };
        // Each accusation counts by itself. Merged, a removed node's claim to later news would clear it. But one that still runs
        // has old news, so its word is void if a third node accuses it in turn.
        let is_accused = |node: NodeId| {
            accusers(node).any(|accuser| !accusers(accuser).any(|third| are_apart(third, node)))
        };
        let heard = self.answered.iter().copied().filter(|node| testimony.contains_key(node));
        let witnesses = Vec::from_iter(heard.filter(|&node| !is_accused(node)));
        let is_seconded = |&&node: &&NodeId| {
            // The holder of the operator's file could play the second too.
            self.is_one_node_enough
                || !testimony[&node].key.is_granted()
                || witnesses.iter().any(|&other| are_apart(node, other))
        };
        let Some(epoch) = witnesses.iter().filter(is_seconded).find_map(|node| self.offers.get(node)) else {
            self.ask_next(endpoint, view);
            return None;
        };
        let mut withdrawn = Withdrawals::default();
        for (_, it) in testimony.iter().filter(|&(&node, _)| !is_accused(node)) {
            withdrawn.revocations.merge(&it.withdrawn.revocations);
            withdrawn.raise(&it.withdrawn.cutoffs);
        }
        endpoint.keyring.testimony = None;
        endpoint.replace_withdrawals(withdrawn);
        Some(*epoch)
    }

    /// Whether two nodes are two witnesses by where they are. Only the file is believed about that, since the view may be an
    /// impostor's. None if it does not list both.
    fn count_apart(&self, one: NodeId, other: NodeId) -> Option<bool> {
        let machine = |node: NodeId| self.nodes.get(node as usize).map(NodeInfo::machine);
        Some(self.is_one_machine_enough || machine(one)? != machine(other)?)
    }

    fn ask_next(&mut self, endpoint: &mut Endpoint, view: &View) {
        let now = Instant::now();
        if now < self.ask_at {
            return;
        }
        self.ask_at = now + ASK_NEXT_AFTER;
        let unheard = Vec::from_iter(view.node_ids().filter(|node| !self.answered.contains(node)));
        if let Some(place) = self.turn.checked_rem(unheard.len()) {
            self.turn += 1;
            endpoint.send(Peer::Node(unheard[place]), &Message::TestBytes(Default::default()));
        }
    }
}
