//! Sections of every kind beside loads that change every kind of collection. Each must see the whole state of one version.
//!
//! `SEED=n` draws other loads.

use std::collections::{BTreeMap, BTreeSet};
use std::future::poll_fn;
use std::pin::pin;
use std::sync::RwLock;
use std::time::Duration;

use holdfast::Ptr;
use holdfast::block_on;
use holdfast::collections::{Array, Barrier, Cursor, Lock, Map, OrderedMap, Queue, ShardedQueue, StringMap};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::*;

const LOADS: u64 = 8;
const KEYS_PER_LOAD: u64 = 2000;
/// The ordered map has all keys, and the others one in so many.
const STEP: u64 = 10;
const LONG: Duration = Duration::from_secs(600);

holdfast::plain! {
    struct All {
        version: u64,
        array: Array<u64>,
        map: Map<u64, u64>,
        names: StringMap<u64>,
        ordered: OrderedMap<u64, u64>,
        queue: Queue<u64>,
        sharded: ShardedQueue<u64>,
        lock: Lock,
        barrier: Barrier,
    }
}

/// The keys of each version. Each is its own value.
type Versions = RwLock<BTreeMap<u64, BTreeSet<u64>>>;

fn few(keys: &BTreeSet<u64>) -> impl Iterator<Item = u64> {
    keys.iter().copied().filter(|key| key.is_multiple_of(STEP))
}

fn name_of(key: u64) -> String {
    format!("{key:040}")
}

fn pairs(keys: impl Iterator<Item = u64>) -> Vec<(u64, u64)> {
    keys.map(|key| (key, key)).collect()
}

fn create(section: &mut Section, version: u64) -> Result<All> {
    Ok(All {
        version,
        array: Array::create(section, 0)?,
        map: Map::create(section, 0)?,
        names: StringMap::create(section, 1000)?,
        ordered: OrderedMap::create(section)?,
        queue: Queue::create(section)?,
        sharded: ShardedQueue::create(section, 3)?,
        lock: Lock::create(section)?,
        barrier: Barrier::create(section, 1)?,
    })
}

/// Changes the collections from the `old` keys to the `new`. Every fourth version makes them anew.
fn change(section: &mut Section, root: Ptr<All>, old: &BTreeSet<u64>, new: &BTreeSet<u64>) -> Result<()> {
    let (mut all, mut old) = (section.load(root)?, old.clone());
    all.version += 1;
    all.array.destroy(section)?;
    if all.version.is_multiple_of(4) {
        all.map.destroy(section)?;
        all.names.destroy(section)?;
        all.ordered.destroy(section)?;
        all.queue.destroy(section)?;
        all.sharded.destroy(section)?;
        all.lock.destroy(section)?;
        all.barrier.destroy(section)?;
        (all, old) = (create(section, all.version)?, BTreeSet::new());
    }
    all.array = Array::from_slice(section, &Vec::from_iter(few(new)))?;
    let (gone, added) = (&old - new, new - &old);
    all.ordered.insert_many(section, &pairs(added.iter().copied()))?;
    gone.iter().try_for_each(|key| all.ordered.remove(section, key).map(drop))?;
    for key in few(&added) {
        all.map.insert(section, &key, &key)?;
        all.names.insert(section, &name_of(key), &key)?;
        all.queue.push(section, key, &key)?;
        all.sharded.push(section, key, &key)?;
    }
    for key in few(&gone) {
        all.map.remove(section, &key)?;
        all.names.remove(section, &name_of(key))?;
        assert!(all.queue.remove(section, key, &key)? && all.sharded.remove(section, key, &key)?);
    }
    section.store(root, &all)
}

fn sorted(mut entries: Vec<(u64, u64)>) -> Vec<(u64, u64)> {
    entries.sort_unstable();
    entries
}

/// Only the ordered map's lookups and ranges follow hints.
fn check_ordered(section: &mut Section, all: &All, keys: &BTreeSet<u64>) -> Result<()> {
    for key in (0..(LOADS + 1) * KEYS_PER_LOAD).rev().step_by(397) {
        assert_eq!(all.ordered.get(section, &key)?, keys.get(&key).copied(), "in version {}", all.version);
    }
    assert!(all.ordered.range(section, .., usize::MAX)? == pairs(keys.iter().copied()));
    Ok(())
}

fn check(section: &mut Section, root: Ptr<All>, versions: &Versions) -> Result<()> {
    let all = section.load(root)?;
    let keys = versions.read().unwrap()[&all.version].clone();
    check_ordered(section, &all, &keys)?;
    let expected = pairs(few(&keys));
    assert!(all.array.to_vec(section)?.into_iter().eq(few(&keys)));
    let (mut cursor, mut scanned) = (Cursor::default(), Vec::new());
    while !cursor.is_at_end() {
        let (entries, next) = all.map.scan(section, cursor, 100)?;
        scanned.extend(entries);
        cursor = next;
    }
    assert!(sorted(scanned) == expected);
    for key in (0..(LOADS + 1) * KEYS_PER_LOAD).step_by(97 * STEP as usize) {
        let found = [all.map.get(section, &key)?, all.names.get(section, &name_of(key))?];
        assert_eq!(found, [keys.get(&key).copied(); 2]);
    }
    assert_eq!(all.names.entries(section)?.len(), expected.len());
    assert!(all.queue.entries(section)? == expected && sorted(all.sharded.entries(section)?) == expected);
    assert_eq!(all.queue.peek(section)?, expected.first().copied());
    if section.is_read_only() {
        assert_eq!(all.sharded.approximate_len(section)?, expected.len() as u64);
    }
    assert!(!all.lock.is_held(section)?);
    Ok(())
}

/// Runs the loads. Each one's commit is handed to `commit`.
fn load_versions(
    space: &Space,
    root: Ptr<All>,
    versions: &Versions,
    mut commit: impl FnMut(&mut Section) -> Result<()>,
) {
    let mut rng = StdRng::seed_from_u64(std::env::var("SEED").map_or(1, |seed| seed.parse().unwrap()));
    for version in 1..=LOADS {
        let old = versions.read().unwrap()[&(version - 1)].clone();
        let mut new = BTreeSet::from_iter(old.iter().copied().filter(|_| rng.random_ratio(99, 100)));
        new.extend((0..KEYS_PER_LOAD).map(|nth| version * KEYS_PER_LOAD + nth));
        new.extend((0..100).map(|_| rng.random_range(0..version * KEYS_PER_LOAD)));
        versions.write().unwrap().insert(version, new.clone());
        let mut load = space.begin_load().unwrap();
        while let Err(error) = change(&mut load, root, &old, &new).and_then(|()| commit(&mut load)) {
            assert!(error.is_retryable(), "{error}");
            load.retry().unwrap();
        }
    }
}

fn start_with_version_0() -> (Cluster, Space, Ptr<All>, Versions) {
    let cluster = Cluster::start(1, HOMES);
    let space = attach(&cluster);
    space.set_timeout(Duration::from_secs(120));
    let root = space.run(|section| create(section, 0).and_then(|all| section.create(&all))).unwrap();
    (cluster, space, root, RwLock::new(BTreeMap::from([(0, BTreeSet::new())])))
}

/// Sections begin at each step of a load's commit, and go on once a later one has left its hints in their process.
#[test]
fn a_section_that_began_amid_a_loads_commit_sees_all_of_the_load_or_none() {
    let (cluster, space, root, versions) = start_with_version_0();
    let reader = attach(&cluster);
    reader.set_timeout(space.timeout());
    let mut checked = 0;
    load_versions(&space, root, &versions, |load| {
        let mut sections = Vec::new();
        let mut commit = pin!(load.as_async().commit());
        block_on(poll_fn(|context| {
            let snapshot = reader.snapshot(LONG)?;
            for mut section in [snapshot.begin()?, reader.begin_read_only()?, reader.begin()?] {
                if section.load(root).is_ok() {
                    sections.push((section, snapshot.clone()));
                }
            }
            commit.as_mut().poll(context)
        }))?;
        for (mut section, _snapshot) in sections {
            let look_up = |section: &mut Section| {
                let all = section.load(root)?;
                check_ordered(section, &all, &versions.read().unwrap()[&all.version])
            };
            reader.run_read_only(look_up).unwrap();
            match check(&mut section, root, &versions) {
                Ok(()) => checked += 1,
                Err(error) => assert!(error.is_retryable() || error == Error::Expired, "{error}"),
            }
        }
        Ok(())
    });
    assert!(checked >= LOADS, "only {checked} sections came to their ends");
}

#[test]
fn readers_and_calls_that_run_beside_loads_see_whole_versions() {
    let (_cluster, space, root, versions) = start_with_version_0();
    let versions = std::sync::Arc::new(versions);
    let (counter, known) = (space.run(|section| section.alloc(64, Addr::NULL)).unwrap(), versions.clone());
    // The counter makes the calls meet, so that an executor runs them.
    let look_up = move |section: &mut Section, key: &u64| {
        bump(section, counter, 1)?;
        let all = section.load(root)?;
        let expected = known.read().unwrap()[&all.version].get(key).copied();
        Ok(u64::from(all.ordered.get(section, key)? == expected))
    };
    let look_up = space.define_shared("look up", (), look_up).unwrap();
    let step = |thread: u64, nth: u64| {
        let body = |section: &mut Section| check(section, root, &versions);
        match thread {
            0 => space.run_read_only(body).unwrap(),
            1 => space.run_recent(Duration::from_millis(20), body).unwrap(),
            _ => assert_eq!(look_up.call(counter, &(nth * 397 % ((LOADS + 1) * KEYS_PER_LOAD))), Ok(1)),
        }
    };
    meanwhile(6, step, || load_versions(&space, root, &versions, Section::commit));
}

#[test]
fn a_load_that_has_read_ahead_into_its_arena_glances_at_its_own_bytes() {
    const PAGES: u64 = 256;
    let cluster = Cluster::start(1, HOMES);
    let space = attach(&cluster);
    let input = space.run(|section| section.alloc((PAGES * PAGE) as usize, Addr::NULL)).unwrap();
    let build = |section: &mut Section| {
        let queue = Queue::<i64>::create(section)?;
        for page in 0..PAGES {
            let word = get(section, input + page * PAGE)?;
            queue.push(section, page, &word)?;
        }
        queue.approximate_len(section)
    };
    assert_eq!(space.load(build), Ok(PAGES));
}

#[test]
fn a_cursor_is_right_or_refused_in_a_state_before_the_one_that_gave_it() {
    let cluster = Cluster::start(1, HOMES);
    let space = attach(&cluster);
    let map = space.run(|section| Map::<u64, u64>::create(section, 0)).unwrap();
    let mut snapshots = Vec::new();
    for keys in [0..100, 100..400, 400..3000] {
        space.run(|section| map.insert_many(section, &pairs(keys.clone()))).unwrap();
        snapshots.push(space.snapshot(LONG).unwrap());
    }
    let mut refused = 0;
    for older in &snapshots[..2] {
        let (mut cursor, mut seen) = (Cursor::default(), Vec::new());
        for is_older in [false, true].into_iter().cycle() {
            let scan = |section: &mut Section| map.scan(section, cursor, 10);
            match if is_older { older.run(scan) } else { space.run_read_only(scan) } {
                Ok((entries, next)) => {
                    seen.extend(entries);
                    cursor = next;
                }
                Err(Error::Invalid(why)) if is_older && why.contains("from a later state") => refused += 1,
                Err(error) => assert!(is_older && error == Error::Expired, "{error}"),
            }
            if cursor.is_at_end() {
                break;
            }
        }
        let seen = sorted(seen);
        assert!(seen.is_sorted_by(|one, next| one < next), "a key came twice");
        assert_eq!(seen[..100], pairs(0..100));
    }
    println!("{refused} parts were refused");
}

/// Whether each collection shows what the load has put there.
fn use_each(all: All) -> [impl Fn(&mut Section) -> Result<bool>; 7] {
    std::array::from_fn(|kind| {
        move |section: &mut Section| {
            Ok(match kind {
                0 => all.array.to_vec(section)? == [0],
                1 => all.map.get(section, &0)?.is_some(),
                2 => all.names.get(section, &name_of(0))?.is_some(),
                3 => all.ordered.get(section, &0)?.is_some(),
                4 => all.queue.peek(section)?.is_some(),
                5 => all.sharded.entries(section)?.len() == 1,
                _ => !all.lock.is_held(section)?,
            })
        }
    })
}

#[test]
fn a_section_from_before_a_load_refuses_the_handles_of_what_the_load_has_made() {
    let (cluster, space, root, _) = start_with_version_0();
    let reader = attach(&cluster);
    reader.set_timeout(space.timeout());
    // The next version makes all collections anew.
    let version_3 = |section: &mut Section| {
        let all = section.load(root)?;
        section.store(root, &All { version: 3, ..all })
    };
    space.run(version_3).unwrap();
    let (mut load, mut snapshots, mut sections) = (space.begin_load().unwrap(), Vec::new(), Vec::new());
    let mut build = |load: &mut Section| {
        change(load, root, &BTreeSet::new(), &BTreeSet::from([0]))?;
        let mut commit = pin!(load.as_async().commit());
        block_on(poll_fn(|context| {
            snapshots.push(reader.snapshot(LONG)?);
            for kind in 0..7 {
                for mut section in [reader.begin_read_only()?, reader.begin()?] {
                    if section.load(root).is_ok_and(|all| all.version == 3) {
                        sections.push((kind, section));
                    }
                }
            }
            commit.as_mut().poll(context)
        }))
    };
    while let Err(error) = build(&mut load) {
        assert!(error.is_retryable() && load.retry().is_ok(), "{error}");
    }
    let uses = use_each(reader.run_read_only(|section| section.load(root)).unwrap());
    // Before and after the process has seen them published.
    for _ in 0..2 {
        for (kind, use_it) in uses.iter().enumerate() {
            for snapshot in &snapshots {
                let early = snapshot.run(|section| {
                    Ok::<_, Error>(section.load(root)?.version == 3 && use_it(section).is_ok())
                });
                assert_ne!(early, Ok(true), "a snapshot has read kind {kind}, which was not yet published");
            }
            assert_eq!(reader.run_read_only(use_it), Ok(true));
            assert_eq!(reader.run(use_it), Ok(true));
        }
    }
    for (kind, mut section) in sections {
        assert!(
            uses[kind](&mut section).is_err(),
            "a section has read kind {kind}, which was not yet published"
        );
    }
}

#[test]
fn a_process_reads_the_list_of_loads_only_at_its_first_use_of_what_a_load_has_made() {
    let cluster = Cluster::start(1, HOMES);
    let space = attach(&cluster);
    let create = |section: &mut Section| Map::<u64, u64>::create(section, 0);
    let footprint = |map: Map<u64, u64>| {
        space.run(|section| map.get(section, &1).map(|_| format!("{:?}", section.footprint()))).unwrap()
    };
    let (loaded, ordinary) = (space.load(create).unwrap(), space.run(create).unwrap());
    assert_ne!(footprint(loaded), footprint(ordinary));
    assert_eq!(footprint(loaded), footprint(ordinary));
}
