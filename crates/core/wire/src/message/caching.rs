//! What keeps a compute node's cache true: subscriptions, and notices of what has changed.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::ceiling::Promised;
use crate::ids::{Epoch, Term};
use crate::space::Lines;
use crate::time::{Span, Time};

/// Names a process's cache to the homes. Two caches may share a name, and then hear of each other's lines.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Subscriber(u16);

impl Subscriber {
    /// For the cache of a process whose first epoch this is. Any 1,023 epochs in a row give different names.
    pub fn of(epoch: Epoch) -> Subscriber {
        Subscriber((epoch % (31 * 33)) as u16)
    }
}

/// A set of caches in one word: a Bloom filter with two bits for each. It may hold too many, never too few.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Subscribers(u64);

impl Subscribers {
    /// Whether nobody was added.
    #[inline]
    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    /// Whether the cache may have been added.
    #[inline]
    pub fn contains(self, subscriber: Subscriber) -> bool {
        self.union(subscriber.into()) == self
    }

    /// Those in either set.
    #[inline]
    pub fn union(self, other: Subscribers) -> Subscribers {
        Subscribers(self.0 | other.0)
    }
}

impl From<Subscriber> for Subscribers {
    #[inline]
    fn from(Subscriber(name): Subscriber) -> Subscribers {
        Subscribers(1 << (name % 31) | 1 << (31 + name % 33))
    }
}

/// Lines of one home that a cache wants to keep.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Subscription {
    /// The cache.
    pub subscriber: Subscriber,
    /// The lines.
    pub lines: Vec<Lines>,
}

/// Lines of one home that lie ahead of a writing try's scan.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadAhead {
    /// The answer must hold at this time or later.
    pub at_least: Time,
    /// The lines.
    pub lines: Vec<Lines>,
    /// The cache that will keep them too.
    pub subscriber: Option<Subscriber>,
}

/// Lines that were fetched ahead of need. All are subscribed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LinesAhead {
    /// Where the feed stood.
    pub cursor: FeedCursor,
    /// The lines.
    pub lines: IdleLines,
}

/// The newest bytes of lines that nobody is writing, waiting for or holding.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct IdleLines {
    /// Some lines of a page, and the time from which they hold.
    pub pieces: Vec<(Lines, Time)>,
    /// All hold up to this time.
    pub until: Promised,
    /// 64 bytes for each line of the pieces, in order.
    pub bytes: Bytes,
}

impl IdleLines {
    /// Each piece with its bytes and their span. It ends early if they make no sense.
    pub fn each(&self) -> impl Iterator<Item = (Lines, &[u8], Span)> {
        let mut rest = &self.bytes[..];
        self.pieces.iter().map_while(move |&(lines, from)| {
            let span = Span { from, until: self.until.time() };
            Some((lines, rest.split_off(..lines.len_bytes()).filter(|_| from <= span.until)?, span))
        })
    }
}

/// A place in one leader's feed of changes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct FeedCursor {
    /// The leader's term. A feed does not outlive its leader.
    pub term: Term,
    /// How far that leader's feed has got.
    pub sequence: u64,
}

/// Tells a cache which of its lines have changed, and how long the rest hold.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Notice {
    /// The sequence of the asked cursor.
    pub since: u64,
    /// Where the feed stands now.
    pub cursor: FeedCursor,
    /// Whatever was subscribed from `since` on, and is not listed, holds until this time.
    pub until: Promised,
    /// The feed's entries between the two places that concern the asker. None if the asked cursor is from another
    /// term or too old: every subscription is void.
    pub changed: Option<Vec<Change>>,
}

/// An entry of a feed. It ends the subscriptions to its lines, and to their page as a whole.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Change {
    /// Where the feed stood just before it.
    pub sequence: u64,
    /// What a try is prepared to write, or has left the home.
    pub lines: Lines,
    /// Their page held until this time.
    pub held_until: Promised,
    /// The time proposed for the write. It promises nothing, since the try may abort. It only tells which copies
    /// are older than the write. None: the page has left this home, and no copy can be extended.
    pub proposal: Option<Time>,
}
