//! Dealing jobs out to the nodes' workers, and seeing them done whichever nodes fail.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use holdfast_wire::NodeId;
use holdfast_wire::incumbents::Incumbents;
use holdfast_wire::message::decode;

use super::jobs::{Job, Order, Outcome, Report, State, Task, to_bytes};
use super::leftovers;
use super::part::Part;
use crate::backup::{BackupError, Progress, TIMEOUT};

const JOBS_PER_NODE: usize = 4;
const ASK_INTERVAL: Duration = Duration::from_millis(15);
const ASK_INTERVAL_PER_NODE: Duration = Duration::from_micros(500);
/// A node that is silent for so long loses its jobs. It gets others once it answers.
const SILENCE: Duration = Duration::from_secs(5);
/// One whose job stands still for so long while another node is free or at work gets no more: its mount may hang. A worker that cannot
/// reach the cluster says so sooner.
const STANDSTILL: Duration = Duration::from_secs(90);
const AT_WORK: Duration = Duration::from_secs(30);
/// If no job at all moves, it is the folder that hangs.
const STANDSTILL_OF_ALL: Duration = Duration::from_secs(300);
/// A limit on writes gains nothing while no job moves.
const LIMIT_PATIENCE: Duration = Duration::from_secs(10);
/// A node gets no more jobs once its workers have died so often over one.
const MOST_DEATHS: u32 = 5;
/// A longer step is taken for a pause of this process.
const LONGEST_STEP: Duration = Duration::from_millis(500);
const MUSTER_INTERVAL: Duration = Duration::from_millis(100);
const FAREWELL: Duration = Duration::from_secs(1);

/// The way to the nodes, with the operator's key.
pub trait Nodes {
    /// Asks them how they are.
    fn roster(&mut self) -> Roster;

    /// Sends each its order, and the limit on writes. Returns the reports that arrive within `wait`.
    fn exchange(
        &mut self,
        orders: Vec<(NodeId, Vec<u8>)>,
        write_bytes_per_s: Option<u64>,
        wait: Duration,
    ) -> Vec<(NodeId, Vec<u8>)>;

    /// Tells the user of a trouble that does not stop the work.
    fn warn(&mut self, text: &str);
}

/// The nodes at one moment.
pub struct Roster {
    /// All that are not removed, and whether each has answered.
    pub nodes: Vec<(NodeId, bool)>,
    /// By home.
    pub leaders: Vec<Option<NodeId>>,
    /// The version of the view that has the operator's last order.
    pub ordered_at: u64,
    /// Who votes in each group.
    pub incumbents: Incumbents,
}

pub struct Crew<'a> {
    nodes: &'a mut dyn Nodes,
    session: u64,
    /// With no link in it.
    folder: PathBuf,
    /// As the user named it, if that differs. It is the second choice: a link may exist only on this machine, or its target may.
    alias: Option<PathBuf>,
    by_alias: BTreeSet<NodeId>,
    pub grant: Option<Vec<u8>>,
    /// For each home.
    pub write_bytes_per_s: Option<u64>,
    /// It does not count this process's pauses.
    now: Duration,
    /// When any job last moved.
    moved_at: Duration,
    /// Until when each node counts as present.
    present_until: BTreeMap<NodeId, Duration>,
    /// Why these get no more jobs.
    unable: BTreeMap<NodeId, String>,
    leaders: Vec<Option<NodeId>>,
    last_number: u64,
}

struct Assignment {
    node: NodeId,
    number: u64,
    moved_at: Duration,
    is_by_alias: bool,
}

struct Entry {
    job: Job,
    assignment: Option<Assignment>,
    progress: Option<(u64, u64)>,
    outcome: Option<Outcome>,
    deaths: BTreeMap<NodeId, u32>,
}

impl Entry {
    /// Takes the job from its node. What that has written would keep the room from the next.
    fn withdraw(&mut self, folder: &Path) {
        (self.assignment, self.progress) = (None, None);
        if let Task::Copy(pass) = self.job.task {
            let prefix = Part::prefix_of(self.job.stripe);
            _ = leftovers::delete_strays(folder, pass.shelf, &prefix, self.job.parts.iter());
        }
    }
}

impl<'a> Crew<'a> {
    pub fn new(nodes: &'a mut dyn Nodes, folder: &Path, as_given: &Path) -> Crew<'a> {
        Crew {
            nodes,
            session: crate::chance::unshared(),
            folder: folder.into(),
            alias: std::path::absolute(as_given).ok().filter(|it| it != folder),
            by_alias: BTreeSet::new(),
            grant: None,
            write_bytes_per_s: None,
            now: Duration::ZERO,
            moved_at: Duration::ZERO,
            present_until: BTreeMap::new(),
            unable: BTreeMap::new(),
            leaders: Vec::new(),
            last_number: 0,
        }
    }

    /// Call before each [`Crew::run`].
    pub fn muster(&mut self) -> Roster {
        let roster = self.nodes.roster();
        for &(node, has_answered) in &roster.nodes {
            let until = self.present_until.entry(node).or_insert(self.now + SILENCE);
            if !has_answered {
                *until = Duration::ZERO;
            }
        }
        self.leaders.clone_from(&roster.leaders);
        roster
    }

    /// The same, but waits until the roster shows every group's voters.
    pub fn muster_groups(&mut self, homes: u32) -> Result<Roster, BackupError> {
        let mut waited = Duration::ZERO;
        loop {
            let (began, roster) = (Instant::now(), self.muster());
            let Some(group) = roster.incumbents.first_unknown(homes) else { return Ok(roster) };
            if waited > TIMEOUT {
                return Err(BackupError::Folder(format!(
                    "for {TIMEOUT:?}, most nodes of {group} have been down, waiting to recover, or out of this machine's reach. See `holdfast status`"
                )));
            }
            std::thread::sleep(MUSTER_INTERVAL);
            waited += began.elapsed().min(SILENCE);
        }
    }

    /// Returns the jobs' outcomes, in their order.
    pub fn run(
        &mut self,
        jobs: impl Iterator<Item = Job>,
        progress: Progress<'_>,
    ) -> Result<Vec<Outcome>, BackupError> {
        let mut entries = Vec::from_iter(jobs.map(|job| Entry {
            job,
            assignment: None,
            progress: None,
            outcome: None,
            deaths: BTreeMap::new(),
        }));
        self.moved_at = self.now;
        let mut staffed_at = self.now;
        while entries.iter().any(|it| it.outcome.is_none()) {
            self.withdraw(&mut entries);
            self.assign(&mut entries);
            if entries.iter().any(|it| it.assignment.is_some()) {
                staffed_at = self.now;
            } else if self.unable.len() == self.present_until.len() || self.now > staffed_at + TIMEOUT {
                return Err(self.give_up());
            }
            if self.now > self.moved_at + STANDSTILL_OF_ALL {
                return Err(BackupError::Folder(format!(
                    "no node has read or written anything in {} for {STANDSTILL_OF_ALL:?}. Its file server may hang",
                    self.folder.display()
                )));
            }
            let jobs_of = |node| {
                let assigned = entries.iter().filter_map(|it| Some((it.assignment.as_ref()?, &it.job)));
                Some(
                    assigned
                        .filter(|(to, _)| to.node == node)
                        .map(|(to, job)| (to.number, job.clone()))
                        .collect(),
                )
            };
            let barred = self.unable.len();
            for (node, report) in self.ask(jobs_of) {
                for (number, state) in report.jobs.into_iter().flatten() {
                    let is_meant =
                        |it: &&mut Entry| it.assignment.as_ref().is_some_and(|it| it.number == number);
                    if let Some(entry) = entries.iter_mut().find(is_meant) {
                        self.take_state(node, entry, state)?;
                    }
                }
            }
            // If a home is lost, no other node would do better.
            if self.unable.len() > barred {
                self.muster_groups(self.leaders.len() as u32)?;
            }
            // The jobs that have not begun are taken to be like the others.
            let known =
                Vec::from_iter(entries.iter().filter_map(|it| it.progress).filter(|&(_, all)| all > 0));
            let [done, all] = [known.iter().map(|it| it.0).sum(), known.iter().map(|it| it.1).sum::<u64>()];
            let unknown = entries
                .iter()
                .filter(|it| it.outcome.is_none())
                .filter(|it| it.progress.is_none_or(|it| it.1 == 0));
            progress(done, all + all / known.len().max(1) as u64 * unknown.count() as u64);
        }
        Ok(entries.into_iter().filter_map(|it| it.outcome).collect())
    }

    /// Tells the user why. The nodes may do better with other jobs.
    pub fn start_over(&mut self, why: &str) {
        self.nodes.warn(why);
        self.unable.clear();
    }

    fn is_available(&self, node: NodeId) -> bool {
        self.present_until.get(&node).is_some_and(|&until| self.now < until)
            && !self.unable.contains_key(&node)
    }

    fn withdraw(&mut self, entries: &mut [Entry]) {
        let assignments = || entries.iter().filter_map(|it| it.assignment.as_ref());
        for stuck in assignments().filter(|it| self.now > it.moved_at + STANDSTILL).collect::<Vec<_>>() {
            let does_better = |&node: &NodeId| {
                let moved_at = assignments().filter(|it| it.node == node).map(|it| it.moved_at).max();
                node != stuck.node
                    && self.is_available(node)
                    && moved_at.is_none_or(|at| self.now < at + AT_WORK)
            };
            if self.present_until.keys().any(does_better) {
                self.bar(stuck.node, format!("its work has stood still for {STANDSTILL:?}"));
            }
        }
        for entry in entries {
            if entry.assignment.as_ref().is_some_and(|it| !self.is_available(it.node)) {
                entry.withdraw(&self.folder);
            }
        }
    }

    /// A stripe goes to the leader of its home, whose worker needs no network for it.
    fn assign(&mut self, entries: &mut [Entry]) {
        let available = self.present_until.keys().filter(|&&node| self.is_available(node));
        let mut loads = BTreeMap::from_iter(available.map(|&node| (node, 0)));
        for assignment in entries.iter().filter_map(|it| it.assignment.as_ref()) {
            loads.entry(assignment.node).and_modify(|load| *load += 1);
        }
        for entry in entries.iter_mut().filter(|it| it.assignment.is_none() && it.outcome.is_none()) {
            let leader = self.leaders.get(entry.job.stripe as usize).copied().flatten();
            let idlest = loads.iter().min_by_key(|&(_, load)| load).map(|(&node, _)| node);
            let has_room = |node: &NodeId| loads.get(node).is_some_and(|&load| load < JOBS_PER_NODE);
            let Some(node) = leader.filter(has_room).or(idlest.filter(has_room)) else { return };
            loads.entry(node).and_modify(|load| *load += 1);
            self.last_number += 1;
            let is_by_alias = self.by_alias.contains(&node);
            entry.assignment =
                Some(Assignment { node, number: self.last_number, moved_at: self.now, is_by_alias });
        }
    }

    fn ask(&mut self, jobs_of: impl Fn(NodeId) -> Option<Vec<(u64, Job)>>) -> Vec<(NodeId, Report)> {
        let order = |node| Order {
            session: self.session,
            folder: self
                .alias
                .as_ref()
                .filter(|_| self.by_alias.contains(&node))
                .unwrap_or(&self.folder)
                .into(),
            grant: self.grant.clone(),
            jobs: jobs_of(node),
        };
        let orders = Vec::from_iter(self.present_until.keys().map(|&node| (node, to_bytes(&order(node)))));
        let (began, wait) = (Instant::now(), ASK_INTERVAL + ASK_INTERVAL_PER_NODE * orders.len() as u32);
        let limit = self
            .write_bytes_per_s
            .map(|it| if self.now < self.moved_at + LIMIT_PATIENCE { it } else { u64::MAX });
        let reports = self.nodes.exchange(orders, limit, wait);
        self.now += began.elapsed().max(wait).min(LONGEST_STEP);
        let reports =
            reports.iter().filter_map(|(node, bytes)| Some((*node, decode::<Report>(bytes).ok()?.0)));
        let reports = Vec::from_iter(reports.filter(|(_, report)| report.session == self.session));
        self.present_until.extend(reports.iter().map(|&(node, _)| (node, self.now + SILENCE)));
        reports
    }

    fn take_state(&mut self, node: NodeId, entry: &mut Entry, state: State) -> Result<(), BackupError> {
        let Some(assignment) = &mut entry.assignment else { return Ok(()) };
        match state {
            // A new worker has begun the job again.
            State::Running { done, all } if Some((done, all)) < entry.progress => {
                entry.withdraw(&self.folder);
                let deaths = entry.deaths.entry(node).or_default();
                *deaths += 1;
                if *deaths >= MOST_DEATHS {
                    self.bar(node, "its worker keeps dying. See its log, and its machine's memory".into());
                }
            }
            State::Running { done, all } => {
                if entry.progress.replace((done, all)).unwrap_or_default() != (done, all) {
                    (assignment.moved_at, self.moved_at) = (self.now, self.now);
                }
            }
            State::Done(outcome) => {
                entry.progress = entry.progress.map(|(_, all)| (all, all));
                entry.assignment = None;
                entry.outcome = Some(outcome);
                self.moved_at = self.now;
            }
            State::Unable(_) if self.alias.is_some() && !assignment.is_by_alias => {
                self.by_alias.insert(node);
                entry.withdraw(&self.folder);
            }
            State::Unable(why) => self.bar(node, why),
            State::Failed(why) => return Err(BackupError::Folder(why)),
        }
        Ok(())
    }

    fn bar(&mut self, node: NodeId, why: String) {
        if !self.unable.contains_key(&node) {
            self.nodes.warn(&format!("Going on without node {node}: {why}"));
            self.unable.insert(node, why);
        }
    }

    fn give_up(&self) -> BackupError {
        BackupError::Folder(match self.unable.first_key_value() {
            Some((node, why)) => format!("no node can do the work. Node {node} says: {why}"),
            None => "no node's worker answers. See `holdfast status`, and the nodes' logs".into(),
        })
    }
}

/// The workers leave the cluster, and the limit on writes is lifted. Both would also happen a few seconds later.
impl Drop for Crew<'_> {
    fn drop(&mut self) {
        self.write_bytes_per_s = self.write_bytes_per_s.map(|_| u64::MAX);
        let deadline = self.now + FAREWELL;
        self.present_until.retain(|_, until| self.now < *until);
        while !self.present_until.is_empty() && self.now < deadline {
            for (node, report) in self.ask(|_| None) {
                if report.jobs.is_none() {
                    self.present_until.remove(&node);
                }
            }
        }
    }
}

#[cfg(test)]
mod tests;
