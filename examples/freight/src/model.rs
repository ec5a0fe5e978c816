//! What the solver keeps in the space: ordinary structs that point to each other.
//!
//! Every shipment is in the queue once, under the time at which it is next due to be reconsidered. It is
//! either waiting, or has one [`Stop`] on one truck's route. Whatever a section needs in order to choose
//! its next reads is stored beside the pointer that leads there, which saves it a round trip each time.

use anyhow::{Context, ensure};
use holdfast::collections::{Array, Map, ShardedQueue};
use holdfast::{Ptr, Space};
use holdfast_bench::runner::look;

use crate::roads::{Point, Roads};

/// The root that holds the [`World`].
pub const ROOT: &str = "freight";
/// The root under which the parts of a benchmark's run meet.
pub const BENCH_ROOT: &str = "freight/bench";
/// The most stops on one truck's route.
pub const MAX_VISITS: usize = 14;
/// How many of the nearest trucks a shipment remembers.
pub const OFFERS: usize = 4;
/// How many edges a shipment books: the streets in which its truck pulls up.
pub const WAY_EDGES: usize = 4;

holdfast::plain! {
    /// Handles only. None of it changes after loading, so each process reads it once.
    pub struct World {
        /// The graph that searches read.
        pub roads: Roads,
        /// One for each of the roads' arcs.
        pub edges: Array<Edge>,
        /// Each is based at a node of its own.
        pub trucks: Array<Truck>,
        /// All of them, waiting or on a route.
        pub shipments: Array<Shipment>,
        /// Every shipment once, under the time at which it is next reconsidered.
        pub due: ShardedQueue<Ptr<Shipment>>,
        /// For each process that ever dispatched, a tally for each of its threads.
        pub crews: Map<u64, Array<Tally>>,
        /// Loading's steps: 1 when done.
        pub steps: Array<Tally>,
        /// A hash of what it was loaded from.
        pub recipe: u64,
    }

    /// A counter on a line of its own.
    pub struct Tally {
        /// Signed, so that sections can add to it without reading it.
        pub count: i64,
        /// Fills the line, so that neighbours never conflict.
        pub padding: [u64; 7],
    }

    /// What dispatch knows of one arc. It lies apart from the graph, so that bookings leave that cached.
    #[derive(Debug, PartialEq, Eq)]
    pub struct Edge {
        /// The travel time on an empty road.
        pub free_time: u32,
        /// The shipments that have booked it, and their weight.
        pub bookings: u32,
        /// Of all those shipments together.
        pub weight: u64,
    }

    /// A vehicle and its route, which starts and ends at its yard.
    pub struct Truck {
        /// Where it is based.
        pub yard: Point,
        /// The node of the graph there.
        pub yard_node: u32,
        /// The most weight that it can carry.
        pub capacity: u32,
        /// The weight of the shipments on its route.
        pub load: u32,
        /// How many of `visits` are in use.
        pub visit_count: u32,
        /// Of the round trip from the yard, in straight lines.
        pub length: i64,
        /// The route in order, and then unused places.
        pub visits: [Visit; MAX_VISITS],
    }

    /// One place on a truck's route.
    #[derive(Default)]
    pub struct Visit {
        /// Says which shipment is served there.
        pub stop: Ptr<Stop>,
        /// The shipment's position, kept here so that measuring a route follows no pointer.
        pub at: Point,
    }

    /// Allocated when a shipment goes on a route, and freed when it comes off.
    #[derive(Debug, PartialEq, Eq)]
    pub struct Stop {
        /// The shipment, which points back here.
        pub shipment: Ptr<Shipment>,
        /// The truck whose route has the visit.
        pub truck: Ptr<Truck>,
    }

    /// A truck that could take a shipment, as a search found it.
    #[derive(Default)]
    pub struct Offer {
        /// Null if this is no offer.
        pub truck: Ptr<Truck>,
        /// The travel time between the shipment and the truck's yard, when the search was made.
        pub time: u32,
        /// How many of `way` are in use.
        pub way_len: u32,
        /// The numbers of the edges to book.
        pub way: [u32; WAY_EDGES],
    }

    /// A load that needs a truck, and that is reconsidered again and again.
    pub struct Shipment {
        /// The node of the graph at which it is picked up.
        pub node: u32,
        /// How much of a truck's capacity it takes.
        pub weight: u32,
        /// That node's position.
        pub at: Point,
        /// Its priority in the queue, which each dispatch raises by `period`.
        pub due: u64,
        /// How much later it is due after each dispatch.
        pub period: u64,
        /// How often it has been dispatched. The verification compares these with the crews' tallies.
        pub dispatches: i64,
        /// Null while it waits.
        pub stop: Ptr<Stop>,
        /// The offer that it took, or none.
        pub booked: Offer,
        /// The nearest trucks at the last search.
        pub offers: [Offer; OFFERS],
        /// Fills it up to whole lines, so that neighbours never conflict.
        pub padding: [u64; 6],
    }
}

impl World {
    /// The world that `freight load` put into the space.
    pub fn open(space: &Space) -> anyhow::Result<World> {
        let world =
            look(space, |section| section.root::<World>(ROOT)?.map(|ptr| section.load(ptr)).transpose())?;
        let world = world.context("this space holds no roads yet: run `freight load`")?;
        let loaded = look(space, |section| world.steps.to_vec(section))?.iter().all(|step| step.count != 0);
        ensure!(loaded, "loading has not finished: run the same `freight load` again, and it carries on");
        Ok(world)
    }
}

impl Offer {
    /// The edges that taking the offer would book.
    pub fn way(&self) -> &[u32] {
        &self.way[..WAY_EDGES.min(self.way_len as usize)]
    }
}

impl Truck {
    /// The route, in order.
    pub fn visits(&self) -> &[Visit] {
        &self.visits[..MAX_VISITS.min(self.visit_count as usize)]
    }

    /// The place on the route where a visit to `at` adds least, and what it adds. `None` if it does not fit.
    pub fn cheapest_place(&self, at: Point, weight: u32) -> Option<(usize, i64)> {
        let fits = self.visits().len() < MAX_VISITS && self.load + weight <= self.capacity;
        let detours = self.legs().map(|(from, to)| from.distance(at) + at.distance(to) - from.distance(to));
        detours.enumerate().min_by_key(|&(_, detour)| detour).filter(|_| fits)
    }

    /// Inserts a visit, and updates the load and the length. [`Truck::cheapest_place`] says whether it fits.
    pub fn add_visit(&mut self, place: usize, visit: Visit, weight: u32) {
        self.visits.copy_within(place..self.visit_count as usize, place + 1);
        self.visits[place] = visit;
        self.visit_count += 1;
        self.load += weight;
        self.length = self.measure();
    }

    /// Says whether the stop was on the route.
    pub fn drop_visit(&mut self, stop: Ptr<Stop>, weight: u32) -> bool {
        let Some(place) = self.visits().iter().position(|visit| visit.stop == stop) else { return false };
        self.visits.copy_within(place + 1..self.visit_count as usize, place);
        self.visit_count -= 1;
        self.load -= weight;
        self.length = self.measure();
        true
    }

    /// Works out afresh what [`Truck::length`] should be.
    pub fn measure(&self) -> i64 {
        self.legs().map(|(from, to)| from.distance(to)).sum()
    }

    fn legs(&self) -> impl Iterator<Item = (Point, Point)> {
        let visits = self.visits().iter().map(|visit| visit.at);
        [self.yard].into_iter().chain(visits.clone()).zip(visits.chain([self.yard]))
    }
}
