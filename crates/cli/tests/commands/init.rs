use std::fs;
use std::os::unix::fs::PermissionsExt;

use holdfast_transport::ClusterFile;

use crate::{assert_contains, exits, fails, succeeds};

const THREE_MACHINES: &str =
    "init --nodes a:7000,b:7000,[::1]:7000 --homes 12 --space 8GiB --out cluster.toml";

#[test]
fn writes_what_it_was_told_and_keeps_it_private() {
    let folder = tempfile::tempdir().unwrap();
    let (_, warnings) = exits(0, folder.path(), &format!("{THREE_MACHINES} --domains x,y,z --fence-ms 4000"));
    assert_eq!(warnings, "");
    let path = folder.path().join("cluster.toml");
    assert_eq!(fs::metadata(&path).unwrap().permissions().mode() & 0o777, 0o600);
    let layout = ClusterFile::load(path).unwrap().layout;
    assert_eq!(
        (layout.homes, layout.replicas, layout.space_bytes, layout.timing.fence_ms),
        (12, 3, 8 << 30, 4000)
    );
    assert_eq!((&layout.nodes[1].address[..], &layout.nodes[1].domain[..]), ("b:7000", "y"));
}

/// Each has 96 GiB of data, and an eighth more of entries. Its gateway gets as much memory as its seven other nodes.
#[test]
fn says_what_each_machine_needs_for_a_full_space() {
    let folder = tempfile::tempdir().unwrap();
    let machines = Vec::from_iter((0..64).map(|nth| format!("m{nth}"))).join(",");
    let said =
        succeeds(folder.path(), &format!("init --machines {machines} --space 2TiB --out cluster.toml"));
    let figures = |what: &str| {
        let line = said.lines().find(|line| line.trim_start().starts_with(what)).unwrap();
        Vec::from_iter(line.split(' ').filter_map(|word| word.parse::<f64>().ok()))
    };
    for (what, factors) in [("memory", [1.3 * 8.0 / 7.0, 0.25 * 8.0 / 7.0]), ("disk", [6.0, 2.0])] {
        let least = factors.map(|factor| factor * 96.0 * 1.125);
        assert!((0..2).all(|nth| (least[nth]..least[nth] * 1.25).contains(&figures(what)[nth])), "{said}");
    }
}

#[test]
fn warns_of_too_few_machines() {
    let folder = tempfile::tempdir().unwrap();
    let (_, warnings) = exits(0, folder.path(), &THREE_MACHINES.replace("b:7000", "a:7004"));
    assert_contains(&warnings, "warning: too few machines");
}

#[test]
fn init_and_remove_say_what_few_replicas_cannot_notice() {
    for (replicas, words) in [(1, "an old copy of its directory"), (2, "a replaced machine that wakes up")] {
        let cluster = holdfast_testbed::Cluster::start_with(3, 1, |layout| layout.replicas = replicas);
        let init = THREE_MACHINES.replace("cluster.toml", "other.toml");
        assert_contains(&exits(0, cluster.folder(), &format!("{init} --replicas {replicas}")).1, words);
        assert_contains(
            &exits(0, cluster.folder(), "remove --cluster cluster.toml --id 2 --no-wait").1,
            words,
        );
    }
}

#[test]
fn never_destroys_a_secret() {
    let folder = tempfile::tempdir().unwrap();
    let id_in = |name| ClusterFile::load(folder.path().join(name)).unwrap().id;
    succeeds(folder.path(), THREE_MACHINES);
    let first = id_in("cluster.toml");
    assert_contains(&exits(0, folder.path(), THREE_MACHINES).1, "is now cluster.toml.old1");
    succeeds(folder.path(), THREE_MACHINES);
    assert!(id_in("cluster.toml.old1") == first && id_in("cluster.toml") != first);
}

#[test]
fn refuses_nonsense_and_writes_nothing() {
    let folder = tempfile::tempdir().unwrap();
    for (good, bad, advice) in [
        ("b:7000", "b", "HOST:PORT"),
        ("b:7000", "b:0", "port from 1"),
        ("b:7000", "b:70000", "port from 1"),
        ("b:7000", ":7000", "needs a host"),
        ("b:7000", "a:7000", "its own port"),
        ("b:7000,", "", "add nodes or lower replicas"),
        ("12", "0", "homes must be"),
        ("12", "12 --replicas 0", "replicas must be"),
        ("12", "12 --domains x,y", "one for each node"),
        ("12", "12 --failover-ms 1", "each timing"),
        ("12", "12 --fence-ms 2999", "fence_ms must be at least 3000"),
        ("8GiB", "17TiB", "at most 16 TiB"),
        ("8GiB", "0", "whole number of 4 KiB pages"),
        ("cluster.toml", "missing/cluster.toml", "cannot write"),
        ("cluster.toml", ".", "not a plain file"),
    ] {
        fails(folder.path(), &THREE_MACHINES.replace(good, bad), advice);
    }
    assert_contains(&exits(2, folder.path(), &THREE_MACHINES.replace("8GiB", "lots")).1, "such as 512MiB");
    assert_eq!(fs::read_dir(folder.path()).unwrap().count(), 0);
}

#[test]
fn chooses_nodes_and_homes_for_machines_and_a_size() {
    let folder = tempfile::tempdir().unwrap();
    for (machines, options, nodes, homes, advises_five) in [
        (64, "2TiB", 512, 448, true),
        (64, "16TiB --replicas 5", 512, 3584, false),
        (64, "64GiB", 64, 128, true),
        (250, "80GiB --nodes-per-machine 4", 1000, 250, true),
        (250, "2TiB", 750, 500, true),
        (3, "8GiB", 3, 6, false),
        (3, "8GiB --nodes-per-machine 4", 12, 12, false),
        (3, "16TiB", 24, 192, false),
        (1, "1GiB --homes 5", 3, 5, false),
    ] {
        let hosts = Vec::from_iter((0..machines).map(|nth| format!("m{nth}"))).join(",");
        let said =
            succeeds(folder.path(), &format!("init --machines {hosts} --out c.toml --space {options}"));
        let layout = ClusterFile::load(folder.path().join("c.toml")).unwrap().layout;
        assert_eq!((layout.machine_count(), layout.nodes.len(), layout.homes), (machines, nodes, homes));
        assert_eq!(said.contains("--replicas 5"), advises_five, "{said}");
    }
}

#[test]
fn a_list_of_machines_may_be_a_file_as_windows_saves_it() {
    let folder = tempfile::tempdir().unwrap();
    let init = "init --space 1GiB --nodes-per-machine 2 --domains x,y,z --out c.toml --machines";
    assert!(
        crate::command(folder.path(), init)
            .arg("\u{feff}a\r\nb, ::1\r\n\r\n")
            .output()
            .unwrap()
            .status
            .success()
    );
    let nodes = ClusterFile::load(folder.path().join("c.toml")).unwrap().layout.nodes;
    let nodes = Vec::from_iter(nodes.iter().map(|node| format!("{} {}", node.address, node.domain)));
    assert_eq!(nodes, ["a:7000 x", "a:7004 x", "b:7000 y", "b:7004 y", "[::1]:7000 z", "[::1]:7004 z"]);
    for (list, advice) in [
        ("a,b,a", "a is named twice"),
        ("a:7000,b,c", "--port"),
        ("a,b", "one for each machine"),
        (",", "no machine"),
        ("a,b,c --port 65533", "lower --port"),
    ] {
        fails(folder.path(), &format!("{init} {list}"), advice);
    }
}
