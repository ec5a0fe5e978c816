//! A model of commit, settling, fencing and forgetting, as the pages in `docs/internals` state them, small enough for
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
mod world;

/// The rules on which safety rests.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    PrepareIsBoundToItsTerm,
    PreparesComeInRisingOrder,
    /// A repeated prepare of a fenced epoch gets "unsure", since its first copy may have been accepted.
    OrderIsCheckedBeforeFence,
    VoteWaitsForTheLog,
    CoordinatorNeverAbortsOnTimeout,
    NewLeaderAppliesItsWholeLog,
    NewLeaderLearnsOfFences,
    InquiryUsesUpTheOrder,
    EarlierLeaderDoesNotTestify,
    TestimonyWaitsForTheLog,
    WitnessLogsBeforeItAnswers,
    WitnessRefusesClosedIds,
    WitnessRefusesForgottenIds,
    ForgottenIsNotNo,
    /// No length of time, and no fence, stands in for the coordinator's word that the program has its answer.
    OutcomeIsKeptUntilAcknowledged,
    CommitIsKeptUntilAllHaveSettled,
    MarkCountsOnlyLoggedDecisions,
    /// A leader may hear a decision before it knows that its own yes was committed.
    MarkCountsPreparesInTheTail,
    InquiryBelowTheMarkIsIgnored,
    /// Whoever inherits a state from which commits were dropped inherits the marks that allowed it.
    MarksAreKeptWithTheState,
}

/// How much of the protocol one check covers.
#[derive(Clone, Copy, Debug)]
pub struct Scope {
    pub homes: usize,
    pub tries: usize,
    /// Over all homes.
    pub elections: usize,
    pub fencing: bool,
    /// Whether anybody asks the witness, and whether it forgets.
    pub outcomes: bool,
    /// Whether a copy of the program may acknowledge a try's id at any time, so that an undecided try may be forgotten.
    pub copies: bool,
    /// Whether participants forget commits.
    pub forgetting: bool,
    pub without: Option<Rule>,
}

impl Scope {
    fn obeys(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }
}
