//! One call, its witness, and any number of executors that die, stand still or run at the same time.
//!
//! An executor is no more than a source of batches: once a session has been handed the call, it can send a batch with it at
//! any later time, whatever it has been told since. Each batch has the witness and one other home as participants, and has
//! committed as soon as both have a durable yes. Messages are never used up, so each may come late, twice or never.
//!
//! The witness's leader appends to its log, and the entries become durable in order. A failover keeps any prefix of the rest.
//! Of logical time there is only what P4 needs: whether a home's clock has passed the stamps that follow the caller's fence.

use stateright::{Model, Property};

/// The property that is exactly-once.
pub const AT_MOST_ONE_RUN_COMMITS: &str = "at most one run of a call commits";
/// The property that lets a caller trust an output, a failure, and a call that is sent back to it.
pub const CALLER_IS_TOLD_THE_TRUTH: &str =
    "a caller gets the committed run's output, or else no run ever commits";
/// The property that is P4 for callers.
pub const FENCED_CALL_COMES_FIRST: &str =
    "a fenced caller's call commits before the stamps that follow the fence";

/// A rule on which the properties rest.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// The witness says yes only to a batch whose call waits there.
    OnlyAWaitingCallIsAccepted,
    /// And only if no other batch with the call is prepared.
    CallIsInOnePreparedBatch,
    /// A new leader knows the calls of the batches that it inherits.
    PreparedCallsAreInherited,
    /// A call is closed only once no prepared batch has it.
    PreparedCallIsNotClosed,
    /// A call that is being closed does not begin to wait again.
    ClosingCallIsNotAdmitted,
    /// Nor does one that has a record.
    RecordedCallIsNotAdmitted,
    /// Nor does one whose record has been acknowledged and dropped.
    AcknowledgedCallIsNotAdmitted,
    /// Once the caller's epoch has expired and its record is gone, the witness says "forgotten", and neither admits nor closes the call.
    ExpiredCallIsForgotten,
    /// An epoch does not expire while one of its calls is in a prepared batch.
    PreparedCallDoesNotExpire,
    /// The caller hears that its call is closed only once that is durable.
    ClosureIsToldFromTheLog,
    /// The caller gets a result only once the batch's decision is known.
    ResultAwaitsTheDecision,
    /// The witness refuses a batch if it knows that the caller is fenced.
    WitnessChecksTheCaller,
    /// So does every other participant.
    EveryParticipantChecksTheCaller,
    /// A participant proposes no time past both its node's lease and the one that the batch brings.
    ProposalIsWithinALease,
    /// An executor lends its callers a lease only if its view is as new as that, and fences none of them.
    LentLeaseComesWithItsView,
}

/// How much one check covers.
#[derive(Clone, Copy, Debug)]
pub struct Scope {
    /// How many batches the executors may send, in all.
    pub batches: usize,
    /// How many sessions the call may be handed to.
    pub sessions: u8,
    /// How often the witness may fail over.
    pub failovers: u8,
    /// Whether the caller may be fenced.
    pub fence: bool,
    /// Leave one out to see the counterexample that it prevents.
    pub without: Option<Rule>,
}

/// A batch's place among those that were sent.
pub type BatchNo = u8;
type Session = u8;

/// A participant in every batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Home {
    /// The call's witness.
    Witness,
    /// The home of some other line that the batch touches.
    Other,
}

/// How the call has ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Outcome {
    /// With the output of its run in this batch.
    Returned(BatchNo),
    /// Declined or withdrawn. The caller may run it again, or report that it had no effect.
    Closed,
    /// It may have taken effect, and never will again. The caller is not told which.
    Forgotten {
        /// Whether it had by then.
        had_committed: bool,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Command {
    Yes(BatchNo),
    Commit(BatchNo),
    Abort(BatchNo),
    Close,
    Acknowledge,
    Expire,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Vote {
    None,
    /// In the leader's log, and not yet durable.
    Logged,
    Yes,
    No,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Batch {
    session: Session,
    /// By [`Home`].
    votes: [Vote; 2],
    /// Some participant has proposed a time after the fence's stamps.
    is_late: bool,
    /// It brings a lease that reaches past them.
    has_late_lease: bool,
}

impl Batch {
    fn has_committed(&self) -> bool {
        self.votes == [Vote::Yes; 2]
    }
}

/// What a home knows of the caller's fence.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Heard {
    /// Its view has the fence. Only with that view does its lease reach past the fence's stamps.
    is_fenced: bool,
    is_clock_past: bool,
}

/// The witness's replicated state.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Ledger {
    undecided: Vec<BatchNo>,
    record: Option<Outcome>,
    is_acknowledged: bool,
    is_expired: bool,
}

/// What is lost in a failover.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Leader {
    log: Vec<Command>,
    is_waiting: bool,
    handed_to: Option<Session>,
    /// The batches with its yes: until an abort is logged, or a commit is applied.
    prepared: Vec<BatchNo>,
    /// Those whose decision it has logged.
    decided: Vec<BatchNo>,
    is_closing: bool,
}

/// One state of the model.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct World {
    ledger: Ledger,
    leader: Leader,
    failovers: u8,
    /// How many sessions have been handed the call.
    sessions: Session,
    batches: Vec<Batch>,
    /// The answers that are on their way to the caller.
    answers: Vec<Outcome>,
    is_fenced: bool,
    heard: [Heard; 2],
}

/// One move from a state to the next. A counterexample is a list of these.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    /// The call reaches the witness, for the first time or again.
    Send,
    /// The witness hands it to a new session.
    HandOut,
    /// That session ends, though its executor may go on.
    EndSession,
    /// The call is dropped because its caller is silent.
    Lapse,
    /// The caller withdraws the call, or an executor declines it.
    Close,
    /// An executor runs the call, and sends a batch.
    Run(u8),
    /// A prepare arrives.
    Prepare(BatchNo, Home),
    /// The other home refuses it, for a reason of its own.
    Conflict(BatchNo),
    /// The witness learns the decision.
    Decide(BatchNo),
    /// The next entry of the witness's log becomes durable, and is applied.
    Apply,
    /// The witness gets a new leader, and the entries that are not durable are lost.
    FailOver,
    /// The caller has an answer, and says that it needs the record no more.
    Acknowledge,
    /// The caller's epoch ends.
    Fence,
    /// The view with the fence reaches a home.
    LearnFence(Home),
    /// A try that began after the fence raises a home's clock.
    PassFence(Home),
    /// A day has passed since the fence, by the witness's count.
    Expire,
}

impl Scope {
    fn has(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }
}

impl World {
    fn answer(&mut self, outcome: Outcome) {
        if !self.answers.contains(&outcome) {
            self.answers.push(outcome);
        }
    }

    fn stop_waiting(&mut self) {
        self.leader.is_waiting = false;
        self.leader.handed_to = None;
    }

    /// Returns whether the call has ended.
    fn answer_from_ledger(&mut self, scope: &Scope) -> bool {
        if self.ledger.is_expired && scope.has(Rule::ExpiredCallIsForgotten) {
            let had_committed = self.committed().next().is_some();
            self.answer(Outcome::Forgotten { had_committed });
            return true;
        }
        match self.ledger.record {
            Some(outcome) if scope.has(Rule::RecordedCallIsNotAdmitted) => {
                self.answer(outcome);
                true
            }
            _ => self.ledger.is_acknowledged && scope.has(Rule::AcknowledgedCallIsNotAdmitted),
        }
    }

    fn admit(&mut self, scope: &Scope) {
        let is_closing = self.leader.is_closing && scope.has(Rule::ClosingCallIsNotAdmitted);
        self.leader.is_waiting |= !self.answer_from_ledger(scope) && !is_closing;
    }

    fn close(&mut self, scope: &Scope) {
        if self.answer_from_ledger(scope) {
            return;
        }
        self.stop_waiting();
        let is_new = !std::mem::replace(&mut self.leader.is_closing, true);
        if is_new && (self.leader.prepared.is_empty() || !scope.has(Rule::PreparedCallIsNotClosed)) {
            self.leader.log.push(Command::Close);
            if !scope.has(Rule::ClosureIsToldFromTheLog) {
                self.answer(Outcome::Closed);
            }
        }
    }

    fn minds_the_fence(&self, batch: BatchNo, home: Home, scope: &Scope) -> bool {
        let heard = self.heard[home as usize];
        match (heard.is_fenced, home) {
            (true, Home::Witness) => scope.has(Rule::WitnessChecksTheCaller),
            (true, Home::Other) => scope.has(Rule::EveryParticipantChecksTheCaller),
            (false, _) if self.batches[usize::from(batch)].has_late_lease => false,
            (false, _) => heard.is_clock_past && scope.has(Rule::ProposalIsWithinALease),
        }
    }

    fn may_return(&self, batch: BatchNo, scope: &Scope) -> bool {
        let is_handed = self.leader.handed_to == Some(self.batches[usize::from(batch)].session);
        (is_handed || !scope.has(Rule::OnlyAWaitingCallIsAccepted))
            && (self.leader.prepared.is_empty() || !scope.has(Rule::CallIsInOnePreparedBatch))
    }

    fn prepare(&mut self, batch: BatchNo, home: Home, scope: &Scope) {
        let vote = match home {
            _ if self.minds_the_fence(batch, home, scope) => Vote::No,
            Home::Other => Vote::Yes,
            Home::Witness if self.may_return(batch, scope) => {
                self.leader.prepared.push(batch);
                self.leader.log.push(Command::Yes(batch));
                Vote::Logged
            }
            Home::Witness => Vote::No,
        };
        let batch = &mut self.batches[usize::from(batch)];
        batch.votes[home as usize] = vote;
        batch.is_late |= vote != Vote::No && self.heard[home as usize].is_clock_past;
    }

    fn decide(&mut self, batch: BatchNo) {
        self.leader.decided.push(batch);
        if self.batches[usize::from(batch)].has_committed() {
            self.leader.log.push(Command::Commit(batch));
            return self.note_commit(batch);
        }
        self.leader.log.push(Command::Abort(batch));
        let was_prepared = self.leader.prepared.contains(&batch);
        self.leader.prepared.retain(|&other| other != batch);
        if was_prepared && self.leader.is_closing {
            self.leader.log.push(Command::Close);
        }
    }

    fn note_commit(&mut self, batch: BatchNo) {
        if self.leader.is_waiting || self.leader.is_closing {
            self.answer(Outcome::Returned(batch));
        }
        self.stop_waiting();
        self.leader.is_closing = false;
    }

    fn apply(&mut self, scope: &Scope) {
        let ledger = &mut self.ledger;
        match self.leader.log.remove(0) {
            Command::Yes(batch) => {
                ledger.undecided.push(batch);
                self.batches[usize::from(batch)].votes[Home::Witness as usize] = Vote::Yes;
                if !scope.has(Rule::ResultAwaitsTheDecision) {
                    self.answer(Outcome::Returned(batch));
                }
            }
            Command::Abort(batch) => ledger.undecided.retain(|&other| other != batch),
            Command::Commit(batch) => {
                ledger.undecided.retain(|&other| other != batch);
                self.record(Outcome::Returned(batch));
                self.leader.prepared.retain(|&other| other != batch);
                self.note_commit(batch);
            }
            Command::Close => {
                self.record(Outcome::Closed);
                if std::mem::take(&mut self.leader.is_closing) {
                    self.answer_from_ledger(scope);
                }
            }
            Command::Acknowledge => {
                ledger.record = None;
                ledger.is_acknowledged = true;
            }
            Command::Expire => {
                ledger.record = None;
                ledger.is_acknowledged = false;
                ledger.is_expired = true;
            }
        }
    }

    fn record(&mut self, outcome: Outcome) {
        if !self.ledger.is_acknowledged {
            self.ledger.record.get_or_insert(outcome);
        }
    }

    /// A prepare names its leader's term, so those that have no durable yes never get one.
    fn fail_over(&mut self, scope: &Scope) {
        self.failovers += 1;
        self.leader = Leader::default();
        // Its view may be older than its predecessor's.
        self.heard[Home::Witness as usize].is_fenced = false;
        if scope.has(Rule::PreparedCallsAreInherited) {
            self.leader.prepared = self.ledger.undecided.clone();
        }
        let votes = self.batches.iter_mut().map(|batch| &mut batch.votes[Home::Witness as usize]);
        votes.filter(|vote| **vote != Vote::Yes).for_each(|vote| *vote = Vote::No);
    }

    fn committed(&self) -> impl Iterator<Item = BatchNo> {
        (0..).zip(&self.batches).filter(|(_, batch)| batch.has_committed()).map(|(number, _)| number)
    }

    fn is_true(&self, answer: Outcome) -> bool {
        match answer {
            Outcome::Returned(batch) => self.batches[usize::from(batch)].has_committed(),
            Outcome::Closed => self.committed().next().is_none(),
            Outcome::Forgotten { had_committed } => self.committed().next().is_some() == had_committed,
        }
    }
}

impl Model for Scope {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        vec![World::default()]
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        let World { leader, ledger, .. } = world;
        let mut offer = |is_possible: bool, step| steps.extend(is_possible.then_some(step));
        offer(true, Step::Send);
        offer(true, Step::Close);
        let is_free = leader.is_waiting && leader.handed_to.is_none() && leader.prepared.is_empty();
        offer(is_free && world.sessions < self.sessions, Step::HandOut);
        offer(leader.handed_to.is_some(), Step::EndSession);
        offer(leader.is_waiting, Step::Lapse);
        (0..world.sessions).for_each(|session| offer(world.batches.len() < self.batches, Step::Run(session)));
        for (number, &Batch { votes: [witness, other], .. }) in (0..).zip(&world.batches) {
            offer(witness == Vote::None, Step::Prepare(number, Home::Witness));
            offer(other == Vote::None, Step::Prepare(number, Home::Other));
            offer(other == Vote::None, Step::Conflict(number));
            let is_open = witness == Vote::Logged || ledger.undecided.contains(&number);
            let is_known = other == Vote::No || [witness, other] == [Vote::Yes; 2];
            offer(is_open && is_known && !leader.decided.contains(&number), Step::Decide(number));
        }
        offer(!leader.log.is_empty(), Step::Apply);
        offer(world.failovers < self.failovers, Step::FailOver);
        let is_acknowledged = ledger.is_acknowledged || leader.log.contains(&Command::Acknowledge);
        offer(!world.answers.is_empty() && !is_acknowledged, Step::Acknowledge);
        offer(self.fence, Step::Fence);
        let is_expired = ledger.is_expired || leader.log.contains(&Command::Expire);
        let is_spared = !leader.prepared.is_empty() && self.has(Rule::PreparedCallDoesNotExpire);
        offer(world.heard[Home::Witness as usize].is_fenced && !is_expired && !is_spared, Step::Expire);
        for home in [Home::Witness, Home::Other] {
            offer(world.is_fenced, Step::LearnFence(home));
            offer(world.is_fenced, Step::PassFence(home));
        }
    }

    fn next_state(&self, before: &World, step: Step) -> Option<World> {
        let mut world = before.clone();
        match step {
            Step::Send => world.admit(self),
            Step::HandOut => {
                world.leader.handed_to = Some(world.sessions);
                world.sessions += 1;
            }
            Step::EndSession => world.leader.handed_to = None,
            Step::Lapse => world.stop_waiting(),
            Step::Close => world.close(self),
            Step::Run(session) => {
                let has_late_lease = world.is_fenced && !self.has(Rule::LentLeaseComesWithItsView);
                world.batches.push(Batch { session, votes: [Vote::None; 2], is_late: false, has_late_lease });
            }
            Step::Prepare(batch, home) => world.prepare(batch, home, self),
            Step::Conflict(batch) => world.batches[usize::from(batch)].votes[Home::Other as usize] = Vote::No,
            Step::Decide(batch) => world.decide(batch),
            Step::Apply => world.apply(self),
            Step::FailOver => world.fail_over(self),
            Step::Acknowledge => world.leader.log.push(Command::Acknowledge),
            Step::Expire => world.leader.log.push(Command::Expire),
            Step::Fence => world.is_fenced = true,
            Step::LearnFence(home) => world.heard[home as usize].is_fenced = true,
            Step::PassFence(home) => world.heard[home as usize].is_clock_past = true,
        }
        (world != *before).then_some(world)
    }

    fn properties(&self) -> Vec<Property<Scope>> {
        vec![
            Property::always(AT_MOST_ONE_RUN_COMMITS, |_, world: &World| world.committed().count() <= 1),
            Property::always(CALLER_IS_TOLD_THE_TRUTH, |_, world: &World| {
                world.answers.iter().all(|&answer| world.is_true(answer))
            }),
            Property::always(FENCED_CALL_COMES_FIRST, |_, world: &World| {
                !world.batches.iter().any(|batch| batch.is_late && batch.has_committed())
            }),
            Property::sometimes(
                "the last executor's run is returned and forgotten",
                |scope: &Scope, world: &World| {
                    let is_last = |batch| world.batches[usize::from(batch)].session + 1 == scope.sessions;
                    world.ledger.is_acknowledged && world.committed().any(is_last)
                },
            ),
            Property::sometimes("a call is closed after its batch has aborted", |_, world: &World| {
                world.answers == [Outcome::Closed]
                    && world.batches.iter().any(|batch| batch.votes == [Vote::Yes, Vote::No])
            }),
        ]
    }
}
