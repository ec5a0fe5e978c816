//! What a coordinator makes of votes that come twice, late or never, and what it tells witnesses afterwards.

use holdfast_client::{Failure, Mode};
use holdfast_sim::world::{Death, Envelope};
use holdfast_sim::{MILLI, SECOND, Setup, World, load};
use holdfast_wire::ids::TryKey;
use holdfast_wire::message::{Acks, Refusal, Vote};
use holdfast_wire::outcome::Outcome;
use holdfast_wire::{GroupId, Peer};

use crate::stage::*;

#[test]
fn a_yes_needs_reports_from_a_quorum_of_different_nodes() {
    let (mut world, a, _) = stage();
    world.intercept(is_yes);
    let job = world.spawn(a, async |program| {
        let mut attempt = program.begin(Mode::Writing);
        put(&mut attempt, X, 1);
        attempt.commit().await
    });
    world.run_for(20 * MILLI);
    let reports: Vec<_> = world.stop_intercepting().into_iter().filter(is_logged_yes).collect();
    assert_eq!(reports.len(), 3);
    (0..3).for_each(|_| world.deliver(&reports[0]));
    world.run_for(MILLI);
    assert!(!job.is_done());
    world.deliver(&reports[1]);
    world.run_for(MILLI);
    assert!(job.is_done());
}

#[test]
fn the_witness_tells_of_a_commit_whose_votes_were_lost() {
    let (mut world, a, _) = stage();
    let attempt = write_both(&mut world, a);
    world.intercept(is_yes);
    assert_eq!(commit(&mut world, a, attempt), Ok(()));
}

#[test]
fn a_prepare_that_is_a_little_late_is_not_given_up() {
    let (mut world, a, _) = stage();
    let mut attempt = write_both(&mut world, a);
    world.intercept(|envelope| is_prepare(envelope, 1));
    let job = world.spawn(a, async move |_| attempt.commit().await);
    let timeout = world.setup.layout.timing.settle_ms * MILLI;
    assert!(world.run_until_sent(timeout * 3 / 4, is_settling).is_none());
    world.stop_intercepting().iter().for_each(|prepare| world.deliver(prepare));
    assert_eq!(world.finish(job), Ok(()));
}

#[test]
fn a_silent_witness_is_asked_again_but_not_flooded() {
    let (mut world, a, _) = stage();
    let attempt = write_both(&mut world, a);
    world.intercept(|envelope| is_yes(envelope) || asks_witness(envelope));
    assert_eq!(commit(&mut world, a, attempt), Err(Failure::Unknown));
    let asks = world.stop_intercepting().into_iter().filter(asks_witness).count();
    assert!((10..100).contains(&asks), "{asks} in 10 s");
}

#[test]
fn a_commit_without_a_stamp_fails_by_its_deadline() {
    let (mut world, a, _) = stage();
    world.intercept(is_stamp);
    let attempt = write_both(&mut world, a);
    assert_eq!(commit(&mut world, a, attempt), Err(Failure::Unavailable(GroupId::Root)));
}

#[test]
fn a_lost_home_fails_only_the_tries_that_need_it() {
    // Homes 1 and 2 are on nodes 3 to 8.
    let (mut world, a, _) = stage_with(Setup::new(9, 3, 3).on_machines(3));
    let lost_too = 2 * Y;
    let mut with_lost_witness = |at| {
        world.perform(a, async move |program| {
            let mut attempt = program.begin(Mode::Writing);
            attempt.zero(lost_too / Z, 1).unwrap();
            attempt.retry().await.unwrap();
            assert_eq!(attempt.id().witness, 2);
            put(&mut attempt, at, 1);
            attempt
        })
    };
    let [elsewhere, on_lost_home] = [X, Y].map(&mut with_lost_witness);
    (3..9).for_each(|node| world.kill(Peer::Node(node), Death::Killed));
    world.run_for(100 * MILLI);

    // The next try will pick another witness.
    let began = world.now();
    assert_eq!(commit(&mut world, a, elsewhere), Err(Failure::Conflict(None)));
    assert!(world.now() - began < SECOND);
    assert!(matches!(commit(&mut world, a, on_lost_home), Err(Failure::Unavailable(GroupId::Home(_)))));
}

#[test]
fn a_commit_that_a_fence_aborted_says_so() {
    let (mut world, a, _) = stage();
    let mut attempt = write_both(&mut world, a);
    world.intercept(|envelope| is_prepare(envelope, 1) || asks_witness(envelope));
    let job = world.spawn(a, async move |_| attempt.commit().await);
    world.run_for(10 * MILLI);
    world.pause(a);
    world.run_for(5 * SECOND);
    world.resume(a);
    world.run_for(SECOND);
    world.stop_intercepting();
    assert_eq!(world.finish(job), Err(Failure::Fenced));
}

#[test]
fn a_late_refusal_of_an_earlier_epoch_does_not_end_the_present_one() {
    let (mut world, a, _) = stage();
    world.pause(a);
    world.run_for(5 * SECOND);
    world.resume(a);
    world.run_for(SECOND);
    world.perform(a, async |program| load::join(&program).await);
    let attempt = write_both(&mut world, a);
    let refusal = forged_vote(0, TryKey { epoch: 1, order: 1, tag: 0 }, Vote::No(Refusal::Fenced(1)));
    world.deliver(&Envelope { from: Peer::Node(0), to: a, message: refusal });
    assert_eq!(commit(&mut world, a, attempt), Ok(()));
}

fn next_acks(world: &mut World, from: Peer, within: u64) -> Option<Acks> {
    let envelope = world.run_until_sent(within, move |envelope| {
        envelope.from == from && is_acknowledgement(envelope) && is_to_home(envelope, 0)
    });
    envelope.as_ref().and_then(acks_in).cloned()
}

#[test]
fn an_idle_coordinator_stops_repeating_itself_and_carries_on_where_it_was() {
    let (mut world, a, _) = stage();
    write(&mut world, a, X, 1);
    world.intercept(|envelope| acks_in(envelope).is_some());
    world.run_for(200 * SECOND);
    let repeats = world.stop_intercepting().len();
    assert!((5..50).contains(&repeats), "{repeats}");
    assert_eq!(next_acks(&mut world, a, 30 * SECOND), None);
    write(&mut world, a, X, 2);
    let ended = next_acks(&mut world, a, 30 * SECOND).expect("there is news").ended;
    assert!(ended.contains(0) && ended.contains(1));
}

#[test]
fn a_try_in_doubt_is_acknowledged_once_it_is_known_even_long_after_a_fence() {
    let (mut world, a, _) = stage();
    let mut attempt = write_both(&mut world, a);
    let id = attempt.id();
    world.intercept(|envelope| is_yes(envelope) || asks_witness(envelope));
    assert_eq!(commit(&mut world, a, attempt), Err(Failure::Unknown));
    world.stop_intercepting();
    world.pause(a);
    world.run_for(5 * SECOND);
    world.resume(a);
    world.run_for(200 * SECOND);
    world.intercept(|envelope| acks_in(envelope).is_some());
    let outcome = world.perform(a, async move |program| load::outcome(&program, id).await);
    assert_eq!(outcome, Some(Outcome::Committed));
    // The program may exit now.
    let sent = world.stop_intercepting();
    assert!(
        sent.iter().filter_map(acks_in).any(|acks| acks.epoch == id.epoch && acks.ended.contains(id.serial))
    );
}

#[test]
fn acknowledgements_for_an_epoch_that_has_not_begun_are_ignored() {
    let (mut world, a, _) = stage();
    write(&mut world, a, X, 1);
    let ended = next_acks(&mut world, a, 30 * SECOND).expect("there is news").ended;
    let acks =
        Acks { epoch: world.view().unwrap().next_epoch, expired: ended.clone(), ended, doubted: [].into() };
    let message = forged_acks(0, acks);
    world.deliver(&Envelope { from: a, to: Peer::Node(0), message });
    world.run_for(2 * SECOND);
    let newcomer = world.attach();
    world.perform(newcomer, async |program| load::join(&program).await);
    let attempt = write_both(&mut world, newcomer);
    assert_eq!(commit(&mut world, newcomer, attempt), Ok(()));
}

#[test]
fn a_commit_that_the_witness_told_of_is_acknowledged() {
    let (mut world, a, _) = stage();
    let mut attempt = write_both(&mut world, a);
    let serial = attempt.id().serial;
    world.intercept(is_yes);
    assert_eq!(commit(&mut world, a, attempt), Ok(()));
    world.run_for(SECOND);
    assert!(next_acks(&mut world, a, 30 * SECOND).is_some_and(|acks| acks.ended.contains(serial)));
}

/// The leaders have enacted the decision, and their logs may not have it until the next tick.
#[test]
fn a_commit_counts_once_if_all_who_know_its_decision_die_before_it_is_logged() {
    let victims: [&[_]; 3] = [&[0], &[0, 2], &[0, 1, 2, 3, 4]];
    for (victims, wait) in victims.into_iter().flat_map(|it| [1, 5, 12, 24].map(|ms| (it, ms * MILLI))) {
        let (mut world, a, b) = stage();
        let added = world.perform(a, async |program| {
            run(&program, Mode::Writing, async |it| [X, Y].into_iter().try_for_each(|at| it.add(at, 1))).await
        });
        assert_eq!(added, Ok(()));
        world.run_for(wait);
        world.kill(a, Death::PowerLoss);
        victims.iter().for_each(|&node| world.kill(Peer::Node(node), Death::PowerLoss));
        start_all(&mut world, victims.iter().copied());
        await_whole(&mut world);
        assert_eq!(read(&mut world, b, [X, Y]), Ok([1, 1]), "{victims:?} died after {wait} us");
    }
}
