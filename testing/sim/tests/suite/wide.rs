//! A try over very many pages is enacted a few at a time, so that no node falls silent. Nobody can tell, whatever happens meanwhile.

use holdfast_client::{Failure, Mode, Try};
use holdfast_known::known_issue;
use holdfast_sim::world::{Death, Job, Limp, Program};
use holdfast_sim::{MILLI, Micros, SECOND, Setup, World, load};
use holdfast_storage::MemoryDisk;
use holdfast_wire::message::{Piece, ReplicaBody};
use holdfast_wire::space::{PAGE_BYTES, PAGES_PER_RUN, RUN_BYTES};
use holdfast_wire::{GroupId, Message, Peer};

use crate::limping::elections;
use crate::stage::*;

/// The start of a page of home 0.
fn place(nth: u64) -> u64 {
    (64 + nth / PAGES_PER_RUN * 2) * RUN_BYTES + nth % PAGES_PER_RUN * PAGE_BYTES as u64
}

fn stage_wide(ops_per_step: Option<u32>) -> (World, Peer, Peer) {
    let mut setup = Setup { ops_per_step, ..Setup::new(5, 2, 3) };
    setup.storage.log_limit_bytes = Some(16 << 20);
    stage_with(setup)
}

/// Adds 1 to [`Y`], and to the first word of so many pages. An add that was enacted twice would show.
fn spawn_adds(world: &mut World, peer: Peer, pages: u64) -> Job<Result<(), Failure>> {
    let body = async move |attempt: &mut Try<Program>| {
        (0..pages).map(place).chain([Y]).try_for_each(|at| attempt.add(at, 1))
    };
    world.spawn(peer, async move |program| run(&program, Mode::Writing, body).await)
}

/// The values that those words have, each once.
fn values(world: &mut World, peer: Peer, pages: u64, mode: Mode) -> Vec<u64> {
    let body = async move |attempt: &mut Try<Program>| {
        let mut values = Vec::new();
        for at in (0..pages).map(place).chain([Y]) {
            values.push(get(attempt, at).await?);
        }
        values.dedup();
        Ok(values)
    };
    world.perform(peer, async move |program| run(&program, mode, body).await).unwrap()
}

fn pages_of_replicas(world: &World) -> Vec<u64> {
    world.replicas()[&GroupId::Home(0)].iter().map(|(_, replica)| replica.pages).collect()
}

#[test]
fn no_replica_takes_in_more_than_a_few_thousand_pages_at_once() {
    const PAGES: u64 = 20_000;
    let (mut world, a, _) = stage_wide(None);
    let section = spawn_adds(&mut world, a, PAGES);
    let (mut before, mut most) = (pages_of_replicas(&world), 0);
    let deadline = world.now() + 5 * SECOND;
    while before != [PAGES; 3] {
        assert!(world.now() < deadline, "{before:?}");
        world.run_for(world.setup.latency);
        let now = pages_of_replicas(&world);
        most = now.iter().zip(&before).map(|(now, before)| now - before).fold(most, u64::max);
        before = now;
    }
    assert_eq!(world.finish(section), Ok(()));
    assert!(most <= 4096, "a replica took in {most} pages at once");
}

/// A node copies an entry several times in the round in which it sends it, and is silent meanwhile.
#[test]
fn no_round_sends_a_large_try_whole() {
    let (mut world, a, _) = stage_wide(None);
    let body = async |attempt: &mut Try<Program>| {
        (0..1024).try_for_each(|nth| attempt.write(place(nth), &[1; PAGE_BYTES]))
    };
    world.spawn(a, async move |program| run(&program, Mode::Writing, body).await);
    let large = world.run_until_sent(SECOND, |it| {
        let Message::Replica(message) = &it.message else { return false };
        matches!(&message.body, ReplicaBody::Raft(raft) if raft.entries.iter().any(|it| it.data.len() >= 4 << 20))
    });
    known_issue("large-entry-stalls-node", "one entry", || assert!(large.is_none(), "it went as one entry"));
}

/// Node 0, which leads home 0 and the root, has had the last piece of a try of 4 MiB. All have long been on time.
fn stage_large_try_arrived() -> (World, Peer, Job<Result<(), Failure>>) {
    let (mut world, a, b) = stage_wide(None);
    world.run_for(45 * SECOND);
    let body = async |attempt: &mut Try<Program>| {
        (0..1024).try_for_each(|nth| attempt.write(place(nth), &[1; PAGE_BYTES]))
    };
    let section = world.spawn(a, async move |program| run(&program, Mode::Writing, body).await);
    let is_last = |it: &Piece| it.offset as usize + it.bytes.len() == it.whole_bytes as usize;
    let last =
        world.run_until_sent(SECOND, move |it| matches!(&it.message, Message::Piece(it) if is_last(it)));
    assert_eq!(last.map(|it| it.to), Some(Peer::Node(0)));
    (world, b, section)
}

/// The simulator counts no processor time, so pauses stand for the rounds in which the leader takes the try in.
fn elections_for_rounds_of(rounds_ms: &[u64]) -> u64 {
    let (mut world, _, section) = stage_large_try_arrived();
    let before = elections(&world);
    for round_ms in rounds_ms {
        world.pause(Peer::Node(0));
        world.run_for(round_ms * MILLI);
        world.resume(Peer::Node(0));
        world.run_for(world.setup.latency / 2);
    }
    assert_eq!(world.finish(section), Ok(()));
    world.run_for(10 * SECOND);
    elections(&world) - before
}

#[test]
fn the_round_in_which_a_leader_takes_in_a_large_try_costs_no_election() {
    for rounds_ms in [&[300][..], &[600], &[900], &[150; 4], &[120; 7]] {
        assert_eq!(elections_for_rounds_of(rounds_ms), 0, "rounds of {rounds_ms:?} ms");
    }
}

#[test]
fn a_leader_that_dies_in_that_round_is_replaced_within_the_bound() {
    let (mut world, b, _section) = stage_large_try_arrived();
    world.kill(Peer::Node(0), Death::PowerLoss);
    let began = world.now();
    write(&mut world, b, X, 1);
    assert!(world.now() - began < 1_500 * MILLI, "it took {} us", world.now() - began);
}

#[test]
fn one_that_dies_later_is_replaced_as_quickly_as_ever() {
    let (mut world, b, section) = stage_large_try_arrived();
    assert_eq!(world.finish(section), Ok(()));
    world.run_for(2 * SECOND);
    world.kill(Peer::Node(0), Death::PowerLoss);
    let began = world.now();
    write(&mut world, b, X, 1);
    assert!(world.now() - began < 500 * MILLI, "it took {} us", world.now() - began);
}

/// A program on a link of so many bytes a second writes 4 MiB at home 0 again and again. After a while its leader begins to stall, and
/// runs for only 60 ms in 410. Returns for how long it keeps the home, up to 8 s.
fn stalling_leader_lasts(bytes_per_s: u64, after: Micros) -> Micros {
    let (mut world, ..) = stage_wide(None);
    world.run_for(45 * SECOND);
    let peer = world.attach();
    world.limp(&[peer], Limp::Narrow(bytes_per_s));
    let body = async |attempt: &mut Try<Program>| {
        (0..1024).try_for_each(|nth| attempt.write(place(nth), &[1; PAGE_BYTES]))
    };
    world.spawn(peer, async move |program| {
        load::join(&program).await;
        loop {
            _ = run(&program, Mode::Writing, body).await;
            program.sleep(100 * MILLI).await;
        }
    });
    world.run_for(after);
    assert_eq!(world.leader(GroupId::Home(0)), Some(0));
    let began = world.now();
    while world.leader(GroupId::Home(0)).is_none_or(|it| it == 0) && world.now() < began + 8 * SECOND {
        world.pause(Peer::Node(0));
        world.run_for(350 * MILLI);
        world.resume(Peer::Node(0));
        world.run_for(60 * MILLI);
    }
    world.now() - began
}

/// It takes 1.2 s with no upload, and longer if the first stalls meet the end of one.
fn demand_that_a_stalling_leader_goes(bytes_per_s: u64, after: Micros) {
    let lasts = stalling_leader_lasts(bytes_per_s, after);
    assert!(lasts < 8 * SECOND, "it kept its home for {lasts} us");
}

#[test]
fn a_leader_that_keeps_stalling_is_replaced_during_slow_uploads() {
    for after_ms in [2_500, 3_000, 3_500, 4_000] {
        demand_that_a_stalling_leader_goes(2_500_000, after_ms * MILLI);
    }
}

#[test]
fn so_is_one_at_which_large_tries_keep_arriving() {
    known_issue("upload-shields-limping-leader", "it kept its home", || {
        for after_ms in [2_500, 3_000, 3_500, 4_000] {
            demand_that_a_stalling_leader_goes(12_500_000, after_ms * MILLI);
        }
    });
}

const PAGES: u64 = 400;

/// The try has committed, and its home's leader has enacted a part of it.
fn stage_half_enacted() -> (World, Peer, Peer) {
    let (mut world, a, b) = stage_wide(Some(4));
    let section = spawn_adds(&mut world, a, PAGES);
    assert_eq!(world.finish(section), Ok(()));
    assert!(world.run_until(SECOND, |world| status_of(world, 0).pages >= PAGES / 4));
    assert!(status_of(&world, 0).pages < PAGES / 2);
    (world, a, b)
}

#[test]
fn readers_see_all_of_a_half_enacted_try_and_others_go_on() {
    for mode in [Mode::ReadOnly, Mode::Writing] {
        let (mut world, a, b) = stage_half_enacted();
        write(&mut world, a, X, 7);
        assert!(status_of(&world, 0).pages < PAGES);
        assert_eq!(read(&mut world, b, [place(0), place(PAGES - 1)]), Ok([1, 1]));
        assert_eq!(values(&mut world, b, PAGES, mode), [1]);
    }
}

#[test]
fn a_new_leader_enacts_the_rest_and_nothing_twice() {
    let (mut world, _, b) = stage_half_enacted();
    fail_over(&mut world, 0);
    assert_eq!(values(&mut world, b, PAGES, Mode::ReadOnly), [1]);
}

#[test]
fn so_does_a_cluster_that_has_lost_its_power() {
    let (mut world, _, b) = stage_half_enacted();
    lose_all_power(&mut world);
    start_all(&mut world, 0..5);
    await_whole(&mut world);
    assert_eq!(values(&mut world, b, PAGES, Mode::ReadOnly), [1]);
}

#[test]
fn a_slot_that_moves_meanwhile_takes_its_part_along() {
    let (mut world, a, b) = stage_half_enacted();
    [0, 30].into_iter().for_each(|slot| order_move(&mut world, a, slot, 1));
    assert!(
        world.run_until(20 * SECOND, |world| [0, 30].map(|slot| world.view().unwrap().slots[slot]) == [1; 2])
    );
    assert_eq!(values(&mut world, b, PAGES, Mode::ReadOnly), [1]);
}

/// The log has the commit, so the successor need not ask.
#[test]
fn a_new_leader_enacts_the_rest_while_the_other_home_is_away() {
    let (mut world, _, b) = stage_half_enacted();
    world.intercept(|it| is_decision(it, 0) || is_settling(it));
    fail_over(&mut world, 0);
    assert_eq!(read(&mut world, b, [place(0), place(PAGES - 1)]), Ok([1, 1]));
}

/// Home 1 is forced on from a replica that never had its yes. Home 0 has lost nothing.
#[test]
fn a_salvage_keeps_all_or_none_of_an_intact_homes_part() {
    let (mut world, a, _) = stage_wide(Some(4));
    world.intercept(|it| matches!((it.from, it.to), (Peer::Node(2 | 3), Peer::Node(4))));
    let section = spawn_adds(&mut world, a, PAGES);
    assert_eq!(world.finish(section), Ok(()));
    assert!(world.run_until(SECOND, |world| status_of(world, 0).pages >= PAGES / 4));
    lose_all_power(&mut world);
    world.kill(a, Death::Killed);
    world.stop_intercepting();
    (2..4).for_each(|node| world.drive(node).disk = MemoryDisk::new(1));
    start_all(&mut world, 0..5);
    for _ in 0..5 {
        world.run_for(SECOND);
        world.give_up_lost_disks(|_| true);
        world.force_a_lost_group();
    }
    await_whole(&mut world);
    let newcomer = world.attach();
    assert_eq!(read(&mut world, newcomer, [place(0), place(PAGES - 1), Y]), Ok([1, 1, 0]));
}

/// The try is in doubt at home 0, and its locks are a list of their own. It has not locked [`Z`].
#[test]
fn a_slot_that_cannot_leave_for_a_very_wide_try_in_doubt_goes_on_serving() {
    let (mut world, a, b) = stage_wide(Some(4));
    world.intercept(|it| is_decision(it, 0) || is_settling(it));
    let body =
        async |it: &mut Try<Program>| (0..PAGES).map(place).chain([X, Y]).try_for_each(|at| it.add(at, 1));
    assert_eq!(world.perform(a, async move |program| run(&program, Mode::Writing, body).await), Ok(()));
    order_move(&mut world, b, 0, 1);
    world.run_for(SECOND);
    for value in 0..100 {
        let began = world.now();
        write(&mut world, b, Z, value);
        assert!(world.now() - began < 50 * MILLI, "a section took {} us", world.now() - began);
        world.run_for(20 * MILLI);
    }
    world.stop_intercepting();
    assert!(world.run_until(5 * SECOND, |world| world.view().unwrap().slots[0] == 1));
    assert_eq!(read(&mut world, b, [X, Y, Z]), Ok([1, 1, 99]));
}
