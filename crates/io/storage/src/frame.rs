//! The frame, which segments, checkpoints and end records are made of: a header, then a payload.
//!
//! A header's checksum also covers the node's identity, the file's number and the frame's offset. So what a
//! recycled segment held before, a misplaced write, and a frame inside a program's data never pass for one.
//!
//! The payload of a frame of the log is itself made of frames, its *cells*, so that one bad bit costs one entry.

use std::collections::BTreeSet;
use std::ops::Range;

use holdfast_wire::checksum;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::buffer::Buffer;
use crate::disk::File;
use crate::error::Result;
use crate::names::{Directory, Name};

pub(crate) const HEADER_BYTES: usize = 24;
/// How much a reader asks of the disk at once.
const READ_BYTES: u64 = 4 << 20;
/// The same, while the disk has commits to flush.
const SMALL_READ_BYTES: u64 = 256 << 10;
/// How many refused blocks are remembered, to be tried again.
const MAX_REFUSED_BLOCKS: usize = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Kind {
    /// One flush of the log.
    Records,
    /// The log goes on in the next segment.
    Next,
    /// A frame's first cell, if it has a catalogue.
    Catalogue,
    /// A cell with records. Only the first can be an entry.
    Cell,
    Chunk,
    /// How to salvage one of the chunks.
    Aid,
    /// The checkpoint is whole.
    Seal,
    /// One copy of an [end record](crate::end).
    End,
}

impl Kind {
    const TAGS: [(Kind, &[u8; 4]); 8] = [
        (Kind::Records, b"RECS"),
        (Kind::Next, b"NEXT"),
        (Kind::Catalogue, b"CTLG"),
        (Kind::Cell, b"CELL"),
        (Kind::Chunk, b"CHNK"),
        (Kind::Aid, b"AIDS"),
        (Kind::Seal, b"SEAL"),
        (Kind::End, b"ENDS"),
    ];

    fn tag(self) -> &'static [u8; 4] {
        Kind::TAGS[self as usize].1
    }

    fn at_start_of(bytes: &[u8]) -> Option<Kind> {
        let start = bytes.first_chunk::<4>().filter(|start| start[0].is_ascii_uppercase())?;
        Kind::TAGS.into_iter().find(|(_, tag)| *tag == start).map(|(kind, _)| kind)
    }

    pub fn is_log_frame(self) -> bool {
        matches!(self, Kind::Records | Kind::Next)
    }
}

#[derive(Clone, Copy)]
pub(crate) struct Header {
    pub kind: Kind,
    payload_bytes: u32,
    payload_sum: u64,
}

impl Header {
    pub fn new(kind: Kind, payload: &[u8]) -> Header {
        let payload_bytes = payload.len().try_into().expect("batches and chunks are far below 4 GiB");
        Header { kind, payload_bytes, payload_sum: checksum::sum(payload) }
    }

    /// For a frame of cells, given their headers. They have the checksums of the rest, so no byte is summed twice.
    pub fn around_cells(kind: Kind, payload_bytes: usize, cell_headers: &[u8]) -> Header {
        let payload_bytes = payload_bytes.try_into().expect("batches are far below 4 GiB");
        Header { kind, payload_bytes, payload_sum: checksum::sum(cell_headers) }
    }

    pub fn frame_bytes(self) -> u64 {
        HEADER_BYTES as u64 + u64::from(self.payload_bytes)
    }

    fn checksum(self, seed: u64, name: Name, offset: u64) -> u64 {
        let number = match name {
            Name::Segment(number) | Name::Checkpoint(number) => number,
            Name::End { log, slot } => 2 * log + u64::from(slot),
        };
        let mut summed = [0; 32];
        summed[..4].copy_from_slice(self.kind.tag());
        summed[4..8].copy_from_slice(&self.payload_bytes.to_le_bytes());
        summed[8..16].copy_from_slice(&self.payload_sum.to_le_bytes());
        summed[16..24].copy_from_slice(&number.to_le_bytes());
        summed[24..].copy_from_slice(&offset.to_le_bytes());
        xxh3_64_with_seed(&summed, seed)
    }

    pub fn encode(self, seed: u64, name: Name, offset: u64) -> [u8; HEADER_BYTES] {
        let mut header = [0; HEADER_BYTES];
        header[..4].copy_from_slice(self.kind.tag());
        header[4..8].copy_from_slice(&self.payload_bytes.to_le_bytes());
        header[8..16].copy_from_slice(&self.payload_sum.to_le_bytes());
        header[16..].copy_from_slice(&self.checksum(seed, name, offset).to_le_bytes());
        header
    }

    fn decode(bytes: &[u8], seed: u64, name: Name, offset: u64) -> Option<Header> {
        let kind = Kind::at_start_of(bytes)?;
        let header = Header {
            kind,
            payload_bytes: u32::from_le_bytes(bytes.get(4..8)?.try_into().ok()?),
            payload_sum: u64::from_le_bytes(bytes.get(8..16)?.try_into().ok()?),
        };
        (header.encode(seed, name, offset) == bytes).then_some(header)
    }
}

/// Reads a file's frames through a window, so memory is bounded by the largest frame.
pub(crate) struct Reader {
    file: Box<dyn File>,
    name: Name,
    file_bytes: u64,
    directory: Directory,
    block_bytes: u64,
    read_bytes: u64,
    window: Buffer,
    window_offset: u64,
    /// The blocks that the disk refused to read. They read as zeros.
    refused: BTreeSet<u64>,
}

impl Reader {
    pub fn open(directory: &Directory, name: Name, file_bytes: u64) -> Result<Reader> {
        Ok(Reader {
            file: directory.open(name)?,
            name,
            file_bytes,
            directory: directory.clone(),
            block_bytes: directory.block_bytes(),
            read_bytes: READ_BYTES,
            window: Buffer::default(),
            window_offset: 0,
            refused: BTreeSet::new(),
        })
    }

    pub fn in_small_steps(self) -> Reader {
        Reader { read_bytes: SMALL_READ_BYTES, ..self }
    }

    pub fn file_bytes(&self) -> u64 {
        self.file_bytes
    }

    /// Whether the disk has refused a read of any of these bytes.
    pub fn was_refused(&self, bytes: Range<u64>) -> bool {
        let first = self.refused.range(bytes.start - bytes.start % self.block_bytes..).next();
        first.is_some_and(|&block| block < bytes.end)
    }

    pub fn refused_blocks(&self) -> impl Iterator<Item = u64> {
        self.refused.iter().copied()
    }

    pub fn header(&mut self, offset: u64) -> Option<Header> {
        let seed = self.directory.seed;
        let name = self.name;
        Header::decode(self.bytes(offset, HEADER_BYTES as u64)?, seed, name, offset)
    }

    /// The payload of the frame at `offset`, if it is whole.
    pub fn payload(&mut self, offset: u64, header: Header) -> Option<&[u8]> {
        let payload = &self.bytes(offset, header.frame_bytes())?[HEADER_BYTES..];
        (checksum::sum(payload) == header.payload_sum).then_some(payload)
    }

    /// The first valid header from `offset` on, at any byte.
    pub fn next_header(&mut self, offset: u64) -> Option<(u64, Header)> {
        self.first_header_in(offset..u64::MAX)
    }

    /// The first valid header that begins in these bytes.
    pub fn first_header_in(&mut self, bytes: Range<u64>) -> Option<(u64, Header)> {
        let mut offset = bytes.start;
        while offset < bytes.end {
            let length = self.block_bytes.min(self.file_bytes.checked_sub(offset)?).max(HEADER_BYTES as u64);
            let mut starts = self.bytes(offset, length)?.windows(4);
            let Some(skipped) = starts.position(|start| Kind::at_start_of(start).is_some()) else {
                offset += length - 3;
                continue;
            };
            offset += skipped as u64;
            if let Some(header) = self.header(offset) {
                return Some((offset, header)).filter(|_| offset < bytes.end);
            }
            offset += 1;
        }
        None
    }

    /// The payload of the frame at `offset`, if it is whole and of that kind.
    pub fn frame(&mut self, offset: u64, kind: Kind) -> Option<&[u8]> {
        let header = self.header(offset).filter(|header| header.kind == kind)?;
        self.payload(offset, header)
    }

    /// The cells of the log's frame at `offset`, if all are whole.
    pub fn cells(&mut self, mut offset: u64, header: Header) -> Option<Vec<(Kind, &[u8])>> {
        let seed = self.directory.seed;
        let name = self.name;
        let mut rest = &self.bytes(offset, header.frame_bytes())?[HEADER_BYTES..];
        offset += HEADER_BYTES as u64;
        let mut cells = Vec::new();
        let mut cell_headers = Vec::new();
        while !rest.is_empty() {
            let cell = Header::decode(rest.get(..HEADER_BYTES)?, seed, name, offset)?;
            let (whole, later) = rest.split_at_checked(cell.frame_bytes() as usize)?;
            let (cell_header, payload) = whole.split_at(HEADER_BYTES);
            if checksum::sum(payload) != cell.payload_sum {
                return None;
            }
            cell_headers.extend_from_slice(cell_header);
            cells.push((cell.kind, payload));
            offset += cell.frame_bytes();
            rest = later;
        }
        (header.payload_sum == checksum::sum(&cell_headers)).then_some(cells)
    }

    /// Unchecked, and with zeros for refused blocks, so only a checksum can make them data. `None` if the file is too short.
    pub fn bytes(&mut self, offset: u64, length: u64) -> Option<&[u8]> {
        let end = offset + length;
        if end > self.file_bytes {
            return None;
        }
        if offset < self.window_offset || end > self.window_offset + self.window.len() as u64 {
            self.slide(offset, end);
        }
        self.window.get((offset - self.window_offset) as usize..(end - self.window_offset) as usize)
    }

    /// Moves the window over `offset..end`, reading only what it does not hold yet.
    fn slide(&mut self, offset: u64, end: u64) {
        let block_bytes = self.block_bytes as usize;
        let start = offset - offset % self.block_bytes;
        let held = self.window.len();
        let skipped = start.checked_sub(self.window_offset).map_or(held, |bytes| held.min(bytes as usize));
        self.window.copy_within(skipped.., 0);
        let kept = held - skipped;
        // The first read is small, since it is often only to see whether a segment is in use.
        let ahead = if held == 0 { 0 } else { self.read_bytes };
        let end = (end + ahead).min(self.file_bytes).next_multiple_of(self.block_bytes);
        self.window.resize((end - start) as usize);
        self.window_offset = start;

        let offset = start + kept as u64;
        let fresh = &mut self.window[kept..];
        let mut written_off = self.directory.written_off.as_ref().map(|blocks| blocks.lock());
        let blocks = (self.name, offset)..(self.name, offset + fresh.len() as u64);
        if written_off.as_ref().is_none_or(|it| it.range(blocks).next().is_none())
            && let Ok(count) = self.file.read(offset, fresh)
        {
            return fresh[count..].fill(0);
        }
        for (offset, block) in (offset..).step_by(block_bytes).zip(fresh.chunks_mut(block_bytes)) {
            if written_off.as_ref().is_some_and(|it| it.contains(&(self.name, offset))) {
                self.refused.insert(offset);
                block.fill(0);
                continue;
            }
            let count = self.file.read(offset, block).unwrap_or_else(|error| {
                if let Some(written_off) = &mut written_off {
                    written_off.insert((self.name, offset));
                }
                if self.refused.is_empty() {
                    tracing::warn!(file = %self.name, offset, %error, "cannot read a block");
                }
                self.refused.insert(offset);
                // The first of each run stands for it.
                let mut all = self.directory.refused.lock();
                if all.len() < MAX_REFUSED_BLOCKS
                    && !self.refused.contains(&offset.wrapping_sub(self.block_bytes))
                {
                    all.insert((self.name, offset));
                }
                0
            });
            block[count..].fill(0);
        }
    }
}
