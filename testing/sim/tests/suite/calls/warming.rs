//! A successor starts with no lines, and with all the calls that have waited for it.

use holdfast_sim::Setup;
use holdfast_sim::world::Death;
use holdfast_wire::space::{PAGE_BYTES, RUN_BYTES, SPACE_BASE, pointee};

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

#[test]
fn a_successor_works_off_a_backlog_on_a_deep_structure_in_a_few_round_trips() {
    let (mut world, first, second) = stage_with(Setup { latency: LATENCY, ..Setup::new(5, 2, 3) });
    make_chain(&mut world, first);
    let has_pointers = || Bumper { has_pointers: true, ..Bumper::default() };
    start_executor_with(&mut world, first, has_pointers());
    start_executor_with(&mut world, second, has_pointers());
    let send_pop = |world: &mut World| {
        world.spawn(second, async |mut program| {
            let shared = program.shared();
            send_call(&mut program, &shared, POP, X, Bytes::new(), Vec::new(), || {}).await.map(value_of)
        })
    };
    let warm = send_pop(&mut world);
    assert_eq!(world.finish(warm), Ok(Some(0)));

    world.kill(first, Death::PowerLoss);
    let began = world.now();
    let backlog = Vec::from_iter((1..NODES).map(|_| send_pop(&mut world)));
    let mut popped = Vec::from_iter(backlog.into_iter().map(|job| world.finish(job).unwrap().unwrap()));
    popped.sort_unstable();
    assert_eq!(popped, Vec::from_iter(1..NODES));
    assert!(world.now() - began < P6_BOUND, "the last took {} µs", world.now() - began);
}
