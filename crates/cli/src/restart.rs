//! `holdfast restart`: has the root restart the nodes in turn.

use std::time::{Duration, Instant};

use holdfast_admin::{NodeState, Operator, OrderError, Status};
use holdfast_wire::view::orders::{Duty, Step};
use holdfast_wire::{NodeId, View};

use crate::options::ClusterOption;
use crate::progress::{Watching, hindrance};

/// A healthy cluster is not so for a moment whenever the root moves a replica or a leader.
const HEALTH_TIMEOUT: Duration = Duration::from_secs(10);

const EXAMPLES: &str = "\
Examples:
  holdfast restart --cluster cluster.toml             every node; run it again to watch
  holdfast restart --cluster cluster.toml --id 2,5
  holdfast restart --cluster cluster.toml --cancel";

/// Restart the nodes in turn, while programs go on
///
/// Each hands over what it leads, and then runs its program file anew, with the same command line and process id:
/// so replace the file first to upgrade. The next goes only when every replica has caught up. In a large cluster, up to
/// an eighth of the nodes go together if they share no group.
///
/// It first waits for the cluster to be healthy, for 10 s or for --timeout, and orders nothing if it is not.
///
/// If some of the nodes are in a restart that is under way, the others join it, and none restarts twice.
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterOption,
    /// Only these nodes
    #[arg(long = "id", value_delimiter = ',', value_name = "N,...")]
    ids: Vec<NodeId>,
    /// Spare the nodes that have not restarted yet
    #[arg(long, conflicts_with = "ids")]
    cancel: bool,
    #[command(flatten)]
    watching: Watching,
}

fn restarting(view: &View) -> impl Iterator<Item = NodeId> {
    view.node_ids().filter(|&node| view.duty(node).restarts())
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let mut operator = Operator::new(&args.cluster.load()?)?;
    if args.cancel {
        operator
            .countermand(|view| restarting(view).map(|node| Step::Assign(node, Duty::Serving)).collect())?;
        return crate::print("No more nodes will restart.\n");
    }
    let view = order_once_healthy(&mut operator, &args)?;
    let mut done = named(&args.ids, &view);
    done.retain(|&node| view.restart_roll.contains(&node) && !view.duty(node).restarts());
    if !done.is_empty() {
        crate::print(&format!("Nodes {done:?} have had their turn in this restart, and get no other.\n"))?;
    }
    args.watching.watch(&mut operator, "Done: no node is left to restart.", |_, survey, status| {
        let view = &survey.view;
        let away: Vec<NodeId> =
            restarting(view).filter(|&node| view.duty(node) != Duty::DueToRestart).collect();
        let now = match away[..] {
            [] => "waiting until all are caught up".into(),
            [node] => format!("it is node {node}'s turn"),
            [node, ..] => format!("it is the turn of node {node} and {} more", away.len() - 1),
        };
        let left = restarting(view).count();
        Ok((left > 0 || !status.healthy).then(|| format!("{left} left: {now}{}", hindrance(status))))
    })
}

fn order_once_healthy(operator: &mut Operator, args: &Args) -> Result<View, OrderError> {
    let timeout = args.watching.timeout.map_or(HEALTH_TIMEOUT, Duration::from_secs);
    let mut refused_at = None;
    loop {
        let mut are_members = true;
        let result = operator.order(|view, status| {
            are_members = args.ids.iter().all(|&node| view.staying().any(|it| it == node));
            wish(&args.ids, view, status)
        });
        if !matches!(result, Err(OrderError::Refused(_))) || !are_members {
            return result;
        }
        let since = refused_at.get_or_insert_with(|| {
            holdfast_cli::say!("Waiting up to {timeout:?} for the cluster to be ready.");
            Instant::now()
        });
        if since.elapsed() >= timeout {
            return result;
        }
    }
}

fn named(ids: &[NodeId], view: &View) -> Vec<NodeId> {
    if ids.is_empty() { view.staying().collect() } else { ids.to_vec() }
}

fn wish(ids: &[NodeId], view: &View, status: &Status) -> Result<Vec<Step>, String> {
    let mut nodes = named(ids, view);
    let is_up = |node: NodeId| status.nodes.iter().any(|it| it.id == node && it.state == NodeState::Up);
    // A cluster in mid-restart is seldom healthy. The root looks before each turn anyway.
    let is_under_way = nodes.iter().any(|&node| view.duty(node).restarts());
    if is_under_way {
        nodes.retain(|node| !view.restart_roll.contains(node));
    }
    if let Some(node) = nodes.iter().find(|&&node| !is_up(node) || !view.duty(node).stays()) {
        Err(format!("node {node} is not up and serving, so nothing was ordered:\n{status}"))
    } else if !status.healthy && !is_under_way {
        Err(format!("the cluster is not healthy, so nothing was restarted:\n{status}"))
    } else {
        Ok(nodes.into_iter().map(|node| Step::Assign(node, Duty::DueToRestart)).collect())
    }
}
