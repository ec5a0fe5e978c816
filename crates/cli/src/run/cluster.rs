//! A run's nodes: one `holdfast node` on each machine, which runs all of that machine's.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsStr;
use std::fs::File;
use std::io::{Read, Seek};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use holdfast_admin::local::{cluster_file_in, tail, tie_to_starter};
use holdfast_admin::{GroupState, Status, Survey, Surveyor};
use holdfast_transport::ClusterFile;
use holdfast_wire::keys::KeyId;
use holdfast_wire::role::Role;
use holdfast_wire::{Epoch, Peer, Term};
use rustix::process::Signal;

use super::disks::Marks;
use super::record::Location;
use super::site::{self, Site, Task};
use crate::folder::TICK;
use crate::options::own_path;

/// Each start is a step, and Slurm allows a job only so many. So the wait doubles, up to the longest.
const RESTART_AFTER: Duration = Duration::from_secs(2);
const LONGEST_RESTART_AFTER: Duration = Duration::from_secs(120);
const STOP_TIMEOUT: Duration = Duration::from_secs(10);
/// For this long the nodes must agree that they lack disks, since at first they may only not have met.
const VERDICT_TIME: Duration = Duration::from_secs(5);
const COMPLAINT_INTERVAL: Duration = Duration::from_secs(30);
/// Ample for the root to fence a program that was killed, even across an election.
const FENCE_TIMEOUT: Duration = Duration::from_secs(20);
/// Well within the time for which `rotate --finish` waits.
const ROTATION_LOOK_INTERVAL: Duration = Duration::from_secs(1);
const LOG_LINES_SHOWN: usize = 5;
const NODES_FILE: &str = "nodes.toml";
const PROGRAM_FILE: &str = "program.toml";

pub struct Cluster<'a> {
    site: &'a Site,
    pub location: Location,
    folder: PathBuf,
    data: PathBuf,
    marks: Marks,
    file: ClusterFile,
    file_read_at: Instant,
    surveyor: Surveyor,
    /// Those of the cluster's that the site has.
    machines: BTreeMap<String, Machine>,
    most_used_bytes: u64,
}

struct Machine {
    nodes: Option<Task>,
    /// When they last started or ended.
    since: Instant,
    restart_after: Duration,
}

/// The programs that may write just now, and the traces of those that have gone.
struct Writers {
    names: BTreeSet<String>,
    next_epoch: Epoch,
    /// Each home's, which it counts afresh in each term.
    commits: Vec<(Term, u64)>,
}

/// What has come of starting the nodes.
pub enum Start {
    Serving,
    /// It will not serve with the nodes that run.
    Lacking(Box<Status>),
}

impl<'a> Cluster<'a> {
    pub fn start(
        site: &'a Site,
        dir: &Path,
        location: &Location,
        marks: &Marks,
    ) -> anyhow::Result<Cluster<'a>> {
        let folder = location.folder(dir);
        let file = ClusterFile::load(cluster_file_in(&folder))?;
        let surveyor = Surveyor::new(&file)?;
        let roles = Vec::from_iter((0..).take(file.nodes().len()).map(Role::Node));
        file.grant(&roles)?.save(folder.join(NODES_FILE))?;
        let names = BTreeSet::from_iter(file.nodes().iter().map(|node| node.machine().to_owned()));
        let (location, data) = (location.clone(), location.data(dir));
        let (marks, machines) = (marks.clone(), BTreeMap::new());
        let mut cluster = Cluster {
            site,
            location,
            folder,
            data,
            marks,
            file,
            file_read_at: Instant::now(),
            surveyor,
            machines,
            most_used_bytes: 0,
        };
        for name in names.into_iter().filter(|name| site.has(name)) {
            let nodes = Some(cluster.start_nodes(&name)?);
            cluster
                .machines
                .insert(name, Machine { nodes, since: Instant::now(), restart_after: RESTART_AFTER });
        }
        Ok(cluster)
    }

    fn start_nodes(&self, machine: &str) -> anyhow::Result<Task> {
        let path = self.log(machine);
        let log = File::options().create(true).append(true).open(&path);
        let log = log.with_context(|| format!("cannot write {}", path.display()))?;
        let mut command = match self.location.disks {
            Some(_) => self.marks.claim(self.site, machine, &self.data, own_path()?),
            None => self.site.command(machine, "nodes", own_path()?),
        };
        command.arg("node").arg("--cluster").arg(self.folder.join(NODES_FILE)).arg("--dir").arg(&self.data);
        // The markers are in the cluster's folder, and none is to outlast that in the user's home.
        command.env("XDG_STATE_HOME", "/dev/null");
        self.site.spawn(command.stdout(log.try_clone()?).stderr(log))
    }

    fn log(&self, machine: &str) -> PathBuf {
        self.folder.join(format!("{machine}.log"))
    }

    /// The file that the copies attach to.
    pub fn program_file(&self) -> PathBuf {
        self.folder.join(PROGRAM_FILE)
    }

    /// Grants this run's programs their key. The last run's may live on, on a machine that was cut off.
    pub fn admit_programs(&mut self) -> anyhow::Result<()> {
        if self.program_file().exists() {
            self.revoke_programs()?;
        }
        Ok(self.file.grant(&[Role::Program])?.save(self.program_file())?)
    }

    /// Once a rotation has begun, gives the nodes, the programs and this process new keys.
    fn follow_rotation(&mut self) -> anyhow::Result<()> {
        if self.file_read_at.elapsed() < ROTATION_LOOK_INTERVAL {
            return Ok(());
        }
        self.file_read_at = Instant::now();
        let file = ClusterFile::load(cluster_file_in(&self.folder))?;
        if file.keys()[0].authority == self.file.keys()[0].authority {
            return Ok(());
        }
        for path in [self.folder.join(NODES_FILE), self.program_file()].into_iter().filter(|it| it.exists()) {
            file.renew(&ClusterFile::load(&path)?)?.save(&path)?;
        }
        (self.surveyor, self.file) = (Surveyor::new(&file)?, file);
        tracing::info!("granted the nodes and the program new keys");
        Ok(())
    }

    fn revoke_programs(&mut self) -> anyhow::Result<()> {
        let ids = self.program_keys()?;
        crate::keys::withdraw(&mut self.surveyor, &ids)
    }

    fn program_keys(&self) -> anyhow::Result<BTreeSet<KeyId>> {
        Ok(ClusterFile::load(self.program_file())?.keys().iter().map(|key| key.id).collect())
    }

    /// Fails if the disks are older than the last run's backup. That run revoked its programs' key first, so current disks say so.
    pub fn check_not_put_back(&mut self) -> anyhow::Result<()> {
        let ids = self.program_keys()?;
        let is_known = self.surveyor.survey_keys()?.reports.values().any(|it| it.saved.is_superset(&ids));
        ensure!(is_known, "they are older than its backup");
        Ok(())
    }

    /// Returns the machines whose nodes have ended since the last call.
    fn reap(&mut self) -> Vec<String> {
        let mut ended = Vec::new();
        for (name, machine) in &mut self.machines {
            if machine.nodes.take_if(|task| task.exit().is_some()).is_some() {
                if machine.since.elapsed() > LONGEST_RESTART_AFTER {
                    machine.restart_after = RESTART_AFTER;
                }
                machine.since = Instant::now();
                ended.push(name.clone());
            }
        }
        ended
    }

    /// Starts again the nodes that have ended, on the machines that the site still has. Also follows a rotation.
    pub fn tend(&mut self) {
        if let Err(error) = self.follow_rotation() {
            tracing::warn!("keeping the keys in use: {error:#}");
        }
        for name in self.reap() {
            tracing::warn!("the nodes on {name} have ended; their log is {}", self.log(&name).display());
        }
        let is_due = |it: &Machine| it.nodes.is_none() && it.since.elapsed() >= it.restart_after;
        let due = self.machines.iter().find(|(_, it)| is_due(it));
        let Some((name, waited)) = due.map(|(name, it)| (name.clone(), it.restart_after)) else { return };
        self.site.refresh();
        if !self.site.has(&name) {
            tracing::warn!("the job has lost {name}, and goes on without it");
            self.machines.remove(&name);
            return;
        }
        tracing::info!("starting the nodes on {name} again");
        let nodes = self.start_nodes(&name).inspect_err(|error| tracing::error!("{error:#}")).ok();
        let restart_after = LONGEST_RESTART_AFTER.min(2 * waited);
        self.machines.insert(name, Machine { nodes, since: Instant::now(), restart_after });
    }

    /// Waits until every group has a leader, and if the cluster `is_new`, until it is healthy, as a restore demands.
    pub fn wait(&mut self, is_new: bool, timeout: Duration, stop: &AtomicBool) -> anyhow::Result<Start> {
        let began = Instant::now();
        let mut complain_at = began + COMPLAINT_INTERVAL;
        let mut hopeful_at = began;
        loop {
            ensure!(!stop.load(Ordering::Relaxed), "stopped before the cluster was up");
            for name in self.reap() {
                tracing::warn!(
                    "the nodes on {name} have ended:\n{}",
                    tail(&self.log(&name), LOG_LINES_SHOWN)
                );
            }
            let survey = self.surveyor.survey();
            let status = Status::new(&self.file.layout, &survey);
            let serves = status.groups().all(|(_, group)| group.state >= GroupState::Degraded);
            if status.healthy || serves && !is_new {
                return Ok(Start::Serving);
            }
            let runs = |name: &String| self.machines.get(name).is_some_and(|it| it.nodes.is_some());
            let silent = silent_machines(&survey);
            let is_starting = silent.iter().any(runs);
            let lacks_disks = !silent.is_empty()
                || !is_new && (status.emptied || !status.awaited.is_empty())
                || status.groups().any(|(_, group)| group.state <= GroupState::Lost);
            if is_starting || !lacks_disks {
                hopeful_at = Instant::now();
            }
            let is_hopeless = hopeful_at.elapsed() > VERDICT_TIME || !self.machines.keys().any(runs);
            if is_hopeless || began.elapsed() > timeout {
                return Ok(Start::Lacking(status.into()));
            }
            if Instant::now() >= complain_at {
                tracing::info!("waiting for the nodes, whose logs are in {}", self.folder.display());
                complain_at += COMPLAINT_INTERVAL;
            }
            thread::sleep(TICK);
        }
    }

    /// The machines on which some node does not answer.
    pub fn silent_machines(&mut self) -> BTreeSet<String> {
        silent_machines(&self.surveyor.survey())
    }

    /// The most that was seen, since a home without a leader may show nothing.
    pub fn used_bytes(&mut self) -> u64 {
        let used_bytes = Status::new(&self.file.layout, &self.surveyor.survey()).used_bytes;
        self.most_used_bytes = self.most_used_bytes.max(used_bytes);
        self.most_used_bytes
    }

    /// Shuts the programs out, and takes a backup. Returns the names of any that may have written since, with other keys.
    pub fn back_up(&mut self, path: &Path) -> anyhow::Result<BTreeSet<String>> {
        self.revive();
        self.revoke_programs()?;
        let before = self.writers_after(FENCE_TIMEOUT)?;
        // With a node's key it only reads, and so is not taken for one of them.
        let words = ["backup".as_ref(), "--out".as_ref(), path.as_ref()];
        self.command_with(&self.folder.join(NODES_FILE), &words, &AtomicBool::new(false))?;
        let after = self.writers_after(Duration::ZERO)?;
        let names = &before.names | &after.names;
        // The backup took one epoch itself.
        let has_missed_one = after.next_epoch > before.next_epoch + 1 && after.commits != before.commits;
        ensure!(!has_missed_one || !names.is_empty(), "another program has committed meanwhile");
        Ok(names)
    }

    /// Starts the nodes that have ended, with no further wait.
    fn revive(&mut self) {
        self.tend();
        self.machines.values_mut().for_each(|it| it.restart_after = Duration::ZERO);
        (0..self.machines.len()).for_each(|_| self.tend());
        self.machines.values_mut().for_each(|it| it.restart_after = RESTART_AFTER);
    }

    /// The programs that may write, and have not gone within the `patience`.
    fn writers_after(&mut self, patience: Duration) -> anyhow::Result<Writers> {
        let began = Instant::now();
        loop {
            self.tend();
            let survey = self.surveyor.survey();
            let status = Status::new(&self.file.layout, &survey);
            let writers =
                survey.view.computes.values().filter(|it| Peer::Compute(it.peer).role() != Role::ReadOnly);
            let names = BTreeSet::from_iter(writers.map(|it| it.name.clone()));
            if status.root.leader.is_none() {
                ensure!(began.elapsed() < FENCE_TIMEOUT, "{}", status.verdict());
            } else if names.is_empty() || began.elapsed() >= patience {
                let commits = status.homes.iter().map(|it| (it.term, it.commits)).collect();
                return Ok(Writers { names, next_epoch: survey.view.next_epoch, commits });
            }
            thread::sleep(TICK);
        }
    }

    /// Runs `holdfast WORDS` as this cluster's operator, and tends the nodes meanwhile.
    pub fn command(&mut self, words: &[&OsStr], stop: &AtomicBool) -> anyhow::Result<()> {
        self.command_with(&cluster_file_in(&self.folder), words, stop)
    }

    fn command_with(&mut self, file: &Path, words: &[&OsStr], stop: &AtomicBool) -> anyhow::Result<()> {
        let mut errors = tempfile::tempfile_in(&self.folder)?;
        let mut command = Command::new(own_path()?);
        command.args(words).arg("--cluster").arg(file);
        let mut task =
            Task::spawn(tie_to_starter(&mut command).stdout(Stdio::null()).stderr(errors.try_clone()?))?;
        let name = words[0].display();
        loop {
            match task.exit() {
                Some(exit) if exit.success() => return Ok(()),
                Some(exit) => {
                    let mut why = String::new();
                    errors.rewind()?;
                    errors.read_to_string(&mut why)?;
                    bail!("`holdfast {name}` failed ({exit}): {}", why.trim().trim_start_matches("error: "));
                }
                None => ensure!(!stop.load(Ordering::Relaxed), "stopped during the {name}"),
            }
            self.tend();
            thread::sleep(TICK);
        }
    }
}

impl Drop for Cluster<'_> {
    fn drop(&mut self) {
        let tasks = Vec::from_iter(self.machines.values_mut().filter_map(|it| it.nodes.take()));
        tasks.iter().for_each(|task| task.signal(Signal::TERM));
        site::finish(tasks, STOP_TIMEOUT, || {});
    }
}

fn silent_machines(survey: &Survey) -> BTreeSet<String> {
    let silent = survey.view.node_ids().filter(|&node| survey.status_of(node).is_none());
    silent.map(|node| survey.view.nodes[node as usize].machine().to_owned()).collect()
}
