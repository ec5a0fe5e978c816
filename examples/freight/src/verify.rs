//! Walking everything in one snapshot, which may be taken while workers run.
//!
//! [`Snapshot::take`] copies the world out in one read-only section, following no pointer that the heap does
//! not vouch for. [`Snapshot::problems`] then judges the copy, without the cluster.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::fmt;

use anyhow::Result;
use holdfast::collections::Array;
use holdfast::{Addr, Allocation, Plain, Ptr, Section, Space};
use holdfast_bench::runner::look;

use crate::cvrp;
use crate::model::{BENCH_ROOT, Edge, ROOT, Shipment, Stop, Truck, World};
use crate::roads::Roads;

/// A check that fails in many places reports this many.
const MAX_EXAMPLES: usize = 5;

/// The solver's whole state at one moment, in this process's memory.
#[derive(Clone)]
pub struct Snapshot {
    /// The handles by which the rest was found.
    pub world: World,
    /// In the order of the world's array.
    pub trucks: Vec<Truck>,
    /// In the order of the world's array.
    pub shipments: Vec<Shipment>,
    /// In the order of the world's array.
    pub edges: Vec<Edge>,
    /// Every entry, waiting or claimed, with its priority.
    pub queue: Vec<(u64, Ptr<Shipment>)>,
    /// The stops on the trucks' routes, save any that are not allocated.
    pub stops: HashMap<Ptr<Stop>, Stop>,
    /// Each crew's committed dispatches, by thread.
    pub crews: BTreeMap<u64, Vec<i64>>,
    /// Whether the arcs' times summed to their total.
    pub times_add_up: bool,
    /// What the heap says is allocated.
    pub allocated: BTreeSet<Addr>,
    /// What the solver points to, and so should be.
    pub reachable: Vec<Addr>,
    /// Whether another program has a root here, whose memory would look leaked.
    pub is_shared: bool,
}

impl Snapshot {
    /// Reads everything in one read-only section, so that workers need not stop.
    pub fn take(space: &Space) -> Result<Snapshot> {
        let world = World::open(space)?;
        look(space, |section| Snapshot::read(section, world))
    }

    fn read(section: &mut Section, world: World) -> holdfast::Result<Snapshot> {
        let allocated: BTreeSet<Addr> =
            section.allocations()?.iter().map(|&Allocation { addr, .. }| addr).collect();
        let trucks = world.trucks.to_vec(section)?;
        let visited: Vec<Ptr<Stop>> = trucks.iter().flat_map(Truck::visits).map(|visit| visit.stop).collect();
        let live = visited.iter().copied().filter(|stop| allocated.contains(&stop.addr()));
        // Stops lie close together, and one fetch of a page is cheaper than one for each stop on it.
        let pages: BTreeSet<u64> =
            live.clone().map(|stop| stop.addr().0 / holdfast::PAGE_BYTES as u64).collect();
        let page_range = |page| (Addr(page * holdfast::PAGE_BYTES as u64), holdfast::PAGE_BYTES);
        section.prefetch(&pages.into_iter().map(page_range).collect::<Vec<_>>())?;
        let stops = live.map(|stop| Ok((stop, section.load(stop)?))).collect::<holdfast::Result<_>>()?;

        let Roads { junctions, arcs, points, total_time } = world.roads;
        let mut reachable = vec![junctions.addr(), arcs.addr(), points.addr(), total_time.addr()];
        reachable.extend([
            world.edges.addr(),
            world.trucks.addr(),
            world.shipments.addr(),
            world.steps.addr(),
        ]);
        reachable.extend(visited.iter().map(|stop| stop.addr()));
        reachable.extend(world.due.allocations(section)?);
        reachable.extend(world.crews.allocations(section)?);
        let mut crews = BTreeMap::new();
        for (crew, tallies) in world.crews.entries(section)? {
            reachable.push(tallies.addr());
            crews.insert(crew, tallies.to_vec(section)?.iter().map(|tally| tally.count).collect());
        }
        let mut is_shared = false;
        for (name, addr) in section.roots()? {
            reachable.push(addr);
            if name.starts_with(cvrp::ROOT_PREFIX.as_bytes()) {
                reachable.extend(section.load(Ptr::<cvrp::Plan>::at(addr))?.allocations(section)?);
            } else if name == BENCH_ROOT.as_bytes() {
                reachable.extend(holdfast_bench::team::Directory::allocations(section, addr)?);
            } else if name != ROOT.as_bytes() {
                reachable.pop();
                is_shared = true;
            }
        }
        let (shipments, edges) = (world.shipments.to_vec(section)?, world.edges.to_vec(section)?);
        let queue = [world.due.entries(section)?, world.due.claimed(section)?].concat();
        let times_add_up = world.roads.adds_up(section)?;
        Ok(Snapshot {
            world,
            trucks,
            shipments,
            edges,
            queue,
            stops,
            crews,
            times_add_up,
            allocated,
            reachable,
            is_shared,
        })
    }

    /// All that is wrong, in words.
    pub fn problems(&self) -> Vec<String> {
        let checks = [
            self.check_queue(),
            self.check_exact_order(),
            self.check_routes(),
            self.check_edges(),
            self.check_heap(),
            self.check_sums(),
        ];
        checks.into_iter().flat_map(|problems| problems.into_iter().take(MAX_EXAMPLES)).collect()
    }

    /// How many dispatches have committed, by the shipments' own counts.
    pub fn dispatches(&self) -> i64 {
        self.shipments.iter().map(|shipment| shipment.dispatches).sum()
    }

    /// The shipment that a pointer points to, if it is one.
    pub fn shipment(&self, ptr: Ptr<Shipment>) -> Option<&Shipment> {
        index_of(&self.world.shipments, ptr).map(|index| &self.shipments[index])
    }

    /// The walk of the queue has checked its links and its order.
    fn check_queue(&self) -> Vec<String> {
        let (mut problems, mut times_queued) = (Vec::new(), vec![0; self.shipments.len()]);
        for &(due, ptr) in &self.queue {
            match index_of(&self.world.shipments, ptr) {
                Some(index) if self.shipments[index].due == due => times_queued[index] += 1,
                Some(index) => problems.push(format!("shipment {index} is queued under the wrong time")),
                None => problems.push(format!("the queue holds {ptr:?}, which is no shipment")),
            }
        }
        let wrong = times_queued.into_iter().enumerate().filter(|&(_, times)| times != 1);
        problems
            .extend(wrong.map(|(index, times)| format!("shipment {index} is in the queue {times} times")));
        problems
    }

    /// Times only rise, so an exact queue has never given out a shipment that was due later than one that still waits.
    fn check_exact_order(&self) -> Vec<String> {
        let is_exact = self.world.due.shard_count() == 1;
        let next_due = self.shipments.iter().map(|shipment| shipment.due).min().unwrap_or_default();
        let went_early = |shipment: &Shipment| {
            is_exact && shipment.dispatches > 0 && shipment.due.saturating_sub(shipment.period) > next_due
        };
        let early = self.shipments.iter().enumerate().filter(|(_, shipment)| went_early(shipment));
        early.map(|(index, _)| format!("shipment {index} was dispatched before its turn")).collect()
    }

    fn check_routes(&self) -> Vec<String> {
        let (mut problems, mut times_visited) = (Vec::new(), vec![0; self.shipments.len()]);
        for (number, truck) in self.trucks.iter().enumerate() {
            let mut load = 0;
            for visit in truck.visits() {
                let stop = self
                    .stops
                    .get(&visit.stop)
                    .filter(|stop| index_of(&self.world.trucks, stop.truck) == Some(number));
                let linked =
                    stop.and_then(|stop| Some((stop, index_of(&self.world.shipments, stop.shipment)?)));
                let linked = linked.filter(|&(stop, index)| {
                    let shipment = &self.shipments[index];
                    (shipment.stop, shipment.booked.truck, shipment.at) == (visit.stop, stop.truck, visit.at)
                });
                let Some((_, index)) = linked else {
                    problems.push(format!(
                        "truck {number} has a stop, {:?}, that does not lead back to it",
                        visit.stop
                    ));
                    continue;
                };
                times_visited[index] += 1;
                load += self.shipments[index].weight;
            }
            let sound = truck.visit_count as usize == truck.visits().len() && truck.length == truck.measure();
            if !sound || truck.load != load || load > truck.capacity {
                problems.push(format!("truck {number}'s load or length does not match its stops"));
            }
        }
        for (index, (shipment, times)) in self.shipments.iter().zip(times_visited).enumerate() {
            if times != u32::from(!shipment.stop.is_null()) {
                problems
                    .push(format!("shipment {index}, with stop {:?}, is on {times} routes", shipment.stop));
            }
            let dangles =
                |truck: Ptr<Truck>| !truck.is_null() && index_of(&self.world.trucks, truck).is_none();
            if shipment.offers.iter().any(|offer| dangles(offer.truck)) {
                problems.push(format!("shipment {index} has an offer from something that is no truck"));
            }
        }
        problems
    }

    fn check_edges(&self) -> Vec<String> {
        let mut expected = vec![(0, 0); self.edges.len()];
        for shipment in &self.shipments {
            for &edge in shipment.booked.way() {
                let Some((bookings, weight)) = expected.get_mut(edge as usize) else {
                    return vec![format!("a shipment has booked edge {edge}, which does not exist")];
                };
                *bookings += 1;
                *weight += u64::from(shipment.weight);
            }
        }
        let wrong = (0..self.edges.len())
            .filter(|&edge| (self.edges[edge].bookings, self.edges[edge].weight) != expected[edge]);
        wrong.map(|edge| format!("edge {edge}'s bookings do not match the shipments'")).collect()
    }

    fn check_heap(&self) -> Vec<String> {
        let (mut problems, mut unreached) = (Vec::new(), self.allocated.clone());
        let dangling = self.reachable.iter().filter(|addr| !unreached.remove(addr));
        problems
            .extend(dangling.map(|addr| format!("{addr} is in use, but is not allocated or is used twice")));
        if !self.is_shared {
            problems.extend(unreached.iter().map(|addr| format!("{addr} has leaked")));
        }
        problems
    }

    fn check_sums(&self) -> Vec<String> {
        let (tallied, dispatches) = (self.crews.values().flatten().sum::<i64>(), self.dispatches());
        let counts = (tallied != dispatches)
            .then(|| format!("workers tallied {tallied} dispatches, but shipments count {dispatches}"));
        let times =
            (!self.times_add_up).then(|| "the roads' travel times do not add up to their total".into());
        counts.into_iter().chain(times).collect()
    }
}

fn index_of<T: Plain>(array: &Array<T>, ptr: Ptr<T>) -> Option<usize> {
    let index = ptr.addr().0.checked_sub(array.addr().0)? as usize / size_of::<T>();
    (array.at(index).ok()? == ptr).then_some(index)
}

/// What was checked. It is true only if there are no problems.
impl fmt::Display for Snapshot {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (shipments, placed) = (self.shipments.len(), self.stops.len());
        writeln!(
            out,
            "{shipments} shipments, each queued once: {placed} on one route each, {} waiting",
            shipments - placed
        )?;
        writeln!(out, "{} trucks and {} edges agree with them", self.trucks.len(), self.edges.len())?;
        writeln!(out, "{} dispatches, each counted once by a shipment and by a worker", self.dispatches())?;
        let leaks =
            if self.is_shared { "leaks not checked, since other programs use this space" } else { "no leak" };
        write!(out, "{} allocations: no dangling pointer, {leaks}", self.allocated.len())
    }
}
