//! A try's pages, in the order in which it met them.
//!
//! A thread wakes to cold caches, where following a pointer costs more than walking a short list. So the entries lie
//! side by side, and are indexed only once there are many.

use holdfast_wire::prefetch::warm;
use holdfast_wire::space::PageNo;
use rustc_hash::FxHashMap;

use super::recycle;

const MOST_UNINDEXED: usize = 32;

pub struct PageMap<V> {
    entries: Vec<(PageNo, V)>,
    /// Has the [`bit`] of every page, so that most absent ones need no search.
    filter: u64,
    /// Empty, or complete.
    index: FxHashMap<PageNo, u32>,
}

fn bit(page: PageNo) -> u64 {
    1 << (page.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 58)
}

impl<V> Default for PageMap<V> {
    fn default() -> PageMap<V> {
        PageMap { entries: Vec::new(), filter: 0, index: FxHashMap::default() }
    }
}

impl<V> PageMap<V> {
    pub fn len(&self) -> usize {
        self.entries.len()
    }

    #[inline]
    fn find(&self, page: PageNo) -> Option<usize> {
        if self.filter & bit(page) == 0 {
            None
        } else if self.index.is_empty() {
            self.entries.iter().rposition(|entry| entry.0 == page)
        } else {
            self.index.get(&page).map(|&place| place as usize)
        }
    }

    #[inline]
    pub fn get(&self, page: PageNo) -> Option<&V> {
        self.find(page).map(|place| &self.entries[place].1)
    }

    #[inline]
    pub fn get_mut(&mut self, page: PageNo) -> Option<&mut V> {
        self.find(page).map(|place| &mut self.entries[place].1)
    }

    #[inline]
    pub fn get_or_insert_with(&mut self, page: PageNo, new: impl FnOnce() -> V) -> &mut V {
        let place = self.find(page).unwrap_or_else(|| {
            self.entries.push((page, new()));
            self.filter |= bit(page);
            if self.entries.len() > MOST_UNINDEXED {
                let unindexed = self.entries.iter().enumerate().skip(self.index.len());
                self.index.extend(unindexed.map(|(place, entry)| (entry.0, place as u32)));
            }
            self.entries.len() - 1
        });
        &mut self.entries[place].1
    }

    pub fn iter(&self) -> impl Iterator<Item = (PageNo, &V)> {
        self.entries.iter().map(|(page, value)| (*page, value))
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = (PageNo, &mut V)> {
        self.entries.iter_mut().map(|(page, value)| (*page, value))
    }

    /// Its first entries are about to be used, or the place of the first.
    #[inline]
    pub fn warm(&self) {
        warm(&self.entries, 0..self.len().clamp(1, MOST_UNINDEXED));
    }

    /// So many pages are about to be added.
    pub fn expect(&self, pages: usize) {
        warm(&self.entries, self.len()..self.len() + pages);
    }

    /// For entries that own no memory. By the end of a commit they are cold, and dropping each would fetch it.
    pub fn clear_unseen(&mut self) {
        // SAFETY: no entry is left that could be invalid.
        unsafe { self.entries.set_len(0) };
        self.clear();
    }

    pub fn clear(&mut self) {
        recycle(&mut self.entries);
        self.filter = Default::default();
        self.index.clear();
        self.index.shrink_to(self.entries.capacity());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_finds_its_pages_at_every_size() {
        let mut map = PageMap::default();
        for count in [3 * MOST_UNINDEXED as u64, 5] {
            map.clear();
            for last in 0..count {
                *map.get_or_insert_with(last * 7, || 0) += last;
                let found = (0..1000).filter_map(|page| Some((page, *map.get(page)?)));
                assert!(found.eq((0..=last).map(|nth| (nth * 7, nth))));
            }
        }
    }
}
