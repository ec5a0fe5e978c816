//! `holdfast force`: the operator's word that a group which has lost its majority goes on from one replica.
//!
//! Only a salvage obeys it: nodes that run on throwaway copies of their directories, and take no write.
//!
//! A home is forced through the root, which gives each such order a [generation] of its own. So
//! of two orders the later wins, whatever the replicas knew of each other. The root has nobody above it, so forcing it begins a
//! branch of the [history](crate::identity::History), and two branches never meet.
//!
//! A home's order takes effect when the root hears from the forced replica. If the home first shows that it has a majority after
//! all, the order is withdrawn. Otherwise a survivor that fell silent could come back days later, and undo all that was done since.
//!
//! A forced root may have forgotten either end of an order. So an order dies with the root that gave it, unless the survivor's own
//! log says that it took effect. A survivor without that mark is an [orphan](View::is_orphan). One with it is void all the same if
//! other replicas answer the [census](super::census) for the home first.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::orders::{Order, Step};
use super::{Moved, View};
use crate::disk::Members;
use crate::identity::{History, Kinship, ProcessId, generation};
use crate::ids::{Epoch, GroupId, HomeId, NodeId, Position, Term};
use crate::layout::NodeInfo;
use crate::time::Time;

/// Far more versions, epochs and stamps than a forced root can have lost, once it has taken in what the nodes knew.
pub const FORCED_LEAP: u64 = 1 << 32;

/// How far past the root's ceiling the stamps leap when a home is forced on. That is past every home's ceiling, so no leader answers a
/// new program before all that it had enacted is logged. And a leader that misses the news can tell by the time that it may have.
pub const LEAP_OF_A_LOSS: u64 = 1 << 27;

/// A time less than half a leap before `time`. It seldom changes, so a node can keep it on its disk.
pub fn milestone_before(time: Time) -> Time {
    Time::of_stamp(time.stamp_count() - time.stamp_count() % (FORCED_LEAP / 2))
}

/// The low bits of a home's generation count the orders. The high ones put it above any that a forced root has forgotten.
const ORDER_BITS: u32 = 20;

/// The generation of the history whose root gave the order of this generation.
pub fn history_of_order(ordered: u64) -> u64 {
    ordered >> ORDER_BITS
}

/// The replica that the operator was shown. If it has restarted or found a leader since, the order does nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Survivor {
    /// The node that holds the replica.
    pub node: NodeId,
    /// That node's process when the operator looked.
    pub process: ProcessId,
    /// The replica's term then.
    pub term: Term,
    /// The last entry of its log then. Whatever the group committed after that is given up.
    pub last: Position,
}

/// The root's record of the homes that were forced on.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Forcing {
    orders: u64,
    /// The orders that have not been seen to take effect, each with its generation.
    pub pending: BTreeMap<HomeId, (Survivor, u64)>,
    /// For each home, the generation of the last order that was withdrawn.
    withdrawn: BTreeMap<HomeId, u64>,
    /// How many orders have taken effect. A program that attached before one of them may hold what was given up, and is refused for good.
    pub losses: u64,
    /// The next epoch when a home was last forced on. The commits of any earlier one may be lost, in whole or in part.
    lost_below: Epoch,
    /// How far the stamps had got when the root was last forced on, by the nodes' notes.
    pub salvaged_time: Time,
    /// The root was forced on, and has yet to hear from every home. Until then, slots and homes may not be where the view says.
    pub is_in_census: bool,
    /// The term of each home's leader when the last census ended.
    pub sealed: BTreeMap<HomeId, Term>,
    /// Any lower epoch is a former root's.
    pub first_epoch: Epoch,
}

impl View {
    pub(crate) fn order_force(&mut self, home: HomeId, survivor: Survivor) {
        self.forcing.orders += 1;
        let generation = (self.history.generation() << ORDER_BITS) + self.forcing.orders;
        self.forcing.pending.insert(home, (survivor, generation));
    }

    /// The generation of the order that would depose the group's leader of `term`.
    pub fn order_against(&self, group: GroupId, term: Term) -> Option<u64> {
        let GroupId::Home(home) = group else { return None };
        let &(_, ordered) = self.forcing.pending.get(&home)?;
        (ordered > generation(term) && !self.is_withdrawn(group, ordered)).then_some(ordered)
    }

    /// Whether the generation is that of an order which has not taken effect, and perhaps never will.
    pub fn is_unconfirmed(&self, group: GroupId, ordered: u64) -> bool {
        let GroupId::Home(home) = group else { return false };
        let pending = self.forcing.pending.get(&home);
        pending.is_some_and(|&(_, last)| self.generation_of(group) < ordered && ordered <= last)
            || self.is_forgotten(group, ordered)
    }

    /// Whether the generation is that of a former root's order, which this one has not seen in effect.
    pub fn is_forgotten(&self, group: GroupId, ordered: u64) -> bool {
        ordered <= self.history.generation() << ORDER_BITS
            && group != GroupId::Root
            && self.generation_of(group) < ordered
    }

    /// Whether a replica with these members was forced on by a former root's order that never took effect, for all that anybody
    /// knows. The others may have gone on without it, so it counts as an empty disk. But it may be the best copy, so it is kept
    /// until the others stand for election or answer the census, and the operator can force the home on from it again.
    pub fn is_orphan(&self, group: GroupId, members: &Members) -> bool {
        members.forced_from.is_some() && self.is_forgotten(group, generation(members.changed_at.term))
    }

    /// Whether an order of at least this generation still asks that process to force the group on.
    pub fn still_orders(&self, group: GroupId, generation: u64, process: ProcessId) -> bool {
        let GroupId::Home(home) = group else { return false };
        let pending = self.forcing.pending.get(&home);
        pending.is_some_and(|(survivor, ordered)| *ordered >= generation && survivor.process == process)
            && !self.is_withdrawn(group, generation)
    }

    /// Whether the generation is that of an order which never will take effect.
    pub fn is_withdrawn(&self, group: GroupId, ordered: u64) -> bool {
        let GroupId::Home(home) = group else { return false };
        let withdrawn = self.forcing.withdrawn.get(&home);
        withdrawn.is_some_and(|&last| self.generation_of(group) < ordered && ordered <= last)
            || (self.is_forgotten(group, ordered) && !self.forcing.is_in_census)
    }

    /// That of the group's last leader that the root has heard of.
    pub fn generation_of(&self, group: GroupId) -> u64 {
        self.group(group).and_then(|group| group.leader).map_or(0, |(_, term)| generation(term))
    }

    /// The leader of `term` has committed an entry since the order of this generation.
    pub(crate) fn withdraw_force(&mut self, home: HomeId, term: Term, ordered: u64) {
        let group = GroupId::Home(home);
        if self.generation_of(group) == generation(term) && self.order_against(group, term) == Some(ordered) {
            self.forcing.withdrawn.insert(home, ordered);
        }
    }

    /// The home has a leader of a new generation, which serves only once the view shows this.
    pub(crate) fn note_forced(&mut self, home: HomeId, generation: u64) {
        self.forcing.pending.retain(|&other, (_, ordered)| other != home || *ordered > generation);
        self.forcing.losses += 1;
        self.forcing.lost_below = self.next_epoch;
        self.computes.clear();
        self.call_off_moves_of(home);
    }

    /// The forced home may have lost the pages that it had acknowledged, or its record of having given them. Neither its word from
    /// before nor the other home's can end such a move, so the slot stays with the old home, which has kept its pages.
    fn call_off_moves_of(&mut self, home: HomeId) {
        let (called_off, others) = self.moves.iter().partition(|(_, to)| to.from == home || to.home == home);
        self.moves = others;
        for (slot, to) in called_off {
            let first = Moved { number: 0, from: to.from, since: Time::ZERO };
            self.moved.entry(slot).or_insert(first).number = self.version;
            self.map_version += 1;
        }
    }

    /// Whether any group was forced on since the epoch began. Its commits may then be lost, in whole or in part.
    #[inline]
    pub fn is_from_before_force(&self, epoch: Epoch) -> bool {
        epoch < self.forcing.lost_below.max(self.forcing.first_epoch)
    }

    /// The order that brings back the nodes which were away when the root was forced on, with whatever homes they hold.
    pub fn recall(&self, added: &[NodeInfo], first_nodes: usize) -> Option<Order> {
        let forgotten = added.strip_prefix(&self.nodes[first_nodes..]).filter(|nodes| !nodes.is_empty())?;
        let steps =
            (self.nodes.len() as NodeId..).zip(forgotten).map(|(node, it)| Step::Add(node, it.clone()));
        (self.history.generation() > 0).then(|| self.order(steps.collect()))
    }

    /// For a view that a root will be forced on from. The root of a later `history` may have gone back to the other side of any
    /// order, and dropped the side that this view knows to be the home. So the census must find out afresh which is left.
    pub fn forget_orders_before(&mut self, history: &History) {
        if self.history.kinship(history) != Kinship::Later {
            return;
        }
        self.begin_census();
        self.forcing.withdrawn.clear();
        for group in &mut self.homes {
            group.leader.take_if(|(_, term)| generation(*term) > 0);
            if generation(group.changed_at.term) > 0 {
                group.changed_at = Position::default();
            }
        }
    }

    /// Becomes the newer of the two views, with all the nodes and the latest members that either has.
    pub fn take_in(&mut self, salvaged: &View) {
        self.forget_orders_before(&salvaged.history);
        let mut older = salvaged.clone();
        if older.version >= self.version {
            std::mem::swap(self, &mut older);
        }
        self.take_in_mark(older.restore_mark());
        self.nodes.extend(older.nodes.into_iter().skip(self.nodes.len()));
        for (home, other) in (0..).zip(older.homes) {
            let is_void = self.is_withdrawn(GroupId::Home(home), generation(other.changed_at.term));
            let group = &mut self.homes[home as usize];
            if other.changed_at > group.changed_at && !is_void {
                *group = other;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::identity::first_term_of;
    use crate::layout::Layout;
    use crate::note::RestoreMark;
    use crate::status::{NodeStatus, ReplicaStatus, Standing};
    use crate::view::Change;

    const HOME: GroupId = GroupId::Home(0);
    const SURVIVOR: Survivor = Survivor { node: 0, process: ProcessId(0), term: 1, last: at(0) };

    const fn at(index: u64) -> Position {
        Position { term: 1, index }
    }

    fn info(node: NodeId) -> NodeInfo {
        NodeInfo { address: format!("m{node}:7000"), domain: format!("m{node}") }
    }

    /// Six nodes, and home 0 on the first three.
    fn view() -> View {
        let mut view = View::initial(&Layout::new((0..6).map(info).collect(), 2, 3, 1));
        view.history = view.history.branch(1);
        view.homes[0].wanted = vec![0, 1, 2];
        view.homes[0].members = vec![0, 1, 2];
        view.homes[0].changed_at = at(5);
        view
    }

    fn lead(view: &mut View, generation: u64) {
        let term = first_term_of(generation);
        view.apply(&Change::Led { group: HOME, leader: 0, term, members: Vec::new(), changed_at: at(0) });
    }

    /// A node whose replica of home 0 ends at a change to these voters.
    fn status(node: NodeId, voters: &[NodeId], last: Position) -> NodeStatus {
        let replica = ReplicaStatus {
            group: HOME,
            standing: Standing::Lost,
            term: last.term,
            last,
            applied: last.index,
            members: Members { voters: voters.to_vec(), changed_at: last, ..Members::default() },
            electors: voters.to_vec(),
            needs: Default::default(),
            in_step: Vec::new(),
            pages: 0,
            pages_received: 0,
            prepared: 0,
            commits: 0,
            conflicts: 0,
            hottest: Vec::new(),
            longest_lines: Vec::new(),
            holdups: Vec::new(),
            repair: None,
            comparisons: 0,
            divergence: None,
        };
        NodeStatus { node, replicas: vec![replica], ..NodeStatus::default() }
    }

    #[test]
    fn an_order_that_takes_effect_ends_only_itself_and_the_earlier_ones_of_its_home() {
        let mut view = view();
        for home in [1, 0, 0] {
            view.order_force(home, SURVIVOR);
        }
        lead(&mut view, 2);
        assert_eq!([2, 3, 4].map(|ordered| view.is_unconfirmed(HOME, ordered)), [false, true, false]);
        assert_eq!([2, 3].map(|led| view.order_against(HOME, first_term_of(led))), [Some(3), None]);
        lead(&mut view, 3);
        assert_eq!(Vec::from_iter(view.forcing.pending.keys()), [&1]);
    }

    #[test]
    fn only_the_present_generation_withdraws_an_order_and_only_the_one_that_it_has_seen() {
        let mut view = view();
        view.order_force(0, SURVIVOR);
        lead(&mut view, 1);
        view.order_force(0, SURVIVOR);
        view.order_force(0, SURVIVOR);
        view.withdraw_force(0, first_term_of(0), 3);
        view.withdraw_force(0, first_term_of(1), 2);
        assert!(!view.is_withdrawn(HOME, 2));
        view.withdraw_force(0, first_term_of(1), 3);
        assert_eq!([1, 2, 3, 4].map(|ordered| view.is_withdrawn(HOME, ordered)), [false, true, true, false]);
        assert_eq!(view.order_against(HOME, first_term_of(1)), None);
    }

    #[test]
    fn forcing_a_home_calls_off_its_own_moves_by_a_new_map() {
        let mut view = view();
        view.homes.push(view.homes[0].clone());
        view.slots[..2].fill(1);
        view.apply(&Change::MoveBegan { slot: 0, to: 0 });
        view.apply(&Change::MoveBegan { slot: 1, to: 2 });
        let map_version = view.map_version;
        lead(&mut view, 1);
        assert_eq!(Vec::from_iter(view.moves.keys()), [&1]);
        assert!(view.map_version > map_version);
    }

    #[test]
    fn a_milestone_stays_put_for_half_a_leap() {
        let half = FORCED_LEAP / 2;
        let milestones = [half - 1, half, half + 1].map(|count| milestone_before(Time::of_stamp(count)));
        assert_eq!(milestones, [0, half, half].map(Time::of_stamp));
    }

    #[test]
    fn a_force_puts_only_the_earlier_epochs_in_doubt() {
        let forces: [fn(&mut View); 2] = [|view| view.note_forced(0, 1), View::begin_census];
        for force in forces {
            let mut view = view();
            assert!(!view.is_from_before_force(view.next_epoch - 1));
            force(&mut view);
            assert!(
                view.is_from_before_force(view.next_epoch - 1) && !view.is_from_before_force(view.next_epoch)
            );
        }
    }

    #[test]
    fn no_move_outlasts_the_forcing_of_the_root_or_begins_during_its_census() {
        let mut view = view();
        view.apply(&Change::MoveBegan { slot: 1, to: 0 });
        view.begin_census();
        view.apply(&Change::MoveBegan { slot: 3, to: 0 });
        assert!(view.moves.is_empty());
    }

    #[test]
    fn a_census_ends_once_and_gives_every_slot_a_new_number() {
        let mut view = view();
        view.begin_census();
        let slots = view.slots.clone();
        view.apply(&Change::Mapped { slots: slots.clone(), since: Time(5) });
        view.apply(&Change::Mapped { slots: vec![0; slots.len()], since: Time(6) });
        assert_eq!((&view.slots, view.moved.len()), (&slots, slots.len()));
        assert!(view.moved.values().all(|moved| moved.number == view.version - 1));
    }

    #[test]
    fn a_forced_root_takes_the_latest_mark_and_time_that_any_node_has_noted() {
        let noted = |as_of| NodeStatus {
            restore_mark: RestoreMark { restoring: Some(as_of), as_of },
            milestone: Time::of_stamp(as_of),
            ..NodeStatus::default()
        };
        let mut salvaged = view();
        salvaged.salvage([noted(3), noted(9), noted(5)].iter());
        assert_eq!(salvaged.restore_mark(), noted(9).restore_mark);
        assert_eq!(salvaged.forcing.salvaged_time, Time::of_stamp(9));

        let mut own = view();
        own.version += 1;
        own.take_in(&salvaged);
        assert_eq!(own.restore_mark(), noted(9).restore_mark);
    }

    #[test]
    fn a_former_member_is_forced_on_only_if_it_has_data() {
        let best = |node, index| {
            let statuses = [status(node, &[], at(index))];
            view().best_replica(HOME, statuses.iter()).is_some()
        };
        assert_eq!([best(0, 0), best(5, 0), best(5, 1)], [true, false, true]);
    }

    #[test]
    fn of_equal_logs_the_least_damaged_is_forced_on() {
        let best = |lost: [Option<u64>; 2]| {
            let mut statuses = [0, 1].map(|node| status(node, &[], at(1)));
            for (status, lost) in statuses.iter_mut().zip(lost) {
                status.replicas[0].repair =
                    lost.map(|lost_pages| crate::status::RepairStatus { lost_pages, missing_entries: 0 });
            }
            view().best_replica(HOME, statuses.iter()).unwrap().0.node
        };
        assert_eq!([[None, Some(1)], [Some(1), Some(2)], [Some(2), Some(1)]].map(best), [0, 0, 1]);
    }

    #[test]
    fn a_home_is_salvaged_at_its_latest_members_that_are_known_nodes() {
        let mut view = view();
        view.salvage([status(3, &[3, 4], at(7)), status(5, &[5], at(6)), status(5, &[5, 6], at(8))].iter());
        let home = &view.homes[0];
        assert_eq!(
            (&home.members[..], &home.wanted[..], home.changed_at),
            (&[3, 4][..], &[3, 4, 0][..], at(7))
        );
    }

    #[test]
    fn only_a_forced_root_recalls_nodes_and_only_those_that_it_lacks() {
        let mut view = view();
        assert!(view.recall(&[info(6)], 6).is_none());
        view.history = view.history.branch(2);
        assert!(view.recall(&[], 6).is_none());
        assert!(view.recall(&[info(6)], 6).is_some());
    }

    #[test]
    fn a_forced_root_takes_the_newer_view_with_what_only_the_older_has() {
        let mut older = view();
        let mut newer = view();
        older.nodes.push(info(6));
        older.homes[0].changed_at = at(6);
        newer.version += 1;
        newer.next_epoch += 1;
        newer.homes[1].changed_at = at(9);
        let mut both = newer.clone();
        both.nodes.clone_from(&older.nodes);
        both.homes[0].changed_at = at(6);
        for (mut own, salvaged) in [(older.clone(), &newer), (newer.clone(), &older)] {
            own.take_in(salvaged);
            assert_eq!(own, both);
        }

        // What is salvaged does not raise the version.
        let mut own = view();
        let mut salvaged = view();
        salvaged.homes[0].wanted = vec![3, 4, 5];
        own.take_in(&salvaged);
        assert_eq!(own, salvaged);
    }

    /// The copy is the survivor's own, or the operator's.
    #[test]
    fn a_copy_that_has_missed_a_root_knows_of_no_order() {
        let mut copy = view();
        copy.order_force(0, SURVIVOR);
        lead(&mut copy, 1);
        copy.homes[0].changed_at.term = first_term_of(1);
        copy.order_force(0, SURVIVOR);
        copy.withdraw_force(0, first_term_of(1), 2);
        let later = NodeStatus { history: copy.history.branch(2), ..NodeStatus::default() };
        let mut salvaged = copy.clone();
        salvaged.salvage([later].iter());
        copy.version += 1;
        copy.take_in(&salvaged);
        for view in [copy, salvaged] {
            assert_eq!((view.generation_of(HOME), view.homes[0].changed_at), (0, Position::default()));
            assert!(!view.is_withdrawn(HOME, 2));
        }
    }

    #[test]
    fn a_former_roots_order_is_void_unless_the_census_finds_it_in_effect() {
        let mut view = view();
        view.history = view.history.branch(2);
        view.begin_census();
        lead(&mut view, 1);
        assert!(view.is_unconfirmed(HOME, 2) && !view.is_withdrawn(HOME, 2));
        view.apply(&Change::Mapped { slots: view.slots.clone(), since: Time(5) });
        view.order_force(0, SURVIVOR);
        let (_, own) = view.forcing.pending[&0];
        assert_eq!([1, 2, own].map(|ordered| view.is_withdrawn(HOME, ordered)), [false, true, false]);
    }
}
