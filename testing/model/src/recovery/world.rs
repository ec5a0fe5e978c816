//! The state, the steps between states, and what must hold in each.

use stateright::{Model, Property};

use super::absentees::Word;
use super::accounts::Floor;
use super::election::Campaign;
use super::faults::{Condition, Disk};
use super::log::{
    Directory, Incarnation, Kind, MAX_NODES, Members, Node, ORIGIN, Position, Set, Start, Term, Tree,
};
use super::replication::Reign;
use super::{Budget, Design, Faults, Group, NOTHING_LOST, ONE_LEADER, RECOVERS, STAMPS_ARE_FRESH, Scope};

/// A machine. Node `n` begins on machine `n`, and each twin gets the next number.
pub type Id = u8;

/// One move from a state to the next. A counterexample is a list of these.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// A replica stands in an ordinary election.
    Stand {
        /// The candidate's machine.
        id: Id,
        /// The term that it stands for.
        term: Term,
    },
    /// A replica stands in a recovery election, in which all must vote.
    StandForRecovery {
        /// The candidate's machine.
        id: Id,
        /// The term that it stands for.
        term: Term,
    },
    /// A vote is cast, and arrives at once.
    Vote {
        /// The voter's machine.
        id: Id,
        /// The machine that it votes for.
        candidate: Id,
    },
    /// The log of the leader of `term` arrives, as far as `upto`.
    Append {
        /// The follower's machine.
        id: Id,
        /// Names the leader, which may have gone since.
        term: Term,
        /// The last entry that arrives.
        upto: Position,
    },
    /// A leader advances its commit over what a majority has acknowledged.
    Commit {
        /// The leader's machine.
        leader: Id,
    },
    /// A leader logs an entry with data.
    Write {
        /// The leader's machine.
        leader: Id,
    },
    /// A client takes a write for committed, since a majority has said that it holds it.
    Confirm {
        /// The write's entry.
        at: Position,
    },
    /// A leader logs the admission of a member's present incarnation.
    Admit {
        /// The leader's machine.
        leader: Id,
        /// The member's machine.
        id: Id,
    },
    /// The operator says that a node is gone for good, rightly or not.
    GiveUp {
        /// The node's machine.
        id: Id,
    },
    /// The operator says that the former disk of a process that runs empty is gone for good.
    WriteOff {
        /// Its machine.
        id: Id,
    },
    /// A leader logs the next change on the way to the wanted voters.
    Reconfigure {
        /// The leader's machine.
        leader: Id,
    },
    /// A leader logs that disks are trusted, or that they no longer are.
    SwitchTrust {
        /// The leader's machine.
        leader: Id,
    },
    /// The view catches up with a home's members.
    Publish,
    /// The nodes that are no founders join the cluster.
    Join,
    /// A node hears from the root.
    Hear {
        /// The node's machine.
        id: Id,
    },
    /// A process ends, and another starts on the same machine.
    Restart {
        /// The machine.
        id: Id,
        /// What the new process finds.
        disk: Disk,
    },
    /// Another machine starts under the same name, and this one runs on.
    Twin {
        /// The machine that runs on.
        id: Id,
        /// What the new process finds.
        disk: Disk,
    },
    /// Only in [`Design::Accounts`].
    Probe {
        /// The machine that asks.
        id: Id,
        /// Those whose accounts reach it.
        answering: Set,
    },
}

/// A node's process, and its disk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Process {
    pub node: Node,
    pub incarnation: Incarnation,
    pub directory: Directory,
    pub started: Start,
    /// The first later start of its node, on another machine.
    pub replaced_by: Option<Start>,
    pub term: Term,
    pub has_voted: bool,
    /// For whom. Kept only where a voter may be doubted.
    pub vote: Option<Node>,
    pub last: Position,
    /// The last change that it knows to be committed.
    pub applied: Position,
    pub blank: bool,
    pub is_written_off: bool,
    /// It was removed from a home, and has no replica.
    pub dropped: bool,
    /// The last change of members by its view, or by its note of the root.
    pub heard: Option<Position>,
    /// Whether its note names the nodes that joined after the founding.
    pub knows_newcomers: bool,
    pub campaign: Option<Campaign>,
    pub floor: Floor,
    /// Known only to the model.
    pub condition: Condition,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct World {
    pub tree: Tree,
    pub processes: Vec<Process>,
    /// In the order of their terms.
    pub reigns: Vec<Reign>,
    /// The last change of a home's members that the view shows.
    pub view: Position,
    pub have_joined: bool,
    pub word: Word,
    pub left: Budget,

    // The rest is known only to the model.
    pub incarnations: [Incarnation; MAX_NODES],
    /// For each node, the last admission that has reached it.
    pub caught_up: [Position; MAX_NODES],
    /// The last entry that a leader or a client has taken for committed, and the voters by which it did.
    pub committed: Position,
    pub committed_by: Set,
    pub has_two_leaders: bool,
    pub has_lost: bool,
}

impl std::ops::Index<Id> for World {
    type Output = Process;

    fn index(&self, id: Id) -> &Process {
        &self.processes[usize::from(id)]
    }
}

impl std::ops::IndexMut<Id> for World {
    fn index_mut(&mut self, id: Id) -> &mut Process {
        &mut self.processes[usize::from(id)]
    }
}

impl World {
    fn new(scope: &Scope) -> World {
        assert!(usize::from(scope.nodes) <= MAX_NODES);
        let process = |node| Process {
            node,
            blank: true,
            floor: Floor::at_start(scope),
            condition: if scope.voters.has(node) { Condition::Spoiled } else { Condition::Sound },
            ..Process::default()
        };
        World {
            tree: Tree::new(scope.voters),
            processes: (0..scope.nodes).map(process).collect(),
            reigns: Vec::new(),
            view: ORIGIN,
            // Only the root's rules ask which nodes there are.
            have_joined: scope.group == Group::Home || scope.founders == Set::first(scope.nodes),
            word: Word::default(),
            left: scope.budget,
            incarnations: [0; MAX_NODES],
            caught_up: [ORIGIN; MAX_NODES],
            committed: ORIGIN,
            committed_by: scope.voters,
            has_two_leaders: false,
            has_lost: false,
        }
    }

    pub fn ids(&self) -> std::ops::Range<Id> {
        0..self.processes.len() as Id
    }

    pub fn highest_term(&self) -> Term {
        self.processes.iter().map(|process| process.term).max().unwrap_or(0)
    }

    /// The members that the process has applied.
    pub fn members(&self, id: Id) -> Members {
        self.tree[self[id].applied].members
    }

    pub fn is_member(&self, id: Id) -> bool {
        !self[id].dropped && self.members(id).all().has(self[id].node)
    }

    /// The entry by which its own log admits this incarnation.
    pub fn admitted_by(&self, id: Id) -> Option<Position> {
        self.admitted_in(self[id].last, id)
    }

    /// The entry by which the log that ends at `last` admits this incarnation.
    pub fn admitted_in(&self, last: Position, id: Id) -> Option<Position> {
        let admission = self.tree[last].admitted[usize::from(self[id].node)]?;
        (admission.incarnation == self[id].incarnation).then_some(admission.at)
    }

    /// Whether its own log and the one that ends at `last` admit it by the same entry.
    pub fn counts_in(&self, last: Position, id: Id) -> bool {
        self.admitted_by(id).is_some_and(|at| self.admitted_in(last, id) == Some(at))
    }

    /// Whether the log that ends at `last` admits a later process of its node.
    pub fn is_replaced_in(&self, last: Position, id: Id) -> bool {
        self.tree[last].admitted[usize::from(self[id].node)].is_some_and(|it| it.started > self[id].started)
    }

    pub fn draw_incarnation(&mut self, id: Id) {
        let node = usize::from(self[id].node);
        self.incarnations[node] += 1;
        self[id].incarnation = self.incarnations[node];
    }

    /// Becomes a follower in `term`.
    pub fn follow(&mut self, scope: &Scope, id: Id, term: Term) {
        self.end_reign(scope, id);
        let process = &mut self[id];
        process.campaign = None;
        process.has_voted &= process.term == term;
        process.vote.take_if(|_| process.term != term);
        process.term = term;
    }

    /// Whether the rules allow the step. The budget may still not.
    pub fn allows(&self, scope: &Scope, step: Step) -> bool {
        match step {
            Step::Stand { id, term } => self.may_stand(scope, id, term),
            Step::StandForRecovery { id, term } => self.may_stand_for_recovery(scope, id, term),
            Step::Vote { id, candidate } => self.may_vote(scope, id, candidate),
            Step::Append { id, term, upto } => self.may_append(scope, id, term, upto),
            Step::Commit { leader } => self.committable(leader).is_some(),
            Step::Write { leader } => self.may_write(scope, leader),
            Step::Confirm { at } => self.may_confirm(at),
            Step::Admit { leader, id } => self.may_admit(scope, leader, id),
            Step::WriteOff { id } => self.may_write_off(scope, id),
            Step::GiveUp { id } => self.may_give_up(scope, id),
            Step::Reconfigure { leader } => self.next_members(scope, leader).is_some(),
            Step::SwitchTrust { leader } => self.may_switch_trust(leader),
            Step::Publish => self.may_publish(scope),
            Step::Join => !self.have_joined && self.committed != ORIGIN,
            Step::Hear { id } => self.may_hear(scope, id),
            Step::Restart { id, disk } => self.may_restart(scope, id, disk),
            Step::Twin { id, disk } => self.may_twin(scope, id, disk),
            Step::Probe { id, answering } => self.weigh(scope, id, answering).is_some(),
        }
    }

    pub fn take(&mut self, scope: &Scope, step: Step) {
        match step {
            Step::Stand { id, term } => self.stand(scope, id, term),
            Step::StandForRecovery { id, term } => self.stand_for_recovery(scope, id, term),
            Step::Vote { id, candidate } => self.vote(scope, id, candidate),
            Step::Append { id, term, upto } => self.append(scope, id, term, upto),
            Step::Commit { leader } => self.commit(leader),
            Step::Write { leader } => _ = self.propose(leader, Kind::Write),
            Step::Confirm { at } => self.confirm(at),
            Step::Admit { leader, id } => self.admit(scope, leader, id),
            Step::WriteOff { id } => self.write_off(id),
            Step::GiveUp { id } => self.give_up(scope, id),
            Step::Reconfigure { leader } => self.reconfigure(scope, leader),
            Step::SwitchTrust { leader } => self.switch_trust(leader),
            Step::Publish => self.view = self.tree[self.committed].members.at,
            Step::Join => self.have_joined = true,
            Step::Hear { id } => self.hear(scope, id),
            Step::Restart { id, disk } => self.restart(scope, id, disk),
            Step::Twin { id, disk } => self.twin(scope, id, disk),
            Step::Probe { id, answering } => self.probe(scope, id, answering),
        }
    }

    pub fn try_step(&mut self, scope: &Scope, step: Step) -> bool {
        let is_allowed = self.allows(scope, step);
        if is_allowed {
            self.take(scope, step);
        }
        is_allowed
    }

    /// Offers every step that might be allowed.
    fn offer_steps(&self, scope: &Scope, mut offer: impl FnMut(Step)) {
        offer(Step::Publish);
        offer(Step::Join);
        for entry in self.tree.entries().iter().filter(|entry| entry.kind == Kind::Write) {
            offer(Step::Confirm { at: entry.at });
        }
        for id in self.ids() {
            offer(Step::Hear { id });
            offer(Step::GiveUp { id });
            offer(Step::WriteOff { id });
            for term in self[id].term + 1..=self.highest_term() + 1 {
                offer(Step::Stand { id, term });
                offer(Step::StandForRecovery { id, term });
            }
            for candidate in self.ids().filter(|&candidate| self[candidate].campaign.is_some()) {
                offer(Step::Vote { id, candidate });
            }
            for reign in &self.reigns {
                // Of the prefixes that end in an earlier term, the longest and the shortest stand for all.
                let base = self.tree[reign.last].base;
                let prefixes = self.tree.prefixes(reign.last).filter(|&at| at >= base || at.index == 1);
                for upto in prefixes.take(if scope.late_messages { usize::MAX } else { 1 }) {
                    offer(Step::Append { id, term: reign.last.term, upto });
                }
            }
            if self.reign(id).is_some() {
                offer(Step::Commit { leader: id });
                offer(Step::Write { leader: id });
                offer(Step::Reconfigure { leader: id });
                offer(Step::SwitchTrust { leader: id });
                self.ids().for_each(|other| offer(Step::Admit { leader: id, id: other }));
            }
            for disk in self.disks(id) {
                offer(Step::Restart { id, disk });
                offer(Step::Twin { id, disk });
            }
            if self[id].floor == Floor::Unknown {
                for answering in (0..=Set::first(self.ids().end).0).map(Set) {
                    offer(Step::Probe { id, answering });
                }
            }
        }
    }
}

impl Budget {
    /// What is left after the step, if there is enough.
    fn after(mut self, step: Step) -> Option<Budget> {
        let left = match step {
            Step::Stand { .. } => &mut self.elections,
            Step::StandForRecovery { .. } => &mut self.recoveries,
            Step::Write { .. } => &mut self.writes,
            Step::Admit { .. } => &mut self.admissions,
            Step::Reconfigure { .. } => &mut self.changes,
            Step::GiveUp { .. } | Step::WriteOff { .. } => &mut self.words,
            Step::Restart { disk: Disk::Intact | Disk::Unflushed, .. } => &mut self.restarts,
            Step::Restart { .. } => &mut self.spoilings,
            Step::SwitchTrust { .. } => &mut self.settings,
            Step::Twin { .. } => &mut self.twins,
            _ => return Some(self),
        };
        *left = left.checked_sub(1)?;
        Some(self)
    }
}

impl Model for Scope {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        let mut world = World::new(self);
        for &scene in self.opening {
            world.play(self, scene);
        }
        vec![world]
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        // After a breach, positions may no longer name entries.
        if !world.has_two_leaders && !world.has_lost {
            world.offer_steps(self, |step| {
                if world.left.after(step).is_some() && world.allows(self, step) {
                    steps.push(step);
                }
            });
        }
    }

    fn next_state(&self, world: &World, step: Step) -> Option<World> {
        let mut next = World { left: world.left.after(step)?, ..world.clone() };
        next.take(self, step);
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Scope>> {
        let mut properties = vec![
            Property::always(ONE_LEADER, |_, world: &World| !world.has_two_leaders),
            Property::always(NOTHING_LOST, |_, world: &World| !world.has_lost),
        ];
        if self.design == Design::Admissions {
            properties.push(Property::always(STAMPS_ARE_FRESH, |scope, world: &World| {
                world.stamps_are_fresh(scope)
            }));
        }
        if self.liveness {
            properties.push(Property::always(RECOVERS, |scope, world: &World| world.recovers(scope)));
        }
        let Budget { elections, recoveries, spoilings, twins, .. } = self.budget;
        if elections + recoveries > 0 && spoilings + twins > 0 {
            properties.push(Property::sometimes(
                "a new leader commits in spite of a fault",
                |scope: &Scope, world: &World| {
                    let Budget { spoilings, twins, .. } = world.left;
                    let has_struck = spoilings + twins < scope.budget.spoilings + scope.budget.twins;
                    let Budget { elections, recoveries, .. } = world.left;
                    let has_stood = elections + recoveries < scope.budget.elections + scope.budget.recoveries;
                    has_struck && has_stood && world.committed.term == world.highest_term()
                },
            ));
        }
        let may_leave_out = match self.faults {
            Faults::Honest => self.voters.len() > 2,
            _ => self.budget.words > 0,
        };
        if recoveries > 0 && may_leave_out {
            properties.push(Property::sometimes(
                "a recovery election leaves a member out, and the others commit",
                |_, world: &World| {
                    let entry = &world.tree[world.committed];
                    let is_left_out = |node: Node| entry.admitted[usize::from(node)].is_none();
                    entry.kind == Kind::AdmitsVoters && entry.members.voters.iter().any(is_left_out)
                },
            ));
        }
        properties
    }
}
