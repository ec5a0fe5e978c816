//! TRIAL: settings that change during a run.
#![allow(missing_docs)]
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
static KNOBS: [AtomicU64; 10] = [const { AtomicU64::new(0) }; 10];
pub const PERIOD_US: usize = 0;
pub const GAP_US: usize = 1;
pub const QUIET_US: usize = 2;
pub const OWN_PHASE: usize = 3;
pub const NO_BEAT: usize = 4;
pub const NO_STRAGGLERS: usize = 5;
pub const LANE_US: usize = 6;
pub const NODE_US: usize = 7;
pub const DIMS: usize = 8;
pub fn get(knob: usize) -> u64 { KNOBS[knob].load(Relaxed) }
pub fn start() {
    fn read() {
        for (knob, word) in KNOBS.iter().zip(std::fs::read_to_string("/tmp/knobs").unwrap_or_default().split_whitespace()) {
            knob.store(word.parse().unwrap_or(0), Relaxed);
        }
    }
    read();
    std::thread::spawn(|| loop { std::thread::sleep(std::time::Duration::from_millis(300)); read() });
}
