//! Nodes that replay their directories while they run, however small those are.

use holdfast_testbed::Cluster;

use crate::load::Load;
use crate::restarts::{Fault, LAP, take_copy};
use crate::{LOG_LIMIT_BYTES, NODES, cluster, wait_until};

const DEFERRED: &str = "replays while it runs";
const FAILED: &str = "starts again and replays first";

fn loaded_cluster() -> (Cluster, Load) {
    let mut cluster = cluster();
    cluster.set_node_args(&["--log-limit", &LOG_LIMIT_BYTES.to_string(), "--replay-first-bytes", "0"]);
    cluster.start_all();
    cluster.wait_healthy();
    let load = Load::start(&cluster);
    load.progress(LAP);
    (cluster, load)
}

#[test]
fn a_second_node_is_killed_as_soon_as_the_first_votes_and_then_all_are() {
    let (mut cluster, load) = loaded_cluster();
    let groups = cluster.layout().homes as usize + 1;
    for node in 0..NODES {
        cluster.kill(node);
        let seen = cluster.log(node).len();
        cluster.start_node(node);
        wait_until("it votes", || cluster.log(node)[seen..].matches("caught up").count() >= groups);
        assert!(cluster.log(node)[seen..].contains(DEFERRED));
        let second = (node + 1) % NODES;
        cluster.kill(second);
        load.progress(100);
        cluster.start_node(second);
        cluster.wait_healthy();
    }
    cluster.kill_all();
    cluster.start_all();
    load.progress(LAP);
    assert!((0..NODES).all(|node| !cluster.log(node).contains(FAILED)));
    load.finish(&mut cluster);
}

#[test]
fn damage_that_the_replay_finds_is_repaired_and_an_old_disk_catches_up() {
    let (mut cluster, load) = loaded_cluster();
    for (node, fault) in (0..).zip([Fault::DamagedCheckpoints, Fault::OldCopy, Fault::MissingSegment]) {
        take_copy(&cluster, node);
        load.progress(LAP);
        fault.strike(&mut cluster, node);
        cluster.start_node(node);
        cluster.wait_healthy();
    }
    assert!(cluster.log(0).contains(DEFERRED));
    cluster.kill_all();
    cluster.start_all();
    load.progress(20);
    load.finish(&mut cluster);
}
