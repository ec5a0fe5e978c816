//! How soon an empty disk is full again.

use holdfast_client::{Mode, Try};
use holdfast_sim::world::{Death, Limp, Program, Weather};
use holdfast_sim::{MILLI, Micros, SECOND, Setup, World};

use crate::outrun::return_with_an_empty_disk;
use crate::stage::{run, stage_for_bulk};

const RUN_BYTES: usize = 64 << 10;

/// Three nodes, each with all of so much data.
pub fn filled(setup: Setup, data_bytes: u64) -> World {
    let (mut world, writer, _) = stage_for_bulk(setup);
    for at in (0..data_bytes).step_by(RUN_BYTES) {
        let body = async move |it: &mut Try<Program>| it.write(at, &[1; RUN_BYTES]);
        assert_eq!(
            world.perform(writer, async move |program| run(&program, Mode::Writing, body).await),
            Ok(())
        );
    }
    world
}

fn time_to_refill(world: &mut World) -> Micros {
    let began = world.now();
    return_with_an_empty_disk(world, 2);
    assert!(world.run_until(60 * SECOND, World::is_whole), "{}", world.describe());
    world.now() - began
}

/// 256 parts, which their pace alone would let through in a second. A wait for each that is overtaken would take a minute.
#[test]
fn parts_that_overtake_each_other_are_not_waited_for() {
    let setup =
        Setup { latency: 3 * MILLI, jitter: true, memory_budget_bytes: 1 << 20, ..Setup::new(3, 1, 3) };
    let mut world = filled(Setup { chunk_bytes: 8 << 10, stream_bytes_per_s: 8 << 20, ..setup }, 2 << 20);
    world.network.weather = Weather { reorders: true, ..Weather::default() };
    let took = time_to_refill(&mut world);
    assert!(took < 3 * SECOND, "{took}");
}

/// One stream would take 12 s.
#[test]
fn an_empty_disk_refills_from_both_its_peers_at_once_and_from_each_at_the_usual_pace() {
    let setup = Setup { chunk_bytes: 64 << 10, stream_bytes_per_s: 1 << 20, ..Setup::new(3, 6, 3) };
    let took = time_to_refill(&mut filled(Setup { memory_budget_bytes: 1 << 20, ..setup }, 12 << 20));
    assert!((5 * SECOND..9 * SECOND).contains(&took), "{took}");
}

/// The steady pace takes 4 s, and the top pace 1 s.
#[test]
fn a_copy_goes_beyond_its_steady_pace_only_while_each_part_is_acknowledged_at_once() {
    for (lateness, expected) in [(0, SECOND / 2..2 * SECOND), (40 * MILLI, 3 * SECOND..6 * SECOND)] {
        let setup = Setup { chunk_bytes: 32 << 10, memory_budget_bytes: 1 << 20, ..Setup::new(3, 1, 3) };
        let paces = Setup { stream_bytes_per_s: 4 << 20, copy_bytes_per_s: Some(1 << 20), ..setup };
        let mut world = filled(paces, 4 << 20);
        world.limp(&[holdfast_wire::Peer::Node(2)], Limp::Late(lateness));
        let took = time_to_refill(&mut world);
        assert!(expected.contains(&took), "{took} with answers {lateness} late");
    }
}

/// Meanwhile it follows no mount.
#[test]
fn a_node_covers_only_for_a_peer_that_is_being_refilled() {
    let covering = |world: &World| {
        Vec::from_iter(
            world.nodes().filter(|&it| world.node(it).is_some_and(|it| it.covers_for_a_newcomer())),
        )
    };
    let setup = Setup { chunk_bytes: 64 << 10, stream_bytes_per_s: 1 << 20, ..Setup::new(5, 1, 3) };
    let mut world = filled(Setup { memory_budget_bytes: 1 << 20, ..setup }, 4 << 20);
    world.kill(holdfast_wire::Peer::Node(4), Death::PowerLoss);
    return_with_an_empty_disk(&mut world, 2);
    world.run_for(2 * SECOND);
    assert_eq!(covering(&world), [0, 1]);
    world.run_for(10 * SECOND);
    assert_eq!(covering(&world), [0; 0]);
}
