//! The space's addresses in this process. Plain pointers need them mapped with no access, and a growth needs the new ones clear.

use std::io;
use std::ops::Range;
use std::sync::Mutex;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Release};

use holdfast_client::Reserved;

use crate::SPACE_BASE;
use crate::lock::lock;

/// So many count as the space's for plain pointers, or 0 without those. It never falls.
static RESERVED_BYTES: AtomicU64 = AtomicU64::new(0);
/// So many are mapped, which is more while a growth may yet be called off.
static MAPPED_BYTES: Mutex<u64> = Mutex::new(0);
/// The size that a space has last grown to. A program that asked for the size just before must reserve this much too.
static GROWN_BYTES: AtomicU64 = AtomicU64::new(0);

fn place_of(range: &Range<u64>) -> (*mut libc::c_void, usize) {
    (
        std::ptr::without_provenance_mut((SPACE_BASE + range.start) as usize),
        (range.end - range.start) as usize,
    )
}

fn map(range: &Range<u64>) -> io::Result<()> {
    let (start, len) = place_of(range);
    let flags = libc::MAP_PRIVATE | libc::MAP_ANONYMOUS | libc::MAP_NORESERVE | libc::MAP_FIXED_NOREPLACE;
    // SAFETY: this replaces no mapping.
    let is_mapped = unsafe { libc::mmap(start, len, libc::PROT_NONE, flags, -1, 0) } == start;
    if is_mapped { Ok(()) } else { Err(io::Error::last_os_error()) }
}

/// # Safety
/// [`map`] has made all of the range, and none of it counts as the space's.
unsafe fn unmap(range: &Range<u64>) {
    let (start, len) = place_of(range);
    // SAFETY: nothing can be stored there.
    unsafe { libc::munmap(start, len) };
}

fn map_up_to(bytes: u64, mapped_bytes: &mut u64) -> io::Result<()> {
    if bytes > *mapped_bytes {
        map(&(*mapped_bytes..bytes))?;
        *mapped_bytes = bytes;
    }
    Ok(())
}

/// For plain pointers: maps so many of the space's addresses, but for those that are already. Later growths extend that.
pub fn reserve_addresses(bytes: u64) -> io::Result<()> {
    let mut mapped_bytes = lock(&MAPPED_BYTES);
    let bytes = bytes.max(GROWN_BYTES.load(Acquire));
    map_up_to(bytes, &mut mapped_bytes)?;
    RESERVED_BYTES.fetch_max(bytes, Release);
    Ok(())
}

/// How many are reserved for plain pointers, if any.
#[inline]
pub fn reserved_addresses() -> Option<u64> {
    Some(RESERVED_BYTES.load(Acquire)).filter(|&bytes| bytes > 0)
}

/// See [`holdfast_client::Reserve`].
pub(crate) fn follow(new: Range<u64>) -> Reserved {
    let mut mapped_bytes = lock(&MAPPED_BYTES);
    GROWN_BYTES.store(new.start, Release);
    let Some(reserved_bytes) = reserved_addresses() else { return probe(&new) };
    if map_up_to(new.start, &mut mapped_bytes).is_err() {
        return Reserved::NotTheSpace;
    }
    RESERVED_BYTES.fetch_max(new.start, Release);
    let kept_bytes = new.end.max(reserved_bytes);
    if kept_bytes < *mapped_bytes {
        // SAFETY: that much was mapped, and less is reserved.
        unsafe { unmap(&(kept_bytes..*mapped_bytes)) };
        *mapped_bytes = kept_bytes;
    }
    map_up_to(new.end, &mut mapped_bytes).map_or(Reserved::NotTheRange, |()| Reserved::All)
}

/// Without plain pointers nothing stays mapped, so a limit on the process's addresses is no obstacle.
fn probe(new: &Range<u64>) -> Reserved {
    if new.is_empty() {
        return Reserved::All;
    }
    match map(new) {
        // SAFETY: it has just been mapped.
        Ok(()) => unsafe { unmap(new) },
        Err(error) if error.kind() == io::ErrorKind::AlreadyExists => return Reserved::NotTheRange,
        Err(_) => {}
    }
    Reserved::All
}
