//! A value that waits in memory for long, and is an answer when it is next looked at.
//!
//! A disk and a link have checksums, but each is made anew from memory, and so vouches for a bit that has flipped there.
//! A [`Kept`] has one of its own while it waits. It is encoded as the bare value.

use std::hash::{Hash, Hasher};

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// A value and its checksum. To use, change or encode one that no longer matches stops the process.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Kept<T> {
    value: T,
    sum: u32,
}

impl<T: Hash> Kept<T> {
    /// Takes the value as right.
    #[inline]
    pub fn new(value: T) -> Kept<T> {
        Kept { sum: sum_of(&value), value }
    }

    /// The value, as it was put in.
    #[inline]
    pub fn get(&self) -> &T {
        assert!(
            sum_of(&self.value) == self.sum,
            "an outcome or a result has changed in memory, so this process stops. No disk is affected. Test this machine's memory"
        );
        &self.value
    }

    /// Without the check, for a look from which no answer is made.
    #[inline]
    pub fn peek(&self) -> &T {
        &self.value
    }

    /// Checks first, or the new checksum would vouch for an old error.
    #[inline]
    pub fn change(&mut self, change: impl FnOnce(&mut T)) {
        self.get();
        change(&mut self.value);
        self.sum = sum_of(&self.value);
    }

    /// For tests that play a failing memory.
    pub fn spoil(&mut self, spoil: impl FnOnce(&mut T)) {
        spoil(&mut self.value);
    }
}

#[inline]
fn sum_of(value: &impl Hash) -> u32 {
    let mut sum = Sum(0);
    value.hash(&mut sum);
    (sum.finish() >> u32::BITS) as u32
}

struct Sum(u64);

impl Hasher for Sum {
    #[inline]
    fn write(&mut self, bytes: &[u8]) {
        self.0 = xxh3_64_with_seed(bytes, self.0);
    }

    #[inline]
    fn write_u64(&mut self, number: u64) {
        const ODD: u64 = 0x9e37_79b9_7f4a_7c15;
        self.0 = (self.0.rotate_left(29) ^ number).wrapping_mul(ODD);
    }

    #[inline]
    fn write_usize(&mut self, number: usize) {
        self.write_u64(number as u64);
    }

    #[inline]
    fn finish(&self) -> u64 {
        self.0
    }
}

impl<T: Hash + Default> Default for Kept<T> {
    fn default() -> Kept<T> {
        Kept::new(T::default())
    }
}

impl<T: Hash + Serialize> Serialize for Kept<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.get().serialize(serializer)
    }
}

impl<'de, T: Hash + Deserialize<'de>> Deserialize<'de> for Kept<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Kept<T>, D::Error> {
        T::deserialize(deserializer).map(Kept::new)
    }
}

#[cfg(test)]
mod tests {
    use std::panic::catch_unwind;

    use super::*;
    use crate::message::{decode, encode};

    #[test]
    fn it_is_encoded_as_its_value() {
        let (mut kept, mut bare) = (Vec::new(), Vec::new());
        encode(&Kept::new([7u64; 8]), &mut kept);
        encode(&[7u64; 8], &mut bare);
        assert_eq!(kept, bare);
        assert_eq!(decode::<Kept<[u64; 8]>>(&bare).unwrap().0.get(), &[7; 8]);
    }

    #[test]
    fn one_that_has_changed_is_neither_used_nor_summed_anew_nor_encoded() {
        let uses: [fn(Kept<u64>); 3] =
            [|it| _ = it.get(), |mut it| it.change(|value| *value += 1), |it| encode(&it, &mut Vec::new())];
        for using in uses {
            let mut kept = Kept::new(6);
            using(kept.clone());
            kept.spoil(|value| *value ^= 1);
            assert!(catch_unwind(|| using(kept)).is_err());
        }
    }
}
