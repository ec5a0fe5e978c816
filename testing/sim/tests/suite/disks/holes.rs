//! A repair fills holes, and replaces no entry that the replica's own disk can read.

use std::cell::Cell;
use std::ops::Range;
use std::rc::Rc;

use super::differences::*;
use super::*;

impl Scene {
    /// Zeroes a node's log from the first of these commits to the last.
    fn tear(&self, node: NodeId, commits: Range<usize>) {
        let places: Vec<_> = commits.flat_map(|commit| self.find(node, "log", commit)).collect();
        assert!(!places.is_empty(), "node {node} has none of them in its log");
        for in_file in places.chunk_by(|a, b| a.0 == b.0) {
            let ((name, first), (_, last)) = (&in_file[0], &in_file[in_file.len() - 1]);
            self.world.disk(node).tamper(name, |bytes| bytes[*first..last + 8].fill(0));
        }
    }

    /// Node 2 is the only one that is right, and no digest has shown that yet. It loses so many commits before the one that differs.
    fn reads_only_what_was_written_after_a_repair_of(lost: usize) -> bool {
        let mut scene = Scene::with_a_copy_of_a_wrong_leader();
        let commit = scene.commits.len() - 2;
        assert!((0..3).all(|node| !has_halted(&scene.world, node)));
        lose_all_power(&mut scene.world);
        scene.world.stop_intercepting();
        scene.tear(2, commit - lost..commit);
        scene.restart_all();
        scene.world.run_for(20 * SECOND);
        let read = scene.read_the_wrong_commit(commit);
        scene.salvage_from(2);
        read.is_err() && scene.read_the_wrong_commit(commit) == Ok([u64::from_le_bytes(label(commit))])
    }

    /// Returns how often node 0 is asked for entries. Nobody leads until node 1 has done what it can, so each question holds up the home.
    fn mend_node_1_after_a_loss_of_power(&mut self) -> u32 {
        [0, 2].into_iter().for_each(|node| self.world.kill(Peer::Node(node), Death::PowerLoss));
        let asks = Rc::new(Cell::new(0));
        let counted = asks.clone();
        self.world.intercept(move |envelope| {
            let Message::Replica(message) = &envelope.message else { return false };
            let is_for_entries =
                matches!(message.body, ReplicaBody::Repair(RepairMessage::Ask { from: 1.. }));
            counted.set(counted.get() + u32::from(is_for_entries && envelope.to == Peer::Node(0)));
            false
        });
        self.restart_all();
        self.world.run_for(5 * SECOND);
        assert_eq!(self.replica(1).repair, None);
        self.world.stop_intercepting();
        asks.get()
    }

    /// Node 1 is the wrong one, and goes down. The nodes will next start in a salvage, which is where they mend it.
    fn halt_without_node_1(&mut self, checkpoints: bool) {
        self.world.dismiss_oracle();
        self.commit_wrongly_at(&[1]);
        let commit = self.commits.len() - 1;
        self.world.pause(Peer::Node(2));
        assert!(self.world.run_until(10 * SECOND, |world| has_halted(world, 1)));
        if checkpoints {
            self.checkpoint(1);
        }
        self.world.kill(Peer::Node(1), Death::Killed);
        self.world.resume(Peer::Node(2));
        self.world.run_for(15 * SECOND);
        self.assert_unavailable(commit);
        self.world.begin_salvage();
    }
}

#[test]
fn a_repair_before_the_replicas_are_compared_keeps_the_right_entry_behind_a_bad_one() {
    assert!(Scene::reads_only_what_was_written_after_a_repair_of(1));
}

/// Both peers are asked for the second, and the later answer must not bring the entries that follow it.
#[test]
fn and_behind_two() {
    let mut scene = Scene::new();
    scene.commit_to_all();
    scene.world.dismiss_oracle();
    scene.commit_wrongly_at(&[1, 2]);
    let commit = scene.commits.len() - 1;
    scene.world.intercept(is_digest);
    scene.world.run_for(100 * MILLI);
    assert!((0..3).all(|node| !has_halted(&scene.world, node)));
    lose_all_power(&mut scene.world);
    (commit - 2..commit).for_each(|earlier| scene.flip(0, "log", earlier));
    scene.world.drive(0).latency = 20 * MILLI;
    scene.restart_all();
    scene.world.run_for(5 * SECOND);
    assert_eq!(scene.replica(0).repair, None);
    assert!(!scene.find(0, "checkpoint", commit).is_empty(), "its state no longer has the right bytes");
}

#[test]
fn and_behind_a_longer_hole() {
    for lost in 2..=PAGES as usize {
        assert!(Scene::reads_only_what_was_written_after_a_repair_of(lost), "bytes that nobody wrote");
    }
}

#[test]
fn a_long_hole_takes_few_questions() {
    let mut scene = Scene::new();
    scene.commit_to_all();
    let first = scene.commits.len();
    (0..200).for_each(|_| _ = scene.commit(1));
    scene.world.run_for(SECOND);
    scene.world.kill(Peer::Node(1), Death::Killed);
    scene.tear(1, first..first + 200);
    let asks = scene.mend_node_1_after_a_loss_of_power();
    assert!(asks < 40, "it has asked {asks} times");
    scene.assert_all_served();
}

#[test]
fn so_do_many_short_ones() {
    let mut scene = Scene::new();
    scene.commit_to_all();
    let lost: Vec<usize> = (0..200).map(|_| scene.commit(1)).collect();
    scene.world.run_for(SECOND);
    scene.world.kill(Peer::Node(1), Death::Killed);
    lost.into_iter().for_each(|commit| scene.flip(1, "log", commit));
    let asks = scene.mend_node_1_after_a_loss_of_power();
    assert!(asks < 40, "it has asked {asks} times");
    scene.assert_all_served();
}

#[test]
fn so_does_a_long_hole_of_a_halted_replica_in_a_salvage() {
    let mut scene = Scene::new();
    scene.commit_to_all();
    let first = scene.commits.len();
    (0..200).for_each(|_| _ = scene.commit(1));
    scene.halt_without_node_1(false);
    scene.tear(1, first..first + 200);
    let asks = scene.mend_node_1_after_a_loss_of_power();
    assert!(asks < 40, "it has asked {asks} times");
    scene.salvage_from(0);
    scene.assert_has_every_page();
}

#[test]
fn a_damaged_replica_takes_the_entries_beyond_its_own_log_in_runs() {
    let mut scene = Scene::new();
    scene.commit_to_all();
    scene.checkpoint(1);
    scene.world.kill(Peer::Node(1), Death::Killed);
    scene.world.run_for(15 * SECOND);
    (0..400).for_each(|_| _ = scene.commit(1));
    scene.flip(1, "checkpoint", 3);
    let asks = scene.mend_node_1_after_a_loss_of_power();
    assert!(asks < 40, "it has asked {asks} times");
    scene.assert_all_served();
}

/// Its peers have trimmed the entries that would make their pages fit, and have a newer state to offer after every fetch.
#[test]
fn a_damaged_replica_is_repaired_while_the_home_is_busy() {
    let mut scene = Scene::new();
    scene.commit_to_all();
    scene.checkpoint(1);
    scene.world.kill(Peer::Node(1), Death::Killed);
    scene.world.run_for(15 * SECOND);
    scene.commit_to_all();
    [0, 2].into_iter().for_each(|node| scene.checkpoint(node));
    scene.flip(1, "checkpoint", 3);

    let is_part = |envelope: &Envelope| {
        let Message::Replica(message) = &envelope.message else { return false };
        matches!(message.body, ReplicaBody::Repair(RepairMessage::Part { .. }))
    };
    scene.world.intercept(is_part);
    scene.world.start(1);
    assert!(scene.replica(1).repair.is_some());
    for _ in 0..40 {
        scene.commit(1);
        scene.world.run_for(500 * MILLI);
        let parts = scene.world.stop_intercepting();
        scene.world.intercept(is_part);
        parts.iter().for_each(|part| scene.world.deliver(part));
    }
    assert_eq!(scene.replica(1).repair, None);
    scene.world.stop_intercepting();
    scene.assert_all_served();
}
