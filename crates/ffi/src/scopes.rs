//! Which section C++'s `->` goes through: that of the newest *scope* on the caller's stack. A scope is a body or a `holdfast::Using`.
//!
//! While all of a thread's scopes are on one stack, a slot has the answer. Once its fibers have some each, the slot is null, and each
//! access walks its stack. All this is here and not in the headers, which would give each plugin its own.

use std::cell::Cell;
use std::ffi::{c_int, c_void};
use std::mem::ManuallyDrop;
use std::sync::{Arc, Mutex, PoisonError};

struct Scope {
    /// The address of its `Using`.
    place: usize,
    /// The end of the frame that made it.
    frame: usize,
    copies: usize,
    /// Not looked for if the thread had no other scope.
    stack_end: Option<usize>,
}

/// One thread's, the oldest first. A fiber may end its scope on another thread.
type Scopes = Mutex<Vec<Scope>>;

// Neither has a destructor, since sections may run while a thread ends.
thread_local! {
    static SLOT: Cell<usize> = const { Cell::new(0) };
    static SCOPES: Cell<Option<ManuallyDrop<Arc<Scopes>>>> = const { Cell::new(None) };
}

/// The callers' frames, as far as they have unwind tables.
#[repr(C)]
struct Stack {
    start: usize,
    end: usize,
    /// The frame that was asked for, or 0 if it is one of them.
    missing: usize,
}

unsafe extern "C" {
    fn _Unwind_Backtrace(visit: extern "C" fn(*mut c_void, &mut Stack) -> c_int, stack: &mut Stack) -> c_int;
    fn _Unwind_GetCFA(frame: *mut c_void) -> usize;
}

impl Stack {
    #[cold]
    fn walk(frame: usize) -> Stack {
        extern "C" fn visit(frame: *mut c_void, stack: &mut Stack) -> c_int {
            // SAFETY: the unwinder passes a live frame.
            stack.end = unsafe { _Unwind_GetCFA(frame) };
            stack.start = stack.start.min(stack.end);
            if stack.missing == stack.end {
                stack.missing = 0;
            }
            0
        }
        let mut stack = Stack { start: usize::MAX, end: 0, missing: frame };
        // SAFETY: `visit` has the type that the unwinder calls, and does not unwind.
        unsafe { _Unwind_Backtrace(visit, &mut stack) };
        stack
    }

    fn has(&self, scope: &Scope) -> bool {
        let is_among_frames =
            [scope.place, scope.frame].iter().any(|it| (self.start..=self.end).contains(it));
        scope.stack_end.map_or(is_among_frames, |end| end == self.end)
    }
}

/// Brings the slot up to date afterwards.
fn with_own_scopes<T>(work: impl FnOnce(&Arc<Scopes>, &mut Vec<Scope>) -> T) -> T {
    let own = SCOPES.take().map(ManuallyDrop::into_inner).unwrap_or_default();
    let mut scopes = own.lock().unwrap_or_else(PoisonError::into_inner);
    let result = work(&own, &mut scopes);
    let newest = scopes.last().filter(|newest| scopes.iter().all(|it| it.stack_end == newest.stack_end));
    SLOT.set(newest.map_or(0, |it| it.copies));
    SCOPES.set((!scopes.is_empty()).then(|| ManuallyDrop::new(own.clone())));
    result
}

#[unsafe(no_mangle)]
pub extern "C" fn hf_thread_slot() -> *mut c_void {
    SLOT.with(Cell::as_ptr).cast()
}

#[unsafe(no_mangle)]
pub extern "C" fn hf_scope_begin(place: usize, frame: usize, copies: usize) -> *const c_void {
    with_own_scopes(|own, scopes| {
        let stack_end = scopes.first_mut().map(|oldest| {
            let stack = Stack::walk(oldest.frame);
            // To lie between them is not enough: a fiber's stack may be an array in one of these frames.
            if stack.missing == 0 && oldest.stack_end.is_none() {
                oldest.stack_end = Some(stack.end);
            }
            stack.end
        });
        scopes.push(Scope { place, frame, copies, stack_end });
        Arc::into_raw(own.clone()).cast()
    })
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_scope_end(scopes: *const c_void, place: usize) {
    // SAFETY: `hf_scope_begin` has made it, for this one call.
    let scopes = unsafe { Arc::from_raw(scopes.cast::<Scopes>()) };
    scopes.lock().unwrap_or_else(PoisonError::into_inner).retain(|it| it.place != place);
    with_own_scopes(|_, _| {});
}

#[unsafe(no_mangle)]
pub extern "C" fn hf_scope_find() -> usize {
    with_own_scopes(|_, scopes| {
        let stack = std::cell::LazyCell::new(|| Stack::walk(0));
        scopes.iter().rfind(|it| stack.has(it)).map_or(0, |it| it.copies)
    })
}
