//! Rotations that meet an unfinished one.

use std::fs;

use super::{Granted, assert_denied};
use crate::fails;

fn grant_nodes(granted: &Granted) {
    (0..3).for_each(|node| drop(granted.grant_node(node)));
}

#[test]
fn rotate_does_not_pass_an_unfinished_rotation_off_as_a_new_one() {
    let granted = Granted::start(1, 1);
    granted.run("rotate");
    granted.refuses("rotate", "no new secret was drawn");
}

#[test]
fn a_copy_from_an_earlier_rotation_retires_no_later_secret() {
    let mut granted = Granted::start(3, 1);
    granted.run("rotate");
    fs::copy(granted.path("cluster"), granted.path("stale")).unwrap();
    grant_nodes(&granted);
    granted.run("rotate --finish");
    granted.run("rotate");
    granted.grant_node(0);
    granted.start_node(0);
    granted.wait_healthy();
    fails(granted.folder(), "rotate --finish --force --cluster stale.toml", "a later one has begun");
    grant_nodes(&granted);
    granted.run("rotate --finish");
}

#[test]
fn a_rotation_by_another_copy_of_the_operators_file_does_not_lock_the_operator_out() {
    let mut granted = Granted::start(3, 1);
    fs::copy(granted.path("cluster"), granted.path("kept")).unwrap();
    granted.run("rotate");
    grant_nodes(&granted);
    (0..3).for_each(|node| granted.start_node(node));
    granted.wait_healthy();
    fs::rename(granted.path("cluster"), granted.path("rival")).unwrap();
    fs::rename(granted.path("kept"), granted.path("cluster")).unwrap();

    granted.run("rotate");
    granted.refuses("rotate --finish --force", "nothing was retired");
    grant_nodes(&granted);
    granted.run("rotate --finish --force");
    granted.wait_healthy();
    assert_denied(granted.attach("rival"), "rotation");
}

/// As under `holdfast up`, where all nodes share the operator's file.
#[test]
fn a_removed_node_that_runs_on_follows_a_rotation() {
    let cluster = holdfast_testbed::Cluster::start(4, 1);
    crate::succeeds(cluster.folder(), "remove --cluster cluster.toml --id 3");
    crate::succeeds(cluster.folder(), "rotate --cluster cluster.toml");
    crate::eventually("no old key is in use", || {
        crate::command(cluster.folder(), "rotate --finish --cluster cluster.toml").status().unwrap().success()
    });
}
