//! One cold node's disk hangs, crawls or refuses to read, and no section takes over 2 s.

use holdfast_sim::Micros;
use holdfast_wire::links::Limp;

use super::*;

const LASTS: Micros = 60 * SECOND;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fault {
    Hangs,
    ReadsHang,
    ReadsCrawl,
    ReadsFail,
    CheckpointsHang,
}

impl Scene {
    fn inflict(&mut self, fault: Fault, node: NodeId) {
        let until = self.world.now() + LASTS;
        match fault {
            Fault::Hangs => self.world.drive(node).stalled_until = until,
            Fault::ReadsHang => self.world.drive(node).reads_stalled_until = until,
            Fault::ReadsCrawl => self.world.drive(node).read_delay = 700 * MILLI,
            Fault::ReadsFail => self.world.drive(node).spoilt_read_share = 1.0,
            Fault::CheckpointsHang => self.world.stall_checkpoints(node),
        }
    }

    /// The node catches up unaided.
    fn lift(&mut self, fault: Fault, node: NodeId) {
        if fault == Fault::CheckpointsHang {
            self.world.kill(Peer::Node(node), Death::Killed);
            self.world.start(node);
        }
        self.world.drive(node).read_delay = 0;
        self.world.drive(node).spoilt_read_share = 0.0;
        self.world.run_for(LASTS);
        self.await_agreement();
    }

    fn assert_in_time(&mut self, fault: Fault, section: impl FnOnce(&mut Scene)) {
        let began_at = self.world.now();
        section(self);
        let took = self.world.now() - began_at;
        assert!(took < 2 * SECOND, "{fault:?}: a section took {took} µs\n{}", self.world.describe());
    }
}

#[test]
fn a_leader_whose_cold_pages_do_not_come_hands_over_in_time_and_says_why() {
    for fault in [Fault::Hangs, Fault::ReadsHang, Fault::ReadsCrawl, Fault::ReadsFail] {
        let mut scene = Scene::all_cold(setup());
        let leader = scene.world.leader(GroupId::Home(0)).unwrap();
        scene.inflict(fault, leader);
        let mut has_said_why = false;
        for run in (0..PAGES / STEP).step_by(3) {
            let pages: [PageNo; 8] = std::array::from_fn(|nth| run * STEP + 2 * nth as u64);
            scene.assert_in_time(fault, |scene| {
                let words = read(&mut scene.world, scene.peer, pages.map(|page| page * PAGE));
                assert_eq!(words, Ok(pages.map(|page| u64::from_le_bytes(label(page)))));
            });
            has_said_why |= scene.world.node(leader).unwrap().status(false).limp == Some(Limp::SlowDisk);
            scene.world.run_for(2 * SECOND);
        }
        assert!(has_said_why, "{fault:?}");
        scene.lift(fault, leader);
        scene.assert_whole(0..PAGES);
    }
}

#[test]
fn new_pages_wait_for_no_node_that_cannot_fold() {
    const MORE: u64 = 3 * WARM_PAGES / 2;
    for fault in [Fault::Hangs, Fault::ReadsHang, Fault::ReadsCrawl, Fault::ReadsFail, Fault::CheckpointsHang]
    {
        for leads in [false, true] {
            let mut scene = Scene::all_cold(Setup { layout: Setup::new(3, 1, 3).layout, ..setup() });
            let node = (scene.world.leader(GroupId::Home(0)).unwrap() + u32::from(!leads)) % 3;
            scene.inflict(fault, node);
            for first in (PAGES..PAGES + MORE).step_by(4) {
                scene.assert_in_time(fault, |scene| assert_eq!(scene.store(first..first + 4), Ok(())));
                assert!(
                    scene.warm_pages(node) <= WARM_PAGES * 5 / 4,
                    "{fault:?}: {}",
                    scene.warm_pages(node)
                );
            }
            scene.lift(fault, node);
            scene.world.kill(Peer::Node((node + 1) % 3), Death::PowerLoss);
            scene.assert_whole(0..PAGES + MORE);
        }
    }
}

/// Neither may be left behind, and the writers go on once one of them can fold.
#[test]
fn new_pages_wait_for_two_followers_that_cannot_fold() {
    let mut scene = Scene::all_cold(Setup { layout: Setup::new(3, 1, 3).layout, ..setup() });
    let leader = scene.world.leader(GroupId::Home(0)).unwrap();
    let until = scene.world.now() + 4 * SECOND;
    (1..3).for_each(|nth| scene.world.drive((leader + nth) % 3).reads_stalled_until = until);
    for first in (PAGES..PAGES + 3 * WARM_PAGES / 2).step_by(4) {
        assert_eq!(scene.store(first..first + 4), Ok(()));
        assert!(scene.world.nodes().all(|node| scene.warm_pages(node) <= WARM_PAGES * 9 / 8));
    }
    scene.await_agreement();
}

/// Only the comparisons read. Any successor would be colder, and no quicker.
#[test]
fn a_leader_whose_late_reads_keep_no_reader_waiting_leads_on() {
    let mut scene = Scene::all_cold(setup());
    let leader = scene.world.leader(GroupId::Home(0)).unwrap();
    scene.inflict(Fault::ReadsCrawl, leader);
    let is_slow = |world: &World| world.node(leader).unwrap().status(false).limp == Some(Limp::SlowDisk);
    assert!(scene.world.run_until(5 * SECOND, is_slow));
    assert!(!scene.world.run_until(5 * SECOND, |world| world.leader(GroupId::Home(0)) != Some(leader)));
}
