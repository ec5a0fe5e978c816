//! One socket: its TLS state, and the scraps that are left between reads and between writes.
//!
//! The large buffers belong to the endpoint and serve every connection in turn, so an idle connection
//! holds none. Sockets are registered once, edge-triggered. A short read or write means that the kernel
//! has no more to give or take, and that an event will follow when it does.

use std::io::{self, Read, Write};
use std::time::{Duration, Instant};

use holdfast_wire::identity::{History, ProcessId};
use holdfast_wire::keys::{GrantTime, Key};
use holdfast_wire::levels::Levels;
use holdfast_wire::message::WIRE_VERSION;
use holdfast_wire::{NodeId, Peer};
use mio::net::TcpStream;
use serde::Serialize;

use crate::credentials::Credentials;
use crate::frames::{self, FrameError, Splitter};
use crate::greeting::Mark;
use crate::losses::{Haste, Losses};
use crate::records::Records;
use crate::tls::{self, Handshake};
use crate::{Counters, Refusal, socket};

/// No network that a cluster can work on is this slow.
const CRAWL_BYTES_PER_S: u64 = 1 << 20;
/// No delayed acknowledgement makes a round trip this much longer.
const CONGESTED_MICROS: u32 = 50_000;

/// Less of an unfinished message does not keep a link from counting as [mute](crate::receipts).
const HEADWAY_BYTES: usize = 4 << 10;

/// Why a connection ends.
#[derive(Debug, thiserror::Error)]
pub enum Failure {
    #[error("the other end closed it")]
    Closed,
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error(transparent)]
    Tls(rustls::Error),
    #[error(transparent)]
    Frame(#[from] FrameError),
    #[error(transparent)]
    Refused(#[from] Refusal),
    #[error("another connection serves the pair")]
    Redundant,
    #[error("one end has yet to learn the other's history")]
    Behind,
    #[error("it made no progress")]
    Stalled,
}

impl From<rustls::Error> for Failure {
    fn from(error: rustls::Error) -> Failure {
        if error == tls::OTHER_KEY { Refusal::OtherCluster.into() } else { Failure::Tls(error) }
    }
}

/// How far a connection has got towards being a pair's link.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stage {
    /// We accepted it, and it has not said who it is.
    Stranger,
    /// We dialled, and TCP has not connected.
    Connecting(NodeId),
    AwaitingHello(NodeId),
    AwaitingVerdict(NodeId),
    /// The mark is the other end's: its dials up to there are void.
    Link(Peer, Mark),
    Hedge(Peer, Hedge),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Hedge {
    Connecting,
    AwaitingHello,
    /// The listener has said hello, and the link has yet to [vouch](Connection::link_heard) for the hedge.
    AwaitingLink,
    Dialled,
    Accepted,
}

impl Stage {
    /// The other end of a link or a hedge.
    #[inline]
    pub fn peer(self) -> Option<Peer> {
        match self {
            Stage::Link(peer, _) | Stage::Hedge(peer, _) => Some(peer),
            _ => None,
        }
    }

    pub fn carries_messages(self) -> bool {
        matches!(self, Stage::Link(..) | Stage::Hedge(_, Hedge::Dialled | Hedge::Accepted))
    }
}

/// How far a link or a hedge has got in the link's two streams.
#[derive(Default)]
pub struct Offsets {
    pub written: u64,
    pub read: u64,
    /// What a hedge last said had been delivered.
    pub told: u64,
    /// What a link had written when its losses were last sampled.
    pub sampled: u64,
}

/// How much the kernel has had from the other end.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Heard {
    acked_bytes: u64,
    segments: u32,
}

enum Tls {
    /// Nothing has been said, so nothing has been allocated.
    Silent,
    Handshake(Box<Handshake>),
    Secure(Box<Records>),
}

/// What a read brought.
pub enum Received {
    Nothing,
    /// The end of the handshake.
    Secured,
    /// This much plain text, at the front of the buffer.
    Plain(usize),
}

pub struct Connection {
    pub stream: TcpStream,
    pub stage: Stage,
    /// Of a link: its dialler's mark, by which both ends know it.
    pub name: Mark,
    /// The other end's, once the handshake is over.
    pub peer_key: Option<Key>,
    pub granted_at: GrantTime,
    /// One end has a newer key than it was made with.
    pub is_outdated: bool,
    /// The other end's, once it has said hello.
    pub history: Option<History>,
    /// Likewise.
    pub levels: Option<Levels>,
    /// Likewise, if it is a node.
    pub process: Option<ProcessId>,
    /// It is a node that the root had not registered when it said hello, and it has not answered since.
    pub was_starting: bool,
    /// Of a compute node's hedge: what its link had [heard](Connection::heard) once it was connected. Until that
    /// changes, this process may be a [copy](holdfast_wire::copies) whose link has gone on with another.
    pub link_heard: Option<Heard>,
    pub offsets: Offsets,
    pub splitter: Splitter,
    tls: Tls,
    /// The start of a record.
    unopened: Vec<u8>,
    /// Read since it last [made headway](Connection::makes_headway).
    trickled_bytes: usize,
    /// Sealed, and not yet taken by the kernel.
    unsent: Vec<u8>,
    /// Reading may yield something.
    pub readable: bool,
    /// The stream's end is waiting behind its data, so even a short read must be followed by another.
    pub hung_up: bool,
    pub writable: bool,
    /// Something was written that the other machine has not been seen to acknowledge.
    pub in_flight: bool,
    /// While the other machine does not answer: since when, and how much it had acknowledged then.
    silence: Option<(Instant, u64)>,
    losses: Losses,
    haste: Haste,
    /// At the last check its packets waited in a queue, so what it loses is likely lost to a full link.
    pub is_congested: bool,
}

impl Connection {
    pub fn new(stream: TcpStream, stage: Stage) -> Connection {
        Connection {
            stream,
            stage,
            name: Mark::default(),
            peer_key: None,
            granted_at: 0,
            was_starting: false,
            is_outdated: false,
            history: None,
            levels: None,
            process: None,
            link_heard: None,
            offsets: Offsets::default(),
            splitter: Splitter::default(),
            tls: Tls::Silent,
            unopened: Vec::new(),
            trickled_bytes: 0,
            unsent: Vec::new(),
            readable: false,
            hung_up: false,
            writable: true,
            in_flight: false,
            silence: None,
            losses: Losses::default(),
            haste: Haste::default(),
            is_congested: false,
        }
    }

    pub fn is_silent(&self) -> bool {
        matches!(self.tls, Tls::Silent)
    }

    pub fn proved_key(&self) -> Key {
        self.peer_key.expect("the greeting follows the handshake")
    }

    pub fn is_lossy(&self) -> bool {
        self.haste.is_on()
    }

    /// Whether the other machine was not acknowledging at the last [check](Connection::check).
    pub fn is_unanswered(&self) -> bool {
        self.silence.is_some()
    }

    /// Asks the kernel, since what is read now may have come long ago.
    pub fn heard(&self) -> Heard {
        let totals = socket::delivery(&self.stream).segments;
        Heard { acked_bytes: totals.acked_bytes, segments: totals.received }
    }

    /// Begins the handshake on a socket that we dialled. False if TCP has yet to connect.
    pub fn begin_handshake(
        &mut self,
        credentials: &Credentials,
        counters: &mut Counters,
    ) -> Result<bool, Failure> {
        self.readable = false;
        if !self.stream.take_error()?.map_or_else(|| Ok(self.stream.peer_addr().is_ok()), Err)? {
            return Ok(false);
        }
        let mut handshake = Handshake::dial(credentials)?;
        handshake.advance(&[], &mut self.unsent)?;
        self.tls = Tls::Handshake(handshake);
        self.write_unsent(counters);
        Ok(true)
    }

    /// Reads once.
    pub fn read(
        &mut self,
        buffer: &mut [u8],
        credentials: &Credentials,
        counters: &mut Counters,
    ) -> Result<Received, Failure> {
        let kept = self.unopened.len();
        let end = match self.stream.read(&mut buffer[kept..]) {
            Ok(0) => return Err(Failure::Closed),
            Ok(len) => kept + len,
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                self.readable = false;
                return Ok(Received::Nothing);
            }
            Err(error) => return Err(error.into()),
        };
        self.readable = end == buffer.len() || self.hung_up;
        counters.packets_received += 1;
        counters.bytes_received += (end - kept) as u64;
        self.trickled_bytes += end - kept;

        if let Tls::Secure(records) = &mut self.tls {
            buffer[..kept].copy_from_slice(&self.unopened);
            let opened = records.open(&mut buffer[..end])?;
            self.unopened = buffer[opened.used_bytes..end].to_vec();
            return Ok(Received::Plain(opened.plain_bytes));
        }
        let mut handshake = match std::mem::replace(&mut self.tls, Tls::Silent) {
            Tls::Handshake(handshake) => handshake,
            _ => Handshake::accept(credentials)?,
        };
        if handshake.advance(&buffer[..end], &mut self.unsent)? {
            let (key, granted_at) = handshake.peer_key(credentials)?;
            (self.peer_key, self.granted_at) = (Some(key), granted_at);
            self.tls = Tls::Secure(Box::new(handshake.finish()?));
            return Ok(Received::Secured);
        }
        self.tls = Tls::Handshake(handshake);
        Ok(Received::Nothing)
    }

    /// Call once after each read of plain text: whether it leaves no message unfinished, or adds up to more than a trickle.
    pub fn makes_headway(&mut self) -> bool {
        let is_whole = self.unopened.is_empty() && self.splitter.is_between_frames();
        let makes_headway = is_whole || self.trickled_bytes >= HEADWAY_BYTES;
        if makes_headway {
            self.trickled_bytes = 0;
        }
        makes_headway
    }

    /// Queues the listener's first frame: the wire version, and nothing that could differ between two copies of it.
    pub fn say_version(&mut self) {
        let mut frame = Vec::new();
        frames::encode(&WIRE_VERSION, &mut frame).expect("a greeting is short");
        let Tls::Secure(records) = &mut self.tls else { unreachable!("the greeting follows the handshake") };
        records.seal_opening(&frame, &mut self.unsent);
    }

    /// Queues one frame of the greeting, for [`Connection::write_unsent`].
    pub fn say<T: Serialize>(&mut self, value: &T) {
        let mut frame = Vec::new();
        frames::encode(value, &mut frame).expect("a greeting is short");
        let Tls::Secure(records) = &mut self.tls else { unreachable!("the greeting follows the handshake") };
        records.seal(&mut frame, &mut self.unsent);
    }

    /// Returns whether the socket will take more.
    pub fn write_unsent(&mut self, counters: &mut Counters) -> bool {
        if self.writable && !self.unsent.is_empty() {
            let unsent = std::mem::take(&mut self.unsent);
            self.write(&unsent, counters);
        }
        self.writable
    }

    /// Seals `plain` in `scratch`, which garbles it, and writes that. Only after [`Connection::write_unsent`] returned true.
    pub fn write_plain(&mut self, plain: &mut [u8], scratch: &mut Vec<u8>, counters: &mut Counters) {
        let Tls::Secure(records) = &mut self.tls else { unreachable!("a link is secure") };
        scratch.clear();
        records.seal(plain, scratch);
        self.write(scratch, counters);
    }

    /// An error only stops the writing. Reading meets it too, after the last messages that did arrive.
    /// The standard library sends with MSG_NOSIGNAL, so a host program gets no SIGPIPE.
    fn write(&mut self, sealed: &[u8], counters: &mut Counters) {
        let written = self.stream.write(sealed).unwrap_or(0);
        counters.packets_sent += 1;
        counters.bytes_sent += written as u64;
        self.in_flight = true;
        self.writable = written == sealed.len();
        self.unsent = sealed[written..].to_vec();
    }

    /// How many segments were sent since the last call, and how many are newly known to have been lost.
    pub fn take_segments(&mut self) -> (u32, u32) {
        self.losses.take(socket::delivery(&self.stream).segments)
    }

    /// Adapts to lost packets, and returns for how long the other machine has been seen not to answer. Asks the kernel,
    /// so call it sparingly.
    pub fn check(&mut self, now: Instant) -> Duration {
        let delivery = socket::delivery(&self.stream);
        if (self.is_lossy() || matches!(self.stage, Stage::Hedge(..)))
            && delivery.bytes_per_s < CRAWL_BYTES_PER_S
        {
            socket::forget_congestion(&self.stream);
        }
        if let Stage::Link(peer, _) = self.stage
            && let Some(is_hasty) = self.haste.review(delivery.segments, now)
        {
            tracing::info!(?peer, "{}", if is_hasty { "losing packets" } else { "no longer losing packets" });
            socket::set_haste(&self.stream, is_hasty);
        }
        self.in_flight = !delivery.all_acked;
        self.is_congested = delivery.queueing_micros > CONGESTED_MICROS;
        self.silence = match self.silence {
            _ if !delivery.unanswered => None,
            Some((since, acked_bytes)) if acked_bytes == delivery.acked_bytes => Some((since, acked_bytes)),
            _ => Some((now, delivery.acked_bytes)),
        };
        self.silence.map_or(Duration::ZERO, |(since, _)| now - since)
    }
}
