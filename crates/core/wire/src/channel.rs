//! One end of an ordered, reliable stream of items, over messages that may be lost, repeated or reordered.
//!
//! Most of the protocol needs no such thing, because its messages stand alone. An executor's do not: "I have dropped
//! this line" and "send me this line" mean something else in the other order.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::time::Now;

/// An end that has nothing to say sends an empty segment this often. That acknowledges, and shows that it lives.
pub const HEARTBEAT: Duration = Duration::from_millis(50);
/// After so many the acknowledgement is overdue, even if it waited for one.
const HEARTBEATS_BEFORE_RESENDING: u32 = 3;
/// Segments further ahead of a gap than this are dropped, and come again.
const MAX_SEGMENTS_AHEAD: u64 = 1024;

/// Some items of a stream.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Segment<T> {
    /// Counts the segments that have items, from 0.
    sequence: u64,
    /// How many segments the sender has received.
    received: u64,
    items: Vec<T>,
}

impl<T> Segment<T> {
    /// Its place in the stream, by which those who only look on can tell a repeat.
    pub fn sequence(&self) -> u64 {
        self.sequence
    }

    /// The items, for those who only look on.
    pub fn items(&self) -> &[T] {
        &self.items
    }
}

/// Sends `Out`s and receives `In`s.
#[derive(Debug)]
pub struct Channel<Out, In> {
    unsent: Vec<Out>,
    /// The segments from `acknowledged` on, each with when it was last sent.
    unacknowledged: VecDeque<(Vec<Out>, Now)>,
    acknowledged: u64,
    received: u64,
    /// Segments that came before an earlier one.
    ahead: BTreeMap<u64, Vec<In>>,
    sent_at: Now,
    heard_at: Now,
}

impl<Out: Clone, In> Channel<Out, In> {
    /// A stream on which nothing has been sent.
    pub fn new(now: Now) -> Self {
        Channel {
            unsent: Vec::new(),
            unacknowledged: VecDeque::new(),
            acknowledged: 0,
            received: 0,
            ahead: BTreeMap::new(),
            sent_at: now,
            heard_at: now,
        }
    }

    /// Queues an item for the next [`Channel::flush`].
    pub fn push(&mut self, item: Out) {
        self.unsent.push(item);
    }

    /// The last item that is queued, so that the next can be merged with it.
    pub fn last_unsent(&mut self) -> Option<&mut Out> {
        self.unsent.last_mut()
    }

    /// The number of the segment that the queued items will be in.
    pub fn next_sequence(&self) -> u64 {
        self.acknowledged + self.unacknowledged.len() as u64
    }

    /// Whether the other end has taken in that segment.
    pub fn is_acknowledged(&self, sequence: u64) -> bool {
        sequence < self.acknowledged
    }

    /// For how long the other end has been silent, or has not taken in the oldest segment.
    pub fn silence(&self, now: Now) -> Duration {
        now.saturating_sub(self.heard_at)
    }

    /// Sends what is queued, what is overdue, or else a heartbeat if one is due.
    pub fn flush(&mut self, now: Now, mut send: impl FnMut(Segment<Out>)) {
        let received = self.received;
        if let Some((items, sent_at)) = self.unacknowledged.front_mut()
            && now >= *sent_at + HEARTBEAT * HEARTBEATS_BEFORE_RESENDING
        {
            *sent_at = now;
            send(Segment { sequence: self.acknowledged, received, items: items.clone() });
        }
        if self.unsent.is_empty() && now < self.sent_at + HEARTBEAT {
            return;
        }
        let sequence = self.next_sequence();
        let items = std::mem::take(&mut self.unsent);
        if !items.is_empty() {
            self.unacknowledged.push_back((items.clone(), now));
        }
        self.sent_at = now;
        send(Segment { sequence, received, items });
    }

    /// Takes in a segment, and returns the items that are next in order.
    pub fn receive(&mut self, now: Now, segment: Segment<In>) -> Vec<In> {
        let was_acknowledged = self.acknowledged;
        while self.acknowledged < segment.received && self.unacknowledged.pop_front().is_some() {
            self.acknowledged += 1;
        }
        // An end that is heard and does not hear is as good as dead, and must not make the queue grow for ever.
        if self.acknowledged > was_acknowledged || self.unacknowledged.is_empty() {
            self.heard_at = now;
        }
        let is_expected = (self.received..self.received + MAX_SEGMENTS_AHEAD).contains(&segment.sequence);
        if is_expected && !segment.items.is_empty() {
            self.ahead.insert(segment.sequence, segment.items);
        }
        let mut in_order = Vec::new();
        while let Some(mut items) = self.ahead.remove(&self.received) {
            self.received += 1;
            if in_order.is_empty() {
                in_order = items;
            } else {
                in_order.append(&mut items);
            }
        }
        in_order
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn items_come_once_and_in_order_through_loss_repeats_and_reordering() {
        for seed in 0..20 {
            let mut rng = SmallRng::seed_from_u64(seed);
            let mut ends = [(); 2].map(|()| Channel::<u32, u32>::new(Now::ZERO));
            let mut on_the_way: Vec<(usize, Segment<u32>)> = Vec::new();
            let mut got = [Vec::new(), Vec::new()];
            for step in 0..6000 {
                let now = Now::from_millis(u64::from(step) * 10);
                for (side, end) in ends.iter_mut().enumerate() {
                    if step < 300 {
                        end.push(step);
                    }
                    end.flush(now, |segment| {
                        let copies = rng.random_range(0..3);
                        on_the_way.extend(std::iter::repeat_n((1 - side, segment), copies));
                    });
                }
                while on_the_way.len() > 4 {
                    let (side, segment) = on_the_way.swap_remove(rng.random_range(0..on_the_way.len()));
                    got[side].extend(ends[side].receive(now, segment));
                }
            }
            assert!(got.iter().all(|got| got.iter().copied().eq(0..300)), "seed {seed}");
        }
    }

    #[test]
    fn an_end_that_talks_and_does_not_listen_counts_as_silent() {
        let mut deaf = Channel::<u32, u32>::new(Now::ZERO);
        let mut end = Channel::<u32, u32>::new(Now::ZERO);
        end.push(1);
        for now in (0..=10).map(|step| HEARTBEAT * step) {
            end.flush(now, drop);
            deaf.flush(now, |segment| drop(end.receive(now, segment)));
        }
        assert_eq!(end.silence(HEARTBEAT * 10), HEARTBEAT * 10);
    }
}
