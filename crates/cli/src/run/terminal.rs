//! Tells whether a copy may have read from the terminal, which cannot give its successor the same.

use std::fs::File;
use std::io::{self, stdin};
use std::mem::MaybeUninit;
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::fs::OpenOptionsExt;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use rustix::fs::inotify::{self, CreateFlags, ReadFlags, WatchFlags};
use signal_hook::consts::SIGCONT;

pub struct Reads {
    /// They do not say who has read: the copy, or a shell.
    events: OwnedFd,
    began_in_foreground: bool,
    /// Then it may have been in the foreground for a while.
    was_continued: Arc<AtomicBool>,
}

impl Reads {
    /// None if the system cannot tell.
    pub fn watch() -> Option<Reads> {
        let events = inotify::init(CreateFlags::CLOEXEC | CreateFlags::NONBLOCK).ok()?;
        inotify::add_watch(&events, "/proc/self/fd/0", WatchFlags::ACCESS).ok()?;
        let was_continued = Arc::<AtomicBool>::default();
        signal_hook::flag::register(SIGCONT, was_continued.clone()).ok()?;
        Some(Reads { events, began_in_foreground: is_in_foreground(), was_continued })
    }

    /// Reads count as the shell's only if the run has stayed out of the foreground.
    pub fn are_seen(&self) -> bool {
        let mut buffer = [MaybeUninit::uninit(); 512];
        let mut events = inotify::Reader::new(&self.events, &mut buffer);
        // The terminal's end is an event too.
        events.next().is_ok_and(|it| it.events().contains(ReadFlags::ACCESS))
            && (self.began_in_foreground || self.was_continued.load(Ordering::Relaxed) || is_in_foreground())
    }
}

/// Our terminal, with reads that do not wait if another reader was quicker. Another user's may not open.
pub fn open_without_waits() -> io::Result<File> {
    File::options().read(true).custom_flags(libc::O_NONBLOCK | libc::O_NOCTTY).open("/proc/self/fd/0")
}

/// Also if the terminal does not control this process, since then nothing keeps the copy from reading.
pub fn is_in_foreground() -> bool {
    // SAFETY: neither call has conditions.
    unsafe { [-1, libc::getpgrp()].contains(&libc::tcgetpgrp(stdin().as_raw_fd())) }
}
