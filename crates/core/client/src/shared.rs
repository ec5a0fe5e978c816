//! What tries can learn of their coordinator without asking it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, RwLock};
use std::time::Duration;

use crossbeam_utils::CachePadded;
use holdfast_wire::activity::Tally;
use holdfast_wire::identity::TimelineId;
use holdfast_wire::ids::{Age, Epoch, HomeId, SlotId, TryId};
use holdfast_wire::levels::InForce;
use holdfast_wire::space::{PageNo, slot_of};
use holdfast_wire::time::{Now, Time};
use holdfast_wire::timers::Timers;
use holdfast_wire::view::{Moved, View};

use crate::attached_history::AttachedHistory;
use crate::cache::Freshness;
use crate::last_resort::LastResort;
use crate::port::{self, Failure, Port, Task, TryNo};
use crate::{Cache, SlowLog, SpaceSize, Totals};

/// The low bits of an age's tie-break hold the epoch, which keeps compute nodes' ages apart.
const AGE_EPOCH_BITS: u32 = 20;

/// The memory that a coordinator has in common with its tries. What changes with every section or stamp is kept apart from the rest.
#[derive(Debug)]
pub struct Shared {
    slot_map: CachePadded<RwLock<Arc<SlotMap>>>,
    /// The slot map's slots again, for looking up without taking the lock's cache line from every other thread.
    slots: Box<[AtomicU32]>,
    /// The live epoch, or 0 between epochs.
    epoch: AtomicU64,
    /// All that it has had.
    epochs: Mutex<BTreeSet<Epoch>>,
    /// By the latest view: the cluster's live epochs in order, and the next to begin.
    members: Mutex<(Vec<Epoch>, Epoch)>,
    level: Mutex<InForce>,
    /// The epochs that the last stamp has not spared. None if it knew of a later view, which may have further fences.
    at_risk: Mutex<Option<Vec<Epoch>>>,
    /// The latest time that this compute node knows. Every stamp asked for from now on exceeds it.
    latest: CachePadded<AtomicU64>,
    tries: CachePadded<AtomicU64>,
    shut_out: AtomicBool,
    finds_closed: AtomicBool,
    full_of_records: AtomicBool,
    /// For each home, whether its leader seems to be up.
    reachable: Box<[AtomicBool]>,
    /// How often a home has been found in a new term.
    elections: AtomicU64,
    root_heard_at: Mutex<Now>,
    /// In nanoseconds.
    /// A moment within the process's last pause.
    asleep_at: Mutex<Now>,
    /// In microseconds: how long this process must wait between two sections that claim. Zero unless it limps.
    claim_interval_us: AtomicU64,
    claimed_at: Mutex<Now>,
    last_resort: Mutex<LastResort>,
    /// That of the slot map's cache, for looking up without the lock.
    timeline: AtomicU32,
    pub(super) history: Arc<AttachedHistory>,
    pub(super) freshness: Freshness,
    pub(super) tally: CachePadded<Tally>,
    /// For `holdfast conflicts`.
    pub contention: CachePadded<crate::Ledger>,
    pub(super) timers: Timers,
    pub(super) slow_log: Option<SlowLog>,
    /// As far as the process has followed its growth.
    pub size: Arc<SpaceSize>,
    /// For the program. The `tally` is for the operator.
    pub totals: Totals,
}

/// The epoch, the map and the cache that a try begins under, and keeps. Its alignment keeps it off the cache line of its count of references.
#[derive(Clone, Debug)]
#[repr(align(128))]
pub(super) struct SlotMap {
    pub epoch: Epoch,
    /// It also says in which timeline the try runs.
    pub cache: Arc<Cache>,
    /// For each witness, the serial of the epoch's next id.
    pub serials: Arc<[AtomicU64]>,
    pub slots: Vec<HomeId>,
    pub map_version: u64,
    moved: BTreeMap<SlotId, Moved>,
    /// No slot has moved at a later time.
    pub moved_until: Time,
}

impl SlotMap {
    fn new(epoch: Epoch, view: &View, cache: Arc<Cache>) -> SlotMap {
        let serials = view.homes.iter().map(|_| AtomicU64::new(0)).collect();
        let moved_until = view.moved.values().map(|moved| moved.since).max().unwrap_or_default();
        SlotMap {
            epoch,
            cache,
            serials,
            slots: view.slots.clone(),
            map_version: view.map_version,
            moved: view.moved.clone(),
            moved_until,
        }
    }

    /// This epoch's slot map for a read-only try: `newest`'s map, less the moves that came after the stamp.
    pub fn as_of(self: &Arc<SlotMap>, stamp: Time, newest: &SlotMap) -> Arc<SlotMap> {
        let is_current = self.map_version == newest.map_version && stamp >= self.moved_until;
        if is_current || !Arc::ptr_eq(&self.cache, &newest.cache) {
            return self.clone();
        }
        let mut slot_map = SlotMap { epoch: self.epoch, serials: self.serials.clone(), ..newest.clone() };
        for (&slot, moved) in newest.moved.iter().filter(|(_, moved)| stamp < moved.since) {
            slot_map.slots[slot as usize] = moved.from;
        }
        Arc::new(slot_map)
    }

    pub fn home_of(&self, page: PageNo) -> HomeId {
        self.slots[slot_of(page, self.slots.len()) as usize]
    }

    pub fn new_id(&self, witness: HomeId) -> TryId {
        TryId { epoch: self.epoch, witness, serial: self.serials[witness as usize].fetch_add(1, Relaxed) }
    }
}

impl Shared {
    pub(super) fn new(
        view: &View,
        cache: Arc<Cache>,
        timers: Timers,
        slow_log: Option<SlowLog>,
        size: Arc<SpaceSize>,
    ) -> Shared {
        Shared {
            timeline: AtomicU32::new(cache.timeline.0),
            history: cache.history.clone(),
            slot_map: RwLock::new(Arc::new(SlotMap::new(0, view, cache))).into(),
            slots: view.slots.iter().copied().map(AtomicU32::new).collect(),
            epoch: AtomicU64::new(0),
            epochs: Mutex::default(),
            members: Mutex::default(),
            level: Mutex::new(view.level),
            at_risk: Mutex::default(),
            latest: CachePadded::default(),
            tries: CachePadded::default(),
            shut_out: AtomicBool::new(false),
            finds_closed: AtomicBool::new(false),
            full_of_records: AtomicBool::new(false),
            reachable: view.homes.iter().map(|_| AtomicBool::new(true)).collect(),
            elections: AtomicU64::new(0),
            root_heard_at: Mutex::new(Now::ZERO),
            asleep_at: Mutex::new(Now::ZERO),
            claim_interval_us: AtomicU64::new(0),
            last_resort: Mutex::default(),
            claimed_at: Mutex::new(Now::ZERO),
            freshness: Freshness::new(view.homes.len()),
            tally: CachePadded::default(),
            contention: CachePadded::default(),
            timers,
            slow_log,
            size,
            totals: Totals::default(),
        }
    }

    /// None before the compute node has joined, and from a fence until it has joined again.
    pub fn epoch(&self) -> Option<Epoch> {
        Some(self.epoch.load(Acquire)).filter(|&epoch| epoch != 0)
    }

    /// Whether the root gives it no epoch because a backup is being restored or, if it is a restore, because its turn is over.
    pub fn is_shut_out(&self) -> bool {
        self.shut_out.load(Relaxed)
    }

    /// The first name of the history that the program has attached to, or 0.
    pub fn origin(&self) -> u64 {
        self.history.origin()
    }

    /// It has no epoch, and asks for none until it may forget some of its [records](crate::Config::most_record_bytes).
    pub fn is_full_of_records(&self) -> bool {
        self.full_of_records.load(Relaxed)
    }

    pub(super) fn set_full_of_records(&self, is_full: bool) {
        self.full_of_records.store(is_full, Relaxed);
    }

    /// Whether the root gives it no epoch because the cluster is closed to writers.
    pub fn finds_closed(&self) -> bool {
        self.finds_closed.load(Relaxed)
    }

    pub(super) fn set_finds_closed(&self, is_closed: bool) {
        self.finds_closed.store(is_closed, Relaxed);
    }

    pub(super) fn set_shut_out(&self, shut_out: bool) {
        self.shut_out.store(shut_out, Relaxed);
    }

    /// If so, ask about the epoch's tries through this coordinator. It tells them from a [copy](holdfast_wire::copies)'s, and lets the
    /// witness forget one that was in doubt.
    pub fn has_had_epoch(&self, epoch: Epoch) -> bool {
        self.epochs().contains(&epoch)
    }

    pub(super) fn own_epochs(&self) -> BTreeSet<Epoch> {
        self.epochs().clone()
    }

    /// The nodes have gone back, and have given the epoch to another.
    pub(super) fn disown(&self, epoch: Epoch) {
        self.epochs().remove(&epoch);
    }

    fn epochs(&self) -> MutexGuard<'_, BTreeSet<Epoch>> {
        self.epochs.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// By the newest slot map that has arrived. A hint only, since the slot may be moving.
    pub fn home_of(&self, page: PageNo) -> HomeId {
        self.slots[slot_of(page, self.slots.len()) as usize].load(Relaxed)
    }

    fn copy_slots(&self, view: &View) {
        self.slots.iter().zip(&view.slots).for_each(|(slot, &home)| slot.store(home, Relaxed));
    }

    pub(super) fn slot_map(&self) -> Arc<SlotMap> {
        self.slot_map.read().unwrap_or_else(PoisonError::into_inner).clone()
    }

    pub(super) fn begin_epoch(&self, epoch: Epoch, view: &View) {
        self.epochs().insert(epoch);
        let cache = self.cache();
        cache.note_epoch(epoch);
        *self.slot_map.write().unwrap_or_else(PoisonError::into_inner) =
            Arc::new(SlotMap::new(epoch, view, cache));
        self.copy_slots(view);
        self.epoch.store(epoch, Release);
    }

    /// The timeline that new tries run in. Those of another can only fail, or end with what they have read.
    #[inline]
    pub fn timeline(&self) -> TimelineId {
        TimelineId(self.timeline.load(Acquire))
    }

    /// That timeline's cache.
    pub fn cache(&self) -> Arc<Cache> {
        self.slot_map().cache.clone()
    }

    /// The epoch's ids go on where they were.
    pub(super) fn enter_timeline(&self, view: &View, cache: Arc<Cache>) {
        self.latest.store(0, Release);
        let mut slot_map = self.slot_map.write().unwrap_or_else(PoisonError::into_inner);
        if let Some(epoch) = self.epoch() {
            cache.note_epoch(epoch);
        }
        self.timeline.store(cache.timeline.0, Release);
        *slot_map = Arc::new(SlotMap {
            serials: slot_map.serials.clone(),
            ..SlotMap::new(slot_map.epoch, view, cache)
        });
        self.copy_slots(view);
    }

    pub(super) fn end_epoch(&self) {
        self.epoch.store(0, Release);
        self.totals.count(|stats| stats.fences = 1);
    }

    /// Whether this epoch, of any compute node, is known to have ended.
    pub fn is_fenced(&self, epoch: Epoch) -> bool {
        let (live, next) = &*self.members.lock().unwrap_or_else(PoisonError::into_inner);
        epoch < *next && live.binary_search(&epoch).is_err()
    }

    /// How many of the cluster's epochs are.
    pub fn fenced_count(&self) -> u64 {
        let (live, next) = &*self.members.lock().unwrap_or_else(PoisonError::into_inner);
        next.saturating_sub(1 + live.len() as u64)
    }

    pub(super) fn level(&self) -> InForce {
        *self.level.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Whether, as of the last stamp, the root had heard so lately from this epoch that its fence was over
    /// [`MAX_ECHO_AGE`](holdfast_wire::message::MAX_ECHO_AGE) away.
    pub fn is_spared(&self, epoch: Epoch) -> bool {
        let at_risk = self.at_risk.lock().unwrap_or_else(PoisonError::into_inner);
        at_risk.as_ref().is_some_and(|epochs| !epochs.contains(&epoch)) && !self.is_fenced(epoch)
    }

    pub(super) fn set_at_risk(&self, epochs: Option<Vec<Epoch>>) {
        *self.at_risk.lock().unwrap_or_else(PoisonError::into_inner) = epochs;
    }

    pub(super) fn follow_map(&self, view: &View) {
        *self.level.lock().unwrap_or_else(PoisonError::into_inner) = view.level;
        *self.members.lock().unwrap_or_else(PoisonError::into_inner) =
            (view.computes.keys().copied().collect(), view.next_epoch);
        let mut slot_map = self.slot_map.write().unwrap_or_else(PoisonError::into_inner);
        if slot_map.map_version != view.map_version {
            *slot_map = Arc::new(SlotMap {
                serials: slot_map.serials.clone(),
                ..SlotMap::new(slot_map.epoch, view, slot_map.cache.clone())
            });
            self.copy_slots(view);
        }
    }

    pub(super) fn latest(&self) -> Time {
        Time(self.latest.load(Acquire))
    }

    pub(super) fn learn_time(&self, time: Time, cache: &Cache) {
        if time > self.latest() {
            self.latest.fetch_max(time.0, Release);
            cache.note_seen(time);
        }
    }

    /// How far a read without a stamp raises its home's clock: past every [fence](holdfast_wire::lease) whose aftermath has reached
    /// this process, through whichever coordinator or try.
    pub(super) fn latest_seen(&self, cache: &Cache) -> Time {
        self.latest().max(cache.latest_stamp_seen())
    }

    pub(super) fn new_try(&self) -> TryNo {
        self.tries.fetch_add(1, Relaxed)
    }

    /// The place in line of a section whose first try has this number.
    pub(super) fn new_age(&self, number: TryNo, epoch: Epoch) -> Age {
        let tie_break = (number << AGE_EPOCH_BITS) | (epoch % (1 << AGE_EPOCH_BITS));
        // Even before any time is known, there must be room for another section to precede this one.
        Age { born: self.latest().max(Time::of_stamp(1)), tie_break }
    }

    pub(super) fn home_count(&self) -> usize {
        self.reachable.len()
    }

    /// Whether the home has a leader that has not fallen silent, as far as this compute node has noticed.
    pub fn is_reachable(&self, home: HomeId) -> bool {
        self.reachable[home as usize].load(Relaxed)
    }

    pub(super) fn elections(&self) -> u64 {
        self.elections.load(Relaxed)
    }

    pub(super) fn count_election(&self) {
        self.elections.fetch_add(1, Relaxed);
    }

    pub(super) fn set_reachable(&self, home: HomeId, reachable: bool) {
        // Most calls change nothing, and a store would take the cache line from every thread.
        if self.is_reachable(home) != reachable {
            self.reachable[home as usize].store(reachable, Relaxed);
        }
    }

    /// When the root's leader last answered a beat.
    pub(super) fn root_heard_at(&self) -> Now {
        *self.root_heard_at.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub(super) fn note_root_heard(&self, now: Now) {
        *self.root_heard_at.lock().unwrap_or_else(PoisonError::into_inner) = now;
    }

    /// Waits for an epoch, for a try that is about to begin. If the process has slept through the time, that is no failure: the
    /// try will fail as fenced, and may be retried.
    pub async fn rejoined(&self, port: &mut impl Port, deadline: Now) -> Result<(), Failure> {
        match port::call(port, deadline, Task::Join).await {
            Err(Failure::Unavailable(_)) if self.has_slept_through(port, deadline) => Ok(()),
            result => result.map(drop),
        }
    }

    /// Whether the process was paused during the call that has this deadline. Its timing out then says nothing of the cluster.
    pub(super) fn has_slept_through(&self, port: &impl Port, deadline: Now) -> bool {
        deadline.saturating_sub(port.timeout())
            < *self.asleep_at.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub(super) fn note_pause(&self, asleep_at: Now) {
        *self.asleep_at.lock().unwrap_or_else(PoisonError::into_inner) = asleep_at;
    }

    pub(super) fn set_claim_interval(&self, interval: Option<Duration>) {
        self.claim_interval_us
            .store(u64::try_from(interval.unwrap_or_default().as_micros()).unwrap_or(u64::MAX), Relaxed);
    }

    /// Whether this process is far later than the others.
    #[inline]
    pub(super) fn limps(&self) -> bool {
        self.claim_interval_us.load(Relaxed) != 0
    }

    /// Whether one more section of a process that limps may take its place in line.
    pub(super) fn take_right_to_claim(&self, now: Now) -> bool {
        let mut claimed_at = self.claimed_at.lock().unwrap_or_else(PoisonError::into_inner);
        let is_due = now >= *claimed_at + Duration::from_micros(self.claim_interval_us.load(Relaxed));
        if is_due {
            *claimed_at = now;
        }
        is_due
    }

    /// The same for a starved one, which `began` then and would keep its claims for `bound`.
    pub(super) fn take_last_resort(&self, began: Now, bound: Duration, now: Now) -> bool {
        self.last_resort.lock().unwrap_or_else(PoisonError::into_inner).take(began, bound, &self.timers, now)
    }

    /// Some home that seems to be up, if any does. Different numbers spread over the homes.
    pub(super) fn any_reachable(&self, number: u64) -> HomeId {
        let homes = self.reachable.len() as u64;
        let mut candidates = (0..homes).map(|step| ((number + step) % homes) as HomeId);
        candidates.find(|&home| self.is_reachable(home)).unwrap_or((number % homes) as HomeId)
    }
}
