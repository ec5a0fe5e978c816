//! Committing: one round of prepares, then the decision.
//!
//! Nothing is sent until the try has a young stamp and every participant a leader that is alive, so a try that cannot
//! get through fails cleanly and locks nothing. Once the prepares are out, only the homes can end the try: all say yes,
//! or one says no, or the witness tells. A timeout decides nothing.

use std::time::Duration;

use holdfast_planted::{Bug, planted};
use holdfast_wire::copies::{own_outcome, try_tag};
use holdfast_wire::ids::{GroupId, HomeId, NodeId, TryId, TryKey};
use holdfast_wire::message::{
    Decision, HomeRequest, Participant, Participants, Prepare, Refusal, RequestId, SETTLE_DELAY_STEP, Vote,
    Witness,
};
use holdfast_wire::ops::Ops;
use holdfast_wire::outcome::Outcome;
use holdfast_wire::time::{Now, Time};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::{Coordinator, Direct};
use crate::port::{Caller, Commit, Done, Failure};

/// With no more commits than this under way, latency matters more than the number of messages.
const LIGHT_LOAD: usize = 4;
/// How much longer each MiB of a try is given to reach the disks.
const TIMEOUT_PER_MIB: Duration = Duration::from_millis(100);
/// How long to wait for a witness that the try does not otherwise need. The next try picks another.
const IDLE_WITNESS_TIMEOUT: Duration = Duration::from_millis(250);

/// A try of at least this size is large. Large tries take turns, or they would overflow a connection's queue.
const LARGE_BYTES: usize = 128 << 10;
const MAX_LARGE_BYTES_IN_FLIGHT: usize = 32 << 20;
/// By now a large try is stuck at some home, and no longer in a queue.
const LARGE_TURN_LAPSE: Duration = Duration::from_secs(2);

pub struct Commits<T> {
    /// Waiting for a stamp.
    unstamped: Vec<Unsent<T>>,
    /// Waiting for a leader.
    unrouted: Vec<Unsent<T>>,
    /// Large, and waiting for room. First come, first served.
    oversize: Vec<Unsent<T>>,
    /// The large tries that are sent, with their sizes and when.
    large: Vec<(TryKey, usize, Now)>,
    sent: FxHashMap<TryKey, Sent<T>>,
    /// The requests by which witnesses were asked.
    settling: FxHashMap<RequestId, TryKey>,
    last_key: TryKey,
    /// The tags of the tries that are in doubt, or whose ids a [copy](holdfast_wire::copies) of this program has committed under.
    pub doubted: FxHashMap<TryId, u32>,
}

struct Unsent<T> {
    ticket: T,
    caller: Caller,
    commit: Commit,
    since: Now,
    deadline: Now,
}

struct Sent<T> {
    ticket: T,
    caller: Caller,
    id: TryId,
    ballots: Vec<Ballot>,
    /// What the ops came in, for the caller to use again.
    buffer: Vec<u8>,
    /// The largest proposal so far.
    time: Time,
    sent_at: Now,
    /// When to ask the witness, or to ask again.
    settle_at: Now,
    /// The request to the witness, and the generation of the route that it last took.
    asked: Option<(RequestId, Option<u32>)>,
    deadline: Now,
}

struct Ballot {
    home: HomeId,
    sent_on: Option<u32>,
    yes: bool,
    holders: SmallVec<[NodeId; 4]>,
}

impl<T> Commits<T> {
    pub fn new() -> Commits<T> {
        Commits {
            unstamped: Vec::new(),
            unrouted: Vec::new(),
            oversize: Vec::new(),
            large: Vec::new(),
            sent: FxHashMap::default(),
            settling: FxHashMap::default(),
            doubted: FxHashMap::default(),
            last_key: TryKey { epoch: 0, order: 0, tag: 0 },
        }
    }

    pub fn is_idle(&self) -> bool {
        self.unstamped.is_empty()
            && self.unrouted.is_empty()
            && self.oversize.is_empty()
            && self.sent.is_empty()
    }

    pub fn is_light(&self) -> bool {
        self.sent.len() < LIGHT_LOAD
    }

    fn has_room_for(&self, bytes: usize) -> bool {
        let in_flight = || self.large.iter().map(|&(_, bytes, _)| bytes).sum::<usize>();
        bytes < LARGE_BYTES
            || (self.oversize.is_empty()
                && (self.large.is_empty() || in_flight() + bytes <= MAX_LARGE_BYTES_IN_FLIGHT))
    }

    pub fn is_settling(&self, request: RequestId) -> bool {
        self.settling.contains_key(&request)
    }
}

impl<T> Coordinator<T> {
    pub(super) fn commit(&mut self, ticket: T, deadline: Now, caller: Caller, commit: Commit) {
        if let Some(open) = self.tries.get_mut(caller.number) {
            open.committing = true;
            open.id = None;
        }
        self.send_when_ready(Unsent { ticket, caller, commit, since: self.now, deadline });
    }

    pub(super) fn send_stamped_commits(&mut self) {
        std::mem::take(&mut self.commits.unstamped)
            .into_iter()
            .for_each(|unsent| self.send_when_ready(unsent));
    }

    fn send_oversize_commits(&mut self) {
        self.commits.large.retain(|&(.., sent_at)| self.now < sent_at + LARGE_TURN_LAPSE);
        std::mem::take(&mut self.commits.oversize)
            .into_iter()
            .for_each(|unsent| self.send_when_ready(unsent));
    }

    fn send_when_ready(&mut self, unsent: Unsent<T>) {
        let Some(first_ask) = self.tries.get_mut(unsent.caller.number).map(|open| open.first_ask) else {
            return self.end_commit(unsent.ticket, unsent.caller, unsent.commit.id, Err(Failure::Fenced));
        };
        let (mut missing, mut is_needed) = (None, false);
        for &(home, len_bytes) in &unsent.commit.shares {
            if !self.is_alive(home) {
                self.probe(home);
                (missing, is_needed) = (Some(home), is_needed || len_bytes > 0);
            }
        }
        self.note_stall(unsent.caller, unsent.since);
        let expired = self.has_passed(unsent.deadline);
        let reached = self.shared.latest().max(unsent.commit.read_at.unwrap_or_default());
        let has_room = self.commits.has_room_for(unsent.commit.ops.len());
        let failure = match (missing, self.stamper.lease_for(first_ask, reached, self.now)) {
            (None, Some((stamp, lease))) if has_room => return self.send_prepares(unsent, stamp, lease),
            // A stamp grows old while its try waits for room, and the root is not to blame for that.
            (None, _) if expired && !has_room => Failure::Overloaded,
            (None, Some(_)) => return self.commits.oversize.push(unsent),
            (None, None) if expired => Failure::Unavailable(GroupId::Root),
            (None, None) => return self.commits.unstamped.push(unsent),
            (Some(_), _) if !is_needed && (expired || self.since(unsent.since) > IDLE_WITNESS_TIMEOUT) => {
                Failure::Conflict(None)
            }
            (Some(home), _) if expired => Failure::Unavailable(GroupId::Home(home)),
            (Some(_), _) => return self.commits.unrouted.push(unsent),
        };
        self.end_commit(unsent.ticket, unsent.caller, unsent.commit.id, Err(failure));
    }

    fn send_prepares(&mut self, unsent: Unsent<T>, stamp: Time, lease: Time) {
        let Unsent { ticket, caller, commit, deadline, .. } = unsent;
        assert!(self.is_current(caller), "a try must not commit under the lease of a later epoch");
        let Commit { id, read_at, shares, ops, map_version } = commit;
        let (len_bytes, mut unsent_ops) = (ops.len(), &ops[..]);
        let last = self.commits.last_key;
        let key = TryKey {
            epoch: caller.epoch,
            order: if last.epoch == caller.epoch { last.order + 1 } else { 1 },
            tag: if planted(Bug::CopiesShareKeys) {
                0
            } else {
                try_tag(id, &ops, &self.membership.voice, self.now)
            },
        };
        self.commits.last_key = key;
        let participants: Participants =
            shares.iter().map(|&(home, _)| Participant { home, term: self.routes.get(home).term }).collect();
        let (size_mib, settle) = ((len_bytes >> 20) as u8, self.config.layout.timing.settle());
        let lag_steps = self.timeouts.steps_before_settling(settle);
        self.commits.large.extend((len_bytes >= LARGE_BYTES).then_some((key, len_bytes, self.now)));
        let direct = match self.config.direct {
            // Through cells, followers seldom know the way to a compute node.
            Direct::WhenLight => self.uplink.is_none() && self.commits.is_light(),
            forced => forced == Direct::Always,
        };
        let read_at = read_at.unwrap_or(stamp);
        self.expect_outcome(id);
        let witness = Witness { serial: id.serial };
        let mut ballots = Vec::with_capacity(shares.len());
        for (home, len_bytes) in shares {
            let ops = unsent_ops.split_off(..len_bytes as usize).expect("the shares add up");
            let prepare = Prepare {
                key,
                participants: participants.clone(),
                after: read_at.max(stamp),
                lease,
                echo: self.routes.get(home).reading,
                read_at,
                age: caller.age,
                witness: (home == id.witness).then_some(witness),
                direct,
                settle_delay: size_mib + lag_steps,
                map_version,
                ops: Ops::from_packed(ops),
            };
            let sent_on = self.send(home, HomeRequest::Prepare(prepare));
            ballots.push(Ballot { home, sent_on, yes: false, holders: SmallVec::new() });
        }
        if let Some(open) = self.tries.get_mut(caller.number) {
            open.claims.retain(|home| ballots.iter().all(|ballot| ballot.home != *home));
        }
        let settle_at = self.now
            + settle
            + SETTLE_DELAY_STEP * u32::from(lag_steps)
            + TIMEOUT_PER_MIB * u32::from(size_mib);
        let sent = Sent {
            ticket,
            caller,
            id,
            ballots,
            buffer: if len_bytes < LARGE_BYTES { ops } else { Vec::new() },
            time: stamp,
            sent_at: self.now,
            settle_at,
            asked: None,
            deadline,
        };
        self.commits.sent.insert(key, sent);
    }

    pub(super) fn handle_vote(&mut self, home: HomeId, key: TryKey, vote: Vote) {
        match vote {
            Vote::Yes(proposal) => self.count_yes(home, key, proposal, |_| true),
            Vote::No(refusal) => {
                self.decide(key, Decision::Abort, Err(refusal.into()));
                match refusal {
                    Refusal::Fenced(epoch) if self.membership.epoch == Some(epoch) => self.fence(),
                    Refusal::WrongHome => self.beat_now(),
                    _ => {}
                }
            }
            Vote::Unsure => {
                let Some(sent) = self.commits.sent.get_mut(&key) else { return };
                sent.settle_at = self.now;
                // The same node may be leading in a new term.
                self.probe(home);
                self.sweep_now();
            }
        }
    }

    pub(super) fn handle_held(
        &mut self,
        from: NodeId,
        home: HomeId,
        key: TryKey,
        proposal: Time,
        quorum: u8,
    ) {
        self.count_yes(home, key, proposal, |ballot| {
            if !ballot.holders.contains(&from) {
                ballot.holders.push(from);
            }
            ballot.holders.len() >= usize::from(quorum)
        });
    }

    fn count_yes(
        &mut self,
        home: HomeId,
        key: TryKey,
        proposal: Time,
        is_durable: impl FnOnce(&mut Ballot) -> bool,
    ) {
        let Some(sent) = self.commits.sent.get_mut(&key) else { return };
        let Some(ballot) = sent.ballots.iter_mut().find(|ballot| ballot.home == home) else { return };
        if !is_durable(ballot) {
            return;
        }
        ballot.yes = true;
        sent.time = sent.time.max(proposal);
        if sent.ballots.iter().all(|ballot| ballot.yes) {
            let (time, buffer) = (sent.time, std::mem::take(&mut sent.buffer));
            self.timeouts.note_commit(self.now.saturating_sub(sent.sent_at), self.now);
            self.shared.learn_time(time);
            self.decide(key, Decision::Commit(time), Ok(Done::Committed(buffer)));
        }
    }

    pub(super) fn handle_outcome(&mut self, request: RequestId, answer: Outcome, tag: Option<u32>) {
        let Some(&key) = self.commits.settling.get(&request) else { return };
        let outcome = own_outcome(answer, tag, key.tag);
        if let Some(sent) = self.commits.sent.get(&key) {
            self.timeouts.note_commit(self.since(sent.sent_at), self.now);
            // The copy that did commit may still need the witness to remember that.
            self.commits.doubted.extend((outcome != answer).then_some((sent.id, key.tag)));
        }
        match outcome {
            // Whoever settled it knows the time, and has told the participants.
            Outcome::Committed => self.finish(key, Ok(Done::Nothing)),
            Outcome::Aborted => {
                let is_fenced = self.membership.epoch != Some(key.epoch);
                self.decide(
                    key,
                    Decision::Abort,
                    Err(if is_fenced { Failure::Fenced } else { Failure::Conflict(None) }),
                );
            }
            Outcome::Forgotten => self.finish(key, Err(Failure::Unknown)),
        }
    }

    /// Whether a try of this process has or had the id, or it is too old to tell.
    pub(super) fn may_be_own(&self, id: TryId) -> bool {
        self.shared.has_had_epoch(id.epoch) && (self.drawn.may_contain(id) || self.losses.has_expired(id))
    }

    /// What a witness's answer about an id means here. If this process has a try with that id, the program asks about that
    /// one, and not about a [copy](holdfast_wire::copies)'s. So "committed" needs evidence: that try's success, or its tag.
    pub(super) fn outcome_here(&self, id: TryId, answer: Outcome, tag: Option<u32>) -> Outcome {
        if answer != Outcome::Committed || !self.may_be_own(id) {
            return answer;
        }
        let Commits { unstamped, unrouted, oversize, sent, doubted, .. } = &self.commits;
        let unreceived = self.witnesses.unreceived(id);
        if self.losses.contains(id) || unreceived.is_some_and(|it| it.is_lost) {
            return Outcome::Aborted;
        }
        if self.successes.contains(id) || unreceived.is_some_and(|it| it.has_committed) {
            return Outcome::Committed;
        }
        let under_way = || sent.iter().find(|(_, sent)| sent.id == id).map(|(key, _)| key.tag);
        if let Some(own) = doubted.get(&id).copied().or_else(under_way) {
            return own_outcome(answer, tag, own);
        }
        // The witness refuses a second try under the id.
        let mut unsent = unstamped.iter().chain(unrouted).chain(oversize);
        let is_unsent = self.tries.has_id(id) || unsent.any(|unsent| unsent.commit.id == id);
        if is_unsent { Outcome::Aborted } else { Outcome::Forgotten }
    }

    fn decide(&mut self, key: TryKey, decision: Decision, result: Result<Done, Failure>) {
        let Some(sent) = self.commits.sent.get_mut(&key) else { return };
        for ballot in std::mem::take(&mut sent.ballots) {
            self.send_decision(ballot.home, key, decision);
        }
        self.finish(key, result);
    }

    fn finish(&mut self, key: TryKey, result: Result<Done, Failure>) {
        let Some(sent) = self.commits.sent.remove(&key) else { return };
        if let Some((request, _)) = sent.asked {
            self.commits.settling.remove(&request);
        }
        if let Some(place) = self.commits.large.iter().position(|&(large, ..)| large == key) {
            self.commits.large.remove(place);
            self.send_oversize_commits();
        }
        if matches!(result, Err(Failure::Unknown)) {
            self.commits.doubted.insert(sent.id, key.tag);
        }
        self.end_commit(sent.ticket, sent.caller, sent.id, result);
    }

    fn end_commit(&mut self, ticket: T, caller: Caller, id: TryId, result: Result<Done, Failure>) {
        match result {
            Ok(_) => self.note_success(id),
            Err(Failure::Unknown) => {}
            Err(_) => self.note_loss(id),
        }
        if !self.commits.doubted.contains_key(&id) || planted(Bug::DoubtAcknowledged) {
            self.acknowledge(id);
        }
        if let Some(open) = self.tries.get_mut(caller.number) {
            open.committing = false;
        }
        self.end_try(caller.number);
        self.complete(ticket, result);
    }

    pub(super) fn sweep_commits(&mut self) {
        self.send_oversize_commits();
        self.send_stamped_commits();
        std::mem::take(&mut self.commits.unrouted)
            .into_iter()
            .for_each(|unsent| self.send_when_ready(unsent));
        let mut sent = std::mem::take(&mut self.commits.sent);
        let mut expired = Vec::new();
        for (&key, sent) in &mut sent {
            if self.has_passed(sent.deadline) {
                expired.push(key);
            } else {
                self.chase_commit(key, sent);
            }
        }
        self.commits.sent = sent;
        for key in expired {
            if planted(Bug::CoordinatorAbortsOnTimeout) {
                self.decide(key, Decision::Abort, Err(Failure::Conflict(None)));
            }
            self.finish(key, Err(Failure::Unknown));
        }
    }

    /// Asks the witness if a vote is overdue or may be lost. Votes still count meanwhile.
    fn chase_commit(&mut self, key: TryKey, sent: &mut Sent<T>) {
        let is_late = self.since(sent.sent_at) > self.timeouts.suspect_after();
        let mut may_be_lost = !self.is_current(sent.caller);
        for ballot in sent.ballots.iter().filter(|ballot| !ballot.yes) {
            may_be_lost |= ballot.sent_on != Some(self.routes.get(ballot.home).generation);
            if is_late {
                self.probe(ballot.home);
            }
        }
        let witness = sent.id.witness;
        let is_due = match sent.asked {
            None => may_be_lost,
            Some((_, asked_on)) => {
                self.probe(witness);
                asked_on != Some(self.routes.get(witness).generation)
            }
        };
        if is_due || sent.settle_at <= self.now {
            let request = sent.asked.map_or_else(|| self.new_request(), |(request, _)| request);
            self.commits.settling.insert(request, key);
            sent.asked = Some((request, self.send(witness, HomeRequest::AskOutcome(request, sent.id))));
            sent.settle_at = self.now + self.timeouts.ask_witness_again();
        }
    }
}
