//! `holdfast chaos` on a small cluster, and its recorder and checker as commands of their own.

use std::fs;
use std::process::{Command, Output};
use std::sync::Mutex;

use holdfast_testbed::Cluster;

fn chaos() -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_holdfast"));
    command.arg("chaos");
    command
}

fn text(output: &Output) -> String {
    String::from_utf8_lossy(&[&output.stdout[..], &output.stderr].concat()).into_owned()
}

fn succeed(command: &mut Command) -> String {
    let output = command.output().unwrap();
    assert!(output.status.success(), "{}", text(&output));
    text(&output)
}

/// The time bounds assume that the machine has the cores for one cluster.
static MACHINE: Mutex<()> = Mutex::new(());

#[test]
fn the_promises_hold_with_cells_and_through_a_replacement() {
    let _alone = MACHINE.lock();
    let cluster = ["--nodes=6", "--cells=3", "--homes=6", "--computes=2", "--threads=4", "--think-ms=2"];
    let report = succeed(chaos().args(cluster).arg("--faults=pause-gateway,kill-relay,replace-node"));
    println!("{report}");
    assert!(report.contains("PASSED"));
}

#[test]
fn the_promises_hold_through_a_short_run() {
    let _alone = MACHINE.lock();
    let report = succeed(chaos().args([
        "--faults=kill-leader,kill-compute,cut-with-clients,old-disk,lose-majority,kill-all",
        "--nodes=5",
        "--homes=5",
        "--computes=2",
        "--threads=4",
        "--think-ms=2",
    ]));
    println!("{report}");
    assert!(report.contains("PASSED"));
}

#[test]
fn the_promises_hold_while_pages_are_cold() {
    let _alone = MACHINE.lock();
    let cluster = ["--cold", "--nodes=3", "--homes=3", "--computes=2", "--threads=4", "--think-ms=2"];
    let report = succeed(chaos().args(cluster).arg("--faults=kill-leader,old-disk,kill-all"));
    println!("{report}");
    assert!(report.contains("PASSED"));
}

#[test]
fn the_promises_hold_when_an_executor_or_a_caller_is_struck() {
    let _alone = MACHINE.lock();
    let cluster = ["--nodes=3", "--homes=3", "--computes=3", "--threads=4", "--think-ms=2"];
    let report = succeed(chaos().args(cluster).arg("--faults=kill-executor,pause-executor,kill-caller"));
    println!("{report}");
    assert!(report.contains("PASSED"));
}

#[test]
fn the_promises_hold_beside_a_hung_thread_and_timeouts_are_kept() {
    let _alone = MACHINE.lock();
    let cluster = ["--nodes=3", "--homes=3", "--computes=2", "--threads=4", "--think-ms=2"];
    let report = succeed(chaos().args(cluster).arg("--faults=hung-thread,short-timeout"));
    println!("{report}");
    assert!(report.contains("PASSED"));
}

#[test]
fn the_promises_hold_through_read_errors_and_damage_on_every_disk() {
    let _alone = MACHINE.lock();
    let cluster = ["--nodes=3", "--homes=3", "--computes=2", "--threads=4", "--think-ms=2"];
    let report = succeed(chaos().args(cluster).arg("--faults=read-errors,latent-damage"));
    println!("{report}");
    assert!(report.contains("PASSED"));
}

#[test]
fn the_promises_hold_through_the_operators_mistakes() {
    let _alone = MACHINE.lock();
    let cluster = ["--nodes=6", "--homes=6", "--computes=2", "--threads=4", "--think-ms=2"];
    let faults =
        "--faults=twin,wrong-start,other-history,unmounted-root,late-order,late-restore,removed-node";
    let report = succeed(chaos().args(cluster).arg(faults));
    println!("{report}");
    assert!(report.contains("PASSED"));
}

#[test]
fn the_promises_hold_while_a_machine_stays_away() {
    let _alone = MACHINE.lock();
    let cluster = ["--nodes=3", "--homes=3", "--computes=2", "--threads=4", "--think-ms=2"];
    let report = succeed(chaos().args(cluster).arg("--faults=dead-and-restart,dark-machine"));
    println!("{report}");
    assert!(report.contains("PASSED"));
}

#[test]
fn the_promises_hold_while_a_leader_is_out_of_reach() {
    let _alone = MACHINE.lock();
    let cluster = ["--nodes=3", "--homes=3", "--computes=2", "--threads=4", "--think-ms=2"];
    let faults = "--faults=closed-port,closed-to-programs,large-packets-in";
    assert!(succeed(chaos().args(cluster).arg(faults)).contains("PASSED"));
}

#[test]
fn programs_go_round_a_closed_port() {
    let _alone = MACHINE.lock();
    let cluster = ["--nodes=3", "--homes=3", "--computes=3", "--threads=4", "--think-ms=2"];
    assert!(
        succeed(chaos().args(cluster).arg("--faults=closed-to-one,closed-beside-dead")).contains("PASSED")
    );
}

#[test]
fn replicas_that_cannot_work_are_rebuilt_elsewhere() {
    let _alone = MACHINE.lock();
    let cluster = ["--nodes=6", "--homes=4", "--computes=2", "--threads=4", "--think-ms=2"];
    let faults = ["--faults=disk-stays-hung,up-for-moments", "--repair-after-s=6"];
    assert!(succeed(chaos().args(cluster).args(faults)).contains("PASSED"));
}

#[test]
fn records_made_by_hand_pass_only_when_complete() {
    let cluster = Cluster::start(3, 3);
    let dir = tempfile::tempdir().unwrap();
    for arguments in [["--process=1", "--seconds=3"], ["--process=2", "--seconds=0"]] {
        let mut record = chaos();
        record.args(["record", "--sync", "--threads=4", "--cluster"]).arg(cluster.cluster_file());
        succeed(record.args(arguments).arg("--dir").arg(dir.path()));
    }
    succeed(chaos().args(["check", "--clock-error-ms=1"]).arg(dir.path()));

    fs::remove_file(dir.path().join("p1.history")).unwrap();
    let output = chaos().arg("check").arg(dir.path()).output().unwrap();
    assert!(!output.status.success());
    assert!(text(&output).contains("not in the record") && text(&output).contains("EmptyRun"));
}
