//! Disks that something else has filled. Their logs keep room for reads, votes and backups.

use holdfast_client::Mode;
use holdfast_sim::{MILLI, SECOND, Setup, World};
use holdfast_wire::view::restores::Purpose;
use holdfast_wire::{NodeId, Peer};

use crate::stage::*;

/// [`X`] is 7.
fn stage_with_full(nodes: &[NodeId]) -> (World, Peer) {
    let storage = holdfast_storage::Config { min_segment_bytes: 128 << 10, ..Default::default() };
    let (mut world, a, _) = stage_with(Setup { storage, ..Setup::new(3, 2, 3) });
    for at in [X, Y, Z] {
        write(&mut world, a, at, 7);
    }
    world.run_for(2 * SECOND);
    nodes.iter().for_each(|&node| world.disk(node).set_capacity(world.disk(node).used_bytes()));
    world.run_for(3 * SECOND);
    (world, a)
}

/// Returns how many of them committed.
fn subtract(world: &mut World, program: Peer, times: usize) -> usize {
    let once = async |program| run(&program, Mode::Writing, async |it| it.add(Z, -1)).await;
    (0..times).take_while(|_| world.perform(program, once).is_ok()).count()
}

#[test]
fn frees_leave_room_for_a_new_program_to_read() {
    for nodes in [&[0, 1, 2][..], &[1, 2]] {
        let (mut world, a) = stage_with_full(nodes);
        assert!((10..5_000).contains(&subtract(&mut world, a, 5_000)));
        let reader = world.attach();
        assert_eq!(read(&mut world, reader, [X]), Ok([7]));
    }
}

#[test]
fn programs_that_come_and_go_leave_room_for_a_backup() {
    let (mut world, a) = stage_with_full(&[0, 1, 2]);
    for _ in 0..600 {
        let program = world.attach();
        world.run_for(100 * MILLI);
        world.detach(program);
    }
    let backup = world.attach_for(Purpose::Backup);
    assert_eq!([a, backup].map(|it| read(&mut world, it, [X])), [Ok([7]), Ok([7])]);
}

#[test]
fn one_full_disk_keeps_room_for_its_vote() {
    let (mut world, a) = stage_with_full(&[0]);
    assert_eq!(subtract(&mut world, a, 3_000), 3_000);
    lose_all_power(&mut world);
    start_all(&mut world, 0..3);
    world.run_for(5 * SECOND);
    let reader = world.attach();
    assert_eq!(read(&mut world, reader, [X]), Ok([7]));
    world.disk(0).set_capacity(1 << 30);
    await_whole(&mut world);
}
