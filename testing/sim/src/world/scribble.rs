//! What a try of the [load](crate::load) did and saw, for the oracle to judge.

use holdfast_client::Failure;
use holdfast_wire::ids::TryId;
use holdfast_wire::space::{Extent, PageNo};

use crate::Micros;

/// Between the checker's workload and the slabs.
const FIRST_PAGE: u64 = 1 << 15;
const STRIDE_PAGES: u64 = 7;

pub enum Stroke {
    Saw(Extent, Vec<u8>),
    Wrote(Extent, Vec<u8>),
    Added(Extent, i64),
    Zeroed(std::ops::Range<PageNo>),
}

pub struct Scribble {
    pub strokes: Vec<Stroke>,
    /// Set if it changed something and called commit.
    pub id: Option<TryId>,
    pub began: Micros,
    pub ended: Micros,
    pub result: Result<(), Failure>,
}

impl Scribble {
    pub const PAGES: u64 = 9;

    pub fn page(nth: u64) -> PageNo {
        FIRST_PAGE + nth * STRIDE_PAGES
    }

    pub fn pages() -> impl Iterator<Item = PageNo> {
        (0..Scribble::PAGES).map(Scribble::page)
    }
}
