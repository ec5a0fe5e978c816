//! With cells, only one of a commit's prepares waits for its stamp. The others go ahead, and take their locks.

use holdfast_client::{Failure, Mode, Try};
use holdfast_sim::world::{Envelope, Job, Program};
use holdfast_sim::{MILLI, SECOND, Setup, World};
use holdfast_wire::Peer;

use crate::fences::is_fenced;
use crate::stage::*;

/// The first program has a try that has read [`X`] and [`Y`], and has written 1 to both.
fn stage_transfer(mut setup: Setup) -> (World, Peer, Peer, Try<Program>) {
    setup.layout.cells = 3;
    let (mut world, a, b) = stage_with(setup);
    let attempt = world.perform(a, async |program| {
        let mut attempt = program.begin(Mode::Writing);
        for word in [X, Y] {
            get(&mut attempt, word).await.unwrap();
            put(&mut attempt, word, 1);
        }
        attempt
    });
    (world, a, b, attempt)
}

fn trails(envelope: &Envelope) -> bool {
    prepare_in(envelope).is_some_and(|prepare| prepare.trails)
}

/// Returns once one home has said yes, while the root's stamps are lost.
fn commit_without_stamps(
    world: &mut World,
    peer: Peer,
    mut attempt: Try<Program>,
) -> Job<Result<(), Failure>> {
    world.intercept(is_stamp);
    let job = world.spawn(peer, async move |_| attempt.commit().await);
    assert!(world.run_until_sent(90 * MILLI, is_yes).is_some(), "no prepare went ahead of the stamp");
    job
}

#[test]
fn a_commit_lacks_one_vote_until_it_has_its_stamp() {
    let (mut world, a, b, attempt) = stage_transfer(Setup::new(9, 3, 3));
    let job = commit_without_stamps(&mut world, a, attempt);
    assert!(world.run_until_sent(100 * MILLI, trails).is_none() && !job.is_done());
    world.stop_intercepting();
    assert_eq!(world.finish(job), Ok(()));
    assert_eq!(read(&mut world, b, [X, Y]), Ok([1, 1]));
}

#[test]
fn a_commit_whose_stamp_never_comes_is_aborted_and_frees_its_lines() {
    let (mut world, a, b, attempt) = stage_transfer(Setup::new(9, 3, 3));
    let began = world.now();
    let job = commit_without_stamps(&mut world, a, attempt);
    assert_eq!(world.finish(job), Err(Failure::Conflict(None)));
    world.stop_intercepting();
    assert_eq!(read(&mut world, b, [X, Y]), Ok([0, 0]));
    assert!(world.now() < began + SECOND);
}

#[test]
fn one_whose_stamp_comes_after_a_slow_failover_commits() {
    let (mut world, a, _, attempt) = stage_transfer(Setup::new(9, 3, 3));
    let job = commit_without_stamps(&mut world, a, attempt);
    world.run_for(700 * MILLI);
    world.stop_intercepting();
    let result = world.finish(job);
    holdfast_known::known_issue("late-stamp-costs-try", "Conflict", || assert_eq!(result, Ok(())));
}

/// The other home's no is lost, so only the root tells it of the fence.
#[test]
fn a_sleeper_that_commits_after_its_fence_never_sends_its_last_prepare() {
    let (mut world, a, b, mut attempt) =
        stage_transfer(Setup { ages_prepares: false, ..Setup::new(9, 3, 3) });
    let paused_at = world.now();
    world.pause(a);
    assert!(world.run_until(10 * SECOND, is_fenced));
    world.intercept(|it| trails(it) || vote_in(it).is_some());
    world.thaw(a, paused_at);
    let job = world.spawn(a, async move |_| attempt.commit().await);
    let is_any_prepare = |it: &Envelope| is_prepare(it, 0) || is_prepare(it, 1);
    assert!(world.run_until_sent(90 * MILLI, is_any_prepare).is_some(), "no prepare went ahead of the stamp");
    assert_eq!(world.finish(job), Err(Failure::Fenced));
    // The stamps of its next epoch must not release it either.
    write(&mut world, a, Z, 1);
    assert!(!world.stop_intercepting().iter().any(trails));
    assert_eq!(read(&mut world, b, [X, Y]), Ok([0, 0]));
}
