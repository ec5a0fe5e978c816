//! The calls that an executor has been handed: which runs next, and what the others wait for.

use std::cmp::Reverse;
use std::collections::hash_map::Entry;
use std::collections::{BinaryHeap, VecDeque};
use std::time::Duration;

use holdfast_wire::ids::{Age, HomeId};
use holdfast_wire::message::{Call, CallId};
use holdfast_wire::space::LINE_BYTES;
use holdfast_wire::time::{Now, Time};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::store::{BatchNo, Line, LineNo, Store, Ticket};
use super::workspace::Stop;
use crate::SlowLog;
use crate::slow_log::{Step, Timeline};

/// So many calls about one address make a crowd, for which all that the address leads to is fetched.
const CROWD: u32 = 8;
/// After an outage there would be hundreds of crowds, and fetching for all at once would leave no time to run any call.
/// So a crowd must also have this part of the calls that have been taken up. The lesser ones follow as the backlog goes.
const CROWDS_PART: u32 = 384;
/// Calls come in bursts, so an executor is behind only if it has had some to run for all of this time.
const BEHIND_AFTER: Duration = Duration::from_millis(200);
/// A call that has missed more often than this, each time farther on, is wide.
const MISSES_OF_WIDE_CALL: u32 = 128;
/// The lines that others fight over are mostly among a call's first.
const MAX_LINES_REGATHERED: usize = 32;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Awaited {
    Line(LineNo),
    Home(HomeId),
    Moment,
    /// Its sealing, or its end.
    Batch(BatchNo),
}

pub struct Queued {
    pub call: Call,
    pub age: Age,
    /// How often it has been stopped without having got farther, and how often its batch has lost.
    pub stops: u32,
    losses: u32,
    /// When the last of those losses was counted.
    blamed_at: Option<Now>,
    /// How often it has missed a single line, as it does at each step along a list.
    pub steps: u32,
    /// How often it has missed any after getting farther than before.
    misses: u32,
    /// The first lines that it has missed.
    gathered: Vec<LineNo>,
    /// The most accesses that a run of it has made before it was stopped.
    farthest: u32,
    /// What stopped its last run, and when it was first stopped by that.
    last_stop: Option<Stop>,
    got_on_at: Now,
    /// After this long without getting on it counts as stuck. That doubles whenever it proves wrong, or no call would end where
    /// every miss is slow. Others wait that long for its lines, so it has a limit.
    patience: Duration,
    arrived_at: Now,
    pub is_in_batch: bool,
    /// How often its run was undone for want of a batch.
    pub passes: u32,
    /// If the process has a slow log.
    trace: Option<Box<Trace>>,
}

struct Trace {
    timeline: Timeline,
    /// What the call is doing, and since when.
    step: (Step, Now),
}

impl Queued {
    /// A run was stopped after so many `accesses`. A call that is stopped by the same thing again is not getting on, however often it runs.
    pub fn note_stop(&mut self, stop: Option<Stop>, accesses: u32, now: Now, most_patience: Duration) {
        // A walk along a long list that is not at hand takes many runs, and would take longer still in its caller.
        let is_farther = accesses > self.farthest;
        self.stops += u32::from(!is_farther);
        self.misses += u32::from(is_farther && matches!(stop, Some(Stop::Miss(_))));
        if std::mem::replace(&mut self.last_stop, stop) != stop {
            let was_stuck = self.farthest > 0 && now >= self.got_on_at + self.patience;
            self.patience = most_patience.min(self.patience * (1 + u32::from(was_stuck)));
            self.got_on_at = now;
        }
        self.farthest = self.farthest.max(accesses);
    }

    /// Notes the lines that a run has missed, and adds those that earlier runs did and that older sections have taken since.
    /// If it fetched each only on missing it again, it would lose the others meanwhile.
    pub fn add_lost_lines(&mut self, missing: &mut Vec<LineNo>, store: &Store) {
        self.gathered.retain(|line| !missing.contains(line));
        let fitting = missing.len().min(MAX_LINES_REGATHERED - self.gathered.len());
        missing.extend(self.gathered.iter().filter(|&&line| !store.has(line)));
        self.gathered.extend(&missing[..fitting]);
    }

    /// Counts at most one in each `period`, and returns the count. A home refuses all batches while it hands over a slot or its lead,
    /// and on a quick network that may be dozens. Declining their calls would have thousands of sections fight over the busy lines.
    pub fn count_loss(&mut self, now: Now, period: Duration) -> u32 {
        if self.blamed_at.is_none_or(|at| now >= at + period) {
            self.blamed_at = Some(now);
            self.losses += 1;
        }
        self.losses
    }

    /// Each miss costs a round trip and a run from the start, whereas its caller would fetch whole pages and run once.
    pub fn has_gathered_for(&self, time: Duration, now: Now) -> bool {
        self.misses > MISSES_OF_WIDE_CALL && now > self.arrived_at + time
    }

    fn begin(&mut self, next: Step, now: Now) {
        if let Some(Trace { timeline, step }) = self.trace.as_deref_mut() {
            let (last, since) = std::mem::replace(step, (next, now));
            timeline.add(last, since, now);
        }
    }
}

/// The last miss of the calls about one address.
struct Miss {
    line: LineNo,
    /// The call that has missed it. An older one is run all the same, so that it keeps its lines and its place.
    by: Ticket,
    /// A second call has missed it too, at its first run. Two that have come the same way say nothing of the others. The rest probably would, so they wait without being run, but only while the line can be expected.
    is_common: bool,
    /// When the first of those calls missed it.
    since: Now,
}

/// A ticket in `arrivals`, `ready` or `parked` may belong to a call that has been removed since.
#[derive(Default)]
pub struct Queue {
    calls: FxHashMap<Ticket, Queued>,
    /// Also those of the `saved` calls.
    tickets: FxHashMap<CallId, Ticket>,
    /// How many admitted calls are about each address. None is zero.
    backlogs: FxHashMap<u64, u32>,
    /// Their sum.
    admitted: u32,
    /// Like `backlogs`, but with the arrivals.
    demands: FxHashMap<u64, u32>,
    /// By witness: how many of the calls are its.
    counts: Vec<usize>,
    /// By witness: the calls that have committed, and by when. It may have handed one out again before it got the batch. Such an
    /// event comes before it vouches for that time.
    saved: Vec<VecDeque<(CallId, Time)>>,
    last_ticket: Ticket,
    /// The calls that have not been admitted.
    arrivals: VecDeque<Ticket>,
    last_admitted: Ticket,
    /// When there last was none to admit.
    caught_up_at: Now,
    /// No later call is admitted yet: the executor's time may be from [before it began](super::starts).
    pub last_current: Ticket,
    ready: BinaryHeap<Reverse<Ticket>>,
    parked: FxHashMap<Awaited, Vec<Ticket>>,
    /// By address. Each is of a line on which calls are parked.
    misses: FxHashMap<u64, Miss>,
    /// The other way round, and with some addresses that have missed another line since.
    missed_by: FxHashMap<LineNo, SmallVec<[u64; 1]>>,
    slow_log: Option<SlowLog>,
    /// A call that has waited this long for one line is stuck, behind an older section or a home that is away.
    patience: Duration,
    pub now: Now,
}

fn count_down(counts: &mut FxHashMap<u64, u32>, about: u64) {
    if let Entry::Occupied(mut count) = counts.entry(about) {
        *count.get_mut() -= 1;
        if *count.get() == 0 {
            count.remove();
        }
    }
}

impl Queue {
    pub fn new(homes: usize, patience: Duration, slow_log: Option<SlowLog>) -> Queue {
        Queue {
            counts: vec![0; homes],
            saved: vec![VecDeque::new(); homes],
            patience,
            slow_log,
            ..Queue::default()
        }
    }

    pub fn is_empty(&self) -> bool {
        self.calls.is_empty()
    }

    pub fn has_ready(&self) -> bool {
        !self.ready.is_empty() || self.arrivals.front().is_some_and(|&it| it <= self.last_current)
    }

    /// That of the call that came last. Tickets rise.
    pub fn last_ticket(&self) -> Ticket {
        self.last_ticket
    }

    pub fn has_calls_of(&self, witness: HomeId) -> bool {
        self.counts[witness as usize] > 0
    }

    /// Returns false, and adds nothing, if the call is here already or has just committed.
    pub fn add(&mut self, call: Call, age: Age) -> bool {
        let witness = call.id.id.witness;
        if self.tickets.contains_key(&call.id) {
            return false;
        }
        self.counts[witness as usize] += 1;
        *self.demands.entry(call.about).or_default() += 1;
        self.last_ticket += 1;
        let new_trace =
            |_| Box::new(Trace { timeline: Timeline::new(self.now), step: (Step::Turn, self.now) });
        let trace = self.slow_log.map(new_trace);
        self.tickets.insert(call.id, self.last_ticket);
        self.calls.insert(
            self.last_ticket,
            Queued {
                call,
                age,
                stops: 0,
                steps: 0,
                misses: 0,
                gathered: Vec::new(),
                farthest: 0,
                last_stop: None,
                got_on_at: self.now,
                patience: self.patience,
                arrived_at: self.now,
                losses: 0,
                is_in_batch: false,
                passes: 0,
                blamed_at: None,
                trace,
            },
        );
        self.arrivals.push_back(self.last_ticket);
        true
    }

    /// Takes up the next of the arrivals, to be parked or put back. Also returns whether its address is crowded.
    pub fn admit(&mut self) -> Option<(Ticket, &Call, bool)> {
        let next = || {
            self.arrivals.front().filter(|&&it| it <= self.last_current)?;
            self.arrivals.pop_front()
        };
        let Some(ticket) = std::iter::from_fn(next).find(|it| self.calls.contains_key(it)) else {
            self.caught_up_at = self.now;
            return None;
        };
        self.last_admitted = ticket;
        let call = &self.calls[&ticket].call;
        let is_crowded = self.is_crowded(call.about);
        *self.backlogs.entry(call.about).or_default() += 1;
        self.admitted += 1;
        Some((ticket, call, is_crowded))
    }

    pub fn contains(&self, ticket: Ticket) -> bool {
        self.calls.contains_key(&ticket)
    }

    /// The call will need the line when it runs again.
    pub fn note_need(&self, ticket: Ticket, line: &mut Line) {
        if ticket <= line.needed_by || !self.contains(line.needed_by) {
            line.needed_by = ticket;
        }
    }

    /// Looks at every call.
    pub fn oldest(&self) -> Option<Ticket> {
        self.calls.keys().copied().min()
    }

    pub fn get_mut(&mut self, ticket: Ticket) -> Option<&mut Queued> {
        self.calls.get_mut(&ticket)
    }

    pub fn ticket_of(&self, id: CallId) -> Option<Ticket> {
        self.tickets.get(&id).copied()
    }

    pub fn remove(&mut self, ticket: Ticket) -> Option<Queued> {
        self.take(ticket).inspect(|queued| _ = self.tickets.remove(&queued.call.id))
    }

    fn take(&mut self, ticket: Ticket) -> Option<Queued> {
        let mut queued = self.calls.remove(&ticket)?;
        queued.begin(Step::Turn, self.now);
        if let (Some(log), Some(trace)) = (self.slow_log, &queued.trace) {
            let details =
                || format!(" about offset {:#x}{}", queued.call.about, trace.timeline.text(log.border));
            log.report("a call, in the executor,", trace.timeline.age(self.now), details);
        }
        self.counts[queued.call.id.id.witness as usize] -= 1;
        count_down(&mut self.demands, queued.call.about);
        if ticket <= self.last_admitted {
            count_down(&mut self.backlogs, queued.call.about);
            self.admitted -= 1;
        }
        Some(queued)
    }

    /// About how many calls wait only for the executor's thread.
    pub fn runnable(&self) -> usize {
        self.ready.len() + self.arrivals.len()
    }

    /// Whether the executor's thread is what limits the rate, and not the network. It then pays to save work at the cost of waits.
    pub fn is_behind(&self) -> bool {
        self.now > self.caught_up_at + BEHIND_AFTER
    }

    /// How many calls about the address are here.
    pub fn demand_about(&self, about: u64) -> u32 {
        self.demands.get(&about).copied().unwrap_or(0)
    }

    /// A batch has committed with the call. If that was cancelled meanwhile it may be back, with another ticket.
    pub fn remove_saved(&mut self, id: CallId, saved_at: Time) -> Option<Call> {
        let ticket = *self.tickets.entry(id).or_default();
        self.saved[id.id.witness as usize].push_back((id, saved_at));
        self.take(ticket).map(|queued| queued.call)
    }

    /// The witness has vouched for this time.
    pub fn forget_saved(&mut self, witness: HomeId, until: Time) {
        let saved = &mut self.saved[witness as usize];
        let count = saved.iter().take_while(|&&(_, saved_at)| saved_at <= until).count();
        saved.drain(..count).for_each(|(id, _)| _ = self.tickets.remove(&id));
    }

    pub fn remove_those_of(&mut self, witness: HomeId) {
        let of_witness = self.tickets.iter().filter(|(id, _)| id.id.witness == witness);
        for ticket in Vec::from_iter(of_witness.map(|(_, &ticket)| ticket)) {
            self.remove(ticket);
        }
    }

    /// Whether the call is here, is getting on, has not yet run to its end, and is older than `rival`.
    pub fn is_gathering(&self, ticket: Ticket, rival: Age) -> bool {
        self.calls.get(&ticket).is_some_and(|queued| {
            !queued.is_in_batch && queued.age < rival && self.now < queued.got_on_at + queued.patience
        })
    }

    /// Whether so many calls about the address are here that a miss would hold up a good many.
    pub fn is_crowded(&self, about: u64) -> bool {
        self.backlogs.get(&about).is_some_and(|&backlog| backlog >= CROWD.max(self.admitted / CROWDS_PART))
    }

    /// The oldest call that is worth running.
    pub fn next(&mut self) -> Option<Ticket> {
        loop {
            let Reverse(ticket) = self.ready.pop()?;
            let Some(queued) = self.calls.get(&ticket) else { continue };
            match self.misses.get(&queued.call.about) {
                Some(&Miss { line, by, is_common: true, .. }) if by < ticket => {
                    self.park(ticket, Awaited::Line(line))
                }
                _ => return Some(ticket),
            }
        }
    }

    /// It has run to its end.
    pub fn note_in_batch(&mut self, ticket: Ticket) {
        if let Some(queued) = self.calls.get_mut(&ticket) {
            queued.is_in_batch = true;
            queued.last_stop = None;
            queued.begin(Step::Batch, self.now);
        }
    }

    /// It may run: it is new, or its batch has been undone.
    pub fn put_back(&mut self, ticket: Ticket) {
        if let Some(queued) = self.calls.get_mut(&ticket) {
            queued.is_in_batch = false;
            queued.begin(Step::Turn, self.now);
            self.ready.push(Reverse(ticket));
        }
    }

    pub fn park(&mut self, ticket: Ticket, awaited: Awaited) {
        if let Some(queued) = self.calls.get_mut(&ticket) {
            let step = match awaited {
                Awaited::Line(line) => Step::Line(line * LINE_BYTES as u64),
                Awaited::Home(home) => Step::Session(home),
                Awaited::Moment => Step::Heap,
                Awaited::Batch(_) => Step::Turn,
            };
            queued.begin(step, self.now);
        }
        self.parked.entry(awaited).or_default().push(ticket);
    }

    /// Parks a call that has missed the line. Returns whether that now holds up all calls about its address.
    pub fn park_on_miss(&mut self, ticket: Ticket, about: u64, line: LineNo) -> bool {
        self.park(ticket, Awaited::Line(line));
        let last = self.misses.get(&about).filter(|last| last.line == line);
        let since = last.map(|last| last.since);
        let is_fresh = self.calls.get(&ticket).is_some_and(|it| it.misses + it.stops <= 1);
        let is_common =
            last.is_some_and(|last| (is_fresh || last.is_common) && self.now < last.since + self.patience);
        self.missed_by.entry(line).or_default().push(about);
        self.misses.insert(about, Miss { line, by: ticket, is_common, since: since.unwrap_or(self.now) });
        is_common
    }

    /// A line that has not come by now may be locked for as long as some home is lost. So each call that waits for it finds out
    /// for itself whether it needs it.
    pub fn release_bystanders(&mut self) {
        for miss in self.misses.values_mut().filter(|miss| self.now >= miss.since + self.patience) {
            if std::mem::take(&mut miss.is_common) {
                let parked = self.parked.get_mut(&Awaited::Line(miss.line)).into_iter();
                self.ready.extend(parked.flat_map(|tickets| tickets.drain(..)).map(Reverse));
            }
        }
    }

    /// One batch has become part of another.
    pub fn redirect(&mut self, from: BatchNo, to: BatchNo) {
        for ticket in self.take_parked(Awaited::Batch(from)) {
            self.parked.entry(Awaited::Batch(to)).or_default().push(ticket);
        }
    }

    pub fn take_parked(&mut self, awaited: Awaited) -> Vec<Ticket> {
        self.parked.remove(&awaited).unwrap_or_default()
    }

    pub fn wake(&mut self, awaited: Awaited) {
        let Some(tickets) = self.parked.remove(&awaited) else { return };
        if let Awaited::Line(line) = awaited {
            for about in self.missed_by.remove(&line).into_iter().flatten() {
                if self.misses.get(&about).is_some_and(|miss| miss.line == line) {
                    self.misses.remove(&about);
                }
            }
        }
        self.ready.extend(tickets.into_iter().map(Reverse));
    }
}
