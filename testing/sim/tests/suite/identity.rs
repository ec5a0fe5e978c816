//! Twins, histories and `force`: each clause of `crates/core/replication/recovery.md`, staged.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::rc::Rc;

use holdfast_client::{Failure, Mode};
use holdfast_overlay::Tally;
use holdfast_server::node::Ending;
use holdfast_sim::world::{Death, Envelope, World};
use holdfast_sim::{MILLI, SECOND, Setup};
use holdfast_storage::{Disk, MemoryDisk, inspect};
use holdfast_wire::disk::Members;
use holdfast_wire::identity::generation;
use holdfast_wire::ids::Position;
use holdfast_wire::message::{Grant, Led, Mandate, ReplicaBody, RootReply, RootRequest, decode};
use holdfast_wire::note::Note;
use holdfast_wire::status::Standing;
use holdfast_wire::view::forcing::Survivor;
use holdfast_wire::view::orders::{Duty, Step};
use holdfast_wire::view::{Change, ViewUpdate};
use holdfast_wire::{GroupId, Message, NodeId, Peer};

use crate::stage::*;

const HOME: GroupId = GroupId::Home(0);

fn kill(world: &mut World, nodes: impl IntoIterator<Item = NodeId>) {
    nodes.into_iter().for_each(|node| world.kill(Peer::Node(node), Death::Killed));
}

fn give_disk(world: &mut World, node: NodeId, disk: MemoryDisk) {
    world.lose_note(node);
    world.drive(node).disk = disk;
}

fn wipe(world: &mut World, nodes: impl IntoIterator<Item = NodeId>) {
    nodes.into_iter().for_each(|node| give_disk(world, node, MemoryDisk::new(1)));
}

fn replace(world: &mut World, node: NodeId) {
    world.replace_hung(node, MemoryDisk::new(1));
    world.start(node);
}

fn fresh_read(world: &mut World, word: u64) -> Result<u64, Failure> {
    let reader = world.attach();
    read(world, reader, [word]).map(|[value]| value)
}

fn fresh_write(world: &mut World, word: u64, value: u64) {
    let writer = world.attach();
    write(world, writer, word, value);
}

fn standing(world: &World, group: GroupId, node: NodeId) -> Option<Standing> {
    world.replicas().remove(&group)?.into_iter().find(|(at, _)| *at == node).map(|(_, it)| it.standing)
}

fn is_of_home_with(envelope: &Envelope, node: NodeId) -> bool {
    matches!(&envelope.message, Message::Replica(it) if it.group == HOME)
        && [envelope.from, envelope.to].contains(&Peer::Node(node))
}

/// So that a twin does not learn that it is one.
fn is_from_root_to(envelope: &Envelope, node: NodeId) -> bool {
    envelope.to == Peer::Node(node) && matches!(envelope.message, Message::FromRoot(_))
}

/// Forces the root on, and then each home.
fn force_all(world: &mut World) {
    world.run_for(2 * SECOND);
    for group in [GroupId::Root, HOME] {
        world.force(group);
        world.run_for(2 * SECOND);
    }
}

/// Home 0 is on nodes 0 to 2, and X is 2 on nodes 0 and 1 alone. Node 0's twin, which sleeps, has X = 1, and so has node 2.
fn stage_a_twin() -> World {
    let (mut world, a, _) = stage();
    write(&mut world, a, X, 1);
    replace(&mut world, 0);
    world.run_for(SECOND);
    await_whole(&mut world);
    world.intercept(|envelope| is_of_home_with(envelope, 2));
    write(&mut world, a, X, 2);
    world
}

#[test]
pub fn a_twin_that_wakes_up_makes_no_majority() {
    let mut world = stage_a_twin();
    world.intercept(|envelope| is_of_home_with(envelope, 1) || is_from_root_to(envelope, 0));
    world.swap_twins(0);
    world.run_for(3 * SECOND);
    assert_ne!(fresh_read(&mut world, X), Ok(1));

    world.stop_intercepting();
    assert!(world.run_until(SECOND, |world| !world.is_up(Peer::Node(0))), "the twin runs on");
    world.swap_twins(0);
    await_whole(&mut world);
    assert_eq!(fresh_read(&mut world, X), Ok(2));
}

#[test]
pub fn a_twin_does_not_stand_in_for_its_successor_in_a_recovery_election() {
    let mut world = stage_a_twin();
    kill(&mut world, [1]);
    wipe(&mut world, [1]);
    world.intercept(|envelope| is_from_root_to(envelope, 0));
    world.swap_twins(0);
    world.start(1);
    // Otherwise the empty disk holds the election up, twin or not.
    world.tell_word(&world.word_on(&[1]));
    world.run_for(3 * SECOND);
    assert_ne!(fresh_read(&mut world, X), Ok(1));

    world.stop_intercepting();
    world.swap_twins(0);
    await_whole(&mut world);
    assert_eq!(fresh_read(&mut world, X), Ok(2));
}

#[test]
pub fn a_twins_term_backs_no_stamp() {
    let [former, present] = [3, 8].map(|index| Position { term: 1, index });
    let grant = Grant {
        voucher: Default::default(),
        stamp: Default::default(),
        lease: Default::default(),
        voters: [0, 1, 2].into_iter().map(|voter| (voter, Some(present))).collect(),
        view_version: 1,
        map_version: 1,
        fenced: false,
        at_risk: Vec::new(),
        readings: Vec::new(),
    };
    let (mut tally, by) =
        (Tally::default(), |admitted_at| Mandate { term: 1, admitted_at, ..Mandate::default() });
    assert_eq!(tally.count(0, by(present), Some(grant)), None);
    assert_eq!(tally.count(1, by(former), None), None);
    assert!(tally.count(1, by(present), None).is_some());
}

#[test]
pub fn a_deposed_leader_and_a_newcomer_make_no_majority() {
    let (mut world, a, _) = stage();
    write(&mut world, a, X, 1);
    world.pause(Peer::Node(0));
    world.intercept(|envelope| is_of_home_with(envelope, 0));
    write(&mut world, a, X, 2);
    kill(&mut world, [1]);
    wipe(&mut world, [1]);
    world.intercept(|envelope| is_of_home_with(envelope, 2));
    world.start(1);
    world.run_for(SECOND);
    world.resume(Peer::Node(0));
    world.run_for(2 * SECOND);
    assert_eq!(standing(&world, HOME, 1), Some(Standing::Probing));

    world.stop_intercepting();
    await_whole(&mut world);
    assert_eq!(fresh_read(&mut world, X), Ok(2));
}

#[test]
pub fn a_voter_in_a_recovery_election_leaves_its_former_quorums() {
    let (mut world, a, _) = stage();
    write(&mut world, a, X, 1);
    // Node 0 gets the best log. Node 1 stays up, and never hears from it as the winner.
    world.intercept(|envelope| is_raft(envelope, "append") || is_raft(envelope, "ping"));
    world.spawn(a, async |program| run(&program, Mode::Writing, async |it| it.write(Z, &[1])).await);
    world.run_for(20 * MILLI);
    kill(&mut world, [0]);
    replace(&mut world, 2);
    world.start(0);
    world.intercept(|envelope| {
        envelope.to == Peer::Node(1) && (is_raft(envelope, "append") || is_raft(envelope, "ping"))
    });
    give_the_word(&mut world, &[2]);
    fresh_write(&mut world, X, 2);

    world.intercept(|envelope| is_of_home_with(envelope, 0) || is_from_root_to(envelope, 2));
    world.swap_twins(2);
    world.run_for(3 * SECOND);
    assert_ne!(fresh_read(&mut world, X), Ok(1));
    world.stop_intercepting();
    world.swap_twins(2);
    await_whole(&mut world);
    assert_eq!(fresh_read(&mut world, X), Ok(2));
}

#[test]
pub fn two_empty_disks_and_one_that_was_behind_are_lost() {
    let (mut world, a, _) = stage();
    write(&mut world, a, X, 1);
    world.intercept(|envelope| is_of_home_with(envelope, 2));
    write(&mut world, a, X, 2);
    kill(&mut world, [0, 1]);
    wipe(&mut world, [0, 1]);
    world.stop_intercepting();
    start_all(&mut world, [0, 1]);
    assert!(matches!(fresh_read(&mut world, X), Err(Failure::Unavailable(_))));
    assert_eq!(standing(&world, HOME, 0), Some(Standing::Lost));
}

#[test]
pub fn a_root_that_has_grown_is_not_revived_by_its_first_disk() {
    // The root is on node 0 alone. So is X, of which the old disk has the only copy.
    let (mut world, a, _) = stage_with(Setup::new(2, 2, 1));
    let old = world.drive(0).disk.copy();
    resize(&mut world, 2, &[]);
    let has_grown = |world: &World| world.view().unwrap().root.members.len() == 3 && world.is_whole();
    assert!(world.run_until(30 * SECOND, has_grown), "{}", world.describe());
    write(&mut world, a, Y, 1);

    kill(&mut world, [0]);
    give_disk(&mut world, 0, old);
    let links: Vec<_> = [(0, 2), (2, 0), (0, 3), (3, 0)].map(|(a, b)| (Peer::Node(a), Peer::Node(b))).into();
    world.cut(&links);
    world.start(0);
    let leads = |world: &World| standing(world, GroupId::Root, 0).is_some_and(Standing::is_confirmed);
    assert!(!world.run_until(3 * SECOND, leads), "there are two roots");
    world.mend(&links);
    await_whole(&mut world);
    assert_eq!(fresh_read(&mut world, Y), Ok(1));
}

/// Home 2 goes from nodes 6, 7 and 8 to 6, 9 and 10 while node 7 is dead, and on to 6, 11 and 12 while node 8 is cut off.
#[test]
fn a_home_that_has_moved_twice_is_not_revived_by_its_first_members() {
    let (mut world, a, _) = stage_with(Setup::new(9, 3, 3));
    let (word, home) = (2 * Y, GroupId::Home(2));
    write(&mut world, a, word, 1);
    world.run_for(SECOND);
    let old = world.drive(6).disk.copy();
    kill(&mut world, [7]);
    for (leaving, heirs) in [([7, 8], [9, 10]), ([9, 10], [11, 12])] {
        resize(&mut world, 2, &[]);
        world.run_for(SECOND);
        resize(&mut world, 0, &leaving);
        await_removal(&mut world, &leaving);
        assert!(
            heirs.iter().all(|heir| world.view().unwrap().homes[2].members.contains(heir)),
            "{}",
            world.describe()
        );
        world.run_for(SECOND);
        world.intercept(|envelope| is_from_root_to(envelope, 8));
    }
    write(&mut world, a, word, 2);

    kill(&mut world, [6]);
    give_disk(&mut world, 6, old);
    world.intercept(move |envelope| {
        let is_with_heirs =
            [11, 12].map(Peer::Node).iter().any(|heir| [envelope.from, envelope.to].contains(heir));
        is_from_root_to(envelope, 8)
            || is_with_heirs && matches!(&envelope.message, Message::Replica(it) if it.group == home)
    });
    start_all(&mut world, [6, 7]);
    world.run_for(4 * SECOND);
    assert_ne!(fresh_read(&mut world, word), Ok(1));
    world.stop_intercepting();
    await_whole(&mut world);
    assert_eq!(fresh_read(&mut world, word), Ok(2));
}

#[test]
fn empty_nodes_found_nothing_while_another_remembers() {
    for others_restart in [false, true] {
        let (mut world, a, _) = stage_with(Setup::new(8, 8, 3));
        write(&mut world, a, X, 7);
        let disks: Vec<_> = (0..5).map(|node| world.drive(node).disk.copy()).collect();
        let restarted = if others_restart { 0..8 } else { 0..5 };
        kill(&mut world, restarted.clone());
        wipe(&mut world, 0..5);
        start_all(&mut world, restarted);
        assert!(matches!(fresh_read(&mut world, X), Err(Failure::Unavailable(_))));
        assert_eq!(standing(&world, GroupId::Root, 0), Some(Standing::Lost));

        kill(&mut world, 0..5);
        (0..).zip(disks).for_each(|(node, disk)| give_disk(&mut world, node, disk));
        start_all(&mut world, 0..5);
        assert_eq!(fresh_read(&mut world, X), Ok(7));
    }
}

#[test]
fn nor_while_another_is_silent() {
    let (mut world, ..) = stage_with(Setup::new(8, 8, 3));
    kill(&mut world, 0..8);
    wipe(&mut world, 0..7);
    start_all(&mut world, 0..7);
    assert!(!world.run_until(5 * SECOND, |world| world.leader(GroupId::Root).is_some()));
}

#[test]
fn a_first_start_survives_a_power_loss_at_any_moment() {
    for after in (0..400).step_by(7) {
        let mut world = World::new(Setup::new(3, 2, 3), after);
        world.run_for(after * MILLI / 2);
        lose_all_power(&mut world);
        start_all(&mut world, 0..3);
        await_whole(&mut world);
    }
}

/// Every node is emptied, and X goes from 666 to 2. Returns a program and node 2's disk from before.
fn found_anew() -> (World, Peer, MemoryDisk) {
    let (mut world, old_program, _) = stage_with(Setup::new(3, 1, 3));
    for _ in 0..50 {
        write(&mut world, old_program, X, 666);
    }
    (0..20).for_each(|_| assert_eq!(read(&mut world, old_program, [X]), Ok([666])));
    let old_disk = world.drive(2).disk.copy();
    kill(&mut world, 0..3);
    wipe(&mut world, 0..3);
    world.forget_the_past();
    start_all(&mut world, 0..3);
    fresh_write(&mut world, X, 2);
    (world, old_program, old_disk)
}

#[test]
fn a_disk_of_another_history_stays_out() {
    let (mut world, _, old_disk) = found_anew();
    kill(&mut world, [2]);
    give_disk(&mut world, 2, old_disk);
    world.start(2);
    world.run_for(3 * SECOND);
    assert_eq!(fresh_read(&mut world, X), Ok(2));
    kill(&mut world, [0]);
    world.start(0);
    assert_ne!(fresh_read(&mut world, X), Ok(666));

    kill(&mut world, [2]);
    wipe(&mut world, [2]);
    world.start(2);
    give_the_word(&mut world, &[2]);
    assert_eq!(fresh_read(&mut world, X), Ok(2));
}

#[test]
fn a_program_of_another_history_is_refused() {
    let (mut world, old_program, _) = found_anew();
    assert!(matches!(read(&mut world, old_program, [X]), Err(Failure::Unavailable(_))));
}

#[test]
pub fn a_program_does_not_outlive_a_forced_home() {
    let (mut world, a, _) = stage();
    write(&mut world, a, X, 1);
    world.intercept(|envelope| is_of_home_with(envelope, 2));
    write(&mut world, a, X, 100);
    (0..20).for_each(|_| assert_eq!(read(&mut world, a, [X]), Ok([100])));
    kill(&mut world, [0, 1]);
    world.stop_intercepting();
    world.run_for(2 * SECOND);
    world.force(HOME);
    // A reader that joined before the force took effect would not outlive it either.
    assert!(world.run_until(5 * SECOND, |world| world.leader(HOME).is_some()));
    assert_eq!(fresh_read(&mut world, X), Ok(1));
    assert_eq!(read(&mut world, a, [X]), Err(Failure::OtherHistory));
}

#[test]
fn the_later_of_two_forced_homes_wins() {
    // Home 1 is on nodes 5 to 7, which hold no root.
    let (mut world, a, _) = stage_with(Setup::new(10, 2, 3));
    let home = GroupId::Home(1);
    write(&mut world, a, Y, 1);
    kill(&mut world, [6, 7]);
    world.run_for(2 * SECOND);
    world.force(home);
    world.run_for(SECOND);
    assert_eq!(fresh_read(&mut world, Y), Ok(1));
    assert_salvage_takes_no_write(&mut world, Y);

    kill(&mut world, [5]);
    // The first order has emptied these two.
    start_all(&mut world, [6, 7]);
    world.run_for(2 * SECOND);
    world.force(home);
    world.run_for(SECOND);
    world.start(5);
    await_whole(&mut world);
    assert_eq!(fresh_read(&mut world, Y), Ok(0));
}

#[test]
fn two_forced_roots_never_meet() {
    let (mut world, a, _) = stage_with(Setup::new(3, 1, 3));
    write(&mut world, a, X, 1);
    kill(&mut world, [0]);
    write(&mut world, a, X, 3);
    kill(&mut world, [1, 2]);
    world.start(0);
    force_all(&mut world);
    assert_eq!(fresh_read(&mut world, X), Ok(1));
    assert_salvage_takes_no_write(&mut world, X);

    kill(&mut world, [0]);
    start_all(&mut world, [1, 2]);
    force_all(&mut world);
    world.start(0);
    world.run_for(5 * SECOND);
    assert_eq!(fresh_read(&mut world, X), Ok(3));
    assert_eq!(standing(&world, GroupId::Root, 0), Some(Standing::Probing));
}

#[test]
fn an_order_to_force_that_came_too_late_is_void_for_good() {
    let (mut world, a, _) = stage();
    write(&mut world, a, X, 1);
    // The home has its leader all along, so the order does nothing, even when that dies later.
    world.force(HOME);
    world.run_for(SECOND);
    let named = world.view().unwrap().forcing.pending[&0].0.node;
    world.intercept(move |envelope| is_of_home_with(envelope, named));
    assert_salvage_takes_no_write(&mut world, X);
    world.run_for(3 * SECOND);
    world.stop_intercepting();
    await_whole(&mut world);
    assert_eq!(read(&mut world, a, [X]), Ok([1]));
    assert_eq!(generation(status_of(&world, 0).term), 0, "the order took effect");
}

#[test]
fn a_forced_root_keeps_the_homes_that_it_had_forgotten() {
    for others_restart in [false, true] {
        // The root is on nodes 0 to 2, and home 1 moves from nodes 3 to 5 to the next three.
        let (mut world, a, _) = stage_with(Setup::new(6, 2, 3).on_machines(3));
        write(&mut world, a, Y, 7);
        resize(&mut world, 3, &[3, 4, 5]);
        await_removal(&mut world, &[3, 4, 5]);
        world.run_for(10 * SECOND);
        await_whole(&mut world);
        let root = world.view().unwrap().root.members.clone();
        let keepers: Vec<_> = (6..9).filter(|node| !root.contains(node)).collect();
        let holds_y = |world: &World| {
            keepers.iter().any(|&node| {
                world.replicas()[&GroupId::Home(1)].iter().any(|(at, it)| *at == node && it.pages > 0)
            })
        };
        assert!(holds_y(&world), "{}", world.describe());

        kill(&mut world, (3..6).chain(root.clone()));
        wipe(&mut world, root.clone());
        start_all(&mut world, root);
        if others_restart {
            kill(&mut world, keepers.clone());
            start_all(&mut world, keepers.clone());
        }
        world.run_for(2 * SECOND);
        world.force(GroupId::Root);
        world.run_for(5 * SECOND);
        assert!(holds_y(&world), "{}", world.describe());
        for home in [1, 0].map(GroupId::Home) {
            if world.leader(home).is_none() {
                world.force(home);
            }
            world.run_for(SECOND);
        }
        assert_eq!(fresh_read(&mut world, Y), Ok(7), "{}", world.describe());
    }
}

/// The root is forced on without nodes 6 to 8, and has forgotten that home 1 is there. [`Y`] is 7.
fn stage_a_forgotten_home() -> World {
    // The root is on nodes 0 to 2, and home 1 moves from nodes 3 to 5 to the next three.
    let (mut world, a, _) = stage_with(Setup::new(6, 2, 3).on_machines(3));
    write(&mut world, a, Y, 7);
    resize(&mut world, 3, &[3, 4, 5]);
    await_removal(&mut world, &[3, 4, 5]);
    assert_eq!(world.view().unwrap().homes[1].members, [6, 7, 8]);
    kill(&mut world, 1..9);
    wipe(&mut world, 1..6);
    kill(&mut world, [0]);
    let history = world.note(0).history.clone();
    wipe(&mut world, [0]);
    world.set_note(0, Note { history, ..Note::default() });
    start_all(&mut world, 0..6);
    world.run_for(2 * SECOND);
    world.force(GroupId::Root);
    world.run_for(2 * SECOND);
    world.force(HOME);
    world.run_for(2 * SECOND);
    assert_eq!(world.view().unwrap().nodes.len(), 6);
    world
}

#[test]
fn a_forced_root_takes_back_the_nodes_that_were_away() {
    let mut world = stage_a_forgotten_home();
    start_all(&mut world, 6..9);
    assert_eq!(fresh_read(&mut world, Y), Ok(7));
}

/// The disks cannot say that they are the home's members. They refuse every file, or else the checkpoints.
#[test]
fn a_forced_root_costs_the_home_that_it_has_forgotten_no_unreadable_file() {
    for refuses_all in [true, false] {
        let mut world = stage_a_forgotten_home();
        for node in 6..9 {
            let disk = world.disk(node);
            for (name, bytes) in disk.list().unwrap() {
                if refuses_all || name.starts_with("checkpoint") {
                    (0..bytes as usize).for_each(|at| disk.refuse_block(&name, at));
                }
            }
            assert!(!inspect(disk.copy()).unwrap().is_sound());
        }
        start_all(&mut world, 6..9);
        world.run_for(10 * SECOND);
        assert_eq!(world.view().unwrap().nodes.len(), 9);
        (6..9).for_each(|node| world.disk(node).read_well());
        world.run_for(10 * SECOND);
        assert_eq!(fresh_read(&mut world, Y), Ok(7), "{refuses_all}: {}", world.describe());
    }
}

#[test]
fn a_root_replica_that_missed_its_removal_is_taken_back() {
    let (mut world, ..) = stage_with(Setup::new(3, 1, 3));
    world.run_for(2 * SECOND);
    world.intercept(|envelope| {
        envelope.to == Peer::Node(2)
            && matches!(&envelope.message, Message::Replica(it) if it.group == GroupId::Root)
    });
    resize(&mut world, 3, &[0, 1, 2]);
    await_removal(&mut world, &[0, 1, 2]);
    // So that none of the members has heard from it, and it hears nothing new from the others.
    kill(&mut world, [0, 1, 3, 4, 5]);
    start_all(&mut world, 3..6);
    await_whole(&mut world);
    world.stop_intercepting();
    let view = world.view().unwrap().clone();
    world.order(&view, vec![Step::Assign(2, Duty::Serving)]);
    let is_back = |world: &World| world.view().unwrap().root.wanted.contains(&2) && world.is_whole();
    assert!(world.run_until(20 * SECOND, is_back), "{}", world.describe());
}

#[test]
fn a_pair_recovers_with_an_emptied_member_that_a_forced_root_has_forgotten() {
    // The root is on nodes 0 to 2, and home 1 moves from nodes 3 and 4 to nodes 2 and 6.
    let (mut world, a, _) = stage_with(Setup::new(6, 2, 2).on_machines(3));
    write(&mut world, a, Y, 7);
    resize(&mut world, 3, &[3, 4, 5]);
    await_removal(&mut world, &[3, 4, 5]);
    assert_eq!(world.view().unwrap().homes[1].members, [2, 6]);
    let history = world.note(0).history.clone();
    kill(&mut world, 0..9);
    wipe(&mut world, (0..9).filter(|&node| node != 6));
    world.set_note(0, Note { history, ..Note::default() });
    start_all(&mut world, 0..6);
    world.run_for(2 * SECOND);
    world.force(GroupId::Root);
    world.run_for(2 * SECOND);
    world.force(HOME);
    world.run_for(2 * SECOND);

    start_all(&mut world, 6..9);
    give_the_word(&mut world, &[2]);
    assert_eq!(fresh_read(&mut world, Y), Ok(7), "{}", world.describe());
}

#[test]
fn a_process_that_was_seen_further_on_than_it_is_starts_afresh() {
    let (mut world, ..) = stage();
    let is_raft_to_1 = |it: &Envelope| {
        it.to == Peer::Node(1)
            && matches!(&it.message, Message::Replica(it) if matches!(it.body, ReplicaBody::Raft(_)))
    };
    let mut envelope = world.run_until_sent(SECOND, is_raft_to_1).unwrap();
    let Message::Replica(message) = &mut envelope.message else { unreachable!() };
    assert!(message.seen_batch > 0);
    // As its peers would say if its machine had lost its last thousand flushes, and its memory of them.
    message.seen_batch += 1000;
    world.expected_ending = Some(Ending::RolledBack);
    world.deliver(&envelope);
    assert!(world.run_until(10 * MILLI, |world| !world.is_up(Peer::Node(1))));
}

/// Home 1 is on nodes 5 to 7. Node 5 is forced on while the others are cut off, and the root does not hear that it was.
fn stage_an_unheard_force() -> World {
    let (mut world, a, _) = stage_with(Setup::new(10, 2, 3));
    write(&mut world, a, Y, 1);
    let links = world.isolate(&[Peer::Node(6), Peer::Node(7)]);
    let Some(5) = world.leader(GroupId::Home(1)) else { panic!("{}", world.describe()) };
    world.run_for(2 * SECOND);
    world.intercept(|envelope| {
        let is_forced = |led: &Led| generation(led.term) > 0;
        matches!(&envelope.message, Message::ToRoot(RootRequest::Report(it)) if it.led.iter().any(is_forced))
    });
    // The operator cannot reach the others either.
    let status = world.node(5).unwrap().status(false);
    let survivor = Survivor::new(&status, &status.replicas[0]);
    let view = world.view().unwrap().clone();
    world.begin_salvage();
    world.order(&view, vec![Step::Force(1, survivor)]);
    world.run_for(SECOND);
    assert_eq!(standing(&world, GroupId::Home(1), 5), Some(Standing::Elected));
    world.pause(Peer::Node(5));
    world.mend(&links);
    world.stop_intercepting();
    world
}

#[test]
fn a_force_that_failed_does_not_displace_the_replicas_that_went_on() {
    for survivor_restarts in [false, true] {
        let mut world = stage_an_unheard_force();
        assert_salvage_takes_no_write(&mut world, Y);
        world.run_for(5 * SECOND);
        if survivor_restarts {
            kill(&mut world, [5]);
            world.start(5);
        } else {
            // A replica that restarts probes the survivor before the root has told that of anything.
            world.intercept(|envelope| is_from_root_to(envelope, 5));
            world.resume(Peer::Node(5));
            kill(&mut world, [6]);
            world.start(6);
            world.run_for(2 * SECOND);
            world.stop_intercepting();
            give_the_word(&mut world, &[5]);
        }
        world.run_for(2 * SECOND);
        await_whole(&mut world);
        assert_eq!(fresh_read(&mut world, Y), Ok(1));
        assert_eq!(generation(status_of(&world, 1).term), 0, "the failed order took effect");
    }
}

#[test]
fn a_forced_root_wants_as_many_replicas_of_a_home_as_ever() {
    let world = stage_an_unheard_force();
    let mut view = world.view().unwrap().clone();
    let mut status = world.node(5).unwrap().status(false);
    view.salvage([&status].into_iter());
    assert_eq!(view.homes[1].members, [5, 6, 7], "a provisional replica's members count for nothing");
    status.replicas.iter_mut().for_each(|replica| replica.members.forced_from = None);
    view.salvage([&status].into_iter());
    assert_eq!(view.homes[1].members, [5]);
    assert_eq!(view.homes[1].wanted, [5, 6, 7]);
}

/// Node 7 has heard of neither replacement from the root, but its log admits both successors.
#[test]
fn two_twins_do_not_recover_with_a_log_that_admits_their_successors() {
    let (mut world, a, _) = stage_with(Setup::new(10, 2, 3));
    let is_of_home = |envelope: &Envelope| matches!(&envelope.message, Message::Replica(it) if it.group == GroupId::Home(1));
    write(&mut world, a, Y, 1);
    world.intercept(|envelope| is_from_root_to(envelope, 7));
    // Node 6 would learn of the first replacement, if it did not hang at the same time.
    let disks = [5, 6].map(|node| (node, world.drive(node).disk.copy()));
    disks.into_iter().for_each(|(node, disk)| world.replace_hung(node, disk));
    start_all(&mut world, [5, 6]);
    write(&mut world, a, Y, 1);
    world.run_for(SECOND);
    world.intercept(move |envelope| {
        is_from_root_to(envelope, 7) || is_of_home(envelope) && envelope.to == Peer::Node(7)
    });
    write(&mut world, a, Y, 2);

    // The twins cannot reach each other, or one would go on leading the other.
    world.intercept(|envelope| {
        let are_twins = [envelope.from, envelope.to].iter().all(|end| [5, 6].map(Peer::Node).contains(end));
        are_twins || (5..8).any(|node| is_from_root_to(envelope, node))
    });
    [5, 6].into_iter().for_each(|node| world.swap_twins(node));
    world.run_for(5 * SECOND);
    [5, 6].into_iter().for_each(|node| world.swap_twins(node));
    world.stop_intercepting();
    world.run_for(2 * SECOND);
    await_whole(&mut world);
    assert_eq!(fresh_read(&mut world, Y), Ok(2));
}

/// Home 1 is on nodes 5 to 7, and is never forced on. Two of its machines hang, and wake up in the history of a forced root.
#[test]
fn twins_that_slept_through_a_force_of_the_root_do_not_replace_their_successors() {
    let force_the_root = |world: &mut World| {
        kill(world, 2..5);
        wipe(world, 2..5);
        start_all(world, 2..5);
        world.run_for(2 * SECOND);
        world.force(GroupId::Root);
        world.run_for(2 * SECOND);
        let goes_on = |world: &World| {
            let root = world.view().filter(|view| !view.forcing.is_in_census).map(|view| &view.root);
            root.is_some_and(|root| root.members.len() == root.wanted.len())
        };
        assert!(world.run_until(30 * SECOND, goes_on), "{}", world.describe());
    };
    for (forces_before, forces_after) in [(0, 1), (1, 1), (0, 2)] {
        let (mut world, a, _) = stage_with(Setup::new(10, 2, 3));
        write(&mut world, a, Y, 1);
        (0..forces_before).for_each(|_| force_the_root(&mut world));
        await_whole(&mut world);
        for node in [5, 6] {
            replace(&mut world, node);
            world.run_for(SECOND);
            await_whole(&mut world);
        }
        world.intercept(|envelope| {
            envelope.to == Peer::Node(7)
                && matches!(&envelope.message, Message::Replica(it) if it.group == GroupId::Home(1))
        });
        // Only the successors have this write. After an earlier force there can be none.
        let value = if world.is_salvage() { 1 } else { 2 };
        if !world.is_salvage() {
            fresh_write(&mut world, Y, value);
        }
        (0..forces_after).for_each(|_| force_the_root(&mut world));
        assert_eq!(world.view().unwrap().history.generation(), forces_before + forces_after);
        assert_salvage_takes_no_write(&mut world, Y);

        [5, 6].into_iter().for_each(|node| world.swap_twins(node));
        world.stop_intercepting();
        world.run_for(5 * SECOND);
        assert!(fresh_read(&mut world, Y).ok().is_none_or(|read| read == value));
        for node in [5, 6] {
            assert!(!world.is_up(Peer::Node(node)), "the twin runs on");
            world.swap_twins(node);
        }
        await_whole(&mut world);
        assert_eq!(fresh_read(&mut world, Y), Ok(value));
    }
}

/// No root is there to show the twin its successor. It would vote as an empty disk, beside an old one and one that was behind.
#[test]
fn a_twin_that_slept_through_a_force_of_the_root_does_not_vote_in_its_recovery() {
    let (mut world, ..) = stage_with(Setup::new(3, 2, 3));
    replace(&mut world, 2);
    world.run_for(SECOND);
    await_whole(&mut world);
    kill(&mut world, [1, 2]);
    world.run_for(2 * SECOND);
    world.force(GroupId::Root);
    start_all(&mut world, [1, 2]);
    world.run_for(2 * SECOND);
    await_whole(&mut world);
    let old = world.drive(0).disk.copy();
    world.intercept(|envelope| crosses(envelope, &[1]));
    let next_epoch = |world: &World| world.view().unwrap().next_epoch;
    let epoch = next_epoch(&world);
    let program = world.attach();
    assert_eq!(read(&mut world, program, [X]), Ok([0]));
    world.run_for(SECOND);
    assert!(next_epoch(&world) > epoch);
    world.kill(program, Death::Killed);

    kill(&mut world, [0]);
    give_disk(&mut world, 0, old);
    world.swap_twins(2);
    world.stop_intercepting();
    world.start(0);
    world.run_for(3 * SECOND);
    assert!(world.leader(GroupId::Root).is_none() || next_epoch(&world) > epoch, "an epoch is free again");
    world.swap_twins(2);
    await_whole(&mut world);
    assert!(next_epoch(&world) > epoch);
}

/// Two of four nodes are removed, which leaves the root on node 0 alone.
fn stage_a_shrunk_root(leaving: [NodeId; 2]) -> (World, Peer) {
    let (mut world, a, _) = stage_with(Setup::new(4, 2, 1));
    resize(&mut world, 0, &leaving);
    await_removal(&mut world, &leaving);
    world.run_for(3 * SECOND);
    await_whole(&mut world);
    assert_eq!(world.view().unwrap().root.members, [0]);
    (world, a)
}

#[test]
fn a_root_that_has_grown_back_onto_removed_nodes_is_not_revived_by_its_lone_disk() {
    // A node that keeps running knows the old disk by its view, and one that restarts only by its note.
    for (hears_the_order, restarts) in [(false, false), (true, false), (true, true)] {
        let (mut world, _) = stage_a_shrunk_root([1, 2]);
        // The removals reach the disk as committed with a later entry.
        world.attach();
        world.run_for(SECOND);
        let old = world.drive(0).disk.copy();
        let view = world.view().unwrap().clone();
        world.intercept(move |envelope| {
            let Message::FromRoot(RootReply::Pulse(pulse)) = &envelope.message else { return false };
            envelope.to == Peer::Node(3)
                && match &pulse.view {
                    ViewUpdate::Changes { changes, .. } if hears_the_order => {
                        changes.iter().any(|it| matches!(it, Change::Wanted { group: GroupId::Root, .. }))
                    }
                    _ => true,
                }
        });
        world.order(&view, view.resize(2, &view.nodes[1..3], &[]).unwrap());
        world.run_for(8 * SECOND);
        if world.view().unwrap().root.members == [0] {
            assert!(!hears_the_order, "the root has not grown\n{}", world.describe());
            continue;
        }

        kill(&mut world, [0]);
        give_disk(&mut world, 0, old);
        let links = world.isolate(&[Peer::Node(1), Peer::Node(2)]);
        if restarts {
            kill(&mut world, [3]);
            world.start(3);
        }
        world.start(0);
        let leads = |world: &World| standing(world, GroupId::Root, 0).is_some_and(Standing::is_confirmed);
        assert!(!world.run_until(3 * SECOND, leads), "there are two roots");
        world.mend(&links);
        world.stop_intercepting();
        await_whole(&mut world);
    }
}

#[test]
fn a_lone_root_stands_again_if_a_former_member_has_forgotten_its_vote() {
    let (mut world, a) = stage_a_shrunk_root([2, 3]);
    let is_vote = |envelope: &Envelope| {
        let Message::Replica(it) = &envelope.message else { return false };
        it.group == GroupId::Root
            && matches!(&it.body, ReplicaBody::Account { account, .. } if account.voted_in.is_some())
    };
    world.intercept(is_vote);
    kill(&mut world, [0]);
    world.start(0);
    assert!(world.run_until_sent(SECOND, is_vote).is_some());
    kill(&mut world, [1]);
    world.stop_intercepting();
    world.start(1);
    await_whole(&mut world);
    write(&mut world, a, X, 1);
}

/// The root goes from nodes 0 to 2 to node 0 alone. Node 2 notes the order that lets it grow again, but not its own demotion.
#[test]
fn a_root_that_shrank_and_grew_is_not_revived_by_the_last_voter_to_leave() {
    let (mut world, ..) = stage_with(Setup::new(3, 2, 1));
    let old = world.drive(0).disk.copy();
    let mut changes = BTreeSet::new();
    world.intercept(move |envelope| {
        let is_cut_off = changes.len() == 3;
        if let (Peer::Node(2), Message::Replica(it)) = (envelope.to, &envelope.message)
            && let (GroupId::Root, ReplicaBody::Raft(raft), false) = (it.group, &it.body, is_cut_off)
        {
            changes.extend(raft.entries.iter().filter(|entry| entry.reconfigures).map(|entry| entry.at));
        }
        is_cut_off && envelope.to == Peer::Node(2)
    });
    resize(&mut world, 0, &[1]);
    assert!(world.run_until(SECOND, |world| world.view().unwrap().root.wanted == [0]));
    resize(&mut world, 2, &[]);
    world.run_for(10 * SECOND);
    assert_eq!(world.view().unwrap().root.members, [0], "nodes 0 and 2 could elect a second root");
    world.stop_intercepting();
    let has_grown = |world: &World| world.view().unwrap().root.members.len() == 3 && world.is_whole();
    assert!(world.run_until(20 * SECOND, has_grown), "{}", world.describe());

    kill(&mut world, [0]);
    give_disk(&mut world, 0, old);
    world.isolate(&[Peer::Node(0), Peer::Node(2)]);
    world.start(0);
    let leads = |world: &World| standing(world, GroupId::Root, 0).is_some_and(Standing::is_confirmed);
    assert!(!world.run_until(5 * SECOND, leads), "there are two roots\n{}", world.describe());
}

#[test]
fn a_lone_root_does_not_grow_on_the_word_of_a_note_that_was_never_written() {
    let (mut world, ..) = stage_with(Setup::new(2, 2, 1));
    let old = world.drive(0).disk.copy();
    world.set_note_stuck(1, true);
    resize(&mut world, 2, &[]);
    let has_grown = |world: &World| world.view().unwrap().root.members.len() == 3 && world.is_whole();
    if !world.run_until(10 * SECOND, has_grown) {
        world.set_note_stuck(1, false);
        assert!(world.run_until(10 * SECOND, has_grown), "{}", world.describe());
    }

    kill(&mut world, [0, 1]);
    give_disk(&mut world, 0, old);
    world.isolate(&[Peer::Node(0), Peer::Node(1)]);
    start_all(&mut world, [0, 1]);
    let leads = |world: &World| standing(world, GroupId::Root, 0).is_some_and(Standing::is_confirmed);
    assert!(!world.run_until(3 * SECOND, leads), "there are two roots\n{}", world.describe());
}

/// A home of four that was forced on is the one that grows from three voters to four, with no leaver.
#[test]
fn a_home_that_grows_back_after_a_force_takes_no_write() {
    let (mut world, ..) = stage_with(Setup::new(10, 2, 4));
    kill(&mut world, 6..9);
    world.run_for(2 * SECOND);
    world.force(GroupId::Home(1));
    world.run_for(2 * SECOND);
    start_all(&mut world, [6, 7]);
    let is_three =
        |world: &World| world.leader(GroupId::Home(1)).is_some() && status_of(world, 1).in_step.len() == 3;
    assert!(world.run_until(10 * SECOND, is_three), "{}", world.describe());
    assert_salvage_takes_no_write(&mut world, Y);
    world.start(8);
    await_whole(&mut world);
    assert_eq!(status_of(&world, 1).members.voters.len(), 4);
    assert_salvage_takes_no_write(&mut world, Y);
    assert_eq!(fresh_read(&mut world, Y), Ok(0));
}

/// Nodes 5 and 6 are a quorum throughout a swap, so the home goes on, and their loss must be noticed all the same.
#[test]
fn a_write_is_not_lost_in_silence_with_the_two_disks_that_held_it_as_an_heir_took_a_voters_place() {
    let (world, a, _) = stage_with(Setup::new(10, 2, 3));
    let is_in_the_swap = |world: &World| {
        let mut others = world
            .replicas()
            .remove(&GroupId::Home(1))
            .unwrap()
            .into_iter()
            .filter(|it| ![5, 6].contains(&it.0));
        assert!(others.any(|(_, it)| it.members.swap.is_some()), "{}", world.describe());
    };
    lose_the_disks_that_hold_a_write_as_a_fourth_voter_joins(
        world,
        a,
        |world| resize(world, 0, &[7]),
        is_in_the_swap,
    );
}

/// Home 1 is on nodes 5 to 7, and a fourth voter joins. Only nodes 5 and 6 get the write that follows that change in the log.
fn lose_the_disks_that_hold_a_write_as_a_fourth_voter_joins(
    mut world: World,
    a: Peer,
    bring_it_about: impl FnOnce(&mut World),
    assert_staged: impl FnOnce(&World),
) {
    write(&mut world, a, Y, 1);
    let (promotion, acks_are_held) = (Rc::new(Cell::new(None)), Rc::new(Cell::new(true)));
    world.intercept({
        let (promotion, acks_are_held) = (promotion.clone(), acks_are_held.clone());
        move |envelope| {
            let Message::Replica(it) = &envelope.message else { return false };
            let (GroupId::Home(1), ReplicaBody::Raft(raft)) = (it.group, &it.body) else { return false };
            let mut changes = raft.entries.iter().filter(|entry| entry.reconfigures);
            let found = changes.find(|entry| decode::<Members>(&entry.data).unwrap().0.voters.len() == 4);
            promotion.set(promotion.get().or(found.map(|entry| entry.at)));
            let Some(promotion) = promotion.get() else { return false };
            match envelope.to {
                Peer::Node(5) => acks_are_held.get(),
                Peer::Node(6) => false,
                _ => raft.entries.iter().any(|entry| entry.at > promotion),
            }
        }
    });
    bring_it_about(&mut world);
    assert!(world.run_until(10 * SECOND, |_| promotion.get().is_some()));
    let writing = world.spawn(a, async |program| {
        let mut attempt = program.begin(Mode::Writing);
        put(&mut attempt, Y, 2);
        attempt.commit().await
    });
    world.run_for(20 * MILLI);
    acks_are_held.set(false);
    let acks = world.intercepted().iter().filter(|envelope| envelope.to == Peer::Node(5));
    acks.cloned().collect::<Vec<_>>().iter().for_each(|ack| world.deliver(ack));
    world.run_for(200 * MILLI);
    assert_staged(&world);
    let was_acknowledged = writing.is_done() && world.finish(writing).is_ok();

    kill(&mut world, [5, 6]);
    wipe(&mut world, [5, 6]);
    world.stop_intercepting();
    start_all(&mut world, [5, 6]);
    let value = fresh_read(&mut world, Y);
    assert!(!was_acknowledged || value != Ok(1), "an acknowledged write is gone");
}

const FOUR: GroupId = GroupId::Home(1);

/// Home 1 has four voters. Y is 2 on nodes 5 to 7, and 1 on node 8. Returns node 6's disk from before.
fn stage_four_voters() -> (World, MemoryDisk) {
    let (mut world, a, _) = stage_with(Setup::new(10, 2, 4));
    assert_eq!(status_of(&world, 1).members.voters, [5, 6, 7, 8]);
    write(&mut world, a, Y, 1);
    world.run_for(SECOND);
    let old = world.drive(6).disk.copy();
    world.intercept(|envelope| {
        envelope.to == Peer::Node(8) && matches!(envelope.message, Message::Replica(_))
    });
    write(&mut world, a, Y, 2);
    (world, old)
}

#[test]
fn one_of_four_voters_is_admitted_again_only_by_all_three_others() {
    let (mut world, old) = stage_four_voters();
    kill(&mut world, [6]);
    give_disk(&mut world, 6, old);
    world.start(6);
    let counts = |world: &World| standing(world, FOUR, 6).is_some_and(Standing::is_confirmed);
    assert!(!world.run_until(3 * SECOND, counts), "two of four are no majority");
    world.stop_intercepting();
    await_whole(&mut world);
    assert_eq!(fresh_read(&mut world, Y), Ok(2));

    // With all three there, it takes no election.
    world.run_for(5 * SECOND);
    let term = status_of(&world, 1).term;
    kill(&mut world, [6]);
    world.start(6);
    assert!(world.run_until(3 * SECOND, counts));
    assert_eq!(status_of(&world, 1).term, term);
}

#[test]
fn three_of_four_voters_do_not_recover_without_the_last() {
    let (mut world, old) = stage_four_voters();
    kill(&mut world, 5..8);
    give_disk(&mut world, 6, old);
    wipe(&mut world, [7]);
    world.stop_intercepting();
    start_all(&mut world, [6, 7]);
    assert!(matches!(fresh_read(&mut world, Y), Err(Failure::Unavailable(_))));
    world.start(5);
    give_the_word(&mut world, &[7]);
    await_whole(&mut world);
    assert_eq!(fresh_read(&mut world, Y), Ok(2));
}

#[test]
fn four_voters_bear_two_empty_disks_and_are_lost_with_three() {
    for emptied in [2, 3] {
        let (mut world, _) = stage_four_voters();
        kill(&mut world, 5..9);
        wipe(&mut world, 5..5 + emptied);
        world.stop_intercepting();
        start_all(&mut world, 5..9);
        if emptied == 2 {
            give_the_word(&mut world, &[5, 6]);
        }
        assert_eq!(fresh_read(&mut world, Y).ok(), (emptied == 2).then_some(2));
        assert_eq!(standing(&world, FOUR, 8) == Some(Standing::Lost), emptied == 3);
    }
}

/// Node 0 is told to go on as the root while it is cut off, and dies. The others go on, and move every home to new nodes.
#[test]
fn a_root_that_was_told_to_go_on_while_nobody_heard_never_takes_over() {
    for others_restart in [false, true] {
        let (mut world, a, _) = stage_with(Setup::new(3, 2, 3));
        write(&mut world, a, X, 1);
        let links = world.isolate(&[Peer::Node(0)]);
        world.run_for(3 * SECOND);
        let status = world.node(0).unwrap().status(true);
        let message = Message::ForceRoot(Survivor::new(&status, &status.replicas[0]), status.view.unwrap());
        world.deliver(&Envelope { from: a, to: Peer::Node(0), message });
        world.run_for(SECOND);
        assert_eq!(world.note(0).history.generation(), 0);
        kill(&mut world, [0]);
        world.mend(&links);
        world.run_for(SECOND);
        resize(&mut world, 3, &[0, 1, 2]);
        await_removal(&mut world, &[0, 1, 2]);
        let b = world.attach();
        write(&mut world, b, X, 2);
        if others_restart {
            kill(&mut world, 1..6);
            start_all(&mut world, 1..6);
        }
        world.start(0);
        world.run_for(10 * SECOND);
        assert!(world.nodes().all(|node| world.note(node).history.generation() == 0), "{}", world.describe());
        assert_eq!(fresh_read(&mut world, X), Ok(2), "{}", world.describe());
        assert_eq!(read(&mut world, b, [X]), Ok([2]));
    }
}

/// The root shrinks onto node 0, which is replaced meanwhile. Node 2 notes that order while its disk is slow to take its own demotion.
#[test]
fn a_root_that_was_sent_on_while_it_shrank_is_not_revived_by_the_last_voter_to_leave() {
    // The root's leader has one change under way at a time, so it depends on the homes whether it is free just then.
    for homes in 1..=8 {
        send_a_shrinking_root_on(Setup::new(4, homes, 1));
    }
}

fn send_a_shrinking_root_on(setup: Setup) {
    let (mut world, ..) = stage_with(setup);
    world.run_for(3 * SECOND);
    let old = world.drive(0).disk.copy();
    resize(&mut world, 0, &[1, 3]);
    assert!(world.run_until(SECOND, |world| world.view().unwrap().root.wanted == [0]));
    let view = world.view().unwrap().clone();
    world.order(&view, view.resize(2, &view.nodes[3..], &[0]).unwrap());
    let demotion = world.run_until_sent(2 * SECOND, |envelope| {
        let Message::Replica(it) = &envelope.message else { return false };
        let (GroupId::Root, ReplicaBody::Raft(raft)) = (it.group, &it.body) else { return false };
        let mut changes = raft.entries.iter().filter(|entry| entry.reconfigures);
        changes.any(|it| decode::<Members>(&it.data).unwrap().0.voters == [0])
    });
    assert!(demotion.is_some());
    world.drive(2).stalled_until = world.now() + SECOND;
    world.run_for(SECOND - 10 * MILLI);
    world.intercept(|envelope| envelope.to == Peer::Node(2));
    let has_moved = |world: &World| !world.view().unwrap().root.members.contains(&0);
    if !world.run_until(5 * SECOND, has_moved) {
        world.stop_intercepting();
        assert!(world.run_until(20 * SECOND, has_moved), "{}", world.describe());
        world.run_for(SECOND);
    }

    kill(&mut world, [0]);
    give_disk(&mut world, 0, old);
    world.isolate(&[Peer::Node(0), Peer::Node(2)]);
    world.stop_intercepting();
    world.start(0);
    let has_two = |world: &World| {
        let leaders = world.replicas().remove(&GroupId::Root).unwrap().into_iter();
        leaders.filter(|(_, it)| it.standing == Standing::Leading).count() > 1
    };
    assert!(!world.run_until(5 * SECOND, has_two), "there are two roots\n{}", world.describe());
}

/// An empty replica knows only the members that `init` gave its home.
#[test]
fn a_home_that_has_moved_is_reported_as_lost_when_every_copy_is_gone() {
    for leaving in [&[8][..], &[6, 7, 8]] {
        for leavers_are_off in [false, true] {
            // The root is on nodes 0 to 4, and home 2 on nodes 6 to 8.
            let (mut world, a, _) = stage_with(Setup::new(9, 3, 3));
            let (word, home) = (2 * Y, GroupId::Home(2));
            write(&mut world, a, word, 1);
            resize(&mut world, leaving.len(), leaving);
            await_removal(&mut world, leaving);
            world.run_for(10 * SECOND);
            await_whole(&mut world);
            if leavers_are_off {
                kill(&mut world, leaving.iter().copied());
            }
            let members = world.view().unwrap().homes[2].members.clone();
            kill(&mut world, members.clone());
            wipe(&mut world, members.clone());
            start_all(&mut world, members.clone());
            assert!(matches!(fresh_read(&mut world, word), Err(Failure::Unavailable(_))));
            let is_lost = members.iter().any(|&node| standing(&world, home, node) == Some(Standing::Lost));
            assert!(is_lost, "{}", world.describe());
            world.force(home);
            assert_eq!(fresh_read(&mut world, word), Ok(0));
        }
    }
}

fn has_two_roots(world: &World) -> bool {
    let replicas = world.replicas().remove(&GroupId::Root).unwrap();
    replicas.iter().filter(|(_, it)| it.standing == Standing::Leading).count() > 1
}

fn crosses(envelope: &Envelope, side: &[NodeId]) -> bool {
    let is_inside = |end: Peer| side.iter().any(|&node| end == Peer::Node(node));
    is_inside(envelope.from) != is_inside(envelope.to)
}

/// The root is about to grow from node 0, when all the others are cut off. It is sent to two nodes that they never hear of.
#[test]
fn a_lone_root_that_was_sent_elsewhere_as_it_grew_is_not_revived_by_its_first_disk() {
    send_a_growing_root_elsewhere(&[]);
    // They forget their views, which alone would show that the disk is old.
    send_a_growing_root_elsewhere(&[1, 2, 3]);
}

fn send_a_growing_root_elsewhere(restarting: &[NodeId]) {
    let (mut world, ..) = stage_with(Setup::new(2, 2, 1));
    let old = world.drive(0).disk.copy();
    resize(&mut world, 2, &[]);
    assert!(world.run_until(10 * SECOND, |world| world.view().unwrap().root.wanted.len() == 3));
    world.intercept(|envelope| crosses(envelope, &[1, 2, 3]));
    resize(&mut world, 2, &[]);
    let is_sent_on = |world: &World| [4, 5].iter().all(|it| world.view().unwrap().root.wanted.contains(it));
    assert!(world.run_until(700 * SECOND, is_sent_on), "{}", world.describe());
    world.run_for(5 * SECOND);
    let voters = |world: &World| world.replicas()[&GroupId::Root][0].1.members.voters.len();
    if voters(&world) == 1 {
        world.stop_intercepting();
        assert!(world.run_until(20 * SECOND, |world| voters(world) == 3), "{}", world.describe());
        await_whole(&mut world);
    }

    kill(&mut world, [0]);
    give_disk(&mut world, 0, old);
    world.intercept(|envelope| crosses(envelope, &[4, 5]));
    kill(&mut world, restarting.iter().copied());
    start_all(&mut world, restarting.iter().copied());
    world.start(0);
    assert!(!world.run_until(5 * SECOND, has_two_roots), "there are two roots\n{}", world.describe());
}

/// The root is on node 0 alone, and node 1 has seen more of it than the disk that it comes back with.
#[test]
fn a_lone_root_does_not_go_back_to_a_disk_that_another_node_knows_to_be_old() {
    let (mut world, ..) = stage_with(Setup::new(2, 2, 1));
    world.run_for(SECOND);
    let old = world.drive(0).disk.copy();
    (1..=3).for_each(|value| fresh_write(&mut world, Y, value));
    world.run_for(SECOND);
    let next_epoch = world.view().unwrap().next_epoch;
    kill(&mut world, [0]);
    give_disk(&mut world, 0, old);
    world.start(0);
    world.run_for(3 * SECOND);
    assert!(world.view().is_none_or(|it| it.next_epoch >= next_epoch), "epochs will be given out twice");
    assert_eq!(standing(&world, GroupId::Root, 0), Some(Standing::Lost), "{}", world.describe());

    world.force(GroupId::Root);
    await_whole(&mut world);
    assert_eq!(fresh_read(&mut world, Y), Ok(3));
}

#[test]
fn a_forced_root_grows_without_the_nodes_that_it_has_lost() {
    let (mut world, ..) = stage_with(Setup::new(8, 2, 3));
    kill(&mut world, [2, 3, 4]);
    world.run_for(2 * SECOND);
    world.force(GroupId::Root);
    let has_grown = |world: &World| {
        let replicas = world.replicas().remove(&GroupId::Root).unwrap();
        replicas.iter().any(|(_, it)| generation(it.term) == 1 && it.members.voters.len() == 2)
    };
    assert!(world.run_until(5 * SECOND, has_grown), "{}", world.describe());
}

/// Its view is sent out only once it is on the disk, so no crash leaves it behind the other node.
#[test]
fn a_lone_root_that_dies_while_its_view_changes_is_never_lost() {
    let (mut world, ..) = stage_with(Setup::new(2, 2, 1));
    for round in 0..120 {
        let joiner = world.attach();
        world.spawn(joiner, async |program| holdfast_sim::load::join(&program).await);
        world.run_for(round / 2 * MILLI / 4);
        world.kill(Peer::Node(0), [Death::PowerLoss, Death::Killed][round as usize % 2]);
        world.start(0);
        if round % 3 == 0 {
            world.run_for(round * MILLI / 2);
            world.kill(Peer::Node(0), Death::PowerLoss);
            world.start(0);
        }
        await_whole(&mut world);
        world.kill(joiner, Death::Killed);
    }
}

/// Node 0 comes back with `old`, and reaches only `side`.
fn assert_not_revived(world: &mut World, old: MemoryDisk, side: &'static [NodeId]) {
    kill(world, [0]);
    give_disk(world, 0, old);
    world.intercept(|envelope| crosses(envelope, side));
    world.start(0);
    assert!(!world.run_until(5 * SECOND, has_two_roots), "there are two roots\n{}", world.describe());
}

fn root_voters(world: &World) -> usize {
    world.replicas()[&GroupId::Root].iter().map(|(_, it)| it.members.voters.len()).max().unwrap()
}

/// Node 1 is cut off, and the operator replaces it by two nodes. It holds a home, so it is not removed meanwhile.
#[test]
fn a_root_is_not_revived_by_a_node_that_never_heard_that_it_is_to_leave() {
    for replicas in [1, 2] {
        let (mut world, ..) = stage_with(Setup::new(2, 2, replicas));
        world.run_for(SECOND);
        let old = world.drive(0).disk.copy();
        world.intercept(|envelope| crosses(envelope, &[1]));
        resize(&mut world, 2, &[1]);
        if !world.run_until(10 * SECOND, |world| root_voters(world) == 3) {
            world.stop_intercepting();
            assert!(world.run_until(20 * SECOND, |world| root_voters(world) == 3), "{}", world.describe());
        }
        world.run_for(SECOND);
        assert_not_revived(&mut world, old, &[2, 3]);
    }
}

#[test]
fn a_root_that_has_grown_from_two_voters_is_not_revived_by_a_disk_of_the_pair() {
    for side in [&[2, 3][..], &[0, 1, 2], &[0]] {
        let (mut world, a, _) = stage_with(Setup::new(2, 2, 2));
        let old = world.drive(0).disk.copy();
        world.set_note_stuck(1, true);
        resize(&mut world, 2, &[]);
        let has_grown = |world: &World| root_voters(world) == 3 && world.is_whole();
        assert!(world.run_until(30 * SECOND, has_grown), "{}", world.describe());
        write(&mut world, a, X, 1);
        kill(&mut world, [1]);
        world.start(1);
        assert_not_revived(&mut world, old, side);
        world.stop_intercepting();
        await_whole(&mut world);
        assert_eq!(fresh_read(&mut world, X), Ok(1));
    }
}

/// The other node restarts too, so nothing but its replica of the root remembers.
#[test]
fn two_nodes_that_both_hold_each_home_bear_an_old_or_empty_disk() {
    for (node, is_empty) in [(0, false), (0, true), (1, false), (1, true)] {
        let (mut world, ..) = stage_with(Setup::new(2, 2, 2));
        let old = world.drive(node).disk.copy();
        (1..=3).for_each(|value| fresh_write(&mut world, Y, value));
        let next_epoch = world.view().unwrap().next_epoch;
        lose_all_power(&mut world);
        give_disk(&mut world, node, if is_empty { MemoryDisk::new(1) } else { old });
        start_all(&mut world, [0, 1]);
        if is_empty {
            give_the_word(&mut world, &[node]);
        }
        await_whole(&mut world);
        assert!(world.view().unwrap().next_epoch >= next_epoch, "epochs will be given out twice");
        assert_eq!(fresh_read(&mut world, Y), Ok(3));
    }
}

#[test]
fn a_root_shrinks_no_further_than_its_homes() {
    let (mut world, ..) = stage_with(Setup::new(4, 2, 2));
    resize(&mut world, 0, &[1, 2]);
    await_removal(&mut world, &[1, 2]);
    world.run_for(3 * SECOND);
    assert_eq!(world.settled_voters().unwrap()[&GroupId::Root].len(), 2, "{}", world.describe());
}

/// The root was forced on long ago, and node 1 has served under it. It votes at a restart, and is cut off before it can report.
#[test]
fn a_root_that_was_once_forced_is_not_revived_by_a_node_that_it_has_not_lost() {
    let (mut world, ..) = stage_with(Setup::new(2, 2, 1));
    kill(&mut world, [0]);
    wipe(&mut world, [0]);
    world.start(0);
    force_all(&mut world);
    await_whole(&mut world);
    assert_eq!(world.view().unwrap().history.generation(), 1);
    assert_salvage_takes_no_write(&mut world, Y);
    world.run_for(SECOND);
    let old = world.drive(0).disk.copy();

    world.intercept(|envelope| crosses(envelope, &[1]) && !matches!(envelope.message, Message::Replica(_)));
    kill(&mut world, [0]);
    world.start(0);
    world.run_for(SECOND);
    world.intercept(|envelope| crosses(envelope, &[1]));
    resize(&mut world, 2, &[1]);
    if !world.run_until(10 * SECOND, |world| root_voters(world) == 3) {
        world.stop_intercepting();
        assert!(world.run_until(20 * SECOND, |world| root_voters(world) == 3), "{}", world.describe());
    }
    world.run_for(SECOND);
    assert_not_revived(&mut world, old, &[2, 3]);
}

/// Node 3 hears of the order only when the root has begun to grow, so its note still has nodes 1 and 2 as removed.
#[test]
fn a_lone_root_is_not_revived_by_a_removed_node_that_never_noted_who_came_back() {
    let (mut world, _) = stage_a_shrunk_root([1, 2]);
    world.attach();
    world.run_for(SECOND);
    let old = world.drive(0).disk.copy();
    let view = world.view().unwrap().clone();
    world.intercept(|envelope| is_from_root_to(envelope, 3));
    world.order(&view, view.resize(1, &view.nodes[1..3], &[3]).unwrap());
    assert!(world.run_until(10 * SECOND, |world| world.view().unwrap().root.members.len() == 3));
    world.stop_intercepting();
    await_removal(&mut world, &[3]);
    assert!(world.run_until(10 * SECOND, |world| root_voters(world) == 3), "{}", world.describe());
    world.run_for(SECOND);

    // It forgets its view, which alone would show that the disk is old.
    world.intercept(|envelope| crosses(envelope, &[1, 2]));
    kill(&mut world, [0, 3]);
    give_disk(&mut world, 0, old);
    start_all(&mut world, [0, 3]);
    assert!(!world.run_until(5 * SECOND, has_two_roots), "there are two roots\n{}", world.describe());
}

/// Its new leader waits for the notes of the dead nodes, but only until they hold nothing.
#[test]
fn a_forced_root_that_restarts_grows_once_its_dead_nodes_are_replaced() {
    let (mut world, ..) = stage_with(Setup::new(3, 1, 3));
    // By node 0, since an empty replica lists the three voters of `init`.
    let voters = |world: &World| world.replicas()[&GroupId::Root][0].1.members.voters.len();
    kill(&mut world, [1, 2]);
    world.run_for(2 * SECOND);
    world.force(GroupId::Root);
    world.run_for(2 * SECOND);
    world.intercept(|envelope| crosses(envelope, &[3, 4]) && matches!(envelope.message, Message::Replica(_)));
    resize(&mut world, 2, &[1, 2]);
    // A recovery election waits for learners, so the dead ones must be out first.
    let has_new_learners =
        |world: &World| world.view().unwrap().root.members.iter().all(|it| ![1, 2].contains(it));
    assert!(world.run_until(10 * SECOND, has_new_learners), "{}", world.describe());
    world.run_for(SECOND);
    assert_eq!(voters(&world), 1);
    kill(&mut world, [0]);
    world.stop_intercepting();
    world.start(0);
    world.run_for(5 * SECOND);
    world.force(HOME);
    await_removal(&mut world, &[1, 2]);
    assert!(world.run_until(10 * SECOND, |world| voters(world) == 3), "{}", world.describe());
}
