//! A section for a blocking thread: [`AsyncSection`], with the thread asleep wherever that would await.

use std::time::Duration;

use super::siblings::Siblings;
use crate::{Addr, AsyncSection, Error, Footprint, Result, SectionId, Space, block_on};

/// A failure-atomic section. Dropping it drops whatever was not committed. A thread may hold several.
///
/// Each method is [`AsyncSection`]'s of the same name.
pub struct Section(pub(crate) AsyncSection, Siblings);

impl Section {
    pub(crate) fn new(mut section: AsyncSection) -> Section {
        let siblings = Siblings::join(&mut section);
        Section(section, siblings)
    }

    pub fn space(&self) -> &Space {
        self.0.space()
    }

    pub fn is_read_only(&self) -> bool {
        self.0.is_read_only()
    }

    pub fn tries(&self) -> u32 {
        self.0.tries()
    }

    pub fn footprint(&self) -> Footprint {
        self.0.footprint()
    }

    /// For calling async code with [`block_on`].
    pub fn as_async(&mut self) -> &mut AsyncSection {
        self.1.make_way(&self.0);
        &mut self.0
    }

    #[inline]
    pub fn read(&mut self, addr: Addr, into: &mut [u8]) -> Result<()> {
        if self.0.read_pinned(addr, into) { Ok(()) } else { self.read_unpinned(addr, into) }
    }

    #[inline(never)]
    fn read_unpinned(&mut self, addr: Addr, into: &mut [u8]) -> Result<()> {
        if self.0.read_at_hand(addr, into)? { Ok(()) } else { block_on(self.as_async().read(addr, into)) }
    }

    /// Reads if that needs no waiting, and says whether it did.
    #[inline]
    pub fn read_at_hand(&mut self, addr: Addr, into: &mut [u8]) -> Result<bool> {
        Ok(self.0.read_pinned(addr, into) || self.0.read_at_hand(addr, into)?)
    }

    pub fn prefetch(&mut self, ranges: &[(Addr, usize)]) -> Result<()> {
        block_on(self.as_async().prefetch(ranges))
    }

    pub fn write(&mut self, addr: Addr, from: &[u8]) -> Result<()> {
        self.0.write(addr, from)
    }

    pub fn add(&mut self, addr: Addr, delta: i64) -> Result<()> {
        self.0.add(addr, delta)
    }

    pub fn commit(&mut self) -> Result<()> {
        block_on(self.as_async().commit())
    }

    pub fn finish(&mut self, body_succeeded: bool) -> Result<bool> {
        block_on(self.as_async().finish(body_succeeded)).inspect(|&done| {
            if !done {
                self.1.begin_try(&mut self.0)
            }
        })
    }

    pub fn retry(&mut self) -> Result<()> {
        block_on(self.0.retry()).map(|()| self.1.begin_try(&mut self.0))
    }

    pub fn wait_for_change(&mut self, timeout: Duration) -> Result<bool> {
        block_on(self.as_async().wait_for_change(timeout))
    }

    pub fn id(&mut self) -> SectionId {
        self.0.id()
    }

    pub fn fail(&mut self, error: Error) -> Error {
        self.0.fail(error)
    }

    pub fn check(&self) -> Result<()> {
        self.0.check()
    }

    pub(crate) fn run<T, E: From<Error>>(
        mut self,
        mut body: impl FnMut(&mut Section) -> Result<T, E>,
    ) -> Result<T, E> {
        loop {
            let result = body(&mut self);
            if self.finish(result.is_ok())? {
                return result;
            }
        }
    }
}
