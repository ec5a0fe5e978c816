//! The root's replicated state: the map, and the compute nodes' epochs.
//!
//! The root's log is a sequence of [`Change`]s. Every node and compute node keeps a copy of the [`View`],
//! and brings it up to date by applying the same changes, so a copy may be old but is never wrong.

pub mod absentees;
mod additions;
pub mod census;
mod closing;
pub mod forcing;
pub mod orders;
pub mod restores;
pub mod size;
mod whereabouts;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use serde::{Deserialize, Serialize};

use self::forcing::Forcing;
use self::orders::{Duty, Order};
use self::restores::Purpose;
use self::size::Size;
use crate::identity::{History, ProcessId, Registration, TimelineId, generation};
use crate::ids::{Epoch, GroupId, HomeId, NodeId, Peer, Position, SlotId, Term};
use crate::layout::{Layout, NodeInfo};
use crate::levels::{InForce, Level};
use crate::role::Role;
use crate::space::{PageNo, slot_of};
use crate::time::Time;

/// Enough that moving one slot shifts only a small part of a home's load.
pub const SLOTS_PER_HOME: u32 = 32;

/// What the root knows of one group's replicas, and what it wants for them.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct GroupView {
    /// Where the root wants the replicas, preferred leader first. The group's leader gets it there.
    pub wanted: Vec<NodeId>,
    /// Where the replicas were when the group's leader last reported, learners included.
    pub members: Vec<NodeId>,
    /// The entry of the group's log that made them so.
    pub changed_at: Position,
    /// The last leader that the root heard of. Once set, the group may hold data and never starts afresh.
    pub leader: Option<(NodeId, Term)>,
    /// The operator wants [its disks trusted](crate::trust). That takes effect once the group has committed it in its own log.
    ///
    /// With it, a majority recovers from a power loss with no operator. It is off by default, since one disk that is put back or cloned
    /// could then lose commits. Turn it on where that never happens. See journal/decisions/trusted-disks.md.
    pub trusts_disks: bool,
}

impl GroupView {
    fn new(replicas: Vec<NodeId>) -> GroupView {
        GroupView {
            wanted: replicas.clone(),
            members: replicas,
            changed_at: Position::default(),
            leader: None,
            trusts_disks: false,
        }
    }

    /// Whether the replicas are not where they are wanted.
    pub fn is_moving(&self) -> bool {
        self.members.len() != self.wanted.len() || self.hosts().count() > self.wanted.len()
    }

    /// Whether the members were salvaged from a forced replica that the root has not heard lead. Its order may yet be void.
    pub fn is_unconfirmed(&self) -> bool {
        generation(self.changed_at.term) > self.leader.map_or(0, |(_, term)| generation(term))
    }

    /// Whether these members give way to those that the leader of `term` reports. Those of a later generation than its own
    /// were salvaged, and are no change in its log.
    pub fn is_behind(&self, term: Term, changed_at: Position) -> bool {
        changed_at > self.changed_at || generation(self.changed_at.term) > generation(term)
    }

    /// Every node that holds a replica or is about to.
    #[inline]
    pub fn hosts(&self) -> impl Iterator<Item = NodeId> + '_ {
        self.members.iter().chain(self.wanted.iter().filter(|node| !self.members.contains(node))).copied()
    }
}

/// The compute node that holds a live epoch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ComputeView {
    /// The number in its [`Peer::Compute`].
    pub peer: u64,
    /// For the operator: host, program and process id.
    pub name: String,
}

/// A slot's way from one home to another. It never changes, so any copy of the view that has it is right about it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Move {
    /// The view's version when the move began.
    pub number: u64,
    /// The home that has the slot until the move is done.
    pub from: HomeId,
    /// The home that is getting it.
    pub home: HomeId,
}

/// A slot's last move. One that was called off changes only the number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Moved {
    /// The [number](Move::number) of the move, or the view's version when it was called off or a
    /// [`census`] ended.
    pub number: u64,
    /// This home answers for the times before `since`.
    pub from: HomeId,
    /// The slot's present home answers for this time and later.
    pub since: Time,
}

/// The cluster as of one entry of the root's log: its nodes, where the replicas and the slots are, and the
/// live epochs.
// It is stored, so a new field is skipped here, and encoded by `additions`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct View {
    /// How many changes have been applied.
    #[serde(skip)]
    pub version: u64,
    /// Versions can be compared only within one history.
    pub history: History,
    /// How many of the nodes the root's log has named. A copy may know of more, from its cluster file.
    pub logged_nodes: u32,
    /// Indexed by [`NodeId`].
    pub nodes: Vec<NodeInfo>,
    /// Each node's latest process.
    pub processes: BTreeMap<NodeId, Registration>,
    /// The orders to force a home on, and what they and a forced root have left in doubt.
    pub forcing: Forcing,
    /// Of the nodes that are not simply serving.
    pub duties: BTreeMap<NodeId, Duty>,
    /// The nodes of the restart that is under way, those that have had their turn too.
    pub restart_roll: BTreeSet<NodeId>,
    /// The version that the last order made, or 0.
    pub ordered_at: u64,
    /// The last [`Order::ticket`] that took effect, or 0.
    pub last_ticket: u64,
    /// The checksum of a backup whose restore has begun and not ended. Programs may not attach meanwhile.
    pub restoring: Option<u64>,
    /// The version that last set or cleared it, or that a forced root began with.
    pub restoring_as_of: u64,
    /// The last epoch that was given to a [restore](crate::view::restores), or 0. While it is live, no other is.
    pub restorer: Epoch,
    /// The root's own replicas.
    pub root: GroupView,
    /// Indexed by [`HomeId`].
    pub homes: Vec<GroupView>,
    /// Each slot's home.
    pub slots: Vec<HomeId>,
    /// How many times `slots` has changed.
    pub map_version: u64,
    /// The moves that are under way, at most one for each slot.
    pub moves: BTreeMap<SlotId, Move>,
    /// The last move of each slot that has ever moved. A [`census`] counts as a move of every slot.
    pub moved: BTreeMap<SlotId, Moved>,
    /// The epochs that have begun and not ended.
    pub computes: BTreeMap<Epoch, ComputeView>,
    /// The epoch that the next join gets. A lower one that is not in `computes` is fenced.
    pub next_epoch: Epoch,
    /// The cluster's [level](crate::levels).
    #[serde(skip)]
    pub level: InForce,
    /// Set while the cluster is closed to writers: what `next_epoch` was at the [order](orders::Step::Close).
    #[serde(skip)]
    pub closed_at: Option<Epoch>,
    /// The last epoch of a read-only key that was live when level 2 began, or 0. Up to it, a name need not show its key.
    #[serde(skip)]
    pub last_early_reader: Epoch,
    /// A program's copy is brought up to date only within one timeline.
    #[serde(skip)]
    pub timeline: TimelineId,
    /// What has become of the size in the cluster file.
    #[serde(skip)]
    pub size: Size,
}

/// One step of the root's log. Applying it raises the view's version by one, even if it changes nothing else.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Change {
    /// Names the history, and the nodes that have voted for it. The root's first change.
    Founded {
        /// Drawn at random, so that a cluster which is founded again has another.
        name: u64,
        /// Indexed by [`NodeId`], with any that were added after `init`.
        nodes: Vec<NodeInfo>,
    },
    /// Registers a node's process, unless another has been since the one of version `after`. So a late request from a
    /// process that has died does not replace its successor.
    Started {
        /// The node that has started.
        node: NodeId,
        /// Its new process.
        process: ProcessId,
        /// The [version](Registration::version) of the registration that this replaces. None for the node's
        /// first.
        after: Option<u64>,
    },
    /// Begins epoch `next_epoch`, if the view [admits](View::admits) it.
    Joined(ComputeView, Purpose),
    /// Ends an epoch, because its compute node left or fell silent.
    Fenced(Epoch),
    /// A group's leader has reported a new term or new members. Ignored if the view knows of a later term.
    Led {
        /// The group that was reported on.
        group: GroupId,
        /// The node that reported.
        leader: NodeId,
        /// The term that it leads in. A new [`generation`] shows that the group was forced on.
        term: Term,
        /// The group's voters and learners.
        members: Vec<NodeId>,
        /// The entry of the group's log that made those the members.
        changed_at: Position,
    },
    /// The root has chosen other nodes for a group. The group's leader moves the replicas there.
    Wanted {
        /// The group that is to move.
        group: GroupId,
        /// The new [`GroupView::wanted`], preferred leader first.
        replicas: Vec<NodeId>,
    },
    /// An operator's order, which does nothing if another has overtaken it.
    Ordered(Order),
    /// The home's leader of `term` has a majority, so the order of this generation to force it on is void.
    ForceWithdrawn {
        /// The home that turned out not to be lost.
        home: HomeId,
        /// The term of the leader that has committed an entry since the order.
        term: Term,
        /// The generation that the order would have begun.
        generation: u64,
    },
    /// Starts moving a slot, unless it is moving already, is at that home, or a [`census`] is open.
    MoveBegan {
        /// The slot stays its old home's until `Moved`.
        slot: SlotId,
        /// The home that is to get it.
        to: HomeId,
    },
    /// The old home has given the slot up, and every later stamp is at least `since`.
    Moved {
        /// The slot that changes homes in the map.
        slot: SlotId,
        /// The [number](Move::number) of the move. The change does nothing unless that one is still under
        /// way.
        number: u64,
        /// The new home answers for this time and later.
        since: Time,
    },
    /// Ends a forced root's [`census`].
    Mapped {
        /// Each slot's home from now on.
        slots: Vec<HomeId>,
        /// Above every time that a home knew of. Every later stamp is at least this.
        since: Time,
    },
    /// Every node has noted that this level is [required](InForce::required), so it is written from now on.
    Raised(Level),
    /// From level 2: the holder of a read-only epoch has [proved](crate::message::RootRequest::Prove) itself under another key.
    Rekeyed {
        /// Nothing changes if it has ended.
        epoch: Epoch,
        /// The name of a link with that key.
        peer: u64,
    },
    /// From level 3: the log does not show the start of its leader's process, so every node may have been put back.
    Timeline(TimelineId),
    /// From level 3: this epoch ends [unused](crate::message::RootRequest::SkipEpochs), if it is the next.
    Skipped(Epoch),
    /// From level 3: every live epoch follows this stage of a [growth](size), or one has refused it.
    StageEnded {
        /// Names the stage. The change does nothing unless that is the present one.
        since: u64,
        /// Its process has something of its own in the new range.
        refuser: Option<Epoch>,
    },
}

/// Brings a copy of the view up to date.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ViewUpdate {
    /// The changes that follow version `after`; often none.
    Changes {
        /// A copy that is older than this version cannot use them.
        after: u64,
        /// Oldest first. A copy skips those that it has applied already.
        changes: Vec<Change>,
    },
    /// For a copy that is further behind than the sender remembers changes.
    Whole(Box<View>),
}

/// The changes that led up to a view's version, by which to bring other copies up to date.
#[derive(Debug, Default)]
pub struct RecentChanges(VecDeque<Change>);

impl RecentChanges {
    /// A copy that is further behind is replaced whole. Enough for a thousand homes and compute nodes to start.
    const MAX: usize = 4096;

    /// Call for each change that is applied to the view, in order. The oldest is forgotten at the limit.
    pub fn note(&mut self, change: &Change) {
        if self.0.len() == Self::MAX {
            self.0.pop_front();
        }
        self.0.push_back(change.clone());
    }

    /// Notes what [`View::update`] is about to do to `view`.
    pub fn note_update(&mut self, view: &View, update: &ViewUpdate) {
        match update {
            ViewUpdate::Changes { after, changes } if *after <= view.version => {
                changes.iter().skip((view.version - after) as usize).for_each(|change| self.note(change));
            }
            ViewUpdate::Whole(whole) if whole.version > view.version => self.clear(),
            _ => {}
        }
    }

    /// For when the view is replaced whole, so that the noted changes no longer lead up to it.
    pub fn clear(&mut self) {
        self.0.clear();
    }

    /// What brings a copy at `version` up to `view`: the changes since, or the whole view if some are
    /// forgotten.
    pub fn update_after(&self, view: &View, version: u64) -> ViewUpdate {
        let missing = view.version.saturating_sub(version);
        match usize::try_from(missing).ok().and_then(|missing| self.0.len().checked_sub(missing)) {
            Some(first) => {
                ViewUpdate::Changes { after: version, changes: self.0.range(first..).cloned().collect() }
            }
            None => ViewUpdate::Whole(Box::new(view.clone())),
        }
    }
}

impl View {
    /// Version 0, which every process works out alike from the cluster file.
    pub fn initial(layout: &Layout) -> View {
        View {
            version: 0,
            history: History::default(),
            logged_nodes: 0,
            processes: BTreeMap::new(),
            forcing: Forcing::default(),
            nodes: layout.nodes.clone(),
            duties: BTreeMap::new(),
            restart_roll: BTreeSet::new(),
            ordered_at: 0,
            last_ticket: 0,
            restoring: None,
            restoring_as_of: 0,
            restorer: 0,
            root: GroupView::new(layout.place_root()),
            homes: layout.place_homes().into_iter().map(GroupView::new).collect(),
            slots: (0..layout.homes * SLOTS_PER_HOME).map(|slot| slot % layout.homes).collect(),
            map_version: 0,
            moves: BTreeMap::new(),
            moved: BTreeMap::new(),
            computes: BTreeMap::new(),
            next_epoch: 1,
            level: InForce::default(),
            closed_at: None,
            last_early_reader: 0,
            timeline: TimelineId::NONE,
            size: Size::default(),
        }
    }

    /// A first copy for a process that knows of nodes that were added since, and may need them to find the root.
    pub fn knowing(layout: &Layout, added: &[NodeInfo]) -> View {
        View { nodes: [&layout.nodes, added].concat(), ..View::initial(layout) }
    }

    /// Adds those of another process's nodes that this copy lacks. Returns whether there were any.
    pub fn learn_of_nodes(&mut self, nodes: &[NodeInfo]) -> bool {
        let later = nodes.get(self.nodes.len()..).unwrap_or_default();
        self.nodes.extend_from_slice(later);
        !later.is_empty()
    }

    /// Whether this may be the cluster that a file with so many nodes was written for.
    ///
    /// Nodes that start with empty directories and an older file, such as removed ones, know nobody who remembers the cluster,
    /// and found a second one. But theirs has never heard of the later nodes. A root that was forced on may have forgotten some.
    pub fn accounts_for(&self, nodes: usize) -> bool {
        self.logged_nodes as usize >= nodes || self.history.generation() > 0
    }

    /// By this copy's map. If that is old, the home answers
    /// [`WrongHome`](crate::message::Refusal::WrongHome).
    #[inline]
    pub fn home_of(&self, page: PageNo) -> HomeId {
        self.slots[slot_of(page, self.slots.len()) as usize]
    }

    /// None for a home that the cluster does not have, as a peer might name.
    #[inline]
    pub fn group(&self, group: GroupId) -> Option<&GroupView> {
        match group {
            GroupId::Root => Some(&self.root),
            GroupId::Home(home) => self.homes.get(home as usize),
        }
    }

    /// The root, then the homes in order.
    pub fn groups(&self) -> impl Iterator<Item = (GroupId, &GroupView)> {
        let homes = self.homes.iter().enumerate().map(|(home, view)| (GroupId::Home(home as HomeId), view));
        std::iter::once((GroupId::Root, &self.root)).chain(homes)
    }

    /// The version of the view that registered the node's latest process. None if it has never started.
    pub fn registered_at(&self, node: NodeId) -> Option<u64> {
        self.processes.get(&node).map(|registration| registration.version)
    }

    /// Whether a later process has been registered as `node` than this one, which was at that version. A forced root
    /// may have registered the same one again.
    pub fn has_replaced(&self, node: NodeId, process: ProcessId, registered_at: Option<u64>) -> bool {
        let latest = self.processes.get(&node).zip(registered_at);
        latest.is_some_and(|(latest, version)| latest.version > version && latest.process != process)
    }

    /// An epoch too new for this copy is not fenced.
    #[inline]
    pub fn is_fenced(&self, epoch: Epoch) -> bool {
        epoch < self.next_epoch && !self.computes.contains_key(&epoch)
    }

    /// The latest live epoch of the compute node with this name.
    pub fn epoch_of(&self, peer: u64) -> Option<Epoch> {
        self.computes.iter().rfind(|(_, compute)| compute.peer == peer).map(|(&epoch, _)| epoch)
    }

    fn raise(&mut self, level: Level) {
        if self.level.written < Level::SECOND && level >= Level::SECOND {
            let last = self.computes.iter().rfind(|(_, it)| Peer::Compute(it.peer).role() == Role::ReadOnly);
            self.last_early_reader = last.map_or(0, |(&epoch, _)| epoch);
        }
        self.level.written = self.level.written.max(level);
    }

    /// Never falls.
    #[inline]
    pub fn ended_epochs(&self) -> u64 {
        self.next_epoch - 1 - self.computes.len() as u64
    }

    /// Returns whether the view moved on. An update that is stale, or leaves a gap, is ignored.
    pub fn update(&mut self, update: &ViewUpdate) -> bool {
        let before = self.version;
        match update {
            ViewUpdate::Changes { after, changes } if *after <= before => {
                changes.iter().skip((before - after) as usize).for_each(|change| self.apply(change));
            }
            ViewUpdate::Whole(view) if view.version > before => *self = (**view).clone(),
            _ => {}
        }
        self.version != before
    }

    /// Takes the next step. It depends on nothing but the view and the change, so all copies stay alike.
    pub fn apply(&mut self, change: &Change) {
        self.version += 1;
        match change {
            Change::Joined(compute, purpose) => self.begin_epoch(compute, *purpose),
            Change::Fenced(epoch) => {
                self.computes.remove(epoch);
            }
            Change::Founded { name, nodes } if !self.history.is_founded() => {
                self.history = self.history.branch(*name);
                self.nodes.extend(nodes.iter().skip(self.nodes.len()).cloned());
                self.logged_nodes = nodes.len() as u32;
            }
            Change::Founded { .. } => {}
            &Change::Started { node, process, after } => {
                if self.registered_at(node) == after {
                    self.processes.insert(node, Registration { process, version: self.version });
                }
            }
            &Change::Led { group: id, leader, term, ref members, changed_at } => {
                let is_withdrawn = self.is_withdrawn(id, generation(term));
                let Some(group) = self.group_mut(id) else { return };
                if is_withdrawn || group.leader.is_some_and(|(_, known)| known > term) {
                    return;
                }
                let former = group.leader.replace((leader, term));
                // A report that was overtaken must not bring back the former members.
                if group.is_behind(term, changed_at) {
                    group.members.clone_from(members);
                    group.changed_at = changed_at;
                }
                if let GroupId::Home(home) = id
                    && generation(term) > former.map_or(0, |(_, term)| generation(term))
                {
                    self.note_forced(home, generation(term));
                }
            }
            Change::Wanted { group, replicas } => {
                if let Some(group) = self.group_mut(*group) {
                    group.wanted.clone_from(replicas);
                }
            }
            Change::Ordered(order) => self.obey(order),
            &Change::ForceWithdrawn { home, term, generation } => self.withdraw_force(home, term, generation),
            &Change::MoveBegan { slot, to } => {
                if let Some(&from) = self.slots.get(slot as usize).filter(|&&home| home != to)
                    && (to as usize) < self.homes.len()
                    && !self.forcing.is_in_census
                {
                    self.moves.entry(slot).or_insert(Move { number: self.version, from, home: to });
                }
            }
            &Change::Raised(level) => self.raise(level),
            &Change::Rekeyed { epoch, peer } => {
                self.computes.entry(epoch).and_modify(|compute| compute.peer = peer);
            }
            &Change::Timeline(timeline) => self.timeline = timeline,
            &Change::Skipped(epoch) => self.next_epoch += u64::from(epoch == self.next_epoch),
            &Change::StageEnded { since, refuser } => self.end_stage(since, refuser),
            Change::Mapped { slots, since } => self.end_census(slots, *since),
            &Change::Moved { slot, number, since } => {
                if let Some(&to) = self.moves.get(&slot).filter(|to| to.number == number) {
                    self.moves.remove(&slot);
                    let from = std::mem::replace(&mut self.slots[slot as usize], to.home);
                    self.moved.insert(slot, Moved { number, from, since });
                    self.map_version += 1;
                }
            }
        }
    }

    fn group_mut(&mut self, group: GroupId) -> Option<&mut GroupView> {
        match group {
            GroupId::Root => Some(&mut self.root),
            GroupId::Home(home) => self.homes.get_mut(home as usize),
        }
    }
}
