//! Keeping out the releases that the cluster's [level](holdfast_wire::levels) has left behind.

use holdfast_wire::levels::{InForce, Level, Levels};
use holdfast_wire::{Peer, trial};

use super::{Endpoint, Key};
use crate::connection::{Connection, Failure, Stage};
use crate::greeting::Hello;

impl Endpoint {
    /// The most that this process has been told, by [`Endpoint::raise_level`] or by a node's greeting. So a node that has lost its note
    /// learns the level before it hears any message.
    pub fn level(&self) -> InForce {
        self.hello.level
    }

    /// The newest level that this process and all the nodes that have greeted it speak.
    pub fn common_level(&self) -> Level {
        self.node_levels.values().copied().fold(self.hello.levels.newest, Level::min)
    }

    /// Closes the connections whose other ends do not speak the required level. The greeting refuses them from now on.
    pub fn raise_level(&mut self, level: InForce) {
        let level = self.hello.level.join(level);
        self.hello.level = level;
        trial::follow(level);
        if level.required == self.enforced_level {
            return;
        }
        self.enforced_level = level.required;
        let is_outdated = |it: &Connection| it.levels.is_some_and(|it| it.check_required(level).is_err());
        let outdated = self.connections.iter().filter(|(_, it)| is_outdated(it));
        for key in outdated.map(|(key, _)| key).collect::<Vec<Key>>() {
            match self.connections.get(key).map(|connection| connection.stage) {
                Some(Stage::Link(peer, _)) => self.end_link(peer),
                Some(_) => self.fail(key, Failure::Behind),
                None => {}
            }
        }
    }

    /// Only a node of this history is believed, since nothing takes a level back.
    pub(super) fn hear_levels(&mut self, key: Key, other: &Hello) {
        self.connections[key].levels = Some(other.levels);
        if let Peer::Node(node) = other.from
            && other.history == self.hello.history
        {
            self.node_levels.insert(node, other.levels.newest);
            self.hello.level = self.hello.level.join(other.level);
        }
    }

    /// Whether a program must shun this node. If all nodes have gone back to a lower level, the program would write at one that
    /// they have not reached. A single node with an old disk learns the level from its peers, and then passes.
    pub(super) fn has_gone_back(&self, other: &Hello) -> bool {
        matches!(self.hello.from, Peer::Compute(_))
            && !self.hello.is_command
            && other.level.required < self.hello.level.written
            && other.history == self.hello.history
            && other.history.is_founded()
    }

    #[cfg(test)]
    pub(crate) fn hello(&self) -> &Hello {
        &self.hello
    }

    /// For tests: greets as another release would.
    #[doc(hidden)]
    pub fn pretend_levels(&mut self, levels: Levels) {
        self.hello.levels = levels;
    }
}
