//! Where each machine stands, in a cluster that has cells.
//!
//! The machines are dealt out to the cells in turn, in the order in which replicas are placed. So a home's replicas are
//! in different cells, and the root's are in the first column, next to every cell's relay. The last column may be short.

use std::collections::BTreeMap;

use super::Layout;
use crate::ids::NodeId;

/// Below these sizes, direct links are quicker and cost no more.
const LEAST_NODES: usize = 48;
const LEAST_MACHINES: usize = 16;

/// A machine's place in the dealing.
pub type Place = usize;

/// Made from the cluster file alone, so every process has the same. Nodes that were added later stand outside it.
#[derive(Debug)]
pub struct Grid {
    cells: usize,
    /// A place is a number whose digits are its coordinates. These are the digits' units, in the order in which an envelope travels.
    units: Vec<usize>,
    /// Each machine's nodes, its gateway first.
    machines: Vec<Vec<NodeId>>,
    /// Indexed by [`NodeId`].
    places: Vec<Place>,
}

impl Grid {
    /// None if the cluster has no cells.
    pub fn of(layout: &Layout) -> Option<Grid> {
        if layout.cells == 0 {
            return None;
        }
        let mut known = BTreeMap::new();
        let mut machines = Vec::new();
        let mut places = vec![0; layout.nodes.len()];
        for node in layout.ring() {
            let place = *known.entry(layout.nodes[node as usize].machine()).or_insert_with(|| {
                machines.push(Vec::new());
                machines.len() - 1
            });
            machines[place].push(node);
            places[node as usize] = place;
        }
        let cells = machines.len().min(layout.cells as usize);
        let mut grid = Grid { cells, units: Vec::new(), machines, places };
        grid.reshape(crate::knobs::get(crate::knobs::DIMS) as u32);
        Some(grid)
    }

    /// Trial.
    pub fn reshape(&mut self, dimensions: u32) {
        let cells = self.cells;
        self.units = match dimensions {
            1 => vec![1],
            3 => vec![cells * self.machines.len().div_ceil(cells).isqrt(), cells, 1],
            _ => vec![cells, 1],
        };
    }

    /// How many cells suit the cluster: none if it is small, and otherwise enough for a square.
    pub fn cells_for(layout: &Layout) -> u32 {
        let machines = layout.machine_count();
        if layout.nodes.len() < LEAST_NODES || machines < LEAST_MACHINES {
            return 0;
        }
        // Where the ring closes, its last two machines must not be in the cell of its first.
        let side = (machines - 1).isqrt() + 1;
        (side..machines).find(|cells| !matches!(machines % cells, 1 | 2)).unwrap_or(side) as u32
    }

    /// Each machine's nodes with its gateway first, indexed by [`Place`].
    pub fn machines(&self) -> &[Vec<NodeId>] {
        &self.machines
    }

    /// Where the node's machine stands. None for a node that was added after `init`.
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

    /// Whether two machines share a cell or a column, and so have a link of their own.
    pub fn are_in_line(&self, a: Place, b: Place) -> bool {
        self.steps(a, b).count() <= 1
    }

    /// The other machines that are [in line](Grid::are_in_line) with this one.
    pub fn neighbours(&self, place: Place) -> impl Iterator<Item = Place> {
        (0..self.machines.len()).filter(move |&other| other != place && self.are_in_line(place, other))
    }

    /// The one or two machines that are in line with both, the one in `from`'s cell first.
    pub fn corners(&self, from: Place, to: Place) -> impl Iterator<Item = Place> {
        self.steps(from, to).map(|(_, place)| place).filter(|&place| place < self.machines.len())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::layout::NodeInfo;

    fn layout(machines: u32, nodes_each: u32, homes: u32) -> Layout {
        let node = |id| NodeInfo { address: format!("m{}:{id}", id / nodes_each), domain: String::new() };
        let nodes = (0..machines * nodes_each).map(node).collect();
        Layout::new(nodes, homes, 3, 1 << 30)
    }

    #[test]
    fn two_hops_reach_every_machine_from_thirty_neighbours() {
        let grid = Grid::of(&layout(250, 4, 250)).unwrap();
        for from in 0..250 {
            assert!(grid.neighbours(from).count() <= 30);
            for to in (0..250).filter(|&to| !grid.are_in_line(from, to)) {
                let corner = grid.corners(from, to).next().expect("a corner");
                assert!(grid.are_in_line(from, corner) && grid.are_in_line(corner, to));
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
