//! Who has a home's state: the node's own thread, or a shelf from which any thread may work on it.
//!
//! Nothing waits for a follower to apply its entries, and that is much of a node's work. So a follower only stacks
//! them on the shelf, and the driver is offered a [`Chore`] once there are enough. Whoever needs the state applies what
//! is left first. The protocol therefore sees the same state whenever chores are run, and if they never are.
//!
//! A checkpoint's chunks are made on the shelf too, all but the last: only that one must match a place in the log.

use std::collections::{BTreeMap, VecDeque};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};
use std::sync::{Arc, Mutex, MutexGuard};

use bytes::Bytes;
use holdfast_replication::{StreamId, Streamed};

use super::follower::apply_entries;
use super::state::State;

/// With this many chores' worth on the shelf, the node's own thread applies it.
const MAX_CHORES_BEHIND: usize = 8;
/// With this many of a stream's chunks asked for, a chore is offered. With the most, the node's own thread makes them.
const CHUNKS_PER_CHORE: usize = 4;
const MAX_CHUNKS_BEHIND: usize = 16;

pub struct Custody {
    /// None while the state is on the shelf.
    own: Option<Box<State>>,
    shelf: Arc<Shelf>,
    /// Stacked since the last chore was offered.
    unoffered_bytes: usize,
    unoffered_chunks: usize,
}

#[derive(Default)]
struct Shelf {
    state: Mutex<Option<Box<State>>>,
    /// Taken only while `state` is locked, which keeps them in order. Empty unless the state is here.
    entries: Mutex<VecDeque<Bytes>>,
    entry_bytes: AtomicUsize,
    pages: AtomicU64,
    is_contradicted: AtomicBool,
    errands: Mutex<BTreeMap<StreamId, Errand>>,
}

/// The chunks of a stream that chores are to make, and have made.
#[derive(Default)]
struct Errand {
    chunk_bytes: usize,
    wanted: usize,
    /// Added to only while the state is locked, which keeps them in order.
    made: Vec<Bytes>,
    /// The walk has ended, or the stream has overrun.
    is_over: bool,
}

/// Work that may be done on any thread, at any time.
pub struct Chore(Arc<Shelf>);

impl Chore {
    pub fn run(self) {
        let mut guard = self.0.catch_up();
        let Some(state) = guard.as_mut() else { return };
        while let Some((stream, chunk_bytes)) = self.0.next_errand() {
            let (chunks, is_over) = state.pages.stream(stream, chunk_bytes).unwrap_or((Vec::new(), true));
            let mut errands = lock(&self.0.errands);
            let errand = errands.get_mut(&stream).expect("an errand ends only while the state is away");
            errand.made.extend(chunks);
            (errand.wanted, errand.is_over) = (errand.wanted - 1, is_over);
        }
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no thread failed in applying an entry")
}

impl Shelf {
    fn next_errand(&self) -> Option<(StreamId, usize)> {
        let errands = lock(&self.errands);
        let (&stream, errand) = errands.iter().find(|(_, errand)| errand.wanted > 0 && !errand.is_over)?;
        Some((stream, errand.chunk_bytes))
    }

    fn catch_up(&self) -> MutexGuard<'_, Option<Box<State>>> {
        let mut guard = lock(&self.state);
        if let Some(state) = guard.as_mut() {
            let entries = std::mem::take(&mut *lock(&self.entries));
            apply_entries(state, entries.iter());
            self.entry_bytes.fetch_sub(entries.iter().map(Bytes::len).sum(), Relaxed);
            self.pages.store(state.pages.count(), Relaxed);
            self.is_contradicted.store(state.is_contradicted, Relaxed);
        }
        guard
    }
}

impl Custody {
    pub fn new(state: State) -> Custody {
        Custody { own: Some(Box::new(state)), shelf: Arc::default(), unoffered_bytes: 0, unoffered_chunks: 0 }
    }

    /// The state, with every entry applied.
    #[inline]
    pub fn get(&mut self) -> &mut State {
        self.own.get_or_insert_with(|| {
            self.unoffered_bytes = 0;
            self.shelf.catch_up().take().expect("the state is on the shelf")
        })
    }

    /// Like [`Custody::get`], but leaves the state where it is.
    pub fn inspect<T>(&self, look: impl FnOnce(&State) -> T) -> T {
        match &self.own {
            Some(state) => look(state),
            None => look(self.shelf.catch_up().as_ref().expect("the state is on the shelf")),
        }
    }

    /// How many pages hold bytes, perhaps before the last few entries.
    pub fn pages(&self) -> u64 {
        self.own.as_ref().map_or_else(|| self.shelf.pages.load(Relaxed), |state| state.pages.count())
    }

    /// See [`State::is_contradicted`]. Like [`Custody::pages`], it may lag.
    pub fn is_contradicted(&self) -> bool {
        self.own.as_ref().map_or_else(|| self.shelf.is_contradicted.load(Relaxed), |it| it.is_contradicted)
    }

    pub fn apply_later(&mut self, entry: Bytes, chore_bytes: usize) {
        if let Some(state) = self.own.take() {
            self.shelf.pages.store(state.pages.count(), Relaxed);
            *lock(&self.shelf.state) = Some(state);
        }
        self.unoffered_bytes += entry.len();
        let behind_bytes = self.shelf.entry_bytes.fetch_add(entry.len(), Relaxed);
        lock(&self.shelf.entries).push_back(entry);
        if behind_bytes > MAX_CHORES_BEHIND * chore_bytes {
            self.get();
        }
    }

    /// Asks for a stream's next chunk, and returns those that are ready.
    pub fn stream(&mut self, stream: StreamId, chunk_bytes: usize) -> Streamed {
        if self.own.is_none() {
            let mut errands = lock(&self.shelf.errands);
            let errand = errands.entry(stream).or_insert_with(|| Errand { chunk_bytes, ..Errand::default() });
            if !errand.is_over && errand.wanted < MAX_CHUNKS_BEHIND {
                errand.wanted += 1;
                self.unoffered_chunks += 1;
                return Streamed::More(std::mem::take(&mut errand.made));
            }
        }
        let streamed = self.get().stream(stream, chunk_bytes);
        let mut errands = lock(&self.shelf.errands);
        let made =
            errands.get_mut(&stream).map(|errand| std::mem::take(&mut errand.made)).unwrap_or_default();
        if !matches!(streamed, Streamed::More(_)) {
            errands.remove(&stream);
        }
        match streamed {
            Streamed::More(chunks) => Streamed::More([made, chunks].concat()),
            Streamed::Last(chunks) => Streamed::Last([made, chunks].concat()),
            Streamed::Overrun => Streamed::Overrun,
        }
    }

    pub fn close_stream(&mut self, stream: StreamId) {
        self.get().pages.close_stream(stream);
        lock(&self.shelf.errands).remove(&stream);
    }

    pub fn offer(&mut self, chore_bytes: usize) -> Option<Chore> {
        (self.unoffered_bytes >= chore_bytes || self.unoffered_chunks >= CHUNKS_PER_CHORE).then(|| {
            (self.unoffered_bytes, self.unoffered_chunks) = (0, 0);
            Chore(self.shelf.clone())
        })
    }
}

#[cfg(test)]
mod tests {
    use holdfast_wire::ids::TryKey;
    use holdfast_wire::message::{Decision, Participants, encode};
    use holdfast_wire::ops::{Op, OpsBuilder};
    use holdfast_wire::time::Time;

    use super::*;
    use crate::home::state::{Command, Yes};

    #[test]
    fn the_state_is_current_whenever_chores_run() {
        let mut custody = Custody::new(State::new(0, 1));
        let (chores, offered) = std::sync::mpsc::channel::<Chore>();
        let helper = std::thread::spawn(move || offered.into_iter().for_each(Chore::run));
        for number in 1..50_000 {
            let mut entry = Vec::new();
            encode(&<Command>::Ceiling(Time(number)), &mut entry);
            custody.apply_later(entry.into(), 16);
            custody.offer(16).into_iter().for_each(|chore| chores.send(chore).unwrap());
            match number % 101 {
                0 => assert_eq!(custody.get().books.ceiling.time(), Time(number)),
                50 => assert_eq!(custody.inspect(|state| state.books.ceiling.time()), Time(number)),
                _ => {}
            }
        }
        drop(chores);
        helper.join().unwrap();
    }

    /// An entry that decides the try before, and prepares one that writes somewhere and adds to a counter.
    fn entry(order: u64) -> Bytes {
        let (mut entry, mut ops) = (Vec::new(), OpsBuilder::default());
        ops.push(Op::Write { page: 1 + order * 7 % 300, start: 0, read: false, bytes: &order.to_le_bytes() });
        ops.push(Op::Add { page: 0, start: 0, delta: 1 });
        let (key, ops) = (TryKey { epoch: 1, order, tag: 0 }, ops.finish());
        let participants = Participants::from_iter([]);
        let yes = Yes { key, proposal: Time(order), participants, witness: None, report: None, ops };
        encode(
            &<Command>::Decide(TryKey { order: order - 1, ..key }, Decision::Commit(Time(order))),
            &mut entry,
        );
        encode(&Command::Prepare(yes), &mut entry);
        entry.into()
    }

    #[test]
    fn a_stream_made_by_chores_ends_with_the_present_state() {
        let (mut custody, mut plain) = (Custody::new(State::new(0, 1)), State::new(0, 1));
        let (chores, offered) = std::sync::mpsc::channel::<Chore>();
        let helper = std::thread::spawn(move || offered.into_iter().for_each(Chore::run));
        let mut entries = (1..).map(entry);
        for stream in 0..30 {
            let mut copy = State::new(0, 1);
            custody.get().pages.open_stream(stream, None);
            for entry in entries.by_ref() {
                Command::decode_all(&entry).for_each(|command| plain.apply(command));
                custody.apply_later(entry, 500);
                custody.offer(500).into_iter().for_each(|chore| chores.send(chore).unwrap());
                let (chunks, is_last) = match custody.stream(stream, 1) {
                    Streamed::More(chunks) => (chunks, false),
                    Streamed::Last(chunks) => (chunks, true),
                    Streamed::Overrun => panic!("it overran"),
                };
                chunks.iter().for_each(|chunk| copy.load(chunk).unwrap());
                if is_last {
                    break;
                }
            }
            assert_eq!(copy.pages.digest(), plain.pages.digest());
            assert!(copy.prepared.keys().eq(plain.prepared.keys()));
        }
        drop(chores);
        helper.join().unwrap();
    }

    fn is_last(streamed: Streamed) -> bool {
        matches!(streamed, Streamed::Last(_))
    }

    #[test]
    fn nothing_piles_up_or_waits_for_ever_if_no_chore_is_run() {
        let mut custody = Custody::new(State::new(0, 1));
        for order in 1..1000 {
            custody.apply_later(entry(order), 100);
            let stacked: usize = lock(&custody.shelf.entries).iter().map(Bytes::len).sum();
            assert!(stacked <= (MAX_CHORES_BEHIND + 1) * 100);
        }
        custody.get().pages.open_stream(1, None);
        let has_ended = (1000..1100).any(|order| {
            custody.apply_later(entry(order), usize::MAX / MAX_CHORES_BEHIND);
            is_last(custody.stream(1, 1 << 30))
        });
        assert!(has_ended);
        assert!(lock(&custody.shelf.errands).is_empty());
    }

    #[test]
    fn a_chore_does_what_was_asked_and_tells_what_it_found() {
        let mut custody = Custody::new(State::new(0, 1));
        let run_chore = |custody: &mut Custody| custody.offer(1).expect("there is work").run();
        (1..10).for_each(|order| custody.apply_later(entry(order), 1 << 20));
        run_chore(&mut custody);
        assert!(custody.offer(1).is_none());
        assert_eq!((custody.pages(), custody.shelf.entry_bytes.load(Relaxed)), (9, 0));

        // The asker sets the pace of a stream.
        custody.get().pages.open_stream(1, None);
        custody.apply_later(Bytes::new(), 1 << 20);
        (0..CHUNKS_PER_CHORE).for_each(|_| assert!(!is_last(custody.stream(1, 1))));
        run_chore(&mut custody);
        assert!(matches!(custody.stream(1, 1), Streamed::More(chunks) if chunks.len() == CHUNKS_PER_CHORE));
        custody.close_stream(1);
        assert!(lock(&custody.shelf.errands).is_empty());
        assert!(custody.get().pages.stream(1, 1).is_none());

        // The next entry commits this try.
        let prepared = custody.get().prepared.values_mut().next().unwrap();
        prepared.enacted = Some(Decision::Abort);
        custody.apply_later(entry(10), 1 << 20);
        run_chore(&mut custody);
        assert!(custody.is_contradicted());
    }
}
