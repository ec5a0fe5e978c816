//! `holdfast trust-disks`: gives or withdraws the promise that no disk is ever put back or cloned.

use holdfast_admin::{Operator, Survey};
use holdfast_wire::view::orders::Step;
use holdfast_wire::{GroupId, NodeId};

use crate::options::ClusterOption;
use crate::progress::Watching;

const EXAMPLES: &str = "\
Examples:
  holdfast trust-disks on --cluster cluster.toml
  holdfast trust-disks off --cluster cluster.toml      before you take a snapshot of any node";

/// Promise that no node's disk or machine is ever put back or cloned, or withdraw that
///
/// With the promise, a group goes on by itself once a majority of its members are back with whole disks. Without it, a group
/// that has lost a majority of its processes waits for every member, or for `holdfast give-up`.
///
/// Never start a node from a snapshot, backup or copy that was taken while this was on: commits may be lost, and nothing
/// will show it. Empty disks, damaged disks and replaced machines are safe either way.
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    /// Whether to give the promise or to withdraw it
    #[arg(value_enum)]
    setting: Setting,
    #[command(flatten)]
    cluster: ClusterOption,
    #[command(flatten)]
    watching: Watching,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum Setting {
    On,
    Off,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let is_on = args.setting == Setting::On;
    let mut operator = Operator::new(&args.cluster.load()?)?;
    // It is ordered even if the view has it, to overtake a paused command that wants the opposite.
    operator.countermand(|_| vec![Step::TrustDisks(is_on)])?;
    let done = match is_on {
        true => {
            "Done: disks are trusted. Never start a node from a snapshot or copy that is taken from now on."
        }
        false => {
            "Done: disks are not trusted. Snapshots and copies from while they were must still never be started."
        }
    };
    args.watching.watch(&mut operator, done, |_, survey, _| {
        anyhow::ensure!(
            survey.view.root.trusts_disks == is_on,
            "another command has changed the setting since"
        );
        Ok(find_lacking(survey, is_on)
            .map(|(group, node)| format!("node {node} has yet to log it for {group}")))
    })
}

/// A replica that is not known to have the setting.
fn find_lacking(survey: &Survey, is_on: bool) -> Option<(GroupId, NodeId)> {
    let mut replicas =
        survey.view.groups().flat_map(|(group, it)| it.members.iter().map(move |&node| (group, node)));
    replicas.find(|&(group, node)| {
        let mut hosted = survey.status_of(node).into_iter().flat_map(|status| &status.replicas);
        !hosted.any(|it| it.group == group && it.members.disks.are_trusted == is_on)
    })
}
