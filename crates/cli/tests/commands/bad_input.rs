use std::fs;
use std::net::TcpListener;

use holdfast::{Error, Space};
use holdfast_testbed::Cluster;
use holdfast_transport::ClusterFile;

use crate::{attach, count, fails};

#[test]
fn a_missing_or_broken_cluster_file() {
    let cluster = Cluster::create(1, 1, |_| {});
    let text = fs::read(cluster.cluster_file()).unwrap();
    fs::write(cluster.folder().join("short.toml"), &text[..text.len() / 2]).unwrap();
    for command in ["status", "watch", "force", "node --id 0 --dir data"] {
        fails(cluster.folder(), &format!("{command} --cluster none.toml"), "holdfast init");
        fails(cluster.folder(), &format!("{command} --cluster short.toml"), "Copy it again");
    }
    fails(cluster.folder(), "node --cluster cluster.toml --id 1 --dir data", "there is no node 1");
    fails(cluster.folder(), "status --cluster cluster.toml --json", "Start them");
    assert!(!cluster.folder().join("data").exists());
}

#[test]
fn a_port_in_use() {
    let cluster = Cluster::create(1, 1, |_| {});
    let _squatter = TcpListener::bind(&cluster.layout().nodes[0].address).unwrap();
    fails(cluster.folder(), "node --cluster cluster.toml --id 0 --dir data", "the port is in use");
    fails(cluster.folder(), "up --dir . --detach", "the port is in use");
}

#[test]
fn muddled_directories_and_secrets_lose_nothing() {
    let mut cluster = Cluster::start(3, 2);
    let folder = &cluster.folder().to_owned();
    count(&attach(folder), 41);
    ClusterFile::create(cluster.layout().clone()).unwrap().save(folder.join("other.toml")).unwrap();

    fails(folder, "status --cluster other.toml --json", "another cluster");
    assert!(matches!(Space::attach(folder.join("other.toml")), Err(Error::Denied(_))));
    fails(folder, "node --cluster cluster.toml --id 0 --dir node0", "another process is using the directory");
    cluster.kill_all();
    fails(folder, "node --cluster other.toml --id 0 --dir node0", "belongs to another cluster");
    fails(folder, "node --cluster cluster.toml --id 0 --dir node1", "belongs to node 1");
    fails(folder, "node --cluster cluster.toml --id 0 --dir cluster.toml", "Check the path");

    cluster.start_all();
    cluster.wait_healthy();
    assert_eq!(count(&attach(folder), 1), 42);
}
