//! Keeping our busy threads off the core that takes the disks' interrupts.
//!
//! A disk with one queue, as most virtual ones have, finishes every request on one core. The scheduler does not count that work,
//! so it leaves a node's loop there, and every section then waits for that node. See `journal/decisions/interrupt-core.md`.

use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

/// With fewer, the core is worth more than it costs.
const LEAST_CORES: u32 = 8;

/// Takes that core from this thread and those that it starts, if there is such a core and it can be spared.
pub fn avoid_disk_interrupts() {
    let Ok(mut allowed) = sched_getaffinity(None) else { return };
    if allowed.count() < LEAST_CORES {
        return;
    }
    let softirqs = std::fs::read_to_string("/proc/softirqs").unwrap_or_default();
    if let Some(core) = core_of_disks(&softirqs).filter(|&core| core < CpuSet::MAX_CPU) {
        allowed.unset(core);
        // A refusal costs only speed.
        let _ = sched_setaffinity(None, &allowed);
    }
}

/// The core that has finished more requests than all others together.
fn core_of_disks(softirqs: &str) -> Option<usize> {
    let cores = softirqs.lines().next()?.split_whitespace();
    let row = softirqs.lines().find_map(|line| line.trim_start().strip_prefix("BLOCK:"))?;
    let counts: Vec<u64> = row.split_whitespace().map_while(|count| count.parse().ok()).collect();
    let all: u64 = counts.iter().sum();
    let (core, _) = cores.zip(counts).find(|&(_, count)| count > all / 2)?;
    core.strip_prefix("CPU")?.parse().ok()
}

#[cfg(test)]
mod tests {
    use super::core_of_disks;

    #[test]
    fn only_a_core_that_finishes_most_requests_is_avoided() {
        let core =
            |counts| core_of_disks(&format!("   CPU0 CPU1 CPU4\n NET_RX: 900 0 0\n  BLOCK: {counts}\n"));
        assert_eq!(core("3 20 500"), Some(4));
        assert_eq!(core("300 400 500"), None);
        assert_eq!(core("0 0 0"), None);
        assert_eq!(core_of_disks(""), None);
    }
}
