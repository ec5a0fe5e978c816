//! Replicas that differ halt their group. No later fault makes it answer, and a salvage of the right node gives the right bytes.

use holdfast_sim::world::raft_kind;
use holdfast_wire::disk::{Entry, Record};
use holdfast_wire::message::RepairMessage;

use super::differences::*;
use super::*;

impl Scene {
    /// The nodes by their digests, as this one knows them.
    fn sides_known_to(&self, node: NodeId) -> Vec<Vec<NodeId>> {
        let digests = self.replica(node).divergence.unwrap().digests;
        let side_of = |own| Vec::from_iter(digests.iter().filter(|it| it.1 == own).map(|(&node, _)| node));
        std::collections::BTreeSet::from_iter(digests.values().map(side_of)).into_iter().collect()
    }

    /// Node 1 gets a commit wrong, and its digest of that has just reached the leader. It has not heard of the halt. Returns the commit's number.
    fn have_a_wrong_digest_sent(&mut self) -> usize {
        self.commit_wrongly_at(&[1]);
        let is_wrong = |envelope: &Envelope| {
            envelope.from == Peer::Node(1)
                && matches!(compare_of(envelope), Some(CompareMessage::Answer { sample, .. }) if sample.from == 0)
        };
        self.world.intercept(|it| it.to == Peer::Node(1) && is_halt(it));
        self.world.run_until_sent(40 * SECOND, is_wrong).unwrap();
        self.world.run_for(20 * MILLI);
        self.world.stop_intercepting();
        self.commits.len() - 1
    }

    /// Node 1 is next in line.
    fn assert_refused_without_node_0(&mut self, commit: usize) {
        self.world.pause(Peer::Node(0));
        self.world.run_for(SECOND);
        self.assert_unavailable(commit);
        self.world.resume(Peer::Node(0));
        self.assert_halted();
        self.assert_refused_until_salvaged_from(0, commit);
    }

    fn zero_the_checkpoint_with(&self, node: NodeId, commit: usize) {
        for (name, _) in self.find(node, "checkpoint", commit) {
            self.world.disk(node).tamper(&name, |bytes| bytes.fill(0));
        }
    }

    fn empty(&mut self, node: NodeId) {
        self.world.kill(Peer::Node(node), Death::Killed);
        self.world.drive(node).disk = MemoryDisk::new(0);
        self.world.start(node);
        self.write_off(node);
        self.world.run_for(15 * SECOND);
    }
}

#[test]
fn a_follower_that_differs_halts_its_home_and_every_replica_names_it() {
    let mut scene = Scene::new();
    scene.commit_to_all();
    scene.commit_wrongly_at(&[2]);
    scene.world.run_for(6 * SECOND);
    let commit = scene.commits.len() - 1;
    for _ in 0..2 {
        (0..3).for_each(|node| assert_eq!(scene.sides_known_to(node), [vec![0, 1], vec![2]]));
        scene.assert_unavailable(commit);
        lose_all_power(&mut scene.world);
        scene.restart_all();
        scene.assert_halted();
    }
    scene.assert_refused_until_salvaged_from(1, commit);
}

#[test]
fn two_replicas_that_agree_go_on_beside_one_that_differs() {
    let mut scene = Scene::new();
    scene.commit_to_all();
    scene.commit_wrongly_at(&[2]);
    scene.world.run_for(60 * SECOND);
    let commit = scene.commits.len() - 1;
    holdfast_known::known_issue("one-wrong-replica-halts", "Unavailable", || scene.assert_right(commit));
}

#[test]
fn so_does_a_leader_that_differs() {
    let mut scene = Scene::new();
    scene.commit_to_all();
    scene.commit_wrongly_at(&[1]);
    scene.world.dismiss_oracle();
    // Node 1 is elected before anybody has noticed, since node 2 hears nothing of the last commit.
    let cut = scene.world.isolate(&[Peer::Node(2)]);
    scene.commit(1);
    scene.world.kill(Peer::Node(0), Death::Killed);
    scene.world.mend(&cut);
    assert!(scene.world.run_until(5 * SECOND, |world| world.leader(HOME) == Some(1)));
    // It stays the leader, since the preferred one does not hear that it should take over.
    scene.world.intercept(|envelope| is_raft(envelope, "take-over"));
    scene.world.start(0);
    scene.world.run_for(10 * SECOND);
    scene.world.stop_intercepting();
    assert_eq!(scene.sides_known_to(1), [vec![0, 2], vec![1]]);
    let commit = scene.commits.len() - 2;
    scene.assert_refused_until_salvaged_from(2, commit);
}

#[test]
fn without_a_majority_a_difference_is_reported_and_nothing_is_given_up() {
    let mut scene = Scene::with(Setup::new(3, 1, 2));
    scene.commit_to_all();
    scene.world.run_for(3 * SECOND);
    assert!(scene.replica(0).comparisons > 0 && !has_halted(&scene.world, 0));
    scene.commit_wrongly_at(&[1]);
    scene.world.run_for(6 * SECOND);
    assert!(has_halted(&scene.world, 0));
    assert_eq!(scene.sides_known_to(0), [[0], [1]]);
    let commit = scene.commits.len() - 1;
    scene.assert_refused_until_salvaged_from(0, commit);
}

/// No replica has then applied the entry of a sample by the time that it is asked for it.
#[test]
fn a_follower_that_differs_is_found_while_commits_never_cease() {
    let mut scene = Scene::new();
    scene.commit_to_all();
    scene.commit_wrongly_at(&[2]);
    for thread in 0..4 {
        let word = (PAGES + thread) * PAGE_BYTES as u64;
        scene.world.spawn(scene.peer, async move |program| {
            while run(&program, Mode::Writing, async |attempt| attempt.add(word, 1)).await.is_ok() {}
        });
    }
    assert!(scene.world.run_until(6 * SECOND, |world| has_halted(world, 2)));
    scene.assert_halted();
    assert_eq!(scene.sides_known_to(0), [vec![0, 1], vec![2]]);
    let commit = scene.commits.len() - 1;
    scene.assert_refused_until_salvaged_from(0, commit);
}

#[test]
fn a_copy_that_has_agreed_with_all_on_every_page_can_be_salvaged_like_any_other() {
    let mut scene = Scene::new();
    scene.commit_to_all();
    scene.world.kill(Peer::Node(1), Death::Killed);
    scene.world.drive(1).disk = MemoryDisk::new(0);
    scene.world.start(1);
    scene.world.run_for(6 * SECOND);
    lose_all_power(&mut scene.world);
    scene.restart_all();
    await_whole(&mut scene.world);
    scene.commit_to_all();
    assert_eq!(scene.world.leader(HOME), Some(0));
    scene.commit_wrongly_at(&[2]);
    scene.world.run_for(6 * SECOND);
    let commit = scene.commits.len() - 1;
    scene.assert_refused_until_salvaged_from(1, commit);
}

#[test]
fn a_halted_home_gets_no_leader_though_a_third_replica_returns() {
    let (mut scene, commit) = Scene::with_two_replicas_that_differ(Setup::new(3, 1, 3));
    scene.world.run_for(6 * SECOND);
    assert_eq!(scene.read_the_wrong_commit(commit), Err(Failure::Unavailable(HOME)));
    for pauses in [0, 1, 0] {
        scene.world.pause(Peer::Node(pauses));
        scene.world.run_for(2 * SECOND);
        scene.world.resume(Peer::Node(pauses));
        assert!(!scene.world.run_until(5 * SECOND, |world| world.leader(HOME).is_some()));
    }
    scene.world.start(2);
    scene.world.run_for(15 * SECOND);
    scene.assert_halted();
    scene.assert_refused_until_salvaged_from(2, commit);
}

#[test]
fn a_halted_home_is_salvaged_without_the_wrong_node() {
    let (mut scene, commit) = Scene::with_two_replicas_that_differ(Setup::new(3, 1, 3));
    scene.world.run_for(6 * SECOND);
    scene.assert_refused_until_salvaged_from(0, commit);
}

#[test]
fn the_replicas_that_were_right_serve_a_salvage_together() {
    let (mut scene, commit) = Scene::with_two_replicas_that_differ(Setup::new(3, 1, 3));
    scene.world.run_for(6 * SECOND);
    scene.world.start(2);
    scene.world.run_for(15 * SECOND);
    scene.assert_unavailable(commit);
    lose_all_power(&mut scene.world);
    scene.world.begin_salvage();
    start_all(&mut scene.world, [0, 2]);
    for group in [GroupId::Root, HOME] {
        scene.world.run_for(3 * SECOND);
        scene.world.force(group);
    }
    scene.world.run_for(20 * SECOND);
    assert!(
        [0, 2].iter().all(|&node| scene.replica(node).standing.is_confirmed()),
        "{}",
        scene.world.describe()
    );
    scene.assert_right(commit);
    scene.assert_has_every_page();
}

#[test]
fn a_halt_does_not_end_because_the_wrong_node_is_emptied() {
    let mut scene = Scene::with(Setup::new(3, 1, 2));
    scene.commit_to_all();
    scene.commit_wrongly_at(&[1]);
    scene.assert_halted();
    scene.world.kill(Peer::Node(1), Death::Killed);
    scene.world.drive(1).disk = MemoryDisk::new(0);
    scene.world.start(1);
    scene.write_off(1);
    scene.world.run_for(10 * SECOND);
    let commit = scene.commits.len() - 1;
    scene.assert_refused_until_salvaged_from(0, commit);
}

#[test]
fn a_halt_does_not_end_because_one_of_a_pair_restarts() {
    for restarts in 0..2 {
        let mut scene = Scene::with(Setup::new(3, 1, 2));
        scene.commit_to_all();
        scene.commit_wrongly_at(&[1]);
        scene.assert_halted();
        scene.world.kill(Peer::Node(restarts), Death::Killed);
        scene.world.start(restarts);
        let serves = scene.world.run_until(10 * SECOND, |world| world.leader(HOME).is_some());
        assert!(!serves, "after node {restarts}'s restart");
        scene.assert_halted();
        let commit = scene.commits.len() - 1;
        scene.assert_refused_until_salvaged_from(0, commit);
    }
}

#[test]
fn a_halt_does_not_end_because_all_restart() {
    for has_checkpoint in [false, true] {
        let mut scene = Scene::with(Setup::new(3, 1, 2));
        scene.commit_to_all();
        scene.commit_wrongly_at(&[1]);
        scene.assert_halted();
        if has_checkpoint {
            (0..2).for_each(|node| scene.checkpoint(node));
        }
        lose_all_power(&mut scene.world);
        start_all(&mut scene.world, 0..3);
        assert!(!scene.world.run_until(10 * SECOND, |world| world.leader(HOME).is_some()));
        scene.assert_halted();
        let commit = scene.commits.len() - 1;
        scene.assert_refused_until_salvaged_from(0, commit);
    }
}

/// The writes begin after the digests are made, and the last is still prepared when the leader stops.
#[test]
fn a_halt_does_not_end_because_a_prepared_try_writes_to_the_page() {
    let (mut scene, commit) = Scene::with_two_replicas_that_differ(Setup::new(3, 2, 3));
    scene.world.intercept(is_digest);
    let digest = scene.world.run_until_sent(5 * SECOND, is_digest).unwrap();
    for word in 400..404 {
        scene.world.spawn(scene.peer, async move |program| {
            let add = async |attempt: &mut Try<Program>| {
                [8 * word, Y].iter().try_for_each(|&at| attempt.add(at, 1))
            };
            while run(&program, Mode::Writing, add).await.is_ok() {}
        });
    }
    scene.world.run_for(100 * MILLI);
    scene.world.deliver(&digest);
    assert!(scene.world.run_until(10 * MILLI, |world| world.leader(HOME).is_none()));
    assert!(!scene.world.run_until(10 * SECOND, |world| world.leader(HOME).is_some()));
    scene.world.start(2);
    scene.world.run_for(15 * SECOND);
    scene.assert_unavailable(commit);
    scene.salvage_from(0);
    scene.assert_right(commit);
}

/// The try is prepared after the digests are made. Its other home never gets its share, so it will abort.
#[test]
fn a_halt_does_not_end_because_a_prepared_try_writes_the_bytes_that_differ() {
    let (mut scene, commit) = Scene::with_two_replicas_that_differ(Setup::new(3, 2, 3));
    scene.world.intercept(is_digest);
    let digest = scene.world.run_until_sent(5 * SECOND, is_digest).unwrap();
    scene.world.intercept(|envelope| is_digest(envelope) || is_prepare(envelope, 1) || is_settling(envelope));
    scene.world.spawn(scene.peer, async move |program| {
        let mut attempt = program.begin(Mode::Writing);
        [place(commit, 0), Y].into_iter().for_each(|at| put(&mut attempt, at, 1));
        attempt.commit().await
    });
    scene.world.run_for(100 * MILLI);
    scene.world.deliver(&digest);
    assert!(scene.world.run_until(10 * MILLI, |world| world.leader(HOME).is_none()));
    assert_eq!(scene.replica(0).prepared, 1);
    assert!(!scene.world.run_until(10 * SECOND, |world| world.leader(HOME).is_some()));
    scene.world.stop_intercepting();
    scene.world.start(2);
    scene.world.run_for(15 * SECOND);
    scene.assert_unavailable(commit);
    scene.salvage_from(0);
    scene.assert_right(commit);
}

/// The others are the wrong replica and its copy.
#[test]
fn a_halt_does_not_end_because_the_replica_that_is_right_goes_away() {
    let mut scene = Scene::with_a_copy_of_a_wrong_leader();
    scene.assert_halted();
    scene.world.pause(Peer::Node(2));
    assert!(!scene.world.run_until(10 * SECOND, |world| world.leader(HOME).is_some()));
    let commit = scene.commits.len() - 2;
    scene.assert_refused_until_salvaged_from(2, commit);
}

#[test]
fn a_wrong_leader_and_its_copy_do_not_outvote_the_replica_that_is_right() {
    let mut scene = Scene::with_a_copy_of_a_wrong_leader();
    scene.assert_halted();
    scene.world.stop_intercepting();
    for has_checkpoint in [false, true] {
        if has_checkpoint {
            scene.checkpoint(0);
        }
        lose_all_power(&mut scene.world);
        scene.restart_all();
        scene.assert_halted();
    }
    let commit = scene.commits.len() - 2;
    scene.assert_refused_until_salvaged_from(2, commit);
}

#[test]
fn a_replica_that_is_away_when_it_is_found_to_differ_does_not_serve_its_bytes() {
    for other_restarts in [false, true] {
        let mut scene = Scene::with_many_pages(Setup::new(3, 1, 3));
        let commit = scene.have_a_wrong_digest_sent();
        let links = scene.world.isolate(&[Peer::Node(1)]);
        scene.world.run_for(6 * SECOND);
        if other_restarts {
            lose_all_power(&mut scene.world);
        }
        scene.world.mend(&links);
        if other_restarts {
            scene.restart_all();
        }
        scene.world.run_for(100 * MILLI);
        scene.assert_refused_without_node_0(commit);
    }
}

#[test]
fn it_halts_soon_after_its_return() {
    let mut scene = Scene::with_many_pages(Setup::new(3, 1, 3));
    let commit = scene.have_a_wrong_digest_sent();
    let links = scene.world.isolate(&[Peer::Node(1)]);
    scene.world.run_for(6 * SECOND);
    assert!(!has_halted(&scene.world, 1));
    scene.world.mend(&links);
    assert!(scene.world.run_until(SECOND, |world| has_halted(world, 1)));
    scene.assert_refused_without_node_0(commit);
}

#[test]
fn nor_does_it_serve_them_if_the_third_has_missed_the_sample() {
    let mut scene = Scene::with_many_pages(Setup::new(3, 1, 3));
    scene.world.pause(Peer::Node(2));
    let commit = scene.have_a_wrong_digest_sent();
    // The third has missed the sample, and does not answer it.
    scene
        .world
        .intercept(|it| it.from == Peer::Node(2) && is_digest(it) || it.to == Peer::Node(1) && is_halt(it));
    scene.world.resume(Peer::Node(2));
    scene.world.run_for(100 * MILLI);
    let links = scene.world.isolate(&[Peer::Node(1)]);
    assert!(scene.world.run_until(2 * SECOND, |world| has_halted(world, 0)));
    scene.world.stop_intercepting();
    scene.world.run_for(8 * SECOND);
    scene.world.mend(&links);
    scene.world.run_for(100 * MILLI);
    scene.assert_refused_without_node_0(commit);
}

#[test]
fn the_two_that_agree_do_not_go_on_without_the_one_that_differs() {
    for restarts in [false, true] {
        let mut scene = Scene::with_many_pages(Setup::new(3, 1, 3));
        scene.world.pause(Peer::Node(2));
        scene.commit_wrongly_at(&[1]);
        let commit = scene.commits.len() - 1;
        assert!(scene.world.run_until(40 * SECOND, |world| has_halted(world, 1)));

        scene.world.run_for(100 * MILLI);
        let links = scene.world.isolate(&[Peer::Node(1)]);
        scene.world.resume(Peer::Node(2));
        assert!(!scene.world.run_until(10 * SECOND, |world| world.leader(HOME).is_some()));
        scene.world.run_for(3 * SECOND);
        scene.world.mend(&links);
        scene.world.run_for(3 * SECOND);
        if restarts {
            scene.world.kill(Peer::Node(1), Death::PowerLoss);
            scene.world.start(1);
            scene.world.run_for(3 * SECOND);
        }

        scene.assert_refused_without_node_0(commit);
    }
}

/// The one that could elect it has been emptied since, and has heard of no halt.
#[test]
fn the_one_that_differs_stays_halted_though_nobody_reminds_it() {
    for restarts in [false, true] {
        let mut scene = Scene::with_many_pages(Setup::new(3, 1, 3));
        scene.world.pause(Peer::Node(2));
        scene.commit_wrongly_at(&[1]);
        let commit = scene.commits.len() - 1;
        assert!(scene.world.run_until(40 * SECOND, |world| has_halted(world, 1)));
        scene.world.run_for(100 * MILLI);
        let links = scene.world.isolate(&[Peer::Node(1)]);
        scene.world.resume(Peer::Node(2));
        assert!(!scene.world.run_until(10 * SECOND, |world| world.leader(HOME).is_some()));
        scene.world.run_for(3 * SECOND);

        scene.world.intercept(is_halt);
        scene.world.mend(&links);
        scene.world.run_for(3 * SECOND);
        if restarts {
            scene.world.kill(Peer::Node(1), Death::PowerLoss);
            scene.world.start(1);
            scene.world.run_for(3 * SECOND);
        }
        scene.empty(2);
        assert!(has_halted(&scene.world, 1) && !has_halted(&scene.world, 2));
        scene.world.pause(Peer::Node(0));
        scene.world.run_for(5 * SECOND);
        scene.assert_refused_until_salvaged_from(0, commit);
    }
}

/// Only the leader is right. The others do not hear of its halt, and go on until its replica has been rebuilt elsewhere.
#[test]
fn a_replica_that_has_halted_alone_keeps_its_files_and_halts_the_others_when_it_returns() {
    let mut scene = Scene::with(Setup::new(4, 1, 3));
    scene.commit_to_all();
    scene.world.dismiss_oracle();
    scene.commit_wrongly_at(&[1, 2]);
    let commit = scene.commits.len() - 1;
    scene.world.intercept(is_halt);
    assert!(scene.world.run_until(5 * SECOND, |world| has_halted(world, 0)));
    resize(&mut scene.world, 0, &[0]);
    let is_replaced = |world: &World| world.node(0).unwrap().view().homes[0].hosts().all(|node| node != 0);
    assert!(scene.world.run_until(60 * SECOND, is_replaced), "{}", scene.world.describe());
    scene.world.stop_intercepting();
    scene.assert_halted();
    scene.assert_refused_until_salvaged_from(0, commit);
}

/// Both are damaged, so neither can remind the other.
fn damage_a_halted_pair(what: &str) -> Scene {
    let mut scene = Scene::with(Setup::new(3, 1, 2));
    let first = scene.commit_to_all();
    if what == "checkpoint" {
        (0..2).for_each(|node| scene.checkpoint(node));
    }
    scene.commit_wrongly_at(&[1]);
    scene.assert_halted();
    let record = scene.record_of_the_halt();
    lose_all_power(&mut scene.world);
    for node in 0..2 {
        if what == "record" {
            scene.flip_records(node, &record, 1);
        } else {
            scene.flip(node, what, first + 5 - 3 * node as usize);
        }
    }
    scene.restart_all();
    scene
}

fn assert_halt_outlasts_a_bad(what: &str) {
    let mut scene = damage_a_halted_pair(what);
    let serves = scene.world.run_until(10 * SECOND, |world| world.leader(HOME).is_some());
    assert!(!serves, "with a bad {what}");
    scene.assert_halted();
    scene.world.dismiss_oracle();
    let commit = scene.commits.len() - 1;
    scene.assert_unavailable(commit);
    scene.salvage_with_holes_filled_by(0, &[1]);
    scene.assert_right(commit);
    scene.assert_has_every_page();
}

#[test]
fn a_halt_does_not_end_because_the_checkpoints_are_damaged() {
    assert_halt_outlasts_a_bad("checkpoint");
}

/// Node 0 needs one entry from node 1, which offers the wrong one after it too. That one is right on node 0's own disk.
#[test]
fn a_repair_does_not_end_a_halt_by_spreading_the_wrong_entry() {
    assert_halt_outlasts_a_bad("log");
}

/// Node 1 has the only intact copy of an entry, which a checkpoint of its repaired state would drop from its log.
#[test]
fn a_halted_replica_that_is_repaired_first_still_lends_its_entries() {
    let mut scene = damage_a_halted_pair("log");
    scene.assert_halted();
    scene.world.dismiss_oracle();
    scene.world.peers().into_iter().for_each(|peer| scene.world.kill(peer, Death::Killed));
    scene.world.begin_salvage();
    scene.world.intercept(|envelope| {
        let Message::Replica(message) = &envelope.message else { return false };
        envelope.to == Peer::Node(1) && matches!(message.body, ReplicaBody::Repair(RepairMessage::Ask { .. }))
    });
    start_all(&mut scene.world, [0, 1]);
    scene.world.run_for(10 * SECOND);
    let missing = |scene: &Scene| [0, 1].map(|node| scene.replica(node).repair.map(|it| it.missing_entries));
    assert!(matches!(missing(&scene), [Some(1..), None]));

    scene.world.stop_intercepting();
    scene.world.run_for(3 * SECOND);
    assert_eq!(missing(&scene), [None, None]);
    scene.salvage_with_holes_filled_by(0, &[1]);
    scene.assert_right(scene.commits.len() - 1);
    scene.assert_has_every_page();
}

/// Node 0 is right, and node 1 has the only intact copy of one of its entries.
#[test]
fn a_halted_replica_whose_nodes_log_is_long_still_lends_its_entries() {
    let salvage = |is_log_long| {
        let mut scene = Scene::with(Setup::new(3, 1, 2));
        let first = scene.commit_to_all();
        scene.commit_wrongly_at(&[1]);
        scene.assert_halted();
        if is_log_long {
            scene.world.ask_for_checkpoint(1, HOME);
        }
        scene.world.run_for(2 * SECOND);
        lose_all_power(&mut scene.world);
        scene.flip(0, "log", first + 5);
        scene.restart_all();
        scene.assert_halted();
        scene.world.dismiss_oracle();
        scene.salvage_with_holes_filled_by(0, &[1]);
        (0..PAGES).filter(|&page| scene.has_page(page) != Ok(true)).count()
    };
    assert_eq!(salvage(false), 0);
    let lost = salvage(true);
    holdfast_known::known_issue("halted-lender-drops-log", "the salvage lacks", || {
        assert!(lost == 0, "the salvage lacks {lost} commits");
    });
}

#[test]
fn a_halt_does_not_end_because_its_record_is_damaged() {
    assert_halt_outlasts_a_bad("record");
}

impl Scene {
    fn record_of_the_halt(&self) -> Vec<u8> {
        let divergence = Box::new(self.replica(0).divergence.unwrap());
        let mut record = Vec::new();
        holdfast_wire::message::encode(&Record::Halt { group: HOME, divergence }, &mut record);
        record
    }

    /// Damages the first copies of a record in a node's log.
    fn flip_records(&self, node: NodeId, record: &[u8], most: usize) {
        let disk = self.world.disk(node);
        let mut places = Vec::new();
        for (name, _) in disk.list().unwrap().into_iter().filter(|(name, _)| name.starts_with("log")) {
            let bytes = disk.peek(&name);
            places.extend(
                (0..bytes.len()).filter(|&at| bytes[at..].starts_with(record)).map(|at| (name.clone(), at)),
            );
        }
        assert!(!places.is_empty());
        places.iter().take(most).for_each(|(name, at)| disk.tamper(name, |bytes| bytes[*at] ^= 1));
    }
}

/// Only the end records are left to tell of it.
#[test]
fn a_halt_does_not_end_because_every_record_of_it_in_the_logs_is_damaged() {
    let (mut scene, commit) = Scene::with_a_halted_pair();
    let record = scene.record_of_the_halt();
    lose_all_power(&mut scene.world);
    (0..2).for_each(|node| scene.flip_records(node, &record, usize::MAX));
    assert!((0..2).all(|node| !inspect(scene.world.disk(node).copy()).unwrap().holes.is_empty()));
    scene.restart_all();
    assert!((0..2).all(|node| has_halted(&scene.world, node)));
    assert!(!scene.world.run_until(10 * SECOND, |world| world.leader(HOME).is_some()), "it serves");
    scene.assert_halted();
    scene.salvage_from(0);
    scene.assert_right(commit);
}

/// Node 0 loses the very bytes that differ, and could only get node 1's.
#[test]
fn a_halt_does_not_end_because_the_right_bytes_are_lost() {
    for what in ["log", "page", "checkpoint"] {
        let mut scene = Scene::with(Setup::new(3, 1, 2));
        scene.commit_to_all();
        scene.commit_wrongly_at(&[1]);
        let commit = scene.commits.len() - 1;
        scene.assert_halted();
        scene.world.dismiss_oracle();
        if what != "log" {
            scene.checkpoint(0);
        }
        lose_all_power(&mut scene.world);
        match what {
            "log" => scene.flip(0, "log", commit),
            "page" => scene.flip(0, "checkpoint", commit),
            _ => {
                for (name, _) in scene.find(0, "checkpoint", commit) {
                    scene.world.disk(0).tamper(&name, |bytes| bytes.fill(0));
                }
            }
        }
        for _ in 0..2 {
            scene.restart_all();
            scene.world.run_for(20 * SECOND);
            assert_eq!(
                scene.read_the_wrong_commit(commit),
                Err(Failure::Unavailable(HOME)),
                "with a bad {what}"
            );
            scene.assert_halted();
            lose_all_power(&mut scene.world);
        }
    }
}

#[test]
fn two_sound_replicas_do_not_end_a_halt_in_which_the_third_was_damaged() {
    let (mut scene, commit) = Scene::with_two_replicas_that_differ(Setup::new(3, 1, 3));
    scene.world.run_for(6 * SECOND);
    assert_eq!(scene.read_the_wrong_commit(commit), Err(Failure::Unavailable(HOME)));
    lose_all_power(&mut scene.world);
    scene.flip(1, "log", commit - 2);
    scene.restart_all();
    scene.world.run_for(20 * SECOND);
    scene.assert_refused_until_salvaged_from(0, commit);
}

impl Scene {
    /// All start, and the node is lent nothing. Then the power fails again.
    fn start_damaged_and_lose_power(&mut self, node: NodeId) {
        self.world.stop_intercepting();
        self.restart_all();
        self.world.run_for(5 * SECOND);
        let damaged = self.replica(node);
        assert!(damaged.repair.is_some() && damaged.pages == 0, "{damaged:?}");
        lose_all_power(&mut self.world);
    }
}

#[test]
fn a_halt_outlasts_the_loss_of_a_whole_checkpoint_and_then_of_power() {
    let (mut scene, commit) = Scene::with_a_halted_pair();
    scene.checkpoint(0);
    lose_all_power(&mut scene.world);
    scene.zero_the_checkpoint_with(0, commit);
    scene.start_damaged_and_lose_power(0);
    scene.world.start(0);
    let remembers = has_halted(&scene.world, 0);
    start_all(&mut scene.world, [1, 2]);
    scene.world.run_for(20 * SECOND);
    scene.assert_unavailable(commit);
    assert!(remembers, "node 0 has forgotten the halt");
}

impl Scene {
    fn halt_without_telling(&mut self, node: NodeId) {
        self.world.intercept(move |it| is_raft(it, "take-over") || it.to == Peer::Node(node) && is_halt(it));
        self.world.run_for(10 * SECOND);
        assert!((0..3).all(|other| has_halted(&self.world, other) == (other != node)));
    }
}

/// Node 2 is the only one that is right, and has no record of the halt.
#[test]
fn a_replica_that_is_damaged_before_it_hears_of_a_halt_does_not_end_it() {
    let mut scene = Scene::with_a_copy_of_a_wrong_leader();
    let commit = scene.commits.len() - 2;
    scene.halt_without_telling(2);
    scene.checkpoint(2);
    assert!(!has_halted(&scene.world, 2));
    lose_all_power(&mut scene.world);
    scene.zero_the_checkpoint_with(2, commit);
    scene.start_damaged_and_lose_power(2);
    scene.restart_all();
    scene.world.run_for(20 * SECOND);
    scene.assert_unavailable(commit);
}

/// The wrong one comes to lead, and the third is gone. Then the right one stays away until it is due to be rebuilt elsewhere too.
#[test]
fn a_halt_does_not_end_because_the_right_replica_is_rebuilt_elsewhere() {
    let mut scene = Scene::with(Setup::new(5, 1, 3));
    scene.commit_to_all();
    scene.world.dismiss_oracle();
    scene.commit_wrongly_at(&[1]);
    let commit = scene.commits.len() - 1;
    scene.world.run_for(20 * MILLI);
    for node in [0, 2] {
        scene.world.kill(Peer::Node(node), Death::Killed);
        scene.world.run_for(10 * SECOND);
        scene.assert_unavailable(commit);
        scene.world.run_for(150 * SECOND);
    }
    scene.assert_unavailable(commit);
    start_all(&mut scene.world, [0, 2]);
    scene.world.run_for(20 * SECOND);
    scene.assert_refused_until_salvaged_from(2, commit);
}

#[test]
fn the_right_replica_of_a_halted_pair_is_not_replaced() {
    let (mut scene, commit) = Scene::with_a_halted_pair();
    resize(&mut scene.world, 0, &[0]);
    scene.world.run_for(30 * SECOND);
    scene.assert_unavailable(commit);
    scene.empty(1);
    scene.world.run_for(15 * SECOND);
    assert_eq!(scene.replica(0).members.voters, [0, 1]);
    scene.assert_refused_until_salvaged_from(0, commit);
}

/// The others are the wrong replica and its copy. They trim their logs while the right one is down.
#[test]
fn the_right_replica_takes_no_copy_in_a_halt() {
    let mut scene = Scene::with_a_copy_of_a_wrong_leader();
    let commit = scene.commits.len() - 2;
    scene.assert_halted();
    scene.world.kill(Peer::Node(2), Death::Killed);
    scene.world.run_for(10 * SECOND);
    (0..2).for_each(|node| scene.checkpoint(node));
    lose_all_power(&mut scene.world);
    scene.restart_all();
    scene.world.run_for(20 * SECOND);
    scene.assert_unavailable(commit);
    scene.salvage_from(2);
    scene.assert_right(commit);
}

impl Scene {
    /// Node 2 restarts, and only the root's leader applies its registration. It tells the nodes, and then halts.
    fn with_views_from_a_wrong_root(lost: fn(&Envelope) -> bool) -> Scene {
        let mut scene = Scene::new();
        scene.commit_to_all();
        let world = &mut scene.world;
        world.dismiss_oracle();
        world.tolerate_differences();
        world.kill(Peer::Node(2), Death::Killed);
        world.start(2);
        let process = world.node(2).unwrap().process().0.to_le_bytes();
        for _ in 0..1000 {
            world.intercept(|it| raft_of(it, GroupId::Root).is_some_and(|raft| !raft.entries.is_empty()));
            world.run_for(MILLI);
            for mut envelope in world.stop_intercepting() {
                let Message::Replica(message) = &mut envelope.message else { unreachable!() };
                let ReplicaBody::Raft(raft) = &mut message.body else { unreachable!() };
                for entry in raft.entries.iter_mut().filter(|entry| !entry.reconfigures) {
                    let mut commands = entry.commands().to_vec();
                    if let Some(at) = commands.windows(8).position(|bytes| bytes == process) {
                        // The version of the registration that this one is to follow.
                        commands[at + 9] ^= 1;
                        entry.data = Entry::seal(&commands);
                    }
                }
                world.deliver(&envelope);
            }
        }
        assert!(world.node(2).unwrap().registered_at().is_some());
        world.intercept(lost);
        world.run_for(10 * SECOND);
        assert_eq!(world.replicas()[&GroupId::Root][0].1.standing, Standing::Halted);
        scene
    }

    fn assert_root_is_halted_until_salvaged_from(&mut self, right: NodeId) {
        assert!(!self.world.run_until(20 * SECOND, |world| world.leader(GroupId::Root).is_some()));
        assert!(self.world.replicas()[&GroupId::Root].iter().all(|(_, it)| it.standing == Standing::Halted));
        assert!(read(&mut self.world, self.peer, [0]).is_err());
        assert_eq!(self.world.waits(), Default::default(), "no word would help");
        self.salvage_from(right);
        self.assert_has_every_page();
    }
}

#[test]
fn a_root_whose_replicas_differ_halts_too() {
    let mut scene = Scene::with_views_from_a_wrong_root(|_| false);
    scene.assert_root_is_halted_until_salvaged_from(1);
}

#[test]
fn it_stays_halted_when_a_member_restarts() {
    let mut scene = Scene::with_views_from_a_wrong_root(|_| false);
    scene.world.kill(Peer::Node(2), Death::Killed);
    scene.world.start(2);
    scene.assert_root_is_halted_until_salvaged_from(1);
}

/// Node 0 restarts before the others have heard from it.
#[test]
fn it_halts_though_the_node_that_has_noticed_dies_at_once() {
    let mut scene = Scene::with_views_from_a_wrong_root(|it| {
        is_halt(it) || raft_of(it, GroupId::Root).is_some_and(|raft| raft_kind(raft) == "take-over")
    });
    scene.world.kill(Peer::Node(0), Death::Killed);
    scene.world.intercept(|it| is_raft(it, "take-over"));
    scene.world.start(0);
    scene.world.run_for(10 * SECOND);
    scene.world.kill(Peer::Node(2), Death::Killed);
    scene.world.start(2);
    scene.assert_root_is_halted_until_salvaged_from(1);
}

/// Node 3 is to take node 2's place, and is a learner when nodes 0 and 1 are found to differ.
#[test]
fn a_learner_halts_too() {
    let mut scene = Scene::with(Setup::new(4, 1, 3));
    scene.commit_to_all();
    scene.world.dismiss_oracle();
    scene.commit_wrongly_at(&[1]);
    let commit = scene.commits.len() - 1;
    let is_for_the_learner = |it: &Envelope| it.to == Peer::Node(3) && raft_of(it, HOME).is_some();
    let is_from_the_third = |it: &Envelope| it.from == Peer::Node(2) && is_digest(it);
    scene.world.intercept(move |it| is_digest(it) || is_for_the_learner(it));
    let view = scene.world.view().unwrap().clone();
    scene.world.order_resize(&view, 0, &[2]);
    assert!(scene.world.run_until(20 * SECOND, |world| replica_of(world, 0).members.learners == [3]));
    scene.world.run_for(SECOND);
    scene.world.intercept(move |it| is_from_the_third(it) || is_for_the_learner(it));
    assert!(scene.world.run_until(5 * SECOND, |world| has_halted(world, 0)));
    scene.world.intercept(is_from_the_third);
    scene.world.run_for(5 * SECOND);
    assert_eq!(scene.replica(0).members.learners, [3]);
    assert!(has_halted(&scene.world, 3));

    scene.world.stop_intercepting();
    scene.world.run_for(30 * SECOND);
    scene.assert_halted();
    assert_eq!(scene.replica(0).members.voters, [0, 1, 2]);
    scene.assert_refused_until_salvaged_from(2, commit);
}

impl Scene {
    /// Node 0 is right and node 1 is wrong. Node 2 is behind their logs.
    fn with_a_third_that_is_far_behind() -> (Scene, usize) {
        let (mut scene, commit) = Scene::with_two_replicas_that_differ(Setup::new(3, 1, 3));
        scene.world.intercept(is_digest);
        scene.world.run_for(10 * SECOND);
        scene.commit(1);
        (0..2).for_each(|node| scene.checkpoint(node));
        scene.world.stop_intercepting();
        scene.world.run_for(5 * SECOND);
        lose_all_power(&mut scene.world);
        scene.restart_all();
        scene.assert_halted();
        (scene, commit)
    }
}

#[test]
fn a_halt_does_not_end_because_all_but_the_right_replica_are_emptied() {
    for order in [[2, 1], [1, 2]] {
        let (mut scene, commit) = Scene::with_a_third_that_is_far_behind();
        order.into_iter().for_each(|node| scene.empty(node));
        scene.world.run_for(30 * SECOND);
        scene.assert_refused_until_salvaged_from(0, commit);
    }
}

impl Scene {
    /// Node 1 is wrong. Node 0 has the commit that differs in a checkpoint, and has just gone down.
    fn with_the_right_one_of_a_pair_down() -> (Scene, usize) {
        let (mut scene, commit) = Scene::with_a_halted_pair();
        scene.checkpoint(0);
        let links = scene.world.isolate(&[Peer::Node(0)]);
        scene.world.run_for(3 * SECOND);
        scene.world.mend(&links);
        scene.world.run_for(10 * SECOND);
        assert_eq!(scene.replica(1).standing, Standing::Halted);
        scene.world.kill(Peer::Node(0), Death::Killed);
        (scene, commit)
    }
}

#[test]
fn the_right_side_of_a_halt_outlasts_a_bad_bit_in_another_page() {
    let (mut scene, commit) = Scene::with_the_right_one_of_a_pair_down();
    scene.flip(0, "checkpoint", 3);
    scene.world.start(0);
    scene.assert_halted();
    scene.assert_unavailable(commit);
    assert_eq!(
        scene.replica(0).repair.map(|it| it.lost_pages),
        Some(1),
        "it is lent nothing outside a salvage"
    );
    scene.salvage_with_holes_filled_by(0, &[1]);
    scene.assert_right(commit);
    scene.assert_has_every_page();
}

#[test]
fn the_right_side_of_a_halt_outlasts_the_loss_of_its_end_records() {
    let (mut scene, commit) = Scene::with_the_right_one_of_a_pair_down();
    let disk = scene.world.disk(0);
    for (name, _) in disk.list().unwrap().into_iter().filter(|(name, _)| name.starts_with("end")) {
        disk.tamper(&name, |bytes| bytes.fill(0));
    }
    scene.world.start(0);
    scene.assert_halted();
    scene.assert_refused_until_salvaged_from(0, commit);
}

/// The entry comes after the commit that differs, and node 1 has it only in a checkpoint.
#[test]
fn the_right_side_of_a_halt_outlasts_a_bad_entry_that_no_peer_has() {
    let mut scene = Scene::with(Setup::new(3, 1, 2));
    scene.commit_to_all();
    scene.world.dismiss_oracle();
    scene.commit_wrongly_at(&[1]);
    let commit = scene.commits.len() - 1;
    scene.world.intercept(is_digest);
    scene.checkpoint(0);
    let later = scene.commit(1);
    scene.world.stop_intercepting();
    scene.assert_halted();
    scene.checkpoint(1);
    lose_all_power(&mut scene.world);
    scene.flip(0, "log", later);
    scene.restart_all();
    scene.world.run_for(20 * SECOND);
    scene.assert_unavailable(commit);
    scene.salvage_with_holes_filled_by(0, &[1]);
    scene.assert_right(commit);
}

/// Node 2 is the only one that is right. The bad entry comes after the commit that differs, and the others have it only in checkpoints.
#[test]
fn the_right_side_of_a_halt_outlasts_damage_from_before_it_has_heard_of_it() {
    for others_run in [true, false] {
        let mut scene = Scene::with_a_copy_of_a_wrong_leader();
        let commit = scene.commits.len() - 2;
        scene.halt_without_telling(2);
        (0..2).for_each(|node| scene.checkpoint(node));
        assert!(!has_halted(&scene.world, 2));
        if others_run {
            scene.world.kill(Peer::Node(2), Death::PowerLoss);
        } else {
            lose_all_power(&mut scene.world);
        }
        scene.world.stop_intercepting();
        scene.flip(2, "log", commit + 1);
        if others_run {
            scene.world.start(2);
        } else {
            scene.restart_all();
        }
        scene.world.run_for(20 * SECOND);
        scene.assert_unavailable(commit);
        scene.salvage_from(2);
        let right = Ok([u64::from_le_bytes(label(commit))]);
        assert_eq!(scene.read_the_wrong_commit(commit), right, "others run: {others_run}");
    }
}

/// Node 2 is the only one that is right. The bad entry comes before the commit that differs, and node 1 has both in its log.
#[test]
fn a_replica_that_has_not_heard_of_a_halt_takes_only_the_entry_that_it_lacks() {
    for others_run in [true, false] {
        let mut scene = Scene::with_a_copy_of_a_wrong_leader();
        let commit = scene.commits.len() - 2;
        scene.halt_without_telling(2);
        if others_run {
            scene.world.kill(Peer::Node(2), Death::PowerLoss);
        } else {
            lose_all_power(&mut scene.world);
        }
        scene.world.stop_intercepting();
        scene.flip(2, "log", commit - 1);
        if others_run {
            scene.world.start(2);
        } else {
            scene.restart_all();
        }
        scene.world.run_for(20 * SECOND);
        scene.assert_unavailable(commit);
        scene.salvage_with_holes_filled_by(2, &[1]);
        let right = Ok([u64::from_le_bytes(label(commit))]);
        assert_eq!(scene.read_the_wrong_commit(commit), right, "others run: {others_run}");
    }
}

#[test]
fn the_right_side_of_a_halt_outlasts_the_loss_of_its_whole_log() {
    let (mut scene, commit) = Scene::with_the_right_one_of_a_pair_down();
    assert!(!scene.find(0, "checkpoint", commit).is_empty());
    let disk = scene.world.disk(0);
    for (name, _) in disk.list().unwrap() {
        if name.starts_with("log") || name.starts_with("end") {
            disk.tamper(&name, |bytes| bytes.fill(0));
        }
    }
    scene.world.start(0);
    scene.write_off(0);
    scene.world.run_for(20 * SECOND);
    scene.assert_unavailable(commit);
    assert!(!scene.find(0, "checkpoint", commit).is_empty(), "the right bytes are gone");
    lose_all_power(&mut scene.world);
    scene.world.start(0);
    assert!(has_halted(&scene.world, 0), "it has no base, and remembers the halt all the same");
}

/// A stand-in leader has made a commit's writes, and falls asleep before the others have the decision. They fall out before they can settle
/// the try. It does not lead again, so it cannot log the decision.
#[test]
fn a_halt_holds_for_a_third_replica_that_is_a_commit_ahead_of_the_log() {
    let mut scene = Scene::with(Setup::new(6, 2, 3));
    scene.world.pause(Peer::Node(0));
    scene.world.run_for(SECOND);
    scene.world.resume(Peer::Node(0));
    scene.world.run_for(300 * MILLI);
    scene.commit_to_all();
    let ahead = scene.world.leader(HOME).filter(|&leader| leader != 0).unwrap();
    let wrong = 3 - ahead;
    scene.commit_wrongly_at(&[wrong]);
    scene.world.dismiss_oracle();
    let commit = scene.commits.len() - 1;
    scene.world.run_for(20 * MILLI);

    scene.world.intercept(|it| is_decision(it, 0) || is_settling(it));
    scene.world.perform(scene.peer, async move |program| {
        let mut attempt = program.begin(Mode::Writing);
        [place(commit, 0) + 64, Y].into_iter().for_each(|at| put(&mut attempt, at, 1));
        assert_eq!(attempt.commit().await, Ok(()));
    });
    scene.world.run_for(60 * MILLI);
    let decision = scene.world.intercepted().iter().find(|it| is_decision(it, 0)).unwrap().clone();
    assert_eq!(decision.to, Peer::Node(ahead));
    scene.world.intercept(move |it| is_decision(it, 0) || is_settling(it) || it.from == Peer::Node(ahead));
    scene.world.deliver(&decision);
    scene.world.run_for(5 * MILLI);
    scene.world.pause(Peer::Node(ahead));
    scene.world.run_for(10 * SECOND);
    for replica in [0, wrong].map(|node| scene.replica(node)) {
        assert!(replica.standing == Standing::Halted && replica.prepared == 1);
    }

    scene.world.stop_intercepting();
    scene.world.resume(Peer::Node(ahead));
    scene.world.run_for(30 * SECOND);
    scene.assert_halted();
    scene.assert_unavailable(commit);
    scene.world.kill(Peer::Node(wrong), Death::Killed);
    scene.world.run_for(3 * SECOND);
    scene.world.force(HOME);
    scene.world.run_for(10 * SECOND);
    scene.assert_right(commit);
    let reader = scene.world.attach();
    assert_eq!(read(&mut scene.world, reader, [place(commit, 0) + 64, Y]), Ok([1, 1]));
}

#[test]
fn a_halt_outlasts_any_later_fault() {
    for seed in 0..45 {
        let ((mut scene, commit), right) = match seed % 3 {
            0 => (Scene::with_a_pair_that_differs_unnoticed(), 0),
            1 => (Scene::with_two_replicas_that_differ(Setup::new(3, 1, 3)), 0),
            _ => ((Scene::with_a_copy_of_a_wrong_leader(), PAGES as usize), 2),
        };
        let world = &mut scene.world;
        world.stop_intercepting();
        world.run_for(4 * SECOND);
        let down = |world: &World| Vec::from_iter((0..3).filter(|&node| !world.is_up(Peer::Node(node))));
        let mut random = SmallRng::seed_from_u64(seed);
        for _ in 0..6 {
            let node = random.random_range(0..3);
            match random.random_range(0..5) {
                0 => lose_all_power(world),
                1 if node != right => {
                    world.kill(Peer::Node(node), Death::Killed);
                    world.drive(node).disk = MemoryDisk::new(1);
                }
                2 if node != right => _ = world.give_up(&[node], 2 * SECOND),
                3 if world.is_up(Peer::Node(node)) => world.ask_for_checkpoint(node, HOME),
                _ => world.kill(Peer::Node(node), Death::PowerLoss),
            }
            world.run_for(SECOND);
            start_all(world, down(world).into_iter().filter(|_| random.random_bool(0.8)));
            assert!(!world.run_until(3 * SECOND, |world| world.leader(HOME).is_some()), "seed {seed}");
        }
        start_all(world, down(world));
        world.run_for(3 * SECOND);
        let reader = world.attach();
        assert!(read(world, reader, [place(commit, 0)]).is_err(), "seed {seed}");
        scene.salvage_from(right);
        scene.assert_right(commit);
    }
}

/// One disk at a time goes back to before the difference, which leaves it no record of the halt.
#[test]
fn it_outlasts_an_old_disk_beside_cuts_moves_and_the_operators_word() {
    for seed in 0..12 {
        let mut random = SmallRng::seed_from_u64(seed);
        let mut scene = Scene::with(Setup::new(5, 1, 3));
        scene.commit_to_all();
        scene.world.dismiss_oracle();
        scene.commit_wrongly_at(&[1]);
        scene.world.run_for(20 * MILLI);
        let forgetful = random.random_range(0..2);
        let old = scene.world.disk(forgetful).copy();
        assert!(!has_halted(&scene.world, forgetful));
        scene.assert_halted();
        let world = &mut scene.world;
        let view = world.view().unwrap().clone();
        world.order_resize(&view, 0, &[random.random_range(0..3)]);
        for _ in 0..6 {
            let cut = world.isolate(&[Peer::Node(random.random_range(0..3))]);
            match random.random_range(0..4) {
                0 => {
                    world.kill(Peer::Node(forgetful), Death::PowerLoss);
                    world.drive(forgetful).disk = old.copy();
                }
                1 => _ = world.give_up(&[forgetful], 2 * SECOND),
                2 => lose_all_power(world),
                _ => world.kill(Peer::Node(random.random_range(0..5)), Death::Killed),
            }
            let down = Vec::from_iter((0..5).filter(|&node| !world.is_up(Peer::Node(node))));
            start_all(world, down);
            assert!(!world.run_until(5 * SECOND, |world| world.leader(HOME).is_some()), "seed {seed}");
            world.mend(&cut);
            assert!(!world.run_until(SECOND, |world| world.leader(HOME).is_some()), "seed {seed}");
        }
        scene.salvage_from(2);
        scene.assert_has_every_page();
    }
}

#[test]
fn a_slot_does_not_leave_with_the_bytes_of_a_leader_that_differs() {
    let mut scene = Scene::with(Setup::new(3, 2, 3));
    scene.commit_wrongly_at(&[1]);
    scene.world.dismiss_oracle();
    let cut = scene.world.isolate(&[Peer::Node(2)]);
    scene.commit(1);
    scene.world.kill(Peer::Node(0), Death::Killed);
    scene.world.mend(&cut);
    let has_leaders = |world: &World| world.leader(HOME) == Some(1) && world.leader(GroupId::Root).is_some();
    assert!(scene.world.run_until(5 * SECOND, has_leaders));
    scene.world.order_move(0, 1);
    assert!(scene.world.run_until(10 * SECOND, |world| has_halted(world, 2)));
    assert_eq!(scene.world.view().unwrap().slots[0], 0);
}
