//! Folders that were copied, moved or renamed.

use holdfast_transport::ClusterFile;

use super::*;

#[test]
fn copies_of_a_saved_folder_run_beside_it_and_each_keeps_its_own_commits() {
    let folder = tempfile::tempdir().unwrap();
    let folder = folder.path();
    count_in_run(folder, "", 1);
    shell(folder, "mkdir plain linked; cp -a state plain; cp -al state linked");
    let folders = [(folder.into(), 10), (folder.join("plain"), 100), (folder.join("linked"), 1000)];
    let mut runs = folders.each_ref().map(|(folder, _)| start(folder, ""));
    let ids = runs.each_ref().map(|(_, file)| ClusterFile::load(file).unwrap().id);
    assert!(ids[0] != ids[1] && ids[0] != ids[2] && ids[1] != ids[2]);
    for ((_, file), (_, more)) in runs.iter().zip(&folders) {
        assert_eq!(count(&Space::attach(file).unwrap(), *more), 1 + more);
    }
    runs.iter_mut().for_each(|(run, _)| assert!(run.0.wait().unwrap().success()));
    for (folder, more) in &folders {
        assert_eq!(count_in_run(folder, "", 0), 1 + more);
    }
}

#[test]
fn a_copy_that_was_made_during_a_run_is_refused_even_once_the_original_is_gone() {
    let (folder, run) = start_counting("");
    let folder = folder.path();
    // It cannot know that this copy is whole.
    kill(run, folder);
    shell(folder, "mkdir copy; cp -a state copy");
    let copy = folder.join("copy");
    assert_refused(&copy, "", "parts of sections");
    shell(folder, "rm -r state");
    assert_refused(&copy, "", "add --accept-loss");
    assert_eq!(count_in_run(&copy, "--accept-loss", 0), 1);
}

#[test]
fn an_unsaved_folder_goes_on_although_another_has_taken_its_name() {
    let folder = tempfile::tempdir().unwrap();
    let folder = folder.path();
    count_and_kill(folder, 1);
    shell(folder, "mkdir renamed; mv state renamed");
    assert_eq!(count_in_run(folder, "--disks disks", 10), 10);
    assert_eq!(count_in_run(&folder.join("renamed"), "", 0), 1);
}

#[test]
fn a_folder_that_is_renamed_during_its_run_is_saved() {
    let (folder, mut run) = start_counting("");
    let folder = folder.path();
    shell(folder, "mkdir renamed; mv state renamed");
    assert!(run.0.wait().unwrap().success());
    assert_eq!(count_in_run(&folder.join("renamed"), "--disks others", 0), 1);
}

#[test]
fn down_in_a_hard_linked_copy_leaves_the_original_running() {
    let folder = tempfile::tempdir().unwrap();
    let folder = folder.path();
    let (mut run, _) = start(folder, "");
    shell(folder, "mkdir copy; cp -al state/up.pid state/.lock-* copy");
    assert_contains(&succeeds(folder, "down --dir copy"), "No cluster is up");
    assert!(run.0.wait().unwrap().success());
}

#[test]
fn a_copy_that_was_made_during_a_run_is_refused_in_the_originals_own_folder() {
    for (is_killed, put_back) in [
        (false, "rm -r state/*; cp -a copy/. state"),
        (false, "rm -r state/*; cp -a copy/* state"),
        (true, "cp -a copy/. state"),
    ] {
        let (folder, mut run) = start_counting("");
        let folder = folder.path();
        // Files may come and go under it.
        shell(folder, "cp -a state copy || true");
        if is_killed {
            let seal = |name: &str| fs::read(folder.join(name).join("holdfast.seal")).ok();
            eventually("the run has gone on", || seal("state") != seal("copy"));
            kill(run, folder);
        } else {
            assert!(run.0.wait().unwrap().success());
        }
        shell(folder, put_back);
        assert_refused(folder, "", "parts of sections");
        assert_refused(folder, "--from state/run.json", "not a whole backup");
        assert_refused(folder, "", "parts of sections");
    }
}

#[test]
fn a_copy_from_the_last_second_of_a_killed_run_is_refused_when_it_is_written_over_the_original() {
    let (folder, run) = start_counting("");
    let folder = folder.path();
    // That second lasts for as long as the run stands still, while its nodes go on.
    kill_process(Pid::from_child(&run.0), Signal::STOP).unwrap();
    shell(folder, "cp -a state copy || true");
    count(&attach(&folder.join("state")), 10);
    kill(run, folder);
    shell(folder, "cp -a copy/. state");
    let mut next = super::run(folder, "", "echo $HOLDFAST_CLUSTER; exec cat");
    let mut next = Background(next.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap());
    let file = BufReader::new(next.0.stdout.as_mut().unwrap()).lines().next();
    let found = file.map(|file| count(&Space::attach(file.unwrap()).unwrap(), 0));
    holdfast_known::known_race("last-second-copy-passes", "it goes on from the copy", || {
        assert!(found.is_none_or(|it| it == 11), "it goes on from the copy");
    });
}

#[test]
fn an_unsaved_folder_goes_on_after_its_files_were_touched_and_linked_to() {
    let (folder, run) = start_counting("");
    let folder = folder.path();
    kill(run, folder);
    shell(folder, "{ cp -al state linked; chmod -R go-rwx state; find state -exec touch -c {} +; } || true");
    assert_eq!(count_in_run(folder, "", 0), 1);
}

#[test]
fn a_rename_stops_no_node_and_one_that_dies_later_is_started_again() {
    for options in ["--disks disks", ""] {
        let (folder, mut run) = start_counting(options);
        let before = nodes_of(&run);
        shell(folder.path(), "mv state renamed");
        kill_process(before[0], Signal::KILL).unwrap();
        eventually("it has gone", || !nodes_of(&run).contains(&before[0]));
        succeeds(folder.path(), "status --cluster renamed/cluster.toml --wait 60");
        assert!(before[1..].iter().all(|node| nodes_of(&run).contains(node)));
        assert!(run.0.wait().unwrap().success());
        assert!(!folder.path().join("state").exists());
    }
}

#[test]
fn a_running_copy_can_attach_after_a_rename() {
    let folder = tempfile::tempdir().unwrap();
    let script = format!("mv state renamed; '{}' roots", holdfast_testbed::binary().display());
    assert!(run(folder.path(), "", &script).status().unwrap().success());
}

/// The record is given the copy's time of birth, as if `mkdir` had made both folders at once.
#[test]
fn a_copy_that_was_born_with_its_original_leaves_its_disks_alone() {
    for copying in ["cp -a", "cp -al"] {
        let folder = tempfile::tempdir().unwrap();
        let folder = folder.path();
        count_and_kill(folder, 1);
        shell(folder, &format!("mv state aside; {copying} aside state"));
        let path = folder.join("state/run.json");
        let mut record: serde_json::Value = serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
        record["cluster"]["born"] =
            serde_json::json!(fs::metadata(folder.join("state")).unwrap().created().ok());
        fs::remove_file(&path).unwrap();
        fs::write(path, record.to_string()).unwrap();
        assert_refused(folder, "--disks disks", "Only one folder can go on");
        shell(folder, "rm -r state; mv aside state");
        assert_eq!(count_in_run(folder, "--disks disks", 0), 1);
    }
}
