//! The heap and the named roots: allocation inside sections, with no allocator process and no owner.
//!
//! The books are ordinary shared memory, above the offsets that programs can reach, and are read and written
//! by the try that allocates. So an allocation is undone with its try, survives whatever the data survives,
//! and nothing leaks when a process dies.
//!
//! - [`books`]: where the books lie and what they mean
//! - [`block`]: entering one block, and striking it out
//! - [`allocator`], [`stripe`], [`patch`]: choosing where, from hints that keep tries apart
//! - [`workshop`]: more hints, for an executor, which cannot wait
//! - [`survey`]: searching and walking the whole space
//! - [`checks`]: whether writes stay within their blocks
//! - [`gauge`]: how much is allocated
//! - [`roots`]: names for the ways into the data
//! - [`transcript`], [`scribe`]: reading the books for a backup, and writing them for a restore
//!
//! `space/heap.rs` offers all of that as methods of sections.

pub(crate) mod allocator;
pub(crate) mod block;
pub(crate) mod books;
pub(crate) mod checks;
pub(crate) mod gauge;
pub(crate) mod memory;
pub(crate) mod patch;
pub(crate) mod roots;
mod scribe;
mod stripe;
pub(crate) mod survey;
#[cfg(test)]
mod tests;
mod transcript;
mod workshop;

pub(crate) use roots::RootValue;
pub(crate) use scribe::Scribe;
pub(crate) use transcript::{Merger, Paper, Roots, Sheets, Transcript};
