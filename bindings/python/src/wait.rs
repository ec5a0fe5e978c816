//! Waiting for the library without the GIL, until it answers or a signal's handler raises.

use std::pin::pin;
use std::sync::Arc;
use std::sync::mpsc::{RecvTimeoutError, channel};
use std::task::{Context, Poll, Wake, Waker};
use std::thread::{self, Thread};
use std::time::{Duration, Instant};

use pyo3::prelude::*;

use crate::errors::Invalid;

pub const SIGNAL_CHECK_EVERY: Duration = Duration::from_millis(50);

/// Infinity stands for a century.
pub fn duration(seconds: f64) -> PyResult<Duration> {
    const CENTURY: f64 = 100.0 * 365.0 * 86_400.0;
    Duration::try_from_secs_f64(seconds.clamp(f64::MIN, CENTURY))
        .map_err(|_| Invalid::new_err(format!("cannot wait for {seconds} seconds")))
}

struct Unpark(Thread);

impl Wake for Unpark {
    fn wake(self: Arc<Self>) {
        self.0.unpark();
    }
}

/// Runs `future` to its end. If a signal's handler raises, the future is dropped and that exception is the error.
pub fn wait<T: Send>(py: Python<'_>, future: impl Future<Output = T> + Send) -> PyResult<T> {
    let mut future = pin!(future);
    let waker = Waker::from(Arc::new(Unpark(thread::current())));
    let mut poll = || future.as_mut().poll(&mut Context::from_waker(&waker));
    // Most steps need no waiting. They keep the GIL, since getting it back from a busy thread takes 5 ms.
    let mut state = poll();
    loop {
        if let Poll::Ready(value) = state {
            return Ok(value);
        }
        py.check_signals()?;
        state = py.detach(|| poll_until(Instant::now() + SIGNAL_CHECK_EVERY, &mut poll));
    }
}

/// Runs `work`, which is no future. Python runs the handlers of signals in the main thread, so that one leaves the work to another, and
/// listens for them. If a handler raises, that exception is the error, and the work goes on.
pub fn block<T: Send + 'static>(py: Python<'_>, work: impl FnOnce() -> T + Send + 'static) -> PyResult<T> {
    if !is_main_thread() {
        return Ok(py.detach(work));
    }
    let (sender, mut receiver) = channel();
    thread::Builder::new().spawn(move || drop(sender.send(work())))?;
    loop {
        let receiver = &mut receiver;
        match py.detach(move || receiver.recv_timeout(SIGNAL_CHECK_EVERY)) {
            Ok(value) => return Ok(value),
            Err(RecvTimeoutError::Timeout) => py.check_signals()?,
            Err(RecvTimeoutError::Disconnected) => panic!("a thread of the library has panicked"),
        }
    }
}

pub fn is_main_thread() -> bool {
    // SAFETY: neither call takes an argument, or can fail.
    unsafe { libc::gettid() == libc::getpid() }
}

fn poll_until<T>(deadline: Instant, mut poll: impl FnMut() -> Poll<T>) -> Poll<T> {
    loop {
        thread::park_timeout(deadline.saturating_duration_since(Instant::now()));
        let state = poll();
        if state.is_ready() || Instant::now() >= deadline {
            return state;
        }
    }
}
