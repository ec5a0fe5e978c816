//! The demo's processes: nodes, workers and the live page. None outlives the demo.

use std::io::{BufRead, BufReader};
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use holdfast_admin::local::{self, LocalNodes, Signal};
use rustix::process::{Pid, kill_process};
use serde_json::Value;
use tempfile::TempDir;

use super::Options;
use crate::say;
use crate::verify::Snapshot;
use crate::worker::Progress;

pub const NODES: u32 = 3;
pub const HOMES: u32 = 6;
pub const WORKERS: usize = 3;
pub const REPORT_MS: u64 = 20;
const MAX_UNREAD_REPORTS: usize = 1 << 16;
const RATE_PRINTED_EVERY: Duration = Duration::from_secs(3);
const TIMEOUT: Duration = Duration::from_secs(60);

/// One process that was a worker.
#[derive(Default)]
pub struct Incarnation {
    pub worker: usize,
    pub last: Progress,
    pub was_killed: bool,
    pub was_paused: bool,
}

/// A time in which something was down.
pub struct Fault {
    pub from: Duration,
    pub until: Duration,
    pub label: String,
}

/// What happened, timed from the workers' start.
#[derive(Default)]
pub struct Record {
    pub length: Duration,
    pub incarnations: Vec<Incarnation>,
    /// Each report of new dispatches: when, by which worker, and how many.
    pub dispatches: Vec<(Duration, usize, u64)>,
    pub faults: Vec<Fault>,
}

impl Record {
    /// The longest time, from the first dispatch on, in which no worker reported one.
    pub fn longest_stall_ms(&self) -> u128 {
        let times = self.dispatches.iter().map(|&(at, ..)| at);
        let gaps = times.clone().zip(times.skip(1).chain([self.length]));
        gaps.map(|(from, to)| to.saturating_sub(from).as_millis()).max().unwrap_or(0)
    }

    pub fn slowest_ms(&self) -> u64 {
        self.incarnations
            .iter()
            .filter(|incarnation| !incarnation.was_paused)
            .map(|incarnation| incarnation.last.slowest_ms)
            .max()
            .unwrap_or(0)
    }

    /// Compares what the workers were told with what the space holds.
    pub fn problems(&self, snapshot: &Snapshot) -> Vec<String> {
        let judge = |Incarnation { worker, last, was_killed, .. }: &Incarnation| {
            let committed = snapshot.crews.get(&last.crew).into_iter().flatten().sum::<i64>() as u64;
            let right = committed == last.dispatched || (*was_killed && committed > last.dispatched);
            (!right).then(|| {
                format!("worker {worker} reported {} dispatches, and has {committed}", last.dispatched)
            })
        };
        self.incarnations.iter().filter_map(judge).collect()
    }
}

/// Killed when dropped.
struct Process(Child);

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

pub struct Stage {
    /// Each worker's present process, and its place in the record's incarnations.
    workers: Vec<(Process, usize)>,
    live_page: Option<Process>,
    nodes: LocalNodes,
    // After the processes, which must be gone before their folder is.
    folder: TempDir,
    holdfast: PathBuf,
    started: Instant,
    reports: (SyncSender<Report>, Receiver<Report>),
    record: Record,
    /// When the rate was last printed, and the dispatches since.
    unprinted: (Duration, u64),
}

/// A line from an incarnation's process and when it came, or `None` when its output ends.
type Report = (usize, Option<(Instant, Progress)>);

impl Stage {
    pub fn start(options: &Options) -> Result<Stage> {
        let holdfast =
            options.holdfast.clone().unwrap_or(std::env::current_exe()?.with_file_name("holdfast"));
        ensure!(
            holdfast.exists(),
            "there is no {}: run `make build`, or pass --holdfast",
            holdfast.display()
        );
        std::fs::create_dir_all(&options.dir)
            .with_context(|| format!("cannot create {}", options.dir.display()))?;
        let folder = tempfile::Builder::new().prefix("demo-").tempdir_in(&options.dir)?;
        let addresses: Vec<String> =
            local::free_addresses(NODES as usize)?.into_iter().map(|node| node.address).collect();
        let mut init = Command::new(&holdfast);
        init.args([
            "init",
            "--space",
            "1GiB",
            "--homes",
            &HOMES.to_string(),
            "--nodes",
            &addresses.join(","),
        ]);
        let init = init.arg("--out").arg(local::cluster_file_in(folder.path())).output()?;
        ensure!(init.status.success(), "holdfast init failed: {}", String::from_utf8_lossy(&init.stderr));
        let mut stage = Stage {
            workers: Vec::new(),
            live_page: None,
            nodes: LocalNodes::new(&holdfast, folder.path()),
            folder,
            holdfast,
            started: Instant::now(),
            reports: sync_channel(MAX_UNREAD_REPORTS),
            record: Record::default(),
            unprinted: Default::default(),
        };
        (0..NODES).try_for_each(|node| stage.nodes.start(node))?;
        stage.await_health()?;
        say!("Started {NODES} nodes with {HOMES} homes, each home replicated on all three.");
        stage.open_live_page()?;
        Ok(stage)
    }

    fn open_live_page(&mut self) -> Result<()> {
        let mut watch = Command::new(&self.holdfast);
        watch.args(["watch", "--listen", "127.0.0.1:0", "--cluster"]).arg(self.cluster_file());
        let watch = local::tie_to_starter(&mut watch).stdout(Stdio::piped()).stderr(Stdio::null()).spawn()?;
        let output = self.live_page.insert(Process(watch)).0.stdout.as_mut().expect("it is piped");
        let address = BufReader::new(output).lines().next().context("holdfast watch did not start")??;
        say!("{address}");
        Ok(())
    }

    pub fn cluster_file(&self) -> PathBuf {
        local::cluster_file_in(self.folder.path())
    }

    pub fn start_workers(&mut self) -> Result<()> {
        self.started = Instant::now();
        self.workers = (0..WORKERS).map(|worker| self.spawn_worker(worker)).collect::<Result<_>>()?;
        self.say(&format!("{WORKERS} worker processes start"));
        Ok(())
    }

    pub fn kill_worker(&mut self, worker: usize) -> Result<()> {
        self.signal(worker, Signal::KILL)?.was_killed = true;
        self.begin_fault(format!("worker {worker} killed"), "kill -9, in mid-update");
        Ok(())
    }

    pub fn restart_worker(&mut self, worker: usize) -> Result<()> {
        self.workers[worker] = self.spawn_worker(worker)?;
        self.end_fault(&format!("worker {worker} starts again, and carries on from the space"));
        Ok(())
    }

    pub fn pause_worker(&mut self, worker: usize) -> Result<()> {
        self.signal(worker, Signal::STOP)?.was_paused = true;
        self.begin_fault(format!("worker {worker} frozen"), "SIGSTOP, with its sections open");
        Ok(())
    }

    pub fn resume_worker(&mut self, worker: usize) -> Result<()> {
        self.signal(worker, Signal::CONT)?;
        self.end_fault(&format!("worker {worker} wakes, and rejoins by itself"));
        Ok(())
    }

    /// Kills the node that leads the most homes, once no other is still catching up.
    pub fn kill_busiest_leader(&mut self) -> Result<u32> {
        let status = self.await_health()?;
        let led = |&node: &u32| {
            status["homes"].as_array().into_iter().flatten().filter(|home| home["leader"] == node).count()
        };
        let node = (0..NODES).max_by_key(led).expect("there are nodes");
        self.nodes.kill(node);
        self.begin_fault(
            format!("node {node} killed"),
            &format!("kill -9, the leader of {} homes", led(&node)),
        );
        Ok(node)
    }

    pub fn restart_node(&mut self, node: u32) -> Result<()> {
        self.nodes.start(node)?;
        self.end_fault(&format!("node {node} starts again, and catches up"));
        Ok(())
    }

    /// Takes in the workers' reports until the run is `until` old and, on a slow machine, every worker is at work.
    pub fn watch_until(&mut self, until: Duration, interrupted: &AtomicBool) -> Result<()> {
        while self.started.elapsed() < until
            || self.record.incarnations.iter().any(|incarnation| incarnation.last.dispatched == 0)
        {
            ensure!(self.started.elapsed() < until + TIMEOUT, "a worker has dispatched nothing");
            ensure!(!interrupted.load(Ordering::Relaxed), "interrupted");
            if let Ok((incarnation, report)) = self.reports.1.recv_timeout(Duration::from_millis(REPORT_MS)) {
                let incarnation_ended = self.take_in(incarnation, report);
                ensure!(
                    !incarnation_ended,
                    "worker {} ended by itself",
                    self.record.incarnations[incarnation].worker
                );
            }
            let (since, count) = self.unprinted;
            let elapsed = self.started.elapsed() - since;
            if elapsed >= RATE_PRINTED_EVERY {
                self.say(&format!("  {:6.0} dispatches a second", count as f64 / elapsed.as_secs_f64()));
                self.unprinted = (since + elapsed, 0);
            }
        }
        Ok(())
    }

    /// Lets the workers finish their sections, and waits until every replica has caught up.
    pub fn finish(&mut self) -> Result<Record> {
        self.record.length = self.started.elapsed();
        (0..WORKERS).try_for_each(|worker| self.signal(worker, Signal::TERM).map(drop))?;
        let mut running = WORKERS;
        while running > 0 {
            let (incarnation, report) =
                self.reports.1.recv_timeout(TIMEOUT).context("a worker did not stop")?;
            running -= usize::from(self.take_in(incarnation, report));
        }
        for (worker, (process, _)) in self.workers.iter_mut().enumerate() {
            ensure!(process.0.wait()?.success(), "worker {worker} failed");
        }
        self.await_health()?;
        self.say("the workers stop; every replica is up to date");
        Ok(std::mem::take(&mut self.record))
    }

    /// Says whether this was the end of a worker that we did not kill.
    fn take_in(&mut self, incarnation: usize, report: Option<(Instant, Progress)>) -> bool {
        let incarnation = &mut self.record.incarnations[incarnation];
        let Some((at, progress)) = report else { return !incarnation.was_killed };
        let new = progress.dispatched - std::mem::replace(&mut incarnation.last, progress).dispatched;
        if new > 0 {
            self.record.dispatches.push((at - self.started, incarnation.worker, new));
            self.unprinted.1 += new;
        }
        false
    }

    fn spawn_worker(&mut self, worker: usize) -> Result<(Process, usize)> {
        let threads = thread::available_parallelism().map_or(2, |cores| cores.get().clamp(2, 8));
        let mut command = Command::new(std::env::current_exe()?);
        command.args(["work", "--threads", &threads.to_string(), "--report-ms", &REPORT_MS.to_string()]);
        command.arg("--cluster").arg(self.cluster_file()).stdout(Stdio::piped());
        let mut child = local::tie_to_starter(&mut command).spawn()?;
        let lines = BufReader::new(child.stdout.take().expect("it is piped")).lines();
        let (incarnation, reports) = (self.record.incarnations.len(), self.reports.0.clone());
        self.record.incarnations.push(Incarnation { worker, ..Incarnation::default() });
        thread::spawn(move || {
            let progress = lines.map_while(|line| serde_json::from_str(&line.ok()?).ok());
            let mut all = progress.map(|progress| Some((Instant::now(), progress))).chain([None]);
            all.try_for_each(|report| reports.send((incarnation, report)))
        });
        Ok((Process(child), incarnation))
    }

    fn signal(&mut self, worker: usize, signal: Signal) -> Result<&mut Incarnation> {
        let (process, incarnation) = &self.workers[worker];
        kill_process(Pid::from_child(&process.0), signal)?;
        Ok(&mut self.record.incarnations[*incarnation])
    }

    fn await_health(&mut self) -> Result<Value> {
        let deadline = Instant::now() + TIMEOUT;
        loop {
            if let Some(&(node, exit)) = self.nodes.reap().first() {
                anyhow::bail!("node {node} ended by itself ({exit}):\n{}", self.nodes.log_tail(node, 20));
            }
            let mut status = Command::new(&self.holdfast);
            let status = status.args(["status", "--json", "--cluster"]).arg(self.cluster_file()).output()?;
            let status: Value = serde_json::from_slice(&status.stdout).unwrap_or_default();
            if status["healthy"] == true {
                return Ok(status);
            }
            ensure!(Instant::now() < deadline, "the cluster did not become healthy: {status}");
            thread::sleep(Duration::from_millis(100));
        }
    }

    fn begin_fault(&mut self, label: String, detail: &str) {
        self.say(&format!("{label} ({detail})"));
        self.record.faults.push(Fault { from: self.started.elapsed(), until: Duration::ZERO, label });
    }

    fn end_fault(&mut self, words: &str) {
        self.say(words);
        self.record.faults.last_mut().expect("a fault has begun").until = self.started.elapsed();
    }

    fn say(&self, words: &str) {
        say!("{:5.1} s  {words}", self.started.elapsed().as_secs_f64());
    }
}
