//! A set of one epoch's serials at one witness.

use serde::{Deserialize, Serialize};

/// All serials below a bound, with exceptions. Tries end nearly in order, so there are about as many of those as
/// tries that are open or in doubt, however long ago those began.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Serials {
    below: u64,
    /// Ascending, and all below the bound.
    except: Vec<u64>,
}

impl Serials {
    /// Every serial from 0 up to `bound`, without `bound` itself.
    #[inline]
    pub fn below(bound: u64) -> Serials {
        Serials { below: bound, except: Vec::new() }
    }

    /// Takes time logarithmic in the number of gaps.
    #[inline]
    pub fn contains(&self, serial: u64) -> bool {
        serial < self.below && self.except.binary_search(&serial).is_err()
    }

    /// Whether `other` is a subset.
    pub fn contains_all(&self, other: &Serials) -> bool {
        let gaps_beyond = other.except.len() - other.except.partition_point(|&serial| serial < self.below);
        other.below.saturating_sub(self.below) == gaps_beyond as u64
            && !self.except.iter().any(|&serial| other.contains(serial))
    }

    /// No serial from this one on is in the set.
    #[inline]
    pub fn bound(&self) -> u64 {
        self.below
    }

    /// The serials below the bound that are not in the set, ascending.
    #[inline]
    pub fn gaps(&self) -> &[u64] {
        &self.except
    }

    /// Raises the bound past `serial`, and leaves the set as it is.
    #[inline]
    pub fn extend_to(&mut self, serial: u64) {
        self.except.extend(self.below..=serial);
        self.below = self.below.max(serial + 1);
    }

    /// Adds one serial. Any that it skips become gaps, so a serial far past the bound takes much memory.
    #[inline]
    pub fn insert(&mut self, serial: u64) {
        self.extend_to(serial);
        if let Ok(place) = self.except.binary_search(&serial) {
            self.except.remove(place);
        }
    }

    /// Becomes the union of the two sets.
    #[inline]
    pub fn insert_all(&mut self, other: &Serials) {
        let (shorter, longer) = if self.below < other.below { (&*self, other) } else { (other, &*self) };
        let except = longer.except.iter().copied().filter(|&serial| !shorter.contains(serial)).collect();
        *self = Serials { below: longer.below, except };
    }

    /// For one that came over the network.
    #[inline]
    pub fn is_valid(&self) -> bool {
        self.except.is_sorted_by(|a, b| a < b) && self.except.last().is_none_or(|&last| last < self.below)
    }
}

impl FromIterator<u64> for Serials {
    fn from_iter<I: IntoIterator<Item = u64>>(serials: I) -> Serials {
        let mut set = Serials::default();
        serials.into_iter().for_each(|serial| set.insert(serial));
        set
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_union_of_small_sets_is_right() {
        let set = |bits: u64| (0..5).rev().filter(|serial| bits >> serial & 1 == 1).collect::<Serials>();
        for (a, b) in (0..32).flat_map(|a| (0..32).map(move |b| (a, b))) {
            let mut union = set(a);
            union.extend_to(b % 7);
            union.insert_all(&set(b));
            assert!(union.is_valid());
            assert_eq!(set(b).contains_all(&union), a & !b == 0);
            assert!((0..8).all(|serial| union.contains(serial) == ((a | b) >> serial & 1 == 1)));
        }
    }
}
