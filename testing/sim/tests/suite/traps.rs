//! The traps that have broken other systems, each staged on purpose. `journal/decisions/simulator.md` lists them.

use holdfast_client::{Failure, Mode, Try};
use holdfast_sim::world::{Death, Envelope, Program};
use holdfast_sim::{MILLI, SECOND, Seen, Setup, World, load};
use holdfast_storage::{Disk, MemoryDisk};
use holdfast_wire::outcome::Outcome;
use holdfast_wire::{GroupId, Message, Peer};

use crate::stage::*;

#[test]
pub fn trap_01_a_coordinator_never_aborts_on_a_timeout() {
    let (mut world, a, b) = stage();
    let mut attempt = write_both(&mut world, a);
    let id = attempt.id();
    world.intercept(move |envelope| envelope.to == a && matches!(envelope.message, Message::FromHome(..)));
    assert_eq!(commit(&mut world, a, attempt), Err(Failure::Unknown));
    world.stop_intercepting();
    assert_eq!(read(&mut world, b, [X, Y]), Ok([1, 1]));
    assert_eq!(
        world.perform(b, async move |program| load::outcome(&program, id).await),
        Some(Outcome::Committed)
    );
}

#[test]
pub fn trap_01_a_lost_prepare_is_settled_and_the_next_try_has_a_new_id() {
    let (mut world, a, b) = stage();
    let mut attempt = write_both(&mut world, a);
    world.intercept(|envelope| is_prepare(envelope, 1));
    world.perform(a, async move |program| {
        let first = attempt.id();
        assert_eq!(attempt.commit().await, Err(Failure::Conflict(None)));
        assert_eq!(load::outcome(&program, first).await, Some(Outcome::Aborted));
        attempt.retry().await.unwrap();
        assert_ne!(attempt.id(), first);
    });
    assert_eq!(read(&mut world, b, [X, Y]), Ok([0, 0]));
}

#[test]
pub fn trap_02_a_no_is_final_under_the_next_leader() {
    let (mut world, a, b) = stage();
    let attempt = write_both(&mut world, a);
    world.intercept(|envelope| is_prepare(envelope, 1));
    assert_eq!(commit(&mut world, a, attempt), Err(Failure::Conflict(None)));
    let prepares = world.stop_intercepting();
    assert_refused(&mut world, &prepares);
    fail_over(&mut world, 1);
    assert_refused(&mut world, &prepares);
    assert_eq!(read(&mut world, b, [X, Y]), Ok([0, 0]));
}

#[test]
pub fn trap_03_a_commit_is_kept_until_every_participant_has_it() {
    let (mut world, a, b) = stage();
    let attempt = write_both(&mut world, a);
    world.intercept(|envelope| is_decision(envelope, 1) || is_settling(envelope));
    assert_eq!(commit(&mut world, a, attempt), Ok(()));
    let keep_home_0_busy = |world: &mut World| {
        for round in 0..10 {
            write(world, b, Z, round);
            world.run_for(SECOND);
        }
    };
    keep_home_0_busy(&mut world);
    let inquiries: Vec<_> = world.stop_intercepting().into_iter().filter(is_settling).collect();
    assert_eq!(read(&mut world, b, [X, Y]), Ok([1, 1]));

    // Now home 0 may forget. The wiretap fails the test if it then tells an old inquiry "aborted".
    keep_home_0_busy(&mut world);
    assert!(!inquiries.is_empty());
    for _ in 0..2 {
        inquiries.iter().for_each(|inquiry| world.deliver(inquiry));
        world.run_for(SECOND);
        fail_over(&mut world, 0);
    }
}

#[test]
pub fn trap_03_a_forgotten_outcome_is_never_a_no() {
    let (mut world, a, b) = stage();
    let mut attempt = write_both(&mut world, a);
    let id = attempt.id();
    assert_eq!(commit(&mut world, a, attempt), Ok(()));
    let mut ask_after = |seconds| {
        world.run_for(seconds * SECOND);
        write(&mut world, a, X, 2);
        world.perform(b, async move |program| load::outcome(&program, id).await)
    };
    assert_eq!(ask_after(118), Some(Outcome::Committed));
    assert_eq!(ask_after(60), Some(Outcome::Forgotten));
}

#[test]
pub fn trap_04_read_locks_survive_a_failover() {
    let (mut world, a, b) = stage();
    // Write skew: each reads what the other writes, so they must not both commit.
    let (mut first, _) = open_and_get(&mut world, a, Mode::Writing, X);
    put(&mut first, Y, 1);
    world.intercept(move |envelope| envelope.from == a && is_prepare(envelope, 1) || is_settling(envelope));
    let first = world.spawn(a, async move |_| first.commit().await);
    world.run_for(50 * MILLI);
    fail_over(&mut world, 0);

    let (mut second, y) = open_and_get(&mut world, b, Mode::Writing, Y);
    assert_eq!(y, 0);
    put(&mut second, X, 1);
    let second = world.spawn(b, async move |_| second.commit().await);
    world.run_for(SECOND);
    for envelope in world.stop_intercepting().iter().filter(|envelope| !is_settling(envelope)) {
        world.deliver(envelope);
    }
    assert_eq!(world.finish(first), Ok(()));
    assert!(matches!(world.finish(second), Err(Failure::Conflict(_))));
    assert_eq!(read(&mut world, b, [X, Y]), Ok([0, 1]));
}

#[test]
pub fn trap_05_a_retry_never_replays_the_writes() {
    let (mut world, a, b) = stage();
    let (mut attempt, x) = open_and_get(&mut world, a, Mode::Writing, X);
    put(&mut attempt, X, x + 1);
    put(&mut attempt, Y, 1);
    write(&mut world, b, X, 10);
    world.perform(a, async move |_| {
        assert!(matches!(attempt.commit().await, Err(Failure::Conflict(_))));
        attempt.retry().await.unwrap();
        let x = get(&mut attempt, X).await.unwrap();
        put(&mut attempt, X, x + 1);
        attempt.commit().await.unwrap();
    });
    assert_eq!(read(&mut world, b, [X, Y]), Ok([11, 0]));
}

#[test]
pub fn trap_06_unrelated_pages_keep_real_time_order() {
    let (mut world, a, b) = stage();
    // Home 1 and compute node b hear of no time after this, while the reader's stamp and home 0 move on.
    write(&mut world, b, Y, 0);
    (0..2).for_each(|_| write(&mut world, a, Z, 0));
    let (mut reader, _) = open_and_get(&mut world, a, Mode::ReadOnly, Z);
    write(&mut world, a, X, 1);
    write(&mut world, b, Y, 1);
    let seen = world.perform(a, async move |_| (get(&mut reader, X).await, get(&mut reader, Y).await));
    assert_eq!(seen, (Ok(0), Ok(0)), "the later write must not be seen without the earlier");
    assert_eq!(read(&mut world, b, [X, Y]), Ok([1, 1]));
}

#[test]
pub fn trap_07_not_found_is_never_concluded_from_a_stale_view() {
    let (mut world, a, b) = stage();
    let (mut attempt, x) = open_and_get(&mut world, a, Mode::Writing, X);
    assert_eq!(x, 0);
    // Node 0 sleeps through its deposing, and a hears of no other leader.
    let deposed = Peer::Node(0);
    let links: Vec<_> =
        world.links_from(&[deposed, a]).into_iter().filter(|&(from, _)| from == deposed).collect();
    let links: Vec<_> = links.into_iter().flat_map(|(from, to)| [(from, to), (to, from)]).collect();
    world.cut(&links);
    world.pause(deposed);
    world.pause(a);
    write(&mut world, b, X, 1);
    world.resume(deposed);
    world.resume(a);
    let confirming = world.spawn(a, async move |_| attempt.confirm_current().await);
    assert_eq!(open_and_get(&mut world, a, Mode::Writing, X).1, 1);
    let confirmed = world.finish(confirming);
    assert!(matches!(confirmed, Err(Failure::Conflict(_))), "{confirmed:?}");
}

#[test]
pub fn trap_07_a_deposed_leader_cannot_mislead_a_reader() {
    let (mut world, a, b) = stage();
    // Node 0 leads both the root and home 0, and sleeps through its deposing.
    let deposed = Peer::Node(0);
    let links: Vec<_> = (1..5).map(Peer::Node).flat_map(|node| [(deposed, node), (node, deposed)]).collect();
    world.cut(&links);
    world.pause(deposed);
    world.pause(a);
    world.intercept(move |envelope| envelope.to == a && envelope.from != deposed);
    write(&mut world, b, X, 1);
    world.resume(deposed);
    world.resume(a);
    let reader = world.spawn(a, async |program| get(&mut program.begin(Mode::ReadOnly), X).await);
    // First the reader hears only the deposed leader. Then it gets a true stamp, but still no news of home 0.
    world.run_for(100 * MILLI);
    world.intercept(move |envelope| envelope.to == a && envelope.from != deposed && !is_stamp(envelope));
    world.run_for(300 * MILLI);
    world.stop_intercepting();
    assert_eq!(world.finish(reader), Ok(1));
}

#[test]
pub fn trap_08_the_receiver_checks_the_epoch() {
    let (mut world, a, b) = stage();
    let mut attempt = write_both(&mut world, a);
    world.intercept(|envelope| is_prepare(envelope, 0) || is_prepare(envelope, 1));
    let job = world.spawn(a, async move |_| attempt.commit().await);
    // The sender has checked everything that it can, and is paused with its prepares still in a buffer.
    assert!(world.run_until(SECOND, |world| world.intercepted().len() == 2));
    world.pause(a);
    world.run_for(5 * SECOND);
    let prepares = world.stop_intercepting();
    assert_refused(&mut world, &prepares);
    world.resume(a);
    assert_eq!(world.finish(job), Err(Failure::Fenced));
    assert_eq!(read(&mut world, b, [X, Y]), Ok([0, 0]));
    write(&mut world, a, X, 2);
}

/// Commits a write that only nodes 0 and 1 have, then takes node 0 away and lets `spoil` get at node 1's disk.
/// Home 0 must block until node 0 is back.
fn blocks_with_a_spoiled_disk(mut world: World, peer: Peer, spoil: impl FnOnce(&mut World)) {
    world.intercept(|envelope| {
        let of_home_0 = matches!(&envelope.message, Message::Replica(it) if it.group == GroupId::Home(0));
        of_home_0 && envelope.to == Peer::Node(2)
    });
    (1..=8).for_each(|value| write(&mut world, peer, X, value));
    world.kill(Peer::Node(0), Death::Killed);
    world.kill(Peer::Node(1), Death::Killed);
    world.stop_intercepting();
    spoil(&mut world);
    world.start(1);
    assert!(matches!(read(&mut world, peer, [X]), Err(Failure::Unavailable(_))));
    assert_eq!(read(&mut world, peer, [Y]), Ok([0]));
    world.start(0);
    assert_eq!(read(&mut world, peer, [X]), Ok([8]));
    await_whole(&mut world);
    world.demand_agreement(10 * SECOND);
}

#[test]
pub fn trap_09_an_old_disk_does_not_vote() {
    let (mut world, a, _) = stage();
    let old = world.drive(1).disk.copy();
    blocks_with_a_spoiled_disk(world, a, |world| world.drive(1).disk = old);
}

#[test]
pub fn trap_09_after_a_restart_of_all_every_replica_must_be_present() {
    let (mut world, a, _) = stage();
    write(&mut world, a, X, 1);
    lose_all_power(&mut world);
    start_all(&mut world, 1..5);
    assert!(matches!(read(&mut world, a, [X]), Err(Failure::Unavailable(_))));
    world.start(0);
    assert_eq!(read(&mut world, a, [X]), Ok([1]));
}

#[test]
pub fn trap_09_a_forgotten_vote_elects_no_second_leader() {
    let (mut world, ..) = stage_with(Setup::new(5, 1, 5));
    let [leader, candidate, voter, latecomer] = [0, 1, 2, 3].map(Peer::Node);
    let old = world.drive(2).disk.copy();
    // While the leader sleeps, only the voter gets the candidate's request. The candidate then lacks one vote.
    world.pause(leader);
    let links = [(candidate, leader), (voter, leader)];
    world.cut(&links);
    world.intercept(move |envelope| is_raft(envelope, "ask-vote") && envelope.to != voter);
    assert_eq!(
        world.run_until_sent(SECOND, |envelope| is_raft(envelope, "vote")).map(|vote| vote.to),
        Some(candidate)
    );
    world.run_for(MILLI);
    let requests = world.stop_intercepting();
    world.pause(candidate);
    world.isolate(&[candidate]);

    // The voter forgets, and is confirmed by the three that never heard of the election.
    world.kill(voter, Death::Killed);
    world.drive(2).disk = old;
    world.mend(&links);
    world.resume(leader);
    world.start(2);
    world.run_for(300 * MILLI);
    assert_eq!(world.leader(GroupId::Home(0)), Some(0));

    // It helps to elect another in the same term, and only then does the last request arrive.
    world.isolate(&[latecomer]);
    world.intercept(|envelope| is_raft(envelope, "pong") || is_raft(envelope, "appended"));
    assert!(world.run_until_sent(2 * SECOND, |envelope| is_raft(envelope, "vote")).is_some());
    world.stop_intercepting();
    world.run_for(100 * MILLI);
    world.intercept(move |envelope| envelope.to == candidate && is_raft(envelope, "vote"));
    requests.iter().filter(|request| request.to == latecomer).for_each(|request| world.deliver(request));
    world.run_for(10 * MILLI);
    world.stop_intercepting().iter().for_each(|vote| world.deliver(vote));
    world.resume(candidate);
    // The wiretap fails the test if the candidate now acts as a leader.
    world.run_for(100 * MILLI);
}

#[test]
pub fn trap_09_a_dead_leaders_last_append_makes_no_quorum_with_its_lost_disk() {
    let (mut world, a, b) = stage();
    let mut attempt = write_both(&mut world, a);
    // Home 0's leader flushes its yes and tells the coordinator so, while its appends are still on their way.
    let is_pre_vote = |envelope: &Envelope| is_raft(envelope, "ask-pre-vote");
    world.intercept(move |envelope| {
        envelope.from == Peer::Node(0) && is_raft(envelope, "append")
            || is_settling(envelope)
            || is_pre_vote(envelope)
    });
    let job = world.spawn(a, async move |_| attempt.commit().await);
    world.run_for(10 * MILLI);
    world.kill(Peer::Node(0), Death::Killed);
    world.drive(0).disk = MemoryDisk::new(0);
    world.start(0);
    world.run_for(200 * MILLI);

    // Node 2 has told the new incarnation that it lacks the entry. Now it gets it, and then takes no part in the election.
    let late = world
        .stop_intercepting()
        .into_iter()
        .filter(|envelope| envelope.to == Peer::Node(2) && is_raft(envelope, "append"));
    world.intercept(|envelope| {
        envelope.from == Peer::Node(2) && (is_raft(envelope, "ask-pre-vote") || is_raft(envelope, "pre-vote"))
    });
    late.for_each(|append| world.deliver(&append));
    world.tell_word(&world.word_on(&[0]));
    let value = u64::from(world.finish(job).is_ok());
    assert_eq!(read(&mut world, b, [X, Y]), Ok([value, value]));
}

#[test]
pub fn trap_10_a_corrupt_middle_is_repaired_from_peers() {
    let (world, a, _) = stage();
    blocks_with_a_spoiled_disk(world, a, |world| {
        let disk = &world.drive(1).disk;
        for (name, _) in disk.list().unwrap() {
            disk.tamper(&name, |bytes| bytes.iter_mut().skip(300).step_by(1024).for_each(|byte| *byte ^= 1));
        }
    });
}

#[test]
pub fn trap_10_what_was_acknowledged_survives_losing_unflushed_writes() {
    // The disks are slow, so an answer that did not wait for them would be well ahead of the flush.
    let (mut world, a, _) = stage_with(Setup { disk_latency: 20 * MILLI, ..Setup::new(5, 2, 3) });
    for value in 1..=8 {
        write(&mut world, a, X, value);
        lose_all_power(&mut world);
        start_all(&mut world, 0..5);
        assert_eq!(read(&mut world, a, [X]), Ok([value]));
    }
}

#[test]
pub fn trap_10_a_failed_flush_stops_the_node() {
    let (mut world, a, _) = stage();
    world.drive(0).fail_next_flush();
    write(&mut world, a, X, 1);
    assert!(!world.is_up(Peer::Node(0)));
    world.start(0);
    await_whole(&mut world);
    assert_eq!(read(&mut world, a, [X]), Ok([1]));
}

fn add(world: &mut World, peer: Peer, words: Vec<u64>, delta: i64) -> Result<(), Failure> {
    let body =
        async move |attempt: &mut Try<Program>| words.iter().try_for_each(|&at| attempt.add(at, delta));
    world.perform(peer, async move |program| run(&program, Mode::Writing, body).await)
}

#[test]
pub fn trap_11_a_snapshot_sees_adds_by_commit_time() {
    let (mut world, a, b) = stage();
    world.intercept(move |envelope| envelope.from == a && is_decision(envelope, 0) || is_settling(envelope));
    assert_eq!(add(&mut world, a, vec![X, Y], 1), Ok(()));
    let (mut reader, _) = open_and_get(&mut world, b, Mode::ReadOnly, Z);
    assert_eq!(add(&mut world, b, vec![X], 10), Ok(()));
    world.run_for(10 * MILLI);
    // The earlier add is applied after the later one.
    world.stop_intercepting().iter().for_each(|envelope| world.deliver(envelope));
    assert_eq!(world.perform(b, async move |_| get(&mut reader, X).await), Ok(1));
    assert_eq!(read(&mut world, b, [X]), Ok([11]));
}

#[test]
pub fn trap_11_replay_over_a_checkpoint_adds_nothing_twice() {
    // Checkpoints are so slow that many adds are applied while each is written.
    let mut setup = Setup { chunk_bytes: 256, stream_bytes_per_s: 20_000, ..Setup::new(5, 2, 3) };
    setup.storage.log_limit_bytes = Some(16 << 10);
    let (mut world, a, _) = stage_with(setup);
    let words: [u64; 8] = std::array::from_fn(|page| page as u64 * Z);
    for round in 1..=5 {
        (0..60).for_each(|_| assert_eq!(add(&mut world, a, words.to_vec(), 1), Ok(())));
        lose_all_power(&mut world);
        start_all(&mut world, 0..5);
        assert_eq!(read(&mut world, a, words), Ok([round * 60; 8]));
    }
    assert!(world.coverage[Seen::Checkpoint] > 10);
}
