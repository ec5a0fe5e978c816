//! Whether a damaged replica has had all that its peers can lend. `holdfast force` gives up no page or entry until it has.
//!
//! Mending asks in *passes*: each asks every peer that answers for all that is missing. A pass proves something only if the same
//! peers, with the same states, answered from its start to its end. One peer's pages may need another's entries to fit.

use holdfast_wire::ids::{NodeId, Position};

/// What a pass depends on.
#[derive(Default, PartialEq)]
pub(super) struct Holdings {
    /// The draft's last entry, and how many pages it lacks.
    pub own: Option<(Position, u64)>,
    /// The same of each node that answers.
    pub offered: Vec<(NodeId, Option<(Position, u64)>)>,
}

#[derive(Default)]
pub(super) struct Exhaustion {
    holdings: Holdings,
    /// The pass that is under way began with those.
    is_pass_undisturbed: bool,
    is_proved: bool,
}

impl Exhaustion {
    /// Call before each decision that a node cannot supply something.
    pub fn observe(&mut self, holdings: Holdings) {
        if holdings != self.holdings {
            *self = Exhaustion { holdings, ..Exhaustion::default() };
        }
    }

    pub fn begin_pass(&mut self) {
        self.is_pass_undisturbed = true;
    }

    pub fn end_pass(&mut self) {
        self.is_proved |= self.is_pass_undisturbed;
    }

    pub fn is_proved_for(&self, holdings: &Holdings) -> bool {
        self.is_proved && self.holdings == *holdings
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn of(nodes: &[NodeId]) -> Holdings {
        Holdings { own: None, offered: nodes.iter().map(|&node| (node, None)).collect() }
    }

    #[test]
    fn a_pass_during_which_a_peer_was_silent_proves_nothing() {
        let mut exhaustion = Exhaustion::default();
        exhaustion.observe(of(&[0, 1]));
        exhaustion.begin_pass();
        exhaustion.observe(of(&[0]));
        exhaustion.observe(of(&[0, 1]));
        exhaustion.end_pass();
        assert!(!exhaustion.is_proved_for(&of(&[0, 1])));

        exhaustion.begin_pass();
        exhaustion.observe(of(&[0, 1]));
        exhaustion.end_pass();
        assert!(exhaustion.is_proved_for(&of(&[0, 1])));
        assert!(!exhaustion.is_proved_for(&of(&[0, 1, 2])), "a new peer has yet to be asked");
    }
}
