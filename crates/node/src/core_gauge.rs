//! Measuring how busy the node's loop is, and how much time its machine loses to a host.

use std::fs::File;
use std::io::{BufRead, BufReader};
use std::os::unix::fs::FileExt;
use std::time::Duration;

use holdfast_wire::Now;
use holdfast_wire::links::CoreUse;
use holdfast_wire::timers::CHORE_INTERVAL;

thread_local! {
    /// None if the kernel keeps no such counts.
    static SCHEDULER_COUNTS: Option<File> = File::open("/proc/thread-self/schedstat").ok();
}

/// How long this thread has run, and has waited for a core.
fn thread_times() -> Option<[Duration; 2]> {
    let mut line = [0; 64];
    let len = SCHEDULER_COUNTS.with(|file| file.as_ref()?.read_at(&mut line, 0).ok())?;
    let mut words = str::from_utf8(&line[..len]).ok()?.split(' ');
    let mut next = || words.next()?.parse().ok().map(Duration::from_nanos);
    Some([next()?, next()?])
}

/// The ticks that all cores have spent so far, and how many of them a hypervisor took.
fn machine_ticks() -> Option<[u64; 2]> {
    let mut line = String::new();
    BufReader::new(File::open("/proc/stat").ok()?).read_line(&mut line).ok()?;
    let ticks =
        Vec::<u64>::from_iter(line.split_whitespace().skip(1).take(8).map_while(|it| it.parse().ok()));
    Some([ticks.iter().sum(), *ticks.get(7)?])
}

#[derive(Default)]
pub(crate) struct TheftGauge {
    due_at: Now,
    ticks: Option<[u64; 2]>,
}

impl TheftGauge {
    /// Once a second, the percentage that was stolen since the last.
    pub fn sample(&mut self, now: Now) -> Option<u8> {
        if now < self.due_at {
            return None;
        }
        self.due_at = now + CHORE_INTERVAL;
        let [all, stolen] = machine_ticks()?;
        let [all_before, stolen_before] = self.ticks.replace([all, stolen])?;
        let percent =
            (stolen.saturating_sub(stolen_before) * 100).checked_div(all.saturating_sub(all_before))?;
        Some(percent.min(100) as u8)
    }
}

/// For the loop's own thread to use.
#[derive(Default)]
pub(crate) struct CoreGauge {
    sampled_at: Now,
    thread_times: [Duration; 2],
    /// Since the last sample. It leaves out polling, and includes what a hypervisor takes.
    in_rounds: Duration,
    rounds: u32,
}

impl CoreGauge {
    pub fn note_round(&mut self, took: Duration) {
        self.in_rounds += took;
        self.rounds += 1;
    }

    /// Since the last call.
    pub fn sample(&mut self, now: Now) -> CoreUse {
        let [ran_before, waited_before] = self.thread_times;
        let [ran, waited] = thread_times().unwrap_or([ran_before + self.in_rounds, waited_before]);
        let got = ran.saturating_sub(ran_before).min(self.in_rounds);
        let wanted = self.in_rounds.max(got + waited.saturating_sub(waited_before));
        let sample = CoreUse::new(wanted, got, self.rounds, now - self.sampled_at);
        *self = CoreGauge { sampled_at: now, thread_times: [ran, waited], ..CoreGauge::default() };
        sample
    }
}
