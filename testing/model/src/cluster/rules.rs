//! The rules of the models that have pages in them.

use std::fmt;

/// A rule on which safety rests. Each is a line or two of the code, in the file that is named.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    // home/leader/mod.rs and home/mod.rs
    /// No span or confirmation reaches past the ceiling, above which a successor may write.
    PromisesStopAtTheCeiling,
    /// A ceiling that is only in the tail may be lost in an election, so nothing is promised on it.
    CeilingCountsOnceCommitted,
    /// Its proposals then come after all that its predecessors promised.
    NewLeaderStartsAboveTheCeiling,
    /// A proposal may lie above the ceiling, so the ceiling alone is no place to start.
    NewLeaderTakesAStamp,

    // home/leader/answers.rs and pages/src/versions.rs
    /// A leader promises only times that its clock has reached, so that its proposals come after them.
    PromisesStopAtTheClock,
    /// The write may commit at its proposal, so the old bytes are vouched for only before that.
    SpanEndsBeforeAPreparedWrite,
    /// A writing try is not given bytes that a prepared write may already have replaced.
    LatestReadWaitsForAPreparedWrite,
    /// A read at a time whose version the leader lacks is refused, not answered with another.
    PastIsReadOnlyWhereKnown,
    /// Lines are confirmed up to a later time only if nothing wrote them since they were read.
    ConfirmChecksForChanges,

    // home/leader/commits.rs
    /// A try that was prepared under the old leader still holds its lines under the new one.
    NewLeaderInheritsLocks,
    /// A prepare is refused if a line that the try read has been written since.
    ReadsAreValidated,
    /// Until the decision, no other try may write what a prepared one has read.
    ReadsAreLocked,
    /// So a commit comes after every one that had returned when its try began.
    ProposalIsAboveTheStamp,
    /// A commit may be later than this home's proposal, and whatever is prepared next must be later still.
    CommitRaisesTheClock,

    // compute/attempt and compute/coordinator
    /// An earlier stamp could miss a commit that returned before the try began.
    StampIsAskedAfterTheTryBegan,
    /// Each home has promised the times before its own proposal, so no earlier time will do.
    CommitIsAtTheLargestProposal,
    /// All of a try's reads must hold at one time, or it would see parts of different states.
    SpansMustMeet,
    /// A try that writes nothing has no prepare to validate it, so its reads must reach its stamp.
    UnwritingTryConfirmsUpToItsStamp,

    // lease.rs, root/issuer.rs and home/leader/commits.rs
    /// Without a stamp, a fenced program can begin nothing new.
    FencedEpochGetsNoStamp,
    /// A stamp from before the commit was called would not show that the epoch has lasted until then.
    CommitWaitsForANewStamp,
    /// A leader that knows of the fence accepts no more of the epoch's prepares.
    HomeRefusesAFencedEpoch,
    /// A home's view may be of any age, so not having heard of a fence proves nothing.
    ProposalIsWithinALease,
    /// Even if the program has left with nothing in doubt: a copy of it may have a prepare on its way.
    FenceLeapsPastTheLeases,
    /// A lease from after a fence would otherwise extend the fenced epoch's, at a node that has not heard of
    /// the fence.
    LeaseIsTakenOnlyWithItsView,

    // home/feed.rs
    /// A proposal or a cut may lie above the ceiling, and a deposed leader's never takes effect.
    NoticeStopsAtTheCeiling,
    /// The page is listed in the feed as soon as a write of it is prepared, since that may commit.
    PrepareEndsTheSubscription,
    /// The slot's next home will write the page without telling this feed.
    DepartureEndsTheSubscription,
    /// The lock's write has passed the feed already, so no notice would tell of it.
    LockedPageIsNotSubscribed,
    /// A version that has been replaced must not be taken to hold until the next notice.
    PastIsNotSubscribed,
    /// The old home still serves the past of a slot, but no longer hears of its writes.
    GivenPageIsNotSubscribed,

    // client/cache/pages.rs
    /// A second defence beside [`Rule::NoticeStopsAtTheCeiling`]. Either is enough.
    CacheBelievesNoTimePastTheNotice,
    /// A new leader's feed knows nothing of the old one's subscribers.
    NewTermVoidsSubscriptions,
    /// If the feed no longer reaches back to the cursor, any page may have changed.
    GapVoidsSubscriptions,
    /// A deposed leader's page or notice does not take the cache back to its feed.
    EarlierTermIsIgnored,
    /// A page may reach the cache after the notice that ended its subscription.
    LatePageIsCheckedAgainstTheFeed,
    /// A notice extends the cache's pages only if it lists all that changed since the cache's own cursor.
    NoticeMustFollowOn,

    // client/cache/shard.rs
    /// A line may reach the cache after the notice of its next write, or after the process's own.
    LateLineIsRefused,
    /// The cache has not seen the entries before a gap or a departure, and one of them may be about the line.
    LineFromBeforeAGapIsRefused,
    /// A write ends the subscription, so a writer that keeps the line needs a new one.
    PrepareSubscribesWhatIsKept,
    /// The next section may begin before the notice comes.
    OwnCommitDropsOlderLines,
    /// A line is known to hold at another line's time only if the notices have passed that.
    OnlyNoticedTimesAreShared,

    // home/leader/moves.rs, home/ownership.rs and root/leader.rs
    /// A deposed leader still believes that it holds a slot which has long left its home.
    OnlyTheSourceShips,
    /// A second defence beside [`Rule::OnlyTheSourceShips`]. Either is enough.
    NewHomeChecksTheSource,
    /// A part of an earlier attempt does not displace a later one.
    ShipmentsAreOrdered,
    /// The count of parts that have arrived then shows that none is missing.
    PartsArriveInOrder,
    /// A late part would overwrite what the new home has written since.
    HeldSlotTakesNoShipment,
    /// A late part of the move that brought the slot must not start it arriving again.
    GivenSlotTakesNoEarlierShipment,
    /// A prepared write must be decided, and shipped, before the slot leaves.
    GiveWaitsForLocks,
    /// The old home gives the slot up only when the new one has committed all of it.
    GiveWaitsForTheLastPart,
    /// An acknowledgement of an earlier attempt says nothing about the present one.
    AcknowledgementNamesItsShipment,
    /// Once the giving is logged, no write may follow it at the old home.
    GivingRefusesPrepares,
    /// The new home's times then come after all that the old one promised.
    CutIsAboveTheClock,
    /// It vouches for no time from the cut on, since the new home may write then.
    OldHomeStopsAtTheCut,
    /// A giving that is only in the tail may be lost, and the old home would carry on.
    GiveIsReportedOnceCommitted,
    /// Every later stamp is at least the cut, so later tries read at the new home.
    RootLeapsToTheCut,
    /// It takes the slot only when the view completes the very move whose pages it has.
    NewHomeWaitsForItsOwnMove,
    /// It proposes and answers no time before the cut, which is the old home's to vouch for.
    NewHomeStartsAtTheCut,
    /// A late purge must not drop pages that have come back in a later move.
    PurgeNamesItsMove,
    /// A zero that was split by another map could reach no home that holds the page.
    ZeroNeedsTheHomesOwnMap,
    /// In between, the map sends the zero to a home that would not apply it to the page.
    ZeroWaitsUntilTenureAndMapAgree,
    /// A zero that was prepared without the slot must not be applied to it once it is there.
    ArrivalWaitsForZeroes,
}

/// The rules that are in force: all, but for a few.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Rules {
    without: [Option<Rule>; 8],
}

impl Rules {
    /// The protocol as it is.
    pub const ALL: Rules = Rules { without: [None; 8] };

    /// These rules less one. At most eight can be left out.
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
