//! Programs that hold up the others with no fault in any machine, and one that must not be held up past its timeout.

use std::time::Duration;

use anyhow::{Context, Result};
use holdfast_checker::Anomaly;
use rustix::process::Signal;

use super::trial::{A_WHILE, SILENCE, Trial};
use crate::lab::{Host, TIMEOUT, poll};
use crate::record::Errand;

/// From this try on, a section claims what it reads, whatever it lost to.
const TRIES_TO_CLAIM: u32 = 4;
const SHORT_TIMEOUT: Duration = Duration::from_millis(400);
/// For a machine that is busy with the whole cluster.
const TIMEOUT_SLACK: Duration = Duration::from_millis(600);
/// Longer than the library takes for a pause.
const SHORT_PAUSE: Duration = Duration::from_millis(1500);
const MANY_PAGES: usize = 80_000;
/// Loading is allowed this long for each MiB, beside the usual timeout.
const LOADING_PER_MIB: Duration = Duration::from_millis(100);

impl Trial<'_, '_> {
    fn await_errand(&mut self, host: Host, within: Duration) -> Result<Duration> {
        poll(within, || self.lab.check_alive().and_then(|()| self.lab.take_answer(host)))?
            .with_context(|| format!("{host} did not finish its errand"))
    }

    /// Nobody is excused: the thread's own process must go on too.
    pub(super) fn hang_thread(&mut self, host: Host) -> Result<()> {
        self.say(format_args!("{host}, in a first try and then in a retry"));
        for (tries, sleep) in [(1, A_WHILE), (TRIES_TO_CLAIM, SILENCE)] {
            self.lab.send_errand(host, Errand::Hang { tries, sleep })?;
            self.await_errand(host, TIMEOUT)?;
        }
        let process = format!(" {}", self.lab.pid(host)?);
        let holdups = self.lab.await_whole(|_| true)?.holdups;
        let named = holdups.iter().filter(|holdup| holdup.process.ends_with(&process)).count();
        self.require_effect(named as u64, "holdups in its name");
        Ok(())
    }

    pub(super) fn keep_timeouts(&mut self, host: Host) -> Result<()> {
        self.while_cut_off(host, |trial| {
            trial.lab.signal(host, Signal::STOP)?;
            trial.hold(SHORT_PAUSE)?;
            trial.lab.send_errand(host, Errand::Hurry { timeout: SHORT_TIMEOUT })?;
            trial.lab.signal(host, Signal::CONT)?;
            let took = trial.await_errand(host, TIMEOUT)?;
            trial.say(format_args!("its slowest call took {took:.1?}"));
            if took > SHORT_TIMEOUT + TIMEOUT_SLACK {
                let explanation = format!("with a timeout of {SHORT_TIMEOUT:?}, a call took {took:?}");
                trial.findings.push((Anomaly::SlowSection, explanation));
            }
            Ok(())
        })
    }

    pub(super) fn free_much(&mut self, host: Host) -> Result<()> {
        let terms = self.await_quiet()?;
        let mib = self.lab.args.large_mib;
        self.lab.send_errand(host, Errand::FreeMany { pages: MANY_PAGES })?;
        let many = self.await_errand(host, 3 * TIMEOUT)?;
        self.lab.send_errand(host, Errand::FreeLarge { mib: mib as usize })?;
        let large = self.await_errand(host, TIMEOUT + LOADING_PER_MIB * mib)?;
        self.say(format_args!("{MANY_PAGES} pages in {many:.1?}, and {mib} MiB in {large:.1?}"));
        self.hold(A_WHILE)?;
        self.require_terms(&terms)
    }
}
