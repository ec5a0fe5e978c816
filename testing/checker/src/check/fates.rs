//! Joins each try's events, and decides its fate.
//!
//! A try committed if commit said so, if an outcome said so, or if anybody saw its write. It failed if a call
//! or an outcome said so, or if commit was never called. Evidence for both is a violation.

use std::ops::Range;

use rustc_hash::FxHashMap;

use super::Rules;
use crate::history::{Answer, Ending, Event, Failure, Fault, Flaw, Micros, Outage, Try, TryId, Version};
use crate::report::{Anomaly, Report};

/// An outcome must be remembered for this long.
const OUTCOME_MEMORY: Micros = 120_000_000;
/// And for this long if its process was fenced meanwhile.
const FENCED_OUTCOME_MEMORY: Micros = 24 * 3_600_000_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    Committed,
    Failed,
    /// Nothing shows either, so nothing may be concluded from its writes being absent.
    Open,
}

pub struct Entry {
    pub record: Try,
    /// It is a call, whose runs all share one name.
    pub is_call: bool,
    pub ending: Ending,
    /// When its last call returned.
    pub ended: Option<Micros>,
    /// When its own process learnt the outcome that commit did not tell.
    pub learnt: Option<Micros>,
    pub fate: Fate,
    /// It comes after every try whose `latest` is below this. A failed writing try may read an old state: 0.
    pub earliest: Micros,
    /// It had its place in the order by then, on everybody's clock.
    pub latest: Micros,
    /// For a dead process's call whose fate is open: by then it has taken effect, or never does.
    pub settled_by: Micros,
}

impl Entry {
    fn new(record: Try) -> Entry {
        Entry {
            record,
            is_call: false,
            ending: Ending::Unknown,
            ended: None,
            learnt: None,
            fate: Fate::Open,
            earliest: 0,
            latest: Micros::MAX,
            settled_by: Micros::MAX,
        }
    }

    pub fn committed(&self) -> bool {
        self.fate == Fate::Committed
    }
}

#[derive(Default)]
pub struct History {
    /// Sorted by id, so each client's tries are together and in order.
    pub tries: Vec<Entry>,
    index: FxHashMap<TryId, u32>,
    pub faults: Vec<Fault>,
    pub outages: Vec<Outage>,
    pub blocked: Vec<(Vec<u32>, Range<Micros>)>,
    /// When the first try began. Explanations count from here.
    origin: Micros,
}

impl History {
    pub fn find(&self, id: TryId) -> Option<u32> {
        self.index.get(&id).copied()
    }

    pub fn numbered(&self) -> impl Iterator<Item = (u32, &Entry)> {
        (0..).zip(&self.tries)
    }

    pub fn clock(&self, at: Micros) -> String {
        format!("{:.6}", at.saturating_sub(self.origin) as f64 / 1e6)
    }

    /// Such as `p1.t2#30 (read-only, 1.500000..1.500900 s, Committed)`.
    pub fn describe(&self, entry: &Entry) -> String {
        let Try { id, read_only, began, .. } = entry.record;
        let kind = if read_only { "read-only, " } else { "" };
        let ended = entry.ended.map_or(String::new(), |at| self.clock(at));
        format!("{id} ({kind}{}..{ended} s, {:?})", self.clock(began), entry.ending)
    }

    pub fn describe_at(&self, index: u32) -> String {
        self.describe(&self.tries[index as usize])
    }

    pub fn describe_version(&self, version: Version) -> String {
        match version.map(|id| (id, self.find(id))) {
            None => "the first zeroes".to_owned(),
            Some((_, Some(index))) => format!("the write of {}", self.describe_at(index)),
            Some((id, None)) => format!("the write of {id}, which is not in the record"),
        }
    }
}

pub fn gather(events: impl IntoIterator<Item = Event>, rules: &Rules, report: &mut Report) -> History {
    let mut history = History::default();
    let (mut endings, mut answers) = (Vec::new(), Vec::new());
    let mut calls = FxHashMap::default();
    for event in events {
        match event {
            Event::Tried(record) => history.tries.push(Entry::new(record)),
            Event::Called(record) => _ = calls.insert(record.id, record),
            Event::Ended { id, took, ending } => endings.push((id, took, ending)),
            Event::Answer { about, asker, at, answer } => answers.push((at, about, asker, answer)),
            Event::Fault(fault) => history.faults.push(fault),
            Event::Outage(outage) => history.outages.push(outage),
            Event::Blocked { homes, from, to } => history.blocked.push((homes, from..to)),
        }
    }
    for entry in &mut history.tries {
        entry.is_call = calls.remove(&entry.record.id).is_some();
    }
    history.tries.extend(calls.into_values().map(|record| Entry { is_call: true, ..Entry::new(record) }));
    history.tries.sort_unstable_by_key(|entry| entry.record.id);
    history.origin = history.tries.iter().map(|entry| entry.record.began).min().unwrap_or(0);
    history.index = history.numbered().map(|(index, entry)| (entry.record.id, index)).collect();
    if history.index.len() < history.tries.len() {
        report.flag(Anomaly::EmptyRun, || {
            "some tries are recorded twice; give each process its own number".into()
        });
    }
    for (id, took, ending) in endings {
        let Some(index) = history.find(id) else { continue };
        let entry = &mut history.tries[index as usize];
        (entry.ending, entry.ended) = (ending, Some(entry.record.began + took));
        entry.fate = match ending {
            Ending::Committed => Fate::Committed,
            Ending::Unknown if entry.record.commit_called.is_some() => Fate::Open,
            Ending::Unknown | Ending::Failed(_) => Fate::Failed,
        };
        if entry.fate != Fate::Open {
            entry.latest = entry.record.began + took;
        }
    }
    answers.sort_unstable_by_key(|&(at, ..)| at);
    for (at, about, asker, answer) in answers {
        weigh_answer(&mut history, at, about, asker, answer, report);
    }
    weigh_reads(&mut history, report);
    if rules.faults_recorded {
        bound_orphaned_calls(&mut history);
    }
    for entry in &mut history.tries {
        entry.earliest = if entry.committed() || entry.record.read_only { entry.record.began } else { 0 };
        entry.latest = entry.latest.saturating_add(rules.clock_error);
    }
    for entry in &history.tries {
        count(entry, report);
        report_flaws(&history, entry, report);
    }
    history
}

fn weigh_answer(
    history: &mut History,
    at: Micros,
    about: TryId,
    asker: u16,
    answer: Answer,
    report: &mut Report,
) {
    report.counts.answers += 1;
    let Some(index) = history.find(about) else {
        // Its process died before calling commit.
        if answer == Answer::Committed {
            report.flag(Anomaly::ContradictoryOutcome, || {
                format!("{about} never called commit, yet committed")
            });
        }
        return;
    };
    let entry = &history.tries[index as usize];
    let told =
        || format!("p{asker} was told {answer:?} at {} s of {}", history.clock(at), history.describe(entry));
    let fate = match answer {
        Answer::Committed => Fate::Committed,
        Answer::NotCommitted => Fate::Failed,
        Answer::Forgotten if at < entry.record.began + outcome_memory(history, &entry.record) => {
            return report.flag(Anomaly::ForgottenEarly, told);
        }
        Answer::Forgotten => return,
    };
    if entry.fate != Fate::Open && entry.fate != fate {
        return report
            .flag(Anomaly::ContradictoryOutcome, || format!("{}, known as {:?}", told(), entry.fate));
    }
    let entry = &mut history.tries[index as usize];
    entry.fate = fate;
    // A "no" can come while the try is still reading, so it says nothing of when the reads were made.
    if fate == Fate::Committed {
        entry.latest = entry.latest.min(at);
    }
    if asker == about.client.process && entry.ending == Ending::Unknown {
        entry.learnt.get_or_insert(at);
    }
}

fn outcome_memory(history: &History, record: &Try) -> Micros {
    let own_faults = history.faults.iter().filter(|fault| fault.victims.contains(&record.id.client.process));
    let remembered = record.began..record.began + OUTCOME_MEMORY - Fault::SETTLING_BOUND;
    let fenced = own_faults.filter_map(Fault::fenced_from).any(|from| remembered.contains(&from));
    if fenced { FENCED_OUTCOME_MEMORY } else { OUTCOME_MEMORY }
}

/// The call of a process that died has taken effect within the bound, or never does (P3, P4). One whose writes nobody has seen
/// may be of either kind, but cannot change from one to the other afterwards.
fn bound_orphaned_calls(history: &mut History) {
    let History { tries, faults, outages, .. } = history;
    for call in tries.iter_mut().filter(|entry| entry.is_call && entry.ended.is_none()) {
        let struck = faults.iter().filter(|fault| fault.victims.contains(&call.record.id.client.process));
        let Some((died, _)) = struck.max_by_key(|fault| fault.from).and_then(|fault| fault.silenced) else {
            continue;
        };
        let deadline = died + Fault::SETTLING_BOUND;
        if call.record.began < died && !outages.iter().any(|it| it.from <= deadline && died <= it.to) {
            if call.committed() { call.latest = deadline } else { call.settled_by = deadline }
        }
    }
}

/// A write that was seen has committed, or else should not have been seen.
fn weigh_reads(history: &mut History, report: &mut Report) {
    let mut seen = Vec::new();
    for reader in &history.tries {
        for &(register, version) in &reader.record.reads {
            let Some(id) = version else { continue };
            let saw = || {
                format!(
                    "{} saw in register {register} {}",
                    history.describe(reader),
                    history.describe_version(version)
                )
            };
            let writer = history.find(id).map(|index| (index, &history.tries[index as usize]));
            match writer
                .filter(|(_, writer)| writer.record.writes.contains(&register) && id != reader.record.id)
            {
                None => report.flag(Anomaly::Garbage, || format!("{}; no such write was committed", saw())),
                Some((index, writer)) => match (writer.fate, writer.ending) {
                    (Fate::Committed, _) => {}
                    (Fate::Open, _) => seen.push(index),
                    (Fate::Failed, Ending::Failed(Failure::Fenced)) => report.flag(Anomaly::FencedWrite, saw),
                    (Fate::Failed, Ending::Failed(_)) => report.flag(Anomaly::AbortedRead, saw),
                    (Fate::Failed, _) => report.flag(Anomaly::ContradictoryOutcome, || {
                        format!("{}, said not to have committed", saw())
                    }),
                },
            }
        }
    }
    for index in seen {
        history.tries[index as usize].fate = Fate::Committed;
    }
}

fn count(entry: &Entry, report: &mut Report) {
    let (counts, record) = (&mut report.counts, &entry.record);
    counts.tries += 1;
    counts.calls += u64::from(entry.is_call);
    counts.reads += record.reads.len() as u64;
    counts.failed += u64::from(entry.fate == Fate::Failed);
    counts.fenced += u64::from(entry.ending == Ending::Failed(Failure::Fenced));
    if record.changes_anything() {
        counts.in_doubt += u64::from(entry.ending == Ending::Unknown);
        counts.never_resolved += u64::from(entry.fate == Fate::Open);
    }
    if entry.committed() {
        counts.committed += 1;
        counts.committed_writers += u64::from(record.changes_anything());
        counts.adds += record.adds.len() as u64;
    }
}

fn report_flaws(history: &History, entry: &Entry, report: &mut Report) {
    let who = || history.describe(entry);
    let name = |version| history.describe_version(version);
    if entry.ending == Ending::Failed(Failure::Unexpected) {
        report.flag(Anomaly::UnexpectedError, || format!("{}; its process's log has the error", who()));
    }
    for flaw in &entry.record.flaws {
        match *flaw {
            Flaw::Garbled { register, ref bytes } => {
                report
                    .flag(Anomaly::Garbage, || format!("{} read register {register} as {bytes:02x?}", who()));
            }
            Flaw::Torn { register, parts: [first, second] } => report.flag(Anomaly::FracturedRead, || {
                format!("{} saw in register {register}'s parts {} and {}", who(), name(first), name(second))
            }),
            Flaw::Unbalanced { counter, halves: [up, down] } => report.flag(Anomaly::FracturedRead, || {
                format!("{} saw counter {counter}'s halves at {up:#x} and -{:#x}", who(), down.wrapping_neg())
            }),
            Flaw::Changed { register, expected, saw } => report.flag(Anomaly::FracturedRead, || {
                format!("{} saw register {register} change from {} to {}", who(), name(expected), name(saw))
            }),
        }
    }
}
