//! Each model holds in every state of its scopes, and fails without any one of its rules.

mod commit;

use std::fmt::Debug;
use std::hash::Hash;
use std::time::Instant;

use holdfast_model::{Counterexample, check};
use stateright::Model;

/// Demands that every property holds, and that all that should be possible is seen.
fn holds<M>(scope: M, threads: usize)
where
    M: Model + Clone + Debug + Send + Sync + 'static,
    M::State: Clone + Hash + PartialEq + Send + Sync,
    M::Action: Clone + Debug + PartialEq,
{
    let began = Instant::now();
    let verdict = check(scope.clone(), threads);
    println!("{} states in {:.0?}: {scope:?}", verdict.states, began.elapsed());
    assert!(verdict.counterexample.is_none() && verdict.never_seen.is_empty(), "{scope:?}: {verdict:?}");
}

/// Demands a counterexample, and returns a shortest one.
fn fails<M>(scope: M) -> Counterexample<M::Action>
where
    M: Model + Clone + Debug + Send + Sync + 'static,
    M::State: Clone + Hash + PartialEq + Send + Sync,
    M::Action: Clone + Debug + PartialEq,
{
    let verdict = check(scope.clone(), 1);
    let found = verdict.counterexample.unwrap_or_else(|| panic!("nothing fails in {scope:?}"));
    println!("{scope:?}\n  after {} states: {found:?}", verdict.states);
    found
}
