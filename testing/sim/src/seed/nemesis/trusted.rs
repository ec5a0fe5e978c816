//! Faults for a cluster that trusts its disks.

use holdfast_storage::MemoryDisk;
use holdfast_wire::{NodeId, Peer};
use rand::Rng;

use super::{Nemesis, Remedy, draw_death, pick_node};
use crate::world::Death;
use crate::{MILLI, Micros, SECOND, World, spread};

/// Every group must have a leader this soon after a majority of its members are back.
const UNATTENDED_LIMIT: Micros = 15 * SECOND;

impl Nemesis {
    /// The node goes dark. At once, or while its replicas are rebuilt, some or all of the others restart, and must go on by themselves.
    pub(super) fn dark_machine(&mut self, world: &mut World, dark: NodeId) -> Option<Remedy> {
        self.lift_all(world);
        world.await_whole_giving_up(5 * SECOND, |node| self.may_give_up(node)).then_some(())?;
        self.look_at_health(world);
        let replicas = world.replicas();
        let mut members = replicas.values().flatten().filter(|(node, it)| it.members.voters.contains(node));
        let can_spare_one =
            members.all(|(_, it)| it.members.voters.len() > 2 && it.members.disks.are_trusted);
        (can_spare_one && self.spoiled.is_none() && !self.all_are_spoiled).then_some(())?;

        world.kill(Peer::Node(dark), Death::PowerLoss);
        let rebuilt_after = (world.setup.layout.timing.repair_ms * MILLI).min(5 * SECOND);
        let alone = rebuilt_after * world.rng.random_range(0..2) + spread(&mut world.rng, 1, SECOND);
        self.hustle(world, alone);
        let is_power_loss = world.rng.random();
        for node in world.nodes().filter(|&node| node != dark) {
            if is_power_loss || world.rng.random() {
                let death = draw_death(world);
                world.kill(Peer::Node(node), death);
                world.start(node);
            }
        }
        // A leader without a majority has stepped down by then.
        world.run_for(2 * SECOND);
        let is_led = |world: &World| {
            world.view().is_some_and(|view| view.groups().all(|(group, _)| world.leader(group).is_some()))
        };
        let goes_on = world.run_until(UNATTENDED_LIMIT - 2 * SECOND, is_led);
        assert!(goes_on, "no progress: a majority waits for n{dark}\n{}", world.describe());
        Some(Remedy::Start(dark))
    }

    /// An empty directory takes the node's number, while another node is cut off for part of the time. Then the power fails, the first
    /// directory comes back, and a third node stays away.
    pub(super) fn former_directory(&mut self, world: &mut World, node: NodeId) -> Option<Remedy> {
        self.look_at_health(world);
        (self.was_ever_whole && self.spoiled.is_none() && !self.all_are_spoiled).then_some(())?;
        self.spoiled = Some(node);
        world.kill(Peer::Node(node), Death::PowerLoss);
        let empty = MemoryDisk::new(world.rng.random());
        let former = std::mem::replace(&mut world.drive(node).disk, empty);
        let note = world.note(node).clone();
        world.start(node);
        let [behind, away] = [(); 2].map(|()| pick_node(world));
        if world.rng.random() {
            world.kill(Peer::Node(away), Death::Killed);
            world.start(away);
        }
        let [together, apart] = [(); 2].map(|()| spread(&mut world.rng, MILLI, 2 * SECOND));
        self.hustle(world, together);
        let links = world.isolate(&[Peer::Node(behind)]);
        self.hustle(world, apart);

        world.nodes().for_each(|node| world.kill(Peer::Node(node), Death::PowerLoss));
        world.mend(&links);
        world.say(format_args!("*** n{node} has its former directory again"));
        former.set_capacity(super::ROOMY_DISK_BYTES);
        world.drive(node).disk = former;
        world.set_note(node, note);
        world.nodes().filter(|&node| node != away).for_each(|node| world.start(node));
        Some(Remedy::Start(away))
    }
}
