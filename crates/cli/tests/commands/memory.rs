//! Nodes that the system refuses memory.

use std::alloc::{GlobalAlloc, Layout};
use std::fs::{self, File};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use holdfast::{Addr, SPACE_BASE};
use holdfast_testbed::Cluster;
use mimalloc::MiMalloc;
use rustix::process::{Pid, Resource, Rlimit, prlimit};

use crate::{Background, attach, eventually, succeeds, tied};

const DATA_MIB: u64 = 96;

/// Stores a word on each page of that mebibyte.
fn touch(space: &holdfast::Space, mebibyte: u64) -> holdfast::Result<()> {
    let addr = |page: u64| Addr(SPACE_BASE + (mebibyte << 20) + (page << 12));
    space.run(|section| (0..256).try_for_each(|page| section.write(addr(page), &[7; 8])))
}

fn stopped_node_with_data() -> Cluster {
    let mut cluster = Cluster::start(1, 2);
    let space = attach(cluster.folder());
    (1..=DATA_MIB).for_each(|mebibyte| touch(&space, mebibyte).unwrap());
    drop(space);
    cluster.kill_all();
    cluster
}

fn start_within(cluster: &Cluster, limit_mib: u64, options: &str) -> Background {
    let line = format!(
        "ulimit -c 0; ulimit -d {}; exec '{}' node --cluster cluster.toml --id 0 --dir '{}' {options}",
        limit_mib << 10,
        holdfast_testbed::binary().display(),
        cluster.dir(0).display()
    );
    let mut command = tied("sh");
    command.args(["-c", &line]).current_dir(cluster.folder());
    command.stderr(File::create(cluster.folder().join("said")).unwrap());
    Background(command.spawn().unwrap())
}

fn said(cluster: &Cluster) -> String {
    fs::read_to_string(cluster.folder().join("said")).unwrap()
}

/// The node exits, and says that it needs so many MiB.
fn await_need(cluster: &Cluster, node: &mut Background, words: &str) -> u64 {
    eventually("the node ends", || node.0.try_wait().unwrap().is_some());
    let (status, said) = (node.0.wait().unwrap(), said(cluster));
    assert_eq!(status.code(), Some(1), "{status}: {said}");
    let (_, rest) = said.split_once(words).unwrap_or_else(|| panic!("no figure in: {said}"));
    rest.split_once(" MiB").unwrap().0.parse().unwrap()
}

fn assert_serves_within(cluster: &Cluster, limit_mib: u64) {
    let _node = start_within(cluster, limit_mib, "");
    eventually("the node listens", || said(cluster).contains("listening"));
    let space = attach(cluster.folder());
    let mut word = [0; 8];
    space.run(|section| section.read(Addr(SPACE_BASE + (DATA_MIB << 20)), &mut word)).unwrap();
    assert_eq!(word, [7; 8]);
}

/// With a limit of its own that is too high, no count stops it before the system does.
#[test]
fn a_start_under_any_limit_that_is_too_low_says_how_much_it_needs_and_starts_with_that() {
    let cluster = stopped_node_with_data();
    let mut least_mib = u64::MAX;
    for options in ["", "--memory-limit 4GiB"] {
        for limit_mib in [64, 80, DATA_MIB] {
            let mut node = start_within(&cluster, limit_mib, options);
            least_mib = least_mib.min(await_need(&cluster, &mut node, "needs up to "));
        }
    }
    assert!(least_mib < 6 * DATA_MIB, "{least_mib}");
    assert_serves_within(&cluster, least_mib);
}

/// Among these are the limits that leave room for the data, and not for the threads.
#[test]
fn a_start_that_is_just_short_of_memory_says_how_much_it_needs() {
    let mut cluster = Cluster::start(1, 2);
    cluster.kill_all();
    for limit_mib in (16..).step_by(4) {
        let mut node = start_within(&cluster, limit_mib, "");
        let is_listening = || said(&cluster).contains("listening");
        eventually("it ends or listens", || is_listening() || node.0.try_wait().unwrap().is_some());
        if is_listening() {
            return;
        }
        let words = if said(&cluster).contains("even to weigh") { "It needs " } else { "needs up to " };
        assert!(await_need(&cluster, &mut node, words) > limit_mib);
    }
}

#[test]
fn a_running_node_that_is_refused_memory_says_how_much_it_needs() {
    let cluster = stopped_node_with_data();
    let mut node = start_within(&cluster, 2 * DATA_MIB + 64, "--memory-limit 4GiB");
    eventually("the node listens", || said(&cluster).contains("listening"));
    let space = attach(cluster.folder());
    let none = Rlimit { current: Some(64 << 20), maximum: Some(64 << 20) };
    prlimit(Some(Pid::from_child(&node.0)), Resource::Data, none).unwrap();
    // A write that is in doubt when the node ends would wait for it for ever.
    static HAS_ENDED: AtomicBool = AtomicBool::new(false);
    let mut mebibytes = (DATA_MIB + 1..1000).take_while(|_| !HAS_ENDED.load(Relaxed));
    std::thread::spawn(move || mebibytes.try_for_each(|mebibyte| touch(&space, mebibyte)));
    let needed_mib = await_need(&cluster, &mut node, "needs up to ");
    HAS_ENDED.store(true, Relaxed);
    assert_serves_within(&cluster, needed_mib);
}

/// A peer's restart makes it write its marker, on a new thread. The allocator has reserved enough, and is refused nothing.
#[test]
fn a_node_that_is_refused_memory_as_it_starts_a_thread_says_how_much_it_needs() {
    let mut cluster = Cluster::start(3, 2);
    cluster.kill(0);
    let mut node = start_within(&cluster, 8 << 10, "--memory-limit 4GiB");
    eventually("the node listens", || said(&cluster).contains("listening"));
    succeeds(cluster.folder(), "status --cluster cluster.toml --wait 60");
    let none = Rlimit { current: Some(64 << 20), maximum: Some(64 << 20) };
    prlimit(Some(Pid::from_child(&node.0)), Resource::Data, none).unwrap();
    cluster.kill(1);
    cluster.start_node(1);
    assert!(await_need(&cluster, &mut node, "needs up to ") > 64);
}

/// Each of a node's threads has such blocks, and no count sees what lies between them. Nothing else here uses the command's allocator.
#[test]
fn the_allocator_reserves_little_beside_large_blocks_of_many_sizes() {
    let layouts = (96..=512).step_by(32).map(|kib| Layout::array::<u8>(kib << 10).unwrap());
    // SAFETY: no layout is empty.
    let places = Vec::from_iter(layouts.clone().map(|layout| unsafe { MiMalloc.alloc(layout) }.addr()));
    let spanned_bytes = places.iter().max().unwrap() - places.iter().min().unwrap();
    let bytes: usize = layouts.map(|layout| layout.size()).sum();
    assert!(
        spanned_bytes < 2 * bytes,
        "{bytes} bytes are spread over {spanned_bytes}: was .cargo/config.toml read?"
    );
}
