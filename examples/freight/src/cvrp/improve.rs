//! Local search on a few routes, in local memory: take out strings of neighbouring customers, put each back
//! where it costs least, and accept the result as simulated annealing does (after Christiaens and Vanden
//! Berghe's SISR).

use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};

use super::instance::{Instance, Route, legs};

const MAX_STRING: usize = 10;
/// Each insertion overlooks a place with this chance, which varies the outcome.
const BLINK: f64 = 0.01;

/// First routes: sweep round the depot, and start a new vehicle whenever one is full.
pub fn sweep(instance: &Instance) -> Vec<Route> {
    let depot = instance.sites[0].at;
    let angle = |&customer: &u32| {
        let at = instance.sites[customer as usize].at;
        (f64::from(at.y) - f64::from(depot.y)).atan2(f64::from(at.x) - f64::from(depot.x))
    };
    let mut customers: Vec<u32> = (1..instance.sites.len() as u32).collect();
    customers.sort_by(|first, second| angle(first).total_cmp(&angle(second)));
    let mut routes = vec![Route::new()];
    for customer in customers {
        let last = routes.len() - 1;
        if !insert(instance, &mut routes[last..], customer, || false) {
            routes.push(vec![customer]);
        }
    }
    routes
}

/// As many routes as were given, for the same customers, at a lower cost, if `rounds` rounds find such.
pub fn improve(instance: &Instance, routes: &[Route], rounds: u32, rng: &mut impl Rng) -> Option<Vec<Route>> {
    let customers = routes.concat();
    let (mut current, mut current_cost) = (routes.to_vec(), instance.cost(routes));
    let (mut best, mut best_cost) = (None, current_cost);
    // Long routes get too few rounds for each customer to cool down from a high temperature.
    let heat = current_cost as f64 / (customers.len() as f64).powi(2).max(1.0);
    for round in 0..rounds {
        let mut candidate = current.clone();
        let mut removed = ruin(instance, &mut candidate, *customers.choose(rng)?, rng);
        match rng.random_range(0..3) {
            0 => removed.shuffle(rng),
            1 => removed.sort_by_key(|&customer| std::cmp::Reverse(instance.demand(customer))),
            _ => removed.sort_by_key(|&customer| -instance.distance(0, customer)),
        }
        if !removed
            .iter()
            .all(|&customer| insert(instance, &mut candidate, customer, || rng.random_bool(BLINK)))
        {
            continue;
        }
        let cost = instance.cost(&candidate);
        let temperature = 4.0 * heat * (1.0 - f64::from(round) / f64::from(rounds));
        if ((cost - current_cost) as f64) < -temperature * rng.random::<f64>().ln() {
            (current, current_cost) = (candidate, cost);
            if cost < best_cost {
                (best, best_cost) = (Some(current.clone()), cost);
            }
        }
    }
    best
}

/// Takes a string of customers out of each of the routes that pass nearest to `seed`.
fn ruin(instance: &Instance, routes: &mut [Route], seed: u32, rng: &mut impl Rng) -> Vec<u32> {
    let nearest = |(index, route): (usize, &Route)| {
        route
            .iter()
            .enumerate()
            .map(|(place, &customer)| (instance.distance(seed, customer), index, place))
            .min()
    };
    let mut passes: Vec<(i64, usize, usize)> = routes.iter().enumerate().filter_map(nearest).collect();
    passes.sort_unstable();
    passes.truncate(rng.random_range(1..=4));
    let mut removed = Vec::new();
    for (_, index, place) in passes {
        let route = &mut routes[index];
        let len = rng.random_range(1..=route.len().min(MAX_STRING));
        let start = place.saturating_sub(rng.random_range(0..len)).min(route.len() - len);
        removed.extend(route.drain(start..start + len));
    }
    removed
}

/// Puts the customer where it adds least. Says whether any route had room.
fn insert(instance: &Instance, routes: &mut [Route], customer: u32, mut blink: impl FnMut() -> bool) -> bool {
    let mut best = (i64::MAX, None);
    for (index, route) in routes.iter().enumerate() {
        if instance.load(route) + instance.demand(customer) > instance.capacity {
            continue;
        }
        for (place, (from, to)) in legs(route).enumerate() {
            let detour = instance.distance(from, customer) + instance.distance(customer, to)
                - instance.distance(from, to);
            if detour < best.0 && !blink() {
                best = (detour, Some((index, place)));
            }
        }
    }
    best.1.map(|(index, place)| routes[index].insert(place, customer)).is_some()
}
