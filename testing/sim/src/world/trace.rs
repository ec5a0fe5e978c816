//! The story of a run: always as a hash, by which a replay is known to be exact, and on request in words.

use std::fmt::{self, Write};
use std::hash::{Hash, Hasher};
use std::mem::discriminant;

use holdfast_wire::disk::{DiskEvent, DiskOp, Record};
use holdfast_wire::message::{
    HomeReply, HomeRequest, Inventory, RaftMessage, RepairMessage, ReplicaBody, StatePart, encode,
};
use holdfast_wire::ops::Op;
use holdfast_wire::{GroupId, Message, NodeId, Peer};
use rustc_hash::FxHasher;
use serde::Serialize;

use crate::{Micros, SECOND};

/// A name for [`RaftMessage::kind`].
pub fn raft_kind(message: &RaftMessage) -> &'static str {
    let names =
        ["append", "appended", "ping", "pong", "ask-pre-vote", "pre-vote", "ask-vote", "vote", "take-over"];
    names[usize::from(message.kind)]
}

/// Takes in all that happens in a world.
#[derive(Default)]
pub struct Trace {
    hasher: FxHasher,
    encoded: Vec<u8>,
    /// The words so far, if anybody wants them.
    pub text: Option<String>,
}

impl Trace {
    /// Of all that has happened so far. Two runs with the same hash went alike.
    pub fn hash(&self) -> u64 {
        self.hasher.finish()
    }

    pub(crate) fn absorb(&mut self, what: impl Hash) {
        what.hash(&mut self.hasher);
    }

    /// By its encoding, which does not change when something is renamed.
    pub(crate) fn absorb_encoded(&mut self, what: &impl Serialize) {
        self.encoded.clear();
        encode(what, &mut self.encoded);
        self.encoded.hash(&mut self.hasher);
    }

    pub(crate) fn absorb_disk_op(&mut self, now: Micros, node: NodeId, op: &DiskOp) {
        self.absorb((now, node, discriminant(op)));
        match op {
            DiskOp::Append { batch, records } => self.absorb_encoded(&(batch, records)),
            DiskOp::Chunk { file, bytes } => self.absorb((file, bytes)),
            DiskOp::Seal { file } | DiskOp::Discard { file } => self.absorb(file),
            DiskOp::Read { group, from, most_bytes } => self.absorb((group, from, most_bytes)),
            DiskOp::FindPieces { sums, .. } => self.absorb(sums),
            DiskOp::ReadChunks { file, offset, .. } => self.absorb((file, offset)),
            DiskOp::ReadPages { file, offset, bytes, .. } => self.absorb((file, offset, bytes)),
            DiskOp::Probe { pick } => self.absorb(pick),
            DiskOp::Replay { .. } | DiskOp::ForgetUnreadable => {}
        }
    }

    pub(crate) fn say(&mut self, now: Micros, words: fmt::Arguments<'_>) {
        if let Some(text) = &mut self.text {
            _ = writeln!(text, "{:>3}.{:06} {words}", now / SECOND, now % SECOND);
        }
    }
}

/// Shows a peer, a group or a message briefly.
pub struct Brief<T>(pub T);

impl fmt::Display for Brief<Peer> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.0 {
            Peer::Node(node) => write!(f, "n{node}"),
            Peer::Compute(compute) => write!(f, "c{compute}"),
        }
    }
}

impl fmt::Display for Brief<GroupId> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.0 {
            GroupId::Root => write!(f, "root"),
            GroupId::Home(home) => write!(f, "h{home}"),
        }
    }
}

impl fmt::Display for Brief<&Message> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.0 {
            Message::ToHome(home, HomeRequest::Prepare(prepare), _) => {
                write!(f, "h{home} Prepare({:?}) after {:?}, with", prepare.key, prepare.after)?;
                prepare
                    .participants
                    .iter()
                    .try_for_each(|with| write!(f, " h{}/{}", with.home, with.term))?;
                prepare
                    .witness
                    .iter()
                    .try_for_each(|witness| write!(f, ", witness of {}", witness.serial))?;
                prepare.ops.iter().try_for_each(|op| write!(f, "; {}", Brief(op)))
            }
            Message::ToHome(home, request, _) => write!(f, "h{home} {request:?}"),
            Message::FromHome(home, HomeReply::Data { request, bytes, span, cursor, .. }, _) => {
                let first = &bytes[..bytes.len().min(8)];
                write!(
                    f,
                    "h{home} Data({request}) {} bytes {first:x?} over {:?}..{:?}",
                    bytes.len(),
                    span.from,
                    span.until
                )?;
                cursor.iter().try_for_each(|cursor| write!(f, ", {cursor:?}"))
            }
            Message::FromHome(home, reply, _) => write!(f, "h{home} {reply:?}"),
            Message::ToRoot(request) => write!(f, "root {request:?}"),
            Message::FromRoot(reply) => write!(f, "root {reply:?}"),
            Message::Replica(message) => {
                write!(f, "{} ", Brief(message.group))?;
                match &message.body {
                    ReplicaBody::Raft(raft) => write!(f, "{}", Brief(raft)),
                    ReplicaBody::Copy { term, copy, part, bytes, end } => {
                        write!(
                            f,
                            "Copy {copy} in term {term}, part {part} of {} bytes, end {end:?}",
                            bytes.len()
                        )
                    }
                    ReplicaBody::Repair(RepairMessage::Inventory(it)) => {
                        let Inventory { state, outline, from, entries, .. } = &**it;
                        write!(f, "Inventory {state:?} {outline:?}, {} entries from {from}", entries.len())
                    }
                    ReplicaBody::Repair(RepairMessage::Part {
                        part,
                        content: StatePart::Chunk(bytes),
                        ..
                    }) => {
                        write!(f, "Part {part} of {} bytes", bytes.len())
                    }
                    body => write!(f, "{body:?}"),
                }
            }
            Message::MessageBatch(message_batch) => {
                let (envelopes, ago) = (message_batch.envelopes().count(), message_batch.heard_ms_ago);
                write!(f, "MessageBatch of {envelopes}, heard {ago:?} ms ago, {:?}", message_batch.offer)
            }
            Message::Piece(it) => {
                write!(
                    f,
                    "Piece {}: {} bytes at {} of {}",
                    it.number,
                    it.bytes.len(),
                    it.offset,
                    it.whole_bytes
                )
            }
            other => write!(f, "{other:?}"),
        }
    }
}

impl fmt::Display for Brief<Op<'_>> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.0 {
            Op::Read(lines) => write!(f, "read {}:{:#x}", lines.page, lines.mask),
            Op::Write { page, start, read, bytes } => {
                write!(f, "{} {page}:{start}+{}", if read { "rewrite" } else { "write" }, bytes.len())
            }
            Op::Scatter { lines, .. } => write!(f, "scatter {}:{:#x}", lines.page, lines.mask),
            Op::Add { page, start, delta } => write!(f, "add {delta:#x} to {page}:{start}"),
            Op::Zero { first, count } => write!(f, "zero {count} from {first}"),
        }
    }
}

impl fmt::Display for Brief<&RaftMessage> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let RaftMessage { term, log, commit, entries, reject, .. } = self.0;
        let name = raft_kind(self.0);
        write!(f, "{name} term {term} log {}/{} commit {}", log.index, log.term, commit.index)?;
        if !entries.is_empty() {
            write!(f, " +{}", entries.len())?;
        }
        reject.iter().try_for_each(|hint| write!(f, " rejected, hint {hint}"))
    }
}

impl fmt::Display for Brief<&DiskEvent> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.0 {
            DiskEvent::Read { group, from, entries, .. } => {
                write!(f, "read {} entries of {} from {from}", entries.len(), Brief(*group))
            }
            DiskEvent::ChunksRead { chunks, rest, .. } => write!(f, "read {} chunks, {rest:?}", chunks.len()),
            DiskEvent::Replayed { parts, progress } => {
                write!(f, "replayed {} parts, {progress:?}", parts.len())
            }
            other => write!(f, "{other:?}"),
        }
    }
}

impl fmt::Display for Brief<&Record> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.0 {
            Record::Entry { group, entry } => {
                let what = if entry.reconfigures { "reconfiguration" } else { "entry" };
                write!(f, "{} {what} {}/{}", Brief(*group), entry.at.index, entry.at.term)
            }
            other => write!(f, "{other:?}"),
        }
    }
}

impl fmt::Display for Brief<&[(Peer, Peer)]> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.iter().try_for_each(|&(from, to)| write!(f, " {}>{}", Brief(from), Brief(to)))
    }
}
