//! A writing try's first reads leave beside the ask for its stamp, and pin their lines.

use holdfast_client::{Failure, Mode, Try};
use holdfast_sim::world::{Envelope, Job, Program};
use holdfast_sim::{MILLI, SECOND, Setup, World};
use holdfast_wire::message::{Decision, RootReply, Vote};
use holdfast_wire::{Message, Peer, Time};

use crate::stage::*;

/// It leads home 1, which has [`Y`].
const LEADER: Peer = Peer::Node(2);

fn early() -> Setup {
    Setup { always_reads_early: true, ..Setup::new(5, 2, 3) }
}

async fn look(attempt: &mut Try<Program>, at: u64) -> Result<u64, Failure> {
    attempt.prefetch(&[(at, 8)]).await?;
    get(attempt, at).await
}

/// Returns a try that has read the word, and has waited for a home only once.
fn open_and_pin(world: &mut World, peer: Peer, at: u64) -> Try<Program> {
    let attempt = world.perform(peer, async move |program| {
        let mut attempt = program.begin(Mode::Writing);
        look(&mut attempt, at).await.unwrap();
        attempt
    });
    assert_eq!(attempt.footprint().round_trips, 1);
    attempt
}

/// Writes 1 to the word without reading it, and returns in how many tries.
fn spawn_writer(world: &mut World, peer: Peer, at: u64) -> Job<Result<u32, Failure>> {
    world.spawn(peer, async move |program| {
        let mut tries = 0;
        let body = async |attempt: &mut Try<Program>| {
            tries += 1;
            attempt.write(at, &1u64.to_le_bytes())
        };
        run(&program, Mode::Writing, body).await?;
        Ok(tries)
    })
}

fn is_pulse(envelope: &Envelope) -> bool {
    matches!(envelope.message, Message::FromRoot(RootReply::Pulse(_)))
}

fn is_sweeps_stamp(envelope: &Envelope) -> bool {
    envelope.to == LEADER && is_stamp(envelope)
}

#[test]
fn the_first_read_leaves_before_the_stamp_and_is_not_shown_before_it() {
    let (mut world, a, _) = stage_with(early());
    world.intercept(is_stamp);
    let job = world.spawn(a, async |program| look(&mut program.begin(Mode::Writing), Y).await);
    assert!(world.run_until_sent(50 * MILLI, is_data).is_some());
    world.run_for(50 * MILLI);
    assert!(!job.is_done());
    world.stop_intercepting();
    assert_eq!(world.finish(job), Ok(0));
}

#[test]
fn a_trys_own_pin_does_not_hold_up_its_commit() {
    let (mut world, a, b) = stage_with(early());
    let mut attempt = open_and_pin(&mut world, a, Y);
    put(&mut attempt, Y, 1);
    world.intercept(is_sweeps_stamp);
    assert_eq!(commit(&mut world, a, attempt), Ok(()));
    assert!(world.stop_intercepting().is_empty());
    assert_eq!(read(&mut world, b, [Y]), Ok([1]));
}

#[test]
fn of_two_tries_that_have_pinned_a_line_the_first_to_prepare_wins() {
    let (mut world, a, b) = stage_with(early());
    let attempts = [a, b].map(|peer| (peer, open_and_pin(&mut world, peer, Y)));
    world.intercept(is_sweeps_stamp);
    let jobs = attempts.map(|(peer, mut attempt)| {
        put(&mut attempt, Y, 1);
        let job = world.spawn(peer, async move |_| attempt.commit().await);
        world.run_for(10 * MILLI);
        job
    });
    assert_eq!(jobs.map(|job| world.finish(job)), [Ok(()), Err(Failure::Conflict(Some(Y)))]);
}

/// Otherwise a reader could see the slow write and not the commit, though the early try lies between them.
#[test]
pub fn a_slow_write_to_a_pinned_line_comes_after_the_commits_that_had_returned() {
    let (mut world, a, b) = stage_with(early());
    world.intercept(|it| is_prepare(it, 1) || it.to == LEADER && is_pulse(it));
    let slow = spawn_writer(&mut world, b, Y);
    assert!(world.run_until_sent(SECOND, |it| is_prepare(it, 1)).is_some());
    let _other = spawn_writer(&mut world, b, X);
    let decided = world.run_until_sent(SECOND, |it| decision_in(it).is_some()).unwrap();
    let Some((_, Decision::Commit(returned))) = decision_in(&decided) else { panic!("{decided:?}") };
    let _open = open_and_pin(&mut world, a, Y);

    let held = world.stop_intercepting();
    world.intercept(|it| it.to == LEADER && is_pulse(it));
    world.deliver(held.iter().find(|it| is_prepare(it, 1)).unwrap());
    let vote = world.run_until_sent(SECOND, |it| vote_of(it, 1).is_some()).and_then(|it| vote_in(&it));
    let proposal: Time = if let Some(Vote::Yes(time)) = vote { time } else { panic!("{vote:?}") };
    assert!(proposal > returned, "{proposal:?} is before {returned:?}");
    assert_eq!(world.finish(slow), Ok(1));
}

#[test]
pub fn a_deposed_leaders_pin_counts_for_nothing() {
    // So low a ceiling that the stamps pass it within the program's lease.
    let (mut world, a, b) = stage_with(Setup { ceiling_step: 16, ..early() });
    let others = world.links_from(&[LEADER, a]).into_iter().filter(|&(from, _)| from == LEADER);
    world.cut(&Vec::from_iter(others.flat_map(|(from, to)| [(from, to), (to, from)])));
    world.pause(LEADER);
    world.pause(a);
    world.intercept(move |it| it.to == a && it.from != LEADER);
    write(&mut world, b, Y, 1);
    world.resume(LEADER);
    world.resume(a);
    world.intercept(move |it| it.to == a && it.from != LEADER && !is_stamp(it));
    let job = world.spawn(a, async |program| look(&mut program.begin(Mode::Writing), Y).await);
    assert!(world.run_until_sent(50 * MILLI, |it| it.from == LEADER && is_data(it)).is_some());
    world.run_for(100 * MILLI);
    world.stop_intercepting();
    assert_eq!(world.finish(job), Ok(1));
}

#[test]
pub fn a_slot_stays_until_its_pins_have_ended() {
    let (mut world, a, _) = stage_with(early());
    let slot = world.view().unwrap().slots.iter().position(|&home| home == 1).unwrap();
    let has_moved = move |world: &World| world.view().unwrap().slots[slot] == 0;
    let _open = open_and_pin(&mut world, a, Y);
    world.intercept(is_sweeps_stamp);
    order_move(&mut world, Peer::Node(1), slot as _, 0);
    assert!(!world.run_until(2 * SECOND, has_moved));
    world.stop_intercepting();
    assert!(world.run_until(2 * SECOND, has_moved));
}

#[test]
fn a_leader_that_gets_no_stamps_still_ends_its_pins_and_gives_no_more() {
    let (mut world, a, b) = stage_with(early());
    world.intercept(is_sweeps_stamp);
    let _open = open_and_pin(&mut world, a, Y);
    let began = world.now();
    let writer = spawn_writer(&mut world, b, Y);
    assert_eq!(world.finish(writer), Ok(2));
    assert!(world.now() < began + 200 * MILLI);
    assert_eq!(world.perform(a, async |program| look(&mut program.begin(Mode::Writing), Y).await), Ok(1));
    let writer = spawn_writer(&mut world, b, Y);
    assert_eq!(world.finish(writer), Ok(1));
}

#[test]
fn a_crowd_that_only_looks_costs_a_writer_no_try() {
    let (mut world, a, b) = stage_with(early());
    for _ in 0..20 {
        let body = async |attempt: &mut Try<Program>| look(attempt, Y).await;
        world.spawn(a, async move |program| while run(&program, Mode::Writing, body).await.is_ok() {});
    }
    for _ in 0..5 {
        // Those that met the last write's lock take turns for a while.
        world.run_for(SECOND / 2);
        let began = world.now();
        let writer = spawn_writer(&mut world, b, Y);
        assert_eq!(world.finish(writer), Ok(1));
        assert!(world.now() < began + 20 * MILLI);
    }
}
