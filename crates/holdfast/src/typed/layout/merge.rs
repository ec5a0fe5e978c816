//! Adding a program's tags and marks to a stored layout that agrees with its own.

use rustc_hash::FxHashMap;

use super::compare::enumerators_of;
use super::{Kind, Layout, Type, TypeIndex};

impl Layout {
    /// This layout, with the tags and marks that only `other` has. None if there are none. The two must agree.
    pub(crate) fn with_marks_of(&self, other: &Layout) -> Option<Layout> {
        // One type here may be several there, as a `u32` and an enum. So the result has a type for each pair.
        let mut pairs = vec![(Layout::ROOT, Layout::ROOT)];
        let mut indices = FxHashMap::from_iter([(pairs[0], Layout::ROOT)]);
        let mut types = Vec::new();
        let mut has_gained = false;
        while let Some(&(ours, theirs)) = pairs.get(types.len()) {
            let mut merged = self[ours].with_marks_of(&other[theirs]);
            has_gained |= merged != self[ours];
            for (link, their_link) in links_of(&mut merged.kind).into_iter().zip(other[theirs].kind.links()) {
                let pair = (*link, their_link);
                *link = *indices.entry(pair).or_insert_with(|| {
                    pairs.push(pair);
                    pairs.len() - 1
                });
            }
            types.push(merged);
        }
        has_gained.then_some(Layout { types })
    }
}

impl Type {
    fn with_marks_of(&self, other: &Type) -> Type {
        let mut merged = Type { tag: self.tag.or(other.tag), ..self.clone() };
        if self.marks == Default::default() {
            merged.marks = other.marks.clone();
        } else if let Some(list) = &mut merged.marks.enumerators {
            for (name, value) in enumerators_of(other) {
                if enumerators_of(self).all(|(known, _)| known != name) {
                    *list += &format!(" {name}={value}");
                }
            }
        }
        merged
    }
}

/// In the order of [`Kind::links`].
fn links_of(kind: &mut Kind) -> Vec<&mut TypeIndex> {
    match kind {
        Kind::Array { of, .. } => vec![of],
        Kind::Struct { fields } => fields.iter_mut().map(|field| &mut field.of).collect(),
        Kind::Pointer { to } => to.iter_mut().collect(),
        Kind::Collection { key, value } => key.iter_mut().chain([value]).collect(),
        Kind::Opaque { holds } => holds.iter_mut().collect(),
        Kind::Signed | Kind::Unsigned | Kind::Float | Kind::Bool | Kind::Char | Kind::Text => Vec::new(),
    }
}
