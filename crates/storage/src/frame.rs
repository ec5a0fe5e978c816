//! The frame, which both segments and checkpoints are made of: a header, then a payload.
//!
//! A header's checksum also covers the node's identity, the file's number and the frame's offset. So what a
//! recycled segment held before, a misplaced write, and a frame inside a program's data never pass for one.

use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::buffer::Buffer;
use crate::disk::File;
use crate::error::Result;
use crate::names::{Directory, Name};

pub(crate) const HEADER_BYTES: usize = 24;
/// How much a reader asks of the disk at once.
const READ_BYTES: u64 = 4 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Kind {
    /// One flush of the log.
    Records,
    /// The log ended here, and all before was flushed. The next frame overwrites it.
    Mark,
    /// The log goes on in the next segment.
    Next,
    Chunk,
    /// The checkpoint is whole.
    Seal,
}

impl Kind {
    const ALL: [Kind; 5] = [Kind::Records, Kind::Mark, Kind::Next, Kind::Chunk, Kind::Seal];

    fn tag(self) -> &'static [u8; 4] {
        match self {
            Kind::Records => b"RECS",
            Kind::Mark => b"MARK",
            Kind::Next => b"NEXT",
            Kind::Chunk => b"CHNK",
            Kind::Seal => b"SEAL",
        }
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
        Header { kind, payload_bytes, payload_sum: xxh3_64(payload) }
    }

    pub fn frame_bytes(self) -> u64 {
        HEADER_BYTES as u64 + u64::from(self.payload_bytes)
    }

    pub fn encode(self, seed: u64, name: Name, offset: u64) -> [u8; HEADER_BYTES] {
        let (Name::Segment(number) | Name::Checkpoint(number)) = name;
        let mut summed = [0; 32];
        summed[..4].copy_from_slice(self.kind.tag());
        summed[4..8].copy_from_slice(&self.payload_bytes.to_le_bytes());
        summed[8..16].copy_from_slice(&self.payload_sum.to_le_bytes());
        summed[16..24].copy_from_slice(&number.to_le_bytes());
        summed[24..].copy_from_slice(&offset.to_le_bytes());
        let mut header = [0; HEADER_BYTES];
        header[..16].copy_from_slice(&summed[..16]);
        header[16..].copy_from_slice(&xxh3_64_with_seed(&summed, seed).to_le_bytes());
        header
    }

    fn decode(bytes: &[u8], seed: u64, name: Name, offset: u64) -> Option<Header> {
        let header = Header {
            kind: Kind::ALL.into_iter().find(|kind| bytes.starts_with(kind.tag()))?,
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
    seed: u64,
    block_bytes: u64,
    window: Buffer,
    window_offset: u64,
    /// The disk refused to read some block, which then read as zeros.
    pub met_bad_block: bool,
}

impl Reader {
    pub fn open(directory: &Directory, name: Name, file_bytes: u64) -> Result<Reader> {
        Ok(Reader {
            file: directory.open(name)?,
            name,
            file_bytes,
            seed: directory.seed,
            block_bytes: directory.block_bytes(),
            window: Buffer::default(),
            window_offset: 0,
            met_bad_block: false,
        })
    }

    pub fn header(&mut self, offset: u64) -> Option<Header> {
        let (seed, name) = (self.seed, self.name);
        Header::decode(self.bytes(offset, HEADER_BYTES as u64)?, seed, name, offset)
    }

    /// The payload of the frame at `offset`, if it is whole.
    pub fn payload(&mut self, offset: u64, header: Header) -> Option<&[u8]> {
        let payload = &self.bytes(offset, header.frame_bytes())?[HEADER_BYTES..];
        (xxh3_64(payload) == header.payload_sum).then_some(payload)
    }

    fn bytes(&mut self, offset: u64, length: u64) -> Option<&[u8]> {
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
        let ahead = if held == 0 { 0 } else { READ_BYTES };
        let end = (end + ahead).min(self.file_bytes).next_multiple_of(self.block_bytes);
        self.window.resize((end - start) as usize);
        self.window_offset = start;

        let (offset, fresh) = (start + kept as u64, &mut self.window[kept..]);
        if let Ok(count) = self.file.read(offset, fresh) {
            return fresh[count..].fill(0);
        }
        for (offset, block) in (offset..).step_by(block_bytes).zip(fresh.chunks_mut(block_bytes)) {
            let count = self.file.read(offset, block).unwrap_or_else(|error| {
                if !std::mem::replace(&mut self.met_bad_block, true) {
                    tracing::warn!(file = %self.name, offset, %error, "cannot read a block");
                }
                0
            });
            block[count..].fill(0);
        }
    }
}
