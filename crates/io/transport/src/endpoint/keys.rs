//! Which keys an endpoint accepts, and changing its own while it runs.
//!
//! A node tells its [`Revocations`] to each peer when their link begins, and to all when they change. A link whose key they bar is
//! closed. A node that has just started may have missed some, so it ignores the keys that were granted to programs until it has heard from
//! the root.
//!
//! A process whose file has a new key dials around each of its links, as it would around one that stands still, so that no
//! peer takes it for dead.

use std::collections::{BTreeMap, BTreeSet};

use holdfast_wire::keys::{self, Bar, Cutoffs, KeyId, KeyMessage, KeyReport, Revocations, Withdrawals};
use holdfast_wire::{Message, NodeId, Peer, Role};

use super::witnesses::Testimony;
use super::{Endpoint, Event, Key};
use crate::Refusal;
use crate::connection::{Connection, Failure, Stage};
use crate::greeting::Verdict;
use crate::key_source::KeySource;

pub struct Keyring {
    source: KeySource,
    withdrawn: Withdrawals,
    /// They have changed since a node's disk last had them.
    is_unsaved: bool,
    saved: BTreeSet<KeyId>,
    /// What has arrived in this poll. No connection may be closed while one is being read.
    inbox: Vec<(Peer, KeyMessage)>,
    /// The links are to be renewed, and the programs asked to reload, once the file has been read.
    owes_renewal: bool,
    /// Why a node last refused our key, unless one has accepted it since.
    own_bar: Option<Bar>,
    /// As in the last [`Event::Barred`].
    reported_bar: Option<Bar>,
    /// This is a node that has not heard from the root since its start.
    is_starting: bool,
    /// What each node has told a program that is still looking for [`Witnesses`](super::Witnesses).
    pub(super) testimony: Option<BTreeMap<NodeId, Testimony>>,
}

impl Keyring {
    pub fn new(source: KeySource) -> Keyring {
        Keyring {
            source,
            withdrawn: Withdrawals::default(),
            is_unsaved: false,
            saved: BTreeSet::new(),
            inbox: Vec::new(),
            owes_renewal: false,
            own_bar: None,
            reported_bar: None,
            is_starting: false,
            testimony: None,
        }
    }

    /// Nodes must get through, or no cluster could start. So must the operator, who has to see why one does not.
    #[inline]
    pub fn ignores(&self, connection: &Connection) -> bool {
        self.is_starting && is_granted_to_program(connection.proved_key())
    }

    /// Keeps a message for the end of the poll. One from a program is dropped.
    #[cold]
    pub fn receive(&mut self, from: Peer, message: KeyMessage) {
        if matches!(from.role(), Role::Node(_) | Role::Operator) {
            self.inbox.push((from, message));
        }
    }
}

fn is_granted_to_program(key: keys::Key) -> bool {
    key.is_granted() && matches!(key.role, Role::Program | Role::ReadOnly)
}

impl Endpoint {
    /// For a node: whether it has yet to hear from the root. The link that brings the root's word begins with the revocations.
    pub fn set_starting(&mut self, is_starting: bool) {
        self.keyring.is_starting = is_starting;
    }

    /// Whether the node may be silent only because it was [starting](Endpoint::set_starting) when we linked to it.
    pub fn may_be_ignored_by(&self, node: NodeId) -> bool {
        let link = self.routes.get(&Peer::Node(node)).and_then(|route| route.link);
        is_granted_to_program(self.credentials.key)
            && link.is_some_and(|link| self.connections[link].was_starting)
    }

    /// Forgets what else it has been told.
    pub(super) fn replace_withdrawals(&mut self, withdrawn: Withdrawals) {
        self.keyring.withdrawn = withdrawn;
        self.enforce_withdrawals();
    }

    /// For a node: what it must write to its disk, if that has changed.
    #[inline]
    pub fn unsaved_revocations(&self) -> Option<&Withdrawals> {
        self.keyring.is_unsaved.then_some(&self.keyring.withdrawn)
    }

    /// The disk holds what [`Endpoint::unsaved_revocations`] has just returned.
    pub fn note_revocations_saved(&mut self) {
        self.keyring.is_unsaved = false;
        self.keyring.saved.clone_from(&self.keyring.withdrawn.revocations.ids);
    }

    /// Refuses these keys too from now on, and closes their connections. A node tells its peers.
    pub fn revoke(&mut self, more: &Revocations) {
        if self.keyring.withdrawn.revocations.merge(more) {
            self.enforce_withdrawals();
        }
    }

    /// The same for the keys that these nodes were granted before these times.
    pub fn cut_off(&mut self, cutoffs: &Cutoffs) {
        if self.keyring.withdrawn.raise(cutoffs) {
            self.enforce_withdrawals();
        }
    }

    fn bar_of(&self, connection: &Connection) -> Option<Bar> {
        self.keyring.withdrawn.bar(&connection.peer_key?, connection.granted_at)
    }

    /// None unless the peer is linked, and has a granted key.
    pub(super) fn granted_key_of(&self, peer: Peer) -> Option<KeyId> {
        let key = self.connections[self.routes.get(&peer)?.link?].proved_key();
        key.is_granted().then_some(key.id)
    }

    fn enforce_withdrawals(&mut self) {
        self.keyring.is_unsaved = true;
        for key in Vec::from_iter(self.connections.iter().map(|(key, _)| key)) {
            // A hedge may have gone with its link.
            let Some(connection) = self.connections.get(key) else { continue };
            let Some(bar) = self.bar_of(connection) else {
                continue;
            };
            match connection.stage {
                // It is told why, once it has said hello.
                Stage::Stranger => continue,
                Stage::Link(peer, _) => self.notices.push(Event::LinkDown(peer)),
                _ => {}
            }
            self.fail(key, self.refusal_of_listener(key, bar).into());
        }
        for peer in self.linked_peers() {
            self.tell_revocations(peer);
        }
    }

    /// Whether the other end of a connection may go on as `claimed`. A dialler that is barred is told so.
    pub(super) fn check_key(&mut self, key: Key, claimed: Peer) -> Result<(), Failure> {
        let proved = self.connections[key].proved_key();
        if matches!(claimed, Peer::Node(_)) && claimed.role() != proved.role {
            return Err(Refusal::OtherRole(proved.role).into());
        }
        let Some(bar) = self.bar_of(&self.connections[key]) else { return Ok(()) };
        if self.connections[key].stage == Stage::Stranger {
            self.connections[key].say(&Verdict::Barred(bar));
        }
        Err(self.refusal_of_listener(key, bar).into())
    }

    /// If the newest authority that two processes share is retired, the one that has no newer is at fault.
    fn has_newer_authority(&self, key: Key) -> bool {
        self.connections[key].proved_key().authority != self.credentials.key.authority
    }

    fn refusal_of_listener(&self, key: Key, bar: Bar) -> Refusal {
        match bar {
            Bar::Retired if !self.has_newer_authority(key) => Refusal::OurKey(bar),
            _ => Refusal::ItsKey(bar),
        }
    }

    /// What it means that the listener has answered [`Verdict::Barred`].
    pub(super) fn explain_verdict(&mut self, key: Key, bar: Bar) -> Failure {
        if !self.connections[key].is_outdated
            && matches!(bar, Bar::Removed(_))
            && let Some(next) = self.keyring.source.next_role(&self.credentials)
        {
            self.credentials = next;
            self.connections.iter_mut().for_each(|(_, connection)| connection.is_outdated = true);
        }
        match bar {
            _ if self.connections[key].is_outdated => Failure::Redundant,
            Bar::Retired if self.has_newer_authority(key) => Refusal::ItsKey(bar).into(),
            _ => Refusal::OurKey(bar).into(),
        }
    }

    /// A dial was refused. The file may have been given a better key.
    pub(super) fn note_refusal(&mut self, why: Refusal) {
        if let Refusal::OurKey(bar) = why {
            self.keyring.own_bar = Some(bar);
        }
        if let Refusal::OurKey(_) | Refusal::OtherCluster = why {
            self.keyring.source.read_again();
        }
    }

    /// A link has begun, so our key is good.
    pub(super) fn note_keys_accepted(&mut self, peer: Peer) {
        self.keyring.own_bar = None;
        if let (Some(testimony), Peer::Node(node)) = (&mut self.keyring.testimony, peer) {
            let link = self.routes[&peer].link.expect("it has just begun");
            let earlier = testimony.remove(&node);
            testimony.insert(node, Testimony::of(&self.connections[link], earlier));
        }
        self.tell_revocations(peer);
    }

    fn tell_revocations(&mut self, peer: Peer) {
        if self.door.is_none() {
            return;
        }
        let Withdrawals { mut revocations, cutoffs } = self.keyring.withdrawn.clone();
        // They come first, since the revocations may end a removal.
        if !cutoffs.is_empty() {
            self.tell(peer, KeyMessage::Cutoffs(cutoffs));
        }
        if revocations != Revocations::default() {
            // A removed node may be all that a program knows, and must first show it the way. The others then tell it the rest.
            if let (Peer::Node(me), Peer::Compute(_)) = (self.hello.from, peer)
                && revocations.removed.remove(&me)
            {
                revocations.removed_as_of = revocations.removed_as_of.saturating_sub(1);
                revocations.ids.remove(&self.credentials.key.id);
            }
            self.tell(peer, KeyMessage::Revoked(revocations));
        }
    }

    fn tell(&mut self, peer: Peer, message: KeyMessage) {
        self.send(peer, &Message::Keys(Box::new(message)));
    }

    fn links(&self) -> impl Iterator<Item = (Peer, &Connection)> {
        self.routes.iter().filter_map(|(&peer, route)| Some((peer, &self.connections[route.link?])))
    }

    fn is_removed(&self, peer: Peer) -> bool {
        matches!(peer, Peer::Node(node) if self.keyring.withdrawn.revocations.removed.contains(&node))
    }

    fn linked_peers(&self) -> Vec<Peer> {
        self.links().map(|(peer, _)| peer).collect()
    }

    /// Ends a poll.
    #[inline]
    pub(super) fn tend_keys(&mut self) {
        let Keyring { inbox, source, own_bar, reported_bar, .. } = &self.keyring;
        if !inbox.is_empty() || source.is_reading() || own_bar != reported_bar {
            self.handle_key_messages();
            self.follow_file();
        }
    }

    #[cold]
    fn handle_key_messages(&mut self) {
        for (from, message) in std::mem::take(&mut self.keyring.inbox) {
            if let (Some(testimony), Peer::Node(node)) = (&mut self.keyring.testimony, from)
                && let Some(its) = testimony.get_mut(&node)
            {
                its.add(&message);
            }
            match message {
                KeyMessage::Revoked(more) => self.revoke(&more),
                KeyMessage::Cutoffs(cutoffs) => self.cut_off(&cutoffs),
                KeyMessage::Reload { renews } => {
                    if let Some(link) = self.routes.get(&from).and_then(|route| route.link) {
                        self.connections[link].is_outdated |= renews;
                    }
                    self.keyring.owes_renewal = true;
                    self.keyring.source.read_again();
                }
                KeyMessage::Ask => self.tell(from, KeyMessage::Report(self.report_keys(from))),
                report @ KeyMessage::Report(_) => {
                    self.notices.push(Event::Message(from, Message::Keys(Box::new(report))));
                }
            }
        }
    }

    fn report_keys(&self, asker: Peer) -> KeyReport {
        let mut linked: BTreeMap<keys::Key, u32> = BTreeMap::new();
        for (_, link) in self.links().filter(|&(peer, _)| peer != asker) {
            *linked.entry(link.proved_key()).or_default() += 1;
        }
        KeyReport { own: self.credentials.key, linked, saved: self.keyring.saved.clone() }
    }

    #[cold]
    fn follow_file(&mut self) {
        if let Some(new) = self.keyring.source.collect().filter(|new| new.grant != self.credentials.grant) {
            tracing::info!(key = %new.key.id, "taking the new key in the cluster file");
            self.credentials = new;
            self.connections.iter_mut().for_each(|(_, connection)| connection.is_outdated = true);
            (self.keyring.own_bar, self.keyring.owes_renewal) = (None, true);
        }
        if self.keyring.source.is_reading() {
            return;
        }
        if self.keyring.reported_bar != self.keyring.own_bar {
            self.keyring.reported_bar = self.keyring.own_bar;
            self.notices.push(Event::Barred(self.keyring.own_bar));
        }
        if !std::mem::take(&mut self.keyring.owes_renewal) {
            return;
        }
        for (peer, renews) in Vec::from_iter(self.links().map(|(peer, link)| (peer, link.is_outdated))) {
            match peer {
                Peer::Compute(_) => self.tell(peer, KeyMessage::Reload { renews }),
                // The operator's command leaves those out.
                Peer::Node(_) if self.is_removed(peer) && !self.is_removed(self.me()) => {
                    self.tell(peer, KeyMessage::Reload { renews })
                }
                Peer::Node(node) if renews => self.dial(node),
                Peer::Node(_) => {}
            }
        }
    }
}
