//! What a section that keeps losing tells the scheduler. The answer is advice, and nothing that is read or committed depends on it.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::ids::{Age, HomeId};
use crate::space::{LineMask, PageNo};

/// A section with more pages than this is not scheduled.
pub const MAX_PLANNED_PAGES: usize = 256;

/// Of all plans together. It bounds the scheduler's memory and the time of a review. A section that finds no room starts at once.
pub const MAX_SCHEDULED_PAGES: usize = 1 << 13;

/// The home whose leader is the scheduler, for the lines of all `homes`. The first home's node usually leads the root too, and is the busiest.
pub fn scheduling_home(homes: usize) -> HomeId {
    homes as HomeId - 1
}

/// A section's request for a time to run.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Plan {
    /// Names the section, and orders it among the others.
    pub age: Age,
    /// How long ago its first try began.
    pub waited: Duration,
    /// The scheduler answers no, if it cannot answer yes within this time.
    pub patience: Duration,
    /// What it will probably do on each page.
    pub pages: Vec<(PageNo, LineUses)>,
}

/// What sections do with one page's lines. A line that is overwritten is in both masks, and one that is added to only in `changed`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LineUses {
    /// No other section may change these.
    pub guarded: LineMask,
    /// These are written, or added to.
    pub changed: LineMask,
}

impl LineUses {
    /// Whether two sections that run at the same time would conflict.
    #[inline]
    pub fn clashes_with(self, other: LineUses) -> bool {
        self.guarded & other.changed != 0 || self.changed & other.guarded != 0
    }

    /// Takes in another section's uses.
    #[inline]
    pub fn include(&mut self, other: LineUses) {
        self.guarded |= other.guarded;
        self.changed |= other.changed;
    }
}
