//! Running a model, and what comes of it.

use std::hash::Hash;

use stateright::{Checker, Expectation, HasDiscoveries, Model};

/// What a check found.
#[derive(Debug)]
pub struct Verdict<Step> {
    /// How many states were visited.
    pub states: usize,
    /// None if every property held in all of them.
    pub counterexample: Option<Counterexample<Step>>,
    /// Things that should be possible and were never seen: if there are any, the model is too tame.
    pub never_seen: Vec<&'static str>,
}

/// A property that fails, and the steps that lead there.
#[derive(Debug)]
pub struct Counterexample<Step> {
    /// The name of the property, which is one of its model's constants.
    pub property: &'static str,
    /// From an initial state to one in which it fails.
    pub steps: Vec<Step>,
}

/// Visits every state, or stops at the first counterexample. With one thread that is a shortest one, and the same each time.
pub fn check<M>(model: M, threads: usize) -> Verdict<M::Action>
where
    M: Model + Send + Sync + 'static,
    M::State: Clone + Hash + PartialEq + Send + Sync,
    M::Action: Clone + PartialEq,
{
    Verdict::of(&model.checker().threads(threads).finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join())
}

impl<Step: Clone + PartialEq> Verdict<Step> {
    /// What a checker that has finished found.
    pub(crate) fn of<M>(checker: &impl Checker<M>) -> Verdict<Step>
    where
        M: Model<Action = Step>,
        M::State: Clone + Hash + PartialEq,
    {
        let mut verdict =
            Verdict { states: checker.unique_state_count(), counterexample: None, never_seen: Vec::new() };
        for property in checker.model().properties() {
            match (property.expectation, checker.discovery(property.name)) {
                (Expectation::Sometimes, None) => verdict.never_seen.push(property.name),
                (Expectation::Always, Some(path)) if verdict.counterexample.is_none() => {
                    let steps = path.into_actions();
                    verdict.counterexample = Some(Counterexample { property: property.name, steps });
                }
                _ => {}
            }
        }
        verdict
    }
}
