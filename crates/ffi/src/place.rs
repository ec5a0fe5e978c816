//! `hf_at`: the place in the source by which `holdfast conflicts` names a section or a call.

use std::cell::Cell;
use std::ffi::{CStr, c_char, c_uint};
use std::ptr::null;

use holdfast::Label;

use crate::handle::SpaceHandle;

thread_local! {
    static NEXT: Cell<(*const c_char, c_uint)> = const { Cell::new((null(), 0)) };
}

#[unsafe(no_mangle)]
pub extern "C" fn hf_at(space: *mut SpaceHandle, file: *const c_char, line: c_uint) -> *mut SpaceHandle {
    NEXT.set((file, line));
    space
}

/// Call it before anything can fail, so that no later section gets the place.
///
/// # Safety
/// The label must not outlast the section or the call that is about to begin.
pub unsafe fn take() -> Option<Label> {
    let (file, line) = NEXT.replace((null(), 0));
    // SAFETY: the header asks for a string that lasts as long as that section.
    (!file.is_null()).then(|| Label::Place(unsafe { CStr::from_ptr(file) }.to_bytes(), line))
}
