//! A part: what one pass has found changed in one stripe. All numbers are little-endian.
//!
//! It is a run of records: a length (4 bytes), a body, and the body's XXH3 (8), seeded with the part's id and the record's place.
//! The [point](super::Point) has the id and the file's length, so no record can be changed, dropped, moved or taken from another part.
//!
//! The programs' pages come first, and then those of the heap's books, all in ascending order. Each is its number (8), a bit for each
//! line that follows (8), and those lines. With no bit, the whole page is zero. The last records list the same pages, as runs (8) with a
//! bit for each page (2).

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::fs::File;
use std::io::{self, ErrorKind, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use holdfast_wire::ids::HomeId;
use holdfast_wire::space::{Border, Lines, PAGE_BYTES, PAGES_PER_RUN, PageNo, each_line};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::backup::BackupError;

pub const PREFIX: &str = "stripe-";
const RECORD_BYTES: usize = 256 << 10;
const MAX_BODY_BYTES: usize = RECORD_BYTES + MAX_ENTRY_BYTES;
/// A page's number, its mask and all its lines.
const MAX_ENTRY_BYTES: usize = 16 + PAGE_BYTES;
/// A stripe with so many is copied whole. Up to that, a merge holds a whole record of each.
pub const MOST_PARTS: usize = 64;
const LISTED_RUN_BYTES: usize = 10;

pub type Page = [u8; PAGE_BYTES];

/// The subfolder of one backup's parts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shelf {
    /// The point that the backup is to become.
    pub point: u32,
    pub id: u64,
}

impl Shelf {
    pub fn path(self, folder: &Path) -> PathBuf {
        folder.join(format!("parts-{}-{:016x}", self.point, self.id))
    }

    /// Undoes the naming.
    pub fn named(name: &str) -> Option<Shelf> {
        let (point, id) = name.strip_prefix("parts-")?.split_once('-')?;
        Some(Shelf { point: point.parse().ok()?, id: u64::from_str_radix(id, 16).ok()? })
    }
}

/// All that is known of a part without reading it. Its name is made of numbers, so it never leads out of the folder.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Part {
    pub shelf: Shelf,
    pub stripe: HomeId,
    pub id: u64,
    /// Where the records of the books' pages begin.
    pub books_at: u64,
    /// Where those of the list begin.
    pub list_at: u64,
    pub len_bytes: u64,
    /// In the space, the end of the last page that is not of the books.
    pub data_end: u64,
}

impl Part {
    /// One that is yet to be written.
    pub fn new(shelf: Shelf, stripe: HomeId) -> Part {
        Part {
            shelf,
            stripe,
            id: crate::chance::unshared(),
            books_at: 0,
            list_at: 0,
            len_bytes: 0,
            data_end: 0,
        }
    }

    pub fn path(&self, folder: &Path) -> PathBuf {
        self.shelf.path(folder).join(format!("{}{:016x}", Part::prefix_of(self.stripe), self.id))
    }

    /// How the names of that stripe's parts begin.
    pub fn prefix_of(stripe: HomeId) -> String {
        format!("{PREFIX}{stripe}-")
    }

    /// Looks only at the file's length.
    pub fn check_presence(&self, folder: &Path) -> Result<(), BackupError> {
        let path = self.path(folder);
        match path.metadata() {
            Ok(found) if found.len() == self.len_bytes => Ok(()),
            Ok(_) => Err(BackupError::DamagedPart(path, "has the wrong length")),
            Err(error) if error.kind() == ErrorKind::NotFound => {
                Err(BackupError::DamagedPart(path, "is missing"))
            }
            Err(error) => Err(naming(&path)(error).into()),
        }
    }

    /// Reads all of it, and tells the size of each record.
    pub fn check(
        &self,
        folder: &Path,
        mut step: impl FnMut(u64) -> Result<(), BackupError>,
    ) -> Result<(), BackupError> {
        let mut reader = Reader::new(folder, self, 0..self.len_bytes);
        while reader.next_record()? {
            step(reader.body.len() as u64)?;
        }
        Ok(())
    }

    /// Hands over the numbers of its pages, some at a time.
    pub fn list(
        &self,
        folder: &Path,
        mut take: impl FnMut(&mut dyn Iterator<Item = PageNo>),
    ) -> Result<(), BackupError> {
        let mut reader = Reader::new(folder, self, self.list_at..self.len_bytes);
        while reader.next_record()? {
            let runs = reader.body.as_chunks::<LISTED_RUN_BYTES>().0.iter();
            take(&mut runs.flat_map(|&[run @ .., low, high]| {
                let first = u64::from_le_bytes(run) * PAGES_PER_RUN;
                each_line(u16::from_le_bytes([low, high]).into()).map(move |nth| first + nth as u64)
            }));
        }
        Ok(())
    }
}

/// Puts the file's name into an error.
pub fn naming(path: &Path) -> impl Fn(io::Error) -> io::Error {
    move |error| io::Error::new(error.kind(), format!("{}: {error}", path.display()))
}

pub struct Writer<W> {
    out: W,
    part: Part,
    border: Border,
    /// It begins with room for the length.
    record: Vec<u8>,
    runs: Vec<(u64, u16)>,
    last_page: Option<PageNo>,
    is_in_books: bool,
}

impl<W: Write> Writer<W> {
    pub fn new(out: W, part: Part, border: Border) -> Writer<W> {
        Writer {
            out,
            part,
            border,
            record: vec![0; 4],
            runs: Vec::new(),
            last_page: None,
            is_in_books: false,
        }
    }

    pub fn put(&mut self, Lines { page, mask }: Lines, bytes: &[u8]) -> io::Result<()> {
        assert!(self.last_page.replace(page) < Some(page), "a part's pages ascend");
        let offset = page * PAGE_BYTES as u64;
        let is_zero = *bytes == [0; PAGE_BYTES];
        // Data past the seam comes among the books.
        if offset >= self.border.offset() {
            self.begin_books()?;
        }
        if !is_zero && !self.border.is_of_books(offset) {
            self.part.data_end = holdfast_wire::space::distance_of(offset) + PAGE_BYTES as u64;
        }
        let (mask, bytes) = if is_zero { (0, &[][..]) } else { (mask, bytes) };
        self.record.extend([page, mask].map(u64::to_le_bytes).as_flattened());
        self.record.extend_from_slice(bytes);
        let (run, bit) = (page / PAGES_PER_RUN, 1 << (page % PAGES_PER_RUN));
        match self.runs.last_mut() {
            Some((last, pages)) if *last == run => *pages |= bit,
            _ => self.runs.push((run, bit)),
        }
        if self.record.len() >= RECORD_BYTES { self.end_record() } else { Ok(()) }
    }

    fn begin_books(&mut self) -> io::Result<()> {
        if !self.is_in_books {
            self.end_record()?;
            self.part.books_at = self.part.len_bytes;
            self.is_in_books = true;
        }
        Ok(())
    }

    fn end_record(&mut self) -> io::Result<()> {
        let (len, body) = self.record.split_at_mut(4);
        if body.is_empty() {
            return Ok(());
        }
        len.copy_from_slice(&(body.len() as u32).to_le_bytes());
        let checksum = xxh3_64_with_seed(body, self.part.id ^ self.part.len_bytes);
        self.record.extend(checksum.to_le_bytes());
        self.out.write_all(&self.record)?;
        self.part.len_bytes += self.record.len() as u64;
        self.record.truncate(4);
        Ok(())
    }

    pub fn end(mut self) -> io::Result<Part> {
        self.begin_books()?;
        self.end_record()?;
        self.part.list_at = self.part.len_bytes;
        for runs in std::mem::take(&mut self.runs).chunks(RECORD_BYTES / LISTED_RUN_BYTES) {
            for (run, pages) in runs {
                self.record.extend(run.to_le_bytes().into_iter().chain(pages.to_le_bytes()));
            }
            self.end_record()?;
        }
        Ok(self.part)
    }
}

/// It keeps no file open, since a stripe may have thousands of parts.
struct Reader {
    path: PathBuf,
    id: u64,
    ahead: Range<u64>,
    /// Of the present record, from `skipped` on. Unless it `is_cut`, that is all the rest.
    body: Vec<u8>,
    skipped: usize,
    is_cut: bool,
    /// Where that record begins.
    at: u64,
    /// How much of the body has been taken.
    used: usize,
    /// A merge keeps no more of a record than this, and reads it again for the rest.
    share_bytes: usize,
}

impl Reader {
    fn new(folder: &Path, part: &Part, ahead: Range<u64>) -> Reader {
        let (path, at) = (part.path(folder), ahead.start);
        Reader {
            path,
            id: part.id,
            ahead,
            body: Vec::new(),
            skipped: 0,
            is_cut: false,
            at,
            used: 0,
            share_bytes: MAX_BODY_BYTES,
        }
    }

    fn damaged(&self) -> BackupError {
        BackupError::DamagedPart(self.path.clone(), "is damaged")
    }

    /// False at the end.
    fn next_record(&mut self) -> Result<bool, BackupError> {
        if self.ahead.is_empty() {
            return Ok(false);
        }
        let file = File::open(&self.path).map_err(naming(&self.path))?;
        let (at, mut len, mut body) = (self.ahead.start, [0; 4], std::mem::take(&mut self.body));
        let fill = |into: &mut [u8], at| match file.read_exact_at(into, at) {
            Err(error) if error.kind() == ErrorKind::UnexpectedEof => Err(self.damaged()),
            read => Ok(read.map_err(naming(&self.path))?),
        };
        fill(&mut len, at)?;
        let len = u32::from_le_bytes(len) as usize;
        if len > MAX_BODY_BYTES {
            return Err(self.damaged());
        }
        body.resize(len + 8, 0);
        fill(&mut body, at + 4)?;
        if body[len..] != xxh3_64_with_seed(&body[..len], self.id ^ at).to_le_bytes() {
            return Err(self.damaged());
        }
        body.truncate(len);
        self.ahead.start += 4 + len as u64 + 8;
        (self.body, self.at, self.used) = (body, at, 0);
        Ok(true)
    }

    /// Keeps its share of the record that it has just read, from this byte on.
    fn keep_from(&mut self, from: usize) -> Result<(), BackupError> {
        let rest = self.body.get(from..).ok_or_else(|| self.damaged())?;
        (self.skipped, self.is_cut) = (from, rest.len() > self.share_bytes);
        if from > 0 || self.share_bytes < MAX_BODY_BYTES {
            self.body = rest[..rest.len().min(self.share_bytes)].to_vec();
        }
        Ok(())
    }

    /// The next page's lines, which stay to be taken.
    fn peek(&mut self) -> Result<Option<Lines>, BackupError> {
        if self.is_cut && self.body.len() - self.used < MAX_ENTRY_BYTES {
            let from = self.skipped + self.used;
            self.ahead.start = self.at;
            self.next_record()?;
            self.keep_from(from)?;
        } else if self.used == self.body.len() {
            if !self.next_record()? {
                return Ok(None);
            }
            self.keep_from(0)?;
        }
        let (&[page, mask, ..], _) = self.body[self.used..].as_chunks() else { return Err(self.damaged()) };
        Ok(Some(Lines { page: u64::from_le_bytes(page), mask: u64::from_le_bytes(mask) }))
    }

    /// Returns how many bytes it has taken.
    fn lay_over(&mut self, page: &mut Page) -> Result<usize, BackupError> {
        let lines = self.peek()?.expect("a page was seen");
        let end = self.used + 16 + lines.len_bytes();
        let mut bytes = self.body.get(self.used + 16..end).ok_or_else(|| self.damaged())?;
        if lines.mask == 0 {
            page.fill(0);
        }
        for extent in lines.extents() {
            page[extent.bytes()]
                .copy_from_slice(bytes.split_off(..extent.bytes().len()).expect("each line has its bytes"));
        }
        self.used = end;
        Ok(16 + lines.len_bytes())
    }
}

/// Lays a stripe's parts over each other, oldest first, as far as `section` of each goes. Hands over every page that is not zero in
/// the end, once, with the bytes that have been read so far.
pub fn merge(
    folder: &Path,
    parts: &[Part],
    section: impl Fn(&Part) -> Range<u64>,
    mut take: impl FnMut(PageNo, &Page, u64) -> Result<(), BackupError>,
) -> Result<(), BackupError> {
    // Release 0.4.0 did not bound a chain.
    let share_bytes =
        (MAX_BODY_BYTES * MOST_PARTS / parts.len().max(1)).clamp(MAX_ENTRY_BYTES, MAX_BODY_BYTES);
    let reader = |part| Reader { share_bytes, ..Reader::new(folder, part, section(part)) };
    let mut readers = Vec::from_iter(parts.iter().map(reader));
    let mut next = BinaryHeap::new();
    for (nth, reader) in readers.iter_mut().enumerate() {
        next.extend(reader.peek()?.map(|lines| Reverse((lines.page, nth))));
    }
    let (mut page, mut read_bytes) = ([0; PAGE_BYTES], 0);
    while let Some(Reverse((number, nth))) = next.pop() {
        let reader = &mut readers[nth];
        read_bytes += reader.lay_over(&mut page)? as u64;
        next.extend(reader.peek()?.map(|lines| Reverse((lines.page, nth))));
        if next.peek().is_none_or(|Reverse((later, _))| *later != number) && page != [0; PAGE_BYTES] {
            take(number, &page, read_bytes)?;
            page.fill(0);
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    const OF_BOOKS: PageNo = Border::Low.offset() / PAGE_BYTES as u64;

    fn write(folder: &Path, pages: &[(PageNo, u64, u8)]) -> Part {
        let part = Part::new(Shelf { point: 1, id: 1 }, 0);
        fs::create_dir_all(part.shelf.path(folder)).unwrap();
        let mut writer = Writer::new(File::create(part.path(folder)).unwrap(), part, Border::Low);
        for &(page, mask, byte) in pages {
            let lines = Lines { page, mask };
            writer.put(lines, &vec![byte; lines.len_bytes()]).unwrap();
        }
        writer.end().unwrap()
    }

    #[test]
    fn later_parts_lie_over_earlier_ones_and_zeroed_pages_are_left_out() {
        let folder = tempfile::tempdir().unwrap();
        let all = u64::MAX;
        let parts = [
            write(folder.path(), &[(1, all, 1), (2, all, 1), (3, all, 1), (OF_BOOKS, all, 1)]),
            write(folder.path(), &[(0, 2, 2), (1, 2, 2), (2, all, 0), (3, all, 0)]),
            write(folder.path(), &[(3, 1, 3)]),
        ];
        let merged = |section: fn(&Part) -> Range<u64>| {
            let mut found = Vec::new();
            let note = |number, page: &Page, _| {
                found.push((number, [page[0], page[64], page[128]]));
                Ok(())
            };
            merge(folder.path(), &parts, section, note).unwrap();
            found
        };
        assert_eq!(merged(|it| 0..it.books_at), [(0, [0, 2, 0]), (1, [1, 2, 1]), (3, [3, 0, 0])]);
        assert_eq!(merged(|it| it.books_at..it.list_at), [(OF_BOOKS, [1; 3])]);
        let mut listed = Vec::new();
        parts[0].list(folder.path(), |pages| listed.extend(pages)).unwrap();
        assert_eq!(listed, [1, 2, 3, OF_BOOKS]);
    }

    #[test]
    fn a_reader_with_a_small_share_yields_every_page_and_holds_no_more() {
        let folder = tempfile::tempdir().unwrap();
        let pages = Vec::from_iter((0..400).map(|page| (page, u64::MAX >> (page * 7 % 64), page as u8 | 1)));
        let part = write(folder.path(), &pages);
        for share_bytes in [MAX_ENTRY_BYTES, MAX_ENTRY_BYTES + 1, 50_000, MAX_BODY_BYTES - 1] {
            let mut reader = Reader { share_bytes, ..Reader::new(folder.path(), &part, 0..part.list_at) };
            for &(page, mask, byte) in &pages {
                assert_eq!(reader.peek().unwrap(), Some(Lines { page, mask }));
                let mut bytes = [0; PAGE_BYTES];
                reader.lay_over(&mut bytes).unwrap();
                assert_eq!(bytes.iter().filter(|&&it| it == byte).count(), Lines { page, mask }.len_bytes());
                assert!(reader.body.capacity() <= share_bytes);
            }
            assert_eq!(reader.peek().unwrap(), None);
        }
    }

    #[test]
    fn any_cut_any_changed_byte_and_another_parts_bytes_are_refused() {
        let folder = tempfile::tempdir().unwrap();
        let [part, other] = [(); 2].map(|()| write(folder.path(), &[(1, 5, 1), (OF_BOOKS, 1, 2)]));
        let path = part.path(folder.path());
        let is_refused = |bytes: &[u8]| {
            fs::write(&path, bytes).unwrap();
            matches!(part.check(folder.path(), |_| Ok(())), Err(BackupError::DamagedPart(named, _)) if named == path)
        };
        let whole = fs::read(&path).unwrap();
        assert!(!is_refused(&whole) && is_refused(&fs::read(other.path(folder.path())).unwrap()));
        for at in 0..whole.len() {
            let mut changed = whole.clone();
            changed[at] ^= 0x10;
            assert!(is_refused(&whole[..at]) && is_refused(&changed), "byte {at}");
        }
    }
}
