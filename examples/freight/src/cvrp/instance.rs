//! CVRPLIB's files: an instance in, a solution out.

use std::fmt::Write;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};

use crate::dimacs::{node, number};
use crate::roads::Point;

const MAX_SITES: usize = 1 << 24;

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
    /// Parses a CVRPLIB `.vrp` file.
    pub fn read(path: &Path) -> Result<Instance> {
        let text =
            std::fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
        Instance::parse(&text).with_context(|| format!("{} is not a CVRPLIB instance", path.display()))
    }

    fn parse(text: &str) -> Result<Instance> {
        let (mut capacity, mut part) = (None, "");
        let mut sites: Vec<(Option<Point>, Option<u32>)> = Vec::new();
        for (index, line) in text.lines().map(str::trim).enumerate().filter(|(_, line)| !line.is_empty()) {
            let (key, value) =
                line.split_once(':').map_or((line, line), |(key, value)| (key.trim(), value.trim()));
            let words = &mut value.split_ascii_whitespace();
            let mut parse = || {
                match (key, part) {
                    ("CAPACITY", _) => capacity = Some(number(words, "a capacity")?),
                    ("DIMENSION", _) => {
                        let count = number(words, "the number of nodes")?;
                        ensure!((2..=MAX_SITES).contains(&count), "an instance has 2 to {MAX_SITES} nodes");
                        sites = vec![(None, None); count];
                    }
                    ("EDGE_WEIGHT_TYPE", _) => ensure!(value == "EUC_2D", "only EUC_2D is supported"),
                    ("NAME" | "COMMENT" | "TYPE" | "EOF", _) => {}
                    ("NODE_COORD_SECTION" | "DEMAND_SECTION" | "DEPOT_SECTION", _) => part = key,
                    (_, "NODE_COORD_SECTION") => {
                        let site = node(words, sites.len())? as usize;
                        sites[site].0 =
                            Some(Point { x: number(words, "a whole x")?, y: number(words, "a whole y")? });
                    }
                    (_, "DEMAND_SECTION") => {
                        let site = node(words, sites.len())? as usize;
                        sites[site].1 = Some(number(words, "a demand")?);
                    }
                    (_, "DEPOT_SECTION") => ensure!(matches!(line, "1" | "-1"), "the depot must be node 1"),
                    _ => bail!("this keyword is not supported"),
                }
                Ok(())
            };
            parse().with_context(|| format!("line {} (`{line:.60}`)", index + 1))?;
        }
        let capacity: u64 = capacity.context("it has no CAPACITY")?;
        ensure!(!sites.is_empty(), "it has no DIMENSION");
        let site = |((at, demand), id): ((Option<Point>, Option<u32>), usize)| {
            let (at, demand) =
                at.zip(demand).with_context(|| format!("node {id} lacks coordinates or a demand"))?;
            ensure!(u64::from(demand) <= capacity, "node {id} demands more than a vehicle holds");
            Ok(Site { at, demand })
        };
        Ok(Instance { capacity, sites: sites.into_iter().zip(1..).map(site).collect::<Result<_>>()? })
    }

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

    #[test]
    fn a_malformed_instance_is_told_what_is_wrong() {
        let error = Instance::parse("DIMENSION: 2\nCAPACITY: 5\nDEMAND_SECTION\n3 1\n").unwrap_err();
        assert_eq!(format!("{error:#}"), "line 4 (`3 1`): node 3 is outside 1 to 2");
    }
}
