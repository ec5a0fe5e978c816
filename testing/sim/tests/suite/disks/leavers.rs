//! A replica that leaves its home may be the only one that is right, so it is compared first.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;

use super::differences::*;
use super::*;

fn changes_members(envelope: &Envelope) -> bool {
    raft_of(envelope, HOME).is_some_and(|raft| raft.entries.iter().any(|entry| entry.reconfigures))
}

impl Scene {
    /// Node 0 is right, and is to leave. Node 1 is wrong, leads, and has been copied to node 2. It has just logged node 0's demotion,
    /// which is held back, or else has long been due to log its removal. Only then do the digests arrive. Returns the commit that differs.
    fn with_the_right_replica_leaving(is_removal: bool) -> (Scene, usize) {
        let mut scene = Scene::with(Setup::new(3, 1, 2));
        scene.commit_to_all();
        scene.world.dismiss_oracle();
        scene.commit_wrongly_at(&[1]);
        let commit = scene.commits.len() - 1;
        let world = &mut scene.world;
        world.intercept(|it| is_digest(it) || it.to == Peer::Node(2) && raft_of(it, HOME).is_some());
        let view = world.view().unwrap().clone();
        world.order_resize(&view, 0, &[0]);
        assert!(world.run_until(20 * SECOND, |world| world.leader(HOME) == Some(1)));
        let asks_node_0 = |it: &Envelope| {
            (it.from, it.to) == (Peer::Node(1), Peer::Node(0))
                && matches!(compare_of(it), Some(CompareMessage::Ask(_)))
        };
        world.run_until_sent(3 * SECOND, asks_node_0).unwrap();
        world.intercept(is_digest);
        assert!(world.run_until(20 * SECOND, |world| replica_of(world, 1).members.voters.len() == 3));
        if is_removal {
            assert!(world.run_until(5 * SECOND, |world| replica_of(world, 1).members.voters == [1, 2]));
        }
        world.intercept(|it| is_digest(it) || changes_members(it));
        let change = world.run_until_sent(20 * SECOND, changes_members);
        assert_eq!(change.is_none(), is_removal, "a removal waits for the digests, and a demotion does not");
        world.run_for(10 * MILLI);
        let held = world.stop_intercepting();
        world.intercept(changes_members);
        held.iter().filter(|it| is_digest(it)).for_each(|it| world.deliver(it));
        (scene, commit)
    }

    fn assert_node_0_keeps_its_side(&mut self, commit: usize) {
        self.world.stop_intercepting();
        self.world.run_for(20 * SECOND);
        self.assert_refused_until_salvaged_from(0, commit);
    }

    /// Node 0 of a pair is to leave. Node 1 leads, and is copied to node 2. Returns at node 0's demotion, with no digest let through yet.
    fn demote_node_0_uncompared(&mut self) {
        let view = self.world.view().unwrap().clone();
        self.world.intercept(|it| is_digest(it) || it.to == Peer::Node(2) && raft_of(it, HOME).is_some());
        self.world.order_resize(&view, 0, &[0]);
        assert!(self.world.run_until(20 * SECOND, |world| world.leader(HOME) == Some(1)));
        self.world.intercept(is_digest);
        assert!(self.world.run_until(30 * SECOND, |world| replica_of(world, 1).members.voters == [1, 2]));
    }

    /// Until the view shows that node 0 has left.
    fn run_until_node_0_has_left(&mut self, limit: u64) -> bool {
        self.world.run_until(limit, |world| world.node(1).unwrap().view().homes[0].hosts().all(|it| it != 0))
    }
}

#[test]
fn a_halt_does_not_end_because_the_right_replica_is_demoted() {
    let (mut scene, commit) = Scene::with_the_right_replica_leaving(false);
    assert!(scene.world.run_until(3 * SECOND, |world| has_halted(world, 1)));
    assert_eq!(scene.replica(1).members.voters, [0, 1, 2]);
    scene.assert_node_0_keeps_its_side(commit);
}

#[test]
fn the_right_replica_is_not_removed_while_its_digest_waits_to_be_judged() {
    let (mut scene, commit) = Scene::with_the_right_replica_leaving(false);
    scene.assert_node_0_keeps_its_side(commit);
}

/// The others' agreement on the wrong copy proves nothing.
#[test]
fn a_halt_does_not_end_because_the_right_replica_is_due_to_be_removed() {
    for is_judged_first in [true, false] {
        let (mut scene, commit) = Scene::with_the_right_replica_leaving(true);
        if is_judged_first {
            scene.world.run_for(SECOND);
        }
        assert_eq!(scene.replica(1).members.learners, [0]);
        scene.world.stop_intercepting();
        scene.world.run_for(20 * SECOND);
        assert_eq!(scene.replica(1).members.learners, [0]);
        scene.assert_refused_until_salvaged_from(0, commit);
    }
}

#[test]
fn the_right_side_of_a_halt_outlasts_a_removal_that_is_long_due() {
    let (mut scene, commit) = Scene::with_the_right_replica_leaving(true);
    scene.world.stop_intercepting();
    scene.world.run_for(120 * SECOND);
    scene.assert_unavailable(commit);
    scene.salvage_from(0);
    scene.assert_right(commit);
}

#[test]
fn so_it_does_if_its_digests_are_all_late() {
    let (mut scene, commit) = Scene::with_a_pair_that_differs_unnoticed();
    scene.demote_node_0_uncompared();
    assert!(!scene.world.run_until(7 * SECOND, |world| replica_of(world, 1).members.learners.is_empty()));
    scene.world.run_for(150 * MILLI);
    let held = scene.world.stop_intercepting();
    held.iter().for_each(|it| scene.world.deliver(it));
    scene.assert_node_0_keeps_its_side(commit);
}

#[test]
fn so_it_does_if_all_restart_then() {
    let (mut scene, commit) = Scene::with_the_right_replica_leaving(true);
    scene.world.stop_intercepting();
    scene.world.run_for(5 * SECOND);
    lose_all_power(&mut scene.world);
    scene.restart_all();
    scene.world.run_for(30 * SECOND);
    scene.assert_unavailable(commit);
    scene.salvage_from(0);
    scene.assert_right(commit);
}

#[test]
fn the_right_replica_is_not_removed_before_it_has_been_compared() {
    for delay in [0, 2 * SECOND] {
        let (mut scene, commit) = Scene::with_a_pair_that_differs_unnoticed();
        scene.demote_node_0_uncompared();
        scene.world.run_for(delay);
        scene.assert_node_0_keeps_its_side(commit);
    }
}

/// The wrong replica and its copy agree on every page meanwhile.
#[test]
fn a_leaver_that_misses_some_samples_is_not_outvoted_by_a_copy() {
    let (mut scene, commit) = Scene::with_a_pair_that_differs_unnoticed();
    scene.demote_node_0_uncompared();
    scene.world.intercept(|it| it.from == Peer::Node(0) && is_digest(it));
    scene.world.run_for(2500 * MILLI);
    scene.assert_node_0_keeps_its_side(commit);
}

/// The walk has passed the page that differs, and would not be back for half a minute.
#[test]
fn a_leaver_is_compared_on_the_pages_that_the_walk_has_passed() {
    let mut scene = Scene::with_many_pages(Setup::new(3, 1, 2));
    let is_past =
        |it: &Envelope| matches!(compare_of(it), Some(CompareMessage::Ask(sample)) if sample.from > 0);
    scene.world.run_until_sent(40 * SECOND, is_past).unwrap();
    scene.commit_wrongly_at(&[1]);
    let commit = scene.commits.len() - 1;
    scene.demote_node_0_uncompared();
    scene.assert_node_0_keeps_its_side(commit);
}

/// An ordinary pass would take half a minute.
#[test]
fn a_leaver_that_agrees_is_removed_after_a_whole_pass_without_pauses() {
    let mut scene = Scene::with_many_pages(Setup::new(3, 1, 2));
    scene.demote_node_0_uncompared();
    scene.world.stop_intercepting();
    let before = scene.replica(1).comparisons;
    assert!(scene.run_until_node_0_has_left(6 * SECOND));
    assert!(scene.replica(1).comparisons > before);
}

/// At one sample for each heartbeat, it would take a second and a half.
#[test]
fn a_leavers_pass_does_not_wait_for_heartbeats() {
    let mut scene = Scene::with_many_pages(Setup::new(3, 1, 2));
    scene.demote_node_0_uncompared();
    scene.world.stop_intercepting();
    scene.world.run_until_sent(3 * SECOND, asks_past_page_0).unwrap();
    assert!(scene.world.run_until(400 * MILLI, |world| replica_of(world, 1).members.learners.is_empty()));
}

/// The other three would be enough.
#[test]
fn it_does_not_outrun_a_leaver_that_is_slow_to_answer() {
    let mut scene = Scene::with_many_pages(Setup::new(4, 1, 3));
    scene.demote_node_0_of_three_uncompared();
    let is_leavers = |it: &Envelope| it.from == Peer::Node(0) && is_digest(it);
    // So that the leaver is among the three that answer the first sample.
    scene.world.intercept(|it| it.from == Peer::Node(3) && is_digest(it));
    scene.world.run_until_sent(3 * SECOND, asks_past_page_0).unwrap();
    scene.world.intercept(is_leavers);
    scene.world.run_for(800 * MILLI);
    assert!(!scene.has_node_0_left());
    assert!(scene.run_until_node_0_has_left(3 * SECOND));
}

fn asks_past_page_0(envelope: &Envelope) -> bool {
    matches!(compare_of(envelope), Some(CompareMessage::Ask(sample)) if sample.from > 0)
}

impl Scene {
    /// Node 0 of three is to leave, and node 3 takes its place. Returns at node 0's demotion, with no digest let through yet.
    fn demote_node_0_of_three_uncompared(&mut self) {
        let view = self.world.view().unwrap().clone();
        self.world.intercept(is_digest);
        self.world.order_resize(&view, 0, &[0]);
        assert!(self.world.run_until(30 * SECOND, |world| replica_of(world, 1).members.voters == [1, 2, 3]));
    }

    fn unseat_the_leader(&mut self) {
        assert!(self.world.run_until(5 * SECOND, |world| world.leader(HOME).is_some()));
        let leader = self.world.leader(HOME).unwrap();
        self.world.pause(Peer::Node(leader));
        self.world.run_for(600 * MILLI);
        self.world.resume(Peer::Node(leader));
    }

    fn has_node_0_left(&self) -> bool {
        replica_of(&self.world, 1).members.all().all(|it| it != 0)
    }
}

/// Each leader gets through a third of a pass.
#[test]
fn a_move_ends_though_no_leader_lasts_for_a_whole_pass_and_no_page_is_left_out() {
    let mut scene = Scene::with_many_pages(Setup::new(4, 1, 3));
    scene.demote_node_0_of_three_uncompared();
    let compared = Rc::new(RefCell::new(BTreeSet::new()));
    for _ in 0..12 {
        scene.unseat_the_leader();
        let (allowed, compared) = (Cell::new(10), compared.clone());
        scene.world.intercept(move |it| match compare_of(it) {
            Some(CompareMessage::Answer { .. }) if it.from == Peer::Node(0) && allowed.get() == 0 => true,
            Some(CompareMessage::Answer { sample, .. }) if it.from == Peer::Node(0) => {
                allowed.set(allowed.get() - 1);
                compared.borrow_mut().insert(sample.from);
                false
            }
            _ => false,
        });
        scene.world.run_for(1500 * MILLI);
        if scene.has_node_0_left() {
            break;
        }
    }
    assert!(scene.has_node_0_left());
    assert!(compared.borrow().len() >= 30, "only {compared:?}");
}

#[test]
fn a_move_ends_though_its_leaver_is_dead_and_the_lead_keeps_changing() {
    let mut scene = Scene::with(Setup::new(4, 1, 3));
    scene.commit_to_all();
    scene.demote_node_0_of_three_uncompared();
    scene.world.kill(Peer::Node(0), Death::Killed);
    scene.world.stop_intercepting();
    for _ in 0..10 {
        scene.unseat_the_leader();
        scene.world.run_for(3 * SECOND);
    }
    assert!(scene.has_node_0_left());
}

/// It answers everything else, as one whose disk hangs does.
#[test]
fn a_leaver_that_yields_no_digest_does_not_hold_up_its_move() {
    let mut scene = Scene::with(Setup::new(4, 1, 3));
    scene.commit_to_all();
    scene.demote_node_0_of_three_uncompared();
    scene.world.intercept(|it| it.from == Peer::Node(0) && is_digest(it));
    assert!(scene.run_until_node_0_has_left(7 * SECOND));
}

/// The other two are a replica and its copy.
#[test]
fn in_a_pair_it_does_until_it_is_given_up() {
    let mut scene = Scene::with(Setup::new(3, 1, 2));
    scene.commit_to_all();
    scene.demote_node_0_uncompared();
    scene.world.intercept(|it| it.from == Peer::Node(0) && is_digest(it));
    assert!(!scene.run_until_node_0_has_left(60 * SECOND));
    scene.world.kill(Peer::Node(0), Death::Killed);
    scene.commit_to_all();
    assert!(scene.world.give_up(&[0], 5 * SECOND));
    assert!(scene.run_until_node_0_has_left(7 * SECOND));
    scene.assert_has_every_page();
}

/// The heir counts as a member, though it never got a copy.
#[test]
fn so_does_an_heir_that_has_died() {
    let mut scene = Scene::with(Setup::new(7, 1, 2));
    scene.commit_to_all();
    let view = scene.world.view().unwrap().clone();
    scene.world.intercept(|it| matches!(it.to, Peer::Node(2..)) && raft_of(it, HOME).is_some());
    scene.world.order_resize(&view, 0, &[0]);
    scene.world.run_for(8 * SECOND);
    let heir = scene.replica(1).members.learners[0];
    scene.world.kill(Peer::Node(heir), Death::Killed);
    scene.world.stop_intercepting();
    assert!(scene.world.run_until(600 * SECOND, |world| replica_of(world, 1).members.learners == [heir, 0]));
    assert!(!scene.run_until_node_0_has_left(20 * SECOND));
    assert!(scene.world.give_up(&[heir], 5 * SECOND));
    assert!(scene.run_until_node_0_has_left(7 * SECOND));
    scene.assert_has_every_page();
}

impl Scene {
    /// Nodes 0 and 1 are to leave. The home's last node is wrong, and agrees with its two copies, which makes three. The nodes that
    /// are `silent` have yielded no digest for a long time since. Returns the commit that differs.
    fn with_two_fresh_copies(replicas: u32, silent: &'static [NodeId]) -> (Scene, usize) {
        let mut scene = Scene::with(Setup::new(replicas + 2, 1, replicas));
        let wrong = replicas - 1;
        scene.commit_to_all();
        scene.world.dismiss_oracle();
        scene.commit_wrongly_at(&[wrong]);
        let world = &mut scene.world;
        let is_for_an_heir =
            move |it: &Envelope| matches!(it.to, Peer::Node(node) if node > wrong) && is_of_home(it);
        let is_rival = move |it: &Envelope| it.from != Peer::Node(wrong) && is_raft(it, "ask-pre-vote");
        world.intercept(move |it| is_digest(it) || is_rival(it) || is_raft(it, "take-over"));
        // Node 0 is still heard, since an entry that it alone had would keep the other of a pair from winning.
        let links = Vec::from_iter(world.links_from(&[Peer::Node(0)]).into_iter().map(|(a, b)| (b, a)));
        world.cut(&links);
        world.run_for(3 * SECOND);
        world.mend(&links);
        assert!(world.run_until(20 * SECOND, |world| world.leader(HOME) == Some(wrong)));
        world.intercept(move |it| is_digest(it) || is_for_an_heir(it) || is_raft(it, "take-over"));
        resize(world, 0, &[0, 1]);
        world.run_for(SECOND);
        world.intercept(|it| is_digest(it) || it.to == Peer::Node(0) && is_raft(it, "take-over"));
        world.run_for(30 * SECOND);
        assert_eq!(replica_of(world, 2).members.learners.len(), 2, "{}", world.describe());
        world.intercept(|it| is_digest(it) && silent.iter().any(|&node| it.from == Peer::Node(node)));
        world.run_for(20 * SECOND);
        let commit = scene.commits.len() - 1;
        (scene, commit)
    }
}

#[test]
fn two_fresh_copies_do_not_stand_in_for_a_leaver_that_is_silent() {
    for replicas in [2, 3] {
        let (mut scene, commit) = Scene::with_two_fresh_copies(replicas, &[0]);
        scene.assert_node_0_keeps_its_side(commit);
    }
}

/// For all that the others can tell, both are dead, and their move has to end.
#[test]
fn nor_for_two() {
    let (mut scene, commit) = Scene::with_two_fresh_copies(3, &[0, 1]);
    scene.world.stop_intercepting();
    scene.world.run_for(20 * SECOND);
    scene.assert_the_wrong_leaders_bytes_are_not_read(commit);
}

/// For all that the others can tell, node 0 is dead.
#[test]
fn the_right_replica_outlasts_a_move_during_which_it_is_cut_off() {
    let (mut scene, commit) = Scene::with_a_pair_that_differs_unnoticed();
    scene.demote_node_0_uncompared();
    let links = scene.world.isolate(&[Peer::Node(0)]);
    scene.world.stop_intercepting();
    scene.world.run_for(20 * SECOND);
    scene.world.mend(&links);
    scene.world.run_for(20 * SECOND);
    scene.assert_refused_until_salvaged_from(0, commit);
}
