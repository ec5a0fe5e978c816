//! `holdfast down`: stops what `holdfast up` started.

use std::fs::File;
use std::io::read_to_string;
use std::path::PathBuf;

use anyhow::Context;
use rustix::fs::{FlockOperation, flock};
use rustix::process::{Pid, Signal, kill_process};

use crate::options::LOCAL_FOLDER;
use crate::up::lock_path;

/// Stop the cluster that `holdfast up` started. Its data stays
#[derive(clap::Args)]
#[command(after_help = "Example:\n  holdfast down --dir /tmp/hf && rm -r /tmp/hf")]
pub struct Args {
    /// The folder that was given to `holdfast up`
    #[arg(long, default_value = LOCAL_FOLDER)]
    dir: PathBuf,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let dir = args.dir.display();
    // The number in the file means nothing unless the lock is held: it may be another process's by now.
    let held = |file: &File| flock(file, FlockOperation::NonBlockingLockShared).is_err();
    let Some(file) = File::open(lock_path(&args.dir)).ok().filter(held) else {
        return crate::print(&format!("No cluster is up in {dir}.\n"));
    };
    let pid = read_to_string(&file)?.trim().parse().ok().filter(|&pid| pid > 0).and_then(Pid::from_raw);
    let pid = pid.context("the cluster is just starting; try again")?;
    kill_process(pid, Signal::TERM)
        .context("cannot stop the cluster; run this as the user who started it")?;
    // In case it was suspended from its terminal.
    let _ = kill_process(pid, Signal::CONT);
    flock(&file, FlockOperation::LockShared)?;
    crate::print(&format!("Stopped the cluster in {dir}.\n"))
}
