//! Restarts and spoiled disks in the middle of a move of replicas.
//!
//! Every bug that lost data needed several of these at once, and an ordinary storm lines them up in one seed of 100,000.

use holdfast_wire::message::ReplicaBody;
use holdfast_wire::{Message, NodeId, Peer};
use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};

use super::plots::{cut_from_nodes, members_of};
use super::{Fault, Nemesis, Remedy, draw_death, pick_group};
use crate::world::Envelope;
use crate::{MILLI, SECOND, World, spread};

const ABSENCES: [Fault; 6] = [
    Fault::NodeDies,
    Fault::NodePauses,
    Fault::NodeIsCutOff,
    Fault::NodeIsCutFromNodes,
    Fault::NodeCannotHear,
    Fault::NodeCannotSend,
];

fn draw_amnesia(world: &mut World) -> Fault {
    if world.rng.random_ratio(3, 4) { Fault::OldDisk } else { Fault::EmptyDisk }
}

impl Nemesis {
    pub(super) fn upheaval(&mut self, world: &mut World) {
        if world.rng.random_ratio(3, 4) {
            self.lift_all(world);
            world.await_whole_giving_up(3 * SECOND, |node| self.may_give_up(node));
        }
        self.look_at_health(world);
        let group = pick_group(world);
        let mut former = members_of(world, group);
        former.shuffle(&mut world.rng);
        let Some(&first) = former.first() else { return };
        let mut old_disks: Vec<_> = world.nodes().map(|node| (node, world.drive(node).disk.copy())).collect();
        let count = world.rng.random_range(1..=former.len());
        world.order_replacement(&former[..count]);

        // Each step is a chance for some member to fall behind, and for the disks to be copied.
        let mut stragglers = Vec::new();
        let (steps, mut seen) = (world.rng.random_range(1..=4 * count + 1), 0);
        for _ in 0..steps {
            if world.rng.random_ratio(1, steps as u32) {
                let straggler = *members_of(world, group).choose(&mut world.rng).unwrap_or(&first);
                stragglers.extend(cut_from_nodes(world, &[straggler]));
            }
            if world.rng.random_ratio(1, 8) {
                old_disks = world.nodes().map(|node| (node, world.drive(node).disk.copy())).collect();
            }
            let change = move |envelope: &Envelope| {
                let Message::Replica(it) = &envelope.message else { return None };
                let ReplicaBody::Raft(raft) = &it.body else { return None };
                let entry = raft.entries.iter().rfind(|entry| entry.reconfigures && it.group == group)?;
                Some(entry.at.index).filter(|&index| index > seen)
            };
            world.rouse();
            let envelope = world.run_until_sent(SECOND, move |envelope| change(envelope).is_some());
            seen = envelope.as_ref().and_then(change).unwrap_or(seen);
        }
        let round_trip = 4 * (world.setup.latency + world.setup.disk_latency);
        let delay = world.rng.random_range(0..round_trip);
        self.wait(world, delay);
        if world.rng.random() {
            let straggler = *members_of(world, group).choose(&mut world.rng).unwrap_or(&first);
            stragglers.extend(cut_from_nodes(world, &[straggler]));
        }
        let busy = spread(&mut world.rng, MILLI, 2 * SECOND);
        self.hustle(world, busy);

        let forgetful = match world.leader(group).filter(|_| world.rng.random()) {
            Some(leader) => leader,
            None => former[world.rng.random_range(0..former.len())],
        };
        self.old_disks = old_disks.into_iter().filter(|&(node, _)| node == forgetful).collect();
        let fault = draw_amnesia(world);
        self.restart_spoiled(world, fault, forgetful);
        self.favour_the_former(world, &former);
        world.mend(&stragglers);
        let busy = spread(&mut world.rng, 100 * MILLI, 3 * SECOND);
        self.hustle(world, busy);
    }

    /// The removed nodes have gone for good, and the rest must manage without them, even with one more spoiled disk.
    pub fn restart_the_rest(&mut self, world: &mut World) {
        self.look_at_health(world);
        let rest: Vec<_> = world.nodes().filter(|&node| world.is_up(Peer::Node(node))).collect();
        let forgetful = rest[world.rng.random_range(0..rest.len())];
        if forgetful == 0 {
            // It may be the last node that the cluster file lists, and it is about to forget the way to the others.
            world.renew_a_useless_cluster_file();
        }
        self.old_disks.retain(|&(node, _)| node == forgetful);
        let (fault, death) = (draw_amnesia(world), draw_death(world));
        self.spoil(world, fault, forgetful, death);
        rest.iter().for_each(|&node| world.kill(Peer::Node(node), death));
        rest.iter().for_each(|&node| world.start(node));
    }

    /// Restarts some nodes, and takes away some that know better than the `former` members.
    fn favour_the_former(&mut self, world: &mut World, former: &[NodeId]) {
        let [restarts, absences] = [(); 2].map(|()| [0.0, 0.5, 1.0][world.rng.random_range(0..3)]);
        for node in world.nodes().filter(|&node| world.is_up(Peer::Node(node))).collect::<Vec<_>>() {
            if !former.contains(&node) && world.rng.random_bool(absences) {
                let fault = ABSENCES[world.rng.random_range(0..ABSENCES.len())];
                self.inflict(world, fault, Some(Peer::Node(node)));
            } else if world.rng.random_bool(restarts) {
                let death = draw_death(world);
                world.kill(Peer::Node(node), death);
                let at = world.now() + spread(&mut world.rng, MILLI, 300 * MILLI);
                self.remedies.push((at, Remedy::Start(node)));
            }
        }
    }
}
