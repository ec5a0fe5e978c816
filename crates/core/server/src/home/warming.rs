//! Fetching memory into the processor's cache before it is needed. Nothing here changes any state.
//!
//! A home's data is far larger than any cache, and so much streams through a busy node that even what it wrote a
//! millisecond ago is gone. One try's misses depend on each other: its record, its ops, their pages' records, the
//! bytes. Those of different tries do not. So each step is taken for a whole batch, in a loop so short that the
//! processor has many misses under way at once.

use holdfast_pages::written_by;
use holdfast_wire::ids::TryKey;
use holdfast_wire::ops::Ops;
use holdfast_wire::prefetch::prefetch;
use holdfast_wire::space::{Extent, LINE_BYTES};

use super::state::State;

/// Beyond this, the processor sees the pattern by itself.
const MAX_WARMED_BYTES: usize = 1 << 10;
/// Of one try. More would only push the first out of the cache again.
pub const MAX_WARMED_OPS: usize = 1 << 10;

/// Starts to fetch the value's first lines.
#[inline]
pub fn warm<T: ?Sized>(value: &T) {
    let start = std::ptr::from_ref(value).cast::<u8>();
    let len = size_of_val(value).min(MAX_WARMED_BYTES);
    // The count does not depend on the address, so for a record there is no branch.
    (0..len.div_ceil(LINE_BYTES)).for_each(|line| prefetch(start.wrapping_add(line * LINE_BYTES)));
    prefetch(start.wrapping_add(len).wrapping_sub(1));
}

#[inline]
pub fn written<B: AsRef<[u8]>>(ops: &Ops<B>) -> impl Iterator<Item = Extent> {
    ops.iter().take(MAX_WARMED_OPS).filter_map(written_by)
}

impl State {
    /// Starts to fetch a prepared try's record.
    #[inline]
    pub fn warm_try(&self, key: &TryKey) {
        if let Some(place) = self.prepared.likely_place(key) {
            warm(place);
        }
    }

    /// Fetches these tries' records and ops, and adds what they write to `extents`.
    pub fn warm_tries(&self, keys: &[TryKey], extents: &mut impl Extend<Extent>) {
        keys.iter().for_each(|key| self.warm_try(key));
        let all_ops =
            keys.iter().filter_map(|key| Some(&self.prepared.likely_place(key)?.as_ref()?.1.yes.ops));
        all_ops.clone().for_each(|ops| warm(ops.packed()));
        all_ops.for_each(|ops| extents.extend(written(ops)));
    }
}
