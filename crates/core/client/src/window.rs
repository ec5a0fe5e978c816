//! How much a backup, a restore or a read ahead has under way at once.
//!
//! Too little leaves a quick link idle. Too much does not cross a narrow one within the timeout, however often it is tried.
//! Long before that, heartbeats and other programs' messages wait behind it.
//! So it starts small, and follows what the link has been seen to carry. Any size is as correct as any other.

use std::time::Duration;

use holdfast_wire::layout::Timing;
use holdfast_wire::timers::Timers;

/// A link of 1 Mbit/s carries this in a fifth of the default timeout.
const LEAST_BYTES: usize = 256 << 10;
/// A step should take the timeout divided by this. The rest is for a failover, or for a link that gets worse.
const STEPS_PER_TIMEOUT: u32 = 5;
/// With cells, a packet that a burst has lost holds up everybody's messages on that connection. So bursts are shorter there.
const TIMES_SHORTER_IN_CELLS: u32 = 5;
const LEAST_BYTES_PER_NODE_IN_CELLS: usize = 12 << 10;

/// The bytes that a bulk transfer may have under way.
pub struct Window {
    bytes: usize,
    least_bytes: usize,
    most_bytes: usize,
    /// It grows only while a step queues for less than this, which is well within a failover's time.
    most_queueing: Duration,
    /// Of the steps that have carried a fair load, since the last that took too long.
    quickest: Duration,
}

impl Window {
    /// It never grows past `most_bytes`.
    pub fn new(most_bytes: usize, timing: &Timing) -> Window {
        Window::with(most_bytes, &timing.timers())
    }

    pub(crate) fn with(most_bytes: usize, timers: &Timers) -> Window {
        Window {
            bytes: LEAST_BYTES.min(most_bytes),
            least_bytes: LEAST_BYTES,
            most_bytes,
            most_queueing: timers.heartbeat,
            quickest: Duration::MAX,
        }
    }

    /// A new one that starts with so few bytes, and may come back to them.
    pub fn down_to(self, least_bytes: usize) -> Window {
        Window { bytes: least_bytes, least_bytes, ..self }
    }

    /// A new one, for a transfer through the gateways of a cluster of so many nodes.
    pub fn through_cells(self, nodes: usize) -> Window {
        let least_bytes = self.most_bytes.min(nodes * LEAST_BYTES_PER_NODE_IN_CELLS);
        Window { most_queueing: self.most_queueing / TIMES_SHORTER_IN_CELLS, ..self }.down_to(least_bytes)
    }

    /// Its present size.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Some of a step did not come in time, and was done without.
    pub(crate) fn halve(&mut self) {
        self.bytes = (self.bytes / 2).max(self.least_bytes);
    }

    /// A step has ended, in which the link carried so many bytes. One that has failed counts as none.
    pub fn note_step(&mut self, carried_bytes: usize, took: Duration, timeout: Duration) {
        let aim = timeout / STEPS_PER_TIMEOUT;
        let fit_in = |time: Duration| carried_bytes as u128 * time.as_micros() / took.as_micros().max(1);
        if took > aim {
            // The way may have become longer.
            self.quickest = Duration::MAX;
        } else if 2 * carried_bytes >= self.least_bytes {
            self.quickest = self.quickest.min(took);
        }
        let present = self.bytes as u128;
        // A step may have had little to carry, or have met a busy node. Neither says anything against the link.
        let bytes = match took <= aim {
            true => fit_in(aim.min(self.quickest.min(took) * 3 / 2 + self.most_queueing))
                .clamp(present, 2 * present),
            false => fit_in(aim).min(present),
        } as usize;
        self.bytes = bytes.max(self.least_bytes).min(self.most_bytes);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MOST: usize = 16 << 20;
    const TIMEOUT: Duration = Duration::from_secs(10);

    /// Returns the longest of so many full steps.
    fn carry(window: &mut Window, bytes_per_s: f64, steps: u32) -> Duration {
        let step = |_| {
            let took = Duration::from_secs_f64(window.bytes() as f64 / bytes_per_s);
            window.note_step(window.bytes(), took, TIMEOUT);
            took
        };
        (0..steps).map(step).max().unwrap()
    }

    #[test]
    fn a_quick_link_has_the_whole_window_after_six_steps() {
        let mut window = Window::new(MOST, &Default::default());
        carry(&mut window, 1e9, 6);
        assert_eq!(window.bytes(), MOST);
        window.note_step(0, Duration::from_millis(1), TIMEOUT);
        assert_eq!(window.bytes(), MOST);
    }

    #[test]
    fn a_link_that_narrows_gets_what_it_carries_in_a_fifth_of_the_timeout() {
        let mut window = Window::new(MOST, &Default::default());
        carry(&mut window, 1e9, 6);
        carry(&mut window, 1e6, 1);
        assert_eq!(carry(&mut window, 1e6, 50).as_millis().next_multiple_of(10), 2_000);
    }

    #[test]
    fn no_step_fills_a_link_of_50_mbit_for_as_long_as_a_failover() {
        assert!(
            carry(&mut Window::new(MOST, &Default::default()), 50e6 / 8.0, 50) < Duration::from_millis(150)
        );
        assert!(
            carry(&mut Window::new(MOST, &Default::default()).through_cells(6), 50e6 / 8.0, 50)
                < Duration::from_millis(40)
        );
    }

    #[test]
    fn it_starts_afresh_after_a_timeout() {
        let mut window = Window::new(MOST, &Default::default());
        carry(&mut window, 1e8, 6);
        window.note_step(0, TIMEOUT, TIMEOUT);
        assert_eq!(window.bytes(), LEAST_BYTES);
    }
}
