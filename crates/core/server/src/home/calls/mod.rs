//! The calls that wait at their witness, and the rule by which each takes effect once.
//!
//! A caller sends its call to the home of the busy line, the call's *witness*. The witness's leader hands it to an executor,
//! which runs it in a batch. The witness takes part in that batch, and its yes holds the call's result. It says yes only if the
//! call still waits here, was handed to that executor, and is in no other prepared batch. A call that is in the
//! [ledger](super::call_ledger) never waits again. So however many executors run a call, one run at most commits.
//!
//! ```text
//!  Send ──> waiting ──> handed out ──> prepared ──> committed: the caller gets the result
//!              ^            │              │
//!              └────────────┴──────────────┘  the session ends, or the batch aborts
//! ```
//!
//! A call that is not prepared can be *closed* instead, and its caller hears of that once it is in the log. All else lives in
//! the leader's memory. A caller's [`Poll`] shows it which calls a new leader lacks, and it sends those again.
//! The caller also keeps the count of the executors that its call may have killed, so that no failover loses it.

mod dispatch;

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use holdfast_planted::{Bug, planted};
use holdfast_wire::ids::{Epoch, HomeId, Peer, Tag, TryKey};
use holdfast_wire::message::{
    BatchPart, Call, CallId, CallOutcome, Event, FromCaller, Poll, Refusal, Return, SessionId, Standing,
    ToCaller,
};
use holdfast_wire::space::Lines;
use holdfast_wire::time::{Now, Reading};
use holdfast_wire::view::View;
use rustc_hash::{FxHashMap, FxHashSet};

use self::dispatch::Dispatch;
use super::busy::BusyLines;
use super::call_ledger::{Closure, Known, Record};
use super::command::Command;
use super::state::{Books, State};
use crate::host::Host;

/// However small its share of the budget, a home lets this much of calls wait.
const LEAST_WAITING_BYTES: usize = 4 << 20;
/// Calls beyond this are dropped, and their callers send them again.
const MAX_CLOSING_CALLS: usize = 1 << 17;
/// However little memory a node has, a home keeps this much of its calls' results.
const LEAST_RECORD_BYTES: u64 = 1 << 20;
/// Otherwise all its homes together keep its budget's worth, or this fraction of what is left for data.
const RECORDS_ONE_IN: u64 = 16;
/// About what a waiting call takes besides its input and hints.
const BYTES_PER_CALL: usize = 256;
/// A call that has seen this many executors die may be what kills them.
const MAX_LOST_EXECUTORS: u8 = 2;

/// A caller's epoch, and the call's serial. The calls of a program's [copies](holdfast_wire::copies) share it, and exclude each other.
type Key = (Epoch, u64);

fn key_of(call: CallId) -> Key {
    (call.id.epoch, call.id.serial)
}

fn weight(call: &Call) -> usize {
    BYTES_PER_CALL + call.input.len() + size_of_val(&call.reads[..])
}

fn is_busy(about: u64, busy: &BusyLines) -> bool {
    busy.first_among(Lines::at(about)).is_some()
}

/// What it means for the call `asked` that the one with `tag` has committed under its id.
fn returned(asked: CallId, tag: Tag, succeeded: bool, result: &Bytes, is_busy: bool) -> CallOutcome {
    if tag != asked.tag && !planted(Bug::CopiesShareResults) {
        return CallOutcome::Taken;
    }
    CallOutcome::Returned { succeeded, result: result.clone(), is_busy }
}

/// What the leader knows, as far as calls depend on it.
#[derive(Clone, Copy)]
pub struct Facts<'a> {
    /// As of the applied log.
    books: &'a Books,
    busy: &'a BusyLines,
    view: &'a View,
    now: Now,
    /// The node's clock, for callers to echo.
    reading: Reading,
    /// A caller that has echoed no younger reading may be dead, and its calls must not commit any more.
    max_echo_age: Now,
    cx: &'a Host,
}

impl<'a> Facts<'a> {
    pub fn new(busy: &'a BusyLines, state: &'a State, cx: &'a Host) -> Facts<'a> {
        Facts {
            books: &state.books,
            busy,
            view: &cx.view,
            now: cx.clock.now,
            reading: cx.clock.reading,
            max_echo_age: cx.shared.config.max_echo_age,
            cx,
        }
    }

    /// A result that its caller never acknowledges is kept for a day after its fence. So past this, calls run in their callers, which leaves none.
    fn has_room_for_results(&self) -> bool {
        let (settings, shared, budget) = (&self.cx.settings, &self.cx.shared, &self.cx.budget);
        let nodes_bytes =
            (settings.data_memory_bytes / RECORDS_ONE_IN).min(shared.config.memory_budget_bytes as u64);
        self.books.calls.record_bytes() as u64
            <= (nodes_bytes / budget.replica_count as u64).max(LEAST_RECORD_BYTES)
    }

    /// Calls beyond this are dropped, and their callers send them again.
    fn most_waiting_bytes(&self) -> usize {
        (self.cx.shared.config.memory_budget_bytes / self.cx.budget.replica_count).max(LEAST_WAITING_BYTES)
    }

    fn is_young(&self, echo: Reading) -> bool {
        self.reading.since(echo) <= self.max_echo_age || planted(Bug::CallsNeverLapse)
    }

    /// The ledger's account of an invented epoch would never age, so nothing is logged for an epoch that is not known.
    /// One whose calls have committed is, or its results would pile up at a node that cannot hear the root.
    fn has_begun(&self, epoch: Epoch) -> bool {
        epoch < self.view.next_epoch || self.books.calls.has_account(epoch)
    }
}

/// What the leader is to do for its calls.
#[derive(Default)]
pub struct Effects {
    pub commands: Vec<Command>,
    pub replies: Vec<(Peer, ToCaller)>,
    pub events: Vec<(SessionId, Event)>,
}

/// An epoch that has sent calls lately.
struct Caller {
    /// The youngest reading that it has echoed.
    echo: Reading,
    /// Its connection, unless that has closed, and when it last spoke.
    heard: Option<(Peer, Now)>,
    /// By serial. None is in the ledger or being closed.
    calls: BTreeMap<u64, Waiting>,
}

struct Waiting {
    call: Call,
    /// Where the answer goes.
    peer: Peer,
    /// Counts the calls that have come to this leader.
    arrival: u64,
    /// The only session whose batch may return it.
    handed_to: Option<SessionId>,
    /// A superseded session that may yet die of it. Until that has let go or ended, no other gets it.
    taken_from: Option<SessionId>,
    lost_executors: u8,
    /// Its caller has yet to count the executor that it has lost. Until then it is not handed out.
    is_held: bool,
}

impl Waiting {
    /// The session that may yet die of it.
    fn endangered(&self) -> Option<SessionId> {
        self.handed_to.or(self.taken_from)
    }

    /// That session has died, or nobody will see whether it does.
    fn lose_executor(&mut self, dispatch: &mut Dispatch) {
        dispatch.take_back(self);
        self.handed_to = None;
        self.taken_from = None;
        self.lost_executors += 1;
        self.is_held = true;
    }
}

/// A call that is to be closed. The command is in the log, unless the call is in a prepared batch.
struct Closing {
    call: CallId,
    peer: Peer,
    closure: Closure,
}

#[derive(Default)]
struct Callers(BTreeMap<Epoch, Caller>);

impl Callers {
    fn all(&mut self) -> impl Iterator<Item = &mut Waiting> {
        self.0.values_mut().flat_map(|caller| caller.calls.values_mut())
    }

    fn handed_to(&mut self, session: SessionId) -> impl Iterator<Item = &mut Waiting> {
        self.all().filter(move |waiting| waiting.handed_to == Some(session))
    }

    fn get(&self, (epoch, serial): Key) -> Option<&Waiting> {
        self.0.get(&epoch)?.calls.get(&serial)
    }

    fn get_mut(&mut self, (epoch, serial): Key) -> Option<&mut Waiting> {
        self.0.get_mut(&epoch)?.calls.get_mut(&serial)
    }
}

pub struct Calls {
    home: HomeId,
    callers: Callers,
    /// The sum of the waiting calls' [`weight`]s.
    waiting_bytes: usize,
    arrivals: u64,
    /// The calls in batches that have this home's yes: until an abort is logged, or a commit is applied.
    prepared: FxHashSet<Key>,
    /// The same, by batch.
    batches: FxHashMap<TryKey, Vec<Key>>,
    /// Until the ledger has them.
    closing: FxHashMap<Key, Closing>,
    dispatch: Dispatch,
    pub effects: Effects,
}

impl Calls {
    pub fn new(home: HomeId, now: Now) -> Calls {
        Calls {
            home,
            callers: Callers::default(),
            waiting_bytes: 0,
            arrivals: 0,
            prepared: FxHashSet::default(),
            batches: FxHashMap::default(),
            closing: FxHashMap::default(),
            dispatch: Dispatch::new(now),
            effects: Effects::default(),
        }
    }

    pub fn receive(&mut self, from: Peer, message: FromCaller, facts: Facts) {
        match message {
            FromCaller::Send { call, echo, lost_executors }
                if call.id.id.witness == self.home && call.is_valid() =>
            {
                self.admit(from, call, echo, lost_executors, facts);
            }
            FromCaller::Withdraw(call) if call.id.witness == self.home => self.withdraw(from, call, facts),
            FromCaller::Poll(poll) if poll.ended.is_valid() => self.answer_poll(from, *poll, facts),
            _ => {}
        }
    }

    fn admit(&mut self, peer: Peer, call: Call, echo: Reading, lost_executors: u8, facts: Facts) {
        let key @ (epoch, serial) = key_of(call.id);
        if self.answer_from_ledger(peer, call.id, Some(call.about), facts) {
            return;
        }
        if facts.view.is_fenced(epoch) || self.closing.contains_key(&key) {
            return self.close(Closing { call: call.id, peer, closure: Closure::Withdrawn }, facts);
        }
        if !facts.is_young(echo) || self.waiting_bytes + weight(&call) > facts.most_waiting_bytes() {
            return;
        }
        if self.callers.get(key).is_none() && !facts.has_room_for_results() {
            return self.close(Closing { call: call.id, peer, closure: Closure::Declined }, facts);
        }
        let new_caller = Caller { echo, heard: None, calls: BTreeMap::new() };
        let caller = self.callers.0.entry(epoch).or_insert(new_caller);
        caller.echo = caller.echo.max(echo);
        caller.heard = Some((peer, facts.now));
        if let Some(waiting) = caller.calls.get_mut(&serial) {
            // With another tag it is a copy's call, which learns from the ledger that its id is taken.
            if waiting.call.id == call.id {
                waiting.peer = peer;
                waiting.call.born = call.born;
                if waiting.lost_executors >= MAX_LOST_EXECUTORS {
                    self.decline_suspect(key, facts);
                } else if waiting.is_held && lost_executors < waiting.lost_executors {
                    self.effects.replies.push((peer, ToCaller::Outlived(call.id)));
                } else if std::mem::take(&mut waiting.is_held) {
                    self.dispatch.requeue(waiting);
                }
            }
            return;
        }
        if lost_executors >= MAX_LOST_EXECUTORS {
            return self.close(Closing { call: call.id, peer, closure: Closure::Declined }, facts);
        }
        self.waiting_bytes += weight(&call);
        self.arrivals += 1;
        self.dispatch.enqueue(call.procedure, key);
        let waiting = Waiting {
            call,
            peer,
            arrival: self.arrivals,
            handed_to: None,
            taken_from: None,
            lost_executors,
            is_held: false,
        };
        caller.calls.insert(serial, waiting);
    }

    fn withdraw(&mut self, peer: Peer, call: CallId, facts: Facts) {
        if !self.answer_from_ledger(peer, call, None, facts) {
            self.close(Closing { call, peer, closure: Closure::Withdrawn }, facts);
        }
    }

    /// Returns whether the call has ended.
    fn answer_from_ledger(&mut self, peer: Peer, call: CallId, about: Option<u64>, facts: Facts) -> bool {
        let Some(known) = facts.books.call(call.id.epoch, call.id.serial) else { return false };
        let outcome = match known {
            Known::Record(&Record::Returned { tag, succeeded, ref result }) => {
                returned(call, tag, succeeded, result, about.is_some_and(|about| is_busy(about, facts.busy)))
            }
            Known::Forgotten => CallOutcome::Forgotten,
            Known::Record(Record::Closed(Closure::Declined)) => CallOutcome::Declined,
            Known::Record(Record::Closed(Closure::Withdrawn)) => CallOutcome::Withdrawn,
        };
        self.effects.replies.push((peer, ToCaller::Ended(call, outcome)));
        true
    }

    fn answer_poll(&mut self, peer: Peer, Poll { epoch, round, echo, ended }: Poll, facts: Facts) {
        let mut waiting: Vec<Range<u64>> = Vec::new();
        if let Some(caller) = self.callers.0.get_mut(&epoch) {
            caller.echo = echo.filter(|&echo| facts.is_young(echo)).unwrap_or_default().max(caller.echo);
            caller.heard = Some((peer, facts.now));
            for (&serial, _) in caller.calls.iter().filter(|(_, call)| call.peer == peer && !call.is_held) {
                match waiting.last_mut() {
                    Some(last) if last.end == serial => last.end += 1,
                    _ => waiting.push(serial..serial + 1),
                }
            }
        }
        let is_acknowledged = facts.books.calls.has_acknowledged(epoch, &ended);
        if !is_acknowledged && facts.has_begun(epoch) {
            self.effects.commands.push(Command::AcknowledgeCalls { epoch, ended });
        }
        let standing = Standing { epoch, round, reading: facts.reading, waiting, is_acknowledged };
        self.effects.replies.push((peer, ToCaller::Standing(Box::new(standing))));
    }

    /// The call no longer waits. Its executor is not told.
    fn remove(&mut self, (epoch, serial): Key) -> Option<Waiting> {
        let waiting = self.callers.0.get_mut(&epoch)?.calls.remove(&serial)?;
        self.waiting_bytes -= weight(&waiting.call);
        self.dispatch.take_back(&waiting);
        Some(waiting)
    }

    fn cancel(&mut self, key: Key) {
        if let Some(Waiting { call, handed_to: Some(session), .. }) = self.remove(key) {
            self.effects.events.push((session, Event::Cancel(call.id)));
        }
    }

    /// For a call that is not in the ledger. If it cannot be closed now, its caller asks again.
    fn close(&mut self, closing: Closing, facts: Facts) {
        let key @ (epoch, serial) = key_of(closing.call);
        self.cancel(key);
        if let Some(earlier) = self.closing.get_mut(&key) {
            *earlier = Closing { closure: earlier.closure, ..closing };
        } else if self.may_close(epoch, facts) {
            if !self.prepared.contains(&key) || planted(Bug::PreparedCallClosed) {
                self.effects.commands.push(Command::CloseCall { epoch, serial, closure: closing.closure });
            }
            self.closing.insert(key, closing);
        }
    }

    fn may_close(&self, epoch: Epoch, facts: Facts) -> bool {
        facts.has_begun(epoch) && self.closing.len() < MAX_CLOSING_CALLS
    }

    /// The ledger has applied a [`Command::CloseCall`].
    pub fn note_closed(&mut self, epoch: Epoch, serial: u64, facts: Facts) {
        if let Some(Closing { call, peer, .. }) = self.closing.remove(&(epoch, serial)) {
            self.answer_from_ledger(peer, call, None, facts);
        }
    }

    /// The executor will not run the call.
    pub fn decline(&mut self, session: SessionId, call: CallId, facts: Facts) {
        let waiting = self.callers.get(key_of(call));
        if let Some(&Waiting { peer, .. }) =
            waiting.filter(|it| it.call.id == call && it.handed_to == Some(session))
        {
            self.close(Closing { call, peer, closure: Closure::Declined }, facts);
        }
    }

    /// The session's calls go to another executor, or to their callers if they may have killed two.
    pub fn end_session(&mut self, session: SessionId, is_orderly: bool, facts: Facts) {
        let mut suspects = Vec::new();
        for waiting in self.callers.all().filter(|it| it.endangered() == Some(session)) {
            if is_orderly {
                waiting.taken_from = None;
                self.dispatch.requeue(waiting);
                continue;
            }
            waiting.lose_executor(&mut self.dispatch);
            if waiting.lost_executors >= MAX_LOST_EXECUTORS {
                suspects.push(key_of(waiting.call.id));
            } else {
                self.effects.replies.push((waiting.peer, ToCaller::Outlived(waiting.call.id)));
            }
        }
        suspects.into_iter().for_each(|key| self.decline_suspect(key, facts));
    }

    /// If the call cannot be closed yet it stays held, since its caller has not counted the second executor.
    fn decline_suspect(&mut self, key @ (epoch, _): Key, facts: Facts) {
        if let Some(waiting) = self.callers.get(key).filter(|_| self.may_close(epoch, facts)) {
            self.close(
                Closing { call: waiting.call.id, peer: waiting.peer, closure: Closure::Declined },
                facts,
            );
        }
    }

    pub fn note_disconnected(&mut self, peer: Peer) {
        for caller in self.callers.0.values_mut() {
            caller.heard.take_if(|&mut (known, _)| known == peer);
        }
    }

    /// Drops the calls of callers that are fenced or silent. Nothing need be logged: no batch can have a call that does not wait.
    ///
    /// One that has been with an executor is held until the fence instead, or its count would be lost. No batch can have that either.
    /// If the executor still has it, that counts as lost: it may be dying of the call just now.
    pub fn lapse(&mut self, facts: Facts) {
        let has_lapsed = |(&epoch, caller): (&Epoch, &Caller)| {
            let is_fenced = facts.view.is_fenced(epoch) && !planted(Bug::CallerFenceIgnored);
            // An invented epoch is never fenced.
            let is_invented =
                !facts.has_begun(epoch) && facts.reading.since(caller.echo) > facts.cx.timers.memory;
            (is_fenced || !facts.is_young(caller.echo)).then_some((epoch, !is_fenced && !is_invented))
        };
        for (epoch, may_return) in Vec::from_iter(self.callers.0.iter().filter_map(has_lapsed)) {
            let mut dropped = Vec::new();
            for (&serial, waiting) in
                &mut self.callers.0.get_mut(&epoch).expect("it has just been found").calls
            {
                if may_return && waiting.endangered().is_some() {
                    self.effects
                        .events
                        .extend(waiting.handed_to.map(|it| (it, Event::Cancel(waiting.call.id))));
                    waiting.lose_executor(&mut self.dispatch);
                } else if !(may_return && waiting.is_held) {
                    dropped.push(serial);
                }
            }
            dropped.into_iter().for_each(|serial| self.cancel((epoch, serial)));
            if self.callers.0[&epoch].calls.is_empty() {
                self.callers.0.remove(&epoch);
            }
        }
    }

    /// Whether this home may say yes to a batch, as far as its calls go. Those that stand in the way are cancelled at the
    /// executor, so that its next batch does without them.
    pub fn check_batch(&mut self, batch: &BatchPart, facts: Facts) -> Result<(), Refusal> {
        let mut keys = Vec::from_iter(batch.returns.iter().map(|it| key_of(it.call)));
        keys.sort_unstable();
        let is_well_formed = keys.is_sorted_by(|a, b| a < b)
            && keys.iter().all(|(epoch, _)| batch.callers.binary_search(epoch).is_ok());
        if !is_well_formed {
            return Err(Refusal::Malformed);
        }
        let offending = batch.returns.iter().map(|it| it.call);
        let offending =
            Vec::from_iter(offending.filter(|&call| !self.may_return(call, batch.session, facts)));
        for &call in &offending {
            self.effects.events.push((batch.session, Event::Cancel(call)));
            let is_there = |it: &&mut Waiting| it.call.id == call && it.handed_to == Some(batch.session);
            if let Some(waiting) = self.callers.get_mut(key_of(call)).filter(is_there) {
                self.dispatch.requeue(waiting);
            }
        }
        let is_fenced = |&&epoch: &&Epoch| facts.view.is_fenced(epoch) && !planted(Bug::CallerFenceIgnored);
        match batch.callers.iter().find(is_fenced) {
            Some(&epoch) => Err(Refusal::CallerFenced(epoch)),
            None if offending.is_empty() => Ok(()),
            None => Err(Refusal::Stale),
        }
    }

    fn may_return(&self, call: CallId, session: SessionId, facts: Facts) -> bool {
        let key @ (epoch, _) = key_of(call);
        let is_handed = |waiting: &Waiting| waiting.call.id == call && waiting.handed_to == Some(session);
        let is_wanted =
            self.callers.get(key).is_some_and(is_handed) && facts.is_young(self.callers.0[&epoch].echo);
        (is_wanted || planted(Bug::BatchReturnsAnyCall)) && !self.prepared.contains(&key)
    }

    /// This leader or an earlier one has said yes to a try.
    #[inline]
    pub fn note_yes(&mut self, batch: TryKey, returns: &[Return]) {
        if !returns.is_empty() {
            let keys = Vec::from_iter(returns.iter().map(|it| key_of(it.call)));
            self.prepared.extend(&keys);
            self.batches.insert(batch, keys);
        }
    }

    /// The caller's epoch, for each call that is in a prepared batch.
    pub fn undecided(&self) -> impl Iterator<Item = Epoch> {
        self.prepared.iter().map(|&(epoch, _)| epoch)
    }

    /// Whether the try has calls that are prepared here.
    #[inline]
    pub fn has_batch(&self, batch: TryKey) -> bool {
        self.batches.contains_key(&batch)
    }

    /// A try's abort has been logged. Its executor's next batch may be right behind, and must find the calls free.
    #[inline]
    pub fn note_abort(&mut self, batch: TryKey) {
        for key @ (epoch, serial) in self.batches.remove(&batch).unwrap_or_default() {
            self.prepared.remove(&key);
            if let Some(&Closing { closure, .. }) = self.closing.get(&key) {
                self.effects.commands.push(Command::CloseCall { epoch, serial, closure });
            } else if let Some(waiting) = self.callers.get_mut(key).filter(|it| it.handed_to.is_none()) {
                self.dispatch.requeue(waiting);
            }
        }
    }

    /// A try has committed, and these results are durable in its yes. They need not wait for the decision to be logged.
    pub fn note_commit(&mut self, returns: &[Return], busy: &BusyLines) {
        for Return { call, succeeded, result } in returns {
            let key = key_of(*call);
            let waiting = self.remove(key).map(|it| (it.call.id, it.peer, Some(it.call.about)));
            let closing = self.closing.remove(&key).map(|it| (it.call, it.peer, None));
            if let Some((asked, peer, about)) = waiting.or(closing) {
                let outcome = returned(
                    asked,
                    call.tag,
                    *succeeded,
                    result.get(),
                    about.is_some_and(|about| is_busy(about, busy)),
                );
                self.effects.replies.push((peer, ToCaller::Ended(asked, outcome)));
            }
        }
    }

    /// The ledger is about to apply that commit, and answers for the calls from then on.
    pub fn note_recorded(&mut self, batch: TryKey, returns: &[Return], busy: &BusyLines) {
        self.note_commit(returns, busy);
        for key in self.batches.remove(&batch).unwrap_or_default() {
            self.prepared.remove(&key);
        }
    }
}
