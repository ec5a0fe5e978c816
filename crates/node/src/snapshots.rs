//! Hearing that the machine has been resumed from a snapshot with its memory.
//!
//! Such a node is the same process as before, and has forgotten what it promised since. Many hypervisors then change the machine's
//! generation id. Linux does not show the id, but from 5.18 on it notes each change in its log, which not every process may read.
//! The right is checked only when the log is opened. So whoever starts the node can open it, and hand it over as the standard input.

use std::os::fd::OwnedFd;

use holdfast_wire::Now;
use holdfast_wire::timers::Timers;
use rustix::fs::{FileType, Mode, OFlags, SeekFrom, fcntl_setfl, fstat, major, minor, open, seek};
use rustix::io::{Errno, fcntl_dupfd_cloexec, read};

const KERNEL_LOG: &str = "/dev/kmsg";
/// Its major and minor number, on every Linux.
const KERNEL_LOG_DEVICE: (u32, u32) = (1, 11);
/// Each read gives one record, and fails if that does not fit.
const LONGEST_RECORD_BYTES: usize = 8192;
/// A record of the kernel's own begins with its level, 5. No process can write one whose first number is below 8.
const NOTICE: &[u8] = b"5,";
const NEW_GENERATION: &[u8] = b"random: crng reseeded due to virtual machine fork\n";
/// A busy node has many rounds in a millisecond, and the kernel takes about as long to note a change.
const LOOKS_IN_A_TICK: u32 = 25;

pub struct Snapshots {
    /// None where the kernel's log cannot be read.
    log: Option<OwnedFd>,
    interval: Now,
    look_at: Now,
}

impl Snapshots {
    pub fn new(timers: &Timers) -> Snapshots {
        let unreadable = |error: &Errno| tracing::debug!(%error, "cannot read {KERNEL_LOG}");
        let log = open_at_its_end().inspect_err(unreadable).ok();
        Snapshots { log, interval: timers.tick / LOOKS_IN_A_TICK, look_at: Now::ZERO }
    }

    /// Reads the records from there instead. It must not block.
    pub fn listen_to(&mut self, log: OwnedFd) {
        self.log = Some(log);
    }

    /// Whether the generation id has changed since the last look.
    pub fn was_resumed(&mut self, now: Now) -> bool {
        let Some(log) = self.log.as_ref().filter(|_| now >= self.look_at) else { return false };
        self.look_at = now + self.interval;
        let mut record = [0; LONGEST_RECORD_BYTES];
        loop {
            match read(log, &mut record) {
                Ok(bytes) if is_new_generation(&record[..bytes]) => return true,
                // Some records have been overwritten, and those behind them are still to be read.
                Ok(1..) | Err(Errno::PIPE) => {}
                _ => return false,
            }
        }
    }
}

/// What is there already is from before this process, and must not make it restart again.
fn open_at_its_end() -> rustix::io::Result<OwnedFd> {
    let is_handed_over = fstat(std::io::stdin()).is_ok_and(|it| {
        FileType::from_raw_mode(it.st_mode) == FileType::CharacterDevice
            && (major(it.st_rdev), minor(it.st_rdev)) == KERNEL_LOG_DEVICE
    });
    let log = match is_handed_over {
        true => fcntl_dupfd_cloexec(std::io::stdin(), 0)?,
        false => open(KERNEL_LOG, OFlags::RDONLY | OFlags::CLOEXEC, Mode::empty())?,
    };
    fcntl_setfl(&log, OFlags::NONBLOCK)?;
    seek(&log, SeekFrom::End(0))?;
    Ok(log)
}

fn is_new_generation(record: &[u8]) -> bool {
    let text = record.splitn(2, |&byte| byte == b';').nth(1);
    record.starts_with(NOTICE) && text.is_some_and(|text| text.starts_with(NEW_GENERATION))
}

#[cfg(test)]
mod tests {
    use std::os::unix::net::UnixDatagram;

    use super::*;

    #[test]
    fn only_the_kernels_own_word_counts_and_it_is_found_behind_other_records() {
        let (kernel, log) = UnixDatagram::pair().unwrap();
        log.set_nonblocking(true).unwrap();
        let mut snapshots = Snapshots::new(&Timers::new(Now::from_millis(200)));
        snapshots.listen_to(log.into());
        let forged = b"13,7,900,-;random: crng reseeded due to virtual machine fork\n";
        kernel.send(forged).unwrap();
        kernel.send(b"5,8,901,-;audit: comm=;random: crng reseeded due to virtual machine fork\n").unwrap();
        assert!(!snapshots.was_resumed(Now::ZERO));
        kernel.send(forged).unwrap();
        kernel.send(b"5,9,902,-;random: crng reseeded due to virtual machine fork\n").unwrap();
        assert!(snapshots.was_resumed(Now::from_millis(1)));
        assert!(!snapshots.was_resumed(Now::from_millis(2)));
    }
}
