//! A firewall closes one node's port to the executor's process, and to no other.

use holdfast_sim::world::Wall;
use holdfast_wire::GroupId;

use super::lost_homes::spawn_raise;
use super::*;

fn wall_off_home_1(world: &mut World, walled: Peer) {
    let node = Peer::Node(world.leader(GroupId::Home(1)).unwrap());
    world.build_wall(Wall::ClosedPort, move |from, to| (from, to) == (walled, node));
}

#[test]
fn a_section_waits_only_once_for_the_lines_of_a_batch_in_doubt() {
    let (mut world, executor, other) = stage();
    start_executor(&mut world, executor);
    world.intercept(|it| is_batch(it, 1));
    spawn_raise(&mut world, executor, &[X, Y, Z, 2 * Z, 3 * Z]);
    assert!(world.run_until(SECOND, |world| !world.intercepted().is_empty()));
    wall_off_home_1(&mut world, executor);
    // By now the batch has been aborted, and the next waits for a way to home 1.
    world.run_for(500 * MILLI);

    let began = world.now();
    world.perform(other, async |program| {
        for at in [X, Z, 2 * Z, 3 * Z] {
            get(&mut program.begin(Mode::Writing), at).await.unwrap();
        }
    });
    assert!(world.now() - began < 300 * MILLI, "the reads took {} µs", world.now() - began);
}

#[test]
fn the_walled_program_keeps_the_bound_with_time_to_spare() {
    let (mut world, walled, _) = stage();
    write(&mut world, walled, Y + Z, 1);
    wall_off_home_1(&mut world, walled);
    let began = world.now();
    assert_eq!(world.perform(walled, async |program| run_here(&program, false).await), Ok(1));
    assert!(world.now() - began < 1300 * MILLI, "the section took {} µs", world.now() - began);
}
