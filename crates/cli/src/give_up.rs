//! `holdfast give-up`: the operator's word that a node's former disk is gone for good.

use anyhow::{bail, ensure};
use holdfast_admin::Operator;
use holdfast_wire::NodeId;

use crate::options::ClusterOption;

const EXAMPLES: &str = "\
First try to start the node with its own disk: that loses nothing, and this command may.

Examples:
  holdfast give-up --cluster cluster.toml --id 2                  only say what may be lost
  holdfast give-up --cluster cluster.toml --id 2 --accept-loss";

/// Say that a node's disk is gone for good, so that the groups which wait for it go on from their other replicas
///
/// The node may be dark, or run with an empty directory. `holdfast status` names the nodes that groups wait for.
/// A group goes on only if its other disks are enough to have every commit. No node is removed.
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterOption,
    /// The nodes' numbers
    #[arg(long = "id", required = true, value_delimiter = ',', value_name = "N,...")]
    ids: Vec<NodeId>,
    // Off by default. It ends a group's wait for a disk; that has no figure, since the wait has no other end. It is off
    // because commits are lost if a remaining disk is an old copy. Give it once the disk is gone for good. See
    // journal/bugs/recovery-waits-for-all.md.
    /// Do it, knowing that commits may be lost if one of the remaining disks is an old copy
    #[arg(long)]
    accept_loss: bool,
}

/// Says what giving these nodes up may lose, and fails unless that is accepted.
pub fn confirm(nodes: &[NodeId], accept_loss: bool) -> anyhow::Result<()> {
    crate::print(&format!(
        "Going on without the disks of {nodes:?} trusts the remaining disks. If one of those is an old copy, such as a \
         restored snapshot, the commits since that copy may be lost, and nothing will show it.\n"
    ))?;
    ensure!(
        accept_loss,
        "nothing was changed. Bring {nodes:?} back with their own disks if you can. To go on without, add --accept-loss"
    );
    Ok(())
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let mut operator = Operator::new(&args.cluster.load()?)?;
    let (survey, _) = operator.look_before_order()?;
    if let Some(node) = args.ids.iter().find(|&&node| node as usize >= survey.view.nodes.len()) {
        bail!("there is no node {node}");
    }
    confirm(&args.ids, args.accept_loss)?;
    // The word holds only among the processes that it saw, so it waits for those that are still starting.
    let (_, survey) = operator.find_awaited(&args.ids)?;
    operator.give_up(&args.ids, &survey);
    let mut status = operator.deliver_word()?;
    if status.awaited.is_empty() && status.missing.is_empty() {
        status = operator.await_leaders()?;
    }
    status.file_name = args.cluster.path.display().to_string();
    crate::print(&match status.groups().all(|(_, group)| group.leader.is_some()) {
        true => format!("Done: no group waits for {:?}.\n", args.ids),
        false => format!("The word is given, but some groups need more.\n{status}"),
    })
}
