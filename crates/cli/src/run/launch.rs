//! One start of one copy, and how it has ended.

use std::ffi::OsString;
use std::fs::File;
use std::path::{Path, PathBuf};
use std::process::{Command, ExitStatus};

use anyhow::Context;
use rustix::event::{PollFd, PollFlags, Timespec, poll};

use super::site::{Site, Task};
use super::witness::{Report, report_path};
use crate::folder::OpenFolder;
use crate::options::own_path;

/// What the names of all copies' steps begin with.
pub const KIND: &str = "program";
/// After its step has gone, `srun` has this many looks to pass on the last output.
const LOOKS_WITHOUT_STEP: u32 = 4;
/// Slurm may go on listing a step of a machine that has rebooted, or one whose own daemon was killed.
const LOOKS_WITHOUT_BEAT: u32 = 24;
/// For some seconds after its controller has restarted, Slurm refuses every step. Quick tries would use up the copy's restarts.
const LOOKS_AFTER_REFUSAL: u32 = 3;

pub struct Launch {
    pub task: Task,
    /// The name of its key's file.
    key: String,
    _keys_folder: Option<OpenFolder>,
    /// What its [witness](super::witness) said last. Outside a job there is none, since the run is the copy's parent.
    report: Option<Report>,
    looks: u32,
    /// How many looks in a row have found no sign of life where there should be one.
    idle_looks: u32,
    was_listed: bool,
}

#[derive(Clone, Copy)]
pub struct End {
    /// None if the copy's own exit was never seen.
    pub exit: Option<ExitStatus>,
    /// By Slurm.
    pub was_stopped: bool,
}

fn kind(key: &str) -> String {
    let numbers = key.trim_start_matches(super::keys::COPY_PREFIX).split('-').take(2);
    format!("{KIND}-{}", Vec::from_iter(numbers).join("-"))
}

/// If not, `srun` has reason to outlast its copy.
fn takes_output() -> bool {
    let (out, errors) = (std::io::stdout(), std::io::stderr());
    let mut both = [PollFd::new(&out, PollFlags::OUT), PollFd::new(&errors, PollFlags::OUT)];
    poll(&mut both, Some(&Timespec::default())) == Ok(both.len())
}

impl Launch {
    pub fn start(
        site: &Site,
        machine: &str,
        slot: usize,
        program: &[OsString],
        folder: &Path,
        key: &str,
        prepare: impl FnOnce(&mut Command) -> anyhow::Result<()>,
    ) -> anyhow::Result<Launch> {
        let report = site.job.as_ref().map(|_| Report::default());
        let mut command;
        let mut keys_folder = None;
        if let Some(report) = report {
            let path = report_path(&folder.join(key));
            let written = File::create(&path).and_then(|file| report.write(&file));
            written.with_context(|| format!("cannot write {}", path.display()))?;
            command = site.command(machine, &kind(key), own_path()?);
            command.arg("witness").arg(path);
            command.args(super::gpus::share_of(slot)?.iter().map(|gpu| format!("--gpu={gpu}")));
            command.arg("--").args(program);
        } else {
            command = site.command(machine, &kind(key), &program[0]);
            command.args(&program[1..]);
            keys_folder = super::keys::keep_in_reach(&folder.join(key), &mut command);
        }
        prepare(command.env("HOLDFAST_CLUSTER", folder.join(key)))?;
        Ok(Launch {
            task: site.spawn(&mut command)?,
            key: key.into(),
            _keys_folder: keys_folder,
            report,
            looks: 0,
            idle_looks: 0,
            was_listed: false,
        })
    }

    fn report_path(&self, folder: &Path) -> PathBuf {
        report_path(&folder.join(&self.key))
    }

    /// Call now and then with the kinds of `steps` that Slurm lists, since `srun` may outlast its step for good.
    pub fn look(&mut self, folder: &Path, steps: &[String], is_reachable: bool) {
        self.looks += 1;
        let Some(report) = Report::read(&self.report_path(folder)) else { return };
        let is_listed = steps.contains(&kind(&self.key));
        self.was_listed |= is_listed;
        let has_started = self.was_listed || report != Report::default();
        self.idle_looks = if self.report != Some(report) {
            0
        } else if has_started && !is_listed {
            self.idle_looks.max(LOOKS_WITHOUT_BEAT - LOOKS_WITHOUT_STEP) + 1
        } else if is_listed && if report.exit().is_some() { takes_output() } else { is_reachable } {
            self.idle_looks + 1
        } else {
            0
        };
        self.report = Some(report);
    }

    /// None while it runs.
    pub fn end(&mut self, folder: &Path) -> Option<End> {
        let exit = self.task.exit();
        if exit.is_none() && self.idle_looks < LOOKS_WITHOUT_BEAT {
            return None;
        }
        let Some(earlier) = self.report else { return Some(End { exit, was_stopped: false }) };
        let report = Report::read(&self.report_path(folder)).unwrap_or(earlier);
        if report == Report::default() && self.looks < LOOKS_AFTER_REFUSAL {
            return None;
        }
        Some(End { exit: report.exit(), was_stopped: report.was_stopped })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_copy_whose_exit_was_recorded_ends_although_its_step_never_does() {
        let (folder, key) = (tempfile::tempdir().unwrap(), "0-0.toml");
        let task = Task::spawn(Command::new("sleep").arg("1000")).unwrap();
        let mut launch = Launch {
            task,
            key: key.into(),
            _keys_folder: None,
            report: Some(Report::default()),
            looks: 0,
            idle_looks: 0,
            was_listed: false,
        };
        std::fs::write(launch.report_path(folder.path()), r#"{"beats":1,"was_stopped":false,"status":0}"#)
            .unwrap();
        let deadline = std::time::Instant::now() + std::time::Duration::from_secs(60);
        while launch.end(folder.path()).is_none() {
            assert!(std::time::Instant::now() < deadline);
            launch.look(folder.path(), &[kind(key)], true);
        }
        assert!(launch.end(folder.path()).unwrap().exit.unwrap().success());
    }

    #[test]
    fn a_step_that_slurm_refused_is_not_tried_again_at_once() {
        let (folder, key, report) =
            (tempfile::tempdir().unwrap(), "0-0.toml".into(), Some(Report::default()));
        let mut task = Task::spawn(&mut Command::new("false")).unwrap();
        while task.exit().is_none() {
            std::thread::yield_now();
        }
        let mut launch =
            Launch { task, key, _keys_folder: None, report, looks: 0, idle_looks: 0, was_listed: false };
        for _ in 0..LOOKS_AFTER_REFUSAL {
            assert!(launch.end(folder.path()).is_none());
            launch.look(folder.path(), &[], true);
        }
        assert!(launch.end(folder.path()).unwrap().exit.is_none());
    }
}
