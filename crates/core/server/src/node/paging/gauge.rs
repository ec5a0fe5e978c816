//! Whether the disk reads quickly enough for a cold follower to take over. It is asked only once memory may become short.

use holdfast_wire::disk::DiskOp;
use holdfast_wire::time::Now;

use crate::host::Host;

/// So many reads are submitted at once, and timed together.
const PROBES: u32 = 1024;
/// A checkpoint or a neighbour may have been in the way, so a disk counts as slow only after this many runs.
const RUNS_TO_FAIL: u32 = 4;
/// The pause between runs begins at a failover's time and doubles, since they take a slow disk away from the log.
const MOST_DOUBLINGS: u32 = 11;

#[derive(Debug)]
struct Run {
    began_at: Now,
    unanswered: u32,
    read: u32,
}

#[derive(Debug, Default)]
pub(in crate::node) struct DiskGauge {
    run: Option<Run>,
    slow_runs: u32,
    next_at: Now,
    is_fast: bool,
}

impl DiskGauge {
    /// None until it knows. A disk that has once been fast stays so, since the data that it has taken cannot be given back.
    pub fn is_fast(&self) -> Option<bool> {
        (self.is_fast || self.slow_runs >= RUNS_TO_FAIL).then_some(self.is_fast)
    }

    /// For a node that has taken such data already, before its start.
    pub fn take_as_fast(&mut self) {
        self.is_fast = true;
    }

    pub fn advance(&mut self, cx: &mut Host) {
        if !self.is_fast && self.run.is_none() && cx.clock.now >= self.next_at {
            self.run = Some(Run { began_at: cx.clock.now, unanswered: PROBES, read: 0 });
            for _ in 0..PROBES {
                let pick = cx.random();
                cx.disk.submit(DiskOp::Probe { pick });
            }
        }
    }

    pub fn handle_probed(&mut self, is_read: bool, cx: &Host) {
        let Some(run) = &mut self.run else { return };
        run.read += u32::from(is_read);
        run.unanswered -= 1;
        let Some(Run { began_at, read, .. }) = self.run.take_if(|run| run.unanswered == 0) else { return };
        let reads_per_s = (f64::from(read) / (cx.clock.now - began_at).as_secs_f64()) as u32;
        let least_reads_per_s = cx.shared.config.least_reads_per_s.unwrap_or(u32::MAX);
        self.is_fast |= reads_per_s >= least_reads_per_s;
        if self.is_fast {
            return tracing::info!(reads_per_s, "this node takes data that exceeds its memory");
        }
        self.next_at = cx.clock.now + cx.timers.failover * (1 << self.slow_runs.min(MOST_DOUBLINGS));
        self.slow_runs += 1;
        if self.slow_runs == RUNS_TO_FAIL {
            tracing::warn!(
                reads_per_s,
                least_reads_per_s,
                "the disk reads too slowly for a follower to take over from it, so this node takes only the data that fits its memory"
            );
        }
    }
}
