//! Hashes by which replicas compare their pages.
//!
//! A digest is of the pages as they are at one entry of the log. So from its first cold page on it keeps a copy of each, or of its
//! patches, and hashes those once the images have been read.

use std::ops::Range;
use std::task::Poll;

use holdfast_wire::disk::{DiskEvent, DiskOp};
use holdfast_wire::space::{Extent, PAGE_BYTES, PageNo, Place, page_at};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::PageStore;
use crate::pager::Arrival;
use crate::pages::{Capture, Want};

/// How many pages one digest covers. It is made on the node's own thread.
const DIGEST_PAGES: usize = 256;
/// A page that has nothing but bytes in doubt does not count. Beside very many of those, a late digest is given up.
const MOST_KEPT_PAGES: usize = 4 * DIGEST_PAGES;

/// A hash of some pages.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Hashed {
    /// Of the seed and the pages.
    pub sum: u64,
    /// The place to go on from, unless they were the last.
    pub next: Option<Place>,
}

#[derive(Clone, Copy, Debug)]
struct Hasher {
    sum: u64,
    count: usize,
}

impl Hasher {
    /// Returns the hash if that was the last page that it needs. One with nothing but the bytes in doubt is left out, since only
    /// a leader may hold such a page yet.
    fn take(&mut self, place: Place, bytes: &[u8], in_doubt: &[Extent]) -> Option<Hashed> {
        let seed = self.sum ^ page_at(place);
        if in_doubt.is_empty() {
            self.sum = xxh3_64_with_seed(bytes, seed);
        } else {
            let mut rest = [0; PAGE_BYTES];
            rest.copy_from_slice(bytes);
            in_doubt.iter().for_each(|extent| rest[extent.bytes()].fill(0));
            if rest == [0; PAGE_BYTES] {
                return None;
            }
            self.sum = xxh3_64_with_seed(&rest, seed);
        }
        self.count += 1;
        (self.count == DIGEST_PAGES).then_some(Hashed { sum: self.sum, next: Some(place + 1) })
    }
}

#[derive(Debug)]
enum Kept {
    Bytes(Box<[u8]>),
    Cold(Capture),
}

/// A digest that waits for the disk.
#[derive(Debug)]
pub(super) struct LateDigest {
    hasher: Hasher,
    /// Ascending, each with its extents that are in doubt.
    pages: Vec<(Place, Kept, Vec<Extent>)>,
    cold_count: usize,
    has_last_page: bool,
}

impl PageStore {
    /// Hashes the next few pages from `from` on. If one is cold, the hash comes [later](PageStore::take_late_digest), and the
    /// error says whether those may be the last pages.
    ///
    /// It leaves out what is in doubt: the `written` extents, which ascend by page, and the range that `zeroed` finds at a page.
    pub fn digest(
        &self,
        mut from: Place,
        seed: u64,
        written: &[Extent],
        zeroed: impl Fn(PageNo) -> Option<Range<PageNo>>,
    ) -> Result<Hashed, bool> {
        self.late_digest.take();
        let hasher = Hasher { sum: seed, count: 0 };
        let mut late = LateDigest { hasher, pages: Vec::new(), cold_count: 0, has_last_page: false };
        let mut sure_count = 0;
        while late.hasher.count + sure_count < DIGEST_PAGES && late.pages.len() < MOST_KEPT_PAGES {
            let Some(place) = self.pages.next_held(from) else {
                late.has_last_page = true;
                break;
            };
            let page = page_at(place);
            if let Some(range) = zeroed(page) {
                from = place + (range.end - page);
                continue;
            }
            from = place + 1;
            let in_doubt = &written
                [written.partition_point(|it| it.page < page)..written.partition_point(|it| it.page <= page)];
            let record = self.pages.get(page);
            let kept = if record.is_cold() {
                late.cold_count += 1;
                Kept::Cold(self.pages.capture(page))
            } else if late.cold_count > 0 {
                Kept::Bytes(record.read(Extent::whole(page)).into())
            } else if let Some(hashed) = late.hasher.take(place, record.read(Extent::whole(page)), in_doubt) {
                return Ok(hashed);
            } else {
                continue;
            };
            sure_count += usize::from(in_doubt.is_empty());
            late.pages.push((place, kept, in_doubt.into()));
        }
        if late.cold_count == 0 {
            return Ok(Hashed { sum: late.hasher.sum, next: None });
        }
        Err(self.late_digest.borrow_mut().insert(late).has_last_page)
    }

    pub(super) fn offer_to_digest(&mut self, arrival: &Arrival) {
        let Some(late) = self.late_digest.get_mut() else { return };
        let place = self.pages.place_of(arrival.page);
        if let Ok(at) = late.pages.binary_search_by_key(&place, |&(place, ..)| place)
            && let Kept::Cold(capture) = &late.pages[at].1
            && capture.awaits(arrival)
        {
            let Some(bytes) = capture.resolve(arrival) else {
                // The base may have been replaced. If it is damaged instead, this finds out.
                self.pages.ask_for(arrival.page, Want::Walk);
                return drop(self.late_digest.take());
            };
            late.pages[at].1 = Kept::Bytes(bytes.into());
            late.cold_count -= 1;
        }
    }

    /// The hash that the last [`PageStore::digest`] could not make at once. None if it had to be given up.
    pub fn take_late_digest(&mut self) -> Poll<Option<Hashed>> {
        self.take_arrivals();
        if self.late_digest.get_mut().as_ref().is_some_and(|late| late.cold_count > 0) {
            return Poll::Pending;
        }
        let Some(LateDigest { mut hasher, pages, has_last_page, .. }) = self.late_digest.take() else {
            return Poll::Ready(None);
        };
        let hashed = pages.iter().find_map(|(place, kept, in_doubt)| match kept {
            Kept::Bytes(bytes) => hasher.take(*place, bytes, in_doubt),
            Kept::Cold(_) => unreachable!("all have arrived"),
        });
        Poll::Ready(hashed.or(has_last_page.then_some(Hashed { sum: hasher.sum, next: None })))
    }

    /// A hash of all the pages at once, for tests. None of them may be cold.
    pub fn whole_digest(&self) -> u64 {
        self.pages.digest()
    }

    /// The same, where some may be. `read` does a [`DiskOp::ReadPages`] at once. None if one fails.
    pub fn whole_digest_reading(&self, read: &dyn Fn(DiskOp) -> DiskEvent) -> Option<u64> {
        self.pages.digest_with(|page| self.pages.peek(page, read))
    }
}
