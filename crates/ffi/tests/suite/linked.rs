//! The benchmarks of `bench/linked` verify a sound run, and notice each fault that is planted in one.

use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::process::{Command, Output, Stdio};
use std::sync::OnceLock;
use std::time::Duration;

use holdfast_testbed::Cluster;

use crate::tools::{as_user, in_repository, prefix, succeed};

const QUEUES: &str = "queues --data 1MiB";

fn programs() -> &'static Path {
    static PROGRAMS: OnceLock<PathBuf> = OnceLock::new();
    PROGRAMS.get_or_init(|| {
        let folder = prefix().join("linked");
        // Each test may be a process of its own. The first builds them.
        let mut make = Command::new("flock");
        make.arg(prefix())
            .args(["make", "-j4", "-C"])
            .arg(in_repository("bench/linked"))
            .env_remove("MAKEFLAGS");
        make.env("PKG_CONFIG_PATH", prefix().join("lib/pkgconfig"))
            .env("CXXFLAGS", "-O1 -Wall -Wextra -Werror");
        succeed(make.env("OUT", &folder));
        folder
    })
}

/// `line` is a program and its flags, which override those here.
fn benchmark(cluster: &Cluster, line: &str) -> Command {
    let mut words = line.split(' ');
    let mut command = as_user(cluster, programs().join(words.next().unwrap()));
    command.arg("--cluster").arg(cluster.cluster_file());
    command.args(["--threads", "4", "--warmup", "0", "--seconds", "1"]).args(words);
    command.stdout(Stdio::piped());
    command
}

fn assert_verified(output: &Output) -> String {
    let report = String::from_utf8_lossy(&output.stdout);
    assert!(output.status.success() && report.contains(r#""verified":true"#), "{output:?}");
    assert!(report.contains(r#""leaks":"checked""#), "{report}");
    report.into()
}

/// A sound run, and then one with the fault, on the same data.
fn assert_notices(line: &str, plant: &str, complaint: &str) {
    let cluster = Cluster::start(1, 2);
    assert_verified(&benchmark(&cluster, line).output().unwrap());
    let output = benchmark(&cluster, line).args(["--plant", plant]).output().unwrap();
    let report = String::from_utf8_lossy(&output.stdout);
    assert!(output.status.code() == Some(1) && report.contains(complaint), "{line}, {plant}: {output:?}");
}

#[test]
fn a_lost_or_doubled_update_or_a_wrong_result_shows_in_its_receipt() {
    assert_notices(QUEUES, "lost", "an update is lost");
    assert_notices(QUEUES, "doubled", "an update is doubled");
    assert_notices(QUEUES, "wrong-result", "not that of its committed try");
}

#[test]
fn data_that_disagrees_with_the_receipts_shows_in_every_workload() {
    const COMPLAINT: &str = "the data is not what the updates made of it";
    assert_notices(QUEUES, "lost-data", COMPLAINT);
    assert_notices("queues --one --any-truck --calls --entries 500 --data 1MiB", "doubled-data", COMPLAINT);
    assert_notices("orders --calls --entries 500", "doubled-data", COMPLAINT);
    assert_notices("timers --calls --entries 500", "doubled-data", COMPLAINT);
    // So small that changes reach the root, and so large that the check is split into subtrees.
    assert_notices("trees --entries 30", "doubled-data", COMPLAINT);
    assert_notices("trees --entries 17000", "lost-data", COMPLAINT);
}

#[test]
fn a_leak_shows() {
    assert_notices(QUEUES, "leak", "a block has leaked");
}

#[test]
fn the_updates_of_a_part_that_is_killed_are_accounted_for() {
    let cluster = Cluster::start(1, 2);
    let start = |part| {
        let mut command = benchmark(&cluster, QUEUES);
        command.args(["--calls", "--seconds", "12", "--run", "test", "--part", part]);
        command.stderr(Stdio::piped()).spawn().unwrap()
    };
    let survivor = start("0/2");
    let mut victim = start("1/2");
    let mut said = BufReader::new(victim.stderr.take().unwrap()).lines();
    assert!(said.any(|line| line.unwrap().starts_with("measuring")));
    std::thread::sleep(Duration::from_secs(3));
    victim.kill().unwrap();
    victim.wait().unwrap();
    let restarted = start("1/2");
    for part in [survivor, restarted] {
        let report = assert_verified(&part.wait_with_output().unwrap());
        assert!(report.contains(r#""fate":"died""#), "{report}");
    }
}
