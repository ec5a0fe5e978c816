//! A node comes back with an image of its own directory, from before it had some replica.

use holdfast_known::known_issue;
use holdfast_sim::{SECOND, Setup, World};
use holdfast_storage::MemoryDisk;
use holdfast_wire::NodeId;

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
    let (mut world, newcomer, image) = stage_with_newcomer();
    put_disk(&mut world, newcomer, image);
    restart(&mut world, 0);
    world.start(newcomer);
    world.run_for(10 * SECOND);
    let has_waited = world.awaited() == [newcomer];
    if has_waited {
        give_the_word(&mut world, &[newcomer]);
    }
    assert_serves(&mut world, 2);
    known_issue("old-disk-counts-as-empty", "waits for the word", || {
        assert!(!has_waited, "it waits for the word")
    });
}
