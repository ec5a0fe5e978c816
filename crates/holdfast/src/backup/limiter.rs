//! The limit on writes that makes a backup's passes end.

use std::time::Duration;

use super::BackupError;

/// A failover costs one pass that need be no shorter than the last. So writes are limited only from the second in a row.
const SLOW_PASSES_BEFORE_LIMIT: u32 = 2;
/// The first limit, as a fraction of the rate at which the last pass copied. It is halved after each further slow pass.
const LIMIT_ONE_IN: u64 = 4;
const LEAST_BYTES_PER_S: u64 = 4 << 10;
/// By then programs have hardly written for many passes, so something else spoils them.
const MOST_SLOW_PASSES: u32 = 30;

/// Slows programs down once the passes do not halve by themselves.
#[derive(Default)]
pub struct Limiter {
    least_bytes: Option<u64>,
    slow_passes: u32,
    bytes_per_s: Option<u64>,
}

impl Limiter {
    /// Takes a pass that was not exact, and had so many bytes for each home. Returns the limit for the next.
    pub fn after_pass(&mut self, bytes: u64, took: Duration) -> Result<Option<u64>, BackupError> {
        if self.least_bytes.is_none_or(|least| bytes < least / 2) {
            self.least_bytes = Some(bytes);
            self.slow_passes = 0;
            return Ok(self.bytes_per_s);
        }
        self.slow_passes += 1;
        if self.slow_passes > MOST_SLOW_PASSES {
            return Err(BackupError::Folder(
                "the homes keep losing the old versions that a backup needs, though programs are held back. See `holdfast status`".into(),
            ));
        }
        if self.slow_passes >= SLOW_PASSES_BEFORE_LIMIT {
            let copied_per_s = (bytes as f64 / took.as_secs_f64()) as u64;
            let limit = self.bytes_per_s.map_or(copied_per_s / LIMIT_ONE_IN, |last| last / 2);
            self.bytes_per_s = Some(limit.max(LEAST_BYTES_PER_S));
        }
        Ok(self.bytes_per_s)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn writes_are_limited_only_after_two_slow_passes_and_then_ever_more() {
        let mut limiter = Limiter::default();
        let limits = [64, 16, 16, 4, 4, 4, 4, 1]
            .map(|mib| limiter.after_pass(mib << 20, Duration::from_secs(1)).unwrap());
        assert_eq!(limits, [None, None, None, None, None, Some(1 << 20), Some(1 << 19), Some(1 << 19)]);
    }
}
