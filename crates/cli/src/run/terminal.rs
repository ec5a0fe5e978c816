//! The terminal that a run reads on behalf of copy 0.

use std::fs::File;
use std::io::{self, stdin};
use std::os::fd::{AsFd, AsRawFd};
use std::os::unix::fs::OpenOptionsExt;
use std::os::unix::process::CommandExt;
use std::process::Command;

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::{Mode, OFlags};

/// Our terminal, with reads that do not wait if another reader was quicker. Another user's may not open.
pub fn open_without_waits() -> io::Result<File> {
    File::options().read(true).custom_flags(libc::O_NONBLOCK | libc::O_NOCTTY).open("/proc/self/fd/0")
}

/// Whether something was typed that is ours to read. While the run is in the background, that is the shell's.
pub fn has_typing(terminal: &impl AsFd) -> bool {
    // SAFETY: neither call has conditions. The second fails for a terminal that does not control us, which we may always read.
    let is_in_foreground = unsafe { [-1, libc::getpgrp()].contains(&libc::tcgetpgrp(stdin().as_raw_fd())) };
    is_in_foreground && poll(&mut [PollFd::new(terminal, PollFlags::IN)], Some(&Timespec::default())) == Ok(1)
}

/// Leaves the command with no `/dev/tty`, since what it read there could not be given to its successor. It may still write to the
/// terminal, and set its modes.
pub fn detach(command: &mut Command) {
    // SAFETY: the closure only makes system calls, so it may run after a fork.
    unsafe {
        command.pre_exec(|| {
            if let Ok(terminal) = rustix::fs::open(c"/dev/tty", OFlags::RDONLY, Mode::empty()) {
                libc::ioctl(terminal.as_raw_fd(), libc::TIOCNOTTY);
            }
            Ok(())
        })
    };
}
