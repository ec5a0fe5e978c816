//! Message batches: many processes' messages on their way through the cells, in one.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{HomeReply, Message, RootReply, RootRequest, Vote, flat};
use crate::ids::{NodeId, Peer};

/// An envelope starts with a word of four bytes: the length of its body, and these flags above that.
const SIDESTEPPED: u32 = 1 << 27;
const FROM_COMPUTE: u32 = 1 << 28;
const ADDRESSED: u32 = 1 << 29;
const TO_COMPUTE: u32 = 1 << 30;
const DETOURED: u32 = 1 << 31;
const LENGTH_MASK: u32 = SIDESTEPPED - 1;

/// Also a link's heartbeat, with or without envelopes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MessageBatch {
    /// How long ago the sender last heard from the receiver, if it has.
    pub heard_ms_ago: Option<u32>,
    /// The sender relies on this link, and wants a message batch back.
    pub watches: bool,
    /// The sender's clock, and that of the last message batch that it heard from the receiver, in microseconds.
    pub sent_at_us: u64,
    /// The `sent_at_us` of the last message batch that the sender heard on this link. It confirms all that
    /// was sent up to then.
    pub echo_us: u64,
    /// The sender keeps these envelopes until they are echoed, so the echo should not wait for a heartbeat.
    pub wants_echo: bool,
    /// The sender's reading of the clock that timetables go by, in microseconds.
    pub clock_us: u64,
    /// What the sender can do for the receiver just now.
    pub offer: Offer,
    /// Each envelope's length, [`Label`] and body. A gateway reads a million labels a second, so they are laid out by hand.
    pub envelopes: Bytes,
}

/// What a node can do for others.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Offer {
    /// It is in touch with the root, so it will do as a gateway.
    pub gateway: bool,
    /// It is gathering for its cell, and the root answers it.
    pub relay: bool,
    /// It limps or lacks most of its links, so envelopes should go another way if there is one.
    pub shunned: bool,
    /// About how long an envelope waits there for the round under way, in microseconds.
    pub lag_us: u32,
    /// It has no packets to spare, and keeps to the timetable.
    pub is_busy: bool,
}

/// A node, or a compute node by way of the node that it is attached to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Address {
    /// The node itself, or the one that has the compute node's connection.
    pub node: NodeId,
    /// The compute node's name on that connection. None for the node itself.
    pub compute: Option<u64>,
}

impl Address {
    /// The address of the node itself.
    #[inline]
    pub fn of(node: NodeId) -> Address {
        Address { node, compute: None }
    }

    /// The process at the address, without the way to it.
    #[inline]
    pub fn peer(self) -> Peer {
        self.compute.map_or(Peer::Node(self.node), Peer::Compute)
    }

    #[inline]
    fn write(self, envelopes: &mut Vec<u8>) {
        envelopes.extend_from_slice(&self.node.to_le_bytes()[..3]);
        self.compute.into_iter().for_each(|compute| envelopes.extend_from_slice(&compute.to_le_bytes()));
    }

    #[inline]
    fn read(rest: &mut &[u8], is_compute: bool) -> Option<Address> {
        let [low, middle, high] = take(rest)?;
        let compute = if is_compute { Some(u64::from_le_bytes(take(rest)?)) } else { None };
        Some(Address { node: NodeId::from_le_bytes([low, middle, high, 0]), compute })
    }
}

#[inline]
fn take<const N: usize>(rest: &mut &[u8]) -> Option<[u8; N]> {
    let (bytes, after) = rest.split_first_chunk()?;
    *rest = after;
    Some(*bytes)
}

/// The outside of an envelope: all that a gateway reads in order to pass it on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Label {
    /// For a compute node, filled in by the node that it hands the envelope to.
    pub from: Address,
    /// None: to whichever node is the relay of the sender's cell.
    pub to: Option<Address>,
    /// It has left the usual way, so the next node sends it straight to its address.
    pub detoured: bool,
    /// It has gone round a stalled link, and does not go round another.
    pub sidestepped: bool,
}

#[inline]
fn checksum(encoded: &[u8]) -> [u8; 4] {
    (crate::checksum::sum(encoded) as u32).to_le_bytes()
}

/// What an envelope holds.
#[derive(Clone, Copy, Debug)]
pub enum Body<'a> {
    /// A message that begins its way here, and is encoded straight into the message batch, with a checksum. Each link has
    /// its own, which says nothing of a gateway's memory.
    Message(&'a Message),
    /// A message that is only passing through, and is never decoded on the way.
    Sealed(&'a [u8]),
}

/// The two messages by which a stamp is fetched.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StampMessage {
    /// [`RootRequest::AskStamp`].
    Ask,
    /// [`RootReply::Stamp`].
    Answer,
}

impl Body<'_> {
    /// Says that the connection to the envelope's sender has closed.
    pub const LINK_DOWN: Body<'static> = Body::Sealed(&[]);

    /// Which of those it is, if either. Only speed may depend on this: a sealed one is known by the numbers of its variants alone.
    #[inline]
    pub fn stamp_message(self) -> Option<StampMessage> {
        match self {
            Body::Message(Message::ToRoot(RootRequest::AskStamp { .. })) | Body::Sealed([2, 0, ..]) => {
                Some(StampMessage::Ask)
            }
            Body::Message(Message::FromRoot(RootReply::Stamp { .. })) | Body::Sealed([3, 0, ..]) => {
                Some(StampMessage::Answer)
            }
            _ => None,
        }
    }

    /// Whether it costs nothing if it arrives out of its order: a read without a claim, its bytes, or a yes. A home refuses a prepare
    /// that has been overtaken, and a claim must not come after its release.
    #[inline]
    pub fn may_overtake(self) -> bool {
        match self {
            Body::Message(message) => {
                matches!(
                    message,
                    Message::FromHome(_, HomeReply::Data { .. } | HomeReply::Vote(_, Vote::Yes(_)), _)
                )
            }
            Body::Sealed(sealed) => flat::is_read_without_claim(sealed),
        }
    }
}

impl Label {
    /// For an envelope that sets out by the usual way.
    #[inline]
    pub fn new(from: Address, to: Option<Address>) -> Label {
        Label { from, to, detoured: false, sidestepped: false }
    }

    /// Appends an envelope with this label.
    #[inline]
    pub fn write(&self, body: Body, envelopes: &mut Vec<u8>) {
        let word_at = envelopes.len();
        envelopes.extend_from_slice(&[0; 4]);
        self.from.write(envelopes);
        self.to.into_iter().for_each(|to| to.write(envelopes));
        let start = envelopes.len();
        match body {
            Body::Message(message) => {
                message.write(envelopes);
                let sum = checksum(&envelopes[start..]);
                envelopes.extend_from_slice(&sum);
            }
            Body::Sealed(bytes) => envelopes.extend_from_slice(bytes),
        }
        let flag = |is_set: bool, flag| if is_set { flag } else { 0 };
        let word = (envelopes.len() - start) as u32
            | flag(self.from.compute.is_some(), FROM_COMPUTE)
            | flag(self.to.is_some(), ADDRESSED)
            | flag(self.to.is_some_and(|to| to.compute.is_some()), TO_COMPUTE)
            | flag(self.sidestepped, SIDESTEPPED)
            | flag(self.detoured, DETOURED);
        envelopes[word_at..word_at + 4].copy_from_slice(&word.to_le_bytes());
    }
}

impl MessageBatch {
    /// Each envelope's label and encoded body, up to the first that is malformed.
    #[inline]
    pub fn envelopes(&self) -> impl Iterator<Item = (Label, &[u8])> {
        read_envelopes(&self.envelopes)
    }
}

/// The labels and bodies, up to the first that is malformed.
#[inline]
pub fn read_envelopes(mut rest: &[u8]) -> impl Iterator<Item = (Label, &[u8])> {
    std::iter::from_fn(move || {
        let word = u32::from_le_bytes(take(&mut rest)?);
        let has = |flag| word & flag != 0;
        let from = Address::read(&mut rest, has(FROM_COMPUTE))?;
        let to = if has(ADDRESSED) { Some(Address::read(&mut rest, has(TO_COMPUTE))?) } else { None };
        let body = rest.split_off(..(word & LENGTH_MASK) as usize)?;
        Some((Label { from, to, detoured: has(DETOURED), sidestepped: has(SIDESTEPPED) }, body))
    })
}

/// What an envelope brings to its address.
#[derive(Debug)]
#[allow(
    clippy::large_enum_variant,
    reason = "nearly every one is a message, and a box would cost each an allocation"
)]
pub enum Contents {
    /// To be handled as if the sender had sent it directly.
    Message(Message),
    /// The sender's connection has closed; see [`Body::LINK_DOWN`].
    LinkDown,
}

impl Contents {
    /// None if it is malformed, has changed on its way, or is itself a message batch.
    #[inline]
    pub fn open(body: &[u8]) -> Option<Contents> {
        if body.is_empty() {
            return Some(Contents::LinkDown);
        }
        let (encoded, _) = body.split_last_chunk().filter(|&(encoded, sum)| checksum(encoded) == *sum)?;
        let message = Message::read(&mut { encoded }, Bytes::copy_from_slice).ok()?;
        (!matches!(message, Message::MessageBatch(_))).then_some(Contents::Message(message))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::copies::Evidence;
    use crate::message::Mandate;
    use crate::outcome::Outcome;
    use crate::time::{Time, Uptime};

    #[test]
    fn the_messages_for_a_stamp_are_known_when_they_are_sealed() {
        let reading = Uptime { boot: 1, reading: Default::default() };
        let mandate = Mandate { term: 1, admitted_at: Default::default(), reading };
        for (message, kind) in [
            (
                Message::ToRoot(RootRequest::AskStamp { ask: 7, epoch: None, above: Time(1) }),
                Some(StampMessage::Ask),
            ),
            (
                Message::FromRoot(RootReply::Stamp { ask: 7, mandate, grant: None }),
                Some(StampMessage::Answer),
            ),
            (Message::ToRoot(RootRequest::Leave(1)), None),
        ] {
            let mut sealed = Vec::new();
            message.write(&mut sealed);
            assert_eq!([Body::Message(&message), Body::Sealed(&sealed)].map(Body::stamp_message), [kind; 2]);
        }
    }

    #[test]
    fn a_message_that_has_changed_at_a_gateway_is_dropped() {
        let sent =
            Message::from_home(0, HomeReply::Outcome(1, Outcome::Committed, Evidence::default(), Time(1)));
        let mut envelopes = Vec::new();
        Label::new(Address::of(0), Some(Address::of(1))).write(Body::Message(&sent), &mut envelopes);
        let (_, body) = read_envelopes(&envelopes).next().unwrap();
        assert!(matches!(Contents::open(body), Some(Contents::Message(message)) if message == sent));
        for bit in 0..8 * body.len() {
            let mut changed = body.to_vec();
            changed[bit / 8] ^= 1 << (bit % 8);
            assert!(Contents::open(&changed).is_none());
        }
    }
}
