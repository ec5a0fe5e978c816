//! Telling whether code runs inside a section's body.
//!
//! A body may run many times, so a writing section that it ran by itself would commit as often. A count for each thread says when
//! no body is under way, which is nearly always. But a thread may switch fibers in a body, or jump out of one. So when the count is not
//! zero, the stack decides: the code is inside a body if [`as_body`] is among its callers.

use std::cell::Cell;
use std::ffi::{c_int, c_void};
use std::future::poll_fn;
use std::pin::pin;

use crate::Process;
use crate::stack::ThreadStack;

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
    count(1);
    std::hint::black_box(body)();
    count(-1);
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

unsafe extern "C" {
    fn _Unwind_Backtrace(
        visit: extern "C" fn(*mut c_void, &mut Search) -> c_int,
        search: &mut Search,
    ) -> c_int;
    fn _Unwind_GetIP(frame: *mut c_void) -> usize;
    /// The start of the function that holds the byte before this address, or 0 if that has no unwind table.
    safe fn _Unwind_FindEnclosingFunction(return_address: usize) -> usize;
}

#[repr(C)]
struct Search {
    has_found_body: bool,
    last_return_address: usize,
}

extern "C" fn visit(frame: *mut c_void, search: &mut Search) -> c_int {
    // SAFETY: the unwinder passes a live frame.
    search.last_return_address = unsafe { _Unwind_GetIP(frame) };
    search.has_found_body =
        _Unwind_FindEnclosingFunction(search.last_return_address) == as_body as *const () as usize;
    // Anything but zero ends the walk.
    search.has_found_body.into()
}

#[cold]
fn search_stack() -> bool {
    let mut search = Search { has_found_body: false, last_return_address: 0 };
    // SAFETY: `visit` has the type that the unwinder calls, and does not unwind.
    unsafe { _Unwind_Backtrace(visit, &mut search) };
    // A thread's first frame returns nowhere, and that of `makecontext` to the first byte of a function.
    let last = search.last_return_address;
    let saw_all_frames = last == 0 || _Unwind_FindEnclosingFunction(last + 1) == last;
    // Otherwise it has met the start of another kind of fiber, or code that was compiled without unwind tables.
    search.has_found_body || !saw_all_frames && ThreadStack::get().is_some_and(ThreadStack::is_in_use)
}
