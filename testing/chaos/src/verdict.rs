//! `holdfast chaos check`: reads histories and has them judged.

use std::io::{BufWriter, Write, stdout};
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use holdfast_checker::{Event, Micros, Report, Rules, Shape, check};

use crate::history_file;

/// Fewer writing sections than this prove nothing.
const LEAST_WRITERS: u64 = 100;

#[derive(clap::Args, Debug)]
#[group(id = "check")]
pub struct Args {
    /// Every recorder's history; a directory stands for all those under it
    #[arg(required = true, value_name = "FILE_OR_DIR")]
    paths: Vec<PathBuf>,
    /// The most by which two recorders' clocks differ. Real-time order is checked only across longer gaps
    #[arg(long, default_value_t = 0)]
    clock_error_ms: u64,
}

pub fn main(args: &Args) -> Result<()> {
    announce(&judge(&args.paths, args.clock_error_ms * 1000)?)
}

pub fn announce(report: &Report) -> Result<()> {
    _ = writeln!(stdout(), "{report}");
    ensure!(report.passed(), "the check found {:?}", report.anomalies.keys());
    Ok(())
}

pub fn show(paths: &[PathBuf]) -> Result<()> {
    let mut out = BufWriter::new(stdout().lock());
    for event in read(paths)?.1 {
        // A reader such as `head` may have seen enough.
        if writeln!(out, "{}", serde_json::to_string(&event)?).is_err() {
            break;
        }
    }
    Ok(())
}

fn read(paths: &[PathBuf]) -> Result<(Shape, Vec<Event>)> {
    let (mut events, mut shape) = (Vec::new(), None);
    for path in histories_among(paths)? {
        let found = history_file::read(&path, &mut events)?;
        ensure!(
            *shape.get_or_insert(found) == found,
            "{} was recorded with other --registers",
            path.display()
        );
    }
    Ok((shape.context("there is no history there")?, events))
}

pub fn judge(paths: &[PathBuf], clock_error: Micros) -> Result<Report> {
    let (shape, events) = read(paths)?;
    let faults_recorded = events.iter().any(|event| matches!(event, Event::Fault(_)));
    Ok(check(
        events,
        &Rules { least_writers: LEAST_WRITERS, clock_error, faults_recorded, ..Rules::new(shape) },
    ))
}

fn histories_among(paths: &[PathBuf]) -> Result<Vec<PathBuf>> {
    let mut found = Vec::new();
    for path in paths {
        if !path.is_dir() {
            found.push(path.clone());
            continue;
        }
        let mut inside = path.read_dir()?.map(|entry| Ok(entry?.path())).collect::<Result<Vec<_>>>()?;
        inside.retain(|path| {
            path.is_dir() || path.extension().is_some_and(|end| end == history_file::EXTENSION)
        });
        found.extend(histories_among(&inside)?);
    }
    Ok(found)
}
