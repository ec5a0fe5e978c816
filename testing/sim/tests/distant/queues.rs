//! The data and the procedure of `bench/linked/queues.cpp`: pairing heaps, whose entries lead to records on other homes.
//!
//! The simulator has no allocator, so each queue has a run of its own, with a list of its free lines.

use holdfast_client::executor::{Geometry, Workspace};
use holdfast_client::{Failure, Try};
use holdfast_sim::world::Program;
use holdfast_wire::space::{Border, LINE_BYTES, RUN_BYTES, SPACE_BASE, pointee};
use rand::Rng;
use rand::rngs::SmallRng;

pub const QUEUES: u64 = 256;
const ENTRIES: u64 = 64;
const LINE: u64 = LINE_BYTES as u64;
const LONGEST_DELAY: u64 = 1 << 24;

/// One line. What its words mean is told where it is taken apart.
type Words = [u64; 4];

/// A try, or an executor's workspace.
pub trait Memory {
    async fn load(&mut self, pointer: u64) -> Result<Words, Failure>;
    fn store(&mut self, pointer: u64, words: Words) -> Result<(), Failure>;
}

fn line_of(words: Words) -> [u8; LINE_BYTES] {
    std::array::from_fn(|at| words.get(at / 8).map_or(0, |word| word.to_le_bytes()[at % 8]))
}

impl Memory for Try<Program> {
    async fn load(&mut self, pointer: u64) -> Result<Words, Failure> {
        let mut words = [[0; 8]; 4];
        self.read(pointer - SPACE_BASE, words.as_flattened_mut()).await?;
        Ok(words.map(u64::from_le_bytes))
    }

    fn store(&mut self, pointer: u64, words: Words) -> Result<(), Failure> {
        self.write(pointer - SPACE_BASE, &line_of(words))
    }
}

impl Memory for Workspace {
    async fn load(&mut self, pointer: u64) -> Result<Words, Failure> {
        let mut words = [[0; 8]; 4];
        self.read(pointer - SPACE_BASE, words.as_flattened_mut())?;
        Ok(words.map(u64::from_le_bytes))
    }

    fn store(&mut self, pointer: u64, words: Words) -> Result<(), Failure> {
        self.write(pointer - SPACE_BASE, &line_of(words))
    }
}

/// Every object is one line long, and eight share a line of the books.
pub struct Lines;

impl Geometry for Lines {
    fn offset_of(&self, word: u64) -> Option<u64> {
        pointee(word)
    }

    fn entry_of(&self, offset: u64) -> u64 {
        Border::Low.offset() + offset / RUN_BYTES * RUN_BYTES + offset % RUN_BYTES / 8
    }

    fn block_len(&self, _: u64, _: &[u8; LINE_BYTES]) -> Option<u64> {
        Some(LINE)
    }
}

pub fn head(queue: u64) -> u64 {
    SPACE_BASE + queue * RUN_BYTES
}

/// The shipments come first, and then as many trucks. Neighbours lie on different homes.
fn record(nth: u64) -> u64 {
    const RUNS: u64 = 61;
    head(QUEUES + nth % RUNS) + nth / RUNS * LINE
}

/// The root of a heap, with changes that are not yet written.
#[derive(Clone, Copy)]
struct Entry {
    at: u64,
    due: u64,
    shipment: u64,
    child: u64,
    sibling: u64,
}

impl Entry {
    async fn load(memory: &mut impl Memory, at: u64) -> Result<Entry, Failure> {
        let [due, shipment, child, sibling] = memory.load(at).await?;
        Ok(Entry { at, due, shipment, child, sibling })
    }

    fn store(self, memory: &mut impl Memory) -> Result<u64, Failure> {
        memory.store(self.at, [self.due, self.shipment, self.child, self.sibling]).map(|()| self.at)
    }

    fn meld(self, other: Entry, memory: &mut impl Memory) -> Result<Entry, Failure> {
        let (first, second) = if other.due < self.due { (other, self) } else { (self, other) };
        Ok(Entry { child: Entry { sibling: first.child, ..second }.store(memory)?, sibling: 0, ..first })
    }
}

/// In pairs from the left, and then into one from the right.
async fn meld_siblings(memory: &mut impl Memory, mut next: u64) -> Result<u64, Failure> {
    let mut pairs = Vec::new();
    while next != 0 {
        let mut pair = Entry::load(memory, next).await?;
        next = pair.sibling;
        if next != 0 {
            let second = Entry::load(memory, next).await?;
            next = second.sibling;
            pair = pair.meld(second, memory)?;
        }
        pairs.push(pair);
    }
    let Some(last) = pairs.pop() else { return Ok(0) };
    pairs.into_iter().try_rfold(last, |root, pair| pair.meld(root, memory))?.store(memory)
}

/// Returns how many pops the queue has now had, and the shipment unless it was empty.
async fn pop(memory: &mut impl Memory, head: u64) -> Result<(u64, Option<u64>), Failure> {
    let [root, free, used, pops] = memory.load(head).await?;
    if root == 0 {
        return memory.store(head, [root, free, used, pops + 1]).map(|()| (pops + 1, None));
    }
    let top = Entry::load(memory, root).await?;
    memory.load(SPACE_BASE + Lines.entry_of(root - SPACE_BASE)).await?;
    memory.store(root, [free, 0, 0, 0])?;
    let next = meld_siblings(memory, top.child).await?;
    memory.store(head, [next, root - head, used, pops + 1]).map(|()| (pops + 1, Some(top.shipment)))
}

async fn push(memory: &mut impl Memory, head: u64, shipment: u64, delay: u64) -> Result<(), Failure> {
    let [root, mut free, mut used, pops] = memory.load(head).await?;
    let at = head + if free == 0 { used + LINE } else { free };
    match free {
        0 => used += LINE,
        _ => free = memory.load(at).await?[0],
    }
    assert!(used < RUN_BYTES, "a queue has outgrown its run");
    let mut entry = Entry { at, due: delay, shipment, child: 0, sibling: 0 };
    if root != 0 {
        let top = Entry::load(memory, root).await?;
        entry = top.meld(Entry { due: top.due + delay, ..entry }, memory)?;
    }
    let root = entry.store(memory)?;
    memory.store(head, [root, free, used, pops])
}

pub fn draw_delay(rng: &mut SmallRng) -> u64 {
    rng.random_range(1..LONGEST_DELAY)
}

/// Pops a shipment, rewrites it and its truck, and pushes it. Returns how many pops the first queue has now had.
pub async fn dispatch(memory: &mut impl Memory, [from, to, delay]: [u64; 3]) -> Result<u64, Failure> {
    let (pops, shipment) = pop(memory, head(from)).await?;
    let Some(shipment) = shipment else { return Ok(pops) };
    let mut next = shipment;
    while next != 0 {
        let [truck, turns, ..] = memory.load(next).await?;
        memory.store(next, [truck, turns + 1, 0, 0])?;
        next = truck;
    }
    push(memory, head(to), shipment, delay).await.map(|()| pops)
}

/// A heap that has only been pushed to is one long list, so it also gets some dispatches. Returns how many.
pub async fn fill(memory: &mut impl Memory, queue: u64, rng: &mut SmallRng) -> Result<u64, Failure> {
    memory.store(head(queue), [0; 4])?;
    for nth in queue * ENTRIES..(queue + 1) * ENTRIES {
        let truck = record(QUEUES * ENTRIES + nth);
        memory.store(truck, [0; 4])?;
        memory.store(record(nth), [truck, 0, 0, 0])?;
        push(memory, head(queue), record(nth), draw_delay(rng)).await?;
    }
    let mut pops = 0;
    for _ in 0..ENTRIES / 2 {
        pops = dispatch(memory, [queue, queue, draw_delay(rng)]).await?;
    }
    Ok(pops)
}
