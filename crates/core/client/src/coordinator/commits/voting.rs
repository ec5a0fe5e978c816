//! From the prepares to the decision.
//!
//! Once the prepares are out, only the homes can end the try: all vote yes, or one votes no, or the witness tells. A timeout
//! decides nothing, since the last yes may be on its way, and a home that has settled the try may have shown its writes
//! already. So when a vote is overdue the coordinator asks the witness, and at the deadline it says that it does not know.
//!
//! Each yes proposes a time, and the try commits at the largest. The decision only lets the participants unlock sooner
//! than they would by settling, so nobody waits for it to arrive.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use holdfast_planted::{Bug, planted};
use holdfast_wire::copies::{Voice, own_outcome, try_tag};
use holdfast_wire::ids::{Epoch, HomeId, NodeId, Tag, TryId, TryKey};
use holdfast_wire::message::{
    Decision, HomeRequest, Participant, Participants, Prepare, Refusal, RequestId, SETTLE_DELAY_STEP,
    Subscription, Witness,
};
use holdfast_wire::ops::Ops;
use holdfast_wire::outcome::Outcome;
use holdfast_wire::space::Lines;
use holdfast_wire::time::{Now, Reading, Time};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::held::{Barriers, Held, Wait};
use super::{Ended, LARGE_BYTES, Ready, Unsent};
use crate::coordinator::clock::Clock;
use crate::coordinator::config::Direct;
use crate::coordinator::router::Router;
use crate::coordinator::stamper::Stamper;
use crate::port::{Caller, Commit, Done, Failure};
use crate::{Cache, Shared};

/// With no more commits than this under way, latency matters more than the number of messages.
const LIGHT_LOAD: usize = 4;
/// How many [`SETTLE_DELAY_STEP`]s each MiB of a try is given to reach the disks. Its homes count one, from when they have it.
const STEPS_PER_MIB: u32 = 4;
/// How many a try is given for a second round of votes. What slow commits have earned is enough for several rounds, and is not given again.
const STEPS_FOR_SECOND_ROUND: u8 = 6;

pub struct Voting<T> {
    /// Each lacks at least one yes.
    sent: FxHashMap<TryKey, Sent<T>>,
    /// The requests by which witnesses were asked. Each names a try in `sent`, whose `asked` names it in turn.
    settling: FxHashMap<RequestId, TryKey>,
    /// Keys rise in the order of sending, so none is used twice.
    last_key: TryKey,
    /// What the tries in `sent` have yet to send.
    pub held: Held,
    /// The last large try was settled. A small one's echo may have let it in too soon, so they now wait for the next.
    is_narrow: bool,
    /// The last epoch in which a try was given up.
    given_up_in: Option<Epoch>,
    direct: Direct,
    /// How long the homes usually wait before they settle a try themselves.
    settle_after: Duration,
    shared: Arc<Shared>,
}

struct Sent<T> {
    ticket: T,
    caller: Caller,
    id: TryId,
    /// One for each participant.
    ballots: SmallVec<[Ballot; 12]>,
    /// The replicas that have said that they hold a home's prepare, each once.
    holders: Vec<(HomeId, NodeId)>,
    /// What the ops came in, for the caller to use again. The prepares share it until they have left.
    buffer: Bytes,
    /// The largest proposal so far, and at least the stamp.
    time: Time,
    sent_at: Now,
    /// When to ask the witness, or to ask again.
    settle_at: Now,
    /// How long its homes are given to vote, once they all have it.
    timeout: Duration,
    is_large: bool,
    /// The request to the witness, and the generation of the route that it last took.
    asked: Option<(RequestId, Option<u32>)>,
    deadline: Now,
}

struct Ballot {
    home: HomeId,
    /// The generation of the route that the prepare took.
    sent_on: Option<u32>,
    /// The vote is durable at a majority of the home. Unset only by a new timeline.
    yes: bool,
}

impl<T> Voting<T> {
    pub fn new(direct: Direct, settle_after: Duration, shared: Arc<Shared>) -> Voting<T> {
        Voting {
            sent: FxHashMap::default(),
            settling: FxHashMap::default(),
            last_key: TryKey { epoch: 0, order: 0, tag: 0 },
            held: Held::default(),
            is_narrow: false,
            given_up_in: None,
            direct,
            settle_after,
            shared,
        }
    }

    pub fn is_idle(&self) -> bool {
        self.sent.is_empty()
    }

    /// Whether the epoch has sent a try of which a prepare may still be on its way, and commit it.
    pub fn may_yet_commit(&self, epoch: Epoch) -> bool {
        self.given_up_in == Some(epoch) || self.sent.keys().any(|key| key.epoch == epoch)
    }

    pub fn is_light(&self) -> bool {
        self.sent.len() < LIGHT_LOAD
    }

    pub fn is_settling(&self, request: RequestId) -> bool {
        self.settling.contains_key(&request)
    }

    /// The tag of the try with this id, if its prepares are out.
    pub fn tag_of(&self, id: TryId) -> Option<Tag> {
        self.sent.iter().find(|(_, sent)| sent.id == id).map(|(key, _)| key.tag)
    }

    /// The first phase: sends each participant its share.
    pub fn prepare(
        &mut self,
        ready: Ready<T>,
        voice: &Voice,
        stamper: &Stamper,
        clock: &Clock,
        router: &mut Router,
    ) -> TryKey {
        let Ready {
            unsent: Unsent { ticket, caller, commit, trailing_ask, pin, deadline, .. },
            stamp,
            lease,
        } = ready;
        let Commit { id, salt, is_named, began, read_at, shares, ops, map_version, batch, kept, .. } = commit;
        let result_bytes: usize =
            batch.iter().flat_map(|part| &part.returns).map(|it| it.result.peek().len()).sum();
        // An executor has seen to it that its batches are quick, and could not spare the round trip.
        let is_large = ops.len() >= LARGE_BYTES && shares.len() > 1 && batch.is_empty();
        let echoes = !is_large && (!self.is_narrow || self.held.all_barriers().next().is_none());
        let later_rounds = u8::from(batch.iter().any(|part| part.votes_last));
        let mut batch = batch.into_iter().map(Box::new);
        let read_at = read_at.unwrap_or(stamp);
        let after = read_at.max(stamp);
        assert!(after < lease, "a try must commit within its epoch's lease");
        assert!(
            shares.iter().any(|&(home, _)| home == id.witness),
            "a try without its witness cannot be settled"
        );

        let tag = if planted(Bug::CopiesShareKeys) {
            0
        } else {
            try_tag(id, &ops, voice, clock.now(), router.outbox.random)
        };
        let key = self.next_key(caller.epoch, tag);
        let participants: Participants =
            shares.iter().map(|&(home, _)| Participant { home, term: router.term(home) }).collect();
        let size_mib = ((ops.len() + result_bytes) >> 20) as u8;
        // Slow commits earn more time where all are slow. One that alone is late would only keep the others waiting for its locks.
        let lag_steps =
            if self.shared.limps() { 0 } else { clock.timeouts.steps_before_settling(self.settle_after) };
        let direct = match self.direct {
            // Through cells, followers seldom know the way to a compute node.
            Direct::WhenLight => router.outbox.uplink.is_none() && self.is_light(),
            forced => forced == Direct::Always,
        };
        let trailing_ask = trailing_ask.filter(|&ask| ask > stamper.spared_ask());
        let nearest =
            trailing_ask.and_then(|_| shares.iter().map(|it| it.0).min_by_key(|&it| router.hops_to(it)));
        let ops = Bytes::from(ops);
        let mut unsent_ops = ops.clone();
        let mut ballots = SmallVec::<[Ballot; 12]>::new();
        for (home, len_bytes) in shares {
            let ops = Ops::new(unsent_ops.split_to(len_bytes as usize));
            let awaited_ask = trailing_ask.filter(|_| nearest == Some(home));
            let prepare = Prepare {
                key,
                participants: Participants::from_packed(participants.packed()),
                after,
                lease,
                echo: router.readings(home).echo(stamper).filter(|_| echoes),
                read_at,
                age: caller.age,
                witness: (home == id.witness).then_some(Witness { serial: id.serial, salt, is_named }),
                direct,
                trails: awaited_ask.is_some(),
                settle_delay: (size_mib + lag_steps).saturating_add(STEPS_FOR_SECOND_ROUND * later_rounds),
                lag_steps,
                map_version,
                batch: batch.next(),
                kept: subscription(home, &kept, &router.cache),
                pin,
                checksum: ops.checksum(),
                ops,
            };
            let sent_on = match awaited_ask {
                Some(first_ask) => {
                    self.held.hold(key, Wait::Stamp { home, prepare, first_ask, began });
                    Some(router.generation(home))
                }
                None => self.held.send(home, prepare, clock, router),
            };
            ballots.push(Ballot { home, sent_on, yes: false });
        }
        assert!(unsent_ops.is_empty(), "a try would commit without some of its writes");

        if is_large {
            let mut barriers = Barriers::new(ballots.iter().map(|it| it.home), deadline, clock.now());
            barriers.ask(key, clock, router);
            self.held.hold(key, Wait::Barriers(barriers));
        }

        let timeout = self.settle_after
            + SETTLE_DELAY_STEP * (u32::from(lag_steps) + STEPS_PER_MIB * u32::from(size_mib));
        let sent = Sent {
            ticket,
            caller,
            id,
            ballots,
            holders: Vec::new(),
            buffer: if ops.len() < LARGE_BYTES { ops } else { Bytes::new() },
            time: stamp,
            sent_at: clock.now(),
            settle_at: clock.now() + timeout,
            timeout,
            is_large,
            asked: None,
            deadline,
        };
        let other = self.sent.insert(key, sent);
        assert!(other.is_none(), "two tries would count each other's votes");
        key
    }

    /// The nodes may have lost any yes so far, and no further prepare may leave. So the tries that are out are settled.
    pub fn forget_votes(&mut self) {
        if planted(Bug::VotesOutlastTimeline) {
            return;
        }
        for sent in self.sent.values_mut() {
            sent.ballots.iter_mut().for_each(|ballot| ballot.yes = false);
            sent.holders.clear();
            sent.time = Time::ZERO;
        }
        self.held = Held::default();
    }

    /// Another program has sent a prepare in this epoch's name, and a home would vote on no lower order. Returns false if that leaves
    /// too few, so that the epoch must be given up.
    pub fn skip_orders(&mut self, epoch: Epoch, order: u64) -> bool {
        let has_room = order < u64::MAX / 2;
        if has_room {
            self.last_key = self.last_key.max(TryKey { epoch, order, tag: 0 });
        }
        has_room
    }

    fn next_key(&mut self, epoch: Epoch, tag: Tag) -> TryKey {
        let last = self.last_key;
        let order = if last.epoch == epoch { last.order + 1 } else { 1 };
        self.last_key = TryKey { epoch, order, tag };
        self.last_key
    }

    pub fn handle_passed(&mut self, home: HomeId, node: NodeId, key: TryKey, reading: Reading) {
        if let Some(barriers) = self.held.barriers_of(key) {
            barriers.note_arrival(home, node, reading);
        }
    }

    /// Whether the home's challenge must wait for its answer, because a large try has yet to reach its other homes.
    pub fn defers_echo(&mut self, home: HomeId, node: NodeId, reading: Reading) -> bool {
        self.held.all_barriers().fold(false, |defers, (_, it)| it.defers_echo(home, node, reading) | defers)
    }

    /// The echoes that let the homes vote on a large try which they all have.
    pub fn release_echoes(&mut self, clock: &Clock) -> Option<Vec<(NodeId, HomeId, Reading)>> {
        let (key, echoes) = self.held.all_barriers().find_map(|(key, it)| Some((key, it.echoes()?)))?;
        self.held.end_barriers(key);
        let sent = self.sent.get_mut(&key).expect("only a try that is sent has barriers");
        sent.settle_at = clock.now() + sent.timeout;
        Some(echoes)
    }

    /// Counts a replica that holds the prepare. Returns whether a quorum does, which is as good as the leader's yes.
    pub fn count_holder(&mut self, from: NodeId, home: HomeId, key: TryKey, quorum: u8) -> bool {
        let Some(Sent { holders, .. }) = self.sent.get_mut(&key) else { return false };
        if !holders.contains(&(home, from)) {
            holders.push((home, from));
        }
        holders.iter().filter(|holder| holder.0 == home).count() >= usize::from(quorum)
    }

    /// The last yes commits the try.
    pub fn count_yes(
        &mut self,
        home: HomeId,
        key: TryKey,
        proposal: Time,
        clock: &mut Clock,
        router: &mut Router,
    ) -> Option<Ended<T>> {
        let sent = self.sent.get_mut(&key)?;
        sent.ballot(home)?.yes = true;
        sent.time = sent.time.max(proposal);
        router.note_yes(home, sent.sent_at, clock);
        if !sent.is_unanimous() {
            let last = sent.id.witness;
            if sent.ballots.iter().all(|ballot| ballot.yes || ballot.home == last)
                && self.held.note_votes(key, last, sent.time)
            {
                sent.settle_at = sent.settle_at.max(clock.now() + sent.timeout);
                self.held.release_last_votes(clock, router);
            }
            return None;
        }
        self.is_narrow &= !sent.is_large;
        let time = sent.time;
        // Turning it back while it is full would copy all of it.
        let mut buffer = std::mem::take(&mut sent.buffer).try_into_mut().unwrap_or_default();
        buffer.clear();
        clock.timeouts.note_commit(clock.since(sent.sent_at), clock.now());
        self.shared.learn_time(time, &router.cache);
        self.decide(key, Decision::Commit(time), Ok(Done::Committed(time, buffer.into())), clock, router)
    }

    /// Any no aborts it.
    pub fn count_no(
        &mut self,
        key: TryKey,
        refusal: Refusal,
        clock: &Clock,
        router: &mut Router,
    ) -> Option<Ended<T>> {
        self.decide(key, Decision::Abort, Err(refusal.into()), clock, router)
    }

    /// The home cannot tell whether it has voted, so the witness is asked at once.
    pub fn handle_unsure(&mut self, home: HomeId, key: TryKey, clock: &mut Clock, router: &mut Router) {
        let Some(sent) = self.sent.get_mut(&key) else { return };
        sent.settle_at = clock.now();
        self.held.end_barriers(key);
        // The same node may be leading in a new term.
        router.probe(home, clock);
        clock.sweep_now();
    }

    /// The witness has settled the try.
    pub fn handle_outcome(
        &mut self,
        request: RequestId,
        answer: Outcome,
        tag: Option<Tag>,
        live: Option<Epoch>,
        clock: &mut Clock,
        router: &mut Router,
    ) -> Option<Ended<T>> {
        let key = *self.settling.get(&request)?;
        let outcome = own_outcome(answer, tag, key.tag);
        clock.timeouts.note_commit(clock.since(self.sent.get(&key)?.sent_at), clock.now());
        self.is_narrow |= self.sent[&key].is_large && outcome == Outcome::Aborted;
        let mut ended = match outcome {
            // Whoever settled it knows the time, and has told the participants.
            Outcome::Committed => self.finish(key, Ok(Done::Nothing), clock, router),
            Outcome::Aborted => {
                let failure = if live == Some(key.epoch) { Failure::Conflict(None) } else { Failure::Fenced };
                self.decide(key, Decision::Abort, Err(failure), clock, router)
            }
            Outcome::Forgotten => self.finish(key, Err(Failure::Unknown), clock, router),
        }?;
        if outcome != answer {
            // The copy that did commit may still need the witness to remember that.
            ended.doubt = Some(key.tag);
        }
        Some(ended)
    }

    /// Chases the votes that are late. Returns the tries whose deadlines have passed, to be [given up](Voting::give_up).
    pub fn sweep(&mut self, live: Option<Epoch>, clock: &Clock, router: &mut Router) -> Vec<TryKey> {
        let mut expired = Vec::new();
        for (&key, sent) in &mut self.sent {
            if clock.has_passed(sent.deadline) && !clock.is_in_grace(sent.sent_at) {
                expired.push(key);
            } else if let Some(barriers) = self.held.barriers_of(key) {
                barriers.ask(key, clock, router);
                if sent.may_be_lost(live, clock, router) || clock.now() >= barriers.until {
                    self.held.end_barriers(key);
                }
            } else if let Some(request) = sent.chase(live, clock, router) {
                self.settling.insert(request, key);
            }
        }
        expired
    }

    /// Ends the wait, and not the try, which may yet commit.
    pub fn give_up(&mut self, key: TryKey, clock: &Clock, router: &mut Router) -> Option<Ended<T>> {
        if planted(Bug::CoordinatorAbortsOnTimeout) {
            return self.decide(key, Decision::Abort, Err(Failure::Conflict(None)), clock, router);
        }
        self.given_up_in = self.given_up_in.max(Some(key.epoch));
        self.finish(key, Err(Failure::Unknown), clock, router)
    }

    /// The second phase: tells each participant.
    fn decide(
        &mut self,
        key: TryKey,
        decision: Decision,
        result: Result<Done, Failure>,
        clock: &Clock,
        router: &mut Router,
    ) -> Option<Ended<T>> {
        let sent = self.sent.get(&key)?;
        let commits = matches!(decision, Decision::Commit(_));
        assert_eq!(commits, sent.is_unanimous(), "a try commits exactly if every participant has voted yes");
        assert_eq!(commits, result.is_ok(), "the program and the participants must be told the same");
        for ballot in &sent.ballots {
            router.send_decision(ballot.home, key, decision, clock);
        }
        self.finish(key, result, clock, router)
    }

    fn finish(
        &mut self,
        key: TryKey,
        result: Result<Done, Failure>,
        clock: &Clock,
        router: &mut Router,
    ) -> Option<Ended<T>> {
        let Sent { ticket, caller, id, asked, .. } = self.sent.remove(&key)?;
        self.held.discard(key, clock, router);
        if let Some((request, _)) = asked {
            self.settling.remove(&request);
        }
        let doubt = matches!(result, Err(Failure::Unknown)).then_some(key.tag);
        Some(Ended { ticket, caller, id, key: Some(key), result, doubt })
    }

    #[cfg(test)]
    pub fn is_settling_any(&self) -> bool {
        !self.settling.is_empty()
    }
}

#[inline]
fn subscription(home: HomeId, kept: &[(HomeId, Lines)], cache: &Cache) -> Option<Box<Subscription>> {
    if kept.is_empty() {
        return None;
    }
    let lines: Vec<Lines> = kept.iter().filter(|it| it.0 == home).map(|&(_, lines)| lines).collect();
    let subscriber = || cache.subscriber().expect("a try commits only in an epoch");
    (!lines.is_empty()).then(|| Box::new(Subscription { subscriber: subscriber(), lines }))
}

impl<T> Sent<T> {
    fn ballot(&mut self, home: HomeId) -> Option<&mut Ballot> {
        self.ballots.iter_mut().find(|ballot| ballot.home == home)
    }

    fn is_unanimous(&self) -> bool {
        self.ballots.iter().all(|ballot| ballot.yes)
    }

    /// Whether a vote may never come. Looks for the leaders whose votes are late.
    fn may_be_lost(&self, live: Option<Epoch>, clock: &Clock, router: &mut Router) -> bool {
        let is_late = clock.since(self.sent_at) > clock.timeouts.suspect_after();
        let mut may_be_lost = live != Some(self.caller.epoch);
        for ballot in self.ballots.iter().filter(|ballot| !ballot.yes) {
            may_be_lost |= ballot.sent_on != Some(router.generation(ballot.home));
            if is_late {
                router.probe(ballot.home, clock);
            }
        }
        may_be_lost
    }

    /// Asks the witness if a vote is overdue or may be lost, and returns that request. Votes still count meanwhile.
    fn chase(&mut self, live: Option<Epoch>, clock: &Clock, router: &mut Router) -> Option<RequestId> {
        let may_be_lost = self.may_be_lost(live, clock, router);
        let witness = self.id.witness;
        let is_due = match self.asked {
            None => may_be_lost,
            Some((_, asked_on)) => {
                router.probe(witness, clock);
                asked_on != Some(router.generation(witness))
            }
        };
        if !is_due && clock.now() < self.settle_at {
            return None;
        }
        let request = self.asked.map_or_else(|| router.outbox.new_request(), |(request, _)| request);
        let asked_on = router.send(witness, HomeRequest::AskOutcome(request, self.id), clock);
        self.asked = Some((request, asked_on));
        self.settle_at = clock.now() + clock.timeouts.ask_witness_again();
        Some(request)
    }
}
