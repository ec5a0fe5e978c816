//! Who has a home's state: the node's own thread, or a shelf from which any thread may work on it.
//!
//! Nothing waits for a follower to apply its entries, and that is much of a node's work. So a follower only stacks
//! them on the shelf, and the driver is offered a [`Chore`] once there are enough. Whoever needs the state applies what
//! is left first. The protocol therefore sees the same state whenever chores are run, and if they never are.

use std::collections::VecDeque;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};
use std::sync::{Arc, Mutex, MutexGuard};

use bytes::Bytes;

use super::state::State;

/// With this many chores' worth on the shelf, the node's own thread applies it.
const MAX_CHORES_BEHIND: usize = 32;

pub struct Custody {
    /// None while the state is on the shelf.
    own: Option<Box<State>>,
    shelf: Arc<Shelf>,
    /// Stacked since the last chore was offered.
    unoffered_bytes: usize,
}

#[derive(Default)]
struct Shelf {
    state: Mutex<Option<Box<State>>>,
    /// Taken only while `state` is locked, which keeps them in order. Empty unless the state is here.
    entries: Mutex<VecDeque<Bytes>>,
    entry_bytes: AtomicUsize,
    pages: AtomicU64,
    is_contradicted: AtomicBool,
}

/// Work that may be done on any thread, at any time.
pub struct Chore(Arc<Shelf>);

impl Chore {
    pub fn run(self) {
        drop(self.0.catch_up());
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no thread failed in applying an entry")
}

impl Shelf {
    fn catch_up(&self) -> MutexGuard<'_, Option<Box<State>>> {
        let mut guard = lock(&self.state);
        if let Some(state) = guard.as_mut() {
            let entries = std::mem::take(&mut *lock(&self.entries));
            state.apply_entries(entries.iter());
            self.entry_bytes.fetch_sub(entries.iter().map(Bytes::len).sum(), Relaxed);
            self.pages.store(state.pages.count(), Relaxed);
            self.is_contradicted.store(state.is_contradicted, Relaxed);
        }
        guard
    }
}

impl Custody {
    pub fn new(state: State) -> Custody {
        Custody { own: Some(Box::new(state)), shelf: Arc::default(), unoffered_bytes: 0 }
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

    pub fn offer(&mut self, chore_bytes: usize) -> Option<Chore> {
        (self.unoffered_bytes >= chore_bytes).then(|| {
            self.unoffered_bytes = 0;
            Chore(self.shelf.clone())
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::home::state::Command;
    use crate::message::encode;
    use crate::time::Time;

    #[test]
    fn the_state_is_current_whenever_chores_run() {
        let mut custody = Custody::new(State::new(0, 1));
        let (chores, offered) = std::sync::mpsc::channel::<Chore>();
        let helper = std::thread::spawn(move || offered.into_iter().for_each(Chore::run));
        for number in 1..50_000 {
            let mut entry = Vec::new();
            encode(&Command::Ceiling(Time(number)), &mut entry);
            custody.apply_later(entry.into(), 16);
            custody.offer(16).into_iter().for_each(|chore| chores.send(chore).unwrap());
            match number % 101 {
                0 => assert_eq!(custody.get().books.ceiling, Time(number)),
                50 => assert_eq!(custody.inspect(|state| state.books.ceiling), Time(number)),
                _ => {}
            }
        }
        drop(chores);
        helper.join().unwrap();
    }
}
