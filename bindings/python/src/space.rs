//! An attachment to a cluster.

use std::path::PathBuf;
use std::sync::Mutex;

use holdfast::SectionId;
use pyo3::prelude::*;

use crate::attempt::Try;
use crate::errors::{Invalid, raise};
use crate::wait::{block, duration, wait};

/// None once it is closed. The lock is held only together with the GIL, so no fork catches it.
#[pyclass(frozen, module = "holdfast._native")]
pub struct Space(Mutex<Option<holdfast::Space>>);

impl Space {
    pub fn open(&self) -> PyResult<holdfast::Space> {
        self.0.lock().unwrap().clone().ok_or_else(|| Invalid::new_err("this space is closed"))
    }
}

#[pymethods]
impl Space {
    #[new]
    fn attach(py: Python<'_>, cluster_file: PathBuf) -> PyResult<Space> {
        let space = block(py, move || holdfast::Space::attach(cluster_file))?.map_err(raise)?;
        Ok(Space(Mutex::new(Some(space))))
    }

    fn close(&self, py: Python<'_>) {
        let space = self.0.lock().unwrap().take();
        py.detach(|| drop(space));
    }

    fn timeout(&self) -> PyResult<f64> {
        Ok(self.open()?.timeout().as_secs_f64())
    }

    fn set_timeout(&self, seconds: f64) -> PyResult<()> {
        self.open()?.set_timeout(duration(seconds)?);
        Ok(())
    }

    /// In the order of the fields of Python's `Stats`.
    fn stats(&self) -> PyResult<[u64; 6]> {
        let it = self.open()?.stats();
        Ok([it.sections, it.tries, it.round_trips, it.cache_hits, it.cache_misses, it.fences])
    }

    fn begin(&self, read_only: bool) -> PyResult<Try> {
        let space = self.open()?;
        Ok(Try::new(if read_only { space.begin_read_only_async() } else { space.begin_async() }))
    }

    fn begin_load(&self) -> PyResult<Try> {
        Ok(Try::new(self.open()?.begin_load_async()))
    }

    fn begin_recent(&self, py: Python<'_>, max_age: f64) -> PyResult<Try> {
        wait(py, self.open()?.begin_recent_async(duration(max_age)?))?.map(Try::new).map_err(raise)
    }

    fn snapshot(&self, py: Python<'_>, max_age: f64) -> PyResult<Snapshot> {
        let snapshot = wait(py, self.open()?.snapshot_async(duration(max_age)?))?.map_err(raise)?;
        Ok(Snapshot(Mutex::new(Some(snapshot))))
    }

    fn outcome(&self, py: Python<'_>, id: [u8; 32]) -> PyResult<bool> {
        wait(py, self.open()?.outcome_async(SectionId(id)))?.map_err(raise)
    }
}

/// None once it is closed. The lock is like that of a [`Space`].
#[pyclass(frozen, module = "holdfast._native")]
pub struct Snapshot(Mutex<Option<holdfast::Snapshot>>);

#[pymethods]
impl Snapshot {
    fn begin(&self) -> PyResult<Try> {
        let snapshot = self.0.lock().unwrap().clone();
        let snapshot = snapshot.ok_or_else(|| Invalid::new_err("this snapshot is closed"))?;
        snapshot.begin_async().map(Try::new).map_err(raise)
    }

    fn close(&self, py: Python<'_>) {
        let snapshot = self.0.lock().unwrap().take();
        py.detach(|| drop(snapshot));
    }
}
