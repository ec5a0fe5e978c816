//! The copies of the user's program.

use std::collections::BTreeSet;
use std::ffi::OsString;
use std::num::NonZeroU16;
use std::os::unix::process::ExitStatusExt;
use std::process::ExitStatus;
use std::time::{Duration, Instant};

use anyhow::Context;
use libc::{SIGABRT, SIGBUS, SIGFPE, SIGILL, SIGKILL, SIGPIPE, SIGSEGV, SIGTERM};

use super::cluster::Cluster;
use super::input::Input;
use super::launch::{End, KIND, Launch};
use super::site::{self, Site};
use super::witness::{SIGNALLED, code_of};

/// Between SIGTERM and SIGKILL.
const GRACE: Duration = Duration::from_secs(20);
/// Between two questions to Slurm about copies that have ended.
const JUDGE_INTERVAL: Duration = Duration::from_secs(1);
/// Between two questions to Slurm about those that seem to run.
const LOOK_INTERVAL: Duration = Duration::from_secs(5);
/// A status that a shell would give for one of these counts as a kill. Any other is the program's own.
const USUAL_KILLERS: [i32; 7] = [SIGILL, SIGABRT, SIGBUS, SIGFPE, SIGKILL, SIGSEGV, SIGTERM];

pub struct Copies<'a> {
    site: &'a Site,
    program: &'a [OsString],
    most_restarts: u32,
    /// Indexed by rank.
    copies: Vec<Copy>,
    /// The exit status of the first copy that failed for good.
    failure: Option<u8>,
    input: Input,
    judge_at: Instant,
    look_at: Instant,
    /// The keys of the copies that are being replaced. No copy starts until they are revoked.
    replaced: Vec<String>,
    revoke_at: Instant,
}

struct Copy {
    machine: String,
    /// Its number among the machine's copies, which decides its GPUs.
    slot: usize,
    restarts: u32,
    /// The name of its last start's key file.
    key: String,
    state: State,
}

enum State {
    Due,
    Running(Launch),
    /// Slurm has yet to say whether its machine has failed.
    Ended(End),
    Done,
}

pub enum Progress {
    Working,
    /// Every copy has ended for good, and the run has this status.
    Done(u8),
    /// Slurm has stopped a copy, whose work may be undone.
    Stopped,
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
        let count = count.unwrap_or(machines.len());
        let mut places = Vec::from_iter(machines.into_iter().map(|machine| (machine, 0)));
        let mut copies = Vec::new();
        for _ in 0..count {
            let emptiest = places.iter_mut().min_by_key(|(machine, slot)| site.load(machine, *slot));
            let (machine, slot) = emptiest.expect("a site has a machine");
            copies.push(Copy {
                machine: machine.clone(),
                slot: *slot,
                restarts: 0,
                key: String::new(),
                state: State::Due,
            });
            *slot += 1;
        }
        let now = Instant::now();
        Ok(Copies {
            site,
            program,
            most_restarts,
            copies,
            failure: None,
            input: Input::find(site.job.is_none() && most_restarts == 0)?,
            judge_at: now,
            look_at: now + LOOK_INTERVAL,
            replaced: Vec::new(),
            revoke_at: now,
        })
    }

    pub fn failure(&self) -> Option<u8> {
        self.failure
    }

    /// Starts what is due. Returns whether it is time to [judge](Copies::judge) some that have ended.
    pub fn tend(&mut self, cluster: &mut Cluster) -> anyhow::Result<bool> {
        if !self.replaced.is_empty() && Instant::now() >= self.revoke_at {
            match cluster.shut_out(&self.replaced) {
                Ok(()) => self.replaced.clear(),
                Err(error) => {
                    tracing::warn!("a restart has to wait: {error:#}");
                    self.revoke_at = Instant::now() + LOOK_INTERVAL;
                }
            }
        }
        if Instant::now() >= self.look_at {
            self.look(cluster);
            self.look_at = Instant::now() + LOOK_INTERVAL;
        }
        let folder = cluster.folder();
        for rank in 0..self.copies.len() {
            match &mut self.copies[rank].state {
                State::Due if self.replaced.is_empty() => self.start(rank, cluster)?,
                State::Running(launch) => {
                    if let Some(end) = launch.end(&folder) {
                        self.copies[rank].state = State::Ended(end);
                    }
                }
                State::Due | State::Ended(_) | State::Done => {}
            }
        }
        let has_ended = self.copies.iter().any(|it| matches!(it.state, State::Ended(_)));
        let is_time = has_ended && Instant::now() >= self.judge_at;
        if is_time {
            self.judge_at = Instant::now() + JUDGE_INTERVAL;
        }
        Ok(is_time)
    }

    fn look(&mut self, cluster: &mut Cluster) {
        let Some(steps) = self.site.steps() else { return };
        let unreachable = cluster.look_at_machines(&steps);
        for copy in &mut self.copies {
            if let State::Running(launch) = &mut copy.state {
                let steps = if self.site.has(&copy.machine) { &steps[..] } else { &[] };
                launch.look(&cluster.folder(), steps, !unreachable.contains(&copy.machine));
            }
        }
    }

    fn start(&mut self, rank: usize, cluster: &Cluster) -> anyhow::Result<()> {
        let count = self.copies.len();
        let copy = &mut self.copies[rank];
        copy.key = cluster.admit(rank, copy.restarts)?;
        let launch = Launch::start(
            self.site,
            &copy.machine,
            copy.slot,
            self.program,
            &cluster.folder(),
            &copy.key,
            |command| {
                command.env("HOLDFAST_RANK", rank.to_string()).env("HOLDFAST_COPIES", count.to_string());
                if rank == 0 {
                    self.input.give_to(command)?;
                }
                Ok(())
            },
        );
        copy.state = State::Running(launch?);
        Ok(())
    }

    /// Decides what becomes of the copies that have ended. The nodes on the `silent` machines do not answer.
    pub fn judge(&mut self, silent: &BTreeSet<String>, is_limit_near: bool) -> Progress {
        let mut is_stopped = false;
        for rank in 0..self.copies.len() {
            let State::Ended(end) = self.copies[rank].state else { continue };
            if end.was_stopped && !self.site.has(&self.copies[rank].machine) {
                self.judge_one(rank, None, silent);
            } else if end.was_stopped && (is_limit_near || end.exit.is_some_and(|it| it.success())) {
                tracing::info!("Slurm has stopped copy {rank}");
                is_stopped = true;
            } else {
                self.judge_one(rank, end.exit, silent);
            }
        }
        match self.copies.iter().all(|it| matches!(it.state, State::Done)) {
            true => Progress::Done(self.failure.unwrap_or(0)),
            false if is_stopped => Progress::Stopped,
            false => Progress::Working,
        }
    }

    fn judge_one(&mut self, rank: usize, exit: Option<ExitStatus>, silent: &BTreeSet<String>) {
        let machine = self.copies[rank].machine.clone();
        // Slurm takes minutes to find that a machine is dead.
        let is_usable = self.site.has(&machine) && !silent.contains(&machine);
        let next = if is_usable { Some(machine.clone()) } else { self.emptiest_machine(silent) };
        let mut code = exit.map_or(1, code_of);
        let (mut what, next) = match exit.map(killer_of) {
            None if is_usable => ("has vanished".into(), next),
            None => ("has lost its machine".into(), next),
            Some(Some(signal)) => (format!("was killed by signal {signal}"), next),
            Some(None) if code != 0 && !is_usable && self.site.job.is_some() => {
                (format!("has exited with status {code} while its machine was out of reach"), next)
            }
            Some(None) => (format!("has exited with status {code}"), None),
        };
        let copy = &mut self.copies[rank];
        let mut next = next.filter(|_| copy.restarts < self.most_restarts);
        if rank == 0 {
            let mut input = self.input.take_back();
            if next.is_some() {
                input = input.and_then(|()| self.input.rewind());
            }
            if let Err(error) = input {
                what += &format!(" ({error:#})");
                code = code.max(1);
                next = None;
            }
        }
        let Some(next) = next else {
            if code != 0 {
                tracing::error!("copy {rank} on {machine} {what}, and is not started again");
                self.failure.get_or_insert(code as u8);
            }
            copy.state = State::Done;
            return;
        };
        let (restarts, most) = (copy.restarts + 1, self.most_restarts);
        tracing::warn!("copy {rank} on {machine} {what}; restart {restarts} of {most}, on {next}");
        self.replaced.push(copy.key.clone());
        let slot = if next == machine { copy.slot } else { self.free_slot(&next) };
        self.copies[rank] = Copy { machine: next, slot, restarts, key: String::new(), state: State::Due };
    }

    fn free_slot(&self, machine: &str) -> usize {
        let there = self.copies.iter().filter(|it| it.machine == machine && !matches!(it.state, State::Done));
        let taken = BTreeSet::from_iter(there.map(|it| it.slot));
        (0..taken.len()).find(|slot| !taken.contains(slot)).unwrap_or(taken.len())
    }

    fn emptiest_machine(&self, silent: &BTreeSet<String>) -> Option<String> {
        let alive = || self.copies.iter().filter(|it| matches!(it.state, State::Due | State::Running(_)));
        let load =
            |machine: &String| self.site.load(machine, alive().filter(|it| it.machine == *machine).count());
        self.site.machines().into_iter().min_by_key(|it| (silent.contains(it), load(it)))
    }

    /// Sends SIGTERM to those that run, and kills them after a while.
    pub fn stop(mut self, cluster: &mut Cluster) {
        let running = self.copies.into_iter().filter_map(|it| match it.state {
            State::Running(launch) => Some(launch.task),
            _ => None,
        });
        let tasks = Vec::from_iter(running);
        if !tasks.is_empty() {
            let _asking =
                self.site.ask_to_stop(KIND, &tasks).inspect_err(|error| tracing::warn!("{error:#}"));
            site::finish(tasks, GRACE, || cluster.tend());
        }
        let _ = self.input.take_back();
    }
}

/// The signal that has killed a copy, or the child of a copy that is a shell. A closed output is no reason for a restart.
fn killer_of(exit: ExitStatus) -> Option<i32> {
    match exit.code() {
        Some(code) => Some(code - SIGNALLED).filter(|it| USUAL_KILLERS.contains(it)),
        None => exit.signal().filter(|&it| it != SIGPIPE),
    }
}
