//! Checkpoints: streaming the state to a new file, so that the log before it can be reused.
//!
//! The machine goes on applying entries while it is walked, and its stream patches what has changed meanwhile. So the file equals the
//! state as of the entry at which the stream *ends*. The stream is paced, since a burst would delay the log's flushes.
//!
//! Writes can outrun it, and it must then start over. The group's leader is told, and holds its writers back for the next one.
//!
//! Once the file is sealed, one atomic batch names it as the new base and restates the entries that follow
//! it. So the group then needs nothing older from the log, even if it has entries that never commit.

use std::time::Duration;

use holdfast_wire::disk::{DiskEvent, DiskOp, FileId, Members};
use holdfast_wire::ids::{GroupId, Position};
use holdfast_wire::status::Setback;
use holdfast_wire::time::Now;

use super::core::Core;
use crate::host::{DiskQueue, Host};
use crate::machine::{StateMachine, Streamed};

/// Chunks handed to the disk and not yet written.
const MAX_CHUNKS_IN_FLIGHT: usize = 8;
/// The pace of a checkpoint that is not urgent, for each byte that one group logs: a slower one gathers too many patches.
const BYTES_PER_GROUPS_BYTE: f64 = 4.0;
/// Its bounds, for each byte that the node logs. About 0.7 would just keep up with the log of a shared disk.
const LEAST_BYTES_PER_NODES_BYTE: f64 = 0.9;
const MOST_BYTES_PER_NODES_BYTE: f64 = 1.5;
const MOST_SLOWDOWN: u64 = 8;

/// Spaces out a stream's chunks to a rate, allowing a short burst after a long round.
#[derive(Debug)]
pub struct Pace {
    /// When the next chunk is due.
    pub next_at: Now,
}

impl Pace {
    /// How far a stream may make up for lost time. More at once would be felt by the commits beside it.
    const BURST: Duration = Duration::from_millis(5);

    /// Whether a chunk is due. If so, it is counted as sent.
    pub fn take<S>(&mut self, bytes_per_s: u64, cx: &Host<S>) -> bool {
        let due = cx.clock.now >= self.next_at;
        if due {
            let gap = Duration::from_secs_f64(cx.settings.chunk_bytes as f64 / bytes_per_s as f64);
            self.next_at = self.next_at.max(cx.clock.now.saturating_sub(Self::BURST)) + gap;
        }
        due
    }
}

#[derive(Debug)]
struct Checkpoint {
    /// Also names the stream.
    file: FileId,
    chunks_in_flight: usize,
    pace: Pace,
    is_urgent: bool,
    /// When, and how much the node had logged by then.
    began: (Now, u64),
    /// Since when the stream has made nothing, since it waits for cold pages.
    pending_since: Option<Now>,
    end: Option<(Position, Members)>,
    sealed: bool,
}

impl Checkpoint {
    /// For how long its next chunk has been due.
    fn delay(&self, now: Now) -> Duration {
        now.saturating_sub(self.pending_since.unwrap_or(self.pace.next_at))
    }

    /// A burst slows its node down, and with it every section that touches the node. So it takes the time that it has.
    fn bytes_per_s<S>(&self, cx: &Host<S>) -> u64 {
        let most = cx.settings.checkpoint_bytes_per_s;
        if self.is_urgent || cx.health.disk_low || cx.room.needs_freed_pages() || cx.room.needs_fold() {
            return most;
        }
        let log_bytes_per_s =
            (cx.disk.logged_bytes() - self.began.1) as f64 / (cx.clock.now - self.began.0).as_secs_f64();
        let times = (BYTES_PER_GROUPS_BYTE / cx.budget.replica_count as f64)
            .clamp(LEAST_BYTES_PER_NODES_BYTE, MOST_BYTES_PER_NODES_BYTE);
        ((log_bytes_per_s * times) as u64).clamp(most.div_ceil(MOST_SLOWDOWN), most)
    }

    fn next_wake(&self) -> Option<Now> {
        (self.end.is_none() && self.chunks_in_flight < MAX_CHUNKS_IN_FLIGHT).then_some(self.pace.next_at)
    }
}

/// A checkpoint that is durable, and may become the group's base.
pub(super) struct Sealed {
    pub file: FileId,
    pub at: Position,
    pub members: Members,
}

/// Writes one checkpoint at a time.
#[derive(Debug, Default)]
pub(super) struct Checkpointer {
    running: Option<Checkpoint>,
    /// Since the last new base: how many were outrun, and how many did not fit.
    outruns: u32,
    misfits: u32,
}

impl Checkpointer {
    pub fn next_wake(&self) -> Option<Now> {
        self.running.as_ref()?.next_wake()
    }

    /// How often it was outrun before the present stream. One that stands still, as on a disk that hangs, holds nobody back.
    pub fn outruns<S>(&self, cx: &Host<S>) -> u32 {
        let goes_on = |it: &Checkpoint| it.end.is_none() && it.delay(cx.clock.now) < cx.timers.give_up;
        if self.running.as_ref().is_some_and(goes_on) { self.outruns } else { 0 }
    }

    /// For how long it has stood still, since the disk does not answer.
    pub fn standstill(&self, now: Now) -> Duration {
        let awaits_disk = |it: &Checkpoint| it.next_wake().is_none() || it.pending_since.is_some();
        self.running
            .as_ref()
            .filter(|it| awaits_disk(it) && !it.sealed)
            .map_or(Duration::ZERO, |it| it.delay(now))
    }

    pub fn setbacks(&self) -> [(Setback, u32); 2] {
        [(Setback::CheckpointOutrun, self.outruns), (Setback::CheckpointLacksRoom, self.misfits)]
    }

    pub fn note_base(&mut self) {
        self.outruns = 0;
        self.misfits = 0;
    }

    /// The entries after this index must stay in memory, to be restated.
    pub fn end_index(&self) -> Option<u64> {
        self.running.as_ref()?.end.as_ref().map(|(at, _)| at.index)
    }

    pub fn begin<M: StateMachine>(
        &mut self,
        group: GroupId,
        machine: &mut M,
        is_urgent: bool,
        cx: &mut Host<M::Shared>,
    ) {
        let checkpoint = self.running.get_or_insert_with(|| {
            let file = cx.random();
            machine.open_checkpoint(file);
            cx.room.note_checkpoint_begun(group, machine.pages());
            let pace = Pace { next_at: cx.clock.now };
            let began = (cx.clock.now, cx.disk.logged_bytes());
            Checkpoint {
                file,
                chunks_in_flight: 0,
                pace,
                is_urgent,
                began,
                pending_since: None,
                end: None,
                sealed: false,
            }
        });
        checkpoint.is_urgent |= is_urgent || self.outruns > 0;
    }

    pub fn abandon<M: StateMachine>(&mut self, machine: &mut M, disk: &mut DiskQueue) {
        if let Some(Checkpoint { file, .. }) = self.running.take() {
            machine.close_stream(file);
            disk.submit(DiskOp::Discard { file });
        }
    }

    pub fn handle_disk<M: StateMachine>(&mut self, machine: &mut M, event: &DiskEvent, disk: &mut DiskQueue) {
        let Some(checkpoint) = &mut self.running else { return };
        match *event {
            DiskEvent::ChunkWritten { file } if file == checkpoint.file => checkpoint.chunks_in_flight -= 1,
            DiskEvent::Sealed { file } if file == checkpoint.file => checkpoint.sealed = true,
            DiskEvent::FileFailed { file } if file == checkpoint.file => {
                self.misfits += 1;
                self.abandon(machine, disk)
            }
            _ => {}
        }
    }

    /// Writes the chunks that are due. Returns the checkpoint once its file is sealed.
    pub fn advance<M: StateMachine>(
        &mut self,
        core: &Core,
        machine: &mut M,
        cx: &mut Host<M::Shared>,
    ) -> Option<Sealed> {
        let mut checkpoint = self.running.take()?;
        let file = checkpoint.file;
        if let (true, Some((at, members))) = (checkpoint.sealed, &checkpoint.end) {
            tracing::debug!(group = %core.group, index = at.index, "checkpoint written");
            return Some(Sealed { file, at: *at, members: members.clone() });
        }
        while checkpoint.next_wake().is_some() && checkpoint.pace.take(checkpoint.bytes_per_s(cx), cx) {
            let (chunks, last) = match machine.stream(file, cx.settings.chunk_bytes) {
                Streamed::More(chunks) => (chunks, false),
                Streamed::Pending => {
                    checkpoint.pending_since.get_or_insert(cx.clock.now);
                    break;
                }
                Streamed::Last(chunks) => (chunks, true),
                Streamed::Overrun => {
                    tracing::warn!(group = %core.group, "writes have outrun a checkpoint, and are held back for the next");
                    self.outruns += 1;
                    cx.disk.submit(DiskOp::Discard { file });
                    return None;
                }
            };
            let is_pending = chunks.is_empty() && !last;
            checkpoint.pending_since = is_pending.then(|| checkpoint.pending_since.unwrap_or(cx.clock.now));
            checkpoint.chunks_in_flight += chunks.len();
            chunks.into_iter().for_each(|bytes| cx.disk.submit(DiskOp::Chunk { file, bytes }));
            if last {
                checkpoint.end = Some(core.applied_state());
                cx.disk.submit(DiskOp::Seal { file });
            }
        }
        self.running = Some(checkpoint);
        None
    }
}
