//! What the models of reads, caches, moves and fences have in common: a root that counts stamps, and homes of one page.
//!
//! - A home is a log with a leader. An election keeps any prefix of the uncommitted tail. The deposed leader goes on for
//!   ever with the state that it had: it answers, locks, enacts decisions and ships slots, but commits nothing more.
//! - A request may reach any leader of its home, at any time, or never. An answer that comes late is one that its try is
//!   slow to act on. A read that is repeated, or whose answer is lost, only raises a clock, as [`Step::Hear`] does.
//! - There are no timers, so whatever waits for one may happen at once or never.
//! - The root is a counter, which [`stamps`](crate::stamps) justifies. A try has one outcome, and is committed only if
//!   every yes is logged, which [`commit`](crate::commit) justifies.

mod home;
mod leader;
mod rules;
mod time;
mod truth;
pub mod writes;

pub use self::home::Decision;
pub(crate) use self::home::{Access, Entry, Home, Shipment, Tenure};
pub(crate) use self::leader::{Leader, Prepare, When};
pub use self::rules::{Rule, Rules};
pub use self::time::{Span, Time};
pub(crate) use self::truth::{Claim, Truth, Value, Version};

/// How many stamps ahead of its clock a leader puts its ceiling. With only one, every new stamp would reach it anyway.
const CEILING_STEP: u8 = 2;

/// Names a try within one model, from 0.
pub type TryNo = u8;

/// Names a leader.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct At {
    /// The home's number.
    pub home: usize,
    /// Which of the home's leaders, counting from 0. All but the last are deposed.
    pub term: usize,
}

/// How often the cluster may do what it can do at any time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Budget {
    /// Over all homes.
    pub elections: u8,
    /// Those that go to tries which are not in the model.
    pub stamps: u8,
    /// Whether clocks rise by [`Step::Hear`], and not only by what the model's own tries send.
    pub pulses: bool,
}

/// What the cluster may do at any time, whatever the model's tries are doing.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    /// The root issues a stamp to somebody.
    Stamp,
    /// A pulse, or anybody's request, raises a leader's clock to a stamp that has been issued.
    Hear(At, Time),
    /// The leader logs a higher ceiling.
    RaiseCeiling(At),
    /// The next entry that the current leader waits for is committed.
    Replicate {
        /// The home's number.
        home: usize,
    },
    /// What has not been replicated is lost, but for `kept` entries. The new leader has its stamp.
    Elect {
        /// The home's number.
        home: usize,
        /// How many uncommitted entries survive.
        kept: usize,
    },
}

/// `X` is what a model adds to each leader's memory.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Cluster<X> {
    /// How many stamps the root has issued or leapt over.
    pub issued: u8,
    pub homes: Vec<Home<X>>,
    left: Budget,
}

impl<X: Default> Cluster<X> {
    pub fn new(tenures: impl IntoIterator<Item = Tenure>, budget: Budget, rules: Rules) -> Cluster<X> {
        let homes = tenures.into_iter().map(|tenure| Home::new(tenure, rules)).collect();
        Cluster { issued: 0, homes, left: budget }
    }

    pub fn issue(&mut self) -> Time {
        self.issued += 1;
        self.latest()
    }

    pub fn latest(&self) -> Time {
        Time::of_stamp(self.issued)
    }

    pub fn leader(&self, at: At) -> &Leader<X> {
        &self.homes[at.home].leaders[at.term]
    }

    pub fn leader_mut(&mut self, at: At) -> &mut Leader<X> {
        &mut self.homes[at.home].leaders[at.term]
    }

    pub fn leaders_of(&self, home: usize) -> impl Iterator<Item = At> + use<X> {
        (0..self.homes[home].leaders.len()).map(move |term| At { home, term })
    }

    pub fn current(&self, home: usize) -> At {
        At { home, term: self.homes[home].term() }
    }

    pub fn leaders(&self) -> impl Iterator<Item = At> {
        (0..self.homes.len()).flat_map(|home| self.leaders_of(home))
    }

    pub fn is_deposed(&self, at: At) -> bool {
        at.term < self.homes[at.home].term()
    }

    pub fn log(&mut self, at: At, entry: Entry) {
        self.homes[at.home].log(at.term, entry);
    }

    /// Returns the proposal.
    pub fn prepare(&mut self, at: At, prepare: Prepare, rules: Rules) -> Option<Time> {
        let yes = self.leader_mut(at).prepare(prepare, rules)?;
        self.log(at, Entry::Prepare(yes));
        Some(yes.proposal)
    }

    pub fn decide(&mut self, at: At, by: TryNo, decision: Decision, rules: Rules) -> Option<()> {
        let entry = self.leader_mut(at).decide(by, decision, rules)?;
        self.log(at, entry);
        Some(())
    }

    /// Every deposed leader hears of the latest stamp at once. It then promises all that it ever could, which saves the
    /// states in which it promises less.
    pub fn update_the_deposed(&mut self) {
        let latest = self.latest();
        for home in &mut self.homes {
            let term = home.term();
            home.leaders[..term].iter_mut().for_each(|leader| leader.clock = leader.clock.max(latest));
        }
    }

    /// Notes every answer that the home's leaders could give as they are. That finds all that asking them would, in far
    /// fewer states.
    pub fn note_answers(&self, home: usize, truth: &mut Truth, rules: Rules) {
        let snapshots = (0..=self.issued).map(|count| When::Snapshot(Time::of_stamp(count)));
        for when in snapshots.chain([When::Latest { at_least: Time::ZERO }]) {
            let answers = self.homes[home].leaders.iter().filter_map(|leader| leader.answer(when, rules));
            answers.for_each(|answer| truth.note(answer.claim));
        }
    }

    pub fn steps(&self, rules: Rules, mut offer: impl FnMut(Step)) {
        if self.left.stamps > 0 {
            offer(Step::Stamp);
        }
        for at in self.leaders() {
            let leader = self.leader(at);
            // A slot's arrival raises the clock anyway, and until then nothing depends on it.
            if leader.answers_for(false, rules).is_none() {
                continue;
            }
            if self.left.pulses {
                let unheard = leader.clock.stamp_count() + 1..=self.issued;
                unheard.for_each(|count| offer(Step::Hear(at, Time::of_stamp(count))));
            }
            let can_raise = !self.is_deposed(at) || !rules.has(Rule::CeilingCountsOnceCommitted);
            if can_raise && leader.clock >= leader.ceiling {
                offer(Step::RaiseCeiling(at));
            }
        }
        for (home, group) in self.homes.iter().enumerate() {
            if group.awaited_entries().is_some() {
                offer(Step::Replicate { home });
            }
            if self.left.elections > 0 {
                (0..=group.tail.len()).for_each(|kept| offer(Step::Elect { home, kept }));
            }
        }
    }

    pub fn take(&mut self, step: Step, rules: Rules) -> Option<()> {
        match step {
            Step::Stamp => {
                self.left.stamps -= 1;
                self.issue();
            }
            Step::Hear(at, time) => self.leader_mut(at).clock = time,
            Step::RaiseCeiling(at) => self.raise_ceiling(at),
            Step::Replicate { home } => {
                let count = self.homes[home].awaited_entries()?;
                self.homes[home].replicate(count);
            }
            Step::Elect { home, kept } => self.elect(home, kept, rules),
        }
        Some(())
    }

    fn raise_ceiling(&mut self, at: At) {
        let leader = self.leader_mut(at);
        let ceiling = Time::of_stamp(leader.clock.stamp_count() + CEILING_STEP);
        leader.ceiling = ceiling;
        if !self.is_deposed(at) {
            self.homes[at.home].replicate_all();
            self.homes[at.home].stored.ceiling = ceiling;
        }
    }

    fn elect(&mut self, home: usize, kept: usize, rules: Rules) {
        self.left.elections -= 1;
        self.homes[home].depose(kept);
        let ceiling = self.homes[home].stored.ceiling;
        if rules.has(Rule::NewLeaderStartsAboveTheCeiling) {
            self.issued = self.issued.max(ceiling.stamp_count());
        }
        let stamp = if rules.has(Rule::NewLeaderTakesAStamp) { self.issue() } else { ceiling };
        let leader = Leader::new(stamp, &self.homes[home].stored, rules);
        self.homes[home].leaders.push(leader);
    }
}
