//! "Must come before" as a graph, and the search for a short cycle in it.
//!
//! The first nodes are the tries. The rest are junctions, which stand for many edges at once: "before every try
//! that began after time t" is one edge into a [`Timeline`]. So the graph grows linearly with the history.

use std::collections::VecDeque;
use std::fmt::Write;

use super::fates::History;
use crate::history::Micros;
use crate::report::{Anomaly, Report};

/// The search for a shorter cycle starts from at most this many tries of the first one found.
const SHORTENING_STARTS: usize = 8;
const NONE: u32 = u32::MAX;

/// Why one node comes before another. The numbers are registers and counters.
#[derive(Clone, Copy, Debug)]
pub enum Why {
    /// Leaves a junction; the edge that led there has the reason.
    Onward,
    RealTime,
    Wrote(u32),
    Missed(u32),
    OlderRun(u32),
    Added(u32),
    MissedAdd(u32),
}

#[derive(Clone, Copy)]
struct Edge {
    from: u32,
    to: u32,
    why: Why,
}

pub struct Graph {
    tries: u32,
    nodes: u32,
    edges: Vec<Edge>,
}

/// Nodes in order of time, each behind a junction that also leads to all the later ones.
pub struct Timeline {
    pub entries: Vec<(Micros, u32)>,
    first_junction: u32,
}

impl Timeline {
    /// How many entries are at or before `time`.
    pub fn rank(&self, time: Micros) -> usize {
        self.entries.partition_point(|&(at, _)| at <= time)
    }

    pub fn after(&self, time: Micros) -> Option<u32> {
        let rank = self.rank(time);
        (rank < self.entries.len()).then(|| self.first_junction + rank as u32)
    }
}

impl Graph {
    /// Starts with the order of real time.
    pub fn new(history: &History) -> Graph {
        let tries = history.tries.len() as u32;
        let mut graph = Graph { tries, nodes: tries, edges: Vec::new() };
        let starts =
            graph.timeline(history.numbered().map(|(index, entry)| (entry.earliest, index)).collect());
        for (index, entry) in history.numbered() {
            if let Some(later) = starts.after(entry.latest) {
                graph.edge(index, later, Why::RealTime);
            }
        }
        graph
    }

    pub fn junction(&mut self) -> u32 {
        self.nodes += 1;
        self.nodes - 1
    }

    pub fn edge(&mut self, from: u32, to: u32, why: Why) {
        self.edges.push(Edge { from, to, why });
    }

    pub fn timeline(&mut self, mut entries: Vec<(Micros, u32)>) -> Timeline {
        entries.sort_unstable();
        let first_junction = self.nodes;
        for &(_, node) in &entries {
            let junction = self.junction();
            self.edge(junction, node, Why::Onward);
            if junction > first_junction {
                self.edge(junction - 1, junction, Why::Onward);
            }
        }
        Timeline { entries, first_junction }
    }

    /// Reports a cycle among committed tries, or failing that, one through a try that did not commit.
    pub fn check(mut self, history: &History, report: &mut Report) {
        self.edges.sort_unstable_by_key(|edge| edge.from);
        let mut first_edge = vec![0; self.nodes as usize + 1];
        self.edges.iter().for_each(|edge| first_edge[edge.from as usize + 1] += 1);
        (1..first_edge.len()).for_each(|node| first_edge[node] += first_edge[node - 1]);

        let all = Search { graph: &self, first_edge: &first_edge, admits: &|_| true };
        let Some(any_cycle) = all.short_cycle() else { return };
        let committed = |node: u32| history.tries.get(node as usize).is_none_or(|entry| entry.committed());
        let (anomaly, cycle) = match (Search { admits: &committed, ..all }).short_cycle() {
            Some(cycle) => (Anomaly::Cycle, cycle),
            None => (Anomaly::InconsistentTry, any_cycle),
        };
        report.flag(anomaly, || self.explain(&cycle, history));
    }

    fn explain(&self, cycle: &[Edge], history: &History) -> String {
        let mut text = "each of these must come before the next, and the last before the first:".to_owned();
        for edge in cycle.iter().filter(|edge| edge.from < self.tries) {
            let reason = match edge.why {
                Why::Onward => unreachable!("only junctions have such edges"),
                Why::RealTime => "was over before the next began".to_owned(),
                Why::Wrote(register) => format!("wrote what the next read in register {register}"),
                Why::Missed(register) => {
                    format!("read a version of register {register} that the next replaced")
                }
                Why::OlderRun(register) => {
                    format!(
                        "used a version of register {register} that real time puts before the next's blind write"
                    )
                }
                Why::Added(counter) => format!("made an add that the next saw in counter {counter}"),
                Why::MissedAdd(counter) => format!("read counter {counter} without the next's add"),
            };
            let _ = write!(text, "\n  {} {reason}", history.describe_at(edge.from));
        }
        text
    }
}

/// The part of the graph whose nodes `admits` accepts.
#[derive(Clone, Copy)]
struct Search<'a> {
    graph: &'a Graph,
    first_edge: &'a [u32],
    admits: &'a dyn Fn(u32) -> bool,
}

impl Search<'_> {
    fn short_cycle(&self) -> Option<Vec<Edge>> {
        let mut tries = self.any_cycle()?;
        tries.retain(|&node| node < self.graph.tries);
        // The edge that closed the cycle is the likeliest culprit, so start from its two ends.
        tries.rotate_left(1);
        let cycles =
            tries.iter().rev().take(SHORTENING_STARTS).filter_map(|&start| self.shortest_through(start));
        cycles.min_by_key(|cycle| cycle.iter().filter(|edge| edge.from < self.graph.tries).count())
    }

    /// Depth first, with a stack of its own, since paths are millions long.
    fn any_cycle(&self) -> Option<Vec<u32>> {
        #[derive(Clone, Copy, PartialEq)]
        enum Mark {
            New,
            OnPath,
            Done,
        }
        let mut marks = vec![Mark::New; self.graph.nodes as usize];
        let mut path = Vec::new();
        for root in (0..self.graph.tries).filter(|&root| (self.admits)(root)) {
            if marks[root as usize] == Mark::New {
                marks[root as usize] = Mark::OnPath;
                path.push((root, self.edges_of(root)));
            }
            while let Some((node, edges)) = path.last_mut() {
                let Some(edge) = edges.next() else {
                    marks[*node as usize] = Mark::Done;
                    path.pop();
                    continue;
                };
                let to = self.graph.edges[edge as usize].to;
                match marks[to as usize] {
                    Mark::New if (self.admits)(to) => {
                        marks[to as usize] = Mark::OnPath;
                        path.push((to, self.edges_of(to)));
                    }
                    Mark::OnPath => {
                        return Some(path.iter().map(|step| step.0).skip_while(|&n| n != to).collect());
                    }
                    Mark::New | Mark::Done => {}
                }
            }
        }
        None
    }

    /// Breadth first, where passing a junction costs nothing.
    fn shortest_through(&self, start: u32) -> Option<Vec<Edge>> {
        let edges = &self.graph.edges;
        let mut reached_by = vec![NONE; self.graph.nodes as usize];
        let mut queue = VecDeque::from([start]);
        while reached_by[start as usize] == NONE {
            for edge in self.edges_of(queue.pop_front()?) {
                let to = edges[edge as usize].to;
                if reached_by[to as usize] == NONE && (self.admits)(to) {
                    reached_by[to as usize] = edge;
                    if to < self.graph.tries { queue.push_back(to) } else { queue.push_front(to) }
                }
            }
        }
        let into = |node: u32| edges[reached_by[node as usize] as usize];
        let backwards =
            std::iter::successors(Some(into(start)), |edge| (edge.from != start).then(|| into(edge.from)));
        let mut cycle: Vec<Edge> = backwards.collect();
        cycle.reverse();
        Some(cycle)
    }

    fn edges_of(&self, node: u32) -> std::ops::Range<u32> {
        self.first_edge[node as usize]..self.first_edge[node as usize + 1]
    }
}
