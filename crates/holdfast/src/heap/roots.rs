//! Named roots: a hash trie in each slot, so a name lives on one home and no word is shared by all names.
//!
//! A name's hash picks a slot and a path. A new name takes the first place on its path that is vacant, or whose root has been removed.
//! No place becomes vacant again, so a lookup may stop at a vacant place. The eight places below a place make up one page.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use holdfast_wire::space::{LINE_BYTES, RUN_BYTES};
use xxhash_rust::xxh3::xxh3_128;

use super::books::{Books, PAGE, ROOT_SHELF_BYTES};
use super::memory::{Bytes, Memory, word};
use crate::Result;

pub(crate) const MAX_NAME_BYTES: usize = 255;
/// A place starts with the name's length, 0 if it is vacant, and the name. Its value has a line of its own, so
/// setting a root does not disturb lookups that pass by.
const NAME_BYTES: u64 = 4 * LINE_BYTES as u64;
const VALUE_BYTES: u64 = RootValue::BYTES as u64;
const PLACE_BYTES: u64 = 512;
const PLACES_PER_PAGE: u64 = PAGE / PLACE_BYTES;
/// How many places of a path are fetched at once. Two are enough for tens of names in every slot.
const PLACES_AHEAD: usize = 2;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct RootValue {
    pub addr: u64,
    /// Names the type that the root points to; 0 if it has none.
    pub tag: u64,
    pub layout: Option<StoredLayout>,
}

/// The block that holds the JSON of a root's layout. It belongs to that root alone.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct StoredLayout {
    pub addr: u64,
    pub len: u64,
    /// The XXH3 of the JSON.
    pub hash: u64,
}

impl RootValue {
    pub const BYTES: usize = 40;

    /// Release 0.1.0 left the last three words zero.
    pub fn parse(bytes: &[u8]) -> RootValue {
        let [addr, tag, block, len, hash] = std::array::from_fn(|nth| word(&bytes[8 * nth..]));
        RootValue { addr, tag, layout: (block != 0).then_some(StoredLayout { addr: block, len, hash }) }
    }

    pub fn to_bytes(self) -> Vec<u8> {
        let layout = self.layout.unwrap_or_default();
        [self.addr, self.tag, layout.addr, layout.len, layout.hash].map(u64::to_le_bytes).concat()
    }
}

/// Hashes of pairs of layouts that differ as text and yet agree, as those of two languages do. Also those of single
/// layouts whose fields can all be told apart.
#[derive(Default)]
pub(crate) struct Agreements {
    pairs: [AtomicU64; 32],
    count: AtomicU64,
}

impl Agreements {
    pub fn contains(&self, pair: u64) -> bool {
        self.pairs.iter().any(|known| known.load(Relaxed) == pair)
    }

    /// Takes the place of the oldest.
    pub fn insert(&self, pair: u64) {
        self.pairs[self.count.fetch_add(1, Relaxed) as usize % self.pairs.len()].store(pair, Relaxed);
    }
}

/// An offset in the programs' data that has the same home as the name.
pub(crate) fn neighbour(books: &Books, name: &[u8]) -> u64 {
    slot_of(books, xxh3_128(name)) * RUN_BYTES
}

fn slot_of(books: &Books, hash: u128) -> u64 {
    (hash >> 64) as u64 % books.slots
}

/// Place `p` of a slot has the places of page `p + 1` below it. None past the end of the shelf.
fn place_offset(books: &Books, slot: u64, place: u64) -> Option<u64> {
    let stripes = ROOT_SHELF_BYTES / (books.slots * RUN_BYTES) - 1;
    (place * PLACE_BYTES < stripes * RUN_BYTES)
        .then(|| books.shelved(books.roots(), slot, place * PLACE_BYTES))
}

/// The offsets of the places where a name may be, in order.
fn path(books: &Books, name: &[u8]) -> Vec<u64> {
    let hash = xxh3_128(name);
    let slot = slot_of(books, hash);
    let mut digits = hash as u64;
    let mut page = 0;
    std::iter::from_fn(|| {
        let place = page * PLACES_PER_PAGE + digits % PLACES_PER_PAGE;
        digits /= PLACES_PER_PAGE;
        page = place + 1;
        place_offset(books, slot, place)
    })
    .collect()
}

fn name_in(place: &[u8]) -> &[u8] {
    &place[1..=usize::from(place[0])]
}

/// The name's place, or else the one that it would take, and whether it has it.
async fn find(books: &Books, memory: &mut impl Memory, name: &[u8]) -> Result<Option<(u64, bool)>> {
    for places in path(books, name).chunks(PLACES_AHEAD) {
        let ranges: Vec<Bytes> =
            places.iter().map(|&place| place..place + NAME_BYTES + VALUE_BYTES).collect();
        memory.prefetch(&ranges).await?;
        for &place in places {
            let key = place..place + NAME_BYTES;
            match name_in(&memory.read(&[key]).await?) {
                [] => return Ok(Some((place, false))),
                found if found == name => return Ok(Some((place, true))),
                _ => {}
            }
        }
    }
    Ok(None)
}

pub(crate) async fn get(books: &Books, memory: &mut impl Memory, name: &[u8]) -> Result<RootValue> {
    let Some((place, true)) = find(books, memory, name).await? else { return Ok(RootValue::default()) };
    value_at(memory, place).await
}

/// A hint, from one peek. None if the name's home is not answering.
pub(crate) async fn seems_set(books: &Books, memory: &mut impl Memory, name: &[u8]) -> Option<bool> {
    let len = NAME_BYTES + VALUE_BYTES;
    let ranges: Vec<Bytes> = path(books, name).into_iter().map(|place| place..place + len).collect();
    let places = memory.peek(&ranges).await?;
    Some(places.chunks(len as usize).any(|it| name_in(it) == name && word(&it[NAME_BYTES as usize..]) != 0))
}

async fn value_at(memory: &mut impl Memory, place: u64) -> Result<RootValue> {
    let value = place + NAME_BYTES..place + NAME_BYTES + VALUE_BYTES;
    Ok(RootValue::parse(&memory.read(&[value]).await?))
}

/// For a name that has no place. A removed root reads just like one that was never set, so it can give its place up.
async fn removed_before(
    books: &Books,
    memory: &mut impl Memory,
    name: &[u8],
    vacant: u64,
) -> Result<Option<u64>> {
    for place in path(books, name).into_iter().take_while(|&place| place != vacant) {
        if value_at(memory, place).await? == RootValue::default() {
            return Ok(Some(place));
        }
    }
    Ok(None)
}

/// Returns false if every place on the name's path is taken, which needs many millions of names.
pub(crate) async fn set(
    books: &Books,
    memory: &mut impl Memory,
    name: &[u8],
    value: RootValue,
) -> Result<bool> {
    let Some((mut place, known)) = find(books, memory, name).await? else { return Ok(false) };
    if !known {
        place = removed_before(books, memory, name, place).await?.unwrap_or(place);
        memory.write(place, &[&[name.len() as u8], name].concat())?;
    }
    memory.write(place + NAME_BYTES, &value.to_bytes())?;
    Ok(true)
}

/// Every root that has an address or a tag, by name.
pub(crate) async fn list(books: &Books, memory: &mut impl Memory) -> Result<Vec<(Vec<u8>, RootValue)>> {
    /// Pages read at once.
    const BATCH: usize = 1024;
    let mut roots = Vec::new();
    let mut unread: Vec<(u64, u64)> = (0..books.slots).map(|slot| (slot, 0)).collect();
    while !unread.is_empty() {
        let mut batch = unread.split_off(unread.len().saturating_sub(BATCH));
        let mut ranges = Vec::new();
        batch.retain(|&(slot, page)| {
            let start = place_offset(books, slot, page * PLACES_PER_PAGE);
            start.inspect(|&start| ranges.push(start..start + PAGE)).is_some()
        });
        for ((slot, page), bytes) in batch.into_iter().zip(memory.read(&ranges).await?.chunks(PAGE as usize))
        {
            let places = (page * PLACES_PER_PAGE..).zip(bytes.chunks(PLACE_BYTES as usize));
            for (place, bytes) in places.filter(|(_, bytes)| bytes[0] != 0) {
                unread.push((slot, place + 1));
                roots.push((name_in(bytes).to_vec(), RootValue::parse(&bytes[NAME_BYTES as usize..])));
            }
        }
    }
    roots.retain(|(_, value)| *value != RootValue::default());
    roots.sort_by(|a, b| a.0.cmp(&b.0));
    Ok(roots)
}
