//! `holdfast conflicts`: which section loses to which, and on what.
//!
//! - the root's leader has the programs' [counts](holdfast_wire::contention)
//! - [`objects`] names what lies at their addresses, by a [`search`] from the roots
//! - [`causes`] matches the losses with the commits that touched the same lines
//! - [`text`] prints the result

mod causes;
mod objects;
mod search;
mod text;

use std::time::Duration;

use anyhow::Context;
use holdfast::Space;
use holdfast_admin::{Holdup, Surveyor};

use self::causes::Report;
use self::objects::Objects;
use crate::options::ClusterOption;

const EXAMPLES: &str = "\
Examples:
  holdfast conflicts                   the last minute
  holdfast conflicts --last 2h --json  a longer period, for a script

A section goes by its name, or else by the place in the source that began it.";

/// Show which sections lose to which, on which objects and fields, and why calls were declined
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterOption,
    /// The period to sum, up to a day: 10s, 5m or 2h
    #[arg(long, value_name = "PERIOD", default_value = "1m", value_parser = parse_period)]
    last: Duration,
    /// How many sections and objects to show
    #[arg(long, default_value_t = 10)]
    top: usize,
    /// How long to search from the roots for the objects. What is not found by then goes by its size
    #[arg(long, value_name = "PERIOD", default_value = "3s", value_parser = parse_period)]
    search: Duration,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

fn parse_period(text: &str) -> Result<Duration, String> {
    let parse =
        |(unit, seconds): (char, u64)| text.strip_suffix(unit)?.parse::<u64>().ok()?.checked_mul(seconds);
    let seconds = [('s', 1), ('m', 60), ('h', 3600)].into_iter().find_map(parse);
    let seconds = seconds.filter(|seconds| (1..=24 * 3600).contains(seconds));
    seconds.map(Duration::from_secs).ok_or("give a period from 1s to 24h, such as 10s, 5m or 2h".into())
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let file = args.cluster.load()?;
    let mut surveyor = Surveyor::new(&file)?;
    let survey = surveyor.reach()?;
    let recent = surveyor.contention(&survey, args.last);
    let recent =
        recent.context("the root's leader, which has the counts, did not answer: see `holdfast status`")?;
    let replicas = survey.statuses().flat_map(|status| &status.replicas);
    let waiting: Vec<(u64, u64)> = replicas.flat_map(|replica| &replica.longest_lines).copied().collect();
    let spans = causes::spans_to_name(&recent.contention, &waiting);
    let objects = match spans.is_empty() {
        true => Objects::default(),
        false => {
            Objects::find(&Space::attach(&args.cluster.path)?, file.layout.border(), &spans, args.search)?
        }
    };
    let mut report = Report::new(&recent, &waiting, &objects);
    report.holdups = Holdup::all(&survey);
    report.holdups.retain(|holdup| Duration::from_millis(holdup.seen.ago_ms) <= args.last);
    report.keep_top(args.top);
    crate::print(&if args.json { to_json(&report)? } else { report.to_string() })
}

/// JSON allows the controls from DEL on to stand as they are, but a terminal may obey them.
fn to_json(report: &Report) -> serde_json::Result<String> {
    let escape = |it: char| match it {
        '\x7f'..='\u{9f}' => format!("\\u{:04x}", u32::from(it)),
        _ => it.into(),
    };
    Ok(serde_json::to_string_pretty(report)?.chars().map(escape).collect::<String>() + "\n")
}
