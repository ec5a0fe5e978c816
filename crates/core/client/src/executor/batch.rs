//! A batch: the calls that an executor commits as one section.

use holdfast_planted::{Bug, planted};
use holdfast_wire::ids::{Epoch, HomeId, TryId};
use holdfast_wire::message::{BatchPart, CallId, Return};
use holdfast_wire::time::{Now, Time};
use smallvec::SmallVec;

use super::log::Log;
use super::mixing::Needs;
use super::packing::{Packed, pack};
use super::sessions::Sessions;
use super::store::{BatchNo, Ticket};
use super::workspace::Workspace;
use crate::port::{Caller, Commit};

#[derive(Default)]
pub struct Batch {
    pub calls: Vec<(Ticket, CallId)>,
    /// Until it is sealed.
    pub returns: Vec<Return>,
    pub size: Size,
    pub needs: Needs,
    pub log: Log,
    /// The sealed batches with which it shares a line that either writes. It stays open until they have committed.
    pub after: SmallVec<[BatchNo; 8]>,
    /// The newest call when its first wait ended. From then on it is *due*, and no later call may give it another wait. It might never be sealed otherwise.
    pub due_after: Option<Ticket>,
    /// None while it is open.
    pub sealed: Option<Sealed>,
}

#[derive(Clone, Copy, Default)]
pub struct Size {
    /// Counted for each run that touches them.
    pub lines: usize,
    pub result_bytes: usize,
}

impl Size {
    pub fn add(&mut self, other: Size) {
        self.lines += other.lines;
        self.result_bytes += other.result_bytes;
    }

    pub fn subtract(&mut self, other: Size) {
        self.lines -= other.lines;
        self.result_bytes -= other.result_bytes;
    }
}

/// What a batch has once it takes no more calls.
pub struct Sealed {
    pub caller: Caller,
    pub id: TryId,
    /// None once it is with the coordinator. From then on only the homes can end it.
    pub unsent: Option<Unsent>,
}

/// A sealed batch may wait for two things. Its reads must be known to hold at a time after the commits whose writes it has
/// read. And a home must have carried out the earlier orders before it gets a line that it has not sent, or a late release could
/// undo the hold that the prepare takes.
pub struct Unsent {
    commit: Commit,
    not_before: Time,
    syncs: SmallVec<[(HomeId, u64); 4]>,
}

impl Batch {
    pub fn is_sent(&self) -> bool {
        self.sealed.as_ref().is_some_and(|sealed| sealed.unsent.is_none())
    }

    /// The lines must be packed now, since the next batch changes them in place.
    pub fn seal(
        &mut self,
        number: BatchNo,
        caller: Caller,
        workspace: &Workspace,
        sessions: &mut Sessions,
        now: Now,
    ) -> TryId {
        let last_voter = self.needs.last_voter();
        let witnesses = self.returns.iter().map(|it| it.call.id.witness).chain(last_voter);
        let Packed { shares, ops, saved_at, with_reads, with_new_lines } =
            pack(number, &self.log, witnesses, &workspace.store);
        let mut callers: Vec<Epoch> = self.returns.iter().map(|it| it.call.id.epoch).collect();
        callers.sort_unstable();
        callers.dedup();
        let part = |&(home, _): &(HomeId, u32)| BatchPart {
            session: sessions.id(home).expect("a batch ends with the sessions that it needs"),
            returns: Vec::new(),
            callers: callers.clone(),
            callers_lease: Time::ZERO,
            votes_last: last_voter == Some(home),
        };
        let mut parts: Vec<BatchPart> = shares.iter().map(part).collect();
        for returned in self.returns.drain(..) {
            let place = shares.binary_search_by_key(&returned.call.id.witness, |&(home, _)| home);
            parts[place.expect("every witness takes part")].returns.push(returned);
        }
        let not_before = if planted(Bug::BatchSentBeforeItsPredecessorsTime) { Time::ZERO } else { saved_at };
        let is_behind = sessions.time() < not_before;
        let mut syncs = SmallVec::new();
        for &(home, _) in &shares {
            if with_new_lines.contains(home) {
                syncs.push((home, sessions.sync(home, not_before, now)));
            } else if is_behind && with_reads.contains(home) {
                syncs.push((home, sessions.sync_once(home, not_before, now)));
            }
        }
        let map = workspace.map();
        let id = map.new_id(last_voter.unwrap_or(shares[caller.number as usize % shares.len()].0));
        let commit = Commit {
            id,
            salt: Default::default(),
            is_named: false,
            began: now,
            read_at: None,
            shares,
            ops,
            map_version: map.map_version,
            batch: parts.into(),
            kept: Vec::new(),
        };
        let unsent = Some(Unsent { commit, not_before, syncs });
        self.sealed = Some(Sealed { caller, id, unsent });
        id
    }
}

impl Sealed {
    /// What to hand to the coordinator, once there is nothing more to wait for.
    pub fn take_commit(&mut self, sessions: &Sessions) -> Option<Commit> {
        let is_ready = |unsent: &mut Unsent| {
            unsent.syncs.iter().all(|&(home, round)| sessions.has_answered(home, round))
        };
        let Unsent { commit, not_before, .. } = self.unsent.take_if(is_ready)?;
        Some(Commit { read_at: Some(sessions.time().max(not_before)), ..commit })
    }
}
