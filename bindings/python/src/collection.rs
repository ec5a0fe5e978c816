//! The collections, as bytes. Each method forwards to the code that Rust, C and C++ use.

use std::ops::Bound;

use holdfast::bytemuck::cast;
use holdfast::collections::raw::ordered::{self, Direction, Order};
use holdfast::collections::raw::{Handle, MAX_ITEM_BYTES, STRING_KEYS, array, map, queue, whole};
use holdfast::collections::{Array, Cursor};
use pyo3::prelude::*;
use pyo3::pybacked::PyBackedBytes;

use crate::attempt::{Try, step};
use crate::wait::duration;

pub type HandleBytes = [u8; size_of::<Handle>()];
type CursorBytes = [u8; size_of::<Cursor>()];
type MapEntries = Vec<(Vec<u8>, Vec<u8>)>;
/// A key, and whether it is included.
type KeyBound = Option<(Vec<u8>, bool)>;
pub type QueueEntry = (u64, Vec<u8>);
pub type TicketBytes = [u8; size_of::<queue::Ticket>()];

/// A [`step`] that fails the try if it fails itself.
macro_rules! operate {
    ($py:expr, $attempt:expr, |$section:ident| $operation:expr) => {
        step!($py, $attempt.get(), |section| whole(section, async |$section| $operation).await)
    };
}
pub(crate) use operate;

/// A handle within a try, with the sizes that its layout gives to keys and values.
#[pyclass(frozen, module = "holdfast._native")]
pub struct Collection {
    attempt: Py<Try>,
    handle: Handle,
    key_size: usize,
    value_size: usize,
}

/// Wherever a key's size is None, the keys are strings.
#[pymethods]
impl Collection {
    #[new]
    fn new(attempt: Py<Try>, handle: HandleBytes, key_size: Option<usize>, value_size: usize) -> Collection {
        Collection { attempt, handle: cast(handle), key_size: key_size.unwrap_or(STRING_KEYS), value_size }
    }

    #[staticmethod]
    fn array_create(
        py: Python<'_>,
        attempt: Py<Try>,
        value_size: usize,
        count: u64,
    ) -> PyResult<HandleBytes> {
        operate!(py, attempt, |section| array::create(section, value_size, count).await).map(cast)
    }

    /// The first element's address, and the number of elements.
    fn array_locate(&self, py: Python<'_>) -> PyResult<(u64, u64)> {
        let count = cast::<_, Array<u8>>(self.handle).len() as u64;
        let first = operate!(py, self.attempt, |section| {
            let first = array::locate(&self.handle, self.value_size, 0, count)?;
            array::expect_live(section, &self.handle, None).await.map(|()| first)
        })?;
        Ok((first.0, count))
    }

    fn array_destroy(&self, py: Python<'_>) -> PyResult<()> {
        operate!(py, self.attempt, |section| array::destroy(section, &self.handle).await).map(drop)
    }

    #[staticmethod]
    fn map_create(
        py: Python<'_>,
        attempt: Py<Try>,
        key_size: Option<usize>,
        value_size: usize,
        expected: u64,
    ) -> PyResult<HandleBytes> {
        let key_size = key_size.unwrap_or(STRING_KEYS);
        operate!(py, attempt, |section| map::create(section, key_size, value_size, expected).await).map(cast)
    }

    /// `kind` and `width` are those of the numbers that a key is made of.
    #[staticmethod]
    fn ordered_map_create(
        py: Python<'_>,
        attempt: Py<Try>,
        key_size: usize,
        value_size: usize,
        kind: &str,
        width: u8,
    ) -> PyResult<HandleBytes> {
        let order = match kind {
            "signed" => Order::signed(width),
            "float" => Order::float(width),
            _ => Order::unsigned(width),
        };
        operate!(py, attempt, |section| ordered::create(section, key_size, value_size, order).await).map(cast)
    }

    fn map_range(
        &self,
        py: Python<'_>,
        low: KeyBound,
        high: KeyBound,
        reverse: bool,
        limit: usize,
    ) -> PyResult<MapEntries> {
        let bounds = [&low, &high].map(|bound| match bound {
            None => Bound::Unbounded,
            Some((key, true)) => Bound::Included(&key[..]),
            Some((key, false)) => Bound::Excluded(&key[..]),
        });
        let direction = if reverse { Direction::Descending } else { Direction::Ascending };
        let entries = operate!(py, self.attempt, |section| ordered::range(
            section,
            self.map()?,
            bounds,
            direction,
            limit
        )
        .await)?;
        let halves =
            entries.chunks_exact(self.key_size + self.value_size).map(|entry| entry.split_at(self.key_size));
        Ok(halves.map(|(key, value)| (key.into(), value.into())).collect())
    }

    fn map_get(&self, py: Python<'_>, key: &[u8]) -> PyResult<Option<Vec<u8>>> {
        let mut value = self.blank_value();
        let found =
            operate!(py, self.attempt, |section| map::get(section, self.map()?, key, &mut value).await)?;
        Ok(found.then_some(value))
    }

    fn map_get_many(&self, py: Python<'_>, keys: Vec<PyBackedBytes>) -> PyResult<Vec<Option<Vec<u8>>>> {
        let keys = Vec::from_iter(keys.iter().map(|key| &key[..]));
        operate!(py, self.attempt, |section| map::get_many(section, self.map()?, &keys).await)
    }

    fn map_insert(&self, py: Python<'_>, key: &[u8], mut value: Vec<u8>) -> PyResult<()> {
        operate!(py, self.attempt, |section| map::swap(section, self.map()?, key, &mut value).await).map(drop)
    }

    fn map_insert_many(&self, py: Python<'_>, entries: Vec<(PyBackedBytes, PyBackedBytes)>) -> PyResult<()> {
        let entries = Vec::from_iter(entries.iter().map(|(key, value)| (&key[..], &value[..])));
        operate!(py, self.attempt, |section| map::insert_many(section, self.map()?, &entries).await)
    }

    /// Takes entries as `map_walk` gives them. The keys must have a fixed size.
    fn map_insert_records(&self, py: Python<'_>, records: &[u8]) -> PyResult<()> {
        operate!(py, self.attempt, |section| {
            let map = self.map()?;
            let records = records.chunks_exact(self.key_size + self.value_size);
            let entries = Vec::from_iter(records.map(|record| record.split_at(self.key_size)));
            map::insert_many(section, map, &entries).await
        })
    }

    fn map_remove(&self, py: Python<'_>, key: &[u8]) -> PyResult<bool> {
        let mut value = self.blank_value();
        operate!(py, self.attempt, |section| map::remove(section, self.map()?, key, &mut value).await)
    }

    /// None is the cursor both before the first entry and after the last.
    fn map_scan(
        &self,
        py: Python<'_>,
        cursor: Option<CursorBytes>,
        count: usize,
    ) -> PyResult<(MapEntries, Option<CursorBytes>)> {
        let from = cursor.map_or_else(Cursor::default, cast);
        let mut entries = MapEntries::new();
        let keep = |key: &[u8], value: &[u8]| {
            entries.push((key.into(), value.into()));
            Ok(())
        };
        let next = operate!(py, self.attempt, |section| {
            let (stored, next) = map::scan(section, self.map()?, &from, count).await?;
            map::each_entry(section, &self.handle, &stored, keep).await.map(|()| next)
        })?;
        Ok((entries, (!next.is_at_end()).then(|| cast(next))))
    }

    fn map_walk(&self, py: Python<'_>) -> PyResult<Vec<u8>> {
        operate!(py, self.attempt, |section| Ok(map::walk(section, self.map()?).await?.entries))
    }

    fn map_destroy(&self, py: Python<'_>) -> PyResult<()> {
        operate!(py, self.attempt, |section| map::destroy(section, &self.handle).await)
    }

    #[staticmethod]
    fn queue_create(
        py: Python<'_>,
        attempt: Py<Try>,
        value_size: usize,
        shards: u64,
    ) -> PyResult<HandleBytes> {
        operate!(py, attempt, |section| queue::create(section, value_size, shards).await).map(cast)
    }

    fn queue_push(&self, py: Python<'_>, priority: u64, value: &[u8]) -> PyResult<()> {
        operate!(py, self.attempt, |section| queue::push(section, &self.handle, priority, value).await)
    }

    fn queue_pop(&self, py: Python<'_>, seconds: f64) -> PyResult<Option<QueueEntry>> {
        let timeout = duration(seconds)?;
        let mut value = self.blank_value();
        let priority = operate!(py, self.attempt, |section| {
            queue::pop_wait(section, &self.handle, &mut value, timeout).await
        })?;
        Ok(priority.zip(Some(value)))
    }

    fn queue_await_any(&self, py: Python<'_>, seconds: f64) -> PyResult<bool> {
        let timeout = duration(seconds)?;
        operate!(py, self.attempt, |section| queue::await_any(section, &self.handle, timeout).await)
    }

    fn queue_pop_many(&self, py: Python<'_>, count: usize, seconds: f64) -> PyResult<Vec<u8>> {
        let timeout = duration(seconds)?;
        operate!(py, self.attempt, |section| {
            self.handle.expect_sizes(size_of::<u64>(), self.value_size)?;
            queue::pop_many(section, &self.handle, count, timeout).await
        })
    }

    fn queue_claim(
        &self,
        py: Python<'_>,
        seconds: f64,
        time_limit: Option<f64>,
    ) -> PyResult<Option<(QueueEntry, TicketBytes)>> {
        let (wait, time_limit) = (duration(seconds)?, time_limit.map(duration).transpose()?);
        let mut value = self.blank_value();
        let claimed = operate!(py, self.attempt, |section| {
            queue::claim(section, &self.handle, &mut value, wait, time_limit).await
        })?;
        Ok(claimed.map(|(priority, ticket)| ((priority, value), cast(ticket))))
    }

    fn queue_complete(&self, py: Python<'_>, ticket: TicketBytes) -> PyResult<Vec<u8>> {
        operate!(py, self.attempt, |section| {
            self.handle.expect_sizes(size_of::<u64>(), self.value_size)?;
            queue::complete(section, &self.handle, cast(ticket)).await
        })
    }

    fn queue_release(&self, py: Python<'_>, ticket: TicketBytes) -> PyResult<()> {
        operate!(py, self.attempt, |section| queue::release(section, &self.handle, cast(ticket)).await)
    }

    fn queue_validate(&self, py: Python<'_>, ticket: TicketBytes) -> PyResult<()> {
        operate!(py, self.attempt, |section| queue::validate(section, &self.handle, cast(ticket)).await)
    }

    fn queue_claimed(&self, py: Python<'_>) -> PyResult<Vec<u8>> {
        operate!(py, self.attempt, |section| {
            self.handle.expect_sizes(size_of::<u64>(), self.value_size)?;
            Ok(queue::claimed(section, &self.handle).await?.entries)
        })
    }

    fn queue_approximate_len(&self, py: Python<'_>) -> PyResult<u64> {
        operate!(py, self.attempt, |section| queue::approximate_len(section, &self.handle).await)
    }

    fn queue_peek(&self, py: Python<'_>) -> PyResult<Option<QueueEntry>> {
        let mut value = self.blank_value();
        let priority =
            operate!(py, self.attempt, |section| queue::peek(section, &self.handle, &mut value).await)?;
        Ok(priority.zip(Some(value)))
    }

    fn queue_remove(&self, py: Python<'_>, priority: u64, value: &[u8]) -> PyResult<bool> {
        operate!(py, self.attempt, |section| queue::remove(section, &self.handle, priority, value).await)
    }

    fn queue_reprioritize(&self, py: Python<'_>, priority: u64, value: &[u8], new: u64) -> PyResult<bool> {
        operate!(py, self.attempt, |section| {
            queue::reprioritize(section, &self.handle, priority, value, new).await
        })
    }

    fn queue_walk(&self, py: Python<'_>) -> PyResult<Vec<u8>> {
        operate!(py, self.attempt, |section| {
            let contents = queue::walk(section, &self.handle).await?;
            self.handle.expect_sizes(size_of::<u64>(), self.value_size).map(|()| contents.entries)
        })
    }

    fn queue_destroy(&self, py: Python<'_>) -> PyResult<()> {
        operate!(py, self.attempt, |section| queue::destroy(section, &self.handle).await)
    }
}

impl Collection {
    fn map(&self) -> holdfast::Result<&Handle> {
        self.handle.expect_entries(self.key_size, self.value_size).map(|()| &self.handle)
    }

    fn blank_value(&self) -> Vec<u8> {
        // The library refuses one byte too many like any larger size.
        vec![0; self.value_size.min(MAX_ITEM_BYTES + 1)]
    }
}
