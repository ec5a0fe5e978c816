//! Whatever frees the last block of a page, its room comes back.

use std::time::{Duration, Instant};

use holdfast::collections::{Array, Barrier, Lock, Map, OrderedMap, Queue, ShardedQueue, StringMap};

use crate::*;

fn await_emptiness(cluster: &Cluster) {
    await_at_most(cluster, 0);
}

fn await_at_most(cluster: &Cluster, bytes: u64) {
    let deadline = Instant::now() + Duration::from_secs(60);
    while cluster.status().used_bytes > bytes {
        assert!(Instant::now() < deadline, "{} bytes are still used", cluster.status().used_bytes);
        thread::sleep(Duration::from_millis(100));
    }
}

#[test]
fn no_page_is_left_of_any_collection() {
    let (cluster, space) = start();
    let made = space.run(|it| {
        let maps = (Map::create(it, 10)?, StringMap::create(it, 10)?, OrderedMap::create(it)?);
        let queues = (Queue::create(it)?, ShardedQueue::create(it, 8)?);
        let arrays = [Array::create(it, 10)?, Array::create(it, 100_000)?];
        for key in 1..2000_u64 {
            maps.0.insert(it, &key, &key)?;
            maps.1.insert(it, &format!("{key:050}"), &key)?;
            maps.2.insert(it, &key, &key)?;
            queues.0.push(it, key, &key)?;
            queues.1.push(it, key, &key)?;
            arrays[0].set(it, key as usize % 10, &key)?;
            arrays[1].set(it, key as usize * 50, &key)?;
        }
        Ok::<_, Error>((maps, queues, arrays, Lock::create(it)?, Barrier::create(it, 2)?))
    });
    let (maps, queues, arrays, lock, barrier) = made.unwrap();
    let destroy = |it: &mut Section| {
        maps.0.destroy(it)?;
        maps.1.destroy(it)?;
        maps.2.destroy(it)?;
        queues.0.destroy(it)?;
        queues.1.destroy(it)?;
        arrays.iter().try_for_each(|array| array.destroy(it))?;
        lock.destroy(it)?;
        barrier.destroy(it)
    };
    space.run(destroy).unwrap();
    await_emptiness(&cluster);
}

#[test]
fn no_page_is_left_of_blocks_that_calls_have_freed() {
    let (cluster, space) = start();
    let count = space.run(|it| it.alloc(64, Addr::NULL)).unwrap();
    let make = space.define_shared("make", (), move |it, &len: &u64| {
        let block = it.alloc(len as usize, Addr::NULL)?;
        bump(it, count, 1).and_then(|()| put(it, block, 7)).map(|()| block.0)
    });
    let free = space.define_shared("free", (), move |it, &block: &u64| {
        assert_eq!(get(it, Addr(block))?, 7);
        bump(it, count, -1).and_then(|()| it.free(Addr(block)))
    });
    let (make, free) = (make.unwrap(), free.unwrap());
    let work = || {
        let blocks =
            Vec::from_iter([16, 48, 700, 3000].repeat(50).iter().map(|len| make.call(count, len).unwrap()));
        blocks.iter().for_each(|block| free.call(count, block).unwrap());
    };
    thread::scope(|scope| (0..16).for_each(|_| _ = scope.spawn(work)));
    space.run(|it| it.free(count)).unwrap();
    await_emptiness(&cluster);
}

/// So many blocks are freed by whole pages of the heap's entries, where no other block shares those.
#[test]
fn a_large_collection_leaves_no_page_and_spares_the_blocks_amid_it() {
    let cluster = Cluster::start(1, HOMES);
    let space = attach(&cluster);
    space.set_timeout(std::time::Duration::from_secs(120));
    let neighbour = |section: &mut Section| section.create(&7_i64);
    let build = |section: &mut Section| {
        let (map, mut neighbours) = (StringMap::<u64>::create(section, 0)?, Vec::new());
        for key in 0..20_000 {
            map.insert(section, &format!("{key:0400}"), &key)?;
            if key % 5000 == 0 {
                neighbours.push(neighbour(section)?);
            }
        }
        Ok::<_, Error>((map, neighbours))
    };
    let (map, neighbours) = space.load(build).unwrap();
    space.run(|section| map.destroy(section)).unwrap();
    let free_the_rest = |section: &mut Section| {
        assert_eq!(section.allocations()?.len(), neighbours.len());
        for &it in &neighbours {
            assert_eq!(section.load(it)?, 7);
            section.destroy(it)?;
        }
        Ok::<_, Error>(())
    };
    space.run(free_the_rest).unwrap();
    // The loads' root keeps its page.
    await_at_most(&cluster, PAGE);
    space.begin().unwrap().alloc_at(at(0), space.len_bytes() as usize).unwrap();
}

#[test]
fn data_that_was_placed_by_hand_outlasts_a_block_on_its_page() {
    let (_cluster, space) = start();
    let (block, word) = (at(STRIPE), at(STRIPE + 2048));
    set(&space, word, 77);
    space.run(|section| section.alloc_at(block, 16).and_then(|()| put(section, block, 1))).unwrap();
    space.run(|section| section.free(block)).unwrap();
    let deadline = Instant::now() + Duration::from_secs(60);
    while current(&space, block) != 0 && Instant::now() < deadline {
        thread::sleep(Duration::from_millis(100));
    }
    let found = current(&space, word);
    holdfast_known::known_issue("free-zeroes-hand-data", "was zeroed", || {
        assert!(found == 77, "it was zeroed")
    });
}
