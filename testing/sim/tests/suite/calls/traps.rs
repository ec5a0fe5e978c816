//! The ways in which a call could take effect twice, too late, or not at all.

use std::cell::RefCell;
use std::time::Duration;

use holdfast_client::recall_calls;
use holdfast_known::known_issue;
use holdfast_sim::Setup;
use holdfast_sim::world::Death;
use holdfast_storage::MemoryDisk;
use holdfast_wire::message::{CallOutcome, Refusal, RootReply, RootRequest, Vote};
use holdfast_wire::{Epoch, GroupId};

use super::*;

const SHORT_TIMEOUT: Duration = Duration::from_millis(500);
const TIMED_OUT: Answer = Err(Failure::Unavailable(GroupId::Home(0)));

/// The first process executes, and the second has made one call.
fn warm_stage() -> (World, Peer, Peer, Bumper) {
    warm(stage())
}

/// A caller that leaves is fenced at once, while its batch is still young.
fn warm_stage_without_notice() -> (World, Peer, Peer, Bumper) {
    warm(stage_with(Setup { gives_notice: false, ..Setup::new(5, 2, 3) }))
}

fn warm((mut world, executor, caller): (World, Peer, Peer)) -> (World, Peer, Peer, Bumper) {
    let bumper = start_executor(&mut world, executor);
    assert_eq!(call(&mut world, caller), Ok(Some(1)));
    world.run_for(10 * MILLI);
    (world, executor, caller, bumper)
}

fn send_in_a_hurry(world: &mut World, peer: Peer) -> Job<Answer> {
    world.spawn(peer, async |mut program| {
        program.timeout = SHORT_TIMEOUT;
        send_bump(program, || {}).await
    })
}

/// The witness asks for a volunteer through one call at a time, which would be too slow for so many.
#[test]
fn the_calls_of_a_process_that_cannot_volunteer_all_come_back() {
    let (mut world, caller, other) = stage();
    let jobs = Vec::from_iter((0..100).map(|_| {
        world.spawn(caller, async |program| {
            let mut port = program.clone();
            send_bump(program, || recall_calls(&mut port, BUMP)).await
        })
    }));
    assert!(world.run_until(P6_BOUND, |_| jobs.iter().all(Job::is_done)), "they wait for an executor");
    jobs.into_iter().for_each(|job| assert_eq!(world.finish(job), Ok(None)));
    start_executor(&mut world, other);
    assert_eq!(call(&mut world, caller), Ok(Some(1)));
    assert_eq!(count(&mut world), 1);
}

#[test]
fn a_caller_that_cannot_volunteer_holds_up_no_other() {
    let (mut world, ..) = stage();
    let callers = Vec::from_iter((0..64).map(|_| world.attach()));
    world.run_for(P6_BOUND);
    let jobs = Vec::from_iter(callers.into_iter().map(|caller| {
        world.spawn(caller, async |program| {
            let mut port = program.clone();
            send_bump(program, || recall_calls(&mut port, BUMP)).await
        })
    }));
    assert!(world.run_until(P6_BOUND, |_| jobs.iter().all(Job::is_done)), "they wait for each other");
    jobs.into_iter().for_each(|job| assert_eq!(world.finish(job), Ok(None)));
}

/// Its batch is held up, for longer in each run. A call that came back runs in its caller, so it must have had no effect.
#[test]
fn a_recalled_call_either_comes_back_or_takes_effect() {
    let answers = [0, 50, 100, 200, 400, 800].map(|held_ms| {
        let (mut world, _, caller, _) = warm_stage();
        world.intercept(is_batch_anywhere);
        let job = send(&mut world, caller);
        await_batch(&mut world);
        world.perform(caller, async |mut program| recall_calls(&mut program, BUMP));
        world.run_for(held_ms * MILLI);
        world.stop_intercepting().iter().for_each(|batch| world.deliver(batch));
        let answer = world.finish(job).expect("it has not timed out");
        world.run_for(P3_BOUND);
        assert_eq!(count(&mut world), answer.unwrap_or(1));
        answer
    });
    assert!(answers.contains(&None) && answers.contains(&Some(2)), "{answers:?}");
}

fn is_batch_anywhere(envelope: &Envelope) -> bool {
    is_batch(envelope, 0) || is_batch(envelope, 1)
}

fn await_batch(world: &mut World) {
    world.run_until_sent(SECOND, is_batch_anywhere).expect("a batch is sent");
}

fn await_fence(world: &mut World, epoch: Epoch) {
    assert!(world.run_until(P3_BOUND, |world| world.view().unwrap().is_fenced(epoch)));
}

fn await_vote(world: &mut World) -> Vote {
    let sent = world.run_until_sent(SECOND, |it| vote_in(it).is_some());
    sent.as_ref().and_then(vote_in).expect("the home votes")
}

fn await_outcome(world: &mut World) -> CallOutcome {
    match world.run_until_sent(SECOND, is_answer).expect("the witness answers").message {
        Message::FromHome(_, HomeReply::Caller(ToCaller::Ended(_, outcome), _), _) => outcome,
        _ => unreachable!(),
    }
}

#[test]
fn a_call_that_finds_no_executor_fails_after_its_timeout_and_never_runs() {
    let (mut world, a, b) = stage();
    let job = send_in_a_hurry(&mut world, b);
    assert_eq!(world.finish(job), TIMED_OUT);
    let bumper = start_executor(&mut world, a);
    world.run_for(P3_BOUND);
    assert_eq!((bumper.runs.get(), count(&mut world)), (0, 0));
}

#[test]
fn only_a_call_that_was_never_sent_fails_while_its_witness_is_away() {
    let (mut world, _, caller, _) = warm_stage();
    let newcomer = attach(&mut world);
    let sent = send_in_a_hurry(&mut world, caller);
    world.run_until_sent(SECOND, is_send).unwrap();
    (0..2).for_each(|node| world.kill(Peer::Node(node), Death::PowerLoss));
    let unsent = send_in_a_hurry(&mut world, newcomer);
    world.run_for(30 * SECOND);
    assert!(!sent.is_done() && unsent.is_done());
    start_all(&mut world, 0..2);
    assert_eq!([unsent, sent].map(|job| world.finish(job)), [TIMED_OUT; 2]);
    world.run_for(P3_BOUND);
    assert_eq!(count(&mut world), 1);
}

#[test]
pub fn a_batch_that_comes_after_its_call_was_withdrawn_is_refused() {
    let (mut world, _, caller, _) = warm_stage();
    world.intercept(|envelope| is_batch_anywhere(envelope) || is_settling(envelope));
    let job = send_in_a_hurry(&mut world, caller);
    assert_eq!(world.finish(job), TIMED_OUT);
    let prepares = world.stop_intercepting().into_iter().filter(is_batch_anywhere);
    prepares.for_each(|prepare| world.deliver(&prepare));
    assert_eq!(await_vote(&mut world), Vote::No(Refusal::Stale));
    world.run_for(P3_BOUND);
    assert_eq!(count(&mut world), 1);
    assert_eq!(call(&mut world, caller), Ok(Some(2)));
}

/// By design: while one batch commits, the next runs on its writes.
#[test]
fn a_procedure_sees_only_writes_that_are_saved() {
    known_issue("procedure-sees-unsaved", "a procedure has seen a write that no home has", || {
        let (mut world, executor, caller, bumper) = warm_stage();
        world.intercept(is_batch_anywhere);
        let _calls = [executor, caller].map(|peer| send(&mut world, peer));
        world.run_for(50 * MILLI);
        assert!(bumper.highest.get() <= 2, "a procedure has seen a write that no home has");
    });
}

/// Both homes say yes, so the batch has committed. Nobody learns that.
fn hide_the_next_commit(world: &mut World) {
    world.intercept(|envelope| is_yes(envelope) || is_settling(envelope));
}

#[test]
pub fn a_call_in_a_prepared_batch_outlasts_its_timeout() {
    let (mut world, _, caller, _) = warm_stage();
    hide_the_next_commit(&mut world);
    let job = send_in_a_hurry(&mut world, caller);
    world.run_for(15 * SECOND);
    world.stop_intercepting();
    assert_eq!((world.finish(job), count(&mut world)), (Ok(Some(2)), 2));
}

#[test]
fn a_withdrawn_call_is_closed_once_its_batch_aborts() {
    let (mut world, _, caller, _) = warm_stage();
    world.intercept(|envelope| is_batch(envelope, 1) || is_settling(envelope));
    let job = send_in_a_hurry(&mut world, caller);
    world.run_for(3 * SECOND);
    assert!(!job.is_done());
    world.stop_intercepting();
    assert_eq!((world.finish(job), count(&mut world)), (TIMED_OUT, 1));
}

#[test]
pub fn a_new_witness_knows_the_calls_of_a_prepared_batch() {
    let (mut world, _, caller, _) = warm_stage();
    hide_the_next_commit(&mut world);
    let job = send_in_a_hurry(&mut world, caller);
    await_batch(&mut world);
    world.run_for(20 * MILLI);
    fail_over(&mut world, 0);
    world.run_for(3 * SECOND);
    world.stop_intercepting();
    assert_eq!((world.finish(job), count(&mut world)), (Ok(Some(2)), 2));
}

#[test]
pub fn a_repeat_is_refused_after_the_record_is_gone() {
    let (mut world, _, caller, _) = warm_stage();
    let job = send(&mut world, caller);
    let repeat = world.run_until_sent(SECOND, is_send).unwrap();
    assert_eq!(world.finish(job), Ok(Some(2)));
    // Its echo is still young, so only the ledger can keep it out.
    world.run_for(400 * MILLI);
    world.deliver(&repeat);
    assert_eq!(
        await_outcome(&mut world),
        CallOutcome::Forgotten,
        "the record is kept, or the call has run again"
    );
    fail_over(&mut world, 0);
    world.nodes().for_each(|node| world.deliver(&Envelope { to: Peer::Node(node), ..repeat.clone() }));
    world.run_for(P3_BOUND);
    assert_eq!(count(&mut world), 2);
}

/// Most of a day passes, and the replicas that had the result in their logs are replaced one by one.
#[test]
fn a_result_waits_for_a_caller_that_is_away_and_is_dropped_when_that_has_it() {
    let setup = crate::doubts::with_most_of_a_day(2);
    let (mut world, executor, caller, _) = warm(stage_with(setup));
    let job = send(&mut world, caller);
    let repeat = world.run_until_sent(SECOND, is_send).unwrap();
    world.intercept(is_answer);
    world.run_until_sent(SECOND, is_answer).unwrap();
    world.pause(caller);
    world.stop_intercepting();
    world.detach(executor);
    for node in 0..3 {
        world.kill(Peer::Node(node), Death::PowerLoss);
        world.drive(node).disk = MemoryDisk::new(1);
        world.start(node);
        await_whole(&mut world);
    }
    world.run_for(2 * crate::doubts::QUICK_DAY);
    world.resume(caller);
    assert_eq!((world.finish(job), count(&mut world)), (Ok(Some(2)), 2));
    world.run_for(SECOND);
    let witness = Peer::Node(world.leader(GroupId::Home(0)).unwrap());
    world.deliver(&Envelope { to: witness, ..repeat });
    assert_eq!(await_outcome(&mut world), CallOutcome::Forgotten, "the result is still kept");
}

/// The snapshot has the call under way. Its original got the result and ended, days ago.
#[test]
fn a_program_that_is_put_back_to_a_snapshot_does_not_repeat_a_call() {
    let (mut world, executor, _) = crate::doubts::stage_with_quick_days();
    start_executor(&mut world, executor);
    let answers = Rc::new(RefCell::new(Vec::new()));
    let its_answers = answers.clone();
    let original = world.attach_copyable(1, 1, async move |program, _| {
        let answer = send_bump(program, || {}).await;
        its_answers.borrow_mut().push(answer);
    });
    world.run_until_sent(SECOND, is_send).unwrap();
    let snapshot = world.take_snapshot(original);
    world.run_for(SECOND);
    world.detach(original);
    world.run_for(2 * crate::doubts::QUICK_DAY);
    world.resume_copy(snapshot, 0);
    assert!(world.run_until(P3_BOUND, |_| answers.borrow().len() == 2));
    assert_eq!((answers.take(), count(&mut world)), (vec![Ok(Some(1)), Err(Failure::Forgotten)], 1));
}

/// Home 1, on nodes 3 to 5, cannot hear the root, and so has never heard of the caller's epoch.
#[test]
fn a_witness_that_cannot_hear_the_root_drops_results_all_the_same() {
    let (mut world, executor, _) = stage_with(Setup::new(9, 3, 3).on_machines(3));
    start_executor(&mut world, executor);
    world.intercept(|it| matches!((it.to, &it.message), (Peer::Node(3..6), Message::FromRoot(_))));
    let caller = attach(&mut world);
    let job = world.spawn(caller, async |mut program| {
        let shared = program.shared();
        send_call(&mut program, &shared, BUMP, Y, Bytes::new(), Vec::new(), || {}).await.map(value_of)
    });
    let repeat = world.run_until_sent(SECOND, is_send).unwrap();
    assert_eq!(world.finish(job), Ok(Some(1)));
    world.run_for(400 * MILLI);
    world.deliver(&repeat);
    assert_eq!(await_outcome(&mut world), CallOutcome::Forgotten);
}

/// The witness says yes before the fence, and home 1 gets its prepare afterwards. Returns that, and a live process.
fn fence_a_caller_in_mid_batch(world: &mut World, caller: Peer, hears_root: bool) -> (Envelope, Peer) {
    let reader = attach(world);
    let epoch = world.epoch_of(caller).unwrap();
    let participant = Peer::Node(world.leader(GroupId::Home(1)).unwrap());
    world.intercept(move |envelope| {
        let is_news = matches!(envelope.message, Message::FromRoot(RootReply::Pulse(_)));
        is_batch(envelope, 1)
            || is_settling(envelope)
            || (is_news && envelope.to == participant && !hears_root)
    });
    send(world, caller);
    await_batch(world);
    world.run_for(10 * MILLI);
    world.detach(caller);
    await_fence(world, epoch);
    world.run_for(300 * MILLI);
    (world.intercepted().iter().find(|envelope| is_batch(envelope, 1)).unwrap().clone(), reader)
}

#[test]
pub fn a_callers_fence_stops_a_batch_at_every_participant() {
    let (mut world, _, caller, _) = warm_stage_without_notice();
    let epoch = world.epoch_of(caller).unwrap();
    let (prepare, reader) = fence_a_caller_in_mid_batch(&mut world, caller, true);
    assert_eq!(read(&mut world, reader, [Y]), Ok([1]));
    world.deliver(&prepare);
    assert_eq!(await_vote(&mut world), Vote::No(Refusal::CallerFenced(epoch)));
    world.stop_intercepting();
    assert_eq!((call(&mut world, reader), count(&mut world)), (Ok(Some(2)), 2));
}

/// The executor's own lease is made to last, so that only its callers' can keep the batch out.
#[test]
pub fn so_it_does_at_one_that_cannot_hear_the_root() {
    let (mut world, _, caller, _) = warm(stage_with(crate::fences::nine_without_notice().on_machines(3)));
    let (mut prepare, reader) = fence_a_caller_in_mid_batch(&mut world, caller, false);
    assert_eq!(read(&mut world, reader, [Y]), Ok([1]));
    prepare_mut(&mut prepare).lease = holdfast_wire::Time::MAX;
    world.deliver(&prepare);
    assert_eq!(await_vote(&mut world), Vote::No(Refusal::Stale));
    world.stop_intercepting();
    assert_eq!(count(&mut world), 1);
}

/// The call touches only home 1, which does not hear of the fence. The executor only gets a stamp from after it.
#[test]
pub fn an_executor_does_not_vouch_for_a_caller_by_a_view_older_than_its_lease() {
    let (mut world, executor, caller, _) =
        warm(stage_with(crate::fences::nine_without_notice().on_machines(3)));
    let epoch = world.epoch_of(caller).unwrap();
    let is_news = move |envelope: &Envelope| match envelope.message {
        Message::FromRoot(RootReply::Pulse(_)) => matches!(envelope.to, Peer::Node(3..)),
        Message::FromRoot(RootReply::Beaten { .. }) => envelope.to == executor,
        _ => false,
    };
    world.intercept(move |envelope| is_news(envelope) || is_handing_out(envelope));
    world.spawn(caller, async |mut program| {
        let shared = program.shared();
        send_call(&mut program, &shared, BUMP_Y, Y, Bytes::new(), Vec::new(), || {}).await
    });
    let handing_out = world.run_until_sent(SECOND, is_handing_out).unwrap();
    world.detach(caller);
    await_fence(&mut world, epoch);
    world.deliver(&handing_out);
    assert!(world.run_until_sent(SECOND, is_batch_anywhere).is_none(), "the batch waits for the view");
    world.stop_intercepting();
    world.run_for(P3_BOUND);
    assert_eq!(count(&mut world), 1);
}

#[test]
fn a_fenced_callers_call_takes_nothing_from_the_others_in_its_batch() {
    for (world, _, caller, _) in [warm_stage_without_notice(), warm_stage()] {
        fence_one_of_two_callers(world, caller);
    }
}

fn fence_one_of_two_callers(mut world: World, caller: Peer) {
    let other = attach(&mut world);
    assert_eq!(call(&mut world, other), Ok(Some(2)));
    world.run_for(10 * MILLI);
    let epoch = world.epoch_of(caller).unwrap();
    world.intercept(is_handing_out);
    send(&mut world, caller);
    let job = send(&mut world, other);
    world.run_for(10 * MILLI);
    let calls = world.stop_intercepting();
    world.intercept(is_batch_anywhere);
    calls.iter().for_each(|envelope| world.deliver(envelope));
    await_batch(&mut world);
    world.detach(caller);
    await_fence(&mut world, epoch);
    world.run_for(150 * MILLI);
    world.stop_intercepting().iter().for_each(|prepare| world.deliver(prepare));
    assert_eq!((world.finish(job), count(&mut world)), (Ok(Some(3)), 3));
}

/// The root goes on hearing the caller, so no fence comes. To the witness it is dead.
fn silence(envelope: &Envelope, caller: Peer) -> bool {
    envelope.from == caller && !matches!(envelope.message, Message::ToRoot(_))
}

#[test]
pub fn a_dead_callers_call_lapses_though_no_fence_comes() {
    let (mut world, executor, caller) = stage();
    let epoch = world.epoch_of(caller).unwrap();
    send(&mut world, caller);
    let repeat = world.run_until_sent(SECOND, is_send).unwrap();
    world.intercept(move |envelope| silence(envelope, caller));
    world.run_for(3 * SECOND);
    let bumper = start_executor(&mut world, executor);
    world.deliver(&repeat);
    world.run_for(P3_BOUND);
    assert!(!world.view().unwrap().is_fenced(epoch));
    assert_eq!((bumper.runs.get(), count(&mut world)), (0, 0));
}

#[test]
fn nor_can_a_batch_that_was_sent_in_time_commit_it_later() {
    let (mut world, _, caller, _) = warm_stage();
    send(&mut world, caller);
    world.run_until_sent(SECOND, is_send).unwrap();
    world.intercept(move |it| silence(it, caller) || is_batch_anywhere(it) || is_settling(it));
    // The executor gives this batch up, and no later one may have the call.
    world.run_for(1995 * MILLI);
    let prepares = world.stop_intercepting().into_iter().filter(is_batch_anywhere);
    world.intercept(move |envelope| silence(envelope, caller));
    prepares.for_each(|prepare| world.deliver(&prepare));
    assert_eq!(await_vote(&mut world), Vote::No(Refusal::Stale));
    world.run_for(P3_BOUND);
    assert_eq!(count(&mut world), 1);
}

/// The batch is young and its executor still waits for it, as the other home's yes shows. Only its caller is silent.
#[test]
fn a_witness_refuses_a_young_batch_whose_call_has_lapsed_on_the_way() {
    let (mut world, _, caller, bumper) = warm_stage();
    bumper.is_stuck.set(true);
    send(&mut world, caller);
    world.run_until_sent(SECOND, is_send).unwrap();
    world.intercept(move |it| silence(it, caller) || is_batch_anywhere(it) || is_settling(it));
    world.run_for(1500 * MILLI);
    bumper.is_stuck.set(false);
    world.run_for(600 * MILLI);
    let held = world.stop_intercepting();
    world.intercept(move |envelope| silence(envelope, caller) || is_settling(envelope));
    let [others, witnesses] = [1, 0].map(|home| {
        world.deliver(held.iter().find(|it| is_batch(it, home)).expect("the batch was sent in time"));
        await_vote(&mut world)
    });
    assert!(matches!(others, Vote::Yes(_)), "{others:?}");
    assert_eq!(witnesses, Vote::No(Refusal::Stale));
    world.intercept(move |envelope| silence(envelope, caller));
    world.run_for(P3_BOUND);
    assert_eq!(count(&mut world), 1);
}

/// Each home hears only one of them, and both hold their lines where they can.
#[test]
fn two_executors_at_once_cost_only_time() {
    let (mut world, older, caller, first) = warm_stage();
    let younger = attach(&mut world);
    let second = start_executor(&mut world, younger);
    let values = Rc::new(RefCell::new(vec![1]));
    let threads = Vec::from_iter((0..8).map(|thread| {
        let values = values.clone();
        world.spawn(caller, async move |mut program| {
            let shared = program.shared();
            for _ in 0..50 {
                let about = [X, Y][thread % 2];
                let sent = send_call(&mut program, &shared, BUMP, about, Bytes::new(), Vec::new(), || {});
                let value = match value_of(sent.await.unwrap()) {
                    Some(value) => value,
                    None => run_here(&program, false).await.unwrap(),
                };
                values.borrow_mut().push(value);
                program.sleep(40 * MILLI).await;
            }
        })
    }));
    for _ in 0..3 {
        let link = [(older, Peer::Node(world.leader(GroupId::Home(1)).unwrap()))];
        world.cut(&link);
        world.run_for(900 * MILLI);
        world.mend(&link);
        world.run_for(100 * MILLI);
    }
    threads.into_iter().for_each(|thread| world.finish(thread));
    assert!(first.runs.get() > 1 && second.runs.get() > 0);
    values.borrow_mut().sort_unstable();
    assert_eq!((values.take(), count(&mut world)), (Vec::from_iter(1..=401), 401));
}

/// If both kept calls, they would take each other's lines until all those calls were declined.
#[test]
fn an_executor_gives_up_its_calls_when_an_older_one_appears() {
    let (mut world, older, caller) = stage();
    let younger = attach(&mut world);
    let superseded = start_executor(&mut world, younger);
    superseded.is_stuck.set(true);
    let jobs = [(); 3].map(|()| send(&mut world, caller));
    world.run_until_sent(SECOND, is_handing_out).unwrap();
    start_executor(&mut world, older);
    assert!(jobs.iter().all(Job::is_done));
    superseded.is_stuck.set(false);
    world.run_for(SECOND);
    assert_eq!(jobs.map(|job| world.finish(job)), [1, 2, 3].map(|value| Ok(Some(value))));
    assert_eq!((superseded.runs.get(), count(&mut world)), (0, 3));
}

#[test]
fn a_replaced_executors_batch_is_refused() {
    let (mut world, executor, caller, _) = warm_stage();
    let successor = attach(&mut world);
    start_executor(&mut world, successor);
    world.intercept(move |envelope| envelope.from == executor && is_batch_anywhere(envelope));
    let job = send(&mut world, caller);
    await_batch(&mut world);
    world.pause(executor);
    world
        .run_until_sent(SECOND, move |envelope| envelope.to == successor && is_handing_out(envelope))
        .unwrap();
    world.stop_intercepting().iter().for_each(|prepare| world.deliver(prepare));
    assert_eq!(await_vote(&mut world), Vote::No(Refusal::Stale));
    world.resume(executor);
    assert_eq!(world.finish(job), Ok(Some(2)));
    world.run_for(P3_BOUND);
    assert_eq!(count(&mut world), 2);
}

#[test]
fn a_call_that_has_outlived_two_executors_is_declined() {
    let (mut world, first, caller, _) = warm_stage();
    let [second, third] = [(); 2].map(|()| attach(&mut world));
    let [_, survivor] = [second, third].map(|peer| start_executor(&mut world, peer));
    let job = send(&mut world, caller);
    for victim in [first, second] {
        let handed = world.run_until_sent(SECOND, is_handing_out).unwrap();
        assert_eq!(handed.to, victim);
        world.kill(victim, Death::Killed);
    }
    assert_eq!((world.finish(job), survivor.runs.get()), (Ok(None), 0));
    assert_eq!(call(&mut world, caller), Ok(Some(2)));
}

#[test]
fn so_is_one_whose_witness_failed_over_between_the_two() {
    let (mut world, first, caller, _) = warm_stage();
    let [second, third] = [(); 2].map(|()| attach(&mut world));
    let [stuck, survivor] = [second, third].map(|peer| start_executor(&mut world, peer));
    // Whichever of them gets the call next, it has not committed when that one dies.
    [&stuck, &survivor].into_iter().for_each(|bumper| bumper.is_stuck.set(true));
    let job = send(&mut world, caller);
    assert_eq!(world.run_until_sent(SECOND, is_handing_out).unwrap().to, first);
    world.kill(first, Death::Killed);
    world.kill(Peer::Node(0), Death::PowerLoss);
    let victim = world.run_until_sent(P6_BOUND, is_handing_out).unwrap().to;
    world.kill(victim, Death::Killed);
    world.start(0);
    [&stuck, &survivor].into_iter().for_each(|bumper| bumper.is_stuck.set(false));
    assert_eq!(world.finish(job), Ok(None), "a third executor has run the call");
}

#[test]
fn and_one_whose_witness_failed_over_before_it_could_tell_of_the_second() {
    let (mut world, first, caller, _) = warm_stage();
    let [second, third] = [(); 2].map(|()| attach(&mut world));
    let [_, survivor] = [second, third].map(|peer| start_executor(&mut world, peer));
    let job = send(&mut world, caller);
    for victim in [first, second] {
        assert_eq!(world.run_until_sent(SECOND, is_handing_out).unwrap().to, victim);
        world.kill(victim, Death::Killed);
    }
    fail_over(&mut world, 0);
    assert_eq!((world.finish(job), survivor.runs.get()), (Ok(None), 0));
}

#[test]
fn and_one_that_would_have_lapsed_before_its_caller_heard_of_the_first() {
    let (mut world, first, caller, _) = warm_stage();
    let [second, third] = [(); 2].map(|()| attach(&mut world));
    let [_, survivor] = [second, third].map(|peer| start_executor(&mut world, peer));
    let job = send(&mut world, caller);
    assert_eq!(world.run_until_sent(SECOND, is_handing_out).unwrap().to, first);
    world.intercept(|envelope| matches!(envelope.message, Message::FromHome(0, HomeReply::Caller(..), _)));
    world.kill(first, Death::Killed);
    world.run_for(3 * SECOND);
    world.stop_intercepting();
    assert_eq!(world.run_until_sent(SECOND, is_handing_out).unwrap().to, second);
    world.kill(second, Death::Killed);
    assert_eq!((world.finish(job), survivor.runs.get()), (Ok(None), 0));
}

/// The victim dies of the call in the moment in which the witness drops it, since its caller is deaf.
fn lapse_as_one_dies(place_of_victim: usize) {
    let (mut world, first, caller, of_first) = warm_stage();
    let [second, third] = [(); 2].map(|()| attach(&mut world));
    let [of_second, survivor] = [second, third].map(|peer| start_executor(&mut world, peer));
    [of_first, of_second].iter().for_each(|bumper| bumper.is_stuck.set(true));
    let job = send(&mut world, caller);
    for (place, victim) in [first, second].into_iter().enumerate() {
        assert_eq!(world.run_until_sent(SECOND, is_handing_out).unwrap().to, victim);
        if place == place_of_victim {
            world.intercept(|it| matches!(it.message, Message::FromHome(0, HomeReply::Caller(..), _)));
            world.run_until_sent(P3_BOUND, is_cancelling).expect("the call lapses");
        }
        world.kill(victim, Death::Killed);
        if place == place_of_victim {
            world.run_for(100 * MILLI);
            world.stop_intercepting();
        }
    }
    assert_eq!((world.finish(job), survivor.runs.get()), (Ok(None), 0), "a third executor has run the call");
}

fn is_cancelling(envelope: &Envelope) -> bool {
    matches!(&envelope.message, Message::FromHome(_, HomeReply::Executor(ToExecutor::Events(_, events)), _)
        if events.items().iter().any(|event| matches!(event, Event::Cancel(_))))
}

#[test]
fn and_one_that_lapses_just_as_the_first_dies() {
    lapse_as_one_dies(0);
}

#[test]
fn and_one_that_lapses_just_as_the_second_dies() {
    lapse_as_one_dies(1);
}

#[test]
fn and_one_whose_caller_was_fenced_between_the_two() {
    let (mut world, first, caller, _) = warm_stage();
    let [second, third] = [(); 2].map(|()| attach(&mut world));
    let [_, survivor] = [second, third].map(|peer| start_executor(&mut world, peer));
    let epoch = world.perform(caller, async |program| program.shared().epoch().unwrap());
    let job = send(&mut world, caller);
    assert_eq!(world.run_until_sent(SECOND, is_handing_out).unwrap().to, first);
    world.pause(caller);
    world.kill(first, Death::Killed);
    await_fence(&mut world, epoch);
    world.resume(caller);
    if let Some(handed) = world.run_until_sent(P3_BOUND, is_handing_out) {
        assert_eq!(handed.to, second);
        world.kill(second, Death::Killed);
    }
    assert_eq!((world.finish(job), survivor.runs.get()), (Ok(None), 0), "a third executor has run the call");
}

/// Its link to the witness comes back before the one on which it hears of its own fence.
#[test]
fn a_call_that_has_outlived_no_executor_is_not_declined_after_its_caller_was_cut_off() {
    let (mut world, _, caller, _) = warm_stage();
    let epoch = world.perform(caller, async |program| program.shared().epoch().unwrap());
    let links = world.isolate(&[caller]);
    let job = send(&mut world, caller);
    await_fence(&mut world, epoch);
    world.run_for(2 * SECOND);
    world.intercept(move |it| it.to == caller && matches!(it.message, Message::FromRoot(..)));
    world.mend(&links);
    world.run_for(300 * MILLI);
    world.stop_intercepting().iter().for_each(|news| world.deliver(news));
    let answer = world.finish(job);
    known_issue("returning-caller-holds-line", "the call was declined", || {
        assert!(answer != Ok(None), "the call was declined");
    });
    assert!(matches!(answer, Ok(None | Some(2))), "{answer:?}");
}

#[test]
fn no_second_executor_gets_a_call_until_its_caller_has_counted_the_first() {
    let (mut world, first, caller, _) = warm_stage();
    let second = attach(&mut world);
    let survivor = start_executor(&mut world, second);
    let job = send(&mut world, caller);
    assert_eq!(world.run_until_sent(SECOND, is_handing_out).unwrap().to, first);
    world.intercept(|envelope| {
        matches!(envelope.message, Message::FromHome(_, HomeReply::Caller(ToCaller::Outlived(_), _), _))
    });
    world.kill(first, Death::Killed);
    world.run_for(SECOND);
    assert_eq!(survivor.runs.get(), 0);
    // What was held back is lost, and a poll repairs that.
    world.stop_intercepting();
    assert_eq!(world.finish(job), Ok(Some(2)));
}

#[test]
fn a_call_that_its_executor_declines_stays_declined_under_the_next_leader() {
    let (mut world, _, caller, bumper) = warm_stage();
    bumper.declines.set(true);
    world.intercept(is_answer);
    let job = send(&mut world, caller);
    world.run_until_sent(SECOND, is_answer).unwrap();
    bumper.declines.set(false);
    fail_over(&mut world, 0);
    world.stop_intercepting();
    assert_eq!((world.finish(job), count(&mut world)), (Ok(None), 1));
}

#[test]
fn a_caller_that_does_not_volunteer_is_passed_over() {
    let (mut world, unwilling, willing) = stage();
    let jobs = [send(&mut world, unwilling), Volunteer::new(&mut world, willing).send(&mut world)];
    assert!(world.run_until(SECOND, |_| jobs.iter().all(Job::is_done)));
    assert_eq!(count(&mut world), 2);
}

/// A read-only call must be ordered after whatever had committed when it began, wherever that was.
#[test]
fn a_call_sees_a_commit_that_its_executor_has_not_heard_of() {
    let (mut world, executor, caller, _) = warm_stage();
    // The executor's holds lapse, and it does not learn that its lines are revoked.
    world.pause(executor);
    assert_eq!(world.perform(caller, async |program| run_here(&program, false).await), Ok(2));
    let job = send(&mut world, caller);
    world.run_for(10 * MILLI);
    world.resume(executor);
    assert_eq!((world.finish(job), count(&mut world)), (Ok(Some(3)), 3));
}

#[test]
pub fn a_copy_does_not_get_the_result_of_the_others_call() {
    let (mut world, executor, _) = stage();
    start_executor(&mut world, executor);
    let answers = Rc::new(RefCell::new(Vec::new()));
    let (its_answers, is_ready) = (answers.clone(), Rc::new(Cell::new(false)));
    let its_readiness = is_ready.clone();
    let original = world.attach_copyable(1, 1, async move |mut program, _| {
        load::join(&program).await;
        its_readiness.set(true);
        program.sleep(20 * MILLI).await;
        let (shared, input) = (program.shared(), Bytes::from(vec![program.copy() as u8]));
        let sent = send_call(&mut program, &shared, BUMP, X, input, Vec::new(), || {}).await;
        its_answers.borrow_mut().push(sent.map(value_of));
    });
    assert!(world.run_until(SECOND, |_| is_ready.get()));
    let snapshot = world.take_snapshot(original);
    world.intercept(is_answer);
    world.run_until_sent(SECOND, is_answer).unwrap();
    world.pause(original);
    world.stop_intercepting();
    world.resume_copy(snapshot, 0);
    assert!(world.run_until(P3_BOUND, |_| answers.borrow().len() == 1));
    world.run_for(SECOND);
    world.resume(original);
    assert!(world.run_until(P3_BOUND, |_| answers.borrow().len() == 2));
    assert_eq!((answers.take(), count(&mut world)), (vec![Ok(Some(2)), Ok(Some(1))], 2));
}

#[test]
pub fn a_caller_from_a_lost_past_leaves_the_calls_of_its_epochs_next_holder_alone() {
    [true, false].into_iter().for_each(call_beside_a_lost_past);
}

/// `wakes_first`: it enters the new timeline before the newcomer joins, and hears nothing more of the root for a while.
fn call_beside_a_lost_past(wakes_first: bool) {
    let (mut world, executor, _) = stage();
    let images = crate::timelines::restart(&mut world);
    start_executor(&mut world, executor);
    let stale = attach(&mut world);
    (1..=3).for_each(|count| assert_eq!(call(&mut world, stale), Ok(Some(count))));
    let job = send(&mut world, stale);
    world.run_until_sent(SECOND, is_send).expect("the call is sent");
    world.pause(stale);
    crate::timelines::go_back(&mut world, images);
    await_whole(&mut world);
    let epoch = world.epoch_of(stale);
    if wakes_first {
        world.intercept(|it| matches!(it.message, Message::ToRoot(RootRequest::SkipEpochs { .. })));
        world.resume(stale);
        assert!(world.run_until(P3_BOUND, |world| !world.intercepted().is_empty()));
    }
    let newcomer = attach(&mut world);
    assert_eq!(world.epoch_of(newcomer), epoch);
    assert_eq!(call(&mut world, newcomer), Ok(Some(1)));
    world.run_for(SECOND);
    if wakes_first {
        assert_eq!(call(&mut world, newcomer), Ok(Some(2)));
        world.stop_intercepting();
    } else {
        world.resume(stale);
    }
    let made = 2 + u64::from(wakes_first);
    assert_eq!(world.finish(job), Ok(Some(made)));
    (made + 1..=6).for_each(|count| assert_eq!(call(&mut world, newcomer), Ok(Some(count))));
    assert_eq!(count(&mut world), 6);
}

/// Node 2 never got the batch, and the operator tries to go on from there.
#[test]
fn an_order_to_force_the_witness_on_loses_no_call() {
    let (mut world, _, caller, _) = warm_stage();
    let links = [0, 1].map(|node| (Peer::Node(node), Peer::Node(2)));
    world.intercept(move |envelope| {
        is_answer(envelope) || (is_raft(envelope, "append") && links.contains(&(envelope.from, envelope.to)))
    });
    let job = send(&mut world, caller);
    world.run_until_sent(SECOND, is_answer).unwrap();
    (0..2).for_each(|node| world.kill(Peer::Node(node), Death::PowerLoss));
    world.stop_intercepting();
    world.run_for(3 * SECOND);
    world.order_force(GroupId::Home(0), &Vec::from_iter(world.nodes()));
    world.run_for(2 * SECOND);
    assert!(!job.is_done());
    start_all(&mut world, 0..2);
    assert_eq!((world.finish(job), count(&mut world)), (Ok(Some(2)), 2));
}
