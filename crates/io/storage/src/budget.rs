//! How the disk is shared out between the log, the checkpoints and a reserve, and when a checkpoint is due.
//!
//! A checkpoint rewrites a group's whole data, so a long log is cheaper: it may grow to four times the data,
//! if that fits. On a shared disk its [length](crate::length) varies. The reserve has room for one more checkpoint and for the base that names it, so the log can
//! never take the room that is needed to trim it. Nor can the batches that wait for the log: the node is told what is
//! [left](DiskRoom), and takes on no more.
//!
//! [Neighbours](crate::neighbours) all make the same sums from each other's notes. They have one reserve between them,
//! use it in turn, and divide what is left for logs in proportion to their wishes.

use holdfast_wire::GroupId;
use holdfast_wire::room::{DiskRoom, Footprint};

use crate::ledger::Ledger;
use crate::length::{LONG_PERCENT, OVERSHOOT_PERCENT};
use crate::neighbours::Note;

/// Segments are small next to the limit, since the log is trimmed in whole segments.
const SEGMENTS_PER_LIMIT: u64 = 32;
/// However full the disk, the log may have this many of the smallest segments.
const LEAST_SEGMENTS: u64 = 4;
/// A checkpoint is hurried once this much of the limit lies after its base.
const URGENT_PERCENT: u64 = 90;
/// What the data must leave beside its footprint, in slacks: two for the reserve, and three for the shortest logs.
const SLACKS_BESIDE_DATA: u64 = 5;
/// A log leaves room for a replay's spills as far as it can still be this many times its data.
const LOG_BESIDE_SPILLS: u64 = 2;
/// The protocol's pace in a hurry. It only decides how early a log that is short of room is slowed down.
const CHECKPOINT_BYTES_PER_S: u128 = 400 << 20;

/// The sizes of the log and its segments. Tests make them small.
#[derive(Clone, Copy, Debug)]
pub struct Config {
    /// The first segments are this small, so that a new node starts at once. A multiple of the block size.
    pub min_segment_bytes: u64,
    /// No segment is made larger than this in advance. A multiple of the block size.
    pub max_segment_bytes: u64,
    /// The size that the log aims to stay under, if the disk has that much. `None`: follow the data's size.
    pub log_limit_bytes: Option<u64>,
    /// The least that the limit is when it follows the data's size.
    pub least_limit_bytes: u64,
}

impl Default for Config {
    fn default() -> Config {
        Config {
            min_segment_bytes: 1 << 20,
            max_segment_bytes: 32 << 20,
            log_limit_bytes: None,
            least_limit_bytes: 256 << 20,
        }
    }
}

impl Config {
    /// For a [`crate::MemoryDisk`]: a few hundred flushes exercise every path.
    pub fn tiny() -> Config {
        Config {
            min_segment_bytes: 4 << 10,
            max_segment_bytes: 16 << 10,
            log_limit_bytes: None,
            least_limit_bytes: 64 << 10,
        }
    }
}

pub(crate) struct Budget {
    pub limit_bytes: u64,
    /// The size for new segments.
    pub segment_bytes: u64,
    pub note: Note,
    /// The neighbours' checkpoints and this node's do not all fit at once.
    pub takes_turns: bool,
    /// All that this node and its neighbours have or could take, by this one measurement.
    pub capacity_bytes: u64,
    /// By how much a measurement can be wrong: a deleted checkpoint's room comes back later than its name goes.
    pub error_bytes: u64,
    /// The limit that suits the data.
    usual_log_bytes: u64,
    /// The limit is that of a shared disk, and less than a disk of its own would give.
    is_shortened: bool,
    /// The slack that suits this disk's size.
    slack_bytes: u64,
    least_log_bytes: u64,
    /// What logs can still add to their files, beside the reserve and the data that has yet to be checkpointed.
    unclaimed_bytes: i64,
    /// What is free, or taken by this node's checkpoint out of the reserve.
    own_room_bytes: u64,
    /// This node's next checkpoint, and those that it may have to wait for.
    queued_checkpoint_bytes: u64,
    /// What the log could grow to before the disk counts as nearly full.
    most_log_bytes: u64,
    /// Of the neighbours' replicas.
    theirs: Footprint,
    nodes: u64,
}

/// The sizes of a node's next checkpoints.
#[derive(Default)]
struct Forecast {
    data_bytes: u64,
    /// The part of that which the present checkpoints lack.
    growth_bytes: u64,
    next_checkpoint_bytes: u64,
    footprint: Footprint,
}

impl Forecast {
    fn new(ledger: &Ledger, slack_bytes: u64, streaming: Option<(GroupId, u64)>) -> Forecast {
        let Ledger { catalogue, demand, .. } = ledger;
        let stored = |group| catalogue.get(group).map_or(0, |base| ledger.bytes_of(base));
        let logged = |group| catalogue.get(group).map_or(0, |base| base.logged_bytes);
        let said = |group| demand.groups.get(&group).map(|size| size.now_bytes.max(size.claimed_bytes));
        let known = |group| stored(group).max(said(group).unwrap_or(0));
        let baseless = demand.groups.keys().filter(|&&group| catalogue.get(group).is_none());
        let groups = catalogue.bases.keys().chain(catalogue.aside.keys()).chain(baseless).copied();
        let lasting = |group| demand.groups.get(&group).map_or(stored(group), |size| size.claimed_bytes);
        // A damaged replica may have nothing in memory, and will need a whole checkpoint all the same.
        let damaged = catalogue.aside.keys().map(|&group| stored(group));
        let largest =
            groups.clone().map(lasting).chain(damaged).fold(ledger.failed_checkpoint_bytes, u64::max);

        let mut forecast = Forecast::default();
        for group in groups {
            let at_most = known(group).max(stored(group) + logged(group));
            // Where the node has not said, groups are taken to be alike, and none to have grown by more than it has logged.
            let bytes = if said(group).is_some() { known(group) } else { at_most.min(largest) };
            // A checkpoint gathers the writes that are made while it is under way.
            let patch_bytes = match streaming {
                Some((streamed, before)) if streamed == group => logged(group).saturating_sub(before),
                _ => 0,
            };
            let patched = said(group).map_or(0, |said| said + patch_bytes);
            let next = at_most.min(largest + largest / 2 + slack_bytes).max(patched);
            forecast.data_bytes += bytes;
            forecast.growth_bytes += bytes.max(patched) - stored(group);
            forecast.next_checkpoint_bytes = forecast.next_checkpoint_bytes.max(next);
            let lasting_bytes = demand.groups.get(&group).map_or(bytes, |size| size.claimed_bytes);
            forecast.footprint = forecast.footprint.with(lasting_bytes);
        }
        forecast
    }
}

impl Budget {
    /// `shared_percent`: the log's [length](crate::length) if there are neighbours.
    /// `streaming`: the group whose checkpoint has been asked for, and what it had logged by then.
    pub fn new(
        config: &Config,
        ledger: &Ledger,
        free_bytes: u64,
        neighbours: &[Note],
        shared_percent: u64,
        streaming: Option<(GroupId, u64)>,
    ) -> Budget {
        let theirs = |part: fn(&Note) -> u64| neighbours.iter().map(part).sum::<u64>();
        let passing_bytes = ledger.unnamed_checkpoint_bytes();
        // What is kept for a repair is this node's too, and comes back once that has had the room to end.
        let files_bytes = ledger.checkpoint_bytes.values().chain(ledger.kept.values()).sum::<u64>();
        let held_bytes = ledger.log_bytes() + files_bytes - passing_bytes;
        let room_bytes = free_bytes + passing_bytes + theirs(|note| note.passing_bytes);
        let capacity = room_bytes + held_bytes + theirs(|note| note.held_bytes);
        let slack_bytes = (capacity / 32).clamp(config.min_segment_bytes, 2 * config.max_segment_bytes);

        let Forecast { data_bytes, growth_bytes, next_checkpoint_bytes, footprint } =
            Forecast::new(ledger, slack_bytes, streaming);
        // A replay can write no checkpoint, so what it logs meanwhile must leave the room for spills.
        let may_spill = ledger.demand.spills_above_bytes.is_some_and(|bytes| data_bytes > bytes);
        let spill_bytes = if may_spill { data_bytes } else { 0 };
        let unspilled_bytes =
            if ledger.is_replaying { spill_bytes.saturating_sub(ledger.spilled_bytes()) } else { 0 };
        let growth_bytes = growth_bytes + unspilled_bytes;
        let percent = if neighbours.is_empty() { LONG_PERCENT } else { shared_percent };
        let usual_log_bytes = data_bytes * percent / 100;
        let following = usual_log_bytes.max(config.least_limit_bytes);
        let wished_log_bytes = config.log_limit_bytes.unwrap_or(following).clamp(1, capacity.max(1));
        let note = Note {
            held_bytes,
            passing_bytes,
            // So that all logs make way for it.
            data_bytes: data_bytes + ledger.demand.wanted_bytes,
            next_checkpoint_bytes,
            growth_bytes,
            footprint,
            wished_log_bytes,
            ..Note::default()
        };

        let next_checkpoints = || neighbours.iter().chain([&note]).map(|note| note.next_checkpoint_bytes);
        let reserve_bytes = next_checkpoints().max().unwrap_or(0) + slack_bytes;
        let unused =
            capacity.saturating_sub(note.data_bytes + theirs(|note| note.data_bytes) + 3 * slack_bytes);
        let all_wishes = wished_log_bytes + theirs(|note| note.wished_log_bytes);
        let takes_turns =
            !neighbours.is_empty() && unused < all_wishes + next_checkpoints().sum::<u64>() + slack_bytes;
        let share = wished_log_bytes as f64 / all_wishes as f64;
        let fitting = (unused.saturating_sub(reserve_bytes) as f64 * share) as u64;
        let fitting = fitting.saturating_sub(spill_bytes).max(fitting.min(LOG_BESIDE_SPILLS * data_bytes));
        let least_log_bytes = LEAST_SEGMENTS * config.min_segment_bytes;
        let limit_bytes = wished_log_bytes.min(fitting).max(least_log_bytes);

        let segment_bytes = (limit_bytes / SEGMENTS_PER_LIMIT).min(ledger.log_bytes() / 2);
        let segment_bytes = segment_bytes.clamp(config.min_segment_bytes, config.max_segment_bytes);
        Budget {
            limit_bytes,
            segment_bytes: segment_bytes - segment_bytes % config.min_segment_bytes,
            usual_log_bytes,
            is_shortened: percent < LONG_PERCENT
                && config.log_limit_bytes.is_none()
                && following == usual_log_bytes,
            slack_bytes,
            least_log_bytes,
            note,
            takes_turns,
            capacity_bytes: capacity + ledger.spare_checkpoint.map_or(0, |(_, bytes)| bytes),
            error_bytes: reserve_bytes,
            unclaimed_bytes: room_bytes as i64
                - (reserve_bytes + growth_bytes + theirs(|note| note.growth_bytes)) as i64,
            theirs: neighbours
                .iter()
                .map(|note| note.footprint)
                .fold(Footprint::default(), Footprint::beside),
            nodes: 1 + neighbours.len() as u64,
            own_room_bytes: free_bytes + passing_bytes,
            queued_checkpoint_bytes: if takes_turns {
                next_checkpoints().sum()
            } else {
                next_checkpoint_bytes
            },
            most_log_bytes: fitting + (slack_bytes as f64 * share) as u64,
        }
    }

    /// Whether a new segment leaves the reserve alone.
    pub fn log_may_grow(&self, ledger: &Ledger) -> bool {
        ledger.log_bytes() < self.least_log_bytes || self.unclaimed_bytes >= self.segment_bytes as i64
    }

    /// Whether segments that are not in use must go: they are over the limit, or have the room of the next checkpoint.
    pub fn is_exceeded(&self, ledger: &Ledger) -> bool {
        let overshoot_percent = if self.is_shortened && self.is_roomy() { OVERSHOOT_PERCENT } else { 0 };
        ledger.log_bytes() > self.limit_bytes * (100 + overshoot_percent) / 100 || self.unclaimed_bytes < 0
    }

    /// What can still be logged, beyond the head segment.
    fn left_bytes(&self, ledger: &Ledger) -> i64 {
        self.unclaimed_bytes + ledger.spare_bytes() as i64
    }

    /// Whether the disk is nearly full. It takes more room to end that state than to avoid it.
    pub fn is_low(&self, ledger: &Ledger, was_low: bool) -> bool {
        let margin = if was_low { 2 * self.slack_bytes } else { self.slack_bytes };
        self.left_bytes(ledger) < margin as i64
    }

    /// Whether some write has to wait for the log to be trimmed.
    pub fn is_in_the_way(&self, ledger: &Ledger) -> bool {
        let wanted_bytes = ledger.demand.wanted_bytes;
        wanted_bytes > 0 && self.left_bytes(ledger) < (self.slack_bytes + wanted_bytes) as i64
    }

    /// Whether trimming can make room for a log, on a disk of this capacity.
    pub fn fits_a_log(&self, capacity_bytes: u64) -> bool {
        let most_bytes = self.most_footprint_bytes(capacity_bytes) + self.slack_bytes as i64;
        self.note.footprint.beside(self.theirs).bytes() <= most_bytes
    }

    fn most_footprint_bytes(&self, capacity_bytes: u64) -> i64 {
        capacity_bytes as i64 - (SLACKS_BESIDE_DATA * self.slack_bytes) as i64
    }

    /// What the node is told.
    pub fn room(&self, ledger: &Ledger, capacity_bytes: u64, is_trimmed: bool) -> DiskRoom {
        let claims = ledger.demand.groups.values().map(|size| size.claimed_bytes);
        let own = claims.fold(Footprint::default(), Footprint::with);
        let unlisted_bytes = self.note.footprint.all_bytes - own.all_bytes;
        DiskRoom {
            logged_bytes: ledger.logged_bytes.min(ledger.demand.logged_bytes),
            own,
            neighbours: self.theirs,
            nodes: self.nodes,
            most_footprint_bytes: self.most_footprint_bytes(capacity_bytes) - unlisted_bytes as i64,
            log_bytes: self.left_bytes(ledger),
            unwritten_bytes: ledger.unwritten_bytes(),
            last_segment_bytes: ledger
                .kept_spares()
                .last()
                .or(ledger.written.back())
                .map_or(0, |it| it.bytes),
            checkpoint_bytes: self.own_room_bytes,
            spill_bytes: (self.own_room_bytes + ledger.spilled_bytes())
                .saturating_sub(self.note.footprint.largest_bytes + self.slack_bytes / 2),
            slack_bytes: self.slack_bytes,
            is_trimmed: ledger.demand.wanted_bytes > 0 && is_trimmed,
        }
    }

    /// The rate at which this log's room would last until a checkpoint that is due is written. It falls as the room
    /// goes, so writers that outrun the checkpoints are slowed down instead of being refused.
    pub fn brake_bytes_per_s(&self, ledger: &Ledger) -> u64 {
        let mut left_bytes = u64::try_from(self.left_bytes(ledger) - self.slack_bytes as i64).unwrap_or(0);
        if self.takes_turns {
            // The free room is not all this log's, and the checkpoints before its own may take more of it.
            let used_bytes = ledger.log_bytes() - ledger.spare_bytes();
            left_bytes = left_bytes.min(self.most_log_bytes.saturating_sub(used_bytes));
        }
        let rate =
            u128::from(left_bytes) * CHECKPOINT_BYTES_PER_S / u128::from(self.queued_checkpoint_bytes.max(1));
        rate.try_into().unwrap_or(u64::MAX)
    }

    /// Whether the group's checkpoint would fit if it began now.
    pub fn has_room_for(&self, ledger: &Ledger, group: GroupId) -> bool {
        present_bytes(ledger, group) <= self.own_room_bytes
    }

    /// The groups whose checkpoints would be much smaller if they were written again, each with what it would take.
    pub fn shrunken<'a>(&self, ledger: &'a Ledger) -> impl Iterator<Item = (GroupId, u64)> + 'a {
        let worth_bytes = self.slack_bytes / 16;
        ledger.catalogue.bases.iter().filter_map(move |(&group, base)| {
            let bytes = present_bytes(ledger, group);
            (bytes + worth_bytes < ledger.bytes_of(base)).then_some((group, bytes))
        })
    }

    pub fn urgency(&self, ledger: &Ledger) -> u64 {
        ledger.catalogue.oldest().map_or(0, |(_, base)| ledger.age_bytes(base.place) * 100 / self.limit_bytes)
    }

    /// Whether the log is long enough, and far enough from its limit, for a checkpoint to be written at leisure.
    pub fn has_time(&self, ledger: &Ledger) -> bool {
        self.limit_bytes >= self.usual_log_bytes && self.is_roomy() && self.urgency(ledger) < URGENT_PERCENT
    }

    fn is_roomy(&self) -> bool {
        self.most_log_bytes / 2 >= self.note.wished_log_bytes.max(self.limit_bytes) && !self.takes_turns
    }

    /// Whether a file is too long to free in passing, is of use to the next checkpoint, and takes nobody's room.
    pub fn affords_spare_checkpoint(&self, config: &Config, bytes: u64) -> bool {
        self.is_roomy() && (config.max_segment_bytes..=2 * self.note.next_checkpoint_bytes).contains(&bytes)
    }

    /// A checkpoint that is small beside the slack, such as the root's, need not wait.
    pub fn needs_turn(&self, ledger: &Ledger, group: GroupId) -> bool {
        let base = &ledger.catalogue.bases[&group];
        let bytes = present_bytes(ledger, group).max(ledger.bytes_of(base) + base.logged_bytes);
        self.takes_turns && bytes > self.slack_bytes / 16
    }

    /// The group to checkpoint now, if any: one that is damaged on the disk or has shrunk, or else the one with the oldest base.
    ///
    /// Each base is due when three quarters of the limit lie after it, which leaves time to write the
    /// checkpoint, or half if it must wait for its turn. Bases that would fall due together are brought forward, one even step apart.
    pub fn checkpoint_due(&self, ledger: &Ledger, log_is_stuck: bool) -> Option<GroupId> {
        let rotten = ledger.catalogue.bases.iter().find(|(_, base)| base.is_rotten);
        if let Some((&group, _)) = rotten.filter(|(group, _)| self.has_room_for(ledger, **group)) {
            return Some(group);
        }
        let shrunken = ledger.demand.shrunken.filter(|group| ledger.catalogue.bases.contains_key(group));
        if let Some(group) = shrunken.filter(|&group| !log_is_stuck && self.has_room_for(ledger, group)) {
            return Some(group);
        }
        let (group, base) = ledger.catalogue.oldest()?;
        let frees_nothing = base.place.spot.segment >= ledger.written.back()?.number;
        if frees_nothing {
            return None;
        }
        let mut ages: Vec<u64> =
            ledger.catalogue.bases.values().map(|base| ledger.age_bytes(base.place)).collect();
        ages.sort_unstable();
        let due_age = self.limit_bytes / 4 * if self.takes_turns { 2 } else { 3 };
        let step = due_age / ages.len() as u64;
        let due = ages.iter().rev().zip(0..).any(|(age, ahead)| age + ahead * step >= due_age);
        (due || log_is_stuck).then_some(group)
    }
}

/// What the checkpoint of a group that has a base would take now, as far as is known.
fn present_bytes(ledger: &Ledger, group: GroupId) -> u64 {
    let said = ledger.demand.groups.get(&group).map(|size| size.now_bytes);
    said.unwrap_or_else(|| ledger.bytes_of(&ledger.catalogue.bases[&group]))
}

#[cfg(test)]
mod tests {
    use holdfast_wire::room::Size;

    use super::*;
    use crate::ledger::Segment;

    const MIB: u64 = 1 << 20;

    /// Of one of so many nodes on a large disk, each of which has six groups and this much data.
    fn node(nodes: usize, data_mib: u64, config: Config) -> (Budget, Ledger) {
        let mut ledger = Ledger::default();
        let size = Size { now_bytes: data_mib * MIB / 6, claimed_bytes: data_mib * MIB / 6 };
        ledger.demand.groups.extend((0..6).map(|home| (GroupId::Home(home), size)));
        let budget = |neighbours: &[Note]| Budget::new(&config, &ledger, 1 << 40, neighbours, 100, None);
        (budget(&vec![budget(&[]).note; nodes - 1]), ledger)
    }

    #[test]
    fn only_neighbours_have_short_logs() {
        let limit_mib = |nodes| node(nodes, 600, Config::default()).0.limit_bytes / MIB;
        assert_eq!([1, 6].map(limit_mib), [2400, 600]);
    }

    #[test]
    fn only_a_log_that_was_shortened_keeps_segments_beyond_its_limit() {
        let gives_up = |nodes, log_limit_bytes, log_mib: u64| {
            let (budget, mut ledger) = node(nodes, 600, Config { log_limit_bytes, ..Config::default() });
            ledger.spare.push_back(Segment { number: 0, bytes: log_mib * MIB });
            budget.is_exceeded(&ledger)
        };
        assert_eq!([750, 751].map(|log_mib| gives_up(6, None, log_mib)), [false, true]);
        assert!(gives_up(6, Some(600 * MIB), 601));
        assert!(gives_up(1, None, 2401));
    }
}
