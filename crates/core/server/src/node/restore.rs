//! Starting a node from what its disk holds.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use holdfast_replication::LooseEntries;
use holdfast_replication::host::PAGE_MEMORY_BYTES;
use holdfast_wire::comparison::Divergence;
use holdfast_wire::disk::{DiskEvent, Entry, FileId, LentDisk, Record, Remains, Replay};
use holdfast_wire::identity::Kinship;
use holdfast_wire::ids::GroupId;
use holdfast_wire::space::{PAGE_BYTES, PageNo};
use holdfast_wire::time::Now;
use holdfast_wire::trust::DirectoryId;

use super::Node;
use super::paging::{Start, may_page};
use super::replay::{recalled_epoch, set_ration};
use crate::config::Config;
use crate::host::{Host, log_budget_bytes, new_host};
use crate::machine::{Replica, Stored};

/// What a page takes with its records, and with none of the margin that the sizing rule adds.
const BARE_PAGE_BYTES: u64 = PAGE_BYTES as u64 + 128;

/// The data on a node's disk does not fit in its memory limit.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TooLittleMemory {
    /// The limit that it was given.
    pub limit_bytes: u64,
    /// A limit that would do, by the sizing rule.
    pub needed_bytes: u64,
    /// The memory would have done, but the disk did not take a spill, or did not give its pages back.
    pub has_spill_failed: bool,
}

/// A node that is reading its disk. With an empty disk, call [`Restore::finish`] at once.
pub struct Restore {
    cx: Host,
    start: Start,
    /// For spills, if the replay is not deferred.
    disk: Option<LentDisk>,
    has_spill_failed: bool,
    groups: BTreeMap<GroupId, Stored>,
    /// The groups of which nothing that was read is of use.
    spoilt: BTreeSet<GroupId>,
    lost_pages: BTreeMap<GroupId, BTreeSet<PageNo>>,
    loose: BTreeMap<GroupId, LooseEntries>,
    /// The groups that have halted, even if the disk shows nothing else of them.
    halts: BTreeMap<GroupId, Divergence>,
}

impl Restore {
    /// Starts with no replicas. The driver then replays the disk into it.
    pub fn new(config: Config) -> Restore {
        let restore = Restore::within(Start::bytes_for_pages(&config) / BARE_PAGE_BYTES, config);
        restore.cx.shared.pager.switch(may_page(&restore.cx));
        restore
    }

    /// One that keeps no page and no entry, and is good only for [`Restore::needed_bytes`].
    pub fn weighing(config: Config) -> Restore {
        let mut restore = Restore::within(0, config);
        restore.cx.inputs.budget.log_bytes = 0;
        restore
    }

    fn within(most_pages: u64, config: Config) -> Restore {
        Restore {
            start: Start::new(most_pages),
            disk: None,
            has_spill_failed: false,
            cx: new_host(config),
            groups: BTreeMap::new(),
            spoilt: BTreeSet::new(),
            lost_pages: BTreeMap::new(),
            loose: BTreeMap::new(),
            halts: BTreeMap::new(),
        }
    }

    /// Call after the group has grown. Its entries are applied first, since a few may make many pages.
    fn make_room(&mut self, group: GroupId) {
        let home = self.groups.get_mut(&group).and_then(|stored| stored.machine.as_home());
        let Some(home) = home.filter(|_| self.cx.shared.pager.is_on()) else { return };
        home.state.get();
        while !self
            .start
            .make_room(self.groups.values_mut().filter_map(|it| it.machine.as_home()), &mut self.cx)
        {
            if self.start.has_failed() || self.cx.shared.pager.take_alarm() {
                self.has_spill_failed = true;
                return self.start.ration.exhaust();
            }
            self.serve_spill();
        }
    }

    /// Nothing else happens in such a start, so it waits for the disk.
    fn serve_spill(&mut self) {
        let perform = self.disk.as_mut().expect("it spills only if it has the disk");
        let mut ops = Vec::from_iter(self.cx.disk.drain());
        self.cx.shared.pager.submit_reads(|op| ops.push(op));
        self.cx.shared.pager.discard_spills(|op| ops.push(op));
        for event in ops.into_iter().filter_map(perform) {
            match event {
                DiskEvent::PagesRead { ticket, bytes } => _ = self.cx.shared.pager.deliver(ticket, bytes),
                _ => self.start.handle_disk(&event),
            }
        }
    }

    /// Takes the directory's id from `recall`, which is offered a fresh one in case the directory has none.
    pub fn name_directory(&mut self, recall: impl FnOnce(DirectoryId) -> DirectoryId) -> DirectoryId {
        self.cx.inputs.identity.directory = recall(self.cx.identity.directory);
        self.cx.identity.directory
    }

    /// A memory limit that would do for what was replayed, by the sizing rule.
    pub fn needed_bytes(&mut self) -> u64 {
        let replayed = self.groups.values_mut().filter(|stored| !stored.is_deferred());
        replayed.for_each(|stored| set_ration(&mut stored.machine, None));
        self.cx.shared.config.memory_needed_for(self.start.ration.needed_pages() * PAGE_MEMORY_BYTES)
    }

    /// Starts a replica for each group that was found. One whose copy is unusable is repaired from its peers.
    pub fn finish(mut self, now: Now) -> Result<Node, TooLittleMemory> {
        let needed_bytes = self.needed_bytes();
        if self.start.ration.is_exceeded() {
            return Err(TooLittleMemory {
                limit_bytes: self.cx.shared.config.memory_limit_bytes,
                needed_bytes,
                has_spill_failed: self.has_spill_failed || self.start.has_failed(),
            });
        }
        self.groups.values().for_each(|stored| recall_history(stored, &mut self.cx));
        let machines = self.groups.values_mut().map(|stored| &mut stored.machine);
        self.cx.inputs.identity.recalled_epoch = recalled_epoch(machines);
        for group in self.spoilt {
            tracing::error!(%group, "the disk's copy makes no sense; this replica is repaired from its peers");
            self.cx.inputs.health.has_remains = true;
            self.groups.insert(group, Stored::senseless(group, &self.cx));
        }
        for (group, stored) in &mut self.groups {
            stored.loose = self.loose.remove(group).unwrap_or_default();
        }
        for (group, divergence) in self.halts {
            let stored = self.groups.entry(group).or_insert_with(|| Stored::blank(group, &self.cx));
            stored.divergence = Some(divergence);
        }
        let start = |(group, stored)| (group, Replica::start(stored, &mut self.cx));
        let replicas = self.groups.into_iter().map(start).collect();
        let mut node = Node::new(self.cx, replicas, now);
        if node.is_replaying() {
            node.begin_replay(self.start);
        }
        Ok(node)
    }
}

/// The note may be lost, or behind the log.
fn recall_history(stored: &Stored, cx: &mut Host) {
    if matches!(cx.identity.note.history.kinship(stored.history()), Kinship::Later | Kinship::Unrelated) {
        cx.inputs.identity.note.history.clone_from(stored.history());
    }
}

impl Replay for Restore {
    fn lend_disk(&mut self, disk: LentDisk) {
        self.disk = Some(disk);
    }

    fn end_is_unknown(&mut self) {
        self.cx.inputs.health.disk_in_doubt = true;
        self.cx.inputs.health.has_remains = true;
    }

    fn may_hide_entries(&mut self) {
        self.cx.inputs.health.disk_may_hide_entries = true;
    }

    fn record(&mut self, record: Record) {
        if self.start.ration.is_exceeded() {
            // The rest is only counted.
            self.cx.inputs.budget.log_bytes = 0;
        }
        let group = record.group();
        let fits = match (record, self.groups.get_mut(&group)) {
            (Record::Base { at, members, .. }, _) => {
                let mut stored = Stored::from_base(group, at, *members, &self.cx);
                set_ration(&mut stored.machine, Some(self.start.ration.clone()));
                if let Some(home) = stored.machine.as_home() {
                    home.state.get().pages.port().limit_cache(self.start.most_cached_lines());
                }
                self.groups.insert(group, stored);
                // Storage hands over all bases before any entry.
                let share_bytes = log_budget_bytes(&self.cx.shared.config, self.groups.len());
                self.cx.inputs.budget.log_bytes = self.cx.budget.log_bytes.min(share_bytes);
                true
            }
            (Record::Entry { entry, .. }, Some(stored)) => {
                // As when it was logged.
                if stored.begins_term(&entry) {
                    self.loose.remove(&group);
                }
                stored.load_entry(entry)
            }
            (Record::State { term, vote, commit, blank, .. }, Some(stored)) => {
                let fits = stored.load_state(term, vote, commit, blank, &mut self.cx);
                self.start.may_spill = self.disk.is_some();
                self.make_room(group);
                fits
            }
            _ => false,
        };
        if !fits {
            self.checkpoint_damaged(group);
        }
    }

    fn halted(&mut self, group: GroupId, divergence: Divergence) {
        self.halts.insert(group, divergence);
    }

    fn is_spoilt(&self, entry: &Entry) -> bool {
        entry.is_spoilt()
    }

    fn loose_entry(&mut self, group: GroupId, entry: Entry) {
        self.loose.entry(group).or_default().insert(entry.at, entry);
    }

    fn chunk(&mut self, group: GroupId, bytes: Bytes) {
        if self.groups.get_mut(&group).is_some_and(|stored| !stored.load_chunk(&bytes)) {
            self.checkpoint_damaged(group);
        }
    }

    fn stored_chunk(&mut self, group: GroupId, file: FileId, offset: u64, bytes: Bytes) {
        if self.groups.get_mut(&group).is_some_and(|stored| !stored.load_stored_chunk(file, offset, &bytes)) {
            self.checkpoint_damaged(group);
        }
        self.make_room(group);
    }

    fn pages_lost(&mut self, group: GroupId, pages: Vec<PageNo>) {
        self.lost_pages.entry(group).or_default().extend(pages);
    }

    fn checkpoint_damaged(&mut self, group: GroupId) {
        self.groups.remove(&group);
        self.spoilt.insert(group);
    }

    fn deferred(&mut self, group: GroupId, remains: Remains) {
        self.groups.get_mut(&group).expect("its base came first").defer(remains);
    }

    fn set_aside(&mut self, group: GroupId, remains: Remains) {
        let lost = self.lost_pages.remove(&group).unwrap_or_default();
        let has_checkpoint = !self.spoilt.remove(&group);
        tracing::warn!(%group, has_checkpoint, lost_pages = lost.len(), "the disk's copy is damaged, and is kept until it is repaired");
        self.cx.inputs.health.has_remains |= remains.outline.last.index > 0;
        self.groups.get(&group).inspect(|stored| recall_history(stored, &mut self.cx));
        let mut salvaged = self.groups.remove(&group).map(|stored| (stored, lost));
        salvaged.iter_mut().for_each(|(stored, _)| set_ration(&mut stored.machine, None));
        self.groups.insert(group, Stored::set_aside(group, remains, salvaged, &mut self.cx));
    }
}
