//! Getting an executor its lines, and leaving them there. A successor starts with none, and with all the calls that have waited for it.

use holdfast_sim::Setup;
use holdfast_sim::world::Death;
use holdfast_wire::space::{Border, PAGE_BYTES, RUN_BYTES, SPACE_BASE, pointee};

use super::*;

const NODES: u64 = 400;
const LATENCY: Micros = 10 * MILLI;
const LINE: u64 = LINE_BYTES as u64;

/// Every object is one line long. Its books are on the next page.
pub struct Lined;

impl Geometry for Lined {
    fn offset_of(&self, word: u64) -> Option<u64> {
        pointee(word)
    }

    fn entry_of(&self, offset: u64) -> u64 {
        offset + PAGE_BYTES as u64
    }

    fn block_len(&self, _: u64, _: &[u8; LINE_BYTES]) -> Option<u64> {
        Some(LINE)
    }
}

/// On home 0, and far from the others, so that fetching neighbours does not help.
fn node(nth: u64) -> u64 {
    (nth + 1) * 2 * RUN_BYTES
}

/// On home 1.
fn record(nth: u64) -> u64 {
    node(nth) + RUN_BYTES
}

fn word_at(workspace: &mut Workspace, at: u64) -> Result<u64, Failure> {
    let mut word = [0; 8];
    workspace.read(at, &mut word)?;
    Ok(u64::from_le_bytes(word))
}

/// Takes the first node off the chain at [`X`], looks it up in the books as a free would, and returns its record's number.
pub fn pop(workspace: &mut Workspace) -> Result<u64, Failure> {
    let first = word_at(workspace, X)? - SPACE_BASE;
    let next = word_at(workspace, first)? | word_at(workspace, first + 8)?;
    word_at(workspace, Lined.entry_of(first))?;
    workspace.write(X, &next.to_le_bytes())?;
    let record = word_at(workspace, first + 16)? - SPACE_BASE;
    word_at(workspace, record)
}

/// It turns left and right, as a path through a tree does, so no one word leads along it.
fn make_chain(world: &mut World, peer: Peer) {
    world.perform(peer, async |program| {
        let mut attempt = program.begin(Mode::Writing);
        put(&mut attempt, X, SPACE_BASE + node(0));
        for nth in 0..NODES {
            put(&mut attempt, node(nth) + nth % 2 * 8, SPACE_BASE + node(nth + 1));
            put(&mut attempt, node(nth) + 16, SPACE_BASE + record(nth));
            put(&mut attempt, record(nth), nth);
        }
        attempt.commit().await.unwrap();
    });
}

fn send_of(world: &mut World, peer: Peer, procedure: ProcedureId) -> Job<Answer> {
    world.spawn(peer, async move |mut program| {
        let shared = program.shared();
        send_call(&mut program, &shared, procedure, X, Bytes::new(), Vec::new(), || {}).await.map(value_of)
    })
}

#[test]
fn a_successor_works_off_a_backlog_on_a_deep_structure_in_a_few_round_trips() {
    let (mut world, first, second) = stage_with(Setup { latency: LATENCY, ..Setup::new(5, 2, 3) });
    make_chain(&mut world, first);
    let has_pointers = || Bumper { has_pointers: true, ..Bumper::default() };
    start_executor_with(&mut world, first, has_pointers());
    start_executor_with(&mut world, second, has_pointers());
    let warm = send_of(&mut world, second, POP);
    assert_eq!(world.finish(warm), Ok(Some(0)));

    world.kill(first, Death::PowerLoss);
    let began = world.now();
    let backlog = Vec::from_iter((1..NODES).map(|_| send_of(&mut world, second, POP)));
    let mut popped = Vec::from_iter(backlog.into_iter().map(|job| world.finish(job).unwrap().unwrap()));
    popped.sort_unstable();
    assert_eq!(popped, Vec::from_iter(1..NODES));
    assert!(world.now() - began < P6_BOUND, "the last took {} µs", world.now() - began);
}

/// A line of the heap's books that every allocation reads. Those beside it have counts.
const MARKS: u64 = 2 * Border::Low.offset();

pub fn allocate(workspace: &mut Workspace) -> Result<u64, Failure> {
    word_at(workspace, MARKS)?;
    workspace.add(MARKS + LINE, 1).map(|()| 0)
}

/// Otherwise it would hold the counts, and its calls and everybody else's allocations would take turns on them.
#[test]
fn a_crowd_that_misses_a_line_of_the_books_does_not_fetch_its_neighbours() {
    let (mut world, executor, caller) = stage();
    let backlog = Vec::from_iter((0..50).map(|_| send_of(&mut world, caller, ALLOCATE)));
    world.run_for(100 * MILLI);
    start_executor(&mut world, executor);
    backlog.into_iter().for_each(|job| assert_eq!(world.finish(job), Ok(Some(0))));
    let first_try = world.perform(caller, async |program| {
        let mut attempt = program.begin(Mode::Writing);
        attempt.add(MARKS + 2 * LINE, 1)?;
        attempt.commit().await
    });
    assert_eq!(first_try, Ok(()));
}

#[test]
fn the_home_of_a_busy_line_sheds_no_slots_for_its_batches() {
    let mut setup = Setup::new(5, 2, 3);
    setup.layout.timing.swamped_ops_per_s = 100;
    let (mut world, first, second) = stage_with(setup);
    start_executor(&mut world, first);
    let slots = world.view().unwrap().slots.clone();
    for _ in 0..500 {
        let job = send_of(&mut world, second, VISIT);
        assert_eq!(world.finish(job), Ok(Some(0)));
        world.run_for(10 * MILLI);
    }
    assert_eq!(world.view().unwrap().slots, slots);
}

/// Reads from many of home 0's slots.
pub fn visit(workspace: &mut Workspace) -> Result<u64, Failure> {
    (0..16).try_for_each(|nth| word_at(workspace, node(nth)).map(drop)).map(|()| 0)
}
