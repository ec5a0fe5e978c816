//! The log's writer: all the batches that are waiting become one frame, one write and one flush.
//!
//! A frame starts on a block of its own, so a torn write cannot harm an earlier one. And none is written
//! until the one before it is flushed, so any later header proves that an unreadable frame was not merely torn.
//!
//! A term's first entry is never reported from the last frame. If that frame were damaged, a start could not [keep](crate::rescue)
//! the entry, since nothing says what it follows. Yet it may be all that protects earlier entries from a rival log.
//! Nor is a base. The files that it replaces are about to go, and the entries behind it may continue no log that an earlier frame knows of.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use holdfast_planted::{Bug, planted};
use holdfast_wire::disk::{DiskEvent, Record};
use parking_lot::Mutex;
use serde::Serialize;

use crate::buffer::Buffer;
use crate::catalogue::{Place, Spot};
use crate::disk::File;
use crate::error::{Doing, Result, unless_full};
use crate::floor;
use crate::frame::{HEADER_BYTES, Header, Kind};
use crate::ledger::{Ledger, Segment, SharedLedger, Waiting};
use crate::manifest::{self, EXTENT_BYTES, Lasts, Manifest};
use crate::names::{Directory, Name};
use crate::rescue::{Rescue, erase_leftovers};

/// A flush takes no further batch once it has this much.
const FULL_FLUSH_BYTES: usize = 4 << 20;
/// The keeper looks at the log at least this often for each segment.
const TENDINGS_PER_SEGMENT: u64 = 4;
/// After a flush this large the log is busy, and the next waits for the rest of this period. A flush costs the disk two or three
/// operations and the node as many wake-ups, whatever its size, so under load fewer of them end sooner.
const BUSY_FLUSH_BYTES: usize = 32 << 10;
const BUSY_PERIOD: Duration = Duration::from_millis(1);
/// A catalogue up to this size is in every frame. That is some 30 groups. A larger one waits until as much has been logged since the
/// last, or the log falls quiet.
const SMALL_CATALOGUE_BYTES: usize = 4 << 10;
/// The node numbers its batches from 1.
const OWN_BATCH: u64 = 0;
/// Short enough that the disk does not pass for a stuck one.
const LONGEST_BRAKE: Duration = Duration::from_millis(100);

/// Makes batches of records durable, in order. All of a node's groups share it, and so share its flushes.
pub struct Log {
    directory: Directory,
    ledger: SharedLedger,
    /// `None` when the next frame must start a segment.
    head: Option<Head>,
    /// Its bound is the caller's to keep, who learns what has left it from [`DiskEvent::Flushed`].
    queue: VecDeque<(u64, Vec<Record>)>,
    frame: Frame,
    /// The start had no room for it. Until it is written nothing else is, since the damaged frame has the only copy of its entries.
    rescue: Option<Rescue>,
    /// As the directory has it.
    floor: Spot,
    /// The start could not see the log's end, and nothing has been written since.
    begins_anew: bool,
    /// The last frame's catalogue may not show which groups the start found whole.
    owes_catalogue: bool,
    /// The size of the last catalogue, and of the frames that have gone without one since.
    catalogue_bytes: usize,
    uncatalogued_bytes: usize,
}

/// A frame in the making: room for its header, then its cells, each with room for its own.
#[derive(Default)]
struct Frame {
    bytes: Buffer,
    /// Each cell's start.
    cells: Vec<(Kind, usize)>,
}

impl Frame {
    fn len(&self) -> usize {
        self.bytes.len()
    }

    fn truncate(&mut self, length: usize) {
        self.bytes.resize(length);
        self.cells.retain(|&(_, start)| start < length);
    }

    fn begin_cell(&mut self, kind: Kind) {
        self.cells.push((kind, self.len()));
        self.bytes.resize(self.len() + HEADER_BYTES);
    }

    fn put(&mut self, value: &impl Serialize) {
        postcard::to_io(value, &mut self.bytes).expect("encoding into memory cannot fail");
    }

    fn put_record(&mut self, record: &Record) {
        let is_entry = matches!(record, Record::Entry { .. } | Record::Loose { .. });
        if is_entry || !matches!(self.cells.last(), Some((Kind::Cell, _))) {
            self.begin_cell(Kind::Cell);
        }
        self.put(record);
    }

    fn put_manifest(&mut self, lasts: &Lasts) {
        self.begin_cell(Kind::Manifest);
        self.bytes.resize(self.len() + EXTENT_BYTES);
        self.put(lasts);
    }

    /// Fills in the headers and the manifests' extents, and pads it.
    fn finish(&mut self, kind: Kind, directory: &Directory, name: Name, offset: u64) {
        let mut cell_headers = Vec::with_capacity(self.cells.len() * HEADER_BYTES);
        let frame_bytes = self.len();
        let ends = self.cells.iter().skip(1).map(|&(_, start)| start).chain([frame_bytes]);
        for (&(kind, start), end) in self.cells.iter().zip(ends) {
            let (room, payload) = self.bytes[start..end].split_at_mut(HEADER_BYTES);
            if kind == Kind::Manifest {
                payload[..EXTENT_BYTES].copy_from_slice(&Manifest::encode_extent(start, frame_bytes));
            }
            room.copy_from_slice(&Header::new(kind, payload).encode(
                directory.seed,
                name,
                offset + start as u64,
            ));
            if kind == Kind::Cell {
                cell_headers.extend_from_slice(room);
            }
        }
        let header = Header::around_cells(kind, self.len() - HEADER_BYTES, &cell_headers);
        self.bytes[..HEADER_BYTES].copy_from_slice(&header.encode(directory.seed, name, offset));
        self.bytes.pad(directory.block_bytes());
    }
}

/// A frame that has been flushed.
struct Written {
    /// The last one in it.
    batch: u64,
    /// It holds some group's base, or the first entry of its term.
    has_beginning: bool,
    /// It holds a base of a group that had no whole replica here.
    has_first_base: bool,
    end: Spot,
}

/// The segment that is being filled. Its last block is kept for the frame that ends it.
pub(crate) struct Head {
    file: Box<dyn File>,
    segment: Segment,
    offset: u64,
    flushes: u64,
}

impl Head {
    pub fn open(directory: &Directory, segment: Segment, offset: u64) -> Result<Head> {
        Ok(Head { file: directory.open(Name::Segment(segment.number))?, segment, offset, flushes: 0 })
    }

    pub fn flush(&mut self) -> Result<()> {
        if planted(Bug::SkippedFlush) {
            return Ok(());
        }
        self.file.flush().doing("flush", Name::Segment(self.segment.number))
    }

    /// Writes the frame at the current offset. Returns false if the disk is full.
    fn write(&mut self, directory: &Directory, kind: Kind, frame: &mut Frame) -> Result<bool> {
        let name = Name::Segment(self.segment.number);
        frame.finish(kind, directory, name, self.offset);

        // A rescue's copy keeps one too, or it would look like a frame behind which the file was cut.
        let kept_bytes = if kind.has_records() || kind == Kind::Cell { directory.block_bytes() } else { 0 };
        let needed_bytes = self.offset + frame.len() as u64 + kept_bytes;
        if needed_bytes > self.segment.bytes {
            if unless_full(self.file.allocate(needed_bytes).doing("extend", name))?.is_none() {
                return Ok(false);
            }
            // So that a segment which is too short for its frames is damaged, and never merely torn.
            self.flush()?;
            self.segment.bytes = needed_bytes;
        }
        Ok(unless_full(self.file.write(self.offset, &frame.bytes).doing("write", name))?.is_some())
    }

    /// Whatever its cause, a failed flush is final: the kernel may have dropped the bytes.
    fn write_durably(&mut self, directory: &Directory, kind: Kind, frame: &mut Frame) -> Result<bool> {
        let is_written = self.write(directory, kind, frame)?;
        if is_written {
            self.flush()?;
        }
        Ok(is_written)
    }
}

impl Log {
    pub(crate) fn new(
        directory: Directory,
        ledger: SharedLedger,
        head: Option<Head>,
        floor: Spot,
        begins_anew: bool,
    ) -> Log {
        Log {
            directory,
            ledger,
            head,
            queue: VecDeque::new(),
            frame: Frame::default(),
            rescue: None,
            floor,
            begins_anew,
            owes_catalogue: false,
            catalogue_bytes: 0,
            uncatalogued_bytes: 0,
        }
    }

    /// Has the catalogue written in a frame of its own before any record is. A start reads a frame's records by the catalogue
    /// before them, and would ignore those of a group that is set aside there.
    pub(crate) fn owe_catalogue(&mut self) {
        self.owes_catalogue = true;
    }

    /// Writes a frame without records, if there is room. Once a log has one, a directory without any frame is known to be damaged.
    pub(crate) fn write_empty_frame(&mut self) -> Result<()> {
        self.append(OWN_BATCH, Vec::new());
        self.flush()?;
        self.queue.clear();
        self.ledger.lock().waiting = None;
        Ok(())
    }

    /// Writes the rescue's frame at `offset`. Returns the segment and the log's end afterwards, or `None` if the disk is full.
    pub(crate) fn write_rescue(
        directory: &Directory,
        rescue: &Rescue,
        segment: Segment,
        offset: u64,
    ) -> Result<Option<(Segment, u64)>> {
        let mut head = Head::open(directory, segment, offset)?;
        // No frame is written until the one before it is flushed.
        head.flush()?;
        let catalogue = rescue.catalogue.clone();
        let ledger =
            Ledger { catalogue, written: [segment].into(), head_offset: offset, ..Ledger::default() };
        let ledger = Arc::new(Mutex::new(ledger));
        let mut log = Log::new(directory.clone(), ledger, Some(head), floor::START, false);
        // The new frame overwrites the entries, and may be torn in its turn.
        if !log.back_up(&rescue.records, rescue.free_offset)? {
            return Ok(None);
        }
        log.append(OWN_BATCH, rescue.records.clone());
        Ok(log.flush()?.and(log.head).map(|head| (head.segment, head.offset)))
    }

    /// Has it written before anything else is.
    pub(crate) fn owe_rescue(&mut self, rescue: Option<Rescue>) {
        self.rescue = rescue;
    }

    /// Returns false if there is still no room for the rescue that is owed.
    fn catch_up_on_rescue(&mut self) -> Result<bool> {
        let (Some(rescue), Some(head)) = (&self.rescue, &mut self.head) else { return Ok(true) };
        let spot = Spot { segment: head.segment.number, offset: head.offset };
        let Some(end) = Log::write_rescue(&self.directory, rescue, head.segment, head.offset)? else {
            return Ok(false);
        };
        (head.segment, head.offset) = end;
        let mut ledger = self.ledger.lock();
        ledger.head_offset = head.offset;
        for record in rescue.records.iter().filter(|record| matches!(record, Record::Loose { .. })) {
            ledger.catalogue.get_mut(record.group()).expect("nothing was logged since").last_spot = spot;
        }
        drop(ledger);
        self.rescue = None;
        self.clear_end()?;
        Ok(true)
    }

    /// Marks the end that a start has found, which overwrites the header of a torn frame, and erases what else could speak for that.
    pub(crate) fn clear_end(&mut self) -> Result<()> {
        self.mark_end()?;
        let Some(head) = self.head.as_ref().filter(|_| self.rescue.is_none()) else { return Ok(()) };
        erase_leftovers(&self.directory, head.segment, head.offset, self.frame.len() as u64)
    }

    /// Flushes the records as bare cells at `from` or later, where the frame that they are about to get will not reach. They are no
    /// part of the log, and only a [rescue](crate::rescue) finds them. Returns false if the disk is full.
    fn back_up(&mut self, records: &[Record], from: u64) -> Result<bool> {
        // The catalogue is only measured. With one, what a power loss leaves of the copy could pass for a frame of the log.
        self.frame.truncate(HEADER_BYTES);
        self.put_catalogue();
        let lasts = manifest::lasts_of(records.iter());
        self.frame.truncate(HEADER_BYTES);
        self.frame.put_manifest(&lasts);
        records.iter().for_each(|record| self.frame.put_record(record));
        self.frame.put_manifest(&lasts);
        let head = self.head.as_mut().expect("the log has an end");
        let block_bytes = self.directory.block_bytes();
        let end = head.offset;
        head.offset =
            from.max(end + (self.catalogue_bytes + self.frame.len()) as u64).next_multiple_of(block_bytes);
        let written = head.write_durably(&self.directory, Kind::Cell, &mut self.frame);
        head.offset = end;
        written
    }

    /// Queues a batch for [`Log::flush`].
    pub fn append(&mut self, batch: u64, records: Vec<Record>) {
        self.queue.push_back((batch, records));
    }

    /// Whether no batch waits to be flushed.
    pub fn is_idle(&self) -> bool {
        self.queue.is_empty()
    }

    /// Whether [`crate::Keeper::tend`] should run now rather than at its next regular time.
    pub fn needs_keeper(&self) -> bool {
        self.ledger.lock().untended
    }

    /// How long after the start of the flush that was just made the next should begin, at the earliest.
    pub fn period(&self) -> Duration {
        let is_busy = (BUSY_FLUSH_BYTES..FULL_FLUSH_BYTES).contains(&self.frame.len());
        self.brake().max(if is_busy { BUSY_PERIOD } else { Duration::ZERO })
    }

    /// The period at which the log's room lasts.
    fn brake(&self) -> Duration {
        let rate = self.ledger.lock().brake_bytes_per_s;
        let Some(rate) = rate.filter(|_| !self.queue_frees_room()) else { return Duration::ZERO };
        Duration::from_nanos(self.frame.len() as u64 * 1_000_000_000 / rate.max(1)).min(LONGEST_BRAKE)
    }

    /// Makes one group flush, and another if that has a base or begins a term. `None`: nothing is queued, or the batches must wait for the keeper or for room.
    pub fn flush(&mut self) -> Result<Option<DiskEvent>> {
        while !self.is_idle() {
            if !self.catch_up_on_rescue()? {
                return Ok(self.wait(Waiting::ForRoom));
            }
            if self.head.is_none() && !self.start_segment()? {
                return Ok(self.wait_for_segment());
            }
            if self.owes_catalogue && !self.queue[0].1.is_empty() {
                self.queue.push_front((OWN_BATCH, Vec::new()));
            }
            let batches = self.encode();
            // A segment is ended only once the next exists, or a start would take that one for lost.
            if batches == 0 && self.ledger.lock().spare.is_empty() {
                return Ok(self.wait_for_segment());
            }
            let payload_end = self.frame.len();
            let kind = match batches {
                0 => Kind::Next,
                _ if self.begins_anew => Kind::Anew,
                _ => Kind::Records,
            };
            let head = self.head.as_mut().expect("a segment was started");
            if !head.write_durably(&self.directory, kind, &mut self.frame)? {
                return Ok(self.wait(Waiting::ForRoom));
            }
            if batches > 0 {
                let Written { batch, has_beginning, has_first_base, end } =
                    self.account(batches, payload_end);
                if std::mem::take(&mut self.begins_anew) || has_first_base {
                    floor::raise(&self.directory, &mut self.floor, end)?;
                    self.directory.flush_names()?;
                }
                if std::mem::take(&mut self.owes_catalogue) && batch == OWN_BATCH {
                    continue;
                }
                if !has_beginning {
                    return Ok(Some(DiskEvent::Flushed { batch }));
                }
                // The batch ends with the next frame. A mark would not do, since a torn write can destroy it.
                self.queue.push_front((batch, Vec::new()));
                continue;
            }
            self.ledger.lock().mean_flush_bytes = head.offset / head.flushes.max(1);
            self.head = None;
        }
        Ok(None)
    }

    /// Marks the log's end, so that damage to the last frame cannot pass for a torn write. Call it before a
    /// clean stop, or when the log falls quiet.
    pub fn mark_end(&mut self) -> Result<()> {
        self.mark_end_lazily()?;
        self.head.as_mut().map_or(Ok(()), Head::flush)
    }

    /// The same without a flush, so it is cheap enough for every short lull. The mark survives a killed process.
    pub fn mark_end_lazily(&mut self) -> Result<()> {
        if self.is_marked() {
            return Ok(());
        }
        if self.begins_anew {
            // Nothing else has had to be logged, and the old log is about to go.
            return self.write_empty_frame();
        }
        self.frame.truncate(HEADER_BYTES);
        self.put_catalogue();
        let head = self.head.as_mut().expect("there is an end to mark");
        head.write(&self.directory, Kind::Mark, &mut self.frame)?;
        let mut ledger = self.ledger.lock();
        *ledger.written.back_mut().expect("the head is in the ledger") = head.segment;
        ledger.mark = ledger.head_spot();
        Ok(())
    }

    /// Whether there is nothing for [`Log::mark_end_lazily`] to do.
    pub fn is_marked(&self) -> bool {
        let ledger = self.ledger.lock();
        if self.begins_anew {
            return ledger.catalogue.doubt.is_some() || ledger.spare.is_empty() || !self.is_idle();
        }
        self.head.is_none() || self.rescue.is_some() || ledger.mark == ledger.head_spot()
    }

    fn put_catalogue(&mut self) {
        let start = self.frame.len();
        self.frame.begin_cell(Kind::Catalogue);
        self.frame.put(&self.ledger.lock().catalogue);
        self.catalogue_bytes = self.frame.len() - start;
    }

    fn start_segment(&mut self) -> Result<bool> {
        let mut ledger = self.ledger.lock();
        let Some(segment) = ledger.spare.pop_front() else { return Ok(false) };
        ledger.written.push_back(segment);
        ledger.head_offset = 0;
        ledger.head_is_damaged = false;
        ledger.untended = true;
        drop(ledger);
        self.head = Some(Head::open(&self.directory, segment, 0)?);
        Ok(true)
    }

    fn wait_for_segment(&mut self) -> Option<DiskEvent> {
        self.wait(Waiting::ForSegment { frees_room: self.queue_frees_room() })
    }

    fn queue_frees_room(&self) -> bool {
        let frees = |record: &Record| matches!(record, Record::Base { .. } | Record::Drop { .. });
        self.queue.iter().flat_map(|(_, records)| records).any(frees)
            || self.ledger.lock().ends_with_beginning
    }

    fn wait(&mut self, waiting: Waiting) -> Option<DiskEvent> {
        let mut ledger = self.ledger.lock();
        ledger.untended |= ledger.waiting.replace(waiting) != Some(waiting);
        None
    }

    /// Encodes as many batches as fit in the head segment, and says how many. A segment's first frame takes
    /// one in any case, and stretches the segment if need be.
    fn encode(&mut self) -> usize {
        let begins_segment = self.head.as_ref().is_some_and(|head| head.offset == 0);
        let has_catalogue = begins_segment
            || self.owes_catalogue
            || self.catalogue_bytes <= SMALL_CATALOGUE_BYTES + self.uncatalogued_bytes;
        let head = self.head.as_ref().expect("a segment was started");
        let block_bytes = self.directory.block_bytes();
        let mut room_bytes =
            (head.segment.bytes / block_bytes * block_bytes).saturating_sub(head.offset + block_bytes);
        let ledger = self.ledger.lock();
        if ledger.head_is_damaged && !ledger.spare.is_empty() {
            room_bytes = 0;
        }
        drop(ledger);
        let least = usize::from(begins_segment);
        let mut batches = if self.owes_catalogue { 1 } else { self.batches_for_a_full_flush() };
        // The first manifest depends on how many fit, so a segment's last frame is encoded twice.
        while batches > 0 {
            let fitting = self.put_batches(batches, has_catalogue, room_bytes).max(least);
            if fitting == batches {
                return batches;
            }
            batches = fitting;
        }
        self.frame.truncate(HEADER_BYTES);
        0
    }

    fn batches_for_a_full_flush(&self) -> usize {
        let data_bytes = |record: &Record| match record {
            Record::Entry { entry, .. } | Record::Loose { entry, .. } => entry.data.len(),
            _ => 0,
        };
        let mut bytes = 0;
        let fills_it = |(_, records): &(u64, Vec<Record>)| {
            bytes += records.iter().map(data_bytes).sum::<usize>();
            bytes >= FULL_FLUSH_BYTES
        };
        self.queue.iter().position(fills_it).map_or(self.queue.len(), |last| last + 1)
    }

    /// Encodes that many batches between their manifests, up to the first that overruns `room_bytes`. Returns how many do not.
    fn put_batches(&mut self, batches: usize, has_catalogue: bool, room_bytes: u64) -> usize {
        let lasts = manifest::lasts_of(self.queue.range(..batches).flat_map(|(_, records)| records));
        self.frame.truncate(HEADER_BYTES);
        self.frame.put_manifest(&lasts);
        let manifest_bytes = self.frame.len() - HEADER_BYTES;
        if has_catalogue {
            self.put_catalogue();
        }
        let mut fitting = 0;
        for (_, records) in self.queue.range(..batches) {
            records.iter().for_each(|record| self.frame.put_record(record));
            if (self.frame.len() + manifest_bytes) as u64 > room_bytes {
                break;
            }
            fitting += 1;
        }
        self.frame.put_manifest(&lasts);
        fitting
    }

    /// Enters a flushed frame in the ledger.
    fn account(&mut self, batches: usize, payload_end: usize) -> Written {
        let head = self.head.as_mut().expect("a frame was written");
        let spot = Spot { segment: head.segment.number, offset: head.offset };
        let mut place = Place { spot, index: 0 };
        let frame_bytes = self.frame.len() as u64;
        head.offset += frame_bytes;
        head.flushes += 1;
        self.uncatalogued_bytes = match self.frame.cells.get(1) {
            Some((Kind::Catalogue, _)) => 0,
            _ => self.uncatalogued_bytes + self.frame.len(),
        };

        let mut ledger = self.ledger.lock();
        let mut has_beginning = false;
        let mut has_first_base = false;
        for record in self.queue.iter().take(batches).flat_map(|(_, records)| records) {
            has_beginning |= ledger.catalogue.is_beginning(record);
            has_first_base |=
                matches!(record, Record::Base { group, .. } if !ledger.catalogue.bases.contains_key(group));
            let obsolete = ledger.catalogue.note(place, record);
            ledger.obsolete.extend(obsolete);
            if let Record::Entry { entry, .. } = record {
                ledger.logged_bytes += entry.data.len() as u64;
            }
            ledger.ends_with_beginning |= matches!(record, Record::Base { .. });
            ledger.untended |= matches!(record, Record::Drop { .. });
            place.index += 1;
        }
        // A base is reported only with a frame that begins nothing, and what it replaces stays until then.
        if !has_beginning {
            ledger.untended |= std::mem::take(&mut ledger.ends_with_beginning);
        }
        let stride = (head.segment.bytes / TENDINGS_PER_SEGMENT).max(1);
        ledger.untended |= ledger.waiting.take().is_some() || head.offset / stride != spot.offset / stride;
        ledger.head_offset = head.offset;
        *ledger.written.back_mut().expect("the head is in the ledger") = head.segment;
        ledger.usage.flushes += 1;
        ledger.usage.log_written_bytes += frame_bytes;
        ledger.usage.log_padding_bytes += frame_bytes - payload_end as u64;
        drop(ledger);

        let (batch, _) = self.queue.drain(..batches).next_back().expect("a frame has a batch");
        Written { batch, has_beginning, has_first_base, end: Spot { offset: head.offset, ..spot } }
    }
}
