//! What the heap and the roots need of a try, so that tests can run them on plain memory.

use std::ops::Range;

use holdfast_wire::space::LINE_BYTES;
use smallvec::SmallVec;

use crate::{Error, Result};

/// Some bytes, by protocol offset.
pub(crate) type Bytes = Range<u64>;

/// What has been read. A small block's allocation reads no more than a line at a time.
pub(crate) type Content = SmallVec<[u8; LINE_BYTES]>;

/// One try's view of memory, by protocol offset.
pub(crate) trait Memory {
    /// The ranges one after another, fetched side by side. The try fails if they change before it commits.
    async fn read(&mut self, ranges: &[Bytes]) -> Result<Content>;
    /// Like `read`, but only a hint: it conflicts with nobody, and may be stale and lack the try's own
    /// writes. None if a home is not answering, which does the try no harm.
    async fn peek(&mut self, ranges: &[Bytes]) -> Option<Vec<u8>>;
    /// Fetches ranges side by side, so that reading them waits no more.
    async fn prefetch(&mut self, ranges: &[Bytes]) -> Result<()>;
    /// Like `prefetch`, for ranges of one home, but gives up and says so if that home is not answering.
    async fn reach(&mut self, ranges: &[Bytes]) -> Result<bool>;
    fn write(&mut self, offset: u64, bytes: &[u8]) -> Result<()>;
    fn add(&mut self, offset: u64, delta: i64) -> Result<()>;
    /// Zeroes whole pages at no cost per byte.
    fn zero(&mut self, pages: Bytes) -> Result<()>;

    /// Like `prefetch`, but gives up and says so if that takes long. Memory that never waits need do nothing.
    async fn prefetch_briefly(&mut self, _ranges: &[Bytes]) -> Result<bool> {
        Ok(true)
    }

    /// Like `prefetch_briefly`, but it keeps nobody else waiting. Memory that cannot promise that does nothing.
    async fn prefetch_unclaimed(&mut self, _ranges: &[Bytes]) -> Result<bool> {
        Ok(false)
    }

    /// A hint: false if the home of this byte has stopped answering. It does not wait.
    fn is_reachable(&self, _offset: u64) -> bool {
        true
    }

    /// A hint: whether an executor runs this try, and has found the byte by pointers from a busy line.
    fn is_of_busy_structure(&self, _offset: u64) -> bool {
        false
    }

    /// A hint that the range will be read, perhaps by other tries. It does not wait.
    fn fetch_ahead(&mut self, _range: Bytes) {}

    /// A hint that the next read may as well bring those lines of the range that nobody is using. It waits for none of them.
    fn bring_along(&mut self, _range: Bytes) {}

    /// What is left of the program's call grows with the data, so the timeout should be for each of its steps.
    fn expect_many_steps(&mut self) {}

    /// Ends a run in an executor, so that it is made again in a moment.
    fn postpone(&mut self) -> Error {
        Error::Conflict(None)
    }
}

/// Whether an answer must be true, or need only be likely.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Sight {
    Exact,
    Peek,
}

impl Sight {
    /// Only a peek can come back with nothing.
    pub async fn look(self, memory: &mut impl Memory, ranges: &[Bytes]) -> Result<Option<Vec<u8>>> {
        match self {
            Sight::Exact => Ok(Some(memory.read(ranges).await?.into_vec())),
            Sight::Peek => Ok(memory.peek(ranges).await),
        }
    }
}

pub(crate) fn len_of(range: &Bytes) -> u64 {
    range.end - range.start
}

/// The little-endian word at the start of `bytes`.
pub(super) fn word(bytes: &[u8]) -> u64 {
    u64::from_le_bytes(*bytes.first_chunk().expect("the books hold whole words"))
}
