//! Only a call whose answer is in doubt outlasts its timeout.

use std::time::Duration;

use holdfast_client::{Failure, Mode, Try};
use holdfast_sim::{MILLI, Micros, SECOND, World};
use holdfast_wire::{GroupId, Peer};

use crate::stage::*;

pub const TIMEOUT: Micros = 300 * MILLI;
/// Deadlines are looked at now and then.
const SLACK: Micros = 30 * MILLI;

fn cut_off(world: &mut World, peer: Peer) {
    world.cut(&Vec::from_iter(
        world.nodes().flat_map(|node| [(peer, Peer::Node(node)), (Peer::Node(node), peer)]),
    ));
}

/// What a read returns under the short timeout, and when.
pub async fn hurried_read(mut program: holdfast_sim::world::Program) -> (Result<u64, Failure>, Micros) {
    program.timeout = Duration::from_micros(TIMEOUT);
    (get(&mut program.begin(Mode::Writing), Z).await, program.true_time())
}

#[test]
fn a_call_that_is_made_just_after_a_pause_times_out_as_usual() {
    let (mut world, a, _) = stage();
    cut_off(&mut world, a);
    world.pause(a);
    world.run_for(2 * SECOND);
    world.resume(a);
    let began = world.now();
    let (result, ended) = world.perform(a, hurried_read);
    assert_eq!(result, Err(Failure::Unavailable(GroupId::Root)));
    assert!((TIMEOUT..TIMEOUT + SLACK).contains(&(ended - began)), "it took {} us", ended - began);
}

/// The cluster had no chance to answer, so the try is to be retried.
#[test]
fn one_that_slept_through_its_timeout_ends_at_once_and_blames_no_home() {
    let (mut world, a, _) = stage();
    cut_off(&mut world, a);
    let job = world.spawn(a, hurried_read);
    world.run_for(MILLI);
    world.pause(a);
    world.run_for(2 * SECOND);
    world.resume(a);
    let resumed = world.now();
    let (result, ended) = world.finish(job);
    assert_eq!(result, Err(Failure::Conflict(None)));
    assert!(ended - resumed < SLACK, "it took {} us more", ended - resumed);
}

#[test]
fn but_a_commit_that_is_in_doubt_gets_time_to_learn_its_outcome() {
    let (mut world, a, _) = stage();
    world.intercept(move |it| it.to == a && is_yes(it));
    let job = world.spawn(a, async |mut program| {
        program.timeout = Duration::from_micros(TIMEOUT);
        let mut attempt = program.begin(Mode::Writing);
        put(&mut attempt, X, 1);
        attempt.commit().await
    });
    world.run_for(20 * MILLI);
    world.pause(a);
    world.run_for(2 * SECOND);
    assert!(!world.stop_intercepting().is_empty());
    world.resume(a);
    assert_eq!(world.finish(job), Ok(()));
}

#[test]
fn a_read_with_a_short_timeout_behind_a_slow_section_does_not_blame_the_home() {
    let (mut world, a, b) = stage();
    let _slow = crate::regressions::slow_section(&mut world, b, a, [X]);
    let read = world.perform(a, async |mut program| {
        program.timeout = Duration::from_millis(100);
        get(&mut program.begin(Mode::Writing), X).await
    });
    assert!(matches!(read, Err(Failure::Conflict(_))), "{read:?}");
}

/// The stamp takes most of the timeout. To call that a conflict would have the section run again, and end the same way, for ever.
#[test]
fn a_section_whose_timeout_is_too_short_for_its_stamp_and_its_first_read_ends() {
    let setup =
        holdfast_sim::Setup { latency: 40 * MILLI, jitter: false, ..holdfast_sim::Setup::new(5, 2, 3) };
    let (mut world, a, _) = stage_with(setup);
    let ends = (100..400).step_by(20).map(|timeout_ms| {
        let section = world.spawn(a, async move |mut program| {
            program.timeout = Duration::from_millis(timeout_ms);
            run(&program, Mode::Writing, async |attempt| get(attempt, Z + timeout_ms * 4096).await).await
        });
        assert!(world.run_until(5 * SECOND, |_| section.is_done()), "with {timeout_ms} ms it still runs");
        world.finish(section)
    });
    let ends = Vec::from_iter(ends);
    assert!(ends.iter().any(|it| matches!(it, Err(Failure::Unavailable(GroupId::Home(_))))), "{ends:?}");
    assert_eq!(ends.last(), Some(&Ok(0)));
}

/// Nor may a later fetch be excused for ever, be it of a word that no try has read before, or of a range that takes several.
#[test]
fn so_does_one_that_fetches_more_than_once() {
    let setup =
        holdfast_sim::Setup { latency: 40 * MILLI, jitter: false, ..holdfast_sim::Setup::new(5, 2, 3) };
    let (mut world, a, _) = stage_with(setup);
    for (stride, pages) in [(0, 1), (4096, 1), (0, 40), (0, 4200)] {
        for timeout_ms in (90..300).step_by(30) {
            let section = world.spawn(a, async move |mut program| {
                program.timeout = Duration::from_millis(timeout_ms);
                let mut start = (timeout_ms + pages * 300 + stride) << 16;
                let body = async |attempt: &mut Try<_>| {
                    start += stride;
                    get(attempt, start).await?;
                    attempt.read(start + Y, &mut vec![0; pages as usize * 4096]).await
                };
                run(&program, Mode::Writing, body).await
            });
            let has_ended = world.run_until(5 * SECOND, |_| section.is_done());
            assert!(has_ended, "with {timeout_ms} ms, {pages} pages and a stride of {stride} it still runs");
        }
    }
}
