//! `hf_queue_call_push`, `hf_queue_call_pop` and `hf_queue_call_claim`.

use std::time::Duration;

use holdfast::bytemuck::Zeroable;
use holdfast::collections::raw::Handle as Queue;
use holdfast::collections::raw::queue::{self, Ticket};
use holdfast::{Result, Space};

use crate::collections::{given, zeroed};
use crate::handle::{Handle, Out, SpaceHandle, array, cleared};
use crate::races::using_collection;
use crate::status::{Status, report};

/// `space` must be as the crate's rule has it.
unsafe fn call(space: *const SpaceHandle, work: impl FnOnce(&Space) -> Result<()>) -> Status {
    report(|| {
        // SAFETY: the caller's promise.
        let space = unsafe { Handle::open(space, "space")? };
        holdfast::refuse_in_body()?;
        using_collection(|| work(space))
    })
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_queue_call_push(
    space: *const SpaceHandle,
    queue: Option<&Queue>,
    priority: u64,
    value: *const u8,
    value_len: usize,
) -> Status {
    // SAFETY: see the crate's rule.
    unsafe {
        call(space, |space| {
            queue::call_push(space, given(queue)?, priority, array(value, value_len, "value")?)
        })
    }
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_queue_call_pop(
    space: *const SpaceHandle,
    queue: Option<&Queue>,
    wait_ms: u32,
    priority: Out<u64>,
    value: *mut u8,
    value_len: usize,
    found: Out<bool>,
) -> Status {
    let pop = |space: &Space| {
        let queue = *given(queue)?;
        let found = cleared(found, "found", false)?;
        let priority = cleared(priority, "priority", 0)?;
        // SAFETY: see the crate's rule.
        let value = unsafe { zeroed(value, value_len, "value") }?;
        let wait = Duration::from_millis(wait_ms.into());
        let popped = queue::call_until_found(space, &queue, wait, || queue::call_pop(space, &queue, value))?;
        (*found, *priority) = (popped.is_some(), popped.unwrap_or(0));
        Ok(())
    };
    // SAFETY: see the crate's rule.
    unsafe { call(space, pop) }
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_queue_call_claim(
    space: *const SpaceHandle,
    queue: Option<&Queue>,
    wait_ms: u32,
    time_limit_ms: u32,
    claim: Out<Ticket>,
    priority: Out<u64>,
    value: *mut u8,
    value_len: usize,
    found: Out<bool>,
) -> Status {
    let take = |space: &Space| {
        let queue = *given(queue)?;
        let found = cleared(found, "found", false)?;
        let claim = cleared(claim, "claim", Ticket::zeroed())?;
        let priority = cleared(priority, "priority", 0)?;
        // SAFETY: see the crate's rule.
        let value = unsafe { zeroed(value, value_len, "value") }?;
        let wait = Duration::from_millis(wait_ms.into());
        let time_limit = (time_limit_ms > 0).then(|| Duration::from_millis(time_limit_ms.into()));
        let take = || queue::call_claim(space, &queue, value, time_limit);
        if let Some(claimed) = queue::call_until_found(space, &queue, wait, take)? {
            (*priority, *claim) = claimed;
            *found = true;
        }
        Ok(())
    };
    // SAFETY: see the crate's rule.
    unsafe { call(space, take) }
}
