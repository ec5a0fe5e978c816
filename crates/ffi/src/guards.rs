//! Notes faults in the closed pages around the copies behind C++'s `->`, so that a stray access fails its try and not its process.
//!
//! The handler is here and not in the headers, since a plugin that had installed it could be unloaded.

use std::ffi::{c_int, c_void};
use std::ptr::null_mut;
use std::sync::OnceLock;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicUsize};

use libc::{SA_ONSTACK, SA_RESETHAND, SA_SIGINFO, SIG_DFL, SIG_IGN, SIGSEGV, sigaction, siginfo_t};

/// Some of the process's addresses. It is unused while `start` is 0, and holds none while `len` is.
pub struct Guard {
    start: AtomicUsize,
    len: AtomicUsize,
    has_faulted: AtomicBool,
}

const MOST_GUARDS: usize = 8192;

/// With no lock, which a handler or a forked child could not take.
static GUARDS: [Guard; MOST_GUARDS] = [const { Guard::unused() }; MOST_GUARDS];
static EARLIER_HANDLER: OnceLock<sigaction> = OnceLock::new();

impl Guard {
    const fn unused() -> Guard {
        Guard { start: AtomicUsize::new(0), len: AtomicUsize::new(0), has_faulted: AtomicBool::new(false) }
    }

    /// Lets an access to one of its addresses go on, and says whether it has.
    fn admit(&self, addr: usize) -> bool {
        let (start, len) = (self.start.load(SeqCst), self.len.load(SeqCst));
        // Another thread may have put it to a new use between the two loads.
        if start == 0 || addr.wrapping_sub(start) >= len || self.start.load(SeqCst) != start {
            return false;
        }
        self.has_faulted.store(true, SeqCst);
        // SAFETY: the page lies in the mapping that the guard was given.
        unsafe {
            let page = addr - addr % libc::sysconf(libc::_SC_PAGESIZE) as usize;
            libc::mprotect(page as *mut c_void, 1, libc::PROT_READ | libc::PROT_WRITE) == 0
        }
    }
}

unsafe extern "C" fn on_fault(signal: c_int, fault: *mut siginfo_t, context: *mut c_void) {
    // SAFETY: `fault` is valid if the present handler asks for it, and the earlier one's flags say which type it has.
    unsafe {
        // A later handler that `signal` has set calls this one, or puts it back, with no details.
        let present = present_handler();
        let was_sent = present.sa_flags & SA_SIGINFO == 0 || fault.is_null() || (*fault).si_code <= 0;
        if !was_sent && GUARDS.iter().any(|guard| guard.admit((*fault).si_addr().addr())) {
            return;
        }
        let (handler, flags) =
            EARLIER_HANDLER.get().map_or((SIG_DFL, 0), |it| (it.sa_sigaction, it.sa_flags));
        let is_used_up = flags & SA_RESETHAND != 0 && present.sa_sigaction == on_fault as *const () as usize;
        if handler == SIG_DFL || is_used_up || (handler == SIG_IGN && !was_sent) {
            libc::signal(signal, SIG_DFL);
        }
        type WithDetails = unsafe extern "C" fn(c_int, *mut siginfo_t, *mut c_void);
        match handler {
            SIG_DFL if was_sent => _ = libc::raise(signal),
            // A real fault comes again.
            SIG_DFL | SIG_IGN => {}
            _ if flags & SA_SIGINFO != 0 => {
                std::mem::transmute::<usize, WithDetails>(handler)(signal, fault, context)
            }
            _ => std::mem::transmute::<usize, unsafe extern "C" fn(c_int)>(handler)(signal),
        }
    }
}

fn present_handler() -> sigaction {
    // SAFETY: all zeros are a valid `sigaction`.
    unsafe {
        let mut action = std::mem::zeroed();
        sigaction(SIGSEGV, std::ptr::null(), &mut action);
        action
    }
}

/// Only once: a handler that the program has installed since may pass faults on to this one.
fn install_handler() {
    static IS_INSTALLED: AtomicBool = AtomicBool::new(false);
    if IS_INSTALLED.load(SeqCst) || IS_INSTALLED.swap(true, SeqCst) {
        return;
    }
    // SAFETY: `on_fault` has the type that its flags say.
    unsafe {
        let mut action = present_handler();
        EARLIER_HANDLER.get_or_init(|| action);
        // The earlier handler runs inside this one, so its mask and its other flags stay.
        let stack = if matches!(action.sa_sigaction, SIG_DFL | SIG_IGN) { SA_ONSTACK } else { 0 };
        action.sa_sigaction = on_fault as *const () as usize;
        action.sa_flags = action.sa_flags & !SA_RESETHAND | SA_SIGINFO | stack;
        sigaction(SIGSEGV, &action, null_mut());
    }
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_guard_begin(start: *mut c_void, len: usize) -> Option<&'static Guard> {
    install_handler();
    let mut unused = GUARDS.iter().filter(|guard| guard.start.load(SeqCst) == 0);
    let guard = unused.find(|guard| guard.start.compare_exchange(0, start.addr(), SeqCst, SeqCst).is_ok())?;
    guard.has_faulted.store(false, SeqCst);
    guard.len.store(len, SeqCst);
    Some(guard)
}

#[unsafe(no_mangle)]
pub extern "C" fn hf_guard_has_faulted(guard: Option<&Guard>) -> c_int {
    guard.is_some_and(|guard| guard.has_faulted.load(SeqCst)).into()
}

#[unsafe(no_mangle)]
pub extern "C" fn hf_guard_end(guard: Option<&Guard>) {
    if let Some(guard) = guard {
        guard.len.store(0, SeqCst);
        guard.start.store(0, SeqCst);
    }
}
