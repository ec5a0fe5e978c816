//! Nodes that run, and that those who need them cannot get at: firewalls, and paths that lose large packets.

use holdfast_client::Mode;
use holdfast_sim::world::{Death, Envelope, Limp, Wall};
use holdfast_sim::{MILLI, Micros, SECOND, Setup, World, load};
use holdfast_wire::message::RootRequest;
use holdfast_wire::reach::{Finding, Findings, Obstacle, TesterId, Unreachable};
use holdfast_wire::space::{PAGE_BYTES, RUN_BYTES};
use holdfast_wire::{GroupId, Message, NodeId, Peer};

use crate::stage::*;

/// The job must go on within this.
const BOUND: Micros = 5 * SECOND;
/// Three nodes, five, and nine in cells. Node 0 leads the root.
const SHAPES: [(u32, u32); 3] = [(3, 0), (5, 0), (9, 3)];

fn cluster(shape: (u32, u32), programs: usize) -> (World, Vec<Peer>) {
    cluster_with_seed(shape, programs, 1)
}

fn cluster_with_seed((nodes, cells): (u32, u32), programs: usize, seed: u64) -> (World, Vec<Peer>) {
    let mut setup = Setup::new(nodes, 2 * nodes, 3);
    setup.layout.cells = cells;
    setup.storage.log_limit_bytes = Some(16 << 20);
    let mut world = World::new(setup, seed);
    await_whole(&mut world);
    let programs = Vec::from_iter((0..programs).map(|_| world.attach()));
    world.run_for(3 * SECOND);
    programs.iter().for_each(|&program| _ = rewrite(&mut world, program));
    (world, programs)
}

/// Reads and rewrites a whole page on each home, until that commits. Returns how long it took.
fn rewrite(world: &mut World, peer: Peer) -> Micros {
    let (began, homes) = (world.now(), u64::from(world.setup.layout.homes));
    let ended = world.perform(peer, async move |program| {
        let pages = Vec::from_iter((0..homes).map(|home| (home * RUN_BYTES, PAGE_BYTES)));
        let page: [u8; PAGE_BYTES] = std::array::from_fn(|at| (at as u64 + began) as u8 | 1);
        load::join(&program).await;
        loop {
            let result = run(&program, Mode::Writing, async |attempt| {
                attempt.prefetch(&pages).await?;
                pages.iter().try_for_each(|&(at, _)| attempt.write(at, &page))
            });
            if result.await.is_ok() {
                return program.true_time();
            }
        }
    });
    ended - began
}

fn verdict_on(world: &World, node: NodeId) -> Option<Unreachable> {
    world.node(world.leader(GroupId::Root)?)?.status(false).suspects.verdict_on(node)
}

fn leads_anything(world: &World, node: NodeId) -> bool {
    world.replicas().into_keys().any(|group| world.leader(group) == Some(node))
}

fn terms(world: &World) -> Vec<Option<(NodeId, u64)>> {
    world.view().unwrap().groups().map(|(_, group)| group.leader).collect()
}

fn is_program(peer: Peer) -> bool {
    matches!(peer, Peer::Compute(_))
}

/// In each shape, walls off the root's leader and then another node. `applies` gets that node, and a link.
fn demand_that_the_job_goes_on(
    wall: Wall,
    applies: fn(Peer, Peer, Peer) -> bool,
    is_for_programs_only: bool,
) {
    let obstacle = if wall == Wall::LargePackets { Obstacle::NoLargePackets } else { Obstacle::NoConnection };
    for (shape, node) in SHAPES.into_iter().flat_map(|shape| [(shape, 0), (shape, 2)]) {
        let (mut world, old) = cluster(shape, 3);
        world.build_wall(wall, move |from, to| applies(Peer::Node(node), from, to));
        let new = world.attach();
        let took = rewrite(&mut world, new) + rewrite(&mut world, old[0]);
        assert!(took < BOUND, "{shape:?}, node {node}: {took} us\n{}", world.describe());

        world.run_for(BOUND);
        let before = terms(&world);
        for _ in 0..6 {
            let program = world.attach();
            let took = rewrite(&mut world, program);
            assert!(took < 2 * SECOND, "{shape:?}, node {node}: a later program took {took} us");
            world.detach(program);
            world.run_for(3 * SECOND);
        }
        assert_eq!(terms(&world), before, "{shape:?}, node {node}");
        // With cells, a program needs no way of its own to a leader.
        if shape.1 == 0 || !is_for_programs_only {
            assert_eq!(verdict_on(&world, node), Some(Unreachable { obstacle, is_for_programs_only }));
            assert!(!leads_anything(&world, node));
        }

        world.remove_walls();
        assert!(world.run_until(BOUND, |world| verdict_on(world, node).is_none()));
        // Stalled links also make a node limp, and then it has that rest to sit out.
        assert!(world.run_until(50 * SECOND, |world| !world.node(node).unwrap().status(false).is_distrusted));
        assert!(world.run_until(BOUND, World::has_preferred_leaders), "{}", world.describe());
    }
}

#[test]
fn a_node_behind_a_closed_port_leads_nothing() {
    demand_that_the_job_goes_on(Wall::ClosedPort, |node, _, to| to == node, false);
}

#[test]
fn a_node_that_takes_no_new_connection_leads_nothing() {
    demand_that_the_job_goes_on(Wall::NewConnections, |node, _, to| to == node, false);
}

#[test]
fn a_node_whose_port_is_closed_to_programs_leads_nothing() {
    demand_that_the_job_goes_on(Wall::ClosedPort, |node, from, to| to == node && is_program(from), true);
}

#[test]
fn a_node_that_takes_no_new_connection_from_programs_leads_nothing() {
    demand_that_the_job_goes_on(Wall::NewConnections, |node, from, to| to == node && is_program(from), true);
}

#[test]
fn a_node_that_gets_no_large_packet_leads_nothing() {
    demand_that_the_job_goes_on(Wall::LargePackets, |node, _, to| to == node, false);
}

#[test]
fn a_node_whose_large_packets_are_lost_leads_nothing() {
    demand_that_the_job_goes_on(Wall::LargePackets, |node, from, _| from == node, false);
}

#[test]
fn a_node_that_gets_no_large_packet_from_programs_leads_nothing() {
    demand_that_the_job_goes_on(Wall::LargePackets, |node, from, to| to == node && is_program(from), true);
}

#[test]
fn a_node_whose_large_packets_to_programs_are_lost_leads_nothing() {
    demand_that_the_job_goes_on(Wall::LargePackets, |node, from, to| from == node && is_program(to), true);
}

#[test]
fn a_node_that_comes_back_behind_a_closed_port_is_handed_nothing() {
    for shape in SHAPES {
        let (mut world, _) = cluster(shape, 0);
        world.kill(Peer::Node(0), Death::PowerLoss);
        world.build_wall(Wall::ClosedPort, |_, to| to == Peer::Node(0));
        world.run_for(5 * SECOND);
        let before = terms(&world);
        world.start(0);
        world.run_for(30 * SECOND);
        assert!(world.is_whole());
        assert_eq!(terms(&world), before, "{shape:?}");
    }
}

#[test]
fn a_lone_program_gets_leaders_that_it_can_reach() {
    for node in [0, 1] {
        let (mut world, _) = cluster((3, 0), 0);
        world.build_wall(Wall::ClosedPort, move |from, to| to == Peer::Node(node) && is_program(from));
        let program = world.attach();
        assert!(rewrite(&mut world, program) < BOUND);
    }
}

/// The programs try for 15 s, whether or not they get anywhere.
fn demand_no_election(world: &mut World, programs: &[Peer]) {
    let before = terms(world);
    for &peer in programs {
        for home in 0..u64::from(world.setup.layout.homes) {
            world.spawn(peer, async move |program| {
                loop {
                    let at = home * RUN_BYTES;
                    _ = run(&program, Mode::Writing, async |it| it.write(at, &[1; PAGE_BYTES])).await;
                    program.sleep(500 * MILLI).await;
                }
            });
        }
    }
    let has_verdict = |world: &World| world.nodes().any(|node| verdict_on(world, node).is_some());
    assert!(!world.run_until(15 * SECOND, has_verdict));
    assert_eq!(terms(world), before);
}

#[test]
fn a_few_programs_that_cannot_reach_a_node_depose_nobody() {
    for wall in [Wall::ClosedPort, Wall::LargePackets] {
        for (bad, all) in [(1, 2), (1, 5), (8, 40)] {
            let (mut world, programs) = cluster((3, 0), all);
            let unlucky = programs[..bad].to_vec();
            world.build_wall(wall, move |from, to| unlucky.contains(&from) && to == Peer::Node(1));
            demand_no_election(&mut world, &programs[..bad]);
        }
    }
}

#[test]
fn a_lone_program_whose_own_link_is_bad_deposes_nobody() {
    let troubles: [fn(&mut World, Peer); 4] = [
        |world, me| world.build_wall(Wall::LargePackets, move |from, _| from == me),
        |world, me| world.build_wall(Wall::LargePackets, move |_, to| to == me),
        |world, me| world.limp(&[me], Limp::Late(400 * MILLI)),
        |world, me| world.limp(&[me], Limp::Narrow(10_000)),
    ];
    for trouble in troubles {
        let (mut world, programs) = cluster((5, 0), 1);
        trouble(&mut world, programs[0]);
        demand_no_election(&mut world, &programs);
    }
}

#[test]
fn nobody_is_deposed_for_a_wall_or_a_load_that_all_nodes_have() {
    let troubles: [fn(&mut World, Peer); 2] = [
        |world, node| world.build_wall(Wall::NewConnections, move |_, to| to == node),
        |world, node| world.limp(&[node], Limp::Starved(120 * MILLI)),
    ];
    for trouble in troubles {
        let (mut world, programs) = cluster((5, 0), 3);
        world.nodes().for_each(|node| trouble(&mut world, Peer::Node(node)));
        demand_no_election(&mut world, &programs);
    }
}

#[test]
fn a_node_that_was_paused_is_not_taken_for_unreachable() {
    let (mut world, _) = cluster((3, 0), 1);
    for pause in [900 * MILLI, 1_400 * MILLI, 2 * SECOND, 3 * SECOND] {
        world.pause(Peer::Node(1));
        assert!(!world.run_until(pause, |world| verdict_on(world, 1).is_some()));
        world.resume(Peer::Node(1));
        assert!(!world.run_until(4 * SECOND, |world| verdict_on(world, 1).is_some()));
    }
}

/// Whether the program writes a whole page on each home within the bound.
fn goes_on(world: &mut World, peer: Peer) -> bool {
    let (began, homes) = (world.now(), u64::from(world.setup.layout.homes));
    let page: [u8; PAGE_BYTES] = std::array::from_fn(|at| (at as u64 + began) as u8 | 1);
    let job = world.spawn(peer, async move |program| {
        loop {
            let result = run(&program, Mode::Writing, async |attempt| {
                (0..homes).try_for_each(|home| attempt.write(home * RUN_BYTES, &page))
            });
            if result.await.is_ok() {
                return;
            }
        }
    });
    world.run_until(BOUND, |_| job.is_done())
}

#[test]
fn the_job_goes_on_when_a_leaders_large_packets_miss_only_its_followers() {
    let (mut world, programs) = cluster((9, 0), 1);
    let home = world.view().unwrap().homes[6].clone();
    let leader = Peer::Node(home.leader.unwrap().0);
    let followers = Vec::from_iter(home.members.into_iter().map(Peer::Node));
    world.build_wall(Wall::LargePackets, move |from, to| from == leader && followers.contains(&to));
    for _ in 0..20 {
        assert!(goes_on(&mut world, programs[0]));
        world.run_for(3 * SECOND);
    }
}

#[test]
fn two_nodes_that_are_out_of_reach_do_not_keep_deposing_each_other() {
    let (mut world, programs) = cluster((3, 0), 1);
    world.build_wall(Wall::NewConnections, |_, to| to != Peer::Node(2));
    world.run_for(2 * BOUND);
    assert!(verdict_on(&world, 0).is_some() && verdict_on(&world, 1).is_some());
    world.kill(Peer::Node(2), Death::PowerLoss);
    assert!(goes_on(&mut world, programs[0]));
    world.run_for(BOUND);
    let before = terms(&world);
    world.run_for(20 * SECOND);
    assert_eq!(terms(&world), before);
}

#[test]
fn the_job_goes_on_beside_a_closed_port_and_a_node_that_limps() {
    let faults: [fn(&mut World); 3] = [
        |world| world.disk(2).set_capacity(world.disk(2).used_bytes()),
        |world| world.drive(2).stalled_until = 3600 * SECOND,
        |world| world.limp(&[Peer::Node(2)], Limp::Late(150 * MILLI)),
    ];
    for (nth, fault) in faults.into_iter().enumerate() {
        for node in [0, 1] {
            let (mut world, programs) = cluster((3, 0), 1);
            fault(&mut world);
            rewrite(&mut world, programs[0]);
            world.run_for(BOUND);
            world.build_wall(Wall::ClosedPort, move |_, to| to == Peer::Node(node));
            for round in 0..10 {
                assert!(goes_on(&mut world, programs[0]), "fault {nth}, node {node}, round {round}");
                world.run_for(2 * SECOND);
            }
        }
    }
}

#[test]
fn the_job_goes_on_when_a_node_dies_beside_one_that_is_out_of_reach() {
    let (mut world, programs) = cluster((3, 0), 1);
    world.build_wall(Wall::ClosedPort, |_, to| to == Peer::Node(0));
    world.run_for(2 * BOUND);
    assert!(goes_on(&mut world, programs[0]));
    world.kill(Peer::Node(2), Death::PowerLoss);
    let has_gone_on = goes_on(&mut world, programs[0]);
    assert!(world.replicas().into_keys().all(|group| world.leader(group) == Some(1)));
    assert!(has_gone_on, "the program still waits");
}

#[test]
fn a_closed_port_is_found_while_the_next_two_machines_are_dead() {
    let mut setup = Setup::new(7, 14, 3);
    setup.layout.timing.repair_ms = 3_000;
    setup.storage.log_limit_bytes = Some(16 << 20);
    let (mut world, program, _) = stage_with(setup);
    for dead in [2, 3] {
        world.kill(Peer::Node(dead), Death::PowerLoss);
        world.run_for(20 * SECOND);
        await_whole(&mut world);
    }
    assert!(leads_anything(&world, 1) && goes_on(&mut world, program));
    world.build_wall(Wall::ClosedPort, |_, to| to == Peer::Node(1));
    assert!(goes_on(&mut world, program), "the program still waits");
}

#[test]
fn programs_go_on_when_half_of_them_cannot_reach_a_node() {
    let (mut world, programs) = cluster((3, 0), 4);
    let unlucky = programs[..2].to_vec();
    world.build_wall(Wall::ClosedPort, move |from, to| unlucky.contains(&from) && to == Peer::Node(1));
    assert!(goes_on(&mut world, programs[0]), "the program still waits");
}

#[test]
fn so_they_do_when_any_thirteen_of_twenty_cannot() {
    for first in 0..20 {
        let (mut world, mut most) = cluster((3, 0), 20);
        most.rotate_left(first);
        most.truncate(13);
        let program = most[0];
        world.build_wall(Wall::ClosedPort, move |from, to| most.contains(&from) && to == Peer::Node(1));
        assert!(goes_on(&mut world, program), "from program {first} on: the program still waits");
    }
}

/// The node may lead the root, and the program may have yet to attach.
#[test]
fn one_program_behind_a_wall_goes_through_another_node() {
    for (shape, node) in SHAPES.into_iter().flat_map(|shape| [(shape, 0), (shape, 2)]) {
        for (wall, is_inward) in
            [(Wall::ClosedPort, true), (Wall::LargePackets, true), (Wall::LargePackets, false)]
        {
            let (mut world, programs) = cluster(shape, 12);
            let before = terms(&world);
            let lucky = programs[1..].to_vec();
            world.build_wall(wall, move |from, to| {
                let (program, end) = if is_inward { (from, to) } else { (to, from) };
                end == Peer::Node(node) && is_program(program) && !lucky.contains(&program)
            });
            let new = world.attach();
            for program in [new, programs[0]] {
                assert!(rewrite(&mut world, program) < BOUND, "{shape:?}, node {node}, {wall:?}");
            }
            for _ in 0..10 {
                world.run_for(700 * MILLI);
                let took = rewrite(&mut world, new);
                assert!(took < 2 * SECOND, "{shape:?}, node {node}, {wall:?}: {took} us");
            }
            assert_eq!(terms(&world), before);
        }
    }
}

#[test]
fn a_program_takes_another_way_when_the_node_in_between_fails_it() {
    let faults: [fn(&mut World, Peer, Peer); 2] = [
        |world, _, way| world.kill(way, Death::PowerLoss),
        |world, program, way| {
            world.build_wall(Wall::ClosedPort, move |from, to| (from, to) == (program, way))
        },
    ];
    for (fault, way) in faults.into_iter().flat_map(|fault| [0, 2, 3, 4].map(|way| (fault, way))) {
        let (mut world, programs) = cluster((5, 0), 4);
        let program = programs[0];
        world.build_wall(Wall::ClosedPort, move |from, to| (from, to) == (program, Peer::Node(1)));
        assert!(goes_on(&mut world, program));
        fault(&mut world, program, Peer::Node(way));
        assert!(goes_on(&mut world, program), "after node {way} has failed");
    }
}

#[test]
fn a_program_goes_on_that_can_dial_only_one_node_of_three() {
    for (open, is_for_all) in (0..3).flat_map(|open| [(open, false), (open, true)]) {
        let (mut world, programs) = cluster((3, 0), 4);
        let program = programs[0];
        world.build_wall(Wall::ClosedPort, move |from, to| {
            (is_for_all || from == program) && to != Peer::Node(open)
        });
        assert!(goes_on(&mut world, program), "node {open} is open, for all: {is_for_all}");
    }
}

#[test]
fn a_closed_port_and_a_death_in_any_order_stop_no_program() {
    let pairs = (0..3).flat_map(|walled| [1, 2].map(|step| (walled, (walled + step) % 3)));
    for ((walled, dead), is_death_first) in pairs.flat_map(|pair| [(pair, false), (pair, true)]) {
        let (mut world, programs) = cluster((3, 0), 2);
        for is_death in [is_death_first, !is_death_first] {
            match is_death {
                true => world.kill(Peer::Node(dead), Death::PowerLoss),
                false => world.build_wall(Wall::ClosedPort, move |_, to| to == Peer::Node(walled)),
            }
            assert!(
                goes_on(&mut world, programs[0]),
                "{walled} is walled, {dead} dies first: {is_death_first}"
            );
            world.run_for(BOUND);
        }
        let new = world.attach();
        assert!(rewrite(&mut world, new) < BOUND);
    }
}

#[test]
fn a_leader_that_is_out_of_reach_is_replaced_even_if_its_hand_over_is_lost() {
    let (mut world, _) = cluster((5, 0), 0);
    world.intercept(|envelope| is_raft(envelope, "take-over"));
    world.build_wall(Wall::NewConnections, |_, to| to == Peer::Node(0));
    assert!(world.run_until(BOUND, |world| world.leader(GroupId::Home(0)).is_some_and(|node| node != 0)));
}

/// One follower is no majority against it.
#[test]
fn a_leader_that_is_out_of_reach_hands_over_to_its_only_follower() {
    let (mut world, programs) = cluster((3, 0), 1);
    world.kill(Peer::Node(2), Death::PowerLoss);
    world.run_for(BOUND);
    world.build_wall(Wall::ClosedPort, |_, to| to == Peer::Node(1));
    assert!(goes_on(&mut world, programs[0]));
    world.run_for(BOUND);
    assert!(world.replicas().into_keys().all(|group| world.leader(group) == Some(0)));
}

#[test]
fn a_verdict_outlasts_its_testers_and_the_roots_leader() {
    let (mut world, programs) = cluster((5, 0), 1);
    world.build_wall(Wall::ClosedPort, |from, to| to == Peer::Node(3) && is_program(from));
    assert!(goes_on(&mut world, programs[0]));
    world.run_for(BOUND);
    world.detach(programs[0]);
    world.run_for(BOUND);
    world.kill(Peer::Node(0), Death::PowerLoss);
    assert!(!world.run_until(3 * BOUND, |world| leads_anything(world, 3)));
    assert!(verdict_on(&world, 3).is_some());
}

#[test]
fn the_roots_leader_tells_its_successors_of_its_own_verdict_unasked() {
    let (mut world, programs) = cluster((3, 0), 1);
    world.run_for(BOUND);
    world.intercept(|it| it.from != it.to && matches!(it.message, Message::ToRoot(RootRequest::Report(_))));
    let nodes = vec![(0, Finding::Blocked(Obstacle::NoLargePackets))];
    let message = Message::ToRoot(RootRequest::Findings(Findings { by: TesterId::Program(0), nodes }));
    world.deliver(&Envelope { from: programs[0], to: Peer::Node(0), message });
    let has_heard =
        |world: &World, node| world.node(node).unwrap().status(false).suspects.verdict_on(0).is_some();
    assert!(world.run_until(100 * MILLI, |world| has_heard(world, 1) && has_heard(world, 2)));
}

#[test]
fn a_failed_dial_is_not_held_against_a_node_that_has_just_been_silent() {
    let (mut world, programs) = cluster((3, 0), 1);
    world.pause(Peer::Node(1));
    world.run_for(2 * SECOND);
    world.resume(Peer::Node(1));
    let nodes = vec![(1, Finding::Blocked(Obstacle::NoConnection))];
    let message = Message::ToRoot(RootRequest::Findings(Findings { by: TesterId::Program(0), nodes }));
    let complaint = Envelope { from: programs[0], to: Peer::Node(0), message };
    world.pause(programs[0]);
    for (wait, is_believed) in [(500 * MILLI, false), (BOUND, true)] {
        world.run_for(wait);
        world.deliver(&complaint);
        assert_eq!(world.run_until(SECOND, |world| verdict_on(world, 1).is_some()), is_believed);
    }
}

#[test]
fn a_closed_port_gets_its_verdict_however_many_of_the_next_machines_are_dead() {
    let mut setup = Setup::new(8, 16, 3);
    setup.layout.timing.repair_ms = 3_000;
    let (mut world, ..) = stage_with(setup);
    for dead in [2, 3, 4] {
        world.kill(Peer::Node(dead), Death::PowerLoss);
        world.run_for(20 * SECOND);
    }
    world.build_wall(Wall::ClosedPort, |_, to| to == Peer::Node(1));
    world.run_for(BOUND);
    assert_eq!(verdict_on(&world, 1).map(|it| it.is_for_programs_only), Some(false));
    assert!(!leads_anything(&world, 1));
}

#[test]
fn sixteen_mebibytes_go_through_another_node_and_come_back() {
    let mut setup = Setup::new(3, 3, 3);
    setup.storage.log_limit_bytes = Some(256 << 20);
    let (mut world, program, _) = stage_with(setup);
    world.build_wall(Wall::ClosedPort, move |from, to| (from, to) == (program, Peer::Node(1)));
    assert!(goes_on(&mut world, program));
    let before = terms(&world);
    let is_same = world.perform(program, async |program| {
        let written = Vec::from_iter((0..16 << 20).map(|at| (at % 251) as u8));
        let mut read = vec![0; written.len()];
        run(&program, Mode::Writing, async |attempt| attempt.write(0, &written)).await?;
        run(&program, Mode::ReadOnly, async |attempt| attempt.read(0, &mut read).await)
            .await
            .map(|()| read == written)
    });
    assert_eq!((is_same, terms(&world)), (Ok(true), before));
    assert!(leads_anything(&world, 1));
}

/// With cells, the root passes back and forth between it and another node until there is a verdict.
#[test]
fn the_roots_leader_is_soon_known_to_lose_its_large_packets() {
    demand_verdict_on_the_roots_leader(1);
}

/// About one moment in five shows it. The first that does ends the test.
#[test]
fn a_verdict_is_as_prompt_if_the_suspects_reports_have_gaps() {
    holdfast_known::known_issue("late-verdict", "no verdict", || {
        (2..30).for_each(demand_verdict_on_the_roots_leader)
    });
}

fn demand_verdict_on_the_roots_leader(seed: u64) {
    for nth in 1..5 {
        let (mut world, programs) = cluster_with_seed((9, 3), 3, seed);
        let homes = 0..u64::from(world.setup.layout.homes);
        for (peer, home) in programs.into_iter().flat_map(|peer| homes.clone().map(move |home| (peer, home)))
        {
            world.spawn(peer, async move |program| {
                loop {
                    let rewriting = run(&program, Mode::Writing, async |it| {
                        it.prefetch(&[(home * RUN_BYTES, PAGE_BYTES)]).await?;
                        it.write(home * RUN_BYTES, &[program.true_time() as u8 | 1; PAGE_BYTES])
                    });
                    _ = rewriting.await;
                    program.sleep(200 * MILLI).await;
                }
            });
        }
        world.run_for(nth * 137 * MILLI);
        world.build_wall(Wall::LargePackets, |from, _| from == Peer::Node(0));
        assert!(world.run_until(BOUND, |world| verdict_on(world, 0).is_some()), "no verdict at moment {nth}");
    }
}
