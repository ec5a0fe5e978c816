//! Read-only sections that reuse an earlier stamp, and so need no network for what the cache has.
//!
//! They all run on the first lane, whose clock and slot map the stamp belongs with.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use holdfast_client::{Mode, Moment, Port};

use super::calls::refuse_in_procedure;
use crate::lane::LanePort;
use crate::{AsyncSection, Error, Result, Section, Space, block_on};

/// A reader loses when a home lacks the versions of its stamp. A few tries get it past a failover.
const MAX_TRIES: u32 = 3;

/// The space as of one moment, for a limited time. All its sections, on any thread, see that one state.
///
/// They miss every later commit, this process's own too. In return they need no network for the pages that are cached.
#[derive(Clone)]
pub struct Snapshot {
    /// While this try is open, the homes keep their versions of the moment.
    _reader: Arc<Mutex<AsyncSection>>,
    fixed: Fixed,
    space: Space,
}

#[derive(Clone, Copy)]
pub(super) struct Fixed {
    moment: Moment,
    max_age: Duration,
}

/// Which earlier stamp a read-only section reads at.
#[derive(Clone, Copy)]
pub(super) enum AsOf {
    Snapshot(Fixed),
    Recent,
}

impl Space {
    /// Takes a snapshot, in one round trip. It has every commit that returned before this call. Once `max_age` has passed since the
    /// call began, its sections fail with [`Error::Expired`].
    pub fn snapshot(&self, max_age: Duration) -> Result<Snapshot> {
        block_on(self.snapshot_async(max_age))
    }

    /// [`Space::snapshot`] as a future, for any runtime.
    pub async fn snapshot_async(&self, max_age: Duration) -> Result<Snapshot> {
        let mut reader = self.begin_as_of(None)?;
        let fixed = Fixed { moment: reader.take_moment().await?, max_age };
        Ok(Snapshot { _reader: Arc::new(Mutex::new(reader)), fixed, space: self.clone() })
    }

    /// As [`Space::run_read_only`], but the body may miss the commits of the last `max_age` before this call, this process's own too.
    /// Such sections share a stamp for that long, so they need no network for the pages that are cached. None expires, and none sees
    /// an older state than one that returned before it began.
    pub fn run_recent<T, E: From<Error>>(
        &self,
        max_age: Duration,
        body: impl FnMut(&mut Section) -> Result<T, E>,
    ) -> Result<T, E> {
        self.begin_recent(max_age)?.run(body)
    }

    /// Begins a section as [`Space::run_recent`] does.
    pub fn begin_recent(&self, max_age: Duration) -> Result<Section> {
        block_on(self.begin_recent_async(max_age)).map(Section::new)
    }

    /// [`Space::begin_recent`] as a future, for any runtime.
    pub async fn begin_recent_async(&self, max_age: Duration) -> Result<AsyncSection> {
        let mut section = self.begin_as_of(Some(AsOf::Recent))?;
        match section.attempt.recent_moment().filter(|&moment| section.age_of(moment) < max_age) {
            Some(moment) => section.attempt.read_as_of(moment),
            None => section.choose_moment().await?,
        }
        Ok(section)
    }

    fn begin_as_of(&self, as_of: Option<AsOf>) -> Result<AsyncSection> {
        self.refuse_if_inherited()?;
        refuse_in_procedure("begin a section")?;
        let mut section = AsyncSection::new(self.clone(), LanePort::new(&self.0.first_lane), Mode::ReadOnly);
        section.as_of = as_of;
        Ok(section)
    }
}

impl Snapshot {
    /// Runs a body that only reads. If the snapshot has expired by the time that the body ends, the result is [`Error::Expired`].
    /// So it is if a home has had to drop the old versions that the body needs, or if most of the root has restarted.
    pub fn run<T, E: From<Error>>(&self, body: impl FnMut(&mut Section) -> Result<T, E>) -> Result<T, E> {
        self.begin()?.run(body)
    }

    /// [`Snapshot::run`] as a future, for any runtime.
    pub async fn run_async<T, E: From<Error>>(
        &self,
        body: impl AsyncFnMut(&mut AsyncSection) -> Result<T, E>,
    ) -> Result<T, E> {
        self.begin_async()?.run(body).await
    }

    /// Begins a read-only section. Its commit says whether the snapshot has lasted.
    pub fn begin(&self) -> Result<Section> {
        self.begin_async().map(Section::new)
    }

    /// [`Snapshot::begin`] for an async section. It never waits.
    pub fn begin_async(&self) -> Result<AsyncSection> {
        let mut section = self.space.begin_as_of(Some(AsOf::Snapshot(self.fixed)))?;
        section.check_age()?;
        section.attempt.read_as_of(self.fixed.moment);
        Ok(section)
    }

    /// How long ago it was asked for.
    pub fn age(&self) -> Duration {
        self.space.0.first_lane.now().saturating_sub(self.fixed.moment.asked_at)
    }
}

impl AsyncSection {
    fn age_of(&self, moment: Moment) -> Duration {
        self.attempt.port().now().saturating_sub(moment.asked_at)
    }

    #[inline]
    fn has_outlived(&self, Fixed { moment, max_age }: Fixed) -> bool {
        self.age_of(moment) > max_age || moment.timeline != self.attempt.port().shared().timeline()
    }

    /// For a try that has read nothing.
    async fn take_moment(&mut self) -> Result<Moment> {
        loop {
            let moment = match self.as_of {
                Some(AsOf::Recent) => self.attempt.share_moment().await,
                _ => self.attempt.moment().await,
            };
            match moment.map_err(|failure| self.explain(failure)) {
                Err(error) if error.is_retryable() => {
                    self.attempt.retry().await.map_err(|failure| self.explain(failure))?
                }
                result => return result,
            }
        }
    }

    /// Call when a try has begun that cannot use the recent moment, or is a snapshot's retry.
    pub(super) async fn choose_moment(&mut self) -> Result<()> {
        match self.as_of {
            None => Ok(()),
            Some(AsOf::Recent) if self.attempt.mode() == Mode::Writing => Ok(()),
            Some(AsOf::Recent) => self.take_moment().await.map(drop),
            Some(AsOf::Snapshot(_)) if self.tries() > MAX_TRIES => Err(self.fail(Error::Expired)),
            Some(AsOf::Snapshot(fixed)) => {
                self.check_age()?;
                self.attempt.read_as_of(fixed.moment);
                Ok(())
            }
        }
    }

    /// Call when the body has ended. If a recent section has had to read the present, no later one may see less.
    pub(super) async fn share_later_moment(&mut self) -> Result<()> {
        if matches!(self.as_of, Some(AsOf::Recent)) && self.attempt.mode() == Mode::Writing {
            let space = self.space().clone();
            let advance = async move { space.begin_as_of(Some(AsOf::Recent))?.choose_moment().await };
            Box::pin(advance).await.map_err(|error| self.fail(error))?;
        }
        Ok(())
    }

    #[inline]
    pub(super) fn check_age(&mut self) -> Result<()> {
        match self.as_of {
            Some(AsOf::Snapshot(fixed)) if self.has_outlived(fixed) => Err(self.fail(Error::Expired)),
            _ => Ok(()),
        }
    }
}
