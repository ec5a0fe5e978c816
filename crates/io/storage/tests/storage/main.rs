//! Storage against a model of what it was given, on the disk in memory and on a real one.

mod crashes;
mod damage;
mod directory;
mod ends;
mod harness;
mod histories;
mod moments;
mod room;
mod salvage;
