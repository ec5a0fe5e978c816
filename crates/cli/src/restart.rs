//! `holdfast restart`: has the root restart the nodes in turn.

use anyhow::bail;
use holdfast_admin::{NodeState, Operator, OrderError, Status, Survey};
use holdfast_wire::view::orders::{Duty, Step};
use holdfast_wire::{NodeId, View};

use crate::options::ClusterOption;
use crate::progress::{Watching, hindrance};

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
/// Each node first tries that file out. If it could not start or join, the node runs on as it is, and the restart is called
/// off. `holdfast upgrade --help` has the other steps of an upgrade.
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
        cancel(&mut operator)?;
        return crate::print("No more nodes will restart.\n");
    }
    let are_members = |view: &View| args.ids.iter().all(|&node| view.staying().any(|it| it == node));
    let view = args
        .watching
        .order_once_ready(&mut operator, are_members, |view, status| wish(&args.ids, view, status))?;
    let mut done = named(&args.ids, &view);
    done.retain(|&node| view.restart_roll.contains(&node) && !view.duty(node).restarts());
    if !done.is_empty() {
        crate::print(&format!("Nodes {done:?} have had their turn in this restart, and get no other.\n"))?;
    }
    let mut is_refused = false;
    let watched =
        args.watching.watch(&mut operator, "Done: no node is left to restart.", |_, survey, status| {
            if let Some(why) = refusal(survey) {
                is_refused = true;
                bail!("{why}");
            }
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
        });
    if is_refused {
        match cancel(&mut operator) {
            Ok(_) => holdfast_cli::say!(
                "The restart is called off. The nodes that have not restarted run on as they are."
            ),
            Err(error) => holdfast_cli::say!("The restart could not be called off: {error}"),
        }
    }
    watched
}

/// Why some nodes will not restart, if any says so.
fn refusal(survey: &Survey) -> Option<String> {
    let due = survey.statuses().filter(|status| survey.view.duty(status.node).restarts());
    let mut refusals = due.filter_map(|status| Some((status.node, status.restart_refusal.as_ref()?)));
    let (node, why) = refusals.next()?;
    Some(match refusals.count() {
        0 => format!("on node {node}, {why}"),
        more => format!("on node {node}, {why}. {more} more refuse too"),
    })
}

fn cancel(operator: &mut Operator) -> Result<View, OrderError> {
    operator.countermand(|view| restarting(view).map(|node| Step::Assign(node, Duty::Serving)).collect())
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
