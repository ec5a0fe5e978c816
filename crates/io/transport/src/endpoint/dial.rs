//! Reaching a node that we have something to say to.
//!
//! The kernel waits a second before it repeats a lost SYN, then longer. So a dial opens a fresh socket at
//! short intervals instead, keeps the last few open in case the path is just long, and takes the first
//! that connects. It goes on for as long as messages wait, and those that have waited long are dropped.

use std::collections::VecDeque;
use std::collections::hash_map::Entry;
use std::io::ErrorKind;
use std::time::{Duration, Instant};

use holdfast_wire::{NodeId, Peer};

use super::{Endpoint, Event, Key};
use crate::connection::{Failure, Stage};
use crate::socket;

const ATTEMPT_INTERVAL: Duration = Duration::from_millis(100);
const MAX_ATTEMPTS: usize = 6;
/// After a refused or broken attempt. Also spaces out the reports that a node is down.
const RETRY_AFTER: Duration = Duration::from_millis(50);
const RETRY_DENIED_AFTER: Duration = Duration::from_millis(500);
/// Long, since a paused or swamped node answers as soon as it can, and starting over would not help. A machine that
/// was reset meanwhile is found by the socket's probes.
const GREETING_TIMEOUT: Duration = Duration::from_secs(10);
/// While a node does not connect, its outbox is emptied this often.
const GIVE_UP_AFTER: Duration = Duration::from_secs(1);

pub struct Dial {
    /// Sockets that are connecting, oldest first. Empty once one has.
    attempts: VecDeque<Key>,
    /// The socket that connected.
    pub greeting: Option<Key>,
    /// When to make another attempt, or to give up the greeting.
    due: Instant,
    give_up_at: Instant,
}

impl Endpoint {
    /// Starts to dial, unless we already are, or have just failed to.
    pub(super) fn dial(&mut self, node: NodeId) {
        if let Entry::Vacant(entry) = self.dials.entry(node) {
            let now = Instant::now();
            let dial =
                Dial { attempts: VecDeque::new(), greeting: None, due: now, give_up_at: now + GIVE_UP_AFTER };
            entry.insert(dial);
            self.attempt(node, now);
        }
    }

    /// The node's name now leads to another machine. The last may have hung, and would keep a greeting waiting.
    pub(super) fn dial_afresh(&mut self, node: NodeId) {
        if self.dials.contains_key(&node) {
            self.end_dial(node);
            self.dial(node);
        }
    }

    pub(super) fn advance_dials(&mut self, now: Instant) {
        for node in self.dials.keys().copied().collect::<Vec<_>>() {
            let dial = self.dials.get_mut(&node).expect("just listed");
            let route = self.routes.entry(Peer::Node(node)).or_default();
            if now < dial.due {
                let due = dial.due;
                self.wake_dials_at(due);
            } else if let Some(key) = dial.greeting {
                self.fail(key, Failure::Stalled);
            } else if route.link.is_none() && route.outbox.is_empty() {
                self.end_dial(node);
            } else {
                if route.link.is_none() && now >= dial.give_up_at {
                    route.outbox.clear(&mut self.pool);
                    dial.give_up_at = now + GIVE_UP_AFTER;
                }
                self.attempt(node, now);
            }
        }
    }

    fn attempt(&mut self, node: NodeId, now: Instant) {
        self.wake_dials_at(now + ATTEMPT_INTERVAL);
        // With no address yet the dial stays due, and the end of the lookup brings us back.
        let Some(address) = self.resolver.address(node, now) else { return };
        match socket::dial(address).and_then(|stream| self.add_connection(stream, Stage::Connecting(node))) {
            Ok(key) => {
                let dial = self.dial_mut(node);
                dial.due = now + ATTEMPT_INTERVAL;
                dial.attempts.push_back(key);
                if dial.attempts.len() > MAX_ATTEMPTS
                    && let Some(oldest) = dial.attempts.pop_front()
                {
                    self.remove_connection(oldest);
                }
            }
            Err(error) => {
                let is_out_of_files = matches!(error.raw_os_error(), Some(libc::EMFILE | libc::ENFILE));
                self.counters.dials_out_of_files += u64::from(is_out_of_files);
                self.dial_failed(node, None, error.into());
            }
        }
    }

    /// An attempt's socket has news.
    pub(super) fn connected(&mut self, key: Key, node: NodeId) -> Result<(), Failure> {
        let connection = &mut self.connections[key];
        if !connection.begin_handshake(&self.credentials, &mut self.counters)? {
            return Ok(());
        }
        connection.stage = Stage::AwaitingHello(node);
        let dial = self.dial_mut(node);
        dial.greeting = Some(key);
        dial.due = Instant::now() + GREETING_TIMEOUT;
        for loser in std::mem::take(&mut dial.attempts).into_iter().filter(|&other| other != key) {
            self.remove_connection(loser);
        }
        self.check_soon();
        Ok(())
    }

    /// The connection `key`, if there was one, is already gone.
    pub(super) fn dial_failed(&mut self, node: NodeId, key: Option<Key>, failure: Failure) {
        tracing::debug!(node, %failure, "a dial failed");
        let peer = Peer::Node(node);
        let (notice, pause) = match failure {
            Failure::Refused(why) => (Some(Event::Denied(node, why)), RETRY_DENIED_AFTER),
            Failure::Io(error) if error.kind() == ErrorKind::ConnectionRefused => {
                (Some(Event::LinkDown(peer)), RETRY_AFTER)
            }
            _ => (None, RETRY_AFTER),
        };
        let due = Instant::now() + pause;
        if let Some(notice) = notice {
            // A link that we were dialling around is dead too, if nothing of ours listens there.
            self.end_link(peer);
            self.notices.push(notice);
            self.dial_mut(node).give_up_at = due + GIVE_UP_AFTER;
        }
        let dial = self.dial_mut(node);
        dial.attempts.retain(|&other| Some(other) != key);
        dial.greeting = None;
        dial.due = due;
        self.wake_dials_at(due);
    }

    /// Closes whatever the dial still has open.
    pub(super) fn end_dial(&mut self, node: NodeId) {
        if let Some(dial) = self.dials.remove(&node) {
            for key in dial.attempts.into_iter().chain(dial.greeting) {
                self.remove_connection(key);
            }
        }
    }

    pub(super) fn dial_mut(&mut self, node: NodeId) -> &mut Dial {
        self.dials.get_mut(&node).expect("a dialled connection belongs to a dial until it is a link")
    }

    fn wake_dials_at(&mut self, due: Instant) {
        self.dials_due = Some(self.dials_due.map_or(due, |other| other.min(due)));
    }
}
