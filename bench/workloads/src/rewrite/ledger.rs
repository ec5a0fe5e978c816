//! Each thread's count of acknowledged sections, where it can survive the process.
//!
//! The counts are published in the space a few times a second, which survives anything but lags. With a
//! directory they also live in a mapped file, which is exact after `kill -9` and costs no system call.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use anyhow::{Context, Result};
use memmap2::{MmapMut, MmapRaw};

use super::audit::STOPPED;
use crate::runner::Shed;
use crate::team::Run;
use crate::team::cells::LINE;

/// A line for each thread, so that they share no cache line.
const STRIDE: usize = LINE as usize;

pub struct Ledger {
    map: MmapRaw,
}

impl Ledger {
    pub fn create(path: Option<&Path>, threads: u32) -> Result<Ledger> {
        let bytes = threads as usize * STRIDE;
        let Some(path) = path else { return Ok(Ledger { map: MmapMut::map_anon(bytes)?.into() }) };
        let map_file = || {
            path.parent().map(fs::create_dir_all).transpose()?;
            fs::write(path, vec![0; bytes])?;
            MmapRaw::map_raw(&File::options().read(true).write(true).open(path)?)
        };
        Ok(Ledger { map: map_file().with_context(|| format!("cannot create {}", path.display()))? })
    }

    fn cell(&self, thread: usize) -> &AtomicU64 {
        assert!(thread < self.map.len() / STRIDE);
        // SAFETY: the word is inside a page-aligned, writable mapping that lives as long as `self`, and this
        // process reaches it only through this atomic.
        unsafe { AtomicU64::from_ptr(self.map.as_mut_ptr().add(thread * STRIDE).cast()) }
    }

    pub fn progress(&self) -> Vec<u64> {
        (0..self.map.len() / STRIDE).map(|thread| self.cell(thread).load(Relaxed)).collect()
    }

    pub fn account(&self, thread: u32) -> Account<'_> {
        Account { cell: self.cell(thread as usize), in_doubt: false }
    }
}

/// One thread's place in the ledger. Dropping it says that the thread has stopped.
pub struct Account<'a> {
    cell: &'a AtomicU64,
    in_doubt: bool,
}

impl Account<'_> {
    /// Calls `commit` with the next sequence number, and counts the section if it succeeds.
    pub fn next(&mut self, commit: impl FnOnce(u64) -> Result<()>) -> Result<()> {
        let sequence = self.cell.load(Relaxed);
        self.in_doubt = true;
        commit(sequence).inspect_err(|error| self.in_doubt = !error.is::<Shed>())?;
        self.in_doubt = false;
        self.cell.store(sequence + 1, Relaxed);
        Ok(())
    }
}

impl Drop for Account<'_> {
    fn drop(&mut self) {
        if !self.in_doubt {
            self.cell.fetch_or(STOPPED, Relaxed);
        }
    }
}

/// The ledger files of one run in one directory.
pub struct Files<'a> {
    pub directory: &'a Path,
    pub run: Run<'a>,
    /// Unique to the run, among all clusters that use the directory.
    pub token: u64,
}

impl Files<'_> {
    pub fn path(&self, seat: u64) -> PathBuf {
        self.directory.join(format!("{:016x}-{seat}.ledger", self.token))
    }

    /// Publishes what the files say.
    pub fn publish(&self) -> Result<()> {
        for seat in 0..self.run.seats()?.len() as u64 {
            if let Ok(bytes) = fs::read(self.path(seat)) {
                let cells = bytes.chunks_exact(STRIDE).map(|line| bytemuck::pod_read_unaligned(&line[..8]));
                self.run.raise_progress(seat, &cells.collect::<Vec<u64>>())?;
            }
        }
        Ok(())
    }
}
