//! A hash map that grows one bucket at a time, as bytes.
//!
//! A key hashes to one bucket of the first table, and keys and values lie in the bucket itself. A bucket
//! that overflows hands its entries to a table of its own, where they are hashed afresh. So nothing is ever
//! resized, no word counts the entries, and two sections conflict only if they meet in a bucket. A map
//! within its expected size answers in one round trip, and takes one more for each eightfold beyond.
//!
//! Those further tables have a random salt, so that nobody can choose keys that keep meeting. One that is emptied is freed.
//! All that are ever made behind one first bucket have its salt, so keys keep their order, on which a cursor depends.

use std::hash::Hasher;

use rand::Rng;
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::block::{Block, HEADER_BYTES};
use super::contents::{Contents, WALK_STEP_BYTES, Wanted, append};
use super::handle::{Handle, Kind, STORED_STRING_BYTES, STRING_KEYS, damaged};
use super::key;
use crate::{Addr, AsyncSection, Result, chance};

/// The buckets of every table but the first.
pub(super) const FANOUT: u64 = 8;
pub(super) const MIN_BUCKET_ENTRIES: usize = 8;
const MIN_BUCKET_BYTES: usize = 256;
const MIN_FIRST_BUCKETS: u64 = 16;
/// Of each level's buckets, [`insert_many`] fetches this much ahead.
const MAX_PREFETCH_BYTES: usize = 4 << 20;
/// No space has room for a map this deep, so a deeper one is a cycle.
pub(super) const MAX_DEPTH: u64 = 32;

/// An empty map that is quickest up to `expected` entries, and holds any number. `key_bytes` may be [`STRING_KEYS`].
pub async fn create(
    section: &mut AsyncSection,
    key_bytes: usize,
    value_bytes: usize,
    expected: u64,
) -> Result<Handle> {
    let mut map = match key_bytes {
        STRING_KEYS => Handle::new(Kind::StringMap, MIN_FIRST_BUCKETS, STORED_STRING_BYTES, value_bytes)?,
        _ => Handle::new(Kind::Map, MIN_FIRST_BUCKETS, key_bytes, value_bytes)?,
    };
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
        value.copy_from_slice(&place.bucket.entry(index)[map.key_bytes as usize..]);
    }
    Ok(place.index.is_some())
}

/// Stores `value`. If the key was there, says so and leaves the old value in `value`. A body that runs again would store
/// that, so give this a copy of what the program passed.
pub async fn swap(section: &mut AsyncSection, map: &Handle, key: &[u8], value: &mut [u8]) -> Result<bool> {
    let Place { mut bucket, mut table, index, .. } = find(section, map, key, value.len()).await?;
    match index {
        Some(index) => bucket.entry_mut(index)[map.key_bytes as usize..].swap_with_slice(value),
        None => {
            let stored = key::store(section, map, key, bucket.addr).await?;
            bucket.insert(bucket.len(), &stored, value);
        }
    }
    while bucket.overflows() {
        (table, bucket) = split(section, map, &table, bucket).await?;
    }
    bucket.store(section)?;
    Ok(index.is_some())
}

/// Stores each key's value, in order. All their buckets are fetched together, one level after another.
pub async fn insert_many(section: &mut AsyncSection, map: &Handle, entries: &[(&[u8], &[u8])]) -> Result<()> {
    map.expect(Kind::Map)?;
    section.time_each_step();
    let mut copy = Vec::new();
    for entries in entries.chunks(MAX_PREFETCH_BYTES / bucket_bytes(map)) {
        prefetch_buckets(section, map, &Vec::from_iter(entries.iter().map(|&(key, _)| key))).await?;
        for &(key, value) in entries {
            value.clone_into(&mut copy);
            swap(section, map, key, &mut copy).await?;
        }
    }
    Ok(())
}

/// Each key's value, if it has one. The buckets are fetched as for [`insert_many`].
pub async fn get_many(
    section: &mut AsyncSection,
    map: &Handle,
    keys: &[&[u8]],
) -> Result<Vec<Option<Vec<u8>>>> {
    map.expect(Kind::Map)?;
    section.time_each_step();
    let mut values = Vec::new();
    for keys in keys.chunks(MAX_PREFETCH_BYTES / bucket_bytes(map)) {
        prefetch_buckets(section, map, keys).await?;
        for key in keys {
            let mut value = vec![0; map.value_bytes as usize];
            values.push(get(section, map, key, &mut value).await?.then_some(value));
        }
    }
    Ok(values)
}

async fn prefetch_buckets(section: &mut AsyncSection, map: &Handle, keys: &[&[u8]]) -> Result<()> {
    if section.is_private(section.books().offset_of(Addr(map.addr))) {
        return Ok(());
    }
    let mut searches = Vec::new();
    for key in keys {
        searches.push((Table::first(map), key::identity(map, key, map.value_bytes as usize)?));
    }
    for _ in 0..MAX_DEPTH {
        let mut buckets =
            Vec::from_iter(searches.iter().map(|(table, key)| (table.bucket_of(key), bucket_bytes(map))));
        buckets.sort_unstable();
        buckets.dedup();
        map.prefetch(section, &buckets).await?;
        for (table, key) in std::mem::take(&mut searches) {
            let bucket = table.load(section, table.bucket_of(&key)).await?;
            searches.extend((bucket.table != 0).then(|| (table.behind(&bucket), key)));
        }
        if searches.is_empty() {
            break;
        }
    }
    Ok(())
}

/// Takes the key's value out into `value`, and says whether there was one.
pub async fn remove(section: &mut AsyncSection, map: &Handle, key: &[u8], value: &mut [u8]) -> Result<bool> {
    let Place { mut bucket, index: Some(index), above, .. } = find(section, map, key, value.len()).await?
    else {
        return Ok(false);
    };
    value.copy_from_slice(&bucket.entry(index)[map.key_bytes as usize..]);
    if let Some((block, _)) = key::block_of(map, bucket.entry(index)) {
        section.free(block).await?;
    }
    let last = bucket.split_off(bucket.len() - 1);
    if index < bucket.len() {
        bucket.entry_mut(index).copy_from_slice(&last);
    }
    let is_emptied = bucket.is_empty();
    bucket.store(section)?;
    if is_emptied && map.shrinks() && !above.is_empty() {
        // Boxed, so that the rare path does not make every removal's future larger.
        Box::pin(free_empty_tables(section, map, &above)).await?;
    }
    Ok(true)
}

/// Frees the tables behind these buckets, from the last, as far as they are empty.
async fn free_empty_tables(section: &mut AsyncSection, map: &Handle, above: &[Addr]) -> Result<()> {
    let bytes = bucket_bytes(map);
    for (depth, &addr) in above.iter().enumerate().rev() {
        let mut parent = load_bucket(section, map, addr, depth as u64).await?;
        // Only the buckets that are then read can conflict.
        section.prefetch(&[(Addr(parent.table), FANOUT as usize * bytes)]).await?;
        for start in (parent.table..).step_by(bytes).take(FANOUT as usize) {
            let bucket = Block::load(section, Addr(start), bytes, map.entry_bytes()).await?;
            if !bucket.is_empty() || bucket.table != 0 {
                return Ok(());
            }
        }
        section.free(Addr(parent.table)).await?;
        parent.table = 0;
        parent.store(section)?;
    }
    Ok(())
}

/// Reads the whole map, a level at a time, and checks that every key is where it belongs.
pub async fn walk(section: &mut AsyncSection, map: &Handle) -> Result<Contents> {
    gather(section, map, Wanted::All).await
}

async fn gather(section: &mut AsyncSection, map: &Handle, wanted: Wanted) -> Result<Contents> {
    map.expect(Kind::Map)?;
    section.time_each_step();
    let mut contents = Contents::default();
    let mut tables = vec![Table::first(map)];
    for _ in 0..MAX_DEPTH {
        for step in
            std::mem::take(&mut tables).chunks(WALK_STEP_BYTES / (FANOUT as usize * bucket_bytes(map)))
        {
            section.prefetch(&step.iter().map(Table::range).collect::<Vec<_>>()).await?;
            for table in step {
                contents.add_allocation(section, table.buckets.addr())?;
                for index in 0..table.buckets.count {
                    let bucket = table.load_checked(section, index).await?;
                    for entry in bucket.entries() {
                        contents.add_entries(section, wanted, entry)?;
                        if let Some((block, _)) = key::block_of(map, entry) {
                            contents.add_allocation(section, block)?;
                        }
                    }
                    if bucket.table != 0 {
                        append(section, &mut tables, &[table.behind(&bucket)])?;
                    }
                }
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
    let contents = gather(section, map, Wanted::Allocations).await?;
    section.free_all(&contents.allocations).await
}

/// Fails if the map was destroyed.
pub(super) async fn expect_live(section: &mut AsyncSection, map: &Handle) -> Result<()> {
    map.expect(Kind::Map)?;
    load_bucket(section, map, map.addr(), 0).await.map(drop)
}

/// At depth 0, `map` must be the map's own handle.
async fn load_bucket(section: &mut AsyncSection, map: &Handle, addr: Addr, depth: u64) -> Result<Block> {
    if depth > 0 {
        return Block::load(section, addr, bucket_bytes(map), map.entry_bytes()).await;
    }
    let mut stored = vec![0; bucket_bytes(map)];
    if map.leans_on_heap() {
        // Boxed, so that the rare path does not make every operation's future larger.
        Box::pin(map.prefetch(section, &[(addr, stored.len())])).await?;
    }
    section.read(addr, &mut stored).await?;
    map.expect_own(section, &stored, stored.len()).await?;
    Block::first(map, addr, stored, map.entry_bytes())
}

/// The bucket where a key is, or would go.
struct Place {
    bucket: Block,
    table: Table,
    index: Option<usize>,
    /// The buckets on the way to it.
    above: SmallVec<[Addr; 4]>,
}

async fn find(section: &mut AsyncSection, map: &Handle, key: &[u8], value_bytes: usize) -> Result<Place> {
    map.expect(Kind::Map)?;
    let identity = key::identity(map, key, value_bytes)?;
    let mut table = Table::first(map);
    let mut above = SmallVec::new();
    for _ in 0..MAX_DEPTH {
        let bucket = table.load(section, table.bucket_of(&identity)).await?;
        if bucket.table == 0 {
            let index = bucket.entries().position(|entry| entry.starts_with(&identity));
            return Ok(Place { bucket, table, index, above });
        }
        above.push(bucket.addr);
        table = table.behind(&bucket);
    }
    Err(damaged(map.addr(), "leads into a cycle"))
}

/// Spreads an overflowing bucket of `above` over a new table. Returns that, and its fullest bucket unstored, since
/// it may overflow in turn.
async fn split(
    section: &mut AsyncSection,
    map: &Handle,
    above: &Table,
    mut full: Block,
) -> Result<(Table, Block)> {
    let bucket_bytes = bucket_bytes(map);
    full.table = section.alloc(FANOUT as usize * bucket_bytes, full.addr).await?.0;
    if full.height == 0 {
        full.height = chance::rng().random_range(1..=u32::MAX);
    }
    let table = above.behind(&full);
    let fresh =
        |index| Block::fresh(table.buckets.unit(index, bucket_bytes), bucket_bytes, map.entry_bytes());
    let mut buckets: Vec<Block> = (0..FANOUT).map(fresh).collect();
    for entry in full.split_off(0).chunks_exact(map.entry_bytes()) {
        let (key, value) = entry.split_at(map.key_bytes as usize);
        let bucket = &mut buckets[table.index_of(key::identity_in(map, entry)) as usize];
        bucket.insert(bucket.len(), key, value);
    }
    full.store(section)?;
    buckets.sort_by_key(Block::len);
    let fullest = buckets.pop().expect("a table has buckets");
    for bucket in buckets {
        bucket.store(section)?;
    }
    Ok((table, fullest))
}

#[derive(Clone, Copy)]
pub(super) struct Table {
    pub buckets: Handle,
    /// The first table has none. Keys that all meet there only make the map as deep as if that table had one bucket.
    salt: Option<u32>,
    /// The seed of a table without a salt.
    pub depth: u64,
}

impl Table {
    pub(super) fn first(map: &Handle) -> Table {
        Table { buckets: *map, salt: None, depth: 0 }
    }

    /// The one that took this bucket's entries.
    pub(super) fn behind(&self, bucket: &Block) -> Table {
        let mut buckets = self.buckets;
        buckets.addr = bucket.table;
        buckets.count = FANOUT;
        let salt = self.salt.filter(|_| buckets.shrinks()).unwrap_or(bucket.height);
        Table { buckets, salt: buckets.is_salted().then_some(salt), depth: self.depth + 1 }
    }

    /// Whether [`Table::behind`] orders keys as any table will that this bucket gets later. It has none now.
    pub(super) fn knows_order_behind(&self, bucket: &Block) -> bool {
        !self.buckets.is_salted() || self.buckets.shrinks() && self.salt.unwrap_or(bucket.height) != 0
    }

    pub(super) fn range(&self) -> (Addr, usize) {
        (self.buckets.addr(), (self.buckets.count as usize).saturating_mul(bucket_bytes(&self.buckets)))
    }

    async fn load(&self, section: &mut AsyncSection, bucket: Addr) -> Result<Block> {
        load_bucket(section, &self.buckets, bucket, self.depth).await
    }

    /// Reads a bucket, and checks that its keys belong there.
    pub(super) async fn load_checked(&self, section: &mut AsyncSection, index: u64) -> Result<Block> {
        let map = &self.buckets;
        let addr = map.unit(index, bucket_bytes(map));
        let bucket = self.load(section, addr).await?;
        if bucket.entries().any(|entry| self.index_of(key::identity_in(map, entry)) != index) {
            return Err(damaged(addr, "holds a key that belongs elsewhere"));
        }
        Ok(bucket)
    }

    pub(super) fn index_of(&self, key: &[u8]) -> u64 {
        // XXH3 is not made to withstand chosen keys, even with a seed.
        #[allow(deprecated, reason = "its successor has no key, and may change its algorithm")]
        let salted = |salt: u32| {
            let which = if self.buckets.shrinks() { self.depth } else { self.buckets.addr };
            let mut hash = std::hash::SipHasher::new_with_keys(salt.into(), which);
            hash.write(key);
            hash.finish()
        };
        self.salt.map_or_else(|| xxh3_64_with_seed(key, self.depth), salted) % self.buckets.count
    }

    fn bucket_of(&self, key: &[u8]) -> Addr {
        self.buckets.unit(self.index_of(key), bucket_bytes(&self.buckets))
    }
}

/// Whole lines, so that neighbouring buckets never conflict.
pub(super) fn bucket_bytes(map: &Handle) -> usize {
    let bytes = HEADER_BYTES + MIN_BUCKET_ENTRIES * map.entry_bytes();
    bytes.next_multiple_of(holdfast_wire::space::LINE_BYTES).max(MIN_BUCKET_BYTES)
}
