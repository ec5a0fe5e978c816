//! The operator's word, and the advice that leads to it.

use std::fs;

use holdfast_testbed::Cluster;

use crate::*;

/// All have lost power, with the counter at 7.
fn after_a_power_loss(nodes: u32) -> Cluster {
    let mut cluster = Cluster::start(nodes, 1);
    assert_eq!(count(&attach(cluster.folder()), 7), 7);
    cluster.kill_all();
    cluster
}

/// The words after `holdfast` in the line that `status` advises.
fn advised(cluster: &mut Cluster, nodes: &[u32]) -> String {
    cluster.wait_for("the groups to wait", |status| status.awaited == nodes);
    let mut line = None;
    eventually("`status` advises the word", || {
        let advice = succeeds(cluster.folder(), "status --cluster cluster.toml");
        line = advice.lines().find_map(|line| line.trim().strip_prefix("holdfast give-up")).map(String::from);
        line.is_some()
    });
    format!("give-up{}", line.unwrap())
}

#[test]
fn the_command_that_status_names_ends_the_wait_for_a_dark_or_empty_node() {
    for is_dark in [true, false] {
        let mut cluster = after_a_power_loss(3);
        fs::remove_dir_all(cluster.dir(2)).unwrap();
        (0..if is_dark { 2 } else { 3 }).for_each(|node| cluster.start_node(node));
        let line = advised(&mut cluster, &[2]);
        assert_eq!(line, "give-up --cluster cluster.toml --id 2 --accept-loss");

        fails(cluster.folder(), "give-up --cluster cluster.toml --id 9 --accept-loss", "no node 9");
        let (warning, error) = exits(1, cluster.folder(), "give-up --cluster cluster.toml --id 2");
        assert_contains(&warning, "may be lost");
        assert_contains(&error, "nothing was changed");
        assert_eq!(cluster.status().root.leader, None);

        succeeds(cluster.folder(), &line);
        assert_eq!(count(&attach(cluster.folder()), 1), 8);
        // It was not removed.
        if is_dark {
            cluster.start_node(2);
        }
        assert_eq!(cluster.wait_healthy().nodes.len(), 3);
    }
}

#[test]
fn status_names_the_nodes_that_a_group_cannot_do_without() {
    let mut cluster = after_a_power_loss(3);
    cluster.start_node(0);
    let status = cluster.wait_for("node 0 to answer", |status| status.missing == [1, 2]);
    assert!(status.awaited.is_empty());
    let advice = status.to_string();
    assert_contains(&advice, "needed   nodes 1,2");
    assert_contains(&advice, "holdfast node --cluster");
    assert!(!advice.contains("give-up"), "{advice}");
}

#[test]
fn the_word_is_not_called_done_while_a_group_waits_for_a_hung_disk() {
    let mut cluster = Cluster::start(5, 1);
    let folder = cluster.folder().to_owned();
    let [hung, _, _] = cluster.wait_healthy().homes[0].replicas[..] else { panic!("it has three replicas") };
    let flushes = "#include <unistd.h>\nint fdatasync(int fd) { while (!access(\"hung\", F_OK)) sleep(1); return 0; }\n\
                   int fsync(int fd) { return fdatasync(fd); }";
    fs::write(folder.join("hang.c"), flushes).unwrap();
    let built = Command::new("cc")
        .args(["-shared", "-fPIC", "hang.c", "-o", "hang.so"])
        .current_dir(&folder)
        .status();
    assert!(built.unwrap().success());
    cluster.kill(hung);
    let mut node = command(&folder, &format!("node --cluster cluster.toml --id {hung} --dir"));
    node.arg(cluster.dir(hung)).env("LD_PRELOAD", folder.join("hang.so")).stderr(Stdio::null());
    let _node = Background(node.spawn().unwrap());
    cluster.wait_healthy();

    fs::write(folder.join("hung"), "").unwrap();
    assert_eq!(count(&attach(&folder), 7), 7);
    // Either follower may take over, and only the restart of that one leaves the home without a leader.
    let led = cluster.wait_for("a hand-over", |it| it.homes[0].leader.is_some_and(|it| it != hung));
    let restarted = led.homes[0].leader.unwrap();
    cluster.kill(restarted);
    cluster.start_node(restarted);
    cluster.wait_for("the home to wait", |status| {
        status.stuck == [hung] && status.root.leader.is_some_and(|it| it != hung)
    });
    let said = succeeds(&folder, &format!("give-up --cluster cluster.toml --id {hung} --accept-loss"));
    assert!(!said.contains("Done"), "{said}");
    assert_contains(&said, "stop the node");
}

/// In mid-election a voter may seem doubted for a moment. To stop there would leave the homes without the word.
#[test]
fn a_word_is_not_abandoned_the_moment_that_another_node_is_awaited() {
    let mut cluster = Cluster::start_with(5, 1, |layout| layout.replicas = 5);
    let longest_election = cluster.layout().timing.timers().probation;
    cluster.kill_all();
    (0..2).for_each(|node| cluster.start_node(node));
    cluster.wait_for("too few nodes", |status| status.missing == [2, 3, 4]);
    let file = holdfast_transport::ClusterFile::load(cluster.cluster_file()).unwrap();
    let mut operator = holdfast_admin::Operator::new(&file).unwrap();
    let (survey, _) = operator.look_before_order().unwrap();
    operator.give_up(&[4], &survey);
    std::thread::scope(|scope| {
        let delivery = scope.spawn(|| operator.deliver_word());
        std::thread::sleep(longest_election);
        let began = Instant::now();
        cluster.start_node(2);
        assert!(delivery.join().unwrap().unwrap().awaited.contains(&3));
        assert!(began.elapsed() >= longest_election);
    });
}
