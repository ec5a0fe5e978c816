//! A call may run many times, but no run may find the writes of another run of the same call.
//!
//! Such a run could never commit. Yet a procedure that asserts that its key is new would crash its executor.

use holdfast_sim::world::Death;

use super::*;

/// A process executes and has committed one call. Returns an older process too, whose executor the homes would prefer.
fn stage_with_a_rival() -> (World, Peer, Peer, Peer, Bumper) {
    let (mut world, rival, caller) = stage();
    let executor = attach(&mut world);
    let bumper = start_executor(&mut world, executor);
    assert_eq!(call(&mut world, caller), Ok(Some(1)));
    world.run_for(10 * MILLI);
    (world, rival, executor, caller, bumper)
}

fn is_batch_or_settling(envelope: &Envelope) -> bool {
    is_batch(envelope, 0) || is_batch(envelope, 1) || is_settling(envelope)
}

fn is_witnesses_stream(envelope: &Envelope, executor: Peer) -> bool {
    envelope.to == executor && matches!(envelope.message, Message::FromHome(0, HomeReply::Executor(_), _))
}

fn send_and_hold_its_batch(world: &mut World, caller: Peer) -> Job<Answer> {
    world.intercept(is_batch_or_settling);
    let job = send(world, caller);
    world.run_until_sent(SECOND, |envelope| is_batch(envelope, 0)).expect("a batch is sent");
    job
}

/// The witness takes its calls from their executor, and then hands them to that again.
fn let_the_rival_come_and_go(world: &mut World, rival: Peer) {
    let bumper = Bumper::default();
    bumper.is_stuck.set(true);
    start_executor_with(world, rival, bumper);
    world.kill(rival, Death::Killed);
    world
        .run_until_sent(SECOND, move |it| it.to != rival && is_handing_out(it))
        .expect("the call comes back");
    world.run_for(20 * MILLI);
}

fn release(world: &mut World) {
    world.stop_intercepting().iter().for_each(|envelope| world.deliver(envelope));
}

#[test]
fn a_call_that_comes_back_does_not_run_on_its_own_undecided_batch() {
    let (mut world, rival, _, caller, bumper) = stage_with_a_rival();
    let job = send_and_hold_its_batch(&mut world, caller);
    let_the_rival_come_and_go(&mut world, rival);
    release(&mut world);
    assert_eq!(world.finish(job), Ok(Some(2)));
    world.run_for(SECOND);
    assert_eq!((bumper.highest.get(), count(&mut world)), (2, 2));
}

#[test]
fn nor_does_it_run_if_its_batch_commits_before_it_is_back() {
    let (mut world, rival, executor, caller, bumper) = stage_with_a_rival();
    let job = send_and_hold_its_batch(&mut world, caller);
    let prepares = world.stop_intercepting();
    world.intercept(move |envelope| is_settling(envelope) || is_witnesses_stream(envelope, executor));
    let_the_rival_come_and_go(&mut world, rival);
    prepares.iter().for_each(|prepare| world.deliver(prepare));
    assert_eq!(world.finish(job), Ok(Some(2)));
    world.run_for(10 * MILLI);
    release(&mut world);
    world.run_for(SECOND);
    assert_eq!((bumper.highest.get(), count(&mut world)), (2, 2));
}

/// The call needs no line of its witness's, which has given the session up. The executor has yet to find that out.
#[test]
fn a_call_does_not_run_on_its_commit_by_another_executor() {
    let (mut world, rival, executor, caller, bumper) = stage_with_a_rival();
    bumper.is_stuck.set(true);
    let job = world.spawn(caller, async |mut program| {
        let shared = program.shared();
        send_call(&mut program, &shared, RAISE_Y, X, Bytes::new(), Vec::new(), || {}).await.map(value_of)
    });
    world.run_for(20 * MILLI);
    assert_eq!(world.perform(caller, async |program| run_here(&program, false).await), Ok(2));
    let is_order = move |envelope: &Envelope| {
        envelope.from == executor
            && matches!(envelope.message, Message::ToHome(0, HomeRequest::Executor(_), _))
    };
    // The witness stops hearing it well before it stops hearing the witness.
    world.run_for(100 * MILLI);
    world.intercept(is_order);
    world.run_for(700 * MILLI);
    world.intercept(move |envelope| is_order(envelope) || is_witnesses_stream(envelope, executor));
    start_executor(&mut world, rival);
    assert_eq!(world.finish(job), Ok(Some(3)));
    world.kill(rival, Death::Killed);
    bumper.is_stuck.set(false);
    world.run_for(SECOND);
    assert_eq!(bumper.highest.get(), 1);
}
