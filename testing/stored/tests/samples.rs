use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::Command;

use holdfast::Space;
use holdfast::collections::Map;
use holdfast_stored::{TELLERS, check, transfer, use_up};
use holdfast_testbed::{Cluster, binary};
use rustix::fs::{FlockOperation, flock};

fn sample(commit: &str, file: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("samples").join(commit).join(file)
}

fn run(command: &mut Command) {
    let output = command.output().unwrap();
    assert!(output.status.success(), "{command:?}: {output:?}");
}

fn attach(cluster: &Cluster) -> Space {
    Space::attach(cluster.cluster_file()).unwrap()
}

fn version_of_a_new_map(space: &Space) -> u32 {
    let map = space.run(|section| Map::<u64, u64>::create(section, 0)).unwrap();
    space.run(|section| map.destroy(section)).unwrap();
    holdfast::bytemuck::cast::<_, [u32; 8]>(map)[7]
}

fn its_backup_opens_whole(commit: &str) {
    let cluster = Cluster::start(3, 5);
    let mut restore = Command::new(binary());
    restore.args(["restore", "--cluster"]).arg(cluster.cluster_file());
    run(restore.arg("--from").arg(sample(commit, "space.backup")));
    let space = attach(&cluster);
    assert!(check(&space).unwrap().iter().all(|&made| made > 0));
    assert_eq!(version_of_a_new_map(&space), 3);
    use_up(&space).unwrap();
}

fn its_cluster_opens_whole(commit: &str) {
    // The samples' addresses are fixed, so runs on one machine take turns.
    let turn = File::create(std::env::temp_dir().join("holdfast-samples.lock")).unwrap();
    flock(&turn, FlockOperation::LockExclusive).unwrap();
    let folder = tempfile::tempdir().unwrap();
    run(Command::new("tar").arg("-xzf").arg(sample(commit, "cluster.tar.gz")).current_dir(&folder));
    let confirmed = fs::read_to_string(folder.path().join("confirmed")).unwrap();
    let confirmed: Vec<u64> = confirmed.lines().map(|line| line.parse().unwrap()).collect();
    assert_eq!(confirmed.len(), TELLERS);

    let mut cluster = Cluster::open(folder);
    for node in 0..4 {
        run(Command::new(binary()).args(["inspect", "--dir"]).arg(cluster.dir(node)));
    }
    cluster.start_all();
    cluster.wait_healthy();
    let space = attach(&cluster);
    let mut counts = check(&space).unwrap();
    for (made, confirmed) in counts.iter().zip(confirmed) {
        assert!((confirmed..=confirmed + 1).contains(made), "{made} transfers of {confirmed} confirmed");
    }

    assert_eq!(version_of_a_new_map(&space), 3, "release 0.3.0 must read it until the upgrade is finished");

    // New entries behind old ones, and a copy of old state.
    for (teller, made) in (0..).zip(&mut counts) {
        *made += 1;
        assert_eq!(space.run(|section| transfer(section, &teller)).unwrap(), *made);
    }
    drop(space);
    cluster.wipe(0);
    cluster.start_node(0);
    cluster.wait_healthy();
    cluster.kill_all();
    cluster.start_all();
    cluster.wait_healthy();
    cluster.kill(1);
    let space = attach(&cluster);
    assert_eq!(check(&space).unwrap(), counts);
    use_up(&space).unwrap();
}

#[test]
fn the_directories_and_the_backup_of_release_0_3_open_whole() {
    its_cluster_opens_whole("3d4daf35");
    its_backup_opens_whole("3d4daf35");
}

#[test]
fn the_directories_and_the_backup_of_release_0_2_open_whole() {
    its_cluster_opens_whole("34c91f82");
    its_backup_opens_whole("34c91f82");
}

#[test]
fn disk_20_opens_whole() {
    its_cluster_opens_whole("5f2998a6");
}

#[test]
fn backup_4_opens_whole() {
    its_backup_opens_whole("5f2998a6");
}

#[test]
fn disk_19_and_cluster_file_3_open_whole() {
    its_cluster_opens_whole("94057aa9");
}

#[test]
fn backup_3_with_collections_2_opens_whole() {
    its_backup_opens_whole("94057aa9");
}

#[test]
fn backup_2_with_collections_1_opens_whole() {
    its_backup_opens_whole("b30b8ef7");
}
