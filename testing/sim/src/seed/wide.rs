//! Storms that ordinary seeds seldom draw: three or four homes, slots that move again and again, warm caches, pages
//! that are read often and written seldom, and readers that outlast a failover.

use holdfast_checker::Shape;
use holdfast_wire::Layout;
use rand::Rng;
use rand::rngs::SmallRng;

use super::nemesis::Fault;
use crate::load::Load;
use crate::world::Mover;
use crate::{MILLI, SECOND, Setup, spread};

pub const FAULTS: [Fault; 8] = [
    Fault::Sleeper,
    Fault::Sleeper,
    Fault::Zombie,
    Fault::Resets,
    Fault::LateLinks,
    Fault::Aftershock,
    Fault::UnheardFence,
    Fault::Wanderer,
];

pub fn redraw(setup: &mut Setup, load: &mut Load, nodes: Option<u32>, rng: &mut SmallRng) {
    let replicas = [1, 2, 3, 3, 3, 3, 3, 5][rng.random_range(0..8)];
    let nodes = nodes.unwrap_or_else(|| replicas + rng.random_range(0..=4));
    let layout = Setup::new(nodes, rng.random_range(2..=4), replicas).layout;
    setup.layout = Layout { timing: setup.layout.timing.clone(), ..layout };
    setup.latency = spread(rng, 50, 4 * MILLI);
    setup.disk_latency = spread(rng, 100, 4 * MILLI);
    setup.cache_bytes = [64 << 10, 1 << 20, 1 << 20][rng.random_range(0..3)];
    setup.ceiling_step = [setup.ceiling_step, 1 << 20][rng.random_range(0..2)];
    setup.shares_cache = rng.random_ratio(1, 3);
    if rng.random_ratio(1, 4) {
        setup.age_step = Some(std::time::Duration::from_millis(spread(rng, 100, 800)));
    }

    let pages = rng.random_range(2..=8);
    load.shape = Shape::new(spread(rng, 1, 24) as u32, rng.random_range(0..4), pages).with_quiet(pages / 2);
    load.threads = rng.random_range(2..=4);
    load.readers = [0.3, 0.6, 0.9][rng.random_range(0..3)];
    load.dawdling = [200 * MILLI, 2 * SECOND, 6 * SECOND][rng.random_range(0..3)];
    load.dawdlers = [3, 8, 20][rng.random_range(0..3)];
    load.backups = rng.random();
    load.bells = rng.random();
    load.scribblers = rng.random_range(0..=2);
}

pub fn draw_mover(seed: u64, rng: &mut SmallRng) -> Option<Mover> {
    let share = [0.05, 0.2, 0.5][rng.random_range(0..3)];
    rng.random_ratio(2, 3).then(|| Mover::new(seed, share))
}
