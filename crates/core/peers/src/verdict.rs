//! The one rule by which samples become a verdict.
//!
//! A sample counts against a process if it is far worse than what that one's neighbours manage, and the more the longer it took.
//! Each sample that is not takes a quarter off the count. So a grave trouble is found in three beats, a slight one in eight, and
//! where everybody is late now and then, only one that outlasts the others'.

use std::time::Duration;

/// Sound machines differ by a factor of two or three.
const TIMES_USUAL: u32 = 4;

/// What a node makes of a peer that it hears.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Verdict {
    /// It does about as well as its neighbours.
    #[default]
    Well,
    /// It is given no work, and is told so. If most of its peers say that, it gives up what it has.
    Avoid,
    /// It may be too late even for that, so its work is taken from it.
    Down,
}

/// What a round trip is held against.
#[derive(Clone, Copy, Debug)]
pub struct Standard {
    /// What the neighbours' trips take.
    pub usual: Duration,
    /// A shorter one does no harm.
    pub harmless: Duration,
    /// One that takes this long counts in full, and a shorter one in proportion.
    pub grave: Duration,
    /// So many full ones convict.
    pub trips: usize,
}

impl Standard {
    /// Whether a trip counts at all.
    pub fn is_missed_by(&self, trip: Duration) -> bool {
        trip > self.harmless.max(self.usual * TIMES_USUAL)
    }
}

/// The count against one process.
#[derive(Clone, Copy, Debug, Default)]
pub struct Evidence {
    count: f32,
    convicts: bool,
}

impl Evidence {
    /// Takes one beat's trip. A convict must come twice as close to the standard, and for several beats, or it would waver.
    pub fn weigh(&mut self, trip: Duration, standard: Standard) {
        let Standard { harmless, grave, trips, .. } = standard;
        self.count = match standard.is_missed_by(if self.convicts { trip * 2 } else { trip }) {
            true => self.count + trip.max(harmless * 4).div_duration_f32(grave).min(1.0),
            false => self.count * 0.75,
        };
        self.count = self.count.min(trips as f32);
        self.convicts = self.count >= if self.convicts { 1.0 } else { trips as f32 };
    }

    /// Whether the process is late, as of the last sample.
    pub fn convicts(&self) -> bool {
        self.convicts
    }
}
