//! Logs, on standard error, for people or for machines.

use std::io::{IsTerminal, stderr};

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

pub fn start(args: &Args) {
    let logs = tracing_subscriber::fmt().with_env_filter(EnvFilter::new(&args.log)).with_writer(stderr);
    // A full disk under the log must not stop a node.
    let logs = logs.log_internal_errors(false);
    match args.log_format {
        Format::Text => logs.with_ansi(stderr().is_terminal()).with_target(false).init(),
        Format::Json => logs.json().flatten_event(true).init(),
    }
}
