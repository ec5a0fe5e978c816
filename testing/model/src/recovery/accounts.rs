//! The design before admissions. A replica that had started asked its peers for their accounts, worked out a floor from
//! them, and took part again once its log had reached it. Nothing told two processes of one node apart.
//!
//! The model is kind to it: all accounts are given at one instant, and no replaced twin gives one.

use super::faults::Condition;
use super::log::{Members, ORIGIN, Position, Set};
use super::world::{Id, World};
use super::{Design, Group, Scope};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Floor {
    #[default]
    Reached,
    Unknown,
    /// If everybody answered, there may be no leader until this replica helps to elect one.
    Known {
        at: Position,
        votes_early: bool,
    },
}

impl Floor {
    pub fn at_start(scope: &Scope) -> Floor {
        if scope.design == Design::Accounts { Floor::Unknown } else { Floor::Reached }
    }

    pub fn is_reached(self) -> bool {
        self == Floor::Reached
    }

    pub fn is_known(self) -> bool {
        self != Floor::Unknown
    }

    pub fn may_vote_for(self, last: Position) -> bool {
        self.is_reached() || matches!(self, Floor::Known { at, votes_early: true } if last >= at)
    }
}

impl World {
    fn nodes_of(&self, ids: impl Iterator<Item = Id>) -> Set {
        ids.map(|id| self[id].node).collect()
    }

    /// The floor that these accounts give, among them the asker's own.
    pub fn weigh(&self, scope: &Scope, asker: Id, answering: Set) -> Option<Floor> {
        let nodes = self.nodes_of(answering.iter());
        let has_twin = nodes.len() < answering.len()
            || answering.iter().any(|id| self[id].condition == Condition::Replaced);
        if self[asker].floor.is_known() || !answering.has(asker) || has_twin {
            return None;
        }
        let members = self.members(answering.iter().max_by_key(|&id| self[id].applied)?);
        let voters = || answering.iter().filter(|&id| members.voters.has(self[id].node));

        let confirmed = || voters().filter(|&id| self[id].floor.is_reached() && !self[id].dropped);
        let term = confirmed().map(|id| self[id].term).max();
        if let Some(reign) =
            confirmed().filter(|&id| Some(self[id].term) == term).find_map(|id| self.serving(id))
            && self.nodes_of(confirmed()).overlaps_every_quorum_of(members.voters)
            && reign.commit > members.at
        {
            return Some(Floor::Known { at: reign.last, votes_early: false });
        }

        let needed = if members.voters.len() == 2 { members.all() } else { members.voters };
        let answers = || answering.iter().filter(|&id| needed.has(self[id].node));
        let whole = self.nodes_of(voters().filter(|&id| !self[id].blank));
        let suffice = nodes.covers(needed)
            && (self.committed == ORIGIN || whole.overlaps_every_quorum_of(members.voters))
            && !answers().any(|id| self.points_elsewhere(scope, id, members, nodes));
        suffice.then_some(Floor::Known { at: answers().map(|id| self[id].last).max()?, votes_early: true })
    }

    /// Whether its signpost names members that have not answered.
    fn points_elsewhere(&self, scope: &Scope, id: Id, members: Members, answered: Set) -> bool {
        let lacks = |at: Position| !answered.covers(self.tree[at].members.all());
        match scope.group {
            Group::Root => self[id].heard.is_some_and(|at| at > members.at && lacks(at)),
            // An empty replica counts only with a signpost. It is taken to get one whenever it needs one.
            Group::Home => self[id].blank && lacks(self[id].heard.unwrap_or(self.view)),
        }
    }

    pub fn probe(&mut self, scope: &Scope, asker: Id, answering: Set) {
        let floor = self.weigh(scope, asker, answering).expect("the accounts suffice");
        let node = self[asker].node;
        let nodes = self.nodes_of(answering.iter());
        // Whoever hears of the new incarnation forgets the last one's acknowledgements, and voids the elections under way.
        for process in &mut self.processes {
            process.campaign.take_if(|campaign| campaign.votes.minus(nodes) != campaign.votes);
        }
        for id in answering.iter() {
            if let Some(reign) = self.reign_mut(id) {
                reign.matched[usize::from(node)] = 0;
            }
        }
        let mut term = answering.iter().map(|id| self[id].term).max().unwrap_or(0);
        // Without a leader, all first leave the term, in which entries may still be on their way.
        if term > 0 && !answering.iter().any(|id| self[id].term == term && self.reign(id).is_some()) {
            term += 1;
            answering.iter().for_each(|id| self.follow(scope, id, term));
        }
        self.follow(scope, asker, term);
        self[asker].has_voted = true;
        self[asker].floor = floor;
        self.reach_floor(scope, asker);
    }

    pub fn reach_floor(&mut self, scope: &Scope, id: Id) {
        if matches!(self[id].floor, Floor::Known { at, .. } if self[id].last >= at) {
            self[id].floor = Floor::Reached;
            self[id].blank = false;
            // The fault is over only if the floor was right.
            if self.tree.holds(self[id].last, self.committed) {
                self.end_fault(scope, id);
            }
        }
    }
}
