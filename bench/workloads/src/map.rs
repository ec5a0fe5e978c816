//! Each section makes one operation on a hash map or an ordered map, of 8-byte keys and values.
//!
//! The map begins with the keys `n << GAP_BITS`, so that new ones fit between. Every value is its key's complement, but for its low byte.

use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::thread;
use std::time::Instant;

use anyhow::{Result, ensure};
use holdfast::collections::{Map, OrderedMap};
use holdfast::{Section, Space};
use rand::Rng;

use crate::runner::{Lap, Pace, Report, Runner, commit_once, look, update};

const GAP_BITS: u32 = 32;
const SCAN_ENTRIES: u64 = 100;
const CHECKERS: usize = 128;
const CHECKS_PER_SECTION: usize = 500;

/// The arguments of `holdfast bench map`.
#[derive(Debug, clap::Args)]
pub struct Options {
    /// How many threads run, how fast, and for how long.
    #[command(flatten)]
    pub pace: Pace,
    /// Use an OrderedMap, in place of a Map
    #[arg(long)]
    pub ordered: bool,
    /// How many entries the map begins with
    #[arg(long, default_value_t = 1_000, value_parser = clap::value_parser!(u64).range(1..1 << 31))]
    pub entries: u64,
    /// What each section does
    #[arg(long, value_enum, default_value_t = Operation::Insert, requires_if("scan", "ordered"))]
    pub operation: Operation,
    /// How keys are drawn
    #[arg(long, value_enum, default_value_t = Keys::Uniform)]
    pub keys: Keys,
    /// Leave the map in the space, or use one that was left
    #[arg(long)]
    pub keep: bool,
}

/// What a section does.
#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Operation {
    /// Look a key up, in a read-only section
    Lookup,
    /// Add a new key
    Insert,
    /// Set a key that is there
    Replace,
    /// Read 100 entries in order, in a read-only section
    Scan,
}

/// How keys are drawn.
#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Keys {
    /// Evenly
    Uniform,
    /// By Zipf's law, with the busiest side by side
    Skewed,
    /// From one counter; new keys lie above all others
    Ascending,
}

#[derive(Clone, Copy)]
enum AnyMap {
    Hashed(Map<u64, u64>),
    Ordered(OrderedMap<u64, u64>),
}

macro_rules! either {
    ($any:expr, |$map:ident| $body:expr) => {
        match $any {
            AnyMap::Hashed($map) => $body,
            AnyMap::Ordered($map) => $body,
        }
    };
}

/// Loads a map, measures the sections, and checks each answer and each key that was inserted.
pub fn run(space: &Space, options: &Options) -> Result<Report> {
    let began = Instant::now();
    let name =
        format!("bench/map/{}/{}", if options.ordered { "ordered" } else { "hashed" }, options.entries);
    let map = load(space, options, &name)?;
    let load_time = began.elapsed();
    // A map that was kept has the ascending keys of earlier runs.
    let top = match map {
        AnyMap::Ordered(map) => look(space, |section| map.range_back(section, .., 1))?[0].0 >> GAP_BITS,
        AnyMap::Hashed(_) => options.entries,
    };
    let (counter, inserted) = (&AtomicU64::new(top + 1), &Mutex::new(Vec::new()));
    let measured = Runner::new(&options.pace, space.home_count(), 1).run(Instant::now(), |_| {
        move |lap: &mut Lap| {
            lap.touch(space.home_of(either!(map, |map| map.addr())));
            let key = draw(options, counter);
            operate(space, lap, options, map, key)?;
            if options.operation == Operation::Insert {
                inserted.lock().expect("nothing panics").push(key);
            }
            Ok(())
        }
    })?;
    let mut report = Report::new(&measured);
    report.set("load_ms", Report::ms(load_time));
    let inserted = inserted.lock().expect("nothing panics");
    let checks: Result<Vec<bool>> = thread::scope(|scope| {
        let shares = inserted.chunks(inserted.len().div_ceil(CHECKERS).max(1));
        let checkers = Vec::from_iter(shares.map(|keys| scope.spawn(move || has_all(space, map, keys))));
        checkers.into_iter().map(|checker| checker.join().expect("nothing panics")).collect()
    });
    if checks?.contains(&false) {
        report.problems.push("a key that was inserted is not there".into());
    }
    if !options.keep {
        update(space, |section| {
            let addr = section.root_get(&name)?;
            either!(map, |map| map.destroy(section))?;
            section.free(addr)?;
            section.root_set(&name, holdfast::Addr::NULL)
        })?;
    }
    Ok(report)
}

fn has_all(space: &Space, map: AnyMap, keys: &[u64]) -> Result<bool> {
    let is_there =
        |section: &mut Section, key: &u64| Ok(fits(*key, either!(map, |map| map.get(section, key))?));
    keys.chunks(CHECKS_PER_SECTION).try_fold(true, |all, keys| {
        look(space, |section| {
            keys.iter().try_fold(all, |all, key| is_there(section, key).map(|it| all && it))
        })
    })
}

fn load(space: &Space, options: &Options, name: &str) -> holdfast::Result<AnyMap> {
    let entries = || Vec::from_iter((0..options.entries).map(|nth| nth << GAP_BITS).map(|key| (key, !key)));
    space.load(|section| {
        if options.ordered {
            let root = section.root_or_create(name, |section| {
                let map = OrderedMap::create(section)?;
                map.insert_many(section, &entries()).map(|()| map)
            })?;
            return section.load(root).map(AnyMap::Ordered);
        }
        let root = section.root_or_create(name, |section| {
            let map = Map::create(section, options.entries as usize)?;
            map.insert_many(section, &entries()).map(|()| map)
        })?;
        section.load(root).map(AnyMap::Hashed)
    })
}

fn fits(key: u64, value: Option<u64>) -> bool {
    value.is_some_and(|value| value >> 8 == !key >> 8)
}

fn draw(options: &Options, counter: &AtomicU64) -> u64 {
    let mut rng = rand::rng();
    let nth = match options.keys {
        Keys::Uniform => rng.random_range(0..options.entries),
        Keys::Skewed => ((options.entries + 1) as f64).powf(rng.random()) as u64 - 1,
        Keys::Ascending => counter.fetch_add(1, Relaxed),
    };
    match options.operation {
        Operation::Insert => nth << GAP_BITS | rng.random_range(1..1 << GAP_BITS),
        _ => (nth % options.entries) << GAP_BITS,
    }
}

fn operate(space: &Space, lap: &mut Lap, options: &Options, map: AnyMap, key: u64) -> Result<()> {
    let is_right = match (options.operation, map) {
        (Operation::Insert | Operation::Replace, _) => {
            let value = !key ^ u64::from(rand::random::<u8>());
            let old =
                commit_once(space, lap, |section| either!(map, |map| map.insert(section, &key, &value)))?;
            fits(key, old) || old.is_none() && options.operation == Operation::Insert
        }
        (Operation::Scan, AnyMap::Ordered(map)) => {
            lap.tries += 1;
            let entries = look(space, |section| map.range(section, key.., SCAN_ENTRIES as usize))?;
            entries.len() as u64 >= SCAN_ENTRIES.min(options.entries - (key >> GAP_BITS))
                && entries[0].0 == key
                && entries.is_sorted()
                && entries.iter().all(|&(key, value)| fits(key, Some(value)))
        }
        _ => {
            lap.tries += 1;
            fits(key, look(space, |section| either!(map, |map| map.get(section, &key)))?)
        }
    };
    ensure!(is_right, "the key {key:#x} got a wrong answer");
    Ok(())
}
