//! Where in the [store](super::store) each line lies.
//!
//! An executor mostly waits for memory. A general hash map costs two misses of the processor's cache for each look-up, one after
//! the other, and neither can be asked for ahead. Here a line's number and place share one word, found by linear probing.

use holdfast_wire::prefetch::prefetch;
use holdfast_wire::space::{LINE_BYTES, OFFSET_LIMIT};

use super::store::LineNo;

const PLACE_BITS: u32 = (OFFSET_LIMIT / LINE_BYTES as u64).leading_zeros();
pub const MAX_PLACES: usize = 1 << PLACE_BITS;
/// At most half of the slots are taken, and on average a third.
pub const INDEX_BYTES_PER_LINE: usize = 3 * size_of::<Slot>();
/// So many neighbouring lines start from neighbouring slots, and an object costs one miss.
const LINES_PER_GROUP: u64 = 4;
const MIN_SLOTS: usize = 64;

/// One more than a line's number, and then its place.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Slot(u64);

impl Slot {
    const EMPTY: Slot = Slot(0);

    fn new(number: LineNo, place: usize) -> Slot {
        assert!(
            number < OFFSET_LIMIT / LINE_BYTES as u64 && place < MAX_PLACES,
            "a slot has no room for this"
        );
        Slot((number + 1) << PLACE_BITS | place as u64)
    }

    fn number(self) -> LineNo {
        (self.0 >> PLACE_BITS).wrapping_sub(1)
    }

    fn place(self) -> Option<usize> {
        (self != Slot::EMPTY).then_some(self.0 as usize % MAX_PLACES)
    }
}

pub struct Index {
    /// A power of two of them, unless there are none. No slot between a line's [first](Index::first_slot) and its own is empty.
    slots: Vec<Slot>,
    len: usize,
    expect_random_access: fn(*const [u8]),
}

impl Default for Index {
    fn default() -> Index {
        Index::new(|_| {})
    }
}

impl Index {
    pub fn new(expect_random_access: fn(*const [u8])) -> Index {
        Index { slots: Vec::new(), len: 0, expect_random_access }
    }

    /// It takes the high bits of the hash, so growing keeps the order, and copies from front to back.
    #[inline]
    fn first_slot(&self, number: LineNo) -> usize {
        let hash = (number / LINES_PER_GROUP).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        // Without this, groups at even distances would crowd together for some distances.
        let hash = (hash ^ hash >> 32).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let group = (u128::from(hash) * self.slots.len() as u128) >> u64::BITS;
        group as usize ^ (number % LINES_PER_GROUP) as usize
    }

    #[inline]
    fn after(&self, slot: usize) -> usize {
        (slot + 1) & (self.slots.len() - 1)
    }

    /// The line's slot, or the empty one that it would get. None if there are no slots.
    #[inline]
    fn find(&self, number: LineNo) -> Option<usize> {
        let mut at = self.first_slot(number);
        while self.slots.get(at).map(|&slot| slot != Slot::EMPTY && slot.number() != number)? {
            at = self.after(at);
        }
        Some(at)
    }

    #[inline]
    pub fn get(&self, number: LineNo) -> Option<usize> {
        self.slots[self.find(number)?].place()
    }

    /// The line is about to be looked up.
    #[inline]
    pub fn prefetch(&self, number: LineNo) {
        prefetch(self.slots.as_ptr().wrapping_add(self.first_slot(number)));
    }

    /// Returns the line's former place.
    pub fn insert(&mut self, number: LineNo, place: usize) -> Option<usize> {
        if self.len * 2 >= self.slots.len() {
            self.grow();
        }
        let former = self.put(Slot::new(number, place));
        self.len += usize::from(former.is_none());
        former
    }

    fn put(&mut self, slot: Slot) -> Option<usize> {
        let at = self.find(slot.number()).expect("there are slots");
        std::mem::replace(&mut self.slots[at], slot).place()
    }

    #[cold]
    fn grow(&mut self) {
        let len = (self.slots.len() * 2).max(MIN_SLOTS);
        let mut slots = Vec::with_capacity(len);
        (self.expect_random_access)(memory_of(&slots));
        slots.resize(len, Slot::EMPTY);
        let former = std::mem::replace(&mut self.slots, slots);
        former.into_iter().filter(|&slot| slot != Slot::EMPTY).for_each(|slot| _ = self.put(slot));
    }

    pub fn remove(&mut self, number: LineNo) -> Option<usize> {
        let mut gap = self.find(number)?;
        let place = self.slots[gap].place()?;
        self.len -= 1;
        let mut at = self.after(gap);
        while self.slots[at] != Slot::EMPTY {
            let steps_from = |from: usize| at.wrapping_sub(from) & (self.slots.len() - 1);
            if steps_from(self.first_slot(self.slots[at].number())) >= steps_from(gap) {
                self.slots[gap] = self.slots[at];
                gap = at;
            }
            at = self.after(at);
        }
        self.slots[gap] = Slot::EMPTY;
        Some(place)
    }
}

/// All that the list has reserved.
pub fn memory_of<T>(list: &Vec<T>) -> *const [u8] {
    std::ptr::slice_from_raw_parts(list.as_ptr().cast(), list.capacity() * size_of::<T>())
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};
    use rustc_hash::FxHashMap;

    use super::*;

    #[test]
    fn it_agrees_with_a_general_map() {
        let last = OFFSET_LIMIT / LINE_BYTES as u64 - 1;
        let mut rng = SmallRng::seed_from_u64(1);
        for lines in [20, 60, 5000] {
            let (mut index, mut map) = (Index::default(), FxHashMap::default());
            for _ in 0..50_000 {
                let near_an_end = rng.random_range(0..lines);
                let number = if rng.random() { near_an_end } else { last - near_an_end };
                let place = rng.random_range(0..MAX_PLACES);
                match rng.random_range(0..3) {
                    0 => assert_eq!(index.insert(number, place), map.insert(number, place)),
                    1 => assert_eq!(index.remove(number), map.remove(&number)),
                    _ => assert_eq!(index.get(number), map.get(&number).copied()),
                }
            }
            assert_eq!(index.get(u64::MAX), None);
        }
    }
}
