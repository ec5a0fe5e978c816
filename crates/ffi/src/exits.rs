//! Hearing of an exit before any static object is destroyed.
//!
//! Exit handlers run youngest first, and a function's static object may be made at any time. So no handler of our own can
//! be sure to come first. A return from `main` is told by the main thread's thread-locals, which end before any handler.
//! For other threads this library stands in for `exit` and `quick_exit`. But `err`, `error` and others exit from inside the C
//! library. So it also stands in for the two functions that register handlers, and follows each with a younger one of its own.
//!
//! That takes this library to be ahead of the C library in the loader's search, as it is if the executable links to it. Otherwise
//! the process executes no calls.

use std::ffi::{CStr, c_int, c_void};
use std::mem::{MaybeUninit, transmute};
use std::ptr::{null, null_mut};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicPtr};

type Exit = unsafe extern "C-unwind" fn(status: c_int) -> !;
type AtExit = unsafe extern "C" fn(handler: *mut c_void, argument: *mut c_void, module: *mut c_void) -> c_int;
type OnExit = unsafe extern "C" fn(handler: *mut c_void, argument: *mut c_void) -> c_int;

/// A function of the C library's that this one stands in for.
struct Real {
    name: &'static CStr,
    address: AtomicPtr<c_void>,
}

static EXIT: Real = Real::named(c"exit");
static QUICK_EXIT: Real = Real::named(c"quick_exit");
static AT_EXIT: Real = Real::named(c"__cxa_atexit");
static ON_EXIT: Real = Real::named(c"on_exit");
static STANDS_IN: AtomicBool = AtomicBool::new(false);

impl Real {
    const fn named(name: &'static CStr) -> Real {
        Real { name, address: AtomicPtr::new(null_mut()) }
    }

    /// Another library's initialiser may need it before ours has run.
    fn find(&self) -> *mut c_void {
        if self.address.load(Relaxed).is_null() {
            // SAFETY: the name is a C string.
            let look_up = |scope| unsafe { libc::dlsym(scope, self.name.as_ptr()) };
            let next = look_up(libc::RTLD_NEXT);
            // If it is not behind this library, it is ahead.
            self.address.store(if next.is_null() { look_up(libc::RTLD_DEFAULT) } else { next }, Relaxed);
        }
        self.address.load(Relaxed)
    }
}

/// A lookup takes the loader's lock and clears `dlerror`, so all are made while the loader is at work anyway.
#[used]
#[unsafe(link_section = ".init_array")]
static AT_LOAD: extern "C" fn() = prepare;

extern "C" fn prepare() {
    for real in [&EXIT, &QUICK_EXIT, &AT_EXIT, &ON_EXIT] {
        real.find();
    }
    if module_of(find_programs_exit()) == module_of(STANDS_IN.as_ptr().cast()) {
        // Being ahead of the C library, this one was loaded with the executable, and so by the main thread.
        holdfast::watch_main_thread();
        STANDS_IN.store(true, Relaxed);
    }
}

/// Where the program's calls of `exit` go, or those of its kin if that cannot be seen. This library's own scope may differ, as under
/// `RTLD_DEEPBIND`.
fn find_programs_exit() -> *mut c_void {
    // SAFETY: null names the executable, which is never unloaded, and the name is a C string.
    let find =
        |real: &Real| unsafe { libc::dlsym(libc::dlopen(null(), libc::RTLD_LAZY), real.name.as_ptr()) };
    [&EXIT, &QUICK_EXIT, &ON_EXIT].into_iter().map(find).find(|&found| !is_stub(found)).unwrap_or(null_mut())
}

/// An executable that is not position-independent has one for each function whose address it takes, as the pass for plain pointers does.
fn is_stub(function: *mut c_void) -> bool {
    const RTLD_DL_SYMENT: c_int = 1;
    const SHN_UNDEF: u16 = 0;
    let mut info = MaybeUninit::<libc::Dl_info>::zeroed();
    let mut symbol: *const libc::Elf64_Sym = null();
    // SAFETY: it only compares the address, and with this flag leaves `symbol` null or at an entry of a module that is loaded.
    unsafe {
        libc::dladdr1(function, info.as_mut_ptr(), (&raw mut symbol).cast(), RTLD_DL_SYMENT);
        symbol.as_ref().is_some_and(|symbol| symbol.st_shndx == SHN_UNDEF)
    }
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
    // SAFETY: C gives it this type.
    unsafe { transmute::<*mut c_void, Exit>(EXIT.find())(status) }
}

#[unsafe(no_mangle)]
pub unsafe extern "C-unwind" fn quick_exit(status: c_int) -> ! {
    holdfast::note_exit();
    // SAFETY: C gives it this type.
    unsafe { transmute::<*mut c_void, Exit>(QUICK_EXIT.find())(status) }
}

/// `atexit` comes here too.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn __cxa_atexit(
    handler: *mut c_void,
    argument: *mut c_void,
    module: *mut c_void,
) -> c_int {
    // SAFETY: the C++ ABI gives it this type, and the arguments are the caller's.
    go_first(unsafe { transmute::<*mut c_void, AtExit>(AT_EXIT.find())(handler, argument, module) })
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn on_exit(handler: *mut c_void, argument: *mut c_void) -> c_int {
    // SAFETY: the C library gives it this type, and the arguments are the caller's.
    go_first(unsafe { transmute::<*mut c_void, OnExit>(ON_EXIT.find())(handler, argument) })
}

/// Passes on the result of a registration. Ours names no module, so that no `dlclose` is taken for an exit.
fn go_first(error: c_int) -> c_int {
    if error != 0 || !STANDS_IN.load(Relaxed) || !holdfast::has_been_executor() {
        return error;
    }
    let handler = holdfast::note_exit as *mut c_void;
    // SAFETY: as above. The handler may ignore its argument, and this library was loaded with the executable, so it stays.
    if unsafe { transmute::<*mut c_void, AtExit>(AT_EXIT.find())(handler, null_mut(), null_mut()) } != 0 {
        // The exit might go unheard, so the process stops executing now.
        holdfast::note_exit();
    }
    0
}

#[unsafe(no_mangle)]
pub extern "C" fn hf_hears_of_exit() -> c_int {
    STANDS_IN.load(Relaxed).into()
}
