//! A node refuses a directory that is not its own, harms nothing, and stops cleanly when asked.

use std::path::Path;
use std::process::{Command, Stdio};

use holdfast_testbed::{Cluster, NodeState, binary};
use rustix::process::{Pid, Signal, kill_process};

use crate::load::Load;
use crate::{cluster, running_cluster};

/// For a node whose exit is under test.
pub fn node_command(cluster: &Cluster, id: u32, dir: &Path) -> Command {
    // The node must not outlive a test that fails.
    let mut command = Command::new("setpriv");
    command.args(["--pdeathsig", "KILL"]).arg(binary());
    command.args(["node", "--id", &id.to_string(), "--cluster"]).arg(cluster.cluster_file());
    command.arg("--dir").arg(dir).stderr(Stdio::piped());
    command
}

#[track_caller]
fn assert_refused(mut command: Command, words: &str) {
    let output = command.output().unwrap();
    let error = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.code() == Some(1) && error.contains(words), "{}: {error}", output.status);
}

#[test]
fn a_wrong_directory_is_refused_and_nothing_is_lost() {
    let (mut ours, theirs) = (running_cluster(), cluster());
    let load = Load::start(&ours);
    load.progress(100);
    let dir = ours.dir(0);
    assert_refused(node_command(&ours, 0, &dir), "another process is using the directory");
    assert_refused(node_command(&ours, 0, &ours.folder().join("second")), "the port is in use");

    ours.kill(0);
    assert_refused(node_command(&theirs, 0, &dir), "belongs to another cluster");
    assert_refused(node_command(&ours, 1, &dir), "belongs to node 0, not node 1: use --id 0");
    assert_refused(node_command(&ours, 9, &dir), "there is no node 9");
    assert_refused(node_command(&ours, 0, ours.cluster_file()), "Check the path");
    assert!(Command::new(binary()).args(["inspect", "--dir"]).arg(&dir).output().unwrap().status.success());
    ours.start_node(0);
    load.finish(&mut ours);
}

#[test]
fn sigterm_and_sigint_stop_a_node_cleanly() {
    let mut cluster = running_cluster();
    let load = Load::start(&cluster);
    cluster.kill(0);
    for signal in [Signal::TERM, Signal::INT] {
        let node = node_command(&cluster, 0, &cluster.dir(0)).spawn().unwrap();
        cluster.wait_for("node 0", |status| status.nodes[0].state == NodeState::Up);
        load.progress(20);
        kill_process(Pid::from_child(&node), signal).unwrap();
        assert!(node.wait_with_output().unwrap().status.success());
    }
    cluster.start_node(0);
    load.finish(&mut cluster);
}
