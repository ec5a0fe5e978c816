//! Finding the node that has a key, without reading the index.
//!
//! The way down follows [hints](crate::hints), which may be out of date. Only the header at its end is read. Its tag shows that the
//! node is still in this map, and its bounds that the key belongs there. So a lookup takes one round trip at any size, and conflicts
//! with no split but its own leaf's.
//!
//! A load saves its nodes, tags and all, before it commits. So a header counts only if the try reads no earlier than the hints were seen.

use std::sync::Arc;

use holdfast_client::SeenAt;

use super::node::{Node, Tree, addr_of, link_in, width_of};
use crate::collections::handle::damaged;
use crate::hints::{Hint, Link};
use crate::space::witnesses::was_destroyed;
use crate::{Addr, AsyncSection, Result};

/// Where a descent gets the index from. Each is tried if the one before has led astray.
#[derive(Clone, Copy, PartialEq)]
enum Source {
    Hints,
    Glances,
    /// These agree with each other, so they lead astray only in a damaged map.
    Reads,
}

/// What to fetch along with a node's header.
#[derive(Clone, Copy)]
pub(super) enum Part {
    Header,
    /// The key's two.
    Buckets,
    Whole,
}

/// Where a descent has led.
struct Way {
    link: Link,
    /// Of the hint that had the link. The root's link is in the handle.
    seen_at: Option<SeenAt>,
}

impl Tree {
    /// The node of this height where the key belongs.
    pub async fn locate(
        &self,
        section: &mut AsyncSection,
        key: &[u8],
        height: u8,
        part: Part,
    ) -> Result<Node> {
        let mut astray = None;
        // Another thread may have renewed the hints while this one followed them.
        for source in [Source::Hints, Source::Hints, Source::Glances, Source::Reads] {
            let Some(Way { link, seen_at }) = self.descend(section, key, height, source).await? else {
                continue;
            };
            if astray.replace(link) == Some(link) && source == Source::Hints {
                continue;
            }
            let (ranges, count) = self.ranges(link, key, height, part);
            section.prefetch(&ranges[..count]).await?;
            let node = self.read_header(section, link).await?;
            let Some(node) = node.filter(|node| node.height == height && node.covers(key)) else { continue };
            match seen_at {
                Some(seen_at) if source != Source::Reads && !section.has_reached(seen_at).await? => {}
                _ => return self.expect_published(section).await.map(|()| node),
            }
        }
        self.expect_live(section).await?;
        Err(damaged(addr_of(self.root), "has an index that leads to no node"))
    }

    pub async fn expect_live(&self, section: &mut AsyncSection) -> Result<Node> {
        let root =
            self.read_header(section, self.root).await?.ok_or_else(|| was_destroyed(addr_of(self.root)))?;
        self.expect_published(section).await.map(|()| root)
    }

    async fn expect_published(&self, section: &mut AsyncSection) -> Result<()> {
        section.expect_published(addr_of(self.root), self.root[1]).await
    }

    /// Fetches side by side the leaves' buckets that these keys seem to belong in.
    pub async fn prefetch(&self, section: &mut AsyncSection, keys: &[&[u8]]) -> Result<()> {
        // A load keeps no hints.
        if section.load.is_some() {
            return Ok(());
        }
        let mut all = Vec::new();
        for key in keys {
            if let Some(leaf) = self.descend(section, key, 0, Source::Hints).await? {
                all.extend(self.ranges(leaf.link, key, 0, Part::Buckets).0);
            }
        }
        all.sort_unstable();
        all.dedup();
        section.prefetch(&all).await
    }

    /// The leaf that seems to have `from`, and as many as `count` from it on toward `to`, under the same parent.
    pub async fn leaves(
        &self,
        section: &mut AsyncSection,
        from: &[u8],
        to: &[u8],
        count: usize,
    ) -> Result<Vec<Link>> {
        let Some(parent) = self.descend(section, from, 1, Source::Hints).await? else {
            return Ok(Vec::new());
        };
        let hint = self.hint(section, parent.link, Source::Hints).await?.filter(|hint| hint.height == 1);
        let Some(hint) = hint else { return Ok(Vec::new()) };
        let Some(start) = self.place_of(&hint, from) else { return Ok(Vec::new()) };
        let end = self.place_of(&hint, to).unwrap_or(0);
        let steps = 0..count.min(start.abs_diff(end) + 1);
        let places = steps.map(|step| if start <= end { start + step } else { start - step });
        Ok(places.filter_map(|place| self.child(section, &hint, place)).collect())
    }

    fn ranges(&self, node: Link, key: &[u8], height: u8, part: Part) -> ([(Addr, usize); 3], usize) {
        match part {
            Part::Header => ([self.header(node); 3], 1),
            Part::Whole => ([self.whole(node); 3], 1),
            Part::Buckets => {
                let level = self.wide_level(height, width_of(node));
                let [one, other] = self.choices(level, key).map(|index| self.bucket(node, level, index));
                ([self.header(node), one, other], 3)
            }
        }
    }

    async fn descend(
        &self,
        section: &mut AsyncSection,
        key: &[u8],
        height: u8,
        source: Source,
    ) -> Result<Option<Way>> {
        // A forked child's try has failed, and must take no lock.
        section.check()?;
        if source == Source::Glances {
            section.prefetch(&self.hinted_path(section, key, height)).await?;
        }
        let (mut way, mut expected) = (Way { link: self.root, seen_at: None }, None);
        while expected != Some(height) {
            let Some(hint) = self.hint(section, way.link, source).await? else { return Ok(None) };
            if expected.is_some_and(|expected| expected != hint.height) || hint.height < height {
                return Ok(None);
            }
            if hint.height == height {
                break;
            }
            let child = self.place_of(&hint, key).and_then(|place| self.child(section, &hint, place));
            // A hint may itself be of a node that only a later hint has led to.
            let seen_at = way.seen_at.map_or(Some(hint.seen_at), |above| above.latest(hint.seen_at));
            let (Some(link), Some(_)) = (child, seen_at) else { return Ok(None) };
            (way, expected) = (Way { link, seen_at }, Some(hint.height - 1));
        }
        Ok(Some(way))
    }

    /// The index nodes above this height that the key seemed to lead through. Most of them still do.
    fn hinted_path(&self, section: &AsyncSection, key: &[u8], height: u8) -> Vec<(Addr, usize)> {
        let mut path = vec![self.whole(self.root)];
        let (mut link, mut above) = (self.root, u8::MAX);
        while let Some(hint) = section.space().0.hints.get(link)
            && (height.saturating_add(2)..above).contains(&hint.height)
            && let Some(child) = self.place_of(&hint, key).and_then(|place| self.child(section, &hint, place))
        {
            path.push(self.whole(child));
            (link, above) = (child, hint.height);
        }
        path
    }

    async fn hint(
        &self,
        section: &mut AsyncSection,
        link: Link,
        source: Source,
    ) -> Result<Option<Arc<Hint>>> {
        if source == Source::Hints
            && let Some(hint) = section.space().0.hints.get(link)
        {
            return Ok(Some(hint));
        }
        // Boxed, so that the rare path does not make every operation's future larger.
        Box::pin(self.fetch_hint(section, link, source)).await
    }

    async fn fetch_hint(
        &self,
        section: &mut AsyncSection,
        link: Link,
        source: Source,
    ) -> Result<Option<Arc<Hint>>> {
        section.prefetch(&[self.whole(link)]).await?;
        let mut stored = vec![0; self.node_bytes];
        let (header, body) = stored.split_at_mut(self.header_bytes);
        look(section, addr_of(link), header, source).await?;
        let Some(node) = self.parse(link, header) else { return Ok(None) };
        let mut entries = Vec::new();
        if node.height > 0 {
            // One by one, since a glance at what the try has changed is a read.
            let level = self.level(node.height);
            for (index, bucket) in body.chunks_exact_mut(level.bucket_bytes).enumerate() {
                look(section, self.bucket(link, level, index).0, bucket, source).await?;
            }
            let Ok(sorted) = self.sorted(&node, body) else { return Ok(None) };
            entries = sorted;
        }
        let hint = Arc::new(Hint { height: node.height, entries, seen_at: section.seen_at() });
        let hints = &section.space().0.hints;
        // A load's nodes are in the space before it commits, where nobody else may find them.
        if section.load.is_none() {
            hints.keep(link, hint.clone());
        } else if hints.get(link).is_some_and(|kept| !kept.agrees_with(&hint)) {
            // It may lead to freed memory that the load then reserves, so that each try would lose to itself.
            hints.forget(link);
        }
        Ok(Some(hint))
    }

    /// That of the last child whose first key is not above this one.
    fn place_of(&self, hint: &Hint, key: &[u8]) -> Option<usize> {
        self.count_up_to(&hint.entries, self.level(1).entry_bytes, key).checked_sub(1)
    }

    /// How many of these sorted entries have a key that is not above this one.
    pub fn count_up_to(&self, entries: &[u8], entry_bytes: usize, key: &[u8]) -> usize {
        let (mut low, mut high) = (0, entries.len() / entry_bytes);
        while low < high {
            let middle = low.midpoint(high);
            if self.key_of(&entries[middle * entry_bytes..]) <= key {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        low
    }

    /// A glance may have found anything.
    fn child(&self, section: &AsyncSection, hint: &Hint, place: usize) -> Option<Link> {
        let link = link_in(hint.entries.chunks_exact(self.level(1).entry_bytes).nth(place)?);
        let (addr, len) = self.whole(link);
        section.inside(addr, len).filter(|_| hint.height == 1 || width_of(link) == 0).map(|_| link)
    }
}

async fn look(section: &mut AsyncSection, addr: Addr, into: &mut [u8], source: Source) -> Result<()> {
    if source == Source::Reads { section.read(addr, into).await } else { section.glance(addr, into).await }
}
