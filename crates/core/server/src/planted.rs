//! What the simulator needs from within a home. The planted bugs themselves are listed in [`holdfast_planted`].

use std::cell::RefCell;

use holdfast_wire::ids::TryKey;
use holdfast_wire::ops::{Op, Ops, OpsBuilder};
use holdfast_wire::time::Time;

type Commits = Vec<(TryKey, Time)>;
thread_local!(static COMMITS: RefCell<Option<Commits>> = const { RefCell::new(None) });

/// A sole participant tells nobody its decision, so the simulator's oracle has to hear of it from within.
pub(crate) fn note_commit(key: TryKey, time: Time) {
    if cfg!(debug_assertions) {
        COMMITS.with_borrow_mut(|commits| commits.iter_mut().for_each(|commits| commits.push((key, time))));
    }
}

/// The commits that this thread's replicas have enacted since the last call. None are kept before the first.
pub fn take_commits() -> Commits {
    COMMITS.replace(Some(Vec::new())).unwrap_or_default()
}

/// For [`ReadLocksLostOnFailover`](holdfast_planted::Bug::ReadLocksLostOnFailover).
pub(crate) fn without_reads(ops: &Ops) -> Ops {
    let mut kept = OpsBuilder::default();
    ops.iter().filter(|op| !matches!(op, Op::Read(_))).for_each(|op| kept.push(op));
    kept.finish()
}
