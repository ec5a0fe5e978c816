//! A program's large messages travel in pieces, each with a receipt, so that it can tell how much is queued on the way.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{MAX_MESSAGE_BYTES, Message, RequestId, decode};
use crate::ids::Peer;
use crate::time::Now;
use crate::timers::Timers;

/// Only a message's last piece is shorter.
pub const LEAST_PIECE_BYTES: usize = 4 << 10;

/// Some of the encoding of a [`Message::ToHome`]. None is sent twice: if one is lost, so is the message.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Piece {
    /// For the receipt to repeat. It rises with each piece.
    pub number: u64,
    /// Names the message. A [copy](crate::copies) of the program gives its own messages other names.
    pub of: RequestId,
    /// The length of the whole encoding.
    pub whole_bytes: u32,
    /// Where in it this piece begins.
    pub offset: u32,
    /// Empty in a piece that only asks for a receipt.
    pub bytes: Bytes,
}

/// Puts messages together. Their pieces may come in any order, twice or never.
#[derive(Debug, Default)]
pub struct Assembler {
    senders: BTreeMap<Peer, Sender>,
}

#[derive(Debug, Default)]
struct Sender {
    unfinished: BTreeMap<RequestId, Unfinished>,
    /// The sum of their [`Unfinished::cost`], and at most [`MAX_MESSAGE_BYTES`] and one piece.
    cost: usize,
}

#[derive(Debug, Default)]
struct Unfinished {
    /// By offset.
    pieces: BTreeMap<u32, Bytes>,
    len_bytes: usize,
    /// Like `len_bytes`, but a short piece counts as [`LEAST_PIECE_BYTES`].
    cost: usize,
    began_at: Now,
    grew_at: Now,
}

impl Assembler {
    /// Returns the message that the piece completes.
    pub fn add(&mut self, from: Peer, piece: Piece, now: Now) -> Option<Message> {
        if piece.bytes.is_empty() {
            return None;
        }
        let sender = self.senders.entry(from).or_default();
        while sender.cost >= MAX_MESSAGE_BYTES {
            let (&stalest, _) = sender.unfinished.iter().min_by_key(|(_, it)| it.grew_at)?;
            sender.take(stalest);
        }
        let unfinished = sender
            .unfinished
            .entry(piece.of)
            .or_insert_with(|| Unfinished { began_at: now, ..Unfinished::default() });
        if unfinished.pieces.contains_key(&piece.offset) {
            return None;
        }
        let cost = piece.bytes.len().max(LEAST_PIECE_BYTES);
        sender.cost += cost;
        unfinished.cost += cost;
        unfinished.len_bytes += piece.bytes.len();
        unfinished.grew_at = now;
        unfinished.pieces.insert(piece.offset, piece.bytes);
        if unfinished.len_bytes < piece.whole_bytes as usize {
            return None;
        }
        sender.take(piece.of)?.finish()
    }

    /// Whether the rest of its message will follow this piece within the failover time, at the pace so far. Ask before adding it.
    pub fn is_nearly_whole(&self, from: Peer, piece: &Piece, timers: &Timers, now: Now) -> bool {
        let unfinished = self.senders.get(&from).and_then(|sender| sender.unfinished.get(&piece.of));
        let come_bytes = unfinished.map_or(0, |it| it.len_bytes) + piece.bytes.len();
        let rest_bytes = (piece.whole_bytes as usize).saturating_sub(come_bytes);
        // The first pieces come together, however narrow the link is.
        let took = unfinished.map_or(Duration::ZERO, |it| now.saturating_sub(it.began_at)).max(timers.tick);
        rest_bytes as u128 * took.as_micros() <= come_bytes as u128 * timers.failover.as_micros()
    }

    /// Drops the messages of which no piece has come for so long.
    pub fn expire(&mut self, after: Duration, now: Now) {
        self.senders.retain(|_, sender| {
            sender.unfinished.retain(|_, it| now < it.grew_at + after);
            sender.cost = sender.unfinished.values().map(|it| it.cost).sum();
            !sender.unfinished.is_empty()
        });
    }

    /// The sender's connection has closed.
    pub fn forget(&mut self, from: Peer) {
        self.senders.remove(&from);
    }
}

impl Sender {
    fn take(&mut self, name: RequestId) -> Option<Unfinished> {
        self.unfinished.remove(&name).inspect(|it| self.cost -= it.cost)
    }
}

impl Unfinished {
    /// None unless the pieces fit together, and make up exactly one message to a home.
    fn finish(self) -> Option<Message> {
        let mut whole = Vec::with_capacity(self.len_bytes);
        for (offset, bytes) in self.pieces {
            if offset as usize != whole.len() {
                return None;
            }
            whole.extend_from_slice(&bytes);
        }
        match decode(&whole) {
            Ok((message @ Message::ToHome(..), [])) => Some(message),
            _ => None,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ids::TryKey;
    use crate::message::{HomeRequest, encode};

    const FROM: Peer = Peer::Compute(1);

    fn message() -> Message {
        Message::between_homes(3, HomeRequest::Barrier(TryKey { epoch: 1, order: 2, tag: 3 }))
    }

    /// One for each byte.
    fn pieces(message: &Message) -> Vec<Piece> {
        let mut whole = Vec::new();
        encode(message, &mut whole);
        let whole_bytes = whole.len() as u32;
        let piece =
            |(offset, byte)| Piece { number: 0, of: 7, whole_bytes, offset, bytes: vec![byte].into() };
        (0..).zip(whole).map(piece).collect()
    }

    fn assemble(assembler: &mut Assembler, pieces: impl IntoIterator<Item = Piece>) -> Vec<Message> {
        pieces.into_iter().filter_map(|piece| assembler.add(FROM, piece, Now::ZERO)).collect()
    }

    #[test]
    fn pieces_may_come_backwards_and_twice() {
        let twice = pieces(&message()).into_iter().rev().flat_map(|it| [it.clone(), it]);
        assert_eq!(assemble(&mut Assembler::default(), twice), [message()]);
    }

    #[test]
    fn a_gap_is_filled_by_no_other_message_or_sender_and_by_no_piece_out_of_place() {
        let (mut assembler, mut pieces) = (Assembler::default(), pieces(&message()));
        let missing = pieces.remove(2);
        assert_eq!(assemble(&mut assembler, pieces), []);
        assert_eq!(assembler.add(Peer::Compute(2), missing.clone(), Now::ZERO), None);
        let strays = [Piece { of: 8, ..missing.clone() }, Piece { offset: 99, ..missing }];
        assert_eq!(assemble(&mut assembler, strays), []);
    }

    #[test]
    fn only_a_message_to_a_home_is_put_together() {
        assert_eq!(assemble(&mut Assembler::default(), pieces(&Message::AskStatus { with_view: true })), []);
    }

    #[test]
    fn unfinished_messages_are_bounded_and_expire() {
        let mut assembler = Assembler::default();
        let bytes = Bytes::from(vec![0; 1 << 20]);
        let first = |of| Piece { number: 0, of, whole_bytes: u32::MAX, offset: 0, bytes: bytes.clone() };
        assemble(&mut assembler, (0..200).map(first));
        assert_eq!(assembler.senders[&FROM].unfinished.len(), MAX_MESSAGE_BYTES >> 20);
        assembler.expire(Duration::from_secs(5), Now::from_secs(5));
        assert!(assembler.senders.is_empty());
    }
}
