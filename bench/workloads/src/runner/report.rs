//! A run's figures and its verdict, as one line of JSON or for a person.

use std::io::{self, Write};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value, json};

use super::Measurement;

/// A run's result. It is printed even if the verification failed.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Report {
    /// The result is verified if there are none.
    pub problems: Vec<String>,
    /// By name. The names are the keys of the JSON, on which scripts rely.
    pub figures: Map<String, Value>,
}

impl Report {
    /// The figures that every workload has. The workload adds its own, and what its verification found wrong.
    pub fn new(measured: &Measurement) -> Report {
        let quantile = |quantile| Report::ms(measured.latency.quantile(quantile).min(measured.slowest));
        let timeline = &measured.timeline;
        let activity = measured.activity.as_ref();
        let Value::Object(figures) = json!({
            "sections_per_s": round(measured.sections as f64 / measured.seconds),
            "p50_ms": quantile(0.5),
            "p99_ms": quantile(0.99),
            "p999_ms": quantile(0.999),
            "max_ms": Report::ms(measured.slowest),
            "longest_stall_ms": activity.map(|activity| activity.longest_stall_ms()),
            "stall_resolution_ms": activity.map(|activity| activity.tick_ms()),
            "tries_per_section": round(measured.tries as f64 / measured.latency.count().max(1) as f64),
            "commit_p50_ms": Report::ms(measured.commit.quantile(0.5)),
            "commit_p99_ms": Report::ms(measured.commit.quantile(0.99)),
            "bench_cpu_us_per_section": round(measured.cpu.as_secs_f64() * 1e6 / measured.sections.max(1) as f64),
            "sections": measured.sections,
            "shed": measured.shed,
            "threads": measured.threads,
            "seconds": measured.seconds,
            "timeline": {
                "sections": timeline.iter().map(|second| second.sections).collect::<Vec<_>>(),
                "max_ms": timeline.iter().map(|second| Report::ms(second.slowest)).collect::<Vec<_>>(),
            },
        }) else {
            unreachable!("the literal is an object")
        };
        let mut problems: Vec<_> = measured.errors.iter().map(|e| format!("a thread stopped: {e}")).collect();
        if measured.sections == 0 && measured.latency.count() == 0 {
            problems.push("no section committed".into());
        }
        Report { problems, figures }
    }

    /// Milliseconds, rounded as a report prints them.
    pub fn ms(time: Duration) -> f64 {
        round(time.as_secs_f64() * 1e3)
    }

    /// Adds a figure, in place of any with that name.
    pub fn set(&mut self, name: &str, figure: impl Serialize) {
        self.figures.insert(name.into(), json!(figure));
    }

    /// Prints the report, and fails unless the result is verified.
    pub fn conclude(mut self, as_json: bool) -> Result<()> {
        let verified = self.problems.is_empty();
        self.set("verified", verified);
        let printed = if as_json {
            self.set("problems", self.problems.clone());
            writeln!(io::stdout(), "{}", Value::Object(self.figures))
        } else {
            self.figures.shift_remove("timeline");
            self.figures.iter().try_for_each(|(name, figure)| print_figure(name, figure, 0))
        };
        ensure!(verified, "the result is NOT verified: {}", self.problems.join("; "));
        printed.context("cannot print the report")
    }
}

fn print_figure(name: &str, figure: &Value, indent: usize) -> io::Result<()> {
    let name = format!("{:indent$}{}", "", name.replace('_', " "));
    match figure {
        Value::Object(fields) => {
            writeln!(io::stdout(), "{name}")?;
            fields.iter().try_for_each(|(name, figure)| print_figure(name, figure, indent + 2))
        }
        Value::Array(items) => items.iter().try_for_each(|item| writeln!(io::stdout(), "{name:26} {item}")),
        _ => writeln!(io::stdout(), "{name:26} {figure}"),
    }
}

fn round(number: f64) -> f64 {
    (number * 1e3).round() / 1e3
}
