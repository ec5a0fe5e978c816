//! Roots with layouts.

use std::ffi::{c_char, c_int};

use holdfast::{Addr, RootType, Section, block_on};

use crate::handle::{Out, SectionHandle, buffer, cleared, string, with_section};
use crate::status::{Status, report_briefly};

#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_root_get_typed(
    section: *const SectionHandle,
    name: *const c_char,
    tag: u64,
    layout: *const c_char,
    addr: Out<Addr>,
    differs: Out<c_int>,
) -> Status {
    let differs = differs.map(|differs| differs.write(0));
    let get = |section: &mut Section| {
        let addr = cleared(addr, "addr", Addr::NULL)?;
        // SAFETY: see the crate's rule.
        let (name, layout) = unsafe { (string(name, "name")?, string(layout, "layout")?) };
        let wanted = RootType { tag, layout };
        let Some(differs) = differs else {
            return block_on(section.as_async().root_get_typed(name, wanted)).map(|found| *addr = found);
        };
        let found = block_on(section.as_async().root_match(name, wanted))?;
        *differs = found.is_err().into();
        // This leaves the difference for `hf_last_error`.
        report_briefly(|| found.map(|found| *addr = found));
        Ok(())
    };
    // SAFETY: see the crate's rule.
    unsafe { with_section(section, get) }
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_root_get_if(
    section: *const SectionHandle,
    name: *const c_char,
    tag: u64,
    layout: *const c_char,
    addr: Out<Addr>,
) -> Status {
    let get = |section: &mut Section| {
        let addr = cleared(addr, "addr", Addr::NULL)?;
        // SAFETY: see the crate's rule.
        let (name, layout) = unsafe { (string(name, "name")?, string(layout, "layout")?) };
        block_on(section.as_async().root_get_if(name, RootType { tag, layout })).map(|found| *addr = found)
    };
    // SAFETY: see the crate's rule.
    unsafe { with_section(section, get) }
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_root_set_typed(
    section: *const SectionHandle,
    name: *const c_char,
    tag: u64,
    layout: *const c_char,
    addr: Addr,
) -> Status {
    // SAFETY: see the crate's rule.
    unsafe {
        with_section(section, |section| {
            let to = RootType { tag, layout: string(layout, "layout")? };
            block_on(section.as_async().root_set_typed(string(name, "name")?, addr, to))
        })
    }
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_root_record_layout(
    section: *const SectionHandle,
    name: *const c_char,
    tag: u64,
    layout: *const c_char,
) -> Status {
    // SAFETY: see the crate's rule.
    unsafe {
        with_section(section, |section| {
            let of = RootType { tag, layout: string(layout, "layout")? };
            block_on(section.as_async().root_record_layout(string(name, "name")?, of))
        })
    }
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_root_get_layout(
    section: *const SectionHandle,
    name: *const c_char,
    into: *mut u8,
    capacity: usize,
    len: Out<usize>,
) -> Status {
    let get = |section: &mut Section| {
        let len = cleared(len, "len", 0)?;
        // SAFETY: see the crate's rule.
        let (name, into) = unsafe { (string(name, "name")?, buffer(into, capacity, "into")?) };
        let json = block_on(section.as_async().root_get_layout(name))?.unwrap_or_default();
        *len = json.len();
        if let Some(room) = capacity.checked_sub(1) {
            let copied = json.len().min(room);
            into[..copied].copy_from_slice(&json[..copied]);
            into[copied] = 0;
        }
        Ok(())
    };
    // SAFETY: see the crate's rule.
    unsafe { with_section(section, get) }
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_root_set_layout(
    section: *const SectionHandle,
    name: *const c_char,
    layout: *const c_char,
) -> Status {
    // SAFETY: see the crate's rule.
    unsafe {
        with_section(section, |section| {
            let layout = (!layout.is_null()).then(|| string(layout, "layout")).transpose()?;
            block_on(section.as_async().root_set_layout(string(name, "name")?, layout))
        })
    }
}
