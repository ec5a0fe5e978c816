//! The root has a level written only once every node has noted that it is required, and never takes one back.

use holdfast_sim::world::{Death, World};
use holdfast_sim::{SECOND, Setup};
use holdfast_wire::identity::TimelineId;
use holdfast_wire::levels::{InForce, Level, Levels};
use holdfast_wire::view::orders::Step;
use holdfast_wire::{GroupId, Peer};

use crate::stage::*;

fn speaking(oldest: u8, newest: u8) -> Levels {
    Levels { oldest: Level::new(oldest), newest: Level::new(newest) }
}

fn at(written: u8, required: u8) -> InForce {
    InForce { written: Level::new(written), required: Level::new(required) }
}

/// Founded at level 1. X is 1.
fn stage_installing(levels: Levels) -> World {
    let (mut world, a, _) = stage_with(Setup { levels: speaking(1, 1), ..Setup::new(5, 2, 3) });
    write(&mut world, a, X, 1);
    world.setup.levels = levels;
    restart_all(&mut world);
    world
}

fn restart_all(world: &mut World) {
    lose_all_power(world);
    start_all(world, world.nodes());
    await_whole(world);
}

fn require(world: &mut World, level: u8) {
    let view = world.view().unwrap().clone();
    world.order(&view, vec![Step::Require(Level::new(level))]);
    world.run_for(3 * SECOND);
}

fn await_level(world: &mut World, level: InForce) {
    let all_have_it = |world: &World| world.nodes().all(|node| world.note(node).level == level);
    assert!(world.run_until(10 * SECOND, all_have_it), "{}", world.describe());
    await_whole(world);
    assert_eq!(world.view().unwrap().level, level);
}

#[test]
fn a_level_is_raised_only_by_an_order_that_the_root_can_follow() {
    let mut world = stage_installing(speaking(1, 2));
    require(&mut world, 3);
    await_level(&mut world, at(1, 1));
    require(&mut world, 2);
    await_level(&mut world, at(2, 2));
    require(&mut world, 1);
    restart_all(&mut world);
    await_level(&mut world, at(2, 2));
    let program = world.attach();
    assert_eq!(read(&mut world, program, [X]), Ok([1]));
}

#[test]
fn a_level_is_not_written_while_some_node_cannot_note_it() {
    for is_dead in [false, true] {
        let mut world = stage_installing(speaking(1, 2));
        let leader = world.leader(GroupId::Root).unwrap();
        let late = (leader + 1) % 5;
        if is_dead {
            world.kill(Peer::Node(late), Death::PowerLoss);
        }
        world.set_note_stuck(late, !is_dead);
        require(&mut world, 2);
        assert_eq!(world.view().unwrap().level, at(1, 2));
        let program = world.attach();
        write(&mut world, program, X, 2);

        // The order outlasts the leader that took it.
        world.set_note_stuck(late, false);
        restart_all(&mut world);
        await_level(&mut world, at(2, 2));
    }
}

#[test]
fn a_new_cluster_begins_at_the_newest_level() {
    for trusts_disks in [false, true] {
        let (mut world, ..) =
            stage_with(Setup { levels: speaking(2, 3), trusts_disks, ..Setup::new(3, 2, 3) });
        await_level(&mut world, at(3, 3));
        assert_eq!(world.view().unwrap().root.trusts_disks, trusts_disks);
    }
}

#[test]
fn a_stopped_cluster_that_skips_releases_goes_to_the_oldest_level_of_the_new_one() {
    let mut world = stage_installing(speaking(3, 4));
    await_level(&mut world, at(3, 3));
    assert_ne!(world.view().unwrap().timeline, TimelineId::NONE);
}
