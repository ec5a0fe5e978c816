//! Whether a program's layout is the stored one, and if not, where they part. Every language's roots are checked here.
//!
//! The two are walked side by side from their roots, so neither the order of their types matters, nor whether one
//! lists a type twice.

use std::collections::VecDeque;
use std::mem::discriminant;

use rustc_hash::FxHashSet;

use super::alignment::find_shifted;
use super::spare::sides;
use super::{Field, Kind, Layout, Type, TypeIndex};

impl Layout {
    /// The first difference between this program's layout and a stored one, in words. None if they agree.
    pub fn difference_from(&self, stored: &Layout) -> Option<String> {
        self.compare(Layout::ROOT, stored, Layout::ROOT).err()
    }

    /// Of two layouts that agree: the first struct in which this program uses bytes that the stored one still sets aside.
    pub(crate) fn unrecorded_in(&self, stored: &Layout) -> Option<&str> {
        self.compare(Layout::ROOT, stored, Layout::ROOT).ok()?
    }

    /// Both of those, from any type of each. The error is the difference.
    pub(super) fn compare(
        &self,
        start: TypeIndex,
        stored: &Layout,
        stored_start: TypeIndex,
    ) -> Result<Option<&str>, String> {
        let mut unrecorded = None;
        let comparison = Comparison { ours: self, stored };
        let mut seen = FxHashSet::default();
        let root = Pair { ours: start, stored: stored_start };
        let mut unchecked = VecDeque::from([(root, Place { what: "its type".into(), types: root })]);
        // A struct that has grown moves all that follows it. So a move is reported only if no cause is found.
        let mut moved = None;
        while let Some((pair, place)) = unchecked.pop_front() {
            let pair = Pair {
                ours: self.counterpart(pair.ours, &stored[pair.stored]),
                stored: stored.counterpart(pair.stored, &self[pair.ours]),
            };
            if !seen.insert(pair) {
                continue;
            }
            let (ours, theirs) = (&self[pair.ours], &stored[pair.stored]);
            if !comparison.are_of_one_sort(ours, theirs) {
                return Err(contrast(
                    &format!("{} is", place.what),
                    self.spell(place.types.ours),
                    stored.spell(place.types.stored),
                ));
            }
            if let Some(difference) = between_marks(&self.spell(pair.ours), &place.what, ours, theirs) {
                return Err(difference);
            }
            if let (Kind::Struct { fields }, Kind::Struct { fields: stored_fields }) =
                (&ours.kind, &theirs.kind)
            {
                let [side, stored_side] = sides((self, fields), (stored, stored_fields));
                let (fields, stored_fields) = (&side.common, &stored_side.common);
                let difference = (comparison.between_lists(&ours.name, fields, stored_fields))
                    .or_else(|| names_of(&side.added).is_none().then(|| needs_names(&ours.name)))
                    .or_else(|| find_unfit(self, &ours.name, &side.added))
                    .or_else(|| find_unfit(stored, &ours.name, &stored_side.added));
                if let Some(difference) = difference {
                    return Err(difference);
                }
                if side.spare_with(&stored_side) != stored_side.spare {
                    unrecorded.get_or_insert(ours.name.as_str());
                }
                for (nth, (field, stored_field)) in fields.iter().zip(stored_fields).enumerate() {
                    let what =
                        name_field(&ours.name, nth, field.name.as_ref().or(stored_field.name.as_ref()));
                    if (field.offset, field.bits) != (stored_field.offset, stored_field.bits) {
                        moved.get_or_insert(contrast(
                            &format!("{what} is"),
                            locate(field),
                            locate(stored_field),
                        ));
                    }
                    let types = Pair { ours: field.of, stored: stored_field.of };
                    unchecked.push_back((types, Place { what, types }));
                }
            } else {
                let pairs = ours.kind.links().into_iter().zip(theirs.kind.links());
                unchecked.extend(pairs.map(|(ours, stored)| (Pair { ours, stored }, place.clone())));
            }
            if let Some(held) = find_shifted((self, ours), (stored, theirs)) {
                moved.get_or_insert(format!("{} has another alignment in the space", self.spell(held)));
            }
            if ours.size != theirs.size {
                let what = format!("{} has", self.spell(pair.ours));
                moved.get_or_insert(contrast(&what, format!("{} bytes", ours.size), theirs.size.to_string()));
            }
        }
        moved.map_or(Ok(unrecorded), Err)
    }
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Pair {
    ours: TypeIndex,
    stored: TypeIndex,
}

/// The nearest field on the way to a type, or else the root, with the types that it is declared as.
#[derive(Clone)]
struct Place {
    what: String,
    types: Pair,
}

struct Comparison<'a> {
    ours: &'a Layout,
    stored: &'a Layout,
}

impl Comparison<'_> {
    /// Whether they agree in all but their sizes, their fields and the types that they refer to.
    fn are_of_one_sort(&self, ours: &Type, stored: &Type) -> bool {
        let is_byte =
            |of: &Type| of.size == 1 && matches!(of.kind, Kind::Char | Kind::Signed | Kind::Unsigned);
        match (&ours.kind, &stored.kind) {
            // Rust has no such type, and its sign differs between machines.
            (Kind::Char, _) | (_, Kind::Char) => is_byte(ours) && is_byte(stored),
            // With GNU extensions, release 0.2.0 called a `__float128` a float, and gave no float a name.
            (Kind::Opaque { .. }, Kind::Float) => {
                ours.name == "builtin" && stored.name.is_empty() && !matches!(stored.size, 4 | 8)
            }
            (a, b) if discriminant(a) != discriminant(b) => false,
            (Kind::Signed | Kind::Unsigned | Kind::Float, _) => ours.size == stored.size,
            (Kind::Array { count, .. }, Kind::Array { count: stored_count, .. }) => count == stored_count,
            // A struct may get a new name. But if both sides know both names, two structs have changed places.
            (Kind::Struct { .. }, _) => {
                let knows = |layout: &Layout, name| layout.types.iter().any(|each| each.name == name);
                ours.name == stored.name
                    || !(knows(self.stored, ours.name.as_str()) && knows(self.ours, stored.name.as_str()))
            }
            (a, b) => ours.name == stored.name && a.targets().len() == b.targets().len(),
        }
    }

    /// Finds a field that was added, removed, renamed or put in another place.
    fn between_lists(&self, owner: &str, ours: &[Field], stored: &[Field]) -> Option<String> {
        if let (Some(ours), Some(stored)) = (names_of(ours), names_of(stored))
            && ours != stored
        {
            let added = ours.iter().find(|name| !stored.contains(name));
            let removed = stored.iter().find(|name| !ours.contains(name));
            return Some(match (added, removed) {
                (Some(added), None) => {
                    format!("{owner} has a field `{added}` in this program, but not in the space")
                }
                (None, Some(removed)) => {
                    format!("{owner} has a field `{removed}` in the space, but not in this program")
                }
                (Some(added), Some(removed)) => {
                    contrast(&format!("{owner} has a field"), format!("`{added}`"), format!("`{removed}`"))
                }
                (None, None) => {
                    let list = |names: Vec<&str>| format!("`{}`", names.join("`, `"));
                    contrast(&format!("{owner} has the fields"), list(ours), list(stored))
                }
            });
        }
        let list = |layout: &Layout, fields: &[Field]| {
            let spell = |field: &Field| match &field.name {
                Some(name) => format!("{name}: {}", layout.spell(field.of)),
                None => layout.spell(field.of),
            };
            format!("({})", fields.iter().map(spell).collect::<Vec<_>>().join(", "))
        };
        let is_renamed = ours.iter().zip(stored).any(|(ours, stored)| differ(&ours.name, &stored.name));
        (ours.len() != stored.len() || is_renamed).then(|| {
            contrast(&format!("{owner} has the fields"), list(self.ours, ours), list(self.stored, stored))
        })
    }
}

/// Why a struct that has spare bytes, or uses some, is refused.
pub(super) fn needs_names(owner: &str) -> String {
    format!(
        "{owner} has or uses spare bytes, and this program does not show all its fields' names, so two builds could give those \
         bytes two meanings. Compile with -std=c++20, or list the fields with HOLDFAST_FIELDS, as bit-fields need even there"
    )
}

fn find_unfit(layout: &Layout, owner: &str, added: &[Field]) -> Option<String> {
    let unfit = layout.spell(added.iter().find_map(|field| layout.unfit_for_spare(field.of))?);
    Some(format!(
        "{owner} has a {unfit} in bytes that another build sets aside. Zeros are no such value, so put it behind a pointer"
    ))
}

/// What only one side knows is no difference.
fn differ<T: PartialEq>(ours: &Option<T>, stored: &Option<T>) -> bool {
    ours.is_some() && stored.is_some() && ours != stored
}

fn between_marks(type_name: &str, place: &str, ours: &Type, stored: &Type) -> Option<String> {
    let (marks, stored_marks) = (&ours.marks, &stored.marks);
    // A standard class's tag depends on the compiler, so it counts only where nothing better is stored.
    let is_other = match (&marks.arguments, &stored_marks.arguments) {
        (Some(one), Some(other)) => one != other || differ(&marks.lambdas, &stored_marks.lambdas),
        _ => differ(&ours.tag, &stored.tag),
    };
    if is_other {
        let what = if ours.name.starts_with("std::") { "template argument" } else { "holdfast_tag" };
        return Some(format!("{type_name} has another {what} in the space"));
    }
    enumerators_of(ours).find_map(|(name, value)| {
        let (_, was) = enumerators_of(stored).find(|&(other, was)| other == name && was != value)?;
        Some(contrast(&format!("in {place}, `{name}` is"), value.into(), was.into()))
    })
}

pub(super) fn enumerators_of(of: &Type) -> impl Iterator<Item = (&str, &str)> {
    of.marks.enumerators.as_deref().unwrap_or_default().split(' ').filter_map(|each| each.split_once('='))
}

fn names_of(fields: &[Field]) -> Option<Vec<&str>> {
    fields.iter().map(|field| field.name.as_deref()).collect()
}

fn name_field(owner: &str, nth: usize, name: Option<&String>) -> String {
    match name {
        Some(name) => format!("the field `{name}` of {owner}"),
        None => format!("field {} of {owner}", nth + 1),
    }
}

fn locate(field: &Field) -> String {
    match field.bits {
        Some(bits) => format!("{} bits from bit {} of byte {}", bits.count, bits.first, field.offset),
        None => format!("at byte {}", field.offset),
    }
}

fn contrast(what: &str, ours: String, stored: String) -> String {
    format!("{what} {ours} in this program, but {stored} in the space")
}
