//! A home's leader, after `home/leader/{reads,commits,moves}.rs`. A request that would wait or be refused gets None.

use smallvec::{SmallVec, smallvec};

use super::home::{Access, Decision, Entry, Stored, Tenure, Yes};
use super::{Claim, Rule, Rules, Span, Time, TryNo, Version};

/// A try that holds a lock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Open {
    yes: Yes,
    is_applied: bool,
}

#[derive(Clone, Copy, Debug)]
pub enum When {
    Snapshot(Time),
    Latest { at_least: Time },
}

#[derive(Clone, Copy, Debug)]
pub struct Answer {
    pub claim: Claim,
    /// It is of the page as it is now, and not of an old version.
    pub is_current: bool,
}

#[derive(Clone, Copy, Debug)]
pub struct Prepare {
    pub by: TryNo,
    pub after: Time,
    /// Set if the try has read the page.
    pub read_at: Option<Time>,
    pub access: Access,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Leader<X> {
    /// Every proposal from now on is above this.
    pub clock: Time,
    /// The highest that it knows to be committed.
    pub ceiling: Time,
    /// The page when this leader got it, and after each write since.
    versions: SmallVec<[Version; 4]>,
    /// Old versions are known from here on.
    complete_from: Time,
    open: SmallVec<[Open; 2]>,
    /// As applied.
    pub tenure: Tenure,
    /// Logged, and not yet applied.
    pub giving: Option<Tenure>,
    pub extra: X,
}

impl<X: Default> Leader<X> {
    pub fn new(stamp: Time, stored: &Stored, rules: Rules) -> Leader<X> {
        let inherited = stored.prepared.iter().filter(|_| rules.has(Rule::NewLeaderInheritsLocks));
        Leader {
            clock: stamp,
            ceiling: stored.ceiling,
            versions: smallvec![stored.page],
            complete_from: stamp,
            open: inherited.map(|&yes| Open { yes, is_applied: true }).collect(),
            tenure: stored.tenure,
            giving: None,
            extra: X::default(),
        }
    }
}

impl<X> Leader<X> {
    pub fn page(&self) -> Version {
        *self.versions.last().expect("a page has a version")
    }

    /// A shipment or a purge overwrites the page, and leaves no old version.
    pub fn replace_page(&mut self, page: Version) {
        self.versions = smallvec![page];
    }

    pub fn apply(&mut self, entry: Entry) {
        match entry {
            Entry::Prepare(yes) => {
                self.open.iter_mut().filter(|open| open.yes == yes).for_each(|open| open.is_applied = true);
            }
            // It was enacted when it was logged.
            Entry::Decide(..) => {}
            Entry::Tenure(tenure) => {
                self.tenure = tenure;
                self.giving.take_if(|giving| *giving == tenure);
            }
        }
    }

    pub fn promised(&self, rules: Rules) -> Time {
        match (rules.has(Rule::PromisesStopAtTheClock), rules.has(Rule::PromisesStopAtTheCeiling)) {
            (true, true) => self.clock.min(self.ceiling),
            (true, false) => self.clock,
            (false, _) => self.ceiling,
        }
    }

    /// Raises the clock to `time`, and returns how far this leader may promise, unless that falls short.
    pub fn reach(&mut self, time: Time, rules: Rules) -> Option<Time> {
        self.clock = self.clock.max(time);
        Some(self.promised(rules)).filter(|&until| until >= time)
    }

    /// The times for which this home knows the page. `for_latest`: they must have no end.
    pub fn answers_for(&self, for_latest: bool, rules: Rules) -> Option<Span> {
        match self.giving.unwrap_or(self.tenure) {
            Tenure::Held { since, .. } => Some(Span { from: since, until: Time::MAX }),
            Tenure::Given { from, since, kept: true, .. } if !for_latest => {
                let until = if rules.has(Rule::OldHomeStopsAtTheCut) { since.previous() } else { Time::MAX };
                Some(Span { from, until })
            }
            _ => None,
        }
    }

    pub fn is_locked(&self) -> bool {
        !self.open.is_empty()
    }

    pub fn has_open(&self, by: TryNo) -> bool {
        self.open.iter().any(|open| open.yes.by == by)
    }

    pub fn earliest_write(&self) -> Option<Time> {
        self.open.iter().filter(|open| open.yes.access != Access::Read).map(|open| open.yes.proposal).min()
    }

    /// How long the page is sure to stay as it is, unless a prepared write may fall at or before `time`.
    fn holds_until(&self, time: Time, until: Time, rules: Rules) -> Option<Time> {
        match self.earliest_write().filter(|_| rules.has(Rule::SpanEndsBeforeAPreparedWrite)) {
            Some(proposal) if proposal <= time => None,
            Some(proposal) => Some(until.min(proposal.previous())),
            None => Some(until),
        }
    }

    pub fn read(&mut self, when: When, rules: Rules) -> Option<Answer> {
        let (When::Snapshot(time) | When::Latest { at_least: time }) = when;
        let held = self.answers_for(matches!(when, When::Latest { .. }), rules)?;
        self.reach(time.max(held.from), rules)?;
        self.answer(when, rules)
    }

    /// What a read gets that need not raise the clock.
    pub fn answer(&self, when: When, rules: Rules) -> Option<Answer> {
        let held = self.answers_for(matches!(when, When::Latest { .. }), rules)?;
        let promised = held.meet(Span { from: Time::ZERO, until: self.promised(rules) })?;
        let page = self.page();
        let until = match when {
            When::Latest { .. } => {
                let waits =
                    self.earliest_write().is_some() && rules.has(Rule::LatestReadWaitsForAPreparedWrite);
                (!waits).then_some(promised.until)?
            }
            When::Snapshot(time) if !promised.contains(time) => return None,
            When::Snapshot(time) => {
                let until = self.holds_until(time, promised.until, rules)?;
                if time < page.time {
                    return self.read_past(time, rules);
                }
                until
            }
        };
        let span = promised.meet(Span { from: page.time, until })?;
        Some(Answer { claim: Claim { value: page.value, span }, is_current: true })
    }

    fn read_past(&self, time: Time, rules: Rules) -> Option<Answer> {
        if time < self.complete_from && rules.has(Rule::PastIsReadOnlyWhereKnown) {
            return None;
        }
        // All that this leader can do is to undo the writes that it has made.
        let version = self.versions.iter().rfind(|version| version.time <= time).unwrap_or(&self.versions[0]);
        let claim = Claim { value: version.value, span: Span { from: time, until: time } };
        Some(Answer { claim, is_current: false })
    }

    /// Until when what was read at `read_at` holds, if that is at least `at`.
    pub fn confirm(&mut self, read_at: Time, at: Time, rules: Rules) -> Option<Time> {
        let has_changed = self.page().time > read_at && rules.has(Rule::ConfirmChecksForChanges);
        if read_at < self.answers_for(true, rules)?.from || has_changed {
            return None;
        }
        let until = self.reach(at, rules)?;
        self.holds_until(at, until, rules)
    }

    /// Validates and locks. The yes is still to be logged.
    pub fn prepare(&mut self, prepare: Prepare, rules: Rules) -> Option<Yes> {
        let since = match self.tenure {
            Tenure::Held { since, .. } => since,
            _ if prepare.access == Access::Zero => Time::ZERO,
            _ => return None,
        };
        let is_frozen = self.giving.is_some() && rules.has(Rule::GivingRefusesPrepares);
        let blocks = |open: &Open| {
            open.yes.access != Access::Read
                || (prepare.access != Access::Read && rules.has(Rule::ReadsAreLocked))
        };
        let is_stale = |read_at| read_at < since || read_at < self.page().time;
        let is_stale = prepare.read_at.is_some_and(is_stale) && rules.has(Rule::ReadsAreValidated);
        if is_frozen || is_stale || self.open.iter().any(blocks) {
            return None;
        }
        if rules.has(Rule::ProposalIsAboveTheStamp) {
            self.clock = self.clock.max(prepare.after);
        }
        let yes = Yes { by: prepare.by, proposal: self.clock.next()?, access: prepare.access };
        self.open.push(Open { yes, is_applied: false });
        Some(yes)
    }

    /// Enacts the decision, which is still to be logged. A commit waits until the try's yes is applied.
    pub fn decide(&mut self, by: TryNo, decision: Decision, rules: Rules) -> Option<Entry> {
        let place = self.open.iter().position(|open| open.yes.by == by)?;
        let Open { yes, is_applied } = self.open[place];
        if let Decision::Commit(time) = decision {
            if !is_applied {
                return None;
            }
            if yes.access.changes_page(self.tenure) {
                self.versions.push(Version { time: time.max(self.page().time), value: Some(by) });
            }
            if rules.has(Rule::CommitRaisesTheClock) {
                self.clock = self.clock.max(time);
            }
        }
        self.open.remove(place);
        Some(Entry::Decide(by, decision))
    }

    /// Gives the slot up, as of the stamp that lies `lead` ahead of the clock. Returns that stamp and the entry to log.
    pub fn give(&mut self, by_move: u8, lead: u8, rules: Rules) -> Option<(Time, Entry)> {
        let Tenure::Held { since: from, .. } = self.tenure else { return None };
        if self.giving.is_some() || (self.is_locked() && rules.has(Rule::GiveWaitsForLocks)) {
            return None;
        }
        let lead = if rules.has(Rule::CutIsAboveTheClock) { lead } else { 0 };
        let since = Time::of_stamp(self.clock.stamp_count() + lead);
        let tenure = Tenure::Given { by_move, from, since, kept: true };
        self.giving = Some(tenure);
        Some((since, Entry::Tenure(tenure)))
    }
}
