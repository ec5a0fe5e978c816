//! Host names: those that cannot be looked up, or only slowly, those with several addresses, and those that move.
//!
//! Each test runs in a network of its own, which leads nowhere, and with its own files in place of the resolver's.

use std::fs;
use std::net::{TcpStream, UdpSocket};

use holdfast_testbed::Cluster;

use crate::*;

const INSIDE: &str = "HOLDFAST_TEST_RESOLVER_FILES";
const SET_UP: &str = r#"set -e
    ip link set lo up
    cd "$HOLDFAST_TEST_RESOLVER_FILES"
    echo 'hosts: files' > nsswitch.conf
    for name in hosts nsswitch.conf resolv.conf; do touch $name; mount --bind $name /etc/$name; done
    exec "$0" --exact "$1" --nocapture"#;

/// Runs the calling test again in its own namespaces. There, and only there, this returns the folder of the resolver's files.
fn isolated() -> Option<std::path::PathBuf> {
    if let Some(files) = std::env::var_os(INSIDE) {
        return Some(files.into());
    }
    let files = tempfile::tempdir().unwrap();
    let mut command = unshared(&["--net", "--mount"])?;
    command.args(["sh", "-c", SET_UP]).arg(std::env::current_exe().unwrap());
    command.arg(std::thread::current().name().unwrap());
    let output =
        command.env(INSIDE, files.path()).env("HOLDFAST_BIN", holdfast_testbed::binary()).output().unwrap();
    let [out, err] = [&output.stdout, &output.stderr].map(|bytes| String::from_utf8_lossy(bytes));
    assert!(output.status.success() && out.contains("1 passed"), "{out}{err}");
    None
}

fn ip(words: &str) {
    assert!(Command::new("ip").args(words.split(' ')).status().unwrap().success());
}

/// Node N is `dbN:700N`.
fn named_cluster(nodes: u32) -> Cluster {
    Cluster::create(nodes, 2 * nodes, |layout| {
        (0..).zip(&mut layout.nodes).for_each(|(id, node)| node.address = format!("db{id}:700{id}"));
    })
}

fn started(mut cluster: Cluster) -> Cluster {
    cluster.start_all();
    cluster.wait_healthy();
    cluster
}

#[test]
fn a_name_that_cannot_be_looked_up_is_named_and_no_reason_to_give_up() {
    let Some(files) = isolated() else { return };
    fs::write(files.join("hosts"), "127.0.0.1 db0 db1 db2\n").unwrap();
    let mut cluster = started(named_cluster(3));
    let folder = &cluster.folder().to_owned();
    eventually("the leader is out of sight", || {
        fs::write(files.join("hosts"), "127.0.0.1 db0 db1 db2\n").unwrap();
        let leader = cluster.leader_of(0);
        fs::write(files.join("hosts"), "127.0.0.1 db0 db1 db2\n".replace(&format!("db{leader}"), ""))
            .unwrap();
        let (said, json) = (succeeds(folder, "status --cluster cluster.toml"), status_json(folder));
        assert_contains(&said, &format!("cannot look up the name db{leader}"));
        assert!(!said.contains("give-up"), "{said}");
        assert_eq!(
            [&json["awaited"], &json["unresolved"]],
            [&serde_json::json!([]), &serde_json::json!([leader])]
        );
        said.starts_with("UNKNOWN")
    });

    fs::write(files.join("hosts"), "").unwrap();
    fails(folder, "status --cluster cluster.toml", "cannot look up the name db0");
    assert_contains(
        &Space::attach(cluster.cluster_file()).err().unwrap().to_string(),
        "look up the host name",
    );
}

#[test]
fn a_machine_that_is_gone_with_its_name_can_still_be_given_up() {
    let Some(files) = isolated() else { return };
    fs::write(files.join("hosts"), "127.0.0.1 db0 db1 db2\n").unwrap();
    let mut cluster = started(named_cluster(3));
    count(&attach(cluster.folder()), 7);
    cluster.kill_all();
    fs::write(files.join("hosts"), "127.0.0.1 db0 db1\n").unwrap();
    (0..2).for_each(|node| cluster.start_node(node));
    cluster.wait_for("the wait", |status| status.awaited == [2]);
    succeeds(cluster.folder(), "give-up --cluster cluster.toml --id 2 --accept-loss");
    assert_eq!(count(&attach(cluster.folder()), 0), 7);
}

#[test]
fn commands_and_programs_wait_for_slow_lookups() {
    let Some(files) = isolated() else { return };
    fs::write(files.join("hosts"), "127.0.0.1 db0\n").unwrap();
    let cluster = started(named_cluster(1));
    let _silent_server = UdpSocket::bind("127.0.0.1:53").unwrap();
    fs::write(files.join("resolv.conf"), "nameserver 127.0.0.1\nsearch .\noptions timeout:4 attempts:1\n")
        .unwrap();
    fs::write(files.join("nsswitch.conf"), "hosts: dns files\n").unwrap();
    assert_contains(&succeeds(cluster.folder(), "status --cluster cluster.toml"), "HEALTHY");
    succeeds(cluster.folder(), "backup --cluster cluster.toml --out backup");
}

#[test]
fn a_node_whose_own_name_is_a_loopback_address_listens_in_both_families() {
    let Some(files) = isolated() else { return };
    ip("address add fd01::2/128 dev lo nodad");
    ip("address add 10.1.0.2/32 dev lo");
    fs::write(files.join("hosts"), "127.0.1.1 db0\n").unwrap();
    let _cluster = started(named_cluster(1));
    for address in ["10.1.0.2:7000", "[fd01::2]:7000"] {
        TcpStream::connect(address).expect(address);
    }
}

#[test]
fn a_node_listens_at_every_address_of_its_name_and_follows_it() {
    let Some(files) = isolated() else { return };
    ip("address add fd01::2/128 dev lo nodad");
    ip("address add 10.1.0.2/32 dev lo");
    ip("address add 10.1.0.9/32 dev lo");
    fs::write(files.join("hosts"), "10.1.0.2 db0\nfd01::2 db0\n").unwrap();
    let cluster = started(named_cluster(1));
    let open =
        || ["10.1.0.2:7000", "[fd01::2]:7000", "10.1.0.9:7000"].map(|it| TcpStream::connect(it).is_ok());
    assert_eq!(open(), [true, true, false]);
    fs::write(files.join("hosts"), "10.1.0.9 db0\n").unwrap();
    eventually("the node has followed its name", || open() == [false, false, true]);
    assert_eq!(count(&attach(cluster.folder()), 7), 7);
}

#[test]
fn a_dial_goes_past_addresses_that_refuse_have_no_route_or_are_silent() {
    let Some(files) = isolated() else { return };
    ip("address add fd01::2/128 dev lo nodad");
    ip("address add 10.1.0.2/32 dev lo");
    ip("route add 10.3.0.0/24 dev lo");
    fs::write(files.join("hosts"), "10.1.0.2 db0\n10.2.0.2 db0\n10.3.0.2 db0\nfd01::2 db0\n").unwrap();
    let cluster = named_cluster(1);
    fs::write(cluster.folder().join("hosts"), "fd01::2 db0\n").unwrap();
    let line = r#"mount --bind hosts /etc/hosts && exec "$0" node --cluster cluster.toml --id 0 --dir data"#;
    let mut node = unshared(&["--mount"]).unwrap();
    node.args(["sh", "-c", line]).arg(holdfast_testbed::binary()).current_dir(cluster.folder());
    let _node = Background(node.spawn().unwrap());
    succeeds(cluster.folder(), "status --cluster cluster.toml --wait 60");
    assert_eq!(count(&attach(cluster.folder()), 7), 7);
}

/// The name server answers nobody, so a second name is asked for only if the first is not waited for.
#[test]
fn a_machine_that_seeks_its_own_name_looks_all_up_at_once() {
    let Some(files) = isolated() else { return };
    let cluster = named_cluster(3);
    let server = UdpSocket::bind("127.0.0.1:53").unwrap();
    fs::write(files.join("resolv.conf"), "nameserver 127.0.0.1\noptions timeout:30 attempts:5\n").unwrap();
    fs::write(files.join("nsswitch.conf"), "hosts: dns\n").unwrap();
    let _node =
        Background(command(cluster.folder(), "node --cluster cluster.toml --dir all").spawn().unwrap());
    let mut names = std::collections::BTreeSet::new();
    server.set_nonblocking(true).unwrap();
    eventually("all three are asked for", || {
        let mut query = [0; 512];
        if server.recv(&mut query).is_ok() {
            names.insert(query[13..16].to_vec());
        }
        names.len() == 3
    });
}
