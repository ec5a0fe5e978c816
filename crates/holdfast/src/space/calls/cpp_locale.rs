//! C++'s global locale, by which new streams format. The C library's locale need not be the same.

use std::ffi::{CStr, c_char, c_int, c_void};
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicPtr, AtomicU64};

use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::chance::unshared;
use crate::forks::without_forks;

/// `std::locale::_Impl`, to which a `std::locale` is one pointer. libstdc++'s headers have it, so it cannot change.
#[repr(C)]
struct Locale {
    references: c_int,
    facets: *const c_void,
    facet_count: usize,
    caches: *const c_void,
    /// One for each category. The first is null if the locale has no name, and the second if all are the same.
    names: *const [*const c_char; 12],
}

type Method = unsafe extern "C" fn(*mut *const Locale);

/// `std::locale`'s constructor and destructor, in a libstdc++ that the loader did not show to this library.
static LATE_METHODS: [AtomicPtr<c_void>; 2] = [const { AtomicPtr::new(std::ptr::null_mut()) }; 2];

fn methods() -> Option<[Method; 2]> {
    let linked = [crate::weak!("_ZNSt6localeC1Ev"), crate::weak!("_ZNSt6localeD1Ev")];
    let late = LATE_METHODS.each_ref().map(|it| it.load(Acquire).cast_const());
    let found = [linked, late].into_iter().find(|both| both.iter().all(|it| !it.is_null()))?;
    // SAFETY: the functions of these names have this type.
    Some(found.map(|it| unsafe { std::mem::transmute::<*const c_void, Method>(it) }))
}

/// Call when a procedure is defined. It may be a plugin's, which has brought libstdc++ along.
pub(super) fn look_for_library() {
    if methods().is_some() {
        return;
    }
    // SAFETY: the names are C strings. The library is never closed, so its functions last.
    unsafe {
        let library = libc::dlopen(c"libstdc++.so.6".as_ptr(), libc::RTLD_LAZY | libc::RTLD_NOLOAD);
        if library.is_null() {
            libc::dlerror();
            return;
        }
        for (method, name) in LATE_METHODS.iter().zip([c"_ZNSt6localeC1Ev", c"_ZNSt6localeD1Ev"]) {
            method.store(libc::dlsym(library, name.as_ptr()), Release);
        }
    }
}

/// The same in two processes only if their locales are known to be.
pub(super) fn digest() -> u64 {
    let add_name = |digest, name: &CStr| xxh3_64_with_seed(name.to_bytes(), digest);
    let Some([construct, destroy]) = methods() else { return add_name(0, c"C") };
    // The constructor may take a lock.
    // SAFETY: it makes a copy of the global locale, whose names last until that is destroyed.
    without_forks(|| unsafe {
        let mut locale = std::ptr::null();
        construct(&raw mut locale);
        let names = &*(*locale).names;
        let digest = if names[0].is_null() {
            of_unnamed(locale)
        } else {
            names.iter().take_while(|it| !it.is_null()).map(|&it| CStr::from_ptr(it)).fold(0, add_name)
        };
        destroy(&raw mut locale);
        digest
    })
}

/// Nothing tells what a program's own facets do, so no other process has this.
fn of_unnamed(locale: *const Locale) -> u64 {
    static LOT: AtomicU64 = AtomicU64::new(0);
    if LOT.load(Relaxed) == 0 {
        let _ = LOT.compare_exchange(0, unshared() | 1, Relaxed, Relaxed);
    }
    // A forked child has its parent's lot.
    let own = [locale.addr() as u64, std::process::id().into()];
    xxh3_64_with_seed(bytemuck::bytes_of(&own), LOT.load(Relaxed))
}
