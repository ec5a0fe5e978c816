//! Parcels: many processes' messages on their way through the [cells](crate::cells), in one.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{Message, decode, encode};
use crate::ids::{NodeId, Peer};

const LENGTH_BYTES: usize = 4;

/// Also a link's heartbeat, with or without letters.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Parcel {
    /// How long ago the sender last heard from the receiver, if it has.
    pub heard_ms_ago: Option<u32>,
    /// The sender relies on this link, and wants heartbeats back.
    pub watches: bool,
    pub offer: Offer,
    /// Each letter's [`Label`], the length of its body in four bytes, and the body.
    pub letters: Bytes,
}

/// What a node can do for others.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Offer {
    /// It is in touch with the root, so it will do as a gateway.
    pub gateway: bool,
    /// It is gathering for its cell, and the root answers it.
    pub relay: bool,
}

/// A node, or a compute node by way of the node that it is attached to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Address {
    pub node: NodeId,
    pub compute: Option<u64>,
}

impl Address {
    pub fn of(node: NodeId) -> Address {
        Address { node, compute: None }
    }

    pub fn peer(self) -> Peer {
        self.compute.map_or(Peer::Node(self.node), Peer::Compute)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Label {
    /// For a compute node, filled in by the node that it hands the letter to.
    pub from: Address,
    /// None: to whichever node is the relay of the sender's cell.
    pub to: Option<Address>,
    /// It has left the usual way, so the next node sends it straight to its address.
    pub detoured: bool,
}

/// What a letter holds.
#[derive(Clone, Copy, Debug)]
pub enum Body<'a> {
    Message(&'a Message),
    /// A message that is only passing through, and is never decoded on the way.
    Sealed(&'a [u8]),
}

impl Body<'_> {
    /// Says that the connection to the letter's sender has closed.
    pub const LINK_DOWN: Body<'static> = Body::Sealed(&[]);
}

impl Label {
    pub fn new(from: Address, to: Option<Address>) -> Label {
        Label { from, to, detoured: false }
    }

    /// Appends a letter with this label.
    pub fn write(&self, body: Body, letters: &mut Vec<u8>) {
        encode(self, letters);
        letters.extend_from_slice(&[0; LENGTH_BYTES]);
        let start = letters.len();
        match body {
            Body::Message(message) => encode(message, letters),
            Body::Sealed(bytes) => letters.extend_from_slice(bytes),
        }
        let len = (letters.len() - start) as u32;
        letters[start - LENGTH_BYTES..start].copy_from_slice(&len.to_le_bytes());
    }
}

impl Parcel {
    /// The labels and bodies, up to the first that is malformed.
    pub fn letters(&self) -> impl Iterator<Item = (Label, &[u8])> {
        let mut rest = &self.letters[..];
        std::iter::from_fn(move || {
            let (label, after) = decode(rest).ok()?;
            let (len, after) = after.split_first_chunk::<LENGTH_BYTES>()?;
            let body;
            (body, rest) = after.split_at_checked(u32::from_le_bytes(*len) as usize)?;
            Some((label, body))
        })
    }
}

/// What a letter brings to its address.
#[derive(Debug)]
pub enum Contents {
    Message(Message),
    LinkDown,
}

impl Contents {
    /// None if it is malformed, or is itself a parcel.
    pub fn open(body: &[u8]) -> Option<Contents> {
        if body.is_empty() {
            return Some(Contents::LinkDown);
        }
        let (message, _) = decode(body).ok()?;
        (!matches!(message, Message::Parcel(_))).then_some(Contents::Message(message))
    }
}
