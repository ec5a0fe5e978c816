//! Looking into Holdfast's own collections.

use std::ops::Bound::Unbounded;

use anyhow::{Context, Result, bail, ensure};
use holdfast::collections::Cursor;
use holdfast::collections::raw::ordered::Direction;
use holdfast::collections::raw::{self, Handle, STRING_KEYS};
use holdfast::layout::{Kind, TypeIndex};
use holdfast::{block_on, bytemuck};
use serde_json::Value;

use super::reader::{Object, Reader, Row};
use super::shown::Shown;

/// With no depth, no entry is read.
pub fn show(
    reader: &mut Reader,
    collection: &Object,
    key: Option<TypeIndex>,
    value: TypeIndex,
    depth: Option<u32>,
) -> Result<Shown> {
    let handle = handle_of(reader, collection)?;
    // It was never created.
    if handle.addr().is_null() {
        return Ok(Shown::Scalar(Value::Null));
    }
    let is_in_block = reader.section.allocation_at(handle.addr())?.is_some();
    if !is_in_block || !block_on(raw::is_live(reader.section.as_async(), &handle))? {
        return Ok(Shown::Dangling(handle.addr().0));
    }
    if let Some(row) = row_of(reader, collection, value)? {
        return reader.show_row(&row, depth);
    }
    if let Some(state) = show_synchronizer(reader, collection, &handle)? {
        return Ok(state);
    }
    match (key, depth) {
        (_, None) => Ok(Shown::List { count: None, items: Vec::new() }),
        (Some(key), Some(depth)) => {
            let is_ordered = reader.type_of(collection).name == "OrderedMap";
            show_map(reader, &handle, is_ordered, key, value, depth)
        }
        (None, Some(depth)) => show_queue(reader, &handle, value, depth),
    }
}

/// The elements, if it is an `Array`.
pub fn row_of(reader: &mut Reader, collection: &Object, element: TypeIndex) -> Result<Option<Row>> {
    if reader.type_of(collection).name != "Array" {
        return Ok(None);
    }
    let (handle, count) = (handle_of(reader, collection)?, reader.word(collection, 8)?);
    let first = raw::array::locate(&handle, reader.layout[element].size as usize, 0, count)?;
    block_on(raw::array::expect_live(reader.section.as_async(), &handle, None))?;
    Ok(Some(Row { first: Object::at(first.0, element), count }))
}

/// The value of the key that the user typed.
pub fn look_up(
    reader: &mut Reader,
    map: &Object,
    key: TypeIndex,
    value: TypeIndex,
    typed: &str,
) -> Result<Object> {
    let (handle, key) = (handle_of(reader, map)?, &reader.layout[key]);
    let key = match key.kind {
        Kind::Text => typed.as_bytes().to_vec(),
        Kind::Signed | Kind::Unsigned => {
            let number: i128 = typed
                .parse()
                .with_context(|| format!("this map's keys are integers, and {typed:?} is none"))?;
            let top = number >> (key.size * 8 - 1);
            let fits = if key.kind == Kind::Signed { matches!(top, -1 | 0) } else { matches!(top, 0 | 1) };
            ensure!(fits, "{number} is outside the range of this map's keys");
            number.to_le_bytes()[..key.size as usize].to_vec()
        }
        _ => bail!("only a key that is an integer or a string can be looked up"),
    };
    let mut bytes = vec![0; reader.layout[value].size.min(raw::MAX_ITEM_BYTES as u64) as usize];
    ensure!(
        block_on(raw::map::get(reader.section.as_async(), &handle, &key, &mut bytes))?,
        "the map has no key {typed:?}"
    );
    Ok(Object::copied(&bytes, value))
}

pub fn handle_of(reader: &mut Reader, collection: &Object) -> Result<Handle> {
    Ok(bytemuck::pod_read_unaligned(&reader.read(collection, 0, size_of::<Handle>() as u64)?))
}

/// How it stands, if it is a `Lock` or a `Barrier`.
fn show_synchronizer(reader: &mut Reader, collection: &Object, handle: &Handle) -> Result<Option<Shown>> {
    let name = reader.type_of(collection).name.clone();
    let section = reader.section.as_async();
    let fields: Vec<(&str, Value)> = match name.as_str() {
        "Lock" => vec![("is_held", block_on(raw::lock::is_held(section, handle))?.into())],
        "Barrier" => {
            let state = block_on(raw::barrier::state(section, handle))?;
            vec![
                ("parties", state.parties.into()),
                ("joined", state.joined.into()),
                ("round", state.round.into()),
                ("is_broken", state.is_broken.into()),
            ]
        }
        _ => return Ok(None),
    };
    Ok(Some(Shown::record(&name, fields.into_iter().map(|(name, value)| (name, Shown::Scalar(value))))))
}

fn show_map(
    reader: &mut Reader,
    map: &Handle,
    is_ordered: bool,
    key: TypeIndex,
    value: TypeIndex,
    depth: u32,
) -> Result<Shown> {
    let (layout, limit) = (reader.layout, reader.limit as usize);
    let key_bytes = if layout[key].kind == Kind::Text { STRING_KEYS } else { layout[key].size as usize };
    map.expect_entries(key_bytes, layout[value].size as usize)?;
    let section = reader.section.as_async();
    let (stored, next) = if is_ordered {
        (block_on(raw::ordered::range(section, map, [Unbounded; 2], Direction::Ascending, limit + 1))?, None)
    } else {
        let (stored, next) = block_on(raw::map::scan(section, map, &Cursor::default(), limit + 1))?;
        (stored, Some(next))
    };
    let mut entries = Vec::new();
    block_on(raw::map::each_entry(section, map, &stored, |key_bytes, value_bytes| {
        entries.push((Object::copied(key_bytes, key), Object::copied(value_bytes, value)));
        Ok(())
    }))?;
    let show = |(key, value): &(Object, Object)| {
        Ok(Shown::record("", [("key", reader.show(key, depth)?), ("value", reader.show(value, depth)?)]))
    };
    let items = entries.iter().take(limit).map(show).collect::<Result<_>>()?;
    let is_whole = next.map_or(entries.len() <= limit, |next| next.is_at_end());
    Ok(Shown::List { count: is_whole.then_some(entries.len() as u64), items })
}

fn show_queue(reader: &mut Reader, queue: &Handle, value: TypeIndex, depth: u32) -> Result<Shown> {
    let (value_bytes, limit) = (reader.layout[value].size as usize, reader.limit as usize);
    queue.expect_sizes(8, value_bytes)?;
    let stored = block_on(raw::queue::walk(reader.section.as_async(), queue))?.entries;
    let mut entries: Vec<(u64, &[u8])> = stored
        .chunks(8 + value_bytes)
        .map(|entry| (bytemuck::pod_read_unaligned(&entry[..8]), &entry[8..]))
        .collect();
    entries.sort_by_key(|&(priority, _)| priority);
    let show = |&(priority, bytes): &(u64, &[u8])| {
        let value = reader.show(&Object::copied(bytes, value), depth)?;
        Ok(Shown::record("", [("priority", Shown::Scalar(priority.into())), ("value", value)]))
    };
    let items = entries.iter().take(limit).map(show).collect::<Result<_>>()?;
    Ok(Shown::List { count: Some(entries.len() as u64), items })
}
