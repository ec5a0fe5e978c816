//! Promises of time and of progress that are still broken. Each test demands the promise, and is expected to fail.
//!
//! KNOWN_ISSUES.md describes them. Open bugs that need an area's own staging are in that area's file.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use holdfast_client::{Failure, Mode, Try};
use holdfast_known::{failure_of, known_issue};
use holdfast_sim::world::{Death, Job, Limp, Program};
use holdfast_sim::{MILLI, Micros, SECOND, Setup, World, load};
use holdfast_wire::space::LINE_BYTES;
use holdfast_wire::{GroupId, Peer};
use rand::Rng;

use crate::stage::*;

const P6_BOUND: Micros = 2 * SECOND;
pub const TOO_SLOW: &str = "a section took over 2 s";

/// The longest that any section has taken, and those that are open.
#[derive(Clone, Default)]
pub struct Slowest(Rc<Cell<Micros>>, OpenSections);

/// When each thread's present section began.
#[derive(Clone, Default)]
pub struct OpenSections(Rc<RefCell<Vec<Rc<Cell<Micros>>>>>);

impl OpenSections {
    /// The thread must set this whenever it begins a section.
    pub fn add_thread(&self, now: Micros) -> Rc<Cell<Micros>> {
        let began = Rc::new(Cell::new(now));
        self.0.borrow_mut().push(began.clone());
        began
    }

    fn any_began_before(&self, time: Micros) -> bool {
        self.0.borrow().iter().any(|began| began.get() < time)
    }

    /// A section that never ends fails with other words than one that is slow.
    pub fn demand_bound(&self, world: &mut World, lasts: Micros) {
        let due = |world: &World| world.now().saturating_sub(P6_BOUND);
        if world.run_until(lasts, |world| self.any_began_before(due(world))) {
            let due = due(world);
            assert!(world.run_until(120 * SECOND, |_| !self.any_began_before(due)), "a section never ends");
            panic!("{TOO_SLOW}");
        }
    }
}

impl Slowest {
    /// Starts threads that count up the words, in one section after another, and `work` before each commit.
    fn start(&self, world: &mut World, peer: Peer, threads: u32, work: Micros, words: &'static [u64]) {
        for _ in 0..threads {
            let Slowest(slowest, open) = self.clone();
            world.spawn(peer, async move |program| {
                load::join(&program).await;
                let began = open.add_thread(program.true_time());
                loop {
                    began.set(program.true_time());
                    let body = async |attempt: &mut Try<Program>| {
                        for &at in words {
                            let value = get(attempt, at).await?;
                            attempt.write(at, &(value + 1).to_le_bytes())?;
                        }
                        program.sleep(work).await;
                        Ok(())
                    };
                    let result = run(&program, Mode::Writing, body).await;
                    let took = program.true_time() - began.get();
                    assert!(result.is_ok() || took > P6_BOUND, "a section failed early: {result:?}");
                    slowest.set(slowest.get().max(took));
                }
            });
        }
    }

    fn is_within_bound(&self) -> bool {
        self.0.get() <= P6_BOUND
    }

    fn demand_bound(&self, world: &mut World, lasts: Micros) {
        self.1.demand_bound(world, lasts);
        assert!(self.is_within_bound(), "{TOO_SLOW}: {} us", self.0.get());
    }
}

#[test]
fn a_thousand_threads_share_one_line_within_the_bound() {
    let (mut world, a, _) = stage();
    let slowest = Slowest::default();
    slowest.start(&mut world, a, 1000, 2 * MILLI, &[X]);
    known_issue("one-busy-line", TOO_SLOW, || slowest.demand_bound(&mut world, 10 * SECOND));
}

#[test]
fn a_slow_section_holds_up_the_others_for_less_than_the_bound() {
    let (mut world, a, b) = stage();
    let others = Slowest::default();
    others.start(&mut world, a, 2, 10 * MILLI, &[X]);
    Slowest::default().start(&mut world, b, 1, 3 * SECOND, &[X]);
    known_issue("slow-body-holds-others", TOO_SLOW, || others.demand_bound(&mut world, 30 * SECOND));
}

/// Beside two threads that count [`X`] up, a section on a narrow link reads it, and writes 768 KiB from `at` on.
pub fn upload_beside_others(at: u64) -> (World, Slowest, Job<Result<(), Failure>>) {
    let mut setup = Setup { ceiling_step: 1 << 20, ..Setup::new(3, 6, 3) };
    setup.storage.log_limit_bytes = Some(64 << 20);
    let (mut world, a, b) = stage_with(setup);
    let others = Slowest::default();
    others.start(&mut world, a, 2, 50 * MILLI, &[X]);
    world.limp(&[b], Limp::Narrow(300_000));
    let body = async move |attempt: &mut Try<Program>| {
        get(attempt, X).await?;
        attempt.write(at, &vec![1; 768 << 10])
    };
    let upload = world.spawn(b, async move |program| run(&program, Mode::Writing, body).await);
    (world, others, upload)
}

#[test]
fn so_does_one_that_is_slow_to_send() {
    let (mut world, others, _) = upload_beside_others(Y);
    known_issue("slow-body-holds-others", TOO_SLOW, || others.demand_bound(&mut world, 60 * SECOND));
}

/// It needs some five round trips, and gets them as a last resort.
#[test]
fn and_one_whose_program_limps() {
    let (mut world, a, b) = stage_with(Setup::new(3, 2, 3));
    let others = Slowest::default();
    others.start(&mut world, a, 2, 100 * MILLI, &[X]);
    world.limp(&[b], Limp::Late(700 * MILLI));
    Slowest::default().start(&mut world, b, 1, 0, &[X, Z, 2 * Z, 3 * Z, Y]);
    others.demand_bound(&mut world, 60 * SECOND);
    known_issue("slow-body-holds-others", TOO_SLOW, || others.demand_bound(&mut world, 180 * SECOND));
}

#[test]
fn sections_on_one_line_keep_the_bound_while_all_disks_stall_at_random() {
    let (mut world, a, _) = stage();
    let slowest = Slowest::default();
    slowest.start(&mut world, a, 64, MILLI, &[X, Y]);
    known_issue("erratic-disks", TOO_SLOW, || {
        for _ in 0..3000 {
            for node in world.nodes() {
                let now = world.now();
                if now > world.drive(node).stalled_until && world.rng.random_ratio(1, 50) {
                    world.drive(node).stalled_until = now + 600 * MILLI;
                }
            }
            slowest.demand_bound(&mut world, 10 * MILLI);
        }
    });
}

/// All disks finish their work only every 200 ms, and once after 800 ms.
#[test]
fn sections_on_one_line_keep_the_bound_through_a_hiccup_of_slow_disks() {
    let (mut world, a, _) = stage();
    let slowest = Slowest::default();
    slowest.start(&mut world, a, 8, MILLI, &[X, Y]);
    let stall = |world: &mut World, lasts: Micros| {
        let until = world.now() + lasts;
        world.nodes().for_each(|node| world.drive(node).stalled_until = until);
        world.run_for(lasts + 2 * MILLI);
    };
    (0..15).for_each(|_| stall(&mut world, 200 * MILLI));
    assert!(slowest.is_within_bound(), "slow disks alone miss the bound: {} us", slowest.0.get());
    stall(&mut world, 800 * MILLI);
    (0..15).for_each(|_| stall(&mut world, 200 * MILLI));
    known_issue("erratic-disks", TOO_SLOW, || slowest.demand_bound(&mut world, SECOND));
}

#[test]
fn a_program_that_loses_a_fifth_of_its_packets_keeps_the_bound() {
    let (mut world, a, b) = stage();
    let slowest = Slowest::default();
    [a, b].into_iter().for_each(|peer| slowest.start(&mut world, peer, 4, 10 * MILLI, &[X, Y]));
    world.limp(&[a], Limp::Lossy(20));
    known_issue("lossy-program", TOO_SLOW, || slowest.demand_bound(&mut world, 20 * SECOND));
}

/// The sections already wait 1.8 s for their line. The half second that the leader takes to notice comes on top.
#[test]
fn so_do_sections_on_a_busy_line_whose_leader_loses_a_fifth_of_what_it_sends() {
    let (mut world, a, b) = stage();
    let slowest = Slowest::default();
    [a, b].into_iter().for_each(|peer| slowest.start(&mut world, peer, 32, 25 * MILLI, &[X, Y]));
    // The threads begin all at once, and have yet to form a line.
    world.run_for(3 * SECOND);
    slowest.0.set(0);
    slowest.demand_bound(&mut world, 6 * SECOND);
    world.limp(&[Peer::Node(world.leader(GroupId::Home(0)).unwrap())], Limp::LossyOutwards(20));
    known_issue("outgoing-loss", TOO_SLOW, || slowest.demand_bound(&mut world, 6 * SECOND));
}

#[test]
fn a_program_whose_round_trips_take_over_two_seconds_commits() {
    let (mut world, a, _) = stage();
    world.limp(&[a], Limp::Late(2100 * MILLI));
    let section =
        world.spawn(a, async |program| run(&program, Mode::Writing, async |it| it.write(X, &[1])).await);
    known_issue("slow-link-never-commits", "has not committed", || {
        let has_ended = world.run_until(60 * SECOND, |_| section.is_done());
        assert!(has_ended && world.finish(section).is_ok(), "the section has not committed");
    });
}

/// Home 0 has all of its replicas but one, and is all that the section touches.
#[test]
fn a_home_with_its_majority_goes_on_without_the_root() {
    let (mut world, a, _) = stage();
    [2, 3, 4].into_iter().for_each(|node| world.kill(Peer::Node(node), Death::PowerLoss));
    world.run_for(2 * SECOND);
    let result =
        world.perform(a, async |program| run(&program, Mode::Writing, async |it| it.write(X, &[1])).await);
    known_issue("every-section-needs-the-root", "Unavailable", || assert_eq!(result, Ok(())));
}

/// Its stamps take about as long as those of a program that counts as limping, and each of its sections waits for several answers.
fn starve_a_program(wait: u64, seed: u64) -> (World, Slowest) {
    let (mut world, a, b) = stage_with_seed(Setup::new(5, 2, 3), seed);
    let others = Slowest::default();
    others.start(&mut world, a, 2, MILLI, &[X]);
    Slowest::default().start(&mut world, b, 10, MILLI, &[X, Z, 2 * Z, Y]);
    others.demand_bound(&mut world, SECOND);
    world.limp(&[b], Limp::Starved(wait));
    (world, others)
}

#[test]
fn a_program_that_is_short_of_a_core_holds_up_the_others_for_less_than_the_bound() {
    let (mut world, others) = starve_a_program(100 * MILLI, 1);
    known_issue("limping-seeds", TOO_SLOW, || others.demand_bound(&mut world, 15 * SECOND));
}

/// In about four runs of ten it finds out in time that it limps, so one run would not do.
#[test]
fn so_does_one_that_waits_longer_for_its_core() {
    let failure = (1..=12).find_map(|seed| {
        let (mut world, others) = starve_a_program(120 * MILLI, seed);
        failure_of(|| others.demand_bound(&mut world, 15 * SECOND))
    });
    known_issue("limping-seeds", TOO_SLOW, || assert_eq!(failure, None));
}

fn restart_all(world: &mut World) {
    world.run_for(SECOND);
    lose_all_power(world);
    start_all(world, 0..5);
    await_whole(world);
}

#[test]
fn a_reader_outlasts_a_restart_of_all_replicas() {
    let (mut world, a, b) = stage();
    let (mut reader, _) = open_and_get(&mut world, a, Mode::ReadOnly, Y);
    write(&mut world, b, Z, 1);
    restart_all(&mut world);
    let read = world.perform(a, async move |_| get(&mut reader, Z).await);
    known_issue("versions-lost-at-restart", "Conflict", || assert_eq!(read, Ok(0)));
}

#[test]
fn sections_on_different_lines_do_not_conflict_across_a_restart_of_all_replicas() {
    let (mut world, a, b) = stage();
    let (mut attempt, value) = open_and_get(&mut world, a, Mode::Writing, X);
    write(&mut world, b, X + LINE_BYTES as u64, 1);
    restart_all(&mut world);
    put(&mut attempt, X, value + 1);
    let result = commit(&mut world, a, attempt);
    known_issue("versions-lost-at-restart", "Conflict", || assert_eq!(result, Ok(())));
}

#[test]
fn thirty_small_homes_move_to_new_nodes_within_30_s() {
    let (mut world, ..) =
        stage_with(Setup { latency: 16 * MILLI, disk_latency: 16 * MILLI, ..Setup::new(30, 30, 3) });
    let (view, began) = (world.view().unwrap().clone(), world.now());
    world.order_resize(&view, 6, &Vec::from_iter(0..30));
    let has_moved = |world: &World| {
        world.view().is_some_and(|view| view.groups().all(|(_, group)| group.hosts().all(|node| node >= 30)))
    };
    assert!(world.run_until(60 * SECOND, has_moved));
    let took = world.now() - began;
    assert!(took <= 30 * SECOND, "{took} us");
}
