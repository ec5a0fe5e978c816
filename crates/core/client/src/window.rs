//! How much a backup or a restore has under way at once.
//!
//! Too little leaves a quick link idle. Too much does not cross a narrow one within the timeout, however often it is tried.
//! So it starts small, and follows what the link has been seen to carry. Any size is as correct as any other.

use std::time::Duration;

/// A link of 1 Mbit/s carries this in a fifth of the default timeout.
const LEAST_BYTES: usize = 256 << 10;
/// A step should take the timeout divided by this. The rest is for a failover, or for a link that gets worse.
const STEPS_PER_TIMEOUT: u32 = 5;

/// The bytes that a bulk transfer may have under way.
pub struct Window {
    bytes: usize,
    most_bytes: usize,
}

impl Window {
    /// It never grows past `most_bytes`.
    pub fn new(most_bytes: usize) -> Window {
        Window { bytes: LEAST_BYTES.min(most_bytes), most_bytes }
    }

    /// Its present size.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// A step has ended, in which the link carried so many bytes. One that has failed counts as none.
    pub fn note_step(&mut self, carried_bytes: usize, took: Duration, timeout: Duration) {
        let aim = timeout / STEPS_PER_TIMEOUT;
        let would_fit = carried_bytes as u128 * aim.as_micros() / took.as_micros().max(1);
        // A quick step may have had little to carry, which says nothing against the link.
        let (least, most) = if took <= aim { (self.bytes, 2 * self.bytes) } else { (0, self.bytes) };
        let bytes = would_fit.clamp(least as u128, most as u128) as usize;
        self.bytes = bytes.max(LEAST_BYTES).min(self.most_bytes);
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
        let mut window = Window::new(MOST);
        carry(&mut window, 1e8, 6);
        assert_eq!(window.bytes(), MOST);
        window.note_step(0, Duration::from_millis(1), TIMEOUT);
        assert_eq!(window.bytes(), MOST);
    }

    #[test]
    fn a_narrow_link_gets_what_it_carries_in_a_fifth_of_the_timeout() {
        let mut window = Window::new(MOST);
        assert_eq!(carry(&mut window, 1e6, 50).as_millis().next_multiple_of(10), 2_000);
    }

    #[test]
    fn it_starts_afresh_after_a_timeout() {
        let mut window = Window::new(MOST);
        carry(&mut window, 1e8, 6);
        window.note_step(0, TIMEOUT, TIMEOUT);
        assert_eq!(window.bytes(), LEAST_BYTES);
    }
}
