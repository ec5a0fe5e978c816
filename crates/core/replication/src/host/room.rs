//! A node's memory and disk, and how its replicas share what is left of them.
//!
//! A follower cannot refuse a write that is logged, so room is promised before the vote. Each replica tells its leader a [`Quota`], and
//! the leader votes yes only within the least. It tells its followers its [`Claim`], so that they count the pages of tries that are
//! still undecided, and of entries that they have yet to get.
//!
//! A replica that was away, or is new, has promised nothing. If the claim does not fit, it stays behind and says so, which stops the
//! growth. The alternative would be to run out of memory, again at every start.
//!
//! The log's room is each node's own matter. An entry is taken on only if the disk can hold it beside the next checkpoint. Otherwise
//! it waits, and storage is told what it needs.
//!
//! Where pages may be cold, each counts for less, and [`paging`] holds the writes to what the folds can keep up with.

mod paging;

use std::collections::BTreeMap;

use holdfast_wire::disk::{Entry, FileId};
use holdfast_wire::ids::{Age, GroupId};
use holdfast_wire::levels::Level;
use holdfast_wire::room::{Claim, Demand, DiskRoom, Footprint, Fullness, Quota, RoomNote, Size};
use holdfast_wire::space::PAGE_BYTES;
use holdfast_wire::status::Setback;
use holdfast_wire::time::Now;
use holdfast_wire::timers::Timers;

pub use self::paging::Paging;
use super::Host;

/// With its place in the tables, and its share of the log that is kept for followers.
pub const PAGE_MEMORY_BYTES: u64 = PAGE_BYTES as u64 * 13 / 10;
/// With its header, and what helps to salvage it.
const PAGE_DISK_BYTES: u64 = PAGE_BYTES as u64 + 40;
/// No try can write to this many pages.
const PLENTY_PAGES: u64 = 1 << 24;
/// A start may pass through this fraction of the limit in pages that have since been freed. So small frees cost no checkpoint.
const TOLERATED_FREED_ONE_IN: u64 = 16;
/// Outcomes may take this fraction of the limit, or the least below, however full the node is.
const OUTCOMES_ONE_IN: u64 = 8;
const LEAST_OUTCOMES_BYTES: u64 = 64 << 10;
/// Tries whose ids were taken have this fraction of it, or the same least, whatever else fills the node. So they can free some pages.
const NAMES_ONE_IN: u64 = 32;
/// Beyond that they leave this fraction of the limit to the pages, however few there are.
const BESIDE_OUTCOMES_ONE_IN: u64 = 4;
/// A disk that the data has filled leaves its log three times the [slack](DiskRoom::slack_bytes).
const AMPLE_SLACKS: u64 = 4;

/// What a replica's state takes now.
#[derive(Clone, Copy, Debug, Default)]
pub struct Bulk {
    /// Those that hold bytes. What was salvaged of damaged files counts too.
    pub pages: u64,
    /// What else it keeps for good, in memory.
    pub books_memory_bytes: u64,
    /// The part of that which is the outcomes of programs' tries and calls.
    pub outcomes_memory_bytes: u64,
    /// The part of those which is kept for tries whose ids were taken.
    pub names_memory_bytes: u64,
    /// The books in a checkpoint.
    pub books_disk_bytes: u64,
    /// What a checkpoint would take besides, for tries that are under way.
    pub passing_disk_bytes: u64,
    /// Its files are damaged. They keep their room until a new checkpoint replaces them, and nothing is logged until then.
    pub is_damaged: bool,
    /// It is meant to lead, and is still reading its cold pages in.
    pub is_warming: bool,
}

/// Why a write is not taken on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Shortage {
    /// Room is on its way: a share of it has been asked for, or a checkpoint is being written.
    Passing,
    /// The data does not fit.
    Lasting,
}

/// Who asks for room. The later in this list, the more of the margins it may use.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Taker {
    /// A replica that its group can do without.
    Learner,
    /// A leader, for a write.
    Writer,
    /// A voter for what is logged already, or a leader for a try that only reads or frees.
    Essential,
}

/// What the log of a full disk is used for. The later in this list, the longer it goes on. Reads, votes and backups go on to the end.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LogUse {
    /// Tries that store nothing, such as frees.
    Tries,
    /// New epochs for programs.
    Programs,
    /// Entries that the others have committed without this disk. There may be no end to them.
    Backlog,
}

impl LogUse {
    fn leaves_bytes(self, disk: &DiskRoom) -> u64 {
        match self {
            LogUse::Tries => disk.last_segment_bytes,
            LogUse::Programs => disk.last_segment_bytes / 3,
            LogUse::Backlog => disk.last_segment_bytes / 4,
        }
    }
}

/// A follower has turned its leader down so many times since it last took entries.
#[derive(Clone, Copy, Debug)]
struct Refusals {
    /// Of the last one.
    cause: Setback,
    times: u32,
    since: Now,
    until: Now,
}

#[derive(Debug, Default)]
struct Need {
    bulk: Bulk,
    /// As far as this node has room for it.
    claim: Claim,
    /// The section that its wanted pages are for. None for a part of a slot, or if its leader does not say.
    wisher: Option<Age>,
    is_unhoused: bool,
    /// The pages that it lacks come by a copy, and so need no memory of their own.
    is_copied: bool,
    refusals: Option<Refusals>,
    /// The most that it has held since its present checkpoint began. A start passes through that.
    peak_pages: u64,
    /// The same for the checkpoint that is under way.
    next_peak_pages: Option<u64>,
}

impl Need {
    fn note_pages(&mut self, pages: u64) {
        self.peak_pages = self.peak_pages.max(pages);
        self.next_peak_pages = self.next_peak_pages.map(|peak| peak.max(pages));
    }

    fn pages(&self) -> u64 {
        self.bulk.pages.max(self.claim.pages)
    }

    /// What a start would take beyond its present size.
    fn freed_pages(&self) -> u64 {
        self.peak_pages.saturating_sub(self.pages())
    }

    fn disk_bytes(&self) -> u64 {
        self.pages() * PAGE_DISK_BYTES + self.bulk.books_disk_bytes
    }
}

/// The new pages that one section waits for at this node.
#[derive(Clone, Copy, Debug, Default)]
struct Wish {
    section: Option<Age>,
    pages: u64,
    homes: u64,
}

impl Wish {
    fn includes(&self, need: &Need) -> bool {
        need.claim.wanted_pages > 0 && need.wisher == self.section
    }
}

/// The sums over all needs.
#[derive(Debug, Default)]
struct Totals {
    pages: u64,
    /// The part of those that entries have yet to make.
    promised_pages: u64,
    wanted_pages: u64,
    /// If not all that is wanted fits at once, this comes first. All nodes rank the sections alike, so none waits for another in a circle.
    oldest_wish: Wish,
    freed_pages: u64,
    books_memory_bytes: u64,
    outcomes_memory_bytes: u64,
    names_memory_bytes: u64,
    footprint: Footprint,
}

/// The oldest section over several homes that the log has turned away. It needs room at all of them at once, and at their followers, and
/// is seldom there when some is freed. So the younger ones wait until it has committed.
#[derive(Clone, Copy, Debug)]
struct FirstInLine {
    section: Age,
    /// When it was first turned away, and when last.
    since: Now,
    turned_away_at: Now,
    /// When a try of it last came.
    seen_at: Now,
}

impl FirstInLine {
    /// It has missed a retry, whose back-off is at most the probation. Or it keeps losing for some other reason.
    fn has_lapsed(&self, timers: &Timers, now: Now) -> bool {
        now >= self.seen_at + timers.probation + timers.stall || now >= self.turned_away_at + timers.memory
    }

    /// A shortage that passes quickly needs no line. And a section may never come again, as a call does that goes to its executor.
    /// Its back-off grows with the time that it has been losing, so the others wait for it no longer than that calls for.
    fn holds_others_back(&self, timers: &Timers, now: Now) -> bool {
        now >= self.since + timers.stall
            && now < self.seen_at + timers.stall + self.seen_at.saturating_sub(self.since)
    }
}

/// The accounts of one node. Small groups are not in them.
#[derive(Debug)]
pub struct Room {
    /// The memory limit, less the budget for all that is not data.
    data_memory_bytes: u64,
    needs: BTreeMap<GroupId, Need>,
    totals: Totals,
    /// None until storage has looked.
    disk: Option<DiskRoom>,
    /// Taken on, and in no batch that was cut.
    taken_bytes: u64,
    has_new_base: bool,
    /// The most that a write has lately waited for, and until when it is taken to go on waiting.
    wanted: Option<(u64, Now)>,
    /// A leader's write was turned away, and no other is taken until there is all that room.
    is_closed: bool,
    first_in_line: Option<FirstInLine>,
    /// Since the last base, a group has had to wait for pages that another has freed.
    awaits_freed: bool,
    /// None if no page may be cold.
    paging: Option<Paging>,
    /// Some data was turned down until the disk has been measured.
    awaits_measure: bool,
}

impl Room {
    pub(super) fn new(data_memory_bytes: u64) -> Room {
        Room {
            data_memory_bytes,
            needs: BTreeMap::new(),
            totals: Totals::default(),
            disk: None,
            taken_bytes: 0,
            has_new_base: false,
            wanted: None,
            is_closed: false,
            first_in_line: None,
            awaits_freed: false,
            paging: None,
            awaits_measure: false,
        }
    }

    /// Takes storage's latest figures.
    #[inline]
    pub fn note_disk(&mut self, disk: Option<DiskRoom>) {
        self.disk = disk;
    }

    /// Returns whether the round has logged a base, which makes the last demand out of date.
    #[inline]
    pub fn end_round(&mut self) -> bool {
        std::mem::take(&mut self.has_new_base)
    }

    /// Of what was taken on, only this much waits in the open batch. Storage knows nothing of that yet.
    #[inline]
    pub fn note_open_batch(&mut self, entry_bytes: usize) {
        self.taken_bytes = entry_bytes as u64;
    }

    /// Takes the present sizes of all the node's large replicas. Any other is gone.
    pub fn measure(&mut self, replicas: impl Iterator<Item = (GroupId, Bulk)>, now: Now) {
        let mut before = std::mem::take(&mut self.needs);
        self.needs = replicas
            .map(|(group, bulk)| (group, Need { bulk, ..before.remove(&group).unwrap_or_default() }))
            .collect();
        for need in self.needs.values_mut() {
            need.note_pages(need.bulk.pages);
            need.is_copied &= need.bulk.pages < need.claim.pages - need.claim.pages / 8;
        }
        self.wanted.take_if(|(_, until)| now >= *until);
        self.sum_up();
    }

    /// The group has held so many pages, or is about to.
    #[inline]
    pub(crate) fn note_peak(&mut self, group: GroupId, pages: u64) {
        let need = self.needs.entry(group).or_default();
        let freed_before = need.freed_pages();
        need.note_pages(pages);
        self.totals.freed_pages += need.freed_pages() - freed_before;
    }

    pub(crate) fn note_checkpoint_begun(&mut self, group: GroupId, pages: u64) {
        self.needs.entry(group).and_modify(|need| need.next_peak_pages = Some(pages));
    }

    /// The base names the checkpoint that was last begun, or a copy.
    pub(crate) fn note_base(&mut self, group: GroupId) {
        self.needs.entry(group).and_modify(|need| need.peak_pages = need.next_peak_pages.take().unwrap_or(0));
        self.has_new_base = true;
        self.awaits_freed = false;
        self.sum_up();
    }

    /// A start loads all the checkpoints, each from another time. So room that one group has freed is not safely another's until the
    /// first is written again. That is done once it is cheap beside what was freed, or as soon as the peaks together would not fit.
    ///
    /// `least_pages` are not worth a checkpoint. That goes for all the groups together, since a start loads them all.
    fn shrunken(&self, least_pages: u64) -> Option<GroupId> {
        let is_needed = self.needs_freed_pages();
        let is_due = |need: &Need| need.freed_pages() > if is_needed { 0 } else { need.pages() };
        let due = self.needs.iter().filter(|(_, need)| !need.bulk.is_damaged && is_due(need));
        let freed_pages: u64 = due.clone().map(|(_, need)| need.freed_pages()).sum();
        let (&group, _) = due.max_by_key(|(_, need)| need.freed_pages())?;
        (is_needed || freed_pages > least_pages).then_some(group)
    }

    /// Whether growth waits, or soon will, for the checkpoint of a group that has shrunk.
    pub fn needs_freed_pages(&self) -> bool {
        let Totals { freed_pages, wanted_pages, .. } = self.totals;
        let is_tight = self.awaits_freed || freed_pages + wanted_pages > self.free_memory_pages();
        is_tight && freed_pages > self.most_pages() / TOLERATED_FREED_ONE_IN
    }

    fn most_pages(&self) -> u64 {
        self.data_memory_bytes / self.page_bytes()
    }

    /// How much of the free memory a group cannot have until the others' checkpoints are [written again](Room::shrunken).
    fn withheld_pages(&self, from: &Need) -> u64 {
        let by_others = self.totals.freed_pages - from.freed_pages();
        by_others.saturating_sub(self.most_pages() / TOLERATED_FREED_ONE_IN)
    }

    fn sum_up(&mut self) {
        self.totals = Totals::default();
        for need in self.needs.values() {
            self.totals.pages += need.pages();
            self.totals.promised_pages += if need.is_copied { 0 } else { need.pages() - need.bulk.pages };
            self.totals.wanted_pages += need.claim.wanted_pages;
            self.totals.freed_pages += need.freed_pages();
            self.totals.books_memory_bytes += need.bulk.books_memory_bytes;
            self.totals.outcomes_memory_bytes += need.bulk.outcomes_memory_bytes;
            self.totals.names_memory_bytes += need.bulk.names_memory_bytes;
            self.totals.footprint = self.totals.footprint.with(need.disk_bytes());
            let oldest = &mut self.totals.oldest_wish;
            if need.claim.wanted_pages > 0 && (oldest.homes == 0 || need.wisher < oldest.section) {
                *oldest = Wish { section: need.wisher, ..Wish::default() };
            }
            if oldest.includes(need) {
                oldest.pages += need.claim.wanted_pages;
                oldest.homes += 1;
            }
        }
    }

    /// Whether the log's room is kept for this section, or soon will be.
    #[inline]
    pub fn is_first_in_line(&self, section: Age) -> bool {
        self.first_in_line.is_some_and(|first| first.section == section)
    }

    /// The section has committed.
    pub fn leave_line(&mut self, section: Age) {
        self.first_in_line.take_if(|first| first.section == section);
    }

    #[inline]
    fn set_claim(&mut self, group: GroupId, claim: Claim) {
        let need = self.needs.entry(group).or_default();
        need.is_unhoused = false;
        if std::mem::replace(&mut need.claim, claim) != claim {
            self.sum_up();
        }
    }

    #[inline]
    fn set_wisher(&mut self, group: GroupId, section: Option<Age>) {
        let need = self.needs.entry(group).or_default();
        if need.wisher != section {
            need.wisher = section;
            self.sum_up();
        }
    }

    fn demand(&self, logged_bytes: u64, shrunken: Option<GroupId>, spills: Vec<FileId>) -> Demand {
        let size = |Need { bulk, .. }: &Need| {
            bulk.pages * PAGE_DISK_BYTES + bulk.books_disk_bytes + bulk.passing_disk_bytes
        };
        let groups = self
            .needs
            .iter()
            .map(|(&group, need)| (group, Size { now_bytes: size(need), claimed_bytes: need.disk_bytes() }));
        Demand {
            groups: groups.collect(),
            wanted_bytes: self.wanted.map_or(0, |(bytes, _)| bytes),
            shrunken,
            logged_bytes,
            spills_above_bytes: self.spills_above_bytes(),
            spills,
        }
    }

    /// For the operator.
    pub fn fullness(&self) -> Fullness {
        let percent = |used: u64, most: u64| u32::try_from(used * 100 / most.max(1)).unwrap_or(u32::MAX);
        // One more page counts, so that a node is at 100 as soon as it refuses any.
        let memory_bytes = self.memory_bytes() + self.page_bytes();
        let of_disk = |disk: DiskRoom| {
            let bytes = self.totals.footprint.beside(disk.neighbours).bytes() as u64;
            percent(bytes + (disk.nodes + 2) * PAGE_DISK_BYTES, disk.most_footprint_bytes.max(0) as u64)
        };
        Fullness {
            memory_percent: percent(memory_bytes, self.data_memory_bytes),
            disk_percent: self.disk.map_or(0, of_disk),
            unhoused_replicas: self.needs.values().filter(|need| need.is_unhoused).count() as u32,
            free_pages: self.free_pages(),
            is_full_of_outcomes: self.refuses_names() || self.is_full_of_outcomes(100),
        }
    }

    fn memory_bytes(&self) -> u64 {
        self.totals.pages * self.page_bytes() + self.totals.books_memory_bytes
    }

    /// Whether outcomes have a good part in bringing the memory to so many hundredths of its limit.
    fn is_full_of_outcomes(&self, percent: u32) -> bool {
        let limit_bytes = self.data_memory_bytes;
        self.totals.outcomes_memory_bytes > (limit_bytes / OUTCOMES_ONE_IN).max(LEAST_OUTCOMES_BYTES)
            && self.memory_bytes() * 100 / limit_bytes.max(1) >= percent.into()
    }

    /// Whether no try may commit whose id was taken. Each leaves a record for up to a day, which no refusal of pages holds back.
    #[inline]
    pub fn refuses_names(&self) -> bool {
        let Totals { names_memory_bytes, outcomes_memory_bytes, .. } = self.totals;
        let limit_bytes = self.data_memory_bytes;
        names_memory_bytes > (limit_bytes / NAMES_ONE_IN).max(LEAST_OUTCOMES_BYTES)
            && (outcomes_memory_bytes > limit_bytes - limit_bytes / BESIDE_OUTCOMES_ONE_IN
                || self.is_full_of_outcomes(100))
    }

    /// Whether no further epoch may begin. Each leaves such a record too.
    pub fn bars_programs(&self) -> bool {
        self.is_full_of_outcomes(Fullness::BARS_PROGRAMS_AT_PERCENT)
    }

    /// How large a further replica could be, at least.
    pub fn free_pages(&self) -> u64 {
        let on_disk = self.disk.as_ref().map(|disk| self.free_disk_pages(&Need::default(), disk));
        on_disk.unwrap_or(u64::MAX).min(self.free_memory_pages())
    }

    /// What the books leave of the memory for data.
    fn bytes_for_pages(&self) -> u64 {
        self.data_memory_bytes.saturating_sub(self.totals.books_memory_bytes)
    }

    fn free_memory_pages(&self) -> u64 {
        (self.bytes_for_pages() / self.page_bytes()).saturating_sub(self.totals.pages)
    }

    /// Quotas are given out a round trip ahead, so the pages that were promised can go somewhat past the limit.
    fn memory_holds(&self, more_pages: u64) -> bool {
        self.totals.pages + more_pages <= self.most_pages() + self.most_pages() / 8
    }

    /// Whether the group may come to so many pages, now and in a start. Returns by how many it would grow.
    fn check_memory(&mut self, group: GroupId, pages: u64, taker: Taker) -> Result<u64, Shortage> {
        let more_pages = pages.saturating_sub(self.needs.entry(group).or_default().pages());
        if more_pages == 0 {
            return Ok(0);
        }
        let fits = match taker {
            Taker::Learner => more_pages <= self.free_memory_pages(),
            Taker::Writer | Taker::Essential => self.memory_holds(more_pages),
        };
        if !fits {
            return Err(Shortage::Lasting);
        }
        self.check_measured(more_pages, taker)?;
        let withheld_pages = self.withheld_pages(&self.needs[&group]);
        if withheld_pages > 0 && !self.memory_holds(more_pages + withheld_pages) {
            self.awaits_freed = true;
            return Err(Shortage::Passing);
        }
        Ok(more_pages)
    }

    /// By how much the footprint of the data on this disk may grow.
    fn free_disk_bytes(&self, disk: &DiskRoom) -> u64 {
        (disk.most_footprint_bytes - self.totals.footprint.beside(disk.neighbours).bytes()).max(0) as u64
    }

    /// The group's other replicas may be on this disk too, and each is told of the same room.
    fn free_disk_pages(&self, need: &Need, disk: &DiskRoom) -> u64 {
        let free_bytes = self.free_disk_bytes(disk);
        let below_largest = self.totals.footprint.beside(disk.neighbours).largest_bytes - need.disk_bytes();
        let as_largest = (2 * free_bytes + 3 * below_largest) / (2 * disk.nodes + 3);
        (free_bytes / disk.nodes).min(as_largest) / PAGE_DISK_BYTES
    }

    /// What it adds to the footprint if the group grows by so many pages.
    fn growth_bytes(&self, need: &Need, more_pages: u64, disk: &DiskRoom) -> i64 {
        let before = self.totals.footprint.beside(disk.neighbours);
        let bytes = more_pages * PAGE_DISK_BYTES;
        before.beside(Footprint { all_bytes: bytes, largest_bytes: need.disk_bytes() + bytes }).bytes()
            - before.bytes()
    }
}

/// An entry goes to every log on the disk. Until it is decided, a checkpoint holds it twice, and so must the reserve.
fn entry_cost_bytes(bytes: u64, disk: &DiskRoom) -> i64 {
    (bytes * (disk.nodes + 4)) as i64
}

impl<S> Host<S> {
    /// What storage must know, by the last [measurement](Room::measure).
    pub fn demand(&self, spills: Vec<FileId>) -> Demand {
        let least_pages = (self.budget.doubled_bytes / PAGE_BYTES) as u64;
        self.room.demand(
            self.disk.logged_bytes(),
            self.room.fold().or(self.room.shrunken(least_pages)),
            spills,
        )
    }

    /// How many bytes of undecided tries one group may have.
    ///
    /// Their decisions come behind them in the log. So a follower must be able to hold those of all its groups at once, or it could run out of
    /// room before it gets to the entries that would free some. Its disk is taken to be like this one.
    pub fn most_undecided_bytes(&self) -> u64 {
        let Some(disk) = &self.room.disk else { return u64::MAX };
        let sharers = disk.nodes * self.room.needs.len().max(1) as u64;
        (self.room.free_disk_bytes(disk) + 2 * disk.slack_bytes) / sharers / entry_cost_bytes(1, disk) as u64
    }

    /// How far this node's replica may grow. None: further than any try could take it.
    pub fn quota(&self, group: GroupId) -> Option<Quota> {
        let room = &self.room;
        let need = room.needs.get(&group)?;
        // A disk that others have filled is a failed one, and its groups go on without it.
        let disk = room.disk.as_ref().filter(|_| !self.health.disk_low);
        let free_pages =
            disk.map_or(u64::MAX, |disk| room.free_disk_pages(need, disk)).min(room.free_memory_pages());
        let replicas = room.needs.len() as u64;
        let share = free_pages / replicas;
        let all_wanted = room.totals.wanted_pages;
        let most = free_pages.saturating_sub(all_wanted - need.claim.wanted_pages).max(share);
        // A failed disk writes no checkpoint, so nobody waits for one there. The replica stays behind instead.
        let has_failed = self.health.disk_low || self.health.checkpoints_hang;
        let withheld_pages = if has_failed { 0 } else { room.withheld_pages(need) };
        let at_once = free_pages.min(room.free_memory_pages().saturating_sub(withheld_pages));
        let at_once = at_once.min(room.ready_pages(self.health.disk_low));
        let oldest = room.totals.oldest_wish;
        let (granted_here, granted) = match at_once {
            _ if all_wanted <= at_once => (need.claim.wanted_pages, all_wanted),
            _ if oldest.pages > at_once => (0, 0),
            _ if oldest.includes(need) => (need.claim.wanted_pages, oldest.pages),
            _ => (0, oldest.pages),
        };
        let ready = granted_here + (at_once - granted) / replicas;
        let most =
            room.most_at_once(need).filter(|_| granted_here == 0).map_or(most, |pages| most.min(pages));
        (share < PLENTY_PAGES)
            .then(|| Quota { most_pages: need.pages() + most, ready_pages: need.pages() + ready })
    }

    /// Whether this node's replica of the group, or a write to it, is waiting for room.
    pub(crate) fn awaits_room(&self, group: GroupId) -> bool {
        let need = self.room.needs.get(&group);
        self.is_log_full()
            || need.is_some_and(|it| it.is_unhoused || it.refusals.is_some() || it.claim.wanted_pages > 0)
    }

    /// What goes with each message of this node's replica of the group.
    pub(crate) fn room_note(&self, group: GroupId, is_leader: bool, to_learner: bool) -> RoomNote {
        match self.room.needs.get(&group) {
            Some(&Need { claim, wisher: Some(section), .. }) if is_leader => {
                RoomNote::Wish { claim, to_learner, section }
            }
            Some(need) if is_leader => RoomNote::Claim { claim: need.claim, to_learner },
            Some(need) if need.is_unhoused => RoomNote::Unhoused,
            _ if !is_leader && self.is_log_closed_to(LogUse::Tries) => RoomNote::Unhoused,
            _ if self.room.refuses_names() && self.writes_fourth_level() => {
                self.quota(group).map_or(RoomNote::Nothing, RoomNote::FullOfNames)
            }
            _ => self.quota(group).map_or(RoomNote::Nothing, RoomNote::Quota),
        }
    }

    #[inline]
    fn writes_fourth_level(&self) -> bool {
        self.identity.note.level.written >= Level::FOURTH
    }

    /// From the group's leader here, which holds these pages or has promised them. `wisher` is the section that wants more.
    #[inline]
    pub fn announce_claim(&mut self, group: GroupId, claim: Claim, wisher: Option<Age>) {
        self.room.set_wisher(group, wisher.filter(|_| self.writes_fourth_level()));
        self.room.set_claim(group, claim);
    }

    /// Whether the disk is too full for this replica to write to it. Damaged files may be what fills it, and they go only once
    /// their replica has a new checkpoint. So that one may be written whenever it fits.
    #[inline]
    pub(crate) fn is_disk_low_for(&self, group: GroupId, is_damaged: bool) -> bool {
        let fits = |disk: DiskRoom| {
            self.room.needs.get(&group).map_or(0, Need::disk_bytes) + disk.slack_bytes / 4
                <= disk.checkpoint_bytes
        };
        self.health.disk_low && !(is_damaged && self.room.disk.is_some_and(fits))
    }

    /// The entries that storage's figures do not show yet.
    fn unseen_bytes(&self, disk: &DiskRoom) -> u64 {
        (self.disk.logged_bytes() + self.room.taken_bytes).saturating_sub(disk.logged_bytes)
    }

    /// What the log can still take, after all that this node has taken on.
    fn log_room_bytes(&self, disk: &DiskRoom) -> i64 {
        let footprint = |own: Footprint| own.beside(disk.neighbours).bytes();
        let grown_bytes = (footprint(self.room.totals.footprint) - footprint(disk.own)).max(0);
        disk.log_bytes - grown_bytes - entry_cost_bytes(self.unseen_bytes(disk), disk)
    }

    /// Whether the disk is full, and the rest of the log is kept for the uses after this one.
    #[inline]
    pub fn is_log_closed_to(&self, log_use: LogUse) -> bool {
        self.health.disk_low
            && self.room.disk.is_some_and(|disk| disk.unwritten_bytes < log_use.leaves_bytes(&disk))
    }

    /// Whether a leader's entry of this size leaves the last segment of a full disk alone.
    #[inline]
    pub fn spares_last_segment(&self, entry_bytes: u64) -> bool {
        self.fits_full_disk(LogUse::Tries, entry_bytes)
    }

    /// Whether a follower can still log its votes after so much of a backlog.
    pub(crate) fn spares_room_to_vote(&self, entry_bytes: u64) -> bool {
        let can_grow = |disk: DiskRoom| self.log_room_bytes(&disk) > disk.slack_bytes as i64 / 4;
        self.fits_full_disk(LogUse::Backlog, entry_bytes) || self.room.disk.is_some_and(can_grow)
    }

    #[inline]
    fn fits_full_disk(&self, log_use: LogUse, entry_bytes: u64) -> bool {
        let fits = |disk: DiskRoom| {
            self.unseen_bytes(&disk) + entry_bytes + log_use.leaves_bytes(&disk) <= disk.unwritten_bytes
        };
        !self.health.disk_low || self.room.disk.is_none_or(fits)
    }

    /// Whether a leader here would have to make every write wait.
    pub fn is_log_full(&self) -> bool {
        self.room.disk.is_some_and(|disk| self.log_room_bytes(&disk) < disk.slack_bytes as i64)
    }

    /// Whether the log has more than any write is waiting for, by more than a full disk ever has. Then nobody need wait for another.
    fn has_ample_log_room(&self) -> bool {
        let wanted_bytes = self.room.wanted.map_or(0, |(bytes, _)| bytes);
        self.room.disk.is_some_and(|disk| {
            self.log_room_bytes(&disk) > (wanted_bytes + AMPLE_SLACKS * disk.slack_bytes) as i64
        })
    }

    /// Takes on `entry_bytes` for the log, and room for the group to have `claim.pages`.
    pub fn take_room(
        &mut self,
        group: GroupId,
        claim: Claim,
        entry_bytes: u64,
        taker: Taker,
    ) -> Result<(), Shortage> {
        let more_pages = self.room.check_memory(group, claim.pages, taker)?;
        if entry_bytes > 0 && self.room.is_choked(taker) {
            return Err(Shortage::Passing);
        }
        if let Some(disk) = self.room.disk {
            self.check_disk(group, more_pages, entry_bytes, taker, &disk)?;
        }
        self.room.taken_bytes += entry_bytes;
        self.room.set_claim(group, claim);
        Ok(())
    }

    /// [`Host::take_room`] for a try that stores something. Only one that `is_shared` among homes gets a place in line.
    pub fn take_room_in_turn(
        &mut self,
        group: GroupId,
        claim: Claim,
        entry_bytes: u64,
        section: Age,
        is_shared: bool,
    ) -> Result<(), Shortage> {
        let now = self.clock.now;
        self.room.first_in_line.take_if(|first| first.has_lapsed(&self.inputs.timers, now));
        let is_ahead =
            |first: FirstInLine| first.section < section && first.holds_others_back(&self.timers, now);
        if self.room.first_in_line.is_some_and(is_ahead) && !self.has_ample_log_room() {
            return Err(Shortage::Passing);
        }
        let taken = self.take_room(group, claim, entry_bytes, Taker::Writer);
        let is_turned_away = taken == Err(Shortage::Passing) && self.room.is_closed;
        match &mut self.room.first_in_line {
            Some(first) if first.section == section => {
                first.seen_at = now;
                first.turned_away_at = if is_turned_away { now } else { first.turned_away_at };
            }
            Some(first) if first.section < section => {}
            first if is_shared && is_turned_away => {
                *first = Some(FirstInLine { section, since: now, turned_away_at: now, seen_at: now });
            }
            _ => {}
        }
        taken
    }

    fn check_disk(
        &mut self,
        group: GroupId,
        more_pages: u64,
        entry_bytes: u64,
        taker: Taker,
        disk: &DiskRoom,
    ) -> Result<(), Shortage> {
        if more_pages == 0 && entry_bytes == 0 {
            return Ok(());
        }
        let slack_bytes = disk.slack_bytes as i64;
        let free_bytes = self.room.free_disk_bytes(disk) as i64;
        let growth_bytes = self.room.growth_bytes(&self.room.needs[&group], more_pages, disk);
        let cost_bytes = growth_bytes + entry_cost_bytes(entry_bytes, disk);
        // Even with the shortest log.
        let can_fit = match taker {
            Taker::Learner => growth_bytes <= free_bytes,
            Taker::Writer | Taker::Essential => growth_bytes <= free_bytes + 2 * slack_bytes,
        };
        let margin_bytes = if taker == Taker::Writer { slack_bytes } else { slack_bytes / 4 };
        let left_bytes = self.log_room_bytes(disk) - margin_bytes;
        // The cost of an entry is its worst case. If there is nothing to wait for, that must not keep it out for ever.
        // But it must fit the log, or the base that would trim that would wait behind it.
        let least_bytes = growth_bytes + (entry_bytes * disk.nodes) as i64;
        let fits_now = cost_bytes <= left_bytes || (disk.is_trimmed && least_bytes < left_bytes);
        if self.room.wanted.is_none_or(|(bytes, _)| bytes as i64 <= left_bytes) || disk.is_trimmed {
            self.room.is_closed = false;
        }
        let fits_now = fits_now && !(taker == Taker::Writer && self.room.is_closed);
        // These take no more of the disk, and keep reads and frees going on one that others have filled.
        let fits_segments = taker == Taker::Essential
            && (more_pages == 0 || self.health.disk_low)
            && self.unseen_bytes(disk) + entry_bytes <= disk.unwritten_bytes;
        if (can_fit && fits_now) || fits_segments {
            return Ok(());
        }
        if !can_fit {
            return Err(Shortage::Lasting);
        }
        // Its files have the claim's room already, and no trimming can free that. The reserve has the room for their successor.
        if self.room.needs[&group].bulk.is_damaged {
            return Ok(());
        }
        // A try needs room for its parts at all homes at once. With room for one part, each retry would log that in vain.
        let parts = if taker == Taker::Writer { 2 * self.room.needs.len() as u64 } else { 1 };
        let all_parts_bytes =
            (entry_cost_bytes(entry_bytes * parts, disk) + growth_bytes).min(free_bytes + slack_bytes);
        let wanted_bytes = cost_bytes.max(all_parts_bytes) as u64;
        self.room.is_closed |= taker == Taker::Writer;
        if self.room.wanted.is_none_or(|(bytes, _)| wanted_bytes >= bytes) {
            self.room.wanted = Some((wanted_bytes, self.clock.now + self.timers.give_up));
        }
        Err(Shortage::Passing)
    }

    /// How many of these entries a follower should ask room for: those that are known to fit now, and one at least.
    pub(crate) fn entries_that_fit(&self, entries: &[Entry]) -> usize {
        let Some(disk) = &self.room.disk else { return 1 };
        let mut left_bytes = self.log_room_bytes(disk) - disk.slack_bytes as i64;
        let fits = |entry: &&Entry| {
            left_bytes -= entry_cost_bytes(entry.data.len() as u64, disk);
            left_bytes >= 0
        };
        entries.iter().take_while(fits).count().max(1)
    }

    /// Whether a follower has room for what its leader sends.
    pub(crate) fn follow_claim(&mut self, group: GroupId, note: RoomNote, entry_bytes: u64) -> bool {
        let (claim, to_learner, wisher) = match note {
            RoomNote::Claim { claim, to_learner } => (claim, to_learner, None),
            RoomNote::Wish { claim, to_learner, section } => (claim, to_learner, Some(section)),
            _ => return true,
        };
        self.room.set_wisher(group, wisher);
        let taker = if to_learner { Taker::Learner } else { Taker::Essential };
        let in_memory = self.room.check_memory(group, claim.pages, taker);
        let taken = in_memory.and_then(|_| {
            match self.take_room(group, claim, entry_bytes, taker) {
                // The claim fits, and the log is not what is in its way. That leaves tries which only further entries will decide.
                Err(Shortage::Passing) if self.room.disk.is_some_and(|disk| disk.is_trimmed) => {
                    self.take_room(group, self.room.needs[&group].claim, entry_bytes, taker)
                }
                taken => taken,
            }
        });
        let need = self.room.needs.entry(group).or_default();
        need.is_copied |= to_learner;
        need.is_unhoused = taken == Err(Shortage::Lasting);
        let cause = match (in_memory, taken) {
            (_, Ok(_)) => {
                // A heartbeat needs none of the log's room.
                need.refusals.take_if(|it| entry_bytes > 0 || it.cause != Setback::AwaitsCheckpoint);
                return true;
            }
            (Err(Shortage::Lasting), _) => Setback::LacksMemory,
            (_, Err(Shortage::Lasting)) => Setback::LacksDisk,
            (_, Err(Shortage::Passing)) => Setback::AwaitsCheckpoint,
        };
        let now = self.inputs.clock.now;
        let (times, since) = need.refusals.map_or((0, now), |it| (it.times, it.since));
        need.refusals = Some(Refusals { cause, times: times.saturating_add(1), since, until: now });
        false
    }

    /// The replicas that keep turning their leaders down, why, and how often they have.
    pub fn refusals(&self) -> impl Iterator<Item = (GroupId, Setback, u32)> {
        self.room.needs.iter().filter_map(|(&group, need)| {
            let Refusals { cause, times, since, until } = need.refusals?;
            let is_lasting = cause != Setback::AwaitsCheckpoint || until >= since + self.timers.give_up;
            (is_lasting && self.clock.now < until + self.timers.give_up).then_some((group, cause, times))
        })
    }

    /// Takes room for entries that lead through so many pages, though the group has since shrunk. A replica that `is_replaying`
    /// only logs them, and applies them as its memory allows.
    pub(crate) fn pass_through(
        &mut self,
        group: GroupId,
        pages: u64,
        is_replaying: bool,
    ) -> Result<(), Shortage> {
        self.room.check_memory(group, pages, Taker::Essential)?;
        if !is_replaying {
            self.room.check_passage(group, pages)?;
        }
        self.room.note_peak(group, pages);
        Ok(())
    }
}
