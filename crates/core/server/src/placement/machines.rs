//! Which machines the nodes are on, and which of those hold homes together.
//!
//! Two failures stop a home if the two machines share it. So the fewer pairs of machines share any, the rarer that is.

use std::cell::OnceCell;
use std::collections::{BTreeMap, BTreeSet};

use holdfast_wire::ids::NodeId;
use holdfast_wire::view::View;

/// A machine goes by the number of its first node, which is its gateway if there are cells.
type Machine = NodeId;

pub(super) struct Machines<'a> {
    view: &'a View,
    /// Indexed by [`NodeId`].
    of_node: Vec<Machine>,
    /// How many nodes stay, indexed by [`Machine`].
    staying: Vec<usize>,
    /// Worked out only if a replica is to move.
    sharing: OnceCell<Sharing>,
}

#[derive(Default)]
struct Sharing {
    /// How many homes are wanted on each set of machines.
    sets: BTreeMap<Vec<Machine>, usize>,
    /// The lower first.
    pairs: BTreeSet<(Machine, Machine)>,
}

/// The machines that would hold a home together for the first time. Less is better.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Novelty {
    pub new_pairs: usize,
    pub is_new_set: bool,
}

impl<'a> Machines<'a> {
    pub fn new(view: &'a View) -> Machines<'a> {
        let mut by_name = BTreeMap::new();
        let of_node =
            (0..).zip(view.nodes.iter()).map(|(node, info)| *by_name.entry(info.machine()).or_insert(node));
        let of_node: Vec<Machine> = of_node.collect();
        let mut staying = vec![0; of_node.len()];
        for node in view.staying() {
            staying[of_node[node as usize] as usize] += 1;
        }
        Machines { view, of_node, staying, sharing: OnceCell::new() }
    }

    /// Of the nodes that stay.
    pub fn count(&self) -> usize {
        self.staying.iter().filter(|&&nodes| nodes > 0).count()
    }

    pub fn is_first_of_several(&self, node: NodeId) -> bool {
        self.staying[node as usize] > 1
    }

    fn set_of(&self, nodes: impl Iterator<Item = NodeId>) -> Vec<Machine> {
        super::sorted(nodes.map(|node| self.of_node[node as usize]))
    }

    fn sharing(&self) -> &Sharing {
        self.sharing.get_or_init(|| {
            let mut sharing = Sharing::default();
            for home in &self.view.homes {
                let set = self.set_of(home.wanted.iter().copied());
                for (nth, &low) in set.iter().enumerate() {
                    sharing.pairs.extend(set[nth + 1..].iter().map(|&high| (low, high)));
                }
                *sharing.sets.entry(set).or_default() += 1;
            }
            sharing
        })
    }

    /// How many homes are wanted on just the machines of `node` and `rest`.
    pub fn homes_with(&self, node: NodeId, rest: &[NodeId]) -> usize {
        self.sharing().sets.get(&self.set_of(rest.iter().copied().chain([node]))).copied().unwrap_or(0)
    }

    /// What it costs to put `node` beside `rest`.
    pub fn novelty(&self, node: NodeId, rest: &[NodeId]) -> Novelty {
        let is_stranger = |&&peer: &&NodeId| {
            let (one, other) = (self.of_node[node as usize], self.of_node[peer as usize]);
            !self.sharing().pairs.contains(&(one.min(other), one.max(other)))
        };
        Novelty {
            new_pairs: rest.iter().filter(is_stranger).count(),
            is_new_set: self.homes_with(node, rest) == 0,
        }
    }
}
