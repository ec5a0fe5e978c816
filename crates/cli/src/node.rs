//! `holdfast node`: runs one node.

use std::net::SocketAddr;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::Command;

use anyhow::Context;
use holdfast_node::Ending;
use holdfast_protocol::NodeId;

use crate::options::{ClusterOption, parse_size};

/// Run one node in the foreground, until SIGTERM or Ctrl-C
///
/// The same line starts it the first time and after a crash, whether its directory is intact, out of date,
/// damaged or empty. It catches up from its peers before it votes or answers.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  holdfast node --cluster cluster.toml --id 0 --dir /var/lib/holdfast")]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterOption,
    /// The node's number: its place in the cluster file, from 0
    #[arg(long)]
    id: NodeId,
    /// Where the node keeps all its state. Made if it is missing
    #[arg(long)]
    dir: PathBuf,
    /// How much memory the node may use beyond the data that it holds
    #[arg(long, value_name = "SIZE", value_parser = parse_size)]
    memory_budget: Option<u64>,
    /// The size that the log stays near. A longer log means fewer checkpoints and a slower start
    /// [default: four times the data and at least 256MiB, as far as the disk has room]
    #[arg(long, value_name = "SIZE", value_parser = parse_size)]
    log_limit: Option<u64>,
    /// Serve this node's Prometheus metrics at http://ADDRESS/metrics, to anyone who can reach it
    #[arg(long, value_name = "IP:PORT")]
    metrics: Option<SocketAddr>,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    // Asked now, since later the file may have been replaced, and it is the new one that a restart must run.
    let program = std::env::current_exe()?;
    let server = holdfast_node::Server::start(holdfast_node::Options {
        cluster_file: args.cluster.path.clone(),
        id: args.id,
        dir: args.dir,
        memory_budget_bytes: args.memory_budget,
        log_limit_bytes: args.log_limit,
    })?;
    if let Some(address) = args.metrics {
        let address =
            holdfast_watch::serve_node_metrics(&args.cluster.load()?, args.id, server.metrics(), address)?;
        tracing::info!("metrics at http://{address}/metrics");
    }
    if holdfast_node::run(server)? == Ending::Restart {
        tracing::info!(program = %program.display(), "restarting");
        let error = Command::new(&program).args(std::env::args_os().skip(1)).exec();
        return Err(error).with_context(|| format!("cannot restart as {}", program.display()));
    }
    Ok(())
}
