//! One shared memory space across many machines, updated in failure-atomic sections.
//!
//! A process attaches to a cluster as a [`Space`]. It reads and writes inside a [`Section`], whose writes
//! appear all together or not at all. [`Space::run`] retries a section until it has committed exactly once.
//! [`AsyncSection`] is the same thing as futures, for a thread that keeps many sections in flight.

mod addr;
mod async_section;
pub mod backup;
mod bell;
mod chance;
pub mod collections;
mod error;
mod forks;
mod heap;
mod id;
mod lane;
mod options;
mod section;
mod siblings;
mod space;
mod typed;
mod wait;

pub use addr::{Addr, PAGE_BYTES, SPACE_BASE};
pub use async_section::AsyncSection;
pub use bytemuck;
pub use error::{Error, Result};
#[doc(hidden)]
pub use forks::Process;
pub use heap::{Allocation, Foresight};
pub use holdfast_protocol::compute::Footprint;
pub use holdfast_transport::Counters;
pub use id::SectionId;
pub use options::{Direct, Options};
pub use section::Section;
pub use space::Space;
pub use typed::{Plain, Ptr, fingerprint, is_gapless};
pub use wait::block_on;
