//! Bugs planted on purpose, to show that the simulator would catch their like.
//!
//! [`planted`] is the constant `false` unless the feature `planted-bugs` is on *and* the build has debug
//! assertions. Only the simulator's tests turn the feature on. The second condition is there because Cargo shares
//! features across a workspace: without it, `cargo test --release` would leave a server that could hold them.

macro_rules! bugs {
    ($($bug:ident,)*) => {
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum Bug {
            $($bug,)*
        }

        impl Bug {
            pub const ALL: &[Bug] = &[$(Bug::$bug,)*];
        }
    };
}

bugs! {
    SkippedFlush,
    FollowerAnswersBeforeFlush,
    OldDiskVotes,
    FormerIncarnationCounts,
    NewcomerAdmitsItself,
    MajorityRecovers,
    LaterMembersIgnored,
    LoneVoterAsksNobody,
    VoterStaysAdmitted,
    EmptyDisksSuffice,
    TwinRecovers,
    TwinBacksStamp,
    ProgramOutlivesForce,
    CheckpointMissesWrites,
    IgnoredFence,
    PrepareAcceptedInAnyTerm,
    CoordinatorAbortsOnTimeout,
    WitnessAcceptsClosedId,
    CommitForgottenEarly,
    OutcomeForgottenEarly,
    DoubtAcknowledged,
    ReadLocksLostOnFailover,
    ReadIgnoresPreparedWrite,
    ClockNotRaisedByCommit,
    NoCeiling,
    StampWithoutMajority,
    StampReused,
    AddAppliedTwice,
    CacheNotTold,
    NoticePastCeiling,
    AnyHomeShips,
    ShipperTrusted,
    LeaseIgnored,
    FenceWithoutLeap,
    LeaseOutlivesRootLeader,
    LeaseWaitsForFence,
    FailoverRestartsSilence,
    LateBeatCountsAsFresh,
    OldEntryReported,
    DeposedLeaderDeniesYes,
    ReadFromBeforeMoveAccepted,
    RestoreRejoins,
    AnyRestoreOpens,
    CopiesShareKeys,
    CopiesShareIds,
    CopiesShareEpoch,
    CopiesShareOutcomes,
    AbortLeavesIdOpen,
}

#[cfg(not(all(feature = "planted-bugs", debug_assertions)))]
#[inline(always)]
pub const fn planted(_: Bug) -> bool {
    false
}

#[cfg(all(feature = "planted-bugs", debug_assertions))]
pub use switch::{plant, planted};

#[cfg(all(feature = "planted-bugs", debug_assertions))]
mod switch {
    use super::Bug;

    thread_local!(static PLANTED: std::cell::Cell<Option<Bug>> = const { std::cell::Cell::new(None) });

    /// Turns the bug on for the rest of this thread's life.
    pub fn plant(bug: Bug) {
        PLANTED.set(Some(bug));
    }

    #[inline]
    pub fn planted(bug: Bug) -> bool {
        PLANTED.get() == Some(bug)
    }
}
