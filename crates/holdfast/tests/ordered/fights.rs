//! Programs that really fight over the last leaf, and are killed while it is wide, as are the nodes.
//!
//! Keys follow the clock. A thread owns those that leave its *lane* as the remainder, and has a model of them. Each of its sections
//! also stores a digest of that model, so any snapshot shows whether the map has just what its owners think.

use std::thread;
use std::time::{Duration, Instant, SystemTime};

use holdfast::collections::Array;

use crate::faults::{CLUSTER_FILE, PATIENCE, Writer};
use crate::*;

const TEST: &str = "fights::a_wide_leaf_agrees_with_its_writers_models_while_they_and_the_nodes_are_killed";
const WRITERS: u64 = 3;
const THREADS: u64 = 12;
const LANES: u64 = WRITERS * THREADS;
/// Few fit in a leaf, so it soon widens.
const WORDS: usize = 24;

type Entry = (u64, [u64; WORDS]);

holdfast::plain! {
    struct Book {
        map: OrderedMap<u64, [u64; WORDS]>,
        lanes: Array<Lane>,
    }

    #[derive(Debug, PartialEq)]
    struct Lane {
        steps: u64,
        digest: u64,
        apart: [u64; 14],
    }
}

fn setting(name: &str, default: u64) -> u64 {
    std::env::var(name).map_or(default, |it| it.parse().unwrap())
}

fn open_book(space: &Space) -> Book {
    space.set_timeout(PATIENCE);
    let create = |section: &mut Section| {
        Ok(Book { map: OrderedMap::create(section)?, lanes: Array::create(section, LANES as usize)? })
    };
    run(space, |section| section.root_or_create("book", create).and_then(|book| section.load(book)))
}

fn digest_of(key: u64, value: u64) -> u64 {
    (key ^ value.rotate_left(29)).wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(31).wrapping_mul(key | 1)
}

fn of_lane(entries: &[Entry], lane: u64) -> impl Iterator<Item = (u64, u64)> {
    entries.iter().filter(move |(key, _)| key % LANES == lane).map(|(key, value)| {
        assert_eq!(*value, [value[0]; WORDS]);
        (*key, value[0])
    })
}

fn digest(entries: impl Iterator<Item = (u64, u64)>) -> u64 {
    entries.fold(0, |all, (key, value)| all ^ digest_of(key, value))
}

/// The next keys to change, and whether they are to be removed.
fn choose(lane: u64, model: &BTreeMap<u64, u64>, rng: &mut StdRng) -> (Vec<u64>, bool) {
    let now = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_micros() as u64;
    let keys = |first: u64, count| Vec::from_iter((first..first + count).map(|nth| nth * LANES + lane));
    match rng.random_range(0..setting("ORDERED_CALM", 100)) {
        0 => (keys(now, rng.random_range(2..30)), false),
        1..3 => (keys((1 << 50) - now / 2, 1), false),
        3..5 => (keys(now - rng.random_range(0..5_000_000), 1), false),
        5..7 => (model.keys().rev().take(rng.random_range(1..8)).copied().collect(), false),
        7..11 => (model.keys().rev().take(rng.random_range(1..8)).copied().collect(), true),
        11..14 => (model.keys().take(rng.random_range(1..20)).copied().collect(), true),
        _ => (keys(now, 1), false),
    }
}

fn write_for_ever(space: &Space, Book { map, lanes }: Book, lane: u64) -> Result<()> {
    // This write is ordered after any that the lane's last owner has left open.
    let mut state = space.run(|section| {
        let state = lanes.get(section, lane as usize)?;
        let state = Lane { steps: state.steps + 1, ..state };
        lanes.set(section, lane as usize, &state).map(|()| state)
    })?;
    let mut model = BTreeMap::from_iter(of_lane(&space.run_read_only(|it| map.entries(it))?, lane));
    assert_eq!(digest(model.clone().into_iter()), state.digest);
    let mut rng = StdRng::seed_from_u64((setting("ORDERED_SEED", 0) << 40) + state.steps * LANES + lane);
    loop {
        let (keys, removes) = choose(lane, &model, &mut rng);
        let (value, mut next) = (state.steps, Lane { steps: state.steps + 1, ..state });
        for &key in &keys {
            next.digest ^= model.get(&key).map_or(0, |&old| digest_of(key, old));
            next.digest ^= if removes { 0 } else { digest_of(key, value) };
        }
        let scans = rng.random_ratio(1, 200);
        space.run(|section| {
            assert_eq!(lanes.get(section, lane as usize)?, state);
            if let Some((&low, _)) = model.iter().nth_back(5).filter(|_| scans) {
                let mut found = map.range_back(section, low.., ALL)?;
                found.reverse();
                assert!(of_lane(&found, lane).eq(model.range(low..).map(|(&key, &value)| (key, value))));
            }
            if !removes && keys.len() > 8 {
                map.insert_many(section, &Vec::from_iter(keys.iter().map(|key| (key, [value; WORDS]))))?;
            } else {
                for key in &keys {
                    let old = if removes {
                        map.remove(section, key)
                    } else {
                        map.insert(section, key, &[value; WORDS])
                    }?;
                    assert_eq!(old, model.get(key).map(|&old| [old; WORDS]));
                }
            }
            lanes.set(section, lane as usize, &next)
        })?;
        for key in keys {
            _ = if removes { model.remove(&key) } else { model.insert(key, value) };
        }
        state = next;
    }
}

/// Compares a walk, both scans and the digests in one snapshot. Returns each lane's steps, and the nodes' greatest width.
fn check(space: &Space, Book { map, lanes }: Book) -> (Vec<u64>, u64) {
    let read = |it: &mut Section| -> Result<_> {
        let found = [map.entries(it)?, map.range(it, .., ALL)?, map.range_back(it, .., ALL)?];
        Ok((lanes.to_vec(it)?, found, it.allocations()?))
    };
    let (lanes, [walked, up, down], blocks) = space.run_read_only(read).unwrap();
    assert!(walked == up && up.iter().eq(down.iter().rev()) && up.is_sorted_by(|a, b| a.0 < b.0));
    for (lane, state) in (0..).zip(&lanes) {
        assert_eq!(digest(of_lane(&up, lane)), state.digest, "lane {lane}");
    }
    (lanes.iter().map(|lane| lane.steps).collect(), blocks.iter().map(|block| block.len >> 14).max().unwrap())
}

#[test]
fn a_wide_leaf_agrees_with_its_writers_models_while_they_and_the_nodes_are_killed() {
    if let Some(file) = std::env::var_os(CLUSTER_FILE) {
        let space = Space::attach(file).unwrap();
        let book = open_book(&space);
        let write = |lane| {
            let ended =
                std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| write_for_ever(&space, book, lane)));
            eprintln!("{ended:?}");
            std::process::exit(1)
        };
        let first = setting("ORDERED_WRITER", 0) * THREADS;
        return thread::scope(|scope| {
            (first..first + THREADS).for_each(|lane| _ = scope.spawn(move || write(lane)))
        });
    }
    let mut cluster = Cluster::start(3, 4);
    let space = attach(&cluster);
    let book = open_book(&space);
    let mut not_the_maps = allocated(&space);
    not_the_maps.remove(&book.map.addr());
    let mut writers = Vec::from_iter((0..WRITERS).map(|nth| Writer::start(&cluster, TEST, nth)));
    let (mut steps, mut rng) = (vec![0; LANES as usize], StdRng::seed_from_u64(setting("ORDERED_SEED", 0)));
    for fault in 0..setting("ORDERED_FAULTS", 4) {
        let (began, made) = (Instant::now(), steps.iter().sum::<u64>());
        loop {
            let (now, width) = check(&space, book);
            assert!(now.iter().zip(&steps).all(|(now, before)| now >= before), "a step was lost");
            steps = now;
            writers.iter_mut().for_each(|writer| writer.signal(0));
            if width > 1 && steps.iter().sum::<u64>() > made + 300 {
                println!("fault {fault}, after {made} steps, at {width} times a leaf's width");
                break;
            }
            assert!(began.elapsed() < 2 * PATIENCE, "no wide leaf after the steps {steps:?}");
            thread::sleep(Duration::from_millis(300));
        }
        let victim = rng.random_range(0..3);
        match fault % 8 {
            1 | 5 => {
                cluster.kill(victim);
                cluster.start_node(victim);
                cluster.wait_healthy();
            }
            4 => {
                writers[victim as usize].signal(libc::SIGSTOP);
                thread::sleep(Duration::from_secs(4));
                writers[victim as usize].signal(libc::SIGCONT);
            }
            7 => {
                cluster.kill_all();
                cluster.start_all();
                cluster.wait_healthy();
            }
            _ => {
                writers[victim as usize].signal(libc::SIGKILL);
                writers[victim as usize] = Writer::start(&cluster, TEST, victim.into());
            }
        }
    }
    drop(writers);
    check(&space, book);
    run(&space, |section| book.map.destroy(section));
    assert_eq!(allocated(&space), not_the_maps);
    cluster.assert_none_died();
}
