//! What a try of the [load](crate::load) did and saw, for the oracle to judge.

use holdfast_client::Failure;
use holdfast_wire::ids::TryId;
use holdfast_wire::space::{Extent, PageNo};

use crate::Micros;

/// Between the checker's workload and the slabs.
const FIRST_PAGE: u64 = 1 << 15;
const STRIDE_PAGES: u64 = 7;

/// One access of a try.
pub enum Stroke {
    /// It read these bytes there.
    Saw(Extent, Vec<u8>),
    /// It wrote these bytes there.
    Wrote(Extent, Vec<u8>),
    /// It added this to the word there.
    Added(Extent, i64),
    /// It zeroed these pages.
    Zeroed(std::ops::Range<PageNo>),
}

impl Stroke {
    /// One for each page of an access.
    pub fn each_page(offset: u64, mut bytes: &[u8], stroke: fn(Extent, Vec<u8>) -> Stroke) -> Vec<Stroke> {
        let extents = Extent::split(offset, bytes.len() as u64);
        let of_extent = |extent: Extent| {
            let here = bytes.split_off(..extent.len.into()).expect("the extents add up to the bytes");
            stroke(extent, here.to_vec())
        };
        extents.map(of_extent).collect()
    }
}

/// What one of the checker's tries saw, which did not commit.
pub struct Glimpse {
    /// The [process](super::Program::cache_owner) that made it.
    pub process: u16,
    /// By the true time, before the try began.
    pub began: Micros,
    /// In the order in which it made them.
    pub strokes: Vec<Stroke>,
}

/// A process has learnt that a try committed: its own, or one that it asked about.
pub struct Told {
    /// The try.
    pub id: TryId,
    /// By the true time.
    pub at: Micros,
}

/// One try on the few pages whose every byte the oracle follows.
pub struct Scribble {
    /// The [process](super::Program::cache_owner) that made it.
    pub process: u16,
    /// In the order in which it made them.
    pub strokes: Vec<Stroke>,
    /// Set if it changed something and called commit.
    pub id: Option<TryId>,
    /// By the true time, before the try began.
    pub began: Micros,
    /// By the true time, after it had ended.
    pub ended: Micros,
    /// What its program was told.
    pub result: Result<(), Failure>,
}

impl Scribble {
    /// How many pages there are to scribble on. With few, tries often meet.
    pub const PAGES: u64 = 9;

    /// One of those pages, counting from 0. They lie apart, in several runs.
    pub fn page(nth: u64) -> PageNo {
        FIRST_PAGE + nth * STRIDE_PAGES
    }

    /// All of them, in order.
    pub fn pages() -> impl Iterator<Item = PageNo> {
        (0..Scribble::PAGES).map(Scribble::page)
    }
}
