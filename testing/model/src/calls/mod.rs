//! Calls: that each takes effect [`once`], and that every run of a procedure has one [`view`].

pub mod once;
pub mod view;
