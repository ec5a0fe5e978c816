//! The whole system: its states, its steps, and what must hold in every state.

use std::collections::BTreeSet;

use stateright::{Model, Property};

use super::leader::{Leader, Reception, Testimony};
use super::ledger::{ASKER, Decision, Entry, Ledger, MAX_HOMES, MAX_TRIES, Record, Time};
use super::marks::{Mark, Marks};
use super::{Rule, Scope};

pub const WITNESS: usize = 0;
/// Each election takes a new stamp, which is above every time so far.
const STAMP_STEP: Time = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub enum Message {
    Prepare { home: usize },
    Yes { home: usize, proposal: Time },
    Decide(Decision),
    Inquire { asker: usize, proposal: Time },
    Testimony { from: usize, to: usize, testimony: Testimony },
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Try {
    /// The term that its prepares name for each home.
    terms: [usize; MAX_HOMES],
    /// The largest of the others' proposals, which the prepare of a witness that votes last brings along.
    after: Time,
    /// Every message about it that was ever sent.
    sent: BTreeSet<Message>,
    /// The truth, which nobody in the system can see: each home's yes, once it is committed in the log.
    logged: [Option<Time>; MAX_HOMES],
    /// The witness has said that it committed, or that it did not.
    told_committed: bool,
    told_aborted: bool,
    /// Its program has had an answer, and the coordinator has said so.
    acknowledged: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct World {
    /// For each home, the leader of each term. All but the last are deposed and don't know it.
    leaders: Vec<Vec<Leader>>,
    tries: Vec<Try>,
    /// As the root has heard them.
    marks: Marks,
    /// Every one that was ever given to the asker.
    asked_marks: BTreeSet<Mark>,
    fenced: bool,
    /// A leader that was elected after the fence accepted a prepare.
    fence_ignored: bool,
    /// For each home, the first term that began after the fence.
    terms_after_fence: [usize; MAX_HOMES],
}

#[derive(Clone, Debug, PartialEq)]
pub enum Step {
    /// The coordinator sends the next try's prepares, naming terms that it has heard of.
    Send([usize; MAX_HOMES]),
    /// The coordinator has a yes from all but the witness, which votes last, and sends that its prepare.
    AskLast(usize),
    /// The coordinator has a yes from everyone.
    Conclude(usize),
    TimeOut(usize),
    /// The program gets its answer, from a vote or from the witness.
    Acknowledge(usize),
    Fence,
    /// The first entry of the current leader's tail becomes durable.
    Replicate {
        home: usize,
    },
    /// What has not been replicated is lost, but for `kept` entries.
    Elect {
        home: usize,
        kept: usize,
    },
    Leader {
        home: usize,
        term: usize,
        act: Act,
    },
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Act {
    Receive(usize, Message),
    /// Receives the prepare, and validation fails.
    Refuse(usize),
    Inquire(usize),
    /// Has heard "prepared" from all the others.
    Settle(usize),
    AskedOutcome(usize),
    ForgetOutcome(usize),
    ForgetCommit(usize),
    Report,
    GiveMark,
    ForgetWith(Mark),
    LearnFence,
}

impl Try {
    /// The largest proposal, if `proposal_of` knows every home's.
    fn commit_time(scope: &Scope, proposal_of: impl Fn(usize) -> Option<Time>) -> Option<Time> {
        (0..scope.homes).try_fold(0, |time, home| Some(proposal_of(home)?.max(time)))
    }

    /// The proposal in the home's yes, if that has been sent.
    fn vote_of(&self, voter: usize) -> Option<Time> {
        self.sent.iter().find_map(|message| match *message {
            Message::Yes { home, proposal } if home == voter => Some(proposal),
            _ => None,
        })
    }

    /// Every decision that anybody has made, sent or applied agrees with what the logs hold.
    fn is_truthful(&self, scope: &Scope) -> bool {
        let truth = Try::commit_time(scope, |home| self.logged[home]);
        let decisions_hold = self.sent.iter().all(|message| match *message {
            Message::Decide(Decision::Commit(time)) => truth == Some(time),
            Message::Decide(Decision::Abort) => truth.is_none(),
            _ => true,
        });
        decisions_hold && if truth.is_some() { !self.told_aborted } else { !self.told_committed }
    }
}

impl World {
    fn elections(&self) -> usize {
        self.leaders.iter().map(|terms| terms.len() - 1).sum()
    }

    fn current(&self, home: usize) -> &Leader {
        self.leaders[home].last().expect("every home has a leader")
    }

    fn replicate(&mut self, scope: &Scope, home: usize) {
        let leader = self.leaders[home].last_mut().expect("every home has a leader");
        let entry = leader.tail.remove(0);
        leader.durable.apply(scope, entry);
        if let Entry::Yes(attempt, proposal) = entry {
            self.tries[attempt].logged[home] = Some(proposal);
            self.tries[attempt].sent.insert(Message::Yes { home, proposal });
            if scope.votes_last(home, attempt) {
                let decision = Decision::Commit(proposal);
                leader.durable.apply(scope, Entry::Decide(attempt, decision));
                leader.latest = leader.durable;
                leader.tail.iter().for_each(|&later| leader.latest.apply(scope, later));
                self.tries[attempt].sent.insert(Message::Decide(decision));
            }
        }
    }

    fn elect(&mut self, scope: &Scope, home: usize, kept: usize) {
        let old = self.current(home).clone();
        (0..kept).for_each(|_| self.replicate(scope, home));
        let whole_log = self.current(home).durable;
        let ledger = if scope.obeys(Rule::NewLeaderAppliesItsWholeLog) { whole_log } else { old.durable };
        let clock = (self.elections() as Time + 1) * STAMP_STEP;
        let knows_fence = self.fenced && scope.obeys(Rule::NewLeaderLearnsOfFences);
        let term = old.term + 1;
        // The old leader never learns that those entries were committed.
        self.leaders[home][term - 1] = old;
        self.leaders[home].push(Leader::new(term, ledger, clock, knows_fence));
    }

    fn act(&mut self, scope: &Scope, home: usize, term: usize, act: Act) -> Option<()> {
        let leader = &mut self.leaders[home][term];
        match act {
            Act::Receive(attempt, Message::Prepare { .. }) | Act::Refuse(attempt) => {
                let Try { terms, after, sent, .. } = &mut self.tries[attempt];
                if home == WITNESS {
                    leader.clock = leader.clock.max(*after);
                }
                match leader.prepare(scope, home, attempt, terms[home], act != Act::Refuse(attempt)) {
                    Reception::Accepted => {
                        self.fence_ignored |= self.fenced && term >= self.terms_after_fence[home];
                        if !scope.obeys(Rule::VoteWaitsForTheLog) {
                            sent.insert(Message::Yes { home, proposal: leader.clock });
                        }
                    }
                    // The coordinator may hear the no at any time from now on, and then aborts.
                    Reception::No => _ = sent.insert(Message::Decide(Decision::Abort)),
                    Reception::Unsure => {}
                }
            }
            Act::Receive(attempt, Message::Decide(decision)) => _ = leader.decide(scope, attempt, decision),
            Act::Receive(attempt, Message::Testimony { testimony: Testimony::Decided(decision), .. }) => {
                leader.decide(scope, attempt, decision).then_some(())?;
                self.tries[attempt].sent.insert(Message::Decide(decision));
            }
            Act::Receive(attempt, Message::Inquire { asker, proposal }) => {
                let Try { terms, sent, .. } = &mut self.tries[attempt];
                let testimony = leader.testify(scope, attempt, terms[home], (asker, proposal))?;
                sent.insert(Message::Testimony { from: home, to: asker, testimony });
            }
            Act::Receive(..) => return None,
            Act::Inquire(attempt) => {
                let proposal = leader.latest.proposal(attempt)?;
                self.tries[attempt].sent.insert(Message::Inquire { asker: home, proposal });
            }
            Act::Settle(attempt) => {
                let sent = &mut self.tries[attempt].sent;
                let testified = |home_asked| {
                    sent.iter().find_map(|message| match *message {
                        Message::Testimony { from, to, testimony: Testimony::Prepared(proposal) } => {
                            (from == home_asked && to == home).then_some(proposal)
                        }
                        _ => None,
                    })
                };
                let own = leader.durable.proposal(attempt);
                let time =
                    Try::commit_time(scope, |other| if other == home { own } else { testified(other) })?;
                leader.decide(scope, attempt, Decision::Commit(time)).then_some(())?;
                sent.insert(Message::Decide(Decision::Commit(time)));
            }
            Act::AskedOutcome(attempt) => match leader.outcome(scope, attempt) {
                Some(true) => self.tries[attempt].told_committed = true,
                Some(false) => {
                    self.tries[attempt].told_aborted = true;
                    self.tries[attempt].sent.insert(Message::Decide(Decision::Abort));
                }
                None if leader.latest.bits[attempt] == Default::default() => {
                    leader.append(scope, Entry::Close(attempt));
                }
                None => return None,
            },
            Act::ForgetOutcome(attempt) => {
                (!leader.latest.bits[attempt].forgotten).then_some(())?;
                let may_forget =
                    self.tries[attempt].acknowledged || !scope.obeys(Rule::OutcomeIsKeptUntilAcknowledged);
                may_forget.then_some(())?;
                leader.append(scope, Entry::ForgetOutcome(attempt));
            }
            Act::ForgetCommit(attempt) => {
                let Record::Committed(time) = leader.latest.records[attempt] else { return None };
                let settled = (0..scope.homes).all(|other| other == home || self.marks[other] > time);
                (settled || !scope.obeys(Rule::CommitIsKeptUntilAllHaveSettled)).then_some(())?;
                leader.marks.merge_all(scope, self.marks);
                leader.append(scope, Entry::ForgetCommit(attempt, self.marks));
            }
            Act::Report => self.marks[home] = self.marks[home].max(leader.mark(scope)),
            Act::GiveMark => _ = self.asked_marks.insert(leader.mark_with_exceptions(scope, home)),
            Act::ForgetWith(mark) => {
                let before = leader.latest;
                leader.marks.merge(scope, mark);
                leader.append(scope, Entry::ForgetWith(mark));
                // Without some rules two marks undo each other, and the tail would have no end.
                let repeats = leader.tail.iter().filter(|&&entry| entry == Entry::ForgetWith(mark)).count();
                (leader.latest != before && repeats <= 2).then_some(())?;
            }
            Act::LearnFence => leader.knows_fence = true,
        }
        Some(())
    }

    /// Whether every current leader that has a try in doubt would get an answer from every other.
    fn can_settle(&self, scope: &Scope) -> bool {
        let answers = |home: usize, attempt: usize, asker| {
            let mut leader = self.current(home).clone();
            leader.durable = leader.latest;
            leader.testify(scope, attempt, self.tries[attempt].terms[home], asker).is_some()
        };
        (0..self.tries.len()).all(|attempt| {
            (0..scope.homes).all(|asker| {
                self.current(asker).latest.proposal(attempt).is_none_or(|proposal| {
                    (0..scope.homes).all(|home| home == asker || answers(home, attempt, (asker, proposal)))
                })
            })
        })
    }

    fn acts(&self, scope: &Scope, home: usize, mut offer: impl FnMut(Act)) {
        for (attempt, Try { sent, .. }) in self.tries.iter().enumerate() {
            let for_home = sent.iter().filter(|message| match **message {
                Message::Prepare { home: to } | Message::Testimony { to, .. } => to == home,
                Message::Inquire { asker, .. } => asker != home,
                Message::Decide(_) => true,
                Message::Yes { .. } => false,
            });
            for_home.for_each(|&message| offer(Act::Receive(attempt, message)));
            [Act::Refuse(attempt), Act::Inquire(attempt), Act::Settle(attempt)]
                .into_iter()
                .for_each(&mut offer);
            if scope.outcomes && home == WITNESS {
                offer(Act::AskedOutcome(attempt));
                offer(Act::ForgetOutcome(attempt));
            }
            if scope.forgetting {
                offer(Act::ForgetCommit(attempt));
            }
        }
        if scope.forgetting {
            offer(Act::Report);
        }
        if home == ASKER {
            self.asked_marks.iter().for_each(|&mark| offer(Act::ForgetWith(mark)));
        } else if self.asked_marks.len() < scope.asked_marks {
            offer(Act::GiveMark);
        }
        if self.fenced {
            offer(Act::LearnFence);
        }
    }
}

impl Model for Scope {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        assert!(self.homes <= MAX_HOMES && self.tries <= MAX_TRIES, "the scope is too large for the model");
        vec![World {
            leaders: vec![vec![Leader::new(0, Ledger::default(), 0, false)]; self.homes],
            tries: Vec::new(),
            marks: Marks::default(),
            asked_marks: BTreeSet::new(),
            fenced: false,
            fence_ignored: false,
            terms_after_fence: [0; MAX_HOMES],
        }]
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        if world.tries.len() < self.tries {
            // Naming a term that is already over is the same as sending before the election.
            steps.push(Step::Send(std::array::from_fn(|home| {
                world.leaders.get(home).map_or(0, |all| all.len() - 1)
            })));
        }
        for attempt in 0..world.tries.len() {
            steps.push(Step::Conclude(attempt));
            if self.votes_last(WITNESS, attempt) {
                steps.push(Step::AskLast(attempt));
            }
            if self.outcomes {
                steps.push(Step::Acknowledge(attempt));
            }
            if !self.obeys(Rule::CoordinatorNeverAbortsOnTimeout) {
                steps.push(Step::TimeOut(attempt));
            }
        }
        if self.fencing && !world.fenced {
            steps.push(Step::Fence);
        }
        for home in 0..self.homes {
            let tail = world.current(home).tail.len();
            if tail > 0 {
                steps.push(Step::Replicate { home });
            }
            if world.elections() < self.elections {
                steps.extend((0..=tail).map(|kept| Step::Elect { home, kept }));
            }
            for term in 0..world.leaders[home].len() {
                world.acts(self, home, |act| steps.push(Step::Leader { home, term, act }));
            }
        }
    }

    fn next_state(&self, before: &World, step: Step) -> Option<World> {
        let mut world = before.clone();
        match step {
            Step::Send(terms) => {
                let holds_back =
                    self.votes_last(WITNESS, world.tries.len()) && self.obeys(Rule::LastVoterIsAskedLast);
                let asked = (0..self.homes).filter(|&home| home != WITNESS || !holds_back);
                let sent = asked.map(|home| Message::Prepare { home }).collect();
                world.tries.push(Try { terms, sent, ..Try::default() });
            }
            Step::AskLast(attempt) => {
                let attempt = &mut world.tries[attempt];
                let vote_of = |home| if home == WITNESS { Some(0) } else { attempt.vote_of(home) };
                let largest = Try::commit_time(self, vote_of)?;
                if self.obeys(Rule::LastVoterProposesTheLatestTime) {
                    attempt.after = largest;
                }
                attempt.sent.insert(Message::Prepare { home: WITNESS });
            }
            Step::Conclude(attempt) => {
                let attempt = &mut world.tries[attempt];
                let time = Try::commit_time(self, |home| attempt.vote_of(home))?;
                attempt.sent.insert(Message::Decide(Decision::Commit(time)));
            }
            Step::TimeOut(attempt) => _ = world.tries[attempt].sent.insert(Message::Decide(Decision::Abort)),
            Step::Acknowledge(attempt) => {
                let attempt = &mut world.tries[attempt];
                let is_decided = attempt.sent.iter().any(|message| matches!(message, Message::Decide(_)));
                attempt.acknowledged |= is_decided || attempt.told_committed || self.copies;
            }
            Step::Fence => {
                world.fenced = true;
                (0..self.homes).for_each(|home| world.terms_after_fence[home] = before.leaders[home].len());
            }
            Step::Replicate { home } => world.replicate(self, home),
            Step::Elect { home, kept } => world.elect(self, home, kept),
            Step::Leader { home, term, act } => world.act(self, home, term, act)?,
        }
        (world != *before).then_some(world)
    }

    fn properties(&self) -> Vec<Property<Scope>> {
        fn decided(world: &World, wanted: impl Fn(Decision) -> bool) -> bool {
            let mut sent = world.tries.iter().flat_map(|attempt| &attempt.sent);
            sent.any(|message| matches!(*message, Message::Decide(decision) if wanted(decision)))
        }
        let mut properties = vec![
            Property::always("a try commits exactly when every yes is logged", |scope, world: &World| {
                world.tries.iter().all(|attempt| attempt.is_truthful(scope))
            }),
            Property::always("a fence outlives a failover", |_, world: &World| !world.fence_ignored),
            Property::always("a try in doubt can be settled", |scope, world: &World| world.can_settle(scope)),
            Property::sometimes("a try commits", |_, world| decided(world, |d| d != Decision::Abort)),
            Property::sometimes("a try aborts", |_, world| decided(world, |d| d == Decision::Abort)),
        ];
        if self.forgetting {
            properties.push(Property::sometimes(
                "every home forgets a commit",
                |scope: &Scope, world: &World| {
                    let forgot = |home| world.current(home).durable.records[0] == Record::None;
                    world
                        .tries
                        .first()
                        .is_some_and(|first| first.logged[..scope.homes].iter().all(Option::is_some))
                        && (0..scope.homes).all(forgot)
                },
            ));
        }
        if self.asked_marks > 0 {
            properties.push(Property::sometimes(
                "the asker forgets a commit",
                |scope: &Scope, world: &World| {
                    let is_committed = |first: &Try| first.logged[..scope.homes].iter().all(Option::is_some);
                    world.tries.first().is_some_and(is_committed)
                        && world.current(ASKER).durable.records[0] == Record::None
                },
            ));
        }
        if self.outcomes {
            properties.push(Property::always(
                "no program in doubt is told \"forgotten\"",
                |_, world: &World| {
                    let is_kept = |attempt: usize| {
                        world.leaders[WITNESS].iter().all(|it| !it.latest.bits[attempt].forgotten)
                    };
                    (0..world.tries.len())
                        .all(|attempt| world.tries[attempt].acknowledged || is_kept(attempt))
                },
            ));
            properties.push(Property::sometimes("the witness forgets an outcome", |_, world: &World| {
                world.current(WITNESS).durable.bits[0].forgotten
            }));
            properties.push(Property::sometimes("the witness reports a commit", |_, world: &World| {
                world.tries.iter().any(|attempt| attempt.told_committed)
            }));
        }
        properties
    }
}
