//! Checkpoint files: a frame for each chunk, packed end to end, and a last one that seals the file.
//!
//! Bytes go to the disk as they arrive, so sealing has only the last few to write. A file may take over the
//! spare one, whose frames are not valid under the new name.
//!
//! Behind the chunks comes an [`Aid`] for each, which is read only if that chunk is damaged. It tells which of the chunk's
//! bytes are still good and which pages the others were about, so one bad bit costs a page and not the file.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use holdfast_wire::checksum;
use holdfast_wire::chunk::{ChunkContent, Piece};
use holdfast_wire::disk::{CHUNK_HEADER_BYTES, DiskEvent, DiskOp, FileId, LostRun};
use holdfast_wire::message::decode;
use holdfast_wire::space::PageNo;
use serde::{Deserialize, Serialize};

use crate::buffer::Buffer;
use crate::disk::File;
use crate::error::{Doing, Result, unless_full};
use crate::frame::{HEADER_BYTES, Header, Kind, Reader};
use crate::ledger::SharedLedger;
use crate::names::{Directory, Name};
use crate::neighbours::Note;

const _: () = assert!(CHUNK_HEADER_BYTES == HEADER_BYTES as u64, "a node finds its cold pages by that");

/// Small chunks are gathered until they fill this many blocks.
const WRITE_BLOCKS: u64 = 64;
/// A checkpoint whose first chunk is smaller, such as the root's, would waste the spare.
const LEAST_BLOCKS_FOR_SPARE: u64 = 4;
/// Ops on a failed file are ignored. They stop once its failure is heard of, long before this many more fail.
const MAX_FAILED_FILES: usize = 1024;

/// Writes checkpoint files, several at a time, apart from the log so that they never hold up a flush.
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
    /// An encoded [`Aid`] for each chunk so far.
    aids: Vec<Vec<u8>>,
}

impl Unsealed {
    fn end(&self) -> u64 {
        self.written_bytes + self.gathered.len() as u64
    }
}

#[derive(Serialize, Deserialize)]
struct Aid<'a> {
    /// Of the chunk's frame.
    offset: u64,
    #[serde(borrow)]
    remedy: Remedy<'a>,
}

#[derive(Serialize, Deserialize)]
enum Remedy<'a> {
    /// The chunk's bytes from first to last.
    Runs(Vec<Run>),
    Copy(&'a [u8]),
}

#[derive(Serialize, Deserialize)]
struct Run {
    bytes: u32,
    sum: [u8; 8],
    pages: Vec<PageNo>,
}

impl Aid<'_> {
    fn encode(offset: u64, chunk: &[u8]) -> Option<Vec<u8>> {
        let remedy = match ChunkContent::of(chunk)? {
            ChunkContent::Vital => Remedy::Copy(chunk),
            ChunkContent::Pages(runs) => {
                let summed = runs.into_iter().map(|(bytes, pages)| Run {
                    bytes: bytes.len() as u32,
                    sum: checksum::sum(bytes).to_le_bytes(),
                    pages,
                });
                Remedy::Runs(summed.collect())
            }
        };
        Some(postcard::to_io(&Aid { offset, remedy }, Vec::new()).expect("encoding into memory cannot fail"))
    }
}

impl Checkpoints {
    pub(crate) fn new(directory: Directory, ledger: SharedLedger) -> Checkpoints {
        Checkpoints { directory, ledger, unsealed: BTreeMap::new(), failed: VecDeque::new() }
    }

    /// Does any op but an append or a read.
    pub fn perform(&mut self, op: DiskOp) -> Result<Option<DiskEvent>> {
        match op {
            DiskOp::Chunk { file, bytes } => self.attempt(file, |this| {
                this.add(file, Kind::Chunk, &bytes).map(|()| DiskEvent::ChunkWritten { file })
            }),
            DiskOp::Seal { file } => self.seal(file),
            DiskOp::Discard { file } => self.discard(file).map(|()| None),
            DiskOp::ForgetUnreadable => {
                // The log's next frame records it. A start before that finds less to be in doubt about.
                let mut ledger = self.ledger.lock();
                if ledger.catalogue.doubt.take().is_some() {
                    ledger.owed_frames = ledger.owed_frames.max(1);
                }
                Ok(None)
            }
            DiskOp::Append { .. }
            | DiskOp::Read { .. }
            | DiskOp::ReadChunks { .. }
            | DiskOp::FindPieces { .. }
            | DiskOp::Replay { .. }
            | DiskOp::ReadPages { .. }
            | DiskOp::Probe { .. } => {
                unreachable!("the log and its readers do these")
            }
        }
    }

    fn seal(&mut self, file: FileId) -> Result<Option<DiskEvent>> {
        self.attempt(file, |this| {
            this.add_aids(file)?;
            this.add(file, Kind::Seal, &[])?;
            let mut unsealed = this.unsealed.remove(&file).expect("a frame was just added");
            unsealed.file.truncate(unsealed.written_bytes).doing("truncate", Name::Checkpoint(file))?;
            unsealed.file.flush().doing("flush", Name::Checkpoint(file))?;
            this.directory.flush_names()?;
            let mut ledger = this.ledger.lock();
            ledger.checkpoint_bytes.insert(file, unsealed.written_bytes);
            ledger.failed_checkpoint_bytes = 0;
            ledger.has_failed_checkpoint = false;
            ledger.usage.checkpoints_sealed += 1;
            Ok(DiskEvent::Sealed { file })
        })
    }

    /// Each begins with where the chunks end. They start on a new block, so that no bad block has a chunk and its aid.
    fn add_aids(&mut self, file: FileId) -> Result<()> {
        let Some(unsealed) = self.unsealed.get_mut(&file) else { return Ok(()) };
        let chunks_end = unsealed.end().to_le_bytes();
        let aids = std::mem::take(&mut unsealed.aids);
        let block_bytes = self.directory.block_bytes();
        let next = unsealed.end() + (HEADER_BYTES + chunks_end.len()) as u64;
        let padding = vec![0; (next.next_multiple_of(block_bytes) - next) as usize];
        if !aids.is_empty() {
            self.add(file, Kind::Aid, &[&chunks_end[..], &padding].concat())?;
        }
        aids.iter().try_for_each(|aid| self.add(file, Kind::Aid, &[&chunks_end[..], aid].concat()))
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
        ledger.has_failed_checkpoint = true;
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
        let name = Name::Checkpoint(file);
        let block_bytes = self.directory.block_bytes();
        if !self.unsealed.contains_key(&file) {
            let new = Unsealed {
                file: self.begin(file, payload.len() as u64)?,
                written_bytes: 0,
                gathered: Buffer::lasting(),
                aids: Vec::new(),
            };
            self.unsealed.insert(file, new);
        }
        let Unsealed { file: handle, written_bytes, gathered, aids } =
            self.unsealed.get_mut(&file).expect("inserted");
        let offset = *written_bytes + gathered.len() as u64;
        gathered.extend(&Header::new(kind, payload).encode(self.directory.seed, name, offset));
        gathered.extend(payload);
        if kind == Kind::Chunk {
            aids.extend(Aid::encode(offset, payload));
        }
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

/// How much of a checkpoint could be read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Salvage {
    Whole,
    /// The file is damaged, and all that it has lost was named.
    AllButLostPages,
    /// There is no telling what it has lost.
    Nothing,
}

pub(crate) enum Part {
    /// A chunk, or a part of one that can be loaded by itself, with its offset in the file.
    Intact(u64, Bytes),
    /// A part that cannot be read back from the file. It was found elsewhere, or its checksum shows that the refused blocks held zeros.
    Spare(Bytes),
    Lost(LostRun),
}

impl Part {
    /// For bytes from this offset that have their checksum.
    fn checked(bytes: Bytes, offset: u64, reader: &Reader) -> Part {
        match reader.was_refused(offset..offset + bytes.len() as u64) {
            true => Part::Spare(bytes),
            false => Part::Intact(offset, bytes),
        }
    }
}

/// Hands over a checkpoint's content, in order. `spares` are by their checksums.
pub(crate) fn read(
    directory: &Directory,
    file: FileId,
    file_bytes: u64,
    spares: &BTreeMap<u64, Bytes>,
    mut visit: impl FnMut(Part),
) -> Result<Salvage> {
    let mut reader = Reader::open(directory, Name::Checkpoint(file), file_bytes)?;
    let mut offset = 0;
    let mut chunks_are_over = false;
    while let Some(header) = reader.header(offset)
        && let Some(payload) = reader.payload(offset, header)
    {
        match header.kind {
            Kind::Chunk => {
                visit(Part::checked(Bytes::copy_from_slice(payload), offset + CHUNK_HEADER_BYTES, &reader))
            }
            Kind::Seal => return Ok(Salvage::Whole),
            _ => chunks_are_over = true,
        }
        offset += header.frame_bytes();
    }
    let is_salvaged = chunks_are_over || salvage(&mut reader, (file, offset), spares, &mut visit).is_some();
    Ok(if is_salvaged { Salvage::AllButLostPages } else { Salvage::Nothing })
}

/// The pieces that have one of these checksums, in whatever chunks are left, whole or not.
pub(crate) fn find_pieces(mut reader: Reader, sums: &[u64]) -> Vec<Bytes> {
    let (mut found, mut from) = (BTreeMap::new(), 0);
    while let Some((offset, header)) = reader.next_header(from) {
        from = (offset + header.frame_bytes()).min(reader.file_bytes());
        let start = offset + CHUNK_HEADER_BYTES;
        let mut chunk = reader.bytes(start, from - start).unwrap_or_default();
        while let Ok((_, rest)) = decode::<Piece>(chunk) {
            let piece = &chunk[..chunk.len() - rest.len()];
            let sum = checksum::sum(piece);
            if sums.contains(&sum) {
                found.insert(sum, Bytes::copy_from_slice(piece));
            }
            chunk = rest;
        }
    }
    found.into_values().collect()
}

/// Unless it plainly ends in the middle of its chunks. Such a file is nobody's best copy, and each restart could leave one more.
pub(crate) fn may_be_finished(directory: &Directory, file: FileId, file_bytes: u64) -> Result<bool> {
    let mut reader = Reader::open(directory, Name::Checkpoint(file), file_bytes)?;
    let start = file_bytes.saturating_sub(WRITE_BLOCKS * directory.block_bytes());
    let mut from = start;
    while let Some((offset, header)) = reader.next_header(from) {
        if header.kind != Kind::Chunk {
            return Ok(true);
        }
        from = offset + header.frame_bytes();
    }
    Ok(reader.was_refused(start..file_bytes))
}

/// Goes on from the damaged frame at `offset`.
fn salvage(
    reader: &mut Reader,
    (file, mut offset): (FileId, u64),
    spares: &BTreeMap<u64, Bytes>,
    visit: &mut impl FnMut(Part),
) -> Option<()> {
    let (chunks_end, aids) = find_aids(reader, offset)?;
    while offset < chunks_end {
        if let Some(chunk) = reader.frame(offset, Kind::Chunk).map(Bytes::copy_from_slice) {
            let start = offset + CHUNK_HEADER_BYTES;
            offset = start + chunk.len() as u64;
            visit(Part::checked(chunk, start, reader));
            continue;
        }
        let aid = reader.frame(*aids.get(&offset)?, Kind::Aid)?.to_vec();
        offset += HEADER_BYTES as u64;
        match decode_aid(&aid)?.1?.remedy {
            Remedy::Copy(chunk) => {
                visit(Part::Intact(offset, Bytes::copy_from_slice(chunk)));
                offset += chunk.len() as u64;
            }
            Remedy::Runs(runs) => {
                for run in runs {
                    let bytes = reader.bytes(offset, run.bytes.into())?;
                    let sum = u64::from_le_bytes(run.sum);
                    visit(match spares.get(&sum) {
                        _ if checksum::sum(bytes) == sum => {
                            Part::checked(Bytes::copy_from_slice(bytes), offset, reader)
                        }
                        Some(spare) => Part::Spare(spare.clone()),
                        None => Part::Lost(LostRun { file, sum, pages: run.pages }),
                    });
                    offset += u64::from(run.bytes);
                }
            }
        }
    }
    Some(())
}

/// Where the chunks end, and where each chunk's aid is.
fn find_aids(reader: &mut Reader, mut from: u64) -> Option<(u64, BTreeMap<u64, u64>)> {
    let mut chunks_end = None;
    let mut aids = BTreeMap::new();
    while let Some((offset, header)) = reader.next_header(from) {
        from = offset + header.frame_bytes();
        if let Some((end, aid)) = reader.frame(offset, Kind::Aid).and_then(decode_aid) {
            chunks_end = Some(end);
            aids.extend(aid.filter(|_| offset > end).map(|aid| (aid.offset, offset)));
        }
    }
    Some((chunks_end?, aids))
}

fn decode_aid(payload: &[u8]) -> Option<(u64, Option<Aid<'_>>)> {
    let (chunks_end, aid) = payload.split_first_chunk()?;
    Some((u64::from_le_bytes(*chunks_end), postcard::from_bytes(aid).ok()))
}
