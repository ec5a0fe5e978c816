//! What a key is for.
//!
//! The node that accepts a program's connection puts the key's role into the connection's [name](crate::copies::connection_name).
//! Gateways label envelopes with that name, so the role reaches whichever node opens the message, and no gateway decodes one.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::ids::{NodeId, Peer};

/// A connection's name has its role in the two bits from here.
const ROLE_SHIFT: u32 = 62;

/// What a key is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Role {
    /// Reads snapshots, takes backups and asks for the status.
    ReadOnly,
    /// Also commits, calls and executes calls. It is trusted with the data.
    Program,
    /// Also gives orders and restores backups.
    Operator,
    /// Serves as this node, and is trusted with everything.
    Node(NodeId),
}

impl fmt::Display for Role {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Role::ReadOnly => write!(f, "a read-only program"),
            Role::Program => write!(f, "a program"),
            Role::Operator => write!(f, "the operator"),
            Role::Node(node) => write!(f, "node {node}"),
        }
    }
}

impl Role {
    /// For a sentence: "node 0 and node 1".
    pub fn list(roles: &[Role]) -> String {
        Vec::from_iter(roles.iter().map(Role::to_string)).join(" and ")
    }

    /// The role with which a key attaches, or runs a command. A node's may then only look.
    pub fn as_client(self) -> Role {
        if matches!(self, Role::Node(_)) { Role::ReadOnly } else { self }
    }

    /// `name`, changed to say that its connection has this role as a client.
    pub fn mark(self, name: u64) -> u64 {
        let bits: u64 = match self {
            Role::Operator => 0,
            Role::Program => 1,
            Role::ReadOnly => 2,
            Role::Node(_) => 3,
        };
        bits << ROLE_SHIFT | name & ((1 << ROLE_SHIFT) - 1)
    }
}

impl Peer {
    /// Whether it is a node, or a command that runs with a node's granted file.
    pub fn has_node_key(self) -> bool {
        !matches!(self, Peer::Compute(name) if name >> ROLE_SHIFT != 3)
    }

    /// The role that its connection has proved.
    #[inline]
    pub fn role(self) -> Role {
        match self {
            Peer::Node(node) => Role::Node(node),
            Peer::Compute(name) => match name >> ROLE_SHIFT {
                0 => Role::Operator,
                1 => Role::Program,
                _ => Role::ReadOnly,
            },
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::copies::process_of;

    #[test]
    fn a_name_has_the_role_that_it_was_marked_with_whatever_it_was_before() {
        for role in [Role::ReadOnly, Role::Program, Role::Operator, Role::Node(3)] {
            for name in [0, 1 << 62, 1 << 63, u64::MAX] {
                assert_eq!(Peer::Compute(role.mark(name)).role(), role.as_client());
                assert_eq!(Peer::Compute(role.mark(name)).has_node_key(), role == Role::Node(3));
                assert_eq!(process_of(role.mark(name)), process_of(name));
            }
        }
    }
}
