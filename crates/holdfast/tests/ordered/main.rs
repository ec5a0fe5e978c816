//! The ordered map, on a real cluster: against a `BTreeMap`, beside other sections, and through faults.

mod faults;
mod fights;
mod tools;
mod wide;

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Debug;
use std::ops::{Bound, RangeBounds};

use holdfast::bytemuck::{Zeroable, cast};
use holdfast::collections::{Map, OrderedKey, OrderedMap};
use holdfast::{Addr, Error, Result, Section, Space};
use holdfast_testbed::Cluster;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

const ALL: usize = usize::MAX;

fn start() -> (Cluster, Space) {
    let cluster = Cluster::start(1, 4);
    let space = attach(&cluster);
    (cluster, space)
}

fn attach(cluster: &Cluster) -> Space {
    Space::attach(cluster.cluster_file()).unwrap()
}

fn run<T>(space: &Space, body: impl FnMut(&mut Section) -> Result<T>) -> T {
    space.run(body).unwrap()
}

fn allocated(space: &Space) -> BTreeSet<Addr> {
    space.run_read_only(Section::allocations).unwrap().into_iter().map(|block| block.addr).collect()
}

fn is_invalid<T>(result: Result<T>, words: &str) -> bool {
    matches!(result, Err(Error::Invalid(why)) if why.contains(words))
}

/// Its keys are the multiples of `step` below `count * step`, and each is its own value.
fn filled(space: &Space, count: u64, step: u64) -> OrderedMap<u64, u64> {
    let entries = Vec::from_iter((0..count).map(|nth| (nth * step, nth * step)));
    let fill = |section: &mut Section| {
        let map = OrderedMap::create(section)?;
        map.insert_many(section, &entries).map(|()| map)
    };
    space.load(fill).unwrap()
}

/// The model's keys are the numbers below `keys`, which `key_of` turns into the map's in the same order.
struct Trial<K, const WORDS: usize> {
    map: OrderedMap<K, [u64; WORDS]>,
    keys: u32,
    key_of: fn(u32) -> K,
}

type Model<const WORDS: usize> = BTreeMap<u32, [u64; WORDS]>;

impl<K: OrderedKey + PartialEq + Debug, const WORDS: usize> Trial<K, WORDS> {
    fn step(
        &self,
        section: &mut Section,
        model: &mut Model<WORDS>,
        rng: &mut StdRng,
        grows: bool,
    ) -> Result<()> {
        let Trial { map, keys, key_of } = *self;
        let (nth, value) = (rng.random_range(0..keys), [rng.random(); WORDS]);
        let many = [1, 3, keys as usize / 100, keys as usize / 20][rng.random_range(0..4)];
        match (rng.random_range(0..8), grows) {
            (0, _) => assert_eq!(map.get(section, &key_of(nth))?, model.get(&nth).copied()),
            (1, _) => {
                let bounds = [nth, rng.random_range(0..keys)].map(|nth| {
                    [Bound::Unbounded, Bound::Included(nth), Bound::Excluded(nth)][rng.random_range(0..3)]
                });
                let within = model.iter().filter(|(nth, _)| (bounds[0], bounds[1]).contains(*nth));
                let within = within.map(|(&nth, &value)| (key_of(nth), value));
                let (range, limit) =
                    ((bounds[0].map(key_of), bounds[1].map(key_of)), [0, many, ALL][rng.random_range(0..3)]);
                assert_eq!(map.range(section, range, limit)?, Vec::from_iter(within.clone().take(limit)));
                assert_eq!(map.range_back(section, range, limit)?, Vec::from_iter(within.rev().take(limit)));
            }
            (2, _) => assert_eq!(map.insert(section, &key_of(nth), &value)?, model.insert(nth, value)),
            (3, _) => assert_eq!(map.remove(section, &key_of(nth))?, model.remove(&nth)),
            (4 | 5, true) => {
                let spread = [many as u32, keys][rng.random_range(0..2)];
                let draw = |_| ((nth + rng.random_range(0..spread)) % keys, [rng.random(); WORDS]);
                let batch = Vec::from_iter((0..many).map(draw));
                map.insert_many(
                    section,
                    &Vec::from_iter(batch.iter().map(|&(nth, value)| (key_of(nth), value))),
                )?;
                model.extend(batch);
            }
            (_, true) => {
                for nth in (nth..keys).take(many) {
                    assert_eq!(map.insert(section, &key_of(nth), &value)?, model.insert(nth, value));
                }
            }
            (kind, false) => {
                let stride = if kind % 2 == 0 { 1 } else { 5 };
                let onward = model.range(nth..).chain(model.range(..nth).rev());
                for nth in Vec::from_iter(onward.map(|it| *it.0).step_by(stride).take(many)) {
                    assert_eq!(map.remove(section, &key_of(nth))?, model.remove(&nth));
                }
            }
        }
        Ok(())
    }
}

/// Two attachments take turns, so each one's hints keep going stale. Some sections are loads, and some are given up.
fn agrees_with_a_model<K: OrderedKey + PartialEq + Debug, const WORDS: usize>(
    keys: u32,
    key_of: fn(u32) -> K,
) {
    let (cluster, space) = start();
    let spaces = [space.clone(), attach(&cluster)];
    let before = allocated(&space);
    let trial = Trial::<K, WORDS> { map: run(&space, OrderedMap::create), keys, key_of };
    let first_seed = std::env::var("ORDERED_SEED").map_or(0, |seed| seed.parse().unwrap());
    let (mut model, mut seeds) = (Model::new(), first_seed << 32..);
    for grows in [true, false, true, false] {
        while if grows { model.len() < keys as usize / 2 } else { !model.is_empty() } {
            let seed: u64 = seeds.next().unwrap();
            let mut body = |section: &mut Section| {
                let (mut model, mut rng) = (model.clone(), StdRng::seed_from_u64(seed));
                (0..4).try_for_each(|_| trial.step(section, &mut model, &mut rng, grows))?;
                if seed % 5 == 4 { Err(Error::Cancelled) } else { Ok(model) }
            };
            let space = &spaces[seed as usize % 2];
            match if seed % 7 == 6 { space.load(&mut body) } else { space.run(&mut body) } {
                Err(Error::Cancelled) => {}
                changed => model = changed.unwrap(),
            }
            let entries = space.run_read_only(|section| trial.map.entries(section)).unwrap();
            assert!(
                entries.into_iter().eq(model.iter().map(|(&nth, &value)| (key_of(nth), value))),
                "seed {seed}"
            );
        }
        let owned = BTreeSet::from_iter(run(&space, |section| trial.map.allocations(section)));
        assert_eq!(&allocated(&space) - &before, owned);
        assert_eq!(owned.len() == 1, !grows, "an empty map keeps only its root");
    }
    run(&space, |section| trial.map.destroy(section));
    assert_eq!(allocated(&space), before);
}

#[test]
fn unsigned_keys_agree_with_a_model() {
    agrees_with_a_model::<u64, 1>(50_000, |nth| if nth == 49_999 { u64::MAX } else { u64::from(nth) * 255 });
}

#[test]
fn signed_keys_without_values_agree_with_a_model() {
    agrees_with_a_model::<i16, 0>(1 << 16, |nth| (nth as i32 - (1 << 15)) as i16);
}

#[test]
fn float_keys_with_large_values_agree_with_a_model() {
    agrees_with_a_model::<f32, 128>(2_000, |nth| (nth as f32 - 1_000.0) / 16.0);
}

/// Few fit in a node, so the tree is tall.
#[test]
fn long_keys_agree_with_a_model() {
    agrees_with_a_model::<[i32; 120], 2>(8_000, |nth| {
        std::array::from_fn(|at| nth.unbounded_shr(119 - at as u32) as i32 % 2 - 1)
    });
}

/// The page of the first map that each key was in may now be the second's.
#[test]
fn a_destroyed_map_is_refused_by_whoever_has_used_it() {
    let (cluster, space) = start();
    let (other, map) = (attach(&cluster), filled(&space, 5_000, 1));
    assert_eq!(run(&other, |section| map.range(section, .., ALL)).len(), 5_000);
    run(&space, |section| map.destroy(section));
    for _ in 0..2 {
        for key in (0..5_000).step_by(250) {
            assert!(is_invalid(other.run_read_only(|section| map.get(section, &key)), "destroyed"));
            assert!(is_invalid(other.run(|section| map.insert(section, &key, &0)), "destroyed"));
        }
        assert!(is_invalid(other.run(|section| map.range(section, .., 0)), "destroyed"));
        assert!(is_invalid(other.run(|section| map.destroy(section)), "destroyed"));
        filled(&space, 5_000, 1);
    }
}

/// The load's hints lead to freed leaves, just where it then puts its own blocks.
#[test]
fn a_load_does_not_keep_losing_to_itself_over_stale_hints() {
    let (cluster, space) = start();
    let (other, map) = (attach(&cluster), filled(&space, 20_000, 1));
    assert_eq!(run(&other, |section| map.range(section, .., ALL)).len(), 20_000);
    run(&space, |section| (0..20_000).try_for_each(|key| map.remove(section, &key).map(drop)));
    let refill = |section: &mut Section| {
        assert!(section.tries() < 20, "it keeps losing");
        assert_eq!(map.get(section, &10_000)?, None);
        map.insert_many(section, &Vec::from_iter((0..20_000).map(|key| (key, 1))))
    };
    other.load(refill).unwrap();
    assert!(run(&space, |section| map.entries(section)).into_iter().eq((0..20_000).map(|key| (key, 1))));
}

#[test]
fn a_snapshot_keeps_its_entries_while_the_map_is_reshaped() {
    let (_cluster, space) = start();
    let map = filled(&space, 2_000, 10);
    let mut old = space.begin_read_only().unwrap();
    assert_eq!(map.get(&mut old, &0), Ok(Some(0)));
    run(&space, |section| {
        (0..1_000).try_for_each(|nth| map.remove(section, &(nth * 10)).map(drop))?;
        map.insert_many(section, &Vec::from_iter((10_000..20_000).map(|key| (key, 1))))
    });
    assert_eq!(run(&space, |section| map.range(section, .., ALL)).len(), 10_000);
    assert!(map.range(&mut old, .., ALL).unwrap().into_iter().eq((0..2_000).map(|nth| (nth * 10, nth * 10))));
}

/// Whether a section that has done `first` loses to one that does `second` meanwhile.
fn conflicts<A, B>(
    space: &Space,
    first: impl FnOnce(&mut Section) -> Result<A>,
    mut second: impl FnMut(&mut Section) -> Result<B>,
) -> bool {
    let word = run(space, |section| section.create(&0_u64));
    let mut section = space.begin().unwrap();
    first(&mut section).unwrap();
    // The second reads what the first writes, so the first cannot be ordered before it.
    run(space, |section| second(section).and_then(|_| section.load(word)));
    match section.store(word, &1).and_then(|()| section.commit()) {
        Err(Error::Conflict(_)) => true,
        committed => committed.map(|()| false).unwrap(),
    }
}

#[test]
fn inserts_into_one_leaf_seldom_conflict_and_reads_see_no_phantom() {
    let (_cluster, space) = start();
    let mut lost = 0;
    for _ in 0..100 {
        let map = filled(&space, 20, 10);
        lost += u32::from(conflicts(&space, |it| map.insert(it, &1, &0), |it| map.insert(it, &2, &0)));
    }
    assert!(lost < 15, "{lost} of 100 conflicted, where 2 are to be expected");
    let map = filled(&space, 2_000, 10);
    for key in (1..20_000).step_by(1_010) {
        assert!(conflicts(&space, |it| map.range(it, key..key + 1, ALL), |it| map.insert(it, &key, &0)));
        assert!(conflicts(&space, |it| map.get(it, &(key + 1)), |it| map.insert(it, &(key + 1), &0)));
        assert!(conflicts(
            &space,
            |it| map.range_back(it, ..key + 5, 1),
            |it| map.insert(it, &(key + 2), &0)
        ));
    }
    let far = Vec::from_iter((15_000..16_000).map(|key| (key, 0)));
    assert!(!conflicts(&space, |it| map.insert(it, &5, &0), |it| map.insert_many(it, &far)));
}

#[test]
fn bad_input_is_refused_and_changes_nothing() {
    let (_cluster, space) = start();
    let map = run(&space, OrderedMap::<f64, u64>::create);
    run(&space, |section| map.insert(section, &-0.0, &1));
    assert!(is_invalid(space.run(|it| map.insert_many(it, &[(1.0, 2), (f64::NAN, 3)])), "NaN"));
    assert!(is_invalid(space.run(|it| map.range(it, f64::NAN.., 1)), "NaN"));
    assert!(is_invalid(space.run(|it| cast::<_, OrderedMap<u64, u64>>(map).get(it, &0)), "another type"));
    assert!(is_invalid(space.run(|it| cast::<_, OrderedMap<f64, u8>>(map).get(it, &0.0)), "values of 8"));
    assert!(is_invalid(space.run(|it| cast::<_, Map<u64, u64>>(map).insert(it, &0, &0)), "no Map"));
    assert!(is_invalid(space.run(|it| OrderedMap::<u8, u8>::zeroed().get(it, &0)), "no OrderedMap"));
    assert!(is_invalid(space.run(OrderedMap::<[u8; 1025], u8>::create), "1024 bytes"));
    assert!(is_invalid(space.run(OrderedMap::<[u8; 0], u8>::create), "1024 bytes"));
    assert_eq!(run(&space, |section| map.range(section, 0.0..=0.0, ALL)), [(0.0, 1)]);
    assert_eq!(run(&space, |section| map.entries(section)).len(), 1);
}

#[test]
fn calls_fill_and_empty_a_map() {
    let (_cluster, space) = start();
    let map = filled(&space, 0, 1);
    // Each appends the next key, so all meet at one leaf, and go to an executor.
    let append = space.define_shared("append", (), move |section, &(): &()| {
        let next = map.range_back(section, .., 1)?.first().map_or(0, |last| last.0 + 1);
        map.insert(section, &next, &next).map(|_| next)
    });
    let take = space.define_shared("take", (), move |section, &(): &()| {
        let first = map.range(section, .., 1)?[0].0;
        map.remove(section, &first).map(|_| first)
    });
    for (procedure, left) in [(append.unwrap(), 3_200), (take.unwrap(), 0)] {
        let call = || Vec::from_iter((0..100).map(|_| procedure.call(map.addr(), &()).unwrap()));
        let keys = std::thread::scope(|scope| {
            let threads = Vec::from_iter((0..32).map(|_| scope.spawn(call)));
            BTreeSet::from_iter(threads.into_iter().flat_map(|thread| thread.join().unwrap()))
        });
        assert_eq!(keys, (0..3_200).collect());
        assert_eq!(run(&space, |section| map.entries(section)).len(), left);
    }
}
