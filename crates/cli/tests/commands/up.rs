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

/// The copy's nodes would wait for the ports, and serve the past once the original has stopped.
#[test]
fn a_copy_of_the_folder_does_not_pass_the_original_off_as_its_own() {
    let [original, copy] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let (_up, _) = Background::start(original.path(), "up --dir . --nodes 1", "Ctrl-C");
    let _down = DownOnDrop(copy.path());
    fs::copy(original.path().join("cluster.toml"), copy.path().join("cluster.toml")).unwrap();
    fails(copy.path(), "up --dir . --detach", "already running from another folder");
    assert!(pid_in(copy.path(), "node0").is_none());
}

/// As when `up` runs in a container, where its number is another process's on the host.
#[test]
fn down_signals_no_process_by_the_number_in_the_file() {
    let folder = tempfile::tempdir().unwrap();
    let (mut up, _) = Background::start(folder.path(), "up --dir . --nodes 1", "Ctrl-C");
    let mut bystander = Background(std::process::Command::new("sleep").arg("1000").spawn().unwrap());
    // In place, since an empty file would tell it to stop.
    let mut file = fs::File::options().write(true).open(folder.path().join("up.pid")).unwrap();
    std::io::Write::write_all(&mut file, format!("{:<16}", bystander.0.id()).as_bytes()).unwrap();
    let mut down = Background(command(folder.path(), "down --dir .").spawn().unwrap());
    eventually("the cluster has stopped", || {
        assert!(bystander.0.try_wait().unwrap().is_none(), "another process was killed");
        up.0.try_wait().unwrap().is_some()
    });
    assert!(down.0.wait().unwrap().success() && bystander.0.try_wait().unwrap().is_none());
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

#[test]
fn a_copy_of_a_stopped_cluster_gets_keys_of_its_own_and_one_of_a_running_cluster_is_refused() {
    let folder = tempfile::tempdir().unwrap();
    let folder = folder.path();
    let address = holdfast_admin::local::free_addresses(1).unwrap().remove(0).address;
    let line = format!("up --dir original --nodes 1 --port {}", address.rsplit_once(':').unwrap().1);
    let (_up, _) = Background::start(folder, &line, "Ctrl-C");
    count(&attach(&folder.join("original")), 1);
    // Files may come and go under it.
    crate::run::shell(folder, "cp -a original live || true");
    succeeds(folder, "down --dir original");
    fails(folder, "up --dir live", "parts of sections");

    crate::run::shell(folder, "cp -a original copy");
    let (_up, _) = Background::start(folder, "up --dir copy", "Ctrl-C");
    assert!(holdfast::Space::attach(folder.join("original/program.toml")).is_err());
    assert_eq!(count(&holdfast::Space::attach(folder.join("copy/program.toml")).unwrap(), 1), 2);
}

#[test]
fn a_folder_that_is_renamed_while_it_is_up_is_still_told_from_its_copies() {
    let folder = tempfile::tempdir().unwrap();
    let folder = folder.path();
    let (_up, _) = Background::start(folder, "up --dir first --nodes 1", "Ctrl-C");
    count(&attach(&folder.join("first")), 1);
    let node = pid_in(&folder.join("first"), "node0").unwrap();
    crate::run::shell(folder, "mv first renamed; cp -aT renamed first || true");
    let renamed = folder.join("renamed");
    count(&attach(&renamed), 0);
    assert!(is_running(&node));
    kill_process(node, Signal::KILL).unwrap();
    eventually("its node follows", || pid_in(&renamed, "node0").is_some_and(|pid| pid != node));
    succeeds(&renamed, "status --cluster cluster.toml --wait 60");
    count(&attach(&renamed), 1);
    succeeds(folder, "down --dir renamed");
    fails(folder, "up --dir first", "parts of sections");

    crate::run::shell(folder, "cp -a renamed whole; cp -aT first renamed");
    fails(folder, "up --dir renamed", "parts of sections");
    let (_up, _) = Background::start(folder, "up --dir whole", "Ctrl-C");
    assert_eq!(count(&attach(&folder.join("whole")), 0), 2);
}

#[test]
fn a_copy_of_a_renamed_folder_gets_keys_of_its_own() {
    let renames = [
        ("mv first live; cp -a live copy", "live", "copy"),
        ("mkdir far; mv first far/live; cp -a far/live copy", "far/live", "copy"),
    ];
    for (renaming, original, copy) in renames {
        let folder = tempfile::tempdir().unwrap();
        let folder = folder.path();
        let (_first, _) = Background::start(folder, "up --dir first --nodes 1", "Ctrl-C");
        succeeds(folder, "down --dir first");
        crate::run::shell(folder, renaming);
        let keys = |name: &str| fs::read(folder.join(name).join("program.toml")).unwrap();
        let before = keys(original);
        let (_copy, _) = Background::start(folder, &format!("up --dir {copy}"), "Ctrl-C");
        assert!(keys(copy) != before, "{renaming}");
        let (_original, _) = Background::start(folder, &format!("up --dir {original}"), "Ctrl-C");
        assert!(keys(original) == before, "{renaming}");
    }
}

#[test]
fn a_folder_that_is_put_back_beside_its_original_keeps_its_keys() {
    let folder = tempfile::tempdir().unwrap();
    let folder = folder.path();
    let (_first, _) = Background::start(folder, "up --dir state --nodes 1", "Ctrl-C");
    succeeds(folder, "down --dir state");
    crate::run::shell(folder, "mv state aside; cp -a aside state");
    let (_second, _) = Background::start(folder, "up --dir state", "Ctrl-C");
    assert_eq!(count(&attach(&folder.join("aside")), 1), 1);
}

#[test]
fn an_up_whose_folder_was_deleted_or_emptied_leaves_the_next_cluster_there_alone() {
    for deleting in ["state", "state/*"] {
        let folder = tempfile::tempdir().unwrap();
        let folder = folder.path();
        let (mut first, _) = Background::start(folder, "up --dir state --nodes 1", "Ctrl-C");
        // Files may come under it.
        crate::run::shell(folder, &format!("until rm -rf {deleting}; do :; done"));
        let (_second, _) = Background::start(folder, "up --dir state --nodes 1", "Ctrl-C");
        assert_eq!(first.exit_code(), Some(1));
        assert!(folder.join("state/node0/in-use").exists());
        assert_eq!(count(&attach(&folder.join("state")), 1), 1);
    }
}

/// `rsync` skips a file whose size and second are those that it has copied, and the nodes write in place.
#[test]
fn a_copy_in_which_any_file_is_not_the_originals_is_refused_by_its_name() {
    let folder = tempfile::tempdir().unwrap();
    let folder = folder.path();
    let original = folder.join("original");
    for copying in ["cp -a original earlier", "cp -a original whole"] {
        let (_up, _) = Background::start(folder, "up --dir original --nodes 1", "Ctrl-C");
        count(&attach(&original), 1);
        succeeds(folder, "down --dir original");
        crate::run::shell(folder, copying);
    }
    let refuses = |changing: &str, words: &str| {
        crate::run::shell(folder, &format!("rm -rf copy; cp -a original copy; {changing}"));
        for _ in 0..2 {
            fails(folder, "up --dir copy --detach", words);
        }
    };
    let _down = DownOnDrop(&folder.join("copy"));
    let mut skipped = 0;
    for file in fs::read_dir(original.join("node0")).unwrap() {
        let name = format!("node0/{}", file.unwrap().file_name().display());
        let earlier = fs::read(folder.join("earlier").join(&name));
        if earlier.is_ok_and(|it| it != fs::read(original.join(&name)).unwrap()) {
            refuses(&format!("cp earlier/{name} copy/{name}"), &format!("copy/{name} differs"));
            skipped += 1;
        }
        refuses(&format!("rm copy/{name}"), &format!("copy/{name} is missing"));
    }
    assert!(skipped > 0);
    refuses("rm copy/up.json copy/node0/log-*", "is missing");
    refuses("truncate -s 9 copy/up.digests-*", "is damaged");
    refuses("touch copy/node0/left-over", "copy/node0/left-over is not in the original");

    crate::run::shell(folder, "rm copy/up.digests-*; touch original/node0/left-over");
    for name in ["whole", "copy", "original"] {
        let (_up, _) = Background::start(folder, &format!("up --dir {name}"), "Ctrl-C");
        assert_eq!(count(&attach(&folder.join(name)), 0), 2);
    }
}

/// As on an overlay that was mounted again, under its old number.
#[test]
fn a_folder_that_has_only_its_time_of_birth_may_have_been_moved() {
    let folder = tempfile::tempdir().unwrap();
    let folder = folder.path();
    let (_first, _) = Background::start(folder, "up --dir first --nodes 1", "Ctrl-C");
    succeeds(folder, "down --dir first");
    let path = folder.join("first/up.json");
    let mut owner: serde_json::Value = serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
    if !owner["born"].is_null() {
        owner["inode"] = 1.into();
    }
    fs::write(path, owner.to_string()).unwrap();
    crate::run::shell(folder, "cp first/program.toml kept; mv first renamed");
    let (_second, _) = Background::start(folder, "up --dir renamed", "Ctrl-C");
    crate::run::shell(folder, "cmp kept renamed/program.toml");
}

#[test]
fn a_copy_runs_beside_its_original() {
    let folder = tempfile::tempdir().unwrap();
    let folder = folder.path();
    let address = holdfast_admin::local::free_addresses(1).unwrap().remove(0).address;
    let line = format!("up --dir original --nodes 1 --port {}", address.rsplit_once(':').unwrap().1);
    let (_first, _) = Background::start(folder, &line, "Ctrl-C");
    succeeds(folder, "down --dir original");
    crate::run::shell(folder, "cp -a original copy");
    let (_second, _) = Background::start(folder, &line, "Ctrl-C");
    let _down = DownOnDrop(&folder.join("copy"));
    succeeds(folder, "up --dir copy --detach");
}

#[test]
fn a_copy_gets_its_own_ports_however_soon_its_original_was_stopped() {
    let folder = tempfile::tempdir().unwrap();
    let folder = folder.path();
    let address = holdfast_admin::local::free_addresses(1).unwrap().remove(0).address;
    let taken = std::net::TcpListener::bind(address).unwrap();
    let line = format!("up --dir original --nodes 1 --port {}", taken.local_addr().unwrap().port());
    fails(folder, &line, "node 0 did not start");
    crate::run::shell(folder, "cp -a original copy");
    let _down = DownOnDrop(&folder.join("copy"));
    succeeds(folder, "up --dir copy --detach");
}

#[test]
fn copies_of_copies_have_their_own_addresses_and_keep_their_own_commits() {
    let folder = tempfile::tempdir().unwrap();
    let [original, copy, third] = ["original", "copy", "third"].map(|name| folder.path().join(name));
    let up =
        |dir: &Path| Background::start(folder.path(), &format!("up --dir {}", dir.display()), "Ctrl-C").0;
    for (from, copying) in [(&original, "cp -a original copy"), (&copy, "cp -al copy third")] {
        let _up = up(from);
        count(&attach(from), 1);
        succeeds(from, "down --dir .");
        crate::run::shell(folder.path(), copying);
    }
    let all = [(&third, 2, 1000), (&copy, 2, 100), (&original, 1, 10)];
    for round in 1..=2 {
        let _ups = all.map(|(dir, ..)| up(dir));
        for (dir, before, more) in all {
            let space = holdfast::Space::attach(dir.join("program.toml")).unwrap();
            assert_eq!(count(&space, more), before + round * more);
        }
        assert_ne!(status_json(&copy)["nodes"][0]["address"], status_json(&original)["nodes"][0]["address"]);
        all.iter().for_each(|(dir, ..)| _ = succeeds(dir, "down --dir ."));
    }
}

#[test]
fn a_folder_starts_although_another_program_has_taken_its_port() {
    let cluster = holdfast_testbed::Cluster::create(1, 1, |_| {});
    let _taken = std::net::TcpListener::bind(&cluster.layout().nodes[0].address).unwrap();
    let _down = DownOnDrop(cluster.folder());
    holdfast_known::known_issue("up-keeps-its-ports", "node 0 did not start", || {
        succeeds(cluster.folder(), "up --dir . --detach");
    });
}

#[test]
fn a_cluster_heals_and_is_saved_after_a_rename_of_the_folder_that_has_the_command() {
    for words in ["up --dir project/state", "run --dir project/state -- sleep 1000"] {
        let folder = tempfile::tempdir().unwrap();
        let folder = folder.path();
        crate::run::shell(
            folder,
            &format!("mkdir project; ln -s '{}' project/holdfast", holdfast_testbed::binary().display()),
        );
        let mut line = crate::tied(folder.join("project/holdfast"));
        line.args(words.split(' ')).current_dir(folder).env_remove("SLURM_JOB_ID");
        let parent = Background(line.spawn().unwrap());
        let serves =
            |name: &str| holdfast::Space::attach(folder.join(name).join("state/cluster.toml")).is_ok();
        // The second child of a run is its program.
        let has_started = || match words.starts_with("up") {
            true => folder.join("project/state/node0/in-use").exists(),
            false => crate::children_of(Pid::from_child(&parent.0)).len() == 2,
        };
        eventually("it serves", || has_started() && serves("project"));
        crate::run::shell(folder, "mv project renamed");
        let first_child = |&pid: &Pid| {
            let threads = fs::read_dir(format!("/proc/{pid}/task")).ok()?.flatten();
            let lists =
                String::from_iter(threads.flat_map(|it| fs::read_to_string(it.path().join("children"))));
            Pid::from_raw(lists.split(' ').next()?.parse().ok()?)
        };
        let node = std::iter::successors(Some(Pid::from_child(&parent.0)), first_child).last().unwrap();
        kill_process(node, Signal::KILL).unwrap();
        eventually("it has gone", || !is_running(&node));
        succeeds(folder, "status --cluster renamed/state/cluster.toml --wait 60");
        assert_contains(&succeeds(folder, "down --dir renamed/state"), "Stopped");
    }
}

/// The parent of a new cluster's only node.
fn start_machine(folder: &Path, options: &str) -> Background {
    let address = holdfast_admin::local::free_addresses(1).unwrap().remove(0).address;
    succeeds(folder, &format!("init --nodes {address} --replicas 1 --space 1GiB --out cluster.toml"));
    let mut line = command(folder, &format!("node --cluster cluster.toml --dir data {options}"));
    let parent = Background(line.env("XDG_STATE_HOME", "/dev/null").spawn().unwrap());
    succeeds(folder, "status --cluster cluster.toml --wait 60");
    parent
}

#[test]
fn a_jobs_nodes_outlast_every_signal_that_is_meant_for_its_program() {
    let folder = tempfile::tempdir().unwrap();
    let machine = start_machine(folder.path(), "--ignore-term");
    let parent = Pid::from_child(&machine.0);
    let node = crate::children_of(parent)[0];
    let signals = "USR1 USR2 ALRM XCPU QUIT HUP INT TERM 40";
    crate::run::shell(folder.path(), &format!("for it in {signals}; do kill -$it {parent} {node}; done"));
    count(&attach(folder.path()), 1);
    assert!(is_running(&parent) && is_running(&node));
}

#[test]
fn a_machines_only_node_is_started_again() {
    let folder = tempfile::tempdir().unwrap();
    let folder = folder.path();
    let parent = start_machine(folder, "");
    let nodes = || crate::children_of(Pid::from_child(&parent.0));
    let victim = nodes()[0];
    kill_process(victim, Signal::KILL).unwrap();
    eventually("it has a successor", || nodes().iter().any(|&it| it != victim));
    succeeds(folder, "status --cluster cluster.toml --wait 60");
}
