//! The calls that this process has sent to their witnesses, until each has an outcome.
//!
//! While all is well a call costs one message each way, however long it waits. Besides that, each witness is polled a few times
//! a second. A poll acknowledges the calls that have ended, and shows that this process lives. Its answer lists the calls that
//! wait there, and any other is sent again. That one step repairs a lost call, a lost answer, a lapse and a failover.

use std::collections::BTreeMap;

use holdfast_wire::copies::{Voice, try_tag};
use holdfast_wire::ids::{Epoch, GroupId, HomeId, Tag, TryId};
use holdfast_wire::message::{
    Call, CallId, CallOutcome, FromCaller, HomeRequest, MAX_ECHO_AGE, POLL_INTERVAL, Poll, ProcedureId,
    Standing, ToCaller,
};
use holdfast_wire::serials::Serials;
use holdfast_wire::time::{Now, Reading, Time};
use rustc_hash::FxHashMap;

use super::clock::Clock;
use super::completions::Completions;
use super::router::Router;
use crate::port::{CallNews, Done, Failure, NewCall};

/// A witness is polled early once so many calls have ended, so that it need not keep their results.
const ENDED_CALLS_PER_POLL: usize = 256;
/// Or once their results come to this. If the process then exits without a word, the witness keeps them for a day.
const RESULT_BYTES_PER_POLL: usize = 32 << 10;
/// For a call that has not been sent, and is to be under the next epoch.
const WITHDRAWN: CallNews = CallNews::Void { has_timed_out: false, lost_executors: 0 };

/// The coordinator's other parts.
pub struct Surroundings<'a, T> {
    pub live: Option<Epoch>,
    pub voice: &'a Voice,
    pub clock: &'a Clock,
    pub router: &'a mut Router,
    pub completions: &'a mut Completions<T>,
}

impl<T> Surroundings<'_, T> {
    fn send(&mut self, witness: HomeId, message: FromCaller) {
        self.router.send(witness, HomeRequest::Caller(message), self.clock);
    }

    fn tell(&mut self, ticket: T, news: CallNews) {
        self.completions.push(ticket, Ok(Done::Call(news)));
    }
}

pub struct SentCalls<T> {
    /// Those of an ended epoch stay until they are idle.
    accounts: BTreeMap<(Epoch, HomeId), Account<T>>,
    /// The ends of calls whose threads were away, starting an executor.
    uncollected: FxHashMap<CallId, CallNews>,
    /// Every account is, as the last sweep found.
    is_idle: bool,
}

/// One epoch's calls at one witness.
struct Account<T> {
    epoch: Epoch,
    witness: HomeId,
    /// They wait for a reading, and have no ids yet. So they can fail without a word from the witness.
    unsent: Vec<Unsent<T>>,
    /// By serial.
    sent: BTreeMap<u64, Outstanding<T>>,
    next_serial: u64,
    ended: Serials,
    /// How many of those no poll has told of.
    untold: usize,
    /// The size of their results.
    untold_bytes: usize,
    /// The first poll that told of all the others, until the witness has logged as much.
    unconfirmed: Option<u64>,
    /// Counts the polls.
    round: u64,
    poll_at: Now,
    unanswered_since: Option<Now>,
    /// The generation of the route that the last poll took, and the first poll that took it.
    route: (u32, u64),
    /// That leader's clock, and when it came.
    reading: Option<(Reading, Now)>,
}

struct Unsent<T> {
    ticket: T,
    deadline: Now,
    call: NewCall,
}

struct Outstanding<T> {
    /// None while its thread starts an executor.
    ticket: Option<T>,
    call: Call,
    deadline: Now,
    /// The last poll before it was last sent. The answer to any later one should list it.
    sent_after_round: u64,
    has_timed_out: bool,
    /// It is being withdrawn in order to run in its caller.
    is_recalled: bool,
    born: Time,
    /// How many executors may have died with it, apart from one that has it now.
    lost_executors: u8,
    /// The generation of the route that it last took.
    generation: u32,
}

impl<T> Outstanding<T> {
    fn is_being_withdrawn(&self) -> bool {
        self.has_timed_out || self.is_recalled
    }

    /// The leader of an earlier route may have handed it out, and can no longer tell whether that executor lives.
    fn send_again(&mut self, generation: u32, echo: Reading) -> FromCaller {
        if std::mem::replace(&mut self.generation, generation) != generation {
            self.lost_executors = self.lost_executors.saturating_add(1);
        }
        let call = Call { born: Some(self.born), ..self.call.clone() };
        FromCaller::Send { call, echo, lost_executors: self.lost_executors }
    }
}

impl<T> SentCalls<T> {
    pub fn new() -> SentCalls<T> {
        SentCalls { accounts: BTreeMap::new(), uncollected: FxHashMap::default(), is_idle: true }
    }

    pub fn is_idle(&self) -> bool {
        self.is_idle
    }

    pub fn send(&mut self, ticket: T, deadline: Now, call: NewCall, around: &mut Surroundings<T>) {
        let Some(epoch) = around.live else { return around.tell(ticket, WITHDRAWN) };
        let witness = call.witness;
        let account = self.accounts.entry((epoch, witness)).or_insert_with(|| Account::new(epoch, witness));
        self.is_idle = false;
        account.poll_if_due(around);
        let unsent = Unsent { ticket, deadline, call };
        // A call is sent only with a reading of the witness's clock that leaves it time to get there.
        match account.reading.filter(|&(_, at)| around.clock.since(at) < MAX_ECHO_AGE / 2) {
            Some((echo, _)) => account.send(unsent, echo, around),
            None => account.unsent.push(unsent),
        }
    }

    /// The call's thread is back from starting an executor.
    pub fn resume(&mut self, ticket: T, id: CallId, completions: &mut Completions<T>) {
        match self.uncollected.remove(&id) {
            Some(news) => completions.push(ticket, Ok(Done::Call(news))),
            None => self.find(id).expect("a call is outstanding until it has ended").ticket = Some(ticket),
        }
    }

    /// Withdraws the procedure's calls at once, so that the witness asks another caller. One that an executor commits first ends as ever.
    pub fn recall(&mut self, procedure: ProcedureId, around: &mut Surroundings<T>) {
        for account in self.accounts.values_mut() {
            for outstanding in account.sent.values_mut().filter(|it| it.call.procedure == procedure) {
                outstanding.is_recalled = true;
                around.send(account.witness, FromCaller::Withdraw(outstanding.call.id));
            }
        }
    }

    fn find(&mut self, id: CallId) -> Option<&mut Outstanding<T>> {
        let account = self.accounts.get_mut(&(id.id.epoch, id.id.witness))?;
        account.sent.get_mut(&id.id.serial).filter(|outstanding| outstanding.call.id == id)
    }

    pub fn receive(&mut self, home: HomeId, message: ToCaller, around: &mut Surroundings<T>) {
        match message {
            ToCaller::Ended(id, outcome) if id.id.witness == home && self.find(id).is_some() => {
                self.end(id, outcome, around);
            }
            ToCaller::Ended(..) => {}
            ToCaller::Volunteer(id) => {
                if let Some(ticket) = self.find(id).and_then(|outstanding| outstanding.ticket.take()) {
                    around.tell(ticket, CallNews::Volunteer(id));
                }
            }
            ToCaller::Outlived(id) => {
                if let Some(account) = self.accounts.get_mut(&(id.id.epoch, home)) {
                    account.count_lost_executor(id, around);
                }
            }
            ToCaller::Standing(standing) => {
                if let Some(account) = self.accounts.get_mut(&(standing.epoch, home)) {
                    account.compare(&standing, around);
                }
            }
        }
    }

    fn end(&mut self, id: CallId, outcome: CallOutcome, around: &mut Surroundings<T>) {
        let account = self.accounts.get_mut(&(id.id.epoch, id.id.witness)).expect("the call was found");
        let outstanding = account.sent.remove(&id.id.serial).expect("the call was found");
        // That record is a copy's, which may still need it.
        if outcome != CallOutcome::Taken {
            account.ended.insert(id.id.serial);
            account.untold += 1;
        }
        if let CallOutcome::Returned { result, .. } = &outcome {
            account.untold_bytes += result.len();
        }
        // A poll's work grows with the calls that wait, so it must serve about as many.
        if account.untold >= ENDED_CALLS_PER_POLL.max(account.sent.len() / 2)
            || account.untold_bytes
                >= RESULT_BYTES_PER_POLL.max(account.sent.len() * size_of::<Outstanding<T>>())
        {
            account.poll(around.clock, around.router);
        }
        // The last executor that had it may have died unnoticed.
        let lost_executors = outstanding.lost_executors.saturating_add(1);
        let void = |has_timed_out| CallNews::Void { has_timed_out, lost_executors };
        let news = match outcome {
            CallOutcome::Withdrawn if outstanding.is_recalled && !outstanding.has_timed_out => {
                CallNews::Ended(CallOutcome::Declined)
            }
            CallOutcome::Withdrawn | CallOutcome::Taken => void(outstanding.has_timed_out),
            // Executors decline the calls of a fenced epoch, with which nothing else is wrong.
            CallOutcome::Declined if around.live != Some(id.id.epoch) => void(false),
            outcome => CallNews::Ended(outcome),
        };
        match outstanding.ticket {
            Some(ticket) => around.tell(ticket, news),
            None => drop(self.uncollected.insert(id, news)),
        }
    }

    /// In this timeline the epoch is another program's, so none of these calls has reached a witness.
    pub fn disown(&mut self, epoch: Epoch, around: &mut Surroundings<T>) {
        let mut lost = self.accounts.split_off(&(epoch, 0));
        self.accounts.append(&mut lost.split_off(&(epoch + 1, 0)));
        for account in lost.into_values() {
            account.unsent.into_iter().for_each(|unsent| around.tell(unsent.ticket, WITHDRAWN));
            for Outstanding { ticket, call, has_timed_out, lost_executors, .. } in account.sent.into_values()
            {
                let news = CallNews::Void { has_timed_out, lost_executors };
                match ticket {
                    Some(ticket) => around.tell(ticket, news),
                    None => drop(self.uncollected.insert(call.id, news)),
                }
            }
        }
    }

    /// The process is about to end, and what it has not acknowledged would be kept for a day.
    pub fn leave(&mut self, clock: &Clock, router: &mut Router) {
        let busy = self.accounts.values_mut().filter(|account| !account.is_idle());
        busy.for_each(|account| account.poll(clock, router));
    }

    /// `is_history_over`: the cluster has given up commits since this program attached.
    pub fn sweep(&mut self, is_history_over: bool, around: &mut Surroundings<T>) {
        if self.is_idle {
            return;
        }
        if is_history_over && !around.clock.was_just_paused() {
            self.abandon_silent_witnesses(around);
        }
        self.is_idle = true;
        self.accounts.retain(|&(epoch, _), account| {
            if account.is_idle() {
                return around.live == Some(epoch);
            }
            self.is_idle = false;
            account.chase(around);
            true
        });
    }

    /// The witnesses that answer can still tell what became of their calls. The others may never speak to this process again.
    fn abandon_silent_witnesses(&mut self, around: &mut Surroundings<T>) {
        let silent = self.accounts.values().filter(|account| account.is_silent(around.clock));
        let calls = silent.flat_map(|account| account.sent.values());
        let overdue = calls.filter(|outstanding| around.clock.has_passed(outstanding.deadline));
        for id in Vec::from_iter(overdue.map(|outstanding| outstanding.call.id)) {
            self.end(id, CallOutcome::Forgotten, around);
        }
    }
}

impl<T> Account<T> {
    fn new(epoch: Epoch, witness: HomeId) -> Account<T> {
        Account {
            epoch,
            witness,
            unsent: Vec::new(),
            sent: BTreeMap::new(),
            next_serial: 0,
            ended: Serials::default(),
            untold: 0,
            untold_bytes: 0,
            unconfirmed: None,
            round: 0,
            poll_at: Now::ZERO,
            unanswered_since: None,
            route: (0, 0),
            reading: None,
        }
    }

    fn is_idle(&self) -> bool {
        self.unsent.is_empty() && self.sent.is_empty() && self.untold == 0 && self.unconfirmed.is_none()
    }

    fn is_silent(&self, clock: &Clock) -> bool {
        self.unanswered_since.is_some_and(|since| clock.since(since) > clock.timeouts.suspect_after())
    }

    fn send(&mut self, unsent: Unsent<T>, echo: Reading, around: &mut Surroundings<T>) {
        let Unsent { ticket, deadline, call } = unsent;
        let NewCall { witness, procedure, about, input, reads, born, lost_executors } = call;
        let id = TryId { epoch: self.epoch, witness, serial: self.next_serial };
        self.next_serial += 1;
        let tag = try_tag(id, &input, around.voice, around.clock.now(), around.router.outbox.random)
            ^ procedure.0 as Tag;
        let call = Call { id: CallId { id, tag }, procedure, about, input, reads, born: None };
        around.send(witness, FromCaller::Send { call: call.clone(), echo, lost_executors });
        let outstanding = Outstanding {
            ticket: Some(ticket),
            call,
            deadline,
            sent_after_round: self.round,
            has_timed_out: false,
            is_recalled: false,
            born,
            lost_executors,
            generation: around.router.generation(witness),
        };
        self.sent.insert(id.serial, outstanding);
    }

    /// If it cannot be sent now, the next poll finds that it should be.
    fn count_lost_executor(&mut self, id: CallId, around: &mut Surroundings<T>) {
        let generation = around.router.generation(self.witness);
        let is_meant = |it: &&mut Outstanding<T>| it.call.id == id && it.generation == generation;
        let Some(outstanding) = self.sent.get_mut(&id.id.serial).filter(is_meant) else { return };
        outstanding.lost_executors = outstanding.lost_executors.max(1);
        if let Some((echo, _)) = self.reading.filter(|_| !outstanding.is_being_withdrawn()) {
            outstanding.sent_after_round = self.round;
            around.send(self.witness, outstanding.send_again(generation, echo));
        }
    }

    fn chase(&mut self, around: &mut Surroundings<T>) {
        self.poll_if_due(around);
        if self.is_silent(around.clock) {
            around.router.probe(self.witness, around.clock);
        }
        self.fail_unsent(around);
    }

    fn fail_unsent(&mut self, around: &mut Surroundings<T>) {
        for Unsent { ticket, .. } in self.unsent.extract_if(.., |it| around.clock.has_passed(it.deadline)) {
            around.completions.push(ticket, Err(Failure::Unavailable(GroupId::Home(self.witness))));
        }
        if around.live != Some(self.epoch) {
            self.unsent.drain(..).for_each(|unsent| around.tell(unsent.ticket, WITHDRAWN));
        }
    }

    fn poll_if_due(&mut self, around: &mut Surroundings<T>) {
        if around.clock.now() >= self.poll_at || around.router.generation(self.witness) != self.route.0 {
            self.poll(around.clock, around.router);
        }
    }

    fn poll(&mut self, clock: &Clock, router: &mut Router) {
        self.round += 1;
        self.poll_at = clock.now() + POLL_INTERVAL;
        self.unanswered_since.get_or_insert(clock.now());
        if router.generation(self.witness) != self.route.0 {
            self.route = (router.generation(self.witness), self.round);
            self.reading = None;
        }
        self.untold_bytes = 0;
        if std::mem::take(&mut self.untold) > 0 {
            self.unconfirmed = Some(self.round);
        }
        let echo = self.reading.map(|(reading, _)| reading);
        let poll = Poll { epoch: self.epoch, round: self.round, echo, ended: self.ended.clone() };
        if router.may_acknowledge_for(self.epoch) {
            router.send(self.witness, HomeRequest::Caller(FromCaller::Poll(Box::new(poll))), clock);
        }
    }

    /// Sends what the witness lacks, and withdraws what is no longer wanted.
    fn compare(&mut self, standing: &Standing, around: &mut Surroundings<T>) {
        let (generation, first_round) = self.route;
        if standing.round < first_round || around.router.generation(self.witness) != generation {
            return;
        }
        let echo = standing.reading;
        self.reading = Some((echo, around.clock.now()));
        self.unanswered_since = None;
        self.unconfirmed.take_if(|&mut round| standing.is_acknowledged && standing.round >= round);
        let is_fenced = around.live != Some(self.epoch);
        for (&serial, outstanding) in &mut self.sent {
            if outstanding.sent_after_round >= standing.round {
                continue;
            }
            outstanding.has_timed_out |= around.clock.has_passed(outstanding.deadline);
            let message = if is_fenced || outstanding.is_being_withdrawn() {
                FromCaller::Withdraw(outstanding.call.id)
            } else if !standing.lists(serial) {
                outstanding.send_again(generation, echo)
            } else {
                continue;
            };
            outstanding.sent_after_round = self.round;
            around.send(self.witness, message);
        }
        self.fail_unsent(around);
        for unsent in std::mem::take(&mut self.unsent) {
            self.send(unsent, echo, around);
        }
    }
}
