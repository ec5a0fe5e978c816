//! Fields that no comparison of layouts could tell apart, because they agree in type and the language shows no names.

use super::{Field, Kind, Layout, Type};

impl Layout {
    /// The first two fields that could change places unnoticed, in words. None if any such change would be refused.
    pub(crate) fn doubt(&self) -> Option<String> {
        self.types.iter().find_map(|each| self.doubt_within(each))
    }

    fn doubt_within(&self, owner: &Type) -> Option<String> {
        let Kind::Struct { fields } = &owner.kind else { return None };
        let (first, second) = (0..fields.len())
            .filter(|&nth| fields[nth].name.is_none())
            .flat_map(|unnamed| (0..fields.len()).map(move |other| (unnamed.min(other), unnamed.max(other))))
            .find(|&(first, second)| first != second && self.look_alike(&fields[first], &fields[second]))?;
        Some(format!("fields {} and {} of {}", first + 1, second + 1, owner.name))
    }

    fn look_alike(&self, one: &Field, other: &Field) -> bool {
        let width = |field: &Field| (self[field.of].size, field.bits.map(|bits| bits.count));
        let is_spare = |field: &Field| self[field.of].is_spare();
        !is_spare(one)
            && !is_spare(other)
            && width(one) == width(other)
            && self.compare(one.of, self, other.of).is_ok()
    }
}
