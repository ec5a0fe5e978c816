//! Fences and leases: the first try's epoch is fenced at any moment, and the homes hear of it late or never.
//!
//! P4 is judged by what programs see, with no clock: if the fenced try commits, then there is a serial order in which it
//! comes before every try that began after the fence. So such a try sees its write, or the write never happens. The tries
//! are those of [`reads`](crate::reads). Only the first is held to its lease, since refusing the others would hide runs.
//! For the same reason the model leaves out `Lease::since`, by which a new leader of the root shortens leases.
//!
//! That order would still let a program wake up long after its fence, and only then write and commit. So a second property
//! demands that the commit was called before the fence.

use stateright::{Model, Property};

use crate::cluster::{self, At, Budget, Cluster, Rule, Rules, Tenure, Time, TryNo};
use crate::reads::tries::{self, Program, Tries};

/// The property that is P4, as programs can see it.
pub const FENCED_WRITE_COMES_FIRST: &str =
    "a fenced epoch's commit comes before all that begins after the fence";

/// The property that is P4, as the fenced program can see it.
pub const LATE_COMMIT_FAILS: &str = "a commit that is called after the fence fails";

/// The try whose epoch is fenced.
pub const FENCED: TryNo = 0;
const LEASE_STAMPS: u8 = 2;

/// How much one check covers. Every bound multiplies the states that it must visit.
#[derive(Clone, Copy, Debug)]
pub struct Scope {
    /// What each try does, by its number.
    pub tries: &'static [Program],
    /// Only the runs in which the fenced try's prepares arrive after the second try has ended.
    pub prepares_come_last: bool,
    /// Only the prepare for this home waits for the commit's stamp, and all go out under the try's first stamp and lease.
    pub trailing_home: Option<usize>,
    /// Leaves out [`LATE_COMMIT_FAILS`].
    pub judges_only_the_order: bool,
    /// How many elections and other steps of the cluster may happen.
    pub budget: Budget,
    /// Leave one out to see the counterexample that it prevents.
    pub rules: Rules,
}

/// What a leader's node has heard from the root.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Heard {
    is_fenced: bool,
    /// An epoch that is not fenced in this view is not fenced before this time.
    lease: Time,
}

/// When the fenced try's commit was called.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Called {
    NotYet,
    BeforeTheFence,
    AfterTheFence,
}

/// One state of the model.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct World {
    cluster: Cluster<Heard>,
    tries: Tries,
    is_fenced: bool,
    called: Called,
    /// The root has refused the stamp for which one prepare waits.
    lacks_stamp: bool,
    /// The end of the last lease that the root gave before the fence.
    leased_until: Time,
    /// The end of the lease that came with the fenced try's last stamp.
    lease: Time,
    /// A home has accepted the fenced try's prepare by its node's lease, when the try's own had run out.
    was_slow: bool,
}

/// One move from a state to the next. A counterexample is a list of these.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    /// An election, a stamp or the like, as all these models have them.
    Cluster(cluster::Step),
    /// One of the tries goes on.
    Try(tries::Step),
    /// The fenced try's program has read all, and calls its commit.
    CallCommit,
    /// The epoch ends, for whatever reason.
    Fence,
    /// The view with the fence reaches a leader.
    LearnFence(At),
    /// A pulse from before the fence reaches a leader, however late, with a lease that ends then.
    Renew(At, Time),
    /// A lease from after the fence reaches a leader, without the view that goes with it.
    RenewWithoutView(At),
}

impl World {
    fn next_lease(&self) -> Time {
        Time::of_stamp(self.cluster.issued + LEASE_STAMPS)
    }

    /// The lease that comes with a stamp for the fenced try, unless the root refuses that.
    fn grant_lease(&self, rules: Rules) -> Option<Time> {
        let is_refused = self.is_fenced && rules.has(Rule::FencedEpochGetsNoStamp);
        (!is_refused).then(|| self.next_lease())
    }

    /// The stamp comes at once, which lets the most through.
    fn call_commit(&mut self, trails: bool, rules: Rules) -> Option<()> {
        self.called = if self.is_fenced { Called::AfterTheFence } else { Called::BeforeTheFence };
        if trails {
            self.lacks_stamp = rules.has(Rule::CommitWaitsForANewStamp) && self.grant_lease(rules).is_none();
        } else if rules.has(Rule::CommitWaitsForANewStamp) {
            self.tries.restamp(FENCED, self.cluster.issue());
            self.lease = self.grant_lease(rules)?;
        }
        Some(())
    }

    fn take_try(&mut self, step: tries::Step, rules: Rules) -> Option<()> {
        self.tries.take(step, &mut self.cluster, rules)?;
        match step {
            tries::Step::Begin(FENCED) => self.lease = self.grant_lease(rules)?,
            tries::Step::Prepare(FENCED, ..) if self.called == Called::NotYet => return None,
            tries::Step::Prepare(FENCED, at, _) => {
                let leader = self.cluster.leader(at);
                let proposal = leader.clock.next()?;
                let is_leased = proposal < self.lease || proposal < leader.extra.lease;
                if (leader.extra.is_fenced && rules.has(Rule::HomeRefusesAFencedEpoch))
                    || (!is_leased && rules.has(Rule::ProposalIsWithinALease))
                {
                    return None;
                }
                self.was_slow |= proposal >= self.lease;
            }
            _ => {}
        }
        Some(())
    }

    fn fence(&mut self, rules: Rules) {
        self.is_fenced = true;
        self.tries.fence(FENCED);
        self.leased_until = self.next_lease();
        if rules.has(Rule::FenceLeapsPastTheLeases) {
            // The next stamp may be this very one, if it is granted in the same round.
            self.cluster.issued = self.leased_until.stamp_count() - 1;
        }
    }

    /// The leader gets the root's present view and lease.
    fn hear_root(&mut self, at: At) {
        self.cluster.leader_mut(at).extra = Heard { is_fenced: self.is_fenced, lease: self.next_lease() };
    }
}

impl Model for Scope {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        let tries = Tries::new(self.tries);
        let cluster = Cluster::new(vec![Tenure::FROM_THE_START; tries.pages()], self.budget, self.rules);
        vec![World {
            cluster,
            tries,
            is_fenced: false,
            called: Called::NotYet,
            lacks_stamp: false,
            leased_until: Time::ZERO,
            lease: Time::ZERO,
            was_slow: false,
        }]
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        world.cluster.steps(self.rules, |step| steps.push(Step::Cluster(step)));
        world.tries.steps(&world.cluster, |step| steps.push(Step::Try(step)));
        steps.extend((!world.is_fenced).then_some(Step::Fence));
        if world.called == Called::NotYet && world.tries.has_read_all(FENCED) {
            steps.push(Step::CallCommit);
        }
        // Views and leases matter only to a leader that may yet log the fenced try's yes.
        for at in world.tries.unprepared(FENCED).map(|page| world.cluster.current(page)) {
            let heard = world.cluster.leader(at).extra;
            let last = if world.is_fenced { world.leased_until } else { world.next_lease() };
            // Of the leases that are on their way, the longest lets the most through.
            steps.extend((heard.lease < last).then_some(Step::Renew(at, last)));
            if world.is_fenced {
                steps.push(Step::LearnFence(at));
                steps.extend(
                    (!self.rules.has(Rule::LeaseIsTakenOnlyWithItsView))
                        .then_some(Step::RenewWithoutView(at)),
                );
            }
        }
    }

    fn next_state(&self, world: &World, step: Step) -> Option<World> {
        let mut world = world.clone();
        match step {
            Step::Cluster(step) => {
                world.cluster.take(step, self.rules)?;
                if let cluster::Step::Elect { home, .. } = step {
                    world.hear_root(world.cluster.current(home));
                }
            }
            Step::Try(tries::Step::Prepare(FENCED, ..))
                if self.prepares_come_last && !world.tries.has_ended(1) =>
            {
                return None;
            }
            Step::Try(tries::Step::Prepare(FENCED, at, _))
                if world.lacks_stamp && self.trailing_home == Some(at.home) =>
            {
                return None;
            }
            Step::Try(step) => world.take_try(step, self.rules)?,
            Step::CallCommit => world.call_commit(self.trailing_home.is_some(), self.rules)?,
            Step::Fence => world.fence(self.rules),
            Step::LearnFence(at) => world.hear_root(at),
            Step::Renew(at, lease) => world.cluster.leader_mut(at).extra.lease = lease,
            Step::RenewWithoutView(at) => world.cluster.leader_mut(at).extra.lease = world.next_lease(),
        }
        world.cluster.update_the_deposed();
        // What no longer matters would only tell states apart.
        for at in world.cluster.leaders().collect::<Vec<_>>() {
            if world.cluster.is_deposed(at) || world.tries.unprepared(FENCED).all(|page| page != at.home) {
                world.cluster.leader_mut(at).extra = Heard::default();
            }
        }
        Some(world)
    }

    fn properties(&self) -> Vec<Property<Scope>> {
        vec![
            Property::always(FENCED_WRITE_COMES_FIRST, |_, world: &World| world.tries.have_one_order()),
            Property::always(LATE_COMMIT_FAILS, |scope: &Scope, world: &World| {
                scope.judges_only_the_order
                    || world.called != Called::AfterTheFence
                    || !world.tries.has_committed(FENCED)
            }),
            Property::sometimes("all tries commit", |_, world: &World| {
                world.is_fenced && world.tries.have_all_committed()
            }),
            Property::sometimes(
                "a slow prepare commits by the node's lease",
                |scope: &Scope, world: &World| {
                    !scope.budget.pulses || (world.was_slow && world.tries.has_committed(FENCED))
                },
            ),
        ]
    }
}
