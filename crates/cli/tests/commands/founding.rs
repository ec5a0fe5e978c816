//! A cluster file founds one cluster, once, and a node runs only where its data and its address are.

use std::fs;
use std::time::SystemTime;

use holdfast_admin::local::free_addresses;
use holdfast_testbed::{Cluster, GroupState, Status};
use holdfast_transport::ClusterFile;
use holdfast_wire::NodeId;

use crate::*;

/// Waits until the nodes have either found that they cannot go on, or have gone on.
fn assert_none_is_founded(cluster: &mut Cluster) {
    let status =
        cluster.wait_for("a verdict", |it| it.root.leader.is_some() || it.root.state == GroupState::Lost);
    assert!(status.root.leader.is_none() && status.emptied, "there is a second cluster:\n{status:#}");
    assert_contains(&status.verdict(), "holdfast init");
}

#[test]
fn nodes_whose_volumes_did_not_mount_found_nothing() {
    let mut cluster = Cluster::start(3, 3);
    count(&attach(cluster.folder()), 7);
    cluster.kill_all();
    let dirs = [0, 1, 2].map(|node| (cluster.dir(node), cluster.dir(node).with_extension("aside")));
    dirs.iter().for_each(|(dir, aside)| fs::rename(dir, aside).unwrap());
    cluster.start_all();
    assert_none_is_founded(&mut cluster);

    (0..3).for_each(|node| cluster.wipe(node));
    dirs.iter().for_each(|(dir, aside)| fs::rename(aside, dir).unwrap());
    cluster.start_all();
    cluster.wait_healthy();
    assert_eq!(count(&attach(cluster.folder()), 0), 7);
}

/// The node is started with one line, and then with another and an empty directory.
fn assert_the_second_line_founds_nothing(first: &str, second: &str) {
    let mut cluster = Cluster::create(1, 1, |_| {});
    let folder = &cluster.folder().to_owned();
    fs::create_dir(folder.join("other")).unwrap();
    std::os::unix::fs::symlink("../cluster.toml", folder.join("other/link.toml")).unwrap();
    let start = |line: &str, dir: &str| {
        let line = format!("node --id 0 --dir {dir} --cluster {line}");
        Background(command(folder, &line).stderr(Stdio::null()).spawn().unwrap())
    };
    let node = start(first, "data");
    cluster.wait_healthy();
    drop(node);
    let _node = start(second, "unmounted");
    assert_none_is_founded(&mut cluster);
}

#[test]
fn a_file_and_a_link_to_it_found_one_cluster() {
    assert_the_second_line_founds_nothing("other/link.toml", "cluster.toml");
    assert_the_second_line_founds_nothing("cluster.toml", "other/link.toml");
}

#[test]
fn a_marker_beside_the_file_still_counts_once_another_folder_is_named() {
    assert_the_second_line_founds_nothing("cluster.toml", "cluster.toml --marker-dir other");
}

/// A node of a user whose home is `home`, and whose temporary files are in `scratch`.
fn start_as_a_user(folder: &Path, line: &str) -> Background {
    ["other", "third", "scratch"].iter().for_each(|it| fs::create_dir_all(folder.join(it)).unwrap());
    let mut node = command(folder, &format!("node --id 0 {line}"));
    node.env_remove("XDG_STATE_HOME").env("HOME", folder.join("home")).env("TMPDIR", folder.join("scratch"));
    Background(node.stderr(Stdio::null()).spawn().unwrap())
}

#[test]
fn a_line_that_has_lost_sight_of_the_marker_founds_nothing() {
    for (first, second) in [
        ("cluster.toml", "other/copy.toml"),
        ("cluster.toml --marker-dir other", "cluster.toml --marker-dir third"),
        ("cluster.toml --marker-dir other", "cluster.toml"),
    ] {
        let mut cluster = Cluster::create(1, 1, |_| {});
        let folder = &cluster.folder().to_owned();
        fs::create_dir(folder.join("home")).unwrap();
        let start = |dir: &str, line: &str| start_as_a_user(folder, &format!("--dir {dir} --cluster {line}"));
        let node = start("data", first);
        cluster.wait_healthy();
        count(&attach(folder), 7);
        let fallback = folder.join("home/.local/state/holdfast").join(cluster.marker(0).file_name().unwrap());
        eventually("the second marker is written", || fallback.exists());
        drop(node);

        fs::copy(cluster.cluster_file(), folder.join("other/copy.toml")).unwrap();
        let node = start("unmounted", second);
        assert_none_is_founded(&mut cluster);
        drop(node);
        let _node = start("data", second);
        cluster.wait_healthy();
        assert_eq!(count(&attach(folder), 0), 7);
    }
}

#[test]
fn a_first_start_needs_no_home() {
    for is_missing in [true, false] {
        let mut cluster = Cluster::create(1, 1, |_| {});
        let home = cluster.folder().join("home");
        if !is_missing {
            // Not even root can make a folder in a file.
            fs::write(&home, "").unwrap();
        }
        let _node = start_as_a_user(cluster.folder(), "--dir data --cluster cluster.toml");
        cluster.wait_healthy();
        assert_eq!(count(&attach(cluster.folder()), 7), 7);
        assert!(!home.is_dir());
    }
}

#[test]
fn a_node_among_the_temporary_files_leaves_nothing_in_the_home() {
    let mut cluster = Cluster::create(1, 1, |_| {});
    let home = cluster.folder().join("home");
    fs::create_dir(&home).unwrap();
    let _node = start_as_a_user(cluster.folder(), "--dir scratch/new/data --cluster cluster.toml");
    cluster.wait_healthy();
    count(&attach(cluster.folder()), 7);
    assert_eq!(fs::read_dir(home).unwrap().count(), 0);
}

#[test]
fn a_damaged_marker_still_forbids_a_founding() {
    let mut cluster = Cluster::start(1, 1);
    cluster.wipe(0);
    fs::write(cluster.marker(0), "rotten").unwrap();
    cluster.start_all();
    assert_none_is_founded(&mut cluster);
}

fn replace(cluster: &mut Cluster, node: NodeId, heir: NodeId) {
    let address = free_addresses(1).unwrap().remove(0).address;
    let order = format!("replace --cluster cluster.toml --id {node} --with {address}");
    succeeds(cluster.folder(), &format!("{order} --no-wait"));
    cluster.reload();
    cluster.start_node(heir);
    succeeds(cluster.folder(), &format!("{order} --timeout 120"));
}

/// A file that lists a removed node shows by itself that it has founded a cluster.
#[test]
fn emptied_nodes_say_that_a_new_cluster_takes_a_new_file_though_one_was_replaced() {
    let mut cluster = Cluster::start(3, 3);
    replace(&mut cluster, 2, 3);
    for has_markers in [true, false] {
        (0..4).for_each(|node| cluster.wipe(node));
        (0..4).filter(|_| !has_markers).for_each(|node| cluster.delete_marker(node));
        [0, 1, 3].into_iter().for_each(|node| cluster.start_node(node));
        let status = cluster.wait_for("an answer", |_| true);
        assert!(status.root.leader.is_none());
        cluster.wait_for("the advice", |status| status.verdict().contains("holdfast init"));
    }
}

#[test]
fn a_founding_that_could_not_be_recorded_takes_the_operators_word() {
    let mut cluster = Cluster::create(1, 1, |_| {});
    let nowhere = cluster.folder().join("missing").display().to_string();
    cluster.set_node_args(&["--marker-dir", &nowhere]);
    cluster.start_all();
    assert_none_is_founded(&mut cluster);
    assert_contains(&cluster.log(0), "--first-start");

    cluster.set_node_args(&["--marker-dir", &nowhere, "--first-start"]);
    cluster.start_all();
    cluster.wait_healthy();
    count(&attach(cluster.folder()), 7);
    cluster.set_node_args(&["--marker-dir", &nowhere]);
    cluster.start_all();
    cluster.wait_healthy();
    assert_eq!(count(&attach(cluster.folder()), 0), 7);
}

/// Three nodes that have yet to start, whose file was made when the clock was so many hours behind.
fn created_hours_ago(hours: i64) -> Cluster {
    let mut cluster = Cluster::create(3, 1, |_| {});
    let (now, span) = (SystemTime::now(), Duration::from_secs(hours.unsigned_abs() * 3600));
    let file =
        ClusterFile::create_at(cluster.layout().clone(), if hours > 0 { now - span } else { now + span });
    file.unwrap().save(cluster.cluster_file()).unwrap();
    cluster.reload();
    cluster
}

#[test]
fn a_first_start_within_a_day_of_init_needs_no_flag() {
    for hours in [23, -23] {
        let mut cluster = created_hours_ago(hours);
        cluster.start_all();
        cluster.wait_healthy();
    }
}

#[test]
fn after_a_day_machines_that_have_nothing_but_the_file_found_no_second_cluster() {
    // The second is a machine whose clock is far behind.
    for hours in [25, -25] {
        let mut cluster = created_hours_ago(hours);
        cluster.start_all();
        assert_none_is_founded(&mut cluster);
        assert_contains(&cluster.log(0), "--first-start");

        cluster.kill_all();
        cluster.set_node_args(&["--first-start"]);
        cluster.start_all();
        cluster.wait_healthy();
        count(&attach(cluster.folder()), 7);

        cluster.set_node_args(&[]);
        for node in 0..3 {
            cluster.wipe(node);
            cluster.delete_marker(node);
            cluster.start_node(node);
            cluster.wait_healthy();
        }
        assert_eq!(count(&attach(cluster.folder()), 0), 7);

        (0..3).for_each(|node| cluster.wipe(node));
        (0..3).for_each(|node| cluster.delete_marker(node));
        cluster.start_all();
        assert_none_is_founded(&mut cluster);
    }
}

/// Under the unit, nothing that the node writes beside its cluster file lasts.
#[test]
fn the_systemd_unit_keeps_the_marker_where_it_lasts() {
    let unit = include_str!("../../../../packaging/holdfast@.service");
    let value_of = |key| unit.lines().find_map(|line| line.strip_prefix(key)).unwrap();
    let mut cluster = Cluster::create(1, 1, |_| {});
    let folder = &cluster.folder().to_owned();
    let line = value_of("ExecStart=/usr/local/bin/holdfast ");
    let line = line.replace("/etc/holdfast", "credentials").replace("%S/", "").replace("%i", "0");
    let start = || {
        let states = value_of("StateDirectory=").replace("%i", "0");
        let _ = fs::remove_dir_all(folder.join("credentials"));
        states.split(' ').chain(["credentials"]).for_each(|it| fs::create_dir_all(folder.join(it)).unwrap());
        fs::copy(folder.join("cluster.toml"), folder.join("credentials/cluster.toml")).unwrap();
        Background(command(folder, &line).stderr(Stdio::null()).spawn().unwrap())
    };
    let node = start();
    cluster.wait_healthy();
    drop(node);
    fs::remove_dir_all(folder.join("holdfast")).unwrap();
    let _node = start();
    assert_none_is_founded(&mut cluster);
}

fn unit_setting(key: &str) -> Option<&'static str> {
    let unit = include_str!("../../../../packaging/holdfast@.service");
    unit.lines().rev().find_map(|line| line.strip_prefix(key)?.strip_prefix('='))
}

/// With a dynamic user, systemd keeps state directories in /var/lib/private, and leaves only links on the volume.
#[test]
fn the_systemd_unit_keeps_the_data_where_its_volume_is_mounted() {
    assert_eq!((unit_setting("DynamicUser"), unit_setting("User")), (None, Some("holdfast")));
    assert_contains(unit_setting("ExecStart").unwrap(), " --dir %S/holdfast/node%i ");
}

/// A weight counts only among the children of one slice, and programs run in both system.slice and user.slice.
#[test]
fn the_systemd_unit_weighs_the_node_against_every_program() {
    assert_eq!((unit_setting("Slice"), unit_setting("CPUWeight")), (Some("-.slice"), Some("1000")));
}

/// The node has no right to open the log there. It shares the open file, and so its flags, with whoever has opened it.
#[test]
fn the_systemd_unit_hands_the_node_the_kernels_log() {
    let unit = include_str!("../../../../packaging/holdfast@.service");
    let path =
        unit.lines().find_map(|line| line.strip_prefix("StandardInput=file:")).expect("it has no input");
    assert!(unit.contains(&format!("\nDeviceAllow={path} r\n")), "PrivateDevices forbids the opening");
    let Ok(log) = fs::File::open(path) else {
        return holdfast_testbed::skip("the right to read the kernel's log");
    };
    let mut cluster = Cluster::create(1, 1, |_| {});
    let mut node = command(cluster.folder(), "node --cluster cluster.toml --id 0 --dir data");
    let _node = Background(node.stdin(log.try_clone().unwrap()).stderr(Stdio::null()).spawn().unwrap());
    cluster.wait_healthy();
    let flags = rustix::fs::fcntl_getfl(&log).unwrap();
    assert!(
        flags.contains(rustix::fs::OFlags::NONBLOCK),
        "the node does not watch the log that it was handed"
    );
}

#[test]
fn up_refuses_a_folder_whose_nodes_were_emptied() {
    let mut cluster = Cluster::start(1, 1);
    cluster.wipe(0);
    assert_refused(cluster.folder(), "up --dir .", "founds only one cluster");
}

/// Unlike [`fails`], ends even if the command runs on.
#[track_caller]
pub fn assert_refused(folder: &Path, words: &str, advice: &str) {
    let mut child = Background(command(folder, words).stderr(Stdio::piped()).spawn().unwrap());
    eventually("the command is refused", || child.0.try_wait().unwrap().is_some());
    assert_eq!(child.0.wait().unwrap().code(), Some(1));
    assert_contains(&std::io::read_to_string(child.0.stderr.take().unwrap()).unwrap(), advice);
}

#[test]
fn the_line_with_an_id_and_the_one_without_do_not_miss_each_others_data() {
    let mut cluster = Cluster::start(1, 1);
    let folder = &cluster.folder().to_owned();
    count(&attach(folder), 7);
    cluster.kill_all();
    let files = || [folder.clone(), cluster.dir(0)].map(|dir| fs::read_dir(dir).unwrap().count());
    let before = files();
    assert_refused(folder, "node --cluster cluster.toml --dir node0", "`--id 0 --dir node0");
    assert_refused(folder, "node --cluster cluster.toml --id 0 --dir .", "`--id 0 --dir ./node0`");
    assert_eq!(files(), before);
    cluster.start_all();
    cluster.wait_healthy();
    assert_eq!(count(&attach(folder), 0), 7);
}

/// It runs in a network of its own, which has no address and leads nowhere.
#[test]
fn a_node_does_not_start_at_another_machines_address_unless_told() {
    let isolated = || {
        let mut command = tied("unshare");
        command.args(["--user", "--map-root-user", "--net"]).env_remove("HOLDFAST_MACHINE");
        command
    };
    if !isolated().arg("true").status().is_ok_and(|status| status.success()) {
        return holdfast_testbed::skip("a network namespace");
    }
    let folder = tempfile::tempdir().unwrap();
    let folder = folder.path();
    succeeds(folder, "init --nodes 192.0.2.1:7000 --homes 1 --replicas 1 --space 1GiB --out c.toml");
    let first_words = |machine: Option<&str>| {
        let mut command = isolated();
        // With no address at all, the kernel would let it bind to any.
        command.args([
            "sh",
            "-c",
            "PATH=$PATH:/usr/sbin:/sbin; ip link set lo up && exec \"$0\" node --cluster c.toml --id 0 --dir data",
        ]);
        command.arg(holdfast_testbed::binary()).envs(machine.map(|it| ("HOLDFAST_MACHINE", it)));
        let mut node = Background(command.current_dir(folder).stderr(Stdio::piped()).spawn().unwrap());
        let lines = std::io::BufRead::lines(std::io::BufReader::new(node.0.stderr.take().unwrap()));
        lines
            .map(Result::unwrap)
            .find(|line| line.contains("listening") || line.starts_with("error:"))
            .unwrap()
    };
    assert_contains(&first_words(None), "HOLDFAST_MACHINE");
    assert!(!folder.join("data").exists());
    assert_contains(&first_words(Some("192.0.2.1")), "listening");
}

/// The root's first three members, two of them with directories from before node 3 was added, and all with the first file.
#[test]
fn old_directories_do_not_go_on_without_a_node_that_was_added_since() {
    let mut cluster = Cluster::start(3, 1);
    let folder = &cluster.folder().to_owned();
    count(&attach(folder), 1);
    cluster.kill_all();
    for name in ["node0", "node1", "node2", "cluster.toml"] {
        let copy = Command::new("cp").current_dir(folder).args(["-a", name, &format!("{name}.old")]).status();
        assert!(copy.unwrap().success());
    }
    cluster.start_all();
    cluster.wait_healthy();
    let third = fs::read(cluster.marker(2)).unwrap();
    replace(&mut cluster, 2, 3);
    assert_eq!(count(&attach(folder), 1), 2);

    cluster.kill_all();
    fs::write(cluster.marker(2), third).unwrap();
    let _old = [0, 1, 2].map(|node| {
        let line = format!("node --cluster cluster.toml.old --id {node} --dir node{node}.old");
        Background(command(folder, &line).stderr(Stdio::null()).spawn().unwrap())
    });
    let is_up =
        |status: &Status| status.nodes[..3].iter().all(|it| it.state == holdfast_testbed::NodeState::Up);
    cluster.wait_for("the old directories", is_up);
    let attached = Space::attach(folder.join("cluster.toml.old"));
    assert!(matches!(attached, Err(Error::Unavailable(_))), "there is a second root");
    // No word of the operator's would let them go on, so none is advised.
    cluster.wait_for("node 3 to be needed", |status| status.missing == [3] && status.awaited.is_empty());
}
