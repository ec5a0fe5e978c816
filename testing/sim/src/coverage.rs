//! Counts of the things that happened, so that a run which never reached some state can be told from one that did.

use std::fmt;
use std::ops::{AddAssign, Index};

use strum::{EnumCount, EnumIter, IntoEnumIterator};

#[derive(Clone, Copy, Debug, PartialEq, Eq, EnumCount, EnumIter)]
pub enum Seen {
    // The network.
    Message,
    PacketLost,
    PacketRepeated,
    PacketLate,
    // Faults.
    NodeKilled,
    PowerLoss,
    CrashInMidWrite,
    PowerLossOfAll,
    NodePaused,
    Cut,
    OneWayCut,
    ClockJump,
    SlowDisk,
    FullDisk,
    FailedFlush,
    OldDisk,
    EmptyDisk,
    DamagedDisk,
    LatentDamage,
    EveryCopyDamaged,
    ReadErrors,
    LongAbsence,
    ComputeKilled,
    ComputePaused,
    Ambush,
    // What the system did about them.
    NewLeader,
    DeposedLeaderAnswered,
    VoteUnsure,
    VoteFenced,
    VoteNoSpace,
    DirectReport,
    SettledToCommit,
    SettledToAbort,
    OutcomeCommitted,
    OutcomeAborted,
    OutcomeForgotten,
    Checkpoint,
    CopyFinished,
    EntriesLent,
    StateLent,
    DamageScrubbed,
    Reconfiguration,
    ReplicaDropped,
    SlotShipped,
    Detour,
    Sidestep,
    NodeRemoved,
    RestartedInTurn,
    GroupLost,
    Forced,
    Twin,
    TwinGaveUp,
    CacheNotice,
    CachedPageChanged,
    ReadsConfirmed,
    // What programs saw.
    Committed,
    Conflict,
    Fenced,
    Unavailable,
    Unknown,
    LongRead,
    BackedUp,
    BackedUpInPasses,
    Zeroed,
    WokenByChange,
    ReplicasCompared,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Coverage([u64; Seen::COUNT]);

impl Default for Coverage {
    fn default() -> Coverage {
        Coverage([0; Seen::COUNT])
    }
}

impl Coverage {
    pub fn note(&mut self, seen: Seen) {
        self.0[seen as usize] += 1;
    }

    pub fn never_seen(&self) -> Vec<Seen> {
        Seen::iter().filter(|&seen| self[seen] == 0).collect()
    }
}

impl Index<Seen> for Coverage {
    type Output = u64;

    fn index(&self, seen: Seen) -> &u64 {
        &self.0[seen as usize]
    }
}

impl AddAssign<&Coverage> for Coverage {
    fn add_assign(&mut self, other: &Coverage) {
        self.0.iter_mut().zip(other.0).for_each(|(sum, count)| *sum += count);
    }
}

impl fmt::Display for Coverage {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (index, seen) in Seen::iter().enumerate() {
            let end = if index % 3 == 2 || index + 1 == Seen::COUNT { "\n" } else { "" };
            write!(f, "{:>13} {:<22}{end}", self[seen], format!("{seen:?}"))?;
        }
        Ok(())
    }
}
