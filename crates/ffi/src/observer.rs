//! `hf_observe`. The C++ binding keeps copies of objects, and a program may use C's functions on the same section.
//! So those functions tell the binding what they are about to do, and what they have done.

use std::ffi::c_void;

use holdfast::{Addr, Error, Section};

use crate::handle::{
    Event, Handle, Observer, ObserverFunction, Out, SectionHandle, cleared, null, with_section_briefly,
};
use crate::status::Status;

#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_observe(
    section: *const SectionHandle,
    function: Option<ObserverFunction>,
    arg: *mut c_void,
    space_bytes: Out<u64>,
) -> Status {
    let observe = |open: &mut Section| {
        let space_bytes = cleared(space_bytes, "space_bytes", 0)?;
        let function = function.ok_or_else(|| null("observer"))?;
        // SAFETY: see the crate's rule.
        let observer = &unsafe { Handle::open(section, "section") }?.observer;
        // One that was replaced would never write back the copies that it keeps.
        if observer.get().is_some() {
            let why = "this section has an observer already; in C++, following a holdfast::Ptr needs to be its only one";
            return Err(Error::Invalid(why.into()));
        }
        observer.set(Some(Observer { function, arg }));
        // Only now: holdfast.hpp takes this for the sign that it observes.
        *space_bytes = open.space().len_bytes();
        Ok(())
    };
    // SAFETY: see the crate's rule.
    unsafe { with_section_briefly(section, observe) }
}

/// Tells the section's observer, if it has one. The observer uses the section, so this must not be called inside
/// `with_section`. `section` must be null or live.
#[inline]
pub unsafe fn tell(section: *const SectionHandle, event: Event, addr: Addr, len: usize) {
    // SAFETY: the caller's promise.
    let Some(Observer { function, arg }) = unsafe { section.as_ref() }.and_then(|it| it.value.observer.get())
    else {
        return;
    };
    // SAFETY: the header asks that an observer last as long as its section.
    unsafe { function(event, addr, len, arg) }
}

/// Like [`tell`], for what has happened only if `status` says so. Returns `status`.
#[inline]
pub unsafe fn tell_after(
    status: Status,
    section: *const SectionHandle,
    event: Event,
    addr: Addr,
    len: usize,
) -> Status {
    if status == Status::OK {
        // SAFETY: the caller's promise.
        unsafe { tell(section, event, addr, len) }
    }
    status
}
