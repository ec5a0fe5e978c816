//! What no rule can tell, as pairs of runs.
//!
//! In one run of each pair nothing is lost, and the nodes in reach must go on. In the other they have the same disks and memories,
//! and get the same messages, but a confirmed write is elsewhere or nowhere. That run demands the write, and is expected to fail.

use holdfast_client::Failure;
use holdfast_known::known_issue;
use holdfast_sim::world::{Death, World};
use holdfast_sim::{SECOND, Setup};
use holdfast_storage::MemoryDisk;
use holdfast_wire::note::Note;
use holdfast_wire::{NodeId, Peer};

use crate::stage::*;

const STALE: &str = "a confirmed write reads as it was before";

/// X is 1, and no program is attached.
fn stage_one(setup: Setup) -> World {
    let (mut world, ..) = stage_with(setup);
    write_once(&mut world, 1);
    world
}

fn write_once(world: &mut World, value: u64) {
    let writer = world.attach();
    write(world, writer, X, value);
    world.computes().into_iter().for_each(|program| world.kill(program, Death::Killed));
    world.run_for(SECOND);
}

/// By a new program. The test judges the answer, and not the simulator's own checks.
fn read_anew(world: &mut World) -> Result<u64, Failure> {
    world.run_for(3 * SECOND);
    let reader = world.attach();
    read(world, reader, [X]).map(|[value]| value)
}

#[track_caller]
fn assert_right_or_refused(read: Result<u64, Failure>) {
    assert!(matches!(read, Ok(2) | Err(_)), "{STALE}: {read:?}");
}

/// A copy of a node's directory.
struct Image {
    node: NodeId,
    disk: MemoryDisk,
    note: Note,
}

#[derive(Clone, Copy, PartialEq)]
enum Marker {
    /// Only the directory goes back.
    Kept,
    /// The whole machine does.
    Old,
}

impl Image {
    fn of(world: &mut World, node: NodeId) -> Image {
        Image { node, disk: world.drive(node).disk.copy(), note: world.note(node).clone() }
    }

    fn empty(node: NodeId) -> Image {
        Image { node, disk: MemoryDisk::new(node.into()), note: Note::default() }
    }
}

/// Every machine loses power. Those with an image start from it, and the others stay out of reach.
fn come_back(world: &mut World, images: impl IntoIterator<Item = Image>, marker: Marker) {
    lose_all_power(world);
    world.run_for(SECOND);
    world.forget_the_past();
    for Image { node, disk, mut note } in images {
        if marker == Marker::Kept {
            note.learn_from(world.note(node));
        }
        world.drive(node).disk = disk;
        world.set_note(node, note);
        world.start(node);
    }
}

/// Node 2 is away while the others' images are made, and while they perhaps confirm another write.
fn two_old_disks(writes_again: bool) -> Result<u64, Failure> {
    let mut world = stage_one(Setup::new(3, 1, 3));
    world.kill(Peer::Node(2), Death::PowerLoss);
    world.run_for(2 * SECOND);
    let images = [0, 1, 2].map(|node| Image::of(&mut world, node));
    if writes_again {
        write_once(&mut world, 2);
    }
    come_back(&mut world, images, Marker::Kept);
    read_anew(&mut world)
}

#[test]
fn three_go_on_after_a_power_loss_that_found_one_behind() {
    assert_eq!(two_old_disks(false), Ok(1));
}

#[test]
fn two_old_disks_and_one_that_was_behind_lose_no_write() {
    known_issue("every-copy-is-old", STALE, || assert_right_or_refused(two_old_disks(true)));
}

/// Node 2 had the write and stays dark, node 1 was away, and node 0 comes back from before it.
#[test]
fn the_operators_word_beside_an_old_disk_loses_no_write() {
    for trusts_disks in [false, true] {
        let mut world = stage_one(Setup { trusts_disks, ..Setup::new(3, 1, 3) });
        world.kill(Peer::Node(1), Death::PowerLoss);
        world.run_for(2 * SECOND);
        let images = [0, 1].map(|node| Image::of(&mut world, node));
        write_once(&mut world, 2);
        come_back(&mut world, images, Marker::Kept);
        if !trusts_disks {
            world.attach();
            give_the_word(&mut world, &[2]);
        }
        let read = read_anew(&mut world);
        known_issue("word-beside-old-disk", STALE, || assert_right_or_refused(read));
    }
}

/// The root and the home are on node 0 alone. Any other node is away, so that its disk can tell nothing.
fn one_old_disk(nodes: u32, writes_again: bool) -> Result<u64, Failure> {
    let mut world = stage_one(Setup::new(nodes, 1, 1));
    (1..nodes).for_each(|node| world.kill(Peer::Node(node), Death::PowerLoss));
    let images = Vec::from_iter((0..nodes).map(|node| Image::of(&mut world, node)));
    if writes_again {
        write_once(&mut world, 2);
    }
    come_back(&mut world, images, Marker::Kept);
    read_anew(&mut world)
}

#[test]
fn a_single_replica_goes_on_after_a_power_loss() {
    assert_eq!([1, 2].map(|nodes| one_old_disk(nodes, false)), [Ok(1), Ok(1)]);
}

#[test]
fn a_single_replicas_old_disk_loses_no_write() {
    for nodes in [1, 2] {
        known_issue("lone-root-old-disk", STALE, || assert_right_or_refused(one_old_disk(nodes, true)));
    }
}

/// The root and home 0 are on node 0, which goes back to before a program attached. Home 1 remembers that program.
#[test]
fn a_lone_roots_old_disk_is_noticed_by_the_epochs_that_the_other_nodes_home_has_seen() {
    let mut world = stage_one(Setup::new(2, 2, 1));
    let old = Image::of(&mut world, 0);
    let writer = world.attach();
    for _ in 0..3 {
        write(&mut world, writer, Y, 2);
        world.run_for(SECOND);
    }
    write_once(&mut world, 2);
    let [real, intact] = [0, 1].map(|node| Image::of(&mut world, node));
    come_back(&mut world, [old, intact], Marker::Kept);
    assert_right_or_refused(read_anew(&mut world));

    let intact = Image::of(&mut world, 1);
    world.computes().into_iter().for_each(|program| world.kill(program, Death::Killed));
    come_back(&mut world, [real, intact], Marker::Kept);
    assert_eq!(read_anew(&mut world), Ok(2));
}

/// Node 1's disk is from when a section was prepared there. Home 0, the only other that knew the decision, has forgotten it since.
#[test]
fn a_single_replicas_old_disk_gives_no_half_of_a_section_that_it_has_in_doubt() {
    let (mut world, a, _) = stage_with(Setup::new(2, 2, 1));
    let attempt = write_both(&mut world, a);
    world.intercept(|envelope| is_decision(envelope, 1) || is_settling(envelope));
    assert_eq!(commit(&mut world, a, attempt), Ok(()));
    world.run_for(SECOND / 10);
    let old = Image::of(&mut world, 1);
    world.stop_intercepting();
    world.run_for(5 * SECOND);
    write(&mut world, a, Z, 1);
    world.run_for(5 * SECOND);
    let intact = Image::of(&mut world, 0);
    world.computes().into_iter().for_each(|program| world.kill(program, Death::Killed));
    come_back(&mut world, [intact, old], Marker::Kept);
    world.run_for(10 * SECOND);
    let reader = world.attach();
    let half = read(&mut world, reader, [Y]);
    assert!(matches!(half, Ok([1]) | Err(_)), "{half:?}");
    // Only its lines are locked.
    write(&mut world, reader, Y + Z, 1);
    assert_eq!(read(&mut world, reader, [X, Y + Z]), Ok([1, 1]));
}

/// All of a cluster's first nodes are replaced, and the new ones confirm a write. Then the first come back as they were before.
/// Those that are `deaf` never hear of any of it.
fn first_nodes_return(setup: Setup, deaf: &[NodeId], marker: Option<Marker>) -> Result<u64, Failure> {
    let mut world = stage_one(setup);
    let first = Vec::from_iter(world.nodes());
    let images = Vec::from_iter(first.iter().map(|&node| Image::of(&mut world, node)));
    if marker.is_some() {
        deaf.iter().for_each(|&node| world.kill(Peer::Node(node), Death::PowerLoss));
        world.attach();
        resize(&mut world, 3, &first);
        await_removal(&mut world, &first);
        write_once(&mut world, 2);
    }
    come_back(&mut world, images, marker.unwrap_or(Marker::Old));
    read_anew(&mut world)
}

/// A single node; a root of one whose other node is removed unheard; and three, of which one sleeps through it.
fn first_clusters() -> [(Setup, &'static [NodeId]); 3] {
    [(Setup::new(1, 1, 1), &[]), (Setup::new(2, 1, 1), &[1]), (Setup::new(3, 1, 3), &[2])]
}

#[test]
fn a_cluster_that_never_grew_goes_on_after_a_power_loss() {
    for (setup, deaf) in first_clusters() {
        assert_eq!(first_nodes_return(setup, deaf, None), Ok(1));
    }
}

#[test]
fn markers_keep_directories_from_before_a_growth_from_serving() {
    for (setup, deaf) in first_clusters() {
        assert_right_or_refused(first_nodes_return(setup, deaf, Some(Marker::Kept)));
    }
}

#[test]
fn whole_machines_from_before_a_growth_lose_no_write() {
    for (setup, deaf) in first_clusters() {
        let read = first_nodes_return(setup, deaf, Some(Marker::Old));
        known_issue("machines-from-before-a-growth", STALE, || assert_right_or_refused(read));
    }
}

fn all_are_emptied(marker: Marker) -> Result<u64, Failure> {
    let mut world = stage_one(Setup::new(3, 1, 3));
    write_once(&mut world, 2);
    come_back(&mut world, [0, 1, 2].map(Image::empty), marker);
    read_anew(&mut world)
}

#[test]
fn markers_keep_empty_directories_from_founding() {
    assert_right_or_refused(all_are_emptied(Marker::Kept));
}

/// Within a day of `init`. The other run of this pair is any cluster's first start.
#[test]
fn machines_that_have_nothing_but_the_first_file_found_no_second_cluster() {
    known_issue("refound-from-first-file", STALE, || assert_right_or_refused(all_are_emptied(Marker::Old)));
}

/// Node 2 is cut off. Node 1 either is paused and cut off too, or helps node 0 to confirm a write and is then put back, with its memory, to the moment
/// of that pause. Then node 0 dies, and the cuts heal, at the same time in both runs.
fn one_stands_still(is_put_back: bool) -> World {
    // A run repeats itself exactly, so a second one that stops there is the snapshot.
    let [(mut world, mut links), (mut snapshot, _)] = [(); 2].map(|()| {
        let mut world = stage_one(Setup::new(3, 1, 3));
        let links = world.isolate(&[Peer::Node(2)]);
        world.run_for(2 * SECOND);
        (world, links)
    });
    let dies_at = world.now() + 3 * SECOND;
    if is_put_back {
        write_once(&mut world, 2);
    } else {
        world.pause(Peer::Node(1));
        links.extend(world.isolate(&[Peer::Node(1)]));
    }
    world.run_for(dies_at - world.now());
    world.kill(Peer::Node(0), Death::PowerLoss);
    world.run_for(SECOND);
    if is_put_back {
        world.forget_the_past();
        world.swap_machines(1, &mut snapshot);
    } else {
        world.resume(Peer::Node(1));
    }
    world.mend(&links);
    world
}

#[test]
fn a_node_that_was_paused_makes_a_majority_with_one_that_was_cut_off() {
    assert_eq!(read_anew(&mut one_stands_still(false)), Ok(1));
}

#[test]
fn a_node_that_is_put_back_with_its_memory_loses_no_write() {
    let read = read_anew(&mut one_stands_still(true));
    known_issue("node-memory-snapshot", STALE, || assert_right_or_refused(read));
}

/// Its hypervisor tells the two runs apart.
#[test]
fn a_node_that_is_told_that_it_was_put_back_loses_no_write() {
    let mut world = one_stands_still(true);
    world.announce_new_generation(1);
    world.run_for(SECOND);
    if !world.is_up(Peer::Node(1)) {
        world.start(1);
    }
    assert_right_or_refused(read_anew(&mut world));
    world.start(0);
    assert_eq!(read_anew(&mut world), Ok(2));
}
