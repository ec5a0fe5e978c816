//! Turning what a batch has done into the ops of its prepares.

use holdfast_wire::ids::HomeId;
use holdfast_wire::ops::{Op, OpsBuilder, RunsBuilder};
use holdfast_wire::prefetch::prefetch;
use holdfast_wire::space::{LINE_BYTES, Lines, OFFSET_LIMIT, PAGE_BYTES, PageNo};

use super::log::{Log, Undo};
use super::mixing::Homes;
use super::store::{BatchNo, Store, Touch, words};
use crate::port::Shares;

/// How many items ahead of its copying packing has the processor fetch.
const PREFETCH_DISTANCE: usize = 12;

#[derive(Default)]
pub struct Packed {
    pub shares: Shares,
    pub ops: Vec<u8>,
    /// The latest commit whose writes the batch may have read.
    pub saved_at: holdfast_wire::time::Time,
    /// The homes that have lines to validate, and those that get lines which they have not sent.
    pub with_reads: Homes,
    pub with_new_lines: Homes,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Access {
    /// Written whole, without having been read.
    Created,
    Updated,
    Read,
    Added,
    /// Stands for a home that takes part as a witness, of calls or of the batch.
    Nothing,
}

#[derive(Clone, Copy)]
struct Item {
    /// The home, and then the offset. One word is quick to sort by.
    order: u64,
    access: Access,
    /// Its entry among the log's writes or adds.
    entry: u32,
}

impl Item {
    fn new(home: HomeId, offset: u64, access: Access, entry: usize) -> Item {
        let start = u64::from(home).checked_mul(OFFSET_LIMIT).expect("no cluster has so many homes");
        Item { order: start + offset, access, entry: entry as u32 }
    }

    fn home(self) -> HomeId {
        (self.order / OFFSET_LIMIT) as HomeId
    }

    fn page(self) -> PageNo {
        self.order % OFFSET_LIMIT / PAGE_BYTES as u64
    }

    fn start(self) -> u16 {
        (self.order % PAGE_BYTES as u64) as u16
    }

    /// As a mask of its page's lines.
    fn line(self) -> u64 {
        1 << (usize::from(self.start()) / LINE_BYTES)
    }

    /// Whether one op can say both: writes to neighbouring lines, or adds to one word.
    fn goes_with(&self, next: &Item) -> bool {
        let step = if self.access == Access::Added { 0 } else { LINE_BYTES as u64 };
        self.access == next.access && self.order + step == next.order
    }
}

pub fn pack(batch: BatchNo, log: &Log, witnesses: impl Iterator<Item = HomeId>, store: &Store) -> Packed {
    let mut packed = Packed::default();
    let mut items = Vec::with_capacity(log.lines.len() + log.adds.len() + 2);
    for (step, &place) in log.lines.iter().enumerate() {
        store.warm_ahead(&log.lines, step);
        let line = &store[place];
        packed.saved_at = packed.saved_at.max(line.saved_at);
        if line.touch_by(batch) == Touch::Read {
            items.push(Item::new(line.home, line.number * LINE_BYTES as u64, Access::Read, 0));
        }
    }
    items.extend(log.writes.iter().enumerate().map(|(entry, undo)| {
        let access = if undo.before.is_some() { Access::Updated } else { Access::Created };
        Item::new(undo.home, undo.line * LINE_BYTES as u64, access, entry)
    }));
    items.extend(
        log.adds.iter().enumerate().map(|(entry, add)| Item::new(add.home, add.offset, Access::Added, entry)),
    );
    let mut last_witness = None;
    let witnesses = witnesses.filter(|&home| last_witness.replace(home) != Some(home));
    items.extend(witnesses.map(|home| Item::new(home, OFFSET_LIMIT - 1, Access::Nothing, 0)));
    items.sort_unstable_by_key(|item| item.order);

    let mut ops = OpsBuilder::within(Vec::with_capacity(items.len() * (LINE_BYTES + 16)));
    let mut buffers = (Vec::with_capacity(4 * LINE_BYTES), RunsBuilder::default());
    let mut ahead = items.iter().skip(PREFETCH_DISTANCE);
    for share in items.chunk_by(|a, b| a.home() == b.home()) {
        let (home, ops_before) = (share[0].home(), ops.len_bytes());
        for of_page in share.chunk_by(|a, b| a.page() == b.page()) {
            for later in ahead.by_ref().take(of_page.len()).filter(|it| it.access == Access::Updated) {
                prefetch(&store[log.writes[later.entry as usize].place].bytes);
            }
            pack_page(of_page, log, store, &mut buffers, &mut ops);
        }
        packed.shares.push((home, (ops.len_bytes() - ops_before) as u32));
        if share.iter().any(|item| matches!(item.access, Access::Updated | Access::Read)) {
            packed.with_reads.insert(home);
        }
        if share.iter().any(|item| item.access == Access::Created) {
            packed.with_new_lines.insert(home);
        }
    }
    Packed { ops: ops.into_packed(), ..packed }
}

fn pack_page(
    items: &[Item],
    log: &Log,
    store: &Store,
    (bytes, runs): &mut (Vec<u8>, RunsBuilder),
    ops: &mut OpsBuilder,
) {
    let page = items[0].page();
    let mut only_read = 0;
    let undo_of = |item: &Item| &log.writes[item.entry as usize];
    let updated = || items.iter().filter(|item| item.access == Access::Updated);
    let mask = updated().fold(0_u64, |mask, item| mask | item.line());
    // A home validates, locks and unlocks each op by itself.
    let is_scattered = (mask & !(mask << 1)).count_ones() > 1;
    if is_scattered {
        runs.clear();
        for item in updated() {
            let (skipped, bytes) = changed_part(undo_of(item), store);
            runs.push(usize::from(item.start()) + skipped, bytes);
        }
        ops.push(Op::Scatter { lines: Lines { page, mask }, read: true, runs: runs.runs() });
    }
    for stretch in items.chunk_by(Item::goes_with) {
        let start = stretch[0].start();
        match (stretch[0].access, stretch) {
            (Access::Read, _) => stretch.iter().for_each(|item| only_read |= item.line()),
            (Access::Updated, _) if is_scattered => {}
            (Access::Updated, [item]) => {
                let (skipped, bytes) = changed_part(undo_of(item), store);
                ops.push(Op::Write { page, start: start + skipped as u16, read: true, bytes });
            }
            (access @ (Access::Created | Access::Updated), _) => {
                bytes.clear();
                stretch.iter().for_each(|item| bytes.extend(&store[undo_of(item).place].bytes));
                ops.push(Op::Write { page, start, read: access == Access::Updated, bytes });
            }
            (Access::Added, _) => {
                let deltas = stretch.iter().map(|item| log.adds[item.entry as usize].delta);
                ops.push(Op::Add { page, start, delta: deltas.fold(0, i64::wrapping_add) });
            }
            (Access::Nothing, _) => {}
        }
    }
    if only_read != 0 {
        ops.push(Op::Read(Lines { page, mask: only_read }));
    }
}

/// The words from the first that has changed to the last, or at least one, and where in the line they start.
fn changed_part<'a>(undo: &Undo, store: &'a Store) -> (usize, &'a [u8]) {
    let line = &store[undo.place];
    let pairs = line.words().zip(words(undo.before.expect("the line was at hand")));
    let changed =
        pairs.enumerate().fold(0_u8, |mask, (nth, (now, then))| mask | u8::from(now != then) << nth).max(1);
    let (first, last) = (changed.trailing_zeros() as usize, changed.ilog2() as usize);
    (8 * first, &line.bytes[8 * first..8 * last + 8])
}
