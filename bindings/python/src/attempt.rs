//! One try of a section.
//!
//! Python cannot keep a section from escaping its body, as Rust does. So each try is an object of its own, which owns the
//! section and hands it on to the next. Whatever still refers to an old try finds nothing to work on.

use std::sync::Mutex;
use std::thread::{self, ThreadId};

use holdfast::{Addr, AsyncSection, RootType, Section};
use pyo3::buffer::PyBuffer;
use pyo3::prelude::*;

use crate::errors::{Invalid, OutsideTry, raise};
use crate::fresh::with_pages_ahead;
use crate::wait::{duration, is_main_thread, wait};

/// A longer read is made in parts, each of which has the whole timeout.
const READ_PART_BYTES: usize = 256 << 20;

#[pyclass(frozen, module = "holdfast._native")]
pub struct Try {
    /// None during a step, and once the try is over. The lock is held only together with the GIL.
    section: Mutex<Option<Box<Section>>>,
    thread: ThreadId,
}

/// Awaits `$step` with the try's section. If a signal interrupts it, the section is dropped, so half a step never commits.
///
/// It is a macro because a function could not require that an async closure's future is `Send`.
macro_rules! step {
    ($py:expr, $attempt:expr, |$section:ident| $step:expr) => {{
        let mut taken = $attempt.take()?;
        let $section = taken.as_async();
        let result: holdfast::Result<_> = $crate::wait::wait($py, async { $step })?;
        $attempt.put_back(taken);
        result.map_err($crate::errors::raise)
    }};
}
pub(crate) use step;

impl Try {
    /// Its steps block the thread, whose other greenlets may be in sections too. A [`Section`] does not wait for their claims.
    pub fn new(section: AsyncSection) -> Try {
        let mut section = Box::new(Section::new(section));
        // Python runs the handlers of signals there.
        if is_main_thread() {
            section.as_async().expect_interruptions();
        }
        Try::of(section)
    }

    fn of(section: Box<Section>) -> Try {
        Try { section: Mutex::new(Some(section)), thread: thread::current().id() }
    }

    pub fn take(&self) -> PyResult<Box<Section>> {
        if thread::current().id() != self.thread {
            return Err(OutsideTry::new_err("a section and its objects belong to the thread that began it"));
        }
        self.section.lock().unwrap().take().ok_or_else(|| {
            OutsideTry::new_err(
                "this section or object belongs to a try that has ended or was interrupted. Return numbers, \
                 copies or NumPy arrays from a section, and find objects again from a root in the next",
            )
        })
    }

    pub fn put_back(&self, section: Box<Section>) {
        *self.section.lock().unwrap() = Some(section);
    }
}

#[pymethods]
impl Try {
    /// Ends this try, and returns the next if the body must run again.
    fn finish(&self, py: Python<'_>, body_succeeded: bool) -> PyResult<Option<Try>> {
        let mut section = self.take()?;
        let is_done = wait(py, section.finish_async(body_succeeded))?.map_err(raise)?;
        Ok((!is_done).then(|| Try::of(section)))
    }

    fn promise_finish(&self) -> PyResult<()> {
        let mut section = self.take()?;
        section.as_async().promise_finish();
        self.put_back(section);
        Ok(())
    }

    fn commit(&self, py: Python<'_>) -> PyResult<()> {
        step!(py, self, |section| section.commit().await)
    }

    /// Drops whatever was not committed.
    fn abandon(&self) {
        self.section.lock().unwrap().take();
    }

    /// A signal's handler may have ended it in the middle of its body.
    fn is_over(&self) -> bool {
        self.section.lock().unwrap().is_none()
    }

    fn check(&self, py: Python<'_>) -> PyResult<()> {
        step!(py, self, |section| section.check())
    }

    fn tries(&self, py: Python<'_>) -> PyResult<u32> {
        step!(py, self, |section| Ok(section.tries()))
    }

    fn set_name(&self, py: Python<'_>, name: &str) -> PyResult<()> {
        step!(py, self, |section| {
            section.set_name(name);
            Ok(())
        })
    }

    fn set_place(&self, file: &Bound<'_, pyo3::types::PyString>, line: u32) -> PyResult<()> {
        let file = file.to_string_lossy();
        let place = format!("{}:{line}", file.rsplit('/').next().unwrap_or_default());
        let mut section = self.take()?;
        section.as_async().set_label(holdfast::Label::Name(holdfast::SectionName::new(&place)));
        self.put_back(section);
        Ok(())
    }

    fn id(&self, py: Python<'_>) -> PyResult<[u8; 32]> {
        step!(py, self, |section| Ok(section.id().0))
    }

    fn wait_for_change(&self, py: Python<'_>, seconds: f64) -> PyResult<bool> {
        let timeout = duration(seconds)?;
        step!(py, self, |section| section.wait_for_change(timeout).await)
    }

    /// `into` must be new, so that no other thread has it.
    fn read_into(&self, py: Python<'_>, addr: u64, into: PyBuffer<u8>) -> PyResult<()> {
        if into.readonly() || !into.is_c_contiguous() {
            return Err(Invalid::new_err("the buffer must be writable, and in one piece"));
        }
        if into.len_bytes() == 0 {
            return self.check(py);
        }
        // SAFETY: the buffer is writable and contiguous, and stays in place until `into` is dropped. The package passes
        // only buffers that it has just made, so nothing else reads or writes this one.
        let bytes = unsafe { std::slice::from_raw_parts_mut(into.buf_ptr().cast::<u8>(), into.len_bytes()) };
        with_pages_ahead(bytes, |bytes| {
            step!(py, self, |section| {
                if bytes.len() > READ_PART_BYTES {
                    // Refuses a range that ends outside the space, before gigabytes of it are read.
                    section.prefetch(&[(Addr(addr) + (bytes.len() - 1) as u64, 1)]).await?;
                }
                for (index, part) in bytes.chunks_mut(READ_PART_BYTES).enumerate() {
                    section.read(Addr(addr) + (index * READ_PART_BYTES) as u64, part).await?;
                }
                Ok(())
            })
        })
    }

    fn prefetch(&self, py: Python<'_>, addr: u64, size: usize) -> PyResult<()> {
        step!(py, self, |section| section.prefetch(&[(Addr(addr), size)]).await)
    }

    fn write(&self, py: Python<'_>, addr: u64, data: &[u8]) -> PyResult<()> {
        step!(py, self, |section| section.write(Addr(addr), data))
    }

    fn add(&self, py: Python<'_>, addr: u64, delta: i64) -> PyResult<()> {
        step!(py, self, |section| section.add(Addr(addr), delta))
    }

    fn alloc(&self, py: Python<'_>, size: usize, near: u64) -> PyResult<u64> {
        step!(py, self, |section| Ok(section.alloc(size, Addr(near)).await?.0))
    }

    fn free(&self, py: Python<'_>, addr: u64) -> PyResult<()> {
        step!(py, self, |section| section.free(Addr(addr)).await)
    }

    fn roots(&self, py: Python<'_>) -> PyResult<Vec<(Vec<u8>, u64)>> {
        let roots = step!(py, self, |section| section.roots().await)?;
        Ok(roots.into_iter().map(|(name, addr)| (name, addr.0)).collect())
    }

    fn root_layout(&self, py: Python<'_>, name: &[u8]) -> PyResult<Option<Vec<u8>>> {
        step!(py, self, |section| section.root_get_layout(name).await)
    }

    /// With a layout, the root must agree with it.
    fn root_get(&self, py: Python<'_>, name: &[u8], layout: Option<&[u8]>) -> PyResult<u64> {
        let addr = step!(py, self, |section| match layout {
            Some(layout) => section.root_get_typed(name, RootType { tag: 0, layout }).await,
            None => section.root_get(name).await,
        })?;
        Ok(addr.0)
    }

    /// None takes the layout away.
    fn root_record_layout(&self, py: Python<'_>, name: &[u8], layout: Option<&[u8]>) -> PyResult<()> {
        step!(py, self, |section| match layout {
            Some(layout) => section.root_record_layout(name, RootType { tag: 0, layout }).await,
            None => section.forget_layout(name).await,
        })
    }

    fn root_set(&self, py: Python<'_>, name: &[u8], addr: u64, layout: Option<&[u8]>) -> PyResult<()> {
        step!(py, self, |section| match layout {
            Some(layout) => section.root_set_typed(name, Addr(addr), RootType { tag: 0, layout }).await,
            None => section.root_set(name, Addr(addr)).await,
        })
    }
}
