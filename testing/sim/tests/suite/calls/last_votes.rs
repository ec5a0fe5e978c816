//! A batch whose calls need different homes, so that home 0 votes last, and its yes commits the batch.

use holdfast_sim::Setup;
use holdfast_sim::world::Death;
use holdfast_wire::GroupId;
use holdfast_wire::message::Vote;

use super::lost_homes::{send_raise, spawn_raise};
use super::*;

fn is_last_prepare(envelope: &Envelope) -> bool {
    prepare_in(envelope).and_then(|it| it.batch.as_ref()).is_some_and(|batch| batch.votes_last)
}

/// As the library does it. Returns the last word's new value.
async fn raise_anywhere(program: Program, words: &[u64]) -> u64 {
    if let Some(value) = send_raise(program.clone(), words).await.unwrap() {
        return value;
    }
    let body = async |attempt: &mut Try<Program>| {
        let mut value = 0;
        for &at in words {
            value = get(attempt, at).await? + 1;
            put(attempt, at, value);
        }
        Ok(value)
    };
    run(&program, Mode::Writing, body).await.unwrap()
}

/// Two calls have run, and their batch is about to go out. Each takes its words from 1 to 2.
fn gather(world: &mut World, caller: Peer) -> [Job<u64>; 2] {
    let warming = spawn_raise(world, caller, &[Z, Y]);
    assert_eq!(world.finish(warming), Ok(Some(1)));
    world.intercept(|it| is_batch(it, 0));
    let [_, calls @ ..] = [&[X][..], &[X], &[Z, Y]].map(|words| {
        let call = world.spawn(caller, async |program| raise_anywhere(program, words).await);
        world.run_for(10 * MILLI);
        call
    });
    world.stop_intercepting().iter().for_each(|it| world.deliver(it));
    calls
}

/// How far the batch gets before its messages are held up.
#[derive(Clone, Copy, Debug)]
enum Moment {
    FirstIsAsked,
    FirstHasVoted,
    LastIsAsked,
    LastHasLogged,
    LastHasVoted,
}

#[derive(Clone, Copy, Debug)]
enum Fault {
    Delay,
    FailOver(HomeId),
    /// The old leader goes on, and gets what was held up.
    Depose(HomeId),
    PowerLossOfAll,
    ExecutorDies,
    ExecutorIsFenced,
    CallerIsFenced,
    SlotLeaves(HomeId),
}

/// Returns what was held up.
fn hold_up(world: &mut World, moment: Moment) -> Vec<Envelope> {
    let is_held = move |it: &Envelope| match moment {
        Moment::FirstIsAsked => is_batch(it, 1),
        Moment::FirstHasVoted => is_yes(it) && is_from_home(it, 1),
        Moment::LastIsAsked => is_last_prepare(it),
        Moment::LastHasLogged => is_raft(it, "append"),
        Moment::LastHasVoted => is_yes(it) || is_answer(it),
    };
    if let Moment::LastHasLogged | Moment::LastHasVoted = moment {
        world.run_until_sent(SECOND, is_last_prepare).expect("home 0 is asked last");
    }
    world.intercept(is_held);
    world.run_for(10 * MILLI);
    let held = world.stop_intercepting();
    assert!(!held.is_empty(), "nothing was held up");
    held
}

fn strike(world: &mut World, fault: Fault, executor: Peer, caller: Peer) {
    match fault {
        Fault::Delay => world.run_for(SECOND),
        Fault::FailOver(home) => fail_over(world, home),
        Fault::Depose(home) => {
            let old = Peer::Node(world.leader(GroupId::Home(home)).expect("the home has a leader"));
            world.pause(old);
            world.run_for(SECOND);
            world.resume(old);
        }
        Fault::PowerLossOfAll => {
            lose_all_power(world);
            start_all(world, world.nodes());
        }
        Fault::ExecutorDies => world.kill(executor, Death::PowerLoss),
        Fault::ExecutorIsFenced | Fault::CallerIsFenced => {
            let sleeper = if let Fault::CallerIsFenced = fault { caller } else { executor };
            let epoch = world.epoch_of(sleeper).expect("it has joined");
            world.pause(sleeper);
            assert!(world.run_until(10 * SECOND, |it| it.view().is_some_and(|view| view.is_fenced(epoch))));
            world.resume(sleeper);
        }
        Fault::SlotLeaves(home) => {
            order_move(world, caller, home, 1 - home);
            world.run_for(100 * MILLI);
        }
    }
}

fn each_call_takes_effect_once(setup: fn() -> Setup) {
    use {Fault::*, Moment::*};
    let of_homes = [0, 1].into_iter().flat_map(|home| [FailOver(home), Depose(home), SlotLeaves(home)]);
    let faults = of_homes.chain([Delay, ExecutorDies, ExecutorIsFenced, CallerIsFenced]);
    let power_losses = with_and_without_timelines(setup()).map(|it| (PowerLossOfAll, it));
    for (fault, setup) in faults.map(|it| (it, setup())).chain(power_losses) {
        for moment in [FirstIsAsked, FirstHasVoted, LastIsAsked, LastHasLogged, LastHasVoted] {
            println!("{fault:?} when {moment:?}");
            let (mut world, executor, caller) = stage_with(setup.clone());
            let [successor, reader] = [(); 2].map(|()| attach(&mut world));
            [executor, successor].into_iter().for_each(|peer| _ = start_executor(&mut world, peer));
            let calls = gather(&mut world, caller);
            let held = hold_up(&mut world, moment);
            strike(&mut world, fault, executor, caller);
            held.iter().for_each(|it| world.deliver(it));
            let [z, y] = read(&mut world, reader, [Z, Y]).unwrap();
            assert_eq!(z, y, "a call has taken effect in part");
            assert_eq!(calls.map(|call| world.finish(call)), [2, 2]);
            held.iter().for_each(|it| world.deliver(it));
            world.run_for(SECOND);
            assert_eq!(read(&mut world, reader, [X, Z, Y]), Ok([2, 2, 2]));
            world.demand_agreement(10 * SECOND);
        }
    }
}

#[test]
fn each_call_takes_effect_once_whatever_strikes_between_the_votes() {
    each_call_takes_effect_once(|| Setup::new(5, 2, 3));
}

#[test]
fn so_it_does_if_the_batch_is_wide_enough_for_steps() {
    each_call_takes_effect_once(|| Setup { ops_per_step: Some(1), ..Setup::new(5, 2, 3) });
}

/// A reader has raised home 1's clock far above home 0's, and has seen its word unchanged.
#[test]
fn the_last_voter_commits_no_earlier_than_the_first_has_proposed() {
    let (mut world, executor, caller) = stage();
    let reader = attach(&mut world);
    start_executor(&mut world, executor);
    let calls = gather(&mut world, caller);
    world.intercept(|it| is_batch(it, 1));
    assert!(world.run_until(SECOND, |world| !world.intercepted().is_empty()));
    let (mut early, y) = open_and_get(&mut world, reader, Mode::ReadOnly, Y);
    world.stop_intercepting().iter().for_each(|it| world.deliver(it));
    let proposal_of = |it: &Envelope| match vote_of(it, 1) {
        Some(Vote::Yes(proposal)) => Some(proposal),
        _ => None,
    };
    world.intercept(move |it| proposal_of(it).is_some() || is_last_prepare(it));
    world.run_for(5 * MILLI);
    let held = world.stop_intercepting();
    held.iter().for_each(|it| world.deliver(it));
    let last = held.iter().find(|it| is_last_prepare(it)).and_then(prepare_in).expect("home 0 is asked last");
    assert!(last.after >= held.iter().find_map(proposal_of).expect("home 1 has voted"));
    assert_eq!(calls.map(|call| world.finish(call)), [2, 2]);
    let z = world.perform(reader, async move |_| get(&mut early, Z).await);
    assert_eq!((y, z), (1, Ok(1)));
}

/// Its commits are slow, so the executor asks for the most time that there is. Then it falls silent between the two rounds.
#[test]
fn a_second_round_does_not_keep_a_silent_executors_locks_beyond_the_bound() {
    let (mut world, executor, caller) =
        stage_with(Setup { disk_latency: 200 * MILLI, ..Setup::new(5, 2, 3) });
    start_executor(&mut world, executor);
    for words in [&[X][..], &[Z, Y]].repeat(3) {
        world.spawn(caller, async move |program| {
            loop {
                _ = send_raise(program.clone(), words).await;
            }
        });
        world.run_for(100 * MILLI);
    }
    world.run_for(30 * SECOND);
    let is_first_of_two = |it: &Envelope| {
        is_batch(it, 1)
            && prepare_in(it).is_some_and(|it| it.settle_delay > it.lag_steps && it.lag_steps > 30)
    };
    world.run_until_sent(30 * SECOND, is_first_of_two).expect("a slow batch takes two rounds");
    let began = world.now();
    world.pause(executor);
    world.run_until_sent(5 * SECOND, is_settling).expect("home 1 settles the batch");
    let took = world.now() - began;
    assert!(took < P6_BOUND, "its locks have lasted for {took} µs");
}
