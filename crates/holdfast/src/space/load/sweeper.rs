//! Freeing what loads have left: those that failed or were dropped in this process, and those whose process was fenced.
//!
//! The heap has no process of its own, so every program has a thread for this. It looks for records when the program attaches, and
//! whenever an epoch of the cluster has ended. In between it sends nothing, unless it has queues to [patrol](crate::space::patrols).

use std::collections::BTreeMap;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Condvar, Mutex, PoisonError, mpsc};
use std::task::{Context, Poll, Wake, Waker};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use holdfast_client::Mode;
use holdfast_transport::spawn_without_signals;

use super::{Sections, record};
use crate::heap::roots;
use crate::lock::lock;
use crate::space::patrols::TICK;
use crate::{AsyncSection, Error, Result, Space};

const LOOK_EVERY: Duration = Duration::from_secs(1);
/// A home keeps freed pages until it has heard that no reader needs them.
const TIME_TO_DROP: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(crate) struct Sweeper {
    state: Mutex<State>,
    alarm: Arc<Alarm>,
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
    is_stopped: bool,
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
        let thread = state.thread.take();
        drop(state);
        self.call();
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
        drop(state);
        self.call();
    }

    /// Has it look at once whether anything is due.
    pub(crate) fn call(&self) {
        self.alarm.ring();
    }

    /// The sweep and each search go on by themselves, so one that waits for a lost home holds up no other.
    fn run(&self, sections: &Sections) {
        let patrols = &sections.space.0.patrols;
        let waker = Waker::from(self.alarm.clone());
        let context = &mut Context::from_waker(&waker);
        let (mut searches, mut sweep) = (FuturesUnordered::new(), None);
        let (mut fences_swept, mut abandoned_swept) = (None, 0);
        // When it last swept, and how many loads had been abandoned by then.
        let mut last_sweep: Option<(Instant, u64)> = None;
        loop {
            let State { is_stopped, abandoned_count, .. } = *lock(&self.state);
            if is_stopped {
                return;
            }
            let fenced_count = sections.lane.shared.fenced_count();
            let is_sure = abandoned_count != abandoned_swept;
            let is_rested =
                last_sweep.is_none_or(|(at, count)| at.elapsed() >= LOOK_EVERY || count != abandoned_count);
            if sweep.is_none() && (Some(fenced_count) != fences_swept || is_sure) && is_rested {
                sweep = Some((Box::pin(sweep_if_needed(sections, is_sure)), fenced_count, abandoned_count));
            }
            searches.extend(patrols.begin_searches(sections));
            self.is_at_work.store(sweep.is_some() || !searches.is_empty(), Relaxed);
            while searches.poll_next_unpin(context) == Poll::Ready(Some(())) {
                // It may have missed a fence.
                waker.wake_by_ref();
            }
            if let Some((work, fenced_count, abandoned_count)) = &mut sweep
                && let Poll::Ready(result) = work.poll_unpin(context)
            {
                if result.is_ok() {
                    (fences_swept, abandoned_swept) = (Some(*fenced_count), *abandoned_count);
                }
                last_sweep = Some((Instant::now(), *abandoned_count));
                sweep = None;
                continue;
            }
            self.alarm.sleep(if patrols.is_empty() { LOOK_EVERY } else { TICK });
        }
    }
}

#[derive(Default)]
struct Alarm {
    has_rung: Mutex<bool>,
    ringing: Condvar,
}

impl Alarm {
    fn sleep(&self, longest: Duration) {
        let woken = self.ringing.wait_timeout_while(lock(&self.has_rung), longest, |has_rung| !*has_rung);
        *woken.unwrap_or_else(PoisonError::into_inner).0 = false;
    }

    fn ring(&self) {
        *lock(&self.has_rung) = true;
        self.ringing.notify_one();
    }
}

impl Wake for Alarm {
    fn wake(self: Arc<Self>) {
        self.ring();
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
