//! Restarts and twins, how many of them the group must bear, and what a node hears from the root.

use super::accounts::Floor;
use super::election::Recovery;
use super::log::{Entry, Kind, ORIGIN, Position, Set};
use super::world::{Id, Process, World};
use super::{Design, Faults, Group, Rule, Scope};

/// What a process starts with.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Disk {
    /// All that the node had.
    Intact,
    /// Intact, but without the entries that it had sent as a leader and not yet flushed.
    Unflushed,
    /// An earlier copy of the node's disk.
    Old {
        /// Where that copy's log ends.
        last: Position,
        /// How much of it was known to be committed.
        applied: Position,
    },
    /// Nothing at all.
    Empty,
    /// The same directory, which knows that it has lost part of its log. Only with [`Faults::Honest`].
    Damaged {
        /// Where the part that can be read ends.
        last: Position,
    },
}

/// The truth about a disk, which no node can see.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Condition {
    #[default]
    Sound,
    /// It may lack what its node has acknowledged.
    Spoiled,
    /// The same, but it shows, and the operator has not written it off. Only with [`Faults::EmptyBesideOld`].
    Emptied,
    /// Its twin has caught up.
    Replaced,
}

impl Condition {
    /// Whether it is one of the bad disks that a group bears, once it takes part.
    pub fn counts(self) -> bool {
        matches!(self, Condition::Spoiled | Condition::Replaced)
    }

    fn may_have_forgotten(self) -> bool {
        matches!(self, Condition::Spoiled | Condition::Emptied)
    }
}

fn tolerance(voters: Set) -> u32 {
    match voters.len() {
        1 => 0,
        2..=4 => 1,
        _ => 2,
    }
}

impl World {
    fn spoiled(&self) -> Set {
        self.processes.iter().filter(|it| it.condition == Condition::Spoiled).map(|it| it.node).collect()
    }

    /// The entries whose members may be the group's, now or next.
    fn latest_entries(&self) -> impl Iterator<Item = &Entry> {
        self.tree.entries().iter().filter(|entry| entry.at >= self.committed)
    }

    /// Whether the setting is committed, and no withdrawal is logged. Otherwise the group bears only its usual faults.
    fn trusts_disks(&self) -> bool {
        self.latest_entries().all(|entry| entry.trusts_disks)
    }

    /// Whether the group must bear it if these nodes' disks are spoiled, beside those that already are.
    pub fn bears(&self, more: Set) -> bool {
        let voters = self.tree[self.committed].members.voters;
        let knows_five = |id| self[id].condition != Condition::Sound || self.members(id).voters.len() >= 5;
        let all_know_five = self.ids().filter(|&id| voters.has(self[id].node)).all(knows_five);
        let count = self.spoiled().union(more).len();
        (count <= 1 || all_know_five)
            && count <= tolerance(self.committed_by)
            && self.latest_entries().all(|entry| count <= tolerance(entry.members.voters))
    }

    /// A group that shrank with spoiled disks would break the assumption after the event.
    pub fn bears_faults_with(&self, scope: &Scope, voters: Set) -> bool {
        matches!(scope.faults, Faults::AnyNumberEmpty | Faults::OneCopyLeft)
            || self.trusts_disks()
            || self.spoiled().len() <= tolerance(voters)
    }

    pub fn end_fault(&mut self, scope: &Scope, id: Id) {
        let Process { node, started, .. } = self[id];
        // The view has this process for replaced, so a home's election would go on without it whatever it has acknowledged.
        if scope.group == Group::Home && self.word.gone.has(node) && !self.is_outside(id) {
            return;
        }
        for twin in self.ids().filter(|&twin| twin != id) {
            if self[twin].node != node {
                continue;
            }
            let caught_up = self.caught_up[usize::from(node)];
            let is_admitted_later = |entry: &Entry| self.admitted_in(entry.at, twin) > Some(caught_up);
            let may_return =
                self[twin].started > started || self.tree.entries().iter().any(is_admitted_later);
            self[twin].condition = if may_return { Condition::Spoiled } else { Condition::Replaced };
            for recovery in self.recoveries().filter(|it| it.machines.has(twin)) {
                recovery.unsound = recovery.unsound.with(node);
            }
        }
        self[id].condition = Condition::Sound;
    }

    fn recoveries(&mut self) -> impl Iterator<Item = &mut Recovery> {
        self.processes.iter_mut().filter_map(|it| it.campaign.as_mut()?.recovery.as_mut())
    }

    pub fn has_twins(&self, scope: &Scope) -> bool {
        self.ids().end > scope.nodes
    }

    /// Whether the process may be admitted, or take part in a recovery election in which `unsound` already have.
    pub fn may_wake(&self, scope: &Scope, id: Id, unsound: Set) -> bool {
        let more = if self[id].condition.counts() { unsound.with(self[id].node) } else { unsound };
        scope.faults == Faults::TwinsAreFree
            || self.trusts_disks()
            || self.spoiled().covers(more)
            || self.bears(more)
    }

    /// The process is admitted, or takes part in a recovery election.
    pub fn wake(&mut self, scope: &Scope, id: Id) {
        if self[id].condition == Condition::Replaced && scope.faults != Faults::TwinsAreFree {
            self[id].condition = Condition::Spoiled;
        }
    }

    pub fn disks(&self, id: Id) -> impl Iterator<Item = Disk> {
        let has_faults_left = self.left.spoilings + self.left.twins > 0;
        let prefixes = self.tree.prefixes(if has_faults_left { self[id].last } else { ORIGIN });
        let old = prefixes.flat_map(move |last| {
            let least = self.tree[last].applied;
            let most = self.tree[last].last_change.min(self[id].applied);
            let differs =
                most > least && (least == ORIGIN || self.tree[most].members != self.tree[least].members);
            [Some(least), differs.then_some(most)]
                .into_iter()
                .flatten()
                .map(move |applied| Disk::Old { last, applied })
        });
        let damaged = [ORIGIN, self.tree[self[id].last].previous()].map(|last| Disk::Damaged { last });
        [Disk::Intact, Disk::Unflushed, Disk::Empty].into_iter().chain(old).chain(damaged)
    }

    fn may_spoil(&self, scope: &Scope, id: Id, disk: Disk) -> bool {
        let remembers = |other: Id| {
            scope.founders.has(self[other].node)
                && (self[other].applied != ORIGIN || self[other].heard.is_some())
        };
        let has_a_copy = |other: Id| {
            self[other].condition == Condition::Sound
                && self.tree[self.committed].members.voters.has(self[other].node)
                && self.tree.holds(self[other].last, self.committed)
        };
        let mut others = self.ids().filter(|&other| other != id);
        match (scope.faults, disk) {
            (Faults::Honest, Disk::Old { last, .. }) => {
                !self.tree[last].trusts_disks
                    && scope.budget.spoilings == 1
                    && !self.has_twins(scope)
                    && scope.budget.twins == 0
                    && self.bears(Set::of(&[self[id].node]))
            }
            (Faults::Honest, _) => matches!(disk, Disk::Empty | Disk::Damaged { .. }),
            (_, Disk::Damaged { .. }) => false,
            (Faults::AnyNumberEmpty, Disk::Empty) => scope.group == Group::Home || others.any(remembers),
            (Faults::EmptyBesideOld, Disk::Empty) => true,
            // A lone voter's disk bears no going back, and an emptied heir looks to it like a learner that has only just begun.
            (Faults::EmptyBesideOld, Disk::Old { applied, .. })
                if self.tree[applied].members.voters.len() == 1 =>
            {
                false
            }
            (Faults::OneCopyLeft, Disk::Old { .. }) => {
                scope.voters.has(self[id].node) && others.any(has_a_copy)
            }
            (Faults::AnyNumberEmpty | Faults::OneCopyLeft, _) => false,
            _ => self.bears(Set::of(&[self[id].node])),
        }
    }

    /// Former voters can elect a leader, and commit its empty first entry, while another has already applied the change. If their disks
    /// are then emptied, the term may be used again. That harms nobody if the term has left no trace: its leader is gone, it has
    /// committed nothing but that entry, no log has any of it, and none can still get any. Such a term is taken out of the tree.
    pub fn forget_traceless_terms(&mut self, scope: &Scope) {
        for term in (1..=self.tree.entries().last().map_or(0, |entry| entry.at.term)).rev() {
            let entries = || self.tree.entries().iter().filter(|entry| entry.at.term == term);
            let Some(&first) = entries().next() else { continue };
            let is_a_trace = |entry: &Entry| {
                let may_be_committed = self.tree.holds(self.committed, entry.at)
                    || entry.kind == Kind::Write && self.may_confirm(entry.at);
                may_be_committed && entry.kind != Kind::Empty
                    || self.tree.entries().iter().any(|later| later.base == entry.at)
                    || self
                        .ids()
                        .any(|id| self[id].last == entry.at || self.may_append(scope, id, term, entry.at))
            };
            if !entries().any(is_a_trace) {
                self.tree.remove_term(term);
                self.reigns.retain(|reign| reign.last.term != term);
                self.caught_up.iter_mut().filter(|at| at.term == term).for_each(|at| *at = first.base);
                if self.committed.term == term {
                    self.committed = first.base;
                }
            }
        }
    }

    pub fn may_restart(&self, scope: &Scope, id: Id, disk: Disk) -> bool {
        // A replaced machine that starts again is the last by the registry, and its disk is old.
        let is_stale = scope.registry && self[id].condition == Condition::Replaced;
        match disk {
            Disk::Intact | Disk::Unflushed if is_stale => false,
            Disk::Intact => true,
            Disk::Unflushed => scope.late_messages && self.reign(id).is_some_and(|it| it.flushed < it.last),
            Disk::Old { .. } | Disk::Empty | Disk::Damaged { .. } => self.may_spoil(scope, id, disk),
        }
    }

    pub fn restart(&mut self, scope: &Scope, id: Id, disk: Disk) {
        if disk == Disk::Unflushed {
            self[id].last = self.reign(id).expect("it leads").flushed;
        }
        self.follow(scope, id, self[id].term);
        for recovery in self.recoveries() {
            recovery.asked = recovery.asked.without(id);
        }
        self.start(scope, id, disk);
    }

    pub fn may_twin(&self, scope: &Scope, id: Id, disk: Disk) -> bool {
        // A second process is a fault of its own, whatever its disk.
        let is_borne = scope.faults != Faults::EmptyBesideOld || self.bears(Set::of(&[self[id].node]));
        !matches!(disk, Disk::Unflushed | Disk::Damaged { .. }) && is_borne && self.may_spoil(scope, id, disk)
    }

    pub fn twin(&mut self, scope: &Scope, id: Id, disk: Disk) {
        let twin = self.ids().end;
        // Even an exact copy lacks what the original goes on to acknowledge.
        self.processes.push(Process { campaign: None, condition: Condition::Spoiled, ..self[id] });
        self.start(scope, twin, disk);
    }

    fn start(&mut self, scope: &Scope, id: Id, disk: Disk) {
        self.outdate_word(scope, id);
        let before = self[id];
        let spoiled = Process {
            node: before.node,
            incarnation: before.incarnation,
            directory: before.directory,
            dropped: before.dropped,
            condition: Condition::Spoiled,
            ..Process::default()
        };
        self[id] = match disk {
            Disk::Intact | Disk::Unflushed => self.as_flushed(scope, id),
            // An old disk may have voted, so it counts until its node has caught up.
            Disk::Empty
                if scope.faults == Faults::EmptyBesideOld && before.condition != Condition::Spoiled =>
            {
                Process { blank: true, condition: Condition::Emptied, ..spoiled }
            }
            // No incarnation of this node has had that number yet, so no directory has.
            Disk::Empty if scope.faults == Faults::Honest => {
                Process { blank: true, directory: self.incarnations[usize::from(before.node)] + 1, ..spoiled }
            }
            Disk::Empty => Process { blank: true, ..spoiled },
            Disk::Damaged { last } => {
                Process { term: last.term, last, applied: self.tree[last].applied, blank: true, ..spoiled }
            }
            Disk::Old { last, applied } => {
                let admits = |at: Position| self.tree[at].admitted[usize::from(before.node)].is_some();
                let was_admitted =
                    self.tree.prefixes(last).any(admits) && self.tree[last].members.all().has(before.node);
                let blank = scope.design == Design::Admissions && !was_admitted;
                Process { term: last.term, last, applied, blank, ..spoiled }
            }
        };
        self[id].floor = Floor::at_start(scope);
        self[id].is_written_off = false;
        if scope.registry {
            let start =
                self.processes.iter().map(|it| it.started).chain([before.started]).max().unwrap_or(0) + 1;
            for twin in self.processes.iter_mut().filter(|it| it.node == before.node) {
                twin.replaced_by.get_or_insert(start);
            }
            self[id].started = start;
            self[id].replaced_by = None;
        }
        if scope.design == Design::Admissions && scope.obeys(Rule::EachStartIsANewIncarnation) {
            self.draw_incarnation(id);
        }
        if scope.group == Group::Home {
            self[id].heard = None;
            if scope.design == Design::Admissions && scope.obeys(Rule::StartWaitsForTheView) {
                self.hear(scope, id);
            }
        }
    }

    fn as_flushed(&self, scope: &Scope, id: Id) -> Process {
        let mut process = self[id];
        match scope.without {
            Some(Rule::BlankIsDurable) => process.blank = false,
            Some(Rule::NoteIsDurable) => {
                process.heard = None;
                process.knows_newcomers = false;
            }
            Some(Rule::VoteIsFlushed) => process.term = process.last.term,
            _ => {}
        }
        process
    }

    pub fn may_publish(&self, scope: &Scope) -> bool {
        scope.group == Group::Home && self.tree[self.committed].members.at > self.view
    }

    /// The last change of members that the root would tell of.
    fn news(&self, scope: &Scope) -> Position {
        match scope.group {
            Group::Home => self.view,
            Group::Root => self.tree[self.committed].members.at,
        }
    }

    pub fn has_newcomers(&self, scope: &Scope) -> bool {
        scope.group == Group::Root && self.have_joined && scope.founders != Set::first(scope.nodes)
    }

    pub fn is_outside(&self, id: Id) -> bool {
        self.latest_entries().all(|entry| !entry.members.all().has(self[id].node))
    }

    /// A member that hears more only refuses more, so voters hear nothing but that nodes have joined.
    pub fn may_hear(&self, scope: &Scope, id: Id) -> bool {
        let news = self.news(scope);
        let members = self.tree[news].members;
        let is_concerned = match scope.group {
            Group::Home => members.removed.has(self[id].node),
            // Other nodes' notes matter only while a learner waits for them.
            Group::Root
                if members.voters.len() > 1
                    && Self::wanted(scope, members).is_some_and(|it| it.1.meets(members.learners)) =>
            {
                !members.voters.has(self[id].node)
            }
            Group::Root => scope.founders.union(members.removed).minus(members.all()).has(self[id].node),
        };
        let may_learn_of_newcomers =
            self.has_newcomers(scope) && (is_concerned || scope.founders.has(self[id].node));
        let is_news = (is_concerned && self[id].heard < Some(news))
            || (may_learn_of_newcomers && !self[id].knows_newcomers);
        self.committed != ORIGIN
            && (is_news || (self[id].condition.may_have_forgotten() && self.is_outside(id)))
    }

    pub fn hear(&mut self, scope: &Scope, id: Id) {
        let news = self.news(scope);
        if scope.group == Group::Home && self.tree[news].members.removed.has(self[id].node) {
            self.end_reign(scope, id);
            let Process { node, directory, started, replaced_by, condition, .. } = self[id];
            self[id] = Process {
                node,
                directory,
                started,
                replaced_by,
                condition,
                blank: true,
                dropped: true,
                ..Process::default()
            };
            self.draw_incarnation(id);
        }
        self[id].knows_newcomers = self.has_newcomers(scope);
        self[id].heard = (scope.group == Group::Root || news != ORIGIN).then_some(news);
        if self[id].condition.may_have_forgotten() && self.is_outside(id) {
            self.end_fault(scope, id);
        }
    }
}
