//! Adding to a stored layout what only a program's has: tags, marks, and fields in bytes that were set aside.

use rustc_hash::FxHashMap;

use super::compare::enumerators_of;
use super::spare::sides;
use super::{Field, Kind, Layout, Marks, SPARE, Type, TypeIndex};

impl Layout {
    /// This layout, with all that only `other` has. None if that is nothing. The two must agree.
    pub(crate) fn with_news_of(&self, other: &Layout) -> Option<Layout> {
        self.merged_with(other, self.has_spare() || other.has_spare())
    }

    /// The same, and with the names of fields that only `other` shows.
    pub(crate) fn with_news_and_names_of(&self, other: &Layout) -> Option<Layout> {
        self.merged_with(other, true)
    }

    fn merged_with(&self, other: &Layout, takes_names: bool) -> Option<Layout> {
        let mut merger = Merger {
            layouts: [self, other],
            takes_names,
            sources: Vec::new(),
            indices: FxHashMap::default(),
            has_gained: false,
        };
        merger.index_of(Source::Both(Layout::ROOT, Layout::ROOT));
        let mut types = Vec::new();
        while let Some(&source) = merger.sources.get(types.len()) {
            types.push(merger.type_of(source));
        }
        merger.has_gained.then_some(Layout { types })
    }
}

/// Where a type of the result comes from. One type of a layout may be several in the other, as a `u32` and an enum.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Source {
    Both(TypeIndex, TypeIndex),
    /// Of only the layout with this number.
    One(usize, TypeIndex),
    Spare(u64),
    Byte,
}

struct Merger<'a> {
    layouts: [&'a Layout; 2],
    /// A new field may be alike to an older one, which then needs its name.
    takes_names: bool,
    sources: Vec<Source>,
    indices: FxHashMap<Source, TypeIndex>,
    has_gained: bool,
}

impl Merger<'_> {
    fn index_of(&mut self, source: Source) -> TypeIndex {
        *self.indices.entry(source).or_insert_with(|| {
            self.sources.push(source);
            self.sources.len() - 1
        })
    }

    fn type_of(&mut self, source: Source) -> Type {
        match source {
            Source::Both(ours, theirs) => self.merge(ours, theirs),
            Source::One(side, index) => {
                let mut copy = self.layouts[side][index].clone();
                for link in links_of(&mut copy.kind) {
                    *link = self.index_of(Source::One(side, *link));
                }
                copy
            }
            Source::Spare(size) => {
                let kind = Kind::Array { of: self.index_of(Source::Byte), count: size };
                Type { size, ..Type::of::<()>(SPARE, kind) }
            }
            Source::Byte => Type::of::<u8>("", Kind::Unsigned),
        }
    }

    fn merge(&mut self, ours: TypeIndex, theirs: TypeIndex) -> Type {
        let [own, other] = self.layouts;
        let mut merged = own[ours].with_marks_of(&other[theirs]);
        self.has_gained |= merged != own[ours];
        let is_wrapped = own.counterpart(ours, &other[theirs]) != ours;
        let their_kind = &other[other.counterpart(theirs, &own[ours])].kind;
        match (&mut merged.kind, their_kind) {
            (Kind::Struct { fields }, Kind::Struct { fields: their_fields }) if !is_wrapped => {
                *fields = self.merge_fields(fields, their_fields);
            }
            (kind, _) => {
                let their_links = if is_wrapped { vec![theirs] } else { their_kind.links() };
                for (link, their_link) in links_of(kind).into_iter().zip(their_links) {
                    *link = self.index_of(Source::Both(*link, their_link));
                }
            }
        }
        merged
    }

    fn merge_fields(&mut self, ours: &[Field], theirs: &[Field]) -> Vec<Field> {
        let [ours, theirs] = sides((self.layouts[0], ours), (self.layouts[1], theirs));
        let spare = ours.spare_with(&theirs);
        self.has_gained |= spare != ours.spare;
        let mut fields = Vec::new();
        for (field, their_field) in ours.common.into_iter().zip(theirs.common) {
            let new_name = their_field.name.filter(|_| self.takes_names && field.name.is_none());
            self.has_gained |= new_name.is_some();
            let of = self.index_of(Source::Both(field.of, their_field.of));
            fields.push(Field { name: field.name.or(new_name), of, ..field });
        }
        for (side, added) in [ours.added, theirs.added].into_iter().enumerate() {
            fields.extend(
                added.into_iter().map(|it| Field { of: self.index_of(Source::One(side, it.of)), ..it }),
            );
        }
        for bytes in spare {
            let of = self.index_of(Source::Spare(bytes.end - bytes.start));
            fields.push(Field {
                name: Some(format!("spare_at_{}", bytes.start)),
                offset: bytes.start,
                of,
                bits: None,
            });
        }
        fields.sort_by_key(Field::place);
        fields
    }
}

impl Type {
    fn with_marks_of(&self, other: &Type) -> Type {
        let (ours, theirs) = (self.marks.clone(), other.marks.clone());
        let marks = Marks {
            arguments: ours.arguments.or(theirs.arguments),
            lambdas: ours.lambdas.or(theirs.lambdas),
            enumerators: self.enumerators_with_those_of(other),
            alignments: ours.alignments.or(theirs.alignments),
        };
        Type { tag: self.tag.or(other.tag), align: self.align.or(other.align), marks, ..self.clone() }
    }

    /// A name that a build lacks may be another build's, which has stored its value.
    fn enumerators_with_those_of(&self, other: &Type) -> Option<String> {
        let is_new = |&(name, _): &(&str, &str)| enumerators_of(self).all(|(known, _)| known != name);
        let new = enumerators_of(other).filter(is_new).map(|(name, value)| format!("{name}={value}"));
        let all = Vec::from_iter(self.marks.enumerators.clone().into_iter().chain(new));
        (!all.is_empty()).then(|| all.join(" "))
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
