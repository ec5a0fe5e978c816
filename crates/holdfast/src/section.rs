//! A section for a blocking thread.

use std::time::Duration;

use crate::{Addr, AsyncSection, Error, Result, SectionId, Space, block_on};

/// A failure-atomic section. Dropping it drops whatever was not committed.
pub struct Section(pub(crate) AsyncSection);

impl Section {
    pub fn space(&self) -> &Space {
        self.0.space()
    }
    pub fn is_read_only(&self) -> bool {
        self.0.is_read_only()
    }
    pub fn tries(&self) -> u32 {
        self.0.tries()
    }
    pub fn as_async(&mut self) -> &mut AsyncSection {
        &mut self.0
    }
    pub fn read(&mut self, addr: Addr, into: &mut [u8]) -> Result<()> {
        block_on(self.0.read(addr, into))
    }
    pub fn prefetch(&mut self, ranges: &[(Addr, usize)]) -> Result<()> {
        block_on(self.0.prefetch(ranges))
    }
    pub fn write(&mut self, addr: Addr, from: &[u8]) -> Result<()> {
        self.0.write(addr, from)
    }
    pub fn add(&mut self, addr: Addr, delta: i64) -> Result<()> {
        self.0.add(addr, delta)
    }
    pub fn commit(&mut self) -> Result<()> {
        block_on(self.0.commit())
    }
    /// One turn of [`Space::run`]. Returns false if the next try has begun, and the body must run again.
    pub fn finish(&mut self, body_succeeded: bool) -> Result<bool> {
        if body_succeeded { self.commit() } else { self.check() }.map(|()| true)
    }
    pub fn retry(&mut self) -> Result<()> {
        block_on(self.0.retry())
    }
    pub fn wait_for_change(&mut self, timeout: Duration) -> Result<bool> {
        block_on(self.0.wait_for_change(timeout))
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
}
