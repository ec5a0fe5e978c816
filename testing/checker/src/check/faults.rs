//! The promises that depend on knowing the faults: time bounds, fences, lost majorities, and calm without them.

use std::ops::RangeInclusive;

use rustc_hash::FxHashMap;

use super::Rules;
use super::fates::{Entry, History};
use crate::history::{Ending, Failure, Fault, Micros};
use crate::report::{Anomaly, Report, Span};

/// The longest that a section of a surviving, connected process may take (P6).
const SECTION_BOUND: Micros = 2_000_000;
/// A section that had an excuse must end within this of the excuse's end. No document promises a figure; this is
/// one call's default timeout, and the bound above.
const RECOVERY_BOUND: Micros = 10_000_000 + SECTION_BOUND;
/// A read-only try loses to no writer for this long.
const READER_PROTECTION: Micros = 30_000_000;
/// The row of the figures for sections that overlap no fault.
const NO_FAULT: &str = "none";

type During = RangeInclusive<Micros>;

fn overlaps(during: &During, from: Micros, to: Micros) -> bool {
    *during.start() <= to && from <= *during.end()
}

pub fn check(history: &History, rules: &Rules, report: &mut Report) {
    for fault in &history.faults {
        report.by_fault.entry(fault.kind.clone()).or_default().faults += 1;
        if let Some(silent_from) = fault.fenced_from() {
            check_fence(history, fault, silent_from, report);
            check_settling(history, fault, silent_from, report);
        }
    }
    let same_section = |a: &Entry, b: &Entry| b.record.retry && a.record.id.client == b.record.id.client;
    for tries in history.tries.chunk_by(same_section) {
        check_speed(history, tries, rules, report);
    }
    for entry in &history.tries {
        check_calm(history, entry, rules, report);
        check_blocked(history, entry, report);
    }
}

/// From the start of the first try to the last thing that the client heard, widened by the clocks' error.
fn lifetime(tries: &[Entry], rules: &Rules) -> (Micros, During) {
    let (began, last) = (tries[0].record.began, &tries[tries.len() - 1]);
    let ended =
        last.learnt.or(last.ended).unwrap_or(last.record.began + last.record.commit_called.unwrap_or(0));
    (ended.saturating_sub(began), began.saturating_sub(rules.clock_error)..=ended + rules.clock_error)
}

fn check_speed(history: &History, tries: &[Entry], rules: &Rules, report: &mut Report) {
    let (took, during) = lifetime(tries, rules);
    let first = &tries[0].record;
    let faults = || history.faults.iter().filter(|fault| overlaps(&during, fault.from, fault.to));
    let outages = || history.outages.iter().filter(|outage| overlaps(&during, outage.from, outage.to));
    let spared = |lost: &Vec<u32>| first.only_home.is_some_and(|home| !lost.contains(&home));
    let struck = faults()
        .filter(|fault| fault.victims.contains(&first.id.client.process) && first.began < fault.healed);
    let needed = outages()
        .filter(|outage| !outage.homes.as_ref().is_some_and(spared))
        .filter(|outage| outage.processes.as_ref().is_none_or(|it| it.contains(&first.id.client.process)));
    if let Some(excused_to) = struck.map(|fault| fault.healed).chain(needed.map(|outage| outage.to)).max() {
        if first.began + took > excused_to + RECOVERY_BOUND {
            report.flag(Anomaly::NoRecovery, || {
                let (last, healed) = (history.describe(&tries[tries.len() - 1]), history.clock(excused_to));
                format!("a section was stuck until {last}, though its fault was over at {healed} s")
            });
        }
        return;
    }
    let bystander = outages().next().is_some();
    report.counts.bystanders += u64::from(bystander);
    let fault = faults().next();
    let kind = fault.map_or(NO_FAULT, |fault| &fault.kind);
    let figures = match report.by_fault.get_mut(kind) {
        Some(figures) => figures,
        None => report.by_fault.entry(kind.to_owned()).or_default(),
    };
    figures.sections += 1;
    figures.slowest = figures.slowest.max(took);
    if took > SECTION_BOUND {
        report.flag(if bystander { Anomaly::BystanderBlocked } else { Anomaly::SlowSection }, || {
            let cause = fault.map_or("no fault".to_owned(), |fault| describe(history, fault));
            let slowest = tries.iter().max_by_key(|entry| lifetime(std::slice::from_ref(entry), rules).0);
            let slowest = history.describe(slowest.expect("a section has a try"));
            let began = history.clock(first.began);
            format!(
                "a section begun at {began} s took {} in {} tries, the slowest {slowest}, with {cause}",
                Span(took),
                tries.len()
            )
        });
    }
}

fn describe(history: &History, fault: &Fault) -> String {
    format!(
        "{} ({}) at {}..{} s",
        fault.kind,
        fault.detail,
        history.clock(fault.from),
        history.clock(fault.to)
    )
}

/// With no fault, only a writing try may fail, and only by a conflict.
fn check_calm(history: &History, entry: &Entry, rules: &Rules, report: &mut Report) {
    let (took, during) = lifetime(std::slice::from_ref(entry), rules);
    let needs_a_fault = match entry.ending {
        Ending::Committed | Ending::Failed(Failure::Dropped | Failure::Unexpected) => false,
        Ending::Failed(Failure::Conflict) => {
            entry.record.read_only && took < READER_PROTECTION && !rules.short_of_memory
        }
        Ending::Failed(Failure::Fenced | Failure::Unavailable | Failure::NoSpace) => true,
        Ending::Unknown => entry.ended.is_some(),
    };
    if needs_a_fault && !history.faults.iter().any(|fault| overlaps(&during, fault.from, fault.to)) {
        report.flag(Anomaly::FailureWithoutFault, || format!("{}, with no fault", history.describe(entry)));
    }
}

fn check_blocked(history: &History, entry: &Entry, report: &mut Report) {
    let record = &entry.record;
    let Some(home) = record.only_home else { return };
    for (_, blocked) in history.blocked.iter().filter(|(homes, _)| homes.contains(&home)) {
        let during = record.began..=entry.ended.unwrap_or(Micros::MAX);
        report.counts.blocked_tries += u64::from(overlaps(&during, blocked.start, blocked.end));
        if entry.committed() && blocked.contains(&record.began) && blocked.contains(&entry.latest) {
            report.flag(Anomaly::CommitWithoutMajority, || {
                let (from, to) = (history.clock(blocked.start), history.clock(blocked.end));
                format!(
                    "{} wrote to home {home}, which had no majority at {from}..{to} s",
                    history.describe(entry)
                )
            });
        }
    }
}

fn of_victims<'a>(history: &'a History, fault: &'a Fault) -> impl Iterator<Item = &'a Entry> {
    fault.victims.iter().flat_map(|&process| {
        let from = history.tries.partition_point(|entry| entry.record.id.client.process < process);
        history.tries[from..].iter().take_while(move |entry| entry.record.id.client.process == process)
    })
}

/// A try that was open when its process fell silent is discarded within the bound, so a later commit must fail.
fn check_fence(history: &History, fault: &Fault, from: Micros, report: &mut Report) {
    for entry in of_victims(history, fault).filter(|entry| !entry.record.read_only) {
        let at = |since_began: Option<Micros>| since_began.map(|since| entry.record.began + since);
        let open_before = at(entry.record.first_read).is_some_and(|read| read < from);
        let until = at(entry.record.commit_called).or(entry.ended);
        if open_before && until.is_some_and(|until| until > from + Fault::SETTLING_BOUND) {
            report.counts.outlived_fence += 1;
            if entry.committed() && entry.record.changes_anything() {
                report.flag(Anomaly::FencedWrite, || {
                    format!(
                        "{} called commit only after {}",
                        history.describe(entry),
                        describe(history, fault)
                    )
                });
            }
        }
    }
}

/// A register that a silenced process was committing to can be read by others only once the try is settled.
fn check_settling(history: &History, fault: &Fault, silent_from: Micros, report: &mut Report) {
    let deadline = silent_from + Fault::SETTLING_BOUND;
    if history.outages.iter().any(|outage| overlaps(&(silent_from..=deadline), outage.from, outage.to)) {
        return;
    }
    let mut first_reads = FxHashMap::<u32, (Micros, &Entry)>::default();
    // The versions that committed orphans replaced. By the deadline each was replayed, or else never would be.
    let mut replaced = FxHashMap::default();
    for orphan in of_victims(history, fault).filter(|entry| !entry.record.writes.is_empty()) {
        let called =
            orphan.record.commit_called.is_some_and(|since| orphan.record.began + since < silent_from);
        if called && orphan.ended.is_none_or(|ended| ended > silent_from) {
            report.counts.orphans += 1;
            let rewritten = orphan.record.reads.iter().filter(|read| orphan.record.writes.contains(&read.0));
            // A call outlives its process's fence: it runs again once that has rejoined.
            let is_replayed = orphan.committed() && !orphan.is_call;
            replaced.extend(rewritten.filter(|_| is_replayed).map(|&read| (read, orphan)));
            first_reads
                .extend(orphan.record.writes.iter().map(|&register| (register, (Micros::MAX, orphan))));
        }
    }
    for reader in history.tries.iter().filter(|entry| entry.committed()) {
        if (deadline..fault.to).contains(&reader.record.began) {
            for orphan in reader.record.reads.iter().filter_map(|read| replaced.get(read)) {
                report.flag(Anomaly::FencedWrite, || {
                    let (orphan, reader) = (history.describe(orphan), history.describe(reader));
                    format!(
                        "{orphan} took effect only after {reader}, long into {}",
                        describe(history, fault)
                    )
                });
            }
        }
        if (silent_from..deadline).contains(&reader.record.began) {
            for (register, _) in &reader.record.reads {
                first_reads.entry(*register).and_modify(|(first, _)| *first = reader.latest.min(*first));
            }
        }
    }
    for (register, (first_read, orphan)) in first_reads {
        let took = first_read.min(fault.to.max(deadline + 1)) - silent_from;
        report.counts.slowest_settling = report.counts.slowest_settling.max(took);
        if took > Fault::SETTLING_BOUND {
            report.flag(Anomaly::SlowSettling, || {
                let (orphan, fault) = (history.describe(orphan), describe(history, fault));
                format!(
                    "nobody read register {register}, written by {orphan}, for {} after {fault}",
                    Span(took)
                )
            });
        }
    }
}
