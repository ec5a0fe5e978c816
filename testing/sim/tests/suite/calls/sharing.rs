//! Plain sections that need an executor's lines.

use super::*;

pub fn look(workspace: &mut Workspace) -> Result<u64, Failure> {
    let mut word = [0; 8];
    workspace.read(Y, &mut word)?;
    Ok(u64::from_le_bytes(word))
}

pub fn send_about_x(world: &mut World, peer: Peer, procedure: ProcedureId) -> Job<Answer> {
    world.spawn(peer, async move |mut program| {
        let shared = program.shared();
        Ok(value_of(send_call(&mut program, &shared, procedure, X, Bytes::new(), Vec::new(), || {}).await?))
    })
}

#[test]
fn a_line_that_a_call_once_wrote_is_shared_again_when_calls_only_read_it() {
    let (mut world, executor, _) = stage();
    let readers = [(); 8].map(|()| attach(&mut world));
    let bumper = start_executor(&mut world, executor);
    let write = send_about_x(&mut world, executor, RAISE_Y);
    assert_eq!(world.finish(write), Ok(Some(1)));
    for reader in readers {
        assert_eq!(open_and_get(&mut world, reader, Mode::Writing, Y).1, 1);
        let call = send_about_x(&mut world, executor, LOOK);
        assert_eq!(world.finish(call), Ok(Some(1)));
    }
    assert!(bumper.stops.get() <= 3, "calls have missed the line {} times", bumper.stops.get());
}

/// The call overtakes the other home's word that the line has changed.
#[test]
pub fn a_procedure_sees_a_commit_that_its_executor_has_not_heard_of() {
    let (mut world, executor, other) = stage();
    let bumper = start_executor(&mut world, executor);
    for _ in 0..3 {
        let call = send_about_x(&mut world, other, LOOK);
        assert_eq!(world.finish(call), Ok(Some(0)));
        // That recalls the line, whatever the cache has.
        world.perform(other, async |program| program.begin(Mode::Writing).prefetch(&[(Y, 8)]).await).unwrap();
    }
    world.intercept(|envelope| matches!(envelope.message, Message::FromHome(1, HomeReply::Executor(_), _)));
    let (began, runs) = (world.now(), bumper.runs.get());
    write(&mut world, other, Y, 7);
    let call = send_about_x(&mut world, other, LOOK);
    world.run_for(50 * MILLI);
    assert!(world.now() < began + 200 * MILLI, "the executor had only shared the line, and still has it");
    assert_eq!(bumper.runs.get(), runs, "a procedure has run on a line from before its call began");
    world.stop_intercepting().iter().for_each(|envelope| world.deliver(envelope));
    assert_eq!((world.finish(call), bumper.runs.get()), (Ok(Some(7)), runs + 1));
}

#[test]
fn a_younger_call_does_not_take_a_line_from_a_section_that_has_queued_for_its_turn() {
    let (mut world, executor, other) = stage();
    start_executor(&mut world, executor);
    let call = send_about_x(&mut world, executor, RAISE_Y);
    assert_eq!(world.finish(call), Ok(Some(1)));
    let [first, second] = [(); 2].map(|()| {
        world.spawn(other, async |program| {
            let mut attempt = program.begin(Mode::Writing);
            let value = get(&mut attempt, Y).await.unwrap();
            put(&mut attempt, Y, value + 1);
            attempt
        })
    });
    let first = world.finish(first);
    assert_eq!(commit(&mut world, other, first), Ok(()));
    let second = world.finish(second);
    // Having met a later time, the executor gives the call a younger age than the section has.
    write(&mut world, executor, Z, 1);
    let call = send_about_x(&mut world, executor, RAISE_Y);
    world.run_for(30 * MILLI);
    assert_eq!(commit(&mut world, other, second), Ok(()));
    assert_eq!(world.finish(call), Ok(Some(4)));
}

/// Otherwise it would keep its turns and claims meanwhile, and the call may be waiting behind one of those.
#[test]
fn a_section_that_waits_for_a_line_which_an_older_call_keeps_is_queued() {
    let (mut world, executor, other) = gathering::far_apart();
    let call = send_about_x(&mut world, executor, WALK);
    world.run_for(100 * MILLI);
    write(&mut world, other, Y, 1);
    world.intercept(is_queued);
    let section = world.spawn(other, async |program| get(&mut program.begin(Mode::Writing), Z + 8).await);
    // The section's stamp comes first.
    world.run_for(60 * MILLI + 2 * gathering::LATENCY);
    let word = world.stop_intercepting().pop().expect("the section is told that it is queued");
    world.deliver(&word);
    assert_eq!((world.finish(call), world.finish(section)), (Ok(Some(1)), Ok(1)));
}

/// It backs off for longer the more it has written, so it cannot afford as many losses as a small one before it claims the line.
#[test]
fn a_large_section_that_adds_to_a_line_of_calls_soon_claims_it() {
    let mut setup = holdfast_sim::Setup::new(5, 2, 3);
    setup.storage.log_limit_bytes = Some(64 << 20);
    let (mut world, executor, other) = stage_with(setup);
    start_executor(&mut world, executor);
    for _ in 0..16 {
        world.spawn(executor, async move |mut program| {
            let shared = program.shared();
            loop {
                _ = send_call(&mut program, &shared, RAISE_Y, X, Bytes::new(), Vec::new(), || {}).await;
            }
        });
    }
    for _ in 0..3 {
        world.run_for(100 * MILLI);
        let section = world.spawn(other, async |program| {
            let body = async |attempt: &mut Try<Program>| {
                attempt.write(1 << 30, &vec![1; 256 << 10])?;
                program.sleep(5 * MILLI).await;
                attempt.add(Y, 1)
            };
            run(&program, Mode::Writing, body).await
        });
        assert!(world.run_until(P6_BOUND, |_| section.is_done()), "the section still loses");
        assert_eq!(world.finish(section), Ok(()));
    }
}

/// A C++ call that throws is declined by the executor. It then runs again in its caller, as a plain section that commits nothing.
#[test]
fn one_thread_whose_calls_throw_leaves_the_others_half_their_rate() {
    let [alone, beside] = [false, true].map(|has_thrower| {
        let (mut world, executor, other) = stage();
        start_executor(&mut world, executor);
        for _ in 0..16 {
            world.spawn(executor, async |program| {
                loop {
                    _ = send_bump(program.clone(), || {}).await;
                }
            });
        }
        if has_thrower {
            world.spawn(other, async |mut program| {
                let shared = program.shared();
                loop {
                    let sent =
                        send_call(&mut program, &shared, THROW, X, Bytes::new(), Vec::new(), || {}).await;
                    assert_eq!(sent.map(value_of), Ok(None));
                    let mut attempt = program.begin(Mode::Writing);
                    while get(&mut attempt, X).await.is_err() || attempt.confirm_current().await.is_err() {
                        attempt.retry().await.unwrap();
                    }
                }
            });
        }
        world.run_for(3 * SECOND);
        count(&mut world)
    });
    assert!(alone > 1000, "only {alone} calls without it");
    assert!(beside >= alone / 2, "{beside} calls beside it, and {alone} without");
}
