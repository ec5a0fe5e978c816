//! Between the Raft library's types and ours. Its protobuf parser never sees a byte from the network.

use raft::eraftpb::{self, ConfState, EntryType, MessageType};

use crate::disk::{Entry, Members, Position};
use crate::ids::NodeId;
use crate::message::RaftMessage;

/// The kinds that travel, numbered by their place here. Forwarded proposals and read requests do not.
const KINDS: [MessageType; 9] = [
    MessageType::MsgAppend,
    MessageType::MsgAppendResponse,
    MessageType::MsgHeartbeat,
    MessageType::MsgHeartbeatResponse,
    MessageType::MsgRequestPreVote,
    MessageType::MsgRequestPreVoteResponse,
    MessageType::MsgRequestVote,
    MessageType::MsgRequestVoteResponse,
    MessageType::MsgTimeoutNow,
];

/// Raft reserves the id 0.
pub fn raft_id(node: NodeId) -> u64 {
    u64::from(node) + 1
}

pub fn node_id(raft_id: u64) -> Option<NodeId> {
    raft_id.checked_sub(1).map(|id| id as NodeId)
}

pub fn conf_state(members: &Members) -> ConfState {
    let ids = |nodes: &[NodeId]| nodes.iter().copied().map(raft_id).collect::<Vec<_>>();
    ConfState::from((ids(&members.voters), ids(&members.learners)))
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

pub fn outgoing(message: eraftpb::Message, all_hold: u64) -> Option<RaftMessage> {
    Some(RaftMessage {
        kind: KINDS.iter().position(|&kind| kind == message.msg_type)? as u8,
        term: message.term,
        log: Position { term: message.log_term, index: message.index },
        commit: Position { term: message.commit_term, index: message.commit },
        entries: message.entries.into_iter().map(entry).collect(),
        reject: message.reject.then_some(message.reject_hint),
        context: message.context,
        all_hold,
        compare: None,
    })
}

/// None if it is malformed.
pub fn incoming(message: RaftMessage, from: NodeId, to: NodeId) -> Option<eraftpb::Message> {
    let mut indexes = message.entries.iter().map(|entry| entry.at.index).enumerate();
    let in_sequence =
        indexes.all(|(nth, index)| index.checked_sub(nth as u64 + 1) == Some(message.log.index));
    if message.term == 0 || !in_sequence {
        return None;
    }
    Some(eraftpb::Message {
        msg_type: *KINDS.get(usize::from(message.kind))?,
        from: raft_id(from),
        to: raft_id(to),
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
