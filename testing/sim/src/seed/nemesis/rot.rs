//! Disks that rot, or refuse reads, many at once.
//!
//! The other faults spoil one disk at a time. These strike all of them, but leave every page and every entry intact on some replica.
//! So the run's usual demand, that the cluster becomes whole again with all its data, is a check on repair by block.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use holdfast_storage::{Condition, Disk, MemoryDisk, Storage, inspect};
use holdfast_wire::disk::{DiskEvent, Outline, Record, Remains, Replay};
use holdfast_wire::ids::Position;
use holdfast_wire::space::PageNo;
use holdfast_wire::{GroupId, NodeId, Peer};
use rand::Rng;
use rand::seq::IndexedRandom;

use super::{Nemesis, Remedy, draw_death};
use crate::{MILLI, Micros, SECOND, Seen, World, spread};

/// What a start would find of one replica.
#[derive(Default)]
struct Holding {
    outline: Outline,
    entries: BTreeSet<Position>,
    lost_pages: BTreeSet<PageNo>,
    lost_checkpoint: bool,
}

#[derive(Default)]
struct Survey {
    groups: BTreeMap<GroupId, Holding>,
    end_is_unknown: bool,
}

impl Replay for Survey {
    fn end_is_unknown(&mut self) {
        self.end_is_unknown = true;
    }

    fn record(&mut self, record: Record) {
        self.groups.entry(record.group()).or_default();
    }

    fn chunk(&mut self, _: GroupId, _: Bytes) {}

    fn pages_lost(&mut self, group: GroupId, pages: Vec<PageNo>) {
        self.groups.entry(group).or_default().lost_pages.extend(pages);
    }

    fn checkpoint_damaged(&mut self, group: GroupId) {
        self.groups.entry(group).or_default().lost_checkpoint = true;
    }

    fn set_aside(&mut self, _: GroupId, _: Remains) {}
}

impl Survey {
    fn of(world: &World, node: NodeId, disk: &MemoryDisk) -> Survey {
        let mut survey = Survey::default();
        let storage = Storage::open(disk.copy(), world.identity(node), world.setup.storage, &mut survey);
        let mut recall = storage.expect("damage is no error").recall;
        for (&group, holding) in &mut survey.groups {
            let mut next = 0;
            while next <= holding.outline.last.index
                && let DiskEvent::Read { outline: Some(outline), entries, .. } =
                    recall.read(group, next, usize::MAX)
            {
                next = (next + (entries.len() as u64).max(1)).max(outline.base.index + 1);
                holding.entries.extend(entries.iter().map(|entry| entry.at));
                holding.outline = outline;
            }
        }
        survey
    }
}

/// Whether no two voters have lost the same page, and each entry that one has lost is in another's log.
fn is_all_intact_somewhere(
    voters: &BTreeMap<GroupId, Vec<NodeId>>,
    before: &[Survey],
    after: &[Survey],
) -> bool {
    // A disk that has lost the record of its end may have held anything.
    let in_doubt = after.iter().filter(|survey| survey.end_is_unknown);
    let is_intact = |(group, voters): (&GroupId, &Vec<NodeId>)| {
        let nothing = Holding { lost_checkpoint: true, ..Holding::default() };
        let now = |node: NodeId| after[node as usize].groups.get(group).unwrap_or(&nothing);
        let has_lost_pages = |node| now(node).lost_checkpoint || !now(node).lost_pages.is_empty();
        voters.iter().all(|&node| {
            let others = || voters.iter().copied().filter(move |&other| other != node);
            let shares_a_loss = |other| {
                now(node).lost_checkpoint && has_lost_pages(other)
                    || !now(node).lost_pages.is_disjoint(&now(other).lost_pages)
            };
            // A disk that has lost a frame which was never reported may have gone back to an earlier base.
            let Outline { base, last, .. } = now(node).outline;
            let needed = (base.index + 1..=last.index).filter_map(|index| now(node).outline.position(index));
            let had =
                before[node as usize].groups.get(group).into_iter().flat_map(|it| it.entries.iter().copied());
            !others().any(shares_a_loss)
                && had.chain(needed).all(|at| voters.iter().any(|&it| now(it).entries.contains(&at)))
        })
    };
    in_doubt.count() <= 1 && voters.iter().all(is_intact)
}

/// Flips a bit, zeroes a stretch, or makes a block unreadable, where the disk holds something.
fn decay(disk: &MemoryDisk, rng: &mut impl Rng) {
    let mut files = disk.list().expect("a disk in memory can be listed");
    let kind = ["log", "log", "checkpoint", "checkpoint", "end"][rng.random_range(0..5)];
    files.retain(|(name, _)| name.starts_with(kind));
    let Some((name, _)) = files.choose(rng) else { return };
    let bytes = disk.peek(name);
    let mut places = std::iter::repeat_with(|| rng.random_range(0..bytes.len().max(1))).take(64);
    let Some(at) = places.find(|&at| bytes.get(at).is_some_and(|&byte| byte != 0)) else { return };
    match rng.random_range(0..4) {
        0 => disk.refuse_block(name, at),
        1 => {
            let length = spread(rng, 2, 2048) as usize;
            disk.tamper(name, |bytes| bytes[at..].iter_mut().take(length).for_each(|byte| *byte = 0));
        }
        _ => disk.tamper(name, |bytes| bytes[at] ^= 1 << (at % 8)),
    }
}

fn is_sound(disk: &MemoryDisk) -> bool {
    inspect(disk.copy()).is_ok_and(|report| report.is_sound())
}

impl Nemesis {
    /// Whether no disk is spoiled. If so, they all count as spoiled from now on, until the cluster is whole again.
    pub(super) fn claim_all_disks(&mut self, world: &mut World) -> bool {
        self.look_at_health(world);
        let is_free =
            self.was_ever_whole && self.spoiled.is_none() && !self.all_are_spoiled && world.is_whole();
        self.all_are_spoiled |= is_free;
        is_free
    }

    fn start_later(&mut self, world: &mut World, node: NodeId, within: Micros) {
        let at = world.now() + world.rng.random_range(0..within);
        self.remedies.push((at, Remedy::Start(node)));
    }

    /// Damages the disk of a node that goes on running.
    pub(super) fn rot(&mut self, world: &mut World, node: NodeId) {
        self.look_at_health(world);
        let node = self.spoiled.unwrap_or(node);
        let Some(passes) = world.node(node).map(|it| it.status(false).scrub.passes) else { return };
        if self.was_ever_whole && !self.all_are_spoiled {
            world.say(format_args!("*** n{node}'s disk rots"));
            world.coverage.note(Seen::LatentDamage);
            world.drive(node).was_damaged = true;
            self.spoiled = Some(node);
            self.scrubbed_after = Some(passes + 2);
            let disk = world.drive(node).disk.clone();
            (0..spread(&mut world.rng, 1, 8)).for_each(|_| decay(&disk, &mut world.rng));
        }
    }

    pub(super) fn has_latent_damage(&self, world: &World) -> bool {
        let (Some(node), Some(passes)) = (self.spoiled, self.scrubbed_after) else { return false };
        let scrub = world.node(node).map(|it| it.status(false).scrub);
        !scrub.is_some_and(|it| it.passes >= passes && it.unhealed == 0) || !is_sound(world.disk(node))
    }

    /// All nodes stop, one perhaps early so that it lags, and their disks are damaged in different places.
    pub(super) fn rot_everywhere(&mut self, world: &mut World, lasts: Micros) {
        if !self.claim_all_disks(world) {
            return;
        }
        if world.rng.random() {
            let (early, death) = (world.rng.random_range(world.nodes()), draw_death(world));
            world.kill(Peer::Node(early), death);
            let lag = spread(&mut world.rng, 10 * MILLI, SECOND);
            world.run_for(lag);
        }
        let voters = world.settled_voters();
        for node in world.nodes() {
            let death = draw_death(world);
            world.kill(Peer::Node(node), death);
            // What the survey finds must be there for good.
            world.disk(node).crash();
            self.start_later(world, node, lasts);
        }
        let Some(voters) = voters else { return };

        let survey =
            |world: &World| world.nodes().map(|node| Survey::of(world, node, world.disk(node))).collect();
        let before: Vec<Survey> = survey(world);
        let mut after: Vec<Survey> = survey(world);
        for _ in 0..spread(&mut world.rng, 3, 40) {
            let node = world.rng.random_range(world.nodes());
            let disk = world.disk(node).copy();
            decay(&disk, &mut world.rng);
            let was = std::mem::replace(&mut after[node as usize], Survey::of(world, node, &disk));
            if is_all_intact_somewhere(&voters, &before, &after) {
                world.say(format_args!("*** n{node}'s disk is damaged"));
                world.coverage.note(Seen::RotWhileDown);
                world.drive(node).was_damaged = true;
                world.drive(node).disk = disk;
            } else {
                after[node as usize] = was;
            }
        }
        self.spoiled = world.nodes().find(|&node| after[node as usize].end_is_unknown);
        let reports: Vec<_> = world.nodes().map(|node| inspect(world.disk(node).copy())).collect();
        let is_damaged = |group: GroupId, node: NodeId| {
            let mut groups = reports[node as usize].iter().flat_map(|report| &report.groups);
            groups.any(|it| it.group == group && it.condition != Condition::Whole)
        };
        if voters.iter().any(|(&group, voters)| voters.iter().all(|&node| is_damaged(group, node))) {
            world.coverage.note(Seen::EveryCopyDamaged);
        }
    }

    /// Some nodes or all restart while their disks refuse reads, from some point on or in some places. No byte changes.
    pub(super) fn read_errors(&mut self, world: &mut World, lasts: Micros) {
        if !self.claim_all_disks(world) {
            return;
        }
        world.coverage.note(Seen::ReadErrors);
        let share = [0.4, 0.7, 1.0][world.rng.random_range(0..3)];
        for node in world.nodes() {
            if !world.rng.random_bool(share) {
                continue;
            }
            let death = draw_death(world);
            world.kill(Peer::Node(node), death);
            world.say(format_args!("*** n{node}'s disk refuses reads"));
            world.drive(node).was_damaged = true;
            let disk = world.disk(node).clone();
            if world.rng.random() {
                disk.fail_reads_after(spread(&mut world.rng, 1, 200) - 1);
            } else {
                for (name, bytes) in disk.list().expect("a disk in memory can be listed") {
                    let blocks = world.rng.random_range(0..3);
                    (0..blocks)
                        .for_each(|_| disk.refuse_block(&name, world.rng.random_range(0..=bytes as usize)));
                }
            }
            self.start_later(world, node, lasts / 2);
            let at = world.now() + world.rng.random_range(lasts / 2..=lasts);
            self.remedies.push((at, Remedy::ReadWell(node)));
        }
    }

    /// Damage that no restart has met must be found and healed by the scrubber.
    pub fn demand_sound_disks(&self, world: &mut World, limit: Micros) {
        let Some(node) = self.spoiled.filter(|_| self.scrubbed_after.is_some()) else { return };
        let deadline = world.now() + limit;
        while world.is_up(Peer::Node(node)) && !is_sound(world.disk(node)) {
            assert!(
                world.now() < deadline,
                "no progress: n{node}'s disk stays damaged: {:?}",
                inspect(world.disk(node).copy())
            );
            world.run_for(SECOND);
        }
    }
}
