//! `holdfast run` on one machine. The freight solver's tests have it under Slurm.

mod copies;
mod folders;
mod saving;

use std::fs;
use std::io::{BufRead, BufReader};

use rustix::process::{Pid, Signal, kill_process};

use crate::*;

fn run(folder: &Path, options: &str, script: &str) -> Command {
    let mut command = command(folder, &format!("run --dir state {options} -- sh -c"));
    command.arg(script).env_remove("SLURM_JOB_ID");
    command
}

/// A run whose program waits for the end of its input, and the file that the program was given.
fn start(folder: &Path, options: &str) -> (Background, String) {
    start_script(folder, options, "echo $HOLDFAST_CLUSTER; exec cat")
}

fn start_script(folder: &Path, options: &str, script: &str) -> (Background, String) {
    let mut command = run(folder, options, script);
    let mut run = Background(command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap());
    let file = BufReader::new(run.0.stdout.as_mut().unwrap()).lines().next().expect("it starts").unwrap();
    (run, file)
}

/// A run in a new folder, whose counter stands at 1.
fn start_counting(options: &str) -> (tempfile::TempDir, Background) {
    let folder = tempfile::tempdir().unwrap();
    let (run, file) = start(folder.path(), options);
    count(&Space::attach(file).unwrap(), 1);
    (folder, run)
}

/// Adds to the counter in a whole run.
fn count_in_run(folder: &Path, options: &str, more: u64) -> u64 {
    let (mut run, file) = start(folder, options);
    let total = count(&Space::attach(file).unwrap(), more);
    assert!(run.0.wait().unwrap().success());
    total
}

/// The same, in a run that is killed before it can make a backup.
fn count_and_kill(folder: &Path, more: u64) -> u64 {
    let (run, file) = start(folder, "--disks disks");
    let total = count(&Space::attach(file).unwrap(), more);
    kill(run, folder);
    total
}

fn kill(run: Background, folder: &Path) {
    drop(run);
    let answers =
        || command(folder, "status --cluster state/cluster.toml").output().unwrap().status.success();
    eventually("the nodes are gone", || !answers());
}

fn nodes_of(run: &Background) -> Vec<Pid> {
    children_of(Pid::from_child(&run.0)).into_iter().flat_map(children_of).collect()
}

fn cluster_of(folder: &Path) -> std::path::PathBuf {
    fs::canonicalize(folder.join("state/cluster.toml")).unwrap()
}

pub fn shell(folder: &Path, line: &str) {
    assert!(Command::new("sh").args(["-ec", line]).current_dir(folder).status().unwrap().success());
}

#[track_caller]
fn assert_refused(folder: &Path, options: &str, advice: &str) {
    let output = run(folder, options, "echo started").output().unwrap();
    assert_contains(&String::from_utf8_lossy(&output.stderr), advice);
    assert_eq!((output.status.code(), &output.stdout[..]), (Some(1), &b""[..]));
}

#[test]
fn each_run_goes_on_from_the_last_and_never_from_an_older_state_unasked() {
    let folder = tempfile::tempdir().unwrap();
    let folder = folder.path();
    assert_eq!(count_in_run(folder, "", 1), 1);
    assert_eq!(count_and_kill(folder, 10), 11, "from the backup, since the disks are others");
    assert_eq!(count_and_kill(folder, 100), 111, "from the disks");

    fs::rename(folder.join("disks"), folder.join("unmounted")).unwrap();
    assert_refused(folder, "--disks disks --accept-loss", "state/run-1.backup");
    fs::remove_dir_all(folder.join("disks")).unwrap();
    fs::rename(folder.join("unmounted"), folder.join("disks")).unwrap();
    assert_eq!(count_and_kill(folder, 0), 111);

    assert_refused(folder, "--from state/run.json", "not a whole backup");
    assert_eq!(count_in_run(folder, "--from state/run-1.backup --space 16GiB", 0), 1);
    assert_eq!(fs::read_dir(folder.join("disks")).unwrap().count(), 1, "the later disks are kept");
    fs::remove_file(folder.join("state/run-5.backup")).unwrap();
    assert_refused(folder, "--disks others", "cannot read the backup");
    fails(folder, "up --dir state", "belongs to `holdfast run`");
    fs::remove_file(folder.join("state/run.json")).unwrap();
    assert_refused(folder, "", "no record");
}

#[test]
fn a_copy_of_the_folder_leaves_the_originals_disks_alone() {
    let folder = tempfile::tempdir().unwrap();
    let folder = folder.path();
    let (copy, same_disks) = (folder.join("copy"), format!("--disks {}/disks", folder.display()));
    count_in_run(folder, "--disks disks", 1);
    shell(folder, "mkdir copy; cp -a state copy");
    count_and_kill(folder, 10);
    assert_eq!(count_in_run(&copy, &same_disks, 100), 101);
    shell(folder, "rm -r copy/state; cp -a state copy");
    assert_refused(&copy, &same_disks, "was copied from");
    shell(folder, "rm -r state");
    assert_refused(&copy, &same_disks, "Only one folder can go on");
    assert_eq!(count_in_run(&copy, &format!("{same_disks} --accept-loss"), 0), 11, "it was only moved");
}

#[test]
fn so_does_a_copy_of_a_renamed_folder() {
    let (folder, run) = start_counting("--disks disks");
    let folder = folder.path();
    kill(run, folder);
    shell(folder, "mv state live; mkdir copy; cp -a live copy/state");
    assert_refused(&folder.join("copy"), "", "/live before that had saved");
    shell(folder, "mv live state");
    assert_eq!(count_in_run(folder, "", 0), 1);
}

#[test]
fn a_copy_of_the_folder_leaves_the_disks_of_a_moved_original_alone() {
    let folder = tempfile::tempdir().unwrap();
    let folder = folder.path();
    let (copy, moved) = (folder.join("copy"), folder.join("moved"));
    count_and_kill(folder, 1);
    shell(folder, "mkdir copy moved; cp -a state copy; mv state moved");
    assert_refused(&copy, "", "Only one folder can go on");
    count_and_kill(&moved, 10);
    for _ in 0..2 {
        assert_refused(&copy, "--disks others --accept-loss", "another copy of --dir");
    }
    assert_eq!(fs::read_dir(folder.join("disks")).unwrap().count(), 1, "the original's disks are gone");
    assert_eq!(count_in_run(&moved, "", 0), 11);
}

#[test]
fn so_does_a_saved_copy_at_the_originals_own_path() {
    let folder = tempfile::tempdir().unwrap();
    let folder = &folder.path().join("it's $a run-*");
    fs::create_dir(folder).unwrap();
    count_in_run(folder, "--disks disks", 1);
    shell(folder, "cp -a state saved");
    count_and_kill(folder, 10);
    shell(folder, "mv state original");
    // As if it had been copied while the second run was starting.
    let path = |name: &str| folder.join(name).join("run.json");
    let read = |name| serde_json::from_slice::<serde_json::Value>(&fs::read(path(name)).unwrap()).unwrap();
    let mut record = read("saved");
    record["marks"] = read("original")["marks"].take();
    fs::write(path("saved"), record.to_string()).unwrap();
    for options in ["--disks disks", "--disks others"] {
        shell(folder, "cp -a saved state");
        assert_eq!(count_in_run(folder, options, 100), 101);
        shell(folder, "rm -r state");
    }
    shell(folder, "mv original state");
    assert_eq!(count_in_run(folder, "--disks disks", 0), 11);
}

#[test]
fn a_start_that_was_cut_short_leaves_no_disks_behind() {
    let folder = tempfile::tempdir().unwrap();
    let folder = folder.path();
    count_in_run(folder, "--disks disks", 1);
    // All that a run has changed once it has started its nodes.
    let path = folder.join("state/run.json");
    let mut record: serde_json::Value = serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
    record["marks"].as_array_mut().unwrap().push("cut".into());
    fs::write(path, record.to_string()).unwrap();
    shell(folder, "cd disks/*; mv run-* run-cut");

    assert_eq!(count_in_run(folder, "--disks disks", 1), 2);
    assert_eq!(fs::read_dir(folder.join("disks")).unwrap().count(), 1, "the old disks are left");
}

#[test]
fn disks_that_were_put_back_give_way_to_the_newer_backup() {
    let folder = tempfile::tempdir().unwrap();
    let folder = folder.path();
    let cluster = || fs::canonicalize(folder.join("state/cluster.toml")).unwrap();
    count_in_run(folder, "--disks disks", 1);
    let first = cluster();
    shell(folder, "cp -a disks old");
    count_in_run(folder, "--disks disks", 10);
    assert_eq!(cluster(), first, "current disks are used");
    shell(folder, "rm -r disks; mv old disks");
    assert_eq!(count_in_run(folder, "--disks disks", 0), 11);
}

#[test]
fn only_a_killed_copy_is_started_again_and_only_so_often() {
    let folder = tempfile::tempdir().unwrap();
    let starts = |options, ending: &str| {
        let script = format!("echo $HOLDFAST_RANK/$HOLDFAST_COPIES; [ $HOLDFAST_RANK = 0 ] || {ending}");
        let output = run(folder.path(), options, &script).output().unwrap();
        let mut lines = Vec::from_iter(output.stdout.lines().map(Result::unwrap));
        lines.sort();
        (output.status.code().unwrap(), lines.join(" "))
    };
    assert_eq!(starts("--copies 2 --restarts 2", "kill -9 $$"), (137, "0/2 1/2 1/2 1/2".into()));
    assert_eq!(starts("--copies 2", "! mkdir once || kill -9 $$"), (0, "0/2 1/2 1/2".into()));
    assert_eq!(starts("--copies 2", "exit 7"), (7, "0/2 1/2".into()));
    fails(folder.path(), "run --dir other -- ./no-such-solver", "no program ./no-such-solver");
    assert!(!folder.path().join("other").exists());
}

/// As when its machine was cut off, and is back for the next job.
#[test]
fn a_program_of_an_earlier_run_cannot_write_and_none_can_give_orders() {
    let folder = tempfile::tempdir().unwrap();
    let folder = folder.path();
    let (first, granted) = start(folder, "");
    kill(first, folder);
    fs::copy(&granted, folder.join("old.toml")).unwrap();
    let (_run, file) = start(folder, "");
    assert!(Space::attach(granted).is_err(), "it would find a good key where its own was");
    assert_contains(&Space::attach(folder.join("old.toml")).err().unwrap().to_string(), "revoked");
    fails(folder, &format!("trust-disks on --cluster {file}"), "operator");
}

#[test]
fn a_run_follows_a_rotation_by_itself() {
    let folder = tempfile::tempdir().unwrap();
    let folder = folder.path();
    let cluster = || fs::canonicalize(folder.join("state/cluster.toml")).unwrap();
    let (mut run, file) = start(folder, "");
    let (first, space) = (cluster(), Space::attach(&file).unwrap());
    count(&space, 1);
    fs::copy(&file, folder.join("old.toml")).unwrap();
    succeeds(folder, "rotate --cluster state/cluster.toml");
    eventually("no old key is in use", || {
        command(folder, "rotate --finish --cluster state/cluster.toml").status().unwrap().success()
    });
    assert_contains(&Space::attach(folder.join("old.toml")).err().unwrap().to_string(), "retired");
    assert_eq!(count(&space, 1), 2);
    drop(space);
    assert!(run.0.wait().unwrap().success());
    assert_eq!((count_in_run(folder, "", 1), cluster()), (3, first));
}

#[test]
fn a_backup_that_fails_is_tried_again() {
    let folder = tempfile::tempdir().unwrap();
    let mut command = run(folder.path(), "", "touch ${HOLDFAST_CLUSTER%/*}/saving");
    let mut run = Background(command.stderr(Stdio::piped()).spawn().unwrap());
    let mut lines = BufReader::new(run.0.stderr.as_mut().unwrap()).lines();
    assert!(lines.any(|line| line.unwrap().contains("trying the backup again")));
    let file = fs::canonicalize(folder.path().join("state/cluster.toml")).unwrap();
    fs::remove_file(file.with_file_name("saving")).unwrap();
    assert_eq!(run.exit_code(), Some(0));
}

#[test]
fn nodes_that_have_just_ended_are_started_for_the_backup() {
    let folder = tempfile::tempdir().unwrap();
    let script = "for it in $(cat /proc/$PPID/task/$PPID/children); do [ $it = $$ ] || kill -9 $it; done";
    let output = run(folder.path(), "", script).output().unwrap();
    let said = String::from_utf8_lossy(&output.stderr);
    assert_contains(&said, "starting the nodes on");
    assert!(output.status.success(), "{said}");
}

#[test]
fn a_signal_stops_the_program_and_saves_the_space() {
    let folder = tempfile::tempdir().unwrap();
    let folder = folder.path();
    let (mut run, file) = start(folder, "--disks disks");
    count(&Space::attach(file).unwrap(), 5);
    assert_refused(folder, "", "already up");
    kill_process(Pid::from_child(&run.0), Signal::TERM).unwrap();
    assert_eq!(run.exit_code(), Some(75));
    assert_eq!(count_in_run(folder, "--disks others", 0), 5);
    assert_eq!(fs::read_dir(folder.join("disks")).unwrap().count(), 0, "the former cluster is deleted");
    assert!(!folder.join("state/run-1.backup").exists());
}

#[test]
fn a_new_cluster_is_large_enough_for_what_the_last_had_grown_to() {
    let folder = tempfile::tempdir().unwrap();
    let (mut run, file) = start(folder.path(), "--space 64MiB");
    succeeds(folder.path(), "grow --space 1GiB --cluster state/cluster.toml");
    count(&Space::attach(file).unwrap(), 1);
    assert!(run.0.wait().unwrap().success());
    assert_eq!(count_in_run(folder.path(), "--replicas 1", 1), 2);
}
