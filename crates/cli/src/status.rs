//! `holdfast status`: asks every node, and prints the verdict.

use std::time::{Duration, Instant};

use holdfast_admin::{Status, Surveyor};
use holdfast_wire::Layout;

use crate::options::ClusterOption;

const EXAMPLES: &str = "\
Examples:
  holdfast status --cluster cluster.toml
  holdfast status --cluster cluster.toml --json | jq .healthy
  holdfast status --cluster cluster.toml --wait 60 && echo 'safe to restart the next node'

Exits 0 if it reached the cluster, healthy or not; with --wait, only if every group has a leader and all its
replicas, with no restore under way. It may still be full.";

/// Say whether the cluster is healthy, how many more machines may fail, and what is wrong
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterOption,
    /// Print everything as JSON
    #[arg(long)]
    json: bool,
    /// List every home and compute node, not just the worst few
    #[arg(long)]
    all: bool,
    /// First wait this long for the cluster to be healthy, and for any restore to end
    #[arg(long, value_name = "SECONDS")]
    wait: Option<u64>,
}

/// For gaps in the heap.
const LONGEST_SEARCH: Duration = Duration::from_secs(1);

pub fn run(args: Args) -> anyhow::Result<()> {
    let cluster = args.cluster.load()?;
    let mut surveyor = Surveyor::new(&cluster)?;
    let mut status = match args.wait {
        Some(seconds) => surveyor.wait_open(Duration::from_secs(seconds))?,
        None => surveyor.status()?,
    };
    look_at_heap(&mut surveyor, &cluster.layout, &mut status);
    status.file_name = args.cluster.path.display().to_string();
    crate::print(&match (args.json, args.all) {
        (true, _) => format!("{}\n", json_of(&status)?),
        (false, true) => format!("{status:#}"),
        (false, false) => format!("{status}"),
    })
}

/// Fills in how much of the space is allocated, and which blocks no longer fit.
pub fn look_at_heap(surveyor: &mut Surveyor, layout: &Layout, status: &mut Status) {
    status.allocated_bytes =
        holdfast::allocated_bytes(layout, status.space_bytes, |extents| surveyor.peek(extents, status));
    status.unallocated_bytes = status.allocated_bytes.map(|bytes| status.space_bytes - bytes);
    let deadline = Instant::now() + LONGEST_SEARCH;
    status.refused_block_bytes = holdfast::least_refused_bytes(layout, status.space_bytes, |extents| {
        if Instant::now() < deadline && status.allocated_bytes.is_some() {
            surveyor.peek(extents, status)
        } else {
            None
        }
    });
}

/// Scripts go by `healthy`, so it is false while programs are refused room, like the verdict.
fn json_of(status: &Status) -> serde_json::Result<serde_json::Value> {
    let mut json = serde_json::to_value(status)?;
    json["whole"] = status.healthy.into();
    json["healthy"] = status.is_healthy_with_room().into();
    Ok(json)
}
