//! Counts of the things that happened, so that a run which never reached some state can be told from one that did.

use std::fmt;
use std::ops::{AddAssign, Index};

use strum::{EnumCount, EnumIter, IntoEnumIterator};

/// Something that a run can reach. Each is counted where it is done, or where the wiretap overhears it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, EnumCount, EnumIter)]
pub enum Seen {
    // The network.
    /// Any message was sent.
    Message,
    /// The weather lost a packet.
    PacketLost,
    /// A packet arrived more than once.
    PacketRepeated,
    /// A packet was held up, perhaps for longer than a failover.
    PacketLate,
    // Faults.
    /// A node's process was killed, and its machine ran on.
    NodeKilled,
    /// A node's machine lost power, and with it unflushed writes.
    PowerLoss,
    /// A node died half way through a write.
    CrashInMidWrite,
    /// Every node lost power at once.
    PowerLossOfAll,
    /// A node was frozen, to be resumed later.
    NodePaused,
    /// Links were cut in both directions.
    Cut,
    /// Some link was cut in one direction only.
    OneWayCut,
    /// A process's clock leapt ahead.
    ClockJump,
    /// Minutes passed for a compute node, while it was awake, in a moment of true time.
    QuickMinutes,
    /// A disk became slow, or stalled.
    SlowDisk,
    /// A disk's capacity was lowered.
    FullDisk,
    /// A flush returned an error.
    FailedFlush,
    /// A node started from an earlier copy of its disk.
    OldDisk,
    /// A node started with nothing on its disk.
    EmptyDisk,
    /// A node started with some of its files' bytes changed.
    DamagedDisk,
    /// A disk rotted under a running node.
    LatentDamage,
    /// Disks rotted while all nodes were down.
    RotWhileDown,
    /// All of a group's voters had damaged disks at once.
    EveryCopyDamaged,
    /// A disk refused to read some blocks.
    ReadErrors,
    /// A node was kept down for a long time.
    LongAbsence,
    /// A program was killed.
    ComputeKilled,
    /// A program was frozen, to be resumed later.
    ComputePaused,
    /// A fault was timed to strike just as a chosen message was sent.
    Ambush,
    // What the system did about them.
    /// A group had a leader of a later term than before.
    NewLeader,
    /// A leader served a read although it already had a successor.
    DeposedLeaderAnswered,
    /// A home answered a prepare with "unsure".
    VoteUnsure,
    /// A home refused a prepare because its epoch was fenced.
    VoteFenced,
    /// A home refused a prepare for lack of room.
    VoteNoSpace,
    /// A voter told the coordinator directly that it held a yes.
    DirectReport,
    /// The participants settled a try themselves, and it committed.
    SettledToCommit,
    /// The participants settled a try themselves, and it aborted.
    SettledToAbort,
    /// A witness answered that a try had committed.
    OutcomeCommitted,
    /// A witness answered that a try had not.
    OutcomeAborted,
    /// A witness could no longer tell.
    OutcomeForgotten,
    /// A replica logged a base that names a checkpoint.
    Checkpoint,
    /// A leader sent the last part of a copy of its state.
    CopyFinished,
    /// A replica sent entries to a damaged peer.
    EntriesLent,
    /// A replica sent part of its state to a damaged peer.
    StateLent,
    /// The scrubber found damage that a checkpoint had to heal.
    DamageScrubbed,
    /// A leader sent an entry that changes the configuration.
    Reconfiguration,
    /// A node dropped a replica that had moved away.
    ReplicaDropped,
    /// A slot's new home acknowledged some of its pages.
    SlotShipped,
    /// An envelope left the usual way through the cells.
    Detour,
    /// An envelope went round a stalled link.
    Sidestep,
    /// A node was drained, and removed.
    NodeRemoved,
    /// A node restarted because its turn in a rolling restart had come.
    RestartedInTurn,
    /// A group had too few sound disks to go on by itself.
    GroupLost,
    /// The operator forced a group on.
    Forced,
    /// A node was replaced while its former process still existed.
    Twin,
    /// A process stopped itself, on learning that it must not go on.
    TwinGaveUp,
    /// A cache got a notice that listed no page.
    CacheNotice,
    /// A cache got a notice that listed some.
    CachedPageChanged,
    /// A home sent lines that no try was waiting for.
    LinesFetchedAhead,
    /// A home sent more than a read had asked for.
    ExtraLines,
    /// A home confirmed that lines had not changed.
    ReadsConfirmed,
    // What programs saw.
    /// A try committed.
    Committed,
    /// A try lost to another section, or to a failover.
    Conflict,
    /// A try failed because its epoch had ended.
    Fenced,
    /// A call ran out of time.
    Unavailable,
    /// A commit's answer was lost.
    Unknown,
    /// A read-only section stayed open for over a second.
    LongRead,
    /// A backup was finished.
    BackedUp,
    /// One needed more than one pass.
    BackedUpInPasses,
    /// A program read a page that it expected to be all zeros.
    Zeroed,
    /// A wait for a change ended because of one.
    WokenByChange,
    /// At the end, each home's replicas were found to hold the same.
    ReplicasCompared,
    /// A read met a cold page. Only runs that evict pages have any.
    PageFault,
    /// A read of cold pages failed, or returned wrong bytes.
    PageReadSpoilt,
    /// A replica was admitted while it still replayed its disk.
    VotedWhileReplaying,
    /// Such a replica was elected.
    ElectedWhileReplaying,
    /// A replay met damage after its node had begun to run.
    DamageFoundLate,
    // Calls, which only some kinds of run make.
    /// A call that ran in its caller's thread was turned away from a busy line.
    CallMetBusyLine,
    /// A program started an executor.
    ExecutorStarted,
    /// A procedure hung in an executor.
    ProcedureHung,
    /// A witness gave a caller the result of a run.
    CallReturned,
    /// A witness sent a call back to run in its caller's thread.
    CallDeclined,
    /// A witness closed a call that its caller had given up.
    CallWithdrawn,
    /// A witness took a call away from an executor.
    CallCancelled,
    /// A home refused a batch because one of its callers was fenced.
    CallerFenced,
    /// A batch committed after its executor had sent a later one.
    BatchesSideBySide,
    /// The executor of a key sent a batch.
    KeyedBatch,
    /// A home asked an executor for a line.
    LineRecalled,
    /// A home told an executor that somebody else may write a line.
    LineRevoked,
    /// An executor kept a line only to read it.
    LineShared,
}

impl Seen {
    /// Only a run in which nodes replay while they run can reach these.
    pub const OF_REPLAYS: [Seen; 3] =
        [Seen::VotedWhileReplaying, Seen::ElectedWhileReplaying, Seen::DamageFoundLate];

    /// Whether only a run that makes calls can reach it.
    pub fn needs_calls(self) -> bool {
        self as usize >= Seen::CallMetBusyLine as usize
    }
}

/// How often each thing was [`Seen`]. Index it by the thing.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Coverage([u64; Seen::COUNT]);

impl Default for Coverage {
    fn default() -> Coverage {
        Coverage([0; Seen::COUNT])
    }
}

impl Coverage {
    /// Counts one more.
    pub fn note(&mut self, seen: Seen) {
        self.0[seen as usize] += 1;
    }

    /// What was never counted, and so was not tested. Calls, page faults and deferred replays are left out.
    pub fn never_seen(&self) -> Vec<Seen> {
        Seen::iter()
            .filter(|seen| !Seen::OF_REPLAYS.contains(seen))
            .filter(|&seen| {
                self[seen] == 0
                    && !seen.needs_calls()
                    && !matches!(seen, Seen::PageFault | Seen::PageReadSpoilt)
            })
            .collect()
    }

    /// The same, of calls.
    pub fn never_seen_of_calls(&self) -> Vec<Seen> {
        Seen::iter().filter(|&seen| self[seen] == 0 && seen.needs_calls()).collect()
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
