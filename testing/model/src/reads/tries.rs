//! The program's side, after the client's `attempt` and `coordinator/commits`. Page `n` is at home `n`.
//!
//! A try gets its stamp as it begins, and returns as soon as it is decided: that binds the order most, and gives the homes
//! the least to go by. One that would fail just takes no further step. A prepare that reaches a deposed leader is as good as
//! lost.

use smallvec::SmallVec;

use super::serial::{Record, has_order};
use crate::cluster::{
    Access, At, Claim, Cluster, Decision, Prepare, Rule, Rules, Span, Time, Truth, TryNo, Version, When,
};

/// The most pages that the tries may name, each on a home of its own.
pub const MAX_PAGES: usize = 2;

/// What a try does. It reads in the order given.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Program {
    /// Reads these pages at its stamp.
    ReadOnly(&'static [usize]),
    /// Reads the latest bytes, and commits by preparing.
    Writing {
        /// The pages that it reads, which are validated.
        reads: &'static [usize],
        /// The pages that it writes. There may be none.
        writes: &'static [usize],
    },
}

impl Program {
    /// The pages that it reads, in order.
    pub fn reads(self) -> &'static [usize] {
        let (Program::ReadOnly(reads) | Program::Writing { reads, .. }) = self;
        reads
    }

    /// None for a read-only try.
    pub fn writes(self) -> &'static [usize] {
        match self {
            Program::ReadOnly(_) => &[],
            Program::Writing { writes, .. } => writes,
        }
    }

    /// Each page that it reads or writes, once: its participants.
    pub fn pages(self) -> impl Iterator<Item = usize> {
        (0..MAX_PAGES).filter(move |page| self.reads().contains(page) || self.writes().contains(page))
    }
}

/// A try names its reads by any one time at which all of them hold. The ends are the cases that matter.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum ReadAt {
    /// The start of the span in which they all hold.
    Earliest,
    /// The end of that span.
    Latest,
}

/// What a try does next.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    /// It begins, and gets its stamp.
    Begin(TryNo),
    /// This leader answers its next read.
    Read(TryNo, At),
    /// This leader confirms that what it read there holds until later.
    Confirm(TryNo, At),
    /// This leader accepts its prepare.
    Prepare(TryNo, At, ReadAt),
    /// Every yes is logged, or the try wrote nothing and has read all.
    Commit(TryNo),
    /// It gives up.
    Abort(TryNo),
    /// The decision reaches a leader that holds the try's lock.
    Decide(TryNo, At),
}

impl Step {
    /// The try that takes the step.
    pub fn by(self) -> TryNo {
        let (Step::Begin(by)
        | Step::Read(by, _)
        | Step::Confirm(by, _)
        | Step::Prepare(by, ..)
        | Step::Commit(by)
        | Step::Abort(by)
        | Step::Decide(by, _)) = self;
        by
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Try {
    program: Program,
    /// One bit for each try that had committed, or been fenced, when this one began.
    after: u8,
    stamp: Option<Time>,
    /// By page: what the program has seen.
    seen: [Option<Claim>; MAX_PAGES],
    /// The next read's answer, while its span does not meet the others.
    fetched: Option<Claim>,
    /// By page.
    is_prepared: [bool; MAX_PAGES],
    outcome: Option<Decision>,
}

impl Try {
    fn has_committed(&self) -> bool {
        matches!(self.outcome, Some(Decision::Commit(_)))
    }

    fn next_read(&self) -> Option<usize> {
        self.program.reads().iter().copied().find(|&page| self.seen[page].is_none())
    }

    /// From the latest start to the earliest end of what it has seen.
    fn span(&self) -> Span {
        self.seen.iter().flatten().fold(Span::ALWAYS, |span, claim| Span {
            from: span.from.max(claim.span.from),
            until: span.until.min(claim.span.until),
        })
    }

    /// The time up to which its reads must be confirmed before it can go on.
    fn target(&self) -> Option<Time> {
        let is_ending = self.next_read().is_none() && self.program.writes().is_empty();
        self.fetched.map(|claim| claim.span.from).or(self.stamp.filter(|_| is_ending))
    }

    fn join(&mut self, rules: Rules) {
        let (Some(page), Some(claim)) = (self.next_read(), self.fetched) else { return };
        if self.span().meet(claim.span).is_some() || !rules.has(Rule::SpansMustMeet) {
            self.seen[page] = self.fetched.take();
        }
    }

    /// Once it has ended they change nothing, and would only tell states apart.
    fn forget_times(&mut self) {
        self.stamp = None;
        self.seen.iter_mut().flatten().for_each(|claim| claim.span = Span::ALWAYS);
    }

    /// `committed`: one bit for each try that has.
    fn record(&self, committed: u8) -> Record {
        let saw = self.seen.map(|claim| claim.map(|claim| claim.value));
        if self.has_committed() {
            Record { after: self.after & committed, saw, wrote: self.program.writes() }
        } else {
            // Even a try that fails must have seen a state that there was, if not a recent one.
            Record { after: 0, saw, wrote: &[] }
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Tries {
    tries: SmallVec<[Try; 3]>,
    /// By page.
    truths: SmallVec<[Truth; MAX_PAGES]>,
    /// One bit for each try whose epoch is fenced.
    fenced: u8,
}

impl Tries {
    pub fn new(programs: &[Program]) -> Tries {
        let unbegun = |&program| Try {
            program,
            after: 0,
            stamp: None,
            seen: [None; MAX_PAGES],
            fetched: None,
            is_prepared: [false; MAX_PAGES],
            outcome: None,
        };
        let last_page = programs.iter().flat_map(|program| program.pages()).max().unwrap_or(0);
        Tries {
            tries: programs.iter().map(unbegun).collect(),
            truths: (0..=last_page).map(|_| Truth::new()).collect(),
            fenced: 0,
        }
    }

    pub fn pages(&self) -> usize {
        self.truths.len()
    }

    pub fn truth(&self, page: usize) -> &Truth {
        &self.truths[page]
    }

    pub fn note_answers<X: Default>(&mut self, cluster: &Cluster<X>, rules: Rules) {
        for (home, truth) in self.truths.iter_mut().enumerate() {
            cluster.note_answers(home, truth, rules);
        }
    }

    pub fn spans_are_true(&self) -> bool {
        self.truths.iter().all(Truth::bears_out_all)
    }

    /// If the try ever commits, it must come before all that begin from now on.
    pub fn fence(&mut self, by: TryNo) {
        self.fenced |= 1 << by;
    }

    /// The pages whose homes may yet get the try's prepare.
    pub fn unprepared(&self, by: TryNo) -> impl Iterator<Item = usize> + use<> {
        let it = self.tries[usize::from(by)];
        it.program.pages().filter(move |&page| {
            it.outcome.is_none() && !it.program.writes().is_empty() && !it.is_prepared[page]
        })
    }

    /// Whether the try is open, and has nothing left to do but commit.
    pub fn has_read_all(&self, by: TryNo) -> bool {
        let it = &self.tries[usize::from(by)];
        it.stamp.is_some() && it.next_read().is_none()
    }

    /// The try's prepares will carry this stamp, and not the one that it began with.
    pub fn restamp(&mut self, by: TryNo, stamp: Time) {
        self.tries[usize::from(by)].stamp = Some(stamp);
    }

    pub fn has_ended(&self, by: TryNo) -> bool {
        self.tries[usize::from(by)].outcome.is_some()
    }

    pub fn has_committed(&self, by: TryNo) -> bool {
        self.tries[usize::from(by)].has_committed()
    }

    fn committed(&self) -> u8 {
        (0..).zip(&self.tries).fold(0, |bits, (number, it)| bits | (u8::from(it.has_committed()) << number))
    }

    pub fn have_one_order(&self) -> bool {
        let committed = self.committed();
        let records: SmallVec<[Record; 4]> = self.tries.iter().map(|it| it.record(committed)).collect();
        let last = std::array::from_fn(|page| self.truths.get(page).and_then(|truth| truth.newest().value));
        has_order(&records, last)
    }

    pub fn have_all_committed(&self) -> bool {
        self.tries.iter().all(Try::has_committed)
    }

    pub fn steps<X: Default>(&self, cluster: &Cluster<X>, mut offer: impl FnMut(Step)) {
        for (by, it) in (0..).zip(&self.tries) {
            if it.outcome.is_some() {
                let holders = cluster.leaders().filter(|&at| cluster.leader(at).has_open(by));
                holders.for_each(|at| offer(Step::Decide(by, at)));
                continue;
            }
            if it.stamp.is_none() {
                offer(Step::Begin(by));
                continue;
            }
            if let Some(target) = it.target() {
                let is_short = |&page: &usize| it.seen[page].is_some_and(|claim| claim.span.until < target);
                let leaders = it.program.pages().filter(is_short).flat_map(|page| cluster.leaders_of(page));
                leaders.for_each(|at| offer(Step::Confirm(by, at)));
            }
            match it.next_read() {
                Some(_) if it.fetched.is_some() => {}
                Some(page) => cluster.leaders_of(page).for_each(|at| offer(Step::Read(by, at))),
                None => self.last_steps(by, it, cluster, &mut offer),
            }
        }
    }

    fn last_steps<X: Default>(&self, by: TryNo, it: &Try, cluster: &Cluster<X>, mut offer: impl FnMut(Step)) {
        offer(Step::Commit(by));
        if it.is_prepared.contains(&true) {
            offer(Step::Abort(by));
        }

        for at in self.unprepared(by).map(|page| cluster.current(page)) {
            offer(Step::Prepare(by, at, ReadAt::Earliest));
            offer(Step::Prepare(by, at, ReadAt::Latest));
        }
    }

    pub fn take<X: Default>(&mut self, step: Step, cluster: &mut Cluster<X>, rules: Rules) -> Option<()> {
        let by = step.by();
        let ended = self.committed() | self.fenced;
        let it = &mut self.tries[usize::from(by)];

        match step {
            Step::Begin(_) => {
                let is_new = rules.has(Rule::StampIsAskedAfterTheTryBegan);
                it.stamp = Some(if is_new { cluster.issue() } else { cluster.latest() });
                it.after = ended & !(1 << by);
            }
            Step::Read(_, at) => {
                let when = match it.program {
                    Program::ReadOnly(_) => When::Snapshot(it.stamp?),
                    Program::Writing { .. } => When::Latest { at_least: it.span().from },
                };
                // A read that has to wait has still raised the clock, and so gets the ceiling raised.
                it.fetched = cluster.leader_mut(at).read(when, rules).map(|answer| answer.claim);
                it.join(rules);
            }
            Step::Confirm(_, at) => {
                // The latest time lets the most through.
                let until = cluster.leader_mut(at).confirm(it.span().until, it.target()?, rules);
                let Some(until) = until else { return Some(()) };
                let claim = it.seen[at.home].as_mut()?;
                claim.span.until = until;
                self.truths[at.home].note(*claim);
                it.join(rules);
            }
            Step::Prepare(_, at, end) => {
                let stamp = it.stamp?;
                let read_at = match end {
                    _ if it.program.reads().is_empty() => stamp,
                    ReadAt::Earliest => it.span().from,
                    ReadAt::Latest => it.span().until,
                };
                let prepare = Prepare {
                    by,
                    after: read_at.max(stamp),
                    read_at: it.seen[at.home].map(|_| read_at),
                    access: if it.program.writes().contains(&at.home) { Access::Write } else { Access::Read },
                };
                cluster.prepare(at, prepare, rules)?;
                it.is_prepared[at.home] = true;
            }
            Step::Commit(_) => {
                let time = Self::commit_time(by, it, cluster, rules)?;
                it.outcome = Some(Decision::Commit(time));
                for &page in it.program.writes() {
                    self.truths[page].commit(Version { time, value: Some(by) });
                }
            }
            Step::Abort(_) => it.outcome = Some(Decision::Abort),
            Step::Decide(_, at) => cluster.decide(at, by, it.outcome?, rules)?,
        }
        if it.outcome.is_some() {
            it.forget_times();
        }
        Some(())
    }

    fn commit_time<X: Default>(by: TryNo, it: &Try, cluster: &Cluster<X>, rules: Rules) -> Option<Time> {
        if it.program.writes().is_empty() {
            let is_confirmed =
                it.span().until >= it.stamp? || !rules.has(Rule::UnwritingTryConfirmsUpToItsStamp);
            // No home is told, so the time is of no account.
            return is_confirmed.then_some(Time::ZERO);
        }
        let logged = it.program.pages().map(|page| Some(cluster.homes[page].stored.yes_of(by)?.proposal));
        let proposals = logged.collect::<Option<SmallVec<[Time; MAX_PAGES]>>>()?.into_iter();
        if rules.has(Rule::CommitIsAtTheLargestProposal) { proposals.max() } else { proposals.min() }
    }
}
