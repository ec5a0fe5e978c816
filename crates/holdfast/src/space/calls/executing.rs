//! The threads of a process that executes calls for the cluster.
//!
//! For each key, one thread runs the [executor](holdfast_client::executor) and the procedures. A procedure may hang, and no thread can be
//! stopped from outside, so a second one watches. If a run lasts too long it leaves that thread behind and starts another,
//! which sends the call back to its caller.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::io;
use std::os::unix::thread::JoinHandleExt;
use std::pin::Pin;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicUsize};
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, Waker};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use bytes::Bytes;
use holdfast_client::Label;
use holdfast_client::executor::{ExecutorConfig, Geometry, Procedures, Ran, Workspace, execute};
use holdfast_client::recall_calls;
use holdfast_transport::spawn_with_stack;
use holdfast_wire::contention::{Decline, Event};
use holdfast_wire::message::{CLAIM_LAPSE, Call, CallId, ExecutorKey, ProcedureId};
use holdfast_wire::space::LINE_BYTES;

use super::procedures::{Offer, encode_failure};
use super::surroundings::{Conventions, Sightings, locale_changes};
use crate::heap::allocator::Heap;
use crate::heap::books::Books;
use crate::lane::{AbortOnPanic, Lane, LanePort};
use crate::lock::lock;
use crate::{Addr, AsyncSection, Section, Space, block_on, exits};

/// A run has overrun once the watcher has seen it this many times, which is before the homes give the executor up. Time
/// that the whole process was paused for does not count.
const LOOKS_BEFORE_OVERRUN: u32 = 40;
const LOOK_EVERY: Duration = CLAIM_LAPSE.checked_div(60).expect("60 is not 0");
/// A procedure whose runs keep taking this long would hold up all others, so for a while its calls are declined.
const SLOW_RUN: Duration = Duration::from_millis(25);
const SLOW_RUNS_IN_A_ROW: u32 = 4;
/// Slow runs are in a row unless the executor has had this many times as long for others in between. Quick runs take no time to
/// speak of, so however many there are, they excuse nothing.
const REST_AFTER_SLOW_RUN: u32 = 4;
const DECLINE_SLOW_FOR: Duration = Duration::from_secs(1);
/// The whole cluster waits for this thread, and its machine's other threads would take a third of its time.
const NICENESS: libc::c_int = -10;
/// For the executor's own frames, beside as much as its callers have.
const OWN_STACK_BYTES: usize = 1 << 20;

/// A process's executors: at most one for each key.
#[derive(Default)]
pub(super) struct Executing {
    watchers: Mutex<BTreeMap<ExecutorKey, JoinHandle<()>>>,
    is_closed: AtomicBool,
    /// How many threads may be in a procedure, those that were left behind included. Each releases as it leaves, since
    /// the program may free what its procedures use once detach has seen none.
    runners: AtomicUsize,
    /// How many of the process's own calls may be waiting for an executor.
    own_calls: AtomicUsize,
    /// In the order of the offers.
    paces: Mutex<Vec<Pace>>,
}

#[derive(Clone, Copy, Default)]
struct Pace {
    slow_runs: u32,
    declined_until: Option<Instant>,
    /// From then on a quick run ends the row.
    forgiven_at: Option<Instant>,
}

impl Pace {
    fn note_slow_run(&mut self, took: Duration, now: Instant) {
        self.slow_runs += 1;
        self.declined_until = (self.slow_runs >= SLOW_RUNS_IN_A_ROW).then(|| now + DECLINE_SLOW_FOR);
        // A longer run has met a pause of the whole process.
        let rest = took.min(CLAIM_LAPSE) * REST_AFTER_SLOW_RUN;
        self.forgiven_at = Some(self.declined_until.unwrap_or(now) + rest);
    }

    fn note_quick_run(&mut self, now: Instant) {
        if self.forgiven_at <= Some(now) {
            *self = Pace::default();
        }
    }
}

/// What a runner shares with its watcher.
#[derive(Default)]
struct Watch {
    /// The run that is under way: its number, its call and the place of its procedure.
    running: Mutex<Option<(u64, CallId, usize)>>,
    is_dismissed: AtomicBool,
    /// Wakes the runner. Its lane may be stopped before it would.
    waker: Mutex<Option<Waker>>,
    /// The kernel's number for the runner, from before its first run.
    thread: AtomicU32,
}

impl Watch {
    /// A runner that is left behind may spin for ever, and must no longer [go first](NICENESS).
    fn leave_behind(&self) {
        self.is_dismissed.store(true, Relaxed);
        lock(&self.waker).iter().for_each(Waker::wake_by_ref);
        // While it is in a run its thread cannot end, so the number is still its own.
        let running = lock(&self.running);
        if running.is_some() {
            // SAFETY: neither call has conditions. The runner began with this thread's niceness.
            unsafe {
                let usual = libc::getpriority(libc::PRIO_PROCESS, 0);
                libc::setpriority(libc::PRIO_PROCESS, self.thread.load(Relaxed), usual);
            }
        }
    }
}

/// While it lives, a call of this process may be sent. There may be no other process to execute it.
pub(super) struct OwnCall<'a>(&'a Executing);

impl Drop for OwnCall<'_> {
    fn drop(&mut self) {
        self.0.own_calls.fetch_sub(1, SeqCst);
    }
}

impl Executing {
    /// Nothing, if the process [is retiring](is_retiring). Its executor could only decline, and would keep others from taking over.
    pub fn may_send(&self) -> Option<OwnCall<'_>> {
        self.own_calls.fetch_add(1, SeqCst);
        Some(OwnCall(self)).filter(|_| !is_retiring())
    }

    /// Starts an executor on the lane, unless the process has one for the procedure's key. If it cannot have its two threads, the lane's calls of the
    /// procedure come back to their callers.
    pub fn volunteer(&self, space: &Space, lane: &Arc<Lane>, procedure: ProcedureId) {
        let key = procedure.key();
        let mut watchers = lock(&self.watchers);
        if self.is_closed.load(Relaxed) || watchers.get(&key).is_some_and(|thread| !thread.is_finished()) {
            return;
        }
        exits::watch_any_thread();
        let (space, its_lane) = (space.for_library(), lane.clone());
        let work = move || {
            if watch(&space, &its_lane, key).is_err() {
                recall_calls(&mut LanePort::new(&its_lane), procedure);
            }
        };
        match spawn_with_stack("holdfast-watch", 256 << 10, work) {
            Ok(watcher) => drop(watchers.insert(key, watcher)),
            Err(_) => recall_calls(&mut LanePort::new(lane), procedure),
        }
    }

    /// Ends the executors, and waits for a procedure that is running, since it may use what its program is about to free.
    pub fn close(&self, timeout: Duration) {
        let watchers = {
            let mut watchers = lock(&self.watchers);
            self.is_closed.store(true, Relaxed);
            std::mem::take(&mut *watchers)
        };
        // SAFETY: `pthread_self` has no conditions.
        let this_thread = unsafe { libc::pthread_self() };
        for thread in watchers.into_values().filter(|thread| thread.as_pthread_t() != this_thread) {
            thread.join().expect("the watcher does not panic");
        }
        let began = Instant::now();
        while self.runners.load(Acquire) > 0 && began.elapsed() < timeout {
            std::thread::sleep(LOOK_EVERY / 10);
        }
    }
}

/// Whether this process is to execute no more calls, and so to send none.
fn is_retiring() -> bool {
    exits::has_begun() || Conventions::keep_changing()
}

/// Fails if a runner cannot be started.
fn watch(space: &Space, lane: &Arc<Lane>, key: ExecutorKey) -> io::Result<()> {
    let executing = &space.0.calls.executing;
    let mut overran = Vec::new();
    while let Some((call, procedure)) = watch_one_runner(space, lane, key, overran.clone())? {
        overran.push(call);
        // A call that has outlived two executors is not handed out again.
        overran.drain(..overran.len().saturating_sub(16));
        lock(&executing.paces)[procedure].note_slow_run(CLAIM_LAPSE, Instant::now());
    }
    Ok(())
}

/// Returns the call that overran and its procedure, or nothing once the executor has ended.
fn watch_one_runner(
    space: &Space,
    lane: &Arc<Lane>,
    key: ExecutorKey,
    overran: Vec<CallId>,
) -> io::Result<Option<(CallId, usize)>> {
    let executing = &space.0.calls.executing;
    let watch = Arc::<Watch>::default();
    let (its_space, its_lane, its_watch) = (space.clone(), lane.clone(), watch.clone());
    executing.runners.fetch_add(1, Relaxed);
    let stack_bytes =
        space.0.calls.registry.definitions().offers.iter().map(Offer::stack_bytes).max().unwrap_or(0);
    let thread = spawn_with_stack("holdfast-calls", stack_bytes + OWN_STACK_BYTES, move || {
        let _abort = AbortOnPanic;
        run(&its_space, &its_lane, key, its_watch, overran, stack_bytes);
        its_space.0.calls.executing.runners.fetch_sub(1, Release);
    });
    let thread = thread.inspect_err(|_| _ = executing.runners.fetch_sub(1, Relaxed))?;
    let (mut seen, mut looks) = (None, 0);
    while !thread.is_finished() && !executing.is_closed.load(Relaxed) {
        std::thread::sleep(LOOK_EVERY);
        let running = *lock(&watch.running);
        looks = if std::mem::replace(&mut seen, running) == running { looks + 1 } else { 0 };
        if let Some((_, call, procedure)) = running.filter(|_| looks >= LOOKS_BEFORE_OVERRUN) {
            watch.leave_behind();
            return Ok(Some((call, procedure)));
        }
    }
    watch.leave_behind();
    Ok(None)
}

fn run(
    space: &Space,
    lane: &Arc<Lane>,
    key: ExecutorKey,
    watch: Arc<Watch>,
    overran: Vec<CallId>,
    stack_bytes: usize,
) {
    // SAFETY: `gettid` has no conditions.
    watch.thread.store(unsafe { libc::gettid() }.cast_unsigned(), Relaxed);
    go_first();
    let heap = Heap::for_executor(Books::of(&space.0.layout), Some(space.0.size.clone()));
    let mut runner = Runner {
        section: Section::new(AsyncSection::for_executor(space.clone(), LanePort::new(lane), heap.clone())),
        errands: Vec::new(),
        heap,
        offers: Vec::new(),
        stack_bytes,
        sightings: Sightings::default(),
        ids: Vec::new(),
        key,
        runs: 0,
        watch,
        overran,
    };
    let memory_bytes = space.0.options.cache_mib.saturating_mul(1 << 20).max(1 << 20);
    let config = ExecutorConfig {
        memory_bytes,
        geometry: Box::new(Books::of(&space.0.layout).largest()),
        expect_random_access: prefer_huge_pages,
    };
    block_on(async {
        let waker = poll_fn(|context| Poll::Ready(context.waker().clone())).await;
        *lock(&runner.watch.waker) = Some(waker);
        execute(|| LanePort::new(lane), lane.shared.clone(), config, &mut runner).await;
    });
}

/// Threads and processes that a procedure starts may outlive its run, and nobody watches them. So they do not inherit the priority.
fn go_first() {
    // SAFETY: zeroes are a valid `sched_param`, and it outlives the call. On Linux these change only this thread, and without the
    // right to, nothing.
    unsafe {
        let policy = libc::sched_getscheduler(0) | libc::SCHED_RESET_ON_FORK;
        if libc::sched_setscheduler(0, policy, &std::mem::zeroed()) == 0 {
            libc::nice(NICENESS);
        }
    }
}

/// Following pointers through a large structure misses the processor's table of pages at every step otherwise.
fn prefer_huge_pages(memory: *const [u8]) {
    const HUGE_PAGE_BYTES: usize = 2 << 20;
    // A small executor stays within the first stretch, and so uses little memory.
    let start = (memory.addr() + 1).next_multiple_of(HUGE_PAGE_BYTES);
    let end = (memory.addr() + memory.len()) / HUGE_PAGE_BYTES * HUGE_PAGE_BYTES;
    if start < end {
        // SAFETY: this advice changes no content, and the range lies within an allocation.
        unsafe {
            libc::madvise(
                memory.cast::<libc::c_void>().with_addr(start).cast_mut(),
                end - start,
                libc::MADV_HUGEPAGE,
            )
        };
    }
}

struct Runner {
    /// Every run gets this one.
    section: Section,
    heap: Arc<Heap>,
    /// The heap's searches for room.
    errands: Vec<Pin<Box<dyn Future<Output = ()>>>>,
    offers: Vec<Offer>,
    /// What its thread has for a run.
    stack_bytes: usize,
    sightings: Sightings,
    ids: Vec<ProcedureId>,
    key: ExecutorKey,
    runs: u64,
    watch: Arc<Watch>,
    overran: Vec<CallId>,
}

impl Runner {
    fn with_pace<T>(&self, procedure: usize, work: impl FnOnce(&mut Pace) -> T) -> T {
        let mut paces = lock(&self.section.space().0.calls.executing.paces);
        let len = paces.len().max(procedure + 1);
        paces.resize(len, Pace::default());
        work(&mut paces[procedure])
    }

    fn decline(&self, call: &Call, why: Decline) -> Ran {
        let key = super::short_id(call.procedure);
        let ledger = &self.section.space().0.first_lane.shared.contention;
        ledger.count(&Label::Place(b"", 0), |record| record.count(Event::Declined(why), key, 1));
        Ran::Declined
    }
}

impl Procedures for Runner {
    fn defined(&mut self) -> &[ProcedureId] {
        let definitions = self.section.space().0.calls.registry.definitions();
        for offer in &definitions.offers[self.offers.len()..] {
            // Its successor will have a stack that is large enough.
            if offer.stack_bytes() > self.stack_bytes {
                self.watch.is_dismissed.store(true, Relaxed);
                break;
            }
            self.offers.push(offer.clone());
            self.ids.push(offer.id.with_key(self.key));
        }
        &self.ids
    }

    fn key(&self) -> ExecutorKey {
        self.key
    }

    fn run(&mut self, call: &Call, workspace: &mut Box<Workspace>) -> Ran {
        let Some(place) = self.ids.iter().position(|&id| id == call.procedure) else { return Ran::Declined };
        let began = Instant::now();
        let pace = self.with_pace(place, |pace| *pace);
        let is_slow = pace.declined_until > Some(began) || self.overran.contains(&call.id);
        let Offer { procedure, surroundings, .. } = &self.offers[place];
        let has_callers_conventions =
            |seen: &mut Sightings| surroundings.is_none_or(|it| seen.look() == Some(it.conventions));
        // A change is counted late, so the count is taken before the first look and after the last.
        let changes_before = locale_changes();
        if is_slow {
            return self.decline(call, Decline::Slow);
        }
        if !procedure.has_this_threads_float_mode() || !has_callers_conventions(&mut self.sightings) {
            return self.decline(call, Decline::Surroundings);
        }
        let Some(_exit_waits) = exits::Run::begin().filter(|_| !self.is_dismissed()) else {
            return self.decline(call, Decline::Exiting);
        };
        self.runs += 1;
        *lock(&self.watch.running) = Some((self.runs, call.id, place));
        let mut output = vec![0; procedure.raw.output_len];
        self.section.0.begin_run(workspace, call.id.id.epoch);
        let result = procedure.run(&mut self.section, &call.input, &mut output);
        if let Err(error) = &result
            && error.is_retryable()
        {
            self.section.fail(error.clone());
        }
        self.section.0.end_run(workspace, result.is_ok());
        *lock(&self.watch.running) = None;
        let ended = Instant::now();
        if ended - began > SLOW_RUN {
            self.with_pace(place, |pace| pace.note_slow_run(ended - began, ended));
        } else if pace.slow_runs > 0 {
            self.with_pace(place, |pace| pace.note_quick_run(ended));
        }
        let why = match result {
            _ if workspace.is_postponed() => return Ran::Declined,
            _ if workspace.is_unfit() => Decline::Unfit,
            _ if exits::has_begun() => Decline::Exiting,
            _ if !has_callers_conventions(&mut self.sightings) => Decline::Surroundings,
            Ok(()) if procedure.is_built_in() => return Ran::Succeeded(without_last_zeros(&output)),
            _ if locale_changes() != changes_before => Decline::Surroundings,
            Ok(()) => return Ran::Succeeded(output.into()),
            Err(error) if error.is_retryable() => Decline::ByProcedure,
            Err(error) => return Ran::Failed(encode_failure(&error).into()),
        };
        self.decline(call, why)
    }

    fn poll_errands(&mut self, context: &mut Context) {
        while let Some(errand) = self.heap.next_errand() {
            let (heap, mut section) = (self.heap.clone(), self.section.space().begin_async());
            self.errands.push(Box::pin(async move { heap.run_errand(errand, &mut section).await }));
        }
        self.errands.retain_mut(|errand| errand.as_mut().poll(context).is_pending());
    }

    fn is_dismissed(&self) -> bool {
        // One that is retiring stays only to send the process's own calls back to their threads.
        let has_no_own_calls = || self.section.space().0.calls.executing.own_calls.load(SeqCst) == 0;
        self.watch.is_dismissed.load(Relaxed) || (is_retiring() && has_no_own_calls())
    }
}

fn without_last_zeros(output: &[u8]) -> Bytes {
    let zeros = output.as_rchunks().1.iter().rev().take_while(|&&word| word == [0; 8]).count() * 8;
    Bytes::copy_from_slice(&output[..output.len() - zeros])
}

impl Geometry for Books {
    fn offset_of(&self, word: u64) -> Option<u64> {
        Some(Books::offset_of(self, Addr(word))).filter(|&offset| self.covers(offset))
    }

    fn entry_of(&self, offset: u64) -> u64 {
        self.entry_at(offset)
    }

    fn block_len(&self, offset: u64, line: &[u8; LINE_BYTES]) -> Option<u64> {
        self.short_block_len(offset, line)
    }

    fn is_read_by_all(&self, offset: u64) -> bool {
        self.is_of_marks(offset)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// One run in so many takes 300 ms, and the others 1 ms. Returns the most time that the slow ones have had between two declines,
    /// and whether there was a decline.
    fn longest_stretch(one_in: u32) -> (Duration, bool) {
        let (mut pace, began) = (Pace::default(), Instant::now());
        let (mut now, mut slow, mut longest, mut was_declined) =
            (began, Duration::ZERO, Duration::ZERO, false);
        for nth in 1..=10_000 {
            if let Some(until) = pace.declined_until.filter(|&until| until > now) {
                now = until;
                slow = Duration::ZERO;
                was_declined = true;
            }
            let took = Duration::from_millis(if nth % one_in == 0 { 300 } else { 1 });
            now += took;
            if took > SLOW_RUN {
                pace.note_slow_run(took, now);
                slow += took;
                longest = longest.max(slow);
            } else {
                pace.note_quick_run(now);
            }
        }
        (longest, was_declined)
    }

    #[test]
    fn quick_runs_in_between_do_not_let_a_slow_procedure_hold_the_executor() {
        assert_eq!(longest_stretch(30), (Duration::from_millis(1200), true));
    }

    #[test]
    fn a_procedure_that_is_seldom_slow_is_not_declined() {
        assert!(!longest_stretch(2000).1);
    }
}
