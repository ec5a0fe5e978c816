//! Bugs that random runs reach too seldom, staged on purpose. `journal/bugs-simulator.md` tells their stories.

use holdfast_protocol::{GroupId, Peer};
use holdfast_sim::world::Death;
use holdfast_sim::{SECOND, Setup};

use crate::stage::*;

#[test]
fn the_first_hosts_of_the_root_never_found_a_second_one() {
    let mut setup = Setup::new(6, 2, 3).on_machines(3);
    setup.layout.timing.repair_ms = 1_000;
    let (mut world, a, _) = stage_with(setup);
    write(&mut world, a, X, 1);
    for founder in 0..3 {
        world.kill(Peer::Node(founder), Death::Killed);
        world.run_for(8 * SECOND);
        world.start(founder);
        world.run_for(8 * SECOND);
    }
    await_whole(&mut world);
    lose_all_power(&mut world);
    start_all(&mut world, 0..3);
    world.run_for(3 * SECOND);
    let newcomer = world.attach();
    assert_ne!(read(&mut world, newcomer, [X]), Ok([0]));
    start_all(&mut world, 3..6);
    await_whole(&mut world);
    assert!(world.leader(GroupId::Root).is_some());
    assert_eq!(read(&mut world, newcomer, [X]), Ok([1]));
}
