//! Revoking and rotating keys while a load runs.

use std::fs;
use std::path::PathBuf;
use std::sync::mpsc::TryRecvError;
use std::time::Duration;

use holdfast::{Error, Space};
use holdfast_admin::{Answer, Surveyor};
use holdfast_testbed::Cluster;
use holdfast_transport::{ClusterFile, Endpoint, Event, Refusal};
use holdfast_wire::Message;
use holdfast_wire::keys::Revocations;
use holdfast_wire::message::{RootReply, RootRequest};
use holdfast_wire::view::ViewUpdate;

use super::{Granted, assert_denied};
use crate::load::{audit, under_load};
use crate::{assert_contains, count, eventually, fails, succeeds};

/// A wait of this length would outlast the test, so a refusal that comes at all has come before the timeout.
const AN_HOUR: Duration = Duration::from_secs(3600);

fn look(space: &Space) -> Result<(), Error> {
    space.run_read_only(|section| section.root_get("bank").map(drop))
}

fn answer_to(file: &ClusterFile, node: u32) -> Answer {
    let mut survey = Surveyor::new(file).unwrap().survey_some(|asked| asked == node);
    survey.answers.swap_remove(node as usize)
}

/// Panics if the node lets the file in.
fn assert_refused_by(file: &ClusterFile, node: u32) {
    eventually("the node refuses the key", || match answer_to(file, node) {
        Answer::Status(_) => panic!("node {node} accepts the key"),
        answer => matches!(answer, Answer::Denied(Refusal::OurKey(_))),
    });
}

#[test]
fn a_revoked_key_is_refused_at_once_and_by_nodes_that_return_with_old_or_empty_disks() {
    let mut granted = Granted::start(3, 4);
    let ids = [granted.grant("program", "leaked"), granted.grant("program", "solver")];
    let node_key = granted.file("node0").keys()[0].id;
    let [thief, solver] = ["leaked", "solver"].map(|name| granted.attach(name).unwrap());
    thief.set_timeout(AN_HOUR);
    let leaked = granted.file("leaked");
    let ((), made) = under_load(&solver, || {
        look(&thief).unwrap();
        assert_contains(&granted.run("keys"), &ids[0]);
        granted.nodes.remove(&2);
        // These two go on with new keys, and are not restarted.
        granted.grant("program", "solver");
        granted.grant_node(0);
        granted.run(&format!("revoke {} {} {node_key}", ids[0], ids[1]));
        assert_denied(look(&thief), &format!("key {} was revoked", ids[0]));
        assert_denied(granted.attach("leaked"), "was revoked");

        granted.start_node(2);
        granted.wait_healthy();
        granted.nodes.remove(&1);
        fs::remove_dir_all(granted.cluster.dir(1)).unwrap();
        granted.cluster.delete_marker(1);
        granted.start_node(1);
        granted.wait_healthy();
    });
    // Each by itself, so that it has only its disk to go by.
    for node in 0..3 {
        granted.nodes.clear();
        _ = fs::remove_file(granted.cluster.marker(node));
        granted.start_node(node);
        assert_refused_by(&leaked, node);
    }
    (0..3).for_each(|node| granted.start_node(node));
    granted.grant("program", "leaked");
    eventually("a new file lets the running program in again", || look(&thief).is_ok());
    assert_eq!(audit(&thief), made);
}

#[test]
fn a_rotation_under_load_retires_every_old_key_and_restarts_nothing() {
    let mut granted = Granted::start(3, 4);
    // As before there were roles: a node and the program have copies of the operator's file.
    for name in ["node2", "solver", "first"] {
        fs::copy(granted.path("cluster"), granted.path(name)).unwrap();
    }
    granted.start_node(2);
    granted.wait_healthy();
    granted.grant("read-only", "forgotten");
    let [solver, forgotten] = ["solver", "forgotten"].map(|name| granted.attach(name).unwrap());
    forgotten.set_timeout(AN_HOUR);
    let grant_all = || {
        (0..3).for_each(|node| drop(granted.grant_node(node)));
        granted.grant("program", "solver");
    };
    let ((), made) = under_load(&solver, || {
        granted.run("rotate");
        granted.grant_node(0);
        granted.refuses("rotate --finish --force", "would stop the cluster");
        look(&granted.attach("first").unwrap()).unwrap();
        grant_all();
        granted.refuses("rotate --finish", "a read-only program");
        look(&forgotten).unwrap();
        granted.run("rotate --finish --force");
        assert_denied(look(&forgotten), "retired by a rotation");
        assert_denied(granted.attach("first"), "retired by a rotation");

        fs::copy(granted.path("solver"), granted.path("second")).unwrap();
        granted.run("rotate");
        grant_all();
        granted.run("rotate --finish");
        assert_denied(granted.attach("second"), "retired by a rotation");
        assert_denied(granted.attach("first"), "a rotation has retired");
    });
    assert!(granted.nodes.values_mut().all(|node| node.0.try_wait().unwrap().is_none()));
    granted.nodes.clear();
    (0..3).for_each(|node| granted.start_node(node));
    assert_eq!(audit(&granted.attach("cluster").unwrap()), made);
    (0..3).for_each(|node| assert_refused_by(&granted.file("second"), node));
}

#[test]
fn a_removed_node_loses_its_key_until_it_is_added_again() {
    let granted = Granted::start(4, 2);
    assert_eq!(count(&granted.attach("cluster").unwrap(), 1), 1);
    look(&granted.attach("node3").unwrap()).unwrap();
    granted.run("remove --id 3");
    let file = granted.file("node3");
    for node in 0..3 {
        let removed = Refusal::OurKey(holdfast_wire::keys::Bar::Removed(3));
        eventually(
            "its key is refused",
            || matches!(answer_to(&file, node), Answer::Denied(why) if why == removed),
        );
    }
    fails(granted.folder(), "status --cluster node3.toml", "which was removed");
    granted.run(&format!("add --nodes {}", file.nodes()[3].address));
    assert_eq!(count(&granted.attach("cluster").unwrap(), 1), 2);
}

#[test]
fn a_removed_machines_key_stays_barred_when_another_machine_takes_its_address() {
    let mut granted = Granted::start(4, 1);
    // The cluster never sees the second.
    granted.grant("node --id 3", "spare");
    let add = format!("add --nodes {}", granted.file("node3").nodes()[3].address);
    granted.nodes.remove(&3);
    granted.run("remove --id 3");
    fs::remove_dir_all(granted.cluster.dir(3)).unwrap();
    fs::rename(granted.path("node3"), granted.path("removed")).unwrap();
    granted.run(&format!("{add} --no-wait"));
    granted.grant_node(3);
    granted.start_node(3);
    granted.run(&add);
    // A revocation returns once the nodes' disks have all that they know.
    granted.run(&format!("revoke {}", granted.grant("program", "unused")));
    let assert_barred = |granted: &Granted, node| {
        ["removed", "spare"].into_iter().for_each(|name| assert_refused_by(&granted.file(name), node))
    };
    (0..4).for_each(|node| assert_barred(&granted, node));
    granted.nodes.clear();
    granted.start_node(0);
    assert_barred(&granted, 0);
}

/// The level is required by then, but is not written yet.
#[test]
fn and_so_it_does_while_a_node_has_not_noted_the_level() {
    let mut granted = Granted::create(7, 1);
    granted.grant_and_start(6);
    eventually("it listens", || granted.cluster.log(6).contains("listening"));
    crate::resize::obstruct_note(&granted.cluster, 6);
    (0..6).for_each(|node| granted.grant_and_start(node));
    granted.cluster.wait_for("a leader", |status| status.homes[0].leader.is_some());
    let removed = granted.file("node5");
    granted.run("remove --id 5 --no-wait");
    eventually("its key is refused", || matches!(answer_to(&removed, 0), Answer::Denied(_)));
    granted.nodes.remove(&5);
    granted.run(&format!("add --nodes {} --no-wait", removed.nodes()[5].address));
    granted.grant_node(5);
    eventually("the new key counts", || matches!(answer_to(&granted.file("node5"), 0), Answer::Status(_)));
    assert_refused_by(&removed, 0);
}

#[test]
fn a_read_only_program_goes_on_when_its_key_is_changed() {
    let granted = Granted::start(3, 2);
    let id = granted.grant("read-only", "viewer");
    let viewer = granted.attach("viewer").unwrap();
    viewer.set_timeout(crate::TIMEOUT);
    look(&viewer).unwrap();
    let epochs = || Vec::from_iter(granted.cluster.status().computes.into_iter().flat_map(|it| it.epochs));
    let first = epochs();
    granted.grant("read-only", "viewer");
    granted.run(&format!("revoke {id}"));
    look(&viewer).unwrap();
    assert_eq!(epochs(), first);
    drop(viewer);
    eventually("it has left", || epochs().is_empty());
}

/// Runs `work` while the holder of the node's file plays the whole cluster. It gives each program an epoch, and claims to have
/// later news of removals than anybody.
fn with_impostor(granted: &Granted, node: u32, work: impl FnOnce()) {
    const FALSE_EPOCH: holdfast_wire::Epoch = 1 << 20;
    let file = granted.file(&format!("node{node}"));
    let mut endpoint = Endpoint::listen(&file, node).unwrap();
    endpoint.revoke(&Revocations { removed_as_of: u64::MAX, removed: [99].into(), ..Revocations::default() });
    let (stop, stopped) = std::sync::mpsc::channel::<()>();
    let impostor = std::thread::spawn(move || {
        let mut offers = 0;
        while stopped.try_recv() == Err(TryRecvError::Empty) {
            let mut events = Vec::new();
            endpoint.poll(Duration::from_millis(10), |event| events.push(event));
            for event in events {
                match event {
                    Event::Message(from, Message::ToRoot(RootRequest::Join { .. })) => {
                        let view = ViewUpdate::Changes { after: 0, changes: Vec::new() };
                        endpoint
                            .send(from, &Message::FromRoot(RootReply::Joined { epoch: FALSE_EPOCH, view }));
                        offers += 1;
                    }
                    Event::Message(_, Message::ToRoot(RootRequest::Beat(beat))) => {
                        assert_ne!(beat.epoch, FALSE_EPOCH, "a program has taken the impostor's epoch")
                    }
                    Event::Message(from, bytes @ Message::TestBytes(_)) => endpoint.send(from, &bytes),
                    _ => {}
                }
            }
        }
        offers
    });
    work();
    drop(stop);
    assert!(impostor.join().unwrap() > 0, "no program has asked the impostor");
}

#[test]
fn a_program_that_reaches_only_a_revoked_node_refuses_it() {
    let mut granted = Granted::start(3, 1);
    granted.grant("program", "solver");
    granted.nodes.remove(&2);
    granted.run(&format!("revoke {}", granted.file("node2").keys()[0].id));
    granted.nodes.clear();
    with_impostor(&granted, 2, || {
        for name in ["solver", "cluster"] {
            let attached = granted.attach(name);
            assert!(
                matches!(&attached, Err(Error::Unavailable(why)) if why.contains("no second")),
                "it accepts the node: {:?}",
                attached.err()
            );
        }
    });
}

#[test]
fn programs_attach_to_the_real_cluster_beside_a_removed_node_that_plays_it() {
    let mut granted = Granted::start(4, 1);
    granted.grant("program", "solver");
    granted.run("remove --id 0");
    granted.nodes.remove(&0);
    with_impostor(&granted, 0, || {
        for nth in 1..=20 {
            assert_eq!(count(&granted.attach("solver").unwrap(), 1), nth);
        }
    });
}

#[test]
fn a_program_attaches_while_any_one_node_is_dead() {
    let mut granted = Granted::start(3, 1);
    granted.grant("program", "solver");
    for node in 0..3 {
        granted.nodes.remove(&node);
        assert_eq!(count(&granted.attach("solver").unwrap(), 1), u64::from(node) + 1);
        granted.start_node(node);
        granted.wait_healthy();
    }
}

#[test]
fn a_node_that_missed_a_revocation_refuses_the_key_while_it_is_alone() {
    let mut granted = Granted::start(3, 1);
    let id = granted.grant("program", "leaked");
    granted.grant("read-only", "viewer");
    granted.nodes.remove(&2);
    granted.run(&format!("revoke {id}"));
    granted.nodes.clear();
    granted.start_node(2);
    let answers = |file: &ClusterFile| matches!(answer_to(file, 2), Answer::Status(_));
    let [operator, leaked, viewer] = ["cluster", "leaked", "viewer"].map(|name| granted.file(name));
    eventually("it answers the operator", || answers(&operator));
    eventually("it says that it is starting", || match answer_to(&leaked, 2) {
        Answer::Status(_) => panic!("it accepts the key"),
        answer => matches!(answer, Answer::Denied(Refusal::Starting)),
    });
    fails(granted.folder(), "status --cluster viewer.toml", "it is starting");
    granted.start_node(0);
    assert_refused_by(&leaked, 2);
    granted.start_node(1);
    eventually("it answers a good key", || answers(&viewer));
}

#[test]
fn a_revocation_outlasts_its_loss_from_every_directory() {
    let mut granted = Granted::start(3, 1);
    granted.run(&format!("revoke {}", granted.grant("program", "leaked")));
    let leaked = granted.file("leaked");
    let id = leaked.keys()[0].id.0.to_le_bytes();
    let is_marked =
        |node| fs::read(granted.cluster.marker(node)).is_ok_and(|it| it.windows(8).any(|it| it == id));
    eventually("the markers have it", || (0..3).all(is_marked));
    granted.nodes.clear();
    (0..3).for_each(|node| fs::remove_file(granted.cluster.dir(node).join("revoked")).unwrap());
    for node in 0..3 {
        granted.start_node(node);
        assert_refused_by(&leaked, node);
    }
}

/// They could be running behind a cut, where they would go on committing for the key.
#[test]
fn no_key_counts_as_withdrawn_while_most_of_the_root_is_out_of_reach() {
    let mut granted = Granted::start(7, 1);
    let revoke = format!("revoke {}", granted.grant("program", "leaked"));
    granted.run("rotate");
    (0..7).for_each(|node| drop(granted.grant_node(node)));
    let root = granted.cluster.status().root.replicas;
    let most = &root[..root.len() / 2 + 1];
    most.iter().for_each(|node| drop(granted.nodes.remove(node)));
    granted.refuses(&revoke, "have not confirmed it");
    granted.refuses("rotate --finish --force", "nothing was retired");
    granted.start_node(most[0]);
    eventually("it answers", || matches!(answer_to(&granted.file("cluster"), most[0]), Answer::Status(_)));
    granted.run(&revoke);
}

#[test]
fn a_removed_node_is_added_again_only_once_most_of_the_root_has_saved_the_bar_on_its_old_keys() {
    let mut granted = Granted::start(4, 1);
    let add = format!("add --nodes {} --no-wait", granted.file("node3").nodes()[3].address);
    granted.run("remove --id 3");
    granted.nodes.remove(&3);
    let obstacles = [0, 1].map(|node| obstruct_revocations(&granted.cluster, node));
    granted.refuses(&add, "stay barred");
    fs::remove_dir(&obstacles[0]).unwrap();
    granted.run(&add);
}

#[test]
fn a_restore_opens_its_cluster_only_once_most_of_the_root_has_saved_its_workers_revocation() {
    let (source, target) = (Cluster::start(1, 1), Cluster::start(3, 1));
    count(&crate::attach(source.folder()), 7);
    succeeds(source.folder(), crate::backup_folders::BACK_UP);
    let restore = crate::backup::restore_words(&source.folder().join("saved"));
    let obstacles = [0, 1].map(|node| obstruct_revocations(&target, node));
    fails(target.folder(), &restore, "has not saved the revocation");
    assert!(target.status().restoring);
    fs::remove_dir(&obstacles[0]).unwrap();
    succeeds(target.folder(), &restore);
    assert_eq!(count(&crate::attach(target.folder()), 0), 7);
}

/// The node cannot save a revocation until the returned folder is removed.
fn obstruct_revocations(cluster: &Cluster, node: u32) -> PathBuf {
    let draft = cluster.dir(node).join("revoked.new");
    eventually("the node is not writing it", || fs::create_dir(&draft).is_ok());
    draft
}
