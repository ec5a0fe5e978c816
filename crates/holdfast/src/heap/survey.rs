//! Looking over the whole space in address order: for a gap, for every block, or for the block at an address.
//!
//! The space is seen as a row of [`Piece`]s. One that is partly in use is opened, which shows its children, only
//! when its count leaves the question open. So the cost follows how broken up the heap is, not its size.

use std::cmp::max_by_key;

use holdfast_wire::space::RUN_BYTES;

use super::books::{
    self, Books, CELL, COVERED, COVERED_FIRST, ENTRY_BYTES, Era, FAMILY_BYTES, FAN_OUT, Family, GRANULE,
    Node, each_entry,
};
use super::memory::{Bytes, Memory, Sight, len_of};
use crate::Result;

/// While walking small blocks, the entries of this many runs are fetched at a time.
const WALK_AHEAD_RUNS: u64 = 64;
/// A survey opens so many runs, and so many bands, one round trip after another. Then a peek takes all others that are partly in use
/// for full, and an exact survey fetches them [`OPENED_AT_ONCE`] at a time.
const OPENED_ONE_BY_ONE: u32 = 48;
const OPENED_AT_ONCE: usize = 128;
/// Together they take about as long as the usual timeout.
const WAITS_FOR_LATE_HOMES: u32 = 16;

struct Piece {
    data: Bytes,
    free_bytes: u64,
    /// The run or band, if it is partly in use.
    mixed: Option<Node>,
}

impl Piece {
    fn free(data: Bytes) -> Piece {
        Piece { free_bytes: len_of(&data), data, mixed: None }
    }
}

/// The slots that a search goes round, as if they were full, because their homes do not answer.
#[derive(Default, PartialEq, Eq)]
struct Detour {
    /// By slot. Empty if all homes answer.
    is_avoided: Vec<bool>,
}

impl Detour {
    fn needed(books: Books, memory: &impl Memory) -> Detour {
        // A slot that has moved still has its counts with the first slot of its stripe.
        let is_lost =
            |slot: u64| [slot, slot % books.stripes].iter().any(|it| !memory.is_reachable(it * RUN_BYTES));
        let is_needed = (0..books.slots).any(is_lost);
        Detour { is_avoided: if is_needed { (0..books.slots).map(is_lost).collect() } else { Vec::new() } }
    }

    fn is_empty(&self) -> bool {
        self.is_avoided.is_empty()
    }

    fn avoids_run(&self, run: u64) -> bool {
        !self.is_empty() && self.is_avoided[(run % self.is_avoided.len() as u64) as usize]
    }

    /// If not, a search would open every band of the space in vain.
    fn leaves_room_for(&self, len: u64) -> bool {
        let twice_round = self.is_avoided.repeat(2);
        self.is_empty() || twice_round.split(|&it| it).any(|runs| runs.len() as u64 * RUN_BYTES >= len)
    }
}

/// The pieces still to be looked at, the lowest last.
struct Survey<'a> {
    books: Books,
    sight: Sight,
    detour: &'a Detour,
    ahead: Vec<Piece>,
    /// By level.
    openings: Vec<Openings>,
}

#[derive(Clone, Default)]
struct Openings {
    count: u32,
    /// The end of the last piece that was fetched ahead.
    fetched_up_to: u64,
}

impl<'a> Survey<'a> {
    fn new(books: Books, sight: Sight, detour: &'a Detour) -> Survey<'a> {
        let tree = |top| Piece { mixed: Some(top), ..Piece::free(books.extent(top)) };
        Survey {
            books,
            sight,
            detour,
            ahead: books.tops(0).rev().map(tree).collect(),
            openings: vec![Openings::default(); books.levels as usize + 1],
        }
    }

    /// Where a node's children are described.
    fn ranges_of(&self, node: Node) -> Vec<Bytes> {
        let books = self.books;
        let stripes = (0..books.stripes).filter(|&stripe| !self.detour.avoids_run(stripe));
        match node.level {
            0 => vec![books.entries(&books.extent(node))],
            _ => stripes.map(|stripe| books.family(Node { stripe, ..node })).collect(),
        }
    }

    /// Fetches the node together with the next of its level that are partly in use, unless that has been done.
    async fn fetch_ahead(&mut self, memory: &mut impl Memory, node: Node) -> Result<()> {
        if self.books.extent(node).end <= self.openings[node.level as usize].fetched_up_to {
            return Ok(());
        }
        let next =
            self.ahead.iter().rev().filter_map(|piece| piece.mixed).filter(|it| it.level == node.level);
        let (mut ranges, mut last) = (self.ranges_of(node), node);
        for other in next.take(OPENED_AT_ONCE / ranges.len().max(1)) {
            ranges.extend(self.ranges_of(other));
            last = other;
        }
        self.openings[node.level as usize].fetched_up_to = self.books.extent(last).end;
        memory.expect_many_steps();
        memory.prefetch(&ranges).await
    }

    /// Puts a node's children ahead. A peek that gets no answer ends the survey.
    async fn open(&mut self, memory: &mut impl Memory, node: Node) -> Result<()> {
        let (books, detour) = (self.books, self.detour);
        let data = books.extent(node);
        self.openings[node.level as usize].count += 1;
        if self.openings[node.level as usize].count > OPENED_ONE_BY_ONE {
            match self.sight {
                Sight::Exact => self.fetch_ahead(memory, node).await?,
                // Beside a lost home no band is wholly free.
                Sight::Peek if node.level > 0 && !detour.is_empty() => {}
                Sight::Peek if node.level == books.levels => {}
                Sight::Peek => {
                    self.push(data, 0, node);
                    return Ok(());
                }
            }
        }
        let ranges = self.ranges_of(node);
        let Some(bytes) = self.sight.look(memory, &ranges).await? else {
            self.ahead.clear();
            return Ok(());
        };
        if node.level == 0 {
            for (nth, entry) in each_entry(&bytes).enumerate().rev() {
                let start = data.start + nth as u64 * GRANULE;
                self.push(start..start + GRANULE, if entry == 0 { GRANULE } else { 0 }, node);
            }
            return Ok(());
        }
        for nth in (0..FAN_OUT).rev() {
            let mut families = bytes.chunks(FAMILY_BYTES as usize).rev();
            let children = (0..books.stripes).rev().map(|stripe| {
                let child = Node { stripe, ..node.child(nth) };
                let family = if detour.avoids_run(stripe) { None } else { families.next() };
                (child, family.map_or(0, |family| Family(family).free_bytes(&books, child)))
            });
            if node.level == 1 {
                for (run, free_bytes) in children {
                    let data = books.extent(run);
                    let is_avoided = detour.avoids_run(data.start / RUN_BYTES);
                    self.push(data, if is_avoided { 0 } else { free_bytes }, run);
                }
            } else {
                let band = node.child(nth);
                let (data, free_bytes) =
                    (books.extent(band), children.map(|(_, free_bytes)| free_bytes).sum());
                // An empty band must be opened too, if some of its runs are to be avoided.
                let most_bytes = len_of(&data).saturating_sub(u64::from(!detour.is_empty()));
                self.push(data, most_bytes.min(free_bytes), band);
            }
        }
        Ok(())
    }

    /// Joins the piece to the next if both are wholly free, or both wholly in use.
    fn push(&mut self, data: Bytes, free_bytes: u64, node: Node) {
        let mixed = (0 < free_bytes && free_bytes < len_of(&data)).then_some(node);
        match self.ahead.last_mut() {
            _ if data.is_empty() => {}
            Some(next)
                if next.data.start == data.end
                    && mixed.or(next.mixed).is_none()
                    && (next.free_bytes == 0) == (free_bytes == 0) =>
            {
                next.data.start = data.start;
                next.free_bytes += free_bytes;
            }
            _ => self.ahead.push(Piece { data, free_bytes, mixed }),
        }
    }
}

/// Whether some home is known not to answer.
pub(super) fn is_a_home_lost(books: Books, memory: &impl Memory) -> bool {
    !Detour::needed(books, memory).is_empty()
}

/// The lowest place at or after `from` with room for `len` bytes. A place whose homes all answer comes before any other.
pub(super) async fn find_gap(
    books: Books,
    memory: &mut impl Memory,
    sight: Sight,
    len: u64,
    align: u64,
    from: u64,
) -> Result<Option<u64>> {
    let mut detour = Detour::needed(books, memory);
    let mut gap = search(Survey::new(books, sight, &detour), memory, len, align, from).await?;
    // Of several silent homes some may only be late, and the block may fit once those have answered.
    for _ in 0..WAITS_FOR_LATE_HOMES {
        let silent = (0..books.stripes).filter(|&stripe| detour.avoids_run(stripe));
        let tops = Vec::from_iter(silent.map(|stripe| books.family(books.top(stripe))));
        if gap.is_some() || sight == Sight::Peek || tops.len() < 2 {
            break;
        }
        memory.prefetch_briefly(&tops).await?;
        let next = Detour::needed(books, memory);
        if next != detour {
            detour = next;
            gap = search(Survey::new(books, sight, &detour), memory, len, align, from).await?;
        }
    }
    let next = match sight {
        _ if gap.is_some() => return Ok(gap),
        // That search may have been the first to find a home silent.
        Sight::Peek => Detour::needed(books, memory),
        // Only all homes together can say that there is no room.
        Sight::Exact => Detour::default(),
    };
    if next == detour {
        return Ok(None);
    }
    search(Survey::new(books, sight, &next), memory, len, align, from).await
}

async fn search(
    mut survey: Survey<'_>,
    memory: &mut impl Memory,
    len: u64,
    align: u64,
    from: u64,
) -> Result<Option<u64>> {
    if !survey.detour.leaves_room_for(len) {
        return Ok(None);
    }
    // What is known to be free just behind us, and the unopened piece before that, whose end may be free too.
    let mut gap = 0..0;
    let mut behind: Option<Piece> = None;
    while let Some(piece) = survey.ahead.pop() {
        if piece.free_bytes == 0 || piece.data.end <= from {
            gap = piece.data.end..piece.data.end;
            behind = None;
            continue;
        }
        // No count tells of a whole tree.
        if let Some(top) = piece.mixed.filter(|it| it.level == survey.books.levels) {
            if gap.end != piece.data.start {
                gap = piece.data.start..piece.data.start;
                behind = None;
            }
            survey.open(memory, top).await?;
            continue;
        }
        let at_most = behind.as_ref().map_or(0, |piece| piece.free_bytes) + len_of(&gap) + piece.free_bytes;
        if at_most >= len
            && let Some(Piece { data, mixed: Some(node), .. }) = behind.take()
        {
            survey.ahead.push(piece);
            if !gap.is_empty() {
                survey.ahead.push(Piece::free(gap));
            }
            gap = data.start..data.start;
            survey.open(memory, node).await?;
        } else if let Some(node) = piece.mixed {
            if at_most >= len {
                survey.open(memory, node).await?;
            } else {
                gap = piece.data.end..piece.data.end;
                behind = Some(piece);
            }
        } else {
            gap.end = piece.data.end;
            let start = gap.start.max(from).next_multiple_of(align);
            if start + len <= gap.end {
                return Ok(Some(start));
            }
        }
    }
    Ok(None)
}

/// Every live block, in address order.
pub(crate) async fn blocks(books: Books, memory: &mut impl Memory) -> Result<Vec<Bytes>> {
    let (mut walk, mut found) = (Walk::new(books), Vec::new());
    while let Some(blocks) = walk.next(memory).await? {
        found.extend(blocks);
    }
    Ok(found)
}

/// The live blocks in address order, some at a time.
pub(crate) struct Walk {
    books: Books,
    /// The stretches of runs in use that are still ahead, the lowest last.
    ahead: Option<Vec<Bytes>>,
    /// The block that reaches farthest.
    last: Bytes,
}

impl Walk {
    pub fn new(books: Books) -> Walk {
        Walk { books, ahead: None, last: 0..0 }
    }

    pub async fn next(&mut self, memory: &mut impl Memory) -> Result<Option<Vec<Bytes>>> {
        let books = self.books;
        let ahead = match &mut self.ahead {
            Some(ahead) => ahead,
            unknown => unknown.insert(runs_in_use(books, memory).await?.into_iter().rev().collect()),
        };
        let Some(runs) = ahead.last_mut() else { return Ok(None) };
        let batch_runs = if len_of(&self.last) > RUN_BYTES { 1 } else { WALK_AHEAD_RUNS };
        let batch = runs.start..runs.end.min(runs.start + batch_runs * RUN_BYTES);
        let starts = batch.clone().step_by(RUN_BYTES as usize);
        let ranges: Vec<Bytes> = starts.map(|run| books.entries(&(run..run + RUN_BYTES))).collect();
        let entries = memory.read(&ranges).await?;
        let firsts = each_entry(&entries).enumerate().filter(|&(_, entry)| books::is_start(entry));
        let found = Vec::from_iter(firsts.filter_map(|(nth, _)| {
            let start = batch.start + nth as u64 * GRANULE;
            Some(start..start + books::block_len(&entries[nth * ENTRY_BYTES as usize..])?)
        }));
        // A load's arena has the entries of smaller blocks inside it.
        self.last = found.iter().fold(&self.last, |last, block| max_by_key(last, block, |it| it.end)).clone();
        runs.start = batch.end.max(self.last.end / RUN_BYTES * RUN_BYTES);
        ahead.pop_if(|runs| runs.is_empty());
        Ok(Some(found))
    }
}

async fn runs_in_use(books: Books, memory: &mut impl Memory) -> Result<Vec<Bytes>> {
    let no_detour = Detour::default();
    let mut survey = Survey::new(books, Sight::Exact, &no_detour);
    let mut used: Vec<Bytes> = Vec::new();
    while let Some(piece) = survey.ahead.pop() {
        match (piece.mixed, used.last_mut()) {
            (Some(band), _) if band.level > 0 => survey.open(memory, band).await?,
            (None, _) if piece.free_bytes > 0 => {}
            (_, Some(last)) if last.end == piece.data.start => last.end = piece.data.end,
            _ => used.push(piece.data),
        }
    }
    let hole = books.hole();
    let around = |runs: Bytes| [runs.start..runs.end.min(hole.start), runs.start.max(hole.end)..runs.end];
    Ok(used.into_iter().flat_map(around).filter(|runs| !runs.is_empty()).collect())
}

/// The block that starts at `start`, if one does. Reads one line.
pub(crate) async fn block_from(books: Books, memory: &mut impl Memory, start: u64) -> Result<Option<Bytes>> {
    let Some(header) = header_of(books, start) else { return Ok(None) };
    Ok(books::block_len(&memory.read(&[header]).await?).map(|len| start..start + len))
}

/// Likewise its era.
pub(crate) async fn era_from(books: Books, memory: &mut impl Memory, start: u64) -> Result<Option<Era>> {
    let Some(header) = header_of(books, start) else { return Ok(None) };
    Ok(Era::of(&memory.read(&[header]).await?))
}

/// Where the first entries of a block at `start` would be.
pub(crate) fn header_of(books: Books, start: u64) -> Option<Bytes> {
    let may_start = books.covers(start) && start.is_multiple_of(GRANULE);
    may_start.then(|| books.entries(&(start..(start + 1).next_multiple_of(CELL))))
}

/// The block that holds the byte at `offset`, found by stepping back to its start.
pub(crate) async fn block_at(books: Books, memory: &mut impl Memory, offset: u64) -> Result<Option<Bytes>> {
    let mut at = offset;
    while books.covers(at) {
        let run = at / RUN_BYTES * RUN_BYTES;
        let path: Vec<Node> = books.path(books.leaf(at)).collect();
        let mut ranges: Vec<Bytes> = path.iter().map(|&node| books.mark(node)).map(|at| at..at + 1).collect();
        ranges.push(books.entries(&(run..(at + 1).next_multiple_of(GRANULE))));
        let bytes = memory.read(&ranges).await?;
        let (marks, entries) = bytes.split_at(path.len());
        let inside_from = match path.iter().zip(marks).find(|(_, mark)| **mark != 0) {
            Some((&node, &COVERED_FIRST)) => {
                return block_from(books, memory, books.extent(node).start).await;
            }
            Some((&node, _)) => covered_from(books, memory, node).await?,
            None => match each_entry(entries).enumerate().rfind(|&(_, e)| e == 0 || books::is_start(e)) {
                Some((nth, _)) => return block_from(books, memory, run + nth as u64 * GRANULE).await,
                None => run,
            },
        };
        at = inside_from.wrapping_sub(1);
    }
    Ok(None)
}

/// Where the nodes of this one's level begin that lie inside a block, as it does, and lead up to it.
/// Each read takes twice as many marks as the last, so it looks no further back than the block is long.
async fn covered_from(books: Books, memory: &mut impl Memory, mut node: Node) -> Result<u64> {
    let before =
        |node: &Node| match books.extent(*node).start.checked_sub(1).filter(|&at| books.covers(at))? {
            at if node.level == 0 => Some(books.leaf(at)),
            _ => Some(Node { index: node.index - 1, ..*node }),
        };
    let mut count = 1;
    loop {
        let nodes = Vec::from_iter(std::iter::successors(before(&node), before).take(count));
        let ranges = Vec::from_iter(nodes.iter().map(|&node| books.mark(node)).map(|at| at..at + 1));
        let inside = memory.read(&ranges).await?.iter().take_while(|&&mark| mark == COVERED).count();
        node = *nodes[..inside].last().unwrap_or(&node);
        if inside < count {
            return Ok(books.extent(node).start);
        }
        count *= 2;
    }
}
