//! What lets a binding read without a call into the library: a read-only try's pages, and a load's new ones.

use std::ptr::null;

use holdfast::{Addr, PAGE_BYTES, Section};

use crate::handle::{SectionHandle, with_open_section};
use crate::races;

/// A try that reads more than this lets go of its own pages, so a scan must not keep them all here.
const MAX_LENT_PAGES: usize = (256 << 20) / PAGE_BYTES;

#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_borrow_page(section: *const SectionHandle, addr: Addr) -> *const u8 {
    let mut bytes = null();
    // SAFETY: see the crate's rule.
    unsafe {
        with_open_section(section, |open, section: &mut Section| {
            let mut lent = open.lent_pages.borrow_mut();
            if let Some(page) = section.as_async().private_page(addr) {
                bytes = page;
            } else if lent.len() < MAX_LENT_PAGES
                && !races::are_sought()
                && let Some(page) = section.as_async().pinned_page(addr)
            {
                bytes = page.as_ptr();
                lent.push(page);
            }
            Ok(())
        })
    };
    bytes
}
