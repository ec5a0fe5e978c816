//! `holdfast force`: the operator's word that groups go on without their majority.
//!
//! For each group that stays without a leader, it picks the answering replica with the most up-to-date log,
//! says what may be lost, and only with `--accept-loss` tells that replica to go on alone.

use std::time::{Duration, Instant};
use std::{fmt, thread};

use anyhow::{bail, ensure};
use holdfast_admin::{Operator, Status, Survey, Surveyor};
use holdfast_wire::status::{ReplicaStatus, Standing};
use holdfast_wire::view::forcing::Survivor;
use holdfast_wire::view::orders::Step;
use holdfast_wire::{GroupId, HomeId, Layout, Message, NodeId, View};

use crate::options::ClusterOption;

const ELECTION_TIMEOUT: Duration = Duration::from_secs(15);
/// What a silent node holds is given up, so it must be more than slow.
const PATIENCE: Duration = Duration::from_secs(4);
const EXAMPLES: &str = "\
First try to start the missing nodes: a node that comes back with its disk loses nothing, and this command may.
Make sure that they are dead and not just cut off from here, and stop the programs that use the space.

Examples:
  holdfast force --cluster cluster.toml                            only say what would be lost
  holdfast force --cluster cluster.toml --accept-loss
  holdfast force --cluster cluster.toml --homes 3,7 --accept-loss";

/// Last resort: make groups that have lost their majority go on from the best copy that is left
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterOption,
    /// Only these homes [default: the root and every home that has no leader]
    #[arg(long, value_delimiter = ',', value_name = "N,...")]
    homes: Vec<HomeId>,
    /// Only the root, besides any --homes
    #[arg(long)]
    root: bool,
    /// Do it, knowing that committed sections may be lost, in whole or in part
    #[arg(long)]
    accept_loss: bool,
}

/// What is left of a group that has no leader.
struct Remains {
    group: GroupId,
    best: Option<(Survivor, ReplicaStatus)>,
    absent: Vec<NodeId>,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let cluster = args.cluster.load()?;
    let layout = &cluster.layout;
    let mut surveyor = Surveyor::new(&cluster)?;
    surveyor.asks_all_for_views = true;
    surveyor.patience = PATIENCE;
    if let Some(home) = args.homes.iter().find(|&&home| home >= layout.homes) {
        bail!("there is no home {home}: the cluster has {}, numbered from 0", layout.homes);
    }
    let named = args.homes.iter().map(|&home| GroupId::Home(home)).chain(args.root.then_some(GroupId::Root));
    let named: Vec<GroupId> = named.collect();
    let mut survey = surveyor.reach()?;
    let mut stuck = leaderless(layout, &survey, |group| named.is_empty() || named.contains(&group));
    if !stuck.is_empty() {
        // A group that is without a leader for this long is not merely holding an election.
        thread::sleep(layout.timing.timers().probation);
        survey = surveyor.reach()?;
        stuck = leaderless(layout, &survey, |group| stuck.iter().any(|it| it.group == group));
    }
    let mut salvaged = Box::new(survey.view.clone());
    salvaged.salvage(survey.statuses());
    if stuck.is_empty() {
        return crate::print("Nothing to force: each has a leader.\n");
    }
    if stuck[0].group == GroupId::Root && stuck.len() > 1 {
        // Without a root no home can take a new leader, so it cannot be told which of them are really stuck.
        stuck.truncate(1);
        crate::print("The root comes first. Run this again afterwards, for the homes that still need it.\n")?;
    }
    ensure!(
        stuck[0].group == GroupId::Root || Status::new(layout, &survey).root.leader.is_some(),
        "the root has no leader, and no home can go on without it. Bring its nodes back, or use --root first"
    );
    stuck.iter().try_for_each(|remains| crate::print(&format!("{remains}\n")))?;
    let is_root = stuck[0].group == GroupId::Root;
    if is_root {
        warn_of_two_sides(layout, &salvaged, &survey)?;
    }
    ensure!(args.accept_loss, "nothing was changed. To go on and bear that loss, add --accept-loss");

    let steps: Vec<Step> = stuck.iter().filter_map(Remains::step).collect();
    if !steps.is_empty() {
        Operator::new(&cluster)?.order(|_, _| Ok(steps.clone()))?;
    }
    surveyor.patience = Duration::ZERO;
    let deadline = Instant::now() + ELECTION_TIMEOUT;
    while !stuck.is_empty() && Instant::now() < deadline {
        // Repeating is safe: the message names the replica as we saw it, and forcing changes that.
        if let Remains { group: GroupId::Root, best: Some((survivor, _)), .. } = &stuck[0] {
            surveyor.tell(survivor.node, &Message::ForceRoot(*survivor, salvaged.clone()));
        }
        thread::sleep(Duration::from_millis(100));
        // The survivor may be the only node in reach, and may have died.
        let Ok(survey) = surveyor.reach() else { continue };
        let left = leaderless(layout, &survey, |_| true);
        stuck.retain(|remains| {
            left.iter().any(|it| it.group == remains.group) || awaits_the_root(remains.group, &survey)
        });
    }
    if let Some(Remains { group: GroupId::Root, best: Some((Survivor { node, .. }, _)), .. }) = stuck.first()
    {
        bail!(
            "still no leader for the root. Node {node} may have obeyed. If the cluster goes on without it, empty its \
             directory before it returns, or it takes the root over then and programs must attach again"
        );
    }
    let names: Vec<String> = stuck.iter().map(|remains| remains.group.to_string()).collect();
    ensure!(names.is_empty(), "still no leader for {}. See `holdfast status`", names.join(", "));
    if is_root {
        crate::print(
            "Intact homes serve now, and the others once every home has answered the root. `holdfast status` says if some cannot.\n",
        )?;
    }
    crate::print("Done. Other replicas are copied from these; `holdfast status` shows the progress.\n")
}

/// Names the homes of which a forced root would discard one log, without knowing which of the two went on.
fn warn_of_two_sides(layout: &Layout, salvaged: &View, survey: &Survey) -> anyhow::Result<()> {
    for group in (0..layout.homes).map(GroupId::Home) {
        if let Some([earlier, later]) = salvaged.sides_of(group, survey.statuses()) {
            crate::print(&format!(
                "{group}: was once forced on from the log of nodes {later:?}, and the root has forgotten \
                 that. Nodes {earlier:?} have another. Whichever side answers first is kept, and the other's commits since then \
                 will be LOST. To choose, first empty the directories of the side that did not go on.\n"
            ))?;
        }
    }
    Ok(())
}

/// Whether the root has yet to hear that the home was forced on. A program that attached now would be refused when it does.
fn awaits_the_root(group: GroupId, survey: &Survey) -> bool {
    let GroupId::Home(home) = group else { return false };
    let mut replicas = survey.statuses().flat_map(|status| &status.replicas).filter(|it| it.group == group);
    survey.view.forcing.pending.contains_key(&home) && !replicas.any(|it| it.standing == Standing::Leading)
}

/// The root first.
fn leaderless(layout: &Layout, survey: &Survey, wanted: impl Fn(GroupId) -> bool) -> Vec<Remains> {
    let status = Status::new(layout, survey);
    let stuck = status.groups().filter(|&(id, group)| group.leader.is_none() && wanted(id));
    let remains = stuck.filter_map(|(id, group)| {
        let mut replicas = survey.statuses().flat_map(|status| &status.replicas).filter(|it| it.group == id);
        // One that is elected has its majority, and waits only for the root.
        let elected = replicas.any(|replica| replica.standing == Standing::Elected);
        let best = survey.view.best_replica(id, survey.statuses());
        let absent =
            group.replicas.iter().copied().filter(|&node| survey.status_of(node).is_none()).collect();
        (!elected).then(|| Remains {
            group: id,
            best: best.map(|(node, it)| (Survivor::new(node, it), it.clone())),
            absent,
        })
    });
    remains.collect()
}

impl Remains {
    /// The order that forces a home on.
    fn step(&self) -> Option<Step> {
        let (GroupId::Home(home), Some((survivor, _))) = (self.group, &self.best) else { return None };
        Some(Step::Force(home, *survivor))
    }
}

impl fmt::Display for Remains {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Remains { group, best, absent } = self;
        let Some((Survivor { node, .. }, replica)) = best else {
            return write!(
                f,
                "{group}: no replica answers. Start one of nodes {absent:?}, even with an empty directory."
            );
        };
        let entry = replica.last.index;
        let pages = replica.pages;
        match (group, entry) {
            (GroupId::Root, _) => write!(
                f,
                "{group}: goes on from node {node}, at log entry {entry}. It learns from the homes where the data is, and \
                 ONLY INTACT HOMES SERVE until every home has answered or has been forced on. It may forget orders and restores \
                 that none of the answering nodes heard of. No home's data is touched, unless that home was once \
                 forced on, and the replicas which that discarded remain. If the root forgets that order, either side \
                 may be kept, and what the other has committed since is LOST. So are the slots that it gave to homes which are away now."
            )?,
            (_, 0) => write!(
                f,
                "{group}: starts afresh on node {node}. ALL ITS DATA IS LOST, and its pages read as zero."
            )?,
            _ => write!(
                f,
                "{group}: goes on from node {node}, with {pages} pages, at log entry {entry}. Any later commit is LOST \
                 at this home. A section at the end of that log may TAKE EFFECT, though its program was told that it had failed."
            )?,
        }
        if *group != GroupId::Root {
            write!(
                f,
                " Other homes keep their part of a commit that is lost here, unless they have yet to hear that it committed: \
                 then it may be LOST there too, though its program was told that it had succeeded."
            )?;
        }
        if let Some(repair) = replica.repair.as_ref().filter(|repair| repair.lost_pages > 0) {
            write!(
                f,
                " {} of its pages are damaged on every disk that answers, and will read as ZERO.",
                repair.lost_pages
            )?;
        }
        write!(
            f,
            " Programs that are attached must attach again, and hf_outcome will say HF_FORGOTTEN of every earlier try, at any \
             home, that is not known to have committed."
        )?;
        if !absent.is_empty() {
            write!(f, " What nodes {absent:?} hold of it is discarded when they return.")?;
        }
        Ok(())
    }
}
