//! `holdfast node`: runs one node.

use std::net::SocketAddr;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Child, Command, ExitStatus};
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use holdfast_admin::local::tie_to_starter;
use holdfast_cli::signals::{STOPS, stop_flag};
use holdfast_node::Ending;
use holdfast_wire::NodeId;
use rustix::process::{Pid, Signal, kill_process};

use crate::floors::Trial;
use crate::last_resort;
use crate::options::{ClusterOption, parse_size};

const LOOK_INTERVAL: Duration = Duration::from_millis(100);
/// As in the systemd unit.
const RESTART_AFTER: Duration = Duration::from_secs(1);
/// A node that ends with an error of its own within this time has refused to start.
const START_TIME: Duration = Duration::from_secs(5);
/// Within the 10 s that Docker allows. A node that takes longer is killed, which is safe.
const STOP_TIMEOUT: Duration = Duration::from_secs(8);
/// The exit status of a run's node whose directory has failed its [`Trial`].
const TOO_OLD: i32 = 4;
/// With less, a node would pass for healthy and refuse every write.
const MIN_DATA_BYTES: u64 = 1 << 20;

/// Run one node in the foreground, until SIGTERM or Ctrl-C
///
/// The same line starts it the first time and after a crash, whether its directory is intact, out of date,
/// damaged or empty. It catches up from its peers before it votes or answers.
///
/// A cluster file founds one cluster, once, within a day of `holdfast init`. From then on the node keeps a marker beside the
/// file, and a second in $XDG_STATE_HOME/holdfast (~/.local/state/holdfast). If every directory is empty, as when no volume
/// has mounted, the nodes wait for their data. A new cluster takes `holdfast init`.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  holdfast node --cluster cluster.toml --id 0 --dir /var/lib/holdfast/node0
  holdfast node --cluster cluster.toml --dir /var/lib/holdfast          the same line on every machine")]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterOption,
    /// The node's number: its place in the cluster file, from 0. Without it, every node that has this machine's
    /// address and was not removed runs, each as a process of its own, in DIR/nodeN. One that dies is started again
    #[arg(long)]
    id: Option<NodeId>,
    /// Where the node keeps all its state. Made if it is missing
    #[arg(long, overrides_with = "dir")]
    dir: PathBuf,
    /// Where to keep the marker: a folder that lasts, and is not on DIR's volume [default: the cluster file's]
    #[arg(long, value_name = "FOLDER")]
    marker_dir: Option<PathBuf>,
    // Off by default. It lets a cluster be founded late, or where no marker can be written; there is no gain to measure. It is
    // off because, left in a start line, it lets machines that have lost their directories and markers found a second, empty
    // cluster. Give it once. See journal/bugs/all-empty.md and journal/bugs/refound-from-first-file.md.
    /// Found the cluster although `init` was over a day ago, or the marker cannot be written. Give it only at the first start
    #[arg(long)]
    first_start: bool,
    // Off by default, since it is for a salvage alone, where it keeps the real directory unchanged. There is no gain to
    // measure. Give it only with the file that `holdfast force` wrote. See journal/bugs/discarded-serve.md.
    /// With a salvage's file (see `holdfast force --help`): the node copies its directory into this folder, runs on the copy,
    /// and changes nothing in --dir
    #[arg(long, value_name = "FOLDER")]
    copy_to: Option<PathBuf>,
    /// All the memory that the node may use. Near it, pages are left on the disk, or writes that need new ones are refused
    /// [default: its share of the machine's or the cgroup's, or the process's own limit]
    #[arg(long, value_name = "SIZE", value_parser = parse_size)]
    memory_limit: Option<u64>,
    /// How much memory the node may use beyond the data that it holds
    #[arg(long, value_name = "SIZE", value_parser = parse_size)]
    memory_budget: Option<u64>,
    /// The size that the log stays near. A longer log means fewer checkpoints and a slower start
    /// [default: four times the data (one to four on a shared disk) and at least 256MiB, as far as the disk has room]
    #[arg(long, value_name = "SIZE", value_parser = parse_size)]
    log_limit: Option<u64>,
    // Off by default, since the port has no encryption. It shows this node's disk, network and load; neither
    // gain nor cost was measured. Turn it on for monitoring, on an address that only your monitor reaches. See
    // journal/decisions/switches.md.
    /// Serve this node's Prometheus metrics at http://ADDRESS/metrics, to those who send the token in metrics.token, beside the cluster file
    #[arg(long, value_name = "IP:PORT", requires = "id")]
    metrics: Option<SocketAddr>,
    /// The system has refused this node memory: only say how much it needs
    #[arg(long, hide = true)]
    only_weigh: bool,
    /// For tests: replay a directory with more than this while the node runs
    #[arg(long, hide = true, default_value_t = holdfast_node::REPLAY_FIRST_BYTES)]
    replay_first_bytes: u64,
    /// For tests: the random reads a second that let a disk hold more data than the memory. With 0 every disk does
    #[arg(long, hide = true)]
    least_reads_per_s: Option<u32>,
    /// For tests: evict every page that a checkpoint has, however ample the memory is
    #[arg(long, hide = true)]
    evict_all: bool,
    /// The node runs, and is to restart: only say whether this program could take over
    #[arg(long, hide = true, requires = "id")]
    rehearse: bool,
    /// From `holdfast run`: while this file exists, refuse a directory that is behind the positions in it
    #[arg(long, hide = true)]
    floors: Option<PathBuf>,
    /// From `holdfast run`: also start a node again that somebody else has stopped
    #[arg(long, hide = true)]
    keep_running: bool,
    /// From `holdfast run` in a job: outlast the signals by which Slurm warns all steps, since the space is yet to be saved
    #[arg(long, hide = true)]
    ignore_term: bool,
}

/// Set for one start, by the process before it. An earlier release would refuse an argument.
const REPLAY_FIRST: &str = "HOLDFAST_REPLAY_FIRST";

impl Args {
    fn stop_signals(&self) -> &'static [i32] {
        if self.ignore_term { &[] } else { &STOPS }
    }
}

pub fn run(args: Args) -> anyhow::Result<()> {
    ensure!(
        args.memory_limit
            .is_none_or(|limit| limit.saturating_sub(args.memory_budget.unwrap_or(0)) >= MIN_DATA_BYTES),
        "--memory-limit leaves no memory for data. It includes --memory-budget, so raise the limit or lower the budget"
    );
    if args.ignore_term {
        holdfast_cli::signals::outlast_warnings_and_stops();
    }
    // Later the file may have been replaced, and it is the new one that a restart must run.
    let program = crate::options::own_path()?;
    let Some(id) = args.id else { return run_all(&args) };
    let stop_signals = args.stop_signals();
    let options = holdfast_node::Options {
        cluster_file: args.cluster.path.clone(),
        id,
        dir: holdfast_storage::above_mounts(args.dir),
        marker_dir: args.marker_dir,
        is_first_start: args.first_start,
        copy_to: args.copy_to,
        memory_limit_bytes: args.memory_limit,
        memory_budget_bytes: args.memory_budget,
        log_limit_bytes: args.log_limit,
        only_weighs: args.only_weigh,
        replay_first_bytes: std::env::var_os(REPLAY_FIRST).map_or(args.replay_first_bytes, |_| u64::MAX),
        least_reads_per_s: args.least_reads_per_s,
        evicts_all: args.evict_all,
        spare_memory: last_resort::spare_memory,
        return_memory: last_resort::return_memory,
    };
    if args.rehearse {
        holdfast_node::rehearse(&options)?;
        return crate::print(&format!("{}\n", holdfast_node::READY));
    }
    match args.only_weigh {
        false => last_resort::run_again_with("--only-weigh"),
        true => last_resort::give_up(),
    }
    let mut server = holdfast_node::Server::start(options)?;
    let trial = args.floors.as_deref().map(Trial::load).transpose()?.flatten();
    if let Some(shortfall) = trial.and_then(|it| it.judge(&server.status())) {
        holdfast_cli::say!("error: {shortfall}");
        holdfast_transport::log::flush();
        std::process::exit(TOO_OLD);
    }
    server.rehearse_restarts(program.clone(), std::env::args_os().skip(1).collect());
    let worker = ["backup-worker".into(), "--cluster".into(), args.cluster.path.clone().into()];
    server.pass_jobs_to(program.clone(), worker.into());
    if let Some(address) = args.metrics {
        let tokens = holdfast_watch::Tokens::beside(&args.cluster.path);
        if let Err(error) = tokens.read() {
            tracing::warn!("nobody can read the metrics yet: {error}");
        }
        let address =
            holdfast_watch::serve_node_metrics(&args.cluster.load()?, id, server.metrics(), address, tokens)?;
        tracing::info!("metrics at http://{address}/metrics");
    }
    // Until now, during the replay, these signals ended the process at once, which is always safe.
    let stop = stop_flag(stop_signals)?;
    let ending = server.serve(&stop)?;
    if ending != Ending::Stopped {
        tracing::info!(program = %program.display(), "restarting");
        holdfast_transport::log::flush();
        let mut command = Command::new(&program);
        command.args(std::env::args_os().skip(1)).env_remove(REPLAY_FIRST);
        if ending == Ending::ReplayFirst {
            command.env(REPLAY_FIRST, "1");
        }
        let error = command.exec();
        return Err(error).with_context(|| format!("cannot restart as {}", program.display()));
    }
    Ok(())
}

/// One of this machine's nodes, as its parent sees it.
enum Ward {
    /// Since then.
    Running(Child, Instant),
    /// It has died, and is started again then.
    Due(Instant),
    /// It has refused to start. While the machine has other nodes to run, it is tried again then.
    Refusing(Instant),
    /// It was told to stop.
    Stopped,
    /// Another process has its place. Started again, it would take that back with an old disk.
    Replaced,
}

/// The nodes end with this process. One that dies is started again. If all refuse to start this process exits, so that such a
/// machine says so.
fn run_all(args: &Args) -> anyhow::Result<()> {
    let file = args.cluster.load()?;
    let nodes = file.nodes();
    let first = holdfast_transport::local_node(&nodes).context(
        "cannot tell which host of the cluster file this machine is. Check that it can look up its name, give --id, or name the host in HOLDFAST_MACHINE",
    )?;
    let ours = (0..).zip(&nodes).filter(|(_, node)| node.machine() == nodes[first as usize].machine());
    let ours: Vec<_> = ours.filter(|(id, _)| !file.removed.contains(id)).collect();
    ensure!(
        !ours.is_empty(),
        "every node of this machine was removed. After `holdfast add`, copy the file again"
    );
    let start = |id: NodeId| {
        let mut command = Command::new(crate::options::own_path()?);
        command.args(std::env::args_os().skip(1)).args(["--id", &id.to_string(), "--dir"]);
        let child = tie_to_starter(command.arg(args.dir.join(format!("node{id}")))).spawn();
        child.with_context(|| format!("cannot start node {id}"))
    };
    let stop = stop_flag(args.stop_signals())?;
    let wards = ours.into_iter().map(|(id, _)| Ok((id, Ward::Running(start(id)?, Instant::now()))));
    let mut wards = wards.collect::<anyhow::Result<Vec<_>>>()?;
    while wards.iter().any(|(_, ward)| matches!(ward, Ward::Running(..) | Ward::Due(_))) {
        std::thread::sleep(LOOK_INTERVAL);
        if stop.load(Ordering::Relaxed) {
            return stop_all(wards);
        }
        // The run has a backup to fall back on, and is waiting to hear whether it must.
        let is_on_trial = || {
            args.floors
                .as_ref()
                .is_some_and(|it| matches!(Trial::load(it), Ok(Some(Trial { is_saved: true, .. }))))
        };
        if wards.iter().any(|(_, ward)| !matches!(ward, Ward::Running(..))) && is_on_trial() {
            anyhow::bail!("not all of this machine's nodes have started");
        }
        for (id, ward) in &mut wards {
            match ward {
                Ward::Running(child, since) => {
                    if let Some(status) = child.try_wait()? {
                        ensure!(status.code() != Some(TOO_OLD), "node {id}'s directory is too old");
                        *ward = after_exit(*id, status, since.elapsed(), args.keep_running);
                    }
                }
                Ward::Due(at) | Ward::Refusing(at) if Instant::now() >= *at => match start(*id) {
                    Ok(child) => *ward = Ward::Running(child, Instant::now()),
                    Err(error) => {
                        tracing::error!("{error:#}");
                        *ward = Ward::Refusing(Instant::now() + RESTART_AFTER);
                    }
                },
                _ => {}
            }
        }
    }
    if let Some(&(id, _)) = wards.iter().find(|(_, ward)| matches!(ward, Ward::Replaced)) {
        return Err(holdfast_node::Error::Replaced(id).into());
    }
    let failed = wards.iter().filter(|(_, ward)| matches!(ward, Ward::Refusing(_))).count();
    ensure!(failed == 0, "{failed} of this machine's nodes failed");
    Ok(())
}

fn stop_all(mut wards: Vec<(NodeId, Ward)>) -> anyhow::Result<()> {
    let deadline = Instant::now() + STOP_TIMEOUT;
    while let Some((id, _)) = wards.first() {
        ensure!(
            Instant::now() < deadline,
            "node {id} has not stopped within {STOP_TIMEOUT:?}, and is killed"
        );
        // Each time, since a node that restarts itself forgets the signal.
        wards.retain_mut(|(_, ward)| {
            let Ward::Running(child, _) = ward else { return false };
            matches!(child.try_wait(), Ok(None)) && kill_process(Pid::from_child(child), Signal::TERM).is_ok()
        });
        std::thread::sleep(LOOK_INTERVAL);
    }
    Ok(())
}

fn after_exit(id: NodeId, status: ExitStatus, uptime: Duration, keep_running: bool) -> Ward {
    let due = Instant::now() + RESTART_AFTER;
    let ward = match status.code() {
        Some(0) if !keep_running => return Ward::Stopped,
        Some(code) if code == i32::from(crate::REPLACED) => return Ward::Replaced,
        Some(1..) if uptime < START_TIME => Ward::Refusing(due),
        _ => Ward::Due(due),
    };
    tracing::warn!("node {id} has ended ({status}), and will be started again");
    ward
}
