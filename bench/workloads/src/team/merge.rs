//! Merges the parts' measurements, and tells victims from survivors.
//!
//! All parts' sections count toward the rate. The latencies are the survivors': a process that was itself paused
//! or cut off has slow sections whatever the cluster does. Each victim is listed with its own slowest section.

use std::time::Duration;

use anyhow::Result;
use serde_json::json;

use super::cells::get;
use super::job::map_in_parallel;
use super::{Run, Seat};
use crate::runner::{Measurement, Report};

/// A process that was not scheduled for this long was paused, not merely busy.
const PAUSE: Duration = Duration::from_secs(2);

fn fate(seat: &Seat, measured: &Measurement) -> Option<&'static str> {
    if seat.finished == 0 {
        Some("died")
    } else if measured.longest_pause > PAUSE {
        Some("paused")
    } else {
        measured.fenced.then_some("fenced")
    }
}

pub fn report(run: Run, parts: u32, seconds: f64) -> Result<Report> {
    let lives = map_in_parallel(run.seats()?.len(), |index| {
        let (seat, bytes) = run.look(|section| {
            let seat: Seat = get(section, run.seat(index as u64))?;
            Ok((seat, seat.measurement.load::<u8>(section)?))
        })?;
        Ok((seat, if bytes.is_empty() { Measurement::new(seconds) } else { postcard::from_bytes(&bytes)? }))
    })?;
    let lives: Vec<_> = lives.into_iter().filter(|(seat, _)| seat.is_taken()).collect();
    let has_survivor = lives.iter().any(|(seat, measured)| fate(seat, measured).is_none());

    let mut all = Measurement::new(seconds);
    let (mut survivors, mut victims) = (Vec::new(), Vec::new());
    let mut threads = vec![0; parts as usize];
    for (seat, measured) in &lives {
        let fate = fate(seat, measured);
        if fate.is_some() && has_survivor {
            all.merge_work(measured)
        } else {
            all.merge(measured)
        }
        threads[seat.part as usize] = measured.threads.max(threads[seat.part as usize]);
        let mut line =
            json!({"part": seat.part, "sections": measured.sections, "max_ms": Report::ms(measured.slowest)});
        // A limping run leaves each part out for as long as its machine limps.
        let seconds = measured
            .timeline
            .iter()
            .map(|second| json!([second.sections, second.slowest.as_millis() as u64]));
        line["timeline"] = seconds.collect();
        if let Some(fate) = fate {
            line["fate"] = fate.into();
        }
        if fate.is_some() { &mut victims } else { &mut survivors }.push(line);
    }
    // A part that restarted had its threads only once at a time.
    all.threads = threads.iter().sum();

    let mut report = Report::new(&all);
    if parts > 1 {
        let absent = (0..parts).filter(|&part| lives.iter().all(|(seat, _)| seat.part != u64::from(part)));
        victims.extend(absent.map(|part| json!({"part": part, "fate": "never joined"})));
        report.set("survivors", survivors);
    }
    report.set("victims", victims);
    Ok(report)
}
