//! The executor: runs the calls about busy addresses, many to a section, at the speed of local memory.
//!
//! A line that sections fight over across a network serves one of them per round trip. An executor instead keeps the busy
//! lines, and all that they lead to, in its own memory. It runs calls on them one after another, and commits those that have
//! gathered as one ordinary section, a *batch*. While one batch commits, the next already runs on its writes. If the first
//! loses, both are undone and run again.
//!
//! **Who executes never affects an answer.** A call waits at its witness, which hands it to one executor at a time, accepts it
//! in one batch at most, and answers the caller from its own log. An executor may die, hang or be doubled.
//!
//! **What a procedure sees** is the state at the executor's *time*, plus the whole calls of its batches. Each home
//! tells the executor of foreign writes to its lines before it vouches for a later time (`sessions`). If such a line was
//! touched by an undecided batch, that batch is undone first. If that is too late, because its prepares are out, nothing runs until it is
//! decided. A line that arrives stays invisible until the executor's time has reached its last change. A call does not run until that
//! time has passed its start (`starts`).
//!
//! The parts: `queue` orders the calls, `workspace` is what a run sees and can be undone, `mixing` says which
//! runs go together, `batch` packs them for the coordinator, `supply` and `crawl` keep the `store` filled, and `driver` connects all that to a port.

mod batch;
mod crawl;
mod driver;
mod index;
mod mixing;
mod queue;
mod sessions;
mod starts;
mod store;
mod supply;
mod workspace;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use holdfast_planted::{Bug, planted};
use holdfast_wire::channel::HEARTBEAT;
use holdfast_wire::ids::{Epoch, HomeId};
use holdfast_wire::kept::Kept;
use holdfast_wire::message::{Call, CallId, Event, FromExecutor, Order, ProcedureId, Return, ToExecutor};
use holdfast_wire::space::{Lines, MAX_SPACE_BYTES};
use holdfast_wire::time::{Now, Time};

use self::batch::{Open, Sealed};
pub use self::crawl::Geometry;
pub use self::driver::execute;
use self::queue::{Awaited, Queue};
use self::sessions::{Report, Sessions};
use self::starts::Starts;
use self::store::{
    LINES_PER_PAGE, LineNo, MAX_STORE_BYTES, RunNo, State, Store, Ticket, as_lines, line_at, numbers,
};
use self::supply::{Parts, Supply};
use self::workspace::Stop;
pub use self::workspace::Workspace;
use crate::port::{Caller, Done, Failure, News, Note, Role, Task, TryNo};
use crate::shared::Shared;

/// A round ends after this many runs or this long, so that messages are taken in and sent.
const MAX_RUNS_PER_ROUND: usize = 256;
/// About what a commit takes, so that a round adds little to a call.
const MAX_ROUND: Duration = Duration::from_millis(2);
/// A batch takes no more calls once it has touched this many lines, or has results of this size.
const MAX_BATCH_LINES: usize = 1 << 18;
const MAX_BATCH_RESULT_BYTES: usize = 8 << 20;
/// A call that gets nowhere is declined. In its caller's process it is an ordinary section, which wins in the end.
const MAX_STOPS: u32 = 1024;
const MAX_LOSSES: u32 = 8;
/// A call that has missed this many lines one by one is probably on a long walk.
const STEPS_PER_EXPLORATION: u32 = 5;

/// The procedures of a process, as its executor runs them.
pub trait Procedures {
    /// Those that are defined. It may only grow.
    fn defined(&mut self) -> &[ProcedureId];
    /// Runs a call's procedure. It may swap the workspace away meanwhile, but must put it back.
    fn run(&mut self, call: &Call, workspace: &mut Box<Workspace>) -> Ran;
    /// Gets on with whatever [postponed](Workspace::postpone) runs are waiting for.
    fn poll_errands(&mut self, _context: &mut std::task::Context) {}
    /// Whether the executor is to end now.
    fn is_dismissed(&self) -> bool;
    /// Comes before each run, for a checker that wants to know what the run should see.
    fn note_vantage(&mut self, _vantage: Vantage) {}
    /// Comes after each round of runs, for a simulator in which they take no time unless it waits here.
    fn end_round(&mut self) -> impl Future<Output = ()> {
        async {}
    }
}

/// The state that a run is shown: that at the executor's time, plus those of its earlier calls that were not saved by then.
#[derive(Clone, Copy, Debug, Default)]
pub struct Vantage {
    /// The executor's time.
    pub time: Time,
    /// How many of its runs have joined a batch and have not been undone. The latest are always undone first.
    pub earlier_calls: usize,
}

/// How a run ended, as far as its procedure knows. It is ignored if the workspace stopped the run.
#[derive(Debug)]
pub enum Ran {
    /// With its output.
    Succeeded(Bytes),
    /// With its failure. Its writes are dropped.
    Failed(Bytes),
    /// The call is to run in its caller's process.
    Declined,
}

/// An executor's settings.
pub struct ExecutorConfig {
    /// The bound on the memory for its lines.
    pub memory_bytes: usize,
    /// How to tell pointers and blocks.
    pub geometry: Box<dyn Geometry>,
    /// Is shown the memory that the lines will fill, so that it can have that backed by huge pages.
    pub expect_random_access: fn(*const [u8]),
}

struct Executor {
    shared: Arc<Shared>,
    epoch: Epoch,
    now: Now,
    sessions: Sessions,
    workspace: Box<Workspace>,
    supply: Supply,
    queue: Queue,
    starts: Starts,
    open: Open,
    sealed: Option<Sealed>,
    /// When a batch's loss was last counted against its calls.
    blamed_at: Option<Now>,
    /// How many calls its batches have committed.
    saved_calls: usize,
    progress: Progress,
    /// How many procedures the homes know of.
    offered: Vec<ProcedureId>,
    last_busy_at: Now,
    /// There is a better executor, which probably needs its lines. So it ends as soon as it has no calls, and not after a while.
    is_superseded: bool,
    next_moment: Now,
    notes: Vec<Note>,
}

/// What the executor may do besides taking in messages.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Progress {
    Running,
    /// A line of the batch that is being committed has been lost. Whether its writes and the newer lines make one state
    /// depends on whether it commits, so nothing runs or is fetched until that is known.
    AwaitingDecision,
    /// The last batch has committed at an unknown time. The next must be validated after that, so it needs a new stamp.
    NeedingStamp,
    AwaitingStamp(TryNo),
    Over,
}

impl Executor {
    fn new(shared: Arc<Shared>, epoch: Epoch, mut config: ExecutorConfig, now: Now) -> Executor {
        config.memory_bytes = config.memory_bytes.min(MAX_STORE_BYTES);
        let homes = shared.home_count();
        Executor {
            sessions: Sessions::new(shared.clone(), epoch, homes, now),
            workspace: Box::new(Workspace::new(shared.slot_map(), Store::new(homes, &config), homes)),
            supply: Supply::new(config.geometry, config.memory_bytes),
            queue: Queue::new(shared.timers.failover, shared.slow_log),
            starts: Starts::default(),
            open: Open::default(),
            sealed: None,
            blamed_at: None,
            saved_calls: 0,
            progress: Progress::Running,
            offered: Vec::new(),
            last_busy_at: now,
            is_superseded: false,
            next_moment: now,
            notes: Vec::new(),
            shared,
            epoch,
            now,
        }
    }

    fn set_now(&mut self, now: Now) {
        self.now = now;
        self.queue.now = now;
    }

    fn first_undecided(&self) -> RunNo {
        self.sealed.as_ref().map_or(self.workspace.log.first_run, Sealed::first_run)
    }

    fn supply(&mut self) -> (&mut Supply, Parts<'_>) {
        let first_undecided = self.first_undecided();
        (
            &mut self.supply,
            Parts { workspace: &mut self.workspace, sessions: &mut self.sessions, first_undecided },
        )
    }

    fn new_caller(&self) -> Caller {
        let number = self.shared.new_try();
        let age = self.shared.new_age(number, self.epoch);
        Caller::new(number, self.epoch, age, Role::Retry)
    }

    fn handle_message(&mut self, home: HomeId, message: ToExecutor) {
        match self.sessions.receive(home, message, self.now) {
            Report::Nothing => {}
            Report::Opened => {
                self.workspace.is_connected[home as usize] = true;
                self.sessions.order(home, Order::Offer(self.offered.clone()));
                self.supply.recover_home(home);
                self.queue.wake(Awaited::Home(home));
            }
            Report::Events(events) => self.handle_events(home, events),
            Report::Ended => self.lose_home(home),
        }
    }

    fn handle_events(&mut self, home: HomeId, events: Vec<Event>) {
        let lines = events.iter().filter_map(|event| match event {
            Event::Lines { lines, .. } | Event::Recall { lines, .. } => Some(*lines),
            _ => None,
        });
        self.workspace.store.warm(lines.flat_map(numbers));
        events.into_iter().for_each(|event| self.handle_event(home, event));
    }

    fn handle_event(&mut self, home: HomeId, event: Event) {
        match event {
            Event::Call(call) => self.accept(call),
            Event::Cancel(id) => self.cancel(id),
            Event::Superseded => self.is_superseded = true,
            Event::Lines { lines, bytes, since } => {
                self.shared.note_seen(since);
                self.supply.take_in(home, lines, &bytes, since, &mut self.workspace);
            }
            Event::Leads(_) | Event::Explored(_) if self.progress == Progress::AwaitingDecision => {}
            Event::Leads(leads) => {
                let (supply, mut parts) = self.supply();
                supply.take_hints(&leads, &mut parts);
            }
            Event::Explored(objects) => {
                let (supply, mut parts) = self.supply();
                supply.take_explored(&objects, &mut parts);
            }
            Event::Withheld(lines) => {
                let lost = numbers(lines).filter_map(|line| self.supply.lose(line, &mut self.workspace));
                // A line that a call needs is withheld only if its slot has left the home.
                if lost.filter(|line| line.state == State::Fetching).count() > 0 {
                    self.notes.push(Note(News::Misrouted));
                }
            }
            Event::Recall { lines, by, is_busy } => self.supply.note_recall(home, lines, by, is_busy),
            Event::Revoked(lines) => numbers(lines).for_each(|line| self.lose_line(home, line)),
            Event::Synced { round, until } => {
                self.sessions.note_synced(home, round, until.time(), self.now);
                self.queue.wake(Awaited::Home(home));
            }
        }
    }

    fn accept(&mut self, call: Call) {
        self.is_superseded = false;
        let mut age = self.new_caller().age;
        age.born = call.born.map_or(age.born, |born| born.min(age.born));
        self.queue.add(call, age);
    }

    /// A new call is taken up only when no older one can run. If calls come faster than they can be run, the lines of those
    /// that wait would otherwise be fetched, recalled and fetched again, and the executor would get ever slower.
    fn next_call(&mut self) -> Option<Ticket> {
        loop {
            if let Some(ticket) = self.queue.next() {
                return Some(ticket);
            }
            let first_undecided = self.first_undecided();
            let (ticket, call, is_crowded) = self.queue.admit()?;
            let mut parts =
                Parts { workspace: &mut self.workspace, sessions: &mut self.sessions, first_undecided };
            match self.supply.anticipate(call, is_crowded, &mut parts) {
                Some(line) => self.queue.park(ticket, Awaited::Line(line)),
                None => self.queue.put_back(ticket),
            }
        }
    }

    fn cancel(&mut self, id: CallId) {
        let Some(ticket) = self.queue.ticket_of(id) else { return };
        if !self.queue.remove(ticket).is_some_and(|queued| queued.is_in_batch) {
            return;
        }
        if self.open.tickets.contains(&ticket) {
            self.undo_open();
        } else if self.sealed.as_ref().is_some_and(|sealed| sealed.unsent.is_some()) {
            self.undo_sealed();
        } else if let Some(sealed) = &mut self.sealed {
            sealed.has_lost_a_call = true;
        }
    }

    fn lose_line(&mut self, home: HomeId, number: LineNo) {
        let is_lost = |line: &&store::Line| line.home == home && !line.is_asked_for();
        let touched_by =
            |this: &Executor| this.workspace.store.get(number).filter(is_lost).map(|it| it.touched_by);
        if touched_by(self) >= Some(self.first_undecided()) {
            self.undo_open();
        }
        if touched_by(self) >= Some(self.first_undecided()) {
            self.distrust_sealed();
        }
        if touched_by(self).is_some() {
            self.supply.lose(number, &mut self.workspace);
        }
        self.supply.changed.push(number);
    }

    fn lose_home(&mut self, home: HomeId) {
        self.undo_open();
        self.distrust_sealed();
        self.supply.forget_home(home, &mut self.workspace);
        self.queue.remove_those_of(home);
        self.workspace.is_connected[home as usize] = false;
        self.sessions.reopen(home, self.now);
    }

    fn distrust_sealed(&mut self) {
        match &self.sealed {
            Some(Sealed { unsent: Some(_), .. }) => self.undo_sealed(),
            Some(_) if planted(Bug::ExecutorRunsOnAfterLosingALine) => {}
            Some(_) if self.progress == Progress::Running => self.progress = Progress::AwaitingDecision,
            _ => {}
        }
    }

    fn undo_open(&mut self) {
        self.workspace.undo_open_batch();
        self.queue.wake(Awaited::Batch);
        std::mem::take(&mut self.open).tickets.into_iter().for_each(|ticket| self.queue.put_back(ticket));
    }

    fn undo_sealed(&mut self) {
        self.undo_open();
        let Some(sealed) = self.sealed.take() else { return };
        self.workspace.undo_sealed_batch(sealed.log);
        sealed.tickets.into_iter().for_each(|ticket| self.queue.put_back(ticket));
        self.notes.push(Note(News::Ended { number: sealed.caller.number, urgent: false }));
    }

    /// The result of the last [`Executor::take_task`].
    fn handle_result(&mut self, result: Result<Done, Failure>) {
        if let Progress::AwaitingStamp(number) = self.progress {
            self.notes.push(Note(News::Ended { number, urgent: false }));
            self.progress = Progress::Over;
            if let Ok(Done::Stamp(stamp)) = result {
                self.sessions.aim_at(stamp);
                self.progress = Progress::Running;
            }
            return;
        }
        let id = self.sealed.as_ref().expect("a batch that is out stays sealed").id;
        self.notes.push(Note(News::Unasked(id)));
        self.progress = Progress::Running;
        match result {
            Ok(Done::Committed(..)) => self.keep_sealed(),
            Ok(_) => {
                self.keep_sealed();
                self.progress = Progress::NeedingStamp;
            }
            // Nobody can tell what the lines hold now. The homes settle the batch, and another executor starts afresh.
            Err(Failure::Unknown | Failure::Fenced | Failure::OtherHistory) => self.progress = Progress::Over,
            Err(failure) => self.lose_sealed(failure),
        }
    }

    fn keep_sealed(&mut self) {
        let sealed = self.sealed.take().expect("a batch that is out stays sealed");
        self.workspace.keep_sealed_batch(&sealed.log);
        self.saved_calls += sealed.tickets.len();
        self.queue.remove_saved(sealed.calls);
    }

    fn lose_sealed(&mut self, failure: Failure) {
        let tickets = self.sealed.as_ref().map(|sealed| sealed.tickets.clone()).unwrap_or_default();
        self.undo_sealed();
        // Such a failure is due to some of the calls only, and each finds out for itself.
        let is_lasting = matches!(failure, Failure::NoSpace | Failure::Invalid(_));
        // A home refuses all batches while it hands over a slot or its lead, and on a quick network that may be dozens.
        // Declining their calls would have thousands of sections fight over the busy lines.
        let is_counted = self.blamed_at.is_none_or(|at| self.now >= at + self.shared.timers.failover);
        if is_counted {
            self.blamed_at = Some(self.now);
        }
        for ticket in tickets {
            let Some(queued) = self.queue.get_mut(ticket) else { continue };
            let is_to_blame = match failure {
                Failure::CallerFenced(epoch) => queued.call.id.id.epoch == epoch,
                _ => {
                    queued.losses += u32::from(is_counted);
                    is_lasting || queued.losses > MAX_LOSSES
                }
            };
            if is_to_blame {
                self.decline(ticket);
            }
        }
        // A refusal names only the page. Fetching its lines again waits in line behind whoever has claimed them,
        // or, once a call has missed one, behind those who are older than the call.
        if let Failure::Conflict(Some(offset)) = failure {
            let age = self.new_caller().age;
            let (supply, mut parts) = self.supply();
            let page = Lines { page: line_at(offset) / LINES_PER_PAGE, mask: u64::MAX };
            numbers(page).for_each(|line| _ = supply.release(line, &mut parts));
            // If the batch wrote it whole without having it, the next would do the same and lose again.
            _ = supply.demand(line_at(offset), age, &mut parts);
        }
    }

    fn decline(&mut self, ticket: Ticket) {
        if let Some(queued) = self.queue.remove(ticket) {
            self.sessions.order(queued.call.id.id.witness, Order::Decline(queued.call.id));
        }
    }

    /// Does a round's work, after its messages have been taken in. Returns whether there is more to do at once.
    fn work(&mut self, procedures: &mut impl Procedures, clock: impl Fn() -> Now) -> bool {
        self.keep_house(procedures);
        if matches!(self.progress, Progress::AwaitingDecision | Progress::Over) {
            return false;
        }
        self.sessions.follow_leaps();
        self.sessions.advance_time(&self.workspace.store, &self.queue);
        if planted(Bug::CallRunsBeforeItsStamp) {
            self.queue.last_current = Ticket::MAX;
        } else if let Some(last) = self.starts.pass(self.sessions.time()) {
            self.queue.last_current = last;
        }
        let (supply, mut parts) = self.supply();
        supply.admit(&mut parts);
        self.wake_for_changed_lines();
        for _ in 0..MAX_RUNS_PER_ROUND {
            let is_over = !self.may_run() || clock() > self.now + MAX_ROUND;
            let Some(ticket) = (!is_over).then(|| self.next_call()).flatten() else { break };
            self.run(ticket, procedures);
        }
        self.seal();
        let first_undecided = self.first_undecided();
        let mut parts =
            Parts { workspace: &mut self.workspace, sessions: &mut self.sessions, first_undecided };
        self.supply.answer_recalls(&self.queue, &mut parts);
        let is_crawling = self.supply.replenish(&mut parts);
        self.supply.evict(&self.queue, &mut parts);
        self.wake_for_changed_lines();
        is_crawling || (self.queue.has_ready() && self.may_run())
    }

    fn keep_house(&mut self, procedures: &mut impl Procedures) {
        if !self.queue.is_empty() || self.sealed.is_some() {
            self.last_busy_at = self.now;
        }
        let idle_life = if self.is_superseded { Duration::ZERO } else { self.shared.timers.probation };
        let is_idle = self.now > self.last_busy_at + idle_life;
        if is_idle || self.shared.epoch() != Some(self.epoch) {
            self.progress = Progress::Over;
        }
        if procedures.defined().len() > self.offered.len() {
            self.offered = procedures.defined().to_vec();
            for home in 0..self.shared.home_count() as HomeId {
                self.sessions.order(home, Order::Offer(self.offered.clone()));
            }
        }
        if self.now >= self.next_moment {
            self.next_moment = self.now + HEARTBEAT / 10;
            let map = self.shared.slot_map();
            if map.epoch == self.epoch {
                self.workspace.map = Some(map);
            }
            self.queue
                .take_overdue(self.shared.timers.outage)
                .into_iter()
                .for_each(|ticket| self.decline(ticket));
            self.queue.wake(Awaited::Moment);
            self.supply.retry(self.now);
            while let Some(home) = self.sessions.find_stuck(self.now) {
                self.lose_home(home);
            }
            self.sessions.review_reach(self.now);
            self.queue.release_bystanders();
            // In its caller a call may do without the home, as a small allocation does.
            for home in self.sessions.lost_homes(self.now) {
                self.queue
                    .take_parked(Awaited::Home(home))
                    .into_iter()
                    .for_each(|ticket| self.decline(ticket));
            }
        }
    }

    fn wake_for_changed_lines(&mut self) {
        self.supply.changed.drain(..).for_each(|line| self.queue.wake(Awaited::Line(line)));
    }

    fn may_run(&self) -> bool {
        self.sessions.is_past_leap()
            && !self.is_batch_full()
            && !self.sealed.as_ref().is_some_and(|sealed| sealed.has_lost_a_call)
    }

    fn is_batch_full(&self) -> bool {
        self.workspace.log.len() >= MAX_BATCH_LINES || self.open.result_bytes >= MAX_BATCH_RESULT_BYTES
    }

    fn vantage(&self) -> Vantage {
        let sealed_calls = self.sealed.as_ref().map_or(0, |sealed| sealed.tickets.len());
        let earlier_calls = self.saved_calls + sealed_calls + self.open.tickets.len();
        Vantage { time: self.sessions.time(), earlier_calls }
    }

    fn run(&mut self, ticket: Ticket, procedures: &mut impl Procedures) {
        procedures.note_vantage(self.vantage());
        let queued = self.queue.get_mut(ticket).expect("the queue has just named it");
        // Another executor may have committed the call by now. Its witness cancels it here before it vouches for that time.
        let witness = queued.call.id.id.witness;
        if !self.sessions.has_vouched(witness) {
            return self.queue.park(ticket, Awaited::Home(witness));
        }
        if queued.passed_over.as_ref().is_some_and(|homes| !self.open.needs.allows(homes)) {
            return self.queue.park(ticket, Awaited::Batch);
        }
        self.workspace.begin_run();
        let ran = procedures.run(&queued.call, &mut self.workspace);
        let (succeeded, result) = match (self.workspace.stopped(), ran) {
            (None, Ran::Succeeded(output)) => (true, output),
            (None | Some(Stop::Failed(_)), Ran::Failed(failure)) => (false, failure),
            (stop, _) => return self.set_aside(ticket, stop),
        };
        let id = queued.call.id;
        self.workspace.homes.insert(witness);
        if !self.open.needs.allows(&self.workspace.homes) {
            return self.pass_over(ticket);
        }
        self.open.needs.add(&self.workspace.homes);
        self.queue.note_in_batch(ticket);
        if succeeded {
            self.supply.note_writes_of_run(&self.workspace);
        } else {
            self.workspace.undo_writes_of_run();
        }
        self.open.result_bytes += result.len();
        self.open.tickets.push(ticket);
        self.open.returns.push(Return { call: id, succeeded, result: Kept::new(result) });
        self.follow_hints();
    }

    /// Undoes a run that has no home in common with the open batch's calls.
    fn pass_over(&mut self, ticket: Ticket) {
        let gathered = Vec::from_iter(self.workspace.reads_of_run());
        self.workspace.undo_run();
        self.keep_for(ticket, &gathered);
        let queued = self.queue.get_mut(ticket).expect("it has just run");
        queued.passed_over = Some(self.workspace.homes.clone());
        self.queue.park(ticket, Awaited::Batch);
    }

    /// Undoes a run that did not end, and has its call wait for what it lacked.
    fn set_aside(&mut self, ticket: Ticket, stop: Option<Stop>) {
        let gathered = Vec::from_iter(self.workspace.reads_of_run());
        self.workspace.undo_run();
        self.keep_for(ticket, &gathered);
        let queued = self.queue.get_mut(ticket).expect("it has just run");
        // A walk along a long list that is not at hand takes many runs, and would take longer still in its caller.
        queued.stops += u32::from(self.workspace.accesses_of_run() <= queued.farthest);
        // The heap's stock comes a patch at a time, so a call that needs many would wait here for seconds.
        let has_waited_for_room = stop == Some(Stop::Later)
            && self.workspace.accesses_of_run() > 0
            && self.now > *queued.first_postponed_at.get_or_insert(self.now) + self.shared.timers.stall;
        queued.note_stop(stop, self.now);
        queued.farthest = queued.farthest.max(self.workspace.accesses_of_run());
        self.supply.note_misses(&queued.call, &self.workspace.missing);
        let about = queued.call.about;
        let is_too_slow = has_waited_for_room || queued.keeps_lines_for() > self.shared.timers.outage;
        match stop.filter(|_| queued.stops <= MAX_STOPS && !is_too_slow) {
            Some(Stop::Miss(line)) => self.await_lines(ticket, about, line),
            Some(Stop::Away(home)) => self.queue.park(ticket, Awaited::Home(home)),
            Some(Stop::Later) => self.queue.park(ticket, Awaited::Moment),
            Some(Stop::Unfit | Stop::Failed(_)) | None => self.decline(ticket),
        }
        self.follow_hints();
    }

    fn await_lines(&mut self, ticket: Ticket, about: u64, last: LineNo) {
        let queued = self.queue.get_mut(ticket).expect("it has just run");
        let age = queued.age;
        let is_step = self.workspace.missing.len() == 1 && last < line_at(MAX_SPACE_BYTES);
        queued.steps += u32::from(is_step);
        // A home sends no leads with a line that the crawler has asked for, and that keeps only a step or two ahead.
        if is_step && queued.steps.is_multiple_of(STEPS_PER_EXPLORATION) {
            self.sessions.order(self.workspace.home_of(last), Order::Explore(as_lines(last)));
        }
        let missing = std::mem::take(&mut self.workspace.missing);
        let (supply, mut parts) = self.supply();
        missing.iter().for_each(|&line| supply.urge(line, ticket, age, &mut parts));
        let demanded = missing.iter().try_for_each(|&line| supply.demand(line, age, &mut parts));
        self.keep_for(ticket, &missing);
        self.workspace.missing = missing;
        if let Err(home) = demanded {
            self.queue.park(ticket, Awaited::Home(home));
        } else if self.queue.park_on_miss(ticket, about, last)
            && last != line_at(about)
            && self.queue.is_crowded(about)
        {
            let (supply, mut parts) = self.supply();
            supply.widen(last, &mut parts);
        }
    }

    /// The call will need these lines when it runs again.
    fn keep_for(&mut self, ticket: Ticket, lines: &[LineNo]) {
        for &number in lines {
            if let Some(line) = self.workspace.store.get_mut(number)
                && (ticket < line.needed_by || !self.queue.contains(line.needed_by))
            {
                line.needed_by = ticket;
            }
        }
    }

    fn follow_hints(&mut self) {
        while let Some(line) = self.workspace.hinted.pop() {
            let (supply, mut parts) = self.supply();
            supply.prefetch(line, &mut parts);
        }
    }

    fn seal(&mut self) {
        let Some(&oldest) = self.open.tickets.iter().min() else { return };
        if self.sealed.is_some() || self.progress != Progress::Running {
            return;
        }
        let age = self.queue.get_mut(oldest).expect("a batch ends with a call that is removed").age;
        let caller = Caller { age, ..self.new_caller() };
        let open = std::mem::take(&mut self.open);
        self.queue.wake(Awaited::Batch);
        let sealed = Sealed::new(open, caller, &mut self.workspace, &mut self.sessions, self.now);
        // This asks for its stamp, after the last of its calls has arrived.
        self.notes.push(Note(News::Named(caller, sealed.id)));
        self.sealed = Some(sealed);
    }

    /// What to ask of the coordinator. The next comes only after [`Executor::handle_result`].
    fn take_task(&mut self) -> Option<Task> {
        match self.progress {
            Progress::Running => {
                let sealed = self.sealed.as_mut()?;
                Some(Task::Commit(sealed.caller, sealed.take_commit(&self.sessions)?))
            }
            Progress::NeedingStamp => {
                let caller = self.new_caller();
                self.progress = Progress::AwaitingStamp(caller.number);
                Some(Task::Stamp { caller, fresh: true })
            }
            _ => None,
        }
    }

    /// Asks for a stamp for the calls that have come, beside the other task. The next comes only after [`Executor::handle_stamp`].
    fn take_stamp_task(&mut self) -> Option<Task> {
        let newest = Some(self.queue.last_ticket()).filter(|&newest| self.starts.wants_stamp(newest))?;
        let caller = self.new_caller();
        self.starts.begin_ask(caller.number, newest);
        Some(Task::Stamp { caller, fresh: false })
    }

    fn handle_stamp(&mut self, result: Result<Done, Failure>) {
        let stamp = if let Ok(Done::Stamp(stamp)) = result { Some(stamp) } else { None };
        self.end_ask_for_stamp(stamp);
        if let Some(stamp) = stamp {
            self.sessions.aim_at(stamp);
        }
    }

    fn end_ask_for_stamp(&mut self, stamp: Option<Time>) {
        self.notes
            .extend(self.starts.end_ask(stamp).map(|number| Note(News::Ended { number, urgent: false })));
    }

    fn flush(&mut self) -> Vec<(HomeId, FromExecutor)> {
        self.sessions.flush(&self.workspace.store, &self.queue, self.now)
    }

    /// Its last words to the coordinator.
    fn end(mut self) -> Vec<Note> {
        self.end_ask_for_stamp(None);
        if let Some(sealed) = &self.sealed {
            self.notes.push(Note(News::Ended { number: sealed.caller.number, urgent: false }));
            self.notes.push(Note(News::Unasked(sealed.id)));
        }
        self.notes.push(Note(News::Orders(self.sessions.close(
            &self.workspace.store,
            &self.queue,
            self.now,
        ))));
        self.notes
    }
}
