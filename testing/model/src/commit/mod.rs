//! A model of commit, settling, fencing and forgetting, as the pages in `crates/core` state them, small enough for
//! every state to be visited.
//!
//! One epoch sends a few tries, each to every home; home 0 is their witness. A home's Raft group is a log
//! with a leader. An election keeps any prefix of the uncommitted tail, and the deposed leader goes on
//! answering for ever, though it commits nothing more. A message that was sent can be delivered to any
//! leader, at any time, any number of times, or never. There are no clocks: every timeout may fire at once.
//!
//! Each [`Rule`] can be left out, and the tests show that the check then finds a counterexample.

mod leader;
mod ledger;
mod marks;
mod world;

/// The rules on which safety rests.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// Otherwise a late prepare could be accepted after a later leader had said that there was none.
    PrepareIsBoundToItsTerm,
    /// A repeat of a prepare that was refused is not judged afresh.
    PreparesComeInRisingOrder,
    /// A repeated prepare of a fenced epoch gets "unsure", since its first copy may have been accepted.
    OrderIsCheckedBeforeFence,
    /// A yes that is only in the tail may be lost after the try has committed.
    VoteWaitsForTheLog,
    /// Every home may have said yes, and then those that settle the try commit it.
    CoordinatorNeverAbortsOnTimeout,
    /// Otherwise it would deny a yes that its predecessor had committed.
    NewLeaderAppliesItsWholeLog,
    /// A leader that is elected after a fence knows of it before it serves.
    NewLeaderLearnsOfFences,
    /// A leader that has said "no yes here" refuses the prepare if it comes later.
    InquiryUsesUpTheOrder,
    /// A leader of an earlier term than the prepare named cannot know that it was not accepted.
    EarlierLeaderDoesNotTestify,
    /// A leader says "prepared" only of a yes that is committed.
    TestimonyWaitsForTheLog,
    /// Otherwise its successor could accept a try of which it had said "not committed".
    WitnessLogsBeforeItAnswers,
    /// Once it has said "not committed" of an id, it accepts no prepare under it.
    WitnessRefusesClosedIds,
    /// It can no longer tell whether it said "not committed" of such an id.
    WitnessRefusesForgottenIds,
    /// A forgotten try may have committed, so it is never reported as aborted.
    ForgottenIsNotNo,
    /// No length of time, and no fence, stands in for the coordinator's word that the program has its answer.
    OutcomeIsKeptUntilAcknowledged,
    /// A participant that is still prepared would be told "no yes here", and abort.
    CommitIsKeptUntilAllHaveSettled,
    /// A decision that is only in memory may be lost, and the try would have to be settled again.
    MarkCountsOnlyLoggedDecisions,
    /// A leader may hear a decision before it knows that its own yes was committed.
    MarkCountsPreparesInTheTail,
    /// It comes from a deposed leader, about a commit that may be forgotten here.
    InquiryBelowTheMarkIsIgnored,
    /// Whoever inherits a state from which commits were dropped inherits the marks that allowed it.
    MarksAreKeptWithTheState,
    /// A home that is asked for its mark names a try as an exception until the decision is durable.
    ExceptionLastsUntilTheDecisionIsLogged,
    /// A yes that is only in the tail is no exception yet, so the mark stays below it.
    AskedMarkStopsAtTheTail,
    /// An older mark may arrive later, and says nothing of a try that was proposed after it.
    ExceptionOutlastsALowerMark,
    /// The commit may be forgotten by then, and would be denied to a deposed leader.
    LateMarkRevivesNoException,
    /// Its asker is still in doubt, though the try is below its mark.
    InquiryAboutAnExceptionIsAnswered,
    /// Its yes commits the try at once, whatever the others would have said.
    LastVoterIsAskedLast,
    /// It commits at its own proposal, and the others at the largest.
    LastVoterProposesTheLatestTime,
}

/// How much of the protocol one check covers.
#[derive(Clone, Copy, Debug)]
pub struct Scope {
    /// Each takes part in every try.
    pub homes: usize,
    /// All of one epoch, sent in order.
    pub tries: usize,
    /// Over all homes.
    pub elections: usize,
    /// Whether the epoch may be fenced.
    pub fencing: bool,
    /// Whether anybody asks the witness, and whether it forgets.
    pub outcomes: bool,
    /// Whether a copy of the program may acknowledge a try's id at any time, so that an undecided try may be forgotten.
    pub copies: bool,
    /// Whether participants forget commits.
    pub forgetting: bool,
    /// How many marks with exceptions the other homes may give the first.
    pub asked_marks: usize,
    /// The tries on which the witness votes last, as on a batch of calls that need different homes. Its yes then brings the decision
    /// along. It takes those prepares in an order of their own.
    pub last_votes: &'static [usize],
    /// A rule to leave out, to see the counterexample that it prevents.
    pub without: Option<Rule>,
}

impl Scope {
    fn votes_last(&self, home: usize, attempt: usize) -> bool {
        home == world::WITNESS && self.last_votes.contains(&attempt)
    }

    fn obeys(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }
}
