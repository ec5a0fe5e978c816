//! Standard error, for threads that must not depend on it.
//!
//! Its reader may stop or leave, and its disk may fill. So lines wait in a bounded queue for a thread that does nothing else, and
//! that takes no signal: a closed pipe would otherwise kill a C program. Lines that find no room, or cannot be written, are counted.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicPtr, Ordering};
use std::sync::{Condvar, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};
use std::{process, ptr};

use rustix::event::{PollFd, PollFlags, poll};
use rustix::io::Errno;
use rustix::stdio::stderr;

use crate::threads::spawn_with_stack;

const MAX_QUEUED_BYTES: usize = 1 << 20;
/// How long a process waits for its last lines to be written.
const FLUSH_TIMEOUT: Duration = Duration::from_secs(2);
const STACK_BYTES: usize = 256 << 10;

/// Null, or a log that is never freed. A forked child has its parent's, without the thread, and makes its own.
static CURRENT: AtomicPtr<Log> = AtomicPtr::new(ptr::null_mut());

#[derive(Default)]
struct Log {
    process: u32,
    queue: Mutex<Queue>,
    changed: Condvar,
}

#[derive(Default)]
struct Queue {
    lines: VecDeque<Vec<u8>>,
    bytes: usize,
    has_writer: bool,
    /// When the writer last got further. None while it has nothing to do.
    busy_since: Option<Instant>,
    dropped_lines: u64,
}

/// Queues a line, with its newline, to be written in one piece.
pub fn write(line: &[u8]) {
    let log = Log::current().unwrap_or_else(Log::create);
    let mut queue = log.lock();
    if queue.bytes >= MAX_QUEUED_BYTES {
        queue.dropped_lines += 1;
        return;
    }
    if !queue.has_writer {
        if spawn_with_stack("holdfast-log", STACK_BYTES, || log.drain()).is_err() {
            // This line may be the one that tells of the lack of threads.
            queue.dropped_lines += u64::from(!write_if_ready(line, Duration::ZERO));
            return;
        }
        queue.has_writer = true;
    }
    queue.bytes += line.len();
    queue.lines.push_back(line.into());
    queue.busy_since.get_or_insert_with(Instant::now);
    log.changed.notify_all();
}

/// Waits until the queued lines are written, for two seconds at most, and not at all for a log that has stood still for that long.
/// An exit does this by itself.
pub extern "C" fn flush() {
    let Some(log) = Log::current() else { return };
    let queue = log.lock();
    if let Some(since) = queue.busy_since {
        let timeout = FLUSH_TIMEOUT.saturating_sub(since.elapsed());
        drop(log.changed.wait_timeout_while(queue, timeout, |queue| queue.busy_since.is_some()));
    }
}

/// For a process that has no memory left. It passes the queue, allocates nothing and takes no lock.
pub fn write_last_words(line: &[u8]) {
    write_if_ready(line, FLUSH_TIMEOUT);
}

impl Log {
    fn current() -> Option<&'static Log> {
        Log::if_ours(CURRENT.load(Ordering::Acquire))
    }

    fn if_ours(from_current: *mut Log) -> Option<&'static Log> {
        // SAFETY: it is null, or a log that is never freed.
        unsafe { from_current.as_ref() }.filter(|log| log.process == process::id())
    }

    fn create() -> &'static Log {
        let fresh = Box::into_raw(Box::new(Log { process: process::id(), ..Log::default() }));
        let replace = |former: *mut Log| Log::if_ours(former).is_none().then_some(fresh);
        if CURRENT.fetch_update(Ordering::AcqRel, Ordering::Acquire, replace) == Ok(ptr::null_mut()) {
            // SAFETY: `flush` may run at any time. A forked child inherits the handler.
            unsafe { libc::atexit(flush) };
        }
        Log::current().expect("this thread or another has just made it")
    }

    fn lock(&self) -> MutexGuard<'_, Queue> {
        self.queue.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn drain(&self) {
        let mut reported = 0;
        loop {
            let is_written = write_all(&self.next_line());
            let mut queue = self.lock();
            queue.dropped_lines += u64::from(!is_written);
            if is_written && queue.lines.is_empty() && queue.dropped_lines > reported {
                reported = queue.dropped_lines;
                drop(queue);
                report_dropped(reported);
            }
        }
    }

    fn next_line(&self) -> Vec<u8> {
        let mut queue = self.lock();
        loop {
            if let Some(line) = queue.lines.pop_front() {
                queue.bytes -= line.len();
                queue.busy_since = Some(Instant::now());
                return line;
            }
            queue.busy_since = None;
            self.changed.notify_all();
            queue = self.changed.wait(queue).unwrap_or_else(PoisonError::into_inner);
        }
    }
}

/// In the log's own format, if the process has one.
fn report_dropped(lines: u64) {
    if tracing::enabled!(tracing::Level::ERROR) {
        tracing::error!(lines, "dropped from the log so far");
    } else {
        write(format!("holdfast: {lines} lines dropped from the log so far\n").as_bytes());
    }
}

fn write_all(mut rest: &[u8]) -> bool {
    while !rest.is_empty() {
        match rustix::io::write(stderr(), rest) {
            Ok(count @ 1..) => rest = &rest[count..],
            Err(Errno::AGAIN | Errno::INTR) => _ = is_ready(FLUSH_TIMEOUT),
            _ => return false,
        }
    }
    true
}

/// A pipe that is ready takes `PIPE_BUF` bytes without blocking.
fn write_if_ready(line: &[u8], timeout: Duration) -> bool {
    line.chunks(libc::PIPE_BUF).all(|part| is_ready(timeout) && rustix::io::write(stderr(), part).is_ok())
}

fn is_ready(timeout: Duration) -> bool {
    let mut watched = [PollFd::from_borrowed_fd(stderr(), PollFlags::OUT)];
    poll(&mut watched, timeout.try_into().ok().as_ref()).is_ok() && watched[0].revents() == PollFlags::OUT
}
