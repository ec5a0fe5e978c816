//! Changing a node's entries, and splitting and merging nodes.
//!
//! All reshaping is one step, [`Tree::deal`]: it deals sorted entries out over as many nodes as they need. That splits a full
//! node, loads in bulk, and merges or evens out two neighbours. The parent then gains or loses entries as any node does.

use std::hash::BuildHasher;
use std::ops::Range;

use rustc_hash::FxBuildHasher;

use super::node::{Bucket, Level, Node, Tree, addr_of, link_in, new_link, width_of};
use super::order::{Key, after, before};
use super::search::Part;
use crate::collections::handle::damaged;
use crate::hints::TIME_TO_SPLIT;
use crate::{Addr, AsyncSection, Error, Result};

/// A rebuilt node has room for a few more entries in every bucket.
fn full_share(level: Level) -> usize {
    level.capacity() * 2 / 3
}

fn is_sparse(level: Level, entries: &[u8]) -> bool {
    entries.len() / level.entry_bytes <= level.capacity() / 8
}

/// How a rebuild deals the entries out.
#[derive(Clone, Copy, PartialEq)]
enum Shares {
    Even,
    /// The last node gets what is left, since ascending keys will all go there. It has this width.
    Full(u8),
}

/// Where a key is in a node, or else where it would go.
pub(super) struct Place {
    pub bucket: Bucket,
    pub entry: Option<Range<usize>>,
}

impl Tree {
    pub async fn place(&self, section: &mut AsyncSection, node: &Node, key: &[u8]) -> Result<Place> {
        let [one, other] = self.choices(self.level_of(node), key);
        let one = self.read_bucket(section, node, one).await?;
        if let entry @ Some(_) = one.find(key) {
            return Ok(Place { bucket: one, entry });
        }
        let other = self.read_bucket(section, node, other).await?;
        let entry = other.find(key);
        let is_better = entry.is_some() || other.entries.len() < one.entries.len();
        let has_lost = one.has_beaten(section) || other.has_beaten(section);
        let mut bucket = if is_better { other } else { one };
        bucket.is_fought_over |= has_lost;
        Ok(Place { bucket, entry })
    }

    /// Stores the entry, unless it is new and both its buckets are full.
    pub fn put(
        &self,
        section: &mut AsyncSection,
        node: &Node,
        mut place: Place,
        entry: &[u8],
    ) -> Result<bool> {
        let end = place.bucket.entries.len();
        let range = match place.entry {
            None if place.bucket.is_full() => return Ok(false),
            range => range.unwrap_or(end..end),
        };
        let start = range.start;
        place.bucket.entries.splice(range, entry.iter().copied());
        node.disguise(&mut place.bucket.entries[start..][..entry.len()]);
        place.bucket.store(section).map(|()| true)
    }

    /// Stores an entry for which the leaf has no room.
    pub async fn overflow(&self, section: &mut AsyncSection, leaf: &Node, entry: Vec<u8>) -> Result<()> {
        if section.is_plain_and_unchanged() {
            let splitter = section.splitter.get_or_insert_default().clone();
            section.space().0.hints.begin_split(FxBuildHasher.hash_one(leaf), &splitter);
            self.yield_to_split(section, leaf).await?;
        }
        self.put_all(section, 0, entry).await
    }

    /// If another section of this process is splitting the leaf, one that has nothing to lose sleeps until that is done, and then begins afresh.
    ///
    /// A split reads the whole leaf, so any insert would beat it. And only one split can commit: each that lost would claim the whole leaf
    /// for its next try, and they would pass one by one.
    pub async fn yield_to_split(&self, section: &mut AsyncSection, leaf: &Node) -> Result<()> {
        let hints = &section.space().0.hints;
        if section.is_plain_and_unchanged()
            && hints.is_split_by_another(FxBuildHasher.hash_one(leaf), section.splitter.as_ref())
        {
            // The splitter may be in line behind this try.
            section.attempt.stand_aside();
            // Boxed, so that the rare path does not make every insert's future larger.
            if Box::pin(section.wait_for_change(TIME_TO_SPLIT)).await? {
                return Err(Error::Conflict(None));
            }
        }
        Ok(())
    }

    /// Stores entries that are sorted and distinct.
    pub async fn put_all(
        &self,
        section: &mut AsyncSection,
        mut height: u8,
        mut entries: Vec<u8>,
    ) -> Result<()> {
        while !entries.is_empty() {
            let entry_bytes = self.level(height).entry_bytes;
            let (mut rest, mut links) = (&entries[..], Vec::new());
            while !rest.is_empty() {
                let node = self.locate(section, self.key_of(rest), height, Part::Buckets).await?;
                let (its, later) =
                    rest.split_at(self.count_up_to(rest, entry_bytes, &node.last) * entry_bytes);
                links.extend(self.put_in(section, node, its).await?);
                rest = later;
            }
            (entries, height) = (links, height.wrapping_add(1));
        }
        Ok(())
    }

    /// Returns the entries that the parent must gain.
    async fn put_in(&self, section: &mut AsyncSection, node: Node, mut new: &[u8]) -> Result<Vec<u8>> {
        let level = self.level_of(&node);
        // More would touch most of the buckets anyway.
        if new.len() / level.entry_bytes <= level.buckets / 2 {
            while let Some((entry, rest)) = new.split_at_checked(level.entry_bytes) {
                let place = self.place(section, &node, self.key_of(entry)).await?;
                if !self.put(section, &node, place, entry)? {
                    break;
                }
                new = rest;
            }
        }
        if new.is_empty() {
            return Ok(Vec::new());
        }
        let body = self.read_body(section, &node).await?;
        let shares = match after(&node.last) {
            Some(_) => Shares::Even,
            None if node.height == 0 => Shares::Full(self.next_width(&node, &body)),
            None => Shares::Full(0),
        };
        let old = self.sorted(&node, &body)?;
        self.rebuild(section, node, self.merged(level, &old, new), shares).await
    }

    /// Of two entries with one key, the new one stays.
    fn merged(&self, level: Level, old: &[u8], mut new: &[u8]) -> Vec<u8> {
        let mut all = Vec::with_capacity(old.len() + new.len());
        for entry in old.chunks_exact(level.entry_bytes) {
            let key = self.key_of(entry);
            let (earlier, later) =
                new.split_at(self.count_up_to(new, level.entry_bytes, key) * level.entry_bytes);
            all.extend_from_slice(earlier);
            if earlier.rchunks_exact(level.entry_bytes).next().is_none_or(|last| self.key_of(last) != key) {
                all.extend_from_slice(entry);
            }
            new = later;
        }
        all.extend_from_slice(new);
        all
    }

    /// Gives these entries to the node, and to new ones after it. Returns the entries that the parent must gain for those.
    /// The root keeps its address, so it hands all to new nodes, and rises above them. A wide leaf hands all on too, and is freed.
    async fn rebuild(
        &self,
        section: &mut AsyncSection,
        mut node: Node,
        mut entries: Vec<u8>,
        shares: Shares,
    ) -> Result<Vec<u8>> {
        let mut room = self.vacate(section, node.link).await?;
        loop {
            let mut links = Vec::new();
            for (mut part, body) in self.deal(&node, &entries, shares)? {
                if addr_of(part.link).is_null() {
                    part.link = self.allocate(section, width_of(part.link), &mut room).await?;
                    links.extend(part.entry());
                }
                self.write(section, &part, body)?;
            }
            if node.link != self.root || links.is_empty() {
                return Ok(links);
            }
            (node, entries) = (self.root_at(node.height.wrapping_add(1)), links);
        }
    }

    /// The nodes that would hold these entries in this one's place, with their bodies. A new one's link has only its width so far.
    fn deal(&self, node: &Node, entries: &[u8], shares: Shares) -> Result<Vec<(Node, Vec<u8>)>> {
        let level = self.level(node.height);
        let last_width = if let (Shares::Full(width), 0) = (shares, node.height) { width } else { 0 };
        // Keys that are on their way lie a little below the highest, and must find the wide leaf too.
        let kept = if last_width == 0 { 0 } else { self.wide_level(0, last_width).capacity() / 8 };
        let (mut rest, mut parts, mut first) = (entries, Vec::new(), node.first.clone());
        loop {
            let count = rest.len() / level.entry_bytes;
            let is_wide = kept > 0 && count <= kept + full_share(level) / 2 && first != node.first;
            let width = if is_wide { last_width } else { 0 };
            let share = match shares {
                Shares::Even => count.div_ceil(count.div_ceil(full_share(level)).max(1)),
                Shares::Full(_) if is_wide => count,
                Shares::Full(_) => count.min(full_share(level)),
            };
            let (body, packed) =
                self.pack(self.wide_level(node.height, width), &rest[..share * level.entry_bytes]);
            rest = &rest[packed * level.entry_bytes..];
            let next = rest.get(..self.key_bytes).map(Key::from_slice);
            let last =
                next.as_deref().map_or(Some(node.last.clone()), before).ok_or_else(|| unsorted(node))?;
            let may_stay = width_of(node.link) == 0 && (node.link != self.root || next.is_none());
            let link = if may_stay && first == node.first { node.link } else { [width.into(), 0] };
            parts.push((Node { link, height: node.height, first, last }, body));
            let Some(next) = next else { return Ok(parts) };
            first = next;
        }
    }

    /// Takes the key's entry out of the node, and returns it.
    pub async fn take(&self, section: &mut AsyncSection, node: &Node, key: &[u8]) -> Result<Option<Vec<u8>>> {
        let Place { mut bucket, entry: Some(entry) } = self.place(section, node, key).await? else {
            return Ok(None);
        };
        let taken = bucket.entries.drain(entry).collect();
        bucket.store(section)?;
        // Nothing counts a leaf's entries. Both buckets are seldom empty unless it is sparse, and always if it is empty.
        if node.height == 0 && node.link != self.root && bucket.entries.is_empty() {
            for index in self.choices(self.level_of(node), key) {
                if !self.read_bucket(section, node, index).await?.entries.is_empty() {
                    return Ok(Some(taken));
                }
            }
            if section.shortages.may_reshape() {
                Box::pin(self.shrink(section, key, 0)).await?;
            }
        }
        Ok(Some(taken))
    }

    /// If the key's node at this height is sparse, merges it with a neighbour or evens the two out. Its parent may follow.
    async fn shrink(&self, section: &mut AsyncSection, key: &[u8], height: u8) -> Result<()> {
        /// Later removals merge the rest of a longer row.
        const MAX_MERGES: usize = 256;
        // A neighbour that is empty was left so for want of room, and so may the next have been.
        for _ in 0..MAX_MERGES {
            if !self.shrink_once(section, key, height).await? {
                break;
            }
        }
        Ok(())
    }

    /// Returns whether it has merged two empty nodes.
    async fn shrink_once(&self, section: &mut AsyncSection, key: &[u8], height: u8) -> Result<bool> {
        let node = self.locate(section, key, height, Part::Whole).await?;
        let entries = self.read_entries(section, &node).await?;
        if node.link == self.root {
            return self.lower_root(section, node, entries).await.map(|()| false);
        }
        // Reading a wide leaf is too dear to repeat, so that one is dealt out.
        if width_of(node.link) == 0 && !is_sparse(self.level(height), &entries) {
            return Ok(false);
        }
        let above = height.wrapping_add(1);
        let mut parent = self.locate(section, key, above, Part::Header).await?;
        if (&parent.first, &parent.last) == (&node.first, &node.last) {
            // An only child. Its parent is sparse too, and gets it some siblings.
            Box::pin(self.shrink(section, key, above)).await?;
            parent = self.locate(section, key, above, Part::Header).await?;
        }
        let (left, right) = if let Some(key) = before(&node.first).filter(|key| parent.covers(key)) {
            (self.locate(section, &key, height, Part::Whole).await?, node)
        } else if let Some(key) = after(&node.last).filter(|key| parent.covers(key)) {
            (node, self.locate(section, &key, height, Part::Whole).await?)
        } else {
            return Ok(false);
        };
        let mut entries = self.read_entries(section, &left).await?;
        entries.extend(self.read_entries(section, &right).await?);
        let (both, is_empty) = (Node { last: right.last.clone(), ..left }, entries.is_empty());
        let parts = self.deal(&both, &entries, Shares::Even)?;
        let [(_, body)] = &parts[..] else {
            return self.even_out(section, parent, &right, parts).await.map(|()| false);
        };
        Box::pin(self.take(section, &parent, &right.first)).await?.ok_or_else(|| unsorted(&parent))?;
        section.free(addr_of(right.link)).await?;
        self.write(section, &both, body.clone())?;
        Box::pin(self.shrink(section, key, above)).await?;
        Ok(is_empty)
    }

    /// Puts `parts` in the place of `right` and its left neighbour.
    ///
    /// A removal must work in a full space. So all new nodes, those of the index too, lie in the memory that `right` has now. If they
    /// do not fit there, nothing changes, and a later removal finds fewer entries. A load cannot reuse memory, and allocates instead.
    async fn even_out(
        &self,
        section: &mut AsyncSection,
        mut parent: Node,
        right: &Node,
        mut parts: Vec<(Node, Vec<u8>)>,
    ) -> Result<()> {
        let (start, len) = self.whole(right.link);
        let mut room = (start.0..start.0 + len as u64).step_by(self.node_bytes).map(Addr);
        let (mut planned, mut taken) = (Vec::new(), Vec::new());
        let mut siblings = self.read_entries(section, &parent).await?;
        let gone = right.entry();
        let nth = siblings.chunks_exact(gone.len()).position(|entry| entry == gone);
        let nth = nth.ok_or_else(|| unsorted(&parent))?;
        siblings.drain(nth * gone.len()..(nth + 1) * gone.len());
        loop {
            let mut links = Vec::new();
            for (part, _) in parts.iter_mut().filter(|(part, _)| addr_of(part.link).is_null()) {
                part.link = if section.load.is_some() {
                    self.allocate(section, 0, &mut (0..0)).await?
                } else {
                    let Some(addr) = room.next() else { return Ok(()) };
                    taken.push(addr);
                    new_link(addr, 0)
                };
                links.extend(part.entry());
            }
            planned.append(&mut parts);
            let level = self.level(parent.height);
            let entries = self.merged(level, &siblings, &links);
            let (body, packed) = self.pack(level, &entries);
            if packed * level.entry_bytes == entries.len() {
                planned.push((parent, body));
                break;
            }
            parts = self.deal(&parent, &entries, Shares::Even)?;
            let above = parent.height.wrapping_add(1);
            if parent.link == self.root {
                (parent, siblings) = (self.root_at(above), Vec::new());
            } else {
                parent = self.locate(section, &right.first, above, Part::Whole).await?;
                siblings = self.read_entries(section, &parent).await?;
            }
        }
        section.free(start).await?;
        for addr in taken {
            section.alloc_at(addr, self.node_bytes).await?;
        }
        planned.into_iter().try_for_each(|(node, body)| self.write(section, &node, body))
    }

    /// A root with one child takes that one's place.
    async fn lower_root(
        &self,
        section: &mut AsyncSection,
        mut root: Node,
        mut entries: Vec<u8>,
    ) -> Result<()> {
        let height = root.height;
        while root.height > 0 && entries.len() == self.level(root.height).entry_bytes {
            let child = self.read_header(section, link_in(&entries)).await?;
            let child =
                child.filter(|child| child.height == root.height - 1).ok_or_else(|| unsorted(&root))?;
            entries = self.read_entries(section, &child).await?;
            section.free(addr_of(child.link)).await?;
            root.height = child.height;
        }
        if root.height < height {
            self.rebuild(section, root, entries, Shares::Even).await?;
        }
        Ok(())
    }
}

pub(super) fn unsorted(node: &Node) -> Error {
    damaged(addr_of(node.link), "has keys or links that are out of order")
}
