//! Commits whose answers were lost: the outcome is kept for as long as the program has not learnt it, up to a day after its fence.

use std::time::Duration;

use holdfast_client::{Failure, Mode};
use holdfast_sim::world::Death;
use holdfast_sim::{Micros, SECOND, Setup, World, load};
use holdfast_wire::ids::TryId;
use holdfast_wire::outcome::Outcome::{self, Aborted, Committed, Forgotten};
use holdfast_wire::{GroupId, Peer};

use crate::stage::*;

/// A witness counts a day in 150 steps.
pub const QUICK_AGE_STEP: Duration = Duration::from_millis(100);
pub const QUICK_DAY: Micros = 16 * SECOND;

pub fn stage_with_quick_days() -> (World, Peer, Peer) {
    stage_with(Setup { age_step: Some(QUICK_AGE_STEP), ..Setup::new(5, 2, 3) })
}

/// Its steps are so long that `waits` times two quick days take most of one day.
pub fn with_most_of_a_day(waits: u32) -> Setup {
    Setup { age_step: Some(QUICK_AGE_STEP * (2 * waits + 1)), ..Setup::new(5, 2, 3) }
}

fn ask(world: &mut World, peer: Peer, id: TryId) -> Outcome {
    world
        .perform(peer, async move |program| load::outcome(&program, id).await)
        .expect("it asks until it is told")
}

/// Commits a try that home 0 witnesses, and returns its id.
fn commit_at_home_0(world: &mut World, peer: Peer) -> TryId {
    world.perform(peer, async |program| {
        let body = async |attempt: &mut holdfast_client::Try<_>| {
            put(attempt, Z, 1);
            Ok(attempt.id())
        };
        run(&program, Mode::Writing, body).await.expect("home 0 serves")
    })
}

/// Home 1 logs its yes and loses its majority before anybody hears of that. The root and home 0 keep theirs.
fn leave_in_doubt_at_home_1(world: &mut World, peer: Peer) -> TryId {
    let mut attempt = write_both(world, peer);
    let id = attempt.id();
    world.intercept(|envelope| is_yes(envelope) || is_settling(envelope));
    let commit = world.spawn(peer, async move |_| attempt.commit().await);
    world.run_for(SECOND / 10);
    for node in [3, 4] {
        world.kill(Peer::Node(node), Death::PowerLoss);
    }
    world.run_for(2 * SECOND);
    world.stop_intercepting();
    assert_eq!(world.finish(commit), Err(Failure::Unknown));
    id
}

#[test]
pub fn an_outcome_outlasts_a_majority_that_is_away_for_minutes() {
    for keeps_asking in [true, false] {
        let (mut world, a, b) = stage();
        let id = leave_in_doubt_at_home_1(&mut world, a);
        let asking =
            keeps_asking.then(|| world.spawn(a, async move |program| load::outcome(&program, id).await));
        let later = commit_at_home_0(&mut world, a);
        world.run_for(200 * SECOND);
        commit_at_home_0(&mut world, a);
        assert_eq!(ask(&mut world, b, later), Forgotten, "the try in doubt holds back no other");
        world.intercept(move |envelope| envelope.to == a);
        start_all(&mut world, [3, 4]);
        await_whole(&mut world);
        assert_eq!(read(&mut world, b, [X, Y]), Ok([1, 1]));
        assert_eq!(ask(&mut world, b, id), Committed);
        world.stop_intercepting();
        let answer = match asking {
            Some(asking) => world.finish(asking),
            None => Some(ask(&mut world, a, id)),
        };
        assert_eq!(answer, Some(Committed));
    }
}

#[test]
fn the_outcome_of_a_commit_whose_future_was_dropped_is_kept_until_its_owner_has_asked() {
    let (mut world, a, b) = stage();
    let mut attempt = write_both(&mut world, a);
    let id = attempt.id();
    world.perform(a, async move |_| {
        let mut context = std::task::Context::from_waker(std::task::Waker::noop());
        assert!(std::pin::pin!(attempt.commit()).poll(&mut context).is_pending());
        assert_eq!(attempt.check(), Err(Failure::Unknown));
    });
    world.run_for(200 * SECOND);
    commit_at_home_0(&mut world, a);
    assert_eq!(ask(&mut world, a, id), Committed);
    world.run_for(200 * SECOND);
    assert_eq!(ask(&mut world, b, id), Forgotten, "once it is learnt, it is kept no longer than any other");
}

#[test]
fn a_question_whose_future_was_dropped_ends_no_doubt() {
    let (mut world, a, b) = stage();
    let id = leave_in_doubt_at_home_1(&mut world, a);
    start_all(&mut world, [3, 4]);
    await_whole(&mut world);
    world.perform(a, async move |program| {
        let mut context = std::task::Context::from_waker(std::task::Waker::noop());
        assert!(std::pin::pin!(load::outcome(&program, id)).poll(&mut context).is_pending());
    });
    world.run_for(200 * SECOND);
    assert_eq!(ask(&mut world, a, id), Committed);
    world.run_for(200 * SECOND);
    assert_eq!(ask(&mut world, b, id), Forgotten, "once it is learnt, it is kept no longer than any other");
}

#[test]
fn an_outcome_is_kept_until_its_owner_has_asked_and_for_two_minutes_more() {
    let (mut world, a, b) = stage();
    let id = leave_in_doubt_at_home_1(&mut world, a);
    start_all(&mut world, [3, 4]);
    world.run_for(200 * SECOND);
    commit_at_home_0(&mut world, a);
    assert_eq!(ask(&mut world, a, id), Committed);
    world.run_for(120 * SECOND);
    assert_eq!(ask(&mut world, b, id), Committed);
    world.run_for(60 * SECOND);
    assert_eq!(ask(&mut world, b, id), Forgotten);
}

#[test]
fn an_outcome_outlasts_its_owner_being_cut_off_and_fenced_for_most_of_a_day() {
    for (arrives, outcome) in [(true, Committed), (false, Aborted)] {
        let (mut world, a, b) = stage_with(with_most_of_a_day(3));
        let earlier = commit_at_home_0(&mut world, a);
        let mut attempt = write_both(&mut world, a);
        let id = attempt.id();
        world.intercept(move |envelope| if arrives { is_yes(envelope) } else { is_prepare(envelope, 0) });
        let commit = world.spawn(a, async move |_| attempt.commit().await);
        world.run_for(SECOND / 100);
        let links = world.isolate(&[a]);
        assert!(!world.stop_intercepting().is_empty());
        assert_eq!(world.finish(commit), Err(Failure::Unknown));
        world.run_for(2 * QUICK_DAY);
        fail_over(&mut world, 0);
        assert_eq!(ask(&mut world, b, earlier), Committed);
        assert_eq!(ask(&mut world, b, id), outcome);
        world.run_for(2 * QUICK_DAY);

        world.mend(&links);
        commit_at_home_0(&mut world, a);
        world.run_for(2 * QUICK_DAY);
        assert_eq!(ask(&mut world, a, id), outcome);
        world.run_for(QUICK_DAY);
        assert_eq!(ask(&mut world, b, id), Forgotten, "once it is learnt, nothing is kept for it");
    }
}

#[test]
fn an_outcome_lasts_for_a_day_after_the_fence_and_is_then_forgotten() {
    for (arrives, outcome) in [(true, Committed), (false, Aborted)] {
        let (mut world, a, b) = stage_with_quick_days();
        let mut attempt = write_both(&mut world, a);
        let id = attempt.id();
        world.intercept(move |envelope| if arrives { is_yes(envelope) } else { is_prepare(envelope, 0) });
        let commit = world.spawn(a, async move |_| attempt.commit_and_settle().await);
        world.run_for(SECOND / 100);
        let links = world.isolate(&[a]);
        assert!(!world.stop_intercepting().is_empty());
        assert!(world.run_until(10 * SECOND, |world| world.view().unwrap().is_fenced(id.epoch)));
        world.run_for(world.setup.day());
        assert_eq!(ask(&mut world, b, id), outcome);
        world.run_for(QUICK_DAY / 2);
        fail_over(&mut world, 0);
        assert_eq!(ask(&mut world, b, id), Forgotten);
        world.mend(&links);
        assert_eq!(world.finish(commit), Err(Failure::Forgotten));
        assert_eq!(read(&mut world, a, [X, Y]), Ok([u64::from(arrives); 2]));
        let later = commit_at_home_0(&mut world, a);
        assert_eq!(ask(&mut world, b, later), Committed);
    }
}

#[test]
fn an_owners_day_does_not_run_while_its_try_is_undecided() {
    let (mut world, a, _) = stage_with_quick_days();
    let id = leave_in_doubt_at_home_1(&mut world, a);
    let links = world.isolate(&[a]);
    world.run_for(3 * QUICK_DAY);
    start_all(&mut world, [3, 4]);
    await_whole(&mut world);
    world.run_for(QUICK_DAY / 2);
    world.mend(&links);
    assert_eq!(ask(&mut world, a, id), Committed);
}

/// As in `hf_run` with a long timeout.
#[test]
fn a_commit_that_waits_for_most_of_a_day_gets_its_answer() {
    let setup = with_most_of_a_day(1);
    let (mut world, a, _) = stage_with(setup);
    world.intercept(is_yes);
    let commit = world.spawn(a, async move |mut program| {
        program.timeout = Duration::from_secs(3600);
        let mut attempt = program.begin(Mode::Writing);
        put(&mut attempt, X, 1);
        attempt.commit().await
    });
    world.run_for(SECOND / 100);
    let links = world.isolate(&[a]);
    assert!(!world.stop_intercepting().is_empty());
    world.run_for(2 * QUICK_DAY);
    world.mend(&links);
    assert_eq!(world.finish(commit), Ok(()));
}

#[test]
fn a_fenced_compute_node_that_has_not_heard_of_it_lets_nothing_be_forgotten() {
    let (mut world, a, b) = stage();
    let id = commit_at_home_0(&mut world, a);
    world.intercept(move |envelope| {
        envelope.to == a
            || envelope.from == a && matches!(envelope.message, holdfast_wire::Message::ToRoot(_))
    });
    world.run_for(200 * SECOND);
    assert_eq!(ask(&mut world, b, id), Committed);
}

#[test]
fn an_order_to_force_the_witness_on_makes_it_forget_no_commit() {
    // Home 1 is on nodes 5 to 7, which hold nothing else.
    let (mut world, a, _) = stage_with(Setup::new(10, 2, 3));
    let name_and_commit = async |program| {
        let body = async |attempt: &mut holdfast_client::Try<_>| {
            put(attempt, Y, 1);
            let id = attempt.id();
            put(attempt, X, 1);
            Ok(id)
        };
        run(&program, Mode::Writing, body).await.expect("both homes serve")
    };
    world.kill(Peer::Node(7), Death::PowerLoss);
    let id = world.perform(a, name_and_commit);
    assert_eq!(id.witness, 1);
    world.run_for(SECOND);
    for node in [5, 6] {
        world.kill(Peer::Node(node), Death::PowerLoss);
    }
    world.start(7);
    world.run_for(2 * SECOND);
    world.order_force(GroupId::Home(1), &[0, 1, 2, 3, 4, 7]);
    world.run_for(2 * SECOND);
    start_all(&mut world, [5, 6]);
    await_whole(&mut world);

    let asker = world.attach();
    assert_eq!(read(&mut world, asker, [X, Y]), Ok([1, 1]));
    assert_eq!([ask(&mut world, asker, id), ask(&mut world, asker, id)], [Committed; 2]);
    let later = world.perform(asker, name_and_commit);
    let unused = TryId { serial: later.serial + 1, ..later };
    assert_eq!([ask(&mut world, asker, later), ask(&mut world, asker, unused)], [Committed, Aborted]);
}

#[test]
fn a_fence_that_neither_owner_nor_witness_has_heard_of_lets_nothing_be_forgotten() {
    // The root is on nodes 0 to 2, and home 1 on the other three.
    let (mut world, a, b) = stage_with(Setup::new(6, 2, 3).on_machines(3));
    let id = world.perform(a, async |program| {
        let body = async |attempt: &mut holdfast_client::Try<_>| {
            put(attempt, Y, 1);
            Ok(attempt.id())
        };
        run(&program, Mode::Writing, body).await.expect("home 1 serves")
    });
    world.run_for(SECOND);
    let links = world.isolate(&[a, Peer::Node(3), Peer::Node(4), Peer::Node(5)]);
    world.run_for(200 * SECOND);
    assert!(world.view().unwrap().is_fenced(id.epoch));
    world.mend(&links);
    await_whole(&mut world);
    assert_eq!(ask(&mut world, b, id), Committed);
}
