//! The record: what each try saw and did, how it ended, and what was done to the cluster meanwhile.
//!
//! A try is recorded in two events, since its process may die in between: [`Event::Tried`] before commit is
//! called, and [`Event::Ended`] after it returns. A try with no ending counts as [`Ending::Unknown`].

use std::fmt;

use serde::{Deserialize, Serialize};

/// Microseconds on the recorders' clock.
pub type Micros = u64;

/// One thread in one incarnation of one process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ClientId {
    /// The recorder's number. A process that is started again gets a new one.
    pub process: u16,
    /// The thread's number within that process.
    pub thread: u16,
}

/// The recorder's own name for a try. A client numbers its tries from 1.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TryId {
    /// The thread that made the try.
    pub client: ClientId,
    /// Counts that thread's tries, across its sections.
    pub number: u32,
}

impl TryId {
    /// The name in eight bytes, as a register holds it. Never 0.
    pub fn to_bits(self) -> u64 {
        u64::from(self.client.process) << 48 | u64::from(self.client.thread) << 32 | u64::from(self.number)
    }

    /// `None` for 0, which is no try's name.
    pub fn from_bits(bits: u64) -> Option<TryId> {
        let client = ClientId { process: (bits >> 48) as u16, thread: (bits >> 32) as u16 };
        (bits != 0).then_some(TryId { client, number: bits as u32 })
    }
}

impl fmt::Display for TryId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "p{}.t{}#{}", self.client.process, self.client.thread, self.number)
    }
}

/// What a register holds: the name of the try that wrote it, or `None` for the first zeroes.
pub type Version = Option<TryId>;

/// One line of the record.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Event {
    /// What a try saw and did, written down before it calls commit.
    Tried(Try),
    /// What the client was told of a try.
    Ended {
        /// The try of an earlier [`Event::Tried`].
        id: TryId,
        /// Since the try began.
        took: Micros,
        /// What commit returned, or why it was never called.
        ending: Ending,
    },
    /// Somebody asked for a try's outcome, and this came back at `at`.
    Answer {
        /// The try that was asked about.
        about: TryId,
        /// The number of the process that asked.
        asker: u16,
        /// When the answer came.
        at: Micros,
        /// What it was.
        answer: Answer,
    },
    /// Recorded by whoever hurts the cluster, not by a client.
    Fault(Fault),
    /// Excuses slow sections, where [`Event::Blocked`] forbids commits.
    Outage(Outage),
    /// The homes were without a majority for all of this time, so nothing may commit on them.
    Blocked {
        /// The homes that had lost their majority.
        homes: Vec<u32>,
        /// A time by which they surely had.
        from: Micros,
        /// A time until which they surely had not got it back.
        to: Micros,
    },
    /// What a call will write, written down before it is made. If it returns an output, an [`Event::Tried`] adds the reads.
    Called(Try),
}

/// One run of a section's body, up to its commit.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Try {
    /// Also the value that it writes to registers.
    pub id: TryId,
    /// It was begun as a read-only section, which no conflict may fail.
    pub read_only: bool,
    /// It belongs to the same section as its client's last try.
    pub retry: bool,
    /// The one home that it touches, if it keeps to registers that no section on several homes writes.
    pub only_home: Option<u32>,
    /// Taken before the call that began the try.
    pub began: Micros,
    /// How long after `began` the first read returned.
    pub first_read: Option<Micros>,
    /// How long after `began` commit was about to be called.
    pub commit_called: Option<Micros>,
    /// Registers that were read before the try wrote them, each once.
    pub reads: Vec<(u32, Version)>,
    /// Registers that were written with the try's name, each once. Those not among `reads` are blind writes.
    pub writes: Vec<u32>,
    /// Counters that were read, less the try's own adds.
    pub sums: Vec<(u32, u64)>,
    /// Counters that were added to, each once, with the lane (see [`workload`](crate::workload)).
    pub adds: Vec<(u32, u8)>,
    /// What it read that no correct system could have shown it.
    pub flaws: Vec<Flaw>,
}

impl Try {
    /// Whether it wrote or added, so that its outcome shows in the data.
    pub fn changes_anything(&self) -> bool {
        !self.writes.is_empty() || !self.adds.is_empty()
    }
}

/// Bytes that were wrong on their face. Recording the conclusion keeps the bytes out of the record.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Flaw {
    /// No try ever wrote such bytes there.
    Garbled {
        /// The register that was read.
        register: u32,
        /// What was found there.
        bytes: Vec<u8>,
    },
    /// The register's parts, which are always written together, came from different tries.
    Torn {
        /// The register that was read.
        register: u32,
        /// The writer of each part.
        parts: [Version; 2],
    },
    /// The counter's halves, which always get opposite adds, did not cancel.
    Unbalanced {
        /// The counter that was read.
        counter: u32,
        /// The two values, which should sum to zero.
        halves: [u64; 2],
    },
    /// The try had already read or written the register, and now saw something else.
    Changed {
        /// The register that was read.
        register: u32,
        /// What it had read or written before.
        expected: Version,
        /// What it read now.
        saw: Version,
    },
}

/// How a try ended, as far as its client knows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Ending {
    /// Commit returned success, so its writes must never be lost.
    Committed,
    /// None of its writes may ever appear.
    Failed(Failure),
    /// The client got no answer. All of its writes may appear, or none.
    Unknown,
}

/// The error that ended a try.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Failure {
    /// It lost to another section, or to a failover.
    Conflict,
    /// Its compute node's epoch ended while it was open.
    Fenced,
    /// The cluster did not answer in time, before commit was sent.
    Unavailable,
    /// A home had no room for its writes.
    NoSpace,
    /// The client ended it without calling commit.
    Dropped,
    /// An error that this load gives no cause for, such as "invalid".
    Unexpected,
}

/// What the cluster said of a try's outcome, when asked by its id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Answer {
    /// Its writes took effect.
    Committed,
    /// They did not, and never will.
    NotCommitted,
    /// The cluster could no longer tell.
    Forgotten,
}

/// Something that was done to the cluster, from just before it was done until the cluster had recovered.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fault {
    /// Figures are gathered by kind.
    pub kind: String,
    /// Which nodes or links it struck, in words for the report.
    pub detail: String,
    /// Just before it was done.
    pub from: Micros,
    /// When it was undone.
    pub healed: Micros,
    /// When the cluster was whole again.
    pub to: Micros,
    /// Recording processes that it killed, paused or cut off from any node. They may be slow until `healed`.
    pub victims: Vec<u16>,
    /// The victims could reach no group's majority from the first time to the second.
    pub silenced: Option<(Micros, Micros)>,
}

impl Fault {
    /// A silent process's open sections are settled within this (P3).
    pub(crate) const SETTLING_BOUND: Micros = 5_000_000;

    /// When the victims fell silent, if they stayed so for long enough that they must have been fenced.
    pub(crate) fn fenced_from(&self) -> Option<Micros> {
        self.silenced.filter(|&(from, to)| to >= from + Fault::SETTLING_BOUND).map(|(from, _)| from)
    }
}

/// A time in which some groups may have had no majority. No time bound holds for sections that need them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Outage {
    /// `None` if the root is among them, or it is not known which they are.
    pub homes: Option<Vec<u32>>,
    /// The recording processes that were cut off from them, or `None` for all.
    pub processes: Option<Vec<u16>>,
    /// The earliest that a majority can have been lost.
    pub from: Micros,
    /// The latest that it can have come back.
    pub to: Micros,
}
