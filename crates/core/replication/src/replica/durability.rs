//! The write-ahead rule: a replica promises nothing before its disk holds it.
//!
//! A vote or an acknowledgement that left before its flush could be forgotten in a power loss, and two leaders or a lost commit would
//! follow. So each of Raft's outputs waits here, in order, for the batch that holds its records. Only then is Raft told that it is
//! durable, and only then do its messages leave.
//!
//! On the disk a group is a *base*, which names a checkpoint, and the records after it. A replica whose disk is damaged has no base,
//! and logs nothing until it has written one.

use std::collections::VecDeque;

use holdfast_planted::{Bug, planted};
use holdfast_wire::disk::{Entry, Record};
use holdfast_wire::ids::{GroupId, NodeId, Peer, Term};
use holdfast_wire::message::{Message, ReplicaBody};

use super::core::Core;
use crate::consensus::{Kind, Raft};
use crate::host::{DiskQueue, Host, Outbox};
use crate::machine::StateMachine;

/// Behind one output. Raft repeats what it still means, so the latest are the ones to keep.
const MAX_HELD_MESSAGES: usize = 64;

pub(super) struct Durability {
    /// Oldest first.
    unflushed: VecDeque<Unflushed>,
    flushed_batch: u64,
    /// The term and vote as last written, and the batch that holds them.
    written_vote: (Term, Option<NodeId>),
    vote_batch: u64,
    /// Until this batch is flushed, the disk lacks state that Raft takes to be there.
    base_batch: u64,
    blank: bool,
    needs_base: bool,
    /// Flushed entries up to here have been shown to the machine.
    reported: u64,
}

/// One of Raft's outputs, waiting for the disk.
struct Unflushed {
    batch: u64,
    ready: u64,
    /// Addressed when Raft made them: a later incarnation must not lend them its name.
    messages: Vec<(Peer, Message)>,
}

impl Durability {
    /// For a Raft that has just been started from the disk.
    pub fn new(raft: &Raft, blank: bool, needs_base: bool) -> Durability {
        Durability {
            unflushed: VecDeque::new(),
            flushed_batch: 0,
            written_vote: (raft.term(), raft.vote()),
            vote_batch: 0,
            base_batch: 0,
            blank,
            needs_base,
            reported: raft.log().last().index,
        }
    }

    /// The disk was empty or damaged, and this replica has not been confirmed since.
    pub fn is_blank(&self) -> bool {
        self.blank
    }

    /// It votes in its group's founding, so there is nothing that it could have lost.
    pub fn note_founding(&mut self) {
        self.blank &= self.needs_base;
    }

    /// The disk does not hold this replica's state, and nothing is logged before a new base.
    pub fn needs_base(&self) -> bool {
        self.needs_base
    }

    pub fn has_flushed(&self, batch: u64) -> bool {
        batch <= self.flushed_batch
    }

    pub fn has_flushed_base(&self) -> bool {
        self.has_flushed(self.base_batch) && !self.needs_base
    }

    pub fn has_flushed_vote(&self) -> bool {
        self.has_flushed(self.vote_batch)
    }

    /// None of Raft's outputs waits for the disk.
    pub fn is_idle(&self) -> bool {
        self.unflushed.is_empty()
    }

    pub fn log_entry(&self, group: GroupId, entry: Entry, disk: &mut DiskQueue) {
        if !self.needs_base {
            disk.log(Record::Entry { group, entry });
        }
    }

    /// Logs the term, the vote and the commit index.
    pub fn log_state(&mut self, core: &Core, disk: &mut DiskQueue) {
        assert!(!self.needs_base, "a state without a base would make damaged files look whole");
        // The entry that admits it follows all that it may have lost, and is flushed no later than this.
        self.blank &= core.own_entry().is_none();
        let term = core.term();
        let vote = core.raft.vote();
        if self.written_vote != (term, vote) {
            let (written_term, written_vote) = self.written_vote;
            assert!(term >= written_term, "a term never goes back");
            assert!(term > written_term || written_vote.is_none(), "one vote in a term");
            self.written_vote = (term, vote);
            self.vote_batch = disk.batch();
        }
        let commit = core.raft.committed();
        disk.log(Record::State { group: core.group, term, vote, commit, blank: self.blank });
    }

    /// Raft takes something for flushed that is only in the open batch, so all further outputs wait for that.
    pub fn wait_for_open_batch(&mut self, disk: &DiskQueue) {
        self.base_batch = disk.batch();
    }

    /// A base is being logged. `makes_whole`: the disk will then hold all that this replica ever vouched for.
    pub fn note_base(&mut self, makes_whole: bool) {
        self.needs_base = false;
        self.blank &= !makes_whole;
    }

    /// Keeps the output `ready` until all before it are flushed, and the open batch too if it `wrote` to that.
    pub fn queue(&mut self, ready: u64, wrote: bool, messages: Vec<(Peer, Message)>, disk: &DiskQueue) {
        let batch = if wrote { disk.batch() } else { self.unflushed.back().map_or(0, |last| last.batch) };
        // The base is the first record of the entries that came while there was none.
        let batch = batch.max(self.base_batch);
        self.unflushed.push_back(Unflushed { batch, ready, messages });
    }

    /// Keeps a message until all the outputs so far are flushed. Like any other, it may be lost.
    pub fn hold_back(&mut self, message: (Peer, Message)) {
        let last = self.unflushed.back_mut().expect("something waits for the disk");
        if last.messages.len() >= MAX_HELD_MESSAGES {
            last.messages.remove(0);
        }
        last.messages.push(message);
    }

    pub fn note_flushed(&mut self, batch: u64) {
        assert!(batch >= self.flushed_batch, "batches are flushed in order");
        self.flushed_batch = batch;
    }

    /// Tells Raft what is durable, and sends what had to wait for that.
    pub fn release(&mut self, raft: &mut Raft, outbox: &mut Outbox) {
        let first_released = outbox.messages.len();
        let count = self.unflushed.iter().take_while(|output| output.batch <= self.flushed_batch).count();
        for Unflushed { ready, messages, .. } in self.unflushed.drain(..count) {
            raft.handle_flushed(ready);
            for message in messages {
                match outbox.messages[first_released..].last_mut() {
                    Some(earlier) if supersedes(&message, earlier) => *earlier = message,
                    _ => outbox.messages.push(message),
                }
            }
        }
    }

    /// Shows the machine the entries that have become durable, if this replica's word counts.
    pub fn report<M: StateMachine>(&mut self, core: &Core, machine: &M, cx: &mut Host<M::Shared>) {
        let flushed = core.raft.flushed();
        let term = core.term();
        if core.is_confirmed() {
            let new = core.log().after(self.reported).take_while(|entry| entry.at.index <= flushed);
            // An entry of an earlier term can sit on a majority and still be replaced.
            let of_this_term = new.filter(|entry| entry.at.term == term || planted(Bug::OldEntryReported));
            for entry in of_this_term.filter(|entry| !entry.reconfigures) {
                machine.report_held(&entry.commands(), cx);
            }
        }
        self.reported = flushed;
    }
}

/// A flush usually holds several of a leader's appends, and the answer to the last says all that the others would.
fn supersedes(later: &(Peer, Message), earlier: &(Peer, Message)) -> bool {
    let acknowledged = |(to, message): &(Peer, Message)| {
        let Message::Replica(message) = message else { return None };
        let ReplicaBody::Raft(raft) = &message.body else { return None };
        let is_plain =
            Kind::of(raft) == Some(Kind::Appended) && raft.reject.is_none() && raft.compare.is_none();
        is_plain.then_some(((*to, message.to, message.from, raft.term), raft.log.index))
    };
    let both = acknowledged(later).zip(acknowledged(earlier));
    both.is_some_and(|((parties, index), (same, earlier_index))| parties == same && index >= earlier_index)
}
