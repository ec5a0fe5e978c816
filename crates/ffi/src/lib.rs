//! `libholdfast.so`: the functions of `include/holdfast.h`, which says what each one does.
//!
//! Each function turns C's arguments into Rust's, calls the `holdfast` library, and turns the result into a
//! status and this thread's last error. A bad argument or a panic is a failure like any other: it fails the
//! try, and never unwinds into C.
//!
//! # Safety
//! Every function asks the same of its caller. A pointer is null or points to what the header says, and a
//! section is used by one thread at a time.
#![allow(clippy::missing_safety_doc)]
#![deny(missing_docs)]

mod calls;
mod cancellation;
mod checks;
mod collections;
mod debugger;
mod exits;
mod handle;
mod heap;
mod lines;
mod ordered_map;
mod pages;
mod place;
#[cfg(all(target_arch = "x86_64", target_env = "gnu"))]
mod plain;
mod queue_calls;
mod races;
mod reserve;
mod section;
mod snapshot;
mod space;
mod status;
mod sync;
mod typed_roots;
