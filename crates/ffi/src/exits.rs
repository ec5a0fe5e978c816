//! Hearing of an exit before any static object is destroyed.
//!
//! Exit handlers run youngest first, and a function's static object may be made at any time. So no handler of our own can
//! be sure to come first. A return from `main` is told by the main thread's thread-locals, which end before any handler.
//! For other threads this library stands in for `exit`, which does one store and goes on to the real one.
//!
//! That takes this library to be ahead of the C library in the loader's search, as it is if the executable links to it.

use std::ffi::{c_int, c_void};
use std::mem::MaybeUninit;
use std::ptr::{null, null_mut};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicPtr};

type Exit = unsafe extern "C-unwind" fn(status: c_int) -> !;

static REAL_EXIT: AtomicPtr<c_void> = AtomicPtr::new(null_mut());
static STANDS_IN: AtomicBool = AtomicBool::new(false);

/// A lookup takes the loader's lock and clears `dlerror`, so all are made while the loader is at work anyway.
#[used]
#[unsafe(link_section = ".init_array")]
static AT_LOAD: extern "C" fn() = prepare;

extern "C" fn prepare() {
    REAL_EXIT.store(find_real_exit(), Relaxed);
    if module_of(find_programs_exit()) == module_of(STANDS_IN.as_ptr().cast()) {
        // Being ahead of the C library, this one was loaded with the executable, and so by the main thread.
        holdfast::watch_main_thread();
        STANDS_IN.store(true, Relaxed);
    }
}

fn find_real_exit() -> *mut c_void {
    // SAFETY: the name is a C string.
    let look_up = |scope| unsafe { libc::dlsym(scope, c"exit".as_ptr()) };
    let next = look_up(libc::RTLD_NEXT);
    // If it is not behind this library, it is ahead.
    if next.is_null() { look_up(libc::RTLD_DEFAULT) } else { next }
}

/// This library's own scope may differ, as under `RTLD_DEEPBIND`.
fn find_programs_exit() -> *mut c_void {
    // SAFETY: null names the executable, which is never unloaded, and the name is a C string.
    unsafe { libc::dlsym(libc::dlopen(null(), libc::RTLD_LAZY), c"exit".as_ptr()) }
}

/// The start of the executable or library that holds `address`, or null.
fn module_of(address: *const c_void) -> *mut c_void {
    let mut info = MaybeUninit::<libc::Dl_info>::zeroed();
    // SAFETY: `dladdr` only compares the address, and all zeros is a valid `Dl_info`.
    unsafe {
        libc::dladdr(address, info.as_mut_ptr());
        info.assume_init().dli_fbase
    }
}

#[unsafe(no_mangle)]
pub unsafe extern "C-unwind" fn exit(status: c_int) -> ! {
    holdfast::note_exit();
    let known = REAL_EXIT.load(Relaxed);
    // Another library's initialiser may exit before ours has run.
    let real = if known.is_null() { find_real_exit() } else { known };
    // SAFETY: C gives `exit` this type.
    unsafe { std::mem::transmute::<*mut c_void, Exit>(real)(status) }
}

#[unsafe(no_mangle)]
pub extern "C" fn hf_hears_of_exit() -> c_int {
    STANDS_IN.load(Relaxed).into()
}
