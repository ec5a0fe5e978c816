//! With the operator's promise of honest disks, a majority goes on by itself, under load.

use std::fs;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};

use holdfast_testbed::Cluster;
use holdfast_transport::ClusterFile;
use holdfast_wire::NodeId;
use holdfast_wire::space::RUN_BYTES;

use crate::*;

const THREADS: usize = 4;
/// Each section adds to a word in so many runs, and so on every home.
const RUNS: u64 = 16;
/// Written beforehand, so that a rebuild takes a while.
const BALLAST_MIB: u64 = 32;

/// Each thread's sections that were acknowledged.
type Tallies = [AtomicU64; THREADS];

/// Sections may fail meanwhile. Each that was acknowledged must be there, and none in part.
fn under_load(folder: &Path, meanwhile: impl FnOnce(&Tallies)) {
    let space = &attach(folder);
    let base = space.run(|section| section.alloc(((1 + BALLAST_MIB) << 20) as usize, Addr(0))).unwrap();
    for mib in 1..=BALLAST_MIB {
        space.run(|section| section.write(Addr(base.0 + (mib << 20)), &vec![1; 1 << 20])).unwrap();
    }
    let words = |thread: usize| (0..RUNS).map(move |run| Addr(base.0 + run * RUN_BYTES + 64 * thread as u64));
    let (tallies, stop) = (&Tallies::default(), &AtomicBool::new(false));
    let work = |thread: usize| {
        let mut allowed = 0..=0;
        while !stop.load(Relaxed) {
            let outcome = space.run(|section| {
                let mut counts = Vec::new();
                for addr in words(thread) {
                    let mut bytes = [0; 8];
                    section.read(addr, &mut bytes)?;
                    counts.push(u64::from_le_bytes(bytes));
                    section.write(addr, &(u64::from_le_bytes(bytes) + 1).to_le_bytes())?;
                }
                Ok(counts)
            });
            match outcome {
                Ok(counts) => {
                    assert!(
                        counts.iter().all(|it| *it == counts[0] && allowed.contains(it)),
                        "{counts:?}, {allowed:?}"
                    );
                    allowed = counts[0] + 1..=counts[0] + 1;
                    tallies[thread].fetch_add(1, Relaxed);
                }
                Err(Error::Unknown) => allowed = *allowed.start()..=allowed.end() + 1,
                Err(Error::Unavailable(_) | Error::Fenced) => {}
                Err(error) => panic!("{error}"),
            }
        }
    };
    std::thread::scope(|scope| {
        for thread in 0..THREADS {
            scope.spawn(move || work(thread));
        }
        let result = catch_unwind(AssertUnwindSafe(|| meanwhile(tallies)));
        stop.store(true, Relaxed);
        result.unwrap_or_else(|panic| resume_unwind(panic));
    });
}

/// Until each thread has committed a section that it began after this call.
fn await_progress(tallies: &Tallies, after: &str) {
    let began = Instant::now();
    let before = tallies.each_ref().map(|it| it.load(Relaxed));
    eventually(&format!("the job goes on after {after}"), || {
        tallies.iter().zip(before).all(|(now, before)| now.load(Relaxed) > before + 1)
    });
    println!("{after}: the job went on in {:.1?}", began.elapsed());
}

fn lose_power(cluster: &mut Cluster, dark: Option<NodeId>) {
    cluster.kill_all();
    let nodes = 0..cluster.layout().nodes.len() as NodeId;
    nodes.filter(|&node| Some(node) != dark).for_each(|node| cluster.start_node(node));
}

fn three_events_need_no_operator(nodes: u32) {
    let mut cluster = Cluster::start_with(nodes, nodes.min(6), |layout| layout.timing.repair_ms = 5000);
    let folder = cluster.folder().to_owned();
    succeeds(&folder, "trust-disks on --cluster cluster.toml");
    under_load(&folder, |tallies| {
        let dark = cluster.wait_healthy().homes[0].replicas[0];
        lose_power(&mut cluster, Some(dark));
        await_progress(tallies, "a power loss with one machine dark");
        cluster.start_node(dark);

        let replicas = cluster.wait_healthy().homes[0].replicas.clone();
        cluster.kill(replicas[1]);
        await_progress(tallies, "a death");
        cluster.start_node(replicas[2]);
        await_progress(tallies, "a reboot beside a dead machine");
        cluster.start_node(replicas[1]);

        // Three nodes have no spare, so there the rebuild is that of an empty disk.
        let lost = cluster.wait_healthy().homes[0].replicas[0];
        let dark = (nodes > 3).then_some(lost);
        cluster.wipe(lost);
        let sign = if dark.is_some() { "reconfiguring" } else { "caught up" };
        let signs =
            |cluster: &Cluster| (0..nodes).map(|node| cluster.log(node).matches(sign).count()).sum::<usize>();
        let before = signs(&cluster);
        if dark.is_none() {
            cluster.start_node(lost);
        }
        eventually("the rebuild begins", || signs(&cluster) > before);
        lose_power(&mut cluster, dark);
        await_progress(tallies, "a power loss during a rebuild");
        cluster.start_node(lost);
        cluster.wait_healthy();
        await_progress(tallies, "the last machine's return");
    });
}

#[test]
fn three_nodes_need_no_operator() {
    three_events_need_no_operator(3);
}

#[test]
fn five_nodes_need_no_operator() {
    three_events_need_no_operator(5);
}

#[test]
fn twelve_nodes_need_no_operator() {
    three_events_need_no_operator(12);
}

#[test]
fn a_promise_from_the_founding_can_be_withdrawn_and_status_then_names_it() {
    let mut cluster = Cluster::create(3, 1, |_| {});
    let folder = cluster.folder().to_owned();
    ClusterFile::load(cluster.cluster_file()).unwrap().trusting_disks().save(cluster.cluster_file()).unwrap();
    cluster.start_all();
    cluster.wait_for("trusted disks", |status| status.healthy && status.trusts_disks);
    assert_eq!(count(&attach(&folder), 7), 7);

    cluster.kill(2);
    fails(&folder, "trust-disks off --cluster cluster.toml --timeout 1", "has yet to log it");
    cluster.start_node(2);
    assert_contains(&succeeds(&folder, "trust-disks off --cluster cluster.toml"), "not trusted");
    lose_power(&mut cluster, Some(2));
    let status = cluster.wait_for("the groups to wait", |status| status.awaited == [2]);
    assert_contains(&status.to_string(), "holdfast trust-disks on");
    cluster.start_node(2);
    assert!(!cluster.wait_healthy().trusts_disks);
    assert_eq!(count(&attach(&folder), 1), 8);
}

#[test]
fn init_records_the_promise_and_an_edit_of_it_is_refused() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("cluster.toml");
    for flag in ["", "--trust-disks"] {
        succeeds(
            folder.path(),
            &format!(
                "init --nodes 127.0.0.1:1 --replicas 1 --homes 1 --space 1GiB --out cluster.toml {flag}"
            ),
        );
        assert_eq!(ClusterFile::load(&path).unwrap().founds_trusting_disks(), !flag.is_empty());
    }
    fs::write(&path, fs::read_to_string(&path).unwrap().replace("at_founding = \"", "at_founding = \"no"))
        .unwrap();
    assert_contains(&ClusterFile::load(&path).unwrap_err().to_string(), "holdfast trust-disks");
}
