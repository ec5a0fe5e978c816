//! The road graph, in this process's memory and in the space, with one layout.
//!
//! Each junction names a run of the arcs. Searches read nothing else, and only the feed writes it, so its
//! pages stay in the compute node's cache. What dispatch rewrites lies apart, in [`Edge`](crate::model::Edge).

use holdfast::collections::Array;
use holdfast::{Ptr, Result, Section};

holdfast::plain! {
    /// A position on a plane, in units that are alike in both directions.
    #[derive(Debug, Default, PartialEq, Eq)]
    pub struct Point {
        /// Grows eastwards.
        pub x: i32,
        /// Grows northwards.
        pub y: i32,
    }

    /// A road in one direction.
    #[derive(Debug, Default, PartialEq, Eq)]
    pub struct Arc {
        /// The node that it leads to.
        pub to: u32,
        /// The travel time as it is now.
        pub time: u32,
    }

    /// A node of the graph.
    #[derive(Debug, Default, PartialEq, Eq)]
    pub struct Junction {
        /// The index of the first arc that leaves it.
        pub first_arc: u32,
        /// How many do. They follow one another.
        pub arc_count: u32,
        /// One more than the number of the truck that is based here, or 0.
        pub yard: u32,
    }

    /// The graph in the space.
    pub struct Roads {
        /// Indexed by node.
        pub junctions: Array<Junction>,
        /// Sorted by the node that they leave.
        pub arcs: Array<Arc>,
        /// Each node's position.
        pub points: Array<Point>,
        /// The sum of the arcs' times. A reader that finds another sum has seen part of a section.
        pub total_time: Ptr<i64>,
    }
}

impl Point {
    /// In a straight line, rounded to the nearest whole unit.
    pub fn distance(self, other: Point) -> i64 {
        let (east, north) = (f64::from(self.x) - f64::from(other.x), f64::from(self.y) - f64::from(other.y));
        (east * east + north * north).sqrt().round() as i64
    }
}

/// What a search needs of a graph.
pub trait Network {
    /// A junction and the arcs that leave it.
    fn leave(&mut self, node: u32) -> Result<(Junction, &[Arc])>;
}

/// The graph in this process's memory.
pub struct Graph {
    /// Indexed by node.
    pub junctions: Vec<Junction>,
    /// Sorted by the node that they leave.
    pub arcs: Vec<Arc>,
}

impl Graph {
    /// `arcs` pairs each arc with the node that it leaves.
    pub fn new(nodes: usize, mut arcs: Vec<(u32, Arc)>) -> Graph {
        arcs.sort_by_key(|&(from, _)| from);
        let mut junctions = vec![Junction::default(); nodes];
        for (index, &(from, _)) in arcs.iter().enumerate().rev() {
            junctions[from as usize].first_arc = index as u32;
            junctions[from as usize].arc_count += 1;
        }
        Graph { junctions, arcs: arcs.into_iter().map(|(_, arc)| arc).collect() }
    }

    /// The arcs that leave `node`.
    pub fn arcs_from(&self, node: u32) -> &[Arc] {
        let junction = self.junctions[node as usize];
        &self.arcs[junction.first_arc as usize..][..junction.arc_count as usize]
    }
}

impl Network for &Graph {
    #[inline]
    fn leave(&mut self, node: u32) -> Result<(Junction, &[Arc])> {
        Ok((self.junctions[node as usize], self.arcs_from(node)))
    }
}

/// What [`Roads::total_time`] should hold, for these arcs.
pub fn total_time(arcs: &[Arc]) -> i64 {
    arcs.iter().map(|arc| i64::from(arc.time)).sum()
}

impl Roads {
    /// The graph as `section` sees it, read as a search goes.
    pub fn live<'a>(&'a self, section: &'a mut Section) -> Live<'a> {
        Live { roads: self, section, arcs: Vec::new() }
    }

    /// Fetches side by side whatever the cache lacks. A search that crosses the map would otherwise stop for
    /// a round trip at each page that has changed.
    pub fn prefetch(&self, section: &mut Section) -> Result<()> {
        section.prefetch(&[self.junctions.range(), self.arcs.range()])
    }

    /// Reads the whole graph into this process's memory.
    pub fn copy(&self, section: &mut Section) -> Result<Graph> {
        Ok(Graph { junctions: self.junctions.to_vec(section)?, arcs: self.arcs.to_vec(section)? })
    }

    /// Whether the arcs' times add up to their total, as they do in every state that whole sections made.
    pub fn adds_up(&self, section: &mut Section) -> Result<bool> {
        Ok(total_time(&self.arcs.to_vec(section)?) == section.load(self.total_time)?)
    }
}

/// The graph in the space, as a [`Network`] that reads through one section.
pub struct Live<'a> {
    roads: &'a Roads,
    section: &'a mut Section,
    /// Room for one junction's arcs.
    arcs: Vec<Arc>,
}

impl Network for Live<'_> {
    #[inline]
    fn leave(&mut self, node: u32) -> Result<(Junction, &[Arc])> {
        let junction = self.roads.junctions.get(self.section, node as usize)?;
        let count = junction.arc_count as usize;
        self.arcs.resize(self.arcs.len().max(count), Arc::default());
        self.roads.arcs.read(self.section, junction.first_arc as usize, &mut self.arcs[..count])?;
        Ok((junction, &self.arcs[..count]))
    }
}
