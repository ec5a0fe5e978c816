//! What has held up the sections that programs have named.
//!
//! It travels as a part of an [`Activity`](crate::activity::Activity), so no request carries a name, and a section that meets no
//! trouble is never mentioned. Nothing depends on it.

use std::cmp::Reverse;
use std::fmt::{self, Display};
use std::time::Duration;

use serde::{Deserialize, Serialize};

const MAX_NAME_BYTES: usize = 64;
const MAX_NAMES: usize = 32;

/// What a program calls a section. It may hold any character, so it is displayed in quotes, with escapes.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(from = "String")]
pub struct SectionName(String);

impl SectionName {
    /// Keeps the first 64 bytes.
    pub fn new(name: &str) -> SectionName {
        let fits = |&end: &usize| name.is_char_boundary(end);
        SectionName(name[..(0..=MAX_NAME_BYTES).rfind(fits).unwrap_or(0)].into())
    }

    /// Without quotes or escapes.
    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl From<String> for SectionName {
    fn from(name: String) -> SectionName {
        SectionName::new(&name)
    }
}

impl Display for SectionName {
    fn fmt(&self, to: &mut fmt::Formatter) -> fmt::Result {
        write!(to, "{:?}", self.0)
    }
}

/// What has held up the sections of one name.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Trouble {
    /// Their name.
    pub name: SectionName,
    /// Tries that failed and were followed by another.
    pub retries: u64,
    /// Sections that took a whole beat or more to commit.
    pub slow: u64,
    /// The longest of those.
    pub slowest_ms: u64,
    /// Release 0.3 listed the lines that held them up. [`contention`](crate::contention) has those now.
    lines: Vec<(u64, u64)>,
}

impl Trouble {
    /// Counts a section that was slow.
    pub fn count_slow(&mut self, took: Duration) {
        self.slow += 1;
        self.slowest_ms = self.slowest_ms.max(took.as_millis() as u64);
    }
}

/// The troubles of the names that have had any most lately.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Troubles {
    /// The latest last. At most [`MAX_NAMES`].
    by_name: Vec<Trouble>,
}

impl Troubles {
    /// The record to count into. A new one may push out the name that has been quiet for longest.
    pub fn of(&mut self, name: &SectionName) -> &mut Trouble {
        let trouble = match self.by_name.iter().position(|known| known.name == *name) {
            Some(place) => self.by_name.remove(place),
            None => Trouble { name: name.clone(), ..Trouble::default() },
        };
        if self.by_name.len() >= MAX_NAMES {
            self.by_name.remove(0);
        }
        self.by_name.push(trouble);
        self.by_name.last_mut().expect("it was just pushed")
    }

    /// Merges in another's counts, which may come from a peer.
    pub fn add(&mut self, other: &Troubles) {
        for more in other.by_name.iter().take(MAX_NAMES) {
            let trouble = self.of(&more.name);
            trouble.retries = trouble.retries.saturating_add(more.retries);
            trouble.slow = trouble.slow.saturating_add(more.slow);
            trouble.slowest_ms = trouble.slowest_ms.max(more.slowest_ms);
        }
    }

    /// The slowest first, and then those with the most retries.
    pub fn worst_first(mut self) -> Vec<Trouble> {
        self.by_name.sort_by_key(|trouble| Reverse((trouble.slowest_ms, trouble.retries)));
        self.by_name
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::activity::Tally;

    #[test]
    fn a_name_is_cut_between_characters_and_shown_as_text() {
        assert_eq!(SectionName::new(&"€".repeat(30)).0, "€".repeat(21));
        assert_eq!(SectionName::new("a\n\x1b[2J\"é").to_string(), r#""a\n\u{1b}[2J\"é""#);
        let from_peer = postcard::to_allocvec(&"x".repeat(999)).unwrap();
        assert_eq!(postcard::from_bytes::<SectionName>(&from_peer).unwrap().0.len(), MAX_NAME_BYTES);
    }

    #[test]
    fn a_frequent_name_outlasts_any_number_of_rare_ones() {
        let (tally, mut total) = (Tally::default(), Troubles::default());
        let plan = SectionName::new("plan");
        for nth in 1..=1000 {
            tally.count_trouble(&SectionName::new(&nth.to_string()), |trouble| trouble.retries += 1);
            tally.count_trouble(&plan, |trouble| trouble.retries += 1);
            total.add(&tally.take().troubles);
        }
        let worst = total.worst_first();
        assert_eq!((worst.len(), &worst[0].name, worst[0].retries), (MAX_NAMES, &plan, 1000));
    }
}
