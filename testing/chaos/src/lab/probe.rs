//! Watches the machine itself. All nodes share its disk and its cores, so a stall there strikes them all at once, on
//! top of the fault under test. This excuses nothing: it only tells the reader of a failed run where to look.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;

const INTERVAL: Duration = Duration::from_millis(50);
const WORTH_TELLING: Duration = Duration::from_millis(250);

pub struct Probe {
    longest_ms: Arc<AtomicU64>,
}

impl Probe {
    /// Its thread ends when the probe is dropped.
    pub fn start(dir: &Path) -> Result<Probe> {
        let file = File::create_new(dir.join("probe"))?;
        let longest_ms = Arc::new(AtomicU64::new(0));
        let shared = Arc::downgrade(&longest_ms);
        thread::spawn(move || {
            while let Some(longest_ms) = shared.upgrade() {
                let start = Instant::now();
                thread::sleep(INTERVAL);
                let _ = file.write_all_at(b"probe", 0).and_then(|()| file.sync_data());
                longest_ms.fetch_max(
                    start.elapsed().saturating_sub(INTERVAL).as_millis() as u64,
                    Ordering::Relaxed,
                );
            }
        });
        Ok(Probe { longest_ms })
    }

    /// The longest stall since the last call, if it was a long one.
    pub fn take_stall(&self) -> Option<Duration> {
        Some(Duration::from_millis(self.longest_ms.swap(0, Ordering::Relaxed)))
            .filter(|&stall| stall >= WORTH_TELLING)
    }
}
