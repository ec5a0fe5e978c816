//! Levels, by which neighbouring releases work together. `crates/core/wire/levels.md` has the rules.
//!
//! A *level* is a set of messages and stored records. A release reads and writes a range of them, and the cluster has one in force.
//! Everybody writes at that one, whoever the receiver is, since gateways and logs pass bytes on unread.

use std::fmt;

use serde::{Deserialize, Serialize};

/// The levels that this build speaks.
pub const LEVELS: Levels = match cfg!(feature = "next-level") {
    false => RELEASED,
    true => Levels { oldest: RELEASED.newest, newest: Level(RELEASED.newest.0 + 1) },
};
const RELEASED: Levels = Levels { oldest: Level::THIRD, newest: Level::FOURTH };

/// The release that this build is of, for the operator.
pub const RELEASE: &str = match cfg!(feature = "next-level") {
    false => env!("CARGO_PKG_VERSION"),
    true => concat!(env!("CARGO_PKG_VERSION"), "+next"),
};

/// One set of messages and stored records. The first is encoded as zero, which is what older data that lacks it reads as.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Level(u8);

impl Level {
    /// That of release 0.2.
    pub const FIRST: Level = Level::new(1);
    /// That of release 0.3.
    pub const SECOND: Level = Level::new(2);
    /// That of release 0.4.
    pub const THIRD: Level = Level::new(3);
    /// That of release 0.5.
    pub const FOURTH: Level = Level::new(4);

    /// Levels are numbered from 1.
    pub const fn new(number: u8) -> Level {
        Level(number - 1)
    }

    /// As the operator sees it.
    pub fn number(self) -> u32 {
        u32::from(self.0) + 1
    }
}

impl fmt::Debug for Level {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("Level").field(&self.number()).finish()
    }
}

impl fmt::Display for Level {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "level {}", self.number())
    }
}

/// The cluster's level, as far as some process knows. Both parts only rise, and `written` is never above `required`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct InForce {
    /// Everybody writes at this level.
    pub written: Level,
    /// A process that does not speak this one is refused. It is written too, once every node has noted that on its disk.
    pub required: Level,
}

impl InForce {
    /// What two processes know together.
    #[must_use]
    pub fn join(self, other: InForce) -> InForce {
        InForce { written: self.written.max(other.written), required: self.required.max(other.required) }
    }
}

/// The levels that a release speaks: it reads them all, and can write at each.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Levels {
    /// Stored data of earlier levels opens too, but their messages are not understood.
    pub oldest: Level,
    /// A new cluster begins at this one, unless one of its nodes is older.
    pub newest: Level,
}

impl Levels {
    /// The level that such a release writes at. It is above the cluster's only if the whole cluster was stopped, and skipped a release.
    pub fn written(self, in_force: InForce) -> Level {
        in_force.written.max(self.oldest)
    }

    /// What a node of such a release assumes of a cluster that is yet to be founded. So an older one writes what it can read.
    pub fn before_founding(self) -> InForce {
        InForce { written: self.oldest, required: self.oldest }
    }

    /// Fails if the cluster has left such a release behind.
    pub fn check_required(self, in_force: InForce) -> Result<(), Mismatch> {
        match in_force.required <= self.newest {
            true => Ok(()),
            false => Err(Mismatch::TooOld(self, in_force.required)),
        }
    }

    /// Whether such a release may listen to `writer`.
    pub fn check_reads(self, writer: Levels, in_force: InForce) -> Result<(), Mismatch> {
        self.check_required(in_force)?;
        match writer.written(in_force) {
            written if written < self.oldest => Err(Mismatch::TooNew(self, written)),
            _ => Ok(()),
        }
    }
}

impl fmt::Display for Levels {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.oldest == self.newest {
            true => self.newest.fmt(f),
            false => write!(f, "levels {} to {}", self.oldest.number(), self.newest.number()),
        }
    }
}

/// Why a release cannot take part in a cluster. The text follows the release's name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Mismatch {
    /// An upgrade to this level has been finished.
    #[error("speaks {0}, and the cluster has been upgraded to {1}. Install a later release")]
    TooOld(Levels, Level),
    /// The cluster still writes at this level.
    #[error(
        "speaks {0}, and the cluster is at {1}. Upgrade one release at a time, and end each with `holdfast upgrade --finish`"
    )]
    TooNew(Levels, Level),
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each pair of the first four levels, the lower first.
    fn pairs() -> impl Iterator<Item = (Level, Level)> {
        (1..=4).flat_map(|low| (low..=4).map(move |high| (Level::new(low), Level::new(high))))
    }

    #[test]
    fn two_releases_pass_each_others_checks_exactly_if_both_read_all_that_may_be_written() {
        let releases = || pairs().map(|(oldest, newest)| Levels { oldest, newest });
        for in_force in pairs().map(|(written, required)| InForce { written, required }) {
            for (a, b) in releases().flat_map(|a| releases().map(move |b| (a, b))) {
                let raised = InForce { written: in_force.required, ..in_force };
                let reads = |reader: Levels, writer: Levels| {
                    [in_force, raised]
                        .iter()
                        .all(|&it| (reader.oldest..=reader.newest).contains(&writer.written(it)))
                };
                let passes = a.check_reads(b, in_force).and(b.check_reads(a, in_force)).is_ok();
                assert_eq!(passes, reads(a, b) && reads(b, a), "{a}, {b}, {in_force:?}");
            }
        }
    }
}
