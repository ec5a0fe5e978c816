use std::fs;
use std::net::TcpListener;

use holdfast::{Error, Space};
use holdfast_testbed::Cluster;
use holdfast_transport::ClusterFile;

use crate::{assert_contains, attach, command, count, exits, fails, succeeds};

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

#[test]
fn a_value_that_would_be_half_understood_is_refused() {
    let folder = tempfile::tempdir().unwrap();
    let node = "node --cluster none.toml --id 0 --dir data";
    for (code, options, advice) in [
        (2, "--memory-limit 4096", "a number and a unit"),
        (2, "--memory-budget 256", "a number and a unit"),
        (2, "--log-limit 512", "a number and a unit"),
        (1, "--memory-limit 4KiB", "no memory for data"),
        (1, "--memory-limit 1GiB --memory-budget 1GiB", "no memory for data"),
        (2, "--log warning", "`warning` is no level"),
        (2, "--log info,holdfast_node=verbose", "`verbose` is no level"),
        (2, "--log level=debug", "`level` is no module"),
    ] {
        assert_contains(&exits(code, folder.path(), &format!("{node} {options}")).1, advice);
    }
    let output = command(folder.path(), node).env("HOLDFAST_LOG", "warning").output().unwrap();
    assert_contains(&String::from_utf8_lossy(&output.stderr), "`warning` is no level");
}

#[test]
fn a_cluster_file_as_windows_saves_it() {
    let cluster = Cluster::start(1, 1);
    let text =
        format!("\u{feff}{}", fs::read_to_string(cluster.cluster_file()).unwrap().replace('\n', "\r\n"));
    let (path, words) = (cluster.folder().join("saved.toml"), "status --cluster saved.toml --wait 60");
    fs::write(&path, text.trim_end()).unwrap();
    assert_contains(&succeeds(cluster.folder(), words), "HEALTHY");
    fs::write(&path, Vec::from_iter(text.encode_utf16().flat_map(u16::to_le_bytes))).unwrap();
    fails(cluster.folder(), words, "UTF-8");
}
