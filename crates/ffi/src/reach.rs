//! What a binding that lends copies of objects needs: to find them, and to keep a program within them.

use std::ffi::{c_char, c_void};
use std::sync::atomic::AtomicUsize;

use holdfast::{Addr, Error, Section, block_on};

use crate::handle::{Out, SectionHandle, cleared, string, with_section};
use crate::status::Status;

/// `block` is an `hf_range`.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_block_at(
    section: *const SectionHandle,
    addr: Addr,
    block: Out<[u64; 2]>,
) -> Status {
    let look_up = |section: &mut Section| {
        let block = cleared(block, "block", [0; 2])?;
        if let Some(found) = block_on(section.as_async().block_of_object(addr))? {
            *block = [found.addr.0, found.len];
        }
        Ok(())
    };
    // SAFETY: see the crate's rule.
    unsafe { with_section(section, look_up) }
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_refuse(section: *const SectionHandle, why: *const c_char) -> Status {
    // SAFETY: see the crate's rule.
    unsafe {
        with_section(section, |_| Err(Error::Invalid(String::from_utf8_lossy(string(why, "why")?).into())))
    }
}

/// A variable of the headers' own would be another in each plugin.
#[unsafe(no_mangle)]
pub extern "C" fn hf_process_slots() -> *mut c_void {
    static SLOTS: [AtomicUsize; 2] = [const { AtomicUsize::new(0) }; 2];
    SLOTS.as_ptr().cast_mut().cast()
}
