//! Addresses in the space.

use std::fmt;

/// The address of the space's first byte.
pub const SPACE_BASE: u64 = holdfast_wire::space::SPACE_BASE;
/// The length of the largest space.
pub const MAX_SPACE_BYTES: u64 = holdfast_wire::space::MAX_SPACE_BYTES;
/// The unit of placement and caching.
pub const PAGE_BYTES: usize = holdfast_wire::space::PAGE_BYTES;

/// An address in the space: the same on every machine and after every restart.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash, PartialOrd, Ord)]
#[repr(transparent)]
pub struct Addr(pub u64);

impl Addr {
    /// Points at nothing: no space includes address 0.
    pub const NULL: Addr = Addr(0);

    /// Whether this is [`Addr::NULL`], which is what zeroed memory and an unset root read as.
    pub const fn is_null(self) -> bool {
        self.0 == 0
    }

    pub(crate) const fn at_offset(offset: u64) -> Addr {
        Addr(SPACE_BASE + holdfast_wire::space::distance_of(offset))
    }
}

impl std::ops::Add<u64> for Addr {
    type Output = Addr;

    /// Wraps, since a wild address is refused where it is used.
    #[inline]
    fn add(self, bytes: u64) -> Addr {
        Addr(self.0.wrapping_add(bytes))
    }
}

impl fmt::Debug for Addr {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:#x}", self.0)
    }
}

impl fmt::Display for Addr {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Debug::fmt(self, f)
    }
}
