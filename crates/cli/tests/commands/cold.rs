//! Data that exceeds the nodes' memory.

use std::time::Duration;

use holdfast::{Addr, SPACE_BASE, Space};
use holdfast_testbed::{Cluster, FAST_DISK};

use crate::{assert_contains, attach, succeeds};

/// Each node has 24 MiB for it.
const DATA_MIB: u64 = 64;
const MIB: u64 = 1 << 20;
const PAGE: u64 = 4096;

fn bytes_of(mebibyte: u64, count: i64) -> Vec<u8> {
    let page = [&count.to_le_bytes()[..], &[mebibyte as u8 + 1; PAGE as usize - 8]].concat();
    page.repeat((MIB / PAGE) as usize)
}

/// Adds to the first word of each page, and reads none.
fn count_up(space: &Space) {
    for first in (0..DATA_MIB).map(|mebibyte| SPACE_BASE + mebibyte * MIB) {
        let pages = (first..first + MIB).step_by(PAGE as usize);
        space.run(|section| pages.clone().try_for_each(|at| section.add(Addr(at), 1))).unwrap();
    }
}

#[test]
fn more_data_than_memory_outlasts_kills_and_a_backup() {
    let mut cluster = Cluster::create(3, 3, |_| ());
    cluster.set_node_args(&["--memory-limit", "40MiB", "--memory-budget", "16MiB", FAST_DISK]);
    cluster.start_all();
    cluster.wait_healthy();
    let space = attach(cluster.folder());
    space.set_timeout(Duration::from_secs(120));
    for mebibyte in 0..DATA_MIB {
        space
            .run(|section| section.write(Addr(SPACE_BASE + mebibyte * MIB), &bytes_of(mebibyte, 0)))
            .unwrap();
    }
    let status = cluster.wait_healthy();
    assert!(status.nodes.iter().all(|node| node.cold_bytes > DATA_MIB * MIB / 2), "{status}");
    assert_contains(
        &succeeds(cluster.folder(), "status --cluster cluster.toml"),
        "on disk alone, on 3 nodes",
    );

    count_up(&space);
    let leader = cluster.leader_of(0);
    cluster.kill(leader);
    count_up(&space);
    cluster.start_node(leader);
    cluster.wait_healthy();
    cluster.kill_all();
    cluster.start_all();
    cluster.wait_healthy();
    count_up(&space);
    succeeds(cluster.folder(), "backup --cluster cluster.toml --out saved");

    let restored = Cluster::start(1, 2);
    let saved = cluster.folder().join("saved");
    succeeds(restored.folder(), &format!("restore --cluster cluster.toml --from {}", saved.display()));
    for space in [space, attach(restored.folder())] {
        for mebibyte in 0..DATA_MIB {
            let mut bytes = vec![0; MIB as usize];
            space.run(|section| section.read(Addr(SPACE_BASE + mebibyte * MIB), &mut bytes)).unwrap();
            assert!(bytes == bytes_of(mebibyte, 3), "mebibyte {mebibyte} differs");
        }
    }
    cluster.assert_none_died();
}

#[test]
fn more_data_than_memory_goes_through_a_folder_of_backups_while_it_is_written() {
    let start = || {
        let mut cluster = Cluster::create(3, 3, |_| ());
        cluster.set_node_args(&["--memory-limit", "40MiB", "--memory-budget", "16MiB", FAST_DISK]);
        cluster.start_all();
        cluster.wait_healthy();
        cluster
    };
    let source = start();
    let space = attach(source.folder());
    space.set_timeout(Duration::from_secs(120));
    for mebibyte in 0..DATA_MIB {
        space
            .run(|section| section.write(Addr(SPACE_BASE + mebibyte * MIB), &bytes_of(mebibyte, 0)))
            .unwrap();
    }
    count_up(&space);
    let mut rounds = 1;
    std::thread::scope(|scope| {
        let back_up = || succeeds(source.folder(), "backup --cluster cluster.toml --to saved");
        let backups = scope.spawn(move || [back_up(), back_up()]);
        while !backups.is_finished() {
            count_up(&space);
            rounds += 1;
        }
    });
    let saved = source.folder().join("saved");

    let target = start();
    let restore = format!("restore --cluster cluster.toml --from {}", saved.display());
    succeeds(target.folder(), &restore);
    let space = attach(target.folder());
    space.set_timeout(Duration::from_secs(120));
    let counts = Vec::from_iter((0..DATA_MIB).map(|mebibyte| {
        let mut bytes = vec![0; MIB as usize];
        space.run(|section| section.read(Addr(SPACE_BASE + mebibyte * MIB), &mut bytes)).unwrap();
        let count = i64::from_le_bytes(*bytes.first_chunk().unwrap());
        assert!(bytes == bytes_of(mebibyte, count), "mebibyte {mebibyte} differs");
        count
    }));
    let (first, last) = (counts[0], counts[counts.len() - 1]);
    let is_one_moment = counts.is_sorted_by(|a, b| a >= b) && first - last <= 1;
    assert!(is_one_moment && last >= 1 && first <= rounds, "{counts:?}");
}

fn anonymous_mib(pid: u32) -> u64 {
    let status = std::fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
    let (_, rest) = status.split_once("RssAnon:").unwrap();
    rest.split_whitespace().next().unwrap().parse::<u64>().unwrap() >> 10
}

/// A cgroup would kill them otherwise. Evictions and folds free memory all the time, and no count sees what the allocator keeps.
#[test]
fn nodes_with_cold_pages_stay_within_their_limit() {
    const LIMIT_MIB: u64 = 112;
    const THREADS: u64 = 12;
    const BLOCK: u64 = 64 << 10;
    const BLOCKS: u64 = 160 * MIB / BLOCK;
    let mut cluster = Cluster::create(3, 4, |_| ());
    let limit = format!("--memory-limit={LIMIT_MIB}MiB");
    cluster.set_node_args(&[&limit, "--memory-budget=48MiB", FAST_DISK]);
    cluster.start_all();
    cluster.wait_healthy();
    let space = attach(cluster.folder());
    space.set_timeout(Duration::from_secs(120));
    let pids = [0, 1, 2].map(|node| cluster.pid(node));
    let write = |block: u64| {
        let at = Addr(SPACE_BASE + block * BLOCK);
        space.run(|section| section.write(at, &[1; BLOCK as usize])).unwrap();
        pids.map(anonymous_mib).into_iter().max().unwrap()
    };
    let most_mib = std::thread::scope(|scope| {
        let write_some =
            |first| scope.spawn(move || (first..BLOCKS).step_by(THREADS as usize).map(write).max());
        let threads = Vec::from_iter((0..THREADS).map(write_some));
        threads.into_iter().filter_map(|thread| thread.join().unwrap()).max().unwrap()
    });
    assert!(most_mib <= LIMIT_MIB, "a node took {most_mib} MiB");
}

#[test]
fn nodes_with_cold_pages_stay_within_their_limit_under_many_threads() {
    const LIMIT_MIB: u64 = 80;
    let mut cluster = Cluster::create(3, 6, |_| ());
    let limit = format!("--memory-limit={LIMIT_MIB}MiB");
    cluster.set_node_args(&[&limit, "--memory-budget=16MiB", FAST_DISK]);
    cluster.start_all();
    cluster.wait_healthy();
    let (folder, pids) = (cluster.folder(), [0, 1, 2].map(|node| cluster.pid(node)));
    let rewrite = "bench rewrite --cluster cluster.toml --data 128MiB --threads 625 --seconds 4 --warmup 1";
    let mut most_mib = 0;
    std::thread::scope(|scope| {
        let load = scope.spawn(|| succeeds(folder, rewrite));
        while !load.is_finished() {
            most_mib = pids.map(anonymous_mib).into_iter().fold(most_mib, u64::max);
            std::thread::sleep(Duration::from_millis(20));
        }
    });
    holdfast_known::known_race("small-node-exceeds-limit", "a node took", || {
        assert!(most_mib <= LIMIT_MIB, "a node took {most_mib} MiB");
    });
}
