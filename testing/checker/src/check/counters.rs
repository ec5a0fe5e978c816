//! The order that counters impose.
//!
//! A sum must hold every add that was over before its reader began, and none that began after it was over.
//! What is left must be made of the adds in flight. Each of those is a 1 in some lane, so unless a lane could
//! overflow, the remainder says how many of each lane's adds were seen. Where that is all or none, the reader's
//! place among them is known.
//!
//! A dead caller's add may stay in flight for ever. But once it is settled, all later readers must agree on it.
//! And once anybody has seen it, it stays.

use std::collections::BTreeMap;

use super::fates::{Fate, History};
use super::graph::{Graph, Why};
use crate::history::Micros;
use crate::report::{Anomaly, Report};
use crate::workload::{LANE_BITS, LANES, lane_delta};

const LANE_MAX: u64 = (1 << LANE_BITS) - 1;
/// With more adds in flight than this, some lane must be able to overflow.
const MOST_IN_FLIGHT: usize = LANES * LANE_MAX as usize;

#[derive(Clone, Copy)]
struct Add {
    by: u32,
    lane: u8,
    began: Micros,
    /// Never reached by an add that may not have committed.
    latest: Micros,
    settled_by: Micros,
}

/// One lane's adds that are settled, nobody knows how.
#[derive(Clone, Copy, Default)]
struct Orphans {
    count: u64,
    /// How many of them have taken effect, by the sums so far.
    at_least: u64,
    at_most: u64,
}

impl Orphans {
    /// A reader saw `seen` of `possible` adds, of which `count` are orphans. Returns whether earlier readers allow that.
    fn narrow(&mut self, count: u64, seen: u64, possible: u64) -> bool {
        let at_least = self.at_least.max(seen.saturating_sub(possible - count));
        let at_most = seen.min(self.at_most + count - self.count);
        let agrees = at_least <= at_most;
        if agrees {
            *self = Orphans { count, at_least, at_most };
        }
        agrees
    }
}

/// What one counter's readers have shown of the adds that stay in flight for ever.
#[derive(Default)]
struct Evidence {
    orphans: [Orphans; LANES],
    /// By lane: how many of them were seen by readers that are over.
    seen: [u64; LANES],
    /// The same for each reader that may not be over yet, with its latest time.
    sightings: Vec<(Micros, [u64; LANES])>,
}

impl Evidence {
    /// Readers must come in the order of their earliest times.
    fn seen_before(&mut self, earliest: Micros) -> [u64; LANES] {
        for (_, sighting) in self.sightings.extract_if(.., |&mut (latest, _)| latest < earliest) {
            self.seen = std::array::from_fn(|lane| self.seen[lane].max(sighting[lane]));
        }
        self.seen
    }

    fn note_sighting(&mut self, latest: Micros, sighting: [u64; LANES]) {
        if (0..LANES).any(|lane| sighting[lane] > self.seen[lane]) {
            self.sightings.push((latest, sighting));
        }
    }
}

#[derive(Default)]
struct Uses {
    adds: Vec<Add>,
    /// (earliest, reader, sum)
    sums: Vec<(Micros, u32, u64)>,
}

pub fn constrain(history: &History, graph: &mut Graph, report: &mut Report) {
    for (counter, Uses { mut adds, mut sums }) in gather(history) {
        adds.sort_unstable_by_key(|add| add.began);
        sums.sort_unstable();
        let mut to_come = &adds[..];
        let mut begun = Vec::new();
        let mut certain = 0u64;
        let mut evidence = Evidence::default();
        for (earliest, reader, sum) in sums {
            let (newly_begun, rest) = to_come.split_at(to_come.partition_point(|add| add.began <= earliest));
            to_come = rest;
            begun.extend_from_slice(newly_begun);
            for over in begun.extract_if(.., |add| add.latest < earliest) {
                certain = certain.wrapping_add(lane_delta(over.lane));
            }
            let latest = history.tries[reader as usize].latest;
            let meanwhile = &to_come[..to_come.partition_point(|add| add.began <= latest)];
            if begun.len() + meanwhile.len() <= MOST_IN_FLIGHT {
                let in_flight: Vec<Add> =
                    begun.iter().chain(meanwhile).filter(|add| add.by != reader).copied().collect();
                Sum { counter, reader, sum, certain }.decode(
                    &in_flight,
                    &mut evidence,
                    history,
                    graph,
                    report,
                );
            }
        }
    }
}

fn gather(history: &History) -> BTreeMap<u32, Uses> {
    let mut counters = BTreeMap::<u32, Uses>::new();
    for (index, entry) in history.numbered() {
        let record = &entry.record;
        for &(counter, lane) in record.adds.iter().filter(|_| entry.fate != Fate::Failed) {
            let add = Add {
                by: index,
                lane,
                began: record.began,
                latest: entry.latest,
                settled_by: entry.settled_by,
            };
            counters.entry(counter).or_default().adds.push(add);
        }
        // A writing try that did not commit may have read any old state, so every add is in flight for it.
        for &(counter, sum) in record.sums.iter().filter(|_| entry.committed() || record.read_only) {
            counters.entry(counter).or_default().sums.push((entry.earliest, index, sum));
        }
    }
    counters
}

struct Sum {
    counter: u32,
    reader: u32,
    sum: u64,
    /// What the adds that were over before the reader began come to.
    certain: u64,
}

impl Sum {
    fn decode(
        &self,
        in_flight: &[Add],
        evidence: &mut Evidence,
        history: &History,
        graph: &mut Graph,
        report: &mut Report,
    ) {
        let Sum { counter, reader, sum, certain } = *self;
        let mut possible = [0; LANES];
        in_flight.iter().for_each(|add| possible[usize::from(add.lane)] += 1);
        if possible.iter().any(|&count| count > LANE_MAX) {
            return;
        }
        report.counts.sums_decoded += 1;
        let seen = |lane: usize| sum.wrapping_sub(certain) >> (lane * LANE_BITS) & LANE_MAX;
        if (0..LANES).any(|lane| seen(lane) > possible[lane]) {
            return report.flag(Anomaly::WrongSum, || {
                let more = in_flight.iter().map(|add| lane_delta(add.lane)).sum::<u64>();
                format!(
                    "{} read counter {counter} as {sum:#018x}, but the adds committed before it began make \
                     {certain:#018x}, and those in flight can add at most {more:#018x}, digit by digit",
                    history.describe_at(reader),
                )
            });
        }
        let mut settled = [0; LANES];
        let earliest = history.tries[reader as usize].earliest;
        for add in in_flight.iter().filter(|add| add.settled_by < earliest) {
            settled[usize::from(add.lane)] += 1;
        }
        if !(0..LANES).all(|lane| evidence.orphans[lane].narrow(settled[lane], seen(lane), possible[lane])) {
            return report.flag(Anomaly::WrongSum, || {
                format!(
                    "{} read counter {counter} as {sum:#018x}, and so disagrees with an earlier reader on the add of a \
                     dead caller, which was settled before either began",
                    history.describe_at(reader),
                )
            });
        }
        let seen_before = evidence.seen_before(earliest);
        if (0..LANES).any(|lane| seen(lane) < seen_before[lane]) {
            return report.flag(Anomaly::WrongSum, || {
                format!(
                    "{} read counter {counter} as {sum:#018x}, and so lacks an add that a reader had seen before it began",
                    history.describe_at(reader),
                )
            });
        }
        let mut sighting = std::array::from_fn(seen);
        for add in in_flight.iter().filter(|add| add.latest != Micros::MAX) {
            let lane = usize::from(add.lane);
            sighting[lane] = sighting[lane].saturating_sub(1);
        }
        evidence.note_sighting(history.tries[reader as usize].latest, sighting);
        for add in in_flight.iter().filter(|add| history.tries[add.by as usize].committed()) {
            let lane = usize::from(add.lane);
            if seen(lane) == 0 {
                graph.edge(reader, add.by, Why::MissedAdd(counter));
            } else if seen(lane) == possible[lane] {
                graph.edge(add.by, reader, Why::Added(counter));
            }
        }
    }
}
