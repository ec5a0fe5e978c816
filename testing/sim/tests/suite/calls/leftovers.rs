//! What calls leave behind at their homes.

use holdfast_sim::Setup;
use holdfast_sim::world::Death;
use holdfast_wire::space::{PAGE_BYTES, PAGES_PER_RUN};

use super::*;
use crate::doubts::{QUICK_AGE_STEP, QUICK_DAY, stage_with_quick_days};

const RESULT_BYTES: usize = 60 << 10;

/// Returns whether an executor ran it. The result is as large as the input.
fn call_for_a_large_result(world: &mut World, peer: Peer) -> bool {
    world.perform(peer, async |mut program| {
        let shared = program.shared();
        let input = Bytes::from(vec![0; RESULT_BYTES]);
        let sent = send_call(&mut program, &shared, BUMP, X, input, Vec::new(), || {}).await;
        value_of(sent.expect("the call ends")).is_some()
    })
}

/// The nodes have 32 MiB for data, and an executor.
fn stage_with_little_memory() -> (World, Peer) {
    let setup = Setup { memory_budget_bytes: 1 << 20, memory_limit_bytes: 33 << 20, ..Setup::new(3, 2, 3) };
    let (mut world, a, b) = stage_with(setup);
    start_executor(&mut world, b);
    (world, a)
}

/// What the node's data takes, beyond what it did `before`.
fn grown_bytes(world: &World, before: u64) -> usize {
    (before - free_pages(world)) as usize * PAGE_BYTES
}

fn free_pages(world: &World) -> u64 {
    world.node(0).unwrap().status(false).fullness.free_pages
}

#[test]
fn a_program_that_exits_without_a_word_leaves_no_large_results() {
    let (mut world, _) = stage_with_little_memory();
    let before = free_pages(&world);
    for _ in 0..4 {
        let job = attach(&mut world);
        (0..3).for_each(|_| assert!(call_for_a_large_result(&mut world, job)));
        world.kill(job, Death::Killed);
    }
    world.run_for(SECOND);
    assert!(grown_bytes(&world, before) < RESULT_BYTES, "{} bytes", grown_bytes(&world, before));
}

/// Each program dies before it has its answer. One more is only cut off, and comes back for it.
#[test]
fn results_that_nobody_fetches_are_bounded_and_none_is_dropped() {
    let (mut world, a) = stage_with_little_memory();
    let before = free_pages(&world);
    world.intercept(move |it| is_answer(it) && it.to == a);
    let cut_off = send(&mut world, a);
    for _ in 0..60 {
        let job = attach(&mut world);
        world.intercept(move |it| is_answer(it) && (it.to == a || it.to == job));
        world.spawn(job, async |mut program| {
            let shared = program.shared();
            let input = Bytes::from(vec![0; RESULT_BYTES]);
            _ = send_call(&mut program, &shared, BUMP, X, input, Vec::new(), || {}).await;
        });
        world.run_for(30 * MILLI);
        world.kill(job, Death::Killed);
    }
    world.stop_intercepting();
    assert_eq!(world.finish(cut_off), Ok(Some(1)));
    assert!(count(&mut world) > 10);
    assert!(grown_bytes(&world, before) < 2 << 20, "{} bytes", grown_bytes(&world, before));
    assert!(!call_for_a_large_result(&mut world, a), "it is to run in its caller");
    world.run_for(60 * SECOND);
    assert!(!call_for_a_large_result(&mut world, a), "the others may only be cut off, too");

    world.setup.age_step = Some(QUICK_AGE_STEP);
    lose_all_power(&mut world);
    start_all(&mut world, 0..3);
    await_whole(&mut world);
    world.run_for(2 * QUICK_DAY);
    assert!(call_for_a_large_result(&mut world, a), "what the dead have left still takes the room");
    assert!(grown_bytes(&world, before) < 4 * RESULT_BYTES, "{} bytes", grown_bytes(&world, before));
}

/// Its call commits, and it is cut off before it has the answer. Returns that, and how often the call took effect.
fn answer_after_being_away_for(absence: Micros) -> (Answer, u64) {
    let (mut world, a, b) = stage_with_quick_days();
    start_executor(&mut world, b);
    world.intercept(move |it| is_answer(it) && it.to == a);
    let call = send(&mut world, a);
    world.run_for(100 * MILLI);
    let links = world.isolate(&[a]);
    assert!(!world.stop_intercepting().is_empty());
    world.run_for(absence);
    // What has expired is in the disks too.
    lose_all_power(&mut world);
    start_all(&mut world, 0..5);
    await_whole(&mut world);
    world.mend(&links);
    let answer = world.finish(call);
    world.run_for(SECOND);
    (answer, count(&mut world))
}

#[test]
fn a_caller_that_was_away_for_under_a_day_gets_its_result() {
    assert_eq!(answer_after_being_away_for(QUICK_DAY * 3 / 4), (Ok(Some(1)), 1));
}

#[test]
pub fn a_caller_that_was_away_for_a_day_is_not_told_no() {
    assert_eq!(answer_after_being_away_for(2 * QUICK_DAY), (Err(Failure::Forgotten), 1));
}

/// Home 1 has said yes to the batch, and loses its majority before anybody hears of that.
#[test]
fn a_callers_day_does_not_run_while_its_call_is_undecided() {
    let (mut world, a, b) = stage_with_quick_days();
    start_executor(&mut world, b);
    assert_eq!(call(&mut world, a), Ok(Some(1)));
    world.intercept(|envelope| is_yes(envelope) || is_settling(envelope));
    let call = send(&mut world, a);
    world.run_for(100 * MILLI);
    [3, 4].into_iter().for_each(|node| world.kill(Peer::Node(node), Death::PowerLoss));
    let links = world.isolate(&[a]);
    world.run_for(2 * SECOND);
    world.stop_intercepting();
    world.run_for(2 * QUICK_DAY);
    world.mend(&links);
    world.run_for(2 * SECOND);
    start_all(&mut world, [3, 4]);
    assert_eq!((world.finish(call), count(&mut world)), (Ok(Some(2)), 2));
}

/// Frees the second run of home 0.
struct Freer;

const BLOCK: u64 = 2 * PAGES_PER_RUN;

impl Procedures for Freer {
    fn defined(&mut self) -> &[ProcedureId] {
        &[BUMP]
    }

    fn run(&mut self, _: &Call, workspace: &mut Box<Workspace>) -> Ran {
        workspace
            .zero(BLOCK, PAGES_PER_RUN)
            .map_or(Ran::Failed(Bytes::new()), |()| Ran::Succeeded(vec![0; 8].into()))
    }

    fn is_dismissed(&self) -> bool {
        false
    }
}

#[test]
fn pages_that_a_call_frees_give_their_room_back() {
    let (mut world, a, b) = stage();
    (BLOCK..BLOCK + PAGES_PER_RUN).for_each(|page| write(&mut world, a, page * PAGE_BYTES as u64, 1));
    world.spawn(b, async |program| {
        let config = ExecutorConfig {
            memory_bytes: 1 << 20,
            geometry: Box::new(NoPointers),
            expect_random_access: |_| {},
        };
        execute(|| program.clone(), program.shared(), config, &mut Freer).await;
    });
    world.run_for(100 * MILLI);
    // As the library does.
    if call(&mut world, a).expect("the call ends").is_none() {
        let free = async |attempt: &mut Try<Program>| attempt.zero(BLOCK, PAGES_PER_RUN);
        assert_eq!(world.perform(a, async move |program| run(&program, Mode::Writing, free).await), Ok(()));
    }
    world.run_for(SECOND);
    assert_eq!(status_of(&world, 0).pages, 0);
}
