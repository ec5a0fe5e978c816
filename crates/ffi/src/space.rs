//! The functions on an `hf_space`.

use std::ffi::{OsStr, c_char};
use std::os::unix::ffi::OsStrExt;
use std::ptr::null_mut;
use std::time::Duration;

use holdfast::{Addr, Error, SectionId, Space, Stats};

use crate::handle::{Handle, Out, SpaceHandle, buffer, cleared, string};
use crate::status::{Status, contain, report};
use crate::{checks, debugger, races};

/// For the functions that return no status. `space` must be null or a live space.
unsafe fn ask<T>(space: *const SpaceHandle, question: impl FnOnce(&Space) -> T) -> Option<T> {
    // SAFETY: the caller's promise.
    contain(|| unsafe { Handle::open(space, "space") }.map(question)).ok()
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_attach(cluster_file: *const c_char, space: Out<*mut SpaceHandle>) -> Status {
    report(|| {
        let space = cleared(space, "space", null_mut())?;
        // SAFETY: see the crate's rule.
        let path = OsStr::from_bytes(unsafe { string(cluster_file, "cluster_file") }?);
        *space = Box::into_raw(Handle::new(Space::attach_with(path, checks::options()?)?));
        debugger::note_cluster_file(path.as_ref());
        Ok(())
    })
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_detach(space: *mut SpaceHandle) {
    // SAFETY: see the crate's rule.
    races::meeting_executor(|| unsafe { Handle::close(space) })
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_set_timeout_ms(space: *const SpaceHandle, ms: u32) {
    // SAFETY: see the crate's rule.
    unsafe { ask(space, |space| space.set_timeout(Duration::from_millis(ms.into()))) };
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_home_of(space: *const SpaceHandle, addr: Addr) -> u32 {
    // SAFETY: see the crate's rule.
    unsafe { ask(space, |space| space.home_of(addr)) }.flatten().unwrap_or(u32::MAX)
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_home_count(space: *const SpaceHandle) -> u32 {
    // SAFETY: see the crate's rule.
    unsafe { ask(space, Space::home_count) }.unwrap_or(0)
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_space_bytes(space: *const SpaceHandle) -> u64 {
    // SAFETY: see the crate's rule.
    unsafe { ask(space, Space::len_bytes) }.unwrap_or(0)
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_stats(space: *const SpaceHandle, into: *mut u8, len: usize) -> Status {
    report(|| {
        // SAFETY: see the crate's rule.
        let (space, into) = unsafe { (Handle::open(space, "space")?, buffer(into, len, "into")?) };
        // SAFETY: `Stats` is `repr(C)` and all `u64`, so it has no padding.
        let bytes: [u8; size_of::<Stats>()] = unsafe { std::mem::transmute(space.stats()) };
        let (known, unknown) = into.split_at_mut(len.min(bytes.len()));
        known.copy_from_slice(&bytes[..known.len()]);
        unknown.fill(0);
        Ok(())
    })
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_outcome(space: *const SpaceHandle, id: SectionId) -> Status {
    report(|| {
        // SAFETY: see the crate's rule.
        unsafe { Handle::open(space, "space") }?.outcome(id)?.then_some(()).ok_or(Error::Conflict(None))
    })
}
