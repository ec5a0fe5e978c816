//! Where Python's garbage collector is at work.
//!
//! A callback in Python could say so too. But a signal's handler may run inside one, and its exception would then be dropped.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use pyo3::{Bound, PyAny, Python, ffi, pyfunction};

/// The address of the frame in which the collector has begun, or 0. Only one thread collects at a time.
static COLLECTING_IN: AtomicUsize = AtomicUsize::new(0);

/// For `gc.callbacks`.
#[pyfunction]
pub fn note_collection(_py: Python<'_>, phase: &str, _counts: &Bound<'_, PyAny>) {
    // SAFETY: this thread is attached to the interpreter, and the pointer is only compared.
    let frame = if phase == "start" { unsafe { ffi::PyEval_GetFrame() }.addr() } else { 0 };
    COLLECTING_IN.store(frame, Relaxed);
}

/// Whether all that this frame calls just now is the collector's work.
#[pyfunction]
pub fn is_collecting_in(frame: &Bound<'_, PyAny>) -> bool {
    COLLECTING_IN.load(Relaxed) == frame.as_ptr().addr()
}
