//! Locks and barriers, as bytes. Each method forwards to the code that Rust, C and C++ use.

use holdfast::bytemuck::cast;
use holdfast::collections::raw::{Handle, barrier, lock, whole};
use pyo3::prelude::*;

use crate::attempt::{Try, step};
use crate::collection::{HandleBytes, TicketBytes, operate};
use crate::wait::duration;

/// A lock's or a barrier's handle within a try.
#[pyclass(frozen, module = "holdfast._native")]
pub struct Synchronizer {
    attempt: Py<Try>,
    handle: Handle,
}

#[pymethods]
impl Synchronizer {
    #[new]
    fn new(attempt: Py<Try>, handle: HandleBytes) -> Synchronizer {
        Synchronizer { attempt, handle: cast(handle) }
    }

    #[staticmethod]
    fn lock_create(py: Python<'_>, attempt: Py<Try>) -> PyResult<HandleBytes> {
        operate!(py, attempt, |section| lock::create(section).await).map(cast)
    }

    fn lock_acquire(
        &self,
        py: Python<'_>,
        seconds: f64,
        time_limit: Option<f64>,
    ) -> PyResult<Option<TicketBytes>> {
        let (wait, time_limit) = (duration(seconds)?, time_limit.map(duration).transpose()?);
        let token =
            operate!(py, self.attempt, |section| lock::acquire(section, &self.handle, wait, time_limit)
                .await)?;
        Ok(token.map(cast))
    }

    fn lock_validate(&self, py: Python<'_>, token: TicketBytes) -> PyResult<()> {
        operate!(py, self.attempt, |section| lock::validate(section, &self.handle, cast(token)).await)
    }

    fn lock_release(&self, py: Python<'_>, token: TicketBytes) -> PyResult<()> {
        operate!(py, self.attempt, |section| lock::release(section, &self.handle, cast(token)).await)
    }

    fn lock_is_held(&self, py: Python<'_>) -> PyResult<bool> {
        operate!(py, self.attempt, |section| lock::is_held(section, &self.handle).await)
    }

    fn lock_destroy(&self, py: Python<'_>) -> PyResult<()> {
        operate!(py, self.attempt, |section| lock::destroy(section, &self.handle).await)
    }

    #[staticmethod]
    fn barrier_create(py: Python<'_>, attempt: Py<Try>, parties: u64) -> PyResult<HandleBytes> {
        operate!(py, attempt, |section| barrier::create(section, parties).await).map(cast)
    }

    fn barrier_join(&self, py: Python<'_>, seconds: f64) -> PyResult<Option<(u64, TicketBytes)>> {
        let wait = duration(seconds)?;
        let joined = operate!(py, self.attempt, |section| barrier::join(section, &self.handle, wait).await)?;
        Ok(joined.map(|(rank, member)| (rank, cast(member))))
    }

    fn barrier_arrive(&self, py: Python<'_>, member: TicketBytes, round: u64) -> PyResult<()> {
        operate!(py, self.attempt, |section| barrier::arrive(section, &self.handle, cast(member), round)
            .await)
    }

    fn barrier_wait(&self, py: Python<'_>, member: TicketBytes, round: u64, seconds: f64) -> PyResult<bool> {
        let timeout = duration(seconds)?;
        operate!(py, self.attempt, |section| barrier::wait(
            section,
            &self.handle,
            cast(member),
            round,
            timeout
        )
        .await)
    }

    fn barrier_leave(&self, py: Python<'_>, member: TicketBytes) -> PyResult<()> {
        operate!(py, self.attempt, |section| barrier::leave(section, &self.handle, cast(member)).await)
    }

    fn barrier_destroy(&self, py: Python<'_>) -> PyResult<()> {
        operate!(py, self.attempt, |section| barrier::destroy(section, &self.handle).await)
    }
}
