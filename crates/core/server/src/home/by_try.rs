//! A map by try, for records that come and go within milliseconds.
//!
//! A record never moves while the map is busy, and a new one takes the place of one that has just gone, which is still in the
//! processor's cache. A coordinator numbers its tries in order, and the index goes by that number. So the tries that are under way
//! share a few cache lines of it, where a hash would give each its own.

use std::ops::Index;

use holdfast_wire::ids::TryKey;
use holdfast_wire::prefetch::prefetch_to_write;
use holdfast_wire::space::LINE_BYTES;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// A walk visits the free places too. So the records are packed once there are this many of those, and [`FREE_PER_RECORD`] for each.
const LEAST_FREE_TO_PACK: usize = 1 << 10;
const FREE_PER_RECORD: usize = 8;
/// So that few tries find their cell of the index taken.
const CELLS_PER_PLACE: usize = 8;
/// Keeps the tries of neighbouring epochs apart, in an index of any size.
const CELLS_PER_EPOCH: u64 = 0x9e37_79b9;
const NO_PLACE: u32 = u32::MAX;

type Place<T> = Option<(TryKey, T)>;

#[derive(Debug)]
pub struct ByTry<T> {
    places: Vec<Place<T>>,
    index: Cells,
    free: Vec<u32>,
}

/// The places that are taken.
#[derive(Debug, Default)]
struct Cells {
    /// None, or a power of two.
    cells: Vec<u32>,
    /// Those whose cell was taken when they came.
    displaced: FxHashMap<TryKey, u32>,
}

impl Cells {
    #[inline(always)]
    fn cell_of(&self, key: &TryKey) -> usize {
        key.order.wrapping_add(key.epoch.wrapping_mul(CELLS_PER_EPOCH)) as usize
            & self.cells.len().wrapping_sub(1)
    }

    #[inline(always)]
    fn likely_place(&self, key: &TryKey) -> usize {
        *self.cells.get(self.cell_of(key)).unwrap_or(&NO_PLACE) as usize
    }

    #[inline(never)]
    fn displaced_place(&self, key: &TryKey) -> Option<usize> {
        self.displaced.get(key).map(|&at| at as usize)
    }

    #[inline]
    fn add(&mut self, key: &TryKey, at: u32) {
        let cell = self.cell_of(key);
        match self.cells[cell] {
            NO_PLACE => self.cells[cell] = at,
            _ => _ = self.displaced.insert(*key, at),
        }
    }

    #[inline]
    fn remove(&mut self, key: &TryKey, at: u32) {
        let cell = self.cell_of(key);
        if self.cells[cell] == at {
            self.cells[cell] = NO_PLACE;
        } else {
            self.displaced.remove(key).expect("every record is in the index");
        }
    }
}

impl<T> Default for ByTry<T> {
    fn default() -> ByTry<T> {
        ByTry { places: Vec::new(), index: Cells::default(), free: Vec::new() }
    }
}

impl<T> ByTry<T> {
    pub fn len(&self) -> usize {
        self.places.len() - self.free.len()
    }

    #[inline(always)]
    fn find(&self, key: &TryKey) -> Option<usize> {
        let at = self.index.likely_place(key);
        match self.places.get(at) {
            Some(Some((found, _))) if found == key => Some(at),
            _ if self.index.displaced.is_empty() => None,
            _ => self.index.displaced_place(key),
        }
    }

    #[inline]
    pub fn get(&self, key: &TryKey) -> Option<&T> {
        self.places[self.find(key)?].as_ref().map(|(_, record)| record)
    }

    #[inline]
    pub fn get_mut(&mut self, key: &TryKey) -> Option<&mut T> {
        let at = self.find(key)?;
        self.places[at].as_mut().map(|(_, record)| record)
    }

    pub fn contains_key(&self, key: &TryKey) -> bool {
        self.find(key).is_some()
    }

    /// The place that is most likely the try's. It is found without a look at any record, and so without waiting for one.
    #[inline]
    pub fn likely_place(&self, key: &TryKey) -> Option<&Place<T>> {
        self.places.get(self.index.likely_place(key))
    }

    /// Replaces any record that the try has.
    #[inline(always)]
    pub fn insert(&mut self, key: TryKey, record: T) -> &mut T {
        &mut self.place_for(&key).insert((key, record)).1
    }

    /// The caller must fill it.
    fn place_for(&mut self, key: &TryKey) -> &mut Place<T> {
        if let Some(at) = self.find(key) {
            return &mut self.places[at];
        }
        let at = self.free.pop().unwrap_or_else(|| self.add_place());
        self.index.add(key, at);
        if let Some(&next) = self.free.last() {
            prefetch_to_write(
                self.places.as_ptr().wrapping_add(next as usize).cast(),
                size_of::<Place<T>>() + LINE_BYTES - 1,
            );
        }
        &mut self.places[at as usize]
    }

    #[cold]
    fn add_place(&mut self) -> u32 {
        self.places.push(None);
        let cells = (self.places.len() * CELLS_PER_PLACE).next_power_of_two();
        if self.index.cells.len() < cells {
            self.index = Cells { cells: vec![NO_PLACE; cells], ..Cells::default() };
            for (at, place) in (0..).zip(&self.places) {
                place.iter().for_each(|(key, _)| self.index.add(key, at));
            }
        }
        self.places.len() as u32 - 1
    }

    pub fn remove(&mut self, key: &TryKey) {
        let Some(at) = self.find(key) else { return };
        self.index.remove(key, at as u32);
        self.places[at] = None;
        self.free.push(at as u32);
        if self.free.len() >= LEAST_FREE_TO_PACK.max(FREE_PER_RECORD * self.len()) {
            self.pack();
        }
    }

    #[cold]
    fn pack(&mut self) {
        *self = std::mem::take(&mut self.places).into_iter().flatten().collect();
    }

    /// In no particular order.
    pub fn iter(&self) -> impl Iterator<Item = (&TryKey, &T)> {
        self.places.iter().flatten().take(self.len()).map(|(key, record)| (key, record))
    }

    #[cfg(test)]
    pub fn keys(&self) -> impl Iterator<Item = &TryKey> {
        self.iter().map(|(key, _)| key)
    }

    pub fn values(&self) -> impl Iterator<Item = &T> {
        self.iter().map(|(_, record)| record)
    }

    pub fn values_mut(&mut self) -> impl Iterator<Item = &mut T> {
        let len = self.len();
        self.places.iter_mut().flatten().take(len).map(|(_, record)| record)
    }
}

impl<T> Index<&TryKey> for ByTry<T> {
    type Output = T;

    fn index(&self, key: &TryKey) -> &T {
        self.get(key).expect("the try has a record")
    }
}

impl<T> FromIterator<(TryKey, T)> for ByTry<T> {
    fn from_iter<I: IntoIterator<Item = (TryKey, T)>>(records: I) -> ByTry<T> {
        let mut map = ByTry::default();
        for (key, record) in records {
            map.insert(key, record);
        }
        map
    }
}

/// Postcard encodes a list of pairs just as it does a map.
impl<T: Serialize> Serialize for ByTry<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        Vec::from_iter(self.iter()).serialize(serializer)
    }
}

impl<'de, T: Deserialize<'de>> Deserialize<'de> for ByTry<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<ByTry<T>, D::Error> {
        Vec::<(TryKey, T)>::deserialize(deserializer).map(ByTry::from_iter)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use holdfast_wire::message::{decode, encode};
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn it_answers_and_is_stored_as_an_ordered_map_and_shrinks_after_a_crowd() {
        let rng = &mut SmallRng::seed_from_u64(1);
        let (mut map, mut plain) = (ByTry::default(), BTreeMap::new());
        for share_of_inserts in [0.9, 0.01, 0.5, 0.0] {
            for step in 0..20_000u32 {
                let key = TryKey { epoch: 1, order: rng.random_range(0..1000), tag: rng.random_range(0..3) };
                assert_eq!(map.get_mut(&key), plain.get_mut(&key));
                if rng.random_bool(share_of_inserts) {
                    map.insert(key, step);
                    plain.insert(key, step);
                } else {
                    map.remove(&key);
                    plain.remove(&key);
                }
                assert_eq!((map.get(&key), map.len()), (plain.get(&key), plain.len()));
            }
            let mut stored = Vec::new();
            encode(&map, &mut stored);
            assert_eq!(decode::<BTreeMap<TryKey, u32>>(&stored).unwrap().0, plain);
            assert!(decode::<ByTry<u32>>(&stored).unwrap().0.iter().eq(map.iter()));
        }
        assert!(map.places.len() < 2 * LEAST_FREE_TO_PACK);
    }
}
