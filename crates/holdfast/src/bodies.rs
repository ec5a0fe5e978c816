//! Telling whether code runs inside a section's body.
//!
//! A body may run many times, so a writing section that it ran by itself would commit as often. A count for each thread says when
//! no body is under way, which is nearly always. But a thread may switch fibers in a body, or jump out of one. So when the count is not
//! zero, the stack decides: the code is inside a body if [`as_body`] is among its callers. Where those cannot be listed, a mark in its frame
//! shows it.

use std::backtrace::Backtrace;
use std::cell::Cell;
use std::future::poll_fn;
use std::ops::Range;
use std::pin::pin;

use crate::callers::walk_callers;
use crate::stack::ThreadStack;
use crate::{Process, unsure_memory};

thread_local! {
    /// How many bodies have begun on this thread and not returned, and in which process. A forked child is in none of its parent's.
    static BEGUN: Cell<Option<(u64, Process)>> = const { Cell::new(None) };
}

fn begun() -> u64 {
    BEGUN.get().filter(|(_, process)| process.is_current()).map_or(0, |(count, _)| count)
}

/// Not inlined, since a fiber may end its body on another thread.
#[inline(never)]
fn count(change: i64) {
    BEGUN.set(Some((begun().saturating_add_signed(change), Process::current())));
}

/// A body that has called `exit` never runs again, so the exit handlers are no part of it.
pub(crate) fn leave_all() {
    BEGUN.set(None);
}

/// For other languages: runs `body` as a section's body. It has nothing to drop, so C may jump or unwind through it.
#[inline(never)]
pub fn as_body(body: &mut dyn FnMut()) {
    let mark = Cell::new(0);
    mark.set(mark_at(mark.as_ptr().addr()));
    std::hint::black_box(&mark);
    count(1);
    std::hint::black_box(body)();
    mark.set(0);
    std::hint::black_box(&mark);
    count(-1);
}

/// What the frame of an open body holds at this address.
fn mark_at(address: usize) -> usize {
    address ^ 0xb0d1_e5b0_d1e5_b0d1
}

/// [`as_body`], for a body with a result.
pub fn run_as_body<T>(body: impl FnOnce() -> T) -> T {
    let (mut body, mut result) = (Some(body), None);
    as_body(&mut || result = body.take().map(|body| body()));
    result.expect("the body has returned")
}

/// While the future waits, its thread's other tasks are outside it.
pub(crate) async fn poll_as_body<T>(body: impl Future<Output = T>) -> T {
    let mut body = pin!(body);
    poll_fn(|context| run_as_body(|| body.as_mut().poll(context))).await
}

/// Whether a section's body is among the callers.
pub fn is_in_body() -> bool {
    begun() > 0 && search_stack()
}

/// Whether the innermost body only waits for rayon, which has this thread run one of the pool's jobs meanwhile. Another thread might
/// as well have run that, so it is no part of the body. Only the callers' names show it, so in a stripped program this is false.
#[cold]
pub(crate) fn is_in_pools_job() -> bool {
    // A `Backtrace` would not end at the start of a greenlet.
    !walk_callers(&mut |_, _| true) && shows_pools_job(&Backtrace::force_capture().to_string())
}

/// With line tables alone a function's name has no path, and the next line, which has its file, tells its crate.
fn shows_pools_job(callers: &str) -> bool {
    let lines = Vec::from_iter(callers.lines().map(str::trim));
    let is_named = |line: &str, name| line.rsplit([':', ' ']).next() == Some(name);
    let is_wait = |pair: &[&str]| {
        let is_rayons =
            pair[0].contains("rayon_core::") || pair[1].starts_with("at ") && pair[1].contains("rayon-core");
        is_rayons
            && ["wait_until_cold", "yield_now", "yield_local"].into_iter().any(|it| is_named(pair[0], it))
    };
    let body = lines.iter().position(|line| is_named(line, "as_body"));
    body.is_some_and(|body| lines[..=body].windows(2).any(is_wait))
}

unsafe extern "C" {
    /// The start of the function that holds the byte before this address, or 0 if that has no unwind table.
    safe fn _Unwind_FindEnclosingFunction(return_address: usize) -> usize;
}

#[cold]
fn search_stack() -> bool {
    let (mut has_found_body, mut last, mut last_frame) = (false, 0, 0);
    let is_on_greenlet = walk_callers(&mut |frame, return_address| {
        (last, last_frame) = (return_address, frame);
        has_found_body = _Unwind_FindEnclosingFunction(last) == as_body as *const () as usize;
        !has_found_body
    });
    has_found_body
        || !is_on_greenlet && end_of_unseen_frames(last).is_some_and(|end| may_hold_mark(last_frame..end))
}

/// The end of the thread's stack, if that is in use and a walk of the callers has stopped short of it, at this return address.
fn end_of_unseen_frames(last: usize) -> Option<usize> {
    // A thread's first frame returns nowhere, and that of `makecontext` to the first byte of a function.
    if last == 0 || _Unwind_FindEnclosingFunction(last + 1) == last {
        return None;
    }
    // It has met the start of another kind of fiber, or code that was compiled without unwind tables.
    ThreadStack::get().filter(|stack| stack.is_in_use() && !is_end_of_boost_fiber(last)).map(ThreadStack::end)
}

/// A Boost fiber's first frame returns to `xor %rdi, %rdi; call _exit; hlt`, which may follow an `endbr64`.
fn is_end_of_boost_fiber(code: usize) -> bool {
    let mut bytes = [0; 13];
    let len = unsure_memory::read(code, &mut bytes);
    let bytes = bytes[..len].strip_prefix(&[0xf3, 0x0f, 0x1e, 0xfa]).unwrap_or(&bytes[..len]);
    matches!(bytes, [0x48, 0x31, 0xff, 0xe8, _, _, _, _, 0xf4, ..])
}

/// Memory that cannot be read may.
fn may_hold_mark(frames: Range<usize>) -> bool {
    let mut words = [0_usize; 128];
    frames.clone().step_by(size_of_val(&words)).any(|start| {
        let len = size_of_val(&words).min(frames.end - start);
        let is_read = unsure_memory::read(start, &mut bytemuck::cast_slice_mut(&mut words)[..len]) == len;
        let addresses = (start..start + len).step_by(size_of::<usize>());
        !is_read || addresses.zip(words).any(|(address, word)| word == mark_at(address))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rayons_waits_are_found_with_and_without_debug_information() {
        let wait = "  3: rayon_core::registry::WorkerThread::wait_until_cold\n";
        let bare_wait = "  3: yield_now\n      at /crates/rayon-core-1.13.0/src/registry.rs:847:22\n";
        let others =
            "  3: yield_now\n      at ./src/main.rs:8:2\n  4: rayon_core::join::join<rates::yield_now>\n";
        for body in ["  5: holdfast::bodies::as_body\n", "  5: as_body\n      at ./src/bodies.rs:45:5\n"] {
            for wait in [wait, bare_wait] {
                assert!(shows_pools_job(&[wait, body].concat()));
                assert!(!shows_pools_job(&[body, wait, body].concat()), "a job's own body encloses it");
                assert!(!shows_pools_job(wait));
            }
            assert!(!shows_pools_job(&[others, body].concat()));
        }
    }
}
