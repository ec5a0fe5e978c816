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

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::inotify::{self, CreateFlags, ReadFlags, WatchFlags};
use rustix::io::{Errno, ioctl_fionbio, ioctl_fionread};
use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, kill_process_group, waitid};
use rustix::pty::{OpenptFlags, ioctl_tiocgptpeer, openpt, unlockpt};
use rustix::termios::{QueueSelector, tcflush};
use signal_hook::consts::{SIGCONT, SIGTTIN, SIGTTOU};

use crate::folder::TICK;

const F_SETSIG: i32 = 10;

/// Whether a copy has read from the terminal. The system says that somebody has, but not who.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
pub enum HasRead {
    No,
    /// It may as well have been the shell, or the system says nothing.
    Perhaps,
    /// It had the terminal at that time.
    Likely,
}

pub struct Reads {
    events: OwnedFd,
    /// At the last look.
    was_in_foreground: bool,
    /// Since then. So the shell may have had the terminal for a while, or the run.
    was_continued: Arc<AtomicBool>,
    seen: HasRead,
}

impl Reads {
    /// None if the system cannot tell, as for another user's terminal.
    pub fn watch() -> Option<Reads> {
        let events = watch_reads(&stdin()).ok()?;
        let was_continued = Arc::<AtomicBool>::default();
        signal_hook::flag::register(SIGCONT, was_continued.clone()).ok()?;
        Some(Reads { events, was_in_foreground: is_in_foreground(), was_continued, seen: HasRead::No })
    }

    /// Call it often, since it tells the reader by who has had the terminal since the last call.
    pub fn look(&mut self) -> HasRead {
        let mut buffer = [MaybeUninit::uninit(); 512];
        let before = (is_in_foreground(), self.was_continued.swap(false, Ordering::Relaxed));
        let mut events = inotify::Reader::new(&self.events, &mut buffer);
        // The terminal's end is an event too.
        let was_read = events.next().is_ok_and(|it| it.events().contains(ReadFlags::ACCESS));
        let in_foreground =
            [std::mem::replace(&mut self.was_in_foreground, before.0), before.0, is_in_foreground()];
        let reader = match (in_foreground, before.1 || self.was_continued.load(Ordering::Relaxed)) {
            ([false, false, false], false) => HasRead::No,
            ([true, true, true], false) => HasRead::Likely,
            _ => HasRead::Perhaps,
        };
        if was_read && reader > self.seen {
            self.seen = reader;
        }
        self.seen
    }
}

/// A terminal for a copy whose predecessor may have read from the real one. A copy that never reads has missed nothing. One that does
/// is killed before its read returns.
pub struct Trap {
    terminal: OwnedFd,
    events: OwnedFd,
    /// The copy has reached for the real terminal, which has stopped it.
    was_stopped: AtomicBool,
}

impl Trap {
    /// It shows input if some `is_owed` to the copy, and otherwise only while the real terminal does.
    pub fn new(is_owed: bool) -> io::Result<Arc<Trap>> {
        let flags = OpenptFlags::RDWR | OpenptFlags::NOCTTY | OpenptFlags::CLOEXEC;
        let keyboard = openpt(flags)?;
        unlockpt(&keyboard)?;
        let terminal = ioctl_tiocgptpeer(&keyboard, flags)?;
        let probe = ioctl_tiocgptpeer(&keyboard, flags)?;
        ioctl_fionbio(&probe, true)?;
        let trap = Arc::new(Trap { events: watch_reads(&terminal)?, terminal, was_stopped: false.into() });
        let baited = trap.clone();
        // A read is seen only if it gets something, and a program may discard what was typed ahead.
        thread::spawn(move || {
            while !baited.is_sprung() {
                // A read of nothing has to wait only for another read.
                let is_awaited = || rustix::io::read(&probe, &mut [0u8; 0]) == Err(Errno::AGAIN);
                match (is_owed || has_typing() || is_awaited(), ioctl_fionread(&probe) == Ok(0)) {
                    (true, true) => _ = rustix::io::write(&keyboard, b"\n"),
                    (false, false) => _ = tcflush(&probe, QueueSelector::IFlush),
                    _ => {}
                }
                baited.kill_if_stopped();
                thread::sleep(TICK);
            }
            // A reader in another process group must not see an end of its input.
            std::mem::forget(keyboard);
        });
        Ok(trap)
    }

    /// The command must lead a process group. That is in the background, but may write to the real terminal and set its modes.
    pub fn set_for(&self, command: &mut Command) -> io::Result<()> {
        let events = self.events.as_raw_fd();
        // SAFETY: the closure only makes system calls, on a file that is open until the exec.
        unsafe {
            command.stdin(self.terminal.try_clone()?).pre_exec(move || {
                let is_set = libc::fcntl(events, libc::F_SETOWN, -libc::getpid()) == 0
                    && libc::fcntl(events, F_SETSIG, libc::SIGKILL) == 0
                    && libc::fcntl(events, libc::F_SETFL, libc::O_ASYNC) == 0
                    && libc::signal(SIGTTOU, libc::SIG_IGN) != libc::SIG_ERR;
                if is_set { Ok(()) } else { Err(io::Error::last_os_error()) }
            })
        };
        Ok(())
    }

    /// No shell knows of the copy's group, so nobody would continue it.
    fn kill_if_stopped(&self) {
        // SAFETY: it only asks about an open file.
        let owner = unsafe { libc::fcntl(self.events.as_raw_fd(), libc::F_GETOWN) };
        let Some(group) = Pid::from_raw(-owner.min(0)) else { return };
        let options = WaitIdOptions::STOPPED | WaitIdOptions::NOHANG | WaitIdOptions::NOWAIT;
        let stop = waitid(WaitId::Pid(group), options).ok().flatten().and_then(|it| it.stopping_signal());
        if matches!(stop, Some(SIGTTIN | SIGTTOU)) {
            self.was_stopped.store(true, Ordering::SeqCst);
            let _ = kill_process_group(group, Signal::KILL);
        }
    }

    pub fn is_sprung(&self) -> bool {
        ioctl_fionread(&self.events) != Ok(0) || self.was_stopped.load(Ordering::SeqCst)
    }
}

/// Whether the real terminal has something that a copy could read.
fn has_typing() -> bool {
    is_in_foreground()
        && poll(&mut [PollFd::new(&stdin(), PollFlags::IN)], Some(&Timespec::default())) == Ok(1)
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
