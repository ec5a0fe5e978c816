//! No damage passes for an earlier end of a log, and none behind its end blocks anything.

use holdfast_known::known_issue;

use super::*;

impl Scene {
    /// The log reads as zeros from the block with the commit on.
    fn blank_from(&self, node: NodeId, commit: usize) {
        let (first, at) = self.find(node, "log", commit).remove(0);
        let disk = self.world.disk(node);
        let start = at - at % disk.block_bytes() as usize;
        for (name, _) in disk.list().unwrap() {
            if name.starts_with("log") && name >= first {
                disk.tamper(&name, |bytes| bytes[if name == first { start } else { 0 }..].fill(0));
            }
        }
    }

    fn assert_home_is_lost(&mut self) {
        self.restart_all();
        self.world.run_for(5 * SECOND);
        assert_eq!(self.world.leader(HOME), None, "an acknowledged commit is gone, so nothing may be served");
        self.world.dismiss_oracle();
    }
}

#[test]
fn a_commit_that_is_bad_in_every_last_frame_blocks_its_home() {
    let (mut scene, first) = Scene::with_three_commits_in_the_last_frames();
    (0..2).for_each(|node| scene.flip(node, "log", first + 2));
    scene.assert_home_is_lost();
}

/// Node 1's copy of it is behind a bad entry. Node 0 would take it into its log, and stop when it came to apply it.
#[test]
fn so_does_one_whose_other_copy_was_spoilt_on_its_way_to_the_disk() {
    let mut scene = Scene::new();
    let spoilt = PAGES as usize + 2;
    scene.world.drive(1).spoils = Some(label(spoilt));
    let (mut scene, first, _) = Scene::end_with_three_commits(scene);
    assert_eq!(spoilt, first + 1);
    scene.world.drive(1).spoils = None;
    scene.flip(0, "log", spoilt);
    scene.flip(1, "log", first);
    scene.assert_home_is_lost();
}

#[test]
fn a_commit_that_is_bad_in_a_last_frame_beside_an_empty_disk_blocks_its_home() {
    let (mut scene, first) = Scene::with_three_commits_in_the_last_frames();
    scene.flip(0, "log", first + 2);
    scene.world.drive(1).disk = MemoryDisk::new(0);
    assert!(!scene.is_sound(0));
    scene.assert_home_is_lost();
}

#[test]
fn commits_that_are_zeroed_at_the_end_of_every_log_block_their_home() {
    let mut scene = Scene::new();
    scene.commit_to_all();
    scene.world.kill(Peer::Node(2), Death::Killed);
    let first = scene.commit_to_all();
    scene.kill_all_in_a_lull();
    (0..2).for_each(|node| scene.blank_from(node, first + 4));
    scene.assert_home_is_lost();
}

#[test]
fn two_logs_with_zeroed_ends_are_mended_from_the_third() {
    let mut scene = Scene::new();
    let first = scene.commit_to_all();
    scene.kill_all_in_a_lull();
    (0..2).for_each(|node| scene.blank_from(node, first + 4));
    scene.restart_all();
    scene.assert_all_served();
}

#[test]
fn bad_blocks_that_two_logs_have_yet_to_reach_block_nothing() {
    let (mut scene, first) = Scene::with_three_commits_in_the_last_frames();
    (0..2).for_each(|node| scene.refuse_the_block_behind(node, first + 2));
    scene.restart_all();
    scene.assert_all_served();
}

/// The power fails while node 0 writes a commit that the others have not begun. Node 1 then lacks its last segment.
#[test]
fn a_torn_write_beside_a_missing_file_blocks_nothing() {
    let mut scene = Scene::new();
    let last = scene.commit_to_all() + PAGES as usize - 1;
    scene.world.intercept(|envelope| is_of_home(envelope) && is_raft(envelope, "append"));
    let before = scene.world.disk(0).copy();
    let torn = scene.commits.len();
    scene.world.spawn(scene.peer, async move |program| {
        run(&program, Mode::Writing, async |attempt| attempt.write(place(torn, 0), &label(torn))).await
    });
    assert!((0..1000).any(|_| {
        scene.world.run_for(50);
        !scene.find(0, "log", torn).is_empty()
    }));
    scene.world.kill(scene.peer, Death::Killed);
    lose_all_power(&mut scene.world);
    scene.world.stop_intercepting();
    // Of all that node 0 has written since, only the log up to the commit's own bytes has reached the disk.
    let (name, at) = scene.find(0, "log", torn).remove(0);
    let written = scene.world.disk(0).peek(&name);
    before.tamper(&name, |bytes| bytes[..at].copy_from_slice(&written[..at]));
    scene.world.drive(0).disk = before;

    scene.world.disk(1).remove(&scene.find(1, "log", last)[0].0).unwrap();
    scene.restart_all();
    scene.assert_all_served();
}

/// Its checkpoint is ruined and it is lent no other, so it gives its files up and catches up without them. Until it restarts, it knows where their log ended.
fn refill_one_of_a_pair(restarts_midway: bool) {
    let mut scene = Scene::with(Setup::new(3, 1, 2));
    scene.commit_to_all();
    scene.checkpoint(1);
    for nth in 1..4 {
        let body = async move |attempt: &mut Try<Program>| attempt.write(nth << 20, &vec![1; 1 << 20]);
        scene
            .world
            .perform(scene.peer, async move |program| run(&program, Mode::Writing, body).await)
            .unwrap();
    }
    let last = scene.replica(0).last;
    scene.world.kill(Peer::Node(1), Death::Killed);
    let disk = scene.world.disk(1);
    for (name, _) in disk.list().unwrap().iter().filter(|(name, _)| name.starts_with("checkpoint")) {
        disk.tamper(name, |bytes| bytes.fill(1));
    }
    let mut has_copy = false;
    scene.world.intercept(move |envelope| {
        let Message::Replica(message) = &envelope.message else { return false };
        has_copy |= matches!(message.body, ReplicaBody::Copy { .. });
        has_copy && is_raft(envelope, "append")
            || matches!(message.body, ReplicaBody::Repair(RepairMessage::Part { .. }))
    });
    scene.world.start(1);
    assert!(scene.world.run_until(20 * SECOND, |world| replica_of(world, 1).term > last.term));
    scene.world.run_for(SECOND);
    assert!((1..=last.index).contains(&scene.replica(1).applied), "{}", scene.world.describe());
    if restarts_midway {
        scene.world.kill(Peer::Node(1), Death::Killed);
        scene.world.start(1);
    }
    scene.world.stop_intercepting();
    scene.world.run_for(10 * SECOND);
    let has_waited = scene.world.awaited() == [1];
    if has_waited {
        give_the_word(&mut scene.world, &[1]);
    }
    scene.assert_all_served();
    assert!(!has_waited, "it waits for the word");
}

#[test]
fn a_pair_goes_on_when_its_half_refilled_replica_restarts() {
    refill_one_of_a_pair(false);
    known_issue("half-refilled-pair-waits", "it waits for the word", || refill_one_of_a_pair(true));
}
