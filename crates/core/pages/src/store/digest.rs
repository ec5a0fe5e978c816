//! Hashes by which replicas compare their pages.

use std::ops::Range;

use holdfast_wire::space::{Extent, PAGE_BYTES, PageNo, Place, page_at};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::PageStore;

/// How many pages one digest covers. It is made on the node's own thread.
const DIGEST_PAGES: usize = 256;

impl PageStore {
    /// Hashes the next few pages from `from` on into `sum`. Returns the place to go on from, unless they were the last.
    ///
    /// It leaves out what is in doubt: the `written` extents, which ascend by page, and the range that `zeroed` finds at a page.
    pub fn digest(
        &self,
        from: Place,
        sum: &mut u64,
        written: &[Extent],
        zeroed: impl Fn(PageNo) -> Option<Range<PageNo>>,
    ) -> Option<Place> {
        let mut next = from;
        let mut count = 0;
        while count < DIGEST_PAGES {
            let place = self.pages.next_held(next)?;
            let number = page_at(place);
            next = place + 1;
            if let Some(range) = zeroed(number) {
                next = place + (range.end - number);
            } else if let Some(page_sum) = self.digest_of_page(number, written, *sum ^ number) {
                *sum = page_sum;
                count += 1;
            }
        }
        Some(next)
    }

    /// None if it has nothing but the bytes in doubt, since only a leader may hold such a page yet.
    fn digest_of_page(&self, page: PageNo, written: &[Extent], seed: u64) -> Option<u64> {
        let bytes = self.pages.read(Extent::whole(page));
        let in_doubt = &written
            [written.partition_point(|it| it.page < page)..written.partition_point(|it| it.page <= page)];
        if in_doubt.is_empty() {
            return Some(xxh3_64_with_seed(bytes, seed));
        }
        let mut rest = [0; PAGE_BYTES];
        rest.copy_from_slice(bytes);
        in_doubt.iter().for_each(|extent| rest[extent.bytes()].fill(0));
        (rest != [0; PAGE_BYTES]).then(|| xxh3_64_with_seed(&rest, seed))
    }

    /// A hash of all the pages at once, for tests.
    pub fn whole_digest(&self) -> u64 {
        self.pages.digest()
    }
}
