//! How long a try may keep other sections waiting.
//!
//! A retry claims what it reads, and younger sections wait behind it. If its thread hangs, they would wait for ever, and
//! soon every thread of the job is among them. Nobody can tell a thread that hangs from one that is slow, until it comes back.
//! So a try's claims lapse after a bound, and a section that comes back and loses for that gets twice as long the next time.

use std::time::Duration;

/// How long a try's claims last, from when it has the first of them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ClaimBound {
    /// For a section that has not yet lost because its claims had lapsed.
    pub first: Duration,
    // Off by default. With a cap, nobody waits longer than that for one try of this program's; without one, a body of 3 s
    // holds up the others on its line for 3 s. The gain was not measured. It is off because a section that keeps retrying is
    // promised to commit. Set it where the others' latency matters more than a slow section. See
    // journal/bugs/slow-body-holds-others.md and journal/decisions/hung-threads.md.
    /// No try gets longer than this. A section that needs longer may then never commit.
    pub cap: Option<Duration>,
}

impl ClaimBound {
    /// A quarter of what P6 allows, since a section may meet a failover and a second hung thread too.
    pub const DEFAULT: ClaimBound = ClaimBound { first: Duration::from_millis(500), cap: None };

    /// In milliseconds, for a section that has lost so often after its claims had lapsed.
    pub(crate) fn after(self, lapses: u32) -> u32 {
        let doubled = self.first.saturating_mul(2_u32.saturating_pow(lapses));
        self.cap.map_or(doubled, |cap| doubled.min(cap)).as_millis().try_into().unwrap_or(u32::MAX)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_doubles_up_to_the_cap_and_never_wraps() {
        let capped = ClaimBound { cap: Some(Duration::from_secs(3)), ..ClaimBound::DEFAULT };
        assert_eq!([0, 2, 3, 99].map(|lapses| capped.after(lapses)), [500, 2000, 3000, 3000]);
        assert_eq!([3, 99].map(|lapses| ClaimBound::DEFAULT.after(lapses)), [4000, u32::MAX]);
    }
}
