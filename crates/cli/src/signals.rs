//! The signals that ask a command to stop.

use std::ffi::c_int;
use std::io;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, LazyLock};

use signal_hook::consts::{SIGALRM, SIGHUP, SIGINT, SIGQUIT, SIGTERM, SIGUSR1, SIGUSR2, SIGXCPU};
use signal_hook::flag;

pub const STOPS: [c_int; 2] = [SIGTERM, SIGINT];

/// True until the command stops in a way of its own.
static EXITS_AT_ONCE: LazyLock<Arc<AtomicBool>> = LazyLock::new(|| Arc::new(AtomicBool::new(true)));

/// The kernel drops a signal that a container's first process does not handle. This has it end like any other process.
pub fn obey_as_first_process() -> io::Result<()> {
    if std::process::id() == 1 {
        for signal in STOPS {
            flag::register_conditional_shutdown(signal, 128 + signal, EXITS_AT_ONCE.clone())?;
        }
    }
    Ok(())
}

/// A parent may have left SIGCHLD ignored, and then no child's exit could be learnt.
pub fn keep_exits_of_children() {
    // SAFETY: no handler is installed.
    unsafe { libc::signal(libc::SIGCHLD, libc::SIG_DFL) };
}

/// From now on the signals only set the flag, and the command must stop by itself. Under `nohup`, a hang-up stays ignored.
pub fn stop_flag(signals: &[c_int]) -> io::Result<Arc<AtomicBool>> {
    let stop = Arc::new(AtomicBool::new(false));
    for &signal in signals.iter().filter(|&&it| it != SIGHUP || !is_ignored(it)) {
        flag::register(signal, stop.clone())?;
    }
    EXITS_AT_ONCE.store(false, Ordering::SeqCst);
    Ok(stop)
}

/// What Slurm may send to every process of a job, and mean for its program.
pub fn warnings() -> impl Iterator<Item = c_int> {
    [SIGQUIT, SIGUSR1, SIGUSR2, SIGALRM, SIGXCPU].into_iter().chain(libc::SIGRTMIN()..=libc::SIGRTMAX())
}

/// Has this process and its children ignore whatever Slurm means for a job's program.
pub fn outlast_warnings_and_stops() {
    for signal in warnings().chain([SIGTERM, SIGINT, SIGHUP]) {
        // SAFETY: no handler is installed.
        unsafe { libc::signal(signal, libc::SIG_IGN) };
    }
}

fn is_ignored(signal: c_int) -> bool {
    // SAFETY: zeroes are a valid `sigaction`, and with no new one the call only fills that in.
    unsafe {
        let mut action: libc::sigaction = std::mem::zeroed();
        libc::sigaction(signal, std::ptr::null(), &mut action) == 0 && action.sa_sigaction == libc::SIG_IGN
    }
}
