//! Which large copies a node takes at once.
//!
//! A copy that replaces a state needs room for both, so the node takes one of those at a time. An empty replica needs no such room.
//! Its limit is the sender's network, which also carries that machine's commits. So an empty disk refills from several machines at
//! once, and from each at its usual pace.

use holdfast_wire::ids::{GroupId, NodeId};

use super::Host;

/// More would crowd out the entries and heartbeats that come by the same link.
const MAX_COPIES: usize = 3;

/// A large copy on its way to this node.
#[derive(Clone, Copy, Debug)]
pub(crate) struct IncomingCopy {
    pub group: GroupId,
    pub from: NodeId,
    /// The replica has pages already.
    pub replaces: bool,
}

/// The large copies that a node is receiving.
#[derive(Debug, Default)]
pub struct IncomingCopies(Vec<IncomingCopy>);

impl IncomingCopies {
    /// Whether there is none.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Whether the group's copy is taken beside an older one.
    pub(crate) fn is_extra(&self, group: GroupId) -> bool {
        self.0.iter().skip(1).any(|copy| copy.group == group)
    }

    pub(crate) fn end(&mut self, group: GroupId) {
        self.0.retain(|copy| copy.group != group);
    }
}

impl<S> Host<S> {
    /// Returns whether the copy may begin. If so, it counts until [`IncomingCopies::end`].
    pub(crate) fn admit_copy(&mut self, new: IncomingCopy) -> bool {
        let (view, copies) = (&self.inputs.view, &mut self.receiving.0);
        let machine = |copy: &IncomingCopy| view.nodes.get(copy.from as usize).map(|node| node.machine());
        let clashes =
            |other: &IncomingCopy| machine(other) == machine(&new) || other.replaces && new.replaces;
        let has_room = copies.len() < MAX_COPIES && !copies.iter().any(clashes);
        if has_room {
            copies.push(new);
        }
        has_room
    }
}
