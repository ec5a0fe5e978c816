//! Excerpts: frames that carry a piece of a link's stream, and say where it belongs.
//!
//! While a link has hedges, what it sends is kept until the other end says that it has been delivered. Each connection
//! works through that at its own pace, and skips what a quicker one has brought meanwhile. If nothing is ever said to
//! have been delivered, the link carries everything as usual.

use std::collections::VecDeque;

use crate::frames::FrameError;

/// No message begins with this.
const TAG: u8 = 0xff;
const HEADING_BYTES: usize = 1 + 8 + 8;
/// With this much kept, more is taken only as fast as the link itself takes it.
const WINDOW_BYTES: u64 = 1 << 20;
/// What a connection has been given cannot be skipped, so it gets little at a time.
const HELPING_BYTES: usize = 32 << 10;

/// A piece of a link's stream, as it travels on a hedged connection or on the link itself.
pub struct Excerpt<'a> {
    /// How much of the opposite stream its sender has delivered.
    pub delivered: u64,
    /// Where `frames` begin in the stream, in bytes from its start.
    pub offset: u64,
    /// Whole frames, or none.
    pub frames: &'a [u8],
}

impl Excerpt<'_> {
    /// Whether a frame's body is an excerpt rather than a message, by its first byte.
    pub fn is_one(body: &[u8]) -> bool {
        body.first() == Some(&TAG)
    }

    /// Reads the heading, and borrows the frames without looking into them.
    pub fn decode(body: &[u8]) -> Result<Excerpt<'_>, FrameError> {
        let fields = body.strip_prefix(&[TAG]).and_then(|rest| {
            let (delivered, rest) = rest.split_first_chunk()?;
            let (offset, frames) = rest.split_first_chunk()?;
            Some(Excerpt {
                delivered: u64::from_le_bytes(*delivered),
                offset: u64::from_le_bytes(*offset),
                frames,
            })
        });
        fields.ok_or(FrameError::NoExcerpt)
    }

    /// Appends it to `out` as one frame.
    pub fn encode(&self, out: &mut Vec<u8>) {
        out.extend(((HEADING_BYTES + self.frames.len()) as u32).to_le_bytes());
        out.push(TAG);
        out.extend(self.delivered.to_le_bytes());
        out.extend(self.offset.to_le_bytes());
        out.extend_from_slice(self.frames);
    }
}

/// The end of a link's outgoing stream. Offsets count bytes from the end of the greeting.
#[derive(Default)]
pub struct Tail {
    /// Each with its offset. They follow on from each other up to `end`, and include all that the link has yet to take
    /// and is not delivered.
    batches: VecDeque<(u64, Vec<u8>)>,
    end: u64,
    delivered: u64,
}

impl Tail {
    pub fn end(&self) -> u64 {
        self.end
    }

    fn start(&self) -> u64 {
        self.batches.front().map_or(self.end, |&(offset, _)| offset)
    }

    pub fn has_room(&self) -> bool {
        self.end - self.start() < WINDOW_BYTES
    }

    /// Whether all that went before has been delivered. If not, a hedge's excerpts might come too soon, and be dropped.
    pub fn follows_on(&self) -> bool {
        self.delivered >= self.start()
    }

    /// Adds whole frames. Without room, only once the link has taken all before them.
    pub fn keep(&mut self, batch: &[u8]) {
        while !self.has_room() {
            self.batches.pop_front();
        }
        self.batches.push_back((self.end, batch.to_vec()));
        self.end += batch.len() as u64;
    }

    /// Adds bytes that only the link carries, once it has taken all before them.
    pub fn pass(&mut self, len: usize) {
        self.batches = VecDeque::new();
        self.end += len as u64;
    }

    pub fn note_delivered(&mut self, offset: u64) {
        self.delivered = self.delivered.max(offset);
        let done = self.batches.partition_point(|(at, batch)| at + batch.len() as u64 <= self.delivered);
        self.batches.drain(..done);
    }

    /// The next frames for a connection that has taken the stream up to `offset`, which is moved on. They say `delivered`,
    /// and where the connection now stands, even if there is nothing to carry.
    pub fn excerpts(&self, offset: &mut u64, delivered: u64) -> Vec<u8> {
        let mut out = Vec::new();
        for (at, batch) in self.batches.range(self.batches.partition_point(|(at, _)| at < offset)..) {
            Excerpt { delivered, offset: *at, frames: batch }.encode(&mut out);
            *offset = at + batch.len() as u64;
            if out.len() >= HELPING_BYTES {
                break;
            }
        }
        if out.is_empty() {
            *offset = self.end;
            Excerpt { delivered, offset: self.end, frames: &[] }.encode(&mut out);
        }
        out
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::frames::Splitter;

    /// The offset and length of each excerpt that a connection at `offset` is given next.
    fn next(tail: &Tail, offset: &mut u64) -> Vec<(u64, usize)> {
        let mut excerpts = Vec::new();
        let note = |body: &[u8]| Excerpt::decode(body).map(|it| excerpts.push((it.offset, it.frames.len())));
        Splitter::default().feed(&tail.excerpts(offset, 0), note).unwrap();
        excerpts
    }

    #[test]
    fn a_slow_connection_skips_what_has_been_delivered() {
        let mut tail = Tail::default();
        let mut offset = 10;
        tail.pass(10);
        [20, 40_000, 30, 40].into_iter().for_each(|len| tail.keep(&vec![0; len]));
        assert!(!tail.follows_on());
        assert_eq!(next(&tail, &mut offset), [(10, 20), (30, 40_000)]);
        tail.note_delivered(40_070);
        assert!(tail.follows_on());
        assert_eq!(next(&tail, &mut offset), [(40_060, 40)]);
        tail.keep(&[0; 5]);
        tail.note_delivered(40_105);
        assert_eq!((next(&tail, &mut offset), offset), (vec![(40_105, 0)], tail.end()));
    }

    #[test]
    fn what_is_never_said_to_be_delivered_does_not_pile_up() {
        let mut tail = Tail::default();
        (0..100).for_each(|_| tail.keep(&[0; 100_000]));
        assert!(tail.end - tail.start() <= WINDOW_BYTES + 100_000 && !tail.follows_on());
    }
}
