//! A section for a blocking thread: [`AsyncSection`], with the thread asleep wherever that would await.

use std::time::Duration;

use super::siblings::Siblings;
use crate::bodies::run_as_body;
use crate::{Addr, AsyncSection, Error, Footprint, Result, SectionId, Space, block_on};

/// A failure-atomic section. Dropping it drops whatever was not committed. A thread may hold several.
///
/// Each method is [`AsyncSection`]'s of the same name.
pub struct Section(pub(crate) AsyncSection, Siblings);

impl Section {
    /// For bindings that block their thread on a section's futures. The section must not have read or written yet.
    #[doc(hidden)]
    pub fn new(mut section: AsyncSection) -> Section {
        section.is_blocking = true;
        let siblings = Siblings::join(&mut section);
        Section(section, siblings)
    }

    /// The attachment that this section runs in.
    pub fn space(&self) -> &Space {
        self.0.space()
    }

    /// Whether it reads one snapshot, and may not write.
    pub fn is_read_only(&self) -> bool {
        self.0.is_read_only()
    }

    /// Names the section, for the slow log, `holdfast conflicts` and `holdfast watch`. See [`AsyncSection::set_name`].
    pub fn set_name(&mut self, name: &str) {
        self.0.set_name(name)
    }

    /// How many tries the section has begun, the present one included.
    pub fn tries(&self) -> u32 {
        self.0.tries()
    }

    /// What the present try has touched, the heap's books included.
    pub fn footprint(&self) -> Footprint {
        self.0.footprint()
    }

    /// For calling async code with [`block_on`].
    pub fn as_async(&mut self) -> &mut AsyncSection {
        self.1.make_way(&self.0);
        &mut self.0
    }

    /// Fills `into` with the bytes at `addr`, this try's own writes included. It may wait for a round trip.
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

    /// For bindings: whether reading all of this range's one line exposes the try to no more conflicts than reading the range.
    #[doc(hidden)]
    pub fn may_read_whole_line(&self, addr: Addr, len: usize) -> bool {
        let is_ordinary = self.0.load.is_none() && self.0.in_executor.is_none();
        is_ordinary
            && self.0.inside(addr, len).is_some_and(|offset| self.0.attempt.may_read_whole_line(offset, len))
    }

    /// Fetches all these ranges side by side, so that reading them afterwards needs no waiting.
    pub fn prefetch(&mut self, ranges: &[(Addr, usize)]) -> Result<()> {
        block_on(self.as_async().prefetch(ranges))
    }

    /// Buffers a write, without waiting. This try's reads see it at once, and other sections after the
    /// commit.
    pub fn write(&mut self, addr: Addr, from: &[u8]) -> Result<()> {
        self.0.write(addr, from)
    }

    /// Adds, wrapping, to an aligned `i64` without reading it: adds never conflict with each other.
    pub fn add(&mut self, addr: Addr, delta: i64) -> Result<()> {
        self.0.add(addr, delta)
    }

    /// `Ok`: the writes are saved, and in the one serial order. After [`Error::Unknown`], ask
    /// [`Space::outcome`].
    pub fn commit(&mut self) -> Result<()> {
        block_on(self.as_async().commit())
    }

    /// One turn of [`Space::run`], after the body. False: the body must run again. See
    /// [`AsyncSection::finish`].
    pub fn finish(&mut self, body_succeeded: bool) -> Result<bool> {
        block_on(self.finish_async(body_succeeded))
    }

    /// For such bindings.
    #[doc(hidden)]
    pub async fn finish_async(&mut self, body_succeeded: bool) -> Result<bool> {
        self.as_async().finish(body_succeeded).await.inspect(|&done| {
            if !done {
                self.1.begin_try(&mut self.0)
            }
        })
    }

    /// Drops the present try and begins the next, keeping the section's place in line.
    pub fn retry(&mut self) -> Result<()> {
        block_on(self.0.retry()).map(|()| self.1.begin_try(&mut self.0))
    }

    /// Sleeps until something that the try has read changes, and returns whether it did within `timeout`. See
    /// [`AsyncSection::wait_for_change`].
    pub fn wait_for_change(&mut self, timeout: Duration) -> Result<bool> {
        block_on(self.as_async().wait_for_change(timeout))
    }

    /// The present try's id, for [`Space::outcome`]. It may be taken, and stored, before the commit.
    pub fn id(&mut self) -> SectionId {
        self.0.id()
    }

    /// Fails the try with `error`, unless it is over already, and returns what it has failed with.
    pub fn fail(&mut self, error: Error) -> Error {
        self.0.fail(error)
    }

    /// Whether the try is still open; if not, why.
    pub fn check(&self) -> Result<()> {
        self.0.check()
    }

    pub(crate) fn run<T, E: From<Error>>(
        mut self,
        mut body: impl FnMut(&mut Section) -> Result<T, E>,
    ) -> Result<T, E> {
        loop {
            self.0.is_lent = true;
            let result = run_as_body(|| body(&mut self));
            self.0.is_lent = false;
            if self.finish(result.is_ok())? {
                return result;
            }
        }
    }
}
