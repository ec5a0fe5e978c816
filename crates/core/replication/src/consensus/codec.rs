//! Between the Raft library's types and ours. Its protobuf parser never sees a byte from the network.

use holdfast_wire::disk::{Entry, Members, Swap};
use holdfast_wire::ids::{NodeId, Position};
use holdfast_wire::message::RaftMessage;
use raft::eraftpb::{self, ConfState, EntryType, MessageType};

/// The kinds of message that travel. Forwarded proposals and read requests do not.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Append,
    Appended,
    Heartbeat,
    HeartbeatAnswer,
    AskPreVote,
    PreVote,
    AskVote,
    Vote,
    TakeOver,
}

/// On the wire they are numbered by their place here.
const KINDS: [(Kind, MessageType); 9] = [
    (Kind::Append, MessageType::MsgAppend),
    (Kind::Appended, MessageType::MsgAppendResponse),
    (Kind::Heartbeat, MessageType::MsgHeartbeat),
    (Kind::HeartbeatAnswer, MessageType::MsgHeartbeatResponse),
    (Kind::AskPreVote, MessageType::MsgRequestPreVote),
    (Kind::PreVote, MessageType::MsgRequestPreVoteResponse),
    (Kind::AskVote, MessageType::MsgRequestVote),
    (Kind::Vote, MessageType::MsgRequestVoteResponse),
    (Kind::TakeOver, MessageType::MsgTimeoutNow),
];

impl Kind {
    /// None if the message is malformed.
    #[inline]
    pub fn of(message: &RaftMessage) -> Option<Kind> {
        kinds_of(message).map(|(ours, _)| ours)
    }
}

fn kinds_of(message: &RaftMessage) -> Option<(Kind, MessageType)> {
    let mut indexes = message.entries.iter().map(|entry| entry.at.index).enumerate();
    let in_sequence =
        indexes.all(|(nth, index)| index.checked_sub(nth as u64 + 1) == Some(message.log.index));
    KINDS.get(usize::from(message.kind)).copied().filter(|_| message.term != 0 && in_sequence)
}

/// One of Raft's messages, before the replica has added its own fields and chosen an incarnation to send it to.
pub struct Outgoing {
    pub to: NodeId,
    pub kind: Kind,
    pub message: RaftMessage,
}

impl Outgoing {
    /// Lowers an acknowledgement to `index`. Any other message stays as it is.
    pub fn acknowledge_at_most(&mut self, index: u64) {
        if self.kind == Kind::Appended && self.message.reject.is_none() {
            self.message.log.index = self.message.log.index.min(index);
        }
    }
}

/// Raft reserves the id 0.
#[inline]
pub fn raft_id(node: NodeId) -> u64 {
    u64::from(node) + 1
}

#[inline]
pub fn node_id(raft_id: u64) -> Option<NodeId> {
    raft_id.checked_sub(1).map(|id| id as NodeId)
}

#[inline]
pub fn conf_state(members: &Members) -> ConfState {
    let ids = |nodes: &[NodeId]| nodes.iter().copied().map(raft_id).collect::<Vec<_>>();
    let mut state = ConfState::from((ids(&members.voters), ids(&members.learners)));
    if let Some(Swap { leaver, heir }) = members.swap {
        state.voters_outgoing = state.voters.iter().copied().filter(|&id| id != raft_id(heir)).collect();
        state.voters.retain(|&id| id != raft_id(leaver));
        state.learners_next = vec![raft_id(leaver)];
    }
    state
}

pub fn raft_entry(entry: Entry) -> eraftpb::Entry {
    eraftpb::Entry {
        entry_type: if entry.reconfigures { EntryType::EntryConfChangeV2 } else { EntryType::EntryNormal },
        term: entry.at.term,
        index: entry.at.index,
        data: entry.data,
        ..Default::default()
    }
}

pub fn entry(entry: eraftpb::Entry) -> Entry {
    Entry {
        at: Position { term: entry.term, index: entry.index },
        reconfigures: entry.entry_type != EntryType::EntryNormal,
        data: entry.data,
    }
}

#[inline]
pub fn outgoing(message: eraftpb::Message) -> Option<Outgoing> {
    let number = KINDS.iter().position(|&(_, theirs)| theirs == message.msg_type)?;
    let to = node_id(message.to)?;
    let message = RaftMessage {
        kind: number as u8,
        term: message.term,
        log: Position { term: message.log_term, index: message.index },
        commit: Position { term: message.commit_term, index: message.commit },
        entries: message.entries.into_iter().map(entry).collect(),
        reject: message.reject.then_some(message.reject_hint),
        context: message.context,
        all_hold: 0,
        peak_pages: 0,
        compare: None,
    };
    Some(Outgoing { to, kind: KINDS[number].0, message })
}

/// None if it is malformed.
pub fn incoming(message: RaftMessage, from: u64, to: u64) -> Option<eraftpb::Message> {
    Some(eraftpb::Message {
        msg_type: kinds_of(&message)?.1,
        from,
        to,
        term: message.term,
        log_term: message.log.term,
        index: message.log.index,
        commit_term: message.commit.term,
        commit: message.commit.index,
        entries: message.entries.into_iter().map(raft_entry).collect(),
        reject: message.reject.is_some(),
        reject_hint: message.reject.unwrap_or(0),
        context: message.context,
        ..Default::default()
    })
}
