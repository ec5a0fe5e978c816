//! Applying a whole entry, as a follower does.
//!
//! The result is that of [`State::apply`] on each command. But a prepare's writes stay in the entry, and decisions are put off until
//! the memory that they need has been [fetched](super::warming) for many together.

use bytes::Bytes;
use holdfast_wire::ids::TryKey;
use holdfast_wire::message::Decision;
use holdfast_wire::space::Extent;
use smallvec::SmallVec;

use super::logged::Logged;
use super::state::State;

/// Enough to overlap their misses.
const MAX_DUE: usize = 32;

/// The decisions that are put off, in the log's order.
#[derive(Default)]
struct Due {
    keys: SmallVec<[TryKey; MAX_DUE]>,
    decisions: SmallVec<[Decision; MAX_DUE]>,
}

impl Due {
    fn apply(&mut self, state: &mut State) {
        let mut written = SmallVec::<[Extent; 4 * MAX_DUE]>::new();
        state.warm_tries(&self.keys, &mut written);
        state.pages.warm(written.iter().copied());
        self.keys
            .drain(..)
            .zip(self.decisions.drain(..))
            .for_each(|(key, decision)| state.decide(key, decision));
    }
}

pub fn apply_entry(state: &mut State, entry: &Bytes) {
    let mut due = Due::default();
    let mut rest = &entry[..];
    while let Some(command) = Logged::take(&mut rest) {
        match command {
            Logged::Yes(yes) => {
                if due.keys.contains(&yes.key) {
                    due.apply(state);
                }
                state.keep(yes.within(entry));
            }
            Logged::Decide(key, decision) => {
                due.keys.push(key);
                due.decisions.push(decision);
                if due.keys.len() == MAX_DUE {
                    due.apply(state);
                }
            }
            Logged::Other(other) => {
                due.apply(state);
                state.apply(*other);
            }
        }
    }
    due.apply(state);
    state.books.commits.drop_marked();
}

#[cfg(test)]
mod tests {
    use holdfast_wire::ids::TryKey;
    use holdfast_wire::message::{Participants, encode};
    use holdfast_wire::ops::{Op, OpsBuilder};
    use holdfast_wire::time::Time;

    use super::*;
    use crate::home::command::{Command, Yes};

    /// Every tenth try is left undecided.
    fn entry() -> Bytes {
        let mut entry = Vec::new();
        for order in 1..100 {
            let key = TryKey { epoch: 1, order, tag: 0 };
            let mut ops = OpsBuilder::default();
            ops.push(Op::Add { page: order % 3, start: 0, delta: 1 });
            let yes = Yes {
                key,
                proposal: Time(order),
                participants: Participants::from_iter([]),
                witness: None,
                report: None,
                checksum: None,
                returns: Vec::new(),
                ops: ops.finish(),
            };
            encode(&Command::Prepare(yes), &mut entry);
            if order % 10 != 0 {
                encode(&<Command>::Decide(key, Decision::Commit(Time(order))), &mut entry);
            }
        }
        entry.into()
    }

    #[test]
    fn a_run_of_entries_leaves_what_each_command_in_turn_would() {
        let entry = entry();
        let mut in_turn = State::new(0, 1);
        Command::decode_all(&entry).for_each(|command| in_turn.apply(command));
        let mut at_once = State::new(0, 1);
        apply_entry(&mut at_once, &entry);
        let summary =
            |state: &State| (state.pages.whole_digest(), state.prepared.len(), format!("{:?}", state.books));
        assert_eq!(summary(&at_once), summary(&in_turn));
    }

    #[test]
    fn a_try_in_doubt_does_not_keep_its_entry_in_memory() {
        let (entry, mut state) = (entry(), State::new(0, 1));
        apply_entry(&mut state, &entry);
        let is_free = [(); 2].map(|()| {
            state.release_buffers();
            entry.is_unique()
        });
        assert_eq!(is_free, [false, true]);
    }
}
