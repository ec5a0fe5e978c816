//! Improving a CVRPLIB instance by parallel local search, with the routes in the space.
//!
//! A thread reads a few routes that pass near one customer, improves them in its own memory, and then swaps
//! them in with one short section, unless another thread has changed one meanwhile. The space so holds a
//! feasible solution at every moment, whoever is killed, and its cost only falls.

mod improve;
mod instance;
mod vrp_file;

use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::{Result, ensure};
use holdfast::bytemuck::cast_slice;
use holdfast::collections::Array;
use holdfast::{Addr, Ptr, Section, Space};
use holdfast_bench::runner::{look, update};
pub use instance::{Instance, Route};
use rand::Rng;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Each instance's root is this and a hash of the instance.
pub const ROOT_PREFIX: &str = "freight/cvrp/";
/// A thread takes on routes until they have about this many customers, and at least two.
const CUSTOMERS_PER_STEP: usize = 50;
const NEIGHBOURS: usize = 200;
const ROUNDS_PER_STEP: u32 = 2_000;

holdfast::plain! {
    /// The routes that all processes improve together, as they lie in the space.
    pub struct Plan {
        /// More than the routes need: the spare ones are empty.
        vehicles: Array<Vehicle>,
        /// For each customer, the vehicle that serves it.
        vehicle_of: Array<u32>,
    }

    struct Vehicle {
        /// Allocated anew whenever the route changes.
        route: Array<u32>,
        /// How often it has changed.
        version: u64,
        padding: [u64; 3],
    }
}

/// Some vehicles as one snapshot had them.
struct Taken {
    vehicles: Vec<(Ptr<Vehicle>, u32, u64)>,
    routes: Vec<Route>,
}

impl Plan {
    /// The plan that the space holds for this instance, or else a first one.
    pub fn open(space: &Space, instance: &Instance) -> Result<Plan> {
        let root = format!(
            "{ROOT_PREFIX}{:016x}",
            xxh3_64_with_seed(cast_slice(&instance.sites), instance.capacity)
        );
        update(space, |section| {
            let plan = section.root_or_create(&root, |section| Plan::create(section, instance))?;
            section.load(plan)
        })
    }

    fn create(section: &mut Section, instance: &Instance) -> holdfast::Result<Plan> {
        let mut routes = improve::sweep(instance);
        routes.resize(routes.len() * 5 / 4 + 2, Route::new());
        let (mut vehicles, mut vehicle_of) = (Vec::new(), vec![0; instance.sites.len()]);
        for (route, number) in routes.iter().zip(0..) {
            vehicles.push(Vehicle { route: Array::from_slice(section, route)?, version: 0, padding: [0; 3] });
            route.iter().for_each(|&customer| vehicle_of[customer as usize] = number);
        }
        let vehicles = Array::from_slice(section, &vehicles)?;
        Ok(Plan { vehicles, vehicle_of: Array::from_slice(section, &vehicle_of)? })
    }

    /// The present routes, checked.
    pub fn routes(&self, space: &Space, instance: &Instance) -> Result<Vec<Route>> {
        let (mut routes, vehicle_of) = look(space, |section| {
            let vehicles = self.vehicles.to_vec(section)?;
            Ok((read_routes(section, &vehicles)?, self.vehicle_of.to_vec(section)?))
        })?;
        instance.check(&routes)?;
        let listed = |(route, number): (&Route, u32)| {
            route.iter().all(|&customer| vehicle_of[customer as usize] == number)
        };
        ensure!(
            routes.iter().zip(0..).all(listed),
            "a customer is listed under another vehicle than its own"
        );
        routes.retain(|route| !route.is_empty());
        Ok(routes)
    }

    /// Every allocation that the plan points to.
    pub fn allocations(&self, section: &mut Section) -> holdfast::Result<Vec<Addr>> {
        let routes = self.vehicles.to_vec(section)?.into_iter().map(|vehicle| vehicle.route.addr());
        Ok(routes.chain([self.vehicles.addr(), self.vehicle_of.addr()]).collect())
    }

    /// Improves the plan until `stop` is set.
    pub fn solve(&self, space: &Space, instance: &Instance, threads: usize, stop: &AtomicBool) -> Result<()> {
        let solve = |_| {
            let mut rng = rand::rng();
            while !stop.load(Ordering::Relaxed) {
                let customers = neighbourhood(instance, &mut rng);
                let taken = look(space, |section| self.take(section, &customers))?;
                if let Some(better) = improve::improve(instance, &taken.routes, ROUNDS_PER_STEP, &mut rng) {
                    update(space, |section| self.swap_in(section, &taken, &better))?;
                }
            }
            Ok(())
        };
        crate::in_threads(threads, stop, solve).map(drop)
    }

    /// The vehicles of the first of `customers`, and a spare one.
    fn take(&self, section: &mut Section, customers: &[u32]) -> holdfast::Result<Taken> {
        section.prefetch(&[self.vehicles.range(), self.vehicle_of.range()])?;
        let all = self.vehicles.to_vec(section)?;
        let spare = (0..all.len() as u32).filter(|&number| all[number as usize].route.is_empty());
        let mut numbers = Vec::from_iter(rand::seq::IteratorRandom::choose(spare, &mut rand::rng()));
        let mut served = 0;
        for &customer in customers {
            let number = self.vehicle_of.get(section, customer as usize)?;
            if !numbers.contains(&number) && (served < CUSTOMERS_PER_STEP || numbers.len() < 3) {
                numbers.push(number);
                served += all[number as usize].route.len();
            }
        }
        let chosen: Vec<Vehicle> = numbers.iter().map(|&number| all[number as usize]).collect();
        let mut vehicles = Vec::new();
        for (number, vehicle) in numbers.into_iter().zip(&chosen) {
            vehicles.push((self.vehicles.at(number as usize)?, number, vehicle.version));
        }
        Ok(Taken { vehicles, routes: read_routes(section, &chosen)? })
    }

    /// Replaces the routes that differ. Does nothing if one of those has changed since it was taken.
    fn swap_in(&self, section: &mut Section, taken: &Taken, better: &[Route]) -> holdfast::Result<()> {
        let changed = (0..better.len()).filter(|&index| better[index] != taken.routes[index]);
        section
            .prefetch(&changed.clone().map(|index| taken.vehicles[index].0.range()).collect::<Vec<_>>())?;
        for (ptr, _, version) in changed.clone().map(|index| taken.vehicles[index]) {
            if section.load(ptr)?.version != version {
                return Ok(());
            }
        }
        for index in changed {
            let (ptr, number, version) = taken.vehicles[index];
            let old = section.load(ptr)?;
            old.route.destroy(section)?;
            let route = Array::from_slice(section, &better[index])?;
            section.store(ptr, &Vehicle { route, version: version + 1, ..old })?;
            for &customer in better[index].iter().filter(|customer| !taken.routes[index].contains(customer)) {
                self.vehicle_of.set(section, customer as usize, &number)?;
            }
        }
        Ok(())
    }
}

fn read_routes(section: &mut Section, vehicles: &[Vehicle]) -> holdfast::Result<Vec<Route>> {
    section.prefetch(&vehicles.iter().map(|vehicle| vehicle.route.range()).collect::<Vec<_>>())?;
    vehicles.iter().map(|vehicle| vehicle.route.to_vec(section)).collect()
}

/// A random customer's neighbours, roughly nearest first.
fn neighbourhood(instance: &Instance, rng: &mut impl Rng) -> Vec<u32> {
    let all = 1..instance.sites.len() as u32;
    let seed = rng.random_range(all.clone());
    let mut near: Vec<(i64, u32)> =
        all.map(|customer| (instance.distance(seed, customer) * rng.random_range(2..6), customer)).collect();
    let count = near.len().min(NEIGHBOURS);
    near.select_nth_unstable(count - 1);
    near[..count].sort_unstable();
    near[..count].iter().map(|&(_, customer)| customer).collect()
}
