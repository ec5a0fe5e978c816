//! Getting a stamp from the root in one round trip, with no lease.
//!
//! The asker asks every replica of the root at once. The leader answers with a stamp, and each replica with
//! its term. If a majority report the leader's term, no later leader had been elected when the ask was sent,
//! so the stamp exceeds every stamp issued before then, and with that every commit that had returned.

use smallvec::SmallVec;

use crate::ids::{NodeId, Term};
use crate::message::Grant;

/// The answers to one ask so far. Make a new one, with a new ask number, to ask again.
#[derive(Debug, Default)]
pub struct Tally {
    terms: SmallVec<[(NodeId, Term); 6]>,
    /// The grant of the highest term.
    grant: Option<(NodeId, Term, Grant)>,
}

impl Tally {
    /// Counts an answer. Once the grant can be believed, returns it and the leader that gave it.
    pub fn count(&mut self, from: NodeId, term: Term, grant: Option<Grant>) -> Option<(NodeId, Grant)> {
        if !self.terms.contains(&(from, term)) {
            self.terms.push((from, term));
        }
        if let Some(grant) = grant
            && self.grant.as_ref().is_none_or(|(_, best, _)| *best < term)
        {
            self.grant = Some((from, term, grant));
        }
        let (leader, term, grant) = self.grant.as_ref()?;
        let agreeing = grant.voters.iter().filter(|&&voter| self.terms.contains(&(voter, *term))).count();
        (agreeing > grant.voters.len() / 2).then(|| (*leader, grant.clone()))
    }
}
