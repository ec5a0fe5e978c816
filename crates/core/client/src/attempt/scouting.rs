//! Reads for a caller that can go elsewhere, as an allocator can: a silent home fails the read, and not the try.

use std::time::Duration;

use holdfast_wire::levels::Level;
use holdfast_wire::message::{Read, When};
use holdfast_wire::space::{Extent, PAGE_BYTES};

use super::Try;
use super::reading::Data;
use crate::port::{Failure, Port, Query, Question};

impl<P: Port> Try<P> {
    /// How long to wait before looking whether the coordinator has given the home up.
    fn first_timeout(&self) -> Duration {
        self.shared.timers.failover * 3
    }

    /// A hint: false if the home of this byte has stopped answering.
    pub fn is_reachable(&self, offset: u64) -> bool {
        self.shared.is_reachable(self.this.slot_map.home_of(offset / PAGE_BYTES as u64))
    }

    /// The cluster refuses every release that does not speak this level, and always will.
    pub fn required_level(&self) -> Level {
        self.shared.level().required
    }

    /// Like [`Try::prefetch`], but false if a home is not answering.
    pub async fn reach(&mut self, ranges: &[(u64, usize)]) -> Result<bool, Failure> {
        self.begin_call()?;
        let (end, mut timeout) = (self.deadline(), self.first_timeout());
        while self.renew_timeout(ranges, &mut timeout, end)? {
            match self.fetch_ranges(ranges, true).await {
                Ok(()) => return Ok(true),
                Err(Failure::Unavailable(_) | Failure::Overloaded) => {}
                Err(failure) => return Err(self.fail(failure)),
            }
        }
        Ok(false)
    }

    /// Like [`Try::prefetch`], but false if the bytes have not come after a few failovers' time, for whatever reason.
    pub async fn prefetch_briefly(&mut self, ranges: &[(u64, usize)]) -> Result<bool, Failure> {
        self.begin_call()?;
        self.this.chosen_deadline = Some(self.deadline().min(self.port.now() + self.first_timeout()));
        match self.fetch_ranges(ranges, self.this.lines.steps > 0).await {
            Ok(()) => Ok(true),
            Err(Failure::Unavailable(_) | Failure::Overloaded) => Ok(false),
            Err(failure) => Err(self.fail(failure)),
        }
    }

    /// Like [`Try::prefetch_briefly`], but it claims nothing. So a section that keeps losing does without, and gets false.
    pub async fn prefetch_unclaimed(&mut self, ranges: &[(u64, usize)]) -> Result<bool, Failure> {
        if self.history.claims_each_step() {
            return Ok(false);
        }
        let is_quiet =
            |range: &(u64, usize)| !extents(&[*range]).any(|it| self.history.has_lost_on(it.into()));
        let quiet = Vec::from_iter(ranges.iter().copied().filter(is_quiet));
        self.this.fetches_widely = true;
        let has_come = self.prefetch_briefly(&quiet).await;
        self.this.fetches_widely = false;
        has_come
    }

    /// The newest bytes of the ranges, one after another, as a hint: they need not agree with each other or with the
    /// try, and nothing is validated. None if a home is not answering.
    pub async fn peek(&mut self, ranges: &[(u64, usize)]) -> Option<Vec<u8>> {
        self.begin_call().ok()?;
        let (end, mut timeout) = (self.deadline(), self.first_timeout());
        while self.renew_timeout(ranges, &mut timeout, end).ok()? {
            let questions = extents(ranges).map(|extent| {
                let read = Read::new(When::Peek, [extent][..].into());
                Question::new(self.this.slot_map.home_of(extent.page), Query::Read(read))
            });
            match self.ask(questions.collect()).await {
                Ok(answers) => {
                    let pieces = answers.into_iter().map(|question| Some(Data::of(&question)?.bytes.clone()));
                    return Some(pieces.collect::<Option<Vec<_>>>()?.concat());
                }
                Err(Failure::Unavailable(_) | Failure::Overloaded) => {}
                Err(_) => break,
            }
        }
        None
    }

    /// Sets the next deadline, and returns whether there is any point in waiting for it.
    fn renew_timeout(
        &mut self,
        ranges: &[(u64, usize)],
        timeout: &mut Duration,
        end: Duration,
    ) -> Result<bool, Failure> {
        ranges.iter().try_for_each(|&(offset, len)| self.check_range(offset, len as u64))?;
        let now = self.port.now();
        self.this.chosen_deadline = Some(end.min(wait_and_double(now, timeout)));
        Ok(now < end && extents(ranges).all(|extent| self.is_reachable(extent.offset())))
    }
}

/// When this wait ends. Refusals that come at once can double the timeout any number of times.
fn wait_and_double(now: Duration, timeout: &mut Duration) -> Duration {
    now.saturating_add(std::mem::replace(timeout, timeout.saturating_mul(2)))
}

fn extents(ranges: &[(u64, usize)]) -> impl Iterator<Item = Extent> {
    ranges.iter().flat_map(|&(offset, len)| Extent::split(offset, len as u64))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_hundred_quick_refusals_do_not_overflow_the_timeout() {
        let (now, mut timeout) = (Duration::from_secs(10), Duration::from_secs(1));
        let ends = Vec::from_iter((0..100).map(|_| wait_and_double(now, &mut timeout).as_secs()));
        assert_eq!(ends[..3], [11, 12, 14]);
        assert!(ends.is_sorted());
    }
}
