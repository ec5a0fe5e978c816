//! Tells whether a copy has read from the terminal, which cannot give its successor the same.

use std::io::stdin;
use std::mem::MaybeUninit;
use std::os::fd::{AsRawFd, OwnedFd};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use rustix::fs::inotify::{self, CreateFlags, ReadFlags, WatchFlags};
use signal_hook::consts::SIGCONT;

pub struct Reads {
    events: OwnedFd,
    /// Then the shell has read from it too.
    was_suspended: Arc<AtomicBool>,
}

impl Reads {
    /// None unless the run is the terminal's foreground job, since others may then read. Also if the system cannot tell.
    pub fn watch() -> Option<Reads> {
        // SAFETY: neither call has conditions.
        let (foreground, ours) = unsafe { (libc::tcgetpgrp(stdin().as_raw_fd()), libc::getpgrp()) };
        if foreground != ours {
            return None;
        }
        let events = inotify::init(CreateFlags::CLOEXEC | CreateFlags::NONBLOCK).ok()?;
        inotify::add_watch(&events, "/proc/self/fd/0", WatchFlags::ACCESS).ok()?;
        let was_suspended = Arc::<AtomicBool>::default();
        signal_hook::flag::register(SIGCONT, was_suspended.clone()).ok()?;
        Some(Reads { events, was_suspended })
    }

    pub fn are_seen(&self) -> bool {
        let mut buffer = [MaybeUninit::uninit(); 512];
        let mut events = inotify::Reader::new(&self.events, &mut buffer);
        // The terminal's end is an event too.
        events.next().is_ok_and(|it| it.events().contains(ReadFlags::ACCESS))
            && !self.was_suspended.load(Ordering::Relaxed)
    }
}
