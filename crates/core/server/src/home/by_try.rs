//! A map by try, for records that come and go within milliseconds.
//!
//! A record never moves while the map is busy, and a new one takes the place of one that has just gone, which is still in the
//! processor's cache. The steps of a commit ask for the same try several times in a row, so only the first of them searches.

use std::cell::Cell;
use std::hash::BuildHasher;
use std::ops::Index;

use hashbrown::HashTable;
use hashbrown::hash_table::Entry;
use holdfast_wire::ids::TryKey;
use holdfast_wire::prefetch::prefetch_to_write;
use rustc_hash::FxBuildHasher;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// A walk visits the free places too. So the records are packed once there are this many of those, and [`FREE_PER_RECORD`] for each.
const LEAST_FREE_TO_PACK: usize = 1 << 10;
const FREE_PER_RECORD: usize = 8;
const LISTED: &str = "the index lists only records";

type Place<T> = Option<(TryKey, T)>;

#[derive(Debug)]
pub struct ByTry<T> {
    places: Vec<Place<T>>,
    /// The places that are taken.
    index: HashTable<u32>,
    free: Vec<u32>,
    /// Where the last search ended. Only a guess at where the next will.
    last_found: Cell<u32>,
}

impl<T> Default for ByTry<T> {
    fn default() -> ByTry<T> {
        ByTry { places: Vec::new(), index: HashTable::new(), free: Vec::new(), last_found: Cell::new(0) }
    }
}

#[inline]
fn hash(key: &TryKey) -> u64 {
    FxBuildHasher.hash_one(key)
}

#[inline]
fn key_at<T>(places: &[Place<T>], at: u32) -> Option<&TryKey> {
    places.get(at as usize)?.as_ref().map(|(key, _)| key)
}

impl<T> ByTry<T> {
    pub fn len(&self) -> usize {
        self.index.len()
    }

    #[inline(always)]
    fn find(&self, key: &TryKey) -> Option<usize> {
        let guess = self.last_found.get();
        if key_at(&self.places, guess) == Some(key) { Some(guess as usize) } else { self.search(key) }
    }

    #[inline(never)]
    fn search(&self, key: &TryKey) -> Option<usize> {
        let &at = self.index.find(hash(key), |&at| key_at(&self.places, at) == Some(key))?;
        self.last_found.set(at);
        Some(at as usize)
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
        self.places.get(*self.index.find(hash(key), |_| true)? as usize)
    }

    /// Replaces any record that the try has.
    #[inline(always)]
    pub fn insert(&mut self, key: TryKey, record: T) -> &mut T {
        &mut self.place_for(&key).insert((key, record)).1
    }

    /// The caller must fill it.
    fn place_for(&mut self, key: &TryKey) -> &mut Place<T> {
        let is_its = |&at: &u32| key_at(&self.places, at) == Some(key);
        let at = match self
            .index
            .entry(hash(key), is_its, |&at| hash(key_at(&self.places, at).expect(LISTED)))
        {
            Entry::Occupied(entry) => *entry.get(),
            Entry::Vacant(entry) => *entry.insert(self.free.pop().unwrap_or(self.places.len() as u32)).get(),
        };
        if at as usize == self.places.len() {
            self.places.push(None);
        }
        if let Some(&next) = self.free.last() {
            prefetch_to_write(self.places.as_ptr().wrapping_add(next as usize).cast(), size_of::<Place<T>>());
        }
        self.last_found.set(at);
        &mut self.places[at as usize]
    }

    pub fn remove(&mut self, key: &TryKey) {
        let Some(at) = self.find(key) else { return };
        self.index.find_entry(hash(key), |&other| other as usize == at).expect(LISTED).remove();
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
        self.places.iter_mut().flatten().take(self.index.len()).map(|(_, record)| record)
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
