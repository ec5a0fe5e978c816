//! One exact priority queue: linked blocks, shaped so that few reads depend on each other.
//!
//! Two blocks have fixed addresses. The **front** holds the most urgent entries, sorted with the next one
//! last, so a pop reads one block and writes one line. The **root** indexes the rest as a B+ tree: each index
//! entry is a block's address beside the lowest priority that may go there. **Leaves** are in arrival order,
//! so a push appends, and conflicts neither with pops nor with pushes to other leaves. When the front runs
//! out it takes over the first leaf: it is empty only if the queue is. Equal priorities leave in the order
//! in which they came.

use holdfast_wire::space::LINE_BYTES;

use super::block::{Block, HEADER_BYTES, Header, MAX_ENTRIES};
use super::contents::{Contents, WALK_STEP_BYTES, Wanted, append, reserve};
use super::handle::{Handle, Kind, damaged};
use super::serial::is_blank;
use crate::heap::books::PAGE;
use crate::{Addr, AsyncSection, Ptr, Result};

pub(super) const PRIORITY_BYTES: usize = 8;
pub(super) const INDEX_ENTRY_BYTES: usize = PRIORITY_BYTES + 8;
const MIN_BLOCK_BYTES: usize = 512;
const MIN_BLOCK_ENTRIES: usize = 4;
/// No space has room for a taller index.
pub(super) const MAX_HEIGHT: u32 = 12;

#[derive(Clone, Copy)]
pub(super) struct Shard {
    pub front: Addr,
    pub block_bytes: usize,
    entry_bytes: usize,
    queue: Handle,
}

/// The index blocks from the root down, each with the entry that was followed.
type Path = Vec<(Block, usize)>;

impl Shard {
    /// `queue` must have been checked.
    pub fn of(queue: &Handle, index: u64) -> Shard {
        let entry_bytes = queue.entry_bytes();
        let block_bytes = (HEADER_BYTES + MIN_BLOCK_ENTRIES * entry_bytes).next_power_of_two();
        let block_bytes = block_bytes.max(MIN_BLOCK_BYTES);
        Shard { front: queue.unit(index, 2 * block_bytes), block_bytes, entry_bytes, queue: *queue }
    }

    pub fn root(self) -> Addr {
        Addr(self.front.0.wrapping_add(self.block_bytes as u64))
    }

    /// Freeing a queue of less than a page leaves its bytes as they are. A larger one turns to zeros.
    fn outlasts_free(self) -> bool {
        self.queue.is(Kind::Queue) && self.queue.count * 2 * (self.block_bytes as u64) < PAGE
    }

    /// Leaves headers that no operation accepts.
    pub fn mark_destroyed(self, section: &mut AsyncSection) -> Result<()> {
        if self.outlasts_free() {
            section.store(Ptr::at(self.front), &u32::MAX)?;
            section.store(Ptr::at(self.root()), &u32::MAX)?;
        }
        Ok(())
    }

    /// Fails unless the front or the root that begins with this line is this queue's.
    async fn expect_own(self, section: &mut AsyncSection, addr: Addr, line: &[u8]) -> Result<()> {
        // Whoever finds the root empty goes on to the front.
        if is_blank(line) && addr == self.root() {
            return Ok(());
        }
        self.queue.expect_own(section, line, 2 * self.block_bytes).await
    }

    /// What the next entry's priority was when the front was prefetched. It can cause no conflict.
    pub async fn glance(self, section: &mut AsyncSection) -> Result<Option<u64>> {
        let mut stored = vec![0; self.block_bytes];
        section.glance(self.front, &mut stored).await?;
        // What makes no sense is refused once it is read.
        let front = Block::parse(self.front, stored, self.entry_bytes).ok();
        Ok(front.and_then(|front| front.entries().next_back().map(priority_of)))
    }

    pub async fn is_empty(self, section: &mut AsyncSection) -> Result<bool> {
        Ok(self.front_len(section).await? == 0)
    }

    /// Of the shard, it reads only the first line.
    pub async fn front_len(self, section: &mut AsyncSection) -> Result<u32> {
        let mut line = [0; LINE_BYTES];
        section.read(self.front, &mut line).await?;
        self.expect_own(section, self.front, &line).await?;
        Ok(Header::parse(&line).count.into())
    }

    /// As it was when that line was prefetched. Before it is believed that the queue was destroyed, the line is read.
    pub async fn glance_at_front_len(self, section: &mut AsyncSection) -> Result<u32> {
        let mut line = [0; LINE_BYTES];
        section.glance(self.front, &mut line).await?;
        match self.expect_own(section, self.front, &line).await {
            Ok(()) => Ok(Header::parse(&line).count.into()),
            Err(_) => self.front_len(section).await,
        }
    }

    /// Where its [slots](super::slots) begin, if it has ever had a claim.
    pub async fn slots(self, section: &mut AsyncSection) -> Result<Option<Addr>> {
        let mut line = [0; LINE_BYTES];
        section.read(self.root(), &mut line).await?;
        self.expect_own(section, self.root(), &line).await?;
        Ok(Some(Addr(Header::parse(&line).table)).filter(|addr| !addr.is_null()))
    }

    /// Likewise. That address is set only once, so the try need not conflict with changes to the index.
    pub async fn glance_at_slots(self, section: &mut AsyncSection) -> Result<Option<Addr>> {
        let mut line = [0; LINE_BYTES];
        section.prefetch(&[(self.root(), LINE_BYTES)]).await?;
        section.glance(self.root(), &mut line).await?;
        let Header { table, serial, .. } = Header::parse(&line);
        if table != 0 && serial == self.queue.serial_to_store() {
            return Ok(Some(Addr(table)));
        }
        self.slots(section).await
    }

    pub async fn set_slots(self, section: &mut AsyncSection, addr: Addr) -> Result<()> {
        let mut root = self.index(section, self.root(), None).await?;
        root.table = addr.0;
        root.store(section)
    }

    pub async fn peek(self, section: &mut AsyncSection, value: &mut [u8]) -> Result<Option<u64>> {
        let front = self.leaf(section, self.front).await?;
        let Some(entry) = front.entries().next_back() else { return Ok(None) };
        value.copy_from_slice(&entry[PRIORITY_BYTES..]);
        Ok(Some(priority_of(entry)))
    }

    /// The front's entries, in the order of leaving.
    pub async fn upcoming(self, section: &mut AsyncSection) -> Result<Contents> {
        let front = self.leaf(section, self.front).await?;
        Ok(Contents { entries: front.entries().rev().flatten().copied().collect(), ..Contents::default() })
    }

    pub async fn pop(self, section: &mut AsyncSection, value: &mut [u8]) -> Result<Option<u64>> {
        let mut front = self.leaf(section, self.front).await?;
        let Some(last) = front.len().checked_sub(1) else { return Ok(None) };
        let entry = front.split_off(last);
        value.copy_from_slice(&entry[PRIORITY_BYTES..]);
        self.store_front(section, front).await?;
        Ok(Some(priority_of(&entry)))
    }

    /// Appends up to `most` entries of the front to `entries`, in the order of leaving, and returns how many.
    pub async fn pop_many(
        self,
        section: &mut AsyncSection,
        most: usize,
        entries: &mut Vec<u8>,
    ) -> Result<usize> {
        let mut front = self.leaf(section, self.front).await?;
        let count = front.len().min(most);
        reserve(section, entries, count * self.entry_bytes)?;
        entries.extend(front.split_off(front.len() - count).rchunks_exact(self.entry_bytes).flatten());
        self.store_front(section, front).await.map(|()| count)
    }

    pub async fn push(self, section: &mut AsyncSection, priority: u64, value: &[u8]) -> Result<()> {
        // The front comes along with the root, in case the entry belongs there.
        self.queue.prefetch(section, &[(self.front, 2 * self.block_bytes)]).await?;
        let Some((path, addr)) = self.descend(section, Some(priority)).await? else {
            return self.push_front(section, priority, value).await;
        };
        let mut leaf = self.leaf(section, addr).await?;
        leaf.insert(leaf.len(), &priority.to_le_bytes(), value);
        if leaf.overflows() {
            leaf.replace_entries(sorted(&leaf).concat());
            let upper = split(section, &mut leaf).await?;
            let after = path.last().map_or(0, |(_, followed)| followed + 1);
            link(section, path, after, upper).await?;
        }
        leaf.store(section)
    }

    /// Takes out the first entry that has these bytes, and says whether there was one.
    pub async fn remove(self, section: &mut AsyncSection, entry: &[u8]) -> Result<bool> {
        let priority = priority_of(entry);
        let root = self.index(section, self.root(), None).await?;
        // Reading the front for nothing would conflict with every pop.
        if root.entries().next().is_none_or(|first| priority_of(first) >= priority) {
            let mut front = self.leaf(section, self.front).await?;
            if let Some(index) = front.entries().rposition(|it| it == entry) {
                front.remove(index);
                return self.store_front(section, front).await.map(|()| true);
            }
        }
        let Some((path, mut leaf, index)) = self.search(section, root, entry).await? else {
            return Ok(false);
        };
        leaf.remove(index);
        if leaf.is_empty() {
            self.unlink(section, path, leaf.addr).await?;
        } else {
            leaf.store(section)?;
        }
        Ok(true)
    }

    /// The first leaf that has this entry, the way there, and the entry's place in it. Equal priorities may fill many leaves.
    async fn search(
        self,
        section: &mut AsyncSection,
        root: Block,
        entry: &[u8],
    ) -> Result<Option<(Path, Block, usize)>> {
        let priority = priority_of(entry);
        let mut path = vec![self.enter(section, root, priority).await?];
        while let Some((block, followed)) = path.last_mut() {
            let link = block.entries().nth(*followed).map(link_of);
            let Some((_, child)) = link.filter(|&(bound, _)| bound <= priority) else {
                path.pop();
                if let Some((_, followed)) = path.last_mut() {
                    *followed += 1;
                }
                continue;
            };
            if let Some(below) = block.height.checked_sub(1) {
                let index = self.index(section, child, Some(below)).await?;
                path.push(self.enter(section, index, priority).await?);
                continue;
            }
            let leaf = self.leaf(section, child).await?;
            if let Some(index) = leaf.entries().position(|it| it == entry) {
                return Ok(Some((path, leaf, index)));
            }
            *followed += 1;
        }
        Ok(None)
    }

    /// Fetches the children of an index block that may hold this priority, and says which is the first.
    async fn enter(self, section: &mut AsyncSection, index: Block, priority: u64) -> Result<(Block, usize)> {
        let (first, ranges) = self.children_for(&index, priority);
        section.prefetch(&ranges).await?;
        Ok((index, first))
    }

    fn children_for(self, index: &Block, priority: u64) -> (usize, Vec<(Addr, usize)>) {
        let first = index.entries().rposition(|link| priority_of(link) < priority).unwrap_or(0);
        let links = index.entries().skip(first).map(link_of).take_while(|&(bound, _)| bound <= priority);
        (first, links.map(|(_, child)| (child, self.block_bytes)).collect())
    }

    /// What a removal reads after the root.
    pub async fn below_root(self, section: &mut AsyncSection, priority: u64) -> Result<Vec<(Addr, usize)>> {
        Ok(self.children_for(&self.index(section, self.root(), None).await?, priority).1)
    }

    /// The block that a push with this priority would write.
    pub async fn destination(self, section: &mut AsyncSection, priority: u64) -> Result<Addr> {
        Ok(self.descend(section, Some(priority)).await?.map_or(self.front, |(_, leaf)| leaf))
    }

    /// Adds the entries to `contents` in the order in which they would leave, and checks that order.
    pub async fn walk(
        self,
        section: &mut AsyncSection,
        contents: &mut Contents,
        wanted: Wanted,
    ) -> Result<()> {
        let front = self.leaf(section, self.front).await?;
        let root = self.index(section, self.root(), None).await?;
        if front.is_empty() && !root.is_empty() {
            return Err(damaged(self.front, "is empty, though entries wait behind it"));
        }
        let mut reached = 0;
        let mut in_order = |addr, bound, entries: Vec<&[u8]>| {
            let priorities = [reached, bound].into_iter().chain(entries.iter().copied().map(priority_of));
            reached = entries.last().map_or(bound, |entry| priority_of(entry));
            if priorities.is_sorted() { Ok(entries.concat()) } else { Err(damaged(addr, "is out of order")) }
        };
        contents.add_entries(section, wanted, &in_order(self.front, 0, front.entries().rev().collect())?)?;
        let links_in = |block: &Block| Vec::from_iter(block.entries().map(link_of));
        let mut links = links_in(&root);
        for height in (0..=root.height).rev() {
            for step in std::mem::take(&mut links).chunks(WALK_STEP_BYTES / self.block_bytes) {
                section
                    .prefetch(&Vec::from_iter(step.iter().map(|&(_, addr)| (addr, self.block_bytes))))
                    .await?;
                for &(bound, addr) in step {
                    contents.add_allocation(section, addr)?;
                    if let Some(below) = height.checked_sub(1) {
                        let index = self.index(section, addr, Some(below)).await?;
                        append(section, &mut links, &links_in(&index))?;
                    } else {
                        let leaf = self.leaf(section, addr).await?;
                        contents.add_entries(section, wanted, &in_order(addr, bound, sorted(&leaf))?)?;
                    }
                }
            }
        }
        Ok(())
    }

    async fn push_front(self, section: &mut AsyncSection, priority: u64, value: &[u8]) -> Result<()> {
        let mut front = self.leaf(section, self.front).await?;
        super::quiet::disturb(section, &mut front).await?;
        let later = front.entries().take_while(|entry| priority_of(entry) > priority).count();
        front.insert(later, &priority.to_le_bytes(), value);
        if front.overflows() {
            // The less urgent half becomes the tree's first leaf.
            let urgent = front.split_off(front.len() / 2);
            let mut leaf = front.sibling(section).await?;
            leaf.replace_entries(front.entries().rev().flatten().copied().collect());
            front.replace_entries(urgent);
            let path = match self.descend(section, None).await? {
                Some((path, _)) => path,
                None => vec![(self.index(section, self.root(), None).await?, 0)],
            };
            link(section, path, 0, leaf).await?;
        }
        front.store(section)
    }

    /// A front that has become empty takes over the tree's first leaf, if there is one.
    async fn store_front(self, section: &mut AsyncSection, mut front: Block) -> Result<()> {
        if front.is_empty()
            && let Some((path, addr)) = self.descend(section, None).await?
        {
            let leaf = self.leaf(section, addr).await?;
            front.replace_entries(sorted(&leaf).into_iter().rev().flatten().copied().collect());
            self.unlink(section, path, addr).await?;
        }
        front.store(section)
    }

    /// Frees the leaf at the end of `path`, and the index blocks that then lead nowhere.
    async fn unlink(self, section: &mut AsyncSection, mut path: Path, leaf: Addr) -> Result<()> {
        section.free(leaf).await?;
        while let Some((block, followed)) = path.last_mut() {
            block.remove(*followed);
            let addr = block.addr;
            if !block.is_empty() || addr == self.root() {
                break;
            }
            section.free(addr).await?;
            path.pop();
        }
        store_path(section, path)?;
        // A root with one child would cost every push a round trip for nothing.
        let mut root = self.index(section, self.root(), None).await?;
        while root.height > 0 && root.len() == 1 {
            let mut child = self.index(section, link_of(root.entry(0)).1, Some(root.height - 1)).await?;
            if child.len() > MAX_ENTRIES {
                break;
            }
            root.replace_entries(child.split_off(0));
            root.height = child.height;
            section.free(child.addr).await?;
        }
        root.store(section)
    }

    /// The way to the leaf for `priority`, or to the first leaf. `None` if that is the front.
    async fn descend(
        self,
        section: &mut AsyncSection,
        priority: Option<u64>,
    ) -> Result<Option<(Path, Addr)>> {
        let mut path = Path::new();
        let mut block = self.index(section, self.root(), None).await?;
        loop {
            let followed = match priority {
                Some(priority) => block.entries().rposition(|entry| priority_of(entry) <= priority),
                None => (!block.is_empty()).then_some(0),
            };
            let Some(followed) = followed else {
                return if path.is_empty() { Ok(None) } else { Err(damaged(block.addr, "is out of order")) };
            };
            let child = link_of(block.entry(followed)).1;
            let height = block.height;
            path.push((block, followed));
            let Some(below) = height.checked_sub(1) else { return Ok(Some((path, child))) };
            block = self.index(section, child, Some(below)).await?;
        }
    }

    async fn leaf(self, section: &mut AsyncSection, addr: Addr) -> Result<Block> {
        self.load(section, addr, self.entry_bytes).await
    }

    async fn load(self, section: &mut AsyncSection, addr: Addr, entry_bytes: usize) -> Result<Block> {
        if addr != self.front && addr != self.root() {
            return Block::load(section, addr, self.block_bytes, entry_bytes).await;
        }
        let mut stored = vec![0; self.block_bytes];
        section.read(addr, &mut stored).await?;
        self.expect_own(section, addr, &stored).await?;
        Block::first(&self.queue, addr, stored, entry_bytes)
    }

    /// Loads the root, or a block below it, which must be of the given height and not empty.
    async fn index(self, section: &mut AsyncSection, addr: Addr, height: Option<u32>) -> Result<Block> {
        let mut block = self.load(section, addr, INDEX_ENTRY_BYTES).await?;
        if height.is_some() {
            block.undo_wrapped_count();
        }
        let sound = match height {
            Some(height) => block.height == height && !block.is_empty(),
            None => block.height <= MAX_HEIGHT,
        };
        if sound { Ok(block) } else { Err(damaged(addr, "is no part of a queue's index")) }
    }
}

/// Stores `child`, whose first entry is its lowest, and enters it at `position` in the last block of `path`.
async fn link(
    section: &mut AsyncSection,
    mut path: Path,
    mut position: usize,
    mut child: Block,
) -> Result<()> {
    loop {
        let (mut block, _) = path.pop().expect("a path starts at the root");
        adopt(section, &mut block, position, child)?;
        if !block.overflows() {
            path.push((block, 0));
            return store_path(section, path);
        }
        child = split(section, &mut block).await?;
        let Some((parent, followed)) = path.last_mut() else {
            // The root's address is fixed, so both its halves move down.
            let mut lower = block.sibling(section).await?;
            lower.replace_entries(block.split_off(0));
            block.height += 1;
            adopt(section, &mut block, 0, lower)?;
            adopt(section, &mut block, 1, child)?;
            return block.store(section);
        };
        set_bound(parent, *followed, &block);
        position = *followed + 1;
        block.store(section)?;
    }
}

fn adopt(section: &mut AsyncSection, parent: &mut Block, position: usize, child: Block) -> Result<()> {
    parent.insert(position, &child.entry(0)[..PRIORITY_BYTES], &child.addr.0.to_le_bytes());
    child.store(section)
}

/// Stores the blocks, keeping each index entry's bound equal to its child's first bound.
fn store_path(section: &mut AsyncSection, mut path: Path) -> Result<()> {
    while let Some((block, _)) = path.pop() {
        if let Some((parent, followed)) = path.last_mut() {
            set_bound(parent, *followed, &block);
        }
        block.store(section)?;
    }
    Ok(())
}

fn set_bound(parent: &mut Block, index: usize, child: &Block) {
    parent.entry_mut(index)[..PRIORITY_BYTES].copy_from_slice(&child.entry(0)[..PRIORITY_BYTES]);
}

/// Moves the upper half of a sorted block to a new one.
async fn split(section: &mut AsyncSection, block: &mut Block) -> Result<Block> {
    let mut upper = block.sibling(section).await?;
    upper.replace_entries(block.split_off(block.len() / 2));
    Ok(upper)
}

/// A leaf's entries in the order in which they leave.
fn sorted(leaf: &Block) -> Vec<&[u8]> {
    let mut entries: Vec<&[u8]> = leaf.entries().collect();
    entries.sort_by_key(|entry| priority_of(entry));
    entries
}

fn priority_of(entry: &[u8]) -> u64 {
    bytemuck::pod_read_unaligned(&entry[..PRIORITY_BYTES])
}

pub(super) fn link_of(entry: &[u8]) -> (u64, Addr) {
    (priority_of(entry), Addr(bytemuck::pod_read_unaligned(&entry[PRIORITY_BYTES..])))
}
