//! The pages that one try zeroes. It may free a hundred thousand blocks, so whatever is asked about them is asked once, of all.

use std::ops::Range;

use holdfast_pages::PageMap;
use holdfast_wire::space::PageNo;
use rustc_hash::FxHashMap;

/// A map whose keys are pages.
pub trait ByPage {
    fn count(&self) -> usize;
    fn has(&self, page: PageNo) -> bool;
    fn pages(&self) -> impl Iterator<Item = PageNo>;
}

impl<V> ByPage for FxHashMap<PageNo, V> {
    fn count(&self) -> usize {
        self.len()
    }

    fn has(&self, page: PageNo) -> bool {
        self.contains_key(&page)
    }

    fn pages(&self) -> impl Iterator<Item = PageNo> {
        self.keys().copied()
    }
}

impl<V> ByPage for PageMap<V> {
    fn count(&self) -> usize {
        self.len()
    }

    fn has(&self, page: PageNo) -> bool {
        self.get(page).is_some()
    }

    fn pages(&self) -> impl Iterator<Item = PageNo> {
        self.iter().map(|(page, _)| page)
    }
}

/// Ascending, apart, and none of them empty.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct PageRanges(Vec<Range<PageNo>>);

impl PageRanges {
    pub fn new(mut ranges: Vec<Range<PageNo>>) -> PageRanges {
        ranges.retain(|range| !range.is_empty());
        ranges.sort_unstable_by_key(|range| range.start);
        ranges.dedup_by(|later, earlier| {
            let touches = later.start <= earlier.end;
            if touches {
                earlier.end = earlier.end.max(later.end);
            }
            touches
        });
        PageRanges(ranges)
    }

    pub fn iter(&self) -> impl Iterator<Item = Range<PageNo>> {
        self.0.iter().cloned()
    }

    /// The part of the first range that has any of these pages, from there to its own end.
    pub fn first_in(&self, pages: Range<PageNo>) -> Option<Range<PageNo>> {
        let range = self.0.get(self.0.partition_point(|range| range.end <= pages.start))?;
        (range.start < pages.end).then(|| range.start.max(pages.start)..range.end)
    }

    pub fn contains(&self, page: PageNo) -> bool {
        self.first_in(page..page + 1).is_some()
    }

    /// The first page that is in both.
    pub fn first_shared(&self, other: &PageRanges) -> Option<PageNo> {
        let (fewer, more) = if self.0.len() <= other.0.len() { (self, other) } else { (other, self) };
        fewer.iter().find_map(|range| more.first_in(range)).map(|shared| shared.start)
    }

    /// The keys of `map` that lie in the ranges, in order, found by walking whichever of the two is smaller.
    pub fn keys_of(&self, map: &impl ByPage) -> Vec<PageNo> {
        if self.iter().map(|range| range.end - range.start).sum::<u64>() <= map.count() as u64 {
            return self.iter().flatten().filter(|&page| map.has(page)).collect();
        }
        let mut keys: Vec<PageNo> = map.pages().filter(|&page| self.contains(page)).collect();
        keys.sort_unstable();
        keys
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ranges_are_sorted_and_joined() {
        let ranges = PageRanges::new(vec![20..30, 1..3, 5..5, 22..24, 3..4, 40..41]);
        assert_eq!(Vec::from_iter(ranges.iter()), [1..4, 20..30, 40..41]);
        assert_eq!([0, 1, 4, 29, 30].map(|page| ranges.contains(page)), [false, true, false, true, false]);
        assert_eq!(ranges.first_shared(&PageRanges::new(vec![4..20, 25..50])), Some(25));
        for pages in [28..32, 0..50] {
            let map: FxHashMap<PageNo, ()> = pages.clone().map(|page| (page, ())).collect();
            assert_eq!(ranges.keys_of(&map), Vec::from_iter(pages.filter(|&page| ranges.contains(page))));
        }
    }
}
