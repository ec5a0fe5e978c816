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
use super::data::{Data, PIECE_PATIENCE};
use super::ledger::Files;
use super::picks::{Picker, Plan};
use super::record::{LANES, Lane};
use crate::runner::Report;
use crate::team::Run;
use crate::team::job::{map_in_parallel, progress_bar};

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
    pub ledgers: Option<&'a Path>,
}

impl Verifier<'_> {
    fn owners(&self) -> Result<Vec<Lane>> {
        Ok(self.data.directory.runs()?.into_iter().filter_map(|(run, _)| lane_of(run)).collect())
    }

    fn books(&self, run: Option<Run>) -> Result<Books> {
        Ok(Books { owners: self.owners()?, progress: run.map_or(Ok(Vec::new()), |run| run.progress())? })
    }

    pub fn publish_ledgers(&self, run: Run) -> Result<()> {
        let Some(directory) = self.ledgers else { return Ok(()) };
        Files { directory, run, token: Charter::of(run)?.token }.publish()
    }

    /// Scans for `run` together with its other parts.
    pub fn share_scan(&self, run: Run) -> Result<()> {
        let owners = self.owners()?;
        run.check_job(self.data.pieces.count()).share("verifying", PIECE_PATIENCE, |piece| {
            Ok(postcard::to_stdvec(&self.data.scan(piece, lane_of(run), &owners)?)?)
        })
    }

    pub fn shared_sums(&self, run: Run) -> Result<Sums> {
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

    /// Checks the records, the balance and `own` run, and then the runs that were left unfinished.
    /// `shared` is a scan that has been made already.
    pub fn judge(&self, own: Option<Run>, shared: Option<Sums>, report: &mut Report) -> Result<()> {
        let (updates, balance) = self.check(own, shared, &mut report.problems)?;
        let mut unfinished = Vec::new();
        for (run, is_open) in self.data.directory.runs()? {
            if !is_open || own.is_some_and(|own| own.generation == run.generation) {
                continue;
            }
            let silence = run.seats()?.iter().map(|seat| seat.silence()).min().unwrap_or_default();
            if silence < AUDIT_AFTER && own.is_some() {
                continue;
            }
            self.publish_ledgers(run)?;
            let mut problems = Vec::new();
            let (updates, _) = self.check(Some(run), None, &mut problems)?;
            unfinished.push(json!({"run": run.generation, "updates": updates}));
            if problems.is_empty() && silence > CLOSE_AFTER {
                run.close()?;
            }
            problems.retain(|problem| !report.problems.contains(problem));
            report.problems.extend(problems);
        }
        let mut verification = json!({"records": self.data.pieces.records, "balance": balance});
        if own.is_some() {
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
