//! Keeping a program's bulk from piling up in front of its beats.
//!
//! A section of 16 MiB takes 7 s to leave a link of 20 Mbit/s. Handed over at once, it would wait in the transport, the kernel and
//! the network, where nothing can overtake it, and the program would be fenced for its silence. A second connection would not get past
//! the network's queue either.
//!
//! So bulk waits here. It leaves in [pieces](Piece), of which only a *window* may be on their way to a node. As in LEDBAT, a round trip
//! that is longer than the shortest shows a queue. Where there is none, the window doubles with each round trip. It stops growing
//! when the queue lasts a [`retry`](Timers::retry), whatever the link's rate, and beyond that it shrinks.
//!
//! Later messages to that node wait their turn, except the signs of life. To the protocol all this is only a slow message, or a lost one.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use holdfast_wire::ids::{NodeId, Peer};
use holdfast_wire::message::{
    FromCaller, HomeRequest, LEAST_PIECE_BYTES, MAX_MESSAGE_BYTES, Message, Piece, RequestId, encode,
};
use holdfast_wire::time::Now;
use holdfast_wire::timers::Timers;

use super::commits::LARGE_BYTES;
use crate::buffers::take_where;

/// What may be on its way beyond the windows, to all nodes together. It gets them started.
const ALLOWANCE_BYTES: usize = 16 << 10;
const MAX_PIECE_BYTES: usize = 256 << 10;
/// So that receipts come evenly.
const PIECES_PER_WINDOW: usize = 4;
/// With this much waiting for one node, or three times as much for all, further messages to a node that has a backlog are dropped.
const MAX_WAITING_BYTES: usize = MAX_MESSAGE_BYTES;
/// A window takes up to ten round trips to grow. So over a late link it is kept for at least so many, or it would never get there.
const ROUND_TRIPS_BETWEEN_MEASURES: u32 = 64;
/// And it must outlast the pause before a retry. From a cold one, a try's shares arrive so far apart that it is settled again.
const IDLE_ROUND_TRIPS: u32 = 16;

pub struct Backlog {
    timers: Timers,
    /// Dropped only together, so that none takes the queue that the others have made for its own round trip.
    flows: BTreeMap<NodeId, Flow>,
    /// The bulk of the present [`outage`](Timers::outage), and when that ends. A little is not worth any round trip.
    recent_bulk: (usize, Now),
    /// When the windows were last begun afresh. That empties the queues, so the bare round trips show again.
    measured_since: Now,
    last_piece: u64,
}

/// What goes to one node.
#[derive(Default)]
struct Flow {
    /// In the order of sending.
    waiting: VecDeque<Waiting>,
    waiting_bytes: usize,
    /// The pieces without a receipt, oldest first: their numbers, when they left and their sizes.
    unacknowledged: VecDeque<(u64, Now, usize)>,
    unacknowledged_bytes: usize,
    window_bytes: usize,
    least_round_trip: Option<Duration>,
    /// How much longer than that the last one took.
    queueing: Duration,
    sent_at: Now,
    /// When a receipt last came, or the wait for one began.
    heard_at: Now,
}

#[allow(clippy::large_enum_variant, reason = "most are whole messages")]
enum Waiting {
    /// And since when.
    Whole(Message, Now),
    Cut {
        name: RequestId,
        /// The request's id, if the message is a question.
        question: Option<RequestId>,
        whole_bytes: u32,
        rest: Bytes,
    },
}

/// How much of the program's data, or of a list of what it has read, the message carries, if that is enough to matter.
fn bulk_bytes(message: &Message) -> usize {
    let bytes = match message {
        Message::ToHome(_, HomeRequest::Prepare(prepare), _) => {
            let results =
                prepare.batch.iter().flat_map(|batch| &batch.returns).map(|it| it.result.peek().len());
            prepare.ops.len_bytes() + results.sum::<usize>()
        }
        Message::ToHome(_, HomeRequest::Caller(FromCaller::Send { call, .. }), _) => call.input.len(),
        Message::ToHome(_, HomeRequest::Confirm { lines, .. } | HomeRequest::Watch { lines, .. }, _) => {
            size_of_val(&lines[..])
        }
        _ => 0,
    };
    if bytes < LEAST_PIECE_BYTES { 0 } else { bytes }
}

/// The id of a question that may be bulk. It is repeated by the clock, which may be far more often than the link can carry it.
fn question_in(message: &Message) -> Option<RequestId> {
    match message {
        Message::ToHome(_, HomeRequest::Confirm { request, .. } | HomeRequest::Watch { request, .. }, _) => {
            Some(*request)
        }
        _ => None,
    }
}

/// Beats and stamps, the question whether a leader is still there, and the word that lets a late prepare in. None depends on an earlier
/// message, and each is worth less the later it comes.
fn is_sign_of_life(message: &Message) -> bool {
    matches!(
        message,
        Message::ToRoot(_) | Message::WhoLeads(_) | Message::ToHome(_, HomeRequest::Echo(..), _)
    )
}

impl Backlog {
    pub fn new(timers: Timers) -> Backlog {
        Backlog {
            timers,
            flows: BTreeMap::new(),
            recent_bulk: (0, Now::ZERO),
            measured_since: Now::ZERO,
            last_piece: 0,
        }
    }

    /// Takes from a round's messages those that must wait, and adds what may leave now.
    pub fn pace(
        &mut self,
        messages: &mut Vec<(Peer, Message)>,
        new_name: impl FnMut() -> RequestId,
        now: Now,
    ) {
        if now >= self.recent_bulk.1 {
            self.recent_bulk = (0, now + self.timers.outage);
        }
        let new_bytes: usize = messages.iter().map(|(_, message)| bulk_bytes(message)).sum();
        self.recent_bulk.0 += new_bytes;
        if self.flows.is_empty() && self.recent_bulk.0 < LARGE_BYTES {
            return;
        }
        let round_trip =
            self.flows.values().filter_map(|flow| flow.least_round_trip).min().unwrap_or_default();
        let measure_at =
            self.measured_since + self.timers.give_up.max(round_trip * ROUND_TRIPS_BETWEEN_MEASURES);
        if self.flows.is_empty() || now >= measure_at {
            self.measured_since = now;
            self.flows.values_mut().for_each(Flow::close_window);
        }
        if new_bytes > 0 || self.flows.values().any(|flow| !flow.waiting.is_empty()) {
            self.hold_back(messages, new_name, now);
        }
        let busy = self.flows.values().filter(|flow| !flow.waiting.is_empty()).count();
        let allowance = (ALLOWANCE_BYTES / busy.max(1)).max(LEAST_PIECE_BYTES);
        for (&node, flow) in &mut self.flows {
            if flow.unacknowledged.is_empty() {
                flow.heard_at = now;
            } else if now >= flow.heard_at + self.timers.give_up {
                *flow = Flow::default();
            }
            while let Some(message) = flow.next(allowance, &mut self.last_piece, &self.timers, now) {
                messages.push((Peer::Node(node), message));
            }
        }
        let idle_for = self.timers.stall.max(round_trip * IDLE_ROUND_TRIPS);
        if self.flows.values().all(|flow| flow.unacknowledged.is_empty() && now >= flow.sent_at + idle_for) {
            self.flows.clear();
        }
    }

    fn hold_back(
        &mut self,
        messages: &mut Vec<(Peer, Message)>,
        mut new_name: impl FnMut() -> RequestId,
        now: Now,
    ) {
        let mut all_waiting_bytes: usize = self.flows.values().map(|flow| flow.waiting_bytes).sum();
        for (to, message) in take_where(messages, |_| true) {
            let Peer::Node(node) = to else { continue };
            let is_bulk = bulk_bytes(&message) > 0;
            if is_bulk && self.flows.get(&node).is_some_and(|flow| flow.has_copy_of(&message)) {
                continue;
            }
            let ahead_bytes = self.flows.get(&node).map_or(0, |flow| flow.waiting_bytes);
            if is_sign_of_life(&message) || ahead_bytes == 0 && !is_bulk {
                messages.push((to, message));
            } else if ahead_bytes == 0
                || ahead_bytes < MAX_WAITING_BYTES && all_waiting_bytes < 3 * MAX_WAITING_BYTES
            {
                let waiting =
                    if is_bulk { Waiting::cut(&message, new_name()) } else { Waiting::Whole(message, now) };
                let flow = self.flows.entry(node).or_default();
                all_waiting_bytes += waiting.len_bytes();
                flow.waiting_bytes += waiting.len_bytes();
                flow.waiting.push_back(waiting);
            }
        }
    }

    /// The node has had this piece. The earlier ones have arrived too, or are lost.
    pub fn handle_receipt(&mut self, from: NodeId, number: u64, now: Now) {
        let Some(flow) = self.flows.get_mut(&from).filter(|_| number <= self.last_piece) else { return };
        flow.heard_at = now;
        while let Some(&(_, sent_at, bytes)) = flow.unacknowledged.front().filter(|it| it.0 <= number) {
            flow.unacknowledged.pop_front();
            flow.unacknowledged_bytes -= bytes;
            if sent_at >= self.measured_since {
                flow.adapt_window(bytes, now.saturating_sub(sent_at), self.timers.retry);
            }
        }
    }

    /// How much the pieces that are on their way delay everything else.
    pub fn queueing(&self) -> Duration {
        let busy = self.flows.values().filter(|flow| !flow.unacknowledged.is_empty());
        busy.map(|flow| flow.queueing).max().unwrap_or_default()
    }

    /// How long some small section has waited behind bulk, perhaps with claims that others wait for.
    ///
    /// Only the wait until the last receipt counts, and none at a node that has fallen silent. That is no fault of this program's link.
    pub fn held_up(&self, now: Now) -> Option<Duration> {
        let since = |waiting: &Waiting| match waiting {
            Waiting::Whole(Message::ToHome(_, HomeRequest::Read(..) | HomeRequest::Prepare(_), _), since) => {
                Some(*since)
            }
            _ => None,
        };
        let moving = self.flows.values().filter(|flow| now < flow.heard_at + self.timers.stall);
        let waits = moving.filter_map(|flow| flow.heard_at.checked_sub(flow.waiting.iter().find_map(since)?));
        waits.max()
    }

    /// Drops the question with this id, unless it has begun to leave.
    pub fn withdraw(&mut self, request: RequestId) {
        let is_it = |waiting: &Waiting| {
            matches!(waiting, Waiting::Cut { question, whole_bytes, rest, .. }
                if *question == Some(request) && rest.len() == *whole_bytes as usize)
        };
        for flow in self.flows.values_mut() {
            if let Some(place) = flow.waiting.iter().position(is_it) {
                flow.waiting_bytes -= flow.waiting.remove(place).map_or(0, |it| it.len_bytes());
            }
        }
    }

    /// The connection has closed, so what waits is lost with what was on its way.
    pub fn lose(&mut self, node: NodeId) {
        self.flows.remove(&node);
    }

    /// There will be no further round. The bulk is lost, and the rest leaves: it may unlock lines.
    pub fn abandon(&mut self, messages: &mut Vec<(Peer, Message)>) {
        let waiting = std::mem::take(&mut self.flows).into_iter().flat_map(|(node, flow)| {
            flow.waiting.into_iter().filter_map(move |waiting| match waiting {
                Waiting::Whole(message, _) => Some((Peer::Node(node), message)),
                Waiting::Cut { .. } => None,
            })
        });
        messages.retain(|(_, message)| bulk_bytes(message) == 0);
        messages.splice(..0, waiting);
    }
}

impl Waiting {
    fn cut(message: &Message, name: RequestId) -> Waiting {
        let mut whole = Vec::with_capacity(bulk_bytes(message) + LEAST_PIECE_BYTES);
        encode(message, &mut whole);
        Waiting::Cut {
            name,
            question: question_in(message),
            whole_bytes: whole.len() as u32,
            rest: whole.into(),
        }
    }

    /// Never 0.
    fn len_bytes(&self) -> usize {
        match self {
            Waiting::Whole(..) => size_of::<Waiting>(),
            Waiting::Cut { rest, .. } => rest.len(),
        }
    }
}

impl Flow {
    /// Whether the message is a question that still waits here.
    fn has_copy_of(&self, message: &Message) -> bool {
        let Some(request) = question_in(message) else { return false };
        self.waiting
            .iter()
            .any(|it| matches!(it, Waiting::Cut { question, .. } if *question == Some(request)))
    }

    fn close_window(&mut self) {
        self.window_bytes = 0;
        self.least_round_trip = None;
    }

    /// A piece of so many bytes has had its receipt.
    fn adapt_window(&mut self, bytes: usize, round_trip: Duration, target: Duration) {
        let least = self.least_round_trip.map_or(round_trip, |least| least.min(round_trip));
        self.least_round_trip = Some(least);
        self.queueing = round_trip - least;
        // A window that holds nothing back has not been put to the test.
        let most = if self.waiting.is_empty() { 0.0 } else { 1.0 };
        let gain = (1.0 - self.queueing.div_duration_f64(target)).clamp(-0.5, most);
        self.window_bytes = self.window_bytes.saturating_add_signed((bytes as f64 * gain) as isize);
    }

    /// The next message that may leave.
    fn next(&mut self, allowance: usize, last_piece: &mut u64, timers: &Timers, now: Now) -> Option<Message> {
        let Waiting::Cut { name, whole_bytes, rest, .. } = self.waiting.front_mut()? else {
            let waiting = self.waiting.pop_front()?;
            self.waiting_bytes -= waiting.len_bytes();
            let Waiting::Whole(message, _) = waiting else { unreachable!("it is not cut") };
            return Some(message);
        };
        let limit = self.window_bytes + allowance;
        let mut len = (limit / PIECES_PER_WINDOW).clamp(LEAST_PIECE_BYTES, MAX_PIECE_BYTES).min(rest.len());
        if self.unacknowledged_bytes + len > limit {
            if now < self.sent_at + timers.failover {
                return None;
            }
            // The last pieces may be lost, or their receipts.
            len = 0;
        }
        *last_piece += 1;
        let offset = *whole_bytes - rest.len() as u32;
        let piece = Piece {
            number: *last_piece,
            of: *name,
            whole_bytes: *whole_bytes,
            offset,
            bytes: rest.split_to(len),
        };
        if rest.is_empty() {
            self.waiting.pop_front();
        }
        self.waiting_bytes -= len;
        self.unacknowledged.push_back((piece.number, now, len));
        self.unacknowledged_bytes += len;
        self.sent_at = now;
        Some(Message::Piece(piece))
    }
}
