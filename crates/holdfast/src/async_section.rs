//! A section whose waits are futures.
#![allow(dead_code)]

use std::time::Duration;

use crate::{Addr, Error, Result, SectionId, Space};

/// A failure-atomic section whose waits are futures, tied to no runtime. Dropping it ends it.
pub struct AsyncSection {
    pub(crate) space: Space,
    pub(crate) read_only: bool,
    pub(crate) heap: crate::heap::TryState,
}

impl AsyncSection {
    pub fn space(&self) -> &Space {
        &self.space
    }
    pub fn is_read_only(&self) -> bool {
        self.read_only
    }
    /// How many tries the section has begun, the present one included.
    pub fn tries(&self) -> u32 {
        1
    }
    pub async fn read(&mut self, _addr: Addr, _into: &mut [u8]) -> Result<()> {
        self.check()
    }
    pub async fn prefetch(&mut self, _ranges: &[(Addr, usize)]) -> Result<()> {
        self.check()
    }
    pub fn write(&mut self, _addr: Addr, _from: &[u8]) -> Result<()> {
        self.check()
    }
    pub fn add(&mut self, _addr: Addr, _delta: i64) -> Result<()> {
        self.check()
    }
    pub async fn commit(&mut self) -> Result<()> {
        self.check()
    }
    pub async fn retry(&mut self) -> Result<()> {
        self.heap.restart();
        self.check()
    }
    pub async fn wait_for_change(&mut self, _timeout: Duration) -> Result<bool> {
        self.check().map(|()| false)
    }
    pub fn id(&mut self) -> SectionId {
        SectionId::default()
    }
    /// Fails the try with `error`, unless it has failed already, and returns what it failed with.
    pub fn fail(&mut self, error: Error) -> Error {
        error
    }
    /// The error that the try has failed with, if any.
    pub fn check(&self) -> Result<()> {
        Err(Error::Conflict(Some(Addr::at_offset(0))))
    }
    pub(crate) async fn read_at(&mut self, _offset: u64, _into: &mut [u8]) -> Result<()> {
        self.check()
    }
    pub(crate) async fn prefetch_at(&mut self, _ranges: &[(u64, usize)]) -> Result<()> {
        self.check()
    }
    pub(crate) fn write_at(&mut self, _offset: u64, _from: &[u8]) -> Result<()> {
        self.check()
    }
    pub(crate) fn add_at(&mut self, _offset: u64, _delta: i64) -> Result<()> {
        self.check()
    }
    pub(crate) fn zero_pages(&mut self, _first_page: u64, _count: u64) -> Result<()> {
        self.check()
    }
}
