//! What the operator wants of the cluster.
//!
//! A command only states its wish, as an [`Order`] to the root, and then watches. The wish is part of the
//! [`View`] from then on, so it is carried out whatever becomes of the command or of the root's leader.

use std::collections::BTreeSet;

use holdfast_planted::{Bug, planted};
use serde::{Deserialize, Serialize};

use super::forcing::Survivor;
use super::{Change, View};
use crate::ids::{Epoch, HomeId, NodeId};
use crate::layout::NodeInfo;
use crate::levels::Level;

/// What a node is there for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Duty {
    /// It holds replicas and may lead, as every node does unless it is ordered otherwise.
    #[default]
    Serving,
    /// Serving, until its turn to restart comes.
    DueToRestart,
    /// Its turn has come, and it hands over whatever it leads.
    Resting,
    /// It restarts, unless it has started since this version of the view.
    Restarting {
        /// A process that was [registered](View::registered_at) later has had its restart.
        since: u64,
    },
    /// Its replicas are being moved elsewhere.
    Draining,
    /// It holds nothing and counts for nothing. Its number is never given to another address.
    Removed,
}

impl Duty {
    /// Whether replicas may be placed on the node.
    pub fn stays(self) -> bool {
        !matches!(self, Duty::Draining | Duty::Removed)
    }

    /// Whether it is part of a restart that is not over.
    pub fn restarts(self) -> bool {
        self.stays() && self != Duty::Serving
    }
}

/// Takes effect whole, and only if no other order has since the sender looked. So one that comes late or twice
/// does nothing, and what the sender checked still holds.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Order {
    /// [`View::ordered_at`], as the sender saw it.
    pub after: u64,
    /// A command's random name for its order, by which it tells in [`View::last_ticket`] that the order has taken effect,
    /// or that another command's has. The cluster's orders to itself have none.
    pub ticket: Option<u64>,
    /// Applied in order, all in one version of the view.
    pub steps: Vec<Step>,
}

/// One part of an [`Order`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Step {
    /// A new node, which must take the next free number.
    Add(NodeId, NodeInfo),
    /// Gives a node a new duty, in place of the one that it had.
    Assign(NodeId, Duty),
    /// The home goes on from this replica alone. See [`forcing`](crate::view::forcing).
    Force(HomeId, Survivor),
    /// Sets [`View::restoring`] to the backup's checksum.
    BeginRestore {
        /// The restore's epoch. The order does nothing unless that is still live.
        restorer: Epoch,
        /// The backup's checksum. A restore that was cut short can be finished only with the same backup.
        backup: u64,
    },
    /// Clears it, and ends the restore's epoch.
    EndRestore {
        /// The restore's epoch. The order does nothing unless that is still live.
        restorer: Epoch,
    },
    /// The homes' recovery elections go on without this node, until it starts again. See [`absentees`](crate::view::absentees).
    GiveUp {
        /// The node that stays dark.
        node: NodeId,
        /// Its last [registration](View::registered_at), as the operator saw it. The step does nothing if it has started since.
        after: Option<u64>,
    },
    /// Gives or withdraws the promise that [disks can be trusted](crate::trust).
    TrustDisks(bool),
    /// Finishes an upgrade: the releases that do not speak this [level](crate::levels) are refused for good.
    Require(Level),
    /// Keeps out the programs that may write, and has those fenced that are in.
    Close,
    /// Lets them in again.
    Open,
    /// From level 3: begins a [growth](crate::view::size) of the space to so many bytes, unless one is under way.
    Grow(u64),
}

impl Order {
    /// Whether it would shut out a release whose newest level is this.
    pub fn requires_more_than(&self, newest: Level) -> bool {
        self.steps.iter().any(|step| matches!(*step, Step::Require(level) if level > newest))
    }

    /// Whether it would make the space larger than this.
    pub fn grows_beyond(&self, most_bytes: u64) -> bool {
        self.steps.iter().any(|step| matches!(*step, Step::Grow(bytes) if bytes > most_bytes))
    }

    /// Whether it would force a home on, which only a salvage allows.
    pub fn forces(&self) -> bool {
        self.steps.iter().any(|step| matches!(step, Step::Force(..)))
    }
}

impl View {
    /// `Serving`, unless an order has said otherwise.
    #[inline]
    pub fn duty(&self, node: NodeId) -> Duty {
        self.duties.get(&node).copied().unwrap_or_default()
    }

    /// The nodes that have not been removed.
    pub fn node_ids(&self) -> impl Iterator<Item = NodeId> + Clone + '_ {
        (0..self.nodes.len() as NodeId).filter(|&node| self.duty(node) != Duty::Removed)
    }

    /// A node to ask for the root. Successive numbers go round them all, the removed ones too: one of those may be the
    /// only node that this copy knows of and that still runs.
    pub fn any_node(&self, number: u64) -> Option<NodeId> {
        Some(number.checked_rem(self.nodes.len() as u64)? as NodeId)
    }

    /// The nodes that are neither removed nor on their way out.
    pub fn staying(&self) -> impl Iterator<Item = NodeId> + Clone + '_ {
        self.node_ids().filter(|&node| self.duty(node).stays())
    }

    /// An order, with no ticket, that takes effect only if this view has seen the latest one.
    pub fn order(&self, steps: Vec<Step>) -> Order {
        Order { after: self.ordered_at, ticket: None, steps }
    }

    /// The steps that have `joining` serve and `leaving` drain. An address that is known keeps its number.
    pub fn resize(
        &self,
        replicas: u32,
        joining: &[NodeInfo],
        leaving: &[NodeId],
    ) -> Result<Vec<Step>, String> {
        let mut steps = Vec::new();
        let mut then = self.clone();
        let mut take = |then: &mut View, step: Step| {
            then.apply(&Change::Ordered(then.order(vec![step.clone()])));
            steps.push(step);
        };
        for info in joining {
            match then.nodes.iter().position(|known| known.address == info.address).map(|it| it as NodeId) {
                Some(node) if leaving.contains(&node) => {
                    return Err(format!(
                        "{} is node {node}'s own address. To replace a machine under the same address, just start \
                         node {node} on the new one, with an empty directory",
                        info.address
                    ));
                }
                Some(node) if !info.domain.is_empty() && info.domain != then.nodes[node as usize].domain => {
                    return Err(format!(
                        "{} is node {node}'s address, whose domain is `{}` and cannot be changed. \
                         For another domain, add a node with another port",
                        info.address, then.nodes[node as usize].domain
                    ));
                }
                Some(node) if then.duty(node).stays() => {}
                Some(node) => take(&mut then, Step::Assign(node, Duty::Serving)),
                None => {
                    then.check_spelling(info.machine())?;
                    let node = then.nodes.len() as NodeId;
                    take(&mut then, Step::Add(node, info.clone()));
                }
            }
        }
        for &node in leaving {
            if node as usize >= self.nodes.len() {
                return Err(format!("there is no node {node}. `holdfast status --json` lists the nodes"));
            } else if then.duty(node).stays() {
                take(&mut then, Step::Assign(node, Duty::Draining));
            }
        }
        let count = |view: &View, nodes: &mut dyn Iterator<Item = NodeId>| {
            BTreeSet::from_iter(nodes.map(|node| view.nodes[node as usize].machine())).len()
        };
        // A machine that was added and has never run keeps nothing apart, and may be a typing error.
        let is_real = |node: &NodeId| {
            self.processes.contains_key(node) || self.groups().any(|(_, group)| group.members.contains(node))
        };
        let machines_before = count(self, &mut self.staying().filter(is_real));
        let machines = count(&then, &mut then.staying());
        let replicas = replicas as usize;
        let nodes = then.staying().count();
        if nodes < replicas || machines < replicas.min(machines_before) {
            return Err(format!(
                "each home has {replicas} replicas to keep apart, and this would leave {nodes} nodes on {machines} machines. \
                 Add another first, or use `holdfast replace`"
            ));
        }
        Ok(steps)
    }

    /// Host names ignore case, but machines are told apart by their spelling.
    fn check_spelling(&self, host: &str) -> Result<(), String> {
        let known = || self.nodes.iter().map(NodeInfo::machine);
        match known().find(|it| it.eq_ignore_ascii_case(host)) {
            Some(other) if known().all(|it| it != host) => Err(format!(
                "{host} is the cluster's machine {other}. Spell it so, or it would count as a second machine"
            )),
            _ => Ok(()),
        }
    }

    /// The root logs no other order. A sender's copy may list nodes that the root never added.
    pub fn accepts(&self, order: &Order) -> bool {
        let mut nodes = self.nodes.len() as NodeId;
        self.is_current(order)
            && order.steps.iter().all(|step| match *step {
                Step::Add(node, _) => {
                    nodes += 1;
                    node == nodes - 1
                }
                Step::Assign(node, _) | Step::GiveUp { node, .. } => node < nodes,
                Step::Force(home, survivor) => (home as usize) < self.homes.len() && survivor.node < nodes,
                Step::BeginRestore { .. } | Step::EndRestore { .. } | Step::TrustDisks(_) => true,
                Step::Grow(_) => self.level.written >= Level::THIRD,
                Step::Require(_) | Step::Close | Step::Open => true,
            })
    }

    /// Whether nothing has overtaken the order: neither another order, nor the fence of the restore that gave it.
    fn is_current(&self, order: &Order) -> bool {
        order.after == self.ordered_at
            && order.steps.iter().all(|step| match *step {
                Step::BeginRestore { restorer, backup } => {
                    self.is_restorer(restorer) && self.restoring.is_none_or(|begun| begun == backup)
                }
                Step::EndRestore { restorer } => self.is_restorer(restorer) || planted(Bug::AnyRestoreOpens),
                _ => true,
            })
    }

    pub(crate) fn obey(&mut self, order: &Order) {
        if !self.is_current(order) {
            return;
        }
        self.ordered_at = self.version;
        self.last_ticket = order.ticket.unwrap_or(self.last_ticket);
        for step in &order.steps {
            match *step {
                Step::Add(node, ref info) => {
                    self.logged_nodes = node + 1;
                    // A copy may know of the node already, from its cluster file.
                    match self.nodes.get_mut(node as usize) {
                        Some(known) => known.clone_from(info),
                        None => self.nodes.push(info.clone()),
                    }
                }
                Step::Assign(node, Duty::Serving) => drop(self.duties.remove(&node)),
                Step::Assign(node, duty) => drop(self.duties.insert(node, duty)),
                Step::Force(home, survivor) => self.order_force(home, survivor),
                Step::GiveUp { node, after } => self.give_up(node, after),
                Step::TrustDisks(are_trusted) => {
                    for group in self.homes.iter_mut().chain([&mut self.root]) {
                        group.trusts_disks = are_trusted;
                    }
                }
                Step::Require(level) => self.level.required = self.level.required.max(level),
                Step::Close => self.closed_at = self.closed_at.or(Some(self.next_epoch)),
                Step::Open => self.closed_at = None,
                Step::Grow(bytes) => self.begin_growth(bytes),
                Step::BeginRestore { backup, .. } => self.set_restoring(Some(backup)),
                Step::EndRestore { restorer } => {
                    self.set_restoring(None);
                    self.computes.remove(&restorer);
                }
            }
        }
        self.update_restart_roll();
    }

    fn update_restart_roll(&mut self) {
        let restarting = self.duties.iter().filter(|(_, duty)| duty.restarts());
        let mut restarting = restarting.map(|(&node, _)| node).peekable();
        if restarting.peek().is_none() {
            self.restart_roll.clear();
        }
        self.restart_roll.extend(restarting);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Layout;

    #[test]
    fn a_machine_is_not_added_again_in_other_letters() {
        let node = |address: &str| NodeInfo { address: address.into(), domain: String::new() };
        let view = View::initial(&Layout::new(vec![node("db0:7000")], 1, 1, 1 << 20));
        assert!(view.resize(1, &[node("DB0:7004")], &[]).unwrap_err().contains("second machine"));
        assert!(view.resize(1, &[node("db0:7004")], &[]).is_ok());
    }
}
