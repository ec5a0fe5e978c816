//! Getting a stamp from the root in one round trip, with no lease.
//!
//! The asker asks every replica of the root at once. The leader answers with a stamp, and each replica with
//! its term. If a majority report the leader's term, no later leader had been elected when the ask was sent,
//! so the stamp exceeds every stamp issued before then, and with that every commit that had returned.

use holdfast_planted::{Bug, planted};
use holdfast_wire::ids::{NodeId, Position, Term};
use holdfast_wire::message::{Grant, Mandate};
use smallvec::SmallVec;

/// The answers to one ask so far. Make a new one, with a new ask number, to ask again.
#[derive(Debug, Default)]
pub struct Tally {
    mandates: SmallVec<[(NodeId, Mandate); 6]>,
    /// The latest grant of the highest term: the voters that an earlier one names may since have left.
    grant: Option<(NodeId, Term, Grant)>,
}

impl Tally {
    /// Counts an answer. Once the grant can be believed, returns it and the leader that gave it.
    pub fn count(&mut self, from: NodeId, mandate: Mandate, grant: Option<Grant>) -> Option<(NodeId, Grant)> {
        let is_same = |&(node, it): &(NodeId, Mandate)| {
            node == from && Mandate { reading: mandate.reading, ..it } == mandate
        };
        if !self.mandates.iter().any(is_same) {
            self.mandates.push((from, mandate));
        }
        let term = mandate.term;
        if let Some(grant) = grant
            && self.grant.as_ref().is_none_or(|(_, best, _)| *best <= term)
        {
            self.grant = Some((from, term, grant));
        }
        let (leader, term, grant) = self.grant.as_ref()?;
        let agrees = |&&(voter, admitted_at): &&(NodeId, Option<Position>)| {
            self.mandates.iter().any(|&(node, it)| {
                let is_admitted = Some(it.admitted_at) == admitted_at || planted(Bug::TwinBacksStamp);
                node == voter && it.term == *term && is_admitted
            })
        };
        let agreeing = grant.voters.iter().filter(agrees).count();
        (agreeing > grant.voters.len() / 2 || planted(Bug::StampWithoutMajority))
            .then(|| (*leader, self.with_readings(grant.clone())))
    }

    /// The voters that the grant names, and that have not answered. There are none before a grant has come.
    pub fn silent_voters(&self) -> impl Iterator<Item = NodeId> {
        let voters = self.grant.iter().flat_map(|(.., grant)| &grant.voters).map(|&(voter, _)| voter);
        voters.filter(|&voter| self.mandates.iter().all(|&(node, _)| node != voter))
    }

    /// One that comes from a relay has them already.
    fn with_readings(&self, mut grant: Grant) -> Grant {
        if grant.readings.is_empty() {
            grant.readings.extend(self.mandates.iter().map(|&(node, it)| (node, it.reading)));
        }
        grant
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_repeated_ask_does_not_wait_for_a_voter_that_has_left() {
        let grant = |voters: &[NodeId]| Grant {
            stamp: Default::default(),
            voucher: Default::default(),
            lease: Default::default(),
            voters: voters.iter().map(|&voter| (voter, Some(Position::default()))).collect(),
            view_version: 1,
            map_version: 1,
            fenced: false,
            at_risk: Vec::new(),
            readings: Vec::new(),
        };
        let mut tally = Tally::default();
        let mandate = Mandate { term: 5, ..Mandate::default() };
        assert_eq!(tally.count(2, mandate, Some(grant(&[0, 2]))), None);
        let counted = Grant { readings: vec![(2, mandate.reading)], ..grant(&[2]) };
        assert_eq!(tally.count(2, mandate, Some(grant(&[2]))), Some((2, counted)));
    }
}
