use std::fs;
use std::path::Path;

use rustix::process::{Pid, Signal, kill_process};

use crate::{Background, assert_contains, attach, command, count, eventually, fails, status_json, succeeds};

fn pid_in(folder: &Path, name: &str) -> Option<Pid> {
    Pid::from_raw(fs::read_to_string(folder.join(format!("{name}.pid"))).ok()?.trim().parse().ok()?)
}

fn all_pids(folder: &Path) -> [Pid; 4] {
    ["up", "node0", "node1", "node2"].map(|name| pid_in(folder, name).unwrap())
}

/// An orphan that has ended may stay a zombie, where nothing reaps it.
fn is_running(pid: &Pid) -> bool {
    fs::read_to_string(format!("/proc/{}/stat", pid.as_raw_nonzero()))
        .is_ok_and(|stat| !stat.contains(") Z "))
}

/// A detached cluster outlives even a test that fails.
struct DownOnDrop<'a>(&'a Path);

impl Drop for DownOnDrop<'_> {
    fn drop(&mut self) {
        let _ = command(self.0, "down --dir .").output();
    }
}

#[test]
fn a_detached_cluster_heals_stops_and_keeps_its_data() {
    let folder = tempfile::tempdir().unwrap();
    let (folder, _down) = (folder.path(), DownOnDrop(folder.path()));
    assert_contains(&succeeds(folder, "up --dir . --detach"), "HEALTHY");
    count(&attach(folder), 41);
    fails(folder, "up --dir . --detach", "already up");

    let victim = pid_in(folder, "node1").unwrap();
    kill_process(victim, Signal::KILL).unwrap();
    eventually("it is started again", || pid_in(folder, "node1").is_some_and(|pid| pid != victim));
    eventually("it is healthy", || status_json(folder)["healthy"] == true);

    let [supervisor, nodes @ ..] = all_pids(folder);
    assert_contains(&succeeds(folder, "down --dir ."), "Stopped");
    assert!(!nodes.iter().any(is_running));
    eventually("their parent is gone", || !is_running(&supervisor));
    assert_contains(&succeeds(folder, "down --dir ."), "No cluster is up");

    fails(folder, "up --dir . --nodes 5", "another shape");
    succeeds(folder, "up --dir . --detach");
    assert_eq!(count(&attach(folder), 1), 42);
}

#[test]
fn nothing_is_left_running_however_it_ends() {
    let folder = tempfile::tempdir().unwrap();
    for signal in [Signal::INT, Signal::KILL] {
        let (mut up, _) = Background::start(folder.path(), "up --dir .", "Ctrl-C");
        let pids = all_pids(folder.path());
        assert!(pids.iter().all(is_running));
        kill_process(pids[0], signal).unwrap();
        assert_eq!(up.0.wait().unwrap().success(), signal == Signal::INT);
        eventually("the nodes are gone", || !pids.iter().any(is_running));
    }
}
