//! What a check found, and how it is printed.

use std::collections::BTreeMap;
use std::fmt;

use crate::history::Micros;

/// One bug tends to show thousands of times. This many of each anomaly are explained; all are counted.
const EXPLAINED_PER_ANOMALY: u64 = 3;

/// What the system promises, by which a report is arranged. `docs/` states each in full.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Promise {
    /// P1: a commit that returned is there for good, and no part of a failed try ever is.
    Saved,
    /// P2: all sections fall in one serial order that respects real time.
    OneOrder,
    /// P3: a dead program's tries are settled within a fixed time.
    CleanedUp,
    /// P4: a program that was fenced commits nothing more in that epoch.
    Fenced,
    /// P5: a home without a majority stops rather than go wrong, and stops no other.
    NeverWrong,
    /// P6: a single fault holds up no section for long.
    NoFreeze,
    /// P7: an old or empty disk makes the cluster forget nothing.
    NoAmnesia,
    /// All answers about a try's outcome agree, and are kept for long enough.
    Outcomes,
    /// Nothing fails without a cause.
    Steady,
    /// Not the system's promise but the run's: it did enough for a pass to mean something.
    Meaningful,
}

impl Promise {
    /// Each promise with its heading, in the order in which a report prints them.
    pub const ALL: [(Promise, &str); 10] = [
        (Promise::Saved, "P1 saved"),
        (Promise::OneOrder, "P2 one order"),
        (Promise::CleanedUp, "P3 cleaned up"),
        (Promise::Fenced, "P4 fenced"),
        (Promise::NeverWrong, "P5 never wrong"),
        (Promise::NoFreeze, "P6 no freeze"),
        (Promise::NoAmnesia, "P7 no amnesia"),
        (Promise::Outcomes, "true outcomes"),
        (Promise::Steady, "steady"),
        (Promise::Meaningful, "a real test"),
    ];
}

/// One way in which a history can be wrong.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Anomaly {
    /// A read returned bytes that no try wrote there.
    Garbage,
    /// The write of a try that failed was seen.
    AbortedRead,
    /// Two committed tries replaced the same version.
    LostUpdate,
    /// A committed write was missing at the end.
    LostWrite,
    /// A counter held something other than each committed add once.
    WrongSum,
    /// A try saw part of a section, or saw a register change.
    FracturedRead,
    /// No serial order that respects real time explains the committed sections.
    Cycle,
    /// A try that failed saw a state that the serial order never passes through.
    InconsistentTry,
    /// A silenced process's try kept a register from being read for too long.
    SlowSettling,
    /// A try of a fenced process committed, or its write was seen.
    FencedWrite,
    /// A write committed on a home that had no majority.
    CommitWithoutMajority,
    /// A section that needed no lost home waited for one.
    BystanderBlocked,
    /// A section took longer than its bound, with no outage to excuse it.
    SlowSection,
    /// The cluster did not become whole again after a fault.
    NoRecovery,
    /// Answers about a try disagree with each other, or with what commit returned.
    ContradictoryOutcome,
    /// The answer was "forgotten" while the outcome should still have been kept.
    ForgottenEarly,
    /// With no fault: a read-only try lost, a try was fenced or unanswered, or a leader was replaced.
    FailureWithoutFault,
    /// A call returned an error that it had no cause for, or a process died by itself.
    UnexpectedError,
    /// Too little committed, nothing read the final state, or the record itself is broken.
    EmptyRun,
}

impl Anomaly {
    /// The promises that a report marks as broken when this is found.
    pub fn breaks(self) -> &'static [Promise] {
        use Anomaly::*;
        match self {
            Garbage | AbortedRead | WrongSum => &[Promise::Saved, Promise::OneOrder],
            LostWrite => &[Promise::Saved, Promise::NoAmnesia],
            LostUpdate | FracturedRead | Cycle | InconsistentTry => &[Promise::OneOrder],
            SlowSettling => &[Promise::CleanedUp],
            FencedWrite => &[Promise::Fenced],
            CommitWithoutMajority => &[Promise::NeverWrong, Promise::NoAmnesia],
            BystanderBlocked => &[Promise::NeverWrong],
            SlowSection => &[Promise::NoFreeze],
            NoRecovery => &[Promise::CleanedUp, Promise::NoAmnesia],
            ContradictoryOutcome | ForgottenEarly => &[Promise::Outcomes],
            FailureWithoutFault | UnexpectedError => &[Promise::Steady],
            EmptyRun => &[Promise::Meaningful],
        }
    }
}

/// One case of an anomaly, explained.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Violation {
    /// Its kind, which decides the promises that it breaks.
    pub anomaly: Anomaly,
    /// The tries and values that show it, for a person to read.
    pub explanation: String,
}

/// How much there was to check.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Counts {
    /// All that were recorded, however they ended.
    pub tries: u64,
    /// Those among them that were calls.
    pub calls: u64,
    /// Tries that are known to have committed.
    pub committed: u64,
    /// Those of them that wrote or added.
    pub committed_writers: u64,
    /// Tries that are known not to have committed.
    pub failed: u64,
    /// Tries that ended because their process was fenced.
    pub fenced: u64,
    /// Tries that changed something, and whose client got no answer from commit.
    pub in_doubt: u64,
    /// Those of them that nothing later showed to have committed or failed.
    pub never_resolved: u64,
    /// Reads of registers.
    pub reads: u64,
    /// Writes of registers that the try had not read, whose order only others' reads can show.
    pub blind_writes: u64,
    /// Adds to counters.
    pub adds: u64,
    /// Sums that were compared with the adds, rather than only balanced.
    pub sums_decoded: u64,
    /// Answers to questions about outcomes.
    pub answers: u64,
    /// Tries that were in commit when their process was silenced, and the longest until their registers were read.
    pub orphans: u64,
    /// The longest until the registers of one of those were read again.
    pub slowest_settling: Micros,
    /// Writing tries that were open while their process was silent for long enough to be fenced.
    pub outlived_fence: u64,
    /// Tries made on a home while it had no majority, and sections on other homes meanwhile.
    pub blocked_tries: u64,
    /// The sections on other homes during those times, which had to stay quick.
    pub bystanders: u64,
}

/// The sections that were bound to be quick and that overlapped faults of one kind.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct FaultFigures {
    /// How many faults of the kind there were.
    pub faults: u64,
    /// How many such sections overlapped one.
    pub sections: u64,
    /// The longest that one of them took, retries included.
    pub slowest: Micros,
}

/// The verdict on a history, and the figures that show how much it is worth.
#[derive(Clone, Debug, Default)]
pub struct Report {
    /// The first few of each anomaly.
    pub violations: Vec<Violation>,
    /// How often each anomaly was found, explained or not.
    pub anomalies: BTreeMap<Anomaly, u64>,
    /// What the history held.
    pub counts: Counts,
    /// By [`Fault::kind`](crate::history::Fault::kind).
    pub by_fault: BTreeMap<String, FaultFigures>,
}

impl Report {
    /// Whether nothing was found. A run that did too little has not passed.
    pub fn passed(&self) -> bool {
        self.violations.is_empty()
    }

    /// Counts an anomaly. `explain` is called only for the first few of each kind.
    pub fn flag(&mut self, anomaly: Anomaly, explain: impl FnOnce() -> String) {
        let count = self.anomalies.entry(anomaly).or_default();
        *count += 1;
        if *count <= EXPLAINED_PER_ANOMALY {
            self.violations.push(Violation { anomaly, explanation: explain() });
        }
    }

    /// What the verdict on a promise rests on, and whether that is anything at all.
    fn evidence(&self, promise: Promise) -> (bool, String) {
        let c = &self.counts;
        let slowest = self.by_fault.values().map(|figures| figures.slowest).max();
        let faults: u64 = self.by_fault.values().map(|figures| figures.faults).sum();
        let (amount, words) = match promise {
            Promise::Saved => (
                c.committed_writers,
                format!(
                    "{} writing sections, {} blind writes, {} adds",
                    c.committed_writers, c.blind_writes, c.adds
                ),
            ),
            Promise::OneOrder => (
                c.reads,
                format!("{} reads and {} sums, with {} failed tries", c.reads, c.sums_decoded, c.failed),
            ),
            Promise::CleanedUp => (
                c.orphans,
                format!(
                    "{} tries orphaned in commit, all readable after {}",
                    c.orphans,
                    Span(c.slowest_settling)
                ),
            ),
            Promise::Fenced => (
                c.fenced + c.outlived_fence,
                format!("{} tries refused as fenced, {} open across a fence", c.fenced, c.outlived_fence),
            ),
            Promise::NeverWrong => (
                c.blocked_tries + c.bystanders,
                format!(
                    "{} tries on homes with no majority, {} sections beside them",
                    c.blocked_tries, c.bystanders
                ),
            ),
            Promise::NoFreeze => {
                (slowest.unwrap_or(0), format!("slowest section {}", Span(slowest.unwrap_or(0))))
            }
            Promise::NoAmnesia => (faults, format!("{faults} faults")),
            Promise::Outcomes => (
                c.answers,
                format!("{} answers; {} tries in doubt, {} left so", c.answers, c.in_doubt, c.never_resolved),
            ),
            Promise::Steady | Promise::Meaningful => {
                (1, format!("{} of {} tries committed; {} were calls", c.committed, c.tries, c.calls))
            }
        };
        (amount > 0, words)
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for Violation { anomaly, explanation } in &self.violations {
            writeln!(f, "{anomaly:?} ({} in all): {explanation}\n", self.anomalies[anomaly])?;
        }
        if !self.by_fault.is_empty() {
            writeln!(f, "{:<24}{:>6}{:>11}{:>11}", "fault", "times", "sections", "slowest")?;
            for (kind, FaultFigures { faults, sections, slowest }) in &self.by_fault {
                writeln!(f, "{kind:<24}{faults:>6}{sections:>11}{:>11}", Span(*slowest).to_string())?;
            }
            writeln!(f)?;
        }
        for (promise, name) in Promise::ALL {
            let broken = self.anomalies.keys().any(|anomaly| anomaly.breaks().contains(&promise));
            let (tested, evidence) = self.evidence(promise);
            let verdict = match (broken, tested) {
                (true, _) => "BROKEN",
                (false, true) => "held",
                (false, false) => "untested",
            };
            writeln!(f, "{name:<16}{verdict:<10}{evidence}")?;
        }
        write!(f, "{}", if self.passed() { "PASSED" } else { "FAILED" })
    }
}

/// A length of time, for printing.
pub(crate) struct Span(pub Micros);

impl fmt::Display for Span {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:.3} s", self.0 as f64 / 1e6)
    }
}
