//! Cold pages, as the node sees them: their reads, the disk's speed, and the stores' chores. See `crates/core/pages/paging.md`.

mod gauge;
mod shares;
mod spill;
mod start;

use bytes::Bytes;
use holdfast_wire::disk::{DiskEvent, DiskOp};
use holdfast_wire::ids::{GroupId, HomeId};
use holdfast_wire::space::{PageNo, page_at};

pub(super) use self::gauge::DiskGauge;
pub(super) use self::shares::may_page;
use self::shares::{Store, exceeds_warm_limit, share_memory};
pub(super) use self::start::Start;
use super::Node;
use crate::machine::Machine;

impl Node {
    /// At each tick.
    pub(super) fn tend_pages(&mut self) {
        self.cx.shared.pager.tick();
        let disk = &mut self.cx.disk;
        self.cx.shared.pager.discard_spills(|op| disk.submit(op));
        self.advance_replay();
        let homes = self.replicas.survey().filter_map(|(_, replica)| replica.machine.as_home());
        if homes.fold(false, |has_work, home| home.state.tend_pages() | has_work) {
            self.note_work();
        }
        if self.cx.shared.pager.take_alarm() {
            self.replicas.stir_all().for_each(|replica| replica.handle_unreadable_pages(&mut self.cx));
        }
        if may_page(&self.cx) && self.cx.room.needs_disk_measured() {
            self.disk_gauge.advance(&mut self.cx);
        }
    }

    /// Decides which pages stay in memory, which home folds next, and how far the homes may grow.
    pub(super) fn plan_memory(&mut self) {
        let ports = self.cx.shared.pager.ports();
        let stores = ports.iter().map(|port| {
            let group = GroupId::Home(port.home());
            let replica = self.replicas.get(group).filter(
                |replica| matches!(&replica.machine, Machine::Home(home) if home.state.has_port(port)),
            );
            let is_preferred = self.cx.wanted(group).first() == Some(&self.cx.me());
            Store {
                group,
                residency: port.residency(),
                leads: replica
                    .is_some_and(|it| it.leading().is_some() || (is_preferred && !it.is_replaying())),
                can_fold: replica.is_some_and(|replica| replica.takes_checkpoints(&self.cx)),
                is_spilled: self.cx.shared.pager.has_spill_of(port),
            }
        });
        let stores = Vec::from_iter(stores);
        if exceeds_warm_limit(&stores, &self.cx) {
            self.disk_gauge.take_as_fast();
        }
        let most_lines =
            share_memory(&stores, self.disk_gauge.is_fast(), self.replay.is_some(), &mut self.cx);
        for ((port, store), lines) in ports.iter().zip(&stores).zip(most_lines) {
            let is_replaying =
                self.replicas.get(GroupId::Home(port.home())).is_some_and(|it| it.is_replaying());
            port.limit_cache(
                self.replay
                    .as_ref()
                    .filter(|_| is_replaying)
                    .map_or(lines, |it| it.start.most_cached_lines()),
            );
            port.expect_readers(store.leads && self.cx.shared.config.most_cached_bytes.is_none());
        }
    }

    /// A leader takes its pages at once, and the reads that were parked for them go on. Any other store takes them when it needs to.
    pub(super) fn handle_pages_read(&mut self, ticket: u64, bytes: Option<Bytes>) {
        if let Some((home, pages)) = self.cx.shared.pager.deliver(ticket, bytes)
            && let Some(home) = self.replicas.stir(GroupId::Home(home)).and_then(|it| it.machine.as_home())
        {
            home.handle_page_ins(&pages);
        }
        self.advance_replay();
    }

    /// How many cold pages its reads have waited for.
    pub fn page_faults(&self) -> u64 {
        self.cx.shared.pager.faults()
    }

    /// How many of its replicas' pages are on the disk alone.
    pub fn cold_pages(&self) -> u64 {
        self.cx.shared.pager.ports().iter().map(|port| port.residency().cold_pages).sum()
    }

    /// For tests: evicts the chosen pages of every home's replica, as far as their checkpoints have them. It visits them all.
    pub fn evict_pages(&mut self, mut is_chosen: impl FnMut(PageNo) -> bool) {
        for home in self.replicas.survey().filter_map(|(_, replica)| replica.machine.as_home()) {
            let store = &mut home.state.get().pages;
            let chosen = Vec::from_iter(store.known(0).map(page_at).filter(|&page| is_chosen(page)));
            chosen.into_iter().for_each(|page| store.evict(page));
        }
    }

    /// [`Node::digest`], for a node that may have cold pages. `read` does a [`DiskOp::ReadPages`] at once. None if one fails.
    pub fn digest_reading(&self, home: HomeId, read: &dyn Fn(DiskOp) -> DiskEvent) -> Option<u64> {
        match &self.replicas.get(GroupId::Home(home))?.machine {
            Machine::Home(home) => home.state.inspect(|state| state.pages.whole_digest_reading(read)),
            Machine::Root(_) => None,
        }
    }
}
