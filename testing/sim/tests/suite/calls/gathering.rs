//! A call gathers its lines one round trip at a time, while other sections want some of them.

use std::time::Duration;

use holdfast_sim::Setup;
use holdfast_sim::world::Limp;
use holdfast_wire::message::{FromExecutor, Order};
use holdfast_wire::space::SPACE_BASE;

use super::*;

const LINES: u64 = 24;
/// Gathering them all takes some 400 ms.
pub const LATENCY: Micros = 8 * MILLI;

fn nth_line(nth: u64) -> u64 {
    Z + nth * LINE_BYTES as u64
}

/// Adds 1 to the second word of each line.
pub fn walk(workspace: &mut Workspace) -> Result<u64, Failure> {
    let mut word = [0; 8];
    for at in (0..LINES).map(|nth| nth_line(nth) + 8) {
        workspace.read(at, &mut word)?;
        workspace.write(at, &(u64::from_le_bytes(word) + 1).to_le_bytes())?;
    }
    Ok(u64::from_le_bytes(word) + 1)
}

pub fn dither(workspace: &mut Workspace) -> Result<u64, Failure> {
    workspace.read(Z, &mut [0; 8])?;
    Err(workspace.postpone())
}

pub fn far_apart() -> (World, Peer, Peer) {
    let (mut world, executor, other) = stage_with(Setup { latency: LATENCY, ..Setup::new(5, 2, 3) });
    start_executor(&mut world, executor);
    (world, executor, other)
}

fn send_walk(world: &mut World, peer: Peer) -> Job<Answer> {
    world.spawn(peer, async |mut program| {
        let shared = program.shared();
        Ok(value_of(send_call(&mut program, &shared, WALK, X, Bytes::new(), Vec::new(), || {}).await?))
    })
}

fn link_the_lines(world: &mut World, peer: Peer) {
    world.perform(peer, async |program| {
        let mut attempt = program.begin(Mode::Writing);
        (1..LINES).for_each(|nth| put(&mut attempt, nth_line(nth - 1), SPACE_BASE + nth_line(nth)));
        attempt.commit().await.unwrap();
    });
}

#[test]
fn a_slow_call_and_a_younger_section_that_needs_all_its_lines_at_once_both_end() {
    let (mut world, executor, other) = far_apart();
    let call = send_walk(&mut world, executor);
    world.run_for(100 * MILLI);
    let section = world.spawn(other, async |program| {
        let mut attempt = program.begin(Mode::Writing);
        attempt.read(Z, &mut [0; LINES as usize * LINE_BYTES]).await
    });
    assert!(world.run_until(SECOND, |_| call.is_done() && section.is_done()));
    assert_eq!((world.finish(call), world.finish(section)), (Ok(Some(1)), Ok(())));
}

#[test]
fn a_call_asks_at_once_for_all_the_lines_that_an_older_section_has_taken() {
    let (mut world, executor, older) = stage_with(Setup { latency: LATENCY, ..Setup::new(5, 2, 3) });
    let stops = start_executor(&mut world, executor).stops;
    let (mut attempt, _) = open_and_get(&mut world, older, Mode::Writing, Y);
    // Having met a later time, a process gives younger ages.
    write(&mut world, executor, Y + Z, 1);
    let call = send_walk(&mut world, executor);
    assert!(world.run_until(SECOND, |_| stops.get() >= LINES - 4));
    world
        .perform(older, async move |_| attempt.read(Z, &mut [0; LINES as usize * LINE_BYTES]).await.unwrap());
    assert_eq!(world.finish(call), Ok(Some(1)));
    assert!(stops.get() < LINES * 3 / 2, "the call was stopped {} times", stops.get());
}

/// It is not late enough to count as limping, so it keeps everybody's calls.
#[test]
fn an_executor_that_is_a_little_late_holds_up_no_other_programs_call() {
    let (mut world, executor, other) = stage();
    start_executor(&mut world, executor);
    let keep_busy = async |program: Program| while send_bump(program.clone(), || {}).await.is_ok() {};
    world.spawn(other, keep_busy);
    world.limp(&[executor], Limp::Late(85 * MILLI));
    world.run_for(5 * SECOND);
    start_executor(&mut world, other);
    let (began, call) = (world.now(), send_walk(&mut world, other));
    assert_eq!(world.finish(call), Ok(Some(1)));
    let took = world.now() - began;
    holdfast_known::known_issue("limping-seeds", "the call took", || {
        assert!(took <= 2 * SECOND, "the call took {took} µs")
    });
}

/// The executor's word that it keeps a line from a younger section crosses an older one's recall. A try that is queued gives up
/// its other lines, and the oldest must never have to.
#[test]
fn a_section_that_is_older_than_a_call_is_not_queued_behind_it() {
    let (mut world, executor, older) = far_apart();
    let younger = attach(&mut world);
    let (mut attempt, _) = open_and_get(&mut world, older, Mode::Writing, Y);
    // Having met a later time, a process gives younger ages.
    write(&mut world, executor, Y + Z, 1);
    send_walk(&mut world, executor);
    write(&mut world, younger, Y + Z, 2);
    write(&mut world, younger, Y + Z, 3);
    world.intercept(|it| {
        matches!(&it.message, Message::ToHome(_, HomeRequest::Executor(FromExecutor::Orders(_, orders)), _)
            if orders.items().iter().any(|order| matches!(order, Order::Keep(..))))
    });
    world.spawn(younger, async |program| get(&mut program.begin(Mode::Writing), Z).await);
    assert!(world.run_until(SECOND, |world| !world.intercepted().is_empty()));

    let read = world.spawn(older, async move |_| get(&mut attempt, Z).await);
    let is_recall = |it: &Envelope| {
        matches!(&it.message, Message::FromHome(_, HomeReply::Executor(ToExecutor::Events(_, events)), _)
            if events.items().iter().any(|event| matches!(event, Event::Recall { .. })))
    };
    world.run_until_sent(SECOND, is_recall).expect("the older section recalls the line");
    let keep = world.stop_intercepting().remove(0);
    world.intercept(move |it| it.to == older && is_queued(it));
    world.deliver(&keep);
    assert_eq!(world.finish(read), Ok(0));
    assert!(world.intercepted().is_empty(), "the oldest section was queued");
}

#[test]
fn an_executor_gathers_a_list_in_a_few_round_trips() {
    let [unlinked, linked] = [false, true].map(|is_linked| {
        let (mut world, executor, other) = far_apart();
        if is_linked {
            link_the_lines(&mut world, other);
        }
        let (began, call) = (world.now(), send_walk(&mut world, executor));
        assert_eq!(world.finish(call), Ok(Some(1)));
        (world.now() - began) / (2 * LATENCY)
    });
    assert!(linked + LINES / 2 < unlinked, "{linked} round trips, against {unlinked}");
}

#[test]
fn a_try_reads_a_list_in_one_round_trip_and_claims_none_of_it() {
    let (mut world, a, b) = stage();
    link_the_lines(&mut world, a);
    let mut attempt = world.perform(b, async |program| {
        let mut attempt = program.begin(Mode::Writing);
        for nth in 0..LINES / 2 {
            assert_eq!(get(&mut attempt, nth_line(nth)).await, Ok(SPACE_BASE + nth_line(nth + 1)));
        }
        assert_eq!(attempt.footprint().round_trips, 1);
        attempt
    });
    write(&mut world, a, nth_line(LINES - 1), 1);
    put(&mut attempt, X, 1);
    assert_eq!(world.perform(b, async move |_| attempt.commit().await), Ok(()));
}

#[test]
fn a_try_that_has_read_a_line_that_was_sent_ahead_loses_if_that_changes() {
    let (mut world, a, b) = stage();
    link_the_lines(&mut world, a);
    let mut attempt = world.perform(b, async |program| {
        let mut attempt = program.begin(Mode::Writing);
        get(&mut attempt, nth_line(0)).await.unwrap();
        attempt
    });
    write(&mut world, a, nth_line(1), 1);
    let result = world.perform(b, async move |_| {
        assert_eq!(get(&mut attempt, nth_line(1)).await, Ok(SPACE_BASE + nth_line(2)));
        put(&mut attempt, X, 1);
        attempt.commit().await
    });
    assert!(matches!(result, Err(Failure::Conflict(_))), "{result:?}");
}

#[test]
fn a_try_that_walks_through_a_page_does_not_wait_for_its_other_lines() {
    let (mut world, a, b) = stage();
    world.intercept(|envelope| is_decision(envelope, 0) || is_settling(envelope));
    let mut blocker = write_both(&mut world, a);
    world.spawn(a, async move |_| blocker.commit().await);
    world.run_for(20 * MILLI);
    let walk = world.spawn(b, async |program| {
        let mut attempt = program.begin(Mode::Writing);
        for line in 1..40 {
            get(&mut attempt, X + line * LINE_BYTES as u64).await.unwrap();
        }
        attempt.footprint().round_trips
    });
    assert!(world.run_until(100 * MILLI, |_| walk.is_done()));
    assert!(world.finish(walk) <= 4);
}

#[test]
fn nor_does_a_try_wait_for_a_line_that_was_sent_ahead_and_has_been_locked_since() {
    let (mut world, a, b) = stage();
    let elsewhere = Y + LINE_BYTES as u64;
    write(&mut world, a, nth_line(0), SPACE_BASE + nth_line(1));
    write(&mut world, a, nth_line(1), SPACE_BASE + X);
    let (mut attempt, _) = open_and_get(&mut world, b, Mode::Writing, nth_line(0));
    world.intercept(|envelope| is_decision(envelope, 0) || is_settling(envelope));
    let mut blocker = write_both(&mut world, a);
    world.spawn(a, async move |_| blocker.commit().await);
    world.run_for(100 * MILLI);
    write(&mut world, a, elsewhere, 1);
    let walk = world.spawn(b, async move |_| {
        assert_eq!(get(&mut attempt, elsewhere).await, Ok(1));
        get(&mut attempt, nth_line(1)).await
    });
    assert!(world.run_until(SECOND, |_| walk.is_done()));
    assert_eq!(world.finish(walk), Ok(SPACE_BASE + X));
}

/// Each line gets a thread that raises its first word, until the returned flag is set.
fn keep_raising(world: &mut World, peer: Peer) -> Rc<Cell<bool>> {
    let is_over = Rc::new(Cell::new(false));
    for at in (0..LINES).map(nth_line) {
        let is_over = is_over.clone();
        world.spawn(peer, async move |program| {
            while !is_over.get() {
                let body = async |attempt: &mut Try<Program>| {
                    let value = get(attempt, at).await?;
                    attempt.write(at, &(value + 1).to_le_bytes())
                };
                run(&program, Mode::Writing, body).await.unwrap();
            }
        });
    }
    is_over
}

/// Each line has to be taken from its writer, so gathering them all takes several holds.
#[test]
fn a_call_that_gathers_for_longer_than_a_hold_lasts_is_not_starved_by_younger_sections() {
    let (mut world, executor, other) = stage_with(Setup { latency: 20 * MILLI, ..Setup::new(5, 2, 3) });
    let bumper = start_executor(&mut world, executor);
    let call = send_walk(&mut world, executor);
    world.run_for(200 * MILLI);
    let is_over = keep_raising(&mut world, other);
    let began = world.now();
    assert_eq!(world.finish(call), Ok(Some(1)));
    assert!(world.now() - began > 1_500 * MILLI, "it took only {} µs", world.now() - began);
    is_over.set(true);
    assert!(bumper.stops.get() < LINES * 3 / 2, "it has missed {} times", bumper.stops.get());
}

#[test]
fn nor_is_one_whose_every_miss_takes_longer_than_a_failover() {
    let (mut world, executor, other) = stage_with(Setup { latency: 40 * MILLI, ..Setup::new(5, 2, 3) });
    start_executor(&mut world, executor);
    let call = send_walk(&mut world, executor);
    world.run_for(400 * MILLI);
    keep_raising(&mut world, other);
    assert_eq!(world.finish(call), Ok(Some(1)));
}

#[test]
fn a_call_that_is_postponed_again_and_again_does_not_keep_its_lines() {
    let (mut world, executor, other) = stage();
    start_executor(&mut world, executor);
    world.spawn(executor, async |mut program| {
        let shared = program.shared();
        send_call(&mut program, &shared, DITHER, X, Bytes::new(), Vec::new(), || {}).await.map(value_of)
    });
    world.run_for(300 * MILLI);
    // Having met a later time, the process makes sections that are younger than the call.
    write(&mut world, other, Y, 1);
    let began = world.now();
    write(&mut world, other, Z, 1);
    assert!(world.now() - began < 100 * MILLI, "it took {} µs", world.now() - began);
}

/// As all that allocate are while a failover holds up the executor's stock. As sections they would take its busy lines.
#[test]
fn a_call_that_is_postponed_for_two_seconds_stays_with_its_executor() {
    let (mut world, executor, caller) = stage();
    let bumper = start_executor(&mut world, executor);
    bumper.waits_for_room.set(true);
    let call = world.spawn(caller, async |mut program| {
        let shared = program.shared();
        send_call(&mut program, &shared, BUMP, X, Bytes::new(), Vec::new(), || {}).await.map(value_of)
    });
    world.run_for(2 * SECOND);
    assert!(!call.is_done(), "it was declined for waiting");
    bumper.waits_for_room.set(false);
    assert!(world.run_until(100 * MILLI, |_| call.is_done()), "it has not gone on");
    assert_eq!(world.finish(call), Ok(Some(1)));
}

/// That takes 1,024 runs, and an idle executor makes one in 10 ms. No timeout helps here.
#[test]
fn a_call_that_is_postponed_without_end_goes_back_to_its_caller() {
    let (mut world, executor, _) = stage();
    start_executor(&mut world, executor);
    let call = world.spawn(executor, async |mut program| {
        program.timeout = Duration::from_secs(60);
        let shared = program.shared();
        send_call(&mut program, &shared, DITHER, X, Bytes::new(), Vec::new(), || {}).await.map(value_of)
    });
    assert!(world.run_until(11 * SECOND, |_| call.is_done()), "the executor still has the call");
    assert_eq!(world.finish(call), Ok(None));
}

/// Each line that the call needs is locked for twice as long as the one before, so its misses always end just after it has been given up.
#[test]
fn a_call_whose_misses_get_ever_slower_does_not_keep_its_lines_ever_longer() {
    let (mut world, executor, other) = stage();
    world.intercept(|it| is_decision(it, 0) || is_settling(it));
    for nth in 1..=5 {
        world.perform(other, async move |program| {
            let mut attempt = program.begin(Mode::Writing);
            [nth_line(nth), Y + nth_line(nth)].into_iter().for_each(|at| put(&mut attempt, at, 1));
            attempt.commit().await.unwrap();
        });
    }
    start_executor(&mut world, executor);
    let decisions = Vec::from_iter(world.intercepted().iter().filter(|it| is_decision(it, 0)).cloned());
    lost_homes::spawn_raise(&mut world, executor, Vec::from_iter((0..=5).map(nth_line)).leak());
    for (nth, decision) in decisions[..4].iter().enumerate() {
        world.run_for((200 << nth) * MILLI + 50 * MILLI);
        world.deliver(decision);
    }
    world.run_for(10 * MILLI);
    // Having met a later time, the process makes sections that are younger than the call.
    write(&mut world, other, Y, 1);
    let section = world.spawn(other, async |program| {
        run(&program, Mode::Writing, async |attempt| get(attempt, nth_line(0)).await).await
    });
    assert!(world.run_until(P6_BOUND, |_| section.is_done()), "the call keeps a line that is not locked");
    assert_eq!(world.finish(section), Ok(0));
}
