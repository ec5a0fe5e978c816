//! Adding a program's tags and marks to a stored layout that agrees with its own.

use rustc_hash::FxHashMap;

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
            let their_links = match self.counterpart(ours, &other[theirs]) == ours {
                true => other[other.counterpart(theirs, &self[ours])].kind.links(),
                false => vec![theirs],
            };
            for (link, their_link) in links_of(&mut merged.kind).into_iter().zip(their_links) {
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
        // An enum may have gained or renamed some values.
        if self.marks == Default::default() || other.marks.enumerators.is_some() {
            merged.marks = other.marks.clone();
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
