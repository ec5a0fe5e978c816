//! A home that has lost its majority stops only the calls and readers that need it (P5).

use holdfast_sim::Setup;
use holdfast_sim::world::Death;

use super::*;

pub fn raise(input: &[u8], workspace: &mut Workspace) -> Result<u64, Failure> {
    let mut value = 0;
    for at in input.as_chunks().0.iter().copied().map(u64::from_le_bytes) {
        let mut word = [0; 8];
        workspace.read(at, &mut word)?;
        value = u64::from_le_bytes(word) + 1;
        workspace.write(at, &value.to_le_bytes())?;
    }
    Ok(value)
}

/// The call is about the first word.
pub async fn send_raise(mut program: Program, words: &[u64]) -> Answer {
    let (shared, input) = (program.shared(), words.iter().flat_map(|at| at.to_le_bytes()).collect());
    Ok(value_of(send_call(&mut program, &shared, RAISE, words[0], input, Vec::new(), || {}).await?))
}

pub fn spawn_raise(world: &mut World, peer: Peer, words: &'static [u64]) -> Job<Answer> {
    world.spawn(peer, async |program| send_raise(program, words).await)
}

/// Home 1's leader stays, and takes prepares that it can never vote on. The root and home 0 keep their majorities.
fn pause_followers_of_home_1(world: &mut World) {
    (3..5).for_each(|node| world.pause(Peer::Node(node)));
}

/// While one batch is on its way for `delay`, two more calls come. One needs only home 0, and the other only home 1.
fn send_two_kinds(world: &mut World, caller: Peer, delay: Micros, meanwhile: fn(&mut World)) {
    world.intercept(|it| is_batch(it, 0) || is_settling(it));
    for words in [&[X], &[X], &[Y]] {
        spawn_raise(world, caller, words);
        world.run_for(20 * MILLI);
    }
    world.run_for(delay);
    meanwhile(world);
    world.stop_intercepting().iter().filter(|it| is_batch(it, 0)).for_each(|batch| world.deliver(batch));
    world.run_for(SECOND);
}

fn lose_a_home_beside_calls(earlier_delay: Micros) {
    let (mut world, executor, caller) = stage();
    start_executor(&mut world, executor);
    send_two_kinds(&mut world, caller, earlier_delay, |_| {});
    send_two_kinds(&mut world, caller, 0, pause_followers_of_home_1);
    let reader = attach(&mut world);
    assert_eq!(read(&mut world, reader, [X]), Ok([4]), "a line of a sound home is out of reach");
    let call = spawn_raise(&mut world, caller, &[X]);
    assert_eq!(world.finish(call), Ok(Some(5)));
}

#[test]
fn a_call_at_a_sound_home_is_not_left_in_doubt_with_one_at_a_lost_home() {
    lose_a_home_beside_calls(0);
}

#[test]
fn nor_is_it_just_after_the_executor_has_fallen_behind() {
    lose_a_home_beside_calls(250 * MILLI);
}

/// The executor has just been behind, and two calls wait while a batch is on its way. Both need home 0, and one needs home 1 too.
/// Returns the first of them, and that batch, which has been held back.
fn gather_two_that_share_a_home(world: &mut World, caller: Peer) -> (Job<Answer>, Vec<Envelope>) {
    let warming = spawn_raise(world, caller, &[Z, Y]);
    assert_eq!(world.finish(warming), Ok(Some(1)));
    send_two_kinds(world, caller, 250 * MILLI, |_| {});
    world.intercept(|it| is_batch(it, 0) || is_settling(it));
    let [_, sound, _] = [&[X][..], &[X], &[Z, Y]].map(|words| {
        let call = spawn_raise(world, caller, words);
        world.run_for(20 * MILLI);
        call
    });
    (sound, Vec::from_iter(world.stop_intercepting().into_iter().filter(|it| is_batch(it, 0))))
}

fn is_to_home_1(envelope: &Envelope) -> bool {
    is_to_home(envelope, 1)
}

#[test]
fn nor_is_one_that_shares_a_home_and_a_batch_with_it() {
    let (mut world, executor, caller) = stage();
    start_executor(&mut world, executor);
    let (sound, batch) = gather_two_that_share_a_home(&mut world, caller);
    pause_followers_of_home_1(&mut world);
    batch.iter().for_each(|it| world.deliver(it));
    world.run_until_sent(SECOND, |it| is_batch(it, 1)).expect("the next batch is sent");
    assert!(world.run_until(P6_BOUND, |_| sound.is_done()), "a call waits for a home that it does not need");
    let reader = attach(&mut world);
    assert_eq!((world.finish(sound), read(&mut world, reader, [X])), (Ok(Some(4)), Ok([4])));
}

/// Home 1 has voted when it is lost. The executor dies too, and so does the leader that has logged the last vote.
#[test]
fn nor_if_nobody_lives_who_has_seen_all_the_votes() {
    let (mut world, executor, caller) = stage();
    start_executor(&mut world, executor);
    let (_, batch) = gather_two_that_share_a_home(&mut world, caller);
    batch.iter().for_each(|it| world.deliver(it));
    world.run_until_sent(SECOND, |it| is_batch(it, 1)).expect("the next batch is sent");
    let last = world.run_until_sent(SECOND, |it| is_batch(it, 0)).expect("home 0 is asked last");
    world.intercept(|it| is_to_home_1(it) || is_decision(it, 0));
    world.deliver(&last);
    world.kill(executor, Death::PowerLoss);
    world.run_for(20 * MILLI);
    fail_over(&mut world, 0);
    let reader = attach(&mut world);
    assert_eq!(read(&mut world, reader, [X, Z]), Ok([4, 2]));
    world.stop_intercepting();
    assert_eq!(read(&mut world, reader, [Y]), Ok([3]));
}

/// A home takes a program's prepares only in their order.
#[test]
fn a_section_of_the_executors_process_does_not_overtake_the_last_prepare_of_a_batch() {
    let (mut world, executor, caller) = stage();
    let bumper = start_executor(&mut world, executor);
    let (sound, batch) = gather_two_that_share_a_home(&mut world, caller);
    world.intercept(|it| is_batch(it, 1));
    batch.iter().for_each(|it| world.deliver(it));
    assert!(world.run_until(SECOND, |world| !world.intercepted().is_empty()));
    let runs = bumper.runs.get();
    let section = world.spawn(executor, async |program| {
        let mut attempt = program.begin(Mode::Writing);
        put(&mut attempt, 2 * Z, 1);
        attempt.commit().await
    });
    world.run_for(20 * MILLI);
    world.stop_intercepting().iter().for_each(|it| world.deliver(it));
    assert_eq!((world.finish(section), world.finish(sound)), (Ok(()), Ok(Some(4))));
    assert_eq!(bumper.runs.get(), runs, "the batch has lost");
}

/// If each set of homes had a batch of its own, these would take over 5 s.
#[test]
fn calls_that_share_one_home_do_not_take_turns() {
    const HOMES: u64 = 16;
    let setup = Setup { latency: 10 * MILLI, ..Setup::new(5, HOMES as u32, 3) };
    let (mut world, executor, caller) = stage_with(setup);
    start_executor(&mut world, executor);
    let pairs = (1..HOMES).flat_map(|one| (1..one).map(move |other| vec![X, one * Y, other * Y]));
    let calls = Vec::from_iter(pairs.map(|words| spawn_raise(&mut world, caller, words.leak())));
    assert!(world.run_until(SECOND, |_| calls.iter().all(Job::is_done)));
    assert_eq!(read(&mut world, caller, [X]), Ok([calls.len() as u64]));
}

/// In its caller it can go elsewhere, as the allocator does.
#[test]
fn a_call_that_waits_for_a_lost_home_goes_back_to_its_caller() {
    let (mut world, executor, caller) = stage();
    start_executor(&mut world, executor);
    pause_followers_of_home_1(&mut world);
    world.intercept(is_to_home_1);
    for bound in [P6_BOUND, 100 * MILLI] {
        let call = spawn_raise(&mut world, caller, &[X, Y]);
        assert!(world.run_until(bound, |_| call.is_done()), "the call still waits");
        assert_eq!(world.finish(call), Ok(None));
    }
}

/// A section that is in doubt at home 1 locks [`Z`], on home 0.
#[test]
fn calls_go_on_behind_two_that_need_a_locked_line() {
    let (mut world, executor, caller) = stage();
    pause_followers_of_home_1(&mut world);
    world.spawn(caller, async |program| {
        let mut attempt = program.begin(Mode::Writing);
        [Z, Y].into_iter().for_each(|at| put(&mut attempt, at, 1));
        attempt.commit().await
    });
    start_executor(&mut world, executor);
    let stuck = [(); 2].map(|()| spawn_raise(&mut world, caller, &[X, Z]));
    world.run_for(20 * MILLI);
    for value in 1..=5 {
        let call = spawn_raise(&mut world, caller, &[X]);
        assert!(
            world.run_until(P6_BOUND, |_| call.is_done()),
            "a call waits for a line that it does not need"
        );
        assert_eq!(world.finish(call), Ok(Some(value)));
    }
    assert!(!stuck.iter().any(Job::is_done));
}
