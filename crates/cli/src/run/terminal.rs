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
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum HasRead {
    No,
    /// It may as well have been the shell, or the system says nothing.
    Perhaps,
    /// It had the terminal at that time.
    Likely,
}

pub struct Reads {
    events: OwnedFd,
    /// Since the last look. So the shell may have had the terminal for a while, or the run.
    was_continued: Arc<AtomicBool>,
    /// What a read would have meant at the last look.
    reader: HasRead,
    seen: HasRead,
}

impl Reads {
    /// None if the system cannot tell, as for another user's terminal.
    pub fn watch() -> Option<Reads> {
        let events = watch_reads(&stdin()).ok()?;
        let was_continued = Arc::<AtomicBool>::default();
        signal_hook::flag::register(SIGCONT, was_continued.clone()).ok()?;
        let reader = if is_in_foreground() { HasRead::Likely } else { HasRead::No };
        Some(Reads { events, was_continued, reader, seen: HasRead::No })
    }

    /// Call it often. A shell takes the terminal back only from a run that is stopped. Otherwise it went to a group of the copy's.
    pub fn look(&mut self) -> HasRead {
        let has_terminal = is_in_foreground();
        let was_continued = self.was_continued.swap(false, Ordering::Relaxed);
        let mut buffer = [MaybeUninit::uninit(); 512];
        let mut events = inotify::Reader::new(&self.events, &mut buffer);
        // The terminal's end is an event too.
        let was_read = events.next().is_ok_and(|it| it.events().contains(ReadFlags::ACCESS));
        if was_continued
            || self.was_continued.load(Ordering::Relaxed)
            || self.reader == HasRead::No && is_in_foreground()
        {
            self.reader = HasRead::Perhaps;
        }
        if was_read {
            self.seen = self.seen.max(self.reader);
        }
        if has_terminal {
            self.reader = HasRead::Likely;
        }
        self.seen
    }
}

/// A terminal for a copy whose predecessor may have read from the real one. A copy that never reads has missed nothing. One that does
/// is killed before its read returns.
pub struct Trap {
    terminal: OwnedFd,
    /// The same again, with reads that do not wait. The copy's process group is its owner.
    probe: OwnedFd,
    /// None if the user may watch no more files. There is then no bait, and the copy is killed in its place.
    events: Option<OwnedFd>,
    has_killed: AtomicBool,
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
        let trap =
            Arc::new(Trap { events: watch_reads(&terminal).ok(), terminal, probe, has_killed: false.into() });
        let baited = trap.clone();
        // A read is seen only if it gets something, and a program may discard what was typed ahead.
        thread::spawn(move || {
            let probe = &baited.probe;
            while !baited.is_sprung() {
                // A read of nothing has to wait only for another read.
                let is_awaited = || rustix::io::read(probe, &mut [0u8; 0]) == Err(Errno::AGAIN);
                match (is_owed || has_typing() || is_awaited(), ioctl_fionread(probe) == Ok(0)) {
                    (true, _) if baited.events.is_none() => baited.kill_if(|_| true),
                    (true, true) => _ = rustix::io::write(&keyboard, b"\n"),
                    (false, false) => _ = tcflush(probe, QueueSelector::IFlush),
                    _ => {}
                }
                baited.kill_if(is_stopped_by_terminal);
                thread::sleep(TICK);
            }
            // A reader in another process group must not see an end of its input.
            std::mem::forget(keyboard);
        });
        Ok(trap)
    }

    /// The command must lead a process group. That is in the background, but may write to the real terminal and set its modes.
    pub fn set_for(&self, command: &mut Command) -> io::Result<()> {
        let (probe, events) = (self.probe.as_raw_fd(), self.events.as_ref().map(AsRawFd::as_raw_fd));
        // SAFETY: the closure only makes system calls, on files that are open until the exec.
        unsafe {
            command.stdin(self.terminal.try_clone()?).pre_exec(move || {
                let own = |file| libc::fcntl(file, libc::F_SETOWN, -libc::getpid()) == 0;
                let arm = |events| {
                    own(events)
                        && libc::fcntl(events, F_SETSIG, libc::SIGKILL) == 0
                        && libc::fcntl(events, libc::F_SETFL, libc::O_ASYNC) == 0
                };
                let is_set = own(probe)
                    && events.is_none_or(arm)
                    && libc::signal(SIGTTOU, libc::SIG_IGN) != libc::SIG_ERR;
                if is_set { Ok(()) } else { Err(io::Error::last_os_error()) }
            })
        };
        Ok(())
    }

    /// Does nothing while no copy runs.
    fn kill_if(&self, is_due: impl Fn(Pid) -> bool) {
        // SAFETY: it only asks about an open file.
        let owner = unsafe { libc::fcntl(self.probe.as_raw_fd(), libc::F_GETOWN) };
        if let Some(group) = Pid::from_raw(-owner.min(0)).filter(|&it| is_due(it)) {
            self.has_killed.store(true, Ordering::SeqCst);
            let _ = kill_process_group(group, Signal::KILL);
        }
    }

    pub fn is_sprung(&self) -> bool {
        self.events.as_ref().is_some_and(|it| ioctl_fionread(it) != Ok(0))
            || self.has_killed.load(Ordering::SeqCst)
    }
}

/// The copy has reached for the real terminal. No shell knows of its group, so nobody would continue it.
fn is_stopped_by_terminal(copy: Pid) -> bool {
    let options = WaitIdOptions::STOPPED | WaitIdOptions::NOHANG | WaitIdOptions::NOWAIT;
    let stop = waitid(WaitId::Pid(copy), options).ok().flatten().and_then(|it| it.stopping_signal());
    matches!(stop, Some(SIGTTIN | SIGTTOU))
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
