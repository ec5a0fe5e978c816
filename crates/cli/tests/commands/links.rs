//! Every command writes where a link leads, or refuses. The link stays.

use std::fs::{self, File};
use std::os::unix::fs::symlink;

use holdfast_testbed::Cluster;
use holdfast_transport::ClusterFile;

use crate::*;

const INIT: &str = "init --nodes a:7000,b:7000,c:7000 --homes 3 --space 1GiB";
const BACKUP: &str = "backup --cluster cluster.toml";
const FORCE: &str = "force --cluster cluster.toml";

/// `latest` leads through a relative link in another folder to `volume/file`, which does not exist.
fn make_chain(folder: &Path) {
    ["links", "volume"].iter().for_each(|name| fs::create_dir(folder.join(name)).unwrap());
    symlink(folder.join("links/next"), folder.join("latest")).unwrap();
    symlink("../volume/file", folder.join("links/next")).unwrap();
}

fn assert_chain_stands(folder: &Path) {
    assert!(folder.join("latest").is_symlink() && folder.join("links/next").is_symlink());
}

#[test]
fn a_backup_is_made_and_replaced_where_its_link_leads() {
    let cluster = Cluster::start(1, 1);
    let folder = cluster.folder();
    make_chain(folder);
    for roots in ["0 roots", "1 roots"] {
        succeeds(folder, &format!("{BACKUP} --out latest"));
        assert_chain_stands(folder);
        assert_contains(&succeeds(folder, "restore --check --from volume/file"), roots);
        count(&attach(folder), 1);
    }
}

#[test]
fn init_writes_and_keeps_the_old_secret_where_its_link_leads() {
    let folder = tempfile::tempdir().unwrap();
    let folder = folder.path();
    let id_in = |name| ClusterFile::load(folder.join(name)).unwrap().id;
    make_chain(folder);
    succeeds(folder, &format!("{INIT} --out latest"));
    let first = id_in("volume/file");
    succeeds(folder, &format!("{INIT} --out latest"));
    assert_chain_stands(folder);
    assert!(id_in("volume/file.old1") == first && id_in("volume/file") != first);
}

#[test]
fn a_link_to_anything_but_a_plain_file_is_refused() {
    let cluster = Cluster::start(1, 1);
    let folder = cluster.folder();
    assert!(Command::new("mkfifo").arg(folder.join("fifo")).status().unwrap().success());
    // The first is what /dev/stdout is.
    for target in ["/proc/self/fd/1", "fifo", "node0", "out", "unmounted/file"] {
        symlink(target, folder.join("out")).unwrap();
        for words in [INIT, BACKUP, FORCE] {
            let printed = File::create(folder.join("printed")).unwrap();
            let output = command(folder, &format!("{words} --out out")).stdout(printed).output().unwrap();
            assert_eq!(output.status.code(), Some(1), "{words} through a link to {target}");
            assert_eq!(fs::read_link(folder.join("out")).unwrap(), Path::new(target));
            assert_eq!(fs::read(folder.join("printed")).unwrap(), b"");
        }
        fs::remove_file(folder.join("out")).unwrap();
    }
}

#[test]
fn up_makes_no_cluster_in_place_of_a_link_whose_file_is_missing() {
    let folder = tempfile::tempdir().unwrap();
    let link = folder.path().join("cluster.toml");
    symlink("unmounted/cluster.toml", &link).unwrap();
    founding::assert_refused(folder.path(), "up --dir .", "cannot read the cluster file");
    assert!(link.is_symlink());
}
