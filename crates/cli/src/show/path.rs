//! Finding the object that a path such as `world.depots[3]` names.

use anyhow::{Context, Result, anyhow, bail, ensure};
use holdfast::layout::{Kind, TypeIndex};
use holdfast::{Addr, Section};
use serde_json::Value;

use super::reader::{Object, Reader, Row, name_of};
use super::shown::Shown;
use super::standard::Inside;
use super::{collections, standard};

const STEP_STARTS: [char; 2] = ['.', '['];
const MAX_ROOT_NAME_BYTES: usize = 255;

pub struct Start<'a> {
    pub addr: Addr,
    /// None if the path starts with an address.
    pub root: Option<&'a str>,
    /// The rest of the path.
    pub steps: &'a str,
}

/// A root's name may itself have dots and brackets, so the longest name that is set counts.
pub fn find_start<'a>(section: &mut Section, path: &'a str) -> Result<Start<'a>> {
    let ends = path.match_indices(STEP_STARTS).map(|(at, _)| at).chain([path.len()]);
    for end in ends.rev().filter(|end| (1..=MAX_ROOT_NAME_BYTES).contains(end)) {
        let (name, steps) = path.split_at(end);
        let addr = section.root_get(name)?;
        if !addr.is_null() {
            return Ok(Start { addr, root: Some(name), steps });
        }
        if let Some(addr) = name.strip_prefix("0x").and_then(|digits| u64::from_str_radix(digits, 16).ok()) {
            return Ok(Start { addr: Addr(addr), root: None, steps });
        }
    }
    bail!(
        "{path:?} starts with neither a root's name nor an address such as 0x200000010040: `holdfast roots` lists the names"
    )
}

pub fn follow(reader: &mut Reader, object: Object, steps: &str) -> Result<Object> {
    if steps.is_empty() {
        return Ok(object);
    }
    if let Some(rest) = steps.strip_prefix('.') {
        let (name, rest) = rest.split_at(rest.find(STEP_STARTS).unwrap_or(rest.len()));
        let next = field(reader, object, name)?;
        return follow(reader, next, rest);
    }
    // A key may itself have brackets, so it ends at the first that leads somewhere.
    let inside = steps.strip_prefix('[').unwrap_or_default();
    let mut first_error = None;
    for (end, _) in inside.match_indices(']') {
        match element(reader, &object, &inside[..end])
            .and_then(|next| follow(reader, next, &inside[end + 1..]))
        {
            Ok(found) => return Ok(found),
            Err(error) => first_error = first_error.or(Some(error)),
        }
    }
    Err(first_error.unwrap_or_else(|| anyhow!("expected `.field` or `[index]` at {steps:?}")))
}

/// Follows pointers, and opens a `std::optional`, until it has a struct.
fn field(reader: &mut Reader, mut object: Object, name: &str) -> Result<Object> {
    loop {
        let type_name = reader.layout.spell(object.of);
        object = match &reader.type_of(&object).kind {
            Kind::Struct { fields } => {
                let names: Vec<String> =
                    fields.iter().enumerate().map(|(nth, field)| name_of(nth, field)).collect();
                let nth = (0..names.len()).find(|&nth| names[nth] == name || name.parse() == Ok(nth + 1));
                let nth = nth.with_context(|| {
                    format!("{type_name} has no field {name:?}, only {}", names.join(", "))
                })?;
                return Ok(object.field(&fields[nth]));
            }
            Kind::Pointer { to: Some(to) } => targets(reader, &object, *to)?.first,
            _ => match standard::open(reader, &object)? {
                Inside::One(held) => {
                    held.with_context(|| format!("the {type_name} before {name:?} is empty"))?
                }
                _ => bail!("{type_name} has no fields, and so no {name:?}"),
            },
        };
    }
}

fn element(reader: &mut Reader, object: &Object, index: &str) -> Result<Object> {
    let row = match reader.type_of(object).kind {
        Kind::Collection { key: Some(key), value } => {
            return collections::look_up(reader, object, key, value, index);
        }
        Kind::Collection { key: None, value } => collections::row_of(reader, object, value)?,
        Kind::Array { of, count } => Some(Row { first: object.part(0, of), count }),
        Kind::Pointer { to: Some(to) } => Some(targets(reader, object, to)?),
        _ => match standard::open_whole(reader, object)? {
            Inside::Row(row) => Some(row),
            Inside::One(Some(held)) => return element(reader, &held, index),
            Inside::Scattered { first, .. } => return pick(reader, object, first, index),
            _ => None,
        },
    };
    let Row { first, count } =
        row.with_context(|| format!("{} takes no index", reader.layout.spell(object.of)))?;
    let nth = index.parse().ok().filter(|&nth| nth < count);
    Ok(reader.element(&first, nth.with_context(|| format!("there is no element {index:?} among {count}"))?))
}

/// A C++ map's value by its key, or any other container's element by its position.
fn pick(reader: &mut Reader, container: &Object, elements: Vec<Object>, index: &str) -> Result<Object> {
    let is_map = standard::class_of(reader.type_of(container)).ends_with("map");
    for (nth, element) in elements.iter().enumerate() {
        if !is_map && index.parse() == Ok(nth) {
            return Ok(element.clone());
        }
        if is_map && has_key(reader, element, index)? {
            return field(reader, element.clone(), "second");
        }
    }
    bail!("there is no element {index:?} among {}", elements.len())
}

fn has_key(reader: &mut Reader, entry: &Object, wanted: &str) -> Result<bool> {
    let key = field(reader, entry.clone(), "first")?;
    // With this limit, only a longer text is cut.
    match Reader::new(reader.section, reader.layout, wanted.len() as u64 + 1).show(&key, 0)? {
        Shown::Text { bytes, is_cut } => Ok(!is_cut && bytes == wanted.as_bytes()),
        Shown::Scalar(number) if number.is_f64() => Ok(wanted.parse().ok() == number.as_f64()),
        Shown::Scalar(Value::String(text)) => Ok(text == wanted),
        Shown::Scalar(value) => Ok(wanted.parse().ok() == Some(value)),
        _ => bail!("only a number or a string can be looked up, and no {}", reader.layout.spell(key.of)),
    }
}

/// What a pointer leads to, and as many more of those as its block has room for.
fn targets(reader: &mut Reader, pointer: &Object, to: TypeIndex) -> Result<Row> {
    let addr = Addr(reader.word(pointer, 0)?);
    ensure!(!addr.is_null(), "the path leads through a null {}", reader.layout.spell(pointer.of));
    let block = reader
        .section
        .allocation_at(addr)?
        .with_context(|| format!("the path leads to {addr}, in no live block"))?;
    let count = (block.addr.0 + block.len - addr.0) / reader.layout[to].size.max(1);
    Ok(Row { first: Object::at(addr.0, to), count })
}
