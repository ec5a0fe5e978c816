//! Reading a map a part at a time, over any number of sections.
//!
//! A scan takes whole buckets, depth first. A cursor is the way to the next bucket: its number in each table. A bucket that
//! overflows is replaced by a table in the same place of that order, so no entry ever crosses a cursor. Where the cursor's
//! table has been freed, the scan takes only the keys that would lie beyond the cursor if the table were made again.

use super::block::Block;
use super::contents::reserve;
use super::handle::{Handle, Kind, damaged, invalid};
use super::key;
use super::map::{FANOUT, MAX_DEPTH, MIN_BUCKET_ENTRIES, Table, bucket_bytes, expect_live, walk};
use crate::{AsyncSection, Result};

/// The most buckets of the first table that one round trip fetches.
const MAX_WINDOW: usize = 1024;

crate::plain! {
    /// How far a scan of a map has come: `hf_cursor` in C. The default is the start. It holds no address, so it stays good
    /// whatever happens to the map, and can be stored in the space.
    #[derive(Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
    pub struct Cursor {
        first: u64,
        further: [u8; MAX_DEPTH as usize],
    }
}

impl Cursor {
    const END: Cursor = Cursor { first: u64::MAX, further: [0; MAX_DEPTH as usize] };

    /// Whether the scan has seen the whole map.
    pub fn is_at_end(&self) -> bool {
        *self == Cursor::END
    }
}

/// A bucket that the scan has read, and has yet to take.
struct Waiting {
    bucket: Block,
    table: Table,
    place: Cursor,
}

impl Waiting {
    /// The cursor may lead into a table that this bucket has yet to get, in a state older than the cursor. Nothing there has its order.
    fn expect_order_of(&self, cursor: &Cursor) -> Result<()> {
        if self.place < *cursor && !self.table.knows_order_behind(&self.bucket) {
            return Err(invalid(
                "this cursor is from a later state of the map than the section reads: scan in ordinary sections, or all in one snapshot",
            ));
        }
        Ok(())
    }

    fn is_passed(&self, entry: &[u8], cursor: &Cursor) -> bool {
        let (mut table, mut place) = (self.table, self.place);
        while place < *cursor && table.depth < MAX_DEPTH {
            table = table.behind(&self.bucket);
            place.further[table.depth as usize - 1] =
                table.index_of(key::identity_in(&table.buckets, entry)) as u8;
        }
        place < *cursor
    }
}

/// The stored entries from a cursor on, and the cursor after them. It stops after the bucket that brings them to `count`.
pub async fn scan(
    section: &mut AsyncSection,
    map: &Handle,
    from: &Cursor,
    count: usize,
) -> Result<(Vec<u8>, Cursor)> {
    map.expect(Kind::Map)?;
    let is_in_map = from.first < map.count && from.further.iter().all(|&index| u64::from(index) < FANOUT);
    if count == 0 || !(is_in_map || from.is_at_end()) {
        return Err(invalid(
            "a scan takes a count of at least 1, and a new cursor or one that this map gave",
        ));
    }
    if count == usize::MAX && *from == Cursor::default() {
        // A walk takes fewer round trips.
        return Ok((walk(section, map).await?.entries, Cursor::END));
    }
    section.time_each_step();
    let mut entries = Vec::new();
    // The next one is last.
    let mut waiting = Vec::new();
    let mut unread = from.first..map.count;
    let mut window = count.div_ceil(MIN_BUCKET_ENTRIES).min(MAX_WINDOW);
    while entries.len() / map.entry_bytes() < count {
        let places: Vec<(u64, Cursor)>;
        let table = match waiting.pop() {
            None if unread.is_empty() => break,
            None => {
                let indexes = unread.by_ref().take(window);
                places = indexes.map(|first| (first, Cursor { first, ..Cursor::default() })).collect();
                // A map may be far emptier than was expected.
                window = (2 * window).min(MAX_WINDOW);
                Table::first(map)
            }
            Some(next) if next.bucket.table == 0 => {
                next.expect_order_of(from)?;
                reserve(section, &mut entries, next.bucket.len() * map.entry_bytes())?;
                entries.extend(next.bucket.entries().filter(|entry| !next.is_passed(entry, from)).flatten());
                continue;
            }
            Some(Waiting { table, .. }) if table.depth == MAX_DEPTH => {
                return Err(damaged(map.addr(), "leads into a cycle"));
            }
            Some(Waiting { bucket, table, place }) => {
                places = places_behind(place, table.depth as usize, from);
                table.behind(&bucket)
            }
        };
        waiting.extend(read(section, table, places).await?.into_iter().rev());
    }
    if from.is_at_end() {
        expect_live(section, map).await?;
    }
    let next = match waiting.last() {
        Some(next) => next.place,
        None if unread.is_empty() => Cursor::END,
        None => Cursor { first: unread.start, ..Cursor::default() },
    };
    Ok((entries, next))
}

/// The number and the place of each bucket in the table behind `place`, but for those that `from` has passed.
fn places_behind(mut place: Cursor, depth: usize, from: &Cursor) -> Vec<(u64, Cursor)> {
    let start = if place <= *from { from.further[depth] } else { 0 };
    let places = (start..FANOUT as u8).map(|index| {
        place.further[depth] = index;
        (index.into(), place)
    });
    places.collect()
}

/// Reads these buckets in one round trip, and fetches the tables behind them in another.
async fn read(section: &mut AsyncSection, table: Table, places: Vec<(u64, Cursor)>) -> Result<Vec<Waiting>> {
    let bytes = bucket_bytes(&table.buckets);
    let ranges: Vec<_> = places.iter().map(|&(index, _)| (table.buckets.unit(index, bytes), bytes)).collect();
    section.prefetch(&ranges).await?;
    let mut buckets = Vec::new();
    let mut behind = Vec::new();
    for (index, place) in places {
        let bucket = table.load_checked(section, index).await?;
        behind.extend((bucket.table != 0).then(|| table.behind(&bucket).range()));
        buckets.push(Waiting { bucket, table, place });
    }
    section.prefetch(&behind).await?;
    Ok(buckets)
}
