//! `holdfast bench` as real processes on a real cluster: alone, side by side, in parts, killed, and cheated.

use std::io::{BufRead, BufReader};
use std::process::{Child, Command, Stdio};
use std::thread::sleep;
use std::time::Duration;

use holdfast::Space;
use holdfast_bench::rewrite::data::Data;
use holdfast_bench::rewrite::record::Sealed;
use holdfast_bench::runner::update;
use holdfast_bench::team::Part;
use holdfast_bench::team::cells::{get, put};
use holdfast_testbed::{Cluster, binary};
use serde_json::{Value, json};

struct Bench(Option<Child>);

impl Bench {
    fn start(cluster: &Cluster, words: &str) -> Bench {
        let mut command = Command::new(binary());
        command.arg("bench").args(words.split(' ')).args(["--threads", "8", "--json", "--cluster"]);
        command.arg(cluster.cluster_file()).current_dir(cluster.folder());
        Bench(Some(command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap()))
    }

    fn rewrite(cluster: &Cluster, words: &str) -> Bench {
        Bench::start(cluster, &format!("rewrite --data 8MiB {words}"))
    }

    /// Returns once it has been committing for a while.
    fn under_way(mut self) -> Bench {
        let log = BufReader::new(self.0.as_mut().unwrap().stderr.as_mut().unwrap());
        assert!(log.lines().any(|line| line.unwrap().starts_with("measuring")));
        sleep(Duration::from_millis(1_700));
        self
    }

    fn report(mut self, verified: bool) -> Value {
        let output = self.0.take().unwrap().wait_with_output().unwrap();
        let log = String::from_utf8_lossy(&output.stderr);
        let report: Value = serde_json::from_slice(&output.stdout).unwrap_or_else(|_| panic!("{log}"));
        assert_eq!((output.status.success(), &report["verified"]), (verified, &json!(verified)), "{report}");
        report
    }

    fn exact_report(self) -> Value {
        let report = self.report(true);
        assert!(report["verification"]["updates"]["exact"]["acknowledged"].as_u64() > Some(0), "{report}");
        assert_eq!(report["verification"]["balance"], "conserved");
        report
    }
}

/// As `kill -9`.
impl Drop for Bench {
    fn drop(&mut self) {
        if let Some(mut child) = self.0.take() {
            child.kill().and_then(|()| child.wait()).unwrap();
        }
    }
}

#[test]
fn every_variant_verifies_on_the_same_cluster() {
    let cluster = Cluster::start(3, 4);
    let report = Bench::rewrite(&cluster, "--seconds 1 --seed 1").exact_report();
    for name in "sections_per_s p50_ms p99_ms p999_ms max_ms longest_stall_ms tries_per_section".split(' ') {
        assert!(report[name].as_f64() > Some(0.0), "{name} in {report}");
    }
    // More runs than lanes, so that lanes and the runs' memory are reused.
    let variants =
        ["--whole-pages", "--hot-homes", "--zipf 0.5", "--rate 500", "--think-ms 5", "--warmup 0.1"];
    for variant in variants.iter().chain(&["--seed 1"; 3]) {
        Bench::rewrite(&cluster, &format!("--seconds 0.3 {variant}")).exact_report();
    }
    Bench::start(&cluster, "rewrite --data 3MiB --seconds 0.3").exact_report();
    Bench::start(&cluster, "counter --seconds 0.5").report(true);
    Bench::start(&cluster, "counter --seconds 0.5 --add").report(true);
}

#[test]
fn strangers_verify_side_by_side_and_account_for_one_that_is_killed() {
    let cluster = Cluster::start(3, 4);
    let start = |seconds| Bench::rewrite(&cluster, &format!("--seconds {seconds} --seed 1"));
    let (short, doomed, long) = (start(1), start(60), start(5));
    drop(doomed.under_way());
    short.exact_report();
    long.exact_report();
    let verifiers =
        [0, 1].map(|part| Bench::rewrite(&cluster, &format!("--verify-only --part {part}/2 --run v")));
    let [report, same] = verifiers.map(|verifier| verifier.report(true));
    assert_eq!(report, same);
    let unfinished = report["verification"]["unfinished_runs"].as_array().unwrap();
    assert!(unfinished.len() == 1 && unfinished[0]["updates"]["exact"].is_object(), "{report}");
}

#[test]
fn parts_merge_although_a_leader_dies_and_a_part_restarts() {
    let mut cluster = Cluster::start(3, 4);
    let leader = cluster.leader_of(0);
    let part = |cluster: &Cluster, index| {
        Bench::rewrite(cluster, &format!("--seconds 5 --part {index}/3 --run test --ledger ledgers"))
    };
    let (first, second, doomed) = (part(&cluster, 0), part(&cluster, 1), part(&cluster, 2));
    drop(doomed.under_way());
    cluster.kill(leader);
    let reborn = part(&cluster, 2);
    let report = first.exact_report();
    assert_eq!((&second.report(true), &reborn.report(true)), (&report, &report));
    let victims = report["victims"].as_array().unwrap();
    assert!(victims.iter().any(|victim| victim["part"] == 2 && victim["fate"] == "died"), "{report}");
    assert!(
        report["verification"]["updates"]["exact"]["recovered"].as_u64() <= Some(8),
        "one for each thread"
    );
}

#[test]
fn records_that_go_back_in_time_fail_the_run() {
    let cluster = Cluster::start(3, 4);
    let space = Space::attach(cluster.cluster_file()).unwrap();
    let hot_page = Data::open(&space, 8 << 20, Part::WHOLE).unwrap().addr_of(0);
    let old: [Sealed; 16] = update(&space, |section| get(section, hot_page)).unwrap();
    let bench = Bench::rewrite(&cluster, "--seconds 4").under_way();
    update(&space, |section| put(section, hot_page, &old)).unwrap();
    let problems = bench.report(false)["problems"].to_string();
    assert!(problems.contains("there in part") && problems.contains("balances"), "{problems}");
    Bench::rewrite(&cluster, "--verify-only").report(false);
}
