//! The controls of `shim.c`: one file for each host, which outlives the host's processes as its hardware would.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::Result;

const LIBRARY: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/shim.so"));

/// In the order of `struct knobs`.
#[derive(Clone, Copy)]
pub enum Knob {
    FlushDelayMs,
    FailingFlushes,
    WallShiftS,
    MonotonicShiftS,
    FailingReads,
    /// How much may still be read before those begin.
    GoodReadBytes,
    AffectedCalls,
}

pub struct Shim {
    library: PathBuf,
    path: PathBuf,
    knobs: File,
}

impl Shim {
    pub fn create(dir: &Path, host: &str) -> Result<Shim> {
        let (library, path) = (dir.join("shim.so"), dir.join(format!("{host}.shim")));
        if !library.exists() {
            fs::write(&library, LIBRARY)?;
        }
        let knobs = File::create_new(&path)?;
        let shim = Shim { library, path, knobs };
        shim.set(Knob::AffectedCalls, 0)?;
        Ok(shim)
    }

    pub fn preload(&self, command: &mut Command) {
        command.env("LD_PRELOAD", &self.library).env("HOLDFAST_SHIM", &self.path);
    }

    pub fn get(&self, knob: Knob) -> Result<i64> {
        let mut bytes = [0; 8];
        self.knobs.read_exact_at(&mut bytes, 8 * knob as u64)?;
        Ok(i64::from_ne_bytes(bytes))
    }

    pub fn set(&self, knob: Knob, value: i64) -> Result<()> {
        Ok(self.knobs.write_all_at(&value.to_ne_bytes(), 8 * knob as u64)?)
    }
}

#[cfg(test)]
mod tests {
    use std::time::{Duration, Instant};

    use super::*;

    #[test]
    fn a_process_gets_its_own_clock_and_disk() {
        let dir = tempfile::tempdir().unwrap();
        let shim = Shim::create(dir.path(), "host").unwrap();
        let run = |program: &str, argument: &str| {
            let mut command = Command::new(program);
            shim.preload(command.arg(argument).current_dir(dir.path()));
            command.output().unwrap()
        };
        let date = || String::from_utf8(run("date", "+%s").stdout).unwrap().trim().parse::<i64>().unwrap();
        let before = date();
        shim.set(Knob::WallShiftS, -7200).unwrap();
        assert!((-7200..-7100).contains(&(date() - before)));

        shim.set(Knob::FlushDelayMs, 200).unwrap();
        let start = Instant::now();
        assert!(run("sync", "host.shim").status.success());
        assert!(start.elapsed() >= Duration::from_millis(200));
        shim.set(Knob::FailingFlushes, 1).unwrap();
        assert!(!run("sync", "host.shim").status.success());
        assert_eq!(shim.get(Knob::AffectedCalls).unwrap(), 2);
    }
}
