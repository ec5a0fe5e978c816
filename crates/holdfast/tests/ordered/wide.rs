//! The last leaf, which widens while ascending keys fight over it.

use crate::*;

/// Few fit in a leaf, so it soon reaches its greatest width.
const WORDS: usize = 128;

fn largest_node(space: &Space) -> u64 {
    space.run_read_only(Section::allocations).unwrap().iter().map(|block| block.len).max().unwrap()
}

/// Appends keys. The section loses a try on each bucket, to another attachment.
fn fight(spaces: &[Space; 2], map: OrderedMap<u32, [u64; WORDS]>, model: &mut Model<WORDS>) {
    fight_by(spaces, map, model, |key| key)
}

fn fight_by<K: OrderedKey, const WORDS: usize>(
    spaces: &[Space; 2],
    map: OrderedMap<K, [u64; WORDS]>,
    model: &mut Model<WORDS>,
    key_of: fn(u32) -> K,
) {
    let nth = model.last_key_value().map_or(0, |(nth, _)| nth + 1);
    let (key, value) = (key_of(nth), [u64::from(nth); WORDS]);
    let mut loser = spaces[nth as usize % 2].begin().unwrap();
    map.get(&mut loser, &key).unwrap();
    run(&spaces[1 - nth as usize % 2], |section| map.insert(section, &key, &[0; WORDS]));
    while map.insert(&mut loser, &key, &value).and_then(|_| loser.commit()).is_err() {
        loser.retry().unwrap();
    }
    model.insert(nth, value);
}

#[test]
fn a_leaf_that_is_fought_over_widens_and_agrees_with_a_model() {
    let (cluster, space) = start();
    let spaces = [space.clone(), attach(&cluster)];
    let before = allocated(&space);
    let (map, mut model) = (run(&space, OrderedMap::create), Model::new());
    let narrow = largest_node(&space);
    let mut rng =
        StdRng::seed_from_u64(std::env::var("ORDERED_SEED").map_or(0, |seed| seed.parse().unwrap()));
    for (round, times) in [4, 4, 4, 4, 4, 4, 16, 4, 4, 4, 16, 64].into_iter().enumerate() {
        while largest_node(&space) < narrow * times {
            (0..4).for_each(|_| fight(&spaces, map, &mut model));
            assert!(model.len() < 20_000, "the leaf does not widen");
        }
        // In plain sections and in loads: appending in bulk, removing from the top, or anything at all.
        let (top, seed) = (*model.last_key_value().unwrap().0, rng.random());
        let mut body = |section: &mut Section| {
            let (mut model, mut rng) = (model.clone(), StdRng::seed_from_u64(seed));
            let last = Vec::from_iter(model.iter().rev().take(9).map(|(&key, &value)| (key, value)));
            assert_eq!(map.range_back(section, .., 9)?, last);
            match round / 2 % 3 {
                0 => {
                    for part in [1..50, 50..60, 60..200] {
                        let batch = Vec::from_iter(part.map(|nth| (top + nth, [seed; WORDS])));
                        map.insert_many(section, &batch)?;
                        model.extend(batch);
                    }
                }
                1 => {
                    for key in (0..=top).rev().take(40) {
                        assert_eq!(map.remove(section, &key)?, model.remove(&key));
                    }
                }
                _ => {}
            }
            let trial = Trial { map, keys: top + 300, key_of: |nth| nth };
            (0..6)
                .try_for_each(|step| trial.step(section, &mut model, &mut rng, step % 2 == 0))
                .map(|()| model)
        };
        model = if round % 2 == 0 { space.run(&mut body) } else { space.load(&mut body) }.unwrap();
        for space in &spaces {
            assert!(
                space.run_read_only(|section| map.entries(section)).unwrap().into_iter().eq(model.clone())
            );
        }
        assert_eq!(&allocated(&space) - &before, BTreeSet::from_iter(run(&space, |it| map.allocations(it))));
    }
    // With nobody to fight, it narrows again.
    let top = *model.last_key_value().unwrap().0;
    for first in (top + 1..).step_by(1000).take(5) {
        run(&space, |section| {
            map.insert_many(section, &Vec::from_iter((first..first + 1000).map(|key| (key, [0; WORDS]))))
        });
    }
    assert_eq!(largest_node(&space), narrow);
    run(&space, |section| map.destroy(section));
    assert_eq!(allocated(&space), before);
}

#[test]
fn a_full_space_refuses_inserts_into_a_wide_leaf_and_lets_it_be_emptied() {
    let cluster = Cluster::start_with(1, 2, |layout| layout.space_bytes = 32 << 20);
    let spaces = [attach(&cluster), attach(&cluster)];
    let space = &spaces[0];
    for from_the_top in [true, false] {
        let before = allocated(space);
        let (map, mut model) = (run(space, OrderedMap::create), Model::new());
        let narrow = largest_node(space);
        while largest_node(space) < narrow * 16 {
            (0..4).for_each(|_| fight(&spaces, map, &mut model));
        }
        let mut ballast = Vec::new();
        for len in [1 << 20, 64 << 10, 4 << 10] {
            ballast.extend(std::iter::from_fn(|| space.run(|section| section.alloc(len, Addr::NULL)).ok()));
        }
        let refusal = (model.last_key_value().unwrap().0 + 1..).try_for_each(|key| {
            space
                .run(|section| map.insert(section, &key, &[1; WORDS]))
                .map(|_| _ = model.insert(key, [1; WORDS]))
        });
        assert!(matches!(refusal, Err(Error::NoSpace(_))), "{refusal:?}");
        assert!(run(space, |section| map.entries(section)).into_iter().eq(model.clone()));
        while let Some((key, value)) = if from_the_top { model.pop_last() } else { model.pop_first() } {
            assert_eq!(
                space.run(|section| map.remove(section, &key)),
                Ok(Some(value)),
                "{} are left",
                model.len()
            );
        }
        assert_eq!(run(space, |section| map.allocations(section)), [map.addr()]);
        run(space, |section| ballast.iter().try_for_each(|&block| section.free(block)));
        run(space, |section| map.destroy(section));
        assert_eq!(allocated(space), before);
    }
}

/// Whatever a removal frees is taken at once. Keys are long, so an index node has room for only 36 links.
fn empties_in_a_space_that_stays_full(least_nodes: usize, arrange: fn(&mut [u32])) {
    let cluster = Cluster::start_with(1, 2, |layout| layout.space_bytes = 32 << 20);
    let spaces = [attach(&cluster), attach(&cluster)];
    let (space, key_of) = (&spaces[0], |nth| [nth; 120]);
    let (map, mut model) = (run(space, OrderedMap::create), Model::<1>::new());
    let narrow = largest_node(space);
    run(space, |section| map.insert(section, &key_of(10_000), &[0]));
    model.insert(10_000, [0]);
    while largest_node(space) < narrow * 16 {
        (0..4).for_each(|_| fight_by(&spaces, map, &mut model, key_of));
    }
    while allocated(space).len() < least_nodes {
        let first = *model.first_key_value().unwrap().0;
        let batch = Vec::from_iter((first - 16..first).map(|nth| (key_of(nth), [2])));
        run(space, |section| map.insert_many(section, &batch));
        model.extend((first - 16..first).map(|nth| (nth, [2])));
    }
    let mut ballast = BTreeSet::new();
    let mut fill =
        |len| ballast.extend(std::iter::from_fn(|| space.run(|it| it.alloc(len as usize, Addr::NULL)).ok()));
    [1 << 20, narrow].into_iter().for_each(&mut fill);
    // The wide leaf ends up with more entries than the ordinary leaves that fit in its place would take.
    let top = *model.last_key_value().unwrap().0;
    for nth in top + 1..top + 700 {
        match space.run(|section| map.insert(section, &key_of(nth), &[1])) {
            Err(Error::NoSpace(_)) => {}
            old => assert_eq!(old, Ok(model.insert(nth, [1]))),
        }
    }
    let mut order = Vec::from_iter(model.keys().copied());
    arrange(&mut order);
    for (round, batch) in order.chunks(8).enumerate() {
        let removed = space.run(|it| batch.iter().map(|&nth| map.remove(it, &key_of(nth))).collect());
        assert_eq!(removed, Ok(Vec::from_iter(batch.iter().map(|nth| model.remove(nth)))));
        fill(narrow);
        if round % 16 == 0 {
            let entries = run(&spaces[1], |section| map.entries(section));
            assert!(entries.into_iter().eq(model.iter().map(|(&nth, &value)| (key_of(nth), value))));
        }
    }
    assert_eq!(run(space, |section| map.allocations(section)), [map.addr()]);
    assert_eq!(&allocated(space) - &ballast, BTreeSet::from([map.addr()]));
}

#[test]
fn ascending_removals_need_no_room() {
    empties_in_a_space_that_stays_full(0, |_| ());
}

/// The root is nearly full, so it mostly splits when the wide leaf is dealt out.
#[test]
fn descending_removals_need_no_room() {
    empties_in_a_space_that_stays_full(28, <[u32]>::reverse);
}

#[test]
fn scattered_removals_need_no_room() {
    empties_in_a_space_that_stays_full(80, |order| order.sort_by_key(|nth| nth.wrapping_mul(0x9e37_79b9)));
}
