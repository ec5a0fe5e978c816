//! The backup file. All numbers are little-endian, and all places are offsets from the start of the space.
//!
//! It starts with [`MAGIC`] and the [`FORMAT`]. Records follow: a kind (1 byte), a length (4), a body, and the XXH3
//! of those three (8), seeded with the one before, and the first with the format. So none can be changed, dropped or moved. The last is [`END`].

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{self, ErrorKind, Read, Write};
use std::path::Path;

use holdfast_wire::fields::{Fields, put_varint};
use holdfast_wire::levels::{LEVELS, Level};
use holdfast_wire::space::{Lines, MAX_SPACE_BYTES, PAGE_BYTES, PageNo};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{BackupError, Summary};
use crate::heap::books::{Era, GRANULE};
use crate::heap::memory::Bytes;
use crate::heap::{Merger, RootValue, Roots};

const MAGIC: &[u8; 16] = b"holdfast backup\n";
pub const FORMAT: u32 = 6;
/// It has no [`PACKED_BLOCKS`] record. It is written until the cluster is at level 4.
const FORMAT_WITHOUT_PACKING: u32 = 5;
/// All its blocks are of the old era.
const FORMAT_WITHOUT_ERAS: u32 = 4;
/// It has no [`ROOT`] record.
const FORMAT_WITHOUT_LAYOUTS: u32 = 3;
/// It has no [`SALVAGED`] record, and its first checksum is seeded with 0. Data comes from the former disk format this way.
pub const FORMER_FORMAT: u32 = 2;

/// Some pages, each its number (8), a bit for each line that follows (8), and those lines. The first pass leaves out
/// pages that are all zero.
const PAGES: u8 = 1;
/// Some of the heap's blocks, each its start (8) and end (8), in the order of their starts. The end may have [`NEW_ERA`] added.
const BLOCKS: u8 = 2;
const NEW_ERA: u64 = 1;
/// Before format 4: a root's address (8), its type's tag (8), and its name.
const ROOT_WITHOUT_LAYOUT: u8 = 3;
const END: u8 = 4;
/// Another pass begins: what follows is laid over what came before. Within a pass no page comes twice.
const PASS: u8 = 5;
/// The backup was taken from a salvage.
const SALVAGED: u8 = 6;
/// A root's address (8), its type's tag (8), its layout's address, length and hash (8 each), and its name.
const ROOT: u8 = 7;
/// In place of [`BLOCKS`], which for small blocks is as large as the data. Each is a varint: four times its length in granules, plus
/// [`NEW_ERA`] and [`MOVED`]. Without the latter it begins where the one before ends, and a record's first at 0.
const PACKED_BLOCKS: u8 = 8;
/// Another varint follows: how many granules the block's start lies after that of the one before.
const MOVED: u64 = 2;
const MAX_PACKED_BLOCK_BYTES: usize = 20;

const HEAD_BYTES: usize = 5;
const PAGE_HEAD_BYTES: usize = 16;
const MAX_BODY_BYTES: usize = 256 * (PAGE_HEAD_BYTES + PAGE_BYTES);

/// Whether a new backup may take this file's place: it is a backup itself, of any format, or it is empty.
pub fn may_replace(path: &Path) -> io::Result<bool> {
    let mut start = Vec::new();
    File::open(path)?.take(MAGIC.len() as u64).read_to_end(&mut start)?;
    Ok(start.is_empty() || start == MAGIC)
}

pub struct Writer<W> {
    out: W,
    format: u32,
    record: Vec<u8>,
    summary: Summary,
}

impl<W: Write> Writer<W> {
    pub fn begin(out: W) -> io::Result<Writer<W>> {
        Writer::begin_at(LEVELS.newest, out)
    }

    /// In a format that every release of this level reads.
    pub fn begin_at(level: Level, mut out: W) -> io::Result<Writer<W>> {
        let format = if level >= Level::FOURTH { FORMAT } else { FORMAT_WITHOUT_PACKING };
        out.write_all(&[&MAGIC[..], &format.to_le_bytes()].concat())?;
        Ok(Writer {
            out,
            format,
            record: Vec::new(),
            summary: Summary { checksum: format.into(), ..Summary::default() },
        })
    }

    pub fn mark_as_salvaged(&mut self) -> io::Result<()> {
        self.summary.is_salvaged = true;
        self.record(SALVAGED, |_| {})
    }

    fn record(&mut self, kind: u8, fill: impl FnOnce(&mut Vec<u8>)) -> io::Result<()> {
        let record = &mut self.record;
        record.clear();
        record.resize(HEAD_BYTES, kind);
        fill(record);
        let len = (record.len() - HEAD_BYTES) as u32;
        record[1..HEAD_BYTES].copy_from_slice(&len.to_le_bytes());
        self.summary.checksum = xxh3_64_with_seed(record, self.summary.checksum);
        record.extend(self.summary.checksum.to_le_bytes());
        self.out.write_all(record)
    }

    pub fn pages<'a>(&mut self, pass: u32, pages: impl Iterator<Item = (Lines, &'a [u8])>) -> io::Result<()> {
        while self.summary.later_passes < pass {
            self.summary.later_passes += 1;
            self.record(PASS, |_| {})?;
        }
        let mut pages = pages.filter(|(_, bytes)| pass > 0 || *bytes != [0; PAGE_BYTES]).peekable();
        while pages.peek().is_some() {
            let mut len_bytes = 0;
            self.record(PAGES, |body| {
                let room = MAX_BODY_BYTES + HEAD_BYTES - PAGE_HEAD_BYTES;
                while let Some((lines, bytes)) = pages.next_if(|(_, bytes)| body.len() + bytes.len() <= room)
                {
                    pack(lines, bytes, body);
                    len_bytes += bytes.len();
                }
            })?;
            self.summary.count(len_bytes);
        }
        Ok(())
    }

    /// After all pages, and in address order.
    pub fn blocks(&mut self, blocks: &[(Bytes, Era)]) -> io::Result<()> {
        self.summary.blocks += blocks.len();
        if self.format == FORMAT {
            let mut records = blocks.chunks(MAX_BODY_BYTES / MAX_PACKED_BLOCK_BYTES);
            return records
                .try_for_each(|blocks| self.record(PACKED_BLOCKS, |body| pack_blocks(blocks, body)));
        }
        blocks.chunks(MAX_BODY_BYTES / 16).try_for_each(|blocks| {
            self.record(BLOCKS, |body| {
                for (block, era) in blocks {
                    let end = if *era == Era::New { block.end | NEW_ERA } else { block.end };
                    body.extend([block.start, end].map(u64::to_le_bytes).as_flattened());
                }
            })
        })
    }

    pub fn end(mut self, roots: &Roots) -> io::Result<Summary> {
        for (name, value) in roots {
            self.record(ROOT, |body| body.extend(value.to_bytes().iter().chain(name)))?;
        }
        self.record(END, |_| {})?;
        self.out.flush()?;
        Ok(Summary { roots: roots.len(), ..self.summary })
    }
}

impl Summary {
    fn count(&mut self, len_bytes: usize) {
        *(if self.later_passes == 0 { &mut self.data_bytes } else { &mut self.changed_bytes }) +=
            len_bytes as u64;
    }
}

fn pack(lines: Lines, bytes: &[u8], body: &mut Vec<u8>) {
    body.extend([lines.page, lines.mask].map(u64::to_le_bytes).as_flattened());
    body.extend_from_slice(bytes);
}

fn pack_blocks(blocks: &[(Bytes, Era)], body: &mut Vec<u8>) {
    let mut last = &(0..0);
    for (block, era) in blocks {
        assert!(
            (block.start | block.end).is_multiple_of(GRANULE) && block.start >= last.start,
            "blocks are aligned, and in order"
        );
        let is_moved = block.start != last.end;
        let marks = u64::from(*era == Era::New) * NEW_ERA + u64::from(is_moved) * MOVED;
        put_varint((block.end - block.start) / GRANULE * 4 + marks, body);
        if is_moved {
            put_varint((block.start - last.start) / GRANULE, body);
        }
        last = block;
    }
}

/// Those of a record of either kind. None if it is malformed.
fn unpack_blocks(kind: u8, body: &[u8]) -> Option<Vec<(Bytes, Era)>> {
    let era = |marked: u64| if marked & NEW_ERA != 0 { Era::New } else { Era::Old };
    if kind == BLOCKS {
        let (pairs, []) = body.as_chunks::<16>() else { return None };
        return Some(
            pairs.iter().map(|it| (word(it, 0)..word(it, 1) & !NEW_ERA, era(word(it, 1)))).collect(),
        );
    }
    let (mut fields, mut blocks, mut last) = (Fields(body), Vec::new(), 0..0);
    let after = |offset: u64, granules: u64| offset.checked_add(granules.checked_mul(GRANULE)?);
    while !fields.0.is_empty() {
        let head = fields.varint().ok()?;
        let start = if head & MOVED != 0 { after(last.start, fields.varint().ok()?)? } else { last.end };
        last = start..after(start, head / 4)?;
        blocks.push((last.clone(), era(head)));
    }
    Some(blocks)
}

fn word(bytes: &[u8], nth: usize) -> u64 {
    u64::from_le_bytes(bytes.as_chunks().0[nth])
}

/// The pages of one record.
pub struct Pages {
    pub pass: u32,
    record: Vec<u8>,
}

impl Pages {
    /// Whole pages that are from no file.
    pub fn whole(pass: u32, pages: &[(PageNo, Vec<u8>)]) -> Pages {
        let mut record = vec![PAGES; HEAD_BYTES];
        pages
            .iter()
            .for_each(|(page, bytes)| pack(Lines { page: *page, mask: u64::MAX }, bytes, &mut record));
        Pages { pass, record }
    }

    /// Takes pages from its start until they have so many bytes. None if it has none left.
    pub fn take(&mut self, enough_bytes: usize) -> Option<Pages> {
        let (mut end, mut taken_bytes) = (HEAD_BYTES, 0);
        for (_, bytes) in self.iter() {
            if taken_bytes >= enough_bytes {
                break;
            }
            taken_bytes += bytes.len();
            end += PAGE_HEAD_BYTES + bytes.len();
        }
        let rest = [&self.record[..HEAD_BYTES], &self.record[end..]].concat();
        let mut record = std::mem::replace(&mut self.record, rest);
        record.truncate(end);
        (end > HEAD_BYTES).then_some(Pages { pass: self.pass, record })
    }

    /// Ends early if the record is malformed.
    pub fn iter(&self) -> impl Iterator<Item = (Lines, &[u8])> {
        let mut rest = &self.record[HEAD_BYTES..];
        std::iter::from_fn(move || {
            let head = rest.split_off(..PAGE_HEAD_BYTES)?;
            let lines = Lines { page: word(head, 0), mask: word(head, 1) };
            Some((lines, rest.split_off(..lines.len_bytes())?))
        })
    }
}

pub enum Part {
    Pages(Pages),
    /// In address order, and apart from each other.
    Blocks(Vec<(Bytes, Era)>),
}

/// Hands over each part once it is checked. The file is known to be whole only when this returns.
pub fn read(
    mut file: impl Read,
    mut take: impl FnMut(Part) -> Result<(), BackupError>,
) -> Result<(Roots, Summary), BackupError> {
    let mut fill = |into: &mut [u8]| match file.read_exact(into) {
        Err(error) if error.kind() == ErrorKind::UnexpectedEof => {
            Err(BackupError::Damaged("it is cut short"))
        }
        result => Ok(result?),
    };
    let require = |holds: bool, why| if holds { Ok(()) } else { Err(BackupError::Damaged(why)) };
    let (mut magic, mut format) = ([0; MAGIC.len()], [0; 4]);
    fill(&mut magic)?;
    require(magic == *MAGIC, "it does not start as one")?;
    fill(&mut format)?;
    let checksum = match u32::from_le_bytes(format) {
        format @ (FORMAT | FORMAT_WITHOUT_PACKING | FORMAT_WITHOUT_ERAS | FORMAT_WITHOUT_LAYOUTS) => {
            format.into()
        }
        FORMER_FORMAT => 0,
        other => return Err(BackupError::OtherFormat(other)),
    };
    let (mut roots, mut merger, mut last_start) = (Roots::new(), Merger::default(), 0);
    // The bounds of the new era's blocks that the merger holds.
    let mut new = BTreeSet::new();
    let mut summary = Summary { checksum, ..Summary::default() };
    loop {
        let (mut head, mut stored) = ([0; HEAD_BYTES], [0; 8]);
        fill(&mut head)?;
        let [kind, len @ ..] = head;
        let len = u32::from_le_bytes(len) as usize;
        require(len <= MAX_BODY_BYTES, "a record is too long")?;
        let mut record = vec![0; HEAD_BYTES + len];
        record[..HEAD_BYTES].copy_from_slice(&head);
        fill(&mut record[HEAD_BYTES..])?;
        fill(&mut stored)?;
        summary.checksum = xxh3_64_with_seed(&record, summary.checksum);
        require(summary.checksum.to_le_bytes() == stored, "a checksum is wrong")?;
        let body = &record[HEAD_BYTES..];
        let has_name_after = |head| len.checked_sub(head).is_some_and(|name| (1..=255).contains(&name));
        match kind {
            PAGES => {
                let pages = Pages { pass: summary.later_passes, record };
                let mut used = 0;
                for (lines, bytes) in pages.iter() {
                    require(
                        lines.page < MAX_SPACE_BYTES / PAGE_BYTES as u64,
                        "a page lies outside any space",
                    )?;
                    summary.count(bytes.len());
                    used += PAGE_HEAD_BYTES + bytes.len();
                }
                require(used == len, "a page is cut short")?;
                take(Part::Pages(pages))?;
            }
            PASS => summary.later_passes += 1,
            SALVAGED => summary.is_salvaged = true,
            BLOCKS | PACKED_BLOCKS => {
                let dated =
                    unpack_blocks(kind, body).ok_or(BackupError::Damaged("a block makes no sense"))?;
                let blocks = dated.iter().map(|(block, _)| block.clone());
                let is_sound = |Bytes { start, end }| {
                    let is_in_order = std::mem::replace(&mut last_start, start) <= start && start < end;
                    is_in_order && end <= 2 * MAX_SPACE_BYTES && (start | end).is_multiple_of(GRANULE)
                };
                require(blocks.clone().all(is_sound), "a block makes no sense")?;
                new.extend(
                    dated
                        .iter()
                        .filter(|(_, era)| *era == Era::New)
                        .map(|(block, _)| (block.start, block.end)),
                );
                let blocks = with_eras(merger.pass(blocks), &mut new);
                summary.blocks += blocks.len();
                take(Part::Blocks(blocks))?;
            }
            ROOT_WITHOUT_LAYOUT if has_name_after(16) => {
                let value = RootValue { addr: word(body, 0), tag: word(body, 1), layout: None };
                roots.push((body[16..].into(), value));
            }
            ROOT if has_name_after(RootValue::BYTES) => {
                roots.push((body[RootValue::BYTES..].into(), RootValue::parse(body)));
            }
            END => {
                require(fill(&mut [0]).is_err(), "it goes on after its end")?;
                // Only `force` makes blocks overlap, and format 2 has no other mark of it.
                summary.is_salvaged |= merger.has_merged;
                let blocks = with_eras(merger.rest(), &mut new);
                summary.blocks += blocks.len();
                summary.roots = roots.len();
                take(Part::Blocks(blocks))?;
                return Ok((roots, summary));
            }
            _ => return Err(BackupError::Damaged("a record makes no sense")),
        }
    }
}

fn with_eras(blocks: Vec<Bytes>, new: &mut BTreeSet<(u64, u64)>) -> Vec<(Bytes, Era)> {
    let dated = blocks.into_iter().map(|block| {
        let era = if new.remove(&(block.start, block.end)) { Era::New } else { Era::Old };
        (block, era)
    });
    dated.collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn blocks_of_any_size_come_back_at_each_level_and_small_ones_take_a_byte_at_level_4() {
        const SMALL: u64 = 200_000;
        let era = |nth: u64| if nth.is_multiple_of(3) { Era::Old } else { Era::New };
        let mut written = Vec::from_iter((1..=SMALL).map(|nth| (nth * 16..nth * 16 + 16, era(nth))));
        let far = (22..45).map(|bits| ((1 << bits) + 16..(1 << bits) + (16 << (bits - 6)), era(bits)));
        written.extend(far.chain([(2 * MAX_SPACE_BYTES - 16..2 * MAX_SPACE_BYTES, Era::New)]));
        for (level, format, bytes_each) in [(Level::THIRD, 5, 16), (Level::FOURTH, 6, 1)] {
            let (mut file, mut blocks) = (Vec::new(), Vec::new());
            let mut writer = Writer::begin_at(level, &mut file).unwrap();
            writer.blocks(&written).unwrap();
            writer.end(&Roots::new()).unwrap();
            assert_eq!((file[MAGIC.len()], file.len() as u64 / SMALL), (format, bytes_each));
            read(&file[..], |part| {
                if let Part::Blocks(more) = part {
                    blocks.extend(more);
                }
                Ok(())
            })
            .unwrap();
            assert!(blocks == written);
        }
    }

    #[test]
    fn any_cut_any_changed_byte_and_any_tail_is_refused() {
        let mut file = Vec::new();
        let mut writer = Writer::begin(&mut file).unwrap();
        writer.mark_as_salvaged().unwrap();
        let whole = |page| Lines { page, mask: u64::MAX };
        writer
            .pages(0, [(whole(3), &[7; PAGE_BYTES][..]), (whole(4), &[0; PAGE_BYTES])].into_iter())
            .unwrap();
        writer.pages(1, [(Lines { page: 3, mask: 5 }, &[0; 128][..])].into_iter()).unwrap();
        let layout = Some(crate::heap::roots::StoredLayout { addr: 3, len: 4, hash: 5 });
        let roots = vec![(b"name".to_vec(), RootValue { addr: 1, tag: 2, layout })];
        let written = vec![(0..16, Era::New), (32..64, Era::Old)];
        writer.blocks(&written).unwrap();
        writer.end(&roots).unwrap();

        let check = |bytes: &[u8]| read(bytes, |_| Ok(()));
        let mut blocks = Vec::new();
        let (found, summary) = read(&file[..], |part| {
            if let Part::Blocks(more) = part {
                blocks.extend(more);
            }
            Ok(())
        })
        .unwrap();
        assert_eq!((blocks, found, summary.data_bytes), (written, roots, 4096));
        assert_eq!((summary.later_passes, summary.changed_bytes), (1, 128));
        assert!(summary.is_salvaged);
        let as_format_2 = [&MAGIC[..], &FORMER_FORMAT.to_le_bytes(), &file[MAGIC.len() + 4..]].concat();
        assert!(check(&as_format_2).is_err());
        assert!(check(&[&file[..], &[0]].concat()).is_err());
        for at in 0..file.len() {
            let mut changed = file.clone();
            changed[at] ^= 0x10;
            assert!(check(&file[..at]).is_err() && check(&changed).is_err(), "byte {at}");
        }
    }
}
