//! The collections on a real cluster: against std's as models, and under contention.

#[path = "sections/long_claims.rs"]
mod long_claims;

use std::collections::{BTreeMap, BTreeSet};
use std::thread;
use std::time::{Duration, Instant};

use holdfast::collections::{Array, Cursor, Map, Queue, ShardedQueue, StringMap};
use holdfast::{Addr, Error, Options, Plain, Ptr, Result, Section, Space};
use holdfast_testbed::Cluster;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

fn start() -> (Cluster, Space) {
    let cluster = Cluster::start(1, 4);
    let space = Space::attach(cluster.cluster_file()).unwrap();
    (cluster, space)
}

fn run<T>(space: &Space, body: impl FnMut(&mut Section) -> Result<T>) -> T {
    space.run(body).unwrap()
}

fn allocated(space: &Space) -> BTreeSet<Addr> {
    space.run_read_only(Section::allocations).unwrap().into_iter().map(|block| block.addr).collect()
}

/// Each phase is a number of operations, the chance that one is a push, and how a push's priority is drawn.
type Phase = (usize, f64, fn(u64, &mut StdRng) -> u64);

fn compare_queue<const WORDS: usize>(space: &Space, phases: &[Phase]) {
    let queue = run(space, Queue::<[u64; WORDS]>::create);
    let (mut model, mut serial) = (BTreeSet::new(), 0);
    for (seed, &(operations, push_chance, priority)) in phases.iter().enumerate() {
        model = run(space, |section| {
            let (mut model, mut rng) = (model.clone(), StdRng::seed_from_u64(seed as u64));
            for serial in serial..serial + operations as u64 {
                if rng.random_bool(push_chance) {
                    let entry = (priority(serial, &mut rng), [serial; WORDS]);
                    queue.push(section, entry.0, &entry.1)?;
                    model.insert(entry);
                } else {
                    let upcoming = queue.upcoming(section)?;
                    assert!(upcoming.iter().eq(model.iter().take(upcoming.len().max(1))));
                    assert_eq!(queue.peek(section)?, model.first().copied());
                    assert_eq!(queue.pop(section)?, model.pop_first());
                }
            }
            Ok(model)
        });
        serial += operations as u64;
        assert!(run(space, |section| queue.entries(section)).iter().eq(&model), "after phase {seed}");
        assert_eq!(BTreeSet::from_iter(run(space, |section| queue.allocations(section))), allocated(space));
    }
    run(space, |section| queue.destroy(section));
    assert_eq!(allocated(space), BTreeSet::new());
}

#[test]
fn a_queue_is_exact_and_keeps_equal_priorities_in_order_as_it_grows_and_shrinks() {
    let (_cluster, space) = start();
    let random = |_, rng: &mut StdRng| rng.random_range(0..1_000_000);
    let few = |_, rng: &mut StdRng| [0, 1, 2, 500_000, u64::MAX][rng.random_range(0..5)];
    let rising = |serial, _: &mut StdRng| serial;
    let falling = |serial, _: &mut StdRng| 100_000 - serial;
    let phases: [Phase; 9] = [
        (300, 0.5, random),
        (3_000, 1.0, falling),
        (3_000, 0.8, random),
        (3_000, 0.7, few),
        (9_000, 0.0, random),
        (2_000, 1.0, rising),
        (4_000, 0.5, rising),
        (3_000, 0.3, few),
        (1_000, 0.9, falling),
    ];
    compare_queue::<1>(&space, &phases);
    // Only four of these fit in a leaf, so the index grows three levels high.
    compare_queue::<14>(&space, &phases);
}

#[test]
fn a_map_grows_far_beyond_its_expected_size() {
    let (_cluster, space) = start();
    let map = run(&space, |section| Map::<[u8; 3], u64>::create(section, 0));
    let mut model = BTreeMap::new();
    for seed in 0..8 {
        model = run(&space, |section| {
            let (mut model, mut rng) = (model.clone(), StdRng::seed_from_u64(seed));
            for _ in 0..3_000 {
                let (key, value) = ([(); 3].map(|()| rng.random_range(0..24)), rng.random());
                match rng.random_range(0..5) {
                    0 => assert_eq!(map.remove(section, &key)?, model.remove(&key)),
                    1 => assert_eq!(map.get(section, &key)?, model.get(&key).copied()),
                    _ => assert_eq!(map.insert(section, &key, &value)?, model.insert(key, value)),
                }
            }
            Ok(model)
        });
    }
    let mut entries = run(&space, |section| map.entries(section));
    entries.sort_unstable();
    assert!(entries.into_iter().eq(model));
    assert!(allocated(&space).len() > 17, "it should have grown two levels");
    run(&space, |section| map.destroy(section));
    assert_eq!(allocated(&space), BTreeSet::new());
}

#[test]
fn threads_move_every_entry_from_a_sharded_queue_to_a_map_exactly_once() {
    const ENTRIES: u64 = 2_000;
    let (_cluster, space) = start();
    let (queue, map) = run(&space, |section| {
        let queue = ShardedQueue::<u64>::create(section, 40)?;
        (0..ENTRIES).try_for_each(|entry| queue.push(section, entry % 97, &entry))?;
        Ok((queue, Map::<u64, u64>::create(section, 0)?))
    });
    let move_one = |section: &mut Section| {
        let Some((priority, entry)) = queue.pop(section)? else { return Ok(None) };
        map.insert(section, &entry, &priority).map(Some)
    };
    thread::scope(|scope| {
        for _ in 0..12 {
            scope.spawn(|| {
                while let Some(earlier) = run(&space, move_one) {
                    assert_eq!(earlier, None);
                }
                assert_eq!(run(&space, |section| queue.entries(section)), [], "None must mean empty");
            });
        }
    });
    let mut entries = run(&space, |section| map.entries(section));
    entries.sort_unstable();
    assert!(entries.into_iter().eq((0..ENTRIES).map(|entry| (entry, entry % 97))));
}

#[test]
fn a_sharded_queue_strays_from_the_order_no_further_than_stated() {
    const SHARDS: usize = 16;
    let (_cluster, space) = start();
    let mean_rank_error = run(&space, |section| {
        let queue = ShardedQueue::<u8>::create(section, SHARDS)?;
        let mut waiting = BTreeSet::from_iter(0..20_000);
        waiting.iter().try_for_each(|&priority| queue.push(section, priority, &0))?;
        let mut passed_over = 0;
        for _ in 0..16_000 {
            let (priority, _) = queue.pop(section)?.unwrap();
            passed_over += waiting.range(..priority).count();
            waiting.remove(&priority);
        }
        Ok(passed_over / 16_000)
    });
    assert!((SHARDS / 2..=SHARDS).contains(&mean_rank_error), "{mean_rank_error}");
}

#[test]
fn a_waiting_pop_sleeps_until_a_push_or_its_timeout() {
    let (_cluster, space) = start();
    let queue = run(&space, |section| ShardedQueue::<u32>::create(section, 100));
    let started = Instant::now();
    assert_eq!(run(&space, |section| queue.pop_wait(section, Duration::from_millis(300))), None);
    assert!(started.elapsed() >= Duration::from_millis(300));
    let mut tries = 0;
    thread::scope(|scope| {
        scope.spawn(|| {
            thread::sleep(Duration::from_millis(1_500));
            run(&space, |section| queue.push(section, 7, &42));
        });
        let popped = run(&space, |section| {
            tries += 1;
            queue.pop_wait(section, Duration::from_secs(60))
        });
        assert_eq!(popped, Some((7, 42)));
    });
    assert!(tries <= 4, "it spun: {tries} tries");
}

/// Each queue has eight shards for each worker, as the guide advises. The seconds depend on the machine, so this counts pages.
#[test]
fn the_work_of_idle_workers_grows_no_faster_than_their_number() {
    let (_cluster, space) = start();
    let [few, many] = [8, 64].map(|workers| {
        let queue = run(&space, |section| ShardedQueue::<u64>::create(section, 8 * workers));
        let idle = |section: &mut Section| {
            assert_eq!(queue.pop_wait(section, Duration::from_millis(1))?, None);
            Ok(section.footprint().pages)
        };
        (0..workers).map(|_| run(&space, idle)).sum::<usize>()
    });
    assert!(many <= 2 * 8 * few, "eight times the workers read {many} pages, against {few}");
}

#[test]
fn an_idle_worker_does_not_wait_for_its_own_claims() {
    let cluster = Cluster::start(1, 4);
    let bound = Duration::from_secs(60);
    let space = long_claims::attach(&cluster, bound);
    let queue = run(&space, |section| ShardedQueue::<u32>::create(section, 100));
    let began = Instant::now();
    let pop_after_losses = |section: &mut Section| match section.tries() {
        ..5 => queue.shard(0)?.push(section, 0, &0).and_then(|()| Err(section.fail(Error::Conflict(None)))),
        _ => Ok((queue.pop_wait(section, Duration::from_millis(1))?, section.footprint().pages)),
    };
    let (popped, pages) = run(&space, pop_after_losses);
    assert!(popped.is_none() && pages <= 3, "it has not made the queue quiet, and watches {pages} pages");
    assert!(began.elapsed() < bound);
}

#[test]
fn a_sleeper_on_a_quiet_queue_misses_no_push() {
    let (_cluster, space) = start();
    let queue = run(&space, |section| ShardedQueue::<u64>::create(section, 600));
    let push = |way: u64, section: &mut Section| match way {
        0 => queue.push(section, 0, &0).map(|()| 1),
        1 => queue.shard(0)?.push(section, 0, &0).map(|()| 1),
        2 => queue.shard(599)?.push(section, 0, &0).map(|()| 1),
        _ => (0..20).try_for_each(|job| queue.push(section, job, &job)).map(|()| 20),
    };
    for way in (0..4).cycle().take(8) {
        let pages = run(&space, |section| {
            assert_eq!(queue.pop_wait(section, Duration::from_millis(1))?, None);
            Ok(section.footprint().pages)
        });
        assert!(pages <= 3, "an idle pop has read {pages} pages");
        thread::scope(|scope| {
            let sleeper =
                scope.spawn(|| run(&space, |section| queue.pop_wait(section, Duration::from_secs(60))));
            thread::sleep(Duration::from_millis(50));
            let pushed: u64 = run(&space, |section| push(way, section));
            let first = sleeper.join().unwrap().expect("the push has not woken the sleeper");
            let rest = std::iter::from_fn(|| run(&space, |section| queue.pop(section)));
            let mut jobs = Vec::from_iter(rest.chain([first]).map(|(_, job)| job));
            jobs.sort_unstable();
            assert!(jobs.into_iter().eq(0..pushed), "a pop has found nothing in a queue that has entries");
        });
    }
}

/// The worker's try has read the handle, and is out of date by the time that it pops.
#[test]
fn an_idle_worker_writes_nothing_where_a_queue_has_been() {
    let (_cluster, space) = start();
    let (queue, is_alive) = run(&space, |section| {
        let is_alive = holdfast::Ptr::<u64>::at(section.alloc(8, holdfast::Addr::NULL)?);
        section.store(is_alive, &1)?;
        Ok((ShardedQueue::<u64>::create(section, 600)?, is_alive))
    });
    let (addr, len) = queue.range().unwrap();
    let mut worker = space.begin().unwrap();
    assert_eq!(worker.load(is_alive), Ok(1));
    assert_eq!(queue.pop(&mut worker), Ok(None));
    run(&space, |section| queue.destroy(section).and_then(|()| section.store(is_alive, &0)));
    assert_eq!(run(&space, |section| section.alloc(len, holdfast::Addr::NULL)), addr);
    _ = queue.pop_wait(&mut worker, Duration::from_millis(1));
    let mut bytes = vec![1; len];
    run(&space, |section| section.read(addr, &mut bytes));
    assert!(bytes.iter().all(|&byte| byte == 0));
}

#[test]
fn misuse_is_an_error_that_fails_the_try() {
    fn disguised<T: Plain, U: Plain>(handle: T) -> U {
        holdfast::bytemuck::cast(handle)
    }
    let (_cluster, space) = start();
    let (array, queue) = run(&space, |section| {
        Ok((Array::from_slice(section, &[1u32, 2, 3])?, ShardedQueue::<u64>::create(section, 1)?))
    });
    let refused = |words: &str, misuse: &dyn Fn(&mut Section) -> Result<()>| {
        let mut section = space.begin().unwrap();
        let error = misuse(&mut section).unwrap_err();
        assert!(matches!(&error, Error::Invalid(why) if why.contains(words)), "{error}");
        assert_eq!(section.commit(), Err(error));
    };
    refused("outside an array of 3", &|section| array.write(section, 2, &[0, 0]));
    refused("outside an array of 3", &|section| array.get(section, 3).map(drop));
    refused("names no Map", &|section| disguised::<_, Map<u64, u64>>(queue).get(section, &1).map(drop));
    refused("use the types", &|section| disguised::<_, Queue<u32>>(queue).push(section, 1, &1));
    refused("at least one shard", &|section| ShardedQueue::<u8>::create(section, 0).map(drop));
    refused("store a pointer", &|section| Queue::<[u8; 1025]>::create(section).map(drop));
    refused("cannot be destroyed alone", &|section| queue.shard(0)?.destroy(section));
    refused("written over", &|section| {
        section.store(Ptr::at(queue.addr()), &u32::MAX)?;
        queue.pop(section).map(drop)
    });
    assert_eq!(run(&space, |section| array.to_vec(section)), [1, 2, 3]);
}

fn expect_destroyed(space: &Space, misuse: &dyn Fn(&mut Section) -> Result<()>) {
    for error in [space.run(misuse).unwrap_err(), space.load(misuse).unwrap_err()] {
        let says_why = |why: &str| why.contains("destroyed") || why.contains("freed");
        assert!(matches!(&error, Error::Invalid(why) if says_why(why)), "{error}");
    }
}

#[test]
fn a_destroyed_map_or_queue_is_refused_and_does_not_pass_for_empty() {
    let (_cluster, space) = start();
    let refused = |misuse: &dyn Fn(&mut Section) -> Result<()>| expect_destroyed(&space, misuse);
    for expected in [0, 100_000] {
        let map = run(&space, |section| Map::<u64, u64>::create(section, expected));
        assert_eq!(space.load(|section| map.insert(section, &1, &10)), Ok(None));
        run(&space, |section| map.destroy(section));
        refused(&|section| map.get(section, &1).map(drop));
        refused(&|section| map.insert(section, &2, &20).map(drop));
        refused(&|section| map.entries(section).map(drop));
        refused(&|section| map.scan(section, Cursor::default(), 5).map(drop));
    }
    for shards in [1, 3, 4, 600] {
        let queue = run(&space, |section| ShardedQueue::<u64>::create(section, shards));
        let shard = queue.shard(shards / 2).unwrap();
        assert_eq!(run(&space, |section| shard.pop(section)), None);
        run(&space, |section| shard.push(section, 1, &10));
        run(&space, |section| queue.destroy(section));
        refused(&|section| queue.pop(section).map(drop));
        refused(&|section| queue.push(section, 2, &20));
        refused(&|section| queue.entries(section).map(drop));
        refused(&|section| queue.remove(section, 1, &10).map(drop));
        refused(&|section| shard.peek(section).map(drop));
    }
}

/// Its handle has no address of the queue's start, by which to ask whether that is live.
#[test]
fn the_user_of_a_new_shard_loses_to_no_allocation() {
    let (_cluster, space) = start();
    let shard = run(&space, |section| ShardedQueue::<u64>::create(section, 4096)).shard(4000).unwrap();
    let peek = |section: &mut Section| {
        assert!(section.tries() < 20, "it keeps losing");
        shard.peek(section)
    };
    for _ in 0..2 {
        space.load(|section| peek(section).and_then(|_| section.create(&7_u64))).unwrap();
    }
    let commits = |_| {
        let mut section = space.begin().unwrap();
        let peeked = peek(&mut section);
        run(&space, |section| section.alloc(1 << 20, Addr::NULL));
        peeked.and_then(|_| shard.push(&mut section, 1, &1)).and_then(|()| section.commit()).is_ok()
    };
    assert!((0..5).any(commits));
}

#[test]
fn a_destroyed_array_is_refused() {
    type Misuse = fn(&Array<u64>, &mut Section) -> Result<()>;
    let (_cluster, space) = start();
    for len in [1, 511, 1000, 100_000] {
        let create = |section: &mut Section| Array::from_slice(section, &vec![7_u64; len]);
        let misuses: [Misuse; 5] = [
            |array, section| array.get(section, array.len() - 1).map(drop),
            |array, section| array.read(section, 0, &mut [0]),
            |array, section| array.to_vec(section).map(drop),
            |array, section| array.set(section, 0, &1),
            |array, section| array.write(section, 0, &[1]),
        ];
        let array = run(&space, create);
        run(&space, |section| array.destroy(section));
        for misuse in misuses {
            expect_destroyed(&space, &|section| misuse(&array, section));
        }
        assert!(matches!(space.run_read_only(|section| array.get(section, 0)), Err(Error::Invalid(_))));
        for misuse in misuses {
            expect_destroyed(&space, &|section| {
                let array = create(section)?;
                misuse(&array, section).and_then(|()| array.destroy(section))?;
                misuse(&array, section)
            });
        }
    }
}

/// A try asks about its later arrays only when it ends, and may free and allocate before that.
#[test]
fn so_is_one_among_many_that_are_live() {
    type Ending<'a> = &'a dyn Fn(&mut Section) -> Result<()>;
    let (_cluster, space) = start();
    let others: Vec<Array<u64>> = run(&space, |section| (0..20).map(|_| Array::create(section, 1)).collect());
    let use_others = |section: &mut Section| others.iter().try_for_each(|other| other.set(section, 0, &1));
    for len in [1, 511, 1000, 100_000] {
        let array = run(&space, |section| Array::<u64>::create(section, len));
        let set = |section: &mut Section| use_others(section).and_then(|()| array.set(section, len - 1, &7));
        let set_and_destroy = |section: &mut Section| set(section).and_then(|()| array.destroy(section));
        expect_destroyed(&space, &|section| set_and_destroy(section).and_then(|()| set(section)));
        run(&space, set_and_destroy);

        let get = |section: &mut Section| use_others(section).and_then(|()| array.get(section, 0).map(drop));
        expect_destroyed(&space, &set);
        expect_destroyed(&space, &get);
        expect_destroyed(&space, &|section| get(section).and(Err(Error::Invalid("it is zero".into()))));
        let endings: [Ending; 3] =
            [&|section| section.commit(), &|section| section.alloc_at(array.addr(), 8 * len), &|section| {
                section.wait_for_change(Duration::ZERO).map(drop)
            }];
        for ending in endings {
            let mut section = space.begin().unwrap();
            let error = set(&mut section).and_then(|()| ending(&mut section)).unwrap_err();
            assert!(error.to_string().contains("destroyed") && section.commit().is_err(), "{error}");
        }
        // What a load reserves beside its try may take the array's place.
        let mut load = space.begin_load().unwrap();
        let error = set(&mut load).and_then(|()| load.alloc(8, Addr(0))).unwrap_err();
        assert!(error.to_string().contains("destroyed") && load.commit().is_err(), "{error}");
    }
}

#[test]
fn a_try_may_destroy_many_arrays_but_each_only_once() {
    let (_cluster, space) = start();
    for len in [1, 511, 1000] {
        let create = |section: &mut Section| -> Result<Vec<Array<u64>>> {
            (0..20).map(|_| Array::from_slice(section, &vec![7; len])).collect()
        };
        let destroy = |section: &mut Section, arrays: &[Array<u64>]| {
            arrays.iter().try_for_each(|array| array.destroy(section))
        };
        let old = run(&space, create);
        let twice = space.run(|section| destroy(section, &old).and_then(|()| old[15].destroy(section)));
        assert!(matches!(twice, Err(Error::Invalid(_))), "{twice:?}");
        let new = run(&space, |section| destroy(section, &old).and_then(|()| create(section)));
        run(&space, |section| new[15].destroy(section));
        let again = space.run(|section| destroy(section, &new));
        assert!(matches!(again, Err(Error::Invalid(_))), "{again:?}");
        for array in new.iter().filter(|array| **array != new[15]) {
            assert_eq!(run(&space, |section| array.to_vec(section)), vec![7; len]);
        }
        run(&space, |section| destroy(section, &new[..15]).and_then(|()| destroy(section, &new[16..])));
        assert_eq!(allocated(&space).len(), 0);
    }
}

#[test]
fn so_is_one_whose_memory_has_been_allocated_again() {
    let (_cluster, space) = start();
    let array = run(&space, |section| Array::from_slice(section, &[7_u64; 8]));
    let next = run(&space, |section| {
        array.destroy(section)?;
        Array::from_slice(section, &[8_u64; 8])
    });
    assert_eq!(next.addr(), array.addr());
    expect_destroyed(&space, &|section| array.get(section, 0).map(drop));
    expect_destroyed(&space, &|section| array.destroy(section));
    assert_eq!(run(&space, |section| next.to_vec(section)), [8; 8]);
}

#[test]
fn a_pointer_to_an_element_of_a_destroyed_array_is_refused() {
    let (_cluster, space) = start();
    let array = run(&space, |section| Array::from_slice(section, &[7_u64; 8]));
    let element = array.at(0).unwrap();
    run(&space, |section| {
        array.destroy(section)?;
        section.alloc_at(array.addr(), 64)?;
        section.write(array.addr(), &[8])
    });
    let read = space.run(|section| section.load(element));
    holdfast_known::known_issue("freed-pointer", "reads as", || {
        assert!(read.is_err(), "it reads as {read:?}")
    });
}

#[test]
fn keys_that_were_chosen_to_collide_make_a_map_no_deeper() {
    /// Sixteen buckets, and then eight at each depth, by the first table's hash.
    fn collides(key: &u64) -> bool {
        let hash = |depth| xxhash_rust::xxh3::xxh3_64_with_seed(&key.to_le_bytes(), depth);
        hash(0) % 16 == 0 && (1..=5).all(|depth| hash(depth) % 8 == 0)
    }
    let (_cluster, space) = start();
    // One more than a bucket holds.
    let keys: Vec<u64> = (0..).filter(collides).take(16).collect();
    let map = run(&space, |section| Map::<u64, u64>::create(section, 0));
    run(&space, |section| keys.iter().try_for_each(|key| map.insert(section, key, key).map(drop)));
    // By chance, all sixteen meet again once in 8^15 times.
    assert_eq!(allocated(&space).len(), 2, "one table should have told the keys apart");
    assert!(keys.iter().all(|key| run(&space, |section| map.get(section, key)) == Some(*key)));
}

#[test]
fn a_map_that_is_emptied_gives_its_tables_back() {
    let (_cluster, space) = start();
    let map = run(&space, |section| Map::<u64, u64>::create(section, 0));
    let when_new = allocated(&space).len();
    run(&space, |section| (0..2000).try_for_each(|key| map.insert(section, &key, &key).map(drop)));
    run(&space, |section| (0..2000).try_for_each(|key| map.remove(section, &key).map(drop)));
    assert_eq!(run(&space, |section| map.entries(section)), []);
    let blocks = allocated(&space).len();
    assert!(blocks <= when_new, "it keeps {blocks} blocks, and had {when_new} when it was new");
}

#[test]
fn a_scan_gives_no_key_twice_while_tables_are_freed_and_made_again() {
    const KEYS: u64 = 3000;
    let stays = |key: &u64| key.is_multiple_of(300);
    let (_cluster, space) = start();
    run(&space, |section| {
        let map = Map::<u64, u64>::create(section, 0)?;
        let (mut cursor, mut seen) = (Cursor::default(), BTreeSet::new());
        // Two tables deep, emptied, a few in each first bucket, and so on.
        for every in [1, KEYS, 20, 1, KEYS, 1, KEYS, 3].into_iter().cycle() {
            for key in 0..KEYS {
                match stays(&key) || key % every == 0 {
                    true => map.insert(section, &key, &key)?,
                    false => map.remove(section, &key)?,
                };
            }
            if every < KEYS {
                let (entries, next) = map.scan(section, cursor, (120 / every) as usize)?;
                assert!(entries.iter().all(|&(key, _)| seen.insert(key)), "a key came twice");
                cursor = next;
            }
            if cursor.is_at_end() {
                break;
            }
        }
        assert!((0..KEYS).filter(stays).all(|key| seen.contains(&key)));
        map.destroy(section)
    });
    assert_eq!(allocated(&space), BTreeSet::new());
}

/// The model has each entry's priority, when it got that, and its value.
fn compare_removals<const WORDS: usize>(space: &Space, priorities: u64) {
    let queue = run(space, Queue::<[u64; WORDS]>::create);
    let mut model = BTreeSet::new();
    for (phase, push_chance) in (0..).zip([1.0, 0.4, 0.1, 0.6, 0.0, 0.0]) {
        model = run(space, |section| {
            let (mut model, mut rng) = (model.clone(), StdRng::seed_from_u64(phase));
            for serial in phase * 2_000..(phase + 1) * 2_000 {
                let new = rng.random_range(0..priorities);
                if rng.random_bool(push_chance) {
                    queue.push(section, new, &[serial; WORDS])?;
                    model.insert((new, serial, [serial; WORDS]));
                    continue;
                }
                assert!(!queue.reprioritize(section, new, &[serial; WORDS], 0)?);
                // One time in four it is among the most urgent.
                let among = if rng.random_bool(0.25) { 3 } else { model.len().max(1) };
                let Some(&entry) = model.iter().nth(rng.random_range(0..among)) else { continue };
                let (priority, _, value) = entry;
                model.remove(&entry);
                if rng.random_bool(0.25) {
                    assert!(queue.reprioritize(section, priority, &value, new)?);
                    model.insert((new, serial, value));
                } else {
                    assert!(queue.remove(section, priority, &value)?);
                }
            }
            Ok(model)
        });
        let expected = model.iter().map(|&(priority, _, value)| (priority, value));
        assert!(run(space, |section| queue.entries(section)).into_iter().eq(expected), "after phase {phase}");
        assert_eq!(BTreeSet::from_iter(run(space, |section| queue.allocations(section))), allocated(space));
    }
    assert_eq!((model.len(), allocated(space).len()), (0, 1));
    run(space, |section| queue.destroy(section));
}

#[test]
fn a_queue_stays_exact_while_entries_are_removed_and_given_new_priorities() {
    let (_cluster, space) = start();
    compare_removals::<1>(&space, 1_000_000);
    compare_removals::<1>(&space, 5);
    // Equal priorities then cross the borders of index blocks.
    compare_removals::<14>(&space, 60);
}

#[test]
fn an_entry_is_removed_from_whichever_shard_has_it_and_its_twin_stays() {
    let (_cluster, space) = start();
    let mut left = run(&space, |section| {
        let queue = ShardedQueue::<u64>::create(section, 7)?;
        (0..1_000).try_for_each(|nth| queue.push(section, nth % 500, &(nth % 500)))?;
        for job in 0..500 {
            assert!(!queue.remove(section, job + 1, &job)?);
            assert!(queue.remove(section, job, &job)? && queue.reprioritize(section, job, &job, job + 7)?);
            assert!(!queue.remove(section, job, &job)?);
        }
        queue.entries(section)
    });
    left.sort_unstable();
    assert!(left.into_iter().eq((0..500).map(|job| (job + 7, job))));
}

#[test]
fn string_keys_of_every_length_are_told_apart_and_freed() {
    let (_cluster, space) = start();
    let map = run(&space, |section| StringMap::<u64>::create(section, 0));
    let mut model = BTreeMap::new();
    for seed in 0..3 {
        model = run(&space, |section| {
            let (mut model, mut rng) = (model.clone(), StdRng::seed_from_u64(seed));
            for value in 0..3_000 {
                let mut key = "x".repeat([0, 26, 28, 29, 30, 100, 1_016][rng.random_range(0..7)]);
                (0..rng.random_range(0..5))
                    .for_each(|_| key.push(['\0', 'x', 'y', 'é'][rng.random_range(0..4)]));
                match rng.random_range(0..5) {
                    0 => assert_eq!(map.remove(section, &key)?, model.remove(&key)),
                    1 => assert_eq!(map.get(section, &key)?, model.get(&key).copied()),
                    _ => assert_eq!(map.insert(section, &key, &value)?, model.insert(key, value)),
                }
            }
            Ok(model)
        });
    }
    let mut entries = run(&space, |section| map.entries(section));
    entries.sort_unstable();
    assert!(entries.into_iter().eq(model));
    assert_eq!(BTreeSet::from_iter(run(&space, |section| map.allocations(section))), allocated(&space));

    let refusal = |result: Result<Option<u64>>| result.unwrap_err().to_string();
    assert_eq!(run(&space, |section| map.insert(section, &"z".repeat(1_024), &0)), None);
    assert!(
        refusal(space.run(|section| map.insert(section, &"z".repeat(1_025), &0))).contains("1024 at most")
    );
    let disguised: Map<[u8; 40], u64> = holdfast::bytemuck::cast(map);
    assert!(refusal(space.run(|section| disguised.get(section, &[0; 40]))).contains("keys are strings"));
    run(&space, |section| map.destroy(section));
    assert_eq!(allocated(&space), BTreeSet::new());
}

#[test]
fn a_cursor_sees_each_lasting_key_once_while_the_map_grows_and_shrinks() {
    const LASTING: u64 = 1_500;
    let (_cluster, space) = start();
    for (expected, count) in [(0, 1), (0, 200), (3_000, 40), (100_000, 100)] {
        let map = run(&space, |section| {
            let map = Map::<u64, u64>::create(section, expected)?;
            (0..LASTING).try_for_each(|key| map.insert(section, &key, &!key).map(drop))?;
            Ok(map)
        });
        let (mut cursor, mut seen, mut added) = (Cursor::default(), BTreeSet::new(), LASTING);
        while !cursor.is_at_end() {
            let entries;
            (entries, cursor) = space.run_read_only(|section| map.scan(section, cursor, count)).unwrap();
            // A bucket holds 15.
            assert!(entries.len() < count + 15 && (entries.len() >= count || cursor.is_at_end()));
            assert!(entries.into_iter().all(|(key, value)| value == !key && seen.insert(key)));
            if added < 6 * LASTING {
                run(&space, |section| {
                    (added..added + 500).try_for_each(|key| map.insert(section, &key, &!key).map(drop))?;
                    (added..added + 250).try_for_each(|key| map.remove(section, &key).map(drop))
                });
                added += 500;
            }
        }
        assert!(seen.into_iter().take(LASTING as usize).eq(0..LASTING));
        assert_eq!(run(&space, |section| map.scan(section, cursor, count)), (vec![], cursor));
        let forged = holdfast::bytemuck::cast([9_u8; 40]);
        assert!(matches!(space.run(|section| map.scan(section, forged, count)), Err(Error::Invalid(_))));
    }
}

#[test]
fn many_pops_at_once_and_the_length_agree_with_a_model_while_nodes_are_killed() {
    let mut cluster = Cluster::start(3, 3);
    let space = Space::attach(cluster.cluster_file()).unwrap();
    space.set_timeout(Duration::from_secs(120));
    for (victim, shards) in (0..).zip([1, 5, 40]) {
        let queue = run(&space, |section| ShardedQueue::<u64>::create(section, shards));
        let (mut model, mut rng) = (BTreeSet::new(), StdRng::seed_from_u64(victim.into()));
        for step in 0..40 {
            if step == 20 {
                cluster.kill(victim);
            }
            let pushed = Vec::from_iter(
                (0..rng.random_range(0..100)).map(|nth| (rng.random_range(0..50), 100 * step + nth)),
            );
            run(&space, |section| {
                pushed.iter().try_for_each(|(priority, value)| queue.push(section, *priority, value))
            });
            model.extend(pushed);
            let count = if step == 39 { usize::MAX } else { rng.random_range(0..70) };
            let popped = run(&space, |section| queue.pop_many(section, count, Duration::ZERO));
            assert_eq!(popped.len(), count.min(model.len()));
            assert!(shards > 1 || popped.iter().eq(model.iter().take(count)));
            assert!(popped.iter().all(|entry| model.remove(entry)));
            assert_eq!(space.run_read_only(|section| queue.approximate_len(section)), Ok(model.len() as u64));
        }
        assert_eq!(run(&space, |section| queue.pop_many(section, 3, Duration::from_millis(1))), []);
        run(&space, |section| queue.destroy(section));
        expect_destroyed(&space, &|section| queue.approximate_len(section).map(drop));
        expect_destroyed(&space, &|section| queue.pop_many(section, 1, Duration::ZERO).map(drop));
        cluster.start_node(victim);
        cluster.wait_healthy();
    }
    assert_eq!(allocated(&space).len(), 0);
}

#[test]
fn a_large_queues_length_is_estimated_closely_and_conflicts_with_no_pop() {
    const LEN: u64 = 100_000;
    let (_cluster, space) = start();
    for shards in [1, 1000] {
        let fill = |section: &mut Section| -> Result<_> {
            let (queue, mut rng) = (ShardedQueue::<u64>::create(section, shards)?, StdRng::seed_from_u64(0));
            (0..LEN).try_for_each(|value| queue.push(section, rng.random(), &value)).map(|()| queue)
        };
        let queue = space.load(fill).unwrap();
        // Only a conflict that is certain fails all three.
        let commits = |_| {
            let mut section = space.begin().unwrap();
            let len = queue.approximate_len(&mut section).unwrap();
            // That is over six standard deviations.
            assert!(len.abs_diff(LEN) < LEN * 15 / 100, "{len}");
            run(&space, |other| queue.pop_many(other, 500, Duration::ZERO));
            section.create(&len).and_then(|_| section.commit()).is_ok()
        };
        assert!((0..3).any(commits));
    }
}
