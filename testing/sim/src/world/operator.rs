//! An operator who adds, drains, replaces and restarts nodes in the middle of a storm.
//!
//! No cluster file is updated unless it must be, save that a new node's lists the nodes up to itself.

use holdfast_server::node::{Config, Node};
use holdfast_wire::awaited::Waits;
use holdfast_wire::layout::NodeInfo;
use holdfast_wire::message::RootRequest;
use holdfast_wire::note::Note;
use holdfast_wire::status::NodeStatus;
use holdfast_wire::view::absentees::Word;
use holdfast_wire::view::orders::{Duty, Step};
use holdfast_wire::{GroupId, Message, NodeId, Peer, View};
use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};

use super::{Death, Envelope, Machine, World};
use crate::{MILLI, Micros, SECOND, Seen};

const MAX_ADDED: usize = 6;
/// How long the operator lets a group wait before looking at why.
const PATIENCE: Micros = 2 * SECOND;

/// With chance of its own, so that a run without one is not changed by there being such a thing.
pub struct Operator(SmallRng);

impl Operator {
    /// One run in three has one.
    pub fn draw(seed: u64) -> Option<Operator> {
        let mut rng = SmallRng::seed_from_u64(seed.rotate_left(32) ^ 0x0b5);
        rng.random_ratio(1, 3).then_some(Operator(rng))
    }
}

fn added_node(id: usize) -> NodeInfo {
    NodeInfo { address: format!("added{id}:7000"), domain: String::new() }
}

impl World {
    /// Perhaps orders a node added, removed or replaced. Does nothing in a world without an operator.
    pub fn consider_an_order(&mut self) {
        let Some(view) = self.operator.as_ref().and(self.view()).cloned() else { return };
        let Some(Operator(rng)) = &mut self.operator else { return };
        let room = MAX_ADDED + self.setup.layout.nodes.len() - view.nodes.len();
        let (joining, leaving) = match rng.random_range(0..8) {
            0 => (1, 0),
            1 => (0, 1),
            2 => (1, 1),
            3 => (view.staying().count(), view.staying().count()),
            4 => return self.order_restart(&view),
            _ => return,
        };
        let leaving = view.staying().choose_multiple(rng, leaving);
        self.order_resize(&view, joining.min(room), &leaving);
    }

    /// Orders a rolling restart of the nodes that `view` shows to be serving.
    pub fn order_restart(&mut self, view: &View) {
        let serving = view.node_ids().filter(|&node| view.duty(node) == Duty::Serving);
        self.order(view, serving.map(|node| Step::Assign(node, Duty::DueToRestart)).collect());
    }

    /// Orders so many new nodes in and these out, unless that would leave too few.
    pub fn order_resize(&mut self, view: &View, joining: usize, leaving: &[NodeId]) {
        let joining: Vec<_> = (view.nodes.len()..).take(joining).map(added_node).collect();
        if let Ok(steps) = view.resize(self.setup.layout.replicas, &joining, leaving) {
            self.order(view, steps);
        }
    }

    /// Whom `holdfast status` would say that the groups are waiting for.
    pub fn waits(&self) -> Waits {
        self.view().map_or(Waits::default(), |view| view.waits(self.statuses().iter()))
    }

    /// Those of them on which the word would give some group a leader.
    pub fn awaited(&self) -> Vec<NodeId> {
        self.waits().awaited.into_iter().collect()
    }

    fn statuses(&self) -> Vec<NodeStatus> {
        let awake = self.nodes().filter(|&id| self.machines[id as usize].process.pauses == 0);
        awake.filter_map(|id| self.node(id)).map(|node| node.status(false)).collect()
    }

    /// The word that these nodes are gone, among the processes that run now.
    pub fn word_on(&self, gone: &[NodeId]) -> Word {
        Word::new(gone.to_vec(), self.statuses().iter())
    }

    /// Hands the word to every live node, once.
    pub fn tell_word(&mut self, word: &Word) {
        self.say(format_args!("*** the operator gives up {:?}", word.gone));
        self.tell_all(&Message::GiveUp(Box::new(word.clone())));
    }

    /// What `holdfast give-up` does. Returns false if the root has not taken the order in time.
    pub fn give_up(&mut self, gone: &[NodeId], limit: Micros) -> bool {
        let word = self.word_on(gone);
        let deadline = self.now() + limit;
        while self.now() < deadline {
            let Some(view) = self.view().cloned() else { break };
            let is_dark = |node: &NodeId| !word.shown.contains_key(node);
            let dark = Vec::from_iter(gone.iter().copied().filter(is_dark));
            let is_led = self.leader(GroupId::Root).is_some_and(|leader| !dark.contains(&leader));
            if !is_led || dark.len() < gone.len() {
                self.tell_word(&word);
            }
            if is_led && dark.iter().all(|&node| view.is_given_up(node)) {
                return true;
            } else if is_led {
                self.order(&view, dark.iter().filter_map(|&node| view.step_to_give_up(node)).collect());
            }
            self.run_for(100 * MILLI);
        }
        false
    }

    /// Runs until the cluster is whole. Meanwhile, whenever groups have waited for some time for running nodes that `is_lost`
    /// allows, the operator gives those nodes' former disks up. Returns whether it is whole in time.
    pub fn await_whole_giving_up(&mut self, limit: Micros, is_lost: impl Fn(NodeId) -> bool) -> bool {
        let deadline = self.now() + limit;
        while !self.run_until(PATIENCE.min(deadline.saturating_sub(self.now())), World::is_whole) {
            self.give_up_lost_disks(&is_lost);
            if self.now() >= deadline {
                return false;
            }
        }
        true
    }

    /// Gives the word on those of the running nodes that `status` names and `is_lost` allows.
    pub fn give_up_lost_disks(&mut self, is_lost: impl Fn(NodeId) -> bool) {
        let mut word = self.word_on(&self.awaited());
        word.gone.retain(|&node| word.shown.contains_key(&node) && is_lost(node));
        if !word.gone.is_empty() {
            self.tell_word(&word);
        }
    }

    /// As many take their place: nodes that were removed before, or new ones.
    pub fn order_replacement(&mut self, leaving: &[NodeId]) {
        let Some(view) = self.view().cloned() else { return };
        let is_out =
            |node: &usize| !view.duty(*node as NodeId).stays() && !leaving.contains(&(*node as NodeId));
        let mut joining: Vec<_> =
            (0..view.nodes.len()).filter(is_out).map(|node| view.nodes[node].clone()).collect();
        let new = (view.nodes.len()..MAX_ADDED + self.setup.layout.nodes.len()).map(added_node);
        joining.extend(new.take(leaving.len()));
        joining.drain(..self.rng.random_range(0..=joining.len().saturating_sub(leaving.len())));
        joining.truncate(leaving.len());
        if let Ok(steps) = view.resize(self.setup.layout.replicas, &joining, &leaving[..joining.len()]) {
            self.order(&view, steps);
        }
    }

    /// In a storm every node comes back in the end. This one does not, if the groups can spare it.
    pub fn replace_a_dead_node(&mut self, limit: Micros) {
        let Some(view) = self.view().filter(|_| self.setup.layout.replicas > 2).cloned() else { return };
        let Some(dead) = view.staying().filter(|&node| node != 0).choose(&mut self.rng) else { return };
        self.kill(Peer::Node(dead), Death::PowerLoss);
        let deadline = self.now() + limit;
        while self.view().is_some_and(|view| view.duty(dead).stays()) {
            assert!(self.now() < deadline, "no progress: the root takes no order\n{}", self.describe());
            self.order_resize(&view, 1, &[dead]);
            self.run_for(100 * MILLI);
        }
        self.demand_obedience(limit);
    }

    /// A new node starts as soon as any view lists it.
    pub(super) fn start_added(&mut self, nodes: usize) {
        while self.machines.len() < nodes {
            self.machines.push(Machine::new(&self.setup, &mut self.rng));
            self.start(self.nodes().end - 1);
        }
    }

    /// Hands the order to every live node, once. It does nothing if `view` is behind on orders, or no program
    /// runs to send it.
    pub fn order(&mut self, view: &View, steps: Vec<Step>) {
        if !steps.is_empty() && !self.computes().is_empty() {
            self.say(format_args!("*** the operator orders {steps:?}"));
            self.tell_all(&Message::ToRoot(RootRequest::Order(view.order(steps))));
        }
    }

    /// Hands every live node the message, as a command would.
    pub fn tell_all(&mut self, message: &Message) {
        // A command needs no program beside it.
        let from = self.computes().first().copied().unwrap_or(Peer::Compute(0));
        for node in self.nodes().filter(|&node| self.is_up(Peer::Node(node))).collect::<Vec<_>>() {
            self.deliver(&Envelope { from, to: Peer::Node(node), message: message.clone() });
        }
    }

    /// What a node learns from its cluster file and its note.
    pub(super) fn recall_note(&self, config: &mut Config) {
        config.added = (self.setup.layout.nodes.len()..config.id as usize + 1).map(added_node).collect();
        config.note.clone_from(&self.machines[config.id as usize].note);
    }

    /// Programs get the cluster file as the last change of the nodes has left it.
    pub fn renew_cluster_file(&mut self) {
        let view = self.view().expect("the root has a leader").clone();
        self.filed = view.nodes[self.setup.layout.nodes.len()..].to_vec();
        self.filed_as_removed = self.nodes().filter(|&node| view.node_ids().all(|it| it != node)).collect();
    }

    /// Programs get a new cluster file if theirs lists no node that is still part of the cluster.
    pub fn renew_a_useless_cluster_file(&mut self) {
        let (first, Some(view)) = (self.setup.layout.nodes.len(), self.view()) else { return };
        if view.node_ids().all(|node| node as usize >= first) {
            self.filed = view.nodes[first..].to_vec();
        }
    }

    /// Whether the root has left this founder, which has not heard of that since its disk was spoiled.
    pub fn is_a_founder_left_behind(&self, node: NodeId) -> bool {
        let noted = &self.machines[node as usize].note.root_members;
        (noted.is_empty() || noted.contains(&node))
            && self.view().is_some_and(|view| !view.root.members.contains(&node))
            && self.setup.layout.place_root().contains(&node)
    }

    /// As the node's directory holds it.
    pub fn note(&self, node: NodeId) -> &Note {
        &self.machines[node as usize].note
    }

    /// Replaces the note on the disk, which the node reads at its next start.
    pub fn set_note(&mut self, node: NodeId, note: Note) {
        self.machines[node as usize].note = note;
    }

    /// While it is stuck, what the node notes does not reach the disk.
    pub fn set_note_stuck(&mut self, node: NodeId, is_stuck: bool) {
        self.machines[node as usize].note_is_stuck = is_stuck;
    }

    /// Empties the note on the disk, as wiping the directory would.
    pub fn lose_note(&mut self, node: NodeId) {
        self.set_note(node, Note::default());
    }

    /// A node cannot dial one whose address it has not learnt.
    pub(super) fn knows_address(&self, from: Peer, to: Peer) -> bool {
        let (Peer::Node(from), Peer::Node(to)) = (from, to) else { return true };
        let in_view = self.node(from).map_or(0, |node| node.view().nodes.len());
        to <= from || (to as usize) < in_view
    }

    /// What a rehearsal of the node's restart has found.
    pub fn set_readiness(&mut self, id: NodeId, readiness: holdfast_server::node::Readiness) {
        self.machines[id as usize].node.as_mut().expect("it runs").set_readiness(readiness);
    }

    pub(super) fn restart_if_wanted(&mut self, id: NodeId) {
        if self.node(id).is_some_and(Node::wants_restart) {
            self.coverage.note(Seen::RestartedInTurn);
            self.kill(Peer::Node(id), Death::Killed);
            self.start(id);
        }
    }

    /// Every order must be carried out in the end. Then the removed nodes go, save one that the cluster file lists.
    pub fn demand_obedience(&mut self, limit: Micros) {
        let has_obeyed = |world: &World| {
            let (Some(view), Some(first)) = (world.view(), world.node(0)) else { return false };
            view.duties.values().all(|&duty| duty == Duty::Removed)
                && first.view().ordered_at == view.ordered_at
                && world.is_whole()
        };
        let obeyed = self.run_until(limit, has_obeyed);
        let duties = self.view().map(|view| view.duties.clone()).unwrap_or_default();
        assert!(obeyed, "no progress: orders stand: {duties:?}\n{}", self.describe());
        for &node in duties.keys().filter(|&&node| node != 0) {
            self.coverage.note(Seen::NodeRemoved);
            self.kill(Peer::Node(node), Death::PowerLoss);
        }
    }
}
