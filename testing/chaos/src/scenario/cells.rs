//! Faults of the nodes that carry other processes' messages, in a cluster with cells.

use anyhow::Result;
use holdfast_wire::layout::Grid;
use rustix::process::Signal;

use super::trial::{SILENCE, Trial, names};
use crate::lab::{Host, network};

impl Trial<'_, '_> {
    /// The node through which some recorder sends everything.
    pub(super) fn gateway(&mut self) -> Host {
        let gateways = self.lab.computes().into_iter().filter_map(|compute| self.lab.node_beside(compute));
        self.pick_member(gateways.collect())
    }

    /// With cells, a recorder has no link to any leader, only to its gateway.
    pub(super) fn cut_uplink(&mut self, compute: Host) -> Result<()> {
        let gateway = network::busiest_peer(compute, &self.lab.nodes())?;
        self.cut_link(compute, gateway)
    }

    /// The node that speaks to the root for some cell.
    pub(super) fn relay(&mut self) -> Host {
        let relays = self.cells().into_iter().filter_map(|cell| cell.first().copied());
        self.pick_member(relays.collect())
    }

    /// Envelopes have to go by the other corner, or through a neighbour.
    pub(super) fn cut_grid_link(&mut self) -> Result<()> {
        let (gateway, grid) = (self.gateway(), self.grid());
        let place = gateway.node().and_then(|node| grid.place_of(node as u32));
        let neighbours = place.into_iter().flat_map(|place| grid.neighbours(place));
        let neighbours = neighbours.map(|place| Host::Node(grid.gateway(place) as usize));
        let neighbour = self.pick_member(neighbours.collect());
        self.cut_link(gateway, neighbour)
    }

    /// As when a rack loses its switch.
    pub(super) fn pause_cell(&mut self) -> Result<()> {
        let mut cells = self.cells();
        cells.retain(|cell| {
            let away: Vec<usize> = cell.iter().filter_map(|host| host.node()).collect();
            !away.is_empty() && self.status.groups().all(|group| group.has_majority_without(&away))
        });
        if cells.is_empty() {
            self.say("none: replicas have moved, and each cell holds some group's majority");
            return Ok(());
        }
        let cell = self.pick(&cells);
        self.say(names(&cell));
        cell.iter().try_for_each(|&node| self.lab.signal(node, Signal::STOP))?;
        self.hold(SILENCE)?;
        cell.iter().try_for_each(|&node| self.lab.signal(node, Signal::CONT))
    }

    fn grid(&self) -> Grid {
        Grid::of(&self.lab.layout).expect("these faults fit only a cluster with cells")
    }

    /// Each cell's nodes that have not been removed, in the order in which they are its relay.
    fn cells(&self) -> Vec<Vec<Host>> {
        let (grid, members) = (self.grid(), self.lab.nodes());
        let nodes = |cell| grid.cell(cell).map(|place| Host::Node(grid.gateway(place) as usize));
        let cells = 0..usize::from(self.lab.args.cells);
        cells.map(|cell| nodes(cell).filter(|node| members.contains(node)).collect()).collect()
    }

    /// One of these that is still in the cluster. If none is, others do their work, so any node.
    fn pick_member(&mut self, mut among: Vec<Host>) -> Host {
        let members = self.lab.nodes();
        among.retain(|node| members.contains(node));
        self.pick(if among.is_empty() { &members } else { &among })
    }
}
