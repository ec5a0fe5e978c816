//! Not sending a long run of the view's changes again while it is on its way.
//!
//! A process names its version of the view in every beat. When a thousand start together, each lacks thousands of changes, and names the
//! same version until the first answer arrives. Answering each time in full would make that answer later still.

use holdfast_wire::ids::Peer;
use holdfast_wire::time::Now;
use holdfast_wire::timers::Timers;
use rustc_hash::FxHashMap;

/// So many changes of the view cost about as much as the packet that carries them.
pub const FEW_CHANGES: u64 = 32;

/// Who has lately been sent many changes.
#[derive(Debug, Default)]
pub struct Briefings {
    /// The version that each is about to have, and when to doubt that.
    sent: FxHashMap<Peer, (u64, Now)>,
    tidy_at: Now,
}

impl Briefings {
    /// The version after which to send `peer` the changes up to `latest`. If earlier ones were lost, it ignores these, and gets all in the end.
    pub fn begin_after(&mut self, peer: Peer, named: u64, latest: u64, timers: &Timers, now: Now) -> u64 {
        if now >= self.tidy_at {
            self.tidy_at = now + timers.outage;
            self.sent.retain(|_, (_, until)| now < *until);
        }
        if latest.saturating_sub(named) <= FEW_CHANGES {
            return named;
        }
        let (version, until) = self.sent.entry(peer).or_default();
        if now >= *until || named >= *version {
            (*version, *until) = (named, now + timers.stall);
        }
        std::mem::replace(version, latest)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn many_changes_are_repeated_only_after_a_while_and_few_at_once() {
        let timers = holdfast_wire::layout::Timing::default().timers();
        let mut briefings = Briefings::default();
        let mut after = |named, latest, ms| {
            briefings.begin_after(Peer::Node(1), named, latest, &timers, Now::from_millis(ms))
        };
        assert_eq!(
            [after(0, 900, 0), after(0, 950, 100), after(0, 950, 400), after(0, 990, 500)],
            [0, 900, 950, 0]
        );
        assert_eq!([after(980, 990, 510), after(980, 990, 520)], [980, 980]);
    }
}
