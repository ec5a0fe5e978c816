//! Bytes that a struct sets aside for fields to come.

use super::plain::{Plain, fingerprint};
use crate::layout::{Builder, SPARE, Type};

/// `N` bytes that a later build may name, while this one still runs. docs/guides/new-fields.md has the steps.
///
/// They are zero in a new value, and a copy carries whatever the later build has put there.
///
/// ```
/// holdfast::plain! {
///     struct Job { cost: u64, spare: holdfast::Spare<24> }
/// }
/// let job = Job { cost: 5, spare: holdfast::Spare::ZERO };
/// let cheaper = Job { cost: 4, ..job };
/// ```
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[repr(transparent)]
pub struct Spare<const N: usize>([u8; N]);

impl<const N: usize> Spare<N> {
    /// Those of a new value.
    pub const ZERO: Self = Spare([0; N]);
}

impl<const N: usize> Default for Spare<N> {
    fn default() -> Self {
        Self::ZERO
    }
}

// SAFETY: it is an array of bytes.
unsafe impl<const N: usize> bytemuck::Zeroable for Spare<N> {}
// SAFETY: as above.
unsafe impl<const N: usize> bytemuck::Pod for Spare<N> {}

impl<const N: usize> Plain for Spare<N> {
    const NAME: u64 = fingerprint(SPARE, &[N as u64]);

    fn describe(layout: &mut Builder) -> Type {
        Type { name: SPARE.into(), ..<[u8; N]>::describe(layout) }
    }
}
