//! Nodes that still answer, at least now and then, and whose replicas cannot do their work.

use holdfast_client::Mode;
use holdfast_sim::world::{Death, Wall};
use holdfast_sim::{MILLI, Micros, SECOND, Setup, World};
use holdfast_wire::message::RootRequest;
use holdfast_wire::{Message, NodeId, Peer};

use crate::stage::*;

const REPAIR: Micros = 8 * SECOND;
/// It leads the root and home 0.
const VICTIM: Peer = Peer::Node(0);

/// [`X`] is 7, and a program keeps writing to both homes.
fn busy_stage() -> (World, Peer) {
    busy_stage_with(Setup::new(6, 2, 3))
}

fn busy_stage_with(mut setup: Setup) -> (World, Peer) {
    setup.layout.timing.repair_ms = REPAIR / MILLI;
    let (mut world, a, b) = stage_with(setup);
    write(&mut world, a, X, 7);
    for at in [Z, Y] {
        world.spawn(b, async move |program| {
            loop {
                _ = run(&program, Mode::Writing, async |it| it.write(at, &[1; 8])).await;
                program.sleep(100 * MILLI).await;
            }
        });
    }
    world.run_for(3 * SECOND);
    (world, a)
}

fn holds_nothing(world: &World, node: NodeId) -> bool {
    world.view().unwrap().groups().all(|(_, group)| group.hosts().all(|host| host != node))
}

fn placement(world: &World) -> Vec<Vec<NodeId>> {
    world.view().unwrap().groups().map(|(_, group)| group.members.clone()).collect()
}

/// The point of the rebuild is that another member of home 0 may then restart.
fn demand_rebuilt(world: &mut World, program: Peer, within: Micros) {
    let is_rebuilt = |world: &World| holds_nothing(world, 0) && world.is_whole();
    assert!(world.run_until(within, is_rebuilt), "{}", world.describe());
    world.kill(Peer::Node(1), Death::Killed);
    world.start(1);
    write(world, program, Z, 2);
    assert_eq!(read(world, program, [X]), Ok([7]));
}

#[test]
fn replicas_on_a_full_or_hung_disk_or_behind_a_small_mtu_are_rebuilt_elsewhere() {
    let faults: [fn(&mut World); 3] = [
        |world| world.disk(0).set_capacity(world.disk(0).used_bytes()),
        |world| world.drive(0).stalled_until = 3600 * SECOND,
        |world| world.build_wall(Wall::LargePackets, |_, to| to == VICTIM),
    ];
    for fault in faults {
        let (mut world, a) = busy_stage();
        let before = placement(&world);
        fault(&mut world);
        world.run_for(REPAIR);
        assert_eq!(placement(&world), before);
        demand_rebuilt(&mut world, a, 3 * REPAIR);
    }
}

/// No absence is as long as the time to repair. The longest spell gives it the lead of the root back, and the shortest absence is no silence.
#[test]
fn replicas_on_a_node_that_is_up_only_for_moments_are_rebuilt_elsewhere() {
    for (up_ms, down_ms, crashes) in
        [(1_500, 6_000, false), (1_500, 6_000, true), (3_800, 7_500, true), (700, 100, true)]
    {
        let (mut world, a) = busy_stage();
        let ends_at = world.now() + 6 * REPAIR;
        while world.now() < ends_at && !holds_nothing(&world, 0) {
            if crashes {
                world.kill(VICTIM, Death::Killed)
            } else {
                world.pause(VICTIM)
            }
            if world.run_until(down_ms * MILLI, |world| holds_nothing(world, 0)) {
                break;
            }
            if crashes {
                world.start(0)
            } else {
                world.resume(VICTIM)
            }
            world.run_for(up_ms * MILLI);
        }
        assert!(holds_nothing(&world, 0), "up {up_ms} ms, down {down_ms} ms\n{}", world.describe());
        demand_rebuilt(&mut world, a, SECOND);
    }
}

#[test]
fn a_node_that_is_mostly_up_keeps_its_replicas() {
    let (mut world, _) = busy_stage();
    let before = placement(&world);
    for _ in 0..6 {
        world.kill(VICTIM, Death::Killed);
        world.run_for(REPAIR / 2);
        assert_eq!(placement(&world), before);
        world.start(0);
        world.run_for(REPAIR + 2 * SECOND);
    }
}

#[test]
fn replicas_on_a_disk_that_stalls_for_a_quarter_of_the_time_are_rebuilt_elsewhere() {
    for node in [0, 3] {
        let (mut world, _) = busy_stage();
        let is_emptied = (0..12).any(|_| {
            world.drive(node).stalled_until = world.now() + 2 * SECOND;
            world.run_until(8 * SECOND, |world| world.view().is_some() && holds_nothing(world, node))
        });
        assert!(is_emptied, "node {node}");
    }
}

#[test]
fn nothing_moves_when_all_disks_stall_for_most_of_the_time() {
    let mut setup = Setup::new(5, 2, 3);
    setup.layout.timing.repair_ms = REPAIR / MILLI;
    let (mut world, a, _) = stage_with(setup);
    let before = placement(&world);
    for _ in 0..15 {
        let until = world.now() + 3 * SECOND;
        world.nodes().for_each(|node| world.drive(node).stalled_until = until);
        let attempt = write_both(&mut world, a);
        _ = commit(&mut world, a, attempt);
        world.run_for(1_200 * MILLI);
        assert_eq!(placement(&world), before);
    }
}

#[test]
fn replicas_on_a_node_that_crashes_every_few_seconds_are_rebuilt_elsewhere() {
    let (mut world, _) = busy_stage();
    let ends_at = world.now() + 15 * REPAIR;
    while world.now() < ends_at && !holds_nothing(&world, 0) {
        world.kill(VICTIM, Death::Killed);
        world.run_for(2 * SECOND);
        world.start(0);
        world.run_for(5 * SECOND);
    }
    assert!(holds_nothing(&world, 0), "it keeps its replicas");
}

/// With segments of the real size, whose spares take a full disk's votes.
#[test]
fn a_power_loss_during_the_rebuild_of_a_full_disks_replicas_loses_nothing() {
    for delay_ms in [0, 20, 300, 1_000] {
        let storage = holdfast_storage::Config::default();
        let (mut world, a) = busy_stage_with(Setup { storage, ..Setup::new(6, 2, 3) });
        world.disk(0).set_capacity(world.disk(0).used_bytes());
        world.run_for(REPAIR / 2);
        write(&mut world, a, X, 8);
        assert!(world.run_until(3 * REPAIR, |world| !world.view().unwrap().homes[0].wanted.contains(&0)));
        world.run_for(delay_ms * MILLI);
        lose_all_power(&mut world);
        start_all(&mut world, 0..6);
        world.run_for(5 * SECOND);
        assert_eq!(read(&mut world, a, [X]), Ok([8]), "after {delay_ms} ms");
        let is_rebuilt = |world: &World| holds_nothing(world, 0) && world.is_whole();
        assert!(world.run_until(4 * REPAIR, is_rebuilt), "after {delay_ms} ms\n{}", world.describe());
    }
}

/// The simulator's tiny segments leave a full disk no room at all.
#[test]
fn trusted_disks_recover_beside_one_that_cannot_be_written() {
    let (mut world, a) = busy_stage_with(Setup { trusts_disks: true, ..Setup::new(6, 2, 3) });
    world.disk(0).set_capacity(world.disk(0).used_bytes());
    world.run_for(REPAIR / 2);
    lose_all_power(&mut world);
    start_all(&mut world, 0..6);
    world.run_for(15 * SECOND);
    assert_eq!(read(&mut world, a, [X]), Ok([7]));
}

#[test]
fn so_they_do_beside_one_that_hangs_once_its_node_has_started() {
    let storage = holdfast_storage::Config::default();
    let (mut world, a) = busy_stage_with(Setup { trusts_disks: true, storage, ..Setup::new(6, 2, 3) });
    lose_all_power(&mut world);
    world.start(0);
    world.run_for(SECOND);
    world.drive(0).stalled_until = 3600 * SECOND;
    start_all(&mut world, 1..6);
    world.run_for(15 * SECOND);
    assert_eq!(read(&mut world, a, [X]), Ok([7]));
}

#[test]
fn nothing_moves_after_a_long_cut_of_all_links() {
    let (mut world, _) = busy_stage();
    let before = placement(&world);
    let links = Vec::from_iter(world.nodes().flat_map(|node| world.links_from(&[Peer::Node(node)])));
    world.cut(&links);
    world.run_for(3 * REPAIR);
    world.mend(&links);
    world.run_for(2 * REPAIR);
    assert_eq!(placement(&world), before);
}

#[test]
fn trusted_disks_recover_whichever_of_them_hangs_and_whenever() {
    for (nodes, hung) in [(3, 0), (3, 1), (3, 2), (6, 2), (6, 4)] {
        for delay_ms in [0, 5, 20, 60] {
            let (mut world, a) = busy_stage_with(Setup { trusts_disks: true, ..Setup::new(nodes, 2, 3) });
            lose_all_power(&mut world);
            world.start(hung);
            world.run_for(SECOND);
            start_all(&mut world, (0..nodes).filter(|&node| node != hung));
            world.run_for(delay_ms * MILLI);
            world.drive(hung).stalled_until = 3600 * SECOND;
            let began = world.now();
            world.run_for(5 * SECOND);
            write(&mut world, a, Y, 2);
            assert_eq!(read(&mut world, a, [X]), Ok([7]), "node {hung} of {nodes}, after {delay_ms} ms");
            assert!(world.now() < began + 15 * SECOND);
        }
    }
}

/// Node 3 never leads the root.
#[test]
fn a_node_that_keeps_failing_briefly_loses_its_replicas_until_that_ends() {
    for (up_ms, down_ms, crashes) in [(4_500, 50, true), (4_500, 1_500, false), (5_000, 3_000, true)] {
        let (mut world, _) = busy_stage();
        for nth in 0..16 {
            if crashes {
                world.kill(Peer::Node(3), Death::Killed)
            } else {
                world.pause(Peer::Node(3))
            }
            world.run_for(down_ms * MILLI);
            if crashes {
                world.start(3)
            } else {
                world.resume(Peer::Node(3))
            }
            let has_some = world.run_until(up_ms * MILLI, |world| nth >= 12 && !holds_nothing(world, 3));
            assert!(!has_some, "up {up_ms} ms, down {down_ms} ms, spell {nth}");
        }
        assert!(world.run_until(3 * REPAIR, |world| !holds_nothing(world, 3)));
    }
}

#[test]
fn a_stall_that_all_disks_had_does_not_count_against_the_last_to_recover() {
    let (mut world, _) = busy_stage_with(Setup::new(5, 2, 3));
    let before = placement(&world);
    let until = world.now() + REPAIR * 3 / 4;
    world.nodes().for_each(|node| world.drive(node).stalled_until = until);
    world.drive(1).stalled_until = until + REPAIR * 3 / 4;
    assert!(!world.run_until(2 * REPAIR, |world| world.view().is_some() && placement(world) != before));
}

#[test]
fn a_node_that_has_often_crashed_takes_replicas_that_have_no_other_place() {
    let mut setup = Setup::new(4, 4, 3);
    setup.layout.timing.repair_ms = 120_000;
    let (mut world, ..) = stage_with(setup);
    for _ in 0..5 {
        world.kill(Peer::Node(3), Death::Killed);
        world.start(3);
        world.run_for(SECOND);
    }
    resize(&mut world, 0, &[1]);
    await_removal(&mut world, &[1]);
}

/// Kills node 0, which begins to replay after half the time to repair. Each second it reports the next of the `counts`.
fn replay(world: &mut World, counts: impl IntoIterator<Item = u64>) {
    world.kill(VICTIM, Death::Killed);
    world.run_for(REPAIR / 2);
    for bytes in counts {
        world.tell_all(&Message::ToRoot(RootRequest::Replaying { node: 0, bytes }));
        world.run_for(SECOND);
    }
}

#[test]
fn a_node_that_gets_on_with_its_replay_keeps_its_replicas() {
    for cells in [0, 2] {
        let mut setup = Setup::new(6, 2, 3);
        setup.layout.cells = cells;
        let (mut world, _) = busy_stage_with(setup);
        let before = placement(&world);
        replay(&mut world, 0..4 * REPAIR / SECOND);
        world.start(0);
        assert!(!world.run_until(2 * REPAIR, |world| placement(world) != before), "{}", world.describe());
        assert!(world.is_whole());
    }
}

#[test]
fn a_replay_that_hangs_keeps_crashing_or_never_ends_is_not_waited_for() {
    let repair = REPAIR / SECOND;
    for (seconds, starts_over_at) in [(3 * repair, 1), (3 * repair, 4), (12 * repair, u64::MAX)] {
        let (mut world, _) = busy_stage();
        replay(&mut world, (0..seconds).map(|second| second % starts_over_at));
        assert!(holds_nothing(&world, 0), "{starts_over_at}: {}", world.describe());
    }
}

#[test]
fn a_cut_a_death_and_an_ordered_restart_move_nothing() {
    for node in [0, 3] {
        let mut setup = Setup::new(5, 5, 3);
        setup.layout.timing.repair_ms = 120_000;
        let (mut world, ..) = stage_with(setup);
        let before = placement(&world);
        let links = world.isolate(&[Peer::Node(node)]);
        world.run_for(8 * SECOND);
        world.mend(&links);
        world.run_for(2 * SECOND);
        world.kill(Peer::Node(node), Death::Killed);
        world.run_for(6 * SECOND);
        world.start(node);
        world.run_for(2 * SECOND);
        let view = world.view().unwrap().clone();
        world.order_restart(&view);
        assert!(!world.run_until(30 * SECOND, |world| placement(world) != before), "{}", world.describe());
    }
}

#[test]
fn a_node_that_crashes_twice_a_minute_still_loses_its_replicas() {
    for node in [0, 3] {
        let mut setup = Setup::new(6, 2, 3);
        setup.layout.timing.repair_ms = 120_000;
        let (mut world, ..) = stage_with(setup);
        let is_emptied = (0..12).any(|_| {
            world.kill(Peer::Node(node), Death::Killed);
            world.start(node);
            world.run_for(30 * SECOND);
            holds_nothing(&world, node)
        });
        assert!(is_emptied, "node {node}");
    }
}
