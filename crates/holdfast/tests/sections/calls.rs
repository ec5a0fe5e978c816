//! Calls, from several attachments of one process. Each attachment is a compute node of its own.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::{Duration, Instant};

use holdfast::Procedure;

use super::*;

const THREADS: usize = 16;
const COUNTER: u64 = 0;

#[allow(clippy::disallowed_methods, reason = "these threads are alive")]
fn is_executor() -> bool {
    thread::current().name() == Some("holdfast-calls")
}

/// Runs `work` on many threads of each space, again and again, until `is_enough`.
fn crowd<P: Sync>(procedures: &[P], is_enough: impl Fn() -> bool + Sync, work: impl Fn(&P) + Sync) {
    let began = Instant::now();
    thread::scope(|scope| {
        for procedure in procedures.iter().flat_map(|it| [it; THREADS]) {
            scope.spawn(|| {
                while !is_enough() {
                    assert!(began.elapsed() < Duration::from_secs(120), "the calls are getting nowhere");
                    work(procedure);
                }
            });
        }
    });
}

/// Takes the next number. The second word says whether an executor ran the call.
fn define_next(
    space: &Space,
    also: impl Fn(&mut Section, i64) -> Result<()> + Send + Sync + 'static,
) -> Procedure<i64, [i64; 2]> {
    let next = move |section: &mut Section, &input: &i64| {
        let number = get(section, at(COUNTER))?;
        put(section, at(COUNTER), number + 1)?;
        also(section, input)?;
        Ok([number, is_executor().into()])
    };
    space.define_shared("next", (), next).unwrap()
}

/// The numbers that were handed out.
#[derive(Default)]
struct Numbers {
    taken: std::sync::Mutex<Vec<i64>>,
    executed: AtomicU64,
}

impl Numbers {
    fn note(&self, [number, was_executed]: [i64; 2]) {
        self.taken.lock().unwrap().push(number);
        self.executed.fetch_add(was_executed as u64, Ordering::Relaxed);
    }

    fn executed(&self) -> u64 {
        self.executed.load(Ordering::Relaxed)
    }

    fn assert_each_came_once(&self, space: &Space) {
        let mut taken = self.taken.lock().unwrap();
        taken.sort_unstable();
        assert!(taken.iter().copied().eq(0..current(space, at(COUNTER))), "a number was lost or doubled");
    }
}

fn start_three() -> (Cluster, [Space; 3]) {
    let cluster = Cluster::start(3, HOMES);
    let spaces = [(); 3].map(|()| attach(&cluster));
    (cluster, spaces)
}

#[test]
fn a_quiet_call_runs_where_it_is_made_and_a_busy_one_in_an_executor_until_it_cools() {
    let (_cluster, spaces) = start_three();
    let procedures = spaces.each_ref().map(|space| define_next(space, |_, _| Ok(())));
    let numbers = Numbers::default();
    numbers.note(procedures[0].call(at(COUNTER), &0).unwrap());
    assert_eq!(numbers.executed(), 0);
    crowd(
        &procedures,
        || numbers.executed() > 5000,
        |next| numbers.note(next.call(at(COUNTER), &0).unwrap()),
    );
    thread::sleep(Duration::from_secs(4));
    let before = numbers.executed();
    numbers.note(procedures[1].call(at(COUNTER), &0).unwrap());
    assert_eq!(numbers.executed(), before);
    let stats = spaces.each_ref().map(Space::stats);
    let run_here: u64 = stats.iter().map(|stats| stats.calls_run_here).sum();
    assert_eq!(run_here + numbers.executed(), numbers.taken.lock().unwrap().len() as u64);
    assert!(stats.iter().map(|stats| stats.calls_sent).sum::<u64>() >= numbers.executed());
    numbers.assert_each_came_once(&spaces[0]);
}

/// All keys fight over one line, which may cost only time.
#[test]
fn each_key_has_an_executor_of_its_own_even_within_one_process() {
    let cluster = Cluster::start(3, HOMES);
    let space = attach(&cluster);
    let keys_by_thread = Arc::new(std::sync::Mutex::new(std::collections::HashMap::new()));
    let noted = keys_by_thread.clone();
    let next = define_next(&space, move |_, key| {
        if is_executor() {
            let first = *noted.lock().unwrap().entry(rustix::thread::gettid()).or_insert(key);
            assert_eq!(first, key, "two keys share an executor");
        }
        Ok(())
    });
    let numbers = Numbers::default();
    let has_run = |key| keys_by_thread.lock().unwrap().values().any(|&its| its == key);
    let keys = [-1, 0, 1, 2];
    crowd(
        &keys,
        || numbers.executed() > 2000 && keys.into_iter().all(has_run),
        |key| {
            let taken = match u64::try_from(*key) {
                Ok(named) => next.call_keyed(named, at(COUNTER), key),
                Err(_) => next.call(at(COUNTER), key),
            };
            numbers.note(taken.unwrap());
        },
    );
    numbers.assert_each_came_once(&space);
}

#[test]
fn a_call_that_names_no_address_or_another_one_gets_to_the_executor_too() {
    let (_cluster, spaces) = start_three();
    let procedures = spaces.each_ref().map(|space| define_next(space, |_, _| Ok(())));
    let numbers = Numbers::default();
    for (about, enough) in [(Addr::NULL, 1000), (at(STRIPE), 2000)] {
        crowd(
            &procedures,
            || numbers.executed() > enough,
            |next| numbers.note(next.call(about, &0).unwrap()),
        );
    }
    numbers.assert_each_came_once(&spaces[0]);
}

#[test]
fn a_call_that_fails_or_panics_leaves_nothing_and_harms_no_other() {
    let (_cluster, spaces) = start_three();
    let failed_there = Arc::new(AtomicU64::new(0));
    let procedures = spaces.each_ref().map(|space| {
        let failed_there = failed_there.clone();
        define_next(space, move |section, input| {
            failed_there.fetch_add((input > 0 && is_executor()).into(), Ordering::Relaxed);
            section.add(at(STRIPE), 1)?;
            match input {
                1 => Err(Error::Cancelled),
                2 => std::panic::resume_unwind(Box::new("a flat tyre")),
                3 => put(section, Addr(8), 0),
                4 => section.commit(),
                5 => section.space().clone().run(|_| Ok(())),
                _ => Ok(()),
            }
        })
    });
    let (numbers, turn) = (Numbers::default(), AtomicU64::new(0));
    let is_enough = || failed_there.load(Ordering::Relaxed) > 2000;
    crowd(&procedures, is_enough, |next| {
        let input = turn.fetch_add(1, Ordering::Relaxed) as i64 % 6;
        match (input, next.call(at(COUNTER), &input)) {
            (0, Ok(output)) => numbers.note(output),
            (1, Err(Error::Cancelled)) => {}
            (2.., Err(Error::Invalid(words))) => {
                let expected = ["a flat tyre", "outside the space", "cannot commit", "cannot begin"];
                assert!(words.contains(expected[input as usize - 2]), "{words}");
            }
            (_, other) => panic!("input {input} gave {other:?}"),
        }
    });
    numbers.assert_each_came_once(&spaces[0]);
    assert_eq!(current(&spaces[0], at(STRIPE)), current(&spaces[0], at(COUNTER)));
}

#[test]
fn a_procedure_that_fails_its_own_section_ends_alike_wherever_it_runs() {
    let (_cluster, spaces) = start_three();
    let failed_there = Arc::new(AtomicU64::new(0));
    let procedures = spaces.each_ref().map(|space| {
        let failed_there = failed_there.clone();
        define_next(space, move |section, input| {
            failed_there.fetch_add((input > 0 && is_executor()).into(), Ordering::Relaxed);
            match input {
                1 if section.tries() == 1 => section.fail(Error::Conflict(None)),
                2 => section.fail(Error::Unavailable("a flat tyre".into())),
                3 => section.fail(Error::Unknown),
                _ => return Ok(()),
            };
            Err(Error::Cancelled)
        })
    });
    let (numbers, turn) = (Numbers::default(), AtomicU64::new(0));
    let is_enough = || failed_there.load(Ordering::Relaxed) > 100;
    crowd(&procedures, is_enough, |next| {
        let turn = turn.fetch_add(1, Ordering::Relaxed) as i64 % 40;
        let input = if turn <= 3 { turn } else { 0 };
        match (input, next.call(at(COUNTER), &input)) {
            (0 | 1, Ok(output)) => numbers.note(output),
            (2, Err(Error::Unavailable(_))) | (3, Err(Error::Cancelled)) => {}
            (_, other) => panic!("input {input} gave {other:?}"),
        }
    });
    numbers.assert_each_came_once(&spaces[0]);
}

#[test]
fn plain_sections_and_readers_get_their_turn_on_an_executors_lines() {
    let (_cluster, spaces) = start_three();
    let procedures =
        spaces.each_ref().map(|space| define_next(space, |section, _| bump(section, at(STRIPE), -1)));
    let (numbers, is_done) = (Numbers::default(), AtomicBool::new(false));
    thread::scope(|scope| {
        scope.spawn(|| {
            let work = |next: &Procedure<_, _>| numbers.note(next.call(at(COUNTER), &0).unwrap());
            crowd(&procedures, || is_done.load(Ordering::Relaxed), work);
        });
        for round in 1..=30 {
            let executed = numbers.executed();
            while numbers.executed() < executed + 50 {
                thread::sleep(Duration::from_millis(1));
            }
            let sum = |section: &mut Section| {
                Ok::<_, Error>(get(section, at(COUNTER))? + get(section, at(STRIPE))?)
            };
            assert_eq!(spaces[round % 3].run_read_only(sum), Ok(0));
            let number = spaces[round % 3].run(|section| {
                assert_eq!(sum(section)?, 0);
                bump(section, at(STRIPE), -1)?;
                bump(section, at(COUNTER), 1)?;
                get(section, at(COUNTER))
            });
            numbers.note([number.unwrap() - 1, 0]);
        }
        is_done.store(true, Ordering::Relaxed);
    });
    numbers.assert_each_came_once(&spaces[0]);
}

#[test]
fn calls_take_effect_once_while_nodes_die_and_executors_detach() {
    let (mut cluster, space) = start();
    let file = cluster.cluster_file().to_owned();
    let (numbers, is_done) = (Numbers::default(), AtomicBool::new(false));
    let await_progress = || {
        let (executed, began) = (numbers.executed(), Instant::now());
        while numbers.executed() < executed + 1000 && began.elapsed() < Duration::from_secs(60) {
            thread::sleep(Duration::from_millis(5));
        }
        numbers.executed() >= executed + 1000
    };
    thread::scope(|scope| {
        for _ in 0..3 {
            scope.spawn(|| {
                while !is_done.load(Ordering::Relaxed) {
                    let visitor = Space::attach(&file).unwrap();
                    let next = [define_next(&visitor, |section, _| section.add(at(STRIPE), 1))];
                    let leaves_at = Instant::now() + Duration::from_millis(700);
                    crowd(
                        &next,
                        || Instant::now() > leaves_at,
                        |next| {
                            numbers.note(next.call(at(COUNTER), &0).unwrap());
                        },
                    );
                }
            });
        }
        let has_progressed = [0, 1, 0].into_iter().all(|home| {
            let leader = cluster.leader_of(home);
            let before = await_progress();
            cluster.kill(leader);
            let after = await_progress();
            cluster.start_node(leader);
            cluster.wait_healthy();
            before && after
        });
        is_done.store(true, Ordering::Relaxed);
        assert!(has_progressed);
    });
    numbers.assert_each_came_once(&space);
    assert_eq!(current(&space, at(STRIPE)), current(&space, at(COUNTER)));
}

fn niceness() -> libc::c_int {
    // SAFETY: `getpriority` has no conditions.
    unsafe { libc::getpriority(libc::PRIO_PROCESS, 0) }
}

/// A library's pool of threads begins where it is first used, and outlives that run.
#[test]
fn a_thread_that_a_procedure_starts_does_not_go_first() {
    let (_cluster, spaces) = start_three();
    let seen = Arc::new(std::sync::OnceLock::new());
    let procedures = spaces.each_ref().map(|space| {
        let seen = seen.clone();
        define_next(space, move |_, _| {
            if is_executor() {
                seen.get_or_init(|| thread::spawn(niceness).join().unwrap());
            }
            Ok(())
        })
    });
    crowd(&procedures, || seen.get().is_some(), |next| _ = next.call(at(COUNTER), &0).unwrap());
    assert!(seen.get() >= Some(&niceness().min(0)), "its niceness is {seen:?}");
}

#[test]
fn a_procedure_that_hangs_in_an_executor_is_left_behind_and_runs_in_its_caller() {
    let (_cluster, spaces) = start_three();
    let is_released = Arc::new(AtomicBool::new(false));
    let (usual, goes_first) = (niceness(), Arc::new(AtomicBool::new(false)));
    let procedures = spaces.each_ref().map(|space| {
        let (is_released, goes_first) = (is_released.clone(), goes_first.clone());
        define_next(space, move |_, hangs| {
            while hangs == 1 && is_executor() && !is_released.load(Ordering::Relaxed) {
                goes_first.fetch_or(niceness() < usual, Ordering::Relaxed);
                thread::sleep(Duration::from_millis(10));
            }
            Ok(())
        })
    });
    let (numbers, enough) = (Numbers::default(), AtomicU64::new(u64::MAX));
    thread::scope(|scope| {
        scope.spawn(|| {
            while numbers.executed() < 1000 {
                thread::sleep(Duration::from_millis(1));
            }
            let output = procedures[0].call(at(COUNTER), &1);
            enough.store(numbers.executed() + 1000, Ordering::Relaxed);
            assert_eq!(output.as_ref().map(|output| output[1]), Ok(0));
            numbers.note(output.unwrap());
        });
        let is_enough = || numbers.executed() > enough.load(Ordering::Relaxed);
        crowd(&procedures, is_enough, |next| numbers.note(next.call(at(COUNTER), &0).unwrap()));
    });
    let began = Instant::now();
    while goes_first.swap(false, Ordering::Relaxed) {
        assert!(began.elapsed() < Duration::from_secs(30), "a hung thread still goes before all others");
        thread::sleep(Duration::from_millis(100));
    }
    is_released.store(true, Ordering::Relaxed);
    thread::sleep(Duration::from_millis(200));
    numbers.assert_each_came_once(&spaces[0]);
}

/// A stack of blocks of several sizes. Each holds the next one's address and its depth.
#[test]
fn calls_allocate_and_free_without_leaking_or_sharing_a_block() {
    let (_cluster, spaces) = start_three();
    let top = spaces[0].run(|section| section.alloc(64, Addr::NULL)).unwrap();
    let step = move |section: &mut Section, &len: &u64| {
        let first = Addr(get(section, top)? as u64);
        let depth = if first.is_null() { 0 } else { get(section, first + 8)? };
        if len == 0 && depth > 0 {
            let second = get(section, first)?;
            put(section, top, second)?;
            section.free(first)?;
        } else if len > 0 {
            let block = section.alloc(len as usize, if len == 64 { top } else { Addr::NULL })?;
            assert_eq!([get(section, block)?, get(section, block + 8)?], [0; 2]);
            put(section, block, first.0 as i64)?;
            put(section, block + 8, depth + 1)?;
            put(section, top, block.0 as i64)?;
        }
        Ok(u64::from(is_executor()))
    };
    let procedures = spaces.each_ref().map(|space| space.define_shared("step", (), step).unwrap());
    let (executed, turn) = (AtomicU64::new(0), AtomicU64::new(0));
    let take_step = |step: &Procedure<u64, u64>| {
        let len = match turn.fetch_add(1, Ordering::Relaxed) {
            turn if turn % 1000 == 999 => 200_000,
            turn => [0, 0, 0, 16, 48, 64, 5000][turn as usize % 7],
        };
        executed.fetch_add(step.call(top, &len).unwrap(), Ordering::Relaxed);
    };
    // A call that frees a whole page runs in its caller, so the time in all is that of some 10,000 flushes in a row.
    for enough in (2_000..=10_000).step_by(2_000) {
        crowd(&procedures, || executed.load(Ordering::Relaxed) > enough, take_step);
    }
    let (mut linked, allocated) = spaces[0]
        .run_read_only(|section| {
            let mut linked = vec![top];
            while let Some(next) =
                Some(Addr(get(section, linked[linked.len() - 1])? as u64)).filter(|it| !it.is_null())
            {
                linked.push(next);
            }
            for (depth, &block) in (1..).zip(linked[1..].iter().rev()) {
                assert_eq!(get(section, block + 8)?, depth);
            }
            Ok::<_, Error>((linked, section.allocations().unwrap()))
        })
        .unwrap();
    linked.sort_unstable();
    assert_eq!(linked, allocated.iter().map(|it| it.addr).collect::<Vec<_>>());
}

/// It needs four runs of the heap, and an executor gets its stock one run at a time.
#[test]
fn a_call_that_allocates_more_than_its_executor_has_in_stock_ends_there() {
    let (_cluster, spaces) = start_three();
    let allocate = |section: &mut Section, blocks| {
        (0..blocks).try_for_each(|_| section.alloc(512, at(COUNTER)).map(drop))
    };
    let procedures = spaces.each_ref().map(|space| define_next(space, allocate));
    let (numbers, large_calls, executed) = (Numbers::default(), AtomicU64::new(0), AtomicU64::new(0));
    let turn = AtomicU64::new(0);
    crowd(
        &procedures,
        || executed.load(Ordering::Relaxed) >= 3,
        |next| {
            let is_large = turn.fetch_add(1, Ordering::Relaxed) % 500 == 499;
            let taken = next.call(at(COUNTER), &if is_large { 512 } else { 0 }).unwrap();
            numbers.note(taken);
            large_calls.fetch_add(is_large.into(), Ordering::Relaxed);
            executed.fetch_add((is_large && taken[1] == 1).into(), Ordering::Relaxed);
            assert!(large_calls.load(Ordering::Relaxed) < 20, "they all go back to their callers");
        },
    );
    numbers.assert_each_came_once(&spaces[0]);
    let blocks = spaces[0].run_read_only(Section::allocations).unwrap();
    assert_eq!(blocks.iter().filter(|it| it.len == 512).count() as u64, 512 * large_calls.into_inner());
}

#[test]
fn unknown_names_and_oversized_inputs_are_invalid_with_a_message() {
    let (_cluster, space) = start();
    let call = |name: &[u8], input: &[u8]| space.call_raw(name, Addr::NULL, input, |_| Ok(&mut []));
    let message = |result: Result<()>| match result {
        Err(Error::Invalid(words)) => words,
        other => panic!("{other:?}"),
    };
    assert!(message(call(b"absent", &[])).contains("`absent`"));
    let define = || space.define_shared("nothing", (), |_, _: &u64| Ok([0_u8; 0])).map(drop);
    assert_eq!(define(), Ok(()));
    assert!(message(define()).contains("already defined"));
    assert!(message(call(b"nothing", &vec![0; holdfast::MAX_CALL_BYTES + 1])).contains("65536"));
    assert_eq!(call(b"nothing", &[0; 8]), Ok(()));
}

#[test]
fn a_procedure_cannot_begin_a_section_of_its_own() {
    let (_cluster, [space, other, _]) = start_three();
    let next = define_next(&space, move |_, _| {
        let mut section = other.begin_async();
        let results = [
            other.begin().map(drop),
            other.begin_read_only_async().check(),
            holdfast::block_on(other.run_async(async |section| section.add(at(STRIPE), 1))),
            section.add(at(STRIPE), 1),
            holdfast::block_on(section.retry()),
            section.add(at(STRIPE), 1),
            holdfast::block_on(section.commit()),
        ];
        for result in results {
            let is_refused =
                matches!(&result, Err(Error::Invalid(why)) if why.contains("cannot begin a section"));
            assert!(is_refused, "{result:?}");
        }
        Ok(())
    });
    next.call(at(COUNTER), &0).unwrap();
    assert_eq!([COUNTER, STRIPE].map(|offset| current(&space, at(offset))), [1, 0]);
}

/// The C library gives a child's new threads the identities of its parent's.
#[test]
fn a_forked_child_that_drops_a_former_executors_space_keeps_its_own_threads() {
    extern "C" fn sleep(_: *mut libc::c_void) -> *mut libc::c_void {
        loop {
            thread::sleep(Duration::MAX);
        }
    }
    // SAFETY: zeroes are valid for both types, and each is initialised before it is used.
    let start_sleeper = || unsafe {
        let (mut sleeper, mut attributes) = std::mem::zeroed();
        libc::pthread_attr_init(&mut attributes);
        libc::pthread_attr_setstacksize(&mut attributes, 256 << 10);
        let error = libc::pthread_create(&mut sleeper, &attributes, sleep, std::ptr::null_mut());
        (error == 0).then_some(sleeper)
    };
    let (_cluster, space) = start();
    let procedures = [define_next(&space, |_, _| Ok(()))];
    let numbers = Numbers::default();
    crowd(&procedures, || numbers.executed() > 0, |next| numbers.note(next.call(at(COUNTER), &0).unwrap()));
    // An idle executor ends.
    thread::sleep(Duration::from_secs(4));
    // SAFETY: the child ends with `_exit`, and the C library keeps its allocator usable across a fork.
    let child = unsafe { libc::fork() };
    if child == 0 {
        let sleepers = [(); 64].map(|()| start_sleeper());
        drop((procedures, space));
        // SAFETY: the threads are alive. Detaching one fails if that has been done before.
        let is_joinable = |sleeper| unsafe { libc::pthread_detach(sleeper) == 0 };
        let are_intact = sleepers.into_iter().all(|sleeper| sleeper.is_some_and(is_joinable));
        // SAFETY: no conditions.
        unsafe { libc::_exit(i32::from(!are_intact)) };
    }
    let mut status = -1;
    // SAFETY: the pointer is to a live number.
    unsafe { libc::waitpid(child, &mut status, 0) };
    assert_eq!(status, 0);
}

/// Takes the next number, and says which body ran and whether in an executor.
fn next_as<const BODY: i64>(section: &mut Section, _: &i64) -> Result<[i64; 2]> {
    bump(section, at(COUNTER), 1).map(|()| [BODY, is_executor().into()])
}

#[test]
fn two_bodies_under_one_name_never_run_each_others_calls() {
    type Pointer = fn(&mut Section, &i64) -> Result<[i64; 2]>;
    type Boxed = Box<dyn Fn(&mut Section, &i64) -> Result<[i64; 2]> + Send + Sync>;
    let (_cluster, [one, two, _]) = start_three();
    let capturing = |body: i64| {
        move |section: &mut Section, input: &i64| {
            next_as::<0>(section, input).map(|[_, is_executor]| [body, is_executor])
        }
    };
    let pairs = [
        [one.define_shared("captures", (), capturing(0)), two.define_shared("captures", (), capturing(1))],
        [one.define_shared("items", (), next_as::<0>), two.define_shared("items", (), next_as::<1>)],
        [
            one.define_shared("pointers", (), next_as::<0> as Pointer),
            two.define_shared("pointers", (), next_as::<1> as Pointer),
        ],
        [
            one.define_shared("boxes", (), Box::new(next_as::<0>) as Boxed),
            two.define_shared("boxes", (), Box::new(next_as::<1>) as Boxed),
        ],
    ];
    for pair in pairs {
        let procedures: Vec<_> = pair.into_iter().map(Result::unwrap).enumerate().collect();
        let executed = [0, 0].map(AtomicU64::new);
        let is_enough = || executed.iter().all(|count| count.load(Ordering::Relaxed) >= 50);
        crowd(&procedures, is_enough, |(own, procedure)| {
            let [body, was_executed] = procedure.call(at(COUNTER), &0).unwrap();
            executed[*own].fetch_add(was_executed as u64, Ordering::Relaxed);
            assert_eq!(body, *own as i64, "a call ran another's body");
        });
    }
}

/// Each attachment's timeout stands in for a process's own variables, and tells the body where it runs.
#[test]
fn a_procedure_leaves_its_process_only_for_one_that_has_declared_the_same_state() {
    fn whose(section: &mut Section, _: &i64) -> Result<[i64; 2]> {
        let runner = section.space().timeout().as_secs() as i64 - 100;
        bump(section, at(COUNTER), 1).map(|()| [runner, is_executor().into()])
    }
    let (_cluster, spaces) = start_three();
    (100..).zip(&spaces).for_each(|(mark, space)| space.set_timeout(Duration::from_secs(mark)));
    let states = ["north", "north", "south"].map(String::from);
    let procedures =
        [0, 1, 2].map(|nth| (nth, spaces[nth].define_shared("declared", &states[nth], whose).unwrap()));
    let (executed, moved) = ([0; 3].map(AtomicU64::new), AtomicU64::new(0));
    let is_enough = || {
        executed.iter().all(|count| count.load(Ordering::Relaxed) >= 200) && moved.load(Ordering::Relaxed) > 0
    };
    crowd(&procedures, is_enough, |(own, procedure)| {
        let [runner, was_executed] = procedure.call(at(COUNTER), &0).unwrap();
        executed[*own].fetch_add(was_executed as u64, Ordering::Relaxed);
        moved.fetch_add(u64::from(runner != *own as i64), Ordering::Relaxed);
        assert_eq!(states[runner as usize], states[*own], "a call ran on another's state");
    });
}

#[test]
fn a_procedure_that_is_not_shared_stays_in_its_callers_thread() {
    thread_local!(static OWN_NUMBER: std::cell::Cell<u64> = const { std::cell::Cell::new(0) });
    let whose = |section: &mut Section, (): &()| bump(section, at(COUNTER), 1).map(|()| OWN_NUMBER.get());
    let (_cluster, spaces) = start_three();
    let procedures = spaces.each_ref().map(|space| space.define("whose", whose).unwrap());
    let calls = AtomicU64::new(0);
    crowd(
        &procedures,
        || calls.load(Ordering::Relaxed) > 800,
        |procedure| {
            OWN_NUMBER.set(calls.fetch_add(1, Ordering::Relaxed) + 1);
            assert_eq!(procedure.call(at(COUNTER), &()), Ok(OWN_NUMBER.get()));
        },
    );
}

/// Its thread holds the procedures, and a file of its lane, for as long as it lives.
#[test]
fn an_idle_executor_ends_though_its_space_is_dropped_with_no_time_to_wait() {
    let cluster = Cluster::start(1, HOMES);
    for _ in 0..4 {
        let space = attach(&cluster);
        let held = Arc::new(());
        let remains = Arc::downgrade(&held);
        let next = [define_next(&space, move |_, _| {
            let _held = &held;
            Ok(())
        })];
        let numbers = Numbers::default();
        crowd(&next, || numbers.executed() > 100, |next| numbers.note(next.call(at(COUNTER), &0).unwrap()));
        space.set_timeout(Duration::ZERO);
        drop((next, space));
        let began = Instant::now();
        while remains.strong_count() > 0 {
            assert!(began.elapsed() < Duration::from_secs(30), "the executor's thread was left behind");
            thread::sleep(Duration::from_millis(10));
        }
    }
}

#[cfg(target_arch = "x86_64")]
mod floats {
    use std::hint::black_box;

    use super::*;

    const USUAL: u32 = 0x1f80;
    const ROUND_UP: u32 = USUAL | 0x4000;
    const FLUSH_TO_ZERO: u32 = USUAL | 0x8000;

    fn set_mode(mode: u32) {
        // SAFETY: these modes mask all exceptions, and only the test's own arithmetic depends on the rest.
        unsafe { std::arch::asm!("ldmxcsr [{}]", in(reg) &mode) };
    }

    fn divide() -> [u64; 2] {
        [1.0, f64::MIN_POSITIVE].map(|it| black_box(black_box(it) / black_box(3.0)).to_bits())
    }

    /// Each thread takes its modes in turn. If `spoils`, an executor is left in another mode after some runs.
    fn assert_callers_answers(defined_in: [u32; 3], called_in: [&[u32]; 3], spoils: bool) {
        let (_cluster, spaces) = start_three();
        let executed = Arc::new(AtomicU64::new(0));
        let procedures = [0, 1, 2].map(|nth| {
            let executed = executed.clone();
            let body = move |section: &mut Section, _: &i64| {
                let number = get(section, at(COUNTER))?;
                put(section, at(COUNTER), number + 1)?;
                let answer = divide();
                if is_executor() && executed.fetch_add(1, Ordering::Relaxed) == 200 && spoils {
                    set_mode(ROUND_UP);
                }
                Ok(answer)
            };
            set_mode(defined_in[nth]);
            let procedure = spaces[nth].define_shared("divide", (), body).unwrap();
            set_mode(USUAL);
            (procedure, called_in[nth])
        });
        let (later_calls, wrong) = (AtomicU64::new(0), AtomicU64::new(0));
        crowd(
            &procedures,
            || later_calls.load(Ordering::Relaxed) > 200,
            |(procedure, modes)| {
                for &mode in *modes {
                    set_mode(mode);
                    let is_right = procedure.call(at(COUNTER), &0).unwrap() == divide();
                    set_mode(USUAL);
                    wrong.fetch_add((!is_right).into(), Ordering::Relaxed);
                }
                later_calls.fetch_add((executed.load(Ordering::Relaxed) > 200).into(), Ordering::Relaxed);
            },
        );
        assert_eq!(wrong.into_inner(), 0, "answers that the caller would not have computed");
    }

    #[test]
    fn a_call_computes_in_its_callers_floating_point_mode() {
        assert_callers_answers([USUAL; 3], [&[USUAL], &[USUAL], &[USUAL, ROUND_UP, FLUSH_TO_ZERO]], false);
    }

    #[test]
    fn so_it_does_if_the_processes_differ_from_the_start() {
        assert_callers_answers(
            [USUAL, FLUSH_TO_ZERO, FLUSH_TO_ZERO],
            [&[USUAL], &[FLUSH_TO_ZERO], &[FLUSH_TO_ZERO]],
            false,
        );
    }

    #[test]
    fn and_if_another_run_has_changed_the_executors() {
        assert_callers_answers([USUAL; 3], [&[USUAL]; 3], true);
    }
}

#[test]
fn a_call_that_reads_a_whole_table_on_a_busy_line_runs_in_its_caller() {
    let (_cluster, space) = start();
    let read_records = |section: &mut Section, count: i64| {
        (0..count as u64).try_for_each(|nth| get(section, at(STRIPE + nth * 64)).map(drop))
    };
    let (next, numbers) = (define_next(&space, read_records), Numbers::default());
    space.set_timeout(Duration::from_secs(120));
    meanwhile(
        4,
        |_, _| numbers.note(next.call(at(COUNTER), &0).unwrap()),
        || {
            crowd(
                &[&next],
                || numbers.executed() > 100,
                |next| numbers.note(next.call(at(COUNTER), &0).unwrap()),
            );
            let [number, was_executed] = next.call(at(COUNTER), &16_000).unwrap();
            assert_eq!(was_executed, 0, "the executor has fetched the records one by one");
            numbers.note([number, was_executed]);
        },
    );
    numbers.assert_each_came_once(&space);
}
