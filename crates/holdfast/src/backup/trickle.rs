//! Writing a large file without filling the page cache.

use std::fs::File;
use std::io::{self, Write};
use std::ops::RangeInclusive;
use std::time::{Duration, Instant};

use rustix::fs::{Advice, fadvise};

const STEP_BYTES: RangeInclusive<usize> = 256 << 10..=32 << 20;
/// Nothing shows that a backup is alive while it flushes.
const STEP_TIME: Duration = Duration::from_secs(2);
const MOST_GROWTH: f64 = 4.0;

/// Flushes as it goes, in steps that take a few seconds at most. One flush of gigabytes at the end would stall any node that has the
/// same disk.
///
/// It drops what it has flushed from the page cache: on a virtual machine, taking fresh memory can cost more than the disk.
pub struct Trickle<'a> {
    file: &'a File,
    unflushed_bytes: usize,
    step_bytes: usize,
}

impl Trickle<'_> {
    /// It writes at the file's present position.
    pub fn new(file: &File) -> Trickle<'_> {
        Trickle { file, unflushed_bytes: 0, step_bytes: *STEP_BYTES.start() }
    }
}

fn next_step(flushed_bytes: usize, took: Duration) -> usize {
    let bytes = flushed_bytes as f64 * STEP_TIME.div_duration_f64(took).min(MOST_GROWTH);
    (bytes as usize).clamp(*STEP_BYTES.start(), *STEP_BYTES.end())
}

impl Write for Trickle<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.unflushed_bytes >= self.step_bytes {
            self.flush()?;
        }
        self.file.write(bytes).inspect(|count| self.unflushed_bytes += count)
    }

    fn flush(&mut self) -> io::Result<()> {
        let began = Instant::now();
        self.file.sync_data()?;
        self.step_bytes = next_step(std::mem::take(&mut self.unflushed_bytes), began.elapsed());
        _ = fadvise(self.file, 0, None, Advice::DontNeed);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn steps_grow_on_a_quick_disk_and_stay_short_on_a_slow_one() {
        let steps = |bytes_per_s: f64| {
            let next =
                |&bytes: &usize| Some(next_step(bytes, Duration::from_secs_f64(bytes as f64 / bytes_per_s)));
            Vec::from_iter(std::iter::successors(Some(*STEP_BYTES.start()), next).take(6).map(|it| it >> 10))
        };
        assert_eq!(steps(f64::INFINITY), [256, 1024, 4096, 16384, 32768, 32768]);
        assert_eq!(steps(1_048_576.0), [256, 1024, 2048, 2048, 2048, 2048]);
        assert_eq!(steps(80_000.0), [256; 6]);
    }
}
