//! A run must have done something, and must end with a read of everything.
//!
//! That read is what turns a lost write into a cycle. It is also compared with the writes directly, since
//! "this write is gone" is a plainer thing to be told.

use rustc_hash::FxHashMap;

use super::Rules;
use super::fates::{Entry, History};
use crate::report::{Anomaly, Report};

pub fn check(history: &History, rules: &Rules, report: &mut Report) {
    let writers = report.counts.committed_writers;
    if writers < rules.least_writers {
        report.flag(Anomaly::EmptyRun, || {
            format!("{writers} writing sections committed, and at least {} must", rules.least_writers)
        });
    }
    let Some(shape) = rules.final_read else { return };
    let committed = || history.tries.iter().filter(|entry| entry.committed());
    let last_activity = |entry: &Entry| entry.ended.unwrap_or(entry.record.began) + rules.clock_error;
    let quiet_from = committed().filter(|entry| entry.record.changes_anything()).map(last_activity).max();
    let sweeps = committed().filter(|entry| {
        entry.record.reads.len() == shape.all_registers() as usize
            && entry.record.sums.len() == shape.counters() as usize
    });
    let last_sweep = sweeps.max_by_key(|entry| entry.record.began);
    let Some(sweep) = last_sweep.filter(|sweep| Some(sweep.record.began) >= quiet_from) else {
        return report.flag(Anomaly::EmptyRun, || "nothing read all the data after the last write".into());
    };

    let mut last_versions: FxHashMap<_, _> = sweep.record.reads.iter().copied().collect();
    for writer in committed().filter(|writer| writer.latest < sweep.earliest) {
        for register in &writer.record.writes {
            let Some(&version) = last_versions.get(register) else { continue };
            let older = version.is_none_or(|id| {
                history.find(id).is_some_and(|index| history.tries[index as usize].latest < writer.earliest)
            });
            if older {
                last_versions.remove(register);
                report.flag(Anomaly::LostWrite, || {
                    let (writer, found) = (history.describe(writer), history.describe_version(version));
                    format!("{writer} wrote register {register}, which ends with something older: {found}")
                });
            }
        }
    }
}
