//! A backup has one past, though a home goes back to an old disk while the root goes on.

use std::fs;

use holdfast::SPACE_BASE;
use holdfast_testbed::Cluster;
use holdfast_wire::NodeId;
use holdfast_wire::space::{PAGE_BYTES, RUN_BYTES};

use crate::backup::restore_words;
use crate::backup_folders::{BACK_UP, back_up_beside, fill, read_mib};
use crate::mistakes::Stepped;
use crate::*;

/// Each home has one replica, and this one is not on the root's node.
struct Lone {
    cluster: Cluster,
    node: NodeId,
    words: [Addr; 2],
}

impl Lone {
    /// The first word is 1 in a copy of the node's directory, and 2 in the cluster.
    fn start() -> Lone {
        let mut cluster = Cluster::start_with(4, 4, |layout| layout.replicas = 1);
        let status = cluster.status();
        let home =
            status.homes.iter().position(|it| !status.root.replicas.contains(&it.replicas[0])).unwrap();
        let node = status.homes[home].replicas[0];
        let first = SPACE_BASE + (1 << 29) + home as u64 * RUN_BYTES;
        let words = [Addr(first), Addr(first + PAGE_BYTES as u64)];
        put(cluster.folder(), words[0], 1);
        cluster.stop(node);
        let mut copy = tied("cp");
        assert!(
            copy.arg("-a")
                .arg(cluster.dir(node))
                .arg(cluster.folder().join("old"))
                .status()
                .unwrap()
                .success()
        );
        cluster.start_node(node);
        cluster.wait_healthy();
        put(cluster.folder(), words[0], 2);
        Lone { cluster, node, words }
    }

    fn go_back(&mut self) {
        self.cluster.kill(self.node);
        fs::remove_dir_all(self.cluster.dir(self.node)).unwrap();
        fs::rename(self.cluster.folder().join("old"), self.cluster.dir(self.node)).unwrap();
        self.cluster.start_node(self.node);
        self.cluster.wait_healthy();
        put(self.cluster.folder(), self.words[1], 3);
    }

    fn assert_restores_as_it_is(&self, backup: &str) -> Cluster {
        let target = Cluster::start(1, 4);
        succeeds(target.folder(), &restore_words(&self.cluster.folder().join(backup)));
        for cluster in [&self.cluster, &target] {
            let space = attach(cluster.folder());
            let get = |word| {
                let mut byte = [0];
                space.run_read_only(|section| section.read(word, &mut byte)).map(|()| byte[0]).unwrap()
            };
            assert_eq!(self.words.map(get), [1, 3]);
        }
        target
    }
}

fn put(folder: &Path, word: Addr, value: u8) {
    attach(folder).run(|section| section.write(word, &[value])).unwrap();
}

#[test]
fn a_point_after_a_home_went_back_is_a_whole_copy() {
    let mut lone = Lone::start();
    succeeds(lone.cluster.folder(), BACK_UP);
    lone.go_back();
    let said = succeeds(lone.cluster.folder(), BACK_UP);
    lone.assert_restores_as_it_is("saved");
    assert_contains(&said, "a whole copy");
    assert_contains(&succeeds(lone.cluster.folder(), BACK_UP), "the changes since point 2");
}

#[test]
fn a_home_that_goes_back_during_a_pass_makes_the_backup_copy_everything() {
    let mut lone = Lone::start();
    let folder = lone.cluster.folder().to_owned();
    succeeds(&folder, BACK_UP);
    assert_eq!(back_up_beside(&folder, || lone.go_back()).base, None);
    lone.assert_restores_as_it_is("saved");
}

#[test]
fn a_backup_into_a_file_begins_again_if_a_home_goes_back_meanwhile() {
    const MIBS: usize = 96;
    let mut lone = Lone::start();
    let folder = lone.cluster.folder().to_owned();
    // This past alone has these, and they come first in the file.
    let block = fill(&attach(&folder), MIBS);
    let has_begun = || {
        let mut files = fs::read_dir(&folder).unwrap().flatten();
        files.any(|it| {
            it.file_name().to_string_lossy().starts_with("unfinished")
                && it.metadata().unwrap().len() > 1 << 20
        })
    };
    let backup = Stepped::until(&folder, "backup --cluster cluster.toml --out file", has_begun);
    lone.go_back();
    assert!(backup.wake());
    let target = lone.assert_restores_as_it_is("file");
    let [held, restored] = [&lone.cluster, &target].map(|it| read_mib(&attach(it.folder()), block, 0));
    assert!(held == restored, "the file has what the home has lost");
}

#[test]
fn a_point_is_a_whole_copy_after_most_of_the_root_has_restarted_under_one_leader() {
    let mut cluster = Cluster::start(3, 3);
    succeeds(cluster.folder(), BACK_UP);
    let leader = cluster.status().root.leader;
    let followers = Vec::from_iter((0..3).filter(|&node| Some(node) != leader));
    followers.iter().for_each(|&node| cluster.kill(node));
    followers.iter().for_each(|&node| cluster.start_node(node));
    cluster.wait_healthy();
    assert_contains(&succeeds(cluster.folder(), BACK_UP), "a whole copy");
}
