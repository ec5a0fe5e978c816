//! How often this machine can afford a packet.
//!
//! That differs tenfold between a network card and a tunnel that runs on the machine's own cores. What can be measured is the processor
//! time of a write to a socket. The rest of a packet's cost, in the receiver and in the network's own threads, is taken to be in proportion.

use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};

/// Reading the thread's clock is a system call too.
const FLUSHES_PER_SAMPLE: u32 = 16;
const SAMPLES: usize = 32;
/// The time of a larger write goes on its bytes. Taken for the cost of a packet, it would put a loop with bulk to send to sleep.
const LARGEST_PACKET_BYTES: u64 = 32 << 10;
/// A loop affords a packet in so many times a write's cost: with one core, two, three, and more. Beyond the last, packets queue in the
/// network's own threads whatever cores there are.
const WRITES_PER_INTERVAL: [u32; 4] = [48, 24, 12, 8];

#[derive(Debug)]
pub struct PacketCost {
    writes_per_interval: u32,
    flushes: u32,
    /// Each is the mean of one flush's writes.
    samples: Vec<Duration>,
    write_cost: Option<Duration>,
}

fn thread_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}

impl PacketCost {
    pub fn new() -> PacketCost {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let writes_per_interval = WRITES_PER_INTERVAL[cores.min(WRITES_PER_INTERVAL.len()) - 1];
        PacketCost { writes_per_interval, flushes: 0, samples: Vec::new(), write_cost: None }
    }

    /// Returns the thread's time if this flush is to be sampled.
    pub fn begin_flush(&mut self) -> Option<Duration> {
        self.flushes = self.flushes.wrapping_add(1);
        self.flushes.is_multiple_of(FLUSHES_PER_SAMPLE).then(thread_time)
    }

    pub fn end_flush(&mut self, began: Duration, packets: u64, bytes: u64) {
        if bytes > packets * LARGEST_PACKET_BYTES {
            return;
        }
        self.samples.extend(thread_time().saturating_sub(began).checked_div(packets as u32));
        if self.samples.len() == SAMPLES {
            // The lower quartile, since large packets cost more for their bytes, which have to be sent anyway.
            self.write_cost = Some(*self.samples.select_nth_unstable(SAMPLES / 4).1);
            self.samples.clear();
        }
    }

    /// None until enough has been sent to tell.
    pub fn interval(&self) -> Option<Duration> {
        self.write_cost.map(|cost| cost * self.writes_per_interval)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_small_writes_tell_what_a_packet_costs() {
        let interval_after = |bytes| {
            let mut cost = PacketCost::new();
            (0..SAMPLES).for_each(|_| cost.end_flush(thread_time(), 2, bytes));
            cost.interval()
        };
        assert_eq!(interval_after(500_000), None);
        assert!(interval_after(10_000).is_some());
    }
}
