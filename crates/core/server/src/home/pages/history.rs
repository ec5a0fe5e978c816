//! What a page's record keeps for the home's [versions](crate::home::versions).

use holdfast_wire::space::{Extent, LINE_BYTES};
use holdfast_wire::time::Time;

/// A page's part of the versions. It lies in the page's record.
#[derive(Debug, Default)]
pub struct History {
    /// None while every line has the page's own time.
    pub lines: Option<Box<[Time; 64]>>,
    /// The number of the page's newest undo record, or 0.
    pub last_undo: u64,
}

impl History {
    pub fn has_undos_from(&self, first: u64) -> bool {
        self.last_undo >= first
    }

    /// The time of the extent's first line, if it has one of its own.
    pub fn first_line(&self, extent: Extent) -> Option<&Time> {
        Some(&self.lines.as_ref()?[extent.bytes().start / LINE_BYTES])
    }
}
