//! Following `TZ` from a thread of the library's.
//!
//! A program with one thread may call `setenv` at any time, and that frees the list which `getenv` walks. Only the list that the
//! kernel made is never freed, so any other is read through the kernel.

use std::ffi::{CStr, c_char, c_void};

use xxhash_rust::xxh3::xxh3_64;

use crate::unsure_memory;

const PREFIX: &[u8] = b"TZ=";
const LONGEST_ENTRY: usize = 512;

unsafe extern "C" {
    static mut environ: *const *const c_char;
    safe static __libc_stack_end: usize;
}

/// A digest of `TZ`.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Zone(pub u64);

impl Zone {
    const UNSET: Zone = Zone(0);

    /// Only for the program's own threads.
    pub fn by_getenv() -> Zone {
        // SAFETY: the name is a C string.
        let text = unsafe { libc::getenv(c"TZ".as_ptr()) };
        // SAFETY: so is what `getenv` has found.
        if text.is_null() { Zone::UNSET } else { Zone::named(unsafe { CStr::from_ptr(text) }.to_bytes()) }
    }

    fn named(name: &[u8]) -> Zone {
        Zone(xxh3_64(name))
    }
}

/// The environment's list, as an executor last saw it.
#[derive(Default)]
pub(super) struct Environment {
    /// The addresses of its entries.
    entries: Vec<usize>,
    zone_entry: Option<usize>,
}

impl Environment {
    /// None if it cannot be told just now.
    pub fn zone(&mut self) -> Option<Zone> {
        let list = current_list();
        if list.is_null() {
            return Some(Zone::UNSET);
        }
        if is_kernels(list.cast()) {
            return Some(zone_in_kernels(list));
        }
        let entries = read_list(list.addr(), self.entries.len()).filter(|_| current_list() == list)?;
        if entries != self.entries {
            self.zone_entry = entries.iter().copied().find(|&entry| names_zone(entry));
            self.entries = entries;
        }
        let Some(entry) = self.zone_entry else { return Some(Zone::UNSET) };
        let mut text = [0; LONGEST_ENTRY];
        let len = unsure_memory::read(entry, &mut text);
        CStr::from_bytes_until_nul(&text[..len]).ok()?.to_bytes().strip_prefix(PREFIX).map(Zone::named)
    }
}

fn current_list() -> *const *const c_char {
    // SAFETY: the variable lasts, and the C library changes it with one store.
    unsafe { (&raw const environ).read_volatile() }
}

/// The kernel puts it on the first thread's stack, above all frames and below its random bytes.
fn is_kernels(list: *const c_void) -> bool {
    // SAFETY: `getauxval` has no conditions.
    (__libc_stack_end..unsafe { libc::getauxval(libc::AT_RANDOM) } as usize).contains(&list.addr())
}

/// `getenv` might walk a later list.
fn zone_in_kernels(list: *const *const c_char) -> Zone {
    // SAFETY: this list lasts, and ends in a null. Its entries are C strings, and `setenv` frees none.
    unsafe {
        let mut entries = (0..).map(|nth| list.add(nth).read_volatile()).take_while(|entry| !entry.is_null());
        let is_zone = |entry: &*const c_char| {
            (0..).zip(PREFIX).all(|(nth, &byte)| *entry.cast::<u8>().add(nth) == byte)
        };
        entries
            .find(is_zone)
            .map_or(Zone::UNSET, |it| Zone::named(CStr::from_ptr(it.add(PREFIX.len())).to_bytes()))
    }
}

fn read_list(address: usize, likely_len: usize) -> Option<Vec<usize>> {
    let mut entries = vec![0; likely_len + 1];
    loop {
        let len = unsure_memory::read(address, bytemuck::cast_slice_mut(&mut entries)) / size_of::<usize>();
        if let Some(end) = entries[..len].iter().position(|&entry| entry == 0) {
            entries.truncate(end);
            return Some(entries);
        }
        if len < entries.len() {
            return None;
        }
        entries.resize(2 * len, 0);
    }
}

fn names_zone(entry: usize) -> bool {
    let mut start = [0; PREFIX.len()];
    unsure_memory::read(entry, &mut start);
    start == PREFIX
}
