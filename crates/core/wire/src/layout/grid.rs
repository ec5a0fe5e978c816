//! Where each machine stands, in a cluster that has cells.
//!
//! The machines are dealt out to the cells in turn, in the order in which replicas are placed. So a home's replicas are
//! in different cells, and the root's are in the first column, next to every cell's relay. The last column may be short.
//!
//! A cell is a row, if it has about as many machines as there are cells. If it has far more, it is a plane of a grid with three dimensions.

use std::collections::BTreeMap;

use super::{Layout, NodeInfo};
use crate::ids::NodeId;

/// Below these sizes, direct links are quicker and cost no more.
const LEAST_NODES: usize = 48;
const LEAST_MACHINES: usize = 16;
/// A larger square has too many links for a short period, and a cube is quicker in spite of its third hop.
const MOST_MACHINES_IN_A_SQUARE: usize = 128;

/// A machine's place in the dealing.
pub type Place = usize;

/// Made from the cluster file, with added machines after the others. So processes with the same view have the same grid.
#[derive(Debug)]
pub struct Grid {
    cells: usize,
    /// A place is a number whose digits are its coordinates. These are the digits' units, in the order in which an envelope travels.
    units: Vec<usize>,
    /// Each machine's nodes, its gateway first.
    machines: Vec<Vec<NodeId>>,
    /// Indexed by [`NodeId`].
    places: Vec<Place>,
    by_name: BTreeMap<String, Place>,
    /// The nodes that came after those of the layout.
    added: Vec<NodeInfo>,
}

impl Grid {
    /// None if the cluster has no cells.
    pub fn of(layout: &Layout) -> Option<Grid> {
        if layout.cells == 0 {
            return None;
        }
        let cells = layout.machine_count().min(layout.cells as usize);
        let cell_size = layout.machine_count().div_ceil(cells);
        let mut units = vec![cells, 1];
        // Nearer to the square of the other side than to that side itself.
        if cells > 1 && cell_size.pow(2) > cells.pow(3) {
            units.insert(0, cells * ((cell_size - 1).isqrt() + 1));
        }
        let places = vec![0; layout.nodes.len()];
        let mut grid =
            Grid { cells, units, machines: Vec::new(), places, by_name: BTreeMap::new(), added: Vec::new() };
        for node in layout.ring() {
            grid.places[node as usize] = grid.seat(node, &layout.nodes[node as usize]);
        }
        Some(grid)
    }

    /// Gives places to those of the cluster's `nodes` that have been added since the last time. A root that was forced on may have
    /// forgotten some and given their numbers to others. Those lose their places, or envelopes would go in circles between two grids.
    pub fn follow(&mut self, nodes: &[NodeInfo]) {
        let added = nodes.get(self.places.len() - self.added.len()..).unwrap_or_default();
        while !added.starts_with(&self.added) {
            self.unseat_last();
        }
        for (node, info) in (0..).zip(nodes).skip(self.places.len()) {
            let place = self.seat(node, info);
            self.places.push(place);
            self.added.push(info.clone());
        }
    }

    fn unseat_last(&mut self) {
        let (info, place) = self.added.pop().zip(self.places.pop()).expect("a node has been added");
        self.machines[place].pop();
        // Its machine came with it, and so is the last.
        if self.machines[place].is_empty() {
            self.machines.pop();
            self.by_name.remove(info.machine());
        }
    }

    fn seat(&mut self, node: NodeId, info: &NodeInfo) -> Place {
        let place = *self.by_name.entry(info.machine().into()).or_insert(self.machines.len());
        self.machines.resize(self.by_name.len(), Vec::new());
        self.machines[place].push(node);
        place
    }

    /// How many cells suit the cluster: none if it is small, and otherwise enough for a square or a cube.
    pub fn cells_for(layout: &Layout) -> u32 {
        let machines = layout.machine_count();
        if layout.nodes.len() < LEAST_NODES || machines < LEAST_MACHINES {
            return 0;
        }
        let side = match machines <= MOST_MACHINES_IN_A_SQUARE {
            true => (machines - 1).isqrt() + 1,
            false => (machines as f64).cbrt().round() as usize,
        };
        // Where the ring closes, its last two machines must not be in the cell of its first.
        (side..machines).find(|cells| !matches!(machines % cells, 1 | 2)).unwrap_or(side) as u32
    }

    /// Each machine's nodes with its gateway first, indexed by [`Place`].
    pub fn machines(&self) -> &[Vec<NodeId>] {
        &self.machines
    }

    /// Where the node's machine stands. None for a node that this process has yet to hear of.
    pub fn place_of(&self, node: NodeId) -> Option<Place> {
        self.places.get(node as usize).copied()
    }

    /// The node that carries the machine's traffic to and from other machines.
    pub fn gateway(&self, place: Place) -> NodeId {
        self.machines[place][0]
    }

    /// The cell's number, from 0. Machines are dealt to the cells in turn.
    pub fn cell_of(&self, place: Place) -> usize {
        place % self.cells
    }

    /// The most hops between two machines.
    pub fn dimensions(&self) -> u32 {
        self.units.len() as u32
    }

    /// For each dimension in which two places differ, the place that is in line with `from` and has `to`'s coordinate there.
    /// It may be beyond the last machine.
    fn steps(&self, from: Place, to: Place) -> impl Iterator<Item = (u32, Place)> {
        let mut above = usize::MAX;
        (0..).zip(&self.units).filter_map(move |(dimension, &unit)| {
            let [here, there] = [from, to].map(|place| place % above / unit);
            above = unit;
            (here != there).then(|| (dimension, from - here * unit + there * unit))
        })
    }

    /// The first dimension in which two places differ.
    pub fn dimension_between(&self, a: Place, b: Place) -> Option<u32> {
        self.steps(a, b).next().map(|(dimension, _)| dimension)
    }

    /// A cell's machines, in the order in which they are its relay.
    pub fn cell(&self, cell: usize) -> impl Iterator<Item = Place> + use<> {
        (cell..self.machines.len()).step_by(self.cells)
    }

    /// Whether two machines differ in one coordinate at most, and so have a link of their own.
    pub fn are_in_line(&self, a: Place, b: Place) -> bool {
        self.hops_between(a, b) <= 1
    }

    /// In how many coordinates two machines differ.
    pub fn hops_between(&self, a: Place, b: Place) -> usize {
        self.steps(a, b).count()
    }

    /// The other machines that are [in line](Grid::are_in_line) with this one.
    pub fn neighbours(&self, place: Place) -> impl Iterator<Item = Place> {
        (0..self.machines.len()).filter(move |&other| other != place && self.are_in_line(place, other))
    }

    /// The machines that are in line with `from` and one hop nearer to `to`, in the order of the timetable. There is one at least.
    pub fn corners(&self, from: Place, to: Place) -> impl Iterator<Item = Place> {
        self.steps(from, to).map(|(_, place)| place).filter(|&place| place < self.machines.len())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn layout(machines: u32, nodes_each: u32, homes: u32) -> Layout {
        let node = |id| NodeInfo { address: format!("m{}:{id}", id / nodes_each), domain: String::new() };
        let nodes = (0..machines * nodes_each).map(node).collect();
        Layout::new(nodes, homes, 3, 1 << 30)
    }

    #[test]
    fn two_hops_reach_every_machine_from_thirty_neighbours() {
        let grid = Grid::of(&Layout { cells: 16, ..layout(250, 4, 250) }).unwrap();
        for from in 0..250 {
            assert!(grid.neighbours(from).count() <= 30);
            for to in (0..250).filter(|&to| !grid.are_in_line(from, to)) {
                let corner = grid.corners(from, to).next().expect("a corner");
                assert!(grid.are_in_line(from, corner) && grid.are_in_line(corner, to));
            }
        }
    }

    #[test]
    fn three_hops_reach_every_machine_of_a_cube_and_those_that_are_added() {
        for (machines, most_links) in [(129, 17), (250, 18), (1000, 29)] {
            let mut grid = Grid::of(&layout(machines, 1, 12)).unwrap();
            grid.follow(&layout(machines + 40, 1, 12).nodes);
            assert_eq!(grid.place_of(machines + 39), Some(machines as usize + 39));
            let places = 0..grid.machines().len();
            for from in places.clone().step_by(7) {
                assert!(grid.neighbours(from).count() <= most_links);
                for to in places.clone() {
                    let way = std::iter::successors(Some(from), |&at| grid.corners(at, to).next());
                    let way = Vec::from_iter(way.take(5));
                    assert!(way.len() <= 4 && way.last() == Some(&to), "{way:?}");
                    assert!(way.windows(2).all(|hop| grid.are_in_line(hop[0], hop[1])));
                }
            }
        }
    }

    #[test]
    fn leaders_are_even_over_machines_and_no_cell_holds_two_replicas_of_a_group() {
        for (machines, nodes_each, homes) in [(250, 4, 250), (250, 4, 500), (250, 4, 1000), (1000, 1, 1000)] {
            let layout = layout(machines, nodes_each, homes);
            let grid = Grid::of(&layout).unwrap();
            let place = |node: &NodeId| grid.place_of(*node).unwrap();
            let mut led = vec![0; machines as usize];
            layout.place_homes().iter().for_each(|replicas| led[place(&replicas[0])] += 1);
            assert!(led.iter().all(|&led| led == homes / machines), "{led:?}");
            for replicas in layout.place_homes().into_iter().chain([layout.place_root()]) {
                let cells = replicas.iter().map(|node| grid.cell_of(place(node)));
                assert_eq!(cells.collect::<std::collections::BTreeSet<_>>().len(), replicas.len());
            }
        }
    }

    #[test]
    fn a_small_cluster_has_no_cells() {
        assert!(Grid::of(&layout(32, 1, 64)).is_none());
        assert!(Grid::of(&layout(1, 200, 200)).is_none());
    }
}
