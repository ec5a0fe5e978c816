//! Directories, cluster files and programs from one history of a cluster that meet another.
//!
//! Twins and mistyped ids need machines of their own, and are among the faults of `tests/chaos.rs`.

use std::fs;
use std::path::PathBuf;

use holdfast::SPACE_BASE;
use holdfast_admin::local::{LocalNodes, free_addresses};
use holdfast_testbed::{Cluster, GroupState, NodeState, Status};
use holdfast_wire::NodeId;
use holdfast_wire::layout::NodeInfo;

use crate::force::Salvage;
use crate::*;

const WORDS: u64 = 16;
/// So that the words fall on every home.
const STRIDE: u64 = 64 << 10;
/// How long a cluster is watched for what must never happen. Founding and electing take a tenth of that.
const A_WHILE: Duration = Duration::from_secs(3);

fn words() -> impl Iterator<Item = Addr> {
    (0..WORDS).map(|nth| Addr(SPACE_BASE + nth * STRIDE))
}

pub fn put(space: &Space, value: u64) {
    space.run(|section| words().try_for_each(|word| section.write(word, &value.to_le_bytes()))).unwrap();
}

/// The value that one section gave to all the words.
pub fn get(space: &Space) -> Result<u64, Error> {
    let values: Vec<u64> = space.run_read_only(|section| {
        let read = |word| {
            let mut bytes = [0; 8];
            section.read(word, &mut bytes).map(|()| u64::from_le_bytes(bytes))
        };
        words().map(read).collect()
    })?;
    assert!(values.iter().all(|&value| value == values[0]), "a section is there in part: {values:?}");
    Ok(values[0])
}

/// Makes the logs long, so that they would win an election, and leaves the pages in the program's cache.
pub fn put_often(space: &Space, value: u64) {
    (0..200).for_each(|_| put(space, value));
    (0..50).for_each(|_| assert_eq!(get(space), Ok(value)));
}

#[track_caller]
fn assert_throughout(cluster: &mut Cluster, what: &str, holds: impl Fn(&Status) -> bool) {
    let began = Instant::now();
    while began.elapsed() < A_WHILE {
        let status = cluster.wait_for("an answer", |_| true);
        assert!(holds(&status), "it is not so that {what}:\n{status:#}");
        std::thread::sleep(Duration::from_millis(50));
    }
}

fn aside(cluster: &Cluster, node: NodeId) -> PathBuf {
    cluster.dir(node).with_extension("aside")
}

/// As when its volume is not mounted, and its marker is gone too. So only the other nodes remember the cluster.
pub fn set_aside(cluster: &mut Cluster, node: NodeId) {
    cluster.kill(node);
    cluster.delete_marker(node);
    fs::rename(cluster.dir(node), aside(cluster, node)).unwrap();
}

pub fn start_with_what_was_set_aside(cluster: &mut Cluster, node: NodeId) {
    cluster.wipe(node);
    fs::rename(aside(cluster, node), cluster.dir(node)).unwrap();
    cluster.start_node(node);
}

/// Orders the change, starts the nodes that it adds, and waits until it is done.
fn resize(cluster: &mut Cluster, order: &str, newcomers: Vec<NodeInfo>) {
    let addresses: Vec<_> = newcomers.into_iter().map(|node| node.address).collect();
    let order = format!("{order} {} --cluster cluster.toml", addresses.join(","));
    let first = cluster.status().nodes.last().unwrap().id + 1;
    succeeds(cluster.folder(), &format!("{order} --no-wait"));
    cluster.reload();
    (first..).take(addresses.len()).for_each(|node| cluster.start_node(node));
    succeeds(cluster.folder(), &format!("{order} --timeout 120"));
}

/// So that the root has three replicas, however many nodes there are.
pub fn on_three_machines(count: usize) -> Vec<NodeInfo> {
    let mut nodes = free_addresses(count).unwrap();
    for (nth, node) in nodes.iter_mut().enumerate() {
        node.address = node.address.replace("127.0.0.1", &format!("127.0.0.{}", 1 + nth % 3));
    }
    nodes
}

pub fn await_quiet(cluster: &mut Cluster) {
    cluster.wait_for("quiet", |status| status.healthy && status.computes.is_empty());
}

fn empty_roots_found_nothing(others_restart: bool) {
    let mut cluster = Cluster::start(8, 8);
    put(&attach(cluster.folder()), 7);
    let root = cluster.status().root.replicas;
    assert!(root.len() < 8);
    if others_restart {
        cluster.kill_all();
    }
    root.iter().for_each(|&node| set_aside(&mut cluster, node));
    (0..8).filter(|node| others_restart || root.contains(node)).for_each(|node| cluster.start_node(node));
    assert_throughout(&mut cluster, "the root has no leader", |status| status.root.leader.is_none());
    cluster.wait_for("the verdict", |status| status.root.state == GroupState::Lost);

    root.iter().for_each(|&node| start_with_what_was_set_aside(&mut cluster, node));
    cluster.wait_healthy();
    assert_eq!(get(&attach(cluster.folder())), Ok(7));
}

#[test]
fn the_roots_nodes_found_nothing_with_empty_directories() {
    empty_roots_found_nothing(false);
}

#[test]
fn nor_when_the_other_nodes_have_only_their_notes_to_go_by() {
    empty_roots_found_nothing(true);
}

#[test]
fn an_edited_layout_is_refused_and_edited_timings_are_not() {
    let mut cluster = Cluster::start(3, 6);
    let folder = &cluster.folder().to_owned();
    put(&attach(folder), 7);
    let text = fs::read_to_string(cluster.cluster_file()).unwrap();
    let edit = |file: &str, key: &str, value: u64| {
        let line = text.lines().find(|line| line.starts_with(&format!("{key} = "))).unwrap();
        fs::write(folder.join(file), text.replace(line, &format!("{key} = {value}"))).unwrap();
    };
    for (key, value) in [("space_bytes", 2 << 30), ("homes", 12), ("replicas", 1), ("cells", 2)] {
        edit("edited.toml", key, value);
        let refusal = Space::attach(folder.join("edited.toml")).err();
        assert!(
            matches!(&refusal, Some(Error::Invalid(why)) if why.contains("edited")),
            "{key}: {refusal:?}"
        );
        fails(folder, "status --cluster edited.toml", "was edited");
        fails(folder, "node --cluster edited.toml --id 0 --dir node0", "was edited");
    }

    cluster.kill_all();
    edit("cluster.toml", "failover_ms", 900);
    cluster.start_all();
    cluster.wait_healthy();
    edit("edited.toml", "settle_ms", 1500);
    assert_eq!(get(&Space::attach(folder.join("edited.toml")).unwrap()), Ok(7));
}

/// The node runs, and is kept out.
fn await_refusal_of(cluster: &mut Cluster, node: NodeId) {
    let is_refused = |status: &Status| {
        let problem = status.nodes[node as usize].problem.as_ref();
        problem.is_some_and(|words| words.contains("another history"))
    };
    cluster.wait_for("the refusal", is_refused);
    eventually("the nodes refuse each other", || {
        (0..3).any(|it| cluster.log(it).contains("another history"))
    });
    assert_throughout(cluster, "it stays out", |status| {
        status.nodes[node as usize].state == NodeState::Down
            && status.groups().all(|(_, group)| !group.caught_up.contains(&node))
    });
}

/// Has a program write 666 after a backup of 1. Then restores that into emptied nodes, and writes 2.
fn restore_into_emptied_nodes(cluster: &mut Cluster, program: &Space) {
    let folder = &cluster.folder().to_owned();
    put(program, 1);
    succeeds(folder, "backup --cluster cluster.toml --out backup");
    put_often(program, 666);
    cluster.kill_all();
    (0..3).for_each(|node| set_aside(cluster, node));
    cluster.start_all();
    cluster.wait_healthy();
    succeeds(folder, "restore --cluster cluster.toml --from backup");
    let space = attach(folder);
    assert_eq!(get(&space), Ok(1));
    put(&space, 2);
}

#[test]
fn a_directory_from_before_a_restore_stays_out_and_status_names_its_node() {
    let mut cluster = Cluster::start(3, 3);
    let folder = &cluster.folder().to_owned();
    restore_into_emptied_nodes(&mut cluster, &attach(folder));
    start_with_what_was_set_aside(&mut cluster, 2);
    await_refusal_of(&mut cluster, 2);
    let status = succeeds(folder, "status --cluster cluster.toml");
    let row = status.lines().find(|line| line.trim_start().starts_with("node 2")).unwrap();
    assert_contains(row, "another history");
    put(&attach(folder), 3);

    // With the old directory it would have a majority.
    cluster.kill(0);
    cluster.wait_for("no leaders", |status| status.groups().all(|(_, group)| group.leader.is_none()));
    cluster.wipe(2);
    [0, 2].into_iter().for_each(|node| cluster.start_node(node));
    cluster.wait_for("the groups to wait", |it| {
        it.awaited == [2] && it.nodes.iter().all(|it| it.state == holdfast_admin::NodeState::Up)
    });
    succeeds(folder, "give-up --cluster cluster.toml --id 2 --accept-loss");
    cluster.wait_healthy();
    assert_eq!(get(&attach(folder)), Ok(3));
}

#[test]
fn a_program_from_before_a_restore_is_refused_and_so_are_its_ids() {
    let mut cluster = Cluster::start(3, 3);
    let old = attach(cluster.folder());
    let mut section = old.begin().unwrap();
    section.write(Addr(SPACE_BASE), &[1]).unwrap();
    let id = section.id();
    section.commit().unwrap();
    drop(section);
    assert_eq!(attach(cluster.folder()).outcome(id), Ok(true));

    restore_into_emptied_nodes(&mut cluster, &old);
    old.set_timeout(A_WHILE);
    assert_contains(&get(&old).unwrap_err().to_string(), "attach again");
    assert!(old.run(|section| section.write(Addr(SPACE_BASE), &[9])).is_err());
    let new = attach(cluster.folder());
    assert!(matches!(new.outcome(id), Err(Error::Invalid(_))));
    assert_eq!(get(&new), Ok(2));
}

#[test]
fn a_root_that_is_forced_on_from_empty_disks_finds_the_homes_on_added_nodes() {
    let mut cluster = Cluster::start_with(6, 2, |layout| layout.nodes = on_three_machines(6));
    let folder = &cluster.folder().to_owned();
    put(&attach(folder), 7);
    resize(&mut cluster, "replace --id 3,4,5 --with", on_three_machines(3));
    (3..6).for_each(|node| cluster.wipe(node));
    // While node 0 is away, its machine has an added node for each home. Only the root has a reason to go back.
    resize(&mut cluster, "add --nodes", on_three_machines(1));
    succeeds(folder, "remove --cluster cluster.toml --id 0 --timeout 120");
    let is_staged = |status: &Status| {
        let has_a_home = |node: &NodeId| status.homes.iter().any(|home| home.replicas.contains(node));
        status.healthy
            && status.groups().all(|(_, it)| it.replicas.len() == 3)
            && [6, 9].iter().all(has_a_home)
    };
    cluster.wait_for("a home on each of those", is_staged);
    let first = &cluster.layout().nodes[0].address;
    succeeds(folder, &format!("add --cluster cluster.toml --nodes {first} --timeout 120"));
    cluster.wait_for("the root's return", |status| {
        is_staged(status) && status.root.replicas.iter().all(|&node| node < 3) && status.computes.is_empty()
    });

    let root = cluster.status().root.replicas;
    root.iter().for_each(|&node| cluster.wipe(node));
    root.iter().for_each(|&node| cluster.start_node(node));
    cluster.wait_for("every node", |status| status.nodes.iter().all(|node| node.state == NodeState::Up));
    let salvage = Salvage::begin(&mut cluster, &[3, 4, 5]);
    salvage.force();
    assert_eq!(get(&attach(salvage.restore().folder())), Ok(7));
}

/// They cannot know of the nodes that took their places, so they found a cluster of their own.
#[test]
fn removed_nodes_that_start_with_the_first_file_get_no_program_that_has_a_later_one() {
    let mut cluster = Cluster::start(3, 3);
    let folder = &cluster.folder().to_owned();
    put(&attach(folder), 7);
    let first = &folder.join("first");
    fs::create_dir(first).unwrap();
    fs::copy(cluster.cluster_file(), first.join("cluster.toml")).unwrap();
    resize(&mut cluster, "replace --id 0,1,2 --with", free_addresses(3).unwrap());
    (0..3).for_each(|node| cluster.wipe(node));
    // So that none of them calls meanwhile.
    (3..6).for_each(|node| cluster.pause(node));
    let mut removed = LocalNodes::new(holdfast_testbed::binary(), first);
    (0..3).for_each(|node| removed.start(node).unwrap());
    succeeds(first, "status --cluster cluster.toml --wait 60");

    std::thread::scope(|scope| {
        let program = scope.spawn(|| get(&attach(folder)));
        std::thread::sleep(Duration::from_secs(1));
        (3..6).for_each(|node| cluster.resume(node));
        assert_eq!(program.join().unwrap(), Ok(7));
    });
    for _ in 0..10 {
        assert_eq!(Vec::from_iter(cluster.wait_healthy().nodes.iter().map(|node| node.id)), [3, 4, 5]);
    }
}

#[test]
fn the_line_without_an_id_starts_no_removed_node_until_it_is_added_again() {
    let mut cluster = Cluster::start(4, 2);
    let folder = &cluster.folder().to_owned();
    let start = || {
        let mut line = command(folder, "node --cluster cluster.toml --dir .");
        Background(line.stderr(Stdio::null()).spawn().unwrap())
    };
    succeeds(folder, "remove --cluster cluster.toml --id 1 --timeout 120");
    cluster.kill_all();
    fs::remove_dir_all(cluster.dir(1)).unwrap();
    let machine = start();
    cluster.wait_healthy();
    assert!(!cluster.dir(1).exists());

    let address = &cluster.layout().nodes[1].address;
    succeeds(folder, &format!("add --cluster cluster.toml --nodes {address} --no-wait"));
    drop(machine);
    let is_down = |node: &NodeInfo| std::net::TcpStream::connect(&node.address).is_err();
    eventually("its nodes have ended", || cluster.layout().nodes.iter().all(is_down));
    let _machine = start();
    eventually("it runs", || cluster.dir(1).exists());
}

#[test]
fn a_root_that_has_grown_is_not_revived_by_its_first_directory() {
    grow_and_put_the_first_directory_back(&[0, 1]);
}

#[test]
fn a_lone_root_that_has_grown_is_not_revived_by_its_first_directory() {
    grow_and_put_the_first_directory_back(&[0]);
}

/// Each home has as many replicas as the root at first.
fn grow_and_put_the_first_directory_back(root: &[NodeId]) {
    let mut cluster = Cluster::start_with(2, 4, |layout| layout.replicas = root.len() as u32);
    let folder = &cluster.folder().to_owned();
    assert_eq!(cluster.status().root.replicas, root);
    // A home with one replica goes back with the directory.
    let is_lone = root.len() == 1;
    if is_lone {
        put(&attach(folder), 20);
        // A copy in which the write is only prepared would block its lines, once the other homes have forgotten the commit.
        cluster.wait_for("the write's end", |status| status.homes.iter().all(|it| it.group.prepared == 0));
    }
    cluster.kill(0);
    let copy = Command::new("cp").arg("-a").arg(cluster.dir(0)).arg(aside(&cluster, 0)).status();
    assert!(copy.unwrap().success());
    cluster.start_node(0);
    cluster.wait_healthy();
    fs::copy(cluster.cluster_file(), folder.join("first.toml")).unwrap();
    resize(&mut cluster, "add --nodes", free_addresses(2).unwrap());
    assert_eq!(cluster.status().root.replicas.len(), 3);
    if !is_lone {
        put(&attach(folder), 20);
    }

    // It reaches only node 1, and has a file that names no other.
    cluster.wipe(0);
    cluster.delete_marker(0);
    (2..4).for_each(|node| cluster.pause(node));
    let words = "node --cluster first.toml --id 0 --dir node0.aside";
    let _old = Background(command(folder, words).stderr(Stdio::null()).spawn().unwrap());
    cluster.wait_for("node 0", |status| status.nodes[0].state == NodeState::Up);
    let attached = Space::attach(folder.join("first.toml"));
    assert!(matches!(attached, Err(Error::Unavailable(_))), "there is a second root");

    (2..4).for_each(|node| cluster.resume(node));
    cluster.wait_healthy();
    assert_eq!(get(&attach(folder)), Ok(20));
}
