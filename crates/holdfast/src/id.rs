//! The name of a try, as programs store it.

/// Names one try of one section, across the cluster and across restarts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
#[repr(C)]
pub struct SectionId(pub [u8; 32]);
