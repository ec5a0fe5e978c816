//! Where a run's processes go: on this machine, or on those of a Slurm job.

use std::cell::RefCell;
use std::ffi::OsStr;
use std::ops::Range;
use std::process::{self, Child, Command, ExitStatus};
use std::thread;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, ensure};
use holdfast_admin::local::tie_to_starter;
use rustix::process::{Pid, Signal, kill_process, kill_process_group};

use super::slurm::{Allocation, Job};
use crate::folder::TICK;

/// The one machine outside a job, as its cluster file has it.
pub const HERE: &str = "127.0.0.1";

pub struct Site {
    pub job: Option<Job>,
    /// As Slurm last gave it.
    allocation: RefCell<Allocation>,
}

impl Site {
    pub fn find() -> anyhow::Result<Site> {
        let job = Job::around_us()?;
        let allocation = match &job {
            Some(job) => job.allocation()?,
            None => Allocation { machines: vec![HERE.into()], term: None },
        };
        ensure!(!allocation.machines.is_empty(), "the job that SLURM_JOB_ID names is not running");
        Ok(Site { job, allocation: allocation.into() })
    }

    /// False if Slurm did not answer. Jobs outlast their controller's restart, so that is no error.
    pub fn refresh(&self) -> bool {
        let Some(job) = &self.job else { return true };
        let answer = job.allocation().inspect_err(|error| tracing::warn!("{error:#}"));
        answer.map(|it| self.allocation.replace(it)).is_ok()
    }

    pub fn machines(&self) -> Vec<String> {
        self.allocation.borrow().machines.clone()
    }

    pub fn has(&self, machine: &str) -> bool {
        self.allocation.borrow().machines.iter().any(|it| it == machine)
    }

    /// How full the machine is with so many copies, in thousandths of a copy for each GPU. The emptiest gets the next.
    pub fn load(&self, machine: &str, copies: usize) -> usize {
        copies * 1000 / self.job.as_ref().map_or(1, |job| job.weight_of(machine))
    }

    pub fn term(&self) -> Option<Range<SystemTime>> {
        self.allocation.borrow().term.clone()
    }

    /// Slurm lists the process by its `kind`.
    pub fn command(&self, machine: &str, kind: &str, program: impl AsRef<OsStr>) -> Command {
        let mut command = match &self.job {
            Some(job) => {
                let mut step = job.step(machine, &step_name(job, kind));
                step.arg(program);
                step
            }
            None => {
                let mut local = Command::new(program);
                local.env_remove("HOLDFAST_MACHINE");
                local
            }
        };
        tie_to_starter(&mut command);
        command
    }

    /// Starts what [`Site::command`] made.
    pub fn spawn(&self, command: &mut Command) -> anyhow::Result<Task> {
        let mut task = Task::spawn(command)?;
        task.is_group = self.job.is_none();
        Ok(task)
    }

    /// The kinds of this run's steps. None outside a job, or if Slurm does not answer.
    pub fn steps(&self) -> Option<Vec<String>> {
        let job = self.job.as_ref()?;
        Some(job.steps(&step_name(job, "")).ok()?.into_iter().map(|(_, kind)| kind).collect())
    }

    /// Sends SIGTERM to `tasks`: all whose kinds begin with `kind`. Keep the result while they stop: it may be waiting for a dead
    /// machine.
    pub fn ask_to_stop(&self, kind: &str, tasks: &[Task]) -> anyhow::Result<Option<Task>> {
        let Some(job) = &self.job else {
            tasks.iter().for_each(|task| task.signal(Signal::TERM));
            return Ok(None);
        };
        job.ask_to_stop(&step_name(job, kind))?.map(|mut command| Task::spawn(&mut command)).transpose()
    }
}

pub fn nodes_kind(machine: &str) -> String {
    format!("nodes-{machine}")
}

/// A job, or an array of jobs, may hold several runs.
fn step_name(job: &Job, kind: &str) -> String {
    format!("holdfast-{}-{}-{kind}", job.id, process::id())
}

/// A process, or the `srun` that stands for it. It is killed when this is dropped.
pub struct Task {
    child: Child,
    /// Signals go to its children too. Not so with `srun`, whose child ends the step if `srun` is killed.
    is_group: bool,
}

impl Task {
    pub fn spawn(command: &mut Command) -> anyhow::Result<Task> {
        let child =
            command.spawn().with_context(|| format!("cannot run {}", command.get_program().display()))?;
        Ok(Task { child, is_group: false })
    }

    /// None while it runs. `srun` reports success if its machine has failed.
    pub fn exit(&mut self) -> Option<ExitStatus> {
        self.child.try_wait().ok()?
    }

    pub fn signal(&self, signal: Signal) {
        let pid = Pid::from_child(&self.child);
        if !self.is_group || kill_process_group(pid, signal).is_err() {
            let _ = kill_process(pid, signal);
        }
    }
}

impl Drop for Task {
    fn drop(&mut self) {
        if self.is_group {
            let _ = kill_process_group(Pid::from_child(&self.child), Signal::KILL);
        }
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}

/// Waits for the tasks, and kills those that outlast the `patience`.
pub fn finish(mut tasks: Vec<Task>, patience: Duration, mut meanwhile: impl FnMut()) {
    let deadline = Instant::now() + patience;
    while !tasks.is_empty() && Instant::now() < deadline {
        meanwhile();
        thread::sleep(TICK);
        tasks.retain_mut(|task| task.exit().is_none());
    }
}
