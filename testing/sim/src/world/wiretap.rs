//! Listens to every message: counts what happens, and checks what must hold between any two of them.
//!
//! The history check sees only what reaches a program. A contradiction on the wire is a bug even if no program
//! happened to look, and it is caught here at the moment when it is sent.

use holdfast_wire::identity::Incarnation;
use holdfast_wire::ids::{TryId, TryKey};
use holdfast_wire::message::{
    Assembler, CallOutcome, Decision, Event, ExecutorKey, FromExecutor, HomeReply, HomeRequest, Order,
    Refusal, RepairMessage, ReplicaBody, RequestId, StatePart, Testimony, ToCaller, ToExecutor, Vote,
};
use holdfast_wire::outcome::Outcome;
use holdfast_wire::{GroupId, HomeId, Message, Now, Peer, Term, Time, View};
use rustc_hash::FxHashMap;

use super::raft_kind;
use crate::coverage::{Coverage, Seen};

#[derive(Debug, Default)]
pub struct Wiretap {
    /// The operator has accepted a loss, so the nodes may contradict what they said before.
    pub tolerant: bool,
    /// Copies of one program may send different tries under one id.
    pub has_copies: bool,
    /// The first that was heard of each try's fate.
    decisions: FxHashMap<TryKey, Decision>,
    /// Each participant's durable proposal.
    proposals: FxHashMap<(TryKey, HomeId), Time>,
    /// Whether the node knew the epoch to be fenced when the prepare first reached it.
    came_fenced: FxHashMap<(TryKey, HomeId), bool>,
    /// The pieces that were sent to each node, and those that have reached it.
    sent_pieces: FxHashMap<Peer, Assembler>,
    arrived_pieces: FxHashMap<Peer, Assembler>,
    keys: FxHashMap<TryId, TryKey>,
    /// The executor of each batch, and the last batch of each executor.
    executors: FxHashMap<TryKey, (Peer, ExecutorKey)>,
    last_batches: FxHashMap<(Peer, ExecutorKey), TryKey>,
    questions: FxHashMap<(Peer, RequestId), TryId>,
    /// Whether the witness has said that the try committed.
    outcomes: FxHashMap<TryId, bool>,
    leaders: FxHashMap<(GroupId, Term), (Peer, Incarnation)>,
    newest_leaders: FxHashMap<GroupId, (Term, Peer)>,
}

/// Remembers `value`, and fails if something else was remembered before.
fn agree<K, V>(known: &mut FxHashMap<K, V>, key: K, value: V, what: &str) -> Result<(), String>
where
    K: std::hash::Hash + Eq + Copy + std::fmt::Debug,
    V: PartialEq + Copy + std::fmt::Debug,
{
    let first = *known.entry(key).or_insert(value);
    if first == value { Ok(()) } else { Err(format!("two {what} for {key:?}: {first:?}, then {value:?}")) }
}

impl Wiretap {
    pub fn hear(
        &mut self,
        from: Peer,
        to: Peer,
        message: &Message,
        coverage: &mut Coverage,
    ) -> Result<(), String> {
        coverage.note(Seen::Message);
        match message {
            Message::ToHome(home, request, _) => self.hear_request(from, *home, request, coverage),
            Message::FromHome(home, reply, _) => {
                if self.newest_leaders.get(&GroupId::Home(*home)).is_some_and(|&(_, leader)| leader != from)
                    && matches!(reply, HomeReply::Data { .. })
                {
                    coverage.note(Seen::DeposedLeaderAnswered);
                }
                self.hear_reply(to, *home, reply, coverage)
            }
            Message::Leads(group, term, _) => {
                let newest = self.newest_leaders.entry(*group).or_insert((*term, from));
                if newest.0 < *term {
                    *newest = (*term, from);
                    coverage.note(Seen::NewLeader);
                }
                Ok(())
            }
            Message::MessageBatch(message_batch) => {
                if message_batch.envelopes().any(|(label, _)| label.detoured) {
                    coverage.note(Seen::Detour);
                }
                if message_batch.envelopes().any(|(label, _)| label.sidestepped) {
                    coverage.note(Seen::Sidestep);
                }
                Ok(())
            }
            Message::Replica(message) => {
                match &message.body {
                    ReplicaBody::Repair(RepairMessage::Inventory(it)) if !it.entries.is_empty() => {
                        coverage.note(Seen::EntriesLent)
                    }
                    ReplicaBody::Repair(RepairMessage::Part { content: StatePart::End(..), .. }) => {
                        coverage.note(Seen::StateLent)
                    }
                    ReplicaBody::Copy { end: Some(_), .. } => coverage.note(Seen::CopyFinished),
                    ReplicaBody::Raft(raft) if matches!(raft_kind(raft), "append" | "ping") => {
                        if raft.entries.iter().any(|entry| entry.reconfigures) {
                            coverage.note(Seen::Reconfiguration);
                        }
                        agree(
                            &mut self.leaders,
                            (message.group, raft.term),
                            (from, message.from),
                            "leaders",
                        )?;
                    }
                    _ => {}
                }
                Ok(())
            }
            _ => Ok(()),
        }
    }

    /// The message that this one completes, if it is a piece.
    pub fn assemble(&mut self, from: Peer, to: Peer, message: &Message) -> Option<Message> {
        let Message::Piece(piece) = message else { return None };
        self.sent_pieces.entry(to).or_default().add(from, piece.clone(), Now::ZERO)
    }

    /// A node whose view is `view` is about to handle the message.
    pub fn see_arrive(&mut self, from: Peer, to: Peer, message: &Message, view: &View) {
        if let Message::Piece(piece) = message
            && let Some(whole) =
                self.arrived_pieces.entry(to).or_default().add(from, piece.clone(), Now::ZERO)
        {
            self.see_arrive(from, to, &whole, view);
        }
        if let Message::ToHome(home, HomeRequest::Prepare(prepare), _) = message {
            self.came_fenced.entry((prepare.key, *home)).or_insert(view.is_fenced(prepare.key.epoch));
        }
    }

    fn hear_request(
        &mut self,
        from: Peer,
        home: HomeId,
        request: &HomeRequest,
        coverage: &mut Coverage,
    ) -> Result<(), String> {
        if let HomeRequest::Prepare(prepare) = request
            && let Some(key) = prepare.batch.as_ref().map(|batch| batch.session.key)
            && self.executors.insert(prepare.key, (from, key)).is_none()
        {
            self.last_batches.insert((from, key), prepare.key);
            if key != ExecutorKey::default() {
                coverage.note(Seen::KeyedBatch);
            }
        }
        match *request {
            HomeRequest::Prepare(ref prepare) => match prepare.witness {
                Some(witness) if !self.has_copies => {
                    let id = TryId { epoch: prepare.key.epoch, witness: home, serial: witness.serial };
                    agree(&mut self.keys, id, prepare.key, "keys")
                }
                _ => Ok(()),
            },
            HomeRequest::Decide(key, decision) => {
                match (from, decision) {
                    (Peer::Node(_), Decision::Commit(_)) => coverage.note(Seen::SettledToCommit),
                    (Peer::Node(_), Decision::Abort) => coverage.note(Seen::SettledToAbort),
                    (_, Decision::Commit(_))
                        if self.executors.get(&key).is_some_and(|it| self.last_batches[it] != key) =>
                    {
                        coverage.note(Seen::BatchesSideBySide)
                    }
                    _ => {}
                }
                self.decided(key, decision)
            }
            HomeRequest::Testimony { key, from, testimony } => match testimony {
                Testimony::Prepared(proposal) => {
                    agree(&mut self.proposals, (key, from), proposal, "proposals")
                }
                Testimony::Decided(decision) => self.decided(key, decision),
                Testimony::Lost => self.decided(key, Decision::Abort),
            },
            HomeRequest::Executor(FromExecutor::Orders(_, ref orders)) => {
                let shares = orders.items().iter().filter(|order| matches!(order, Order::Share(_)));
                shares.for_each(|_| coverage.note(Seen::LineShared));
                Ok(())
            }
            HomeRequest::AskOutcome(request, id) => {
                agree(&mut self.questions, (from, request), id, "questions")
            }
            _ => Ok(()),
        }
    }

    fn hear_reply(
        &mut self,
        to: Peer,
        home: HomeId,
        reply: &HomeReply,
        coverage: &mut Coverage,
    ) -> Result<(), String> {
        match *reply {
            HomeReply::Vote(key, Vote::Yes(_)) if self.came_fenced[&(key, home)] => {
                return Err(format!("a yes for {key:?}, whose epoch was known to be fenced"));
            }
            HomeReply::Vote(key, Vote::Yes(proposal)) => {
                return agree(&mut self.proposals, (key, home), proposal, "proposals");
            }
            HomeReply::Vote(key, Vote::No(refusal)) => {
                match refusal {
                    Refusal::Fenced(_) => coverage.note(Seen::VoteFenced),
                    Refusal::CallerFenced(_) => coverage.note(Seen::CallerFenced),
                    Refusal::NoSpace => coverage.note(Seen::VoteNoSpace),
                    _ => {}
                }
                return self.decided(key, Decision::Abort);
            }
            HomeReply::Outcome(_, Outcome::Forgotten, ..) => coverage.note(Seen::OutcomeForgotten),
            HomeReply::Outcome(request, outcome, ..) => {
                let committed = outcome == Outcome::Committed;
                coverage.note(if committed { Seen::OutcomeCommitted } else { Seen::OutcomeAborted });
                let id = self.questions[&(to, request)];
                if !committed && let Some(&key) = self.keys.get(&id) {
                    self.decided(key, Decision::Abort)?;
                }
                return agree(&mut self.outcomes, id, committed, "outcomes");
            }
            HomeReply::Vote(_, Vote::Unsure) => coverage.note(Seen::VoteUnsure),
            HomeReply::Held { .. } => coverage.note(Seen::DirectReport),
            HomeReply::Confirmed { .. } => coverage.note(Seen::ReadsConfirmed),
            HomeReply::Notice(_, ref notice) => {
                let changed = notice.changed.as_ref().is_some_and(|pages| !pages.is_empty());
                coverage.note(if changed { Seen::CachedPageChanged } else { Seen::CacheNotice });
            }
            HomeReply::Caller(ToCaller::Ended(_, ref outcome), _) => match outcome {
                CallOutcome::Returned { .. } => coverage.note(Seen::CallReturned),
                CallOutcome::Declined => coverage.note(Seen::CallDeclined),
                CallOutcome::Withdrawn => coverage.note(Seen::CallWithdrawn),
                CallOutcome::Taken | CallOutcome::Forgotten => {}
            },
            HomeReply::Executor(ToExecutor::Events(_, ref events)) => {
                for event in events.items() {
                    match event {
                        Event::Cancel(_) => coverage.note(Seen::CallCancelled),
                        Event::Recall { .. } => coverage.note(Seen::LineRecalled),
                        Event::Revoked(_) => coverage.note(Seen::LineRevoked),
                        _ => {}
                    }
                }
            }
            HomeReply::Data { extras: Some(_), .. } => coverage.note(Seen::ExtraLines),
            HomeReply::Ahead(_) => coverage.note(Seen::LinesFetchedAhead),
            HomeReply::Data { .. }
            | HomeReply::Listing { .. }
            | HomeReply::Changes { .. }
            | HomeReply::Queued(_)
            | HomeReply::InLine(_)
            | HomeReply::Scheduled { .. }
            | HomeReply::Challenge(_)
            | HomeReply::Executor(_)
            | HomeReply::Caller(..)
            | HomeReply::Passed(..)
            | HomeReply::LastOrder(..)
            | HomeReply::Failed(..) => {}
        }
        Ok(())
    }

    fn decided(&mut self, key: TryKey, decision: Decision) -> Result<(), String> {
        agree(&mut self.decisions, key, decision, "decisions")
    }
}
