//! Checkpoint files: a frame for each chunk, packed end to end, and a last one that seals the file.
//!
//! Bytes go to the disk as they arrive, so sealing has only the last few to write. A file may take over the
//! spare one, whose frames are not valid under the new name.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use holdfast_protocol::disk::{DiskEvent, DiskOp, FileId};

use crate::buffer::Buffer;
use crate::disk::File;
use crate::error::{Doing, Result, unless_full};
use crate::frame::{Header, Kind, Reader};
use crate::ledger::SharedLedger;
use crate::names::{Directory, Name};
use crate::neighbours::Note;

/// Small chunks are gathered until they fill this many blocks.
const WRITE_BLOCKS: u64 = 64;
/// A checkpoint whose first chunk is smaller, such as the root's, would waste the spare.
const LEAST_BLOCKS_FOR_SPARE: u64 = 4;
/// Ops on a failed file are ignored. They stop once its failure is heard of, long before this many more fail.
const MAX_FAILED_FILES: usize = 1024;

pub struct Checkpoints {
    directory: Directory,
    ledger: SharedLedger,
    unsealed: BTreeMap<FileId, Unsealed>,
    failed: VecDeque<FileId>,
}

struct Unsealed {
    file: Box<dyn File>,
    written_bytes: u64,
    /// What follows `written_bytes`.
    gathered: Buffer,
}

impl Checkpoints {
    pub(crate) fn new(directory: Directory, ledger: SharedLedger) -> Checkpoints {
        Checkpoints { directory, ledger, unsealed: BTreeMap::new(), failed: VecDeque::new() }
    }

    /// Does any op but an append, which is the log's.
    pub fn perform(&mut self, op: DiskOp) -> Result<Option<DiskEvent>> {
        match op {
            DiskOp::Chunk { file, bytes } => self.attempt(file, |this| {
                this.add(file, Kind::Chunk, &bytes).map(|()| DiskEvent::ChunkWritten { file })
            }),
            DiskOp::Seal { file } => self.seal(file),
            DiskOp::Discard { file } => self.discard(file).map(|()| None),
            DiskOp::Append { .. } => unreachable!("appends go to the log"),
        }
    }

    fn seal(&mut self, file: FileId) -> Result<Option<DiskEvent>> {
        self.attempt(file, |this| {
            this.add(file, Kind::Seal, &[])?;
            let mut unsealed = this.unsealed.remove(&file).expect("a frame was just added");
            unsealed.file.truncate(unsealed.written_bytes).doing("truncate", Name::Checkpoint(file))?;
            unsealed.file.flush().doing("flush", Name::Checkpoint(file))?;
            this.directory.flush_names()?;
            let mut ledger = this.ledger.lock();
            ledger.checkpoint_bytes.insert(file, unsealed.written_bytes);
            ledger.failed_checkpoint_bytes = 0;
            ledger.usage.checkpoints_sealed += 1;
            Ok(DiskEvent::Sealed { file })
        })
    }

    fn discard(&mut self, file: FileId) -> Result<()> {
        // The base that voids it may still be on its way to the disk. The keeper will remove it then.
        if self.ledger.lock().catalogue.names(file) {
            return Ok(());
        }
        self.unsealed.remove(&file);
        self.directory.remove(Name::Checkpoint(file))?;
        self.ledger.lock().checkpoint_bytes.remove(&file);
        Ok(())
    }

    /// Does some work on a file, and gives the file up if the disk is full.
    fn attempt(
        &mut self,
        file: FileId,
        work: impl FnOnce(&mut Checkpoints) -> Result<DiskEvent>,
    ) -> Result<Option<DiskEvent>> {
        if self.failed.contains(&file) {
            return Ok(None);
        }
        if let Some(event) = unless_full(work(self))? {
            return Ok(Some(event));
        }
        tracing::warn!(file = %Name::Checkpoint(file), "no room for a checkpoint");
        let mut ledger = self.ledger.lock();
        ledger.failed_checkpoint_bytes = ledger.checkpoint_bytes.get(&file).copied().unwrap_or(0);
        drop(ledger);
        self.discard(file)?;
        self.failed.truncate(MAX_FAILED_FILES - 1);
        self.failed.push_front(file);
        Ok(Some(DiskEvent::FileFailed { file }))
    }

    fn begin(&self, file: FileId, first_chunk_bytes: u64) -> Result<Box<dyn File>> {
        let name = Name::Checkpoint(file);
        let is_large = first_chunk_bytes >= LEAST_BLOCKS_FOR_SPARE * self.directory.block_bytes();
        let spare = self.ledger.lock().spare_checkpoint.take_if(|_| is_large);
        let Some((spare, bytes)) = spare else { return self.directory.create(name) };
        let taken = self.directory.take_over(Name::Checkpoint(spare), name);
        match taken {
            Ok(_) => drop(self.ledger.lock().checkpoint_bytes.insert(file, bytes)),
            Err(_) => self.directory.remove(Name::Checkpoint(spare))?,
        }
        taken
    }

    fn add(&mut self, file: FileId, kind: Kind, payload: &[u8]) -> Result<()> {
        let (name, block_bytes) = (Name::Checkpoint(file), self.directory.block_bytes());
        if !self.unsealed.contains_key(&file) {
            let new = Unsealed {
                file: self.begin(file, payload.len() as u64)?,
                written_bytes: 0,
                gathered: Buffer::default(),
            };
            self.unsealed.insert(file, new);
        }
        let Unsealed { file: handle, written_bytes, gathered } =
            self.unsealed.get_mut(&file).expect("inserted");
        let offset = *written_bytes + gathered.len() as u64;
        gathered.extend(&Header::new(kind, payload).encode(self.directory.seed, name, offset));
        gathered.extend(payload);
        if kind == Kind::Seal {
            gathered.pad(block_bytes);
        } else if (gathered.len() as u64) < WRITE_BLOCKS * block_bytes {
            return Ok(());
        }

        let rest = gathered.len() % block_bytes as usize;
        let whole = gathered.len() - rest;
        handle.write(*written_bytes, &gathered[..whole]).doing("write", name)?;
        gathered.copy_within(whole.., 0);
        gathered.resize(rest);
        *written_bytes += whole as u64;
        let mut ledger = self.ledger.lock();
        let length = ledger.checkpoint_bytes.entry(file).or_default();
        *length = (*length).max(*written_bytes);
        ledger.usage.checkpoint_written_bytes += whole as u64;
        // The neighbours see the room go at once, and must know as soon that it will come back.
        let note = Note { passing_bytes: ledger.unnamed_checkpoint_bytes(), ..ledger.note };
        drop(ledger);
        self.directory.disk.neighbours().inspect(|neighbours| neighbours.post(note));
        Ok(())
    }
}

/// Hands over a checkpoint's chunks for as long as they are sound. Says whether the file was whole.
pub(crate) fn read(
    directory: &Directory,
    file: FileId,
    file_bytes: u64,
    mut chunk: impl FnMut(Bytes),
) -> Result<bool> {
    let mut reader = Reader::open(directory, Name::Checkpoint(file), file_bytes)?;
    let mut offset = 0;
    while let Some(header) = reader.header(offset) {
        match (header.kind, reader.payload(offset, header)) {
            (Kind::Chunk, Some(payload)) => chunk(Bytes::copy_from_slice(payload)),
            (kind, _) => return Ok(kind == Kind::Seal),
        }
        offset += header.frame_bytes();
    }
    Ok(false)
}
