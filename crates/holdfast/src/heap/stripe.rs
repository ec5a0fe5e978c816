//! This process's stock of patches in one stripe, and the scouting that refills it.
//!
//! Scouts only peek, and only at the stripe's own home. They work down from the top of the space while large
//! blocks work up from the bottom, so the free middle stays in one piece.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};

use holdfast_wire::space::RUN_BYTES;
use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};
use rustc_hash::FxHashMap;

use super::books::{Books, ENTRY_BYTES, FAN_OUT, Family, GRANULE, Node};
use super::memory::{Bytes, Memory};
use super::patch::{Hold, Kind, Patch};
use crate::chance;

/// Idle patches of one kind that a stripe keeps.
const MAX_STOCK: usize = 1024;
/// Runs in use that a scout looks into at once, before it takes an empty one.
const SAMPLED_RUNS: usize = 4;
/// A run in use is worth a look if one part in this many is free; a higher node likewise.
const RUN_WORTH: u64 = 4;
const NODE_WORTH: u64 = 32;
/// Scouts go back to the top, where memory may have been freed, after this many trips for each family passed.
const TRIPS_PER_FAMILY: u64 = 8;

#[derive(Default)]
pub(super) struct Stripe(Mutex<Stock>);

#[derive(Default)]
struct Stock {
    /// By kind. The last one returned is the first one out, which keeps the heap compact.
    idle: [Vec<Patch>; 2],
    /// By row.
    holds: FxHashMap<u64, Weak<()>>,
    /// How many empty runs, beyond the highest, scouts choose among. Grows when we meet other processes.
    crowding: usize,
    /// Scouts skip the rows from here up.
    ceiling: Option<u64>,
    families_passed: u64,
    trips: u64,
}

impl Stock {
    fn pop(&mut self, kind: Kind, len: u64) -> Option<Patch> {
        std::iter::from_fn(|| self.idle[kind as usize].pop()).find(|patch| patch.suggest(len).is_some())
    }

    fn push(&mut self, patch: Patch) {
        let idle = &mut self.idle[patch.kind as usize];
        if idle.len() < MAX_STOCK {
            idle.push(patch);
        }
    }

    fn push_spare(&mut self, patch: Patch) {
        let idle = &mut self.idle[patch.kind as usize];
        if idle.len() < MAX_STOCK {
            idle.insert(0, patch);
        }
    }

    /// Makes patches of a run, given its entries unless it is empty, and returns one that is as wanted.
    fn cut(&mut self, start: u64, hold: &Hold, entries: &[u8], wanted: Wanted) -> Option<Patch> {
        let Wanted { kind, len, is_further } = wanted;
        let mut entries = entries.chunks((kind.bytes() / GRANULE * ENTRY_BYTES) as usize);
        let starts = (start..start + RUN_BYTES).step_by(kind.bytes() as usize);
        let mut patches: Vec<Patch> = starts.map(|start| Patch::new(kind, start, hold.clone())).collect();
        patches.retain_mut(|patch| {
            patch.learn(patch.start, entries.next().unwrap_or_default());
            patch.suggest(len).is_some()
        });
        // Another process may be cutting up the same run.
        patches.shuffle(&mut chance::rng());
        let first = patches.pop();
        patches
            .into_iter()
            .for_each(|patch| if is_further { self.push_spare(patch) } else { self.push(patch) });
        first
    }

    fn hold(&mut self, run: Node) -> Hold {
        let hold = Hold::default();
        self.holds.insert(run.index, Arc::downgrade(&hold));
        hold
    }

    /// A family's runs that are not ours already, highest first: those worth a look down to the last empty
    /// one that we may choose, and those empty ones.
    fn candidates(&mut self, books: &Books, parent: Node, family: &Family, len: u64) -> [Vec<Node>; 2] {
        self.holds.retain(|_, hold| hold.strong_count() > 0);
        let mut in_use = Vec::new();
        let mut empty = Vec::new();
        let runs = (0..FAN_OUT).rev().map(|nth| parent.child(nth));
        for run in runs.filter(|run| !self.holds.contains_key(&run.index)) {
            match family.free_bytes(books, run) {
                RUN_BYTES => empty.push(run),
                free_bytes if free_bytes >= len.max(RUN_BYTES / RUN_WORTH) => in_use.push(run),
                _ => {}
            }
            if empty.len() > self.crowding {
                break;
            }
        }
        [in_use, empty]
    }
}

/// What a scout is after: a patch with room for `len` bytes.
#[derive(Clone, Copy)]
pub(super) struct Wanted {
    pub kind: Kind,
    pub len: u64,
    /// One that is in stock will not do.
    pub is_further: bool,
}

/// A peek got no answer.
struct Silent;

impl Stripe {
    fn stock(&self) -> MutexGuard<'_, Stock> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// A patch that seems to have room for `len` bytes, if one is in stock.
    pub fn borrow(&self, kind: Kind, len: u64) -> Option<Patch> {
        self.stock().pop(kind, len)
    }

    /// Where the patch lies that would be borrowed next, and how many bytes all of its kind span.
    pub fn outlook(&self, kind: Kind) -> (Option<Bytes>, u64) {
        let idle = &self.stock().idle[kind as usize];
        (idle.last().map(Patch::data), idle.len() as u64 * kind.bytes())
    }

    /// It is borrowed after all that are in stock.
    pub fn add_spare(&self, patch: Patch) {
        self.stock().push_spare(patch);
    }

    pub fn give_back(&self, mut patch: Patch) {
        patch.first_block = None;
        self.stock().push(patch);
    }

    /// Another process allocated in one of our patches: spread out, over at most a 32nd of the space.
    pub fn note_stranger(&self, books: &Books) {
        let rows = books.bytes / RUN_BYTES / books.stripes;
        let mut stock = self.stock();
        stock.crowding = (stock.crowding * 2 + 1).min((rows / 32).min(FAN_OUT) as usize);
    }

    /// A large block was laid over one of our patches, and so probably over the rest.
    pub fn forget(&self) {
        self.stock().idle = Default::default();
    }

    /// Finds a new patch. None if the stripe seems full, or does not answer.
    pub async fn scout(
        &self,
        books: &Books,
        stripe: u64,
        memory: &mut impl Memory,
        wanted: Wanted,
    ) -> Option<Patch> {
        let mut ceiling = self.start_trip();
        let mut from_top = ceiling == u64::MAX;
        loop {
            let below = books.tops(stripe).rfind(|top| top.index * top.rows() < ceiling);
            let mut node = below.unwrap_or(books.top(stripe));
            while node.level > 1 {
                let bytes = memory.peek(&[books.family(node)]).await?;
                let has_room = |&child: &Node| {
                    child.index * child.rows() < ceiling
                        && Family(&bytes).free_bytes(books, child) > books.capacity(child) / NODE_WORTH
                };
                let Some(child) = (0..FAN_OUT).map(|nth| node.child(nth)).rfind(has_room) else { break };
                node = child;
            }
            if node.level == 1
                && let Some(patch) = self.scout_family(books, node, memory, wanted).await.ok()?
            {
                return Some(patch);
            }
            ceiling = node.index * node.rows();
            let mut stock = self.stock();
            stock.families_passed += 1;
            stock.ceiling = (ceiling > 0).then_some(ceiling);
            if ceiling == 0 {
                stock.families_passed = 0;
                if std::mem::replace(&mut from_top, true) {
                    return None;
                }
                ceiling = u64::MAX;
            }
        }
    }

    /// Returns the row below which to look.
    fn start_trip(&self) -> u64 {
        let mut stock = self.stock();
        stock.crowding -= stock.crowding.div_ceil(16);
        stock.trips += 1;
        if stock.trips > stock.families_passed * TRIPS_PER_FAMILY {
            stock.ceiling = None;
            stock.families_passed = 0;
            stock.trips = 0;
        }
        stock.ceiling.unwrap_or(u64::MAX)
    }

    async fn scout_family(
        &self,
        books: &Books,
        parent: Node,
        memory: &mut impl Memory,
        wanted: Wanted,
    ) -> Result<Option<Patch>, Silent> {
        let bytes = memory.peek(&[books.family(parent)]).await.ok_or(Silent)?;
        let family = Family(&bytes);
        let sample: Vec<(Node, Hold)> = {
            let mut stock = self.stock();
            // When many threads scout at once, the first back has found enough for several.
            if !wanted.is_further
                && let Some(patch) = stock.pop(wanted.kind, wanted.len)
            {
                return Ok(Some(patch));
            }
            let [in_use, empty] = stock.candidates(books, parent, &family, wanted.len);
            // In a crowd, a run that is partly in use is probably being filled by someone else.
            let crowded =
                empty.len() > 1 && chance::rng().random_range(0..in_use.len() + empty.len()) >= in_use.len();
            let sample = in_use.choose_multiple(&mut chance::rng(), if crowded { 0 } else { SAMPLED_RUNS });
            sample.map(|&run| (run, stock.hold(run))).collect()
        };
        let ranges: Vec<_> = sample.iter().map(|&(run, _)| books.entries(&books.extent(run))).collect();
        let entries =
            if ranges.is_empty() { Vec::new() } else { memory.peek(&ranges).await.ok_or(Silent)? };
        let mut stock = self.stock();
        let mut runs = sample.iter().zip(entries.chunks((RUN_BYTES / GRANULE * ENTRY_BYTES) as usize));
        let patch = runs
            .find_map(|((run, hold), entries)| stock.cut(books.extent(*run).start, hold, entries, wanted));
        Ok(patch.or_else(|| {
            let [_, empty] = stock.candidates(books, parent, &family, wanted.len);
            let run = *empty.choose(&mut chance::rng())?;
            let hold = stock.hold(run);
            stock.cut(books.extent(run).start, &hold, &[], wanted)
        }))
    }
}
