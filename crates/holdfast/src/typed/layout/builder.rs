//! Gathering the layout of a Rust type.

use std::any::TypeId;

use rustc_hash::FxHashMap;

use super::{Field, Kind, Type, TypeIndex};
use crate::Plain;

/// The types of a layout so far. [`Plain::describe`] asks it for those that a type refers to.
pub struct Builder {
    indices: FxHashMap<TypeId, TypeIndex>,
    /// None while a type is being described.
    types: Vec<Option<Type>>,
}

impl Builder {
    pub(super) fn types_from<T: Plain>() -> Vec<Type> {
        let mut builder = Builder { indices: FxHashMap::default(), types: Vec::new() };
        builder.of::<T>();
        builder.types.into_iter().flatten().collect()
    }

    /// Adds `T` and all that it leads to, unless they are there already.
    pub fn of<T: Plain>(&mut self) -> TypeIndex {
        self.add(TypeId::of::<T>(), T::describe)
    }

    /// A field whose type is `T`.
    pub fn field<T: Plain>(&mut self, name: &str, offset: usize) -> Field {
        let name = Some(name.trim_start_matches("r#").into());
        Field { name, offset: offset as u64, of: self.of::<T>(), bits: None }
    }

    /// The type of a map's keys, if those are strings.
    pub fn text(&mut self) -> TypeIndex {
        self.add(TypeId::of::<str>(), |_| Type::of::<()>("", Kind::Text))
    }

    fn add(&mut self, id: TypeId, describe: fn(&mut Builder) -> Type) -> TypeIndex {
        if let Some(&index) = self.indices.get(&id) {
            return index;
        }
        // The index comes first, since a type may lead back to itself.
        let index = self.types.len();
        self.indices.insert(id, index);
        self.types.push(None);
        self.types[index] = Some(describe(self));
        index
    }
}
