//! Disks that are slow, fail, or come back as something other than they were.

use std::ops::Range;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use rand::Rng;
use rustix::process::Signal;

use super::trial::{A_WHILE, SILENCE, Trial};
use crate::lab::rot::rot;
use crate::lab::shim::Knob;
use crate::lab::{Host, Lab, disk, poll};

const HICCUP: Duration = Duration::from_millis(800);
const ERRATIC_STALL: Duration = Duration::from_millis(600);
const ERRATIC_RESPITE: Range<Duration> = Duration::from_millis(1200)..Duration::from_millis(3600);

impl Trial<'_, '_> {
    pub(super) fn slow_disk(&mut self, node: Host) -> Result<()> {
        let delay_ms = self.pick(&[300, 1000, 3000, 10_000]);
        self.say(format_args!("{delay_ms} ms a flush at {node}"));
        self.with_knob(node, Knob::FlushDelayMs, delay_ms, |trial| trial.hold(SILENCE))
    }

    pub(super) fn disk_hiccup(&mut self) -> Result<()> {
        let nodes = self.lab.nodes();
        let set_all =
            |lab: &Lab, knob, value| nodes.iter().try_for_each(|&node| lab.shim(node).set(knob, value));
        set_all(self.lab, Knob::AffectedCalls, 0)?;
        set_all(self.lab, Knob::FlushDelayMs, i64::MAX)?;
        self.hold(HICCUP)?;
        set_all(self.lab, Knob::FlushDelayMs, 0)?;
        let affected =
            nodes.iter().map(|&node| self.lab.shim(node).get(Knob::AffectedCalls)).sum::<Result<i64>>()?;
        self.require_effect(affected as u64, "flushes affected");
        self.hold(A_WHILE)
    }

    /// Each disk stalls for a little over a failover, again and again, and none at the same moments as another.
    pub(super) fn erratic_disks(&mut self) -> Result<()> {
        let terms = self.await_quiet()?;
        let (nodes, began) = (self.lab.nodes(), Instant::now());
        let mut disks: Vec<_> = nodes.iter().map(|&node| (node, false, Duration::ZERO)).collect();
        let mut stalls = 0;
        for (_, _, until) in &mut disks {
            *until = self.rng.random_range(Duration::ZERO..ERRATIC_STALL);
        }
        while began.elapsed() < SILENCE {
            for (node, is_stalled, until) in disks.iter_mut().filter(|disk| disk.2 <= began.elapsed()) {
                *is_stalled = !*is_stalled;
                stalls += u64::from(*is_stalled);
                *until += if *is_stalled { ERRATIC_STALL } else { self.rng.random_range(ERRATIC_RESPITE) };
                self.lab.shim(*node).set(Knob::FlushDelayMs, if *is_stalled { i64::MAX } else { 0 })?;
            }
            self.hold(Duration::from_millis(10))?;
        }
        nodes.iter().try_for_each(|&node| self.lab.shim(node).set(Knob::FlushDelayMs, 0))?;
        self.require_effect(stalls, "stalls");
        self.hold(A_WHILE)?;
        self.require_terms(&terms)
    }

    /// The node may stop itself or stay up. Either way it is restarted once its disk works again.
    pub(super) fn fail_flushes(&mut self, node: Host) -> Result<()> {
        self.say(node);
        self.with_knob(node, Knob::FailingFlushes, 1, |trial| {
            match poll(A_WHILE, || Ok(trial.lab.take_dead()))? {
                Some((dead, status)) => ensure!(dead == node, "{dead} ended by itself ({status})"),
                None => trial.lab.kill(&[node])?,
            }
            trial.hold(A_WHILE)
        })?;
        self.restart(&[node])
    }

    pub(super) fn hung_disk(&mut self, node: Host) -> Result<()> {
        self.say(node);
        self.with_knob(node, Knob::FlushDelayMs, i64::MAX, |trial| trial.outlast(node))
    }

    pub(super) fn full_disk(
        &mut self,
        node: Host,
        meanwhile: impl FnOnce(&mut Self) -> Result<()>,
    ) -> Result<()> {
        self.say(node);
        let dir = self.lab.disk(node);
        self.lab.kill(&[node])?;
        disk::move_to_own_file_system(&dir)?;
        self.restart(&[node])?;
        // Long enough for its homes' leadership to come back to it.
        self.hold(SILENCE)?;
        self.lab.await_whole(|_| true)?;

        let filled_bytes = disk::fill(&dir)?;
        self.require_effect(filled_bytes >> 20, "MiB filled");
        meanwhile(self)?;
        disk::unfill(&dir)?;
        self.recover()?;
        self.hold(A_WHILE)?;

        self.lab.kill(&[node])?;
        disk::move_back(&dir)?;
        self.restart(&[node])?;
        self.lab.await_whole(|_| true).map(drop)
    }

    pub(super) fn empty_disk(&mut self, node: Host) -> Result<()> {
        self.say(node);
        self.lab.kill(&[node])?;
        disk::wipe(&self.lab.disk(node))?;
        self.come_back(node)
    }

    pub(super) fn old_disk(&mut self, node: Host) -> Result<()> {
        self.say(node);
        self.copy_disk(node)?;
        self.lab.kill(&[node])?;
        disk::go_back_to_copy(&self.lab.disk(node))?;
        self.come_back(node)
    }

    pub(super) fn damaged_disk(&mut self, node: Host) -> Result<()> {
        self.say(node);
        self.lab.kill(&[node])?;
        let files = disk::damage(&self.lab.disk(node), &mut self.rng)?;
        self.require_effect(files.len() as u64, "files damaged");
        self.say(format_args!("among them {}", files.iter().min().map_or("none", String::as_str)));
        self.come_back(node)
    }

    /// Bits flip on every disk under its running node. Some are scrubbed away, and a restart of all meets the rest.
    pub(super) fn latent_damage(&mut self) -> Result<()> {
        let nodes = self.lab.nodes();
        self.with_outage(None, |trial| {
            nodes.iter().try_for_each(|&node| trial.lab.signal(node, Signal::STOP))?;
            // A call that was under way still finishes.
            trial.hold(Duration::from_millis(50))?;
            let dirs: Vec<_> = nodes.iter().map(|&node| trial.lab.disk(node)).collect();
            let flipped = rot(&dirs, &mut trial.rng)?;
            trial.require_effect(flipped, "bits flipped");
            nodes.iter().try_for_each(|&node| trial.lab.signal(node, Signal::CONT))?;
            let latent = trial.pick(&[Duration::ZERO, A_WHILE]);
            trial.hold(latent)?;
            trial.strike(&trial.lab.hosts());
            trial.lab.kill(&nodes)?;
            trial.restart(&nodes)
        })
    }

    /// All nodes restart, and from some point on their disks refuse every read. When that passes, nobody restarts them again.
    pub(super) fn read_errors(&mut self) -> Result<()> {
        self.strike(&self.lab.hosts());
        self.with_outage(None, |trial| {
            // Once while the start looks for the log's end, and once later.
            for good_bytes in [trial.rng.random_range(0..1 << 19), trial.rng.random_range(1 << 19..1 << 22)] {
                trial.restart_with_read_errors(good_bytes)?;
                trial.lab.await_whole(|_| true)?;
            }
            Ok(())
        })
    }

    fn restart_with_read_errors(&mut self, good_bytes: i64) -> Result<()> {
        let nodes = self.lab.nodes();
        self.lab.kill(&nodes)?;
        let knobs = [(Knob::AffectedCalls, 0), (Knob::GoodReadBytes, good_bytes), (Knob::FailingReads, 1)];
        for &node in &nodes {
            knobs.into_iter().try_for_each(|(knob, value)| self.lab.shim(node).set(knob, value))?;
        }
        self.restart(&nodes)?;
        self.hold(A_WHILE)?;
        let mut refused = 0;
        for &node in &nodes {
            self.lab.shim(node).set(Knob::FailingReads, 0)?;
            refused += self.lab.shim(node).get(Knob::AffectedCalls)?;
        }
        self.require_effect(refused as u64, "reads refused");
        Ok(())
    }

    /// Copies a running node's disk, and then lets the same incarnation of the node acknowledge more.
    pub(super) fn copy_disk(&mut self, node: Host) -> Result<()> {
        self.lab.signal(node, Signal::STOP)?;
        // A call that was under way still finishes.
        self.hold(Duration::from_millis(50))?;
        disk::save_copy(&self.lab.disk(node))?;
        self.lab.signal(node, Signal::CONT)?;
        self.hold(A_WHILE)?;
        self.lab.await_whole(|_| true).map(drop)
    }

    fn come_back(&mut self, node: Host) -> Result<()> {
        let away = self.pick(&[Duration::ZERO, A_WHILE]);
        self.hold(away)?;
        self.restart(&[node])
    }

    fn with_knob(
        &mut self,
        node: Host,
        knob: Knob,
        value: i64,
        meanwhile: impl FnOnce(&mut Self) -> Result<()>,
    ) -> Result<()> {
        self.lab.shim(node).set(Knob::AffectedCalls, 0)?;
        self.lab.shim(node).set(knob, value)?;
        meanwhile(self)?;
        self.lab.shim(node).set(knob, 0)?;
        self.require_effect(self.lab.shim(node).get(Knob::AffectedCalls)? as u64, "flushes affected");
        Ok(())
    }
}
