//! The simulator's tests, in one program so that the planted bugs can be run past all the others.

mod backups;
mod calls;
mod confused;
mod copies;
mod deposed;
mod disks;
mod doubts;
mod fairness;
mod fences;
mod forced;
mod golden;
mod grey;
mod hung;
mod identity;
mod leaders;
mod lines;
mod members;
mod moves;
mod orders;
#[cfg(debug_assertions)]
mod planted;
mod puppets;
mod receipts;
mod regressions;
mod restores;
mod room;
mod rules;
mod scale;
mod seeds;
mod shipments;
mod stage;
mod steps;
mod timeouts;
mod traps;
mod tries;
mod votes;
