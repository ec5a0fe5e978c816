//! A model of one replicated group whose nodes come back with old, empty and twin disks while its members change.
//!
//! It follows `crates/core/replication/recovery.md`. Raft is modelled as the library has it: voters take effect when their entry is applied,
//! one change is pending at a time, and a learner may stand. There are no clocks, so anybody may stand at any time. Without
//! [`Scope::registry`], a leader may also admit any incarnation at any time.
//!
//! What keeps it explorable:
//!
//! - Messages are not stored. A follower takes any prefix of a leader's log, at any time or never, and with
//!   [`Scope::late_messages`] even after that leader has gone. A vote or an acknowledgement arrives at once, but a leader may
//!   put off acting on it for ever, which is what a late or lost one amounts to.
//! - A log is a position in the tree of all entries ever written.
//! - An old disk is any prefix of the node's log, with the least term and note that fit it. So no snapshot is stored.
//! - A follower flushes what it takes in one step, and entries are applied as soon as they are known to be committed.
//! - A [`Scope::opening`] plays the group to an interesting state by the model's own steps, and a [`Budget`] bounds the rest.
//!
//! [`Design::Accounts`] is the design that came before, kept to show that the model finds its three known faults.

mod absentees;
mod accounts;
mod calm;
mod election;
mod faults;
mod log;
mod replication;
mod sample;
mod trust;
mod world;

pub use self::calm::Scene;
pub use self::faults::Disk;
pub use self::log::{Position, Set};
pub use self::sample::{sample, shrink};
pub use self::world::Step;

/// The property of election safety.
pub const ONE_LEADER: &str = "a term has one leader";
/// The property that a confirmed write survives whatever disks come back.
pub const NOTHING_LOST: &str = "no committed entry is lost or changed";
/// The property that a majority's report of a term is as good with old disks and twins as without.
pub const STAMPS_ARE_FRESH: &str = "a stamp's tally shows that no later leader was elected";
/// The property of liveness, checked from every state if [`Scope::liveness`] is set.
pub const RECOVERS: &str = "the group recovers when everybody is present";

/// The clauses of the design. Each can be left out. The tests name four without which nothing is found to fail.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// A start cannot tell whether its disk is old, so it never inherits the admission of the one before.
    EachStartIsANewIncarnation,
    /// Without it, a replica votes as soon as the candidate's log admits it.
    VoterIsAdmittedByItsOwnLog,
    /// A vote counts only from the incarnation that the candidate's log admits.
    OnlyAdmittedVotesCount,
    /// An entry is held only by the incarnations that the leader's log admits.
    OnlyAdmittedAcknowledgementsCount,
    /// The same goes for the reports of a term that back a stamp.
    OnlyAdmittedTermReportsCount,
    /// The former incarnation stops counting as soon as its successor's admission is logged, not once that is
    /// applied.
    AdmissionTakesEffectWhenLogged,
    /// One change of who counts at a time, so that successive majorities overlap.
    AdmissionWaitsForPendingChanges,
    /// A leader counts a new incarnation only once its admission is committed.
    NewcomerWaitsForTheCommit,
    /// A new leader may not know that the entry which admits its followers is committed.
    MemberMaySayThatItIsAdmitted,
    /// The winner of a recovery election need not wait for the entry that admits them.
    WinnerTalksToItsVoters,

    /// Without it, a majority wins a recovery election.
    EveryVoterVotes,
    /// In a recovery election, the learners must vote too.
    LearnersVote,
    /// So must the members of a change that is logged and not yet applied.
    PendingMembersVote,
    /// A process that started after the election began has no vote in it.
    ElectionNamesItsVoters,
    /// As in Raft, it refuses a candidate whose log is behind its own.
    VoterComparesLogs,
    /// It refuses a candidate whose log lacks a change of members that its node has heard of.
    VoterComparesTheLastChange,
    /// The candidate may have heard of a change since it voted for itself.
    WinnerComparesTheLastChange,
    /// It votes at most once in a term, in a recovery election too.
    VoteNeedsAHigherTerm,
    /// Its term survives a restart with an intact disk.
    VoteIsFlushed,
    /// Voting in a recovery election ends its admission, so that it backs no former leader.
    VoterBecomesANewIncarnation,
    /// Without it, a replica that is no member judges by its own log and term, like any other.
    OutsiderVotesAsAnEmptyDisk,
    /// A wiped member does not know that it is one.
    OutsiderIsAdmittedToo,
    /// The voters that are not blank must overlap every majority, unless the group has never served.
    EnoughDisksAreWhole,
    /// The same goes for the voters of a change that is pending.
    EnoughPendingDisksAreWhole,
    /// Otherwise the former voters commit a write that follows the change.
    WriteWaitsForNewVoters,
    /// A restart does not make an emptied disk count as whole.
    BlankIsDurable,
    /// Part of a log does not make a disk whole: it must reach the entry that admits it.
    BlankLastsUntilAdmission,
    /// Without it, a group counts as having served once any log has an entry.
    ServingMeansCommitting,

    /// An empty voter holds the election up, until the operator writes its former disk off.
    EmptyVoterIsNoEvidence,
    /// So does a voter for which another has voted, in a term that neither it nor any log has reached.
    ForgottenCandidacyIsNoticed,
    /// A vote in the founding makes a disk whole. Otherwise a founder that missed the first entry would need the operator.
    FounderIsWhole,
    /// The operator's word to the root holds only for the processes that ran when it was given.
    WordNamesItsVoters,
    /// Nor does it hold once anybody has been admitted since.
    WordEndsWithAnAdmission,
    /// A voter and its heir share a seat for a while. Without it, one entry puts the heir in the voter's place.
    SwapIsJoint,

    /// With trusted disks: a vote counts towards a majority only from the directory that the log names. Without it, any whole disk counts.
    LogNamesTheDirectory,
    /// With trusted disks: a damaged disk counts for nothing until it has caught up, though it is the same directory.
    TrustedDiskIsWhole,
    /// With trusted disks: a disk counts only if its own log has the setting, so a copy from another time does not.
    TrustedDiskHasTheSetting,
    /// With trusted disks: the winner admits only those that counted. A new directory is admitted by an entry that the others commit.
    WinnerAdmitsOnlyTrustedDisks,
    /// With trusted disks: each change that is logged and not yet applied needs its own majority.
    EveryChangeHasATrustedMajority,
    /// With trusted disks: another directory than the log names holds a unanimous election up, as an empty one does.
    OtherDirectoryIsDoubted,

    /// A home's leader changes its members again only when the view shows the last change.
    StepWaitsForTheView,
    /// A node that starts hears from the root before its replicas of homes take part.
    StartWaitsForTheView,
    /// What a node has heard of the root's members survives its restart.
    NoteIsDurable,
    /// A root with one voter cannot tell that its disk is old, so its recovery election includes all nodes.
    LoneVoterAsksEveryNode,
    /// A root with one voter grows only when the nodes have noted those that joined after them.
    LoneVoterWaitsForNotes,
    /// Those notes must also show that the root has shrunk to one voter.
    NotesShowTheLoneVoter,
    /// Any root's recovery election needs more than half of the nodes that are no members.
    RootAsksOutsiders,
    /// The root promotes a learner only when half of the nodes that are no voters have noted it.
    PromotionWaitsForNotes,
    /// Empty disks found a root only if no node remembers an earlier one.
    FoundersAskEveryNode,
    /// No voter leaves until all who stay have the last change.
    LeaverWaitsForThoseWhoStay,

    /// With the registry: no vote counts from a process that some voter's view shows to have been replaced.
    ViewRefusesReplacedVoters,
    /// With the registry: nor from one that started before the process that the candidate's log admits.
    LogRefusesReplacedVoters,
}

/// When a replica that has started may vote again.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Design {
    /// Once its log admits its incarnation.
    Admissions,
    /// Once its log has reached a floor that it worked out from its peers' accounts. This is known to lose writes.
    Accounts,
}

/// Which kind of group is modelled. They differ in how a node knows who the members are.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Group {
    /// Its nodes learn its members from the view, and drop their replicas when they are removed.
    Home,
    /// Its nodes keep their replicas for good, and a note of the members that they last heard of.
    Root,
}

/// How many disks may be spoiled at once. A disk stays spoiled until its node has caught up.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Faults {
    /// None beside one voter, one beside two to four, and two beside five that know that they are five. A twin that has been
    /// replaced may wake at any time, but counts as an old disk if it is admitted again or votes in a recovery election.
    Assumed,
    /// As above, but a replaced twin never counts.
    TwinsAreFree,
    /// Any number, but only by being emptied, and some node remembers that the group has served.
    AnyNumberEmpty,
    /// As [`Faults::Assumed`], and beside those any number of empty disks, until the operator writes them off. No old
    /// disk is from a time of one voter. The nodes' markers
    /// show that the group has served. With the other kinds of faults, every empty disk is written off at once.
    EmptyBesideOld,
    /// Any number of the first voters may have old disks, while another voter has all that is committed.
    OneCopyLeft,
    /// The operator's promise: any number of disks are damaged or replaced by empty ones, and any machine that was replaced may
    /// return, unless it was written off. But none is cloned, and none is put back to a time when its log had the setting. One from
    /// another time may be put back if that is the only fault.
    Honest,
}

/// How often each kind of step may be taken after the opening. Other steps are not limited.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Budget {
    /// Ordinary elections that are begun.
    pub elections: u8,
    /// Recovery elections that are begun.
    pub recoveries: u8,
    /// Entries with data.
    pub writes: u8,
    /// Entries that admit an incarnation.
    pub admissions: u8,
    /// Entries that change the members.
    pub changes: u8,
    /// Times that the operator gives up a node, which runs on, or an empty disk. Either counts as a spoiled disk.
    pub words: u8,
    /// Entries that turn the trust in disks on or off.
    pub settings: u8,
    /// With the disk intact.
    pub restarts: u8,
    /// Restarts with an old or empty disk.
    pub spoilings: u8,
    /// Second processes that start while the first runs on.
    pub twins: u8,
}

/// How much of the protocol one check covers.
#[derive(Clone, Copy, Debug)]
pub struct Scope {
    /// The present design, or the one that it replaced.
    pub design: Design,
    /// Whether the group is a home or the root.
    pub group: Group,
    /// How many nodes there are, members or not.
    pub nodes: u8,
    /// The nodes that the cluster had at first. An old disk may know of no others.
    pub founders: Set,
    /// The first voters, all with empty disks.
    pub voters: Set,
    /// The voters that the group is to have, in turn. A node that has left a home does not return.
    pub moves: &'static [Set],
    /// Played before the search begins, and not charged to the budget.
    pub opening: &'static [Scene],
    /// How many elections and other steps of the cluster may happen.
    pub budget: Budget,
    /// How many disks may be spoiled at once.
    pub faults: Faults,
    /// Whether anybody acts on the order in which a node's processes started. Safety must not rest on it while
    /// [`Faults::Assumed`] holds.
    pub registry: bool,
    /// Whether part of a log may arrive, a former leader's messages may, and a leader may lose entries that it has sent.
    pub late_messages: bool,
    /// Whether [`RECOVERS`] is checked, which takes several times as long as the rest.
    pub liveness: bool,
    /// A rule to leave out, to see the counterexample that it prevents.
    pub without: Option<Rule>,
}

impl Scope {
    fn obeys(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    /// Elsewhere safety must not rest on whom the voters have voted for.
    fn keeps_votes(&self) -> bool {
        self.doubts_voters() || self.group == Group::Root && self.faults == Faults::TwinsAreFree
    }

    /// Otherwise the operator writes off at once whatever disk holds an election up.
    fn doubts_voters(&self) -> bool {
        matches!(self.faults, Faults::EmptyBesideOld | Faults::Honest)
    }
}
