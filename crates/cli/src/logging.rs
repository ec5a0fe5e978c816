//! Logs, on standard error, for people or for machines.

use std::backtrace::{Backtrace, BacktraceStatus};
use std::io::{self, IsTerminal, stderr};

use holdfast_transport::log;
use tracing_subscriber::filter::{LevelFilter, Targets};
use tracing_subscriber::prelude::*;

#[derive(clap::Args)]
#[group(id = "logging")]
#[command(next_help_heading = "Logging")]
pub struct Args {
    /// What to log: error, warn, info or debug, or a list such as info,holdfast_transport=debug
    #[arg(long, global = true, env = "HOLDFAST_LOG", default_value = "info", value_name = "FILTER")]
    #[arg(value_parser = parse_filter)]
    log: Targets,
    /// How to write each line of the log
    #[arg(long, global = true, env = "HOLDFAST_LOG_FORMAT", default_value = "text", value_name = "FORMAT")]
    log_format: Format,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Format {
    Text,
    Json,
}

/// The subscriber's own parsers take an unknown word for a module's name, and silence everything else.
fn parse_filter(text: &str) -> Result<Targets, String> {
    let level = |word: &str| {
        let level: Option<LevelFilter> = word.trim().parse().ok().filter(|_| !word.is_empty());
        level.ok_or_else(|| format!("`{word}` is no level: write error, warn, info or debug"))
    };
    let mut filter = Targets::new().with_default(LevelFilter::INFO);
    for item in text.split(',').map(str::trim).filter(|item| !item.is_empty()) {
        filter = match item.split_once('=') {
            None => filter.with_default(level(item)?),
            Some((module, word)) if module.starts_with("holdfast") => {
                filter.with_target(module.trim().replace('-', "_"), level(word)?)
            }
            Some((module, _)) => return Err(format!("`{module}` is no module, such as holdfast_transport")),
        };
    }
    Ok(filter)
}

/// Like `eprintln!`, but it never blocks or panics.
#[macro_export]
macro_rules! say {
    ($($words:tt)*) => {
        holdfast_transport::log::write((format!($($words)*) + "\n").as_bytes())
    };
}

/// The subscriber hands over each line in one write.
struct Queued;

impl io::Write for Queued {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        log::write(line);
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Parses the command line, or says what is wrong with it and exits.
pub fn parse<Cli: clap::Parser>() -> Cli {
    Cli::try_parse().unwrap_or_else(|error| {
        if !error.use_stderr() || stderr().is_terminal() {
            error.exit();
        }
        log::write(error.to_string().as_bytes());
        std::process::exit(error.exit_code())
    })
}

/// The usual hook would wait for the log, and a node that has to die would hang instead.
fn report_panic(panic: &std::panic::PanicHookInfo<'_>) {
    say!("thread '{}' {panic}", std::thread::current().name().unwrap_or("<unnamed>"));
    let backtrace = Backtrace::capture();
    if backtrace.status() == BacktraceStatus::Captured {
        say!("{backtrace}");
    }
    log::flush();
}

pub fn start(args: &Args) {
    std::panic::set_hook(Box::new(report_panic));
    let lines = tracing_subscriber::fmt::layer().with_writer(|| Queued).log_internal_errors(false);
    let logs = tracing_subscriber::registry().with(args.log.clone());
    match args.log_format {
        Format::Text => logs.with(lines.with_ansi(stderr().is_terminal()).with_target(false)).init(),
        Format::Json => logs.with(lines.json().flatten_event(true)).init(),
    }
}

#[cfg(test)]
mod tests {
    use tracing::Level;

    use super::parse_filter;

    #[test]
    fn a_filter_changes_only_what_it_names() {
        for (text, of_node, of_transport) in [
            ("", Level::INFO, Level::INFO),
            ("WARN\r", Level::WARN, Level::WARN),
            ("holdfast_transport=debug", Level::INFO, Level::DEBUG),
            ("error, holdfast-transport = debug", Level::ERROR, Level::DEBUG),
        ] {
            let filter = parse_filter(text).unwrap();
            let levels = [Level::DEBUG, Level::INFO, Level::WARN, Level::ERROR];
            let lowest = |module| levels.into_iter().find(|it| filter.would_enable(module, it)).unwrap();
            assert_eq!(
                ["holdfast_node", "holdfast_transport::tls"].map(lowest),
                [of_node, of_transport],
                "{text}"
            );
        }
    }
}
