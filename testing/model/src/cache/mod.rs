//! Notices and the cache: one compute node caches one page of one home, under deposed leaders.
//!
//! Whatever a look-up could return must be true, now and after all later commits. Then a cached page is as good as an
//! answer from its home, and [`reads`](crate::reads) shows the rest. Every page and notice that was ever sent may arrive
//! at any time, any number of times, or never. The home's other pages appear only as what they do to the feed.
//!
//! The code also drops a shelf on which two versions contradict each other. If all are true, that never happens.
//!
//! Asks may name any cursor, so nothing that the cache does affects the home. Every run can therefore be put in an order
//! in which the home acts first, and all messages arrive after. The model keeps to that order, and forgets the home at the
//! turn, which makes it many times smaller.

mod feed;
mod shelf;

use smallvec::SmallVec;
use stateright::{Model, Property};

use self::feed::{Change, Cursor, Feed, Notice};
use self::shelf::Shelf;
use crate::cluster::writes::{self, Writes};
use crate::cluster::{
    self, At, Budget, Claim, Cluster, Rule, Rules, Tenure, Time, Truth, TryNo, Version, When,
};

/// The property that whatever a look-up could return is the page's content at that time.
pub const CACHE_IS_TRUE: &str = "every cached page is true";

/// The try that writes the page at its next home.
const STRANGER: TryNo = TryNo::MAX;

/// How much one check covers. Every bound multiplies the states that it must visit.
#[derive(Clone, Copy, Debug)]
pub struct Scope {
    /// How many tries write the page.
    pub writes: usize,
    /// How many different answers to reads are sent, and how many different notices.
    pub pages: usize,
    /// How many different notices are sent.
    pub notices: usize,
    /// How many changes of other pages a feed may get.
    pub other_changes: u8,
    /// How many entries a feed keeps.
    pub max_changes: usize,
    /// Whether the home may give the page's slot away.
    pub departure: bool,
    /// How many elections and other steps of the cluster may happen.
    pub budget: Budget,
    /// Leave one out to see the counterexample that it prevents.
    pub rules: Rules,
}

/// A state of the model, in one of its two phases.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum World {
    /// The home acts, and nothing has arrived yet.
    Sending(Sender),
    /// The home is done, and its messages arrive in any order.
    Receiving(Receiver),
}

/// All that was sent, sorted.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Sent {
    pages: SmallVec<[(Claim, Option<Cursor>); 2]>,
    notices: Vec<Notice>,
}

/// The home, and all that it has sent so far.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Sender {
    cluster: Cluster<Feed>,
    writes: Writes,
    other_changes: u8,
    sent: Sent,
}

/// The cache, the messages that can reach it, and the truth to judge it by.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Receiver {
    truth: Truth,
    sent: Sent,
    /// By term, how far its feed has got.
    sequences: SmallVec<[u8; 4]>,
    shelf: Shelf,
}

/// One move from a state to the next. A counterexample is a list of these.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    /// An election, a stamp or the like, as all these models have them.
    Cluster(cluster::Step),
    /// A write of the page is prepared or decided.
    Write(writes::Step),
    /// This leader's feed gets an entry for another page.
    OtherPageChanges(At),
    /// The leader gives the slot up, as of so many stamps from its clock.
    Give(At, u8),
    /// The slot has moved, and its new home commits a write.
    WriteElsewhere,
    /// A leader answers a read at this stamp, which asks to subscribe.
    SendPage(At, Time),
    /// This leader answers a question about changes.
    SendNotice(At),
    /// The home does no more.
    Turn,
    /// The cache gets the answer with this index among those sent.
    PageArrives(usize),
    /// It lists so many entries, or says that the feed does not reach back to the ask's cursor.
    NoticeArrives(usize, Option<usize>),
    /// The cache gets another page of the home, and with it a cursor.
    OtherPageArrives {
        /// The term of that cursor.
        term: u8,
        /// How far that term's feed had got.
        sequence: u8,
    },
    /// The cache drops the page, as if for room.
    Evict,
}

impl Sender {
    fn cursor(&self, at: At) -> Cursor {
        Cursor { term: at.term as u8, sequence: self.cluster.leader(at).extra.sequence }
    }

    fn write(&mut self, step: writes::Step, scope: &Scope) -> Option<()> {
        self.writes.take(step, &mut self.cluster, scope.rules)?;
        if let writes::Step::Prepare(at) = step
            && scope.rules.has(Rule::PrepareEndsTheSubscription)
        {
            let leader = self.cluster.leader_mut(at);
            let proposal = leader.earliest_write()?;
            leader.extra.note_write(proposal, scope.max_changes);
        }
        Some(())
    }

    fn give(&mut self, at: At, lead: u8, scope: &Scope) -> Option<()> {
        let leader = self.cluster.leader_mut(at);
        let (since, entry) = leader.give(1, lead, scope.rules)?;
        if scope.rules.has(Rule::DepartureEndsTheSubscription) {
            leader.extra.note_write(since, scope.max_changes);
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

    fn send_page(&mut self, at: At, stamp: Time, rules: Rules) -> Option<()> {
        let cursor = self.cursor(at);
        let leader = self.cluster.leader_mut(at);
        let answer = leader.answer(When::Snapshot(stamp), rules)?;
        let subscribes = (answer.is_current || !rules.has(Rule::PastIsNotSubscribed))
            && (leader.answers_for(true, rules).is_some() || !rules.has(Rule::GivenPageIsNotSubscribed))
            && (leader.earliest_write().is_none() || !rules.has(Rule::LockedPageIsNotSubscribed));
        leader.extra.is_subscribed |= subscribes;
        let page = (answer.claim, subscribes.then_some(cursor));
        let place = self.sent.pages.binary_search(&page).err()?;
        self.sent.pages.insert(place, page);
        Some(())
    }

    fn send_notice(&mut self, at: At, rules: Rules) -> Option<()> {
        let leader = self.cluster.leader(at);
        let notice = leader.extra.notice(at.term as u8, leader.promised(rules), rules);
        let place = self.sent.notices.binary_search(&notice).err()?;
        self.sent.notices.insert(place, notice);
        Some(())
    }

    fn leader_steps(&self, at: At, scope: &Scope, steps: &mut Vec<Step>) {
        if self.other_changes < scope.other_changes {
            steps.push(Step::OtherPageChanges(at));
        }
        if scope.departure {
            // The cut may fall on either side of the ceiling.
            steps.extend([Step::Give(at, 1), Step::Give(at, 2)]);
        }
        if self.sent.pages.len() < scope.pages {
            steps.extend((0..=self.cluster.issued).map(|count| Step::SendPage(at, Time::of_stamp(count))));
        }
        if self.sent.notices.len() < scope.notices {
            steps.push(Step::SendNotice(at));
        }
    }

    fn steps(&self, scope: &Scope, steps: &mut Vec<Step>) {
        self.cluster.steps(scope.rules, |step| steps.push(Step::Cluster(step)));
        self.writes.steps(&self.cluster, scope.writes, |step| steps.push(Step::Write(step)));
        self.cluster.leaders().for_each(|at| self.leader_steps(at, scope, steps));
        steps.extend(scope.departure.then_some(Step::WriteElsewhere));
        steps.push(Step::Turn);
    }

    fn take(mut self, step: Step, scope: &Scope) -> Option<World> {
        match step {
            Step::Cluster(step) => self.cluster.take(step, scope.rules)?,
            Step::Write(step) => self.write(step, scope)?,
            Step::OtherPageChanges(at) => {
                self.other_changes += 1;
                self.cluster.leader_mut(at).extra.push(Change::Other, scope.max_changes);
            }
            Step::Give(at, lead) => self.give(at, lead, scope)?,
            Step::WriteElsewhere => self.write_elsewhere()?,
            Step::SendPage(at, stamp) => self.send_page(at, stamp, scope.rules)?,
            Step::SendNotice(at) => self.send_notice(at, scope.rules)?,
            Step::Turn => {
                let sequences = self.cluster.leaders().map(|at| self.cursor(at).sequence).collect();
                let receiver = Receiver {
                    truth: self.writes.truth,
                    sent: self.sent,
                    sequences,
                    shelf: Shelf::default(),
                };
                return Some(World::Receiving(receiver));
            }
            _ => unreachable!("nothing arrives before the turn"),
        }
        Some(World::Sending(self))
    }
}

impl Receiver {
    fn steps(&self, steps: &mut Vec<Step>) {
        steps.extend((0..self.sent.pages.len()).map(Step::PageArrives));
        for (place, notice) in self.sent.notices.iter().enumerate() {
            let lengths = notice.changed.iter().flat_map(|changed| 0..=changed.len());
            steps.extend(lengths.map(Some).chain([None]).map(|entries| Step::NoticeArrives(place, entries)));
        }
        for (term, &last) in (0..).zip(&self.sequences) {
            steps.extend((0..=last).map(|sequence| Step::OtherPageArrives { term, sequence }));
        }
        steps.push(Step::Evict);
    }

    fn take(mut self, step: Step, rules: Rules) -> World {
        match step {
            Step::PageArrives(place) => {
                let (claim, cursor) = self.sent.pages[place];
                self.shelf.insert(claim, cursor, rules);
            }
            Step::NoticeArrives(place, entries) => {
                self.shelf.apply(&self.sent.notices[place].with_last(entries), rules)
            }
            Step::OtherPageArrives { term, sequence } => {
                self.shelf.insert_other(Cursor { term, sequence }, rules)
            }
            Step::Evict => self.shelf.evict(),
            _ => unreachable!("the home does nothing after the turn"),
        }
        World::Receiving(self)
    }
}

impl World {
    fn receiver(&self) -> Option<&Receiver> {
        if let World::Receiving(receiver) = self { Some(receiver) } else { None }
    }
}

impl Model for Scope {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        let cluster = Cluster::new([Tenure::FROM_THE_START], self.budget, self.rules);
        vec![World::Sending(Sender {
            cluster,
            writes: Writes::new(),
            other_changes: 0,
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
            World::Sending(sender) => sender.take(step, self),
            World::Receiving(receiver) => Some(receiver.take(step, self.rules)),
        }
    }

    fn properties(&self) -> Vec<Property<Scope>> {
        vec![
            Property::always(CACHE_IS_TRUE, |_, world: &World| {
                world.receiver().is_none_or(|it| it.shelf.claims().all(|claim| it.truth.bears_out(claim)))
            }),
            Property::sometimes("a notice extends a page", |_, world: &World| {
                world.receiver().is_some_and(|it| it.shelf.is_extended())
            }),
            Property::sometimes("a written page is cached", |_, world: &World| {
                world.receiver().is_some_and(|it| it.shelf.claims().any(|claim| claim.value.is_some()))
            }),
        ]
    }
}
