//! Walking the stack, as far as its frames are the caller's own.
//!
//! The frames that started a greenlet seem to be its callers, but are overwritten once it has been resumed from elsewhere. The
//! unwinder would crash on them before it reported any, so the walk ends at the first frame of greenlet's own module.

use std::ffi::{CStr, c_char, c_int, c_void};

unsafe extern "C" {
    fn _Unwind_Backtrace(visit: extern "C" fn(*mut c_void, *mut c_void) -> c_int, walk: *mut c_void)
    -> c_int;
    fn _Unwind_GetCFA(frame: *mut c_void) -> usize;
    fn _Unwind_GetIP(frame: *mut c_void) -> usize;
}

struct Walk<'a> {
    goes_on: &'a mut dyn FnMut(usize, usize) -> bool,
    is_on_greenlet: bool,
}

/// Gives `goes_on` the end and the return address of each frame that has an unwind table, the innermost first. Returns whether it
/// has come to the start of a greenlet.
#[cold]
pub fn walk_callers(goes_on: &mut dyn FnMut(usize, usize) -> bool) -> bool {
    extern "C" fn visit(frame: *mut c_void, walk: *mut c_void) -> c_int {
        // SAFETY: the unwinder passes a live frame, and the walk that it was given.
        let (walk, end, return_address) =
            unsafe { (&mut *walk.cast::<Walk>(), _Unwind_GetCFA(frame), _Unwind_GetIP(frame)) };
        walk.is_on_greenlet = is_greenlets(return_address);
        // Anything but zero ends the walk.
        (!(walk.goes_on)(end, return_address) || walk.is_on_greenlet).into()
    }
    let mut walk = Walk { goes_on, is_on_greenlet: false };
    // SAFETY: `visit` has the type that the unwinder calls, and does not unwind.
    unsafe { _Unwind_Backtrace(visit, (&raw mut walk).cast()) };
    walk.is_on_greenlet
}

fn is_greenlets(code: usize) -> bool {
    let path = path_of_module(code as *const c_void);
    // SAFETY: the loader keeps the name while the module's code is running.
    let path = if path.is_null() { &[] } else { unsafe { CStr::from_ptr(path) }.to_bytes() };
    let file = path.rsplit(|&byte| byte == b'/').next().unwrap_or_default();
    file.strip_prefix(b"_").unwrap_or(file).starts_with(b"greenlet.")
}

/// Null if there is none.
fn path_of_module(code: *const c_void) -> *const c_char {
    /// The fourth word of a `dl_find_object` is its `link_map`, whose second is the path.
    type Found = [*const [*const c_char; 2]; 16];
    type Find = unsafe extern "C" fn(*const c_void, &mut Found) -> c_int;
    let find = crate::weak!("_dl_find_object");
    // SAFETY: that is the function's type in glibc 2.35 and later, and both write only to what they are given.
    unsafe {
        // `dladdr` takes a lock, and searches the module's symbols.
        if let Some(find) = std::mem::transmute::<*const c_void, Option<Find>>(find) {
            let mut found: Found = [std::ptr::null(); 16];
            return if find(code, &mut found) == 0 { (*found[3])[1] } else { std::ptr::null() };
        }
        let mut found: libc::Dl_info = std::mem::zeroed();
        libc::dladdr(code, &raw mut found);
        found.dli_fname
    }
}
