//! Keys with roles, on clusters whose nodes run with granted files.

mod roles;
mod rotating;
mod withdrawing;

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::path::{Path, PathBuf};

use holdfast::{Error, Space};
use holdfast_testbed::Cluster;
use holdfast_transport::ClusterFile;
use holdfast_wire::NodeId;

use crate::{Background, assert_contains, command, fails, succeeds};

/// Node N runs with `nodeN.toml`. The operator's file is `cluster.toml`.
struct Granted {
    nodes: BTreeMap<NodeId, Background>,
    cluster: Cluster,
}

impl Granted {
    fn create(nodes: NodeId, homes: u32) -> Granted {
        Granted { nodes: BTreeMap::new(), cluster: Cluster::create(nodes, homes, |_| {}) }
    }

    fn start(nodes: NodeId, homes: u32) -> Granted {
        let mut granted = Granted::create(nodes, homes);
        (0..nodes).for_each(|node| granted.grant_and_start(node));
        granted.wait_healthy();
        granted
    }

    fn folder(&self) -> &Path {
        self.cluster.folder()
    }

    fn path(&self, name: &str) -> PathBuf {
        self.folder().join(format!("{name}.toml"))
    }

    fn file(&self, name: &str) -> ClusterFile {
        ClusterFile::load(self.path(name)).unwrap()
    }

    fn attach(&self, name: &str) -> Result<Space, Error> {
        Space::attach(self.path(name))
    }

    /// A command of the operator's.
    fn run(&self, words: &str) -> String {
        succeeds(self.folder(), &format!("{words} --cluster cluster.toml"))
    }

    #[track_caller]
    fn refuses(&self, words: &str, advice: &str) {
        fails(self.folder(), &format!("{words} --cluster cluster.toml"), advice);
    }

    /// Returns the key's id.
    fn grant(&self, role: &str, name: &str) -> String {
        let said = self.run(&format!("grant {role} --out {name}.toml"));
        said.split_once("key ").unwrap().1[..16].into()
    }

    fn grant_node(&self, node: NodeId) -> String {
        self.grant(&format!("node --id {node}"), &format!("node{node}"))
    }

    fn grant_and_start(&mut self, node: NodeId) {
        self.grant_node(node);
        self.start_node(node);
    }

    fn start_node(&mut self, node: NodeId) {
        self.nodes.remove(&node);
        let log =
            File::options().create(true).append(true).open(self.cluster.dir(node).with_extension("log"));
        let mut line =
            command(self.folder(), &format!("node --cluster node{node}.toml --id {node} --dir node{node}"));
        line.env("XDG_STATE_HOME", "/dev/null").stderr(log.unwrap());
        self.nodes.insert(node, Background(line.spawn().unwrap()));
    }

    fn wait_healthy(&self) {
        self.run("status --wait 60");
    }
}

#[track_caller]
fn assert_denied<T>(result: Result<T, Error>, cause: &str) {
    match result {
        Err(Error::Denied(why)) => assert_contains(&why, cause),
        other => panic!("not denied: {:?}", other.err()),
    }
}

#[test]
fn a_grant_holds_no_secret_and_destroys_none() {
    let granted = Granted::create(3, 1);
    let read = |name: &str| fs::read_to_string(granted.path(name)).unwrap();
    let operators = read("cluster");
    let secret = &operators.split_once("secret = \"").unwrap().1[..64];
    let machine = granted.cluster.layout().nodes[0].machine().to_owned();
    let id = granted.grant(&format!("node --machine {machine}"), "machine");
    assert_contains(read("machine").lines().next().unwrap(), &id);
    assert_contains(&read("machine"), "granted to node 0 and node 1 and node 2");
    assert!(!read("machine").contains(secret));

    fs::write(granted.path("notes"), "notes").unwrap();
    succeeds(granted.folder(), "init --nodes a:1 --replicas 1 --homes 1 --space 1GiB --out other.toml");
    fs::copy(granted.path("cluster"), granted.path("newer")).unwrap();
    succeeds(granted.folder(), "rotate --cluster newer.toml");
    for name in ["cluster", "notes", "other", "newer"] {
        let before = read(name);
        granted.refuses(&format!("grant program --out {name}.toml"), "--out another name");
        assert_eq!(read(name), before);
    }
    granted.refuses("grant node --out x.toml", "name the nodes");
    granted.refuses("grant node --machine elsewhere --out x.toml", "name the nodes");
    granted.refuses("grant node --id 3 --out x.toml", "there is no node 3");
    granted.refuses("grant program --id 0 --out x.toml", "for a node's file");
    granted.refuses("rotate --finish", "no rotation is under way");
    granted.refuses(&format!("revoke {}", granted.file("cluster").keys()[0].id), "only `holdfast rotate`");
    let file = granted.file("cluster");
    let mistyped = (0..).map(holdfast_wire::keys::KeyId).find(|&id| !file.could_have_granted(id)).unwrap();
    granted.refuses(&format!("revoke {id} {mistyped}"), "is mistyped");
}
