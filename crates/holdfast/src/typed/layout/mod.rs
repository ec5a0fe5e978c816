//! Layouts: what the bytes under a typed root mean, in a form that needs no compiler to read.
//!
//! A typed root keeps the [`Layout`] of its type, and of every type that can be reached from it. A program that
//! declares them otherwise is refused, and a tool can decode the data without the program's source.
//! crates/holdfast/layouts.md has the stored form.
//!
//! ```no_run
//! use holdfast::layout::{Kind, Layout};
//! # let space = holdfast::Space::attach("cluster.toml")?;
//! if let Some(layout) = space.run_read_only(|section| section.root_layout("shop"))?
//!     && let Kind::Struct { fields } = &layout[Layout::ROOT].kind
//! {
//!     for field in fields {
//!         println!("{:?} at {}: {}", field.name, field.offset, layout.spell(field.of));
//!     }
//! }
//! # Ok::<(), holdfast::Error>(())
//! ```

mod alignment;
mod builder;
mod compare;
mod doubt;
mod merge;
mod spare;
#[cfg(test)]
mod tests;

use serde::{Deserialize, Serialize};

use crate::{Error, Plain, Result};
pub use builder::Builder;

const VERSION: u32 = 1;
/// The name of an array of bytes that are set aside.
pub(crate) const SPARE: &str = "Spare";
const HANDLE_BYTES: u64 = 32;
/// The longest that a layout's JSON may be.
pub const MAX_LAYOUT_BYTES: usize = 1 << 20;
/// How deep structs and arrays may lie within each other. Pointers do not count.
const MAX_NESTING: usize = 100;

/// A type's place in its [`Layout`].
pub type TypeIndex = usize;

/// A type, and all that it leads to. Every index in it is valid, and every part lies within its whole.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Layout {
    types: Vec<Type>,
}

/// One type of a [`Layout`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Type {
    /// Without its module, namespace or arguments. Empty for pointers, for arrays but `Spare`, and for numbers but `long double`.
    #[serde(default, skip_serializing_if = "String::is_empty")]
    pub name: String,
    /// In bytes, with any padding.
    pub size: u64,
    /// A C++ type's alignment, if that is over 8. It says where the type lies in a container's node.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub align: Option<u64>,
    /// The `holdfast_tag` that a C++ type declares.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub tag: Option<u64>,
    /// What else C++ shows of it.
    #[serde(flatten)]
    pub marks: Marks,
    /// What its bytes mean.
    #[serde(flatten)]
    pub kind: Kind,
}

/// What decides the meaning of a C++ type's bytes, but shows in no size or offset. Release 0.2.0 stored none of it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Marks {
    /// The types of a container's comparison or hash, or a random engine's own, with all their template arguments.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub arguments: Option<String>,
    /// The variables that the lambdas among those initialise.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub lambdas: Option<String>,
    /// An enum's small values, as in `lost=-1 done=0`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub enumerators: Option<String>,
    /// The alignment of each type that a tuple or a class with hidden fields holds, as in `8 4`. Release 0.4.0 stored none.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub alignments: Option<String>,
}

/// What the bytes of a [`Type`] mean. Numbers are little-endian.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "kind", rename_all = "lowercase")]
pub enum Kind {
    /// An integer in two's complement.
    Signed,
    /// An integer with no sign.
    Unsigned,
    /// An IEEE 754 number, or with 16 bytes a `long double`.
    Float,
    /// A byte that is 0 or 1.
    Bool,
    /// A byte of text.
    Char,
    /// An address in the space, or 0.
    Pointer {
        /// What lies there. None for a `void *`.
        to: Option<TypeIndex>,
    },
    /// Elements that follow one another in place.
    Array {
        /// The type of each.
        of: TypeIndex,
        /// How many there are.
        count: u64,
    },
    /// Fields at fixed offsets. Those of a union overlap.
    Struct {
        /// In the order of their offsets.
        fields: Vec<Field>,
    },
    /// The handle of one of the [`collections`](crate::collections). The type's name says which.
    Collection {
        /// The type of a map's keys.
        #[serde(skip_serializing_if = "Option::is_none")]
        key: Option<TypeIndex>,
        /// The type of its elements or values.
        value: TypeIndex,
    },
    /// A map's key that is a string of any length. Its size is 0.
    Text,
    /// A class whose inside is its library's business, such as `std::vector`.
    Opaque {
        /// The types that it contains or leads to.
        holds: Vec<TypeIndex>,
    },
}

/// One field of a struct.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Field {
    /// None if the language does not show it, as C++17 does not.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub name: Option<String>,
    /// In bytes, from the start of the struct.
    pub offset: u64,
    /// Its type.
    #[serde(rename = "type")]
    pub of: TypeIndex,
    /// Set for a bit-field.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub bits: Option<Bits>,
}

/// Where a bit-field lies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bits {
    /// Its lowest bit within the byte at the field's offset: 0 to 7.
    pub first: u8,
    /// Its width.
    pub count: u8,
}

#[derive(Serialize, Deserialize)]
struct Document<Types> {
    version: u32,
    types: Types,
}

impl Type {
    /// A type that has the size of `T`.
    pub fn of<T>(name: &str, kind: Kind) -> Type {
        Type {
            name: name.into(),
            size: size_of::<T>() as u64,
            align: None,
            tag: None,
            marks: Marks::default(),
            kind,
        }
    }
}

impl Field {
    fn place(&self) -> (u64, Option<u8>) {
        (self.offset, self.bits.map(|bits| bits.first))
    }
}

impl Kind {
    /// All the types that it refers to.
    fn links(&self) -> Vec<TypeIndex> {
        [self.parts(), self.targets()].concat()
    }

    /// The types that lie within a value's own bytes.
    fn parts(&self) -> Vec<TypeIndex> {
        match self {
            Kind::Array { of, .. } => vec![*of],
            Kind::Struct { fields } => fields.iter().map(|field| field.of).collect(),
            _ => Vec::new(),
        }
    }

    /// The types that a value leads to.
    fn targets(&self) -> Vec<TypeIndex> {
        match self {
            Kind::Pointer { to } => Vec::from_iter(*to),
            Kind::Collection { key, value } => key.iter().chain([value]).copied().collect(),
            Kind::Opaque { holds } => holds.clone(),
            _ => Vec::new(),
        }
    }
}

impl Layout {
    /// The type that the root itself points to.
    pub const ROOT: TypeIndex = 0;

    /// The layout that this program gives a `T`.
    pub fn of<T: Plain>() -> Layout {
        Layout { types: Builder::types_from::<T>() }
    }

    /// Reads the stored form, and checks it.
    pub fn from_json(json: &[u8]) -> Result<Layout> {
        let invalid = |why: String| Error::Invalid(format!("this is not a valid layout: {why}"));
        if json.len() > MAX_LAYOUT_BYTES {
            return Err(invalid(format!("it has over {MAX_LAYOUT_BYTES} bytes")));
        }
        let Document::<serde::de::IgnoredAny> { version, .. } =
            serde_json_wasm::from_slice(json).map_err(|error| invalid(error.to_string()))?;
        if version != VERSION {
            return Err(invalid(format!(
                "it has version {version}, and this release reads version {VERSION}"
            )));
        }
        let Document::<Vec<Type>> { mut types, .. } = serde_json_wasm::from_slice(&without_fractions(json))
            .map_err(|error| invalid(error.to_string()))?;
        for each in &mut types {
            if let Kind::Struct { fields } = &mut each.kind {
                forget_shifted_names(fields);
                fields.sort_by_key(Field::place);
            }
        }
        let layout = Layout { types };
        layout.check().map_err(invalid)?;
        Ok(layout)
    }

    /// The stored form.
    pub fn to_json(&self) -> String {
        serde_json_wasm::to_string(&Document { version: VERSION, types: &self.types })
            .expect("its keys are strings")
    }

    /// All its types, by index.
    pub fn types(&self) -> &[Type] {
        &self.types
    }

    /// A type as Rust would write it, such as `Map<u32, Ptr<Job>>`.
    pub fn spell(&self, index: TypeIndex) -> String {
        // A type may lead to itself with no struct between.
        let mut most_names = 32;
        self.spell_within(index, &mut most_names)
    }

    fn spell_within(&self, index: TypeIndex, names_left: &mut usize) -> String {
        if *names_left == 0 {
            return "...".into();
        }
        *names_left -= 1;
        let Type { name, size, kind, .. } = &self[index];
        let mut spell = |index| self.spell_within(index, names_left);
        match kind {
            Kind::Signed => format!("i{}", size * 8),
            Kind::Unsigned => format!("u{}", size * 8),
            Kind::Float => format!("f{}", size * 8),
            Kind::Bool => "bool".into(),
            Kind::Char => "char".into(),
            Kind::Text => "str".into(),
            Kind::Pointer { to } => format!("Ptr<{}>", to.map_or("void".into(), spell)),
            Kind::Array { .. } if self[index].is_spare() => format!("{SPARE}<{size}>"),
            Kind::Array { of, count } => format!("[{}; {count}]", spell(*of)),
            Kind::Collection { .. } if name == "Lock" || name == "Barrier" => name.clone(),
            _ if kind.targets().is_empty() => name.clone(),
            _ => format!("{name}<{}>", kind.targets().into_iter().map(spell).collect::<Vec<_>>().join(", ")),
        }
    }

    /// C++'s `Cursor` has C's as its only field. That one is like Rust's.
    fn wrapped_cursor(&self, index: TypeIndex) -> Option<TypeIndex> {
        let Kind::Struct { fields } = &self[index].kind else { return None };
        let [only] = &fields[..] else { return None };
        (self[index].name == "Cursor" && self[only.of].name == "hf_cursor").then_some(only.of)
    }

    /// The type here that is compared with `other`.
    fn counterpart(&self, index: TypeIndex, other: &Type) -> TypeIndex {
        let is_bare = matches!(&other.kind, Kind::Struct { fields } if fields.len() > 1);
        self.wrapped_cursor(index).filter(|_| is_bare).unwrap_or(index)
    }

    fn check(&self) -> Result<(), String> {
        if self.types.is_empty() {
            return Err("it has no types".into());
        }
        for (index, each) in self.types.iter().enumerate() {
            if each.kind.links().iter().any(|&it| it >= self.types.len()) {
                return Err(format!("type {index} refers to a type that is not listed"));
            }
            if !self.has_right_size(each) {
                return Err(format!("type {index} cannot have {} bytes", each.size));
            }
        }
        let mut depths = vec![0; self.types.len()];
        for _ in 0..MAX_NESTING {
            let depth = |of: &Type| of.kind.parts().iter().map(|&part| depths[part] + 1).max().unwrap_or(0);
            let deeper: Vec<usize> = self.types.iter().map(depth).collect();
            if deeper == depths {
                return Ok(());
            }
            depths = deeper;
        }
        Err(format!("a type contains itself, or types are nested {MAX_NESTING} deep"))
    }

    fn has_right_size(&self, &Type { size, ref kind, .. }: &Type) -> bool {
        match kind {
            Kind::Signed | Kind::Unsigned | Kind::Float => size.is_power_of_two() && size <= 16,
            Kind::Bool | Kind::Char => size == 1,
            Kind::Text => size == 0,
            Kind::Pointer { .. } => size == 8,
            Kind::Collection { .. } => size == HANDLE_BYTES,
            Kind::Array { of, count } => self[*of].size.checked_mul(*count) == Some(size),
            Kind::Struct { fields } => {
                fields.iter().all(|field| size.checked_sub(field.offset) >= Some(self.len_of(field)))
            }
            Kind::Opaque { .. } => true,
        }
    }

    /// How many bytes a field touches, from its offset on.
    pub fn len_of(&self, field: &Field) -> u64 {
        let len_of_bits = |bits: Bits| (u64::from(bits.first) + u64::from(bits.count)).div_ceil(8);
        field.bits.map_or(self[field.of].size, len_of_bits)
    }
}

/// The parser reads only integers of 64 bits, even under a key that it ignores. Other numbers become `true`, which no
/// known key accepts.
fn without_fractions(json: &[u8]) -> Vec<u8> {
    let is_in_number = |byte: &u8| byte.is_ascii_digit() || b"+-.eE".contains(byte);
    let (mut readable, mut is_in_string, mut is_escaped) = (Vec::new(), false, false);
    for token in json.chunk_by(|one, next| is_in_number(one) && is_in_number(next)) {
        is_in_string ^= token == b"\"" && !is_escaped;
        is_escaped = token == b"\\" && !is_escaped;
        let text = std::str::from_utf8(token).unwrap_or_default();
        let is_integer = text.parse::<u64>().is_ok() || text.parse::<i64>().is_ok();
        let is_unreadable = !is_in_string && !is_integer && text.parse::<f64>().is_ok();
        readable.extend_from_slice(if is_unreadable { b"true" } else { token });
    }
    readable
}

/// Release 0.2.0 took `Base<A, B>::id` for two names, and so gave each later field the name of the one before.
fn forget_shifted_names(fields: &mut [Field]) {
    let is_half = |name: &String| name.matches('<').count() > name.matches('>').count();
    for field in fields.iter_mut().skip_while(|field| !field.name.as_ref().is_some_and(is_half)) {
        field.name = None;
    }
}

impl std::ops::Index<TypeIndex> for Layout {
    type Output = Type;

    fn index(&self, index: TypeIndex) -> &Type {
        &self.types[index]
    }
}
