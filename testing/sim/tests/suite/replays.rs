//! Nodes that vote while they still replay their disks. Three nodes hold the root and two homes.

use holdfast_server::node::Ending;
use holdfast_sim::seed::{Options, run_all};
use holdfast_sim::world::{Death, Envelope};
use holdfast_sim::{MILLI, SECOND, Seen, Setup, World};
use holdfast_storage::Disk;
use holdfast_wire::space::PAGE_BYTES;
use holdfast_wire::{GroupId, Message, NodeId, Peer};

use crate::seeds::{SEEDS, threads};
use crate::stage::*;

const HOME: GroupId = GroupId::Home(0);

/// Home 0 has [`X`] in each checkpoint, and [`Z`] only in the logs.
fn stage_replays(nodes: u32) -> (World, Peer) {
    let (mut world, a, _) = stage_for_bulk(Setup { replay_step: Some(MILLI), ..Setup::new(nodes, 2, 3) });
    write(&mut world, a, X, 1);
    world.run_for(SECOND);
    (0..3).for_each(|node| world.ask_for_checkpoint(node, HOME));
    world.run_for(SECOND);
    write(&mut world, a, Z, 2);
    (world, a)
}

fn start_stalled(world: &mut World, node: NodeId) {
    world.drive(node).stalls_replay = true;
    world.start(node);
    assert!(world.node(node).unwrap().is_replaying());
}

fn votes_of(world: &World, node: NodeId) -> usize {
    world.node(node).unwrap().replaying_voters().count()
}

fn restart_as_replaying_voter(world: &mut World, node: NodeId) {
    world.kill(Peer::Node(node), Death::Killed);
    start_stalled(world, node);
    let groups = world.node(node).unwrap().status(false).replicas.len();
    assert!(world.run_until(2 * SECOND, |world| votes_of(world, node) == groups), "{}", world.describe());
}

fn end_replay(world: &mut World, node: NodeId) {
    world.drive(node).stalls_replay = false;
    await_whole(world);
    world.demand_agreement(5 * SECOND);
}

fn answers_status(world: &mut World, from: Peer, node: NodeId) -> bool {
    world.deliver(&Envelope { from, to: Peer::Node(node), message: Message::AskStatus { with_view: false } });
    world.run_until_sent(SECOND, |it| matches!(it.message, Message::Status(_))).is_some()
}

fn damage_checkpoints(world: &World, node: NodeId) {
    let files = world.disk(node).list().unwrap();
    for (name, _) in files.iter().filter(|(name, _)| name.starts_with("checkpoint")) {
        world.disk(node).tamper(name, |bytes| bytes[30] ^= 1);
    }
}

#[test]
fn a_second_death_stops_nothing_while_the_first_node_replays() {
    for (first, second) in [(0, 1), (0, 2), (1, 0), (1, 2), (2, 0), (2, 1)] {
        for death in [Death::Killed, Death::PowerLoss] {
            let (mut world, a) = stage_replays(3);
            restart_as_replaying_voter(&mut world, first);
            assert!(!world.is_whole());
            world.kill(Peer::Node(second), death);
            let began = world.now();
            write(&mut world, a, Z, 3);
            write(&mut world, a, Y, 4);
            assert!(world.now() - began < 2 * SECOND, "{first}, {second}, {death:?}");
            assert_eq!(read(&mut world, a, [X, Y, Z]), Ok([1, 4, 3]));
            world.start(second);
            end_replay(&mut world, first);
        }
    }
}

#[test]
fn a_replaying_node_with_the_best_log_passes_it_on() {
    let (mut world, a) = stage_replays(3);
    restart_as_replaying_voter(&mut world, 1);
    assert_eq!(world.leader(HOME), Some(0));
    let cut = [(Peer::Node(0), Peer::Node(2))];
    world.cut(&cut);
    write(&mut world, a, Z, 3);
    world.kill(Peer::Node(0), Death::PowerLoss);
    let began = world.now();
    let reader = world.attach();
    world.perform(reader, async |program| holdfast_sim::load::join(&program).await);
    assert_eq!(read(&mut world, reader, [X, Z]), Ok([1, 3]));
    assert!(world.now() - began < 2 * SECOND);
    assert!(world.coverage[Seen::ElectedWhileReplaying] > 0);
    assert_eq!(world.leader(HOME), Some(2));
}

/// The root has five members here, and goes on.
#[test]
pub fn a_home_whose_live_replicas_all_replay_serves_once_one_has_ended() {
    let (mut world, a) = stage_replays(5);
    [1, 2].into_iter().for_each(|node| restart_as_replaying_voter(&mut world, node));
    world.kill(Peer::Node(0), Death::Killed);
    assert!(read(&mut world, a, [X, Z]).is_err());
    let last_leader = world.view().unwrap().group(HOME).unwrap().leader;
    assert_eq!(last_leader.map(|(node, _)| node), Some(0));
    world.drive(2).stalls_replay = false;
    assert_eq!(read(&mut world, a, [X, Z]), Ok([1, 2]));
}

#[test]
pub fn a_replaying_node_writes_no_checkpoint() {
    let (mut world, a) = stage_replays(3);
    restart_as_replaying_voter(&mut world, 1);
    world.ask_for_checkpoint(1, HOME);
    world.run_for(SECOND);
    world.kill(Peer::Node(1), Death::Killed);
    world.start(1);
    end_replay(&mut world, 1);
    assert_eq!(read(&mut world, a, [X, Z]), Ok([1, 2]));
}

/// The root has five members here, and goes on.
#[test]
pub fn a_recovery_election_waits_for_the_replay() {
    let (mut world, a) = stage_replays(5);
    [0, 1].into_iter().for_each(|node| world.kill(Peer::Node(node), Death::PowerLoss));
    world.start(0);
    start_stalled(&mut world, 1);
    assert!(!world.run_until(5 * SECOND, |world| world.leader(HOME).is_some()));
    end_replay(&mut world, 1);
    assert_eq!(read(&mut world, a, [X, Z]), Ok([1, 2]));
}

#[test]
fn after_a_power_loss_of_all_each_has_its_whole_log_again() {
    let (mut world, a) = stage_replays(3);
    lose_all_power(&mut world);
    start_all(&mut world, 0..2);
    start_stalled(&mut world, 2);
    assert!(!world.run_until(5 * SECOND, |world| world.leader(GroupId::Root).is_some()));
    // A command that heard from all would take the wait for a lack of disks.
    assert_eq!([1, 2].map(|node| answers_status(&mut world, a, node)), [true, false]);
    end_replay(&mut world, 2);
    assert_eq!(read(&mut world, a, [X, Z]), Ok([1, 2]));
}

#[test]
fn entries_that_outgrow_its_memory_are_read_back_from_its_disk() {
    let (mut world, a) = stage_replays(3);
    world.setup.memory_budget_bytes = 256 << 10;
    restart_as_replaying_voter(&mut world, 1);
    for round in 0..1000u64 {
        let page = [round as u8 | 1; PAGE_BYTES];
        let body =
            async move |attempt: &mut _| holdfast_client::Try::write(attempt, (2 + round % 8) * Z, &page);
        let mode = holdfast_client::Mode::Writing;
        assert_eq!(world.perform(a, async move |program| run(&program, mode, body).await), Ok(()));
    }
    assert_eq!(votes_of(&world, 1), 3);
    end_replay(&mut world, 1);
    assert_eq!(world.coverage[Seen::DamageFoundLate], 0);
}

/// The write is only on that disk, behind the damage, and on one that never returns.
#[test]
fn damage_that_is_found_late_costs_no_write_that_the_node_has_confirmed_meanwhile() {
    let (mut world, a) = stage_replays(3);
    damage_checkpoints(&world, 1);
    restart_as_replaying_voter(&mut world, 1);
    world.cut(&[(Peer::Node(0), Peer::Node(2))]);
    write(&mut world, a, Z, 3);
    [0, 2].into_iter().for_each(|node| world.kill(Peer::Node(node), Death::PowerLoss));
    world.expected_ending = Some(Ending::ReplayFailed);
    world.drive(1).stalls_replay = false;
    assert!(world.run_until(SECOND, |world| world.coverage[Seen::DamageFoundLate] == 1));
    world.start(2);
    give_the_word(&mut world, &[0]);
    let reader = world.attach();
    world.perform(reader, async |program| holdfast_sim::load::join(&program).await);
    assert_eq!(read(&mut world, reader, [X, Z]), Ok([1, 3]));
}

#[test]
fn a_node_that_lacks_the_memory_for_its_replay_stops() {
    let (mut world, a) = stage_replays(3);
    world.setup.memory_limit_bytes = world.setup.memory_budget_bytes as u64 / 2 + Z;
    world.expected_ending = Some(Ending::ReplayFailed);
    world.kill(Peer::Node(1), Death::Killed);
    world.start(1);
    assert!(world.run_until(SECOND, |world| world.node(1).is_none()));
    assert_eq!(read(&mut world, a, [X, Z]), Ok([1, 2]));
}

#[test]
fn seeds_with_slow_replays_and_late_damage_pass() {
    let replays = Options { replays: true, ..Options::default() };
    let mut coverage = holdfast_sim::Coverage::default();
    for (options, seeds) in [
        (replays, SEEDS),
        (Options { rot: true, ..replays }, SEEDS / 5),
        (Options { upheavals: true, ..replays }, SEEDS / 5),
        (Options { trusted: true, ..replays }, SEEDS / 5),
    ] {
        let summary = run_all(0..seeds, threads(), 3, options);
        assert!(summary.failures.is_empty(), "replay with {options:?}: {:#?}", summary.failures);
        coverage += &summary.coverage;
    }
    assert!(Seen::OF_REPLAYS.iter().all(|&seen| coverage[seen] > 0));
}
