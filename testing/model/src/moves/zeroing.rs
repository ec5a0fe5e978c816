//! A try that zeroes a range while the slot moves, after `may_zero` in `home/leader/moves.rs`.
//!
//! A zero names a range, and each home applies it to the pages that it holds at the moment. The try goes to the slot's home
//! by its own map, which may be old, and to any others for the rest of the range. If it commits, exactly one of them must
//! apply it to the page. It leaves a value of its own there, so that it can be told from a page that was lost.

use super::{Scope, World};
use crate::cluster::{Access, At, Decision, Prepare, Rule, Tenure, Time, TryNo, Version};

const BY: TryNo = TryNo::MAX;

/// What happens to the zeroing try.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    /// The try sends its prepares, by the map after so many moves.
    Send {
        /// How many moves that map includes.
        map_version: u8,
    },
    /// A home's leader accepts it, with a view whose map has this version.
    Prepare {
        /// The home's number.
        home: usize,
        /// How many moves that map includes.
        map_version: u8,
    },
    /// The slot's home by the try's map has logged its yes, and so have all others that the try went to.
    Commit,
    /// The try gives up.
    Abort,
    /// The decision reaches this leader.
    Decide(At),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Zeroing {
    map_version: Option<u8>,
    /// One bit for each home that has accepted it.
    accepted: u8,
    outcome: Option<Decision>,
}

impl Zeroing {
    fn has_accepted(&self, home: usize) -> bool {
        self.accepted & (1 << home) != 0
    }
}

impl World {
    pub(super) fn zero_steps(&self, mut offer: impl FnMut(Step)) {
        let maps = 0..=self.cuts.len() as u8;
        if self.zeroing.map_version.is_none() {
            maps.for_each(|map_version| offer(Step::Send { map_version }));
        } else if self.zeroing.outcome.is_none() {
            for home in (0..self.cluster.homes.len()).filter(|&home| !self.zeroing.has_accepted(home)) {
                maps.clone().for_each(|map_version| offer(Step::Prepare { home, map_version }));
            }
            offer(Step::Commit);
            offer(Step::Abort);
        } else {
            let holders = self.cluster.leaders().filter(|&at| self.cluster.leader(at).has_open(BY));
            holders.for_each(|at| offer(Step::Decide(at)));
        }
    }

    pub(super) fn take_zero_step(&mut self, step: Step, scope: &Scope) -> Option<()> {
        match step {
            Step::Send { map_version } => self.zeroing.map_version = Some(map_version),
            Step::Prepare { home, map_version } => {
                if !self.may_zero(home, map_version, scope) {
                    return None;
                }
                let prepare = Prepare { by: BY, after: Time::ZERO, read_at: None, access: Access::Zero };
                self.cluster.prepare(self.cluster.current(home), prepare, scope.rules)?;
                self.zeroing.accepted |= 1 << home;
            }
            Step::Commit => {
                let time = self.zero_time(scope)?;
                self.zeroing.outcome = Some(Decision::Commit(time));
                self.writes.truth.commit(Version { time, value: Some(BY) });
            }
            Step::Abort => self.zeroing.outcome = Some(Decision::Abort),
            Step::Decide(at) => self.cluster.decide(at, BY, self.zeroing.outcome?, scope.rules)?,
        }
        Some(())
    }

    fn may_zero(&self, home: usize, map_version: u8, scope: &Scope) -> bool {
        let tenure = self.cluster.leader(self.cluster.current(home)).tenure;
        if tenure == Tenure::Never || tenure == Tenure::FROM_THE_START {
            return true;
        }
        let has_own_map = self.zeroing.map_version == Some(map_version) || tenure.is_held();
        let is_settled = tenure.is_held() == (scope.route[usize::from(map_version)] == home);
        (has_own_map || !scope.rules.has(Rule::ZeroNeedsTheHomesOwnMap))
            && (is_settled || !scope.rules.has(Rule::ZeroWaitsUntilTenureAndMapAgree))
    }

    /// The largest proposal, once every participant's is logged.
    fn zero_time(&self, scope: &Scope) -> Option<Time> {
        let named = scope.route[usize::from(self.zeroing.map_version?)];
        let homes = self.cluster.homes.iter().enumerate();
        let mut participants = homes.filter(|&(home, _)| home == named || self.zeroing.has_accepted(home));
        participants.try_fold(Time::ZERO, |time, (_, home)| Some(time.max(home.stored.yes_of(BY)?.proposal)))
    }
}
