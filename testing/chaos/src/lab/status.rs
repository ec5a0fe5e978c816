//! What `holdfast status --json` says. It only aims faults and tells when to go on; no verdict on data rests on it.

use serde::Deserialize;

#[derive(Clone, Debug, Deserialize)]
pub struct Status {
    /// Though it may be full.
    #[serde(rename = "whole")]
    pub healthy: bool,
    /// The nodes on which the operator's word would end a wait.
    pub awaited: Vec<usize>,
    /// Those that were removed are left out.
    pub nodes: Vec<Node>,
    pub root: Group,
    /// In order of their numbers.
    pub homes: Vec<Group>,
    pub holdups: Vec<Holdup>,
}

#[derive(Clone, Debug, Deserialize)]
pub struct Holdup {
    pub process: String,
}

#[derive(Clone, Debug, Deserialize)]
pub struct Node {
    pub id: usize,
    pub state: String,
    pub problem: Option<String>,
    #[serde(default)]
    pub cold_bytes: u64,
    #[serde(default)]
    pub limps: bool,
    pub out_of_reach: bool,
    pub downtime_ms: u64,
    pub duty: Option<String>,
}

#[derive(Clone, Debug, Deserialize)]
pub struct Group {
    pub leader: Option<usize>,
    pub term: u64,
    pub replicas: Vec<usize>,
    pub caught_up: Vec<usize>,
}

impl Group {
    pub fn has_majority_without(&self, nodes: &[usize]) -> bool {
        2 * self.replicas.iter().filter(|node| !nodes.contains(node)).count() > self.replicas.len()
    }
}

impl Status {
    pub fn groups(&self) -> impl Iterator<Item = &Group> {
        self.homes.iter().chain([&self.root])
    }

    pub fn node(&self, id: usize) -> Option<&Node> {
        self.nodes.iter().find(|node| node.id == id)
    }

    pub fn terms(&self) -> Vec<u64> {
        self.groups().map(|group| group.term).collect()
    }

    pub fn homes_without_majority(&self, away: &[usize]) -> Vec<u32> {
        (0..)
            .zip(&self.homes)
            .filter(|(_, home)| !home.has_majority_without(away))
            .map(|(id, _)| id)
            .collect()
    }
}
