//! Every disk is damaged at once, each in another place. The data must be served again, with no operator.

use std::fs;
use std::os::unix::fs::FileExt;
use std::time::Duration;

use holdfast::{Addr, PAGE_BYTES, Space};
use holdfast_storage::{RealDisk, inspect};
use holdfast_testbed::Cluster;

use crate::load::{Load, SECTION_BYTES};
use crate::{LOG_LIMIT_BYTES, NODES, files, running_cluster, wait_until};

const PAGES: u64 = 200;

/// Pages that are written once, each by a section of its own, and that can be found on the disks.
struct Labelled(Addr);

fn label(page: u64) -> Vec<u8> {
    format!("<page {page:05}>").into_bytes()
}

impl Labelled {
    fn write(cluster: &Cluster) -> Labelled {
        let space = Space::attach(cluster.cluster_file()).unwrap();
        let start = space.run(|section| section.alloc(PAGES as usize * PAGE_BYTES, Addr::NULL)).unwrap();
        let labelled = Labelled(start);
        for page in 0..PAGES {
            space.run(|section| section.write(labelled.addr(page), &label(page))).unwrap();
        }
        labelled
    }

    fn addr(&self, page: u64) -> Addr {
        self.0 + page * PAGE_BYTES as u64
    }

    fn assert_served(&self, cluster: &mut Cluster) {
        cluster.wait_healthy();
        let space = Space::attach(cluster.cluster_file()).unwrap();
        for page in 0..PAGES {
            let mut found = label(0);
            space.run_read_only(|section| section.read(self.addr(page), &mut found)).unwrap();
            assert_eq!(found, label(page));
        }
    }
}

/// Flips a bit of the page's label in each of the node's files of that kind. Returns whether any had it.
fn flip(cluster: &Cluster, node: u32, kind: &str, page: u64) -> bool {
    let (label, mut has_hit) = (label(page), false);
    for path in files(&cluster.dir(node), kind) {
        let bytes = fs::read(&path).unwrap();
        if let Some(at) = bytes.windows(label.len()).position(|bytes| bytes == label) {
            let file = fs::File::options().write(true).open(path).unwrap();
            file.write_all_at(&[bytes[at] ^ 1], at as u64).and_then(|()| file.sync_all()).unwrap();
            has_hit = true;
        }
    }
    has_hit
}

fn assert_damaged(cluster: &Cluster, node: u32) {
    assert!(!inspect(RealDisk::open_read_only(&cluster.dir(node)).unwrap()).unwrap().is_sound());
}

#[test]
fn checkpoints_that_are_all_damaged_under_load_are_mended() {
    let mut cluster = running_cluster();
    let labelled = Labelled::write(&cluster);
    let load = Load::start(&cluster);
    load.progress(2 * LOG_LIMIT_BYTES / SECTION_BYTES);
    cluster.kill_all();
    // Runs of 16 pages go to the homes in turn, so this hits all three, and leaves each page good on one disk.
    for node in 0..NODES {
        for page in (0..PAGES).filter(|page| page % 16 < 3 && page % 16 != u64::from(node)) {
            assert!(flip(&cluster, node, "checkpoint", page));
        }
        assert_damaged(&cluster, node);
    }

    let before = files(&cluster.dir(0), "checkpoint").len();
    cluster.start_node(0);
    let status = cluster.wait_for("node 0's report", |status| {
        status.nodes[0].scrub.is_some_and(|scrub| scrub.set_aside_bytes > 0)
    });
    assert!(format!("{status:#}").contains("node 0 is damaged, and seeks"), "{status:#}");
    std::thread::sleep(Duration::from_secs(1));
    assert!(files(&cluster.dir(0), "checkpoint").len() >= before.min(3));
    (1..NODES).for_each(|node| cluster.start_node(node));
    load.progress(100);
    load.finish(&mut cluster);
    labelled.assert_served(&mut cluster);
}

#[test]
fn logs_that_are_all_damaged_are_mended() {
    let mut cluster = Cluster::start(NODES, 6);
    let labelled = Labelled::write(&cluster);
    labelled.assert_served(&mut cluster);
    cluster.kill_all();
    for node in 0..NODES {
        for page in (0..PAGES - 16).filter(|page| page % 16 < 3 && page % 16 != u64::from(node)) {
            assert!(flip(&cluster, node, "log", page));
        }
        assert_damaged(&cluster, node);
    }
    cluster.start_all();
    labelled.assert_served(&mut cluster);
}

#[test]
fn the_scrubber_finds_and_heals_the_same_damage_on_every_disk() {
    let mut cluster = Cluster::start(NODES, 3);
    let labelled = Labelled::write(&cluster);
    labelled.assert_served(&mut cluster);
    (0..NODES).for_each(|node| wait_until("the entry is on the disk", || flip(&cluster, node, "log", 7)));
    let status = cluster.wait_for("the scrubbers and a comparison", |status| {
        let mut scrubs = status.nodes.iter().map(|node| node.scrub.unwrap_or_default());
        let is_healed = scrubs.all(|scrub| scrub.damage_found > 0 && scrub.unhealed == 0 && scrub.passes > 0);
        is_healed && status.groups().all(|(_, group)| group.comparisons > 0)
    });
    let text = status.to_string();
    assert!(text.contains("its disk had damage, now healed"), "{text}");
    assert!(text.contains("3 of 3 disks scrubbed, replicas compared in 4 of 4 groups"), "{text}");
    cluster.kill_all();
    cluster.start_all();
    labelled.assert_served(&mut cluster);
}
