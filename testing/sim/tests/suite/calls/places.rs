//! Calls and plain sections that need the same word each get their turn in time (P6).

use holdfast_sim::world::Death;

use super::lost_homes::{send_raise, spawn_raise};
use super::*;

const THREADS: u64 = 12;
const TURN: Micros = 100 * MILLI;

/// Plain sections take turns at [`X`], so that the line is 1.2 s long. A call joins it, and has nearly reached its head
/// when `fault` strikes its executor.
fn call_in_a_long_line(fault: fn(&mut World, Peer)) {
    let (mut world, executor, caller) = stage();
    let [successor, other] = [(); 2].map(|()| attach(&mut world));
    [executor, successor].into_iter().for_each(|peer| _ = start_executor(&mut world, peer));
    let slowest = Rc::new(Cell::new(0));
    for _ in 0..THREADS {
        let slowest = slowest.clone();
        world.spawn(other, async move |program| {
            loop {
                let began = program.true_time();
                let body = async |attempt: &mut Try<Program>| {
                    let value = get(attempt, X).await?;
                    program.sleep(TURN).await;
                    attempt.write(X, &(value + 1).to_le_bytes())
                };
                run(&program, Mode::Writing, body).await.unwrap();
                slowest.set(slowest.get().max(program.true_time() - began));
            }
        });
    }
    world.run_for(3 * SECOND);
    slowest.set(0);
    let began = world.now();
    let call = spawn_raise(&mut world, caller, &[X]);
    world.run_for(SECOND);
    assert!(!call.is_done(), "the call did not have to wait");
    fault(&mut world, executor);
    assert!(matches!(world.finish(call), Ok(Some(_))));
    let (call, section) = (world.now() - began, slowest.get());
    assert!(call.max(section) < P6_BOUND, "the call took {call} µs, and a section {section} µs");
}

#[test]
fn a_call_waits_no_longer_than_the_sections_beside_it() {
    call_in_a_long_line(|_, _| {});
}

#[test]
fn a_call_keeps_its_place_in_line_when_its_executor_dies() {
    call_in_a_long_line(|world, executor| world.kill(executor, Death::Killed));
}

/// It keeps the bound only if it loses no more than two tries.
#[test]
fn a_slow_section_that_adds_to_a_line_of_calls_keeps_the_bound() {
    let (mut world, executor, other) = stage();
    start_executor(&mut world, executor);
    for _ in 0..16 {
        world.spawn(executor, async |program| {
            loop {
                _ = send_raise(program.clone(), &[X]).await;
            }
        });
    }
    world.run_for(100 * MILLI);
    let began = world.now();
    let added = world.perform(other, async |program| {
        let body = async |attempt: &mut Try<Program>| {
            program.sleep(550 * MILLI).await;
            attempt.add(X, 1)
        };
        run(&program, Mode::Writing, body).await
    });
    assert_eq!(added, Ok(()));
    let took = world.now() - began;
    assert!(took < P6_BOUND, "the section took {took} µs");
}
