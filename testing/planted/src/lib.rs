//! Bugs planted on purpose, to show that the simulator would catch their like.
//!
//! [`planted`] is the constant `false` unless the feature `planted-bugs` is on *and* the build has debug
//! assertions. Only the simulator's tests turn the feature on. The second condition is there because Cargo shares
//! features across a workspace: without it, `cargo test --release` would leave a server that could hold them.

use std::cell::RefCell;

use crate::ids::TryKey;
use crate::ops::{Op, Ops, OpsBuilder};
use crate::time::Time;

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

type Commits = Vec<(TryKey, Time)>;
thread_local!(static COMMITS: RefCell<Option<Commits>> = const { RefCell::new(None) });

/// A sole participant tells nobody its decision, so the simulator's oracle has to hear of it from within.
pub(crate) fn note_commit(key: TryKey, time: Time) {
    if cfg!(debug_assertions) {
        COMMITS.with_borrow_mut(|commits| commits.iter_mut().for_each(|commits| commits.push((key, time))));
    }
}

/// The commits that this thread's replicas have enacted since the last call. None are kept before the first.
pub fn take_commits() -> Commits {
    COMMITS.replace(Some(Vec::new())).unwrap_or_default()
}

/// For [`Bug::ReadLocksLostOnFailover`].
pub(crate) fn without_reads(ops: &Ops) -> Ops {
    let mut kept = OpsBuilder::default();
    ops.iter().filter(|op| !matches!(op, Op::Read(_))).for_each(|op| kept.push(op));
    kept.finish()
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

    pub fn planted(bug: Bug) -> bool {
        PLANTED.get() == Some(bug)
    }
}
