//! What a group replicates: a home or the root.

use bytes::Bytes;
use serde::Serialize;
use xxhash_rust::xxh3::xxh3_64;

use crate::context::Context;
use crate::disk::Position;
use crate::home::{Home, vital_bytes, vital_chunk};
use crate::ids::{GroupId, NodeId, Term};
use crate::message::{Digest, Malformed, encode};
use crate::root::Root;
use crate::space::PageNo;
use crate::time::Now;

/// An entry is closed once it is this large.
const ENTRY_BYTES: usize = 256 << 10;

/// The commands that a leader has decided on in this round, to be appended in order at its end.
#[derive(Debug, Default)]
pub struct Batch {
    open: Vec<u8>,
    closed: Vec<Bytes>,
}

impl Batch {
    /// Returns whether the command has filled its entry.
    pub fn push(&mut self, command: &impl Serialize) -> bool {
        encode(command, &mut self.open);
        let is_full = self.open.len() >= ENTRY_BYTES;
        if is_full {
            self.closed.push(std::mem::take(&mut self.open).into());
        }
        is_full
    }

    /// Makes sure that the entry which the next command joins begins with `marker`.
    pub fn begin_with(&mut self, marker: &impl Serialize) {
        let mut prefix = Vec::new();
        encode(marker, &mut prefix);
        if !self.open.starts_with(&prefix) {
            self.open.splice(..0, prefix);
        }
    }

    /// Nothing while the seat [holds entries back](Seat::holds_entries).
    pub fn take(&mut self, seat: &Seat) -> Vec<Bytes> {
        if seat.holds_entries() {
            return Vec::new();
        }
        if !self.open.is_empty() {
            self.closed.push(Bytes::copy_from_slice(&self.open));
            self.open.clear();
        }
        std::mem::take(&mut self.closed)
    }
}

/// What a leader needs to know of its group.
#[derive(Clone, Debug, Default)]
pub struct Seat {
    /// Each with the entry that admits it.
    pub voters: smallvec::SmallVec<[(NodeId, Option<Position>); 5]>,
    /// A change of the configuration is in the log and not applied.
    pub reconfiguring: bool,
    /// That change is of the voters.
    pub changing_voters: bool,
    /// Leadership is being handed over, so new work would only be lost.
    pub handing_over: bool,
    /// No majority has room on its disks.
    pub out_of_room: bool,
}

impl Seat {
    /// A successor whose log is behind would lose its election. And the former voters could commit an entry together with
    /// the change before it, while a recovery election that knows of the change counts whole disks among the new ones.
    pub fn holds_entries(&self) -> bool {
        self.handing_over || self.changing_voters
    }
}

/// Names one walk over a machine's state.
pub type StreamId = u64;

/// The next part of a stream.
#[derive(Debug)]
pub enum Streamed {
    More(Vec<Bytes>),
    /// With these, the stream equals the state as it is now.
    Last(Vec<Bytes>),
    /// The stream fell too far behind the writes, and is closed.
    Overrun,
}

pub enum Machine {
    Root(Box<Root>),
    Home(Box<Home>),
}

impl Machine {
    pub fn empty(group: GroupId, cx: &Context) -> Machine {
        match group {
            GroupId::Root => Machine::Root(Box::new(Root::new(&cx.config.layout))),
            GroupId::Home(home) => Machine::Home(Box::new(Home::new(home, cx.config.layout.homes))),
        }
    }

    pub fn as_home(&mut self) -> Option<&mut Home> {
        if let Machine::Home(home) = self { Some(home) } else { None }
    }

    pub fn as_root(&mut self) -> Option<&mut Root> {
        if let Machine::Root(root) = self { Some(root) } else { None }
    }

    /// Applies a committed entry.
    pub fn apply(&mut self, data: &Bytes, cx: &mut Context) {
        match self {
            Machine::Root(root) => root.apply(data, cx),
            Machine::Home(home) => home.apply(data, cx),
        }
    }

    /// This replica is elected and has applied all that earlier leaders logged.
    pub fn lead(&mut self, term: Term, cx: &mut Context) {
        match self {
            Machine::Root(root) => root.lead(cx),
            Machine::Home(home) => home.lead(term, cx),
        }
    }

    pub fn follow(&mut self) {
        match self {
            Machine::Root(root) => root.follow(),
            Machine::Home(home) => home.follow(),
        }
    }

    pub fn is_serving(&self) -> bool {
        match self {
            Machine::Root(root) => root.is_serving(),
            Machine::Home(home) => home.is_serving(),
        }
    }

    /// Ends a leader's round, and returns the entries to append.
    pub fn advance(&mut self, seat: &Seat, tick: bool, cx: &mut Context) -> Vec<Bytes> {
        match self {
            Machine::Root(root) => root.advance(seat, tick, cx),
            Machine::Home(home) => home.advance(seat, tick, cx),
        }
    }

    pub fn read_since(&self) -> Option<Now> {
        if let Machine::Home(home) = self { home.read_since() } else { None }
    }

    pub fn next_wake(&self) -> Option<Now> {
        if let Machine::Home(home) = self { home.next_wake() } else { None }
    }

    pub fn pages(&self) -> u64 {
        match self {
            Machine::Root(_) => 0,
            Machine::Home(home) => home.state.pages(),
        }
    }

    pub fn open_stream(&mut self, stream: StreamId) {
        if let Machine::Home(home) = self {
            home.state.get().pages.open_stream(stream, None);
        }
    }

    /// A stream with only these pages, or with all if none is named.
    pub fn open_stream_of(&mut self, stream: StreamId, pages: &[PageNo]) {
        match self {
            Machine::Home(home) if !pages.is_empty() => home.state.get().pages.open_stream_of(stream, pages),
            _ => self.open_stream(stream),
        }
    }

    pub fn digest(&self, from: PageNo) -> Digest {
        match self {
            Machine::Root(root) => Digest { sum: xxh3_64(&root.save()), next: 0 },
            Machine::Home(home) => home.state.inspect(|state| state.digest(from)),
        }
    }

    pub fn close_stream(&mut self, stream: StreamId) {
        if let Machine::Home(home) = self {
            home.state.close_stream(stream);
        }
    }

    pub fn stream(&mut self, stream: StreamId, chunk_bytes: usize) -> Streamed {
        match self {
            Machine::Root(root) => Streamed::Last(vec![vital_chunk(&root.save()).into()]),
            Machine::Home(home) => home.state.stream(stream, chunk_bytes),
        }
    }

    /// Takes in the next chunk of a stream.
    pub fn load(&mut self, chunk: &[u8]) -> Result<(), Malformed> {
        match self {
            Machine::Root(root) => {
                root.load(vital_bytes(chunk).ok_or(postcard::Error::DeserializeBadEncoding)?)
            }
            Machine::Home(home) => home.state.get().load(chunk),
        }
    }
}
