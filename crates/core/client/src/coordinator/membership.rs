//! Joining, beating, and being fenced.

use std::time::Duration;

use holdfast_wire::copies::Voice;
use holdfast_wire::ids::{Epoch, GroupId, NodeId, Peer};
use holdfast_wire::message::{BEAT_INTERVAL, Beat, Message, RootReply, RootRequest};
use holdfast_wire::time::Now;
use holdfast_wire::view::ViewUpdate;
use holdfast_wire::view::restores::Purpose;

use super::Coordinator;
use super::stamper::STAMP_LIFE;
use crate::port::{Done, Failure};

/// After this long without a word from the root's leader, its other replicas are tried too.
const LEADER_SILENCE: Duration = Duration::from_millis(250);
/// After this long the root may have moved to nodes that the view does not name. A cluster file may be far older.
const ROOT_SILENCE: Duration = Duration::from_secs(2);
/// A compute node that has never joined, and has had no word from any node for this long, asks them all. The first nodes
/// of its cluster file may be long gone, however many they are.
const CLUSTER_SILENCE: Duration = Duration::from_secs(1);
/// It gets round them in so many beats.
const BEATS_PER_SEARCH: usize = 32;

pub struct Membership<T> {
    pub epoch: Option<Epoch>,
    pub next_beat: Now,
    pub has_left: bool,
    last_epoch: Epoch,
    /// The root has answered a beat. A section born before that would be older than everybody's, and jump the line.
    knows_time: bool,
    root_leader: Option<NodeId>,
    heard_at: Now,
    /// It also counts the beats.
    pub voice: Voice,
    pub heard_any_node_at: Now,
    /// How many nodes it has asked in its search.
    searched: usize,
    /// Tickets that wait for an epoch, with their deadlines.
    joiners: Vec<(T, Now)>,
}

impl<T> Membership<T> {
    pub fn new(now: Now) -> Membership<T> {
        Membership {
            epoch: None,
            next_beat: now,
            has_left: false,
            last_epoch: 0,
            knows_time: false,
            root_leader: None,
            heard_at: now,
            voice: Voice::default(),
            heard_any_node_at: now,
            searched: 0,
            joiners: Vec::new(),
        }
    }

    pub fn is_idle(&self) -> bool {
        self.joiners.is_empty()
    }
}

impl<T> Coordinator<T> {
    /// Ends the epoch for good. Only the messages are still to be drained.
    pub fn leave(&mut self) {
        if let Some(epoch) = self.membership.epoch {
            self.tell_root(RootRequest::Leave(epoch));
            self.fence();
        }
        self.flush_acks();
        self.membership.has_left = true;
    }

    /// The name that a node gave this process's newest connection. Call before the round's requests.
    pub fn set_newest_name(&mut self, name: u64) {
        let voice = &mut self.membership.voice;
        if voice.name != name {
            voice.name = name;
            voice.since = voice.until + 1;
            voice.named_at = self.shared.latest();
            if self.membership.epoch.is_some() {
                self.beat_now();
            }
        }
    }

    pub(super) fn await_epoch(&mut self, ticket: T, deadline: Now) {
        match self.membership.epoch.filter(|_| self.membership.knows_time) {
            Some(_) => self.complete(ticket, Ok(Done::Nothing)),
            None if self.shared.cache.history.is_over() => self.complete(ticket, Err(Failure::OtherHistory)),
            None => self.membership.joiners.push((ticket, deadline)),
        }
    }

    pub(super) fn sweep_joiners(&mut self) {
        for (ticket, deadline) in std::mem::take(&mut self.membership.joiners) {
            if self.config.purpose != Purpose::Program && self.shared.is_shut_out() {
                self.complete(ticket, Err(Failure::Fenced));
            } else if self.has_passed(deadline) {
                self.complete(ticket, Err(Failure::Unavailable(GroupId::Root)));
            } else {
                self.await_epoch(ticket, deadline);
            }
        }
    }

    pub(super) fn beat_if_due(&mut self) {
        if self.now < self.membership.next_beat {
            return;
        }
        self.membership.next_beat = self.now + BEAT_INTERVAL;
        self.membership.voice.until += 1;
        self.membership.voice.reached = self.shared.latest();
        let view_version = self.view.version;
        let request = match self.membership.epoch {
            Some(epoch) => {
                let (readers, open_sections) = (self.readers(), self.tries.len() as u32);
                let activity = self.shared.tally.take();
                RootRequest::Beat(Beat {
                    epoch,
                    voice: self.membership.voice,
                    sent_at_ms: self.now.as_millis() as u64,
                    view_version,
                    readers,
                    open_sections,
                    activity,
                })
            }
            None if self.shared.cache.history.is_over() => return self.probe_sought(),
            None => RootRequest::Join {
                history: self.view.history.clone(),
                name: self.config.name.clone(),
                view_version,
                purpose: self.config.purpose,
            },
        };
        self.search_for_cluster(&request);
        self.tell_root(request);
        self.mark_ended_tries();
        self.probe_sought();
    }

    /// The newest nodes first, since they are the likeliest to be left.
    fn search_for_cluster(&mut self, request: &RootRequest) {
        if self.membership.last_epoch != 0 || self.since(self.membership.heard_any_node_at) < CLUSTER_SILENCE
        {
            return;
        }
        let count = self.view.nodes.len();
        for _ in 0..count.div_ceil(BEATS_PER_SEARCH) {
            let node = count - 1 - self.membership.searched % count;
            self.membership.searched += 1;
            self.direct_messages.push((Peer::Node(node as NodeId), Message::ToRoot(request.clone())));
        }
    }

    fn tell_root(&mut self, request: RootRequest) {
        if let (Some(uplink), RootRequest::Beat(_)) = (&mut self.uplink, &request) {
            return uplink.post(None, &Message::ToRoot(request));
        }
        let silence = self.since(self.membership.heard_at);
        let mut nodes = Vec::from_iter(self.membership.root_leader);
        if nodes.is_empty() || silence > LEADER_SILENCE {
            nodes.extend(self.view.root.hosts());
        }
        if silence > if self.membership.last_epoch == 0 { LEADER_SILENCE } else { ROOT_SILENCE } {
            nodes.extend(self.view.any_node(self.membership.voice.until));
        }
        nodes.sort_unstable();
        nodes.dedup();
        self.messages
            .extend(nodes.into_iter().map(|node| (Peer::Node(node), Message::ToRoot(request.clone()))));
    }

    pub(super) fn handle_root(&mut self, from: NodeId, reply: RootReply) {
        match reply {
            RootReply::Stamp { ask, mandate, grant } => self.handle_stamp(from, ask, mandate, grant),
            RootReply::Joined { epoch, view } => {
                self.follow_root(Some(from));
                self.update_view(&view);
                let is_new = epoch > self.membership.last_epoch && !self.view.is_fenced(epoch);
                if is_new
                    && self.membership.epoch.is_none()
                    && !self.membership.has_left
                    && self.shared.cache.history.allows_epoch(&self.view)
                {
                    (self.membership.epoch, self.membership.last_epoch) = (Some(epoch), epoch);
                    self.uplink.iter_mut().for_each(|uplink| uplink.draw(epoch, &self.view, self.now));
                    self.shared.begin_epoch(epoch, &self.view);
                    self.drawn.begin_epoch(epoch, self.shared.slot_map().serials.clone(), self.awake);
                    self.beat_now();
                    self.sweep_now();
                }
            }
            RootReply::Beaten { latest, view } => {
                self.follow_root(Some(from));
                self.shared.learn_time(latest.time());
                if !std::mem::replace(&mut self.membership.knows_time, true) {
                    self.sweep_now();
                }
                self.update_view(&view);
                self.shared.set_shut_out(self.is_shut_out());
                self.witnesses.root_heard_at = self.awake;
            }
            RootReply::Hearsay(view)
                if !self.view.history.is_founded() && !view.accounts_for(self.view.nodes.len()) => {}
            RootReply::Hearsay(view) if self.shared.cache.history.accepts(&view) => {
                if !self.view.history.is_founded() {
                    self.follow_root(None);
                    self.beat_now();
                }
                self.update_view(&ViewUpdate::Whole(view));
            }
            RootReply::Hearsay(_) => {}
            RootReply::Pulse(_) | RootReply::CellPulse(_) => {}
        }
    }

    /// Whether waiting for an epoch is of no use: for a program until a restore has ended, for a restore once it is refused.
    fn is_shut_out(&self) -> bool {
        match self.config.purpose {
            Purpose::Program => self.view.restoring.is_some(),
            restore => self.membership.epoch.is_none() && !self.view.admits(restore),
        }
    }

    /// One that has not heard the root for a while may be fenced, or is about to be.
    pub(super) fn epoch_if_root_is_heard(&self) -> Option<Epoch> {
        self.membership.epoch.filter(|_| self.since(self.membership.heard_at) < STAMP_LIFE)
    }

    pub(super) fn follow_root(&mut self, leader: Option<NodeId>) {
        (self.membership.root_leader, self.membership.heard_at) = (leader, self.now);
    }

    pub(super) fn handle_not_root(&mut self, from: NodeId, hint: Option<NodeId>) {
        let hint = hint.filter(|&node| node != from && (node as usize) < self.view.nodes.len());
        let doubted = self.since(self.membership.heard_at) > LEADER_SILENCE && hint.is_some();
        if doubted || self.membership.root_leader.is_none_or(|leader| leader == from) {
            self.membership.root_leader = hint;
        }
    }

    pub(super) fn beat_now(&mut self) {
        self.membership.next_beat = self.now;
    }

    fn update_view(&mut self, update: &ViewUpdate) {
        if self.view.update(update) {
            self.shared.cache.history.follow(&self.view);
            self.shared.follow_map(&self.view);
            self.follow_view();
            self.uplink.iter_mut().for_each(|uplink| uplink.follow_view(&self.view, self.now));
            self.sweep_stamp_waiters();
            if self.membership.epoch.is_some_and(|epoch| self.view.is_fenced(epoch)) {
                self.fence();
            }
        }
    }

    /// The epoch is over. The sweep fails its open tries, and settles those that were in mid-commit.
    pub(super) fn fence(&mut self) {
        self.membership.epoch = None;
        self.shared.end_epoch();
        self.end_all_tries();
        self.stamper.reset();
        self.beat_now();
        self.sweep_now();
    }
}
