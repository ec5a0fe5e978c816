//! What a node's homes and root share, beyond what any replica needs.

use std::collections::VecDeque;
use std::num::NonZeroU64;
use std::time::Duration;

use holdfast_overlay::rounds::Rounds;
use holdfast_pages::{Graveyard, Pager};
use holdfast_replication::host::{Clock, Settings};
use holdfast_wire::View;
use holdfast_wire::lease::Lease;
use holdfast_wire::levels::Level;
use holdfast_wire::time::{Now, Reading, Time};
use holdfast_wire::timers::Timers;
use holdfast_wire::view::forcing::LEAP_OF_A_LOSS;

use crate::config::Config;

/// Constant fences skip half as many.
const MAX_STAMPS_PER_S: u64 = 1 << 20;

pub(crate) type Host = holdfast_replication::host::Host<Shared>;

pub(crate) struct Shared {
    pub config: Config,
    /// The node runs on a throwaway copy. Only then may it be forced on, and then it takes no write.
    pub is_salvage: bool,
    /// The level at which this node would found the cluster.
    pub founding_level: Level,
    pub lease: HeldLease,
    pub version_budgets: VersionBudgets,
    /// Each leader's share of the memory for its feed.
    pub feed_bytes: usize,
    pub stamp_ages: StampAges,
    pub graveyard: Graveyard,
    pub pager: Pager,
    pub rounds: Rounds,
    /// For a backup that is not gaining on programs: the bytes that they may change in a home each second, and until when.
    pub write_limit: Option<(NonZeroU64, Now)>,
}

pub(crate) fn new_host(config: Config) -> Host {
    let settings = Settings {
        node: config.id,
        seed: config.seed,
        may_found: config.may_found,
        chunk_bytes: config.chunk_bytes,
        checkpoint_bytes_per_s: config.checkpoint_bytes_per_s,
        copy_bytes_per_s: config.copy_bytes_per_s,
        data_memory_bytes: config.memory_limit_bytes.saturating_sub(config.memory_budget_bytes as u64),
    };
    let added = std::cmp::max_by_key(&config.note.added, &config.added, |added| added.len());
    let view = View::knowing(&config.layout, added);
    let timers = config.layout.node_timers();
    let note = config.note.clone();
    let budget_bytes = config.memory_budget_bytes;
    let pager = Pager::warming_in_steps_of(config.pages_per_step.div_ceil(4));
    let shared = Shared {
        founding_level: config.levels.newest,
        feed_bytes: feed_bytes(&config, 1),
        config,
        is_salvage: false,
        lease: HeldLease::default(),
        stamp_ages: StampAges::default(),
        graveyard: Graveyard::default(),
        pager,
        rounds: Rounds::default(),
        write_limit: None,
        version_budgets: VersionBudgets { leader_bytes: budget_bytes / 4, follower_bytes: 0 },
    };
    Host::new(settings, timers, budget_bytes / 16, note, view, shared)
}

/// Each replica's share of the memory for old versions.
pub(crate) struct VersionBudgets {
    pub leader_bytes: usize,
    pub follower_bytes: usize,
}

impl VersionBudgets {
    /// Leaders may have all of it, since only they have readers now. Followers share what those leave.
    /// `homes` has an item for each: what its versions take, if it leads.
    pub fn share(config: &Config, homes: &[Option<usize>]) -> VersionBudgets {
        let all_bytes = config.memory_budget_bytes / 2;
        let leaders = homes.iter().flatten().count();
        let left_bytes = all_bytes.saturating_sub(homes.iter().flatten().sum());
        // The even share leaves the leaders room to grow into until the next pulse.
        let even_bytes = all_bytes / homes.len().max(1);
        VersionBudgets {
            leader_bytes: all_bytes / leaders.max(1),
            follower_bytes: even_bytes.min(left_bytes / (homes.len() - leaders).max(1)),
        }
    }
}

/// The root's latest stamps, and when this node heard of each. A new leader tells from it how old the readers are that it inherits.
#[derive(Default)]
pub(crate) struct StampAges(VecDeque<(Time, Now)>);

impl StampAges {
    /// That many steps are longer than anybody waits for a reader.
    const MAX_REMEMBERED: usize = 1024;

    /// Keeps one for each `step` of time at most.
    pub fn note(&mut self, latest: Time, now: Now, step: Duration) {
        if self.0.back().is_none_or(|&(last, at)| last < latest && at + step <= now) {
            self.0.push_back((latest, now));
        }
        if self.0.len() > Self::MAX_REMEMBERED {
            self.0.pop_front();
        }
    }

    /// When a later stamp was first heard of, as far as that is remembered. None for one from before this process, whose age is unknown.
    pub fn passed_at(&self, stamp: Time) -> Option<Now> {
        let later = self.0.partition_point(|&(latest, _)| latest <= stamp);
        let is_older_than_process = later == 0 && self.0.len() < Self::MAX_REMEMBERED;
        self.0.get(later).filter(|_| !is_older_than_process).map(|&(_, at)| at)
    }
}

/// Each replica's share of the memory for the log.
pub(crate) fn log_budget_bytes(config: &Config, replicas: usize) -> usize {
    config.memory_budget_bytes / 4 / replicas
}

/// What the feed of each of so many leaders may take.
pub(crate) fn feed_bytes(config: &Config, leaders: usize) -> usize {
    config.memory_budget_bytes / 8 / leaders.max(1)
}

/// How much of its log a follower applies at a time.
pub(crate) fn task_bytes(cx: &Host) -> usize {
    (cx.settings.chunk_bytes * 2).min(cx.budget.log_bytes / 4).max(1)
}

/// The root gave `lease` when its view had this version. An older view may lack a fence that the lease leaves out.
pub(crate) fn renew_lease(lease: Lease, view_version: u64, cx: &mut Host) {
    if cx.view.version >= view_version && lease.until >= cx.shared.lease.get().until {
        cx.shared.lease = HeldLease { lease, renewed_at: cx.clock.now, reading: cx.clock.reading };
    }
}

/// The node's latest lease. It holds for every epoch that the node's view does not fence.
#[derive(Default)]
pub(crate) struct HeldLease {
    lease: Lease,
    renewed_at: Now,
    /// The same moment, by a clock that runs through pauses.
    reading: Reading,
}

impl HeldLease {
    pub fn get(&self) -> &Lease {
        &self.lease
    }

    /// Whether no root can have issued `time`, to judge by a home's logical time and by how long the root has not been heard.
    #[inline]
    pub fn is_wild(&self, time: Time, homes_time: Time, clock: &Clock) -> bool {
        time.is_wild_beside(homes_time) && {
            let missed = clock.reading.since(self.reading).as_secs().saturating_mul(MAX_STAMPS_PER_S);
            Time::of_stamp(time.stamp_count().saturating_sub(missed)).is_wild_beside(homes_time)
        }
    }

    /// Whether a home's logical time is so far past the lease that a group may have been forced on since, which the view would not show.
    #[inline]
    pub fn may_hide_a_force(&self, homes_time: Time) -> bool {
        homes_time.stamp_count() >= self.lease.until.time().stamp_count() + LEAP_OF_A_LOSS / 2
    }

    /// Whether the root has been answering this node's reports, so that a newer lease is only a round trip away.
    pub fn expects_renewal(&self, clock: &Clock, timers: &Timers) -> bool {
        clock.now < self.renewed_at + timers.quiet_beat * 2
    }
}
