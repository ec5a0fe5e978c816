//! How a thread rounds, and what it does with tiny numbers. A procedure's answer may depend on that.

/// The control bits of a thread's floating-point environment, without the flags that arithmetic raises.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct FloatMode(pub u64);

impl FloatMode {
    #[cfg(target_arch = "x86_64")]
    pub fn of_this_thread() -> FloatMode {
        const FLAGS: u32 = 0x3f;
        let (mut sse, mut x87) = (0_u32, 0_u16);
        // SAFETY: each instruction only stores a control register, in a variable of its size.
        unsafe {
            std::arch::asm!(
                "stmxcsr [{}]",
                "fnstcw [{}]",
                in(reg) &raw mut sse,
                in(reg) &raw mut x87,
                options(nostack, preserves_flags),
            );
        }
        FloatMode(u64::from(x87) << 32 | u64::from(sse & !FLAGS))
    }

    #[cfg(target_arch = "aarch64")]
    pub fn of_this_thread() -> FloatMode {
        let control;
        // SAFETY: it only reads a register that every program may read.
        unsafe {
            std::arch::asm!("mrs {}, fpcr", out(reg) control, options(nomem, nostack, preserves_flags))
        };
        FloatMode(control)
    }

    #[cfg(not(any(target_arch = "x86_64", target_arch = "aarch64")))]
    pub fn of_this_thread() -> FloatMode {
        unsafe extern "C" {
            safe fn fegetround() -> libc::c_int;
        }
        FloatMode(fegetround().cast_unsigned().into())
    }
}
