//! `holdfast up`: runs a whole cluster on this machine.
//!
//! This process is the nodes' parent, and they die with it. With `--detach` it runs
//! itself again in a session of its own, and returns when that one says that the cluster is up.

mod copied;
mod digests;

use std::fs::{self, File};
use std::io::{BufRead, BufReader};
use std::net::TcpListener;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};
use std::{env, thread};

use anyhow::{Context, bail, ensure};
use holdfast_admin::local::{self, LocalNodes, PORTS_PER_NODE};
use holdfast_admin::{NodeState, PortBook, Status, SurveyError, Surveyor};
use holdfast_transport::ClusterFile;
use holdfast_wire::layout::NodeInfo;
use holdfast_wire::{Layout, NodeId};
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};

use crate::folder::{self, OpenFolder, TICK};
use crate::options::{LOCAL_FOLDER, parse_size};
use crate::seal::Seal;

const START_TIMEOUT: Duration = Duration::from_secs(120);
const RESTART_AFTER: Duration = Duration::from_secs(2);
/// Each node's directory has this file unless the cluster was stopped in order, so a copy shows whether any was in use.
const IN_USE_FILE: &str = "in-use";
const LOG_LINES_SHOWN: usize = 5;
const EXAMPLES: &str = "\
Examples:
  holdfast up                                  three nodes, until Ctrl-C
  holdfast up --nodes 6 --dir /tmp/hf --detach
  kill -9 $(cat /tmp/hf/node2.pid)             crash one; it is started again
  holdfast down --dir /tmp/hf

The data stays in the folder, and the next `holdfast up` carries on with it.";

/// Start a whole cluster on this machine, and wait until it is healthy
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    /// The folder for the cluster file, and for the nodes' data and logs
    #[arg(long, default_value = LOCAL_FOLDER)]
    dir: PathBuf,
    /// How many nodes [default: 3]
    #[arg(long)]
    nodes: Option<u16>,
    /// How many homes [default: two for each node]
    #[arg(long)]
    homes: Option<u32>,
    /// Copies of each home [default: 3, or one on each node if there are fewer]
    #[arg(long)]
    replicas: Option<u32>,
    /// The size of the space [default: 8GiB]
    #[arg(long, value_parser = parse_size, value_name = "SIZE")]
    space: Option<u64>,
    /// The first node's port; the others follow in steps of 4 [default: any that are free]
    #[arg(long)]
    port: Option<u16>,
    /// Return once it is healthy, and leave it running until `holdfast down`
    #[arg(long)]
    detach: bool,
    // Off by default, since a local cluster should heal as one under systemd does. It keeps a killed node down, so turn it
    // on to watch a cluster run without one. There is no gain to measure. See journal/decisions/switches.md.
    /// Leave a node that dies down, instead of starting it again after 2 s
    #[arg(long)]
    no_restart: bool,
    /// This is the process that --detach leaves behind.
    #[arg(long, hide = true)]
    detached: bool,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    folder::make(&args.dir)?;
    if args.detached {
        rustix::process::setsid()?;
    } else if args.detach {
        return detach(&args.dir);
    }
    let stop = holdfast_cli::signals::stop_flag(&[SIGINT, SIGTERM, SIGHUP])?;
    folder::hold(&args.dir, &stop)?;
    let lock = File::open(folder::lock_path(&args.dir))?;
    ensure!(
        !folder::record_path(&args.dir).exists(),
        "{0} belongs to `holdfast run`. To look at its space, use `holdfast run --dir {0} --restarts 0 -- bash`",
        args.dir.display()
    );
    let mut file = load_or_create(&args)?;
    copied::take_over(&args.dir, &mut file, args.port)?;
    ensure!(args.port.is_none_or(|asked| local::loopback(asked) == file.nodes()[0]), other_shape(&args.dir));
    let turn = copied::take_turn(&file)?;
    // Their health would pass for that of ours, which would take over with older data once those have stopped.
    ensure!(
        turn.is_some() && Surveyor::new(&file)?.reach().is_err(),
        "this cluster's nodes are already running from another folder, or were started by hand. Stop them first"
    );
    PortBook::of_user().note(&file.nodes());
    crate::owner::break_hard_links(&args.dir)?;
    let mut seal = Seal::new(&args.dir)?;
    let (handle, mut name) = (OpenFolder::open(&args.dir)?, fs::canonicalize(&args.dir)?);
    copied::note_in_use(&args.dir);
    digests::delete(&args.dir)?;
    let for_programs = local::grant_program_in(&args.dir, &file)?;
    let mut nodes = LocalNodes::new(&crate::options::own_path()?, &args.dir);
    nodes.outlasts_renames = true;
    let staying = (0..).zip(file.nodes()).filter(|(node, _)| !file.removed.contains(node));
    let (ours, foreign): (Vec<_>, Vec<_>) =
        staying.partition(|(node, info)| (*node as usize) < file.layout.nodes.len() || is_here(info));
    let foreign = Vec::from_iter(foreign.into_iter().map(|(node, _)| node));
    let status = ours
        .into_iter()
        .try_for_each(|(node, _)| nodes.start(node).with_context(|| format!("cannot start node {node}")))
        .and_then(|()| wait_healthy(&file, &mut nodes, &foreign, &stop))
        .inspect_err(|_| stop_nodes(&mut nodes, &handle, &lock))?;
    let verdict = status.verdict();
    // The first start has only now made the directories.
    copied::note_in_use(&args.dir);
    let dir = args.dir.display();
    let path = local::cluster_file_in(&args.dir);
    let how = if args.detached { "" } else { "Ctrl-C or " };
    // The empty line tells the process that detached us that it may return.
    crate::announce(format!(
        "{verdict}\nThe cluster file is {}, and programs attach with {}.\nStop it with {how}`holdfast down --dir {dir}`.\n\n",
        path.display(),
        for_programs.display()
    ));
    let mut dead: Vec<(NodeId, Instant)> = Vec::new();
    while !stop.load(Ordering::Relaxed) {
        thread::sleep(TICK);
        ensure!(!handle.is_lost(&lock), "{} was deleted or replaced, so its cluster stops", name.display());
        seal.tend();
        if handle.follow(&mut name) {
            nodes.move_to(&name);
        }
        tend(&mut nodes, &name, &mut dead, !args.no_restart);
    }
    stop_nodes(&mut nodes, &handle, &lock);
    Ok(())
}

/// Leaves the folder fit to be copied.
fn stop_nodes(nodes: &mut LocalNodes, folder: &OpenFolder, lock: &File) {
    nodes.kill_all();
    if !folder.is_lost(lock) {
        copied::note_stopped(&folder.own_path());
    }
}

fn load_or_create(args: &Args) -> anyhow::Result<ClusterFile> {
    let path = local::cluster_file_in(&args.dir);
    // A link that leads nowhere may be to a volume that has not mounted.
    if path.exists() || path.is_symlink() {
        let file = ClusterFile::load(&path)?;
        let Layout { nodes, homes, replicas, space_bytes, .. } = &file.layout;
        ensure!(
            args.nodes.is_none_or(|asked| usize::from(asked) == nodes.len())
                && args.homes.is_none_or(|asked| asked == *homes)
                && args.replicas.is_none_or(|asked| asked == *replicas)
                && args.space.is_none_or(|asked| asked == *space_bytes),
            other_shape(&args.dir)
        );
        return Ok(file);
    }
    let count = args.nodes.unwrap_or(3);
    let file = ClusterFile::create(Layout {
        nodes: addresses(args.port, count.into())?,
        homes: args.homes.unwrap_or(2 * u32::from(count)),
        replicas: args.replicas.unwrap_or(count.min(3).into()),
        space_bytes: args.space.unwrap_or(8 << 30),
        timing: Default::default(),
        cells: Default::default(),
    })?;
    file.save(&path)?;
    Ok(file)
}

fn other_shape(dir: &Path) -> String {
    format!(
        "{} holds a cluster of another shape. Leave out the options to start that one, or choose another --dir",
        dir.display()
    )
}

fn addresses(first_port: Option<u16>, count: usize) -> anyhow::Result<Vec<NodeInfo>> {
    let Some(first) = first_port else { return Ok(local::free_addresses(count)?) };
    let ports = (first..=u16::MAX).step_by(PORTS_PER_NODE.into()).take(count);
    ensure!(ports.len() == count, "--port {first} leaves no room for {count} nodes");
    Ok(ports.map(local::loopback).collect())
}

/// A node that was added may be on another machine, or on none.
fn is_here(node: &NodeInfo) -> bool {
    TcpListener::bind((node.machine().trim_matches(['[', ']']), 0)).is_ok()
}

/// If some `foreign` node is down, it waits only until the others answer. The operator then needs them to remove that one.
fn wait_healthy(
    file: &ClusterFile,
    nodes: &mut LocalNodes,
    foreign: &[NodeId],
    stop: &AtomicBool,
) -> anyhow::Result<Status> {
    let mut surveyor = Surveyor::new(file)?;
    let deadline = Instant::now() + START_TIMEOUT;
    loop {
        let health = surveyor.wait_healthy(TICK);
        ensure!(!stop.load(Ordering::Relaxed), "stopped before the cluster was healthy");
        if let Some(&(node, exit)) = nodes.reap().first() {
            let log = nodes.log(node);
            let tail = nodes.log_tail(node, LOG_LINES_SHOWN);
            bail!("node {node} did not start ({exit}). {} ends with:\n{tail}", log.display());
        }
        if let Err(SurveyError::Unhealthy(_, status)) = &health {
            ensure!(
                !status.emptied || status.nodes.iter().any(|node| node.state == NodeState::Down),
                "the nodes' directories are empty, and a cluster file founds only one cluster, on the day that it is made. Put \
                 them back, or delete the whole folder to start afresh"
            );
            let mut down = status.nodes.iter().filter(|node| node.state == NodeState::Down).peekable();
            if down.peek().is_some() && down.all(|node| foreign.contains(&node.id)) {
                return Ok((**status).clone());
            }
        }
        if health.is_ok() || Instant::now() >= deadline {
            return health.context("gave up, and stopped the nodes");
        }
    }
}

/// Each of the `dead` comes with the time at which it is to be started again.
fn tend(nodes: &mut LocalNodes, dir: &Path, dead: &mut Vec<(NodeId, Instant)>, restart: bool) {
    for (node, exit) in nodes.reap() {
        tracing::warn!("node {node} ended ({exit}); its log is {}", nodes.log(node).display());
        let is_removed =
            ClusterFile::load(local::cluster_file_in(dir)).is_ok_and(|it| it.removed.contains(&node));
        dead.extend((restart && !is_removed).then(|| (node, Instant::now() + RESTART_AFTER)));
    }
    dead.retain_mut(|(node, due)| {
        if Instant::now() < *due {
            return true;
        }
        *due = Instant::now() + RESTART_AFTER;
        tracing::info!("starting node {node} again");
        if let Ok(program) = crate::options::own_path() {
            nodes.program = program;
        }
        nodes.start(*node).inspect_err(|error| tracing::error!("cannot start it: {error}")).is_err()
    });
}

fn detach(dir: &Path) -> anyhow::Result<()> {
    let path = dir.join("up.log");
    let log = File::options().create(true).append(true).open(&path);
    let log = log.with_context(|| format!("cannot write {}", path.display()))?;
    let logged_before = log.metadata()?.len() as usize;
    let mut command = Command::new(crate::options::own_path()?);
    command.args(env::args_os().skip(1)).arg("--detached");
    let mut child = command.stdin(Stdio::null()).stdout(Stdio::piped()).stderr(log).spawn()?;
    for line in BufReader::new(child.stdout.take().expect("piped")).lines() {
        match line? {
            line if line.is_empty() => return Ok(()),
            line => crate::print(&(line + "\n"))?,
        }
    }
    child.wait()?;
    let log = fs::read(path)?;
    let why = String::from_utf8_lossy(log.get(logged_before..).unwrap_or_default());
    bail!("{}", why.trim_end().trim_start_matches("error: "))
}
