//! A home's state page by page: what a damaged checkpoint can still give, and how replicas fill in and compare their pages.
//!
//! No command lets one page's bytes decide anything about another page, or about the books. So a state with some wrong pages
//! can go on applying the log, and all the rest of it stays right.

use std::task::Poll;

use holdfast_pages::Hashed;
use holdfast_wire::comparison::Digest;
use holdfast_wire::message::{Decision, hash_of};
use holdfast_wire::ops::Op;
use holdfast_wire::space::{Extent, PageNo, Place};

use super::ranges::PageRanges;
use super::state::State;

fn finish(Hashed { sum, next }: Hashed, outcomes: impl FnOnce() -> (u64, u64)) -> Digest {
    match next {
        Some(next) => Digest { sum, next },
        None => {
            let (ledgers, commits) = outcomes();
            Digest { sum: hash_of(&(sum, ledgers, commits)), next: 0 }
        }
    }
}

impl State {
    /// Replaces these pages by those of another state, which has applied exactly the same entries.
    pub fn take_pages(&mut self, other: &mut State, pages: &[PageNo]) {
        // Either may have been a leader's, and have decisions in its pages that are not in the log yet.
        self.enact_like(other);
        other.enact_like(self);
        pages.iter().for_each(|&page| self.pages.replace(page, Some(&other.pages)));
    }

    fn enact_like(&mut self, other: &State) {
        for (key, theirs) in other.prepared.iter() {
            let ours = self.prepared.get_mut(key).expect("the same entries prepare the same tries");
            let (None, Some(decision)) = (ours.enacted.early(), theirs.enacted.early()) else { continue };
            ours.enacted = theirs.enacted;
            if let Decision::Commit(time) = decision {
                self.enact(theirs.yes.ops.borrowed(), time);
            }
        }
    }

    /// A hash of the next few pages from `from` on, and of the small books. Replicas that have applied the same entries agree on
    /// it. It leaves out the bytes that prepared tries write, since a leader may have enacted those already.
    ///
    /// None if a page is cold, and then it comes [later](State::take_late_digest).
    pub fn digest(&self, from: Place) -> Option<Digest> {
        let (written, zeroed) = self.bytes_in_doubt();
        let zeroed = |page| zeroed.first_in(page..page + 1);
        // The outcomes may be many, so they are compared once in each pass.
        let outcomes = || (self.books.ledgers.digest(), self.books.commits.digest());
        match self.pages.digest(from, self.digest_of_books(), &written, zeroed) {
            Ok(hashed) => Some(finish(hashed, outcomes)),
            Err(may_be_last) => {
                self.late_outcomes.set(if may_be_last { outcomes() } else { (0, 0) });
                None
            }
        }
    }

    /// As of when it was asked for. None if it is given up.
    pub fn take_late_digest(&mut self) -> Poll<Option<Digest>> {
        self.pages.take_late_digest().map(|hashed| Some(finish(hashed?, || self.late_outcomes.get())))
    }

    /// The extents are ascending by page.
    fn bytes_in_doubt(&self) -> (Vec<Extent>, PageRanges) {
        let mut written = Vec::new();
        let mut write = |extent: Extent| written.push(extent);
        let mut zeroed = Vec::new();
        for op in self.prepared.values().flat_map(|prepared| prepared.yes.ops.iter()) {
            match op {
                Op::Read(_) => {}
                Op::Write { page, start, bytes, .. } => {
                    write(Extent { page, start, len: bytes.len() as u16 })
                }
                Op::Add { page, start, .. } => write(Extent { page, start, len: 8 }),
                Op::Scatter { lines, .. } => lines.extents().for_each(&mut write),
                Op::Zero { first, count } => zeroed.push(first..first + count),
            }
        }
        written.sort_unstable_by_key(|extent| extent.page);
        (written, PageRanges::new(zeroed))
    }

    /// A sum, since the maps have no order.
    fn digest_of_books(&self) -> u64 {
        let tries =
            self.prepared.values().map(|prepared| hash_of(&(prepared.yes.key, prepared.yes.proposal)));
        let ownership_table = self.books.ownership_table.changed().map(|ownership| hash_of(&ownership));
        let calls = self.books.calls.summary().map(|account| hash_of(&account));
        let rest = (&self.books.ceiling, self.books.sealed_in, &self.books.calendar);
        let expiry = self.books.expiry.has_begun().then(|| hash_of(&self.books.expiry));
        tries.chain(ownership_table).chain(calls).chain(expiry).fold(hash_of(&rest), u64::wrapping_add)
    }
}

#[cfg(test)]
mod tests {
    use holdfast_wire::ids::TryKey;
    use holdfast_wire::message::Participants;
    use holdfast_wire::ops::OpsBuilder;
    use holdfast_wire::time::Time;

    use super::*;
    use crate::home::command::{Command, Step, Yes};
    use crate::home::state::Enacted;
    use crate::home::state::tests::bytes_of;

    const KEY: TryKey = TryKey { epoch: 1, order: 1, tag: 0 };
    const DECISION: Decision = Decision::Commit(Time(5));

    /// A try is prepared that adds 1 to pages 0 and 1.
    fn state(is_enacted: bool) -> State {
        let mut ops = OpsBuilder::default();
        (0..2).for_each(|page| ops.push(Op::Add { page, start: 0, delta: 1 }));
        let ops = ops.finish();
        let mut state = State::new(0, 1);
        if is_enacted {
            state.enact(ops.borrowed(), Time(5));
        }
        let participants = Participants::from_iter([]);
        state.keep(Yes {
            key: KEY,
            proposal: Time(5),
            participants,
            witness: None,
            report: None,
            checksum: None,
            returns: Vec::new(),
            ops,
        });
        state.prepared.get_mut(&KEY).unwrap().enacted =
            if is_enacted { Enacted::Early(DECISION) } else { Enacted::No };
        state
    }

    #[test]
    fn replicas_that_differ_in_an_outcome_have_different_digests() {
        let mut other = state(false);
        other.books.ledgers.commit(1, 7);
        assert_ne!(other.digest(0), state(false).digest(0));
    }

    #[test]
    #[should_panic(expected = "has changed in memory")]
    fn a_prepared_write_that_has_changed_in_memory_is_not_made() {
        let mut state = state(false);
        let ops = &mut state.prepared.get_mut(&KEY).unwrap().yes.ops;
        let mut packed = ops.packed().to_vec();
        *packed.last_mut().unwrap() ^= 1;
        *ops = holdfast_wire::ops::Ops::from_packed(&packed);
        state.apply(<Command>::Decide(KEY, DECISION));
    }

    #[test]
    #[should_panic(expected = "has changed in memory")]
    fn nor_is_one_that_has_changed_between_steps() {
        let mut state = state(false);
        let step = || <Command>::Step(Step { key: KEY, time: Time(5), ops: 1 });
        state.apply(step());
        let ops = &mut state.prepared.get_mut(&KEY).unwrap().yes.ops;
        let mut packed = ops.packed().to_vec();
        *packed.last_mut().unwrap() ^= 1;
        *ops = holdfast_wire::ops::Ops::from_packed(&packed);
        state.apply(step());
    }

    #[test]
    fn a_decision_that_one_side_has_enacted_early_counts_once_in_every_page() {
        for (here, there) in [(false, true), (true, false), (true, true)] {
            let mut ours = state(here);
            assert_eq!(ours.digest(0), state(there).digest(0));
            ours.take_pages(&mut state(there), &[1]);
            ours.apply(<Command>::Decide(KEY, DECISION));
            assert_eq!([0, 1].map(|page| bytes_of(&ours, Extent::whole(page))[0]), [1, 1]);
        }
    }
}
