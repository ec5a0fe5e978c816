//! Reading an ordered map's entries in order: a range of them, or all.
//!
//! A scan reads every bucket of each leaf that it passes, and their bounds meet. So an insert into its range conflicts with it.

use std::ops::Bound;

use super::change::unsorted;
use super::node::{Node, Tree, addr_of, compare, link_in};
use super::order::{Key, after, before};
use super::search::Part;
use crate::collections::contents::{Contents, WALK_STEP_BYTES, Wanted, append};
use crate::collections::handle::Handle;
use crate::{AsyncSection, Result};

/// The order in which a range's entries come.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Direction {
    /// From the lowest key up.
    Ascending,
    /// From the highest key down.
    Descending,
}

/// The first `limit` entries between the bounds. Each is its key and then its value. Bounds that cross have none between them.
pub async fn range(
    section: &mut AsyncSection,
    map: &Handle,
    bounds: [Bound<&[u8]>; 2],
    direction: Direction,
    limit: usize,
) -> Result<Vec<u8>> {
    let tree = Tree::of(map)?;
    let Node { first, last, .. } = tree.root_at(0);
    let include = |bound, end: Key, inward: fn(&[u8]) -> Option<Key>| match bound {
        Bound::Unbounded => Ok(Some(end)),
        Bound::Included(key) => tree.encode(key).map(Some),
        Bound::Excluded(key) => tree.encode(key).map(|key| inward(&key)),
    };
    let ends = include(bounds[0], first, after)?.zip(include(bounds[1], last, before)?);
    let Some((low, high)) = ends.filter(|(low, high)| low <= high && limit > 0) else {
        return tree.expect_live(section).await.map(|_| Vec::new());
    };
    section.time_each_step();
    let level = tree.level(0);
    let is_ascending = direction == Direction::Ascending;
    let (start, end) = if is_ascending { (&low, &high) } else { (&high, &low) };
    let (mut next, mut found, mut wanted, mut fetched) = (Some(start.clone()), Vec::new(), limit, 0);
    while let Some(key) = next.filter(|key| wanted > 0 && (&low..=&high).contains(&key)) {
        if fetched == 0 {
            let leaves =
                tree.leaves(section, &key, end, (wanted - 1).div_ceil(level.capacity() / 2) + 1).await?;
            section.prefetch(&Vec::from_iter(leaves.iter().map(|&leaf| tree.whole(leaf)))).await?;
            fetched = leaves.len().max(1);
        }
        fetched -= 1;
        let leaf = tree.locate(section, &key, 0, Part::Whole).await?;
        let body = tree.read_body(section, &leaf).await?;
        let mut entries = tree.entries_in(&leaf, &body)?;
        entries.retain(|entry| {
            compare(&low, tree.key_of(entry)).is_le() && compare(tree.key_of(entry), &high).is_le()
        });
        let in_order =
            |one: &&[u8], other: &&[u8]| if is_ascending { compare(one, other) } else { compare(other, one) };
        if entries.len() > wanted {
            entries.select_nth_unstable_by(wanted, in_order);
            entries.truncate(wanted);
        }
        entries.sort_unstable_by(in_order);
        wanted -= entries.len();
        append(section, &mut found, &entries.concat())?;
        next = if is_ascending { after(&leaf.last) } else { before(&leaf.first) };
    }
    Ok(tree.decoded(found))
}

/// Reads the whole map, a level at a time, and checks that every key and every node is where it belongs.
pub async fn walk(section: &mut AsyncSection, map: &Handle) -> Result<Contents> {
    gather(section, map, Wanted::All).await
}

pub(super) async fn gather(section: &mut AsyncSection, map: &Handle, wanted: Wanted) -> Result<Contents> {
    let tree = Tree::of(map)?;
    section.time_each_step();
    let mut contents = Contents::default();
    let mut expected = vec![tree.root_at(tree.expect_live(section).await?.height)];
    while !expected.is_empty() {
        for step in std::mem::take(&mut expected).chunks(WALK_STEP_BYTES / tree.node_bytes) {
            section.prefetch(&Vec::from_iter(step.iter().map(|node| tree.whole(node.link)))).await?;
            for node in step {
                contents.add_allocation(section, addr_of(node.link))?;
                let entries = tree.read_checked(section, node).await?;
                match node.height {
                    0 => contents.add_entries(section, wanted, &entries)?,
                    _ => append(
                        section,
                        &mut expected,
                        &tree.children(node, &entries).ok_or_else(|| unsorted(node))?,
                    )?,
                }
            }
        }
    }
    Ok(Contents { entries: tree.decoded(contents.entries), ..contents })
}

impl Tree {
    fn decoded(&self, mut entries: Vec<u8>) -> Vec<u8> {
        for entry in entries.chunks_exact_mut(self.level(0).entry_bytes) {
            self.order.decode(&mut entry[..self.key_bytes]);
        }
        entries
    }

    /// The entries of a node that must have this header.
    async fn read_checked(&self, section: &mut AsyncSection, node: &Node) -> Result<Vec<u8>> {
        if self.read_header(section, node.link).await?.as_ref() != Some(node) {
            return Err(unsorted(node));
        }
        let entries = self.read_entries(section, node).await?;
        let mut keys =
            entries.chunks_exact(self.level(node.height).entry_bytes).map(|entry| self.key_of(entry));
        if !keys.clone().is_sorted_by(|a, b| a < b) || !keys.all(|key| node.covers(key)) {
            return Err(unsorted(node));
        }
        Ok(entries)
    }

    /// The headers that an index node's children must have. None if they would leave a gap.
    fn children(&self, node: &Node, entries: &[u8]) -> Option<Vec<Node>> {
        let (mut children, mut last) = (Vec::new(), Some(node.last.clone()));
        for entry in entries.rchunks_exact(self.level(node.height).entry_bytes) {
            let first = self.key_of(entry);
            children.push(Node {
                link: link_in(entry),
                height: node.height - 1,
                first: first.into(),
                last: last?,
            });
            last = before(first);
        }
        children.reverse();
        (children.first()?.first == node.first).then_some(children)
    }
}
