//! Whether a collection is still the one that a handle names, where the blocks that an operation reads do not show it.
//!
//! One line decides that, its *witness*. A read fetches the witness along with its elements. A write reads nothing else, and nor
//! does a read of what was prefetched. So a try waits for only its first few such witnesses, and fetches the rest together before
//! anything that it did is believed. A read-only try that has no such end guesses the next witnesses from what it has prefetched.

use std::collections::BTreeSet;

use super::OneCall;
use crate::heap::allocator::rounded;
use crate::heap::books::{self, Era, HEADER_BYTES};
use crate::heap::memory::{Bytes, Memory, len_of};
use crate::heap::survey;
use crate::{Addr, AsyncSection, Error, Result};

const PROMPT_WITNESSES: u8 = 8;
/// How many of the others share a round trip, and a timeout.
const WITNESSES_PER_STEP: usize = 1024;
const MAX_HINTS: usize = 1 << 18;

/// What shows that a collection has not been destroyed.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Witness {
    pub collection: Addr,
    pub proof: Proof,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Proof {
    /// A word that holds the collection's serial for as long as that lives.
    Seal { addr: Addr, serial: u64 },
    /// One block of the [old era](Era::Old) holds so many bytes from the collection's start. A shorter one has taken its place.
    OldBlock { len: u64, fit: Fit },
}

/// Which block an old collection must have, for a section that may write. A salvage may have merged it with others, and it can then be read.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Fit {
    /// It is one shard of a queue.
    Within,
    /// One that starts with it, and was allocated for its length.
    Exact,
    /// Or for this length, as C++ does to align a small array.
    ExactOr(u32),
}

impl Fit {
    fn allows(self, start: u64, len: u64, block: &Bytes) -> bool {
        let is_for = |len| block.start == start && rounded(len) == Some(len_of(block));
        match self {
            Fit::Within => true,
            Fit::Exact => is_for(len),
            Fit::ExactOr(other) => is_for(len) || is_for(other.into()),
        }
    }
}

impl Witness {
    /// For fetching the heap's entry at this address.
    pub fn in_heap(collection: Addr) -> Witness {
        Witness { collection, proof: Proof::OldBlock { len: 0, fit: Fit::Within } }
    }
}

#[derive(Default)]
pub(super) struct Witnesses {
    /// The last few that have held, or are postponed, since the try last freed a block.
    recent: [Option<Witness>; 4],
    prompt: u8,
    /// The try has neither allocated nor freed since it used these, so they will say what they would have said then.
    postponed: BTreeSet<Witness>,
    /// Where the ranges of wide prefetches began, in a read-only try that may not postpone. Most ask no witness, and never sort them.
    prefetched: Vec<u64>,
    /// Those of them that have been sorted, and have not yet served as a hint.
    hints: BTreeSet<u64>,
}

impl Witnesses {
    pub fn note_free(&mut self) {
        self.recent.fill(None);
    }

    #[inline]
    pub fn is_recent(&self, witness: Witness) -> bool {
        self.recent.contains(&Some(witness))
    }

    pub fn note(&mut self, witness: Witness) {
        self.recent.rotate_right(1);
        self.recent[0] = Some(witness);
    }

    /// Where the next arrays begin, if this one was prefetched, and they from the same place in each.
    fn guess_arrays(&mut self, array: Bytes) -> Vec<u64> {
        self.hints.extend(self.prefetched.drain(..));
        let Some(&own) = self.hints.range(array.clone()).next() else { return Vec::new() };
        let nearest = self.hints.range(own..).chain(self.hints.range(..own).rev());
        let mut hints = Vec::from_iter(nearest.copied().take(WITNESSES_PER_STEP));
        hints.retain(|hint| self.hints.remove(hint));
        hints.iter().filter_map(|hint| hint.checked_sub(own - array.start)).collect()
    }
}

pub(crate) fn was_destroyed(addr: Addr) -> Error {
    Error::Invalid(format!(
        "the collection at {addr} was destroyed, or written over: no copy of its handle can be used"
    ))
}

impl AsyncSection {
    /// Whether the witness needs no more asking. False says nothing.
    #[inline]
    pub(crate) fn has_heard(&mut self, witness: Witness) -> bool {
        self.heap.witnesses.is_recent(witness) || self.holds_on_pinned_page(witness)
    }

    /// So a read-only try that goes round many arrays needs no future for each element.
    fn holds_on_pinned_page(&mut self, witness: Witness) -> bool {
        let Some((offset, len)) = self.range_of(witness) else { return false };
        let mut word = [0; 8];
        let holds = |word: [u8; 8]| match witness.proof {
            Proof::Seal { serial, .. } => word == serial.to_le_bytes(),
            Proof::OldBlock { len, .. } => {
                Era::of(&word) == Some(Era::Old) && books::block_len(&word) >= Some(len)
            }
        };
        let has_held = self.attempt.read_pinned(offset, &mut word[..len])
            && holds(word)
            && match witness.proof {
                Proof::Seal { serial, .. } => self.knows_published(witness.collection, serial),
                Proof::OldBlock { .. } => true,
            };
        if has_held {
            self.heap.witnesses.note(witness);
        }
        has_held
    }

    /// Fails if the collection was destroyed.
    pub(crate) async fn ask_witness(&mut self, witness: Witness) -> Result<()> {
        if self.has_heard(witness) {
            return Ok(());
        }
        let holds = match witness.proof {
            Proof::Seal { addr, serial } => {
                let mut word = [0; 8];
                self.read(addr, &mut word).await?;
                let holds = word == serial.to_le_bytes();
                if holds && !self.knows_published(witness.collection, serial) {
                    self.expect_published(witness.collection, serial).await?;
                }
                holds
            }
            // Boxed, so that the rare path does not make every operation's future larger.
            Proof::OldBlock { len, fit } => {
                let block = Box::pin(self.old_block_around(witness.collection, len)).await?;
                let start = self.books().offset_of(witness.collection);
                block.is_some_and(|block| self.is_read_only() || fit.allows(start, len, &block))
            }
        };
        if !holds {
            return Err(was_destroyed(witness.collection));
        }
        self.heap.witnesses.note(witness);
        Ok(())
    }

    /// Likewise, but the try may fail only later. If it waits for the witness, it fetches these ranges meanwhile.
    pub(crate) async fn ask_or_postpone(&mut self, witness: Witness, ranges: &[(Addr, usize)]) -> Result<()> {
        if self.has_heard(witness) {
            return Ok(());
        }
        if self.may_postpone() && self.range_of(witness).is_some() {
            let witnesses = &mut self.heap.witnesses;
            if witnesses.prompt == PROMPT_WITNESSES {
                witnesses.postponed.insert(witness);
                witnesses.note(witness);
                return Ok(());
            }
            witnesses.prompt += 1;
        }
        self.prefetch_with(witness, ranges).await?;
        self.ask_witness(witness).await?;
        if self.heap.witnesses.prefetched.is_empty() && self.heap.witnesses.hints.is_empty() {
            return Ok(());
        }
        // Only now, or a silent home of another array could use up this witness's time.
        let start = self.books().offset_of(witness.collection);
        let len = match witness.proof {
            Proof::Seal { addr, .. } => addr.0.saturating_sub(witness.collection.0),
            Proof::OldBlock { len, .. } => len,
        };
        match &self.heap.witnesses.guess_arrays(start..start.saturating_add(len))[..] {
            [] => Ok(()),
            starts => Box::pin(self.foresee_witnesses(starts)).await,
        }
    }

    /// The ranges are offsets and lengths.
    pub(super) fn note_prefetch(&mut self, ranges: &[(u64, usize)]) {
        if ranges.len() > PROMPT_WITNESSES.into() && self.is_read_only() && !self.may_postpone() {
            let Witnesses { prefetched, hints, .. } = &mut self.heap.witnesses;
            let room = MAX_HINTS - prefetched.len() - hints.len();
            prefetched.extend(ranges.iter().take(room).map(|range| range.0));
        }
    }

    /// Fetches the heap's entries for arrays that may start there, and then the ends of their blocks. A wrong guess changes no answer.
    async fn foresee_witnesses(&mut self, starts: &[u64]) -> Result<()> {
        let headers = Vec::from_iter(
            starts.iter().filter_map(|&start| Some((start, survey::header_of(self.books(), start)?))),
        );
        self.foresee(headers.iter().map(|(_, header)| header.clone()).collect()).await?;
        let end_of_block = |(start, header): &(u64, Bytes)| {
            let entries = &mut [0; HEADER_BYTES][..HEADER_BYTES.min(len_of(header) as usize)];
            let is_at_hand =
                self.attempt.read_pinned(header.start, entries) || self.attempt.glance(header.start, entries);
            let len =
                books::block_len(entries).filter(|_| is_at_hand && Era::of(entries) == Some(Era::New))?;
            // The heap rounds a large block up to whole pages.
            let end = Some(start + len).filter(|&end| self.books().covers(end - 1))?;
            Some(end - len.min(books::PAGE)..end)
        };
        let ends = headers.iter().filter_map(end_of_block).collect();
        self.foresee(ends).await
    }

    /// The try may never need these. So it waits only briefly for them, and only once in vain.
    async fn foresee(&mut self, mut ranges: Vec<Bytes>) -> Result<()> {
        ranges.retain(|range| self.attempt.is_reachable(range.start));
        if !Memory::prefetch_unclaimed(self, &ranges).await? {
            self.heap.witnesses.hints.clear();
        }
        Ok(())
    }

    /// Fetches the ranges and the witness side by side.
    pub(crate) async fn prefetch_with(&mut self, witness: Witness, ranges: &[(Addr, usize)]) -> Result<()> {
        let mut offsets = self.offsets_of(ranges)?;
        offsets.extend(self.range_of(witness));
        self.prefetch_at(&offsets).await
    }

    fn may_postpone(&self) -> bool {
        // A read-only try that is run by hand is believed with no commit. One that has lost may have outlasted its snapshot.
        let ends_in_check = !self.is_read_only() || (self.is_lent || self.will_finish) && self.tries() == 1;
        // An executor's runs end with no commit of this section.
        ends_in_check && self.in_executor.is_none() && self.check().is_ok()
    }

    /// What asking it reads first, unless that needs no fetching.
    fn range_of(&self, witness: Witness) -> Option<(u64, usize)> {
        let start = self.books().offset_of(witness.collection);
        let range = match witness.proof {
            Proof::Seal { addr, .. } => (self.inside(addr, size_of::<u64>())?, size_of::<u64>()),
            Proof::OldBlock { .. } => {
                let header = survey::header_of(self.books(), start)?;
                (header.start, HEADER_BYTES.min(len_of(&header) as usize))
            }
        };
        (!self.is_private(start)).then_some(range)
    }

    /// Fails an open try if it has used a destroyed array. Call before it allocates, frees or is believed.
    pub(crate) async fn ask_postponed(&mut self) -> Result<()> {
        if self.heap.witnesses.postponed.is_empty() || self.check().is_err() {
            return Ok(());
        }
        Box::pin(self.ask_in_steps()).await
    }

    async fn ask_in_steps(&mut self) -> Result<()> {
        self.time_each_step();
        self.heap.witnesses.recent.fill(None);
        while !self.heap.witnesses.postponed.is_empty() {
            let OneCall { section, .. } = &mut OneCall::begin(self);
            let step =
                Vec::from_iter(section.heap.witnesses.postponed.iter().copied().take(WITNESSES_PER_STEP));
            let ranges = Vec::from_iter(step.iter().filter_map(|&witness| section.range_of(witness)));
            section.prefetch_at(&ranges).await?;
            for witness in step {
                if let Err(error) = section.ask_witness(witness).await {
                    return Err(section.refuse_by_reads(error).await);
                }
                // Only now, since this future may be dropped and the commit begun again.
                section.heap.witnesses.postponed.remove(&witness);
            }
        }
        Ok(())
    }
}
