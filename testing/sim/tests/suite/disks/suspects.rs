//! A replica that has been found to differ does not serve its bytes, whatever it has missed or forgotten.

use holdfast_wire::disk::{Dispute, Record};

use super::*;

pub(super) fn compare_of(envelope: &Envelope) -> Option<&CompareMessage> {
    let Message::Replica(message) = &envelope.message else { return None };
    let ReplicaBody::Raft(raft) = &message.body else { return None };
    raft.compare.as_deref().filter(|_| message.group == HOME)
}

impl Scene {
    /// A pass takes half a minute.
    fn with_many_pages(setup: Setup) -> Scene {
        let mut scene = Scene::with(setup);
        scene.world.dismiss_oracle();
        scene.world.perform(scene.peer, async |program| {
            let fill = async |attempt: &mut Try<Program>| {
                (PAGES..30 * 256).try_for_each(|page| attempt.write(place(0, page), &[1]))
            };
            assert_eq!(run(&program, Mode::Writing, fill).await, Ok(()));
        });
        scene.commit_to_all();
        scene
    }

    /// Node 1 gets a commit wrong, and its digest of that has just reached the leader. Returns the commit's number.
    fn have_a_wrong_digest_sent(&mut self) -> usize {
        self.commit_wrongly_at(&[1]);
        let is_wrong = |envelope: &Envelope| {
            envelope.from == Peer::Node(1)
                && matches!(compare_of(envelope), Some(CompareMessage::Answer { sample, .. }) if sample.from == 0)
        };
        self.world.run_until_sent(40 * SECOND, is_wrong).unwrap();
        self.world.run_for(20 * MILLI);
        self.commits.len() - 1
    }

    /// Node 1 is next in line.
    fn assert_right_without_node_0(&mut self, commit: usize) {
        self.world.pause(Peer::Node(0));
        self.world.run_for(SECOND);
        let right = Ok([u64::from_le_bytes(label(commit))]);
        let read = self.read_the_wrong_commit(commit);
        assert!(read.is_err() || read == right, "bytes that nobody wrote");
        self.world.resume(Peer::Node(0));
        self.world.run_for(15 * SECOND);
        assert_eq!((self.outvoted(), self.read_the_wrong_commit(commit)), (vec![0, 1, 0], right));
    }

    /// It is back long enough to catch up, and too briefly to be told anything.
    fn run_until_node_1_has_caught_up(&mut self) {
        self.world.run_for(100 * MILLI);
        let has_caught_up = |world: &World| {
            let (own, leaders) = (replica_of(world, 1), replica_of(world, 0));
            own.standing == Standing::Following
                && own.last == leaders.last
                && leaders.standing == Standing::Leading
        };
        assert!(self.world.run_until(5 * SECOND, has_caught_up));
    }
}

#[test]
fn a_replica_that_is_away_when_it_is_outvoted_does_not_serve_its_bytes() {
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
        scene.run_until_node_1_has_caught_up();
        scene.assert_right_without_node_0(commit);
    }
}

#[test]
fn it_is_copied_afresh_soon_after_its_return_and_then_serves_at_once_when_it_is_elected() {
    let mut scene = Scene::with_many_pages(Setup::new(3, 1, 3));
    scene.have_a_wrong_digest_sent();
    let links = scene.world.isolate(&[Peer::Node(1)]);
    scene.world.run_for(6 * SECOND);
    scene.world.mend(&links);
    scene.world.run_for(12 * SECOND);
    assert_eq!(scene.outvoted(), [0, 1, 0]);
    scene.world.pause(Peer::Node(0));
    assert!(scene.world.run_until(SECOND, |world| world.leader(HOME) == Some(1)));
}

/// It is gone before the leader has judged its digest, so it has no doubt of its own.
#[test]
fn a_replica_that_has_missed_the_whole_of_a_dispute_does_not_serve_its_side_of_it() {
    let mut scene = Scene::with_many_pages(Setup::new(3, 1, 3));
    scene.world.pause(Peer::Node(2));
    let commit = scene.have_a_wrong_digest_sent();
    // The third has missed the sample, and does not answer it.
    scene.world.intercept(|it| it.from == Peer::Node(2) && compare_of(it).is_some());
    scene.world.resume(Peer::Node(2));
    scene.world.run_for(100 * MILLI);
    let links = scene.world.isolate(&[Peer::Node(1)]);
    assert!(scene.world.run_until(2 * SECOND, |world| replica_of(world, 0).comparisons.is_disputed));
    scene.world.stop_intercepting();
    scene.world.run_for(8 * SECOND);
    scene.world.mend(&links);
    scene.run_until_node_1_has_caught_up();
    scene.assert_right_without_node_0(commit);
}

/// Both are damaged, so neither can remind the other.
fn damage_a_pair_in_dispute(what: &str) -> Scene {
    let mut scene = Scene::with(Setup::new(3, 1, 2));
    let first = scene.commit_to_all();
    if what == "checkpoint" {
        (0..2).for_each(|node| scene.checkpoint(node));
    }
    scene.commit_wrongly_at(&[1]);
    scene.assert_disputed();
    lose_all_power(&mut scene.world);
    for node in 0..2 {
        if what == "record" {
            scene.flip_the_first_record_of_a_dispute(node);
        } else {
            scene.flip(node, what, first + 5 - 3 * node as usize);
        }
    }
    scene.restart_all();
    scene
}

fn assert_dispute_outlasts_a_bad(what: &str) {
    let mut scene = damage_a_pair_in_dispute(what);
    let serves = scene.world.run_until(10 * SECOND, |world| world.leader(HOME).is_some());
    assert!(!serves, "with a bad {what}");
    scene.assert_disputed();
}

#[test]
fn a_dispute_does_not_end_because_the_checkpoints_are_damaged() {
    assert_dispute_outlasts_a_bad("checkpoint");
}

/// Node 0 needs one entry from node 1, which offers the wrong one after it too. That one is right on node 0's own disk.
#[test]
fn a_repair_does_not_end_a_dispute_by_spreading_the_wrong_entry() {
    let mut scene = damage_a_pair_in_dispute("log");
    scene.world.dismiss_oracle();
    scene.world.run_until(10 * SECOND, |world| world.leader(HOME).is_some());
    let commit = scene.commits.len() - 1;
    let read = scene.read_the_wrong_commit(commit);
    let right = Ok([u64::from_le_bytes(label(commit))]);
    assert!(read.is_err() || read == right, "bytes that nobody wrote");
    scene.assert_disputed();

    scene.world.peers().into_iter().for_each(|peer| scene.world.kill(peer, Death::Killed));
    scene.world.begin_salvage();
    scene.world.start(0);
    for group in [GroupId::Root, HOME] {
        scene.world.run_for(3 * SECOND);
        scene.world.force(group);
    }
    scene.world.run_for(10 * SECOND);
    assert_eq!(scene.read_the_wrong_commit(commit), right, "node 0 has kept its own entry");
}

/// Node 0 loses the very bytes that differ, and can only get node 1's.
#[test]
fn a_dispute_does_not_end_because_the_right_bytes_are_lost() {
    for what in ["log", "page", "checkpoint"] {
        let mut scene = Scene::with(Setup::new(3, 1, 2));
        scene.commit_to_all();
        scene.commit_wrongly_at(&[1]);
        let commit = scene.commits.len() - 1;
        scene.assert_disputed();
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
            scene.assert_disputed();
            lose_all_power(&mut scene.world);
        }
    }
}

#[test]
fn two_sound_replicas_end_a_dispute_in_which_the_third_was_damaged() {
    let (mut scene, commit) = Scene::with_two_replicas_that_differ(Setup::new(3, 1, 3));
    scene.world.run_for(6 * SECOND);
    assert_eq!(scene.read_the_wrong_commit(commit), Err(Failure::Unavailable(HOME)));
    lose_all_power(&mut scene.world);
    scene.flip(1, "log", commit - 2);
    scene.restart_all();
    scene.world.run_for(20 * SECOND);
    assert_eq!(scene.read_the_wrong_commit(commit), Ok([u64::from_le_bytes(label(commit))]));
}

#[test]
fn a_dispute_does_not_end_because_its_record_is_damaged() {
    assert_dispute_outlasts_a_bad("record");
}

impl Scene {
    fn flip_the_first_record_of_a_dispute(&self, node: NodeId) {
        let dispute = Some(Dispute { from: 0, until: 0 });
        let mut record = Vec::new();
        holdfast_wire::message::encode(
            &Record::Dispute { group: HOME, dispute, suspects: Default::default(), was_damaged: false },
            &mut record,
        );
        let disk = self.world.disk(node);
        let mut logs = disk.list().unwrap().into_iter().filter(|(name, _)| name.starts_with("log"));
        let find = |name: &str| disk.peek(name).windows(record.len()).position(|bytes| *bytes == *record);
        let (at, name) = logs.find_map(|(name, _)| Some((find(&name)?, name))).unwrap();
        disk.tamper(&name, |bytes| bytes[at] ^= 1);
    }
}

/// The wrong one comes to lead, and the third is gone. Then the right one stays away until it is rebuilt elsewhere too.
#[test]
fn a_dispute_does_not_end_because_the_right_replica_is_rebuilt_elsewhere() {
    let mut scene = Scene::with(Setup::new(5, 1, 3));
    scene.commit_to_all();
    scene.world.dismiss_oracle();
    scene.commit_wrongly_at(&[1]);
    let commit = scene.commits.len() - 1;
    scene.world.run_for(20 * MILLI);
    for node in [0, 2] {
        scene.world.kill(Peer::Node(node), Death::Killed);
        scene.world.run_for(10 * SECOND);
        assert_eq!(scene.read_the_wrong_commit(commit), Err(Failure::Unavailable(HOME)));
        scene.world.run_for(150 * SECOND);
    }
    let read = scene.read_the_wrong_commit(commit);
    holdfast_known::known_issue("rebuild-ends-dispute", "bytes that nobody wrote", || {
        assert!(read.is_err() || read == Ok([u64::from_le_bytes(label(commit))]), "bytes that nobody wrote");
    });
}
