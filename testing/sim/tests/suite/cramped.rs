//! One damaged replica is repaired on a disk that the data has filled as far as the nodes allow.

use holdfast_client::{Failure, Mode};
use holdfast_sim::world::Death;
use holdfast_sim::{SECOND, Setup, World};
use holdfast_storage::Disk;
use holdfast_wire::message::ReplicaBody;
use holdfast_wire::space::PAGE_BYTES;
use holdfast_wire::{GroupId, Message, Peer};

use crate::stage::*;

const DISK_BYTES: u64 = 2 << 20;

/// Node 2 is the one that is damaged.
struct Scene {
    world: World,
    peer: Peer,
    pages: u64,
    writes: u64,
}

#[derive(Clone, Copy, Debug)]
enum Rot {
    Checkpoint,
    /// So that nothing can be salvaged.
    WholeCheckpoint,
    Log,
}

const ROTS: [Rot; 3] = [Rot::Checkpoint, Rot::WholeCheckpoint, Rot::Log];

fn label(nth: u64) -> Vec<u8> {
    format!("<w{nth:05}>").into_bytes()
}

impl Scene {
    fn full(homes: u32) -> Scene {
        let mut setup = Setup::new(3, homes, 3);
        // So that the margins are the same part of the disk as on a real one.
        setup.storage.max_segment_bytes = DISK_BYTES / 64;
        let (mut world, peer, _) = stage_with(setup);
        world.oracle = None;
        world.nodes().for_each(|node| world.disk(node).set_capacity(DISK_BYTES));
        world.run_for(2 * SECOND);
        let mut scene = Scene { world, peer, pages: 0, writes: 0 };
        while scene.write(scene.pages).is_ok() {
            scene.pages += 1;
        }
        assert!(scene.world.node(2).unwrap().status(false).fullness.disk_percent >= 98);
        scene.overwrite();
        scene
    }

    fn write(&mut self, page: u64) -> Result<(), Failure> {
        self.writes += 1;
        let bytes = label(self.writes).repeat(128);
        self.world.perform(self.peer, async move |program| {
            run(&program, Mode::Writing, async |it| it.write(page * PAGE_BYTES as u64, &bytes)).await
        })
    }

    fn overwrite(&mut self) {
        (0..2 * self.pages).for_each(|nth| assert_eq!(self.write(nth % self.pages), Ok(())));
    }

    fn files(&self, kind: &'static str) -> impl Iterator<Item = (String, u64)> + use<> {
        self.world.disk(2).list().unwrap().into_iter().filter(move |(name, _)| name.starts_with(kind))
    }

    fn largest_checkpoint(&self) -> (String, u64) {
        self.files("checkpoint").max_by_key(|&(_, bytes)| bytes).unwrap()
    }

    /// Stops the node, with a recent write in its log.
    fn stop(&mut self) {
        self.world.run_for(2 * SECOND);
        (0..3).for_each(|page| assert_eq!(self.write(page), Ok(())));
        self.world.kill(Peer::Node(2), Death::Killed);
    }

    fn rot(&self, rot: Rot) {
        let disk = self.world.disk(2);
        let (checkpoint, bytes) = self.largest_checkpoint();
        match rot {
            Rot::Checkpoint => disk.tamper(&checkpoint, |content| content[bytes as usize / 2] ^= 1),
            Rot::WholeCheckpoint => disk.tamper(&checkpoint, |content| content.fill(0)),
            Rot::Log => {
                let place =
                    |name: &str| disk.peek(name).windows(8).position(|it| it == label(self.writes - 2));
                let (name, at) =
                    self.files("log").find_map(|(name, _)| Some((name.clone(), place(&name)?))).unwrap();
                disk.tamper(&name, |content| content[at] ^= 1);
            }
        }
    }

    /// The node has its network two seconds later, and its repair is held up until [`Scene::assert_repaired`].
    fn start(&mut self) {
        self.world.intercept(|envelope| {
            let Message::Replica(message) = &envelope.message else { return false };
            matches!(message.body, ReplicaBody::Copy { .. } | ReplicaBody::Repair(_))
        });
        let links = self.world.isolate(&[Peer::Node(2)]);
        self.world.start(2);
        self.world.run_for(2 * SECOND);
        self.world.mend(&links);
        assert!(self.world.node(2).unwrap().status(false).replicas.iter().any(|it| it.repair.is_some()));
    }

    fn assert_repaired(&mut self, rot: Rot) {
        self.world.stop_intercepting();
        assert!(self.world.run_until(45 * SECOND, World::is_whole), "{rot:?}\n{}", self.world.describe());
        self.world.demand_agreement(5 * SECOND);
    }
}

/// `meanwhile` happens between the start and the repair.
fn assert_each_rot_is_repaired(homes: u32, meanwhile: fn(&mut Scene)) {
    for rot in ROTS {
        let mut scene = Scene::full(homes);
        scene.stop();
        scene.rot(rot);
        scene.start();
        meanwhile(&mut scene);
        scene.assert_repaired(rot);
    }
}

#[test]
fn a_node_whose_only_home_is_damaged() {
    assert_each_rot_is_repaired(1, |_| {});
}

#[test]
fn while_the_other_homes_go_on_logging() {
    assert_each_rot_is_repaired(3, |scene| {
        scene.overwrite();
        scene.world.run_for(15 * SECOND);
    });
}

/// The root's elections fill the logs while it waits, and no home has heard from it.
#[test]
fn after_the_other_nodes_have_restarted_too() {
    assert_each_rot_is_repaired(3, |scene| {
        scene.overwrite();
        scene.world.run_for(15 * SECOND);
        for node in 0..2 {
            scene.world.kill(Peer::Node(node), Death::Killed);
            scene.world.start(node);
        }
    });
}

/// The checkpoint fits, and the whole reserve does not.
#[test]
fn on_a_disk_that_counts_as_full() {
    let mut scene = Scene::full(1);
    scene.stop();
    scene.rot(Rot::Checkpoint);
    scene.start();
    let free_bytes = scene.largest_checkpoint().1 + DISK_BYTES / 64;
    scene.world.disk(2).set_capacity(scene.world.disk(2).used_bytes() + free_bytes);
    scene.world.run_for(12 * SECOND);
    assert!(scene.world.node(2).unwrap().status(false).disk_low);
    scene.world.stop_intercepting();
    let is_repaired =
        |world: &World| world.node(2).unwrap().status(false).replicas.iter().all(|it| it.repair.is_none());
    assert!(scene.world.run_until(20 * SECOND, is_repaired), "{}", scene.world.describe());
}

#[test]
fn when_the_node_had_yet_to_delete_a_former_checkpoint() {
    for rot in ROTS {
        let mut scene = Scene::full(3);
        scene.world.run_for(2 * SECOND);
        let (name, _) = scene.largest_checkpoint();
        let former = scene.world.disk(2).peek(&name);
        scene.overwrite();
        scene.stop();
        scene.rot(rot);
        assert!(scene.files("checkpoint").all(|(other, _)| other != name));
        scene.world.disk(2).create(&name).unwrap();
        scene.world.disk(2).tamper(&name, |content| *content = former);
        scene.start();
        scene.assert_repaired(rot);
    }
}

/// No home takes part in anything until the root has registered its node's process.
#[test]
fn a_checkpoint_does_not_wait_for_the_root() {
    let mut scene = Scene::full(1);
    scene.stop();
    scene.world.isolate(&[Peer::Node(2)]);
    scene.world.start(2);
    let (before, _) = scene.largest_checkpoint();
    scene.world.ask_for_checkpoint(2, GroupId::Home(0));
    scene.world.run_for(3 * SECOND);
    assert!(scene.files("checkpoint").all(|(name, _)| name != before));
}
