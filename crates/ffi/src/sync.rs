//! The functions of `include/holdfast/sync.h`. They only forward to the code that Rust's locks and barriers use.

use std::time::Duration;

use holdfast::Result;
use holdfast::bytemuck::Zeroable;
use holdfast::collections::raw::queue::Ticket;
use holdfast::collections::raw::{Handle, barrier, lock};

use crate::collections::{export, given, operate};
use crate::handle::{Out, SectionHandle, beside_section, cleared, null};
use crate::status::Status;

fn ticket(claim: Option<&Ticket>, name: &str) -> Result<Ticket> {
    claim.copied().ok_or_else(|| null(name))
}

fn ms(count: u32) -> Duration {
    Duration::from_millis(count.into())
}

export! {
    fn hf_lock_create(section, created: Out<Handle>) {
        let created = cleared(created, "lock", Handle::zeroed())?;
        lock::create(section).await.map(|handle| *created = handle)
    }

    fn hf_lock_acquire(
        section, lock: Option<&Handle>, wait_ms: u32, time_limit_ms: u32, token: Out<Ticket>, acquired: Out<bool>
    ) {
        let lock = *given(lock)?;
        let acquired = cleared(acquired, "acquired", false)?;
        let token = cleared(token, "token", Ticket::zeroed())?;
        let time_limit = (time_limit_ms > 0).then(|| ms(time_limit_ms));
        if let Some(ticket) = lock::acquire(section, &lock, ms(wait_ms), time_limit).await? {
            (*token, *acquired) = (ticket, true);
        }
        Ok(())
    }

    fn hf_lock_validate(section, lock: Option<&Handle>, token: Option<&Ticket>) {
        lock::validate(section, given(lock)?, ticket(token, "token")?).await
    }

    fn hf_lock_release(section, lock: Option<&Handle>, token: Option<&Ticket>) {
        lock::release(section, given(lock)?, ticket(token, "token")?).await
    }

    fn hf_lock_is_held(section, lock: Option<&Handle>, is_held: Out<bool>) {
        let lock = *given(lock)?;
        let is_held = cleared(is_held, "is_held", false)?;
        lock::is_held(section, &lock).await.map(|found| *is_held = found)
    }

    fn hf_lock_destroy(section, lock: Option<&Handle>) {
        lock::destroy(section, given(lock)?).await
    }

    fn hf_barrier_create(section, parties: u64, created: Out<Handle>) {
        let created = cleared(created, "barrier", Handle::zeroed())?;
        barrier::create(section, parties).await.map(|handle| *created = handle)
    }

    fn hf_barrier_join(
        section, barrier: Option<&Handle>, wait_ms: u32, member: Out<Ticket>, rank: Out<u64>, joined: Out<bool>
    ) {
        let barrier = *given(barrier)?;
        let joined = cleared(joined, "joined", false)?;
        let member = cleared(member, "member", Ticket::zeroed())?;
        let rank = cleared(rank, "rank", 0)?;
        if let Some(found) = barrier::join(section, &barrier, ms(wait_ms)).await? {
            (*rank, *member) = found;
            *joined = true;
        }
        Ok(())
    }

    fn hf_barrier_arrive(section, barrier: Option<&Handle>, member: Option<&Ticket>, round: u64) {
        barrier::arrive(section, given(barrier)?, ticket(member, "member")?, round).await
    }

    fn hf_barrier_wait(
        section, barrier: Option<&Handle>, member: Option<&Ticket>, round: u64, wait_ms: u32, passed: Out<bool>
    ) {
        let (barrier, member) = (*given(barrier)?, ticket(member, "member")?);
        let passed = cleared(passed, "passed", false)?;
        barrier::wait(section, &barrier, member, round, ms(wait_ms)).await.map(|found| *passed = found)
    }

    fn hf_barrier_leave(section, barrier: Option<&Handle>, member: Option<&Ticket>) {
        barrier::leave(section, given(barrier)?, ticket(member, "member")?).await
    }

    fn hf_barrier_destroy(section, barrier: Option<&Handle>) {
        barrier::destroy(section, given(barrier)?).await
    }
}
