//! Allocation and named roots.

use std::ffi::{CString, c_char, c_void};
use std::mem::MaybeUninit;

use holdfast::{Addr, Section, block_on};

use crate::cancellation::uncancellable;
use crate::debugger::Change;
use crate::handle::{Out, SectionHandle, beside_section, cleared, null, string, with_section};
use crate::status::Status;

#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_alloc(
    section: *const SectionHandle,
    len: usize,
    near: Addr,
    addr: Out<Addr>,
) -> Status {
    let mut block = Addr::NULL;
    let alloc = |section: &mut Section| {
        let addr = cleared(addr, "addr", Addr::NULL)?;
        block = section.alloc(len, near)?;
        *addr = block;
        Ok(())
    };
    // SAFETY: see the crate's rule.
    unsafe { after_alloc(with_section(section, alloc), section, block, len) }
}

/// Tells the recent lines and a debugger that a new block is zero, if `status` says that there is one. `section` must be null or live.
pub unsafe fn after_alloc(status: Status, section: *const SectionHandle, block: Addr, len: usize) -> Status {
    if status == Status::OK {
        // SAFETY: the caller's promise.
        unsafe { beside_section(section, |open| open.note(block, Change::Zero(len))) };
    }
    status
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_free(section: *const SectionHandle, addr: Addr) -> Status {
    // SAFETY: see the crate's rule.
    unsafe { hf_free_and_measure(section, addr, Some(&mut MaybeUninit::uninit())) }
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_free_and_measure(
    section: *const SectionHandle,
    addr: Addr,
    len: Out<usize>,
) -> Status {
    let free = |section: &mut Section| {
        let len = cleared(len, "len", 0)?;
        *len = block_on(section.as_async().free_and_measure(addr))? as usize;
        Ok(())
    };
    // SAFETY: see the crate's rule.
    unsafe { with_section(section, free) }
}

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
pub unsafe extern "C" fn hf_root_get(
    section: *const SectionHandle,
    name: *const c_char,
    addr: Out<Addr>,
) -> Status {
    // SAFETY: see the crate's rule.
    unsafe { hf_root_get_tagged(section, name, addr, None) }
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_root_set(
    section: *const SectionHandle,
    name: *const c_char,
    addr: Addr,
) -> Status {
    // SAFETY: see the crate's rule.
    unsafe { hf_root_set_tagged(section, name, addr, 0) }
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_root_get_tagged(
    section: *const SectionHandle,
    name: *const c_char,
    addr: Out<Addr>,
    tag: Out<u64>,
) -> Status {
    let get = |section: &mut Section| {
        let addr = cleared(addr, "addr", Addr::NULL)?;
        // SAFETY: see the crate's rule.
        let name = unsafe { string(name, "name") }?;
        let root = block_on(section.as_async().root_get_tagged(name))?;
        *addr = root.0;
        tag.map(|tag| tag.write(root.1));
        Ok(())
    };
    // SAFETY: see the crate's rule.
    unsafe { with_section(section, get) }
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_root_set_tagged(
    section: *const SectionHandle,
    name: *const c_char,
    addr: Addr,
    tag: u64,
) -> Status {
    // SAFETY: see the crate's rule.
    unsafe {
        with_section(section, |section| {
            block_on(section.as_async().root_set_tagged(string(name, "name")?, addr, tag))
        })
    }
}

/// Lists something in a section, and then visits each item. By then the section is free for the visitor to use.
/// `section` must be as for [`with_section`].
unsafe fn each<V: Copy, T>(
    section: *const SectionHandle,
    visitor: Option<V>,
    list: impl FnOnce(&mut Section) -> holdfast::Result<Vec<T>>,
    visit: impl Fn(V, T),
) -> Status {
    let mut items = Vec::new();
    let gather = |section: &mut Section| {
        visitor.ok_or_else(|| null("visit"))?;
        list(section).map(|listed| items = listed)
    };
    // SAFETY: the caller's promise.
    let status = unsafe { with_section(section, gather) };
    if let Some(visitor) = visitor {
        uncancellable(|| items.into_iter().for_each(|item| visit(visitor, item)));
    }
    status
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_each_allocation(
    section: *const SectionHandle,
    visit: Option<unsafe extern "C" fn(Addr, usize, *mut c_void)>,
    arg: *mut c_void,
) -> Status {
    // SAFETY: see the crate's rule.
    unsafe {
        each(section, visit, Section::allocations, |visit, block| visit(block.addr, block.len as usize, arg))
    }
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_each_root(
    section: *const SectionHandle,
    visit: Option<unsafe extern "C" fn(*const c_char, Addr, *mut c_void)>,
    arg: *mut c_void,
) -> Status {
    // SAFETY: see the crate's rule. A name that holds a zero byte, as only Rust can set, shows as empty.
    unsafe {
        each(section, visit, Section::roots, |visit, (name, addr)| {
            visit(CString::new(name).unwrap_or_default().as_ptr(), addr, arg)
        })
    }
}
