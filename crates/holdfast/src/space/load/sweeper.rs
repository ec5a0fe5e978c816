//! Freeing what loads have left: those that failed or were dropped in this process, and those whose process was fenced.
//!
//! The heap has no process of its own, so every program has a thread for this. It looks for records when the program attaches, and
//! whenever an epoch of the cluster has ended. In between it sends nothing, unless it has queues to [patrol](crate::space::patrols).

use std::collections::BTreeMap;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Condvar, Mutex, PoisonError, mpsc};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use futures_util::future::{AbortHandle, abortable, join};
use holdfast_client::Mode;
use holdfast_transport::spawn_without_signals;

use super::{Sections, record};
use crate::heap::roots;
use crate::lock::lock;
use crate::space::patrols::TICK;
use crate::{AsyncSection, Error, Result, Space, block_on};

const LOOK_EVERY: Duration = Duration::from_secs(1);
/// A home keeps freed pages until it has heard that no reader needs them.
const TIME_TO_DROP: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(crate) struct Sweeper {
    state: Mutex<State>,
    called: Condvar,
    is_at_work: AtomicBool,
}

#[derive(Default)]
struct State {
    /// The ids of this process's live loads, each with its thread if it blocks one. Any other record of the process is over.
    held: BTreeMap<u64, Option<u32>>,
    /// How many have been abandoned.
    abandoned_count: u64,
    /// When a sweep last found an arena to free.
    freed_at: Option<Instant>,
    is_called: bool,
    is_stopped: bool,
    under_way: Option<AbortHandle>,
    thread: Option<JoinHandle<()>>,
}

impl Sweeper {
    /// `space` must not keep the process attached. If there is no thread to be had, other processes and later loads sweep.
    pub fn start(&self, space: Space) {
        let sections = Sections::in_background(space);
        let (preparing, prepared) = mpsc::channel::<()>();
        let thread = spawn_without_signals("holdfast-sweep", move || {
            crate::prepare_thread();
            drop(preparing);
            sections.space.0.sweeper.run(&sections);
        });
        // The C library aborts a program that has used up its memory before a new thread has made its thread-locals.
        let _ = prepared.recv();
        lock(&self.state).thread = thread.ok();
    }

    pub fn stop(&self) {
        let mut state = lock(&self.state);
        state.is_stopped = true;
        if let Some(sweep) = &state.under_way {
            sweep.abort();
        }
        let thread = state.thread.take();
        drop(state);
        self.called.notify_one();
        if let Some(thread) = thread {
            let _ = thread.join();
        }
    }

    /// They are no reason to start another lane.
    pub fn open_sections(&self) -> usize {
        self.is_at_work.load(Relaxed).into()
    }

    pub(super) fn hold(&self, id: u64, thread: Option<u32>) {
        lock(&self.state).held.insert(id, thread);
    }

    pub(super) fn is_held(&self, id: u64) -> bool {
        lock(&self.state).held.contains_key(&id)
    }

    pub(super) fn is_held_by(&self, id: u64, thread: u32) -> bool {
        lock(&self.state).held.get(&id) == Some(&Some(thread))
    }

    pub(super) fn has_just_freed(&self) -> bool {
        lock(&self.state).freed_at.is_some_and(|at| at.elapsed() < TIME_TO_DROP)
    }

    pub(super) fn abandon(&self, id: u64) {
        let mut state = lock(&self.state);
        state.held.remove(&id);
        state.abandoned_count += 1;
        state.is_called = true;
        self.called.notify_one();
    }

    /// Has it look at once whether anything is due.
    pub(crate) fn call(&self) {
        lock(&self.state).is_called = true;
        self.called.notify_one();
    }

    fn run(&self, sections: &Sections) {
        let patrols = &sections.space.0.patrols;
        let (mut fences_swept, mut abandoned_swept) = (None, 0);
        // When it last swept, and how many loads had been abandoned by then.
        let mut last_sweep: Option<(Instant, u64)> = None;
        let mut state = lock(&self.state);
        while !state.is_stopped {
            state.is_called = false;
            let fenced_count = sections.lane.shared.fenced_count();
            let abandoned_count = state.abandoned_count;
            let is_sure = abandoned_count != abandoned_swept;
            let sweeps = (Some(fenced_count) != fences_swept || is_sure)
                && last_sweep
                    .is_none_or(|(at, count)| at.elapsed() >= LOOK_EVERY || count != abandoned_count);
            let due = patrols.due(fenced_count);
            if sweeps || !due.is_empty() {
                let sweep = async { sweeps && sweep_if_needed(sections, is_sure).await.is_ok() };
                let (work, handle) = abortable(join(sweep, patrols.search(sections, due, fenced_count)));
                state.under_way = Some(handle);
                drop(state);
                self.is_at_work.store(true, Relaxed);
                if block_on(work) == Ok((true, ())) {
                    (fences_swept, abandoned_swept) = (Some(fenced_count), abandoned_count);
                }
                if sweeps {
                    last_sweep = Some((Instant::now(), abandoned_count));
                }
                self.is_at_work.store(false, Relaxed);
                state = lock(&self.state);
            }
            let pause = if patrols.is_empty() { LOOK_EVERY } else { TICK };
            let woken = self.called.wait_timeout_while(state, pause, |it| !it.is_called && !it.is_stopped);
            state = woken.unwrap_or_else(PoisonError::into_inner).0;
        }
    }
}

async fn sweep_if_needed(sections: &Sections, is_sure: bool) -> Result<()> {
    if is_sure || may_have_records(sections).await? { sweep(sections).await } else { Ok(()) }
}

/// Most clusters have none. A peek says so without a stamp, a turn or a place in the cache.
pub(super) async fn may_have_records(sections: &Sections) -> Result<bool> {
    let mut section = sections.begin_in(Mode::ReadOnly);
    roots::seems_set(&section.books(), &mut section, record::ROOT_NAME).await.ok_or(Error::Conflict(None))
}

/// Frees the arenas and the record of every load that is over, one block to a section.
pub(super) async fn sweep(sections: &Sections) -> Result<()> {
    let mut section = sections.begin();
    loop {
        let has_freed = free_one(&mut section, sections).await;
        if !section.finish(has_freed.is_ok()).await? {
            continue;
        }
        if !has_freed? {
            return Ok(());
        }
        section = sections.begin();
    }
}

async fn free_one(section: &mut AsyncSection, sections: &Sections) -> Result<bool> {
    let records = record::list(section).await?;
    let Some(index) = records.iter().position(|it| it.owner.is_over(sections)) else { return Ok(false) };
    if records[index].owner.has_arenas() {
        lock(&sections.space.0.sweeper.state).freed_at = Some(Instant::now());
    }
    records[index].shrink(section, records[..index].last()).await.map(|()| true)
}
