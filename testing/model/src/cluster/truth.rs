//! What a page really held, which nobody in the system can see, and what was said about it.

use smallvec::{SmallVec, smallvec};

use super::{Span, Time, TryNo};

/// A page's content, named for the try that wrote it. None is what it holds at first.
pub type Value = Option<TryNo>;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Version {
    pub time: Time,
    pub value: Value,
}

/// A value with the span over which it is said to hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub struct Claim {
    pub value: Value,
    pub span: Span,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Truth {
    /// Every committed write, in the order of time.
    versions: SmallVec<[Version; 4]>,
    /// One for each value, covering all that was ever said of it. A value holds over one stretch of time, so this is true
    /// exactly if each of those was. They are kept because a later commit can make a lie of them.
    claims: SmallVec<[Claim; 4]>,
}

impl Truth {
    pub fn new() -> Truth {
        Truth { versions: smallvec![Version::default()], claims: SmallVec::new() }
    }

    pub fn newest(&self) -> Version {
        *self.versions.last().expect("a page has a first version")
    }

    pub fn commit(&mut self, version: Version) {
        let place = self.versions.partition_point(|older| older.time <= version.time);
        self.versions.insert(place, version);
    }

    pub fn note(&mut self, claim: Claim) {
        match self.claims.binary_search_by_key(&claim.value, |noted| noted.value) {
            Ok(place) => self.claims[place].span = self.claims[place].span.hull(claim.span),
            Err(place) => self.claims.insert(place, claim),
        }
    }

    pub fn bears_out(&self, claim: Claim) -> bool {
        let Some(place) = self.versions.iter().position(|version| version.value == claim.value) else {
            return false;
        };
        let next = self.versions.get(place + 1);
        self.versions[place].time <= claim.span.from && next.is_none_or(|next| claim.span.until < next.time)
    }

    pub fn bears_out_all(&self) -> bool {
        self.claims.iter().all(|&claim| self.bears_out(claim))
    }
}
