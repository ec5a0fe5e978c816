//! The order that registers impose.
//!
//! A try that read a register before writing it replaced exactly the version that it read. So a register's
//! versions form **runs**: unbroken chains, each started by a blind write or by the first zeroes. Within a run,
//! a writer comes before its readers, and they come before the next writer. Runs cannot interleave, so if any
//! user of one was over before any user of another began, the whole of the first comes before the second.

use std::collections::BTreeMap;

use rustc_hash::FxHashMap;

use super::fates::History;
use super::graph::{Graph, Why};
use crate::history::Micros;
use crate::report::{Anomaly, Report};

/// Stands for the writer of the first zeroes.
const NOBODY: u32 = u32::MAX;

/// Tries are named by their place in the history.
#[derive(Default)]
struct Uses {
    /// (writer, reader)
    reads: Vec<(u32, u32)>,
    /// The committed writer that replaced each writer's version after reading it.
    next: FxHashMap<u32, u32>,
    blind: Vec<u32>,
}

struct Run {
    head: u32,
    /// A junction that comes after all of its users.
    end: u32,
    first_over: Micros,
    last_begun: Micros,
}

pub fn constrain(history: &History, graph: &mut Graph, report: &mut Report) {
    for (register, mut uses) in gather(history, report) {
        report.counts.blind_writes += uses.blind.len() as u64;
        for &(writer, reader) in &uses.reads {
            if writer != NOBODY {
                graph.edge(writer, reader, Why::Wrote(register));
            }
            match uses.next.get(&writer) {
                Some(&next) if next != reader => graph.edge(reader, next, Why::Missed(register)),
                _ => {}
            }
        }
        if !uses.blind.is_empty() {
            uses.reads.sort_unstable();
            order_runs(register, &uses, history, graph);
        }
    }
}

fn gather(history: &History, report: &mut Report) -> BTreeMap<u32, Uses> {
    let mut registers = BTreeMap::<u32, Uses>::new();
    for (index, entry) in history.numbered() {
        let record = &entry.record;
        for &(register, version) in &record.reads {
            let writer = version.map_or(Some(NOBODY), |id| {
                history
                    .find(id)
                    .filter(|&writer| writer != index && history.tries[writer as usize].committed())
            });
            // Reading anything but a committed write has been reported already.
            let Some(writer) = writer else { continue };
            let uses = registers.entry(register).or_default();
            uses.reads.push((writer, index));
            if entry.committed()
                && record.writes.contains(&register)
                && let Some(rival) = uses.next.insert(writer, index)
            {
                report.flag(Anomaly::LostUpdate, || {
                    let (first, second) = (history.describe_at(rival), history.describe(entry));
                    let replaced = history.describe_version(version);
                    format!("{first} and {second} both replaced, in register {register}, {replaced}")
                });
            }
        }
        for &register in record.writes.iter().filter(|_| entry.committed()) {
            if record.reads.iter().all(|&(read, _)| read != register) {
                registers.entry(register).or_default().blind.push(index);
            }
        }
    }
    registers
}

fn order_runs(register: u32, uses: &Uses, history: &History, graph: &mut Graph) {
    let why = Why::OlderRun(register);
    let zeroes = follow(NOBODY, uses, history, graph, why);
    let runs: Vec<Run> = uses.blind.iter().map(|&head| follow(head, uses, history, graph, why)).collect();
    let heads = graph.timeline(runs.iter().map(|run| (run.last_begun, run.head)).collect());
    // In a correct history the spans from `first_over` to `last_begun` are disjoint, so each run lies within at
    // most one. In a wrong one, this bound keeps the graph linear; two that overlap already make a cycle.
    let mut direct_edges_left = 4 * runs.len();
    for run in &runs {
        graph.edge(zeroes.end, run.head, Why::Onward);
        if let Some(later) = heads.after(run.first_over.max(run.last_begun)) {
            graph.edge(run.end, later, Why::Onward);
        }
        // The timeline cannot serve for these, as it would lead to the run's own head too.
        let within = heads.entries.get(heads.rank(run.first_over)..heads.rank(run.last_begun)).unwrap_or(&[]);
        for &(_, head) in within.iter().filter(|&&(_, head)| head != run.head).take(direct_edges_left) {
            graph.edge(run.end, head, Why::Onward);
            direct_edges_left -= 1;
        }
    }
}

/// Walks the run that starts at `head`. Each writer has one predecessor and a head has none, so the walk ends.
fn follow(head: u32, uses: &Uses, history: &History, graph: &mut Graph, why: Why) -> Run {
    let mut run = Run { head, end: graph.junction(), first_over: Micros::MAX, last_begun: 0 };
    for writer in std::iter::successors(Some(head), |writer| uses.next.get(writer).copied()) {
        let from = uses.reads.partition_point(|&(other, _)| other < writer);
        let readers =
            uses.reads[from..].iter().take_while(|&&(other, _)| other == writer).map(|&(_, reader)| reader);
        let last = !uses.next.contains_key(&writer);
        for user in readers.chain((writer != NOBODY).then_some(writer)) {
            let entry = &history.tries[user as usize];
            run.first_over = run.first_over.min(entry.latest);
            run.last_begun = run.last_begun.max(entry.earliest);
            if last {
                graph.edge(user, run.end, why);
            }
        }
    }
    run
}
