//! Data that exceeds the nodes' memory, with the real rules for evicting, folding and refusing.

mod damage;
mod stalls;

use std::ops::Range;

use holdfast_client::{Failure, Mode};
use holdfast_sim::world::Death;
use holdfast_sim::{MILLI, SECOND, Setup, World};
use holdfast_storage::{Disk, MemoryDisk, inspect};
use holdfast_wire::space::{PAGE_BYTES, PAGES_PER_RUN, PageNo};
use holdfast_wire::{GroupId, NodeId, Peer};

use crate::stage::*;

const PAGE: u64 = PAGE_BYTES as u64;
/// What each node could hold warm.
const WARM_PAGES: u64 = 200;
const PAGES: u64 = 3 * WARM_PAGES + 40;
const STEP: u64 = PAGES_PER_RUN;

fn setup() -> Setup {
    let mut setup = Setup::new(3, 3, 3);
    setup.memory_limit_bytes = setup.memory_budget_bytes as u64 + WARM_PAGES * PAGE * 13 / 10;
    setup.storage.log_limit_bytes = Some(64 << 20);
    Setup { page_in_delay: Some(200), cache_bytes: 0, ..setup }
}

fn label(page: PageNo) -> [u8; 8] {
    format!("<p{page:05}>").into_bytes().try_into().unwrap()
}

/// Each page has its label, and then a counter.
struct Scene {
    world: World,
    peer: Peer,
    count: u64,
}

impl Scene {
    fn empty(setup: Setup) -> Scene {
        let (world, peer, _) = stage_with(setup);
        Scene { world, peer, count: 0 }
    }

    fn loaded() -> Scene {
        Scene::loaded_with(setup())
    }

    fn loaded_with(setup: Setup) -> Scene {
        let mut scene = Scene::empty(setup);
        assert_eq!(scene.fill(PAGES), PAGES);
        scene.world.run_for(SECOND);
        scene.assert_within_memory();
        scene
    }

    fn store(&mut self, pages: Range<PageNo>) -> Result<(), Failure> {
        self.world.perform(self.peer, async move |program| {
            let store = async |it: &mut _| {
                pages.clone().try_for_each(|page| holdfast_client::Try::write(it, page * PAGE, &label(page)))
            };
            run(&program, Mode::Writing, store).await
        })
    }

    /// Returns how many pages were taken.
    fn fill(&mut self, most: PageNo) -> PageNo {
        let refused = (0..most).step_by(STEP as usize).find(|&first| {
            self.store(first..first + STEP).inspect_err(|it| assert_eq!(*it, Failure::NoSpace)).is_err()
        });
        refused.unwrap_or(most)
    }

    /// Adds to every page's counter, and reads none.
    fn count_up(&mut self) {
        self.count += 1;
        for first in (0..PAGES).step_by(STEP as usize) {
            let added = self.world.perform(self.peer, async move |program| {
                let add = async |it: &mut _| {
                    (first..first + STEP)
                        .try_for_each(|page| holdfast_client::Try::add(it, page * PAGE + 8, 1))
                };
                run(&program, Mode::Writing, add).await
            });
            assert_eq!(added, Ok(()));
        }
    }

    fn assert_whole(&mut self, pages: Range<PageNo>) {
        for page in pages {
            let words = read(&mut self.world, self.peer, [page * PAGE, page * PAGE + 8]);
            assert_eq!(words, Ok([u64::from_le_bytes(label(page)), self.count]), "page {page}");
        }
    }

    fn warm_pages(&self, node: NodeId) -> u64 {
        let node = self.world.node(node).unwrap();
        let pages: u64 = node.status(false).replicas.iter().map(|replica| replica.pages).sum();
        pages.saturating_sub(node.cold_pages())
    }

    fn assert_within_memory(&self) {
        for node in self.world.nodes() {
            assert!(self.warm_pages(node) <= WARM_PAGES, "n{node} has {} warm", self.warm_pages(node));
        }
    }

    fn assert_never_cold(&mut self) {
        let taken = self.fill(PAGES);
        assert!((WARM_PAGES - 2 * STEP..=WARM_PAGES).contains(&taken), "{taken}");
        self.world.run_for(2 * SECOND);
        assert!(self.world.nodes().all(|node| self.world.node(node).unwrap().cold_pages() == 0));
        self.assert_whole(0..taken);
    }

    fn fold_all(&mut self) {
        for node in self.world.nodes() {
            (0..3).for_each(|home| self.world.ask_for_checkpoint(node, GroupId::Home(home)));
        }
        self.world.run_for(2 * SECOND);
    }

    /// In each checkpoint of the node that has the page.
    fn flip(&self, node: NodeId, page: PageNo) {
        let disk = self.world.disk(node);
        let checkpoints = disk.list().unwrap().into_iter().filter(|(name, _)| name.starts_with("checkpoint"));
        let find = |(name, _): (String, u64)| {
            Some((disk.peek(&name).windows(8).position(|bytes| bytes == label(page))?, name))
        };
        let places = Vec::from_iter(checkpoints.filter_map(find));
        assert!(!places.is_empty(), "n{node} has page {page} in no checkpoint");
        places.iter().for_each(|(at, name)| disk.tamper(name, |bytes| bytes[at + 3] ^= 1));
    }

    fn await_agreement(&mut self) {
        await_whole(&mut self.world);
        self.world.demand_agreement(20 * SECOND);
    }
}

#[test]
fn three_times_the_memory_is_written_and_outlasts_a_power_loss_of_all() {
    let mut scene = Scene::loaded();
    for _ in 0..3 {
        scene.count_up();
        scene.assert_within_memory();
    }
    lose_all_power(&mut scene.world);
    start_all(&mut scene.world, 0..3);
    scene.assert_within_memory();
    scene.await_agreement();
    scene.assert_whole(0..PAGES);
    scene.world.run_for(SECOND);
    scene.assert_within_memory();
}

#[test]
fn nodes_that_replay_while_they_run_stay_within_their_memory() {
    let mut scene = Scene::loaded_with(Setup { replay_step: Some(5 * MILLI), ..setup() });
    for nodes in [2..3, 0..3] {
        nodes.clone().for_each(|node| scene.world.kill(Peer::Node(node), Death::PowerLoss));
        start_all(&mut scene.world, nodes);
        assert!(scene.world.node(2).unwrap().is_replaying());
        scene.count_up();
        scene.await_agreement();
        scene.assert_within_memory();
    }
    scene.assert_whole(0..PAGES);
}

#[test]
fn a_node_is_full_at_five_times_its_memory_and_takes_overwrites_and_frees() {
    let mut scene = Scene::empty(setup());
    let taken = scene.fill(8 * WARM_PAGES);
    assert!((5 * WARM_PAGES - 2 * STEP..6 * WARM_PAGES).contains(&taken), "{taken}");
    scene.count_up();
    let freed = scene.world.perform(scene.peer, async move |program| {
        run(&program, Mode::Writing, async |it| it.zero(PAGES, taken - PAGES)).await
    });
    assert_eq!(freed, Ok(()));
    scene.world.run_for(3 * SECOND);
    assert_eq!(scene.store(taken..taken + STEP), Ok(()));
    assert_eq!(read(&mut scene.world, scene.peer, [PAGES * PAGE, (taken - 1) * PAGE]), Ok([0, 0]));
    scene.assert_whole(0..PAGES);
    scene.await_agreement();
}

#[test]
fn one_try_that_could_never_fit_the_memory_is_refused() {
    let mut scene = Scene::loaded();
    let one_homes_runs = (0..WARM_PAGES / STEP + 1).map(|nth| (60 + 3 * nth) * STEP);
    let pages = Vec::from_iter(one_homes_runs.flat_map(|first| first..first + STEP));
    let stored = scene.world.perform(scene.peer, async move |program| {
        run(&program, Mode::Writing, async |it| pages.iter().try_for_each(|page| it.write(page * PAGE, &[1])))
            .await
    });
    assert_eq!(stored, Err(Failure::NoSpace));
    assert_eq!(scene.store(PAGES..PAGES + STEP), Ok(()));
}

#[test]
fn nothing_is_evicted_where_all_fits() {
    let mut scene = Scene::empty(setup());
    let pages = WARM_PAGES * 9 / 10 / STEP * STEP;
    assert_eq!(scene.fill(pages), pages);
    scene.fold_all();
    scene.assert_whole(0..pages);
    assert!((0..3).all(|node| scene.warm_pages(node) == pages));
    assert!((0..3).all(|node| scene.world.node(node).unwrap().page_faults() == 0));
}

#[test]
fn pages_come_back_once_they_fit() {
    let mut scene = Scene::loaded();
    let kept = 4 * STEP;
    let freed = scene.world.perform(scene.peer, async move |program| {
        run(&program, Mode::Writing, async |it| it.zero(kept, PAGES - kept)).await
    });
    assert_eq!(freed, Ok(()));
    let is_warm = |world: &World| world.nodes().all(|node| world.node(node).unwrap().cold_pages() == 0);
    assert!(scene.world.run_until(10 * SECOND, is_warm));
    scene.assert_whole(0..kept);
}

#[test]
fn disks_of_3000_reads_a_second_get_only_the_data_that_fits_the_memory() {
    let mut scene = Scene::empty(setup());
    (0..3).for_each(|node| scene.world.drive(node).reads_per_s = 3000);
    scene.assert_never_cold();
}

/// A node that starts under load may well measure its disk as slow.
#[test]
fn a_node_that_restarts_with_more_data_than_memory_keeps_its_room_on_a_slow_disk() {
    let mut scene = Scene::loaded();
    scene.world.kill(Peer::Node(2), Death::Killed);
    assert_eq!(scene.store(PAGES..PAGES + STEP), Ok(()));
    scene.world.drive(2).reads_per_s = 3000;
    scene.world.start(2);
    scene.world.run_for(10 * SECOND);
    assert_eq!(scene.store(PAGES + STEP..PAGES + 4 * STEP), Ok(()));
    scene.await_agreement();
    scene.assert_whole(0..PAGES);
}

#[test]
fn a_cold_follower_takes_over_in_time() {
    let mut scene = Scene::loaded();
    scene.count_up();
    let leader = scene.world.leader(GroupId::Home(0)).unwrap();
    (0..3).for_each(|node| scene.world.drive(node).reads_per_s = 16_000);
    scene.world.kill(Peer::Node(leader), Death::PowerLoss);
    let killed_at = scene.world.now();
    scene.assert_whole(0..STEP);
    assert!(scene.world.now() < killed_at + 2 * SECOND);
    scene.assert_whole(0..PAGES);
}

#[test]
fn a_snapshot_sees_cold_pages_as_they_were_through_writes_frees_and_folds() {
    let mut scene = Scene::loaded();
    let (mut reader, _) = open_and_get(&mut scene.world, scene.peer, Mode::ReadOnly, 0);
    scene.count_up();
    let freed = scene.world.perform(scene.peer, async move |program| {
        run(&program, Mode::Writing, async |it| it.zero(0, 6 * STEP)).await
    });
    assert_eq!(freed, Ok(()));
    assert_eq!(scene.store(0..STEP), Ok(()));
    scene.fold_all();
    scene.world.perform(scene.peer, async move |_| {
        for page in 0..PAGES {
            assert_eq!(get(&mut reader, page * PAGE).await, Ok(u64::from_le_bytes(label(page))));
            assert_eq!(get(&mut reader, page * PAGE + 8).await, Ok(0));
        }
    });
}

#[test]
fn an_empty_node_is_refilled_from_cold_peers_within_its_memory() {
    let mut scene = Scene::loaded();
    scene.world.kill(Peer::Node(2), Death::PowerLoss);
    scene.world.drive(2).disk = MemoryDisk::new(1);
    scene.count_up();
    scene.world.start(2);
    scene.count_up();
    let is_whole = scene.world.run_until(20 * SECOND, |world| {
        let node = world.node(2).unwrap();
        let pages: u64 = node.status(false).replicas.iter().map(|replica| replica.pages).sum();
        assert!(pages.saturating_sub(node.cold_pages()) <= WARM_PAGES * 9 / 8);
        world.is_whole()
    });
    assert!(is_whole, "{}", scene.world.describe());
    scene.await_agreement();
    scene.world.kill(Peer::Node(0), Death::PowerLoss);
    scene.assert_whole(0..PAGES);
}

#[test]
fn a_slot_of_cold_pages_moves() {
    let mut scene = Scene::loaded();
    scene.count_up();
    order_move(&mut scene.world, scene.peer, 0, 1);
    assert!(
        scene.world.run_until(10 * SECOND, |world| world.view().is_some_and(|view| view.home_of(0) == 1))
    );
    scene.assert_whole(0..PAGES);
    scene.await_agreement();
}

/// Every node has a bad page in every home, so none can lead until they have mended each other.
#[test]
fn cold_pages_that_rot_on_every_disk_are_repaired_and_never_read_wrongly() {
    let mut scene = Scene::loaded();
    scene.fold_all();
    scene.count_up();
    for node in 0..3 {
        (0..3).for_each(|home| scene.flip(node, home * STEP + u64::from(node)));
    }
    lose_all_power(&mut scene.world);
    start_all(&mut scene.world, 0..3);
    scene.await_agreement();
    scene.assert_whole(0..PAGES);
}

#[test]
fn a_cold_page_that_rots_under_its_leader_is_served_by_another_and_repaired() {
    let mut scene = Scene::loaded();
    scene.fold_all();
    let leader = scene.world.leader(GroupId::Home(0)).unwrap();
    scene.world.evict_unwritten_pages();
    scene.flip(leader, 1);
    let process = scene.world.node(leader).unwrap().status(false).process;
    let began_at = scene.world.now();
    scene.assert_whole(1..2);
    assert!(scene.world.now() < began_at + 2 * SECOND);
    let is_sound = |world: &World| inspect(world.disk(leader).copy()).unwrap().is_sound();
    scene.world.run_for(100 * MILLI);
    assert!(scene.world.run_until(20 * SECOND, |world| world.is_whole() && is_sound(world)));
    scene.assert_whole(0..PAGES);
    assert_eq!(scene.world.node(leader).unwrap().status(false).process, process, "the node has restarted");
}

/// A block of the disk holds parts of two pages.
#[test]
fn two_cold_pages_that_rot_under_their_leader_restart_no_node() {
    let mut scene = Scene::loaded();
    scene.fold_all();
    let leader = scene.world.leader(GroupId::Home(0)).unwrap();
    scene.world.evict_unwritten_pages();
    (1..3).for_each(|page| scene.flip(leader, page));
    let process_of = |world: &World| world.node(leader).unwrap().status(false).process;
    let process = process_of(&scene.world);
    scene.assert_whole(1..2);
    scene.world.run_for(5 * SECOND);
    scene.await_agreement();
    scene.assert_whole(0..PAGES);
    assert_eq!(process_of(&scene.world), process, "the node has restarted");
}

/// The fold of each node meets its own bad page, with none of them stopped.
#[test]
fn cold_pages_that_rot_under_all_running_nodes_are_repaired_and_never_read_wrongly() {
    let mut scene = Scene::loaded();
    scene.fold_all();
    scene.world.evict_unwritten_pages();
    (0..3).for_each(|node| scene.flip(node, u64::from(node)));
    scene.count_up();
    scene.fold_all();
    scene.await_agreement();
    scene.assert_whole(0..PAGES);
}

#[test]
fn cold_followers_answer_comparisons() {
    let mut scene = Scene::loaded();
    scene.count_up();
    scene.world.kill(Peer::Node(2), Death::PowerLoss);
    scene.world.run_for(2 * SECOND);
    let passes = |world: &World| status_of(world, 0).comparisons;
    let before = passes(&scene.world);
    assert!(scene.world.run_until(20 * SECOND, |world| passes(world) >= before + 3));
}

/// Node 2 votes, and its replay stands still while three times its memory is written over.
fn overwrite_during_replay() -> Scene {
    let mut scene = Scene::loaded_with(Setup { replay_step: Some(5 * MILLI), ..setup() });
    scene.fold_all();
    // A start may use half of the budget for pages too.
    let budget_bytes = std::mem::replace(&mut scene.world.setup.memory_budget_bytes, 256 << 10);
    scene.world.setup.memory_limit_bytes -= (budget_bytes - (256 << 10)) as u64;
    scene.world.kill(Peer::Node(2), Death::Killed);
    scene.world.drive(2).stalls_replay = true;
    scene.world.start(2);
    assert!(scene.world.run_until(2 * SECOND, |it| it.node(2).unwrap().replaying_voters().count() == 4));
    for page in 0..PAGES {
        let written = scene.world.perform(scene.peer, async move |program| {
            let rest = [page as u8 | 1; PAGE_BYTES - 16];
            let write = async |it: &mut _| holdfast_client::Try::write(it, page * PAGE + 16, &rest);
            run(&program, Mode::Writing, write).await
        });
        assert_eq!(written, Ok(()));
    }
    scene
}

#[test]
fn a_second_death_stops_nothing_late_in_a_cold_nodes_replay() {
    let mut scene = overwrite_during_replay();
    scene.world.kill(Peer::Node(0), Death::Killed);
    assert_eq!(scene.store(0..STEP), Ok(()), "the homes wait");
}

#[test]
fn a_node_replays_more_changes_than_its_memory_holds() {
    let mut scene = overwrite_during_replay();
    scene.world.drive(2).stalls_replay = false;
    scene.await_agreement();
    scene.assert_within_memory();
    scene.assert_whole(0..PAGES);
}

fn checkpoint_files(world: &World, node: NodeId) -> usize {
    world.disk(node).list().unwrap().iter().filter(|(name, _)| name.starts_with("checkpoint")).count()
}

/// The newest writes are only in the log of node 2, which must start, and replay first.
#[test]
fn a_start_that_replays_first_spills_too_and_leaves_no_spill_behind() {
    let mut scene = overwrite_during_replay();
    let files = checkpoint_files(&scene.world, 2);
    scene.world.kill(Peer::Node(2), Death::PowerLoss);
    scene.world.drive(2).stalls_replay = false;
    scene.world.drive(2).replays_first = true;
    scene.world.start(2);
    assert!(checkpoint_files(&scene.world, 2) > files);
    scene.await_agreement();
    scene.assert_within_memory();
    // One may be kept as a spare.
    assert!(scene.world.run_until(10 * SECOND, |world| checkpoint_files(world, 2) <= files + 1));
    scene.world.kill(Peer::Node(0), Death::PowerLoss);
    scene.assert_whole(0..PAGES);
}

#[test]
fn a_start_that_finds_no_room_for_a_spill_says_so_and_loses_nothing() {
    let mut scene = overwrite_during_replay();
    scene.world.kill(Peer::Node(2), Death::PowerLoss);
    scene.world.drive(2).stalls_replay = false;
    scene.world.drive(2).replays_first = true;
    scene.world.disk(2).set_capacity(0);
    assert!(scene.world.try_start(2).expect_err("it has started").has_spill_failed);
    scene.world.disk(2).set_capacity(1 << 30);
    scene.world.start(2);
    scene.await_agreement();
    scene.world.kill(Peer::Node(0), Death::PowerLoss);
    scene.assert_whole(0..PAGES);
}

#[test]
fn a_node_that_loses_power_again_and_again_in_mid_spill_loses_nothing() {
    let mut scene = overwrite_during_replay();
    let files = checkpoint_files(&scene.world, 2);
    scene.world.drive(2).stalls_replay = false;
    for more_files in 1..3 {
        assert!(scene.world.run_until(20 * SECOND, |world| checkpoint_files(world, 2) >= files + more_files));
        assert!(scene.world.node(2).unwrap().is_replaying());
        scene.world.kill(Peer::Node(2), Death::PowerLoss);
        scene.world.start(2);
    }
    scene.await_agreement();
    scene.assert_whole(0..PAGES);
}

/// The entries that it has missed lead through more pages than its memory holds.
#[test]
fn a_cold_node_that_has_missed_entries_votes_before_it_has_replayed_any_page() {
    let mut scene = Scene::empty(Setup { replay_step: Some(5 * MILLI), ..setup() });
    assert_eq!(scene.fill(4 * WARM_PAGES), 4 * WARM_PAGES);
    scene.fold_all();
    scene.world.kill(Peer::Node(2), Death::Killed);
    scene.count_up();
    scene.world.drive(2).stalls_replay = true;
    scene.world.start(2);
    assert!(scene.world.run_until(2 * SECOND, |it| it.node(2).unwrap().replaying_voters().count() == 4));
    scene.world.kill(Peer::Node(0), Death::Killed);
    let killed_at = scene.world.now();
    assert_eq!(scene.store(0..3 * STEP), Ok(()));
    assert!(scene.world.now() < killed_at + 2 * SECOND);
}

#[test]
fn a_leader_that_returns_is_warm_before_it_gets_its_home_back() {
    // It warms four pages at a time, which takes 13 s. A disk that was any slower would not be given a home.
    let mut scene = Scene::empty(Setup { chunk_bytes: 4 << 10, ..setup() });
    let pages = 2 * WARM_PAGES / 48 * 48;
    assert_eq!(scene.fill(pages), pages);
    scene.fold_all();
    let leader = scene.world.leader(GroupId::Home(0)).unwrap();
    scene.world.kill(Peer::Node(leader), Death::Killed);
    scene.world.run_for(SECOND);
    scene.world.drive(leader).read_delay = 400 * MILLI;
    scene.world.start(leader);
    assert!(scene.world.run_until(120 * SECOND, |world| world.leader(GroupId::Home(0)) == Some(leader)));
    assert!(scene.warm_pages(leader) >= pages / 3 * 15 / 16, "{} are warm", scene.warm_pages(leader));
}
