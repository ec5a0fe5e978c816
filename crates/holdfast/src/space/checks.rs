//! Where a section in [the checking mode](crate::heap::checks) reports what it does.

use holdfast_wire::space::RUN_BYTES;
use holdfast_wire::view::restores::Purpose;

use crate::heap::allocator::rounded;
use crate::heap::checks::{Checks, Fault};
use crate::heap::memory::Bytes;
use crate::{Addr, AsyncSection, Result, Space};

impl Space {
    /// A restore writes the data before the books.
    pub(super) fn new_checks(&self) -> Option<Box<Checks>> {
        let options = &self.0.options;
        let is_wanted = options.check_writes.unwrap_or(cfg!(debug_assertions));
        (is_wanted && options.purpose == Purpose::Program).then(Box::default)
    }
}

impl AsyncSection {
    /// Says that the try writes at `target` by an index from `base`. In [the checking mode](crate::Options::check_writes) the try
    /// then fails unless both are in one block, or `base` is just past its end. This finds an overrun that lands in another live block.
    #[inline]
    pub fn check_index(&mut self, base: Addr, target: Addr) -> Result<()> {
        let (Some(base), Some(target)) = (self.inside(base, 0), self.inside(target, 1)) else {
            return Ok(());
        };
        if self.space().0.layout.border().cuts(&(base.min(target)..base.max(target))) {
            return Ok(());
        }
        // To look further would cost more with each byte between them.
        let between = match base <= target {
            true => base.max(target.saturating_sub(RUN_BYTES))..target + 1,
            false => target..base.min(target + RUN_BYTES),
        };
        self.with_checks(|checks| checks.expect(between))
    }

    #[inline]
    pub(super) fn check_write(&mut self, offset: u64, len: usize) -> Result<()> {
        self.with_checks(|checks| checks.expect(offset..offset + len as u64))
    }

    /// `note` is [`Checks::note_alloc`] or [`Checks::note_free`].
    #[inline]
    pub(super) fn check_block(
        &mut self,
        start: u64,
        len: u64,
        note: fn(&mut Checks, Bytes) -> Result<(), Fault>,
    ) -> Result<()> {
        let Some(len) = self.checks.as_ref().and_then(|_| rounded(len)) else { return Ok(()) };
        self.space().0.heap.runs.add(&(start..start + len));
        self.with_checks(|checks| note(checks, start..start + len))
    }

    pub(super) fn check_arena(&mut self, runs: Bytes) {
        if let Some(checks) = &mut self.checks {
            checks.note_arena(runs);
        }
    }

    /// `note` is [`Checks::note_seal`] or [`Checks::forget_seals`].
    #[inline]
    pub(crate) fn check_seal(&mut self, (addr, len): (Addr, usize), note: fn(&mut Checks, Bytes)) {
        if self.checks.is_some()
            && self.in_executor.is_none()
            && let Some(start) = self.inside(addr, len).filter(|_| len > 0)
            && let Some(checks) = &mut self.checks
        {
            note(checks, start..start + len as u64);
        }
    }

    /// An executor cannot peek, so its runs go unchecked.
    #[inline]
    fn with_checks(&mut self, step: impl FnOnce(&mut Checks) -> Result<(), Fault>) -> Result<()> {
        match &mut self.checks {
            Some(checks) if self.in_executor.is_none() => {
                step(checks).map_err(|fault| self.fail(fault.into()))
            }
            _ => Ok(()),
        }
    }

    /// Call before the commit.
    pub(super) async fn check_older_blocks(&mut self) -> Result<()> {
        // A copy, since this future may be dropped and the commit begun again.
        let Some(checks) = self.checks.clone() else { return Ok(()) };
        let space = self.space().clone();
        match checks.find_fault(self.books(), &space.0.heap.runs, self).await? {
            Some(fault) => Err(self.refuse_by_reads(fault.into()).await),
            None => Ok(()),
        }
    }
}
