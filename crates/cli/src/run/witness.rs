//! `holdfast witness`: the parent of a copy under Slurm, which reports in a file how the copy has ended.
//!
//! `srun` cannot tell: it exits with 0 for a step that has vanished, with 1 for one that it could not start, and after a cut it
//! may never exit. The run makes the file, and the witness overwrites it in place, which takes no room.

use std::ffi::OsString;
use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::path::{Path, PathBuf};
use std::process::{Command, ExitStatus, Stdio};
use std::time::{Duration, Instant};
use std::{io, thread};

use anyhow::Context;
use holdfast_admin::local::tie_to_starter;
use libc::{SIGHUP, SIGINT, SIGTERM};
use rustix::process::{Pid, getppid};
use serde::{Deserialize, Serialize};
use signal_hook::iterator::SignalsInfo;
use signal_hook::iterator::exfiltrator::WithRawSiginfo;

use crate::folder::TICK;

/// Shells and `srun` exit with this and the number of the signal that killed their child.
pub const SIGNALLED: i32 = 128;
/// As a shell has it.
const CANNOT_RUN: i32 = 127;
const REPORT_BYTES: usize = 128;
const BEAT_INTERVAL: Duration = Duration::from_secs(10);
/// With these, Slurm tells a step to stop.
const STOPS: [i32; 3] = [SIGTERM, SIGINT, SIGHUP];

#[derive(clap::Args)]
pub struct Args {
    report: PathBuf,
    /// The copy's share of the step's GPUs [default: all]
    #[arg(long)]
    gpu: Vec<usize>,
    #[arg(last = true, required = true)]
    program: Vec<OsString>,
}

#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct Report {
    /// Rises while the witness lives. It is 0 before its start.
    pub beats: u64,
    /// Slurm, or a machine that shuts down, has told the copy to stop, so its exit does not show that its work is done.
    pub was_stopped: bool,
    /// As `waitpid` gave it.
    status: Option<i32>,
}

/// Where the report is of the copy that has this key.
pub fn report_path(key_file: &Path) -> PathBuf {
    key_file.with_extension("exit")
}

/// The status as a shell gives it.
pub fn code_of(exit: ExitStatus) -> i32 {
    exit.code().unwrap_or_else(|| SIGNALLED + exit.signal().unwrap_or(0))
}

impl Report {
    pub fn exit(&self) -> Option<ExitStatus> {
        self.status.map(ExitStatus::from_raw)
    }

    /// It opens the file anew, since only then does a file server's client look for changes.
    pub fn read(path: &Path) -> Option<Report> {
        serde_json::from_slice(&fs::read(path).ok()?).ok()
    }

    pub fn write(&self, file: &File) -> io::Result<()> {
        file.write_all_at(format!("{:REPORT_BYTES$}", serde_json::to_string(self)?).as_bytes(), 0)?;
        file.sync_data()
    }
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let unwritable = || format!("cannot write {}", args.report.display());
    let file = File::options().write(true).open(&args.report).with_context(unwritable)?;
    let caught = STOPS.into_iter().chain(holdfast_cli::signals::warnings());
    let mut signals = SignalsInfo::<WithRawSiginfo>::new(caught)?;
    let mut command = Command::new(&args.program[0]);
    tie_to_starter(command.args(&args.program[1..]));
    command.stdin(Stdio::inherit()).process_group(rustix::process::getpgrp().as_raw_pid());
    let _keys_folder = super::keys::keep_in_reach(&args.report.with_extension("toml"), &mut command);
    super::gpus::show_only(&args.gpu, &mut command);
    let spawned = command.spawn();
    let mut child =
        spawned.inspect_err(|error| tracing::error!("cannot run {}: {error}", args.program[0].display()));
    let mut report = Report::default();
    let mut beat_at = Instant::now();
    loop {
        let exit = match &mut child {
            Ok(child) => child.try_wait()?,
            Err(_) => Some(ExitStatus::from_raw(CANNOT_RUN << 8)),
        };
        for signal in signals.pending() {
            // SAFETY: the kernel has filled in the whole record, and any bits make a number.
            let sender = unsafe { signal.si_pid() };
            report.was_stopped |= STOPS.contains(&signal.si_signo) && is_outsider(sender);
        }
        if let Some(exit) = exit {
            report.status = Some(exit.into_raw());
            report.write(&file).with_context(unwritable)?;
            holdfast_transport::log::flush();
            std::process::exit(code_of(exit));
        }
        if Instant::now() >= beat_at {
            report.beats += 1;
            let _ = report.write(&file);
            beat_at = Instant::now() + BEAT_INTERVAL;
        }
        thread::sleep(TICK);
    }
}

/// Whether a signal's sender is no process of the copy, which may signal its own group as it ends.
fn is_outsider(sender: i32) -> bool {
    // One outside our namespace has no number.
    let Some(sender) = Pid::from_raw(sender.max(0)) else { return true };
    // So may a session, which `getsid` of rustix does not allow for.
    // SAFETY: the call has no conditions.
    let [ours, theirs] = [0, sender.as_raw_pid()].map(|pid| unsafe { libc::getsid(pid) });
    Some(sender) == getppid() || theirs != -1 && theirs != ours
}
