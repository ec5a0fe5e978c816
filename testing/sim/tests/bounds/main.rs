//! Nothing grows with the length of an outage. `crates/core/replication/room.md` lists every table, queue and log with its bound.
//!
//! A list can miss a table, so these tests use none. They weigh whole processes: what one frees when it is killed is all that it
//! had on the heap. Each outage is run twice under the same load, once three times as long, and nobody may weigh more for that.

#[expect(dead_code, reason = "the suite uses the rest")]
#[path = "../suite/events.rs"]
mod events;
mod starts;

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;

use holdfast_client::{Failure, Mode, Try, send_call};
use holdfast_sim::world::{Death, Envelope, Program};
use holdfast_sim::{MILLI, Micros, SECOND, Setup, World, load};
use holdfast_wire::message::{MAX_CALL_BYTES, ProcedureId, ReplicaBody};
use holdfast_wire::space::{PAGE_BYTES, RUN_BYTES};
use holdfast_wire::{GroupId, HomeId, Message, NodeId, Peer};

/// A world runs on one thread, so each test has its own count.
struct Scales;

thread_local!(static HELD_BYTES: Cell<isize> = const { Cell::new(0) });
// The same for the blocks of a page's size, and the most that there have been. The simulated disks are on the heap too, and have few.
thread_local!(static HELD_PAGES: Cell<isize> = const { Cell::new(0) });
thread_local!(static PEAK_PAGES: Cell<isize> = const { Cell::new(0) });

fn pages_in(layout: Layout) -> isize {
    (PAGE_BYTES..PAGE_BYTES + 16).contains(&layout.size()).into()
}

// SAFETY: it only passes each call on to the system's allocator.
unsafe impl GlobalAlloc for Scales {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        HELD_BYTES.set(HELD_BYTES.get() + layout.size() as isize);
        HELD_PAGES.set(HELD_PAGES.get() + pages_in(layout));
        PEAK_PAGES.set(PEAK_PAGES.get().max(HELD_PAGES.get()));
        // SAFETY: the caller's promises are the same.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        HELD_BYTES.set(HELD_BYTES.get() - layout.size() as isize);
        HELD_PAGES.set(HELD_PAGES.get() - pages_in(layout));
        // SAFETY: likewise.
        unsafe { System.dealloc(pointer, layout) }
    }
}

#[global_allocator]
static SCALES: Scales = Scales;

/// Long enough for all that is kept for a while to fill up.
const SHORT: Micros = 12 * SECOND;
const THREADS: u64 = 6;
const THINK: Micros = 10 * MILLI;
/// The longer outage has some 12,000 commits more, so this is 8 bytes for each.
const NOISE_BYTES: isize = 96 << 10;
const LOG_LIMIT_BYTES: u64 = 128 << 10;

/// The load's homes, and one that it never touches. They share no node with each other, or with the root.
const ONE: HomeId = 1;
const OTHER: HomeId = 3;
const APART: HomeId = 2;

/// Kills the process.
fn weigh(world: &mut World, peer: Peer) -> isize {
    // So that a last write to the simulated disk does not count against it.
    if let Peer::Node(node) = peer {
        world.disk(node).set_capacity(0);
    }
    let before = HELD_BYTES.get();
    world.kill(peer, Death::Killed);
    before - HELD_BYTES.get()
}

/// A line of the home's first page.
fn line(home: HomeId, nth: u64) -> u64 {
    u64::from(home) * RUN_BYTES + nth * 64
}

async fn add_to(program: &Program, lines: &[u64]) -> Result<(), Failure> {
    let mut attempt = program.begin(Mode::Writing);
    lines.iter().try_for_each(|&at| attempt.add(at, 1))?;
    attempt.commit_and_settle().await
}

fn joined(world: &mut World) -> Peer {
    let peer = world.attach();
    world.perform(peer, async |program| load::join(&program).await);
    peer
}

fn nodes_of(world: &World, group: GroupId) -> Vec<NodeId> {
    world.view().unwrap().group(group).unwrap().wanted.clone()
}

/// Threads that count up at two homes, alone and together, through the outage. Returns what each process then weighs, and the commits.
fn weigh_after(outage: fn(&mut World), lasts: Micros) -> (Vec<(Peer, isize)>, u64) {
    let mut setup = Setup::new(12, 4, 3).on_machines(3);
    setup.memory_budget_bytes = 128 << 10;
    setup.storage.log_limit_bytes = Some(LOG_LIMIT_BYTES);
    setup.held_commits = Some(16);
    // A replica that is rebuilt would end the outage.
    setup.layout.timing.repair_ms = u32::MAX.into();
    let mut world = World::new(setup, 1);
    world.oracle = None;
    assert!(world.run_until(20 * SECOND, |world| world.is_whole() && world.has_preferred_leaders()));
    let peer = joined(&mut world);
    let commits = std::rc::Rc::new(Cell::new(0));
    for thread in 1..=THREADS {
        let commits = commits.clone();
        world.spawn(peer, async move |program| {
            let lines = [line(ONE, thread), line(OTHER, thread)];
            loop {
                let lines = if thread == 1 { &lines[..1] } else { &lines };
                let outcome = add_to(&program, lines).await;
                commits.set(commits.get() + u64::from(outcome.is_ok()));
                program.sleep(THINK).await;
            }
        });
    }
    world.run_for(SECOND);
    outage(&mut world);
    commits.set(0);
    world.run_for(lasts);
    for node in world.nodes() {
        let used_bytes = world.disk(node).used_bytes();
        assert!(used_bytes < 3 * LOG_LIMIT_BYTES, "n{node}'s disk holds {used_bytes} bytes");
    }
    let peers = world.peers();
    let alive: Vec<Peer> = peers.into_iter().filter(|&peer| world.is_up(peer)).collect();
    (alive.into_iter().map(|peer| (peer, weigh(&mut world, peer))).collect(), commits.get())
}

/// Returns how many more commits the longer outage had.
fn assert_nothing_grows(outage: fn(&mut World)) -> u64 {
    let (short, commits_in_short) = weigh_after(outage, SHORT);
    let (long, commits_in_long) = weigh_after(outage, 3 * SHORT);
    for ((peer, before), (_, after)) in short.into_iter().zip(long) {
        assert!(before > 0, "{peer:?} was not weighed");
        assert!(after < before + NOISE_BYTES, "{peer:?} grew from {before} to {after} bytes");
    }
    commits_in_long - commits_in_short
}

fn assert_commits_go_on_and_nothing_grows(outage: fn(&mut World)) {
    let commits = assert_nothing_grows(outage);
    assert!(commits > 10_000, "only {commits} commits");
}

fn cut_between(world: &mut World, one: &[NodeId], other: &[NodeId]) {
    let pairs =
        one.iter().flat_map(|&one| other.iter().map(move |&other| (Peer::Node(one), Peer::Node(other))));
    world.cut(&pairs.flat_map(|(one, other)| [(one, other), (other, one)]).collect::<Vec<_>>());
}

#[test]
fn with_no_fault() {
    assert_commits_go_on_and_nothing_grows(|_| {});
}

#[test]
fn while_a_try_is_in_doubt_at_a_lost_home() {
    assert_commits_go_on_and_nothing_grows(|world| {
        let peer = joined(world);
        let lines = [line(ONE, 0), line(OTHER, 0), line(APART, 0)];
        assert_eq!(world.perform(peer, async move |program| add_to(&program, &lines).await), Ok(()));
        world.run_for(100 * MILLI);
        for &node in &nodes_of(world, GroupId::Home(APART))[1..] {
            world.kill(Peer::Node(node), Death::PowerLoss);
        }
        world.spawn(peer, async move |program| add_to(&program, &lines).await);
        world.run_for(2 * SECOND);
        let replicas = world.replicas();
        assert!(
            [ONE, OTHER]
                .into_iter()
                .all(|home| replicas[&GroupId::Home(home)].iter().all(|(_, it)| it.prepared > 0))
        );
    });
}

#[test]
fn while_a_home_cannot_reach_the_root() {
    assert_commits_go_on_and_nothing_grows(|world| {
        let (home, root) = (nodes_of(world, GroupId::Home(OTHER)), nodes_of(world, GroupId::Root));
        assert!(home.iter().all(|node| !root.contains(node)));
        cut_between(world, &home, &root);
    });
}

/// Then only its programs reach it, and their tries across both homes are refused rather than kept.
#[test]
fn while_a_home_can_reach_no_other_node() {
    assert_nothing_grows(|world| {
        let home = nodes_of(world, GroupId::Home(OTHER));
        let others: Vec<NodeId> = world.nodes().filter(|node| !home.contains(node)).collect();
        cut_between(world, &home, &others);
    });
}

#[test]
fn while_a_home_is_lost_that_every_try_needs() {
    assert_nothing_grows(|world| {
        for &node in &nodes_of(world, GroupId::Home(OTHER))[1..] {
            world.kill(Peer::Node(node), Death::PowerLoss);
        }
    });
}

#[test]
fn while_the_root_is_lost() {
    assert_nothing_grows(|world| {
        for &node in &nodes_of(world, GroupId::Root)[1..] {
            world.kill(Peer::Node(node), Death::PowerLoss);
        }
    });
}

#[test]
fn while_a_follower_is_dead_and_a_leaders_disk_hangs() {
    assert_commits_go_on_and_nothing_grows(|world| {
        world.kill(Peer::Node(nodes_of(world, GroupId::Home(ONE))[2]), Death::PowerLoss);
        let leader = nodes_of(world, GroupId::Home(OTHER))[0];
        world.setup.max_unflushed_bytes = Some(32 << 10);
        world.kill(Peer::Node(leader), Death::Killed);
        world.start(leader);
        assert!(world.run_until(20 * SECOND, |world| world.leader(GroupId::Home(OTHER)) == Some(leader)));
        world.drive(leader).stalled_until = Micros::MAX / 2;
    });
}

#[test]
fn while_a_reader_stays_open_and_a_program_is_cut_off_in_mid_commit() {
    assert_commits_go_on_and_nothing_grows(|world| {
        let reader = joined(world);
        world.spawn(reader, async |program| {
            let mut attempt = program.begin(Mode::ReadOnly);
            attempt.read(line(ONE, 1), &mut [0; 8]).await.unwrap();
            program.sleep(Micros::MAX / 2).await;
        });
        let writer = joined(world);
        world.spawn(writer, async |program| add_to(&program, &[line(ONE, 0), line(OTHER, 0)]).await);
        let is_prepare = move |it: &Envelope| it.from == writer && events::is_any_prepare(it);
        assert!(world.run_until_sent(SECOND, is_prepare).is_some());
        world.isolate(&[writer]);
    });
}

#[test]
fn a_replica_that_catches_up_holds_its_data_once() {
    const PAGES: u64 = 400;
    let mut world = World::new(Setup { memory_budget_bytes: 128 << 10, ..Setup::new(3, 1, 3) }, 1);
    assert!(world.run_until(20 * SECOND, World::is_whole));
    let peer = joined(&mut world);
    let write_all = |world: &mut World| {
        let body = async |program: Program| {
            let mut attempt: Try<Program> = program.begin(Mode::Writing);
            (0..PAGES).try_for_each(|page| attempt.write(page * PAGE_BYTES as u64, &[1; 64]))?;
            attempt.commit().await
        };
        assert_eq!(world.perform(peer, body), Ok(()));
    };
    write_all(&mut world);
    world.run_for(SECOND);
    world.kill(Peer::Node(2), Death::Killed);
    (0..30).for_each(|_| write_all(&mut world));
    world.start(2);
    let is_last_part = |envelope: &Envelope| matches!(&envelope.message, Message::Replica(it) if it.group == GroupId::Home(0) && matches!(it.body, ReplicaBody::Copy { end: Some(_), .. }));
    assert!(world.run_until_sent(10 * SECOND, is_last_part).is_some());
    let bytes = weigh(&mut world, Peer::Node(2)) as u64;
    let data_bytes = PAGES * PAGE_BYTES as u64;
    assert!(
        (data_bytes..data_bytes * 13 / 10 + (128 << 10)).contains(&bytes),
        "{bytes} bytes for {data_bytes} of data"
    );
}

/// Each page has its lines' times, and the old versions would fill the budget several times over.
#[test]
fn replicas_that_keep_old_versions_stay_within_the_sizing_rule() {
    const PAGES: u64 = 2_000;
    const BUDGET_BYTES: usize = 1 << 20;
    let mut world = World::new(Setup { memory_budget_bytes: BUDGET_BYTES, ..Setup::new(3, 6, 3) }, 1);
    world.oracle = None;
    assert!(world.run_until(20 * SECOND, World::is_whole));
    let peer = joined(&mut world);
    for round in 1..=6 {
        world.spawn(peer, async |program| {
            let mut attempt = program.begin(Mode::ReadOnly);
            attempt.read(0, &mut [0; 8]).await.unwrap();
            program.sleep(Micros::MAX / 2).await;
        });
        for first in (0..PAGES).step_by(50) {
            let body = async move |program: Program| {
                let mut attempt: Try<Program> = program.begin(Mode::Writing);
                (first..first + 50)
                    .try_for_each(|page| attempt.write(page * PAGE_BYTES as u64, &[round; 256]))?;
                attempt.commit().await
            };
            assert_eq!(world.perform(peer, body), Ok(()));
        }
    }
    world.run_for(200 * MILLI);
    let data_bytes = PAGES * PAGE_BYTES as u64;
    for node in world.nodes() {
        let bytes = weigh(&mut world, Peer::Node(node)) as u64;
        assert!(
            (data_bytes..data_bytes * 13 / 10 + BUDGET_BYTES as u64).contains(&bytes),
            "{bytes} bytes for {data_bytes} of data"
        );
    }
}

#[test]
fn so_do_those_whose_pages_lie_a_gibibyte_apart() {
    const PAGES: u64 = 2_000;
    const BUDGET_BYTES: usize = 128 << 10;
    let mut world = World::new(Setup { memory_budget_bytes: BUDGET_BYTES, ..Setup::new(3, 1, 3) }, 1);
    assert!(world.run_until(20 * SECOND, World::is_whole));
    let peer = joined(&mut world);
    for first in (0..PAGES).step_by(50) {
        let body = async move |program: Program| {
            let mut attempt: Try<Program> = program.begin(Mode::Writing);
            (first..first + 50).try_for_each(|page| attempt.write(page << 30, &[1; 8]))?;
            attempt.commit().await
        };
        assert_eq!(world.perform(peer, body), Ok(()));
    }
    world.run_for(SECOND);
    let (bytes, data_bytes) = (weigh(&mut world, Peer::Node(0)) as u64, PAGES * PAGE_BYTES as u64);
    assert!((data_bytes..data_bytes * 13 / 10 + BUDGET_BYTES as u64).contains(&bytes), "{bytes} bytes");
}

const SMALL_BUDGET_BYTES: isize = 1 << 20;

/// What a leader gains from 20 MiB of calls that no executor has taken yet.
fn weigh_waiting_calls() -> isize {
    let [idle, busy] = [0, 320].map(|calls| {
        let setup = Setup { memory_budget_bytes: SMALL_BUDGET_BYTES as usize, ..Setup::new(3, 1, 3) };
        let mut world = World::new(setup, 1);
        assert!(world.run_until(20 * SECOND, |world| world.is_whole() && world.has_preferred_leaders()));
        let peer = joined(&mut world);
        for _ in 0..calls {
            world.spawn(peer, async |mut program| {
                let (shared, input) = (program.shared(), vec![0; MAX_CALL_BYTES].into());
                _ = send_call(&mut program, &shared, ProcedureId(1), 0, input, Vec::new(), || {}).await;
            });
        }
        world.run_for(50 * MILLI);
        world.kill(peer, Death::Killed);
        let leader = world.leader(GroupId::Home(0)).unwrap();
        weigh(&mut world, Peer::Node(leader))
    });
    busy - idle
}

#[test]
fn a_small_node_lets_few_calls_wait() {
    let bytes = weigh_waiting_calls();
    assert!((SMALL_BUDGET_BYTES..5 * SMALL_BUDGET_BYTES).contains(&bytes), "{bytes} bytes");
}

#[test]
fn the_calls_that_wait_are_within_the_budget() {
    let bytes = weigh_waiting_calls();
    holdfast_known::known_issue("caps-exceed-budget", "beyond the budget", || {
        assert!(bytes <= SMALL_BUDGET_BYTES, "{bytes} bytes are beyond the budget");
    });
}

#[test]
fn reads_of_unwritten_pages_take_no_more_than_the_budget() {
    const PAGES: u64 = 40_000;
    let [few, many] = [100, PAGES].map(|different| {
        let setup = Setup { memory_budget_bytes: SMALL_BUDGET_BYTES as usize, ..Setup::new(1, 2, 1) };
        let mut world = World::new(setup, 1);
        world.oracle = None;
        assert!(world.run_until(20 * SECOND, World::is_whole));
        let peer = joined(&mut world);
        for thread in 0..40 {
            world.spawn(peer, async move |program| {
                for nth in (thread..PAGES).step_by(40) {
                    let mut attempt = program.begin(Mode::ReadOnly);
                    attempt.read(nth % different * 7 * PAGE_BYTES as u64, &mut [0; 8]).await.unwrap();
                }
            });
        }
        assert!(world.run_until(60 * SECOND, World::is_idle));
        weigh(&mut world, Peer::Node(0))
    });
    assert!(many - few < SMALL_BUDGET_BYTES / 4, "{} bytes", many - few);
}
