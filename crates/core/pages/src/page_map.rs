//! A map by page whose entries can be fetched ahead.
//!
//! The standard map must read its control bytes to learn where an entry lies, and under load those are a cache miss too. Here the
//! place follows from the page's number alone: an entry lies there, or in the first place after it that was free.

use std::num::NonZeroU64;

use holdfast_wire::prefetch::prefetch;
use holdfast_wire::space::PageNo;

/// 2⁶⁴ over the golden ratio, which spreads evenly spaced numbers evenly.
const SPREAD: u64 = 0x9e37_79b9_7f4a_7c15;
/// A roomy map with more entries is as dense as any other.
const MAX_ROOMY_LEN: usize = 1 << 11;
/// A large map with more shrinks. Otherwise one bulk load would spread the few locks of later tries over cold memory.
const MOST_PLACES_PER_ENTRY: usize = 64;

/// At most two thirds of the places are taken.
#[derive(Debug)]
pub struct PageMap<V> {
    places: Vec<Option<(Key, V)>>,
    len: usize,
    is_roomy: bool,
}

/// One more than a page's number, so that a free place needs no tag.
type Key = NonZeroU64;

#[inline]
fn key_of(page: PageNo) -> Key {
    Key::MIN.saturating_add(page)
}

impl<V> Default for PageMap<V> {
    fn default() -> PageMap<V> {
        PageMap { places: Vec::new(), len: 0, is_roomy: false }
    }
}

impl<V> PageMap<V> {
    /// For a few entries that come and go. It is at most a quarter full, so that a search seldom passes what was fetched for it.
    pub fn roomy() -> PageMap<V> {
        PageMap { is_roomy: true, ..PageMap::default() }
    }

    /// How many entries it has.
    pub fn len(&self) -> usize {
        self.len
    }

    /// Whether it has none.
    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    /// Starts to fetch the page's entry, and waits for nothing.
    #[inline]
    pub fn warm(&self, page: PageNo) {
        let first = self.places.as_ptr().wrapping_add(self.first_choice(key_of(page)));
        prefetch(first);
        prefetch(first.wrapping_add(1));
    }

    /// The page's entry.
    #[inline(always)]
    pub fn get(&self, page: PageNo) -> Option<&V> {
        self.places[self.find(key_of(page)).ok()?].as_ref().map(|(_, value)| value)
    }

    /// The page's entry, to be changed.
    #[inline]
    pub fn get_mut(&mut self, page: PageNo) -> Option<&mut V> {
        let at = self.find(key_of(page)).ok()?;
        self.places[at].as_mut().map(|(_, value)| value)
    }

    /// The page's entry, which is made first if it is missing.
    #[inline]
    pub fn entry_or(&mut self, page: PageNo, make: impl FnOnce() -> V) -> &mut V {
        let key = key_of(page);
        let at = self.find(key).unwrap_or_else(|free| {
            self.len += 1;
            if self.least_places() <= self.places.len() { free } else { self.grow_for(key) }
        });
        &mut self.places[at].get_or_insert_with(|| (key, make())).1
    }

    /// Takes the page's entry out.
    #[inline]
    pub fn remove(&mut self, page: PageNo) -> Option<V> {
        self.remove_if(page, |_| true)
    }

    /// The same, if the entry `goes`.
    #[inline]
    pub fn remove_if(&mut self, page: PageNo, goes: impl FnOnce(&V) -> bool) -> Option<V> {
        let mut gap = self.find(key_of(page)).ok()?;
        let (_, value) = self.places[gap].take_if(|(_, value)| goes(value))?;
        self.len -= 1;
        // A search stops at a gap, so each later entry whose search would pass here moves up.
        let mut at = self.after(gap);
        while let Some((key, _)) = self.places[at] {
            if at.wrapping_sub(self.first_choice(key)) >= at.wrapping_sub(gap) {
                self.places.swap(gap, at);
                gap = at;
            }
            at = self.after(at);
        }
        if self.places.len() > MAX_ROOMY_LEN.max(MOST_PLACES_PER_ENTRY * self.len) {
            self.resize();
        }
        Some(value)
    }

    /// In no particular order.
    pub fn iter(&self) -> impl Iterator<Item = (PageNo, &V)> {
        self.places.iter().flatten().map(|(key, value)| (key.get() - 1, value))
    }

    /// In no particular order.
    pub fn into_values(self) -> impl Iterator<Item = V> {
        self.places.into_iter().flatten().map(|(_, value)| value)
    }

    #[inline]
    fn least_places(&self) -> usize {
        if self.is_roomy && self.len <= MAX_ROOMY_LEN {
            4 * self.len
        } else {
            self.len + self.len.div_ceil(2)
        }
    }

    #[inline]
    fn first_choice(&self, key: Key) -> usize {
        ((u128::from(key.get().wrapping_mul(SPREAD)) * self.places.len() as u128) >> u64::BITS) as usize
    }

    #[inline]
    fn after(&self, at: usize) -> usize {
        if at + 1 == self.places.len() { 0 } else { at + 1 }
    }

    /// The key's place, or else the free one at which the search has ended.
    #[inline(always)]
    fn find(&self, key: Key) -> Result<usize, usize> {
        let mut at = self.first_choice(key);
        while let Some(Some((found, _))) = self.places.get(at) {
            if *found == key {
                return Ok(at);
            }
            at = self.after(at);
        }
        Err(at)
    }

    /// Returns a place for the key, which is missing.
    #[cold]
    fn grow_for(&mut self, key: Key) -> usize {
        self.resize();
        let (Ok(at) | Err(at)) = self.find(key);
        at
    }

    #[cold]
    fn resize(&mut self) {
        let places = std::iter::repeat_with(|| None).take(self.least_places() * 3 / 2).collect();
        for entry in std::mem::replace(&mut self.places, places).into_iter().flatten() {
            let (Ok(at) | Err(at)) = self.find(entry.0);
            self.places[at] = Some(entry);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::rngs::SmallRng;
    use rand::seq::IndexedRandom;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn it_answers_as_an_ordered_map_would() {
        for seed in 0..200 {
            let mut rng = SmallRng::seed_from_u64(seed);
            let pages = Vec::from_iter((0..seed / 2).map(|_| rng.random()).chain([0, PageNo::MAX - 1]));
            let (mut map, mut plain) =
                (PageMap { is_roomy: seed % 4 == 0, ..PageMap::default() }, BTreeMap::new());
            for step in 0..2000 {
                let page = *pages.choose(&mut rng).unwrap();
                map.warm(page);
                match rng.random_range(0..5) {
                    0 => assert_eq!(map.remove(page), plain.remove(&page)),
                    1 => assert_eq!(map.get(page), plain.get(&page)),
                    2 => assert_eq!(map.get_mut(page), plain.get_mut(&page)),
                    _ => assert_eq!(map.entry_or(page, || step), plain.entry(page).or_insert(step)),
                }
                assert_eq!(map.len(), plain.len());
            }
            assert_eq!(BTreeMap::from_iter(map.iter().map(|(page, &step)| (page, step))), plain);
        }
    }
}
