//! Hands `holdfast bench` and `holdfast chaos` to the program that has them.

use std::env;
use std::ffi::OsString;
use std::os::unix::process::CommandExt;
use std::process::Command;

use anyhow::Context;

#[derive(clap::Args)]
#[command(disable_help_flag = true)]
pub struct Args {
    #[arg(trailing_var_arg = true, allow_hyphen_values = true)]
    arguments: Vec<OsString>,
}

/// Becomes `holdfast-tools`, with the same command line and process id. Returns only if it cannot.
pub fn run() -> anyhow::Result<()> {
    let tools = env::current_exe()?.with_file_name("holdfast-tools");
    let error = Command::new(&tools).args(env::args_os().skip(1)).exec();
    Err(error).with_context(|| {
        format!("cannot run {}. It is built with `holdfast`, and belongs in the same folder", tools.display())
    })
}
