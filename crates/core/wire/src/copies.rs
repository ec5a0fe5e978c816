//! Telling copies of one program apart.
//!
//! A machine that is resumed twice from one snapshot gives two processes with the same memory: the same epoch, counters and
//! random numbers. What cannot be copied is a connection, since its other end goes on with one of them at most. So:
//!
//! - A node gives each connection of a compute node a fresh [name](connection_name), and answers to that name. No copy gets
//!   another's answers, and since the root gives an epoch to a name, no two are given the same epoch.
//! - Copies that inherit a live epoch are found out by their [`Voice`], and the epoch is fenced.
//! - Until then they count their tries alike. So each try's key has a [tag](try_tag), and no home takes one copy's try for
//!   the other's. A witness accepts one try for each id, and tells whoever is in doubt the tag of the one that committed.
//! - The name that a program has for a try includes a [`Salt`], which the witness keeps with the outcome.
//! - A link's hedges, or a stranger, can bring one copy the other's answers after all. So what a request is answered by
//!   includes random bits, which the coordinator is given anew in each round.

use holdfast_planted::{Bug, planted};
use serde::{Deserialize, Serialize};

use crate::checksum::sum;
use crate::ids::{Salt, Tag, TryId};
use crate::outcome::Outcome;
use crate::time::{Now, Time};

const PROCESS_BITS: u32 = 20;

/// The number in a new connection's [`Peer::Compute`](crate::Peer::Compute). `claimed` is the dialler's own, or the last
/// that it was given.
pub fn connection_name(claimed: u64, random: u64) -> u64 {
    random << PROCESS_BITS | process_of(claimed)
}

/// What all of a process's names have in common. Others may have it too, so it is only ever a hint.
pub fn process_of(name: u64) -> u64 {
    name & ((1 << PROCESS_BITS) - 1)
}

/// A compute node's claim that, from beat `since` to beat `until`, its newest connection was the one with this name.
///
/// A copy cannot speak without a connection of its own, so its claims soon contradict the other's. One process's claims never
/// do, however late they come. A copy from an old snapshot may claim only beats from before the other's present name. It gives
/// itself away by knowing a later time at an earlier beat.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Voice {
    /// The [connection's name](connection_name).
    pub name: u64,
    /// The first beat that the claim covers.
    pub since: u64,
    /// The last beat that it covers.
    pub until: u64,
    /// The latest time that it knew when it got the name.
    pub named_at: Time,
    /// The latest time that it knew at beat `until`.
    pub reached: Time,
}

impl Voice {
    /// Whether no single process could have made both claims, so that the epoch has copies and must be
    /// fenced.
    pub fn contradicts(&self, other: &Voice) -> bool {
        let overlaps = self.since <= other.until && other.since <= self.until;
        (overlaps && self.name != other.name) || self.knows_too_much(other) || other.knows_too_much(self)
    }

    fn knows_too_much(&self, later: &Voice) -> bool {
        self.until < later.since && self.reached > later.named_at
    }
}

/// Differs between two copies' tries unless their ids, reads and writes are the same, neither copy has made a connection
/// yet, and they agree in their `random` bits and, to the nanosecond, in their clocks. They are then one try, as if it had been sent before the snapshot.
pub fn try_tag(id: TryId, ops: &[u8], voice: &Voice, now: Now, random: u64) -> Tag {
    let words = [id.witness.into(), id.serial, voice.name, now.as_nanos() as u64, random, sum(ops)];
    sum(words.map(u64::to_le_bytes).as_flattened())
}

/// What a witness still knows of the try that committed under an id.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Evidence {
    /// Until the id is acknowledged.
    pub tag: Option<Tag>,
    /// As long, and as long as the outcome if a program may have a name with it.
    pub salt: Option<Salt>,
}

/// What a witness's answer about an id means for the try whose name has this salt.
pub fn named_outcome(answer: Outcome, evidence: Evidence, salt: Salt) -> Outcome {
    match (answer, evidence.salt) {
        (Outcome::Committed, Some(committed)) if committed != salt => Outcome::Aborted,
        // Most likely another try. But a copy's acknowledgement may have made the witness drop this one's salt.
        (Outcome::Committed, None) => Outcome::Forgotten,
        _ => answer,
    }
}

/// What a witness's answer about an id means for the try with the tag `own`, whose coordinator has not acknowledged it.
pub fn own_outcome(answer: Outcome, committed_tag: Option<Tag>, own: Tag) -> Outcome {
    match (answer, committed_tag) {
        _ if planted(Bug::CopiesShareOutcomes) => answer,
        (Outcome::Committed, Some(tag)) if tag != own => Outcome::Aborted,
        // A copy has acknowledged the id. That may have been this very try, sent before the snapshot, or another.
        (Outcome::Committed, None) => Outcome::Forgotten,
        _ => answer,
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;

    /// With 32 bits, some thirty pairs would be alike.
    #[test]
    fn half_a_million_copies_that_agree_in_all_but_chance_have_as_many_tags() {
        let id = TryId { epoch: 1, witness: 0, serial: 0 };
        let tag = |random| try_tag(id, b"add one", &Voice::default(), Now::ZERO, random);
        assert_eq!((0..500_000).map(tag).collect::<HashSet<Tag>>().len(), 500_000);
    }
}
