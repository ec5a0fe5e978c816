//! Decoding an object by its layout.

use std::rc::Rc;

use anyhow::{Result, ensure};
use holdfast::layout::{Bits, Field, Kind, Layout, Type, TypeIndex};
use holdfast::{Addr, Section};
use serde_json::{Number, Value};

use super::shown::Shown;
use super::standard::Inside;
use super::{collections, standard};

/// This ends a walk of damaged links, or of more than anybody could read.
const MAX_STEPS: u64 = 10_000_000;
/// Text is shown up to this many bytes for each element of the limit.
const TEXT_BYTES_PER_ELEMENT: u64 = 100;
/// So much of an array of `char` is searched for more text after zeros.
const MAX_PADDED_TEXT_BYTES: u64 = 1 << 20;

/// A value that has not been read yet.
#[derive(Clone)]
pub struct Object {
    pub of: TypeIndex,
    /// An address in the space, or an offset in the copy.
    at: u64,
    /// A map or a queue hands out copies of its entries.
    copy: Option<Rc<[u8]>>,
    bits: Option<Bits>,
}

impl Object {
    pub fn at(addr: u64, of: TypeIndex) -> Object {
        Object { of, at: addr, copy: None, bits: None }
    }

    pub fn copied(bytes: &[u8], of: TypeIndex) -> Object {
        Object { copy: Some(bytes.into()), ..Object::at(0, of) }
    }

    /// Only for an object that is no copy.
    pub fn addr(&self) -> u64 {
        self.at
    }

    pub fn part(&self, offset: u64, of: TypeIndex) -> Object {
        Object { of, at: self.at.wrapping_add(offset), copy: self.copy.clone(), bits: None }
    }

    pub fn field(&self, field: &Field) -> Object {
        Object { bits: field.bits, ..self.part(field.offset, field.of) }
    }
}

/// Elements that follow one another.
pub struct Row {
    pub first: Object,
    pub count: u64,
}

pub fn name_of(nth: usize, field: &Field) -> String {
    field.name.clone().unwrap_or_else(|| (nth + 1).to_string())
}

pub struct Reader<'a> {
    pub section: &'a mut Section,
    pub layout: &'a Layout,
    /// How many elements of a container are shown.
    pub limit: u64,
    steps: u64,
}

impl<'a> Reader<'a> {
    pub fn new(section: &'a mut Section, layout: &'a Layout, limit: u64) -> Reader<'a> {
        Reader { section, layout, limit, steps: 0 }
    }

    pub fn type_of(&self, object: &Object) -> &'a Type {
        &self.layout[object.of]
    }

    /// `depth` is how many more pointers and containers to follow.
    pub fn show(&mut self, object: &Object, depth: u32) -> Result<Shown> {
        self.count_step()?;
        let Type { name, kind, size, .. } = self.type_of(object);
        let scalar = |value: Value| Ok(Shown::Scalar(value));
        // JSON has no number for the widest integers, nor for a float that is not finite.
        let number = |exact: Option<Number>, text: String| scalar(exact.map_or(text.into(), Value::Number));
        match kind {
            Kind::Bool => scalar((self.unsigned(object)? != 0).into()),
            Kind::Char if object.bits.is_none() && self.unsigned(object)? < 0x80 => {
                self.show_text(&Row { first: object.clone(), count: 1 }, false)
            }
            Kind::Char if std::ffi::c_char::MIN == 0 => scalar((self.unsigned(object)? as u8).into()),
            Kind::Text => {
                Ok(Shown::Text { bytes: object.copy.as_deref().unwrap_or_default().into(), is_cut: false })
            }
            Kind::Unsigned => {
                self.unsigned(object).and_then(|it| number(Number::from_u128(it), it.to_string()))
            }
            Kind::Signed | Kind::Char => {
                let unused = 128 - self.width_of(object);
                let value = ((self.unsigned(object)? << unused) as i128) >> unused;
                number(Number::from_i128(value), value.to_string())
            }
            Kind::Float => {
                let value = match (size, self.unsigned(object)?) {
                    // By way of its digits, so that 0.1 stays 0.1.
                    (4, bits) => f32::from_bits(bits as u32).to_string().parse()?,
                    (8, bits) => f64::from_bits(bits as u64),
                    _ => return self.show_undecoded(object),
                };
                number(Number::from_f64(value), value.to_string())
            }
            Kind::Pointer { to } => self.show_pointer(object, *to, depth),
            &Kind::Array { of, count } => {
                let row = Row { first: object.part(0, of), count };
                if self.layout[of].kind == Kind::Char {
                    self.show_text(&row, true)
                } else {
                    self.show_row(&row, Some(depth))
                }
            }
            Kind::Struct { fields } => {
                let show = |(nth, field)| Ok((name_of(nth, field), self.show(&object.field(field), depth)?));
                Ok(Shown::Struct {
                    name: name.clone(),
                    fields: fields.iter().enumerate().map(show).collect::<Result<_>>()?,
                })
            }
            &Kind::Collection { key, value } => {
                collections::show(self, object, key, value, depth.checked_sub(1))
            }
            Kind::Opaque { .. } => match standard::open(self, object)? {
                Inside::One(Some(held)) => self.show(&held, depth),
                Inside::One(None) => scalar(Value::Null),
                Inside::Text(row) => self.show_text(&row, false),
                Inside::Row(row) => self.show_row(&row, depth.checked_sub(1)),
                Inside::Scattered { first, count } => self.show_list(first, count, depth.checked_sub(1)),
                Inside::Unknown => self.show_undecoded(object),
            },
        }
    }

    fn show_pointer(&mut self, pointer: &Object, to: Option<TypeIndex>, depth: u32) -> Result<Shown> {
        let addr = self.word(pointer, 0)?;
        if addr == 0 {
            return Ok(Shown::Scalar(Value::Null));
        }
        if self.section.allocation_at(Addr(addr))?.is_none() {
            return Ok(Shown::Dangling(addr));
        }
        let target = to.zip(depth.checked_sub(1)).map(|(to, depth)| self.show(&Object::at(addr, to), depth));
        Ok(Shown::Pointer { addr, target: target.transpose()?.map(Box::new) })
    }

    /// With no depth, only the count is shown.
    pub fn show_row(&mut self, row: &Row, depth: Option<u32>) -> Result<Shown> {
        let first = (0..row.count.min(self.limit)).map(|nth| self.element(&row.first, nth)).collect();
        self.show_list(first, row.count, depth)
    }

    fn show_list(&mut self, first: Vec<Object>, count: u64, depth: Option<u32>) -> Result<Shown> {
        let items = first.iter().filter_map(|item| Some(self.show(item, depth?))).collect::<Result<_>>()?;
        Ok(Shown::List { count: Some(count), items })
    }

    /// An array's text is all but the zeros at its end, as in Python.
    fn show_text(&mut self, row: &Row, is_padded: bool) -> Result<Shown> {
        let most = self.limit * TEXT_BYTES_PER_ELEMENT;
        let searched = row.count.min(if is_padded { most.max(MAX_PADDED_TEXT_BYTES) } else { most });
        let mut bytes = self.read(&row.first, 0, searched)?;
        if is_padded {
            bytes.truncate(bytes.iter().rposition(|&byte| byte != 0).map_or(0, |last| last + 1));
        }
        let is_cut = searched < row.count || bytes.len() as u64 > most;
        bytes.truncate(most as usize);
        if let Err(error) = std::str::from_utf8(&bytes)
            && is_cut
            && error.error_len().is_none()
        {
            // The cut went through a character.
            bytes.truncate(error.valid_up_to());
        }
        Ok(Shown::Text { bytes, is_cut })
    }

    fn show_undecoded(&mut self, object: &Object) -> Result<Shown> {
        let bytes =
            self.read(object, 0, self.type_of(object).size.min(self.limit * TEXT_BYTES_PER_ELEMENT))?;
        Ok(Shown::record(&self.layout.spell(object.of), [("bytes", Shown::bytes(&bytes))]))
    }

    pub fn element(&self, first: &Object, index: u64) -> Object {
        first.part(index.wrapping_mul(self.type_of(first).size), first.of)
    }

    fn width_of(&self, number: &Object) -> u64 {
        number.bits.map_or(self.type_of(number).size * 8, |bits| u64::from(bits.count).clamp(1, 128))
    }

    fn unsigned(&mut self, number: &Object) -> Result<u128> {
        let (first, width) = (number.bits.map_or(0, |bits| u64::from(bits.first)), self.width_of(number));
        let bytes = self.read(number, 0, (first + width).div_ceil(8))?;
        let bit = |nth: u64| u128::from(bytes[nth as usize / 8] >> (nth % 8) & 1);
        Ok((0..width).map(|nth| bit(first + nth) << nth).sum())
    }

    pub fn word(&mut self, object: &Object, offset: u64) -> Result<u64> {
        Ok(holdfast::bytemuck::pod_read_unaligned(&self.read(object, offset, 8)?))
    }

    pub fn read(&mut self, object: &Object, offset: u64, len: u64) -> Result<Vec<u8>> {
        self.count_step()?;
        let start = object.at.wrapping_add(offset);
        if let Some(copy) = &object.copy {
            return Ok(copy[start as usize..][..len as usize].to_vec());
        }
        let mut bytes = vec![0; len as usize];
        self.section.read(Addr(start), &mut bytes)?;
        Ok(bytes)
    }

    fn count_step(&mut self) -> Result<()> {
        self.steps += 1;
        ensure!(self.steps <= MAX_STEPS, "this is too much to show: lower --depth or --limit");
        Ok(())
    }
}
