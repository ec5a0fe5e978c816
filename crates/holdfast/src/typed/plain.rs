//! Which types may live in the space.
//!
//! Another process, perhaps written in another language, reads what this one stores. So a type qualifies
//! only if it is nothing but its bytes: no references, no padding, and every bit pattern valid.

use crate::layout::{Builder, Kind, Type};

/// A type that can live in the space. Declare your own with [`plain!`](crate::plain).
pub trait Plain: bytemuck::Pod + Send + Sync {
    /// A hash of the type's name alone. A pointer's shape uses it, so that a type can point to itself.
    const NAME: u64;
    /// A hash of the type's name and its fields' names and shapes. It is the same in every build and every
    /// program that declares the type alike. It is a typed root's tag, by which `record_layout` checks one that has no layout.
    const SHAPE: u64 = Self::NAME;

    /// Its entry in a [`Layout`](crate::layout::Layout). By default that has only its size, and its shape as a tag.
    fn describe(_layout: &mut Builder) -> Type {
        Type { tag: Some(Self::SHAPE), ..Type::of::<Self>("opaque", Kind::Opaque { holds: Vec::new() }) }
    }
}

/// FNV-1a over `name` and `parts`. It is stored with typed roots, so it must never change.
#[doc(hidden)]
pub const fn fingerprint(name: &str, parts: &[u64]) -> u64 {
    let name = name.as_bytes();
    let mut hash = 0xcbf2_9ce4_8422_2325_u64;
    let mut index = 0;
    while index < name.len() + 8 * parts.len() {
        let byte = match index.checked_sub(name.len()) {
            None => name[index],
            Some(past) => parts[past / 8].to_le_bytes()[past % 8],
        };
        hash = (hash ^ byte as u64).wrapping_mul(0x100_0000_01b3);
        index += 1;
    }
    hash
}

/// Whether `fields`, each an offset and a size, follow one another and fill `size` bytes.
#[doc(hidden)]
pub const fn is_gapless(size: usize, mut fields: &[(usize, usize)]) -> bool {
    let mut end = 0;
    while let [(offset, len), rest @ ..] = fields {
        if *offset != end {
            return false;
        }
        end += *len;
        fields = rest;
    }
    end == size
}

macro_rules! plain_numbers {
    ($kind:ident: $($number:ty),*) => {$(
        impl Plain for $number {
            const NAME: u64 = fingerprint(stringify!($number), &[]);

            fn describe(_: &mut Builder) -> Type {
                Type::of::<Self>("", Kind::$kind)
            }
        }
    )*};
}
plain_numbers!(Unsigned: u8, u16, u32, u64, u128);
plain_numbers!(Signed: i8, i16, i32, i64, i128);
plain_numbers!(Float: f32, f64);

impl<T: Plain, const N: usize> Plain for [T; N] {
    const NAME: u64 = fingerprint("array", &[T::NAME, N as u64]);
    const SHAPE: u64 = fingerprint("array", &[T::SHAPE, N as u64]);

    fn describe(layout: &mut Builder) -> Type {
        Type::of::<Self>("", Kind::Array { of: layout.of::<T>(), count: N as u64 })
    }
}

/// Declares structs that can live in the space, laid out as C would lay them out.
///
/// ```
/// holdfast::plain! {
///     #[derive(Debug)]
///     pub struct Job {
///         pub next: holdfast::Ptr<Job>,
///         pub weight: u32,
///         pub label: [u8; 12],
///     }
/// }
/// ```
///
/// Every field must be [`Plain`], so nothing that points into this process can get in:
///
/// ```compile_fail,E0277
/// holdfast::plain! { struct Job { label: &'static str } }
/// ```
///
/// Padding would carry stray bytes into the space. Reorder the fields or name the gap:
///
/// ```compile_fail,E0080
/// holdfast::plain! { struct Job { urgent: u8, weight: u64 } }
/// ```
///
/// A struct is the same in every build, so `#[cfg]` cannot take a field away:
///
/// ```compile_fail,E0609
/// holdfast::plain! { struct Job { urgent: u8, #[cfg(any())] gap: [u8; 7], weight: u64 } }
/// ```
///
/// Nor can it swap the struct for one that is not plain:
///
/// ```compile_fail,E0308
/// #[derive(Clone, Copy)]
/// struct Job { label: &'static u8 }
/// holdfast::plain! { #[cfg(any())] struct Job { label: u64 } }
/// ```
///
/// ```compile_fail
/// #[derive(Clone, Copy)]
/// enum Never {}
/// #[derive(Clone, Copy)]
/// struct Job { weight: u64, never: Never }
/// holdfast::plain! { #[cfg(any())] struct Job { weight: u64 } }
/// ```
///
/// ```compile_fail
/// #[derive(Clone, Copy)]
/// #[repr(C)]
/// union Job { weight: u64, label: &'static u8 }
/// holdfast::plain! { #[cfg(any())] struct Job { weight: u64 } }
/// ```
///
/// Nor is the check of padding left to a macro that the program may have replaced:
///
/// ```compile_fail,E0080
/// macro_rules! assert { ($($ignored:tt)*) => { () } }
/// holdfast::plain! { struct Job { urgent: u8, weight: u64 } }
/// ```
#[macro_export]
macro_rules! plain {
    ($(
        $(#[$meta:meta])*
        $vis:vis struct $name:ident {
            $($(#[$field_meta:meta])* $field_vis:vis $field:ident: $type:ty),+ $(,)?
        }
    )*) => {$(
        $(#[$meta])*
        #[derive(Clone, Copy)]
        #[repr(C)]
        $vis struct $name {
            $($(#[$field_meta])* $field_vis $field: $type),+
        }

        // An attribute may have changed the struct, or removed it so that its name means another. So these look at
        // the type that the compiler sees. First: it has the listed fields and no others, of the listed types.
        const _: fn($name) = |value| {
            $(let _: *const $type = &raw const value.$field;)+
            let $name { $($field: _),+ } = value;
            // A union of which one field is listed would pass that, but takes no `..`.
            let $name { .. } = value;
        };
        // Second: each of them begins where the last one ends.
        const _: () = ::core::assert!(
            $crate::is_gapless(
                ::core::mem::size_of::<$name>(),
                &[$((::core::mem::offset_of!($name, $field), ::core::mem::size_of::<$type>())),+],
            ),
            ::core::concat!(
                ::core::stringify!($name),
                " has padding: reorder its fields, or add one that fills the gap",
            ),
        );

        // SAFETY: `SHAPE` below compiles only if every field is `Plain`, and so valid when zeroed.
        unsafe impl $crate::bytemuck::Zeroable for $name {}
        // SAFETY: by the checks above it consists of `Plain` fields, in order and with no padding.
        unsafe impl $crate::bytemuck::Pod for $name {}

        impl $crate::Plain for $name {
            const NAME: u64 = $crate::fingerprint(::core::stringify!($name), &[]);
            const SHAPE: u64 = $crate::fingerprint(
                ::core::concat!(::core::stringify!($name) $(, " ", ::core::stringify!($field))+),
                &[$(<$type as $crate::Plain>::SHAPE),+],
            );

            fn describe(layout: &mut $crate::layout::Builder) -> $crate::layout::Type {
                let fields = ::std::vec![$(
                    layout.field::<$type>(::core::stringify!($field), ::core::mem::offset_of!($name, $field))
                ),+];
                $crate::layout::Type::of::<Self>(::core::stringify!($name), $crate::layout::Kind::Struct { fields })
            }
        }
    )*};
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_fingerprint_is_fnv_1a() {
        assert_eq!(fingerprint("foobar", &[]), 0x8594_4171_f739_67e8);
        assert_eq!(fingerprint("x", &[u64::from_le_bytes(*b"abcdefgh")]), fingerprint("xabcdefgh", &[]));
    }

    #[test]
    fn shapes_differ_exactly_where_declarations_do() {
        macro_rules! shape {
            ($($declaration:tt)*) => {{
                plain! { struct Job { $($declaration)* } }
                Job::SHAPE
            }};
        }
        assert_eq!(shape!(a: u32, b: u32), shape!(pub a: u32, pub b: u32));
        assert_ne!(shape!(a: u32, b: u32), shape!(b: u32, a: u32));
        assert_ne!(shape!(a: u32, b: u32), shape!(a: u32, b: f32));
        assert_ne!(shape!(a: crate::Ptr<u8>), shape!(a: crate::Ptr<Job>));
    }
}
