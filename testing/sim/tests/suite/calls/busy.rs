//! Calls find an executor as their line gets busy, and leave it as it cools.

use std::cell::RefCell;
use std::time::Duration;

use holdfast_client::{BusyAddresses, Port};
use holdfast_sim::Setup;
use holdfast_sim::world::{Death, Limp};
use holdfast_wire::GroupId;

use super::*;

/// A whole call, as the library makes it. Returns its value, and whether an executor ran it.
async fn make_call(program: &Program, addresses: &BusyAddresses, is_asked: &Cell<bool>) -> (u64, bool) {
    let line = match addresses.find(X, program.now()) {
        Some(line) => line,
        None => match run_here(program, true).await {
            Err(Failure::Busy(line)) => {
                addresses.note_busy(X, line, program.now());
                line
            }
            result => return (result.unwrap(), false),
        },
    };
    let (mut port, shared) = (program.clone(), program.shared());
    let sent = send_call(&mut port, &shared, BUMP, line, Bytes::new(), Vec::new(), || is_asked.set(true));
    let sent = sent.await.unwrap();
    addresses.note_sent(X, line, &sent, program.now());
    match value_of(sent) {
        Some(value) => (value, true),
        None => (run_here(program, false).await.unwrap(), false),
    }
}

struct Record {
    process: Peer,
    began: Micros,
    ended: Micros,
    value: u64,
    was_sent: bool,
}

/// Threads that make one call after another.
#[derive(Default)]
struct Crowd {
    records: Rc<RefCell<Vec<Record>>>,
    is_over: Rc<Cell<bool>>,
    threads: Vec<(Peer, Job<()>)>,
    processes: Vec<Volunteer>,
}

impl Crowd {
    fn new(world: &mut World, processes: usize, threads_each: usize) -> Crowd {
        let mut crowd = Crowd::default();
        for _ in 0..processes {
            let process = attach(world);
            let volunteer = Volunteer::new(world, process);
            let addresses = Rc::new(BusyAddresses::new());
            for _ in 0..threads_each {
                let (records, is_over) = (crowd.records.clone(), crowd.is_over.clone());
                let (addresses, is_asked) = (addresses.clone(), volunteer.is_asked.clone());
                let thread = world.spawn(process, async move |program| {
                    while !is_over.get() {
                        let began = program.true_time();
                        let (value, was_sent) = make_call(&program, &addresses, &is_asked).await;
                        let ended = program.true_time();
                        records.borrow_mut().push(Record { process, began, ended, value, was_sent });
                        program.sleep(5 * MILLI).await;
                    }
                });
                crowd.threads.push((process, thread));
            }
            crowd.processes.push(volunteer);
        }
        crowd
    }

    /// The process that has run the most calls.
    fn executor(&self, world: &World) -> Peer {
        let alive = self.processes.iter().filter(|process| world.is_up(process.peer));
        alive.max_by_key(|process| process.bumper.runs.get()).expect("one is alive").peer
    }

    /// Each call that returned has a value of its own, in real-time order. Any other value is a dead thread's last call.
    fn end(self, world: &mut World) -> Vec<Record> {
        self.is_over.set(true);
        let (alive, dead): (Vec<_>, Vec<_>) = self.threads.into_iter().partition(|it| world.is_up(it.0));
        alive.into_iter().for_each(|(_, thread)| world.finish(thread));
        world.run_for(P3_BOUND);
        let mut records = self.records.take();
        records.sort_by_key(|record| record.value);
        assert!(records.is_sorted_by(|a, b| a.value < b.value), "two calls have returned one value");
        let mut latest_beginning = 0;
        for record in &records {
            assert!(record.ended >= latest_beginning, "call {} is out of real-time order", record.value);
            latest_beginning = latest_beginning.max(record.began);
        }
        let total = count(world);
        assert!(records.last().is_some_and(|last| last.value <= total), "a call that returned is lost");
        assert!(total - records.len() as u64 <= dead.len() as u64, "some call has taken effect twice");
        records
    }
}

#[test]
fn calls_gather_at_one_executor_and_leave_it_when_their_line_cools() {
    let (mut world, a, _) = stage();
    let crowd = Crowd::new(&mut world, 3, 20);
    world.run_for(2 * SECOND);
    let runs = Vec::from_iter(crowd.processes.iter().map(|process| process.bumper.runs.get()));
    let records = crowd.end(&mut world);
    let sent = records.iter().filter(|record| record.was_sent).count();
    assert!(sent > 5000 && records.len() - sent < 20, "{sent} of {} were sent", records.len());
    assert_eq!(runs.iter().filter(|&&runs| runs > 0).count(), 1, "{runs:?}");
    let quiet = world.perform(a, async |program| run_here(&program, true).await);
    assert_eq!(quiet, Ok(records.len() as u64 + 1));
}

#[test]
fn a_plain_section_gets_its_turn_on_an_executors_lines() {
    let (mut world, a, _) = stage();
    let crowd = Crowd::new(&mut world, 2, 20);
    world.run_for(SECOND);
    let began = world.now();
    let value = world.perform(a, async |program| run_here(&program, false).await).unwrap();
    let ended = world.now();
    assert!(ended - began < P6_BOUND);
    crowd.records.borrow_mut().push(Record { process: a, began, ended, value, was_sent: false });
    world.run_for(SECOND);
    crowd.end(&mut world);
}

/// `strike` returns the processes whose own calls may be slow.
fn assert_a_crowd_survives(strike: impl Fn(&mut World, &Crowd) -> Vec<Peer>) {
    let (mut world, ..) = stage();
    let crowd = Crowd::new(&mut world, 4, 10);
    world.run_for(SECOND);
    let struck = strike(&mut world, &crowd);
    world.run_for(P6_BOUND);
    let recovered_at = world.now();
    world.run_for(SECOND / 2);
    let records = crowd.end(&mut world);
    let others = records.iter().filter(|record| !struck.contains(&record.process));
    let slowest = others.map(|record| record.ended - record.began).max().unwrap();
    assert!(slowest < P6_BOUND, "a call took {slowest} us");
    let late = Vec::from_iter(records.iter().filter(|record| record.began > recovered_at));
    assert!(late.len() > 500 && late.iter().all(|record| record.was_sent), "{} calls", late.len());
}

#[test]
fn a_crowd_survives_its_executors_death() {
    for death in [Death::Killed, Death::PowerLoss] {
        assert_a_crowd_survives(|world, crowd| {
            world.kill(crowd.executor(world), death);
            Vec::new()
        });
    }
}

#[test]
fn a_crowd_survives_its_executors_pause() {
    for pause in [300 * MILLI, 900 * MILLI, 6 * SECOND] {
        assert_a_crowd_survives(|world, crowd| {
            let executor = crowd.executor(world);
            world.pause(executor);
            world.run_for(pause);
            world.resume(executor);
            vec![executor]
        });
    }
}

#[test]
fn a_crowd_survives_the_failover_of_each_group() {
    for group in [GroupId::Home(0), GroupId::Home(1), GroupId::Root] {
        assert_a_crowd_survives(|world, _| {
            world.kill(Peer::Node(world.leader(group).unwrap()), Death::PowerLoss);
            Vec::new()
        });
    }
}

/// A try in doubt on [`Z`] keeps the slot from leaving, so it is frozen again and again, and refuses one batch after another.
#[test]
fn a_crowd_stays_with_its_executor_while_its_slot_is_frozen_for_a_move() {
    let (mut world, a, b) = stage();
    let crowd = Crowd::new(&mut world, 4, 10);
    world.run_for(SECOND);
    world
        .intercept(move |envelope| (envelope.from == a && is_decision(envelope, 0)) || is_settling(envelope));
    world.spawn(a, async |program| {
        let mut attempt = program.begin(Mode::Writing);
        [Z, Y + Z].into_iter().for_each(|at| put(&mut attempt, at, 1));
        attempt.commit().await
    });
    world.run_for(20 * MILLI);
    let began = world.now();
    order_move(&mut world, b, 0, 1);
    world.run_for(SECOND);
    world.stop_intercepting();
    world.run_for(SECOND);
    assert_eq!(world.view().unwrap().home_of(0), 1);
    let records = crowd.end(&mut world);
    let declined = records.iter().filter(|it| (began..began + SECOND).contains(&it.began) && !it.was_sent);
    assert_eq!(declined.count(), 0);
}

/// The stamps leap past every lease, and the witness must not take that for the callers' fence.
#[test]
fn a_crowd_does_not_notice_other_programs_ending() {
    assert_a_crowd_survives(|world, _| {
        for _ in 0..10 {
            let passer_by = attach(world);
            world.detach(passer_by);
            world.run_for(50 * MILLI);
        }
        Vec::new()
    });
}

/// Home 1 is on nodes 3 to 5. Its own lease ends with the next fence, and it gets no other (P5).
#[test]
fn a_crowd_goes_on_while_a_home_cannot_hear_the_root() {
    let (mut world, passer_by, _) = stage_with(Setup::new(9, 3, 3).on_machines(3));
    let crowd = Crowd::new(&mut world, 4, 10);
    world.run_for(SECOND);
    let links = (0..3).flat_map(|root| (3..6).flat_map(move |home| [(root, home), (home, root)]));
    let links = Vec::from_iter(links.map(|(from, to)| (Peer::Node(from), Peer::Node(to))));
    world.cut(&links);
    world.detach(passer_by);
    let cut_at = world.now();
    world.run_for(3 * SECOND);
    world.mend(&links);
    let records = crowd.end(&mut world);
    let during = Vec::from_iter(records.iter().filter(|record| record.began > cut_at));
    let sent = during.iter().filter(|record| record.was_sent).count();
    assert!(sent > 5000 && sent == during.len(), "{sent} of {} were sent", during.len());
}

#[test]
fn calls_that_wait_for_a_line_are_sent_away_when_it_becomes_busy() {
    let (mut world, a, b) = stage();
    let mut blocker = write_both(&mut world, a);
    world.intercept(|envelope| is_decision(envelope, 0) || is_settling(envelope));
    world.spawn(a, async move |_| blocker.commit().await);
    world.run_for(20 * MILLI);
    let start = |world: &mut World| world.spawn(b, async |program| run_here(&program, true).await);
    let mut waiting = Vec::from_iter((0..3).map(|_| start(&mut world)));
    world.run_for(200 * MILLI);
    assert!(!waiting.iter().any(Job::is_done), "three make no crowd");
    waiting.push(start(&mut world));
    assert!(world.run_until(100 * MILLI, |_| waiting.iter().all(Job::is_done)));
    waiting.into_iter().for_each(|job| assert_eq!(world.finish(job), Err(Failure::Busy(X))));
}

#[test]
fn a_call_that_only_writes_a_busy_line_is_refused_at_its_prepare() {
    let (mut world, a, _) = stage();
    let results = world.perform(a, async |program| {
        let mut results = Vec::new();
        for value in 0..25 {
            let mut attempt = program.begin(Mode::Writing);
            attempt.mark_as_call();
            put(&mut attempt, Z + 72, value);
            results.push(attempt.commit().await);
        }
        results
    });
    assert_eq!((results[9], results[24]), (Ok(()), Err(Failure::Busy(Z + 64))));
    write(&mut world, a, Z + 72, 1);
}

#[test]
fn a_call_that_runs_locally_waits_for_its_outcome_past_the_timeout() {
    let (mut world, a, _) = stage();
    let job = world.spawn(a, async |mut program| {
        program.timeout = Duration::from_millis(500);
        run_here(&program, true).await
    });
    world.run_until_sent(SECOND, |envelope| is_prepare(envelope, 1)).unwrap();
    world.intercept(move |envelope| envelope.to == a);
    world.run_for(8 * SECOND);
    assert!(!job.is_done());
    world.stop_intercepting();
    assert_eq!((world.finish(job), count(&mut world)), (Ok(1), 1));
}

#[test]
fn calls_that_wait_long_are_sent_only_once() {
    let (mut world, a, b) = stage();
    let sends = Rc::new(Cell::new(0));
    let counted = sends.clone();
    world.intercept(move |envelope| {
        counted.set(counted.get() + u64::from(is_send(envelope)));
        false
    });
    let jobs = Vec::from_iter((0..3000).map(|_| send(&mut world, b)));
    world.run_for(6 * SECOND);
    start_executor(&mut world, a);
    let values = Vec::from_iter(jobs.into_iter().map(|job| world.finish(job).unwrap().unwrap()));
    assert_eq!(values, Vec::from_iter(1..=3000), "the oldest runs first");
    assert_eq!(sends.get(), 3000);
}

/// They weigh more than a session is handed at once, and their results more than a batch takes.
#[test]
fn thousands_of_large_calls_each_get_their_own_result() {
    let (mut world, a, b) = stage();
    let jobs = Vec::from_iter((0..5000_u16).map(|number| {
        world.spawn(b, async move |mut program| {
            let (shared, input) = (program.shared(), Bytes::from(number.to_le_bytes().repeat(2048)));
            let sent =
                send_call(&mut program, &shared, BUMP, X, input.clone(), Vec::new(), || {}).await.unwrap();
            assert!(matches!(&sent, Sent::Returned { result, .. } if result[8..] == input));
            value_of(sent).unwrap()
        })
    }));
    world.run_for(100 * MILLI);
    start_executor(&mut world, a);
    let values = Vec::from_iter(jobs.into_iter().map(|job| world.finish(job)));
    assert_eq!(values, Vec::from_iter(1..=5000));
}

#[test]
fn a_late_executor_loses_its_calls_and_the_others_keep_their_rate() {
    let (mut world, ..) = stage();
    let crowd = Crowd::new(&mut world, 4, 5);
    world.run_for(3 * SECOND);
    let (late, began) = (crowd.executor(&world), world.now());
    world.limp(&[late], Limp::Late(120 * MILLI));
    world.run_for(5 * SECOND);
    world.cure(late);
    let records = crowd.end(&mut world);
    let others = || records.iter().filter(|record| record.process != late);
    let in_second = |from: Micros| others().filter(|it| (from..from + SECOND).contains(&it.ended)).count();
    let (before, after) = (in_second(began - SECOND), in_second(began + 3 * SECOND));
    assert!(after * 100 >= before * 85, "{after} calls a second after {before}");
    assert!(others().all(|record| record.ended - record.began <= P6_BOUND));
}
