//! `holdfast add`, `remove` and `replace`: one order, that some nodes join and some leave.

use std::fs;
use std::path::Path;

use anyhow::{Context, ensure};
use holdfast_admin::{NodeState, Operator, Status, Survey};
use holdfast_transport::ClusterFile;
use holdfast_wire::layout::NodeInfo;
use holdfast_wire::view::orders::Duty;
use holdfast_wire::{NodeId, View};
use rustix::fs::{AtFlags, CWD, StatxAttributes, StatxFlags, statx};

use crate::options::{ClusterOption, describe_nodes};
use crate::progress::{Watching, hindrance};

/// Add nodes to a running cluster, and spread replicas and leaders over them
///
/// Writes the new nodes into the cluster file. Copy that to their machines and start them, while this waits.
/// Adding a node that is draining or was removed puts it back in service, under its old number.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  holdfast add --cluster cluster.toml --nodes db6:7000,db7:7000")]
pub struct AddArgs {
    /// The new nodes. They are numbered on from the last
    #[arg(long, required = true, value_delimiter = ',', value_name = "HOST:PORT,...")]
    nodes: Vec<String>,
    /// Each one's failure domain
    #[arg(long, value_delimiter = ',', value_name = "NAME,...")]
    domains: Vec<String>,
    #[command(flatten)]
    common: Common,
}

/// Move every replica off some nodes, running or dead, and remove them from the cluster
///
/// After a power loss, groups wait for every member. If they are waiting for these nodes, it refuses without --accept-loss.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  holdfast remove --cluster cluster.toml --id 3")]
pub struct RemoveArgs {
    /// The nodes' numbers
    #[arg(long = "id", required = true, value_delimiter = ',', value_name = "N,...")]
    ids: Vec<NodeId>,
    // Off by default. It lets the removal go on while groups wait for these nodes; there is no gain to measure. It is off
    // because it can lose a write that only a slow machine has. Give it once their disks are gone for good. See
    // journal/bugs/replace-trusts.md.
    /// If groups wait for these nodes, give their disks up as `holdfast give-up` does. That may lose commits
    #[arg(long)]
    accept_loss: bool,
    #[command(flatten)]
    common: Common,
}

/// Replace nodes, running or dead, by new ones at other addresses: `add` and `remove` in one
///
/// Like `remove`, it needs --accept-loss if groups are waiting for these nodes.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  holdfast replace --cluster cluster.toml --id 2 --with db9:7000")]
pub struct ReplaceArgs {
    /// The numbers of the nodes that go
    #[arg(long = "id", required = true, value_delimiter = ',', value_name = "N,...")]
    ids: Vec<NodeId>,
    // Off by default. It gains and risks the same as for `remove`, above. Give it once their disks are gone for good. See
    // journal/bugs/replace-trusts.md.
    /// If groups wait for these nodes, give their disks up as `holdfast give-up` does. That may lose commits
    #[arg(long)]
    accept_loss: bool,
    /// The nodes that come. They get new numbers
    #[arg(long, required = true, value_delimiter = ',', value_name = "HOST:PORT,...")]
    with: Vec<String>,
    /// Each new node's failure domain
    #[arg(long, value_delimiter = ',', value_name = "NAME,...")]
    domains: Vec<String>,
    #[command(flatten)]
    common: Common,
}

#[derive(clap::Args)]
struct Common {
    #[command(flatten)]
    cluster: ClusterOption,
    #[command(flatten)]
    watching: Watching,
}

pub fn add(args: AddArgs) -> anyhow::Result<()> {
    resize(&args.common, &describe_nodes(&args.nodes, args.domains)?, &[], false)
}

pub fn remove(args: RemoveArgs) -> anyhow::Result<()> {
    resize(&args.common, &[], &args.ids, args.accept_loss)
}

pub fn replace(args: ReplaceArgs) -> anyhow::Result<()> {
    resize(&args.common, &describe_nodes(&args.with, args.domains)?, &args.ids, args.accept_loss)
}

fn resize(
    common: &Common,
    joining: &[NodeInfo],
    leaving: &[NodeId],
    accept_loss: bool,
) -> anyhow::Result<()> {
    let mut file = common.cluster.load()?;
    let path = &common.cluster.path;
    ensure!(
        joining.iter().all(|node| !node.domain.is_empty())
            || file.nodes().iter().any(|it| it.domain.is_empty()),
        "this cluster's nodes have failure domains: name the new ones' with --domains"
    );
    for node in joining {
        holdfast_transport::split_address(&node.address)?;
    }
    if let Some(warning) =
        crate::init::what_goes_unnoticed(file.layout.replicas).filter(|_| !leaving.is_empty())
    {
        holdfast_cli::say!("warning: {warning}");
    }
    let members = || (0..).zip(file.nodes()).filter(|(node, _)| !file.removed.contains(node));
    if joining.iter().any(|new| members().all(|(_, listed)| listed.address != new.address)) {
        check_replaceable(path).with_context(|| {
            format!(
                "nothing was ordered. The new nodes are written into the cluster file, so give --cluster a copy that can be \
                 replaced, unlike {}",
                path.display()
            )
        })?;
    }
    let mut operator = Operator::new(&file)?;
    let (awaited, survey) = operator.find_awaited(leaving)?;
    if !awaited.is_empty() {
        // Nothing is given up for an order that would be refused. The root's view may know better, if there is a root.
        survey.view.resize(file.layout.replicas, joining, leaving).map_err(anyhow::Error::msg)?;
        crate::give_up::confirm(&awaited, accept_loss)?;
        operator.give_up(&awaited, &survey);
    }
    let returns = |(node, info): &(NodeId, &NodeInfo)| {
        survey.view.duty(*node) == Duty::Removed && joining.iter().any(|it| it.address == info.address)
    };
    let returning = Vec::from_iter((0..).zip(survey.view.nodes.iter()).filter(returns).map(|(node, _)| node));
    if !returning.is_empty() {
        survey.view.resize(file.layout.replicas, joining, leaving).map_err(anyhow::Error::msg)?;
        // No file has this before the nodes are back. Ours is ahead of the view if every directory was put back.
        file.ordered_at = file.ordered_at.max(survey.view.ordered_at) + 1;
        // Our copy of the file may not list them.
        let mut current = file.clone();
        current.added = survey.view.nodes[file.layout.nodes.len()..].to_vec();
        crate::keys::cut_off_former_keys(&current, &returning, file.ordered_at)?;
    }
    let view = operator.order(|view, _| view.resize(file.layout.replicas, joining, leaving))?;
    let is_joining =
        |&node: &NodeId| joining.iter().any(|it| it.address == view.nodes[node as usize].address);
    let newcomers: Vec<NodeId> = view.node_ids().filter(is_joining).collect();
    if !newcomers.is_empty() {
        update_file(&common.cluster, &file, &view).with_context(|| {
            format!(
                "the cluster has the order, and nodes {newcomers:?} were added, but not to the cluster file. Run this again \
                 with a copy that can be written"
            )
        })?;
    }
    for &node in &newcomers {
        let address = &view.nodes[node as usize].address;
        let path = path.display();
        crate::print(&format!(
            "Node {node} is {address}. Run: holdfast grant node --cluster {path} --id {node} --out node{node}.toml\n\
             Copy that file there, and run: holdfast node --cluster node{node}.toml --id {node} --dir DIR\n"
        ))?;
    }
    let done = match leaving {
        [] => "Done: replicas and leaders are spread.".into(),
        _ => format!("Done: {leaving:?} removed. Stop what still runs there, and delete its directory."),
    };
    common.watching.watch(&mut operator, &done, |operator, survey, status| {
        let left = left_to_do(operator, survey, status, &newcomers, leaving)?;
        if left.is_none()
            && let Err(error) = update_file(&common.cluster, &file, &survey.view)
        {
            tracing::warn!("the removal is not noted in the cluster file: {error}");
        }
        Ok(left)
    })
}

/// Secrets are often mounted read-only, or as single files.
fn check_replaceable(path: &Path) -> anyhow::Result<()> {
    let target = fs::canonicalize(path)?;
    tempfile::tempfile_in(crate::destination::folder_of(&target))?;
    let found = statx(CWD, &target, AtFlags::empty(), StatxFlags::empty());
    ensure!(
        !found.is_ok_and(|it| it.stx_attributes.contains(StatxAttributes::MOUNT_ROOT)),
        "it is a mount point"
    );
    Ok(())
}

fn update_file(cluster: &ClusterOption, first_read: &ClusterFile, view: &View) -> anyhow::Result<()> {
    let _turn = crate::file_lock::lock(&cluster.path)
        .with_context(|| format!("cannot lock {}", cluster.path.display()))?;
    // A later command may have written more nodes into the file since this one read it.
    let mut file = cluster.load()?;
    ensure!(
        file.id == first_read.id && file.salvage_name() == first_read.salvage_name(),
        "{} has become another cluster's file, and is left alone",
        cluster.path.display()
    );
    let mut added = view.nodes[file.layout.nodes.len()..].to_vec();
    // A copied cluster's nodes stay listed at the addresses that their directories remember.
    let listed = file.added.iter().zip(file.nodes().split_off(file.layout.nodes.len()));
    for (node, (first, _)) in added.iter_mut().zip(listed).filter(|(node, (_, now))| **node == *now) {
        node.clone_from(first);
    }
    let removed =
        Vec::from_iter((0..view.nodes.len() as NodeId).filter(|&it| view.duty(it) == Duty::Removed));
    let ordered_at = view.ordered_at.max(first_read.ordered_at);
    let is_later = ordered_at > file.ordered_at;
    if is_later {
        file.ordered_at = ordered_at;
    }
    if file.added.len() <= added.len() && (file.added != added || file.removed != removed) {
        file.added = added;
        file.removed = removed;
        file.update(&cluster.path)?;
    } else if is_later && let Err(error) = file.update(&cluster.path) {
        holdfast_cli::say!(
            "warning: {error}. To grant a key to a node that was removed before, run this again with a copy that can be written"
        );
    }
    Ok(())
}

fn left_to_do(
    operator: &Operator,
    survey: &Survey,
    status: &Status,
    newcomers: &[NodeId],
    leaving: &[NodeId],
) -> anyhow::Result<Option<String>> {
    let view = &survey.view;
    let stays = |node: &NodeId| view.duty(*node).stays();
    ensure!(
        newcomers.iter().all(stays) && !leaving.iter().any(stays),
        "a later order has overruled this one"
    );
    if let Some(node) =
        status.awaited.iter().find(|&&node| leaving.contains(&node) && !view.is_given_up(node))
    {
        return Ok(Some(format!(
            "some groups wait for node {node}. If that lasts and its disk is gone for good, run: holdfast give-up --id {node} --accept-loss"
        )));
    }
    let absent: Vec<_> = newcomers.iter().filter(|&&node| survey.status_of(node).is_none()).collect();
    if !absent.is_empty() {
        return Ok(Some(format!("waiting for {absent:?} to be started")));
    }
    let steps = operator.steps_left(survey, status);
    let is_in_place = |id| {
        let preferred = view.group(id).map(|group| group.wanted[0]);
        preferred.filter(|&node| survey.status_of(node).is_some())
    };
    let handing_over =
        status.groups().filter(|(id, it)| is_in_place(*id).is_some_and(|at| it.leader != Some(at)));
    let handing_over = handing_over.count();
    let held =
        view.groups().flat_map(|(_, group)| group.hosts()).filter(|node| leaving.contains(node)).count();
    Ok(if leaving.iter().any(|&node| view.duty(node) != Duty::Removed) {
        Some(format!("{held} replicas left to drain{}{}", hindrance(status), absent_takers(view, status)))
    } else if steps > 0 {
        Some(format!("{steps} moves left{}", hindrance(status)))
    } else if handing_over > 0 {
        Some(format!("{handing_over} leaders left to hand over{}", hindrance(status)))
    } else {
        (!status.healthy).then(|| format!("waiting for the cluster to be healthy{}", hindrance(status)))
    })
}

/// A dead node that holds nothing leaves the cluster healthy, and yet it may be the only place for a replica.
fn absent_takers(view: &View, status: &Status) -> String {
    let down = status.nodes.iter().filter(|it| it.state == NodeState::Down && view.duty(it.id).stays());
    let down = Vec::from_iter(down.map(|it| it.id));
    if down.is_empty() {
        return String::new();
    }
    format!("; nodes {down:?} are down, and can take none. If this lasts, start them or add others")
}
