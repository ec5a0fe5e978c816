//! What the transport does about histories, and a node's two processes at once.
//!
//! The transport also turns away a process that it knows to be replaced. That only spares the others some disturbance, so
//! here the twin is let in.

use holdfast_server::node::{Ending, Node};
use holdfast_storage::MemoryDisk;
use holdfast_wire::identity::{History, Kinship};
use holdfast_wire::{GroupId, NodeId, Peer};

use super::{Chore, Death, Event, Input, Machine, World};
use crate::{Micros, Seen};

/// Begins a packet that is let in whatever the receiver's history.
pub(super) const ANY_HISTORY: u8 = u8::MAX;

impl World {
    fn history_of(&self, peer: Peer) -> Option<&History> {
        match peer {
            Peer::Node(node) => Some(&self.node(node)?.note().history),
            Peer::Compute(number) => {
                Some(&self.computes[number as usize].1.as_ref()?.coordinator.view().history)
            }
        }
    }

    /// The byte that begins a packet from `peer`, and stands for its connection's greeting.
    pub(super) fn greeting_of(&mut self, peer: Peer) -> u8 {
        let Some(history) = self.history_of(peer) else { return ANY_HISTORY };
        let place = self.histories.iter().position(|known| known == history).unwrap_or(self.histories.len());
        if place == self.histories.len() {
            self.histories.push(history.clone());
        }
        u8::try_from(place).ok().filter(|&place| place != ANY_HISTORY).expect("a run has few histories")
    }

    /// Whether the packet is let in. Of two nodes, the one that is behind learns the other's history instead.
    pub(super) fn greet(&mut self, from: Peer, greeting: u8, to: Peer) -> bool {
        let (Some(theirs), Some(ours)) = (self.histories.get(usize::from(greeting)), self.history_of(to))
        else {
            return true;
        };
        let is_unbound = |peer, history: &History| matches!(peer, Peer::Compute(_)) && !history.is_founded();
        match (ours.kinship(theirs), from, to) {
            (Kinship::Same, ..) => return true,
            _ if is_unbound(from, theirs) || is_unbound(to, ours) => return true,
            (Kinship::Later, Peer::Node(_), Peer::Node(_)) => self.arrive(to, Input::History(theirs.clone())),
            (Kinship::Earlier, Peer::Node(_), Peer::Node(_)) if !self.network.is_cut(to, from) => {
                let news = Event::Arrive(from, Input::History(ours.clone()));
                self.schedule(self.now + self.setup.latency, news);
            }
            _ => {}
        }
        false
    }

    /// The node's machine hangs, and another with `disk` takes over its name. The first becomes its twin, in place of any other.
    pub fn replace_hung(&mut self, node: NodeId, disk: MemoryDisk) {
        self.say(format_args!("*** n{node} hangs, and is replaced"));
        self.coverage.note(Seen::Twin);
        let mut machine = Machine::new(&self.setup, &mut self.rng);
        machine.drive.disk = disk;
        self.twins.insert(node, machine);
        self.swap_twins(node);
    }

    /// A new history counts its terms, epochs and times from the start again.
    pub fn forget_the_past(&mut self) {
        self.wiretap = Default::default();
        self.setup.shares_cache = false;
        self.dismiss_oracle();
    }

    /// The nodes that have a second process just now.
    pub fn twinned(&self) -> Vec<NodeId> {
        self.twins.keys().copied().collect()
    }

    /// Whether the root has two voters by the log of `node`'s twin, and the other is up and has no entry that the twin lacks, though
    /// the twin's successor may have.
    pub fn is_successor_forgotten(&self, node: NodeId, other: NodeId) -> bool {
        let root = |machine: &Machine| {
            machine.node.as_ref()?.status(false).replicas.into_iter().find(|it| it.group == GroupId::Root)
        };
        let Some(twin) = self.twins.get(&node).and_then(root) else { return false };
        let knows_more = |id: NodeId| root(&self.machines[id as usize]).is_some_and(|it| it.last > twin.last);
        let is_a_pair = [[node, other], [other, node]].iter().any(|pair| twin.members.voters == pair);
        let may_have_gone_on = knows_more(node) || self.node(node).is_none();
        is_a_pair && self.node(other).is_some() && !knows_more(other) && may_have_gone_on
    }

    /// Whether the node runs, and has any entry of the root's, or damaged files that may yield some.
    pub fn has_a_log_of_the_root(&self, node: NodeId) -> bool {
        let replicas = self.node(node).map(|it| it.status(false).replicas).unwrap_or_default();
        replicas.iter().any(|it| it.group == GroupId::Root && (it.last.index > 0 || it.repair.is_some()))
    }

    /// The one of the two that was running hangs, and the other runs and gets the node's packets.
    pub fn swap_twins(&mut self, node: NodeId) {
        self.say(format_args!("*** n{node} changes places with its twin"));
        let (machine, twin) =
            (&mut self.machines[node as usize], self.twins.get_mut(&node).expect("it has one"));
        std::mem::swap(machine, twin);
        let former = twin.drive.incarnation;
        self.go_on_in_place_of(node, former);
    }

    /// The node's machine, with its memory, changes places with that of another world. If that is the same run at an earlier moment,
    /// the machine is put back to a snapshot.
    pub fn swap_machines(&mut self, node: NodeId, other: &mut World) {
        self.say(format_args!("*** n{node} gets another machine's disk and memory"));
        let theirs = &mut other.machines[node as usize];
        std::mem::swap(&mut self.machines[node as usize], theirs);
        self.go_on_in_place_of(node, theirs.drive.incarnation);
    }

    /// The node's kernel tells it that the machine's generation id has changed.
    pub fn announce_new_generation(&mut self, node: NodeId) {
        self.expected_ending = Some(Ending::RolledBack);
        self.machines[node as usize].node.as_mut().expect("it is up").handle_snapshot_resumed();
        self.wake(Peer::Node(node), self.now);
    }

    fn go_on_in_place_of(&mut self, node: NodeId, former_incarnation: u64) {
        let machine = &mut self.machines[node as usize];
        // What was scheduled for either is void.
        machine.drive.incarnation = machine.drive.incarnation.max(former_incarnation) + 1;
        machine.process.round_at = Micros::MAX;
        if machine.node.is_some() {
            machine.drive.chores().into_iter().for_each(|chore: Chore| self.begin_chore(node, chore));
            self.wake(Peer::Node(node), self.now);
        }
    }

    fn start_again_to_replay_first(&mut self, node: NodeId) {
        assert!(
            self.drive(node).was_damaged || self.expected_ending == Some(Ending::ReplayFailed),
            "n{node}'s replay fails on a sound disk"
        );
        self.coverage.note(Seen::DamageFoundLate);
        self.kill(Peer::Node(node), Death::Killed);
        self.drive(node).replays_first = true;
        if let Err(lack) = self.try_start(node) {
            self.say(format_args!("*** n{node} stays down: {lack:?}"));
        }
    }

    pub(super) fn end_if_it_must(&mut self, node: NodeId) {
        let Some(ending) = self.node(node).and_then(|node| node.ending()) else { return };
        if ending == Ending::ReplayFailed {
            return self.start_again_to_replay_first(node);
        }
        let registered_at = |machine: &Machine| machine.node.as_ref().and_then(Node::registered_at);
        let own = registered_at(&self.machines[node as usize]);
        let is_the_older =
            self.twins.get(&node).is_some_and(|twin| registered_at(twin).is_none_or(|it| Some(it) > own));
        let is_given_up = self.view().is_some_and(|view| view.is_given_up(node));
        assert!(
            ending == Ending::Replaced && (is_the_older || is_given_up)
                || self.expected_ending == Some(ending),
            "n{node} ends for no reason: {ending:?}"
        );
        self.coverage.note(Seen::TwinGaveUp);
        self.kill(Peer::Node(node), Death::Killed);
    }
}
