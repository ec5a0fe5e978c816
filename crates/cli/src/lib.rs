//! What the programs `holdfast` and `holdfast-tools` share.

#![deny(clippy::print_stderr, clippy::print_stdout)]

pub mod logging;
pub mod options;
pub mod signals;

use std::process::ExitCode;

/// The exit status of a node that a later process has replaced. A supervisor that started it again would replace that one.
pub const REPLACED: u8 = 3;

/// Reports a command's error, if any, and chooses the exit status.
pub fn conclude(result: anyhow::Result<()>) -> ExitCode {
    let Err(error) = result else { return ExitCode::SUCCESS };
    say!("error: {error:#}");
    match error.downcast_ref() {
        Some(holdfast_node::Error::Replaced(_)) => ExitCode::from(REPLACED),
        _ => ExitCode::FAILURE,
    }
}
