//! How a try ends: by committing, by confirming what it read, or by waiting for a change.

use std::cell::Cell;
use std::pin::pin;
use std::rc::Rc;
use std::task::{Context, Waker};
use std::time::Duration;

use holdfast_client::{Failure, Mode, Try};
use holdfast_sim::world::Program;
use holdfast_sim::{MILLI, SECOND, World};
use holdfast_wire::message::MAX_TRY_BYTES;
use holdfast_wire::{Peer, Time};

use crate::stage::*;

/// Makes the try invalid, as a program's mistake does.
fn misuse(attempt: &mut Try<Program>) -> Failure {
    attempt.add(X + 1, 1).expect_err("the address is odd")
}

/// The first try of a blind write.
fn try_to_write(world: &mut World, peer: Peer, at: u64) -> Result<(), Failure> {
    world.perform(peer, async move |program| {
        let mut attempt = program.begin(Mode::Writing);
        put(&mut attempt, at, 7);
        attempt.commit().await
    })
}

#[test]
fn a_try_that_has_failed_commits_nothing() {
    let (mut world, a, b) = stage();
    let mut attempt = write_both(&mut world, a);
    let failure = misuse(&mut attempt);
    assert_eq!(commit(&mut world, a, attempt), Err(failure));
    assert_eq!(read(&mut world, b, [X, Y]), Ok([0, 0]));
}

#[test]
fn a_try_commits_only_once() {
    let (mut world, a, b) = stage();
    world.perform(a, async |program| {
        let mut attempt = program.begin(Mode::Writing);
        attempt.add(X, 1).unwrap();
        assert_eq!(attempt.commit().await, Ok(()));
        assert!(matches!(attempt.commit().await, Err(Failure::Invalid(_))));
    });
    assert_eq!(read(&mut world, b, [X]), Ok([1]));
}

#[test]
fn a_reader_that_has_committed_reads_no_more() {
    let (mut world, a, _) = stage();
    let (mut reader, _) = open_and_get(&mut world, a, Mode::ReadOnly, X);
    world.perform(a, async move |_| {
        assert!(reader.read_pinned(X, &mut [0]));
        reader.commit().await.unwrap();
        assert!(!reader.read_pinned(X, &mut [0]));
    });
}

#[test]
fn a_reader_of_a_fenced_epoch_does_not_commit() {
    let (mut world, a, _) = stage();
    let (reader, _) = open_and_get(&mut world, a, Mode::ReadOnly, X);
    world.pause(a);
    world.run_for(5 * SECOND);
    world.resume(a);
    world.run_for(SECOND);
    assert_eq!(commit(&mut world, a, reader), Err(Failure::Fenced));
}

#[test]
fn a_try_of_many_writes_that_are_too_much_together_is_refused() {
    let (mut world, a, _) = stage();
    world.intercept(|envelope| is_prepare(envelope, 0) || is_prepare(envelope, 1));
    let result = world.perform(a, async |program| {
        let mut attempt = program.begin(Mode::Writing);
        let half = vec![1; MAX_TRY_BYTES / 2 + 1];
        attempt.write(0, &half).and_then(|()| attempt.write(1 << 30, &half)).unwrap();
        attempt.commit().await
    });
    assert!(matches!(result, Err(Failure::Invalid(_))), "{result:?}");
    assert_eq!(world.intercepted().len(), 0);
}

#[test]
fn a_commit_that_is_not_awaited_leaves_the_outcome_unknown() {
    let (mut world, a, _) = stage();
    let mut attempt = write_both(&mut world, a);
    // The thread stays, since the answer will wake it.
    let state = Rc::new(Cell::new(Ok(())));
    let seen = state.clone();
    world.spawn(a, async move |_| {
        assert!(pin!(attempt.commit()).poll(&mut Context::from_waker(Waker::noop())).is_pending());
        seen.set(attempt.check());
        std::future::pending::<()>().await
    });
    world.run_for(SECOND);
    assert_eq!(state.get(), Err(Failure::Unknown));
}

#[test]
fn a_blind_write_that_lost_waits_its_turn() {
    let (mut world, a, b) = stage();
    let holder = write_both(&mut world, b);
    world.intercept(move |envelope| envelope.from == b && is_decision(envelope, 0));
    assert_eq!(commit(&mut world, b, holder), Ok(()));
    let tries = world.perform(a, async |program| {
        let mut tries = 0;
        let body = async |attempt: &mut Try<Program>| {
            tries += 1;
            attempt.write(X, &[2])
        };
        run(&program, Mode::Writing, body).await.map(|()| tries)
    });
    assert_eq!(tries, Ok(2));
}

#[test]
fn a_retry_gives_up_its_claims_when_it_commits() {
    for writes in [false, true] {
        let (mut world, a, b) = stage();
        let (mut attempt, _) = open_and_get(&mut world, a, Mode::Writing, X);
        write(&mut world, b, X, 1);
        let _kept = world.perform(a, async move |_| {
            put(&mut attempt, X, 1);
            assert_eq!(attempt.commit().await, Err(Failure::Conflict(Some(X))));
            attempt.retry().await.unwrap();
            // It claims X, and either writes nothing, or never looks at X and writes at the other home.
            if writes {
                attempt.prefetch(&[(X, 8)]).await.unwrap();
                put(&mut attempt, Y, 1);
            } else {
                get(&mut attempt, X).await.unwrap();
            }
            attempt.commit().await.unwrap();
            attempt
        });
        world.run_for(50 * MILLI);
        assert_eq!(try_to_write(&mut world, b, X), Ok(()));
    }
}

#[test]
fn a_mistake_that_came_from_stale_reads_becomes_a_conflict() {
    for is_stale in [false, true] {
        let (mut world, a, b) = stage();
        let (mut attempt, _) = open_and_get(&mut world, a, Mode::Writing, X);
        let mistake = misuse(&mut attempt);
        if is_stale {
            write(&mut world, b, X, 1);
        }
        // Longer than the timeout of the call that read.
        world.run_for(11 * SECOND);
        let (confirmed, state) =
            world.perform(a, async move |_| (attempt.confirm_current().await, attempt.check()));
        let conflict = Err(Failure::Conflict(Some(X)));
        assert_eq!((confirmed, state), if is_stale { (conflict, conflict) } else { (Ok(()), Err(mistake)) });
    }
}

#[test]
fn a_try_that_has_lost_is_not_confirmed_and_does_not_wait() {
    let (mut world, a, _) = stage();
    let (mut attempt, _) = open_and_get(&mut world, a, Mode::Writing, X);
    let lost = attempt.fail(Failure::Conflict(Some(Z)));
    world.perform(a, async move |_| {
        assert_eq!(attempt.confirm_current().await, Err(lost));
        assert_eq!(attempt.wait_for_change(Duration::from_secs(1)).await, Err(lost));
    });
}

#[test]
fn a_confirmation_that_falls_short_confirms_nothing() {
    let (mut world, a, _) = stage();
    let (mut attempt, _) = open_and_get(&mut world, a, Mode::Writing, X);
    world.intercept(is_confirmation);
    let job = world.spawn(a, async move |_| attempt.confirm_current().await);
    assert!(world.run_until(SECOND, |world| !world.intercepted().is_empty()));
    let mut answer = world.stop_intercepting().remove(0);
    let until = confirmed_until_mut(&mut answer);
    *until = until.at_most(Time::of_stamp(1));
    world.deliver(&answer);
    assert_eq!(world.finish(job), Err(Failure::Conflict(None)));
}

#[test]
fn a_wait_lasts_until_the_change_or_its_own_timeout() {
    for mode in [Mode::Writing, Mode::ReadOnly] {
        let (mut world, a, b) = stage();
        write(&mut world, b, X, 1);
        let (mut attempt, _) = open_and_get(&mut world, a, mode, X);
        // This is longer than a call's timeout.
        let timeout = Duration::from_secs(15);
        let began = world.now();
        let mut attempt = world.perform(a, async move |_| {
            assert_eq!(attempt.wait_for_change(timeout).await, Ok(false));
            attempt
        });
        assert_eq!((world.now() - began) / SECOND, timeout.as_secs());

        let job = world.spawn(a, async move |_| {
            assert_eq!(attempt.wait_for_change(timeout).await, Ok(true));
            assert!(matches!(attempt.check(), Err(Failure::Conflict(_))));
            attempt.retry().await.unwrap();
            assert!(attempt.claimant().is_none(), "it has not lost to anybody");
        });
        world.run_for(3 * SECOND);
        assert!(!job.is_done());
        write(&mut world, b, X, 2);
        assert!(world.run_until(100 * MILLI, |_| job.is_done()));
    }
}

#[test]
fn a_wait_sees_a_change_that_came_before_it() {
    for mode in [Mode::Writing, Mode::ReadOnly] {
        let (mut world, a, b) = stage();
        let (mut attempt, _) = open_and_get(&mut world, a, mode, X);
        write(&mut world, b, X, 1);
        write(&mut world, a, Z, 1);
        let waited = world.perform(a, async move |_| attempt.wait_for_change(Duration::from_secs(5)).await);
        assert_eq!(waited, Ok(true));
    }
}

#[test]
fn a_try_cannot_wait_unless_it_knows_all_that_it_read() {
    for bytes in [0, 260 << 20] {
        let (mut world, a, _) = stage();
        let waited = world.perform(a, async move |program| {
            let mut reader = program.begin(Mode::ReadOnly);
            let mut part = vec![0; 4 << 20];
            for at in (0..bytes).step_by(part.len()) {
                reader.read(at, &mut part).await.unwrap();
            }
            reader.wait_for_change(Duration::from_secs(1)).await
        });
        assert!(matches!(waited, Err(Failure::Invalid(_))), "{waited:?}");
    }
}

#[test]
fn many_small_writes_to_a_page_leave_the_bytes_between_them() {
    let (mut world, a, b) = stage();
    let fill = async |attempt: &mut Try<Program>| attempt.write(X, &[1; 512]);
    let scatter =
        async |attempt: &mut Try<Program>| (0..256).try_for_each(|nth| attempt.write(2 * nth, &[2]));
    world.perform(a, async move |program| {
        run(&program, Mode::Writing, fill).await.unwrap();
        run(&program, Mode::Writing, scatter).await.unwrap();
    });
    assert_eq!(read(&mut world, b, [0, 504, 512]), Ok([0x0102_0102_0102_0102, 0x0102_0102_0102_0102, 0]));
}
