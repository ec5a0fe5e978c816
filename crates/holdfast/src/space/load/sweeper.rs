//! Freeing what loads have left: those that failed or were dropped in this process, and those whose process was fenced.
//!
//! The heap has no process of its own, so every program has a thread for this. It looks for records when the program attaches, and
//! whenever an epoch of the cluster has ended. In between it sends nothing.

use std::collections::BTreeSet;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Condvar, Mutex, PoisonError};
use std::thread::JoinHandle;
use std::time::Duration;

use futures_util::future::{AbortHandle, abortable};
use holdfast_client::Mode;
use holdfast_transport::spawn_without_signals;

use super::{Sections, record};
use crate::heap::roots;
use crate::lock::lock;
use crate::{AsyncSection, Error, Result, Space, block_on};

const LOOK_EVERY: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Sweeper {
    state: Mutex<State>,
    called: Condvar,
    is_at_work: AtomicBool,
}

#[derive(Default)]
struct State {
    /// The ids of this process's loads that are over, and may still have a record.
    abandoned: BTreeSet<u64>,
    is_called: bool,
    is_stopped: bool,
    under_way: Option<AbortHandle>,
    thread: Option<JoinHandle<()>>,
}

impl Sweeper {
    /// `space` must not keep the process attached. If there is no thread to be had, other processes and later loads sweep.
    pub fn start(&self, space: Space) {
        let sections = Sections { lane: space.0.first_lane.clone(), space, are_counted: false };
        let thread = spawn_without_signals("holdfast-sweep", move || sections.space.0.sweeper.run(&sections));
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

    pub(super) fn abandon(&self, id: u64) {
        let mut state = lock(&self.state);
        state.abandoned.insert(id);
        state.is_called = true;
        self.called.notify_one();
    }

    fn run(&self, sections: &Sections) {
        let mut swept_up_to = None;
        let mut state = lock(&self.state);
        while !state.is_stopped {
            state.is_called = false;
            let fenced_count = Some(sections.lane.shared.fenced_count());
            if fenced_count != swept_up_to || !state.abandoned.is_empty() {
                let (work, handle) = abortable(sweep_if_needed(sections, !state.abandoned.is_empty()));
                state.under_way = Some(handle);
                drop(state);
                self.is_at_work.store(true, Relaxed);
                if block_on(work) == Ok(Ok(())) {
                    swept_up_to = fenced_count;
                }
                self.is_at_work.store(false, Relaxed);
                state = lock(&self.state);
            }
            let woken =
                self.called.wait_timeout_while(state, LOOK_EVERY, |it| !it.is_called && !it.is_stopped);
            state = woken.unwrap_or_else(PoisonError::into_inner).0;
        }
    }
}

/// Most clusters have no record. A peek says so without a stamp, a turn or a place in the cache.
async fn sweep_if_needed(sections: &Sections, is_sure: bool) -> Result<()> {
    if !is_sure {
        let mut section = sections.begin_in(Mode::ReadOnly);
        let seems_set = roots::seems_set(&section.books(), &mut section, record::ROOT_NAME).await;
        if !seems_set.ok_or(Error::Conflict(None))? {
            return Ok(());
        }
    }
    sweep(sections).await
}

/// Frees the arenas and the record of every load that is over, one block to a section.
pub(super) async fn sweep(sections: &Sections) -> Result<()> {
    let state = &sections.space.0.sweeper.state;
    let abandoned = lock(state).abandoned.clone();
    let mut section = sections.begin();
    loop {
        let has_freed = free_one(&mut section, sections, &abandoned).await;
        if !section.finish(has_freed.is_ok()).await? {
            continue;
        }
        if !has_freed? {
            lock(state).abandoned.retain(|id| !abandoned.contains(id));
            return Ok(());
        }
        section.retry().await?;
    }
}

async fn free_one(
    section: &mut AsyncSection,
    sections: &Sections,
    abandoned: &BTreeSet<u64>,
) -> Result<bool> {
    let records = record::list(section).await?;
    let over = records.iter().position(|it| it.owner.is_over(sections) || abandoned.contains(&it.owner.id));
    let Some(index) = over else { return Ok(false) };
    records[index].shrink(section, records[..index].last()).await.map(|()| true)
}
