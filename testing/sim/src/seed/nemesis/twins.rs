//! A machine that hangs is replaced under its name, and later wakes up beside its replacement.

use holdfast_storage::MemoryDisk;
use holdfast_wire::{NodeId, Peer};
use rand::Rng;
use rand::seq::IndexedRandom;

use super::{Fault, Nemesis};
use crate::{MILLI, SECOND, World, spread};

impl Nemesis {
    /// The replacement's disk counts as the one that is spoiled. The twin itself does not, but for one case in `wake_a_twin`.
    pub(super) fn twin(&mut self, world: &mut World, node: NodeId) {
        self.look_at_health(world);
        let is_registered = world.node(node).is_some_and(|node| node.registered_at().is_some());
        if self.was_ever_whole
            && self.spoiled.is_none()
            && !self.all_are_spoiled
            && is_registered
            && !world.twinned().contains(&node)
        {
            self.spoiled = Some(node);
            let disk = if world.rng.random() && !world.setup.trusts_disks {
                world.drive(node).disk.copy()
            } else {
                MemoryDisk::new(world.rng.random())
            };
            disk.crash();
            disk.set_capacity(super::ROOMY_DISK_BYTES);
            let [note] = self.notes_after_a_loss(world, [node]);
            world.replace_hung(node, disk);
            world.set_note(node, note);
            world.start(node);
            let busy = spread(&mut world.rng, MILLI, 2 * SECOND);
            self.hustle(world, busy);
        }
        if world.rng.random() {
            self.wake_a_twin(world);
        }
    }

    /// The two take turns, the old one on one side of a partition and the new one on the other.
    fn wake_a_twin(&mut self, world: &mut World) {
        let Some(&node) = world.twinned().choose(&mut world.rng) else { return };
        let forgetful = self.spoiled.filter(|&spoiled| world.is_successor_forgotten(node, spoiled));
        // To these two, it would be as if the twin had only paused and the other restarted, and they must recover from that by
        // themselves. See `journal/bugs/twin-in-a-pair.md`.
        if forgetful.is_some_and(|other| world.has_a_log_of_the_root(other)) {
            return;
        }
        let others: Vec<_> = world.peers().into_iter().filter(|&peer| peer != Peer::Node(node)).collect();
        let (old_side, new_side): (Vec<_>, Vec<_>) =
            others.into_iter().partition(|_| world.rng.random_ratio(1, 3));
        let is_parted = world.rng.random_ratio(3, 4);
        let between = |one: &[Peer], other: &[Peer]| -> Vec<(Peer, Peer)> {
            let pairs = one.iter().flat_map(|&a| other.iter().flat_map(move |&b| [(a, b), (b, a)]));
            pairs.filter(|_| is_parted).collect()
        };
        let partition = between(&old_side, &new_side);
        world.cut(&partition);
        let longest_turn = spread(&mut world.rng, MILLI, SECOND);
        for turn in 0..2 * world.rng.random_range(1..=20) {
            let hidden = between(&[Peer::Node(node)], if turn % 2 == 0 { &new_side } else { &old_side });
            world.swap_twins(node);
            world.cut(&hidden);
            world.rouse();
            let lasts = world.rng.random_range(0..=longest_turn);
            world.run_for(lasts);
            world.mend(&hidden);
        }
        world.mend(&partition);
        if world.rng.random_ratio(1, 4) {
            self.inflict(world, Fault::NodeDies, None);
        }
    }
}
