//! A run's nodes: one `holdfast node` on each machine, which runs all of that machine's.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsStr;
use std::fs::{self, File};
use std::io::{Read, Seek};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use holdfast_admin::local::{cluster_file_in, tail, tie_to_starter};
use holdfast_admin::{Answer, GroupState, PortBook, Status, Survey, Surveyor};
use holdfast_transport::ClusterFile;
use holdfast_wire::keys::KeyId;
use holdfast_wire::role::Role;
use rustix::process::Signal;

use super::disks::Marks;
use super::record::{Location, Saved};
use super::site::{self, Site, Task, nodes_kind};
use super::{closing, keys};
use crate::floors::{Floors, Trial};
use crate::folder::{OpenFolder, TICK, write_json};
use crate::options::own_path;
use crate::seal::Seal;

/// Each start is a step, and Slurm allows a job only so many. So the wait doubles, up to the longest.
const RESTART_AFTER: Duration = Duration::from_secs(2);
const LONGEST_RESTART_AFTER: Duration = Duration::from_secs(120);
const STOP_TIMEOUT: Duration = Duration::from_secs(10);
/// For this long the nodes must agree that they lack disks, since at first they may only not have met.
const VERDICT_TIME: Duration = Duration::from_secs(5);
const COMPLAINT_INTERVAL: Duration = Duration::from_secs(30);
/// They wait 10 s for their command.
const WORKERS_TIMEOUT: Duration = Duration::from_secs(15);
/// Ample for an election.
const LEADER_TIMEOUT: Duration = Duration::from_secs(20);
/// Well within the time for which `rotate --finish` waits.
const ROTATION_LOOK_INTERVAL: Duration = Duration::from_secs(1);
const MOST_MISSED_LOOKS: u32 = 4;
const LOG_LINES_SHOWN: usize = 5;
/// In a new cluster's folder, until just before the record names it.
pub const UNFINISHED_FILE: &str = "unfinished.json";
const FLOORS_FILE: &str = "floors.json";
/// Each link begins with the list of these, which only grows. So the next run founds a new cluster.
const MOST_REVOKED_KEYS: usize = 4_096;
/// A smaller space is saved as quickly into a single file.
const LEAST_BYTES_FOR_A_FOLDER: u64 = 64 << 20;

pub struct Cluster<'a> {
    site: &'a Site,
    pub location: Location,
    /// The run's folder, under its present name.
    pub dir: PathBuf,
    pub dir_handle: OpenFolder,
    /// Once programs may write, if the data is in that folder.
    seal: Option<Seal>,
    nodes_key: KeyId,
    revoked_keys: usize,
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
    /// How many looks in a row have found neither their step nor any of them.
    missed_looks: u32,
}

impl Machine {
    fn new(nodes: Option<Task>, restart_after: Duration) -> Machine {
        Machine { nodes, since: Instant::now(), restart_after, missed_looks: 0 }
    }
}

/// What has come of starting the nodes.
pub enum Start {
    Serving,
    /// It will not serve with the nodes that run.
    Lacking(Box<Status>),
}

impl<'a> Cluster<'a> {
    /// A node whose directory fails the `trial` does not start.
    pub fn start(
        site: &'a Site,
        dir: &Path,
        location: &Location,
        marks: &Marks,
        trial: Option<&Trial>,
    ) -> anyhow::Result<Cluster<'a>> {
        let folder = location.folder(dir);
        let file = ClusterFile::load(cluster_file_in(&folder))?;
        PortBook::of_user().note(&file.nodes());
        let surveyor = Surveyor::new(&file)?;
        let roles = Vec::from_iter((0..).take(file.nodes().len()).map(Role::Node));
        let granted = file.grant(&roles)?;
        granted.save(folder.join(keys::NODES_FILE))?;
        match trial {
            Some(trial) => write_json(&folder.join(FLOORS_FILE), trial)?,
            None => _ = fs::remove_file(folder.join(FLOORS_FILE)),
        }
        let names = BTreeSet::from_iter(file.nodes().iter().map(|node| node.machine().to_owned()));
        let (marks, machines) = (marks.clone(), BTreeMap::new());
        let mut cluster = Cluster {
            site,
            location: location.clone(),
            dir: dir.into(),
            dir_handle: OpenFolder::open(dir)?,
            seal: None,
            nodes_key: granted.keys()[0].id,
            revoked_keys: 0,
            marks,
            file,
            file_read_at: Instant::now(),
            surveyor,
            machines,
            most_used_bytes: 0,
        };
        for name in names.into_iter().filter(|name| site.has(name)) {
            let nodes = Some(cluster.start_nodes(&name)?);
            cluster.machines.insert(name, Machine::new(nodes, RESTART_AFTER));
        }
        Ok(cluster)
    }

    fn start_nodes(&self, machine: &str) -> anyhow::Result<Task> {
        let path = self.log(machine);
        let log = File::options().create(true).append(true).open(&path);
        let log = log.with_context(|| format!("cannot write {}", path.display()))?;
        let data = self.location.data(&self.dir);
        // By this path, they find their files after a rename too. A restart of all would wait for any machine that is lost.
        let folder = Path::new("/proc/self/cwd");
        let (mut command, data) = match self.location.disks {
            Some(_) => (self.marks.claim(self.site, machine, &data, "sh"), data.as_path()),
            None => (self.site.command(machine, &nodes_kind(machine), "sh"), folder),
        };
        command.args(["-ec", r#"cd "$1"; shift; exec "$@""#, "holdfast"]).arg(self.folder()).arg(own_path()?);
        command.arg("node").arg("--cluster").arg(folder.join(keys::NODES_FILE)).arg("--dir").arg(data);
        command.arg("--keep-running").arg("--floors").arg(folder.join(FLOORS_FILE));
        command.args(self.site.job.as_ref().map(|_| "--ignore-term"));
        // The machines' clocks may be days apart.
        command.args(self.folder().join(UNFINISHED_FILE).exists().then_some("--first-start"));
        // The markers are in the cluster's folder, and none is to outlast that in the user's home.
        command.env("XDG_STATE_HOME", "/dev/null");
        self.site.spawn(command.stdout(log.try_clone()?).stderr(log))
    }

    fn log(&self, machine: &str) -> PathBuf {
        self.folder().join(format!("{machine}.log"))
    }

    pub fn folder(&self) -> PathBuf {
        self.location.folder(&self.dir)
    }

    /// Shuts out the last run's copies, which may live on on a machine that was cut off, and then lets programs in.
    pub fn open(&mut self) -> anyhow::Result<()> {
        // It needs renewing only if the data is in that folder.
        self.seal = Some(Seal::new(&self.dir)?).filter(|_| self.location.disks.is_none());
        let _ = fs::remove_file(self.folder().join(FLOORS_FILE));
        self.await_root()?;
        let earlier = keys::copies_files(&self.folder())?;
        if !earlier.is_empty() {
            self.revoked_keys = keys::revoke(&mut self.surveyor, &earlier)?;
        }
        closing::open(&self.file)
    }

    /// Grants a key for one start of one copy. Returns the name of its file in the cluster's folder.
    pub fn admit(&self, rank: usize, restarts: u32) -> anyhow::Result<String> {
        let name = format!("{}{rank}-{restarts}-{}.toml", keys::COPY_PREFIX, self.marks.own);
        self.file.grant(&[Role::Program])?.save(self.folder().join(&name))?;
        Ok(name)
    }

    /// Revokes what [`Cluster::admit`] has granted.
    pub fn shut_out(&mut self, names: &[String]) -> anyhow::Result<()> {
        let files = Vec::from_iter(names.iter().map(|name| self.folder().join(name)));
        self.revoked_keys = keys::revoke(&mut self.surveyor, &files)?;
        Ok(())
    }

    /// Only the nodes that this run has started have its key. The operator may have added others, on other machines.
    fn check_nodes_are_ours(&mut self) -> anyhow::Result<()> {
        let nodes = self.file.nodes();
        for (node, report) in self.surveyor.survey_keys()?.reports {
            let is_here = nodes.get(node as usize).is_some_and(|it| self.site.has(it.machine()));
            ensure!(!is_here || report.own.id == self.nodes_key, running_already(&self.dir));
        }
        Ok(())
    }

    fn stop_nodes(&mut self) {
        let tasks = Vec::from_iter(self.machines.values_mut().filter_map(|it| it.nodes.take()));
        tasks.iter().for_each(|task| task.signal(Signal::TERM));
        site::finish(tasks, STOP_TIMEOUT, || {});
    }

    /// Once a rotation has begun, gives the nodes, the programs and this process new keys.
    fn follow_rotation(&mut self) -> anyhow::Result<()> {
        if self.file_read_at.elapsed() < ROTATION_LOOK_INTERVAL {
            return Ok(());
        }
        self.file_read_at = Instant::now();
        let file = ClusterFile::load(cluster_file_in(&self.folder()))?;
        if file.keys()[0].authority == self.file.keys()[0].authority {
            return Ok(());
        }
        keys::renew(&file, &self.folder())?;
        (self.surveyor, self.file) = (Surveyor::new(&file)?, file);
        tracing::info!("granted the nodes and the program new keys");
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

    /// Starts again the nodes that have ended, on the machines that the site still has. Also follows a rename and a rotation.
    pub fn tend(&mut self) {
        self.dir_handle.follow(&mut self.dir);
        if let Some(seal) = &mut self.seal {
            seal.tend();
        }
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
        self.machines.insert(name, Machine::new(nodes, restart_after));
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
                self.check_nodes_are_ours()?;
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
                tracing::info!("waiting for the nodes, whose logs are in {}", self.folder().display());
                complain_at += COMPLAINT_INTERVAL;
            }
            thread::sleep(TICK);
        }
    }

    /// Ends each `srun` that has outlasted its nodes and its place among the `steps`, so that they are started again.
    /// Returns the machines from which nothing comes, not even a refusal.
    pub fn look_at_machines(&mut self, steps: &[String]) -> BTreeSet<String> {
        let survey = self.surveyor.survey();
        let mut unreachable = BTreeSet::new();
        for (name, machine) in &mut self.machines {
            let nodes = survey.view.nodes.iter().zip(&survey.answers);
            let answers = Vec::from_iter(nodes.filter(|(node, _)| node.machine() == name).map(|(_, it)| it));
            let is_missed = !steps.contains(&nodes_kind(name))
                && !answers.iter().any(|it| matches!(it, Answer::Status(_)));
            machine.missed_looks = if is_missed { machine.missed_looks + 1 } else { 0 };
            if let Some(task) = machine.nodes.as_ref().filter(|_| machine.missed_looks > MOST_MISSED_LOOKS) {
                task.signal(Signal::KILL);
            }
            if answers.iter().all(|it| matches!(it, Answer::Silent | Answer::Unresolved(_))) {
                unreachable.insert(name.clone());
            }
        }
        unreachable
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

    /// How far the nodes' logs have got. None if some group stays without a leader.
    pub fn floors(&mut self) -> Option<Floors> {
        let began = Instant::now();
        loop {
            let survey = self.surveyor.survey();
            let floors = Floors::of(&survey, &Status::new(&self.file.layout, &survey));
            if floors.is_some() || began.elapsed() > LEADER_TIMEOUT {
                return floors;
            }
            thread::sleep(TICK);
        }
    }

    /// Closes the cluster to writers, and takes a backup. A small space's is a single file in any case.
    pub fn back_up(&mut self, path: &Path, may_be_folder: bool) -> anyhow::Result<Saved> {
        self.await_root()?;
        closing::close(&self.file)?;
        let kind =
            if may_be_folder && self.used_bytes() >= LEAST_BYTES_FOR_A_FOLDER { "--to" } else { "--out" };
        self.command(&["backup".as_ref(), kind.as_ref(), path.as_ref()], &AtomicBool::new(false))?;
        let survey = self.surveyor.survey();
        let status = Status::new(&self.file.layout, &survey);
        let floors = Floors::of(&survey, &status).filter(|_| self.revoked_keys <= MOST_REVOKED_KEYS);
        Ok(Saved { floors, space_bytes: status.space_bytes })
    }

    /// The workers of a backup that has failed may still be writing. A reader is waited for in vain.
    pub fn await_workers(&mut self) {
        let began = Instant::now();
        while !self.surveyor.survey().view.computes.is_empty() && began.elapsed() < WORKERS_TIMEOUT {
            self.tend();
            thread::sleep(TICK);
        }
    }

    /// Starts the nodes that have ended, with no further wait.
    fn revive(&mut self) {
        self.tend();
        self.machines.values_mut().for_each(|it| it.restart_after = Duration::ZERO);
        (0..self.machines.len()).for_each(|_| self.tend());
        self.machines.values_mut().for_each(|it| it.restart_after = RESTART_AFTER);
    }

    fn await_root(&mut self) -> anyhow::Result<()> {
        self.revive();
        let began = Instant::now();
        loop {
            let status = Status::new(&self.file.layout, &self.surveyor.survey());
            if status.root.leader.is_some() {
                return Ok(());
            }
            ensure!(began.elapsed() < LEADER_TIMEOUT, "{}", status.verdict());
            thread::sleep(TICK);
            self.tend();
        }
    }

    /// Runs `holdfast WORDS` as this cluster's operator, and tends the nodes meanwhile.
    pub fn command(&mut self, words: &[&OsStr], stop: &AtomicBool) -> anyhow::Result<()> {
        let mut errors = tempfile::tempfile_in(self.folder())?;
        let mut command = Command::new(own_path()?);
        command.args(words).arg("--cluster").arg(cluster_file_in(&self.folder()));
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
        self.stop_nodes();
    }
}

pub fn running_already(dir: &Path) -> String {
    format!(
        "the nodes of {} are running already, in another job or from a copy of the folder. Stop them first",
        dir.display()
    )
}

fn silent_machines(survey: &Survey) -> BTreeSet<String> {
    let silent = survey.view.node_ids().filter(|&node| survey.status_of(node).is_none());
    silent.map(|node| survey.view.nodes[node as usize].machine().to_owned()).collect()
}
