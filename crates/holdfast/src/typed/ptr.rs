//! Typed pointers. A pointer is only an address: following it takes a section.

use std::fmt;
use std::hash::{Hash, Hasher};
use std::marker::PhantomData;

use super::plain::{Plain, fingerprint};
use super::specimens;
use crate::Addr;
use crate::layout::{Builder, Kind, Type};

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
    /// `select` only names the part, and never sees the stored value. To use a stored number as an index, load that first.
    ///
    /// # Panics
    /// If `select` returns something that is not part of its argument, or is found to go by what that contains.
    pub fn field<F: Plain>(self, select: impl Fn(&T) -> &F) -> Ptr<F> {
        let offset = specimens::offset_of(select)
            .expect("Ptr::field: the closure must name a part of its argument without reading it; load that value first");
        assert!(
            offset.saturating_add(size_of::<F>()) <= size_of::<T>(),
            "Ptr::field: the closure must return a part of its argument"
        );
        Ptr(if self.is_null() { 0 } else { self.0.wrapping_add(offset as u64) }, PhantomData)
    }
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
    fn a_field_cannot_be_chosen_by_what_the_value_holds() {
        fn check<const WORDS: usize>() {
            let words = Ptr::<[u64; WORDS]>::at(Addr(64));
            let selectors: [fn(&[u64; WORDS]) -> &u64; 3] = [
                |it| &it[it[0] as usize],
                |it| &it[it[WORDS - 1] as usize % 4],
                |it| if it[0] == it[1] { &it[2] } else { &it[3] },
            ];
            assert!(selectors.iter().all(|select| std::panic::catch_unwind(|| words.field(select)).is_err()));
        }
        check::<4>();
        check::<{ 1 << 20 }>();
    }

    /// The black box stands for a build without optimisation.
    #[test]
    fn a_field_may_be_of_a_value_for_which_the_process_has_no_addresses() {
        let second = Ptr::<[u8; 1 << 58]>::at(Addr(64)).field(|bytes| &std::hint::black_box(bytes)[1]);
        assert_eq!(second.addr(), Addr(65));
    }

    #[test]
    #[should_panic(expected = "part of its argument")]
    fn a_field_must_lie_inside_the_value() {
        static ELSEWHERE: u64 = 0;
        Ptr::<[u64; 4]>::at(Addr(64)).field(|_| &ELSEWHERE);
    }
}
