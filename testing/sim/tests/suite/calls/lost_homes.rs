//! A home that has lost its majority stops only the calls and readers that need it (P5).

use holdfast_known::known_issue;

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
async fn send_raise(mut program: Program, words: &[u64]) -> Answer {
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
    known_issue("batched-doubt", "a line of a sound home is out of reach", || {
        lose_a_home_beside_calls(250 * MILLI)
    });
}

/// In its caller it can go elsewhere, as the allocator does.
#[test]
fn a_call_that_waits_for_a_lost_home_goes_back_to_its_caller() {
    let (mut world, executor, caller) = stage();
    start_executor(&mut world, executor);
    pause_followers_of_home_1(&mut world);
    world.intercept(|it| matches!(it.message, Message::ToHome(1, _)));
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
