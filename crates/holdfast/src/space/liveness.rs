//! Whether the arrays that a try uses were destroyed.
//!
//! Each question to the heap may take a round trip. So a writing try asks only its first few at once, and the rest
//! together before it ends. A read-only try asks each at once, since its reads are believed without a commit. It takes
//! the lines for its next questions along, where its prefetches show what those will be.

use std::collections::BTreeSet;

use super::OneCall;
use super::heap::{offset_of, with_lengths};
use crate::heap::allocator::rounded;
use crate::heap::memory::{Bytes, Memory};
use crate::heap::survey;
use crate::{Addr, AsyncSection, Error, Result};

const PROMPT_QUESTIONS: u8 = 8;
/// How many of the others share a round trip, and a timeout.
const QUESTIONS_PER_STEP: usize = 1024;
const MAX_HINTS: usize = 1 << 18;

/// What a try knows of its arrays' blocks.
#[derive(Default)]
pub(super) struct Liveness {
    /// The addresses of the last few that need no question, since it last freed any block.
    recent: [u64; 4],
    prompt_questions: u8,
    /// The offsets that are yet to be asked about. The try has neither allocated nor freed any of them since it used
    /// it, so the answer will be that of the time of use.
    postponed: BTreeSet<u64>,
    /// The offsets at which a read-only try's wide prefetches began a range. Most tries ask nothing, and never sort them.
    prefetched: Vec<u64>,
    /// Those of them that have been sorted, and have not yet served as a hint.
    hints: BTreeSet<u64>,
}

impl Liveness {
    /// What the try could free was live until now.
    pub fn note_free(&mut self, block: Bytes) {
        self.recent.fill(0);
        while let Some(&offset) = self.postponed.range(block.clone()).next() {
            self.postponed.remove(&offset);
        }
    }

    /// Where the next arrays begin, if this one was prefetched, and they from the same place in each.
    fn guess_arrays(&mut self, array: Bytes) -> Vec<u64> {
        self.hints.extend(self.prefetched.drain(..));
        let Some(&own) = self.hints.range(array.clone()).next() else { return Vec::new() };
        let nearest = self.hints.range(own..).chain(self.hints.range(..own).rev());
        let mut hints = Vec::from_iter(nearest.copied().take(QUESTIONS_PER_STEP));
        hints.sort_unstable();
        hints.retain(|hint| self.hints.remove(hint) && *hint >= own - array.start);
        hints.iter().map(|hint| hint - (own - array.start)).collect()
    }
}

pub(crate) fn was_destroyed(addr: Addr) -> Error {
    Error::Invalid(format!("the collection at {addr} was destroyed: no copy of its handle can be used"))
}

impl AsyncSection {
    /// Whether the array of `len` bytes at `addr` is known to be free. If that comes out only later, the try fails then.
    pub(crate) async fn finds_freed(&mut self, addr: Addr, len: u64) -> Result<bool> {
        if self.heap.liveness.recent.contains(&addr.0) {
            return Ok(false);
        }
        // Boxed, so that the rare paths do not make every operation's future larger.
        if !self.postpone_question(offset_of(addr)) && Box::pin(self.ask_if_freed(addr)).await? {
            return Ok(true);
        }
        self.note_live(addr);
        // Only now, or a silent home of another array could use up this question's time.
        let array = offset_of(addr)..offset_of(addr).saturating_add(len);
        if let next @ [_, ..] = &self.heap.liveness.guess_arrays(array)[..] {
            Box::pin(self.foresee_questions(next)).await?;
        }
        Ok(false)
    }

    #[inline]
    pub(crate) fn note_live(&mut self, block: Addr) {
        let recent = &mut self.heap.liveness.recent;
        if !recent.contains(&block.0) {
            recent.rotate_right(1);
            recent[0] = block.0;
        }
    }

    /// The ranges are offsets and lengths.
    pub(super) fn note_prefetch(&mut self, ranges: &[(u64, usize)]) {
        if ranges.len() > PROMPT_QUESTIONS.into() && self.is_read_only() {
            let Liveness { prefetched, hints, .. } = &mut self.heap.liveness;
            let room = MAX_HINTS - prefetched.len() - hints.len();
            prefetched.extend(ranges.iter().take(room).map(|range| range.0));
        }
    }

    /// The try may never need these lines. So it waits only briefly for them, and only once in vain.
    async fn foresee_questions(&mut self, blocks: &[u64]) -> Result<()> {
        let mut headers = self.headers_to_fetch(blocks);
        headers.retain(|header| self.is_reachable(header.start));
        if !self.prefetch_unclaimed(&headers).await? {
            self.heap.liveness.hints.clear();
        }
        Ok(())
    }

    fn postpone_question(&mut self, offset: u64) -> bool {
        // An executor's runs end with no commit of this section.
        let ends_in_commit = !self.is_read_only() && self.in_executor.is_none() && self.check().is_ok();
        if !ends_in_commit || self.header_to_fetch(offset).is_none() {
            return false;
        }
        let liveness = &mut self.heap.liveness;
        if liveness.prompt_questions < PROMPT_QUESTIONS {
            liveness.prompt_questions += 1;
            return false;
        }
        liveness.postponed.insert(offset);
        true
    }

    fn header_to_fetch(&self, offset: u64) -> Option<Bytes> {
        survey::header_of(self.books(), offset).filter(|_| !self.is_private(offset))
    }

    fn headers_to_fetch(&self, blocks: &[u64]) -> Vec<Bytes> {
        let mut headers = Vec::from_iter(blocks.iter().filter_map(|&offset| self.header_to_fetch(offset)));
        headers.dedup_by_key(|header| header.end);
        headers
    }

    /// It does not wait for a home that is lost, since the block's other homes may be all that the try needs.
    async fn ask_if_freed(&mut self, addr: Addr) -> Result<bool> {
        let offset = offset_of(addr);
        let header = self.header_to_fetch(offset);
        let can_tell = self.is_private(offset) || self.reach_headers(header.as_slice()).await?;
        Ok(can_tell && !self.is_allocated(addr).await?)
    }

    async fn reach_headers(&mut self, headers: &[Bytes]) -> Result<bool> {
        if self.in_executor.is_some() {
            return self.reach(headers).await;
        }
        let has_come = self.attempt.reach_despite_failover(&with_lengths(headers)).await;
        has_come.map_err(|failure| self.explain(failure))
    }

    /// What the try could allocate was free until now.
    pub(super) async fn refuse_arrays_within(&mut self, start: u64, len: u64) -> Result<()> {
        let first = self.heap.liveness.postponed.range(start..).next().copied();
        match first.filter(|&offset| Some(offset - start) < rounded(len)) {
            Some(offset) => Err(Box::pin(self.refuse_by_reads(was_destroyed(Addr::at_offset(offset)))).await),
            None => Ok(()),
        }
    }

    /// Fails an open try if it has used a destroyed array. Call before anything that the try did is believed.
    pub(super) async fn check_arrays(&mut self) -> Result<()> {
        if self.heap.liveness.postponed.is_empty() || self.check().is_err() {
            return Ok(());
        }
        Box::pin(self.ask_postponed()).await
    }

    /// Those of homes that are not lost, within one timeout.
    async fn fetch_headers(&mut self, blocks: &[u64]) -> Result<()> {
        let OneCall { section, .. } = &mut OneCall::begin(self);
        let mut headers = section.headers_to_fetch(blocks);
        while !section.reach_headers(&headers).await? {
            let count = headers.len();
            headers.retain(|header| !section.attempt.is_lost(header.start));
            if headers.len() == count {
                // The time is up, which fails a prefetch.
                return Memory::prefetch(*section, &headers).await;
            }
        }
        Ok(())
    }

    async fn ask_postponed(&mut self) -> Result<()> {
        self.time_each_step();
        while !self.heap.liveness.postponed.is_empty() {
            let step = Vec::from_iter(self.heap.liveness.postponed.iter().copied().take(QUESTIONS_PER_STEP));
            self.fetch_headers(&step).await?;
            for offset in step {
                let addr = Addr::at_offset(offset);
                if self.ask_if_freed(addr).await? {
                    return Err(self.refuse_by_reads(was_destroyed(addr)).await);
                }
                // Only now, since this future may be dropped and the commit begun again.
                self.heap.liveness.postponed.remove(&offset);
            }
        }
        Ok(())
    }
}
