//! What a batch's runs have done to the executor's lines, and how that is kept or taken back.

use std::collections::hash_map::Entry;

use holdfast_planted::{Bug, planted};
use holdfast_wire::ids::HomeId;
use holdfast_wire::space::LINE_BYTES;
use holdfast_wire::time::Time;
use rustc_hash::FxHashMap;

use super::store::{BatchNo, LineNo, Place, State, Store, Touch, line_at};

#[derive(Default)]
pub struct Log {
    /// Each line that it has read or written, once. If one is lost, its place may hold another, of which the batch is no user.
    pub lines: Vec<Place>,
    /// An entry for its first write to each line.
    pub writes: Vec<Undo>,
    /// Adds to lines that the executor does not have.
    pub adds: Vec<Add>,
    /// See [`Log::hide`].
    pub is_hidden: bool,
}

#[derive(Clone, Copy)]
pub struct Add {
    pub home: HomeId,
    pub offset: u64,
    pub delta: i64,
}

#[derive(Clone, Copy)]
pub struct Undo {
    pub line: LineNo,
    pub place: Place,
    pub home: HomeId,
    /// None if the executor did not have the line, and the run wrote all of it.
    pub before: Option<[u8; LINE_BYTES]>,
    /// A busy line led to it before.
    pub was_reached: bool,
}

impl Undo {
    pub fn apply(&self, store: &mut Store) {
        match self.before {
            Some(bytes) => store[self.place].bytes = bytes,
            None => drop(store.remove(self.line)),
        }
    }
}

/// The lines that must not be fetched, each with the number of reasons. An undecided batch may change them, and a home does
/// not report an executor's own writes to it.
#[derive(Default)]
pub struct Embargo(FxHashMap<LineNo, u32>);

impl Embargo {
    pub fn covers(&self, line: LineNo) -> bool {
        self.0.contains_key(&line)
    }

    pub fn forbids_fetch(&self, line: LineNo) -> bool {
        self.covers(line) && !planted(Bug::FetchOvertakesAnAdd)
    }

    pub fn impose(&mut self, line: LineNo) {
        *self.0.entry(line).or_default() += 1;
    }

    pub fn lift(&mut self, line: LineNo) {
        let Entry::Occupied(mut count) = self.0.entry(line) else { unreachable!("every reason is counted") };
        *count.get_mut() -= 1;
        if *count.get() == 0 {
            count.remove();
        }
    }
}

impl Log {
    /// Takes over the log of the batch `from`. The two share no line that either writes.
    pub fn absorb(&mut self, batch: BatchNo, other: &mut Log, from: BatchNo, store: &mut Store) {
        self.lines.extend(other.lines.drain(..).filter(|&place| {
            let line = &mut store[place];
            let touch = line.remove_user(from);
            line.add_user(batch, touch) == Touch::None
        }));
        self.writes.append(&mut other.writes);
        self.adds.append(&mut other.adds);
    }

    /// Keeps runs from all that the batch has written, until it ends.
    pub fn hide(&mut self, store: &mut Store, embargo: &mut Embargo) {
        self.is_hidden = true;
        for undo in &self.writes {
            embargo.impose(undo.line);
            if let Some(line) = store.get_mut(undo.line).filter(|line| line.state == State::Ready) {
                line.state = State::InDoubt;
            }
        }
    }

    /// A line may have been revoked since it was written. Then it is gone, and there is nothing to put back.
    pub fn undo(&self, batch: BatchNo, store: &mut Store) {
        for undo in &self.writes {
            if store[undo.place].touch_by(batch) == Touch::Written {
                undo.apply(store);
            }
        }
    }

    /// The batch has committed by `saved_at`, or has been undone. Adds the lines that this brings back to `changed`, and empties the log.
    pub fn end(
        &mut self,
        batch: BatchNo,
        saved_at: Option<Time>,
        store: &mut Store,
        embargo: &mut Embargo,
        changed: &mut Vec<LineNo>,
    ) {
        for (step, &place) in self.lines.iter().enumerate() {
            store.warm_ahead(&self.lines, step);
            let line = &mut store[place];
            if line.remove_user(batch) == Touch::Written {
                line.saved_at = line.saved_at.max(saved_at.unwrap_or_default());
            }
        }
        if std::mem::take(&mut self.is_hidden) {
            for undo in &self.writes {
                embargo.lift(undo.line);
                changed.push(undo.line);
                if let Some(line) = store.get_mut(undo.line).filter(|line| line.state == State::InDoubt) {
                    line.state = State::Ready;
                }
            }
        }
        self.adds.drain(..).for_each(|add| embargo.lift(line_at(add.offset)));
        self.lines.clear();
        self.writes.clear();
    }
}
