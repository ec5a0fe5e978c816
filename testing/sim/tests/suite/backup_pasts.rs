//! A single home goes back in time, in each way that is known, and every later point is what the cluster holds.

use std::collections::BTreeMap;

use holdfast_client::{Changes, Copied, Copier, Mode, Moment};
use holdfast_sim::world::{Death, World};
use holdfast_sim::{SECOND, Setup, load};
use holdfast_storage::MemoryDisk;
use holdfast_wire::incumbents::Incumbents;
use holdfast_wire::note::Note;
use holdfast_wire::space::PAGE_BYTES;
use holdfast_wire::time::Time;
use holdfast_wire::view::restores::Purpose;
use holdfast_wire::{GroupId, HomeId, NodeId, Peer};

use crate::stage::*;

/// A point, as far as the home that goes back is concerned.
struct Point {
    incumbents: Incumbents,
    moment: Moment,
    /// The first word of each page.
    words: BTreeMap<u64, u64>,
}

/// The home shares at most one node with the root, which therefore goes on.
struct Scene {
    world: World,
    home: HomeId,
    /// The root's node comes last.
    nodes: Vec<NodeId>,
    /// Two words of the home, on different pages.
    words: [u64; 2],
    point: Option<Point>,
}

struct Image(NodeId, MemoryDisk, Note);

impl Scene {
    fn new(replicas: u32, trusts_disks: bool) -> Scene {
        let mut setup = Setup { trusts_disks, ..Setup::new(8, 8, replicas) };
        setup.layout.timing.repair_ms = 600_000;
        let (mut world, ..) = stage_with(setup);
        world.run_for(2 * SECOND);
        world.forget_the_past();
        let view = world.view().unwrap();
        let in_root = |node: &NodeId| view.root.members.contains(node);
        let shared =
            |home: &HomeId| view.homes[*home as usize].members.iter().filter(|it| in_root(it)).count();
        let home = (0..8).min_by_key(shared).unwrap();
        assert!(shared(&home) <= replicas as usize / 2);
        let mut nodes = view.homes[home as usize].members.clone();
        nodes.sort_by_key(in_root);
        let mut scene =
            Scene { world, home, nodes, words: [X, Z].map(|it| it + u64::from(home) * Y), point: None };
        scene.write(0, 1);
        scene
    }

    fn as_new_program<T>(&mut self, act: impl FnOnce(&mut World, Peer) -> T) -> T {
        let program = self.world.attach();
        let result = act(&mut self.world, program);
        self.world.detach(program);
        self.world.run_for(SECOND);
        result
    }

    fn write(&mut self, nth: usize, value: u64) {
        let word = self.words[nth];
        self.as_new_program(|world, program| write(world, program, word, value));
    }

    fn images(&mut self, count: usize) -> Vec<Image> {
        let world = &mut self.world;
        let image = |&node| Image(node, world.drive(node).disk.copy(), world.note(node).clone());
        self.nodes[..count].iter().map(image).collect()
    }

    fn put_back(&mut self, images: Vec<Image>) {
        images.iter().for_each(|it| self.world.kill(Peer::Node(it.0), Death::PowerLoss));
        self.world.forget_the_past();
        for Image(node, disk, mut note) in images {
            note.learn_from(self.world.note(node));
            self.world.drive(node).disk = disk;
            self.world.set_note(node, note);
            self.world.start(node);
        }
    }

    fn look(&self) -> Incumbents {
        let statuses =
            Vec::from_iter(self.world.nodes().filter_map(|it| Some(self.world.node(it)?.status(false))));
        Incumbents::of(statuses.iter())
    }

    /// Adds a point as the command does, and demands that it has what a program reads. Returns that, and whether it is a whole copy.
    #[track_caller]
    fn back_up(&mut self) -> ([u64; 2], bool) {
        self.world.run_for(3 * SECOND);
        let (incumbents, worker, stripe) = (self.look(), self.world.attach_for(Purpose::Backup), self.home);
        assert_eq!(incumbents.first_unknown(8), None, "{}", self.world.describe());
        let base = self.point.take().filter(|it| incumbents.continues(&it.incumbents));
        let is_whole = base.is_none();
        let since = base.as_ref().map_or(Time::ZERO, |it| it.moment.stamp);
        let mut words = base.map(|it| it.words).unwrap_or_default();
        let (moment, words) = self.world.perform(worker, async move |program| {
            load::join(&program).await;
            let mut attempt = program.begin(Mode::ReadOnly);
            let mut copier = Copier::new(PAGE_BYTES, &Default::default()).of_stripe(stripe, since);
            while let Copied::Some(changes) = copier.advance(&mut attempt).await.unwrap() {
                for (extent, bytes) in changes.iter().flat_map(Changes::extents) {
                    words.insert(extent.offset(), u64::from_le_bytes(*bytes.first_chunk().unwrap()));
                }
            }
            (attempt.moment().await.unwrap(), words)
        });
        self.world.detach(worker);
        let offsets = self.words;
        let held = self.as_new_program(|world, program| read(world, program, offsets)).unwrap();
        assert_eq!(
            offsets.map(|it| words.get(&it).copied().unwrap_or(0)),
            held,
            "the point, and the cluster"
        );
        self.point = Some(Point { incumbents, moment, words });
        (held, is_whole)
    }

    /// The write that the home is to lose.
    fn write_and_back_up(&mut self) {
        self.write(0, 2);
        assert_eq!(self.back_up().0, [2, 0]);
    }

    #[track_caller]
    fn assert_later_points_follow_the_home_back(mut self) {
        let home = GroupId::Home(self.home);
        assert!(
            self.world.run_until(20 * SECOND, |it| it.leader(home).is_some()),
            "{}",
            self.world.describe()
        );
        let timeline = self.point.as_ref().unwrap().moment.timeline;
        assert_eq!(self.world.view().unwrap().timeline, timeline, "the root has noticed");
        self.write(1, 3);
        assert_eq!(self.back_up(), ([1, 3], true));
        self.write(1, 4);
        assert_eq!(self.back_up(), ([1, 4], false));
    }
}

#[test]
pub fn points_follow_a_single_replica_back_to_its_old_disk() {
    let mut scene = Scene::new(1, false);
    let images = scene.images(1);
    scene.write_and_back_up();
    scene.put_back(images);
    scene.assert_later_points_follow_the_home_back();
}

#[test]
fn points_follow_a_home_back_to_three_old_disks() {
    let mut scene = Scene::new(3, false);
    let images = scene.images(3);
    scene.write_and_back_up();
    scene.put_back(images);
    scene.assert_later_points_follow_the_home_back();
}

#[test]
fn points_follow_a_home_back_to_two_old_disks_beside_a_running_node_that_was_behind() {
    let mut scene = Scene::new(3, false);
    let cut = scene.world.isolate(&[Peer::Node(scene.nodes[2])]);
    scene.world.run_for(3 * SECOND);
    let images = scene.images(2);
    scene.write(0, 2);
    // It may not show in the look either.
    scene.world.pause(Peer::Node(scene.nodes[2]));
    assert_eq!(scene.back_up().0, [2, 0]);
    scene.put_back(images);
    scene.world.resume(Peer::Node(scene.nodes[2]));
    scene.world.mend(&cut);
    scene.assert_later_points_follow_the_home_back();
}

#[test]
fn points_follow_a_home_back_when_its_last_good_disk_is_given_up() {
    for runs_empty in [false, true] {
        let mut scene = Scene::new(3, false);
        let (images, lost) = (scene.images(2), scene.nodes[2]);
        scene.write_and_back_up();
        scene.world.kill(Peer::Node(lost), Death::PowerLoss);
        scene.put_back(images);
        if runs_empty {
            scene.put_back(vec![Image(lost, MemoryDisk::new(lost.into()), Note::default())]);
        }
        give_the_word(&mut scene.world, &[lost]);
        scene.assert_later_points_follow_the_home_back();
    }
}

#[test]
fn points_follow_a_home_back_to_two_trusted_disks_that_are_old() {
    let mut scene = Scene::new(3, true);
    let images = scene.images(2);
    scene.write_and_back_up();
    scene.world.kill(Peer::Node(scene.nodes[2]), Death::PowerLoss);
    scene.put_back(images);
    scene.assert_later_points_follow_the_home_back();
}

/// It still runs, still has the write, and still admits the processes of that time.
#[test]
fn a_leader_that_slept_while_its_home_went_back_does_not_vouch_for_it() {
    let mut scene = Scene::new(3, true);
    let leader = scene.world.leader(GroupId::Home(scene.home)).unwrap();
    scene.nodes.sort_by_key(|&node| node == leader);
    let (images, before) = (scene.images(2), scene.look());
    scene.world.pause(Peer::Node(leader));
    scene.put_back(images);
    for _ in 0..50 {
        assert!(!scene.look().continues(&before));
        scene.world.run_for(SECOND / 10);
    }
}

#[test]
fn a_look_needs_most_of_each_group_and_none_of_its_leaders() {
    let scene = Scene::new(3, false);
    let (world, home) = (&scene.world, GroupId::Home(scene.home));
    let without = |silent: &[NodeId]| {
        let answering = world.nodes().filter(|node| !silent.contains(node));
        Incumbents::of(Vec::from_iter(answering.map(|node| world.node(node).unwrap().status(false))).iter())
    };
    assert!(without(&[world.leader(home).unwrap()]).continues(&scene.look()));
    let partial = without(&scene.nodes[..2]);
    assert!(partial.first_break(&scene.look()).is_some() && scene.look().first_break(&partial).is_some());
    assert_eq!(partial.first_break(&partial), None);
}

#[test]
fn a_chain_outlasts_a_failover_and_an_old_disk_between_any_two_points() {
    let mut scene = Scene::new(3, false);
    scene.write_and_back_up();
    for value in 3..6 {
        scene.nodes.rotate_left(1);
        let image = scene.images(1);
        scene.write(1, value);
        scene.put_back(image);
        await_whole(&mut scene.world);
        assert_eq!(scene.back_up(), ([2, value], false));
    }
}
