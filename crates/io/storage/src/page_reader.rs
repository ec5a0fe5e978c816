//! Reads the images of cold pages. It checks nothing, since the node keeps each one's checksum.

use bytes::Bytes;
use holdfast_wire::disk::{DiskEvent, DiskOp};
use holdfast_wire::space::PAGE_BYTES;

use crate::buffer::Buffer;
use crate::ledger::SharedLedger;
use crate::names::{Directory, Name};

/// Serves [`DiskOp::ReadPages`] and [`DiskOp::Probe`], on any number of threads. No file stays open: it may be deleted, and would then
/// keep its room.
#[derive(Clone)]
pub struct PageReader {
    directory: Directory,
    ledger: SharedLedger,
}

impl PageReader {
    pub(crate) fn new(directory: Directory, ledger: SharedLedger) -> PageReader {
        PageReader { directory, ledger }
    }

    /// Does either kind of read.
    pub fn perform(&self, op: DiskOp) -> DiskEvent {
        match op {
            DiskOp::ReadPages { ticket, file, offset, bytes } => {
                DiskEvent::PagesRead { ticket, bytes: self.read(Name::Checkpoint(file), offset, bytes) }
            }
            DiskOp::Probe { pick } => {
                let place = self.pick_place(pick);
                let bytes = place.and_then(|(name, offset)| self.read(name, offset, PAGE_BYTES));
                DiskEvent::Probed { is_read: bytes.is_some() }
            }
            _ => unreachable!("only reads of pages are given to their reader"),
        }
    }

    /// All of the bytes, or none.
    fn read(&self, name: Name, offset: u64, bytes: usize) -> Option<Bytes> {
        let block_bytes = self.directory.block_bytes();
        let start = (offset % block_bytes) as usize;
        let mut blocks = Buffer::default();
        blocks.resize((start + bytes).next_multiple_of(block_bytes as usize));
        let count = self.directory.open(name).ok()?.read(offset - start as u64, &mut blocks).ok()?;
        (count >= start + bytes).then(|| blocks.into_bytes().slice(start..start + bytes))
    }

    /// Among the bytes that have been written. A file system answers for any others without asking the disk.
    fn pick_place(&self, pick: u64) -> Option<(Name, u64)> {
        let ledger = self.ledger.lock();
        let bases = ledger.catalogue.bases.values();
        let checkpoints =
            bases.filter_map(|base| Some((Name::Checkpoint(base.file()?), ledger.bytes_of(base))));
        let lengths = ledger.written.iter().rev().enumerate();
        let segments = lengths.map(|(age, segment)| {
            (Name::Segment(segment.number), if age == 0 { ledger.head_offset } else { segment.bytes })
        });
        let files = Vec::from_iter(checkpoints.chain(segments));
        let mut offset = pick.checked_rem(files.iter().map(|(_, bytes)| bytes).sum())?;
        for (name, bytes) in files {
            match offset.checked_sub(bytes) {
                Some(rest) => offset = rest,
                None => return Some((name, offset)),
            }
        }
        None
    }
}
