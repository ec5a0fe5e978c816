//! Finding the block of an object that a try is about to use, with as few conflicts as may be.

use super::OneCall;
use crate::heap::memory::{Bytes, Memory};
use crate::heap::survey;
use crate::{Addr, Allocation, AsyncSection, Result};

impl AsyncSection {
    /// Like [`AsyncSection::allocation_at`], for a binding that must know where an object ends. It reads one line if the object
    /// starts its block, and works in a load too.
    #[doc(hidden)]
    pub async fn block_of_object(&mut self, addr: Addr) -> Result<Option<Allocation>> {
        let Some(offset) = self.inside(addr, 1).filter(|&offset| !self.is_private(offset)) else {
            return self.allocation_at(addr).await;
        };
        let OneCall { section, .. } = &mut OneCall::begin(self);
        let books = section.books();
        // Both are on one home, so the object then takes no second round trip.
        let ranges =
            Vec::from_iter(survey::header_of(books, offset).into_iter().chain(Some(offset..offset + 1)));
        Memory::prefetch(*section, &ranges).await?;
        if let Some(block) = survey::block_from(books, *section, offset).await? {
            return Ok(Some(block.into()));
        }
        // The way back to the start leads over marks. A load would lose to its own arenas, which change their neighbours.
        if section.load.is_some()
            && let Some(likely) = survey::block_at(books, &mut Peeking(section), offset).await?
            && let Some(block) = survey::block_from(books, *section, likely.start).await?
            && block.contains(&offset)
        {
            return Ok(Some(block.into()));
        }
        Ok(survey::block_at(books, *section, offset).await?.map(Allocation::from))
    }
}

/// A try whose reads are only peeks, where those are answered.
struct Peeking<'a>(&'a mut AsyncSection);

impl Memory for Peeking<'_> {
    async fn read(&mut self, ranges: &[Bytes]) -> Result<Vec<u8>> {
        match self.peek(ranges).await {
            Some(bytes) => Ok(bytes),
            None => Memory::read(self.0, ranges).await,
        }
    }

    async fn peek(&mut self, ranges: &[Bytes]) -> Option<Vec<u8>> {
        Memory::peek(self.0, ranges).await
    }

    async fn prefetch(&mut self, ranges: &[Bytes]) -> Result<()> {
        Memory::prefetch(self.0, ranges).await
    }

    async fn reach(&mut self, ranges: &[Bytes]) -> Result<bool> {
        Memory::reach(self.0, ranges).await
    }

    fn write(&mut self, offset: u64, bytes: &[u8]) -> Result<()> {
        Memory::write(self.0, offset, bytes)
    }

    fn add(&mut self, offset: u64, delta: i64) -> Result<()> {
        Memory::add(self.0, offset, delta)
    }

    fn zero(&mut self, pages: Bytes) -> Result<()> {
        Memory::zero(self.0, pages)
    }
}
