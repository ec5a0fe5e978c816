//! Cached lines: one compute node caches one line of one home for its writing tries, under deposed leaders.
//!
//! This is [`cache`](crate::cache) again for the client's `cache/shard.rs`, which goes by logical time where pages go by
//! their place in the feed. Besides the home's answers, the cache takes in what its own commits wrote. Whatever a look-up
//! could return must be true, now and after all later commits. A try that moves up on the cache's word then holds two true
//! claims that meet, so both are of one version.
//!
//! Every message may arrive at any time, any number of times, or never, and the home acts first, as in `cache`. Lines that
//! are fetched ahead are answers like any other. Entries of the feed about other caches' pages are those that a notice skips.

use smallvec::SmallVec;
use stateright::{Model, Property};

use crate::cluster::writes::{self, Writes};
use crate::cluster::{
    self, At, Budget, Claim, Cluster, Decision, Rule, Rules, Span, Tenure, Time, Truth, TryNo, Version, When,
};

/// The property that whatever a look-up could return is the line's content at that time.
pub const LINE_IS_TRUE: &str = "the cached line is true";
/// The property that no version is cached from before a commit which the process has seen return.
pub const OWN_COMMITS_ARE_SEEN: &str = "a process sees its own commits";

/// The try that writes the line at its next home.
const STRANGER: TryNo = TryNo::MAX;

/// How much one check covers.
#[derive(Clone, Copy, Debug)]
pub struct Scope {
    /// How many tries write the line.
    pub writes: usize,
    /// How many different answers to reads are sent.
    pub answers: usize,
    /// How many different notices are sent.
    pub notices: usize,
    /// Whether one of the writes may be this process's own.
    pub own_write: bool,
    /// Whether a feed may have one entry that does not concern the cache.
    pub other_change: bool,
    /// Whether the home may give the line's slot away.
    pub departure: bool,
    /// How many elections and other steps of the cluster may happen.
    pub budget: Budget,
    /// Leave one out to see the counterexample that it prevents.
    pub rules: Rules,
}

/// A term, and a place in its feed.
type Cursor = (u8, u8);

/// An entry of the feed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
enum Change {
    Proposed(Time),
    Departed,
    Skipped,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Feed {
    is_subscribed: bool,
    changes: SmallVec<[Change; 4]>,
}

impl Feed {
    fn end_subscription(&mut self, change: Change) {
        if std::mem::take(&mut self.is_subscribed) {
            self.changes.push(change);
        }
    }
}

/// The whole feed. The cache is sent the part that it asked for.
#[derive(Clone, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
struct Notice {
    term: u8,
    until: Time,
    changes: SmallVec<[Change; 4]>,
}

/// All that can reach the cache, sorted.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Sent {
    answers: Vec<(Claim, Cursor)>,
    notices: Vec<Notice>,
    /// The process's own write, and how far each term's feed had got before it was prepared.
    own: Option<(TryNo, SmallVec<[u8; 4]>)>,
    /// When that has committed.
    own_time: Option<Time>,
}

/// The home, and all that it has sent so far.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Sender {
    cluster: Cluster<Feed>,
    writes: Writes,
    prepared: TryNo,
    has_other_change: bool,
    sent: Sent,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Shard {
    cursor: Option<Cursor>,
    noticed: Time,
    known_from: u8,
    latest_write: Time,
    /// Its span is its own time alone.
    line: Option<Claim>,
}

/// The cache, the messages that can reach it, and the truth to judge it by.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Receiver {
    truth: Truth,
    sent: Sent,
    /// By term, how far its feed has got.
    sequences: SmallVec<[u8; 4]>,
    shard: Shard,
    own_has_returned: bool,
}

/// A state of the model, in one of its two phases.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum World {
    /// The home acts, and nothing has arrived yet.
    Sending(Sender),
    /// The home is done, and its messages arrive in any order.
    Receiving(Receiver),
}

/// One move from a state to the next. A counterexample is a list of these.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    /// An election, a stamp or the like, as all these models have them.
    Cluster(cluster::Step),
    /// A write of the line is prepared or decided.
    Write(writes::Step),
    /// The process's own write is prepared, and asks to keep the line.
    PrepareOwn(At),
    /// This leader's feed gets an entry for another cache.
    OtherChange(At),
    /// The leader gives the slot up, as of so many stamps from its clock.
    Give(At, u8),
    /// The slot has moved, and its new home commits a write.
    WriteElsewhere,
    /// A leader sends the line, subscribed.
    SendLine(At),
    /// This leader answers a question about changes.
    SendNotice(At),
    /// The home does no more.
    Turn,
    /// The cache gets the answer with this index among those sent.
    LineArrives(usize),
    /// The process's commit returns. Before its prepare, the cache knew of this term and place in the feed, or of none.
    OwnCommitReturns(Option<(u8, u8)>),
    /// It lists the entries from this place on, or says that the feed does not reach back to the ask's cursor.
    NoticeArrives(usize, Option<u8>),
    /// The cache gets another line of the home, with this term and place.
    OtherLineArrives(u8, u8),
    /// The line takes a later time, which it shares with others of its page.
    Fold,
    /// The cache drops the line, as if for room.
    Evict,
}

fn insert_sorted<T: Ord>(list: &mut Vec<T>, item: T) -> Option<()> {
    list.insert(list.binary_search(&item).err()?, item);
    Some(())
}

impl Sender {
    fn sequences(&self) -> SmallVec<[u8; 4]> {
        self.cluster.leaders().map(|at| self.cluster.leader(at).extra.changes.len() as u8).collect()
    }

    fn write(&mut self, step: writes::Step, rules: Rules) -> Option<()> {
        self.writes.take(step, &mut self.cluster, rules)?;
        match step {
            writes::Step::Prepare(at) => {
                self.prepared += 1;
                let leader = self.cluster.leader_mut(at);
                let proposal = leader.earliest_write()?;
                if rules.has(Rule::PrepareEndsTheSubscription) {
                    leader.extra.end_subscription(Change::Proposed(proposal));
                }
            }
            writes::Step::Decide(_, by, Decision::Commit(time)) if self.own_try() == Some(by) => {
                self.sent.own_time = Some(time);
            }
            writes::Step::Decide(..) => {}
        }
        Some(())
    }

    fn own_try(&self) -> Option<TryNo> {
        self.sent.own.as_ref().map(|own| own.0)
    }

    fn prepare_own(&mut self, at: At, rules: Rules) -> Option<()> {
        self.sent.own = Some((self.prepared, self.sequences()));
        self.write(writes::Step::Prepare(at), rules)?;
        self.cluster.leader_mut(at).extra.is_subscribed |= rules.has(Rule::PrepareSubscribesWhatIsKept);
        Some(())
    }

    fn give(&mut self, at: At, lead: u8, rules: Rules) -> Option<()> {
        let leader = self.cluster.leader_mut(at);
        let (_, entry) = leader.give(1, lead, rules)?;
        if rules.has(Rule::DepartureEndsTheSubscription) {
            leader.extra.end_subscription(Change::Departed);
        }
        self.cluster.log(at, entry);
        Some(())
    }

    fn write_elsewhere(&mut self) -> Option<()> {
        let Tenure::Given { since, .. } = self.cluster.homes[0].stored.tenure else { return None };
        if self.writes.truth.newest().value == Some(STRANGER) {
            return None;
        }
        self.cluster.issued = self.cluster.issued.max(since.stamp_count());
        self.writes.truth.commit(Version { time: since.next()?, value: Some(STRANGER) });
        Some(())
    }

    fn send_line(&mut self, at: At, rules: Rules) -> Option<()> {
        let leader = self.cluster.leader_mut(at);
        let answer = leader.answer(When::Latest { at_least: Time::ZERO }, rules)?;
        leader.extra.is_subscribed = true;
        let cursor = (at.term as u8, leader.extra.changes.len() as u8);
        insert_sorted(&mut self.sent.answers, (answer.claim, cursor))
    }

    fn send_notice(&mut self, at: At, rules: Rules) -> Option<()> {
        let leader = self.cluster.leader(at);
        let changes = leader.extra.changes.clone();
        insert_sorted(
            &mut self.sent.notices,
            Notice { term: at.term as u8, until: leader.promised(rules), changes },
        )
    }

    fn steps(&self, scope: &Scope, steps: &mut Vec<Step>) {
        self.cluster.steps(scope.rules, |step| steps.push(Step::Cluster(step)));
        self.writes.steps(&self.cluster, scope.writes, |step| {
            steps.push(Step::Write(step));
            if let (writes::Step::Prepare(at), true, None) = (step, scope.own_write, &self.sent.own) {
                steps.push(Step::PrepareOwn(at));
            }
        });
        for at in self.cluster.leaders() {
            steps.extend((scope.other_change && !self.has_other_change).then_some(Step::OtherChange(at)));
            steps.extend([Step::Give(at, 1), Step::Give(at, 2)].into_iter().filter(|_| scope.departure));
            steps.extend((self.sent.answers.len() < scope.answers).then_some(Step::SendLine(at)));
            steps.extend((self.sent.notices.len() < scope.notices).then_some(Step::SendNotice(at)));
        }
        steps.extend(scope.departure.then_some(Step::WriteElsewhere));
        steps.push(Step::Turn);
    }

    fn take(mut self, step: Step, rules: Rules) -> Option<World> {
        match step {
            Step::Cluster(step) => self.cluster.take(step, rules)?,
            Step::Write(step) => self.write(step, rules)?,
            Step::PrepareOwn(at) => self.prepare_own(at, rules)?,
            Step::OtherChange(at) => {
                self.has_other_change = true;
                self.cluster.leader_mut(at).extra.changes.push(Change::Skipped);
            }
            Step::Give(at, lead) => self.give(at, lead, rules)?,
            Step::WriteElsewhere => self.write_elsewhere()?,
            Step::SendLine(at) => self.send_line(at, rules)?,
            Step::SendNotice(at) => self.send_notice(at, rules)?,
            Step::Turn => {
                return Some(World::Receiving(Receiver {
                    sequences: self.sequences(),
                    truth: self.writes.truth,
                    sent: self.sent,
                    shard: Shard::default(),
                    own_has_returned: false,
                }));
            }
            _ => unreachable!("nothing arrives before the turn"),
        }
        Some(World::Sending(self))
    }
}

impl Shard {
    /// What a look-up would return.
    fn claim(&self) -> Option<Claim> {
        let extend = |line: Claim| Claim {
            span: Span { until: line.span.from.max(self.noticed), ..line.span },
            ..line
        };
        self.line.map(extend)
    }

    fn restart(&mut self, cursor: Cursor, rules: Rules) {
        let is_gap = self.cursor.is_some_and(|(term, _)| term == cursor.0);
        if rules.has(if is_gap { Rule::GapVoidsSubscriptions } else { Rule::NewTermVoidsSubscriptions }) {
            self.line = None;
        }
        self.cursor = Some(cursor);
        self.known_from = cursor.1;
        self.noticed = Time::ZERO;
    }

    /// Whether it would know if a subscription that began there had ended.
    fn follow(&mut self, (term, sequence): Cursor, rules: Rules) -> bool {
        if self.cursor.is_none_or(|(followed, _)| followed < term) {
            self.restart((term, sequence), rules);
        }
        (self.cursor.is_some_and(|(followed, _)| followed == term) || !rules.has(Rule::EarlierTermIsIgnored))
            && (sequence >= self.known_from || !rules.has(Rule::LineFromBeforeAGapIsRefused))
    }

    fn insert(&mut self, Claim { value, span }: Claim, cursor: Cursor, rules: Rules) {
        let is_late = self.latest_write > span.until && rules.has(Rule::LateLineIsRefused);
        if self.follow(cursor, rules) && !is_late && self.line.is_none_or(|line| line.span.from < span.from) {
            self.line = Some(Claim { value, span: Span { until: span.from, ..span } });
        }
    }

    fn note_write(&mut self, time: Time) {
        self.latest_write = self.latest_write.max(time);
        self.line.take_if(|line| line.span.from < time);
    }

    fn apply(&mut self, notice: &Notice, since: Option<u8>, rules: Rules) {
        let Some((term, sequence)) = self.cursor else { return };
        let end = (notice.term, notice.changes.len() as u8);
        let follows_on =
            |&since: &u8| term == notice.term && (since <= sequence || !rules.has(Rule::NoticeMustFollowOn));
        let Some(since) = since.filter(follows_on) else {
            if end > (term, sequence) {
                self.restart(end, rules);
            }
            return;
        };
        for (place, &change) in (0..).zip(&notice.changes).skip(since.max(sequence).into()) {
            match change {
                Change::Proposed(time) => self.note_write(time),
                Change::Departed => {
                    self.line = None;
                    self.known_from = place + 1;
                }
                Change::Skipped => {}
            }
        }
        self.cursor = self.cursor.max(Some(end));
        self.noticed = self.noticed.max(notice.until);
    }
}

impl Receiver {
    fn steps(&self, steps: &mut Vec<Step>) {
        let cursors = |sequences: &[u8]| -> Vec<Cursor> {
            (0..)
                .zip(sequences)
                .flat_map(|(term, &last)| (0..=last).map(move |place| (term, place)))
                .collect()
        };
        steps.extend((0..self.sent.answers.len()).map(Step::LineArrives));
        if let (Some((_, before)), Some(_), false) =
            (&self.sent.own, self.sent.own_time, self.own_has_returned)
        {
            steps.extend(cursors(before).into_iter().map(Some).chain([None]).map(Step::OwnCommitReturns));
        }
        for (place, notice) in self.sent.notices.iter().enumerate() {
            let starts = (0..=notice.changes.len() as u8).map(Some).chain([None]);
            steps.extend(starts.map(|since| Step::NoticeArrives(place, since)));
        }
        steps.extend(
            cursors(&self.sequences).into_iter().map(|(term, place)| Step::OtherLineArrives(term, place)),
        );
        steps.extend([Step::Fold, Step::Evict]);
    }

    fn take(mut self, step: Step, rules: Rules) -> Option<World> {
        match step {
            Step::LineArrives(place) => {
                let (claim, cursor) = self.sent.answers[place];
                self.shard.insert(claim, cursor, rules);
            }
            Step::OwnCommitReturns(cursor) => {
                let time = self.sent.own_time?;
                let claim =
                    Claim { value: Some(self.sent.own.as_ref()?.0), span: Span { from: time, until: time } };
                self.own_has_returned = true;
                if rules.has(Rule::OwnCommitDropsOlderLines) {
                    self.shard.note_write(time);
                }
                cursor.into_iter().for_each(|cursor| self.shard.insert(claim, cursor, rules));
            }
            Step::NoticeArrives(place, since) => self.shard.apply(&self.sent.notices[place], since, rules),
            Step::OtherLineArrives(term, place) => _ = self.shard.follow((term, place), rules),
            Step::Fold => {
                // Some other line of the page has this time.
                let shared = if rules.has(Rule::OnlyNoticedTimesAreShared) {
                    self.shard.noticed
                } else {
                    self.truth.newest().time
                };
                let line = self.shard.line.as_mut().filter(|line| line.span.from < shared)?;
                line.span = Span { from: shared, until: shared };
            }
            Step::Evict => self.shard.line = None,
            _ => unreachable!("the home does nothing after the turn"),
        }
        Some(World::Receiving(self))
    }
}

impl World {
    fn cached(&self) -> Option<(&Receiver, Claim)> {
        let World::Receiving(receiver) = self else { return None };
        Some((receiver, receiver.shard.claim()?))
    }
}

impl Model for Scope {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        vec![World::Sending(Sender {
            cluster: Cluster::new([Tenure::FROM_THE_START], self.budget, self.rules),
            writes: Writes::new(),
            prepared: 0,
            has_other_change: false,
            sent: Sent::default(),
        })]
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        match world {
            World::Sending(sender) => sender.steps(self, steps),
            World::Receiving(receiver) => receiver.steps(steps),
        }
    }

    fn next_state(&self, world: &World, step: Step) -> Option<World> {
        match world.clone() {
            World::Sending(sender) => sender.take(step, self.rules),
            World::Receiving(receiver) => receiver.take(step, self.rules),
        }
    }

    fn properties(&self) -> Vec<Property<Scope>> {
        vec![
            Property::always(LINE_IS_TRUE, |_, world: &World| {
                world.cached().is_none_or(|(it, claim)| it.truth.bears_out(claim))
            }),
            Property::always(OWN_COMMITS_ARE_SEEN, |_, world: &World| {
                world.cached().is_none_or(|(it, claim)| {
                    !it.own_has_returned || Some(claim.span.from) >= it.sent.own_time
                })
            }),
            Property::sometimes("a notice extends a written line", |_, world: &World| {
                world
                    .cached()
                    .is_some_and(|(_, claim)| claim.value.is_some() && claim.span.from < claim.span.until)
            }),
        ]
    }
}
