//! Salvage, by the very lines that `docs/operations/failures.md` gives the operator.

use std::collections::BTreeMap;
use std::fs;
use std::path::PathBuf;

use holdfast::SPACE_BASE;
use holdfast_testbed::{Cluster, GroupState};
use holdfast_transport::ClusterFile;
use holdfast_wire::NodeId;
use holdfast_wire::space::RUN_BYTES;

use crate::identity::{await_quiet, get, put, put_often, set_aside, start_with_what_was_set_aside};
use crate::*;

const GUIDE: &str = include_str!("../../../../docs/operations/failures.md");

/// The guide's commands, in its order.
#[derive(Clone, Copy)]
enum Step {
    Begin,
    StartNode,
    Preview,
    Force,
    Backup,
    Restore,
}

/// A salvage of a cluster that is stopped.
pub struct Salvage {
    folder: PathBuf,
    without: Vec<NodeId>,
    nodes: BTreeMap<NodeId, Background>,
    originals: BTreeMap<PathBuf, Vec<u8>>,
}

impl Salvage {
    /// Starts it on every node but those that it is `without`, and waits until they answer.
    pub fn begin(cluster: &mut Cluster, without: &[NodeId]) -> Salvage {
        cluster.kill_all();
        let folder = cluster.folder().to_owned();
        let mut salvage = Salvage {
            originals: real_files(&folder),
            folder,
            without: without.into(),
            nodes: BTreeMap::new(),
        };
        succeeds(&salvage.folder, &salvage.line(Step::Begin));
        let all = (0..).take_while(|&node| cluster.dir(node).with_extension("log").exists());
        all.filter(|node| !without.contains(node)).for_each(|node| salvage.start(node));
        salvage.await_nodes();
        salvage
    }

    fn line(&self, step: Step) -> String {
        let section = GUIDE.split_once("## Salvage").unwrap().1;
        let mut lines = section.lines().filter_map(|line| line.strip_prefix("    holdfast "));
        let line = lines.nth(step as usize).unwrap().split('#').next().unwrap();
        let without = Vec::from_iter(self.without.iter().map(NodeId::to_string)).join(",");
        line.replace(
            "--without 1,2",
            &if without.is_empty() { without } else { format!("--without {without}") },
        )
    }

    fn node_line(&self, node: NodeId) -> String {
        let line = self.line(Step::StartNode).replace("--id 0", &format!("--id {node}"));
        line.replace("/var/lib/holdfast/node0", &format!("node{node}")).replace("/spare", "spare")
    }

    fn start(&mut self, node: NodeId) {
        self.nodes.insert(node, Background(command(&self.folder, &self.node_line(node)).spawn().unwrap()));
    }

    fn await_nodes(&self) {
        eventually("the salvage's nodes answer", || {
            let output = command(&self.folder, "status --cluster salvage.toml --json").output().unwrap();
            let status: Value = serde_json::from_slice(&output.stdout).unwrap_or_default();
            let is_up = |node: &Value| node["state"] == "up";
            let nodes = status["nodes"].as_array().into_iter().flatten();
            nodes.filter(|node| is_up(node)).count() >= self.nodes.len()
        });
    }

    /// Returns what the command said.
    pub fn force(&self) -> String {
        succeeds(&self.folder, &self.line(Step::Force))
    }

    /// Takes the backup, ends the salvage, and restores into a new cluster.
    pub fn restore(mut self) -> Cluster {
        assert_contains(&succeeds(&self.folder, &self.line(Step::Backup)), "SALVAGED");
        self.nodes.clear();
        assert!(
            real_files(&self.folder) == self.originals,
            "the salvage has changed the real cluster's files"
        );

        let new = Cluster::start(1, 2);
        fs::copy(new.cluster_file(), self.folder.join("new.toml")).unwrap();
        assert_contains(&succeeds(&self.folder, "restore --from salvaged.backup --check"), "SALVAGED");
        fails(&self.folder, &self.line(Step::Restore).replace("--accept-loss", ""), "add --accept-loss");
        assert!(new.status().used_bytes == 0 && !new.status().restoring);
        succeeds(&self.folder, &self.line(Step::Restore));
        for file in ["salvage.toml", "salvaged.backup", "new.toml"] {
            fs::remove_file(self.folder.join(file)).unwrap();
        }
        new
    }
}

/// All but what a salvage is told to make.
fn real_files(folder: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let mut files = BTreeMap::new();
    for path in fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()) {
        if ["spare", "salvage.toml", "salvaged.backup"].iter().any(|name| path.ends_with(name)) {
            continue;
        }
        if path.is_dir() {
            files.extend(real_files(&path));
        }
        files.insert(path.clone(), fs::read(&path).unwrap_or_default());
    }
    files
}

/// The words are 1 on `survivor`, and 100 on the `lost` nodes, whose volumes then do not mount. Returns a program that read the 100.
fn lose_disks(cluster: &mut Cluster, survivor: NodeId, lost: &[NodeId]) -> Space {
    put(&attach(cluster.folder()), 1);
    // So that the survivor is sure to have that, and any loss of it is the command's fault.
    await_quiet(cluster);
    let old = attach(cluster.folder());
    cluster.kill(survivor);
    put_often(&old, 100);
    lost.iter().for_each(|&node| set_aside(cluster, node));
    old
}

fn assert_returns_in_full(cluster: &mut Cluster, lost: &[NodeId]) {
    lost.iter().for_each(|&node| fs::create_dir_all(cluster.dir(node)).unwrap());
    lost.iter().for_each(|&node| start_with_what_was_set_aside(cluster, node));
    cluster.start_all();
    cluster.wait_healthy();
    let space = attach(cluster.folder());
    assert_eq!(get(&space), Ok(100));
    put(&space, 101);
}

#[test]
fn a_lost_root_is_salvaged_and_the_cluster_returns_in_full_if_its_disks_do() {
    let mut cluster = Cluster::start(3, 3);
    let folder = &cluster.folder().to_owned();
    let old = lose_disks(&mut cluster, 0, &[1, 2]);
    cluster.start_node(0);
    fails(folder, "force --cluster cluster.toml --accept-loss", "a cluster is never forced on");

    let salvage = Salvage::begin(&mut cluster, &[1, 2]);
    fails(folder, "force --cluster salvage.toml --homes 3", "there is no home 3");
    let (plan, error) = exits(1, folder, &salvage.line(Step::Preview));
    assert_contains(&plan, "the root: goes on from node 0");
    assert_contains(&error, "add --accept-loss");
    let status = succeeds(folder, "status --cluster salvage.toml");
    assert!(status.contains("The root has no leader") && !status.contains("holdfast node"), "{status}");
    assert_contains(&salvage.force(), "home 2: goes on from node 0");
    assert_contains(&salvage.force(), "Nothing to force");
    old.set_timeout(Duration::from_secs(1));
    assert!(get(&old).is_err(), "a program of the cluster was let into the salvage");

    let new = salvage.restore();
    assert_eq!(get(&attach(new.folder())), Ok(1));
    assert_eq!(count(&attach(new.folder()), 1), 1);
    assert_returns_in_full(&mut cluster, &[1, 2]);
}

#[test]
fn a_lost_home_is_salvaged_and_the_cluster_returns_in_full_if_its_disks_do() {
    let mut cluster = Cluster::start_with(7, 1, |layout| layout.timing.repair_ms = 3_600_000);
    let replicas = cluster.status().homes[0].replicas.clone();
    let _old = lose_disks(&mut cluster, replicas[0], &replicas[1..]);
    cluster.kill_all();
    cluster.start_all();
    cluster.wait_for("the root to wait for its members", |it| it.awaited == replicas[1..]);
    let ids = format!("{},{}", replicas[1], replicas[2]);
    succeeds(cluster.folder(), &format!("give-up --cluster cluster.toml --id {ids} --accept-loss"));
    cluster.wait_for("a lost home", |it| it.root.leader.is_some() && it.homes[0].state == GroupState::Lost);
    fails(cluster.folder(), "force --cluster cluster.toml --homes 0 --accept-loss", "never forced on");

    let salvage = Salvage::begin(&mut cluster, &[]);
    assert_contains(&salvage.force(), &format!("home 0: goes on from node {}", replicas[0]));
    assert_eq!(get(&attach(salvage.restore().folder())), Ok(1));
    assert_returns_in_full(&mut cluster, &replicas[1..]);
}

#[test]
fn a_second_salvage_knows_nothing_of_the_first() {
    let mut cluster = Cluster::start(3, 1);
    let _old = lose_disks(&mut cluster, 0, &[]);
    for (without, value) in [(&[1, 2][..], 1), (&[2], 100)] {
        let salvage = Salvage::begin(&mut cluster, without);
        salvage.force();
        assert_eq!(get(&attach(salvage.restore().folder())), Ok(value));
    }
    assert_returns_in_full(&mut cluster, &[]);
}

/// Going on from an empty replica would leave out all that the silent one holds.
#[test]
fn the_only_copy_is_not_passed_over_because_its_node_is_silent() {
    let mut cluster = Cluster::start(3, 1);
    let folder = &cluster.folder().to_owned();
    put(&attach(folder), 7);
    await_quiet(&mut cluster);
    cluster.kill_all();
    (0..2).for_each(|node| cluster.wipe(node));
    let mut salvage = Salvage::begin(&mut cluster, &[]);
    assert_contains(&exits(1, folder, &salvage.line(Step::Preview)).0, "the root: goes on from node 2");
    salvage.nodes.remove(&2);
    fails(folder, &salvage.line(Step::Force), "add --without 2");
    salvage.start(2);
    salvage.await_nodes();
    salvage.force();
    assert_eq!(get(&attach(salvage.restore().folder())), Ok(7));
}

#[test]
fn the_preview_names_the_homes_behind_the_root_and_no_node_that_is_left_out_is_used() {
    let mut cluster = Cluster::start(3, 1);
    let folder = &cluster.folder().to_owned();
    put(&attach(folder), 7);
    cluster.kill_all();
    cluster.wipe(0);
    let mut salvage = Salvage::begin(&mut cluster, &[1, 2]);
    assert_contains(&exits(1, folder, &salvage.line(Step::Preview)).0, "home 0: starts afresh");
    salvage.without.push(0);
    fails(folder, &salvage.line(Step::Force), "nodes [0] are named in --without");
}

/// The node was added again by a command that had another copy of the file.
#[test]
fn nor_because_an_old_file_lists_its_node_as_removed() {
    let mut cluster = Cluster::start(3, 1);
    let folder = &cluster.folder().to_owned();
    put(&attach(folder), 7);
    await_quiet(&mut cluster);
    cluster.kill_all();
    (0..2).for_each(|node| cluster.wipe(node));
    let mut old = ClusterFile::load(cluster.cluster_file()).unwrap();
    old.removed = vec![2];
    old.update(cluster.cluster_file()).unwrap();

    let mut salvage = Salvage::begin(&mut cluster, &[2]);
    salvage.without.clear();
    fails(folder, &salvage.line(Step::Force), "add --without 2");
    salvage.start(2);
    salvage.await_nodes();
    salvage.force();
    assert_eq!(get(&attach(salvage.restore().folder())), Ok(7));
}

/// A mistyped --dir looks just like a lost disk, and only the operator can tell.
#[test]
fn force_names_the_nodes_that_answer_with_nothing() {
    let mut cluster = Cluster::start(3, 1);
    let folder = &cluster.folder().to_owned();
    let _old = lose_disks(&mut cluster, 0, &[1, 2]);
    let salvage = Salvage::begin(&mut cluster, &[1]);
    let plan = exits(1, folder, &salvage.line(Step::Preview)).0;
    assert_contains(&plan, "Nodes [2] have nothing of it");
    assert_contains(&salvage.force(), "Nodes [2] have nothing of it");
}

#[test]
fn no_copy_is_made_in_any_nodes_directory() {
    let mut cluster = Cluster::start(3, 1);
    let folder = &cluster.folder().to_owned();
    cluster.kill_all();
    succeeds(folder, "force --cluster cluster.toml --out salvage.toml");
    std::os::unix::fs::symlink("node1", folder.join("link")).unwrap();
    let originals = real_files(folder);
    for place in ["node1", "node1/deep/down", "link", "spare/../node0"] {
        // The wrong number ends a node that should never have made its copy.
        let line = format!("node --cluster salvage.toml --id 2 --dir node0 --copy-to {place}");
        fails(folder, &line, "Give --copy-to");
    }
    assert!(real_files(folder) == originals);
}

#[test]
fn a_salvage_serves_only_a_backup_and_never_mixes_with_the_cluster() {
    let mut cluster = Cluster::start(1, 2);
    let folder = &cluster.folder().to_owned();
    put(&attach(folder), 7);
    succeeds(folder, "backup --cluster cluster.toml --out nightly");
    let mut salvage = Salvage::begin(&mut cluster, &[]);
    let file = folder.join("salvage.toml");
    assert!(succeeds(folder, "status --cluster salvage.toml --wait 60").starts_with("SALVAGE"));
    for name in ["cluster.toml", "salvage.toml", "nightly"] {
        fails(folder, &format!("force --cluster cluster.toml --out {name}"), "Give --out a new name");
    }
    fails(folder, "backup --cluster salvage.toml --out nightly", "a salvage replaces no file");
    fails(folder, "restore --cluster salvage.toml --from nightly", "Restore into a new cluster");
    assert!(matches!(Space::attach(&file), Err(Error::Denied(why)) if why.contains("salvage")));

    // Past the library's refusal, the nodes refuse too.
    let space = holdfast::backup::attach(&file).unwrap();
    let written = space.run(|section| section.write(Addr(SPACE_BASE), &[9]));
    assert_contains(&written.unwrap_err().to_string(), "a salvage takes no write");
    assert_eq!(get(&space), Ok(7));
    let unmarked = folder.join("spare/unmarked.toml");
    fs::write(&unmarked, fs::read_to_string(&file).unwrap().replace("salvage = true", "")).unwrap();
    fails(folder, "status --cluster spare/unmarked.toml", "another cluster");

    salvage.nodes.clear();
    let mut copies = fs::read_dir(folder.join("spare")).unwrap().map(|entry| entry.unwrap().path());
    let copy = copies.find(|path| path.is_dir()).unwrap();
    fails(
        folder,
        &format!("node --cluster cluster.toml --id 0 --dir {}", copy.display()),
        "a salvage's copy",
    );
    fails(folder, "node --cluster cluster.toml --id 0 --dir node0 --copy-to spare", "needs a salvage's file");
    for place in ["", "--copy-to node0/spare"] {
        fails(folder, &format!("node --cluster salvage.toml --id 0 --dir node0 {place}"), "Give --copy-to");
    }
    assert!(real_files(folder) == salvage.originals);

    cluster.start_node(0);
    put(&attach(folder), 8);
    cluster.kill(0);
    fails(folder, &salvage.node_line(0), "has changed since this salvage copied it");
}

/// Home 1's survivor still has blocks that were freed, and home 0 has those that took their place.
#[test]
fn a_salvaged_backup_whose_blocks_overlap_is_restored() {
    let mut cluster = Cluster::start_with(6, 2, |layout| layout.nodes = identity::on_three_machines(6));
    assert_eq!(cluster.status().homes[1].replicas, [3, 4, 5]);
    let allocate = |space: &Space, runs: u64| {
        let len = (runs * RUN_BYTES) as usize;
        (space.run(|section| section.alloc(len, Addr(0))).unwrap().0, len as u64)
    };
    let first = attach(cluster.folder());
    let freed = Vec::from_iter((0..8).map(|_| allocate(&first, 3)));
    // Its commit is logged behind the last block's decision, at both homes.
    put(&first, 1);
    cluster
        .wait_for("the survivor to have them", |it| it.healthy && it.homes.iter().all(|it| it.prepared == 0));
    cluster.kill(5);
    freed.iter().for_each(|block| first.run(|section| section.free(Addr(block.0))).unwrap());
    let live = Vec::from_iter((0..4).map(|_| allocate(&first, 8)));
    cluster.wait_for("the decisions", |it| it.homes.iter().all(|it| it.leader.is_some() && it.prepared == 0));

    let salvage = Salvage::begin(&mut cluster, &[3, 4]);
    salvage.force();
    let new = salvage.restore();
    let blocks = attach(new.folder()).run_read_only(|section| section.allocations()).unwrap();
    let is_merged =
        |it: &holdfast::Allocation| !freed.iter().chain(&live).any(|&was| was == (it.addr.0, it.len));
    assert!(blocks.iter().any(is_merged), "{blocks:?}");
}
