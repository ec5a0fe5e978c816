//! The signals that ask a command to stop.

use std::ffi::c_int;
use std::io;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, LazyLock};

use signal_hook::consts::{SIGINT, SIGTERM};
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

/// From now on the signals only set the flag, and the command must stop by itself.
pub fn stop_flag(signals: &[c_int]) -> io::Result<Arc<AtomicBool>> {
    let stop = Arc::new(AtomicBool::new(false));
    for &signal in signals {
        flag::register(signal, stop.clone())?;
    }
    EXITS_AT_ONCE.store(false, Ordering::SeqCst);
    Ok(stop)
}
