//! The copies of the user's program.

use std::collections::BTreeSet;
use std::ffi::OsString;
use std::io::{IsTerminal, stdin};
use std::num::NonZeroU16;
use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::process::{ExitStatus, Stdio};
use std::time::{Duration, Instant};

use anyhow::Context;

use super::cluster::Cluster;
use super::site::{self, Site, Task};

const KIND: &str = "program";
/// Between SIGTERM and SIGKILL.
const GRACE: Duration = Duration::from_secs(20);
/// Between two questions to Slurm about copies that have ended.
const JUDGE_INTERVAL: Duration = Duration::from_secs(1);
/// Shells and `srun` exit with this and the number of the signal that killed their child.
const SIGNALLED: i32 = 128;

pub struct Copies<'a> {
    site: &'a Site,
    program: &'a [OsString],
    most_restarts: u32,
    /// Indexed by rank.
    copies: Vec<Copy>,
    /// The exit status of the first copy that failed for good.
    failure: Option<u8>,
    judge_at: Instant,
}

struct Copy {
    machine: String,
    restarts: u32,
    state: State,
}

enum State {
    Due,
    Running(Task),
    /// Slurm has yet to say whether its machine has failed.
    Ended(ExitStatus),
    Done,
}

impl<'a> Copies<'a> {
    /// Starts nothing yet.
    pub fn new(
        site: &'a Site,
        program: &'a [OsString],
        count: Option<NonZeroU16>,
        most_restarts: u32,
    ) -> anyhow::Result<Copies<'a>> {
        let name = &program[0];
        which::which(name).ok().with_context(|| format!("there is no program {} to run", name.display()))?;
        let machines = site.machines();
        let count = count.map(|it| it.get().into()).or_else(|| site.job.as_ref()?.tasks());
        let placed = machines.iter().cycle().take(count.unwrap_or(machines.len()));
        let copies = placed.map(|it| Copy { machine: it.clone(), restarts: 0, state: State::Due }).collect();
        Ok(Copies { site, program, most_restarts, copies, failure: None, judge_at: Instant::now() })
    }

    pub fn failure(&self) -> Option<u8> {
        self.failure
    }

    /// Starts what is due. Returns the run's exit status once every copy is done.
    pub fn tend(&mut self, cluster: &mut Cluster) -> anyhow::Result<Option<u8>> {
        for rank in 0..self.copies.len() {
            match &mut self.copies[rank].state {
                State::Due => self.copies[rank].state = State::Running(self.start(rank, cluster)?),
                State::Running(task) => {
                    if let Some(exit) = task.exit() {
                        self.copies[rank].state = State::Ended(exit);
                    }
                }
                State::Ended(_) | State::Done => {}
            }
        }
        if self.copies.iter().any(|it| matches!(it.state, State::Ended(_))) && Instant::now() >= self.judge_at
        {
            if self.site.refresh() {
                let silent = cluster.silent_machines();
                (0..self.copies.len()).for_each(|rank| self.judge(rank, &silent));
            }
            self.judge_at = Instant::now() + JUDGE_INTERVAL;
        }
        let are_done = self.copies.iter().all(|it| matches!(it.state, State::Done));
        Ok(are_done.then_some(self.failure.unwrap_or(0)))
    }

    fn start(&self, rank: usize, cluster: &Cluster) -> anyhow::Result<Task> {
        let mut command = self.site.command(&self.copies[rank].machine, KIND, &self.program[0]);
        command.args(&self.program[1..]).env("HOLDFAST_CLUSTER", cluster.program_file());
        command.env("HOLDFAST_RANK", rank.to_string()).env("HOLDFAST_COPIES", self.copies.len().to_string());
        if rank == 0 && !stdin().is_terminal() {
            command.stdin(Stdio::inherit());
        } else if rank == 0 && self.site.job.is_none() {
            // Only our group may read the terminal.
            command.stdin(Stdio::inherit()).process_group(rustix::process::getpgrp().as_raw_pid());
        }
        self.site.spawn(&mut command)
    }

    /// Decides what becomes of a copy that has ended. The nodes on the `silent` machines do not answer.
    fn judge(&mut self, rank: usize, silent: &BTreeSet<String>) {
        let Copy { machine, restarts, state: State::Ended(exit) } = &self.copies[rank] else { return };
        let code = exit.code().unwrap_or_else(|| SIGNALLED + exit.signal().unwrap_or(0));
        let signal = code - SIGNALLED;
        // Slurm takes minutes to find that a machine is dead. Until then, `srun` fails there just as a program would.
        let is_unreachable = code != 0 && self.site.job.is_some() && silent.contains(machine);
        let (what, code, next) = if !self.site.has(machine) || is_unreachable {
            ("has lost its machine".into(), code.max(1), self.emptiest_machine(silent))
        } else if (1..=libc::SIGRTMAX()).contains(&signal) && signal != libc::SIGPIPE {
            (format!("was killed by signal {signal}"), code, Some(machine.clone()))
        } else {
            (format!("has exited with status {code}"), code, None)
        };
        match next.filter(|_| *restarts < self.most_restarts) {
            Some(next) => {
                let (restarts, most) = (restarts + 1, self.most_restarts);
                tracing::warn!("copy {rank} on {machine} {what}; restart {restarts} of {most}, on {next}");
                self.copies[rank] = Copy { machine: next, restarts, state: State::Due };
            }
            None => {
                if code != 0 {
                    tracing::error!("copy {rank} on {machine} {what}, and is not started again");
                    self.failure.get_or_insert(code as u8);
                }
                self.copies[rank].state = State::Done;
            }
        }
    }

    fn emptiest_machine(&self, silent: &BTreeSet<String>) -> Option<String> {
        let alive = || self.copies.iter().filter(|it| matches!(it.state, State::Due | State::Running(_)));
        let load = |machine: &String| alive().filter(|it| it.machine == *machine).count();
        self.site.machines().into_iter().min_by_key(|it| (silent.contains(it), load(it)))
    }

    /// Sends SIGTERM to those that run, and kills them after a while.
    pub fn stop(self, cluster: &mut Cluster) {
        let running = self.copies.into_iter().filter_map(|it| match it.state {
            State::Running(task) => Some(task),
            _ => None,
        });
        let tasks = Vec::from_iter(running);
        if !tasks.is_empty() {
            let _asking =
                self.site.ask_to_stop(KIND, &tasks).inspect_err(|error| tracing::warn!("{error:#}"));
            site::finish(tasks, GRACE, || cluster.tend());
        }
    }
}
