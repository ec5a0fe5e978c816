//! Stamps and the root's ceiling, after `stamps.rs` and `root/issuer.rs`.
//!
//! The other models take the root for a counter that never goes back. This one shows that it is, to whoever counts the
//! answers, although it has three replicas and leaders that are deposed without knowing it. Each leader's count gets out
//! through its pulses and becomes the time of commits, so a stamp must exceed what any of them had reached when it was
//! asked for. An ask may reach any replica at any time, any number of times, or never, and any answer may be lost.
//! Asks affect each other only through the leader's count, so the model follows one, and the others are [`Step::Grant`].
//!
//! It also shows what [`fences`](crate::fences) takes for granted: no lease outlasts a fence that it leaves out.

use smallvec::SmallVec;
use stateright::{Model, Property};

/// The property that the stamps are a counter which never goes back.
pub const STAMPS_RISE: &str = "a stamp exceeds every time that was known when it was asked for";
/// The property that no stamp hides a fence or a move from its asker.
pub const VIEWS_ARE_FRESH: &str = "a stamp names a view as new as any that was known when it was asked for";

/// The property that no lease outlasts a fence that it leaves out.
pub const LEASES_END_AT_THE_FENCE: &str =
    "a leader that knows of a fence counts from the end of every earlier lease";

const REPLICAS: usize = 3;
/// How far ahead a leader puts its ceiling.
const CEILING_STEP: u8 = 2;
/// How far a home's ceiling, or the cut of a move, lies above the stamps. It may be beyond the root's ceiling.
const LEAD: u8 = 3;

const LEASE_STAMPS: u8 = 2;

/// The rules on which safety rests.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// A leader alone cannot tell that it has been deposed.
    MajorityMustAnswer,
    /// A replica in a later term is no evidence for this leader.
    AnswersMustBeOfTheGrantsTerm,
    /// An answer from before the ask shows nothing about who leads now.
    AnswerNamesItsAsk,
    /// A leader issues no stamp past the ceiling, at which its successor starts.
    GrantsStopAtTheCeiling,
    /// A ceiling that is only in the tail may be lost in an election.
    CeilingCountsOnceCommitted,
    /// It cannot know how far below that its predecessor got.
    NewLeaderStartsAtTheCeiling,
    /// Otherwise it could start from a ceiling or a view that is out of date.
    NewLeaderAppliesItsWholeLog,
    /// Asks share a stamp only within a round, and nothing leaves the leader before the round ends.
    EachRoundTakesANewStamp,
    /// A home's new leader names its ceiling, and needs a stamp above that.
    StampExceedsWhatTheAskerNames,
    /// A cut is logged only under a ceiling that covers it, so that a successor starts above it too.
    MoveWaitsForTheCeiling,
    /// Once a slot has moved, no stamp is below its cut.
    StampsLeapToTheCut,
    /// A successor can then end every lease that it does not know of, by starting at the ceiling.
    LeasesStopAtTheCeiling,
    /// Whatever begins after a fence is later than all that the fenced epoch can commit.
    FenceLeapsPastTheLeases,
}

/// How much one check covers. Every bound multiplies the states that it must visit.
#[derive(Clone, Copy, Debug)]
pub struct Scope {
    /// How often the root may change leaders.
    pub elections: u8,
    /// Whether an epoch is fenced, and whether a slot moves.
    pub fence: bool,
    /// Whether a slot moves, so that the stamps must leap to its cut.
    pub cut: bool,
    /// No leader counts beyond this, or repeated asks would never end.
    pub max_stamp: u8,
    /// A rule to leave out, to see the counterexample that it prevents.
    pub without: Option<Rule>,
}

impl Scope {
    fn obeys(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Entry {
    Ceiling(u8),
    Fenced,
    Moved { since: u8 },
}

/// What a log has built.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Stored {
    ceiling: u8,
    view_version: u8,
    is_fenced: bool,
}

impl Stored {
    fn apply(&mut self, entry: Entry) {
        match entry {
            Entry::Ceiling(ceiling) => self.ceiling = self.ceiling.max(ceiling),
            Entry::Fenced => {
                self.view_version += 1;
                self.is_fenced = true;
            }
            Entry::Moved { .. } => self.view_version += 1,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Leader {
    applied: Stored,
    /// None until its first ceiling is applied.
    issued: Option<u8>,
    /// Where its stamps start, or what its ceiling has to pass.
    start: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Replica {
    term: u8,
    /// It leads until it hears of a later term, which may be never.
    leader: Option<Leader>,
}

/// A stamp with its view, or the most of each that anybody could know.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Grant {
    stamp: u8,
    view_version: u8,
}

/// How a grant compares with what was known when it was asked for. The asker cannot see this.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Worth {
    is_low: bool,
    has_old_view: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Ask {
    above: u8,
    /// What was known anywhere when it was sent.
    known: Grant,
    /// By replica, one bit for each term that it has answered with.
    terms: [u8; REPLICAS],
    /// The latest grant of the highest term, and that term.
    grant: Option<(u8, Worth)>,
}

impl Ask {
    fn believed(&self, scope: &Scope) -> Option<(u8, Worth)> {
        let (term, _) = self.grant?;
        let wanted = if scope.obeys(Rule::AnswersMustBeOfTheGrantsTerm) { 1 << term } else { u8::MAX };
        let agreeing = self.terms.iter().filter(|&&terms| terms & wanted != 0).count();
        self.grant.filter(|_| agreeing > REPLICAS / 2 || !scope.obeys(Rule::MajorityMustAnswer))
    }
}

/// One state of the model.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct World {
    replicas: [Replica; REPLICAS],
    /// The replica that was elected last. No other can commit.
    current: usize,
    stored: Stored,
    tail: SmallVec<[Entry; 4]>,
    /// The most that any leader has let out, by a grant, a pulse or the cut in a view.
    known: Grant,
    /// The latest end of any lease that was given on a view without the fence.
    leased_until: u8,
    may_fence: bool,
    may_cut: bool,
    ask: Option<Ask>,
}

/// One move from a state to the next. A counterexample is a list of these.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    /// A compute node asks, or the new leader of a home, which names its ceiling.
    Ask {
        /// The stamp must exceed this count.
        above: u8,
    },
    /// The ask reaches a replica, perhaps after another in the same round, and the answer is counted.
    Answer {
        /// The replica that it reaches.
        replica: usize,
        /// Whether the leader has yet to take a stamp in this round.
        is_first_of_round: bool,
    },
    /// A leader grants a stamp to somebody else, or its answer is lost.
    Grant {
        /// The leader's replica. It may have been deposed.
        replica: usize,
    },
    /// A leader logs a higher ceiling.
    LogCeiling {
        /// The leader's replica. It may have been deposed.
        replica: usize,
    },
    /// The current leader logs the end of an epoch.
    Fence,
    /// A home reports that it has given a slot.
    HearOfCut {
        /// The cut, as a count of stamps.
        since: u8,
    },
    /// The oldest entry of the tail is committed.
    Replicate,
    /// All but `kept` entries of the tail are lost.
    Elect {
        /// The replica that wins.
        candidate: usize,
        /// The other replica of its majority.
        voter: usize,
        /// How many uncommitted entries survive.
        kept: usize,
    },
    /// A replica hears of the current term, and stops leading if it did.
    LearnTerm {
        /// The replica that hears.
        replica: usize,
    },
}

impl Leader {
    fn grant(&mut self, above: u8, is_first_of_round: bool, scope: &Scope) -> Option<Grant> {
        let next = self.issued? + u8::from(is_first_of_round && scope.obeys(Rule::EachRoundTakesANewStamp));
        let stamp = if scope.obeys(Rule::StampExceedsWhatTheAskerNames) { next.max(above + 1) } else { next };
        if stamp > scope.max_stamp {
            return None;
        }
        if stamp > self.applied.ceiling && scope.obeys(Rule::GrantsStopAtTheCeiling) {
            self.start = self.start.max(stamp);
            return None;
        }
        self.issued = Some(stamp);
        Some(Grant { stamp, view_version: self.applied.view_version })
    }

    /// The end of the lease that it gives now, and so of the longest that it has given.
    fn lease(&self, scope: &Scope) -> Option<u8> {
        let until = self.issued? + LEASE_STAMPS;
        Some(if scope.obeys(Rule::LeasesStopAtTheCeiling) { until.min(self.applied.ceiling) } else { until })
    }

    fn apply(&mut self, entry: Entry, scope: &Scope) {
        self.applied.apply(entry);
        match (entry, self.issued) {
            (Entry::Ceiling(_), None) => self.issued = Some(self.start),
            (Entry::Fenced, Some(_)) if scope.obeys(Rule::FenceLeapsPastTheLeases) => {
                self.issued = self.issued.max(self.lease(scope))
            }
            (Entry::Moved { since }, Some(issued)) if scope.obeys(Rule::StampsLeapToTheCut) => {
                self.issued = Some(issued.max(since));
            }
            _ => {}
        }
    }
}

impl World {
    fn term(&self) -> u8 {
        self.replicas[self.current].term
    }

    fn current_leader(&mut self) -> &mut Leader {
        self.replicas[self.current].leader.as_mut().expect("the last one elected has heard of no later term")
    }

    fn ask(&mut self, above: u8, scope: &Scope) {
        // Every replica has once answered some ask in the first term.
        let terms = [u8::from(!scope.obeys(Rule::AnswerNamesItsAsk)); REPLICAS];
        self.ask = Some(Ask { above, known: self.known, terms, grant: None });
    }

    fn answer(&mut self, from: usize, is_first_of_round: bool, scope: &Scope) -> Option<()> {
        let Replica { term, leader } = &mut self.replicas[from];
        let ask = self.ask.as_mut()?;
        if !is_first_of_round {
            leader.as_mut()?.grant(0, true, scope)?;
        }
        ask.terms[from] |= 1 << *term;
        if let Some(grant) =
            leader.as_mut().and_then(|leader| leader.grant(ask.above, is_first_of_round, scope))
            && ask.grant.is_none_or(|(best, _)| best <= *term)
        {
            let is_low = grant.stamp <= ask.known.stamp.max(ask.above);
            ask.grant =
                Some((*term, Worth { is_low, has_old_view: grant.view_version < ask.known.view_version }));
        }
        Some(())
    }

    fn log_ceiling(&mut self, replica: usize, scope: &Scope) -> Option<()> {
        let leader = self.replicas[replica].leader.as_mut()?;
        let needed = leader.issued.unwrap_or(0).max(leader.start);
        let entry = Entry::Ceiling(needed + CEILING_STEP);
        let is_logged = self.tail.iter().any(|entry| matches!(entry, Entry::Ceiling(_)));
        if needed < leader.applied.ceiling && leader.issued.is_some() {
            return None;
        }
        if !scope.obeys(Rule::CeilingCountsOnceCommitted) {
            leader.apply(entry, scope);
        }
        if replica == self.current && !is_logged {
            self.tail.push(entry);
        }
        Some(())
    }

    fn change(&mut self, entry: Entry, scope: &Scope) -> Option<()> {
        let leader = self.current_leader();
        leader.issued?;
        if let Entry::Moved { since } = entry {
            leader.start = leader.start.max(since);
            if since > leader.applied.ceiling && scope.obeys(Rule::MoveWaitsForTheCeiling) {
                return Some(());
            }
        }
        *(if entry == Entry::Fenced { &mut self.may_fence } else { &mut self.may_cut }) = false;
        self.tail.push(entry);
        Some(())
    }

    fn commit_next(&mut self) -> Entry {
        let entry = self.tail.remove(0);
        self.stored.apply(entry);
        if let Entry::Moved { since } = entry {
            self.known.stamp = self.known.stamp.max(since);
        }
        entry
    }

    fn elect(&mut self, candidate: usize, voter: usize, kept: usize, scope: &Scope) {
        for _ in 0..kept {
            self.commit_next();
        }
        self.tail.clear();
        let mut applied = self.stored;
        if !scope.obeys(Rule::NewLeaderAppliesItsWholeLog) {
            applied.view_version = applied.view_version.saturating_sub(1);
        }
        let start = if scope.obeys(Rule::NewLeaderStartsAtTheCeiling) { applied.ceiling } else { 0 };
        let term = self.term() + 1;
        self.replicas[voter] = Replica { term, leader: None };
        self.replicas[candidate] = Replica { term, leader: Some(Leader { applied, issued: None, start }) };
        self.current = candidate;
    }

    /// At the end of a round, whatever a serving leader has may go out in a pulse.
    fn pulse(&mut self, scope: &Scope) {
        for leader in self.replicas.iter_mut().filter_map(|replica| replica.leader.as_mut()) {
            let (Some(issued), Some(lease)) = (leader.issued, leader.lease(scope)) else { continue };
            self.known.stamp = self.known.stamp.max(issued);
            self.known.view_version = self.known.view_version.max(leader.applied.view_version);
            if !leader.applied.is_fenced {
                self.leased_until = self.leased_until.max(lease);
            }
            // Below the ceiling it has no more effect, and would only tell states apart.
            if leader.start < leader.applied.ceiling {
                leader.start = 0;
            }
        }
    }

    fn believed(&self, scope: &Scope) -> Option<(u8, Worth)> {
        self.ask?.believed(scope)
    }
}

impl Model for Scope {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        let stored = Stored { ceiling: CEILING_STEP, ..Stored::default() };
        let mut replicas = [Replica::default(); REPLICAS];
        replicas[0].leader = Some(Leader { applied: stored, issued: Some(0), start: 0 });
        let known = Grant::default();
        vec![World {
            replicas,
            current: 0,
            stored,
            tail: SmallVec::new(),
            known,
            leased_until: 0,
            may_fence: self.fence,
            may_cut: self.cut,
            ask: None,
        }]
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        if world.believed(self).is_some() {
            return;
        }
        if world.ask.is_none() {
            steps.extend([0, world.known.stamp + LEAD].map(|above| Step::Ask { above }));
        }
        for replica in 0..REPLICAS {
            steps.extend([true, false].map(|is_first_of_round| Step::Answer { replica, is_first_of_round }));
            steps.extend([Step::Grant { replica }, Step::LogCeiling { replica }]);
            if world.replicas[replica].term < world.term() {
                steps.push(Step::LearnTerm { replica });
            }
        }
        steps.extend(world.may_fence.then_some(Step::Fence));
        if world.may_cut {
            let cuts = [1, LEAD].map(|lead| world.known.stamp + lead).into_iter();
            steps
                .extend(cuts.filter(|&since| since <= self.max_stamp).map(|since| Step::HearOfCut { since }));
        }
        if !world.tail.is_empty() {
            steps.push(Step::Replicate);
        }
        if world.term() < self.elections {
            // Until the first election the two followers are alike, so one of each pair of mirror images will do.
            let is_mirror =
                |candidate, voter| world.term() == 0 && (candidate == 2 || (candidate, voter) == (0, 2));
            for candidate in 0..REPLICAS {
                for voter in (0..REPLICAS).filter(|&voter| voter != candidate && !is_mirror(candidate, voter))
                {
                    steps.extend((0..=world.tail.len()).map(|kept| Step::Elect { candidate, voter, kept }));
                }
            }
        }
    }

    fn next_state(&self, world: &World, step: Step) -> Option<World> {
        let mut world = world.clone();
        match step {
            Step::Ask { above } => world.ask(above, self),
            Step::Answer { replica, is_first_of_round } => world.answer(replica, is_first_of_round, self)?,
            Step::Grant { replica } => {
                world.replicas[replica].leader.as_mut()?.grant(0, true, self);
            }
            Step::LogCeiling { replica } => world.log_ceiling(replica, self)?,
            Step::Fence => world.change(Entry::Fenced, self)?,
            Step::HearOfCut { since } => world.change(Entry::Moved { since }, self)?,
            Step::Replicate => {
                let entry = world.commit_next();
                world.current_leader().apply(entry, self);
            }
            Step::Elect { candidate, voter, kept } => world.elect(candidate, voter, kept, self),
            Step::LearnTerm { replica } => {
                world.replicas[replica] = Replica { term: world.term(), leader: None }
            }
        }
        world.pulse(self);
        Some(world)
    }

    fn properties(&self) -> Vec<Property<Scope>> {
        vec![
            Property::always(STAMPS_RISE, |scope, world: &World| {
                world.believed(scope).is_none_or(|(_, worth)| !worth.is_low)
            }),
            Property::always(VIEWS_ARE_FRESH, |scope, world: &World| {
                world.believed(scope).is_none_or(|(_, worth)| !worth.has_old_view)
            }),
            Property::always(LEASES_END_AT_THE_FENCE, |_, world: &World| {
                let leaders = world.replicas.iter().filter_map(|replica| replica.leader);
                let mut counts =
                    leaders.filter(|leader| leader.applied.is_fenced).filter_map(|leader| leader.issued);
                counts.all(|issued| issued >= world.leased_until)
            }),
            Property::sometimes("the last leader's stamp is believed", |scope: &Scope, world: &World| {
                world.believed(scope).is_some_and(|(term, _)| term == scope.elections)
            }),
            Property::sometimes("a deposed leader grants a stamp that is too low", |_, world: &World| {
                world.ask.and_then(|ask| ask.grant).is_some_and(|(_, worth)| worth.is_low)
            }),
        ]
    }
}
