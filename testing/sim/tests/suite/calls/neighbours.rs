//! Busy data shares pages and the heap's metadata with quiet data, and neither may hold up the other.

use holdfast_sim::Setup;
use holdfast_wire::space::{Border, Lines, PAGE_BYTES, SPACE_BASE, pointee};

use super::lost_homes::{send_raise, spawn_raise};
use super::*;
use crate::regressions::slow_section;

const LINE: u64 = LINE_BYTES as u64;
const LATENCY: Micros = 3 * MILLI;
/// A line of the heap's metadata that every allocation reads, and none writes.
const MARKS: u64 = 2 * Border::Low.offset();

/// Every object is one line long, and all have the same line of entries.
struct Heap;

impl Geometry for Heap {
    fn offset_of(&self, word: u64) -> Option<u64> {
        pointee(word)
    }

    fn entry_of(&self, _: u64) -> u64 {
        Border::Low.offset()
    }

    fn block_len(&self, _: u64, _: &[u8; LINE_BYTES]) -> Option<u64> {
        Some(LINE)
    }

    fn is_read_by_all(&self, offset: u64) -> bool {
        offset == MARKS
    }
}

fn stage_far_apart() -> (World, Peer, Peer) {
    stage_with(Setup { latency: LATENCY, ..Setup::new(5, 2, 3) })
}

fn start_executor_with_heap(world: &mut World, peer: Peer) -> Bumper {
    let bumper = Bumper::default();
    let mut its_bumper = bumper.clone();
    world.spawn(peer, async move |program| {
        execute(|| program.clone(), program.shared(), executor_config(Box::new(Heap)), &mut its_bumper).await;
    });
    world.run_for(100 * MILLI);
    bumper
}

/// While they wait for the marks, what they have read goes stale, so each loses the try for which it has waited.
#[test]
fn allocations_that_have_queued_for_a_line_which_they_only_read_do_not_go_one_by_one() {
    const SECTIONS: u64 = 500;
    let entry = |nth| (nth + 2) * 2 * Y;
    let (mut world, a, b) = stage_far_apart();
    let holder = slow_section(&mut world, b, a, [MARKS]);
    write(&mut world, a, Y, 1);
    let sections = Vec::from_iter((0..SECTIONS).map(|nth| {
        world.spawn(a, async move |program| {
            let body = async |attempt: &mut Try<Program>| {
                let taken = get(attempt, entry(nth)).await?;
                get(attempt, MARKS).await?;
                attempt.write(entry(nth), &(taken + 1).to_le_bytes())
            };
            run(&program, Mode::Writing, body).await
        })
    }));
    world.run_for(200 * MILLI);
    assert!(sections.iter().all(|job| !job.is_done()), "they do not wait for the marks");
    let stranger = attach(&mut world);
    world.perform(stranger, async move |program| {
        let body = async |attempt: &mut Try<Program>| {
            (0..SECTIONS).try_for_each(|nth| attempt.write(entry(nth), &[1]))
        };
        run(&program, Mode::Writing, body).await.unwrap();
    });
    let began = world.now();
    world.perform(b, async move |_| drop(holder));
    sections.into_iter().for_each(|job| world.finish(job).unwrap());
    assert!(world.now() - began < P6_BOUND / 2, "the last took {} µs", world.now() - began);
}

#[test]
fn an_allocation_does_not_wait_for_an_executor_that_has_read_the_marks() {
    let (mut world, executor, other) = stage();
    start_executor_with_heap(&mut world, executor);
    let call = world.spawn(other, async |mut program| {
        let shared = program.shared();
        send_call(&mut program, &shared, ALLOCATE, X, Bytes::new(), Vec::new(), || {}).await.map(value_of)
    });
    assert_eq!(world.finish(call), Ok(Some(0)));
    world.pause(executor);
    let began = world.now();
    let look = async |attempt: &mut Try<Program>| get(attempt, MARKS).await;
    assert_eq!(world.perform(other, async move |program| run(&program, Mode::Writing, look).await), Ok(0));
    assert!(world.now() - began < 20 * MILLI, "it took {} µs", world.now() - began);
}

/// As two do that take from one quiet queue, and push to the busy one.
#[test]
fn two_calls_that_miss_the_same_lines_do_not_hold_up_the_others_about_their_address() {
    let (mut world, executor, caller) = stage_far_apart();
    start_executor(&mut world, executor);
    let warming = spawn_raise(&mut world, caller, &[X]);
    assert_eq!(world.finish(warming), Ok(Some(1)));
    let way: &[u64] = Vec::from_iter((0..100).map(|nth| nth * 2 * Y)).leak();
    let walkers = [(); 2].map(|()| spawn_raise(&mut world, caller, way));
    world.run_for(100 * MILLI);
    let bystander = spawn_raise(&mut world, caller, &[X]);
    assert_eq!(world.finish(bystander), Ok(Some(2)), "it has waited for them");
    walkers.into_iter().for_each(|job| assert!(matches!(world.finish(job), Ok(Some(_)))));
}

/// Their entries lie side by side, and calls have made both, so no crawl has reached them.
#[test]
fn a_quiet_queue_that_goes_back_does_not_take_a_busy_ones_entry_along() {
    const QUIET_HEAD: u64 = Z;
    const QUIET_ENTRY: u64 = 2 * PAGE_BYTES as u64;
    const BUSY_ENTRY: u64 = QUIET_ENTRY + LINE;
    let (mut world, executor, other) = stage();
    write(&mut world, other, QUIET_HEAD + 8, SPACE_BASE + QUIET_ENTRY);
    let bumper = start_executor_with_heap(&mut world, executor);
    let words = const { &[X, BUSY_ENTRY, QUIET_HEAD, QUIET_ENTRY, Border::Low.offset()] };
    world.perform(other, async |program| send_raise(program, words).await).unwrap();
    world.run_for(100 * MILLI);
    let misses = bumper.stops.get();
    write(&mut world, other, QUIET_HEAD, 7);
    world.run_for(100 * MILLI);
    world.perform(other, async |program| send_raise(program, &[X, BUSY_ENTRY]).await).unwrap();
    assert_eq!(bumper.stops.get(), misses);
}

/// A crowd raises [`X`] and [`Z`]. Returns how a first try on [`Z`] alone ends, and how many runs it has cost the crowd.
fn meet_a_line_of_a_crowd(is_call: bool) -> (Result<(), Failure>, u64) {
    let (mut world, executor, other) = stage_with(Setup::new(5, 2, 3));
    let bumper = start_executor(&mut world, executor);
    for _ in 0..16 {
        world.spawn(executor, async |program| {
            loop {
                send_raise(program.clone(), &[X, Z]).await.unwrap();
            }
        });
    }
    world.run_for(200 * MILLI);
    let stops = bumper.stops.get();
    let result = world.perform(other, async move |program| {
        let mut attempt = program.begin(Mode::Writing);
        if is_call {
            attempt.mark_as_call();
        }
        get(&mut attempt, Z).await.map(drop)
    });
    world.run_for(100 * MILLI);
    (result, bumper.stops.get() - stops)
}

#[test]
fn a_call_that_wants_a_line_of_a_crowd_is_sent_to_the_executor() {
    assert_eq!(meet_a_line_of_a_crowd(true), (Err(Failure::Busy(Z)), 0));
}

#[test]
fn a_section_that_wants_one_gets_it() {
    assert!(matches!(meet_a_line_of_a_crowd(false), (Ok(()), 1..)));
}

/// Whether a section that writes [`Z`] has to recall it, after a call about [`X`] has raised both.
fn is_recalled_after_a_call(reads: Vec<Lines>) -> bool {
    let (mut world, executor, other) = stage();
    start_executor(&mut world, executor);
    world.perform(other, async move |mut program| {
        let (shared, input) = (program.shared(), [X, Z].iter().flat_map(|at| at.to_le_bytes()).collect());
        send_call(&mut program, &shared, RAISE, X, input, reads, || {}).await.unwrap();
    });
    world.run_for(20 * MILLI);
    world.pause(executor);
    let began = world.now();
    write(&mut world, other, Z, 7);
    world.now() - began > 100 * MILLI
}

#[test]
fn what_a_call_has_read_in_its_caller_goes_back_without_a_recall() {
    assert_eq!([vec![Lines::at(Z)], Vec::new()].map(is_recalled_after_a_call), [false, true]);
}
