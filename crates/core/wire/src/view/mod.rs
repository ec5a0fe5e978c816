//! The root's replicated state: the map, and the compute nodes' epochs.
//!
//! The root's log is a sequence of [`Change`]s. Every node and compute node keeps a copy of the [`View`],
//! and brings it up to date by applying the same changes, so a copy may be old but is never wrong.

pub mod forcing;
pub mod orders;
pub mod restores;
mod whereabouts;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use serde::{Deserialize, Serialize};

use self::forcing::Forcing;
use self::orders::{Duty, Order};
use self::restores::Purpose;
use crate::identity::{History, ProcessId, Registration, generation};
use crate::ids::{Epoch, GroupId, HomeId, NodeId, Position, SlotId, Term};
use crate::layout::{Layout, NodeInfo};
use crate::space::{PageNo, slot_of};
use crate::time::Time;

/// Enough that moving one slot shifts only a small part of a home's load.
pub const SLOTS_PER_HOME: u32 = 32;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupView {
    /// Where the root wants the replicas, preferred leader first. The group's leader gets it there.
    pub wanted: Vec<NodeId>,
    /// Where the replicas were when the group's leader last reported, learners included.
    pub members: Vec<NodeId>,
    /// The entry of the group's log that made them so.
    pub changed_at: Position,
    /// The last leader that the root heard of. Once set, the group may hold data and never starts afresh.
    pub leader: Option<(NodeId, Term)>,
}

impl GroupView {
    fn new(replicas: Vec<NodeId>) -> GroupView {
        GroupView {
            wanted: replicas.clone(),
            members: replicas,
            changed_at: Position::default(),
            leader: None,
        }
    }

    /// Whether the replicas are not where they are wanted.
    pub fn is_moving(&self) -> bool {
        self.members.len() != self.wanted.len() || self.hosts().count() > self.wanted.len()
    }

    /// Every node that holds a replica or is about to.
    #[inline]
    pub fn hosts(&self) -> impl Iterator<Item = NodeId> + '_ {
        self.members.iter().chain(self.wanted.iter().filter(|node| !self.members.contains(node))).copied()
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ComputeView {
    /// The number in its [`Peer::Compute`](crate::Peer::Compute).
    pub peer: u64,
    /// For the operator: host, program and process id.
    pub name: String,
}

/// A slot's way from one home to another. It never changes, so any copy of the view that has it is right about it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Move {
    /// The view's version when the move began.
    pub number: u64,
    pub from: HomeId,
    pub home: HomeId,
}

/// A slot's last move. One that was called off changes only the number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Moved {
    pub number: u64,
    /// This home answers for the times before `since`.
    pub from: HomeId,
    pub since: Time,
}

/// A slot that a home got or gave up in a move which the view lacks, since the root was forced on without it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stray {
    pub slot: SlotId,
    pub by_move: u64,
    pub claim: StrayClaim,
}

/// What a home has of a slot by one move. The better claim is the greater.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum StrayClaim {
    /// It gave the slot, and has dropped its pages.
    Purged,
    /// It was sent pages. They are all there only if the other home gave the slot.
    Arriving,
    /// It gave the slot, and still has its pages.
    Kept,
    Held,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct View {
    /// How many changes have been applied.
    pub version: u64,
    pub history: History,
    /// How many of the nodes the root's log has named. A copy may know of more, from its cluster file.
    pub logged_nodes: u32,
    /// Indexed by [`NodeId`].
    pub nodes: Vec<NodeInfo>,
    /// Each node's latest process.
    pub processes: BTreeMap<NodeId, Registration>,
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
    pub root: GroupView,
    /// Indexed by [`HomeId`].
    pub homes: Vec<GroupView>,
    /// Each slot's home.
    pub slots: Vec<HomeId>,
    /// How many times `slots` has changed.
    pub map_version: u64,
    pub moves: BTreeMap<SlotId, Move>,
    pub moved: BTreeMap<SlotId, Moved>,
    /// The epochs that have begun and not ended.
    pub computes: BTreeMap<Epoch, ComputeView>,
    pub next_epoch: Epoch,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Change {
    /// Names the history, and the nodes that have voted for it. The root's first change.
    Founded {
        name: u64,
        nodes: Vec<NodeInfo>,
    },
    /// Registers a node's process, unless another has been since the one of version `after`. So a late request from a
    /// process that has died does not replace its successor.
    Started {
        node: NodeId,
        process: ProcessId,
        after: Option<u64>,
    },
    /// Begins epoch `next_epoch`, if the view [admits](View::admits) it.
    Joined(ComputeView, Purpose),
    /// Ends an epoch, because its compute node left or fell silent.
    Fenced(Epoch),
    Led {
        group: GroupId,
        leader: NodeId,
        term: Term,
        members: Vec<NodeId>,
        changed_at: Position,
    },
    Wanted {
        group: GroupId,
        replicas: Vec<NodeId>,
    },
    Ordered(Order),
    /// The home's leader of `term` has a majority, so the order of this generation to force it on is void.
    ForceWithdrawn {
        home: HomeId,
        term: Term,
        generation: u64,
    },
    MoveBegan {
        slot: SlotId,
        to: HomeId,
    },
    /// The old home has given the slot up, and every later stamp is at least `since`.
    Moved {
        slot: SlotId,
        number: u64,
        since: Time,
    },
    /// A forced root had lost track of the slot, and this home had it last.
    Found {
        slot: SlotId,
        home: HomeId,
        since: Time,
    },
    /// Every home that is not lost has told the forced root what it holds, and no slot is left to be found.
    AllFound,
    /// The slot was found at a home that had been lost. Its present home is to stop, and say whether it has written to it since.
    Contested(SlotId),
    /// The home's leader has told the forced root who its members are.
    Placed(HomeId),
}

/// Brings a copy of the view up to date.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ViewUpdate {
    /// The changes that follow version `after`; often none.
    Changes {
        after: u64,
        changes: Vec<Change>,
    },
    Whole(Box<View>),
}

/// The changes that led up to a view's version, by which to bring other copies up to date.
#[derive(Debug, Default)]
pub struct RecentChanges(VecDeque<Change>);

impl RecentChanges {
    /// A copy that is further behind is replaced whole. Enough for a thousand homes and compute nodes to start.
    const MAX: usize = 4096;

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

    pub fn clear(&mut self) {
        self.0.clear();
    }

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
        }
    }

    /// A first copy for a process that knows of nodes that were added since, and may need them to find the root.
    pub fn knowing(layout: &Layout, added: &[NodeInfo]) -> View {
        View { nodes: [&layout.nodes, added].concat(), ..View::initial(layout) }
    }

    /// Whether this may be the cluster that a file with so many nodes was written for.
    ///
    /// Nodes that start with empty directories and an older file, such as removed ones, know nobody who remembers the cluster,
    /// and found a second one. But theirs has never heard of the later nodes. A root that was forced on may have forgotten some.
    pub fn accounts_for(&self, nodes: usize) -> bool {
        self.logged_nodes as usize >= nodes || self.history.generation() > 0
    }

    #[inline]
    pub fn home_of(&self, page: PageNo) -> HomeId {
        self.slots[slot_of(page, self.slots.len()) as usize]
    }

    #[inline]
    pub fn group(&self, group: GroupId) -> Option<&GroupView> {
        match group {
            GroupId::Root => Some(&self.root),
            GroupId::Home(home) => self.homes.get(home as usize),
        }
    }

    pub fn groups(&self) -> impl Iterator<Item = (GroupId, &GroupView)> {
        let homes = self.homes.iter().enumerate().map(|(home, view)| (GroupId::Home(home as HomeId), view));
        std::iter::once((GroupId::Root, &self.root)).chain(homes)
    }

    /// Whether a home has got further with a move than this view, and no later move has overtaken it. A slot is given
    /// while its move is under way, but held only once that is done.
    pub fn lacks_move(&self, &Stray { slot, by_move, claim }: &Stray) -> bool {
        by_move > self.moved.get(&slot).map_or(0, |moved| moved.number)
            && (claim == StrayClaim::Held || self.moves.get(&slot).is_none_or(|to| to.number != by_move))
            && (slot as usize) < self.slots.len()
    }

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
                if changed_at > group.changed_at {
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
                {
                    self.moves.entry(slot).or_insert(Move { number: self.version, from, home: to });
                }
            }
            Change::AllFound => {
                self.forcing.map_doubted_since = None;
                self.forcing.contested = None;
            }
            &Change::Contested(slot) => self.forcing.contested = Some((slot, self.version)),
            Change::Placed(home) => _ = self.forcing.unplaced.remove(home),
            &Change::Found { slot, home, since } => {
                self.forcing.contested = None;
                self.moves.remove(&slot);
                let from = std::mem::replace(&mut self.slots[slot as usize], home);
                self.moved.insert(slot, Moved { number: self.version, from, since });
                self.map_version += 1;
            }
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
