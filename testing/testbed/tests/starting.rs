//! How the testbed starts its nodes. These have a process of their own, since one counts its forks.

use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};
use std::{env, fs, thread};

use holdfast_testbed::Cluster;

const IS_DOOMED: &str = "HOLDFAST_TEST_DOOMED";
const PATIENCE: Duration = Duration::from_secs(60);

#[test]
fn starting_nodes_does_not_fork_the_tests_process() {
    static FORKS: AtomicUsize = AtomicUsize::new(0);
    extern "C" fn count() {
        FORKS.fetch_add(1, Relaxed);
    }
    // SAFETY: the handler only adds to a number.
    assert_eq!(unsafe { libc::pthread_atfork(Some(count), None, None) }, 0);
    let _cluster = Cluster::start(3, 1);
    assert_eq!(FORKS.load(Relaxed), 0);
}

#[test]
fn a_node_ends_with_a_test_that_is_killed() {
    if env::var_os(IS_DOOMED).is_some() {
        let cluster = Cluster::start(1, 1);
        eprint!("node {}", fs::read_to_string(cluster.dir(0).with_extension("pid")).unwrap());
        return thread::sleep(PATIENCE);
    }
    let folder = tempfile::tempdir().unwrap();
    let mut doomed = Command::new(env::current_exe().unwrap());
    doomed.args(["a_node_ends_with", "--nocapture"]).env(IS_DOOMED, "1").env("TMPDIR", folder.path());
    let mut doomed = doomed.stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(doomed.stderr.take().unwrap()).lines().map_while(Result::ok);
    let node = lines.find_map(|line| line.strip_prefix("node ").map(String::from)).unwrap();
    // One that has ended has no program, even before it is waited for.
    let is_running = || fs::read_link(format!("/proc/{node}/exe")).is_ok();
    assert!(is_running());
    doomed.kill().unwrap();
    doomed.wait().unwrap();
    let killed_at = Instant::now();
    while is_running() {
        assert!(killed_at.elapsed() < PATIENCE, "node {node} has outlived its test");
        thread::sleep(Duration::from_millis(10));
    }
}
