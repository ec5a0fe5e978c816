//! Finding the block of an object that a try is about to use, with as few conflicts as may be.

use futures_util::future::BoxFuture;
use holdfast_client::Mode;

use super::OneCall;
use crate::heap::memory::{Bytes, Content, Memory};
use crate::heap::survey;
use crate::lock::lock;
use crate::{Addr, Allocation, AsyncSection, Error, Result};

const REMEMBERED_BLOCKS: usize = 64;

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
        // A load would lose to its own arenas.
        if section.load.is_some() {
            return Ok(section.block_around(offset).await?.map(Allocation::from));
        }
        Ok(survey::block_at(books, *section, offset).await?.map(Allocation::from))
    }

    /// The block that holds the byte at `offset`. The way back to its start leads over marks, whose lines other large blocks
    /// change. So the try only peeks at those, and reads the line of the start that they show.
    pub(super) async fn block_around(&mut self, offset: u64) -> Result<Option<Bytes>> {
        let books = self.books();
        let remembered = lock(&self.space().0.heap.found).iter().rfind(|it| it.contains(&offset)).cloned();
        let likely = match &remembered {
            None if self.in_executor.is_none() => survey::block_at(books, &mut Peeking(self), offset).await?,
            _ => remembered.clone(),
        };
        let mut block = None;
        if let Some(likely) = likely {
            block = survey::block_from(books, self, likely.start).await?.filter(|it| it.contains(&offset));
        }
        if block.is_none() {
            block = match self.load {
                Some(_) => Some(self.block_beside_load(offset).await?),
                None => survey::block_at(books, self, offset).await?,
            };
        }
        if block != remembered {
            let mut found = lock(&self.space().0.heap.found);
            found.retain(|it| !it.contains(&offset));
            found.extend(block.clone());
            if found.len() > REMEMBERED_BLOCKS {
                found.remove(0);
            }
        }
        Ok(block)
    }

    /// A load that had read the marks would lose to its own reservations. So another section finds the block, and the load reads only
    /// its start. Nothing but the marks shows that there is none.
    fn block_beside_load(&mut self, offset: u64) -> BoxFuture<'_, Result<Bytes>> {
        Box::pin(async move {
            let (books, mut other) = (self.books(), self.others().begin_in(Mode::ReadOnly));
            let found = loop {
                let found = survey::block_at(books, &mut other, offset).await;
                if other.finish(found.is_ok()).await.map_err(|error| self.fail(error))? {
                    break found.map_err(|error| self.fail(error))?;
                }
            };
            if let Some(found) = found
                && let Some(block) =
                    survey::block_from(books, self, found.start).await?.filter(|it| it.contains(&offset))
            {
                return Ok(block);
            }
            let addr = Addr::at_offset(offset);
            let why =
                format!("no block holds {addr}, and a load cannot rely on that; use an ordinary section");
            Err(self.refuse_by_reads(Error::Invalid(why)).await)
        })
    }
}

/// A try whose reads are only peeks, where those are answered.
struct Peeking<'a>(&'a mut AsyncSection);

impl Memory for Peeking<'_> {
    async fn read(&mut self, ranges: &[Bytes]) -> Result<Content> {
        match self.peek(ranges).await {
            Some(bytes) => Ok(bytes.into()),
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
