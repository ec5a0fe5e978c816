//! Flips a bit in every file of every disk, but never in the last usable copy of an entry or of a page.
//!
//! Places in a file do not ensure that. An entry may fill a third of a segment, and each node cuts its log into segments of its own.
//! So this reads the disk format far enough to tell what a byte belongs to, with none of storage's code.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use anyhow::Result;
use holdfast_wire::GroupId;
use holdfast_wire::chunk::ChunkContent;
use holdfast_wire::disk::{FileId, Record};
use holdfast_wire::ids::Position;
use holdfast_wire::space::PageNo;
use rand::Rng;

/// Smaller files hold no data of a group.
const LEAST_FILE_BYTES: u64 = 4096;
const HEADER_BYTES: usize = 24;

/// The nodes must be stopped or paused. Returns how many bits.
pub fn rot(dirs: &[PathBuf], rng: &mut impl Rng) -> Result<u64> {
    let mut plan = Plan::new(dirs.len());
    for (disk, dir) in dirs.iter().enumerate() {
        for path in files(dir)? {
            plan.survey(disk, &fs::read(path)?);
        }
    }
    let mut flipped = 0;
    for (disk, dir) in dirs.iter().enumerate() {
        for path in files(dir)? {
            let bytes = fs::read(&path)?;
            if let Some(at) = plan.choose(disk, checkpoint_in(&path), &bytes, rng) {
                let file = File::options().write(true).open(path)?;
                file.write_all_at(&[bytes[at] ^ 1], at as u64)?;
                file.sync_all()?;
                flipped += 1;
            }
        }
    }
    Ok(flipped)
}

fn files(dir: &Path) -> Result<Vec<PathBuf>> {
    let mut paths = Vec::new();
    for entry in fs::read_dir(dir)? {
        let entry = entry?;
        if entry.file_type()?.is_file() && entry.metadata()?.len() >= LEAST_FILE_BYTES {
            paths.push(entry.path());
        }
    }
    Ok(paths)
}

fn checkpoint_in(path: &Path) -> Option<FileId> {
    FileId::from_str_radix(path.file_name()?.to_str()?.strip_prefix("checkpoint-")?, 16).ok()
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Datum {
    Entry(GroupId, Position),
    Page(PageNo),
}

#[derive(Default)]
struct Content {
    /// One bad bit in these bytes costs the disk that datum. Elsewhere in a file it costs none.
    data: Vec<(Range<usize>, Datum)>,
    bases: Vec<(GroupId, Position, Option<FileId>)>,
}

impl Content {
    /// It searches for the tags, since earlier damage may have broken the chain of lengths.
    fn of(bytes: &[u8]) -> Content {
        let mut content = Content::default();
        let mut at = 0;
        while let Some(skipped) = bytes[at..].iter().position(|&byte| byte == b'C') {
            at += skipped;
            at = content.add_frame(bytes, at).unwrap_or(at + 1);
        }
        content
    }

    /// Returns where it ends, if a cell or a chunk begins there.
    fn add_frame(&mut self, bytes: &[u8], at: usize) -> Option<usize> {
        let (tag, rest) = bytes[at..].split_first_chunk::<4>()?;
        let start = at + HEADER_BYTES;
        let end = start + u32::from_le_bytes(*rest.first_chunk()?) as usize;
        let mut payload = bytes.get(start..end)?;
        match tag {
            b"CELL" => {
                while !payload.is_empty() {
                    let (record, later) = postcard::take_from_bytes(payload).ok()?;
                    match record {
                        Record::Entry { group, entry } => {
                            self.data.push((at..end, Datum::Entry(group, entry.at)))
                        }
                        Record::Base { group, at, file, .. } => self.bases.push((group, at, file)),
                        _ => {}
                    }
                    payload = later;
                }
            }
            b"CHNK" => {
                // Any other chunk is in its file twice.
                let ChunkContent::Pages(runs) = ChunkContent::of(payload)? else { return Some(end) };
                let mut from = start;
                for (run, pages) in runs {
                    self.data
                        .extend(pages.into_iter().map(|page| (from..from + run.len(), Datum::Page(page))));
                    from += run.len();
                }
            }
            _ => return None,
        }
        Some(end)
    }
}

/// One disk's replica of a group.
#[derive(Default)]
struct Holding {
    /// The index of its last base.
    base: u64,
    /// The checkpoints that bases of that index name.
    files: BTreeSet<FileId>,
    /// Those that are intact.
    entries: BTreeSet<Position>,
    lost_pages: BTreeSet<PageNo>,
}

impl Holding {
    /// A node reads no entry that its checkpoint has replaced.
    fn can_lend(&self, at: Position) -> bool {
        at.index > self.base && self.entries.contains(&at)
    }
}

#[derive(Default)]
struct Group {
    /// By disk.
    holdings: BTreeMap<usize, Holding>,
    /// The latest term that any disk has at each index.
    terms: BTreeMap<u64, u64>,
}

impl Group {
    fn newest_base(&self) -> u64 {
        self.holdings.values().map(|it| it.base).max().unwrap_or(0)
    }

    /// The last index that a checkpoint has replaced and that no disk can lend. The pages of older checkpoints are of no use.
    fn gap(&self) -> u64 {
        let is_lent = |index| {
            let at = self.terms.get(&index).map(|&term| Position { term, index });
            at.is_some_and(|at| self.holdings.values().any(|it| it.can_lend(at)))
        };
        (1..=self.newest_base()).rfind(|&index| !is_lent(index)).unwrap_or(0)
    }

    fn has_page(&self, page: PageNo, gap: u64, without: Option<usize>) -> bool {
        let mut others = self.holdings.iter().filter(|&(&disk, _)| Some(disk) != without);
        others.any(|(_, it)| it.base >= gap && !it.lost_pages.contains(&page))
    }

    fn needs_entry(&self, disk: usize, at: Position, gap: u64) -> bool {
        let is_last_copy = self.holdings.iter().all(|(&other, it)| it.can_lend(at) == (other == disk));
        let mut lost_pages = self.holdings.values().flat_map(|it| &it.lost_pages);
        is_last_copy
            && (at.index > self.newest_base()
                || lost_pages.any(|&page| !self.has_page(page, gap.max(at.index), None)))
    }
}

struct Plan {
    disks: usize,
    groups: BTreeMap<GroupId, Group>,
}

impl Plan {
    fn new(disks: usize) -> Plan {
        Plan { disks, groups: BTreeMap::new() }
    }

    /// Every file is surveyed before any bit is chosen.
    fn survey(&mut self, disk: usize, file: &[u8]) {
        let Content { data, bases } = Content::of(file);
        for (_, datum) in data {
            let Datum::Entry(group, at) = datum else { continue };
            let group = self.groups.entry(group).or_default();
            let term = group.terms.entry(at.index).or_default();
            *term = at.term.max(*term);
            group.holdings.entry(disk).or_default().entries.insert(at);
        }
        for (group, at, file) in bases {
            let holding = self.groups.entry(group).or_default().holdings.entry(disk).or_default();
            if at.index > holding.base {
                holding.base = at.index;
                holding.files.clear();
            }
            holding.files.extend(file.filter(|_| at.index == holding.base));
        }
    }

    /// The group whose state the disk has in that checkpoint, unless a later one has replaced it.
    fn owner(&self, disk: usize, checkpoint: FileId) -> Option<GroupId> {
        let owns = |group: &Group| group.holdings.get(&disk).is_some_and(|it| it.files.contains(&checkpoint));
        self.groups.iter().find(|(_, group)| owns(group)).map(|(&id, _)| id)
    }

    /// A byte that is not zero, within the middle half of the disk's own part of those bytes. If that one must stay, any other.
    fn choose(
        &mut self,
        disk: usize,
        checkpoint: Option<FileId>,
        file: &[u8],
        rng: &mut impl Rng,
    ) -> Option<usize> {
        let data = Content::of(file).data;
        let owner = checkpoint.and_then(|file| self.owner(disk, file));
        let gaps: BTreeMap<GroupId, u64> = self.groups.iter().map(|(&id, group)| (id, group.gap())).collect();
        let must_stay = |(_, datum): &&(Range<usize>, Datum)| match *datum {
            Datum::Entry(id, at) => self.groups[&id].needs_entry(disk, at, gaps[&id]),
            Datum::Page(page) => {
                owner.is_some_and(|id| !self.groups[&id].has_page(page, gaps[&id], Some(disk)))
            }
        };
        let spared: Vec<&Range<usize>> = data.iter().filter(must_stay).map(|(bytes, _)| bytes).collect();
        let may_go = |at: &usize| !spared.iter().any(|bytes| bytes.contains(at));
        let used = || (0..file.len()).filter(|&at| file[at] != 0);
        let draw: f64 = rng.random_range(0.25..0.75);
        let first = share_of(used(), (disk as f64 + draw) / self.disks as f64);
        let at = first.filter(may_go).or_else(|| share_of(used().filter(may_go), 2.0 * (draw - 0.25)))?;
        for &(_, datum) in data.iter().filter(|(bytes, _)| bytes.contains(&at)) {
            self.note_loss(disk, owner, datum);
        }
        Some(at)
    }

    fn note_loss(&mut self, disk: usize, owner: Option<GroupId>, datum: Datum) {
        let group = if let Datum::Entry(group, _) = datum { Some(group) } else { owner };
        let Some(holding) = group.and_then(|id| self.groups.get_mut(&id)?.holdings.get_mut(&disk)) else {
            return;
        };
        match datum {
            Datum::Entry(_, at) => holding.entries.remove(&at),
            Datum::Page(page) => holding.lost_pages.insert(page),
        };
    }
}

fn share_of(mut places: impl Iterator<Item = usize> + Clone, share: f64) -> Option<usize> {
    let count = places.clone().count();
    places.nth((count as f64 * share) as usize)
}

#[cfg(test)]
mod tests {
    use holdfast_storage::{Config, Disk, Identity, MemoryDisk, Storage};
    use holdfast_wire::disk::{DiskEvent, Entry, Remains, Replay};
    use rand::SeedableRng;
    use rand::rngs::SmallRng;

    use super::*;

    const GROUP: GroupId = GroupId::Home(0);
    const ENTRIES: u64 = 30;

    struct Ignored;

    impl Replay for Ignored {
        fn record(&mut self, _: Record) {}
        fn chunk(&mut self, _: GroupId, _: bytes::Bytes) {}
        fn pages_lost(&mut self, _: GroupId, _: Vec<PageNo>) {}
        fn checkpoint_damaged(&mut self, _: GroupId) {}
        fn set_aside(&mut self, _: GroupId, _: Remains) {}
    }

    fn open(disk: &MemoryDisk) -> Storage {
        let config = Config { min_segment_bytes: 16 << 10, max_segment_bytes: 16 << 10, ..Config::default() };
        Storage::open(disk.clone(), Identity { cluster: 1, node: 0 }, config, &mut Ignored).unwrap()
    }

    /// Three entries fill a segment, and each disk's segments begin one entry later than those of the disk before.
    fn logged(nth: u64) -> MemoryDisk {
        let disk = MemoryDisk::new(0);
        let mut storage = open(&disk);
        let base =
            |group| Record::Base { group, file: None, at: Position::default(), members: Box::default() };
        let entry = |group, index| {
            let entry =
                Entry { at: Position { term: 1, index }, reconfigures: false, data: vec![7; 4000].into() };
            Record::Entry { group, entry }
        };
        let other = GroupId::Home(nth as u32 + 1);
        let records =
            [base(GROUP), base(other)].into_iter().chain((1..=nth).map(|index| entry(other, index)));
        for (batch, record) in (1..).zip(records.chain((1..=ENTRIES).map(|index| entry(GROUP, index)))) {
            storage.log.append(batch, vec![record]);
            storage.run(Default::default()).unwrap();
        }
        disk
    }

    /// For each entry, how many disks cannot read it back after the rot. A plan that `forgets` its earlier bits spares nothing.
    fn bad_copies(seed: u64, forgets: bool) -> Vec<usize> {
        let disks = [0, 1, 2].map(logged);
        let names = |disk: &MemoryDisk| disk.list().unwrap().into_iter().map(|(name, _)| name);
        let mut plan = Plan::new(disks.len());
        for (nth, disk) in disks.iter().enumerate() {
            names(disk).for_each(|name| plan.survey(nth, &disk.peek(&name)));
        }
        let mut rng = SmallRng::seed_from_u64(seed);
        for (nth, disk) in disks.iter().enumerate() {
            for name in names(disk).filter(|name| disk.peek(name).iter().any(|&byte| byte != 0)) {
                let sound = disk.peek(&name);
                let at = plan.choose(nth, None, &disk.peek(&name), &mut rng).expect("every file loses a bit");
                disk.tamper(&name, |bytes| bytes[at] ^= 1);
                if forgets {
                    plan.survey(nth, &sound);
                }
            }
        }
        let mut opened = disks.each_ref().map(open);
        let lacks = |storage: &mut Storage, index| matches!(storage.recall.read(GROUP, index, 1), DiskEvent::Read { entries, .. } if entries.iter().all(|it| it.at.index != index));
        (1..=ENTRIES).map(|index| opened.iter_mut().map(|it| usize::from(lacks(it, index))).sum()).collect()
    }

    /// Three disks with checkpoints at these indexes, and logs from there up to those.
    fn group_with(logs: [(u64, u64); 3]) -> Group {
        let holding = |(base, last)| {
            let entries = (base + 1..=last).map(|index| Position { term: 1, index }).collect();
            Holding { base, entries, ..Holding::default() }
        };
        Group {
            holdings: (0..).zip(logs.map(holding)).collect(),
            terms: (1..=30).map(|index| (index, 1)).collect(),
        }
    }

    fn lose_page(group: &mut Group, disk: usize) {
        group.holdings.get_mut(&disk).unwrap().lost_pages.insert(7);
    }

    #[test]
    fn a_page_may_go_bad_twice_if_the_third_copy_can_be_brought_up_to_date() {
        let mut group = group_with([(20, 30), (20, 30), (10, 30)]);
        lose_page(&mut group, 0);
        assert!(group.has_page(7, group.gap(), Some(1)));
        lose_page(&mut group, 1);
        assert!(!group.has_page(7, group.gap(), Some(2)));
        assert!(group.needs_entry(2, Position { term: 1, index: 15 }, group.gap()));
        assert!(!group.needs_entry(2, Position { term: 1, index: 25 }, group.gap()));
    }

    /// Disk 0 has checkpointed beyond the end of disk 1's log, and disk 2 loses an entry in between.
    #[test]
    fn even_the_first_copy_of_a_page_stays_if_no_other_is_of_use() {
        let mut group = group_with([(20, 30), (5, 12), (10, 30)]);
        let between = Position { term: 1, index: 15 };
        assert!(group.has_page(7, group.gap(), Some(0)) && !group.needs_entry(2, between, group.gap()));
        group.holdings.get_mut(&2).unwrap().entries.remove(&between);
        assert!(!group.has_page(7, group.gap(), Some(0)));
    }

    #[test]
    fn an_entry_goes_bad_on_all_disks_but_one_where_places_alone_would_leave_none() {
        for seed in 0..20 {
            assert_eq!(bad_copies(seed, true).into_iter().max(), Some(3), "seed {seed}");
            assert_eq!(bad_copies(seed, false).into_iter().max(), Some(2), "seed {seed}");
        }
    }
}
