//! The compute nodes, as the root's leader knows them: who is joining, who is alive, and which snapshots they have open.
//!
//! A failure detector decides when to fence a compute node, and may be wrong: that costs the node its epoch, and no right answer. None of
//! this is replicated but the silences. The next beats tell it to a successor, which meanwhile assumes readers of any age.

use std::collections::BTreeMap;
use std::time::Duration;

use holdfast_overlay::FEW_CHANGES;
use holdfast_peers::lower_median;
use holdfast_planted::{Bug, planted};
use holdfast_wire::copies::{Voice, process_of};
use holdfast_wire::ids::{Epoch, Peer};
use holdfast_wire::levels::Level;
use holdfast_wire::message::{Beat, Message, Readers, RootReply};
use holdfast_wire::time::{Now, Time};
use holdfast_wire::view::restores::Purpose;
use holdfast_wire::view::{Change, ComputeView};

use super::issuer::Issuer;
use super::leavers::Leavers;
use super::proposals::Proposals;
use super::silences::Silences;
use super::{Command, State};
use crate::host::Host;

/// Each batch of fences uses up a lease's worth of stamps. At this pace they last for 17 years, however many programs die.
const BETWEEN_FENCES: Duration = Duration::from_millis(250);
const MAX_NAME_BYTES: usize = 128;

/// With cells, a joiner that lacks many changes of the view gets them from its gateway, and its epoch with them.
pub(super) fn is_left_to_gateway(view_version: u64, state: &State, cx: &Host) -> bool {
    cx.shared.config.layout.cells > 0 && state.view.version.saturating_sub(view_version) > FEW_CHANGES
}

#[derive(Debug, Default)]
struct Member {
    readers: Readers,
    open_sections: u32,
    delay: Option<Duration>,
    limps: bool,
    newest_level: Option<Level>,
    /// Of its last beat.
    voice: Option<Voice>,
    /// This leader has logged its secret.
    has_told_secret: bool,
}

#[derive(Debug)]
pub(super) struct Members {
    /// After each tick, exactly the live epochs.
    members: BTreeMap<Epoch, Member>,
    silences: Silences,
    leavers: Leavers,
    next_fences_at: Now,
    /// The view version of each compute node that waits for an epoch.
    joining: BTreeMap<u64, u64>,
    /// The sum of the members' readers, as of the last tick.
    readers: Readers,
    /// The latest stamp at two moments a failover's time apart, and the second moment.
    recent_stamps: (Time, Time, Now),
    /// The median of their delays, likewise.
    pub usual_delay: Option<Duration>,
}

impl Members {
    pub fn new(state: &State, cx: &Host) -> Members {
        let config = &cx.shared.config;
        Members {
            members: BTreeMap::new(),
            silences: Silences::new(
                &state.silences,
                config.layout.timing.fence(),
                config.fence_notice,
                cx.clock.now,
            ),
            leavers: Leavers::default(),
            next_fences_at: cx.clock.now,
            joining: BTreeMap::new(),
            readers: Readers::default(),
            recent_stamps: Default::default(),
            usual_delay: None,
        }
    }

    /// Asks the log for an epoch, once. The answer goes out in [`Self::note_joined`].
    pub fn admit(&mut self, peer: u64, name: &str, purpose: Purpose, view_version: u64, log: &mut Proposals) {
        if self.joining.insert(peer, view_version).is_none() {
            let name = name.chars().take(MAX_NAME_BYTES).collect();
            log.propose(Change::Joined(ComputeView { peer, name }, purpose));
        }
    }

    pub fn note_joined(&mut self, peer: u64, state: &State, cx: &mut Host) {
        if let Some(version) = self.joining.remove(&peer)
            && !is_left_to_gateway(version, state, cx)
            && let Some(joined) = state.joined(peer, version)
        {
            cx.outbox.send(Peer::Compute(peer), Message::FromRoot(joined));
        }
    }

    /// Only an epoch's own process may end it.
    pub fn handle_leave(&mut self, peer: u64, epoch: Epoch, state: &State, cx: &Host) {
        let who = |name: u64| (process_of(name), Peer::Compute(name).role());
        if state.view.computes.get(&epoch).is_some_and(|compute| who(compute.peer) == who(peer)) {
            self.leavers.add(epoch, cx.clock.now + cx.shared.config.fence_notice);
        }
    }

    /// A reader's key may be changed under it. Nothing but its secret then tells it from another key's holder.
    pub fn handle_proof(
        &mut self,
        peer: u64,
        epoch: Epoch,
        secret: u64,
        log: &mut Proposals,
        state: &State,
    ) -> Option<RootReply> {
        let holder = state.view.computes.get(&epoch)?.peer;
        let are_readers = [holder, peer].iter().all(|&name| !Peer::Compute(name).is_trusted());
        if are_readers {
            match (state.secrets.get(&epoch), process_of(peer) == process_of(holder)) {
                (None, true) => {
                    if !std::mem::replace(&mut self.members.entry(epoch).or_default().has_told_secret, true) {
                        log.push(&Command::Secret(epoch, secret));
                    }
                    return None;
                }
                (Some(&known), false) if known == secret => log.propose(Change::Rekeyed { epoch, peer }),
                _ => {}
            }
        }
        Some(RootReply::Proved(epoch))
    }

    /// Once the cluster is closed, its writers are fenced as if they had left.
    pub fn dismiss_writers(&mut self, state: &State, cx: &Host) {
        for epoch in state.view.closing_epochs() {
            self.leavers.add(epoch, cx.clock.now + cx.shared.config.fence_notice);
        }
    }

    pub fn is_ending(&self, epoch: Epoch) -> bool {
        self.leavers.has(epoch)
    }

    /// The epochs that a stamp cannot spare, since this leader or a later one may fence them within the notice.
    pub fn at_risk(&mut self, now: Now) -> Vec<Epoch> {
        let mut epochs = Vec::from_iter(self.silences.at_risk(now).iter().copied().chain(self.leavers.all()));
        epochs.sort_unstable();
        epochs.dedup();
        epochs
    }

    pub fn note_silences_applied(&mut self) {
        self.silences.note_applied();
    }

    pub fn handle_beat(&mut self, mut beat: Beat, issuer: &mut Issuer, state: &State, cx: &Host) {
        if let Some(compute) = state.view.computes.get(&beat.epoch)
            && !beat.readers.horizon.is_wild_beside(issuer.latest())
        {
            // The beat may be from a past that the nodes have gone back on, and a home's horizon never falls.
            beat.readers.horizon = beat.readers.horizon.min(issuer.latest());
            if !Peer::Compute(compute.peer).is_trusted() {
                // All of this reaches the others in the pulse.
                let Readers { horizon, older } = &mut beat.readers;
                let before_horizon = older.partition_point(|stamp| stamp < horizon);
                older.drain(before_horizon.min(Readers::MAX_OLDER)..before_horizon);
                older.truncate(Readers::MAX_LISTED);
                beat.delay = None;
            }
            issuer.hear(beat.epoch, beat.readers.horizon);
            self.silences.hear(beat.epoch, beat.sent_at_ms, cx.clock.now);
            let member = self.members.entry(beat.epoch).or_default();
            member.open_sections = beat.open_sections;
            member.delay = beat.delay;
            member.limps = beat.limps;
            member.newest_level = Some(beat.newest_level);
            if beat.readers.horizon >= member.readers.horizon {
                member.readers = beat.readers;
            }
            let is_copied = member.voice.is_some_and(|known| known.contradicts(&beat.voice));
            if member.voice.is_none_or(|known| known.until < beat.voice.until) {
                member.voice = Some(beat.voice);
            }
            if is_copied && !self.leavers.has(beat.epoch) && !planted(Bug::CopiesShareEpoch) {
                tracing::warn!(epoch = beat.epoch, "fencing an epoch that copies of one program share");
                self.leavers.add(beat.epoch, cx.clock.now + cx.shared.config.fence_notice);
            }
        }
    }

    pub fn fence_leavers(&mut self, log: &mut Proposals, cx: &Host) {
        for epoch in self.leavers.take_batch(cx.clock.now) {
            log.propose(Change::Fenced(epoch));
        }
    }

    pub fn fence_the_silent(&mut self, issuer: &mut Issuer, log: &mut Proposals, state: &State, cx: &Host) {
        self.members.retain(|epoch, _| state.view.computes.contains_key(epoch));
        self.leavers.retain(|epoch| state.view.computes.contains_key(&epoch));
        let may_fence = cx.clock.now >= self.next_fences_at;
        for (&epoch, compute) in &state.view.computes {
            // One that has not yet been heard may have readers of any age.
            self.members.entry(epoch).or_default();
            if !self.silences.is_due(epoch, cx.clock.now) {
                continue;
            }
            if log.is_pending(&Change::Fenced(epoch)) {
                issuer.doubt(epoch);
            } else if may_fence {
                tracing::warn!(epoch, name = compute.name, "fencing a silent compute node");
                self.next_fences_at = cx.clock.now + BETWEEN_FENCES;
                self.silences.condemn(epoch);
                log.propose(Change::Fenced(epoch));
            }
        }
        if let Some(silences) =
            self.silences.news(|epoch| state.view.computes.contains_key(&epoch), cx.clock.now)
        {
            log.push(&Command::Silences(silences));
        }
    }

    pub fn sum_up_readers(&mut self, latest: Time, cx: &Host) {
        let (_, later, noted_at) = self.recent_stamps;
        if cx.clock.now >= noted_at + cx.timers.failover {
            self.recent_stamps = (later, latest, cx.clock.now);
        }
        let all = || self.members.values().map(|member| &member.readers);
        let horizon = all().map(|readers| readers.horizon).min().unwrap_or(latest);
        // One program that holds the horizon back must not cost the others' readers their pins.
        let lists_later = cx.identity.note.level.written >= Level::FOURTH;
        let below = if lists_later { horizon.max(self.recent_stamps.0) } else { horizon };
        let mut older: Vec<Time> =
            all().flat_map(|readers| &readers.older).copied().filter(|&s| s < below).collect();
        older.sort_unstable();
        older.dedup();
        self.readers = Readers { horizon, older };
    }

    pub fn sum_up_delays(&mut self) {
        self.usual_delay = lower_median(self.members.values().filter_map(|member| member.delay));
    }

    pub fn limping(&self) -> Vec<Epoch> {
        self.members.iter().filter(|(_, member)| member.limps).map(|(&epoch, _)| epoch).collect()
    }

    pub fn levels(&self) -> Vec<(Epoch, Level)> {
        self.members.iter().filter_map(|(&epoch, member)| Some((epoch, member.newest_level?))).collect()
    }

    pub fn readers(&self) -> &Readers {
        &self.readers
    }

    pub fn open_sections(&self) -> Vec<(Epoch, u32)> {
        self.members.iter().map(|(&epoch, member)| (epoch, member.open_sections)).collect()
    }
}
