//! Putting roads, trucks and shipments into the space.
//!
//! One section allocates everything. Steps then fill it, each in a section that also ticks the step off. The
//! content follows from the graph and the seed alone, so a load that was killed carries on where it stopped,
//! and several processes may load at once.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use holdfast::bytemuck::{Zeroable, cast_slice};
use holdfast::collections::{Array, Map, ShardedQueue};
use holdfast::{Plain, Section, Space};
use holdfast_bench::runner::update;
use rand::rngs::StdRng;
use rand::seq::index::sample;
use rand::{Rng, SeedableRng};
use rayon::prelude::*;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::dimacs;
use crate::dispatch::find_offers;
use crate::model::{Edge, ROOT, Shipment, Truck, World};
use crate::roads::{Graph, Point, Roads, total_time};
use crate::search::{Searcher, lay_out};

const STEP_BYTES: usize = 256 << 10;
const STEP_PUSHES: usize = 1024;
const LOADING_THREADS: usize = 8;
const TRUCK_CAPACITY: u32 = 100;
const WEIGHTS: std::ops::RangeInclusive<u32> = 1..=12;
const PERIODS: std::ops::Range<u64> = 500_000..2_000_000;

/// What a world is made from. The same recipe always gives the same world.
#[derive(clap::Args, Clone)]
pub struct Recipe {
    /// The roads: a DIMACS .gr file, gzipped or not
    #[arg(long)]
    pub graph: PathBuf,
    /// Their DIMACS .co file. Without one, positions are estimated from the graph
    #[arg(long)]
    pub coordinates: Option<PathBuf>,
    /// Each is based at a node of its own, so there are at most as many as nodes
    #[arg(long, default_value_t = 65_536, value_parser = clap::value_parser!(u32).range(1..))]
    pub trucks: u32,
    /// How many shipments there are to dispatch
    #[arg(long, default_value_t = 524_288, value_parser = clap::value_parser!(u32).range(1..))]
    pub shipments: u32,
    /// Shards of the queue: about 16 for each thread that will dispatch, or 1 for an exact queue and --calls
    #[arg(long, default_value_t = 16_384)]
    pub shards: u32,
    /// Draws the trucks and the shipments
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
}

/// Loads whatever is not there yet.
pub fn load(space: &Space, recipe: &Recipe) -> Result<World> {
    let mut graph = dimacs::read_graph(&recipe.graph)?;
    let points = match &recipe.coordinates {
        Some(path) => dimacs::read_coordinates(path, graph.junctions.len())?,
        None => lay_out(&graph)?,
    };
    let mut rng = StdRng::seed_from_u64(recipe.seed);
    let trucks = place_trucks(&mut graph, &points, recipe.trucks as usize, &mut rng);
    let numbers = [recipe.trucks.into(), recipe.shipments.into(), recipe.shards.into(), recipe.seed];
    let parts =
        [cast_slice(&graph.junctions), cast_slice(&graph.arcs), cast_slice(&points), cast_slice(&numbers)];
    let hash = parts.into_iter().fold(0, |hash, part| xxh3_64_with_seed(part, hash));

    let world = update(space, |section| {
        let world =
            section.root_or_create(ROOT, |section| allocate(section, recipe, &graph, trucks.len(), hash))?;
        section.load(world)
    })?;
    ensure!(
        world.recipe == hash,
        "this space was loaded from another graph or other settings: use a fresh one"
    );
    if World::open(space).is_ok() {
        return Ok(world);
    }

    let shipments = make_shipments(&graph, &points, &world, &mut rng)?;
    let edges: Vec<Edge> =
        graph.arcs.iter().map(|arc| Edge { free_time: arc.time, ..Edge::zeroed() }).collect();
    let steps: Vec<Step> = (fill(world.roads.junctions, &graph.junctions))
        .chain(fill(world.roads.arcs, &graph.arcs))
        .chain(fill(world.roads.points, &points))
        .chain(fill(world.edges, &edges))
        .chain(fill(world.trucks, &trucks))
        .chain(fill(world.shipments, &shipments))
        .chain(enqueue(&world, &shipments))
        .collect();
    let threads = rayon::ThreadPoolBuilder::new().num_threads(LOADING_THREADS).build()?;
    threads.install(|| {
        steps.par_iter().enumerate().try_for_each(|(index, step)| {
            let done = world.steps.at(index)?.field(|step| &step.count);
            update(space, |section| {
                let was_done = section.update(done, |done| std::mem::replace(done, 1))? == 1;
                if was_done { Ok(()) } else { step(section) }
            })
        })
    })?;
    Ok(world)
}

type Step<'a> = Box<dyn Fn(&mut Section) -> holdfast::Result<()> + Sync + 'a>;

fn allocate(
    section: &mut Section,
    recipe: &Recipe,
    graph: &Graph,
    trucks: usize,
    hash: u64,
) -> holdfast::Result<World> {
    let (nodes, arcs) = (graph.junctions.len(), graph.arcs.len());
    let mut world = World {
        roads: Roads {
            junctions: Array::create(section, nodes)?,
            arcs: Array::create(section, arcs)?,
            points: Array::create(section, nodes)?,
            total_time: section.create(&total_time(&graph.arcs))?,
        },
        edges: Array::create(section, arcs)?,
        trucks: Array::create(section, trucks)?,
        shipments: Array::create(section, recipe.shipments as usize)?,
        due: ShardedQueue::create(section, recipe.shards as usize)?,
        crews: Map::create(section, 0)?,
        steps: Array::zeroed(),
        recipe: hash,
    };
    let Roads { junctions, arcs, points, .. } = world.roads;
    let steps = fill_steps(junctions) + fill_steps(arcs) + fill_steps(points) + fill_steps(world.edges);
    let steps = steps + fill_steps(world.trucks) + fill_steps(world.shipments) + shard_groups(&world).len();
    world.steps = Array::create(section, steps)?;
    Ok(world)
}

/// In the order of their nodes, so that trucks that compete for a shipment tend to share a home.
fn place_trucks(graph: &mut Graph, points: &[Point], count: usize, rng: &mut StdRng) -> Vec<Truck> {
    let mut nodes = sample(rng, points.len(), count.min(points.len())).into_vec();
    nodes.sort_unstable();
    let truck = |(node, number): (usize, u32)| {
        graph.junctions[node].yard = number;
        Truck { yard: points[node], yard_node: node as u32, capacity: TRUCK_CAPACITY, ..Truck::zeroed() }
    };
    nodes.into_iter().zip(1..).map(truck).collect()
}

fn make_shipments(graph: &Graph, points: &[Point], world: &World, rng: &mut StdRng) -> Result<Vec<Shipment>> {
    let shipment = |_| {
        let (node, period) = (rng.random_range(0..points.len()), rng.random_range(PERIODS));
        let (weight, due) = (rng.random_range(WEIGHTS), rng.random_range(0..period));
        Shipment { node: node as u32, at: points[node], weight, due, period, ..Shipment::zeroed() }
    };
    let mut shipments: Vec<Shipment> = (0..world.shipments.len()).map(shipment).collect();
    let share = shipments.len().div_ceil(rayon::current_num_threads());
    shipments.par_chunks_mut(share).try_for_each(|shipments| {
        let mut searcher = Searcher::new(points.len());
        for shipment in shipments {
            shipment.offers = find_offers(&mut searcher, graph, &world.trucks, shipment.node)?;
        }
        anyhow::Ok(())
    })?;
    Ok(shipments)
}

fn fill_steps<T: Plain>(array: Array<T>) -> usize {
    array.len().div_ceil(STEP_BYTES / size_of::<T>())
}

fn fill<T: Plain>(array: Array<T>, elements: &[T]) -> impl Iterator<Item = Step<'_>> {
    let per_step = STEP_BYTES / size_of::<T>();
    let chunks = elements.chunks(per_step).enumerate();
    chunks.map(move |(step, chunk)| {
        Box::new(move |section: &mut _| array.write(section, step * per_step, chunk)) as _
    })
}

/// The shards that each step fills.
fn shard_groups(world: &World) -> Vec<std::ops::Range<usize>> {
    let shards = world.due.shard_count();
    let per_step = (STEP_PUSHES * shards / world.shipments.len()).max(1);
    (0..shards).step_by(per_step).map(|first| first..shards.min(first + per_step)).collect()
}

fn enqueue<'a>(world: &'a World, shipments: &'a [Shipment]) -> impl Iterator<Item = Step<'a>> {
    shard_groups(world).into_iter().map(move |shards| {
        Box::new(move |section: &mut _| {
            for shard in shards.clone() {
                let queue = world.due.shard(shard)?;
                for index in (shard..shipments.len()).step_by(world.due.shard_count()) {
                    queue.push(section, shipments[index].due, &world.shipments.at(index)?)?;
                }
            }
            Ok(())
        }) as _
    })
}
