//! examples/port: a solver for one machine, and the same solver on a cluster.

use std::fs;
use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};

use holdfast_testbed::Cluster;

use crate::tools::{as_user, compile, in_repository, shell};

const ORDERS: &str = "200";

/// As `diff` prints them, with their signs. One that was only indented counts too.
fn changed_lines(options: &[&str]) -> Vec<String> {
    let mut diff = Command::new("diff");
    diff.current_dir(in_repository("examples/port")).args(options);
    diff.args(["--unchanged-line-format=", "--old-line-format=-%L", "--new-line-format=+%L"]);
    let output = diff.args(["local.cpp", "shared.cpp"]).output().unwrap();
    assert_eq!(output.status.code(), Some(1), "{output:?}");
    String::from_utf8(output.stdout).unwrap().lines().map(String::from).collect()
}

#[test]
fn the_port_changes_under_15_percent_of_the_lines_and_the_guide_shows_them() {
    let read = |path| fs::read_to_string(in_repository(path)).unwrap();
    let lines = read("examples/port/local.cpp").lines().filter(|line| !line.is_empty()).count();
    let changed = changed_lines(&[]);
    let [removed, added] =
        ['-', '+'].map(|sign| changed.iter().filter(|line| line.starts_with(sign)).count());
    assert!(
        lines >= 250 && removed.max(added) * 100 < lines * 15,
        "{removed} out and {added} in, of {lines}"
    );

    let guide = read("docs/guides/porting.md");
    let counts =
        format!("Of its {lines} lines that are not blank, the port takes out {removed} and puts in {added}");
    assert!(guide.contains(&counts), "{counts}");
    let diffs = guide.split("```diff\n").skip(1).map(|rest| rest.split_once("```").unwrap().0);
    let mut shown: Vec<_> = diffs.flat_map(str::lines).filter(|line| line.starts_with(['-', '+'])).collect();
    let mut changed = changed_lines(&["--ignore-all-space"]);
    shown.sort_unstable();
    changed.sort_unstable();
    assert_eq!(shown, changed);
}

#[test]
fn under_holdfast_run_the_solver_uses_the_runs_cluster_or_is_refused() {
    let cluster = Cluster::start(1, 1);
    std::os::unix::fs::symlink(".", cluster.folder().join("holdfast-local")).unwrap();
    compile(&cluster, "g++ -std=c++20", &in_repository("examples/port/shared.cpp"), "holdfast-plain");
    let as_copy = "HOLDFAST_RANK=0 HOLDFAST_CLUSTER=cluster.toml ./shared 5";
    shell(&cluster, as_copy);
    let said = shell(&cluster, &format!("! {as_copy} holdfast-local/cluster.toml 2>&1"));
    assert!(said.contains("Attach with the file that the variable HOLDFAST_CLUSTER names"), "{said}");
}

#[test]
fn the_ported_solver_finishes_its_plan_after_programs_and_nodes_were_killed() {
    solve_amid_kills(|source| source);
}

/// Then the threads of one process conflict too.
#[test]
fn so_it_does_without_its_mutex() {
    solve_amid_kills(|source| {
        assert!(source.contains("static inline std::mutex"));
        source.replace("static inline std::mutex", "static inline thread_local std::mutex")
    });
}

#[test]
fn so_it_does_with_the_guides_claims_in_place_of_its_lists() {
    solve_amid_kills(|source| {
        let guide = fs::read_to_string(in_repository("docs/guides/porting.md")).unwrap();
        let patch = guide.split_once("```patch\n").unwrap().1.split_once("```").unwrap().0;
        let edited = patch.split("@@\n").fold(source, |source, hunk| {
            let [old, new] = ['+', '-'].map(|other| {
                let lines = hunk.split_inclusive('\n').filter(|line| !line.starts_with(other));
                String::from_iter(lines.map(|line| &line[1..]))
            });
            assert_eq!(source.matches(&old).count(), 1, "{old}");
            source.replace(&old, &new)
        });
        assert!(!edited.contains("in_hand"));
        edited
    });
}

/// Each version audits its own plan. The miles depend on the threads' timing, but the customers' accounts do not.
fn solve_amid_kills(edit: fn(String) -> String) {
    let mut cluster = Cluster::start(3, 3);
    let edited = cluster.folder().join("shared.cpp");
    fs::write(&edited, edit(fs::read_to_string(in_repository("examples/port/shared.cpp")).unwrap())).unwrap();
    let [local, shared] =
        [(in_repository("examples/port/local.cpp"), "holdfast"), (edited, "holdfast-plain")]
            .map(|(source, package)| compile(&cluster, "g++ -std=c++20 -O2 -Wextra", &source, package));
    for node in 0..3 {
        let solvers = [(); 2].map(|()| {
            let mut solver = as_user(&cluster, &shared);
            solver.arg(ORDERS).arg(cluster.cluster_file()).stdout(Stdio::piped()).stderr(Stdio::piped());
            solver.spawn().unwrap()
        });
        let mut said = String::new();
        for mut solver in solvers {
            if said.is_empty() {
                BufReader::new(solver.stderr.as_mut().unwrap()).read_line(&mut said).unwrap();
                cluster.kill(node);
            }
            solver.kill().unwrap();
            assert_eq!(solver.wait_with_output().unwrap().stdout, [], "it was done before the kill");
        }
        assert!(said.ends_with(" searches\n"), "{said}");
        if node < 2 {
            cluster.start_node(node);
            cluster.wait_healthy();
        }
    }
    let [expected, found] = [local, shared].map(|solver| {
        let line = format!("'{}' {ORDERS} '{}'", solver.display(), cluster.cluster_file().display());
        shell(&cluster, &line)
            .lines()
            .filter(|line| line.ends_with(" kg"))
            .map(String::from)
            .collect::<Vec<_>>()
    });
    assert_eq!((found.len(), found), (4, expected));
}
