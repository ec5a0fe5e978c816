//! The copies of the program: their input, their keys and their ends.

use super::*;

const KILLED_ONCE: &str = "if mkdir once; then head -c $BYTES >/dev/null; kill -9 $$; fi; cksum";

/// Runs the line in a shell, with `RUN` for a run of the script.
fn in_shell(folder: &Path, line: &str, script: &str) -> Output {
    let mut shell = tied("sh");
    shell.args(["-c", &line.replace("RUN", r#""$0" run --dir state -- sh -c "$1""#)]);
    shell.arg(holdfast_testbed::binary()).arg(script);
    shell.current_dir(folder).env_remove("SLURM_JOB_ID").output().unwrap()
}

#[test]
fn a_restarted_copy_gets_its_whole_input_again() {
    for line in ["BYTES=100000 RUN <input", "cat input | BYTES=10 RUN", "cat input | BYTES=3000000 RUN"] {
        let folder = tempfile::tempdir().unwrap();
        shell(folder.path(), "seq 1000000 >input; cksum <input >sum");
        let output = in_shell(folder.path(), line, KILLED_ONCE);
        assert!(output.status.success(), "{output:?}");
        assert_eq!(output.stdout, fs::read(folder.path().join("sum")).unwrap(), "{line}");
    }
}

#[test]
fn a_file_is_left_where_a_restarted_copy_has_stopped_reading() {
    let folder = tempfile::tempdir().unwrap();
    let script = "read a; ! mkdir once || kill -9 $$; read b; echo got $a $b";
    let output = in_shell(folder.path(), "seq 4 >input; { RUN; cat; } <input", script);
    assert_eq!(output.stdout, b"got 1 2\n3\n4\n");
}

#[test]
fn under_nohup_a_hang_up_stops_neither_the_run_nor_its_program() {
    let folder = tempfile::tempdir().unwrap();
    let output = in_shell(folder.path(), "nohup RUN", "kill -HUP $PPID $$; sleep 1; echo done");
    assert_eq!((output.status.code(), &output.stdout[..]), (Some(0), &b"done\n"[..]));
}

#[test]
fn a_run_ends_although_its_parent_has_left_sigchld_ignored() {
    let folder = tempfile::tempdir().unwrap();
    let output = in_shell(folder.path(), "timeout -s KILL 90 env --ignore-signal=CHLD RUN", "exit 7");
    assert_eq!(output.status.code(), Some(7));
}

#[test]
fn a_long_pipe_is_passed_on_whole_and_never_in_part_to_a_restarted_copy() {
    let folder = tempfile::tempdir().unwrap();
    let line = "head -c 100000000 /dev/zero | BYTES=90000000 RUN";
    assert_eq!(in_shell(folder.path(), line, "wc -c").stdout, b"100000000\n");
    let output = in_shell(folder.path(), line, KILLED_ONCE);
    assert_contains(&String::from_utf8_lossy(&output.stderr), "cannot be read again");
    assert_eq!((output.status.code(), &output.stdout[..]), (Some(137), &b""[..]));
}

#[test]
fn what_a_copy_leaves_in_a_short_pipe_stays_there() {
    let folder = tempfile::tempdir().unwrap();
    let output = in_shell(folder.path(), "seq 3 | { RUN; cat; }", "read line; echo got $line");
    assert_eq!(output.stdout, b"got 1\n2\n3\n");
}

#[test]
fn a_high_status_is_the_programs_own_unless_a_shell_gives_it_for_a_kill() {
    let folder = tempfile::tempdir().unwrap();
    for (code, starts) in [(150, 1), (130, 1), (137, 2)] {
        let output = run(folder.path(), "--restarts 1", &format!("echo; exit {code}")).output().unwrap();
        assert_eq!((output.status.code(), output.stdout.len()), (Some(code), starts));
    }
}

#[test]
fn a_copys_predecessor_is_shut_out_before_it_starts() {
    let folder = tempfile::tempdir().unwrap();
    let script =
        "[ -e old.toml ] || { cp $HOLDFAST_CLUSTER old.toml; kill -9 $$; }; echo $HOLDFAST_CLUSTER; exec cat";
    let (_run, file) = start_script(folder.path(), "", script);
    assert_contains(&Space::attach(folder.path().join("old.toml")).err().unwrap().to_string(), "revoked");
    assert_eq!(count(&Space::attach(file).unwrap(), 1), 1);
}

#[test]
fn a_copy_that_is_killed_again_before_it_reads_leaves_its_successor_the_whole_pipe() {
    let folder = tempfile::tempdir().unwrap();
    let script =
        "if mkdir 1; then read line; kill -9 $$; elif mkdir 2; then sleep 1; kill -9 $$; fi; head -n 2";
    assert_eq!(
        in_shell(
            folder.path(),
            "{ seq 9; while echo; do sleep 0.1; done; } | timeout -s KILL 90 RUN",
            script
        )
        .stdout,
        b"1\n2\n"
    );
}

#[test]
fn input_that_comes_after_the_copys_last_read_is_left_for_others() {
    let folder = tempfile::tempdir().unwrap();
    let line =
        "{ echo 1; until [ -e read ]; do sleep 0.1; done; echo 2; touch sent; } | { RUN; touch read; cat; }";
    let script = "read line; touch read; until [ -e sent ]; do sleep 0.1; done; sleep 0.5";
    assert_eq!(in_shell(folder.path(), line, script).stdout, b"2\n");
}
