//! Two builds' views of a struct in which one has named bytes that the other sets aside.

use std::ops::Range;

use super::compare::needs_names;
use super::{Field, Kind, Layout, SPARE, Type, TypeIndex};

impl Type {
    /// Whether it stands for bytes that are [set aside](crate::Spare).
    pub fn is_spare(&self) -> bool {
        self.name == SPARE && matches!(self.kind, Kind::Array { .. })
    }
}

impl Layout {
    pub(crate) fn has_spare(&self) -> bool {
        self.types.iter().any(Type::is_spare)
    }

    /// The refusal of a struct that has spare bytes and a field with no name. Two builds' new fields may differ in nothing else.
    pub(crate) fn unnamed_beside_spare(&self) -> Option<String> {
        let lacks_name = |of: &&Type| {
            let Kind::Struct { fields } = &of.kind else { return false };
            let is_spare = |field: &Field| self[field.of].is_spare();
            fields.iter().any(is_spare) && fields.iter().any(|field| field.name.is_none() && !is_spare(field))
        };
        self.types.iter().find(lacks_name).map(|of| needs_names(&of.name))
    }

    /// The first class or handle within a type's own bytes. Those need their constructor, so zeros are no value of theirs.
    pub(super) fn unfit_for_spare(&self, index: TypeIndex) -> Option<TypeIndex> {
        let mut unseen = vec![true; self.types.len()];
        let mut parts = vec![index];
        while let Some(part) = parts.pop() {
            match &self[part].kind {
                Kind::Opaque { .. } | Kind::Collection { .. } => return Some(part),
                kind if std::mem::take(&mut unseen[part]) => parts.extend(kind.parts()),
                _ => {}
            }
        }
        None
    }

    /// The names and fields of the structs that have this one's size, and its name unless it `is_renamed`.
    fn versions_of(&self, of: &Type, is_renamed: bool) -> Vec<(&str, &[Field])> {
        let alike = self.types.iter().filter(|it| it.size == of.size && (is_renamed || it.name == of.name));
        Vec::from_iter(alike.filter_map(|it| match &it.kind {
            Kind::Struct { fields } => Some((it.name.as_str(), &fields[..])),
            _ => None,
        }))
    }

    /// The fields that `newer` has in the bytes which this layout's struct `of` sets aside, if it is otherwise the same.
    fn additions(&self, of: &Type, (newer, fields): (&Layout, &[Field])) -> Vec<Field> {
        let Kind::Struct { fields: own } = &of.kind else { return Vec::new() };
        let [ours, theirs] = sides((self, own), (newer, fields));
        let meanings =
            |layout: &Layout, side: &Side| Vec::from_iter(side.common.iter().map(|it| layout.meaning_of(it)));
        if meanings(self, &ours) == meanings(newer, &theirs) { theirs.added } else { Vec::new() }
    }

    fn meaning_of(&self, field: &Field) -> impl PartialEq + use<> {
        let kind = match self[field.of].kind {
            // C++ has a char where others have a byte.
            Kind::Char | Kind::Signed if self[field.of].size == 1 => &Kind::Unsigned,
            ref kind => kind,
        };
        (field.name.clone(), self.bytes_of(field), field.bits, std::mem::discriminant(kind))
    }

    /// Each field that `newer` has in bytes which this layout sets aside: with the struct here, and that struct's name there.
    pub(crate) fn named_by<'a>(&'a self, newer: &'a Layout) -> Vec<NewField<'a>> {
        let mut named = Vec::new();
        let has_spare =
            |of: &&Type| matches!(&of.kind, Kind::Struct { fields } if !self.spare_among(fields).is_empty());
        for of in self.types.iter().filter(has_spare) {
            let is_renamed = newer.versions_of(of, false).is_empty();
            for (name, fields) in newer.versions_of(of, is_renamed) {
                let added = self.additions(of, (newer, fields)).into_iter();
                named.extend(added.map(|field| NewField { older: self, of, newer, name, field }));
            }
        }
        named
    }

    fn bytes_of(&self, field: &Field) -> Range<u64> {
        field.offset..field.offset + self.len_of(field)
    }

    /// In order, with neighbours joined.
    fn spare_among(&self, fields: &[Field]) -> Vec<Range<u64>> {
        let mut spare = Vec::<Range<u64>>::new();
        for bytes in fields.iter().filter(|field| self[field.of].is_spare()).map(|it| self.bytes_of(it)) {
            match spare.last_mut() {
                Some(last) if bytes.start <= last.end => last.end = last.end.max(bytes.end),
                _ => spare.extend(Some(bytes).filter(|bytes| !bytes.is_empty())),
            }
        }
        spare
    }
}

/// A field that one layout has in bytes which an older one sets aside.
pub(crate) struct NewField<'a> {
    older: &'a Layout,
    of: &'a Type,
    newer: &'a Layout,
    /// Of the struct, in the newer one.
    name: &'a str,
    field: Field,
}

impl NewField<'_> {
    /// Says so, if another root's layout gives those bytes of the same struct another meaning.
    pub fn clash_with(&self, other: &Layout) -> Option<String> {
        let bytes = self.newer.bytes_of(&self.field);
        // A struct that one build has renamed may have a third name in another build.
        let versions = other.versions_of(self.of, self.name != self.of.name).into_iter();
        let mut theirs = versions.map(|(_, fields)| self.older.additions(self.of, (other, fields)));
        let rival = theirs.find_map(|added| {
            // A union's fields overlap each other.
            let is_known = added.iter().any(|it| {
                other.meaning_of(it) == self.newer.meaning_of(&self.field)
                    && self.newer.compare(self.field.of, other, it.of).is_ok()
            });
            let overlaps = |it: &Field| it.offset < bytes.end && bytes.start < other.bytes_of(it).end;
            added.into_iter().find(overlaps).filter(|_| !is_known)
        })?;
        let spell = |layout: &Layout, field: &Field| {
            format!("`{}: {}`", field.name.as_deref().unwrap_or("?"), layout.spell(field.of))
        };
        Some(format!(
            "{} of {} lies in the same spare bytes as {}",
            spell(self.newer, &self.field),
            self.name,
            spell(other, &rival)
        ))
    }
}

/// One build's fields, as they lie against the other's.
pub(super) struct Side {
    /// Those that the other must have too.
    pub common: Vec<Field>,
    /// Those that lie in bytes which only the other sets aside.
    pub added: Vec<Field>,
    pub spare: Vec<Range<u64>>,
}

/// Each struct is given as its layout and its fields.
pub(super) fn sides(one: (&Layout, &[Field]), other: (&Layout, &[Field])) -> [Side; 2] {
    let covers = |spare: &[Range<u64>], bytes: &Range<u64>| {
        !bytes.is_empty() && spare.iter().any(|it| it.start <= bytes.start && bytes.end <= it.end)
    };
    [(one, other), (other, one)].map(|((layout, fields), (their_layout, their_fields))| {
        let (spare, their_spare) = (layout.spare_among(fields), their_layout.spare_among(their_fields));
        let named = fields.iter().filter(|field| !layout[field.of].is_spare()).cloned();
        let (added, common) = named.partition(|field| {
            let bytes = layout.bytes_of(field);
            // In a union, a field may lie over its own build's spare bytes.
            covers(&their_spare, &bytes) && !covers(&spare, &bytes)
        });
        Side { common, added, spare }
    })
}

impl Side {
    /// The bytes that both set aside. A build's padding is not among them, since its copies need not keep that.
    pub fn spare_with(&self, other: &Side) -> Vec<Range<u64>> {
        let pairs = self.spare.iter().flat_map(|one| other.spare.iter().map(move |other| (one, other)));
        let overlaps = pairs.map(|(one, other)| one.start.max(other.start)..one.end.min(other.end));
        overlaps.filter(|bytes| !bytes.is_empty()).collect()
    }
}
