//! The encoding of a [`View`], which lets it gain fields although the root's checkpoints and log hold it.
//!
//! Disk formats 19 and 20 have the version, and then the fields that are not marked `#[serde(skip)]`. A view in which any of the
//! others is set begins with [`HAS_ADDITIONS`] and a list of those. So equal views have equal bytes, whichever release encodes them,
//! and replicas can compare their hashes.

use std::fmt;

use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::View;
use super::size::Size;
use crate::identity::TimelineId;
use crate::ids::Epoch;
use crate::levels::InForce;

/// No version is so high.
const HAS_ADDITIONS: u64 = u64::MAX;

/// Stored by position, so a new one goes at the end.
#[derive(Serialize, Deserialize)]
enum Addition {
    Level(InForce),
    ClosedAt(Epoch),
    LastEarlyReader(Epoch),
    Timeline(TimelineId),
    Size(Size),
}

impl View {
    /// Each is left out while it has its default value.
    fn additions(&self) -> Vec<Addition> {
        let level = (self.level != InForce::default()).then_some(Addition::Level(self.level));
        let reader =
            (self.last_early_reader > 0).then_some(Addition::LastEarlyReader(self.last_early_reader));
        let timeline = (self.timeline != TimelineId::NONE).then_some(Addition::Timeline(self.timeline));
        let size = (self.size != Size::default()).then(|| Addition::Size(self.size.clone()));
        [level, self.closed_at.map(Addition::ClosedAt), reader, timeline, size]
            .into_iter()
            .flatten()
            .collect()
    }

    fn take_addition(&mut self, addition: Addition) {
        match addition {
            Addition::Level(level) => self.level = level,
            Addition::ClosedAt(epoch) => self.closed_at = Some(epoch),
            Addition::LastEarlyReader(epoch) => self.last_early_reader = epoch,
            Addition::Size(size) => self.size = size,
            Addition::Timeline(timeline) => self.timeline = timeline,
        }
    }
}

/// The fields that the derived code knows.
struct Derived<V>(V);

impl Serialize for Derived<&View> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        View::serialize(self.0, serializer)
    }
}

impl<'de> Deserialize<'de> for Derived<View> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        View::deserialize(deserializer).map(Derived)
    }
}

impl Serialize for View {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match &self.additions()[..] {
            [] => (self.version, Derived(self)).serialize(serializer),
            additions => (HAS_ADDITIONS, additions, self.version, Derived(self)).serialize(serializer),
        }
    }
}

impl<'de> Deserialize<'de> for View {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<View, D::Error> {
        deserializer.deserialize_tuple(4, Parts)
    }
}

struct Parts;

impl<'de> Visitor<'de> for Parts {
    type Value = View;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a view")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut parts: A) -> Result<View, A::Error> {
        let (additions, version): (Vec<Addition>, u64) = match next(&mut parts)? {
            HAS_ADDITIONS => (next(&mut parts)?, next(&mut parts)?),
            version => (Vec::new(), version),
        };
        let Derived::<View>(mut view) = next(&mut parts)?;
        view.version = version;
        additions.into_iter().for_each(|addition| view.take_addition(addition));
        Ok(view)
    }
}

fn next<'de, T: Deserialize<'de>, A: SeqAccess<'de>>(parts: &mut A) -> Result<T, A::Error> {
    parts.next_element()?.ok_or_else(|| A::Error::custom("a view is cut short"))
}
