//! The coordinator: one epoch's dealings with the cluster, on behalf of any number of tries.
//!
//! A round is any number of `submit`, `tell` and `handle_*` calls, then [`Coordinator::advance`], then the two
//! drains. Every request completes, by its deadline at the latest. The common path keeps no timers: while anything
//! is outstanding a sweep runs every [`SWEEP_EVERY`], or at once when a leader changes, and finds what is late.

mod acks;
mod admission;
mod commits;
mod limit;
mod losses;
mod membership;
mod notices;
mod open_tries;
mod questions;
mod routes;
mod stamper;
#[cfg(test)]
mod tests;
mod timeouts;

use std::collections::BTreeMap;
use std::hash::BuildHasher;
use std::sync::Arc;
use std::time::Duration;

use holdfast_overlay::Uplink;
use holdfast_wire::ids::{GroupId, HomeId, NodeId, Peer};
use holdfast_wire::layout::{Layout, NodeInfo};
use holdfast_wire::message::{Contents, HomeReply, Message, MessageBatch, RequestId};
use holdfast_wire::time::Now;
use holdfast_wire::view::View;
use holdfast_wire::view::restores::Purpose;
use rustc_hash::FxBuildHasher;

use self::acks::Witnesses;
use self::admission::Admission;
use self::commits::Commits;
use self::losses::{Drawn, Losses, Successes};
use self::membership::Membership;
use self::notices::Notices;
use self::open_tries::OpenTries;
use self::questions::Rounds;
use self::routes::Routes;
use self::stamper::Stamper;
use self::timeouts::Timeouts;
use crate::port::{Caller, Completion, Done, Failure, News, Note, Request, Task};
use crate::{Cache, Shared};

const SWEEP_EVERY: Duration = Duration::from_millis(15);
/// Rounds are a beat apart at most, so a gap this long means that the process was paused.
const PAUSE: Duration = Duration::from_secs(1);
/// Time that the process slept through says nothing of the cluster, which gets this long to answer afterwards.
const GRACE_AFTER_PAUSE: Duration = Duration::from_secs(2);

#[derive(Clone, Debug)]
pub struct Config {
    pub layout: Layout,
    /// The nodes that were added since, as far as the cluster file tells.
    pub added: Vec<NodeInfo>,
    /// For the operator: host, program and process id.
    pub name: String,
    /// Writing tries beyond this many wait their turn: more would only add conflicts. With None, it adapts.
    pub tries_in_flight: Option<usize>,
    /// Asks for a stamp that may be out at once. More of them shorten the wait, and cost the root more.
    pub stamp_asks_in_flight: usize,
    pub direct: Direct,
    pub purpose: Purpose,
    /// A node on this machine. Matters only in a cluster with cells.
    pub local_node: Option<NodeId>,
}

impl Config {
    pub fn new(layout: Layout, name: String) -> Config {
        Config {
            layout,
            added: Vec::new(),
            purpose: Purpose::Program,
            name,
            tries_in_flight: None,
            stamp_asks_in_flight: 2,
            direct: Direct::WhenLight,
            local_node: None,
        }
    }
}

/// When followers report a prepare straight to the coordinator: that saves half a round trip, and costs messages.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Direct {
    Never,
    WhenLight,
    Always,
}

/// `T` is a ticket: whatever the owner needs to deliver a request's completion.
pub struct Coordinator<T> {
    config: Config,
    shared: Arc<Shared>,
    view: View,
    now: Now,
    /// Time spent running. What is promised to be kept for some time goes by this, since `now` may leap ahead.
    awake: Now,
    /// No deadline counts as passed before this.
    grace_until: Now,
    membership: Membership<T>,
    stamper: Stamper<T>,
    routes: Routes,
    uplink: Option<Uplink>,
    tries: OpenTries,
    witnesses: Witnesses,
    drawn: Drawn,
    successes: Successes,
    losses: Losses,
    admission: Admission<T>,
    timeouts: Timeouts,
    questions: Rounds<T>,
    commits: Commits<T>,
    notices: Notices<T>,
    sleepers: BTreeMap<(Now, RequestId), T>,
    requests: u64,
    next_sweep: Now,
    messages: Vec<(Peer, Message)>,
    /// These bypass the cells, whose gateways may all be gone.
    direct_messages: Vec<(Peer, Message)>,
    completions: Vec<(T, Completion)>,
}

impl<T> Coordinator<T> {
    /// Starts to join at the first [`Coordinator::advance`].
    pub fn new(config: Config, cache: Arc<Cache>, now: Now) -> Coordinator<T> {
        let view = View::knowing(&config.layout, &config.added);
        let lot = FxBuildHasher.hash_one(&config.name);
        Coordinator {
            uplink: Uplink::new(&config.layout, &view, config.local_node, lot, now),
            shared: Arc::new(Shared::new(&view, cache)),
            now,
            awake: Now::ZERO,
            grace_until: now,
            membership: Membership::new(now),
            stamper: Stamper::new(),
            routes: Routes::new(view.homes.len()),
            tries: OpenTries::default(),
            witnesses: Witnesses::default(),
            drawn: Drawn::default(),
            successes: Successes::default(),
            losses: Losses::default(),
            admission: Admission::new(config.tries_in_flight),
            timeouts: Timeouts::default(),
            questions: Rounds::default(),
            commits: Commits::new(),
            notices: Notices::new(),
            sleepers: BTreeMap::new(),
            requests: 0,
            next_sweep: now,
            messages: Vec::new(),
            direct_messages: Vec::new(),
            completions: Vec::new(),
            view,
            config,
        }
    }

    pub fn shared(&self) -> Arc<Shared> {
        self.shared.clone()
    }

    pub fn view(&self) -> &View {
        &self.view
    }

    pub fn submit(&mut self, now: Now, ticket: T, request: Request) {
        self.set_clock(now);
        if let Task::Commit(caller, commit) = &request.task {
            self.witnesses.await_receipt(commit.id);
            self.name(*caller, commit.id);
        }
        match request.task {
            Task::Ask(Some(caller), _) | Task::Commit(caller, _) => self.admit(caller, ticket, request),
            _ => self.start(ticket, request),
        }
    }

    fn start(&mut self, ticket: T, Request { deadline, task }: Request) {
        match task {
            Task::Join => self.await_epoch(ticket, deadline),
            Task::Sleep => {
                let number = self.new_request();
                self.sleepers.insert((deadline, number), ticket);
            }
            Task::Stamp { caller, fresh } => self.await_stamp(ticket, deadline, caller, fresh),
            Task::Ask(caller, asked) => self.ask(ticket, deadline, caller, asked),
            Task::Extend { at, homes, wide } => self.extend_cache(ticket, deadline, at, &homes, wide),
            Task::Commit(caller, commit) => self.commit(ticket, deadline, caller, commit),
        }
    }

    pub fn tell(&mut self, now: Now, note: Note) {
        self.set_clock(now);
        match note.0 {
            News::Named(caller, id) => self.name(caller, id),
            News::Unasked(id) | News::Learnt(id) => self.end_doubt(id),
            News::Received(id) => self.note_received(id),
            News::Ended { number, .. } => self.end_try(number),
            News::StandsAside(number) => self.stand_aside(number),
        }
    }

    pub fn handle_message(&mut self, now: Now, from: Peer, message: Message) {
        self.set_clock(now);
        let Peer::Node(from) = from else { return };
        self.membership.heard_any_node_at = now;
        let is_home = |home: HomeId| (home as usize) < self.view.homes.len();
        match message {
            Message::FromHome(home, reply) if is_home(home) => self.handle_reply(from, home, reply),
            Message::FromRoot(reply) => self.handle_root(from, reply),
            Message::Leads(GroupId::Home(home), term, reading) if is_home(home) => {
                self.handle_leads(from, home, term, reading)
            }
            Message::NotLeader(GroupId::Home(home), hint) if is_home(home) => {
                self.handle_not_leader(from, home, hint)
            }
            Message::Leads(GroupId::Root, ..) => {
                self.follow_root(Some(from));
                self.stamper.hurry(now);
            }
            Message::NotLeader(GroupId::Root, hint) => self.handle_not_root(from, hint),
            Message::MessageBatch(message_batch) => self.handle_message_batch(from, &message_batch),
            _ => {}
        }
    }

    fn handle_message_batch(&mut self, gateway: NodeId, message_batch: &MessageBatch) {
        self.uplink.iter_mut().for_each(|uplink| uplink.hear(Peer::Node(gateway), message_batch, self.now));
        for (label, body) in message_batch.envelopes() {
            match Contents::open(body) {
                Some(Contents::Message(message)) => self.handle_message(self.now, label.from.peer(), message),
                Some(Contents::LinkDown) => self.handle_link_down(self.now, label.from.peer()),
                None => {}
            }
        }
    }

    fn handle_reply(&mut self, from: NodeId, home: HomeId, reply: HomeReply) {
        self.heard_from(from, home);
        match reply {
            HomeReply::Vote(key, vote) => self.handle_vote(home, key, vote),
            HomeReply::Held { key, proposal, quorum } => self.handle_held(from, home, key, proposal, quorum),
            HomeReply::Notice(request, notice) => self.handle_notice(home, request, &notice),
            HomeReply::Outcome(request, outcome, tag) if self.commits.is_settling(request) => {
                self.handle_outcome(request, outcome, tag)
            }
            HomeReply::Challenge(reading) => self.handle_challenge(from, home, reading),
            HomeReply::Queued(request) => self.handle_queued(request),
            HomeReply::Data { request, .. }
            | HomeReply::Confirmed { request, .. }
            | HomeReply::Listing { request, .. }
            | HomeReply::Changes { request, .. }
            | HomeReply::Failed(request, _)
            | HomeReply::Outcome(request, ..) => self.handle_answer(home, request, reply),
        }
    }

    /// The connection closed or was refused, so what was sent on it may be lost.
    pub fn handle_link_down(&mut self, now: Now, peer: Peer) {
        self.set_clock(now);
        self.uplink.iter_mut().for_each(|uplink| uplink.handle_link_down(peer));
        if let Peer::Node(node) = peer {
            self.lose_node(node);
            self.handle_not_root(node, None);
        }
    }

    /// Runs the timers, and sends what the round's requests have in common.
    pub fn advance(&mut self, now: Now) {
        self.set_clock(now);
        if self.membership.has_left {
            return;
        }
        self.uplink.iter_mut().for_each(|uplink| uplink.review(now));
        if now >= self.next_sweep {
            self.next_sweep = now + SWEEP_EVERY;
            self.sweep_joiners();
            self.sweep_stamp_waiters();
            self.sweep_admission();
            self.sweep_questions();
            self.sweep_commits();
            self.sweep_notices();
            self.renew_claims();
        }
        while let Some(sleeper) = self.sleepers.first_entry().filter(|sleeper| sleeper.key().0 <= now) {
            self.completions.push((sleeper.remove(), Completion(Ok(Done::Nothing))));
        }
        self.admit_waiting();
        self.ask_for_notices();
        self.ask_for_stamp();
        self.beat_if_due();
    }

    pub fn next_wake(&self) -> Now {
        if self.membership.has_left {
            return Now::MAX;
        }
        let idle = self.membership.is_idle()
            && self.stamper.is_idle()
            && self.admission.is_idle()
            && self.questions.is_empty()
            && self.commits.is_idle()
            && self.notices.is_idle();
        let sweep = if idle { Now::MAX } else { self.next_sweep };
        let sleeper = self.sleepers.first_key_value().map_or(Now::MAX, |((at, _), _)| *at);
        self.membership.next_beat.min(sweep).min(sleeper)
    }

    pub fn drain_messages(&mut self) -> impl Iterator<Item = (Peer, Message)> {
        self.uplink.iter_mut().for_each(|uplink| uplink.pack(&mut self.messages, self.now));
        self.messages.append(&mut self.direct_messages);
        self.messages.drain(..)
    }

    /// Deliver these after the round's messages are on their way, so that a program that exits as soon as its
    /// commit returns leaves no locks behind.
    pub fn drain_completions(&mut self) -> impl Iterator<Item = (T, Completion)> {
        self.completions.drain(..)
    }

    fn complete(&mut self, ticket: T, result: Result<Done, Failure>) {
        self.completions.push((ticket, Completion(result)));
    }

    fn is_current(&self, caller: Caller) -> bool {
        self.membership.epoch == Some(caller.epoch)
    }

    /// A request id, with room in its low bits for the place of a question.
    fn new_request(&mut self) -> RequestId {
        self.requests += 1;
        self.requests * super::port::MAX_QUESTIONS as u64
    }

    fn set_clock(&mut self, now: Now) {
        let step = now.saturating_sub(self.now);
        self.awake += step.min(PAUSE);
        if step > PAUSE {
            self.grace_until = now + GRACE_AFTER_PAUSE;
        }
        self.now = now;
    }

    fn has_passed(&self, deadline: Now) -> bool {
        deadline.max(self.grace_until) <= self.now
    }

    fn sweep_now(&mut self) {
        self.next_sweep = self.now;
    }

    fn since(&self, then: Now) -> Duration {
        self.now.saturating_sub(then)
    }
}
