//! The rules of the models that have pages in them.

use std::fmt;

/// A rule on which safety rests. Each is a line or two of the code, in the file that is named.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    // home/leader/mod.rs and home/mod.rs
    PromisesStopAtTheCeiling,
    CeilingCountsOnceCommitted,
    NewLeaderStartsAboveTheCeiling,
    /// A proposal may lie above the ceiling, so the ceiling alone is no place to start.
    NewLeaderTakesAStamp,

    // home/leader/reads.rs and home/versions.rs
    /// A leader promises only times that its clock has reached, so that its proposals come after them.
    PromisesStopAtTheClock,
    SpanEndsBeforeAPreparedWrite,
    LatestReadWaitsForAPreparedWrite,
    PastIsReadOnlyWhereKnown,
    ConfirmChecksForChanges,

    // home/leader/commits.rs
    NewLeaderInheritsLocks,
    ReadsAreValidated,
    ReadsAreLocked,
    ProposalIsAboveTheStamp,
    CommitRaisesTheClock,

    // compute/attempt and compute/coordinator
    StampIsAskedAfterTheTryBegan,
    CommitIsAtTheLargestProposal,
    SpansMustMeet,
    UnwritingTryConfirmsUpToItsStamp,

    // lease.rs, root/leader.rs and home/leader/commits.rs
    FencedEpochGetsNoStamp,
    HomeRefusesAFencedEpoch,
    /// A home's view may be of any age, so not having heard of a fence proves nothing.
    ProposalIsWithinALease,
    /// Even if the program has left with nothing in doubt: a copy of it may have a prepare on its way.
    FenceLeapsPastTheLeases,
    LeaseIsTakenOnlyWithItsView,

    // home/feed.rs
    /// A proposal or a cut may lie above the ceiling, and a deposed leader's never takes effect.
    NoticeStopsAtTheCeiling,
    PrepareEndsTheSubscription,
    DepartureEndsTheSubscription,
    LockedPageIsNotSubscribed,
    PastIsNotSubscribed,
    GivenPageIsNotSubscribed,

    // compute/cache/mod.rs
    /// A second defence beside [`Rule::NoticeStopsAtTheCeiling`]. Either is enough.
    CacheBelievesNoTimePastTheNotice,
    NewTermVoidsSubscriptions,
    GapVoidsSubscriptions,
    EarlierTermIsIgnored,
    /// A page may reach the cache after the notice that ended its subscription.
    LatePageIsCheckedAgainstTheFeed,
    NoticeMustFollowOn,

    // home/leader/moves.rs, home/tenure.rs and root/leader.rs
    /// A deposed leader still believes that it holds a slot which has long left its home.
    OnlyTheSourceShips,
    /// A second defence beside [`Rule::OnlyTheSourceShips`]. Either is enough.
    NewHomeChecksTheSource,
    ShipmentsAreOrdered,
    PartsArriveInOrder,
    HeldSlotTakesNoShipment,
    GivenSlotTakesNoEarlierShipment,
    GiveWaitsForLocks,
    GiveWaitsForTheLastPart,
    AcknowledgementNamesItsShipment,
    GivingRefusesPrepares,
    CutIsAboveTheClock,
    OldHomeStopsAtTheCut,
    GiveIsReportedOnceCommitted,
    RootLeapsToTheCut,
    NewHomeWaitsForItsOwnMove,
    NewHomeStartsAtTheCut,
    PurgeNamesItsMove,
    ZeroNeedsTheHomesOwnMap,
    ZeroWaitsUntilTenureAndMapAgree,
    ArrivalWaitsForZeroes,
}

/// The rules that are in force: all, but for a few.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Rules {
    without: [Option<Rule>; 8],
}

impl Rules {
    pub const ALL: Rules = Rules { without: [None; 8] };

    pub const fn without(mut self, rule: Rule) -> Rules {
        let mut place = 0;
        while self.without[place].is_some() {
            place += 1;
        }
        self.without[place] = Some(rule);
        self
    }

    pub(crate) fn has(self, rule: Rule) -> bool {
        !self.without.contains(&Some(rule))
    }
}

impl fmt::Debug for Rules {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "all")?;
        self.without.iter().flatten().try_for_each(|rule| write!(f, " but {rule:?}"))
    }
}
