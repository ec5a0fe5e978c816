//! Noticing that a connection loses packets, from the kernel's counts.

use std::mem::replace;
use std::time::{Duration, Instant};

use crate::socket::Segments;

/// A connection is lossy if over one segment in this many is lost, or comes after a gap. One loss makes several do so.
const LOST_ONE_IN: u32 = 25;
const OUT_OF_ORDER_ONE_IN: u32 = 12;
/// How many more than that it takes. On a quiet connection, a single loss would be a large share.
const TELLING_EXCESS: u32 = 2;
const HASTE_FOR: Duration = Duration::from_secs(3);

/// Tells lost segments from late ones, however late.
///
/// The other end reports a needless repeat before it acknowledges anything that was sent after that repeat. So repeats
/// count as losses only once such later bytes are acknowledged.
#[derive(Default)]
pub struct Losses {
    sent: u32,
    /// The totals as of the repeats that are to be judged next.
    awaited: Segments,
    /// How many losses have been told of in all.
    told: u32,
}

impl Losses {
    /// How many segments were sent since the last call, and how many are newly known to have been lost.
    pub fn take(&mut self, now: Segments) -> (u32, u32) {
        let mut lost = 0;
        // The handshake may count as one acknowledged byte.
        if now.acked_bytes > self.awaited.sent_bytes + 1 {
            let repeated = replace(&mut self.awaited, now).repeated;
            lost = (repeated.wrapping_sub(now.needless).wrapping_sub(self.told) as i32).max(0) as u32;
            self.told = self.told.wrapping_add(lost);
        }
        (now.sent.wrapping_sub(replace(&mut self.sent, now.sent)), lost)
    }
}

/// By how much bad segments have lately outrun their allowed share, in the good ones that would make up for it.
#[derive(Default)]
struct Excess(u32);

impl Excess {
    /// Returns whether these have made it telling, or kept it so.
    fn note(&mut self, all: u32, bad: u32, one_in: u32) -> bool {
        let excess = self.0.saturating_add(bad.saturating_mul(one_in)).saturating_sub(all);
        self.0 = excess.min(TELLING_EXCESS * one_in);
        excess > self.0
    }
}

/// Decides when the kernel is to repeat segments as soon as it can.
///
/// Each loss in a row doubles its wait, so under heavy loss the first wait decides how long a link stands still. But where
/// packets are only late, a short one adds needless repeats to a machine that is busy already.
#[derive(Default)]
pub struct Haste {
    losses: Losses,
    last: Segments,
    outgoing: Excess,
    incoming: Excess,
    until: Option<Instant>,
}

impl Haste {
    pub fn is_on(&self) -> bool {
        self.until.is_some()
    }

    /// Whether to make haste, if that has changed.
    pub fn review(&mut self, totals: Segments, now: Instant) -> Option<bool> {
        let last = replace(&mut self.last, totals);
        // The other end's acknowledgements share the fate of its segments, whose losses leave gaps.
        let received = totals.received.wrapping_sub(last.received);
        let out_of_order = totals.out_of_order.wrapping_sub(last.out_of_order);
        let incoming = self.incoming.note(received, out_of_order, OUT_OF_ORDER_ONE_IN);
        let (sent, lost) = self.losses.take(totals);
        if self.outgoing.note(sent, lost, LOST_ONE_IN) || incoming {
            return self.until.replace(now + HASTE_FOR).is_none().then_some(true);
        }
        self.until.take_if(|until| now >= *until).map(|_| false)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Three segments are repeated, nothing is heard for five samples, and then all is acknowledged.
    fn losses_with(needless: u32) -> u32 {
        let waiting =
            Segments { sent: 9, repeated: 3, sent_bytes: 900, acked_bytes: 500, ..Segments::default() };
        let heard = Segments { sent: 10, needless, sent_bytes: 1000, acked_bytes: 1000, ..waiting };
        let mut losses = Losses::default();
        [waiting; 5].into_iter().chain([heard; 2]).map(|now| losses.take(now).1).sum()
    }

    #[test]
    fn a_repeat_is_a_loss_only_if_the_first_copy_never_came() {
        assert_eq!([0, 1, 3].map(losses_with), [3, 2, 0]);
    }

    /// Whether the link is in haste after each second, in which 100 segments go each way and one side's meet `trouble`.
    fn haste_with(troubles: &[u32], trouble: impl Fn(&mut Segments, u32)) -> Vec<bool> {
        let mut haste = Haste::default();
        let mut totals = Segments::default();
        let start = Instant::now();
        let mut is_hasty = false;
        let seconds = (0..).zip(troubles).map(|(second, &count)| {
            totals.sent += 100;
            totals.received += 100;
            totals.sent_bytes += 900;
            totals.acked_bytes += 900;
            trouble(&mut totals, count);
            is_hasty = haste.review(totals, start + Duration::from_secs(second)).unwrap_or(is_hasty);
            is_hasty
        });
        seconds.collect()
    }

    #[test]
    fn heavy_loss_either_way_brings_haste_for_a_while_and_delay_does_not() {
        let troubles = [1, 5, 20, 0, 0, 0, 0];
        let expected = [false, false, true, true, true, false, false];
        assert_eq!(haste_with(&troubles, |it, count| it.out_of_order += count), expected);
        assert_eq!(haste_with(&troubles, |it, count| it.repeated += count)[1..], expected[..6]);
        let late = |it: &mut Segments, count| {
            it.repeated += count;
            it.needless += count;
        };
        assert_eq!(haste_with(&troubles, late), [false; 7]);
    }
}
