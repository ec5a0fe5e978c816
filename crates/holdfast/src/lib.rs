//! One shared memory space across many machines, updated in failure-atomic sections.
//!
//! A process attaches to a cluster as a [`Space`]. It reads and writes inside a [`Section`], whose writes
//! appear all together or not at all. [`Space::run`] retries a section until it has committed exactly once.
//! [`AsyncSection`] is the same thing as futures, for a thread that keeps many sections in flight.

#![deny(missing_docs)]

mod addr;
mod addresses;
pub mod backup;
mod bell;
mod bodies;
mod build_id;
mod callers;
mod chance;
pub mod collections;
mod error;
mod exits;
mod forks;
mod heap;
mod hints;
mod id;
mod lane;
mod lock;
mod lookouts;
mod options;
mod sleepers;
mod space;
mod stack;
mod time_limits;
mod typed;
mod unsure_memory;
mod wait;
mod weak;

pub use bytemuck;

pub use addr::{Addr, MAX_SPACE_BYTES, PAGE_BYTES, SPACE_BASE};
#[doc(hidden)]
pub use addresses::{reserve_addresses, reserved_addresses};
#[doc(hidden)]
pub use bodies::{as_body, is_in_body, run_as_body};
#[doc(hidden)]
pub use error::{Error, Result};
#[doc(hidden)]
pub use exits::{has_been_executor, note_exit, watch_main_thread};
#[doc(hidden)]
pub use forks::Process;
#[doc(hidden)]
pub use heap::gauge::{allocated_bytes, least_refused_bytes};
pub use holdfast_client::{Footprint, Stats};
pub use holdfast_transport::Counters;
#[doc(hidden)]
pub use holdfast_wire::space::LINE_BYTES;
pub use space::{
    Allocation, AsyncSection, Foresight, MAX_CALL_BYTES, Procedure, RawProcedure, Section, check_call_input,
};

pub use id::SectionId;
#[doc(hidden)]
pub use lane::has_started_lane;
pub use options::{ClaimBound, Direct, Options};
#[doc(hidden)]
pub use space::refuse_in_body;
pub use space::{Snapshot, Space};
pub use typed::{Plain, Ptr, RootType, Spare, fingerprint, is_gapless, layout};
pub use wait::block_on;

/// Makes the thread-local variables that sections use. The C library takes from `malloc` for each that has a destructor.
#[doc(hidden)]
pub fn prepare_thread() {
    lane::prepare_thread();
    space::siblings::prepare_thread();
    wait::prepare_thread();
}

/// A page of a snapshot. It never changes.
#[doc(hidden)]
pub type PinnedPage = bytes::Bytes;
#[doc(hidden)]
pub use {holdfast_client::Label, holdfast_wire::troubles::SectionName};
