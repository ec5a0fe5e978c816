//! An ordered map that many sections can change at once, as bytes: a B+ tree whose [nodes](node) are small hash tables.
//!
//! Two sections conflict only if they meet in a bucket, or if one scans, splits or merges a leaf that the other uses.

mod change;
mod node;
mod order;
mod scan;
mod search;

pub use order::Order;
pub use scan::{Direction, range, walk};

use self::node::Tree;
use self::order::Key;
use self::search::Part;
use super::contents::Wanted;
use super::handle::{Handle, Kind, invalid};
use crate::{Addr, AsyncSection, Ptr, Result};

/// How many keys share a round trip.
const KEYS_PER_STEP: usize = 4096;

/// An empty map. Its keys and values have these sizes.
pub async fn create(
    section: &mut AsyncSection,
    key_bytes: usize,
    value_bytes: usize,
    order: Order,
) -> Result<Handle> {
    order.check(key_bytes)?;
    let mut map = Handle::new(Kind::OrderedMap, order.0, key_bytes, value_bytes)?.with_serial(section);
    map.addr = section.alloc(Tree::of(&map)?.node_bytes, Addr::NULL).await?.0;
    let tree = Tree::of(&map)?;
    tree.write(section, &tree.root_at(0), Vec::new()).map(|()| map)
}

/// Checks that it is an ordered map, with the order that the caller has in mind.
pub fn expect_order(map: &Handle, order: Order) -> Result<()> {
    if Tree::of(map)?.order != order {
        return Err(invalid(
            "this map's keys are numbers of another type: use the types that it was created with",
        ));
    }
    Ok(())
}

impl Tree {
    fn encode(&self, key: &[u8]) -> Result<Key> {
        if key.len() != self.key_bytes {
            return Err(invalid(format!("this map has keys of {} bytes, not {}", self.key_bytes, key.len())));
        }
        self.order.encode(key)
    }
}

fn prepare(map: &Handle, key: &[u8], value: &[u8]) -> Result<(Tree, Key)> {
    let tree = Tree::of(map)?;
    map.expect_sizes(key.len(), value.len())?;
    Ok((tree, tree.encode(key)?))
}

/// As [`super::map::get`].
pub async fn get(section: &mut AsyncSection, map: &Handle, key: &[u8], value: &mut [u8]) -> Result<bool> {
    let (tree, key) = prepare(map, key, value)?;
    let leaf = tree.locate(section, &key, 0, Part::Buckets).await?;
    let place = tree.place(section, &leaf, &key).await?;
    let Some(entry) = place.entry else { return Ok(false) };
    value.copy_from_slice(&place.bucket.entries[entry][key.len()..]);
    Ok(true)
}

/// As [`super::map::swap`].
pub async fn swap(section: &mut AsyncSection, map: &Handle, key: &[u8], value: &mut [u8]) -> Result<bool> {
    let (tree, key) = prepare(map, key, value)?;
    let leaf = tree.locate(section, &key, 0, Part::Buckets).await?;
    tree.yield_to_split(section, &leaf).await?;
    let place = tree.place(section, &leaf, &key).await?;
    let entry = [&key[..], value].concat();
    let was_there = place.entry.is_some();
    if let Some(old) = place.entry.clone() {
        value.copy_from_slice(&place.bucket.entries[old][key.len()..]);
    }
    if !tree.put(section, &leaf, place, &entry)? {
        // Boxed, so that the rare path does not make every insert's future larger.
        Box::pin(tree.overflow(section, &leaf, entry)).await?;
    }
    Ok(was_there)
}

/// As [`super::map::remove`].
pub async fn remove(section: &mut AsyncSection, map: &Handle, key: &[u8], value: &mut [u8]) -> Result<bool> {
    let (tree, key) = prepare(map, key, value)?;
    let leaf = tree.locate(section, &key, 0, Part::Buckets).await?;
    let Some(entry) = tree.take(section, &leaf, &key).await? else { return Ok(false) };
    value.copy_from_slice(&entry[key.len()..]);
    Ok(true)
}

/// Stores each key's value, and of a key that comes twice the later. It sorts them, and builds whole nodes where they are dense.
pub async fn insert_many(section: &mut AsyncSection, map: &Handle, entries: &[(&[u8], &[u8])]) -> Result<()> {
    let tree = Tree::of(map)?;
    section.time_each_step();
    let mut sorted = Vec::with_capacity(entries.len());
    for &(key, value) in entries.iter().rev() {
        map.expect_sizes(key.len(), value.len())?;
        sorted.push((tree.encode(key)?, value));
    }
    sorted.sort_by(|a, b| a.0.cmp(&b.0));
    sorted.dedup_by(|a, b| a.0 == b.0);
    for step in sorted.chunks(KEYS_PER_STEP) {
        tree.prefetch(section, &Vec::from_iter(step.iter().map(|(key, _)| &key[..]))).await?;
        let entries = step.iter().flat_map(|(key, value)| key.iter().chain(*value)).copied();
        tree.put_all(section, 0, entries.collect()).await?;
    }
    Ok(())
}

/// As [`super::map::get_many`].
pub async fn get_many(
    section: &mut AsyncSection,
    map: &Handle,
    keys: &[&[u8]],
) -> Result<Vec<Option<Vec<u8>>>> {
    let tree = Tree::of(map)?;
    section.time_each_step();
    let mut values = Vec::new();
    for step in keys.chunks(KEYS_PER_STEP) {
        let stored = step.iter().map(|key| tree.encode(key)).collect::<Result<Vec<_>>>()?;
        tree.prefetch(section, &Vec::from_iter(stored.iter().map(|key| &key[..]))).await?;
        for key in step {
            let mut value = vec![0; tree.value_bytes];
            values.push(get(section, map, key, &mut value).await?.then_some(value));
        }
    }
    Ok(values)
}

/// Frees every node. It reads the whole map, so it conflicts with any section that changes it.
pub async fn destroy(section: &mut AsyncSection, map: &Handle) -> Result<()> {
    let contents = scan::gather(section, map, Wanted::Allocations).await?;
    // A load's own blocks need not turn to zeros.
    section.store(Ptr::at(map.addr()), &0_u64)?;
    section.free_all(&contents.allocations).await
}

/// Fails if the map was destroyed.
pub(super) async fn expect_live(section: &mut AsyncSection, map: &Handle) -> Result<()> {
    Tree::of(map)?.expect_live(section).await.map(drop)
}

/// Whether the block at `addr` is one of the map's nodes. It reads no more than a lookup does.
pub async fn has_node(section: &mut AsyncSection, map: &Handle, addr: Addr) -> Result<bool> {
    let tree = Tree::of(map)?;
    if section.inside(addr, tree.node_bytes).is_none() {
        return Ok(false);
    }
    let link = tree.link_to(section, addr).await?;
    let root = tree.expect_live(section).await?;
    match tree.read_header(section, link).await?.filter(|node| node.height <= root.height) {
        Some(node) => Ok(tree.locate(section, &node.first, node.height, Part::Header).await?.link == link),
        None => Ok(false),
    }
}
