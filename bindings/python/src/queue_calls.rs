//! A queue's single operations as calls, as bytes. Each method forwards to the code that Rust, C and C++ use.

use holdfast::bytemuck::cast;
use holdfast::collections::raw::{Handle, MAX_ITEM_BYTES, queue};
use pyo3::prelude::*;

use crate::collection::{HandleBytes, QueueEntry, TicketBytes};
use crate::errors::raise;
use crate::space::Space;
use crate::wait::{block, duration};

/// A queue's handle, which belongs to no try.
#[pyclass(frozen, module = "holdfast._native")]
pub struct QueueCalls {
    space: Py<Space>,
    handle: Handle,
    value_size: usize,
}

#[pymethods]
impl QueueCalls {
    #[new]
    fn new(space: Py<Space>, handle: HandleBytes, value_size: usize) -> QueueCalls {
        // The library refuses one byte too many like any larger size.
        QueueCalls { space, handle: cast(handle), value_size: value_size.min(MAX_ITEM_BYTES + 1) }
    }

    fn push(&self, py: Python<'_>, priority: u64, value: Vec<u8>) -> PyResult<()> {
        let (space, handle) = (self.space.get().open()?, self.handle);
        block(py, move || queue::call_push(&space, &handle, priority, &value))?.map_err(raise)
    }

    fn pop(&self, py: Python<'_>) -> PyResult<Option<QueueEntry>> {
        let (space, handle, mut value) = (self.space.get().open()?, self.handle, vec![0; self.value_size]);
        let pop = move || Ok(queue::call_pop(&space, &handle, &mut value)?.zip(Some(value)));
        block(py, pop)?.map_err(raise)
    }

    fn claim(&self, py: Python<'_>, time_limit: Option<f64>) -> PyResult<Option<(QueueEntry, TicketBytes)>> {
        let (space, handle, mut value) = (self.space.get().open()?, self.handle, vec![0; self.value_size]);
        let time_limit = time_limit.map(duration).transpose()?;
        let claim = move || {
            let claimed = queue::call_claim(&space, &handle, &mut value, time_limit)?;
            Ok(claimed.map(|(priority, ticket)| ((priority, value), cast(ticket))))
        };
        block(py, claim)?.map_err(raise)
    }
}
