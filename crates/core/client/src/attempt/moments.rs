//! Choosing the time at which a try reads: an earlier one for a snapshot, and a later one for a load.

use holdfast_wire::identity::TimelineId;
use holdfast_wire::ids::Epoch;
use holdfast_wire::space::{Extent, LineMask, PageNo};
use holdfast_wire::time::{Now, Time};

use super::reading::covering;
use super::{Mode, Try};
use crate::port::{Failure, Port};

/// A read-only try's stamp, at which later ones of the same coordinator may read too.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Moment {
    /// Its place in the serial order.
    pub stamp: Time,
    /// The stamp was asked for no earlier, so it follows every commit that had returned by then.
    pub asked_at: Now,
    /// The stamp means nothing in any other.
    pub timeline: TimelineId,
}

impl<P: Port> Try<P> {
    /// Has a read-only try take its stamp, unless it has. The homes keep their versions of that time while the try is open.
    /// After [`Try::read_as_of`], only the stamp has a meaning.
    pub async fn moment(&mut self) -> Result<Moment, Failure> {
        self.begin_call()?;
        let stamp = self.stamp(false).await.map_err(|failure| self.fail(failure))?;
        Ok(Moment { stamp, asked_at: self.this.began, timeline: self.this.caller.timeline })
    }

    /// The latest moment that a try of this coordinator has [shared](Try::share_moment).
    #[inline]
    pub fn recent_moment(&self) -> Option<Moment> {
        let (stamp, asked_at) = self.this.slot_map.cache.recent.get()?;
        Some(Moment { stamp, asked_at, timeline: self.this.caller.timeline })
    }

    /// Takes the try's [moment](Try::moment), and leaves it for later tries. Only one coordinator of a program may do that.
    pub async fn share_moment(&mut self) -> Result<Moment, Failure> {
        let before = self.this.slot_map.cache.recent.get().map(|(stamp, _)| stamp);
        let moment = self.moment().await?;
        self.this.slot_map.cache.recent.advance(before, moment.stamp, moment.asked_at);
        Ok(moment)
    }

    /// Has a read-only try that has just begun read at another's stamp. It asks nobody about the pages that the cache has for
    /// that time, and sees no later commit. It fails if the moment is of another timeline.
    pub fn read_as_of(&mut self, moment: Moment) {
        assert!(
            self.mode() == Mode::ReadOnly && self.this.stamp.is_none(),
            "only a new reader can take a stamp over"
        );
        if moment.timeline != self.this.caller.timeline {
            self.fail(Failure::Conflict(None));
        }
        self.this.slot_map = self.this.slot_map.as_of(moment.stamp, &self.shared.slot_map());
        self.this.stamp = Some(moment.stamp);
    }

    /// Whether a read of this length should fill the cache.
    pub fn would_cache(&self, len: usize) -> bool {
        self.is_worth_caching(len)
    }

    /// Like [`Try::read`], for a part of another try's read.
    pub async fn read_part(
        &mut self,
        offset: u64,
        into: &mut [u8],
        is_cacheable: bool,
    ) -> Result<(), Failure> {
        self.join_calls(true);
        self.fetch_ranges(&[(offset, into.len())], is_cacheable)
            .await
            .map_err(|failure| self.fail(failure))?;
        self.read(offset, into).await
    }

    /// Counts what another try has read for this one.
    pub fn count_help(&mut self, helper: &Try<P>) {
        self.this.round_trips += helper.this.round_trips;
        self.this.stats.round_trips += helper.this.stats.round_trips;
        self.this.stats.cache_hits += helper.this.stats.cache_hits;
        self.this.stats.cache_misses += helper.this.stats.cache_misses;
    }

    /// Has a writing try see every commit that has returned by now. It fails if one has changed what the try has read.
    pub async fn catch_up(&mut self) -> Result<(), Failure> {
        self.begin_call()?;
        let stamp = self.stamp(true).await.map_err(|failure| self.fail(failure))?;
        self.this.reads.drop_pieces();
        self.confirm_up_to(stamp).await.map_err(|failure| self.fail(failure))?;
        let reads = &mut self.this.reads;
        reads.span.from = reads.span.from.max(stamp);
        reads.newest = reads.newest.max(stamp);
        Ok(())
    }

    /// Whether all of this range's one line would add no more to the read set than the range does.
    pub fn may_read_whole_line(&self, offset: u64, len: usize) -> bool {
        let (reads, writes) = (&self.this.reads, &self.this.writes);
        Extent::split(offset, len as u64).all(|extent| {
            writes.unsettled(extent) != 0
                || writes.unsettled(covering(extent.into())) & !reads.read_lines(extent.page) == 0
        })
    }

    /// The lines of a page that the try has written to, since it last zeroed that.
    pub fn written_lines(&self, page: PageNo) -> LineMask {
        self.this.writes.page(page).map_or(0, |page| page.put_lines())
    }

    /// Those that the try has written or added to.
    pub fn written_pages(&self) -> impl Iterator<Item = PageNo> {
        self.this.writes.pages().map(|(page, _)| page)
    }

    /// Whether the try has written, added or zeroed anything.
    pub fn has_changes(&self) -> bool {
        !self.this.writes.is_empty()
    }

    /// The try can commit only while this lasts.
    pub fn epoch(&self) -> Epoch {
        self.this.caller.epoch
    }

    /// Keeps the section out of the process's [`Stats`](crate::Stats), for one that the program has not caused.
    pub fn leave_uncounted(&mut self) {
        self.is_counted = false;
    }
}
