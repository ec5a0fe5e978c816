//! The end of a run, and the start of the next.

use std::thread;

use super::*;

/// Writes ever higher numbers with the operator's key, until that is refused. Returns the last that was confirmed.
fn write_until_refused(space: &Space, at: Addr) -> u64 {
    let write = |number: &u64| space.run(|section| section.write(at, &number.to_le_bytes()));
    let is_confirmed = |number: &u64| loop {
        match write(number) {
            Err(Error::Fenced) => {}
            outcome => break outcome.is_ok(),
        }
    };
    (1..).take_while(is_confirmed).last().unwrap_or(0)
}

#[test]
fn the_backup_has_every_commit_of_a_program_with_another_key_that_never_stops() {
    let folder = tempfile::tempdir().unwrap();
    let folder = folder.path();
    let (mut run, _) = start(folder, "--disks disks");
    let stranger = attach(&folder.join("state"));
    count(&stranger, 0);
    let at = stranger.run(|section| section.root_get("counter")).unwrap();
    let writer = thread::spawn(move || write_until_refused(&stranger, at));
    let reader = attach(&folder.join("state"));
    eventually("it has had a write confirmed", || {
        let mut bytes = [0; 8];
        reader.run_read_only(|section| section.read(at, &mut bytes)).is_ok() && u64::from_le_bytes(bytes) > 1
    });
    assert!(run.0.wait().unwrap().success());
    fs::remove_dir_all(folder.join("disks")).unwrap();
    let saved = count_in_run(folder, "", 0);
    let confirmed = writer.join().unwrap();
    assert!((confirmed..=confirmed + 1).contains(&saved), "{saved} of {confirmed}");
}

/// A run whose counter stands at 1 and whose program is ending. It runs this line in `folder` before each backup.
fn end_with_line_before_backup(folder: &Path, line: &str) -> Background {
    let real = holdfast_testbed::binary();
    std::os::unix::fs::symlink(real, folder.join("holdfast")).unwrap();
    let mut command = tied(folder.join("holdfast"));
    command.args(["run", "--dir", "state", "--", "sh", "-c", "touch begun; exec cat"]);
    command.current_dir(folder).env("REAL", real).env_remove("SLURM_JOB_ID").stdin(Stdio::piped());
    let mut run = Background(command.spawn().unwrap());
    eventually("its program runs", || folder.join("begun").exists());
    count(&attach(&folder.join("state")), 1);
    // The run takes its backup by its own path.
    let script = format!(r#"if [ $1 = backup ]; then {line}; fi; exec "$REAL" "$@""#);
    shell(folder, &format!("printf '%s\\n' '#!/bin/sh' '{script}' >slow; chmod +x slow; mv slow holdfast"));
    drop(run.0.stdin.take());
    run
}

#[test]
fn a_run_saves_its_own_folder_although_a_copy_takes_its_name_during_the_backup() {
    let folder = tempfile::tempdir().unwrap();
    let folder = folder.path();
    let mut run = end_with_line_before_backup(folder, "mkdir kept && mv state kept && cp -a kept/state .");
    assert_eq!(run.exit_code(), Some(0));
    succeeds(folder, "down --dir kept/state");
    fails(folder, "down --dir state", "was not saved");
    assert_eq!(count_in_run(&folder.join("kept"), "--disks others", 0), 1);
}

#[test]
fn no_program_can_attach_during_the_backup() {
    let folder = tempfile::tempdir().unwrap();
    let folder = folder.path();
    let mut run = end_with_line_before_backup(folder, "touch held; until [ -e go ]; do sleep 0.1; done");
    eventually("the backup has begun", || folder.join("held").exists());
    assert_contains(&Space::attach(folder.join("state/cluster.toml")).err().unwrap().to_string(), "closed");
    shell(folder, "touch go");
    assert_eq!(run.exit_code(), Some(0));
    assert_eq!(count_in_run(folder, "--disks others", 0), 1);
}

#[test]
fn saved_disks_serve_readers_and_no_writer_until_a_run_has_accepted_them() {
    let folder = tempfile::tempdir().unwrap();
    let folder = folder.path();
    count_in_run(folder, "--disks disks", 1);
    let data = fs::read_dir(folder.join("disks")).unwrap().next().unwrap().unwrap().path();
    let mut nodes = command(folder, "node --cluster state/cluster.toml --dir");
    let _nodes = Background(nodes.arg(data).env("XDG_STATE_HOME", "/dev/null").spawn().unwrap());
    let backs_up =
        || command(folder, "backup --cluster state/cluster.toml --out by-hand").status().unwrap().success();
    eventually("a backup is made", backs_up);
    assert_contains(&Space::attach(folder.join("state/cluster.toml")).err().unwrap().to_string(), "closed");
}

#[test]
fn disks_of_which_most_were_put_back_give_way_to_the_backup() {
    let folder = tempfile::tempdir().unwrap();
    let (folder, options) = (folder.path(), "--disks disks --nodes-per-machine 4");
    count_in_run(folder, options, 1);
    let first = cluster_of(folder);
    shell(folder, "cp -a disks/* old");
    count_in_run(folder, options, 10);
    shell(folder, "cd disks/*; for it in node1 node2 node3; do rm -r $it/*; cp -a ../../old/$it .; done");
    assert_eq!(count_in_run(folder, options, 0), 11);
    assert_ne!(cluster_of(folder), first);
}

#[test]
fn disks_from_before_a_run_that_was_killed_are_refused_however_often_they_are_tried() {
    for nodes in ["node0 node1 node2", "node1 node2"] {
        let folder = tempfile::tempdir().unwrap();
        let folder = folder.path();
        count_in_run(folder, "--disks disks", 1);
        shell(folder, "cp -a disks/* old");
        count_and_kill(folder, 10);
        shell(folder, &format!("cd disks/*; for it in {nodes}; do rm -r $it/*; cp -a ../../old/$it .; done"));
        (0..2).for_each(|_| assert_refused(folder, "--disks disks", "older than the last run's start"));
        let held = if nodes.contains("node0") { 1 } else { 11 };
        assert_eq!(count_in_run(folder, "--disks disks --accept-loss", 0), held);
    }
}

#[test]
fn the_next_run_takes_the_place_of_one_that_was_stopped_while_it_started_from_a_backup() {
    for signal in [Signal::TERM, Signal::KILL] {
        let folder = tempfile::tempdir().unwrap();
        let folder = folder.path();
        count_in_run(folder, "", 1);
        shell(folder, "cp state/run-1.backup first");
        count_in_run(folder, "", 10);
        let mut run = start_founding_with(folder, "--from first");
        kill_process(Pid::from_child(&run.0), signal).unwrap();
        assert_eq!(run.exit_code(), (signal == Signal::TERM).then_some(75));
        shell(folder, "mv first away");
        assert_refused(folder, "", "from.json");
        shell(folder, "mv away first");
        assert_eq!(count_in_run(folder, "", 100), 101);
        assert_eq!(count_in_run(folder, "", 0), 101);
    }
}

#[test]
fn a_stopped_start_from_a_backup_undoes_no_later_run() {
    let folder = tempfile::tempdir().unwrap();
    let folder = folder.path();
    count_in_run(folder, "", 1);
    shell(folder, "cp state/run-1.backup first; cp -a state before");
    count_in_run(folder, "", 10);
    let mut run = start_founding_with(folder, "--from first");
    kill_process(Pid::from_child(&run.0), Signal::TERM).unwrap();
    assert_eq!(run.exit_code(), Some(75));
    shell(folder, "cp state/from.json .");
    assert_eq!(count_in_run(folder, "", 100), 101);

    // As in a folder that was copied over an earlier copy.
    shell(folder, "cp from.json state");
    assert_eq!(count_in_run(folder, "", 0), 101);
    assert!(!folder.join("state/from.json").exists());

    shell(folder, "rm -r state; mv before state; cp from.json state");
    assert_refused(folder, "", "from another time or folder");
}

#[test]
fn a_folder_of_backups_that_was_purged_counts_as_missing() {
    let folder = tempfile::tempdir().unwrap();
    let folder = folder.path();
    count_in_run(folder, "", 1);
    shell(folder, "rm state/run-1.backup; mkdir -p state/run-1.backup/parts-1-0000000000000001");
    assert_refused(folder, "--space 16GiB", "add --accept-loss");
    assert_eq!(count_in_run(folder, "--space 16GiB --accept-loss", 0), 1);
}

#[test]
fn a_run_saves_after_node_0_was_removed() {
    let (folder, mut run) = start_counting("--nodes-per-machine 4");
    let folder = folder.path();
    succeeds(folder, "remove --cluster state/cluster.toml --id 0");
    assert!(run.0.wait().unwrap().success());
    assert_eq!(count_in_run(folder, "", 1), 2);
}

#[test]
fn a_backup_that_has_the_next_ones_name_is_kept() {
    let folder = tempfile::tempdir().unwrap();
    let folder = folder.path();
    count_in_run(folder, "", 1);
    shell(folder, "cp state/run-1.backup state/run-2.backup");
    assert_eq!(count_in_run(folder, "--from state/run-2.backup", 1), 2);
    shell(folder, "cmp state/run-1.backup state/run-2.backup");
    assert_eq!(count_in_run(folder, "--disks others", 0), 2);
}

#[test]
fn down_has_a_status_of_its_own_and_fails_unless_the_space_is_saved() {
    let folder = tempfile::tempdir().unwrap();
    let folder = folder.path();
    let (mut run, _) = start(folder, "");
    succeeds(folder, "down --dir state");
    assert_eq!(run.exit_code(), Some(76));
    let (run, _) = start(folder, "");
    kill_process(Pid::from_child(&run.0), Signal::STOP).unwrap();
    thread::scope(|scope| {
        scope.spawn(|| fails(folder, "down --dir state", "was not saved"));
        eventually("it has asked", || fs::read(folder.join("state/up.pid")).unwrap().is_empty());
        drop(run);
    });
    fails(folder, "down --dir state", "was not saved");
}

#[test]
fn a_node_that_somebody_else_has_stopped_is_started_again() {
    let folder = tempfile::tempdir().unwrap();
    let (run, _) = start(folder.path(), "");
    let nodes = || nodes_of(&run);
    let before = nodes();
    kill_process(before[0], Signal::TERM).unwrap();
    eventually("it has a successor", || nodes().iter().any(|it| !before.contains(it)));
}

/// A run that is founding a cluster, and gets no further.
fn start_founding(folder: &Path) -> Background {
    start_founding_with(folder, "")
}

fn start_founding_with(folder: &Path, options: &str) -> Background {
    // This stands in for `sync`, which the run calls once it has marked the disks.
    shell(
        folder,
        r#"mkdir bin disks; printf '#!/bin/sh\ntouch marked; while [ -e /proc/$PPID/exe ]; do sleep 0.1; done\n' >bin/sync; chmod +x bin/sync"#,
    );
    let path = format!("{}/bin:{}", folder.display(), std::env::var("PATH").unwrap());
    let founding = Background(
        run(folder, &format!("--disks disks {options}"), "true").env("PATH", path).spawn().unwrap(),
    );
    eventually("it has marked the disks", || folder.join("marked").exists());
    founding
}

#[test]
fn a_run_that_is_stopped_during_its_start_has_the_status_of_any_other_stop() {
    for code in [75, 76] {
        let folder = tempfile::tempdir().unwrap();
        let folder = folder.path();
        count_in_run(folder, "", 1);
        let mut run = start_founding(folder);
        match code {
            75 => kill_process(Pid::from_child(&run.0), Signal::TERM).unwrap(),
            _ => _ = succeeds(folder, "down --dir state"),
        }
        assert_eq!(run.exit_code(), Some(code));
        assert_eq!(count_in_run(folder, "", 0), 1);
    }
}

#[test]
fn a_run_that_is_killed_while_it_founds_a_cluster_leaves_nothing_behind() {
    let folder = tempfile::tempdir().unwrap();
    let folder = folder.path();
    drop(start_founding(folder));
    count_in_run(folder, "--disks disks", 1);
    shell(folder, "[ $(ls -d disks/* state/cluster-* | wc -l) = 2 ]");
}

/// As after two of four machines were lost, one at a time. Here the silent half has never run, which is quicker to stage.
#[test]
fn a_cluster_that_serves_with_half_of_its_nodes_is_saved() {
    let (folder, mut run) = start_counting("");
    let folder = folder.path();
    let absent = holdfast_admin::local::free_addresses(3).unwrap().into_iter().map(|it| it.address);
    succeeds(
        folder,
        &format!("add --cluster state/cluster.toml --no-wait --nodes {}", Vec::from_iter(absent).join(",")),
    );
    assert!(run.0.wait().unwrap().success());
    assert_eq!(count_in_run(folder, "--disks others", 0), 1);
}

#[test]
fn a_large_space_is_saved_by_the_nodes_into_a_folder() {
    let folder = tempfile::tempdir().unwrap();
    let folder = folder.path();
    let (mut run, file) = start(folder, "");
    let block = crate::backup_folders::fill(&Space::attach(file).unwrap(), 80);
    assert!(run.0.wait().unwrap().success() && folder.join("state/run-1.backup/point-1").exists());

    let (mut run, file) = start(folder, "--space 16GiB");
    crate::backup_folders::assert_filled(&Space::attach(file).unwrap(), block, 80);
    assert!(run.0.wait().unwrap().success() && !folder.join("state/run-1.backup").exists());
    succeeds(folder, "restore --from state/run-2.backup --check");
}
