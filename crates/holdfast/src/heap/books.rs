//! What the bytes of the heap's books mean. [`Shelves`] says where they lie. All zero is an empty heap.
//!
//! **Entries.** Each 16-byte granule has a two-byte entry, in the same slot as the granule itself: free, the
//! start of a block with its length and its [`Era`], or the inside of a block. So one line of entries describes a *cell* of
//! 512 bytes.
//!
//! **Trees.** Run `r` belongs to *stripe* `r % homes`, in *row* `r / homes`, so a stripe is what one home was
//! given at the start. Each stripe has a tree over its rows, kept on that home. A node has a *mark*, which says
//! that one block covers all of it, and a *count* of the bytes in use below it. Nothing is recorded below a
//! mark, save a block's first entries, which is why a block costs nothing per byte. The nodes of one level and
//! index in all the stripes make a *band*, which is one stretch of addresses. Above the runs, only whole bands
//! are marked.

use holdfast_wire::Layout;
use holdfast_wire::shelves::Shelves;
pub(crate) use holdfast_wire::shelves::{ENTRY_BYTES, FAN_OUT, GRANULE, ROOT_SHELF_BYTES};
use holdfast_wire::space::{LINE_BYTES, PAGE_BYTES, RUN_BYTES};
use smallvec::SmallVec;

use super::memory::{Bytes, word};
use crate::{Addr, SPACE_BASE};

pub(crate) const PAGE: u64 = PAGE_BYTES as u64;
pub(crate) const CELL: u64 = LINE_BYTES as u64 / ENTRY_BYTES * GRANULE;
pub(super) const FAMILY_BYTES: u64 = FAN_OUT * 9;

/// A mark: the node lies inside a block.
pub(super) const COVERED: u8 = 1;
/// A mark: a block starts with the node.
pub(super) const COVERED_FIRST: u8 = 2;

/// The shape of a space's books, and its size.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Books {
    /// The offset at which the data ends, after a whole number of runs.
    pub(super) bytes: u64,
    shelves: Shelves,
}

impl std::ops::Deref for Books {
    type Target = Shelves;

    #[inline]
    fn deref(&self) -> &Shelves {
        &self.shelves
    }
}

/// A node of a stripe's tree.
#[derive(Clone, Copy, Debug)]
pub(super) struct Node {
    pub level: u32,
    pub stripe: u64,
    pub index: u64,
}

impl Node {
    pub fn parent(self) -> Node {
        Node { level: self.level + 1, index: self.index / FAN_OUT, ..self }
    }

    pub fn child(self, nth: u64) -> Node {
        Node { level: self.level - 1, index: self.index * FAN_OUT + nth, ..self }
    }

    pub fn rows(self) -> u64 {
        FAN_OUT.pow(self.level)
    }
}

impl Books {
    #[inline]
    pub fn new(shelves: Shelves, space_bytes: u64) -> Books {
        let last = (space_bytes / RUN_BYTES * RUN_BYTES).checked_sub(1);
        Books { bytes: last.map_or(0, |last| shelves.border.offset_at(last) + 1), shelves }
    }

    /// The same books, for a space that has grown to this size.
    #[inline]
    pub fn grown_to(&self, space_bytes: u64) -> Books {
        Books::new(self.shelves, space_bytes)
    }

    /// As large as the space can become, for those who need not know its size.
    pub fn largest(&self) -> Books {
        self.grown_to(self.most_bytes())
    }

    /// The offsets before the end that are no data: the books' own, in a space that has grown past them.
    pub(super) fn hole(&self) -> Bytes {
        let books = self.border.books();
        books.start.min(self.bytes)..books.end.min(self.bytes)
    }

    /// The offset for an address. One outside the space gives an offset that is not [covered](Books::covers).
    #[inline]
    pub fn offset_of(&self, addr: Addr) -> u64 {
        self.border.offset_at(addr.0.wrapping_sub(SPACE_BASE))
    }

    pub fn of(layout: &Layout) -> Books {
        Books::new(Shelves::of(layout), layout.space_bytes)
    }

    /// A page that no shelf reaches, in which a restore notes how far it has got.
    pub fn restore_note(&self) -> u64 {
        self.roots() - PAGE
    }

    /// The entries of some whole runs, in as few ranges as they make.
    pub(crate) fn entry_pages(&self, runs: &Bytes) -> Vec<Bytes> {
        // The entries of so much data fill one run in every slot, and so leave no gap.
        let gapless = self.slots * RUN_BYTES * (GRANULE / ENTRY_BYTES);
        let head_end = runs.start.next_multiple_of(gapless).min(runs.end);
        let tail_start = head_end.max(runs.end / gapless * gapless);
        let starts = [runs.start..head_end, tail_start..runs.end]
            .into_iter()
            .flat_map(|end| end.step_by(RUN_BYTES as usize));
        let mut ranges = Vec::from_iter(starts.map(|start| self.entries(&(start..start + RUN_BYTES))));
        if head_end < tail_start {
            ranges.push(self.entry_at(head_end)..self.entry_at(tail_start));
        }
        ranges.sort_unstable_by_key(|range| range.start);
        ranges.chunk_by(|a, b| a.end == b.start).map(|it| it[0].start..it[it.len() - 1].end).collect()
    }

    /// The counts of the run that holds `offset`, and of the nodes above it.
    pub(crate) fn counts_above(&self, offset: u64) -> impl Iterator<Item = u64> {
        self.path(self.leaf(offset)).map(|node| self.count(node))
    }

    pub(crate) fn covers(&self, offset: u64) -> bool {
        offset < self.bytes && !self.border.is_of_books(offset)
    }

    /// Whether a block may have these bytes.
    pub(super) fn holds(&self, data: &Bytes) -> bool {
        self.covers(data.start) && data.end <= self.bytes && !self.border.cuts(data)
    }

    /// The entry of the granule that holds `offset`.
    pub(crate) fn entry_at(&self, offset: u64) -> u64 {
        let granule = offset / GRANULE * GRANULE;
        self.entries(&(granule..granule)).start
    }

    /// The length of the block that starts at `offset`, unless it is over a run long, given the line with its entry.
    pub(crate) fn short_block_len(&self, offset: u64, line: &[u8]) -> Option<u64> {
        let entry = &line[(offset % CELL / GRANULE * ENTRY_BYTES) as usize..][..ENTRY_BYTES as usize];
        block_len(entry).filter(|&len| len > 0 && offset.is_multiple_of(GRANULE))
    }

    /// The counts and marks of a node's children. Read them with [`Family`].
    pub(super) fn family(&self, parent: Node) -> Bytes {
        let start = self.shelves.family(parent.level, parent.stripe, parent.index);
        start..start + FAMILY_BYTES
    }

    pub(super) fn count(&self, node: Node) -> u64 {
        self.family(node.parent()).start + node.index % FAN_OUT * 8
    }

    pub(super) fn mark(&self, node: Node) -> u64 {
        self.shelves.mark(node.level, node.stripe, node.index)
    }

    /// Whether the byte at `offset` is some node's mark.
    pub(crate) fn is_of_marks(&self, offset: u64) -> bool {
        self.trees().contains(&offset) && (FAN_OUT * 8..FAMILY_BYTES).contains(&(offset % PAGE))
    }

    /// The imaginary parents of the top levels of a stripe's trees, ascending. Only a space that has grown has several.
    pub(super) fn tops(&self, stripe: u64) -> impl DoubleEndedIterator<Item = Node> + use<> {
        let (tree_bytes, hole, first) = (self.tree_bytes(), self.hole(), self.top(stripe));
        let before = hole.start.div_ceil(tree_bytes).max(1);
        let after = if hole.is_empty() {
            0..0
        } else {
            (hole.end / tree_bytes).max(before)..self.bytes.div_ceil(tree_bytes)
        };
        (0..before).chain(after).map(move |index| Node { index, ..first })
    }

    /// The first of those.
    pub(super) fn top(&self, stripe: u64) -> Node {
        Node { level: self.levels, stripe, index: 0 }
    }

    /// A *district* is as much of the space as one line of marks in each stripe describes. Large blocks in different
    /// districts do not conflict.
    pub(super) fn district_bytes(&self) -> u64 {
        LINE_BYTES as u64 * self.stripes * RUN_BYTES
    }

    /// A byte, always zero, on which those who want a large block near `offset` take turns. It has a line to itself.
    pub(super) fn turnstile(&self, offset: u64) -> Bytes {
        let district = offset / self.district_bytes();
        let line = LINE_BYTES as u64;
        let nth = district / self.stripes % ((PAGE - FAMILY_BYTES) / line);
        let at = self.family(self.top(district % self.stripes)).end + nth * line;
        at..at + 1
    }

    /// A node and the real nodes above it.
    pub(super) fn path(&self, node: Node) -> impl Iterator<Item = Node> + use<> {
        let levels = self.levels;
        std::iter::successors(Some(node), |node| Some(node.parent()))
            .take_while(move |node| node.level < levels)
    }

    /// The node of the run that holds `offset`.
    pub(super) fn leaf(&self, offset: u64) -> Node {
        let run = offset / RUN_BYTES;
        Node { level: 0, stripe: run % self.stripes, index: run / self.stripes }
    }

    /// The addresses that a mark on this node stands for: its run or its band, cut to the space.
    pub(super) fn extent(&self, node: Node) -> Bytes {
        let (start, len) = match node.level {
            0 => ((node.index * self.stripes + node.stripe) * RUN_BYTES, RUN_BYTES),
            _ => {
                let band = node.rows() * self.stripes * RUN_BYTES;
                (node.index * band, band)
            }
        };
        start.min(self.bytes)..(start + len).min(self.bytes)
    }

    /// How many of a stripe's rows come before run number `run`.
    pub(super) fn rows_before(&self, stripe: u64, run: u64) -> u64 {
        run.saturating_sub(stripe).div_ceil(self.stripes)
    }

    /// The bytes of the space that lie under a node.
    pub(super) fn capacity(&self, node: Node) -> u64 {
        let before = |offset| {
            let rows = self.rows_before(node.stripe, offset / RUN_BYTES);
            rows.saturating_sub(node.index * node.rows()).min(node.rows()) * RUN_BYTES
        };
        match self.hole() {
            hole if hole.is_empty() => before(self.bytes),
            hole => before(self.bytes) - before(hole.end) + before(hole.start),
        }
    }
}

/// The bytes of [`Books::family`].
pub(super) struct Family<'a>(pub &'a [u8]);

impl Family<'_> {
    pub fn free_bytes(&self, books: &Books, child: Node) -> u64 {
        let nth = (child.index % FAN_OUT) as usize;
        match self.0[FAN_OUT as usize * 8 + nth] {
            0 => books.capacity(child).saturating_sub(word(&self.0[nth * 8..])),
            _ => 0,
        }
    }
}

/// An entry that starts a block. The low bits are its length in granules, or 0 if it is over a run long.
const START: u16 = 1 << 15;
/// In such an entry: the block is of [`Era::New`].
const NEW_ERA: u16 = 1 << 13;
/// An entry inside a block. In a long block's next few entries, the other bits spell its length in pages.
const INSIDE: u16 = 1 << 14;
const DIGIT_BITS: u32 = 14;
const DIGITS: u32 = 3;
/// The most that a [`header`] takes.
pub(crate) const HEADER_BYTES: usize = (1 + DIGITS as usize) * ENTRY_BYTES as usize;

/// When a block was allocated. A collection that has no serial is refused in a block of the new era, since none is made there.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Era {
    /// Before the cluster reached level 3.
    Old,
    New,
}

impl Era {
    /// That of the block that starts with these entries, if one does.
    pub fn of(entries: &[u8]) -> Option<Era> {
        let entry = each_entry(entries).next().filter(|&entry| is_start(entry))?;
        Some(if entry & NEW_ERA == 0 { Era::Old } else { Era::New })
    }
}

pub(super) fn each_entry(entries: &[u8]) -> impl DoubleEndedIterator<Item = u16> + ExactSizeIterator {
    entries.chunks_exact(2).map(|pair| u16::from_le_bytes([pair[0], pair[1]]))
}

pub(super) fn is_start(entry: u16) -> bool {
    entry & START != 0
}

pub(crate) fn fill_inside(entries: &mut [u8]) {
    entries.as_chunks_mut().0.fill(INSIDE.to_le_bytes());
}

/// A block's first entries.
pub(crate) fn header(len: u64, era: Era) -> SmallVec<[u8; HEADER_BYTES]> {
    let start = if era == Era::New { START | NEW_ERA } else { START };
    if len <= RUN_BYTES {
        return SmallVec::from_slice(&(start | (len / GRANULE) as u16).to_le_bytes());
    }
    let digits = (0..DIGITS).map(|nth| INSIDE | ((len / PAGE) >> (nth * DIGIT_BITS)) as u16 & (INSIDE - 1));
    std::iter::once(start).chain(digits).flat_map(u16::to_le_bytes).collect()
}

/// The length of the block that starts with these entries, if one does.
pub(crate) fn block_len(entries: &[u8]) -> Option<u64> {
    let mut entries = each_entry(entries);
    let granules = entries.next().filter(|&entry| is_start(entry))? & !(START | NEW_ERA);
    if granules != 0 {
        return Some(u64::from(granules) * GRANULE);
    }
    let digits = entries.zip(0..DIGITS).map(|(entry, nth)| u64::from(entry & !INSIDE) << (nth * DIGIT_BITS));
    Some(digits.sum::<u64>() * PAGE)
}

/// The whole units, such as cells or runs, that `data` touches.
pub(super) fn widen(data: &Bytes, unit: u64) -> Bytes {
    data.start / unit * unit..data.end.next_multiple_of(unit)
}
