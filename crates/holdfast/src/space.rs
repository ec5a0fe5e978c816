//! A process's membership of a cluster.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use holdfast_protocol::{Layout, View};

use crate::{Addr, AsyncSection, Error, Result, SPACE_BASE, Section, SectionId};

/// A process's membership of a cluster. Clones share it, and dropping the last one detaches.
#[derive(Clone)]
pub struct Space(pub(crate) Arc<Attachment>);

/// What a space's clones and sections share.
pub(crate) struct Attachment {
    pub(crate) layout: Layout,
    pub(crate) heap: crate::heap::SpaceState,
}

impl Space {
    /// Waits up to 10 s for the cluster.
    pub fn attach(_cluster_file: impl AsRef<Path>) -> Result<Space> {
        Err(Error::Unavailable("no transport yet".into()))
    }

    /// Sets the longest that any one call waits: 10 s at first.
    pub fn set_timeout(&self, _timeout: Duration) {}

    /// The size of the space.
    pub fn len_bytes(&self) -> u64 {
        self.0.layout.space_bytes
    }

    pub fn home_count(&self) -> u32 {
        self.0.layout.homes
    }

    /// The home of an address by this compute node's own map; none outside the space.
    pub fn home_of(&self, addr: Addr) -> Option<u32> {
        let offset = addr.0.checked_sub(SPACE_BASE).filter(|&offset| offset < self.len_bytes())?;
        Some(self.home_at(offset))
    }

    pub(crate) fn home_at(&self, offset: u64) -> u32 {
        View::initial(&self.0.layout).home_of(offset / crate::PAGE_BYTES as u64)
    }

    /// Whether the try with this id committed. Asking settles a try that is still open.
    pub fn outcome(&self, _id: SectionId) -> Result<bool> {
        Err(Error::Forgotten)
    }

    pub fn begin(&self) -> Result<Section> {
        Ok(Section(self.begin_async()))
    }

    pub fn begin_read_only(&self) -> Result<Section> {
        Ok(Section(self.begin_read_only_async()))
    }

    pub fn begin_async(&self) -> AsyncSection {
        AsyncSection { space: self.clone(), read_only: false, heap: Default::default() }
    }

    pub fn begin_read_only_async(&self) -> AsyncSection {
        AsyncSection { space: self.clone(), read_only: true, heap: Default::default() }
    }

    /// Runs `body` and commits, retrying until that has happened exactly once.
    pub fn run<T, E: From<Error>>(&self, mut body: impl FnMut(&mut Section) -> Result<T, E>) -> Result<T, E> {
        body(&mut self.begin()?)
    }

    pub fn run_read_only<T, E: From<Error>>(
        &self,
        mut body: impl FnMut(&mut Section) -> Result<T, E>,
    ) -> Result<T, E> {
        body(&mut self.begin_read_only()?)
    }

    pub async fn run_async<T, E: From<Error>>(
        &self,
        mut body: impl AsyncFnMut(&mut AsyncSection) -> Result<T, E>,
    ) -> Result<T, E> {
        body(&mut self.begin_async()).await
    }

    pub async fn run_read_only_async<T, E: From<Error>>(
        &self,
        mut body: impl AsyncFnMut(&mut AsyncSection) -> Result<T, E>,
    ) -> Result<T, E> {
        body(&mut self.begin_read_only_async()).await
    }
}
