//! Batches that have nothing to do with each other commit side by side. The rates are in simulated time, in which runs take none.

use holdfast_sim::Setup;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::lost_homes::{send_raise, spawn_raise};
use super::*;

const HOMES: u64 = 12;
const THREADS: u64 = 240;

fn word(home: u64, nth: u64) -> u64 {
    home % HOMES * Y + nth * LINE_BYTES as u64
}

/// One of 600 heads. The first gets 7% of the calls, and the first thirty get half.
fn draw_head(rng: &mut SmallRng) -> u64 {
    let rank = rng.random_range(1.0..600_f64.powf(0.12)).powf(1.0 / 0.12) as u64;
    word(rank, rank / HOMES)
}

/// Two words that only this thread uses, at random homes.
fn draw_own(thread: u64, rng: &mut SmallRng) -> [u64; 2] {
    [0, 1].map(|nth| word(rng.random_range(0..HOMES), 100 + 2 * thread + nth))
}

#[derive(Debug)]
struct Figures {
    calls_per_s: u64,
    runs_per_100_calls: u64,
    slowest: Micros,
}

fn measure(draw: fn(u64, &mut SmallRng) -> Vec<u64>) -> Figures {
    let setup = Setup { latency: 200, disk_latency: MILLI, ..Setup::new(5, HOMES as u32, 3) };
    let (mut world, executor, caller) = stage_with(setup);
    let bumper = start_executor(&mut world, executor);
    let (calls, slowest) = (Rc::new(Cell::new(0)), Rc::new(Cell::new(0)));
    let starts = Rc::new(vec![Cell::new(0); THREADS as usize]);
    for thread in 0..THREADS {
        let (calls, slowest, starts) = (calls.clone(), slowest.clone(), starts.clone());
        world.spawn(caller, async move |program| {
            let mut rng = SmallRng::seed_from_u64(thread);
            loop {
                let began = program.true_time();
                starts[thread as usize].set(began);
                let answer = send_raise(program.clone(), &draw(thread, &mut rng)).await;
                assert!(matches!(answer, Ok(Some(_))), "a call has ended with {answer:?}");
                calls.set(calls.get() + 1);
                slowest.set(slowest.get().max(program.true_time() - began));
            }
        });
    }
    world.run_for(250 * MILLI);
    let runs = bumper.runs.get();
    calls.set(0);
    world.run_for(250 * MILLI);
    let runs_per_100_calls = (bumper.runs.get() - runs) * 100 / calls.get();
    let starts = || starts.iter().map(Cell::get);
    let longest_open = starts().max().unwrap() - starts().min().unwrap();
    let figures = Figures {
        calls_per_s: 4 * calls.get(),
        runs_per_100_calls,
        slowest: slowest.get().max(longest_open),
    };
    println!("{figures:?}");
    figures
}

#[test]
fn lines_on_many_homes_serve_as_many_calls_as_lines_on_one() {
    let on_one = measure(|thread, _| vec![word(0, thread % 60)]);
    let on_many = measure(|thread, _| vec![word(thread, thread % 60)]);
    assert!(on_many.calls_per_s >= on_one.calls_per_s * 9 / 10 && on_many.runs_per_100_calls <= 105);
}

#[test]
fn a_fifth_of_the_calls_may_touch_a_second_head() {
    let apart = measure(|thread, rng| [&[draw_head(rng)][..], &draw_own(thread, rng)].concat());
    let crossing = measure(|thread, rng| {
        let heads = [draw_head(rng), draw_head(rng)];
        [&heads[..=usize::from(rng.random_ratio(1, 5))], &draw_own(thread, rng)].concat()
    });
    assert!(crossing.calls_per_s >= apart.calls_per_s * 7 / 10 && crossing.runs_per_100_calls <= 130);
}

/// Each of its lines is in an open batch of another home's nearly all the time.
#[test]
fn a_call_that_needs_the_busy_lines_of_every_home_gets_its_turn() {
    let figures = measure(|thread, _| match thread {
        0 => (0..HOMES).map(|home| word(home, 0)).collect(),
        _ => vec![word(thread, 0)],
    });
    assert!(figures.slowest < 100 * MILLI);
}

#[test]
fn calls_go_on_while_a_batch_on_other_lines_is_undecided() {
    let (mut world, executor, caller) = stage();
    start_executor(&mut world, executor);
    world.intercept(|it| is_batch(it, 1));
    let held = spawn_raise(&mut world, caller, &[Y]);
    assert!(world.run_until(SECOND, |world| !world.intercepted().is_empty()));
    for value in 1..=3 {
        let call = spawn_raise(&mut world, caller, &[X]);
        assert!(
            world.run_until(30 * MILLI, |_| call.is_done()),
            "a call waits for a batch that it does not need"
        );
        assert_eq!(world.finish(call), Ok(Some(value)));
    }
    world.stop_intercepting().iter().for_each(|it| world.deliver(it));
    assert_eq!(world.finish(held), Ok(Some(1)));
}
