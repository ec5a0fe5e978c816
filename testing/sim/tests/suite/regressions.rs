//! Bugs that random runs reach too seldom, staged on purpose. `journal/runs/bugs-simulator.md` tells their stories.

use std::time::Duration;

use holdfast_client::{Failure, Mode};
use holdfast_sim::world::{Death, Envelope, World};
use holdfast_sim::{MILLI, SECOND, Setup};
use holdfast_storage::{Disk, MemoryDisk};
use holdfast_wire::disk::Members;
use holdfast_wire::message::{ReplicaBody, decode};
use holdfast_wire::status::Standing;
use holdfast_wire::{GroupId, Message, NodeId, Peer};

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

#[test]
fn a_leader_that_its_predecessors_entry_removes_steps_down() {
    let mut setup = Setup::new(5, 2, 3);
    setup.layout.timing.repair_ms = 1_000;
    let (mut world, a, _) = stage_with(setup);
    // Node 1 is silent only to the root, which has its replica of home 0 rebuilt elsewhere.
    let is_report = |envelope: &Envelope| {
        envelope.from == Peer::Node(1) && matches!(envelope.message, Message::ToRoot(_))
    };
    world.intercept(is_report);
    let removes_node_1 = |envelope: &Envelope| {
        let Message::Replica(it) = &envelope.message else { return false };
        let ReplicaBody::Raft(raft) = &it.body else { return false };
        let mut changes =
            raft.entries.iter().filter(|entry| entry.reconfigures && it.group == GroupId::Home(0));
        changes.any(|entry| !decode::<Members>(&entry.data).unwrap().0.voters.contains(&1))
    };
    assert!(world.run_until_sent(10 * SECOND, removes_node_1).is_some());
    // The leader dies with the removal uncommitted, and only node 1 gets to stand.
    world.kill(Peer::Node(0), Death::Killed);
    // Its first entry commits, and the removal with it, before its own flush is done.
    world.drive(1).latency = 5 * MILLI;
    world.intercept(move |envelope| {
        is_report(envelope)
            || is_raft(envelope, "take-over")
            || envelope.from != Peer::Node(1) && is_raft(envelope, "ask-pre-vote")
    });
    assert!(
        world
            .run_until_sent(2 * SECOND, |envelope| envelope.from == Peer::Node(1)
                && is_raft(envelope, "append"))
            .is_some()
    );

    world.run_for(SECOND);
    assert!(
        world.replicas()[&GroupId::Home(0)]
            .iter()
            .all(|(node, it)| *node != 1 || it.standing == Standing::Following)
    );
    world.stop_intercepting();
    write(&mut world, a, X, 1);
}

/// Replicas move while node 2 is cut off and misses a write. Then the leader goes back to before all that.
fn move_behind_a_followers_back(nodes: u32, joining: usize, leaving: &[NodeId]) -> World {
    let (mut world, a, _) = stage_with(Setup::new(nodes, 1, 3));
    write(&mut world, a, X, 1);
    world.run_for(SECOND);
    let old = world.drive(0).disk.copy();
    let links = world.isolate(&[Peer::Node(2)]);
    // The newcomer's links too.
    let links = [links, vec![(Peer::Node(3), Peer::Node(2)), (Peer::Node(2), Peer::Node(3))]].concat();
    world.cut(&links[links.len() - 2..]);
    let view = world.view().unwrap().clone();
    world.order_resize(&view, joining, leaving);
    world.run_for(20 * SECOND);
    write(&mut world, a, X, 2);
    for node in [0, 1] {
        world.kill(Peer::Node(node), Death::Killed);
    }
    world.drive(0).disk = old;
    world.mend(&links);
    world
}

fn blocks_until_the_newcomers_are_heard(mut world: World) {
    start_all(&mut world, [0, 1]);
    world.run_for(3 * SECOND);
    let reader = world.attach();
    assert_ne!(read(&mut world, reader, [X]), Ok([1]));
    world.stop_intercepting();
    world.run_for(5 * SECOND);
    assert_eq!(read(&mut world, reader, [X]), Ok([2]));
}

#[test]
fn an_old_disk_and_a_follower_that_missed_a_move_do_not_revive_the_former_members() {
    let mut world = move_behind_a_followers_back(3, 1, &[1]);
    world.intercept(|envelope| [envelope.from, envelope.to].contains(&Peer::Node(3)));
    blocks_until_the_newcomers_are_heard(world);
}

#[test]
fn nor_do_an_old_disk_and_a_follower_that_missed_its_own_removal() {
    let mut world = move_behind_a_followers_back(5, 0, &[1, 2]);
    // The removed nodes hear nothing from the root, and the home's newcomers nothing from the home.
    world.intercept(|envelope| match &envelope.message {
        Message::Replica(it) if it.group == GroupId::Home(0) => {
            [3, 4].map(Peer::Node).iter().any(|node| [envelope.from, envelope.to].contains(node))
        }
        Message::FromRoot(_) => [1, 2].map(Peer::Node).contains(&envelope.to),
        _ => false,
    });
    blocks_until_the_newcomers_are_heard(world);
}

#[test]
fn a_program_that_slept_through_a_move_finds_the_root_through_a_removed_node() {
    for cells in [0, 1] {
        let mut setup = Setup::new(3, 1, 3);
        setup.layout.cells = cells;
        let (mut world, _, sleeper) = stage_with(setup);
        resize(&mut world, 1, &[0]);
        await_removal(&mut world, &[0]);
        world.run_for(SECOND);
        world.pause(sleeper);
        resize(&mut world, 3, &[1, 2, 3]);
        await_removal(&mut world, &[1, 2, 3]);
        world.run_for(SECOND);
        (1..4).for_each(|node| world.kill(Peer::Node(node), Death::PowerLoss));
        world.resume(sleeper);
        write(&mut world, sleeper, X, 1);
    }
}

#[test]
fn a_follower_that_took_a_copy_is_left_the_entries_that_follow_it() {
    let (mut world, a, _) = stage_with(Setup { memory_budget_bytes: 8 << 10, ..Setup::new(3, 1, 3) });
    world.spawn(a, async |program| {
        while run(&program, Mode::Writing, async |attempt| attempt.write(X, &[1; 1024])).await.is_ok() {
            program.sleep(3 * MILLI).await;
        }
    });
    world.kill(Peer::Node(2), Death::Killed);
    world.run_for(SECOND);
    // While it installs the copy, the others log more than their budget.
    world.drive(2).latency = 30 * MILLI;
    world.start(2);
    assert!(world.run_until(3 * SECOND, World::is_whole), "{}", world.describe());
}

#[test]
fn a_replica_that_enacted_what_a_forced_home_has_lost_is_rebuilt() {
    // Home 0 is on nodes 0 to 2, and home 1 on nodes 3 to 5.
    let (mut world, a, _) = stage_with(Setup::new(6, 2, 3));
    let attempt = write_both(&mut world, a);
    world.intercept(|envelope| is_decision(envelope, 0));
    assert_eq!(commit(&mut world, a, attempt), Ok(()));
    // Only the leader of home 0 learns of the commit, and it is cut off before it can log that.
    let links = world.isolate(&[Peer::Node(0)]);
    world.kill(a, Death::Killed);
    world.stop_intercepting().iter().for_each(|decision| world.deliver(decision));
    for node in 3..6 {
        world.kill(Peer::Node(node), Death::PowerLoss);
        world.drive(node).disk = MemoryDisk::new(1);
    }
    world.mend(&links);
    world.intercept(|envelope| {
        matches!(&envelope.message, Message::Replica(it) if it.group == GroupId::Home(0))
            && [envelope.from, envelope.to].contains(&Peer::Node(0))
    });
    start_all(&mut world, 3..6);
    world.run_for(5 * SECOND);
    world.force_a_lost_group();
    world.run_for(5 * SECOND);
    let reader = world.attach();
    assert_eq!(read(&mut world, reader, [X, Y]), Ok([0, 0]));

    world.stop_intercepting();
    await_whole(&mut world);
    world.demand_agreement(10 * SECOND);
}

#[test]
fn a_new_group_elects_its_first_choice_though_the_first_election_fails() {
    let mut world = World::new(Setup::new(3, 1, 3), 1);
    let is_vote = |envelope: &Envelope| {
        let Message::Replica(it) = &envelope.message else { return false };
        it.group == GroupId::Home(0)
            && matches!(&it.body, ReplicaBody::Account { account, .. } if account.voted_in.is_some())
    };
    world.intercept(is_vote);
    assert!(world.run_until_sent(SECOND, is_vote).is_some());
    world.run_for(10 * MILLI);
    world.stop_intercepting();
    await_whole(&mut world);
    assert!(world.has_preferred_leaders());
}

/// A vote that is merely lost is asked for again in the same election. A voter's restart spoils the election.
#[test]
fn a_new_group_elects_its_first_choice_though_a_voter_restarts_in_the_first_election() {
    let mut world = World::new(Setup::new(3, 1, 3), 1);
    let is_vote = |envelope: &Envelope| {
        let Message::Replica(it) = &envelope.message else { return false };
        (it.group, envelope.from) == (GroupId::Home(0), Peer::Node(1))
            && matches!(&it.body, ReplicaBody::Account { account, .. } if account.voted_in.is_some())
    };
    world.intercept(is_vote);
    assert!(world.run_until_sent(SECOND, is_vote).is_some());
    world.kill(Peer::Node(1), Death::Killed);
    world.stop_intercepting();
    world.start(1);
    await_whole(&mut world);
    assert!(world.has_preferred_leaders());
    assert!(status_of(&world, 0).term > 1);
}

#[test]
fn a_replica_with_a_damaged_log_has_not_caught_up_until_its_disk_can_be_read_again() {
    // Its repair takes a while, or first fails for lack of room.
    for is_full in [false, true] {
        let mut setup = Setup { chunk_bytes: 256, stream_bytes_per_s: 2_000, ..Setup::new(3, 1, 3) };
        setup.storage.log_limit_bytes = Some(1 << 20);
        let (mut world, a, _) = stage_with(setup);
        (1..=40).for_each(|value| write(&mut world, a, value % 4 * Z + 4088, value));
        lose_all_power(&mut world);
        let disk = world.drive(2).disk.clone();
        let mut files = disk.list().unwrap();
        files.retain(|(name, _)| name.starts_with("log"));
        files.sort();
        disk.tamper(&files[1].0, |content| content[1024..1536].fill(0xff));
        if is_full {
            disk.set_capacity(disk.used_bytes());
        }
        start_all(&mut world, 0..3);
        world.run_for(100 * MILLI);
        disk.set_capacity(1 << 40);
        await_whole(&mut world);

        // That disk is sound again, so another may fail.
        lose_all_power(&mut world);
        world.drive(1).disk = MemoryDisk::new(1);
        start_all(&mut world, 0..3);
        give_the_word(&mut world, &[1]);
        assert!(world.run_until(60 * SECOND, World::is_whole), "{}", world.describe());
        assert_eq!(read(&mut world, a, [4088]), Ok([40]));
    }
}

#[test]
fn a_copy_that_late_parts_have_set_back_is_given_up() {
    let (mut world, a, _) = stage_with(Setup { chunk_bytes: 256, ..Setup::new(3, 1, 3) });
    (0..40).for_each(|page| write(&mut world, a, page * Z + 4088, 1));
    world.run_for(SECOND);
    world.kill(Peer::Node(2), Death::Killed);
    world.drive(2).disk = MemoryDisk::new(1);
    world.start(2);
    let is_part = |number| {
        move |envelope: &Envelope| {
            matches!(&envelope.message, Message::Replica(it)
                if it.group != GroupId::Root && matches!(it.body, ReplicaBody::Copy { part, .. } if part == number))
        }
    };
    let first = world.run_until_sent(5 * SECOND, is_part(0)).unwrap();
    assert!(world.run_until_sent(SECOND, is_part(20)).is_some());
    // The first part of an earlier copy, and then of this one again.
    let mut earlier = first.clone();
    if let Message::Replica(it) = &mut earlier.message
        && let ReplicaBody::Copy { copy, .. } = &mut it.body
    {
        *copy ^= 1;
    }
    [earlier, first].iter().for_each(|envelope| world.deliver(envelope));
    await_whole(&mut world);
}

/// One read that reaches this far takes two fetches.
const FAR: u64 = 4 << 20;

/// A section that has claimed these words, with no bound, and goes no further while the result is kept.
pub fn slow_section<const N: usize>(
    world: &mut World,
    peer: Peer,
    rival: Peer,
    words: [u64; N],
) -> impl Sized + use<N> {
    let mut slow = world.perform(peer, async move |mut program| {
        program.claim_bound.first = std::time::Duration::MAX;
        let mut slow = program.begin(Mode::Writing);
        get(&mut slow, words[0]).await.expect("the read succeeds");
        slow
    });
    write(world, rival, words[0], 1);
    let slow = world.perform(peer, async move |_| {
        for nth in 0..2 {
            for at in words {
                _ = get(&mut slow, at).await;
                _ = slow.write(at, &[1]);
            }
            if nth == 0 {
                assert!(slow.commit().await.is_err());
                slow.retry().await.unwrap();
            }
        }
        slow
    });
    world.run_for(SECOND);
    slow
}

#[test]
fn waiting_once_or_twice_behind_a_slow_section_does_not_make_a_home_unavailable() {
    for timeout_ms in [500, 1000, 3000, 4900, 5200, 7000, 10_000] {
        let (mut world, a, b) = stage();
        let _slow = slow_section(&mut world, a, b, [X, FAR]);
        let read = world.perform(b, async move |mut program| {
            program.timeout = Duration::from_millis(timeout_ms);
            program.begin(Mode::Writing).read(X, &mut vec![0; FAR as usize + 8]).await
        });
        assert_eq!(read, Err(Failure::Conflict(None)), "with {timeout_ms} ms");
    }
}

#[test]
fn a_first_wait_that_takes_just_half_of_the_timeout_does_not_either() {
    for first_wait_ms in (4980..5010).step_by(2) {
        let (mut world, a, b) = stage();
        let first = slow_section(&mut world, a, b, [X]);
        let _second = slow_section(&mut world, a, b, [FAR]);
        let read = world.spawn(b, async move |program| {
            program.begin(Mode::Writing).read(X, &mut vec![0; FAR as usize + 8]).await
        });
        world.run_for(first_wait_ms * MILLI);
        world.perform(a, async move |_| drop(first));
        let read = world.finish(read);
        assert!(matches!(read, Ok(()) | Err(Failure::Conflict(None))), "{read:?} after {first_wait_ms} ms");
    }
}

#[test]
fn everybody_who_waits_for_a_lock_that_is_in_doubt_at_a_lost_home_is_told_so() {
    let (mut world, a, b) = stage();
    let mut attempt = write_both(&mut world, a);
    [2, 3].into_iter().for_each(|node| world.pause(Peer::Node(node)));
    world.spawn(a, async move |_| attempt.commit().await);
    world.run_for(100 * MILLI);
    let readers = [1, 3, 10].map(|seconds| {
        world.spawn(b, async move |mut program| {
            program.timeout = Duration::from_secs(seconds);
            get(&mut program.begin(Mode::Writing), X).await
        })
    });
    for reader in readers {
        assert_eq!(world.finish(reader), Err(Failure::Unavailable(GroupId::Home(0))));
    }
}

#[test]
fn an_allocator_that_waits_behind_a_slow_section_keeps_its_try() {
    let (mut world, a, b) = stage();
    let _slow = slow_section(&mut world, a, b, [X, FAR]);
    let reached = world.perform(b, async |program| program.begin(Mode::Writing).reach(&[(X, 8)]).await);
    assert!(reached.is_ok(), "{reached:?}");
}
