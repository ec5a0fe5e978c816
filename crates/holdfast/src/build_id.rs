//! Telling whether two processes run the same code.
//!
//! A call may run in any process that has defined its procedure, so two functions, or two builds of anything that they may call,
//! must not be taken for one.

use std::ffi::{c_int, c_void};

use xxhash_rust::xxh3::Xxh3;

use crate::forks::without_forks;

const NOTE_HEADER_BYTES: usize = 12;
const NT_GNU_BUILD_ID: u32 = 3;

struct Search {
    code: usize,
    skips_other_modules: bool,
    is_first: bool,
    has_found_code: bool,
    has_unknown_module: bool,
    hash: Xxh3,
}

/// A hash of the builds of the executable and of all loaded libraries, in the loader's order, and of the place of the address `code`
/// among them. There is none if the code was made at run time, or if some library's build cannot be told.
pub(crate) fn identify(code: usize) -> Option<u128> {
    search(code, false)
}

/// Likewise, but only of the executable or library that holds the code.
pub(crate) fn identify_alone(code: usize) -> Option<u128> {
    search(code, true)
}

fn search(code: usize, skips_other_modules: bool) -> Option<u128> {
    let mut search = Search {
        code,
        skips_other_modules,
        is_first: true,
        has_found_code: false,
        has_unknown_module: false,
        hash: Xxh3::new(),
    };
    // The C library does not release this function's lock in a child.
    // SAFETY: `visit` takes its last argument for a `Search`, which outlives the call.
    without_forks(|| unsafe { libc::dl_iterate_phdr(Some(visit), (&raw mut search).cast()) });
    (search.has_found_code && !search.has_unknown_module).then(|| search.hash.digest128())
}

unsafe extern "C" fn visit(module: *mut libc::dl_phdr_info, _size: usize, search: *mut c_void) -> c_int {
    // SAFETY: the loader passes a live description, and `identify` its search.
    let (module, search) = unsafe { (&*module, &mut *search.cast::<Search>()) };
    // SAFETY: the description says where the module's program headers are, and how many.
    let headers = unsafe { std::slice::from_raw_parts(module.dlpi_phdr, module.dlpi_phnum.into()) };
    let start = |header: &libc::Elf64_Phdr| module.dlpi_addr.wrapping_add(header.p_vaddr) as usize;
    // SAFETY: it is used only on notes and readable segments, which stay mapped while the loader's lock is held.
    let bytes =
        |header| unsafe { std::slice::from_raw_parts(start(header) as *const u8, header.p_filesz as usize) };
    let segments = || headers.iter().filter(|header| header.p_type == libc::PT_LOAD);
    let is_executable = std::mem::take(&mut search.is_first);
    let holds =
        |address| segments().any(|it| (start(it)..start(it) + it.p_memsz as usize).contains(&address));
    // The kernel's own library only makes system calls, and would keep machines with different kernels apart.
    // SAFETY: `getauxval` has no conditions.
    if holds(unsafe { libc::getauxval(libc::AT_SYSINFO_EHDR) } as usize) {
        return 0;
    }
    if holds(search.code) {
        search.hash.update(&search.code.wrapping_sub(module.dlpi_addr as usize).to_le_bytes());
        search.has_found_code = true;
    } else if search.skips_other_modules {
        return 0;
    }
    let mut notes = headers.iter().filter(|header| header.p_type == libc::PT_NOTE);
    if let Some(id) = notes.find_map(|header| find_build_id(bytes(header), header.p_align.max(4) as usize)) {
        search.hash.update(id);
        return 0;
    }
    // It was linked without an id. Its memory does not tell all, since the loader and the program have changed parts of it. A
    // library's file may have been replaced since it was loaded, but the kernel keeps the executable's.
    match is_executable.then(|| std::fs::read("/proc/self/exe")) {
        Some(Ok(file)) => search.hash.update(&file),
        _ => search.has_unknown_module = true,
    }
    // That file is the loader's, if the program was started through it.
    let constant = segments().filter(|header| header.p_flags & (libc::PF_R | libc::PF_W) == libc::PF_R);
    constant.filter(|_| is_executable).for_each(|header| search.hash.update(bytes(header)));
    0
}

fn find_build_id(mut notes: &[u8], align: usize) -> Option<&[u8]> {
    loop {
        let header = notes.first_chunk::<NOTE_HEADER_BYTES>()?.as_chunks().0;
        let [name_len, id_len, kind] = [0, 1, 2].map(|nth| u32::from_ne_bytes(header[nth]));
        let name_end = NOTE_HEADER_BYTES + name_len as usize;
        let id_start = name_end.next_multiple_of(align);
        let id_end = id_start + id_len as usize;
        if kind == NT_GNU_BUILD_ID && notes.get(NOTE_HEADER_BYTES..name_end)? == b"GNU\0" {
            return notes.get(id_start..id_end);
        }
        notes = notes.get(id_end.next_multiple_of(align)..)?;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_function_has_an_id_of_its_own_and_code_in_no_module_has_none() {
        let own = identify(identify as *const () as usize).unwrap();
        assert_eq!(own, identify(identify as *const () as usize).unwrap());
        assert_ne!(own, identify(find_build_id as *const () as usize).unwrap());
        // SAFETY: the name is a C string.
        let in_libc = unsafe { libc::dlsym(libc::RTLD_DEFAULT, c"qsort".as_ptr()) };
        assert_ne!(own, identify(in_libc as usize).unwrap());
        assert_eq!(identify((&raw const own).addr()), None);
    }

    #[test]
    fn the_id_is_found_behind_another_note() {
        let note = |kind: u32, id: &[u8]| {
            let header = [4, id.len() as u32, kind].map(u32::to_ne_bytes).concat();
            [&header, &b"GNU\0"[..], id].concat()
        };
        assert_eq!(
            find_build_id(&[note(1, b"abi."), note(3, b"build id")].concat(), 4),
            Some(&b"build id"[..])
        );
        assert_eq!(find_build_id(&note(1, b"abi."), 4), None);
    }
}
