//! Directories of disk format 19, in which replicas had differed, as the simulator of release `94057aa9` left them.
//!
//! Each file has every node's directory and note, in postcard. Home 0 has a commit to each page, and then one more to page 0. Node 1
//! got that one wrong, unless a test says otherwise. `journal/decisions/halting.md` has the stagings.

use holdfast_wire::identity::History;
use holdfast_wire::ids::Position;
use holdfast_wire::layout::NodeInfo;
use holdfast_wire::note::{Leavers, Note, RestoreMark};
use holdfast_wire::{NodeId, Time};

use super::differences::*;
use super::*;

const WRONG_COMMIT: usize = PAGES as usize;

type Directory = Vec<(String, Vec<u8>)>;
type FormerNote = (History, Vec<NodeInfo>, Position, Vec<NodeId>, RestoreMark, Leavers, Time, u64);

fn open(replicas: u32, saved: &[u8]) -> Scene {
    let mut scene = Scene::with(Setup::new(3, 1, replicas));
    let world = &mut scene.world;
    world.peers().into_iter().for_each(|peer| world.kill(peer, Death::Killed));
    world.run_for(SECOND);
    world.forget_the_past();
    world.dismiss_oracle();
    for (node, (files, note)) in
        (0..).zip(postcard::from_bytes::<Vec<(Directory, FormerNote)>>(saved).unwrap())
    {
        let disk = MemoryDisk::new(0);
        for (name, contents) in files {
            disk.create(&name).unwrap();
            disk.tamper(&name, |bytes| *bytes = contents);
        }
        disk.flush_names().unwrap();
        world.drive(node).disk = disk;
        let (history, added, root_changed_at, root_members, restore_mark, leavers, milestone, last_start) =
            note;
        world.set_note(
            node,
            Note {
                history,
                added,
                root_changed_at,
                root_members,
                restore_mark,
                leavers,
                milestone,
                last_start,
                ..Note::default()
            },
        );
    }
    scene.commits = (0..PAGES).chain([0]).collect();
    scene
}

fn assert_opens_halted(mut scene: Scene) {
    scene.world.tolerate_differences();
    // The second start finds a new base, behind which the old record is void.
    for _ in 0..2 {
        scene.world.start(0);
        assert!(has_halted(&scene.world, 0));
        scene.checkpoint(0);
        scene.world.kill(Peer::Node(0), Death::Killed);
    }
    scene.restart_all();
    assert!(!scene.world.run_until(10 * SECOND, |world| world.leader(HOME).is_some()));
    scene.assert_halted();
    scene.assert_refused_until_salvaged_from(0, WRONG_COMMIT);
}

#[test]
fn a_home_that_was_in_dispute_opens_halted() {
    assert_opens_halted(open(2, include_bytes!("format_19/in-dispute")));
}

/// Node 1 was cut off before it heard so, and would serve its bytes if it were elected.
#[test]
fn so_does_one_whose_outvoted_replica_was_not_replaced_yet() {
    assert_opens_halted(open(3, include_bytes!("format_19/outvoted-and-away")));
}

#[test]
fn a_home_whose_dispute_had_ended_opens_whole() {
    let mut scene = open(3, include_bytes!("format_19/dispute-ended"));
    scene.restart_all();
    scene.assert_all_served();
}

/// It was node 0's replica of the root that differed, and the log has the command that handed out the view anew.
#[test]
fn so_does_a_root_that_had_outvoted_its_leader() {
    let mut scene = open(3, include_bytes!("format_19/view-restated"));
    scene.restart_all();
    scene.assert_all_served();
}

/// Each node's first starts end at a random write, in a loss of power.
fn interrupt_the_upgrade(scene: &mut Scene, seed: u64) {
    let mut random = SmallRng::seed_from_u64(seed);
    for _ in 0..3 {
        let nodes = (0..3).filter(|_| random.random_bool(0.8));
        start_all(&mut scene.world, Vec::from_iter(nodes));
        let longest = [2, 20, 500][random.random_range(0..3)] * MILLI;
        scene.world.run_for(random.random_range(0..longest));
        lose_all_power(&mut scene.world);
    }
}

#[test]
fn an_upgrade_that_loses_power_halfway_ends_the_same() {
    for seed in 0..10 {
        let mut scene = open(2, include_bytes!("format_19/in-dispute"));
        scene.world.tolerate_differences();
        interrupt_the_upgrade(&mut scene, seed);
        assert_opens_halted(scene);
        for saved in
            [&include_bytes!("format_19/dispute-ended")[..], include_bytes!("format_19/view-restated")]
        {
            let mut scene = open(3, saved);
            interrupt_the_upgrade(&mut scene, seed);
            scene.restart_all();
            scene.assert_all_served();
        }
    }
}
