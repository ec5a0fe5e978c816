//! The simulator's tests, in one program so that the planted bugs can be run past all the others.

mod regressions;
mod seeds;
mod stage;
mod traps;
