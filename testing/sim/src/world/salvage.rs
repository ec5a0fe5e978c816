//! `holdfast force`, and the salvage that it needs.
//!
//! A real salvage starts every node afresh, on a copy of its disk. Here the nodes that run go on running, so that a test can stage
//! the state in which `force` finds them. It is the originals that are copied, by whoever wants them back.

use holdfast_storage::MemoryDisk;
use holdfast_wire::identity::generation;
use holdfast_wire::note::Note;
use holdfast_wire::status::Standing;
use holdfast_wire::view::forcing::Survivor;
use holdfast_wire::view::orders::Step;
use holdfast_wire::{GroupId, Message, NodeId, Peer};

use super::{Death, Envelope, World};
use crate::{SECOND, Seen};

/// Every node's directory, as a power loss would leave it.
pub struct Originals(Vec<(MemoryDisk, Note)>);

impl World {
    /// Whether the nodes run on throwaway copies.
    pub fn is_salvage(&self) -> bool {
        self.is_salvage
    }

    /// From here on the nodes obey `force`, and take no write.
    pub fn begin_salvage(&mut self) {
        if std::mem::replace(&mut self.is_salvage, true) {
            return;
        }
        self.say(format_args!("*** a salvage begins"));
        let machines = self.machines.iter_mut().chain(self.twins.values_mut());
        machines.filter_map(|machine| machine.node.as_mut()).for_each(|node| node.begin_salvage());
    }

    /// Stops the programs, which would not get into a salvage, and sets the real directories aside.
    pub fn originals(&mut self) -> Originals {
        assert!(!self.is_salvage, "these are copies");
        self.computes().into_iter().for_each(|program| self.kill(program, Death::Killed));
        Originals(self.machines.iter().map(|it| (it.drive.disk.copy(), it.note.clone())).collect())
    }

    /// Throws the salvage away. Every node is left stopped, with its real directory.
    pub fn end_salvage(&mut self, originals: Originals) {
        self.peers().into_iter().for_each(|peer| self.kill(peer, Death::Killed));
        self.twins.clear();
        // A salvage has a secret of its own, so none of its packets can reach the cluster.
        self.run_for(SECOND);
        self.network.held.clear();
        self.say(format_args!("*** the salvage is thrown away"));
        self.is_salvage = false;
        self.forget_the_past();
        for (node, (disk, note)) in (0..).zip(originals.0) {
            disk.crash();
            self.drive(node).disk = disk;
            self.set_note(node, note);
        }
    }

    /// Fails if any replica that runs has been forced on.
    pub fn assert_nothing_is_forced(&self) {
        for (group, replicas) in self.replicas() {
            let forced = replicas.iter().find(|(_, it)| generation(it.term) > 0).map(|(node, _)| node);
            assert_eq!(forced, None, "wrong answer: {group} of the real cluster was forced on");
        }
    }

    /// As [`World::force`], to the first group that is lost.
    pub fn force_a_lost_group(&mut self) {
        let mut groups = self.replicas().into_iter();
        if let Some((group, _)) =
            groups.find(|(_, all)| all.iter().any(|(_, it)| it.standing == Standing::Lost))
        {
            self.force(group);
        }
    }

    /// Begins a salvage if this is none yet, and does what `holdfast force` does, from the replicas on the nodes that are up.
    pub fn force(&mut self, group: GroupId) {
        self.force_among(group, &Vec::from_iter(self.nodes()));
    }

    /// As [`World::force`], for an operator who reaches only these nodes.
    pub fn force_among(&mut self, group: GroupId, reached: &[NodeId]) {
        self.begin_salvage();
        self.order_force(group, reached);
    }

    /// Only gives the order, which the nodes of a real cluster must refuse.
    pub fn order_force(&mut self, group: GroupId, reached: &[NodeId]) {
        let statuses: Vec<_> =
            reached.iter().filter_map(|&id| self.node(id)).map(|node| node.status(true)).collect();
        let views = statuses.iter().filter_map(|status| status.view.as_deref());
        let Some(mut view) = views.max_by_key(|view| (view.version, view.nodes.len())).cloned() else {
            return;
        };
        let Some((node, replica)) = view.best_replica(group, statuses.iter()) else { return };
        let survivor = Survivor::new(node, replica);
        if self.is_salvage {
            self.coverage.note(Seen::Forced);
            self.wiretap.tolerant = true;
            self.setup.shares_cache = false;
            self.dismiss_oracle();
        }
        let operator = self.attach();
        match group {
            GroupId::Root => {
                view.salvage(statuses.iter());
                let message = Message::ForceRoot(survivor, Box::new(view));
                self.deliver(&Envelope { from: operator, to: Peer::Node(survivor.node), message });
            }
            GroupId::Home(home) => self.order(&view, vec![Step::Force(home, survivor)]),
        }
        self.kill(operator, Death::Killed);
    }
}
