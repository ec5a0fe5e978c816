//! Hearing of an exit before any static object is destroyed.
//!
//! Exit handlers run youngest first, and a function's static object may be made at any time. So no handler of our own can
//! be sure to come first. Instead this library stands in for the two functions of the C++ ABI through which destructors
//! are registered and libraries unloaded, and each destructor announces the exit before it runs. They are passed on
//! unchanged otherwise, and in the same order.
//!
//! That takes this library to be ahead of the C library in the loader's search, as it is if the executable links to it.

use std::cell::Cell;
use std::ffi::{CStr, c_int, c_void};
use std::ptr::null_mut;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicI32, AtomicPtr};

/// The C library also passes the exit's status.
type Destructor = unsafe extern "C-unwind" fn(object: *mut c_void, status: c_int);
type Register = unsafe extern "C" fn(Destructor, object: *mut c_void, module: *mut c_void) -> c_int;
type Finalize = unsafe extern "C-unwind" fn(module: *mut c_void);

// The program's own allocator may be the one whose destructor is being registered.
unsafe extern "C" {
    safe fn __libc_malloc(len: usize) -> *mut c_void;
    fn __libc_free(block: *mut c_void);
}

struct Registration {
    destructor: Destructor,
    object: *mut c_void,
}

thread_local! {
    /// `dlclose` destroys a library's statics too, and the process lives on.
    static IS_UNLOADING: Cell<bool> = const { Cell::new(false) };
    /// Set by each registration that comes through here.
    static HAS_REGISTERED: Cell<bool> = const { Cell::new(false) };
}

/// The function that one of ours stands in for. This takes no lock of ours, since the loader may hold its own.
fn original(name: &CStr, known: &AtomicPtr<c_void>) -> *mut c_void {
    if known.load(Relaxed).is_null() {
        // SAFETY: the name is a C string.
        let look_up = |scope| unsafe { libc::dlsym(scope, name.as_ptr()) };
        let next = look_up(libc::RTLD_NEXT);
        // If it is not behind this library, it is ahead.
        known.store(if next.is_null() { look_up(libc::RTLD_DEFAULT) } else { next }, Relaxed);
    }
    known.load(Relaxed)
}

unsafe extern "C-unwind" fn announce_and_destroy(registration: *mut c_void, status: c_int) {
    if !IS_UNLOADING.get() {
        holdfast::note_exit();
    }
    // SAFETY: `__cxa_atexit` made the registration, and the C library runs each one once.
    unsafe {
        let Registration { destructor, object } = registration.cast::<Registration>().read();
        __libc_free(registration);
        destructor(object, status);
    }
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn __cxa_atexit(
    destructor: Destructor,
    object: *mut c_void,
    module: *mut c_void,
) -> c_int {
    static ORIGINAL: AtomicPtr<c_void> = AtomicPtr::new(null_mut());
    HAS_REGISTERED.set(true);
    let registration = __libc_malloc(size_of::<Registration>());
    if registration.is_null() {
        return -1;
    }
    // SAFETY: the block has room for a registration, and the ABI gives the original this type.
    unsafe {
        registration.cast::<Registration>().write(Registration { destructor, object });
        let register = std::mem::transmute::<*mut c_void, Register>(original(c"__cxa_atexit", &ORIGINAL));
        let error = register(announce_and_destroy, registration, module);
        if error != 0 {
            __libc_free(registration);
        }
        error
    }
}

#[unsafe(no_mangle)]
pub unsafe extern "C-unwind" fn __cxa_finalize(module: *mut c_void) {
    static ORIGINAL: AtomicPtr<c_void> = AtomicPtr::new(null_mut());
    // Null stands for all modules.
    let was_unloading = IS_UNLOADING.replace(!module.is_null());
    // SAFETY: the ABI gives the original this type.
    unsafe { std::mem::transmute::<*mut c_void, Finalize>(original(c"__cxa_finalize", &ORIGINAL))(module) };
    IS_UNLOADING.set(was_unloading);
}

#[unsafe(no_mangle)]
pub extern "C" fn hf_hears_of_exit() -> c_int {
    const NOT_TRIED: c_int = -1;
    static ANSWER: AtomicI32 = AtomicI32::new(NOT_TRIED);
    if ANSWER.load(Relaxed) == NOT_TRIED {
        ANSWER.store(do_registrations_come_here().into(), Relaxed);
    }
    ANSWER.load(Relaxed)
}

/// Tries it, since another stand-in, such as a sanitizer's, may be ahead and pass them on.
fn do_registrations_come_here() -> bool {
    extern "C-unwind" fn do_nothing(_: *mut c_void, _: c_int) {}
    static MADE_UP_MODULE: AtomicI32 = AtomicI32::new(0);
    let module = MADE_UP_MODULE.as_ptr().cast();
    HAS_REGISTERED.set(false);
    // SAFETY: the ABI gives the function this type. Finalizing the module takes back this registration and no other.
    unsafe {
        let first = libc::dlsym(libc::RTLD_DEFAULT, c"__cxa_atexit".as_ptr());
        std::mem::transmute::<*mut c_void, Register>(first)(do_nothing, null_mut(), module);
        __cxa_finalize(module);
    }
    HAS_REGISTERED.get()
}
