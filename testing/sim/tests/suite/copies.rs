//! Copies of one program, resumed from a snapshot of its memory. `--copies` tries the same at random.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::pin::pin;
use std::rc::Rc;
use std::task::{Context, Waker};

use holdfast_client::{Failure, Mode, Try};
use holdfast_sim::world::{Death, Envelope, Program, Snapshot};
use holdfast_sim::{MILLI, Micros, SECOND, Setup, World, load};
use holdfast_wire::ids::{TryId, TryName};
use holdfast_wire::message::RootRequest;
use holdfast_wire::outcome::Outcome;
use holdfast_wire::space::PAGE_BYTES;
use holdfast_wire::{Message, Peer};

use crate::doubts::{QUICK_DAY, stage_with_quick_days};
use crate::stage::*;

/// How each copy's commit ended. The original is copy 0.
type Results = Rc<RefCell<BTreeMap<u64, Result<(), Failure>>>>;

/// Where a copy writes: a word on each home.
fn words_of(copy: u64) -> [u64; 2] {
    [X, Y].map(|word| word + (copy + 2) * PAGE_BYTES as u64)
}

/// A program with an open try, which has its stamp and its id. A moment later it writes its words, and commits.
fn about_to_commit() -> (World, Peer, Snapshot, Results) {
    about_to_commit_in(stage().0)
}

fn about_to_commit_in(mut world: World) -> (World, Peer, Snapshot, Results) {
    let (results, is_ready) = (Results::default(), Rc::new(RefCell::new(false)));
    let (its_results, its_readiness) = (results.clone(), is_ready.clone());
    let original = world.attach_copyable(1, 1, async move |program, _| {
        load::join(&program).await;
        let mut attempt = program.begin(Mode::Writing);
        get(&mut attempt, X).await.unwrap();
        assert_eq!(attempt.id().witness, 0);
        get(&mut attempt, Y).await.unwrap();
        program.sleep(5 * MILLI).await;
        its_readiness.replace(true);
        program.sleep(20 * MILLI).await;
        words_of(program.copy()).into_iter().for_each(|word| put(&mut attempt, word, 1));
        let result = attempt.commit().await;
        its_results.borrow_mut().insert(program.copy(), result);
    });
    assert!(world.run_until(SECOND, |_| *is_ready.borrow()));
    let snapshot = world.take_snapshot(original);
    (world, original, snapshot, results)
}

fn number(peer: Peer) -> u64 {
    let Peer::Compute(number) = peer else { unreachable!() };
    number
}

fn read_words(world: &mut World, copy: u64) -> [u64; 2] {
    let reader = world.attach();
    read(world, reader, words_of(copy)).unwrap()
}

/// The copy gets the stamp for its commit before its first beat gives it away. Its prepares, to so many homes, are held back and
/// returned. What `is_lost` stays so afterwards.
pub fn resume_until_it_prepares(
    world: &mut World,
    snapshot: Snapshot,
    homes: usize,
    is_lost: impl Fn(&Envelope) -> bool + Copy + 'static,
) -> (Peer, Vec<Envelope>) {
    let others = world.peers();
    world.intercept(move |it| {
        let is_beat = matches!(it.message, Message::ToRoot(RootRequest::Beat(_)));
        is_lost(it) || !others.contains(&it.from) && (is_beat || is_any_prepare(it))
    });
    let copy = world.resume_copy(snapshot, MILLI);
    let count = |world: &World| world.intercepted().iter().filter(|it| is_any_prepare(it)).count();
    assert!(world.run_until(SECOND, |world| count(world) == homes));
    let prepares = world.stop_intercepting().into_iter().filter(is_any_prepare).collect();
    world.intercept(is_lost);
    (copy, prepares)
}

/// Both copies send their prepares under one id, and die. Returns those, each copy's to home 0 and then to home 1.
fn two_copies_prepares() -> (World, u64, [[Envelope; 2]; 2]) {
    let (mut world, original, snapshot, _) = about_to_commit();
    world.pause(original);
    let (copy, mut prepares) = resume_until_it_prepares(&mut world, snapshot, 2, |envelope| {
        matches!(envelope.from, Peer::Compute(_)) && (is_prepare(envelope, 0) || is_prepare(envelope, 1))
    });
    world.kill(copy, Death::PowerLoss);
    world.resume(original);
    assert!(world.run_until(SECOND, |world| world.intercepted().len() == 2));
    world.kill(original, Death::PowerLoss);
    prepares.extend(world.stop_intercepting());
    let find =
        |from, home| prepares.iter().find(|it| it.from == from && is_prepare(it, home)).unwrap().clone();
    (world, number(copy), [original, copy].map(|from| [0, 1].map(|home| find(from, home))))
}

/// As if the copy had committed something else first.
fn make_later(prepares: &mut [Envelope; 2]) {
    prepares.iter_mut().for_each(|envelope| prepare_mut(envelope).key.order += 1);
}

#[test]
pub fn halves_of_two_copies_tries_make_no_commit() {
    let (mut world, copy, [originals, copys]) = two_copies_prepares();
    world.deliver(&originals[0]);
    world.deliver(&copys[1]);
    world.run_for(2 * SECOND);
    assert_eq!([read_words(&mut world, 0), read_words(&mut world, copy)], [[0, 0]; 2]);
}

#[test]
pub fn a_witness_has_one_try_open_under_an_id() {
    let (mut world, copy, [originals, mut copys]) = two_copies_prepares();
    make_later(&mut copys);
    originals.iter().chain(&copys).for_each(|prepare| world.deliver(prepare));
    world.run_for(2 * SECOND);
    assert_eq!([read_words(&mut world, 0), read_words(&mut world, copy)], [[1, 1], [0, 0]]);
}

#[test]
pub fn an_id_that_was_said_to_have_aborted_is_closed_to_a_copy() {
    let (mut world, copy, [mut originals, mut copys]) = two_copies_prepares();
    make_later(&mut copys);
    world.deliver(&originals[0]);
    let prepare = prepare_mut(&mut originals[0]);
    let id = TryId { epoch: prepare.key.epoch, witness: 0, serial: prepare.witness.unwrap().serial };
    let asker = world.computes()[0];
    let outcome = world.perform(asker, async move |program| load::outcome(&program, id).await);
    assert_eq!(outcome, Some(Outcome::Aborted));
    copys.iter().for_each(|prepare| world.deliver(prepare));
    world.run_for(2 * SECOND);
    assert_eq!(read_words(&mut world, copy), [0, 0]);
}

/// The one that committed may not have learnt so yet.
#[test]
fn a_copy_that_lost_does_not_let_the_witness_forget_the_others_commit() {
    let acknowledges = |envelope: &Envelope| {
        is_to_home(envelope, 0) && acks_in(envelope).is_some_and(|acks| acks.ended.contains(0))
    };
    let (mut world, _, snapshot, results) = about_to_commit();
    world.intercept(acknowledges);
    world.run_for(30 * MILLI);
    let (copy, _) = resume_until_it_prepares(&mut world, snapshot, 2, acknowledges);
    world.run_for(30 * SECOND);
    assert!(matches!(results.borrow()[&number(copy)], Err(Failure::Conflict(_) | Failure::Fenced)));
    assert!(world.intercepted().iter().all(|envelope| envelope.from != copy));
}

#[test]
pub fn a_copy_in_doubt_does_not_take_the_others_commit() {
    // Before the witness has logged the original's acknowledgement, and after.
    for (later, is_told) in [(30 * MILLI, true), (2 * SECOND, false)] {
        let (mut world, _, snapshot, results) = about_to_commit();
        let is_lost = move |envelope: &Envelope| is_told && is_acknowledgement(envelope);
        world.intercept(is_lost);
        world.run_for(later);
        assert_eq!(results.borrow()[&0], Ok(()));
        let copy = number(resume_until_it_prepares(&mut world, snapshot, 2, is_lost).0);
        assert!(world.run_until(20 * SECOND, |_| results.borrow().contains_key(&copy)));
        let result = results.borrow()[&copy];
        match is_told {
            true => assert!(matches!(result, Err(Failure::Conflict(_) | Failure::Fenced)), "{result:?}"),
            false => assert_eq!(result, Err(Failure::Unknown)),
        }
        assert_eq!([read_words(&mut world, 0), read_words(&mut world, copy)], [[1, 1], [0, 0]]);
    }
}

/// The original has had its answer, so the witness keeps it for no longer than any other.
#[test]
fn a_copy_in_doubt_gets_its_answer_however_long_it_was_away() {
    let (mut world, original, snapshot, results) = about_to_commit_in(stage_with_quick_days().0);
    let id = TryId { epoch: world.epoch_of(original).unwrap(), witness: 0, serial: 0 };
    world.run_for(2 * SECOND);
    let (copy, _) = resume_until_it_prepares(&mut world, snapshot, 2, |_| false);
    assert!(world.run_until(QUICK_DAY, |_| results.borrow().contains_key(&number(copy))));
    assert_eq!([0, number(copy)].map(|copy| results.borrow()[&copy]), [Ok(()), Err(Failure::Unknown)]);
    let links = world.isolate(&[copy]);
    world.run_for(QUICK_DAY * 5 / 4);
    world.mend(&links);
    let outcome = world.perform(copy, async move |program| load::outcome(&program, id).await);
    holdfast_known::known_issue("copy-gets-forgotten", "Forgotten", || {
        assert_eq!(outcome, Some(Outcome::Aborted));
    });
}

/// Two of its threads ask, one just before the witness forgets and one just after, and the answers cross.
#[test]
fn a_copy_that_was_told_forgotten_does_not_take_a_late_answer_for_its_own() {
    let (mut world, original, snapshot, results) = about_to_commit_in(stage_with_quick_days().0);
    let id = TryId { epoch: world.epoch_of(original).unwrap(), witness: 0, serial: 0 };
    world.run_for(2 * SECOND);
    let (copy, _) = resume_until_it_prepares(&mut world, snapshot, 2, |_| false);
    world.run_for(QUICK_DAY * 3 / 4);
    assert_eq!([0, number(copy)].map(|copy| results.borrow()[&copy]), [Ok(()), Err(Failure::Unknown)]);

    world.intercept(move |envelope| envelope.to == copy && outcome_in(envelope).is_some());
    let first = world.spawn(copy, async move |program| load::outcome(&program, id).await);
    let says_forgotten = |envelope: &Envelope| matches!(outcome_in(envelope), Some((_, Outcome::Forgotten)));
    assert!(world.run_until(QUICK_DAY / 2, |world| world.intercepted().iter().any(says_forgotten)));
    let late = world.stop_intercepting().remove(0);
    let (request, told) = outcome_in(&late).unwrap();
    assert_eq!(told, Outcome::Committed);

    world.intercept(move |envelope| outcome_in(envelope).is_some_and(|(answered, _)| answered == request));
    let second = world.perform(copy, async move |program| load::outcome(&program, id).await);
    assert_eq!(second, Some(Outcome::Forgotten));
    world.run_for(10 * MILLI);
    world.deliver(&late);
    assert_eq!(world.finish(first), Some(Outcome::Forgotten));
    assert_eq!(read_words(&mut world, number(copy)), [0, 0]);
}

/// A program may well ask after any commit that did not return success, or to settle a try that is open.
#[test]
fn a_copy_that_asks_about_its_own_lost_try_is_not_told_of_the_others_commit() {
    #[derive(Clone, Copy, Debug)]
    enum Then {
        Commits,
        Drops,
        LeavesOpen,
    }
    for later in [30 * MILLI, 10 * SECOND] {
        for then in [Then::Commits, Then::Drops, Then::LeavesOpen] {
            let (mut world, _, _) = stage();
            let (told, is_ready) = (Rc::new(RefCell::new(None)), Rc::new(RefCell::new(false)));
            let (its_told, its_readiness) = (told.clone(), is_ready.clone());
            let original = world.attach_copyable(1, 1, async move |program, _| {
                load::join(&program).await;
                let mut attempt = program.begin(Mode::Writing);
                let id = attempt.id();
                its_readiness.replace(true);
                program.sleep(5 * MILLI).await;
                if program.copy() == 0 {
                    put(&mut attempt, words_of(0)[0], 1);
                    return attempt.commit().await.unwrap();
                }
                // By now it has heard of the fence, if there was one.
                program.sleep(if later > SECOND { SECOND } else { 0 }).await;
                let _ = attempt.write(words_of(program.copy())[0], &[1]);
                match then {
                    Then::Commits => assert!(attempt.commit().await.is_err()),
                    Then::Drops => drop(attempt),
                    Then::LeavesOpen => {}
                }
                its_told.replace(load::outcome(&program, id).await);
            });
            assert!(world.run_until(SECOND, |_| *is_ready.borrow()));
            let snapshot = world.take_snapshot(original);
            world.run_for(30 * MILLI);
            world.kill(original, Death::PowerLoss);
            world.run_for(later);
            let copy = number(world.resume_copy(snapshot, MILLI));
            assert!(world.run_until(20 * SECOND, |_| told.borrow().is_some()));
            assert_eq!([read_words(&mut world, 0), read_words(&mut world, copy)], [[1, 0], [0, 0]]);
            assert_eq!(*told.borrow(), Some(Outcome::Aborted), "{then:?}, {later}");
        }
    }
}

/// The witness may never have heard that it can forget the other's commit.
#[test]
fn a_copy_that_asks_long_after_its_lost_try_is_not_told_of_the_others_commit() {
    let (mut world, _, _) = stage();
    let id = Rc::new(RefCell::new(None));
    let its_id = id.clone();
    let original = world.attach_copyable(1, 1, async move |program, _| {
        load::join(&program).await;
        let mut attempt = program.begin(Mode::Writing);
        its_id.replace(Some(attempt.id()));
        program.sleep(5 * MILLI).await;
        if program.copy() == 0 {
            put(&mut attempt, words_of(0)[0], 1);
            attempt.commit().await.unwrap();
        }
    });
    assert!(world.run_until(SECOND, |_| id.borrow().is_some()));
    let (id, snapshot) = (id.borrow().unwrap(), world.take_snapshot(original));
    world.run_for(30 * MILLI);
    world.kill(original, Death::PowerLoss);
    world.intercept(|envelope| acks_in(envelope).is_some_and(|acks| acks.expired.bound() > 0));
    let copy = world.resume_copy(snapshot, MILLI);
    world.run_for(320 * SECOND);
    assert_eq!(world.epoch_of(copy), Some(id.epoch));
    assert_eq!(read_words(&mut world, 0), [1, 0]);
    let outcome = world.perform(copy, async move |program| load::outcome(&program, id).await);
    assert_eq!(outcome, Some(Outcome::Forgotten));
}

/// A try is not acknowledged until it has its result, so it does not expire when the bit of its loss does.
#[test]
fn a_copy_that_is_slow_to_look_at_its_failed_commit_is_not_told_of_the_others() {
    for awaits_result in [false, true] {
        let (mut world, _, _) = stage();
        let id = Rc::new(RefCell::new(None));
        let its_id = id.clone();
        let original = world.attach_copyable(1, 1, async move |program, _| {
            load::join(&program).await;
            let mut attempt = program.begin(Mode::Writing);
            its_id.replace(Some(attempt.id()));
            program.sleep(5 * MILLI).await;
            if program.copy() == 0 {
                put(&mut attempt, words_of(0)[0], 1);
                return attempt.commit().await.unwrap();
            }
            // A commit that is no later than the other's would be taken for a repeat, and not refused.
            let body = async |attempt: &mut Try<Program>| attempt.write(Z, &[1]);
            run(&program, Mode::Writing, body).await.unwrap();
            put(&mut attempt, words_of(program.copy())[0], 1);
            let mut commit = pin!(attempt.commit());
            assert!(commit.as_mut().poll(&mut Context::from_waker(Waker::noop())).is_pending());
            program.sleep(320 * SECOND).await;
            if awaits_result {
                assert!(matches!(commit.await, Err(Failure::Conflict(_))));
            }
        });
        assert!(world.run_until(SECOND, |_| id.borrow().is_some()));
        let (id, snapshot) = (id.borrow().unwrap(), world.take_snapshot(original));
        world.run_for(30 * MILLI);
        world.kill(original, Death::PowerLoss);
        let copy = world.resume_copy(snapshot, MILLI);
        world.run_for(325 * SECOND);
        assert_eq!(world.epoch_of(copy), Some(id.epoch));
        assert_eq!([read_words(&mut world, 0), read_words(&mut world, number(copy))], [[1, 0], [0, 0]]);
        let outcome = world.perform(copy, async move |program| load::outcome(&program, id).await);
        assert_eq!(outcome, Some(Outcome::Aborted), "awaits its result: {awaits_result}");
    }
}

/// Its coordinator tells its own try from a copy's by the tag, which the witness must still have.
#[test]
fn a_program_that_asks_while_its_commit_is_under_way_is_told_how_that_ends() {
    for commits in [true, false] {
        let (mut world, program, other) = stage();
        let mut attempt = write_both(&mut world, program);
        let id = attempt.id();
        world.intercept(move |envelope| if commits { is_yes(envelope) } else { is_prepare(envelope, 1) });
        let commit = world.spawn(program, async move |_| attempt.commit().await);
        world.run_for(10 * MILLI);
        let ask = async move |program| load::outcome(&program, id).await;
        let expected = Some(if commits { Outcome::Committed } else { Outcome::Aborted });
        assert_eq!(world.perform(program, ask), expected);
        assert!(!commit.is_done());
        world.stop_intercepting().iter().for_each(|envelope| world.deliver(envelope));
        assert_eq!(world.finish(commit).is_ok(), commits);
        assert_eq!([program, other].map(|asker| world.perform(asker, ask)), [expected; 2]);
        assert_eq!(read(&mut world, other, [X, Y]), Ok([u64::from(commits); 2]));
    }
}

#[test]
fn a_copy_that_asks_while_its_commit_is_under_way_is_not_told_of_the_others() {
    let (mut world, original, snapshot, results) = about_to_commit();
    world.intercept(move |envelope| match envelope.message {
        _ if is_acknowledgement(envelope) => true,
        _ if is_any_prepare(envelope) || asks_witness(envelope) => envelope.from != original,
        // Or the fence might come before the copy's prepares.
        Message::ToRoot(RootRequest::Beat(_)) => envelope.from == original,
        _ => false,
    });
    world.run_for(30 * MILLI);
    assert_eq!(results.borrow()[&0], Ok(()));
    let copy = world.resume_copy(snapshot, MILLI);
    assert!(world.run_until(SECOND, |world| world.intercepted().iter().any(|it| question_in(it).is_some())));
    // The coordinator's own question stays unanswered, so the commit stays under way.
    let held = world.stop_intercepting();
    let (request, id) = held.iter().find_map(question_in).unwrap();
    world.intercept(move |envelope| question_in(envelope) == Some((request, id)));
    let outcome = world.perform(copy, async move |program| load::outcome(&program, id).await);
    assert_eq!(outcome, Some(Outcome::Aborted));
    assert!(!results.borrow().contains_key(&number(copy)));
    world.stop_intercepting();
    held.iter().for_each(|envelope| world.deliver(envelope));
    world.run_for(2 * SECOND);
    assert!(results.borrow()[&number(copy)].is_err());
    assert_eq!([read_words(&mut world, 0), read_words(&mut world, number(copy))], [[1, 1], [0, 0]]);
}

/// When a program takes a try's name.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Taken {
    BeforeSnapshot,
    BeforeCommit,
    AfterCommit,
}

/// The original commits its words, and the copy fails to. Returns their tries' names.
fn names_of_two_copies_tries(world: &mut World, taken: Taken, later: Micros) -> (Peer, [TryName; 2]) {
    let (names, is_ready) = (Rc::new(RefCell::new(BTreeMap::new())), Rc::new(RefCell::new(false)));
    let (its_names, its_readiness) = (names.clone(), is_ready.clone());
    let original = world.attach_copyable(1, 1, async move |program, _| {
        load::join(&program).await;
        let mut attempt = program.begin(Mode::Writing);
        get(&mut attempt, X).await.unwrap();
        let early = (taken == Taken::BeforeSnapshot).then(|| attempt.name());
        program.sleep(5 * MILLI).await;
        its_readiness.replace(true);
        program.sleep(20 * MILLI).await;
        put(&mut attempt, words_of(program.copy())[0], 1);
        let early = early.or((taken == Taken::BeforeCommit).then(|| attempt.name()));
        assert_eq!(attempt.commit().await.is_ok(), program.copy() == 0);
        assert!(early.is_none_or(|early| early == attempt.name()));
        its_names.borrow_mut().insert(program.copy(), attempt.name());
    });
    assert!(world.run_until(SECOND, |_| *is_ready.borrow()));
    let snapshot = world.take_snapshot(original);
    world.run_for(later);
    world.kill(original, Death::PowerLoss);
    // After the fence it gets no stamp, and sends no prepare.
    let copy = match later < SECOND {
        true => resume_until_it_prepares(world, snapshot, 1, |_| false).0,
        false => world.resume_copy(snapshot, 50 * MILLI),
    };
    assert!(world.run_until(20 * SECOND, |_| names.borrow().contains_key(&number(copy))));
    assert_eq!([read_words(world, 0), read_words(world, number(copy))], [[1, 0], [0, 0]]);
    let names = [0, number(copy)].map(|copy| names.borrow()[&copy]);
    assert_eq!(names[0].id, names[1].id);
    (copy, names)
}

fn ask_about(world: &mut World, asker: Peer, name: TryName) -> Outcome {
    world.perform(asker, async move |program| load::outcome_of(&program, name).await).unwrap()
}

#[test]
fn nobody_is_told_of_one_copys_try_by_the_name_of_the_others() {
    for taken in [Taken::BeforeCommit, Taken::AfterCommit] {
        for later in [30 * MILLI, 10 * SECOND] {
            let (mut world, supervisor, _) = stage();
            let (copy, [committed, failed]) = names_of_two_copies_tries(&mut world, taken, later);
            assert_eq!(ask_about(&mut world, supervisor, committed), Outcome::Committed);
            assert_ne!(ask_about(&mut world, copy, committed), Outcome::Aborted, "{taken:?}, {later}");
            for asker in [supervisor, copy] {
                let outcome = ask_about(&mut world, asker, failed);
                assert_ne!(outcome, Outcome::Committed, "{taken:?}, {later}");
                assert!(outcome == Outcome::Aborted || taken == Taken::AfterCommit, "{later}");
            }
        }
    }
}

#[test]
fn a_copy_is_not_told_of_the_others_commit_by_a_name_from_before_the_snapshot() {
    let (mut world, _, _) = stage();
    let (copy, [_, name]) = names_of_two_copies_tries(&mut world, Taken::BeforeSnapshot, 30 * MILLI);
    assert_ne!(ask_about(&mut world, copy, name), Outcome::Committed);
}

#[test]
fn nor_is_a_third_program_that_has_the_name_from_that_copy() {
    holdfast_known::known_issue("id-before-snapshot", "told of the other copy's commit", || {
        let (mut world, supervisor, _) = stage();
        let (_, [_, name]) = names_of_two_copies_tries(&mut world, Taken::BeforeSnapshot, 30 * MILLI);
        assert_ne!(
            ask_about(&mut world, supervisor, name),
            Outcome::Committed,
            "told of the other copy's commit"
        );
    });
}

/// The witness was told that the try had no name.
#[test]
fn a_name_that_was_taken_in_doubt_still_serves_others_once_the_doubt_is_over() {
    for drops_the_future in [false, true] {
        let (mut world, program, supervisor) = stage();
        let mut attempt = world.perform(program, async |program| program.begin(Mode::Writing));
        [X, Y].into_iter().for_each(|word| put(&mut attempt, word, 1));
        world.intercept(move |envelope| {
            !drops_the_future
                && envelope.to == program
                && (vote_in(envelope).is_some() || is_yes(envelope) || outcome_in(envelope).is_some())
        });
        let name = world.perform(program, async move |program| {
            if drops_the_future {
                assert!(pin!(attempt.commit()).poll(&mut Context::from_waker(Waker::noop())).is_pending());
                program.sleep(SECOND).await;
            } else {
                assert_eq!(attempt.commit().await, Err(Failure::Unknown));
            }
            attempt.name()
        });
        world.stop_intercepting();
        for asker in [supervisor, program, supervisor, program] {
            assert_eq!(ask_about(&mut world, asker, name), Outcome::Committed);
            world.run_for(30 * SECOND);
        }
    }
}

/// As when the network gives a link to one copy, and a hedge of it to the other. The copy reads a word of its own, which the
/// original has just written, and gets the answers to the original's read of another.
#[test]
fn a_copy_takes_no_answer_and_no_stamp_that_was_meant_for_the_other() {
    for mode in [Mode::Writing, Mode::ReadOnly] {
        let (mut world, writer, _) = stage();
        write(&mut world, writer, X, 111);
        let (read, is_ready) = (Rc::new(RefCell::new(BTreeMap::new())), Rc::new(RefCell::new(false)));
        let (its_read, its_readiness) = (read.clone(), is_ready.clone());
        let original = world.attach_copyable(1, 1, async move |program, _| {
            load::join(&program).await;
            run(&program, mode, async |attempt: &mut Try<Program>| get(attempt, Z).await).await.unwrap();
            its_readiness.replace(true);
            program.sleep(20 * MILLI).await;
            let word = if program.copy() == 0 { X } else { words_of(0)[0] };
            let value = get(&mut program.begin(mode), word).await;
            its_read.borrow_mut().insert(program.copy(), value);
        });
        assert!(world.run_until(SECOND, |_| *is_ready.borrow()));
        let snapshot = world.take_snapshot(original);
        let is_answer = |envelope: &Envelope| is_data(envelope) || is_stamp(envelope);
        let answers = Rc::new(RefCell::new(Vec::new()));
        let its_answers = answers.clone();
        world.intercept(move |envelope| {
            its_answers
                .borrow_mut()
                .extend((envelope.to == original && is_answer(envelope)).then(|| envelope.clone()));
            false
        });
        assert!(world.run_until(SECOND, |_| read.borrow().contains_key(&0)));
        world.kill(original, Death::PowerLoss);
        write(&mut world, writer, words_of(0)[0], 222);

        world.stop_intercepting();
        let copy = world.resume_copy(snapshot, 25 * MILLI);
        let (stamps, data): (Vec<_>, Vec<_>) =
            answers.take().into_iter().partition(|it| matches!(it.message, Message::FromRoot(_)));
        assert!(!data.is_empty() && !stamps.is_empty());
        if mode == Mode::Writing {
            // It has asked, and its own answer is late.
            world.intercept(move |envelope| envelope.to == copy && is_data(envelope));
            assert!(world.run_until(5 * SECOND, |world| !world.intercepted().is_empty()));
            world.stop_intercepting();
        }
        let replayed = if mode == Mode::Writing { data } else { stamps };
        replayed.into_iter().for_each(|answer| world.deliver(&Envelope { to: copy, ..answer }));
        assert!(world.run_until(20 * SECOND, |_| read.borrow().contains_key(&number(copy))));
        let value = read.borrow()[&number(copy)];
        assert!(matches!(value, Ok(222) | Err(_)), "{mode:?} read {value:?}");
    }
}

fn assert_apart(world: &mut World, copies: &[Peer], within: Micros) {
    world.run_for(within);
    let mut epochs: Vec<_> =
        copies.iter().map(|&copy| world.epoch_of(copy).expect("it has joined")).collect();
    epochs.sort_unstable();
    epochs.dedup();
    assert_eq!(epochs.len(), copies.len());
    copies.iter().for_each(|&copy| write(world, copy, X, 1));
}

fn with_and_without_cells() -> impl Iterator<Item = World> {
    [0, 2].into_iter().map(|cells| {
        let mut setup = Setup::new(5, 2, 3);
        setup.layout.cells = cells;
        let mut world = World::new(setup, 1);
        await_whole(&mut world);
        world
    })
}

#[test]
pub fn copies_of_a_live_program_soon_have_epochs_of_their_own() {
    for mut world in with_and_without_cells() {
        let original = world.attach_copyable(1, 0, async |_, _| {});
        world.run_for(SECOND);
        let snapshot = world.take_snapshot(original);
        world.run_for(60 * SECOND);
        let copy = world.resume_copy(snapshot, MILLI);
        assert_apart(&mut world, &[original, copy], SECOND + FENCE_NOTICE);
    }
}

/// The copy's beats then have numbers that the original used under an earlier name, as late ones would.
#[test]
fn a_copy_is_found_out_though_the_original_has_made_a_connection_since_the_snapshot() {
    for mut world in with_and_without_cells() {
        let original = world.attach_copyable(1, 0, async |_, _| {});
        world.run_for(SECOND);
        let snapshot = world.take_snapshot(original);
        world.run_for(60 * SECOND);
        world.rename(original, 1 << 40);
        world.run_for(SECOND);
        write(&mut world, original, X, 1);
        let copy = world.resume_copy(snapshot, MILLI);
        assert_apart(&mut world, &[original, copy], SECOND + FENCE_NOTICE);
    }
}

#[test]
fn late_beats_under_an_earlier_name_fence_nobody() {
    let (mut world, _, _) = stage();
    let program = world.attach();
    write(&mut world, program, X, 1);
    let epoch = world.epoch_of(program);
    let is_beat = move |envelope: &Envelope| {
        envelope.from == program && matches!(envelope.message, Message::ToRoot(RootRequest::Beat(_)))
    };
    let mut beats = Vec::new();
    for name in 1..=3 {
        beats.extend(world.run_until_sent(SECOND, is_beat));
        world.rename(program, name << 40);
        write(&mut world, program, X, name);
        world.run_for(SECOND);
    }
    assert_eq!(beats.len(), 3);
    beats.iter().for_each(|beat| world.deliver(beat));
    world.run_for(SECOND);
    assert_eq!(world.epoch_of(program), epoch);
}

#[test]
fn copies_of_a_fenced_or_joining_program_are_given_different_epochs() {
    for is_joining in [false, true] {
        for mut world in with_and_without_cells() {
            let original = world.attach_copyable(2, 0, async |_, _| {});
            let is_join = |envelope: &Envelope| matches!(&envelope.message, Message::ToRoot(RootRequest::Join { history, .. }) if history.is_founded());
            assert!(world.run_until_sent(SECOND, is_join).is_some());
            world.run_for(if is_joining { 0 } else { SECOND });
            let snapshots = [(); 2].map(|()| world.take_snapshot(original));
            world.kill(original, Death::PowerLoss);
            world.run_for(if is_joining { 0 } else { 10 * SECOND });
            let copies = snapshots.map(|snapshot| world.resume_copy(snapshot, MILLI));
            assert_apart(&mut world, &copies, SECOND);
            assert_eq!(world.view().unwrap().next_epoch, 4, "an epoch was shared, and fenced");
        }
    }
}
