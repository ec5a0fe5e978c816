//! Disks that something else has filled. Their logs keep room for reads, votes and backups.

use holdfast_client::{Mode, Try};
use holdfast_sim::world::{Death, Program};
use holdfast_sim::{MILLI, SECOND, Setup, World};
use holdfast_wire::view::restores::Purpose;
use holdfast_wire::{NodeId, Peer};

use crate::stage::*;

/// [`X`] is 7.
fn stage_with_full(nodes: &[NodeId]) -> (World, Peer) {
    fill(Setup::new(3, 2, 3), nodes)
}

fn fill(setup: Setup, nodes: &[NodeId]) -> (World, Peer) {
    let storage = holdfast_storage::Config { min_segment_bytes: 128 << 10, ..Default::default() };
    let (mut world, a, _) = stage_with(Setup { storage, ..setup });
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

/// Node 0's log cannot take what it has missed, so it cannot help to admit the restarted node.
#[test]
fn the_others_may_restart_beside_a_disk_that_has_long_been_full() {
    for (trusts_disks, down_for) in [(false, 0), (false, 4 * SECOND), (true, 0), (true, 4 * SECOND)] {
        let (mut world, a) = fill(Setup { trusts_disks, ..Setup::new(3, 2, 3) }, &[0]);
        for (value, node) in (8..).zip([2, 1, 2, 2, 1, 1]) {
            for _ in 0..100 {
                let body = async |it: &mut Try<Program>| it.write(Z, &[1; 4096]);
                world.perform(a, async move |program| run(&program, Mode::Writing, body).await).unwrap();
            }
            world.kill(Peer::Node(node), Death::Killed);
            world.run_for(down_for);
            world.start(node);
            world.run_for(6 * SECOND);
            write(&mut world, a, X, value);
            let reader = world.attach();
            assert_eq!(read(&mut world, reader, [X]), Ok([value]));
        }
        world.disk(0).set_capacity(1 << 30);
        await_whole(&mut world);
    }
}

#[test]
fn a_full_disk_leaves_a_pair_although_it_cannot_be_compared() {
    let (mut world, a) = fill(Setup::new(4, 2, 2), &[0]);
    assert!(subtract(&mut world, a, 5_000) < 5_000);
    world.spawn(a, async |program| {
        loop {
            _ = run(&program, Mode::Writing, async |it| it.write(Z, &[1; 8])).await;
            program.sleep(20 * MILLI).await;
        }
    });
    resize(&mut world, 0, &[0]);
    await_removal(&mut world, &[0]);
    assert_eq!(read(&mut world, a, [X]), Ok([7]));
}
