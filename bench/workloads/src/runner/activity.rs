//! When each home committed: one bit for each home and tick, which merges across processes by OR.
//!
//! A home has stalled only if no process committed there, so each process's own longest gap would say too much.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// Ticks grow beyond a millisecond to keep one process's bits, and all processes' together, within these.
const MAX_BITS: u64 = 8 << 20;
const MAX_BITS_IN_ALL: u64 = 2 << 30;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct Grid {
    tick_ms: u64,
    ticks: u64,
    homes: u64,
}

impl Grid {
    /// Neighbouring homes share a word, so a section usually finds its bits already set in one cache line.
    fn locate(self, tick: u64, home: u64) -> (usize, u64) {
        let bit = tick * self.homes + home;
        ((bit / 64) as usize, 1 << (bit % 64))
    }
}

pub struct LiveActivity {
    grid: Grid,
    words: Vec<AtomicU64>,
}

impl LiveActivity {
    pub fn new(seconds: f64, homes: u32, parts: u32) -> LiveActivity {
        let (length_ms, homes) = ((seconds * 1e3) as u64, u64::from(homes));
        let tick_ms = (length_ms * homes).div_ceil(MAX_BITS.min(MAX_BITS_IN_ALL / u64::from(parts))).max(1);
        let grid = Grid { tick_ms, ticks: length_ms / tick_ms, homes };
        LiveActivity { grid, words: (0..(grid.ticks * homes).div_ceil(64)).map(|_| 0.into()).collect() }
    }

    pub fn record(&self, at: Duration, homes: &[u32]) {
        let tick = at.as_millis() as u64 / self.grid.tick_ms;
        let homes = homes.iter().map(|&home| u64::from(home));
        for home in homes.filter(|&home| home < self.grid.homes && tick < self.grid.ticks) {
            let (word, bit) = self.grid.locate(tick, home);
            if self.words[word].load(Relaxed) & bit == 0 {
                self.words[word].fetch_or(bit, Relaxed);
            }
        }
    }

    pub fn snapshot(&self) -> Activity {
        Activity { grid: self.grid, words: self.words.iter().map(|word| word.load(Relaxed)).collect() }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Activity {
    grid: Grid,
    words: Vec<u64>,
}

impl Activity {
    pub fn merge(&mut self, other: &Activity) {
        if self.grid == other.grid {
            self.words.iter_mut().zip(&other.words).for_each(|(mine, theirs)| *mine |= theirs);
        }
    }

    pub fn tick_ms(&self) -> u64 {
        self.grid.tick_ms
    }

    /// The longest time in which some home committed nothing, to within a tick.
    /// A home that the workload never touched does not count, unless it touched none.
    pub fn longest_stall_ms(&self) -> u64 {
        let stalls = (0..self.grid.homes).filter_map(|home| self.longest_gap(home));
        stalls.max().unwrap_or(self.grid.ticks) * self.grid.tick_ms
    }

    fn longest_gap(&self, home: u64) -> Option<u64> {
        let (mut last, mut longest) = (None, 0);
        for tick in 0..self.grid.ticks {
            let (word, bit) = self.grid.locate(tick, home);
            if self.words[word] & bit != 0 {
                longest = longest.max(tick - last.replace(tick).unwrap_or(0));
            }
        }
        last.map(|last| longest.max(self.grid.ticks - last))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn busy_except(idle: std::ops::Range<u64>) -> Activity {
        let live = LiveActivity::new(1.0, 3, 2);
        for ms in 0..1_000 {
            live.record(Duration::from_millis(ms), if idle.contains(&ms) { &[0] } else { &[0, 1] });
        }
        live.snapshot()
    }

    #[test]
    fn a_stall_is_a_gap_that_all_processes_share() {
        let mut merged = busy_except(100..500);
        assert_eq!(merged.longest_stall_ms(), 401);
        merged.merge(&busy_except(400..1_000));
        assert_eq!(merged.longest_stall_ms(), 101);
        assert_eq!(busy_except(400..1_000).longest_stall_ms(), 601, "a stall may last to the end");
    }
}
