//! The operator's word that a node's disk is gone for good, so that recovery elections need not wait for it.
//!
//! The word trusts the other disks, and must not outlive the moment for which it was given. If the node came back and
//! acknowledged a write, a later election without it could lose that write to one old disk.
//!
//! For the homes, the word on a dark node is a registration of nobody as its process, which the node's next start replaces. The root may be
//! the group that waits, so its replicas are told directly, by a [`Word`]. So is a node that runs without its disk: the process that
//! the word names tells its groups.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::View;
use super::orders::Step;
use crate::identity::{ProcessId, Registration};
use crate::ids::{NodeId, Position};

/// The word as the root's replicas get it, and those of the given-up nodes that run.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Word {
    /// The nodes that are given up.
    pub gone: Vec<NodeId>,
    /// The processes that answered the operator. It holds only among these: while they run, no disk of theirs can go back.
    pub shown: BTreeMap<NodeId, ProcessId>,
    /// The end of their best log of the root. It holds only until somebody is admitted after that, so for one election at most.
    pub last: Position,
}

impl Word {
    /// Whether it gives up the former disk of this very process.
    pub fn writes_off(&self, node: NodeId, process: ProcessId) -> bool {
        self.gone.contains(&node) && self.shown.get(&node) == Some(&process)
    }
}

impl View {
    /// Whether the operator has given the node up, and it has not started since.
    pub fn is_given_up(&self, node: NodeId) -> bool {
        self.processes.get(&node).is_some_and(|it| it.process == ProcessId::default())
    }

    /// The nodes of which half must have noted the root's members, before a learner joins these voters.
    pub fn asked_before_promotion(&self, voters: &[NodeId]) -> impl Iterator<Item = NodeId> {
        self.staying().filter(move |&node| !voters.contains(&node) && !self.is_given_up(node))
    }

    /// The step that gives the node up, unless it is already.
    pub fn step_to_give_up(&self, node: NodeId) -> Option<Step> {
        (!self.is_given_up(node)).then(|| Step::GiveUp { node, after: self.registered_at(node) })
    }

    pub(super) fn give_up(&mut self, node: NodeId, after: Option<u64>) {
        if self.registered_at(node) == after {
            self.processes
                .insert(node, Registration { process: ProcessId::default(), version: self.version });
        }
    }
}
