//! Models of Holdfast's protocol, each small enough for every state to be visited.
//!
//! Each model is a module with a `Scope`, which bounds it and is given to [`check`]. The rules on which safety rests can be
//! left out one by one, and the tests demand a counterexample for each: a model that could not fail would show nothing.

pub mod commit;

mod verdict;

pub use self::verdict::{Counterexample, Verdict, check};
