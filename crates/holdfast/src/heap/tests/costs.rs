//! Is it cheap? Round trips, homes, conflicts and wasted room. These are counts, so no machine's speed matters.

use std::collections::{BTreeSet, VecDeque};

use holdfast_wire::shelves::Shelves;
use holdfast_wire::space::{MAX_SPACE_BYTES, RUN_BYTES};
use rand::Rng;

use super::{Cluster, MIB, Try};
use crate::block_on;
use crate::heap::block::Block;
use crate::heap::books::{self, Books, PAGE};
use crate::heap::memory::{Bytes, Memory};
use crate::heap::roots::{self, RootValue};
use crate::heap::survey;

#[test]
fn a_small_block_takes_one_read_at_the_home_that_it_is_near() {
    let cluster = Cluster::new(8192 * MIB, 12);
    let process = cluster.process();
    for len in [16, 48, 256, 1000, 4096] {
        let mut round_trips = [0, 0];
        for near in (0..2400).map(|run| run * RUN_BYTES) {
            let start = cluster.run(&process, |attempt| {
                let start = attempt.alloc(len, Some(near)).unwrap();
                assert_eq!(Vec::from_iter(attempt.memory.homes.clone()), [near / RUN_BYTES % 12]);
                round_trips[0] += attempt.memory.round_trips;
                start
            });
            let mut attempt = cluster.begin(&process);
            assert!(attempt.free(start));
            assert_eq!(attempt.memory.homes.len(), 1);
            round_trips[1] += attempt.memory.round_trips;
        }
        println!("{len} bytes: {:.3} round trips an alloc", round_trips[0] as f64 / 2400.0);
        assert!(round_trips[0] < 2400 * 5 / 4 && round_trips[1] == 2400, "{round_trips:?}");
    }
}

#[test]
fn a_foreseen_block_takes_no_read() {
    let cluster = Cluster::new(64 * MIB, 3);
    let process = cluster.process();
    cluster.run(&process, |attempt| attempt.alloc(64, Some(0)));
    let mut attempt = cluster.begin(&process);
    let ranges = attempt.allocator.foresee_alloc(64, Some(0));
    block_on(attempt.memory.prefetch(&ranges)).unwrap();
    (0..3).for_each(|_| assert!(attempt.alloc(64, Some(0)).is_some()));
    assert_eq!(attempt.memory.round_trips, 1);
}

#[test]
fn a_terabyte_costs_kilobytes() {
    let cluster = Cluster::new(MAX_SPACE_BYTES, 12);
    let process = cluster.process();
    cluster.run(&process, |attempt| [100, 100_000].map(|len| attempt.alloc(len, None)));
    let mut attempt = cluster.begin(&process);
    attempt.alloc(1 << 40, None).unwrap();
    let (round_trips, bytes) = (attempt.memory.round_trips, attempt.memory.bytes_moved);
    println!("1 TiB: {round_trips} round trips, {bytes} bytes");
    assert!(round_trips <= 7 && bytes < MIB / 2);
}

#[test]
fn a_large_block_is_found_from_its_last_byte_in_few_round_trips() {
    for (space_bytes, homes, len) in
        [(1 << 36, 48, 1400 * MIB), (1 << 36, 12, 380 * MIB), (1 << 42, 256, 1 << 40)]
    {
        let cluster = Cluster::new(space_bytes, homes);
        let process = cluster.process();
        let starts =
            [(); 2].map(|()| cluster.run(&process, |attempt| attempt.alloc(len + PAGE, None)).unwrap());
        for start in starts {
            let mut attempt = cluster.begin(&process);
            let found = block_on(survey::block_at(cluster.books, &mut attempt.memory, start + len));
            assert_eq!(found, Ok(Some(start..start + len + PAGE)));
            assert!(attempt.memory.round_trips <= 64, "{} round trips", attempt.memory.round_trips);
        }
    }
}

#[test]
fn blocks_of_one_size_fill_the_space_and_give_it_all_back() {
    for len in [16, 80, 272, 2100, 4096, 20_480, 40_960, 65_536, 102_400, MIB] {
        let cluster = Cluster::new(if len < 100 { MIB } else { 40 * MIB }, 2);
        let process = cluster.process();
        let mut starts = Vec::new();
        let batch = if len < 1000 { 500 } else { 1 };
        while cluster.run(&process, |attempt| {
            (0..batch).all(|_| attempt.alloc(len, None).map(|start| starts.push(start)).is_some())
        }) {}
        let used = (starts.len() as u64 * len) as f64 / cluster.books.bytes as f64;
        println!("{len} bytes: {:.1}% of the space", used * 100.0);
        assert!(used > 0.9);
        cluster.run(&process, |attempt| starts.iter().for_each(|&start| assert!(attempt.free(start))));
        assert!(cluster.begin(&cluster.process()).alloc(cluster.books.bytes, None).is_some());
    }
}

#[test]
fn freed_memory_is_reused_before_fresh() {
    let cluster = Cluster::new(8192 * MIB, 3);
    let (mut process, mut rng) = (cluster.process(), crate::chance::rng());
    let (mut live, mut lowest) = (Vec::new(), u64::MAX);
    for turn in 0..60_000 {
        if turn % 5000 == 0 {
            process = cluster.process();
        }
        cluster.run(&process, |attempt| {
            live.push(attempt.alloc(rng.random_range(1..2000), None).unwrap());
            lowest = lowest.min(live[live.len() - 1]);
            if live.len() > 2000 {
                assert!(attempt.free(live.swap_remove(rng.random_range(0..live.len()))));
            }
        });
    }
    let spread = cluster.books.bytes - lowest;
    println!("2 MB live and 60 MB in all spread over {spread} bytes");
    assert!(spread < 8 * MIB);
}

#[test]
fn small_blocks_go_round_a_home_that_is_down() {
    let cluster = Cluster::new(1024 * MIB, 4);
    let process = cluster.process();
    for down in [None, Some(2)] {
        cluster.store.borrow_mut().down = down;
        for turn in 0..400 {
            let near = (turn % 2 == 0).then_some(2 * RUN_BYTES);
            let start = cluster.run(&process, |attempt| attempt.alloc(16 << (turn % 13), near)).unwrap();
            assert_ne!(Some(start / RUN_BYTES % 4), down);
        }
    }
}

#[test]
fn so_do_large_blocks_that_fit_between_its_runs() {
    // Trees of one, two and three levels. The first turnstile is at home 0.
    for (space_bytes, down) in [(64 * MIB, 0), (1024 * MIB, 2), (1 << 40, 0), (1 << 40, 5)] {
        let cluster = Cluster::new(space_bytes, 6);
        let process = cluster.process();
        let take =
            |len| cluster.run(&process, |attempt| attempt.alloc(len, None)).map(|at| at..at + len).unwrap();
        let mut blocks = vec![take(MIB), take(17 * PAGE), take(space_bytes / 4)];
        cluster.store.borrow_mut().down = Some(down);
        for len in [10 * PAGE, 17 * PAGE, 3 * RUN_BYTES, 5 * RUN_BYTES].repeat(20) {
            let block = take(len);
            assert!((block.start / RUN_BYTES..block.end.div_ceil(RUN_BYTES)).all(|run| run % 6 != down));
            blocks.push(block);
        }
        let mut attempt = cluster.begin(&process);
        let too_long = block_on(attempt.allocator.alloc(&mut attempt.memory, 5 * RUN_BYTES + 1, None));
        assert!(matches!(too_long, Err(crate::Error::Unavailable(_))), "{too_long:?}");
        assert!(attempt.memory.round_trips < 5, "it has searched in vain");
        cluster.store.borrow_mut().down = None;
        blocks.push(take(MIB));
        blocks.sort_by_key(|block| block.start);
        assert_eq!(cluster.blocks(), blocks);
    }
}

#[test]
fn a_space_whose_last_room_is_at_a_home_that_is_down_is_not_called_full() {
    let cluster = Cluster::new(4 * RUN_BYTES, 4);
    let process = cluster.process();
    cluster.run(&process, |attempt| attempt.alloc(3 * RUN_BYTES, None)).unwrap();
    cluster.store.borrow_mut().down = Some(3);
    let mut attempt = cluster.begin(&process);
    let result = block_on(attempt.allocator.alloc(&mut attempt.memory, 10 * PAGE, None));
    assert!(matches!(result, Err(crate::Error::Unavailable(_))), "{result:?}");
}

fn set_root(cluster: &Cluster, attempt: &mut Try, name: &str, addr: u64) {
    let value = RootValue { addr, tag: 0, layout: None };
    assert!(block_on(roots::set(&cluster.books, &mut attempt.memory, name.as_bytes(), value)).unwrap());
}

#[test]
fn names_that_are_removed_leave_their_room_to_others() {
    let cluster = Cluster::new(MIB, 1);
    let process = cluster.process();
    for name in (0..5000).map(|nth| format!("job {nth}")) {
        for addr in [1, 0] {
            cluster.run(&process, |attempt| set_root(&cluster, attempt, &name, addr));
        }
    }
    assert_eq!(cluster.store.borrow().pages.len() as u64, cluster.books.slots);
}

/// With one slot, some of the new names want the place of the old one.
#[test]
fn a_root_that_is_set_again_while_another_name_takes_its_place_is_not_lost() {
    let mut conflicts = 0;
    for (nth, first) in (0..64).flat_map(|nth| [(nth, 0), (nth, 1)]) {
        let cluster = Cluster {
            books: Books::new(Shelves { slots: 1, ..Shelves::new(MIB, 1) }, MIB),
            ..Cluster::new(MIB, 1)
        };
        let process = cluster.process();
        cluster.run(&process, |attempt| set_root(&cluster, attempt, "old", 0));
        let roots = [(format!("new {nth}"), 1), ("old".to_owned(), 2)];
        let tries = roots.each_ref().map(|(name, addr)| {
            let mut attempt = cluster.begin(&process);
            set_root(&cluster, &mut attempt, name, *addr);
            attempt
        });
        assert!(tries[first].memory.commit());
        if !tries[1 - first].memory.commit() {
            conflicts += 1;
            let (name, addr) = &roots[1 - first];
            cluster.run(&process, |attempt| set_root(&cluster, attempt, name, *addr));
        }
        let listed = block_on(roots::list(&cluster.books, &mut cluster.begin(&process).memory)).unwrap();
        assert_eq!(
            listed,
            roots.map(|(name, addr)| (name.into_bytes(), RootValue { addr, tag: 0, layout: None }))
        );
    }
    assert!(conflicts > 0, "no name wanted that place");
}

/// In each round all the tries are open at once. Each allocates a block, and frees the oldest of everyone's.
fn conflict_rate(processes: usize, tries_at_once: usize, len: u64) -> f64 {
    let cluster = Cluster::new(8192 * MIB, 12);
    let processes: Vec<_> = (0..processes).map(|_| cluster.process()).collect();
    let mut queue = VecDeque::new();
    let (mut tries, mut conflicts) = (0, 0);
    for round in 0..40 {
        let open: Vec<_> = (0..tries_at_once)
            .map(|thread| {
                let mut attempt = cluster.begin(&processes[thread % processes.len()]);
                let freed = queue.pop_front().inspect(|&start| assert!(attempt.free(start)));
                (attempt.alloc(len, None).unwrap(), freed, attempt)
            })
            .collect();
        for (start, freed, attempt) in open {
            let committed = attempt.memory.commit();
            if !committed {
                attempt.allocator.abandon();
            }
            queue.extend(if committed { Some(start) } else { freed });
            if round >= 20 {
                tries += 1;
                conflicts += u32::from(!committed);
            }
        }
    }
    assert_eq!(cluster.blocks().len(), queue.len());
    f64::from(conflicts) / f64::from(tries)
}

#[test]
fn threads_that_free_each_others_blocks_seldom_conflict() {
    for (processes, tries, len) in
        [(1, 625, 64), (16, 625, 64), (16, 10_000, 64), (200, 2000, 64), (16, 625, 1024)]
    {
        let rate = conflict_rate(processes, tries, len);
        println!("{processes} processes, {tries} tries at once, {len} bytes: {:.2}% conflict", rate * 100.0);
        assert!(rate < 0.15);
    }
}

/// New processes allocate one block each, with all their tries open at once. Returns how many tries the last one needs.
fn tries_for_first_blocks(processes: usize, len: u64) -> u32 {
    let cluster = Cluster::new(128 << 30, 12);
    let mut waiting: Vec<_> = (0..processes).map(|_| cluster.process()).collect();
    let mut tries = 0;
    while !waiting.is_empty() {
        tries += 1;
        let mut open = Vec::new();
        for process in waiting.drain(..) {
            let mut attempt = cluster.begin(&process);
            attempt.alloc(len, None).unwrap();
            open.push((process, attempt));
        }
        for (process, attempt) in open {
            if !attempt.memory.commit() {
                attempt.allocator.abandon();
                waiting.push(process);
            }
        }
    }
    assert_eq!(cluster.blocks().len(), processes);
    tries
}

#[test]
fn the_first_large_blocks_of_many_processes_are_allocated_side_by_side() {
    let tries = tries_for_first_blocks(32, 40_000);
    holdfast_known::known_issue("first-blocks-take-turns", "they take turns", || {
        assert!(tries <= 8, "they take turns: the last needed {tries} tries");
    });
}

/// Uses the second half of so many runs, from the first on.
fn with_holes(space_bytes: u64, runs: u64) -> Cluster {
    let cluster = Cluster::new(space_bytes, 3);
    let blocks = (0..runs).map(|run| run * RUN_BYTES + RUN_BYTES / 2..(run + 1) * RUN_BYTES);
    cluster.run(&cluster.process(), |attempt| {
        blocks.for_each(|block| {
            Block::new(cluster.books, block).record(&mut attempt.memory, Some(books::Era::New)).unwrap()
        })
    });
    cluster
}

#[test]
fn holes_that_are_too_small_cost_no_round_trip_each() {
    for (space_bytes, has_room) in [(1024 * MIB, true), (4096 * RUN_BYTES, false)] {
        let cluster = with_holes(space_bytes, 4096);
        let mut attempt = cluster.begin(&cluster.process());
        assert_eq!(attempt.alloc(40 << 10, None).is_some(), has_room);
        assert!(attempt.memory.round_trips < 200, "{}", attempt.memory.round_trips);
    }
}

#[test]
fn a_walk_skips_an_arena_that_has_entries_inside() {
    let cluster = Cluster::new(1024 * MIB, 3);
    cluster.run(&cluster.process(), |attempt| {
        let arena = attempt.alloc(512 * MIB, None).unwrap();
        attempt
            .memory
            .write(cluster.books.entry_at(arena + PAGE), &books::header(16, books::Era::New))
            .unwrap();
    });
    let mut attempt = cluster.begin(&cluster.process());
    block_on(survey::blocks(cluster.books, &mut attempt.memory)).unwrap();
    assert!(attempt.memory.bytes_moved < MIB, "{}", attempt.memory.bytes_moved);
}

#[test]
fn the_entries_of_an_arena_are_found_without_a_look_at_each_run() {
    let books = Books::new(Shelves::new(MAX_SPACE_BYTES, 3), MAX_SPACE_BYTES);
    for runs in [0..768, 5..9, 700..800, 13..4000, 768..1537] {
        let pages = |ranges: Vec<Bytes>| {
            BTreeSet::from_iter(ranges.into_iter().flat_map(|it| it.step_by(PAGE as usize)))
        };
        let each = runs.clone().map(|run| books.entries(&(run * RUN_BYTES..(run + 1) * RUN_BYTES)));
        assert_eq!(
            pages(books.entry_pages(&(runs.start * RUN_BYTES..runs.end * RUN_BYTES))),
            pages(each.collect())
        );
    }
    // A range for each of these runs would take more memory than any machine has.
    assert!(books.entry_pages(&(RUN_BYTES..1 << 58)).len() < 100);
}
