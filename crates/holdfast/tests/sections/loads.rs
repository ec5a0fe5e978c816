//! Loads: what they publish, and what they leave when they fail.

use std::collections::BTreeMap;

use holdfast::Allocation;
use holdfast::collections::{Map, StringMap};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::*;

const MIB: usize = 1 << 20;

/// Each block's length, and the byte that fills it.
type Blocks = BTreeMap<Addr, (usize, u8)>;

fn bytes_at(section: &mut Section, addr: Addr, len: usize) -> Result<Vec<u8>> {
    let mut bytes = vec![0; len];
    section.read(addr, &mut bytes).map(|()| bytes)
}

fn churn(section: &mut Section, seed: u64, steps: usize) -> Result<Blocks> {
    let mut random = SmallRng::seed_from_u64(seed);
    let mut blocks = Vec::<(Addr, (usize, u8))>::new();
    for _ in 0..steps {
        if !blocks.is_empty() && random.random_ratio(1, 3) {
            section.free(blocks.swap_remove(random.random_range(0..blocks.len())).0)?;
            continue;
        }
        let len = random.random_range(1..6) << random.random_range(2..18);
        let addr = section.alloc(len, Addr::NULL)?;
        assert!(bytes_at(section, addr, len)? == vec![0; len]);
        let byte = random.random_range(0..4);
        section.write(addr, &vec![byte; len])?;
        blocks.push((addr, (len, byte)));
    }
    Ok(blocks.into_iter().collect())
}

fn check_blocks(space: &Space, blocks: &Blocks) {
    let check = |section: &mut Section| {
        let listed = section.allocations()?;
        assert!(listed.iter().map(|it| &it.addr).eq(blocks.keys()));
        for (&Allocation { addr, len }, &(asked, byte)) in listed.iter().zip(blocks.values()) {
            assert!(bytes_at(section, addr, asked)? == vec![byte; asked]);
            assert_eq!(section.allocation_at(addr + (asked as u64 - 1))?, Some(Allocation { addr, len }));
        }
        Ok::<_, Error>(())
    };
    space.run_read_only(check).unwrap();
}

/// That takes every entry, mark and count to be zero.
fn is_all_free(space: &Space) -> bool {
    space.begin().unwrap().alloc_at(at(0), space.len_bytes() as usize).is_ok()
}

#[test]
fn loaded_blocks_are_ordinary_ones_and_have_no_limit() {
    let (_cluster, space) = start();
    let mut blocks = space.run(|section| churn(section, 1, 50)).unwrap();
    let loaded = space.load(|section| churn(section, 2, 6000)).unwrap();
    assert!(loaded.values().filter(|it| it.1 != 0).map(|it| it.0).sum::<usize>() > 64 * MIB);
    blocks.extend(loaded);
    blocks.extend(space.run(|section| churn(section, 3, 50)).unwrap());
    check_blocks(&space, &blocks);
    space.run(|section| blocks.keys().try_for_each(|&addr| section.free(addr))).unwrap();
    assert!(is_all_free(&space));
}

#[test]
fn loads_and_sections_allocate_side_by_side_while_nodes_are_killed() {
    let (mut cluster, space) = start();
    let blocks = std::sync::Mutex::new(Blocks::new());
    let step = |thread, nth| {
        let body = |section: &mut Section| churn(section, thread << 32 | nth, 40);
        let made = if thread == 0 { space.run(body) } else { space.load(body) }.unwrap();
        if nth % 8 == 0 {
            blocks.lock().unwrap().extend(made);
        } else {
            space.load(|section| made.keys().try_for_each(|&addr| section.free(addr))).unwrap();
        }
    };
    let steps = meanwhile(3, step, || {
        for node in 0..3 {
            cluster.kill(node);
            cluster.start_node(node);
            cluster.wait_healthy();
        }
    });
    assert!(steps.iter().all(|&steps| steps > 0));
    let blocks = blocks.into_inner().unwrap();
    check_blocks(&space, &blocks);
    space.run(|section| blocks.keys().try_for_each(|&addr| section.free(addr))).unwrap();
    cluster.wait_for("an empty heap", |_| is_all_free(&space));
}

#[test]
fn a_load_is_private_and_one_that_is_dropped_leaves_nothing() {
    let (mut cluster, space) = start();
    let mut load = space.begin_load().unwrap();
    let blocks = churn(&mut load, 4, 300).unwrap();
    load.root_set("roads", *blocks.keys().next().unwrap()).unwrap();
    check_blocks(&space, &Blocks::new());
    assert_eq!(space.run_read_only(|section| section.roots()), Ok(vec![]));
    let mut commit = Box::pin(load.as_async().commit());
    assert!(commit.as_mut().poll(&mut std::task::Context::from_waker(std::task::Waker::noop())).is_pending());
    drop(commit);
    assert!(matches!(load.check(), Err(Error::Invalid(_))));
    drop(load);
    cluster.wait_for("an empty heap", |_| is_all_free(&space));
}

#[test]
fn a_load_that_loses_runs_again() {
    let (mut cluster, space) = start();
    let rival = space.run(|section| section.alloc(16, Addr::NULL)).unwrap();
    let find_or_build = |section: &mut Section| {
        if let [(_, found)] = section.roots()?[..] {
            return Ok::<_, Error>(found);
        }
        let built = section.alloc(MIB, Addr::NULL)?;
        section.write(built, &vec![7; MIB])?;
        section.root_set("roads", built)?;
        thread::scope(|scope| {
            drop(scope.spawn(|| space.run(|other| other.root_set("roads", rival)).unwrap()))
        });
        Ok(built)
    };
    assert_eq!(space.load(find_or_build), Ok(rival));
    space.run(|section| section.free(rival)).unwrap();
    cluster.wait_for("an empty heap", |_| is_all_free(&space));
}

#[test]
fn a_load_fills_the_space_and_is_then_refused() {
    let mut cluster = Cluster::start_with(1, 2, |layout| layout.space_bytes = 32 << 20);
    let space = attach(&cluster);
    let mut count = 0;
    let fill = |section: &mut Section| {
        count = 0;
        loop {
            section.alloc(STRIPE as usize, Addr::NULL)?;
            count += 1;
        }
    };
    assert!(matches!(space.load(fill), Result::<()>::Err(Error::NoSpace(_))));
    assert_eq!(count, 511, "the record takes one run");
    let free_twice = |section: &mut Section| {
        let block = section.alloc(48, Addr::NULL)?;
        section.free(block)?;
        section.free(block)
    };
    assert!(matches!(space.load(free_twice), Err(Error::Invalid(_))));
    cluster.wait_for("an empty heap", |_| is_all_free(&space));
}

#[test]
fn many_inserts_share_their_round_trips() {
    let (cluster, space) = start();
    let entries = Vec::from_iter((0..22_000u64).map(|key| (key, key * key)));
    let build = |section: &mut Section| {
        let map = Map::<u64, u64>::create(section, 2_000)?;
        map.insert_many(section, &entries[..20_000]).map(|()| map)
    };
    let map = space.load(build).unwrap();
    let other = attach(&cluster);
    other.run(|section| map.insert_many(section, &entries[19_000..])).unwrap();
    assert!(other.stats().round_trips < 30 * other.stats().tries, "{:?}", other.stats());
    let mut found = space.run_read_only(|section| map.entries(section)).unwrap();
    found.sort_unstable();
    assert!(found == entries);

    let long = "x".repeat(100);
    let by_name = |section: &mut Section| {
        let map = StringMap::<u32>::create(section, 0)?;
        map.insert_many(section, &[("a", 1), (&long[..], 2), ("a", 3)])?;
        Ok::<_, Error>((map.get(section, "a")?, map.get(section, &long)?))
    };
    assert_eq!(space.run(by_name), Ok((Some(3), Some(2))));
}

#[test]
fn many_small_loads_at_once_keep_the_bound() {
    let (_cluster, space) = start();
    space.set_timeout(std::time::Duration::from_secs(120));
    let began = std::time::Instant::now();
    thread::scope(|scope| {
        for _ in 0..64 {
            scope.spawn(|| space.load(|section| section.alloc(100, Addr::NULL)).unwrap());
        }
    });
    holdfast_known::known_race("loads-take-turns", "the loads took", || {
        assert!(began.elapsed().as_secs() < 2, "the loads took {:?}", began.elapsed())
    });
}

#[test]
fn a_load_finds_an_older_block_from_within_and_is_refused_where_there_is_none() {
    let cluster = Cluster::start(1, HOMES);
    let space = attach(&cluster);
    let [freed, live] =
        [200_000, 100_000].map(|len| space.run(|section| section.alloc(len, Addr::NULL)).unwrap());
    let look_up = |addr| {
        space.load(|section| {
            assert!(section.tries() < 20, "it keeps losing to its own arena");
            let block = holdfast::block_on(section.as_async().block_of_object(addr))?;
            section.alloc(100, Addr::NULL).map(|_| block.map(|it| it.addr))
        })
    };
    assert_eq!(look_up(freed + 150_000), Ok(Some(freed)));
    space.run(|section| section.free(freed)).unwrap();
    for addr in [freed, freed + 150_000] {
        assert!(matches!(look_up(addr), Err(Error::Invalid(why)) if why.contains("no block holds")));
    }
    assert_eq!(look_up(live + 50_000), Ok(Some(live)));
}

/// One record lists 1,272 arenas, and in release 0.4.0 it was 2,036.
#[test]
fn a_load_takes_more_short_stretches_than_one_record_lists() {
    const ARENAS: u64 = 2100;
    let cluster = Cluster::start_with(1, 1, |layout| layout.space_bytes = 2 * (ARENAS + 100) * STRIPE);
    let space = attach(&cluster);
    space.set_timeout(std::time::Duration::from_secs(120));
    let walls = Vec::from_iter((0..ARENAS + 100).map(|nth| at((2 * nth + 1) * STRIPE)));
    space.run(|section| walls.iter().try_for_each(|&wall| section.alloc_at(wall, STRIPE as usize))).unwrap();
    let build = |section: &mut Section| {
        let fill = |nth: u64| {
            let block = section.alloc(STRIPE as usize, Addr::NULL)?;
            put(section, block, nth as i64 + 1).map(|()| block)
        };
        (0..ARENAS).map(fill).collect::<Result<Vec<_>>>()
    };
    // The first is dropped, so the second needs the room of all its records.
    build(&mut space.begin_load().unwrap()).unwrap();
    let blocks = space.load(build).unwrap();

    let check_and_free = |section: &mut Section| {
        assert_eq!(section.allocations()?.len(), walls.len() + blocks.len());
        for (value, &block) in (1..).zip(&blocks) {
            assert_eq!(get(section, block)?, value);
        }
        walls.iter().chain(&blocks).try_for_each(|&block| section.free(block))
    };
    space.run(check_and_free).unwrap();
    let began = std::time::Instant::now();
    while !is_all_free(&space) {
        assert!(began.elapsed() < space.timeout(), "a record is left");
        thread::sleep(std::time::Duration::from_millis(100));
    }
}

#[test]
fn a_load_changes_only_the_pages_that_its_blocks_have_had() {
    load_beside_data_placed_by_hand(false);
}

#[test]
fn a_checked_load_changes_only_the_pages_that_its_blocks_have_had() {
    load_beside_data_placed_by_hand(true);
}

fn load_beside_data_placed_by_hand(is_checked: bool) {
    const PAGES: u64 = 2048;
    let cluster = Cluster::start(1, HOMES);
    let mut options = holdfast::Options::default();
    options.check_writes = Some(false);
    let space = Space::attach_with(cluster.cluster_file(), options).unwrap();
    space.set_timeout(std::time::Duration::from_secs(120));
    let loader = if is_checked { attach(&cluster) } else { space.clone() };
    loader.set_timeout(space.timeout());
    // The load's record is an ordinary block, which then finds room below these.
    let words = Vec::from_iter((256..PAGES).map(|page| at(page * PAGE + 2048)));
    let low = space
        .run(|section| section.alloc_at(at(255 * PAGE), PAGE as usize).map(|()| at(255 * PAGE)))
        .unwrap();
    for (len, ending) in
        [32, 100_000].into_iter().flat_map(|len| ["dropped", "lost", "committed"].map(|it| (len, it)))
    {
        space.run(|section| words.iter().try_for_each(|&word| put(section, word, 77))).unwrap();
        let mut load = loader.begin_load().unwrap();
        let block = load.alloc(len, Addr::NULL).unwrap();
        put(&mut load, block, 1).unwrap();
        let used = block..block + (len as u64).next_multiple_of(PAGE);
        let (inside, beside): (Vec<Addr>, Vec<Addr>) = words.iter().partition(|word| used.contains(word));
        assert!(!inside.is_empty(), "the arena lies elsewhere");
        assert_eq!(get(&mut load, used.end + 2048), Ok(77));
        match ending {
            "committed" => load.commit().unwrap(),
            "lost" => {
                // It conflicts only once its chunks are saved.
                get(&mut load, low).unwrap();
                let mut commit = Box::pin(load.as_async().commit());
                let is_saved = || current(&space, block) == 1;
                let spoil = |context: &mut std::task::Context| {
                    if is_saved() {
                        run_apart(&space, |section| bump(section, low, 1)).unwrap();
                    }
                    commit.as_mut().poll(context)
                };
                assert!(is_conflict(holdfast::block_on(std::future::poll_fn(spoil))));
            }
            _ => {}
        }
        drop(load);
        if ending == "committed" {
            assert!(inside.iter().all(|&word| current(&space, word) == 0));
            space.run(|section| section.free(block)).unwrap();
        }
        // This sweeps, and the homes then reclaim what they will.
        loader
            .load(|section| section.alloc(PAGE as usize, Addr::NULL).and_then(|it| section.free(it)))
            .unwrap();
        thread::sleep(std::time::Duration::from_millis(if len == 32 { 2000 } else { 0 }));
        assert!(len == 32 || current(&space, block) == 0, "{ending}");
        let count_lost = |section: &mut Section| {
            section.prefetch(&Vec::from_iter(beside.iter().map(|&word| (word, 8))))?;
            beside.iter().try_fold(0, |lost, &word| get(section, word).map(|it| lost + u32::from(it != 77)))
        };
        assert_eq!(space.run_read_only(count_lost), Ok(0), "a load of {len} bytes was {ending}");
    }
}

#[test]
fn a_loads_block_holds_nothing_that_the_load_wrote_by_hand_before() {
    const LEN: u64 = 512 << 10;
    let cluster = Cluster::start(1, HOMES);
    let space = attach(&cluster);
    space.set_timeout(std::time::Duration::from_secs(120));
    // The checking mode allows this write, which is in the arena and far from any block.
    let write_then_alloc = |section: &mut Section| {
        let word = section.alloc(32, Addr::NULL)? + LEN / 2;
        bump(section, word, 77)?;
        let block = section.alloc(LEN as usize, Addr::NULL)?;
        section.write(block, &vec![1; LEN as usize]).map(|()| (word, block))
    };
    let (word, block) = space.load(write_then_alloc).unwrap();
    let mut found = vec![0; LEN as usize];
    space.run_read_only(|section| section.read(block, &mut found)).unwrap();
    assert!(found.iter().all(|&byte| byte == 1));
    assert_eq!(current(&space, word), 77);
}

#[test]
fn a_load_is_refused_if_an_arena_comes_to_lie_under_what_it_has_written() {
    let cluster = Cluster::start(1, HOMES);
    let mut options = holdfast::Options::default();
    options.check_writes = Some(false);
    let space = Space::attach_with(cluster.cluster_file(), options).unwrap();
    space.set_timeout(std::time::Duration::from_secs(120));
    let len = space.len_bytes() / 4 * 3;
    let write_then_alloc = |section: &mut Section| {
        put(section, at(space.len_bytes() / 2), 77)?;
        section.alloc(len as usize, Addr::NULL)
    };
    let loaded = space.load(write_then_alloc);
    assert!(matches!(&loaded, Err(Error::Invalid(why)) if why.contains("allocate first")), "{loaded:?}");
}
