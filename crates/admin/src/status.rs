//! The verdict on a [`Survey`]. These types are the JSON of `holdfast status --json`.
//!
//! Only what a node said just now counts in the cluster's favour: a replica is caught up when it says so
//! itself and its leader agrees. The view supplies names and members for what did not answer.

use std::collections::{BTreeMap, BTreeSet};

use holdfast_wire::disk::Scrub;
use holdfast_wire::layout::NodeInfo;
use holdfast_wire::levels::Level;
use holdfast_wire::links::Limp;
use holdfast_wire::reach::{Obstacle, Unreachable};
use holdfast_wire::room::Fullness;
use holdfast_wire::space::PAGE_BYTES;
use holdfast_wire::status::{NodeStatus, RepairStatus, ReplicaStatus, Setback, Standing};
use holdfast_wire::view::GroupView;
use holdfast_wire::view::orders::Duty;
use holdfast_wire::{Epoch, GroupId, HomeId, Layout, NodeId, Term};
use serde::{Serialize, Serializer};

use crate::{Answer, Survey};

/// The whole cluster's health, as one survey shows it.
#[derive(Clone, Debug, Serialize)]
pub struct Status {
    /// The root and every home have a leader, all their replicas are caught up and agree, and no disk is known to be damaged.
    pub healthy: bool,
    /// How many more may fail, whichever they are, with everything still served.
    pub machines_may_fail: usize,
    /// How many more nodes may fail, whichever they are, with everything still served.
    pub nodes_may_fail: usize,
    /// How many different hosts the nodes are on.
    pub machines: usize,
    /// The size of the space, written or not.
    pub space_bytes: u64,
    /// In pages that have been written, counting one replica of each.
    pub used_bytes: u64,
    /// In blocks that have been allocated, written or not. No survey shows this, so `holdfast status` fills it in if it can.
    pub allocated_bytes: Option<u64>,
    /// The rest of the space. It is filled in likewise.
    pub unallocated_bytes: Option<u64>,
    /// How much more can be written, evenly over the homes, before some node's memory or disk is full. It counts on cold pages
    /// wherever a node has not found its disk too slow. None if no node answers.
    pub room_bytes: Option<u64>,
    /// How much of all the replicas' data is on disk alone.
    pub cold_bytes: u64,
    /// Blocks of this size fit in no gap. None while there is a gap of about a hundredth of the space. It is filled in likewise.
    pub refused_block_bytes: Option<u64>,
    /// The homes that refuse writes, or at least new pages, since some replica's memory or disk is full.
    pub full_homes: Vec<HomeId>,
    /// A restore has begun and not ended, so programs cannot attach.
    pub restoring: bool,
    /// The root was forced on, and some home has yet to tell it which slots it has. Until all have, none serves.
    pub awaiting_homes: bool,
    /// No node that answers has any data, and they will not found a new cluster.
    pub emptied: bool,
    /// The nodes run on throwaway copies, for `holdfast force`, and serve only a backup.
    pub salvage: bool,
    /// The operator has promised that no disk is put back or cloned, so a majority of whole disks recovers by itself.
    pub trusts_disks: bool,
    /// The number of the [level](holdfast_wire::levels) that the cluster writes at.
    pub level: u32,
    /// The nodes that a group without a leader waits for, and could go on without after `holdfast give-up`. They are down, or have
    /// lost their disks.
    #[serde(skip)]
    pub awaited: Vec<NodeId>,
    /// The same, as advice. It is empty if one of them is [unresolved](Status::unresolved): that one may lead, and then nobody waits.
    #[serde(rename = "awaited")]
    pub may_give_up: Vec<NodeId>,
    /// The nodes whose names this machine cannot look up. They count as down, and may well be running.
    pub unresolved: Vec<NodeId>,
    /// Those that some group cannot go on without.
    pub missing: Vec<NodeId>,
    /// The nodes that are down, and so many that the root takes no new voter.
    pub delaying: Vec<NodeId>,
    /// The nodes that answer, and whose full or hung disks may be why a group has no leader.
    pub stuck: Vec<NodeId>,
    /// The nodes that have been unable to work for longer than the time to repair, and are still wanted for some home.
    pub unreplaced: Vec<NodeId>,
    /// Some node runs in another directory than the one that it last served from.
    #[serde(skip)]
    pub has_former_directory: bool,
    /// How the advice names the cluster file.
    #[serde(skip)]
    pub file_name: String,
    /// Those that were removed are left out.
    pub nodes: Vec<Node>,
    /// The group that issues stamps and keeps the view.
    pub root: Group,
    /// Indexed by [`HomeId`].
    pub homes: Vec<Home>,
    /// The programs that are attached.
    pub computes: Vec<Compute>,
    /// The threads that others have had to wait for, latest first.
    pub holdups: Vec<Holdup>,
}

/// One node, as the survey found it.
#[derive(Clone, Debug, Serialize)]
pub struct Node {
    /// Its number, as `--id` takes it.
    pub id: NodeId,
    /// `HOST:PORT`, where it listens.
    pub address: String,
    /// Whether it answered this survey.
    pub state: NodeState,
    /// The release that it runs, if it is up.
    pub release: Option<String>,
    /// The newest level that this speaks.
    #[serde(serialize_with = "by_number")]
    pub newest_level: Option<Level>,
    /// Why it is down, or what ails it.
    pub problem: Option<String>,
    /// It works, but far worse than its peers. The `problem` says how.
    pub limps: bool,
    /// It runs, and the other nodes, the programs or this command cannot reach it. The `problem` says why.
    pub out_of_reach: bool,
    /// For how long it has lately been unable to work, by the root's count. Beyond `--repair-ms` its replicas are rebuilt elsewhere.
    pub downtime_ms: u64,
    /// What the operator has ordered for it.
    pub duty: Option<&'static str>,
    /// How near its data is to what its memory and its disk can hold.
    pub fullness: Option<Fullness>,
    /// How much of its data is on its disk alone, since its memory is short.
    pub cold_bytes: u64,
    /// What the search for damage on its disk has found since it started.
    pub scrub: Option<Scrub>,
}

/// A node gets a share of all new data for each home of which it has a replica.
fn room_bytes(survey: &Survey) -> Option<u64> {
    let homes = &survey.view.homes;
    let rooms = survey.statuses().filter_map(|status| {
        let hosted = homes.iter().filter(|home| home.hosts().any(|node| node == status.node)).count();
        status
            .fullness
            .free_pages
            .saturating_mul((PAGE_BYTES * homes.len()) as u64)
            .checked_div(hosted as u64)
    });
    rooms.min()
}

fn by_number<S: Serializer>(level: &Option<Level>, serializer: S) -> Result<S::Ok, S::Error> {
    level.map(Level::number).serialize(serializer)
}

/// Whether a node answered. One that did may still have a [problem](Node::problem).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum NodeState {
    /// It sent its status.
    Up,
    /// It is not running, was silent, or refused us.
    Down,
}

/// A group that holds part of the space. In the JSON, its id stands among the group's fields.
#[derive(Clone, Debug, Serialize)]
pub struct Home {
    /// Its number, from 0.
    pub id: HomeId,
    /// How its replicas are.
    #[serde(flatten)]
    pub group: Group,
}

impl std::ops::Deref for Home {
    type Target = Group;

    fn deref(&self) -> &Group {
        &self.group
    }
}

/// Worst first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum GroupState {
    /// Its replicas' contents differ, so it serves nobody. Only a salvage or a restore goes on from here.
    Halted,
    /// Too many of its copies are gone for it to go on by itself.
    Lost,
    /// No replica says that it leads, so it serves nothing just now.
    Leaderless,
    /// It has a leader, and some replica is not caught up.
    Degraded,
    /// It has a leader, and every replica is caught up.
    Healthy,
}

/// The health of the root, or of one home.
#[derive(Clone, Debug, Serialize)]
pub struct Group {
    /// The worst that is true of it.
    pub state: GroupState,
    /// The node that says that it leads, if any does.
    pub leader: Option<NodeId>,
    /// Its Raft term, which rises with each election.
    pub term: Term,
    /// Those being added are included.
    pub replicas: Vec<NodeId>,
    /// The replicas that say that they are caught up, and of which the leader says so too.
    pub caught_up: Vec<NodeId>,
    /// The other replicas.
    pub behind: Vec<Behind>,
    /// How many more machines may fail, whichever they are, and leave it a majority that is caught up.
    pub machines_may_fail: usize,
    /// The same for nodes: how many it has caught up beyond a majority.
    pub nodes_may_fail: usize,
    /// The pages that have been written, counting one replica.
    pub pages: u64,
    /// Tries that are prepared and not decided.
    pub prepared: u64,
    /// Counted by the leader since it was elected.
    pub commits: u64,
    /// Requests that the leader has refused for a conflict since it was elected.
    pub conflicts: u64,
    /// How often its leader has finished comparing the replicas' contents.
    pub comparisons: u64,
    /// If it has halted: what its replicas made of the pages in which they differ.
    pub digests: Vec<Digest>,
}

/// What some of a halted group's replicas agree on.
#[derive(Clone, Debug, Serialize)]
pub struct Digest {
    /// The index of the log entry as of which they were compared. Only digests of one entry say anything about each other.
    pub entry: u64,
    /// The hash of their contents, in hex.
    pub digest: String,
    /// The nodes whose replicas had that hash.
    pub nodes: BTreeSet<NodeId>,
}

impl Digest {
    fn all<'a>(replicas: impl Iterator<Item = &'a ReplicaStatus>) -> Vec<Digest> {
        let mut sides = BTreeMap::<_, BTreeSet<NodeId>>::new();
        for divergence in replicas.filter_map(|replica| replica.divergence.as_ref()) {
            for (&node, digest) in &divergence.digests {
                sides.entry((divergence.sample.at.index, digest.sum)).or_default().insert(node);
            }
        }
        sides
            .into_iter()
            .map(|((entry, sum), nodes)| Digest { entry, digest: format!("{sum:016x}"), nodes })
            .collect()
    }
}

/// A replica that does not count towards its group's safety just now.
#[derive(Clone, Debug, Serialize)]
pub struct Behind {
    /// The node that holds it, or is about to.
    pub node: NodeId,
    /// What it is doing, in words.
    pub progress: String,
    /// Set while its copy on the disk is damaged.
    pub repair: Option<RepairStatus>,
}

/// A process, which may hold several epochs.
#[derive(Clone, Debug, Serialize)]
pub struct Compute {
    /// Its host, program and process id.
    pub name: String,
    /// One for each of its lanes that has joined.
    pub epochs: Vec<Epoch>,
    /// Known only while the root has a leader.
    pub open_sections: Option<u32>,
    /// The newest level that its library speaks. Known only once the root's leader has heard it.
    #[serde(serialize_with = "by_number")]
    pub newest_level: Option<Level>,
    /// It is far later than the other programs, so it yields to them.
    pub limps: bool,
}

/// A thread whose section has had a claim for a long time, while others waited behind it.
#[derive(Clone, Debug, Serialize)]
pub struct Holdup {
    /// Its host, program and process id, while it is attached under the same epoch.
    pub process: String,
    /// Where, for how long, and the thread's number.
    #[serde(flatten)]
    pub seen: holdfast_wire::status::Holdup,
}

impl Holdup {
    /// One for each thread, where most waited for it the last time. Latest first.
    pub fn all(survey: &Survey) -> Vec<Holdup> {
        let replicas = survey.statuses().flat_map(|status| &status.replicas);
        let mut all = Vec::from_iter(replicas.flat_map(|replica| &replica.holdups));
        all.sort_by_key(|it| (it.ago_ms / 1000, std::cmp::Reverse(it.waiting)));
        let mut threads = BTreeSet::new();
        all.retain(|it| threads.insert((it.epoch, it.thread)));
        let name = |epoch| match survey.view.computes.get(&epoch) {
            Some(compute) => compute.name.clone(),
            None => format!("the process of epoch {epoch}, which has ended"),
        };
        all.into_iter().map(|&seen| Holdup { process: name(seen.epoch), seen }).collect()
    }
}

impl Status {
    /// Judges a survey. It asks nobody anything, so the same survey always gets the same verdict.
    pub fn new(layout: &Layout, survey: &Survey) -> Status {
        let mut replicas = BTreeMap::<GroupId, BTreeMap<NodeId, &ReplicaStatus>>::new();
        for status in survey.statuses() {
            for replica in &status.replicas {
                replicas.entry(replica.group).or_default().insert(status.node, replica);
            }
        }
        let mut judge = |id, view| Group::new(view, &replicas.remove(&id).unwrap_or_default(), survey);
        let root = judge(GroupId::Root, &survey.view.root);
        let homes = (0..)
            .zip(&survey.view.homes)
            .map(|(id, view)| Home { id, group: judge(GroupId::Home(id), view) });
        let homes: Vec<Home> = homes.collect();
        let groups = || homes.iter().map(|home| &home.group).chain(Some(&root));
        let infos = survey.view.node_ids().map(|id| &survey.view.nodes[id as usize]);
        let mut waits = survey.view.waits(survey.statuses());
        for nodes in [&mut waits.awaited, &mut waits.missing, &mut waits.delaying] {
            nodes.retain(|node| !survey.heard_by_peers.contains(node) && !survey.replaying.contains(node));
        }
        let is_resolved =
            |node: &NodeId| !matches!(survey.answers.get(*node as usize), Some(Answer::Unresolved(_)));
        let is_blind = !waits.awaited.iter().all(is_resolved);
        Status {
            healthy: groups().all(|group| group.state == GroupState::Healthy)
                && survey.statuses().all(|status| status.scrub.unhealed == 0)
                && !survey.view.forcing.is_in_census,
            machines_may_fail: groups().map(|group| group.machines_may_fail).min().unwrap_or(0),
            nodes_may_fail: groups().map(|group| group.nodes_may_fail).min().unwrap_or(0),
            machines: tally(infos.map(NodeInfo::machine)).len(),
            space_bytes: survey.view.size.bytes(layout),
            used_bytes: homes.iter().map(|home| home.pages * PAGE_BYTES as u64).sum(),
            nodes: survey.view.node_ids().map(|id| Node::new(id, survey)).collect(),
            salvage: survey.statuses().any(|status| status.is_salvage),
            trusts_disks: trusts_disks(survey),
            level: survey
                .statuses()
                .map(|it| it.level.written)
                .fold(survey.view.level.written, Level::max)
                .number(),
            awaiting_homes: survey.view.forcing.is_in_census,
            emptied: is_emptied(survey),
            restoring: survey.view.restoring.is_some(),
            may_give_up: if is_blind { Vec::new() } else { waits.awaited.iter().copied().collect() },
            unresolved: survey.view.node_ids().filter(|node| !is_resolved(node)).collect(),
            awaited: waits.awaited.into_iter().collect(),
            missing: waits.missing.into_iter().collect(),
            delaying: waits.delaying.into_iter().filter(is_resolved).collect(),
            allocated_bytes: None,
            unallocated_bytes: None,
            room_bytes: room_bytes(survey),
            cold_bytes: survey.statuses().map(|it| it.cold_pages * PAGE_BYTES as u64).sum(),
            refused_block_bytes: None,
            full_homes: (homes.iter())
                .filter(|home| {
                    home.leader
                        .and_then(|it| survey.status_of(it))
                        .is_some_and(|it| it.full_homes.contains(&home.id))
                })
                .map(|home| home.id)
                .collect(),
            stuck: (survey.statuses())
                .filter(|status| status.disk_low || status.limp == Some(Limp::SlowDisk))
                .map(|status| status.node)
                .filter(|node| {
                    groups().any(|it| it.state == GroupState::Leaderless && it.replicas.contains(node))
                })
                .collect(),
            unreplaced: (survey.view.node_ids())
                .filter(|&node| survey.downtime_of(node) > layout.timing.repair())
                .filter(|node| survey.view.homes.iter().any(|home| home.wanted.contains(node)))
                .collect(),
            has_former_directory: (survey.statuses().flat_map(|it| &it.setbacks))
                .any(|it| it.1 == Setback::OtherDirectory),
            file_name: "FILE".into(),
            computes: computes(survey, root.leader.and_then(|leader| survey.status_of(leader))),
            holdups: Holdup::all(survey),
            root,
            homes,
        }
    }

    /// The root, then the homes.
    pub fn groups(&self) -> impl Iterator<Item = (GroupId, &Group)> {
        let homes = self.homes.iter().map(|home| (GroupId::Home(home.id), &home.group));
        [(GroupId::Root, &self.root)].into_iter().chain(homes)
    }
}

/// By the root's best log, since nodes that have restarted have no view until the root has a leader.
fn trusts_disks(survey: &Survey) -> bool {
    let roots = survey.statuses().flat_map(|status| &status.replicas).filter(|it| it.group == GroupId::Root);
    roots.max_by_key(|it| it.applied).is_some_and(|it| it.members.disks.are_trusted)
}

fn is_emptied(survey: &Survey) -> bool {
    let mut replicas = survey.statuses().flat_map(|status| &status.replicas).peekable();
    survey.view.version == 0
        && survey.statuses().any(|status| status.is_past_founding)
        && replicas.peek().is_some()
        && replicas.all(|replica| replica.last.index == 0 && replica.repair.is_none())
}

impl Node {
    fn new(id: NodeId, survey: &Survey) -> Node {
        let (state, problem) = match &survey.answers[id as usize] {
            Answer::Status(status) => match status.levels.check_required(survey.view.level) {
                Ok(()) => (NodeState::Up, impairments(status)),
                Err(why) => (NodeState::Up, Some(format!("its release {why}"))),
            },
            Answer::Silent if survey.replaying.contains(&id) => {
                (NodeState::Down, Some("it runs, and is still replaying its disk: wait for it".into()))
            }
            Answer::NotRunning | Answer::Silent if survey.heard_by_peers.contains(&id) => (
                NodeState::Down,
                Some("its peers hear it, but this machine cannot reach it: check the firewall".into()),
            ),
            Answer::NotRunning => (NodeState::Down, Some("not running".into())),
            Answer::Silent => (NodeState::Down, Some("no answer: paused, cut off or powered off".into())),
            Answer::Denied(why) => (NodeState::Down, Some(why.to_string())),
            Answer::Unresolved(why) => (NodeState::Down, Some(why.clone())),
        };
        let duty = match survey.view.duty(id) {
            Duty::Draining => Some("draining"),
            Duty::Resting | Duty::Restarting { .. } => Some("restarting"),
            Duty::DueToRestart => Some("due to restart"),
            Duty::Serving | Duty::Removed => None,
        };
        let status = survey.status_of(id);
        let reach = survey.verdict_on(id).filter(|_| status.is_some() || survey.heard_by_peers.contains(&id));
        let problem = match (reach.map(unreachable_in_words), problem) {
            (Some(reach), Some(rest)) if status.is_some() => Some(format!("{reach}; {rest}")),
            (reach, problem) => reach.or(problem),
        };
        Node {
            id,
            address: survey.view.nodes[id as usize].address.clone(),
            state,
            release: status.map(|status| status.release.clone()),
            newest_level: status.map(|status| status.levels.newest),
            problem,
            limps: status.is_some_and(|status| status.limp.is_some()),
            downtime_ms: survey.downtime_of(id).as_millis() as u64,
            out_of_reach: reach.is_some() || survey.heard_by_peers.contains(&id),
            duty,
            fullness: status.map(|status| status.fullness),
            cold_bytes: status.map_or(0, |status| status.cold_pages * PAGE_BYTES as u64),
            scrub: status.map(|status| status.scrub),
        }
    }
}

fn unreachable_in_words(verdict: Unreachable) -> String {
    let who = if verdict.is_for_programs_only { "programs" } else { "other machines" };
    let cause = match verdict.obstacle {
        Obstacle::NoConnection => format!("{who} cannot connect to it: check its firewall and its address"),
        Obstacle::NoLargePackets => format!("large packets are lost between it and {who}: check the MTU"),
    };
    format!("runs, and leads only in need, since {cause}")
}

/// Early enough to add nodes, and to lose one meanwhile.
const WARN_AT_PERCENT: u32 = 75;

/// A node with many homes has the same trouble with most of them.
const MAX_SETBACKS: usize = 3;

fn setback_in_words(&(group, setback, times): &(GroupId, Setback, u32)) -> String {
    let outrun = "writes outran it, and are held back until one succeeds";
    let no_room = "it did not fit, so make room on the disk";
    let catching_up = format!("its catching up with {group}");
    let (step, why) = match setback {
        Setback::CheckpointOutrun => (format!("its checkpoint of {group}"), outrun),
        Setback::CopyOutrun(follower) => (format!("its copy of {group} to node {follower}"), outrun),
        Setback::CheckpointLacksRoom => (format!("its checkpoint of {group}"), no_room),
        Setback::CopyLacksRoom => (format!("the copy of {group} that it receives"), no_room),
        Setback::LacksMemory => {
            (catching_up, "the pages do not fit in its memory, so give it more or free some")
        }
        Setback::LacksDisk => {
            (catching_up, "the pages do not fit on its disk, so make room there or free some")
        }
        Setback::OtherDirectory => {
            return "it last served from another directory, which its log names, so this one counts as empty until it has caught up".into();
        }
        Setback::AwaitsMarker => {
            return "it has caught up in a new directory, and counts once it can write its marker: see --marker-dir".into();
        }
        Setback::AwaitsCheckpoint => (catching_up, "it has no room until its checkpoints have been written"),
    };
    let times = if times == 1 { "once".into() } else { format!("{times} times") };
    format!("{step} has failed {times}: {why}")
}

fn impairments(status: &NodeStatus) -> Option<String> {
    let mut impairments = Vec::new();
    let limp = match status.limp {
        Some(Limp::Late) => Some("limps: it answers late, so its network or its processors are slow or full"),
        Some(Limp::Lossy) => Some("limps: its packets are lost"),
        Some(Limp::SlowDisk) => Some("limps: its disk is slow"),
        None => status.is_distrusted.then_some("limped lately, and leads only in need"),
    };
    impairments.extend(limp.map(String::from));
    impairments.extend(status.restart_refusal.iter().map(|why| format!("it will not restart, since {why}")));
    if status.disk_low {
        impairments.push("its disk is nearly full".into());
    }
    if status.checkpoints_hang {
        impairments.push("its checkpoint stands still, since its disk does not answer".into());
    }
    let Fullness { memory_percent, disk_percent, unhoused_replicas, is_full_of_outcomes, .. } =
        status.fullness;
    for (what, percent) in [("memory", memory_percent), ("disk", disk_percent)] {
        match percent {
            ..WARN_AT_PERCENT => {}
            _ if what == "disk" && status.disk_low => {}
            _ if what == "memory" && is_full_of_outcomes => {}
            WARN_AT_PERCENT..100 => {
                impairments.push(format!("its data takes {percent}% of what its {what} can hold"))
            }
            100.. => impairments
                .push(format!("its {what} is full, so its homes take no new pages: free some, or add nodes")),
        }
    }
    if is_full_of_outcomes {
        impairments.push(format!(
            "the outcomes of past programs and sections have filled its memory for up to a day, so {}: give it more, or stop it if its groups can do without it",
            refused_for_outcomes(memory_percent)
        ));
    }
    if unhoused_replicas > 0 {
        impairments
            .push(format!("it has no room for {unhoused_replicas} of its replicas, which stay behind"));
    }
    impairments.extend(status.setbacks.iter().take(MAX_SETBACKS).map(setback_in_words));
    if status.scrub.unhealed > 0 {
        impairments.push("its disk has damage, which is being written over".into());
    } else if status.scrub.damage_found > 0 {
        impairments.push("its disk had damage, now healed: watch it".into());
    }
    if status.scrub.set_aside_bytes > 0 {
        let bytes = bytesize::ByteSize(status.scrub.set_aside_bytes);
        impairments.push(format!("it keeps {bytes} of damaged files until they are repaired"));
    }
    (!impairments.is_empty()).then(|| impairments.join("; "))
}

/// What a node that is full of outcomes turns down.
pub(crate) fn refused_for_outcomes(memory_percent: u32) -> &'static str {
    match memory_percent {
        ..100 => "sections that take their ids are refused",
        100..Fullness::BARS_PROGRAMS_AT_PERCENT => {
            "new pages are refused, and sections that take their ids may be"
        }
        _ => {
            "only a backup can attach or rejoin, new pages are refused, and sections that take their ids may be"
        }
    }
}

impl Group {
    fn new(view: &GroupView, answers: &BTreeMap<NodeId, &ReplicaStatus>, survey: &Survey) -> Group {
        let term = answers
            .values()
            .filter(|replica| replica.standing.is_confirmed())
            .map(|replica| replica.term)
            .max();
        // A leader of an earlier term has been deposed, and has yet to hear of it.
        let leader = answers.iter().find(|(_, it)| it.standing == Standing::Leading && Some(it.term) == term);
        let (leader, leading) = leader.map(|(&node, &replica)| (node, replica)).unzip();
        // Its followers would have gone on to a later term if they did not hear it.
        let unseen =
            view.leader.filter(|&(node, of)| Some(of) == term && survey.heard_by_peers.contains(&node));
        let leader = leader.or(unseen.map(|(node, _)| node));

        let voters = leading.map_or(&view.members, |leading| &leading.members.voters);
        let learners = leading.iter().flat_map(|leading| &leading.members.learners);
        let mut replicas: Vec<NodeId> = voters.iter().chain(learners).copied().collect();
        replicas.sort_unstable();
        // Such a replica counts as failed, though it may have every entry so far.
        let has_full_disk = |node| survey.status_of(node).is_some_and(|status| status.disk_low);
        let (caught_up, behind): (Vec<NodeId>, Vec<NodeId>) = replicas.iter().partition(|node| {
            voters.contains(node)
                && !has_full_disk(**node)
                && leading.map_or(unseen.is_some(), |leading| leading.in_step.contains(node))
                && answers.get(node).is_some_and(|it| it.standing.is_confirmed() && it.repair.is_none())
        });
        let state = match leader {
            _ if answers.values().any(|replica| replica.standing == Standing::Halted) => GroupState::Halted,
            Some(_) if behind.is_empty() => GroupState::Healthy,
            Some(_) => GroupState::Degraded,
            None if answers.values().any(|replica| replica.standing == Standing::Lost) => GroupState::Lost,
            None => GroupState::Leaderless,
        };
        let spare = caught_up.len().saturating_sub(voters.len() / 2 + 1);
        let machines = caught_up.iter().filter_map(|&node| survey.view.nodes.get(node as usize));
        let is_leaving = |node: NodeId, replica: &ReplicaStatus| {
            matches!(replica.group, GroupId::Home(_))
                && replica.standing == Standing::Following
                && replica.repair.is_none()
                && !voters.contains(&node)
                && !view.wanted.contains(&node)
        };
        let behind = behind.into_iter().map(|node| {
            let progress = match answers.get(&node) {
                Some(replica) if is_leaving(node, replica) => "is leaving, and is compared first".into(),
                Some(_) if has_full_disk(node) => "has a full disk".into(),
                Some(replica) => progress(replica, leading),
                None if survey.status_of(node).is_some() => "has not started the replica".into(),
                None if !voters.contains(&node) && !view.wanted.contains(&node) => {
                    "is down, and leaves once enough replicas agree, or after `holdfast give-up`".into()
                }
                None if survey.replaying.contains(&node) => "is replaying its disk".into(),
                None if survey.heard_by_peers.contains(&node) => "is out of reach".into(),
                None => "is down".into(),
            };
            Behind { node, progress, repair: answers.get(&node).and_then(|replica| replica.repair) }
        });
        Group {
            state,
            leader,
            term: term.unwrap_or(0),
            behind: behind.collect(),
            machines_may_fail: machines_that_may_fail(machines, spare),
            nodes_may_fail: spare,
            pages: leading.or(answers.values().copied().max_by_key(|it| it.pages)).map_or(0, |it| it.pages),
            prepared: leading.map_or(0, |leading| leading.prepared),
            commits: leading.map_or(0, |leading| leading.commits),
            conflicts: leading.map_or(0, |leading| leading.conflicts),
            comparisons: leading.map_or(0, |leading| leading.comparisons),
            digests: Digest::all(answers.values().copied()),
            replicas,
            caught_up,
        }
    }
}

/// Takes the machines with the most replicas first, since those are the worst to lose.
fn machines_that_may_fail<'a>(replicas: impl Iterator<Item = &'a NodeInfo>, spare_replicas: usize) -> usize {
    let mut counts: Vec<usize> = tally(replicas.map(NodeInfo::machine)).into_values().collect();
    counts.sort_unstable();
    let left = counts.iter().rev().scan(spare_replicas, |spare, &count| {
        *spare = spare.checked_sub(count)?;
        Some(())
    });
    left.count()
}

fn tally<'a>(names: impl Iterator<Item = &'a str>) -> BTreeMap<&'a str, usize> {
    let mut counts = BTreeMap::new();
    names.for_each(|name| *counts.entry(name).or_default() += 1);
    counts
}

fn progress(replica: &ReplicaStatus, leading: Option<&ReplicaStatus>) -> String {
    match replica.repair {
        Some(RepairStatus { lost_pages, missing_entries }) if lost_pages + missing_entries > 0 => {
            format!("is damaged, and seeks {lost_pages} pages and {missing_entries} log entries")
        }
        Some(_) => format!("is damaged, and {}", standing_in_words(replica, leading)),
        None => standing_in_words(replica, leading),
    }
}

fn standing_in_words(replica: &ReplicaStatus, leading: Option<&ReplicaStatus>) -> String {
    match (replica.standing, leading) {
        (Standing::Halted, _) => "has halted".into(),
        (Standing::Lost, _) => "knows that too many copies are gone".into(),
        (Standing::Probing, _) => "has restarted and waits to hear from its peers".into(),
        (_, Some(leading)) if replica.pages_received > 0 => {
            let all = leading.pages.max(replica.pages_received);
            format!("is being copied: {}% of {all} pages", replica.pages_received * 100 / all)
        }
        (_, Some(leading)) if replica.last.index < leading.last.index => {
            format!("is catching up: {} entries behind", leading.last.index - replica.last.index)
        }
        (Standing::CatchingUp, _) => "is catching up".into(),
        (_, Some(_)) => "is not yet in step with the leader".into(),
        (Standing::Elected, None) => "is elected and not yet serving".into(),
        (_, None) => "waits for a leader".into(),
    }
}

fn computes(survey: &Survey, root_leader: Option<&NodeStatus>) -> Vec<Compute> {
    let open: Option<BTreeMap<Epoch, u32>> = root_leader.map(|it| it.open_sections.iter().copied().collect());
    let levels: BTreeMap<Epoch, Level> =
        root_leader.iter().flat_map(|it| &it.epoch_levels).copied().collect();
    let mut by_name = BTreeMap::<&str, Vec<Epoch>>::new();
    for (&epoch, compute) in &survey.view.computes {
        by_name.entry(&compute.name).or_default().push(epoch);
    }
    let computes = by_name.into_iter().map(|(name, epochs)| Compute {
        name: name.into(),
        open_sections: open.as_ref().map(|open| epochs.iter().filter_map(|epoch| open.get(epoch)).sum()),
        newest_level: epochs.iter().map(|epoch| levels.get(epoch).copied()).min().flatten(),
        limps: root_leader.is_some_and(|it| it.limping_epochs.iter().any(|epoch| epochs.contains(epoch))),
        epochs,
    });
    computes.collect()
}
