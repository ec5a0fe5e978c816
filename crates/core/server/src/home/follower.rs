//! Applying many entries at once, as a follower does.
//!
//! The result is that of [`State::apply`] on each command. But most tries are prepared and decided within the same run of
//! entries, and those never enter the state: their writes go from the log straight into the pages, a batch at a time.

use bytes::Bytes;
use holdfast_wire::ops::Ops;
use holdfast_wire::space::Extent;
use holdfast_wire::time::Time;
use rustc_hash::FxHashMap;

use super::command::Command;
use super::state::State;
use super::warming::{MAX_WARMED_BYTES, warm, written};

/// Enough to overlap their misses.
const MAX_DUE_COMMITS: usize = 32;

/// A committed try's ops.
enum Source<'a> {
    Log(Ops<&'a [u8]>),
    /// It was prepared in an earlier run.
    Kept(Ops),
}

impl Source<'_> {
    fn ops(&self) -> Ops<&[u8]> {
        match self {
            Source::Log(ops) => ops.borrowed(),
            Source::Kept(ops) => ops.borrowed(),
        }
    }
}

/// The commits whose writes are still to be made, in the log's order.
#[derive(Default)]
struct Due<'a> {
    commits: Vec<(Source<'a>, Time)>,
    /// Kept for its capacity.
    extents: Vec<Extent>,
}

impl Due<'_> {
    fn enact(&mut self, state: &mut State) {
        self.commits.iter().for_each(|(source, _)| warm(source.ops().packed()));
        self.commits.iter().for_each(|(source, _)| self.extents.extend(written(&source.ops())));
        state.pages.warm(self.extents.iter().copied());
        self.extents.clear();
        self.commits.drain(..).for_each(|(source, time)| state.enact(source.ops(), time));
    }
}

pub fn apply_entries<'a>(state: &mut State, entries: impl Iterator<Item = &'a Bytes>) {
    let mut undecided = FxHashMap::default();
    let mut due = Due::default();
    for command in entries.inspect(|entry| warm_entry(entry)).flat_map(|entry| Command::decode_all(entry)) {
        match command {
            Command::Prepare(yes) => {
                undecided.insert(yes.key, yes);
            }
            Command::Decide(key, decision) => {
                due.commits.extend(match undecided.remove(&key) {
                    Some(yes) => {
                        state.books.note_decision(yes, decision).map(|(ops, at)| (Source::Log(ops), at))
                    }
                    None => state.conclude(key, decision).map(|(ops, at)| (Source::Kept(ops), at)),
                });
                if due.commits.len() == MAX_DUE_COMMITS {
                    due.enact(state);
                }
            }
            Command::Step(step) => {
                due.enact(state);
                undecided.remove(&step.key).into_iter().for_each(|yes| state.keep(yes));
                state.enact_step(step, None);
            }
            // None of the others looks at the prepared tries.
            other => {
                due.enact(state);
                state.apply(other);
            }
        }
    }
    due.enact(state);
    undecided.into_values().for_each(|yes| state.keep(yes));
}

/// Decoding hops from one command to the next, which the processor cannot foresee.
fn warm_entry(entry: &[u8]) {
    const MAX_PARTS: usize = 64;
    entry.chunks(MAX_WARMED_BYTES).take(MAX_PARTS).for_each(warm);
}

#[cfg(test)]
mod tests {
    use holdfast_wire::ids::TryKey;
    use holdfast_wire::message::{Decision, Participants, encode};
    use holdfast_wire::ops::{Op, OpsBuilder};

    use super::*;
    use crate::home::command::Yes;

    #[test]
    fn a_run_of_entries_leaves_what_each_command_in_turn_would() {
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
        let mut in_turn = State::new(0, 1);
        Command::decode_all(&entry).for_each(|command| in_turn.apply(command));
        let mut at_once = State::new(0, 1);
        apply_entries(&mut at_once, [Bytes::from(entry)].iter());
        let summary =
            |state: &State| (state.pages.digest(), state.prepared.len(), format!("{:?}", state.books));
        assert_eq!(summary(&at_once), summary(&in_turn));
    }
}
