//! Finding a function that only some processes have, such as a sanitizer's. `dlsym` would call the program's `malloc`.

/// Its address, or null. The loader settles this before any of the library's code runs, and for good.
#[doc(hidden)]
#[macro_export]
macro_rules! weak {
    ($name:literal) => {{
        let function: *const std::ffi::c_void;
        // SAFETY: it reads the loader's entry for a weak name, which is null if nothing defines that.
        #[cfg(target_arch = "x86_64")]
        unsafe {
            std::arch::asm!(
                concat!(".weak ", $name),
                concat!("mov {}, qword ptr [rip + ", $name, "@GOTPCREL]"),
                out(reg) function,
                options(pure, nomem, nostack, preserves_flags),
            );
        }
        #[cfg(not(target_arch = "x86_64"))]
        {
            function = std::ptr::null();
        }
        function
    }};
}
