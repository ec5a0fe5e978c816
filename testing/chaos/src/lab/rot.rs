//! Flips a bit in every file of every disk, but never in the last copy of an entry or of a page.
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
use holdfast_wire::disk::Record;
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
            if let Some(at) = plan.choose(disk, &bytes, rng) {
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

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Datum {
    Entry(GroupId, Position),
    Page(PageNo),
}

#[derive(Default)]
struct Content {
    /// One bad bit in these bytes costs the disk that datum. Elsewhere in a file it costs none.
    data: Vec<(Range<usize>, Datum)>,
    bases: Vec<(GroupId, Position)>,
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
                        Record::Base { group, at, .. } => self.bases.push((group, at)),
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

#[derive(Default)]
struct Holdings {
    held: BTreeSet<Datum>,
    damaged: BTreeSet<Datum>,
    /// The index of each group's last base.
    bases: BTreeMap<GroupId, u64>,
}

impl Holdings {
    /// A node reads no entry that its checkpoint has replaced.
    fn can_lend(&self, group: GroupId, at: Position) -> bool {
        let entry = Datum::Entry(group, at);
        self.held.contains(&entry)
            && !self.damaged.contains(&entry)
            && Some(&at.index) > self.bases.get(&group)
    }
}

struct Plan {
    disks: Vec<Holdings>,
}

impl Plan {
    fn new(disks: usize) -> Plan {
        Plan { disks: (0..disks).map(|_| Holdings::default()).collect() }
    }

    /// Every file is surveyed before any bit is chosen.
    fn survey(&mut self, disk: usize, file: &[u8]) {
        let Content { data, bases } = Content::of(file);
        let holdings = &mut self.disks[disk];
        holdings.held.extend(data.into_iter().map(|(_, datum)| datum));
        for (group, at) in bases {
            let index = holdings.bases.entry(group).or_default();
            *index = at.index.max(*index);
        }
    }

    /// The first copy may always go: if it is the only one, then it is not committed, or the other disks have it in another form.
    /// A second copy of a page may not, since a third may be of no use without an entry that has gone that way.
    fn must_stay(&self, disk: usize, datum: Datum) -> bool {
        let others = || self.disks.iter().enumerate().filter(|&(other, _)| other != disk).map(|(_, it)| it);
        others().any(|other| other.damaged.contains(&datum))
            && match datum {
                Datum::Entry(group, at) => !others().any(|other| other.can_lend(group, at)),
                Datum::Page(_) => true,
            }
    }

    /// A byte that is not zero, within the middle half of the disk's own part of those bytes. If that one must stay, any other.
    fn choose(&mut self, disk: usize, file: &[u8], rng: &mut impl Rng) -> Option<usize> {
        let data = Content::of(file).data;
        let must_stay = |(_, datum): &&(Range<usize>, Datum)| self.must_stay(disk, *datum);
        let spared: Vec<&Range<usize>> = data.iter().filter(must_stay).map(|(bytes, _)| bytes).collect();
        let may_go = |at: &usize| !spared.iter().any(|bytes| bytes.contains(at));
        let used = || (0..file.len()).filter(|&at| file[at] != 0);
        let draw: f64 = rng.random_range(0.25..0.75);
        let first = share_of(used(), (disk as f64 + draw) / self.disks.len() as f64);
        let at = first.filter(may_go).or_else(|| share_of(used().filter(may_go), 2.0 * (draw - 0.25)))?;
        let lost = data.iter().filter(|(bytes, _)| bytes.contains(&at)).map(|&(_, datum)| datum);
        self.disks[disk].damaged.extend(lost);
        Some(at)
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
        storage.log.mark_end().unwrap();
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
                let at = plan.choose(nth, &disk.peek(&name), &mut rng).expect("every file loses a bit");
                disk.tamper(&name, |bytes| bytes[at] ^= 1);
                if forgets {
                    plan.disks[nth].damaged.clear();
                }
            }
        }
        let mut opened = disks.each_ref().map(open);
        let lacks = |storage: &mut Storage, index| matches!(storage.recall.read(GROUP, index, 1), DiskEvent::Read { entries, .. } if entries.is_empty());
        (1..=ENTRIES).map(|index| opened.iter_mut().map(|it| usize::from(lacks(it, index))).sum()).collect()
    }

    #[test]
    fn an_entry_goes_bad_on_all_disks_but_one_where_places_alone_would_leave_none() {
        for seed in 0..20 {
            assert_eq!(bad_copies(seed, true).into_iter().max(), Some(3), "seed {seed}");
            assert_eq!(bad_copies(seed, false).into_iter().max(), Some(2), "seed {seed}");
        }
    }
}
