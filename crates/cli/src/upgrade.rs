//! `holdfast upgrade`: shows how far an upgrade has got, and finishes it.

use std::collections::BTreeMap;

use holdfast_admin::{Operator, Status};
use holdfast_wire::levels::{LEVELS, Level};
use holdfast_wire::view::orders::Step;
use holdfast_wire::{NodeId, View};

use crate::options::ClusterOption;
use crate::progress::Watching;

const EXAMPLES: &str = "\
An upgrade, once the new release is installed on every machine:
  holdfast restart --cluster cluster.toml             the nodes, in turn; restart programs when it suits you
  holdfast upgrade --cluster cluster.toml             who runs what
  holdfast upgrade --cluster cluster.toml --finish    no way back from here";

/// Each list is cut to so many names.
const MAX_NAMES: usize = 8;

/// Show which releases run, or finish an upgrade
///
/// Neighbouring releases work together, nodes and programs alike. Until the upgrade is finished, all keep to the older one's
/// messages and disk format, which are its level. So you can go back: install the older release, and run `holdfast restart`.
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterOption,
    /// Raise the cluster to the new release's level. From then on older nodes and programs are refused. It waits for 10 s, or
    /// for --timeout, until every node is up and no older one runs, and otherwise changes nothing
    #[arg(long)]
    finish: bool,
    #[command(flatten)]
    watching: Watching,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let mut operator = Operator::new(&args.cluster.load()?)?;
    let of_run = crate::run::level_of_run(&args.cluster.path)?;
    if !args.finish {
        let (survey, status) = operator.look()?;
        return crate::print(&describe(&survey.view, &status, of_run));
    }
    let wish = |view: &View, status: &Status| wish(view, status, of_run);
    let level = args.watching.order_once_ready(&mut operator, |_| true, wish)?.level.required;
    args.watching.watch(&mut operator, &format!("Done: the cluster is at {level}."), |_, survey, _| {
        let known = |node| survey.status_of(node).map(|status| (status.level.written, status.level.required));
        // A level is written only once every node has noted it, so one that is down by then is not waited for.
        let is_awaited = |&node: &NodeId| survey.view.level.written < level || known(node).is_some();
        let last = survey.view.node_ids().filter(is_awaited).min_by_key(|&node| known(node));
        Ok(last
            .filter(|&node| known(node) < Some((level, level)))
            .map(|node| format!("waiting for node {node}")))
    })
}

/// The newest level that this command or any node speaks.
fn goal(view: &View, status: &Status) -> Level {
    status
        .nodes
        .iter()
        .filter_map(|node| node.newest_level)
        .fold(view.level.required.max(LEVELS.newest), Level::max)
}

fn wish(view: &View, status: &Status, of_run: Option<Level>) -> Result<Vec<Step>, String> {
    let goal = goal(view, status);
    let is_any_down = status.nodes.iter().any(|it| it.newest_level.is_none());
    match obstacle(goal, view, status, of_run) {
        Some(down) if goal == view.level.required && goal > view.level.written && is_any_down => {
            Err(format!("the cluster cannot go to {goal} yet, since {down}"))
        }
        _ if goal == view.level.required => Ok(Vec::new()),
        _ if goal > LEVELS.newest => {
            Err(format!("this command does not speak {goal}. Use the new release's"))
        }
        None => Ok(vec![Step::Require(goal)]),
        Some(obstacle) => Err(format!("the cluster stays at {}, since {obstacle}", view.level.written)),
    }
}

/// `of_run` is the newest level of the `holdfast run` that the cluster belongs to. That has no epoch, so no status shows it.
fn obstacle(goal: Level, view: &View, status: &Status, of_run: Option<Level>) -> Option<String> {
    let nodes = |is_meant: fn(Option<Level>, Level) -> bool| {
        list(
            status
                .nodes
                .iter()
                .filter(|it| is_meant(it.newest_level, goal))
                .map(|it| format!("node {}", it.id)),
        )
    };
    let programs = status.computes.iter().filter(|it| it.newest_level < Some(goal));
    if let Some(down) = nodes(|newest, _| newest.is_none()) {
        Some(format!("these are down: {down}. Start them, or remove them"))
    } else if view.node_ids().any(|node| view.duty(node).restarts()) {
        Some("a restart is under way".into())
    } else if let Some(old) = nodes(|newest, goal| newest < Some(goal)) {
        Some(format!(
            "these run an older release: {old}. Install the new one there, and run `holdfast restart`"
        ))
    } else if of_run.is_some_and(|level| level < goal) {
        Some("its `holdfast run` is of an older release, and could not save the space. Finish the upgrade in the next run".into())
    } else {
        let old = list(programs.map(|it| it.name.clone()))?;
        Some(format!(
            "these programs are not known to speak {goal}: {old}. Let them end, or restart them with the new library"
        ))
    }
}

/// None if there are no names.
fn list(mut names: impl Iterator<Item = String>) -> Option<String> {
    let first = names.by_ref().take(MAX_NAMES).reduce(|all, name| format!("{all}, {name}"))?;
    Some(match names.count() {
        0 => first,
        more => format!("{first} and {more} more"),
    })
}

fn describe(view: &View, status: &Status, of_run: Option<Level>) -> String {
    let mut kinds = BTreeMap::<String, Vec<String>>::new();
    for node in &status.nodes {
        let kind = match node.release.as_ref().zip(node.newest_level) {
            Some((release, newest)) => format!("nodes of release {release}, up to {newest}"),
            None => "nodes that are down".into(),
        };
        kinds.entry(kind).or_default().push(node.id.to_string());
    }
    for program in &status.computes {
        let kind = program.newest_level.map_or("not heard yet".into(), |newest| format!("up to {newest}"));
        kinds.entry(format!("programs, {kind}")).or_default().push(program.name.clone());
    }
    let rows = kinds
        .into_iter()
        .filter_map(|(kind, names)| Some(format!("  {kind}: {}\n", list(names.into_iter())?)));
    let goal = goal(view, status);
    let next = match obstacle(goal, view, status, of_run) {
        _ if goal == view.level.written => "No upgrade is left to finish.".into(),
        _ if goal == view.level.required => format!("It goes to {goal} once every node is up, or removed."),
        None => format!("`holdfast upgrade --finish` raises it to {goal}. Until then you can go back."),
        Some(obstacle) => format!("It cannot go to {goal} yet, since {obstacle}."),
    };
    format!("The cluster is at {}.\n{}{next}\n", view.level.written, String::from_iter(rows))
}
