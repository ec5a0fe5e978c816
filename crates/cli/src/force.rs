//! `holdfast force`: begins a salvage, and makes its groups go on without their majority.
//!
//! For each group that stays without a leader, it picks the answering replica with the most up-to-date log,
//! says what the backup may lack, and only with `--accept-loss` tells that replica to go on alone. The nodes of a real cluster
//! would not obey, and are not asked.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};
use std::{fmt, thread};

use anyhow::{Context, bail, ensure};
use holdfast_admin::{NodeState, Operator, Status, Survey, Surveyor};
use holdfast_transport::ClusterFile;
use holdfast_wire::status::{NodeStatus, ReplicaStatus, Standing};
use holdfast_wire::view::forcing::Survivor;
use holdfast_wire::view::orders::Step;
use holdfast_wire::{GroupId, HomeId, Layout, Message, NodeId, View};

use crate::options::ClusterOption;
use crate::repairs::{self, Repairs};

const ELECTION_TIMEOUT: Duration = Duration::from_secs(15);
const LOOK_INTERVAL: Duration = Duration::from_millis(100);
/// How long a silent node is waited for, before the operator is asked about it.
const PATIENCE: Duration = Duration::from_secs(4);
const EXAMPLES: &str = "\
First try to start the missing nodes: a node that comes back with its disk loses nothing, and a salvage may.
A salvage runs on copies, and ends in a backup for a new cluster. The cluster's own directories are never changed.

Example:
  holdfast force --cluster cluster.toml --out salvage.toml
  # stop every node, and copy salvage.toml to each machine that is left. There:
  holdfast node --cluster salvage.toml --id 0 --dir /var/lib/holdfast/node0 --copy-to /spare
  holdfast force --cluster salvage.toml --without 1,2                    only say what the backup would lack
  holdfast force --cluster salvage.toml --without 1,2 --accept-loss
  holdfast backup --cluster salvage.toml --out salvaged.backup
  holdfast restore --cluster new.toml --from salvaged.backup --accept-loss

If the disks are intact, but most machines have new addresses, begin with this line, and skip the other two of `force`:
  holdfast force --cluster cluster.toml --out salvage.toml --moved 1=10.0.0.8:7000,2=10.0.0.9:7000";

/// Last resort: salvage into a backup what is left of a cluster that has lost a majority of some group's disks
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterOption,
    /// Begin a salvage: write its cluster file, which must not exist yet, and do nothing else
    #[arg(long, value_name = "FILE", conflicts_with_all = ["homes", "root", "without", "accept_loss"])]
    out: Option<PathBuf>,
    /// With --out: the nodes whose machines have new addresses. The salvage runs there
    #[arg(long, requires = "out", value_delimiter = ',', value_name = "N=HOST:PORT,...", value_parser = parse_move)]
    moved: Vec<(NodeId, String)>,
    /// Only these homes [default: the root and every home that has no leader]
    #[arg(long, value_delimiter = ',', value_name = "N,...")]
    homes: Vec<HomeId>,
    /// Only the root, besides any --homes
    #[arg(long)]
    root: bool,
    /// The nodes whose disks are gone, and that will not join the salvage. Every other node must answer
    #[arg(long, value_delimiter = ',', value_name = "N,...")]
    without: Vec<NodeId>,
    // Off by default. It gets out what is left of a lost majority's data; there is no gain to measure. It is off because the
    // result may lack commits, or hold half a section. Give it only when the missing disks will not return. See
    // journal/bugs/discarded-serve.md.
    /// Do it, knowing that the backup may lack committed sections, in whole or in part
    #[arg(long)]
    accept_loss: bool,
}

fn parse_move(text: &str) -> Result<(NodeId, String), &'static str> {
    let parsed = text
        .split_once('=')
        .and_then(|(node, address)| Some((node.trim().parse().ok()?, address.trim().into())));
    parsed.ok_or("write a node's number and its new address, as in 1=10.0.0.8:7000")
}

/// What is left of a group that has no leader.
struct Remains {
    group: GroupId,
    best: Option<(Survivor, ReplicaStatus)>,
    absent: Vec<NodeId>,
    /// The members that answer, but have nothing of the group.
    empty: Vec<NodeId>,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let cluster = args.cluster.load()?;
    if let Some(out) = &args.out {
        return begin_salvage(&cluster.for_salvage_at(args.moved)?, out);
    }
    ensure!(
        cluster.salvage,
        "nothing was changed: a cluster is never forced on, only a copy of it. Begin a salvage with --out FILE, and see \
         `holdfast force --help`"
    );
    if let Some(home) = args.homes.iter().find(|&&home| home >= cluster.layout.homes) {
        bail!("there is no home {home}: the cluster has {}, numbered from 0", cluster.layout.homes);
    }
    let mut surveyor = Surveyor::new(&cluster)?;
    surveyor.asks_all_for_views = true;
    // Without a root no home can take a new leader, so only then can it be told which of them are really stuck.
    if force_some(&args, &cluster, &mut surveyor, Duration::ZERO)? == Some(GroupId::Root) {
        // It may hold another election as it takes on more replicas.
        force_some(&args, &cluster, &mut surveyor, ELECTION_TIMEOUT)?;
    }
    Ok(())
}

fn begin_salvage(salvage: &ClusterFile, out: &Path) -> anyhow::Result<()> {
    let name = out.display();
    File::create_new(out).with_context(|| format!("cannot create {name}. Give --out a new name"))?;
    salvage.save(out).inspect_err(|_| _ = fs::remove_file(out))?;
    crate::print(&format!(
        "Wrote {name}, which holds a secret of its own. Stop every node, copy the file to each machine that is left, and start \
         node N there with\n  holdfast node --cluster {name} --id N --dir DIR --copy-to FOLDER\n\
         DIR is its usual directory, which is only read. Then run\n  holdfast force --cluster {name}\n"
    ))
}

/// A silent node may have the only good copy, and may merely be starting. No clock can tell, so the operator must.
fn survey_all(args: &Args, cluster: &ClusterFile, surveyor: &mut Surveyor) -> anyhow::Result<Survey> {
    surveyor.patience = PATIENCE;
    let mut survey = surveyor.reach()?;
    leave_removed_founders_out(&mut survey, cluster);
    let answering = Vec::from_iter(args.without.iter().filter(|&&node| survey.status_of(node).is_some()));
    ensure!(
        answering.is_empty(),
        "nodes {answering:?} are named in --without, but have joined the salvage. To leave out what they hold, stop all its \
         nodes, and begin again without starting those"
    );
    let nodes = Status::new(&cluster.layout, &survey).nodes;
    // The file's list of removed nodes excuses none: one may have been added again with another copy of the file.
    let silent = nodes.iter().filter(|node| node.state == NodeState::Down);
    let silent = Vec::from_iter(silent.map(|node| node.id));
    let list = Vec::from_iter(silent.iter().map(NodeId::to_string)).join(",");
    ensure!(
        silent.iter().all(|node| args.without.contains(node)),
        "nodes {silent:?} do not answer, and may have the best copies. Start them with the salvage's file, and wait until they \
         have copied their directories. If their disks are gone, or they were removed for good, add --without {list}"
    );
    Ok(survey)
}

/// With no copy of the root, the view has each group where it was founded. If those nodes were all removed and nobody knows where it
/// went, the nodes that answer stand for them.
fn leave_removed_founders_out(survey: &mut Survey, cluster: &ClusterFile) {
    let has_root =
        |status: &NodeStatus| status.replicas.iter().any(|it| it.group == GroupId::Root && it.last.index > 0);
    if survey.view.version > 0 || cluster.removed.is_empty() || survey.statuses().any(has_root) {
        return;
    }
    let mut view = survey.view.clone();
    view.salvage(survey.statuses());
    let answering = Vec::from_iter(survey.statuses().map(|status| status.node));
    let is_gone = |node: &NodeId| cluster.removed.contains(node) && !answering.contains(node);
    for group in view.homes.iter_mut().chain([&mut view.root]).filter(|it| it.members.iter().all(is_gone)) {
        group.members = answering.iter().copied().take(group.wanted.len()).collect();
        group.wanted.clone_from(&group.members);
    }
    survey.view = view;
}

/// The first look that `is_good`, or the last that there is `patience` for.
fn look_until<T>(
    patience: Duration,
    is_good: impl Fn(&T) -> bool,
    mut look: impl FnMut() -> anyhow::Result<T>,
) -> anyhow::Result<T> {
    let began = Instant::now();
    loop {
        let is_last = began.elapsed() >= patience;
        let seen = look()?;
        if is_last || is_good(&seen) {
            return Ok(seen);
        }
        thread::sleep(LOOK_INTERVAL);
    }
}

/// Forces on the root if it needs that, and otherwise the homes that do. Returns the first group that it forced on.
fn force_some(
    args: &Args,
    cluster: &ClusterFile,
    surveyor: &mut Surveyor,
    wait_for_root: Duration,
) -> anyhow::Result<Option<GroupId>> {
    let layout = &cluster.layout;
    let has_root = |survey: &Survey| Status::new(layout, survey).root.leader.is_some();
    let named = args.homes.iter().map(|&home| GroupId::Home(home)).chain(args.root.then_some(GroupId::Root));
    let named: Vec<GroupId> = named.collect();
    let mut survey = look_until(wait_for_root, has_root, || survey_all(args, cluster, surveyor))?;
    let mut stuck = leaderless(layout, &survey, |group| named.is_empty() || named.contains(&group));
    if !stuck.is_empty() {
        let still_stuck =
            |survey: &Survey| leaderless(layout, survey, |group| stuck.iter().any(|it| it.group == group));
        // A root that is not about to be forced on may be in the middle of a handover.
        let is_clear = |survey: &Survey| match still_stuck(survey).first() {
            None => true,
            Some(first) => has_root(survey) || first.group == GroupId::Root && wait_for_root.is_zero(),
        };
        let mut repairs = Repairs::new(&layout.timing.timers());
        loop {
            let groups = Vec::from_iter(still_stuck(&survey).iter().map(|it| it.group));
            let have_ended = repairs.have_ended(surveyor, &survey, &groups)?;
            // A group that is without a leader for this long is not merely holding an election.
            thread::sleep(if have_ended { layout.timing.timers().probation } else { LOOK_INTERVAL });
            let before = std::mem::replace(&mut survey, survey_all(args, cluster, surveyor)?);
            let was_searched = still_stuck(&survey).iter().all(|it| groups.contains(&it.group));
            if !(have_ended && was_searched && repairs::are_unchanged(&before, &survey, &groups)) {
                continue;
            }
            if is_clear(&survey) {
                break;
            }
            // What has held up the root may have held up the homes' elections, so those get their time again.
            survey = look_until(ELECTION_TIMEOUT, is_clear, || survey_all(args, cluster, surveyor))?;
            if !is_clear(&survey) {
                break;
            }
        }
        stuck = still_stuck(&survey);
    }
    let mut salvaged = Box::new(survey.view.clone());
    salvaged.salvage(survey.statuses());
    if stuck.is_empty() {
        return crate::print(
            "Nothing to force: each has a leader. `holdfast status` says what comes next.\n",
        )
        .map(|()| None);
    }
    if stuck[0].group == GroupId::Root && stuck.len() > 1 {
        crate::print(
            "The root comes first. Then these homes are forced on too, unless they find a leader:\n",
        )?;
        stuck.drain(1..).try_for_each(|remains| crate::print(&format!("  {remains}\n")))?;
    }
    ensure!(
        stuck[0].group == GroupId::Root || Status::new(layout, &survey).root.leader.is_some(),
        "the root has no leader, and no home can go on without it. Bring its nodes back, or use --root first"
    );
    stuck.iter().try_for_each(|remains| crate::print(&format!("{remains}\n")))?;
    let first = stuck[0].group;
    if first == GroupId::Root {
        warn_of_two_sides(layout, &salvaged, &survey)?;
    }
    ensure!(args.accept_loss, "nothing was changed. To go on and bear that loss, add --accept-loss");

    let steps: Vec<Step> = stuck.iter().filter_map(Remains::step).collect();
    if !steps.is_empty() {
        Operator::new(cluster)?.order(|_, _| Ok(steps.clone()))?;
    }
    surveyor.patience = Duration::ZERO;
    let deadline = Instant::now() + ELECTION_TIMEOUT;
    while !stuck.is_empty() && Instant::now() < deadline {
        // Repeating is safe: the message names the replica as we saw it, and forcing changes that.
        if let Some(survivor) = stuck[0].survivor_of_root(&survey) {
            surveyor.tell(survivor.node, &Message::ForceRoot(survivor, salvaged.clone()));
        }
        thread::sleep(LOOK_INTERVAL);
        // The survivor may be the only node in reach, and may have died.
        let Ok(survey) = surveyor.reach() else { continue };
        let left = leaderless(layout, &survey, |_| true);
        stuck.retain(|remains| {
            left.iter().any(|it| it.group == remains.group) || awaits_the_root(remains.group, &survey)
        });
    }
    let names: Vec<String> = stuck.iter().map(|remains| remains.group.to_string()).collect();
    ensure!(names.is_empty(), "still no leader for {}. See `holdfast status`", names.join(", "));
    crate::print(match first {
        GroupId::Root => "The root goes on.\n",
        GroupId::Home(_) => "Done. Once every group has a leader, take a backup with the salvage's file.\n",
    })?;
    Ok(Some(first))
}

/// Names the homes of which a forced root would discard one log, without knowing which of the two went on.
fn warn_of_two_sides(layout: &Layout, salvaged: &View, survey: &Survey) -> anyhow::Result<()> {
    for group in (0..layout.homes).map(GroupId::Home) {
        if let Some([earlier, later]) = salvaged.sides_of(group, survey.statuses()) {
            crate::print(&format!(
                "{group}: was once forced on from the log of nodes {later:?}, and the root has forgotten that. Nodes \
                 {earlier:?} have another, and whichever side answers first is kept. To have the best of all, begin a new salvage.\n"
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
        let is_empty = |&node: &NodeId| {
            let has_some = |it: &ReplicaStatus| it.group == id && (it.last.index > 0 || it.repair.is_some());
            survey.status_of(node).is_some_and(|status| !status.replicas.iter().any(has_some))
        };
        (!elected).then(|| Remains {
            group: id,
            best: best.map(|(node, it)| (Survivor::new(node, it), it.clone())),
            absent,
            empty: group.replicas.iter().copied().filter(is_empty).collect(),
        })
    });
    remains.collect()
}

impl Remains {
    /// An empty node may not know that it is one of the root's, and then has no replica to show.
    fn survivor_of_root(&self, survey: &Survey) -> Option<Survivor> {
        let blank = || {
            let &NodeStatus { node, process, .. } = survey.status_of(*self.empty.first()?)?;
            Some(Survivor { node, process, term: 0, last: Default::default() })
        };
        self.best
            .as_ref()
            .map(|(survivor, _)| *survivor)
            .or_else(blank)
            .filter(|_| self.group == GroupId::Root)
    }

    /// The order that forces a home on.
    fn step(&self) -> Option<Step> {
        let (GroupId::Home(home), Some((survivor, _))) = (self.group, &self.best) else { return None };
        Some(Step::Force(home, *survivor))
    }
}

impl fmt::Display for Remains {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Remains { group, best, absent, empty } = self;
        let Some((Survivor { node, .. }, replica)) = best else {
            if let (GroupId::Root, [node, ..]) = (group, &empty[..]) {
                return write!(
                    f,
                    "{group}: starts afresh on node {node}. It learns from the homes where the data is, so every home must answer it or \
                     be forced on. That loses no home's data."
                );
            }
            if !empty.is_empty() {
                return write!(
                    f,
                    "{group}: starts afresh, since nodes {empty:?} have nothing of it. ALL ITS DATA IS LOST, and its pages read as zero."
                );
            }
            return write!(
                f,
                "{group}: no replica answers. Start one of nodes {absent:?} with the salvage's file, even on an empty directory."
            );
        };
        let entry = replica.last.index;
        let pages = replica.pages;
        match (group, entry) {
            (GroupId::Root, _) => write!(
                f,
                "{group}: goes on from node {node}, at log entry {entry}. It learns from the homes where the data is, so every \
                 home must answer it or be forced on. That loses no home's data."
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
        if let Some(repair) = replica.repair.as_ref().filter(|repair| repair.missing_entries > 0) {
            write!(
                f,
                " Its log is DAMAGED on every disk that answers, and its last {} entries are left out, with their commits.",
                repair.missing_entries
            )?;
        }
        if !absent.is_empty() {
            write!(f, " What nodes {absent:?} hold of it is left out.")?;
        }
        if !empty.is_empty() {
            write!(
                f,
                " Nodes {empty:?} have nothing of it: if their disks are not gone, check their --dir, and begin a new salvage."
            )?;
        }
        Ok(())
    }
}
