//! A cluster of real `holdfast node` processes, for tests: on free ports, in a temporary folder.
//!
//! Everything here panics on failure. Dropping the cluster kills its nodes and deletes their data, and if
//! the test is failing, it first prints the end of each node's log.

#![deny(missing_docs)]

mod build;

use std::fs;
use std::os::unix::process::ExitStatusExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use holdfast_admin::local::{self, LocalNodes, Signal};
pub use holdfast_admin::{GroupState, NodeState, Status};
use holdfast_admin::{SurveyError, Surveyor};
use holdfast_transport::ClusterFile;
use holdfast_wire::{HomeId, Layout, NodeId};
use tempfile::TempDir;

pub use build::{binary, build, build_apart, is_prebuilt};
pub use holdfast_known::skip;

/// With this argument a node finds any disk too slow for cold pages, and takes only the data that fits its memory.
pub const SLOW_DISK: &str = "--least-reads-per-s=4294967295";
/// With this one it finds any disk fast enough.
pub const FAST_DISK: &str = "--least-reads-per-s=0";

/// Generous, since it only bounds a test that is failing.
const TIMEOUT: Duration = Duration::from_secs(60);
const LOG_LINES_SHOWN: usize = 25;

/// Real nodes on this machine, which a test can kill, pause and wipe.
pub struct Cluster {
    // Dropped in this order: the nodes must be gone before their folder.
    nodes: LocalNodes,
    folder: TempDir,
    path: PathBuf,
    file: ClusterFile,
}

impl Cluster {
    /// A healthy cluster with a space of 1 GiB, and three replicas if there are that many nodes.
    pub fn start(nodes: u32, homes: u32) -> Cluster {
        Cluster::start_with(nodes, homes, |_| {})
    }

    /// The same, with changes to the layout: replicas, space, timing.
    pub fn start_with(nodes: u32, homes: u32, change: impl FnOnce(&mut Layout)) -> Cluster {
        let mut cluster = Cluster::create(nodes, homes, change);
        cluster.start_all();
        cluster.wait_healthy();
        cluster
    }

    /// Writes the cluster file, and starts nothing.
    pub fn create(nodes: u32, homes: u32, change: impl FnOnce(&mut Layout)) -> Cluster {
        let mut layout = Layout {
            nodes: local::free_addresses(nodes as usize).unwrap(),
            homes,
            replicas: nodes.min(3),
            space_bytes: 1 << 30,
            timing: Default::default(),
            cells: Default::default(),
        };
        change(&mut layout);
        let folder = tempfile::Builder::new().prefix("holdfast-").tempdir().unwrap();
        ClusterFile::create(layout).unwrap().save(local::cluster_file_in(folder.path())).unwrap();
        Cluster::open(folder)
    }

    /// Takes over a folder that has a cluster file, and perhaps its nodes' directories. Starts nothing.
    pub fn open(folder: TempDir) -> Cluster {
        let path = local::cluster_file_in(folder.path());
        let file = ClusterFile::load(&path).unwrap();
        let mut nodes = LocalNodes::new(binary(), folder.path());
        // A suite's tests share one process, so each start would stall the programs of all the others.
        nodes.avoids_fork = true;
        Cluster { nodes, folder, path, file }
    }

    /// Takes in the nodes that `holdfast add` has written into the cluster file.
    pub fn reload(&mut self) {
        self.file = ClusterFile::load(&self.path).unwrap();
    }

    /// Adds to the command line of each node that starts from now on.
    pub fn set_node_args(&mut self, args: &[&str]) {
        self.nodes.extra_args = args.iter().map(|&arg| arg.into()).collect();
    }

    /// The path to attach to, or to give a command.
    pub fn cluster_file(&self) -> &Path {
        &self.path
    }

    /// Writes `program.toml` beside the cluster file, as `holdfast up` does.
    pub fn grant_program(&self) {
        local::grant_program_in(self.folder(), &self.file).unwrap();
    }

    /// As the cluster was created.
    pub fn layout(&self) -> &Layout {
        &self.file.layout
    }

    /// Also a place for a test's own files.
    pub fn folder(&self) -> &Path {
        self.folder.path()
    }

    /// The node's data directory.
    pub fn dir(&self, node: NodeId) -> PathBuf {
        self.nodes.dir(node)
    }

    /// The file beside the cluster file by which the node knows that the cluster was founded.
    pub fn marker(&self, node: NodeId) -> PathBuf {
        self.folder().join(self.file.marker_name(node))
    }

    /// As if the node's whole machine were new or old, and not only its directory.
    pub fn delete_marker(&self, node: NodeId) {
        fs::remove_file(self.marker(node)).unwrap();
    }

    /// All that the node has printed, in all its incarnations.
    pub fn log(&self, node: NodeId) -> String {
        self.nodes.log_tail(node, usize::MAX)
    }

    /// Panics if the node is not running.
    pub fn pid(&self, node: NodeId) -> u32 {
        self.nodes.pid(node).expect("the node is running")
    }

    /// Does not wait for the node. Kills it first if it is running.
    pub fn start_node(&mut self, node: NodeId) {
        self.kill(node);
        self.nodes.start(node).unwrap();
    }

    /// Likewise, with another program than the `holdfast` command.
    pub fn start_node_as(&mut self, node: NodeId, program: &Path) {
        let usual = std::mem::replace(&mut self.nodes.program, program.into());
        self.start_node(node);
        self.nodes.program = usual;
    }

    /// Starts every node afresh, and does not wait for them.
    pub fn start_all(&mut self) {
        self.node_ids().for_each(|node| self.start_node(node));
    }

    /// `kill -9`. Panics if the node had already died by itself.
    pub fn kill(&mut self, node: NodeId) {
        if let Some(exit) = self.nodes.kill(node) {
            assert_eq!(exit.signal(), Some(Signal::KILL.as_raw()), "node {node} had ended by itself: {exit}");
        }
    }

    /// Stops the node by SIGTERM, and waits until it has ended.
    pub fn stop(&mut self, node: NodeId) {
        let stat = format!("/proc/{}/stat", self.pid(node));
        self.nodes.signal(node, Signal::TERM).unwrap();
        while !fs::read_to_string(&stat).unwrap().contains(") Z ") {
            std::thread::sleep(Duration::from_millis(5));
        }
        assert!(self.nodes.kill(node).is_some_and(|exit| exit.success()), "node {node} did not stop cleanly");
    }

    /// `kill -9` for every node. Panics if one had already died by itself.
    pub fn kill_all(&mut self) {
        self.assert_none_died();
        self.nodes.kill_all();
    }

    /// Freezes the node's process. Its connections stay open, so its peers meet only silence.
    pub fn pause(&self, node: NodeId) {
        self.nodes.signal(node, Signal::STOP).unwrap();
    }

    /// Lets a paused node run again.
    pub fn resume(&self, node: NodeId) {
        self.nodes.signal(node, Signal::CONT).unwrap();
    }

    /// Kills the node and empties its directory.
    pub fn wipe(&mut self, node: NodeId) {
        self.kill(node);
        fs::remove_dir_all(self.dir(node)).unwrap();
        fs::create_dir(self.dir(node)).unwrap();
    }

    /// Panics if a node has ended that the test did not kill.
    pub fn assert_none_died(&mut self) {
        assert_eq!(self.nodes.reap(), [], "nodes ended by themselves");
    }

    /// Surveys the cluster once. Panics if no node answers.
    pub fn status(&self) -> Status {
        self.try_status().unwrap()
    }

    /// Waits until the home has a leader.
    pub fn leader_of(&mut self, home: HomeId) -> NodeId {
        let leader = |status: &Status| status.homes[home as usize].leader;
        leader(&self.wait_for("a leader", |status| leader(status).is_some())).unwrap()
    }

    /// Waits until every group has a leader and every replica has caught up.
    pub fn wait_healthy(&mut self) -> Status {
        self.wait_for("health", |status| status.healthy)
    }

    /// Surveys until `holds`. Panics after a minute, naming `what` it waited for, or as soon as a node dies.
    pub fn wait_for(&mut self, what: &str, holds: impl Fn(&Status) -> bool) -> Status {
        let deadline = Instant::now() + TIMEOUT;
        loop {
            self.assert_none_died();
            match self.try_status() {
                Ok(status) if holds(&status) => return status,
                _ if Instant::now() < deadline => std::thread::sleep(Duration::from_millis(50)),
                Ok(status) => panic!("gave up waiting for {what}:\n{status:#}"),
                Err(error) => panic!("gave up waiting for {what}: {error}"),
            }
        }
    }

    fn try_status(&self) -> Result<Status, SurveyError> {
        Surveyor::new(&self.file).unwrap().status()
    }

    fn node_ids(&self) -> std::ops::Range<NodeId> {
        0..self.file.nodes().len() as NodeId
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        if std::thread::panicking() {
            for node in self.node_ids() {
                eprintln!("---- node {node} ----\n{}", self.nodes.log_tail(node, LOG_LINES_SHOWN));
            }
        }
    }
}
