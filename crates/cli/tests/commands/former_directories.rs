//! A directory that its node has left counts as an empty one.

use std::fs;
use std::path::Path;

use holdfast_testbed::{Cluster, GroupState};

use crate::*;

fn copy(from: &Path, to: &Path) {
    assert!(Command::new("cp").arg("-a").args([from, to]).status().unwrap().success());
}

/// Moves each node in turn to an empty directory, or to a copy, and then starts all in the directories that they left.
fn assert_the_past_is_not_served(copies: bool, keeps_markers: bool) {
    let mut cluster = Cluster::start(3, 3);
    count(&attach(cluster.folder()), 1);
    let dirs = [0, 1, 2].map(|node| cluster.dir(node));
    for (node, dir) in (0..).zip(&dirs) {
        cluster.stop(node);
        fs::rename(dir, dir.with_extension("first")).unwrap();
        if copies {
            copy(&dir.with_extension("first"), dir);
        }
        cluster.start_node(node);
        cluster.wait_healthy();
    }
    count(&attach(cluster.folder()), 1);
    let start_all_in = |cluster: &mut Cluster, aside: &str, wanted: &str| {
        (0..3).for_each(|node| cluster.stop(node));
        for (node, dir) in (0..).zip(&dirs) {
            fs::rename(dir, dir.with_extension(aside)).unwrap();
            fs::rename(dir.with_extension(wanted), dir).unwrap();
            if !keeps_markers {
                cluster.delete_marker(node);
            }
        }
        cluster.start_all();
    };

    start_all_in(&mut cluster, "second", "first");
    let status =
        cluster.wait_for("a verdict", |it| it.root.leader.is_some() || it.root.state == GroupState::Lost);
    assert!(status.root.leader.is_none(), "the past is served:\n{status:#}");
    cluster.wait_for("advice that gives nobody up", |it| it.may_give_up.is_empty() && !it.missing.is_empty());
    if keeps_markers {
        cluster.wait_for("the cause", |it| format!("{it:#}").contains("another directory"));
    }

    start_all_in(&mut cluster, "first", "second");
    cluster.wait_healthy();
    assert_eq!(count(&attach(cluster.folder()), 0), 2);
}

#[test]
fn directories_that_were_left_for_empty_ones_elect_nobody() {
    assert_the_past_is_not_served(false, true);
}

#[test]
fn nor_do_they_if_the_markers_are_lost() {
    assert_the_past_is_not_served(false, false);
}

#[test]
fn nor_do_the_originals_of_directories_that_were_moved_by_copying() {
    assert_the_past_is_not_served(true, true);
}

/// The original would still count.
#[test]
fn a_copy_takes_over_only_once_a_marker_can_be_written() {
    let mut cluster = Cluster::start(3, 3);
    let dir = cluster.dir(2);
    let names_it = |marker: Vec<u8>| {
        String::from_utf8_lossy(&marker).contains(dir.canonicalize().unwrap().to_str().unwrap())
    };
    let marker = cluster.marker(2);
    cluster.wait_for("a marker", |_| fs::read(&marker).is_ok_and(names_it));
    cluster.stop(2);
    fs::rename(&dir, dir.with_extension("first")).unwrap();
    copy(&dir.with_extension("first"), &dir);
    // A marker is written under this name first.
    let obstacle = marker.with_extension("new");
    _ = fs::remove_file(&obstacle);
    fs::create_dir(&obstacle).unwrap();
    cluster.start_node(2);
    cluster.wait_for("the cause", |it| format!("{it:#}").contains("once it can write its marker"));
    count(&attach(cluster.folder()), 1);
    assert!(!cluster.wait_for("a status", |_| true).root.caught_up.contains(&2));
    fs::remove_dir(obstacle).unwrap();
    cluster.wait_healthy();
}
