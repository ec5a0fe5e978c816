//! A leader parks the reads of cold pages, and answers them after their page-ins. Nothing else waits for the disk.

use holdfast_client::{Failure, Mode};
use holdfast_sim::seed::{Options, run_all};
use holdfast_sim::world::Job;
use holdfast_sim::{MILLI, Micros, Seen, Setup, World};
use holdfast_wire::Peer;

use crate::events::is_read;
use crate::seeds::{SEEDS, threads};
use crate::stage::{X, Z, commit, fail_over, get, open_and_get, put, read, run, stage_with, write};

/// A page-in takes from this long to twice that.
const DELAY: Micros = 10 * MILLI;

/// [`X`] and [`Z`] are 1, and no cache has them.
fn stage_paging(delay: Micros) -> (World, Peer, Peer) {
    let (page_in_delay, most_cached_bytes) = (Some(delay), Some(1 << 40));
    let (mut world, a, b) =
        stage_with(Setup { page_in_delay, most_cached_bytes, cache_bytes: 0, ..Setup::new(5, 2, 3) });
    [X, Z].into_iter().for_each(|at| write(&mut world, a, at, 1));
    world.run_for(300 * MILLI);
    (world, a, b)
}

fn begin_read(world: &mut World, peer: Peer, mode: Mode, at: u64) -> Job<Result<u64, Failure>> {
    world.spawn(peer, async move |program| run(&program, mode, async |attempt| get(attempt, at).await).await)
}

#[test]
fn reads_of_a_cold_page_share_one_fault_and_are_answered_by_its_page_in() {
    let (mut world, a, b) = stage_paging(DELAY);
    world.evict_all_pages();
    assert_eq!(read(&mut world, a, [Z]), Ok([1]));
    let jobs =
        [(a, Mode::ReadOnly), (b, Mode::Writing)].map(|(peer, mode)| begin_read(&mut world, peer, mode, X));
    while world.coverage[Seen::PageFault] < 2 {
        assert!(!jobs.iter().any(Job::is_done), "it was answered with no fault");
        world.run_for(MILLI / 10);
    }
    // No repeat of a read gets through, so only the parked ones can be answered.
    world.run_for(DELAY / 2);
    world.intercept(is_read);
    world.run_for(DELAY / 2 - MILLI);
    assert!(!jobs.iter().any(Job::is_done));
    world.run_for(DELAY + 8 * MILLI);
    assert!(jobs.iter().all(Job::is_done));
    world.stop_intercepting();
    assert_eq!(jobs.map(|job| world.finish(job)), [Ok(1), Ok(1)]);
    assert_eq!(world.coverage[Seen::PageFault], 2);
}

#[test]
fn validation_and_writes_need_no_page_in() {
    let (mut world, a, b) = stage_paging(DELAY);
    let [mut first, mut second] = [a, b].map(|peer| open_and_get(&mut world, peer, Mode::Writing, X).0);
    world.evict_all_pages();
    put(&mut first, X, 2);
    put(&mut second, X, 3);
    assert_eq!(commit(&mut world, a, first), Ok(()));
    world.run_for(DELAY);
    assert!(matches!(commit(&mut world, b, second), Err(Failure::Conflict(_))));
    assert_eq!(world.coverage[Seen::PageFault], 0);
    assert_eq!(read(&mut world, b, [X]), Ok([2]));
    assert_eq!(world.coverage[Seen::PageFault], 1);
}

#[test]
fn a_write_to_another_line_of_a_cold_page_costs_no_try() {
    #[derive(Clone, Copy, Debug)]
    enum Step {
        Evict,
        Write(u64),
        ReadIn,
    }
    let outcome = |steps: &[Step]| {
        let (mut world, a, b) = stage_paging(DELAY);
        world.evict_all_pages();
        let mut attempt = open_and_get(&mut world, a, Mode::Writing, X).0;
        for step in steps {
            match *step {
                Step::Evict => world.evict_unwritten_pages(),
                Step::Write(at) => write(&mut world, b, at, 5),
                Step::ReadIn => assert_eq!(read(&mut world, b, [X + 2048]), Ok([0])),
            }
            world.run_for(2 * MILLI);
        }
        put(&mut attempt, X, 2);
        commit(&mut world, a, attempt)
    };
    for at in [X + 1024, X + 8] {
        let (write, evict, read_in) = (Step::Write(at), Step::Evict, Step::ReadIn);
        let orders: [&[Step]; 6] = [
            &[write],
            &[evict, write],
            &[write, evict],
            &[evict, write, read_in],
            &[write, evict, read_in],
            &[write, evict, Step::Write(X + 512), read_in, evict],
        ];
        for steps in orders {
            match outcome(steps) {
                Err(Failure::Conflict(_)) if at == X + 8 => {}
                outcome => assert!(outcome.is_ok() && at != X + 8, "{steps:?}: {outcome:?}"),
            }
        }
    }
}

#[test]
fn a_parked_snapshot_read_does_not_see_a_write_that_overtakes_it() {
    let (mut world, a, b) = stage_paging(10 * DELAY);
    world.evict_all_pages();
    let job = begin_read(&mut world, a, Mode::ReadOnly, X);
    assert!(world.run_until(DELAY, |world| world.coverage[Seen::PageFault] == 1));
    write(&mut world, b, X, 2);
    assert!(!job.is_done());
    assert_eq!(world.finish(job), Ok(1));
    assert_eq!(read(&mut world, a, [X]), Ok([2]));
}

#[test]
fn a_parked_read_is_answered_by_a_cold_successor() {
    let (mut world, a, _) = stage_paging(10 * DELAY);
    world.evict_all_pages();
    let job = begin_read(&mut world, a, Mode::ReadOnly, X);
    assert!(world.run_until(DELAY, |world| world.coverage[Seen::PageFault] == 1));
    fail_over(&mut world, 0);
    assert_eq!(world.finish(job), Ok(1));
    assert_eq!(world.coverage[Seen::PageFault], 2);
}

#[test]
fn seeds_with_cold_pages_pass() {
    for calls in [false, true] {
        let summary =
            run_all(0..SEEDS / 10, threads(), 3, Options { paging: true, calls, ..Options::default() });
        assert!(
            summary.failures.is_empty(),
            "replay with `--paging`, calls {calls}: {:#?}",
            summary.failures
        );
        assert!(summary.coverage[Seen::PageFault] > SEEDS);
    }
}

#[test]
fn seeds_whose_reads_of_cold_pages_hang_crawl_or_fail_pass() {
    let options = Options { paging: true, bad_reads: true, ..Options::default() };
    let summary = run_all(0..SEEDS / 10, threads(), 3, options);
    assert!(summary.failures.is_empty(), "replay with `--bad-reads`: {:#?}", summary.failures);
}
