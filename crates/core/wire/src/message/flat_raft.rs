//! Raft's usual messages, written and read by hand. A node has only a few in each round, so serde's long code for them was never in the
//! processor's cache.
//!
//! After the first byte come the fields of the [`ReplicaMessage`] and then those of its [`RaftMessage`], in their order and in
//! postcard's encoding, without `reject`, `context` and `compare`. A message that has one of those is not [usual](usual_body).

use bytes::Bytes;

use super::fields::{Fields, put_varint};
use super::{Malformed, RaftMessage, ReplicaBody, ReplicaMessage, encode};
use crate::disk::Entry;
use crate::identity::{Incarnation, ProcessId};
use crate::ids::Position;
use crate::trust::DirectoryId;

/// The message's body, if it can have this layout.
#[inline]
pub(super) fn usual_body(message: &ReplicaMessage) -> Option<&RaftMessage> {
    match &message.body {
        ReplicaBody::Raft(raft @ RaftMessage { reject: None, compare: None, .. })
            if raft.context.is_empty() =>
        {
            Some(raft)
        }
        _ => None,
    }
}

#[inline(never)]
fn put_varints(numbers: &[u64], out: &mut Vec<u8>) {
    numbers.iter().for_each(|&number| put_varint(number, out));
}

fn put_incarnation(incarnation: &Incarnation, out: &mut Vec<u8>) {
    out.extend_from_slice(&incarnation.process.0.to_le_bytes());
    put_varints(&[incarnation.serial], out);
}

pub(super) fn write(message: &ReplicaMessage, raft: &RaftMessage, out: &mut Vec<u8>) {
    // Every field is named, so that a new one does not compile until it has a place.
    let ReplicaMessage { group, from, directory, to, admitted_at, batch, seen_batch, condition, body: _ } =
        message;
    let RaftMessage {
        kind,
        term,
        log,
        commit,
        entries,
        all_hold,
        peak_pages,
        reject: _,
        context: _,
        compare: _,
    } = raft;
    encode(group, out);
    put_incarnation(from, out);
    out.extend_from_slice(&directory.0.to_le_bytes());
    put_incarnation(to, out);
    encode(admitted_at, out);
    put_varints(&[*batch, *seen_batch], out);
    encode(condition, out);
    out.push(*kind);
    put_varints(&[*term, log.term, log.index, commit.term, commit.index, entries.len() as u64], out);
    for Entry { at, reconfigures, data } in entries {
        put_varints(&[at.term, at.index, (*reconfigures).into(), data.len() as u64], out);
        out.extend_from_slice(data);
    }
    put_varints(&[*all_hold, *peak_pages], out);
}

/// One copy of the code serves all the fields.
#[inline(never)]
fn varint(fields: &mut Fields) -> Result<u64, Malformed> {
    fields.varint()
}

fn incarnation(fields: &mut Fields) -> Result<Incarnation, Malformed> {
    Ok(Incarnation { process: ProcessId(fields.number()?), serial: varint(fields)? })
}

fn position(fields: &mut Fields) -> Result<Position, Malformed> {
    Ok(Position { term: varint(fields)?, index: varint(fields)? })
}

/// The list grows with the entries that are there, whatever count is announced.
fn entries(fields: &mut Fields) -> Result<Vec<Entry>, Malformed> {
    let mut entries = Vec::new();
    for _ in 0..varint(fields)? {
        let (at, reconfigures, len) = (position(fields)?, fields.encoded()?, varint(fields)?);
        entries.push(Entry { at, reconfigures, data: Bytes::copy_from_slice(fields.bytes(len)?) });
    }
    Ok(entries)
}

pub(super) fn read(fields: &mut Fields) -> Result<Box<ReplicaMessage>, Malformed> {
    Ok(Box::new(ReplicaMessage {
        group: fields.encoded()?,
        from: incarnation(fields)?,
        directory: DirectoryId(fields.number()?),
        to: incarnation(fields)?,
        admitted_at: fields.encoded()?,
        batch: varint(fields)?,
        seen_batch: varint(fields)?,
        condition: fields.encoded()?,
        body: ReplicaBody::Raft(RaftMessage {
            kind: fields.array().map(u8::from_le_bytes)?,
            term: varint(fields)?,
            log: position(fields)?,
            commit: position(fields)?,
            entries: entries(fields)?,
            all_hold: varint(fields)?,
            peak_pages: varint(fields)?,
            reject: None,
            context: Bytes::new(),
            compare: None,
        }),
    }))
}

#[cfg(test)]
pub(super) mod tests {
    use super::*;
    use crate::comparison::Sample;
    use crate::ids::GroupId;
    use crate::message::{CompareMessage, Condition, Message};

    /// A usual message with so many entries, and one with each unusual field. No two numbers in a message's head are equal.
    pub fn samples(entries: u8) -> impl Iterator<Item = Message> {
        let at = |term: u64| Position { term, index: term << 20 };
        let incarnation = |serial: u64| Incarnation { process: ProcessId(!serial), serial };
        let entry = |nth: u8| Entry {
            at: at(20 + u64::from(nth)),
            reconfigures: nth == 1,
            data: vec![nth; 10 * usize::from(nth)].into(),
        };
        let usual = RaftMessage {
            kind: 200,
            term: 1,
            log: at(2),
            commit: at(3),
            entries: (0..entries).map(entry).collect(),
            all_hold: 4,
            peak_pages: 5,
            reject: None,
            context: Bytes::new(),
            compare: None,
        };
        let compare = Some(Box::new(CompareMessage::Ask(Sample { at: at(6), from: 7 })));
        let bodies = [
            RaftMessage { reject: Some(8), ..usual.clone() },
            RaftMessage { context: vec![9].into(), ..usual.clone() },
            RaftMessage { compare, ..usual.clone() },
            usual,
        ];
        bodies.into_iter().map(move |raft| {
            Message::Replica(Box::new(ReplicaMessage {
                group: if entries == 0 { GroupId::Root } else { GroupId::Home(300) },
                from: incarnation(10),
                directory: DirectoryId(11),
                to: incarnation(12),
                admitted_at: (entries > 1).then_some(at(13)),
                batch: 14,
                seen_batch: 15,
                condition: Condition { strained: true, outruns: 16, ..Condition::default() },
                body: ReplicaBody::Raft(raft),
            }))
        })
    }
}
