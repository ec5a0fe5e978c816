//! Commits a section exactly once, however long the cluster takes to recover.
//!
//! Unlike `Space::run`, this counts tries, times the commit call, and outlasts the library's timeout: a
//! benchmark must report an outage as a slow section, and must know the fate of every section that it began.

use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use holdfast::{Error, Section, SectionId, Space};

use super::{Lap, Shed};

/// How long the benchmark's own bookkeeping waits for the cluster.
const TIMEOUT: Duration = Duration::from_secs(120);
/// Keeps a thread from spinning on a call that fails at once.
const BREATHER: Duration = Duration::from_millis(10);

/// Runs `body` and commits, until one try is known to have committed. After an error, one may or may not have.
#[track_caller]
pub fn commit_once<T>(
    space: &Space,
    lap: &mut Lap,
    body: impl FnMut(&mut Section) -> holdfast::Result<T>,
) -> Result<T> {
    persist(space, Access::Writing, lap, body)
}

/// [`commit_once`] for a call. One that has failed has had no effect, so it can be made again.
pub fn call_once<T>(lap: &mut Lap, mut call: impl FnMut() -> holdfast::Result<T>) -> Result<T> {
    loop {
        lap.tries += 1;
        match call() {
            Ok(value) => return Ok(value),
            Err(error) => excuse(error, lap)?,
        }
    }
}

impl Lap {
    /// For a section that is not measured.
    pub fn untimed() -> Lap {
        Lap::new(Instant::now() + TIMEOUT)
    }
}

/// [`commit_once`] for a section that is not measured.
#[track_caller]
pub fn update<T>(space: &Space, body: impl FnMut(&mut Section) -> holdfast::Result<T>) -> Result<T> {
    commit_once(space, &mut Lap::untimed(), body)
}

/// [`update`] for a read-only section.
#[track_caller]
pub fn look<T>(space: &Space, body: impl FnMut(&mut Section) -> holdfast::Result<T>) -> Result<T> {
    persist(space, Access::ReadOnly, &mut Lap::untimed(), body)
}

#[derive(Clone, Copy)]
enum Access {
    Writing,
    ReadOnly,
}

/// It tracks its caller, so that `holdfast conflicts` tells the workload's sections apart.
#[track_caller]
fn persist<T>(
    space: &Space,
    access: Access,
    lap: &mut Lap,
    mut body: impl FnMut(&mut Section) -> holdfast::Result<T>,
) -> Result<T> {
    let mut section = loop {
        let begun = match access {
            Access::Writing => space.begin(),
            Access::ReadOnly => space.begin_read_only(),
        };
        match begun {
            Ok(section) => break section,
            Err(error) => excuse(error, lap)?,
        }
    };
    loop {
        lap.tries += 1;
        match body(&mut section) {
            Ok(value) => {
                let called = Instant::now();
                let committed = match section.commit() {
                    Ok(()) => true,
                    Err(Error::Unknown) => has_committed(space, section.id(), lap)?,
                    Err(error) => excuse(error, lap).map(|()| false)?,
                };
                if committed {
                    lap.commit = called.elapsed();
                    return Ok(value);
                }
            }
            Err(Error::Unavailable(_)) if lap.may_shed => return Err(Shed.into()),
            Err(error) => excuse(error, lap)?,
        }
        while let Err(error) = section.retry() {
            excuse(error, lap)?;
        }
    }
}

fn has_committed(space: &Space, id: SectionId, lap: &mut Lap) -> Result<bool> {
    loop {
        match space.outcome(id) {
            Ok(committed) => return Ok(committed),
            Err(error) => excuse(error, lap).context("cannot learn a commit's outcome")?,
        }
    }
}

/// Passes over an error that trying again may cure, while there is time.
fn excuse(error: Error, lap: &mut Lap) -> Result<()> {
    match error {
        Error::Conflict(_) => {}
        Error::Fenced => lap.fenced = true,
        Error::Unavailable(_) => thread::sleep(BREATHER),
        _ => return Err(error.into()),
    }
    if Instant::now() > lap.give_up {
        return Err(error).context("gave up waiting for the cluster; see `holdfast status`");
    }
    Ok(())
}
