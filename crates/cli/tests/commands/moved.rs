//! Intact disks at new literal addresses yield a whole backup, and never a second cluster.

use std::fs;

use holdfast::SPACE_BASE;
use holdfast_admin::local::free_addresses;
use holdfast_testbed::Cluster;
use holdfast_wire::NodeId;
use holdfast_wire::space::RUN_BYTES;

use crate::*;

const BEGIN: &str = "force --cluster cluster.toml --out salvage.toml --moved";

fn word_in_each_home() -> [Addr; 3] {
    [0, 1, 2].map(|home| Addr(SPACE_BASE + home * RUN_BYTES))
}

/// Returns what the words held before.
fn swap_all(cluster: &Cluster, value: u8) -> [u8; 3] {
    let swapped = attach(cluster.folder()).run(|section| {
        let mut before = [0; 3];
        for (addr, byte) in word_in_each_home().into_iter().zip(before.chunks_mut(1)) {
            section.read(addr, byte)?;
            section.write(addr, &[value])?;
        }
        Ok::<_, Error>(before)
    });
    swapped.unwrap()
}

/// Node N's directory is `nodeN`, with the suffix.
fn start_salvage(folder: &Path, moved: &[NodeId], suffix: &str) -> [Background; 3] {
    let moves = moved.iter().zip(free_addresses(moved.len()).unwrap());
    let moves = Vec::from_iter(moves.map(|(node, to)| format!("{node}={}", to.address)));
    succeeds(folder, &format!("{BEGIN} {}", moves.join(",")));
    let nodes = [0, 1, 2].map(|id| {
        let words = format!("node --cluster salvage.toml --id {id} --dir node{id}{suffix} --copy-to spare");
        Background(command(folder, &words).stderr(Stdio::null()).spawn().unwrap())
    });
    succeeds(folder, "status --cluster salvage.toml --wait 60");
    nodes
}

fn restore_salvage(folder: &Path) -> Cluster {
    succeeds(folder, "backup --cluster salvage.toml --out backup");
    let new = Cluster::start(1, 1);
    succeeds(
        folder,
        &format!("restore --cluster {} --from backup --accept-loss", new.cluster_file().display()),
    );
    new
}

#[test]
fn a_majority_at_new_addresses_loses_nothing() {
    let mut cluster = Cluster::start(3, 3);
    swap_all(&cluster, 7);
    cluster.kill_all();
    let _taken =
        [1, 2].map(|node| std::net::TcpListener::bind(&cluster.layout().nodes[node].address).unwrap());
    let _nodes = start_salvage(cluster.folder(), &[1, 2], "");
    assert_eq!(swap_all(&restore_salvage(cluster.folder()), 8), [7; 3]);
}

#[test]
fn clones_at_new_addresses_serve_no_program_and_leave_the_cluster_alone() {
    let mut cluster = Cluster::start(3, 3);
    let folder = &cluster.folder().to_owned();
    swap_all(&cluster, 1);
    cluster.kill_all();
    let copying = "for it in node0 node1 node2; do cp -a $it $it.clone; done";
    assert!(Command::new("sh").args(["-ec", copying]).current_dir(folder).status().unwrap().success());
    cluster.start_all();
    cluster.wait_healthy();
    swap_all(&cluster, 2);

    let _nodes = start_salvage(folder, &[0, 1, 2], ".clone");
    assert_contains(&Space::attach(folder.join("salvage.toml")).err().unwrap().to_string(), "salvage");
    assert_eq!(swap_all(&restore_salvage(folder), 9), [1; 3]);
    assert_eq!(swap_all(&cluster, 3), [2; 3]);
    cluster.wait_healthy();

    let unmarked = fs::read_to_string(folder.join("salvage.toml")).unwrap().replace("salvage = true", "");
    fs::write(folder.join("edited.toml"), unmarked).unwrap();
    founding::assert_refused(folder, "node --cluster edited.toml --id 0 --dir node0.clone", "was edited");
}

#[test]
fn a_move_that_makes_no_sense_writes_no_file() {
    let cluster = Cluster::create(3, 1, |_| {});
    for (code, moves, advice) in [
        (2, "a:7000", "a node's number"),
        (1, "1=a", "has no port"),
        (1, "3=a:7000", "not in the cluster file"),
        (1, "1=a:7000,1=b:7000", "named twice"),
        (1, "1=a:7000,2=a:7000", "its own port"),
    ] {
        assert_contains(&exits(code, cluster.folder(), &format!("{BEGIN} {moves}")).1, advice);
    }
    assert!(!cluster.folder().join("salvage.toml").exists());
}
