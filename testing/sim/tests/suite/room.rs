//! Memory and disks that fill up: what is refused, what waits, and what goes on.

use std::cell::Cell;
use std::ops::Range;
use std::rc::Rc;

use holdfast_client::{Failure, Mode, Port, Try};
use holdfast_sim::world::{Death, Envelope, Program};
use holdfast_sim::{MILLI, SECOND, Setup, World, load, spread};
use holdfast_storage::Disk;
use holdfast_wire::message::{HomeRequest, ReplicaBody, RootRequest};
use holdfast_wire::room::Fullness;
use holdfast_wire::space::{PAGE_BYTES, PAGES_PER_RUN, PageNo};
use holdfast_wire::status::{Setback, Standing};
use holdfast_wire::{GroupId, Message, NodeId, Peer};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::stage::*;

const PAGE: u64 = PAGE_BYTES as u64;

/// By the sizing rule: the budget, and 1.3 times the data.
fn memory_for(setup: &Setup, pages: u64) -> u64 {
    setup.memory_budget_bytes as u64 + pages * PAGE * 13 / 10
}

fn with_memory_for(pages: u64, setup: Setup) -> Setup {
    Setup { memory_limit_bytes: memory_for(&setup, pages), ..setup }
}

/// From now on the node has this much memory.
fn restart_with_memory_for(world: &mut World, node: NodeId, pages: u64) {
    world.kill(Peer::Node(node), Death::Killed);
    let limit_bytes = memory_for(&world.setup, pages);
    let usual_bytes = std::mem::replace(&mut world.setup.memory_limit_bytes, limit_bytes);
    world.start(node);
    world.setup.memory_limit_bytes = usual_bytes;
}

fn perform(
    world: &mut World,
    peer: Peer,
    body: impl Fn(&mut Try<Program>) -> Result<(), Failure> + 'static,
) -> Result<(), Failure> {
    world.perform(peer, async move |program| run(&program, Mode::Writing, async |it| body(it)).await)
}

/// Writes one word to each page.
fn scatter(world: &mut World, peer: Peer, pages: Range<PageNo>, value: u64) -> Result<(), Failure> {
    perform(world, peer, move |it| {
        pages.clone().try_for_each(|page| it.write(page * PAGE, &value.to_le_bytes()))
    })
}

fn free(world: &mut World, peer: Peer, pages: Range<PageNo>) -> Result<(), Failure> {
    perform(world, peer, move |it| it.zero(pages.start, pages.end - pages.start))
}

/// Takes new pages from `first` on, `step` in each section, until that is refused. Returns where they end.
fn fill(world: &mut World, peer: Peer, first: PageNo, step: u64) -> PageNo {
    for end in (first..2000).step_by(step as usize) {
        if let Err(failure) = scatter(world, peer, end..end + step, 1) {
            assert_eq!(failure, Failure::NoSpace);
            return end;
        }
    }
    panic!("nothing was refused")
}

fn pages_at(world: &World, node: NodeId) -> u64 {
    world.node(node).unwrap().status(false).replicas.iter().map(|replica| replica.pages).sum()
}

fn fullness_of(world: &World, node: NodeId) -> Fullness {
    world.node(node).unwrap().status(false).fullness
}

/// Reads, overwrites and frees go on, and what is freed can be used again. All of it outlasts a restart.
fn assert_full_and_serving(world: &mut World, peer: Peer, end: PageNo) {
    assert_eq!(scatter(world, peer, end..end + 1, 1), Err(Failure::NoSpace));
    for value in 2..200 {
        assert_eq!(scatter(world, peer, 0..end, value), Ok(()));
    }
    lose_all_power(world);
    start_all(world, world.nodes());
    await_whole(world);
    assert_eq!(read(world, peer, [0, (end - 1) * PAGE, end * PAGE]), Ok([199, 199, 0]));
    assert_eq!(free(world, peer, 0..end / 2), Ok(()));
    world.run_for(2 * SECOND);
    assert_eq!(scatter(world, peer, end..end + end / 4, 1), Ok(()));
}

#[test]
fn at_the_memory_limit_only_new_pages_are_refused() {
    let (mut world, a, _) = stage_with(with_memory_for(200, Setup::new(3, 3, 3)));
    let end = fill(&mut world, a, 0, 30);
    assert!((0..3).all(|node| (75..100).contains(&fullness_of(&world, node).memory_percent)));
    let end = fill(&mut world, a, end, 1);
    world.run_for(2 * SECOND);
    assert!((0..3).all(|node| (195..=200).contains(&pages_at(&world, node))), "{}", pages_at(&world, 0));
    assert!(
        (0..3).all(|node| fullness_of(&world, node).memory_percent >= 99),
        "{:?}",
        fullness_of(&world, 0)
    );
    assert_full_and_serving(&mut world, a, end);
}

/// A start loads every checkpoint at once. With one from before the free, that would be twice the limit.
#[test]
fn what_a_start_must_load_fits_in_memory_after_one_home_has_shrunk_and_another_grown() {
    let mut setup = with_memory_for(200, Setup::new(3, 2, 3));
    setup.storage.log_limit_bytes = Some(64 << 20);
    let (mut world, a, _) = stage_with(setup);
    let runs_of = |home: u64| {
        (0..11).map(move |nth| (2 * nth + home) * PAGES_PER_RUN).map(|first| first..first + PAGES_PER_RUN)
    };
    let fill_home = |world: &mut World, home: u32| {
        runs_of(home.into()).for_each(|run| assert_eq!(scatter(world, a, run, 1), Ok(())));
        world.nodes().for_each(|node| world.ask_for_checkpoint(node, GroupId::Home(home)));
        world.run_for(2 * SECOND);
    };
    fill_home(&mut world, 0);
    runs_of(0).for_each(|run| assert_eq!(free(&mut world, a, run), Ok(())));
    // This one has to learn of the peak from its disk.
    world.kill(Peer::Node(2), Death::Killed);
    world.start(2);
    world.run_for(3 * SECOND);
    fill_home(&mut world, 1);
    for node in world.nodes() {
        let groups = holdfast_storage::inspect(world.disk(node).copy()).unwrap().groups;
        let bytes: u64 = groups.iter().map(|group| group.checkpoint_bytes).sum();
        assert!(bytes <= 200 * PAGE, "n{node} would load {} pages", bytes / PAGE);
    }
}

/// Each home's part would fit by itself, and no replica has said that it is full.
#[test]
fn one_try_takes_all_the_memory_that_is_left_and_no_more() {
    let (mut world, a, _) = stage_with(with_memory_for(200, Setup::new(3, 3, 3)));
    assert_eq!(scatter(&mut world, a, 0..20 * PAGES_PER_RUN, 1), Err(Failure::NoSpace));
    assert_eq!(scatter(&mut world, a, 0..1, 1), Ok(()), "what a refused try wanted holds up no other");
    world.run_for(6 * SECOND);
    // All at one home, so far more than its share.
    let runs = (0..11).map(|nth| 3 * nth * PAGES_PER_RUN);
    let pages: Vec<PageNo> = runs.flat_map(|first| first..first + PAGES_PER_RUN).collect();
    assert_eq!(
        perform(&mut world, a, move |it| pages.iter().try_for_each(|page| it.write(page * PAGE, &[1]))),
        Ok(())
    );
}

/// Each try comes back after the room that the last one asked for has been given up.
#[test]
fn a_slow_section_that_needs_more_than_its_homes_share_gets_it() {
    let (mut world, a, _) = stage_with(with_memory_for(200, Setup::new(3, 3, 3)));
    let outcome = world.perform(a, async |program| {
        let body = async |it: &mut Try<Program>| {
            program.sleep(6 * SECOND).await;
            let runs = (0..11).map(|nth| 3 * nth * PAGES_PER_RUN);
            runs.flat_map(|first| first..first + PAGES_PER_RUN)
                .try_for_each(|page| it.write(page * PAGE, &[1]))
        };
        run(&program, Mode::Writing, body).await
    });
    assert_eq!(outcome, Ok(()));
}

#[test]
fn tries_that_are_undecided_keep_their_room_through_a_failover() {
    let (mut world, a, b) = stage_with(with_memory_for(100, Setup::new(6, 2, 3).on_machines(3)));
    write(&mut world, a, Y, 1);
    world.intercept(|envelope| is_decision(envelope, 0) || is_settling(envelope));
    let write_runs = |nths: Range<u64>| {
        move |it: &mut Try<Program>| {
            let pages = nths
                .clone()
                .flat_map(|nth| (0..PAGES_PER_RUN).map(move |page| 2 * nth * PAGES_PER_RUN + page));
            pages.map(|page| page * PAGE).chain([Y]).try_for_each(|at| it.write(at, &[1]))
        }
    };
    assert_eq!(perform(&mut world, a, write_runs(0..4)), Ok(()));
    fail_over(&mut world, 0);
    await_whole(&mut world);
    assert_eq!(pages_at(&world, 1), 0);
    assert_eq!(perform(&mut world, b, write_runs(4..8)), Err(Failure::NoSpace));
}

#[test]
fn the_fullest_voter_sets_the_limit_while_it_answers_and_stays_behind_if_the_home_has_outgrown_it() {
    let (mut world, a, _) = stage_with(Setup::new(3, 1, 3));
    restart_with_memory_for(&mut world, 2, 50);
    await_whole(&mut world);
    let end = fill(&mut world, a, 0, 7);
    assert_eq!(end, 49);

    world.kill(Peer::Node(2), Death::Killed);
    world.run_for(2 * SECOND);
    assert_eq!(scatter(&mut world, a, end..200, 1), Ok(()));
    restart_with_memory_for(&mut world, 2, 50);
    world.run_for(5 * SECOND);
    assert!(pages_at(&world, 2) <= 49 && fullness_of(&world, 2).unhoused_replicas == 1);
    assert_eq!(scatter(&mut world, a, 0..200, 2), Ok(()));

    assert_eq!(free(&mut world, a, 40..200), Ok(()));
    await_whole(&mut world);
    world.demand_agreement(5 * SECOND);
    assert_eq!((pages_at(&world, 2), fullness_of(&world, 2).unhoused_replicas), (40, 0));
}

#[test]
fn a_replica_that_stays_behind_says_which_it_is_and_what_it_lacks() {
    let setbacks = |world: &World| {
        Vec::from_iter(world.node(2).unwrap().status(false).setbacks.iter().map(|it| (it.0, it.1)))
    };
    for lack in [Setback::LacksMemory, Setback::LacksDisk] {
        let (mut world, a, _) = stage_with(Setup::new(3, 1, 3));
        if lack == Setback::LacksMemory {
            restart_with_memory_for(&mut world, 2, 50);
        } else {
            world.disk(2).set_capacity(1 << 20);
        }
        world.run_for(2 * SECOND);
        let links = world.isolate(&[Peer::Node(2)]);
        world.run_for(2 * SECOND);
        assert_eq!(scatter(&mut world, a, 0..400, 1), Ok(()));
        world.mend(&links);
        world.run_for(5 * SECOND);
        assert_eq!(setbacks(&world), [(GroupId::Home(0), lack)]);
        assert_eq!(free(&mut world, a, 40..400), Ok(()));
        await_whole(&mut world);
        assert_eq!(setbacks(&world), []);
    }
}

fn is_copy(envelope: &Envelope) -> bool {
    matches!(&envelope.message, Message::Replica(it) if it.group == GroupId::Home(0) && matches!(it.body, ReplicaBody::Copy { .. }))
}

#[test]
fn a_replica_is_not_rebuilt_where_it_does_not_fit() {
    for is_memory in [true, false] {
        let mut setup = Setup::new(4, 1, 3);
        setup.layout.timing.repair_ms = 2_000;
        let (mut world, a, _) = stage_with(setup);
        assert_eq!(scatter(&mut world, a, 0..100, 1), Ok(()));
        match is_memory {
            true => restart_with_memory_for(&mut world, 3, 95),
            false => world.disk(3).set_capacity(200 * PAGE),
        }
        world.kill(Peer::Node(2), Death::Killed);
        assert!(world.run_until_sent(20 * SECOND, is_copy).is_none());
        assert_eq!(pages_at(&world, 3), 0);
        assert_eq!(scatter(&mut world, a, 100..110, 1), Ok(()), "a learner limits nothing");

        assert_eq!(free(&mut world, a, 50..110), Ok(()));
        await_whole(&mut world);
        assert_eq!(pages_at(&world, 3), 50);
    }
}

#[test]
fn the_root_chooses_an_heir_that_has_room() {
    let mut setup = Setup::new(5, 1, 3);
    setup.layout.timing.repair_ms = 2_000;
    let (mut world, a, _) = stage_with(setup);
    assert_eq!(scatter(&mut world, a, 0..100, 1), Ok(()));
    restart_with_memory_for(&mut world, 3, 95);
    world.kill(Peer::Node(2), Death::Killed);
    let wants = |world: &World, node| world.view().unwrap().homes[0].wanted.contains(&node);
    assert!(!world.run_until(10 * SECOND, |world| wants(world, 3)));
    assert_eq!(pages_at(&world, 4), 100);
}

#[test]
fn a_voter_that_its_home_has_outgrown_is_replaced_by_a_node_that_has_room() {
    let mut setup = Setup::new(4, 1, 3);
    setup.layout.timing.repair_ms = 8_000;
    let (mut world, a, _) = stage_with(setup);
    world.kill(Peer::Node(2), Death::Killed);
    assert_eq!(scatter(&mut world, a, 0..200, 1), Ok(()));
    restart_with_memory_for(&mut world, 2, 50);
    world.run_for(2 * SECOND);
    assert_eq!(fullness_of(&world, 2).unhoused_replicas, 1);
    await_whole(&mut world);
    assert_eq!(pages_at(&world, 3), 200);
    assert_eq!(scatter(&mut world, a, 200..210, 1), Ok(()));
}

#[test]
fn a_slot_that_does_not_fit_stays_in_service_where_it_is() {
    let (mut world, a, _) = stage_with(Setup::new(6, 2, 3).on_machines(3));
    restart_with_memory_for(&mut world, 5, PAGES_PER_RUN / 2);
    await_whole(&mut world);
    assert_eq!(scatter(&mut world, a, 0..PAGES_PER_RUN, 1), Ok(()));
    let root = Peer::Node(world.leader(GroupId::Root).unwrap());
    world.deliver(&Envelope {
        from: a,
        to: root,
        message: Message::ToRoot(RootRequest::MoveSlot { slot: 0, to: 1 }),
    });
    for value in 2..40 {
        world.run_for(300 * MILLI);
        assert!(pages_at(&world, 5) <= PAGES_PER_RUN / 2);
        write(&mut world, a, X, value);
    }
    assert!(world.is_whole() && world.view().unwrap().slots[0] == 0);
}

fn with_disks_of(bytes: u64, setup: Setup) -> (World, Peer, Peer) {
    with_disks_and_seed(bytes, setup, 1)
}

fn with_disks_and_seed(bytes: u64, setup: Setup, seed: u64) -> (World, Peer, Peer) {
    let (mut world, a, b) = stage_with_seed(setup, seed);
    world.nodes().for_each(|node| world.disk(node).set_capacity(bytes));
    world.run_for(2 * SECOND);
    (world, a, b)
}

#[test]
fn on_disks_that_the_data_has_filled_only_new_pages_are_refused() {
    fill_the_disks_and_reuse_half(1);
}

/// In about one run of five the second try comes while the first still holds its pages.
#[test]
fn freed_room_is_not_refused_to_a_second_try() {
    (2..12).for_each(|nth| fill_the_disks_and_reuse_half(1 | nth << 40));
}

fn fill_the_disks_and_reuse_half(seed: u64) {
    let (mut world, a, _) = with_disks_and_seed(1 << 20, Setup::new(3, 3, 3), seed);
    let end = fill(&mut world, a, 0, 10);
    let end = fill(&mut world, a, end, 1);
    assert!(end * PAGE > 1 << 19, "only {end} pages fit");
    world.run_for(2 * SECOND);
    assert!((0..3).all(|node| fullness_of(&world, node).disk_percent >= 99));
    assert_full_and_serving(&mut world, a, end);
}

/// P5: they lock none of its lines.
#[test]
fn tries_in_doubt_that_hold_all_the_room_for_undecided_ones_stop_no_other_section() {
    let (mut world, a, b) = with_disks_of(4 << 20, Setup::new(6, 2, 3).on_machines(3));
    let run_of_home_0 = |nth: u64| 2 * nth * PAGES_PER_RUN..(2 * nth + 1) * PAGES_PER_RUN;
    let write_across = |world: &mut World, peer, runs: Range<u64>, page_bytes| {
        let body = async move |it: &mut Try<Program>| {
            let mut pages = runs.clone().flat_map(run_of_home_0);
            pages.try_for_each(|page| it.write(page * PAGE, &vec![1; page_bytes])).and(it.write(Y, &[1]))
        };
        world.spawn(peer, async move |program| run(&program, Mode::Writing, body).await);
        world.run_for(SECOND);
    };
    assert_eq!(scatter(&mut world, b, run_of_home_0(0), 1), Ok(()));
    world.intercept(|envelope| is_prepare(envelope, 1) || is_settling(envelope));
    // The pages that it reserves take the share down to less than it holds.
    write_across(&mut world, a, 10..20, PAGE_BYTES);
    assert_eq!(status_of(&world, 0).prepared, 1);

    assert_eq!(scatter(&mut world, b, run_of_home_0(0), 2), Ok(()));
    assert_eq!(scatter(&mut world, b, run_of_home_0(1), 2), Ok(()));
    assert_eq!(free(&mut world, b, run_of_home_0(0)), Ok(()));
    write_across(&mut world, b, 1..2, 8);
    assert_eq!(status_of(&world, 0).prepared, 1, "one that would be in doubt too must wait");
}

#[test]
fn frees_go_on_when_something_else_has_filled_the_disks() {
    let (mut world, a, _) = stage_with(Setup::new(3, 1, 3));
    assert_eq!(scatter(&mut world, a, 0..20, 1), Ok(()));
    world.run_for(SECOND);
    world.nodes().for_each(|node| world.disk(node).set_capacity(world.disk(node).used_bytes()));
    world.run_for(2 * SECOND);
    assert_eq!(scatter(&mut world, a, 0..1, 2), Err(Failure::NoSpace));
    // As the heap does it: the books are cleared, and the counts lowered.
    let release = |it: &mut Try<Program>| it.write(0, &[0; 4]).and(it.add(PAGE, -1)).and(it.zero(2, 18));
    assert_eq!(perform(&mut world, a, release), Ok(()));
    assert_eq!(read(&mut world, a, [0, PAGE, 2 * PAGE]), Ok([0; 3]));
}

#[test]
fn a_backlog_never_takes_the_room_that_trimming_needs() {
    outrun_the_checkpoints(1, &SLOW_DISKS);
}

/// In this run a node once took on several large entries for the same room, while its batch waited for company.
#[test]
fn entries_that_wait_for_their_flush_count_against_the_room() {
    outrun_the_checkpoints(1 | 4 << 40, &SLOW_DISKS);
}

/// In these runs a node whose log had just been trimmed once took on an entry that was larger than all its room.
#[test]
fn a_backlog_leaves_no_replica_behind() {
    [0, 40, 88].into_iter().for_each(|nth| outrun_the_checkpoints(1 | nth << 40, &[(2, 10_000)]));
}

const STAYS_BEHIND: &str = "a replica stays behind";
/// The mebibytes that a checkpoint writes in a second, and the disk's latency.
const SLOW_DISKS: [(u64, u64); 3] = [(1, 200), (2, 5_000), (3, 20_000)];

/// Eight programs overwrite the same data in large sections, far faster than checkpoints are written, on disks of six times the data.
fn outrun_the_checkpoints(seed: u64, disks: &[(u64, u64)]) {
    const SECTION_BYTES: u64 = 128 << 10;
    for &(speed, disk_latency) in disks {
        let setup = Setup { disk_latency, stream_bytes_per_s: speed << 20, ..Setup::new(3, 6, 3) };
        let (mut world, a, _) = with_disks_and_seed(6 * 8 * SECTION_BYTES, setup, seed);
        world.oracle = None;
        let until = world.now() + 4 * SECOND;
        let overwrite = |nth: u64| {
            let peer = world.attach();
            world.spawn(peer, async move |program| {
                let bytes = vec![1; SECTION_BYTES as usize];
                while program.true_time() < until {
                    let outcome =
                        run(&program, Mode::Writing, async |it| it.write(nth * SECTION_BYTES, &bytes)).await;
                    assert_ne!(outcome, Err(Failure::NoSpace));
                }
            })
        };
        let jobs: Vec<_> = (0..8).map(overwrite).collect();
        let never_full = |world: &World| {
            assert!(world.nodes().all(|node| world.disk(node).free_bytes().unwrap() > 0));
            jobs.iter().all(|job| job.is_done())
        };
        assert!(world.run_until(60 * SECOND, never_full));
        assert!(world.run_until(20 * SECOND, World::is_whole), "{STAYS_BEHIND}: {}", world.describe());
        assert_eq!(scatter(&mut world, a, 0..6 * PAGES_PER_RUN, 2), Ok(()));
    }
}

async fn spread_out(attempt: &mut Try<Program>) -> Result<(), Failure> {
    (0..24).try_for_each(|nth| attempt.write(4 * nth * PAGE, &[2; 512]))
}

/// The disks are full and slow, and small sections take each bit of room that a checkpoint frees.
fn with_logs_kept_full(stream_bytes_per_s: u64) -> (World, Peer) {
    with_small_commits_counted(stream_bytes_per_s, &Rc::default())
}

fn with_small_commits_counted(stream_bytes_per_s: u64, commits: &Rc<Cell<u32>>) -> (World, Peer) {
    let setup = Setup { stream_bytes_per_s, ..Setup::new(3, 6, 3) };
    let (mut world, a, b) = with_disks_of(2 << 20, setup);
    world.oracle = None;
    fill(&mut world, a, 0, 8);
    assert_eq!(world.perform(a, async move |program| run(&program, Mode::Writing, spread_out).await), Ok(()));
    for thread in 0..16 {
        let commits = commits.clone();
        world.spawn(b, async move |program| {
            let at = ((6 + thread % 12) * PAGES_PER_RUN + thread / 12) * PAGE;
            loop {
                let result = run(&program, Mode::Writing, async |it| it.write(at, &[1; 512])).await;
                commits.set(commits.get() + u32::from(result.is_ok()));
            }
        });
    }
    world.run_for(SECOND);
    (world, a)
}

fn commits_five_times(world: &mut World, peer: Peer) -> bool {
    let large = world.spawn(peer, async move |program| {
        for _ in 0..5 {
            run(&program, Mode::Writing, spread_out).await?;
        }
        Ok(())
    });
    let result = world.run_until(30 * SECOND, |_| large.is_done()).then(|| world.finish(large));
    // A vote that waits for the followers' full logs until the timeout leaves the try in doubt. That is the same bug.
    assert!(matches!(result, None | Some(Ok(()) | Err(Failure::Unknown))), "{result:?}");
    result == Some(Ok(()))
}

/// At any one speed of the disks it may be lucky, and get several turns in one round of checkpoints.
#[test]
fn a_section_over_all_homes_gets_its_turn_at_logs_that_small_ones_keep_full() {
    holdfast_known::known_issue("large-try-loses-on-full-disk", "has not committed", || {
        for kibibytes_per_s in [100, 80, 60, 40] {
            let (mut world, a) = with_logs_kept_full(kibibytes_per_s << 10);
            if !commits_five_times(&mut world, a) {
                world.nodes().for_each(|node| world.disk(node).set_capacity(1 << 30));
                assert!(commits_five_times(&mut world, a), "it is not for lack of room");
                panic!("it has not committed five times in 30 s");
            }
        }
    });
}

/// No machine fails, so however long it waits, it must learn what became of each try. Among equal disks it takes luck for
/// every leader to have room while both followers have none. That is the rule at the homes that a larger disk leads.
fn first_failure_at_full_logs(kinds: &[(bool, bool)]) -> Option<Failure> {
    let cases = kinds.iter().flat_map(|&it| [95, 107, 100, 80, 60, 40].map(|speed| (it, speed)));
    let results = cases.map(|((has_a_larger_disk, is_over_all_homes), kibibytes_per_s)| {
        let (mut world, a) = with_logs_kept_full(kibibytes_per_s << 10);
        if has_a_larger_disk {
            world.disk(0).set_capacity(1 << 30);
        }
        let is_written = |page: &PageNo| {
            is_over_all_homes || world.leader(GroupId::Home((page / PAGES_PER_RUN) as u32)) == Some(0)
        };
        let pages = Vec::from_iter((0..96).step_by(4).filter(is_written));
        let large = world.spawn(a, async move |program| {
            let write = async |it: &mut Try<Program>| {
                pages.iter().try_for_each(|page| it.write(page * PAGE, &[2; 512]))
            };
            loop {
                if let Err(failure) = run(&program, Mode::Writing, write).await {
                    return failure;
                }
            }
        });
        world.run_until(120 * SECOND, |_| large.is_done()).then(|| world.finish(large))
    });
    results.flatten().next()
}

#[test]
fn a_section_over_all_homes_is_not_left_in_doubt_there() {
    assert_eq!(first_failure_at_full_logs(&[(true, true), (false, true)]), None);
}

#[test]
fn nor_is_it_left_in_doubt_there() {
    let failure = first_failure_at_full_logs(&[(true, false)]);
    holdfast_known::known_issue("large-try-loses-on-full-disk", "Some(Unknown)", || {
        assert_eq!(failure, None)
    });
}

/// The node with the larger disk would be a better leader, but its election needs a vote in one of the full logs.
#[test]
fn no_home_is_handed_over_to_an_election_that_must_wait_for_a_full_log() {
    for kibibytes_per_s in (40..110).step_by(2) {
        let (mut world, a) = with_logs_kept_full(kibibytes_per_s << 10);
        world.run_for(kibibytes_per_s * 7919 % 1000 * MILLI);
        world.disk(kibibytes_per_s as NodeId % 3).set_capacity(1 << 30);
        world.spawn(a, async move |program| while run(&program, Mode::Writing, spread_out).await.is_ok() {});
        let mut led_at = [world.now(); 6];
        for _ in 0..50 {
            world.run_for(100 * MILLI);
            for (home, led_at) in (0..).zip(&mut led_at) {
                *led_at = world.leader(GroupId::Home(home)).map_or(*led_at, |_| world.now());
                assert!(world.now() < *led_at + 2 * SECOND, "home {home}, at {kibibytes_per_s} KiB/s");
            }
        }
    }
}

/// They need none of its lines. They get at least half as far as without it. At any one speed of the disks they are lucky
/// about two times in three, so it takes many.
#[test]
fn and_the_small_ones_go_on_while_it_waits() {
    let small_commits = |kibibytes_per_s: u64, is_large_asking| {
        let commits = Rc::default();
        let (mut world, a) = with_small_commits_counted(kibibytes_per_s << 10, &commits);
        commits.set(0);
        if is_large_asking {
            world.spawn(a, async move |program| {
                loop {
                    _ = run(&program, Mode::Writing, spread_out).await;
                }
            });
        }
        world.run_for(30 * SECOND);
        commits.get()
    };
    holdfast_known::known_issue("large-try-loses-on-full-disk", "the small ones wait too", || {
        for speed in (80..=100).rev() {
            let [alone, beside] = [false, true].map(|is_large_asking| small_commits(speed, is_large_asking));
            assert!(alone > 16, "they stand still even without it: {alone} commits");
            assert!(beside >= alone / 2, "the small ones wait too: {beside} commits for {alone}");
        }
    });
}

/// A round of checkpoints takes these disks 12 s.
#[test]
fn a_section_over_all_homes_is_not_passed_over_at_each_trimming_of_the_logs() {
    let (mut world, a) = with_logs_kept_full(107 << 10);
    let large = world.spawn(a, async move |program| {
        let mut commits = 0;
        while commits < 8 {
            match run(&program, Mode::Writing, spread_out).await {
                Ok(()) => commits += 1,
                // The followers' logs can be full for longer than the timeout.
                Err(failure) => assert_eq!(failure, Failure::Unknown),
            }
        }
    });
    assert!(world.run_until(300 * SECOND, |_| large.is_done()), "it has not committed eight times");
}

/// As a call does that goes to its executor, or a program that dies.
#[test]
fn a_section_that_was_turned_away_and_never_returns_does_not_hold_up_the_others() {
    let setup = Setup { stream_bytes_per_s: 100 << 10, ..Setup::new(3, 6, 3) };
    let (mut world, a, b) = with_disks_of(2 << 20, setup);
    world.oracle = None;
    fill(&mut world, a, 0, 8);
    let mut is_turned_away = |_| {
        let result = world.perform(a, async |program| {
            let mut attempt = program.begin(Mode::Writing);
            spread_out(&mut attempt).await?;
            attempt.commit().await
        });
        world.run_for(10 * MILLI);
        matches!(result, Err(Failure::Conflict(_)))
    };
    assert!((0..1000).any(|_| (0..5).all(&mut is_turned_away)));
    world.nodes().for_each(|node| world.disk(node).set_capacity(1 << 30));
    world.run_for(600 * MILLI);
    // Having met a later time, the process makes sections that are younger.
    open_and_get(&mut world, b, Mode::Writing, Z);
    let began = world.now();
    assert_eq!(world.perform(b, async |program| run(&program, Mode::Writing, spread_out).await), Ok(()));
    assert!(world.now() - began < 500 * MILLI, "it took {} µs", world.now() - began);
}

/// Its program dies after four seconds of losses, just as the disks are given room.
#[test]
fn nor_does_one_that_had_been_losing_for_seconds() {
    let (mut world, a) = with_logs_kept_full(100 << 10);
    let b = world.attach();
    assert!(world.run_until(5 * SECOND, |world| world.epoch_of(b).is_some()));
    let lost_since = Rc::new(Cell::new(None));
    let since = lost_since.clone();
    world.spawn(a, async move |program| {
        let mut attempt = program.begin(Mode::Writing);
        loop {
            spread_out(&mut attempt).await.unwrap();
            if matches!(attempt.commit().await, Err(Failure::Conflict(_))) {
                since.set(since.get().or(Some(program.now())));
                _ = attempt.retry().await;
            } else {
                since.set(None);
                attempt = program.begin(Mode::Writing);
            }
        }
    });
    let mut first = (None, 0);
    assert!(world.run_until(200 * SECOND, |world| {
        if first.0 != lost_since.get() {
            first = (lost_since.get(), world.now());
        }
        first.0.is_some() && world.now() > first.1 + 4 * SECOND
    }));
    world.kill(a, Death::Killed);
    world.nodes().for_each(|node| world.disk(node).set_capacity(1 << 30));
    world.run_for(600 * MILLI);
    open_and_get(&mut world, b, Mode::Writing, Z);
    let began = world.now();
    assert_eq!(world.perform(b, async |program| run(&program, Mode::Writing, spread_out).await), Ok(()));
    assert!(world.now() - began < 500 * MILLI, "it took {} µs", world.now() - began);
}

/// Programs write and free at random, twice what fits, while nodes restart. No seed may end where an operator is needed.
#[test]
fn a_cluster_that_is_kept_at_its_limits_always_comes_through() {
    let refusals: Vec<u32> = (0..16).map(churn_at_the_limits).collect();
    assert!(refusals.iter().filter(|&&count| count > 0).count() > 10, "{refusals:?}");
}

/// Returns how many sections were refused for room.
fn churn_at_the_limits(seed: u64) -> u32 {
    const PAGES: u64 = 400;
    let mut rng = SmallRng::seed_from_u64(seed);
    let mut setup = Setup::new(3, rng.random_range(1..=6), 3);
    setup.disk_latency = spread(&mut rng, 100, 10 * MILLI);
    setup.stream_bytes_per_s = spread(&mut rng, 1 << 20, 20 << 20);
    setup.memory_budget_bytes = spread(&mut rng, 64 << 10, 4 << 20) as usize;
    let most_pages = spread(&mut rng, PAGES / 4, 2 * PAGES);
    let mut world = World::new(with_memory_for(most_pages, setup), seed);
    world.oracle = None;
    let disk_bytes = spread(&mut rng, 1 << 20, 4 << 20);
    world.nodes().for_each(|node| world.disk(node).set_capacity(disk_bytes));
    await_whole(&mut world);

    let until = world.now() + 4 * SECOND;
    let churn = |_| {
        let mut rng = SmallRng::from_rng(&mut rng);
        let peer = world.attach();
        world.spawn(peer, async move |program| {
            let mut refusals = 0;
            while program.true_time() < until {
                let first = rng.random_range(0..PAGES);
                let count = spread(&mut rng, 1, 64).min(PAGES - first);
                let bytes = vec![1; spread(&mut rng, 8, PAGE) as usize];
                let frees = rng.random_ratio(1, 6);
                let body = async |it: &mut Try<Program>| match frees {
                    true => it.zero(first, count),
                    false => (first..first + count).try_for_each(|page| it.write(page * PAGE, &bytes)),
                };
                refusals += u32::from(run(&program, Mode::Writing, body).await == Err(Failure::NoSpace));
                program.sleep(spread(&mut rng, 100, 50 * MILLI)).await;
            }
            refusals
        })
    };
    let jobs: Vec<_> = (0..4).map(churn).collect();
    while world.now() < until {
        let node = rng.random_range(world.nodes());
        let dies = rng.random_ratio(1, 3) && world.is_whole();
        if dies {
            world.kill(Peer::Node(node), Death::PowerLoss);
        }
        world.run_for(spread(&mut rng, 20 * MILLI, 1500 * MILLI));
        if dies {
            world.start(node);
        }
        let pages = world.nodes().map(|node| pages_at(&world, node)).max().unwrap();
        assert!(pages <= most_pages * 5 / 4, "seed {seed}: {pages} pages, with room for {most_pages}");
    }
    let is_over = |world: &World| world.is_whole() && jobs.iter().all(|job| job.is_done());
    assert!(world.run_until(60 * SECOND, is_over), "seed {seed}\n{}", world.describe());
    let peer = world.attach();
    world.perform(peer, async |program| load::join(&program).await);
    assert_eq!(free(&mut world, peer, 0..PAGES), Ok(()), "seed {seed}");
    world.run_for(6 * SECOND);
    assert_eq!(scatter(&mut world, peer, 0..PAGES / 10, 1), Ok(()), "seed {seed}");
    world.demand_agreement(5 * SECOND);
    jobs.into_iter().map(|job| world.finish(job)).sum()
}

/// Node 2 has an old state that is too large to keep beside a copy, and needs one.
fn behind_a_large_copy() -> (World, Peer) {
    let (mut world, a, _) = stage_with(Setup { memory_budget_bytes: 64 << 10, ..Setup::new(3, 1, 3) });
    assert_eq!(scatter(&mut world, a, 0..100, 1), Ok(()));
    world.run_for(SECOND);
    world.kill(Peer::Node(2), Death::Killed);
    (2..=50).for_each(|value| assert_eq!(scatter(&mut world, a, 0..100, value), Ok(())));
    world.start(2);
    (world, a)
}

/// Stops between the old state's going and the new one's being whole.
fn await_loading(world: &mut World) {
    assert!(world.run_until_sent(5 * SECOND, is_copy).is_some());
    let is_loading = |world: &mut World| {
        world.run_for(100);
        (1..100).contains(&pages_at(world, 2))
    };
    assert!((0..50_000).any(|_| is_loading(world)), "the old state was kept beside the copy");
}

#[test]
fn a_replica_that_is_loading_a_copy_shows_its_half_state_to_nobody() {
    let (mut world, a) = behind_a_large_copy();
    await_loading(&mut world);
    world.drive(2).stalled_until = world.now() + 3 * SECOND;
    assert_eq!(scatter(&mut world, a, 0..100, 51), Ok(()));
    world.ask_for_checkpoint(2, GroupId::Home(0));
    world.kill(Peer::Node(0), Death::Killed);
    world.run_for(2 * SECOND);
    let replicas = world.node(2).unwrap().status(false).replicas;
    assert!(replicas.iter().any(|it| it.group == GroupId::Home(0) && it.standing == Standing::Probing));
    world.start(0);
    await_whole(&mut world);
    world.demand_agreement(5 * SECOND);
    lose_all_power(&mut world);
    start_all(&mut world, 0..3);
    await_whole(&mut world);
    world.demand_agreement(5 * SECOND);
    assert_eq!(read(&mut world, a, [0, 99 * PAGE]), Ok([51; 2]));
}

#[test]
fn a_copy_whose_loading_breaks_off_is_read_by_the_next_start() {
    for is_damaged in [false, true] {
        let (mut world, a) = behind_a_large_copy();
        await_loading(&mut world);
        if is_damaged {
            let files =
                world.disk(2).list().unwrap().into_iter().filter(|(name, _)| name.starts_with("checkpoint"));
            files.for_each(|(name, bytes)| world.disk(2).refuse_block(&name, bytes as usize * 9 / 10));
        } else {
            world.kill(Peer::Node(2), Death::PowerLoss);
            world.start(2);
        }
        await_whole(&mut world);
        world.demand_agreement(5 * SECOND);
        assert_eq!(read(&mut world, a, [0, 99 * PAGE]), Ok([50; 2]));
    }
}

/// Home 0 hears of a try neither from its coordinator nor from home 1, though it gives home 1 its marks.
#[test]
fn a_commit_that_a_partner_is_in_doubt_about_outlasts_those_that_follow_it() {
    let (mut world, a, b) = stage_with(Setup { held_commits: Some(2), ..Setup::new(6, 2, 3).on_machines(3) });
    let attempt = write_both(&mut world, a);
    world
        .intercept(move |envelope| (envelope.from == a && is_decision(envelope, 0)) || is_settling(envelope));
    assert_eq!(commit(&mut world, a, attempt), Ok(()));
    let is_mark_of_home_0 = |envelope: &Envelope| matches!(&envelope.message, Message::ToHome(1, HomeRequest::Mark(mark, _), _) if mark.home == 0 && !mark.undecided.is_empty());
    for _ in 0..2 {
        for _ in 0..5 {
            assert_eq!(perform(&mut world, b, |it| it.add(Z, 1).and(it.add(Y + Z, 1))), Ok(()));
        }
        assert!(world.run_until_sent(2 * SECOND, is_mark_of_home_0).is_some());
        world.run_for(SECOND);
        fail_over(&mut world, 1);
        await_whole(&mut world);
    }
    assert_eq!(status_of(&world, 0).prepared, 1);
    world.kill(a, Death::Killed);
    world.stop_intercepting();
    assert_eq!(read(&mut world, b, [X, Y]), Ok([1, 1]));
}

/// The new home has room for all of the slot but its last pages. By then the old home has nothing more to send.
#[test]
fn a_slot_whose_last_parts_do_not_fit_is_frozen_only_once_for_each_shipment() {
    let setup = Setup { chunk_bytes: 4 << 10, ..Setup::new(6, 2, 3).on_machines(3) };
    let (mut world, a, _) = stage_with(setup);
    restart_with_memory_for(&mut world, 5, PAGES_PER_RUN - 2);
    await_whole(&mut world);
    assert_eq!(scatter(&mut world, a, 0..PAGES_PER_RUN, 1), Ok(()));
    order_move(&mut world, a, 0, 1);
    let ordered_at = world.now();
    let mut held_up = 0;
    for value in 2..200 {
        world.run_for(110 * MILLI);
        let began = world.now();
        write(&mut world, a, X, value);
        assert!(world.now() - began < SECOND / 2);
        held_up += u64::from(world.now() - began > 30 * MILLI);
    }
    // A shipment that is stuck starts over after 5 s.
    assert!((1..=(world.now() - ordered_at).div_ceil(5 * SECOND)).contains(&held_up), "{held_up}");
    assert_eq!(world.view().unwrap().slots[0], 0);

    restart_with_memory_for(&mut world, 5, 2 * PAGES_PER_RUN);
    assert!(world.run_until(20 * SECOND, |world| world.view().unwrap().slots[0] == 1));
    assert_eq!(read(&mut world, a, [X, Z]), Ok([199, 1]));
}

#[test]
fn a_leader_says_that_its_home_is_full_while_it_refuses_writes() {
    let is_full =
        |world: &World| world.nodes().any(|node| world.node(node).unwrap().status(false).full_homes == [0]);
    let (mut world, a, _) = stage_with(Setup::new(3, 1, 3));
    restart_with_memory_for(&mut world, 2, 50);
    world.run_for(2 * SECOND);
    assert_eq!(scatter(&mut world, a, 0..30, 1), Ok(()));
    assert!(!is_full(&world));
    assert_eq!(scatter(&mut world, a, 30..60, 1), Err(Failure::NoSpace));
    assert!(is_full(&world));
    assert_eq!(perform(&mut world, a, |it| it.zero(0, 30)), Ok(()));
    assert!(world.run_until(2 * SECOND, |world| !is_full(world)));

    world.nodes().for_each(|node| world.disk(node).set_capacity(world.disk(node).used_bytes()));
    assert!(world.run_until(5 * SECOND, is_full));
}

#[test]
fn so_does_one_whose_share_of_a_refused_section_would_fit_alone() {
    let is_full = |world: &World| {
        world.nodes().any(|node| !world.node(node).unwrap().status(false).full_homes.is_empty())
    };
    let (mut world, a, _) = stage_with(Setup::new(3, 2, 3));
    restart_with_memory_for(&mut world, 2, 56);
    world.run_for(2 * SECOND);
    assert_eq!(scatter(&mut world, a, 0..32, 1), Ok(()));
    assert!(!is_full(&world));
    assert_eq!(scatter(&mut world, a, 32..64, 1), Err(Failure::NoSpace));
    assert!(!world.run_until(10 * SECOND, |world| !is_full(world)));
    assert_eq!(perform(&mut world, a, |it| it.zero(0, 32)), Ok(()));
    assert!(world.run_until(2 * SECOND, |world| !is_full(world)));
}
