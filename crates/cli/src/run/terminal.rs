//! Tells whether a copy may have read from the terminal, which cannot give its successor the same.

use std::fs::File;
use std::io::{self, stdin};
use std::mem::MaybeUninit;
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::fs::OpenOptionsExt;
use std::os::unix::process::CommandExt;
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;

use rustix::fs::inotify::{self, CreateFlags, ReadFlags, WatchFlags};
use rustix::io::ioctl_fionread;
use rustix::pty::{OpenptFlags, ioctl_tiocgptpeer, openpt, unlockpt};
use signal_hook::consts::SIGCONT;

use crate::folder::TICK;

const F_SETSIG: i32 = 10;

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
        let events = watch_reads(&stdin()).ok()?;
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

/// A terminal for a copy whose predecessor may have read from the real one. A copy that never reads has missed nothing. One that does
/// is killed before its read returns.
pub struct Trap {
    terminal: OwnedFd,
    events: OwnedFd,
}

impl Trap {
    pub fn new() -> io::Result<Arc<Trap>> {
        let flags = OpenptFlags::RDWR | OpenptFlags::NOCTTY | OpenptFlags::CLOEXEC;
        let keyboard = openpt(flags)?;
        unlockpt(&keyboard)?;
        let terminal = ioctl_tiocgptpeer(&keyboard, flags)?;
        let trap = Arc::new(Trap { events: watch_reads(&terminal)?, terminal });
        let baited = trap.clone();
        // A read is seen only if it gets something, and a program may discard what was typed ahead.
        thread::spawn(move || {
            while !baited.is_sprung() {
                if ioctl_fionread(&baited.terminal) == Ok(0) {
                    let _ = rustix::io::write(&keyboard, b"\n");
                }
                thread::sleep(TICK);
            }
            // A reader in another process group must not see an end of its input.
            std::mem::forget(keyboard);
        });
        Ok(trap)
    }

    /// The command must lead a process group.
    pub fn set_for(&self, command: &mut Command) -> io::Result<()> {
        let events = self.events.as_raw_fd();
        // SAFETY: the closure only makes system calls, on a file that is open until the exec.
        unsafe {
            command.stdin(self.terminal.try_clone()?).pre_exec(move || {
                let is_set = libc::fcntl(events, libc::F_SETOWN, -libc::getpid()) == 0
                    && libc::fcntl(events, F_SETSIG, libc::SIGKILL) == 0
                    && libc::fcntl(events, libc::F_SETFL, libc::O_ASYNC) == 0;
                if is_set { Ok(()) } else { Err(io::Error::last_os_error()) }
            })
        };
        Ok(())
    }

    pub fn is_sprung(&self) -> bool {
        ioctl_fionread(&self.events) != Ok(0)
    }
}

fn watch_reads(file: &impl AsRawFd) -> io::Result<OwnedFd> {
    let events = inotify::init(CreateFlags::CLOEXEC | CreateFlags::NONBLOCK)?;
    inotify::add_watch(&events, format!("/proc/self/fd/{}", file.as_raw_fd()), WatchFlags::ACCESS)?;
    Ok(events)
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
