//! A hash map that grows one bucket at a time, as bytes.
//!
//! A key hashes to one bucket of the first table, and keys and values lie in the bucket itself. A bucket
//! that overflows hands its entries to a table of its own, where they are hashed afresh. So nothing is ever
//! resized, no word counts the entries, and two sections conflict only if they meet in a bucket. A map
//! within its expected size answers in one round trip, and takes one more for each eightfold beyond.

use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::block::{Block, HEADER_BYTES};
use super::handle::{Contents, Handle, Kind, damaged};
use crate::{Addr, AsyncSection, Result};

/// The buckets of every table but the first.
const FANOUT: u64 = 8;
const MIN_BUCKET_ENTRIES: usize = 8;
const MIN_BUCKET_BYTES: usize = 256;
const MIN_FIRST_BUCKETS: u64 = 16;
/// No space has room for a map this deep, so a deeper one is a cycle.
const MAX_DEPTH: u64 = 32;

/// An empty map that is quickest up to `expected` entries, and holds any number.
pub async fn create(
    section: &mut AsyncSection,
    key_bytes: usize,
    value_bytes: usize,
    expected: u64,
) -> Result<Handle> {
    let mut map = Handle::new(Kind::Map, MIN_FIRST_BUCKETS, key_bytes, value_bytes)?;
    map.expect(Kind::Map)?;
    // At half full, about one bucket in fifty has overflowed.
    let half_bucket = (bucket_bytes(&map) - HEADER_BYTES) / map.entry_bytes() / 2;
    map.count = expected.div_ceil(half_bucket as u64).max(MIN_FIRST_BUCKETS);
    map.allocate(section, bucket_bytes(&map)).await
}

/// Copies the key's value into `value`, and says whether there was one.
pub async fn get(section: &mut AsyncSection, map: &Handle, key: &[u8], value: &mut [u8]) -> Result<bool> {
    let place = find(section, map, key, value.len()).await?;
    if let Some(index) = place.index {
        value.copy_from_slice(&place.bucket.entry(index)[key.len()..]);
    }
    Ok(place.index.is_some())
}

/// Stores `value`. If the key was there, says so and leaves the old value in `value`. A body that runs again would store
/// that, so give this a copy of what the program passed.
pub async fn swap(section: &mut AsyncSection, map: &Handle, key: &[u8], value: &mut [u8]) -> Result<bool> {
    let Place { mut bucket, mut depth, index } = find(section, map, key, value.len()).await?;
    match index {
        Some(index) => bucket.entry_mut(index)[key.len()..].swap_with_slice(value),
        None => bucket.insert(bucket.len(), key, value),
    }
    while bucket.overflows() {
        depth += 1;
        bucket = split(section, map, bucket, depth).await?;
    }
    bucket.store(section)?;
    Ok(index.is_some())
}

/// Takes the key's value out into `value`, and says whether there was one.
pub async fn remove(section: &mut AsyncSection, map: &Handle, key: &[u8], value: &mut [u8]) -> Result<bool> {
    let Place { mut bucket, index: Some(index), .. } = find(section, map, key, value.len()).await? else {
        return Ok(false);
    };
    value.copy_from_slice(&bucket.entry(index)[key.len()..]);
    let last = bucket.split_off(bucket.len() - 1);
    if index < bucket.len() {
        bucket.entry_mut(index).copy_from_slice(&last);
    }
    bucket.store(section)?;
    Ok(true)
}

/// Reads the whole map, one round trip for each level, and checks that every key is where it belongs.
pub async fn walk(section: &mut AsyncSection, map: &Handle) -> Result<Contents> {
    map.expect(Kind::Map)?;
    section.time_each_step();
    let bucket_bytes = bucket_bytes(map);
    let mut contents = Contents::default();
    let mut tables = vec![*map];
    for depth in 0..MAX_DEPTH {
        let range = |table: &Handle| (table.addr(), (table.count as usize).saturating_mul(bucket_bytes));
        section.prefetch(&tables.iter().map(range).collect::<Vec<_>>()).await?;
        for table in std::mem::take(&mut tables) {
            contents.allocations.push(table.addr());
            for addr in (0..table.count).map(|index| table.unit(index, bucket_bytes)) {
                let bucket = Block::load(section, addr, bucket_bytes, map.entry_bytes()).await?;
                for entry in bucket.entries() {
                    if bucket_of(&table, depth, &entry[..map.key_bytes as usize]) != addr {
                        return Err(damaged(addr, "holds a key that belongs elsewhere"));
                    }
                    contents.entries.extend_from_slice(entry);
                }
                tables.extend((bucket.table != 0).then(|| table_at(map, bucket.table)));
            }
        }
        if tables.is_empty() {
            return Ok(contents);
        }
    }
    Err(damaged(map.addr(), "leads into a cycle"))
}

/// Frees every table. It reads the whole map, so it conflicts with any section that changes it.
pub async fn destroy(section: &mut AsyncSection, map: &Handle) -> Result<()> {
    walk(section, map).await?.free(section).await
}

/// The bucket where a key is, or would go.
struct Place {
    bucket: Block,
    depth: u64,
    index: Option<usize>,
}

async fn find(section: &mut AsyncSection, map: &Handle, key: &[u8], value_bytes: usize) -> Result<Place> {
    map.expect(Kind::Map)?;
    map.expect_sizes(key.len(), value_bytes)?;
    let mut table = *map;
    for depth in 0..MAX_DEPTH {
        let addr = bucket_of(&table, depth, key);
        let bucket = Block::load(section, addr, bucket_bytes(map), map.entry_bytes()).await?;
        if bucket.table == 0 {
            let index = bucket.entries().position(|entry| entry.starts_with(key));
            return Ok(Place { bucket, depth, index });
        }
        table = table_at(map, bucket.table);
    }
    Err(damaged(map.addr(), "leads into a cycle"))
}

/// Spreads an overflowing bucket over a new table at `depth`. Returns the fullest new bucket unstored, since
/// it may overflow in turn.
async fn split(section: &mut AsyncSection, map: &Handle, mut full: Block, depth: u64) -> Result<Block> {
    let bucket_bytes = bucket_bytes(map);
    let table = table_at(map, section.alloc(FANOUT as usize * bucket_bytes, full.addr).await?.0);
    let fresh = |index| Block::fresh(table.unit(index, bucket_bytes), bucket_bytes, map.entry_bytes());
    let mut buckets: Vec<Block> = (0..FANOUT).map(fresh).collect();
    for entry in full.split_off(0).chunks_exact(map.entry_bytes()) {
        let (key, value) = entry.split_at(map.key_bytes as usize);
        let bucket = &mut buckets[index_of(&table, depth, key) as usize];
        bucket.insert(bucket.len(), key, value);
    }
    full.table = table.addr;
    full.store(section)?;
    buckets.sort_by_key(Block::len);
    let fullest = buckets.pop().expect("a table has buckets");
    for bucket in buckets {
        bucket.store(section)?;
    }
    Ok(fullest)
}

fn table_at(map: &Handle, addr: u64) -> Handle {
    let mut table = *map;
    table.addr = addr;
    table.count = FANOUT;
    table
}

fn index_of(table: &Handle, depth: u64, key: &[u8]) -> u64 {
    xxh3_64_with_seed(key, depth) % table.count
}

fn bucket_of(table: &Handle, depth: u64, key: &[u8]) -> Addr {
    table.unit(index_of(table, depth, key), bucket_bytes(table))
}

/// Whole lines, so that neighbouring buckets never conflict.
fn bucket_bytes(map: &Handle) -> usize {
    let bytes = HEADER_BYTES + MIN_BUCKET_ENTRIES * map.entry_bytes();
    bytes.next_multiple_of(holdfast_wire::space::LINE_BYTES).max(MIN_BUCKET_BYTES)
}
