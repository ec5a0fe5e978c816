//! Orders moves of the slots that the load uses. The cluster moves slots by itself too, but only when it is lopsided.

use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use holdfast::{PAGE_BYTES, SPACE_BASE, Space};
use holdfast_admin::Surveyor;
use holdfast_transport::{ClusterFile, Endpoint};
use holdfast_wire::message::RootRequest;
use holdfast_wire::space::slot_of;
use holdfast_wire::{Message, NodeId, Peer, View};
use rand::Rng;

use crate::record::{DEFAULT_NAME, Data, Load};

pub struct Mover {
    surveyor: Surveyor,
    /// For orders, which must not wait for a silent node as a survey does.
    endpoint: Endpoint,
    /// As of the last look. Orders go to the root's replicas as they were then.
    view: View,
    slots: Vec<u32>,
}

impl Mover {
    /// The cluster must be whole.
    pub fn new(cluster_file: &Path, load: &Load) -> Result<Mover> {
        let start = Data::set_up(&Space::attach(cluster_file)?, DEFAULT_NAME, load)?.base.0 - SPACE_BASE;
        let cluster = ClusterFile::load(cluster_file)?;
        let mut surveyor = Surveyor::new(&cluster)?;
        let view = surveyor.survey().view;
        let offsets = (start..start + load.shape().bytes()).step_by(PAGE_BYTES);
        let slots = offsets.map(|offset| slot_of(offset / PAGE_BYTES as u64, view.slots.len())).collect();
        Ok(Mover { surveyor, endpoint: Endpoint::for_command(&cluster)?, view, slots })
    }

    pub fn order(&mut self, moves: usize, rng: &mut impl Rng) {
        for _ in 0..moves {
            let slot = self.slots[rng.random_range(0..self.slots.len())];
            let to = rng.random_range(0..self.view.homes.len() as u32);
            for &node in &self.view.root.members {
                self.endpoint.send(Peer::Node(node), &Message::ToRoot(RootRequest::MoveSlot { slot, to }));
            }
        }
        self.endpoint.poll(Duration::ZERO, drop);
    }

    /// Whether every group is led by its first choice, so that no hand-over is still to come.
    pub fn has_preferred_leaders(&mut self) -> bool {
        self.view = self.surveyor.survey().view;
        self.view
            .groups()
            .all(|(_, group)| group.leader.map(|(node, _)| node) == group.wanted.first().copied())
    }

    /// Whether the node is neither draining nor removed.
    pub fn stays(&mut self, node: usize) -> bool {
        self.view = self.surveyor.survey().view;
        self.view.duty(node as NodeId).stays()
    }

    /// How many moves have ever ended, and how many are under way.
    pub fn look(&mut self) -> (u64, usize) {
        self.view = self.surveyor.survey().view;
        (self.view.map_version, self.view.moves.len())
    }
}
