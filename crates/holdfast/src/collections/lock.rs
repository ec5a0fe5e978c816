//! A lock: an exact queue of one empty entry, on which its holder has a [claim](super::claims).

use std::time::Duration;

use super::claims::{self, Ticket};
use super::handle::{Handle, Kind};
use super::queue;
use crate::{AsyncSection, Result};

/// A lock that nobody holds.
pub async fn create(section: &mut AsyncSection) -> Result<Handle> {
    let queue = queue::create(section, 0, 1).await?;
    queue::push(section, &queue, 0, &[]).await?;
    Ok(queue.renamed(Kind::Lock, 1))
}

/// Takes the lock, if it can get it within `wait`.
pub async fn acquire(
    section: &mut AsyncSection,
    lock: &Handle,
    wait: Duration,
    time_limit: Option<Duration>,
) -> Result<Option<Ticket>> {
    let claimed = claims::claim(section, &queue_of(lock)?, &mut [], wait, time_limit).await?;
    Ok(claimed.map(|(_, token)| token))
}

/// Lets the section commit only while this token holds the lock.
pub async fn validate(section: &mut AsyncSection, lock: &Handle, token: Ticket) -> Result<()> {
    claims::validate(section, &queue_of(lock)?, token).await
}

/// Validates the token, and gives the lock up.
pub async fn release(section: &mut AsyncSection, lock: &Handle, token: Ticket) -> Result<()> {
    claims::release(section, &queue_of(lock)?, token).await
}

/// Whether any token holds it.
pub async fn is_held(section: &mut AsyncSection, lock: &Handle) -> Result<bool> {
    Ok(queue::choose(section, &queue_of(lock)?).await?.is_none())
}

/// Frees it, even if it is held.
pub async fn destroy(section: &mut AsyncSection, lock: &Handle) -> Result<()> {
    queue::destroy(section, &queue_of(lock)?).await
}

pub(super) fn queue_of(lock: &Handle) -> Result<Handle> {
    lock.expect(Kind::Lock).map(|()| lock.renamed(Kind::Queue, 1))
}
