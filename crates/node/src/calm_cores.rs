//! Keeping a gateway's loop on the cores of a small machine that devices leave alone.
//!
//! The scheduler puts a thread that wakes beside whoever woke it. For the loop that is the network or the disk, whose own work then takes
//! turns with it while other cores are idle. See `journal/runs/fleet.md`.

use holdfast_wire::Now;
use holdfast_wire::timers::CHORE_INTERVAL;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

/// With fewer, the loop would have no second core to turn to. With more, it has others to spare, and the counts are dear to read.
const CORES: std::ops::Range<usize> = 4..8;

/// For the loop's own thread to use. Dropping it gives the cores back, since a restart would inherit the choice.
pub(crate) struct CalmCores {
    all: CpuSet,
    chosen: CpuSet,
    review_at: Now,
}

impl CalmCores {
    /// None unless the machine is small. An operator's own choice of cores stays.
    pub fn new() -> Option<CalmCores> {
        let (all, cores) = (sched_getaffinity(None).ok()?, interrupts()?.len());
        let is_wanted = CORES.contains(&cores) && all.count() as usize == cores;
        is_wanted.then(|| CalmCores { all, chosen: all, review_at: Now::ZERO })
    }

    /// A machine that has just booted shows nothing yet, so this looks again now and then.
    pub fn review(&mut self, now: Now) {
        if now < self.review_at {
            return;
        }
        self.review_at = now + CHORE_INTERVAL;
        let mut chosen = self.all;
        interrupts().into_iter().flat_map(beset_cores).for_each(|core| chosen.unset(core));
        self.choose(chosen);
    }

    fn choose(&mut self, chosen: CpuSet) {
        if std::mem::replace(&mut self.chosen, chosen) != chosen {
            // A refusal costs only speed.
            let _ = sched_setaffinity(None, &chosen);
        }
    }
}

impl Drop for CalmCores {
    fn drop(&mut self) {
        self.choose(self.all);
    }
}

fn interrupts() -> Option<Vec<(u64, usize)>> {
    count_by_core(&std::fs::read_to_string("/proc/interrupts").ok()?)
}

/// Each core's interrupts from devices, and its number. The rows of those begin with a number, and the kernel's own with a name.
fn count_by_core(table: &str) -> Option<Vec<(u64, usize)>> {
    let number = |name: &str| name.strip_prefix("CPU")?.parse().ok().filter(|&it| it < CpuSet::MAX_CPU);
    let names = table.lines().next()?.split_whitespace();
    let mut cores = names.map(|name| Some((0, number(name)?))).collect::<Option<Vec<_>>>()?;
    for row in table.lines().filter(|row| row.trim_start().starts_with(char::is_numeric)) {
        let counts = row.split_whitespace().skip(1).map_while(|count| count.parse::<u64>().ok());
        cores.iter_mut().zip(counts).for_each(|(core, count)| core.0 += count);
    }
    Some(cores)
}

/// The busier half, if it takes over two thirds of the interrupts.
fn beset_cores(mut cores: Vec<(u64, usize)>) -> Vec<usize> {
    cores.sort_unstable();
    let busier = cores.split_off(cores.len().div_ceil(2));
    let sum = |half: &[(u64, usize)]| half.iter().map(|it| it.0).sum::<u64>();
    busier.iter().filter(|_| sum(&busier) > 2 * sum(&cores)).map(|it| it.1).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cores_are_avoided_only_where_devices_favour_them() {
        let avoided = |disk, network| {
            let table = format!(
                "  CPU0 CPU1 CPU2 CPU5\n 36: {disk} 1-edge a\n 41: {network} 1 b\nLOC: 9000 9000 0 0 timer\n"
            );
            beset_cores(count_by_core(&table).unwrap())
        };
        assert_eq!(avoided("0 0 0 800", "90 0 700 0"), [2, 5]);
        assert_eq!(avoided("200 250 300 200", "90 100 300 80"), [0; 0]);
        assert_eq!(avoided("0 0 0 0", "0 0 0 0"), [0; 0]);
        assert_eq!(count_by_core(""), None);
    }
}
