//! The checking mode goes by how the program was built, and not by how this library was.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use holdfast::{Addr, Options, Result};

use crate::handle::{SectionHandle, with_section_briefly};
use crate::status::Status;

static IS_DEFAULT: AtomicBool = AtomicBool::new(false);

pub fn options() -> Result<Options> {
    let mut options = Options::from_env()?;
    options.check_writes.get_or_insert(IS_DEFAULT.load(Relaxed));
    Ok(options)
}

#[unsafe(no_mangle)]
pub extern "C" fn hf_check_by_default() {
    IS_DEFAULT.store(true, Relaxed);
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_check_index(section: *const SectionHandle, base: Addr, target: Addr) -> Status {
    // SAFETY: see the crate's rule.
    unsafe { with_section_briefly(section, |section| section.as_async().check_index(base, target)) }
}
