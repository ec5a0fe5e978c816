//! Taking a peer's state, or some pages of it, one part at a time.
//!
//! A whole state may not fit the memory. Its parts then also go to a file, from which the draft reads them later.

use std::time::Duration;

use bytes::Bytes;
use holdfast_wire::disk::{CHUNK_HEADER_BYTES, DiskEvent, DiskOp, FileId};
use holdfast_wire::ids::{GroupId, NodeId};
use holdfast_wire::message::{RepairMessage, StatePart};
use holdfast_wire::space::PageNo;
use holdfast_wire::time::Now;

use super::Draft;
use crate::host::Host;
use crate::machine::StateMachine;

const MOST_UNWRITTEN_CHUNKS: usize = 8;

pub(super) struct Fetch<M> {
    pub source: NodeId,
    stream: u64,
    /// That of its first part.
    opening: Option<u64>,
    /// Empty: all of it.
    pub only: Vec<PageNo>,
    pub draft: Draft<M>,
    /// `None` once the last has come.
    next_part: Option<u64>,
    ask_at: Now,
    /// When it first asked for that part, and how long the one before took.
    asked_since: Now,
    last_wait: Duration,
    /// When it began, or last got any bytes.
    pub moved_at: Now,
    /// Until it is sealed.
    file: Option<File>,
}

struct File {
    id: FileId,
    bytes: u64,
    unwritten_chunks: usize,
}

/// Why a fetch is of no use.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Failure {
    Broken,
    /// For this node's memory or its disk.
    TooLarge,
}

impl<M: StateMachine> Fetch<M> {
    pub fn begin(
        group: GroupId,
        source: NodeId,
        only: Vec<PageNo>,
        needs_file: bool,
        cx: &mut Host<M::Shared>,
    ) -> Fetch<M> {
        let mut draft = Draft::<M>::empty(group, cx);
        let file = needs_file.then(|| File { id: cx.random(), bytes: 0, unwritten_chunks: 0 });
        if let Some(file) = &file {
            draft.machine.own_file(file.id, false, cx);
        }
        let now = cx.clock.now;
        Fetch {
            source,
            stream: cx.random(),
            opening: None,
            only,
            draft,
            next_part: Some(0),
            ask_at: now,
            asked_since: now,
            last_wait: Duration::ZERO,
            moved_at: now,
            file,
        }
    }

    /// Whether its draft is whole.
    pub fn has_arrived(&self) -> bool {
        self.next_part.is_none() && self.file.is_none()
    }

    pub fn awaits(&self, stream: u64, part: u64) -> bool {
        self.stream == stream && self.next_part == Some(part)
    }

    /// The request for the next part, if one is due.
    pub fn ask(&mut self, cx: &Host<M::Shared>) -> Option<RepairMessage> {
        let is_disk_behind =
            self.file.as_ref().is_some_and(|it| it.unwritten_chunks >= MOST_UNWRITTEN_CHUNKS);
        let part = self.next_part.filter(|_| cx.clock.now >= self.ask_at && !is_disk_behind)?;
        // Each question is answered with the whole part, so repeats must come more slowly than parts do.
        let wait = 2 * self.last_wait.max(cx.clock.now - self.asked_since);
        self.ask_at = cx.clock.now + wait.clamp(cx.timers.retry, cx.timers.probation);
        let only = if part == 0 { self.only.clone() } else { Vec::new() };
        Some(RepairMessage::Fetch { stream: self.stream, part, only })
    }

    /// Takes the part that it [awaits](Fetch::awaits).
    pub fn take(
        &mut self,
        opening: u64,
        content: StatePart,
        cx: &mut Host<M::Shared>,
    ) -> Result<(), Failure> {
        self.next_part = self.next_part.map(|part| part + 1);
        self.ask_at = cx.clock.now;
        self.last_wait = cx.clock.now - self.asked_since;
        self.asked_since = cx.clock.now;
        match content {
            _ if *self.opening.get_or_insert(opening) != opening => return Err(Failure::Broken),
            // The source waits for a cold page.
            StatePart::Chunk(bytes) if bytes.is_empty() => {}
            StatePart::Chunk(bytes) => return self.load(bytes, cx),
            StatePart::Lost(pages) => self.draft.lost.extend(pages),
            StatePart::End(at, members) => {
                self.next_part = None;
                self.draft.at = at;
                self.draft.members = members;
                if let Some(file) = &self.file {
                    cx.disk.submit(DiskOp::Seal { file: file.id });
                }
            }
            StatePart::Broken => return Err(Failure::Broken),
        }
        Ok(())
    }

    fn load(&mut self, bytes: Bytes, cx: &mut Host<M::Shared>) -> Result<(), Failure> {
        self.moved_at = cx.clock.now;
        let machine = &mut self.draft.machine;
        let needs_file = self.file.is_none() && cx.room.needs_eviction(machine.pages());
        if self.only.is_empty() && (needs_file || cx.room.is_too_large_warm(machine.pages())) {
            return Err(Failure::TooLarge);
        }
        let Some(file) = &mut self.file else { return machine.load(&bytes).or(Err(Failure::Broken)) };
        let offset = file.bytes + CHUNK_HEADER_BYTES;
        machine.load_stored(file.id, offset, &bytes).or(Err(Failure::Broken))?;
        file.bytes = offset + bytes.len() as u64;
        file.unwritten_chunks += 1;
        cx.disk.submit(DiskOp::Chunk { file: file.id, bytes });
        Ok(())
    }

    /// Takes any event of the disk.
    pub fn handle_disk(&mut self, event: &DiskEvent, cx: &mut Host<M::Shared>) -> Result<(), Failure> {
        let Some(own) = &mut self.file else { return Ok(()) };
        match *event {
            DiskEvent::ChunkWritten { file } if file == own.id => own.unwritten_chunks -= 1,
            DiskEvent::FileFailed { file } if file == own.id => return Err(Failure::TooLarge),
            DiskEvent::Sealed { file } if file == own.id => {
                self.file = None;
                self.draft.machine.own_file(file, true, cx);
            }
            _ => {}
        }
        Ok(())
    }
}
