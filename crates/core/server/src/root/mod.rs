//! The root: the map, the compute nodes' epochs, and the stamps. No data passes through it.
//!
//! Its log holds the view's changes and its leaders' ceilings. Who is alive, which readers are open and what
//! the homes have settled is known only to the [`leader`], and is soon told again to the next one.

mod balance;
mod census;
mod contention;
mod downtime;
mod growth;
mod issuer;
mod leader;
mod leases;
mod leavers;
mod levels;
mod marks;
mod members;
mod period;
mod proposals;
mod reach;
mod replays;
mod silences;
mod supervisor;
mod timelines;

use std::collections::BTreeMap;

use bytes::Bytes;
use holdfast_replication::Leadership;
use holdfast_wire::ceiling::Ceiling;
use holdfast_wire::identity::History;
use holdfast_wire::ids::{Epoch, NodeId, Peer};
use holdfast_wire::layout::Layout;
use holdfast_wire::message::{Grant, Malformed, RootReply, RootRequest, decode, encode};
use holdfast_wire::status::NodeStatus;
use holdfast_wire::time::Time;
use holdfast_wire::trial::unmarked;
use holdfast_wire::view::forcing::{FORCED_LEAP, LEAP_OF_A_LOSS};
use holdfast_wire::view::{Change, RecentChanges, View, ViewUpdate};
use serde::{Deserialize, Serialize};

use self::downtime::Absences;
use self::leader::Leader;
use crate::host::Host;

#[derive(Clone, Debug, Serialize, Deserialize)]
enum Command {
    Change(Change),
    Ceiling(u64),
    Silences(silences::Steps),
    /// The operator forced the root on, so it may have lost the end of its log. It takes what the nodes knew, and leaps.
    Forced {
        history: History,
        salvaged: Box<View>,
    },
    /// Only logs of disk format 19 have this. The view goes on in a later version, which everybody gets whole.
    Restated {
        after: u64,
    },
    /// From level 2: a read-only epoch's secret.
    Secret(Epoch, u64),
}

#[derive(Debug, Serialize, Deserialize)]
struct State {
    view: View,
    /// No leader has issued a later stamp, or given a longer lease.
    ceiling: Ceiling,
    silences: silences::Steps,
    /// Those of live epochs. They are stored behind the rest, if there are any.
    #[serde(skip)]
    secrets: BTreeMap<Epoch, u64>,
    #[serde(skip)]
    recent: RecentChanges,
}

impl State {
    fn apply(&mut self, command: &Command) {
        match command {
            Command::Change(change) => {
                let losses = self.view.forcing.losses;
                self.view.apply(change);
                self.recent.note(change);
                if let Change::Fenced(_) = change {
                    self.secrets.retain(|epoch, _| self.view.computes.contains_key(epoch));
                }
                if self.view.forcing.losses > losses {
                    self.ceiling.raise(Time::of_stamp(self.ceiling_count() + LEAP_OF_A_LOSS));
                }
            }
            Command::Ceiling(ceiling) => self.ceiling.raise(Time::of_stamp(*ceiling)),
            Command::Silences(silences) => self.silences.clone_from(silences),
            &Command::Secret(epoch, secret) => {
                if self.view.computes.contains_key(&epoch) {
                    self.secrets.entry(epoch).or_insert(secret);
                }
            }
            Command::Forced { history, salvaged } => {
                self.view.take_in(salvaged);
                self.view.history.clone_from(history);
                // Past the earlier branches too, which this log may know nothing of.
                let leap = |count: u64| count.max(FORCED_LEAP * (history.generation() - 1)) + FORCED_LEAP;
                // Each fence skips stamps, so the leap alone covers only some hours.
                self.ceiling.raise(salvaged.forcing.salvaged_time);
                self.ceiling.raise(Time::of_stamp(leap(self.ceiling_count())));
                self.view.version = leap(self.view.version);
                self.view.map_version = leap(self.view.map_version);
                self.view.next_epoch = leap(self.view.next_epoch);
                self.view.computes.clear();
                self.secrets.clear();
                self.view.begin_census();
                // A node that was away may have noted a step that this branch has given up.
                self.view.set_restoring(self.view.restoring);
                self.recent.clear();
            }
            Command::Restated { after } => {
                self.view.version = self.view.version.max(*after) + 1;
                self.recent.clear();
            }
        }
    }

    /// The answer to a join, if the compute node has a live epoch.
    fn joined(&self, peer: u64, view_version: u64) -> Option<RootReply> {
        let epoch = self.view.epoch_of(peer)?;
        Some(RootReply::joined(epoch, &self.view, self.update_after(view_version)))
    }

    /// How many stamps may be issued.
    fn ceiling_count(&self) -> u64 {
        self.ceiling.time().stamp_count()
    }

    fn update_after(&self, version: u64) -> ViewUpdate {
        self.recent.update_after(&self.view, version)
    }
}

pub(crate) struct Root {
    state: State,
    leader: Option<Leader>,
    /// As of its last term as the leader.
    absences: Absences,
}

impl Root {
    pub fn new(layout: &Layout) -> Root {
        let state = State {
            view: View::initial(layout),
            ceiling: Ceiling::default(),
            silences: silences::Steps::new(),
            secrets: BTreeMap::new(),
            recent: RecentChanges::default(),
        };
        Root { state, leader: None, absences: Absences::default() }
    }

    pub fn apply(&mut self, mut data: &[u8], cx: &mut Host) {
        while !unmarked(data).is_empty() {
            let command: Command;
            (command, data) = decode(data).expect("a logged entry is well formed");
            self.state.apply(&command);
            if let Some(leader) = &mut self.leader {
                leader.applied(&command, &self.state, cx);
            }
        }
    }

    /// The entry with which a forced root begins `history`.
    pub fn forced_entry(history: History, salvaged: Box<View>) -> Bytes {
        let mut entry = Vec::new();
        encode(&Command::Forced { history, salvaged }, &mut entry);
        entry.into()
    }

    pub fn lead(&mut self, cx: &mut Host) {
        let leader = self.leader.insert(Leader::new(&self.state, cx));
        leader.supervisor.downtime.absences = std::mem::take(&mut self.absences);
    }

    pub fn follow(&mut self) {
        if let Some(leader) = self.leader.take() {
            self.absences = leader.supervisor.downtime.absences;
        }
    }

    pub fn is_serving(&self) -> bool {
        self.leader.as_ref().is_some_and(|leader| leader.issuer.is_serving())
    }

    /// As this replica's log has built it.
    pub fn view(&self) -> &View {
        &self.state.view
    }

    /// The version that the view would have at most, once these entries were applied.
    pub fn version_after<'a>(&self, entries: impl Iterator<Item = &'a [u8]>) -> u64 {
        let mut version = self.state.view.version;
        for mut data in entries {
            while !unmarked(data).is_empty() {
                let command: Command;
                (command, data) = decode(data).expect("a logged entry is well formed");
                match command {
                    Command::Change(_) => version += 1,
                    Command::Forced { .. } => return u64::MAX,
                    Command::Restated { after } => version = version.max(after) + 1,
                    Command::Ceiling(_) | Command::Silences(_) | Command::Secret(..) => {}
                }
            }
        }
        version
    }

    /// The ticket of the last order that has taken effect, and of those in these entries.
    pub fn tickets_with<'a>(&self, entries: impl Iterator<Item = &'a [u8]>) -> Vec<u64> {
        let mut tickets = vec![self.state.view.last_ticket];
        for mut data in entries {
            while let Ok((command, rest)) = decode(data) {
                if let Command::Change(Change::Ordered(order)) = command {
                    tickets.extend(order.ticket);
                }
                data = rest;
            }
        }
        tickets.dedup();
        tickets
    }

    /// Whether this replica leads, and the nodes have noted enough for the learner to join these voters.
    pub fn may_promote(&self, learner: NodeId, voters: &[NodeId]) -> bool {
        self.leader
            .as_ref()
            .is_some_and(|leader| leader.supervisor.is_noted_before(learner, voters, &self.state.view))
    }

    /// Whether this replica leads, and does not hear from the node.
    pub fn misses(&self, node: NodeId, cx: &Host) -> bool {
        self.leader.as_ref().is_some_and(|leader| leader.supervisor.is_silent(node, cx))
    }

    pub fn is_wild(&self, time: Time) -> bool {
        time.is_wild_beside(self.state.ceiling.time())
    }

    pub fn grant(
        &mut self,
        epoch: Option<Epoch>,
        above: Time,
        leadership: &Leadership,
        cx: &Host,
    ) -> Option<Grant> {
        let leader = self.leader.as_mut()?;
        let at_risk = leader.members.at_risk(cx.clock.now);
        leader.issuer.grant(epoch, above, at_risk, leadership, &self.state)
    }

    pub fn handle_request(&mut self, from: Peer, request: RootRequest, cx: &mut Host) {
        if let Some(leader) = &mut self.leader {
            leader.handle_request(from, request, &self.state, cx);
        }
    }

    pub fn advance(&mut self, leadership: &Leadership, tick: bool, cx: &mut Host) -> Vec<Bytes> {
        self.leader
            .as_mut()
            .map(|leader| leader.advance(leadership, tick, &self.state, cx))
            .unwrap_or_default()
    }

    pub fn describe(&self, status: &mut NodeStatus) {
        if let Some(leader) = &self.leader {
            status.limping_epochs = leader.members.limping();
            status.epoch_levels = leader.members.levels();
            status.open_sections = leader.members.open_sections();
            status.activity = leader.activity.clone();
        }
    }

    /// None unless it leads.
    pub fn contention(
        &self,
        period: std::time::Duration,
        cx: &Host,
    ) -> Option<holdfast_wire::contention::Recent> {
        self.leader.as_ref().map(|leader| leader.contention.recent(period, cx.clock.now))
    }

    pub fn save(&self) -> Bytes {
        let mut chunk = Vec::new();
        encode(&self.state, &mut chunk);
        if !self.state.secrets.is_empty() {
            encode(&self.state.secrets, &mut chunk);
        }
        chunk.into()
    }

    pub fn load(&mut self, chunk: &[u8]) -> Result<(), Malformed> {
        let (mut state, rest): (State, _) = decode(chunk)?;
        if !rest.is_empty() {
            state.secrets = decode(rest)?.0;
        }
        self.state = state;
        Ok(())
    }
}

#[cfg(test)]
mod golden {
    use holdfast_golden::{check, recode};

    #[test]
    fn golden_bytes_of_the_roots_log_and_state() {
        check("root-command", recode::<super::Command>);
        check("root-state", recode::<super::State>);
    }
}
