//! A thread that hangs holds up the others only for a while, and a section that is merely slow commits in the end.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use holdfast_client::{Failure, Mode, Port, Try};
use holdfast_sim::world::Program;
use holdfast_sim::{MILLI, Micros, SECOND, World};
use holdfast_wire::Peer;
use holdfast_wire::space::{LINE_BYTES, PAGE_BYTES, RUN_BYTES};

use crate::stage::*;

const MINUTE: Micros = 60 * SECOND;
/// The default bound on claims, and how long it may take to notice that it has passed.
const FIRST_BOUND: Micros = 500 * MILLI;
const NOTICE: Micros = 150 * MILLI;

#[derive(Default)]
struct Pace {
    sections: Cell<u64>,
    slowest: Cell<Micros>,
}

async fn bump(attempt: &mut Try<Program>, at: u64) -> Result<(), Failure> {
    let value = get(attempt, at).await?;
    attempt.write(at, &(value + 1).to_le_bytes())
}

/// Threads that mostly keep to words of their own, and bump [`X`] in every fourth section.
fn start_job(world: &mut World, peers: [Peer; 2]) -> Rc<Pace> {
    let pace = Rc::new(Pace::default());
    for (thread, peer) in (0..4).zip(peers.into_iter().cycle()) {
        let pace = pace.clone();
        world.spawn(peer, async move |program| {
            for at in [Y + thread * LINE_BYTES as u64; 3].into_iter().chain([X]).cycle() {
                let began = program.true_time();
                run(&program, Mode::Writing, async |attempt| bump(attempt, at).await).await.unwrap();
                pace.sections.set(pace.sections.get() + 1);
                pace.slowest.set(pace.slowest.get().max(program.true_time() - began));
                program.sleep(10 * MILLI).await;
            }
        });
    }
    pace
}

/// Bumps [`X`], and loses until it is in this try.
async fn reach_try(program: &Program, nth: u32) -> Try<Program> {
    let mut attempt = program.begin(Mode::Writing);
    for _ in 1..nth {
        bump(&mut attempt, X).await.unwrap();
        program.sleep(400 * MILLI).await;
        assert_eq!(attempt.commit().await, Err(Failure::Conflict(Some(X))));
        attempt.retry().await.unwrap();
    }
    bump(&mut attempt, X).await.unwrap();
    attempt
}

/// The job's sections and its slowest one, in a minute during which another thread does this in its `nth` try.
fn job_beside(nth: u32, hang: impl AsyncFnOnce(Try<Program>) + 'static) -> (u64, Micros) {
    let (mut world, a, b) = stage();
    let pace = start_job(&mut world, [a, b]);
    world.spawn(a, async move |program| hang(reach_try(&program, nth).await).await);
    world.run_for(MINUTE);
    (pace.sections.get(), pace.slowest.get())
}

#[test]
fn a_thread_that_hangs_for_a_minute_costs_the_others_little() {
    let (usual, _) = job_beside(1, async |_| ());
    let sleep = async |attempt: Try<Program>| attempt.port().sleep(MINUTE).await;
    // Every read is another word with its coordinator, and another claim.
    let wander = async |mut attempt: Try<Program>| {
        for page in 0.. {
            _ = get(&mut attempt, 4 * RUN_BYTES + page * PAGE_BYTES as u64).await;
            attempt.port().sleep(20 * MILLI).await;
        }
    };
    for (sections, slowest) in [job_beside(1, sleep), job_beside(2, sleep), job_beside(2, wander)] {
        assert!(sections * 100 >= usual * 97, "{sections} sections against {usual}");
        assert!(slowest < FIRST_BOUND + NOTICE, "a section took {slowest} us");
    }
}

/// As behind a narrow link: the homes are heard, and its renewals reach them, but one answer does not come.
#[test]
fn a_claim_lapses_although_its_try_still_waits_for_an_answer() {
    for deaf_to in [0, 1] {
        let (mut world, a, b) = stage();
        let pace = start_job(&mut world, [b, b]);
        let mut attempt = world.perform(a, async |program| reach_try(&program, 2).await);
        world.intercept(move |envelope| {
            envelope.to == a && is_data(envelope) && is_from_home(envelope, deaf_to)
        });
        world.spawn(a, async move |_| {
            attempt.retry().await.unwrap();
            attempt.prefetch(&[(X, 8), (Y + PAGE_BYTES as u64, 8)]).await
        });
        world.run_for(11 * SECOND);
        let slowest = pace.slowest.get();
        assert!((FIRST_BOUND..2 * FIRST_BOUND).contains(&slowest), "a section took {slowest} us");
    }
}

/// How many tries a section needs whose body takes this long, if it commits in eight; and the others' slowest section.
fn slow_section_beside_job(body: Micros, cap: Option<Micros>) -> (Option<u32>, Micros) {
    let (mut world, a, b) = stage();
    let pace = start_job(&mut world, [a, b]);
    let tries = world.perform(a, async move |mut program| {
        program.claim_bound.cap = cap.map(Duration::from_micros);
        let mut attempt = program.begin(Mode::Writing);
        for tries in 1..=8 {
            bump(&mut attempt, X).await.unwrap();
            program.sleep(body).await;
            match attempt.commit().await {
                Ok(()) => return Some(tries),
                Err(_) => attempt.retry().await.unwrap(),
            }
        }
        None
    });
    world.run_for(SECOND);
    (tries, pace.slowest.get())
}

#[test]
fn a_slow_section_gets_twice_as_long_each_time_and_commits() {
    // One try without claims, and then 0.5, 1, 2 and 4 s.
    assert_eq!(slow_section_beside_job(3 * SECOND, None).0, Some(5));
}

#[test]
fn unless_the_program_has_set_a_cap() {
    let (tries, slowest) = slow_section_beside_job(3 * SECOND, Some(SECOND));
    assert_eq!(tries, None);
    assert!((SECOND - NOTICE..SECOND + NOTICE).contains(&slowest), "a section took {slowest} us");
}

#[test]
fn the_home_names_the_thread_that_others_waited_for() {
    let (mut world, a, b) = stage();
    start_job(&mut world, [a, b]);
    let (_hung, name) = world.perform(a, async |program| {
        (reach_try(&program, 2).await, (program.epoch().unwrap(), program.thread()))
    });
    assert_eq!(status_of(&world, 0).holdups, []);
    world.run_for(3 * SECOND);
    let [holdup] = status_of(&world, 0).holdups[..] else { panic!("{:?}", status_of(&world, 0)) };
    assert_eq!(
        ((holdup.epoch, holdup.thread), holdup.offset, holdup.waiting, holdup.bound_ms),
        (name, X, 4, 500)
    );
    assert!((250..650).contains(&holdup.held_ms) && (2400..2750).contains(&holdup.ago_ms), "{holdup:?}");
}

/// It finds out in mid-body that it has lost, and never gets as far as its commit.
#[test]
fn so_does_one_that_reads_until_its_end() {
    let (mut world, a, b) = stage();
    start_job(&mut world, [a, b]);
    world.perform(a, async |program| {
        let body = async |attempt: &mut Try<Program>| {
            bump(attempt, X).await?;
            program.sleep(1500 * MILLI).await;
            get(attempt, Y).await
        };
        run(&program, Mode::Writing, body).await.unwrap()
    });
}

/// A home forgets after a while which pages were freed, and then cannot tell them from those that were never written.
#[test]
fn a_very_slow_section_commits_while_others_free_pages_elsewhere() {
    let (mut world, a, b) = stage();
    let (mut attempt, _) = open_and_get(&mut world, a, Mode::Writing, Z);
    let mut pages = (1..).map(|nth| 2 * nth * RUN_BYTES / PAGE_BYTES as u64);
    let mut results = Vec::new();
    for _ in 0..2 {
        for page in pages.by_ref().take(5) {
            write(&mut world, b, page * PAGE_BYTES as u64, 1);
            let free = async move |attempt: &mut Try<Program>| attempt.zero(page, 1);
            world.perform(b, async move |program| run(&program, Mode::Writing, free).await).unwrap();
            world.run_for(5 * MINUTE);
        }
        let result;
        (attempt, result) = world.perform(a, async move |_| {
            put(&mut attempt, X, 1);
            let result = attempt.commit().await;
            attempt.retry().await.unwrap();
            get(&mut attempt, Z).await.unwrap();
            (attempt, result)
        });
        results.push(result);
    }
    assert_eq!(results, [Err(Failure::Conflict(Some(Z))), Ok(())]);
}
