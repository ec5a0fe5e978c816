//! Noticing within milliseconds that a link has stalled.
//!
//! One lost packet holds up a link for a retransmission timeout, and a section crosses some thirty links. So each message batch
//! says when it was sent, and echoes that of the last one heard. The sender keeps its envelopes until the echo comes. If it
//! is overdue they are sent another way, and the first copies arrive late or never, as on any network.
//!
//! A link that still moves is usually only full, and copies would fill the others too. But one that *crawls*, far behind the others, is given
//! up in the same way, and for some seconds.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use holdfast_wire::time::Now;
use holdfast_wire::timers::Timers;

/// How long an echo that was asked for waits for envelopes to travel with. A link with longer gaps between its message batches asks
/// for none, which would need a packet of its own. So this goes by what a packet costs, and not by failures.
pub const ECHO_DELAY: Duration = Duration::from_millis(5);
const TIMEOUT_IN_WAITS: u32 = 4;
/// A link with more on its way is full rather than stalled, and small envelopes must not overtake its large ones.
const MAX_KEPT_BYTES: usize = 1 << 20;

#[derive(Debug)]
pub struct Receipts {
    /// The envelopes that await their echo, oldest first.
    kept: VecDeque<(Now, Bytes)>,
    kept_bytes: usize,
    /// When envelopes were last sent, when some last were that are not kept, and the latest such time that was echoed.
    sent_at: Now,
    unkept_at: Now,
    echoed: Now,
    /// When an echo last showed that some had arrived.
    moved_at: Now,
    /// When envelopes were last sent without asking for a prompt echo.
    unhurried_at: Now,
    mean_gap: Duration,
    mean_wait: Duration,
    /// It is stalled until this time is echoed.
    stalled_at: Now,
}

impl Default for Receipts {
    fn default() -> Receipts {
        Receipts {
            kept: VecDeque::new(),
            kept_bytes: 0,
            sent_at: Now::ZERO,
            unkept_at: Now::ZERO,
            echoed: Now::ZERO,
            moved_at: Now::ZERO,
            unhurried_at: Now::ZERO,
            mean_gap: ECHO_DELAY * 2,
            mean_wait: Duration::ZERO,
            stalled_at: Now::ZERO,
        }
    }
}

impl Receipts {
    /// Returns whether to ask for a prompt echo.
    pub fn note_sent(&mut self, envelopes: &Bytes, echo_delay: Duration, now: Now) -> bool {
        let gap = now.saturating_sub(std::mem::replace(&mut self.sent_at, now));
        self.mean_gap = (self.mean_gap * 7 + gap.min(echo_delay * 4)) / 8;
        let is_busy = self.mean_gap < echo_delay;
        if !is_busy {
            self.unhurried_at = now;
        }
        if self.kept_bytes + envelopes.len() <= MAX_KEPT_BYTES {
            self.kept_bytes += envelopes.len();
            self.kept.push_back((now, envelopes.clone()));
        } else {
            self.unkept_at = now;
            self.kept_bytes = 0;
            self.kept.clear();
        }
        is_busy
    }

    pub fn note_echo(&mut self, echo: Now, now: Now) {
        // A later time is from before this process restarted.
        if echo > now {
            return;
        }
        self.echoed = self.echoed.max(echo);
        if let Some(&(sent_at, _)) = self.kept.front().filter(|(sent_at, _)| *sent_at <= echo) {
            self.mean_wait = (self.mean_wait * 31 + (now - sent_at)) / 32;
            self.moved_at = now;
        }
        let arrived = self.kept.partition_point(|(sent_at, _)| *sent_at <= echo);
        self.kept_bytes -= self.kept.drain(..arrived).map(|(_, envelopes)| envelopes.len()).sum::<usize>();
    }

    /// A busy link knows its own waits, and needs no `slack`.
    pub fn share_of(&self, slack: Duration) -> Duration {
        if self.kept.front().is_some_and(|it| it.0 <= self.unhurried_at) { slack } else { Duration::ZERO }
    }

    pub fn is_stalled(&self) -> bool {
        self.echoed < self.stalled_at
    }

    /// Lost packets come in spells.
    pub fn has_stalled_lately(&self, timers: &Timers, now: Now) -> bool {
        self.stalled_at > Now::ZERO && now < self.stalled_at + timers.outage
    }

    /// How long its envelopes usually wait for their echo, or the oldest has if that is longer.
    pub fn wait(&self, now: Now) -> Duration {
        self.kept.front().map_or(Duration::ZERO, |it| now.saturating_sub(it.0)).max(self.mean_wait)
    }

    /// Whether it has moved, and yet its oldest envelopes have waited for long, and far longer than is `usual`.
    pub fn crawls(&self, usual: Duration, timers: &Timers, now: Now) -> bool {
        self.kept.front().is_some_and(|&(sent_at, _)| {
            sent_at < self.moved_at
                && now
                    >= sent_at
                        + timers.retry.max(usual * TIMEOUT_IN_WAITS).max(self.least_wait(sent_at, timers))
                && self.may_be_given_up()
        })
    }

    /// An echo that was not asked to be prompt may wait for the next beat.
    fn least_wait(&self, sent_at: Now, timers: &Timers) -> Duration {
        if sent_at <= self.unhurried_at { timers.heartbeat * 3 } else { Duration::ZERO }
    }

    fn may_be_given_up(&self) -> bool {
        !self.is_stalled() && self.echoed >= self.unkept_at
    }

    /// It counts as stalled until it has echoed that time. Returns all the envelopes that may not have arrived.
    pub fn give_up(&mut self, until: Now) -> Vec<Bytes> {
        self.stalled_at = until;
        self.kept_bytes = 0;
        self.kept.drain(..).map(|(_, envelopes)| envelopes).collect()
    }

    /// If the link has just stalled, all the envelopes that may not have arrived. `listened_at` is when another link was
    /// last heard: this node may be the one that is late.
    pub fn take_overdue(
        &mut self,
        listened_at: Now,
        echo_delay: Duration,
        timers: &Timers,
    ) -> Option<Vec<Bytes>> {
        let sent_at = self.kept.front()?.0;
        let timeout =
            (self.mean_wait * TIMEOUT_IN_WAITS).max(echo_delay * TIMEOUT_IN_WAITS).min(timers.link_silence());
        let due_at = sent_at.max(self.moved_at) + timeout.max(self.least_wait(sent_at, timers));
        if !self.may_be_given_up() || listened_at < due_at {
            return None;
        }
        // In case the link is only slower than it was, the next time takes twice as long.
        self.mean_wait = timeout * 2 / TIMEOUT_IN_WAITS;
        Some(self.give_up(self.sent_at))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn timers() -> Timers {
        holdfast_wire::layout::Timing::default().timers()
    }

    /// A link that has sent a message batch of this size each millisecond up to the 100th, with echoes up to the 70th.
    fn behind(bytes: usize) -> Receipts {
        let mut receipts = Receipts::default();
        let at = Now::from_millis;
        for ms in 1..=100 {
            receipts.note_sent(&vec![0; bytes].into(), ECHO_DELAY, at(ms));
            receipts.note_echo(at(ms.saturating_sub(2).min(70)), at(ms));
        }
        receipts
    }

    #[test]
    fn overdue_envelopes_come_back_once_and_their_echo_ends_the_stall() {
        let mut receipts = behind(100);
        let at = Now::from_millis;
        assert_eq!(receipts.take_overdue(at(80), ECHO_DELAY, &timers()), None);
        assert_eq!(
            receipts.take_overdue(at(100), ECHO_DELAY, &timers()).map(|envelopes| envelopes.len()),
            Some(30)
        );
        assert_eq!(receipts.take_overdue(at(200), ECHO_DELAY, &timers()), None);
        receipts.note_echo(at(99), at(300));
        assert!(receipts.is_stalled());
        receipts.note_echo(at(100), at(300));
        assert!(!receipts.is_stalled());
    }

    #[test]
    fn a_link_with_much_on_its_way_is_not_stalled() {
        assert_eq!(behind(100_000).take_overdue(Now::from_secs(1), ECHO_DELAY, &timers()), None);
    }
}
