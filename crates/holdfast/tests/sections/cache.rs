//! The page cache saves messages, and never shows an old or a mixed state.

use holdfast::Options;
use holdfast::collections::{Array, Map, Queue, ShardedQueue};

use super::*;

const PAGES: u64 = 200;

fn sum(section: &mut Section) -> Result<i64> {
    (0..PAGES).map(|page| get(section, at(page * PAGE))).sum()
}

#[test]
fn warm_reads_wait_for_no_home() {
    let (cluster, space) = start();
    let other = attach(&cluster);
    let measure = |section: &mut Section| sum(section).map(|sum| (sum, section.footprint().round_trips));
    assert_eq!(space.run_read_only(sum), Ok(0));
    assert_eq!(space.run_read_only(measure), Ok((0, 0)));

    other.run(|section| (0..PAGES).step_by(2).try_for_each(|page| put(section, at(page * PAGE), 1))).unwrap();
    let (total, round_trips) = space.run_read_only(measure).unwrap();
    assert!(total == 100 && round_trips < 20, "{total} in {round_trips} round trips");

    set(&other, at(150 * PAGE), 2);
    let (total, round_trips) = space.run(measure).unwrap();
    assert!(total == 101 && round_trips < 20, "{total} in {round_trips} round trips by a writing section");
}

#[test]
fn cached_readers_see_whole_sections_and_every_earlier_commit() {
    let (cluster, writer) = start();
    let transfer = |thread: u64, nth: u64| {
        let (from, to) = ((thread * 31 + nth * 7) % PAGES, (thread * 17 + nth * 13) % PAGES);
        writer
            .run(|section| bump(section, at(from * PAGE), -5).and_then(|()| bump(section, at(to * PAGE), 5)))
            .unwrap();
    };
    let read = |reader: &Space, mark: Addr| {
        for round in 1..=30 {
            set(&writer, mark, round);
            let seen = reader.run_read_only(|section| Ok::<_, Error>((sum(section)?, get(section, mark)?)));
            assert_eq!(seen, Ok((0, round)));
        }
    };
    // The second cache is too small, so it evicts all the time.
    let readers = [256, 1].map(|cache_mib| {
        let mut options = Options::default();
        options.cache_mib = cache_mib;
        options.lanes = 2;
        options.sections_per_lane = 1;
        Space::attach_with(cluster.cluster_file(), options).unwrap()
    });
    meanwhile(2, transfer, || {
        thread::scope(|scope| {
            for nth in 0..6 {
                let (read, reader) = (&read, &readers[nth % 2]);
                scope.spawn(move || read(reader, at(nth as u64 * STRIPE + 64)));
            }
        });
    });
}

#[test]
fn a_failover_voids_the_subscriptions() {
    let (mut cluster, space) = start();
    assert_eq!(space.run_read_only(sum), Ok(0));
    let leader = cluster.leader_of(0);
    cluster.kill(leader);
    set(&attach(&cluster), at(0), 1);
    assert_eq!(space.run_read_only(sum), Ok(1));
}

#[test]
fn stats_count_sections_tries_round_trips_and_lines() {
    let (cluster, space) = start();
    let other = attach(&cluster);
    let mut tries = 0;
    let lose_once = |section: &mut Section| {
        let seen = get(section, at(0))?;
        tries += 1;
        if tries == 1 {
            set(&other, at(0), 1);
        }
        put(section, at(0), seen + 1)
    };
    space.run(lose_once).unwrap();
    let lost = space.stats();
    assert_eq!((lost.sections, lost.tries), (1, tries));
    assert!(tries >= 2 && lost.round_trips >= 3 && lost.cache_misses >= 1, "{lost:?}");

    space.run_read_only(sum).unwrap();
    let cold = space.stats();
    space.run_read_only(sum).unwrap();
    let warm = space.stats();
    assert!(cold.cache_misses > lost.cache_misses, "{cold:?}");
    assert_eq!((warm.cache_hits - cold.cache_hits, warm.cache_misses), (PAGES, cold.cache_misses));
    assert_eq!((warm.sections, warm.calls_sent, warm.fences), (3, 0, 0));
}

/// No cache helps, as after a commit that has changed so many lines that all seem write-hot.
#[test]
fn many_frees_take_a_round_trip_for_each_run_and_not_for_each_block() {
    const RUNS: u64 = 64;
    let (cluster, space) = start();
    let blocks = Vec::from_iter((0..RUNS * STRIPE).step_by(2 * PAGE as usize).map(at));
    for blocks in blocks.chunks(64) {
        space.run(|section| blocks.iter().try_for_each(|&it| section.alloc_at(it, PAGE as usize))).unwrap();
    }
    let mut options = Options::default();
    options.cache_mib = 0;
    let freer = Space::attach_with(cluster.cluster_file(), options).unwrap();
    // A retry may claim, and then takes nothing unasked. So each try is a section's first.
    let round_trips = loop {
        let mut section = freer.begin().unwrap();
        let freed = blocks.iter().try_for_each(|&block| section.free(block));
        let round_trips = u64::from(section.footprint().round_trips);
        match freed.and_then(|()| section.commit()) {
            Ok(()) => break round_trips,
            Err(error) => assert!(error.is_retryable(), "{error}"),
        }
    };
    assert!(round_trips < 3 * RUNS, "{round_trips} round trips for {} blocks", blocks.len());
    assert_eq!(space.run_read_only(|section| section.allocations()), Ok(Vec::new()));
}

/// The process is busy, so it believes its cached books for a moment. Nothing confirms a try that is run by hand.
#[test]
fn the_heap_refuses_nothing_by_books_that_are_out_of_date() {
    let (cluster, space) = start();
    let other = attach(&cluster);
    let by_hand = |step: &dyn Fn(&mut Section) -> Result<()>| {
        let mut section = space.begin().unwrap();
        while let Err(error) = step(&mut section).and_then(|()| section.commit()) {
            assert!(error.is_retryable(), "{error}");
            section.retry().unwrap();
        }
    };
    let bustle = |thread, _| space.run(|section| bump(section, at((100 + thread) * STRIPE), 1)).unwrap();
    meanwhile(3, bustle, || {
        for _ in 0..40 {
            let block = other.run(|section| section.alloc(512, Addr::NULL)).unwrap();
            by_hand(&|section| section.free(block));
            by_hand(&|section| section.alloc_at(block, 512));
            other.run(|section| section.free(block)).unwrap();
            by_hand(&|section| section.alloc_at(block, 512));
        }
    });
}

/// Likewise for a map whose memory held something else a moment ago.
#[test]
fn a_collection_is_not_called_damaged_by_lines_that_are_out_of_date() {
    let (cluster, space) = start();
    let other = attach(&cluster);
    let map = other.run(|section| Map::<u64, u64>::create(section, 1)).unwrap();
    let mut empty = [0; PAGE as usize];
    other.run(|section| section.read(map.addr(), &mut empty)).unwrap();
    let fill = |bytes: &[u8]| other.run(|section| section.write(map.addr(), bytes)).unwrap();
    let bustle = |thread, _| space.run(|section| bump(section, at((100 + thread) * STRIPE), 1)).unwrap();
    meanwhile(3, bustle, || {
        for _ in 0..40 {
            fill(&[0xff; PAGE as usize]);
            for _ in 0..4 {
                space.run(|section| section.read(map.addr(), &mut [0; PAGE as usize])).unwrap();
            }
            fill(&empty);
            let mut section = space.begin().unwrap();
            while let Err(error) = map.get(&mut section, &1).and_then(|_| section.commit()) {
                assert!(error.is_retryable(), "{error}");
                section.retry().unwrap();
            }
        }
    });
}

/// Even at a tenth of a millisecond each, 80,000 frees have time for only 20,000 round trips within the bound of 2 s.
///
/// The blocks lie apart, and the process that frees them has no cache, so that nothing comes early by chance.
#[test]
fn many_frees_share_their_round_trips() {
    let round_trips = round_trips_of_many_frees(1);
    assert!(round_trips <= FREES / 4, "{round_trips} round trips for {FREES} frees");
}

#[test]
fn so_do_the_many_frees_of_a_retry() {
    for from_try in [2, 5] {
        let round_trips = round_trips_of_many_frees(from_try);
        assert!(round_trips <= FREES / 4, "{round_trips} round trips for {FREES} frees");
    }
}

#[test]
fn and_those_of_a_section_that_has_lost_very_often() {
    let round_trips = round_trips_of_many_frees(12);
    holdfast_known::known_issue("many-frees-are-slow", "round trips for", || {
        assert!(round_trips <= FREES / 4, "{round_trips} round trips for {FREES} frees")
    });
}

const FREES: u32 = 200;

fn round_trips_of_many_frees(from_try: u32) -> u32 {
    const APART: u32 = (STRIPE / PAGE) as u32;
    let (cluster, space) = start();
    let allocate = |section: &mut Section| {
        (0..FREES * APART).map(|_| section.alloc(PAGE as usize, Addr::NULL)).collect()
    };
    let mut blocks: Vec<Addr> = space.run(allocate).unwrap();
    blocks.sort();
    let other = attach_without_cache(&cluster);
    let mut round_trips = 0;
    let free_all = |section: &mut Section| {
        if section.tries() < from_try {
            return Err(section.fail(Error::Conflict(None)));
        }
        let freed = blocks.iter().step_by(APART as usize).try_for_each(|&block| section.free(block));
        round_trips += section.footprint().round_trips;
        freed
    };
    other.run(free_all).unwrap();
    round_trips
}

const ARRAYS: u32 = 200;

/// The arrays lie apart, and the process has no cache, so that nothing comes early by chance.
fn many_arrays() -> (Cluster, Space, Vec<Array<u8>>) {
    // A home that seems lost is asked again, and one may on a crowded machine.
    let cluster = Cluster::start_with(3, HOMES, |layout| layout.timing.failover_ms = 1000);
    let create =
        |section: &mut Section| (0..ARRAYS).map(|_| Array::create(section, STRIPE as usize)).collect();
    let arrays = attach(&cluster).run(create).unwrap();
    let space = attach_without_cache(&cluster);
    (cluster, space, arrays)
}

fn assert_shared_by_arrays(round_trips: u32) {
    assert!(round_trips <= ARRAYS / 10, "{round_trips} round trips for {ARRAYS} arrays");
}

#[test]
fn writes_to_many_arrays_share_their_round_trips() {
    let (_cluster, space, arrays) = many_arrays();
    let mut section = space.begin().unwrap();
    arrays.iter().for_each(|array| array.set(&mut section, 0, &5).unwrap());
    section.commit().unwrap();
    assert_shared_by_arrays(section.footprint().round_trips);
}

/// Prefetches one element of each array, reads them, and returns the round trips that this took.
fn read_one_of_each(space: &Space, elements: &[(&Array<u8>, usize)]) -> Result<u32, Error> {
    let ranges = Vec::from_iter(elements.iter().map(|(array, index)| (array.at(*index).unwrap().addr(), 1)));
    space.run_read_only(|section| {
        section.prefetch(&ranges)?;
        elements.iter().try_for_each(|(array, index)| array.get(section, *index).map(drop))?;
        Ok(section.footprint().round_trips)
    })
}

#[test]
fn so_do_read_only_reads_of_their_zeros() {
    let (_cluster, space, arrays) = many_arrays();
    let column = |index| Vec::from_iter(arrays.iter().map(|array| (array, index)));
    let backward = Vec::from_iter(column(0).into_iter().rev());
    for elements in [column(0), backward, column(STRIPE as usize - 1)] {
        assert_shared_by_arrays(read_one_of_each(&space, &elements).unwrap());
    }
    space.run(|section| arrays[100].destroy(section)).unwrap();
    let error = read_one_of_each(&space, &column(0)).unwrap_err();
    assert!(error.to_string().contains("destroyed"), "{error}");
}

#[test]
fn and_so_they_do_at_another_index_in_each() {
    let (_cluster, space, arrays) = many_arrays();
    let elements = Vec::from_iter(arrays.iter().zip((0..STRIPE as usize).step_by(1024).cycle()));
    assert_shared_by_arrays(read_one_of_each(&space, &elements).unwrap());
}

#[test]
fn a_read_only_try_that_is_run_by_hand_shares_its_round_trips_among_arrays() {
    let (_cluster, space, arrays) = many_arrays();
    let mut section = space.begin_read_only().unwrap();
    section.prefetch(&Vec::from_iter(arrays.iter().map(|array| (array.addr(), 1)))).unwrap();
    arrays.iter().for_each(|array| assert_eq!(array.get(&mut section, 0), Ok(0)));
    assert_shared_by_arrays(section.footprint().round_trips);
}

#[test]
fn a_read_only_retry_shares_its_round_trips_among_arrays_of_any_length() {
    let (_cluster, space, _) = many_arrays();
    let create = |section: &mut Section| {
        (0..ARRAYS as usize).map(|nth| Array::<u8>::create(section, 100 + nth * nth * 3)).collect()
    };
    let arrays: Vec<_> = space.run(create).unwrap();
    let round_trips = space.run_read_only(|section| {
        if section.tries() == 1 {
            return Err(section.fail(Error::Conflict(None)));
        }
        section.prefetch(&Vec::from_iter(arrays.iter().map(|array| (array.at(7).unwrap().addr(), 1))))?;
        arrays.iter().try_for_each(|array| array.get(section, 7).map(drop))?;
        Ok(section.footprint().round_trips)
    });
    assert_shared_by_arrays(round_trips.unwrap());
}

/// Nothing checks such a try when it ends.
#[test]
fn a_read_only_try_that_is_run_by_hand_refuses_each_destroyed_array_at_once() {
    let (_cluster, space, arrays) = many_arrays();
    space.run(|section| arrays[100].destroy(section)).unwrap();
    let mut section = space.begin_read_only().unwrap();
    section.prefetch(&Vec::from_iter(arrays.iter().map(|array| (array.addr(), 1)))).unwrap();
    assert_eq!(arrays.iter().position(|array| array.get(&mut section, 0).is_err()), Some(100));
}

/// The seals lie on pages that the try holds, so it remembers them without asking.
#[test]
fn a_seal_that_a_read_only_try_has_seen_counts_for_that_try_and_that_array_alone() {
    let (cluster, space) = start();
    let destroyer = attach_without_cache(&cluster);
    let create = |section: &mut Section| {
        let array = Array::<u64>::create(section, 4)?;
        array.set(section, 0, &7).map(|()| array)
    };
    let [doomed, kept] = [(); 2].map(|()| destroyer.run(create).unwrap());
    let mut section = space.begin_read_only().unwrap();
    let hold = |section: &mut Section| {
        [doomed, kept].iter().for_each(|it| section.read(it.addr(), &mut [0; 8]).unwrap());
        assert!(section.as_async().pinned_page(doomed.addr()).is_some());
    };
    hold(&mut section);
    assert_eq!(doomed.get(&mut section, 0), Ok(7));
    destroyer.run(|section| doomed.destroy(section)).unwrap();
    let heir = destroyer.run(create).unwrap();
    assert_eq!(doomed.get(&mut section, 0), Ok(7), "the snapshot is from before");

    section.retry().unwrap();
    hold(&mut section);
    assert_eq!([kept, heir].map(|it| it.get(&mut section, 0)), [Ok(7), Ok(7)]);
    assert!(doomed.get(&mut section, 0).unwrap_err().to_string().contains("was destroyed"));
}

#[test]
fn a_serial_costs_no_round_trip() {
    let (cluster, creator) = start();
    let create = |section: &mut Section| -> Result<_, Error> {
        let array = Array::<u64>::create(section, STRIPE as usize)?;
        let (small, large) =
            (Map::<u64, u64>::create(section, 0)?, Map::<u64, u64>::create(section, 100_000)?);
        let (exact, sharded) = (Queue::<u64>::create(section)?, ShardedQueue::<u64>::create(section, 2)?);
        large.insert(section, &1, &1)?;
        for priority in 0..10 {
            exact.push(section, priority, &0)?;
            sharded.shard(priority as usize % 2)?.push(section, priority, &0)?;
        }
        Ok((array, small, large, exact, sharded))
    };
    let (array, small, large, exact, sharded) = creator.run(create).unwrap();
    let space = attach_without_cache(&cluster);
    // The least of a few, since a home that is slow to answer is asked again.
    let round_trips = |operation: &dyn Fn(&mut Section) -> Result<(), Error>| {
        let count = |_| {
            let mut section = space.begin().unwrap();
            operation(&mut section).map(|()| section.footprint().round_trips).unwrap()
        };
        (0..5).map(count).min()
    };
    let of_a_read = round_trips(&|section| section.read(array.addr(), &mut [0; 8]));
    assert_eq!(round_trips(&|section| array.get(section, 0).map(drop)), of_a_read);
    assert_eq!(round_trips(&|section| small.get(section, &1).map(drop)), of_a_read);
    assert_eq!(round_trips(&|section| large.get(section, &1).map(drop)), of_a_read);
    assert_eq!(round_trips(&|section| exact.pop(section).map(drop)), of_a_read);
    assert_eq!(round_trips(&|section| sharded.pop(section).map(drop)), of_a_read);
}

fn attach_without_cache(cluster: &Cluster) -> Space {
    let mut options = Options::default();
    options.cache_mib = 0;
    Space::attach_with(cluster.cluster_file(), options).unwrap()
}
