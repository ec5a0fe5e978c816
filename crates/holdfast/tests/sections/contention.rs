//! Nobody starves.

use std::sync::atomic::AtomicU64;
use std::time::{Duration, Instant};

use super::*;

const THREADS: u64 = 100;
/// Far more than a section needs once it is the oldest; without a place in line it would never commit.
const MOST_TRIES: u32 = 40;

#[test]
fn every_thread_gets_its_turn_at_one_counter() {
    let (cluster, space) = start();
    let (spaces, tries) = ([space, attach(&cluster)], AtomicU64::new(0));
    thread::scope(|scope| {
        for thread in 0..THREADS {
            let (space, tries) = (&spaces[thread as usize % 2], &tries);
            let count = |section: &mut Section| {
                tries.fetch_add(1, Ordering::Relaxed);
                bump(section, at(0), 1)
            };
            scope.spawn(move || (0..10).for_each(|_| space.run(count).unwrap()));
        }
    });
    assert_eq!(current(&spaces[0], at(0)), THREADS as i64 * 10);
    assert!(tries.into_inner() < THREADS * 10 * 4);
}

#[test]
fn adds_do_not_conflict_with_each_other() {
    let (_cluster, space) = start();
    let add = |_, _| {
        let mut section = space.begin().unwrap();
        section.add(at(0), 1).and_then(|()| section.add(at(STRIPE), -1)).unwrap();
        section.commit().unwrap();
    };
    let audit = || {
        for _ in 0..100 {
            let sum = space
                .run_read_only(|section| Ok::<_, Error>(get(section, at(0))? + get(section, at(STRIPE))?));
            assert_eq!(sum, Ok(0));
        }
    };
    let steps = meanwhile(THREADS, add, audit);
    assert_eq!(current(&space, at(0)) as u64, steps.iter().sum());
}

#[test]
fn a_reader_of_a_counter_and_its_adders_all_get_through() {
    let (_cluster, space) = start();
    let mut drained = 0;
    let drain = || {
        for _ in 0..20 {
            let take = |section: &mut Section| {
                assert!(section.tries() < MOST_TRIES);
                get(section, at(0)).and_then(|value| put(section, at(0), 0).map(|()| value))
            };
            drained += space.run(take).unwrap();
        }
    };
    let steps = meanwhile(20, |_, _| space.run(|section| section.add(at(0), 1)).unwrap(), drain);
    assert_eq!((drained + current(&space, at(0))) as u64, steps.iter().sum());
}

fn hot_page(nth: u64) -> Addr {
    at(nth % 100 * 5 * PAGE)
}

#[test]
fn a_slow_wide_section_commits_among_quick_ones() {
    let (_cluster, space) = start();
    let quick = |thread, nth| space.run(|section| bump(section, hot_page(thread * 7 + nth), 1)).unwrap();
    let slow = |section: &mut Section| {
        assert!(section.tries() < MOST_TRIES);
        (0..100).try_for_each(|nth| {
            // In all, longer than a claim lasts unless it is renewed.
            thread::sleep(Duration::from_millis(10));
            bump(section, hot_page(nth), 1)
        })
    };
    let steps = meanwhile(30, quick, || space.run(slow).unwrap());
    let total: i64 = (0..100).map(|nth| current(&space, hot_page(nth))).sum();
    assert_eq!(total as u64, 100 + steps.iter().sum::<u64>());
}

#[test]
fn a_thread_that_begins_each_section_before_it_ends_the_last_starves_nobody() {
    let (cluster, space) = start();
    let (other, is_done) = (attach(&cluster), AtomicBool::new(false));
    thread::scope(|scope| {
        scope.spawn(|| {
            let mut section = other.begin().unwrap();
            while !is_done.load(Ordering::Relaxed) {
                // A retry, so that the next one has claims to go ahead of.
                section.retry().unwrap();
                while bump(&mut section, at(0), 1).and_then(|()| section.commit()).is_err() {
                    section.retry().unwrap();
                }
                section = other.begin().unwrap();
            }
        });
        while current(&space, at(0)) < 10 {}
        let slow = |section: &mut Section| {
            bump(section, at(0), 1)?;
            thread::sleep(Duration::from_millis(50));
            if section.tries() < MOST_TRIES { Ok(()) } else { section.commit().map_err(|_| Error::Cancelled) }
        };
        let results = [(); 3].map(|()| space.run(slow));
        is_done.store(true, Ordering::Relaxed);
        assert_eq!(results, [Ok(()), Ok(()), Ok(())]);
    });
}

/// Each program goes round eight sections, as with fibers whose bodies yield between a read and a write.
#[test]
fn programs_whose_bodies_yield_hold_up_nobody_for_long() {
    const BOUND: Duration = Duration::from_secs(2);
    let (cluster, space) = start();
    let is_done = AtomicBool::new(false);
    let go_round = |space: Space| {
        let mut fibers = [(); 8].map(|()| (space.begin().unwrap(), None));
        for nth in (0..fibers.len()).cycle().take_while(|_| !is_done.load(Ordering::Relaxed)) {
            let (section, read) = &mut fibers[nth];
            let Some(value) = read.take() else {
                *read = Some(get(section, at(0)));
                continue;
            };
            let result = value.and_then(|value: i64| put(section, at(0), value + 1));
            if section.finish(result.is_ok()) != Ok(false) {
                *section = space.begin().unwrap();
            }
        }
    };
    let programs = [(); 8].map(|()| attach(&cluster));
    let (end, mut longest) = (Instant::now() + BOUND * 5, Duration::ZERO);
    thread::scope(|scope| {
        programs.into_iter().for_each(|space| _ = scope.spawn(|| go_round(space)));
        while Instant::now() < end && longest < BOUND {
            let began = Instant::now();
            _ = space.run(|section| bump(section, at(0), 1));
            longest = longest.max(began.elapsed());
        }
        is_done.store(true, Ordering::Relaxed);
    });
    holdfast_known::known_race("yielding-bodies-hold-others", "a bystander waited", || {
        assert!(longest < BOUND, "a bystander waited for {longest:?}")
    });
}

/// As with two fibers: one makes a call whenever the other's body yields.
#[test]
fn nor_does_one_hold_up_its_own_threads_calls() {
    const BOUND: Duration = Duration::from_secs(2);
    let (_cluster, space) = start();
    let procedure = space.define_shared("bump", (), |section, (): &()| bump(section, at(0), 1)).unwrap();
    let mut section = space.begin().unwrap();
    let (end, mut longest) = (Instant::now() + BOUND * 5, Duration::ZERO);
    while Instant::now() < end && longest < BOUND {
        let result = bump(&mut section, at(0), 1);
        let began = Instant::now();
        _ = procedure.call(at(0), &());
        longest = longest.max(began.elapsed());
        if section.finish(result.is_ok()) != Ok(false) {
            section = space.begin().unwrap();
        }
    }
    holdfast_known::known_race("yielding-bodies-hold-others", "a call waited", || {
        assert!(longest < BOUND, "a call waited for {longest:?}")
    });
}

#[test]
fn a_retry_that_hangs_holds_up_nobody_for_good() {
    let (cluster, space) = start();
    let other = attach(&cluster);
    let mut hung = space.begin().unwrap();
    bump(&mut hung, at(0), 1).unwrap();
    set(&other, at(0), 5);
    assert!(is_conflict(hung.commit()));
    hung.retry().and_then(|()| bump(&mut hung, at(0), 1)).unwrap();
    thread::scope(|scope| _ = scope.spawn(|| other.run(|section| bump(section, at(0), 10)).unwrap()));
    assert!(is_conflict(hung.commit()));
    assert_eq!(current(&space, at(0)), 15);
}

#[test]
fn wide_sections_that_only_write_or_only_read_commit_among_quick_ones() {
    let (_cluster, space) = start();
    let quick = |thread, nth| space.run(|section| bump(section, hot_page(thread * 7 + nth), 1)).unwrap();
    let wide = |access: &dyn Fn(&mut Section, Addr) -> Result<()>| {
        let body = |section: &mut Section| {
            assert!(section.tries() < MOST_TRIES);
            (0..100).try_for_each(|nth| access(section, hot_page(nth)))
        };
        space.run(body).unwrap();
    };
    meanwhile(THREADS, quick, || {
        for _ in 0..5 {
            wide(&|section, addr| put(section, addr + 8, 1));
            wide(&|section, addr| get(section, addr).map(drop));
        }
    });
}

/// The adders never leave the counter free.
#[test]
fn adders_do_not_starve_a_wide_read_among_retries() {
    read_and_add_among_retries(4);
}

/// These retries alone fill the limit on tries in flight.
#[test]
fn retries_do_not_shut_first_tries_out() {
    read_and_add_among_retries(20);
}

fn read_and_add_among_retries(retrying_threads: u64) {
    let cluster = Cluster::start(3, HOMES);
    let mut options = holdfast::Options::default();
    options.tries_in_flight = Some(16);
    let space = Space::attach_with(cluster.cluster_file(), options).unwrap();
    space.set_timeout(Duration::from_secs(4));
    let retries = AtomicU64::new(0);
    let step = |thread, _| {
        if thread >= retrying_threads {
            return space.run(|section| section.add(at(0), 1)).unwrap();
        }
        let mut section = space.begin().unwrap();
        section.retry().and_then(|()| get(&mut section, at(STRIPE))).unwrap();
        retries.fetch_add(1, Ordering::Relaxed);
    };
    let read = || {
        while retries.load(Ordering::Relaxed) < 3000 {
            thread::sleep(Duration::from_millis(50));
        }
        let ranges = [0, 2, 3].map(|stripe| (at(stripe * STRIPE), 8));
        (0..10).for_each(|_| space.begin().unwrap().prefetch(&ranges).unwrap());
    };
    meanwhile(THREADS, step, read);
}
