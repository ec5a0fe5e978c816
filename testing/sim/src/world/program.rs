//! What a simulated thread has instead of the library and the operating system.
//!
//! A thread is a future. It runs the real [`Try`], whose [`Port`] leads to its compute node's desk.

use std::cell::RefCell;
use std::pin::Pin;
use std::rc::Rc;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use holdfast_checker::Event;
use holdfast_client::{ClaimBound, Completion, Mode, Note, Port, Request, Shared, Try};
use holdfast_wire::Now;
use holdfast_wire::ids::{TryId, TryName};
use rustc_hash::FxHashMap;

use crate::{Coverage, Micros, Seen};

/// The longest that one call waits, as in the library.
pub(super) const TIMEOUT: Duration = Duration::from_secs(10);

/// What all programs write down, outside the system and safe from its faults.
#[derive(Default)]
pub struct Books {
    /// The checker's record.
    pub history: Vec<Event>,
    /// Tries that changed something and called commit, or may yet: by the checker's name and the system's.
    pub ids: Vec<(holdfast_checker::TryId, TryName)>,
    /// The tries that the oracle judges byte by byte.
    pub scribbles: Vec<super::Scribble>,
    /// The checker's tries that did not commit.
    pub glimpses: Vec<super::Glimpse>,
    /// Who knows of which commit since when.
    pub told: Vec<super::Told>,
    /// Every call that was made.
    pub calls: Vec<super::MadeCall>,
    /// Every run of their procedures.
    pub runs: Vec<super::ProcedureRun>,
    /// What the programs have seen.
    pub coverage: Coverage,
    /// The longest that a read-only section has taken which did not dawdle itself.
    pub slowest_brisk_reader: Micros,
    /// How many threads were started to run a single section.
    pub extra_threads: u16,
    /// How long a witness must keep a fenced program's outcomes.
    pub days: super::days::Days,
    /// The load is to finish its sections and begin no more.
    pub closing: bool,
}

/// Names a call: the thread that waits, and a number.
pub(super) type Ticket = (usize, u64);

#[allow(clippy::large_enum_variant, reason = "most are calls")]
pub(super) enum Errand {
    Call(Ticket, Request),
    Tell(Note),
}

/// Where a compute node's threads meet its coordinator.
#[derive(Default)]
pub(super) struct Desk {
    pub now: Micros,
    pub local_now: Now,
    /// The thread that is being polled.
    pub running: usize,
    /// When it wants to be polled again, if it sleeps.
    pub alarm: Option<Micros>,
    /// Counts the times that all naps were cut short.
    pub rousings: u64,
    pub calls: u64,
    /// 0, or the compute node that it has become since it resumed from a snapshot.
    pub copy: u64,
    pub errands: Vec<Errand>,
    /// Threads that other threads have started in this round.
    pub spawned: Vec<Pin<Box<dyn Future<Output = ()>>>>,
    pub completions: FxHashMap<Ticket, Completion>,
}

/// A thread's handle on its compute node. Its clones share that.
#[derive(Clone)]
pub struct Program {
    pub(super) desk: Rc<RefCell<Desk>>,
    pub(super) shared: Arc<Shared>,
    /// Shared by all programs in the world.
    pub books: Rc<RefCell<Books>>,
    /// Its compute node's number.
    pub process: u16,
    /// Compute nodes that share a cache stand for one process's I/O threads. This is the number of the first of them.
    pub cache_owner: u16,
    /// The longest that one call waits.
    pub timeout: Duration,
    /// How long its retries may keep others waiting.
    pub claim_bound: ClaimBound,
}

impl Program {
    /// What it has in common with its coordinator, for calls and executors.
    pub fn shared(&self) -> Arc<Shared> {
        self.shared.clone()
    }

    /// Begins a section's first try, on the real client code.
    pub fn begin(&self, mode: Mode) -> Try<Program> {
        Try::begin(self.clone(), self.shared.clone(), mode)
    }

    /// Starts another thread on this compute node.
    pub fn spawn(&self, thread: impl Future<Output = ()> + 'static) {
        self.desk.borrow_mut().spawned.push(Box::pin(thread));
    }

    /// None while the compute node is joining.
    pub fn epoch(&self) -> Option<holdfast_wire::Epoch> {
        self.shared.epoch()
    }

    /// What a copy's threads see of being one, as they might from the host's name.
    pub fn copy(&self) -> u64 {
        self.desk.borrow().copy
    }

    /// The true time, which only the record may know.
    pub fn true_time(&self) -> Micros {
        self.desk.borrow().now
    }

    /// Counts something that the program has seen.
    pub fn note(&self, seen: Seen) {
        self.books.borrow_mut().coverage.note(seen);
    }

    /// Appends to the checker's record, which survives the program's death.
    pub fn record(&self, events: impl IntoIterator<Item = Event>) {
        self.books.borrow_mut().history.extend(events);
    }

    /// The program has just been told that this try committed.
    pub fn note_committed(&self, id: TryId) {
        let told = super::Told { id, at: self.true_time() };
        self.books.borrow_mut().told.push(told);
    }

    /// Lets simulated time pass for this thread alone.
    pub async fn sleep(&self, duration: Micros) {
        self.wait(duration, None).await;
    }

    /// Sleeps, unless [`World::rouse`](super::World::rouse) is called.
    pub async fn nap(&self, duration: Micros) {
        let rousings = self.desk.borrow().rousings;
        self.wait(duration, Some(rousings)).await;
    }

    async fn wait(&self, duration: Micros, rousings: Option<u64>) {
        let end = self.true_time() + duration;
        std::future::poll_fn(|_| {
            let mut desk = self.desk.borrow_mut();
            if desk.now >= end || rousings.is_some_and(|then| then != desk.rousings) {
                return Poll::Ready(());
            }
            desk.alarm = Some(end);
            Poll::Pending
        })
        .await;
    }
}

impl Port for Program {
    fn now(&self) -> Now {
        self.desk.borrow().local_now
    }

    fn timeout(&self) -> Duration {
        self.timeout
    }

    /// Mirrors must draw alike until they are copies.
    fn random(&self) -> u64 {
        self.copy()
    }

    fn claim_bound(&self) -> ClaimBound {
        self.claim_bound
    }

    fn thread(&self) -> u32 {
        self.desk.borrow().running as u32
    }

    async fn call(&mut self, request: Request) -> Completion {
        let ticket = {
            let mut desk = self.desk.borrow_mut();
            desk.calls += 1;
            let ticket = (desk.running, desk.calls);
            desk.errands.push(Errand::Call(ticket, request));
            ticket
        };
        std::future::poll_fn(|_| {
            self.desk.borrow_mut().completions.remove(&ticket).map_or(Poll::Pending, Poll::Ready)
        })
        .await
    }

    fn tell(&mut self, note: Note) {
        self.desk.borrow_mut().errands.push(Errand::Tell(note));
    }
}
