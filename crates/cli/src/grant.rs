//! `holdfast grant`: derives a file for a node, a program or a read-only program from the operator's.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{bail, ensure};
use holdfast_transport::ClusterFile;
use holdfast_wire::{NodeId, Role};

use crate::options::ClusterOption;

const EXAMPLES: &str = "\
Examples:
  holdfast grant node --machine db1 --cluster cluster.toml --out db1.toml
  holdfast grant program --cluster cluster.toml --out solver.toml
  holdfast grant read-only --cluster cluster.toml --out viewer.toml";

/// Write a cluster file whose key is good for one role only
///
/// It needs the file from `holdfast init`, and no running cluster. Each grant has a key of its own, which `holdfast revoke`
/// withdraws. Any number of processes may share a program's file.
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    /// What the file is for
    #[arg(value_enum)]
    role: Kind,
    /// For a node's file: the numbers of the nodes that it may run
    #[arg(long = "id", value_delimiter = ',', value_name = "N,...")]
    ids: Vec<NodeId>,
    /// For a node's file: every node of this host
    #[arg(long, value_name = "HOST", conflicts_with = "ids")]
    machine: Option<String>,
    /// Where to write it. An earlier file of this cluster is replaced, and its key stays good
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
    #[command(flatten)]
    cluster: ClusterOption,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Kind {
    /// Runs the nodes that --id or --machine names, and is otherwise read-only
    Node,
    /// Reads, writes and calls. It is trusted with all the data, and gives no order
    Program,
    /// Reads, takes backups and shows the status
    ReadOnly,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let cluster = args.cluster.load()?;
    let roles: Vec<Role> = match args.role {
        Kind::Node => node_roles(&cluster, &args)?,
        _ if !args.ids.is_empty() || args.machine.is_some() => {
            bail!("--id and --machine are for a node's file")
        }
        Kind::Program => vec![Role::Program],
        Kind::ReadOnly => vec![Role::ReadOnly],
    };
    let granted = cluster.grant(&roles)?;
    let out = crate::destination::resolve(&args.out)?;
    if out.exists() {
        check_dispensable(&out, &cluster, &args.cluster.path)?;
        granted.update(&out)?;
    } else {
        granted.save(&out)?;
    }
    let id = granted.keys()[0].id;
    crate::print(&format!("Wrote {}: key {id}, for {}.\n", args.out.display(), Role::list(&roles)))
}

fn node_roles(cluster: &ClusterFile, args: &Args) -> anyhow::Result<Vec<Role>> {
    let nodes = cluster.nodes();
    if let Some(id) = args.ids.iter().find(|&&id| id as usize >= nodes.len()) {
        bail!("there is no node {id}: the cluster file lists {}, numbered from 0", nodes.len());
    }
    let is_meant = |id: &NodeId| match &args.machine {
        Some(machine) => nodes[*id as usize].machine() == machine && !cluster.removed.contains(id),
        None => args.ids.contains(id),
    };
    let roles = Vec::from_iter((0..nodes.len() as NodeId).filter(is_meant).map(Role::Node));
    ensure!(
        !roles.is_empty(),
        "name the nodes with --id, or with --machine their host as the cluster file has it"
    );
    Ok(roles)
}

/// Nothing can bring back the operator's secret.
fn check_dispensable(out: &Path, cluster: &ClusterFile, cluster_path: &Path) -> anyhow::Result<()> {
    let name = out.display();
    ensure!(
        fs::canonicalize(out).ok() != fs::canonicalize(cluster_path).ok(),
        "{name} is the operator's own file. Give --out another name"
    );
    ensure!(
        ClusterFile::load(out).is_ok_and(|old| cluster.supersedes(&old)),
        "{name} exists, and is not a file that this cluster's could replace. Delete it, or give --out another name"
    );
    Ok(())
}
