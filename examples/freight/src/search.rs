//! Dijkstra's algorithm, over a graph in local memory or in the space alike.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::ops::ControlFlow;

use holdfast::Result;

use crate::roads::{Graph, Junction, Network, Point};

const UNREACHED: u64 = u64::MAX;

#[derive(Clone, Copy)]
struct Label {
    time: u64,
    /// The node before, and the arc from there. The source is its own predecessor.
    from: u32,
    arc: u32,
}

/// One thread's room for searching. It is reused, so a short search costs little on a large graph.
pub struct Searcher {
    labels: Vec<Label>,
    reached: Vec<u32>,
    frontier: BinaryHeap<Reverse<(u64, u32)>>,
}

impl Searcher {
    /// For graphs of so many nodes. Keep it from search to search, since it has a label for each.
    pub fn new(nodes: usize) -> Searcher {
        let labels = vec![Label { time: UNREACHED, from: 0, arc: 0 }; nodes];
        Searcher { labels, reached: Vec::new(), frontier: BinaryHeap::new() }
    }

    /// Shows `visit` the nodes in order of their time from `source`, until it breaks or none is left.
    pub fn explore(
        &mut self,
        mut network: impl Network,
        source: u32,
        mut visit: impl FnMut(u32, u64, &Junction) -> ControlFlow<()>,
    ) -> Result<()> {
        for node in self.reached.drain(..) {
            self.labels[node as usize].time = UNREACHED;
        }
        self.frontier.clear();
        self.offer(source, Label { time: 0, from: source, arc: 0 });
        while let Some(Reverse((time, node))) = self.frontier.pop() {
            if time > self.labels[node as usize].time {
                continue;
            }
            let (junction, arcs) = network.leave(node)?;
            if visit(node, time, &junction).is_break() {
                break;
            }
            for (arc, index) in arcs.iter().zip(junction.first_arc..) {
                self.offer(arc.to, Label { time: time + u64::from(arc.time), from: node, arc: index });
            }
        }
        Ok(())
    }

    /// The least time from `source` to `target`, if there is a way.
    pub fn shortest(&mut self, network: impl Network, source: u32, target: u32) -> Result<Option<u64>> {
        let stop =
            |node, _, _: &_| if node == target { ControlFlow::Break(()) } else { ControlFlow::Continue(()) };
        self.explore(network, source, stop)?;
        Ok(Some(self.labels[target as usize].time).filter(|&time| time != UNREACHED))
    }

    /// The arcs of the last search's way to a node that it visited, from the source on.
    pub fn way_to(&self, mut node: u32) -> Vec<u32> {
        let mut arcs = Vec::new();
        while self.labels[node as usize].from != node {
            arcs.push(self.labels[node as usize].arc);
            node = self.labels[node as usize].from;
        }
        arcs.reverse();
        arcs
    }

    #[inline]
    fn offer(&mut self, node: u32, label: Label) {
        let known = &mut self.labels[node as usize];
        if label.time < known.time {
            if known.time == UNREACHED {
                self.reached.push(node);
            }
            *known = label;
            self.frontier.push(Reverse((label.time, node)));
        }
    }
}

/// Positions for a graph that came without any: each axis runs between two nodes that lie far apart.
pub fn lay_out(graph: &Graph) -> Result<Vec<Point>> {
    let nodes = graph.junctions.len();
    let mut searcher = Searcher::new(nodes);
    let mut nearest_landmark = vec![i64::MAX; nodes];
    let mut tables = Vec::new();
    let mut landmark = 0;
    // The first search only finds a corner to start from.
    for round in 0..5 {
        let mut times = vec![0; nodes];
        searcher.explore(graph, landmark, |node, time, _| {
            times[node as usize] = time as i64;
            ControlFlow::Continue(())
        })?;
        for (nearest, &time) in nearest_landmark.iter_mut().zip(&times) {
            *nearest = if round <= 1 { time } else { time.min(*nearest) };
        }
        landmark = (0..nodes).max_by_key(|&node| nearest_landmark[node]).unwrap_or(0) as u32;
        tables.push(times);
    }
    let scale = tables.iter().flatten().max().unwrap_or(&0) / i64::from(i32::MAX) + 1;
    let axis = |first: usize, node: usize| ((tables[first][node] - tables[first + 1][node]) / scale) as i32;
    Ok((0..nodes).map(|node| Point { x: axis(1, node), y: axis(3, node) }).collect())
}
