//! `holdfast._native`: the library's spaces, tries and collections for Python, as bytes and addresses.
//!
//! The package in `holdfast/` gives them types. `holdfast/_native.pyi` declares what is here.

mod attempt;
mod collection;
mod collector;
mod errors;
mod fresh;
mod queue_calls;
mod space;
mod sync;
mod wait;

use holdfast::layout::Layout;
use pyo3::{PyResult, pyfunction, pymodule};

fn parse(layout: &[u8]) -> PyResult<Layout> {
    Layout::from_json(layout).map_err(errors::raise)
}

/// The same layout, once the library has checked it and sorted its fields.
#[pyfunction]
fn checked_layout(layout: &[u8]) -> PyResult<String> {
    Ok(parse(layout)?.to_json())
}

/// How two layouts differ, if they do.
#[pyfunction]
fn layout_difference(ours: &[u8], stored: &[u8]) -> PyResult<Option<String>> {
    Ok(parse(ours)?.difference_from(&parse(stored)?))
}

/// The name of a layout's first type, such as `Map<u32, Ptr<Job>>`.
#[pyfunction]
fn spell(layout: &[u8]) -> PyResult<String> {
    Ok(parse(layout)?.spell(Layout::ROOT))
}

#[pymodule]
mod _native {
    #[pymodule_export]
    use super::{
        attempt::Try, checked_layout, collection::Collection, collector::is_collecting_in,
        collector::note_collection, layout_difference, queue_calls::QueueCalls, space::Snapshot,
        space::Space, spell, sync::Synchronizer,
    };
}
