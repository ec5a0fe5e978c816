//! What a node has done since it started, readable from any thread.

use std::sync::Arc;
use std::time::Duration;

use hdrhistogram::Histogram;
use holdfast_storage::{Meter, Usage};
use parking_lot::Mutex;

const LONGEST_FLUSH_US: u64 = 100_000_000;

/// A handle on a node's counters. Its clones share them.
#[derive(Clone)]
pub struct Metrics {
    counters: Arc<Mutex<Counters>>,
    storage: Meter,
}

/// A node's figures at one moment. Counts run from its start.
#[derive(Clone, Debug)]
pub struct Counters {
    /// Turns of the protocol's loop: take in, advance, send.
    pub rounds: u64,
    /// Time that the protocol's thread spent on rounds rather than waiting.
    pub busy: Duration,
    /// The longest that one round has taken, during which the node answered nobody.
    pub longest_round: Duration,
    /// Handed to the log and not yet durable.
    pub unflushed_bytes: u64,
    /// From the start of encoding to the end of the flush.
    pub flush_us: Histogram<u64>,
    /// What storage has written, and what it holds.
    pub disk: Usage,
    /// What the node's connections have carried.
    pub network: holdfast_transport::Counters,
}

impl Metrics {
    pub(crate) fn new(storage: Meter) -> Metrics {
        let counters = Counters {
            rounds: 0,
            busy: Duration::ZERO,
            longest_round: Duration::ZERO,
            unflushed_bytes: 0,
            flush_us: Histogram::new_with_max(LONGEST_FLUSH_US, 2).expect("the bounds are valid"),
            disk: Usage::default(),
            network: holdfast_transport::Counters::default(),
        };
        Metrics { counters: Arc::new(Mutex::new(counters)), storage }
    }

    /// A copy of the counters as of the last round, and of the disk's figures as of now.
    pub fn read(&self) -> Counters {
        let disk = self.storage.usage();
        Counters { disk, ..self.counters.lock().clone() }
    }

    pub(crate) fn note_round(
        &self,
        took: Duration,
        unflushed_bytes: u64,
        network: holdfast_transport::Counters,
    ) {
        let mut counters = self.counters.lock();
        counters.rounds += 1;
        counters.busy += took;
        counters.longest_round = counters.longest_round.max(took);
        counters.unflushed_bytes = unflushed_bytes;
        counters.network = network;
    }

    pub(crate) fn note_flush(&self, took: Duration) {
        self.counters.lock().flush_us.saturating_record(took.as_micros() as u64);
    }

    pub(crate) fn log(&self) {
        let Counters { rounds, busy, longest_round, flush_us, disk, network, .. } = self.read();
        tracing::info!(
            rounds,
            busy_ms = busy.as_millis(),
            longest_round_ms = longest_round.as_millis(),
            disk.flushes,
            flush_p50_us = flush_us.value_at_quantile(0.5),
            flush_p99_us = flush_us.value_at_quantile(0.99),
            flush_max_us = flush_us.max(),
            disk.log_written_bytes,
            disk.log_padding_bytes,
            disk.prewritten_bytes,
            disk.checkpoint_written_bytes,
            disk.checkpoints_sealed,
            disk.log_bytes,
            disk.log_limit_bytes,
            disk.checkpoint_bytes,
            network.packets_sent,
            network.packets_received,
            network.bytes_sent,
            network.messages_dropped,
            "counters"
        );
    }
}
