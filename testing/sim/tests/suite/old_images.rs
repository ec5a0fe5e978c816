//! A node comes back with an image of its own directory, from before it had some replica. That is an old disk like any other.

use holdfast_sim::world::Death;
use holdfast_sim::{SECOND, Setup, World};
use holdfast_storage::MemoryDisk;
use holdfast_wire::tenure::Tenancy;
use holdfast_wire::{GroupId, NodeId, Peer};

use crate::absentees::{assert_serves, put_disk, restart};
use crate::stage::*;

/// Home 0 has moved from node 2 to the newcomer, which is returned with its image from before that. X is 2.
fn stage_with_newcomer() -> (World, NodeId, MemoryDisk) {
    let (mut world, a, _) = stage_with(Setup::new(6, 1, 3));
    let mut images = Vec::from_iter(world.nodes().map(|node| world.drive(node).disk.copy()));
    resize(&mut world, 0, &[2]);
    await_removal(&mut world, &[2]);
    await_whole(&mut world);
    write(&mut world, a, X, 2);
    let newcomer = *world.view().unwrap().homes[0].members.iter().max().unwrap();
    assert!(newcomer > 2);
    (world, newcomer, images.swap_remove(newcomer as usize))
}

#[test]
fn a_home_goes_on_beside_an_image_from_before_its_replica() {
    for restarted in [&[0][..], &[1], &[0, 1]] {
        let (mut world, newcomer, image) = stage_with_newcomer();
        put_disk(&mut world, newcomer, image);
        restarted.iter().for_each(|&node| restart(&mut world, node));
        world.start(newcomer);
        assert_serves(&mut world, 2);
    }
}

/// Its volume may only be late.
#[test]
fn but_not_beside_another_directory() {
    let (mut world, newcomer, _) = stage_with_newcomer();
    world.kill(Peer::Node(0), Death::Killed);
    put_disk(&mut world, newcomer, MemoryDisk::new(1));
    start_all(&mut world, [0, newcomer]);
    world.run_for(5 * SECOND);
    give_the_word(&mut world, &[newcomer]);
    assert_serves(&mut world, 2);
}

/// The copy may be unfinished, and its original whole.
#[test]
fn nor_beside_a_copy() {
    let (mut world, newcomer, image) = stage_with_newcomer();
    world.kill(Peer::Node(0), Death::Killed);
    put_disk(&mut world, newcomer, image);
    start_all(&mut world, [0, newcomer]);
    world.tell_tenancy(newcomer, GroupId::Home(0), Tenancy::Unmarked);
    world.run_for(10 * SECOND);
    assert_eq!(world.awaited(), [newcomer]);
}
