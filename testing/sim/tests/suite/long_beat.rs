//! A busy cluster whose nodes and program all share one core.

use std::cell::Cell;
use std::rc::Rc;

use holdfast_client::Mode;
use holdfast_sim::world::Costs;
use holdfast_sim::{SECOND, Setup, World, load};
use holdfast_wire::Peer;
use holdfast_wire::space::LINE_BYTES;

use crate::scale::large;
use crate::stage::{X, Y, await_whole, fail_over, get, put, run};

const NODES: u32 = 3;
const THREADS: u64 = 300;

fn keeps_long_beat(world: &World) -> bool {
    world.nodes().filter_map(|node| world.node(node)).any(|node| !node.shortest_round().is_zero())
}

#[test]
fn a_long_beat_lasts_as_long_as_the_load_and_a_failover_in_it_loses_nothing() {
    let mut setup =
        Setup { rests_after_every_round: false, pause_per_packet: 0, latency: 50, ..large(1, NODES, 2) };
    setup.layout.cells = 0;
    let mut world = World::new(setup, 1);
    await_whole(&mut world);
    let peer = world.attach();
    let processes = Vec::from_iter((0..NODES).map(Peer::Node).chain([peer]));
    world.share_core(&processes, Costs { per_packet: 50, per_kilobyte: 30 });
    let is_over = Rc::new(Cell::new(false));
    let jobs = Vec::from_iter((0..THREADS).map(|thread| {
        let is_over = is_over.clone();
        world.spawn(peer, async move |program| {
            load::join(&program).await;
            let mut count = 0;
            while !is_over.get() {
                let counted = run(&program, Mode::Writing, async |attempt| {
                    for at in [X, Y].map(|first| first + thread * LINE_BYTES as u64) {
                        assert_eq!(get(attempt, at).await?, count);
                        put(attempt, at, count + 1);
                    }
                    Ok(())
                });
                counted.await.expect("no section fails");
                count += 1;
            }
            count
        })
    }));
    for home in 0..2 {
        assert!(world.run_until(5 * SECOND, keeps_long_beat));
        fail_over(&mut world, home);
        world.run_for(2 * SECOND);
    }
    is_over.set(true);
    assert!(jobs.into_iter().all(|job| world.finish(job) > 10));
    assert!(world.run_until(2 * SECOND, |world| !keeps_long_beat(world)));
}
