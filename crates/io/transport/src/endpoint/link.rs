//! Which connection is a pair's link, and when it stops being that.
//!
//! The listener decides. A dial replaces the link, since its maker must have given that one up, unless the
//! dial is older than the link. When two nodes' hellos cross, the dial of the lower number wins. No message
//! is sent before the verdict, so the losing connection takes none with it.
//!
//! A compute node gets a new name with each link, so that a [copy](holdfast_wire::copies) of it gets none of its answers.
//!
//! A link whose other machine stops acknowledging is not left to TCP's back-off: we dial around it, and
//! after a while drop it. A paused or busy process is different, since its kernel still answers; its link
//! stays, and only the bound on its outbox applies.
//!
//! We also dial around a link that is [mute](crate::receipts). That replaces it only if the other process greets us first. One that was
//! merely paused or busy answers on the link as soon as it runs, which ends the dial.

use std::io::ErrorKind;
use std::time::{Duration, Instant};

use holdfast_wire::copies::{connection_name, process_of};
use holdfast_wire::links::LinkSample;
use holdfast_wire::message::{HomeReply, WIRE_VERSION};
use holdfast_wire::{Message, NodeId, Peer, Role, keys};

use super::{Endpoint, Event, Key, hedges, unique_number};
use crate::connection::{Connection, Failure, Hedge, Stage};
use crate::greeting::{Hello, Mark, Verdict};
use crate::receipts::Receipts;
use crate::socket::Delivery;
use crate::{Refusal, frames, socket};

pub(super) const CHECK_INTERVAL: Duration = Duration::from_millis(200);
/// A listener that has been silent for so long sends a receipt. Quiet nodes write more often, and so need none.
pub(super) const RECEIPT_AFTER: Duration = Duration::from_millis(250);
/// Replacing a link loses what is in flight, so a run of lost packets must not be enough.
const REDIAL_AFTER: Duration = Duration::from_millis(800);
const DROP_AFTER: Duration = Duration::from_secs(2);

impl Endpoint {
    pub(super) fn handle_greeting(&mut self, key: Key, body: &[u8]) -> Result<(), Failure> {
        match self.connections[key].stage {
            // Any other version is refused as a hello.
            Stage::AwaitingHello(_) | Stage::Hedge(_, Hedge::AwaitingHello)
                if frames::decode::<u32>(body).is_ok_and(|version| version == WIRE_VERSION) => {}
            Stage::AwaitingHello(node) => {
                let hello = self.hello.read_other(body)?;
                match hello.from {
                    Peer::Node(other) if other == node => {}
                    Peer::Node(other) => return Err(Refusal::OtherNode(other).into()),
                    Peer::Compute(_) => return Err(Refusal::OtherCluster.into()),
                }
                self.check_key(key, hello.from)?;
                self.compare_histories(key, &hello)?;
                if self.is_replaced(&hello) {
                    return Err(Refusal::Replaced.into());
                }
                if self.has_gone_back(&hello) {
                    return Err(Refusal::WentBack.into());
                }
                if let Some(link) = self.routes.get(&hello.from).and_then(|route| route.link)
                    && !self.connections[link].is_outdated
                {
                    let Delivery { all_acked, bytes_per_s, .. } =
                        socket::delivery(&self.connections[link].stream);
                    tracing::warn!(node, all_acked, bytes_per_s, "replacing a link that stands still");
                }
                self.hello.mark.dials += 1;
                self.connections[key].name = self.hello.mark;
                let hello = Hello { from: self.name_at(node), ..self.hello.clone() };
                self.connections[key].say(&hello);
                self.connections[key].stage = Stage::AwaitingVerdict(node);
            }
            Stage::AwaitingVerdict(node) => {
                let mark = match frames::decode(body)? {
                    Verdict::Welcome(mark) => mark,
                    Verdict::Crossed => return Err(Failure::Redundant),
                    Verdict::Replaced => {
                        self.notices.push(Event::Replaced);
                        return Err(Failure::Redundant);
                    }
                    Verdict::Named(name) => {
                        self.names.insert(node, name);
                        self.newest_name = name;
                        Mark::default()
                    }
                    Verdict::Full => return Err(Refusal::Full.into()),
                    Verdict::Barred(bar) => return Err(self.explain_verdict(key, bar)),
                };
                self.dial_succeeded(node);
                self.begin_link(key, Peer::Node(node), mark, Receipts::default());
            }
            Stage::Stranger => {
                let mut hello = self.hello.read_other(body)?;
                self.check_key(key, hello.from)?;
                // So it can neither end nor join the link of another role, or of another read-only key.
                if let Peer::Compute(name) = &mut hello.from {
                    *name = self.connections[key].proved_key().mark(*name);
                }
                if let Some(name) = hello.hedge_for {
                    return self.accept_hedge(key, hello.from, name);
                }
                self.make_place_for_reader(key, &hello);
                if !self.has_room_for_link(&hello) {
                    self.connections[key].say(&Verdict::Full);
                    return Err(Refusal::Full.into());
                }
                self.compare_histories(key, &hello)?;
                if self.is_replaced(&hello) {
                    self.connections[key].say(&Verdict::Replaced);
                    return Err(Refusal::Replaced.into());
                }
                if !self.welcomes(hello.from, hello.mark) {
                    self.connections[key].say(&Verdict::Crossed);
                    return Err(Failure::Redundant);
                }
                let (peer, verdict) = self.welcome(hello.from, self.connections[key].proved_key());
                self.connections[key].say(&verdict);
                self.connections[key].name = hello.mark;
                self.forget_stranger(key);
                self.begin_link(key, peer, hello.mark, Receipts::of_listener(Instant::now()));
            }
            Stage::Hedge(peer, _) => self.greet_as_hedge(key, peer, body)?,
            Stage::Connecting(_) | Stage::Link(..) => unreachable!("not greeting"),
        }
        Ok(())
    }

    /// A compute node's word for who it is may be a copy's, so it only says which link the new one replaces.
    fn welcome(&mut self, claimed: Peer, proved: keys::Key) -> (Peer, Verdict) {
        let Peer::Compute(old_name) = claimed else { return (claimed, Verdict::Welcome(self.hello.mark)) };
        self.end_link(claimed);
        let name = proved.mark(connection_name(old_name, unique_number()));
        if proved.role.as_client() != Role::ReadOnly {
            self.newest_links.insert(process_of(name), name);
        }
        (Peer::Compute(name), Verdict::Named(name))
    }

    /// What the node calls this process.
    pub fn name_at(&self, node: NodeId) -> Peer {
        self.names.get(&node).map_or(self.me(), |&name| Peer::Compute(name))
    }

    /// The last name that a node gave this process, or 0. No copy of the process can have been given it since they parted.
    pub fn newest_name(&self) -> u64 {
        self.newest_name
    }

    /// A follower reports to the name that the coordinator has at the leader. That may reach a copy, or a stranger, which
    /// is harmless: the report says which try it is about.
    pub(super) fn addressee(&self, to: Peer, message: &Message) -> Peer {
        match (to, message) {
            (Peer::Compute(name), Message::FromHome(_, HomeReply::Held { .. }, _))
                if !self.routes.contains_key(&to) =>
            {
                self.newest_links.get(&process_of(name)).map_or(to, |&name| Peer::Compute(name))
            }
            _ => to,
        }
    }

    fn welcomes(&self, peer: Peer, mark: Mark) -> bool {
        let link = self.routes.get(&peer).and_then(|route| route.link);
        let void = link.is_some_and(|key| {
            matches!(self.connections[key].stage,
                Stage::Link(_, since) if since.incarnation == mark.incarnation && mark.dials <= since.dials)
        });
        let ours_wins = self.me() < peer && self.awaits_verdict(peer);
        peer != self.me() && !void && !ours_wins
    }

    fn awaits_verdict(&self, peer: Peer) -> bool {
        let Peer::Node(node) = peer else { return false };
        let greeting = self.dials.get(&node).and_then(|dial| dial.greeting);
        greeting.is_some_and(|key| self.connections[key].stage == Stage::AwaitingVerdict(node))
    }

    fn begin_link(&mut self, key: Key, peer: Peer, mark: Mark, receipts: Receipts) {
        tracing::debug!(?peer, "linked");
        if let Peer::Node(node) = peer {
            self.end_dial(node);
        }
        if self.is_linked(peer) {
            self.end_link(peer);
        }
        self.connections[key].stage = Stage::Link(peer, mark);
        socket::probe_seldom(&self.connections[key].stream);
        self.counters.links_made += 1;
        let route = self.routes.entry(peer).or_default();
        route.link = Some(key);
        route.receipts = receipts;
        self.note_keys_accepted(peer);
        self.flush_soon(peer);
    }

    /// Closes the link, if there is one, and drops what waits: it may begin in the middle of a frame.
    pub(super) fn end_link(&mut self, peer: Peer) {
        let Some(mut route) = self.routes.remove(&peer) else { return };
        route.outbox.clear(&mut self.pool);
        if let Peer::Compute(name) = peer
            && self.newest_links.get(&process_of(name)) == Some(&name)
        {
            self.newest_links.remove(&process_of(name));
        }
        for key in route.link.into_iter().chain(route.hedges) {
            socket::discard_on_close(&self.remove_connection(key).stream);
        }
    }

    pub(super) fn fail(&mut self, key: Key, failure: Failure) {
        match self.connections[key].stage {
            Stage::Stranger => {
                tracing::debug!(%failure, "refused a stranger");
                self.counters.strangers_refused += 1;
                self.forget_stranger(key);
                self.remove_connection(key);
            }
            Stage::Connecting(node) | Stage::AwaitingHello(node) | Stage::AwaitingVerdict(node) => {
                socket::discard_on_close(&self.remove_connection(key).stream);
                self.attempt_failed(node, key, failure);
            }
            Stage::Hedge(peer, _) => self.close_hedge(peer, key),
            Stage::Link(peer, _) => {
                let is_expected = self.expects_close(peer);
                self.end_link(peer);
                let closed = match &failure {
                    Failure::Closed => true,
                    Failure::Io(error) => {
                        matches!(error.kind(), ErrorKind::ConnectionReset | ErrorKind::BrokenPipe)
                    }
                    _ => false,
                };
                if !closed {
                    tracing::warn!(?peer, %failure, "dropped a link");
                } else if !is_expected && !self.awaits_verdict(peer) {
                    // Otherwise the peer closed it for want of use, or in favour of our new dial.
                    self.notices.push(Event::LinkDown(peer));
                }
            }
        }
    }

    /// What the kernel has sent to each linked node since the last call.
    pub fn sample_links(&mut self) -> impl Iterator<Item = LinkSample> {
        self.connections.iter_mut().filter_map(|(_, connection)| {
            let Stage::Link(Peer::Node(node), _) = connection.stage else { return None };
            if !connection.in_flight && connection.offsets.sampled == connection.offsets.written {
                return None;
            }
            connection.offsets.sampled = connection.offsets.written;
            let (sent, sent_again) = connection.take_segments();
            Some(LinkSample { node, sent, sent_again })
        })
    }

    pub(super) fn check_soon(&mut self) {
        self.check_due.get_or_insert_with(|| Instant::now() + CHECK_INTERVAL);
    }

    /// A connection that was at this stage has [made headway](Connection::makes_headway).
    pub(super) fn note_reading(&mut self, stage: Stage) {
        let (Stage::Link(peer, _) | Stage::Hedge(peer, Hedge::Dialled | Hedge::Accepted)) = stage else {
            return;
        };
        let route = self.routes.get_mut(&peer).expect("it has a link");
        route.receipts.note_reading();
        if route.receipts.is_open() {
            self.flush_soon(peer);
        } else if !self.connections[route.link.expect("it has a link")].is_unanswered() {
            self.stop_dialling_around(peer);
        }
    }

    /// The link has recovered, but the other end may have switched already.
    fn stop_dialling_around(&mut self, peer: Peer) {
        if let Peer::Node(node) = peer
            && !self.awaits_verdict(peer)
            && !self.routes[&peer].link.is_some_and(|link| self.connections[link].is_outdated)
        {
            self.end_dial(node);
        }
    }

    fn needs_checking(&self, connection: &Connection) -> bool {
        connection.in_flight
            || self.needs_tending(connection)
            || matches!(connection.stage, Stage::Link(peer, _) if self.routes[&peer].receipts.is_open())
    }

    /// Looks at every connection that has something in flight, a receipt outstanding, or hedges to think of.
    pub(super) fn check_links(&mut self, now: Instant) {
        self.excerpt_bytes_left = hedges::EXCERPT_BYTES_PER_CHECK;
        let busy = self.connections.iter().filter(|(_, connection)| self.needs_checking(connection));
        for key in busy.map(|(key, _)| key).collect::<Vec<_>>() {
            let Some(connection) = self.connections.get_mut(key) else { continue };
            let silence = connection.check(now);
            match connection.stage {
                Stage::Link(..) if silence >= DROP_AFTER => self.fail(key, Failure::Stalled),
                Stage::Link(peer, _) => self.check_link(peer, silence, now),
                _ if silence >= REDIAL_AFTER => self.fail(key, Failure::Stalled),
                _ => {}
            }
            self.check_soon();
        }
    }

    fn check_link(&mut self, peer: Peer, silence: Duration, now: Instant) {
        self.tend_hedges(peer, now);
        let receipts = &self.routes[&peer].receipts;
        let is_stalled = silence.max(receipts.mute_for(now)) >= REDIAL_AFTER;
        if receipts.is_due(RECEIPT_AFTER, now) {
            self.flush_soon(peer);
        }
        match peer {
            Peer::Node(node) if is_stalled => self.dial(node),
            _ => self.stop_dialling_around(peer),
        }
    }
}
