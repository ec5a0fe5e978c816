//! Nodes come back with the same command line, whatever has become of their directories.

use std::os::unix::net::UnixDatagram;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;
use std::{fs, thread};

use holdfast::Error;
use holdfast_node::{Ending, Options, Server};
use holdfast_storage::{RealDisk, inspect};
use holdfast_testbed::Cluster;
use holdfast_wire::message::{decode, encode};
use holdfast_wire::note::Note;
use xxhash_rust::xxh3::xxh3_64;

use crate::load::{Load, SECTION_BYTES};
use crate::{LOG_LIMIT_BYTES, NODES, files, running_cluster, wait_until};

/// Enough sections for every group to be checkpointed, and the log before that to be trimmed.
pub const LAP: u64 = LOG_LIMIT_BYTES / SECTION_BYTES;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fault {
    Empty,
    OldCopy,
    DamagedLog,
    MissingSegment,
    DamagedCheckpoints,
}

impl Fault {
    /// Kills the node and spoils its directory.
    pub fn strike(self, cluster: &mut Cluster, node: u32) {
        cluster.kill(node);
        let dir = cluster.dir(node);
        match self {
            Fault::Empty => return cluster.wipe(node),
            Fault::OldCopy => {
                fs::remove_dir_all(&dir).unwrap();
                return fs::rename(dir.with_extension("old"), &dir).unwrap();
            }
            Fault::DamagedLog => files(&dir, "log").iter().for_each(|path| scribble(path)),
            Fault::MissingSegment => remove_segments(&dir),
            Fault::DamagedCheckpoints => files(&dir, "checkpoint").iter().for_each(|path| scribble(path)),
        }
        assert!(!is_sound(&dir), "the fault hit nothing");
    }
}

/// The last full segment has records of every busy group, so its loss must be noticed by itself. The third goes too, needed or not.
fn remove_segments(dir: &Path) {
    let segments = files(dir, "log");
    // A spare is empty, or was last written a lap ago.
    let used = (0..segments.len()).filter(|&nth| fs::read(&segments[nth]).unwrap().starts_with(b"RECS"));
    let head = used.max_by_key(|&nth| segments[nth].metadata().unwrap().modified().unwrap()).unwrap();
    fs::remove_file(&segments[head - 1]).unwrap();
    assert!(!is_sound(dir), "a missing segment went unnoticed");
    if head - 1 != 2 {
        fs::remove_file(&segments[2]).unwrap();
    }
}

/// Overwrites two blocks in the middle.
fn scribble(path: &Path) {
    let mut bytes = fs::read(path).unwrap();
    let middle = bytes.len() / 2;
    bytes[middle..].iter_mut().take(8192).for_each(|byte| *byte ^= 0x55);
    fs::write(path, bytes).unwrap();
}

fn is_sound(dir: &Path) -> bool {
    inspect(RealDisk::open_read_only(dir).unwrap()).unwrap().is_sound()
}

/// Copies the directory of a node that goes on living.
pub fn take_copy(cluster: &Cluster, node: u32) {
    let copy = cluster.dir(node).with_extension("old");
    fs::create_dir(&copy).unwrap();
    cluster.pause(node);
    for path in files(&cluster.dir(node), "") {
        // A rename that was under way may still take a file away, as it may from any backup.
        let _ = fs::copy(&path, copy.join(path.file_name().unwrap()));
    }
    cluster.resume(node);
}

/// The fault strikes each node in turn under load, so in the end all data has passed through a repair. Then
/// all restart, to show that the repairs reached the disks.
fn every_node_is_repaired(fault: Fault) {
    let mut cluster = running_cluster();
    let load = Load::start(&cluster);
    for node in 0..NODES {
        take_copy(&cluster, node);
        load.progress(LAP);
        fault.strike(&mut cluster, node);
        load.progress(20);
        cluster.start_node(node);
        cluster.wait_healthy();
    }
    cluster.kill_all();
    assert!((0..NODES).all(|node| is_sound(&cluster.dir(node))));
    cluster.start_all();
    load.progress(20);
    load.finish(&mut cluster);
}

/// Only nodes 0 and 1 have the last sections. Node 0 loses them, and with node 2 it makes a majority.
fn the_only_good_copy_is_waited_for(fault: Fault) {
    let mut cluster = running_cluster();
    let mut load = Load::start(&cluster);
    load.progress(LAP);
    take_copy(&cluster, 0);
    cluster.wait_healthy();
    cluster.kill(2);
    load.progress(100);
    load.pause();
    cluster.kill(1);
    fault.strike(&mut cluster, 0);

    cluster.start_node(0);
    cluster.start_node(2);
    assert!(matches!(load.check(&cluster, Duration::from_secs(3)), Err(Error::Unavailable(_))));
    cluster.start_node(1);
    if fault == Fault::Empty {
        // Node 1's disk might be old, and node 0's only unmounted.
        cluster.wait_for("the groups to wait for node 0", |status| status.awaited == [0]);
        let mut word = std::process::Command::new(holdfast_testbed::binary());
        word.args(["give-up", "--id", "0", "--accept-loss", "--cluster"]).arg(cluster.cluster_file());
        assert!(word.status().unwrap().success());
    }
    load.finish(&mut cluster);
}

macro_rules! for_each_fault {
    ($($name:ident: $fault:ident),*) => {$(
        mod $name {
            #[test]
            fn every_node_is_repaired() {
                super::every_node_is_repaired(super::Fault::$fault);
            }

            #[test]
            fn the_only_good_copy_is_waited_for() {
                super::the_only_good_copy_is_waited_for(super::Fault::$fault);
            }
        }
    )*};
}

for_each_fault! {
    empty: Empty,
    old_copy: OldCopy,
    damaged_log: DamagedLog,
    missing_segment: MissingSegment,
    damaged_checkpoints: DamagedCheckpoints
}

#[test]
fn the_whole_cluster_restarts_under_load() {
    let mut cluster = running_cluster();
    let load = Load::start(&cluster);
    for sections in [20, LAP / 3, LAP] {
        load.progress(sections);
        cluster.kill_all();
        cluster.start_all();
    }
    load.finish(&mut cluster);
}

#[test]
fn the_disk_stays_bounded_under_load() {
    let mut cluster = running_cluster();
    let load = Load::start(&cluster);
    for _ in 0..10 {
        load.progress(LAP);
        for node in 0..NODES {
            let paths = files(&cluster.dir(node), "");
            let bytes: u64 =
                paths.iter().filter_map(|path| path.metadata().ok()).map(|file| file.len()).sum();
            // The limit, the spares, 2 MiB of data, and slack for a checkpoint that is late.
            assert!(bytes < 3 * LOG_LIMIT_BYTES, "node {node} holds {bytes} bytes");
        }
    }
    load.finish(&mut cluster);
}

/// The node runs in this process, so that a socket can stand in for the kernel.
#[test]
fn a_node_starts_afresh_when_the_kernel_announces_a_new_generation() {
    let cluster = Cluster::create(1, 1, |layout| layout.replicas = 1);
    let options = Options {
        cluster_file: cluster.cluster_file().into(),
        id: 0,
        dir: cluster.dir(0),
        marker_dir: None,
        is_first_start: false,
        copy_to: None,
        memory_limit_bytes: None,
        memory_budget_bytes: None,
        log_limit_bytes: None,
        only_weighs: false,
        replay_first_bytes: holdfast_node::REPLAY_FIRST_BYTES,
        least_reads_per_s: None,
        evicts_all: false,
        spare_memory: || (),
        return_memory: || (),
    };
    let mut server = Server::start(options).unwrap();
    let (kernel, log) = UnixDatagram::pair().unwrap();
    log.set_nonblocking(true).unwrap();
    server.take_kernel_log_from(log.into());
    kernel.send(b"5,9,902,-;random: crng reseeded due to virtual machine fork\n").unwrap();
    let stop = Arc::new(AtomicBool::new(false));
    let at_last = stop.clone();
    thread::spawn(move || {
        thread::sleep(Duration::from_secs(60));
        at_last.store(true, Ordering::Relaxed);
    });
    assert_eq!(server.serve(&stop).unwrap(), Ending::Restart);
}

fn last_start(cluster: &Cluster, node: u32) -> u64 {
    decode::<Note>(&fs::read(cluster.marker(node)).unwrap()).unwrap().0.last_start
}

#[test]
fn a_members_marker_follows_a_peers_restart() {
    let mut cluster = running_cluster();
    let before = last_start(&cluster, 0);
    cluster.kill(1);
    cluster.start_node(1);
    wait_until("the marker knows of the start", || last_start(&cluster, 0) > before);
}

/// Node 1's marker knows of a start far beyond the logs, as it would if both directories had been put back. Its note lacks
/// its second file, so the next start writes it again, with what the marker knows.
#[test]
fn a_pair_that_was_put_back_on_purpose_bears_the_next_restart() {
    const FAR: u64 = 1 << 20;
    let mut cluster = Cluster::start_with(2, 1, |layout| layout.replicas = 2);
    cluster.kill_all();
    let (marker, _) = decode::<Note>(&fs::read(cluster.marker(1)).unwrap()).unwrap();
    let mut bytes = Vec::new();
    encode(&Note { last_start: FAR, ..marker }, &mut bytes);
    bytes.extend(xxh3_64(&bytes).to_le_bytes());
    fs::write(cluster.marker(1), bytes).unwrap();
    fs::remove_file(cluster.dir(1).join("note.copy")).unwrap();

    cluster.start_all();
    cluster.wait_healthy();
    wait_until("the marker has gone back", || last_start(&cluster, 1) < FAR);
    cluster.kill(1);
    cluster.wait_for("node 0 to step down", |status| status.root.leader.is_none());
    cluster.start_node(1);
    cluster.wait_healthy();
}
