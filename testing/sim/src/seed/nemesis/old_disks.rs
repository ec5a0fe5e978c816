//! Two disks go back in time at once, while a third has kept every write.

use holdfast_wire::{NodeId, Peer};
use rand::Rng;
use rand::seq::IndexedRandom;

use super::plots::{cut_from_nodes, members_of};
use super::{Nemesis, ROOMY_DISK_BYTES, Remedy, draw_death, pick_group};
use crate::{MILLI, Micros, SECOND, Seen, World, spread};

/// Whether each group that has these nodes has another voter with all that they hold, and no move under way.
fn is_all_kept_without(world: &World, pair: [NodeId; 2]) -> bool {
    let (Some(voters), replicas) = (world.settled_voters(), world.replicas()) else { return false };
    voters.iter().all(|(group, voters)| {
        let last_of = |is_in_pair| {
            let own = replicas[group]
                .iter()
                .filter(|it| voters.contains(&it.0) && pair.contains(&it.0) == is_in_pair);
            own.map(|(_, it)| it.last).max()
        };
        voters.len() > 2 && last_of(false) >= last_of(true)
    })
}

impl Nemesis {
    /// The two are copied while the third is away. It returns, and is cut off just as they start from those copies.
    pub(super) fn two_old_disks(&mut self, world: &mut World, lasts: Micros) {
        self.lift_all(world);
        world.run_until(3 * SECOND, World::is_whole);
        let group = pick_group(world);
        let members = members_of(world, group);
        let chosen = Vec::from_iter(members.choose_multiple(&mut world.rng, 3).copied());
        let (&[first, second, third], Some(voters)) = (&chosen[..], world.settled_voters()) else { return };
        if !self.claim_all_disks(world) {
            return;
        }
        let death = draw_death(world);
        world.kill(Peer::Node(third), death);
        let away = spread(&mut world.rng, SECOND, 8 * SECOND);
        world.run_for(away);
        let copies = [first, second].map(|node| (node, world.drive(node).disk.copy()));
        // A copy from before a move may lack a replica, and then counts as empty.
        let has_moved = |world: &World| world.settled_voters().as_ref() != Some(&voters);
        let had_moved = has_moved(world);
        world.start(third);
        world.run_until(5 * SECOND, World::is_whole);
        let busy = spread(&mut world.rng, 100 * MILLI, 2 * SECOND);
        self.hustle(world, busy);
        let is_ripe = |world: &World| world.is_whole() && is_all_kept_without(world, [first, second]);
        if !world.run_until(SECOND, is_ripe) || had_moved || has_moved(world) {
            return;
        }

        let links = cut_from_nodes(world, &[third]);
        self.remedies.push((world.now() + lasts, Remedy::Mend(links)));
        let notes = self.notes_after_a_loss(world, [first, second]);
        for ((node, disk), note) in copies.into_iter().zip(notes) {
            world.kill(Peer::Node(node), death);
            world.say(format_args!("*** n{node}: one of two old disks"));
            world.coverage.note(Seen::OldDisk);
            world.set_note(node, note);
            disk.crash();
            disk.set_capacity(ROOMY_DISK_BYTES);
            world.drive(node).disk = disk;
            let at = world.now() + world.rng.random_range(0..lasts);
            self.remedies.push((at, Remedy::Start(node)));
        }
        // The others may have the last writes only in memory, so they get the time to flush them.
        self.wait(world, lasts.max(SECOND));
    }
}
