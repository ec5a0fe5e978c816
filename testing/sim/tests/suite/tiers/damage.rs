//! A cold node outlasts the damage that a warm one does.

use holdfast_wire::identity::ProcessId;
use holdfast_wire::note::Note;

use super::*;

const HOME: GroupId = GroupId::Home(0);

impl Scene {
    pub(super) fn all_cold(setup: Setup) -> Scene {
        let mut scene = Scene::loaded_with(setup);
        scene.fold_all();
        scene.world.evict_unwritten_pages();
        scene
    }

    pub(super) fn processes(&self) -> Vec<Option<ProcessId>> {
        Vec::from_iter(self.world.nodes().map(|node| Some(self.world.node(node)?.process())))
    }

    fn cut_checkpoints_short(&self, node: NodeId) {
        let disk = self.world.disk(node);
        for (name, bytes) in disk.list().unwrap() {
            if name.starts_with("checkpoint") && bytes > STEP * PAGE {
                disk.tamper(&name, |bytes| bytes.truncate(bytes.len() / 2));
            }
        }
    }

    fn await_sound_disk(&mut self, node: NodeId) {
        let is_sound = |scene: &Scene| inspect(scene.world.disk(node).copy()).unwrap().is_sound();
        let has_become_sound = (0..20).any(|_| {
            self.world.run_for(SECOND);
            is_sound(self)
        });
        assert!(has_become_sound, "{}", self.world.describe());
    }
}

/// One home has all the data, so no node could hold a peer's state warm.
fn one_home() -> Setup {
    Setup { layout: Setup::new(3, 1, 3).layout, ..setup() }
}

#[test]
fn a_node_with_more_data_than_memory_starts_without_its_note() {
    let mut scene = Scene::loaded();
    scene.world.kill(Peer::Node(0), Death::Killed);
    scene.world.set_note(0, Note::default());
    scene.world.start(0);
    scene.assert_within_memory();
    scene.await_agreement();
}

#[test]
fn checkpoints_that_are_cut_short_in_a_power_loss_are_repaired_within_the_memory() {
    for damaged in [0..1, 0..2] {
        let mut scene = Scene::all_cold(one_home());
        scene.count_up();
        lose_all_power(&mut scene.world);
        damaged.clone().for_each(|node| scene.cut_checkpoints_short(node));
        let files = checkpoint_files(&scene.world, 0);
        start_all(&mut scene.world, 0..3);
        scene.await_agreement();
        scene.assert_within_memory();
        // One may be kept as a spare.
        assert!(scene.world.run_until(10 * SECOND, |world| checkpoint_files(world, 0) <= files + 1));
        scene.world.kill(Peer::Node(2), Death::PowerLoss);
        scene.assert_whole(0..PAGES);
    }
}

#[test]
fn a_damaged_node_with_no_room_for_a_peers_state_keeps_nobody_waiting() {
    let mut scene = Scene::all_cold(one_home());
    lose_all_power(&mut scene.world);
    scene.cut_checkpoints_short(0);
    let disk = scene.world.disk(0);
    disk.set_capacity(disk.used_bytes() + PAGES * PAGE / 2);
    start_all(&mut scene.world, 0..3);
    assert!(scene.world.run_until(10 * SECOND, |world| world.leader(HOME).is_some()));
    scene.assert_whole(0..PAGES);
    scene.world.disk(0).set_capacity(1 << 30);
    scene.await_agreement();
}

#[test]
fn a_cold_page_that_rots_beside_a_dead_node_is_served_in_time() {
    let mut scene = Scene::all_cold(setup());
    scene.count_up();
    let leader = scene.world.leader(HOME).unwrap();
    scene.world.kill(Peer::Node((leader + 1) % 3), Death::PowerLoss);
    scene.world.run_for(2 * SECOND);
    scene.world.evict_unwritten_pages();
    let processes = scene.processes();
    for page in [1, 7] {
        let leader = scene.world.leader(HOME).unwrap();
        scene.flip(leader, page);
        let began_at = scene.world.now();
        scene.assert_whole(page..page + 1);
        assert!(scene.world.now() < began_at + 2 * SECOND);
        scene.await_sound_disk(leader);
        scene.world.evict_unwritten_pages();
    }
    scene.count_up();
    scene.assert_whole(0..PAGES);
    assert_eq!(scene.processes(), processes, "a node has restarted");
}

/// An add that both the peer's page and the log had, or neither, would show.
#[test]
fn pages_that_are_taken_from_a_peer_amid_adds_count_each_add_once() {
    for latency in [100, MILLI, 5 * MILLI] {
        let mut scene = Scene::all_cold(Setup { latency, ..setup() });
        let processes = scene.processes();
        (0..3).for_each(|node| (0..3).for_each(|nth| scene.flip(node, 3 * nth + u64::from(node))));
        let adder = scene.world.spawn(scene.peer, async move |program| {
            for _ in 0..400 {
                let add = async |it: &mut _| {
                    (0..STEP).try_for_each(|page| holdfast_client::Try::add(it, page * PAGE + 8, 1))
                };
                assert_eq!(run(&program, Mode::Writing, add).await, Ok(()));
            }
        });
        scene.fold_all();
        scene.world.finish(adder);
        scene.count = 400;
        (0..3).for_each(|node| scene.await_sound_disk(node));
        scene.await_agreement();
        scene.assert_whole(0..STEP);
        assert_eq!(scene.processes(), processes, "a node has restarted");
    }
}

#[test]
fn read_errors_of_five_seconds_on_every_disk_restart_no_node() {
    for replicas in [1, 3] {
        let mut scene =
            Scene::all_cold(Setup { layout: Setup::new(replicas, 3, replicas).layout, ..setup() });
        let processes = scene.processes();
        let nodes = scene.world.nodes();
        nodes.clone().for_each(|node| scene.world.drive(node).spoilt_read_share = 1.0);
        let reader = scene.world.spawn(scene.peer, async move |program| {
            run(&program, Mode::ReadOnly, async |it| get(it, PAGE).await).await
        });
        scene.world.run_for(5 * SECOND);
        nodes.for_each(|node| scene.world.drive(node).spoilt_read_share = 0.0);
        assert_eq!(scene.world.finish(reader), Ok(u64::from_le_bytes(label(1))));
        scene.assert_whole(0..PAGES);
        assert_eq!(scene.processes(), processes, "a node has restarted");
    }
}

/// That is more pages than a replica takes from its peers one by one.
#[test]
fn a_running_replica_that_loses_half_of_its_checkpoint_is_repaired_within_its_memory() {
    let mut scene = Scene::all_cold(one_home());
    let (leader, processes) = (scene.world.leader(HOME).unwrap(), scene.processes());
    scene.cut_checkpoints_short(leader);
    scene.assert_whole(0..PAGES);
    scene.count_up();
    let is_repaired = (0..60).any(|_| {
        scene.world.run_for(SECOND);
        assert!(scene.warm_pages(leader) <= WARM_PAGES * 9 / 8, "{} are warm", scene.warm_pages(leader));
        scene.world.is_whole() && inspect(scene.world.disk(leader).copy()).unwrap().is_sound()
    });
    assert!(is_repaired, "{}", scene.world.describe());
    scene.await_agreement();
    assert_eq!(scene.processes(), processes, "a node has restarted");
}

/// A start can tell by a checksum that a refused block held zeros. A read of the cold page cannot.
#[test]
fn a_page_with_a_refused_block_of_zeros_is_not_left_on_the_disk() {
    let mut scene = Scene::all_cold(Setup { layout: Setup::new(1, 3, 1).layout, ..setup() });
    scene.world.kill(Peer::Node(0), Death::Killed);
    let disk = scene.world.disk(0);
    for (name, _) in disk.list().unwrap().into_iter().filter(|(name, _)| name.starts_with("checkpoint")) {
        if let Some(at) = disk.peek(&name).windows(8).position(|bytes| bytes == label(1)) {
            disk.refuse_block(&name, at + PAGE_BYTES / 2);
        }
    }
    scene.world.start(0);
    let processes = scene.processes();
    scene.assert_whole(0..PAGES);
    scene.await_sound_disk(0);
    assert_eq!(scene.processes(), processes, "the node has restarted");
}

#[test]
fn a_replica_that_its_group_needs_outlasts_wide_rot_and_long_read_errors() {
    for is_rotten in [true, false] {
        let mut scene = Scene::all_cold(one_home());
        let leader = scene.world.leader(HOME).unwrap();
        scene.world.kill(Peer::Node((leader + 1) % 3), Death::PowerLoss);
        let processes = scene.processes();
        match is_rotten {
            true => (0..WARM_PAGES / 5).for_each(|page| scene.flip(leader, page)),
            false => scene.world.drive(leader).spoilt_read_share = 1.0,
        }
        for _ in 0..3 {
            scene.assert_whole(0..PAGES);
            scene.world.run_for(10 * SECOND);
        }
        scene.world.drive(leader).spoilt_read_share = 0.0;
        scene.await_sound_disk(leader);
        scene.count_up();
        scene.assert_whole(0..PAGES);
        assert_eq!(scene.processes(), processes, "a node has restarted");
    }
}
