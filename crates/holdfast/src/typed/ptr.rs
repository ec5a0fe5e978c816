//! Typed pointers. A pointer is only an address: following it takes a section.

use std::fmt;
use std::hash::{Hash, Hasher};
use std::marker::PhantomData;

use super::plain::{Plain, fingerprint};
use crate::Addr;
use crate::layout::{Builder, Kind, Type};

/// A larger value is kept off the stack, which it might overflow.
const MAX_STACK_BYTES: usize = 64 << 10;

/// The address of a `T` in the space: eight bytes, the same on every machine and after every restart.
///
/// Only a section can follow it, so nothing is read or written outside one:
///
/// ```compile_fail,E0614
/// fn set(counter: holdfast::Ptr<u64>) {
///     *counter = 1;
/// }
/// ```
#[repr(transparent)]
pub struct Ptr<T>(u64, PhantomData<fn() -> T>);

impl<T> Ptr<T> {
    /// Points at nothing. Zeroed memory reads as this.
    pub const NULL: Ptr<T> = Ptr(0, PhantomData);

    /// Takes `addr` to hold a `T`. A wrong guess reads nonsense, but cannot harm this process.
    pub const fn at(addr: Addr) -> Ptr<T> {
        Ptr(addr.0, PhantomData)
    }

    /// The address without its type, for the methods that deal in bytes.
    pub const fn addr(self) -> Addr {
        Addr(self.0)
    }

    /// Whether this is [`Ptr::NULL`].
    pub const fn is_null(self) -> bool {
        self.0 == 0
    }

    /// `None` for null, which suits `while let Some(node) = next.non_null()`.
    pub const fn non_null(self) -> Option<Ptr<T>> {
        if self.is_null() { None } else { Some(self) }
    }

    /// The bytes that it points to, for `prefetch`.
    pub const fn range(self) -> (Addr, usize) {
        (self.addr(), size_of::<T>())
    }
}

impl<T: Plain> Ptr<T> {
    /// Points to one part of the value, so that a section can touch that part alone. Null stays null.
    ///
    /// ```
    /// holdfast::plain! { struct Truck { load: u64, stops: [u32; 4] } }
    /// let truck = holdfast::Ptr::<Truck>::at(holdfast::Addr(0x2000_0000_1000));
    /// assert_eq!(truck.field(|truck| &truck.stops[2]).addr().0, 0x2000_0000_1010);
    /// ```
    ///
    /// # Panics
    /// If `select` returns something that is not part of its argument.
    pub fn field<F: Plain>(self, select: impl FnOnce(&T) -> &F) -> Ptr<F> {
        let offset = if size_of::<T>() <= MAX_STACK_BYTES {
            offset_on_stack(select)
        } else {
            offset_in(&*bytemuck::zeroed_box(), select)
        };
        assert!(
            offset.saturating_add(size_of::<F>()) <= size_of::<T>(),
            "Ptr::field: the closure must return a part of its argument"
        );
        Ptr(if self.is_null() { 0 } else { self.0.wrapping_add(offset as u64) }, PhantomData)
    }
}

/// A function of its own, so that an unoptimised caller sets no room aside for a large `T`.
fn offset_on_stack<T: Plain, F>(select: impl FnOnce(&T) -> &F) -> usize {
    offset_in(&T::zeroed(), select)
}

fn offset_in<T, F>(blank: &T, select: impl FnOnce(&T) -> &F) -> usize {
    std::ptr::from_ref(select(blank)).addr().wrapping_sub(std::ptr::from_ref(blank).addr())
}

// Deriving these would demand them of `T` too.
impl<T> From<Ptr<T>> for Addr {
    fn from(pointer: Ptr<T>) -> Addr {
        pointer.addr()
    }
}

impl<T> Clone for Ptr<T> {
    fn clone(&self) -> Ptr<T> {
        *self
    }
}

impl<T> Copy for Ptr<T> {}

impl<T> Default for Ptr<T> {
    fn default() -> Ptr<T> {
        Ptr::NULL
    }
}

impl<T> PartialEq for Ptr<T> {
    fn eq(&self, other: &Ptr<T>) -> bool {
        self.0 == other.0
    }
}

impl<T> Eq for Ptr<T> {}

impl<T> Hash for Ptr<T> {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.0.hash(state);
    }
}

impl<T> fmt::Debug for Ptr<T> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:#x}", self.0)
    }
}

// SAFETY: a transparent `u64`.
unsafe impl<T> bytemuck::Zeroable for Ptr<T> {}
// SAFETY: a transparent `u64`.
unsafe impl<T: 'static> bytemuck::Pod for Ptr<T> {}

impl<T: Plain> Plain for Ptr<T> {
    const NAME: u64 = fingerprint("Ptr", &[T::NAME]);

    fn describe(layout: &mut Builder) -> Type {
        Type::of::<Self>("", Kind::Pointer { to: Some(layout.of::<T>()) })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_field_of_null_is_null() {
        assert!(Ptr::<[u64; 4]>::NULL.field(|words| &words[3]).is_null());
    }

    #[test]
    fn a_field_may_be_of_a_value_larger_than_the_stack() {
        const WORDS: usize = 1 << 24;
        let table = Ptr::<[u64; WORDS]>::at(Addr(64));
        let last = table.field(|words| &std::hint::black_box(words)[WORDS - 1]);
        assert_eq!(last.addr(), Addr(64 + 8 * (WORDS as u64 - 1)));
    }

    #[test]
    #[should_panic(expected = "part of its argument")]
    fn a_field_must_lie_inside_the_value() {
        static ELSEWHERE: u64 = 0;
        Ptr::<[u64; 4]>::at(Addr(64)).field(|_| &ELSEWHERE);
    }
}
