//! Keeps a small file up to date from another thread, so that no round waits for a file system.

use std::io;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

const RETRY_AFTER: Duration = Duration::from_secs(1);
/// How long a start, a stop or a replica waits for a file that it can do without.
pub const PATIENCE: Duration = Duration::from_secs(3);

type Write<T> = dyn Fn(&T) -> io::Result<()> + Send + Sync;

/// Does the work on a thread of its own. If there can be none, the channel is closed.
pub fn in_background<R: Send + 'static>(work: impl FnOnce() -> R + Send + 'static) -> mpsc::Receiver<R> {
    let (done, result) = mpsc::channel();
    let _ = std::thread::Builder::new().name("marker".into()).spawn(move || done.send(work()).is_ok());
    result
}

pub struct Scribe<T> {
    /// For the log.
    name: String,
    write: Arc<Write<T>>,
    /// What the file is known to hold. A write that is under way, or has failed, may have replaced it.
    written: Option<T>,
    writing: Option<mpsc::Receiver<io::Result<T>>>,
    /// Set while the last attempt has failed.
    retry_at: Option<Instant>,
    is_spared: bool,
}

impl<T: Clone + PartialEq + Send + 'static> Scribe<T> {
    pub fn new(
        name: impl ToString,
        written: Option<T>,
        write: impl Fn(&T) -> io::Result<()> + Send + Sync + 'static,
    ) -> Scribe<T> {
        let (name, write) = (name.to_string(), Arc::new(write));
        Scribe { name, write, written, writing: None, retry_at: None, is_spared: false }
    }

    /// A file that the disk has refused to read may be whole, and know more than the node. It counts as one that cannot be written
    /// until [`Scribe::stop_sparing`], so that the next start finds it.
    pub fn sparing(self, was_refused: bool) -> Scribe<T> {
        Scribe { is_spared: was_refused, ..self }
    }

    /// The node has learnt from the root what the file could have told it.
    pub fn stop_sparing(&mut self) {
        self.is_spared = false;
    }

    pub fn is_spared(&self) -> bool {
        self.is_spared
    }

    pub fn has_failed(&self) -> bool {
        self.retry_at.is_some() || self.is_spared
    }

    /// Returns whether the file holds `wanted`, and otherwise sees to that. It never waits.
    pub fn follow(&mut self, wanted: &T) -> bool {
        self.collect(Duration::ZERO);
        if self.written.as_ref() == Some(wanted) {
            return true;
        }
        if !self.is_spared && self.writing.is_none() && self.retry_at.is_none_or(|due| Instant::now() >= due)
        {
            let (write, value) = (self.write.clone(), wanted.clone());
            self.written = None;
            self.writing = Some(in_background(move || write(&value).map(|()| value)));
        }
        false
    }

    /// The same, but it waits until a write fails or the deadline passes.
    pub fn finish(&mut self, wanted: &T, deadline: Instant) -> bool {
        while !self.follow(wanted) {
            if self.writing.is_none() || Instant::now() >= deadline {
                return false;
            }
            self.collect(deadline.saturating_duration_since(Instant::now()));
        }
        true
    }

    fn collect(&mut self, wait: Duration) {
        let result = match self.writing.as_ref().map(|it| it.recv_timeout(wait)) {
            None | Some(Err(mpsc::RecvTimeoutError::Timeout)) => return,
            Some(Err(mpsc::RecvTimeoutError::Disconnected)) => Err(io::Error::other("cannot start a thread")),
            Some(Ok(result)) => result,
        };
        match (&result, self.has_failed()) {
            (Err(error), false) => {
                tracing::warn!(%error, path = %self.name, "cannot write, and will keep trying")
            }
            (Ok(_), true) => tracing::info!(path = %self.name, "written at last"),
            _ => {}
        }
        self.writing = None;
        self.retry_at = result.is_err().then(|| Instant::now() + RETRY_AFTER);
        self.written = result.ok();
    }
}

#[cfg(test)]
pub mod tests {
    use parking_lot::Mutex;

    use super::*;

    #[track_caller]
    pub fn eventually(mut holds: impl FnMut() -> bool) {
        let deadline = Instant::now() + Duration::from_secs(120);
        while !holds() {
            assert!(Instant::now() < deadline);
            std::thread::sleep(Duration::from_millis(1));
        }
    }

    /// Folders stand in for those files meanwhile. They open, and then refuse every read.
    pub fn while_unreadable<T>(dir: &std::path::Path, names: &[&str], work: impl FnOnce() -> T) -> T {
        let aside = |name| dir.join(format!("{name}.aside"));
        for name in names {
            std::fs::rename(dir.join(name), aside(name)).unwrap();
            std::fs::create_dir(dir.join(name)).unwrap();
        }
        let result = work();
        for name in names {
            std::fs::remove_dir(dir.join(name)).unwrap();
            std::fs::rename(aside(name), dir.join(name)).unwrap();
        }
        result
    }

    #[test]
    fn a_write_that_hangs_holds_nobody_up_and_is_not_reported_as_done() {
        let file = Arc::new(Mutex::new(0));
        let shared = file.clone();
        let mut scribe = Scribe::new("file", Some(0), move |&value| {
            *shared.lock() = value;
            Ok(())
        });
        let hang = file.lock();
        assert_eq!([0, 1, 2, 0].map(|wanted| scribe.follow(&wanted)), [true, false, false, false]);
        drop(hang);
        eventually(|| scribe.follow(&2));
        assert_eq!(*file.lock(), 2);
    }
}
