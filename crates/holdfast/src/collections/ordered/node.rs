//! An ordered map's nodes, as they are stored: a header, and then buckets of whole lines.
//!
//! A node's entries are not sorted. Each lies in one of two buckets that its key hashes to, so an insert reads the header and
//! those two, and writes one. Leaves and index nodes differ only in their values, which in the index are links.
//!
//! Ascending keys all go to the last leaf, so that one may be *wide*: 4, 16 or 64 times as large as the others.

use std::cmp::Ordering;
use std::ops::Range;

use holdfast_wire::space::LINE_BYTES;
use smallvec::smallvec;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::order::{Key, Order};
use crate::collections::handle::{Handle, Kind, damaged, invalid};
use crate::heap::books::PAGE;
use crate::hints::Link;
use crate::{Addr, AsyncSection, Result, chance};

const LINK_BYTES: usize = size_of::<Link>();
/// Where a header has the tag, the height, the width, and the first and last keys.
const TAG: Range<usize> = 0..8;
const HEIGHT: usize = 8;
const WIDTH: usize = 9;
const KEYS: usize = 16;
/// A node of width w is 4^w times as large. A link has the width in its address's low bits.
pub(super) const MAX_WIDTH: u8 = 3;
/// In a bucket's count: some section has lost a try there.
const FOUGHT_OVER: u8 = 0x80;
const MIN_BUCKET_ENTRIES: usize = 4;
const MIN_BUCKETS: usize = 8;
/// Wider nodes take more inserts at once, and make short scans dearer. See journal/decisions/ordered-map.md.
const MIN_NODE_BYTES: usize = 16 << 10;

/// All that follows from a handle.
#[derive(Clone, Copy)]
pub(super) struct Tree {
    pub root: Link,
    pub order: Order,
    pub key_bytes: usize,
    pub value_bytes: usize,
    pub header_bytes: usize,
    /// Of a node that is not wide. Whole pages, so a node turns to zeros when it is freed.
    pub node_bytes: usize,
}

/// The shape of the nodes of one height and width.
#[derive(Clone, Copy)]
pub(super) struct Level {
    pub entry_bytes: usize,
    pub bucket_bytes: usize,
    pub buckets: usize,
    per_bucket: usize,
    body_bytes: usize,
}

/// A node's header. It changes only when the node is split, merged or freed.
#[derive(Clone, PartialEq, Hash)]
pub(super) struct Node {
    pub link: Link,
    /// A leaf's is 0.
    pub height: u8,
    /// The node has all the keys of its height from `first` to `last`, both included.
    pub first: Key,
    pub last: Key,
}

fn bucket_bytes(entry_bytes: usize) -> usize {
    (1 + MIN_BUCKET_ENTRIES * entry_bytes).next_multiple_of(LINE_BYTES)
}

pub(super) fn addr_of([addr, _]: Link) -> Addr {
    Addr(addr & !u64::from(MAX_WIDTH))
}

pub(super) fn width_of([addr, _]: Link) -> u8 {
    addr as u8 & MAX_WIDTH
}

pub(super) fn new_link(addr: Addr, width: u8) -> Link {
    [addr.0 | u64::from(width), chance::unshared().max(1)]
}

pub(super) fn link_in(entry: &[u8]) -> Link {
    bytemuck::pod_read_unaligned(&entry[entry.len() - LINK_BYTES..])
}

impl Tree {
    pub fn of(map: &Handle) -> Result<Tree> {
        map.expect(Kind::OrderedMap)?;
        let serial = map.serial().ok_or_else(|| invalid("this ordered map's handle was written over"))?;
        let (order, key_bytes, value_bytes) =
            (Order(map.count), map.key_bytes as usize, map.value_bytes as usize);
        order.check(key_bytes)?;
        let header_bytes = (KEYS + 2 * key_bytes).next_multiple_of(LINE_BYTES);
        let least_bytes = header_bytes + MIN_BUCKETS * bucket_bytes(key_bytes + value_bytes.max(LINK_BYTES));
        let node_bytes = least_bytes.max(MIN_NODE_BYTES).next_multiple_of(PAGE as usize);
        Ok(Tree { root: [map.addr, serial], order, key_bytes, value_bytes, header_bytes, node_bytes })
    }

    /// Of the nodes that are not wide.
    pub fn level(&self, height: u8) -> Level {
        self.wide_level(height, 0)
    }

    pub fn wide_level(&self, height: u8, width: u8) -> Level {
        let entry_bytes = self.key_bytes + if height == 0 { self.value_bytes } else { LINK_BYTES };
        let (bucket_bytes, body_bytes) =
            (bucket_bytes(entry_bytes), self.bytes_at(width) - self.header_bytes);
        let (buckets, per_bucket) = (body_bytes / bucket_bytes, (bucket_bytes - 1) / entry_bytes);
        Level { entry_bytes, bucket_bytes, buckets, per_bucket, body_bytes }
    }

    pub fn level_of(&self, node: &Node) -> Level {
        self.wide_level(node.height, width_of(node.link))
    }

    fn bytes_at(&self, width: u8) -> usize {
        self.node_bytes << (2 * width)
    }

    pub fn root_at(&self, height: u8) -> Node {
        Node {
            link: self.root,
            height,
            first: smallvec![0; self.key_bytes],
            last: smallvec![u8::MAX; self.key_bytes],
        }
    }

    pub fn key_of<'a>(&self, entry: &'a [u8]) -> &'a [u8] {
        &entry[..self.key_bytes]
    }

    /// The numbers of the two buckets where a key may lie.
    pub fn choices(&self, level: Level, key: &[u8]) -> [usize; 2] {
        let hash = xxh3_64_with_seed(key, self.root[1]);
        let one = hash as u32 as usize % level.buckets;
        [one, (one + 1 + (hash >> 32) as usize % (level.buckets - 1)) % level.buckets]
    }

    pub fn whole(&self, node: Link) -> (Addr, usize) {
        (addr_of(node), self.bytes_at(width_of(node)))
    }

    pub fn header(&self, node: Link) -> (Addr, usize) {
        (addr_of(node), self.header_bytes)
    }

    pub fn bucket(&self, node: Link, level: Level, index: usize) -> (Addr, usize) {
        (addr_of(node) + (self.header_bytes + index * level.bucket_bytes) as u64, level.bucket_bytes)
    }

    /// None unless these bytes are that node's.
    pub fn parse(&self, link: Link, header: &[u8]) -> Option<Node> {
        let (first, rest) = header[KEYS..].split_at(self.key_bytes);
        let node =
            || Node { link, height: header[HEIGHT], first: first.into(), last: self.key_of(rest).into() };
        let is_leaf_if_wide = header[WIDTH] == 0 || header[HEIGHT] == 0;
        (header[TAG] == link[1].to_le_bytes() && header[WIDTH] == width_of(link) && is_leaf_if_wide)
            .then(node)
    }

    /// The link that would lead to `addr`, if a node lies there.
    pub async fn link_to(&self, section: &mut AsyncSection, addr: Addr) -> Result<Link> {
        let mut header = [0; KEYS];
        section.read(addr, &mut header).await?;
        Ok([addr.0 | u64::from(header[WIDTH] & MAX_WIDTH), bytemuck::pod_read_unaligned(&header[TAG])])
    }

    pub async fn read_header(&self, section: &mut AsyncSection, link: Link) -> Result<Option<Node>> {
        let mut header: smallvec::SmallVec<[u8; LINE_BYTES]> = smallvec![0; self.header_bytes];
        section.read(addr_of(link), &mut header).await?;
        Ok(self.parse(link, &header))
    }

    pub async fn read_bucket(&self, section: &mut AsyncSection, node: &Node, index: usize) -> Result<Bucket> {
        let level = self.level_of(node);
        let (addr, len) = self.bucket(node.link, level, index);
        let mut stored = vec![0; len];
        section.read(addr, &mut stored).await?;
        let entries = level.entries_in(&stored).ok_or_else(|| overfull(node))?.to_vec();
        Ok(Bucket { addr, level, entries, is_fought_over: stored[0] & FOUGHT_OVER != 0, stored })
    }

    /// All its buckets. Any change to the node then conflicts with the try.
    pub async fn read_body(&self, section: &mut AsyncSection, node: &Node) -> Result<Vec<u8>> {
        let mut body = vec![0; self.level_of(node).body_bytes];
        section.read(addr_of(node.link) + self.header_bytes as u64, &mut body).await?;
        Ok(body)
    }

    /// All its entries, in order.
    pub async fn read_entries(&self, section: &mut AsyncSection, node: &Node) -> Result<Vec<u8>> {
        self.sorted(node, &self.read_body(section, node).await?)
    }

    /// In no order, and with their links disguised.
    pub fn entries_in<'a>(&self, node: &Node, body: &'a [u8]) -> Result<Vec<&'a [u8]>> {
        let level = self.level_of(node);
        let mut entries = Vec::with_capacity(level.capacity());
        for bucket in body.chunks_exact(level.bucket_bytes) {
            entries.extend(
                level.entries_in(bucket).ok_or_else(|| overfull(node))?.chunks_exact(level.entry_bytes),
            );
        }
        Ok(entries)
    }

    pub fn sorted(&self, node: &Node, body: &[u8]) -> Result<Vec<u8>> {
        let mut entries = self.entries_in(node, body)?;
        entries.sort_unstable_by(|one, other| compare(one, other));
        let mut entries = entries.concat();
        entries.chunks_exact_mut(self.level_of(node).entry_bytes).for_each(|entry| node.disguise(entry));
        Ok(entries)
    }

    /// The width for the leaf that takes over from this last one, by the share of its buckets that were fought over.
    pub fn next_width(&self, leaf: &Node, body: &[u8]) -> u8 {
        let (level, width) = (self.level_of(leaf), width_of(leaf.link));
        let fought_over = body.chunks_exact(level.bucket_bytes).filter(|it| it[0] & FOUGHT_OVER != 0).count();
        match fought_over * 16 / level.buckets {
            0 => width.saturating_sub(1),
            1..8 => width,
            _ => MAX_WIDTH.min(width + 1),
        }
    }

    /// A node's buckets with as many of these entries as fit, from the first on, and their number.
    pub fn pack(&self, level: Level, entries: &[u8]) -> (Vec<u8>, usize) {
        let mut body = vec![0; level.body_bytes];
        for (packed, entry) in entries.chunks_exact(level.entry_bytes).enumerate() {
            let [one, other] =
                self.choices(level, self.key_of(entry)).map(|index| index * level.bucket_bytes);
            let start = if body[other] < body[one] { other } else { one };
            let count = usize::from(body[start]);
            if count == level.per_bucket {
                return (body, packed);
            }
            body[start] += 1;
            body[start + 1 + count * level.entry_bytes..][..level.entry_bytes].copy_from_slice(entry);
        }
        (body, entries.len() / level.entry_bytes)
    }

    /// Replaces the whole node. `body` is from [`Tree::pack`].
    pub fn write(&self, section: &mut AsyncSection, node: &Node, mut body: Vec<u8>) -> Result<()> {
        let level = self.level_of(node);
        for bucket in body.chunks_exact_mut(level.bucket_bytes) {
            let count = usize::from(bucket[0]);
            bucket[1..]
                .chunks_exact_mut(level.entry_bytes)
                .take(count)
                .for_each(|entry| node.disguise(entry));
        }
        let mut stored = vec![0; self.header_bytes];
        stored[TAG].copy_from_slice(&node.link[1].to_le_bytes());
        stored[HEIGHT] = node.height;
        stored[WIDTH] = width_of(node.link);
        stored[KEYS..][..2 * self.key_bytes].copy_from_slice(&[&node.first[..], &node.last].concat());
        stored.append(&mut body);
        section.write(addr_of(node.link), &stored)
    }

    /// Frees the node if it is wide. Returns the room that it leaves for others.
    pub async fn vacate(&self, section: &mut AsyncSection, node: Link) -> Result<Range<u64>> {
        if width_of(node) == 0 {
            return Ok(0..0);
        }
        let (addr, len) = self.whole(node);
        // A load's own blocks need not turn to zeros.
        section.write(addr, &[0; TAG.end])?;
        section.free(addr).await?;
        Ok(if section.is_plain() { addr.0..addr.0 + len as u64 } else { 0..0 })
    }

    /// Finding a place takes round trips, while others wait for the split. So it takes one from `room` if it can.
    pub async fn allocate(
        &self,
        section: &mut AsyncSection,
        width: u8,
        room: &mut Range<u64>,
    ) -> Result<Link> {
        let (len, next) = (self.bytes_at(width), Addr(room.start));
        let addr = if width == 0 && !room.is_empty() {
            room.start += len as u64;
            section.alloc_at(next, len).await.map(|()| next)?
        } else {
            // The block may land in it.
            *room = 0..0;
            section.alloc(len, Addr::NULL).await?
        };
        Ok(new_link(addr, width))
    }
}

impl Level {
    /// If every bucket were full. The first overflows at about four fifths of it.
    pub fn capacity(self) -> usize {
        self.buckets * self.per_bucket
    }

    fn entries_in(self, bucket: &[u8]) -> Option<&[u8]> {
        bucket[1..].get(..usize::from(bucket[0] & !FOUGHT_OVER) * self.entry_bytes)
    }
}

impl Node {
    pub fn covers(&self, key: &[u8]) -> bool {
        (&self.first[..]..=&self.last[..]).contains(&key)
    }

    /// Its parent's entry for it.
    pub fn entry(&self) -> Vec<u8> {
        [&self.first[..], bytemuck::bytes_of(&self.link)].concat()
    }

    /// Mixes an index node's tag into a link's, or takes it out again. A glance may see this node's header and then its
    /// successor's buckets, whose links would otherwise lead into another map, or into a load that has not committed.
    pub fn disguise(&self, entry: &mut [u8]) {
        if self.height > 0 {
            let tag = entry.last_chunk_mut().expect("an index entry ends in a tag");
            *tag = (u64::from_le_bytes(*tag) ^ self.link[1]).to_le_bytes();
        }
    }
}

/// As byte strings. Their first eight bytes mostly decide, and need no call of `memcmp`.
pub(super) fn compare(one: &[u8], other: &[u8]) -> Ordering {
    let start = |bytes: &[u8]| bytes.first_chunk().copied().map(u64::from_be_bytes);
    match start(one).zip(start(other)) {
        Some((one, other)) if one != other => one.cmp(&other),
        _ => one.cmp(other),
    }
}

fn overfull(node: &Node) -> crate::Error {
    damaged(addr_of(node.link), "counts more entries than fit")
}

/// A private copy of a bucket, whose links are still [disguised](Node::disguise).
pub(super) struct Bucket {
    addr: Addr,
    level: Level,
    pub entries: Vec<u8>,
    pub is_fought_over: bool,
    stored: Vec<u8>,
}

impl Bucket {
    /// Where this key's entry lies in `entries`.
    pub fn find(&self, key: &[u8]) -> Option<Range<usize>> {
        let bytes = self.level.entry_bytes;
        let index = self.entries.chunks_exact(bytes).position(|entry| entry.starts_with(key))?;
        Some(index * bytes..(index + 1) * bytes)
    }

    /// Whether an earlier try of this section lost there.
    pub fn has_beaten(&self, section: &AsyncSection) -> bool {
        let bytes = self.level.bucket_bytes;
        section.tries() > 1
            && section.inside(self.addr, bytes).is_some_and(|at| section.attempt.has_lost_in(at, bytes))
    }

    pub fn is_full(&self) -> bool {
        self.entries.len() == self.level.per_bucket * self.level.entry_bytes
    }

    pub fn store(&self, section: &mut AsyncSection) -> Result<()> {
        let count = (self.entries.len() / self.level.entry_bytes) as u8;
        let bytes =
            [&[count | if self.is_fought_over { FOUGHT_OVER } else { 0 }], &self.entries[..]].concat();
        section.write_changes(self.addr, &self.stored[..bytes.len()], &bytes)
    }
}
