use std::time::Duration;

use holdfast_testbed::{Cluster, NodeState};

use crate::{assert_contains, attach, count, exits, fails, succeeds};

const FORCE: &str = "force --cluster cluster.toml";

#[test]
fn the_last_node_goes_on_alone_only_when_the_loss_is_accepted() {
    let mut cluster = Cluster::start(3, 2);
    let folder = &cluster.folder().to_owned();
    assert_contains(&succeeds(folder, FORCE), "Nothing to force");
    fails(folder, &format!("{FORCE} --homes 2"), "there is no home 2");
    count(&attach(folder), 41);
    // So that the survivor is sure to have it all, and any loss is the command's fault.
    cluster.wait_for("quiet", |status| status.healthy && status.computes.is_empty());
    cluster.kill(0);
    cluster.wipe(1);
    cluster.wait_for("no leaders", |status| status.groups().all(|(_, group)| group.leader.is_none()));

    let (plan, error) = exits(1, folder, FORCE);
    assert_contains(&plan, "the root: goes on from node 2");
    assert_contains(&error, "add --accept-loss");
    assert_eq!(cluster.status().root.leader, None);

    succeeds(folder, &format!("{FORCE} --accept-loss"));
    assert_contains(&succeeds(folder, &format!("{FORCE} --accept-loss")), "home 1: goes on from node 2");
    assert_eq!(count(&attach(folder), 1), 42);

    cluster.start_node(0);
    cluster.start_node(1);
    cluster.wait_for("three copies", |it| it.groups().all(|(_, group)| group.caught_up.len() == 3));
    cluster.kill(2);
    assert_eq!(count(&attach(folder), 1), 43);
}

/// Going on from an empty replica would discard all that the slow one holds.
#[test]
fn the_only_copy_is_not_passed_over_because_its_node_is_slow() {
    let mut cluster = Cluster::start(3, 1);
    let folder = &cluster.folder().to_owned();
    cluster.kill_all();
    (0..2).for_each(|node| cluster.wipe(node));
    cluster.start_all();
    cluster.wait_for("every node", |status| status.nodes.iter().all(|node| node.state == NodeState::Up));
    cluster.pause(2);
    std::thread::scope(|scope| {
        let plan = scope.spawn(|| exits(1, folder, FORCE).0);
        std::thread::sleep(Duration::from_secs(6));
        cluster.resume(2);
        assert_contains(&plan.join().unwrap(), "the root: goes on from node 2");
    });
}
