//! Spells without faults, in which every message between some processes arrives. They make up openings, and show that the
//! group can recover.

use super::faults::Condition;
use super::log::Set;
use super::world::{Id, Step, World};
use super::{Faults, Scope};

/// Part of an opening. It consists of the model's own steps, and panics if the rules do not allow it.
#[derive(Clone, Copy, Debug)]
pub enum Scene {
    /// Those of these machines that exist elect the first of them if need be, catch up, and take this many steps of the moves.
    Calm {
        /// The machines that hear each other, the one to lead first.
        among: &'static [Id],
        /// How many changes of members they make.
        changes: u8,
    },
    /// Exactly this step.
    Step(Step),
}

impl World {
    pub fn play(&mut self, scope: &Scope, scene: Scene) {
        let is_played = match scene {
            Scene::Calm { among, changes } => {
                let present = among.iter().copied().filter(|id| self.ids().contains(id));
                self.calm(scope, among[0], present.collect(), changes)
            }
            Scene::Step(step) => self.try_step(scope, step),
        };
        assert!(is_played, "{scene:?} is not possible in {scope:?}\n{self:?}");
    }

    /// Takes those of the steps that are allowed, and returns whether any was.
    fn try_each(&mut self, scope: &Scope, ids: Set, step: impl Fn(Id) -> Step) -> bool {
        ids.iter().filter(|&id| self.try_step(scope, step(id))).count() > 0
    }

    fn send_log(&mut self, scope: &Scope, leader: Id, to: Set) -> bool {
        let upto = self[leader].last;
        self.try_each(scope, to, |id| Step::Append { id, term: upto.term, upto })
    }

    /// The candidate stands and everybody votes who may. Nothing happens unless it wins.
    fn elect(&mut self, scope: &Scope, candidate: Id, among: Set, is_recovery: bool) -> bool {
        let term = self.highest_term() + 1;
        let stand = if is_recovery {
            Step::StandForRecovery { id: candidate, term }
        } else {
            Step::Stand { id: candidate, term }
        };
        if !self.allows(scope, stand) {
            return false;
        }
        let mut next = self.clone();
        next.take(scope, stand);
        // A voter may tell of further nodes to ask.
        while next.try_each(scope, among, |id| Step::Vote { id, candidate }) {}
        let has_won = next.reign(candidate).is_some();
        if has_won {
            *self = next;
        }
        has_won
    }

    fn calm(&mut self, scope: &Scope, leader: Id, among: Set, mut changes: u8) -> bool {
        let probe = |id| Step::Probe { id, answering: among };
        self.try_each(scope, among, probe);
        let is_led =
            self.reign(leader).is_some() && among.iter().all(|id| self[id].term <= self[leader].term);
        if !is_led && !self.elect(scope, leader, among, false) && !self.elect(scope, leader, among, true) {
            return false;
        }
        loop {
            let has_progressed = self.send_log(scope, leader, among)
                || self.try_step(scope, Step::Commit { leader })
                || self.try_step(scope, Step::Publish)
                || (changes > 0 && self.try_step(scope, Step::Join))
                || self.try_each(scope, among, |id| Step::Hear { id })
                || self.try_each(scope, among, probe)
                || self.try_each(scope, among, |id| Step::Admit { leader, id });
            if !has_progressed {
                if changes == 0 || !self.try_step(scope, Step::Reconfigure { leader }) {
                    return changes == 0 && self.committed == self[leader].last;
                }
                changes -= 1;
            }
        }
    }

    /// The last process of each node.
    pub fn present(&self, scope: &Scope) -> Set {
        let last_of = |node| {
            let machines = self.ids().filter(|&id| self[id].node == node);
            machines.max_by_key(|&id| (self[id].started, self[id].condition != Condition::Replaced))
        };
        (0..scope.nodes).filter_map(last_of).collect()
    }

    fn can_spare(&self, nodes: Set) -> bool {
        self.tree.entries().iter().all(|entry| entry.members.has_quorum_without(nodes))
    }

    /// Whether somebody can win a recovery election if one process of each node is present. The winner's entry must reach the
    /// others, and they must be able to commit even if it steps down before it knows that.
    pub fn recovers(&self, scope: &Scope) -> bool {
        let mut present = self.present(scope);
        // Beside a disk that has plainly forgotten, the group may wait for the operator.
        let is_doubted = |id| {
            self[id].condition == Condition::Emptied
                || self.has_forgotten_standing(id)
                    && self[id].condition != Condition::Sound
                    && !self[id].is_written_off
                || self[id].blank && !self[id].is_written_off && self.left.spoilings < scope.budget.spoilings
        };
        if scope.faults == Faults::EmptyBesideOld && present.iter().any(is_doubted) {
            return true;
        }
        // The word is there so that the others can do without those nodes, as long as their own disks are whole.
        let stay: Set = present.iter().filter(|&id| !self.word.gone.has(self[id].node)).collect();
        let is_trusted = |id| self.heeds_word(scope, id, stay) && self.is_member(id) && !self[id].blank;
        if stay.iter().all(is_trusted) && self.can_spare(self.word.gone) {
            present = stay;
        }
        let mut candidates: Vec<Id> = present.iter().collect();
        candidates.sort_by_key(|&id| std::cmp::Reverse(self[id].last));
        let recovers_under = |leader| {
            let mut world = self.clone();
            if !world.elect(scope, leader, present, true) {
                return false;
            }
            world.send_log(scope, leader, present);
            if !world.elect(scope, leader, present, false) {
                return false;
            }
            world.send_log(scope, leader, present);
            world.committable(leader).is_some()
        };
        // A breach is reported as what it is.
        self.has_lost || self.has_two_leaders || candidates.into_iter().any(recovers_under)
    }
}
