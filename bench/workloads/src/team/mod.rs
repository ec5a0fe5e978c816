//! One run by many processes, which meet in the space and have no other channel.
//!
//! Each process is started with `--part i/n`. The first opens a [`Run`] in the [`Directory`], and all take a
//! seat in it. When all parts are there, or a timeout passes, one sets the start. While they run, each publishes
//! its threads' progress and its measurement, so little is lost with a part that dies; one that restarts takes a
//! new seat and runs for the time that is left. At the end they wait for each other, share the checking, and one
//! writes the report that all print.
//!
//! Wall clocks align the parts' timelines and say when to stop waiting. No verdict depends on them.

pub mod cells;
mod directory;
pub mod job;
mod merge;

use std::collections::BTreeSet;
use std::str::FromStr;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result};
use bytemuck::Zeroable;
use holdfast::Section;

use crate::runner::{Lap, Measurement, Pace, Report, Runner, update};
use cells::{Blob, get, put};
pub use directory::{Directory, MAX_CHECK_TASKS, Run, Seat};
use directory::{Head, MAX_SEATS, raise_progress};

/// All parts poll and beat on the same home, so with many parts each does it less often.
const PERIOD_PER_PART: Duration = Duration::from_millis(2);
const LONGEST_PERIOD: Duration = Duration::from_secs(3);
const POLL_PERIOD: Duration = Duration::from_millis(100);
const BEAT_PERIOD: Duration = Duration::from_millis(250);
const BEATS_PER_MEASUREMENT: u64 = 4;
/// A part that has been silent for this long is not waited for. It exceeds the pause of a faulty run.
const SILENCE_LIMIT: Duration = Duration::from_secs(15);
/// The same, by this process's own clock, in case the wall clocks disagree.
const WATCHED_SILENCE: Duration = Duration::from_secs(2);
/// How long one part may take over the report before another starts on it too.
const REPORT_TIMEOUT: Duration = Duration::from_secs(60);

/// One process's share of a run, as `--part I/N` gives it.
#[derive(Clone, Copy, Debug)]
pub struct Part {
    /// Which share, from 0.
    pub index: u32,
    /// How many shares there are.
    pub count: u32,
}

impl Part {
    /// A run by one process alone.
    pub const WHOLE: Part = Part { index: 0, count: 1 };

    fn period(self, least: Duration) -> Duration {
        (PERIOD_PER_PART * self.count).clamp(least, LONGEST_PERIOD)
    }

    fn poll_period(self) -> Duration {
        self.period(POLL_PERIOD)
    }
}

impl FromStr for Part {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Part, &'static str> {
        let numbers = text.split_once('/').and_then(|(i, n)| Some((i.parse().ok()?, n.parse().ok()?)));
        numbers
            .map(|(index, count)| Part { index, count })
            .filter(|part| part.index < part.count && u64::from(part.count) <= MAX_SEATS / 2)
            .ok_or("expected I/N with 0 <= I < N <= 4096, such as 0/4")
    }
}

/// The arguments by which the processes of one run find each other.
#[derive(Clone, Debug, clap::Args)]
pub struct Teaming {
    /// Be part I of N processes that run together and print one merged result; give all the same workload
    #[arg(long, value_name = "I/N", default_value = "0/1")]
    pub part: Part,
    /// With --part: a name that no earlier run had, so that a late or restarted part cannot mistake its run
    #[arg(long, value_name = "NAME")]
    pub run: Option<String>,
    /// With --part: seconds to wait for the other parts before starting without them
    #[arg(long, value_name = "SECONDS", default_value_t = 120)]
    pub gather: u32,
}

/// This process's seat in a run.
pub struct Member<'a> {
    /// The run that it has joined or opened.
    pub run: Run<'a>,
    /// Its number among the run's seats. A part that restarts gets a new one.
    pub seat: u64,
    teaming: &'a Teaming,
    pace: &'a Pace,
}

impl<'a> Member<'a> {
    /// Joins the run that has the same `workload` and timing, or opens one with `plan`.
    pub fn join(
        directory: Directory<'a>,
        teaming: &'a Teaming,
        pace: &'a Pace,
        workload: &str,
        plan: &[u8],
    ) -> Result<Member<'a>> {
        let common =
            format!("{workload} {:?} {} {} {}", teaming.run, teaming.part.count, pace.warmup, pace.seconds);
        let key = xxhash_rust::xxh3::xxh3_64(common.as_bytes());
        let joined = update(directory.space, |section| {
            let entries = directory.entries(section)?;
            let latest = entries.iter().enumerate().filter(|(_, entry)| entry.key == key);
            let mut found = None;
            if let Some((place, entry)) = latest.max_by_key(|(_, entry)| entry.generation) {
                let run = directory.run(place, entry);
                let expects_us = entry.open != 0 && is_under_way(&get(section, run.block)?, teaming, pace);
                found = (teaming.run.is_some() || teaming.part.count > 1 && expects_us).then_some(run);
            }
            if found.is_none() {
                found = directory.open(section, &entries, key, teaming.part.count, plan)?;
            }
            let Some(run) = found else { return Ok(None) };
            let seat = take_seat(section, run, teaming.part.index, pace.threads)?;
            Ok(seat.map(|seat| Member { run, seat, teaming, pace }))
        })?;
        joined.context("too many benchmark processes have joined; let some runs finish")
    }

    /// Waits for the start, runs this process's threads as [`Runner::run`] does, and waits for the other parts.
    /// `progress` gives one rising number for each thread, which [`Run::progress`] shows to all.
    pub fn measure<W>(
        &self,
        homes: u32,
        progress: impl Fn() -> Vec<u64> + Sync,
        make: impl Fn(u32) -> W + Sync,
    ) -> Result<()>
    where
        W: FnMut(&mut Lap) -> Result<()>,
    {
        let runner = &Runner::new(self.pace, homes, self.teaming.part.count);
        let (stop, stopped) = mpsc::channel::<()>();
        let progress = &progress;
        let measured = thread::scope(|scope| {
            scope.spawn(move || {
                let period = self.teaming.part.period(BEAT_PERIOD);
                let beats =
                    (1..).take_while(|_| stopped.recv_timeout(period) == Err(RecvTimeoutError::Timeout));
                for beat in beats {
                    let is_due = self.teaming.part.count > 1 && beat % BEATS_PER_MEASUREMENT == 0;
                    // A beat that fails costs only freshness; the last one, below, must succeed.
                    let _ = self.beat(&progress(), is_due.then(|| runner.so_far()), false);
                }
            });
            let _stop = stop;
            runner.run(self.await_start()?, make)
        })?;
        self.beat(&progress(), Some(measured), true)?;
        self.await_others()
    }

    fn beat(&self, progress: &[u64], measured: Option<Measurement>, finished: bool) -> Result<()> {
        let measured = measured.map(|measured| postcard::to_stdvec(&measured)).transpose()?;
        self.run.update(|section| {
            let mut seat: Seat = get(section, self.run.seat(self.seat))?;
            raise_progress(section, &seat, progress)?;
            if let Some(measured) = &measured {
                seat.measurement.free(section)?;
                seat.measurement = Blob::store(section, measured)?;
            }
            (seat.beats, seat.beat_unix_ms, seat.finished) = (seat.beats + 1, unix_ms(), finished.into());
            put(section, self.run.seat(self.seat), &seat)
        })
    }

    fn await_start(&self) -> Result<Instant> {
        let Teaming { part, gather, .. } = *self.teaming;
        // Time for every part to hear of the start, and to start its threads.
        let lead_ms = if part.count > 1 { 1_000 + part.poll_period().as_millis() as u64 } else { 50 }
            + u64::from(self.pace.threads) / 8;
        if part.count == 1 {
            return Ok(Instant::now() + Duration::from_millis(lead_ms));
        }
        let give_up = Instant::now() + Duration::from_secs(gather.into());
        let start_unix_ms = loop {
            let (head, parts): (Head, u64) = self
                .run
                .look(|section| Ok((get(section, self.run.block)?, get(section, self.run.arrivals())?)))?;
            if head.start_unix_ms != 0 {
                break head.start_unix_ms;
            } else if parts == u64::from(part.count) || Instant::now() > give_up {
                self.run.update(|section| match get::<Head>(section, self.run.block)? {
                    mut head @ Head { start_unix_ms: 0, .. } => {
                        head.start_unix_ms = unix_ms() + lead_ms;
                        put(section, self.run.block, &head)
                    }
                    _ => Ok(()),
                })?;
            } else {
                thread::sleep(part.poll_period());
            }
        };
        let (now, now_unix_ms) = (Instant::now(), unix_ms());
        let wait = Duration::from_millis(start_unix_ms.saturating_sub(now_unix_ms)).min(SILENCE_LIMIT);
        let missed = Duration::from_millis(now_unix_ms.saturating_sub(start_unix_ms)).min(self.pace.length());
        Ok((now + wait).checked_sub(missed).unwrap_or(now))
    }

    /// Waits until every seat has finished, has been taken over by a later incarnation of its part, or is silent.
    fn await_others(&self) -> Result<()> {
        let (mut seen, mut since) = (Vec::new(), Instant::now());
        loop {
            let seats = self.run.seats()?;
            let mut later_parts = BTreeSet::new();
            let latest_lives =
                seats.into_iter().rev().filter(|seat| seat.is_taken() && later_parts.insert(seat.part));
            let awaited: Vec<Seat> = latest_lives.filter(|seat| seat.finished == 0).collect();
            if awaited != seen {
                (seen, since) = (awaited, Instant::now());
            }
            let look_silent = seen.iter().all(|seat| seat.silence() > SILENCE_LIMIT);
            if seen.is_empty() || since.elapsed() > if look_silent { WATCHED_SILENCE } else { SILENCE_LIMIT }
            {
                return Ok(());
            }
            thread::sleep(self.teaming.part.poll_period());
        }
    }

    /// Has one part merge the measurements and `judge` the result, and returns that report to all.
    pub fn report(&self, judge: impl Fn(&mut Report) -> Result<()> + Sync) -> Result<Report> {
        self.agree(|| {
            let mut report = merge::report(self.run, self.teaming.part.count, self.pace.seconds)?;
            judge(&mut report).map(|()| report)
        })
    }

    /// Has one part `write` a report, and returns it to all.
    /// A run that is not verified stays open, so that later runs find the fault too.
    pub fn agree(&self, write: impl Fn() -> Result<Report> + Sync) -> Result<Report> {
        let job = self.run.report_job();
        job.share("reporting", job.volunteer(self.teaming.part)?, REPORT_TIMEOUT, |_| {
            Ok(serde_json::to_vec(&write()?)?)
        })?;
        let report: Report = serde_json::from_slice(&job.results()?[0])?;
        if report.problems.is_empty() {
            self.run.close()?;
        }
        Ok(report)
    }
}

/// Whether a run without a name is the one that a part which starts now belongs to.
fn is_under_way(head: &Head, teaming: &Teaming, pace: &Pace) -> bool {
    match head.start_unix_ms {
        0 => unix_ms() < head.created_unix_ms + u64::from(teaming.gather) * 1_000,
        start => unix_ms() < start + pace.length().as_millis() as u64,
    }
}

fn take_seat(section: &mut Section, run: Run, part: u32, threads: u32) -> holdfast::Result<Option<u64>> {
    let mut index = u64::from(part);
    if get::<Seat>(section, run.seat(index))?.is_taken() {
        let mut head: Head = get(section, run.block)?;
        index = head.seats;
        if index == MAX_SEATS {
            return Ok(None);
        }
        head.seats += 1;
        put(section, run.block, &head)?;
    } else {
        section.add(run.arrivals(), 1)?;
    }
    let progress = Blob::store(section, &vec![0; threads as usize * size_of::<u64>()])?;
    let seat = Seat { part: part.into(), beat_unix_ms: unix_ms(), progress, ..Seat::zeroed() };
    put(section, run.seat(index), &seat)?;
    Ok(Some(index))
}

fn unix_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().map_or(0, |time| time.as_millis() as u64)
}
