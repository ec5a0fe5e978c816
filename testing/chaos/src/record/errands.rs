//! What a scenario may ask of a recorder beside its load: the ways in which a program itself can hold up the others.
//!
//! An errand is a file, and so is its answer. None changes the checker's range, so none is recorded.

use std::fs;
use std::path::{Path, PathBuf};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::Result;
use holdfast::{Addr, Error, PAGE_BYTES, Section, Space};
use serde::{Deserialize, Serialize};

use super::Recorder;
use super::data::until_answered;

pub const LOOK_EVERY: Duration = Duration::from_millis(20);
const USUAL_TIMEOUT: Duration = Duration::from_secs(10);
const PAGES_PER_SECTION: usize = 1000;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Errand {
    /// Reads and writes all registers in so many tries, and sleeps in the last.
    Hang { tries: u32, sleep: Duration },
    /// Makes calls of several kinds with this timeout.
    Hurry { timeout: Duration },
    /// Frees so many pages in one section, of which no two are neighbours.
    FreeMany { pages: usize },
    /// Touches every page of a block of this size, and frees it.
    FreeLarge { mib: usize },
}

pub fn errand_path(dir: &Path, process: u16) -> PathBuf {
    dir.join(format!("p{process}.errand"))
}

/// It holds how long the errand's slowest call took.
pub fn answer_path(dir: &Path, process: u16) -> PathBuf {
    dir.join(format!("p{process}.answer"))
}

/// Whoever looks for the file never finds half of it.
pub fn write_whole(path: &Path, content: &impl Serialize) -> Result<()> {
    let draft = path.with_extension("draft");
    fs::write(&draft, serde_json::to_vec(content)?)?;
    Ok(fs::rename(draft, path)?)
}

impl Recorder<'_> {
    pub(super) fn run_errand(&self) -> Result<()> {
        let path = errand_path(&self.args.dir, self.args.process);
        let Ok(errand) = fs::read(&path) else { return Ok(()) };
        fs::remove_file(path)?;
        let took = match serde_json::from_slice(&errand)? {
            Errand::Hang { tries, sleep } => self.hang(tries, sleep)?,
            Errand::Hurry { timeout } => hurry(&self.space, self.data.base, timeout),
            Errand::FreeMany { pages } => free_many(&self.space, pages)?,
            Errand::FreeLarge { mib } => free_large(&self.space, mib << 20)?,
        };
        write_whole(&answer_path(&self.args.dir, self.args.process), &took)
    }

    fn hang(&self, tries: u32, time: Duration) -> Result<Duration> {
        let mut section = self.space.begin()?;
        let mut bytes = vec![0; self.shape.bytes() as usize];
        loop {
            let read = section.read(self.data.base, &mut bytes);
            let written = read.and_then(|()| section.write(self.data.base, &bytes));
            if written.is_ok() && section.tries() >= tries {
                return Ok(timed(|| sleep(time)));
            }
            section.retry()?;
        }
    }
}

fn timed<T>(call: impl FnOnce() -> T) -> Duration {
    let began = Instant::now();
    call();
    began.elapsed()
}

fn hurry(space: &Space, base: Addr, timeout: Duration) -> Duration {
    type Call = fn(&mut Section, Addr) -> Result<(), Error>;
    let calls: [Call; 4] = [
        |section, base| section.prefetch(&[(base, 8)]),
        |section, _| section.alloc(1 << 30, Addr::NULL).map(drop),
        |section, _| section.alloc(3000, Addr::NULL).map(drop),
        |section, _| section.roots().map(drop),
    ];
    space.set_timeout(timeout);
    let slowest = calls.map(|call| timed(|| call(&mut space.begin()?, base))).into_iter().max();
    space.set_timeout(USUAL_TIMEOUT);
    slowest.expect("there are calls")
}

fn free_many(space: &Space, pages: usize) -> Result<Duration> {
    let mut blocks = Vec::new();
    while blocks.len() < 2 * pages {
        let allocate = |section: &mut Section| -> Result<Vec<Addr>, Error> {
            (0..PAGES_PER_SECTION / 4).map(|_| section.alloc(PAGE_BYTES, Addr::NULL)).collect()
        };
        blocks.extend(until_answered(|| space.run(allocate))?);
    }
    let free = |first: usize| {
        space.run(|section| blocks.iter().skip(first).step_by(2).try_for_each(|&block| section.free(block)))
    };
    let began = Instant::now();
    free(0)?;
    let took = began.elapsed();
    free(1)?;
    Ok(took)
}

fn free_large(space: &Space, len: usize) -> Result<Duration> {
    let block = until_answered(|| space.run(|section| section.alloc(len, Addr::NULL)))?;
    let pages = Vec::from_iter((0..len as u64).step_by(PAGE_BYTES).map(|offset| block + offset));
    for pages in pages.chunks(PAGES_PER_SECTION) {
        until_answered(|| space.run(|section| pages.iter().try_for_each(|&page| section.write(page, &[1]))))?;
    }
    let began = Instant::now();
    space.run(|section| section.free(block))?;
    Ok(began.elapsed())
}
