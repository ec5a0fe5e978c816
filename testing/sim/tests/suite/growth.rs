//! Making the space larger, while programs and the root's leaders fail.

use std::sync::Arc;

use holdfast_client::Shared;
use holdfast_sim::world::Death;
use holdfast_sim::{SECOND, Setup, World};
use holdfast_wire::levels::{Level, Levels};
use holdfast_wire::view::orders::Step;
use holdfast_wire::view::size::Stage;
use holdfast_wire::{GroupId, Peer};

use crate::stage::*;

const FOUNDED: u64 = 1 << 40;
const GROWN: u64 = 3 << 40;

fn shared_of(world: &mut World, peer: Peer) -> Arc<Shared> {
    world.perform(peer, async |program| program.shared())
}

fn order_growth(world: &mut World) {
    let view = world.view().unwrap().clone();
    world.order(&view, vec![Step::Grow(GROWN)]);
}

fn has_grown(world: &World) -> bool {
    world.view().is_some_and(|view| view.size.grown_bytes == GROWN)
}

#[test]
pub fn nobody_allocates_in_the_new_range_until_a_paused_program_is_fenced_and_that_knows_of_it_when_it_is_back()
 {
    let (mut world, a, b) = stage();
    let [awake, sleeper] = [a, b].map(|peer| shared_of(&mut world, peer));
    let epoch = sleeper.epoch().unwrap();
    world.pause(b);
    order_growth(&mut world);
    assert!(world.run_until(10 * SECOND, |_| awake.size.heap_bytes() == GROWN));
    assert!(world.view().unwrap().is_fenced(epoch) && sleeper.size.bytes() == FOUNDED);
    world.resume(b);
    assert!(world.run_until(10 * SECOND, |_| sleeper.epoch().is_some_and(|it| it > epoch)));
    assert_eq!(sleeper.size.bytes(), GROWN);
}

#[test]
fn it_ends_whichever_stage_the_roots_leader_or_every_node_dies_in() {
    for (stage, kills_all) in
        [Stage::Reserve, Stage::Address, Stage::Allocate].into_iter().flat_map(|it| [(it, false), (it, true)])
    {
        let (mut world, a, b) = stage_with(Setup::new(3, 2, 3));
        let programs = [a, b].map(|peer| shared_of(&mut world, peer));
        order_growth(&mut world);
        let is_there =
            |world: &World| world.view().and_then(|it| it.size.growth).is_some_and(|it| it.stage == stage);
        assert!(world.run_until(5 * SECOND, is_there));
        let dying = if kills_all {
            Vec::from_iter(world.nodes())
        } else {
            vec![world.leader(GroupId::Root).unwrap()]
        };
        dying.iter().for_each(|&node| world.kill(Peer::Node(node), Death::PowerLoss));
        start_all(&mut world, dying);
        assert!(world.run_until(20 * SECOND, |world| {
            let is_used = programs.iter().any(|it| it.size.heap_bytes() == GROWN);
            assert!(!is_used || programs.iter().all(|it| it.size.bytes() == GROWN));
            has_grown(world)
        }));
        assert!(programs.iter().all(|it| it.size.heap_bytes() == GROWN));
    }
}

#[test]
fn an_order_to_grow_below_level_3_has_no_effect() {
    let levels = Levels { oldest: Level::SECOND, newest: Level::SECOND };
    let (mut world, ..) = stage_with(Setup { levels, ..Setup::new(3, 2, 3) });
    order_growth(&mut world);
    world.run_for(3 * SECOND);
    assert_eq!(world.view().unwrap().size, Default::default());
}
