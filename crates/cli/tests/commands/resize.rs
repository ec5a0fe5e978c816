//! Growing, shrinking and restarting, under load.

use std::fs;
use std::path::PathBuf;

use holdfast::Space;
use holdfast_admin::Operator;
use holdfast_admin::local::{LocalNodes, free_addresses};
use holdfast_testbed::{Cluster, Status};
use holdfast_transport::ClusterFile;
use holdfast_wire::view::orders::{Duty, Step};
use rustix::fs::{FlockOperation, flock};

use crate::load::{audit, under_load};
use crate::mistakes::Stepped;
use crate::*;

/// For each node, how many homes it holds and how many it leads.
fn shares(status: &Status) -> Vec<(u32, usize, usize)> {
    let share = |node| {
        let holds = status.homes.iter().filter(|home| home.replicas.contains(&node)).count();
        (node, holds, status.homes.iter().filter(|home| home.leader == Some(node)).count())
    };
    status.nodes.iter().map(|node| share(node.id)).collect()
}

fn addresses(count: usize) -> String {
    free_addresses(count).unwrap().into_iter().map(|node| node.address).collect::<Vec<_>>().join(",")
}

/// Runs the command, and interrupts it once the cluster has the order.
fn order(cluster: &mut Cluster, words: &str) {
    drop(Background::start(cluster.folder(), words, "holdfast node"));
    cluster.reload();
}

fn setting(nodes: u32, homes: u32) -> (Cluster, PathBuf, Space) {
    let cluster = Cluster::start(nodes, homes);
    let folder = cluster.folder().to_owned();
    let space = attach(&folder);
    (cluster, folder, space)
}

#[test]
fn a_cluster_grows_and_then_loses_every_first_node_but_one() {
    let (mut cluster, folder, space) = setting(3, 6);
    fs::copy(folder.join("cluster.toml"), folder.join("old.toml")).unwrap();
    fails(&folder, "remove --cluster cluster.toml --id 1", "Add another first");
    fails(&folder, "remove --cluster cluster.toml --id 9", "no node 9");

    let ((), made) = under_load(&space, || {
        let add = format!("add --cluster cluster.toml --nodes {}", addresses(3));
        order(&mut cluster, &add);
        (3..6).for_each(|node| cluster.start_node(node));
        succeeds(&folder, &format!("{add} --timeout 120"));
        assert_eq!(shares(&cluster.status()), (0..6).map(|node| (node, 3, 1)).collect::<Vec<_>>());

        for _ in 0..2 {
            succeeds(&folder, "remove --cluster cluster.toml --id 0,1,2 --timeout 120");
        }
        (0..2).for_each(|node| cluster.kill(node));
        assert_eq!(shares(&cluster.wait_healthy()), [(3, 6, 2), (4, 6, 2), (5, 6, 2)]);
    });
    drop(space);

    cluster.kill_all();
    (2..6).for_each(|node| cluster.start_node(node));
    assert_contains(&succeeds(&folder, "status --cluster old.toml --wait 60"), "3 of 3 up");
    assert_eq!(audit(&Space::attach(folder.join("old.toml")).unwrap()), made);
    cluster.kill(2);
    assert_eq!(audit(&attach(&folder)), made);
}

#[test]
fn a_dead_node_is_replaced() {
    let (mut cluster, folder, space) = setting(3, 3);
    under_load(&space, || {
        cluster.kill(0);
        fails(&folder, "restart --cluster cluster.toml --id 1", "not healthy");
        let replace = format!("replace --cluster cluster.toml --id 0 --with {}", addresses(1));
        order(&mut cluster, &replace);
        cluster.start_node(3);
        assert_contains(&succeeds(&folder, &format!("{replace} --timeout 120")), "HEALTHY");
        assert_eq!(shares(&cluster.status()), [(1, 3, 1), (2, 3, 1), (3, 3, 1)]);
        // The newcomer has all the data, or nothing could go on now.
        cluster.kill(1);
    });
}

#[test]
fn a_command_that_waited_leaves_another_clusters_file_alone() {
    let mut cluster = Cluster::start(3, 1);
    let folder = &cluster.folder().to_owned();
    fs::copy(cluster.cluster_file(), folder.join("used.toml")).unwrap();
    let replace = format!("replace --cluster used.toml --id 0 --timeout 120 --with {}", addresses(1));
    let (mut waiting, _) = Background::start(folder, &replace, "holdfast node");
    fs::copy(folder.join("used.toml"), cluster.cluster_file()).unwrap();
    succeeds(folder, "init --nodes a:1,b:1,c:1 --homes 1 --space 1GiB --out used.toml");
    let other = fs::read(folder.join("used.toml")).unwrap();

    cluster.reload();
    cluster.start_node(3);
    assert!(waiting.0.wait().unwrap().success());
    assert!(fs::read(folder.join("used.toml")).unwrap() == other);
}

/// The test stands for a command that has read the file, and is about to replace it by one with a further node.
#[test]
fn two_commands_take_turns_at_the_cluster_file() {
    let cluster = Cluster::start(3, 1);
    let (folder, path) = (cluster.folder(), cluster.cluster_file());
    let added = || ClusterFile::load(path).unwrap().added.len();
    let newcomers = addresses(2);
    let (first, second) = newcomers.split_once(',').unwrap();
    fs::copy(path, folder.join("draft.toml")).unwrap();
    let turn = fs::File::open(path).unwrap();
    flock(&turn, FlockOperation::LockExclusive).unwrap();

    let add = |file, address| format!("add --cluster {file} --nodes {address} --no-wait");
    let mut earlier = Background(command(folder, &add("cluster.toml", first)).spawn().unwrap());
    eventually("the cluster has the first order", || cluster.status().nodes.len() == 4);
    succeeds(folder, &add("draft.toml", second));
    assert_eq!(added(), 0, "the file was written out of turn");
    fs::rename(folder.join("draft.toml"), path).unwrap();
    flock(&turn, FlockOperation::Unlock).unwrap();
    assert!(earlier.0.wait().unwrap().success());
    assert_eq!(added(), 2);
}

#[test]
fn a_removal_that_needs_a_dead_node_says_so() {
    let mut cluster = Cluster::start(4, 1);
    let status = cluster.status();
    let is_idle = |node: &u32| status.groups().all(|(_, group)| !group.replicas.contains(node));
    let spare = (0..4).find(is_idle).unwrap();
    cluster.kill(spare);
    // Until the root has noticed, it would plan a move there, and the group would show what it waits for.
    std::thread::sleep(Duration::from_secs(2));
    let remove = format!("remove --cluster cluster.toml --id {}", (spare + 1) % 4);
    fails(cluster.folder(), &format!("{remove} --timeout 2"), &format!("nodes [{spare}] are down"));
    cluster.start_node(spare);
    succeeds(cluster.folder(), &format!("{remove} --timeout 120"));
}

#[test]
fn a_machine_that_stays_dark_after_a_power_loss_is_replaced_without_force() {
    let (mut cluster, folder, space) = setting(3, 3);
    assert_eq!(count(&space, 7), 7);
    drop(space);
    cluster.kill_all();
    (1..3).for_each(|node| cluster.start_node(node));
    cluster.wait_for("the others to answer", |status| status.awaited == [0]);
    let advice = succeeds(&folder, "status --cluster cluster.toml");
    assert_contains(&advice, "waiting for node 0");
    assert_contains(&advice, "Bring the machine back first");

    // Nothing is given up for an order that is refused.
    fails(&folder, "remove --cluster cluster.toml --id 0", "Add another first");
    assert_eq!(cluster.status().root.leader, None);

    let replace = format!("replace --cluster cluster.toml --id 0 --with {}", addresses(1));
    // Nor without the operator's word, since another disk may be old.
    let file = fs::read(folder.join("cluster.toml")).unwrap();
    fails(&folder, &format!("{replace} --no-wait"), "add --accept-loss");
    assert_eq!((cluster.status().root.leader, fs::read(folder.join("cluster.toml")).unwrap()), (None, file));
    assert_contains(
        &succeeds(&folder, &format!("{replace} --no-wait --accept-loss")),
        "trusts the remaining disks",
    );
    cluster.reload();
    cluster.start_node(3);
    assert_contains(&succeeds(&folder, &format!("{replace} --timeout 120")), "HEALTHY");
    cluster.kill(1);
    assert_eq!(count(&attach(&folder), 0), 7);
}

/// The command is paused between its word and its order. Meanwhile the node comes back, and goes down again.
#[test]
fn a_paused_command_does_not_give_a_node_up_in_a_later_outage() {
    let mut cluster = Cluster::start(3, 3);
    cluster.kill_all();
    (1..3).for_each(|node| cluster.start_node(node));
    cluster.wait_for("the others to answer", |status| status.awaited == [0]);
    let mut operator = Operator::new(&ClusterFile::load(cluster.cluster_file()).unwrap()).unwrap();
    let (survey, _) = operator.look().unwrap();
    operator.give_up(&[0], &survey);

    cluster.start_node(0);
    cluster.wait_healthy();
    cluster.kill(0);
    let view = operator.order(|_, _| Ok(vec![Step::Assign(0, Duty::Draining)])).unwrap();
    assert!(!view.is_given_up(0));
}

/// The command is paused after its first look, before it has sent anything.
#[test]
fn a_command_that_was_paused_before_its_order_undoes_no_later_one() {
    let cluster = Cluster::start(4, 3);
    let file = ClusterFile::load(cluster.cluster_file()).unwrap();
    let mut paused = Operator::new(&file).unwrap();
    paused.find_awaited(&[3]).unwrap();

    let mut other = Operator::new(&file).unwrap();
    for duty in [Duty::Draining, Duty::Serving] {
        other.order(|_, _| Ok(vec![Step::Assign(3, duty)])).unwrap();
    }
    let result = paused.order(|view, _| view.resize(3, &[], &[3]));
    assert!(matches!(result, Err(holdfast_admin::OrderError::Overtaken)), "the order was given");
}

/// Whoever followed that advice would undo the later order.
#[test]
fn an_overtaken_command_that_times_out_does_not_say_to_run_it_again() {
    let mut cluster = Cluster::start(4, 3);
    let file = ClusterFile::load(cluster.cluster_file()).unwrap();
    let mut paused = Operator::new(&file).unwrap();
    paused.find_awaited(&[3]).unwrap();
    let mut other = Operator::new(&file).unwrap();
    other.order(|_, _| Ok(vec![Step::Assign(3, Duty::Serving)])).unwrap();
    std::thread::sleep(std::time::Duration::from_secs(3));
    paused.look().unwrap();

    (0..3).for_each(|node| cluster.kill(node));
    let error = paused.order(|view, _| view.resize(3, &[], &[3])).expect_err("the root has no leader");
    assert!(matches!(error, holdfast_admin::OrderError::Overtaken), "{error}");
}

/// The command keeps looking, so it is not paused.
#[test]
fn a_command_that_began_without_a_root_undoes_no_later_one() {
    let mut cluster = Cluster::start(4, 3);
    let file = ClusterFile::load(cluster.cluster_file()).unwrap();
    let mut early = Operator::new(&file).unwrap();
    (0..2).for_each(|node| cluster.pause(node));
    cluster.wait_for("the root to have no leader", |status| status.root.leader.is_none());
    early.find_awaited(&[]).unwrap();
    (0..2).for_each(|node| cluster.resume(node));

    let mut other = Operator::new(&file).unwrap();
    let later = std::thread::spawn(move || other.order(|_, _| Ok(vec![Step::Assign(3, Duty::Serving)])));
    while !later.is_finished() {
        early.find_awaited(&[]).unwrap();
    }
    later.join().unwrap().unwrap();
    let result = early.order(|view, _| view.resize(3, &[], &[3]));
    assert!(matches!(result, Err(holdfast_admin::OrderError::Overtaken)), "the order was given");
}

/// The one node that it reaches has just started, and has not heard from the root.
#[test]
fn a_command_that_began_without_a_view_undoes_no_later_one() {
    let mut cluster = Cluster::start(4, 3);
    let file = ClusterFile::load(cluster.cluster_file()).unwrap();
    cluster.kill_all();
    cluster.start_node(3);
    cluster.wait_for("the node to answer", |_| true);
    let mut early = Operator::new(&file).unwrap();
    assert_eq!(early.find_awaited(&[]).unwrap().1.view.version, 0, "the scenario needs a node with no view");

    (0..3).for_each(|node| cluster.start_node(node));
    cluster.wait_healthy();
    let mut other = Operator::new(&file).unwrap();
    for duty in [Duty::Draining, Duty::Serving] {
        other.order(|_, _| Ok(vec![Step::Assign(3, duty)])).unwrap();
    }
    let result = early.order(|view, _| view.resize(3, &[], &[3]));
    assert!(matches!(result, Err(holdfast_admin::OrderError::Overtaken)), "the order was given");
}

/// Until the root has a leader, the order is only in its replicas' logs.
#[test]
fn an_order_from_before_a_power_loss_overtakes_no_command() {
    let mut cluster = Cluster::start(3, 3);
    let file = ClusterFile::load(cluster.cluster_file()).unwrap();
    let wish = |_: &_, _: &_| Ok(vec![Step::Assign(0, Duty::Serving)]);
    let earlier = Operator::new(&file).unwrap().order(wish).unwrap().last_ticket;
    cluster.kill_all();
    (0..2).for_each(|node| cluster.start_node(node));
    cluster.wait_for("both to answer", |status| status.awaited == [2]);
    let mut operator = loop {
        let mut operator = Operator::new(&file).unwrap();
        if operator.look_before_order().unwrap().0.statuses().count() == 2 {
            break operator;
        }
    };

    cluster.start_node(2);
    cluster.wait_healthy();
    assert_ne!(operator.order(wish).unwrap().last_ticket, earlier);
}

/// Any other command waits for 0.3 s before its order, and so does a `restart` that began a moment before the cancel.
#[test]
fn a_cancel_is_ordered_sooner_than_a_restart_can_be() {
    let cluster = Cluster::start(1, 1);
    let mut cancel = Operator::new(&ClusterFile::load(cluster.cluster_file()).unwrap()).unwrap();
    eventually("a cancel is ordered at once", || {
        let began = std::time::Instant::now();
        let mut waited = None;
        let wish = |_: &_| {
            waited.get_or_insert(began.elapsed());
            Vec::new()
        };
        cancel.countermand(wish).unwrap();
        waited.unwrap().as_millis() < 300
    });
}

#[test]
fn a_cancel_reaches_a_restart_that_still_waits_for_health() {
    let mut cluster = Cluster::start(3, 3);
    cluster.kill(0);
    let mut restart =
        crate::command(cluster.folder(), "restart --cluster cluster.toml --no-wait --timeout 120");
    let mut restart = Background(restart.stderr(std::process::Stdio::piped()).spawn().unwrap());
    let mut said = std::io::BufReader::new(restart.0.stderr.take().unwrap());
    let mut lines = std::io::BufRead::lines(&mut said).map(Result::unwrap);
    assert!(lines.any(|line| line.contains("for the cluster to be ready")), "it did not wait");
    succeeds(cluster.folder(), "restart --cluster cluster.toml --cancel");
    cluster.start_node(0);
    assert_contains(&Vec::from_iter(lines).join("\n"), "orders nothing more");
}

#[test]
fn a_node_restarts_though_the_folder_that_it_was_started_from_is_gone() {
    let mut cluster = Cluster::create(3, 3, |_| {});
    let folder = cluster.folder().to_owned();
    fs::create_dir(folder.join("deploy")).unwrap();
    std::os::unix::fs::symlink(holdfast_testbed::binary(), folder.join("holdfast")).unwrap();
    let line =
        format!("exec ../holdfast node --cluster {0}/cluster.toml --id 0 --dir {0}/node0", folder.display());
    let mut node = tied("sh");
    node.args(["-c", &line]).current_dir(folder.join("deploy")).stderr(std::process::Stdio::null());
    let _node = Background(node.spawn().unwrap());
    (1..3).for_each(|node| cluster.start_node(node));
    cluster.wait_healthy();
    fs::remove_dir(folder.join("deploy")).unwrap();
    succeeds(&folder, "restart --cluster cluster.toml --id 0 --timeout 60");
}

#[test]
fn a_restart_waits_for_a_cluster_that_is_unhealthy_for_a_moment() {
    let mut cluster = Cluster::start(3, 3);
    cluster.kill(0);
    let mut restart =
        crate::command(cluster.folder(), "restart --cluster cluster.toml --id 1 --no-wait --timeout 120");
    let mut restart = Background(restart.stderr(std::process::Stdio::piped()).spawn().unwrap());
    let mut said = std::io::BufReader::new(restart.0.stderr.take().unwrap());
    let mut lines = std::io::BufRead::lines(&mut said).map(Result::unwrap);
    assert!(lines.any(|line| line.contains("for the cluster to be ready")), "it did not wait");
    cluster.start_node(0);
    let rest = Vec::from_iter(lines).join("\n");
    assert!(restart.0.wait().unwrap().success(), "{rest}");
}

#[test]
fn the_line_without_an_id_starts_a_node_that_has_died_again() {
    let mut cluster = Cluster::create(3, 3, |_| {});
    let mut line = command(cluster.folder(), "node --cluster cluster.toml --dir .");
    let mut machine = Background(line.stderr(Stdio::null()).spawn().unwrap());
    cluster.wait_healthy();
    let parent = machine.0.id();
    let children = || {
        let is_child = |status: String| status.contains(&format!("\nPPid:\t{parent}\n"));
        let pids =
            fs::read_dir("/proc").unwrap().filter_map(|entry| entry.ok()?.file_name().into_string().ok());
        Vec::from_iter(
            pids.filter(|pid| fs::read_to_string(format!("/proc/{pid}/status")).is_ok_and(is_child)),
        )
    };
    let signal = |name: &str, pid: &str| {
        assert!(Command::new("sh").args(["-c", &format!("kill -{name} {pid}")]).status().unwrap().success());
    };
    let victim = children().remove(0);
    signal("KILL", &victim);
    eventually("it has a successor", || children().len() == 3 && !children().contains(&victim));
    cluster.wait_healthy();

    // One that is told to stop stays stopped, and the parent ends with the last.
    children().iter().for_each(|pid| signal("TERM", pid));
    assert!(machine.0.wait().unwrap().success());
}

#[test]
fn every_node_restarts_in_turn_into_the_replaced_program() {
    let mut cluster = Cluster::create(3, 3, |_| {});
    let (folder, program) = (cluster.folder().to_owned(), cluster.folder().join("holdfast"));
    // Made by other processes, since a file that this one had open for writing might not be run yet.
    let shell = |line: String| {
        assert!(Command::new("sh").args(["-c", &line]).current_dir(&folder).status().unwrap().success());
    };
    let real = holdfast_testbed::binary().display();
    shell(format!("ln '{real}' holdfast 2>/dev/null || cp '{real}' holdfast"));
    let mut nodes = LocalNodes::new(&program, &folder);
    (0..3).for_each(|node| nodes.start(node).unwrap());
    cluster.wait_healthy();
    shell(format!(
        r#"printf '#!/bin/sh\necho upgraded\nexec "{real}" "$@"\n' >new; chmod +x new; mv new holdfast"#
    ));

    under_load(&attach(&folder), || {
        succeeds(&folder, "restart --cluster cluster.toml --no-wait");
        assert_contains(&succeeds(&folder, "restart --cluster cluster.toml --timeout 120"), "HEALTHY");
    });
    for node in 0..3 {
        assert_eq!(cluster.log(node).matches("upgraded").count(), 1, "node {node}");
    }
    assert_eq!(nodes.reap(), []);
}

#[test]
fn a_restart_follows_a_link_that_was_turned_to_another_release() {
    let mut cluster = Cluster::create(3, 3, |_| {});
    let folder = cluster.folder().to_owned();
    let shell = |line: String| {
        assert!(Command::new("sh").args(["-c", &line]).current_dir(&folder).status().unwrap().success());
    };
    let real = holdfast_testbed::binary().display();
    shell(format!("mkdir old new; ln -s '{real}' old/holdfast; ln -s old current"));
    let mut nodes = LocalNodes::new(&folder.join("current/holdfast"), &folder);
    (0..3).for_each(|node| nodes.start(node).unwrap());
    cluster.wait_healthy();
    shell(format!(r#"printf '#!/bin/sh\necho upgraded\nexec "{real}" "$@"\n' >new/holdfast"#));
    shell("chmod +x new/holdfast; ln -sfn new current".into());

    assert_contains(&succeeds(&folder, "restart --cluster cluster.toml --timeout 120"), "HEALTHY");
    for node in 0..3 {
        assert_eq!(cluster.log(node).matches("upgraded").count(), 1, "node {node}");
    }
}

#[test]
fn a_known_address_is_not_added_in_another_domain() {
    let mut cluster = Cluster::start(3, 3);
    let folder = cluster.folder().to_owned();
    let add = format!("add --cluster cluster.toml --nodes {}", addresses(1));
    order(&mut cluster, &format!("{add} --domains a"));
    cluster.start_node(3);
    fails(&folder, &format!("{add} --domains b --timeout 120"), "cannot be changed");
    succeeds(&folder, "remove --cluster cluster.toml --id 3 --timeout 120");
    fails(&folder, &format!("{add} --domains b --timeout 120"), "cannot be changed");
    succeeds(&folder, &format!("{add} --domains a --timeout 120"));
}

/// Keeps the node from writing its note, until the folder that this returns is removed. A draft has that name for a moment.
pub fn obstruct_note(cluster: &Cluster, node: u32) -> PathBuf {
    let obstacle = cluster.dir(node).join("note.new");
    eventually("no note is being written", || fs::create_dir(&obstacle).is_ok());
    obstacle
}

#[test]
fn a_restart_that_overlaps_another_restarts_each_named_node_once() {
    let cluster = Cluster::start(3, 3);
    let starts = || [0, 1, 2].map(|node| cluster.log(node).matches("listening").count());
    // Node 1 cannot write its note, so its turn does not end.
    let obstacle = obstruct_note(&cluster, 1);
    succeeds(cluster.folder(), &format!("add --cluster cluster.toml --nodes {} --no-wait", addresses(1)));
    eventually("node 1 has failed", || cluster.log(1).contains("will keep trying"));
    succeeds(cluster.folder(), "restart --cluster cluster.toml --id 0,1 --no-wait");
    eventually("node 1's turn has come", || cluster.status().nodes[1].duty == Some("restarting"));

    let said = succeeds(cluster.folder(), "restart --cluster cluster.toml --id 0,1,2 --no-wait");
    fs::remove_dir(obstacle).unwrap();
    eventually("no restart is left", || cluster.status().nodes.iter().all(|node| node.duty.is_none()));
    assert_eq!(starts(), [2, 2, 2]);
    assert_contains(&said, "[0] have had their turn");
}

#[test]
fn a_node_keeps_trying_to_write_its_note_and_restarts_only_then() {
    let cluster = Cluster::start(3, 3);
    let obstacles = [0, 1, 2].map(|node| obstruct_note(&cluster, node));
    let count = |words| (0..3).map(|node| cluster.log(node).matches(words).count()).sum::<usize>();
    // A new node is something to note.
    let newcomer = addresses(1);
    succeeds(cluster.folder(), &format!("add --cluster cluster.toml --nodes {newcomer} --no-wait"));
    eventually("every node has failed", || count("will keep trying") >= 3);
    succeeds(cluster.folder(), "restart --cluster cluster.toml --id 0,1,2 --no-wait");
    std::thread::sleep(std::time::Duration::from_secs(2));
    assert_eq!(count("listening"), 3);

    // If it began any later, it might find the restart done, and order another.
    let watch = "restart --cluster cluster.toml --id 0,1,2 --timeout 120";
    let watch = Stepped::until_it_says(cluster.folder(), watch, "The cluster has the order");
    obstacles.iter().for_each(|path| fs::remove_dir(path).unwrap());
    assert!(watch.wake());
    assert_eq!((count("written at last"), count("listening")), (3, 6));
    for node in 0..3 {
        assert_contains(
            &String::from_utf8_lossy(&fs::read(cluster.dir(node).join("note")).unwrap()),
            &newcomer,
        );
    }
}
