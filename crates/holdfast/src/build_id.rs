//! Telling whether two processes run the same code.
//!
//! A call may run in any process that has defined its procedure, so two builds of a program must not be taken for one.

use std::ffi::{CStr, CString, OsStr, c_int, c_void};
use std::mem::MaybeUninit;
use std::os::unix::ffi::OsStrExt;

use xxhash_rust::xxh3::Xxh3;

const NOTE_HEADER_BYTES: usize = 12;
const NT_GNU_BUILD_ID: u32 = 3;
const RTLD_DL_SYMENT: c_int = 1;
const SHN_UNDEF: u16 = 0;

struct Search {
    code: Vec<usize>,
    is_first: bool,
    hash: Xxh3,
}

/// A hash of the builds of the executable, and of the shared library that holds the address `code`, if one does.
pub(crate) fn build_of(code: usize) -> u128 {
    let code = stubs_name(code).map_or_else(|| vec![code], definitions_of);
    let mut search = Search { code, is_first: true, hash: Xxh3::new() };
    // SAFETY: `visit` takes its last argument for a `Search`, which outlives the call.
    unsafe { libc::dl_iterate_phdr(Some(visit), (&raw mut search).cast()) };
    search.hash.digest128()
}

/// In an executable with fixed addresses, the address of a library's function is that of a stub which jumps there.
/// Returns the function's name, if `code` is such a stub.
fn stubs_name(code: usize) -> Option<&'static CStr> {
    let mut place = MaybeUninit::<libc::Dl_info>::zeroed();
    let mut symbol = std::ptr::null_mut();
    // SAFETY: any address may be asked about. The place is valid as zeroes, and the symbol stays null if there is none.
    let (place, symbol) = unsafe {
        libc::dladdr1(code as *const c_void, place.as_mut_ptr(), &raw mut symbol, RTLD_DL_SYMENT);
        (place.assume_init(), symbol.cast::<libc::Elf64_Sym>().as_ref()?)
    };
    // SAFETY: the name is in the executable's table of symbols, which stays mapped.
    (symbol.st_shndx == SHN_UNDEF).then(|| unsafe { CStr::from_ptr(place.dli_sname) })
}

/// The addresses that the loaded libraries have for a name. A stub leads to one of them.
fn definitions_of(name: &CStr) -> Vec<usize> {
    let mut libraries: Vec<CString> = Vec::new();
    // SAFETY: `list_library` takes its last argument for such a list, which outlives the call.
    unsafe { libc::dl_iterate_phdr(Some(list_library), (&raw mut libraries).cast()) };
    // SAFETY: both names are C strings. Nothing is loaded, and the handle is used only while it is open.
    let look_up = |library: &CString| unsafe {
        let handle = libc::dlopen(library.as_ptr(), libc::RTLD_LAZY | libc::RTLD_NOLOAD);
        if handle.is_null() {
            return None;
        }
        let function = libc::dlsym(handle, name.as_ptr());
        libc::dlclose(handle);
        (!function.is_null()).then(|| function.addr())
    };
    libraries.iter().filter_map(look_up).collect()
}

unsafe extern "C" fn list_library(module: *mut libc::dl_phdr_info, _size: usize, list: *mut c_void) -> c_int {
    // SAFETY: the loader passes a live description, whose name is a C string, and `definitions_of` its list.
    let (name, list) = unsafe { (CStr::from_ptr((*module).dlpi_name), &mut *list.cast::<Vec<CString>>()) };
    list.push(name.into());
    0
}

unsafe extern "C" fn visit(module: *mut libc::dl_phdr_info, _size: usize, search: *mut c_void) -> c_int {
    // SAFETY: the loader passes a live description, and `build_of` its search.
    let (module, search) = unsafe { (&*module, &mut *search.cast::<Search>()) };
    // SAFETY: the description says where the module's program headers are, and how many.
    let headers = unsafe { std::slice::from_raw_parts(module.dlpi_phdr, module.dlpi_phnum.into()) };
    let start = |header: &libc::Elf64_Phdr| module.dlpi_addr.wrapping_add(header.p_vaddr) as usize;
    // SAFETY: it is used only on notes and readable segments, which stay mapped while the loader's lock is held.
    let bytes =
        |header| unsafe { std::slice::from_raw_parts(start(header) as *const u8, header.p_filesz as usize) };
    let segments = || headers.iter().filter(|header| header.p_type == libc::PT_LOAD);
    let is_executable = std::mem::take(&mut search.is_first);
    let holds = |code| segments().any(|it| (start(it)..start(it) + it.p_memsz as usize).contains(code));
    let has_code = search.code.iter().any(holds);
    if !is_executable && !has_code {
        return 0;
    }
    let mut notes = headers.iter().filter(|header| header.p_type == libc::PT_NOTE);
    if let Some(id) = notes.find_map(|header| find_build_id(bytes(header), header.p_align.max(4) as usize)) {
        search.hash.update(id);
        return 0;
    }
    // It was linked without an id. A library's file may have been replaced since it was loaded, so its memory counts too.
    // That alone would not do: constants that hold pointers lie in a segment which the loader has changed.
    let constant = segments().filter(|header| header.p_flags & (libc::PF_R | libc::PF_W) == libc::PF_R);
    constant.for_each(|header| search.hash.update(bytes(header)));
    // SAFETY: a module's name is a C string.
    let file = if is_executable { c"/proc/self/exe" } else { unsafe { CStr::from_ptr(module.dlpi_name) } };
    search.hash.update(&std::fs::read(OsStr::from_bytes(file.to_bytes())).unwrap_or_default());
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
    fn code_in_a_shared_library_has_another_build_than_the_executables() {
        let own = build_of(build_of as *const () as usize);
        assert_eq!(own, build_of(find_build_id as *const () as usize));
        // SAFETY: the name is a C string.
        let in_libc = unsafe { libc::dlsym(libc::RTLD_DEFAULT, c"qsort".as_ptr()) };
        assert_ne!(own, build_of(in_libc as usize));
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
