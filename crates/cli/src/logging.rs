//! Logs, on standard error, for people or for machines.

use std::backtrace::{Backtrace, BacktraceStatus};
use std::io::{self, IsTerminal, stderr};

use holdfast_transport::log;
use tracing_subscriber::EnvFilter;

#[derive(clap::Args)]
#[group(id = "logging")]
#[command(next_help_heading = "Logging")]
pub struct Args {
    /// What to log: error, warn, info or debug, or a list such as info,holdfast_transport=debug
    #[arg(long, global = true, env = "HOLDFAST_LOG", default_value = "info", value_name = "FILTER")]
    log: String,
    /// How to write each line of the log
    #[arg(long, global = true, env = "HOLDFAST_LOG_FORMAT", default_value = "text", value_name = "FORMAT")]
    log_format: Format,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Format {
    Text,
    Json,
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
    let logs = tracing_subscriber::fmt().with_env_filter(EnvFilter::new(&args.log)).with_writer(|| Queued);
    let logs = logs.log_internal_errors(false);
    match args.log_format {
        Format::Text => logs.with_ansi(stderr().is_terminal()).with_target(false).init(),
        Format::Json => logs.json().flatten_event(true).init(),
    }
}
