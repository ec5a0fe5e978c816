//! Joining the cluster, sending heartbeats, and being fenced.
//!
//! A program that stops for good must not hold locks and old versions for ever, and nobody can tell it from one that is
//! only paused. So a compute node works under an *epoch*, which the root gives it when it joins and keeps alive while its
//! *beats* arrive. When they stop the root *fences* the epoch, and nothing more commits under it. A compute node that wakes
//! up to find this fails its open tries and joins again, under a higher epoch.
//!
//! A root that keeps failing over may never get round to the fence. So a compute node that has been out of touch with the root for
//! longer than a fence takes does not count on one: the tries that were open meanwhile are *stale*, and do not commit.
//!
//! This part holds the epoch and knows whom to tell. What a fence means for each other part is in `Coordinator::fence`.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use holdfast_overlay::Uplink;
use holdfast_wire::copies::Voice;
use holdfast_wire::identity::{History, TimelineId};
use holdfast_wire::ids::{Epoch, GroupId, NodeId, Peer};
use holdfast_wire::levels::LEVELS;
use holdfast_wire::message::{BEAT_INTERVAL, Beat, Message, Readers, RootRequest};
use holdfast_wire::time::{Now, Uptime};
use holdfast_wire::timers::CHORE_INTERVAL;
use holdfast_wire::view::View;
use holdfast_wire::view::restores::Purpose;

use super::clock::Clock;
use super::completions::Completions;
use super::router::Router;
use crate::port::{Done, Failure, STAMP_LIFE};
use crate::{Reserved, Shared};

/// After this long without a word from the root's leader, its other replicas are tried too. It goes by the beats, since they must
/// reach the next leader before a fence, whatever the failover time.
const LEADER_SILENCE: Duration = Duration::from_millis(250);
/// A compute node that has never joined, and has had no word from any node for an outage, asks them all. The first nodes
/// of its cluster file may be long gone, however many they are. It gets round them in so many beats.
const BEATS_PER_SEARCH: usize = 32;
/// Unless that takes more than this. A thousand programs may be searching, only because their handshakes are slow.
const MOST_DIALS_PER_BEAT: usize = 2;
/// While a reader's beats go unanswered, it shows its secret with one in so many.
const BEATS_PER_PROOF: u64 = 3;
/// Conflicts are reported to the root once in each chore interval, unless the whole cluster would then send more reports than this.
const REPORTS_PER_INTERVAL: u32 = 100;

pub struct Membership {
    name: String,
    purpose: Purpose,
    /// The silence after which the root fences.
    fence_after: Duration,
    /// If there is one, it equals `last_epoch` and the epoch in [`Shared`].
    epoch: Option<Epoch>,
    /// Only rises, so an epoch that has ended never comes back. It is 0 until the first join.
    last_epoch: Epoch,
    /// Once this is set, there is no further epoch.
    has_left: bool,
    /// The root has answered a beat. A section born before that would be older than everybody's, and jump the line.
    knows_time: bool,
    next_beat: Now,
    next_report: Now,
    /// What tells this process from a [copy](holdfast_wire::copies) of it. It also counts the beats.
    voice: Voice,
    root_leader: Option<NodeId>,
    /// When the root's leader last spoke.
    heard_at: Now,
    heard_any_node_at: Now,
    /// When something last showed that its beats get through.
    in_touch_at: Now,
    /// A try that began before this was open through a silence that is long enough for a fence.
    stale_before: Now,
    /// One that began before this may have been, to judge by the clocks of the root's replicas.
    suspect_before: Now,
    /// The clocks of those who confirmed the last stamp, and when that was asked for. None until the first.
    compared: Option<(Vec<(NodeId, Uptime)>, Now)>,
    /// For each replica of the root that was ever heard.
    clocks: BTreeMap<NodeId, ReadClock>,
    /// It has ended `last_epoch` itself, and the root may not know.
    has_resigned: bool,
    /// How many nodes it has asked in its search.
    searched: usize,
    /// By the cluster file.
    removed: BTreeSet<NodeId>,
    /// By this the root knows a reader whose key has changed. It is drawn when first needed.
    secret: Option<u64>,
    /// The last epoch whose secret the root has.
    proved: Epoch,
    /// When a beat was last answered.
    beaten_at: Now,
    /// The nodes that have not been heard since their links went down.
    shared: Arc<Shared>,
}

/// What has been read of another machine's clock.
struct ReadClock {
    last: Uptime,
    asked_at: Now,
    /// For the first reading since that machine's boot.
    first_asked_at: Now,
}

impl Membership {
    pub fn new(
        name: String,
        purpose: Purpose,
        fence_after: Duration,
        removed: BTreeSet<NodeId>,
        shared: Arc<Shared>,
        now: Now,
    ) -> Membership {
        Membership {
            name,
            purpose,
            fence_after,
            epoch: None,
            last_epoch: 0,
            has_left: false,
            knows_time: false,
            next_beat: now,
            next_report: Now::ZERO,
            voice: Voice::default(),
            root_leader: None,
            heard_at: now,
            heard_any_node_at: now,
            in_touch_at: now,
            stale_before: Now::ZERO,
            suspect_before: Now::ZERO,
            compared: None,
            clocks: BTreeMap::new(),
            has_resigned: false,
            searched: 0,
            removed,
            secret: None,
            proved: 0,
            beaten_at: now,
            shared,
        }
    }

    /// The live epoch. None before the first join, and from a fence until the next.
    #[inline]
    pub fn epoch(&self) -> Option<Epoch> {
        self.epoch
    }

    /// One that has not heard the root for a while may be fenced, or is about to be.
    pub fn epoch_if_root_is_heard(&self, clock: &Clock) -> Option<Epoch> {
        self.epoch.filter(|_| clock.since(self.heard_at) < STAMP_LIFE)
    }

    pub fn has_left(&self) -> bool {
        self.has_left
    }

    pub fn voice(&self) -> &Voice {
        &self.voice
    }

    pub fn next_beat(&self) -> Now {
        self.next_beat
    }

    /// Takes the epoch that the root offers, if that is safe, and returns whether it did. Joins are repeated, so an offer may be old.
    pub fn begin_epoch(&mut self, epoch: Epoch, view: &View, clock: &Clock) -> bool {
        let is_new = epoch > self.last_epoch && !view.is_fenced(epoch);
        let is_taken = is_new
            && self.epoch.is_none()
            && !self.has_left
            && self.shared.history.allows_epoch(view)
            && self.follow_size(view) != Some(Reserved::NotTheSpace);
        if is_taken {
            self.epoch = Some(epoch);
            self.last_epoch = epoch;
            self.has_resigned = false;
            self.shared.begin_epoch(epoch, view);
            self.beat_now(clock);
        }
        is_taken
    }

    /// None if another coordinator has followed a later view.
    fn follow_size(&self, view: &View) -> Option<Reserved> {
        self.shared.size.follow(view).or(self.shared.size.is_in_the_way().then_some(Reserved::NotTheSpace))
    }

    pub fn end_epoch(&mut self, clock: &Clock) {
        self.epoch = None;
        self.shared.end_epoch();
        self.beat_now(clock);
    }

    /// The root has answered, or its leader's node has. Returns whether that ends a silence which makes tries stale.
    /// A restore has the cluster to itself, and would get no second epoch, so only the root may stop it.
    #[inline]
    pub fn note_touch(&mut self, clock: &Clock) -> bool {
        let limit = self.fence_after + clock.timers().outage;
        let silence = clock.since(std::mem::replace(&mut self.in_touch_at, clock.now()));
        let is_long = silence > limit && !self.purpose.is_restore();
        if is_long {
            self.stale_before = self.stale_before.max(clock.now() - limit);
        }
        is_long
    }

    /// Like [`Membership::note_touch`], for a silence through which this process's clock stood still. Any two stamps were confirmed by
    /// some of the same nodes. If all those machines have rebooted or been replaced, nobody can tell how long it was.
    /// Nor can anybody if the stamp [`may_hide_pause`](super::stamper::Answer::may_hide_pause).
    pub fn compare_clocks(
        &mut self,
        readings: Vec<(NodeId, Uptime)>,
        may_hide_pause: bool,
        asked_at: Now,
        clock: &Clock,
    ) -> bool {
        // An ask may overtake the one before it, on another way through the cells. Its readings are then a little earlier.
        let tells = |earlier: Uptime, now: Uptime| {
            let has_overtaken = |back| back <= clock.since(asked_at) + clock.timers().tick;
            now.since(earlier).is_some() || earlier.since(now).is_some_and(has_overtaken)
        };
        let is_untold = self.compared.as_ref().is_some_and(|(earlier, _)| {
            !(readings.iter()).any(|&(node, now)| earlier.iter().any(|it| it.0 == node && tells(it.1, now)))
        });
        let mut is_long = (is_untold || may_hide_pause) && self.make_tries_stale(clock);
        for &(node, reading) in &readings {
            is_long |= self.compare_clock(node, reading, asked_at, clock);
        }
        self.compared = Some((readings, asked_at));
        is_long
    }

    /// One clock that has gained on this process's is enough. It may have jumped, but the others may as well have stood still.
    /// Counting from the earlier ask, no slow message can look like that. Drift can, over many hours, but an allowance for it would hide a pause.
    pub fn compare_clock(&mut self, node: NodeId, reading: Uptime, asked_at: Now, clock: &Clock) -> bool {
        let first = || ReadClock { last: reading, asked_at, first_asked_at: asked_at };
        let read = self.clocks.entry(node).or_insert_with(first);
        if asked_at < read.asked_at {
            return false;
        }
        if reading.boot != read.last.boot {
            *read = first();
        }
        let most = clock.since(read.asked_at) + self.fence_after + clock.timers().outage;
        let has_gained = reading.since(read.last).is_some_and(|time| time > most);
        (read.last, read.asked_at) = (reading, asked_at);
        has_gained && self.make_tries_stale(clock)
    }

    /// Whether this reading would show a pause since the last stamp.
    pub fn can_compare(&self, node: NodeId, reading: Uptime) -> bool {
        self.compared.as_ref().is_none_or(|(_, compared_at)| {
            let read = self.clocks.get(&node);
            read.is_some_and(|it| it.last.boot == reading.boot && it.first_asked_at <= *compared_at)
        })
    }

    /// Returns whether it did: a restore is exempt.
    fn make_tries_stale(&mut self, clock: &Clock) -> bool {
        if !self.purpose.is_restore() {
            self.suspect_before = clock.now();
        }
        !self.purpose.is_restore()
    }

    /// Even an idle program compares clocks now and then. Otherwise a try would be taken for stale
    /// because of their drift, or of a reboot long before it began.
    pub fn is_comparison_due(&self, clock: &Clock) -> bool {
        let interval = self.fence_after + clock.timers().outage;
        self.epoch.is_some() && self.compared.as_ref().is_none_or(|(_, since)| clock.since(*since) > interval)
    }

    /// How a stale try ends. A suspicion may be false, and may arise long after its cause, so it costs no more than a lost race.
    pub fn failure_if_stale(&self, began: Now) -> Option<Failure> {
        if began < self.stale_before {
            return Some(Failure::Fenced);
        }
        (began < self.suspect_before).then_some(Failure::Conflict(None))
    }

    #[inline]
    pub fn is_root_leader(&self, node: NodeId) -> bool {
        self.root_leader == Some(node)
    }

    /// Whether the root's leader has left some beats unanswered.
    pub fn misses_root(&self, clock: &Clock) -> bool {
        clock.since(self.heard_at) > LEADER_SILENCE * 2
    }

    /// Whether it has been silent for longer than a failover takes.
    pub fn has_lost_root(&self, clock: &Clock) -> bool {
        clock.since(self.heard_at) > clock.timers().outage
    }

    /// The root may have lost the secret.
    pub fn prove_again(&mut self) {
        self.proved = 0;
    }

    /// The epoch is about to end here, and the root is to fence it.
    pub fn resign(&mut self) {
        self.has_resigned = true;
    }

    /// Tells the root, so that it need not wait for the beats to stop. Returns whether there is an epoch to end.
    pub fn leave(&mut self, clock: &Clock, router: &mut Router) -> bool {
        self.has_left = true;
        if let Some(epoch) = self.epoch {
            self.report_contention(clock, router);
            self.tell_root(RootRequest::Leave(epoch), clock, router);
        }
        self.epoch.is_some()
    }

    pub fn set_newest_name(&mut self, name: u64, clock: &Clock) {
        if self.voice.name != name {
            self.voice.name = name;
            self.voice.since = self.voice.until + 1;
            self.voice.named_at = self.shared.latest();
            if self.epoch.is_some() {
                self.beat_now(clock);
            }
        }
    }

    /// Also the way to get a fresh view.
    pub fn beat_now(&mut self, clock: &Clock) {
        self.next_beat = clock.now();
    }

    /// Sends a beat or, without an epoch, asks for one. Returns false if there will never be another.
    /// `open_tries` gives the old versions that they need, and their number.
    pub fn beat(
        &mut self,
        open_tries: impl FnOnce() -> (Readers, usize),
        delay: Option<Duration>,
        clock: &Clock,
        router: &mut Router,
    ) -> bool {
        self.next_beat = clock.now() + BEAT_INTERVAL;
        self.voice.until += 1;
        self.voice.reached = self.shared.latest();
        let view_version = router.view().version;
        if self.epoch.is_none() && self.shared.history.is_over() {
            return false;
        }
        match (self.follow_size(router.view()), self.epoch.zip(router.view().size.growth)) {
            // It is fenced for its silence, and so holds nobody up.
            (Some(Reserved::NotTheSpace), _) => return true,
            (Some(reserved), Some((epoch, growth))) => {
                let follows = reserved == Reserved::All;
                self.tell_root(RootRequest::Follows { epoch, since: growth.since, follows }, clock, router);
            }
            _ => {}
        }
        if self.has_resigned && !router.view().is_fenced(self.last_epoch) {
            self.tell_root(RootRequest::Leave(self.last_epoch), clock, router);
        }
        let request = match self.epoch {
            Some(epoch) => {
                let (readers, open_sections) = open_tries();
                RootRequest::Beat(Beat {
                    epoch,
                    voice: self.voice,
                    sent_at_ms: clock.now().as_millis() as u64,
                    view_version,
                    readers,
                    open_sections: open_sections as u32,
                    delay,
                    limps: self.shared.limps(),
                    newest_level: LEVELS.newest,
                    activity: self.shared.tally.take(),
                })
            }
            None if self.shared.is_full_of_records() => return true,
            None if router.view().timeline != TimelineId::NONE
                && router.view().next_epoch <= self.last_epoch =>
            {
                RootRequest::SkipEpochs { through: self.last_epoch, view_version }
            }
            None => self.join(router.view().history.clone(), view_version),
        };
        self.search_for_cluster(&request, clock, router);
        self.tell_root(request, clock, router);
        self.prove(clock, router);
        if self.epoch.is_some() && clock.now() >= self.next_report {
            self.report_contention(clock, router);
        }
        true
    }

    /// A process with a read-only key holds up nobody, and reports nothing.
    fn report_contention(&mut self, clock: &Clock, router: &mut Router) {
        let share = CHORE_INTERVAL * router.view().computes.len() as u32 / REPORTS_PER_INTERVAL;
        self.next_report = clock.now() + share.max(CHORE_INTERVAL);
        if let Some(report) = self.shared.contention.take()
            && Peer::Compute(self.voice.name).is_trusted()
        {
            self.tell_root(RootRequest::Contention(Box::new(report)), clock, router);
        }
    }

    fn join(&self, history: History, view_version: u64) -> RootRequest {
        RootRequest::Join { history, name: self.name.clone(), view_version, purpose: self.purpose }
    }

    /// That is all the answer to a join which names no history.
    pub fn ask_for_whole_view(&self, clock: &Clock, router: &mut Router) {
        self.tell_root(self.join(History::default(), 0), clock, router);
    }

    /// A reader's beats are dropped under any key but the one that the root knows it by.
    fn prove(&mut self, clock: &Clock, router: &mut Router) {
        let is_checked = !Peer::Compute(self.voice.name).is_trusted();
        let is_unheard =
            clock.since(self.beaten_at) > LEADER_SILENCE && self.voice.until.is_multiple_of(BEATS_PER_PROOF);
        if let Some(epoch) = self.epoch.filter(|&epoch| is_checked && (epoch > self.proved || is_unheard)) {
            let secret = *self.secret.get_or_insert(router.outbox.random);
            self.tell_root(RootRequest::Prove { epoch, secret }, clock, router);
        }
    }

    pub fn handle_proved(&mut self, epoch: Epoch) {
        self.proved = self.proved.max(epoch);
    }

    /// The newest nodes first, since they are the likeliest to be left. Those that were removed come last.
    fn search_for_cluster(&mut self, request: &RootRequest, clock: &Clock, router: &mut Router) {
        if self.last_epoch != 0 || clock.since(self.heard_any_node_at) < clock.timers().outage {
            return;
        }
        let count = router.view().nodes.len();
        let mut nodes = Vec::from_iter((0..count as NodeId).rev());
        nodes.sort_by_key(|node| self.removed.contains(node));
        for _ in 0..count.div_ceil(BEATS_PER_SEARCH).min(MOST_DIALS_PER_BEAT) {
            let node = nodes[self.searched % count];
            self.searched += 1;
            router.outbox.send_past_cells(node, Message::ToRoot(request.clone()));
        }
    }

    fn tell_root(&self, request: RootRequest, clock: &Clock, router: &mut Router) {
        if let (Some(uplink), RootRequest::Beat(_)) = (&mut router.outbox.uplink, &request) {
            return uplink.post(None, &Message::ToRoot(request));
        }
        let silence = clock.since(self.heard_at);
        let is_join = matches!(request, RootRequest::Join { .. });
        let gateway = router.outbox.uplink.as_ref().filter(|_| is_join).map(Uplink::gateway);
        // The first view is large, and the gateway has it too.
        if let Some(gateway) = gateway
            && !router.view().history.is_founded()
            && silence < clock.timers().outage
        {
            return router.outbox.send(gateway, Message::ToRoot(request));
        }
        let mut nodes = Vec::from_iter(self.root_leader);
        if nodes.is_empty() || silence > LEADER_SILENCE {
            nodes.extend(router.view().root.hosts());
        }
        // No failover takes so long, so the root may have moved to nodes that the view does not name. A cluster file may be far older.
        if silence > if self.last_epoch == 0 { LEADER_SILENCE } else { clock.timers().outage * 2 } {
            nodes.extend(router.view().any_node(self.voice.until));
        }
        nodes.extend(gateway);
        nodes.sort_unstable();
        nodes.dedup();
        for node in nodes {
            router.outbox.send(node, Message::ToRoot(request.clone()));
        }
    }

    /// The root has answered a beat, and its view has been taken in.
    pub fn handle_beaten(&mut self, view: &View, clock: &mut Clock) {
        self.shared.note_root_heard(clock.now());
        self.beaten_at = clock.now();
        if !std::mem::replace(&mut self.knows_time, true) {
            clock.sweep_now();
        }
        self.shared.set_finds_closed(self.purpose == Purpose::Program && view.closed_at.is_some());
        // Waiting for an epoch is of no use to a program until a restore has ended, nor to a restore once it is refused.
        self.shared.set_shut_out(match self.purpose {
            Purpose::Program | Purpose::Backup => view.restoring.is_some(),
            // Its view may not have the restore yet.
            Purpose::RestoreWorker => false,
            restore => self.epoch.is_none() && !view.admits(restore),
        });
    }

    /// Returns whether to believe a view that comes from some node, and not from the root's leader.
    pub fn handle_hearsay(&mut self, heard: &View, own: &View, clock: &Clock) -> bool {
        let is_first = !own.history.is_founded();
        if is_first && !heard.accounts_for(own.nodes.len()) || !self.shared.history.accepts(heard) {
            return false;
        }
        if is_first {
            self.follow_root(None, clock);
            self.beat_now(clock);
        }
        true
    }

    #[inline]
    pub fn hear_node(&mut self, clock: &Clock) {
        self.heard_any_node_at = clock.now();
    }

    pub fn follow_root(&mut self, leader: Option<NodeId>, clock: &Clock) {
        self.root_leader = leader;
        self.heard_at = clock.now();
    }

    pub fn handle_not_root(&mut self, from: NodeId, hint: Option<NodeId>, view: &View, clock: &Clock) {
        let hint = hint.filter(|&node| node != from && (node as usize) < view.nodes.len());
        let doubted = clock.since(self.heard_at) > LEADER_SILENCE && hint.is_some();
        if doubted || self.root_leader.is_none_or(|leader| leader == from) {
            self.root_leader = hint;
        }
    }

    /// As if the compute node had been fenced and had joined again, unknown to the other parts.
    #[cfg(test)]
    pub fn jump_to_epoch(&mut self, epoch: Epoch) {
        self.epoch = Some(epoch);
    }
}

/// The requests that wait for an epoch, with their deadlines. They also wait for a first stamp, whose clocks the next is compared with.
pub struct Joiners<T>(Vec<(T, Now)>);

impl<T> Joiners<T> {
    pub fn new() -> Joiners<T> {
        Joiners(Vec::new())
    }

    pub fn is_idle(&self) -> bool {
        self.0.is_empty()
    }

    pub fn serve(
        &mut self,
        ticket: T,
        deadline: Now,
        membership: &Membership,
        completions: &mut Completions<T>,
    ) {
        match membership.epoch.filter(|_| membership.knows_time && membership.compared.is_some()) {
            Some(_) => completions.push(ticket, Ok(Done::Nothing)),
            None if membership.shared.history.is_over() => {
                completions.push(ticket, Err(Failure::OtherHistory))
            }
            None => self.0.push((ticket, deadline)),
        }
    }

    pub fn sweep(&mut self, membership: &Membership, clock: &Clock, completions: &mut Completions<T>) {
        for (ticket, deadline) in std::mem::take(&mut self.0) {
            if membership.purpose.is_restore() && membership.shared.is_shut_out() {
                completions.push(ticket, Err(Failure::Fenced));
            } else if clock.has_passed(deadline) {
                completions.push(ticket, Err(Failure::Unavailable(GroupId::Root)));
            } else {
                self.serve(ticket, deadline, membership, completions);
            }
        }
    }
}
