//! Snapshots, and sections that may read a recent state.

use std::ptr::null_mut;
use std::time::Duration;

use holdfast::Snapshot;

use crate::handle::{Handle, OpenSection, Out, SectionHandle, SpaceHandle, cleared};
use crate::status::{Status, report};

/// `hf_snapshot`.
type SnapshotHandle = Handle<Snapshot>;

#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_snapshot_take(
    space: *const SpaceHandle,
    max_age_ms: u32,
    snapshot: Out<*mut SnapshotHandle>,
) -> Status {
    report(|| {
        let snapshot = cleared(snapshot, "snapshot", null_mut())?;
        // SAFETY: see the crate's rule.
        let taken =
            unsafe { Handle::open(space, "space") }?.snapshot(Duration::from_millis(max_age_ms.into()))?;
        *snapshot = Box::into_raw(Handle::new(taken));
        Ok(())
    })
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_snapshot_free(snapshot: *mut SnapshotHandle) {
    // SAFETY: see the crate's rule.
    unsafe { Handle::close(snapshot) }
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_begin_snapshot(
    snapshot: *const SnapshotHandle,
    section: Out<*mut SectionHandle>,
) -> Status {
    report(|| {
        let section = cleared(section, "section", null_mut())?;
        // SAFETY: see the crate's rule.
        let begun = unsafe { Handle::open(snapshot, "snapshot") }?.begin()?;
        *section = Box::into_raw(Handle::new(OpenSection::owned(begun)));
        Ok(())
    })
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_begin_recent(
    space: *const SpaceHandle,
    max_age_ms: u32,
    section: Out<*mut SectionHandle>,
) -> Status {
    report(|| {
        let section = cleared(section, "section", null_mut())?;
        // SAFETY: see the crate's rule.
        let begun = unsafe { Handle::open(space, "space") }?
            .begin_recent(Duration::from_millis(max_age_ms.into()))?;
        *section = Box::into_raw(Handle::new(OpenSection::owned(begun)));
        Ok(())
    })
}
