//! Real nodes whose disks are emptied, rolled back, damaged, filled or broken, under a load that checks itself.

mod devices;
mod directories;
mod everywhere;
mod load;
mod replays;
mod restarts;

use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use holdfast_testbed::Cluster;

const NODES: u32 = 3;
const LOG_LIMIT_BYTES: u64 = 8 << 20;

/// A cluster that is not yet started, with a log so short that checkpoints come every few hundred sections.
fn cluster() -> Cluster {
    let mut cluster = Cluster::create(NODES, 3, |_| {});
    cluster.set_node_args(&["--log-limit", &LOG_LIMIT_BYTES.to_string()]);
    cluster
}

fn running_cluster() -> Cluster {
    let mut cluster = cluster();
    cluster.start_all();
    cluster.wait_healthy();
    cluster
}

fn files(dir: &Path, prefix: &str) -> Vec<PathBuf> {
    let entries = fs::read_dir(dir).unwrap().map(Result::unwrap);
    let matching = entries.filter(|entry| entry.file_name().to_string_lossy().starts_with(prefix));
    let mut paths: Vec<_> = matching.map(|entry| entry.path()).collect();
    paths.sort();
    paths
}

#[track_caller]
fn wait_until(what: &str, mut holds: impl FnMut() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(60);
    while !holds() {
        assert!(Instant::now() < deadline, "gave up waiting until {what}");
        std::thread::sleep(Duration::from_millis(10));
    }
}
