//! The undecided batches, and which of them a run joins.
//!
//! Two batches *clash* if they share a line that either writes. **No two sealed batches clash, and no two open ones do.** So the sealed ones
//! commit or lose each by itself, in any order. An open one may clash with sealed ones, on whose writes it has run. It is sealed only
//! once they have committed: otherwise one of them could abort, and it would still be valid at a home that had never seen a change.
//!
//! A run begins a batch of its own, unless it clashes with open ones. Then it joins them into one. Batches that do not clash go as one only if
//! they have the same [anchor](super::mixing).

use std::ops::{Index, IndexMut, Range};

use holdfast_wire::ids::HomeId;
use holdfast_wire::message::Return;
use smallvec::SmallVec;

use super::batch::{Batch, Size};
use super::mixing::Needs;
use super::store::{BatchNo, Line, Store, Ticket};
use super::workspace::Workspace;

/// Nothing runs while the open batches come to this, or all to three times as much.
const MAX_OPEN: Size = Size { lines: 1 << 18, result_bytes: 8 << 20 };
/// A batch must have so many calls for each one that its anchor has in flight. It saves them a wait, but small batches cost the homes more.
const CALLS_PER_FLIGHT: usize = 3;
/// Likewise while the executor is [behind](super::queue::Queue::is_behind).
const CALLS_PER_FLIGHT_BEHIND: usize = 12;
const MAX_BATCHES: usize = 1 << 13;
/// Packing so many takes about as long as a round trip within a rack.
const LINES_OF_LARGE_BATCH: usize = 1 << 9;
/// An ended batch of more lines does not leave its memory to the next.
const MAX_LINES_TO_REUSE: usize = 1 << 10;

/// The batches that a run clashes with, each once.
#[derive(Default)]
pub struct Clashes {
    open: SmallVec<[BatchNo; 8]>,
    sealed: SmallVec<[BatchNo; 8]>,
}

#[derive(Default)]
pub struct Batches {
    /// By number. One that has no calls is vacant.
    all: Vec<Batch>,
    vacant: Vec<BatchNo>,
    /// In the order in which they began.
    open: Vec<BatchNo>,
    /// By home: how many sealed batches have it as their [anchor](Needs::anchor), apart from those in doubt.
    flights: Vec<usize>,
    /// Those that have been joined into others, each with that other, for the calls that wait for them.
    pub absorbed: Vec<(BatchNo, BatchNo)>,
    size: Size,
    open_size: Size,
}

impl Index<BatchNo> for Batches {
    type Output = Batch;

    fn index(&self, batch: BatchNo) -> &Batch {
        &self.all[usize::from(batch)]
    }
}

impl IndexMut<BatchNo> for Batches {
    fn index_mut(&mut self, batch: BatchNo) -> &mut Batch {
        &mut self.all[usize::from(batch)]
    }
}

impl Batches {
    pub fn new(homes: usize) -> Batches {
        Batches { flights: vec![0; homes], ..Batches::default() }
    }

    pub fn is_empty(&self) -> bool {
        self.vacant.len() == self.all.len()
    }

    pub fn is_full(&self) -> bool {
        let exceeds = |size: Size, times| {
            size.lines >= MAX_OPEN.lines * times || size.result_bytes >= MAX_OPEN.result_bytes * times
        };
        exceeds(self.open_size, 1)
            || exceeds(self.size, 3)
            || self.all.len() - self.vacant.len() >= MAX_BATCHES
    }

    /// The vacant ones too.
    pub fn numbers(&self) -> Range<BatchNo> {
        0..self.all.len() as BatchNo
    }

    /// An open batch that clashes with this sealed one.
    pub fn find_successor(&self, batch: BatchNo) -> Option<BatchNo> {
        self.open.iter().copied().find(|&open| self[open].after.contains(&batch))
    }

    /// An open batch of many lines that waits for this one alone.
    pub fn find_large_successor(&self, batch: BatchNo) -> Option<BatchNo> {
        let is_meant = |it: &Batch| it.after[..] == [batch] && it.log.lines.len() >= LINES_OF_LARGE_BATCH;
        self.open.iter().copied().find(|&open| is_meant(&self[open]))
    }

    /// For a line of the run that has just ended.
    #[inline]
    pub fn add_clashes(&self, line: &Line, clashes: &mut Clashes) {
        for &(user, _) in line.users.iter().filter(|user| user.1.clashes_with(line.in_run)) {
            if !clashes.open.contains(&user) && !clashes.sealed.contains(&user) {
                let kind = if self[user].sealed.is_some() { &mut clashes.sealed } else { &mut clashes.open };
                kind.push(user);
            }
        }
    }

    /// The batch for which a run has to wait: until that is sealed or, if it is in doubt, until it ends. The run counts as that of the call `rank`.
    pub fn obstacle(&self, clashes: &Clashes, rank: Ticket) -> Option<BatchNo> {
        let is_in_the_way = |&open: &BatchNo| {
            let Batch { after, due_after, .. } = &self[open];
            let mut awaited =
                clashes.open.iter().flat_map(|&other| &self[other].after).chain(&clashes.sealed);
            due_after.is_some_and(|last| rank > last) && awaited.any(|it| !after.contains(it))
        };
        let in_doubt = clashes.sealed.iter().copied().find(|&sealed| self[sealed].log.is_hidden);
        in_doubt.or(clashes.open.iter().copied().find(is_in_the_way))
    }

    /// Takes the run that has just ended. There must be no [obstacle](Batches::obstacle).
    pub fn join(&mut self, clashes: &Clashes, ticket: Ticket, returned: Return, workspace: &mut Workspace) {
        let needs = Needs::of_call(&workspace.homes, returned.call.id.witness);
        let number = match self.merge(&clashes.open, &mut workspace.store) {
            Some(number) => {
                self[number].needs.add(&needs);
                number
            }
            None => self.begin(needs),
        };
        let size = Size { lines: workspace.len_of_run(), result_bytes: returned.result.peek().len() };
        self.size.add(size);
        self.open_size.add(size);
        let batch = &mut self[number];
        batch.size.add(size);
        batch.calls.push((ticket, returned.call));
        batch.returns.push(returned);
        follow(batch, &clashes.sealed);
        workspace.join(number, &mut batch.log);
    }

    fn begin(&mut self, needs: Needs) -> BatchNo {
        let number = self.vacant.pop().unwrap_or_else(|| {
            self.all.push(Batch::default());
            (self.all.len() - 1) as BatchNo
        });
        self[number].needs = needs;
        self.open.push(number);
        number
    }

    /// Joins open batches into the largest of them.
    fn merge(&mut self, batches: &[BatchNo], store: &mut Store) -> Option<BatchNo> {
        let number = batches.iter().copied().max_by_key(|&batch| self[batch].log.lines.len())?;
        for &from in batches.iter().filter(|&&other| other != number) {
            let both = self.all.get_disjoint_mut([number, from].map(usize::from));
            let [batch, other] = both.expect("each is named once");
            batch.calls.append(&mut other.calls);
            batch.returns.append(&mut other.returns);
            batch.size.add(other.size);
            batch.needs.add(&other.needs);
            batch.log.absorb(number, &mut other.log, from, store);
            batch.due_after = batch.due_after.into_iter().chain(other.due_after).min();
            follow(batch, &other.after);
            self.vacate(from);
            self.absorbed.push((from, number));
        }
        if batches.len() > 1 {
            self.open.retain(|&open| !self.all[usize::from(open)].calls.is_empty());
        }
        Some(number)
    }

    /// The batches that must be sealed now. Those that wait for no other go as one for each anchor, when they are enough.
    pub fn take_ready(&mut self, is_behind: bool, store: &mut Store) -> Vec<BatchNo> {
        let per_flight = if is_behind { CALLS_PER_FLIGHT_BEHIND } else { CALLS_PER_FLIGHT };
        let mut ready: Vec<BatchNo> = Vec::new();
        let anchor_of = |this: &Batches, batch: BatchNo| this[batch].needs.anchor;
        for &open in &self.open {
            if self[open].after.is_empty() {
                ready.push(open);
            }
        }
        if ready.is_empty() {
            return ready;
        }
        ready.sort_by_key(|&batch| anchor_of(self, batch));
        let mut groups = Vec::from_iter(ready.chunk_by(|&a, &b| anchor_of(self, a) == anchor_of(self, b)));
        groups.retain(|group| {
            let calls: usize = group.iter().map(|&batch| self[batch].calls.len()).sum();
            calls >= self.flights[anchor_of(self, group[0]) as usize] * per_flight
        });
        let merged = Vec::from_iter(groups.into_iter().filter_map(|group| self.merge(group, store)));
        for &batch in &merged {
            let anchor: HomeId = anchor_of(self, batch);
            self.flights[anchor as usize] += 1;
            self.open_size.subtract(self[batch].size);
        }
        self.open.retain(|open| !merged.contains(open));
        merged
    }

    /// A sealed batch no longer holds up the others of its anchor: it has ended, or is in doubt.
    pub fn make_way(&mut self, batch: BatchNo) {
        let anchor = self[batch].needs.anchor;
        self.flights[anchor as usize] -= 1;
    }

    /// The batch has ended, and so has its log. `newest` is the call that came last.
    pub fn remove(&mut self, batch: BatchNo, newest: Ticket) {
        self.size.subtract(self[batch].size);
        if self[batch].sealed.is_none() {
            self.open_size.subtract(self[batch].size);
            self.open.retain(|&open| open != batch);
        }
        for &open in &self.open {
            let successor = &mut self.all[usize::from(open)];
            if let Some(place) = successor.after.iter().position(|&it| it == batch) {
                successor.after.swap_remove(place);
                successor.due_after.get_or_insert(newest);
            }
        }
        self.vacate(batch);
    }

    fn vacate(&mut self, number: BatchNo) {
        let Batch { mut calls, mut returns, log, size, .. } = std::mem::take(&mut self[number]);
        if size.lines <= MAX_LINES_TO_REUSE {
            calls.clear();
            returns.clear();
            self[number] = Batch { calls, returns, log, ..Batch::default() };
        }
        self.vacant.push(number);
    }
}

fn follow(batch: &mut Batch, sealed: &[BatchNo]) {
    for &earlier in sealed {
        if !batch.after.contains(&earlier) {
            batch.after.push(earlier);
        }
    }
}
