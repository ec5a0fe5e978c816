//! What calls leave behind at their homes.

use holdfast_sim::Setup;
use holdfast_sim::world::Death;
use holdfast_wire::space::{PAGE_BYTES, PAGES_PER_RUN};

use super::*;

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
    holdfast_known::known_issue("dead-callers-results-stay", "still takes the room", || {
        assert!(call_for_a_large_result(&mut world, a), "what the dead have left still takes the room");
    });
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
