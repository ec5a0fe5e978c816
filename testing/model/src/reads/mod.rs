//! Reads, spans and ceilings: a few tries run against homes of one page each, under deposed leaders.
//!
//! Two things must hold. Every span that any leader could give is true, now and after all later commits. And the tries
//! fall in one serial order that respects real time, which is judged by the values that they saw and not by their times.

mod serial;
pub mod tries;

use stateright::{Model, Property};

use self::tries::{Program, Tries};
use crate::cluster::{self, Budget, Cluster, Rules, Tenure};

/// The property that no leader, deposed or not, could vouch for bytes at a time when they were not the
/// page's.
pub const SPANS_ARE_TRUE: &str = "every span is true";
/// The property of strict serializability.
pub const ONE_ORDER: &str = "there is one serial order that respects real time";

/// How much one check covers. Every bound multiplies the states that it must visit.
#[derive(Clone, Copy, Debug)]
pub struct Scope {
    /// What each try does, by its number.
    pub tries: &'static [Program],
    /// How many elections and other steps of the cluster may happen.
    pub budget: Budget,
    /// Leave one out to see the counterexample that it prevents.
    pub rules: Rules,
}

/// One state of the model.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct World {
    cluster: Cluster<()>,
    tries: Tries,
}

/// One move from a state to the next. A counterexample is a list of these.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    /// An election, a stamp or the like, as all these models have them.
    Cluster(cluster::Step),
    /// One of the tries goes on.
    Try(tries::Step),
}

impl Model for Scope {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        let tries = Tries::new(self.tries);
        let tenures = vec![Tenure::FROM_THE_START; tries.pages()];
        vec![World { cluster: Cluster::new(tenures, self.budget, self.rules), tries }]
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        world.cluster.steps(self.rules, |step| steps.push(Step::Cluster(step)));
        world.tries.steps(&world.cluster, |step| steps.push(Step::Try(step)));
    }

    fn next_state(&self, world: &World, step: Step) -> Option<World> {
        let mut world = world.clone();
        match step {
            Step::Cluster(step) => world.cluster.take(step, self.rules)?,
            Step::Try(step) => world.tries.take(step, &mut world.cluster, self.rules)?,
        }
        world.cluster.update_the_deposed();
        world.tries.note_answers(&world.cluster, self.rules);
        Some(world)
    }

    fn properties(&self) -> Vec<Property<Scope>> {
        vec![
            Property::always(SPANS_ARE_TRUE, |_, world: &World| world.tries.spans_are_true()),
            Property::always(ONE_ORDER, |_, world: &World| world.tries.have_one_order()),
            Property::sometimes("all tries commit", |_, world: &World| world.tries.have_all_committed()),
            Property::sometimes("a deposed leader has an old page", |scope: &Scope, world: &World| {
                let is_behind = |at| {
                    let leader = world.cluster.leader(at);
                    !leader.is_locked() && leader.page() != world.tries.truth(at.home).newest()
                };
                scope.budget.elections == 0 || world.cluster.leaders().any(is_behind)
            }),
        ]
    }
}
