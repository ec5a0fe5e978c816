//! The paths that a replica takes seldom. Each wires several of its parts together.

mod bases;
mod forced;
mod halted;
mod leading;
mod recovering;
mod repairing;
