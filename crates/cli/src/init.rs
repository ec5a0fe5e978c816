//! `holdfast init`: writes the cluster file.

use std::collections::BTreeSet;
use std::fs;
use std::net::Ipv6Addr;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use bytesize::ByteSize;
use holdfast_admin::local::PORTS_PER_NODE;
use holdfast_transport::{ClusterFile, split_address};
use holdfast_wire::Layout;
use holdfast_wire::layout::{NodeInfo, Timing};

use crate::options::{describe_nodes, parse_size};
use crate::sizing;

const EXAMPLES: &str = "\
Examples:
  holdfast init --machines db1,db2,db3 --space 8GiB --out cluster.toml
  holdfast init --machines $(cat hosts) --space 2TiB --out cluster.toml
  holdfast init --nodes a1:7000,a2:7000,b1:7000,b2:7000,c1:7000,c2:7000 --domains a,a,b,b,c,c \\
                --homes 12 --space 64GiB --out cluster.toml

Then make each machine its file with `holdfast grant node`, and run `holdfast node` there.";

/// Write the file that describes a new cluster and holds its secret. Starts nothing
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    /// The machines' names or addresses. Each gets as many nodes as its share of a full space needs
    #[arg(long, required_unless_present = "nodes", conflicts_with = "nodes", num_args = 1.., value_name = "HOST,...")]
    machines: Vec<String>,
    /// The first port on each of --machines. Each node there takes the next four
    #[arg(long, default_value_t = 7000, conflicts_with = "nodes")]
    port: u16,
    /// How many nodes each of --machines runs. A busy node uses about two cores [default: by --space, from 1 to 8]
    #[arg(long, conflicts_with = "nodes", value_parser = clap::value_parser!(u16).range(1..=1000), value_name = "N")]
    nodes_per_machine: Option<u16>,
    /// In place of --machines: the nodes, numbered from 0. Each may use PORT to PORT+3; those with one HOST share a machine
    #[arg(long, value_delimiter = ',', value_name = "HOST:PORT,...")]
    nodes: Vec<String>,
    /// How many homes to spread the pages over [default: at least two a machine, or one above 128 machines, of up to 5GiB each]
    #[arg(long)]
    homes: Option<u32>,
    /// The size of the space, up to 16TiB. Pages that are never written cost nothing, and `holdfast grow` raises it
    #[arg(long, value_parser = parse_size, value_name = "SIZE")]
    space: u64,
    /// Copies of each home. 3 survive one failure, 5 survive two
    #[arg(long, default_value_t = 3)]
    replicas: u32,
    // Off by default, since only the operator knows what fails together. With it, the loss of a rack takes one replica of
    // each group: 1,000 simulated machines lost one domain of 32, and the slowest section took 0.66 s. No run without
    // domains was compared. Give it wherever machines share power or a switch. See journal/decisions/cells.md.
    /// The failure domain (a rack, a zone) of each of --machines or --nodes. Replicas spread over them
    #[arg(long, value_delimiter = ',', value_name = "NAME,...")]
    domains: Vec<String>,
    // Off below 48 nodes. Cells fill packets: with 200 compute nodes on 12 homes, one cell served 24,996 sections a second
    // with a p99 of 74 ms, against 20,446 and 2,097 ms. They are off in small clusters because each hop adds delay: on 16
    // simulated machines the median rose from 10 to 17 ms. Turn them on for hundreds of compute nodes, with `--cells 1` on a
    // dozen machines. See journal/decisions/cells.md.
    /// Group the machines into this many cells, which carry each other's messages in full packets; 0 links every pair
    /// of processes directly [default: 0 below 48 nodes, else about the square root of the number of machines,
    /// or above 128 the cube root]
    #[arg(long)]
    cells: Option<u32>,
    // Off by default. With it, groups go on by themselves within seconds of a majority's return, where they would wait for every
    // member or for `give-up`. It is off because one disk that is put back or cloned can then lose commits, unnoticed. Turn it on
    // where nobody restores snapshots of these machines. See journal/decisions/trusted-disks.md.
    /// Promise that no node's disk or machine is ever put back or cloned, so that a majority goes on by itself after
    /// a power loss. See `holdfast trust-disks --help`
    #[arg(long)]
    trust_disks: bool,
    /// Where to write the file. An existing one is kept under another name
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
    #[command(flatten)]
    timing: TimingArgs,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Timing (decides how fast an answer comes, never whether it is right)")]
struct TimingArgs {
    /// Replace a leader that has been silent for this long
    #[arg(long, value_name = "MS", default_value_t = Timing::default().failover_ms)]
    failover_ms: u64,
    /// Settle a prepared section that has had no decision for this long
    #[arg(long, value_name = "MS", default_value_t = Timing::default().settle_ms)]
    settle_ms: u64,
    /// Fence a compute node that has been silent for this long (at least 3000)
    #[arg(long, value_name = "MS", default_value_t = Timing::default().fence_ms)]
    fence_ms: u64,
    /// Rebuild elsewhere the replicas of a node that has been silent for this long
    #[arg(long, value_name = "MS", default_value_t = Timing::default().repair_ms)]
    repair_ms: u64,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let nodes = if args.nodes.is_empty() {
        nodes_of_machines(&args)?
    } else {
        describe_nodes(&args.nodes, args.domains.clone())?
    };
    let Args { homes, space, replicas, cells, trust_disks, out, timing, .. } = args;
    let TimingArgs { failover_ms, settle_ms, fence_ms, repair_ms } = timing;
    let timing = Timing { failover_ms, settle_ms, fence_ms, repair_ms, ..Timing::default() };
    let layout = Layout::new(nodes, 1, replicas, space);
    let layout = Layout { timing, cells: cells.unwrap_or(layout.cells), ..layout };
    let homes = homes.unwrap_or_else(|| sizing::homes(&layout));
    let file = ClusterFile::create(Layout { homes, ..layout })?;
    let file = if trust_disks { file.trusting_disks() } else { file };
    for warning in warnings(&file.layout)? {
        holdfast_cli::say!("warning: {warning}");
    }
    let path = crate::destination::resolve(&out)?;
    keep_existing(&path)?;
    file.save(&path)?;
    let out = out.display();
    let nodes = file.layout.nodes.len();
    let space = ByteSize(space);
    let needs = sizing::needs(&file.layout);
    let advice = sizing::advice(&file.layout).unwrap_or_default();
    crate::print(&format!(
        "Wrote {out}: {nodes} nodes, {homes} homes of {replicas} replicas, {space} of space.\n{needs}\
         It holds the cluster's secret, which allows everything. Give each machine and program a file of its own:\n  \
         holdfast grant node --cluster {out} --machine HOST --out HOST.toml\n  \
         holdfast grant program --cluster {out} --out program.toml\n\
         Then, within a day, start each machine's nodes there with\n  \
         holdfast node --cluster HOST.toml --dir DIR\n{advice}"
    ))
}

fn nodes_of_machines(args: &Args) -> anyhow::Result<Vec<NodeInfo>> {
    let parts = args.machines.iter().flat_map(|list| list.split([',', '\u{feff}']));
    let hosts = Vec::from_iter(parts.flat_map(str::split_whitespace));
    ensure!(!hosts.is_empty(), "--machines names no machine");
    let (machines, domains) = (hosts.len(), args.domains.len());
    ensure!(
        domains == 0 || domains == machines,
        "--domains names {domains} domains for {machines} machines: give one for each machine, in the same order"
    );
    let each =
        args.nodes_per_machine.unwrap_or(sizing::nodes_per_machine(machines, args.replicas, args.space));
    let last_port =
        args.port.checked_add(each * PORTS_PER_NODE - 1).context("the ports run out: give a lower --port")?;
    let (mut nodes, mut seen) = (Vec::new(), BTreeSet::new());
    for (nth, host) in hosts.into_iter().enumerate() {
        ensure!(seen.insert(host.to_lowercase()), "the machine {host} is named twice");
        let host = host.parse::<Ipv6Addr>().map_or(host.into(), |address| format!("[{address}]"));
        ensure!(
            host.ends_with(']') || !host.contains(':'),
            "{host} has a port: give it with --port, or use --nodes"
        );
        let domain = args.domains.get(nth).map_or("", |domain| domain.trim());
        let ports = (args.port..=last_port).step_by(PORTS_PER_NODE.into());
        nodes.extend(ports.map(|port| NodeInfo { address: format!("{host}:{port}"), domain: domain.into() }));
    }
    Ok(nodes)
}

fn warnings(layout: &Layout) -> anyhow::Result<Vec<String>> {
    let mut warnings = Vec::new();
    let machines = layout.machine_count();
    let replicas = layout.replicas as usize;
    if machines < replicas {
        warnings.push(format!(
            "too few machines ({machines}) for {replicas} replicas. They go on different nodes, but some share \
             a machine, and losing that machine can stop the cluster or lose data"
        ));
    }
    if replicas < 3 {
        warnings.push(format!("with --replicas {replicas}, a home stops when any one of its nodes does"));
    }
    warnings.extend(what_goes_unnoticed(layout.replicas).map(String::from));
    let addresses = layout.nodes.iter().map(|node| split_address(&node.address));
    let mut addresses = addresses.collect::<Result<Vec<_>, _>>()?;
    addresses.sort_unstable();
    if let Some([(host, low), (_, high)]) =
        addresses.windows(2).find(|pair| pair[0].0 == pair[1].0 && pair[1].1 - pair[0].1 < PORTS_PER_NODE)
    {
        warnings.push(format!(
            "a node may use {PORTS_PER_NODE} ports, so {host}:{low} and {host}:{high} overlap"
        ));
    }
    Ok(warnings)
}

/// The faults that no rule can tell from a plain restart, with so few replicas.
pub fn what_goes_unnoticed(replicas: u32) -> Option<&'static str> {
    match replicas {
        1 => Some(
            "with a single replica, a node that comes back with an old copy of its directory loses the commits since, and \
             nothing can notice. Never start a node from a snapshot or a backup of its disk",
        ),
        2 => Some(
            "with two replicas, a replaced machine that wakes up beside an old disk loses commits, and nothing can \
             notice. Make sure that a machine is off for good before another takes its address",
        ),
        _ => None,
    }
}

/// The old file may be the only key to a cluster's data.
fn keep_existing(path: &Path) -> anyhow::Result<()> {
    let Ok(existing) = fs::metadata(path) else { return Ok(()) };
    if existing.len() > 0 {
        let names = (1..).map(|number| PathBuf::from(format!("{}.old{number}", path.display())));
        let kept =
            names.into_iter().find(|name| name.symlink_metadata().is_err()).expect("the names never end");
        fs::rename(path, &kept)
            .with_context(|| format!("cannot move the existing {} aside", path.display()))?;
        holdfast_cli::say!(
            "warning: {} existed, and is now {}. The new file is for a new cluster; old nodes need the old one",
            path.display(),
            kept.display()
        );
    }
    Ok(())
}
