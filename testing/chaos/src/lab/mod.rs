//! A cluster to experiment on: hosts that each run one process, a node or a recorder.
//!
//! The lab reaches the system only as an operator would, through the `holdfast` command; only [`mover`] sends messages.

pub mod disk;
pub mod mover;
pub mod network;
pub mod probe;
pub mod rot;
pub mod shim;
pub mod status;
pub mod tunnel;

use std::collections::{BTreeMap, VecDeque};
use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::time::{Duration, Instant};
use std::{env, fmt, thread};

use anyhow::{Context, Result, bail, ensure};
use holdfast_transport::ClusterFile;
use holdfast_wire::Layout;
use rustix::process::{Pid, Signal, kill_process};

use crate::record::{Errand, Load, errands};
use mover::Mover;
use probe::Probe;
use shim::Shim;
use status::Status;

/// Under the run's directory.
pub const DISKS: &str = "disks";
pub const RECORDS: &str = "records";
const LOGS: &str = "logs";
/// Under `DISKS`: the cluster file as it was before any node was added.
pub const FIRST_CLUSTER_FILE: &str = "first.toml";
/// How long anything may take that no promise puts a figure on.
pub const TIMEOUT: Duration = Duration::from_secs(60);
pub const PORT: u16 = 7000;
/// With this many removed nodes, one of them is the next to be added.
const MOST_RETIRED: usize = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Host {
    Node(usize),
    Compute(usize),
    /// A second machine for the node with this number.
    Twin(usize),
}

impl Host {
    pub fn node(self) -> Option<usize> {
        if let Host::Node(index) = self { Some(index) } else { None }
    }
}

impl fmt::Display for Host {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Host::Node(index) => write!(f, "node{index}"),
            Host::Compute(index) => write!(f, "compute{index}"),
            Host::Twin(index) => write!(f, "twin{index}"),
        }
    }
}

struct Machine {
    shim: Shim,
    child: Option<Child>,
    /// The number of the recorder that runs, or last ran, on a compute host.
    process: Option<u16>,
}

impl Machine {
    fn new(dir: &Path, host: Host) -> Result<Machine> {
        Ok(Machine { shim: Shim::create(&dir.join(DISKS), &host.to_string())?, child: None, process: None })
    }
}

#[derive(clap::Args, Debug)]
#[group(id = "lab")]
pub struct Args {
    /// Decides the load, the order of the faults and whom they strike
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    #[arg(long, default_value_t = 6, value_parser = clap::value_parser!(u8).range(3..))]
    pub nodes: u8,
    #[arg(long, default_value_t = 12)]
    pub homes: u32,
    /// Send messages through this many cells, as large clusters do. Try --nodes 9 --cells 3
    #[arg(long, default_value_t = 0)]
    pub cells: u8,
    /// Recording compute nodes
    #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u8).range(2..))]
    pub computes: u8,
    /// Rebuild a node's replicas after this long. At a few seconds, most faults also move replicas
    #[arg(long, default_value_t = 25, value_parser = clap::value_parser!(u64).range(1..=3600))]
    repair_after_s: u64,
    /// The size of the block that `large-free` frees. Every replica holds its share in memory
    #[arg(long, default_value_t = 256, value_parser = clap::value_parser!(u32).range(1..=7000))]
    pub large_mib: u32,
    /// Have the nodes keep no page in memory that a checkpoint has, write checkpoints all the time, and vote before they replay
    #[arg(long)]
    pub cold: bool,
    #[command(flatten)]
    pub load: Load,
}

impl Args {
    pub fn repair_after(&self) -> Duration {
        Duration::from_secs(self.repair_after_s)
    }
}

pub struct Lab<'a> {
    pub args: &'a Args,
    dir: &'a Path,
    program: PathBuf,
    cluster_file: PathBuf,
    machines: BTreeMap<Host, Machine>,
    /// Nodes that were removed, longest ago first.
    retired: VecDeque<(Host, Machine)>,
    /// Second machines that are not in use just now.
    twins: BTreeMap<Host, Machine>,
    pub layout: Layout,
    recorders_started: u16,
    pub probe: Probe,
}

impl<'a> Lab<'a> {
    /// Starts nothing.
    pub fn create(args: &'a Args, dir: &'a Path) -> Result<Lab<'a>> {
        for name in [DISKS, RECORDS, LOGS] {
            fs::create_dir(dir.join(name))?;
        }
        let nodes = (0..args.nodes.into()).map(Host::Node);
        let hosts: Vec<_> = nodes.clone().chain((0..args.computes.into()).map(Host::Compute)).collect();
        network::create(&hosts, &dir.join(DISKS)).context("cannot set up the network")?;
        let mut machines = BTreeMap::new();
        for host in hosts {
            machines.insert(host, Machine::new(dir, host)?);
        }

        // A copy, so that a rebuild in mid-run cannot change the program under test.
        let (program, cluster_file) =
            (dir.join(DISKS).join("holdfast"), dir.join(DISKS).join("cluster.toml"));
        let built = std::env::current_exe()?.with_file_name("holdfast");
        fs::copy(&built, &program).with_context(|| format!("cannot copy {}", built.display()))?;
        fs::copy("/proc/self/exe", program.with_file_name("holdfast-tools"))?;
        let addresses: Vec<_> = nodes.map(Lab::address).collect();
        let layout = ["--nodes", &addresses.join(","), "--homes", &args.homes.to_string(), "--space", "8GiB"];
        run(Command::new(&program)
            .arg("init")
            .args(layout)
            .arg(format!("--cells={}", args.cells))
            .arg("--out")
            .arg(&cluster_file))?;
        let mut cluster = ClusterFile::load(&cluster_file)?;
        cluster.layout.timing.repair_ms = args.repair_after().as_millis() as u64;
        cluster.save(&cluster_file)?;
        cluster.save(dir.join(DISKS).join(FIRST_CLUSTER_FILE))?;
        let probe = Probe::start(&dir.join(DISKS))?;
        Ok(Lab {
            probe,
            args,
            dir,
            program,
            cluster_file,
            machines,
            retired: VecDeque::new(),
            twins: BTreeMap::new(),
            layout: cluster.layout,
            recorders_started: 0,
        })
    }

    pub fn address(node: Host) -> String {
        format!("{node}:{PORT}")
    }

    /// A machine for a node that is about to be added, with an empty disk.
    pub fn spare_node(&mut self) -> Result<Host> {
        let fresh = Host::Node(self.nodes().len() + self.retired.len());
        let may_reuse = self.retired.len() >= MOST_RETIRED;
        let (node, machine) = match may_reuse.then(|| self.retired.pop_front()).flatten() {
            Some(retired) => retired,
            None => (fresh, network::add(fresh).and_then(|()| Machine::new(self.dir, fresh))?),
        };
        self.machines.insert(node, machine);
        Ok(node)
    }

    /// Takes away a removed node, which has been stopped, and its directory.
    pub fn retire(&mut self, node: Host) -> Result<()> {
        self.retired.extend(self.machines.remove_entry(&node));
        Ok(fs::remove_dir_all(self.disk(node))?)
    }

    /// A second machine for the node, with an empty disk.
    pub fn add_twin(&mut self, node: usize) -> Result<Host> {
        let twin = Host::Twin(node);
        let machine = match self.twins.remove(&twin) {
            Some(machine) => machine,
            None => network::add(twin).and_then(|()| Machine::new(self.dir, twin))?,
        };
        self.machines.insert(twin, machine);
        Ok(twin)
    }

    /// It has stopped.
    pub fn remove_twin(&mut self, twin: Host) -> Result<()> {
        self.twins.extend(self.machines.remove_entry(&twin));
        Ok(fs::remove_dir_all(self.disk(twin))?)
    }

    /// One of the operator's commands.
    pub fn command(&self, arguments: &[&str]) -> Command {
        let mut command = Command::new(&self.program);
        command.args(arguments).arg("--cluster").arg(&self.cluster_file);
        command
    }

    /// Runs one of the operator's commands to its end.
    pub fn operate(&self, arguments: &[&str]) -> Result<()> {
        run(&mut self.command(arguments)).map(drop)
    }

    /// `holdfast node` on the host, with whatever arguments.
    pub fn node_command(&self, host: Host, id: usize, dir: &Path, cluster_file: &Path) -> Command {
        let mut command = network::command_on(host);
        command.arg(&self.program).args(["node", "--id", &id.to_string()]);
        command.arg("--dir").arg(dir).arg("--cluster").arg(cluster_file);
        if self.args.cold {
            command.args(["--evict-all", "--log-limit=4MiB", "--replay-first-bytes=0"]);
        }
        // The hosts share a home, where a second marker would outlast the run, and `delete_marker`.
        command.env("XDG_STATE_HOME", "/dev/null");
        command
    }

    /// The node must be stopped. It then remembers nothing but what its directory does.
    pub fn delete_marker(&self, id: usize) -> Result<()> {
        let name = ClusterFile::load(&self.cluster_file)?.marker_name(id as u32);
        match fs::remove_file(self.cluster_file.with_file_name(name)) {
            Err(error) if error.kind() != std::io::ErrorKind::NotFound => Err(error.into()),
            _ => Ok(()),
        }
    }

    pub fn cluster_file(&self) -> &Path {
        &self.cluster_file
    }

    /// A place for a file or a directory that is no host's.
    pub fn path(&self, name: &str) -> PathBuf {
        self.dir.join(DISKS).join(name)
    }

    /// How often the node has started, by its log.
    pub fn starts(&self, node: Host) -> Result<usize> {
        Ok(fs::read_to_string(self.log(node))?.matches("listening").count())
    }

    /// The logs that have these words, those of removed nodes too.
    pub fn logs_with(&self, words: &str) -> Result<Vec<PathBuf>> {
        let mut found = Vec::new();
        for entry in fs::read_dir(self.dir.join(LOGS))? {
            let path = entry?.path();
            if String::from_utf8_lossy(&fs::read(&path)?).contains(words) {
                found.push(path);
            }
        }
        Ok(found)
    }

    /// With cells, the node that a recorder takes for its own machine's, and so for its gateway. The last has none.
    pub fn node_beside(&self, host: Host) -> Option<Host> {
        let Host::Compute(index) = host else { return None };
        let has_one = self.args.cells > 0 && index + 1 < self.args.computes.into();
        has_one
            .then(|| Host::Node(usize::from(self.args.nodes) - 1 - 2 * index % usize::from(self.args.nodes)))
    }

    pub fn hosts(&self) -> Vec<Host> {
        self.machines.keys().copied().collect()
    }

    pub fn nodes(&self) -> Vec<Host> {
        self.machines.keys().copied().filter(|host| host.node().is_some()).collect()
    }

    pub fn computes(&self) -> Vec<Host> {
        (0..self.args.computes.into()).map(Host::Compute).collect()
    }

    pub fn process_on(&self, host: Host) -> Option<u16> {
        self.machines[&host].process
    }

    /// When the host's recorder last ran another process's call.
    pub fn last_executed_at(&self, host: Host) -> Option<std::time::SystemTime> {
        let path = crate::record::executor_path(&self.dir.join(RECORDS), self.process_on(host)?);
        fs::metadata(path).and_then(|file| file.modified()).ok()
    }

    pub fn send_errand(&self, host: Host, errand: Errand) -> Result<()> {
        let process = self.process_on(host).context("no recorder was started")?;
        errands::write_whole(&errands::errand_path(&self.dir.join(RECORDS), process), &errand)
    }

    /// Once the host's recorder has done its errand: how long the slowest call of that took.
    pub fn take_answer(&self, host: Host) -> Result<Option<Duration>> {
        let process = self.process_on(host).context("no recorder was started")?;
        let path = errands::answer_path(&self.dir.join(RECORDS), process);
        let Ok(answer) = fs::read(&path) else { return Ok(None) };
        fs::remove_file(path)?;
        Ok(Some(serde_json::from_slice(&answer)?))
    }

    pub fn pid(&self, host: Host) -> Result<u32> {
        Ok(self.machines[&host].child.as_ref().with_context(|| format!("{host} is not running"))?.id())
    }

    pub fn shim(&self, host: Host) -> &Shim {
        &self.machines[&host].shim
    }

    pub fn mover(&self) -> Result<Mover> {
        Mover::new(&self.cluster_file, &self.args.load)
    }

    pub fn disk(&self, host: Host) -> PathBuf {
        self.dir.join(DISKS).join(host.to_string())
    }

    pub fn log(&self, host: Host) -> PathBuf {
        self.dir.join(LOGS).join(format!("{host}.log"))
    }

    pub fn start(&mut self, host: Host) -> Result<()> {
        self.start_with(host, &[])
    }

    pub fn start_with(&mut self, host: Host, more_arguments: &[&str]) -> Result<()> {
        let mut command = match host {
            Host::Node(id) | Host::Twin(id) => {
                self.node_command(host, id, &self.disk(host), &self.cluster_file)
            }
            Host::Compute(_) => {
                self.recorders_started += 1;
                self.machine(host).process = Some(self.recorders_started);
                let mut command = network::command_on(host);
                command.arg(&self.program);
                command.args(["chaos", "record", "--machine-clock", "--dir"]).arg(self.dir.join(RECORDS));
                command.args(self.args.load.to_arguments()).arg(format!("--seed={}", self.args.seed));
                command.arg(format!("--process={}", self.recorders_started));
                command.envs(self.node_beside(host).map(|node| ("HOLDFAST_MACHINE", node.to_string())));
                command.arg("--cluster").arg(&self.cluster_file);
                command
            }
        };
        self.spawn(host, command.args(more_arguments))
    }

    /// Makes the command the host's process.
    pub fn spawn(&mut self, host: Host, command: &mut Command) -> Result<()> {
        let log = File::options().create(true).append(true).open(self.log(host))?;
        command.env("RUST_BACKTRACE", "1");
        self.shim(host).preload(command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log));
        self.machine(host).child = Some(command.spawn()?);
        Ok(())
    }

    pub fn signal(&mut self, host: Host, signal: Signal) -> Result<()> {
        let child = self.machine(host).child.as_ref().with_context(|| format!("{host} is not running"))?;
        Ok(kill_process(Pid::from_child(child), signal)?)
    }

    /// Signals them all before it waits for any, so that they die together.
    pub fn kill(&mut self, hosts: &[Host]) -> Result<()> {
        self.check_alive()?;
        hosts.iter().try_for_each(|&host| self.signal(host, Signal::KILL))?;
        hosts.iter().try_for_each(|&host| self.await_exit(host).map(drop))
    }

    pub fn await_exit(&mut self, host: Host) -> Result<ExitStatus> {
        let mut child = self.machine(host).child.take().with_context(|| format!("{host} is not running"))?;
        poll(TIMEOUT, || Ok(child.try_wait()?))?
            .with_context(|| format!("{host} did not stop in {TIMEOUT:?}"))
    }

    /// The first process that has ended without being told to.
    pub fn take_dead(&mut self) -> Option<(Host, ExitStatus)> {
        self.machines.iter_mut().find_map(|(&host, machine)| {
            let status = machine.child.as_mut()?.try_wait().ok()??;
            machine.child = None;
            Some((host, status))
        })
    }

    pub fn check_alive(&mut self) -> Result<()> {
        match self.take_dead() {
            Some((host, status)) => {
                bail!("{host} ended by itself ({status}); see {}", self.log(host).display())
            }
            None => Ok(()),
        }
    }

    /// Waits until every group has a leader and all its replicas, and `also` holds.
    pub fn await_whole(&mut self, also: impl Fn(&Status) -> bool) -> Result<Status> {
        self.await_status("whole", |status| status.healthy && also(status))
    }

    pub fn await_status(&mut self, what: &str, holds: impl Fn(&Status) -> bool) -> Result<Status> {
        let found = poll(TIMEOUT, || {
            self.check_alive()?;
            let output = self.status_command().arg("--json").output()?;
            if !output.status.success() {
                return Ok(None);
            }
            let status: Status = serde_json::from_slice(&output.stdout).context("cannot parse the status")?;
            Ok(holds(&status).then_some(status))
        })?;
        found.with_context(|| {
            let last = run(&mut self.status_command()).unwrap_or_else(|error| error.to_string());
            format!("the cluster was not {what} after {TIMEOUT:?}:\n{last}")
        })
    }

    /// Waits until the recorder has attached, which is when it creates its history.
    pub fn await_recorder(&mut self, host: Host) -> Result<()> {
        let process = self.process_on(host).context("no recorder was started")?;
        let history = crate::record::history_path(&self.dir.join(RECORDS), process);
        poll(TIMEOUT, || self.check_alive().map(|()| history.exists().then_some(())))?
            .with_context(|| format!("{host} did not attach in {TIMEOUT:?}"))
    }

    fn status_command(&self) -> Command {
        self.command(&["status"])
    }

    fn machine(&mut self, host: Host) -> &mut Machine {
        self.machines.get_mut(&host).expect("hosts come from this lab")
    }
}

/// `None` if `probe` found nothing within `limit`.
pub fn poll<T>(limit: Duration, mut probe: impl FnMut() -> Result<Option<T>>) -> Result<Option<T>> {
    let deadline = Instant::now() + limit;
    loop {
        let found = probe()?;
        if found.is_some() || Instant::now() >= deadline {
            return Ok(found);
        }
        thread::sleep(deadline.saturating_duration_since(Instant::now()).min(Duration::from_millis(50)));
    }
}

/// A system tool. Some are in directories that only root has on its path.
pub fn tool(program: &str) -> Command {
    let mut command = Command::new(program);
    command.env("PATH", format!("{}:/usr/sbin:/sbin", env::var("PATH").unwrap_or_default()));
    command
}

fn run(command: &mut Command) -> Result<String> {
    run_with_input(command, "")
}

fn run_with_input(command: &mut Command, input: &str) -> Result<String> {
    let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn()?;
    child.stdin.take().expect("it is piped").write_all(input.as_bytes())?;
    let output = child.wait_with_output()?;
    ensure!(
        output.status.success(),
        "{command:?} failed: {}",
        String::from_utf8_lossy(&output.stderr).trim()
    );
    Ok(String::from_utf8_lossy(&output.stdout).into_owned())
}
