//! An instance of CVRPLIB, and its solutions.

use std::fmt::Write;

use anyhow::{Result, ensure};

use crate::roads::Point;

holdfast::plain! {
    /// The depot, or a customer.
    #[derive(Debug, Default, PartialEq, Eq)]
    pub struct Site {
        /// Its position on the plane.
        pub at: Point,
        /// How much of a vehicle's capacity it takes.
        pub demand: u32,
    }
}

/// Site 0 is the depot, and the others are the customers, numbered as in a `.sol` file.
#[derive(Debug, PartialEq, Eq)]
pub struct Instance {
    /// The most that one vehicle can carry.
    pub capacity: u64,
    /// The depot, then the customers.
    pub sites: Vec<Site>,
}

/// The customers that one vehicle serves, in order.
pub type Route = Vec<u32>;

impl Instance {
    /// Between two sites, in a straight line and rounded, as CVRPLIB has it.
    pub fn distance(&self, from: u32, to: u32) -> i64 {
        self.sites[from as usize].at.distance(self.sites[to as usize].at)
    }

    /// How much of a vehicle's capacity the customer takes.
    pub fn demand(&self, customer: u32) -> u64 {
        self.sites[customer as usize].demand.into()
    }

    /// The demands of a route's customers together.
    pub fn load(&self, route: &[u32]) -> u64 {
        route.iter().map(|&customer| self.demand(customer)).sum()
    }

    /// The length of all routes, each from the depot and back to it.
    pub fn cost(&self, routes: &[Route]) -> i64 {
        routes.iter().flat_map(|route| legs(route)).map(|(from, to)| self.distance(from, to)).sum()
    }

    /// Fails unless the routes serve each customer once, within capacity.
    pub fn check(&self, routes: &[Route]) -> Result<()> {
        let mut served = routes.concat();
        served.sort_unstable();
        ensure!(
            served.into_iter().eq(1..self.sites.len() as u32),
            "not every customer is served exactly once"
        );
        ensure!(routes.iter().all(|route| self.load(route) <= self.capacity), "a vehicle is overloaded");
        Ok(())
    }

    /// The text of a `.sol` file.
    pub fn solution(&self, routes: &[Route]) -> String {
        let mut text = String::new();
        for (route, number) in routes.iter().zip(1..) {
            let customers: Vec<String> = route.iter().map(u32::to_string).collect();
            let _ = writeln!(text, "Route #{number}: {}", customers.join(" "));
        }
        text + &format!("Cost {}\n", self.cost(routes))
    }
}

/// Each leg's ends, from the depot and back to it.
pub fn legs(route: &[u32]) -> impl Iterator<Item = (u32, u32)> {
    [0].into_iter().chain(route.iter().copied()).zip(route.iter().copied().chain([0]))
}

#[cfg(test)]
mod tests {
    use std::path::Path;

    use super::*;

    #[test]
    fn the_best_known_solutions_cost_what_is_published() {
        for (name, published) in [("X-n101-k25", 27_591), ("Flanders2", 4_373_244)] {
            let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("data/cvrp").join(name);
            let instance = Instance::read(&path.with_extension("vrp")).unwrap();
            let text = std::fs::read_to_string(path.with_extension("sol")).unwrap();
            let lists = text.lines().filter_map(|line| line.split_once(':'));
            let mut routes: Vec<Route> = lists
                .map(|(_, list)| list.split_whitespace().map(|word| word.parse().unwrap()).collect())
                .collect();
            instance.check(&routes).unwrap();
            assert_eq!(instance.cost(&routes), published);
            routes[0].pop();
            assert!(instance.check(&routes).is_err());
        }
    }
}
