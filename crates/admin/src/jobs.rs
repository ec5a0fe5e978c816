//! Talking to the nodes' backup workers.

use std::time::{Duration, Instant};

use holdfast_transport::Event;
use holdfast_wire::{Message, NodeId, Peer};

use crate::Surveyor;

impl Surveyor {
    /// Has these nodes hold each home's writes to so many bytes a second, for the next two seconds. It takes `wait`.
    pub fn limit_writes(&mut self, nodes: impl Iterator<Item = NodeId>, bytes_per_s: u64, wait: Duration) {
        self.exchange_jobs(nodes.map(|node| (node, Vec::new())).collect(), Some(bytes_per_s), wait);
    }

    /// Sends each node its order, and returns the reports that arrive within `wait`. Those may answer earlier orders. A survey comes first.
    pub fn exchange_jobs(
        &mut self,
        orders: Vec<(NodeId, Vec<u8>)>,
        write_bytes_per_s: Option<u64>,
        wait: Duration,
    ) -> Vec<(NodeId, Vec<u8>)> {
        for (node, order) in orders {
            self.endpoint.send(Peer::Node(node), &Message::Jobs { order: order.into(), write_bytes_per_s });
        }
        let (mut reports, deadline) = (Vec::new(), Instant::now() + wait);
        while let Some(left) = deadline.checked_duration_since(Instant::now()) {
            self.endpoint.poll(left, |event| {
                if let Event::Message(Peer::Node(node), Message::JobReport(report)) = event {
                    reports.push((node, report.into()));
                }
            });
        }
        reports
    }
}
