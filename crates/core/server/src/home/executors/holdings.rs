//! The lines that one executor has of a home.

use std::ops::Range;

use holdfast_wire::space::{LineMask, Lines, PageNo};
use rustc_hash::FxHashMap;

use crate::home::pages::keys_in;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Holding {
    /// The executor may have these lines, so it must hear of any foreign write. Safety rests on this.
    pub watched: LineMask,
    /// Other sections wait for these. That is only advice.
    pub held: LineMask,
    /// Those among the held ones for which somebody waits.
    pub recalled: LineMask,
}

#[derive(Debug, Default)]
pub struct Holdings(FxHashMap<PageNo, Holding>);

impl Holdings {
    pub fn page_count(&self) -> usize {
        self.0.len()
    }

    #[inline]
    pub fn of(&self, page: PageNo) -> Holding {
        self.0.get(&page).copied().unwrap_or_default()
    }

    pub fn pages(&self) -> impl Iterator<Item = PageNo> {
        self.0.keys().copied()
    }

    pub fn pages_in(&self, range: Range<PageNo>) -> Vec<PageNo> {
        keys_in(&self.0, range)
    }

    pub fn hold(&mut self, lines: Lines) {
        self.0.entry(lines.page).or_default().held |= lines.mask;
    }

    pub fn hold_and_watch(&mut self, lines: Lines) {
        let holding = self.0.entry(lines.page).or_default();
        holding.held |= lines.mask;
        holding.watched |= lines.mask;
    }

    /// Returns the lines that are recalled for the first time.
    pub fn recall(&mut self, lines: Lines) -> LineMask {
        let Some(holding) = self.0.get_mut(&lines.page) else { return 0 };
        let fresh = lines.mask & holding.held & !holding.recalled;
        holding.recalled |= fresh;
        fresh
    }

    /// Ends the holds, and returns what the lines were before.
    pub fn share(&mut self, lines: Lines) -> Holding {
        self.clear(lines, 0)
    }

    /// Forgets the lines, and returns what they were before.
    pub fn remove(&mut self, lines: Lines) -> Holding {
        self.clear(lines, lines.mask)
    }

    fn clear(&mut self, Lines { page, mask }: Lines, unwatched: LineMask) -> Holding {
        let Some(holding) = self.0.get_mut(&page) else { return Holding::default() };
        let before = Holding {
            watched: holding.watched & mask,
            held: holding.held & mask,
            recalled: holding.recalled & mask,
        };
        holding.watched &= !unwatched;
        holding.held &= !mask;
        holding.recalled &= !mask;
        if *holding == Holding::default() {
            self.0.remove(&page);
        }
        before
    }
}
