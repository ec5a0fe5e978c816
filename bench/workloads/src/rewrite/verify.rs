//! Checks runs against the data, while other runs may be changing it.
//!
//! A scan is many sections, not one snapshot: 64 GiB cannot be held still. That is sound as long as nobody
//! writes what is being summed, which is the usual case and needs no proof if the sums come out right. If they
//! come out wrong, a process that was given up for dead may have woken. So a fault is reported only when a second
//! scan finds the very same sums: they never repeat, so they all held together between the two scans.

use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use serde::{Deserialize, Serialize};
use serde_json::json;

use super::audit::{Finding, Sums, audit};
use super::data::{Data, PIECE_TIMEOUT};
use super::ledger::Files;
use super::picks::{Picker, Plan};
use super::record::{LANES, Lane};
use crate::runner::Report;
use crate::team::job::{map_in_parallel, progress_bar};
use crate::team::{Part, Run};

const MAX_SCANS: usize = 4;
/// Another run is audited once all its processes have been silent for this long, and closed after the second.
const AUDIT_AFTER: Duration = Duration::from_secs(2);
const CLOSE_AFTER: Duration = Duration::from_secs(60);

/// What the process that opens a run stores in it.
#[derive(Serialize, Deserialize)]
pub struct Charter {
    pub plan: Plan,
    /// Names the run's ledger files.
    pub token: u64,
}

impl Charter {
    pub fn of(run: Run) -> Result<Charter> {
        Ok(postcard::from_bytes(&run.plan()?)?)
    }
}

pub fn lane_of(run: Run) -> Option<Lane> {
    (run.place < LANES).then_some(Lane { index: run.place, generation: run.generation as u32 })
}

/// What a scan is compared with.
#[derive(PartialEq)]
struct Books {
    owners: Vec<Lane>,
    progress: Vec<Vec<u64>>,
}

pub struct Verifier<'a> {
    pub data: &'a Data<'a>,
    pub part: Part,
    pub ledgers: Option<&'a Path>,
}

impl<'a> Verifier<'a> {
    fn owners(&self) -> Result<Vec<Lane>> {
        Ok(self.data.directory.runs()?.into_iter().filter_map(|(run, _)| lane_of(run)).collect())
    }

    fn books(&self, run: Option<Run>) -> Result<Books> {
        Ok(Books { owners: self.owners()?, progress: run.map_or(Ok(Vec::new()), |run| run.progress())? })
    }

    fn publish_ledgers(&self, run: Run) -> Result<()> {
        let Some(directory) = self.ledgers else { return Ok(()) };
        Files { directory, run, token: Charter::of(run)?.token }.publish()
    }

    /// What every part of `run` does before one judges: publish its ledgers of `audited`, and share in the scan.
    pub fn prepare(&self, run: Run, audited: Option<Run>) -> Result<()> {
        audited.map(|audited| self.publish_ledgers(audited)).transpose()?;
        if self.part.count == 1 {
            return Ok(());
        }
        let owners = self.owners()?;
        run.check_job(self.data.pieces.count()).share("verifying", self.part, PIECE_TIMEOUT, |piece| {
            Ok(postcard::to_stdvec(&self.data.scan(piece, audited.and_then(lane_of), &owners)?)?)
        })
    }

    fn shared_sums(&self, run: Run) -> Result<Sums> {
        let results = run.check_job(self.data.pieces.count()).results()?;
        let pieces: postcard::Result<Vec<Sums>> =
            results.iter().map(|bytes| postcard::from_bytes(bytes)).collect();
        Ok(Sums::join(pieces?))
    }

    fn scan_alone(&self, lane: Option<Lane>, owners: &[Lane]) -> Result<Sums> {
        let bar = progress_bar("verifying", self.data.pieces.count());
        let scan = |piece| self.data.scan(piece as u64, lane, owners).inspect(|_| bar.inc(1));
        let pieces = map_in_parallel(self.data.pieces.count() as usize, scan)?;
        bar.finish_and_clear();
        Ok(Sums::join(pieces))
    }

    /// The latest run before `run` that is still open.
    pub fn unfinished_before(&self, run: Run) -> Result<Option<Run<'a>>> {
        let runs = self.data.directory.runs()?.into_iter();
        let earlier = runs.filter(|(other, is_open)| *is_open && other.generation < run.generation);
        Ok(earlier.map(|(other, _)| other).max_by_key(|other| other.generation))
    }

    /// Checks the records, the balance and the run `audited`, and then the other runs that were left unfinished.
    /// `own` is the run that this process is in.
    pub fn judge(&self, own: Run, audited: Option<Run>, report: &mut Report) -> Result<()> {
        let shared = (self.part.count > 1).then(|| self.shared_sums(own)).transpose()?;
        let (updates, balance) = self.check(audited, shared, &mut report.problems)?;
        let is_audited = |run: Run| audited.is_some_and(|audited| audited.generation == run.generation);
        let mut unfinished = Vec::new();
        for (run, is_open) in self.data.directory.runs()? {
            if !is_open || run.generation == own.generation {
                continue;
            }
            let silence = run.seats()?.iter().map(|seat| seat.silence()).min().unwrap_or_default();
            if silence < AUDIT_AFTER && is_audited(own) {
                continue;
            }
            let updates = if is_audited(run) {
                updates.clone()
            } else {
                self.publish_ledgers(run)?;
                self.check(Some(run), None, &mut report.problems)?.0
            };
            unfinished.push(json!({"run": run.generation, "updates": updates}));
            if report.problems.is_empty() && silence > CLOSE_AFTER {
                run.close()?;
            }
        }
        report.problems.sort();
        report.problems.dedup();
        let mut verification = json!({"records": self.data.pieces.records, "balance": balance});
        if is_audited(own) {
            verification["updates"] = json!(updates);
        }
        verification["unfinished_runs"] = unfinished.into();
        report.set("verification", verification);
        Ok(())
    }

    /// Returns what was found of the run's updates, and of the balance.
    fn check(
        &self,
        run: Option<Run>,
        mut shared: Option<Sums>,
        problems: &mut Vec<String>,
    ) -> Result<(Finding, &'static str)> {
        let lane = run.and_then(lane_of);
        let picker =
            run.map(|run| anyhow::Ok(Picker::new(&Charter::of(run)?.plan, run.generation))).transpose()?;
        let mut previous: Option<(Books, Sums)> = None;
        for scans in 1.. {
            let books = self.books(run)?;
            let sums = shared.take().map_or_else(|| self.scan_alone(lane, &books.owners), Ok)?;
            if let Some(damage) = sums.damage() {
                problems.push(damage);
                break;
            }
            let mut updates = match picker.as_ref().filter(|_| lane.is_some()) {
                Some(picker) => audit(picker, self.data.pieces, &books.progress, &sums)?,
                None => Finding::Unknowable(format!("{LANES} other runs were open on the same data")),
            };
            let mut balance = if sums.imbalance == 0 { "conserved" } else { "wrong" };
            let is_wrong = matches!(updates, Finding::Wrong(_));
            if !is_wrong && sums.imbalance == 0 {
                return Ok((updates, balance));
            }

            let after = self.books(run)?;
            let earlier = previous.as_ref();
            let updates_stand = earlier.is_some_and(|(then, old)| {
                then.progress == after.progress && (old.writes, &old.buckets) == (sums.writes, &sums.buckets)
            });
            let balance_stands = earlier
                .is_some_and(|(then, old)| then.owners == after.owners && old.imbalance == sums.imbalance);
            let (updates_fail, balance_fails) =
                (is_wrong && updates_stand, sums.imbalance != 0 && balance_stands);
            if !updates_fail && !balance_fails && scans < MAX_SCANS {
                previous = Some((books, sums));
                continue;
            }
            match (&updates, run) {
                (Finding::Wrong(how), Some(run)) if updates_fail => {
                    problems.push(format!("in run {}, {how}", run.generation));
                }
                (Finding::Wrong(_), _) => updates = Finding::Unknowable("the run was still writing".into()),
                _ => {}
            }
            if balance_fails {
                problems.push("the balances do not sum to what was loaded".into());
            } else if sums.imbalance != 0 {
                balance = "unknowable while other runs write";
            }
            return Ok((updates, balance));
        }
        Ok((Finding::Unknowable("records are damaged".into()), "unknowable"))
    }
}
