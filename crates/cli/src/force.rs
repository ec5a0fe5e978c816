//! `holdfast force`: the operator's word that groups go on without their majority.
//!
//! For each group that stays without a leader, it picks the answering replica with the most up-to-date log,
//! says what may be lost, and only with `--accept-loss` tells that replica to go on alone.

use std::time::{Duration, Instant};
use std::{fmt, thread};

use anyhow::{bail, ensure};
use holdfast_admin::{Status, Survey, Surveyor};
use holdfast_protocol::status::{ReplicaStatus, Standing};
use holdfast_protocol::{GroupId, HomeId, Layout, Message, NodeId};

use crate::options::ClusterOption;

/// A group that is without a leader for this many failover times is not merely holding an election.
const FAILOVERS_TO_WAIT: u32 = 4;
const ELECTION_TIMEOUT: Duration = Duration::from_secs(15);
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
    best: Option<(NodeId, ReplicaStatus)>,
    absent: Vec<NodeId>,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let cluster = args.cluster.load()?;
    let (layout, mut surveyor) = (&cluster.layout, Surveyor::new(&cluster)?);
    if let Some(home) = args.homes.iter().find(|&&home| home >= layout.homes) {
        bail!("there is no home {home}: the cluster has {}, numbered from 0", layout.homes);
    }
    let named = args.homes.iter().map(|&home| GroupId::Home(home)).chain(args.root.then_some(GroupId::Root));
    let named: Vec<GroupId> = named.collect();
    let mut stuck =
        leaderless(layout, &surveyor.reach()?, |group| named.is_empty() || named.contains(&group));
    if !stuck.is_empty() {
        thread::sleep(layout.timing.failover() * FAILOVERS_TO_WAIT);
        stuck = leaderless(layout, &surveyor.reach()?, |group| stuck.iter().any(|it| it.group == group));
    }
    if stuck.is_empty() {
        return crate::print("Nothing to force: each has a leader.\n");
    }
    if stuck[0].group == GroupId::Root && stuck.len() > 1 {
        // Without a root no home can take a new leader, so it cannot be told which of them are really stuck.
        stuck.truncate(1);
        crate::print("The root comes first. Run this again afterwards, for the homes that still need it.\n")?;
    }
    stuck.iter().try_for_each(|remains| crate::print(&format!("{remains}\n")))?;
    ensure!(args.accept_loss, "nothing was changed. To go on and bear that loss, add --accept-loss");

    let deadline = Instant::now() + ELECTION_TIMEOUT;
    while !stuck.is_empty() && Instant::now() < deadline {
        // Repeating is safe: the message names the term that we saw, and forcing ends that term.
        for Remains { group, best, .. } in &stuck {
            if let Some((node, replica)) = best {
                surveyor.tell(*node, &Message::Force(*group, replica.term));
            }
        }
        thread::sleep(Duration::from_millis(100));
        let left = leaderless(layout, &surveyor.reach()?, |_| true);
        stuck.retain(|remains| left.iter().any(|it| it.group == remains.group));
    }
    let names: Vec<String> = stuck.iter().map(|remains| remains.group.to_string()).collect();
    ensure!(names.is_empty(), "still no leader for {}. See `holdfast status`", names.join(", "));
    crate::print("Done. Other replicas are copied from these; `holdfast status` shows the progress.\n")
}

/// The root first.
fn leaderless(layout: &Layout, survey: &Survey, wanted: impl Fn(GroupId) -> bool) -> Vec<Remains> {
    let status = Status::new(layout, survey);
    let stuck = status.groups().filter(|&(id, group)| group.leader.is_none() && wanted(id));
    let remains = stuck.filter_map(|(id, group)| {
        let all = survey.statuses().flat_map(|status| status.replicas.iter().map(|it| (status.node, it)));
        let replicas: Vec<_> = all.filter(|(_, replica)| replica.group == id).collect();
        // One that is elected has its majority, and waits only for the root.
        let elected = replicas.iter().any(|(_, replica)| replica.standing == Standing::Elected);
        let best = replicas.into_iter().max_by_key(|(_, replica)| (replica.last, replica.applied));
        let absent =
            group.replicas.iter().copied().filter(|&node| survey.status_of(node).is_none()).collect();
        (!elected).then(|| Remains { group: id, best: best.map(|(node, it)| (node, it.clone())), absent })
    });
    remains.collect()
}

impl fmt::Display for Remains {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Remains { group, best, absent } = self;
        let Some((node, replica)) = best else {
            return write!(
                f,
                "{group}: no replica answers. Start one of nodes {absent:?}, even with an empty directory."
            );
        };
        let (entry, pages) = (replica.last.index, replica.pages);
        match (group, entry) {
            (GroupId::Root, _) => write!(
                f,
                "{group}: goes on from node {node}, at log entry {entry}. Every compute node is fenced, and the root \
                 may forget where replicas have moved and which homes have held data."
            )?,
            (_, 0) => write!(
                f,
                "{group}: starts afresh on node {node}. ALL ITS DATA IS LOST, and its pages read as zero."
            )?,
            _ => write!(
                f,
                "{group}: goes on from node {node}, with {pages} pages, at log entry {entry}. Any later commit is LOST \
                 at this home, while its writes at other homes stay."
            )?,
        }
        if !absent.is_empty() {
            write!(f, " What nodes {absent:?} hold of it is discarded when they return.")?;
        }
        Ok(())
    }
}
